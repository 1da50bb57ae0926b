//! A query to a graph of tasks.
//!
//! Every node compiles for itself, from the text and the public sizes, and gets the same graph.

mod general;
mod rewrite;
mod settings;
mod timeline;

use trefoil_gates::{Circuit, Graph};
use trefoil_operators::{Faults, Finished, Page, Table, finish};
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{Rel, Statement};

pub use general::SortOptions;
use general::{General, Orders};
pub use trefoil_operators::{DataError, ResultLayout, Rows};
pub use trefoil_sql::SqlError as PlanError;

/// What steers the planner. All parties must use the same.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Options {
    pub sort: SortOptions,
}

/// A compiled query.
#[derive(Clone, Debug)]
pub struct Query {
    /// Its datasets are the families. It has one group of outputs, of one chunk.
    pub graph: Graph,
    /// How to read those outputs.
    pub result: ResultLayout,
}

/// Compiles a query for a snapshot of these sizes.
pub fn compile(schema: &Schema, sizes: &Sizes, text: &str, options: &Options) -> Result<Query, PlanError> {
    let (text, options) = settings::take(text, options)?;
    let Statement { rel, fields, mut ids } = trefoil_sql::parse(schema, &text)?;
    let rel = rewrite::rewrite(rel, &mut ids, schema, sizes);
    let (rows, page) = match &rel {
        Rel::Sort { input, keys, offset, limit } => (&**input, Page { keys, offset: *offset, limit: *limit }),
        rows => (rows, Page::default()),
    };
    let (mut c, mut faults, mut orders) = (Circuit::new(), Faults::default(), Orders::default());
    let mut general = General {
        c: &mut c,
        faults: &mut faults,
        ids: &mut ids,
        orders: &mut orders,
        schema,
        sizes,
        options: &options.sort,
    };
    let table = lower(&mut general, rows);
    let table = general.tightened(rows, table);
    let Finished { shape, wires, layout } = finish(&mut c, &faults, &table, &fields, page);
    Ok(Query { graph: c.finish(&[(shape, wires)]), result: layout })
}

fn lower(general: &mut General<'_>, node: &Rel) -> Table {
    let inputs = node.inputs().into_iter().map(|input| lower(general, input)).collect();
    general.lower(node, inputs)
}
