//! Stored moves on plain bits: what they do, what a party sees of them, and that stored ones keep their meaning.

use std::collections::BTreeMap;

use proptest::prelude::*;
use trefoil_bits::{Plane, bits_for};
use trefoil_gates::plain::{evaluate, evaluate_on};
use trefoil_gates::rows::{Across, MoveLayout, RowOp, Seed, StoredMove};
use trefoil_gates::{Circuit, Graph, Plain, Shape};

fn across(from: Shape, to: Shape) -> MoveLayout {
    MoveLayout { across: Some(Across::new(from, to)), ..MoveLayout::in_chunks(from) }
}

fn bit_planes(numbers: &[usize]) -> Vec<Plane> {
    let bits = 0..bits_for(numbers.len() as u128 - 1);
    bits.map(|bit| Plane::from_fn(numbers.len(), |row| numbers[row] >> bit & 1 == 1)).collect()
}

fn numbers(planes: &[Plane]) -> Vec<usize> {
    let number = |row| planes.iter().rev().fold(0, |high, plane| 2 * high + usize::from(plane.get(row)));
    (0..planes[0].len()).map(number).collect()
}

/// The job that makes a move under each of these names, all from the same places.
fn merge(layout: MoveLayout, names: &[usize]) -> Graph {
    let (mut c, from) = (Circuit::new(), layout.from);
    let places = Vec::from_iter((0..bits_for(from.rows() as u128 - 1)).map(|bit| c.stored(0, bit, from)));
    let group = |&name| {
        (from.with_len(layout.plane_len), StoredMove::make(&mut c, layout, name, &places).planes(&mut c))
    };
    let groups = Vec::from_iter(names.iter().map(group));
    c.finish(&groups)
}

/// The datasets of that job, and the planes that it has opened.
fn run(graph: &Graph, from: Shape, places: &[usize], seeds: [Seed; 3]) -> (Vec<Vec<Plane>>, Vec<Plane>) {
    let (mut plain, planes) = (Plain::default(), bit_planes(places));
    plain.seeds = seeds;
    let datasets =
        evaluate_on(&mut plain, graph, |_, bit, chunk| planes[bit].slice(chunk * from.len, from.len));
    (datasets, plain.opened)
}

/// Takes each row's number, plus 1, there and back.
fn query(layout: MoveLayout) -> Graph {
    let (mut c, from) = (Circuit::new(), layout.from);
    let wires = Vec::from_iter((0..bits_for(from.rows() as u128)).map(|bit| c.stored(0, bit, from)));
    let moves = StoredMove::load(&mut c, layout, 1);
    let there = moves.forward(&mut c, &wires);
    let back = moves.back(&mut c, &there);
    c.finish(&[(layout.to(), there), (from, back)])
}

fn assert_leads_to(layout: MoveLayout, stored: &[Plane], places: &[usize]) {
    let (from, to) = (layout.from, layout.to());
    let read = |dataset, plane: usize, chunk: usize| match dataset {
        0 => Plane::from_fn(from.len, |row| (chunk * from.len + row + 1) >> plane & 1 == 1),
        _ => stored[plane].slice(chunk * layout.plane_len, layout.plane_len),
    };
    let (mut there, mut back) = (vec![0; to.rows()], vec![0; from.rows()]);
    for (row, &place) in places.iter().enumerate().filter(|(_, place)| **place < to.rows()) {
        (there[place], back[row]) = (row + 1, row + 1);
    }
    assert!(
        evaluate(&query(layout), read).iter().map(|planes| numbers(planes)).eq([there, back]),
        "{layout:?}"
    );
}

fn shapes() -> impl Strategy<Value = Shape> {
    (1..8_usize, prop_oneof![1..9_usize, 60..70_usize, 1000..1100_usize])
        .prop_map(|(chunks, len)| Shape::new(chunks, len))
}

proptest! {
    #[test]
    fn any_permutation_is_stored_and_taken(
        (from, places) in shapes().prop_flat_map(|it| (Just(it), Just(Vec::from_iter(0..it.rows())).prop_shuffle())),
        to in proptest::option::of(shapes()),
        is_sorted: bool,
        holder in 0..3_usize,
        seeds: [Seed; 3],
    ) {
        let layout = MoveLayout { holder, ..across(from, to.unwrap_or(from)) };
        let places = if is_sorted { Vec::from_iter(0..from.rows()) } else { places };
        prop_assume!(from.rows() > 1);
        let stored = run(&merge(layout, &[1]), from, &places, seeds).0.remove(0);
        prop_assert_eq!(stored.len(), layout.plane_count());
        assert_leads_to(layout, &stored, &places);
    }
}

#[test]
#[should_panic(expected = "no permutation")]
fn places_that_are_no_permutation_are_not_stored() {
    let shape = Shape::new(2, 3);
    run(&merge(across(shape, shape), &[1]), shape, &[0, 1, 2, 3, 4, 4], Default::default());
}

