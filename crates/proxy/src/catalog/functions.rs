//! The functions that clients call on the catalog.

use std::collections::HashMap;

use pgwire::api::Type as PgType;
use regex_lite::Regex;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::Value;
use rusqlite::{Connection, Result};
use trefoil_sql::array_elements;

use crate::settings::Settings;

const FLAGS: FunctionFlags = FunctionFlags::SQLITE_DETERMINISTIC;

/// `generate_series` gives no more rows than this.
const MAX_SERIES: usize = 10_000;

/// The functions whose value is the same text for all arguments.
const TEXTS: [(&str, &str); 9] = [
    ("version", concat!("PostgreSQL 15.0 (Trefoil ", env!("CARGO_PKG_VERSION"), ")")),
    ("current_schema", "public"),
    ("current_schemas", "{pg_catalog,public}"),
    ("current_database", "trefoil"),
    ("current_catalog", "trefoil"),
    ("current_user", "trefoil"),
    ("session_user", "trefoil"),
    ("pg_get_userbyid", "trefoil"),
    ("pg_encoding_to_char", "UTF8"),
];

/// Those that are always true.
pub const TRUE: [&str; 7] = [
    "has_column_privilege",
    "has_database_privilege",
    "has_schema_privilege",
    "has_table_privilege",
    "pg_collation_is_visible",
    "pg_table_is_visible",
    "pg_type_is_visible",
];

/// Those that are always NULL. The sizes of tables are not known on this machine.
const NULL: [&str; 13] = [
    "col_description",
    "obj_description",
    "pg_advisory_unlock_all",
    "pg_get_constraintdef",
    "pg_get_expr",
    "pg_get_indexdef",
    "pg_get_serial_sequence",
    "pg_get_viewdef",
    "pg_my_temp_schema",
    "pg_relation_size",
    "pg_size_pretty",
    "pg_table_size",
    "pg_total_relation_size",
];

/// Whether a query that calls this, and reads no table, is a question about the catalog.
pub fn exists(name: &str) -> bool {
    let others = ["current_setting", "set_config", "pg_backend_pid", "to_regclass"];
    TEXTS.iter().map(|known| known.0).chain(TRUE).chain(NULL).chain(others).any(|known| known == name)
}

/// Adds the functions to a database whose tables are filled.
pub fn add(database: &Connection, settings: &Settings) -> Result<()> {
    let texts = TEXTS.map(|(name, text)| (name, Value::Text(text.into()))).into_iter();
    let numbers =
        TRUE.map(|name| (name, 1)).into_iter().chain([("pg_backend_pid", std::process::id().into())]);
    let numbers = numbers.map(|(name, number)| (name, Value::Integer(number)));
    for (name, value) in texts.chain(numbers).chain(NULL.map(|name| (name, Value::Null))) {
        database.create_scalar_function(name, -1, FLAGS, move |_| Ok(value.clone()))?;
    }
    database.create_scalar_function("regexp", 2, FLAGS, |call| {
        let pattern = Regex::new(&call.get::<String>(0)?).map_err(failure)?;
        Ok(call.get::<Option<String>>(1)?.map(|text| pattern.is_match(&text)))
    })?;
    add_settings(database, settings)?;
    add_names(database)?;
    add_arrays(database)
}

fn failure(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> rusqlite::Error {
    rusqlite::Error::UserFunctionError(error.into())
}

fn add_settings(database: &Connection, settings: &Settings) -> Result<()> {
    let values = settings.all();
    database.create_scalar_function("current_setting", -1, FLAGS, move |call| {
        Ok(values.get(&call.get::<String>(0)?.to_lowercase()).cloned())
    })?;
    database.create_scalar_function("set_config", 3, FLAGS, |call| match text(call, 0)? {
        Some(name) if !Settings::has_no_effect(&name) => Err(failure(format!("write SET {name} = ..."))),
        _ => call.get::<Value>(1),
    })
}

/// From names to object numbers, and back.
fn add_names(database: &Connection) -> Result<()> {
    let pairs = |sql| {
        let mut statement = database.prepare(sql)?;
        statement
            .query_map([], |row| Ok((row.get(0)?, row.get(1)?)))?
            .collect::<Result<HashMap<String, i64>>>()
    };
    let types = pairs("SELECT sql_name, oid FROM pg_type")?;
    let names: HashMap<i64, String> = types.iter().map(|(name, &oid)| (oid, name.clone())).collect();
    for (function, oids) in
        [("to_regtype", types), ("to_regclass", pairs("SELECT relname, oid FROM pg_class")?)]
    {
        database.create_scalar_function(function, 1, FLAGS, move |call| {
            let name = text(call, 0)?.unwrap_or_default().replace('"', "");
            Ok(name.parse().ok().or_else(|| oids.get(name.rsplit('.').next()?).copied()))
        })?;
    }
    database.create_scalar_function("format_type", 2, FLAGS, move |call| {
        let oid = call.get::<Option<i64>>(0)?.unwrap_or(0);
        let modifier = call.get::<i64>(1).ok().filter(|modifier| *modifier >= 4).map(|modifier| modifier - 4);
        Ok(names.get(&oid).map(|name| match modifier {
            Some(packed) if oid == i64::from(PgType::NUMERIC.oid()) => {
                format!("{name}({},{})", packed >> 16, packed & 0xFFFF)
            }
            Some(length) => format!("{name}({length})"),
            None => name.clone(),
        }))
    })
}

fn add_arrays(database: &Connection) -> Result<()> {
    database.create_scalar_function("array_of", -1, FLAGS, |call| {
        let quoted = |index| Ok(text(call, index)?.map_or("NULL".to_owned(), |text| format!("{text:?}")));
        Ok(format!("{{{}}}", (0..call.len()).map(quoted).collect::<Result<Vec<_>>>()?.join(",")))
    })?;
    database.create_scalar_function("array_has", 2, FLAGS, |call| {
        let wanted = text(call, 1)?;
        Ok(array(call)?.filter(|_| wanted.is_some()).map(|elements| elements.contains(&wanted)))
    })?;
    database.create_scalar_function("array_element", 2, FLAGS, |call| {
        let index = call.get::<Option<u32>>(1)?.and_then(|index| index.checked_sub(1));
        Ok(array(call)?.zip(index).and_then(|(elements, index)| elements.into_iter().nth(index as usize)?))
    })?;
    database.create_scalar_function("array_upper", 2, FLAGS, |call| {
        Ok(array(call)?.map(|elements| elements.len() as i64))
    })?;
    database.create_scalar_function("array_to_string", 2, FLAGS, |call| {
        let separator = call.get::<String>(1)?;
        Ok(array(call)?.map(|elements| elements.into_iter().flatten().collect::<Vec<_>>().join(&separator)))
    })?;
    // As JSON, of which SQLite can make rows.
    database.create_scalar_function("series", 2, FLAGS, |call| {
        let ends = call.get::<Option<i64>>(0)?.zip(call.get::<Option<i64>>(1)?);
        Ok(ends.map(|(first, last)| format!("{:?}", (first..=last).take(MAX_SERIES).collect::<Vec<_>>())))
    })
}

fn text(call: &Context<'_>, index: usize) -> Result<Option<String>> {
    Ok(match call.get(index)? {
        Value::Text(text) => Some(text),
        Value::Integer(number) => Some(number.to_string()),
        _ => None,
    })
}

/// The elements of the first argument.
fn array(call: &Context<'_>) -> Result<Option<Vec<Option<String>>>> {
    Ok(text(call, 0)?.and_then(|text| array_elements(&text)))
}
