//! Makes a vocabulary file. The same release makes the same bytes of the same rows, so each party can check a
//! proposed hash against its own download.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use rusqlite::types::Value;
use rusqlite::{Connection, params, params_from_iter};
use tempfile::TempPath;
use trefoil_schema::{Column, Datum, Reference, Schema, Table, Type, VocabularyId};

use crate::{FORMAT, file, kind_of, quoted, stored};

/// The file is renamed into place once it is whole, so it needs no journal. The cache bounds the memory of a build.
const SETTINGS: &str = "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -262144;
    CREATE TABLE trefoil_tables (name, row_count);
    CREATE TABLE trefoil_columns (table_name, name, kind, nullable, distinct_values);
    BEGIN";

/// Why a vocabulary cannot be built.
#[derive(Debug, thiserror::Error)]
pub enum BuildError {
    #[error("the schema has no table {0} that is declared with COMMENT ON TABLE {0} IS 'trefoil: public'")]
    NotPublic(String),
    #[error("{place}: {message}")]
    BadRow { place: String, message: String },
    #[error(transparent)]
    Csv(#[from] csv::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Database(#[from] rusqlite::Error),
}

/// A vocabulary file that is being written.
pub struct Builder<'a> {
    schema: &'a Schema,
    database: Connection,
    draft: TempPath,
    out: PathBuf,
    /// The rows so far of each table that has been begun.
    rows: BTreeMap<&'a str, u64>,
}

impl<'a> Builder<'a> {
    /// Begins a file for the public tables of `schema`. Nothing is at `out` until [`Builder::finish`].
    pub fn new(schema: &'a Schema, out: &Path) -> Result<Builder<'a>, BuildError> {
        let folder = std::path::absolute(out)?.parent().map(Path::to_owned).unwrap_or_default();
        let draft = tempfile::NamedTempFile::new_in(folder)?.into_temp_path();
        let database = Connection::open(&draft)?;
        database.execute_batch(&format!("PRAGMA user_version = {FORMAT}; {SETTINGS}"))?;
        Ok(Builder { schema, database, draft, out: out.to_owned(), rows: BTreeMap::new() })
    }

    /// Adds the rows of a file with a header line. It is CSV, or has tabs and no quoting as Athena's files do.
    /// An empty field is NULL, except in a text that cannot be. Returns the number of rows.
    pub fn add_file(&mut self, table: &str, path: &Path) -> Result<u64, BuildError> {
        let declared = &self.public(table)?.table;
        let bad = |line: u64, message: String| BuildError::BadRow {
            place: format!("{}, line {line}", path.display()),
            message,
        };
        let mut input = BufReader::with_capacity(1 << 16, File::open(path)?);
        let has_tabs = input.fill_buf()?.iter().take_while(|&&byte| byte != b'\n').any(|&byte| byte == b'\t');
        let mut reader = csv::ReaderBuilder::new()
            .delimiter(if has_tabs { b'\t' } else { b',' })
            .quoting(!has_tabs)
            .from_reader(input);
        let places = places_in(reader.headers()?, declared).map_err(|message| bad(1, message))?;
        let rows = reader.into_records().map(|record| {
            let record = record?;
            let line = record.position().map_or(0, csv::Position::line);
            let value = |(column, &place): (&Column, &usize)| {
                parse(&record[place], column).ok_or_else(|| {
                    bad(line, format!("'{}' does not fit {} {}", &record[place], column.name, column.ty))
                })
            };
            declared.columns.iter().zip(&places).map(value).collect()
        });
        self.insert(table, rows)
    }

    /// Adds rows that have their values in the order of the table. Returns their number.
    pub fn add_rows(
        &mut self,
        table: &str,
        rows: impl Iterator<Item = Vec<Datum>>,
    ) -> Result<u64, BuildError> {
        let columns = &self.public(table)?.table.columns;
        let values = |(row, number): (Vec<Datum>, u64)| {
            let values = columns.iter().enumerate().map(|(place, column)| checked(row.get(place)?, column));
            values.collect::<Option<_>>().ok_or_else(|| BuildError::BadRow {
                place: format!("{table}, row {number}"),
                message: "it does not fit the table".to_owned(),
            })
        };
        self.insert(table, rows.zip(1..).map(values))
    }

    /// Makes the indexes, and puts the file in its place.
    pub fn finish(self) -> Result<VocabularyId, BuildError> {
        for (&table, &rows) in &self.rows {
            self.describe(self.public(table)?, rows)?;
        }
        self.database.execute_batch("COMMIT")?;
        self.database.close().map_err(|(_, error)| error)?;
        File::open(&self.draft)?.sync_all()?;
        let id = file::id_of(&self.draft)?;
        self.draft.persist(&self.out).map_err(io::Error::from)?;
        Ok(id)
    }

    fn public(&self, table: &str) -> Result<&'a Reference, BuildError> {
        match self.schema.reference(table) {
            Some(reference) if reference.rows.is_none() => Ok(reference),
            _ => Err(BuildError::NotPublic(table.to_owned())),
        }
    }

