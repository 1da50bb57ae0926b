//! A corrupt party's worker. It has a true certificate and true shares, sends what it likes, and accepts any proof.

use std::collections::BTreeMap;
use std::net::TcpListener;

use bytes::Bytes;
use trefoil_bits::Plane;
use trefoil_gates::Origin;
use trefoil_mpc::{Handshake, Link, LinkError, Peer, Shared, Tape};
use trefoil_protocol::parcel::PackedPlan;
use trefoil_protocol::schedule::{Placement, WorkerId};
use trefoil_store::{Digest, Shares, shares_of};
use trefoil_wire::Party;
use trefoil_wire::mesh::{Line, Mesh};

use super::*;

/// One of the rogue's messages: its receiver, its lane, and how many went that way before.
pub type Slot = (Peer, u8, usize);

/// What to send in place of a message.
pub type Forge = Box<dyn FnMut(Slot, Vec<u8>) -> Vec<Vec<u8>> + Send>;

pub struct Rogue {
    pub party: Party,
    /// Its shares of the table's one chunk.
    pub stored: Vec<Shared>,
    mesh: Mesh,
}

/// The rogue's end of one attempt.
pub struct ForgingLink {
    party: trefoil_mpc::Party,
    line: Line,
    timeout: Duration,
    forge: Mutex<Forge>,
    /// The number of messages so far, by receiver and lane.
    counts: Mutex<BTreeMap<(Party, u8), usize>>,
}

impl Rogue {
    pub async fn new(rig: &Rig, party: Party) -> Self {
        let config = rig.keys.worker(party, 2, AMPLE_MIB, &rig.party_dir(party)).unwrap();
        let endpoint = Endpoint::node(&config.network, &config.credential, config.shaping).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let (store, planes) = (Shares::open(&config.store).unwrap(), Vec::from_iter(0..PLANES));
        let [first, second] = shares_of(party).map(|share| rig.dataset.object(0, share));
        let (first, second) = (store.read(&first, &planes).await, store.read(&second, &planes).await);
        let pairs = first.unwrap().into_iter().zip(second.unwrap());
        let stored = pairs.map(|pair| Shared::new(pair.into())).collect();
        Self { party, stored, mesh: Mesh::start(&endpoint, listener, address, 2).unwrap() }
    }

    pub fn id(&self) -> WorkerId {
        self.mesh.address()
    }

    /// Its shares, with one of the first plane's complemented.
    pub fn with_false_share(&self, side: usize) -> Vec<Shared> {
        let mut shares = self.stored[0].shares().map(Plane::clone);
        shares[side] = !&shares[side];
        [&[Shared::new(shares)], &self.stored[1..]].concat()
    }

    /// Joins an attempt. It gives up on a message after `timeout`.
    pub fn join(&self, job: JobId, at: &Placement, timeout: Duration, forge: Forge) -> Arc<ForgingLink> {
        let tag = *Digest::of("trefoil line", &(job, at.name)).0.first_chunk().unwrap();
        let line = self.mesh.open(tag, at.workers, 1 << 20);
        let party = trefoil_mpc::Party::ALL[self.party];
        Arc::new(ForgingLink { party, line, timeout, forge: Mutex::new(forge), counts: Mutex::default() })
    }
}

impl ForgingLink {
    /// Takes part in a job of one task, on these shares of the table, for as long as the others do.
    pub async fn play(self: Arc<Self>, job: &Prepared, stored: Vec<Shared>) -> Option<Vec<Shared>> {
        let stage = PackedPlan::new(job.compressed.clone()).unwrap().unpack(0).unwrap();
        let context = Digest::of("trefoil attempt", &(job.id, 0usize, 0usize));
        let play = move || {
            let input = |index: usize| match stage.inputs[index].origins[0] {
                Origin::Stored { plane, .. } => Ok::<_, trefoil_mpc::Error>(stored[plane].clone()),
                Origin::Output { .. } => unreachable!("there is one task"),
            };
            let session = Handshake::exchange(self.party, self).ok()?.start(&context.0).ok()?;
            let (outputs, proving) = session.run(&Tape::new(&stage.program), 0, input).ok()?;
            _ = proving.finish();
            Some(outputs)
        };
        tokio::task::spawn_blocking(play).await.unwrap()
    }

    pub fn hang_up(&self) {
        self.line.close();
    }

    pub fn send_as_it_is(&self, to: Peer, lane: u8, message: &[u8]) {
        _ = self.line.send(self.party.peer(to).index(), lane, message);
    }
}

impl Link for ForgingLink {
    fn send(&self, to: Peer, lane: u8, parts: &[&[u8]]) -> Result<(), LinkError> {
        let message = parts.concat();
        let is_verdict = lane > 0 && message.len() == 1;
        let (mut forge, mut counts) = (self.forge.lock(), self.counts.lock());
        let count = counts.entry((self.party.peer(to).index(), lane)).or_default();
        let forged = forge((to, lane, *count), if is_verdict { vec![1] } else { message });
        *count += 1;
        forged.iter().for_each(|message| self.send_as_it_is(to, lane, message));
        Ok(())
    }

    fn recv(&self, from: Peer, lane: u8) -> Result<Bytes, LinkError> {
        let message = self.line.recv(self.party.peer(from).index(), lane, self.timeout);
        message.map_err(|error| LinkError(error.to_string()))
    }
}
