//! The corrupt party. Its nodes are honest, and this changes what they say, with their keys.

use std::collections::HashMap;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use trefoil_protocol::job::{JobId, Packed};
use trefoil_protocol::schedule::{AttemptName, SchedulerCommand};
use trefoil_replies::{Admission, Reply};
use trefoil_store::{Digest, ObjectId, Position, decode, encode};
use trefoil_wire::Party;

use crate::ledger::parties::Request;
use crate::tests::message::{Message, PartyReply};

/// How a message is forged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// One bit differs, and if possible the message still decodes.
    Altered,
    CutShort,
    Dropped,
    Doubled,
    /// What was said in the same place in an earlier trial is said again.
    Replayed,
    /// It comes after the next one.
    Reordered,
    /// One honest party is told to read another attempt at the same task than the others read.
    MixedAttempts,
    SkippedChunk,
    RepeatedChunk,
    OldSnapshot,
    /// A repair asks for the share that the cheat must not have.
    ThirdShare,
    /// A loan of a result differs in one bit of the share itself.
    FalseShare,
}

impl Way {
    const OF_ANY_MESSAGE: [Self; 6] =
        [Self::Altered, Self::CutShort, Self::Dropped, Self::Doubled, Self::Replayed, Self::Reordered];

    pub fn all_for(kind: &str) -> Vec<Self> {
        let schemes: &[Self] = match kind {
            "order: Place" => &[Self::MixedAttempts, Self::SkippedChunk, Self::RepeatedChunk],
            "to researcher: Offered" | "to researcher: Admitted" | "request: Merge" => &[Self::OldSnapshot],
            "request: Fetch" => &[Self::ThirdShare],
            "errand's reply: Lend" => &[Self::FalseShare],
            _ => &[],
        };
        [&Self::OF_ANY_MESSAGE, schemes].concat()
    }
}

/// Payloads of earlier trials, by kind, receiver and place on the mesh.
pub type Earlier = HashMap<(String, Party, Option<(u8, u32)>), Vec<Vec<u8>>>;

pub struct Forger {
    pub cheat: Party,
    pub kind: String,
    pub way: Way,
    /// How many messages of that kind to let pass first.
    pub skip: usize,
    pub random: StdRng,
    pub old_snapshot: Position,
    pub third_share: ObjectId,
    pub has_fired: bool,
    /// The attempts in which an honest party was given a false gate, or none.
    pub spoilt: Vec<(JobId, AttemptName)>,
    pub held: Option<Message>,
}

pub fn place_of(message: &Message) -> (String, Party, Option<(u8, u32)>) {
    let on_mesh = message.frame.place().map(|(_, lane, number)| (lane, number));
    (message.kind.clone(), message.path.to.party, on_mesh)
}

impl Forger {
    /// Whether the cheat says this to somebody honest.
    pub fn can_forge(cheat: Party, message: &Message) -> bool {
        let (from, to) = (&message.path.from, &message.path.to);
        from.role.is_node() && from.party == cheat && !(to.role.is_node() && to.party == cheat)
    }

    /// What arrives in place of `message`.
    pub fn forge(&mut self, message: Message, earlier: &Earlier) -> Vec<Message> {
        if let Some(twin) = self.twin_of(&message) {
            return vec![twin, message];
        }
        if !Self::can_forge(self.cheat, &message) || self.has_fired {
            return vec![message];
        }
        if self.held.is_some() {
            return self.overtake(message);
        }
        if message.kind != self.kind {
            return vec![message];
        }
        if self.skip > 0 {
            self.skip -= 1;
            return vec![message];
        }
        let Some(forged) = self.apply(&message, earlier) else { return vec![message] };
        self.has_fired = self.held.is_none();
        self.note(&message, forged.first());
        forged
    }

    /// `None` if this way cannot be taken with this message.
    fn apply(&mut self, message: &Message, earlier: &Earlier) -> Option<Vec<Message>> {
        let payload = message.payload();
        Some(match self.way {
            Way::Altered => vec![self.altered(message)],
            Way::CutShort => {
                vec![message.with_payload(&payload[..self.random.random_range(0..payload.len())])]
            }
            Way::Dropped => vec![],
            Way::Doubled => vec![message.clone(); 2],
            Way::Replayed => {
                let all = earlier.get(&place_of(message))?;
                let others: Vec<_> = all.iter().filter(|old| *old != payload).collect();
                vec![message.with_payload(others.choose(&mut self.random).copied().or(all.first())?)]
            }
            Way::Reordered => {
                self.held = Some(message.clone());
                vec![]
            }
            Way::MixedAttempts | Way::SkippedChunk | Way::RepeatedChunk => vec![self.misplaced(message)?],
            Way::OldSnapshot => vec![self.on_old_snapshot(message)?],
            Way::ThirdShare => vec![message.saying(&Request::Fetch { object: self.third_share, offset: 0 })],
            Way::FalseShare => vec![with_false_share(message)?],
        })
    }

