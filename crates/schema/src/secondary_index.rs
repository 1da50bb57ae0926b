//! Further orders of each chunk's rows, which make counts and sums by a column cheap.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{Table, TableLayout};

/// Rows are ordered by at most so many low bits of a column. Its other bits are copied.
const KEY_BITS: usize = 3;
/// With shorter chunks a timeline is so small that an order's rounds cost more than it saves.
const CHUNK_LENS: RangeInclusive<usize> = 1 << 19..=1 << 20;

/// An order of each chunk's rows by some planes. Its own planes hold its switches and its copies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecondaryIndexLayout {
    pub key: Range<usize>,
    /// The planes that are also kept in this order.
    pub copied: Vec<usize>,
}

impl SecondaryIndexLayout {
    /// The order by a column, with copies of the `included` ones, if groups by that column can be counted side by side.
    pub(crate) fn new(
        table: &Table,
        member: &TableLayout,
        column: usize,
        included: &[usize],
    ) -> Option<Self> {
        let code = member.columns[column].value.clone();
        let key = code.start..code.end.min(code.start + KEY_BITS);
        let others = included.iter().flat_map(|&column| member.columns[column].sort_planes());
        let copied = (key.end..code.end).chain(others).collect();
        (table.columns[column].is_code() && key.len() > 1).then_some(SecondaryIndexLayout { key, copied })
    }

    /// Whether a merge that writes such chunks fills in the secondary indexes. Readers go by the manifest.
    pub fn is_kept(chunk_len: usize) -> bool {
        CHUNK_LENS.contains(&chunk_len)
    }

    /// Nine blocks of an eighth of a chunk hold half a plane for each layer of switches, and each copy. Some more is for
    /// the keys of the runs, and for the copies' counts in them.
    pub(crate) fn planes(&self) -> usize {
        let layers = (CHUNK_LENS.end() / 8).ilog2() as usize;
        (9 * (layers * self.key.len() + 2 * self.copied.len())).div_ceil(16) + 1 + self.copied.len() / 64
    }
}
