//! Reads a hospital's export, from CSV and Parquet files or from PostgreSQL, into a batch.
//!
//! What has one reading is taken. What has two is refused, with the option of the [`Dialect`] that settles it.
//! Nothing is rounded, and one bad row refuses the whole batch.

#[cfg(test)]
mod against_copy;
mod column;
mod csv;
mod dialect;
#[cfg(test)]
mod dialect_tests;
mod encoding;
mod folder;
mod guards;
mod identifiers;
mod keys;
mod numbers;
mod padding;
mod parquet;
mod portion;
mod postgresql;
mod problem;
mod sink;
#[cfg(test)]
mod tests;
mod times;

use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use csv::vocabulary::build_vocabulary;
pub(crate) use dialect::may_mark_null;
pub use dialect::{Dialect, Escapes};
pub use encoding::Encoding;
use flate2::read::MultiGzDecoder;
pub use guards::Guard;
pub use identifiers::Doubt;
pub(crate) use keys::Keys;
pub(crate) use portion::Portion;
pub use postgresql::Database;
pub use problem::{Problem, RowPlace};
use sink::{Reading, Sink};
pub use times::{DateFormat, TimeZone};
use trefoil_ingest::BatchBuilder;
use trefoil_schema::{Column, Schema, Table, WITHDRAWN_PATIENTS};
use trefoil_store::BatchKind;

use crate::upload::Workspace;
use crate::upload::sorting::Runs;

const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
/// How the files begin that are often taken for an export, and what to do with them.
const OTHER_FORMATS: [(&[u8], &str); 5] = [
    (b"PK\x03\x04", "it is a ZIP archive, or a workbook such as .xlsx; unpack it, or save the sheet as CSV"),
    (b"\xd0\xcf\x11\xe0", "it is an Excel workbook or the like; save the sheet as CSV"),
    (b"\x28\xb5\x2f\xfd", "it is compressed with Zstandard; unpack it, or use gzip"),
    (b"\xfd7zX", "it is compressed with xz; unpack it, or use gzip"),
    (b"7z\xbc\xaf", "it is a 7-Zip archive; unpack it"),
];

/// The rows of one batch.
#[derive(Clone)]
pub struct Export {
    /// Where they are.
    pub sources: Sources,
    /// How they are spelled.
    pub dialect: Dialect,
    /// The name of the batch whose place they take.
    pub replaces: Option<String>,
}

/// What is done with the rows of one source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// They are added to the table with this name.
    Insert(String),
    /// They take the place of the hospital's earlier rows with the same keys, if there are any.
    Update(String),
    /// They are keys, and the hospital's earlier rows with those keys are taken out.
    Delete(String),
    /// They are patients who have withdrawn. Their batch has nothing else.
    Withdraw,
}

impl Action {
    /// The name of the table, as it was given.
    pub(crate) fn table(&self) -> &str {
        match self {
            Self::Insert(table) | Self::Update(table) | Self::Delete(table) => table,
            Self::Withdraw => WITHDRAWN_PATIENTS,
        }
    }
}

impl Export {
    pub(crate) fn actions(&self) -> Vec<&Action> {
        match &self.sources {
            Sources::Files(files) => files.iter().map(|(action, _)| action).collect(),
            Sources::Queries(_, queries) => queries.iter().map(|(action, _)| action).collect(),
        }
    }

    /// The tables of its batch in a network with this `schema`.
    pub(crate) fn batch_schema(&self, schema: &Arc<Schema>) -> Arc<Schema> {
        let has_lists = self.actions().iter().any(|action| !matches!(action, Action::Insert(_)));
        match self.kind() {
            BatchKind::Patients => schema.with_lists().into(),
            _ if has_lists => schema.with_deletions().into(),
            _ => schema.clone(),
        }
    }

    /// What the shares of its batch hold.
    pub fn kind(&self) -> BatchKind {
        if self.actions().contains(&&Action::Withdraw) { BatchKind::Patients } else { BatchKind::Rows }
    }

    /// What its sources do to this table.
    pub(crate) fn actions_on(&self, table: &Table) -> impl Iterator<Item = &Action> {
        self.actions().into_iter().filter(|action| action.table().eq_ignore_ascii_case(&table.name))
    }
}

/// Each source comes with what is done with it.
#[derive(Clone)]
pub enum Sources {
    /// Files, or folders of parts.
    Files(Vec<(Action, PathBuf)>),
    /// Queries, which all see the database at one moment.
    Queries(Box<Database>, Vec<(Action, String)>),
}

/// These files, with no options.
impl<Files: AsRef<[(String, PathBuf)]> + ?Sized> From<&Files> for Export {
    fn from(files: &Files) -> Self {
        let files = files.as_ref().iter().map(|(table, path)| (Action::Insert(table.clone()), path.clone()));
        Export { sources: Sources::Files(files.collect()), dialect: Dialect::default(), replaces: None }
    }
}

/// Is given the builder after every [`STRIDE_ROWS`] rows, to empty it in time.
pub(crate) type Relief<'a, 'schema> = &'a mut dyn FnMut(&mut BatchBuilder<'schema>) -> io::Result<()>;

