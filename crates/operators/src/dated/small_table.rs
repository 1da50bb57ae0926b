//! Folds between a timeline and a small table of it, whose rows each have a value that is compared with the others'
//! dates: the deaths before a visit, or the visits before a supply runs out.
//!
//! The timeline is in order already, so only the first row of each block of it is sorted, together with the small
//! table. It takes its block's dates along, and each row of the table finds its place among those. The first rows stay
//! in their order, so what they take along and bring back travels as differences, which a running XOR adds up for free.

use trefoil_circuits::add::{add, subtract};
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::less;
use trefoil_circuits::expand::running_xor;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::sort::{Origins, Rows, sort_stably, unsort};
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Route, Shape, Wire};

use super::Timeline;
use crate::Number;
use crate::segments::{Lanes, Op, Segments};

/// Longer blocks leave fewer rows to sort, but wider ones.
const BLOCK_ROWS: usize = 8;

/// One table's rows, in its projection and in the whole timeline.
pub struct SmallTable {
    /// The rows of each key in the projection.
    pub keys: Segments,
    /// Set in the table's rows there, and in the timeline.
    pub is_row: Wire,
    pub is_row_of_timeline: Wire,
}

/// A small table's rows and the timeline's blocks, to be sorted together. A row of the table comes before the timeline's
/// rows whose bound its value does not exceed.
///
/// Keys are *numbered* alike on both sides, by counting those that have a row in the table. Any other key has the
/// number of the one before, and lies beyond all values.
pub struct Interleaved {
    keys: Segments,
    lanes: Lanes,
    /// The shapes of the projection, and of its rows followed by one for each block.
    small: Shape,
    both: Shape,
    /// What they are sorted by: the value or the bound, in so many bits, and then the key's number.
    key: Vec<Wire>,
    value_bits: usize,
    /// The low bits of the number just before a block.
    number_before: Vec<Wire>,
    /// For each row of a block: its bound, whether it is beyond all values, and by how much its number is greater.
    rows: Vec<Vec<Wire>>,
    /// In the timeline: whether the key has a row in the table, and whether its number is odd.
    has_rows: Wire,
    is_odd: Wire,
}

/// The rows of both, in order.
struct Sorted {
    /// Whether a row's number is odd.
    is_odd: Wire,
    /// What a row of the table has brought along, and what the block before it has.
    of_table: Vec<Wire>,
    of_block: Vec<Wire>,
    /// In a row of the table, for each row of that block, whether it lies beyond.
    are_beyond: Vec<Wire>,
    origins: Origins,
}

impl Timeline {
    /// Interleaves the table's rows, by their `value`, with the timeline's. The `bound` of those must be right in all
    /// rows that have a date, and never fall along a key.
    pub fn interleaved(
        &self,
        c: &mut Circuit,
        table: &SmallTable,
        value: &Number,
        bound: &Number,
    ) -> Interleaved {
        let unified = Number::unify(c, &[value.clone(), bound.clone()]);
        let (value, bound) = (&unified[0].bits, &unified[1].bits);
        let (small, width) = (table.keys.shape, bits_for(table.keys.shape.rows() as u128));
        let begins = first_rows(c, table.keys, table.is_row);
        let of_table = [value.clone(), prefix_sum(c, small, &[begins], width).through].concat();

        let lanes = Lanes::new(c, self.keys, Direction::Forward, BLOCK_ROWS, |len| BLOCK_ROWS / len);
        let has_rows = self.keys.whole(c, Op::Max, &[table.is_row_of_timeline])[0];
        let begins = first_rows(c, self.keys, has_rows);
        let (before, rises) = numbers_in_blocks(c, &lanes, begins, width);
        let numbers = add(c, &before, &rises[0], width);
        let is_beyond = c.or(!has_rows, self.no_date);
        let bounds = lanes.of_word(c, &[&bound[..], &[is_beyond]].concat());
        let first_bound: Vec<Wire> =
            bounds[0][..bound.len()].iter().map(|&bit| c.or(bounds[0][bound.len()], bit)).collect();
        // The very first block comes before all of the table, so that each row of that has a block before it.
        let is_later = !c.rows_below(lanes.shape, 1);
        let of_blocks = word::mask(c, is_later, &[first_bound, numbers].concat());

        let len = self.keys.shape.len;
        let mut interleaved = Interleaved {
            keys: self.keys,
            both: Shape::new((small.rows() + lanes.shape.rows()).div_ceil(len), len),
            key: Vec::new(),
            value_bits: value.len(),
            number_before: word::resize(&before, bits_for(lanes.count() as u128 + 1)),
            rows: bounds.into_iter().zip(rises).map(|(bound, rise)| [bound, rise].concat()).collect(),
            is_odd: running_xor(c, self.keys.shape, begins),
            lanes,
            small,
            has_rows,
        };
        interleaved.key = interleaved.appended(c, &of_table, &of_blocks);
        interleaved
    }
}

