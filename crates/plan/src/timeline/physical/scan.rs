//! The gates of folds over a key's rows.

use trefoil_circuits::compare::equal;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::dated::{Band, Interval, TagRange, Timeline};
use trefoil_operators::segments::{self, Kinds, Op, Segments};
use trefoil_operators::{Grouping, Number, Partial, Value};
use trefoil_sql::{AggregateFunction, Type};

use super::{BandScan, Emitter, Matching, MatchingScan, NodeId, OtherPeriod, Periods, Scan};
use crate::timeline::logical::algebra::function_of;
use crate::timeline::logical::form::Kind;
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::{Obstacle, Planned};

/// With more kinds than this, a sort costs less than a fold for each.
const MAX_KINDS: usize = 128;
/// Likewise for a flag.
const MAX_KINDS_OF_A_FLAG: usize = 1100;

/// See [`Scan`].
pub fn scan(emitter: &mut Emitter<'_, '_>, path: AccessPath, scan: &Scan) -> Planned<Value> {
    let (sources, argument) = (emitter.flag(scan.sources)?, emitter.value(scan.argument)?);
    let has_date = scan.has_date.map_or(Ok(Wire::ONE), |has_date| emitter.flag(has_date))?;
    let periods = scan.periods.as_ref().map(|periods| PeriodRuns::new(emitter, path, periods)).transpose()?;
    let (timeline, window, c) = (emitter.timeline(path), scan.window, &mut emitter.lowering.circuit);
    let value = along(c, &timeline, scan, &Inputs { argument, sources, has_date, periods })?;
    if scan.kind == Kind::Exists
        && window.days == Interval::ALL
        && scan.periods.is_none()
        && window.target == TagRange::HEAD
    {
        let has_any = value.is_true(c);
        emitter.emitted.flagged_keys.insert(c.and(timeline.keys.first, has_any), (timeline.keys, sources));
    }
    Ok(value)
}

/// See [`Operator::ScanByKind`](super::Operator::ScanByKind).
pub fn by_kind(emitter: &mut Emitter<'_, '_>, path: AccessPath, by_kind: &MatchingScan) -> Planned<Value> {
    let MatchingScan { matching, scan, .. } = by_kind;
    let shared = shared_values(emitter, matching)?;
    let (sources, argument) = (emitter.flag(scan.sources)?, emitter.value(scan.argument)?);
    let has_date = scan.has_date.map_or(Ok(Wire::ONE), |has_date| emitter.flag(has_date))?;
    let (timeline, c) = (emitter.timeline(path), &mut emitter.lowering.circuit);
    let most = if scan.kind == Kind::Exists { MAX_KINDS_OF_A_FLAG } else { MAX_KINDS };
    let grouping = Grouping::new(c, &shared).filter(|grouping| grouping.size() <= most);
    let grouping = grouping.ok_or(Obstacle::WideEquality)?;
    let kinds = Kinds { code: grouping.code(), count: grouping.size() };
    let reach = |c: &mut Circuit, op: Op, bits: &[Wire]| {
        let folded = timeline.fold_of_kind(c, scan.window, kinds, op, bits)?;
        Some(op.mask(c, has_date, &folded))
    };
    fold_in_window(c, scan, &argument, sources, &reach).ok_or(Obstacle::WideEquality)
}

/// In each row, what it has of the values that must match, if no row has two of any.
pub fn shared_values(emitter: &mut Emitter<'_, '_>, matching: &Matching) -> Planned<Vec<Value>> {
    let is_source = matching.is_source.map(|is_source| emitter.flag(is_source)).transpose()?;
    let mut shared = Vec::new();
    for sides in &matching.equal {
        let sides = emitter.values(sides)?;
        let c = &mut emitter.lowering.circuit;
        let sides = Value::unify(c, &sides);
        shared.push(match is_source {
            Some(is_source) => Value::choose(c, is_source, &sides[0], &sides[1]),
            None if sides[0].wires() == sides[1].wires() => sides[0].clone(),
            None => return Err(Obstacle::WideEquality),
        });
    }
    Ok(shared)
}

/// The values of a [`Scan`]'s nodes.
pub struct Inputs {
    pub argument: Value,
    pub sources: Wire,
    pub has_date: Wire,
    pub periods: Option<PeriodRuns>,
}