pub(crate) const STRIDE_ROWS: u64 = 4096;

/// Hears of a problem, and returns an error to stop the reading.
type OnProblem<'a> = &'a mut dyn FnMut(Problem) -> Result<(), Problem>;

/// Adds the rows of `export` to `builder`, and their keys to `keys`. Stops at the first problem.
pub(crate) fn read_export<'schema>(
    schema: &Schema,
    export: &Export,
    builder: &mut BatchBuilder<'schema>,
    keys: &mut Keys,
    relief: Relief<'_, 'schema>,
) -> Result<Vec<Portion>, Problem> {
    let stop = &mut Err;
    let mut reading = Reading::new(schema, &export.dialect, builder, keys, relief, stop);
    read_sources(&export.sources, &mut reading).map(|()| Portion::all(reading.portions))
}

/// What [`check_export`] finds, besides problems.
pub struct Checked {
    /// The rows that are good by themselves.
    pub good_rows: u64,
    /// A sentence for each table that a bound would pad.
    pub extra_padding: Vec<String>,
}

/// Reports every problem that would make an upload refuse.
pub fn check_export(
    schema: &Schema,
    hospital: u32,
    export: &Export,
    workspace: &Workspace,
    mut report: impl FnMut(Problem),
) -> Checked {
    let schema = &*export.batch_schema(&Arc::new(schema.clone()));
    let mut carry_on = |problem| {
        report(problem);
        Ok(())
    };
    let mut runs = Runs::new(workspace.spool(), schema.table_groups.len());
    let mut relief = |builder: &mut BatchBuilder| workspace.relieve(builder, &mut runs);
    let (mut builder, mut keys) = (BatchBuilder::new(schema, hospital), Keys::new(workspace.spool()));
    let mut reading =
        Reading::new(schema, &export.dialect, &mut builder, &mut keys, &mut relief, &mut carry_on);
    let (read, good_rows) = (read_sources(&export.sources, &mut reading), reading.good_rows);
    let adds_patients = |portion: &Portion| {
        let columns = schema.table(&portion.destination).map_or(&[][..], |table| &table.columns);
        matches!(portion.action, Action::Insert(_) | Action::Update(_))
            && columns.iter().any(Column::names_patients)
    };
    let needs_key = Portion::all(reading.portions).iter().any(adds_patients);
    read.and_then(|()| keys.check(&mut carry_on).map(drop)).unwrap_or_else(&mut report);
    if needs_key && let Err(why) = export.dialect.check_key(schema) {
        report(Problem::of_source("the export", why));
    }
    let extra = runs.extra_padding(schema, &mut builder).unwrap_or_else(|error| {
        report(Problem::of_source("the export", error.to_string()));
        Vec::new()
    });
    // No size depends on the year.
    if let Err(why) = builder.bounded_sizes_in(1, &extra) {
        report(Problem::of_source("the export", why.to_string()));
    }
    Checked { good_rows, extra_padding: extra.iter().map(|extra| extra.describe(schema)).collect() }
}

fn read_sources(sources: &Sources, reading: &mut Reading<'_, '_>) -> Result<(), Problem> {
    match sources {
        Sources::Files(files) => files.iter().try_for_each(|(action, path)| match folder::parts_of(path) {
            Ok(parts) => parts
                .iter()
                .try_for_each(|part| reading.take(action, part.display(), |sink| read_file(part, sink))),
            Err(error) => reading.report(Problem::unreadable(path.display(), error)),
        }),
        Sources::Queries(database, queries) => postgresql::read(database, queries, reading),
    }
}

/// Fails if the file is written to meanwhile. Its rows so far may pass for a whole table.
fn read_file(path: &Path, sink: &mut Sink<'_, '_, '_>) -> Result<(), Problem> {
    let file = File::open(path).map_err(|error| sink.unreadable(error))?;
    let watched = file.try_clone().map_err(|error| sink.unreadable(error))?;
    let state = || watched.metadata().ok().filter(Metadata::is_file).map(|it| (it.len(), it.modified().ok()));
    let (before, read) = (state(), read_any_format(file, sink));
    if state() != before {
        return Err(
            sink.problem("it was written to while it was read; wait until the export has ended".into())
        );
    }
    read
}

fn read_any_format(file: File, sink: &mut Sink<'_, '_, '_>) -> Result<(), Problem> {
    let mut start = Vec::new();
    (&file)
        .take(parquet::MAGIC.len() as u64)
        .read_to_end(&mut start)
        .map_err(|error| sink.unreadable(error))?;
    if start == parquet::MAGIC {
        parquet::read(file, sink)
    } else if let Some((_, what)) = OTHER_FORMATS.iter().find(|(magic, _)| start == *magic) {
        Err(sink.unreadable(what))
    } else if start.starts_with(GZIP_MAGIC) {
        csv::read(&mut MultiGzDecoder::new(start.chain(file)), sink.dialect(), sink)
    } else {
        csv::read(&mut start.chain(file), sink.dialect(), sink)
    }
}