impl Interleaved {
    /// In each row of the timeline, the fold of the `bits` of the table's rows that a scan meets before it.
    pub fn fold_table(&self, c: &mut Circuit, direction: Direction, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let sorted = self.sort(c, bits, &[]);
        let keys = Segments::of_equal(c, self.both, &[sorted.is_odd]);
        let mut state = [vec![sorted.is_odd], keys.through(c, direction, op, &sorted.of_table)].concat();
        if direction == Direction::Backward {
            state = shifted(c, self.both, &state, -1);
        }
        // A row of the timeline has the state of its block's first row, with the changes by those that it lies beyond.
        let (changes, mut returning) = (differences(c, self.both, &state), state.clone());
        for &is_beyond in &sorted.are_beyond {
            let changes = word::mask(c, is_beyond, &changes);
            returning.extend(changes.into_iter().map(|change| xor_to_end(c, self.both, change)));
        }
        let returned = unsort(c, self.both, &sorted.origins, &returning);
        let state = self.in_rows(c, &returned, state.len());
        let is_other = c.xor(state[0], self.is_odd);
        let is_own = c.and(self.has_rows, !is_other);
        op.mask(c, is_own, &state[1..])
    }

    /// In each row of the table's projection, the fold of the `bits` of the timeline's rows that a scan meets before it.
    pub fn fold_timeline(&self, c: &mut Circuit, direction: Direction, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let (shape, bits) = (self.keys.shape, op.mask(c, self.has_rows, bits));
        // The state just before each row, and just after it.
        let state = [vec![self.is_odd], self.keys.through(c, direction, op, &bits)].concat();
        let (before, after) = direction.ordered(shifted(c, shape, &state, direction.step()), state);
        let changes = word::xor(c, &before, &after);
        let of_blocks = [self.lanes.of_word(c, &before).remove(0), self.lanes.of_word(c, &changes).concat()];

        let sorted = self.sort(c, &[], &of_blocks.concat());
        let (first, changes) = sorted.of_block.split_at(before.len());
        let in_place = |bit: usize| {
            let changes = changes[bit..].iter().step_by(first.len());
            let passed: Vec<_> =
                changes.zip(&sorted.are_beyond).map(|(&change, &is_beyond)| (!is_beyond, change)).collect();
            let change = c.dot(&passed);
            c.xor(first[bit], change)
        };
        let state: Vec<Wire> = (0..first.len()).map(in_place).collect();
        let is_own = !c.xor(state[0], sorted.is_odd);
        let folded = op.mask(c, is_own, &state[1..]);
        let returned = unsort(c, self.both, &sorted.origins, &folded);
        returned.into_iter().map(|wire| c.rechunk(self.both, wire, self.small)).collect()
    }

