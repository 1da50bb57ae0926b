//! The gates of folds over a key's rows.

use trefoil_circuits::scan::Direction;
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::dated::{Band, Interval, TagRange, Timeline};
use trefoil_operators::segments::{self, Op, Segments};
use trefoil_operators::{Number, Partial, Value};
use trefoil_sql::Type;

use super::{BandScan, Emitter, NodeId, Scan};
use crate::timeline::logical::algebra::function_of;
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::{Obstacle, Planned};

/// See [`Scan`].
pub fn scan(emitter: &mut Emitter<'_, '_>, path: AccessPath, scan: &Scan) -> Planned<Value> {
    let (sources, argument) = (emitter.flag(scan.sources)?, emitter.value(scan.argument)?);
    let has_date = scan.has_date.map_or(Ok(Wire::ONE), |has_date| emitter.flag(has_date))?;
    let periods = scan.periods.as_ref().map(|runs| emitter.segments(path, runs)).transpose()?;
    let (timeline, window, c) = (emitter.timeline(path), scan.window, &mut emitter.lowering.circuit);
    let value = along(c, &timeline, scan, &Inputs { argument, sources, has_date, periods })?;
    if scan.kind == Kind::Exists
        && window.days == Interval::ALL
        && periods.is_none()
        && window.target == TagRange::HEAD
    {
        let has_any = value.is_true(c);
        emitter.emitted.flagged_keys.insert(c.and(timeline.keys.first, has_any), (timeline.keys, sources));
    }
    Ok(value)
}

/// The values of a [`Scan`]'s nodes.
pub struct Inputs {
    pub argument: Value,
    pub sources: Wire,
    pub has_date: Wire,
    pub periods: Option<Segments>,
}

/// The scan along any timeline, given its inputs there.
pub fn along(c: &mut Circuit, timeline: &Timeline, scan: &Scan, inputs: &Inputs) -> Planned<Value> {
    let reach = |c: &mut Circuit, op: Op, bits: &[Wire]| {
        let folded = match (inputs.periods, op, bits) {
            (Some(periods), ..) => periods.whole(c, op, bits),
            (None, Op::Max, &[flag]) => vec![timeline.any(c, scan.window, flag, scan.is_single)],
            _ if scan.takes_nearest => timeline.first_in_key(c, scan.window, bits),
            _ => timeline.fold(c, scan.window, op, bits)?,
        };
        Some(op.mask(c, inputs.has_date, &folded))
    };
    fold(c, scan.kind, scan.max_rows, &inputs.argument, inputs.sources, &reach)
        .ok_or(Obstacle::SlidingExtreme)
}

/// A fold of `argument` over the `sources` in reach, of which there are at most `max_rows`.
pub fn fold(
    c: &mut Circuit,
    kind: Kind,
    max_rows: usize,
    argument: &Value,
    sources: Wire,
    reach: segments::Reach<'_>,
) -> Option<Value> {
    match kind {
        Kind::Exists => return reach(c, Op::Max, &[sources]).map(|any| Value::boolean(any[0])),
        Kind::First => return segments::one_row(c, argument, sources, Op::First, reach),
        Kind::Last => return segments::one_row(c, argument, sources, Op::Last, reach),
        Kind::CountTo(cap) if let Some(total) = segments::total_to(c, argument, sources, cap, reach) => {
            return Some(total);
        }
        Kind::CountTo(_) | Kind::Total | Kind::Min | Kind::Max => {}
    }
    let partial = Partial::of_rows(c, function_of(kind), argument, Wire::ONE)?;
    let value = segments::aggregate(c, &partial, sources, max_rows, reach)?.finish(c);
    // The sum of nothing comes out as zero, so nobody need find out whether there was anything.
    Some(if matches!(kind, Kind::Min | Kind::Max) { value } else { value.with_null(Wire::ZERO) })
}

/// See [`Operator::Gap`](super::Operator::Gap). It is NULL where there is no such row.
pub fn gap(
    emitter: &mut Emitter<'_, '_>,
    path: AccessPath,
    rows: NodeId,
    direction: Direction,
    bits: usize,
) -> Planned<Value> {
    let (rows, timeline) = (emitter.flag(rows)?, emitter.timeline(path));
    let c = &mut emitter.lowering.circuit;
    let gap = Number::unsigned(&timeline.gap(c, direction, rows, bits));
    let has_neighbour = timeline.keys.before(c, direction, Op::Max, &[rows])[0];
    Ok(Value::exact(Type::Integer, gap).or_null(c, !has_neighbour))
}

/// See [`BandScan`].
pub fn band(emitter: &mut Emitter<'_, '_>, path: AccessPath, scan: &BandScan) -> Planned<Value> {
    let &BandScan { width, bounds, is_ordered, .. } = scan;
    let (sources, timeline) = (emitter.flag(scan.sources)?, emitter.timeline(path));
    let (value, low) = (emitter.value(scan.value)?, emitter.value(scan.low)?);
    let differs = scan.differs.iter().flatten().map(|&node| Ok(emitter.value(node)?.with_null(Wire::ZERO)));
    let differs = differs.collect::<Planned<Vec<Value>>>()?;
    if !differs.is_empty() && (!is_ordered || differs[0].ty() == Type::Double) {
        return Err(Obstacle::TooExpensive);
    }
    let first_date = emitter.first_date();
    let c = &mut emitter.lowering.circuit;
    let differs = scan.differs.map(|_| {
        let unified = Value::unify(c, &differs);
        [0, 1].map(|side| unified[side].sort_key(c, false, false))
    });
    let band = Band {
        sources,
        value: value.number(c),
        low: low.number(c),
        width,
        bounds,
        first_date,
        is_ordered,
        differs,
    };
    // A wide table is a large circuit, and must leave room for the rest of the plan.
    let max_operations = emitter.emitted.max_operations.saturating_sub(c.size()) / 2;
    let mut found =
        timeline.any_in_band(c, &band, &scan.directions, max_operations).ok_or(Obstacle::TooExpensive)?;
    if scan.can_match_itself {
        let itself = band.matches_itself(c);
        found = c.or(found, itself);
    }
    Ok(Value::boolean(found))
}
