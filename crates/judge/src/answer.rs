//! Comparing rows with PostgreSQL's.

use postgres::types::Type;
use trefoil_operators::{Heading, Kind};

use crate::Rows;

/// How far apart two floats that are not whole may be: so much of their size. PostgreSQL's own sums differ with the
/// order of their terms.
const TOLERANCE: f64 = 1e-12;

/// What PostgreSQL's rounding of each step may leave of a sum of floats whose terms cancel. Any smaller value would pass
/// for right, so this is allowed only to generated queries, whose terms nobody has chosen.
const RESIDUE: f64 = 1e-12;

/// The digits that are compared of a `numeric` fraction. An answer holds no more.
const SIGNIFICANT_DIGITS: usize = 38;

/// The right answer to a query.
pub struct Answer {
    pub rows: Rows,
    pub(crate) names: Vec<String>,
    pub(crate) types: Vec<Type>,
    /// Whether its floats may be off by [`RESIDUE`].
    pub(crate) may_have_residue: bool,
}

impl Answer {
    /// How the names or the types of `columns` differ from this answer's, if they do.
    pub fn difference_in_columns(&self, columns: &[Heading]) -> Option<String> {
        if columns.len() != self.names.len() {
            return Some(format!("has {} columns for {}", columns.len(), self.names.len()));
        }
        let mut pairs = columns.iter().zip(self.names.iter().zip(&self.types));
        let (ours, (name, ty)) =
            pairs.find(|(ours, (name, ty))| ours.name != **name || !is_of_type(ours.kind, ty))?;
        Some(format!("has the column {} ({:?}) for {name} ({ty})", ours.name, ours.kind))
    }

    /// How `rows` differ from this answer, if they do.
    pub fn difference(&self, rows: &Rows, ordered: bool) -> Option<String> {
        let mut unmatched: Vec<_> = rows.iter().collect();
        for wanted in &self.rows {
            let fits = |row: &&Vec<Option<String>>| {
                let mut cells = row.iter().zip(wanted).zip(&self.types);
                row.len() == wanted.len()
                    && cells.all(|((got, wanted), ty)| same(got, wanted, ty, self.may_have_residue))
            };
            match unmatched.iter().position(fits) {
                None => return Some(format!("lacks the row {}", show(wanted))),
                Some(1..) if ordered => return Some(format!("has the row {} out of order", show(wanted))),
                Some(place) => unmatched.remove(place),
            };
        }
        unmatched.first().map(|extra| format!("has the extra row {}", show(extra)))
    }
}

/// A row on one line.
pub fn show(row: &[Option<String>]) -> String {
    row.iter().map(|cell| cell.as_deref().unwrap_or("NULL")).collect::<Vec<_>>().join(" | ")
}

/// Integers and texts have no widths here, and timestamps no zone.
fn is_of_type(kind: Kind, ty: &Type) -> bool {
    match kind {
        Kind::Boolean => *ty == Type::BOOL,
        Kind::Integer => [Type::INT2, Type::INT4, Type::INT8].contains(ty),
        Kind::Decimal { .. } | Kind::Numeric => *ty == Type::NUMERIC,
        Kind::Double => *ty == Type::FLOAT8,
        Kind::Date => *ty == Type::DATE,
        Kind::Timestamp => [Type::TIMESTAMP, Type::TIMESTAMPTZ].contains(ty),
        Kind::Text => [Type::TEXT, Type::VARCHAR, Type::BPCHAR].contains(ty),
    }
}

fn same(got: &Option<String>, wanted: &Option<String>, ty: &Type, may_have_residue: bool) -> bool {
    let (Some(got), Some(wanted)) = (got, wanted) else { return got == wanted };
    match *ty {
        Type::FLOAT8 => is_close(got, wanted, if may_have_residue { RESIDUE } else { 0.0 }),
        Type::NUMERIC => first_digits(got) == first_digits(wanted),
        // DATE_TRUNC of a date has a time zone, which here is UTC.
        Type::TIMESTAMPTZ => format!("{got}+00") == *wanted,
        _ => got == wanted,
    }
}

/// A number without the zeros at its end, and without the digits after its point that are not significant.
fn first_digits(number: &str) -> &str {
    let Some(point) = number.find('.') else { return number };
    let first = number.find(|digit| ('1'..='9').contains(&digit)).unwrap_or(0);
    let end = (first + SIGNIFICANT_DIGITS).clamp(point + 1, number.len());
    number[..end].trim_end_matches('0').trim_end_matches('.')
}

fn is_close(got: &str, wanted: &str, residue: f64) -> bool {
    let (Ok(got), Ok(wanted)) = (got.parse::<f64>(), wanted.parse::<f64>()) else { return false };
    let are_whole = got.fract() == 0.0 && wanted.fract() == 0.0 && wanted.abs() < 1e15;
    got == wanted || !are_whole && (got - wanted).abs() <= TOLERANCE * wanted.abs() + residue
}
