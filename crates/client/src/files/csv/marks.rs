//! Whether `"NA"` in a column of texts is a value, as R and `COPY` mean it, or NULL, as pandas may.
//!
//! A mark has one reading in a whole file. A file may be a pipe, so the reading is chosen where it is first needed, and the
//! file is refused at its end unless all of it bears that reading out.

use std::collections::BTreeMap;

use crate::files::dialect::{is_among, may_mark_null};
use crate::files::{Dialect, RowPlace};

/// What one file has shown.
#[derive(Default)]
pub(super) struct Marks {
    uses: BTreeMap<String, Uses>,
    /// Whether any text or any NULL has no quotes.
    has_bare: bool,
}

#[derive(Default)]
struct Uses {
    is_bare: bool,
    /// As a number or a date, it can only be NULL.
    is_quoted_outside_texts: bool,
    /// The row and the column of its first use as a quoted text, and whether that was read as a value.
    reading: Option<(RowPlace, usize, bool)>,
}

impl Marks {
    /// Notes a field, before any of its row is read.
    pub(super) fn note(&mut self, dialect: &Dialect, text: &str, is_quoted: bool, is_text: bool) {
        self.has_bare = self.has_bare
            || !is_quoted
                && (is_text && !is_number_or_boolean(text) || text.is_empty() || may_mark_null(text));
        // Whether -999 or 1900-01-01 has quotes follows from its column's type.
        if is_mark(dialect, text) && (is_text || !text.contains(|it: char| it.is_ascii_digit())) {
            let uses = self.uses.entry(text.trim().to_owned()).or_default();
            uses.is_bare |= !is_quoted;
            uses.is_quoted_outside_texts |= is_quoted && !is_text;
        }
    }

    /// Whether the quotes around a text set it apart from a mark for NULL.
    pub(super) fn is_value(&mut self, dialect: &Dialect, text: &str, row: RowPlace, column: usize) -> bool {
        match (dialect.quotes_marks, self.uses.get_mut(text.trim())) {
            (Some(quotes_marks), _) => !quotes_marks,
            (None, Some(uses)) if !text.is_empty() => {
                uses.reading.get_or_insert((row, column, !uses.is_quoted_outside_texts)).2
            }
            _ => true,
        }
    }

    /// A reading that the whole file does not bear out, with its row and column.
    pub(super) fn doubt(&self, dialect: &Dialect) -> Option<(RowPlace, usize, String)> {
        self.uses.iter().find_map(|(mark, uses)| {
            let (row, column, is_value) = uses.reading?;
            let named = dialect.nulls.iter().find(|it| it.trim() == mark);
            let is_set_apart = uses.is_bare || named.is_none() && self.has_bare;
            if is_set_apart == is_value && uses.is_quoted_outside_texts != is_value {
                return None;
            }
            let (if_null, if_value) = match named {
                Some(_) => ("--quoted-marks null".to_owned(), "--quoted-marks text".to_owned()),
                None => (format!("--null '{mark}' --quoted-marks null"), format!("--not-null '{mark}'")),
            };
            let why = format!(
                "'{}' has quotes, and may still stand for NULL; give {if_null} if it does, or {if_value} if it is a value",
                named.unwrap_or(mark)
            );
            Some((row, column, why))
        })
    }
}

/// An exporter that quotes all texts leaves these bare, whatever their column is in the schema.
fn is_number_or_boolean(text: &str) -> bool {
    text.replace(',', ".").parse::<f64>().is_ok() || text.to_ascii_lowercase().parse::<bool>().is_ok()
}

fn is_mark(dialect: &Dialect, text: &str) -> bool {
    let is_usual = || may_mark_null(text.trim()) && !is_among(&dialect.not_nulls, text);
    !text.is_empty() && (is_among(&dialect.nulls, text) || is_usual())
}
