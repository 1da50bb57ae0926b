//! Shuffles and openings against plain bits, against their cost model, and against cheats.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use trefoil_bits::{Isa, Plane, Prg};
use trefoil_circuits::clustered_index::Originals;
use trefoil_circuits::sort::{Rows, compact, placement, sort};
use trefoil_gates::rows::{MoveLayout, Shuffles, StoredMove};
use trefoil_gates::{Circuit, Graph, Plain, Shape, Wire, plain};
use trefoil_mpc::testing::{Envelope, Outcome, SEEDS, World};
use trefoil_mpc::{Error, Handshake, Party, Shared, Tampering, Tape, cost, reconstruct, split};

pub fn secret(plane: usize, chunk: usize, len: usize) -> Plane {
    Prg::new(&[chunk as u8; 16]).plane(plane as u64, len)
}

fn graph(shape: Shape, planes: usize, build: impl FnOnce(&mut Circuit, &[Wire]) -> Vec<Wire>) -> Graph {
    let mut c = Circuit::new();
    let wires: Vec<Wire> = (0..planes).map(|plane| c.stored(0, plane, shape)).collect();
    let outputs = build(&mut c, &wires);
    c.finish(&[(shape, outputs)])
}

fn sorting(shape: Shape, planes: usize) -> Graph {
    sorting_by(5, shape, planes)
}

fn sorting_by(key_bits: usize, shape: Shape, planes: usize) -> Graph {
    graph(shape, planes, |c, wires| {
        c.shuffles = Shuffles::Always;
        let sorted =
            sort(c, &Rows { shape, key: wires[..key_bits].to_vec(), payload: wires[key_bits..].to_vec() });
        [sorted.key, sorted.payload].concat()
    })
}

const ONE_TASK: Shape = Shape::single(700);

/// The three moves of a shuffle in one task. Each party is the witness of one, and a mover on each side.
fn shuffling() -> Graph {
    graph(ONE_TASK, 70, |c, wires| c.shuffle(ONE_TASK, wires, &[]))
}

/// A gate, and its opening.
fn opening() -> Graph {
    graph(ONE_TASK, 2, |c, wires| {
        let product = c.and(wires[0], wires[1]);
        vec![c.open(ONE_TASK, product)]
    })
}

fn attempt(
    graph: &Graph,
    world: &World,
    alter: impl Fn(Party, usize, Shared) -> Shared + Sync,
) -> [Outcome; 3] {
    let program = &graph.stages[0].program;
    let inputs: Vec<_> =
        (0..program.input_lens().len()).map(|plane| split(&secret(plane, 0, ONE_TASK.len))).collect();
    world.attempt(program, 0, |party, index| alter(party, index, inputs[index][party.index()].clone()))
}

pub type Log = Arc<Mutex<Vec<(Envelope, Vec<u8>)>>>;

/// A world that records all messages, after `alter` has seen them.
pub fn recording(alter: impl Fn(Envelope, &mut Vec<u8>) + Send + Sync + 'static) -> (World, Log) {
    let log = Log::default();
    let seen = log.clone();
    let hook = move |envelope, bytes: &mut Vec<u8>| {
        alter(envelope, bytes);
        seen.lock().unwrap().push((envelope, bytes.clone()));
    };
    (World::with_hook(hook), log)
}

pub fn follows_handshake(at: &Envelope) -> bool {
    at.lane > 0 || at.index >= 2
}

/// Every message of an honest attempt after the handshake, in a fixed order.
fn messages(graph: &Graph) -> Vec<(Envelope, Vec<u8>)> {
    let (world, log) = recording(|_, _| {});
    assert!(attempt(graph, &world, |_, _, shared| shared).iter().all(Result::is_ok));
    let mut seen = log.lock().unwrap().clone();
    seen.retain(|(at, _)| follows_handshake(at));
    seen.sort();
    seen
}

pub fn others(cheat: Party, outcomes: &[Outcome; 3]) -> impl Iterator<Item = &Outcome> {
    Party::ALL.into_iter().filter(move |&party| party != cheat).map(|party| &outcomes[party.index()])
}

pub fn is_tampering(outcome: &Outcome) -> bool {
    matches!(outcome, Err(Error::Tampering(_)))
}

