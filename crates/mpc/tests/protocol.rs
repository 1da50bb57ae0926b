//! The protocol against plain bits, against its own cost model, and against cheats.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use trefoil_bits::{Isa, Plane, Prg};
use trefoil_gates::{Circuit, Graph, Shape, Wire, plain};
use trefoil_mpc::testing::{Envelope, Outcome, World};
use trefoil_mpc::{Error, Handshake, Party, Shared, Tampering, Tape, cost, reconstruct, reshare, split};

/// Two rounds of gates and sums of products, with complemented factors, on planes of each length.
struct Case {
    lens: Vec<usize>,
    graph: Graph,
}

impl Case {
    fn new(lens: &[usize]) -> Case {
        let mut c = Circuit::new();
        let group = |(dataset, &len)| {
            let shape = Shape::new(1, len);
            let [x, y, z, w]: [Wire; 4] = std::array::from_fn(|plane| c.stored(dataset, plane, shape));
            let (plain, flipped) = (c.and(x, y), c.and(!z, !w));
            let sum = c.dot(&[(x, !z), (!y, w), (y, z)]);
            (shape, vec![c.dot(&[(plain, sum), (!flipped, x)]), !sum])
        };
        let outputs: Vec<_> = lens.iter().enumerate().map(group).collect();
        Case { lens: lens.to_vec(), graph: c.finish(&outputs) }
    }

    fn stored(&self, dataset: usize, plane: usize) -> Plane {
        Prg::new(&[dataset as u8; 16]).plane(plane as u64, self.lens[dataset])
    }

    fn check(&self, world: &World) {
        let stored = |dataset, plane, _| self.stored(dataset, plane);
        assert_eq!(world.evaluate(&self.graph, stored), Ok(plain::evaluate(&self.graph, stored)));
    }

    /// Runs the one task, after `alter` has had its way with each party's shares of each input.
    fn attempt_on(
        &self,
        world: &World,
        alter: impl Fn(Party, usize, Shared) -> Shared + Sync,
    ) -> [Outcome; 3] {
        let program = &self.graph.stages[0].program;
        let random = |(index, &len)| split(&Prg::new(&[9; 16]).plane(index as u64, len));
        let inputs: Vec<_> = program.input_lens().iter().enumerate().map(random).collect();
        world.attempt(program, 0, |party, index| alter(party, index, inputs[index][party.index()].clone()))
    }

    fn attempt(&self, world: &World) -> [Outcome; 3] {
        self.attempt_on(world, |_, _, shared| shared)
    }

    /// Every message of an honest attempt, in a fixed order.
    fn messages(&self) -> Vec<(Envelope, Vec<u8>)> {
        let seen = Arc::new(Mutex::new(Vec::new()));
        let log = seen.clone();
        let world =
            World::with_hook(move |envelope, bytes| log.lock().unwrap().push((envelope, bytes.clone())));
        assert!(self.attempt(&world).iter().all(Result::is_ok));
        let mut seen = seen.lock().unwrap().clone();
        seen.sort();
        seen
    }
}

/// Lengths that make a packed gate, a gate with a partial page, and a proof with small groups.
const SMALL: &[usize] = &[1, 77, 40_001];
/// One segment whose proof has the largest groups.
const MEDIUM: &[usize] = &[5, 1_300_000];
/// A segment for each round, and messages that have to be cut.
const LARGE: &[usize] = &[100, 9_000_001, 1 << 23, 1 << 22];

fn flip(plane: &Plane, bit: usize) -> Plane {
    plane ^ &Plane::from_fn(plane.len(), |i| i == bit)
}

fn is_tampering(outcome: &Outcome) -> bool {
    matches!(outcome, Err(Error::Tampering(_)))
}

#[test]
fn shares_compute_what_plain_bits_do() {
    for len in [1, 2, 63, 64, 513, 32_767, 32_768, 32_769, 65_530, 100_000] {
        Case::new(&[len]).check(&World::default());
    }
    for lens in [SMALL, MEDIUM, LARGE] {
        Case::new(lens).check(&World::default());
    }
}

