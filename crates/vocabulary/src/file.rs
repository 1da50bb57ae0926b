//! Reads a vocabulary file.

use std::ops::ControlFlow;
use std::path::Path;

use rusqlite::types::{Value, ValueRef};
use rusqlite::{Connection, OpenFlags, OptionalExtension, Statement, params_from_iter};
use trefoil_schema::vocabulary::Lookup;
use trefoil_schema::{Datum, Schema, Table, Type};

use crate::{FORMAT, kind_of, quoted, stored, vfs};

const FLAGS: OpenFlags = OpenFlags::SQLITE_OPEN_READ_ONLY.union(OpenFlags::SQLITE_OPEN_NO_MUTEX);

/// An open vocabulary, with a cache of 2 MB. Its answers depend on the file alone.
#[derive(Debug)]
pub struct VocabularyFile {
    database: Connection,
}

/// Why a vocabulary gives no rows.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VocabularyError {
    /// It was built for another schema.
    #[error("the vocabulary does not fit the schema: {0}")]
    Mismatch(String),
    /// This machine lacks the file, or cannot read it.
    #[error("the vocabulary cannot be read: {0}")]
    Unreadable(String),
}

/// What it costs to read one table.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TableStatistics {
    pub rows: u64,
    /// Each column that an index begins with, and its number of distinct values.
    pub indexed: Vec<(usize, u64)>,
}

/// Which rows of a table are read.
#[derive(Clone, Debug)]
pub enum Access {
    /// Those that have one of these distinct values in an indexed column.
    Keys { column: usize, keys: Vec<Datum> },
    /// Those of the whole table that pass a test.
    Scan(RowTest),
}

/// A test that is quick enough for every row of a table.
#[derive(Clone, Debug)]
pub enum RowTest {
    All(Vec<RowTest>),
    Any(Vec<RowTest>),
    /// The column has this value.
    Equals(usize, Datum),
    /// The column has this text in it, whatever the case of ASCII letters.
    Contains(usize, String),
}

impl Access {
    /// Whether it would find this whole row, if that were in a file.
    pub fn finds(&self, row: &[Datum]) -> bool {
        match self {
            Access::Keys { column, keys } => keys.contains(&row[*column]),
            Access::Scan(test) => test.passes(row),
        }
    }
}

impl RowTest {
    fn passes(&self, row: &[Datum]) -> bool {
        match self {
            RowTest::All(tests) => tests.iter().all(|test| test.passes(row)),
            RowTest::Any(tests) => tests.iter().any(|test| test.passes(row)),
            RowTest::Equals(column, value) => row[*column] == *value,
            RowTest::Contains(column, part) => {
                matches!(&row[*column], Datum::Text(text) if text.to_ascii_lowercase().contains(&part.to_ascii_lowercase()))
            }
        }
    }
}

fn unreadable(error: impl std::fmt::Display) -> VocabularyError {
    VocabularyError::Unreadable(error.to_string())
}

impl VocabularyFile {
    /// A file of a [`crate::Library`]. Each page is checked as it is read.
    pub fn open(path: &Path) -> Result<VocabularyFile, VocabularyError> {
        VocabularyFile::new(
            Connection::open_with_flags_and_vfs(path, FLAGS, vfs::name()).map_err(unreadable)?,
        )
    }

    /// A file that has no name yet, and so nothing to be checked against.
    pub fn open_unnamed(path: &Path) -> Result<VocabularyFile, VocabularyError> {
        VocabularyFile::new(Connection::open_with_flags(path, FLAGS).map_err(unreadable)?)
    }

    fn new(database: Connection) -> Result<VocabularyFile, VocabularyError> {
        // One transaction takes the file's lock once, and not for each key.
        database.execute_batch("PRAGMA trusted_schema = OFF; BEGIN").map_err(unreadable)?;
        match database.query_row("PRAGMA user_version", [], |row| row.get(0)).map_err(unreadable)? {
            FORMAT => Ok(VocabularyFile { database }),
            other => Err(VocabularyError::Mismatch(format!("it is in format {other}, and not {FORMAT}"))),
        }
    }

