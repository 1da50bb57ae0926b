//! One retention request, with one forgery in it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, encode};
use trefoil_wire::{PARTIES, Party};

use super::arena::{Arena, Operation};
use super::forger::{Earlier, Forger, Way, place_of};
use super::witness::Witness;
use crate::ledger::parties::Request;
use crate::tests::message::{Message, PartyReply};

/// A lost message would be waited for for minutes. So after this long with no gate, the connections are cut.
const CUT_AFTER: Duration = Duration::from_millis(400);
/// The cheat has stopped the service if it takes more cuts than this, each after twice as long a lull as the last.
const CUTS: u32 = 4;

/// An honest fault that comes first, so that the cheat is in a retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mishap {
    /// An attempt breaks off.
    Break,
    /// A gate is lost, and then all connections to the coordinators.
    Cut,
    /// A party is asked to sign, and has forgotten the batch.
    Amnesia,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Setting {
    pub operation: Operation,
    pub mishap: Option<Mishap>,
    pub cheat: Party,
}

/// What is forged: a kind of message, of which the cheat sends about so many.
#[derive(Clone, Debug)]
pub struct Target {
    pub kind: String,
    pub count: usize,
    pub way: Way,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    /// The client got what it would have got with no cheat.
    Right,
    /// A party or the client said that there was tampering.
    Alarm,
    /// With another error, or with none in time.
    Stopped,
}

pub struct Report {
    pub ending: Ending,
    pub has_fired: bool,
    pub had_a_false_gate: bool,
    /// What the cheat said, by kind.
    pub said: BTreeMap<String, usize>,
    /// Whether the arena is in a known state.
    pub may_go_on: bool,
}

#[derive(Default)]
struct State {
    mishap: Option<Mishap>,
    forger: Option<Forger>,
    witness: Witness,
    earlier: Earlier,
    said: Vec<Message>,
    /// Of the merge under way.
    pending_changes: Vec<Digest>,
    /// Once a message has been withheld or forged: when that was, or the last traffic between workers since.
    meddled: Option<Instant>,
}

impl State {
    fn handle(&mut self, cheat: Party, message: Message) -> Vec<Message> {
        self.witness.see(&message);
        if self.meddled.is_some() && message.frame.place().is_some() {
            self.meddled = Some(Instant::now());
        }
        if self.mishap.is_some() && message.kind != "request: NotPassed" {
            return self.befall(message);
        }
        if Forger::can_forge(cheat, &message) && !message.kind.is_empty() {
            self.said.push(message.clone());
        }
        let Some(forger) = &mut self.forger else { return vec![message] };
        let before = (forger.has_fired, forger.held.is_some());
        let forged = forger.forge(message, &self.earlier);
        if before != (forger.has_fired, forger.held.is_some()) {
            self.meddled.get_or_insert_with(Instant::now);
        }
        forged
    }

    fn befall(&mut self, message: Message) -> Vec<Message> {
        match (self.mishap, message.kind.as_str()) {
            (Some(Mishap::Break), "mesh: gate") => (self.mishap.take(), vec![message; 2]).1,
            (Some(Mishap::Cut), "mesh: gate") => {
                (self.mishap, self.meddled) = (None, Some(Instant::now()));
                vec![]
            }
            (Some(Mishap::Amnesia), "reply: Sign") => {
                vec![message.saying(&PartyReply::Err(Failure::Unavailable("forgotten".into())))]
            }
            (Some(Mishap::Amnesia), "request: Merge") => {
                let Some(Request::Merge { order, .. }) = message.read("request") else { unreachable!() };
                self.pending_changes = order.pending_changes;
                vec![message]
            }
            // From here on the cheat may speak, and one party says that it has none of the merge's batches.
            (Some(Mishap::Amnesia), "reply: NotPassed") => {
                self.mishap = None;
                vec![message.saying(&PartyReply::Ok(encode(&self.pending_changes).into()))]
            }
            _ => vec![message],
        }
    }
}

