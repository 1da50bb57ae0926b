//! Planes that each merge derives, so that no query has to. Which there are follows from the schema alone.

use crate::{Field, Table, TableLayout};

/// Windows up to `2^this` days long have stored spans. Longer ones work theirs out.
const MOST_SPAN_BITS: usize = 10;
/// Records are kept for columns up to this wide...
const MOST_RECORD_BITS: usize = 16;
/// ...and for so many columns of a table. Each costs a merge about ten gates a row for each bit.
const MOST_RECORD_COLUMNS: usize = 8;

/// What a derived plane is set on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Help {
    /// The rows after which [`Layout::first_of_key`](crate::Layout::first_of_key) is set, and the last of all.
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
}

/// The help for a family whose rows are ordered by `order` within a key.
pub(crate) fn for_family(tables: &[Table], members: &[TableLayout], order: Option<&Field>) -> Vec<Help> {
    let Some(order) = order else { return Vec::new() };
    let mut help = vec![Help::LastOfKey, Help::LastOfOrder];
    if order.year.is_some() {
        help.push(Help::FirstOfYear);
        let bits = 1..=MOST_SPAN_BITS.min(order.value.len());
        help.extend(bits.flat_map(|bits| [false, true].map(|is_odd| Help::FirstOfSpan { bits, is_odd })));
    }
    for member in members.iter().filter(|member| tables[member.table].order_column.is_none()) {
        let is_narrow = |&column: &usize| {
            Some(column) != tables[member.table].key_column
                && (1..=MOST_RECORD_BITS).contains(&member.columns[column].value.len())
        };
        for column in (0..member.columns.len()).filter(is_narrow).take(MOST_RECORD_COLUMNS) {
            help.extend([false, true].map(|is_max| Help::Record { table: member.table, column, is_max }));
        }
    }
    help
}
