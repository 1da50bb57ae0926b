//! From a query's text to its plan, in the one way that all parties and clients share.

use trefoil_plan::{Disclosure, Options, PlanError, Query as Plan};
use trefoil_schema::{Schema, Sizes};
use trefoil_wire::Policy;

use crate::query::Refusal;

/// Planners recurse over the query. Only the pages that are touched take memory.
pub const STACK_BYTES: usize = 256 << 20;

/// Compiles `sql` under `policy`. It needs a stack of [`STACK_BYTES`].
pub fn plan(schema: &Schema, sizes: &Sizes, sql: &str, policy: Policy) -> Result<Plan, Refusal> {
    let disclosure = match policy {
        Policy::Guarded { min_cell } => Some(Disclosure { min_cell, suppresses: false }),
        Policy::Open => None,
    };
    let query = trefoil_plan::compile(schema, sizes, sql, &Options { disclosure, ..Options::default() });
    query.map_err(|PlanError { message, span, help }| Refusal::Sql { message, span, help })
}
