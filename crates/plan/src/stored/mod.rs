//! Saved tables and extracts, which are stored in shares. crates/coordinator/README.md has the argument.
//!
//! The shares are a cache of one subtree of a query, as the policy has left it, and are named by that subtree's digest.
//! So to read them changes no answer and no check.

mod extract;
mod making;
mod reading;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_gates::{Circuit, Shape};
use trefoil_operators::Faults;
use trefoil_policy::{Clearance, Disclosure};
use trefoil_schema::{SavedTable, Schema, Sizes};
use trefoil_sql::{Aggregate, ColumnId, ColumnIds, Field, Rel, SharedRel, Stored, StoredKind, Type};

use crate::{Cause, Options, PlanError};
pub(crate) use making::{Making, make};

/// Covers a table's name, its room, and the tree whose rows it holds.
pub type TableId = [u8; 32];

/// How to read a stored table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableLayout {
    contents: Contents,
    /// The errors that its making could end in. The last planes say, in every row, whether it did.
    faults: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Contents {
    Table {
        table: SavedTable,
        /// For each column of the tree, the table's that holds it. Equal ones are stored once.
        places: Vec<usize>,
        /// About what its definition takes for each row of the timeline that it is computed from.
        gates_a_row: u64,
    },
    /// The planes of the patients' timeline.
    Extract { max_rows: usize },
}

/// What the planner is told of stored tables.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TableOptions {
    /// Those that there are. With `None`, each that a query names is taken to be there.
    pub stored: Option<BTreeMap<TableId, TableLayout>>,
    /// The place in the text of the table that is to be stored. The query is then not answered.
    pub to_store: Option<usize>,
    /// The dataset, the plane and the shape of each flag that fails the query, with its message.
    flags: Vec<(usize, usize, Shape, String)>,
    /// The number of the first table group that is a stored table or an extract, if any is.
    first_timeline: Option<usize>,
}

impl TableOptions {
    pub fn new(stored: BTreeMap<TableId, TableLayout>) -> TableOptions {
        TableOptions { stored: Some(stored), ..TableOptions::default() }
    }

    /// Whether this table group is a stored table or an extract.
    pub(crate) fn has_timeline(&self, table_group: usize) -> bool {
        self.first_timeline.is_some_and(|first| first <= table_group)
    }

    /// Whether this plane is a flag, which follows the planes of its table's layout.
    pub(crate) fn is_flag(&self, dataset: usize, plane: usize) -> bool {
        self.flags.iter().any(|flag| (flag.0, flag.1) == (dataset, plane))
    }

    /// The ways in which the making of the stored tables can have failed.
    pub(crate) fn failures(&self) -> impl ExactSizeIterator<Item = &str> {
        self.flags.iter().map(|(.., message)| message.as_str())
    }

    /// The faults that a circuit begins with.
    pub(crate) fn faults(&self, c: &mut Circuit) -> Faults {
        let mut faults = Faults::default();
        for (dataset, plane, shape, message) in &self.flags {
            let flag = c.stored(*dataset, *plane, *shape);
            faults.raise(shape.with_len(1), c.slice(flag, 0, 1), message);
        }
        faults
    }
}

/// What a plan does with stored tables.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TableUse {
    pub read: Vec<TableId>,
    /// Their datasets come before the snapshot's with this number.
    first_dataset: usize,
    /// Whether they stand in the place of all the snapshot's instead.
    pub are_read_alone: bool,
    /// Whether the query names a stored table, and one of the network's under no extract.
    pub could_use_extract: bool,
    /// The table that the plan's outputs are, with its name.
    pub made: Option<(String, TableId, TableLayout)>,
}

impl TableUse {
    /// The datasets of the plan, from those of its `snapshot` and that of each table.
    pub fn datasets<T>(&self, mut snapshot: Vec<T>, of_table: impl FnMut(&TableId) -> T) -> Vec<T> {
        snapshot.retain(|_| !self.are_read_alone);
        snapshot.splice(self.first_dataset..self.first_dataset, self.read.iter().map(of_table));
        snapshot
    }
}

/// The stored tables and the extracts that one query names.
pub(crate) struct Tables {
    found: Vec<Table>,
    /// A timeline of the network that the plan reads whatever its query does.
    beside: Option<usize>,
}

struct Table {
    name: String,
    /// That of its tree before the policy has seen it, whose columns come first.
    unguarded_id: TableId,
    id: TableId,
    layout: TableLayout,
}

/// What a query is planned for.
pub(crate) struct Source {
    pub schema: Schema,
    pub sizes: Sizes,
    pub options: Options,
    pub tables: TableUse,
}