#[test]
fn parties_on_different_instruction_sets_agree() {
    let isas = Isa::available();
    for first in 0..3 {
        let mut world = World::default();
        world.isas = [0, 1, 2].map(|party| isas[(first + party) % isas.len()]);
        Case::new(SMALL).check(&world);
        Case::new(MEDIUM).check(&world);
    }
}

#[test]
fn the_counter_predicts_every_byte() {
    for (lens, proofs) in [(&[3][..], 1), (SMALL, 1), (MEDIUM, 1), (LARGE, 2)] {
        let case = Case::new(lens);
        let cost = cost(&case.graph.stages[0].program);
        assert_eq!((cost.rounds, cost.proofs, cost.proof_flights), (2, proofs, 5));
        for outcome in case.attempt(&World::default()) {
            assert_eq!(outcome.unwrap().1.sent_bytes(), cost.bytes);
        }
    }
}

#[test]
fn no_message_repeats_between_attempts() {
    let case = Case::new(SMALL);
    for ((envelope, first), (_, second)) in case.messages().into_iter().zip(case.messages()) {
        let is_verdict = first.len() == 1;
        assert!(first.len() == second.len() && (is_verdict || first != second), "{envelope:?}");
    }
}

/// Every message of every party in turn, with a bit flipped at its start, middle or end, or cut short.
#[test]
fn every_altered_message_is_caught() {
    for case in [Case::new(SMALL), Case::new(MEDIUM)] {
        for (target, bytes) in case.messages() {
            for place in [Some(0), Some(bytes.len() / 2), Some(bytes.len() - 1), None] {
                let outcomes = case.attempt(&World::with_hook(move |envelope, bytes| match place {
                    _ if envelope != target => {}
                    Some(place) => bytes[place] ^= 1,
                    None => bytes.truncate(bytes.len() - 1),
                }));
                let honest = || {
                    Party::ALL.into_iter().filter(|&party| party != target.from).map(|p| &outcomes[p.index()])
                };
                assert!(outcomes[target.to.index()].is_err(), "{target:?} at {place:?}");
                // A false nonce or id cannot be told from a scheduler's mistake, and gains nothing.
                let is_setup = target.lane == 0 && target.index < 2;
                assert!(is_setup || honest().any(is_tampering), "{target:?} at {place:?}");
                // Only a false verdict can leave one honest party satisfied, and then the gates were right.
                assert!(bytes.len() == 1 || honest().all(Result::is_err), "{target:?} at {place:?}");
            }
        }
    }
}

#[test]
fn a_wrong_gate_is_caught_in_any_segment() {
    let case = Case::new(LARGE);
    let gates = case.messages().into_iter().map(|(envelope, _)| envelope);
    let gates: Vec<_> = gates.filter(|e| e.lane == 0 && e.index >= 2 && e.from == Party::One).collect();
    for &target in gates.iter().step_by(2) {
        let outcomes =
            case.attempt(&World::with_hook(move |envelope, bytes| bytes[0] ^= u8::from(envelope == target)));
        assert!(outcomes.iter().all(Result::is_err) && outcomes.iter().any(is_tampering), "{target:?}");
    }
}

/// Errors that would cancel if any two bits had the same weight: in one word, tile, lane, page or gate.
#[test]
fn pairs_of_wrong_bits_do_not_cancel() {
    // One round only: later gates on the wrong bits would give the cheat away by themselves.
    let (mut c, shape) = (Circuit::new(), Shape::new(1, 1 << 22));
    let [x, y, z] = [0, 1, 2].map(|plane| c.stored(0, plane, shape));
    let gates = vec![c.and(x, y), c.dot(&[(x, z), (!z, y)])];
    let case = Case { lens: vec![shape.len], graph: c.finish(&[(shape, gates)]) };
    let alter = |gates: [usize; 2], bits: [usize; 2]| {
        let outcomes = case.attempt(&World::with_hook(move |envelope, bytes| {
            for (gate, bit) in gates.into_iter().zip(bits) {
                if envelope == (Envelope { from: Party::Two, to: Party::One, lane: 0, index: 2 + gate }) {
                    bytes[bit / 8] ^= 1 << (bit % 8);
                }
            }
        }));
        assert_eq!(outcomes[1].as_ref().err(), Some(&Tampering::FalseProof(Party::Two).into()));
    };
    (0..22).for_each(|log| alter([log % 2; 2], [0, 1 << log]));
    alter([0, 1], [0, 0]);
}

