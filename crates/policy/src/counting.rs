//! Where rows become cells: counts the patients behind each aggregate.
//!
//! These counts are most of what the policy costs, so each is the cheapest that will do: one that the query has
//! already; a count of rows, if each patient has one; or, with suppression, a count of [`Function::Bucket`]s.

use std::collections::BTreeSet;

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnSet, Comparison, Function, JoinKind, Rel,
    Scalar, Type, simplify,
};

use crate::cells::{Cells, as_group_join};
use crate::rows::Patient;
use crate::{Guard, Known, Place, unless_zero};

/// The aggregates of one node, with the counts that are added to them.
pub(crate) struct Counts {
    aggregates: Vec<(ColumnId, Aggregate)>,
    /// The columns of the rows that are never NULL.
    not_null: ColumnSet,
    /// The supports, which are computed from the counts.
    supports: Vec<(ColumnId, Scalar)>,
    /// The supports that can be added up, because no patient is in two groups.
    additive: ColumnSet,
    place: Place,
}

/// Who is counted.
#[derive(Clone, Copy)]
pub(crate) struct Counted<'a> {
    /// Without one, each row counts as a patient.
    pub patient: Option<&'a Patient>,
    /// Whether each has at most one row.
    pub is_unique: bool,
}

impl Guard<'_> {
    /// An aggregate of rows, or a join that sums up the rows on its right.
    pub(crate) fn counted(&mut self, node: Rel, mut inputs: Vec<Known>, place: Place) -> (Rel, Cells) {
        let Some(Known::Rows(rows)) = inputs.pop() else { unreachable!("its last input is rows") };
        let (mut node, test) = as_group_join(node, self.ids);
        let source = node.inputs().pop().expect("it has an input");
        let counted =
            |patient| Counted { patient: Some(patient), is_unique: Patient::is_unique_in(patient, source) };
        let mut everyone: Vec<Counted<'_>> = rows.patients.iter().map(counted).collect();
        if everyone.is_empty() {
            everyone.push(Counted { patient: None, is_unique: true });
        }
        let not_null = source.not_null(self.schema);
        let keys = if let Rel::Aggregate { keys, .. } = &node { keys.clone() } else { Vec::new() };
        let asked = std::mem::take(aggregates_of(&mut node));
        let (supports, additive) = Default::default();
        let mut counts = Counts { aggregates: asked.clone(), not_null, supports, additive, place };

        let mut cells = inputs.pop().map(Known::into_cells).unwrap_or_default();
        let of_left = cells.supports_of(&node.columns_read());
        for (id, aggregate) in &asked {
            let mut supports = of_left.clone();
            // A scale is never read without the aggregate that it rounds, which has the supports.
            for &who in everyone.iter().filter(|_| !aggregate.is_scale()) {
                supports.insert(self.support(&mut counts, who, *id, aggregate));
                if self.is_self_service {
                    supports.extend(self.complement(&mut counts, who, *id, aggregate));
                }
            }
            cells.columns.insert(*id, supports);
        }
        // The keys of a group tell about its patients too.
        for &who in everyone.iter().filter(|_| !keys.is_empty()) {
            let count = self.count(&mut counts, who, Scalar::TRUE);
            cells.row.insert(self.as_support(&mut counts, who, count.into()));
        }
        keys.iter().for_each(|&key| self.lineage.share(key));

        // A row on the right of a join can be in several groups.
        if matches!(node, Rel::Aggregate { .. }) {
            cells.additive = counts.additive;
        }
        *aggregates_of(&mut node) = counts.aggregates;
        let mut node = node.extend(counts.supports);
        if self.is_self_service && !keys.is_empty() {
            node = self.check_other_groups(node, &mut cells);
        }
        self.tested(node, cells, test)
    }

    fn support(&mut self, counts: &mut Counts, who: Counted<'_>, id: ColumnId, of: &Aggregate) -> ColumnId {
        let count = match who.is_counted_by(of) {
            true => id,
            false => self.count(counts, who, Scalar::all([of.filter.clone(), self.contributes(of)])),
        };
        self.as_support(counts, who, count.into())
    }

    /// The support that a count of patients gives.
    pub(crate) fn as_support(
        &mut self,
        counts: &mut Counts,
        who: Counted<'_>,
        mut count: Scalar,
    ) -> ColumnId {
        // Other operators will have to move it, and need only a few bits.
        if counts.place != Place::Shown {
            count =
                Scalar::Call(Function::Least, vec![count, Scalar::integer(self.disclosure.min_cell.into())]);
        }
        let support = if self.disclosure.shows_zeros { unless_zero(count) } else { count };
        let id = self.find_or_add(&mut counts.supports, support, Type::Integer);
        counts.additive.extend(who.is_unique.then_some(id));
        id
    }

    /// A lower bound on the patients who have a row with this condition. It is zero only if none has.
    pub(crate) fn count(&mut self, counts: &mut Counts, who: Counted<'_>, condition: Scalar) -> ColumnId {
        let is_exact = self.disclosure.counts_exactly || !self.disclosure.suppresses;
        self.count_with(counts, who, condition, is_exact)
    }

    pub(crate) fn count_with(
        &mut self,
        counts: &mut Counts,
        who: Counted<'_>,
        condition: Scalar,
        is_exact: bool,
    ) -> ColumnId {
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
            let argument = if is_exact { patient } else { Scalar::Call(Function::Bucket, vec![patient]) };
            Aggregate {
                function: AggregateFunction::Count,
                argument,
                distinct: true,
                filter: Scalar::all(terms),
            }
        };
        self.find_or_add(&mut counts.aggregates, count, Type::Integer)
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

    /// Whether a row that passes an aggregate's filter really bears on its value.
    pub(crate) fn contributes(&self, aggregate: &Aggregate) -> Scalar {
        let value = &aggregate.argument;
        match (aggregate.function, value.ty()) {
            (AggregateFunction::Count, _) => !value.clone().is_null(),
            (AggregateFunction::Max, Type::Boolean) => value.clone(),
            (AggregateFunction::Min, Type::Boolean) => !value.clone(),
            _ => {
                let value = without_offset(value);
                Scalar::all([self.is_present(value), is_from_the_row(value)])
            }
        }
    }

    /// Zeros are how `SUM(CASE WHEN rare THEN 1 ELSE 0 END)` would hide a small count. In an amount, a zero is a value
    /// like any other. Self-service trusts only a stored one, since arithmetic can make zeros too.
    fn is_present(&self, value: &Scalar) -> Scalar {
        let origin = self.lineage.of(value);
        let is_amount = if self.is_self_service { origin.copy_of.is_some() } else { origin.is_amount };
        if value.ty().is_number() && (origin.is_indicator || !is_amount) {
            value.clone().compare(Comparison::Ne, Scalar::integer(0).cast(value.ty()))
        } else {
            !value.clone().is_null()
        }
    }
}

