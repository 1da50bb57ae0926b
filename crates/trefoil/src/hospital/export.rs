//! The options that say where a hospital's rows are, and how they are spelled.

use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use trefoil_client::files::{
    Action, Database, DateFormat, Dialect, Encoding, Escapes, Export, Guard, Sources, TimeZone,
};

use super::token::read_key;
use crate::failure::{Blame, Failure};

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Reading the rows")]
pub struct ExportOptions {
    /// Read from this database, and take each FILE for the text of a query. PGPASSWORD, PGSSLMODE and the like apply
    #[arg(long, value_name = "URL")]
    #[arg(conflicts_with_all = ["encoding", "skip_lines", "delimiter", "no_quoting", "quoting", "mixed_line_ends"])]
    #[arg(conflicts_with_all = ["empty_rows", "decimal_mark", "backslashes", "row_names", "quoted_marks"])]
    postgresql: Option<String>,
    /// Give up on a query that sends nothing for so long
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = clap::value_parser!(u32).range(1..))]
    database_timeout: u32,
    /// Take only the rows that the database's policies show to your role
    #[arg(long, requires = "postgresql")]
    enable_row_security: bool,
    /// The encoding of text files that have no byte order mark, such as windows-1252 or cp850 [default: UTF-8]
    #[arg(long, value_name = "NAME")]
    encoding: Option<Encoding>,
    /// So many lines come before the header
    #[arg(long, value_name = "N", default_value_t = 0)]
    skip_lines: u32,
    /// What separates fields: one character, or `tab` [default: the first comma, tab, pipe or semicolon in the header]
    #[arg(long, value_name = "CHARACTER", value_parser = delimiter)]
    delimiter: Option<u8>,
    /// Take a double quote for a character like any other
    #[arg(long)]
    no_quoting: bool,
    /// Take lines between two quotes for one field, even if each looks like a row
    #[arg(long, conflicts_with = "no_quoting")]
    quoting: bool,
    /// Whether a backslash begins an escape, as in PostgreSQL's text format, or within quotes in Spark's CSV
    #[arg(long, value_name = "HOW", value_parser = escapes())]
    backslashes: Option<Escapes>,
    /// Skip the first field of each row, which the header lacks, as with R's write.table
    #[arg(long)]
    row_names: bool,
    /// Take any line break outside quotes for the end of a row
    #[arg(long)]
    mixed_line_ends: bool,
    /// Whether a line of delimiters alone is a row of NULLs
    #[arg(long, value_name = "HOW", value_parser = either("keep", "skip"))]
    empty_rows: Option<bool>,
    /// Whether white space around a text is a part of it
    #[arg(long, value_name = "HOW", value_parser = either("keep", "trim"))]
    spaces: Option<bool>,
    /// Remove this from each value that has it for a spreadsheet's sake: ="0389", '0389, or characters that show nothing
    /// at either end. With `keep`, the others are a part of their texts. May be repeated
    #[arg(long = "text-guard", value_name = "FORM", value_parser = guard())]
    guards: Vec<Option<Guard>>,
    /// What stands for NULL, such as NA or \N. May be repeated
    #[arg(long = "null", value_name = "TEXT", allow_hyphen_values = true)]
    nulls: Vec<String>,
    /// What looks like a mark for NULL, such as NA, and is a real text. May be repeated
    #[arg(long = "not-null", value_name = "TEXT")]
    not_nulls: Vec<String>,
    /// Whether a mark within quotes, such as "NA", still stands for NULL, or is a text
    #[arg(long, value_name = "WHAT", value_parser = either("null", "text"))]
    quoted_marks: Option<bool>,
    /// What comes before the decimals. The other may then separate thousands
    #[arg(long, value_name = "MARK", value_parser = either("point", "comma").map(|is_point| if is_point { '.' } else { ',' }))]
    decimal_mark: Option<char>,
    /// Take a number such as 1.25E+11 or 9007199254740992.0 for exact, and not for one that a float has rounded
    #[arg(long)]
    exact_exponents: bool,
    /// How dates or times are spelled, such as %m/%d/%Y. May be repeated
    #[arg(long = "date-format", value_name = "PATTERN")]
    date_formats: Vec<DateFormat>,
    /// Store times that have a zone as the clocks of this one showed them, such as America/New_York or UTC
    #[arg(long, value_name = "ZONE")]
    time_zone: Option<TimeZone>,
    /// Skip the columns that the table lacks
    #[arg(long)]
    ignore_extra_columns: bool,
    /// Take the columns that a file lacks for NULL, where the table allows that
    #[arg(long)]
    allow_missing_columns: bool,
    /// The patient column holds identifiers: upload their tokens under this key, as `trefoil token` makes them
    #[arg(long, value_name = "FILE")]
    token_key: Option<PathBuf>,
    /// The patient column holds tokens already, which were made with this key. It is only checked against the network's
    #[arg(long, value_name = "FILE", conflicts_with = "token_key")]
    tokens_made_with: Option<PathBuf>,
    /// Take patients and keys as they are spelled, even if they look changed: 1234.00 is then another patient than 1234
    #[arg(long)]
    exact_identifiers: bool,
    /// What the columns hold that REFERENCES ties to a patient column
    #[arg(long, value_name = "WHAT", requires = "token_key", value_parser = either("identifiers", "tokens"))]
    patient_references: Option<bool>,
    /// Go on though your earlier batches had another --token-key, or none, or had one and this has none. The network's key is still needed
    #[arg(long)]
    allow_other_token_key: bool,
}

