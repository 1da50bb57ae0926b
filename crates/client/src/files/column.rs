//! What a field means in its column. Texts of CSV, of Parquet and from a database all pass through here.

use trefoil_schema::{Column, Datum, Domain, Privacy, Type};

use super::dialect::{is_among, is_null_mark, may_mark_null, settles_empty_texts};
use super::identifiers::Identifiers;
use super::padding::Padding;
use super::problem::quoted;
use super::{Dialect, Guard, RowPlace, guards, numbers, times};
use crate::token::TokenKey;

/// Reads one column of one file.
pub(super) struct ColumnReader<'a> {
    column: &'a Column,
    dialect: &'a Dialect,
    /// If the file has identifiers here.
    pub(super) token_key: Option<&'a TokenKey>,
    /// Whether the file may come from where `1.250` is over a thousand.
    pub(super) doubts_points: bool,
    /// Whether its values are matched with others, so that none is prose.
    is_key: bool,
    /// Of a key, unless the hospital vouches for its spelling.
    pub(super) identifiers: Option<Identifiers>,
    /// The ordinals of the numbers or dates that stand for NULL.
    nulls: Vec<i128>,
    padding: Padding,
}

impl<'a> ColumnReader<'a> {
    pub(super) fn new(column: &'a Column, dialect: &'a Dialect, is_in_key: bool) -> Self {
        let is_hashed = column.privacy == Privacy::Patient
            || column.is_tied_to_patient && dialect.hashes_references == Some(true);
        let token_key = dialect.token_key.as_ref().filter(|_| is_hashed);
        let nulls = dialect.nulls.iter().filter(|_| column.ty != Type::Boolean);
        let nulls = nulls.filter_map(|null| column.ty.ordinal(&spelled(column.ty, null, dialect)?)).collect();
        let (is_key, padding) = (is_in_key || column.names_patients(), Padding::default());
        let identifiers =
            (is_key && !dialect.has_exact_identifiers).then(|| Identifiers::new(column.names_patients()));
        Self { column, dialect, token_key, doubts_points: false, is_key, identifiers, nulls, padding }
    }

    /// Why it is not known whether the column's values are to be hashed.
    pub(super) fn doubt_of_tokens(&self) -> Option<String> {
        let is_unsettled = self.dialect.token_key.is_some() && self.dialect.hashes_references.is_none();
        (is_unsettled && self.column.is_tied_to_patient).then(|| {
            format!(
                "REFERENCES ties the column {} to the patient; give --patient-references identifiers to hash it \
                 too, or --patient-references tokens if it has tokens already",
                self.column.name
            )
        })
    }

    /// Whether its fields are stored as texts.
    pub(super) fn is_text(&self) -> bool {
        matches!(self.column.ty, Type::Text { .. }) && self.token_key.is_none()
    }

    /// The value that `text` spells, or why it is in doubt. It `is_literal` if quotes set it apart from a mark for NULL.
    /// A text that spells no value of the column's type is passed on as text, to be refused with the row.
    pub(super) fn read(&mut self, row: RowPlace, text: &str, is_literal: bool) -> Result<Datum, String> {
        // The spaces at the end of a `CHAR(n)` do not count, so they hide no guard.
        let unpadded = if self.column.is_padded { text.trim_end_matches(' ') } else { text };
        let (within, guard) = guards::removed(unpadded, self.dialect);
        match guard.and_then(|guard| self.doubt_of_guard(&within, guard)) {
            Some(doubt) => Err(doubt),
            None if within.len() == unpadded.len() => self.read_unguarded(row, text, is_literal),
            None if within.is_empty() && self.is_text() && !settles_empty_texts(self.dialect) => {
                Err(format!("within a guard, {}", null_or_text("")))
            }
            // An exporter that guards all values guards its marks for NULL too.
            None => self.read_unguarded(row, &within, false),
        }
    }

