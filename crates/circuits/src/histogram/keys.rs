//! A lower bound on the distinct keys in each class, for next to nothing beside the sums.
//!
//! Counting them exactly takes three gates a row for each class. But the rows are in the order of their keys, and
//! the sums are first taken in blocks. Two blocks share no key if a key begins in a block between them. So the bound
//! is the number of blocks that have a row of the class, of which no two neighbours are counted. It is exact unless
//! two of the keys lie in the same block or in neighbours, and it is zero only if there is no row.

use trefoil_gates::{Circuit, Shape, Wire};

use super::runs::Runs;
use super::{Counts, Total, counted_planes, sums_by_class, task_shape, with_invalid_class};
use crate::add::add_rippled;
use crate::word;

/// With so many blocks, eleven keys are counted as eleven 24 times in 25.
const WANTED_BLOCKS: usize = 1 << 12;
/// Shorter blocks than the first would cost more than the sums. Longer ones than the second would hide a class whose
/// keys lie close together.
const BLOCK_ROWS: (usize, usize) = if cfg!(test) { (8, 16) } else { (1 << 11, 1 << 13) };

/// Which keys to count, among rows that are in the order of their keys.
#[derive(Clone, Copy, Debug)]
pub struct KeyFlags<'a> {
    /// Set only in the first row of a key.
    pub starts: Wire,
    /// For each of these, the keys of the valid rows in which it is set.
    pub flags: &'a [Wire],
}

/// Whether a table has enough blocks for the bound to be close.
pub fn has_enough_blocks(shape: Shape) -> bool {
    shape.len.is_power_of_two() && shape.len >= BLOCK_ROWS.1 && shape.rows() >= 512 * BLOCK_ROWS.0
}

/// [`sums_by_class`](super::sums_by_class), followed by the bound for each flag. Chunks are a power of two long.
pub fn sums_and_keys_by_class(
    c: &mut Circuit,
    from: Shape,
    valid: Wire,
    (code, classes): (&[Wire], usize),
    numbers: &[Vec<Wire>],
    keys: KeyFlags<'_>,
) -> Vec<Total> {
    if classes == 1 {
        let totals = sums_by_class(c, from, valid, code, classes, numbers);
        return totals.into_iter().chain(keys_in_one_class(c, from, valid, keys)).collect();
    }
    let (code, masks) = (with_invalid_class(c, valid, code, classes), classes + 1);
    let shape = task_shape(from, masks * counted_planes(&[&numbers.concat(), keys.flags].concat()).len());
    let mut moved = |wires: &[Wire]| Vec::from_iter(wires.iter().map(|&wire| c.rechunk(from, wire, shape)));
    let (code, flags, starts) = (moved(&code), moved(keys.flags), moved(&[keys.starts])[0]);
    let numbers: Vec<Vec<Wire>> = numbers.iter().map(|number| moved(number)).collect();
    let planes = counted_planes(&[numbers.concat(), flags.clone()].concat());

    let run = block_rows(shape);
    let runs = Runs { shape, run };
    let in_blocks = runs.count_parities(c, &code, masks, &planes[1..], &|_| None);
    let ones = (0..runs.count().ilog2()).fold(in_blocks.clone(), |ones, _| {
        let (even, odd): (Vec<_>, Vec<_>) = ones.iter().map(|&bit| c.unzip(bit, 1)).unzip();
        add_rippled(c, &even, &odd, Wire::ZERO, ones.len() + 1)
    });
    let counts = Counts::from_parities(c, shape, planes.clone(), masks, 1, &ones);
    let mut totals = counts.totals(c, &numbers, classes);

    let blocks = Blocks { chunks: shape.chunks, in_chunk: runs.count(), classes };
    let begins = any_in_each(c, starts, run);
    let parities = Parities { shape: shape.with_len(run), planes: &planes, masks, stride: runs.count() };
    for has_row in parities.nonzero(c, &in_blocks, &flags, classes) {
        let by_block = blocks.transposed(c, has_row);
        totals.push(blocks.count_apart(c, by_block, begins));
    }
    totals
}

fn block_rows(shape: Shape) -> usize {
    (shape.rows() / WANTED_BLOCKS).next_power_of_two().clamp(BLOCK_ROWS.0, BLOCK_ROWS.1).min(shape.len)
}

