//! Where scans in the timeline's order cost too much or cannot do it: a sort within each key, and a move back.

use std::collections::BTreeMap;

use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Checkpoint, Cost};
use trefoil_sql::{Scalar, Type};

use super::{Memo, Optimizer, folds, ranges};
use crate::timeline::logical::form::{Definition, Kind, Row};
use crate::timeline::logical::lookup::{Equality, Lookup};
use crate::timeline::physical::{Matching, MatchingScan, NodeId, Operator, Relation};
use crate::timeline::{Planned, rules};

/// No sort takes fewer gates for each row, so none is planned beside scans that do.
pub const LEAST_GATES_TO_SORT: u64 = 1200;
/// Likewise for a sort by the key and a value, where [`SORT_GATE_WEIGHT`] is allowed for.
const LEAST_GATES_TO_SORT_BY_KEY: u64 = 5000;
/// Likewise if only a projection and one row of each block are sorted.
const LEAST_GATES_TO_SORT_A_PROJECTION: u64 = 1200;
/// Nor does it take fewer to move a value through a sort that is there already.
const LEAST_GATES_TO_MOVE: u64 = 50;
/// Scans that cost less than this are not worth planning again, to share a sort.
const LEAST_GATES_TO_SHARE: u64 = 500;
/// A rule takes a few scans or more for each value of an equality beside it.
const MAX_VALUES_BESIDE_A_RULE: usize = 64;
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
    /// Of the lookups by a stored order and other values: whether any sorts by those others, and whether any does not.
    beside_orders: [bool; 2],
    /// Whether they all do.
    share_their_sorts: bool,
}

impl Memo<'_> {
    /// Whether the scans that avoid a sort cost more together than one sort for them all might, or than a move
    /// through a sort that `relation` has anyway.
    pub fn may_share_a_sort(&mut self, relation: &Relation) -> bool {
        let gates = if self.sorts.avoided > 0 && self.emitted.reads_of_sorts > 0 && self.has_a_sort(relation)
        {
            LEAST_GATES_TO_SHARE
        } else {
            SORT_GATE_WEIGHT * LEAST_GATES_TO_SORT
        };
        self.sorts.avoided > gates * self.emitted.whole().keys.shape.rows() as u64
    }

    /// Whether any value of the relation takes a sort within the keys.
    pub(super) fn has_a_sort(&mut self, relation: &Relation) -> bool {
        let reads = self.emitted.reads_of_sorts;
        self.table(relation).is_ok() && self.emitted.reads_of_sorts > reads
    }

    /// Whether a lookup in a stored order has avoided a counting sort, and another has then taken one.
    pub fn may_share_a_counting_sort(&self) -> bool {
        self.sorts.beside_orders == [true; 2] && !self.is_short_of_steps()
    }

    /// Forgets all choices since `start`, and takes counting sorts from now on, or `all` sorts.
    pub fn start_over_with_sorts(&mut self, start: Checkpoint, all: bool) {
        self.roll_back(start);
        self.best.clear();
        (self.sorts.are_taken, self.sorts.share_their_sorts) = (all, self.sorts.beside_orders[0]);
    }
}

impl Optimizer<'_, '_> {
    /// Whether a plan that sorts takes less time than one of scans, for the same relation.
    pub fn is_sort_cheaper(&mut self, by_sorting: &Relation, by_scans: &Relation) -> bool {
        let weight = if self.memo.has_a_sort(by_scans) { 1 } else { SORT_GATE_WEIGHT };
        let costs = [by_sorting, by_scans].map(|relation| {
            let wires = self.memo.table(relation).ok()?.wires();
            let cost = self.tentatively(|o| o.memo.tally.charge(&o.memo.scratch.circuit, &wires));
            Some(self.weigh(cost))
        });
        matches!(costs, [Some(of_sort), Some(of_scans)] if weight * of_sort < of_scans)
    }
}

