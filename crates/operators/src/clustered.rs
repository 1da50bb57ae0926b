//! Folds over [clustered](trefoil_circuits::clustering) rows, for more groups than can be counted side by side.
//!
//! No run has rows of two groups. So rows are added up run by run, and only the runs need scans and a compaction.

use trefoil_circuits::add::add_rippled;
pub use trefoil_circuits::clustering::Unclustered;
use trefoil_circuits::clustering::{Boundaries, Clustering, Spacing};
use trefoil_circuits::compact::{ChunkCompaction, sums_before_in_chunks};
use trefoil_circuits::compare::less;
use trefoil_circuits::scan::{Direction, latest};
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Shape, Wire};

use crate::segments::{Op, Segments};

/// About the planes that tell the keys of a chunk apart, or that take its rows back.
pub const PLANES_TO_NUMBER: usize = 20;
/// About the rounds from the sorted rows to their totals.
const ROUNDS_TO_TOTAL: u64 = 90;
/// A forced shuffle clusters more groups than these, so that small tests meet it.
const FORCED_GROUPS: usize = 1100;

/// Some rows, and their order by group.
pub struct Clustered {
    pub rows: Clustering,
    pub clusters: Clusters,
}

/// The groups of clustered rows.
pub struct Clusters {
    sizes: Spacing,
    boundaries: Boundaries,
    slots: ChunkCompaction,
}

/// Where the keys of the first order lie in the second.
struct Keys {
    direction: Direction,
    /// The rows of one key and group in one chunk.
    segments: Segments,
    /// Set in the rows of the key that a scan brings into their chunk, and of the one that it takes out.
    is_entering: Wire,
    is_leaving: Wire,
    /// For each chunk, whether those two are the same.
    is_passing: Wire,
}

impl Clustered {
    /// About what it costs for each row to cluster a table, and to fold so many `planes`. `None` if the circuit may
    /// not shuffle.
    pub fn gates_per_row(c: &Circuit, from: Shape, groups: usize, planes: usize) -> Option<usize> {
        if c.shuffles == Shuffles::Never || groups < 2 {
            return None;
        }
        if c.shuffles == Shuffles::Always && groups > FORCED_GROUPS {
            return Some(0);
        }
        let sizes = Spacing::new(from, groups);
        let per_run = (planes + 40) * (4 + bits_for(groups as u128) / 2);
        let folding = 2 * planes * sizes.shape.rows() + per_run * sizes.runs().rows();
        let cost = sizes.passes(c, planes).cost + c.costs.weigh(folding as u64, ROUNDS_TO_TOTAL);
        Some((cost / from.rows() as u64) as usize)
    }

    /// Sorts the rows by their codes. Those that are not valid go to the first group.
    pub fn new(c: &mut Circuit, rows: Unclustered<'_>) -> Clustered {
        let rows = Clustering::new(c, rows, Spacing::new);
        Clustered { clusters: Clusters::new(c, rows.boundaries), rows }
    }
}

impl Clusters {
    /// The groups that lie so.
    pub fn new(c: &mut Circuit, boundaries: Boundaries) -> Clusters {
        let sizes = boundaries.spacing;
        Clusters {
            sizes,
            boundaries,
            slots: ChunkCompaction::new(c, sizes.runs(), boundaries.first_runs, sizes.groups),
        }
    }

    /// The shape of the rows in the new order.
    pub fn shape(&self) -> Shape {
        self.sizes.shape
    }

    /// The number of groups.
    pub fn groups(&self) -> usize {
        self.sizes.groups
    }

    /// For each group, the sum of a number of the new order.
    pub fn sums(&self, c: &mut Circuit, number: &[Wire]) -> Vec<Wire> {
        let in_chunks = self.sums_in_chunks(c, number);
        self.over_chunks(c, Op::Sum, in_chunks)
    }

    /// For each group, the greatest value of a number of the new order in the `valid` rows.
    pub fn maxima(&self, c: &mut Circuit, valid: Wire, number: &[Wire]) -> Vec<Wire> {
        let in_chunks = self.maxima_in_chunks(c, valid, number);
        self.over_chunks(c, Op::Max, in_chunks)
    }

    /// The same for each run. While the rows are many, a comparison and a choice are worth their rounds, and need no mask.
    pub fn maxima_of_runs(&self, c: &mut Circuit, valid: Wire, number: &[Wire]) -> Vec<Wire> {
        let (mut best, mut run) = ([number, &[valid]].concat(), self.sizes.run);
        while number.len() > 1 && (self.sizes.runs().rows() * (run / 2)) as u64 > c.costs.gates_per_round() {
            let (even, odd): (Vec<_>, Vec<_>) = best.iter().map(|&bit| c.unzip(bit, 1)).unzip();
            let is_less = less(c, &even, &odd);
            (best, run) = (word::mux(c, is_less, &odd, &even), run / 2);
        }
        let best = word::mask(c, best[number.len()], &best[..number.len()]);
        in_runs(c, run, Op::Max, &best)
    }

