//! Stored moves on shares: made by one job and taken by others, against cheats, and with the same traffic for all data.

use std::collections::HashSet;

use trefoil_bits::{Plane, bits_for};
use trefoil_gates::rows::{Across, MoveLayout, SEEDS_BITS, StoredMove};
use trefoil_gates::{Circuit, Graph, Origin, Shape};
use trefoil_mpc::testing::{Envelope, Outcome, World};
use trefoil_mpc::{Error, Handshake, Party, Shared, Tampering, Tape, cost, reconstruct, split};

use crate::shuffle::{is_tampering, others, recording, secret};

/// For each plane and chunk, the shares of each party.
type Dataset = Vec<Vec<[Shared; 3]>>;

/// A move in which row `r` goes to `factor * r + 3`, in the table or in its chunk.
#[derive(Clone, Copy, Debug)]
struct Case {
    layout: MoveLayout,
    factor: usize,
}

fn across(from: Shape, to: Shape, holder: usize) -> Case {
    let layout = MoveLayout { across: Some(Across::new(from, to)), holder, ..MoveLayout::in_chunks(from) };
    Case { layout, factor: 11 }
}

fn cases() -> [Case; 4] {
    let whole = Shape::new(3, 2100);
    [
        across(whole, whole, 0),
        across(Shape::new(5, 512), Shape::new(2, 128), 1),
        one_task(2),
        Case { layout: MoveLayout { holder: 1, ..MoveLayout::in_chunks(Shape::new(2, 300)) }, factor: 11 },
    ]
}

fn one_task(holder: usize) -> Case {
    across(Shape::single(700), Shape::single(700), holder)
}

impl Case {
    fn reach(self) -> usize {
        if self.layout.across.is_some() { self.layout.from.rows() } else { self.layout.from.len }
    }

    fn place(self, row: usize) -> usize {
        (self.factor * row + 3) % self.reach()
    }

    fn merge(self) -> Graph {
        let (mut c, from) = (Circuit::new(), self.layout.from);
        let places =
            Vec::from_iter((0..bits_for(self.reach() as u128 - 1)).map(|bit| c.stored(0, bit, from)));
        let planes = StoredMove::make(&mut c, self.layout, 1, &places).planes(&mut c);
        c.finish(&[(from.with_len(self.layout.plane_len), planes)])
    }

    fn places(self, bit: usize, chunk: usize) -> [Shared; 3] {
        let len = self.layout.from.len;
        split(&Plane::from_fn(len, |row| self.place(chunk * len + row) >> bit & 1 == 1))
    }

    fn store(self, world: &World) -> Dataset {
        world.evaluate_shares(&self.merge(), |_, bit, chunk| self.places(bit, chunk)).unwrap().remove(0)
    }

    /// Takes two planes there, and one of them back.
    fn query(self) -> Graph {
        let (mut c, from) = (Circuit::new(), self.layout.from);
        let (moves, wires) =
            (StoredMove::load(&mut c, self.layout, 1), [0, 1].map(|it| c.stored(0, it, from)));
        let there = moves.forward(&mut c, &wires);
        let back = moves.back(&mut c, &there[1..]);
        c.finish(&[(self.layout.to(), there), (from, back)])
    }

    fn read(self, stored: &Dataset, dataset: usize, plane: usize, chunk: usize) -> [Shared; 3] {
        if dataset == 0 {
            split(&secret(plane, chunk, self.layout.from.len))
        } else {
            stored[plane][chunk].clone()
        }
    }

    fn ask(self, world: &World, stored: &Dataset) -> Result<Vec<Plane>, Error> {
        let groups = world.evaluate_shares(&self.query(), |dataset, plane, chunk| {
            self.read(stored, dataset, plane, chunk)
        })?;
        let joined = |chunks: &Vec<[Shared; 3]>| {
            let chunks = Vec::from_iter(chunks.iter().map(|held| reconstruct(held.each_ref()).unwrap()));
            Plane::concat(&Vec::from_iter(&chunks))
        };
        Ok(groups.iter().flatten().map(joined).collect())
    }

    fn answer(self) -> Vec<Plane> {
        let (from, to) = (self.layout.from, self.layout.to());
        let [first, second] = [0, 1].map(|plane| {
            let chunks = Vec::from_iter((0..from.chunks).map(|chunk| secret(plane, chunk, from.len)));
            Plane::concat(&Vec::from_iter(&chunks))
        });
        let (place, mut origins) = (|row| row - row % self.reach() + self.place(row), vec![0; from.rows()]);
        (0..from.rows()).for_each(|row| origins[place(row)] = row);
        let there = |plane: &Plane| Plane::from_fn(to.rows(), |place| plane.get(origins[place]));
        vec![
            there(&first),
            there(&second),
            Plane::from_fn(from.rows(), |row| place(row) < to.rows() && second.get(row)),
        ]
    }
}