    fn doubt_of_guard(&self, text: &str, guard: Guard) -> Option<String> {
        let doubt = guard.doubt(text, self.dialect)?;
        // White space around a number, a date or an identifier never counts.
        let is_dropped = !self.is_text() && Guard::around(text.trim()).is_none();
        let is_quotation =
            guard == Guard::Apostrophe && text.ends_with('\'') && self.is_text() && !self.is_key;
        let is_meant = match self.token_key {
            Some(_) => self.dialect.has_exact_identifiers,
            None => self.is_declared(text),
        };
        (!is_dropped && !is_quotation && !is_meant && !is_among(&self.dialect.nulls, text)).then_some(doubt)
    }

    fn read_unguarded(&mut self, row: RowPlace, text: &str, is_literal: bool) -> Result<Datum, String> {
        let (dialect, bare) = (self.dialect, text.trim());
        let is_text = self.is_text();
        // An empty text cannot be written without quotes, so those do not set it apart.
        if is_among(&dialect.nulls, text) && !(is_text && is_literal && !text.is_empty()) {
            return Ok(Datum::Null);
        }
        if let Some(key) = self.token_key {
            self.note_identifier(row, text)?;
            let token = key.token_as_spelled(text).map_err(|why| format!("{} {why}", quoted(text)))?;
            return Ok(token.map_or(Datum::Null, Datum::Integer));
        }
        let text = match dialect.keeps_spaces {
            Some(false) if bare.is_empty() && !text.is_empty() && !is_literal => return Ok(Datum::Null),
            Some(false) => bare,
            _ => text,
        };
        if !is_text {
            return Ok(self.other_than_text(text));
        }
        if !is_literal && may_mark_null(bare) && !is_among(&dialect.not_nulls, text) {
            return Err(null_or_text(bare));
        }
        if dialect.keeps_spaces.is_none() {
            let ignores_end = self.column.is_padded && !bare.is_empty();
            self.padding.note(row, if ignores_end { text.trim_end_matches(' ') } else { text }, bare);
        }
        if !self.is_declared(text) {
            self.note_identifier(row, text)?;
        }
        Ok(Datum::Text(text.to_owned()))
    }

    /// Whether the schema lists this text among the column's values.
    fn is_declared(&self, text: &str) -> bool {
        matches!(self.column.domain, Domain::Strings(_)) && self.column.domain.has_text(text)
    }

    fn note_identifier(&mut self, row: RowPlace, text: &str) -> Result<(), String> {
        self.identifiers.as_mut().map_or(Ok(()), |identifiers| identifiers.note_text(row, text))
    }

    /// Notes the value that a row has got, whether it was read from a text or came with a type.
    pub(super) fn note_value(&mut self, row: RowPlace, value: &Datum) {
        let ty = self.column.ty;
        if let Some(identifiers) = &mut self.identifiers
            && self.token_key.is_none()
            && ty.scale() == Some(0)
            && let Some(integer) = ty.ordinal(value)
        {
            identifiers.note_integer(row, integer);
        }
    }

    fn other_than_text(&self, text: &str) -> Datum {
        let bare = text.trim_ascii();
        let is_mark = || (text.is_empty() || is_null_mark(bare)) && self.column.nullable;
        let is_null_time = || {
            !self.nulls.is_empty()
                && times::read(bare, self.dialect).is_some_and(|time| self.is_null_time(time))
        };
        match spelled(self.column.ty, bare, self.dialect) {
            Some(Datum::Date(_) | Datum::Timestamp(_)) if is_null_time() => Datum::Null,
            Some(value) if !(self.doubts_points && numbers::may_be_grouped(bare)) => self.or_null(value),
            None if is_mark() => Datum::Null,
            _ => Datum::Text(text.to_owned()),
        }
    }

