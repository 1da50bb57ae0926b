//! Where scans in the timeline's order cost too much or cannot do it: a sort within each key, and a move back.

use std::collections::BTreeMap;

use trefoil_circuits::sort;
use trefoil_circuits::word::bits_for;
use trefoil_gates::rows::{Pass, Shuffles};
use trefoil_gates::{Checkpoint, Cost, Wire};
use trefoil_operators::segments::Regrouped;
use trefoil_sql::{Scalar, Type};

use super::{Candidate, Memo, Optimizer, folds, ranges};
use crate::timeline::logical::form::{Definition, Kind, Row};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::logical::lookup::{Equality, Lookup};
use crate::timeline::physical::{Matching, MatchingScan, NodeId, Operator, Relation};
use crate::timeline::{Planned, rules};

/// Scans that take more operations than this are planned only if no sort can do their work. A sort takes under a tenth.
const OPERATIONS_BESIDE_A_SORT: usize = 1 << 19;
/// A rule takes a few scans or more for each value of an equality beside it.
const MAX_VALUES_BESIDE_A_RULE: usize = 64;

/// What the rows would have to be sorted by.
pub enum SortKey {
    /// Some values, within each key or across them.
    Values(Vec<NodeId>),
    /// The key and then a value, among the rows of this access path.
    Range(AccessPath),
}

/// How the search stands with sorts.
#[derive(Default)]
pub struct Sorts {
    /// On each access path: the weight of the scans that have been chosen where a sort would have done, and the least
    /// that any of those sorts would weigh.
    avoided: BTreeMap<AccessPath, [u64; 2]>,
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
    /// through a sort that the `plan` has anyway.
    pub fn may_share_a_sort(&mut self, plan: &mut Candidate) -> bool {
        let avoided = Vec::from_iter(self.sorts.avoided.values().copied());
        let there_and_back = 2 * self.least_to_move(self.emitted.whole().keys.shape.rows());
        avoided.iter().any(|[scans, sort]| scans > sort)
            || avoided.iter().any(|&[scans, _]| scans > there_and_back)
                && self.emitted.reads_of_sorts > 0
                && self.built(plan).is_ok_and(|built| built.sorts)
    }

