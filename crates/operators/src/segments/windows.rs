//! Window functions, on rows that already lie in their order.

use trefoil_circuits::scan::Direction;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{Aggregate, AggregateFunction, Bound, Frame, FrameUnit, Scalar, Type, WindowFunction};

use super::values::{carried, count_to};
use super::{Kinds, Op, Segments, aggregate, one_row};
use crate::{Number, Partial, Value};

/// Rows in the order of a window.
#[derive(Clone, Copy, Debug)]
pub struct Partitions {
    /// The partitions.
    pub whole: Segments,
    /// The rows that tie in the order. They begin wherever a partition does.
    pub peers: Segments,
    /// Whether the order runs along the rows or against them.
    pub direction: Direction,
    /// The rows that count.
    pub valid: Wire,
    /// Whether no other row lies between two valid rows of a partition. Then far rows are cheap to reach.
    pub is_dense: bool,
    /// A public bound on the valid rows of a partition.
    pub max_rows: usize,
}

impl Partitions {
    /// The function's value in each valid row. `values` are those of [`WindowFunction::scalars`].
    /// A count or a rank that reaches `cap` may come out as any number from `cap` on.
    ///
    /// `None` for what scans cannot do: a percentile, DISTINCT, a RANGE with an offset, and more than a
    /// dozen rows' offset unless the rows are dense.
    pub fn function(
        &self,
        c: &mut Circuit,
        function: &WindowFunction,
        values: &[Value],
        cap: Option<u128>,
    ) -> Option<Value> {
        let Partitions { whole, peers, direction, valid, .. } = *self;
        let before = |c: &mut Circuit, op, bits: &[Wire]| Some(whole.before(c, direction, op, bits));
        let before_peers = |c: &mut Circuit, op, bits: &[Wire]| {
            before(c, op, bits).map(|met| peers.spread(c, direction, &met))
        };
        let (last, first) = (Op::nearest(direction), Op::nearest(direction.opposite()));
        match function {
            WindowFunction::Adjustment(_) => unreachable!("an adjustment is lowered by itself"),
            WindowFunction::Tile { .. } => unreachable!("tiles are found without a sort"),
            WindowFunction::RowNumber => self.place(c, valid, cap, &before),
            WindowFunction::Rank => self.place(c, valid, cap, &before_peers),
            WindowFunction::DenseRank if cap <= Some(2) && cap.is_some() => {
                self.place(c, valid, cap, &before_peers)
            }
            WindowFunction::DenseRank => {
                let last_peers = peers.first_with(c, direction.opposite(), valid);
                self.place(c, last_peers, cap, &before)
            }
            WindowFunction::Shift { offset, .. } => self.shift(c, *offset, &values[0], &values[1]),
            WindowFunction::FirstValue(_, frame) => one_row(c, &values[0], valid, first, &self.frame(*frame)),
            WindowFunction::LastValue(_, frame) => one_row(c, &values[0], valid, last, &self.frame(*frame)),
            WindowFunction::Aggregate(call, frame) => {
                self.aggregate(c, call, values, cap, &self.frame(*frame))
            }
        }
    }

