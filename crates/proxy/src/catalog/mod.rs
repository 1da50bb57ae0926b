//! PostgreSQL's catalog for the public schema, so that clients can list tables and columns.
//!
//! Clients ask with SQL of every kind, so the catalog is a real database in memory.

mod translate;

use std::collections::HashMap;

use parking_lot::Mutex;
use pgwire::api::Type as PgType;
use regex_lite::Regex;
use rusqlite::functions::FunctionFlags;
use rusqlite::types::Value;
use rusqlite::{Connection, params};
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::{Datum, Schema, Type};

use crate::error::{Error, NOT_SUPPORTED};
use translate::{Translation, translate};

/// The PostgreSQL whose catalog this is a part of.
pub const SERVER_VERSION: &str = "15.0";
/// Where PostgreSQL begins to number a user's tables.
const FIRST_OID: i64 = 16_384;

/// The functions whose value is the same for all arguments. `None` is NULL.
const CONSTANT_FUNCTIONS: [(&str, Option<&str>); 9] = [
    ("version", Some(concat!("PostgreSQL 15.0 (Trefoil ", env!("CARGO_PKG_VERSION"), ")"))),
    ("current_schema", Some("public")),
    ("current_database", Some("trefoil")),
    ("pg_get_userbyid", Some("trefoil")),
    ("pg_table_is_visible", Some("1")),
    ("pg_type_is_visible", Some("1")),
    ("pg_get_expr", None),
    ("obj_description", None),
    ("col_description", None),
];

pub struct Catalog(Mutex<Connection>);

impl Catalog {
    pub fn new(schema: &Schema) -> rusqlite::Result<Catalog> {
        let database = Connection::open_in_memory()?;
        database.execute_batch(include_str!("tables.sql"))?;
        for (table, oid) in schema.tables.iter().zip(FIRST_OID..) {
            database
                .execute("INSERT INTO pg_class (oid, relname) VALUES (?, ?)", params![oid, table.name])?;
            for (column, number) in table.columns.iter().zip(1..) {
                let (ty, modifier) = type_and_modifier(column.ty);
                database.execute(
                    "INSERT INTO pg_attribute (attrelid, attnum, attname, atttypid, atttypmod, attnotnull)
                     VALUES (?, ?, ?, ?, ?, ?)",
                    params![oid, number, column.name, ty.oid(), modifier, !column.nullable],
                )?;
            }
        }
        add_functions(&database)?;
        database.execute_batch(include_str!("derived.sql"))?;
        Ok(Catalog(Mutex::new(database)))
    }

    /// The answer to `sql`, or `None` if it is not a question about the catalog.
    pub fn answer(&self, sql: &str) -> Option<Result<Rows, Error>> {
        let unsupported =
            |error| Error::new(NOT_SUPPORTED, format!("this query of the catalog is not supported: {error}"));
        Some(match translate(sql)? {
            Translation::Sqlite(sql) => select(&self.0.lock(), &sql).map_err(unsupported),
            Translation::NoRows(names) => Ok(Rows {
                columns: names.into_iter().map(|name| Heading { name, kind: Kind::Text }).collect(),
                rows: Vec::new(),
            }),
        })
    }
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

fn add_functions(database: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_DETERMINISTIC;
    for (name, value) in CONSTANT_FUNCTIONS {
        database.create_scalar_function(name, -1, flags, move |_| Ok(value))?;
    }
    database.create_scalar_function("regexp", 2, flags, |call| {
        let pattern = Regex::new(&call.get::<String>(0)?)
            .map_err(|error| rusqlite::Error::UserFunctionError(error.into()))?;
        Ok(call.get::<Option<String>>(1)?.map(|text| pattern.is_match(&text)))
    })?;
    let mut types = database.prepare("SELECT oid, sql_name FROM pg_type")?;
    let names = types
        .query_map([], |row| Ok((row.get(0)?, row.get(1)?)))?
        .collect::<Result<HashMap<u32, String>, _>>()?;
    let oids: HashMap<String, u32> = names.iter().map(|(&oid, name)| (name.clone(), oid)).collect();
    database.create_scalar_function("to_regtype", 1, flags, move |call| {
        Ok(oids.get(&call.get::<String>(0)?).copied())
    })?;
    database.create_scalar_function("format_type", 2, flags, move |call| {
        let oid = call.get::<Option<u32>>(0)?.unwrap_or(0);
        Ok(names.get(&oid).map(|name| {
            match call.get::<i64>(1).ok().filter(|modifier| *modifier >= 4).map(|modifier| modifier - 4) {
                Some(packed) if oid == PgType::NUMERIC.oid() => {
                    format!("{name}({},{})", packed >> 16, packed & 0xFFFF)
                }
                Some(length) => format!("{name}({length})"),
                None => name.clone(),
            }
        }))
    })
}

fn select(database: &Connection, sql: &str) -> rusqlite::Result<Rows> {
    let mut statement = database.prepare(sql)?;
    let heading = |column: rusqlite::Column<'_>| {
        let kind = match column.decl_type() {
            Some("BOOLEAN") => Kind::Boolean,
            Some("INTEGER") => Kind::Integer,
            _ => Kind::Text,
        };
        Heading { name: column.name().to_owned(), kind }
    };
    let mut columns: Vec<Heading> = statement.columns().map(heading).collect();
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
    Ok(Rows { columns, rows })
}