    /// In each row of the new order that is not a marker, its own group's row of `number`.
    pub fn broadcast(&self, c: &mut Circuit, number: &[Wire]) -> Vec<Wire> {
        let copies: Vec<Wire> = number.iter().map(|&bit| c.replicate(bit, self.sizes.slots())).collect();
        self.told(c, &copies)
    }

    /// For each group, how many keys have a row in which `flag` is set. The flag is of the new order.
    pub fn count_keys(&self, c: &mut Circuit, flag: Wire) -> Vec<Wire> {
        let keys = self.keys(Direction::Forward);
        let firsts = keys.segments.first_with(c, keys.direction, flag);
        let (counts, entering) = (self.sums_in_chunks(c, &[firsts]), c.and(flag, keys.is_entering));
        let (has_entering, was_met) =
            (self.maxima_in_chunks(c, Wire::ONE, &[entering])[0], self.met_before(c, &keys, flag));
        let is_repeat = c.and(has_entering, was_met);
        let counts = add_rippled(c, &counts, &vec![is_repeat; counts.len()], Wire::ZERO, counts.len());
        self.over_chunks(c, Op::Sum, counts)
    }

    /// Of the rows of each key and group in which `flag` is set, the one that a scan meets first.
    pub fn first_of_each_key(&self, c: &mut Circuit, direction: Direction, flag: Wire) -> Wire {
        let keys = self.keys(direction);
        let (firsts, was_met) =
            (keys.segments.first_with(c, direction, flag), self.met_before(c, &keys, flag));
        let was_met = self.told(c, &[was_met])[0];
        let is_repeat = c.and(keys.is_entering, was_met);
        c.and(firsts, !is_repeat)
    }

    fn keys(&self, direction: Direction) -> Keys {
        let Boundaries { key_starts, in_first_key, in_last_key, has_one_key, .. } = self.boundaries;
        let (is_entering, is_leaving) = direction.ordered(in_first_key, in_last_key);
        let segments = Segments::new(self.sizes.shape, key_starts);
        Keys { direction, segments, is_entering, is_leaving, is_passing: has_one_key }
    }

    /// For each chunk and group, whether the key that enters the chunk has had `flag` in that group already.
    fn met_before(&self, c: &mut Circuit, keys: &Keys, flag: Wire) -> Wire {
        let (slots, leaving) = (self.sizes.slots(), c.and(flag, keys.is_leaving));
        let (has_leaving, is_passing) =
            (self.maxima_in_chunks(c, Wire::ONE, &[leaving])[0], c.spread(keys.is_passing, slots.len));
        let (all, step) = (Shape::single(slots.rows()), keys.direction.step() * slots.len as isize);
        let [mut met, mut passes] = [has_leaving, is_passing].map(|wire| c.gather(slots, wire));
        for distance in (0..bits_for(slots.chunks as u128 - 1)).map(|level| step << level) {
            let [met_earlier, passes_earlier] = [met, passes].map(|wire| c.shift(all, wire, distance));
            let arrives = c.and(passes, met_earlier);
            (met, passes) = (c.or(met, arrives), c.and(passes, passes_earlier));
        }
        let met_before = c.shift(all, met, step);
        c.scatter(met_before, slots)
    }

    /// From a row for each chunk and group, to the rows of that group.
    fn told(&self, c: &mut Circuit, number: &[Wire]) -> Vec<Wire> {
        let widened: Vec<Wire> = number.iter().map(|&bit| self.slots.widen(c, bit)).collect();
        let of_runs =
            latest(c, self.sizes.runs(), Direction::Forward, self.boundaries.first_runs, &widened).through;
        of_runs.into_iter().map(|bit| c.spread(bit, self.sizes.run)).collect()
    }

    /// A group's sum is what comes before the next group, less what comes before itself.
    fn sums_in_chunks(&self, c: &mut Circuit, number: &[Wire]) -> Vec<Wire> {
        let (runs, groups) = (self.sizes.runs(), self.sizes.groups);
        let (of_runs, width) = (
            in_runs(c, self.sizes.run, Op::Sum, number),
            number.len() + bits_for(self.sizes.shape.len as u128 - 1),
        );
        let before = sums_before_in_chunks(c, runs, &of_runs, width);
        let [before_last, last] = [&before, &of_runs]
            .map(|number| Vec::from_iter(number.iter().map(|&bit| c.slice(bit, runs.len - 1, 1))));
        let total = add_rippled(c, &before_last, &last, Wire::ZERO, width);
        let starts: Vec<Wire> = before.iter().map(|&bit| self.slots.narrow(c, bit)).collect();
        let end = |(&start, total): (&Wire, Wire)| {
            let next = c.slice(start, 1, groups - 1);
            c.concat(runs.chunks, &[(next, groups - 1), (total, 1)])
        };
        let ends: Vec<Wire> = starts.iter().zip(total).map(end).collect();
        add_rippled(c, &ends, &word::not(&starts), Wire::ONE, width)
    }

