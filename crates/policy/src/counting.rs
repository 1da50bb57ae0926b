//! Where rows become cells: counts the patients behind each aggregate.
//!
//! These counts are most of what the policy costs, so each is the cheapest that will do: one that the query has
//! already; a count of rows, if each patient has one; or else a count of distinct patients.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::rc::Rc;

use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnSet, Comparison, Function, JoinKind, Rel, Scalar, Type,
    simplify,
};

use crate::cells::{Cells, as_group_join};
use crate::complements::has_conditions;
use crate::constants::Contributions;
use crate::members::{Members, Source};
use crate::rows::Patient;
use crate::{Guard, Known, Place, coalesce, unless_zero};

/// The aggregates of one node, with the counts that are added to them.
#[derive(Default)]
pub(crate) struct Counts {
    aggregates: Vec<(ColumnId, Aggregate)>,
    /// Each pool that a count reads, its copy, and the column of that.
    pools: Vec<(Rc<Rel>, Rel, ColumnId)>,
    /// The columns of the rows that are never NULL.
    not_null: ColumnSet,
    /// The supports, which are computed from the counts.
    pub supports: Vec<(ColumnId, Scalar)>,
    /// The supports that can be added up, because no patient is in two groups.
    additive: ColumnSet,
    /// The rows, if the patients of several of their groups may have to be counted together, and those of each support.
    source: Option<Rc<Source>>,
    members: BTreeMap<ColumnId, Members>,
    /// Whether the supports go straight to the answer.
    is_shown: bool,
}

/// Who is counted.
#[derive(Clone, Copy)]
pub(crate) struct Counted<'a> {
    /// Without one, as in a public table, each row counts as a patient.
    pub patient: Option<&'a Patient>,
    /// Whether each has at most one row.
    pub is_unique: bool,
}

