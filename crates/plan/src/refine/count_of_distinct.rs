//! `COUNT(*) BY k` of one row for each `(k, patient)` = `COUNT(DISTINCT patient) BY k`, which an index can answer.

use trefoil_schema::Schema;
use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnSet, Comparison, Rel, Scalar, WindowFunction,
};

use crate::key_numbers::is_key;

/// The node as such a count, if it is one.
pub fn apply(node: &Rel, schema: &Schema) -> Option<Rel> {
    let Rel::Aggregate { input, keys, aggregates } = node else { return None };
    let are_counts =
        !aggregates.is_empty() && aggregates.iter().all(|(_, call)| *call == Aggregate::count_rows());
    let (rows, distinct) = one_of_each(input).filter(|_| are_counts && !keys.is_empty())?;
    let [by, distinct] = [&keys[..], distinct].map(|columns| ColumnSet::from_iter(columns.iter().copied()));
    let [patient] = Vec::from_iter(&distinct - &by)[..] else { return None };
    (by.is_subset(&distinct) && is_key(rows, patient, schema) && rows.not_null(schema).contains(&patient))
        .then(|| {
            let count =
                Aggregate { distinct: true, ..Aggregate::new(AggregateFunction::Count, patient.into()) };
            rows.clone()
                .aggregate(keys.clone(), aggregates.iter().map(|(id, _)| (*id, count.clone())).collect())
        })
}

/// If `rel` has just one of some rows for each value of some columns: those rows and columns.
fn one_of_each(rel: &Rel) -> Option<(&Rel, &[ColumnId])> {
    match rel {
        Rel::Aggregate { input, keys, aggregates } if aggregates.is_empty() => Some((input, keys)),
        Rel::Filter { input, predicate } => {
            let Rel::Window { input, partition, functions, .. } = &**input else { return None };
            let [(number, WindowFunction::RowNumber)] = functions[..] else { return None };
            // Without the window, nothing would compute its order.
            let can_fail = input.fold(&|node, inputs| node.can_fail_itself() || inputs.contains(&true));
            let is_first = Scalar::from(number).compare(Comparison::Eq, Scalar::integer(1));
            (*predicate == is_first && !can_fail).then_some((input, partition))
        }
        _ => None,
    }
}