    /// A time in UTC, on the hospital's clocks. One that is beyond the calendar fits no column, moved or not.
    pub(super) fn instant(&self, micros: i64) -> Datum {
        let time = times::Written { micros, offset_micros: Some(0) };
        if self.is_null_time(time) {
            Datum::Null
        } else {
            Datum::Timestamp(time.local(self.dialect).unwrap_or(micros))
        }
    }

    /// Whether it stands for NULL before it is moved to the hospital's clocks.
    fn is_null_time(&self, time: times::Written) -> bool {
        [time.micros, time.utc()]
            .into_iter()
            .any(|micros| self.or_null(Datum::Timestamp(micros)) == Datum::Null)
    }

    /// The value, unless it stands for NULL, as -999 or a float's NaN may.
    pub(super) fn or_null(&self, value: Datum) -> Datum {
        let is_null = match &value {
            _ if self.dialect.nulls.is_empty() => false,
            Datum::Text(text) => is_among(&self.dialect.nulls, text),
            _ => self.column.ty.ordinal(&value).is_some_and(|ordinal| self.nulls.contains(&ordinal)),
        };
        if is_null { Datum::Null } else { value }
    }

    /// The option that may help with a text that the column has refused.
    pub(super) fn advice(&self, text: &str) -> Option<String> {
        let (ty, bare) = (self.column.ty, text.trim());
        let fits =
            bare.is_empty() || self.column.domain.has_text(bare) || spelled(ty, bare, self.dialect).is_some();
        let advice = match ty {
            _ if may_mark_null(bare) || text.is_empty() => {
                return self
                    .column
                    .nullable
                    .then(|| format!("if that stands for NULL, give --null '{bare}'"));
            }
            _ if fits && bare != text => Some("--spaces trim drops the spaces around it"),
            Type::Text { .. } | Type::Boolean => None,
            Type::Date | Type::Timestamp => times::advice(bare, self.dialect),
            _ => numbers::advice(ty, bare, self.dialect).or(self
                .column
                .names_patients()
                .then_some("this column takes tokens, and --token-key makes those from record numbers")),
        };
        advice.map(str::to_owned)
    }

    /// What only the whole file puts in doubt, with the first row that shows it.
    pub(super) fn doubt(&self) -> Option<(RowPlace, String)> {
        self.identifiers.as_ref().and_then(Identifiers::doubt).or_else(|| self.doubt_of_padding())
    }

    fn doubt_of_padding(&self) -> Option<(RowPlace, String)> {
        let (row, text) = self.padding.suspect(!self.is_key)?;
        let advice =
            "give --spaces trim to drop the spaces around texts, or --spaces keep if they belong to them";
        Some((
            *row,
            format!("{} looks padded, and would not equal {}; {advice}", quoted(text), quoted(text.trim())),
        ))
    }
}

pub(super) fn null_or_text(mark: &str) -> String {
    format!(
        "'{mark}' may stand for NULL; give --null '{mark}' if it does, or --not-null '{mark}' if it is a value"
    )
}

/// The value that a text with no spaces around it spells, in a column that is not of text.
fn spelled(ty: Type, bare: &str, dialect: &Dialect) -> Option<Datum> {
    // Data frames turn a column of flags or of dates such as 20270131 into floats if it has gaps.
    let is_digits = |digits: &&str| digits.bytes().all(|byte| byte.is_ascii_digit());
    let whole = || bare.strip_suffix(".0").filter(is_digits).unwrap_or(bare);
    let micros = || times::micros(bare, dialect).or_else(|| times::micros(whole(), dialect));
    match ty {
        Type::Text { .. } => None,
        Type::Boolean => bare.bytes().all(|byte| byte.is_ascii_graphic()).then(|| ty.parse(whole()))?,
        Type::Timestamp => micros().map(Datum::Timestamp),
        Type::Date => {
            let time = Datum::Timestamp(micros()?);
            ty.ordinal(&time).map_or(Some(time), |day| ty.datum(day))
        }
        _ => numbers::number(ty, bare, dialect),
    }
}
