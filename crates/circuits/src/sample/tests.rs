use std::collections::BTreeMap;

use proptest::prelude::*;
use trefoil_bits::Plane;
use trefoil_gates::plain::{Bench, evaluate_on};
use trefoil_gates::rows::{RowOp, Shuffles};
use trefoil_gates::{Graph, Plain};

use super::*;
use crate::block_compaction::BlockCompaction;
use crate::counting_sort::{self, ChunkSort, Passes, Reach};
use crate::placement::Placement;
use crate::sort::{Rows, compact, compact_in_turns, counting_passes, smallest, sort_stably, unsort};

fn lanes(c: &mut Circuit, shape: Shape, key_bits: usize) -> Lanes {
    Lanes { shape, wires: (0..key_bits).map(|plane| c.stored(0, plane, shape)).collect(), key_bits }
}

/// Sorts keys of 12 bits, each with its place as the payload.
fn check(shape: Shape, sizes: &Sizes, key: impl Fn(usize) -> u128) {
    let values: Vec<u128> = (0..shape.rows()).map(|row| key(row) % 4096 + ((row as u128) << 12)).collect();
    let mut bench = Bench::default();
    let rows = Lanes { shape, wires: bench.number(shape, 32, &values), key_bits: 12 };
    let (sorted, sorting) = sort_undoably(&mut bench.circuit, &rows, sizes);
    let back = sorting.undo(&mut bench.circuit, &sorted.wires);
    let mut expected = values.clone();
    expected.sort_by_key(|value| value % 4096);
    assert!(bench.run(&[(shape, sorted.wires), (shape, back)]) == [expected, values]);
}

#[test]
fn rows_go_to_their_places_and_back() {
    for shape in [Shape::single(7), Shape::new(3, 100), Shape::new(5, 2048)] {
        let (mut bench, rows) = (Bench::default(), shape.rows() as u128);
        bench.circuit.shuffles = Shuffles::Always;
        let places = Vec::from_iter((0..rows).map(|row| (11 * row + 3) % rows));
        let ranks = bench.number(shape, word::bits_for(rows - 1), &places);
        let numbers = bench.number(shape, 16, &Vec::from_iter(0..rows));
        let c = &mut bench.circuit;
        let placement = crate::sort::placement(c, shape, &ranks).unwrap();
        let came_back = placement.back(c, &numbers);
        let went_again = placement.forward(c, &came_back);
        assert_eq!(bench.run(&[(shape, came_back), (shape, went_again)]), [places, Vec::from_iter(0..rows)]);
    }
}

proptest! {
    /// The tasks are shorter or longer than the chunks on either side, so the rows change their chunks in every way.
    #[test]
    fn rows_go_to_their_places_in_any_shape_and_those_beyond_it_are_dropped(
        (table, places) in (1..6usize, 2..40usize).prop_flat_map(|(chunks, len)| {
            (Just(Shape::new(chunks, len)), Just(Vec::from_iter(0..(chunks * len) as u128)).prop_shuffle())
        }),
        (to_chunks, to_len, tasks) in (1..6usize, 1..60usize, 1..12usize),
    ) {
        let (to, tasks) = (Shape::new(to_chunks, to_len), Shape::new(tasks, table.rows().div_ceil(tasks)));
        let (mut bench, numbers) = (Bench::default(), Vec::from_iter(1..=table.rows() as u128));
        let ranks = bench.number(table, word::bits_for(table.rows() as u128 - 1), &places);
        let wires = [bench.number(table, 8, &numbers), vec![Wire::ONE, Wire::ZERO]].concat();
        let c = &mut bench.circuit;
        let there = Placement::new(c, [table, to], &ranks, tasks).forward(c, &wires);
        let back = Placement::new(c, [table; 2], &ranks, tasks).back(c, &wires);

        let mut expected = vec![0; to.rows().max(table.rows())];
        places.iter().zip(&numbers).for_each(|(&place, number)| expected[place as usize] = 256 + number);
        expected.truncate(to.rows());
        let returned = Vec::from_iter(places.iter().map(|place| 257 + place));
        prop_assert_eq!(bench.run(&[(to, there), (table, back)]), [expected, returned]);
    }
}

