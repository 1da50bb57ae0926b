//! `PRIMARY KEY`, `UNIQUE` and `CREATE UNIQUE INDEX`.
//!
//! They hold among one hospital's rows. A hospital may lie about those, so no plan relies on them.

use std::collections::BTreeSet;

use crate::{Datum, Table};

/// Columns in which no two rows of a batch, or of a public table, are equal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UniqueKey {
    /// Their numbers in the table.
    pub columns: BTreeSet<usize>,
    /// Whether it is `NULLS NOT DISTINCT`.
    pub nulls_are_equal: bool,
}

impl UniqueKey {
    /// Whether this row can conflict with another.
    pub fn applies_to(&self, row: &[Datum]) -> bool {
        self.nulls_are_equal || self.columns.iter().all(|&column| row[column] != Datum::Null)
    }

    /// Whether an `earlier` version of this key's `table` has the key too.
    pub fn is_in(&self, table: &Table, earlier: &Table) -> bool {
        fn named<'a>(table: &'a Table, key: &UniqueKey) -> (BTreeSet<&'a String>, bool) {
            (key.columns.iter().map(|&it| &table.columns[it].name).collect(), key.nulls_are_equal)
        }
        earlier.unique_keys.iter().any(|it| named(earlier, it) == named(table, self))
    }

    /// Whether two rows that were sent under an `earlier` version of this key's `table` can share the key.
    pub fn can_repeat_in(&self, table: &Table, earlier: &Table) -> bool {
        let has_new_column = self.columns.iter().any(|&it| earlier.column(&table.columns[it].name).is_none());
        !self.is_in(table, earlier) && (self.nulls_are_equal || !has_new_column)
    }

    /// As a message names it.
    pub fn describe(&self, table: &Table) -> String {
        let names: Vec<_> = self.columns.iter().map(|&column| table.columns[column].name.as_str()).collect();
        format!("key ({})", names.join(", "))
    }
}