/// Without classes there are no counts in blocks to share, and an OR of each block takes a gate a row.
fn keys_in_one_class(c: &mut Circuit, shape: Shape, valid: Wire, keys: KeyFlags<'_>) -> Vec<Total> {
    let run = block_rows(shape);
    let blocks = Blocks { chunks: shape.chunks, in_chunk: shape.len / run, classes: 1 };
    let begins = any_in_each(c, keys.starts, run);
    let count = |&flag: &Wire| {
        let rows = c.and(valid, flag);
        let has_row = any_in_each(c, rows, run);
        blocks.count_apart(c, has_row, begins)
    };
    keys.flags.iter().map(count).collect()
}

/// How the ones of the parities in a block are laid out: by plane, then by mask, then `stride` lanes.
pub(super) struct Parities<'a> {
    /// Its length is that of a block.
    pub shape: Shape,
    pub planes: &'a [Wire],
    pub masks: usize,
    pub stride: usize,
}

impl Parities<'_> {
    /// For each flag, and each lane of the first `classes` classes, whether some row there has it.
    pub fn nonzero(&self, c: &mut Circuit, ones: &[Wire], flags: &[Wire], classes: usize) -> Vec<Wire> {
        let (wanted, lanes) = (counted_planes(flags), self.masks * self.stride);
        let picked = |&bit: &Wire| {
            let places = wanted.iter().map(|plane| self.planes.binary_search(plane).expect("it is counted"));
            let parts: Vec<_> = places.map(|place| (c.slice(bit, place * lanes, lanes), lanes)).collect();
            c.concat(self.shape.chunks, &parts)
        };
        let picked: Vec<Wire> = ones.iter().map(picked).collect();
        let counts = Counts::from_parities(c, self.shape, wanted, self.masks, self.stride, &picked);
        let any = word::any(c, &counts.bits);
        let of_flag = |flag: &Wire| match counts.planes.binary_search(flag) {
            Ok(place) => c.slice(any, place * counts.block, classes * self.stride),
            Err(_) => Wire::ZERO,
        };
        flags.iter().map(of_flag).collect()
    }
}

/// For each `block` rows, a power of two, whether any is set.
pub(super) fn any_in_each(c: &mut Circuit, wire: Wire, block: usize) -> Wire {
    (0..block.ilog2()).fold(wire, |any, _| {
        let (even, odd) = c.unzip(any, 1);
        c.or(even, odd)
    })
}

/// The blocks of a table, each with a lane for each class.
#[derive(Clone, Copy)]
pub(super) struct Blocks {
    pub chunks: usize,
    pub in_chunk: usize,
    pub classes: usize,
}

impl Blocks {
    /// From lanes by class and then block, to lanes by block and then class.
    fn transposed(self, c: &mut Circuit, wire: Wire) -> Wire {
        let half = self.in_chunk * self.classes / 2;
        (0..self.in_chunk.ilog2()).fold(wire, |wire, _| {
            let (even, odd) = c.unzip(wire, 1);
            c.concat(self.chunks, &[(even, half), (odd, half)])
        })
    }

