//! The one check of patient and key columns, whatever their type or source, and whether or not they are hashed.
//!
//! Their values are only ever matched with others. One that a program has changed matches nothing, so a patient would
//! count twice, or stay after opting out.

mod fields;
mod rounding;

use std::sync::LazyLock;

use fields::Fields;
use regex::Regex;
pub(super) use rounding::Rounding;
use unicode_normalization::{is_nfc, is_nfkc};

use super::RowPlace;
use super::problem::quoted;

/// Control and format characters, any space, dash or quote but the plain one, and what a decoder leaves for bad bytes.
static UNSEEN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"(?x) [\p{Cc} \p{Cf} \p{Default_Ignorable_Code_Point} \x{FFFD}]
        | [\s \p{Dash} \p{Quotation_Mark} \x{2B9}-\x{2BD} \x{2032} -- \x20 \x2d " ']"#;
    Regex::new(pattern).expect("the pattern is sound")
});
static FORMATTED_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x-u) ^[-+]? (
          \d+ [.,] 0*                                  # decimals
        | [1-9]\d{0,2} (,\d{3})+ (\.0*)?               # thousands
        | [1-9]\d{0,2} (\.\d{3})+ (,0*)?
        | [1-9]\d{0,2} (['\x20]\d{3})+ ([.,]0*)?
        | [1-9]\d? (,\d\d)+ ,\d{3} (\.0*)?             # lakhs
        | (\d+ [.,] \d* | [.,] \d+) [eE] [-+]? \d+ | \d+ [eE] \+ \d+  # an exponent
    )$";
    Regex::new(pattern).expect("the pattern is sound")
});

/// Why an identifier may be another spelling of some other.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    /// Such as a no-break space.
    #[error("has the character U+{:04X}, which is invisible or looks like another; remove or replace it", u32::from(*.0))]
    Unseen(char),
    /// Such as `1234.00`, `1,234` or `1.23457E+11`.
    #[error("has been through a float or a format for numbers; export it as text")]
    Number,
    /// Such as a spreadsheet's `="007"` or `'007`.
    #[error("begins with a quote or an equals sign; remove that")]
    Quoted,
    /// Such as `U` and U+0308 for `Ü`, or a digit of full width.
    #[error("has a character that Unicode also spells more plainly; export it as NFKC")]
    Unnormalized,
    /// Such as `#REF!`, which would make one patient of many.
    #[error("looks like a spreadsheet's error; repair the cell")]
    ErrorCell,
    /// Only its column shows that.
    #[error(
        "has been rounded, like the other long numbers of its column; have each program read that column as text, as \
         with colClasses = \"character\" in R"
    )]
    Rounded,
    /// Such as `1;100234`. Only its column shows that.
    #[error(
        "seems to have a row's number or a second field; remove that, or give --delimiter, and --row-names for numbers"
    )]
    SeveralFields,
}

impl Doubt {
    pub(crate) fn with_advice(&self) -> String {
        format!("{self}. Only if it has always been sent so, and is meant so, give --exact-identifiers")
    }

    /// What one identifier shows by itself.
    pub(crate) fn of(identifier: &str) -> Option<Doubt> {
        if identifier.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
            None
        } else if let Some(unseen) = UNSEEN.find(identifier) {
            unseen.as_str().chars().next().map(Doubt::Unseen)
        } else if FORMATTED_NUMBER.is_match(identifier) {
            Some(Doubt::Number)
        } else if identifier.starts_with(['"', '\'', '=']) {
            Some(Doubt::Quoted)
        } else if identifier.starts_with('#') && identifier.ends_with(['!', '?', '#']) {
            Some(Doubt::ErrorCell)
        } else {
            (!is_nfkc(identifier)).then_some(Doubt::Unnormalized)
        }
    }
}

/// What has been seen of one column in one source.
pub(super) struct Identifiers {
    pub(super) rounding: Rounding,
    /// If the column is its file's only one.
    fields: Option<Fields>,
    /// Unless the column names patients.
    codes: Option<DottedCodes>,
}

/// A key may have codes such as `250.00`, which look like a float's integers unless others are like `401.9` or `042`.
#[derive(Default)]
struct DottedCodes {
    first_like_a_float: Option<(RowPlace, String)>,
    has_others: bool,
}

impl Identifiers {
    pub(super) fn new(names_patients: bool) -> Self {
        Self {
            rounding: Rounding::default(),
            fields: None,
            codes: (!names_patients).then(DottedCodes::default),
        }
    }

    /// The column is the only one of a text file.
    pub(super) fn watch_fields(&mut self) {
        self.fields = Some(Fields::default());
    }

    /// Notes a value of a column of integers.
    pub(super) fn note_integer(&mut self, row: RowPlace, value: i128) {
        self.rounding.note(row, value);
    }

    /// Notes a text that is stored or hashed, and fails if it is in doubt by itself.
    pub(super) fn note_text(&mut self, row: RowPlace, text: &str) -> Result<(), String> {
        let bare = text.trim_ascii();
        if let Ok(value) = bare.parse() {
            self.rounding.note(row, value);
        }
        if let Some(fields) = self.fields.as_mut().filter(|_| !bare.is_empty()) {
            fields.note(row, bare);
        }
        let is_dotted = || bare.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
        match (Doubt::of(bare), &mut self.codes) {
            (Some(Doubt::Number), Some(codes)) if is_dotted() => {
                codes.first_like_a_float.get_or_insert_with(|| (row, text.to_owned()));
            }
            // A unit such as µg is no other spelling of a code.
            (Some(Doubt::Unnormalized), Some(_)) if is_nfc(bare) => {}
            (Some(doubt), _) => return Err(describe(text, &doubt)),
            (None, Some(codes)) => {
                codes.has_others = codes.has_others || bare.contains('.') || !bare.is_empty() && is_dotted()
            }
            (None, None) => {}
        }
        Ok(())
    }

    /// What only the whole column shows, with a row that shows it.
    pub(super) fn doubt(&self) -> Option<(RowPlace, String)> {
        let rounded = self.rounding.suspect().map(|(row, value)| (row, value.to_string()));
        let codes = self.codes.as_ref().filter(|codes| !codes.has_others);
        let suspects = [
            (rounded.as_ref(), Doubt::Rounded),
            (self.fields.as_ref().and_then(Fields::suspect), Doubt::SeveralFields),
            (codes.and_then(|codes| codes.first_like_a_float.as_ref()), Doubt::Number),
        ];
        suspects.iter().find_map(|(suspect, doubt)| suspect.map(|(row, text)| (*row, describe(text, doubt))))
    }
}

fn describe(text: &str, doubt: &Doubt) -> String {
    format!("{} {}", quoted(text), doubt.with_advice())
}