/// The products of a family share their rows in the proof, but not their weights.
#[test]
fn errors_in_a_family_do_not_cancel() {
    let (mut c, shape) = (Circuit::new(), Shape::new(1, 70_000));
    let [x, flag, y, z] = [0, 1, 2, 3].map(|plane| c.stored(0, plane, shape));
    let gates = vec![c.and(x, flag), c.and(!flag, y), c.and(flag, !z)];
    let case = Case { lens: vec![shape.len], graph: c.finish(&[(shape, gates)]) };
    case.check(&World::default());
    for (pair, byte) in [([0, 1], 0), ([0, 2], 5000), ([1, 2], 8749)] {
        // The three gates share one message.
        let outcomes = case.attempt(&World::with_hook(move |envelope, bytes| {
            if envelope == (Envelope { from: Party::Two, to: Party::One, lane: 0, index: 2 }) {
                let gate_bytes = bytes.len() / 3;
                pair.into_iter().for_each(|gate| bytes[gate * gate_bytes + byte] ^= 1);
            }
        }));
        assert_eq!(outcomes[1].as_ref().err(), Some(&Tampering::FalseProof(Party::Two).into()));
    }
}

/// A prover that knew a coin early could fit its errors to it. However slow its message is, nothing that
/// depends on the coin may be sent to it before.
#[test]
fn a_coin_is_released_only_to_a_prover_that_is_bound() {
    let (case, cheat) = (Case::new(&[40_001]), Party::One);
    let to_left = |lane, index| Envelope { from: cheat, to: Party::Zero, lane, index };
    let last_gate = case.messages().into_iter().map(|(e, _)| e).rfind(|e| *e == to_left(0, e.index));
    // The left verifier sends it two shares of coins, the opening, and a claim. The right one sends it
    // a hash, a message, a hash, a message, and last a verdict, which is its first use of the opening.
    let [weights, challenge] = [0, 1].map(|index| Envelope { from: Party::Zero, to: cheat, lane: 1, index });
    let verdict = Envelope { from: Party::Two, to: cheat, lane: 1, index: 4 };
    for (slow, releases) in [(last_gate.unwrap(), vec![weights]), (to_left(1, 1), vec![challenge, verdict])] {
        let sent = Arc::new(Mutex::new(Vec::new()));
        let log = sent.clone();
        let outcomes = case.attempt(&World::with_hook(move |envelope, _| {
            std::thread::sleep(Duration::from_millis(if envelope == slow { 200 } else { 0 }));
            log.lock().unwrap().push(envelope);
        }));
        assert!(outcomes.iter().all(Result::is_ok));
        let place = |envelope| sent.lock().unwrap().iter().position(|&e| e == envelope).unwrap();
        assert!(releases.into_iter().all(|release| place(slow) < place(release)), "{slow:?}");
    }
}

/// Honest parties with different coins would send messages that, together, give shares away.
#[test]
fn a_party_sends_nothing_that_depends_on_a_false_coin() {
    let case = Case::new(&[40_001]);
    for coin in 0..2 {
        let release = Envelope { from: Party::Zero, to: Party::One, lane: 1, index: coin };
        let answer = Envelope { from: Party::One, to: Party::Zero, lane: 1, index: 2 * coin + 1 };
        let outcomes = case.attempt(&World::with_hook(move |envelope, bytes| {
            assert!(envelope != answer || bytes == &[0]);
            bytes[0] ^= u8::from(envelope == release);
        }));
        assert_eq!(outcomes[1].as_ref().err(), Some(&Tampering::FalseCoin.into()));
    }
}

