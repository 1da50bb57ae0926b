//! Which tables are also kept in a projection: their own rows alone, in the timeline's order.
//!
//! Work on a table that is a twelfth of its timeline costs a twelfth there. What is copied follows from
//! the schema and the public sizes.

use serde::{Deserialize, Serialize};

use crate::{DerivedColumn, Extent, Layout, Schema};

/// A table gets a copy if its timeline is at least so many times as long...
const LEAST_RATIO: usize = 6;
/// ...and has so many rows. In a shorter one, gates cost less than the rounds of moving a bit.
const LEAST_ROWS: usize = 1 << 18;
/// Each copy takes some 20 planes of the timeline's length, and 700 gates a row in every merge.
const MAX_COPIES: usize = 2;
/// A copy has the narrowest columns that fit in so many planes.
const MAX_COLUMN_PLANES: usize = 64;

/// What the projection of one table holds. Planes go by the numbers that they have in the timeline.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProjectionLayout {
    /// The table's number in the schema.
    pub table: usize,
    /// The planes from hospitals.
    pub planes: Vec<usize>,
    /// The derived columns, each with its plane.
    pub derived_columns: Vec<(DerivedColumn, usize)>,
}

impl ProjectionLayout {
    /// The projection that a merge would store of a table.
    pub fn new(schema: &Schema, table: usize) -> ProjectionLayout {
        let (planes, derived_columns) = (schema.copied_planes(table), schema.copied_derived_columns(table));
        ProjectionLayout { table, planes, derived_columns }
    }
}

/// The projections that are worth storing.
pub(crate) fn worthwhile(
    schema: &Schema,
    table_groups: &[Extent],
    table_rows: &[usize],
) -> Vec<ProjectionLayout> {
    let of_table_group = |(table_group, extent): (&crate::TableGroup, &Extent)| {
        let is_small = |&table: &usize| extent.rows >= LEAST_ROWS.max(LEAST_RATIO * table_rows[table]);
        table_group.layout.copyable(table_rows).filter(is_small).take(MAX_COPIES).collect::<Vec<_>>()
    };
    let tables = schema.table_groups.iter().zip(table_groups).flat_map(of_table_group);
    tables.map(|table| ProjectionLayout::new(schema, table)).collect()
}

impl Layout {
    /// The tables that can have a copy. Those with no date come first: they describe the key, and
    /// answers are grouped by them.
    pub fn copyable(&self, table_rows: &[usize]) -> impl Iterator<Item = usize> {
        let is_timeline = self.order.is_some() && self.tables.len() > 1;
        self.tables
            .iter()
            .map(|member| member.table)
            .filter(move |&table| is_timeline && table_rows[table] > 0)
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

    /// The help that a table's copy has, with its planes. The rest is quickly worked out on so few rows.
    fn copied_derived_columns(&self, table: usize) -> Vec<(DerivedColumn, usize)> {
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
        self.table_groups[self.tables[table].table_group].layout.derived_planes().filter(is_copied).collect()
    }
}