#[test]
fn shares_are_shuffled_and_sorted_as_plain_bits_are_on_any_instruction_set() {
    let (isas, mut world) = (Isa::available(), World::default());
    world.isas = [0, 1, 2].map(|party| isas[isas.len() - 1 - party % isas.len()]);
    let spanning = Shape::new(4, 1500);
    let shuffled = graph(spanning, 3, |c, wires| c.shuffle(spanning, wires, &[]));
    let one_row = Shape::new(2, 1);
    for (shape, graph) in [
        (ONE_TASK, shuffling()),
        (spanning, shuffled),
        (spanning, sorting(spanning, 70)),
        (one_row, sorting(one_row, 6)),
    ] {
        let stored = |_, plane, chunk| secret(plane, chunk, shape.len);
        let mut plain = Plain::default();
        plain.seeds = SEEDS;
        assert_eq!(world.evaluate(&graph, stored), Ok(plain::evaluate_on(&mut plain, &graph, stored)));
    }
}

#[test]
fn the_counter_predicts_every_byte_of_each_party_whatever_the_data() {
    // A counting sort shows its places to the holders of share 0 alone, so the third party sends other bytes.
    assert_counted(5, &[Party::ALL[0], Party::ALL[2]]);
    assert_counted(8, &Party::ALL);
}

fn assert_counted(key_bits: usize, parties: &[Party]) {
    let shape = Shape::new(3, 2100);
    let graph = sorting_by(key_bits, shape, 9);
    let counted: u64 =
        graph.stages.iter().map(|stage| stage.chunks as u64 * cost(&stage.program).bytes).sum();
    let sizes = |stored: &dyn Fn(usize, usize, usize) -> Plane| {
        let (world, log) = recording(|_, _| {});
        world.evaluate(&graph, stored).unwrap();
        let mut sizes: Vec<_> =
            log.lock().unwrap().iter().map(|(at, bytes)| (*at, bytes.len() as u64)).collect();
        sizes.sort();
        sizes
    };
    let sent = sizes(&|_, plane, chunk| secret(plane, chunk, shape.len));
    assert!(sent == sizes(&|_, _, _| Plane::zeros(shape.len)));
    for &party in parties {
        assert_eq!(sent.iter().filter(|(at, _)| at.from == party).map(|(_, len)| len).sum::<u64>(), counted);
    }
}

#[test]
fn shares_are_compacted_by_blocks_with_the_same_traffic_whatever_is_kept() {
    let shape = Shape::new(3, 704);
    let graph = graph(shape, 4, |c, wires| {
        c.shuffles = Shuffles::Always;
        compact(c, shape, wires[0], &wires[1..], shape).wires
    });
    let sizes = |stored: &dyn Fn(usize, usize, usize) -> Plane| {
        let (world, log) = recording(|_, _| {});
        assert_eq!(
            world.evaluate(&graph, stored),
            Ok(plain::evaluate_on(&mut Plain::default(), &graph, stored))
        );
        let mut sizes = Vec::from_iter(log.lock().unwrap().iter().map(|(at, bytes)| (*at, bytes.len())));
        sizes.sort();
        sizes
    };
    assert!(
        sizes(&|_, plane, chunk| secret(plane, chunk, shape.len))
            == sizes(&|_, _, _| Plane::zeros(shape.len))
    );
}

/// The first planes are stored ranks. Each of two others goes there and back by itself, so every pass serves five moves.
fn there_and_back(shape: Shape) -> Graph {
    graph(shape, RANK_BITS + 2, |c, wires| {
        c.shuffles = Shuffles::Always;
        let placement = placement(c, shape, &wires[..RANK_BITS]).unwrap();
        let trip = |last: Wire, &wire: &Wire| {
            let sum = c.xor(last, wire);
            let there = placement.forward(c, &[sum]);
            placement.back(c, &there)[0]
        };
        vec![wires[RANK_BITS..].iter().fold(Wire::ZERO, trip)]
    })
}

const RANK_BITS: usize = 10;

fn with_ranks(shape: Shape, plane: usize, chunk: usize) -> Plane {
    let rank = |row| (11 * (chunk * shape.len + row) + 3) % shape.rows();
    match plane {
        ..RANK_BITS => Plane::from_fn(shape.len, |row| rank(row) >> plane & 1 == 1),
        _ => secret(plane, chunk, shape.len),
    }
}

#[test]
fn shares_go_to_their_ranks_and_back_through_slots_with_padding() {
    let shape = Shape::new(4, 255);
    let stored = |_, plane, chunk| with_ranks(shape, plane, chunk);
    let sums = [0, 1, 2, 3].map(|chunk| &stored(0, RANK_BITS, chunk) ^ &stored(0, RANK_BITS + 1, chunk));
    let expected = vec![vec![Plane::concat(&sums.each_ref())]];
    assert_eq!(World::default().evaluate(&there_and_back(shape), stored), Ok(expected));
}

