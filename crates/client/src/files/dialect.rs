//! What a hospital says about its export. Whatever can mean two things, and is not settled here, is refused.

use trefoil_schema::Schema;

use super::{DateFormat, Encoding, Guard, TimeZone};
use crate::token::TokenKey;

/// How an export is spelled. Each field is an option of `trefoil upload`.
#[derive(Clone, Default)]
pub struct Dialect {
    /// Of a text file with no byte order mark. With none, it is UTF-8.
    pub encoding: Option<Encoding>,
    /// The lines before the header.
    pub skipped_lines: u64,
    /// With none, it is the first comma, tab, pipe or semicolon in the header.
    pub delimiter: Option<u8>,
    /// Whether double quotes enclose fields, or are characters like any other.
    pub has_quoting: Option<bool>,
    /// Where a backslash begins an escape, such as `\t`.
    pub escapes: Option<Escapes>,
    /// Whether each row begins with a field that the header lacks.
    pub has_row_names: bool,
    /// Whether any line break outside quotes ends a row, however the header ends.
    pub has_mixed_line_ends: bool,
    /// Whether a line of delimiters alone is a row of NULLs.
    pub keeps_empty_rows: Option<bool>,
    /// Whether white space around a text is a part of it.
    pub keeps_spaces: Option<bool>,
    /// The guards that are removed from all values that have them.
    pub guards: Vec<Guard>,
    /// Whether what looks like any other guard is a part of its text.
    pub keeps_guards: bool,
    /// What stands for NULL, as an empty field with no quotes always does.
    pub nulls: Vec<String>,
    /// What looks like a mark for NULL, and is a text.
    pub not_nulls: Vec<String>,
    /// Whether a mark for NULL is one even within quotes.
    pub quotes_marks: Option<bool>,
    /// A point or a comma. The other may then separate thousands.
    pub decimal_mark: Option<char>,
    /// Whether a number with an exponent is known not to have been rounded.
    pub has_exact_exponents: bool,
    /// How dates and times are spelled, beside the forms that have only one reading.
    pub date_formats: Vec<DateFormat>,
    /// A time that has a zone is stored as the clocks of this one showed it.
    pub time_zone: Option<TimeZone>,
    /// Whether columns that the table lacks are skipped.
    pub ignores_extra_columns: bool,
    /// Whether a column that may be NULL, and has no `DEFAULT`, may be left out.
    pub allows_missing_columns: bool,
    /// How many rows some tables of a refresh have, which may then be far fewer than before.
    pub stated_rows: Vec<(String, u64)>,
    /// Whether a database's policies may hide rows from the queries.
    pub allows_row_security: bool,
    /// With a key, each patient column holds an identifier, and its token is what is uploaded.
    pub token_key: Option<TokenKey>,
    /// The key under which the hospital has made the tokens in its files. It is checked, and hashes nothing.
    pub key_of_tokens: Option<TokenKey>,
    /// Whether the values of patient and key columns are meant even if a program seems to have changed them.
    pub has_exact_identifiers: bool,
    /// Whether the columns that `REFERENCES` tie to a patient column hold identifiers too.
    pub hashes_references: Option<bool>,
    /// Whether the key, or its absence, may differ from that of the hospital's earlier batches. It may
    /// never differ from the network's.
    pub allows_other_token_key: bool,
}

impl Dialect {
    /// The key of the tokens that are uploaded, whoever makes them.
    pub(crate) fn key(&self) -> Option<&TokenKey> {
        self.token_key.as_ref().or(self.key_of_tokens.as_ref())
    }

    /// Fails unless the export's tokens are under the key whose check value the operators have signed, or neither exists.
    pub(crate) fn check_key(&self, schema: &Schema) -> Result<(), String> {
        let own = self.key().map(TokenKey::check_value).transpose().map_err(|weak| weak.to_string())?;
        Err(match (own, schema.token_check) {
            (own, signed) if own == signed => return Ok(()),
            (None, _) => {
                "this network's hospitals share a token key; give it with --token-key if the patient column has \
                 identifiers, or with --tokens-made-with if it has that key's tokens already"
            }
            (Some(_), Some(_)) => {
                "this token key is not the network's, so its patients would match nobody's at other hospitals; \
                 get the key from a hospital that uploads already"
            }
            (Some(_), None) => {
                "the network has no check value for a token key, so other hospitals may have another key. Give the \
                 operators what `trefoil token --key FILE --check-value` prints. They sign it with \
                 `trefoil network draft --token-check`, or in a practice network with `trefoil dev alter --token-check`"
            }
        }
        .to_owned())
    }
}

/// Where a backslash begins an escape.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Escapes {
    /// As in plain CSV.
    Nowhere,
    /// As in Spark's CSV.
    InQuotes,
    /// As in PostgreSQL's text format, and in MySQL's.
    Anywhere,
}

/// Whether `text` is one of these `marks`. White space around either does not count, but a blank mark is not the empty one.
pub(super) fn is_among(marks: &[String], text: &str) -> bool {
    marks.iter().any(|mark| mark.trim() == text.trim() && (mark.is_empty() || !text.is_empty()))
}

/// Whether it is how SQL Server, Spark, R, Hive or SAS write NULL. As a number or a date it can mean nothing else.
pub(super) fn is_null_mark(text: &str) -> bool {
    matches!(text, "NULL" | "null" | "NA" | "\\N" | ".")
}

/// Whether some common program writes this for a missing value.
pub(crate) fn may_mark_null(text: &str) -> bool {
    is_null_mark(text)
        || matches!(text, "(null)" | "[NULL]" | "<null>" | "N/A" | "n/a" | "#N/A" | "#NULL!")
        || matches!(text, "None" | "NaN" | "nan" | "NaT" | "<NA>")
}

/// Whether the hospital has said if an empty text stands for NULL.
pub(super) fn settles_empty_texts(dialect: &Dialect) -> bool {
    [&dialect.nulls, &dialect.not_nulls].iter().any(|marks| marks.contains(&String::new()))
}
