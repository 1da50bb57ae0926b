//! Functions of text.

use super::typed::exactly;
use super::*;

/// The calls that this file handles.
pub(super) const NAMES: &[&str] = &[
    "as text",
    "btrim",
    "char_length",
    "character_length",
    "concat",
    "ends_with",
    "ilike",
    "left",
    "length",
    "like",
    "lower",
    "ltrim",
    "replace",
    "right",
    "rtrim",
    "split_part",
    "starts_with",
    "strpos",
    "substr",
    "substring",
    "to_char",
    "upper",
    "||",
];

pub(super) fn call(name: &str, mut arguments: Vec<Typed>) -> Result<Scalar> {
    let empty = || Scalar::Literal(Constant::Text(String::new()), Type::Text);
    if matches!(name, "||" | "concat") {
        if arguments.len() > MAX_DEPTH {
            return Err(SqlError::too_complex());
        }
        // CONCAT skips a NULL, where || gives one.
        let or_empty = |text| {
            if name == "concat" { Scalar::Call(Function::Coalesce, vec![text, empty()]) } else { text }
        };
        let texts: Vec<_> =
            arguments.into_iter().map(|value| to_text(value).map(or_empty)).collect::<Result<_>>()?;
        return Ok(texts
            .into_iter()
            .reduce(|a, b| Scalar::Call(Function::Concat, vec![a, b]))
            .unwrap_or_else(empty));
    }
    if name == "to_char" {
        return exactly(arguments)
            .and_then(|[date, format]| to_char(dates::date(date)?, &constant(&format)?));
    }
    let rest = arguments.split_off(arguments.len().min(1));
    let [first] = exactly(arguments)?;
    let text = if name == "as text" { to_text(first)? } else { first.expect(Type::Text)? };
    let function = match (name, rest.as_slice()) {
        ("as text", []) => return Ok(text),
        ("like" | "ilike" | "starts_with" | "ends_with", [pattern, ..])
            if simplify(pattern.scalar.clone()) == Scalar::null(Type::Text) =>
        {
            return Ok(Scalar::null(Type::Boolean));
        }
        ("like", [pattern, escape]) => return like(text, &constant(pattern)?, &constant(escape)?),
        ("ilike", [pattern, escape]) => {
            let (pattern, escape) =
                (constant(pattern)?.to_ascii_lowercase(), constant(escape)?.to_ascii_lowercase());
            return like(Scalar::Call(Function::Lower, vec![text]), &pattern, &escape);
        }
        ("starts_with" | "ends_with", [part]) => {
            let mut pattern: Vec<_> = constant(part)?.bytes().map(Pattern::Byte).collect();
            pattern.insert(if name == "ends_with" { 0 } else { pattern.len() }, Pattern::AnyMany);
            return Ok(Scalar::Like(Box::new(text), pattern));
        }
        ("strpos", [part]) => {
            return Ok(Scalar::Call(Function::Position, vec![text, part.clone().expect(Type::Text)?]));
        }
        ("replace", [old, new]) => {
            return Ok(Scalar::Call(Function::Replace, vec![text, literal(old)?, literal(new)?]));
        }
        ("split_part", [separator, field]) => {
            let field: u32 = field.clone().constant()?;
            let skip =
                field.checked_sub(1).ok_or_else(|| SqlError::new("field position must not be zero"))?;
            return Ok(Scalar::Call(Function::Field { skip }, vec![text, literal(separator)?]));
        }
        ("length" | "char_length" | "character_length", []) => Function::Length,
        ("upper", []) => Function::Upper,
        ("lower", []) => Function::Lower,
        ("btrim" | "ltrim" | "rtrim", []) => {
            Function::Trim { leading: name != "rtrim", trailing: name != "ltrim" }
        }
        ("left" | "as text", [count]) => {
            Function::Substring { skip: 0, take: Some(count.clone().constant()?) }
        }
        ("right", [count]) => Function::Right(count.clone().constant()?),
        ("substring" | "substr", [from, count @ ..]) if count.len() <= 1 => {
            // Positions before the first count toward the length, though nothing is there.
            let from: i32 = from.clone().constant()?;
            let count: Option<u32> = count.first().map(|count| count.clone().constant()).transpose()?;
            let before = from.min(1).abs_diff(1);
            Function::Substring {
                skip: from.max(1).abs_diff(1),
                take: count.map(|count| count.saturating_sub(before)),
            }
        }
        _ => return Err(SqlError::unsupported(format!("{name} with {} arguments", rest.len() + 1))),
    };
    Ok(Scalar::Call(function, vec![text]))
}

/// The formats that are a stretch of a date's usual text.
fn to_char(date: Scalar, format: &str) -> Result<Scalar> {
    let known = ["YYYY-MM-DD", "YYYY-MM", "YYYY", "MM-DD", "MM", "DD"];
    let skip = known[0].find(format).filter(|_| known.contains(&format));
    let skip = skip.ok_or_else(|| SqlError::unsupported(format!("the format '{format}'")))?;
    let stretch = Function::Substring { skip: skip as u32, take: Some(format.len() as u32) };
    Ok(Scalar::Call(stretch, vec![date.cast(Type::Text)]))
}

fn to_text(value: Typed) -> Result<Scalar> {
    match value.kind {
        Kind::Plain | Kind::Null | Kind::Literal if value.scalar.ty() != Type::Double => {
            Ok(value.scalar.cast(Type::Text))
        }
        _ => Err(SqlError::unsupported(format!("making text of a {}", value.type_name()))),
    }
}

fn constant(value: &Typed) -> Result<String> {
    match simplify(value.clone().expect(Type::Text)?) {
        Scalar::Literal(Constant::Text(text), _) => Ok(text),
        _ => Err(SqlError::unsupported("a pattern that is neither constant nor from a small public table")),
    }
}

fn literal(value: &Typed) -> Result<Scalar> {
    Ok(Scalar::Literal(Constant::Text(constant(value)?), Type::Text))
}

fn like(text: Scalar, pattern: &str, escape: &str) -> Result<Scalar> {
    if escape.len() > 1 {
        return Err(SqlError::new(format!("the escape '{escape}' is more than one character")));
    }
    let (mut bytes, mut elements) = (pattern.bytes(), Vec::new());
    while let Some(byte) = bytes.next() {
        elements.push(match byte {
            _ if escape.as_bytes() == [byte] => Pattern::Byte(
                bytes.next().ok_or_else(|| SqlError::new(format!("'{pattern}' ends in its escape")))?,
            ),
            b'%' if elements.last() == Some(&Pattern::AnyMany) => continue,
            b'%' => Pattern::AnyMany,
            b'_' => Pattern::AnyOne,
            _ => Pattern::Byte(byte),
        });
    }
    Ok(Scalar::Like(Box::new(text), elements))
}
