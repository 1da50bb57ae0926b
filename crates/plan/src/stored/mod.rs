//! Saved tables that are stored in shares. crates/coordinator/README.md has the argument.
//!
//! The shares are a cache of one subtree of a query, as the policy has left it, and are named by that subtree's digest.
//! So to read them changes no answer and no check.

mod making;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_gates::{Circuit, Shape};
use trefoil_operators::Faults;
use trefoil_policy::{Clearance, Disclosure, Guarded};
use trefoil_schema::{SavedTable, Schema, Sizes};
use trefoil_sql::{
    Aggregate, ColumnIds, ColumnSet, Field, MAX_TABLES, Rel, SharedRel, Stored, Type, normalize,
};

use crate::{Options, PlanError, Sets};
pub(crate) use making::{Making, make};

const NOT_STORED_HELP: &str = "store it first, by SET store_table = ";

/// Covers a table's name, its room, and the tree whose rows it holds.
pub type TableId = [u8; 32];

/// How to read a stored table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableLayout {
    table: SavedTable,
    /// For each column of the tree, the table's that holds it. Equal ones are stored once.
    places: Vec<usize>,
    /// The errors that its making could end in. The last planes say, in every row, whether it did.
    faults: Vec<String>,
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
}

impl TableOptions {
    pub fn new(stored: BTreeMap<TableId, TableLayout>) -> TableOptions {
        TableOptions { stored: Some(stored), ..TableOptions::default() }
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
    /// Their datasets follow the snapshot's.
    pub read: Vec<TableId>,
    /// Whether they stand in the place of the snapshot's instead.
    pub are_read_alone: bool,
    /// The table that the plan's outputs are, with its name.
    pub made: Option<(String, TableId, TableLayout)>,
}

/// The place of a table that a query reads and that is not stored, if that is the `error`.
pub fn missing_table(error: &PlanError) -> Option<usize> {
    error.help.as_ref()?.strip_prefix(NOT_STORED_HELP)?.parse().ok()
}

/// The stored tables that one query names.
pub(crate) struct Tables(Vec<Table>);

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
            let id = id_of(&*guarded(source, schema, options)?);
            let layout = match &options.tables.stored {
                Some(stored) => stored.get(&id).cloned(),
                None => making::table(source, schema, sizes, options)?.tables.made.map(|(.., layout)| layout),
            };
            let missing =
                || error(format!("the table {name} is not stored"), format!("{NOT_STORED_HELP}{place}"));
            tables.push(Table { layout: layout.ok_or_else(missing)?, name, unguarded_id, id });
        }
        Ok(Tables(tables))
    }

    /// The number of the table that holds the rows of `source`.
    fn holding(&self, source: &SharedRel) -> Option<usize> {
        let id = id_of(source);
        self.0.iter().position(|table| table.id == id || table.unguarded_id == id)
    }

    /// Whether they are all that `rel` reads.
    fn cover(&self, rel: &Rel) -> bool {
        match rel {
            Rel::Scan { .. } => false,
            Rel::Shared { source, .. } => source.stored.is_some() && self.holding(source).is_some(),
            _ => rel.inputs().into_iter().all(|input| self.cover(input)),
        }
    }

    /// A query that also reads the network's tables gets the defining SQL of its saved ones. Joins on the patient then stay
    /// scans of one timeline.
    pub fn written_out_if_mixed(
        &self,
        rel: Rel,
        fields: &[Field],
        schema: &Schema,
        ids: &mut ColumnIds,
    ) -> Result<Rel, PlanError> {
        let too_many = || {
            error(
                format!("with its saved tables written out, the query reads over {MAX_TABLES} tables"),
                "split the query",
            )
        };
        let rel =
            Some(rel).filter(|rel| rel.copied_size() <= MAX_TABLES).ok_or_else(too_many)?.with_copies(ids);
        let rel = if self.cover(&rel) { rel } else { rel.with_definitions(ids) };
        Ok(normalize(rel, &fields.iter().map(|field| field.column).collect(), schema, ids))
    }

    /// Has a guarded `query` scan the tables, if they hold all that it reads. Their flags fail it in any case.
    pub fn read_by(
        &self,
        query: &mut Guarded,
        fields: &[Field],
        whole: (&Schema, &Sizes, &Options),
        ids: &mut ColumnIds,
    ) -> Source {
        let (schema, sizes, mut options) = (whole.0.clone(), whole.1.clone(), whole.2.clone());
        if self.0.is_empty() {
            return Source { schema, sizes, options, tables: TableUse::default() };
        }
        let wanted = &query.rel.columns() | &fields.iter().map(|field| field.column).collect();
        let checks = query.withholding.iter_mut().map(|(rel, column)| (rel, ColumnSet::from([*column])));
        let trees = Vec::from_iter(checks.chain([(&mut query.rel, wanted)]));
        let are_read_alone = trees.iter().all(|(rel, _)| self.cover(rel));
        let own = Schema::of_saved(self.0.iter().map(|table| (table.name.as_str(), &table.layout.table)));
        let first_dataset = if are_read_alone { 0 } else { sizes.extents().count() };
        for (number, table) in self.0.iter().enumerate() {
            let (extent, planes) = (own.1.table_groups[number], own.0.table_groups[number].layout.planes..);
            let flag = |(plane, message)| {
                (first_dataset + number, plane, Shape::new(extent.chunks, extent.len), message)
            };
            options.tables.flags.extend(planes.zip(table.layout.faults.clone()).map(flag));
        }
        options.sets = if are_read_alone { Sets::Never } else { options.sets };
        let (schema, sizes) = if are_read_alone { own } else { (schema, sizes) };
        for (rel, wanted) in trees {
            let tree = match are_read_alone {
                true => rel.take().rewrite(&mut |node| self.scan(node, ids)),
                false => rel.take().with_definitions(ids),
            };
            *rel = normalize(tree, &wanted, &schema, ids);
        }
        let read = self.0.iter().map(|table| table.id).collect();
        Source { schema, sizes, options, tables: TableUse { read, are_read_alone, made: None } }
    }

    fn scan(&self, node: Rel, ids: &mut ColumnIds) -> Rel {
        let Rel::Shared { source, columns } = &node else { return node };
        let (table, mut scanned) = (self.holding(source).expect("they cover the query"), BTreeMap::new());
        let value = |&(id, own): &(trefoil_sql::ColumnId, _)| {
            let number = stored(source).columns.iter().position(|it| *it == own).expect("it is an output");
            (
                id,
                (*scanned.entry(self.0[table].layout.places[number]).or_insert_with(|| ids.fresh(id.ty())))
                    .into(),
            )
        };
        let values = columns.iter().map(value).collect();
        Rel::Scan { table, columns: scanned.into_iter().map(|(place, id)| (id, place)).collect() }
            .project(values)
    }
}