#[test]
fn a_move_that_one_job_has_stored_takes_the_rows_of_others_there_and_back() {
    for case in cases() {
        let stored = case.store(&World::default());
        assert_eq!(case.merge().outputs[0].holder, Some(case.layout.holder));
        assert!(case.ask(&World::default(), &stored) == Ok(case.answer()), "{case:?}");
    }
}

#[test]
fn each_share_of_a_stored_move_has_only_its_own_seed_or_the_lists() {
    for case in cases() {
        let (stored, holder) = (case.store(&World::default()), case.layout.holder);
        for (chunk, later) in
            (0..case.layout.from.chunks).flat_map(|chunk| (0..3).map(move |later| (chunk, later)))
        {
            let share =
                Vec::from_iter(stored.iter().map(|plane| plane[chunk][(holder + later) % 3].shares()[0]));
            let share = Plane::concat(&share);
            let parts = [SEEDS_BITS..share.len(), 0..SEEDS_BITS / 2, SEEDS_BITS / 2..SEEDS_BITS];
            let is_used = parts.map(|bits| bits.into_iter().any(|bit| share.get(bit)));
            assert_eq!(is_used, [0, 1, 2].map(|part| part == later), "{case:?}");
        }
    }
}

#[test]
fn a_merge_and_a_query_send_what_the_counter_predicts_whatever_the_permutation() {
    for case in cases() {
        let sizes = |factor| {
            let (case, (world, log)) = (Case { factor, ..case }, recording(|_, _| {}));
            assert!(case.ask(&world, &case.store(&world)) == Ok(case.answer()));
            let mut sizes =
                Vec::from_iter(log.lock().unwrap().iter().map(|(at, bytes)| (*at, bytes.len() as u64)));
            sizes.sort();
            sizes
        };
        let (sent, stages) = (sizes(11), [case.merge().stages, case.query().stages].concat());
        assert!(sent == sizes(1), "{case:?}");
        let counted: u64 = stages.iter().map(|stage| stage.chunks as u64 * cost(&stage.program).bytes).sum();
        assert_eq!(
            sent.iter().filter(|(at, _)| at.from == Party::Zero).map(|(_, len)| len).sum::<u64>(),
            counted
        );
    }
}

/// The inputs of a graph's one task.
fn inputs(graph: &Graph, read: impl Fn(usize, usize) -> [Shared; 3]) -> Vec<[Shared; 3]> {
    let [stage] = &graph.stages[..] else { panic!("it has several stages") };
    Vec::from_iter(stage.inputs.iter().map(|input| match input.origins[..] {
        [Origin::Stored { dataset, plane }] => read(dataset, plane),
        _ => panic!("an input is routed"),
    }))
}

fn attempt(world: &World, graph: &Graph, read: impl Fn(usize, usize) -> [Shared; 3]) -> [Outcome; 3] {
    let inputs = inputs(graph, read);
    world.attempt(&graph.stages[0].program, 0, |party, index| inputs[index][party.index()].clone())
}

fn assert_every_false_message_is_caught(attempt: impl Fn(&World) -> [Outcome; 3]) {
    let (world, log) = recording(|_, _| {});
    assert!(attempt(&world).iter().all(Result::is_ok));
    let sent =
        Vec::from_iter(log.lock().unwrap().iter().map(|it| it.0).filter(|at| at.lane > 0 || at.index >= 2));
    assert!(sent.len() > 30);
    for target in sent {
        let outcomes = attempt(&World::with_hook(move |at, bytes| bytes[0] ^= u8::from(at == target)));
        assert!(others(target.from, &outcomes).any(is_tampering), "{target:?}");
    }
}

#[test]
fn no_false_message_gets_through_the_making_of_a_move_or_its_use() {
    for case in [0, 1, 2].map(one_task) {
        let (merge, query, stored) = (case.merge(), case.query(), case.store(&World::default()));
        assert_every_false_message_is_caught(|world| attempt(world, &merge, |_, bit| case.places(bit, 0)));
        assert_every_false_message_is_caught(|world| {
            attempt(world, &query, |dataset, plane| case.read(&stored, dataset, plane, 0))
        });
    }
}

