//! Planes that each merge derives, so that no query has to. Which there are follows from the schema alone.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Column, Encoding, Field, Table, TableLayout};

/// Windows up to `2^this` days long have stored spans. Longer ones work theirs out.
const MAX_SPAN_BITS: usize = 10;
/// Records and thermometers are kept for columns up to this wide.
const MAX_NARROW_BITS: usize = 16;
/// Thermometers are also kept for so many first bytes of a text.
const COMPARED_BYTES: usize = 4;
/// A digit of two bits takes one plane, one of three bits four, and one of four bits eleven.
const WIDE_DIGIT_BITS: usize = 3;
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
    /// The rows in which so many `bits`, from this plane on, spell at least `value`. With all such planes no function of
    /// those bits takes a gate.
    AtLeast { plane: usize, bits: usize, value: usize },
    /// One bit of `32 * (month - 1) + day - 1`, of the date that orders the rows. Its code counts from `first_day`.
    MonthAndDay { bit: usize, first_day: i32 },
}

impl DerivedColumn {
    /// The planes of [`DerivedColumn::MonthAndDay`], of which the lowest are the day's.
    pub const MONTH_AND_DAY_BITS: usize = 9;
    pub const DAY_BITS: usize = 5;

    /// If it is a step of a thermometer: the planes of the digit, and the least value that sets it.
    pub fn step(self) -> Option<(Range<usize>, usize)> {
        match self {
            DerivedColumn::Product { plane } => Some((plane..plane + 2, 3)),
            DerivedColumn::AtLeast { plane, bits, value } => Some((plane..plane + bits, value)),
            _ => None,
        }
    }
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
    derived_columns.extend(thermometers(tables, members, order));
    let dates = members.iter().map(|member| &tables[member.table]);
    let date = dates.filter_map(|table| Some(&table.columns[table.order_column?].encoding)).next();
    if let (Some(&Encoding::Offset { min, .. }), Some(_)) = (date, &order.year) {
        let first_day = i32::try_from(min).expect("a date with a year is a day of the calendar");
        let bits = 0..DerivedColumn::MONTH_AND_DAY_BITS;
        derived_columns.extend(bits.map(|bit| DerivedColumn::MonthAndDay { bit, first_day }));
    }
    derived_columns
}

/// Events are chosen by their year and by codes that every row has, so those get wide digits.
fn thermometers(tables: &[Table], members: &[TableLayout], order: &Field) -> Vec<DerivedColumn> {
    let mut digits = BTreeSet::from_iter(order.year.iter().flat_map(|year| wide_digits(year.planes.clone())));
    for member in members {
        let table = &tables[member.table];
        for (column, field) in table.columns.iter().zip(&member.columns) {
            let Some(planes) = compared(column, field) else { continue };
            let is_code =
                !column.nullable && field != order && !matches!(column.encoding, Encoding::Bytes(_));
            match is_code && table.order_column.is_some() {
                true => digits.extend(wide_digits(planes)),
                false => {
                    digits.extend((planes.start..planes.end.saturating_sub(1)).step_by(2).map(|it| (it, 2)))
                }
            }
        }
    }
    let steps = |(plane, bits): (usize, usize)| {
        (1..1_usize << bits).filter(|value| !value.is_power_of_two()).map(move |value| match bits {
            2 => DerivedColumn::Product { plane },
            _ => DerivedColumn::AtLeast { plane, bits, value },
        })
    };
    digits.into_iter().flat_map(steps).collect()
}

/// The first plane and the bits of each. A bit that would be left over goes to the last.
fn wide_digits(planes: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
    (planes.start..planes.end.saturating_sub(1)).step_by(WIDE_DIGIT_BITS).map(move |plane| {
        let left = planes.end - plane;
        (plane, if left <= WIDE_DIGIT_BITS + 1 { left } else { WIDE_DIGIT_BITS })
    })
}

/// The planes of a column that filters are likely to compare with constants: codes, dates and the
/// beginnings of texts, but not amounts and identifiers.
fn compared(column: &Column, field: &Field) -> Option<Range<usize>> {
    match column.encoding {
        Encoding::Bytes(bytes) => Some(field.value.end - 8 * bytes.min(COMPARED_BYTES)..field.value.end),
        _ => Some(field.value.clone()).filter(|planes| planes.len() <= MAX_NARROW_BITS),
    }
}