    fn maxima_in_chunks(&self, c: &mut Circuit, valid: Wire, number: &[Wire]) -> Vec<Wire> {
        let (of_runs, groups) = (
            self.maxima_of_runs(c, valid, number),
            Segments::new(self.sizes.runs(), self.boundaries.first_runs),
        );
        let greatest = groups.through(c, Direction::Backward, Op::Max, &of_runs);
        greatest.into_iter().map(|bit| self.slots.narrow(c, bit)).collect()
    }

    /// From a row for each chunk and group, to one for each group.
    fn over_chunks(&self, c: &mut Circuit, op: Op, number: Vec<Wire>) -> Vec<Wire> {
        let (slots, groups) = (self.sizes.slots(), self.sizes.groups);
        let all = Shape::single(slots.chunks.next_power_of_two() * groups);
        let gathered = number.into_iter().map(|bit| c.rechunk(slots, bit, all)).collect();
        (0..(all.len / groups).ilog2()).rev().fold(gathered, |number: Vec<Wire>, level| {
            let len = groups << level;
            let (low, high) =
                number.iter().map(|&bit| (c.slice(bit, 0, len), c.slice(bit, len, len))).unzip();
            combine(c, op, low, high)
        })
    }
}

/// The fold of each `run` rows.
fn in_runs(c: &mut Circuit, run: usize, op: Op, number: &[Wire]) -> Vec<Wire> {
    (0..run.ilog2()).fold(number.to_vec(), |number, _| {
        let (even, odd) = number.iter().map(|&bit| c.unzip(bit, 1)).unzip();
        combine(c, op, even, odd)
    })
}

/// [`Op::combine`], with one more bit for a sum.
fn combine(c: &mut Circuit, op: Op, mut a: Vec<Wire>, b: Vec<Wire>) -> Vec<Wire> {
    a.extend((op == Op::Sum).then_some(Wire::ZERO));
    op.combine(c, &a, &b)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        /// Keys are of one row, or of several chunks. A row that is not valid has any code.
        #[test]
        fn folds_and_distinct_keys_equal_the_plain_ones(
            (chunks, len) in prop_oneof![(1..9usize, 1..40usize), (1..24usize, Just(128))],
            groups in prop_oneof![2..6usize, 2..6usize, 6..200usize],
            (key_rows, rarity, is_forward) in (prop_oneof![1..9usize, 9..2000usize], prop_oneof![1..3usize, 3..300usize], any::<bool>()),
            draws in prop::collection::vec((0..2000usize, 0..256usize, 0..1000usize, 0..16u128), 3072),
        ) {
            let (shape, mut bench) = (Shape::new(chunks, len), Bench::default());
            let rows = &draws[..shape.rows()];
            let (is_start, is_valid) = (|row: usize| rows[row].0 % key_rows == 0, |row: usize| rows[row].2 % rarity == 0);
            let group = |row: usize| if is_valid(row) { rows[row].1 % groups } else { rows[row].1 };
            let code = bench.number(shape, 8, &Vec::from_iter((0..shape.rows()).map(|row| group(row) as u128)));
            let number = bench.number(shape, 4, &Vec::from_iter(rows.iter().map(|row| row.3)));
            let (key_starts, valid) = (bench.bit(shape, is_start), bench.bit(shape, is_valid));
            let (c, direction) = (&mut bench.circuit, if is_forward { Direction::Forward } else { Direction::Backward });
            let Clustered { rows: clustered, clusters } = Clustered::new(c, Unclustered { shape, valid, code: &code, groups, payload: &number, key_starts });
            let flag = clustered.wire(valid);
            let number = word::mask(c, flag, &clustered.wires(&number));
            let totals = [clusters.sums(c, &number), clusters.maxima(c, flag, &number), clusters.count_keys(c, flag)];
            let (firsts, told) = (clusters.first_of_each_key(c, direction, flag), clusters.broadcast(c, &totals[1]));
            let told = word::mask(c, flag, &told);
            let mut outputs = Vec::from(totals.map(|total| (Shape::single(groups), total)));
            outputs.extend([(shape, clustered.back(c, &[firsts])), (shape, clustered.back(c, &told))]);

            let mut expected = [groups, groups, groups, shape.rows(), shape.rows()].map(|len| vec![0; len]);
            let (mut met, mut order) = (BTreeSet::new(), Vec::from_iter((0..shape.rows()).filter(|&row| is_valid(row))));
            let key_of = Vec::from_iter((0..shape.rows()).scan(0, |key, row| Some(*key + usize::from(is_start(row))).inspect(|new| *key = *new)));
            if !is_forward {
                order.reverse();
            }
            for &row in &order {
                expected[0][group(row)] += rows[row].3;
                expected[1][group(row)] = expected[1][group(row)].max(rows[row].3);
                expected[3][row] = u128::from(met.insert((key_of[row], group(row))));
                expected[2][group(row)] += expected[3][row];
            }
            order.iter().for_each(|&row| expected[4][row] = expected[1][group(row)]);
            prop_assert_eq!(bench.run(&outputs), expected);
        }
    }
}
