//! The bounds that a batch pays for with padding: the schema's caps, and the bound on its distinct keys.
//!
//! What a batch claims follows from the schema and its padded rows, so a claim shows no number of its own. The batch's
//! check proves it. A batch may claim nothing, as those of earlier releases do, and then counts in full.

use trefoil_schema::{Cap, Grid, KeyBounds, Schema};

use crate::counts::{CellCounts, LEAST_FINE_ROWS, LEAST_ROWS};
use crate::padded;

/// Whether a batch is padded until the bounds hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Padding {
    /// It claims no bound.
    Plain,
    ToBounds,
}

/// The padding that one table of a batch needs beyond the usual.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extra {
    pub table: usize,
    /// The table's padded rows without it, and with it.
    pub plain_rows: usize,
    pub rows: usize,
    pub cause: Cause,
}

/// The bound that asks for the most rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// So many rows have the cap's value.
    Cap { cap: Cap, rows: usize },
    /// The tables of the timeline have so many distinct keys.
    Keys(usize),
}

impl Extra {
    /// A sentence for the hospital. It has true counts, and must stay on the hospital's machine.
    pub fn describe(&self, schema: &Schema) -> String {
        let (table, Extra { plain_rows, rows, .. }) = (&schema.tables[self.table], *self);
        let name = |column: Option<usize>| column.map_or("", |column| &table.columns[column].name);
        let why = match self.cause {
            Cause::Cap { cap, rows } => {
                format!(
                    "{rows} rows fall under the cap on {} ({})",
                    name(table.partitioning.listed),
                    cap.describe(table)
                )
            }
            Cause::Keys(keys) => {
                format!("the batch has {keys} distinct values of {}", name(table.key_column))
            }
        };
        let percent = (100 * (rows - plain_rows)).div_ceil(plain_rows);
        format!(
            "{} is padded to {rows} rows instead of {plain_rows}, which is {percent}% more, since {why}.",
            table.name
        )
    }
}

/// The bounds that the caps of a table give to so many padded `rows`, unless those are too few to claim any.
pub(crate) fn cap_grid(schema: &Schema, table: usize, rows: usize) -> Option<Grid> {
    let mut bounds = vec![rows; schema.tables[table].partition_values().len()];
    let caps = caps_at(schema, table, rows);
    caps.iter().for_each(|cap| bounds[cap.value] = cap.of(rows));
    (!caps.is_empty()).then_some(Grid { is_by_value: true, starts: Vec::new(), bounds })
}

/// In a small table a cap that binds would show its count to the row.
fn caps_at(schema: &Schema, table: usize, rows: usize) -> &[Cap] {
    if schema.records_bounds() && rows >= LEAST_ROWS { &schema.tables[table].caps } else { &[] }
}

/// The table of a batch that must have a padded row for each key of this table group, if any must.
///
/// Nearly every row of a small batch has a key of its own, so that padding would double it. A batch with no rows in that
/// table is likely to be one of many with the same keys.
fn covering_table(schema: &Schema, table_group: usize, table_rows: &[usize]) -> Option<usize> {
    let table = schema.key_table(table_group).filter(|&table| table_rows[table] > 0)?;
    let others = schema.table_groups[table_group].layout.tables.iter().filter(|member| member.table != table);
    let is_large = others.map(|member| table_rows[member.table]).sum::<usize>() >= LEAST_FINE_ROWS;
    (schema.records_bounds() && is_large).then_some(table)
}

/// The bounds on its keys that a batch of so many padded rows claims.
pub fn claimed_keys(schema: &Schema, table_rows: &[usize]) -> KeyBounds {
    let bound = |group| Some((group, table_rows[covering_table(schema, group, table_rows)?]));
    (0..schema.table_groups.len()).filter_map(bound).collect()
}

/// What tables of so many `plain` padded rows need, so that all that they then claim holds.
pub(crate) fn extra_padding<E>(
    schema: &Schema,
    plain: &[usize],
    counted: &[&CellCounts],
    mut distinct_keys: impl FnMut(usize) -> Result<usize, E>,
) -> Result<Vec<Extra>, E> {
    let mut tables = Tables { rows: plain.to_vec(), causes: vec![None; plain.len()] };
    (0..plain.len()).for_each(|table| tables.pad_to_caps(schema, table, counted[table]));
    for group in 0..schema.table_groups.len() {
        let Some(table) = covering_table(schema, group, &tables.rows) else { continue };
        let keys = distinct_keys(group)?;
        tables.pad(table, keys, Cause::Keys(keys));
        // The table may only now be large enough to claim its own caps.
        tables.pad_to_caps(schema, table, counted[table]);
    }
    let extra = |table: usize| {
        Some(Extra {
            table,
            plain_rows: plain[table],
            rows: tables.rows[table],
            cause: tables.causes[table]?,
        })
    };
    Ok((0..plain.len()).filter_map(extra).collect())
}

/// The padded rows of each table so far.
struct Tables {
    rows: Vec<usize>,
    causes: Vec<Option<Cause>>,
}

impl Tables {
    fn pad(&mut self, table: usize, least_rows: usize, cause: Cause) {
        if least_rows > self.rows[table] {
            (self.rows[table], self.causes[table]) = (padded(least_rows), Some(cause));
        }
    }

    fn pad_to_caps(&mut self, schema: &Schema, table: usize, counted: &CellCounts) {
        let rows_of = |cap: &Cap| counted.iter().filter(|(cell, _)| cell.0 == cap.value).map(|it| it.1).sum();
        let caps = caps_at(schema, table, self.rows[table]).iter().map(|cap| (*cap, rows_of(cap)));
        if let Some((cap, rows)) = caps.max_by_key(|&(cap, rows)| cap.room_for(rows)) {
            self.pad(table, cap.room_for(rows), Cause::Cap { cap, rows });
        }
    }
}
