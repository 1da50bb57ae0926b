//! PostgreSQL's catalog for the public schema, so that clients can list tables and columns.
//!
//! Clients ask with SQL of every kind, so the catalog is a real database in memory.

mod functions;
mod translate;

use pgwire::api::Type as PgType;
use rusqlite::types::Value;
use rusqlite::{Connection, params};
use trefoil_client::tables::Table;
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::{Datum, Schema, Type};

use crate::error::{Error, NOT_SUPPORTED};
use crate::settings::Settings;
use crate::values;
use crate::views::View;
use translate::{Translation, translate};

/// Where PostgreSQL begins to number a user's tables.
const FIRST_OID: i64 = 16_384;

/// The answer to `sql`, or `None` if it is not a question about the catalog.
pub fn answer(
    sql: &str,
    schema: &Schema,
    settings: &Settings,
    own: impl FnOnce() -> Result<(Vec<View>, Vec<Table>), Error>,
) -> Option<Result<Rows, Error>> {
    let unsupported =
        |error| Error::new(NOT_SUPPORTED, format!("this query of the catalog is not supported: {error}"));
    Some(match translate(sql)? {
        Translation::Sqlite { sql, kinds } => own().and_then(|(views, tables)| {
            build(schema, &views, &tables, settings)
                .and_then(|it| select(&it, &sql, &kinds))
                .map_err(unsupported)
        }),
        Translation::NoRows(names) => Ok(Rows {
            suppression: None,
            columns: names.into_iter().map(|name| Heading { name, kind: Kind::Text }).collect(),
            rows: Vec::new(),
        }),
    })
}

/// It is made for each question, since another connection may have changed the views.
fn build(
    schema: &Schema,
    views: &[View],
    own_tables: &[Table],
    settings: &Settings,
) -> rusqlite::Result<Connection> {
    let tables = schema.all_tables().map(|table| {
        let columns = table.columns.iter().map(|it| (&it.name, type_and_modifier(it.ty), !it.nullable));
        (&table.name, "r", columns.collect::<Vec<_>>())
    });
    let views = views.iter().map(|view| {
        let columns = view.columns.iter().map(|it| (&it.name, (values::type_of(it.kind), -1), false));
        (&view.name, "v", columns.collect())
    });
    let own_tables = own_tables.iter().filter(|table| table.name.schema.is_none()).map(|table| {
        let headings = table.columns.iter().map(|column| &column.heading);
        (
            &table.name.table,
            "r",
            headings.map(|it| (&it.name, (values::type_of(it.kind), -1), false)).collect(),
        )
    });
    let database = Connection::open_in_memory()?;
    database.execute_batch(include_str!("tables.sql"))?;
    for ((name, kind, columns), oid) in tables.chain(views).chain(own_tables).zip(FIRST_OID..) {
        database.execute(
            "INSERT INTO pg_class (oid, relname, relkind) VALUES (?, ?, ?)",
            params![oid, name, kind],
        )?;
        for ((name, (ty, modifier), is_required), number) in columns.into_iter().zip(1..) {
            database.execute(
                "INSERT INTO pg_attribute (attrelid, attnum, attname, atttypid, atttypmod, attnotnull)
                 VALUES (?, ?, ?, ?, ?, ?)",
                params![oid, number, name, ty.oid(), modifier, is_required],
            )?;
        }
    }
    for (name, value) in settings.all() {
        database.execute("INSERT INTO pg_settings (name, setting) VALUES (?, ?)", params![name, value])?;
    }
    functions::add(&database, settings)?;
    database.execute_batch(include_str!("derived.sql"))?;
    Ok(database)
}

/// A modifier packs a length, or a precision and a scale, and then adds 4.
fn type_and_modifier(ty: Type) -> (PgType, i64) {
    match ty {
        Type::Boolean => (PgType::BOOL, -1),
        Type::SmallInt => (PgType::INT2, -1),
        Type::Integer => (PgType::INT4, -1),
        Type::BigInt => (PgType::INT8, -1),
        Type::Decimal { precision, scale } => {
            (PgType::NUMERIC, (i64::from(precision) << 16) + i64::from(scale) + 4)
        }
        Type::Date => (PgType::DATE, -1),
        Type::Timestamp => (PgType::TIMESTAMP, -1),
        Type::Text { bytes } => (PgType::VARCHAR, bytes as i64 + 4),
    }
}

fn select(database: &Connection, sql: &str, kinds: &[Option<Kind>]) -> rusqlite::Result<Rows> {
    let mut statement = database.prepare(sql)?;
    let heading = |(index, column): (usize, rusqlite::Column<'_>)| {
        let kind = match column.decl_type() {
            Some("BOOLEAN") => Kind::Boolean,
            Some("INTEGER") => Kind::Integer,
            _ => kinds.get(index).copied().flatten().unwrap_or(Kind::Text),
        };
        Heading { name: column.name().to_owned(), kind }
    };
    let mut columns: Vec<Heading> = statement.columns().enumerate().map(heading).collect();
    let values = statement.query_map([], |row| (0..columns.len()).map(|index| row.get(index)).collect());
    let values: Vec<Vec<Value>> = values?.collect::<Result<_, _>>()?;
    // An expression has no declared type, so its values tell.
    for (index, column) in columns.iter_mut().enumerate().filter(|(_, column)| column.kind == Kind::Text) {
        if !values.is_empty() && values.iter().all(|row| matches!(row[index], Value::Integer(_))) {
            column.kind = Kind::Integer;
        }
    }
    let datum = |(value, column): (Value, &Heading)| match (value, column.kind) {
        (Value::Integer(value), Kind::Boolean) => Datum::Boolean(value != 0),
        (Value::Integer(value), Kind::Integer) => Datum::Integer(value),
        (Value::Integer(value), _) => Datum::Text(value.to_string()),
        (Value::Real(value), _) => Datum::Text(value.to_string()),
        (Value::Text(text), _) => Datum::Text(text),
        (Value::Null | Value::Blob(_), _) => Datum::Null,
    };
    let rows = values.into_iter().map(|row| row.into_iter().zip(&columns).map(datum).collect()).collect();
    Ok(Rows { columns, rows, suppression: None })
}
