//! Which bits of a timeline get thermometers. A test of a column then takes a gate for each digit, and not for each bit.
//!
//! A digit of two bits takes one more plane, and one of four bits eleven. So only columns of which the schema says that
//! they will be tested get the wide ones.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::index::IndexKind;
use crate::{Column, Encoding, Field, Table, TableLayout};

const WIDE_BITS: usize = 4;
/// Dates are tested against ranges, and those gain no more from a fourth bit.
const DAY_BITS: usize = 3;
const NARROW_BITS: usize = 2;
/// Of an indexed column, so many leading bits get wide digits.
const MAX_INDEXED_BITS: usize = 32;
/// A wider number gets no digits without an index.
const MAX_TESTED_BITS: usize = 16;
/// Of a text with no index, so many first bytes get narrow digits.
const TESTED_BYTES: usize = 4;

/// The digits of a table group, each as its planes.
pub(crate) fn digits(
    tables: &[Table],
    members: &[TableLayout],
    indexes: &[(&TableLayout, IndexKind)],
) -> impl Iterator<Item = Range<usize>> {
    let is_timeline = members.iter().any(|member| tables[member.table].order_column.is_some());
    let mut digits = Vec::new();
    for member in members {
        let table = &tables[member.table];
        for (number, (column, field)) in table.columns.iter().zip(&member.columns).enumerate() {
            let is_on_column = |(of, index): &(&TableLayout, IndexKind)| {
                of.table == member.table
                    && matches!(*index, IndexKind::Column(column) | IndexKind::Order { column, .. } if column == number)
            };
            if indexes.iter().any(is_on_column) || table.order_column == Some(number) && field.year.is_some()
            {
                digits.extend(wide_digits(field));
            } else if is_timeline {
                digits.extend(narrow_digits(column, field));
            }
        }
    }
    let distinct: BTreeSet<(usize, usize)> =
        digits.into_iter().map(|digit| (digit.start, digit.end)).collect();
    distinct.into_iter().map(|(start, end)| start..end).filter(|digit| digit.len() > 1)
}

fn wide_digits(field: &Field) -> Vec<Range<usize>> {
    let leading = field.value.end - field.value.len().min(MAX_INDEXED_BITS)..field.value.end;
    let bits = if field.year.is_some() { DAY_BITS } else { WIDE_BITS };
    let years = field.year.iter().flat_map(|year| split(year.planes.clone(), WIDE_BITS));
    split(leading, bits).chain(years).collect()
}

fn narrow_digits(column: &Column, field: &Field) -> Vec<Range<usize>> {
    let planes = match column.encoding {
        Encoding::Bytes(bytes) => field.value.end - 8 * bytes.min(TESTED_BYTES)..field.value.end,
        // One digit holds a short list of codes whole.
        _ if column.domain.is_listed() && field.value.len() < WIDE_BITS => return vec![field.value.clone()],
        _ if field.value.len() <= MAX_TESTED_BITS => field.value.clone(),
        _ => return Vec::new(),
    };
    planes.clone().step_by(NARROW_BITS).map(|start| start..planes.end.min(start + NARROW_BITS)).collect()
}

/// The fewest digits of up to `bits` bits, as nearly equal as can be.
fn split(planes: Range<usize>, bits: usize) -> impl Iterator<Item = Range<usize>> {
    let count = planes.len().div_ceil(bits);
    let border = move |digit: usize| planes.start + planes.len() * digit / count;
    (0..count).map(move |digit| border(digit)..border(digit + 1))
}