/// The values of the nodes of [`Periods`].
pub struct PeriodRuns {
    runs: Segments,
    /// The bits of each row's period and of the one that it wants, and how many runs apart those can be.
    other: Option<([Vec<Wire>; 2], i128)>,
}

impl PeriodRuns {
    fn new(emitter: &mut Emitter<'_, '_>, path: AccessPath, periods: &Periods) -> Planned<PeriodRuns> {
        let runs = emitter.segments(path, &periods.runs)?;
        let Some(OtherPeriod { period, wanted, steps }) = periods.other else {
            return Ok(PeriodRuns { runs, other: None });
        };
        let values = emitter.values(&[period, wanted])?;
        let c = &mut emitter.lowering.circuit;
        let values = Value::unify(c, &values);
        Ok(PeriodRuns { runs, other: Some(([0, 1].map(|side| values[side].equality_key(c)), steps)) })
    }

    /// In each row, the fold of the run that it asks about. Each run passes its own on to its neighbour.
    fn fold(&self, c: &mut Circuit, keys: Segments, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let Some(([period, wanted], steps)) = &self.other else { return self.runs.whole(c, op, bits) };
        let direction = if *steps < 0 { Direction::Forward } else { Direction::Backward };
        let is_same_key = !keys.entry(c, direction);
        let mut seen = [vec![Wire::ONE], period.clone(), self.runs.through(c, direction, op, bits)].concat();
        let mut found = word::resize(&[], bits.len());
        for _ in 0..steps.abs() {
            seen = seen.into_iter().map(|wire| c.shift_rows(keys.shape, wire, direction.step())).collect();
            seen[0] = c.and(seen[0], is_same_key);
            seen = self.runs.spread(c, direction, &seen);
            let (theirs, folded) = seen[1..].split_at(period.len());
            let is_wanted = equal(c, theirs, wanted);
            let is_wanted = c.and(seen[0], is_wanted);
            let folded = word::mask(c, is_wanted, folded);
            found = word::xor(c, &found, &folded);
        }
        found
    }
}

/// The scan along any timeline, given its inputs there.
pub fn along(c: &mut Circuit, timeline: &Timeline, scan: &Scan, inputs: &Inputs) -> Planned<Value> {
    if let (Kind::CountTo(cap), None) = (scan.kind, &inputs.periods)
        && is_one(c, &inputs.argument)
        && let Some(count) = timeline.count_to(c, scan.window, inputs.sources, cap)
    {
        return Ok(Value::exact(Type::Integer, count.zero_if(c, !inputs.has_date)));
    }
    let reach = |c: &mut Circuit, op: Op, bits: &[Wire]| {
        let folded = match (&inputs.periods, op, bits) {
            (Some(periods), ..) => periods.fold(c, timeline.keys, op, bits),
            (None, Op::Max, &[flag]) => vec![timeline.any(c, scan.window, flag, scan.is_single)],
            _ if scan.takes_nearest => timeline.first_in_key(c, scan.window, bits),
            _ => timeline.fold(c, scan.window, op, bits)?,
        };
        Some(op.mask(c, inputs.has_date, &folded))
    };
    fold_in_window(c, scan, &inputs.argument, inputs.sources, &reach).ok_or(Obstacle::SlidingExtreme)
}

/// The [`fold`] of a `scan`. The bound for a window of one day holds at its targets, but other rows may meet two days.
fn fold_in_window(
    c: &mut Circuit,
    scan: &Scan,
    argument: &Value,
    sources: Wire,
    reach: segments::Reach<'_>,
) -> Option<Value> {
    let Interval { low, high } = scan.window.days;
    let folded = |c: &mut Circuit| fold(c, scan.kind, scan.max_rows, argument, sources, reach);
    if low.is_some() && low == high { c.without_claims(folded) } else { folded(c) }
}

/// Whether a term is 1 in every row, so that its sum is a count.
pub fn is_one(c: &mut Circuit, term: &Value) -> bool {
    term.ty() == Type::Integer && term.null == Wire::ZERO && term.number(c).as_constant() == Some(&1.into())
}