#[test]
fn the_places_are_opened_to_the_last_pair_alone() {
    for case in [0, 1, 2].map(one_task) {
        let (world, log) = recording(|_, _| {});
        case.store(&world);
        let planes_to = |party: Party| {
            let plane = case.layout.from.len.div_ceil(8);
            let log = log.lock().unwrap();
            // The second grid of a move's proof happens to be as long as some planes.
            let is_rows =
                |at: &Envelope, len: usize| len.is_multiple_of(plane) && (at.lane, len) != (1, 242 * 8);
            let rows = log.iter().filter(|(at, bytes)| at.to == party && is_rows(at, bytes.len()));
            rows.map(|(_, bytes)| bytes.len() / plane).sum::<usize>()
        };
        // The party with both seeds moves the ten planes twice. Each of the others moves them once, and is told them.
        assert_eq!(Party::ALL.map(planes_to), [20; 3]);
    }
}

#[test]
fn the_queries_of_one_snapshot_repeat_no_mask() {
    let (case, (world, log)) = (one_task(1), recording(|_, _| {}));
    let stored = case.store(&World::default());
    let zeros = |dataset, plane: usize| match dataset {
        0 => [(); 3].map(|()| Shared::public(Plane::zeros(case.layout.from.len))),
        _ => stored[plane][0].clone(),
    };
    (0..3).for_each(|_| assert!(attempt(&world, &case.query(), zeros).iter().all(Result::is_ok)));
    let mut seen = HashSet::from([[0; 8]]);
    for (at, bytes) in log.lock().unwrap().iter().filter(|(at, _)| at.lane > 0 || at.index >= 2) {
        assert!(bytes.as_chunks().0.iter().all(|&word| seen.insert(word)), "{at:?}");
    }
}

#[test]
fn a_party_with_the_seeds_or_the_lists_of_another_move_is_caught() {
    let case = one_task(0);
    let (stored, mut other) =
        (case.store(&World::default()), Case { factor: 13, ..case }.store(&World::default()));
    // Every world has the same seeds for its jobs, so these are changed by hand.
    for (share, bit) in [(1, 0), (2, SEEDS_BITS / 2)] {
        let flip = Plane::from_fn(case.layout.plane_len, |at| at == bit);
        for (party, side) in [(share, 0), ((share + 2) % 3, 1)] {
            let mut shares = other[0][0][party].shares().map(Plane::clone);
            shares[side] = &shares[side] ^ &flip;
            other[0][0][party] = Shared::new(shares);
        }
    }
    for cheat in Party::ALL {
        let mut mixed = stored.clone();
        mixed
            .iter_mut()
            .zip(&other)
            .for_each(|(own, other)| own[0][cheat.index()] = other[0][cheat.index()].clone());
        let (graph, world) = (case.query(), World::default());
        let inputs = inputs(&graph, |dataset, plane| case.read(&mixed, dataset, plane, 0));
        // A tape keeps what it has drawn, so each party needs its own.
        let outcomes = world.each_party(|party, link| {
            let (session, tape) =
                (Handshake::exchange(party, link)?.start(b"test")?, Tape::new(&graph.stages[0].program));
            let (outputs, proving) =
                session.run(&tape, 0, |index| Ok::<_, Error>(inputs[index][party.index()].clone()))?;
            Ok((outputs, proving.finish()?))
        });
        assert!(outcomes.iter().all(Result::is_err) && others(cheat, &outcomes).any(is_tampering), "{cheat}");
    }
}

#[test]
fn a_move_that_has_been_shared_anew_fails_and_moves_no_row() {
    let case = one_task(0);
    let mut stored = case.store(&World::default());
    stored.iter_mut().flatten().for_each(|held| *held = split(&reconstruct(held.each_ref()).unwrap()));
    let outcomes =
        attempt(&World::default(), &case.query(), |dataset, plane| case.read(&stored, dataset, plane, 0));
    assert!(outcomes.iter().all(Result::is_err));
    assert!(outcomes.iter().any(|outcome| matches!(outcome, Err(Error::ResharedMove))));
}

#[test]
fn places_that_are_no_permutation_raise_the_alarm_at_both_holders_of_the_lists() {
    let case = Case { factor: 2, ..one_task(0) };
    let outcomes = attempt(&World::default(), &case.merge(), |_, bit| case.places(bit, 0));
    let is_alarmed = |it: &Outcome| matches!(it, Err(Error::Tampering(Tampering::NoPermutation)));
    assert_eq!(outcomes.each_ref().map(is_alarmed), [true, false, true]);
}