impl Tables {
    pub fn find(
        named: &[Arc<SharedRel>],
        schema: &Schema,
        sizes: &Sizes,
        options: &Options,
    ) -> Result<Tables, PlanError> {
        let mut tables: Vec<Table> = Vec::new();
        for source in named {
            let (Stored { name, place, .. }, unguarded_id) = (stored(source).clone(), id_of(source));
            if tables.iter().any(|known| known.unguarded_id == unguarded_id) {
                continue;
            }
            let id = match stored(source).kind {
                StoredKind::Table => id_of(&*guarded(source, schema, options)?),
                _ => extract::Cohort::guarded(source, schema, options)?.id,
            };
            let layout = match &options.tables.stored {
                Some(stored) => stored.get(&id).cloned(),
                None => making::plan(source, schema, sizes, options)?.tables.made.map(|(.., layout)| layout),
            };
            let missing = || {
                error(
                    format!("the table {name} is not stored"),
                    format!("store it first, by SET store_table = {place}"),
                )
                .because(Cause::NotStored(place))
            };
            tables.push(Table { layout: layout.ok_or_else(missing)?, name, unguarded_id, id });
        }
        Ok(Tables { found: tables, beside: None })
    }
}

fn stored(source: &SharedRel) -> &Stored {
    source.stored.as_ref().expect("it is a stored table")
}

fn error(message: String, help: impl Into<String>) -> PlanError {
    PlanError::new(message).help(help)
}

/// It is the same for all trees that differ only in their ids.
fn id_of(source: &SharedRel) -> TableId {
    source.digest(|| {
        let Stored { name, kind, max_rows, join_rows, columns, made_from, place: _ } = stored(source);
        let made_from = Vec::from_iter(made_from.iter().map(|it| id_of(it)));
        let all =
            format!("{:?}", (name, kind, max_rows, join_rows, spelled(&source.rel, columns), made_from));
        blake3::derive_key("trefoil stored table", all.as_bytes())
    })
}

/// A text that tells some `columns` of a tree from those of any other, whatever their ids.
fn spelled(tree: &Rel, columns: &[ColumnId]) -> String {
    let ids = &mut ColumnIds::default();
    let (tree, names) = tree.duplicate(ids);
    let columns = Vec::from_iter(columns.iter().map(|id| names[id]));
    // A cohort is read once for each use of a table, so its digest stands for it.
    let tree = tree.with_copies_of(&|source| source.kind() != Some(StoredKind::Cohort), ids);
    let mut cohorts = Vec::new();
    let tree = tree.rewrite(&mut |node| {
        let Rel::Shared { source, columns } = node else { return node };
        cohorts.push(id_of(&source));
        Rel::Scan { table: usize::MAX, columns: columns.into_iter().map(|(id, _)| (id, 0)).collect() }
    });
    let spelled = format!("{:?}", (columns, tree, cohorts));
    trefoil_budget::spend(spelled.len() / 16);
    spelled
}

/// The policy under which a table or an extract is stored, unless the network has none.
fn needs_study(source: &SharedRel, options: &Options) -> Result<Option<Disclosure>, PlanError> {
    if options.disclosure.is_none_or(|it| it.clearance != Clearance::SelfService) {
        return Ok(options.disclosure);
    }
    let Stored { name, kind, .. } = stored(source);
    let (subject, help) = match kind {
        StoredKind::Table => {
            (format!("max_rows of {name}"), "make the table without max_rows, or ask a steward")
        }
        _ => (format!("the extract {name}"), "ask a steward for one (`trefoil steward approve`)"),
    };
    let why = "since whether its rows fit tells something about them";
    Err(error(format!("refused by the disclosure policy: {subject} needs a study, {why}"), help))
}

/// A table with all that the policy adds to it under an aggregate.
fn guarded(source: &Arc<SharedRel>, schema: &Schema, options: &Options) -> Result<Arc<SharedRel>, PlanError> {
    let Some(disclosure) = needs_study(source, options)? else { return Ok(source.clone()) };
    let ids = &mut ColumnIds::default();
    let (rows, column) = (source.read_whole().duplicate(ids).0, ids.fresh(Type::Integer));
    let count = rows.aggregate(Vec::new(), vec![(column, Aggregate::count_rows())]);
    let (fields, (order, places)) =
        ([Field { name: String::new(), column, declared: None }], &Default::default());
    let count = Disclosure { suppresses: false, ..disclosure }.guard(
        (count, trefoil_policy::Dropped::Exactly),
        &fields,
        order,
        places,
        schema,
        ids,
    )?;
    let mut widest = source;
    count.rel.walk(&mut |node| match node {
        Rel::Shared { source, .. } if *source == *widest && source.outputs.len() >= widest.outputs.len() => {
            widest = source
        }
        _ => {}
    });
    Ok(widest.clone())
}
