//! PostgreSQL's catalog for the public schema, so that clients can list tables and columns.
//!
//! Clients ask with SQL of every kind, so the catalog is a real database in memory.

mod casts;
mod clauses;
mod empty;
mod scopes;
mod translate;
mod types;

use std::collections::HashMap;

use pgwire::api::Type as PgType;
use regex_lite::Regex;
use rusqlite::config::DbConfig;
use rusqlite::functions::FunctionFlags;
use rusqlite::limits::Limit;
use rusqlite::types::Value;
use rusqlite::{Connection, params};
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::{Column, Datum, Schema, Type};

use crate::error::{Error, NOT_SUPPORTED};
use crate::settings::Settings;
use crate::text::Text;
use crate::values;
use crate::views::View;
use translate::{Translation, translate, with_capitals};
use types::Type as ValueType;

/// The PostgreSQL whose catalog this is a part of.
pub const SERVER_VERSION: &str = "15.0";
const TABLES: &str = include_str!("tables.sql");
/// Where PostgreSQL begins to number a user's tables.
const FIRST_OID: i64 = 16_384;
/// A chain of operators is a tree as deep as it is long, and trees are walked on the stack.
const MAX_TOKENS: usize = 5000;
const STACK_BYTES: usize = 256 << 20;
/// Of SQLite's machine, for one question. A recursive query may have no end.
const MAX_STEPS: i32 = 50_000_000;
const MAX_VALUE_BYTES: i32 = 1 << 20;

/// The functions whose value is the same for all objects that there are here. `None` is NULL.
const CONSTANT_FUNCTIONS: [(&str, Option<&str>); 13] = [
    ("version", Some(concat!("PostgreSQL 15.0 (Trefoil ", env!("CARGO_PKG_VERSION"), ")"))),
    ("current_schema", Some("public")),
    ("current_database", Some("trefoil")),
    ("pg_get_userbyid", Some("trefoil")),
    ("pg_table_is_visible", Some("1")),
    ("pg_type_is_visible", Some("1")),
    ("pg_collation_is_visible", Some("1")),
    ("pg_get_expr", None),
    ("pg_get_constraintdef", None),
    ("pg_get_serial_sequence", None),
    ("pg_get_indexdef", None),
    ("obj_description", None),
    ("col_description", None),
];

fn is_catalog_function(name: &str) -> bool {
    name == "current_setting" || CONSTANT_FUNCTIONS.iter().any(|known| known.0 == name)
}

/// A statement that may be a question about the catalog, and that is short and plain enough to be parsed here.
pub struct CatalogQuery(String);

impl CatalogQuery {
    /// Any other statement is left to the planner, which has bounds of its own.
    pub fn of(text: &Text<'_>) -> Option<CatalogQuery> {
        let words = text.words();
        let is_of_catalog = |word: &String| {
            word.starts_with("pg_") || word == "information_schema" || is_catalog_function(word)
        };
        // The parser reads the argument of each POSITION twice.
        let is_plain =
            words.len() <= MAX_TOKENS && words.iter().filter(|word| *word == "position").count() <= 4;
        let is_candidate = is_plain && words.iter().any(is_of_catalog);
        is_candidate.then(|| CatalogQuery(text.text.to_owned()))
    }
}

/// The answer, or `None` if it is not a question about the catalog after all.
pub fn answer(
    query: &CatalogQuery,
    schema: &Schema,
    views: &[View],
    settings: &Settings,
) -> Result<Option<Rows>, Error> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
        let answering = thread.spawn_scoped(scope, || answer_here(&query.0, schema, views, settings))?;
        answering.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).transpose()
    })
}