/// The cheaper of what `by_scans` and `by_sorting` plan. If neither has a plan, the former says why.
pub fn unless_scans_are_cheaper<'o, 'a>(
    o: &mut Optimizer<'o, 'a>,
    least_gates_to_sort: u64,
    by_scans: impl FnOnce(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
    by_sorting: impl FnOnce(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
) -> Planned<NodeId> {
    let room = o.memo.room();
    // A query that runs out of steps has all its pairs listed, which costs far more than a needless sort.
    if o.memo.is_short_of_steps() {
        return by_sorting(o).or_else(|_| by_scans(o));
    }
    let scans = o.costed(by_scans);
    // Scans that have come to nothing must not take the room of the sort, or of what follows it.
    let by_sorting = |o: &mut Optimizer<'o, 'a>| {
        let limit = o.memo.emitted.max_operations;
        o.memo.emitted.max_operations = o.memo.circuit().size() + room;
        by_sorting(o).inspect_err(|_| o.memo.emitted.max_operations = limit)
    };
    let (of_scans, scans) = match scans {
        Ok(costed) => costed,
        Err(obstacle) => return by_sorting(o).map_err(|_| obstacle),
    };
    let per_row = of_scans.products / o.memo.emitter().timeline(o.path).keys.shape.rows() as u64;
    // Rules may have led to a sort of their own.
    let weight = if o.memo.emitted.reads_a_sort(scans) { 1 } else { SORT_GATE_WEIGHT };
    // Scans that would send twice as much lose too, whatever the products say.
    let in_bits = |cost: Cost| Cost { products: cost.gates, ..cost };
    let is_forced =
        o.memo.scratch.options.prefers_sorts || o.memo.sorts.are_taken && per_row >= LEAST_GATES_TO_MOVE;
    if (is_forced || per_row >= least_gates_to_sort)
        && let Ok((of_sort, sorted)) = o.costed(by_sorting)
        && (is_forced
            || weight * o.weigh(of_sort) < o.weigh(of_scans)
            || SORT_GATE_WEIGHT * o.weigh(in_bits(of_sort)) < o.weigh(in_bits(of_scans)))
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
    let rows = [lookup.source, lookup.target];
    if o.memo.sorts.by_scans.contains(&rows) {
        return by_scans(o);
    }
    if let Some(range) = ranges::Range::in_projection(o, lookup) {
        return unless_scans_are_cheaper(o, LEAST_GATES_TO_SORT_A_PROJECTION, by_scans, |o| range.plan(o));
    }
    let (equalities, others) = lookup.equalities(o.form);
    if equalities.is_empty() || !o.form.reads_only(&lookup.argument, lookup.source) {
        return unless_scans_are_cheaper(o, LEAST_GATES_TO_SORT_BY_KEY, by_scans, |o| {
            ranges::look_up(o, lookup)
        });
    }
    // Once the rows are sorted, it costs little to sort by all the equalities. So no case of one of them sorts.
    let mut without_sorts = BTreeMap::new();
    let by_scans_alone = |o: &mut Optimizer<'o, 'a>| {
        o.memo.sorts.by_scans.push(rows);
        let known = o.memo.best.clone();
        let planned = by_scans(o);
        o.memo.sorts.by_scans.pop();
        // What is best for scans alone need not be so with a sort.
        without_sorts = std::mem::replace(&mut o.memo.best, known);
        planned
    };
    let by_sorting = |o: &mut Optimizer<'o, 'a>| {
        folds::by_stages(o, rules::AMONG_MATCHES, lookup, &mut Vec::new()).or_else(|_| by_one_sort(o, lookup))
    };
    let best = match !others.is_empty() && shared_values(o, lookup, &equalities) > MAX_VALUES_BESIDE_A_RULE {
        true => by_sorting(o).or_else(|_| by_scans_alone(o)),
        false => unless_scans_are_cheaper(o, LEAST_GATES_TO_SORT, by_scans_alone, by_sorting),
    }?;
    if !o.memo.emitted.reads_a_sort(best) {
        o.memo.best.extend(without_sorts.into_iter().filter(|(_, best)| best.is_ok()));
    }
    Ok(best)
}

/// A lookup whose residual predicates are equalities, and perhaps a range of one value.
pub fn by_one_sort(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Planned<NodeId> {
    let (equalities, others) = lookup.equalities(o.form);
    if !others.is_empty() {
        return ranges::look_up(o, lookup);
    }
    let scan = matching_scan(o, lookup, &equalities)?;
    let may_move_once = equalities.len() > 1 && equalities.iter().any(|it| o.form.is_ordered(&it.own));
    let plan = |o: &mut Optimizer<'_, '_>, moves_once| {
        o.add(Operator::SortedScan(Box::new(MatchingScan { moves_once, ..*scan.clone() })))
    };
    if !may_move_once || o.memo.sorts.share_their_sorts {
        return plan(o, false);
    }
    let ways = if o.memo.circuit().shuffles == Shuffles::Always { vec![true] } else { vec![false, true] };
    let mut by_counting = None;
    let best = o.cheapest(ways, |o, moves_once| {
        plan(o, moves_once).inspect(|&node| by_counting = by_counting.or((!moves_once).then_some(node)))
    })?;
    o.memo.sorts.beside_orders[usize::from(by_counting != Some(best))] = true;
    Ok(best)
}

/// The number of combinations of the values that the rows must share.
pub fn shared_values(o: &mut Optimizer<'_, '_>, lookup: &Lookup, equalities: &[Equality]) -> usize {
    let size = |Equality { theirs, .. }: &Equality| {
        let domain = o.with_context(|cx| cx.domains.domain(cx.form, lookup.source, &lookup.own, theirs));
        domain.and_then(|domain| domain.size).unwrap_or(usize::MAX)
    };
    equalities.iter().map(size).fold(1, usize::saturating_mul)
}

/// A plain lookup as `by_scan` plans it. A count or a sum that has to merge the timeline with itself may sort a
/// projection instead.
pub fn unless_few_sources<'o, 'a>(
    o: &mut Optimizer<'o, 'a>,
    lookup: &Lookup,
    by_scan: impl FnOnce(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
) -> Planned<NodeId> {
    let is_far = [lookup.days.low, lookup.days.high].into_iter().flatten().any(|days| days.abs() > 1);
    match (is_far && lookup.kind != Kind::Exists).then(|| ranges::Range::in_projection(o, lookup)).flatten() {
        Some(range) => {
            unless_scans_are_cheaper(o, LEAST_GATES_TO_SORT_A_PROJECTION, by_scan, |o| range.plan(o))
        }
        None => by_scan(o),
    }
}

/// A lookup whose only residual predicates are its `equalities`, as a scan of the rows that match.
pub fn matching_scan(
    o: &mut Optimizer<'_, '_>,
    lookup: &Lookup,
    equalities: &[Equality],
) -> Planned<Box<MatchingScan>> {
    let mut lookup = lookup.clone();
    lookup.own.extend(equalities.iter().filter_map(Equality::precondition));
    let equal: Vec<[Scalar; 2]> = equalities.iter().map(Equality::sides).collect();
    let matching = matching(o, [lookup.source, lookup.target], &equal)?;
    let matches_nulls = equalities.iter().any(|equality| equality.precondition().is_none());
    Ok(Box::new(MatchingScan {
        matching,
        matches_nulls,
        moves_once: false,
        scan: folds::scan_of(o, &lookup, None)?,
    }))
}

/// The nodes for values that the rows `source` and `target` must share.
pub fn matching(
    o: &mut Optimizer<'_, '_>,
    [source, target]: [Row; 2],
    equal: &[[Scalar; 2]],
) -> Planned<Matching> {
    let sides = |[theirs, own]: &[Scalar; 2]| Ok([o.value_at(source, theirs)?, o.value_at(target, own)?]);
    let equal = equal.iter().map(sides).collect::<Planned<_>>()?;
    let base = o.form.base_of(source);
    Ok(Matching {
        equal,
        is_source: is_source(o, base.unwrap_or(source), target)?,
        is_across_keys: base.is_some(),
    })
}

/// See [`Matching::is_source`]. The tag of the earlier table tells, so that lookups in both directions share a sort.
fn is_source(o: &mut Optimizer<'_, '_>, source: Row, target: Row) -> Planned<Option<NodeId>> {
    let tags = [source, target].map(|row| o.form.range(row).tags);
    if !tags[0].is_apart_from(tags[1]) {
        return Ok(None);
    }
    let row = if tags[0] < tags[1] { source } else { target };
    let Some(table) = o.form.table_of(row) else { return o.filter(source, &[]).map(Some) };
    let tag = o.form.define(Definition::Tag { row, table }, Type::Boolean);
    o.value_at(row, &if row == source { tag } else { !tag }).map(Some)
}