    fn altered(&mut self, message: &Message) -> Message {
        let on_mesh = message.frame.place().is_some();
        let mut flip = || {
            let mut payload = message.payload().to_vec();
            let at = self.random.random_range(0..payload.len());
            // In the last byte of a plane, only the lowest bit is sure to be a row's.
            payload[at] ^= if on_mesh { 1 } else { 1 << self.random.random_range(0..8) };
            message.with_payload(&payload)
        };
        let decodable = (0..20).map(|_| flip()).find(|forged| on_mesh || forged.content().is_some());
        decodable.unwrap_or_else(flip)
    }

    /// The mesh numbers its messages, so there the two trade places. Elsewhere the second is sent first.
    fn overtake(&mut self, next: Message) -> Vec<Message> {
        let lane = |message: &Message| {
            (message.path.to.clone(), message.frame.place().map(|(tag, lane, _)| (tag, lane)))
        };
        let Some(held) = self.held.take_if(|held| lane(held) == lane(&next)) else { return vec![next] };
        self.has_fired = true;
        if held.frame.place().is_none() {
            return vec![next, held];
        }
        // Holding it back has marked its attempt, but equal messages may trade places.
        self.spoilt.clear();
        let swapped = vec![held.with_payload(next.payload()), next.with_payload(held.payload())];
        self.note(&held, swapped.first());
        swapped
    }

    fn note(&mut self, real: &Message, forged: Option<&Message>) {
        if real.kind == "mesh: gate" && forged.is_none_or(|forged| forged.payload() != real.payload()) {
            self.spoilt.extend(real.attempt.as_ref().map(|attempt| (attempt.job, attempt.name)));
        }
    }

    /// To have attempts to mix, all three parties are told to run each task that reads no other twice.
    fn twin_of(&self, message: &Message) -> Option<Message> {
        let mut commands: Vec<SchedulerCommand> =
            message.read("order: Place").filter(|_| self.way == Way::MixedAttempts)?;
        let SchedulerCommand::Place(_, placement) = &mut commands[0] else { return None };
        placement.name = twin(placement.name);
        placement.inputs.is_empty().then_some(())?;
        Some(message.saying(&commands))
    }

    fn misplaced(&self, message: &Message) -> Option<Message> {
        let mut commands: Vec<SchedulerCommand> = message.read("order: Place")?;
        let SchedulerCommand::Place(_, placement) = &mut commands[0] else { return None };
        let [first, second, ..] = &mut placement.inputs[..] else { return None };
        match self.way {
            Way::MixedAttempts => *first = twin(*first),
            Way::RepeatedChunk => *second = *first,
            _ => drop(placement.inputs.remove(1)),
        }
        Some(message.saying(&commands))
    }

    fn on_old_snapshot(&self, message: &Message) -> Option<Message> {
        if let Some(Reply::Offered(mut offer)) = message.read("to researcher") {
            offer.admission.snapshot = self.old_snapshot;
            return Some(message.saying(&Reply::Offered(offer)));
        }
        if let Some(Reply::Admitted(mut admission)) = message.read("to researcher") {
            admission.snapshot = self.old_snapshot;
            return Some(message.saying(&Reply::Admitted(admission)));
        }
        let Request::Merge { mut order, round } = message.read("request")? else { return None };
        order.parent = self.old_snapshot;
        Some(message.saying(&Request::Merge { order, round }))
    }
}

fn with_false_share(message: &Message) -> Option<Message> {
    let mut loan = message.read::<PartyReply>("errand's reply")?.ok()?.to_vec();
    // A loan begins with its share, and that ends with its planes.
    let share = decode::<Option<(Digest, Admission, Digest, usize, Packed)>>(&loan).unwrap()?;
    loan[encode(&Some(share)).len() - 1] ^= 1;
    Some(message.saying(&PartyReply::Ok(loan.into())))
}

/// The real scheduler's serial numbers lack this bit.
fn twin(name: AttemptName) -> AttemptName {
    AttemptName { serial: name.serial | 1 << 63, ..name }
}
