//! Folds between a timeline and a small table of it, whose rows each have a value that is compared with the others'
//! dates: the deaths before a visit, or the visits before a supply runs out.
//!
//! The timeline is in order already, so only the first row of each block of it is sorted, together with the small
//! table. It takes its block's dates along, and each row of the table finds its place among those. The first rows stay
//! in their order, so what they take along and bring back travels as differences, which a running XOR adds up for free.
//!
//! If the rows must also share a value, such as the hospital, both sides are first put in the order of that value.

use trefoil_circuits::add::{add, add_rippled, subtract};
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::{equal, less};
use trefoil_circuits::expand::running_xor;
use trefoil_circuits::scan::{Direction, scan};
use trefoil_circuits::sort::{Origins, Rows, sort_stably, unsort};
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Route, Shape, Wire};

use super::Timeline;
use crate::Number;
use crate::segments::{Lanes, Op, Regrouped, Segments};

/// Longer blocks leave fewer rows to sort, but wider ones. A whole fold goes back to each row of a block, while only a
/// term comes from it.
const ROWS_THAT_RECEIVE: usize = 8;
const ROWS_THAT_GIVE: usize = 16;

/// One table's rows, in its projection and in the whole timeline.
pub struct SmallTable {
    /// The rows of each key in the projection.
    pub keys: Segments,
    /// Set in the table's rows there, and in the timeline.
    pub is_row: Wire,
    pub is_row_of_timeline: Wire,
    /// Equally many bits that rows must share beside the key, in the projection and in the timeline. Each row of the table has
    /// the same in both.
    pub class: Vec<Wire>,
    pub class_of_timeline: Vec<Wire>,
}

/// A comparison of each row of a small table with the timeline's rows of its key and class. A row of the table comes before
/// those whose `bound` its `value` does not exceed.
///
/// The `bound` must be right in all rows that have a date, and never fall along a key.
pub struct Comparison<'t> {
    pub timeline: &'t Timeline,
    pub table: SmallTable,
    pub value: Number,
    pub bound: Number,
}

impl Comparison<'_> {
    /// In each row of the timeline, the fold of the `bits` of the table's rows that a scan meets before it.
    pub fn fold_table(&self, c: &mut Circuit, direction: Direction, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let (both, [short, long]) = self.interleaved(c, ROWS_THAT_RECEIVE, [bits, &[]]);
        let folded = both.fold_table(c, direction, op, &short.wires(bits));
        long.back(c, &folded)
    }

    /// In each row of the table's projection, the fold of the `bits` of the timeline's rows that a scan meets before it.
    pub fn fold_timeline(&self, c: &mut Circuit, direction: Direction, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let (both, [short, long]) = self.interleaved(c, ROWS_THAT_GIVE, [&[], bits]);
        let folded = both.fold_timeline(c, direction, op, &long.wires(bits));
        short.back(c, &folded)
    }

    /// Also gives the projection and the timeline in the order of their classes, each with its `payload`.
    fn interleaved(&self, c: &mut Circuit, block: usize, payload: [&[Wire]; 2]) -> (Interleaved, [Side; 2]) {
        let Comparison { timeline, table, value, bound } = self;
        let unified = Number::unify(c, &[value.clone(), bound.clone()]);
        let (value, bound) = (&unified[0].bits, &unified[1].bits);
        let short = Side::new(c, table.keys, &table.class, &[payload[0], value, &[table.is_row]].concat());
        let flags = [table.is_row_of_timeline, timeline.no_date];
        let long =
            Side::new(c, timeline.keys, &table.class_of_timeline, &[payload[1], bound, &flags].concat());
        let small = (short.keys, short.wires(&[table.is_row])[0], &short.wires(value)[..]);
        let flags = long.wires(&flags);
        (
            Interleaved::new(c, block, small, (long.keys, [flags[0], flags[1]], &long.wires(bound))),
            [short, long],
        )
    }
}

/// The rows of one side, in the ascending order of their classes.
struct Side {
    /// The rows of each class and key.
    keys: Segments,
    moved: Option<Regrouped>,
}

