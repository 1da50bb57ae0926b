//! Whether the planes of a column hold a value that the column allows.

use trefoil_circuits::compare::{equal_constant, in_range, less};
use trefoil_circuits::word::{self, all, any, constant, one_hot};
use trefoil_gates::{Circuit, Wire};
use trefoil_schema::{Column, Domain, Encoding, Field, HOSPITAL_COLUMN, Year, calendar};

use super::text;
use crate::stored::Stored;

pub(super) fn is_allowed(
    c: &mut Circuit,
    batch: &Stored<'_>,
    column: &Column,
    field: &Field,
    hospital: u32,
) -> Wire {
    let is_senders = column.name == HOSPITAL_COLUMN;
    let value = batch.wires(field.value.clone());
    let mut holds = vec![is_in(c, &value, &column.encoding, &column.domain)];
    let mut under_null = value.clone();
    if let Encoding::Offset { min, .. } = column.encoding {
        if is_senders {
            holds.push(Wire::constant(column.domain.has_ordinal(hospital.into())));
            holds.push(equal_constant(c, &value, i128::from(hospital).abs_diff(min)));
        }
        if let Some(year) = &field.year {
            let stored = batch.wires(year.planes.clone());
            holds.push(is_year_of(c, &stored, year, &value, min));
            under_null.extend(stored);
        }
    }
    let is_good_value = all(c, &holds);
    let is_good_null = if column.nullable && !is_senders { !any(c, &under_null) } else { Wire::ZERO };
    c.mux(field.null.map_or(Wire::ZERO, |plane| batch.planes[plane]), is_good_null, is_good_value)
}

fn is_in(c: &mut Circuit, value: &[Wire], encoding: &Encoding, domain: &Domain) -> Wire {
    match (encoding, domain) {
        (&Encoding::Offset { min: zero, .. }, Domain::Range { min, max }) => {
            in_range(c, value, min.abs_diff(zero), max.abs_diff(zero))
        }
        (&Encoding::Offset { min: zero, .. }, Domain::Ordinals(ordinals)) => {
            is_one_of(c, value, ordinals.iter().map(|ordinal| ordinal.abs_diff(zero)).collect())
        }
        (Encoding::Dictionary(known), Domain::Strings(strings)) => {
            let code = |string: &String| known.partition_point(|other| other < string) as u128;
            is_one_of(c, value, strings.iter().map(code).collect())
        }
        (Encoding::Bytes(_), Domain::Strings(strings)) => text::is_one_of(c, value, strings),
        (Encoding::Bytes(_), &Domain::Text { bytes }) => text::is_well_formed(c, value, bytes),
        _ => unreachable!("a column's encoding covers its domain"),
    }
}

/// `codes` are sorted and distinct.
fn is_one_of(c: &mut Circuit, value: &[Wire], codes: Vec<u128>) -> Wire {
    let runs = codes.chunk_by(|a, b| a + 1 == *b);
    let matches: Vec<Wire> = runs.map(|run| in_range(c, value, run[0], run[run.len() - 1])).collect();
    c.xor_all(&matches)
}

/// Looks up the first day of the stored year and of the next, and compares the date with them. A
/// year that is out of range finds zeros, which no date lies between.
fn is_year_of(c: &mut Circuit, stored: &[Wire], year: &Year, date: &[Wire], first_day: i128) -> Wire {
    let is_year = one_hot(c, Wire::ONE, stored, (year.first..=year.last).count());
    let [start, end] = [0, 1].map(|ahead| {
        let mut found = Vec::new();
        for (&is_this, year) in is_year.iter().zip(year.first..) {
            let new_year = calendar::day_of(year + ahead, 1, 1).expect("every year has a first day");
            let code = (i128::from(new_year) - first_day).clamp(0, 1 << date.len()) as u128;
            let chosen = word::mask(c, is_this, &constant(code, date.len() + 1));
            found = word::xor(c, &found, &chosen);
        }
        found
    });
    let (is_before, is_within) = (less(c, date, &start), less(c, date, &end));
    c.and(!is_before, is_within)
}
