//! The options that say where a hospital's rows are, and how they are spelled.

use std::path::{Path, PathBuf};

use trefoil_client::files::{Action, DateFormat, Dialect, Export, Source};
use trefoil_client::token::TokenKey;

use crate::failure::{Blame, Failure};
use crate::files::read_text;

#[derive(clap::Args)]
#[command(next_help_heading = "Reading the rows")]
pub struct ExportOptions {
    /// Read from this database, and take each FILE for the text of a query. The password may be in PGPASSWORD
    #[arg(long, value_name = "URL")]
    postgresql: Option<String>,
    /// What separates fields: one character, or `tab` [default: the first comma, tab, pipe or semicolon in the header]
    #[arg(long, value_name = "CHARACTER", value_parser = delimiter)]
    delimiter: Option<u8>,
    /// Take a double quote for a character like any other
    #[arg(long)]
    no_quoting: bool,
    /// An unquoted field that stands for NULL, such as NA or \N. May be repeated
    #[arg(long = "null", value_name = "TEXT", allow_hyphen_values = true)]
    nulls: Vec<String>,
    /// How dates or timestamps are spelled beside 2027-01-31, such as %m/%d/%Y. May be repeated
    #[arg(long = "date-format", value_name = "PATTERN")]
    date_formats: Vec<DateFormat>,
    /// Skip the columns that the table lacks
    #[arg(long)]
    ignore_extra_columns: bool,
    /// Take the columns that a file lacks for NULL, where the table allows that
    #[arg(long)]
    allow_missing_columns: bool,
    /// The patient column holds identifiers: upload their tokens under this key, as `trefoil token` makes them
    #[arg(long, value_name = "FILE")]
    token_key: Option<PathBuf>,
}

impl ExportOptions {
    pub fn export(self, sources: Vec<Source>) -> Result<Export, Failure> {
        let dialect = Dialect {
            delimiter: self.delimiter,
            has_no_quoting: self.no_quoting,
            nulls: self.nulls,
            date_formats: self.date_formats,
            ignores_extra_columns: self.ignore_extra_columns,
            allows_missing_columns: self.allow_missing_columns,
            token_key: self.token_key.as_deref().map(read_token_key).transpose()?,
        };
        // Parsed here, since a message from the parser of options would repeat the password.
        let database = self.postgresql.map(|url| url.parse()).transpose().or_bad_input("--postgresql")?;
        Ok(Export { sources, dialect, database })
    }
}

pub fn read_token_key(path: &Path) -> Result<TokenKey, Failure> {
    read_text(path)?.parse().or_bad_input(path.display())
}

pub fn table_and_file(text: &str) -> Result<Source, &'static str> {
    let (table, file) =
        text.split_once('=').ok_or("expected TABLE=FILE, such as encounters=encounters.csv")?;
    Ok(Source { table: table.to_owned(), location: file.into(), action: Action::Insert })
}

fn delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => Err("expected one ASCII character, or `tab`"),
    }
}