/// Levels that double, which only far larger tables would be given.
fn doubling(sizes: &Sizes) -> Vec<Level> {
    let (known, rows) = sizes.buckets.as_ref().map_or((0, sizes.shape.len), |it| (it.sampled, it.room));
    let sorted =
        std::iter::successors(Some(known), |sorted| Some(2 * sorted + 1)).take_while(|&sorted| sorted < rows);
    sorted.map(|sorted| Level::new(sorted, (sorted + 1).min(rows - sorted))).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn sorts_any_shape_and_keeps_equal_keys_in_order(
        (chunks, len, buckets, doubles) in (1..6usize, 2..60usize, 0..4u32, any::<bool>()),
        most_pairs in prop_oneof![Just(1 << 20), 500..3000usize],
        keys in prop::collection::vec(prop_oneof![0..4u128, 4090..4096u128, 0..4096u128], 300),
    ) {
        let shape = Shape::new(chunks, len);
        let mut sizes = Sizes::new(Default::default(), shape.rows(), 1 << buckets, 12, 32);
        sizes.prices.most_pairs = most_pairs;
        if doubles {
            sizes.levels = doubling(&sizes);
        }
        check(shape, &sizes, |row| keys[row]);
    }

    #[test]
    fn a_stable_sort_is_undone(
        (chunks, len, shuffles, width) in (1..6usize, 1..60usize, any::<bool>(), prop_oneof![Just(3), Just(12)]),
        keys in prop::collection::vec(0..8u128, 300),
    ) {
        let (shape, mut bench) = (Shape::new(chunks, len), Bench::default());
        bench.circuit.shuffles = if shuffles { Shuffles::Always } else { Shuffles::Never };
        let numbers: Vec<u128> = (0..shape.rows() as u128).collect();
        let (key, payload) = (bench.number(shape, width, &keys[..shape.rows()]), bench.number(shape, 9, &numbers));
        let (sorted, origins) = sort_stably(&mut bench.circuit, &Rows { shape, key, payload });
        let back = unsort(&mut bench.circuit, shape, &origins, &[&sorted.payload[..], &[Wire::ZERO]].concat());
        let changes = [&sorted.key, &sorted.payload[..1]].map(|wires| origins.changes(&mut bench.circuit, shape, wires));

        let mut expected = numbers.clone();
        expected.sort_by_key(|&row| keys[row as usize]);
        let seen = |rank: usize| expected.get(rank).map_or([0; 2], |&row| [keys[row as usize], row % 2]);
        let changed = |rank: usize| {
            let [own, before] = [rank, rank.wrapping_sub(1)].map(seen);
            u128::from(own[0] != before[0]) + 2 * u128::from(own[1] != before[1])
        };
        let changed = Vec::from_iter((0..shape.rows()).map(changed));
        let got = bench.run(&[(shape, sorted.payload), (shape, back), (shape, changes.to_vec())]);
        prop_assert_eq!(got, [expected, numbers, changed]);
    }
}

#[test]
fn sorts_a_table_whose_bounds_are_far_below_the_worst_case() {
    let shape = Shape::new(5, 40_001);
    let sizes = Sizes::new(Default::default(), shape.rows(), 8, 12, 32);
    assert!(sizes.buckets.as_ref().is_some_and(|buckets| buckets.room < shape.rows() / 5));
    check(shape, &sizes, |row| (row * row) as u128);
    check(shape, &sizes, |_| 4095);
}

#[test]
fn a_sample_is_sorted_in_buckets_of_its_own() {
    let tasks = |sizes: &Sizes| sizes.buckets.as_ref().map(|buckets| buckets.sample.shape.chunks);
    assert_eq!(tasks(&Sizes::new(Default::default(), 75_000_000, 128, 40, 64)), Some(16));

    let shape = Shape::new(5, 40_001);
    let mut sizes = Sizes::new(Default::default(), shape.rows(), 8, 12, 32);
    let buckets = sizes.buckets.as_mut().unwrap();
    *buckets.sample = Sizes::once_shuffled(Default::default(), Shape::new(4, 2 * buckets.sampled), 30);
    check(shape, &sizes, |row| (row * row) as u128);
}

#[test]
fn what_is_opened_is_equally_likely_whatever_the_data() {
    let (shape, mut c) = (Shape::new(2, 2), Circuit::new());
    let rows = lanes(&mut c, shape, 2);
    let mut sizes = Sizes::new(Default::default(), 4, 2, 2, 2);
    sizes.levels = doubling(&sizes);
    let sorted = sort(&mut c, &rows, &sizes);
    assert_opens_alike(
        &c.finish(&[(shape, sorted.wires)]),
        &[[0; 4], [3; 4], [3, 2, 1, 0], [1, 0, 0, 1], [0, 3, 3, 3]],
    );
}

