//! Folds over window frames, and moves by a number of valid rows.

use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{Bound, Frame, FrameUnit};

use super::{Op, Partitions};

/// Each step over rows with gaps between them is a scan. This many cost as much as closing the gaps.
const MAX_STEPS: u64 = 12;

impl Partitions {
    /// Whether [`Partitions::moved`] can go so many rows.
    pub(super) fn can_step(&self, rows: i64) -> bool {
        self.is_dense || rows.unsigned_abs() <= MAX_STEPS
    }

    /// Whether [`Partitions::fold_frame`] can do this frame.
    pub(super) fn can_fold(&self, frame: Frame) -> bool {
        [frame.start, frame.end].iter().all(|&bound| match bound {
            Bound::Offset(offset) => offset == 0 || (frame.unit == FrameUnit::Rows && self.can_step(offset)),
            Bound::Unbounded => true,
        })
    }

    /// Whether the partition has a valid row `steps` back along `direction`, and then that row's `bits`.
    pub(super) fn moved(
        &self,
        c: &mut Circuit,
        direction: Direction,
        steps: u64,
        bits: &[Wire],
    ) -> Vec<Wire> {
        let mut moved = [&[self.valid], bits].concat();
        if !self.is_dense {
            for _ in 0..steps {
                // The first step finds out for itself whether it arrived; later ones carry the earlier
                // answer.
                let carried = [&[self.valid], &moved[..]].concat();
                let next = self.whole.so_far(c, direction, Op::nearest(direction), &carried).before;
                let arrived = if moved[0] == self.valid { next[0] } else { c.and(next[0], next[1]) };
                moved = [&[arrived], &next[2..]].concat();
            }
            return moved;
        }
        let shape = self.whole.shape;
        let by = |steps: u64| direction.step() * steps.min(shape.rows() as u64) as isize;
        // Whether no partition begins in the last `covered` steps, by doubling.
        let (mut is_unbroken, mut covered) =
            (if steps == 0 { Wire::ONE } else { !self.whole.entry(c, direction) }, 1);
        while covered < steps {
            let more = covered.min(steps - covered);
            let further = c.shift_rows(shape, is_unbroken, by(more));
            (is_unbroken, covered) = (c.and(is_unbroken, further), covered + more);
        }
        moved.iter_mut().for_each(|wire| *wire = c.shift_rows(shape, *wire, by(steps)));
        moved[0] = c.and(moved[0], is_unbroken);
        moved
    }

    /// The fold of each row's frame.
    pub(super) fn fold_frame(&self, c: &mut Circuit, frame: Frame, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let (onward, back) = (self.direction, self.direction.opposite());
        match (frame.unit, frame.start, frame.end) {
            (_, Bound::Unbounded, Bound::Unbounded) => self.whole.whole(c, op, bits),
            (FrameUnit::Range, Bound::Offset(_), Bound::Offset(_)) => self.peers.whole(c, op, bits),
            (FrameUnit::Range, Bound::Unbounded, _) => self.through_peers(c, onward, op, bits),
            (FrameUnit::Range, _, Bound::Unbounded) => self.through_peers(c, back, op, bits),
            (FrameUnit::Rows, Bound::Unbounded, Bound::Offset(end)) => self.up_to(c, onward, end, op, bits),
            (FrameUnit::Rows, Bound::Offset(start), Bound::Unbounded) => {
                self.up_to(c, back, -start, op, bits)
            }
            (FrameUnit::Rows, Bound::Offset(start), Bound::Offset(end)) => {
                let earlier = self.run(c, onward, (-end).max(0)..=-start, op, bits);
                let later = self.run(c, back, start.max(1)..=end, op, bits);
                op.combine_along(c, onward, &earlier, &later)
            }
        }
    }

    /// All rows that a scan has met once it has left the row's peers.
    fn through_peers(&self, c: &mut Circuit, direction: Direction, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let met = self.whole.so_far(c, direction, op, bits).through;
        let to_come = self.peers.so_far(c, direction.opposite(), op, bits).before;
        op.combine_along(c, direction, &met, &to_come)
    }

    /// All rows that a scan has met `offset` rows after this one.
    fn up_to(&self, c: &mut Circuit, direction: Direction, offset: i64, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let met = self.whole.so_far(c, direction, op, bits);
        match offset {
            0 => met.through,
            1.. => {
                let to_come = self.run(c, direction.opposite(), 1..=offset, op, bits);
                op.combine_along(c, direction, &met.through, &to_come)
            }
            _ => self.taken_from(c, direction, offset.unsigned_abs() - 1, op, &met.before),
        }
    }

    /// The rows that lie a number of `steps` back along `direction`.
    fn run(
        &self,
        c: &mut Circuit,
        direction: Direction,
        steps: std::ops::RangeInclusive<i64>,
        op: Op,
        bits: &[Wire],
    ) -> Vec<Wire> {
        if steps.is_empty() {
            return word::resize(&[], bits.len());
        }
        let len = steps.start().abs_diff(*steps.end()).min(self.whole.shape.rows() as u64) + 1;
        let (mut run, mut run_len) = (bits.to_vec(), 1);
        for place in (0..len.ilog2()).rev() {
            let further = self.taken_from(c, direction, run_len, op, &run);
            (run, run_len) = (op.combine_along(c, direction, &further, &run), 2 * run_len);
            if len >> place & 1 == 1 {
                let further = self.taken_from(c, direction, 1, op, &run);
                (run, run_len) = (op.combine_along(c, direction, &further, bits), run_len + 1);
            }
        }
        self.taken_from(c, direction, steps.start().unsigned_abs(), op, &run)
    }

    /// The `bits` of the row `steps` back, or what takes no part if there is none.
    fn taken_from(
        &self,
        c: &mut Circuit,
        direction: Direction,
        steps: u64,
        op: Op,
        bits: &[Wire],
    ) -> Vec<Wire> {
        if steps == 0 {
            return bits.to_vec();
        }
        let moved = self.moved(c, direction, steps, bits);
        op.mask(c, moved[0], &moved[1..])
    }
}
