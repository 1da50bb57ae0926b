//! Carries supports through the operators that read cells.
//!
//! A value that is computed within one row has all the supports of what it reads. One that sums up many rows, as a
//! grand total does, has the patients of them all (see `members` and `estimates`). So a small row that is not itself shown hides nothing.
//!
//! Self-service is stricter: there it has the supports of the smallest, since a total less the rows that are shown
//! would be the row that is not.

use std::collections::BTreeMap;

use trefoil_sql::{
    Aggregate, AggregateFunction, Bound, ColumnId, ColumnIds, ColumnSet, Comparison, Frame, Function,
    JoinKind, Rel, Scalar, SortKey, Type, WindowFunction,
};

use crate::borrowed::copying;
use crate::counting::{aggregates_of, columns_read_by};
use crate::members::{Members, Recount};
use crate::subqueries::fed_by;
use crate::{Guard, Place, coalesce, pass_through};

/// The supports of a relation of cells. Each is one of its columns.
#[derive(Clone, Default)]
pub(crate) struct Cells {
    /// What the presence of a row rests on, and so its keys.
    pub row: ColumnSet,
    /// Those of them that decide only how often a row is there, as the matches of an outer join do.
    pub repeating: ColumnSet,
    /// What each other column rests on besides.
    pub columns: BTreeMap<ColumnId, ColumnSet>,
    /// The supports that count a row's own patients.
    pub own: ColumnSet,
    /// The supports that count no patient in two rows.
    pub additive: ColumnSet,
    /// Whom the supports count, where that is known.
    pub members: BTreeMap<ColumnId, Members>,
    /// Whether a union or a join has put its rows together, so that a small one can have the keys of any other.
    pub is_mixed: bool,
    /// If so, the supports of one aggregate's groups, which joins have only given more columns.
    pub unmixed: ColumnSet,
}

impl Cells {
    pub fn supports_of(&self, columns: &ColumnSet) -> ColumnSet {
        columns.iter().filter_map(|id| self.columns.get(id)).flatten().copied().collect()
    }

    /// Notes that some `supports` decide which rows there are.
    fn choose_by(&mut self, supports: ColumnSet) {
        self.repeating = &self.repeating - &supports;
        self.row.extend(supports);
    }

    /// Those of some `supports` that can be small for want of other patients than a large row's own.
    pub fn of_others(&self, supports: &ColumnSet) -> ColumnSet {
        supports - &(&(&self.row | &self.own) - &self.repeating)
    }

    /// The supports that no union or join has put beside the keys of other rows.
    pub fn unmixed(&self) -> ColumnSet {
        if self.is_mixed { self.unmixed.clone() } else { self.all() }
    }

    /// Whether it rests on nobody, as constants do.
    pub fn is_public(&self) -> bool {
        self.all().is_empty()
    }

    /// Whom a `combined` support has to count in `rel`, if it is only a bound, and they can be listed.
    fn members_of(&self, combined: &Aggregate, rel: &Rel) -> Option<&Members> {
        let members = self.members.get(&combined.argument.as_column()?)?;
        (combined.function == AggregateFunction::Max && rel.is_unique_on(&members.keys().collect()))
            .then_some(members)
    }

    pub fn all(&self) -> ColumnSet {
        self.columns.values().flatten().chain(&self.row).copied().collect()
    }
}

/// How a semi join, an anti join or a mark join follows from its number of matches.
pub(crate) struct Test {
    pub kind: JoinKind,
    pub matches: ColumnId,
}

impl Test {
    /// Undoes [`as_group_join`].
    pub fn applied(self, node: Rel) -> Rel {
        let has_match = Scalar::from(self.matches).compare(Comparison::Gt, Scalar::integer(0));
        match self.kind {
            JoinKind::Mark(mark) => node.extend(vec![(mark, has_match)]),
            JoinKind::Semi => node.filter(has_match),
            _ => node.filter(!has_match),
        }
    }
}

/// A join that tests for matches, as one that counts them. Any other node stays as it is.
pub(crate) fn as_group_join(mut node: Rel, ids: &mut ColumnIds) -> (Rel, Option<Test>) {
    let Rel::Join { kind: kind @ (JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_)), .. } = &mut node
    else {
        return (node, None);
    };
    let matches = ids.fresh(Type::Integer);
    let kind = std::mem::replace(kind, JoinKind::Group(vec![(matches, Aggregate::count_rows())]));
    (node, Some(Test { kind, matches }))
}