#[test]
fn a_pass_that_serves_several_moves_repeats_no_mask_and_lets_no_false_message_through() {
    let graph = there_and_back(ONE_TASK);
    let planes = Vec::from_iter(graph.stored_inputs().map(|(_, plane, _)| plane));
    let input = |_, index: usize| Shared::public(with_ranks(ONE_TASK, planes[index], 0));
    let attempt = |world: &World| world.attempt(&graph.stages[0].program, 0, input);
    let (world, log) = recording(|_, _| {});
    assert!(graph.stages.len() == 1 && attempt(&world).iter().all(Result::is_ok));
    let mut seen = HashSet::from([[0; 8]]);
    for (target, bytes) in log.lock().unwrap().clone().into_iter().filter(|(at, _)| follows_handshake(at)) {
        assert!(bytes.as_chunks().0.iter().all(|&word| seen.insert(word)), "{target:?}");
        let outcomes = attempt(&World::with_hook(move |at, bytes| bytes[0] ^= u8::from(at == target)));
        assert!(others(target.from, &outcomes).any(is_tampering), "{target:?}");
    }
}

/// A merge clusters some planes by two passes. A query then moves one more there, by a stored move.
fn through_an_index(shape: Shape) -> Graph {
    let mut c = Circuit::new();
    let wires = Vec::from_iter((0..70).map(|plane| c.stored(0, plane, shape)));
    let index =
        Originals { shape, key: wires[..7].to_vec(), copied: wires[9..].to_vec(), key_starts: wires[7] };
    let (planes, ranks) = index.derive(&mut c);
    let moves = StoredMove::make(&mut c, MoveLayout::in_chunks(index.spacing().shape), 0, &ranks);
    let moved = index.load(&mut c, &planes, Some(moves)).moved(&mut c, &wires[8..10]);
    c.finish(&[(index.spacing().shape, moved.into_values().collect())])
}

#[test]
fn a_clustered_index_is_made_and_read_with_the_same_messages_whatever_the_data() {
    let shape = Shape::new(2, 1024);
    let graph = through_an_index(shape);
    let sizes = |stored: &dyn Fn(usize, usize, usize) -> Plane| {
        let (world, log) = recording(|_, _| {});
        assert_eq!(world.evaluate(&graph, stored), Ok(plain::evaluate(&graph, stored)));
        let mut sizes = Vec::from_iter(log.lock().unwrap().iter().map(|(at, bytes)| (*at, bytes.len())));
        sizes.sort();
        sizes
    };
    assert!(
        sizes(&|_, plane, chunk| secret(plane, chunk, shape.len))
            == sizes(&|_, _, _| Plane::zeros(shape.len))
    );
}

#[test]
fn no_false_message_gets_through_a_clustered_index() {
    let graph = through_an_index(Shape::single(1024));
    let input = |_, plane| Shared::public(secret(plane, 0, 1024));
    let attempt = |world: &World| world.attempt(&graph.stages[0].program, 0, input);
    let (world, log) = recording(|_, _| {});
    assert!(graph.stages.len() == 1 && attempt(&world).iter().all(Result::is_ok));
    let mut targets = Vec::from_iter(log.lock().unwrap().iter().map(|(at, _)| *at).filter(follows_handshake));
    targets.sort();
    for target in targets.into_iter().step_by(5) {
        let outcomes = attempt(&World::with_hook(move |at, bytes| bytes[0] ^= u8::from(at == target)));
        assert!(others(target.from, &outcomes).any(is_tampering), "{target:?}");
    }
}

#[test]
fn no_message_of_a_move_repeats_between_attempts_though_the_seeds_do() {
    let graph = shuffling();
    for ((envelope, first), (_, second)) in messages(&graph).into_iter().zip(messages(&graph)) {
        assert!(first.len() == 1 || first != second, "{envelope:?}");
    }
}

/// The shares are zero. So in the first move of each shuffle, all that is sent is masks, pads and challenges.
#[test]
fn every_word_of_a_move_is_masked_and_no_two_moves_share_a_mask() {
    let two = graph(ONE_TASK, 4, |c, wires| {
        wires.chunks(2).flat_map(|key| c.shuffle(ONE_TASK, key, &[])).collect()
    });
    let (world, log) = recording(|_, _| {});
    let outcomes = attempt(&two, &world, |_, _, shared| Shared::public(Plane::zeros(shared.len())));
    assert!(outcomes.iter().all(Result::is_ok));
    let mut seen = HashSet::from([[0; 8]]);
    for (envelope, bytes) in log.lock().unwrap().iter().filter(|(at, _)| follows_handshake(at)) {
        assert!(bytes.as_chunks().0.iter().all(|&word| seen.insert(word)), "{envelope:?}");
    }
}

