//! From a query's text to its plan, in the one way that all parties and clients share.

use trefoil_plan::{CostModel, Options, PlanError, Query as Plan, StoredTable, TablePlan};
use trefoil_schema::{Schema, Sizes};
use trefoil_store::upload::Failure;
use trefoil_wire::Links;

use crate::approval::Permit;
use crate::query::Refusal;

/// Planners recurse over the query. Only the pages that are touched take memory.
pub const STACK_BYTES: usize = 256 << 20;

/// Compiles `sql` as far as the `permit` allows, for a network with these `links`. It needs a stack of [`STACK_BYTES`].
pub fn plan(
    schema: &Schema,
    sizes: &Sizes,
    sql: &str,
    permit: &Permit,
    links: Links,
) -> Result<Plan, Refusal> {
    plan_with_stored(schema, sizes, sql, permit, links, Vec::new())
}

/// Compiles the storing of the CTE of `sql` that has this `fingerprint`. It may read other `stored_tables`.
pub fn plan_table(
    schema: &Schema,
    sizes: &Sizes,
    sql: &str,
    fingerprint: [u8; 32],
    permit: &Permit,
    links: Links,
    stored_tables: Vec<StoredTable>,
) -> Result<TablePlan, Refusal> {
    let options = Options {
        disclosure: permit.disclosure,
        costs: costs_of(links),
        stored_tables,
        ..Options::default()
    };
    trefoil_plan::compile_table(schema, sizes, sql, fingerprint, &options).map_err(refusal)
}

fn costs_of(links: Links) -> CostModel {
    let costs = CostModel { delay_us: 1000 * u64::from(links.delay_ms.get()), ..CostModel::default() };
    links.mbit_s.map_or(costs, |mbit_s| costs.with_mbit_s(mbit_s.get().into()))
}

/// As [`plan`], where some of the query's CTEs are `stored_tables`.
pub fn plan_with_stored(
    schema: &Schema,
    sizes: &Sizes,
    sql: &str,
    permit: &Permit,
    links: Links,
    stored_tables: Vec<StoredTable>,
) -> Result<Plan, Refusal> {
    let options = Options {
        disclosure: permit.disclosure,
        costs: costs_of(links),
        stored_tables,
        ..Options::default()
    };
    let restricted =
        permit.hospitals.clone().map(|read| Schema { hospitals_read: Some(read), ..schema.clone() });
    let query = trefoil_plan::compile(restricted.as_ref().unwrap_or(schema), sizes, sql, &options)
        .map_err(refusal)?;
    let (bits, rows) = (query.result.output_bits(), query.result.padded_rows());
    match permit.budget.map(|budget| budget.query_bits).filter(|&budget| bits > budget) {
        None => Ok(query),
        Some(budget) => Err(Refusal::Sql {
            message: format!(
                "refused by the disclosure policy: the result has room for {rows} rows, which take {bits} bits, \
                 and the budget for one query is {budget}"
            ),
            span: None,
            help: Some(format!(
                "use LIMIT, fewer columns or fewer groups. Or ask a steward: to approve {bits} bits a query \
                 (`trefoil steward approve --query-bits`), or to release the result (`trefoil query --for-release`)"
            )),
        }),
    }
}

/// Refuses a query on an older snapshot that the `newest` schema's declarations forbid. It changes no plan, so the
/// parties need not agree on which schema is the newest.
pub fn check_newest(newest: &Schema, sql: &str, permit: &Permit) -> Result<(), Refusal> {
    let Some(disclosure) = permit.disclosure else { return Ok(()) };
    trefoil_plan::check_policy(newest, sql, disclosure).map_err(refusal)
}

/// The planner's only failure that is not the query's fault is that of reading the vocabulary.
fn refusal(error: PlanError) -> Refusal {
    if error.lacks_vocabulary() {
        return Failure::Unavailable(error.message).into();
    }
    Refusal::Sql { message: error.message, span: error.span, help: error.help }
}