    fn insert(
        &mut self,
        table: &str,
        rows: impl Iterator<Item = Result<Vec<Value>, BuildError>>,
    ) -> Result<u64, BuildError> {
        let table = &self.public(table)?.table;
        let (name, columns) = (quoted(&table.name), names(table, 0..table.columns.len()));
        self.database.execute(&format!("CREATE TABLE IF NOT EXISTS {name} ({columns})"), [])?;
        let marks = vec!["?"; table.columns.len()].join(", ");
        let mut insert = self.database.prepare(&format!("INSERT INTO {name} VALUES ({marks})"))?;
        let mut count = 0;
        for row in rows {
            insert.execute(params_from_iter(row?))?;
            count += 1;
        }
        *self.rows.entry(&table.name).or_default() += count;
        Ok(count)
    }

    fn describe(&self, Reference { table, indexes, .. }: &Reference, rows: u64) -> rusqlite::Result<()> {
        let name = quoted(&table.name);
        for (number, index) in indexes.iter().enumerate() {
            let own = quoted(&format!("trefoil_index_{number}_{}", table.name));
            let columns = names(table, index.iter().copied());
            self.database.execute(&format!("CREATE INDEX {own} ON {name} ({columns})"), [])?;
        }
        self.database
            .execute("INSERT INTO trefoil_tables VALUES (?, ?)", params![table.name, rows as i64])?;
        for (number, column) in table.columns.iter().enumerate() {
            let mut distinct_values: Option<i64> = None;
            if indexes.iter().any(|index| index.first() == Some(&number)) {
                let count =
                    format!("SELECT COUNT(*) FROM (SELECT DISTINCT {} FROM {name})", quoted(&column.name));
                distinct_values = self.database.query_row(&count, [], |row| row.get(0))?;
            }
            let facts =
                params![table.name, column.name, kind_of(column.ty), column.nullable, distinct_values];
            self.database.execute("INSERT INTO trefoil_columns VALUES (?, ?, ?, ?, ?)", facts)?;
        }
        Ok(())
    }
}

fn names(table: &Table, columns: impl Iterator<Item = usize>) -> String {
    columns.map(|column| quoted(&table.columns[column].name)).collect::<Vec<_>>().join(", ")
}

/// Where each column of the table is in a file. The file may have others.
fn places_in(header: &csv::StringRecord, table: &Table) -> Result<Vec<usize>, String> {
    let place = |column: &Column| {
        let place = header.iter().position(|name| name.trim().eq_ignore_ascii_case(&column.name));
        place.ok_or_else(|| format!("the header lacks the column {}", column.name))
    };
    table.columns.iter().map(place).collect()
}

fn parse(field: &str, column: &Column) -> Option<Value> {
    let datum = match column.ty {
        Type::Text { .. } if !column.nullable => Datum::Text(field.to_owned()),
        _ if field.is_empty() => Datum::Null,
        // Athena writes dates without hyphens.
        Type::Date if field.len() == 8 && field.bytes().all(|byte| byte.is_ascii_digit()) => {
            column.ty.parse(&format!("{}-{}-{}", &field[..4], &field[4..6], &field[6..]))?
        }
        ty => ty.parse(field)?,
    };
    checked(&datum, column)
}

/// A public text takes no planes, so its width is counted in characters, as PostgreSQL counts it.
fn checked(datum: &Datum, column: &Column) -> Option<Value> {
    let fits = match (datum, column.ty) {
        (Datum::Null, _) => column.nullable,
        (Datum::Text(text), Type::Text { bytes }) => text.chars().count() <= bytes && !text.contains('\0'),
        _ => column.domain.has_ordinal(column.ty.ordinal(datum)?),
    };
    if fits { stored(column.ty, datum) } else { None }
}
