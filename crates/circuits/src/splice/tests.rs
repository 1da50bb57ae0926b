use proptest::prelude::*;
use trefoil_bits::Plane;
use trefoil_gates::plain::{Bench, Plain, evaluate_on};

use super::*;
use crate::search::search;
use crate::sort::Rows;

const KEY_BITS: usize = 12;

/// A table of this shape and a short one, both sorted. The first so many short rows are added.
#[derive(Clone, Debug)]
struct Case {
    shape: Shape,
    long: Vec<u128>,
    short: Vec<u128>,
    valid: usize,
}

impl Case {
    fn new(shape: Shape, long: impl Fn(usize) -> u128, mut short: Vec<u128>, valid: usize) -> Case {
        let mut long = Vec::from_iter((0..shape.rows()).map(long));
        long.sort_unstable();
        short.sort_unstable();
        Case { shape, long, valid: valid.min(short.len()), short }
    }

    /// Searches and splices, and takes the rows' numbers back.
    fn check(&self) {
        let (mut bench, Case { shape, long, short, valid }) = (Bench::default(), self.clone());
        let (few, to) =
            (Shape::single(short.len()), Shape::new((shape.rows() + short.len()).div_ceil(256), 256));
        let (key, keys) = (bench.number(shape, KEY_BITS, &long), bench.number(few, KEY_BITS, &short));
        let added = Added { len: few.len, valid: bench.bit(few, |row| row < valid) };
        let c = &mut bench.circuit;
        let payload = row_numbers(c, shape, KEY_BITS);
        let found = search(c, &Rows { shape, key: key.clone(), payload }, &keys, few.len);
        let is_added = added.flags_at(c, &found.places, to);
        let splice = Splice::new(c, shape, added, is_added, to);
        let (both, numbers) = (splice.forward(c, &key, &keys, Wire::ZERO), row_numbers(c, to, KEY_BITS + 1));
        let ([of_long, of_short], [before, after]) = (splice.back(c, &numbers), found.neighbours);
        let outputs = [(few, found.places), (few, before.key), (few, after.payload), (to, both)];
        let results = bench.run(&[&outputs[..], &[(shape, of_long), (few, of_short)]].concat());

        let places = Vec::from_iter(short.iter().map(|key| long.partition_point(|it| it < key)));
        let of_places = |value: &dyn Fn(usize) -> u128| Vec::from_iter(places.iter().map(|&it| value(it)));
        assert_eq!(results[0], of_places(&|place| place as u128));
        assert_eq!(results[1], of_places(&|place| place.checked_sub(1).map_or(0, |row| long[row])));
        assert_eq!(results[2], of_places(&|place| (place % long.len()) as u128));
        let mut all = [&long, &short[..valid]].concat();
        all.sort_unstable();
        all.resize(to.rows(), 0);
        assert_eq!(results[3], all);
        let of_long = (0..long.len()).map(|row| row + places[..valid].partition_point(|&it| it <= row));
        assert_eq!(results[4], Vec::from_iter(of_long.map(|row| row as u128)));
        let of_short = (0..few.len).map(|row| if row < valid { (row + places[row]) as u128 } else { 0 });
        assert_eq!(results[5], Vec::from_iter(of_short));
    }
}

#[test]
fn rows_find_their_places_in_one_block_at_both_ends_among_ties_and_where_they_outnumber_the_blocks() {
    let (shape, spaced) = (Shape::new(3, 256), |row: usize| 100 + 4 * row as u128);
    let (ends, everywhere) = ([0, 4095].repeat(32), Vec::from_iter((0..256).map(|row| 13 * row)));
    for short in [vec![0; 64], vec![4095; 64], vec![901; 192], vec![224; 64], ends, everywhere] {
        for valid in [0, 1, short.len() - 1, short.len()] {
            Case::new(shape, spaced, short.clone(), valid).check();
        }
        Case::new(shape, |_| 224, short, 64).check();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]
    #[test]
    fn a_splice_is_a_merge(
        (chunks, len_bits, values) in (1_usize..6, 3_u32..10, 1_u128..4096),
        short in prop::collection::vec(0_u128..4096, 1..200),
        valid in 0_usize..300,
    ) {
        let long = |row: usize| (row as u128).pow(3) % values;
        Case::new(Shape::new(chunks, 1 << len_bits), long, short.iter().map(|it| it % (values + 1)).collect(), valid).check();
    }
}

/// All that is opened when two rows are added at these places to a table of four.
fn opened(places: [u128; 2], seed: u32) -> Vec<Plane> {
    let (mut c, few, to) = (Circuit::new(), Shape::single(2), Shape::single(4));
    let (added, wires) = (Added { len: 2, valid: Wire::ONE }, [0, 1, 2].map(|bit| c.stored(0, bit, few)));
    let is_added = added.flags_at(&mut c, &wires, to);
    let spliced =
        Splice::new(&mut c, to, added, is_added, to).forward(&mut c, &[Wire::ZERO], &wires[..1], Wire::ZERO);
    let mut plain = Plain::default();
    plain.seeds.iter_mut().for_each(|it| it[..4].copy_from_slice(&seed.to_le_bytes()));
    evaluate_on(&mut plain, &c.finish(&[(to, spliced)]), |_, bit, _| {
        Plane::from_fn(2, |row| places[row] >> bit & 1 == 1)
    });
    plain.opened
}

#[test]
fn places_that_fall_or_lie_outside_stop_the_job() {
    for places in [[2, 1], [1, 0], [0, 3], [4, 4]] {
        let panic = std::panic::catch_unwind(|| opened(places, 0)).expect_err("it stops");
        assert_eq!(panic.downcast_ref(), Some(&"the opened places are no permutation"), "{places:?}");
    }
}

/// A window has eight rows. Each opened number should lie in each row an eighth of the time.
#[test]
fn what_is_opened_is_uniform_wherever_the_rows_go() {
    const TRIES: u32 = 800;
    for places in [[0, 0], [0, 2], [2, 2]] {
        let mut counts = [[0_u32; 8]; 8];
        for planes in (0..TRIES).map(|seed| opened(places, seed)) {
            assert_eq!(planes.len(), 3, "nothing else is opened");
            for (row, counts) in counts.iter_mut().enumerate() {
                counts[planes.iter().rfold(0, |high, plane| 2 * high + usize::from(plane.get(row)))] += 1;
            }
        }
        assert!(counts.as_flattened().iter().all(|count| count.abs_diff(TRIES / 8) < 45), "{counts:?}");
    }
}
