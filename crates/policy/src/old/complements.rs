//! A count of all but a few patients tells as much as a count of those few. So self-service also counts who is left
//! out: of an aggregate by its own condition, of a group by its keys, and of a table by its filter.

use std::collections::BTreeSet;

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnIds, ColumnSet, Comparison, Frame, Function,
    JoinKind, Rel, Scalar, Type, WindowFunction,
};

use crate::old::cells::{Cells, weakest};
use crate::old::constants::StandIn;
use crate::old::counting::{Counted, Counts};
use crate::old::lineage::Gaps;
use crate::old::subqueries::fed_by;
use crate::old::{Guard, Outside, coalesce, unless_zero};

impl Guard<'_> {
    /// The support of those in a group whom an aggregate leaves out, if it can leave out any.
    pub(crate) fn complement(
        &mut self,
        counts: &mut Counts,
        who: Counted<'_>,
        id: ColumnId,
        of: &Aggregate,
    ) -> Option<ColumnId> {
        let count = if who.is_counted_by(of) {
            if of.filter == Scalar::TRUE && counts.is_never_null(&of.argument) {
                return None;
            }
            let all = self.count(counts, who, Scalar::TRUE);
            let others = all.arithmetic(Arithmetic::Subtract, id.into());
            // An outer join may well match everybody.
            if of.filter == Scalar::TRUE { self.unless_nobody(others) } else { others }
        } else {
            let condition = if self.chooses(of) {
                Scalar::all(self.contributions(of).conditions())
            } else {
                of.filter.clone()
            };
            if condition == Scalar::TRUE {
                return None;
            }
            self.count(counts, who, is_not_true(condition))
        };
        Some(self.as_support(counts, who, count))
    }

    /// Whether the argument of an aggregate is itself a condition.
    fn chooses(&self, of: &Aggregate) -> bool {
        of.function != AggregateFunction::Count
            && (matches!(of.argument, Scalar::Case { .. }) || self.lineage.of(&of.argument).is_indicator)
    }

    /// The supports of those in a group who add nothing of their own to an aggregate, and of those among them who pass its
    /// filter. It takes no notice of why. Only a NULL that is stored may leave a few out of a sum.
    pub(crate) fn passed_over(&mut self, counts: &mut Counts, who: Counted<'_>, of: &Aggregate) -> ColumnSet {
        let is_count = of.function == AggregateFunction::Count;
        let mut adding = BTreeSet::from([of.filter.clone()]);
        match self.lineage.gaps(&of.argument) {
            _ if who.is_counted_by(of) => return ColumnSet::new(),
            Gaps::Nowhere | Gaps::Stored => {}
            Gaps::Anywhere => {
                adding.extend(self.contributions(of).conditions());
                // Even a stored zero can have been picked to stand in for a value.
                if !is_count && of.argument.ty().is_number() {
                    adding.insert(Scalar::all([of.filter.clone(), StandIn::Zero.is_own(&of.argument)]));
                }
            }
        }
        let mut supports = ColumnSet::new();
        for among in BTreeSet::from([Scalar::TRUE, of.filter.clone()]) {
            for inside in adding.iter().filter(|it| **it != among && **it != Scalar::TRUE) {
                let [all, inside] = [&among, inside].map(|it| self.count(counts, who, it.clone()));
                let others = self.unless_nobody(all.arithmetic(Arithmetic::Subtract, inside));
                supports.insert(self.as_support(counts, who, others));
            }
        }
        supports
    }

    /// The support of a complement, which is large if it is empty. After an outer join, a NULL would pass for no match.
    fn unless_nobody(&self, count: Scalar) -> Scalar {
        self.capped(unless_zero(count))
    }

    /// Makes each group depend on the patients of all the others too.
    pub(crate) fn check_other_groups(&mut self, groups: Rel, cells: &mut Cells) -> Rel {
        let (mut functions, mut others) = (Vec::new(), Vec::new());
        for &own in &cells.row {
            let (total, sum) =
                (self.ids.fresh(Type::Integer), Aggregate::new(AggregateFunction::Sum, own.into()));
            functions.push((total, WindowFunction::Aggregate(sum, Frame::WHOLE)));
            let rest = Scalar::from(total).arithmetic(Arithmetic::Subtract, own.into());
            others.push((self.ids.fresh(Type::Integer), self.unless_nobody(rest)));
        }
        for supports in cells.columns.values_mut() {
            supports.extend(others.iter().map(|(id, _)| *id));
        }
        Rel::Window { input: Box::new(groups), partition: Vec::new(), order: Vec::new(), functions }
            .extend(others)
    }

    /// Makes the aggregates of `groups` depend on the patients whom the filter of each table below them leaves out. If
    /// those whom it keeps can exclude rows, also on them: `NOT IN` a few leaves out a few.
    ///
    /// That says nothing of the groups themselves. So where an aggregate decides which rows there are, or their order,
    /// the answer is withheld: large rows would otherwise vanish, all at once.
    /// So it is if a filter picks few whose groups are compared with other rows, whose masks would show their keys.
    pub(crate) fn check_filters(&mut self, rows: &Rel, mut groups: Rel, cells: &mut Cells) -> Rel {
        let (mut checked, mut counts) = (BTreeSet::new(), Vec::new());
        let is_compared = self.is_compared && !cells.row.is_empty();
        for_each_filter(rows, Role::Kept, &ColumnSet::new(), &mut |table, columns, filter, role| {
            for (condition, hides_zero) in [(is_not_true(filter.clone()), false), (filter.clone(), true)] {
                let mut ids = ColumnIds::default();
                let names = columns.iter().map(|&(id, _)| (id, ids.fresh(id.ty()))).collect();
                let places: Vec<usize> = columns.iter().map(|&(_, place)| place).collect();
                let withholds = hides_zero && is_compared && role != Role::Optional;
                if (!hides_zero || role == Role::Excluding || withholds)
                    && checked.insert((table, places, condition.clone().rename(&names)))
                {
                    let count = self.patients_with(table, columns.to_vec(), condition, hides_zero);
                    if withholds { self.withhold_if_small(count) } else { counts.push(count) }
                }
            }
        });
        if self.decide_rows(cells.columns.keys().copied().collect()) || !self.disclosure.suppresses {
            counts.into_iter().for_each(|count| self.withhold_if_small(count));
        } else if !counts.is_empty() {
            let (counts, supports): (Vec<Rel>, ColumnSet) = counts.into_iter().unzip();
            let beside = |left: Rel, right| left.join(JoinKind::Inner, right, Scalar::TRUE);
            let mut counts = counts.into_iter().reduce(beside).expect("there is one");
            let least = counts.materialize(self.capped(weakest(&supports)), self.ids);
            cells.columns.values_mut().for_each(|own| _ = own.insert(least));
            groups = beside(groups, counts);
        }
        groups
    }

    fn withhold_if_small(&mut self, (mut count, support): (Rel, ColumnId)) {
        let is_small = count.materialize(self.is_small(support.into()), self.ids);
        self.small_filters.push((count, is_small));
    }

    /// Whether some `columns` decide which rows the answer has, or their order.
    pub(crate) fn decide_rows(&self, columns: ColumnSet) -> bool {
        fed_by(&self.query, columns).is_none()
    }

    /// Makes the aggregates of `groups` depend on those whom all the conditions of their `rows` together leave out,
    /// however they are spelled. Each group has so many patients `inside`.
    pub(crate) fn check_outside(
        &mut self,
        rows: &Rel,
        (who, inside): (Counted<'_>, Scalar),
        groups: Rel,
        cells: &mut Cells,
    ) -> Rel {
        let (checked, together) = if has_conditions(rows) {
            let (checked, together) = self.together(rows, who, inside.clone(), groups.clone());
            (checked, together.into())
        } else {
            (groups.clone(), inside.clone())
        };
        let (everybody, patient) = self.everybody(rows);
        let (everybody, all) = self.count_of(everybody, patient);
        let mut checked = checked.join(JoinKind::Inner, everybody, Scalar::TRUE);
        let outside = |inside| {
            let others = Scalar::from(all).arithmetic(Arithmetic::Subtract, inside);
            self.unless_nobody(Scalar::Call(Function::Greatest, vec![others, Scalar::integer(0)]))
        };
        let least = Scalar::Call(Function::Least, [inside, together].map(outside).into());
        let support = checked.materialize(least, self.ids);
        if self.disclosure.suppresses && self.decide_rows(cells.columns.keys().copied().collect()) {
            self.withhold_if_any(&checked, self.is_small(support.into()));
            return groups;
        }
        cells.columns.values_mut().for_each(|own| _ = own.insert(support));
        checked
    }

    /// Adds to the `groups` of some `rows` the number of patients in them all.
    fn together(&mut self, rows: &Rel, who: Counted<'_>, inside: Scalar, groups: Rel) -> (Rel, ColumnId) {
        let mut joins = Vec::new();
        rows.walk(&mut |node| {
            if let Rel::Join { kind: JoinKind::Inner, on, .. } = node {
                joins.push(
                    on.conjuncts().iter().all(|term| matches!(term, Scalar::Compare(Comparison::Eq, ..))),
                );
            }
        });
        let may_copy = self.outside == Outside::Counted || matches!(joins[..], [] | [true]);
        if groups.is_unique_on(&ColumnSet::new()) || !may_copy {
            let (total, sum) =
                (self.ids.fresh(Type::Integer), Aggregate::new(AggregateFunction::Sum, inside));
            let functions = vec![(total, WindowFunction::Aggregate(sum, Frame::WHOLE))];
            return (
                Rel::Window { input: Box::new(groups), partition: Vec::new(), order: Vec::new(), functions },
                total,
            );
        }
        let mut counts = Counts::default();
        let count = self.count(&mut counts, who, Scalar::TRUE);
        let mut counted = counts.put_in(rows.clone().aggregate(Vec::new(), Vec::new()));
        let count = counted.materialize(count, self.ids);
        let (counted, names) = counted.duplicate(self.ids);
        (groups.join(JoinKind::Inner, counted, Scalar::TRUE), names[&count])
    }

    /// The patients whom some `rows` would have with no condition, and their column.
    fn everybody(&mut self, rows: &Rel) -> (Rel, ColumnId) {
        let inputs = rows.inputs();
        match rows {
            Rel::Scan { table, .. } => {
                let mut columns = Vec::new();
                let patient = self.patient_in(*table, &mut columns);
                (Rel::Scan { table: *table, columns }, patient)
            }
            Rel::Join { kind: JoinKind::Inner | JoinKind::Semi, .. } => {
                let [(left, ours), (right, theirs)] = [0, 1].map(|side| self.everybody(inputs[side]));
                if ours.ty() != theirs.ty() {
                    return (left, ours);
                }
                (
                    left.join(
                        JoinKind::Semi,
                        right,
                        Scalar::from(ours).compare(Comparison::Eq, theirs.into()),
                    ),
                    ours,
                )
            }
            Rel::Join { kind: JoinKind::Full, .. } | Rel::UnionAll { .. } => {
                let each = Vec::from_iter(inputs.into_iter().map(|input| self.everybody(input)));
                let patient = self.ids.fresh(each[0].1.ty());
                let (inputs, sources) = each.into_iter().filter(|(_, id)| id.ty() == patient.ty()).unzip();
                (Rel::UnionAll { inputs, columns: vec![(patient, sources)] }, patient)
            }
            _ => self.everybody(inputs[0]),
        }
    }

    /// The patient among the `columns` that are read of a table.
    fn patient_in(&mut self, table: usize, columns: &mut Vec<(ColumnId, usize)>) -> ColumnId {
        let place = self.schema.tables[table].patient_column().expect("self-service reads no other table");
        self.find_or_add(columns, place, Type::of(self.schema.tables[table].columns[place].ty))
    }

    /// One row, and its count of the different values of `patient` in some `rows`.
    fn count_of(&mut self, rows: Rel, patient: ColumnId) -> (Rel, ColumnId) {
        let (id, count) =
            (self.ids.fresh(Type::Integer), Aggregate::new(AggregateFunction::Count, patient.into()));
        (rows.aggregate(Vec::new(), vec![(id, Aggregate { distinct: true, ..count })]), id)
    }

    /// One row, and its support: the patients who meet a `condition` in a table.
    fn patients_with(
        &mut self,
        table: usize,
        mut columns: Vec<(ColumnId, usize)>,
        condition: Scalar,
        hides_zero: bool,
    ) -> (Rel, ColumnId) {
        let patient = self.patient_in(table, &mut columns);
        let (mut counted, id) = self.count_of(Rel::Scan { table, columns }.filter(condition), patient);
        let support =
            if hides_zero && !self.disclosure.shows_zeros { id.into() } else { unless_zero(id.into()) };
        let support = counted.materialize(support, self.ids);
        let (counted, names) = counted.duplicate(self.ids);
        (counted, names[&support])
    }
}