impl Counted<'_> {
    /// Whether `aggregate` is itself a count of these patients.
    pub fn is_counted_by(self, aggregate: &Aggregate) -> bool {
        let is_patient = self.patient.is_some_and(|patient| patient.is(&aggregate.argument));
        aggregate.function == AggregateFunction::Count && aggregate.distinct && is_patient
    }
}

impl Counts {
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

/// In `CASE WHEN rare THEN charge ELSE -1 END` or `COALESCE(rare, -1)`, the constant is no contribution.
fn is_from_the_row(value: &Scalar) -> Scalar {
    let is_own = |value: &&Scalar| !value.columns().is_empty();
    let in_branch = |value: &Scalar| if is_own(&value) { is_from_the_row(value) } else { Scalar::FALSE };
    match value {
        Scalar::Case { branches, otherwise }
            if is_own(&&**otherwise) || branches.iter().any(|it| is_own(&&it.1)) =>
        {
            let branches = branches.iter().map(|(when, then)| (when.clone(), in_branch(then))).collect();
            Scalar::Case { branches, otherwise: Box::new(in_branch(otherwise)) }
        }
        Scalar::Call(Function::Coalesce, choices) if !choices.iter().all(|choice| is_own(&choice)) => {
            let own = choices.iter().filter(is_own);
            Scalar::any(own.map(|choice| Scalar::all([!choice.clone().is_null(), is_from_the_row(choice)])))
        }
        Scalar::Cast(from, _) => is_from_the_row(from),
        _ => Scalar::TRUE,
    }
}

/// In `1 + rare`, the constant is no contribution.
fn without_offset(value: &Scalar) -> &Scalar {
    match value {
        Scalar::Arithmetic(Arithmetic::Add, a, b) if a.columns().is_empty() => without_offset(b),
        Scalar::Arithmetic(Arithmetic::Add | Arithmetic::Subtract, a, b) if b.columns().is_empty() => {
            without_offset(a)
        }
        _ => value,
    }
}
