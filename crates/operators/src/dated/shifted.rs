//! Folds up to a day that is far from the target's own: merge the timeline with a shifted copy.
//!
//! This is the general way, and at some thousands of gates a row the most expensive.

use trefoil_circuits::add::add;
use trefoil_circuits::compact::{compact, prefix_sum};
use trefoil_circuits::merge::merge;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::sort::Rows;
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Shape, Wire};

use super::Timeline;
use crate::segments::{Op, Segments};

impl Timeline {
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