/// The least of some supports, or NULL if there are none.
pub(crate) fn weakest(supports: &ColumnSet) -> Scalar {
    let mut supports: Vec<Scalar> = supports.iter().map(|&id| id.into()).collect();
    if supports.len() > 1 {
        return Scalar::Call(Function::Least, supports);
    }
    supports.pop().unwrap_or(Scalar::null(Type::Integer))
}

impl Guard<'_> {
    /// An operator whose inputs are all cells.
    pub(crate) fn of_cells(&mut self, mut node: Rel, mut inputs: Vec<Cells>, place: Place) -> (Rel, Cells) {
        if let Rel::UnionAll { .. } = node {
            let cells = self.union_of_cells(&mut node, &inputs);
            return (node, cells);
        }
        let mut cells = inputs.pop().unwrap_or_default();
        match &node {
            Rel::Project { columns, .. } => {
                cells.columns =
                    columns.iter().map(|(id, value)| (*id, self.supports_of_value(&cells, value))).collect();
                let needed = cells.all().into_iter().chain(cells.members.values().flat_map(Members::keys));
                needed.for_each(|column| pass_through(&mut node, column));
            }
            Rel::Filter { input, predicate } => {
                let (mut read, mut deciding) = (ColumnSet::new(), ColumnSet::new());
                for term in predicate.conjuncts().iter().filter(|term| !self.tests_for_zero(term)) {
                    let supports = cells.supports_of(&term.columns());
                    deciding.extend(supports.iter().filter(|&&id| !self.demands_enough(term, id)));
                    read.extend(supports);
                }
                // Many small cells can make a large one, so the aggregate checks those.
                if place >= Place::Aggregated {
                    self.summed_up.extend(&(&deciding - &cells.of_others(&deciding)) - &cells.row);
                    deciding = cells.of_others(&deciding);
                }
                self.check_deciding(input, &cells, &deciding);
                cells.choose_by(read);
            }
            Rel::Sort { limit: Some(_), .. } | Rel::Sort { offset: 1.., .. } => {
                node = self.page_of_cells(node, &mut cells, place);
            }
            Rel::Window { .. } => {
                let made = node.columns_made();
                (node, cells) = self.window_of_cells(node, cells, place);
                // Other rows can mask a window. If it decides which rows there are, they would take large ones away.
                let deciding = made.into_iter().filter(|&id| fed_by(&self.query, [id].into()).is_none());
                if self.disclosure.suppresses {
                    let deciding = cells.supports_of(&deciding.collect());
                    self.check_condition(&node, &cells.row, &deciding);
                    self.checked.extend(&deciding);
                    cells.own.extend(deciding);
                }
            }
            Rel::Aggregate { .. } => return self.aggregate_of_cells(node, Cells::default(), &cells, place),
            Rel::Join { kind, .. } if kind.keeps_right_columns() => {
                return self.join_of_cells(node, inputs.remove(0), cells, place);
            }
            Rel::Join { .. } => return self.aggregate_of_cells(node, inputs.remove(0), &cells, place),
            _ => {}
        }
        (node, cells)
    }

    /// Withholds the answer if the `deciding` supports would leave out one of some `rows` that is large itself.
    /// That is checked before they decide its presence or its place, so the error tells what masks would.
    pub(crate) fn check_deciding(&mut self, rows: &Rel, cells: &Cells, deciding: &ColumnSet) {
        let others = &(deciding - &(&cells.row - &cells.repeating)) - &self.checked;
        if self.can_lose_rows && !others.is_empty() {
            let own = &(&cells.row - &cells.repeating) | &(deciding - &others);
            let is_small = Scalar::any(own.iter().map(|&id| self.is_small(self.at_most(id.into()))));
            // A row that can have several matches may have a small one besides, and none must look like a few.
            let may_be_few = !self.disclosure.shows_zeros && !cells.repeating.is_empty();
            let is_few = if may_be_few { Scalar::TRUE } else { self.any_is_small(&others) };
            self.withhold_if_any(rows, Scalar::all([is_few, !is_small]));
        }
    }

    /// Whether `term` is `n > 0`, of a count whose mask tells as much.
    fn tests_for_zero(&self, term: &Scalar) -> bool {
        matches!(term, Scalar::Compare(Comparison::Gt, count, zero) if zero.as_number() == Some(0)
            && self.disclosure.suppresses && self.disclosure.shows_zeros && count.as_column().is_some_and(|id| self.tallies.contains(&id)))
    }

    /// Whether `term` is `n >= 11`, where `n` is the count in `support`. A row that it drops is not in PostgreSQL's answer.
    fn demands_enough(&self, term: &Scalar, support: ColumnId) -> bool {
        let Scalar::Compare(how @ (Comparison::Ge | Comparison::Gt), count, limit) = term else {
            return false;
        };
        let least = limit.as_number().map(|limit| limit.saturating_add((*how == Comparison::Gt).into()));
        self.counts.get(&support).is_some_and(|&id| **count == id.into())
            && least >= Some(self.disclosure.min_cell.into())
    }

    /// An inner LIMIT. Where it takes just the first row, that is a value like a scalar subquery's, and is masked if it is small.
    fn page_of_cells(&mut self, sort: Rel, cells: &mut Cells, place: Place) -> Rel {
        let has_several =
            matches!(sort, Rel::Sort { offset: 1.., .. }) || !sort.is_unique_on(&ColumnSet::new());
        let is_checked = self.disclosure.suppresses && has_several;
        let read = cells.supports_of(&sort.columns_read());
        if is_checked {
            self.check_condition(sort.inputs()[0], &cells.row, &read);
        } else {
            self.check_deciding(sort.inputs()[0], cells, &read);
        }
        cells.choose_by(&cells.row | &read);
        let supports = cells.row.clone();
        let page = self.rest_on_page(sort, cells, &supports, place);
        // In self-service one small row takes all the others with it.
        if self.is_self_service {
            self.paged.extend(&cells.row);
        }
        // A page with no rows must look the same.
        if is_checked && self.is_self_service && !supports.is_empty() {
            self.withhold_unless_any(&page, !self.any_is_small(&cells.row));
        }
        page
    }

    /// Which rows a LIMIT keeps depends on how many come before them. So each rests on the `supports` of all, up to the
    /// end of the page. Resting on just those before it would show the place of a small row.
    pub(crate) fn rest_on_page(
        &mut self,
        sort: Rel,
        cells: &mut Cells,
        supports: &ColumnSet,
        place: Place,
    ) -> Rel {
        let Rel::Sort { input, keys, offset, limit } = sort else { unreachable!("it is a sort") };
        let end = limit.map(|limit| limit.saturating_add(offset));
        let first = Rel::Sort { input, keys: keys.clone(), offset: 0, limit: end };
        let (partition, order, functions, mut counted) = Default::default();
        let mut page = Rel::Window { input: Box::new(first.clone()), partition, order, functions };
        let (rows, all) = (cells.clone(), WindowFunction::Aggregate(Aggregate::count_rows(), Frame::WHOLE));
        for &support in supports {
            let of_page =
                self.over_the_same_rows(&mut page, &mut counted, (&first, &rows, place), support, &all);
            self.nested.extend(&of_page);
            cells.row.extend(of_page);
        }
        let page = page.extend(counted);
        if offset == 0 { page } else { Rel::Sort { input: Box::new(page), keys, offset, limit } }
    }

    /// Applies the `test` to the join that counts its matches.
    pub(crate) fn tested(&mut self, node: Rel, mut cells: Cells, test: Option<Test>) -> (Rel, Cells) {
        let Some(test) = test else { return (node, cells) };
        let supports = cells.columns.remove(&test.matches).unwrap_or_default();
        self.repeated.extend(&supports);
        match test.kind {
            JoinKind::Mark(mark) => _ = cells.columns.insert(mark, supports),
            _ => {
                // A row that is kept for want of matches has none to hide, if a zero is shown.
                let is_exact = test.kind == JoinKind::Anti && self.disclosure.shows_zeros;
                let deciding = if is_exact { &supports & &cells.all() } else { supports.clone() };
                self.check_deciding(&node, &cells, &deciding);
                cells.choose_by(supports);
            }
        }
        (test.applied(node), cells)
    }

    fn union_of_cells(&mut self, union: &mut Rel, inputs: &[Cells]) -> Cells {
        let Rel::UnionAll { columns, .. } = union.clone() else { unreachable!("it is a union") };
        let mut made: BTreeMap<Vec<ColumnSet>, ColumnId> = BTreeMap::new();
        let mut united = |each: Vec<ColumnSet>| {
            if each.iter().all(ColumnSet::is_empty) {
                return ColumnSet::new();
            }
            let values = each.iter().map(|it| self.smallest(it)).collect();
            let is_repeated = each.iter().any(|it| !it.is_disjoint(&self.repeated));
            let mut resting = each.iter().filter(|it| !it.is_empty());
            let is_nested =
                resting.next().is_some_and(|it| it.is_subset(&self.nested)) && resting.next().is_none();
            let united = *made.entry(each).or_insert_with(|| self.add_to_union(union, values));
            self.repeated.extend(is_repeated.then_some(united));
            self.nested.extend(is_nested.then_some(united));
            ColumnSet::from([united])
        };
        let row = united(inputs.iter().map(|cells| cells.row.clone()).collect());
        let mut cells = Cells { row, is_mixed: true, ..Cells::default() };
        for (id, sources) in columns {
            let each = inputs.iter().zip(sources).map(|(cells, id)| cells.supports_of(&[id].into()));
            let each = Vec::from_iter(each);
            let is_own = inputs.iter().zip(&each).all(|(cells, it)| cells.of_others(it).is_empty());
            let supports = united(each);
            cells.own.extend(supports.iter().filter(|_| is_own));
            cells.columns.insert(id, supports);
        }
        cells
    }

    /// A support that is NULL where there is no row, as one that is 0 there if none must look like a few.
    pub(crate) fn or_nobody(
        &mut self,
        supports: &mut Vec<(ColumnId, Scalar)>,
        support: ColumnId,
    ) -> ColumnId {
        if self.disclosure.shows_zeros {
            return support;
        }
        let id = self.find_or_add(supports, coalesce(support.into(), Scalar::integer(0)), Type::Integer);
        self.repeated.extend(self.repeated.contains(&support).then_some(id));
        self.nested.extend(self.nested.contains(&support).then_some(id));
        id
    }

    /// The supports of an aggregate of many rows, from one of theirs.
    fn combined(&self, rows: &Cells, support: ColumnId, of: &Aggregate) -> Vec<Aggregate> {
        // The least of some counts is one of them, and likely the small one.
        let argument = of.argument.as_column().filter(|id| !self.split_keys.contains(id));
        let is_counted = argument.is_some_and(|id| rows.columns.get(&id).is_some_and(|it| !it.is_empty()));
        let function = if self.is_self_service || of.function == AggregateFunction::Min && is_counted {
            AggregateFunction::Min
        } else if rows.additive.contains(&support) {
            AggregateFunction::Sum
        } else {
            AggregateFunction::Max
        };
        let of_rows = |filter| Aggregate {
            filter: trefoil_sql::simplify(filter),
            ..Aggregate::new(function, support.into())
        };
        let known = self.contributions(&Aggregate {
            function: AggregateFunction::Count,
            distinct: false,
            ..of.clone()
        });
        // The least over all the rows with a value is no more than that over those that contribute.
        let contributing = (function != AggregateFunction::Min).then(|| self.contributions(of).conditions());
        known.conditions().chain(contributing.into_iter().flatten()).map(of_rows).collect()
    }

    /// An aggregate of `rows`; or a join that adds such aggregates to `cells`.
    fn aggregate_of_cells(
        &mut self,
        node: Rel,
        mut cells: Cells,
        rows: &Cells,
        place: Place,
    ) -> (Rel, Cells) {
        let (mut node, test) = as_group_join(node, self.ids);
        let grouped_by = match &node {
            Rel::Aggregate { keys, .. } => keys.iter().copied().collect(),
            Rel::Join { on, .. } => on.columns(),
            _ => unreachable!("nothing else has aggregates"),
        };
        let is_join = matches!(node, Rel::Join { .. });
        let (mut counted, mut recounts, mut supports) = (Vec::new(), Vec::new(), Vec::new());
        let (asked, mut tests) = (aggregates_of(&mut node).clone(), Vec::new());
        // One match that could be shown decides a test, whatever small ones there are besides.
        let of_match = &rows.row | &rows.supports_of(&grouped_by);
        let best_match =
            (test.is_some() && !of_match.is_empty()).then(|| self.best_row(&mut node, &of_match));
        // If the rows are all large or all small, a missing match is no small one.
        let is_checked = self.can_lose_rows
            && test.as_ref().is_some_and(|test| test.kind == JoinKind::Semi)
            && !of_match.is_empty()
            && of_match.is_subset(&self.paged)
            && cells.supports_of(&grouped_by).is_subset(&cells.row);
        if is_checked {
            self.withhold_unless_any(node.inputs()[1], !self.any_is_small(&of_match));
        }
        let is_public = cells.is_public() && test.is_none();
        for (id, aggregate) in asked {
            let read = &grouped_by | &columns_read_by(&aggregate);
            let mut own = cells.supports_of(&read);
            // Where it reads others' values, even its own patients add nothing for want of those.
            let is_own = is_public && rows.of_others(&(&rows.row | &rows.supports_of(&read))).is_empty();
            for support in &rows.row | &rows.supports_of(&read) {
                for combined in self.combined(rows, support, &aggregate) {
                    let combined = self.add_combined(&mut node, &mut counted, &mut recounts, rows, combined);
                    let mut combined = self.or_nobody(&mut supports, combined);
                    if let Some(best) = best_match {
                        combined = self.unless_shown(&mut tests, &mut cells, combined, best);
                    }
                    cells.additive.extend((!is_join && rows.additive.contains(&support)).then_some(combined));
                    cells.own.extend((is_own || is_checked).then_some(combined));
                    self.checked.extend(is_checked.then_some(combined));
                    own.insert(combined);
                }
            }
            cells.columns.insert(id, own);
        }
        let (mut needed, mut of_groups) = (ColumnSet::new(), Vec::new());
        if !is_join && !grouped_by.is_empty() {
            needed = &(&rows.row - &rows.repeating) | &rows.supports_of(&grouped_by);
            // A further aggregate may have no need of those keys (see `splits`).
            if place < Place::Aggregated {
                self.check_deciding(node.inputs()[0], rows, &(&needed - &(&rows.own & &rows.repeating)));
            }
        }
        let mut filtering = ColumnSet::new();
        for &support in &needed {
            let splits = !rows.row.contains(&support) || rows.repeating.contains(&support);
            let borne = rows.columns.iter().filter(|(_, own)| own.contains(&support)).map(|(id, _)| *id);
            let borne = splits.then(|| ColumnSet::from_iter(borne));
            for combined in self.combined(rows, support, &Aggregate::count_rows()) {
                let id = self.add_combined(&mut node, &mut counted, &mut recounts, rows, combined);
                filtering.extend(self.summed_up.contains(&support).then_some(id));
                of_groups.push((id, borne.clone()));
            }
        }
        // Elsewhere all the rows have the same supports, so a large row makes its group large.
        let can_differ = rows.is_mixed || needed.len() > 1 || !rows.supports_of(&grouped_by).is_empty();
        let best = (can_differ && !needed.is_empty()).then(|| self.best_row(&mut node, &needed));
        let node = self.recounted(node, recounts, &mut cells);
        for (id, _) in &mut of_groups {
            let has_filtered = filtering.remove(id);
            *id = best.map_or(*id, |best| self.unless_shown(&mut supports, &mut cells, *id, best));
            filtering.extend(has_filtered.then_some(*id));
            cells.row.insert(*id);
        }
        let node = node.extend(counted).extend(supports).extend(tests);
        self.check_deciding(&node, &Cells { row: &cells.row - &filtering, ..cells.clone() }, &filtering);
        self.note_splits(&node, &mut cells, &grouped_by, of_groups, place);
        self.tested(node, cells, test)
    }

    /// Adds to some `groups` whether any of their rows could be shown with these `supports`, and the support of the best.
    fn best_row(&mut self, groups: &mut Rel, supports: &ColumnSet) -> [ColumnId; 2] {
        let is_shown = !self.any_is_small(supports);
        let largest = Aggregate {
            filter: is_shown.clone(),
            ..Aggregate::new(AggregateFunction::Max, weakest(supports))
        };
        [Aggregate::new(AggregateFunction::Max, is_shown), largest].map(|it| {
            let ty = it.ty();
            self.find_or_add(aggregates_of(groups), it, ty)
        })
    }

    /// A group's `support`, unless it is small though a row of the group could be shown. That row alone tells the key, and
    /// a gap would tell that a small one has the same.
    fn unless_shown(
        &mut self,
        supports: &mut Vec<(ColumnId, Scalar)>,
        groups: &mut Cells,
        support: ColumnId,
        [is_shown, best]: [ColumnId; 2],
    ) -> ColumnId {
        let value =
            Scalar::all([is_shown.into(), self.is_small(support.into())]).choose(best.into(), support.into());
        let id = self.find_or_add(supports, value, Type::Integer);
        groups.additive.extend(groups.additive.contains(&support).then_some(id));
        groups.members.extend(groups.members.get(&support).cloned().map(|members| (id, members)));
        id
    }

    /// Adds a `combined` support of some `rows` to an aggregate or a join. Where it is only a bound, one of the `recounts`
    /// takes its place, or else an estimate among the `columns`.
    fn add_combined(
        &mut self,
        node: &mut Rel,
        columns: &mut Vec<(ColumnId, Scalar)>,
        recounts: &mut Vec<Recount>,
        rows: &Cells,
        combined: Aggregate,
    ) -> ColumnId {
        let members =
            if let Rel::Aggregate { input, .. } = node { rows.members_of(&combined, input) } else { None };
        let partition = combined.argument.as_column().and_then(|support| self.nested_within.get(&support));
        let is_nested = matches!((&*node, partition), (Rel::Aggregate { keys, .. }, Some(partition))
            if partition.iter().all(|key| keys.contains(key)));
        let aggregates = aggregates_of(node);
        if is_nested {
            return self.find_or_add(aggregates, combined, Type::Integer);
        }
        let Some(members) = members else {
            return self.add_estimated((aggregates, |it| it), columns, combined);
        };
        let filter = has_members(&combined);
        let largest = self.find_or_add(aggregates, combined, Type::Integer);
        self.recount(recounts, members, filter, largest)
    }

    /// Adds a `combined` support to the `folds`, which are aggregates or window functions. If it is that of the largest
    /// row, it is only a bound: an estimate takes its place, as one more of the `columns` that are computed from those.
    fn add_estimated<T: PartialEq>(
        &mut self,
        (folds, as_fold): (&mut Vec<(ColumnId, T)>, impl Fn(Aggregate) -> T),
        columns: &mut Vec<(ColumnId, Scalar)>,
        combined: Aggregate,
    ) -> ColumnId {
        let id = self.find_or_add(folds, as_fold(combined.clone()), Type::Integer);
        let is_nested = combined.argument.as_column().is_some_and(|support| self.nested.contains(&support));
        if combined.function != AggregateFunction::Max || is_nested {
            self.nested.extend(is_nested.then_some(id));
            return id;
        }
        let all = self.all_behind(combined.argument, None, combined.filter);
        let high = self.find_or_add(folds, as_fold(all), Type::Integer);
        let estimate = self.estimate(id.into(), high.into());
        self.find_or_add(columns, estimate, Type::Integer)
    }

    fn window_of_cells(&mut self, mut node: Rel, mut cells: Cells, place: Place) -> (Rel, Cells) {
        let Rel::Window { input, partition, order, functions } = node.clone() else {
            unreachable!("it is a window")
        };
        let placed_by = partition.iter().copied().chain(order.iter().map(|key| key.column)).collect();
        let (mut of_partition, mut of_all, mut supports) = (Vec::new(), Vec::new(), Vec::new());
        // The masks of one partition alone would show the key or the cell that has put a small row there.
        let is_by_cell = !cells.supports_of(&partition.iter().copied().collect()).is_empty();
        let (unmixed, mut deciding) = (cells.unmixed(), ColumnSet::new());
        // A row's number tells how often the row is there.
        cells.repeating.clear();
        let (rows, mut counted) = (cells.clone(), Vec::new());
        for (id, function) in functions {
            let read = function.scalars().into_iter().flat_map(Scalar::columns).collect();
            let mut own = rows.supports_of(&placed_by);
            // Where a zero is shown, a rank among other rows tells no more about a small one than a count for each would.
            if self.is_self_service || rows.is_mixed && !self.disclosure.shows_zeros {
                for support in &(&rows.row | &own) | &rows.supports_of(&read) {
                    // By the number of patients, from the top, no small row comes before a large one.
                    let is_count =
                        |key: &SortKey| key.descending && self.counts.get(&support) == Some(&key.column);
                    let is_last =
                        !rows.is_mixed && rows.row.contains(&support) && order.first().is_some_and(is_count);
                    if is_last
                        && matches!(
                            function,
                            WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank
                        )
                    {
                        continue;
                    }
                    let least = WindowFunction::Aggregate(
                        Aggregate::new(AggregateFunction::Min, support.into()),
                        Frame::WHOLE,
                    );
                    let spreads = !partition.is_empty() && (is_by_cell || !unmixed.contains(&support));
                    deciding.extend((spreads && self.decide_rows([id].into())).then_some(support));
                    let strictest = if spreads { &mut of_all } else { &mut of_partition };
                    let least = self.find_or_add(strictest, least, Type::Integer);
                    self.repeated.insert(least);
                    own.insert(least);
                }
            } else {
                for support in &rows.row | &rows.supports_of(&read) {
                    for moved in self.over_the_same_rows(
                        &mut node,
                        &mut counted,
                        (&input, &rows, place),
                        support,
                        &function,
                    ) {
                        own.insert(self.or_nobody(&mut supports, moved));
                    }
                }
            }
            cells.columns.insert(id, own);
        }
        // Partitions that have no small row would vanish too.
        if self.disclosure.suppresses && !deciding.is_empty() {
            self.withhold_if_any(&input, self.any_is_small(&deciding));
        }
        for (partition, functions) in [(partition, of_partition), (Vec::new(), of_all)] {
            if !functions.is_empty() {
                node = Rel::Window { input: Box::new(node), partition, order: Vec::new(), functions };
            }
        }
        (node.extend(counted).extend(supports), cells)
    }

    /// Adds to a `window` of `input` the supports of what `function` takes from other rows. A rank takes no value from them.
    fn over_the_same_rows(
        &mut self,
        window: &mut Rel,
        counted: &mut Vec<(ColumnId, Scalar)>,
        (input, rows, place): (&Rel, &Cells, Place),
        support: ColumnId,
        function: &WindowFunction,
    ) -> Vec<ColumnId> {
        let WindowFunction::Aggregate(of, frame) = function else {
            let moved = (!function.scalars().is_empty()).then(|| copying(function, support));
            return Vec::from_iter(moved.map(|it| self.find_or_add(functions_of(window), it, Type::Integer)));
        };
        let over = |it| WindowFunction::Aggregate(it, *frame);
        // A row is shown only if it has enough patients itself, and they are then enough for any frame that has it.
        let has_own_row =
            !matches!(frame.start, Bound::Offset(1..)) && !matches!(frame.end, Bound::Offset(..0));
        let is_enough = place < Place::Aggregated
            && has_own_row
            && rows.row.contains(&support)
            && of.filter == Scalar::TRUE;
        let is_running = frame.start == Bound::Unbounded || frame.end == Bound::Unbounded;
        let Rel::Window { partition, .. } = window else { unreachable!("it is a window") };
        let partition = ColumnSet::from_iter(partition.iter().copied());
        let each = self.combined(rows, support, of);
        let add = |combined: Aggregate| {
            let members = rows.members_of(&combined, input).filter(|_| !is_enough);
            let count = members
                .and_then(|it| self.recounted_over(window, *frame, it, &has_members(&combined), input));
            let is_exact = count.is_some() || combined.function == AggregateFunction::Sum;
            let id = if let Some(count) = count {
                let largest = self.find_or_add(functions_of(window), over(combined), Type::Integer);
                let support = self.at_least_largest(count, largest);
                self.find_or_add(counted, support, Type::Integer)
            } else {
                self.add_estimated((functions_of(window), over), counted, combined)
            };
            if is_running && is_exact && partition.is_empty() {
                self.nested.insert(id);
            } else if is_running && is_exact {
                self.nested_within.insert(id, partition.clone());
            }
            id
        };
        each.into_iter().map(add).collect()
    }
}

fn functions_of(window: &mut Rel) -> &mut Vec<(ColumnId, WindowFunction)> {
    let Rel::Window { functions, .. } = window else { unreachable!("it is a window") };
    functions
}

/// The cells that a `combined` support reads. After an outer join, a row may have none.
fn has_members(combined: &Aggregate) -> Scalar {
    Scalar::all([combined.filter.clone(), !combined.argument.clone().is_null()])
}
