//! PostgreSQL's casts, as functions of SQLite. Each gives PostgreSQL's value, or fails.

use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use rusqlite::types::Value;
use trefoil_schema::{Datum, Type};

use crate::text::Text;

/// Clients look for comments on tables by this number.
const PG_CLASS_OID: i64 = 1259;

pub fn failure(why: String) -> rusqlite::Error {
    rusqlite::Error::UserFunctionError(why.into())
}

pub fn add_functions(database: &Connection) -> rusqlite::Result<()> {
    add(database, "as_integer", |value| integer(value).map(Value::Integer))?;
    add(database, "as_boolean", |value| boolean(value).map(Value::from))?;
    add(database, "boolean_text", |value| boolean(value).map(|it| it.to_string().into()))?;
    add(database, "as_text", |value| match value {
        Value::Integer(number) => Some(number.to_string().into()),
        Value::Text(_) => Some(value.clone()),
        _ => None,
    })?;

    let mut relations = names(database, "SELECT oid, relname FROM pg_class")?;
    relations.push((PG_CLASS_OID, "pg_class".to_owned()));
    add_names(database, "regclass", relations, relation_name)?;
    let types = "SELECT oid, sql_name FROM pg_type UNION ALL SELECT oid, typname FROM pg_type";
    add_names(database, "regtype", names(database, types)?, |text| Some(text.trim().to_lowercase()))
}

/// NULL gives NULL, and `None` an error.
fn add(
    database: &Connection,
    name: &str,
    convert: impl Fn(&Value) -> Option<Value> + Send + 'static,
) -> rusqlite::Result<()> {
    let ty = name.trim_start_matches("as_").replace("_text", " as text");
    database.create_scalar_function(name, 1, FunctionFlags::SQLITE_DETERMINISTIC, move |call| {
        match call.get(0)? {
            Value::Null => Ok(Value::Null),
            value => convert(&value).ok_or_else(|| failure(format!("there is no {ty} for {value:?}"))),
        }
    })
}

fn names(database: &Connection, sql: &str) -> rusqlite::Result<Vec<(i64, String)>> {
    database.prepare(sql)?.query_map([], |row| Ok((row.get(0)?, row.get(1)?)))?.collect()
}

/// The casts to and from a type whose values are numbers, and are written as `names`.
fn add_names(
    database: &Connection,
    ty: &str,
    names: Vec<(i64, String)>,
    read: fn(&str) -> Option<String>,
) -> rusqlite::Result<()> {
    let shown = names.clone();
    add(database, &format!("{ty}_text"), move |value| {
        let oid = integer(value)?;
        // A name that needs quotes would not read back.
        let name = shown.iter().find(|(known, _)| *known == oid).map(|(_, name)| name.clone());
        let quoted =
            |name: String| if read(&name).as_ref() == Some(&name) { name } else { format!("\"{name}\"") };
        Some(name.map_or_else(|| if oid == 0 { "-".to_owned() } else { oid.to_string() }, quoted).into())
    })?;
    add(database, &format!("as_{ty}"), move |value| match value {
        Value::Text(text) if integer(value).is_none() => {
            let name = read(text)?;
            names.iter().find(|(_, known)| *known == name).map(|(oid, _)| Value::Integer(*oid))
        }
        number => integer(number).map(Value::Integer),
    })
}

/// The table's own name in `t`, `public.t` or `pg_catalog.pg_class`.
fn relation_name(text: &str) -> Option<String> {
    match &Text::new(text).ok()?.words()[..] {
        [name] => Some(name.clone()),
        [schema, _, name] if schema == if name == "pg_class" { "pg_catalog" } else { "public" } => {
            Some(name.clone())
        }
        _ => None,
    }
}

fn integer(value: &Value) -> Option<i64> {
    match value {
        Value::Integer(number) => Some(*number),
        Value::Text(text) => text.trim().parse().ok(),
        _ => None,
    }
}

fn boolean(value: &Value) -> Option<bool> {
    match value {
        Value::Integer(number) => Some(*number != 0),
        Value::Text(text) => Some(Type::Boolean.parse(text)? == Datum::Boolean(true)),
        _ => None,
    }
}
