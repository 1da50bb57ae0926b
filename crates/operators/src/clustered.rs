//! The rows of each chunk in the order of their groups, for more groups than can be counted side by side.
//!
//! A counting sort within each chunk costs the same however the groups are then used. Before it, each chunk gets a
//! *run* of markers for each group, which have no values. The sort is stable, so the markers lead their group. Cut into
//! runs of that length, a chunk then has no run with rows of two groups, and for each group just one run that begins
//! with its marker. So rows are added up run by run, and only the runs need scans and a compaction.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_circuits::add::add_rippled;
use trefoil_circuits::compact::{ChunkCompaction, sums_before_in_chunks};
use trefoil_circuits::compare::equal;
use trefoil_circuits::counting_sort::{ChunkSort, Passes, Reach};
use trefoil_circuits::scan::{Direction, latest};
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Piece, Route, Shape, Wire};

use crate::segments::{Op, Segments};

/// A chunk has so many places for each group, if it can. A sixteenth of them are markers.
const PLACES_PER_GROUP: usize = 128;
const MARKED_PART: usize = 16;
const MAX_CHUNK_LEN: usize = 1 << 20;
const MAX_RUN: usize = 128;
/// About the planes that tell the keys of a chunk apart, or that take its rows back.
pub const PLANES_TO_NUMBER: usize = 20;
/// About the rounds from the sorted rows to their totals.
const ROUNDS_TO_TOTAL: u64 = 90;
/// A forced shuffle clusters more groups than these, so that small tests meet it.
const FORCED_GROUPS: usize = 1100;

/// Some rows, and their order by group.
pub struct Clustered {
    from: Shape,
    sizes: Sizes,
    sort: ChunkSort,
    /// For each wire that was moved, where it is now.
    moved: BTreeMap<Wire, Wire>,
    /// In the new order, the number of each row's key in its chunk. The key that runs into the chunk has 0.
    key_numbers: Vec<Wire>,
    /// For each chunk, the greatest of those.
    last_key: Vec<Wire>,
    /// Set in the first run of each group.
    first_runs: Wire,
    slots: ChunkCompaction,
}

/// The rows to cluster.
#[derive(Clone, Copy)]
pub struct Unclustered<'a> {
    pub shape: Shape,
    pub valid: Wire,
    /// Below `groups` in the valid rows.
    pub code: &'a [Wire],
    pub groups: usize,
    /// All else that will be read in the new order.
    pub payload: &'a [Wire],
    /// Set in the first row of each key, if keys will be told apart.
    pub key_starts: Wire,
}

/// The public sizes of the table with its markers.
#[derive(Clone, Copy)]
struct Sizes {
    shape: Shape,
    groups: usize,
    run: usize,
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

impl Sizes {
    fn new(from: Shape, groups: usize) -> Sizes {
        let wanted = (PLACES_PER_GROUP * groups).max(from.len).min(MAX_CHUNK_LEN);
        let len = wanted.min(from.rows() + from.rows() / 8).max(2 * groups).next_power_of_two();
        let run = 1 << (len / groups / MARKED_PART).clamp(1, MAX_RUN).ilog2();
        Sizes { shape: Shape::new(from.rows().div_ceil(len - groups * run), len), groups, run }
    }

    fn markers(self) -> usize {
        self.groups * self.run
    }

    fn runs(self) -> Shape {
        self.shape.with_len(self.shape.len / self.run)
    }

    /// A row for each group in each chunk.
    fn slots(self) -> Shape {
        self.shape.with_len(self.groups)
    }

    fn passes(self, c: &Circuit, planes: usize) -> Passes {
        Passes::new(c.costs, self.shape, Reach::Chunk, self.groups, planes)
    }

    /// The rows of `from`, with zeros for the markers and at the end.
    fn spacing(self, from: Shape) -> Route {
        let rows = self.shape.len - self.markers();
        let chunk = |chunk: usize| {
            let own = chunk * rows..from.rows().min((chunk + 1) * rows);
            let spare = Piece::Zeros(rows - own.len());
            [Piece::Zeros(self.markers())].into_iter().chain(Route::rows_of(0, from, own)).chain([spare])
        };
        Route::packed(vec![from], (0..self.shape.chunks).flat_map(chunk), self.shape)
    }

    /// Public: set in the markers of the groups for which `is_set` is true.
    fn in_markers(self, c: &mut Circuit, is_set: impl FnMut(usize) -> bool) -> Wire {
        let of_groups = c.each_chunk(self.slots(), is_set);
        let markers = c.spread(of_groups, self.run);
        c.concat(
            self.shape.chunks,
            &[(markers, self.markers()), (Wire::ZERO, self.shape.len - self.markers())],
        )
    }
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
        let sizes = Sizes::new(from, groups);
        let per_run = (planes + 40) * (4 + bits_for(groups as u128) / 2);
        let folding = 2 * planes * sizes.shape.rows() + per_run * sizes.runs().rows();
        let cost = sizes.passes(c, planes).cost + c.costs.weigh(folding as u64, ROUNDS_TO_TOTAL);
        Some((cost / from.rows() as u64) as usize)
    }