#[test]
fn the_places_that_are_opened_are_equally_likely_whatever_they_are() {
    let (shape, mut c) = (Shape::new(2, 2), Circuit::new());
    let places = lanes(&mut c, shape, 2).wires;
    let placement = Placement::new(&mut c, [shape; 2], &places, shape);
    let placed = [placement.forward(&mut c, &places), placement.back(&mut c, &places)].concat();
    assert_opens_alike(&c.finish(&[(shape, placed)]), &[[3, 2, 1, 0], [1, 0, 3, 2], [2, 0, 3, 1]]);
}

#[test]
fn what_a_counting_sort_opens_is_equally_likely_whatever_the_data() {
    let others = [[0; 4], [3; 4], [3, 2, 1, 0], [1, 0, 0, 1]];
    let (shape, mut c) = (Shape::new(2, 2), Circuit::new());
    let (rows, passes) =
        (lanes(&mut c, shape, 2), Passes::new(Default::default(), shape, Reach::Table, 4, 0));
    let sorted = counting_sort::sort(&mut c, &rows, &passes, &Sizes::new(Default::default(), 4, 2, 2, 2));
    assert_opens_alike(&c.finish(&[(shape, sorted.wires)]), &others);

    // Here a key of 3 is out of its range.
    let mut c = Circuit::new();
    let key = lanes(&mut c, shape, 2).wires;
    let mut sort = ChunkSort::new(&mut c, shape);
    let sorted = sort.pass(&mut c, &key, 3, &key);
    let sorted = sort.pass(&mut c, &sorted[..1], 2, &sorted);
    let back = sort.undo(&mut c, &sorted);
    assert_opens_alike(&c.finish(&[(shape, back)]), &others);
}

#[test]
fn what_a_compaction_opens_is_equally_likely_whatever_is_kept() {
    let (from, to, mut c) = (Shape::new(2, 2), Shape::single(2), Circuit::new());
    c.shuffles = Shuffles::Always;
    let wires = lanes(&mut c, from, 2).wires;
    let packed = compact_in_turns(&mut c, from, !wires[0], &[&wires[1..]], to);
    // In two of these, more rows are kept than fit.
    assert_opens_alike(&c.finish(&[(to, packed.wires)]), &[[0; 4], [3; 4], [2, 0, 1, 2]]);
}

#[test]
fn what_a_compaction_of_blocks_opens_is_equally_likely_whatever_is_kept() {
    let (blocks, to, mut c) = (Shape::new(2, 2), Shape::single(4), Circuit::new());
    c.shuffles = Shuffles::Always;
    let wires = lanes(&mut c, blocks, 2).wires;
    let keep = c.zip(blocks, wires[0], wires[1], 1);
    let packed =
        BlockCompaction::new(&mut c, [blocks.with_len(4), to], keep, 1, 0).unwrap().compact(&mut c, &[]);
    // In one of these, more rows are kept than fit.
    assert_opens_alike(&c.finish(&[(to, vec![packed.valid])]), &[[0; 4], [3; 4], [2, 0, 1, 2]]);
}

proptest! {
    /// Folding must not make two rows share a place, since the places are opened.
    #[test]
    fn places_are_a_permutation_if_wires_repeat_or_are_complemented_public_or_constant(
        (chunks, len) in (1..6usize, prop_oneof![2..70usize, Just(128), Just(700)]),
        choices in prop::collection::vec((0..6usize, any::<bool>()), 1..8),
        values in prop::collection::vec(0..8u128, 3500),
    ) {
        let (shape, mut bench) = (Shape::new(chunks, len), Bench::default());
        let rows = Vec::from_iter(0..shape.rows() as u128);
        let (mut wires, numbers) = (bench.number(shape, 3, &values), bench.number(shape, 12, &rows));
        let c = &mut bench.circuit;
        c.shuffles = Shuffles::Always;
        wires.extend([c.row_index_bit(shape, 0), c.rows_below(shape, 5), Wire::ZERO]);
        let key = Vec::from_iter(choices.iter().map(|&(at, flips)| if flips { !wires[at] } else { wires[at] }));
        let passes = counting_passes(c, shape, &key).unwrap();
        let sorted = passes.iter().fold(numbers.clone(), |wires, pass| pass.forward(c, &wires));
        let back = passes.iter().rfold(sorted.clone(), |wires, pass| pass.back(c, &wires));
        let packed = compact(c, shape, key[0], &numbers, shape).wires;
        let got = bench.run(&[key, sorted, back, packed].map(|wires| (shape, wires)));

        let (mut sorted, mut packed) = (rows.clone(), rows.clone());
        sorted.sort_by_key(|&row| got[0][row as usize]);
        packed.retain(|&row| got[0][row as usize] & 1 == 1);
        packed.resize(rows.len(), 0);
        prop_assert!(got[1..] == [sorted, rows, packed]);
    }
}

