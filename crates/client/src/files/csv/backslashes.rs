//! Notices a file whose backslashes may be escapes, as in PostgreSQL's text format, MySQL's exports and Spark's CSV.

use crate::files::column::null_or_text;
use crate::files::{Dialect, Escapes, RowPlace};

pub(super) const SAY_WHAT_THEY_ARE: &str = "give --backslashes escape for the text format of PostgreSQL or MySQL, \
     --backslashes escape-in-quotes for Spark's CSV, or --backslashes keep for plain CSV";

/// A row, and a column of the table.
type Place = (RowPlace, usize);

/// What one file has shown, and where first.
#[derive(Default)]
pub(super) struct Backslashes {
    /// Such as `\\` or `\"`.
    escaped_sign: Option<Place>,
    /// The same within quotes. Spark has escapes only there.
    quoted_sign: Option<Place>,
    /// Such as the `\r` of `left\right`. Only exporters that use no quotes write these.
    escaped_letter: Option<Place>,
    /// Where NULL is `\N`, this is the empty string.
    empty_text: Option<Place>,
    has_escaped_null: bool,
    /// One that begins no escape shows that none does.
    has_plain_one: bool,
    has_quoted_plain_one: bool,
}

impl Backslashes {
    pub(super) fn note(&mut self, text: &str, is_quoted: bool, is_text: bool, place: Place) {
        match text {
            "" if is_text && !is_quoted => _ = self.empty_text.get_or_insert(place),
            "\\N" => self.has_escaped_null |= !is_quoted,
            _ => {
                let mut bytes = text.bytes();
                while bytes.any(|byte| byte == b'\\') {
                    match bytes.next() {
                        Some(byte) if b"\\\"',|;\t\r\n".contains(&byte) => {
                            self.escaped_sign.get_or_insert(place);
                            self.quoted_sign = self.quoted_sign.or(is_quoted.then_some(place));
                        }
                        Some(byte) if control(byte).is_some() => _ = self.escaped_letter.get_or_insert(place),
                        _ => {
                            self.has_plain_one = true;
                            self.has_quoted_plain_one |= is_quoted;
                        }
                    }
                }
            }
        }
    }

    /// A field that has two readings, with its row and column.
    pub(super) fn doubt(&self, dialect: &Dialect, delimiter: u8) -> Option<(RowPlace, usize, String)> {
        let ((row, column), why) = match dialect.escapes {
            None => self.doubt_of_escapes(delimiter)?,
            Some(Escapes::Anywhere) => (self.doubt_of_empty_text(dialect)?, null_or_text("")),
            Some(_) => return None,
        };
        Some((row, column, why))
    }

    /// An exporter with escapes writes NULL as `\N`, like PostgreSQL, or as an empty field, like pandas.
    fn doubt_of_empty_text(&self, dialect: &Dialect) -> Option<Place> {
        let is_settled = self.has_escaped_null
            || dialect.nulls.iter().any(|mark| matches!(&**mark, "" | "\\N"))
            || dialect.not_nulls.iter().any(String::is_empty);
        self.empty_text.filter(|_| !is_settled)
    }

    fn doubt_of_escapes(&self, delimiter: u8) -> Option<(Place, String)> {
        let may_be_text_format = self.has_escaped_null || !b",;".contains(&delimiter);
        let escape = self.escaped_sign.or(self.escaped_letter.filter(|_| may_be_text_format));
        let escape = escape
            .filter(|_| !self.has_plain_one)
            .or(self.quoted_sign.filter(|_| !self.has_quoted_plain_one));
        let empty = self.empty_text.filter(|_| self.has_escaped_null && !self.has_plain_one);
        let (place, why) = (escape.zip(Some("its backslash may begin an escape")))
            .or(empty.zip(Some("beside \\N, an empty field may be the empty text")))?;
        Some((place, format!("{why}; {SAY_WHAT_THEY_ARE}")))
    }
}

/// The control character for which a backslash and this letter stand.
pub(super) fn control(letter: u8) -> Option<u8> {
    b"0btnvfrZ".iter().position(|&it| it == letter).map(|place| b"\0\x08\t\n\x0b\x0c\r\x1a"[place])
}
