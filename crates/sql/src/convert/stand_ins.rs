//! Calls on values of which only the types are known, for [`super::parameters`].

use datafusion_sql::sqlparser::ast;

use super::*;
use crate::catalog::{AGGREGATES, WINDOWS};

/// The types that read a quoted constant, by their names in PostgreSQL's catalog, and the cast to each.
const READERS: [(&str, &str); 9] = [
    ("bool", "as boolean"),
    ("int2", "as smallint"),
    ("int4", "as integer"),
    ("int8", "as bigint"),
    ("numeric", "as numeric"),
    ("float8", "as double"),
    ("date", "date"),
    ("timestamp", "as timestamp"),
    ("interval", "interval"),
];
const OTHERS: [(&str, &str); 5] = [
    ("text", "as text"),
    ("varchar", "as text"),
    ("bpchar", "as bpchar"),
    ("float4", "as real"),
    ("timestamptz", "as timestamp"),
];

/// A quoted constant, or a bare NULL.
pub(super) fn untyped(text: Option<&str>) -> Typed {
    match text {
        Some(text) => {
            Typed { scalar: Scalar::Literal(Constant::Text(text.into()), Type::Text), kind: Kind::Literal }
        }
        None => Typed { scalar: Scalar::null(Type::Text), kind: Kind::Null },
    }
}

/// A NULL of this type.
pub(super) fn stand_in(ty: &str) -> Result<Typed> {
    let (_, cast) =
        READERS.iter().chain(&OTHERS).find(|it| it.0 == ty).ok_or_else(|| SqlError::unsupported(ty))?;
    calls::call(cast, vec![untyped(None)])
}

pub(super) fn literal(constant: &ast::Value) -> Result<Typed> {
    match constant {
        ast::Value::Boolean(truth) => Ok(Scalar::boolean(*truth).into()),
        ast::Value::Number(digits, _) => {
            let read = |ty| untyped(Some(digits)).like(&stand_in(ty)?);
            read("int4").or_else(|_| read("int8")).or_else(|_| read("numeric"))
        }
        ast::Value::SingleQuotedString(text) => Ok(untyped(Some(text))),
        _ => Ok(untyped(None)),
    }
}

/// The type that a call gives to its argument in this `place`, which has none. `None` if several would do.
pub(super) fn asked(name: &str, mut arguments: Vec<Typed>, place: usize) -> Option<&'static str> {
    let is_padded =
        !text::NAMES.contains(&name) && arguments.iter().any(|it| matches!(it.kind, Kind::Padded(_)));
    // Only a text can be spelled so. Any other type's reader fails on it, each in its own words.
    let probe = untyped(Some("?"));
    arguments[place] = probe.clone();
    let error = evaluate(name, arguments).err();
    let has_read_it = |ty: &&str| stand_in(ty).and_then(|model| probe.clone().like(&model)).err() == error;
    match name {
        "is null" | "count" | "concat" => None,
        _ if error == probe.check_typed().err() => None,
        _ if error.as_ref().is_some_and(|error| error.cause == crate::Cause::UntypedNull) => None,
        "as real" => Some("float4"),
        _ if name == "as bpchar" || is_padded && error.is_none() => Some("bpchar"),
        _ => READERS.iter().map(|it| it.0).find(has_read_it).or(Some("text")),
    }
}

/// A value of the call's type. It may be an aggregate or a window function.
pub(super) fn evaluate(name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
    let all_as =
        |values: &[Typed], ty| values.iter().try_for_each(|it| it.clone().like(&stand_in(ty)?).map(drop));
    match name {
        "count" | "row_number" | "rank" | "dense_rank" => stand_in("int8"),
        "grouping" | "ntile" => all_as(&arguments, "int4").and(stand_in("int4")),
        "percent_rank" | "cume_dist" => stand_in("float8"),
        "joined interval" => stand_in("interval"),
        "mode" | "arg_min" | "arg_max" if !arguments.is_empty() => Ok(arguments.swap_remove(0).settled()),
        "percentile_disc" => all_as(&arguments[..1], "float8").map(|()| arguments.swap_remove(1)),
        _ if name == "percentile_cont" || statistics::handles(name) => {
            all_as(&arguments, "float8").and(stand_in(if name == "regr_count" { "int8" } else { "float8" }))
        }
        // A value of another row, with an offset and a default.
        _ if WINDOWS.contains(&name) => {
            if arguments.len() > 1 {
                all_as(&[arguments.remove(1)], "int4")?;
            }
            calls::call("coalesce", arguments)
        }
        _ if AGGREGATES.contains(&name) => {
            grouping::function(name, arguments).map(|(_, value)| value.settled())
        }
        _ => calls::call(name, arguments),
    }
}
