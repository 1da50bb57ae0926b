//! The circuit that makes a stored table: its query, a compaction, and what any timeline has.

use std::sync::Arc;

use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::{Faults, Finished, ResultLayout, Table, Value};
use trefoil_policy::Guarded;
use trefoil_schema::{Extent, Layout, SavedTable, Schema, Sizes};
use trefoil_sql::{
    ColumnId, ColumnIds, DatePart, Field, Function, Rel, Scalar, SharedRel, Stored, StoredKind, normalize,
};

use super::extract::{Extracting, extract};
use super::{Contents, Source, TableLayout, Tables, error, guarded, id_of, stored};
use crate::draft::{Drafter, Ending};
use crate::lower::Lowering;
use crate::search::{Search, Wanted};
use crate::{Options, PlanError, Purpose, Query, narrow};

/// For the values that a table's columns list. Its layout has to fit in a certified record.
const LIST_BYTES: usize = 2000;

/// What a plan stores.
pub(crate) enum Making<'a> {
    Table(Saving<'a>),
    Extract(Extracting<'a>),
}

/// The table that a plan ends in.
pub(crate) struct Saving<'a> {
    stored: &'a Stored,
    /// The rows of the longest timeline that its query reads.
    rows_read: usize,
    /// What the stored tables that it is made from take for each row.
    earlier_gates: u64,
    /// The place of a column that holds a timeline's key, and whether no two rows have the same.
    key: Option<(usize, bool)>,
}

/// The plan that stores the table at this `place` in the text, which is among those `named` or those they are made from.
pub(crate) fn make(
    place: usize,
    named: &[Arc<SharedRel>],
    schema: &Schema,
    sizes: &Sizes,
    options: &Options,
) -> Result<Query, PlanError> {
    fn find(place: usize, named: &[Arc<SharedRel>]) -> Option<&Arc<SharedRel>> {
        named.iter().find_map(|it| {
            if stored(it).place == place { Some(it) } else { find(place, &stored(it).made_from) }
        })
    }
    let unknown = || error("the query reads no such table with max_rows".to_owned(), "leave out store_table");
    plan(find(place, named).ok_or_else(unknown)?, schema, sizes, options)
}

/// The plan that stores a table, or the extract of a cohort.
pub(super) fn plan(
    source: &Arc<SharedRel>,
    schema: &Schema,
    sizes: &Sizes,
    options: &Options,
) -> Result<Query, PlanError> {
    match stored(source).kind {
        StoredKind::Table => table(source, schema, sizes, options),
        _ => extract(source, schema, sizes, options),
    }
}

fn table(
    source: &Arc<SharedRel>,
    schema: &Schema,
    sizes: &Sizes,
    options: &Options,
) -> Result<Query, PlanError> {
    let (source, mut ids, mut options) =
        (guarded(source, schema, options)?, ColumnIds::default(), options.clone());
    let ((rel, names), stored) = (source.rel.duplicate(&mut ids), stored(&source));
    options.sort.join_rows = stored.join_rows;
    let columns = Vec::from_iter(stored.columns.iter().map(|own| names[own]));
    let fields =
        Vec::from_iter(columns.iter().map(|&column| Field { name: String::new(), column, declared: None }));
    let mut query = Guarded::open(normalize(rel, &columns.iter().copied().collect(), schema, &mut ids));
    let key = columns.iter().position(|&id| is_key(&query.rel, id, schema));
    let key = key.map(|key| (key, query.rel.is_unique_on(&[columns[key]].into())));

    let made_from = Tables::find(&stored.made_from, schema, sizes, &options)?;
    let Source { schema, sizes, options, tables } =
        &made_from.read_by(&mut query, &fields, (schema, sizes, &options), &mut ids);
    let query = &Guarded::open(narrow::keys(query.rel));
    let rows_read = query.rel.fold(&|node, inputs: &[usize]| match node {
        Rel::Scan { table, .. } => sizes.table_groups[schema.tables[*table].table_group].rows,
        _ => inputs.iter().copied().max().unwrap_or(0),
    });
    let making = Making::Table(Saving { stored, rows_read, earlier_gates: made_from.gates_a_row(), key });
    let drafter = Drafter {
        schema,
        sizes,
        options,
        query,
        fields: &fields,
        ids,
        numbers_keys: false,
        fit: None,
        making: Some(&making),
    };
    let (mut planned, layout) = drafter.plan().map_err(|refusal| refusal.error)?;
    let too_wide = || {
        error(
            format!("a column of {} can have over 38 digits", stored.name),
            "cast it, or bound it with LEAST",
        )
    };
    let (name, layout) = (stored.name.clone(), layout.ok_or_else(too_wide)?);
    planned.tables = super::TableUse { made: Some((name, id_of(&source), layout)), ..tables.clone() };
    Ok(planned)
}

