//! Which tables are also kept in a projection: their own rows alone, in the timeline's order, with switches that lead there.
//!
//! Work on a table that is a twelfth of its timeline costs a twelfth there. What is copied follows from
//! the schema and the public sizes.

use super::{Choice, Order, Selection, Structure};
use crate::{Cells, DerivedColumn, Extent, Schema, Set, SizedSet, Sizes};

/// A table gets a copy if its timeline is at least so many times as long...
const LEAST_RATIO: usize = 6;
/// ...and has so many rows. In a shorter one, gates cost less than the rounds of moving a bit.
const LEAST_ROWS: usize = 1 << 18;
/// Each copy takes some 20 planes of the timeline's length, and 700 gates a row in every merge.
const MAX_COPIES: usize = 2;
/// A copy has the narrowest columns that fit in so many planes.
const MAX_COLUMN_PLANES: usize = 64;

/// Tables with no date come first: they describe the key, and answers are grouped by them.
pub(super) fn chosen(schema: &Schema, sizes: &Sizes, choice: Choice) -> Vec<Structure> {
    let mut projections = Vec::new();
    for (group, extent) in schema.table_groups.iter().zip(&sizes.table_groups) {
        let is_timeline = group.layout.order.is_some() && group.layout.tables.len() > 1;
        let tables = group.layout.tables.iter().map(|member| member.table);
        let tables = tables.filter(|&table| is_timeline && sizes.table_rows[table] > 0);
        let is_small = |&table: &usize| extent.rows >= LEAST_ROWS.max(LEAST_RATIO * sizes.table_rows[table]);
        let tables = match choice {
            Choice::Worthwhile => Vec::from_iter(tables.filter(is_small).take(MAX_COPIES)),
            Choice::Every => tables.collect(),
        };
        projections.extend(tables.into_iter().map(|table| projection(schema, sizes, table)));
    }
    projections
}

fn projection(schema: &Schema, sizes: &Sizes, table: usize) -> Structure {
    let (table_group, rows) = (schema.tables[table].table_group, sizes.table_rows[table]);
    let len = rows.next_power_of_two().min(sizes.table_groups[table_group].len.div_ceil(2));
    let rows = Selection::Set(SizedSet {
        table_group,
        set: Set([(table, Cells::all(&schema.tables[table]))].into()),
        table_rows: [(table, rows)].into(),
        extent: Extent { rows, chunks: rows.div_ceil(len), len, block: 1 },
    });
    let (layout, mut planes) = (&schema.table_groups[table_group].layout, schema.copied_planes(table));
    planes.extend(layout.first_of_key.into_iter().chain(layout.first_of_order));
    planes.extend(schema.copied_derived_planes(table));
    planes.sort_unstable();
    Structure { switches: Some(0), ..Structure::new(rows, Order::Timeline, planes) }.with_moves()
}

impl Structure {
    /// The table of which it is the projection, if it is one.
    pub fn projected_table(&self) -> Option<usize> {
        let Selection::Set(rows) = &self.rows else { return None };
        self.switches.and(rows.set.0.keys().next().copied())
    }
}

impl Schema {
    /// The planes from hospitals that a table's copy has: the tag, the date, and the narrower columns.
    fn copied_planes(&self, table: usize) -> Vec<usize> {
        let (described, member) = (&self.tables[table], self.table_layout(table));
        let mut columns: Vec<usize> =
            (0..member.columns.len()).filter(|&column| Some(column) != described.key_column).collect();
        columns.sort_by_key(|&column| {
            (Some(column) != described.order_column, member.columns[column].value.len())
        });
        let mut planes = vec![member.tag];
        for column in columns {
            let field = &member.columns[column];
            if planes.len() + field.planes().count() <= MAX_COLUMN_PLANES
                || Some(column) == described.order_column
            {
                planes.extend(field.planes());
            }
        }
        planes
    }

    /// The planes of the derived columns that a table's copy has. The rest is quickly worked out on so few rows.
    fn copied_derived_planes(&self, table: usize) -> Vec<usize> {
        let (member, planes) = (self.table_layout(table), self.copied_planes(table));
        let is_copied = |&(derived_columns, _): &(DerivedColumn, usize)| match derived_columns {
            DerivedColumn::LastOfKey | DerivedColumn::LastOfOrder => true,
            DerivedColumn::FirstOfYear | DerivedColumn::MonthAndDay { .. } => {
                self.tables[table].order_column.is_some()
            }
            DerivedColumn::Record { table: of, column, .. } => {
                of == table && member.columns[column].planes().all(|plane| planes.contains(&plane))
            }
            DerivedColumn::FirstOfSpan { .. }
            | DerivedColumn::HasRow { .. }
            | DerivedColumn::Product { .. }
            | DerivedColumn::AtLeast { .. } => false,
        };
        let layout = &self.table_groups[self.tables[table].table_group].layout;
        layout.derived_planes().filter(is_copied).map(|(_, plane)| plane).collect()
    }
}
