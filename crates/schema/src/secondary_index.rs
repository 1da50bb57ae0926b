//! The further orders that each merge stores. Which there are follows from the schema alone.
//!
//! All are for the widest dated table. One is by a category, with switches and with copies of the amounts, and makes their
//! sums cheap. Two are *clustered*: by the hospital, and by the widest code. They have copies of the date and of the narrow
//! columns, so that most queries by those groups move nothing.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{Column, Encoding, Field, HOSPITAL_COLUMN, Table, TableLayout, Type};

/// The bits that rows are ordered by.
const KEY_BITS: usize = 3;
/// Narrower codes are counted cheaply as they lie. Wider ones have too many values to be counted.
const CODE_BITS: Range<usize> = 8..14;
/// A wider whole number is taken for an identifier.
const MAX_AMOUNT_BITS: usize = 16;
const MAX_COPIED: usize = 48;
/// The width of a clustered index's key. Fewer groups are cheap side by side, and with more the runs are too short.
const CLUSTERED_BITS: Range<usize> = 3..11;
/// A clustered index has the codes of so many planes at most.
const MAX_COPIED_CODES: usize = 32;
/// It also says which of so many columns are NULL.
const MAX_COPIED_NULLS: usize = 8;
/// With shorter chunks a timeline is so small that a partition's rounds cost more than it saves.
const CHUNK_LENS: RangeInclusive<usize> = 1 << 19..=1 << 20;

/// An order of each chunk's rows by some planes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecondaryIndexLayout {
    pub key: Range<usize>,
    /// The planes that are also kept in this order.
    pub copied: Vec<usize>,
    /// Where the switches and the copies are. All zero unless [`Sizes::indexed`](crate::Sizes::indexed) says otherwise.
    /// Empty for a clustered index, which lies after all else in the dataset, and only if that is indexed.
    pub planes: Range<usize>,
}

impl SecondaryIndexLayout {
    /// Whether the rows are sorted by counting, with their ranks, and not by switches.
    pub fn is_clustered(&self) -> bool {
        self.planes.is_empty()
    }

    /// Whether a merge that writes such chunks fills in the secondary indexes. Readers go by the manifest.
    pub fn is_kept(chunk_len: usize) -> bool {
        CHUNK_LENS.contains(&chunk_len)
    }
}

/// Lays out a table group's partitions from the plane `next` on, and moves `next` past them.
pub(crate) fn for_table_group(
    tables: &[Table],
    members: &[TableLayout],
    next: &mut usize,
) -> Vec<SecondaryIndexLayout> {
    let dated = members.iter().filter(|member| tables[member.table].order_column.is_some());
    let width = |member: &&TableLayout| member.columns.iter().flat_map(Field::planes).count();
    let Some(member) = dated.max_by_key(width) else { return Vec::new() };
    let table = &tables[member.table];
    let is_payload = |&number: &usize| ![table.key_column, table.order_column].contains(&Some(number));
    let columns = || {
        (0..table.columns.len())
            .filter(is_payload)
            .map(|number| (&table.columns[number], &member.columns[number]))
    };
    let widest_code = |bits: Range<usize>| {
        let codes = columns().filter(|(column, field)| is_code(column) && bits.contains(&field.value.len()));
        codes.map(|(_, field)| field.value.clone()).max_by_key(Range::len)
    };
    let mut amounts = Vec::new();
    for (_, field) in columns().filter(|(column, _)| is_amount(column)) {
        if amounts.len() + field.sort_planes().count() <= MAX_COPIED {
            amounts.extend(field.sort_planes());
        }
    }
    let mut codes = Vec::new();
    for (_, field) in columns().filter(|(column, field)| is_code(column) && field.value.len() < CODE_BITS.end)
    {
        if codes.len() + field.value.len() <= MAX_COPIED_CODES {
            codes.extend(field.value.clone());
        }
    }
    let mut narrow =
        BTreeSet::from_iter(members.iter().map(|member| member.tag).chain(codes).chain(amounts.clone()));
    narrow.extend(table.order_column.iter().flat_map(|&date| member.columns[date].planes()));
    narrow.extend(columns().filter_map(|(_, field)| field.null).take(MAX_COPIED_NULLS));
    let hospital =
        columns().find(|(column, _)| column.name == HOSPITAL_COLUMN).map(|(_, field)| field.value.clone());
    let mut keys = Vec::from_iter(hospital.into_iter().chain(widest_code(CODE_BITS)));
    keys.dedup();
    let clustered = keys.into_iter().filter(|key| CLUSTERED_BITS.contains(&key.len())).map(|key| {
        let copied = narrow.iter().copied().filter(|plane| !key.contains(plane)).collect();
        SecondaryIndexLayout { key, copied, planes: 0..0 }
    });
    let by_category = widest_code(KEY_BITS..KEY_BITS + 1).filter(|_| !amounts.is_empty()).zip(Some(amounts));
    let place = |(key, copied): (Range<usize>, Vec<usize>)| {
        // Nine blocks of an eighth of a chunk, half a plane for each layer, and a plane for the runs.
        let layers = (CHUNK_LENS.end() / 8).ilog2() as usize;
        let planes = (9 * (layers * key.len() + 2 * copied.len())).div_ceil(16) + 1;
        *next += planes;
        SecondaryIndexLayout { key, copied, planes: *next - planes..*next }
    };
    by_category.into_iter().map(place).chain(clustered).collect()
}

/// Whether rows are likely to be grouped by the column.
fn is_code(column: &Column) -> bool {
    let is_listed = matches!(column.encoding, Encoding::Dictionary(_));
    !column.nullable && (is_listed || matches!(column.ty, Type::SmallInt | Type::Integer | Type::BigInt))
}

/// Whether the column is likely to be summed.
fn is_amount(column: &Column) -> bool {
    match column.ty {
        Type::Decimal { .. } => true,
        Type::SmallInt | Type::Integer | Type::BigInt => {
            column.nullable && column.encoding.bits() <= MAX_AMOUNT_BITS
        }
        _ => false,
    }
}