/// Whether a column of `rel` is a copy of a timeline's key.
fn is_key(rel: &Rel, id: ColumnId, schema: &Schema) -> bool {
    fn of<T>(columns: &[(ColumnId, T)], id: ColumnId) -> Option<&T> {
        columns.iter().find(|it| it.0 == id).map(|it| &it.1)
    }
    match rel {
        Rel::Scan { table, columns } => {
            of(columns, id).is_some_and(|&at| schema.tables[*table].key_column == Some(at))
        }
        Rel::Shared { source, columns } => {
            of(columns, id).is_some_and(|&own| is_key(&source.rel, own, schema))
        }
        Rel::Project { input, columns } => match of(columns, id) {
            Some(Scalar::Call(Function::Coalesce, keys)) => keys[0].as_column(),
            value => value.and_then(Scalar::as_column),
        }
        .is_some_and(|id| is_key(input, id, schema)),
        Rel::UnionAll { inputs, columns } => of(columns, id)
            .is_some_and(|ids| inputs.iter().zip(ids).any(|(input, &id)| is_key(input, id, schema))),
        _ => rel.inputs().into_iter().any(|input| is_key(input, id, schema)),
    }
}

impl Making<'_> {
    /// The planes to store, from the rows of the `query`.
    pub fn build(&self, search: &mut Search<'_>, query: &Guarded, fields: &[Field]) -> (Vec<Wire>, Ending) {
        match self {
            Making::Table(table) => table.build(search, query, fields),
            Making::Extract(extract) => extract.build(search, query, fields[0].column),
        }
    }
}

/// The message of each fault, and a flag in every row of this `shape` that says whether it was raised.
pub(super) fn failure_flags(c: &mut Circuit, faults: &Faults, shape: Shape) -> (Vec<String>, Vec<Wire>) {
    let flags = faults.flags(c).into_iter();
    flags.map(|(message, flag)| (message, Value::boolean(flag).in_every_row(c, shape).is_true(c))).unzip()
}

/// The end of a plan that stores these `wires`. It opens nothing, but is charged for each of its `flags`.
pub(super) fn ending(
    shape: Shape,
    wires: Vec<Wire>,
    flags: usize,
    made: Option<TableLayout>,
) -> (Vec<Wire>, Ending) {
    let (layout, charged_bits) = (ResultLayout::NONE, flags.max(1) as u64);
    (wires.clone(), Ending::Table(Finished { shape, wires, layout, charged_bits }, made))
}