    /// Sorts the rows by their codes. Those that are not valid go to the first group.
    pub fn new(c: &mut Circuit, rows: Unclustered<'_>) -> Clustered {
        let Unclustered { shape: from, valid, code, groups, payload, key_starts } = rows;
        let (sizes, width) = (Sizes::new(from, groups), bits_for(groups as u128 - 1));
        let (shape, spacing) = (sizes.shape, sizes.spacing(from));
        let code = word::mask(c, valid, &word::resize(code, width));
        let with_markers = |(place, bit): (usize, Wire)| {
            let (rows, markers) =
                (c.route(&spacing, &[bit]), sizes.in_markers(c, |group| group >> place & 1 == 1));
            c.xor(rows, markers)
        };
        let mut moving: Vec<Wire> = code.into_iter().enumerate().map(with_markers).collect();
        let starts = c.route(&spacing, &[key_starts]);
        let key_numbers = keys_so_far(c, shape, starts);
        let last_key = key_numbers.iter().map(|&bit| c.slice(bit, shape.len - 1, 1)).collect();
        let payload = Vec::from_iter(BTreeSet::from_iter(payload.iter().copied().chain([valid])));
        moving.extend(payload.iter().map(|&wire| c.route(&spacing, &[wire])));
        moving.extend(key_numbers.iter().copied().chain([sizes.in_markers(c, |_| true)]));

        let (mut sort, planes) =
            (ChunkSort::new(c, shape), moving.iter().filter(|&&wire| wire != Wire::ZERO).count());
        for digit in sizes.passes(c, planes - width).digits {
            moving = sort.pass(c, &moving[..digit.bits], digit.values, &moving[digit.bits..]);
        }
        let is_marker = moving.pop().expect("it was moved last");
        let first_runs = (0..sizes.run.ilog2()).fold(is_marker, |is_marker, _| c.unzip(is_marker, 1).0);
        let (slots, key_numbers) =
            (ChunkCompaction::new(c, sizes.runs(), first_runs, groups), moving.split_off(payload.len()));
        let moved = payload.into_iter().zip(moving).collect();
        Clustered { from, sizes, sort, moved, key_numbers, last_key, first_runs, slots }
    }

    /// The shape of the rows in the new order.
    pub fn shape(&self) -> Shape {
        self.sizes.shape
    }

    /// The number of groups.
    pub fn groups(&self) -> usize {
        self.sizes.groups
    }

    /// A wire of the payload, or the flag of the valid rows, in the new order. It is clear in the rows that were added.
    pub fn wire(&self, wire: Wire) -> Wire {
        self.moved[&wire]
    }

    /// Several such wires.
    pub fn wires(&self, wires: &[Wire]) -> Vec<Wire> {
        wires.iter().map(|&wire| self.wire(wire)).collect()
    }

    /// A wire of the new order, in the first.
    pub fn back(&self, c: &mut Circuit, wire: Wire) -> Wire {
        let Sizes { shape, .. } = self.sizes;
        let spaced = self.sort.undo(c, &[wire]);
        let (start, len) = (self.sizes.markers(), shape.len - self.sizes.markers());
        let rows = (0..shape.chunks).map(|chunk| Piece::Range { source: 0, chunk, start, len });
        c.route(&Route::packed(vec![shape], rows, self.from), &spaced)
    }

    /// For each group, the sum of a number of the new order.
    pub fn sums(&self, c: &mut Circuit, number: &[Wire]) -> Vec<Wire> {
        let in_chunks = self.sums_in_chunks(c, number);
        self.over_chunks(c, Op::Sum, in_chunks)
    }

    /// For each group, the greatest value of a number of the new order.
    pub fn maxima(&self, c: &mut Circuit, number: &[Wire]) -> Vec<Wire> {
        let in_chunks = self.maxima_in_chunks(c, number);
        self.over_chunks(c, Op::Max, in_chunks)
    }

    /// In each row of the new order that is not a marker, its own group's row of `number`.
    pub fn broadcast(&self, c: &mut Circuit, number: &[Wire]) -> Vec<Wire> {
        let copies: Vec<Wire> = number.iter().map(|&bit| c.replicate(bit, self.sizes.slots())).collect();
        self.told(c, &copies)
    }

    /// For each group, how many keys have a row in which `flag` is set. The flag is of the new order.
    pub fn count_keys(&self, c: &mut Circuit, flag: Wire) -> Vec<Wire> {
        let keys = self.keys(c, Direction::Forward);
        let firsts = keys.segments.first_with(c, keys.direction, flag);
        let (counts, entering) = (self.sums_in_chunks(c, &[firsts]), c.and(flag, keys.is_entering));
        let (has_entering, was_met) =
            (self.maxima_in_chunks(c, &[entering])[0], self.met_before(c, &keys, flag));
        let is_repeat = c.and(has_entering, was_met);
        let counts = add_rippled(c, &counts, &vec![is_repeat; counts.len()], Wire::ZERO, counts.len());
        self.over_chunks(c, Op::Sum, counts)
    }

