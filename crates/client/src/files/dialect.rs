//! How a hospital's systems spell things. Only the delimiter is ever guessed.

use std::str::FromStr;

use chrono::format::{Fixed, Item, Numeric, StrftimeItems};
use chrono::{Datelike, NaiveDate, NaiveDateTime};
use trefoil_schema::{Column, Datum, Privacy, Type};

use crate::token::TokenKey;

/// What is looked for in a header line, where the delimiter is not given.
const DELIMITERS: [u8; 4] = *b",\t|;";
/// With a year below this, a format has misread a year of two digits.
const FIRST_YEAR: i32 = 1000;

/// The default is CSV as PostgreSQL and DuckDB write it.
#[derive(Clone, Default)]
pub struct Dialect {
    /// With none, it is the first comma, tab, pipe or semicolon in the header line.
    pub delimiter: Option<u8>,
    /// Whether a double quote is a character like any other.
    pub has_no_quoting: bool,
    /// Unquoted fields that stand for NULL, as an empty one always does.
    pub nulls: Vec<String>,
    /// How dates and timestamps may be spelled, beside ISO 8601.
    pub date_formats: Vec<DateFormat>,
    /// Whether columns that the table lacks are skipped.
    pub ignores_extra_columns: bool,
    /// Whether a column that may be NULL may be left out.
    pub allows_missing_columns: bool,
    /// With a key, each patient column holds an identifier, and its token is what is uploaded.
    pub token_key: Option<TokenKey>,
}

impl Dialect {
    /// The delimiter of a file that begins with `start`.
    pub(super) fn delimiter_in(&self, start: &[u8]) -> u8 {
        let mut is_quoted = false;
        let header = start.iter().skip_while(|byte| b"\r\n".contains(byte));
        let first = header.take_while(|byte| !b"\r\n".contains(byte)).find(|byte| {
            is_quoted ^= **byte == b'"' && !self.has_no_quoting;
            !is_quoted && DELIMITERS.contains(byte)
        });
        self.delimiter.or(first.copied()).unwrap_or(b',')
    }

    /// The key that makes the column's values into tokens, if they are identifiers.
    pub(super) fn token_key_for(&self, column: &Column) -> Option<&TokenKey> {
        self.token_key.as_ref().filter(|_| column.privacy == Privacy::Patient)
    }

    /// The value that a text spells. If it spells none of the column's type it stays a text, to be refused later.
    pub(super) fn value(&self, column: &Column, text: &str) -> Datum {
        let value = match (self.token_key_for(column), column.ty) {
            (Some(key), _) => Some(key.token(text).map_or(Datum::Null, Datum::Integer)),
            (None, Type::Date | Type::Timestamp) => {
                column.ty.parse(text).or_else(|| self.timestamp(text.trim()))
            }
            (None, ty) => ty.parse(text),
        };
        value.unwrap_or_else(|| Datum::Text(text.to_owned()))
    }

    /// A text that two formats read differently is no date.
    fn timestamp(&self, text: &str) -> Option<Datum> {
        let mut readings = self.date_formats.iter().filter_map(|format| format.micros(text));
        let first = readings.next()?;
        readings.all(|other| other == first).then_some(Datum::Timestamp(first))
    }
}

/// A pattern as for `strftime`, such as `%m/%d/%Y` or `%d%b%Y:%H:%M:%S`.
#[derive(Clone, Debug)]
pub struct DateFormat {
    pattern: String,
    has_time: bool,
}

/// Why a pattern cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("expected a pattern such as %m/%d/%Y, with a year of four digits (%Y) and no time zone")]
pub struct BadDateFormat;

impl FromStr for DateFormat {
    type Err = BadDateFormat;

    fn from_str(pattern: &str) -> Result<Self, BadDateFormat> {
        let items = StrftimeItems::new(pattern).parse().map_err(|_| BadDateFormat)?;
        let has = |numbers: &[Numeric]| {
            items.iter().any(|it| matches!(it, Item::Numeric(it, _) if numbers.contains(it)))
        };
        let zones = [Fixed::TimezoneName, Fixed::TimezoneOffset, Fixed::TimezoneOffsetColon];
        if !has(&[Numeric::Year])
            || items.iter().any(|it| matches!(it, Item::Fixed(it) if zones.contains(it)))
        {
            return Err(BadDateFormat);
        }
        Ok(DateFormat { pattern: pattern.to_owned(), has_time: has(&[Numeric::Hour, Numeric::Hour12]) })
    }
}

impl DateFormat {
    /// Microseconds since 1970.
    fn micros(&self, text: &str) -> Option<i64> {
        let time = match self.has_time {
            true => NaiveDateTime::parse_from_str(text, &self.pattern).ok()?,
            false => NaiveDate::parse_from_str(text, &self.pattern).ok()?.into(),
        };
        let is_exact = time.and_utc().timestamp_subsec_nanos().is_multiple_of(1000);
        (time.year() >= FIRST_YEAR && is_exact).then(|| time.and_utc().timestamp_micros())
    }
}