/// For a graph over four keys of two bits: what it opens has one distribution for `0, 1, 2, 3` and for the `others`.
fn assert_opens_alike(graph: &Graph, others: &[[usize; 4]]) {
    const TRIALS: u32 = 2400;
    // A corrupt party knows two of the seeds, so only the one that it lacks is random.
    let transcripts = |keys: [usize; 4], lacked: usize| {
        let mut seen = BTreeMap::<Vec<u8>, f64>::new();
        for trial in 0..TRIALS {
            let mut plain = Plain::default();
            plain.seeds[lacked][..4].copy_from_slice(&trial.to_le_bytes());
            evaluate_on(&mut plain, graph, |_, bit, chunk| {
                Plane::from_fn(2, |row| keys[2 * chunk + row] >> bit & 1 == 1)
            });
            *seen.entry(plain.opened.iter().flat_map(Plane::to_bytes).collect()).or_default() += 1.0;
        }
        seen
    };
    // What is opened to the holders of one share is not shown to the party that lacks that share's seed.
    let ops =
        Vec::from_iter(graph.stages.iter().flat_map(|stage| stage.program.row_ops()).filter(|op| op.opens()));
    let is_shown = |&lacked: &usize| ops.iter().any(|&op| *op != RowOp::Reveal { share: lacked });
    let lacked = Vec::from_iter((0..3).filter(is_shown));
    let usual = transcripts([0, 1, 2, 3], lacked[0]);
    assert!(usual.len() > 4);
    for (&keys, &lacked) in others.iter().zip(lacked.iter().cycle()) {
        let seen = transcripts(keys, lacked);
        assert!(seen.keys().eq(usual.keys()), "{keys:?} opens other bits");
        let chi_square: f64 = seen.values().zip(usual.values()).map(|(a, b)| (a - b).powi(2) / (a + b)).sum();
        assert!(chi_square < 3.0 * usual.len() as f64 + 10.0, "{keys:?}: {chi_square}");
    }
}

/// The logarithm of Chernoff's bound on the chance that a level's pairs pass their room.
///
/// The gaps' sizes are independent and geometric, given their sum. That sum is their mode, and so has a chance of
/// more than one in `e (gaps + new)`. One gap is left out, and one row added to the largest, for the bucket's splitter.
fn log_chance_of_overflow(Level { sorted, new, pairs }: Level) -> f64 {
    let (gaps, new) = (sorted as f64, new as f64);
    let (log_ratio, given_sum) = ((new / (new + gaps)).ln(), (gaps + new).ln() + 1.0);
    let log_too_large = -46.0;
    let largest = ((log_too_large - given_sum - gaps.ln()) / log_ratio).ceil();
    let bound = |lambda: f64| {
        let term = |size: f64| (size * log_ratio + lambda * size * (size - 1.0) / 2.0).exp();
        let moment = (0..=largest as usize).map(|size| term(size as f64)).sum::<f64>() * gaps / (new + gaps);
        gaps * moment.ln() - lambda * (pairs as f64 - largest) + given_sum
    };
    let lambdas = (0..60).map(|step| 4.0 * -log_ratio / largest * 0.85_f64.powi(step));
    (lambdas.map(bound).fold(0.0, f64::min).exp() + log_too_large.exp()).ln()
}

#[test]
fn the_room_for_pairs_is_passed_with_a_chance_below_2_to_the_minus_64() {
    for sorted in (1..=24).map(|power| (1usize << power) - 1) {
        for sixteenths in [1, 4, 9, 16, 23, 32, 48, 80, 112, 240, 496, 1008, 2032, 4080, 16_368] {
            let level = Level::new(sorted, (sorted * sixteenths).div_ceil(16).min(1 << 30));
            let is_worst_case = level.pairs >= level.new * (level.new - 1) / 2;
            assert!(is_worst_case || log_chance_of_overflow(level) < -44.4, "{level:?}");
        }
    }
}