impl Side {
    fn new(c: &mut Circuit, keys: Segments, class: &[Wire], payload: &[Wire]) -> Side {
        if class.iter().all(|bit| bit.as_constant().is_some()) {
            return Side { keys, moved: None };
        }
        let boundaries = keys.boundaries(c, class);
        let moved = Regrouped::ascending(c, keys.shape, class, &[payload, boundaries.wires()].concat());
        Side { keys: moved.segments(c, &boundaries, class), moved: Some(moved) }
    }

    /// Some wires of the payload, in that order.
    fn wires(&self, wires: &[Wire]) -> Vec<Wire> {
        wires.iter().map(|&wire| self.moved.as_ref().map_or(wire, |moved| moved.wire(wire))).collect()
    }

    fn back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        self.moved.as_ref().map_or_else(|| wires.to_vec(), |moved| moved.wires_back(c, wires))
    }
}

/// A small table's rows and the timeline's blocks, to be sorted together.
///
/// Keys are *numbered* alike on both sides, by counting those that have a row in the table. Any other key has the
/// number of the one before, and lies beyond all values.
struct Interleaved {
    /// The timeline's rows of each number.
    numbered: Segments,
    lanes: Lanes,
    /// The shapes of the projection, and of its rows followed by one for each block.
    small: Shape,
    both: Shape,
    /// What they are sorted by: the value or the bound, in so many bits, and then the key's number.
    key: Vec<Wire>,
    value_bits: usize,
    /// The low bits of the number just before a block.
    number_before: Vec<Wire>,
    /// For each row of a block: its bound, whether it is beyond all values, and whether a number begins with it.
    rows: Vec<Vec<Wire>>,
    /// In the timeline: whether the key has a row in the table.
    has_rows: Wire,
}

/// The rows of both, in order. The block of a row of the table is the last one before it.
struct Sorted {
    /// Whether a row's number is odd.
    is_odd: Wire,
    /// What a row of the table has brought along, and what its block has.
    of_table: Vec<Wire>,
    of_block: Vec<Wire>,
    /// By how much a row of the table, and each row of its block, has a greater number than the row before that block.
    rise: Vec<Wire>,
    rises: Vec<Vec<Wire>>,
    /// In a row of the table, for each row of its block, whether it lies beyond.
    are_beyond: Vec<Wire>,
    origins: Origins,
}

impl Interleaved {
    /// Each side has its keys, the flag of the table's rows, and its numbers. The timeline also says which rows have no date.
    fn new(
        c: &mut Circuit,
        block: usize,
        (small_keys, is_row, value): (Segments, Wire, &[Wire]),
        (keys, [is_row_of_timeline, no_date], bound): (Segments, [Wire; 2], &[Wire]),
    ) -> Interleaved {
        let (small, width) = (small_keys.shape, bits_for(small_keys.shape.rows() as u128));
        let begins = first_rows(c, small_keys, is_row);
        let of_table = [value, &prefix_sum(c, small, &[begins], width).through].concat();

        let lanes = Lanes::new(c, keys, Direction::Forward, block, |len| block / len);
        let has_rows = keys.whole(c, Op::Max, &[is_row_of_timeline])[0];
        let (begins, is_beyond) = (first_rows(c, keys, has_rows), c.or(!has_rows, no_date));
        let rows = lanes.of_word(c, &[bound, &[is_beyond, begins]].concat());
        let flags = lanes.of(c, begins);
        let in_block = rises(c, &flags).pop().expect("a block has a row");
        let before = prefix_sum(c, lanes.shape, &in_block, width).before;
        let numbers = add(c, &before, &flags[..1], width);
        let first_bound =
            Vec::from_iter(rows[0][..bound.len()].iter().map(|&bit| c.or(rows[0][bound.len()], bit)));
        // The very first block comes before all of the table, so that each row of that has a block before it.
        let is_later = !c.rows_below(lanes.shape, 1);
        let of_blocks = word::mask(c, is_later, &[first_bound, numbers].concat());

        let len = keys.shape.len;
        let mut interleaved = Interleaved {
            numbered: Segments::new(keys.shape, begins),
            both: Shape::new((small.rows() + lanes.shape.rows()).div_ceil(len), len),
            key: Vec::new(),
            value_bits: value.len(),
            number_before: word::resize(&before, bits_for(lanes.count() as u128 + 1)),
            rows,
            lanes,
            small,
            has_rows,
        };
        interleaved.key = interleaved.appended(c, &of_table, &of_blocks);
        interleaved
    }

