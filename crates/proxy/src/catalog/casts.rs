//! PostgreSQL's casts, as functions of SQLite. Each gives PostgreSQL's value, or fails.

use std::ops::RangeInclusive;

use rusqlite::Connection;
use rusqlite::functions::{Aggregate, Context, FunctionFlags};
use rusqlite::types::Value;
use trefoil_schema::{Datum, Type};

use crate::text::Text;

/// The casts to each type of integer, from the narrowest, and the values that it has.
pub const INTEGERS: [(&str, RangeInclusive<i64>); 4] = [
    ("as_smallint", i16::MIN as i64..=i16::MAX as i64),
    ("as_integer", i32::MIN as i64..=i32::MAX as i64),
    ("as_oid", 0..=u32::MAX as i64),
    ("as_bigint", i64::MIN..=i64::MAX),
];
/// PostgreSQL cuts a longer `name`.
pub const MAX_NAME_BYTES: usize = 63;
/// Clients look for comments on tables by this number.
const PG_CLASS_OID: i64 = 1259;
/// PostgreSQL quotes a table that has one of these names.
const KEYWORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both \
    case cast char character check coalesce collate collation column concurrently constraint create cross \
    current_catalog current_date current_role current_schema current_time current_timestamp current_user dec \
    decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign \
    freeze from full grant greatest group grouping having ilike in initially inner inout int integer \
    intersect interval into is isnull join lateral leading least left like limit localtime localtimestamp \
    national natural nchar none normalize not notnull null nullif numeric offset on only or order out outer \
    overlaps overlay placing position precision primary real references returning right row select \
    session_user setof similar smallint some substring symmetric table tablesample then time timestamp to \
    trailing treat trim true union unique user using values varchar variadic verbose when where window with \
    xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize \
    xmltable";

pub fn failure(why: String) -> rusqlite::Error {
    rusqlite::Error::UserFunctionError(why.into())
}

pub fn add_functions(database: &Connection) -> rusqlite::Result<()> {
    for (name, range) in INTEGERS {
        add(database, name, move |value| integer(value).filter(|it| range.contains(it)).map(Value::Integer))?;
    }
    add(database, "as_boolean", |value| boolean(value).map(Value::from))?;
    add(database, "boolean_text", |value| boolean(value).map(|it| it.to_string().into()))?;
    add(database, "as_text", |value| match value {
        Value::Integer(number) => Some(number.to_string().into()),
        Value::Text(_) => Some(value.clone()),
        _ => None,
    })?;

    add(database, "as_name", |value| match value {
        Value::Text(text) if text.len() > MAX_NAME_BYTES => None,
        _ => Some(value.clone()),
    })?;

    let mut relations = names(database, "SELECT oid, relname FROM pg_class")?;
    relations.push((PG_CLASS_OID, "pg_class".to_owned()));
    add_names(database, "regclass", relations, relation_name)?;
    let types = "SELECT oid, sql_name FROM pg_type UNION ALL SELECT oid, typname FROM pg_type";
    let mut types = names(database, types)?;
    types.extend([(23, "int"), (1700, "decimal")].map(|(oid, name)| (oid, name.to_owned())));
    let (known, read) = (types.clone(), |text: &str| Some(text.trim().to_lowercase()));
    add(database, "to_regtype", move |value| {
        let Value::Text(text) = value else { return None };
        let name = read(text)
            .filter(|name| name.starts_with(|first: char| first.is_alphabetic() || first == '"'))?;
        Some(known.iter().find(|(_, known)| *known == name).map(|(oid, _)| *oid).into())
    })?;
    add_names(database, "regtype", types, read)?;

    // SQLAlchemy calls these on tables that have no rows here.
    database.create_scalar_function("json_build_object", -1, FunctionFlags::empty(), |_| {
        Err::<Value, _>(failure("json_build_object".to_owned()))
    })?;
    database.create_aggregate_function(
        "array_agg",
        1,
        FunctionFlags::empty(),
        AtMost(0, "array_agg; use string_agg"),
    )?;
    let only_row = AtMost(1, "more than one row returned by a subquery used as an expression");
    database.create_aggregate_function("only_row", 1, FunctionFlags::empty(), only_row)
}

/// An aggregate that gives its one value or NULL, and fails with these words if it has more rows than this.
pub struct AtMost(pub usize, pub &'static str);

impl Aggregate<Vec<Value>, Value> for AtMost {
    fn init(&self, _: &mut Context<'_>) -> rusqlite::Result<Vec<Value>> {
        Ok(Vec::new())
    }

    fn step(&self, call: &mut Context<'_>, values: &mut Vec<Value>) -> rusqlite::Result<()> {
        values.push(call.get(0)?);
        if values.len() > self.0 { Err(failure(self.1.to_owned())) } else { Ok(()) }
    }

    fn finalize(&self, _: &mut Context<'_>, values: Option<Vec<Value>>) -> rusqlite::Result<Value> {
        Ok(values.unwrap_or_default().pop().unwrap_or(Value::Null))
    }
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
            value => convert(&value).ok_or_else(|| match value {
                Value::Text(text) => failure(format!("'{text}' is not a valid {ty}")),
                _ => failure(format!("{ty} out of range")),
            }),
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
    let (shown, is_table) = (names.clone(), ty == "regclass");
    add(database, &format!("{ty}_text"), move |value| {
        let oid = integer(value)?;
        // A name that needs quotes would not read back.
        let name = shown.iter().find(|(known, _)| *known == oid).map(|(_, name)| name.clone());
        let is_keyword = |name: &str| is_table && KEYWORDS.split(' ').any(|word| word == name);
        let is_plain = |name: &String| read(name).as_ref() == Some(name) && !is_keyword(name);
        let quoted = |name: String| if is_plain(&name) { name } else { format!("\"{name}\"") };
        Some(name.map_or_else(|| if oid == 0 { "-".to_owned() } else { oid.to_string() }, quoted).into())
    })?;
    add(database, &format!("as_{ty}"), move |value| match value {
        Value::Text(text) if integer(value).is_none() => {
            let name = read(text)?;
            names.iter().find(|(_, known)| *known == name).map(|(oid, _)| Value::Integer(*oid))
        }
        number => integer(number).filter(|&oid| u32::try_from(oid).is_ok()).map(Value::Integer),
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