/// A mover that knew the weights, or a challenge, before its message had arrived could fit its errors to them.
#[test]
fn a_mover_is_told_the_weights_and_each_challenge_only_once_it_is_bound() {
    let graph =
        graph(Shape::new(2, ONE_TASK.len), 70, |c, wires| c.shuffle(Shape::new(2, ONE_TASK.len), wires, &[]));
    // In its first stage parties 0 and 2 swap rows, and then the seed of the weights, the first table, and its challenge.
    for ((lane, index), released) in [((0, 2), 0), ((1, 1), 2)] {
        let slow = Envelope { from: Party::Zero, to: Party::Two, lane, index };
        let release = Envelope { from: slow.to, to: slow.from, lane: 1, index: released };
        let (world, log) = recording(move |envelope, _| {
            std::thread::sleep(Duration::from_millis(if envelope == slow { 100 } else { 0 }));
        });
        assert!(attempt(&graph, &world, |_, _, shared| shared).iter().all(Result::is_ok));
        let place = |envelope| log.lock().unwrap().iter().position(|(at, _)| *at == envelope).unwrap();
        assert!(place(slow) < place(release), "{slow:?}");
    }
}

/// Two keys that were opened in one order would pair each row's rank by the one with its rank by the other.
#[test]
fn another_key_another_chunk_or_another_lacking_seed_gives_another_order() {
    let shape = Shape::new(2, 64);
    let shuffles = graph(shape, 3, |c, wires| {
        let (keys, payload) = ([&wires[..1], &wires[1..2]], &wires[2..]);
        let each =
            keys.map(|key| [c.shuffle(shape, key, payload)[1], c.shuffle_chunks(shape, key, payload)[1]]);
        each.concat()
    });
    let mut orders = HashSet::new();
    for changed in 0..3 {
        let mut plain = Plain::default();
        plain.seeds[changed] = [9; 32];
        let payloads = plain::evaluate_on(&mut plain, &shuffles, |_, _, _| secret(0, 0, shape.len)).remove(0);
        orders.extend(payloads.iter().flat_map(|payload| [0, 64].map(|start| payload.slice(start, 64))));
    }
    assert_eq!(orders.len(), 3 * 4 * 2);
}

/// Every message of every party in turn, with a bit flipped at its start or in its middle, or cut short.
#[test]
fn every_altered_message_of_a_shuffle_or_an_opening_is_caught() {
    for graph in [shuffling(), opening()] {
        for (target, bytes) in messages(&graph) {
            for place in [Some(0), Some(bytes.len() / 2), None] {
                let world = World::with_hook(move |envelope, bytes| match place {
                    _ if envelope != target => {}
                    Some(place) => bytes[place] ^= 1,
                    None => bytes.truncate(bytes.len() - 1),
                });
                let outcomes = attempt(&graph, &world, |_, _, shared| shared);
                assert!(outcomes[target.to.index()].is_err(), "{target:?} at {place:?}");
                assert!(others(target.from, &outcomes).any(is_tampering), "{target:?} at {place:?}");
            }
        }
    }
}

/// An alarm is final, so a broken connection must raise none.
#[test]
fn a_send_that_fails_ends_the_attempt_at_both_ends_and_accuses_nobody() {
    let is_cut = |outcome: &Outcome| matches!(outcome, Err(Error::Link(_)));
    for graph in [shuffling(), opening()] {
        let (world, log) = recording(|_, _| {});
        assert!(attempt(&graph, &world, |_, _, shared| shared).iter().all(Result::is_ok));
        for (target, _) in std::mem::take(&mut *log.lock().unwrap()) {
            let mut world = World::default();
            world.failed_send = Some(target);
            let outcomes = attempt(&graph, &world, |_, _, shared| shared);
            assert!([target.from, target.to].iter().all(|it| is_cut(&outcomes[it.index()])), "{target:?}");
            assert!(outcomes.iter().all(|it| it.is_ok() || is_cut(it)), "{target:?}");
        }
    }
}

