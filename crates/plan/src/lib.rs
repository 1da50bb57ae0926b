//! A query to a graph of tasks.
//!
//! Every node compiles for itself, from the text and the public sizes, and gets the same graph.

mod explain;
mod general;
mod lower;
mod narrow;
mod rewrite;
mod settings;
mod stored;
mod timeline;

use trefoil_budget as budget;
pub use trefoil_gates::CostModel;
use trefoil_gates::Graph;
use trefoil_operators::{CellChecks, Faults, Finished, OnSmall, Page, finish};
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{Field, Fingerprint, Materialization, Rel, Statement};

pub use explain::{Operator, Purpose, Sort};
pub use general::SortOptions;
use lower::{Lowering, NeedsRewriting};
pub use settings::table_settings;
pub use stored::{StoredTable, TableLayout, TablePlan, TableSettings};
pub use trefoil_gates::rows::Shuffles;
pub use trefoil_operators::{DataError, ResultLayout, Rows};
use trefoil_policy::Guarded;
pub use trefoil_policy::{Clearance, Disclosure};
pub use trefoil_sql::SqlError as PlanError;

/// The error of a query that has `SET join_matches = 'single'`, if its data is not so.
pub const SECOND_MATCH: &str = "a row has two matches in a join where one was assumed, as it has if periods overlap; \
                                put `SET join_matches = 'any';` before the query";

/// What steers the planner. All parties must use the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// Whether to use the timeline's order. Without it every join sorts, which tests compare against.
    pub scans: bool,
    /// Whether to work in a table's projection even where that costs more, as it does at the sizes of tests.
    pub prefers_projections: bool,
    /// Whether to fill in [`Query::physical_plans`].
    pub prints_plans: bool,
    /// Likewise, whether to sort within each key even where scans would cost less.
    pub prefers_sorts: bool,
    pub sort: SortOptions,
    /// What bytes, products and rounds take on the network.
    pub costs: CostModel,
    /// The disclosure policy, unless the network is open.
    pub disclosure: Option<Disclosure>,
    /// The researcher's tables that are read from their shares, and not made from their lineages.
    pub stored_tables: Vec<StoredTable>,
    /// Whether a join whose pairs would have to be listed may be planned for one match, and fail with [`SECOND_MATCH`].
    pub single_matches: bool,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            scans: true,
            prefers_projections: false,
            prefers_sorts: false,
            prints_plans: false,
            sort: SortOptions::default(),
            costs: CostModel::default(),
            disclosure: None,
            stored_tables: Vec::new(),
            single_matches: false,
        }
    }
}

impl Options {
    /// If so, no row may be able to raise an error.
    fn is_self_service(&self) -> bool {
        self.disclosure.is_some_and(|it| it.clearance == Clearance::SelfService)
    }

    fn may_assume_single_matches(&self) -> bool {
        self.single_matches && !self.is_self_service()
    }

    fn fingerprints(&self) -> Vec<Fingerprint> {
        self.stored_tables.iter().map(|table| table.fingerprint).collect()
    }

    /// The fewest buckets that patients may be counted in. Eleven of 32 are hit by 13 patients, on average.
    fn min_buckets(&self) -> u32 {
        self.disclosure.map_or(1, |disclosure| (disclosure.min_cell.min(1 << 10) * 5 / 2).next_power_of_two())
    }
}

/// A compiled query.
#[derive(Clone, Debug)]
pub struct Query {
    /// Its datasets are the table groups. It has one group of outputs, of one chunk.
    pub graph: Graph,
    /// How to read those outputs.
    pub result: ResultLayout,
    /// The plan, as `explain` shows it.
    pub operators: Vec<Operator>,
    /// The physical plan of each part that scans answer, as text, if [`Options::prints_plans`] is set.
    pub physical_plans: Vec<String>,
}

impl Query {
    /// The sorts and merges in the plan.
    pub fn sorts(&self) -> impl Iterator<Item = &Sort> {
        self.operators.iter().filter_map(|operator| operator.sort.as_ref())
    }
}

/// The work of planning one query: three times what the most expensive in `workload/` takes, which is 6 s and 1 GB.
const MAX_STEPS: u64 = 1 << 28;

/// Compiles a query for a snapshot of these sizes.
pub fn compile(schema: &Schema, sizes: &Sizes, text: &str, options: &Options) -> Result<Query, PlanError> {
    // The rules for scans can spend all the steps on the cases of a query that is simple to sort.
    let by_sorting = |budget::Exhausted| {
        let options = Options { scans: false, ..options.clone() };
        budget::within(MAX_STEPS / 2, || plan(schema, sizes, text, &options))
    };
    let planned = budget::within(MAX_STEPS, || plan(schema, sizes, text, options)).or_else(by_sorting);
    planned.unwrap_or_else(|budget::Exhausted| Err(too_large()))
}

/// Compiles the circuit that stores the CTE of `text` that has this `fingerprint`. It opens nothing, so the policy has
/// no say until the table is read.
pub fn compile_table(
    schema: &Schema,
    sizes: &Sizes,
    text: &str,
    fingerprint: Fingerprint,
    options: &Options,
) -> Result<TablePlan, PlanError> {
    let plan = || {
        let (text, options) = settings::take(text, options)?;
        let fingerprints = [options.fingerprints(), vec![fingerprint]].concat();
        let Statement { rel, ids, .. } = trefoil_sql::parse_with_stored(schema, &text, &fingerprints)?;
        let is_wanted = |mode: &Materialization| matches!(mode, Materialization::Stored { table, .. } if *table == options.stored_tables.len());
        let source = rel.shared_relations().into_iter().find(|source| is_wanted(&source.mode));
        let source = source.ok_or_else(|| not_storable("the query does not read it"))?;
        let mut lowering = Lowering::new(schema, sizes, &options, ids, false);
        let (outputs, layout) = timeline::store(&mut lowering, &source).map_err(not_storable)?;
        if layout.bytes() == 0 {
            return Err(not_storable("it has no secret rows"));
        }
        Ok(TablePlan { graph: lowering.circuit.finish(&outputs.0), layout })
    };
    budget::within(MAX_STEPS, plan).unwrap_or_else(|budget::Exhausted| Err(too_large()))
}

