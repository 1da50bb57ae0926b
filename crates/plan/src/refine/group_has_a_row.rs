//! `GROUP BY k HAVING COUNT(*) > 0` = `GROUP BY k`. OHDSI's tools write that for each criterion, and the groups are often needless without it.

use trefoil_schema::Schema;
use trefoil_sql::{AggregateFunction, Comparison, Rel, Scalar};

/// The node, without such terms if it is a filter of groups.
pub fn apply(mut node: Rel, schema: &Schema) -> Rel {
    if let Rel::Filter { input, predicate } = &mut node
        && let Rel::Aggregate { input: rows, keys, aggregates } = &**input
        && !keys.is_empty()
    {
        let always_holds = |term: &Scalar| {
            let Scalar::Compare(how, count, bound) = term else { return false };
            matches!((how, bound.as_number()), (Comparison::Gt, Some(..=0)) | (Comparison::Ge, Some(..=1)))
                && aggregates.iter().any(|(id, call)| {
                    count.as_column() == Some(*id)
                        && call.function == AggregateFunction::Count
                        && call.filter == Scalar::TRUE
                        && !call.argument.can_fail()
                        && call.argument.never_null(&rows.not_null(schema))
                })
        };
        if predicate.conjuncts().iter().any(always_holds) {
            *predicate =
                Scalar::all(predicate.conjuncts().iter().filter(|term| !always_holds(term)).cloned());
        }
    }
    node
}