/// Whether anything can leave a patient out of some `rows`.
pub(crate) fn has_conditions(rows: &Rel) -> bool {
    let mut has_any = false;
    rows.walk(&mut |node| {
        has_any |= match node {
            Rel::Filter { .. } => true,
            Rel::Join { kind: JoinKind::Left | JoinKind::Mark(_) | JoinKind::Group(_), .. } => false,
            _ => node.inputs().len() > 1,
        };
    });
    has_any
}

/// What the rows of a relation do to those that are aggregated.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// They are among them.
    Kept,
    /// They are among them, if they pass a later filter.
    Filtered,
    /// They can be the reason why others are left out.
    Excluding,
    /// They only add columns.
    Optional,
}

/// Takes a table, the columns that are read of it, its filter, and its role.
type Check<'c> = &'c mut dyn FnMut(usize, &[(ColumnId, usize)], &Scalar, Role);

/// Later filters may keep a row because one of the `later` columns is false, zero or NULL: for want of a match.
fn for_each_filter(rel: &Rel, role: Role, later: &ColumnSet, check: Check<'_>) {
    if let Rel::Filter { input, predicate } = rel
        && let Rel::Scan { table, columns } = &**input
    {
        return check(*table, columns, predicate, role);
    }
    let negated = later | &negated_by(rel, later);
    for (side, input) in rel.inputs().into_iter().enumerate() {
        let role = match (rel, side, role) {
            (.., Role::Optional) => Role::Optional,
            (Rel::Join { kind: JoinKind::Mark(_) | JoinKind::Group(_), .. }, 1, _)
                if rel.columns_made().iter().any(|id| negated.contains(id)) =>
            {
                Role::Excluding
            }
            (Rel::Join { kind: JoinKind::Left | JoinKind::Single, .. }, 1, _)
                if !input.columns().is_disjoint(later) =>
            {
                Role::Excluding
            }
            // A mark that is a term of a filter keeps rows as a semi join does.
            (Rel::Join { kind: JoinKind::Mark(_), .. }, 1, Role::Filtered | Role::Excluding) => role,
            (Rel::Join { kind: JoinKind::Left | JoinKind::Mark(_) | JoinKind::Group(_), .. }, 1, _) => {
                Role::Optional
            }
            (Rel::Join { kind: JoinKind::Anti, .. }, 1, _) => Role::Excluding,
            // The filter can keep just the patients who are on one side alone.
            (Rel::Join { kind: JoinKind::Full, .. } | Rel::UnionAll { .. }, _, Role::Filtered) => {
                Role::Excluding
            }
            (Rel::Filter { .. }, _, Role::Kept) => Role::Filtered,
            // Beside the patients' equality, a join's condition is a filter too.
            (
                Rel::Join { kind: JoinKind::Inner | JoinKind::Semi | JoinKind::Anti, on, .. },
                _,
                Role::Kept,
            ) if on.conjuncts().len() > 1 => Role::Filtered,
            _ => role,
        };
        for_each_filter(input, role, &negated, check);
    }
}