fn answer_here(
    sql: &str,
    schema: &Schema,
    views: &[View],
    settings: &Settings,
) -> Option<Result<Rows, Error>> {
    let unsupported = |error: String| {
        let error = with_capitals(&error);
        Error::new(NOT_SUPPORTED, format!("this query of the catalog is not supported: {error}"))
    };
    let is_own =
        |name: &str| schema.all_tables().any(|it| it.name == name) || views.iter().any(|it| it.name == name);
    let answer = translate(sql, is_own)?.and_then(|query| {
        let rows = build(schema, views, settings, query.is_empty).and_then(|mut it| select(&mut it, &query));
        rows.map_err(|error| error.to_string())
    });
    Some(answer.map_err(unsupported))
}

/// It is made for each question, since another connection may have changed the views.
fn build(
    schema: &Schema,
    views: &[View],
    settings: &Settings,
    is_empty: bool,
) -> rusqlite::Result<Connection> {
    let tables = schema.all_tables().map(|table| {
        let columns = table.columns.iter().map(|it| (&it.name, type_and_modifier(it), !it.nullable));
        (&table.name, "r", columns.collect::<Vec<_>>())
    });
    let views = views.iter().map(|view| {
        let columns = view.columns.iter().map(|it| (&it.name, (values::type_of(it.kind), -1), false));
        (&view.name, "v", columns.collect())
    });
    let database = Connection::open_in_memory()?;
    database.execute_batch(TABLES)?;
    for ((name, kind, columns), oid) in tables.chain(views).zip(FIRST_OID..) {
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
    add_functions(&database, settings.clone())?;
    casts::add_functions(&database)?;
    if is_empty {
        empty::declare(&database)?;
    }
    // SQLite would take an unknown name in double quotes for a text.
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
    database.execute_batch(include_str!("derived.sql"))?;
    Ok(database)
}

/// A modifier packs a length, or a precision and a scale, and then adds 4.
fn type_and_modifier(column: &Column) -> (PgType, i64) {
    match column.ty {
        Type::Boolean => (PgType::BOOL, -1),
        Type::SmallInt => (PgType::INT2, -1),
        Type::Integer => (PgType::INT4, -1),
        Type::BigInt => (PgType::INT8, -1),
        Type::Decimal { precision, scale } => {
            (PgType::NUMERIC, (i64::from(precision) << 16) + i64::from(scale) + 4)
        }
        Type::Date => (PgType::DATE, -1),
        Type::Timestamp => (PgType::TIMESTAMP, -1),
        Type::Text { bytes } if column.is_padded => (PgType::BPCHAR, bytes as i64 + 4),
        Type::Text { bytes } => (PgType::VARCHAR, bytes as i64 + 4),
    }
}

fn add_functions(database: &Connection, settings: Settings) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_DETERMINISTIC;
    for (name, value) in CONSTANT_FUNCTIONS {
        let value =
            if name.ends_with("_is_visible") { true.into() } else { Value::from(value.map(str::to_owned)) };
        let objects = match name {
            "pg_get_userbyid" => "SELECT nspowner FROM pg_namespace",
            "pg_table_is_visible" => "SELECT oid FROM pg_class",
            "pg_type_is_visible" => "SELECT oid FROM pg_type",
            _ => "SELECT oid FROM pg_collation",
        };
        let objects: Vec<Value> =
            database.prepare(objects)?.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
        database.create_scalar_function(name, -1, flags, move |call| {
            match (!call.is_empty() && value != Value::Null).then(|| call.get(0)).transpose()? {
                Some(Value::Null) => Ok(Value::Null),
                Some(oid) if !objects.contains(&oid) => {
                    Err(casts::failure(format!("{name} of an unknown object")))
                }
                _ => Ok(value.clone()),
            }
        })?;
    }
    database.create_scalar_function("current_setting", 1, flags, move |call| {
        settings.show(&call.get::<String>(0)?.to_lowercase()).map_err(|error| casts::failure(error.message))
    })?;
    database.create_scalar_function("regexp", 2, flags, |call| {
        let pattern = call.get::<String>(0)?;
        // To PostgreSQL, these are a backspace and a backslash.
        if pattern.contains("\\b") || pattern.contains("\\B") {
            return Err(casts::failure(format!("the pattern {pattern}")));
        }
        let pattern = Regex::new(&format!("(?s){pattern}"))
            .map_err(|error| rusqlite::Error::UserFunctionError(error.into()))?;
        Ok(call.get::<Option<String>>(1)?.map(|text| pattern.is_match(&text)))
    })?;
    let mut types = database.prepare("SELECT oid, sql_name FROM pg_type")?;
    let names = types
        .query_map([], |row| Ok((row.get(0)?, row.get(1)?)))?
        .collect::<Result<HashMap<u32, String>, _>>()?;
    database.create_scalar_function("format_type", 2, flags, move |call| {
        let (Some(oid), modifier) = (call.get::<Option<u32>>(0)?, call.get::<Option<i32>>(1)?) else {
            return Ok(None);
        };
        let unknown = || casts::failure("format_type of an unknown type or modifier".to_owned());
        let name = if oid == 0 { "-" } else { names.get(&oid).ok_or_else(unknown)? };
        Ok(Some(match (PgType::from_oid(oid), modifier) {
            (Some(PgType::BPCHAR), Some(..0)) => "bpchar".to_owned(),
            (_, None | Some(..0)) => name.to_owned(),
            (Some(PgType::NUMERIC), Some(packed @ 4..)) if (packed - 4) & 0xFFFF <= 1000 => {
                format!("{name}({},{})", (packed - 4) >> 16, (packed - 4) & 0xFFFF)
            }
            (Some(PgType::BPCHAR | PgType::VARCHAR), Some(packed @ 5..)) => format!("{name}({})", packed - 4),
            _ => return Err(unknown()),
        }))
    })
}