    /// As [`Partitions::function`], where the rows of each of the `kinds` are a partition of their own. `None` unless the
    /// function is a row number, or an aggregate of all rows on one side or on both, and takes at most `max_bits` for all kinds.
    pub fn function_of_kind(
        &self,
        c: &mut Circuit,
        (kinds, max_bits): (Kinds<'_>, usize),
        function: &WindowFunction,
        values: &[Value],
        cap: Option<u128>,
    ) -> Option<Value> {
        let Partitions { whole, direction, valid, .. } = *self;
        let side = |c: &mut Circuit, direction, op, bits: &[Wire]| {
            (kinds.count * bits.len() <= max_bits)
                .then(|| whole.before_of_kind(c, direction, kinds, op, bits))
        };
        let reach = |Frame { unit, start, end }| {
            move |c: &mut Circuit, op: Op, bits: &[Wire]| {
                [(start, direction), (end, direction.opposite())].into_iter().try_fold(
                    bits.to_vec(),
                    |fold, (bound, way)| match bound {
                        Bound::Unbounded => {
                            side(c, way, op, bits).map(|met| op.combine_along(c, way, &met, &fold))
                        }
                        Bound::Offset(0) if unit == FrameUnit::Rows => Some(fold),
                        Bound::Offset(_) => None,
                    },
                )
            }
        };
        match function {
            WindowFunction::RowNumber => {
                self.place(c, valid, cap, &|c, op, bits| side(c, direction, op, bits))
            }
            WindowFunction::LastValue(_, frame) => {
                one_row(c, &values[0], valid, Op::nearest(direction), &reach(*frame))
            }
            // The row itself is one, so a flag tells whether there are two.
            WindowFunction::Aggregate(call, frame) if cap == Some(2) && *call == Aggregate::count_rows() => {
                let mut has_other = Wire::ZERO;
                for (bound, way) in [(frame.start, direction), (frame.end, direction.opposite())] {
                    if bound != Bound::Offset(0) || frame.unit != FrameUnit::Rows {
                        let is_met = side(c, way, Op::Max, &[valid]).filter(|_| bound == Bound::Unbounded)?;
                        has_other = c.or(has_other, is_met[0]);
                    }
                }
                Some(Value::exact(Type::Integer, Number::unsigned(&[has_other]).offset(1)))
            }
            WindowFunction::Aggregate(call, frame) => self.aggregate(c, call, values, cap, &reach(*frame)),
            _ => None,
        }
    }

    fn aggregate(
        &self,
        c: &mut Circuit,
        call: &Aggregate,
        values: &[Value],
        cap: Option<u128>,
        reach: super::Reach<'_>,
    ) -> Option<Value> {
        (!call.distinct).then_some(())?;
        let when = if call.filter == Scalar::TRUE { Wire::ONE } else { values[1].is_true(c) };
        if let Some(cap) = cap.filter(|_| call.function == AggregateFunction::Count) {
            let when = trefoil_circuits::word::all(c, &[self.valid, when, !values[0].null]);
            return count_to(c, when, cap, reach);
        }
        let partial = Partial::of_rows(c, call.function, &values[0], when)?;
        Some(aggregate(c, &partial, self.valid, self.max_rows, reach)?.finish(c))
    }

    /// One more than the number of `rows` in reach.
    fn place(
        &self,
        c: &mut Circuit,
        rows: Wire,
        cap: Option<u128>,
        reach: super::Reach<'_>,
    ) -> Option<Value> {
        let count = match cap {
            Some(cap) => count_to(c, rows, cap.saturating_sub(1), reach)?,
            None => {
                let partial =
                    Partial::of_rows(c, AggregateFunction::Count, &Value::boolean(Wire::ONE), Wire::ONE)?;
                aggregate(c, &partial, rows, self.max_rows, reach)?.finish(c)
            }
        };
        Some(Value::exact(Type::Integer, count.number(c).offset(1)))
    }

    pub(super) fn shift(
        &self,
        c: &mut Circuit,
        offset: i64,
        value: &Value,
        default: &Value,
    ) -> Option<Value> {
        let direction = if offset < 0 { self.direction } else { self.direction.opposite() };
        let mut arrived = Wire::ZERO;
        let moved = carried(c, value, |c, wires| {
            let moved =
                self.can_step(offset).then(|| self.moved(c, direction, offset.unsigned_abs(), wires))?;
            arrived = moved[0];
            Some(moved)
        })?;
        Some(if default.null == Wire::ONE { moved } else { Value::choose(c, arrived, &moved, default) })
    }

    fn frame(&self, frame: Frame) -> impl Fn(&mut Circuit, Op, &[Wire]) -> Option<Vec<Wire>> {
        move |c, op, bits| self.can_fold(frame).then(|| self.fold_frame(c, frame, op, bits))
    }
}
