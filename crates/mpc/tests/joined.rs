//! Rounds that share a flight with the round before them.

use std::collections::HashSet;
use std::sync::{Arc, Barrier, Mutex};

use trefoil_bits::{Plane, Prg};
use trefoil_gates::{Circuit, Graph, Shape, Wire, plain};
use trefoil_mpc::testing::{Envelope, Outcome, World};
use trefoil_mpc::{Error, Handshake, Party, Peer, Shared, Tampering, Tape, cost, split};

/// Each round needs the one before, and moves its bits.
fn chain(rounds: usize, len: usize) -> Graph {
    let (mut c, shape) = (Circuit::new(), Shape::single(len));
    let [x, y, z]: [Wire; 3] = std::array::from_fn(|plane| c.stored(0, plane, shape));
    let last = (0..rounds).fold(x, |last, _| {
        let sums = c.prefix_xor(shape, last);
        c.dot(&[(sums, !y), (!last, z)])
    });
    c.finish(&[(shape, vec![last])])
}

type Messages = Vec<(Envelope, Vec<u8>)>;

/// A world, and its messages after the handshake, as `alter` leaves them.
fn recording(
    alter: impl Fn(Envelope, &mut Vec<u8>) + Send + Sync + 'static,
) -> (World, Arc<Mutex<Messages>>) {
    let sent = Arc::new(Mutex::new(Vec::new()));
    let log = sent.clone();
    let world = World::with_hook(move |at, bytes| {
        alter(at, bytes);
        log.lock().unwrap().extend((at.lane > 0 || at.index >= 2).then(|| (at, bytes.clone())));
    });
    (world, sent)
}

/// An attempt in that world on shares that are all zero.
fn attempt(
    graph: &Graph,
    alter: impl Fn(Envelope, &mut Vec<u8>) + Send + Sync + 'static,
) -> ([Outcome; 3], Messages) {
    let (world, sent) = recording(alter);
    let program = &graph.stages[0].program;
    let outcomes =
        world.attempt(program, 0, |_, input| Shared::public(Plane::zeros(program.input_lens()[input])));
    (outcomes, sent.lock().unwrap().clone())
}

#[test]
fn every_second_thin_round_takes_no_flight() {
    for (rounds, flights) in [(1, 1), (2, 2), (3, 2), (4, 3), (9, 5)] {
        for len in [2, 77, 256, 16_384, 40_001] {
            let (graph, stored) =
                (chain(rounds, len), |_, plane, _| Prg::new(&[6; 16]).plane(plane as u64, len));
            let cost = cost(&graph.stages[0].program);
            assert_eq!(cost.rounds, flights);
            assert_eq!(World::default().evaluate(&graph, stored), Ok(plain::evaluate(&graph, stored)));
            assert!(
                attempt(&graph, |_, _| {}).0.into_iter().all(|it| it.unwrap().1.sent_bytes() == cost.bytes)
            );
        }
    }
    assert_eq!(cost(&chain(9, 1 << 22).stages[0].program).rounds, 9);
}

#[test]
fn every_altered_message_is_caught() {
    let graph = chain(7, 512);
    for (target, bytes) in attempt(&graph, |_, _| {}).1.into_iter().filter(|(at, _)| at.lane == 0) {
        // Every gate, every product of masks, every masked factor and every voucher has such a place.
        for place in (0..bytes.len()).step_by(32) {
            let (outcomes, _) = attempt(&graph, move |at, bytes| {
                if at == target {
                    bytes[place] ^= 1;
                }
            });
            let honest = Peer::BOTH.map(|peer| outcomes[target.from.peer(peer).index()].as_ref().err());
            assert!(honest.iter().all(Option::is_some), "{target:?} at {place}");
            assert!(
                honest.iter().any(|error| matches!(error, Some(Error::Tampering(_)))),
                "{target:?} at {place}"
            );
        }
    }
}

/// Its shares then differ from its honest peer's by a secret. A later voucher or a proof would give that away.
#[test]
fn a_party_that_is_shown_a_false_share_sends_one_more_flight_and_nothing_else() {
    let graph = chain(9, 512);
    for (cheat, flight) in Party::ALL.into_iter().flat_map(|cheat| (2..6).map(move |flight| (cheat, flight)))
    {
        let target = Envelope { from: cheat, to: cheat.peer(Peer::Next), lane: 0, index: flight };
        let (outcomes, sent) = attempt(&graph, move |at, bytes| bytes[0] ^= u8::from(at == target));
        assert_eq!(
            outcomes[target.to.index()].as_ref().err(),
            Some(&Tampering::SharesDiffer(cheat.index()).into())
        );
        assert!(sent.iter().all(|(at, _)| at.from != target.to || (at.lane == 0 && at.index <= flight + 1)));
        // The other honest party gets no coin, and so sends only its shares of coins and their hashes.
        assert!(sent.iter().all(|(at, bytes)| at.lane == 0 || bytes.len() == 32));
    }
}