    /// The bound for each class. `has_row` has lanes by block and then class, and `begins` one for each block.
    pub fn count_apart(self, c: &mut Circuit, has_row: Wire, begins: Wire) -> Total {
        let (blocks, step) = (self.chunks * self.in_chunk, self.classes as isize);
        let shape = Shape::single(blocks * self.classes);
        let has_row = c.gather(Shape::new(self.chunks, self.in_chunk * self.classes), has_row);
        let begins = c.gather(Shape::new(self.chunks, self.in_chunk), begins);
        let begins = c.spread(begins, self.classes);

        // Of two neighbours, the even one counts.
        let is_odd = c.each_chunk(shape, |lane| lane / self.classes % 2 == 1);
        let [before, after] = [step, -step].map(|by| c.shift(shape, has_row, by));
        let has_neighbour = c.or(before, after);
        let (yields, may_continue) = (c.and(is_odd, has_neighbour), c.shift(shape, !begins, step));
        let counted = word::all(c, &[has_row, !yields, !may_continue]);

        let (mut len, padding) =
            (blocks.next_power_of_two() * self.classes, blocks.next_power_of_two() - blocks);
        let [counted, mut any] = [counted, has_row]
            .map(|wire| c.concat(1, &[(wire, shape.len), (Wire::ZERO, padding * self.classes)]));
        let mut bits = vec![counted];
        while len > self.classes {
            len /= 2;
            let mut halves = |wire: Wire| (c.slice(wire, 0, len), c.slice(wire, len, len));
            let ((low, high), either): ((Vec<_>, Vec<_>), _) =
                (bits.iter().map(|&bit| halves(bit)).unzip(), halves(any));
            bits = add_rippled(c, &low, &high, Wire::ZERO, bits.len() + 1);
            any = c.or(either.0, either.1);
        }
        // A row in a block that does not count is still one key.
        let is_counted = word::any(c, &bits);
        let is_missed = c.and(any, !is_counted);
        bits[0] = c.xor(bits[0], is_missed);
        Total { bits, is_nonzero: any }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::super::sums_and_keys_by_part_and_class;
    use super::*;
    use crate::secondary_index::SecondaryIndex;

    /// A row's key, its class if it is valid, and its flag.
    type Row = (usize, Option<usize>, bool);

    /// For each class: the flagged rows, and the bounds on all keys and on flagged ones.
    fn count(shape: Shape, classes: usize, rows: &[Row], by_index: bool) -> Vec<Vec<u128>> {
        let mut bench = Bench::default();
        let starts = bench.bit(shape, |row| row > 0 && rows[row].0 != rows[row - 1].0);
        let (valid, flag) =
            (bench.bit(shape, |row| rows[row].1.is_some()), bench.bit(shape, |row| rows[row].2));
        let code = bench.number(shape, 5, &Vec::from_iter(rows.iter().map(|row| row.1.unwrap_or(0) as u128)));
        let c = &mut bench.circuit;
        let totals = if by_index && classes > 1 {
            let index = SecondaryIndex::new(c, shape, &code[..1], &[]);
            let (valid, code, flag) =
                (index.moved_by_switches(c, valid), index.moved(c, &code[1..]), index.moved(c, &[flag]));
            let keys = KeyFlags { starts, flags: &[Wire::ONE, flag[0]] };
            sums_and_keys_by_part_and_class(c, (&index, 2), valid, (&code, classes / 2), &[flag], Some(keys))
        } else {
            let keys = KeyFlags { starts, flags: &[Wire::ONE, flag] };
            sums_and_keys_by_class(c, shape, valid, (&code, classes), &[vec![flag]], keys)
        };
        bench.run(&Vec::from_iter(totals.into_iter().map(|total| (Shape::single(classes), total.bits))))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn the_bound_is_never_too_high_and_is_zero_only_for_none(
            (chunks, classes, by_index) in (1..4_usize, prop_oneof![Just(1), (1..12_usize).prop_map(|half| 2 * half)], any::<bool>()),
            (key_rows, rarity) in (prop_oneof![1..5_usize, 5..900_usize], 1..200_usize),
            draws in prop::collection::vec((0..1000_usize, 0..1000_usize, 0..1000_usize, any::<bool>()), 3072),
        ) {
            let (shape, mut key) = (Shape::new(chunks, 1024), 0);
            let row = |&(step, class, chance, flag): &(usize, usize, usize, bool)| {
                key += usize::from(step % key_rows == 0);
                (key, (chance % rarity == 0).then_some(class % classes), flag)
            };
            let rows: Vec<Row> = draws[..shape.rows()].iter().map(row).collect();
            let found = count(shape, classes, &rows, by_index);
            for class in 0..classes {
                let own = || rows.iter().filter(|row| row.1 == Some(class));
                prop_assert_eq!(found[0][class], own().filter(|row| row.2).count() as u128);
                for (bounds, is_filtered) in found[1..].iter().zip([false, true]) {
                    let keys = BTreeSet::from_iter(own().filter(|row| row.2 || !is_filtered).map(|row| row.0)).len() as u128;
                    prop_assert!((keys.min(1)..=keys).contains(&bounds[class]), "{} for {keys}", bounds[class]);
                }
            }
        }
    }

    #[test]
    fn the_bound_is_exact_for_keys_that_lie_apart() {
        let shape = Shape::new(8, 1024);
        let row = |row: usize| (row / 2, Some(usize::from(row % 600 < 2)), row.is_multiple_of(1200));
        let rows: Vec<Row> = (0..shape.rows()).map(row).collect();
        for by_index in [false, true] {
            let found = count(shape, 2, &rows, by_index);
            assert_eq!((found[1][1], found[2][1]), (14, 7));
            assert!(found[1][0] >= 30, "{found:?}");
        }
    }
}