#[test]
fn a_sort_takes_fewer_flights_where_flights_are_long_or_its_tasks_run_in_waves() {
    let rounds = |delay_us, rows, chunks| {
        let (shape, mut c) = (Shape::new(chunks, rows / chunks), Circuit::new());
        c.costs.delay_us = delay_us;
        let (rows, sizes) = (lanes(&mut c, shape, 32), Sizes::new(c.costs, rows, chunks, 32, 32));
        let sorted = sort(&mut c, &rows, &sizes);
        c.finish(&[(shape, sorted.wires)]).cost().rounds
    };
    assert!(rounds(5000, 1 << 26, 32) < 2000 && rounds(500, 1 << 26, 32) > 3000);
    assert!(rounds(5000, 1 << 30, 1024) < 2500);
}

#[test]
fn there_is_no_cliff_past_a_power_of_two() {
    let gates = |rows: usize| {
        let (shape, mut c) = (Shape::single(rows), Circuit::new());
        let (rows, chunks) = (lanes(&mut c, shape, 64), rows.div_ceil(1 << 18).next_power_of_two());
        let sorted = sort(&mut c, &rows, &Sizes::new(Default::default(), shape.len, chunks, 64, 64));
        c.finish(&[(shape, sorted.wires)]).cost().gates
    };
    let (at, past) = (gates(1 << 22), gates((1 << 22) + 1));
    assert!(past < at + at / 8, "{at} and {past}");
    assert!(at / 8 < 3_380_000_000);
}

#[test]
fn sifting_keeps_the_smallest_rows_and_breaks_ties_by_place() {
    let shape = Shape::new(3, 20_001);
    let keys: [fn(usize) -> u128; 3] =
        [|row| (row * row % 4093) as u128, |_| 4095, |row| 4095 - row as u128 / 15];
    for (key, count) in keys.into_iter().zip([1, 20, 300]) {
        let mut values: Vec<u128> = (0..shape.rows()).map(|row| key(row) + ((row as u128) << 12)).collect();
        let mut bench = Bench::default();
        bench.circuit.shuffles = Shuffles::Always;
        let wires = bench.number(shape, 28, &values);
        assert!(
            Sifting::new(Default::default(), shape, count, 12, 28)
                .is_some_and(|sifting| sifting.room < shape.len / 4)
        );
        let rows = Rows { shape, key: wires[..12].to_vec(), payload: wires[12..].to_vec() };
        let Rows { shape, key, payload } = smallest(&mut bench.circuit, &rows, count);
        values.sort_by_key(|value| value % 4096);
        assert_eq!(bench.run(&[(shape, [key, payload].concat())])[0], values[..count]);
    }
}

#[test]
fn thinning_keeps_every_valid_row_and_opens_equally_many_marks_whatever_the_data() {
    for (shape, most) in [(Shape::new(7, 9), Shape::new(5, 8)), (Shape::new(5, 9001), Shape::new(4, 8192))] {
        let patterns: [&dyn Fn(usize) -> bool; 6] = [
            &|_| true,
            &|row| row % 10 > 0,
            &|_| false,
            &|row| row < most.rows(),
            &|row| row >= shape.rows() - most.rows(),
            &|row| row % 3 == 0,
        ];
        for is_valid in patterns {
            let value = |row: usize| (row * row % 61) << 17 | row << 1 | usize::from(is_valid(row));
            let mut c = Circuit::new();
            c.shuffles = Shuffles::Always;
            let wires = lanes(&mut c, shape, 23).wires;
            let rows = Rows { shape, key: wires[17..].to_vec(), payload: wires[..17].to_vec() };
            let sorted = crate::sort::sort_thinned(&mut c, &rows, wires[0], most).unwrap();
            let graph = c.finish(&[(sorted.shape, [sorted.payload, sorted.key].concat())]);
            let mut plain = Plain::default();
            let planes = evaluate_on(&mut plain, &graph, |_, bit, chunk| {
                Plane::from_fn(shape.len, |row| value(chunk * shape.len + row) >> bit & 1 == 1)
            });
            let number = |row| {
                planes[0].iter().rev().fold(0, |number, plane| number << 1 | usize::from(plane.get(row)))
            };
            let found: Vec<usize> = (0..sorted.shape.rows()).map(number).collect();
            let mut expected: Vec<usize> =
                (0..shape.rows()).filter(|&row| is_valid(row)).take(most.rows()).map(value).collect();
            expected.sort_unstable();
            assert!(found.is_sorted() && found.into_iter().filter(|value| value % 2 == 1).eq(expected));
            let kept =
                plain.opened[..4].iter().flat_map(|marks| (0..marks.len()).filter(|&row| !marks.get(row)));
            assert_eq!(kept.count(), most.rows());
        }
    }
}
