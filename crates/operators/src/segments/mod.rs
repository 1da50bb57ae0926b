//! Folds over groups whose rows lie together, where nobody knows where a group begins.
//!
//! A secret bit marks each segment's first row. Rows that do not count may lie anywhere.

mod by_kind;
mod by_range;
mod decoded;
mod fold;
mod frames;
mod head_sums;
mod heads;
mod kinds;
mod lanes;
mod pair_totals;
mod pairs;
mod regroup;
mod stored_order;
mod ties;
mod tournament;
mod values;
mod windows;

use trefoil_circuits::compare::less_than_constant;
use trefoil_circuits::scan::{self, Direction, Scanned};
use trefoil_circuits::segment_count::count_segments;
use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Shape, Wire};

pub use by_kind::Kinds;
pub use by_range::KindRanges;
pub(crate) use decoded::Decoded;
pub use fold::Op;
pub use head_sums::HeadSum;
pub use heads::Heads;
pub(crate) use lanes::Lanes;
pub use pair_totals::{Factor, PairTotals, PairedRows, Pairs};
pub use pairs::Listed;
pub use regroup::{Boundaries, Gathered, Regrouped};
pub use values::{Reach, aggregate, one_row, total_to};
pub use windows::Partitions;

/// Up to this width, the greatest number is found by an OR for each value, in a third of the rounds.
const MAX_UNARY_BITS: usize = 3;

/// For each bit of a sum over a whole segment.
const GATES_SAVED_BY_SPREADING: usize = 2;
const ROUNDS_TO_SPREAD: u64 = 50;

/// A table's rows, cut into runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segments {
    pub shape: Shape,
    /// Set in the first row of each segment. Row 0 may leave it clear.
    pub first: Wire,
    /// Set in the last row of each, if that is known without looking at the next.
    pub last: Option<Wire>,
}

impl Segments {
    /// The segments that begin where `first` is set.
    pub fn new(shape: Shape, first: Wire) -> Segments {
        Segments { shape, first, last: None }
    }

    /// Segments of rows in which `key` is the same.
    pub fn of_equal(c: &mut Circuit, shape: Shape, key: &[Wire]) -> Segments {
        Segments::new(shape, Wire::ZERO).split_by(c, key)
    }

    /// These segments, cut again wherever `key` changes.
    pub fn split_by(self, c: &mut Circuit, key: &[Wire]) -> Segments {
        let is_same = |&wire: &Wire| {
            let previous =
                if wire.as_constant().is_some() { wire } else { c.shift_rows(self.shape, wire, 1) };
            !c.xor(wire, previous)
        };
        let stays: Vec<Wire> = key.iter().map(is_same).chain([!self.first]).collect();
        Segments::new(self.shape, !word::all(c, &stays))
    }

    /// The row of each segment at which a scan enters it.
    pub fn entry(self, c: &mut Circuit, direction: Direction) -> Wire {
        match direction {
            Direction::Forward => self.first,
            Direction::Backward => self.last.unwrap_or_else(|| !c.shift_rows(self.shape, !self.first, -1)),
        }
    }

    /// The fold of the rows of the segment that a scan has met so far.
    pub fn so_far(self, c: &mut Circuit, direction: Direction, op: Op, bits: &[Wire]) -> Scanned {
        if bits.iter().all(|&wire| wire == Wire::ZERO) {
            return Scanned { before: bits.to_vec(), through: bits.to_vec() };
        }
        if op == Op::nearest(direction) || (op == Op::Max && bits.len() == 1) {
            let any = self.any_so_far(c, direction, bits[0]);
            let nearest = scan::latest(c, self.shape, direction, bits[0], &bits[1..]);
            return Scanned {
                before: [any.before, nearest.before].concat(),
                through: [any.through, nearest.through].concat(),
            };
        }
        if op == Op::Max && bits.len() <= MAX_UNARY_BITS {
            return self.greatest_in_unary(c, direction, bits);
        }
        let entry = self.entry(c, direction);
        let scanned = scan::scan(c, self.shape, direction, &[&[entry], bits].concat(), &|c, met, next| {
            [vec![c.or(met[0], next[0])], op.extend(c, direction, !next[0], &met[1..], &next[1..])].concat()
        });
        Scanned { before: op.mask(c, !entry, &scanned.before[1..]), through: scanned.through[1..].to_vec() }
    }

