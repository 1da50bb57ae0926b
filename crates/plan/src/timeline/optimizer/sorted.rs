//! Where scans in the timeline's order cost too much or cannot do it: a sort within each key, and a move back.

use trefoil_circuits::tradeoff::weighted_cost_of;
use trefoil_operators::dated::TagRange;
use trefoil_sql::{Comparison, Function, Scalar, Type};

use super::{Optimizer, RowSet, folds};
use crate::timeline::logical::form::{Fold, Kind};
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::{Lookup, ValueRange};
use crate::timeline::logical::scalars::{guarded, not_null};
use crate::timeline::physical::{NodeId, Operator, RangeScan, SortedScan};
use crate::timeline::{Obstacle, Planned};

/// No sort takes fewer gates for each row, so none is planned beside scans that do.
pub const LEAST_GATES_TO_SORT: u64 = 1500;
/// Likewise for a sort by the key and a value.
pub const LEAST_GATES_TO_SORT_BY_KEY: u64 = 5000;
/// A sort also moves rows in memory and proves the moves, so each of its gates takes the time of two or three others.
const SORT_GATE_WEIGHT: u64 = 2;

/// The cheaper of what `by_scans` and `by_sorting` plan. If neither has a plan, the former says why.
pub fn unless_scans_are_cheaper<'o, 'a>(
    o: &mut Optimizer<'o, 'a>,
    least_gates_to_sort: u64,
    by_scans: impl FnOnce(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
    by_sorting: impl FnOnce(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
) -> Planned<NodeId> {
    let (of_scans, scans) = match o.costed(by_scans) {
        Ok(costed) => costed,
        Err(obstacle) => return by_sorting(o).map_err(|_| obstacle),
    };
    let rows = o.memo.emitter().timeline(o.path).keys.shape.rows() as u64;
    if !o.memo.scratch.options.prefers_sorts && of_scans.products < least_gates_to_sort * rows {
        return Ok(scans);
    }
    let Ok((of_sorted, sorted)) = o.costed(by_sorting) else { return Ok(scans) };
    let is_cheaper = o.memo.scratch.options.prefers_sorts
        || SORT_GATE_WEIGHT * weighted_cost_of(of_sorted) < weighted_cost_of(of_scans);
    Ok(if is_cheaper { sorted } else { scans })
}

/// A lookup whose residual predicates are all equalities. With those values in the key, it has none.
pub fn scan(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Planned<NodeId> {
    // A key's first row, or its one picked row, need not be so for its part of the key.
    let is_single = |row| o.form.is_pick(row) || o.form.range(row).tags == TagRange::HEAD;
    let is_of_source = o.form.reads_only(&lookup.argument, lookup.source);
    if lookup.residual.is_empty() || !is_of_source || is_single(lookup.source) || is_single(lookup.target) {
        return Err(Obstacle::ListsPairs);
    }
    let (mut plain, mut equal) = (Lookup { residual: Vec::new(), ..lookup.clone() }, Vec::new());
    for term in &lookup.residual {
        let Scalar::Compare(how @ (Comparison::Eq | Comparison::NotDistinct), a, b) = term else {
            return Err(Obstacle::ListsPairs);
        };
        let (theirs, own) = if o.form.reads(a, lookup.source) { (a, b) } else { (b, a) };
        if term.can_fail() || a.ty() == Type::Double {
            return Err(Obstacle::ListsPairs);
        }
        if *how == Comparison::Eq {
            plain.own.push(not_null((**theirs).clone()));
        }
        equal.push([o.value_at(lookup.source, theirs)?, o.value_at(lookup.target, own)?]);
    }
    let is_source = o.filter(lookup.source, &[])?;
    let scan = folds::scan_of(o, &plain, None)?;
    o.add(Operator::SortedScan(Box::new(SortedScan { equal, is_source, scan })))
}

/// A lookup whose predicates bound one value of the source. In the order of that value, it is a scan.
pub fn range(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Planned<NodeId> {
    let predicates = Lookup { own: Vec::new(), ..lookup.clone() }.to_fold(o.form).select.filter;
    let range = ValueRange::of(o.form, lookup, &predicates).ok_or(Obstacle::ListsPairs)?;
    let is_of_value =
        Linear::of(&lookup.argument).is_some_and(|argument| argument.terms == range.value.terms);
    let (kind, range) = match lookup.kind {
        _ if !o.form.reads_only(&lookup.argument, lookup.source) => return Err(Obstacle::ListsPairs),
        Kind::Max if is_of_value && !range.highs.is_empty() => (Kind::Last, range),
        Kind::Min if is_of_value && !range.lows.is_empty() => (Kind::Last, range.negated()),
        Kind::First | Kind::Last => return Err(Obstacle::ListsPairs),
        kind if range.highs.is_empty() => (kind, range.negated()),
        kind if range.lows.is_empty() || kind == Kind::Exists => (kind, range),
        _ => return Err(Obstacle::ListsPairs),
    };
    let rows = o.rows(lookup.source, &[lookup.own.clone(), range.value.is_present()].concat())?;
    let mut tightest = |function, bounds: &[Linear]| match bounds {
        [only] => o.value_at(lookup.target, &only.to_scalar()),
        _ => {
            o.value_at(lookup.target, &Scalar::Call(function, bounds.iter().map(Linear::to_scalar).collect()))
        }
    };
    let high = tightest(Function::Least, &range.highs)?;
    let low = if range.lows.is_empty() { None } else { Some(tightest(Function::Greatest, &range.lows)?) };
    let is_apart = o.form.range(lookup.source).tags.is_apart_from(o.form.range(lookup.target).tags);
    let scan = RangeScan {
        kind,
        argument: o.value(&rows, &lookup.argument)?,
        sources: rows.valid.expect("a filter has a node"),
        value: o.value_at(lookup.source, &range.value.to_scalar())?,
        high,
        low,
        is_source: if is_apart { Some(o.filter(lookup.source, &[])?) } else { None },
        max_rows: o.max_rows_of_key(lookup.source, &lookup.own),
    };
    let found = o.add(Operator::RangeScan(scan))?;
    // A bound that is NULL admits no source.
    let are_bounds = Scalar::all(range.lows.iter().chain(&range.highs).flat_map(Linear::is_present));
    let Fold { select, kind: asked, argument } = lookup.to_fold(o.form);
    let whole = o.form.define_fold(select, asked, argument);
    let named = o.form.name(lookup.target, whole);
    let result = if kind == Kind::Exists {
        Scalar::all([are_bounds, named.into()])
    } else {
        guarded(vec![are_bounds], named.into())
    };
    o.compute(&RowSet::all(lookup.target), result, [(named, found)].into())
}
