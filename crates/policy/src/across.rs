//! Rules 1 and 3: a value that is made of many rows rests on the patients behind all those that contribute to it.
//!
//! In self-service, one that is made of many cells rests on the smallest. A total less the rows that are shown would be
//! the row that is not.

use std::rc::Rc;

use trefoil_schema::Column;
use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnSet, Comparison, Frame, Function, Rel, Scalar, SortKey,
    Type, WindowFunction,
};

use crate::constants::Contributions;
use crate::counting::{Across, aggregates_of, least};
use crate::lineage::is_declared;
use crate::regrouped::Origin;
use crate::support::{Members, Set, Support, Supports};
use crate::terms::copying;
use crate::{Guard, Place, SparseKeys, refusal};

/// A key with more possible values is *fine*. Its groups are often all small, so each keeps a witness.
const MAX_COARSE_VALUES: f64 = 4096.0;
/// Each witness takes a sort to count. A value with more counts has the others as one.
const MAX_COUNTS: usize = 4;

impl Guard<'_> {
    /// A `GROUP BY`, or an aggregate without keys.
    pub(crate) fn grouped(&mut self, node: Rel, rows: Supports, place: Place) -> (Rel, Supports) {
        let Rel::Aggregate { input, keys, aggregates } = &node else { unreachable!("it is an aggregate") };
        let (input, keys, aggregates) = (Rc::new((**input).clone()), keys.clone(), aggregates.clone());
        let names_somebody = |key: &ColumnId| {
            rows.copies.contains_key(key) || self.identifier_in(&(*key).into()).is_some_and(is_declared)
        };
        let mut groups = Supports {
            is_personal: rows.is_personal && keys.iter().any(names_somebody),
            ..Supports::default()
        };
        let is_cut = rows.is_personal && !groups.is_personal;
        let mut across = self.across(node, rows.clone());
        let is_fine = keys.iter().any(|&key| self.is_fine(&key.into()));
        (across.is_shown, across.keeps_witnesses) =
            (place == Place::Shown, place >= Place::Grouped && (is_fine || groups.is_personal));

        if !groups.is_personal && !keys.is_empty() && place < Place::Grouped {
            let has_periods = keys.iter().any(|&key| self.known.bounds.of(&key.into()).is_open_period);
            let keys = [(is_fine, SparseKeys::Fine), (has_periods, SparseKeys::Periods)]
                .into_iter()
                .find(|it| is_cut && it.0);
            self.findings.has_groups = true;
            self.findings.has_loose_bound |= is_cut && is_fine;
            self.findings.sparse_keys = self.findings.sparse_keys.max(keys.map(|it| it.1));
        }

        // A patient who is a key is still one patient.
        let mut kept = Vec::new();
        for patient in ColumnSet::from_iter(rows.copies.values().copied()) {
            let key = rows.names(patient, &across.not_null).into_iter().find(|id| keys.contains(id));
            kept.extend(key.map(|key| (patient, key)));
        }
        let mut made =
            Made { kept: kept.iter().map(|it| Support::Patient(it.0)).collect(), ..Made::default() };
        let by = ColumnSet::from_iter(keys.iter().copied());
        groups.columns = self.aggregates(&mut across, &mut made, &by, is_cut).into_iter().collect();
        let mut splitting = Set::new();
        if !keys.is_empty() {
            groups.own = self.each_combined(&mut across, &mut made, &rows.own, &Scalar::TRUE);
            groups.chosen_by = self.each_combined(&mut across, &mut made, &rows.chosen_by, &Scalar::TRUE);
            groups.padded = self.each_combined(&mut across, &mut made, &rows.padded, &Scalar::TRUE);
            groups.counted_by = groups.padded.clone();
        }
        if self.is_self_service() && !rows.is_personal && !keys.is_empty() {
            self.findings.hides_no_rows |= !rows.own.is_empty();
            // Whether a small row is merged with another would tell its keys.
            if !rows.counted_by.is_empty() {
                let why = "self-service does not allow a GROUP BY of groups that a union or a join has put together";
                self.findings.refusal = Some(refusal(why, "unite or join the rows, and then group them"));
            }
        }
        // Which cells are equal must not show, so in self-service any small one decides all the groups.
        if self.is_self_service() && !rows.is_personal && !rows.of(&by).is_empty() {
            let smallest = self.smallest(&mut across, &by, &rows.of(&by));
            self.decide_all(&mut groups, smallest, place);
        }
        for &key in &keys {
            let others = &rows.of(&[key].into()) - &(&rows.own | &rows.own_but_constants);
            let others = self.each_combined(&mut across, &mut made, &others, &Scalar::TRUE);
            splitting.extend(&others);
            groups.columns.insert(key, others);
            if !groups.is_personal {
                self.known.lineage.share(key);
            }
        }
        for (new, old, condition) in made.sources {
            if let Support::Count { high, .. } = new
                && rows.own.contains(&old)
                && condition == Scalar::TRUE
            {
                self.known
                    .origins
                    .insert(high, Origin { rows: input.clone(), keys: keys.clone(), support: old });
            }
            let is_additive = match old {
                Support::Patient(patient) => across.is_unique(patient),
                _ => rows.additive.contains(&old),
            };
            let members = match old {
                Support::Patient(patient) => Some(Rc::new(Members {
                    rows: input.clone(),
                    patient,
                    condition,
                    cells: across.node.columns_made(),
                })),
                _ => rows
                    .members
                    .get(&old)
                    .cloned()
                    .filter(|it| condition == Scalar::TRUE && by.is_subset(&it.rows.columns())),
            };
            groups.additive.extend(is_additive.then_some(new));
            groups.members.extend(members.filter(|_| !is_additive).map(|it| (new, it)));
        }
        let mut node = match self.is_self_service() && is_cut {
            true => {
                let mut node = self.with_outsiders(across, &mut groups, &aggregates);
                let asked = Asked { input: &input, rows: &rows, keys: &keys, aggregates: &aggregates };
                self.with_sides(&mut node, &mut groups, &asked);
                self.with_steps(&mut node, &mut groups, &asked);
                node
            }
            false => across.finish(),
        };
        for (bound, members) in
            groups.members.clone().into_iter().filter(|(_, it)| !Rc::ptr_eq(&it.rows, &input))
        {
            let exact = self.recounted(&mut node, &keys, &members);
            let exact = self.between(&mut node, exact.bounds(), bound.witness());
            let origin = bound.high().as_column().and_then(|id| self.known.origins.get(&id)).cloned();
            self.known.origins.extend(exact.high().as_column().zip(origin));
            groups.replace(|it| if it == bound { exact } else { it });
            groups.members.insert(exact, members);
        }
        if !self.is_self_service() && self.is_strict() && self.disclosure.suppresses && place < Place::Grouped
        {
            self.without_doubt(&mut node, &mut groups, place);
        }
        for (patient, key) in kept {
            groups.copies.extend(rows.copies.iter().filter(|&(id, of)| *of == patient && by.contains(id)));
            groups.identify(patient, key);
        }
        // A few others would make a doubtful group, and none would make no group. A total fails the query for both.
        if !self.is_self_service() && place < Place::Grouped && splitting.iter().any(|it| !it.is_total()) {
            let why = "a key may rest only on its group's own patients, and not on a cell or on others whom a join matches";
            self.refuse_if_zeros_are_hidden(place, why, "join on the patient, or write an inner join");
        }
        // Whoever is behind a key has split groups that would be there anyway.
        (if place >= Place::Grouped { &mut groups.counted_by } else { &mut groups.chosen_by })
            .extend(splitting);
        self.check(&mut node, &mut groups, place);
        (node, groups)
    }

    /// The supports of a group join's aggregates of some `rows`, in which some patients are `kept` from its left side.
    pub(crate) fn matched(&mut self, node: Rel, left: &mut Supports, rows: Supports, is_test: bool) -> Rel {
        let Rel::Join { right, on, .. } = &node else { unreachable!("it is a join") };
        let (theirs, read) = (right.columns(), on.columns());
        let keys = Vec::from_iter(
            on.conjuncts().iter().filter_map(|it| Some(it.as_equality_with(&theirs)?.1.clone())),
        );
        let mut across = self.across(node, rows);
        across.keeps_witnesses = (&read & &theirs).into_iter().any(|id| self.is_fine(&id.into()));
        across.counts_firsts = left.is_personal.then_some(keys);
        let mut made = Made {
            kept: left.copies.values().map(|&id| Support::Patient(id)).collect(),
            is_test,
            ..Made::default()
        };
        let asked = aggregates_of(&mut across.node).clone();
        for ((id, supports), (_, of)) in
            self.aggregates(&mut across, &mut made, &read, false).into_iter().zip(asked)
        {
            left.columns.insert(id, &supports | &left.of(&(&read | &columns_of(of.scalars()))));
        }
        across.finish()
    }

    /// The supports of the node's aggregates, whose groups are told apart `by` some columns.
    fn aggregates(
        &mut self,
        across: &mut Across,
        made: &mut Made,
        by: &ColumnSet,
        is_cut: bool,
    ) -> Vec<(ColumnId, Set)> {
        let asked = aggregates_of(&mut across.node).clone();
        let supports = |(id, of): (ColumnId, Aggregate)| {
            let mut supports = Set::new();
            // A scale is never read without the aggregate that it rounds.
            if !self.known.flags.contains(&id) && !of.is_scale() {
                supports = self.behind(across, made, by, &of);
                if is_cut || !self.is_self_service() {
                    self.known.contributors.extend(&supports);
                }
            }
            if self.is_self_service() && is_cut && !self.known.flags.contains(&id) {
                supports.extend(self.beside_cell(across, id, &of));
            }
            let is_tally = of.function == AggregateFunction::Count
                || of.function == AggregateFunction::Sum && self.known.lineage.of(&of.argument).is_indicator;
            self.known.tallies.extend((is_cut && is_tally && supports.len() == 1).then_some(id));
            let is_count = of.function == AggregateFunction::Count
                && (!of.distinct || across.counted_by(&of).is_some())
                || is_tally
                    && self.known.bounds.of(&of.argument).is_indicator()
                    && of.argument.ty() == Type::Integer
                    && !of.distinct;
            self.findings.counts.extend((is_cut && is_count).then_some(id));
            (id, supports)
        };
        asked.into_iter().map(supports).collect()
    }

    /// What an aggregate rests on.
    fn behind(&mut self, across: &mut Across, made: &mut Made, by: &ColumnSet, of: &Aggregate) -> Set {
        use AggregateFunction::{Max, Min};
        let rows = &across.rows;
        let mut read = &rows.presence() | &rows.of(&(by | &columns_of(of.scalars())));
        let is_strict = self.is_strict() && !rows.is_personal;
        if (!made.is_test || self.is_self_service() && !rows.is_personal)
            && (is_strict || !of.distinct && !matches!(of.function, Min | Max))
        {
            read.extend(&rows.counted_by);
        }
        read.extend(rows.padded.iter().filter(|_| of.distinct));
        if self.is_self_service() && !rows.is_personal {
            // One large match decides a test, whatever small ones there are besides.
            return if made.is_test {
                self.extreme(across, Max, &read)
            } else {
                self.smallest(across, by, &read)
            };
        }
        // The least of some cells is one of them, and likely the small one.
        let is_least = of.function == Min
            && !rows.is_personal
            && of.argument.as_column().is_some()
            && !rows.of_value(&of.argument).is_empty();
        let is_known = Scalar::all([of.filter.clone(), !of.argument.clone().is_null()]);
        let Contributions { present, own } = self.contributions(of);
        let mut supports = Set::new();
        for support in self.few_counts(across.input(), read) {
            let mut combined = |guard: &mut Self, across: &mut Across, condition: &Scalar| {
                guard.each_combined(across, made, &[support].into(), condition)
            };
            match support {
                Support::Count { witness: None, .. } if is_least => {
                    supports.extend(self.extreme(across, Min, &[support].into()))
                }
                Support::Patient(id) if across.counted_by(of) == Some(id) => {
                    supports.extend(combined(self, across, &is_known))
                }
                // Cells that are taken as they are have all their patients behind it.
                _ if of.filter == Scalar::TRUE
                    && across
                        .rows
                        .members
                        .get(&support)
                        .zip(of.argument.as_column())
                        .is_some_and(|(it, id)| it.cells.contains(&id)) =>
                {
                    supports.extend(combined(self, across, &Scalar::TRUE));
                }
                _ => {
                    supports.extend(combined(self, across, &present));
                    // A zero that is computed from a small cell tells about that cell.
                    if !across.rows.is_personal {
                        let count =
                            Aggregate { function: AggregateFunction::Count, distinct: false, ..of.clone() };
                        let has_value = self.contributions(&count).present;
                        supports.extend(combined(self, across, &has_value));
                    }
                    let Some((own, varies)) = &own else { continue };
                    let of_own = combined(self, across, own);
                    // Where nobody's own value is, the constants that were chosen would tell. That is no zero, but no patient either.
                    if let (true, Support::Patient(id), Rel::Aggregate { .. }) =
                        (*varies && !of_own.contains(&support), support, &across.node)
                    {
                        let [all, own] = [&present, own].map(|it| self.count(across, id, it.clone()));
                        let count =
                            Scalar::Call(Function::Greatest, vec![own, least([all, Scalar::integer(1)])]);
                        supports.insert(self.support_of(across, count));
                    }
                    supports.extend(of_own);
                }
            }
        }
        supports
    }

    /// What is made of many cells in self-service rests on: the smallest of what is `read` in any row of its group.
    fn smallest(&mut self, across: &mut Across, by: &ColumnSet, read: &Set) -> Set {
        // The masks of one group alone would show the cell that has put a small row there.
        if !across.rows.of(by).is_empty() {
            let rows = across.rows.clone();
            return self.totals(across.input(), &rows, read, true);
        }
        across.frame = Frame::WHOLE;
        self.extreme(across, AggregateFunction::Min, read)
    }

    fn each_combined(
        &mut self,
        across: &mut Across,
        made: &mut Made,
        supports: &Set,
        condition: &Scalar,
    ) -> Set {
        let condition = across.tidy(condition.clone());
        let combined = |&support: &Support| {
            // A row is shown only if it has enough patients itself, and they are then enough for any frame that has it.
            let is_implied =
                across.has_own_row() && condition == Scalar::TRUE && across.rows.own.contains(&support);
            if made.kept.contains(&support) || is_implied {
                return support;
            }
            let new = self.combined(across, support, condition.clone());
            made.sources.push((new, support, condition.clone()));
            new
        };
        supports.iter().map(combined).collect()
    }

    fn few_counts(&mut self, rows: &mut Rel, supports: Set) -> Set {
        let counts = supports.iter().copied().filter(|it| matches!(it, Support::Count { .. }));
        let rest = Set::from_iter(counts.skip(MAX_COUNTS - 1));
        (&supports - &rest).into_iter().chain(self.weakest(rows, &rest)).collect()
    }

    /// A window takes values from the other rows of its partition. A rank takes none.
    pub(crate) fn windowed(&mut self, node: Rel, mut rows: Supports) -> (Rel, Supports) {
        let Rel::Window { partition, order, functions, .. } = &node else { unreachable!("it is a window") };
        let (keys, first, functions) =
            (ColumnSet::from_iter(partition.clone()), order.first().copied(), functions.clone());
        let placed_by = &rows.of(&(&keys | &order.iter().map(|key| key.column).collect())) | &rows.counted_by;
        let mut across = self.across(node, rows.clone());
        across.keeps_witnesses = true;
        let is_key = |id: &&ColumnId| rows.names(**id, &across.not_null).iter().any(|id| keys.contains(id));
        let mut made = Made {
            kept: rows.copies.values().filter(is_key).map(|&id| Support::Patient(id)).collect(),
            ..Made::default()
        };
        for (id, function) in functions {
            let mut supports = placed_by.clone();
            let read = &rows.presence() | &rows.of(&columns_of(function.scalars()));
            match &function {
                WindowFunction::Adjustment(_) => supports.extend(self.adjusted(&mut across.node, id, &rows)),
                _ if self.known.flags.contains(&id) => {}
                _ if !rows.is_personal
                    && (self.is_self_service() || self.is_strict() && !rows.counted_by.is_empty()) =>
                {
                    let mut read = &read | &placed_by;
                    // By the number of patients, from the top, no small row comes before a large one.
                    if let Some(SortKey { column, descending: true, .. }) =
                        first.filter(|_| function.scalars().is_empty())
                    {
                        read.retain(|it| !rows.own.contains(it) || self.count_in(*it) != Some(column));
                    }
                    supports.extend(self.smallest(&mut across, &keys, &read));
                }
                WindowFunction::Aggregate(of, frame) => {
                    across.frame = *frame;
                    supports.extend(self.behind(&mut across, &mut made, &keys, of));
                }
                rank if rank.scalars().is_empty() => {}
                copying => supports.extend(read.iter().map(|&support| match made.kept.contains(&support) {
                    true => support,
                    false => support.map_columns(|id| self.copied_by(&mut across.node, copying, id)),
                })),
            }
            rows.columns.insert(id, supports);
        }
        (across.finish(), rows)
    }

    /// Adds to a `window` the value of `column` in the row that `function` takes its own from.
    fn copied_by(&mut self, window: &mut Rel, function: &WindowFunction, column: ColumnId) -> ColumnId {
        let Rel::Window { functions, .. } = window else { unreachable!("it is a window") };
        self.find_or_add(functions, copying(function, &column.into()), column.ty())
    }

    /// The query's own count of the patients in `support`, if it has one.
    pub(crate) fn count_in(&self, support: Support) -> Option<ColumnId> {
        self.known.counts.get(&support.low().as_column()?).copied()
    }

    /// Keeps [`crate::guard::Known::sizes`]. That one of some `groups` is shown tells that it is large, whoever is outside it.
    pub(crate) fn note_sizes(&mut self, groups: &Supports) {
        for &own in &groups.own {
            let Some(count) = self.count_in(own) else { continue };
            let outside = &(&groups.of(&[count].into()) - &self.known.contributors) - &groups.presence();
            self.known.sizes.insert(count, outside.iter().map(|it| it.high()).collect());
        }
    }

    /// The supports that a `term` of a filter reads, without those whose masks already tell whether it holds.
    pub(crate) fn deciding(&self, rows: &Supports, term: &Scalar) -> Set {
        let mut read = rows.of_value(term);
        if let Scalar::Compare(how @ (Comparison::Ge | Comparison::Gt), count, limit) = term
            && let Some((count, limit)) = without_zero(count).as_column().zip(limit.as_number())
            && self.disclosure.suppresses
        {
            let least = limit.saturating_add((*how == Comparison::Gt).into());
            if least == 1
                && read.len() == 1
                && self.disclosure.shows_zeros
                && self.known.tallies.contains(&count)
            {
                read.clear();
            } else if least >= self.disclosure.min_cell.into() {
                let implied =
                    self.known.sizes.get(&count).filter(|_| least == self.disclosure.min_cell.into());
                read.retain(|it| {
                    // After an outer join, only its upper bound is still the group's own column.
                    let bound = if self.known.sizes.contains_key(&count) { it.high() } else { it.low() };
                    bound.as_column().and_then(|id| self.known.counts.get(&id)) != Some(&count)
                        && implied.is_none_or(|all| !all.contains(&it.high()))
                });
            }
        }
        read
    }

    pub(crate) fn is_fine(&self, key: &Scalar) -> bool {
        self.known.bounds.of(key).values > MAX_COARSE_VALUES
    }

    /// The identifier that `value` is a copy of.
    pub(crate) fn identifier_in(&self, value: &Scalar) -> Option<&Column> {
        self.known.lineage.of(value).copy_of.filter(|column| column.likely_identifies())
    }
}

/// An aggregate as the query has it, for the checks that take a second pass over its rows.
pub(crate) struct Asked<'a> {
    pub input: &'a Rel,
    pub rows: &'a Supports,
    pub keys: &'a [ColumnId],
    pub aggregates: &'a [(ColumnId, Aggregate)],
}

/// How one node's supports come from those of its rows.
#[derive(Default)]
struct Made {
    /// The patients who are the same in all the rows of a group.
    kept: Set,
    /// Whether only the existence of a row is asked for.
    is_test: bool,
    /// Each new support, the one that it combines, and the rows that it takes.
    sources: Vec<(Support, Support, Scalar)>,
}

fn columns_of(values: Vec<&Scalar>) -> ColumnSet {
    values.into_iter().flat_map(Scalar::columns).collect()
}

/// The count that an outer join may have left NULL, in `COALESCE(count, 0)`.
fn without_zero(count: &Scalar) -> &Scalar {
    match count {
        Scalar::Call(Function::Coalesce, of) if of[1..] == [Scalar::integer(0)] => &of[0],
        count => count,
    }
}