    /// See [`Comparison::fold_table`].
    fn fold_table(&self, c: &mut Circuit, direction: Direction, op: Op, bits: &[Wire]) -> Vec<Wire> {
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
        let is_odd = running_xor(c, self.numbered.shape, self.numbered.first);
        let is_other = c.xor(state[0], is_odd);
        let is_own = c.and(self.has_rows, !is_other);
        op.mask(c, is_own, &state[1..])
    }

    /// See [`Comparison::fold_timeline`]. A block takes along its rows' terms, and the fold that a scan brings to it.
    fn fold_timeline(&self, c: &mut Circuit, direction: Direction, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let term_bits = bits.iter().rposition(|&bit| bit != Wire::ZERO).map_or(1, |top| top + 1);
        let terms = op.mask(c, self.has_rows, &bits[..if op == Op::Sum { term_bits } else { bits.len() }]);
        let (term_bits, terms) = (terms.len(), self.lanes.of_word(c, &terms));
        let begins = self.lanes.of(c, self.numbered.first);
        let begins_next = c.shift_rows(self.lanes.shape, begins[0], -1);
        let arriving = self.arriving(c, (direction, op), &begins, &terms, bits.len());

        let sorted = self.sort(c, &[], &[&[begins_next], &arriving[..], &terms.concat()].concat());
        let (arriving, terms) = sorted.of_block[1..].split_at(bits.len());
        let counted = |((term, rise), &is_beyond): ((&[Wire], &Vec<Wire>), &Wire)| {
            let is_own = equal(c, &word::resize(rise, sorted.rise.len()), &sorted.rise);
            let is_met = c.and(is_own, is_beyond.inverted_if(direction == Direction::Forward));
            op.mask(c, is_met, term)
        };
        let terms = terms.chunks(term_bits).zip(&sorted.rises).zip(&sorted.are_beyond).map(counted).collect();
        let in_block = op.of_all(c, terms, bits.len());
        let rise_of_arriving = match direction {
            Direction::Forward => word::resize(&[], sorted.rise.len()),
            Direction::Backward => {
                add(c, &sorted.rises[sorted.rises.len() - 1], &sorted.of_block[..1], sorted.rise.len())
            }
        };
        let is_own = equal(c, &rise_of_arriving, &sorted.rise);
        let folded = op.extend(c, direction, is_own, arriving, &in_block);
        let returned = unsort(c, self.both, &sorted.origins, &folded);
        returned.into_iter().map(|wire| c.rechunk(self.both, wire, self.small)).collect()
    }