    /// [`Scanned::before`] alone, which can be cheaper.
    pub fn before(self, c: &mut Circuit, direction: Direction, op: Op, bits: &[Wire]) -> Vec<Wire> {
        match (op, bits, self.last) {
            (Op::Max, &[flag], Some(last)) if direction == Direction::Forward => {
                vec![any_before(c, self.shape, direction, last, flag)]
            }
            _ => self.so_far(c, direction, op, bits).before,
        }
    }

    /// [`Scanned::through`] alone, which can be cheaper.
    pub fn through(self, c: &mut Circuit, direction: Direction, op: Op, bits: &[Wire]) -> Vec<Wire> {
        match (op, bits, self.last) {
            (Op::Max, &[flag], Some(last)) if direction == Direction::Backward => {
                scan::any_so_far(c, self.shape, direction, last, flag).through
            }
            _ => self.so_far(c, direction, op, bits).through,
        }
    }

    /// Whether a scan has met `flag` in the segment so far.
    fn any_so_far(self, c: &mut Circuit, direction: Direction, flag: Wire) -> Scanned {
        if direction == Direction::Forward {
            return scan::any_so_far(c, self.shape, direction, self.first, flag);
        }
        let before = any_before(c, self.shape, direction, self.first, flag);
        Scanned { before: vec![before], through: vec![c.or(before, flag)] }
    }

    fn greatest_in_unary(self, c: &mut Circuit, direction: Direction, bits: &[Wire]) -> Scanned {
        let mut greatest = [word::resize(&[], bits.len()), word::resize(&[], bits.len())];
        for step in 1..1 << bits.len() {
            let is_reached = !less_than_constant(c, bits, step);
            let Scanned { before, through } = self.any_so_far(c, direction, is_reached);
            for (greatest, is_reached) in greatest.iter_mut().zip([before, through]) {
                let change = word::mask(c, is_reached[0], &word::constant(step ^ (step - 1), bits.len()));
                *greatest = word::xor(c, greatest, &change);
            }
        }
        let [before, through] = greatest;
        Scanned { before, through }
    }

    /// The fold of the whole segment, in each of its rows.
    pub fn whole(self, c: &mut Circuit, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let so_far = self.through(c, Direction::Forward, op, bits);
        // To spread the last row's fold takes fewer gates than a second fold does, but has to wait for the first.
        // Where shuffles are forced it is too, so that small tests meet it.
        let saved = (GATES_SAVED_BY_SPREADING * bits.len() * self.shape.rows()) as u64;
        if op == Op::Sum && (saved > c.costs.weigh(0, ROUNDS_TO_SPREAD) || c.shuffles == Shuffles::Always) {
            return self.spread(c, Direction::Backward, &so_far);
        }
        let to_come = self.so_far(c, Direction::Backward, op, bits).before;
        op.combine(c, &so_far, &to_come)
    }

    /// In each row, the `bits` of the row at which a scan enters its segment.
    pub fn spread(self, c: &mut Circuit, direction: Direction, bits: &[Wire]) -> Vec<Wire> {
        let entry = self.entry(c, direction);
        let is_first_row = c.rows_below(self.shape, 1);
        let entry = if direction == Direction::Forward { c.or(entry, is_first_row) } else { entry };
        scan::latest(c, self.shape, direction, entry, bits).through
    }

    /// In one row, the number of segments that have `flag` in any row.
    pub fn count_with(self, c: &mut Circuit, flag: Wire) -> Vec<Wire> {
        let last = self.entry(c, Direction::Backward);
        count_segments(c, self.shape, last, flag)
    }

    /// Set in the first row of each segment, as a scan meets them, that has `flag`.
    pub fn first_with(self, c: &mut Circuit, direction: Direction, flag: Wire) -> Wire {
        let met = self.before(c, direction, Op::Max, &[flag])[0];
        c.and(flag, !met)
    }
}

/// Whether a scan met `flag` in an earlier row of the segment, given the row by which it leaves each.
/// That row keeps its flag to itself, so the next need not mask what arrives.
fn any_before(c: &mut Circuit, shape: Shape, direction: Direction, exit: Wire, flag: Wire) -> Wire {
    let stop = c.or(exit, flag);
    let passed = c.xor(stop, exit);
    scan::latest(c, shape, direction, stop, &[passed]).before[0]
}
