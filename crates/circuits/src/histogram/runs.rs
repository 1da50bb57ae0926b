//! Sums by class in the order of an index, whose key then costs next to nothing.
//!
//! The parities of the rest of the code are counted in each run. Those counts are few, so they can be
//! masked for each value of the key, and added up.

use trefoil_gates::{Circuit, Shape, Wire};

use super::{
    Counts, MAX_COUNTED_BITS, Spectrum, Total, counted_planes, polynomial_steps, with_invalid_class,
};
use crate::add::{add_all, add_rippled};
use crate::clustered_index::IndexRuns;
use crate::reduce::PACKED_LEN;
use crate::word::{self, bits_for};

/// Like [`sums_by_class`](super::sums_by_class), for wires in the order of `partition`. In the valid
/// rows its key is below `parts`. The sums for a `code` and a key are in row `code * 2^key bits + key`.
pub fn sums_by_part_and_class(
    c: &mut Circuit,
    (partition, parts): (IndexRuns<'_>, usize),
    valid: Wire,
    (code, classes): (&[Wire], usize),
    numbers: &[Vec<Wire>],
) -> Vec<Total> {
    let code = with_invalid_class(c, valid, code, classes);
    let planes = counted_planes(&numbers.concat());
    let (from, run, masks) = (partition.shape, partition.run, classes + 1);
    let mut shape = from;
    while masks * planes.len() * shape.len > MAX_COUNTED_BITS && shape.len.is_multiple_of(3) {
        shape = Shape::new(3 * shape.chunks, shape.len / 3);
    }
    let mut cut = |wires: &[Wire], per_row: usize| -> Vec<Wire> {
        let [from, to] = [from, shape].map(|shape| shape.with_len(shape.len / per_row));
        wires.iter().map(|&wire| c.rechunk(from, wire, to)).collect()
    };
    let (code, cut_planes, key) = (cut(&code, 1), cut(&planes[1..], 1), cut(partition.key, run));

    let runs = Runs { shape, run };
    let stored = |plane: Wire| partition.ones_of(plane).filter(|_| shape == from);
    let ones = runs.count_parities(c, &code, masks, &cut_planes, &stored);
    let in_blocks = runs.total_by_part(c, &ones, &key, parts, (planes.len(), masks));
    let (counters, stride) = (shape.with_len(planes.len() * masks), 1 << key.len());
    let ones = add_all(c, &in_blocks, bits_for(shape.len as u128));
    let ones: Vec<Wire> = ones.iter().map(|&bit| interleaved(c, counters, bit, parts, key.len())).collect();
    Counts::from_parities(c, shape, planes, masks, stride, &ones).totals(c, numbers, classes)
}

/// How many bits of `plane` are set in each `run` rows.
pub(crate) fn ones_in_runs(c: &mut Circuit, shape: Shape, run: usize, plane: Wire) -> Vec<Wire> {
    let runs = Runs { shape, run };
    let (levels, top) = runs.finish(c, run, vec![plane], Vec::new());
    count_of(c, &levels, top)
}

/// Rows in runs of a power of two.
///
/// A chain of adders goes on through all the runs, so its state counts all the rows so far. What a run
/// adds is the state at its end less that at its start, and the carries that leave the last level.
#[derive(Clone, Copy)]
struct Runs {
    shape: Shape,
    run: usize,
}

/// One bit of a chain's state, at the start and at the end of each run.
type Level = [Wire; 2];

impl Runs {
    fn count(self) -> usize {
        self.shape.len / self.run
    }

    /// The runs in a block, of which a chunk has an odd number.
    fn in_block(self) -> usize {
        1 << self.count().trailing_zeros()
    }

    /// The ones of each parity in each run. The lanes are by plane, then mask, then run.
    fn count_parities<'a>(
        self,
        c: &mut Circuit,
        code: &[Wire],
        masks: usize,
        planes: &[Wire],
        stored: &dyn Fn(Wire) -> Option<&'a [Wire]>,
    ) -> Vec<Wire> {
        let chain =
            |c: &mut Circuit, shape: Shape, plane| adder_chain(c, shape, shape.len / self.count(), plane);
        let (spectrum, flips): (Spectrum, _) =
            polynomial_steps(c, self.shape, code, masks, planes, self.run.ilog2() as usize, &chain);
        let mut counters = spectrum.concat();
        let known: Vec<_> =
            counters.iter().map(|&plane| stored(plane).filter(|_| flips.is_empty())).collect();
        let mut unknown = known.iter();
        counters.retain(|_| unknown.next().is_some_and(Option::is_none));

        let levels = flips.iter().map(|flips| self.level(c, &flips.concat(), self.count())).collect();
        let (levels, top) = self.finish(c, self.run >> flips.len(), counters, levels);
        let counted = count_of(c, &levels, top);
        if known.iter().all(Option::is_none) {
            return counted;
        }
        let with_known = |(place, &bit): (usize, &Wire)| {
            let mut starts = (0..).step_by(self.count());
            let lanes = |known: &Option<&[Wire]>| match known {
                Some(ones) => (ones[place], self.count()),
                None => (c.slice(bit, starts.next().unwrap_or(0), self.count()), self.count()),
            };
            let lanes: Vec<_> = known.iter().map(lanes).collect();
            c.concat(self.shape.chunks, &lanes)
        };
        counted.iter().enumerate().map(with_known).collect()
    }

    /// Goes on counting `planes`, whose runs are down to `run` bits. Returns all levels, and the last carries.
    fn finish(
        self,
        c: &mut Circuit,
        mut run: usize,
        mut planes: Vec<Wire>,
        mut levels: Vec<Level>,
    ) -> (Vec<Level>, Wire) {
        let mut runs = self.count();
        loop {
            if run == 1 || run * self.count() <= PACKED_LEN {
                let parts: Vec<_> = planes.iter().map(|&plane| (plane, run * runs)).collect();
                (runs, planes) = (runs * planes.len(), vec![c.concat(self.shape.chunks, &parts)]);
            }
            if run == 1 {
                return (levels, planes[0]);
            }
            let halve = |plane: &mut Wire| {
                let [flips, base, first, second] =
                    adder_chain(c, self.shape.with_len(run * runs), run, *plane);
                let change = c.and(first, second);
                *plane = c.xor(base, change);
                flips
            };
            let flips: Vec<Wire> = planes.iter_mut().map(halve).collect();
            levels.push(self.level(c, &flips, runs));
            run /= 2;
        }
    }

    /// The level of chains through so many `runs` each, given in which of those their bit `flips`.
    fn level(self, c: &mut Circuit, flips: &[Wire], runs: usize) -> Level {
        let ends: Vec<Wire> =
            flips.iter().map(|&flips| c.prefix_xor(self.shape.with_len(runs), flips)).collect();
        let [flips, ends] = [flips, &ends].map(|wires| {
            c.concat(self.shape.chunks, &wires.iter().map(|&wire| (wire, runs)).collect::<Vec<_>>())
        });
        [c.xor(ends, flips), ends]
    }

    /// In each block, adds up the runs of each part. The lanes are then by part, plane and mask.
    ///
    /// To one part, the runs of the others count as invalid rows, which are the last class. So every
    /// part has all the rows, and their number is public.
    fn total_by_part(
        self,
        c: &mut Circuit,
        ones: &[Wire],
        key: &[Wire],
        parts: usize,
        (planes, masks): (usize, usize),
    ) -> Vec<Vec<Wire>> {
        let in_block = self.in_block();
        let (chunks, blocks, counters) = (self.shape.chunks, self.count() / in_block, planes * masks);
        let (len, flags) = (counters * in_block, word::one_hot(c, Wire::ONE, key, parts));
        // From here the lanes are by block, part, counter and run.
        let pairs = || (0..blocks).flat_map(|block| (0..parts).map(move |part| (block, part)));
        let flag = |(block, part): (usize, usize)| {
            let own = c.slice(flags[part], block * in_block, in_block);
            (c.tile(own, counters), len)
        };
        let is_in_part: Vec<_> = pairs().map(flag).collect();
        let is_in_part = c.concat(chunks, &is_in_part);
        let masked = |&bit: &Wire| {
            let blocks = self.blocks_of(c, bit, counters);
            let copies =
                c.concat(chunks, &pairs().map(|(block, _)| (blocks[block], len)).collect::<Vec<_>>());
            c.and(is_in_part, copies)
        };
        let mut ones: Vec<Wire> = ones.iter().map(masked).collect();
        let is_odd = |lane: usize| ((lane / in_block % masks) & (masks - 1)).count_ones() % 2 == 1;
        let is_odd = c.each_chunk(self.shape.with_len(masks * in_block), is_odd);
        let is_odd = c.tile(is_odd, blocks * parts * planes);
        let (all_ones, top) = (c.and(is_odd, !is_in_part), ones.len() - 1);
        ones[top] = c.xor(ones[top], all_ones);

        for _ in 0..in_block.ilog2() {
            let (even, odd): (Vec<_>, Vec<_>) = ones.iter().map(|&bit| c.unzip(bit, 1)).unzip();
            ones = add_rippled(c, &even, &odd, Wire::ZERO, ones.len() + 1);
        }
        let len = parts * counters;
        let block = |block: usize| ones.iter().map(|&bit| c.slice(bit, block * len, len)).collect();
        (0..blocks).map(block).collect()
    }

    /// From lanes by counter, block and run, a wire for each block.
    fn blocks_of(self, c: &mut Circuit, wire: Wire, counters: usize) -> Vec<Wire> {
        let (runs, room, in_block) = (self.count(), self.count().next_power_of_two(), self.in_block());
        let padded =
            |counter: usize| [(c.slice(wire, counter * runs, runs), runs), (Wire::ZERO, room - runs)];
        let padded: Vec<_> = (0..counters).flat_map(padded).collect();
        let mut blocks = vec![c.concat(self.shape.chunks, &padded)];
        while blocks.len() * in_block < room {
            let (even, odd): (Vec<_>, Vec<_>) = blocks.iter().map(|&wire| c.unzip(wire, in_block)).unzip();
            blocks = [even, odd].concat();
        }
        blocks
    }
}

