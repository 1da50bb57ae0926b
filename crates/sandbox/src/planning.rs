//! From a query's text to its plan, in the one way that all parties and clients share.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_operators::Heading;
pub use trefoil_plan::{Cause, TableColumn, ZoneUse, without_settings};
use trefoil_plan::{CostModel, Options, Parameter, PlanError, Query as Plan, Sources, TableOptions};
use trefoil_protocol::query::Refusal;
use trefoil_schema::{Schema, Sizes};
use trefoil_store::upload::Failure;
use trefoil_wire::Links;

use crate::Work;
use crate::permit::Permit;

/// Planners recurse over the query. Only the pages that are touched take memory.
pub const STACK_BYTES: usize = 256 << 20;

/// The list of more could not be sent to a worker.
const MAX_EXCHANGING_PAIRS: u64 = 1 << 26;

/// The rows of a party that is as fast as the default cost model says.
const DEFAULT_PARTY_ROWS: usize = 75_000_000;

/// Compiles `sql` as far as the `permit` allows, for a network with these `links`. It needs a stack of [`STACK_BYTES`].
pub fn plan(
    schema: &Schema,
    sizes: &Sizes,
    sql: &str,
    permit: &Permit,
    links: Links,
) -> Result<Plan, Refusal> {
    plan_with(TableOptions::default(), schema, sizes, sql, permit, links)
}

/// The same, where it is known which saved `tables` are stored.
pub fn plan_with(
    tables: TableOptions,
    schema: &Schema,
    sizes: &Sizes,
    sql: &str,
    permit: &Permit,
    links: Links,
) -> Result<Plan, Refusal> {
    let costs = cost_model(sizes, links);
    let query_bits = permit.budget.map(|budget| budget.query_bits);
    let options = Options { disclosure: permit.disclosure, query_bits, costs, tables, ..Options::default() };
    let query = trefoil_plan::compile(schema, sizes, sql, &options).map_err(refusal)?;
    if query.graph.exchanging_pairs() > MAX_EXCHANGING_PAIRS {
        let help = Some("split it into several queries, or lower join_rows".to_owned());
        return Err(Refusal::Sql { message: "the query is too large to plan".to_owned(), span: None, help });
    }
    let (bits, rows) = (query.charged_bits, query.result.padded_rows());
    let (room, advice) = match rows {
        0 | 1 => ("one row, which takes".to_owned(), "use fewer columns"),
        _ => {
            (format!("{rows} rows, which take"), "use a LIMIT far below that, fewer columns or fewer groups")
        }
    };
    match query_bits.filter(|&budget| bits > budget) {
        None => Ok(query),
        Some(budget) => Err(Refusal::Sql {
            message: format!(
                "refused by the disclosure policy: the result has room for {room} {bits} bits, \
                 and the budget for one query is {budget}"
            ),
            span: None,
            help: Some(format!(
                "{advice}. Or ask a steward: to approve {bits} bits a query \
                 (`trefoil steward approve --query-bits`), or to release the result (`trefoil query --for-release`)"
            )),
        }),
    }
}

/// A party has workers in proportion to its rows, and all of them wait for each round. So in a larger network a round
/// is worth as many more gates.
fn cost_model(sizes: &Sizes, links: Links) -> CostModel {
    let speedup = (sizes.table_rows.iter().sum::<usize>() / DEFAULT_PARTY_ROWS).max(1) as u64;
    let CostModel { bit_ps, product_ps, .. } = CostModel::default();
    let costs = CostModel {
        delay_us: 1000 * u64::from(links.delay_ms.get()),
        bit_ps: bit_ps.div_ceil(speedup),
        product_ps: product_ps.div_ceil(speedup),
    };
    links.mbit_s.map_or(costs, |mbit_s| costs.with_mbit_s(mbit_s.get().into()))
}

/// A vocabulary that cannot be read, and a table that is not stored, are not the query's fault.
pub(crate) fn refusal(error: PlanError) -> Refusal {
    let PlanError { message, span, help, cause } = error;
    match cause {
        Cause::NoVocabulary => Refusal::NoVocabulary(message),
        Cause::NotStored(place) => Refusal::TableMissing(place),
        Cause::OurLimit | Cause::UntypedNull | Cause::InvalidText | Cause::Other => {
            Refusal::Sql { message, span, help }
        }
    }
}

/// Refuses a query on a snapshot of `schema` that the `newest` schema's declarations forbid. It changes no plan, so the
/// parties need not agree on which schema is the newest.
pub fn check_newest(schema: &Schema, newest: &Schema, sql: &str, permit: &Permit) -> Result<(), Refusal> {
    let Some(disclosure) = permit.disclosure else { return Ok(()) };
    trefoil_plan::check_policy(schema, newest, sql, disclosure).map_err(refusal)
}