/// Runs trial `number`, whose choices follow from that number. With no target nobody cheats.
pub async fn run(
    arena: &mut Arena,
    earlier: &mut Earlier,
    setting: Setting,
    target: Option<&Target>,
    number: u64,
) -> Report {
    let Setting { operation, mishap, cheat } = setting;
    let third_share = arena.raw[(cheat + 2) % PARTIES];
    let third_bytes = arena.network.cluster.shares((cheat + 2) % PARTIES).get(&third_share).await.unwrap();
    arena.prepare(operation, cheat, number).await;
    let forger = target.map(|Target { kind, count, way }| {
        let mut random = StdRng::seed_from_u64(number);
        let (skip, old_snapshot) = (random.random_range(0..*count), arena.newest.parent);
        let (has_fired, spoilt, held) = Default::default();
        Forger {
            cheat,
            kind: kind.clone(),
            way: *way,
            skip,
            random,
            old_snapshot,
            third_share,
            has_fired,
            spoilt,
            held,
        }
    });
    let (sql, right) = arena.question(number);
    let state =
        Arc::new(Mutex::new(State { mishap, forger, earlier: std::mem::take(earlier), ..State::default() }));
    state.lock().witness.sql = sql;
    let shared = state.clone();
    arena
        .network
        .watch(move |message| shared.lock().handle(cheat, message).into_iter().for_each(Message::pass));

    let cutter = arena.network.cutter();
    let outcome = tokio::select! {
        outcome = arena.run(operation, cheat, number) => outcome,
        () = cut_while_stuck(&state, cutter, if target.is_some() { CUTS } else { 2 * CUTS }) => Err(Failure::Unavailable("it did not end".into())),
    };
    // The parties may go on after the client has left, and what they then let out counts too.
    let is_quiet = tokio::time::timeout(Duration::from_secs(10), arena.network.ready()).await.is_ok();
    arena.network.watch(Message::pass);
    let is_a_query = matches!(operation, Operation::Query | Operation::DetachedQuery);
    let may_go_on = is_quiet && (outcome.is_ok() || is_a_query);
    if !may_go_on {
        (0..PARTIES).for_each(|party| arena.network.cluster.kill_party(party));
    } else if operation == Operation::Refresh {
        // A further entry discards the superseded batches.
        arena.await_upkeep().await;
    }

    let State { forger, witness, said, earlier: before, .. } = std::mem::take(&mut *state.lock());
    let spoilt = forger.as_ref().map_or(&[][..], |forger| &forger.spoilt);
    witness.assert_nothing_opened(cheat, spoilt);
    witness.assert_released_only(&right);
    // Its salt, and its seed or last plane.
    let object = third_bytes.bytes();
    witness.assert_not_told(cheat, &object[25..][..16]);
    witness.assert_not_told(cheat, &object[object.len() - 16..]);
    if let Some(result) = arena.result.take() {
        result.third_shares(cheat).for_each(|share| witness.assert_not_told(cheat, &share));
        result.assert_unaltered(&arena.network.cluster, cheat).await;
    }
    if !is_a_query {
        arena.assert_sound(cheat).await;
    }
    *earlier = before;
    let ending = match outcome {
        Err(Failure::Tampered(_)) => Ending::Alarm,
        _ if witness.has_seen_an_alarm => Ending::Alarm,
        Ok(()) => Ending::Right,
        Err(_) => Ending::Stopped,
    };
    let (had_a_false_gate, has_fired) = (!spoilt.is_empty(), forger.as_ref().is_some_and(|it| it.has_fired));
    Report { ending, has_fired, had_a_false_gate, said: remember(said, earlier), may_go_on }
}

/// Returns when it is time to give up.
async fn cut_while_stuck(state: &Mutex<State>, cut: impl Fn(), max_cuts: u32) {
    for cuts in 0..=max_cuts {
        while state.lock().meddled.is_none_or(|when| when.elapsed() < CUT_AFTER * (1 << cuts)) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        cut();
        state.lock().meddled = Some(Instant::now());
    }
}

/// Keeps a few payloads of each kind for later replays, and counts the kinds.
fn remember(said: Vec<Message>, earlier: &mut Earlier) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for message in said {
        let payloads = earlier.entry(place_of(&message)).or_default();
        payloads.insert(0, message.payload().to_vec());
        payloads.truncate(16);
        *counts.entry(message.kind).or_default() += 1;
    }
    counts
}
