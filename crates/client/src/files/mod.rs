//! Reads a hospital's export into a batch: delimited text, Parquet, or the results of queries to its PostgreSQL.
//!
//! Unless the [`Dialect`] says otherwise, a source must have exactly the columns of its table, in any order. Only
//! `hospital_id`, and those that a later version of the schema has added, may be left out. It may also have those that
//! the schema drops, which are not read. Nothing is rounded, trimmed or skipped: one bad row refuses the whole batch.

mod csv;
mod dialect;
mod parquet;
mod postgresql;
mod problems;
mod sink;
#[cfg(test)]
mod tests;

use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

pub use dialect::{DateFormat, Dialect};
use flate2::bufread::MultiGzDecoder;
pub use postgresql::Database;
pub use problems::{Problem, RowPlace, Summary};
use sink::{Reading, Sink};
use trefoil_ingest::{BatchBuilder, PackedRows};
use trefoil_schema::Schema;
use trefoil_store::Lists;

pub(crate) const STRIDE_ROWS: u64 = 4096;
const BUFFER_BYTES: usize = 1 << 16;
const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];

/// The rows of one batch, as the hospital has them.
#[derive(Clone, Default)]
pub struct Export {
    pub sources: Vec<Source>,
    pub dialect: Dialect,
    /// If there is one, each source is a query to it. Otherwise each is a file.
    pub database: Option<Database>,
}

/// Some rows for one table.
#[derive(Clone, Debug)]
pub struct Source {
    pub table: String,
    /// The path of a file, or the text of a query.
    pub location: PathBuf,
    pub action: Action,
}

/// What is done with the rows of a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// They are added.
    Insert,
    /// They are added, and the hospital's earlier rows with the same primary keys are deleted.
    Update,
    /// They are primary keys, and the hospital's earlier rows that have them are deleted.
    Delete,
    /// They are patients, and all the hospital's rows about them are erased. The source names no table.
    WithdrawPatients,
}

impl Export {
    /// These files, each with the name of its table, as PostgreSQL and DuckDB write them.
    pub fn of_files(files: &[(String, PathBuf)]) -> Export {
        let source = |(table, file): &(String, PathBuf)| Source {
            table: table.clone(),
            location: file.clone(),
            action: Action::Insert,
        };
        Export { sources: files.iter().map(source).collect(), ..Export::default() }
    }

    /// The lists that its batch has.
    pub(crate) fn lists(&self) -> Option<Lists> {
        self.sources.iter().find_map(|source| match source.action {
            Action::Insert => None,
            Action::Update | Action::Delete => Some(Lists::Deletions),
            Action::WithdrawPatients => Some(Lists::Patients),
        })
    }

    /// The tables of its batch, given the network's.
    pub(crate) fn tables(&self, schema: &Schema) -> Schema {
        if self.lists().is_some() { schema.with_lists() } else { schema.clone() }
    }

    /// Reports every problem that would make an upload refuse, and returns the number of good rows.
    pub fn check(&self, schema: &Schema, hospital: u32, mut report: impl FnMut(Problem)) -> u64 {
        let schema = &self.tables(schema);
        let mut forget = |builder: &mut BatchBuilder| {
            builder.held().iter_mut().for_each(PackedRows::clear);
            Ok(())
        };
        self.read(schema, hospital, &mut BatchBuilder::new(schema, hospital), &mut forget, &mut report)
    }

    /// Adds the rows to `builder`, which is of no use if a problem is reported. Returns the number of good rows.
    pub(crate) fn read<'schema>(
        &self,
        schema: &Schema,
        hospital: u32,
        builder: &mut BatchBuilder<'schema>,
        relief: Relief<'_, 'schema>,
        report: &mut dyn FnMut(Problem),
    ) -> u64 {
        let mut reading = Reading::new(schema, hospital, &self.dialect, builder, relief, report);
        let mut transaction = match self.database.as_ref().map(Database::begin).transpose() {
            Ok(transaction) => transaction,
            Err(why) => {
                reading.fail(Problem::of_source("PostgreSQL", why));
                return 0;
            }
        };
        for source in &self.sources {
            let read = match &mut transaction {
                Some(transaction) => {
                    Sink::open(&mut reading, source, format!("the query for {}", source.table))
                        .and_then(|mut sink| transaction.read(&source.location.to_string_lossy(), &mut sink))
                }
                None => Sink::open(&mut reading, source, source.location.display().to_string())
                    .and_then(|mut sink| read_file(&source.location, &mut sink)),
            };
            if let Err(problem) = read {
                reading.fail(problem);
            }
        }
        reading.good_rows
    }
}

/// Is given the builder after every [`STRIDE_ROWS`] good rows, to empty it in time.
pub(crate) type Relief<'a, 'schema> = &'a mut dyn FnMut(&mut BatchBuilder<'schema>) -> io::Result<()>;

/// Goes by the file's first bytes, and not by its name.
fn read_file(file: &Path, sink: &mut Sink<'_, '_, '_>) -> Result<(), Problem> {
    let mut input =
        BufReader::with_capacity(BUFFER_BYTES, File::open(file).map_err(|error| sink.unreadable(error))?);
    let (start, dialect) = (input.fill_buf().map_err(|error| sink.unreadable(error))?, sink.dialect());
    if start.starts_with(parquet::MAGIC) {
        parquet::read(input.into_inner(), sink)
    } else if start.starts_with(GZIP_MAGIC) {
        csv::read(BufReader::with_capacity(BUFFER_BYTES, MultiGzDecoder::new(input)), dialect, sink)
    } else {
        csv::read(input, dialect, sink)
    }
}

/// The start of a text, safe to print.
struct Quoted<'a>(&'a str);

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_CHARS: usize = 40;
        let start: String = self.0.chars().take(MAX_CHARS).collect();
        write!(f, "'{}{}'", start.escape_debug(), if start.len() < self.0.len() { "..." } else { "" })
    }
}