impl Guard<'_> {
    /// An aggregate of rows, or a join that sums up the rows on its right.
    pub(crate) fn counted(&mut self, node: Rel, mut inputs: Vec<Known>, place: Place) -> (Rel, Cells) {
        let Some(Known::Rows(mut rows)) = inputs.pop() else { unreachable!("its last input is rows") };
        let (mut node, test) = as_group_join(node, self.ids);
        // A test does not tell how often a match is there.
        if let (Some(_), Rel::Join { on, .. }) = (&test, &node) {
            rows.patients.retain(|it| it.bears_on_any(&on.columns()));
        }
        let source = node.inputs().pop().expect("it has an input");
        let counted = |patient| Counted {
            patient: Some(patient),
            is_unique: Patient::is_unique_in(patient, source, self.schema),
        };
        let mut everyone: Vec<Counted<'_>> = rows.patients.iter().map(counted).collect();
        if everyone.is_empty() {
            everyone.push(Counted { patient: None, is_unique: true });
        }
        let (filtered, not_null) =
            (self.is_self_service.then(|| source.clone()), source.not_null(self.schema));
        let keys = if let Rel::Aggregate { keys, .. } = &node { keys.clone() } else { Vec::new() };
        let is_shown = place == Place::Shown;
        let source = (!is_shown && !keys.is_empty() && !self.is_self_service).then(|| {
            Rc::new(Source { rows: source.clone(), keys: keys.iter().map(|&key| (key, key)).collect() })
        });
        let asked = take(aggregates_of(&mut node));
        let mut counts =
            Counts { aggregates: asked.clone(), not_null, source, is_shown, ..Counts::default() };

        let mut cells = inputs.pop().map(Known::into_cells).unwrap_or_default();
        let of_left = cells.supports_of(&node.columns_read());
        let chosen_by = match &node {
            Rel::Join { on, .. } => on.columns(),
            _ => keys.iter().copied().collect(),
        };
        let (is_public, mut not_own) = (cells.is_public() && test.is_none(), ColumnSet::new());
        for (id, aggregate) in &asked {
            let (mut supports, read) = (of_left.clone(), &chosen_by | &self.read_by(aggregate));
            for &who in everyone.iter().filter(|who| who.bears_on_any(&read)) {
                supports.extend(self.supports_of_digits(&mut counts, who, *id, aggregate));
                // A scale is never read without the aggregate that it rounds.
                if aggregate.is_scale() {
                    continue;
                }
                supports.extend(self.supports(&mut counts, who, *id, aggregate));
                if self.is_self_service {
                    // A few who are outside a large cell mask it, but may not take its row away.
                    let mut outside = ColumnSet::from_iter(self.complement(&mut counts, who, *id, aggregate));
                    outside.extend(self.passed_over(&mut counts, who, aggregate));
                    not_own.extend(&outside - &supports);
                    supports.extend(outside);
                }
                if who.patient.is_some_and(|it| it.bears_on.is_some()) {
                    not_own.extend(&supports);
                }
            }
            let is_tally = aggregate.function == AggregateFunction::Count
                || aggregate.function == AggregateFunction::Sum
                    && self.lineage.of(&aggregate.argument).is_indicator;
            self.tallies.extend((is_tally && supports.len() == 1 && of_left.is_empty()).then_some(*id));
            cells.columns.insert(*id, supports);
        }
        if is_public {
            cells.own = &cells.all() - &not_own;
        }
        // The keys of a group tell about its patients too.
        let telling = everyone.iter().filter(|who| !keys.is_empty() && who.bears_on_any(&chosen_by));
        let (telling, mut splitting) = (Vec::from_iter(telling.copied()), Vec::new());
        for (at, &who) in telling.iter().enumerate() {
            let support = self.support_of_group(&mut counts, &telling, at, place);
            cells.row.insert(support);
            cells.own.insert(support);
            splitting.push((support, who.patient.and_then(|it| it.bears_on.clone())));
        }
        keys.iter().for_each(|&key| self.lineage.share(key));

        // Keys are conditions too. If each patient has one row, those outside a group are in the others.
        let shares_patients = !keys.is_empty() && !everyone[0].is_unique;
        let inside = filtered
            .as_ref()
            .filter(|rows| shares_patients || has_conditions(rows))
            .map(|_| self.count(&mut counts, everyone[0], Scalar::TRUE));

        // A row on the right of a join can be in several groups.
        if matches!(node, Rel::Aggregate { .. }) {
            (cells.additive, cells.members) = (take(&mut counts.additive), take(&mut counts.members));
        }
        let mut node = counts.put_in(node);
        self.note_splits(&node, &mut cells, &chosen_by, splitting, place);
        if self.is_self_service && !keys.is_empty() {
            node = self.check_other_groups(node, &mut cells);
        }
        if let Some(rows) = filtered {
            if let Some(inside) = inside {
                node = self.check_outside(&rows, (everyone[0], inside), node, &mut cells);
            }
            node = self.check_filters(&rows, node, &mut cells);
        }
        self.tested(node, cells, test)
    }

    /// The support of a group from one of those who are `telling` that it is there. A few of the others take no group
    /// away that has enough of the first in rows with nobody else.
    fn support_of_group(
        &mut self,
        counts: &mut Counts,
        telling: &[Counted<'_>],
        at: usize,
        place: Place,
    ) -> ColumnId {
        let (who, mut count) = (telling[at], self.count(counts, telling[at], Scalar::TRUE));
        let Some(patient) = who.patient.filter(|_| at > 0 && self.disclosure.suppresses) else {
            return self.with_members(counts, who, count, Scalar::TRUE);
        };
        let others = || telling[1..].iter().filter_map(|who| who.patient);
        if self.disclosure.shows_zeros && others().all(|it| !counts.is_never_null(&it.column.into())) {
            let alone = self.count(counts, telling[0], Scalar::all(others().map(Patient::is_nobody)));
            let is_few = self.is_small(unless_zero(count.clone()));
            let is_spared = Scalar::all([is_few, alone.compare(Comparison::Ge, self.least_cell())]);
            count = is_spared.choose(self.least_cell(), count);
        }
        let support = self.with_members(counts, who, count, Scalar::TRUE);
        if !patient.picks {
            return support;
        }
        let mut unknown = self.unknown_if_small(support);
        // A group that has few patients of its own is small in any case, unless it becomes part of a larger one.
        if place < Place::Aggregated {
            let own = self.count(counts, telling[0], Scalar::TRUE);
            let own = self.as_support(counts, telling[0], own);
            unknown = self.is_small(self.at_most(own.into())).choose(support.into(), unknown);
        }
        let support = unknown.inline(&counts.supports);
        self.find_or_add(&mut counts.supports, support, Type::Integer)
    }

    fn supports(
        &mut self,
        counts: &mut Counts,
        who: Counted<'_>,
        id: ColumnId,
        of: &Aggregate,
    ) -> Vec<ColumnId> {
        if who.is_counted_by(of) {
            let is_counted = Scalar::all([of.filter.clone(), !of.argument.clone().is_null()]);
            return vec![self.with_members(counts, who, id.into(), is_counted)];
        }
        let Contributions { present, own } = self.contributions(of);
        let all = self.count(counts, who, present.clone());
        let mut supports = vec![self.with_members(counts, who, all.clone(), present)];
        let Some((own, varies)) = own else { return supports };
        let count = self.count(counts, who, own.clone());
        supports.push(if varies {
            // Where nobody's own value is, the constants that were chosen would tell. That is no zero, but no patient either.
            let at_least_one = coalesce(unless_zero(count), Scalar::integer(1));
            let count =
                all.compare(Comparison::Eq, Scalar::integer(0)).choose(Scalar::integer(0), at_least_one);
            self.with_members(counts, Counted { is_unique: false, ..who }, count, own)
        } else {
            self.with_members(counts, who, count, own)
        });
        supports
    }

    /// The support from a `count` of the patients with a `condition`, who are its members.
    fn with_members(
        &mut self,
        counts: &mut Counts,
        who: Counted<'_>,
        count: Scalar,
        condition: Scalar,
    ) -> ColumnId {
        let support = self.as_support(counts, who, count);
        if let (Some(source), Some(patient)) = (counts.source.clone(), who.patient.cloned()) {
            counts.members.insert(support, Members { source, patient, condition: simplify(condition) });
        }
        support
    }

    /// The support that a count of patients gives.
    pub(crate) fn as_support(
        &mut self,
        counts: &mut Counts,
        who: Counted<'_>,
        mut count: Scalar,
    ) -> ColumnId {
        let column = count.as_column();
        if !counts.is_shown {
            count = self.capped(count);
        }
        let support = if self.disclosure.shows_zeros { unless_zero(count) } else { count };
        let id = self.find_or_add(&mut counts.supports, support, Type::Integer);
        self.counts.extend(column.map(|column| (id, column)));
        counts.additive.extend(who.is_unique.then_some(id));
        id
    }

    /// The number of patients who have a row with this condition.
    pub(crate) fn count(&mut self, counts: &mut Counts, who: Counted<'_>, condition: Scalar) -> Scalar {
        let mut named = Scalar::from(self.count_named(counts, who, condition.clone()));
        for other in who.patient.iter().flat_map(|patient| &patient.or_else).copied().map(Patient::new) {
            let others =
                self.count_named(counts, Counted { patient: Some(&other), ..who }, condition.clone());
            named = Scalar::Call(Function::Greatest, vec![named, others.into()]);
        }
        let Some(patient) = who.patient.filter(|patient| patient.among.is_some()) else { return named };
        let pool = patient.pool.as_ref().map(|pool| self.size_of(counts, pool));
        self.behind_witnesses(patient, &condition, [named.clone(), named], pool, |guard, it| {
            let ty = it.ty();
            guard.find_or_add(&mut counts.aggregates, it, ty).into()
        })
    }

    /// The column that will hold the count of a `pool`.
    fn size_of(&mut self, counts: &mut Counts, pool: &Rc<Rel>) -> ColumnId {
        if let Some((.., size)) = counts.pools.iter().find(|(known, ..)| Rc::ptr_eq(known, pool)) {
            return *size;
        }
        self.copies_ties |= pool.has_open_ties();
        let copy = pool.duplicate(self.ids).0;
        let size = copy.columns_made()[0];
        counts.pools.push((pool.clone(), copy, size));
        size
    }

    /// The number of those whom the rows with a `condition` name.
    fn count_named(&mut self, counts: &mut Counts, who: Counted<'_>, condition: Scalar) -> ColumnId {
        let patient = who.patient.map_or(Scalar::TRUE, |patient| patient.column.into());
        let terms = counts.terms(condition.clone());
        let is_the_same = |own: &Aggregate| {
            who.is_counted_by(own)
                && (own.argument == patient || counts.is_never_null(&own.argument))
                && counts.terms(own.filter.clone()) == terms
        };
        if let Some((own, _)) = counts.aggregates.iter().find(|(_, own)| is_the_same(own)) {
            return *own;
        }
        let count = if who.is_unique {
            let terms = counts.terms(Scalar::all([condition, !patient.is_null()]));
            let is_the_same = |own: &Aggregate| {
                *own == Aggregate { filter: own.filter.clone(), ..Aggregate::count_rows() }
                    && counts.terms(own.filter.clone()) == terms
            };
            let own = counts.aggregates.iter().map(|(_, own)| own).find(|own| is_the_same(own));
            own.cloned().unwrap_or(Aggregate { filter: Scalar::all(terms), ..Aggregate::count_rows() })
        } else {
            Aggregate {
                function: AggregateFunction::Count,
                argument: patient,
                distinct: true,
                filter: Scalar::all(terms),
            }
        };
        self.find_or_add(&mut counts.aggregates, count, Type::Integer)
    }

    /// What an aggregate reads of its rows, with their multiplicity if that can change its value.
    pub(crate) fn read_by(&self, aggregate: &Aggregate) -> ColumnSet {
        let is_extreme = matches!(aggregate.function, AggregateFunction::Min | AggregateFunction::Max);
        let counts_repeats = !aggregate.distinct && !is_extreme;
        columns_read_by(aggregate).into_iter().chain(counts_repeats.then_some(self.multiplicity)).collect()
    }

    pub(crate) fn find_or_add<T: PartialEq>(
        &mut self,
        columns: &mut Vec<(ColumnId, T)>,
        wanted: T,
        ty: Type,
    ) -> ColumnId {
        if let Some((id, _)) = columns.iter().find(|(_, known)| *known == wanted) {
            return *id;
        }
        let id = self.ids.fresh(ty);
        columns.push((id, wanted));
        id
    }
}