/// With shares that are all zero, a message would be zero too, but for its masks.
#[test]
fn every_element_of_a_proof_is_masked() {
    let (mut c, shape) = (Circuit::new(), Shape::new(1, 1 << 20));
    let [x, y] = [0, 1].map(|plane| c.stored(0, plane, shape));
    let gates = vec![c.and(x, y)];
    let case = Case { lens: vec![shape.len], graph: c.finish(&[(shape, gates)]) };
    let world = World::with_hook(|envelope, bytes| {
        assert!(!bytes.as_chunks().0.contains(&[0; 8]), "{envelope:?}");
    });
    let outcomes = case.attempt_on(&world, |_, _, _| Shared::public(Plane::zeros(shape.len)));
    assert!(outcomes.iter().all(Result::is_ok));
}

/// A mask that is used twice gives right answers, and gives shares away. Here each gate has a factor whose shares are
/// zero, so its message is its masks alone: for packed gates, those in the arena and those apart, in two rounds and several segments.
#[test]
fn no_mask_pad_or_coin_is_used_twice_in_an_attempt() {
    let (mut c, lens) = (Circuit::new(), vec![128, 40_064, 1 << 16, 1 << 22, 1 << 23]);
    let group = |(dataset, &len)| {
        let shape = Shape::new(1, len);
        let zeros: [Wire; 5] = std::array::from_fn(|plane| c.stored(dataset, plane, shape));
        let first = [1, 2, 3].map(|plane| c.and(zeros[0], zeros[plane]));
        (shape, first.map(|product| c.and(product, zeros[4])).to_vec())
    };
    let outputs: Vec<_> = lens.iter().enumerate().map(group).collect();
    let case = Case { lens, graph: c.finish(&outputs) };
    assert!(cost(&case.graph.stages[0].program).proofs > 1);

    let blocks = Arc::new(Mutex::new(Vec::new()));
    let log = blocks.clone();
    let world = World::with_hook(move |envelope, bytes| {
        // The nonce and the id go to both peers.
        if envelope.lane > 0 || envelope.index >= 2 {
            log.lock().unwrap().extend(bytes.as_chunks().0.iter().copied().map(u128::from_le_bytes));
        }
    });
    let outcomes = case.attempt_on(&world, |_, _, shared| Shared::public(Plane::zeros(shared.len())));
    assert!(outcomes.iter().all(Result::is_ok));
    let mut blocks = blocks.lock().unwrap();
    blocks.sort_unstable();
    assert!(blocks.array_windows().all(|[one, next]| one != next));
}

/// No proof covers the bits that fill a message's last byte. Kept, they would turn up in a parity or a longer plane.
#[test]
fn the_spare_bits_of_a_gates_message_are_dropped() {
    let world = World::with_hook(|envelope, bytes| {
        if envelope.from == Party::One && envelope.lane == 0 && envelope.index >= 2 {
            *bytes.last_mut().unwrap() |= 0x80;
        }
    });
    // The last of these fills whole lines, and so could be used where it lies.
    for len in [77, 40_001, 65_535] {
        Case::new(&[len]).check(&world);
    }
}

#[test]
fn an_altered_stored_share_is_caught() {
    let case = Case::new(&[40_001]);
    for (cheat, side) in Party::ALL.into_iter().flat_map(|party| [(party, 0), (party, 1)]) {
        let outcomes = case.attempt_on(&World::default(), |party, index, shared| {
            let mut shares = shared.shares().map(Plane::clone);
            if (party, index) == (cheat, 0) {
                shares[side] = !&shares[side];
            }
            Shared::new(shares)
        });
        assert!(outcomes.iter().all(Result::is_err) && outcomes.iter().any(is_tampering));
    }
}

#[test]
fn parties_on_different_tasks_disagree_even_with_no_gates() {
    let mut c = Circuit::new();
    let wire = c.stored(0, 0, Shape::new(1, 8));
    let no_gates = c.finish(&[(Shape::new(1, 8), vec![wire])]);
    for graph in [no_gates, Case::new(&[8]).graph] {
        let outcomes = World::default().each_party(|party, link| {
            let session = Handshake::exchange(party, link)?.start(&[u8::from(party == Party::Two)])?;
            let input = |_| Ok::<_, Error>(Shared::public(Plane::zeros(8)));
            session.run(&Tape::new(&graph.stages[0].program), 0, input)?.1.finish().map(|_| ())
        });
        assert!(
            outcomes.iter().all(|outcome| matches!(outcome, Err(Error::Disagreement(_) | Error::Link(_))))
        );
    }
}