#[test]
fn every_word_is_masked_and_no_mask_is_used_twice() {
    let ((outcomes, sent), mut seen) = (attempt(&chain(9, 512), |_, _| {}), HashSet::from([[0; 8]]));
    assert!(outcomes.iter().all(Result::is_ok));
    assert!(sent.iter().flat_map(|(_, bytes)| bytes.as_chunks().0).all(|&word| seen.insert(word)));
    // The factors are zero, so what the parties learn is the masks themselves.
    for flight in 2..6 {
        let is_shown = |at: &Envelope| (at.to, at.lane, at.index) == (at.from.peer(Peer::Next), 0, flight);
        let shares = sent
            .iter()
            .filter(|(at, _)| is_shown(at))
            .map(|(_, bytes)| Plane::from_bytes(2048, bytes).unwrap());
        let known = shares.reduce(|sum, share| &sum ^ &share).unwrap();
        assert!(known.as_bytes().as_chunks().0.iter().all(|&word| seen.insert(word)));
    }
}

/// A long gate, which is a segment by itself, and a thin round that is joined to it, `joins` times. Then a long gate alone.
fn among_segments(joins: usize) -> Graph {
    let (mut c, shape) = (Circuit::new(), Shape::single(1 << 22));
    let stored: Vec<Wire> = (0..=16).map(|plane| c.stored(0, plane, shape)).collect();
    let last = (0..=joins).fold(stored[0], |last, round| {
        let pairs: Vec<_> = stored[1..].chunks(2).map(|pair| (c.xor(last, pair[0]), pair[1])).collect();
        let long = c.dot(&pairs);
        if round == joins {
            return long;
        }
        let [x, y] = [0, 512].map(|start| c.slice(long, start, 512));
        let thin = c.and(x, y);
        c.spread(thin, shape.len / 512)
    });
    c.finish(&[(shape, vec![last])])
}

#[test]
fn a_party_that_is_shown_a_false_share_among_proofs_stops_at_its_next_shown_share() {
    let (graph, cheat, fooled) = (among_segments(7), Party::Zero, Party::One);
    let its =
        |sent: Messages| Vec::from_iter(sent.into_iter().map(|(at, _)| at).filter(|at| at.from == fooled));
    let usual = its(attempt(&graph, |_, _| {}).1);
    for index in 2..8 {
        let target = Envelope { from: cheat, to: fooled, lane: 0, index };
        let ([_, right, left], sent) = attempt(&graph, move |at, bytes| bytes[0] ^= u8::from(at == target));
        assert_eq!(right.err(), Some(Tampering::SharesDiffer(cheat.index()).into()));
        assert!(left.is_err());
        let next = Envelope { from: fooled, to: Party::Two, lane: 0, index: index + 1 };
        let sent = its(sent);
        assert!(usual.starts_with(&sent) && sent.iter().any(|at| at.lane == 1));
        assert_eq!(sent.iter().rfind(|at| at.lane == 0), Some(&next));
    }
}

/// The other honest party takes its gates from the cheat alone, so it need not notice that its peer has stopped.
#[test]
fn a_cheat_that_goes_on_after_a_false_share_hears_only_shares_of_coins() {
    let with_rounds = |rounds| {
        let (mut c, shape) = (Circuit::new(), Shape::single(1 << 22));
        let [x, y, z]: [Wire; 3] = std::array::from_fn(|plane| c.stored(0, plane, Shape::single(512)));
        let first = c.and(x, y);
        let joined = c.and(first, z);
        let last = (0..rounds).fold(c.spread(joined, shape.len / 512), |last, plane| {
            let factor = c.stored(1, plane, shape);
            c.and(last, factor)
        });
        c.finish(&[(shape, vec![last])])
    };
    let (graph, cheat) = (with_rounds(6), Party::Zero);
    let (program, script) = (&graph.stages[0].program, attempt(&graph, |_, _| {}).1);
    let inputs = Vec::from_iter(program.input_lens().iter().map(|&len| split(&Plane::zeros(len))));

    let target = Envelope { from: cheat, to: Party::One, lane: 0, index: 2 };
    let (world, sent) = recording(move |at, bytes| bytes[0] ^= u8::from(at == target));
    let is_gate = |at: &Envelope| (at.from, at.to, at.lane) == (cheat, Party::Two, 0);
    // No news of a hang-up comes before all gates are done.
    let gates_are_done = Barrier::new(2);
    let [_, right, left] = world.each_party(|party, link| {
        let session = Handshake::exchange(party, link.clone())?.start(b"test")?;
        let input = |index: usize| Ok::<_, Error>(inputs[index][party.index()].clone());
        if party != cheat {
            let gates = session.run(&Tape::new(program), 0, input);
            gates_are_done.wait();
            return Ok(gates?.1.finish().is_ok());
        }
        // It follows the protocol as far as its voucher, and then sends what another attempt did.
        drop(session.run(&Tape::new(&with_rounds(1).stages[0].program), 0, input)?);
        let done = sent.lock().unwrap().iter().filter(|(at, _)| is_gate(at)).count();
        let rest = script.iter().filter(|(at, _)| (at.from, at.to) == (cheat, Party::Two)).skip(done);
        rest.for_each(|(at, bytes)| _ = link.send(Peer::Previous, at.lane, &[bytes]));
        Ok(false)
    });
    assert_eq!((right, left), (Err(Tampering::SharesDiffer(0).into()), Ok(false)));
    // A shown share, two rounds of gates, and at most a share of the weights.
    let heard =
        |lane| sent.lock().unwrap().iter().filter(|(at, _)| (at.to, at.lane) == (cheat, lane)).count();
    assert!(heard(0) == 3 && heard(1) <= 1);
}