    /// Sorts, and takes some wires of the table's rows and of the blocks along.
    fn sort(&self, c: &mut Circuit, of_table: &[Wire], of_blocks: &[Wire]) -> Sorted {
        let of_blocks = [&self.number_before[..], &self.rows.concat(), of_blocks].concat();
        let steps = [vec![Wire::ONE], differences(c, self.lanes.shape, &of_blocks)].concat();
        let payload = [self.appended(c, of_table, &[]), self.appended(c, &[], &steps)].concat();
        let (Rows { key, mut payload, .. }, origins) =
            sort_stably(c, &Rows { shape: self.both, key: self.key.clone(), payload });

        let steps = payload.split_off(of_table.len());
        let block: Vec<Wire> = steps[1..].iter().map(|&step| running_xor(c, self.both, step)).collect();
        let ((value, number), (number_before, mut rest)) =
            (key.split_at(self.value_bits), block.split_at(self.number_before.len()));
        let own = [value, &[Wire::ZERO], &subtract(c, number, number_before, number_before.len())].concat();
        let is_beyond = |row: &Vec<Wire>| {
            let is_earlier = less(c, rest.split_off(..row.len()).expect("each row was moved"), &own);
            c.and(!steps[0], !is_earlier)
        };
        let are_beyond = self.rows.iter().map(is_beyond).collect();
        Sorted {
            is_odd: word::bit(number, 0),
            of_table: payload,
            of_block: rest.to_vec(),
            are_beyond,
            origins,
        }
    }

    /// The states of so many `bits` in all rows, from what has returned to each block: the state at its start, and for
    /// each of its rows the changes from there to the end of the table.
    fn in_rows(&self, c: &mut Circuit, returned: &[Wire], bits: usize) -> Vec<Wire> {
        let shape = self.lanes.shape;
        let places = self.small.rows()..self.small.rows() + shape.rows();
        let route = Route::packed(vec![self.both], Route::rows_of(0, self.both, places), shape);
        let returned: Vec<Wire> = returned.iter().map(|&wire| c.route(&route, &[wire])).collect();
        let in_rows = |bit: usize| {
            let lane = |&to_end: &Wire| {
                let from_next_block = c.shift_rows(shape, to_end, -1);
                c.xor_all(&[returned[bit], to_end, from_next_block])
            };
            let lanes = returned[bit..].iter().step_by(bits).skip(1).map(lane).collect();
            self.lanes.gather(c, lanes)
        };
        (0..bits).map(in_rows).collect()
    }

    /// A number in the projection's rows, and another in the blocks' after them.
    fn appended(&self, c: &mut Circuit, of_table: &[Wire], of_blocks: &[Wire]) -> Vec<Wire> {
        let route = Route::append(&[self.small, self.lanes.shape], self.both);
        word::pairs(of_table, of_blocks).into_iter().map(|(a, b)| c.route(&route, &[a, b])).collect()
    }
}

/// The first row of each segment, if it has `flag`.
fn first_rows(c: &mut Circuit, segments: Segments, flag: Wire) -> Wire {
    let is_first_of_all = c.rows_below(segments.shape, 1);
    let is_first = c.or(segments.first, is_first_of_all);
    c.and(is_first, flag)
}

/// The number of rows with `flag` before each block, and for each lane how many more there are up to it.
fn numbers_in_blocks(
    c: &mut Circuit,
    lanes: &Lanes,
    flag: Wire,
    width: usize,
) -> (Vec<Wire>, Vec<Vec<Wire>>) {
    let (mut rise, mut rises) = (Vec::new(), Vec::new());
    for (count, flag) in (1..).zip(lanes.of(c, flag)) {
        rise = add(c, &rise, &[flag], bits_for(count));
        rises.push(rise.clone());
    }
    (prefix_sum(c, lanes.shape, &rise, width).before, rises)
}

/// Each row's bits XOR those of the row before.
fn differences(c: &mut Circuit, shape: Shape, wires: &[Wire]) -> Vec<Wire> {
    let previous = shifted(c, shape, wires, 1);
    word::xor(c, wires, &previous)
}

fn shifted(c: &mut Circuit, shape: Shape, wires: &[Wire], by: isize) -> Vec<Wire> {
    wires.iter().map(|&wire| c.shift_rows(shape, wire, by)).collect()
}

