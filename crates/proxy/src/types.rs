//! PostgreSQL's types, and their names.

use std::sync::LazyLock;

use postgres_types::{Kind, Type};

/// Above the OID of every built-in type.
const MAX_OID: u32 = 7000;
static BUILT_IN: LazyLock<Vec<Type>> = LazyLock::new(|| (0..MAX_OID).filter_map(Type::from_oid).collect());

/// SQL's names, where they are not the catalog's. PostgreSQL writes the first of each type.
const SQL_NAMES: [(&str, &str); 19] = [
    ("bigint", "int8"),
    ("boolean", "bool"),
    ("\"char\"", "char"),
    ("character", "bpchar"),
    ("character varying", "varchar"),
    ("double precision", "float8"),
    ("integer", "int4"),
    ("numeric", "numeric"),
    ("real", "float4"),
    ("smallint", "int2"),
    ("time without time zone", "time"),
    ("time with time zone", "timetz"),
    ("timestamp without time zone", "timestamp"),
    ("timestamp with time zone", "timestamptz"),
    ("char", "bpchar"),
    ("decimal", "numeric"),
    ("float", "float8"),
    ("information_schema.sql_identifier", "name"),
    ("int", "int4"),
];

/// By its name in the catalog, such as `int4` or `_int4`.
pub fn named(name: &str) -> Option<Type> {
    BUILT_IN.iter().find(|ty| ty.name() == name).cloned()
}

/// By its name in a cast, with no length or precision.
pub fn spelled(name: &str) -> Option<Type> {
    let name = name.trim().to_lowercase();
    match name.trim_start_matches("pg_catalog.") {
        name if let Some(name) = name.strip_suffix("[]") => array_of(&spelled(name)?),
        name => named(SQL_NAMES.iter().find(|it| it.0 == name).map_or(name, |it| it.1)),
    }
}

/// By its name in `PREPARE`. A parameter has no length or precision, but that of a `float` chooses its type.
pub fn of_parameter(name: &str) -> Option<Type> {
    let Some((start, rest)) = name.split_once('(') else { return spelled(name) };
    let (precision, end) = rest.split_once(')')?;
    if start.trim().eq_ignore_ascii_case("float")
        && precision.trim().parse::<u32>().ok()? <= f32::MANTISSA_DIGITS
    {
        return spelled(&format!("real{end}"));
    }
    spelled(&format!("{}{end}", start.trim_end()))
}

/// The inverse of [`spelled`].
pub fn spelling(ty: &Type) -> String {
    match element_of(ty) {
        Some(element) => spelling(element) + "[]",
        None => SQL_NAMES.iter().find(|it| it.1 == ty.name()).map_or(ty.name(), |it| it.0).to_owned(),
    }
}

pub fn array_of(element: &Type) -> Option<Type> {
    named(&format!("_{}", element.name()))
}

pub fn element_of(array: &Type) -> Option<&Type> {
    if let Kind::Array(element) = array.kind() { Some(element) } else { None }
}