fn not_storable(why: impl std::fmt::Display) -> PlanError {
    PlanError {
        message: format!("the table cannot be stored beside the timeline: {why}"),
        span: None,
        help: None,
    }
}

fn too_large() -> PlanError {
    PlanError {
        message: "the query is too large to plan".to_owned(),
        span: None,
        help: Some(
            "split it into several queries, or make it compute on fewer or narrower values".to_owned(),
        ),
    }
}

/// The text that [`compile`] parses: without the settings before it, if those are valid.
pub fn without_settings(text: &str) -> Option<String> {
    settings::take(text, &Options::default()).ok().map(|(query, _)| query)
}

/// Refuses a query that the policy would refuse on `schema`, or in whose answer it would mask an identifier.
pub fn check_policy(schema: &Schema, text: &str, disclosure: Disclosure) -> Result<(), PlanError> {
    let check = || {
        let (text, _) = settings::take(text, &Options::default())?;
        let Statement { rel, fields, mut ids } = trefoil_sql::parse(schema, &text)?;
        Disclosure { suppresses: false, ..disclosure }.guard(rel, &fields, schema, &mut ids).map(drop)
    };
    budget::within(MAX_STEPS, check).unwrap_or_else(|budget::Exhausted| Err(too_large()))
}

fn plan(schema: &Schema, sizes: &Sizes, text: &str, options: &Options) -> Result<Query, PlanError> {
    let (text, mut options) = settings::take(text, options)?;
    // The check of that assumption reads the rows of hospitals that are not in a study.
    options.single_matches &= schema.hospitals_read.is_none();
    let Statement { rel, fields, mut ids } =
        trefoil_sql::parse_with_stored(schema, &text, &options.fingerprints())?;
    let query = match options.disclosure {
        Some(disclosure) => disclosure.guard(rel, &fields, schema, &mut ids)?,
        None => Guarded::open(rel),
    };
    let query = Guarded { rel: narrow::keys(query.rel), ..query };
    let as_written = build(Lowering::new(schema, sizes, &options, ids.clone(), false), &query, &fields);
    let planned = as_written.unwrap_or_else(|NeedsRewriting(obstacle)| {
        let rel = rewrite::rewrite(query.rel, &mut ids, schema, sizes, options.min_buckets());
        let mut lowering = Lowering::new(schema, sizes, &options, ids, true);
        lowering.first_obstacle = obstacle;
        let rewritten = build(lowering, &Guarded { rel, ..query }, &fields);
        rewritten.unwrap_or_else(|NeedsRewriting(_)| unreachable!("any join can be sorted"))
    });
    if schema.hospitals_read.is_some() {
        check_limits(&planned.result)?;
    }
    Ok(planned)
}

/// Only the circuit knows whether a value can outgrow its limit, so the policy has not seen that error. In a study, a row
/// of a hospital that is not in it could raise it.
fn check_limits(result: &ResultLayout) -> Result<(), PlanError> {
    let can_be_raised = |limit: &&str| result.faults().iter().any(|message| message.contains(limit));
    let Some(limit) = [Faults::NUMBER_TOO_LARGE, Faults::TEXT_TOO_LONG].into_iter().find(can_be_raised)
    else {
        return Ok(());
    };
    Err(PlanError {
        message: format!(
            "refused by the disclosure policy: a study does not allow a query that could fail because {limit}"
        ),
        span: None,
        help: Some(
            "round the factors of long products, and shorten texts with LEFT before they grow".to_owned(),
        ),
    })
}

fn build(mut lowering: Lowering<'_>, query: &Guarded, fields: &[Field]) -> Result<Query, NeedsRewriting> {
    let rel = &query.rel;
    let checks = lowering.options.disclosure.map(|disclosure| CellChecks {
        small_row: query.small_row,
        action: match disclosure.suppresses {
            true => {
                OnSmall::Suppress { small_cells: query.small_cells.clone(), min_cell: disclosure.min_cell }
            }
            false => OnSmall::Withhold {
                if_empty: query.withholds_nothing_found,
                message: disclosure.withheld_message(),
            },
        },
    });
    let (rows, page) = match rel {
        Rel::Sort { input, keys, offset, limit } => (&**input, Page { keys, offset: *offset, limit: *limit }),
        rows => (rows, Page::default()),
    };
    let step = lowering.begin("result".to_owned(), Purpose::Order);
    let needed = fields.iter().map(|field| field.column).chain(page.keys.iter().map(|key| key.column));
    let table = lowering.lower(rows, &needed.chain(query.flags()).collect())?;
    let table = lowering.general().tightened(rows, table);
    let Finished { shape, wires, layout } =
        finish(&mut lowering.circuit, &lowering.faults, &table, fields, page, checks.as_ref());
    lowering.end(step, wires.iter().copied());
    let sorted_rows = lowering.circuit.sorted_rows();
    lowering.circuit.shortens_stages = true;
    let graph = lowering.circuit.finish(&[(shape, wires)]);
    Ok(Query {
        operators: lowering.steps.in_graph(&graph, &sorted_rows, lowering.sizes.table_rows.iter().sum()),
        graph,
        result: layout,
        physical_plans: lowering.printed_plans,
    })
}