/// Refuses a query that reads one of the `closed` tables. Those come by name, each with its reason.
pub fn check_open(schema: &Schema, closed: &BTreeMap<String, String>, sql: &str) -> Result<(), Refusal> {
    if closed.is_empty() {
        return Ok(());
    }
    let read = trefoil_plan::tables_read(schema, sql).map_err(refusal)?;
    let why = read.into_iter().find_map(|table| closed.get(&schema.tables[table].name));
    why.map_or(Ok(()), |why| Err(Failure::Refused(why.clone()).into()))
}

/// What was found in a query's text, or what is wrong with that.
pub type Read<T> = Result<T, (Cause, Refusal)>;

/// Finds the columns that a query, with no settings before it, would return, and what a time zone could change in it.
#[derive(Serialize, Deserialize)]
pub struct Describe {
    pub schema: Arc<Schema>,
    pub sql: String,
    pub marks_suppression: bool,
}

impl Work for Describe {
    const NAME: &str = "describe";
    type Output = Read<(Vec<Heading>, ZoneUse)>;

    fn run(self) -> Result<Self::Output, Refusal> {
        let described = trefoil_plan::describe(&self.schema, &self.sql, self.marks_suppression);
        Ok(described.map_err(|error| (error.cause, refusal(error))))
    }
}

/// Finds the types of a query's parameters, beside those that are `declared`.
#[derive(Serialize, Deserialize)]
pub struct TypeParameters {
    pub schema: Arc<Schema>,
    pub sql: String,
    pub declared: BTreeMap<usize, String>,
}

impl Work for TypeParameters {
    const NAME: &str = "parameters";
    type Output = BTreeMap<usize, Parameter>;

    fn run(self) -> Result<Self::Output, Refusal> {
        trefoil_plan::parameters(&self.schema, &self.sql, &self.declared).map_err(refusal)
    }
}

/// Finds what a query reads, and the columns of a table that is made of it.
#[derive(Serialize, Deserialize)]
pub struct Survey {
    pub schema: Arc<Schema>,
    pub sql: String,
}

/// What comes of a [`Survey`].
#[derive(Serialize, Deserialize)]
pub struct Surveyed {
    pub columns: Vec<TableColumn>,
    /// The names of the saved tables.
    pub saved: Vec<String>,
    /// Whether it reads a table of the schema otherwise than through those.
    pub has_schema_table: bool,
}

impl Work for Survey {
    const NAME: &str = "survey";
    type Output = Read<Surveyed>;

    fn run(self) -> Result<Self::Output, Refusal> {
        Ok(match trefoil_plan::survey(&self.schema, &self.sql) {
            Ok((columns, Sources { saved, has_schema_table, .. })) => {
                Ok(Surveyed { columns, saved, has_schema_table })
            }
            Err(error) => Err((error.cause, refusal(error))),
        })
    }
}

/// Finds whether a query's text shows that it has no rows.
#[derive(Serialize, Deserialize)]
pub struct HasNoRows {
    pub schema: Arc<Schema>,
    pub sql: String,
}

impl Work for HasNoRows {
    const NAME: &str = "has-no-rows";
    type Output = bool;

    fn run(self) -> Result<bool, Refusal> {
        trefoil_plan::has_no_rows(&self.schema, &self.sql).map_err(refusal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// See journal/bugs/B4786.
    #[test]
    fn only_a_result_of_several_rows_is_advised_a_limit() {
        let schema = Schema::parse("CREATE TABLE t (n INT)", 1).unwrap();
        let permit =
            Permit { budget: Some(trefoil_wire::Budget { query_bits: 1, day_bits: 1 }), ..Permit::default() };
        for (sql, is_advised) in
            [("SELECT SUM(n) FROM t", false), ("SELECT n, COUNT(*) FROM t GROUP BY 1", true)]
        {
            let refusal = plan(&schema, &Sizes::new(&schema, vec![64]), sql, &permit, Links::default()).err();
            let Some(Refusal::Sql { help: Some(help), .. }) = refusal else { panic!("{refusal:?}") };
            assert_eq!(help.contains("LIMIT"), is_advised, "{help}");
        }
    }

    #[test]
    fn a_round_is_worth_more_gates_only_in_a_large_network_whose_links_keep_up() {
        let schema = Schema::parse("CREATE TABLE t (n INT)", 1).unwrap();
        let at = |rows, links| cost_model(&Sizes::new(&schema, vec![rows]), links);
        let (usual, links) = (CostModel::default(), Links::default());
        assert_eq!([at(0, links), at(140_000_000, links)], [usual; 2]);
        assert_eq!(at(1_000_000_000, links).gates_per_round() / usual.gates_per_round(), 12);
        let narrow = Links { mbit_s: 1000.try_into().ok(), ..links };
        assert!(at(1_000_000_000, narrow).gates_per_round() < usual.gates_per_round());
    }
}