/// The columns that a node tests, and those from which it makes the ones that are tested `later`.
/// A mark that is a term of its own can only keep a row that has a match.
fn negated_by(rel: &Rel, later: &ColumnSet) -> ColumnSet {
    match rel {
        Rel::Filter { predicate, .. }
        | Rel::Join { kind: JoinKind::Inner | JoinKind::Semi, on: predicate, .. } => {
            let mut read = predicate.columns();
            rel.walk(&mut |node| {
                if let Rel::Join { kind: JoinKind::Mark(mark), .. } = node {
                    read.remove(mark);
                }
            });
            &read | &negated_in(predicate)
        }
        Rel::Join { kind: JoinKind::Anti | JoinKind::Mark(_), on, .. } => on.columns(),
        Rel::Project { columns, .. } => {
            columns.iter().filter(|(id, _)| later.contains(id)).flat_map(|(_, it)| it.columns()).collect()
        }
        Rel::UnionAll { columns, .. } => {
            columns.iter().filter(|(id, _)| later.contains(id)).flat_map(|(_, ids)| ids.clone()).collect()
        }
        Rel::Join { kind: JoinKind::Left | JoinKind::Full | JoinKind::Single, right, on, .. }
            if !right.columns().is_disjoint(later) =>
        {
            on.columns()
        }
        _ if rel.columns_made().iter().any(|id| later.contains(id)) => rel.columns_read(),
        _ => ColumnSet::new(),
    }
}

/// The columns that a `condition` reads other than as its own terms.
fn negated_in(condition: &Scalar) -> ColumnSet {
    match condition {
        Scalar::Column(_) => ColumnSet::new(),
        Scalar::And(terms) | Scalar::Or(terms) => terms.iter().flat_map(negated_in).collect(),
        _ => condition.columns(),
    }
}

fn is_not_true(condition: Scalar) -> Scalar {
    !coalesce(condition, Scalar::FALSE)
}