fn stored(source: &SharedRel) -> &Stored {
    source.stored.as_ref().expect("it is a stored table")
}

fn error(message: String, help: impl Into<String>) -> PlanError {
    PlanError { message, span: None, help: Some(help.into()) }
}

/// It is the same for all trees that differ only in their ids.
fn id_of(source: &SharedRel) -> TableId {
    let Stored { name, max_rows, join_rows, columns, made_from, place: _ } = stored(source);
    let ids = &mut ColumnIds::default();
    let (tree, names) = source.rel.duplicate(ids);
    let (columns, tree) = (Vec::from_iter(columns.iter().map(|id| names[id])), tree.with_definitions(ids));
    let made_from = Vec::from_iter(made_from.iter().map(|it| id_of(it)));
    let spelled = format!("{:?}", (name, max_rows, join_rows, columns, tree, made_from));
    trefoil_budget::spend(spelled.len() / 16);
    blake3::derive_key("trefoil stored table", spelled.as_bytes())
}

/// A table with all that the policy adds to it under an aggregate.
fn guarded(source: &Arc<SharedRel>, schema: &Schema, options: &Options) -> Result<Arc<SharedRel>, PlanError> {
    let Some(disclosure) = options.disclosure else { return Ok(source.clone()) };
    if disclosure.clearance == Clearance::SelfService {
        let why = "since whether its rows fit tells something about them";
        let message = format!(
            "refused by the disclosure policy: max_rows of {} needs a study, {why}",
            stored(source).name
        );
        return Err(error(message, "make the table without max_rows, or ask a steward"));
    }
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
