//! The functions that clients call on the catalog.

use postgres_types::Type;

use super::contents::{Contents, MODIFIER_BASE, PUBLIC, TEMPORARY};
use super::value::Value;
use super::{Result, casts, refuse_if};
use crate::{settings, types};
use Body::{Aggregate, Constant, Lenient, OfNothing, Set, Strict};

pub type Scalar = fn(&Contents, &[Value]) -> Result<Value>;

#[derive(Clone, Copy)]
pub enum Body {
    /// It is NULL if an argument is.
    Strict(Scalar),
    Lenient(Scalar),
    Constant(&'static str),
    /// It describes objects or files of which there are none here, and so is NULL.
    OfNothing,
    /// Its rows are the elements of an array.
    Set(Scalar),
    /// It is given the arguments of each row.
    Aggregate(fn(&[Vec<Value>]) -> Result<Value>),
}

const VERSION: &str = concat!("PostgreSQL 15.0 (Trefoil ", env!("CARGO_PKG_VERSION"), ")");
/// The owner of everything.
const OWNER: &str = "trefoil";
/// Drivers call these only on catalogs that have no rows here, so only their types are needed.
const UNCOMPUTED: Scalar = |_, _| Err("one of its functions, on rows that exist".into());

/// Names, the types of the arguments, and the type of the value. Arguments after a `?` may be left out, and the one before
/// `...` may be repeated. A value of `any`, `element` or `array` is of the first argument's type, its element's or its array's.
pub const FUNCTIONS: &[(&str, &str, &str, Body)] = &[
    ("version", "", "text", Constant(VERSION)),
    ("current_schema", "", "name", Constant("public")),
    ("current_database current_catalog current_user session_user user", "", "name", Constant(OWNER)),
    ("current_schemas", "bool", "_name", Strict(|all, it| Ok(schemas(all, it[0].is_true())))),
    ("current_setting", "text", "text", Strict(current_setting)),
    ("set_config", "text text bool", "text", Strict(set_config)),
    (
        "pg_my_temp_schema",
        "",
        "oid",
        Strict(|all, _| Ok(if all.has_temporary() { TEMPORARY.1 } else { 0 }.into())),
    ),
    ("pg_backend_pid", "", "int4", Strict(|_, _| Ok(i64::from(std::process::id()).into()))),
    ("pg_advisory_unlock_all", "", "void", Constant("")),
    ("pg_encoding_to_char", "int4", "name", Strict(|_, it| known((it[0].int() == 6).then(|| "UTF8".into())))),
    (
        "pg_get_userbyid",
        "oid",
        "name",
        Strict(|all, it| known(all.find("pg_roles", ("oid", &it[0]), "rolname"))),
    ),
    ("pg_table_is_visible", "oid", "bool", Strict(|all, it| Ok(exists(all, "pg_class", &it[0])))),
    ("pg_type_is_visible", "oid", "bool", Strict(|all, it| Ok(exists(all, "pg_type", &it[0])))),
    ("pg_collation_is_visible", "oid", "bool", Strict(|all, it| Ok(exists(all, "pg_collation", &it[0])))),
    ("pg_function_is_visible pg_statistics_obj_is_visible", "oid", "bool", OfNothing),
    ("pg_relation_is_publishable", "regclass", "bool", Strict(|_, _| Ok(false.into()))),
    ("pg_get_viewdef", "oid ? bool", "text", Strict(view_definition)),
    ("pg_get_expr", "pg_node_tree oid ? bool", "text", OfNothing),
    ("pg_get_constraintdef pg_get_ruledef pg_get_triggerdef", "oid ? bool", "text", OfNothing),
    ("pg_get_indexdef", "oid ? int4 bool", "text", OfNothing),
    ("pg_get_serial_sequence", "text text", "text", OfNothing),
    (
        "pg_get_function_arguments pg_get_function_identity_arguments pg_get_functiondef",
        "oid",
        "text",
        OfNothing,
    ),
    (
        "pg_get_function_result pg_get_function_sqlbody pg_get_statisticsobjdef_columns",
        "oid",
        "text",
        OfNothing,
    ),
    ("obj_description shobj_description", "oid ? name", "text", OfNothing),
    ("pg_relation_size pg_table_size pg_total_relation_size", "regclass", "int8", OfNothing),
    ("pg_size_pretty", "int8", "text", Strict(UNCOMPUTED)),
    ("col_description", "oid int4", "text", OfNothing),
    ("format_type", "oid int4", "text", Lenient(format_type)),
    ("to_regtype", "text", "regtype", Strict(|all, it| Ok(all.read(it[0].text(), &Type::REGTYPE).into()))),
    ("to_regclass", "text", "regclass", Strict(|all, it| Ok(all.read(it[0].text(), &Type::REGCLASS).into()))),
    ("quote_ident", "text", "text", Strict(|_, it| Ok(casts::quoted(it[0].text()).into()))),
    ("length", "text", "int4", Strict(|_, it| Ok((it[0].text().chars().count() as i64).into()))),
    ("lower", "text", "text", Strict(|_, it| Ok(it[0].text().to_ascii_lowercase().into()))),
    ("upper", "text", "text", Strict(|_, it| Ok(it[0].text().to_ascii_uppercase().into()))),
    ("btrim", "text ? text", "text", Strict(|_, it| Ok(it[0].text().trim_matches(trimmed(it)).into()))),
    ("ltrim", "text ? text", "text", Strict(|_, it| Ok(it[0].text().trim_start_matches(trimmed(it)).into()))),
    ("rtrim", "text ? text", "text", Strict(|_, it| Ok(it[0].text().trim_end_matches(trimmed(it)).into()))),
    ("replace", "text text text", "text", Strict(replace)),
    ("substring", "text text ? text", "text", Strict(UNCOMPUTED)),
    ("substr substring", "text int4 ? int4", "text", Strict(substring)),
    ("abs", "int2", "int2", Strict(|_, it| casts::in_range(it[0].int().abs(), &Type::INT2))),
    ("abs", "int4", "int4", Strict(|_, it| casts::in_range(it[0].int().abs(), &Type::INT4))),
    ("abs", "int8", "int8", Strict(|_, it| known(it[0].int().checked_abs().map(Value::Int)))),
    ("array_length array_upper", "anyarray int4", "int4", Strict(|_, it| Ok(length(it).into()))),
    ("array_lower", "anyarray int4", "int4", Strict(|_, it| Ok(length(it).map(|_| 1).into()))),
    ("array_to_string", "anyarray text", "text", Strict(array_to_string)),
    ("format", "text ? any ...", "text", Lenient(UNCOMPUTED)),
    ("json_build_object", "? any ...", "json", Lenient(UNCOMPUTED)),
    ("unnest", "anyarray", "element", Set(|_, it| Ok(it[0].clone()))),
    ("generate_series", "int4 int4", "int4", Set(|all, it| series(all, it[0].int(), it[1].int()))),
    ("generate_subscripts", "anyarray int4", "int4", Set(|all, it| series(all, 1, length(it).unwrap_or(0)))),
    ("information_schema._pg_expandarray", "_int2", "record", Set(UNCOMPUTED)),
    ("count", "any", "int8", Aggregate(|rows| Ok((present(rows).count() as i64).into()))),
    ("min", "any", "any", Aggregate(|rows| Ok(present(rows).min().cloned().into()))),
    ("max", "any", "any", Aggregate(|rows| Ok(present(rows).max().cloned().into()))),
    ("bool_and every", "bool", "bool", Aggregate(|rows| Ok(present(rows).min().cloned().into()))),
    ("bool_or", "bool", "bool", Aggregate(|rows| Ok(present(rows).max().cloned().into()))),
    ("sum", "int4", "int8", Aggregate(sum)),
    ("sum", "numeric", "numeric", Aggregate(sum)),
    ("string_agg", "text text", "text", Aggregate(string_agg)),
    ("array_agg", "any", "array", Aggregate(array_agg)),
];

/// Whether a query that calls this, and reads no table, is a question about the catalog.
pub fn is_of_catalog(name: &str) -> bool {
    const OTHERS: &str = "current_catalog current_database current_schema current_schemas current_setting current_user \
                          col_description format_type obj_description session_user set_config to_regclass to_regtype version";
    name.starts_with("pg_") || OTHERS.split(' ').any(|other| other == name)
}

fn known(value: Option<Value>) -> Result<Value> {
    value.ok_or_else(|| "a function of an unknown object, or of too large a number".into())
}

fn exists(contents: &Contents, table: &str, oid: &Value) -> Value {
    contents.find(table, ("oid", oid), "oid").map(|_| true).into()
}

fn schemas(contents: &Contents, with_implicit: bool) -> Value {
    let implicit = contents.has_temporary().then_some(TEMPORARY.0).into_iter().chain(["pg_catalog"]);
    Value::Array(implicit.filter(|_| with_implicit).chain([PUBLIC.0]).map(Value::from).collect())
}

fn current_setting(contents: &Contents, arguments: &[Value]) -> Result<Value> {
    contents
        .settings
        .show(&arguments[0].text().to_lowercase())
        .map(Value::from)
        .map_err(|error| error.message)
}

/// Only for the settings that change nothing.
fn set_config(_: &Contents, arguments: &[Value]) -> Result<Value> {
    let name = arguments[0].text().to_lowercase();
    refuse_if(!settings::is_harmless(&name), format_args!("set_config; write SET {name}"))?;
    settings::check_interval_style(&name, arguments[1].text()).map_err(|error| error.message)?;
    Ok(arguments[1].clone())
}

fn view_definition(contents: &Contents, arguments: &[Value]) -> Result<Value> {
    let name = contents.find("pg_class", ("oid", &arguments[0]), "relname");
    Ok(name.and_then(|name| contents.find("pg_views", ("viewname", &name), "definition")).into())
}

fn format_type(_: &Contents, arguments: &[Value]) -> Result<Value> {
    let ty = match arguments[0] {
        Value::Int(0) => return Ok("-".into()),
        Value::Int(oid) => Type::from_oid(oid as u32).ok_or("format_type of an unknown type")?,
        _ => return Ok(Value::Null),
    };
    let (name, packed) = (types::spelling(&ty), arguments[1].int() - MODIFIER_BASE);
    Ok(Value::from(match (ty, &arguments[1]) {
        (Type::BPCHAR, Value::Int(..0)) => "bpchar".to_owned(),
        (_, Value::Null | Value::Int(..0)) => name,
        (Type::NUMERIC, _) if packed >= 0 && packed & 0xFFFF <= 1000 => {
            format!("{name}({},{})", packed >> 16, packed & 0xFFFF)
        }
        (Type::BPCHAR | Type::VARCHAR, _) if packed > 0 => format!("{name}({packed})"),
        _ => return Err("format_type of an unknown modifier".into()),
    }))
}

fn trimmed(arguments: &[Value]) -> impl Fn(char) -> bool {
    |character| arguments.get(1).map_or(" ", Value::text).contains(character)
}

fn replace(contents: &Contents, arguments: &[Value]) -> Result<Value> {
    let [text, old, new] = [0, 1, 2].map(|place| arguments[place].text());
    if old.is_empty() {
        return Ok(text.into());
    }
    contents.spend_bytes(text.matches(old).count() * new.len()).map(|()| text.replace(old, new).into())
}

fn substring(_: &Contents, arguments: &[Value]) -> Result<Value> {
    let (from, count) = (arguments[1].int(), arguments.get(2).map(Value::int));
    refuse_if(count.is_some_and(|count| count < 0), "a negative length")?;
    let places = from..count.map_or(i64::MAX, |count| from + count);
    let kept = arguments[0].text().chars().zip(1..).filter(|(_, place)| places.contains(place));
    Ok(kept.map(|(character, _)| character).collect::<String>().into())
}

/// Of an array, in a dimension.
fn length(arguments: &[Value]) -> Option<i64> {
    Some(arguments[0].elements().len() as i64).filter(|&length| length > 0 && arguments[1].int() == 1)
}

/// The elements have been made texts.
fn array_to_string(contents: &Contents, arguments: &[Value]) -> Result<Value> {
    let texts: Vec<&str> =
        arguments[0].elements().iter().filter(|it| !it.is_null()).map(Value::text).collect();
    contents.spend_bytes(texts.len() * arguments[1].bytes()).map(|()| texts.join(arguments[1].text()).into())
}

fn series(contents: &Contents, first: i64, last: i64) -> Result<Value> {
    contents
        .spend((last - first).max(0) as usize)
        .map(|()| Value::Array((first..=last).map(Value::Int).collect()))
}

/// The first arguments that are not NULL.
fn present(rows: &[Vec<Value>]) -> impl Iterator<Item = &Value> {
    rows.iter().map(|row| &row[0]).filter(|value| !value.is_null())
}

fn sum(rows: &[Vec<Value>]) -> Result<Value> {
    present(rows).try_fold(Value::Null, |sum, term| known(sum.int().checked_add(term.int()).map(Value::Int)))
}

fn string_agg(rows: &[Vec<Value>]) -> Result<Value> {
    let mut parts =
        rows.iter().filter(|row| !row[0].is_null()).flat_map(|row| [row[1].text(), row[0].text()]);
    Ok(parts.next().map(|_first_separator| parts.collect::<String>()).into())
}

fn array_agg(rows: &[Vec<Value>]) -> Result<Value> {
    Ok(rows.first().map(|_| Value::Array(rows.iter().map(|row| row[0].clone()).collect())).into())
}
