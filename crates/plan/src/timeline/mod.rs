//! Queries whose joins are all on the key, answered by scans along the timeline.
//!
//! A relation passes through three representations, and only the last step makes the query's gates:
//!
//! 1. [`translate`] puts the relational tree in the [`logical`] form. There a join is several row variables
//!    of one key, and a subquery is a fold over some of them.
//! 2. The [`optimizer`] finds an operator for each value that the result needs, at the rows where it is
//!    wanted. [`rules`] rewrite a fold until scans can do it. Where there are several ways, the cost model
//!    chooses, and a memo keeps the choice.
//! 3. The result is a [`physical`] plan, which is a plain value. Emitting it takes no further choice.
//!
//! No rule takes a key to be unique. Where none applies the answer is an [`Obstacle`], and the caller sorts.

pub(crate) mod logical;
mod obstacle;
mod optimizer;
mod physical;
mod rules;
mod translate;

use trefoil_operators::Table;
use trefoil_sql::{ColumnSet, Rel};

use crate::lower::Lowering;
pub(crate) use obstacle::Obstacle;
pub(crate) use optimizer::LEAST_GATES_TO_SORT;
use translate::Translator;

/// The outcome of planning something by scans.
type Planned<T> = Result<T, Obstacle>;

/// The rows of `rel`, if scans can make them. Columns other than those `needed` may be NULL.
pub(crate) fn lower(lowering: &mut Lowering<'_>, rel: &Rel, needed: &ColumnSet) -> Planned<Table> {
    let before = (lowering.faults.clone(), lowering.shared.clone());
    let table = plan_and_emit(lowering, rel, needed);
    if table.is_err() {
        (lowering.faults, lowering.shared) = before;
    }
    table
}

fn plan_and_emit(lowering: &mut Lowering<'_>, rel: &Rel, needed: &ColumnSet) -> Planned<Table> {
    let (plan, parameters) = Translator::new(lowering, rel)?.plan(rel, needed)?;
    let table = plan.emit(lowering, parameters)?;
    if lowering.options.prints_plans {
        lowering.printed_plans.push(plan.display(lowering.schema));
    }
    Ok(table)
}