/// The mover's proof is then as honest as can be, for rows that are not the right ones.
#[test]
fn a_mover_that_alters_its_share_or_uses_another_seed_is_caught() {
    let graph = shuffling();
    for cheat in Party::ALL {
        // A pair of equal errors would cancel if two rows, or two planes, had the same weight.
        for errors in [[(0, 0), (0, 1)], [(3, 9), (67, 9)], [(1, 5), (2, 5)], [(69, 699), (69, 187)]] {
            let outcomes = attempt(&graph, &World::default(), |party, plane, shared| {
                let error =
                    Plane::from_fn(shared.len(), |row| party == cheat && errors.contains(&(plane, row)));
                Shared::new(shared.shares().map(|share| share ^ &error))
            });
            assert!(
                others(cheat, &outcomes).all(Result::is_err) && others(cheat, &outcomes).any(is_tampering)
            );
        }
        let outcomes = World::default().each_party(|party, link| {
            let mut session = Handshake::exchange(party, link)?.start(b"test")?;
            let seeds = [0, 1].map(|side| SEEDS[(party.index() + side) % 3]);
            session.set_seeds(if party == cheat { [seeds[0], [9; 32]] } else { seeds });
            let input = |plane| Ok::<_, Error>(Shared::public(secret(plane, 0, ONE_TASK.len)));
            let (outputs, proving) = session.run(&Tape::new(&graph.stages[0].program), 0, input)?;
            Ok((outputs, proving.finish()?))
        });
        let partner = &outcomes[(cheat.index() + 1) % 3];
        assert!(matches!(partner, Err(Error::Tampering(Tampering::FalseShuffle(who))) if *who == cheat));
    }
}

#[test]
fn after_a_false_gate_no_honest_party_sends_its_part_of_an_opening() {
    let graph = opening();
    let outcomes =
        attempt(&graph, &World::default(), |_, _, shared| shared).map(|outcome| outcome.unwrap().0);
    let opened = reconstruct(outcomes.each_ref().map(|outputs| &outputs[0])).unwrap();
    assert_eq!(opened, &secret(0, 0, ONE_TASK.len) & &secret(1, 0, ONE_TASK.len));
    for cheat in Party::ALL {
        let is_gate =
            move |at: &Envelope| (at.lane, at.index, at.to.index()) == (0, 2, (at.from.index() + 2) % 3);
        // The cheat also says that it accepts.
        let (world, log) = recording(move |at, bytes| match bytes.len() {
            1 if at.from == cheat => bytes[0] = 1,
            _ => bytes[0] ^= u8::from(at.from == cheat && is_gate(&at)),
        });
        assert!(others(cheat, &attempt(&graph, &world, |_, _, shared| shared)).all(Result::is_err));
        let log = log.lock().unwrap();
        assert!(log.iter().all(|(at, _)| at.from == cheat || at.lane > 0 || at.index < 2 || is_gate(at)));
    }
}

/// The proofs of the moves are still under way when the opening is due.
#[test]
fn after_a_false_move_no_honest_party_sends_its_part_of_an_opening() {
    let graph = graph(ONE_TASK, 1, |c, wires| {
        let shuffled = c.shuffle(ONE_TASK, wires, &[])[0];
        vec![c.open(ONE_TASK, shuffled)]
    });
    assert_eq!(cost(&graph.stages[0].program).rounds, 3 + 5 + 1);
    // A party's first message of gates or moves to each peer is a move, and its second is the opening.
    let on_first_lane =
        Vec::from_iter(messages(&graph).into_iter().map(|(at, _)| at).filter(|at| at.lane == 0));
    assert_eq!(on_first_lane.len(), 12);
    for target in on_first_lane.into_iter().filter(|at| at.index == 2) {
        // The cheat also says that it accepts.
        let (world, log) = recording(move |at, bytes| match bytes.len() {
            1 if at.from == target.from => bytes[0] = 1,
            _ => bytes[0] ^= u8::from(at == target),
        });
        assert!(others(target.from, &attempt(&graph, &world, |_, _, shared| shared)).all(Result::is_err));
        assert!(
            log.lock().unwrap().iter().all(|(at, _)| at.from == target.from || at.lane > 0 || at.index <= 2)
        );
    }
}

#[test]
fn moves_wait_for_earlier_proofs_only_if_those_hold_much_memory() {
    for (planes, rounds) in [(1, 3), (130, 1 + 4 + 4)] {
        let shape = Shape::single(1 << 20);
        let graph = graph(shape, planes, |c, wires| c.shuffle(shape, wires, &[]));
        assert_eq!(cost(&graph.stages[0].program).rounds, rounds);
        let mut plain = Plain::default();
        plain.seeds = SEEDS;
        let stored = |_, plane, chunk| secret(plane, chunk, shape.len);
        assert!(
            World::default().evaluate(&graph, stored) == Ok(plain::evaluate_on(&mut plain, &graph, stored))
        );
    }
}
