//! The schema of saved tables that are stored in shares. Each is a timeline of its own.

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use crate::{Column, DerivedColumn, Domain, Schema, Sizes, Structure, Table, TableGroup, Type, layout};

/// What the planes of such a table hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedTable {
    /// With padding.
    pub rows: usize,
    pub columns: Vec<SavedColumn>,
    /// The columns that its rows are sorted by: none, a key, or a key and a date.
    pub index: Vec<usize>,
}

/// The values that a query can give in one column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedColumn {
    pub is_date: bool,
    pub nullable: bool,
    /// A fraction's is any text with room for its bits.
    pub domain: Domain,
    pub fraction: Option<Box<Fraction>>,
}

/// What is public of a computed fraction: `numerator / (unit * divisor)`. The numerator's bits come first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fraction {
    /// Its least and its greatest value, as in the other pairs.
    pub numerator: [BigInt; 2],
    pub unit: BigInt,
    pub divisor: [BigInt; 2],
    pub value: [BigInt; 2],
    /// A value other than zero is at least 2 to this power in size.
    pub least: i64,
}

impl Schema {
    /// A table with one column, for those that no DDL declares.
    pub fn blank_table() -> Table {
        Schema::parse("CREATE TABLE t (c BIGINT)", 1).expect("it is valid").tables.remove(0)
    }

    /// The schema and the sizes by which these tables are planned for, once the policy has seen the query.
    pub fn of_saved<'a>(saved: impl IntoIterator<Item = (&'a str, &'a SavedTable)>) -> (Schema, Sizes) {
        let (blank, mut tables, mut rows) = (Schema::blank_table(), Vec::new(), Vec::new());
        for (number, (name, table)) in saved.into_iter().enumerate() {
            let column = |(place, saved): (usize, &SavedColumn)| Column {
                // Keys of one name would share a timeline.
                name: format!("{number}.{place}"),
                ty: if saved.is_date { Type::Date } else { Type::BigInt },
                nullable: saved.nullable,
                domain: saved.domain.clone(),
                encoding: saved.domain.encoding(),
                fraction: saved.fraction.clone(),
                ..blank.columns[0].clone()
            };
            rows.push(table.rows);
            tables.push(Table {
                name: name.to_owned(),
                columns: table.columns.iter().enumerate().map(column).collect(),
                key_column: table.index.first().copied(),
                order_column: table.index.get(1).copied(),
                ..blank.clone()
            });
        }
        let table_groups = layout::table_groups(&mut tables).expect("no two share a timeline");
        let schema = Schema::of_timelines(tables, table_groups);
        let sizes = Sizes::new(&schema, rows);
        (schema, sizes)
    }

    /// A schema that is only planned for.
    pub(crate) fn of_timelines(tables: Vec<Table>, table_groups: Vec<TableGroup>) -> Schema {
        let (references, vocabulary, unheeded, misread, sets) = Default::default();
        Schema {
            tables,
            table_groups,
            references,
            vocabulary,
            token_check: None,
            unheeded,
            misread,
            sets,
            stores_structures: false,
        }
    }

    /// Adds the tables and the timelines of a `later` schema, under the next numbers. The datasets of those timelines come
    /// after those of this schema's, and before those of its structures.
    pub fn append(&mut self, sizes: &mut Sizes, (later, later_sizes): (Schema, Sizes)) {
        let (tables, groups) = (self.tables.len(), self.table_groups.len());
        for number in sizes.structures.iter_mut().flat_map(Structure::dataset_numbers) {
            *number += later.table_groups.len();
        }
        let renumbered = |group: TableGroup| group.renumbered(|table| tables + table);
        self.table_groups.extend(later.table_groups.into_iter().map(renumbered));
        self.tables
            .extend(later.tables.into_iter().map(|it| Table { table_group: groups + it.table_group, ..it }));
        sizes.table_groups.extend(later_sizes.table_groups);
        sizes.table_rows.extend(later_sizes.table_rows);
    }
}

impl TableGroup {
    /// The same planes, in a schema that gives its tables other numbers.
    pub(crate) fn renumbered(mut self, number: impl Fn(usize) -> usize) -> TableGroup {
        self.layout.tables.iter_mut().for_each(|member| member.table = number(member.table));
        for derived in &mut self.layout.derived_columns {
            match derived {
                DerivedColumn::Record { table, .. } | DerivedColumn::HasRow { table } => {
                    *table = number(*table)
                }
                DerivedColumn::LastOfKey
                | DerivedColumn::LastOfOrder
                | DerivedColumn::FirstOfYear
                | DerivedColumn::FirstOfSpan { .. }
                | DerivedColumn::Product { .. }
                | DerivedColumn::AtLeast { .. }
                | DerivedColumn::MonthAndDay { .. } => {}
            }
        }
        self
    }
}
