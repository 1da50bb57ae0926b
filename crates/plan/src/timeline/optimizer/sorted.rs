//! Where scans in the timeline's order cost too much or cannot do it: a sort within each key, and a move back.

use trefoil_gates::Checkpoint;
use trefoil_operators::dated::TagRange;
use trefoil_sql::{Comparison, Function, Scalar, Type};

use super::{Memo, Optimizer, RowSet, folds};
use crate::timeline::logical::form::{Fold, Form, Kind, Row};
use crate::timeline::logical::linear::Linear;
use crate::timeline::logical::lookup::{Lookup, ValueRange};
use crate::timeline::logical::scalars::{guarded, not_null};
use crate::timeline::physical::{NodeId, Operator, RangeScan, Relation, SortedScan};
use crate::timeline::{Obstacle, Planned};

/// No sort takes fewer gates for each row, so none is planned beside scans that do.
pub const LEAST_GATES_TO_SORT: u64 = 1500;
/// Likewise for a sort by the key and a value, where [`SORT_GATE_WEIGHT`] is allowed for.
const LEAST_GATES_TO_SORT_BY_KEY: u64 = 5000;
/// Nor does it take fewer to move a value through a sort that is there already.
const LEAST_GATES_TO_MOVE: u64 = 50;
/// A sort also moves rows in memory and proves the moves, so each of its gates takes the time of two or three others.
const SORT_GATE_WEIGHT: u64 = 2;

/// How the search stands with sorts.
#[derive(Default)]
pub struct Sorts {
    /// The products of the scans that have been chosen where a sort would have done.
    avoided: u64,
    /// Whether to sort wherever that would be cheaper if the sort itself were free.
    are_taken: bool,
    /// The sources and targets of the lookups that are being planned by scans alone.
    by_scans: Vec<[Row; 2]>,
}

impl Memo<'_> {
    /// Whether the scans that avoid a sort cost more together than one sort for them all might.
    pub fn may_share_a_sort(&self) -> bool {
        self.sorts.avoided
            > SORT_GATE_WEIGHT * LEAST_GATES_TO_SORT * self.emitted.whole().keys.shape.rows() as u64
    }

    /// Forgets all choices since `start`, and takes sorts from now on.
    pub fn start_over_with_sorts(&mut self, start: Checkpoint) {
        self.roll_back(start);
        self.best.clear();
        self.sorts.are_taken = true;
    }
}

impl Optimizer<'_, '_> {
    /// Whether a plan that sorts takes less time than one of scans, for the same relation.
    pub fn is_sort_cheaper(&mut self, by_sorting: &Relation, by_scans: &Relation) -> bool {
        let costs = [by_sorting, by_scans].map(|relation| {
            let wires = self.memo.table(relation).ok()?.wires();
            let cost = self.tentatively(|o| o.memo.tally.charge(&o.memo.scratch.circuit, &wires));
            Some(self.weigh(cost))
        });
        matches!(costs, [Some(of_sort), Some(of_scans)] if SORT_GATE_WEIGHT * of_sort < of_scans)
    }
}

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
    let per_row = of_scans.products / o.memo.emitter().timeline(o.path).keys.shape.rows() as u64;
    let is_forced =
        o.memo.scratch.options.prefers_sorts || o.memo.sorts.are_taken && per_row >= LEAST_GATES_TO_MOVE;
    if (is_forced || per_row >= least_gates_to_sort)
        && let Ok((of_sort, sorted)) = o.costed(by_sorting)
        && (is_forced || SORT_GATE_WEIGHT * o.weigh(of_sort) < o.weigh(of_scans))
    {
        return Ok(sorted);
    }
    o.memo.sorts.avoided += of_scans.products;
    Ok(scans)
}

/// A lookup that has residual predicates, as `by_scans` plans it, or else in another order.
pub fn look_up<'o, 'a>(
    o: &mut Optimizer<'o, 'a>,
    lookup: &Lookup,
    by_scans: impl FnOnce(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
) -> Planned<NodeId> {
    // Once the rows are sorted, it costs little to sort by all the equalities. So no case of one of them sorts.
    let rows = [lookup.source, lookup.target];
    let Some(equalities) = equalities(o.form, lookup).filter(|_| !o.memo.sorts.by_scans.contains(&rows))
    else {
        return unless_scans_are_cheaper(o, LEAST_GATES_TO_SORT_BY_KEY, by_scans, |o| range(o, lookup));
    };
    let by_scans_alone = |o: &mut Optimizer<'o, 'a>| {
        o.memo.sorts.by_scans.push(rows);
        let planned = by_scans(o);
        o.memo.sorts.by_scans.pop();
        planned
    };
    let by_sorting = |o: &mut Optimizer<'o, 'a>| scan(o, lookup, &equalities).or_else(|_| range(o, lookup));
    unless_scans_are_cheaper(o, LEAST_GATES_TO_SORT, by_scans_alone, by_sorting)
}

/// A residual predicate that says that a value of the source is one of the target.
struct Equality<'l> {
    theirs: &'l Scalar,
    own: &'l Scalar,
    matches_nulls: bool,
}

/// The lookup's residual predicates, if they are all equalities and nothing else relates its rows but a window.
fn equalities<'l>(form: &Form, lookup: &'l Lookup) -> Option<Vec<Equality<'l>>> {
    // A key's first row, or its one picked row, need not be so for its part of the key.
    let is_single = |row| form.is_pick(row) || form.range(row).tags == TagRange::HEAD;
    if !form.reads_only(&lookup.argument, lookup.source)
        || is_single(lookup.source)
        || is_single(lookup.target)
    {
        return None;
    }
    let equality = |term: &'l Scalar| {
        let Scalar::Compare(how @ (Comparison::Eq | Comparison::NotDistinct), a, b) = term else {
            return None;
        };
        let (theirs, own) = if form.reads(a, lookup.source) { (a, b) } else { (b, a) };
        let are_apart = form.reads_only(theirs, lookup.source) && form.reads_only(own, lookup.target);
        let matches_nulls = *how == Comparison::NotDistinct;
        (are_apart && !term.can_fail() && a.ty() != Type::Double).then_some(Equality {
            theirs,
            own,
            matches_nulls,
        })
    };
    lookup.residual.iter().map(equality).collect()
}

/// The lookup as a scan of rows that have the values of its `equalities` in their key.
fn scan(o: &mut Optimizer<'_, '_>, lookup: &Lookup, equalities: &[Equality<'_>]) -> Planned<NodeId> {
    let (mut plain, mut equal) = (Lookup { residual: Vec::new(), ..lookup.clone() }, Vec::new());
    for &Equality { theirs, own, matches_nulls } in equalities {
        if !matches_nulls {
            plain.own.push(not_null(theirs.clone()));
        }
        equal.push([o.value_at(lookup.source, theirs)?, o.value_at(lookup.target, own)?]);
    }
    let is_source = o.filter(lookup.source, &[])?;
    let scan = folds::scan_of(o, &plain, None)?;
    o.add(Operator::SortedScan(Box::new(SortedScan { equal, is_source, scan })))
}

/// A lookup whose predicates bound one value of the source. In the order of that value, it is a scan.
fn range(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Planned<NodeId> {
    if o.memo.sorts.by_scans.contains(&[lookup.source, lookup.target]) {
        return Err(Obstacle::TooExpensive);
    }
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
