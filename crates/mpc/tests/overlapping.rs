//! Proofs that take their steps among later gates, several at once.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use trefoil_bits::{Plane, Prg};
use trefoil_gates::{Circuit, Graph, Shape, Wire, plain};
use trefoil_mpc::testing::{Envelope, Outcome, World};
use trefoil_mpc::{Error, Handshake, Link, LinkError, Party, Peer, Shared, Tampering, Tape, cost};

/// Each of its gates is one message.
const SHAPE: Shape = Shape::single(1 << 20);
const ROUNDS: usize = 7;

/// Each round is one gate, a sum of so many products. With 32 or more it is a segment of its own.
fn chain(products: usize) -> Graph {
    let mut c = Circuit::new();
    let stored: Vec<Wire> = (0..=2 * products).map(|plane| c.stored(0, plane, SHAPE)).collect();
    let last = (0..ROUNDS).fold(stored[0], |last, _| {
        let pairs: Vec<_> = stored[1..].chunks(2).map(|pair| (c.xor(last, pair[0]), pair[1])).collect();
        c.dot(&pairs)
    });
    c.finish(&[(SHAPE, vec![last])])
}

fn secret(plane: usize) -> Plane {
    Prg::new(&[4; 16]).plane(plane as u64, SHAPE.len)
}

fn attempt(graph: &Graph, hook: impl Fn(Envelope, &mut Vec<u8>) + Send + Sync + 'static) -> [Outcome; 3] {
    World::with_hook(hook).attempt(&graph.stages[0].program, 0, |_, plane| Shared::public(secret(plane)))
}

/// The messages of an honest attempt after its handshake, with their lengths, in the order of their sending.
fn messages(graph: &Graph, slow: Option<Envelope>) -> Vec<(Envelope, usize)> {
    let sent = Arc::new(Mutex::new(Vec::new()));
    let log = sent.clone();
    let outcomes = attempt(graph, move |at, bytes| {
        std::thread::sleep(Duration::from_millis(if Some(at) == slow { 200 } else { 0 }));
        log.lock().unwrap().extend((at.lane > 0 || at.index >= 2).then_some((at, bytes.len())));
    });
    assert!(outcomes.iter().all(Result::is_ok));
    sent.lock().unwrap().clone()
}

#[test]
fn gates_wait_for_proofs_only_if_those_hold_much_memory() {
    for (products, rounds) in [(32, ROUNDS), (160, 5 * ROUNDS - 4)] {
        let (graph, stored) = (chain(products), |_, plane, _| secret(plane));
        let cost = cost(&graph.stages[0].program);
        assert_eq!((cost.rounds as usize, cost.proofs as usize), (rounds, ROUNDS));
        assert!(World::default().evaluate(&graph, stored) == Ok(plain::evaluate(&graph, stored)));
        assert!(attempt(&graph, |_, _| {}).into_iter().all(|it| it.unwrap().1.sent_bytes() == cost.bytes));
    }
}

#[test]
fn every_altered_message_is_caught_whatever_else_is_under_way() {
    let (graph, cheat) = (chain(32), Party::One);
    for (target, len) in messages(&graph, None).into_iter().filter(|(at, _)| at.from == cheat) {
        let [left, _, right] = attempt(&graph, move |at, bytes| bytes[0] ^= u8::from(at == target));
        let honest = [left, right].map(Result::err);
        assert!(honest.iter().any(|error| matches!(error, Some(Error::Tampering(_)))), "{target:?}");
        // Only a false verdict can leave one honest party satisfied, and then the gates were right.
        assert!(len == 1 || honest.iter().all(Option::is_some), "{target:?}");
    }
}

#[test]
fn each_coin_is_released_only_once_the_prover_is_bound_in_its_own_segment() {
    let (graph, prover, left) = (chain(32), Party::One, Party::Zero);
    let all = messages(&graph, None);
    let between = |from, to, lane, len| {
        let is_wanted = move |(at, bytes): &&(Envelope, usize)| {
            (at.from, at.to, at.lane, *bytes) == (from, to, lane, len)
        };
        all.iter().filter(is_wanted).map(|(at, _)| *at).collect::<Vec<_>>()
    };
    let (gates, first_messages) =
        (between(prover, left, 0, SHAPE.len / 8), between(prover, left, 1, 8 * 665));
    // In each round the challenge of the segment before last is released, and then the weights of the newest.
    let in_round = |round: usize| {
        let first_message = round.checked_sub(2).map(|segment| first_messages[segment]);
        first_message.into_iter().chain(gates.get(round).copied())
    };
    let (binding, coins) = (Vec::from_iter((0..ROUNDS + 2).flat_map(in_round)), between(left, prover, 1, 32));
    assert_eq!([binding.len(), coins.len()], [2 * ROUNDS; 2]);
    for (slow, coin) in binding.into_iter().zip(coins) {
        let sent = messages(&graph, Some(slow));
        let place = |envelope| sent.iter().position(|(at, _)| *at == envelope).unwrap();
        assert!(place(slow) < place(coin), "{slow:?}");
    }
}

/// A link that breaks just as a verdict is to be sent.
struct Breaking(Arc<dyn Link>);

impl Link for Breaking {
    fn send(&self, to: Peer, lane: u8, parts: &[&[u8]]) -> Result<(), LinkError> {
        if parts.concat().len() == 1 {
            Err(LinkError("dropped".into()))
        } else {
            self.0.send(to, lane, parts)
        }
    }

    fn recv(&self, from: Peer, lane: u8) -> Result<Bytes, LinkError> {
        self.0.recv(from, lane)
    }
}

/// A crash would be tried again.
#[test]
fn a_false_proof_does_not_pass_for_a_crash_though_the_attempt_is_dropped() {
    let tape = Tape::new(&chain(32).stages[0].program);
    let gate = Envelope { from: Party::Two, to: Party::One, lane: 0, index: 2 };
    let world = World::with_hook(move |envelope, bytes| bytes[0] ^= u8::from(envelope == gate));
    let outcomes = world.each_party(|party, link| {
        let link = if party == gate.to { Arc::new(Breaking(link)) } else { link };
        let session = Handshake::exchange(party, link)?.start(b"test")?;
        // Nobody waits for the last verdicts.
        session.run(&tape, 0, |plane| Ok::<_, Error>(Shared::public(secret(plane)))).map(drop)
    });
    assert_eq!(outcomes[1], Err(Tampering::FalseProof(Party::Two).into()));
}
