//! The *guards* that exporters put around a text, lest a spreadsheet take it for a number, a date or a formula.
//!
//! A code that is stored with its guard matches nothing. But a true text may look the same, so no guard is removed unasked.

use super::problem::quoted;
use super::{Dialect, RowPlace};

/// The spaces and joiners of no width, the marks of direction, and the byte order mark.
fn has_no_width(character: char) -> bool {
    matches!(character, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}' | '\u{feff}')
}

/// One way to have a spreadsheet take a value as text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// `="0389"` or `=T("0389")`.
    Formula,
    /// `'0389`.
    Apostrophe,
    /// A tab before `0389`, or characters of no width on either side of it.
    Invisible,
}

impl Guard {
    /// The guard that `text` may have, and what is within it.
    fn around(text: &str) -> Option<(Guard, &str)> {
        if let Some(formula) = text.strip_prefix('=') {
            let argument = formula.strip_prefix("T(").and_then(|it| it.strip_suffix(')')).unwrap_or(formula);
            let within = argument.strip_prefix('"')?.strip_suffix('"')?;
            return within.split("\"\"").all(|part| !part.contains('"')).then_some((Guard::Formula, within));
        }
        let apostrophe = text.strip_prefix('\'').map(|within| (Guard::Apostrophe, within));
        let visible = text.strip_prefix('\t').unwrap_or(text).trim_matches(has_no_width);
        apostrophe.or((visible.len() < text.len()).then_some((Guard::Invisible, visible)))
    }

    fn word(self) -> &'static str {
        match self {
            Guard::Formula => "formula",
            Guard::Apostrophe => "apostrophe",
            Guard::Invisible => "invisible",
        }
    }
}

pub(super) fn is_formula(field: &[u8]) -> bool {
    matches!(str::from_utf8(field).ok().and_then(Guard::around), Some((Guard::Formula, _)))
}

/// Spaces that the hospital has asked to drop hide no guard.
fn unpadded<'t>(text: &'t str, dialect: &Dialect) -> &'t str {
    if dialect.keeps_spaces == Some(false) { text.trim_matches(' ') } else { text }
}

/// What is within the guard of `text`, if the hospital has named that guard.
pub(super) fn removed(text: &str, dialect: &Dialect) -> Option<String> {
    match Guard::around(unpadded(text, dialect)).filter(|(guard, _)| dialect.guards.contains(guard))? {
        (Guard::Formula, within) => Some(within.replace("\"\"", "\"")),
        (_, within) => Some(within.to_owned()),
    }
}

/// Why `text` cannot be taken as it is, if it seems to have a guard. Unless it `may_be_prose`, any guard counts.
pub(super) fn doubt(text: &str, may_be_prose: bool, dialect: &Dialect) -> Option<String> {
    let (guard, within) = Guard::around(unpadded(text, dialect)).filter(|_| !dialect.keeps_guards)?;
    let is_settled_as_space = text.starts_with('\t') && dialect.keeps_spaces.is_some();
    if is_settled_as_space || may_be_prose && guard != Guard::Formula && !needs_guard(within) {
        return None;
    }
    let (remove, keep) = match text.starts_with('\t') {
        true => ("--spaces trim".to_owned(), "--spaces keep"),
        false => (format!("--text-guard {}", guard.word()), "--text-guard keep"),
    };
    Some(format!(
        "{} looks guarded for a spreadsheet, and would not equal {}; give {remove} to remove that, or {keep} if it \
         belongs to the text",
        quoted(text),
        quoted(within),
    ))
}

/// Whether a text is a code, a number or the start of a formula, and not the rest of `'t Hart`, `'90s` or `'A'`.
fn needs_guard(text: &str) -> bool {
    let is_word = text.ends_with(char::is_lowercase) && text.matches(char::is_numeric).count() <= 2;
    let is_number = || !text.contains(char::is_alphabetic);
    let is_code = text.contains(char::is_alphanumeric) && !is_word && (!text.contains(' ') || is_number());
    (is_code || text.starts_with(['=', '+', '-', '@'])) && !text.ends_with('\'')
}

/// Tells a column in which every text has a guard from prose that happens to begin with an apostrophe.
#[derive(Default)]
pub(super) struct Apostrophes {
    first: Option<(RowPlace, String)>,
    has_second: bool,
    has_other: bool,
}

impl Apostrophes {
    pub(super) fn note(&mut self, row: RowPlace, text: &str) {
        if text.starts_with('\'') && !text.ends_with('\'') {
            self.has_second = self.first.is_some();
            self.first.get_or_insert_with(|| (row, text.to_owned()));
        } else {
            self.has_other |= !text.is_empty();
        }
    }

    /// The first of several texts that all begin so.
    pub(super) fn suspect(&self) -> Option<&(RowPlace, String)> {
        self.first.as_ref().filter(|_| self.has_second && !self.has_other)
    }
}