    /// For each of the `codes`, the value in its row, if it has one.
    pub fn look_up<'a>(
        &self,
        Lookup { table, key, column, ty, .. }: &Lookup,
        codes: impl Iterator<Item = &'a Datum>,
    ) -> Result<Vec<Option<Datum>>, VocabularyError> {
        let database = &self.database;
        let select = format!("SELECT {} FROM {} WHERE {} = ?", quoted(column), quoted(table), quoted(key));
        let mut select = database.prepare(&select).map_err(unreadable)?;
        let find = |code| {
            let mut found = None;
            let mut keep = |mut row: Vec<Datum>| {
                found = row.pop();
                ControlFlow::Break(())
            };
            run(&mut select, vec![stored(Type::BigInt, code).unwrap_or(Value::Null)], &[*ty], &mut keep)
                .map(|_| found)
        };
        codes.map(find).collect()
    }

    /// Checks that queries on `schema` can read it.
    pub fn check(&self, schema: &Schema) -> Result<(), VocabularyError> {
        if schema.vocabulary_tables().next().is_none() {
            return Err(VocabularyError::Mismatch("no table is declared 'trefoil: vocabulary'".to_owned()));
        }
        schema.vocabulary_tables().try_for_each(|table| self.statistics(table).map(drop))
    }

    /// A table that the file lacks has no rows.
    pub fn statistics(&self, table: &Table) -> Result<TableStatistics, VocabularyError> {
        let database = &self.database;
        let count = "SELECT row_count FROM trefoil_tables WHERE name = ?";
        let rows = database.query_row(count, [&table.name], |row| row.get::<_, i64>(0));
        let Some(rows) = rows.optional().map_err(unreadable)? else { return Ok(TableStatistics::default()) };
        let mut indexed = Vec::new();
        for (number, column) in table.columns.iter().enumerate() {
            let facts = "SELECT distinct_values FROM trefoil_columns
                WHERE table_name = ? AND name = ? AND kind = ? AND nullable <= ?";
            let wanted = (&table.name, &column.name, kind_of(column.ty), column.nullable);
            let found = database.query_row(facts, wanted, |row| row.get::<_, Option<i64>>(0));
            let distinct_values = found.optional().map_err(unreadable)?.ok_or_else(|| {
                VocabularyError::Mismatch(format!(
                    "it lacks {}.{} as that is declared",
                    table.name, column.name
                ))
            })?;
            indexed.extend(distinct_values.map(|count| (number, count.unsigned_abs())));
        }
        Ok(TableStatistics { rows: rows.unsigned_abs(), indexed })
    }

    /// Shows `visit` the values of `columns` in each row that `access` finds, in no promised order.
    pub fn read(
        &self,
        table: &Table,
        columns: &[usize],
        access: &Access,
        visit: &mut dyn FnMut(Vec<Datum>) -> ControlFlow<()>,
    ) -> Result<(), VocabularyError> {
        let (condition, runs): (String, Vec<Vec<Value>>) = match access {
            Access::Keys { column, keys } => {
                let column = &table.columns[*column];
                let keys = keys.iter().filter_map(|key| Some(vec![stored(column.ty, key)?]));
                (format!("{} = ?", quoted(&column.name)), keys.collect())
            }
            Access::Scan(test) => {
                let mut values = Vec::new();
                (condition(test, table, &mut values), vec![values])
            }
        };
        let names: String = columns.iter().map(|&it| quoted(&table.columns[it].name) + ", ").collect();
        let types: Vec<Type> = columns.iter().map(|&column| table.columns[column].ty).collect();
        let database = &self.database;
        let select = format!("SELECT {names}0 FROM {} WHERE {condition}", quoted(&table.name));
        let mut select = database.prepare(&select).map_err(unreadable)?;
        for values in runs {
            if run(&mut select, values, &types, visit)?.is_break() {
                break;
            }
        }
        Ok(())
    }
}

fn run(
    select: &mut Statement<'_>,
    values: Vec<Value>,
    types: &[Type],
    visit: &mut dyn FnMut(Vec<Datum>) -> ControlFlow<()>,
) -> Result<ControlFlow<()>, VocabularyError> {
    let mut rows = select.query(params_from_iter(values)).map_err(unreadable)?;
    while let Some(row) = rows.next().map_err(unreadable)? {
        let values = types.iter().enumerate().map(|(place, &ty)| datum(row.get_ref(place).ok()?, ty));
        let values = values.collect::<Option<_>>().ok_or_else(|| unreadable("a value is not of its type"))?;
        if visit(values).is_break() {
            return Ok(ControlFlow::Break(()));
        }
    }
    Ok(ControlFlow::Continue(()))
}

fn datum(value: ValueRef<'_>, ty: Type) -> Option<Datum> {
    match (value, ty) {
        (ValueRef::Null, _) => Some(Datum::Null),
        (ValueRef::Integer(ordinal), _) => ty.datum(ordinal.into()),
        (_, Type::Text { .. }) => Some(Datum::Text(value.as_str().ok()?.to_owned())),
        _ => ty.datum(value.as_str().ok()?.parse().ok()?),
    }
}

/// The test in SQLite's SQL. Its parameters are added to `values`.
fn condition(test: &RowTest, table: &Table, values: &mut Vec<Value>) -> String {
    let name = |column: &usize| quoted(&table.columns[*column].name);
    match test {
        RowTest::All(tests) | RowTest::Any(tests) => {
            let (neutral, word) = if matches!(test, RowTest::All(_)) { ("1", "AND") } else { ("0", "OR") };
            let terms = tests.iter().map(|test| format!(" {word} {}", condition(test, table, values)));
            format!("({neutral}{})", terms.collect::<String>())
        }
        RowTest::Equals(column, value) => {
            values.push(stored(table.columns[*column].ty, value).unwrap_or(Value::Null));
            format!("{} = ?", name(column))
        }
        RowTest::Contains(column, text) => {
            let escaped = text.replace('\\', "\\\\").replace('%', "\\%").replace('_', "\\_");
            values.push(Value::Text(format!("%{escaped}%")));
            format!("{} LIKE ? ESCAPE '\\'", name(column))
        }
    }
}
