//! `real`. PostgreSQL makes a `double precision` of it beside any other number, and in most functions.
//!
//! That is all that it can do here. It has a kind of its own, so whatever does not ask for [`Typed::widened`] refuses it.

use super::*;

/// The calls of one number that have no form for a `real`, or whose result is of another type.
const WIDENING: [&str; 15] = [
    "as bigint",
    "as double",
    "as integer",
    "as smallint",
    "ceil",
    "ceiling",
    "exp",
    "floor",
    "ln",
    "log",
    "log10",
    "round",
    "sign",
    "sqrt",
    "trunc",
];

/// `CAST(value AS real)`. A number whose digits vary might be too small to have all the bits of one.
pub(super) fn cast(value: Typed) -> Result<Typed> {
    if value.kind == Kind::Real {
        return Ok(value);
    }
    let is_minus = value.as_text().is_some_and(|text| text.contains('-'));
    let Number { scalar, ty } = value.number()?;
    if ty.is_float() || scalar.ty() == Type::Double || is_minus && scalar.as_number() == Some(0) {
        return Err(unsupported());
    }
    Ok(Typed { scalar: Scalar::Call(Function::Real, vec![scalar]), kind: Kind::Real })
}

/// The arguments of a call on numbers, with a `double precision` for each `real` of which PostgreSQL makes one.
pub(super) fn arguments(name: &str, arguments: Vec<Typed>) -> Vec<Typed> {
    let widens = match (name, &arguments[..]) {
        ("+" | "-" | "*" | "/", [a, b]) => [a, b].iter().any(|it| matches!(it.kind, Kind::Number(_))),
        ("power" | "pow", _) => true,
        (_, [_]) => WIDENING.contains(&name),
        _ => false,
    };
    if widens { arguments.into_iter().map(Typed::widened).collect() } else { arguments }
}

pub(super) fn unsupported() -> SqlError {
    SqlError::unsupported("this use of the type real").help("cast to DOUBLE PRECISION")
}

impl Typed {
    /// The `double precision` of a `real`, and any other value as it is.
    pub(super) fn widened(self) -> Typed {
        if self.kind == Kind::Real { Typed { kind: Kind::Number(NumberType::Float), ..self } } else { self }
    }
}
