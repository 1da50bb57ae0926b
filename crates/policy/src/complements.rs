//! A count of all but a few patients tells as much as a count of those few. So self-service also counts who is left
//! out: of an aggregate by its own condition, of a group by its keys, and of a table by its filter.

use std::collections::BTreeSet;

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, Comparison, Frame, Function, JoinKind, Rel, Scalar,
    Type, WindowFunction,
};

use crate::constants::StandIn;
use crate::counting::{Across, count_of, least, window};
use crate::lineage::Gaps;
use crate::support::{Set, Support, Supports};
use crate::{Guard, coalesce, unless_zero};

impl Guard<'_> {
    /// The supports of the aggregate `id` that self-service adds to those of its contributors.
    pub(crate) fn beside_cell(&mut self, across: &mut Across, id: ColumnId, of: &Aggregate) -> Set {
        use AggregateFunction::{Avg, PercentileCont, PercentileDisc, Sum, Variance};
        let (contributes, mut counts) = (Scalar::all(self.contributions(of).conditions()), Vec::new());
        for patient in patients_of(&across.rows) {
            for condition in self.known.scales.last_digits(id, of) {
                let count = self.count(across, patient, Scalar::all([of.filter.clone(), condition]));
                counts.push(self.unless_nobody(count));
            }
            for term in self
                .terms(&of.argument)
                .into_iter()
                .filter(|_| matches!(of.function, Sum | Avg | Variance { .. }))
            {
                let [all, having] = [Scalar::TRUE, term]
                    .map(|it| self.count(across, patient, Scalar::all([contributes.clone(), it])));
                counts.extend(
                    [having.clone(), all.arithmetic(Arithmetic::Subtract, having)]
                        .map(|it| self.unless_nobody(it)),
                );
            }
            for brought in self.brought_into(of, &self.branches_of(across.input())) {
                let count = self.count(across, patient, Scalar::all([of.filter.clone(), brought]));
                counts.push(self.unless_nobody(count));
            }
            // Enough patients' share on each side. If a patient can have several rows, `percentiles` counts the sides too.
            if let PercentileDisc { fraction, .. } | PercentileCont { fraction } = of.function {
                let share = fraction.numerator.min(fraction.denominator - fraction.numerator);
                let count = self.count(across, patient, contributes.clone());
                let beyond = count.clone().arithmetic(Arithmetic::Multiply, Scalar::integer(share.into()));
                let needed =
                    Scalar::integer(i128::from(self.disclosure.min_cell) * i128::from(fraction.denominator));
                counts.push(
                    beyond
                        .compare(Comparison::Ge, needed)
                        .choose(self.least_cell(), least([count, Scalar::integer(1)])),
                );
            }
            if !of.is_scale() {
                counts.extend(self.complement(across, patient, id, of));
                counts.extend(self.passed_over(across, patient, of));
                for lost in self.lost_in_cell(across.input(), of) {
                    let count = self.count(across, patient, lost);
                    counts.push(self.unless_nobody(count));
                }
                // A condition within the value, such as a factor, may well drop no row.
                if self.known.lineage.of(&of.argument).has_condition && across.counted_by(of) != Some(patient)
                {
                    let dropped = Scalar::all([of.filter.clone(), is_not_true(contributes.clone())]);
                    let count = self.count(across, patient, dropped);
                    counts.push(self.unless_nobody(count));
                }
            }
        }
        counts.into_iter().map(|count| self.support_of(across, count)).collect()
    }

    /// The number of those in a group whom an aggregate leaves out, if it can leave out any.
    fn complement(
        &mut self,
        across: &mut Across,
        patient: ColumnId,
        id: ColumnId,
        of: &Aggregate,
    ) -> Option<Scalar> {
        if across.counted_by(of) == Some(patient) {
            if of.filter == Scalar::TRUE && of.argument.never_null(&across.not_null) {
                return None;
            }
            let others =
                self.count(across, patient, Scalar::TRUE).arithmetic(Arithmetic::Subtract, id.into());
            // An outer join may well match everybody.
            return Some(if of.filter == Scalar::TRUE { self.unless_nobody(others) } else { others });
        }
        let chooses = of.function != AggregateFunction::Count
            && (matches!(of.argument, Scalar::Case { .. })
                || self.known.lineage.of(&of.argument).is_indicator);
        let condition =
            if chooses { Scalar::all(self.contributions(of).conditions()) } else { of.filter.clone() };
        (condition != Scalar::TRUE).then(|| self.count(across, patient, is_not_true(condition)))
    }

    /// The numbers of those in a group who add nothing of their own to an aggregate, and of those among them who pass its
    /// filter. It takes no notice of why. Only a NULL that is stored may leave a few out of a sum.
    fn passed_over(&mut self, across: &mut Across, patient: ColumnId, of: &Aggregate) -> Vec<Scalar> {
        let mut adding = BTreeSet::from([of.filter.clone()]);
        if across.counted_by(of) == Some(patient) {
            return Vec::new();
        }
        if self.known.lineage.gaps(&of.argument) == Gaps::Anywhere {
            adding.extend(self.contributions(of).conditions());
            // Even a stored zero can have been picked to stand in for a value.
            if of.function != AggregateFunction::Count && of.argument.ty().is_number() {
                adding.insert(Scalar::all([of.filter.clone(), StandIn::Zero.is_own(&of.argument)]));
            }
        }
        let mut counts = Vec::new();
        for among in BTreeSet::from([Scalar::TRUE, of.filter.clone()]) {
            for inside in adding.iter().filter(|it| **it != among && **it != Scalar::TRUE) {
                let [all, inside] = [&among, inside].map(|it| self.count(across, patient, it.clone()));
                counts.push(self.unless_nobody(all.arithmetic(Arithmetic::Subtract, inside)));
            }
        }
        counts
    }

    /// The support of a complement, which is large if it is empty. After an outer join, a NULL would pass for no match.
    pub(crate) fn unless_nobody(&self, count: Scalar) -> Scalar {
        self.capped(unless_zero(count))
    }

    /// Makes the cells of some `groups` rest on the patients outside them: those of the other groups; those of the tables who
    /// are not in the group, or in none; and those whom each table's filter leaves out.
    pub(crate) fn with_outsiders(
        &mut self,
        mut across: Across,
        groups: &mut Supports,
        cells: &[(ColumnId, Aggregate)],
    ) -> Rel {
        let Rel::Aggregate { input, keys, .. } = &across.node else { unreachable!("it is an aggregate") };
        let (rows, keys, patient) = ((**input).clone(), keys.clone(), patients_of(&across.rows)[0]);
        let read = across.node.columns_read();
        let inside = self.count(&mut across, patient, Scalar::TRUE);
        let (is_unique, of_rows, mut counts) = (across.is_unique(patient), across.rows.clone(), Vec::new());
        let (mut node, mut sum) = (across.finish(), inside.clone());
        let less = |all: &Scalar, some: Scalar| {
            Scalar::Call(
                Function::Greatest,
                vec![all.clone().arithmetic(Arithmetic::Subtract, some), Scalar::integer(0)],
            )
        };
        if !keys.is_empty() {
            let (id, total) =
                (self.ids.fresh(Type::Integer), Aggregate::new(AggregateFunction::Sum, inside.clone()));
            (node, sum) = (
                window(node, Vec::new(), vec![(id, WindowFunction::Aggregate(total, Frame::WHOLE))]),
                id.into(),
            );
            counts.push(less(&sum, inside.clone()));
        }
        // Keys are conditions too. If each patient has one row, those outside a group are in the others.
        let shares_patients = !keys.is_empty() && !is_unique;
        if shares_patients || has_conditions(&rows) {
            let (everybody, of_all) = self.everybody(&rows);
            let (everybody, all) = self.count_of(everybody, of_all);
            let all = self.look_up(&mut node, &[], &everybody, all).into();
            counts.push(less(&all, inside));
            if has_conditions(&rows) {
                if shares_patients {
                    let mut together = self.across(rows.clone().aggregate(Vec::new(), Vec::new()), of_rows);
                    let count = self
                        .count(&mut together, patient, Scalar::TRUE)
                        .as_column()
                        .expect("it is an aggregate");
                    sum = self.look_up(&mut node, &[], &together.finish(), count).into();
                }
                counts.push(less(&all, sum));
            }
        }
        let outside = least(counts.iter().map(|count| self.unless_nobody(count.clone())));
        let mut supports = self.outside_filters(&rows, read);
        groups.chosen_by.extend(supports.iter().filter(|_| !self.disclosure.suppresses));
        for (id, cell) in cells {
            if !self.known.flags.contains(id) {
                let read = cell.scalars().into_iter().flat_map(Scalar::columns).chain(keys.iter().copied());
                let lost = &self.lost_below(&rows, cell) | &self.lost_matches(&rows, read.collect());
                groups.columns.entry(*id).or_default().extend(lost);
            }
        }
        supports.extend((!counts.is_empty()).then(|| Support::exactly(node.materialize(outside, self.ids))));
        groups
            .columns
            .iter_mut()
            .filter(|(id, _)| !keys.contains(id))
            .for_each(|(_, own)| own.extend(&supports));
        node
    }

    /// The patients whom some `rows` would have with no condition, and their column.
    pub(crate) fn everybody(&mut self, rows: &Rel) -> (Rel, ColumnId) {
        let inputs = rows.inputs();
        match rows {
            Rel::Scan { table, .. } => {
                let mut columns = Vec::new();
                let patient = self.patient_in(*table, &mut columns);
                (Rel::Scan { table: *table, columns }, patient)
            }
            Rel::Join { .. }
                if let Some(list) = inputs.iter().position(|it| matches!(it, Rel::Values { .. })) =>
            {
                self.everybody(inputs[1 - list])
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
        let id = self.ids.fresh(Type::Integer);
        (rows.aggregate(Vec::new(), vec![(id, count_of(patient))]), id)
    }
}

/// The columns that say whom some `rows` are about.
pub(crate) fn patients_of(rows: &Supports) -> Vec<ColumnId> {
    rows.own.iter().filter_map(|it| it.witness()).collect()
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

pub(crate) fn is_not_true(condition: Scalar) -> Scalar {
    !coalesce(condition, Scalar::FALSE)
}
