//! NULL where a call takes a constant, such as a unit or a format. The call is then NULL too.
//!
//! A client that asks for the columns of a prepared statement has NULL for every parameter.

use super::*;

/// Puts a valid constant for each such NULL, so that the call can be given its type. Returns whether there was any.
pub(super) fn replace(name: &str, arguments: &mut [Typed]) -> bool {
    let text = |text: &str| Scalar::Literal(Constant::Text(text.into()), Type::Text);
    let is_of_number = arguments.first().is_some_and(|first| matches!(first.kind, Kind::Number(_)));
    let (is_alone, mut has_null) = (arguments.len() == 1, false);
    for (place, argument) in arguments.iter_mut().enumerate() {
        let valid = match (name, place) {
            ("date_trunc" | "date_part" | "date_diff" | "datediff", 0) => text("day"),
            ("interval", 0) => text(if is_alone { "1 day" } else { "1" }),
            ("round" | "trunc" | "left" | "right" | "lpad", 1)
            | ("substring" | "substr", 1 | 2)
            | ("split_part", 2) => Scalar::integer(1),
            ("to_char", 1) if is_of_number => text("0"),
            ("to_char" | "to_date", 1) => text("YYYY"),
            ("regexp" | "regexp_like", 1 | 2) => text("c"),
            ("replace", 1 | 2)
            | ("lpad", 2)
            | ("split_part" | "starts_with" | "ends_with" | "btrim" | "ltrim" | "rtrim", 1)
            | ("like" | "ilike" | "similar", 1 | 2) => text(if place == 1 { "a" } else { "b" }),
            _ => continue,
        };
        let is_null = argument.scalar.columns().is_empty()
            && matches!(simplify(argument.scalar.clone()), Scalar::Literal(Constant::Null, _));
        if is_null && (argument.kind == Kind::Null || argument.scalar.ty() == valid.ty()) {
            (*argument, has_null) = (valid.into(), true);
        }
    }
    has_null
}
