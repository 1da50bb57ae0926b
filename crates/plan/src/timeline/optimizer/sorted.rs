//! Where scans in the timeline's order cost too much or cannot do it: a sort within each key, and a move back.

use trefoil_circuits::tradeoff::weighted_cost_of;
use trefoil_gates::Checkpoint;
use trefoil_operators::dated::TagRange;
use trefoil_sql::{Comparison, Scalar, Type};

use super::{Memo, Optimizer, folds};
use crate::timeline::Planned;
use crate::timeline::logical::form::{Form, Row};
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::logical::scalars::not_null;
use crate::timeline::physical::{NodeId, Operator, Relation, SortedScan};

/// No sort takes fewer gates for each row, so none is planned beside scans that do.
const LEAST_GATES_TO_SORT: u64 = 1500;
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
            Some(weighted_cost_of(self.tentatively(|o| o.memo.tally.charge(&o.memo.scratch.circuit, &wires))))
        });
        matches!(costs, [Some(of_sort), Some(of_scans)] if SORT_GATE_WEIGHT * of_sort < of_scans)
    }
}

/// The cheaper of what `by_scans` and `by_sorting` plan. If neither has a plan, the former says why.
pub fn unless_scans_are_cheaper<'o, 'a>(
    o: &mut Optimizer<'o, 'a>,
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
    if (is_forced || per_row >= LEAST_GATES_TO_SORT)
        && let Ok((of_sort, sorted)) = o.costed(by_sorting)
        && (is_forced || SORT_GATE_WEIGHT * weighted_cost_of(of_sort) < weighted_cost_of(of_scans))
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
        return by_scans(o);
    };
    let by_scans_alone = |o: &mut Optimizer<'o, 'a>| {
        o.memo.sorts.by_scans.push(rows);
        let planned = by_scans(o);
        o.memo.sorts.by_scans.pop();
        planned
    };
    unless_scans_are_cheaper(o, by_scans_alone, |o| scan(o, lookup, &equalities))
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