    /// Of the rows of each key and group in which `flag` is set, the one that a scan meets first.
    pub fn first_of_each_key(&self, c: &mut Circuit, direction: Direction, flag: Wire) -> Wire {
        let keys = self.keys(c, direction);
        let (firsts, was_met) =
            (keys.segments.first_with(c, direction, flag), self.met_before(c, &keys, flag));
        let was_met = self.told(c, &[was_met])[0];
        let is_repeat = c.and(keys.is_entering, was_met);
        c.and(firsts, !is_repeat)
    }

    fn keys(&self, c: &mut Circuit, direction: Direction) -> Keys {
        let (Sizes { shape, run, .. }, numbers) = (self.sizes, &self.key_numbers);
        let previous: Vec<Wire> = numbers.iter().map(|&bit| c.shift(shape, bit, 1)).collect();
        let is_same_key = equal(c, numbers, &previous);
        let first_rows = c.each_chunk(shape.with_len(run), |place| place == 0);
        let (first_rows, first_runs) = (c.tile(first_rows, shape.len / run), c.spread(self.first_runs, run));
        let begins_group = c.and(first_rows, first_runs);
        let segments = Segments::new(shape, c.or(begins_group, !is_same_key));

        let last_key: Vec<Wire> = self.last_key.iter().map(|&bit| c.spread(bit, shape.len)).collect();
        let (is_entering, is_leaving) =
            direction.ordered(!word::any(c, numbers), equal(c, numbers, &last_key));
        Keys { direction, segments, is_entering, is_leaving, is_passing: !word::any(c, &self.last_key) }
    }

    /// For each chunk and group, whether the key that enters the chunk has had `flag` in that group already.
    fn met_before(&self, c: &mut Circuit, keys: &Keys, flag: Wire) -> Wire {
        let (slots, leaving) = (self.sizes.slots(), c.and(flag, keys.is_leaving));
        let (has_leaving, is_passing) =
            (self.maxima_in_chunks(c, &[leaving])[0], c.spread(keys.is_passing, slots.len));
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
        let of_runs = latest(c, self.sizes.runs(), Direction::Forward, self.first_runs, &widened).through;
        of_runs.into_iter().map(|bit| c.spread(bit, self.sizes.run)).collect()
    }

    /// A group's sum is what comes before the next group, less what comes before itself.
    fn sums_in_chunks(&self, c: &mut Circuit, number: &[Wire]) -> Vec<Wire> {
        let (runs, groups) = (self.sizes.runs(), self.sizes.groups);
        let (of_runs, width) =
            (self.in_runs(c, Op::Sum, number), number.len() + self.sizes.shape.len.ilog2() as usize);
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

    fn maxima_in_chunks(&self, c: &mut Circuit, number: &[Wire]) -> Vec<Wire> {
        let (of_runs, groups) =
            (self.in_runs(c, Op::Max, number), Segments::new(self.sizes.runs(), self.first_runs));
        let greatest = groups.through(c, Direction::Backward, Op::Max, &of_runs);
        greatest.into_iter().map(|bit| self.slots.narrow(c, bit)).collect()
    }

    fn in_runs(&self, c: &mut Circuit, op: Op, number: &[Wire]) -> Vec<Wire> {
        (0..self.sizes.run.ilog2()).fold(number.to_vec(), |number, _| {
            let (even, odd) = number.iter().map(|&bit| c.unzip(bit, 1)).unzip();
            combine(c, op, even, odd)
        })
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

/// For each row, how many keys begin in its chunk up to it. The first row is a marker, so that is less than its length.
fn keys_so_far(c: &mut Circuit, shape: Shape, starts: Wire) -> Vec<Wire> {
    let in_next_row = c.shift(shape, starts, -1);
    sums_before_in_chunks(c, shape, &[in_next_row], shape.len.ilog2() as usize)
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
            let clustered = Clustered::new(c, Unclustered { shape, valid, code: &code, groups, payload: &number, key_starts });
            let flag = clustered.wire(valid);
            let number = word::mask(c, flag, &clustered.wires(&number));
            let totals = [clustered.sums(c, &number), clustered.maxima(c, &number), clustered.count_keys(c, flag)];
            let (firsts, told) = (clustered.first_of_each_key(c, direction, flag), clustered.broadcast(c, &totals[1]));
            let told = word::mask(c, flag, &told).into_iter().map(|bit| clustered.back(c, bit)).collect();
            let mut outputs = Vec::from(totals.map(|total| (Shape::single(groups), total)));
            outputs.extend([(shape, vec![clustered.back(c, firsts)]), (shape, told)]);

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
