//! Folds up to a day other than the target's own or the next.
//!
//! The general way is to merge the timeline with a shifted copy, at some thousands of gates a row. A few days are
//! cheaper to step through.

use trefoil_circuits::add::add;
use trefoil_circuits::compact::{compact, prefix_sum};
use trefoil_circuits::merge::merge;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::sort::Rows;
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Shape, Wire};

use super::{Side, Timeline};
use crate::segments::{Op, Segments};

/// About the products a row that a merge takes, beside those for the bits that it moves.
const PRODUCTS_TO_MERGE: u128 = 4000;

/// Whether a fold of so many `bits`, from so many `days` back, costs less by [`Timeline::fold_by_steps`].
pub(super) fn is_near_enough_to_step(days: u128, bits: usize) -> bool {
    days <= 16 && bits as u128 * days * (days + 6) / 2 <= PRODUCTS_TO_MERGE
}

impl Timeline {
    /// The fold of all sources that lie at least `side.near` days back, where those are few.
    ///
    /// If the last day with any row is `g` days back, the sources `n` days back are those `n - g` days back from there.
    /// So each number of days follows from the lesser ones of the row before.
    pub(super) fn fold_by_steps(&self, c: &mut Circuit, side: Side, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let Side { direction, near, .. } = side;
        let gap = self.gap(c, direction, Wire::ONE, bits_for(near - 1));
        let (&is_far, gap) = gap.split_last().expect("a gap has its flag");
        let has_gap = word::one_hot(c, !is_far, gap, near as usize);
        let before_today = self.fold_from(c, Side { near: 1, sources_trail: false, ..side }, op, bits);
        // For one day, two days and so on: how the fold of the row before differs from this row's `before_today`.
        let (mut fold, mut changes) = (before_today.clone(), Vec::new());
        for _ in 1..near {
            let previous = |&wire: &Wire| match wire.as_constant() {
                Some(_) => wire,
                None => c.shift_rows(self.keys.shape, wire, direction.step()),
            };
            let previous: Vec<Wire> = fold.iter().map(previous).collect();
            changes.insert(0, word::xor(c, &previous, &before_today));
            let by_gap: Vec<_> =
                has_gap[1..].iter().copied().zip(changes.iter().map(Vec::as_slice)).collect();
            let change = word::select(c, &by_gap);
            let at_first_row = word::xor(c, &before_today, &change);
            fold = self.days.spread(c, direction, &at_first_row);
        }
        fold
    }

    /// The fold of the `bits` of all rows of the key that a scan meets at least `days` before each row.
    /// If that is negative, it takes in rows that come after.
    pub(super) fn fold_shifted(
        &self,
        c: &mut Circuit,
        direction: Direction,
        days: i128,
        op: Op,
        bits: &[Wire],
    ) -> Vec<Wire> {
        let shape = self.keys.shape;
        let bits = self.without_ties(c, op, bits);
        // The keys' ranks order the rows as the keys do, in fewer bits.
        let rank = prefix_sum(c, shape, &[self.keys.first], bits_for(shape.rows() as u128)).through;
        let width = self.date.len().max(bits_for(days.unsigned_abs())) + 1;
        // The source must come first in the scan when the two tie.
        let is_forward = direction == Direction::Forward;
        let mut copy = |is_source: bool, payload: Vec<Wire>| {
            let is_shifted = (is_source == is_forward) == (days > 0);
            let date = add(
                c,
                &self.date,
                &word::constant(if is_shifted { days.unsigned_abs() } else { 0 }, width),
                width,
            );
            let key =
                [&[Wire::constant(is_source != is_forward)], &date[..], &[self.no_date], &rank[..]].concat();
            Rows { shape, key, payload }
        };
        let (sources, targets) = (copy(true, bits.clone()), copy(false, word::resize(&[], bits.len())));

        let both = Shape::new(2 * shape.chunks, shape.len);
        let merged = merge(c, &[(&sources, shape.rows()), (&targets, shape.rows())], both);
        let keys = Segments::of_equal(c, both, &merged.key[merged.key.len() - rank.len()..]);
        let met = keys.so_far(c, direction, op, &merged.payload).through;
        // Targets that tie may have changed places, but they have the same result.
        compact(c, both, merged.key[0].inverted_if(!is_forward), &met, shape).wires
    }

    /// A merge may exchange the rows of one day. So if their order counts, one speaks for them all.
    fn without_ties(&self, c: &mut Circuit, op: Op, bits: &[Wire]) -> Vec<Wire> {
        if !matches!(op, Op::First | Op::Last) {
            return bits.to_vec();
        }
        let of_day = self.days.through(c, Direction::Backward, op, bits);
        op.mask(c, self.days.first, &of_day)
    }
}