    /// What it weighs at least to bring so many `rows` into another order, even one that is known.
    fn least_to_move(&self, rows: usize) -> u64 {
        self.scratch.circuit.costs.weigh_moves(rows, Pass::IN_A_SHUFFLE)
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
    /// What a plan adds to the cost, and whether it sorts. Totals take a sort that has been built for free, so this has to
    /// be asked before a rival builds one.
    pub fn cost_of(&mut self, plan: &mut Candidate) -> Planned<(Cost, bool)> {
        let built = self.memo.built(plan)?;
        Ok((self.tentatively(|o| o.memo.tally.charge(&o.memo.scratch.circuit, &built.wires)), built.sorts))
    }

    /// Does `work` that is stopped once it has added so many `operations`. Also says whether it was.
    fn for_at_most<T>(
        &mut self,
        operations: usize,
        work: impl FnOnce(&mut Self) -> Planned<T>,
    ) -> (Planned<T>, bool) {
        let (outer, known) = (self.memo.stop_at, self.memo.best.clone());
        self.memo.stop_at = outer.min(self.memo.circuit().size() + operations);
        let had_given_way = std::mem::take(&mut self.memo.has_given_way);
        let done = work(self);
        let is_over = (self.memo.circuit().size() > std::mem::replace(&mut self.memo.stop_at, outer))
            | std::mem::replace(&mut self.memo.has_given_way, had_given_way);
        if is_over {
            // What has found no plan here may find one when it is not stopped.
            self.memo.best.retain(|column, best| best.is_ok() || known.contains_key(column));
        }
        let was_stopped = is_over && done.is_err();
        (done, was_stopped)
    }

    /// Whether a sort beats scans, which may have been led to a sort of their own by rules.
    pub fn does_sort_win(&self, of_sort: Cost, of_scans: Cost, both_sort: bool) -> bool {
        if both_sort {
            return self.memo.scratch.circuit.costs.cheapest(&[of_scans, of_sort]) == Some(1);
        }
        // A sort that sends more than the scans has to win on links that are three times as slow too.
        self.weigh(of_sort) + of_sort.gates.saturating_sub(of_scans.gates) < self.weigh(of_scans)
    }

    /// What it weighs at least to sort the rows by a `key`, and to bring a result back.
    pub(super) fn least_to_sort(&mut self, key: &SortKey) -> u64 {
        let shape = match *key {
            SortKey::Range(path) => self.memo.emitter().timeline(path).keys.shape,
            SortKey::Values(_) => self.memo.emitter().timeline(self.path).keys.shape,
        };
        let bits = match key {
            SortKey::Range(_) => bits_for(shape.rows() as u128),
            SortKey::Values(nodes) => {
                // The rows can take only one stored order.
                let values = Vec::from_iter(nodes.iter().map(|&node| self.bits_to_sort(node)));
                let ordered = values.iter().filter(|(_, has_order)| *has_order).map(|it| it.0).max();
                values.iter().map(|it| it.0).sum::<usize>() - ordered.unwrap_or(0)
            }
        };
        sort::least_cost(self.memo.circuit(), shape.rows(), bits) + 2 * self.memo.least_to_move(shape.rows())
    }

    /// The bits of a value, and whether it has a stored order.
    fn bits_to_sort(&mut self, node: NodeId) -> (usize, bool) {
        let Ok(value) = self.memo.value(node) else { return (0, false) };
        let (c, value) = (self.memo.circuit(), value.with_null(Wire::ZERO));
        let bits = value.stored_key(c);
        let secret = bits.iter().filter(|bit| bit.as_constant().is_none()).count();
        let least = value.domain_size().map_or(secret, |size| secret.min(bits_for(size.max(1) as u128 - 1)));
        (least, Regrouped::has_stored_order(c, &bits))
    }
}

/// The cheaper of what `by_scans` and `by_sorting` plan. If neither has a plan, the former says why.
pub fn unless_scans_are_cheaper<'o, 'a>(
    o: &mut Optimizer<'o, 'a>,
    key: SortKey,
    mut by_scans: impl FnMut(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
    by_sorting: impl FnOnce(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
) -> Planned<NodeId> {
    let room = o.memo.room();
    // A query that runs out of steps has all its pairs listed, which costs far more than a needless sort.
    if o.memo.is_short_of_steps() {
        return by_sorting(o).or_else(|_| by_scans(o));
    }
    let (scans, were_stopped) = o.for_at_most(OPERATIONS_BESIDE_A_SORT, |o| o.costed(&mut by_scans));
    // Scans that have come to nothing must not take the room of the sort, or of what follows it.
    let by_sorting = |o: &mut Optimizer<'o, 'a>| {
        let limit = o.memo.emitted.max_operations;
        o.memo.emitted.max_operations = o.memo.circuit().size() + room;
        by_sorting(o).inspect_err(|_| o.memo.emitted.max_operations = limit)
    };
    let (of_scans, scans) = match scans {
        Ok(costed) => costed,
        Err(_) if were_stopped => return by_sorting(o).or_else(|_| by_scans(o)),
        Err(obstacle) => return by_sorting(o).map_err(|_| obstacle),
    };
    // A sort is not tried for the rounds that it might save, which are nearly all the weight of a small table.
    let (weight, rows) =
        (o.weigh(Cost { rounds: 0, ..of_scans }), o.memo.emitter().timeline(o.path).keys.shape.rows());
    let least = o.least_to_sort(&key);
    let is_forced = o.memo.scratch.options.prefers_sorts
        || o.memo.sorts.are_taken && weight >= o.memo.least_to_move(rows);
    if (is_forced || weight > least)
        && let Ok((of_sort, sorted)) = o.costed(by_sorting)
        && (is_forced
            || o.does_sort_win(
                of_sort,
                of_scans,
                o.memo.emitted.reads_a_sort(scans) || of_scans.moves.rows > 0,
            ))
    {
        return Ok(sorted);
    }
    let [avoided, sort] = o.memo.sorts.avoided.entry(o.path).or_insert([0, least]);
    (*avoided, *sort) = (*avoided + weight, least.min(*sort));
    Ok(scans)
}

/// A lookup that has residual predicates, as `by_scans` plans it, or else in another order.
pub fn look_up<'o, 'a>(
    o: &mut Optimizer<'o, 'a>,
    lookup: &Lookup,
    mut by_scans: impl FnMut(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
) -> Planned<NodeId> {
    let rows = [lookup.source, lookup.target];
    if o.memo.sorts.by_scans.contains(&rows) {
        return by_scans(o);
    }
    if let Some(range) = ranges::Range::in_projection(o, lookup) {
        return unless_scans_are_cheaper(o, range.key(), by_scans, |o| range.plan(o));
    }
    let (equalities, others) = lookup.equalities(o.form);
    if equalities.is_empty() || !o.form.reads_only(&lookup.argument, lookup.source) {
        return unless_scans_are_cheaper(o, SortKey::Range(o.path), by_scans, |o| ranges::look_up(o, lookup));
    }
    // Once the rows are sorted, it costs little to sort by all the equalities. So no case of one of them sorts.
    let mut without_sorts = BTreeMap::new();
    let mut by_scans_alone = |o: &mut Optimizer<'o, 'a>| {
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
        false => {
            let shared = |it: &Equality| o.tentatively(|o| o.value_at(lookup.source, &it.theirs)).ok();
            let key = SortKey::Values(equalities.iter().filter_map(shared).collect());
            unless_scans_are_cheaper(o, key, by_scans_alone, by_sorting)
        }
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
    mut by_scan: impl FnMut(&mut Optimizer<'o, 'a>) -> Planned<NodeId>,
) -> Planned<NodeId> {
    let is_far = [lookup.days.low, lookup.days.high].into_iter().flatten().any(|days| days.abs() > 1);
    match (is_far && lookup.kind != Kind::Exists).then(|| ranges::Range::in_projection(o, lookup)).flatten() {
        Some(range) => unless_scans_are_cheaper(o, range.key(), by_scan, |o| range.plan(o)),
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