impl Counted<'_> {
    fn bears_on_any(self, columns: &ColumnSet) -> bool {
        self.patient.is_none_or(|patient| patient.bears_on_any(columns))
    }

    /// Whether `aggregate` is itself a count of these patients.
    pub fn is_counted_by(self, aggregate: &Aggregate) -> bool {
        let is_patient = self.patient.is_some_and(|patient| patient.is(&aggregate.argument));
        aggregate.function == AggregateFunction::Count && aggregate.distinct && is_patient
    }
}

impl Counts {
    /// Gives an aggregate, or a group join, these aggregates and what is computed from them.
    pub fn put_in(self, mut node: Rel) -> Rel {
        *aggregates_of(&mut node) = self.aggregates;
        let beside = |node: Rel, (_, pool, _)| node.join(JoinKind::Inner, pool, Scalar::TRUE);
        self.pools.into_iter().fold(node, beside).extend(self.supports)
    }

    pub fn is_never_null(&self, value: &Scalar) -> bool {
        value.never_null(&self.not_null)
    }

    /// The terms of a condition, in one form however it was put together.
    fn terms(&self, condition: Scalar) -> BTreeSet<Scalar> {
        let always_holds = |term: &Scalar| matches!(term, Scalar::Not(inner) if matches!(&**inner, Scalar::IsNull(value) if value.never_null(&self.not_null)));
        simplify(condition).into_conjuncts().into_iter().filter(|term| !always_holds(term)).collect()
    }
}

pub(crate) fn aggregates_of(node: &mut Rel) -> &mut Vec<(ColumnId, Aggregate)> {
    match node {
        Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => aggregates,
        _ => unreachable!("nothing else has aggregates"),
    }
}

pub(crate) fn columns_read_by(aggregate: &Aggregate) -> ColumnSet {
    aggregate.scalars().into_iter().flat_map(Scalar::columns).collect()
}