/// The XOR of each row and all after it.
fn xor_to_end(c: &mut Circuit, shape: Shape, wire: Wire) -> Wire {
    let reversed = c.reverse_rows(shape, wire);
    let so_far = running_xor(c, shape, reversed);
    c.reverse_rows(shape, so_far)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use trefoil_gates::plain::Bench;

    use super::*;

    struct Row {
        key: u32,
        date: u128,
        /// The value and the term, if the row is one of the small table's.
        source: Option<(u128, u128)>,
    }

    fn random_rows(rng: &mut StdRng, count: usize, mean_len: u32) -> Vec<Row> {
        let (mut key, mut date) = (0, 0);
        let row = |_| {
            if rng.random_range(0..mean_len) == 0 {
                (key, date) = (key + 1, 0);
            }
            date = (date + rng.random_range(0..3)).min(15);
            let source = rng.random_bool(0.3).then(|| (rng.random_range(0..16), rng.random_range(0..4)));
            Row { key, date, source }
        };
        (0..count).map(row).collect()
    }

    fn keys(bench: &mut Bench, shape: Shape, keys: &[u32]) -> Segments {
        let is_first = |at: usize| u128::from(at > 0 && keys.get(at) != keys.get(at - 1));
        Segments::new(shape, bench.number(shape, 1, &Vec::from_iter((0..shape.rows()).map(is_first)))[0])
    }

    #[test]
    fn each_side_folds_the_rows_of_the_other_before_it_or_after_it() {
        let mut rng = StdRng::seed_from_u64(0);
        for (len, mean_len) in [1, 4, 16].into_iter().flat_map(|len| [1, 3, 10, 200].map(|mean| (len, mean)))
        {
            let (shape, small) = (Shape::new(96 / len, len), Shape::new(4, 16));
            let rows = random_rows(&mut rng, shape.rows(), mean_len);
            for direction in [Direction::Forward, Direction::Backward] {
                let mut bench = Bench::default();
                let sources: Vec<&Row> = rows.iter().filter(|row| row.source.is_some()).collect();
                let packed = |row: &&Row| row.source.map_or(0, |(value, term)| 1 | value << 1 | term << 5);
                let mut of_sources: Vec<u128> = sources.iter().map(packed).collect();
                of_sources.resize(small.rows(), 0);
                let of_sources = bench.number(small, 7, &of_sources);
                let of_rows = rows.iter().map(|row| u128::from(row.source.is_some()) | row.date << 1);
                let of_rows = bench.number(shape, 5, &Vec::from_iter(of_rows));
                let table = SmallTable {
                    keys: keys(&mut bench, small, &Vec::from_iter(sources.iter().map(|row| row.key))),
                    is_row: of_sources[0],
                    is_row_of_timeline: of_rows[0],
                };
                let keys = keys(&mut bench, shape, &Vec::from_iter(rows.iter().map(|row| row.key)));
                let timeline = Timeline {
                    keys,
                    days: keys,
                    date: of_rows[1..].to_vec(),
                    no_date: Wire::ZERO,
                    tables: Vec::new(),
                    undated: 0,
                    derived_columns: Vec::new(),
                };

                let [value, date] = [&of_sources[1..5], &of_rows[1..]].map(Number::unsigned);
                let c = &mut bench.circuit;
                let both = timeline.interleaved(c, &table, &value, &date);
                let sums = both.fold_table(c, direction, Op::Sum, &word::resize(&of_sources[5..], 8));
                let counts = both.fold_timeline(c, direction.opposite(), Op::Sum, &word::constant(1, 8));
                let found = bench.run(&[(shape, sums), (small, counts)]);

                let term = |source: &Row, row: &Row| {
                    let (value, term) = source.source.filter(|_| source.key == row.key)?;
                    ((value <= row.date) == (direction == Direction::Forward)).then_some(term)
                };
                let sums = rows.iter().map(|row| sources.iter().filter_map(|source| term(source, row)).sum());
                assert_eq!(found[0], sums.collect::<Vec<u128>>(), "{len}, {mean_len}");
                let counts = sources
                    .iter()
                    .map(|source| rows.iter().filter_map(|row| term(source, row)).count() as u128);
                assert_eq!(found[1][..sources.len()], Vec::from_iter(counts), "{len}, {mean_len}");
            }
        }
    }
}