impl Saving<'_> {
    fn build(&self, search: &mut Search<'_>, query: &Guarded, fields: &[Field]) -> (Vec<Wire>, Ending) {
        let Stored { name, max_rows, .. } = self.stored;
        let step = search.lowering.begin(format!("store {name} in {max_rows} rows"), Purpose::Order);
        let start = search.lowering.circuit.mark();
        let mut rows =
            search.rows(&query.rel, Wanted::columns(fields.iter().map(|field| field.column).collect()));
        let lowering = &mut search.lowering;
        let (columns, places) = distinct_columns(&mut rows, fields);
        let gates = lowering.circuit.cost_since(start, &rows.wires()).gates;
        let gates_a_row = (gates / self.rows_read.max(1) as u64).saturating_add(self.earlier_gates);
        let (index, is_sorted) = self.index(lowering, &rows, &columns, &places);

        let rows = lowering.general().on_keys(rows);
        let Lowering { circuit: c, faults, .. } = lowering;
        let overflow =
            format!("the table {name} has more than {max_rows} rows; make it again with a larger max_rows");
        faults.raise_if_longer(c, &rows, *max_rows as u64, &overflow);
        let len = Extent::usual_len(*max_rows);
        let shape = Shape::new(max_rows / len, len);
        let mut rows = rows.compact(c, shape);
        let (messages, flags) = failure_flags(c, faults, shape);
        // After a fault, values may be outside their domains. Such a table has only padding.
        let has_failed = word::any(c, &flags);
        rows.valid = c.and(rows.valid, !has_failed);

        let (list_bytes, mut wires) = (&mut { LIST_BYTES }, flags.clone());
        let saved: Option<(Vec<_>, Vec<_>)> =
            columns.iter().map(|id| rows.columns[id].to_saved(c, list_bytes)).collect();
        let made = saved.map(|(saved, bits)| {
            let table = SavedTable { rows: *max_rows, columns: saved, index };
            let layout = Schema::of_saved([(name.as_str(), &table)]).0.table_groups.remove(0).layout;
            let planes = planes(c, &layout, &rows, columns.into_iter().zip(bits));
            wires.splice(..0, trefoil_ingest::timeline_of(c, &layout, shape, planes, is_sorted));
            TableLayout { contents: Contents::Table { table, places, gates_a_row }, faults: messages }
        });
        lowering.end(step, wires.iter().copied());
        ending(shape, wires, flags.len(), made)
    }

    /// The columns to sort by, and whether the `rows` are in that order already: those of a timeline are, where they lie.
    fn index(
        &self,
        lowering: &mut Lowering<'_>,
        rows: &Table,
        columns: &[ColumnId],
        places: &[usize],
    ) -> (Vec<usize>, bool) {
        let Some((key, is_unique)) = self.key.map(|(key, is_unique)| (places[key], is_unique)) else {
            return (Vec::new(), true);
        };
        let dates = (0..columns.len())
            .filter(|&at| at != key && columns[at].ty() == trefoil_sql::Type::Date && !is_unique);
        let mut choices = Vec::from_iter(dates.map(|date| vec![key, date]));
        if choices.is_empty() {
            choices.push(vec![key]);
        }
        let Lowering { circuit: c, schema, sizes, .. } = lowering;
        let sorted = choices.iter().find(|index| {
            schema.tables.iter().enumerate().any(|(number, table)| {
                let own = table.key_column.into_iter().chain(table.order_column);
                let read = Vec::from_iter(index.iter().map(|&at| columns[at]).zip(own));
                let timeline = Table::stored(c, schema, sizes, number, &read);
                // Another table's NULLs come last, though they look like this one's least value.
                let is_stored = |&(id, at): &(ColumnId, usize)| {
                    rows.columns[&id].is_in_order_of(&timeline.columns[&id])
                        && table.columns[at].nullable
                            == schema.table_layout(number).columns[at].null.is_some()
                };
                read.len() == index.len() && timeline.shape == rows.shape && read.iter().all(is_stored)
            })
        });
        (sorted.unwrap_or(&choices[0]).clone(), sorted.is_some())
    }
}

/// Leaves each value of the `fields` in `rows` once. Returns their columns, and each field's place among those.
fn distinct_columns(rows: &mut Table, fields: &[Field]) -> (Vec<ColumnId>, Vec<usize>) {
    let mut kept: Vec<(ColumnId, Value)> = Vec::new();
    let places = Vec::from_iter(fields.iter().map(|field| {
        let value = rows.columns[&field.column].without_derived_columns();
        kept.iter().position(|known| known.1 == value).unwrap_or_else(|| {
            kept.push((field.column, value));
            kept.len() - 1
        })
    }));
    let columns = kept.iter().map(|(id, _)| *id).collect();
    rows.columns = kept.into_iter().collect();
    (columns, places)
}

/// The planes that a batch of these `rows` would have, given each column's bits. All that stands for nothing is zero.
fn planes(
    c: &mut Circuit,
    layout: &Layout,
    rows: &Table,
    columns: impl Iterator<Item = (ColumnId, Vec<Wire>)>,
) -> Vec<Wire> {
    let mut planes = vec![Wire::ZERO; layout.batch_planes];
    planes[layout.tables[0].tag] = rows.valid;
    for ((id, bits), field) in columns.zip(&layout.tables[0].columns) {
        let is_known = c.and(rows.valid, !rows.columns[&id].null);
        planes[field.value.clone()].copy_from_slice(&word::mask(c, is_known, &bits));
        if let Some(plane) = field.null {
            planes[plane] = c.xor(rows.valid, is_known);
        }
        if let Some(stored) = &field.year {
            let year = Scalar::Call(Function::Extract(DatePart::AstronomicalYear), vec![id.into()]);
            let year = rows.evaluate(c, &mut Faults::default(), &year).number(c).within(
                c,
                stored.first,
                stored.last,
            );
            planes[stored.planes.clone()].copy_from_slice(&word::mask(c, is_known, &year.bits));
        }
    }
    planes
}