impl ExportOptions {
    /// Each of the `sources` has a path or a query.
    pub fn export(self, sources: Vec<(Action, String)>) -> Result<Export, Failure> {
        let is_same = |a: &str, b: &str| a.trim() == b.trim() && a.is_empty() == b.is_empty();
        if let Some(mark) =
            self.nulls.iter().find(|mark| self.not_nulls.iter().any(|other| is_same(mark, other)))
        {
            return Err(Failure::bad_input(format!("'{mark}' is given for both --null and --not-null")));
        }
        let dialect = Dialect {
            encoding: self.encoding,
            skipped_lines: self.skip_lines.into(),
            delimiter: self.delimiter,
            has_quoting: (self.quoting || self.no_quoting).then_some(self.quoting),
            allows_row_security: self.enable_row_security,
            escapes: self.backslashes,
            stated_rows: Vec::new(),
            has_row_names: self.row_names,
            quotes_marks: self.quoted_marks,
            has_mixed_line_ends: self.mixed_line_ends,
            keeps_empty_rows: self.empty_rows,
            keeps_spaces: self.spaces,
            keeps_guards: self.guards.contains(&None),
            guards: self.guards.into_iter().flatten().collect(),
            nulls: self.nulls,
            not_nulls: self.not_nulls,
            decimal_mark: self.decimal_mark,
            has_exact_exponents: self.exact_exponents,
            date_formats: self.date_formats,
            time_zone: self.time_zone,
            ignores_extra_columns: self.ignore_extra_columns,
            allows_missing_columns: self.allow_missing_columns,
            token_key: self.token_key.as_deref().map(read_key).transpose()?,
            key_of_tokens: self.tokens_made_with.as_deref().map(read_key).transpose()?,
            has_exact_identifiers: self.exact_identifiers,
            hashes_references: self.patient_references,
            allows_other_token_key: self.allow_other_token_key,
        };
        let sources = match self.postgresql {
            // Parsed here, since a message from the parser of options would repeat the password.
            Some(url) => {
                let silence = Duration::from_secs(self.database_timeout.into());
                let database = Database::new(&url, |name| std::env::var(name).ok(), silence);
                Sources::Queries(Box::new(database.or_bad_input("--postgresql")?), sources)
            }
            None => Sources::Files(sources.into_iter().map(|(action, path)| (action, path.into())).collect()),
        };
        Ok(Export { sources, dialect, replaces: None })
    }
}

/// Takes one of two words, and says whether it is the first.
fn either(first: &'static str, second: &'static str) -> impl TypedValueParser<Value = bool> {
    PossibleValuesParser::new([first, second]).map(move |word| word == first)
}

fn escapes() -> impl TypedValueParser<Value = Escapes> {
    PossibleValuesParser::new(["escape", "escape-in-quotes", "keep"]).map(|word| match word.as_str() {
        "escape" => Escapes::Anywhere,
        "escape-in-quotes" => Escapes::InQuotes,
        _ => Escapes::Nowhere,
    })
}

fn guard() -> impl TypedValueParser<Value = Option<Guard>> {
    PossibleValuesParser::new(["formula", "apostrophe", "invisible", "keep"]).map(|word| {
        match word.as_str() {
            "formula" => Some(Guard::Formula),
            "apostrophe" => Some(Guard::Apostrophe),
            "invisible" => Some(Guard::Invisible),
            _ => None,
        }
    })
}

fn delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => Err("expected one ASCII character, or `tab`"),
    }
}
