//! A query to a graph of tasks.
//!
//! Every node compiles for itself, from the text and the public sizes, and gets the same graph.

mod explain;
mod general;
mod lower;
mod rewrite;
mod settings;
mod timeline;

use trefoil_gates::Graph;
use trefoil_operators::{Finished, Page, finish};
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{Field, Rel, Statement};

pub use explain::Operator;
pub use general::SortOptions;
use lower::{Lowering, NeedsRewriting};
pub use trefoil_operators::{DataError, ResultLayout, Rows};
pub use trefoil_sql::SqlError as PlanError;

/// What steers the planner. All parties must use the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// Whether to use the timeline's order. Without it every join sorts, which tests compare against.
    pub scans: bool,
    pub sort: SortOptions,
}

impl Default for Options {
    fn default() -> Options {
        Options { scans: true, sort: SortOptions::default() }
    }
}

/// A compiled query.
#[derive(Clone, Debug)]
pub struct Query {
    /// Its datasets are the families. It has one group of outputs, of one chunk.
    pub graph: Graph,
    /// How to read those outputs.
    pub result: ResultLayout,
    /// The plan, as `explain` shows it.
    pub operators: Vec<Operator>,
}

/// Compiles a query for a snapshot of these sizes.
pub fn compile(schema: &Schema, sizes: &Sizes, text: &str, options: &Options) -> Result<Query, PlanError> {
    let (text, options) = settings::take(text, options)?;
    let Statement { rel, fields, mut ids } = trefoil_sql::parse(schema, &text)?;
    let as_written = build(Lowering::new(schema, sizes, &options, ids.clone(), false), &rel, &fields);
    Ok(as_written.unwrap_or_else(|NeedsRewriting| {
        let rel = rewrite::rewrite(rel, &mut ids, schema, sizes);
        let rewritten = build(Lowering::new(schema, sizes, &options, ids, true), &rel, &fields);
        rewritten.unwrap_or_else(|NeedsRewriting| unreachable!("any join can be sorted"))
    }))
}

fn build(mut lowering: Lowering<'_>, rel: &Rel, fields: &[Field]) -> Result<Query, NeedsRewriting> {
    let (rows, page) = match rel {
        Rel::Sort { input, keys, offset, limit } => (&**input, Page { keys, offset: *offset, limit: *limit }),
        rows => (rows, Page::default()),
    };
    let step = lowering.begin("result".to_owned());
    let needed = fields.iter().map(|field| field.column).chain(page.keys.iter().map(|key| key.column));
    let table = lowering.lower(rows, &needed.collect())?;
    let table = lowering.general().tightened(rows, table);
    let Finished { shape, wires, layout } =
        finish(&mut lowering.circuit, &lowering.faults, &table, fields, page);
    lowering.end(step, wires.iter().copied());
    let graph = lowering.circuit.finish(&[(shape, wires)]);
    Ok(Query { operators: lowering.steps.in_graph(&graph), graph, result: layout })
}
