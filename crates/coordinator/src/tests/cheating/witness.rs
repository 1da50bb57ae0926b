//! All that the nodes let out during one trial, as they said it, and what must hold of that.

use std::collections::{BTreeMap, HashMap, HashSet};

use trefoil_bits::Plane;
use trefoil_operators::ResultLayout;
use trefoil_protocol::job::{Delivery, JobId};
use trefoil_protocol::query::Ask;
use trefoil_protocol::schedule::AttemptName;
use trefoil_protocol::work::{AttemptState, Fault, WorkerEvent};
use trefoil_replies::Reply;
use trefoil_schema::Datum;
use trefoil_store::Digest;
use trefoil_wire::{PARTIES, Party};

use crate::tests::message::Message;

type Name = (JobId, AttemptName);
/// Two shares of each plane of a result.
type Held = [Vec<Plane>; 2];

#[derive(Default)]
pub struct Witness {
    /// The trial's query, if it has one.
    pub sql: String,
    pub has_seen_an_alarm: bool,
    /// The connections on which it was asked, and the layout that each was told.
    asked: HashMap<u64, Option<ResultLayout>>,
    /// Each party's two shares of a result, by lineage.
    released: HashMap<Digest, (ResultLayout, BTreeMap<Party, Held>)>,
    inputs: HashMap<(Party, Name), Vec<AttemptName>>,
    settled: HashSet<(Party, Name)>,
    /// Every control message from one party to another, and its receiver.
    told: Vec<(Party, Vec<u8>)>,
}

impl Witness {
    pub fn see(&mut self, message: &Message) {
        let (party, connection) = (message.path.from.party, message.path.connection);
        if let Some(attempt) = message.attempt.as_ref().filter(|_| message.is_internal()) {
            self.inputs.insert((party, (attempt.job, attempt.name)), attempt.inputs.clone());
        }
        if message.path.service.is_some() && message.path.to.party != party {
            self.told.push((message.path.to.party, message.payload().to_vec()));
        }
        if let Some(WorkerEvent::Attempt { job, name, state, .. }) = message.read("news") {
            self.has_seen_an_alarm |= matches!(state, AttemptState::Failed(Fault::Tampered(_)));
            self.settled.extend(matches!(state, AttemptState::Settled(_)).then_some((party, (job, name))));
        }
        if matches!(message.read("from researcher"), Some(Ask::Submit(request, ..)) if request.sql == self.sql)
        {
            self.asked.insert(connection, None);
        }
        match (message.read("to researcher"), self.asked.get_mut(&connection)) {
            (Some(Reply::Admitted(admission)), Some(layout)) => *layout = Some(admission.layout),
            (Some(Reply::Shares(outcome)), Some(Some(layout))) => {
                let Delivery::Shares(shares) = &outcome.groups[0][0] else {
                    panic!("a result is not stored")
                };
                let (_, by_party) =
                    self.released.entry(outcome.lineage).or_insert((layout.clone(), BTreeMap::new()));
                by_party.insert(party, shares.each_ref().map(|share| share.planes().unwrap()));
            }
            _ => {}
        }
    }

    /// No honest party may have let go of an attempt with a false gate, or of one that read from it.
    pub fn assert_nothing_opened(&self, cheat: Party, spoilt: &[Name]) {
        for &(party, name) in self.settled.iter().filter(|(party, _)| *party != cheat) {
            let mut lineage = vec![name];
            while let Some(name @ (job, _)) = lineage.pop() {
                assert!(!spoilt.contains(&name), "party {party} settled an attempt after a false gate");
                lineage
                    .extend(self.inputs.get(&(party, name)).into_iter().flatten().map(|&input| (job, input)));
            }
        }
    }

    /// A researcher on the cheat's side needs the shares of only one honest party. Any two must open to `right`.
    pub fn assert_released_only(&self, right: &[Vec<Datum>]) {
        for (layout, by_party) in self.released.values() {
            for (party, [first, second]) in by_party {
                let Some([_, third]) = by_party.get(&((party + 1) % PARTIES)) else { continue };
                let open = |plane: usize| Plane::xor_all(&[&first[plane], &second[plane], &third[plane]]);
                let planes: Vec<_> = (0..first.len()).map(open).collect();
                assert_eq!(layout.decode(&planes).unwrap().rows, right, "shares of a wrong result got out");
            }
        }
    }

    /// No reply and no error may have this part of a share that the cheat lacks.
    pub fn assert_not_told(&self, cheat: Party, secret: &[u8]) {
        for (_, payload) in self.told.iter().filter(|(to, _)| *to == cheat) {
            assert!(!payload.windows(secret.len()).any(|bytes| bytes == secret), "the third share got out");
        }
    }
}
