//! The first format of a schema's record, which is still read. It had a list for each kind of derived structure.

use std::ops::Range;

use serde::Deserialize;

use crate::version::TableRecord;
use crate::{
    Definition, Derived, DerivedColumn, DerivedStructure, Field, Layout, SchemaRecord, SecondaryIndexLayout,
    TableGroup, TableLayout,
};

/// A [`SchemaRecord`] as the first release wrote it.
#[derive(Deserialize)]
pub struct FirstSchemaRecord {
    number: u32,
    definition: Definition,
    tables: Vec<TableRecord>,
    table_groups: Vec<(String, FirstLayout)>,
}

#[derive(Deserialize)]
struct FirstLayout {
    key: Option<Field>,
    order: Option<Field>,
    tables: Vec<TableLayout>,
    payload: Range<usize>,
    batch_planes: usize,
    first_of_key: Option<usize>,
    first_of_order: Option<usize>,
    orders: Vec<(SecondaryIndexLayout, Range<usize>)>,
    /// What the last planes hold, one each.
    columns: Vec<FirstColumn>,
    planes: usize,
}

#[derive(Deserialize)]
enum FirstColumn {
    LastOfKey,
    LastOfOrder,
    FirstOfYear,
    FirstOfSpan { bits: usize, is_odd: bool },
    Record { table: usize, column: usize, is_max: bool },
    HasRow { table: usize },
    Product { plane: usize },
}

impl From<FirstSchemaRecord> for SchemaRecord {
    fn from(
        FirstSchemaRecord { number, definition, tables, table_groups }: FirstSchemaRecord,
    ) -> SchemaRecord {
        let table_groups = table_groups
            .into_iter()
            .map(|(name, layout)| TableGroup { name, layout: layout.into() })
            .collect();
        SchemaRecord { format: SchemaRecord::FORMAT, number, definition, tables, table_groups }
    }
}

impl From<FirstLayout> for Layout {
    fn from(first: FirstLayout) -> Layout {
        let first_column = first.planes.saturating_sub(first.columns.len());
        let orders = first.orders.into_iter().map(|(order, planes)| (Derived::Order(order), planes));
        let columns =
            first.columns.into_iter().zip(first_column..).map(|(it, plane)| (it.into(), plane..plane + 1));
        Layout {
            key: first.key,
            order: first.order,
            tables: first.tables,
            payload: first.payload,
            batch_planes: first.batch_planes,
            first_of_key: first.first_of_key,
            first_of_order: first.first_of_order,
            derived: orders.chain(columns).map(|(kind, planes)| DerivedStructure { kind, planes }).collect(),
            planes: first.planes,
        }
    }
}

impl From<FirstColumn> for Derived {
    fn from(first: FirstColumn) -> Derived {
        Derived::Column(match first {
            FirstColumn::LastOfKey => DerivedColumn::LastOfKey,
            FirstColumn::LastOfOrder => DerivedColumn::LastOfOrder,
            FirstColumn::FirstOfYear => DerivedColumn::FirstOfYear,
            FirstColumn::FirstOfSpan { bits, is_odd } => DerivedColumn::FirstOfSpan { bits, is_odd },
            FirstColumn::Record { table, column, is_max } => DerivedColumn::Record { table, column, is_max },
            FirstColumn::HasRow { table } => DerivedColumn::HasRow { table },
            // The product of two bits says that their digit is three.
            FirstColumn::Product { plane } => return Derived::Thermometer { digit: plane..plane + 2 },
        })
    }
}
