//! Makes a vocabulary file. The same release makes the same bytes of the same rows, so each party can check a
//! proposed hash against its own download.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use rusqlite::types::Value;
use rusqlite::{Connection, Statement, params};
use tempfile::TempPath;
use trefoil_schema::{Column, Datum, Schema, Table, Type, VocabularyId};

use crate::{FORMAT, id_of, kind_of, quoted, stored};

/// The file is renamed into place once it is whole, so it needs no journal. The cache bounds the memory of a build.
const SETTINGS: &str = "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -262144;
    CREATE TABLE trefoil_tables (name, row_count);
    CREATE TABLE trefoil_columns (table_name, name, kind, nullable, distinct_values);
    BEGIN";

/// Why a vocabulary cannot be built.
#[derive(Debug, thiserror::Error)]
pub enum BuildError {
    #[error(
        "the schema has no table {0} that is declared with COMMENT ON TABLE {0} IS 'trefoil: vocabulary'"
    )]
    NotPublic(String),
    #[error("{0}")]
    BadRow(String),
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

/// Takes the rows of one table.
pub struct RowWriter<'a> {
    table: &'a Table,
    places: Vec<usize>,
    insert: Statement<'a>,
    count: &'a mut u64,
}

impl RowWriter<'_> {
    /// Adds a row with as many fields as the header has. An empty one is NULL, except in a text that cannot be.
    pub fn push(&mut self, fields: &[&str]) -> Result<(), BuildError> {
        for (number, (column, &place)) in self.table.columns.iter().zip(&self.places).enumerate() {
            let unfit = || format!("{:?} does not fit {} {}", fields[place], column.name, column.ty);
            let value = parse(fields[place], column).ok_or_else(|| BuildError::BadRow(unfit()))?;
            self.insert.raw_bind_parameter(number + 1, value)?;
        }
        self.insert.raw_execute()?;
        *self.count += 1;
        Ok(())
    }
}

impl<'a> Builder<'a> {
    /// Begins a file for the public tables of `schema`. Nothing is at `out` until [`Builder::finish`].
    pub fn new(schema: &'a Schema, out: &Path) -> Result<Builder<'a>, BuildError> {
        let folder = std::path::absolute(out)?.parent().map(Path::to_owned).unwrap_or_default();
        let draft = crate::library::draft_in(&folder)?.into_temp_path();
        let database = Connection::open(&draft)?;
        database.execute_batch(&format!("PRAGMA user_version = {FORMAT}; {SETTINGS}"))?;
        Ok(Builder { schema, database, draft, out: out.to_owned(), rows: BTreeMap::new() })
    }

    /// Begins to add rows to a table. Their fields are in the order of the `header`, which may have further names.
    pub fn rows(&mut self, table: &str, header: &[&str]) -> Result<RowWriter<'_>, BuildError> {
        let table = self.public(table)?;
        let places = places_in(header, table).map_err(BuildError::BadRow)?;
        let (name, columns) = (quoted(&table.name), names(table, 0..table.columns.len()));
        self.database.execute(&format!("CREATE TABLE IF NOT EXISTS {name} ({columns})"), [])?;
        let marks = vec!["?"; table.columns.len()].join(", ");
        let insert = self.database.prepare(&format!("INSERT INTO {name} VALUES ({marks})"))?;
        Ok(RowWriter { table, places, insert, count: self.rows.entry(&table.name).or_default() })
    }

    /// Makes the indexes, and puts the file in its place.
    pub fn finish(self) -> Result<VocabularyId, BuildError> {
        for (&table, &rows) in &self.rows {
            self.describe(self.public(table)?, rows)?;
        }
        self.database.execute_batch("COMMIT")?;
        self.database.close().map_err(|(_, error)| error)?;
        File::open(&self.draft)?.sync_all()?;
        let id = id_of(&self.draft)?;
        self.draft.persist(&self.out).map_err(io::Error::from)?;
        Ok(id)
    }

    fn public(&self, name: &str) -> Result<&'a Table, BuildError> {
        let table = self.schema.vocabulary_tables().find(|table| table.name == name);
        table.ok_or_else(|| BuildError::NotPublic(name.to_owned()))
    }

    fn describe(&self, table: &Table, rows: u64) -> rusqlite::Result<()> {
        let first = table.key_column.map(|key| [key].into_iter().chain(table.order_column).collect());
        let indexes: Vec<&Vec<usize>> = first.iter().chain(&table.further_indexes).collect();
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
fn places_in(header: &[&str], table: &Table) -> Result<Vec<usize>, String> {
    let place = |column: &Column| {
        let is_named = |place: &usize| header[*place].trim().eq_ignore_ascii_case(&column.name);
        match Vec::from_iter((0..header.len()).filter(is_named))[..] {
            [place] => Ok(place),
            [] => Err(format!("the header lacks the column {}", column.name)),
            _ => Err(format!("the header has the column {} twice", column.name)),
        }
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
        Type::Decimal { .. } if let Some((digits, exponent)) = field.split_once(['e', 'E']) => {
            scaled(column.ty.parse(digits)?, exponent.parse().ok()?)?
        }
        ty => ty.parse(field)?,
    };
    checked(&datum, column)
}

/// `number`, times ten to the power of `exponent`.
fn scaled(number: Datum, exponent: i8) -> Option<Datum> {
    let (units, scale) = match number {
        Datum::Integer(whole) => (whole.into(), 0),
        Datum::Decimal { units, scale } => (units, scale),
        _ => return None,
    };
    let scale = i32::from(scale) - i32::from(exponent);
    let units = units.checked_mul(10_i128.checked_pow(scale.min(0).unsigned_abs())?)?;
    Some(Datum::Decimal { units, scale: scale.max(0).try_into().ok()? })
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
