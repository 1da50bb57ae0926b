//! A count of all but a few patients tells as much as a count of those few. So self-service also counts who is left
//! out: of an aggregate by its own condition, of a group by its keys, and of a table by its filter.

use std::collections::BTreeSet;

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, Frame, JoinKind, Rel, Scalar, Type, WindowFunction,
};

use crate::cells::Cells;
use crate::counting::{Counted, Counts};
use crate::{Guard, coalesce, unless_zero};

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
            if of.filter == Scalar::TRUE { unless_zero(others) } else { others }
        } else {
            let chooses =
                matches!(of.argument, Scalar::Case { .. }) || self.lineage.of(&of.argument).is_indicator;
            let condition = if chooses && of.function != AggregateFunction::Count {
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

    /// Makes each group depend on the patients of all the others too.
    pub(crate) fn check_other_groups(&mut self, groups: Rel, cells: &mut Cells) -> Rel {
        let (mut functions, mut others) = (Vec::new(), Vec::new());
        for &own in &cells.row {
            let (total, sum) =
                (self.ids.fresh(Type::Integer), Aggregate::new(AggregateFunction::Sum, own.into()));
            functions.push((total, WindowFunction::Aggregate(sum, Frame::WHOLE)));
            let rest = Scalar::from(total).arithmetic(Arithmetic::Subtract, own.into());
            others.push((self.ids.fresh(Type::Integer), unless_zero(rest)));
        }
        for supports in cells.columns.values_mut() {
            supports.extend(others.iter().map(|(id, _)| *id));
        }
        Rel::Window { input: Box::new(groups), partition: Vec::new(), order: Vec::new(), functions }
            .extend(others)
    }

    /// Makes the answer depend on the patients whom the filter of each table leaves out. If the table `selects` the
    /// rows that are aggregated, also on those whom it keeps: `NOT IN` a few leaves out a few.
    pub(crate) fn check_filters(&mut self, rel: &Rel, selects: bool) {
        let mut checked = BTreeSet::new();
        for_each_filter(rel, selects, &mut |table, columns, filter, selects| {
            // Each step of an attrition table has copies of all the filters before it.
            let mut ids = trefoil_sql::ColumnIds::default();
            let names = columns.iter().map(|&(id, _)| (id, ids.fresh(id.ty()))).collect();
            let places: Vec<usize> = columns.iter().map(|&(_, place)| place).collect();
            if checked.insert((table, places, filter.clone().rename(&names), selects)) {
                self.check_filter(table, columns.to_vec(), filter, selects);
            }
        });
    }

    fn check_filter(
        &mut self,
        table: usize,
        mut columns: Vec<(ColumnId, usize)>,
        filter: &Scalar,
        selects: bool,
    ) {
        let place = self.schema.tables[table].patient_column().expect("self-service reads no other table");
        let ty = Type::of(self.schema.tables[table].columns[place].ty);
        let patient = self.find_or_add(&mut columns, place, ty);
        for (condition, hides_zero) in [(is_not_true(filter.clone()), false), (filter.clone(), true)] {
            if hides_zero && !selects {
                continue;
            }
            let (id, count) =
                (self.ids.fresh(Type::Integer), Aggregate::new(AggregateFunction::Count, patient.into()));
            let rows = Rel::Scan { table, columns: columns.clone() }.filter(condition);
            let mut counted = rows.aggregate(Vec::new(), vec![(id, Aggregate { distinct: true, ..count })]);
            let support =
                if hides_zero && !self.disclosure.shows_zeros { id.into() } else { unless_zero(id.into()) };
            let support = counted.materialize(support, self.ids);
            self.rest_answer_on(&counted, support);
        }
    }
}

/// Takes a table, the columns that are read of it, its filter, and whether it selects the rows that are aggregated.
type Check<'c> = &'c mut dyn FnMut(usize, &[(ColumnId, usize)], &Scalar, bool);

fn for_each_filter(rel: &Rel, selects: bool, check: Check<'_>) {
    match rel {
        Rel::Filter { input, predicate } if let Rel::Scan { table, columns } = &**input => {
            check(*table, columns, predicate, selects);
        }
        Rel::Join { kind: JoinKind::Left | JoinKind::Mark(_) | JoinKind::Group(_), left, right, .. } => {
            for_each_filter(left, selects, check);
            for_each_filter(right, false, check);
        }
        // Cells have supports of their own.
        Rel::Aggregate { input, keys, .. }
            if keys.is_empty()
                && matches!(**input, Rel::Filter { .. })
                && input.inputs().iter().all(|it| matches!(it, Rel::Scan { .. })) =>
        {
            for_each_filter(input, false, check);
        }
        _ => rel.inputs().into_iter().for_each(|input| for_each_filter(input, selects, check)),
    }
}

fn is_not_true(condition: Scalar) -> Scalar {
    !coalesce(condition, Scalar::FALSE)
}
