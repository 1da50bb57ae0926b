//! Planes that each merge derives, so that no query has to. Which there are follows from the schema alone.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Column, Encoding, Field, Table, TableLayout};

/// Windows up to `2^this` days long have stored spans. Longer ones work theirs out.
const MAX_SPAN_BITS: usize = 10;
/// Records and products are kept for columns up to this wide.
const MAX_NARROW_BITS: usize = 16;
/// Products are also kept for so many first bytes of a text.
const COMPARED_BYTES: usize = 4;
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
    /// The rows of a table with no date whose value in a column is greater, or less, than in all earlier
    /// rows of their key. So the last such row has the key's extreme. NULL sets no record.
    Record { table: usize, column: usize, is_max: bool },
    /// The rows of the keys that have a row in this table, which has no date.
    HasRow { table: usize },
    /// The rows in which this plane and the next are both set. It halves the gates of a comparison with
    /// a constant.
    Product { plane: usize },
}

/// The help for a table group whose rows are ordered by `order` within a key.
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
            derived_columns.extend([false, true].map(|is_max| DerivedColumn::Record {
                table: member.table,
                column,
                is_max,
            }));
        }
    }
    let columns = members.iter().flat_map(|member| tables[member.table].columns.iter().zip(&member.columns));
    let products: BTreeSet<usize> = columns
        .filter_map(|(column, field)| compared(column, field))
        .flat_map(|planes| (planes.start..planes.end.saturating_sub(1)).step_by(2))
        .collect();
    derived_columns.extend(products.into_iter().map(|plane| DerivedColumn::Product { plane }));
    derived_columns
}

/// The planes of a column that filters are likely to compare with constants: codes, dates and the
/// beginnings of texts, but not amounts and identifiers.
fn compared(column: &Column, field: &Field) -> Option<Range<usize>> {
    match column.encoding {
        Encoding::Bytes(bytes) => Some(field.value.end - 8 * bytes.min(COMPARED_BYTES)..field.value.end),
        _ => Some(field.value.clone()).filter(|planes| planes.len() <= MAX_NARROW_BITS),
    }
}