/// Each holder of the lists has one of the two seeds.
#[test]
fn what_is_opened_is_uniform_for_any_places_given_either_seed() {
    let shape = Shape::new(2, 2);
    let graph = merge(across(shape, shape), &[1]);
    for (places, lacked) in [([0, 1, 2, 3], 1), ([0, 1, 2, 3], 2), ([2, 0, 3, 1], 1), ([2, 0, 3, 1], 2)] {
        let mut seen = BTreeMap::<Vec<Vec<u8>>, f64>::new();
        for number in 0..2400_u32 {
            let mut seeds = [[7; 32]; 3];
            seeds[lacked][..4].copy_from_slice(&number.to_le_bytes());
            *seen
                .entry(run(&graph, shape, &places, seeds).1.iter().map(Plane::to_bytes).collect())
                .or_default() += 1.0;
        }
        let chi_square: f64 = seen.values().map(|count| (count - 100.0).powi(2) / 100.0).sum();
        assert!(seen.len() == 24 && chi_square < 60.0, "{chi_square} over {} orders", seen.len());
    }
}

#[test]
fn no_two_moves_share_a_seed_in_one_job_or_in_two() {
    let shape = Shape::new(3, 300);
    let (graph, places) = (merge(across(shape, shape), &[1, 2]), Vec::from_iter(0..shape.rows()));
    let jobs = [1, 2].map(|job| run(&graph, shape, &places, [0, 1, 2].map(|share| [10 * job + share; 32])).0);
    let mut seeds =
        Vec::from_iter(jobs.iter().flatten().flat_map(|planes| planes[0].as_bytes()[..32].chunks(16)));
    seeds.sort();
    seeds.dedup();
    assert_eq!(seeds.len(), 8);
}

#[test]
fn a_merge_opens_the_places_once_and_a_query_opens_nothing_and_needs_no_seed_of_its_own() {
    let shape = Shape::new(72, 1 << 20);
    let (layout, ops) = (across(shape, shape), |graph: Graph| {
        Vec::from_iter(graph.stages.iter().flat_map(|stage| stage.program.row_ops()).cloned())
    });
    assert_eq!(
        Vec::from_iter(ops(merge(layout, &[1])).into_iter().filter(RowOp::opens)),
        [RowOp::Reveal { share: 0 }]
    );
    assert!(!ops(query(layout)).iter().any(|op| op.opens() || op.needs_seeds()));
}

#[test]
fn a_flag_takes_under_five_gates_a_row_in_four_stages_and_a_move_takes_28_planes() {
    let (mut c, shape) = (Circuit::new(), Shape::new(72, 1 << 20));
    let (layout, flag) = (across(shape, shape), c.stored(0, 0, shape));
    let moved = StoredMove::load(&mut c, layout, 1).forward(&mut c, &[flag]);
    let graph = c.finish(&[(shape, moved)]);
    assert!(graph.cost().gates < 5 * shape.rows() as u64);
    assert_eq!((graph.stages.len(), graph.cost().rounds, layout.plane_count()), (4, 6, 28));
}

/// Snapshots have such planes. If a digest changes, raise `StoredMove::VERSION`, or their queries will give wrong answers.
#[test]
fn stored_moves_keep_their_meaning() {
    let (small, large) = (Shape::new(5, 1024), Shape::new(3, 1 << 20));
    let with_slots =
        |from, to, slots| MoveLayout { across: Some(Across { to, slots }), ..MoveLayout::in_chunks(from) };
    let layouts = [
        with_slots(small, small, [384, 512]),
        MoveLayout { holder: 1, ..with_slots(small, Shape::new(2, 128), [384, 128]) },
        MoveLayout { holder: 2, ..MoveLayout::in_chunks(Shape::single(9 << 17)) },
        with_slots(large, large, [355_200, 359_424]),
    ];
    let digests = layouts.map(|layout| {
        let places = Vec::from_iter((0..layout.from.rows()).map(|row| (11 * row + 3) % layout.from.rows()));
        let stored = run(&merge(layout, &[1]), layout.from, &places, [[1; 32], [2; 32], [3; 32]]).0.remove(0);
        assert_leads_to(layout, &stored, &places);
        blake3::hash(Plane::concat(&Vec::from_iter(&stored)).as_bytes()).to_hex()[..12].to_owned()
    });
    assert_eq!(
        (StoredMove::VERSION, digests.join(" ")),
        (1, "185f8ba700b0 c0cde5c903e2 162ccccb9d81 5b7733a06edf".into())
    );
}

#[test]
fn calls_that_do_not_depend_on_each_other_take_each_pass_together() {
    let moved_rows = |shape: Shape, joins: bool| {
        let (mut c, layout) = (Circuit::new(), across(shape, shape));
        c.shortens_stages = joins;
        let (moves, [a, b]) =
            (StoredMove::load(&mut c, layout, 1), [0, 1].map(|plane| c.stored(0, plane, shape)));
        let (early, product) = (moves.forward(&mut c, &[a])[0], c.and(a, b));
        let late = c.cut(product);
        let late = moves.forward(&mut c, &[late])[0];
        let dependent = moves.forward(&mut c, &[early])[0];
        c.finish(&[(shape, vec![early, late, dependent])]).cost().moves.rows
    };
    let shape = Shape::new(72, 1 << 20);
    assert_eq!(3 * moved_rows(shape, true), 2 * moved_rows(shape, false));
}
