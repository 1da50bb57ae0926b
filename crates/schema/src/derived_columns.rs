//! Flags that say how a row stands to the other rows of its key.

use serde::{Deserialize, Serialize};

use crate::{Field, Table, TableLayout};

/// Windows up to `2^this` days long have stored spans. Longer ones work theirs out.
const MAX_SPAN_BITS: usize = 10;
/// With no index, records are kept for columns up to this wide.
const MAX_NARROW_BITS: usize = 16;
/// Records are kept for so many columns of a table. Each costs a merge about ten gates a row for each bit.
const MAX_RECORD_COLUMNS: usize = 8;

/// What a derived plane is set on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DerivedColumn {
    /// The rows after which [`Layout::first_of_key`](crate::Layout::first_of_key) is set, and the last of
    /// all.
    LastOfKey,
    /// Likewise for a day.
    LastOfOrder,
    /// The first row of each key and year of the date.
    FirstOfYear,
    /// The first row of each key and span. A span is two neighbouring buckets of `2^bits` days, of which
    /// the first is even, or odd. Any two dates less than a bucket apart share a span of one kind.
    FirstOfSpan { bits: usize, is_odd: bool },
    /// The rows of a table whose value in a column is greater, or less, than in all earlier
    /// rows of their key. So the last such row has the key's extreme. NULL sets no record.
    Record { table: usize, column: usize, is_max: bool },
    /// The rows of the keys that have a row in this table, which has no date.
    HasRow { table: usize },
}

impl DerivedColumn {
    /// The records of a column, downwards and upwards.
    pub(crate) fn records(table: usize, column: usize) -> [DerivedColumn; 2] {
        [false, true].map(|is_max| DerivedColumn::Record { table, column, is_max })
    }
}

/// The flags that need no index, for a table group whose rows are ordered by `order` within a key.
pub(crate) fn for_table_group(
    tables: &[Table],
    members: &[TableLayout],
    order: Option<&Field>,
) -> Vec<DerivedColumn> {
    let Some(order) = order else { return Vec::new() };
    let mut derived_columns = vec![DerivedColumn::LastOfKey, DerivedColumn::LastOfOrder];
    if order.year.is_some() {
        derived_columns.push(DerivedColumn::FirstOfYear);
        let bits = 1..=MAX_SPAN_BITS.min(order.value.len());
        derived_columns.extend(
            bits.flat_map(|bits| [false, true].map(|is_odd| DerivedColumn::FirstOfSpan { bits, is_odd })),
        );
    }
    for member in members.iter().filter(|member| tables[member.table].order_column.is_none()) {
        derived_columns.push(DerivedColumn::HasRow { table: member.table });
        let is_narrow = |&column: &usize| {
            Some(column) != tables[member.table].key_column
                && (1..=MAX_NARROW_BITS).contains(&member.columns[column].value.len())
        };
        for column in (0..member.columns.len()).filter(is_narrow).take(MAX_RECORD_COLUMNS) {
            derived_columns.extend(DerivedColumn::records(member.table, column));
        }
    }
    derived_columns
}