fn select(database: &mut Connection, query: &Translation) -> rusqlite::Result<Rows> {
    let Translation { sql, first, types, constants, is_empty } = query;
    database.progress_handler(MAX_STEPS, Some(|| true))?;
    database.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES)?;
    constants.iter().try_for_each(|it| database.query_row(&format!("SELECT {it}"), [], |_| Ok(())))?;
    let mut statement = database.prepare(sql)?;
    let typed = |(number, name): (usize, &str)| {
        (with_capitals(name), first.get(number).copied().unwrap_or_else(|| types.of_column(name)))
    };
    let columns: Vec<(String, ValueType)> = statement.column_names().enumerate().map(typed).collect();
    let name = |sql: &str, oid: i64| database.query_row(sql, [oid], |row| row.get(0)).map(Datum::Text);
    let datum = |value: Value, (column, ty): &(String, ValueType)| match (value, ty) {
        (Value::Null, _) => Ok(Datum::Null),
        (Value::Integer(value), ValueType::Boolean) => Ok(Datum::Boolean(value != 0)),
        (Value::Integer(value), ValueType::Integer | ValueType::Oid) => Ok(Datum::Integer(value)),
        (Value::Integer(oid), ValueType::Regclass) => name("SELECT regclass_text(?)", oid),
        (Value::Integer(oid), ValueType::Regtype) => name("SELECT regtype_text(?)", oid),
        (Value::Text(text), ValueType::Text | ValueType::Letter) => Ok(Datum::Text(text)),
        _ => Err(casts::failure(format!("the type of the column {column} is unknown"))),
    };
    let rows = statement
        .query_map([], |row| (0..).zip(&columns).map(|(at, it)| datum(row.get(at)?, it)).collect())?;
    let rows: Vec<_> = rows.collect::<Result<_, _>>()?;
    if *is_empty && !rows.is_empty() {
        return Err(casts::failure("such a total of an empty catalog".to_owned()));
    }
    let heading = |(name, ty)| {
        let kind = match ty {
            ValueType::Boolean => Kind::Boolean,
            ValueType::Integer | ValueType::Oid => Kind::Integer,
            _ => Kind::Text,
        };
        Heading { name, kind }
    };
    Ok(Rows { columns: columns.into_iter().map(heading).collect(), rows, suppression: None })
}