/// The lanes of `parts` that lie end to end, taken in turn. Zeros stand for the parts up to `2^places`.
fn interleaved(c: &mut Circuit, mut shape: Shape, wire: Wire, parts: usize, places: usize) -> Wire {
    let each: Vec<Wire> = (0..parts).map(|part| c.slice(wire, part * shape.len, shape.len)).collect();
    let mut each = word::resize(&each, 1 << places);
    while each.len() > 1 {
        let (low, high) = each.split_at(each.len() / 2);
        each = low.iter().zip(high).map(|(&low, &high)| c.zip(shape, low, high, 1)).collect();
        shape.len *= 2;
    }
    each[0]
}

/// Like [`crate::reduce::adder_chain`], with neighbours paired, and the lowest bit of each run's count.
fn adder_chain(c: &mut Circuit, shape: Shape, run: usize, plane: Wire) -> [Wire; 4] {
    let (x, y) = c.unzip(plane, 1);
    let differ = c.xor(x, y);
    let sums = c.prefix_xor(shape.with_len(shape.len / 2), differ);
    [c.parity(differ, run / 2), x, differ, c.xor(sums, y)]
}

fn count_of(c: &mut Circuit, levels: &[Level], carries: Wire) -> Vec<Wire> {
    let starts: Vec<Wire> = levels.iter().map(|level| !level[0]).chain([Wire::ONE]).collect();
    let ends: Vec<Wire> = levels.iter().map(|level| level[1]).chain([carries]).collect();
    add_rippled(c, &ends, &starts, Wire::ONE, ends.len())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;
    use trefoil_gates::rows::{MoveLayout, StoredMove};

    use crate::clustered_index::Originals;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn sums_equal_the_plain_ones(
            (chunks, len) in (1..3_usize, prop::sample::select(vec![512, 1024, 4096, 1 << 16])),
            (key_bits, parts) in (1..=3_usize).prop_flat_map(|bits| (Just(bits), 1..=1_usize << bits)),
            classes in prop_oneof![Just(1_usize), 1..20_usize, Just(67)],
            is_filtered: bool,
            period in prop_oneof![Just(1_usize), 1..701_usize],
            rows in prop::collection::vec((any::<bool>(), 0..8_usize, 0..1000_usize, 0..16_u128), 701),
        ) {
            let shape = Shape::new(chunks, len);
            let row = |number: usize| rows[number * number / 64 % period];
            let is_valid = |number: usize| !is_filtered || row(number).0;
            let key = |number: usize| row(number).1 % if is_valid(number) { parts } else { 1 << key_bits };
            let class = |number: usize| row(number).2 % if is_valid(number) { classes } else { 1000 };
            let mut bench = Bench::default();
            let valid = if is_filtered { bench.bit(shape, is_valid) } else { Wire::ONE };
            let mut input = |width, value: &dyn Fn(usize) -> u128| {
                bench.number(shape, width, &(0..shape.rows()).map(value).collect::<Vec<_>>())
            };
            let key_wires = input(key_bits, &|number| key(number) as u128);
            let code = input(bits_for(classes as u128 - 1), &|number| class(number) as u128);
            let value = input(4, &|number| row(number).3);

            let c = &mut bench.circuit;
            let originals = Originals { shape, key: key_wires, copied: value[..2].to_vec(), key_starts: Wire::ZERO };
            let (planes, ranks) = originals.derive(c);
            let moves = StoredMove::make(c, MoveLayout::in_chunks(originals.spacing().shape), 0, &ranks);
            let partition = originals.load(c, &planes, Some(moves));
            let number = [value[0], value[2], c.and(value[1], !value[3]), !value[1]];
            let moved = partition.moved(c, &[&[valid], &code[..], &number].concat());
            let [code, number] = [&code[..], &number].map(|wires| Vec::from_iter(wires.iter().map(|wire| moved[wire])));
            let (valid, numbers) = (c.and(partition.is_row, moved[&valid]), [vec![Wire::ONE], number]);
            let totals = sums_by_part_and_class(c, (partition.runs(), parts), valid, (&code, classes), &numbers);

            let mut expected = vec![vec![0; classes << key_bits]; 2];
            for number in (0..shape.rows()).filter(|&number| is_valid(number)) {
                let (lane, bit) = (class(number) << key_bits | key(number), |place: u32| row(number).3 >> place & 1);
                expected[0][lane] += 1;
                expected[1][lane] += bit(0) + 2 * bit(2) + 4 * bit(1) * (1 - bit(3)) + 8 * (1 - bit(1));
            }
            let outputs = totals.iter().map(|total| (Shape::single(classes << key_bits), total.bits.clone()));
            let mut found = bench.run(&outputs.collect::<Vec<_>>());
            for (lane, sum) in found.iter_mut().flat_map(|sums| sums.iter_mut().enumerate()) {
                *sum *= u128::from(lane % (1 << key_bits) < parts);
            }
            prop_assert_eq!(found, expected);
        }
    }
}