/// See [`Operator::AnyDifferent`](super::Operator::AnyDifferent).
pub fn any_different(
    emitter: &mut Emitter<'_, '_>,
    path: AccessPath,
    scan: &Scan,
    own: NodeId,
) -> Planned<Value> {
    let (sources, sides) = (emitter.flag(scan.sources)?, emitter.values(&[scan.argument, own])?);
    let has_date = scan.has_date.map_or(Ok(Wire::ONE), |has_date| emitter.flag(has_date))?;
    let (timeline, c) = (emitter.timeline(path), &mut emitter.lowering.circuit);
    let unified = Value::unify(c, &[0, 1].map(|side| sides[side].with_null(Wire::ZERO)));
    let [theirs, own] = [0, 1].map(|side| unified[side].equality_key(c));
    let found =
        timeline.any_different(c, scan.window, sources, [&theirs, &own]).ok_or(Obstacle::SlidingExtreme)?;
    Ok(Value::boolean(word::all(c, &[found, has_date, !sides[1].null])))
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
    let is_picked = matches!(kind, Kind::First | Kind::Last | Kind::Min | Kind::Max);
    let argument = &if is_picked { argument.in_fewest_bits(c) } else { argument.clone() };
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
    // Such a count may be what rows are grouped by, and each value that it lacks saves a group.
    let is_short_count =
        function_of(kind) == AggregateFunction::Sum && max_rows <= MAX_KINDS && is_one(c, argument);
    let value = if is_short_count { value.narrowed_to(c, 0, max_rows as i128) } else { value };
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

/// See [`Operator::FirstFrom`](super::Operator::FirstFrom).
pub fn first_from(
    emitter: &mut Emitter<'_, '_>,
    path: AccessPath,
    [sources, date, days]: [NodeId; 3],
) -> Planned<Value> {
    let (sources, date, days) = (emitter.flag(sources)?, emitter.value(date)?, emitter.value(days)?);
    let (timeline, first_date, c) =
        (emitter.timeline(path), emitter.first_date(), &mut emitter.lowering.circuit);
    let Some((1.., most)) = days.bounds(c) else { return Err(Obstacle::TooExpensive) };
    let (own, later) = (date.number(c), days.number(c).within(c, 1, most).offset(-1));
    let day = own.plus(c, &later);
    let (is_found, first) =
        timeline.first_after(c, sources, &day, most as u128 - 1, first_date).ok_or(Obstacle::TooExpensive)?;
    let is_known = word::all(c, &[is_found, !date.null, !days.null]);
    Ok(Value::exact(date.ty(), first.within(c, own.low, own.high)).with_null(!is_known))
}

/// See [`BandScan`].
pub fn band(emitter: &mut Emitter<'_, '_>, path: AccessPath, scan: &BandScan) -> Planned<Value> {
    let nodes: Vec<NodeId> =
        [scan.value, scan.low].into_iter().chain(scan.differs.into_iter().flatten()).collect();
    let values: Vec<Value> =
        emitter.values(&nodes)?.iter().map(|value| value.with_null(Wire::ZERO)).collect();
    if values.get(2).is_some_and(|differs| !scan.is_ordered || differs.ty() == Type::Double) {
        return Err(Obstacle::TooExpensive);
    }
    let sources = emitter.flag(scan.sources)?;
    let Some(matching) = &scan.matching else {
        let timeline = emitter.timeline(path);
        return band_along(emitter, &timeline, scan, sources, &values);
    };
    super::sorted::among_matches(
        emitter,
        path,
        (matching, true),
        sources,
        &values,
        |emitter, timeline, sources, values| band_along(emitter, timeline, scan, sources, values),
    )
}

/// The band along any timeline. The `values` are the source's, the low end, and any two that must differ.
fn band_along(
    emitter: &mut Emitter<'_, '_>,
    timeline: &Timeline,
    scan: &BandScan,
    sources: Wire,
    values: &[Value],
) -> Planned<Value> {
    let &BandScan { width, bounds, is_ordered, .. } = scan;
    let first_date = emitter.first_date();
    let c = &mut emitter.lowering.circuit;
    let differs = scan.differs.map(|_| {
        let unified = Value::unify(c, &values[2..]);
        [0, 1].map(|side| unified[side].sort_key(c, false, false))
    });
    let (value, low) = (values[0].number(c), values[1].number(c));
    let band = Band { sources, value, low, width, bounds, first_date, is_ordered, differs };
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
