//! The schema of saved tables that are stored in shares. Each is a timeline of its own.

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use crate::{Column, Domain, Schema, Sizes, Table, Type, layout};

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
        let (references, vocabulary, unheeded, misread, sets) = Default::default();
        let schema = Schema {
            tables,
            table_groups,
            references,
            vocabulary,
            token_check: None,
            unheeded,
            misread,
            sets,
            stores_structures: false,
        };
        let sizes = Sizes::new(&schema, rows);
        (schema, sizes)
    }
}
