//! `PRIMARY KEY`, `UNIQUE` and `CREATE UNIQUE INDEX`.
//!
//! An uploader checks them within its batch. Nobody sees two batches in the clear, so no plan may rely on them.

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

    /// As a message names it.
    pub fn describe(&self, table: &Table) -> String {
        let names: Vec<_> = self.columns.iter().map(|&column| table.columns[column].name.as_str()).collect();
        format!("key ({})", names.join(", "))
    }
}