#[test]
fn only_a_shares_two_holders_have_its_salt() {
    let start = |party, link| Handshake::exchange(party, link)?.start(b"").map(|s| (s.id(), s.salts()));
    let [a, b, c] = World::default().each_party(start).map(Result::unwrap);
    assert_eq!([a.0, b.0], [b.0, c.0]);
    assert_eq!([a.1[1], b.1[1], c.1[1]], [b.1[0], c.1[0], a.1[0]]);
    assert!(a.1[0] != b.1[0] && b.1[0] != c.1[0] && c.1[0] != a.1[0]);
}

#[test]
fn opening_compares_both_copies_of_each_share() {
    let secret = Prg::new(&[1; 16]).plane(0, 100);
    for cheat in [None, Some(0), Some(1), Some(2)] {
        let mut held = split(&secret);
        if let Some(cheat) = cheat {
            held[cheat] = Shared::new(held[cheat].shares().map(|share| flip(share, 99)));
        }
        assert_eq!(reconstruct(held.each_ref()).ok(), cheat.is_none().then(|| secret.clone()));
    }
}

#[test]
fn resharing_keeps_the_secret_or_stops_an_honest_party() {
    let (secret, seeds) = (Prg::new(&[1; 16]).plane(0, 100), [2, 3, 4].map(|key| Prg::new(&[key; 16])));
    // The cheat alters its copy of one share, and so every message that it computes from that.
    let cheats = (0..6).map(|choice| Some((choice / 2, choice % 2))).chain([None]);
    for (cheat, written_out) in cheats.flat_map(|cheat| [0, 1, 2].map(|share| (cheat, share))) {
        let mut held = split(&secret);
        if let Some((party, side)) = cheat {
            let mut shares = held[party].shares().map(Plane::clone);
            shares[side] = flip(&shares[side], 99);
            held[party] = Shared::new(shares);
        }
        let tokens = Case::new(&[1]).attempt(&World::default()).map(|outcome| outcome.unwrap().1);
        let results = World::default().each_party(|party, _| {
            let i = party.index();
            reshare(&tokens[i], &[&held[i]], [&seeds[i], &seeds[(i + 1) % 3]], written_out)
        });
        let is_honest = |party: &usize| cheat.is_none_or(|(cheat, _)| cheat != *party);
        if (0..3).filter(is_honest).any(|party| matches!(results[party], Err(Error::Tampering(_)))) {
            assert!(cheat.is_some());
            continue;
        }
        assert_eq!(results[(written_out + 1) % 3], Ok(None));
        let [a, b] = [1, 2].map(|step| seeds[(written_out + step) % 3].plane(0, 100));
        for holder in [written_out, (written_out + 2) % 3].into_iter().filter(is_honest) {
            assert_eq!(results[holder], Ok(Some(vec![Plane::xor_all(&[&secret, &a, &b])])));
        }
    }
}

#[test]
fn a_lull_ends_a_segment() {
    let (mut c, shape) = (Circuit::new(), Shape::new(1, 10_000_000));
    let [x, y] = [0, 1].map(|plane| c.stored(0, plane, shape));
    let long = c.and(x, y);
    // The first of these rounds shares the long one's flight, and the second is the lull.
    let bits = [0, 1, 2, 3].map(|start| c.slice(long, start, 1));
    let all = bits.into_iter().reduce(|all, bit| c.and(all, bit)).unwrap();
    let case = Case { lens: vec![shape.len], graph: c.finish(&[(Shape::new(1, 1), vec![all])]) };
    let cost = cost(&case.graph.stages[0].program);
    assert_eq!((cost.proofs, cost.proof_flights), (2, 5));
    assert!(
        case.attempt(&World::default())
            .into_iter()
            .all(|outcome| outcome.unwrap().1.sent_bytes() == cost.bytes)
    );
}