    /// For each block, the fold of the number that a scan has met last before it, in so many bits.
    fn arriving(
        &self,
        c: &mut Circuit,
        (direction, op): (Direction, Op),
        begins: &[Wire],
        terms: &[Vec<Wire>],
        width: usize,
    ) -> Vec<Wire> {
        // A scan leaves a block with the rows of its last number, or backward with those of its first.
        let (mut leaving, mut is_whole) = (terms.to_vec(), Wire::ONE);
        for step in 1..terms.len() {
            let cut = direction.ordered(terms.len() - step, step).0;
            let lane = direction.ordered(cut - 1, cut).0;
            is_whole = c.and(is_whole, !begins[cut]);
            leaving[lane] = op.mask(c, is_whole, &terms[lane]);
        }
        let begins_next = c.shift_rows(self.lanes.shape, begins[0], -1);
        let goes_on = c.and(is_whole, !direction.ordered(begins[0], begins_next).0);
        let element = [vec![!goes_on], op.of_all(c, leaving, width)].concat();
        let scanned = scan(c, self.lanes.shape, direction, &element, &|c, met, next| {
            [vec![c.or(met[0], next[0])], op.extend(c, direction, !next[0], &met[1..], &next[1..])].concat()
        });
        scanned.before[1..].to_vec()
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
        let rise = subtract(c, number, number_before, number_before.len());
        let rows =
            Vec::from_iter(self.rows.iter().map(|row| rest.split_off(..row.len()).expect("it was moved")));
        let rises = rises(c, &Vec::from_iter(rows.iter().map(|row| row[self.value_bits + 1])));
        let own = [value, &[Wire::ZERO], &rise].concat();
        let is_beyond = |(row, rise): (&&[Wire], &Vec<Wire>)| {
            let is_earlier = less(c, &[&row[..=self.value_bits], rise].concat(), &own);
            c.and(!steps[0], !is_earlier)
        };
        let are_beyond = rows.iter().zip(&rises).map(is_beyond).collect();
        let (is_odd, of_block) = (word::bit(number, 0), rest.to_vec());
        Sorted { is_odd, of_table: payload, of_block, rise, rises, are_beyond, origins }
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

/// For each lane, how many of the `flags` are set up to it.
fn rises(c: &mut Circuit, flags: &[Wire]) -> Vec<Vec<Wire>> {
    let mut rise = Vec::new();
    let next = |(count, &flag): (u128, &Wire)| {
        rise = add_rippled(c, &rise, &[flag], Wire::ZERO, bits_for(count));
        rise.clone()
    };
    (1..).zip(flags).map(next).collect()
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
        class: u128,
        /// The value and the term, if the row is one of the small table's.
        source: Option<(u128, u128)>,
    }

    fn random_rows(rng: &mut StdRng, count: usize, mean_len: u32, classes: u128) -> Vec<Row> {
        let (mut key, mut date) = (0, 0);
        let row = |_| {
            if rng.random_range(0..mean_len) == 0 {
                (key, date) = (key + 1, 0);
            }
            date = (date + rng.random_range(0..3)).min(15);
            let source = rng.random_bool(0.3).then(|| (rng.random_range(0..16), rng.random_range(0..4)));
            Row { key, date, class: rng.random_range(0..classes), source }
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
            let directions = [Direction::Forward, Direction::Backward];
            for (direction, bits) in directions.into_iter().flat_map(|it| [(it, 0), (it, 2)]) {
                let rows = random_rows(&mut rng, shape.rows(), mean_len, 1 << bits);
                let mut bench = Bench::default();
                let sources: Vec<&Row> = rows.iter().filter(|row| row.source.is_some()).collect();
                let packed = |row: &&Row| {
                    row.source.map_or(0, |(value, term)| 1 | value << 1 | term << 5 | row.class << 7)
                };
                let mut of_sources: Vec<u128> = sources.iter().map(packed).collect();
                of_sources.resize(small.rows(), 0);
                let of_sources = bench.number(small, 7 + bits, &of_sources);
                let of_rows =
                    rows.iter().map(|row| u128::from(row.source.is_some()) | row.date << 1 | row.class << 5);
                let of_rows = bench.number(shape, 5 + bits, &Vec::from_iter(of_rows));
                let table = SmallTable {
                    keys: keys(&mut bench, small, &Vec::from_iter(sources.iter().map(|row| row.key))),
                    is_row: of_sources[0],
                    is_row_of_timeline: of_rows[0],
                    class: of_sources[7..].to_vec(),
                    class_of_timeline: of_rows[5..].to_vec(),
                };
                let keys = keys(&mut bench, shape, &Vec::from_iter(rows.iter().map(|row| row.key)));
                let timeline = Timeline {
                    keys,
                    days: keys,
                    date: of_rows[1..5].to_vec(),
                    no_date: Wire::ZERO,
                    tables: Vec::new(),
                    undated: 0,
                    derived_columns: Vec::new(),
                };

                let [value, bound] = [&of_sources[1..5], &of_rows[1..5]].map(Number::unsigned);
                let c = &mut bench.circuit;
                let both = Comparison { timeline: &timeline, table, value, bound };
                let sums = both.fold_table(c, direction, Op::Sum, &word::resize(&of_sources[5..7], 8));
                let counts = both.fold_timeline(c, direction.opposite(), Op::Sum, &word::constant(1, 8));
                let found = bench.run(&[(shape, sums), (small, counts)]);

                let term = |source: &Row, row: &Row| {
                    let (value, term) =
                        source.source.filter(|_| (source.key, source.class) == (row.key, row.class))?;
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
