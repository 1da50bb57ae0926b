//! Which *clustered indexes* a timeline has. All are by columns of its widest dated table.
//!
//! Those by the hospital and by the widest code have copies of the date and of the narrow columns, so that most queries
//! by those groups move nothing. The one by a category has only the amounts, since all else is cheap by so few groups.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use super::{Choice, Order, Selection, Structure};
use crate::{Column, Encoding, Field, HOSPITAL_COLUMN, Schema, Sizes, Table, TableLayout, Type};

/// The width of a category.
const CATEGORY_BITS: Range<usize> = 3..4;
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
/// With shorter chunks a timeline is so small that an index's rounds cost more than it saves.
const CHUNK_LENS: RangeInclusive<usize> = 1 << 19..=1 << 20;
/// An index cannot be built unless a chunk has so many rows for each value of its key.
const LEAST_ROWS_A_VALUE: usize = 16;

pub(super) fn chosen(schema: &Schema, sizes: &Sizes, choice: Choice) -> Vec<Structure> {
    let mut indexes = Vec::new();
    for (table_group, (group, extent)) in schema.table_groups.iter().zip(&sizes.table_groups).enumerate() {
        if extent.chunks == 0 || choice == Choice::Worthwhile && !CHUNK_LENS.contains(&extent.len) {
            continue;
        }
        for (key, planes) in keys_and_planes(&schema.tables, &group.layout.tables) {
            if extent.len >= LEAST_ROWS_A_VALUE << key.len() {
                indexes.push(
                    Structure::new(Selection::All { table_group }, Order::Clustered { key }, planes)
                        .with_moves(),
                );
            }
        }
    }
    indexes
}

/// The key of each index, and the planes that it has copies of.
fn keys_and_planes(tables: &[Table], members: &[TableLayout]) -> Vec<(Range<usize>, Vec<usize>)> {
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
    let summed = BTreeSet::from_iter(members.iter().map(|member| member.tag).chain(amounts.iter().copied()));
    let mut narrow = BTreeSet::from_iter(summed.iter().copied().chain(codes));
    narrow.extend(table.order_column.iter().flat_map(|&date| member.columns[date].planes()));
    narrow.extend(columns().filter_map(|(_, field)| field.null).take(MAX_COPIED_NULLS));
    let hospital =
        columns().find(|(column, _)| column.name == HOSPITAL_COLUMN).map(|(_, field)| field.value.clone());
    let category = widest_code(CATEGORY_BITS).filter(|_| !amounts.is_empty());
    let mut indexes: Vec<(Range<usize>, Vec<usize>)> = Vec::new();
    for (key, planes) in [(hospital, &narrow), (widest_code(CODE_BITS), &narrow), (category, &summed)] {
        let is_new = |key: &Range<usize>| indexes.iter().all(|(other, _)| other != key);
        if let Some(key) = key.filter(|key| CLUSTERED_BITS.contains(&key.len()) && is_new(key)) {
            indexes
                .push((key.clone(), planes.iter().copied().filter(|plane| !key.contains(plane)).collect()));
        }
    }
    indexes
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
