//! Functions of text.

use super::typed::exactly;
use super::*;
use crate::regex::{self, Regex};

const MAX_PADDED_LENGTH: u32 = 64;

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
    "lpad",
    "ltrim",
    "regexp",
    "regexp_like",
    "replace",
    "right",
    "rtrim",
    "similar",
    "split_part",
    "starts_with",
    "strpos",
    "substr",
    "substring",
    "to_char",
    "to_date",
    "upper",
    "||",
];

pub(super) fn call(name: &str, mut arguments: Vec<Typed>) -> Result<Scalar> {
    let empty = || text_literal("");
    if matches!(name, "||" | "concat") {
        if arguments.len() > MAX_DEPTH {
            return Err(SqlError::too_complex());
        }
        if arguments.is_empty() {
            return Err(SqlError::new("expected at least one argument"));
        }
        // CONCAT skips a NULL, where || gives one.
        let or_empty = |text| {
            if name == "concat" { Scalar::Call(Function::Coalesce, vec![text, empty()]) } else { text }
        };
        // CONCAT writes a Boolean as it is shown, in one letter.
        let text = |value: Typed| match value.scalar.ty() {
            Type::Boolean if name == "concat" => Ok(stretch(to_text(value)?, 0, Some(1))),
            _ if name == "concat" => to_text(value.with_padding()?),
            _ => to_text(value),
        };
        let texts: Vec<_> =
            arguments.into_iter().map(|value| text(value).map(or_empty)).collect::<Result<_>>()?;
        return Ok(texts
            .into_iter()
            .reduce(|a, b| Scalar::Call(Function::Concat, vec![a, b]))
            .unwrap_or_else(empty));
    }
    if name == "to_char" {
        let [value, format] = exactly(arguments)?;
        value.check_typed()?;
        return match value.kind {
            Kind::Number(_) => zero_padded(value.number()?, &constant(&format)?),
            _ => to_char::of_date(dates::date(value)?, &constant(&format)?),
        };
    }
    let rest = arguments.split_off(arguments.len().min(1));
    let [first] = exactly(arguments)?;
    let first =
        if matches!(name, "like" | "ilike" | "regexp" | "similar") { first.with_padding()? } else { first };
    let text = if name == "as text" { to_text(first)? } else { first.expect(Type::Text)? };
    let function = match (name, rest.as_slice()) {
        ("as text", []) => return Ok(text),
        ("like" | "ilike", [pattern, escape]) => {
            let pattern = like_pattern(&constant(pattern)?, &constant(escape)?)?;
            if name == "like" {
                return Ok(Scalar::Like(Box::new(text), pattern));
            }
            let lower = |element| match element {
                Pattern::Byte(byte) => Pattern::Byte(byte.to_ascii_lowercase()),
                wildcard => wildcard,
            };
            let text = Scalar::Call(Function::Lower, vec![text]);
            return Ok(Scalar::Like(Box::new(text), pattern.into_iter().map(lower).collect()));
        }
        ("regexp" | "regexp_like", [pattern, flags @ ..]) if flags.len() <= 1 => {
            let ignores_case = match flags.first().map(constant).transpose()?.as_deref() {
                None | Some("" | "c") => false,
                Some("i") => true,
                Some(flags) => return Err(SqlError::unsupported(format!("the option '{flags}'"))),
            };
            return matches(text, constant(pattern)?, ignores_case);
        }
        ("similar", [pattern, escape]) => {
            return matches(text, regex::of_similar(&constant(pattern)?, &constant(escape)?)?, false);
        }
        ("starts_with" | "ends_with", [part]) => {
            let mut pattern: Vec<_> = constant(part)?.bytes().map(Pattern::Byte).collect();
            pattern.insert(if name == "ends_with" { 0 } else { pattern.len() }, Pattern::AnyMany);
            return Ok(Scalar::Like(Box::new(text), pattern));
        }
        ("to_date", [format]) => return to_date(text, &constant(format)?),
        ("substring", [pattern, ..]) if pattern.scalar.ty() == Type::Text && pattern.kind != Kind::Null => {
            let help = "a text after FROM is a regular expression; give a position as a number";
            return Err(SqlError::unsupported("SUBSTRING by a pattern").help(help));
        }
        ("strpos", [part]) => {
            return Ok(Scalar::Call(Function::Position, vec![text, part.clone().expect(Type::Text)?]));
        }
        ("replace", [old, new]) => {
            return Ok(Scalar::Call(Function::Replace, vec![text, literal(old)?, literal(new)?]));
        }
        ("lpad", [length, fill @ ..]) if fill.len() <= 1 => {
            let fill = fill.first().map_or(Ok(" ".to_owned()), constant)?;
            return left_padded(text, length.clone().constant::<i32>()?.max(0).unsigned_abs(), &fill);
        }
        ("split_part", [separator, field]) => {
            let field: i32 = field.clone().constant()?;
            let skip = field
                .unsigned_abs()
                .checked_sub(1)
                .ok_or_else(|| SqlError::new("field position must not be zero"))?;
            let function = if field < 0 { Function::FieldFromEnd { skip } } else { Function::Field { skip } };
            return Ok(Scalar::Call(function, vec![text, literal(separator)?]));
        }
        ("length" | "char_length" | "character_length", []) => Function::Length,
        ("upper", []) => Function::Upper,
        ("lower", []) => Function::Lower,
        ("btrim" | "ltrim" | "rtrim", []) => {
            Function::Trim { leading: name != "rtrim", trailing: name != "ltrim" }
        }
        ("btrim" | "ltrim" | "rtrim", [characters]) => {
            let function = Function::TrimListed { leading: name != "rtrim", trailing: name != "ltrim" };
            let listed = BTreeSet::from_iter(constant(characters)?.chars());
            return Ok(Scalar::Call(
                function,
                [text].into_iter().chain(listed.into_iter().map(text_literal)).collect(),
            ));
        }
        ("left" | "as text", [count]) => match count.clone().constant::<i32>()? {
            count @ 0.. => Function::Substring { skip: 0, take: Some(count.unsigned_abs()) },
            count => Function::WithoutLast(count.unsigned_abs()),
        },
        ("right", [count]) => match count.clone().constant::<i32>()? {
            count @ 0.. => Function::Right(count.unsigned_abs()),
            count => Function::Substring { skip: count.unsigned_abs(), take: None },
        },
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

fn matches(text: Scalar, pattern: String, ignores_case: bool) -> Result<Scalar> {
    Regex::parse(&pattern, ignores_case)?;
    Ok(Scalar::Call(Function::Matches { ignores_case }, vec![text, text_literal(pattern)]))
}

fn stretch(text: Scalar, skip: u32, take: Option<u32>) -> Scalar {
    Scalar::Call(Function::Substring { skip, take }, vec![text])
}

/// `LPAD`: the text cut to `length` characters, after as much of the repeated `fill` as it lacks.
fn left_padded(text: Scalar, length: u32, fill: &str) -> Result<Scalar> {
    if length > MAX_PADDED_LENGTH {
        return Err(SqlError::unsupported(format!("LPAD to over {MAX_PADDED_LENGTH} characters")));
    }
    let text = stretch(text, 0, Some(length));
    let filling = |count: u32| text_literal(String::from_iter(fill.chars().cycle().take(count as usize)));
    let after = |filling| Scalar::Call(Function::Concat, vec![filling, text.clone()]);
    // Any stretch of one repeated character is like any other, so it can be cut afterwards.
    if fill.chars().count() <= 1 {
        return Ok(Scalar::Call(Function::Right(length), vec![after(filling(length))]));
    }
    let own = Scalar::Call(Function::Length, vec![text.clone()]);
    let branch = |count: u32| {
        (own.clone().compare(Comparison::Eq, Scalar::integer((length - count).into())), filling(count))
    };
    Ok(after(Scalar::Case { branches: (0..=length).map(branch).collect(), otherwise: Box::new(filling(0)) }))
}

pub(super) fn text_literal(text: impl Into<String>) -> Scalar {
    Scalar::Literal(Constant::Text(text.into()), Type::Text)
}

/// `TO_CHAR(number, '0000')`: a minus or a space, and so many digits. `FM` before them drops the space.
fn zero_padded(number: Number, format: &str) -> Result<Scalar> {
    let zeros = format.strip_prefix("FM").unwrap_or(format);
    if !(1..=15).contains(&zeros.len()) || zeros.bytes().any(|symbol| symbol != b'0') {
        return Err(SqlError::unsupported(format!("the format '{format}'")));
    }
    if number.ty == NumberType::FloatWithSignedZero
        || number.ty.is_float() && number.scalar.ty() != Type::Integer
    {
        return Err(SqlError::unsupported("TO_CHAR of a double precision").help("cast it to NUMERIC"));
    }
    let (value, width) = (number.nearest_integer(), zeros.len() as u32);
    let (size, limit) =
        (Scalar::Call(Function::Abs, vec![value.clone()]), Scalar::integer(10_i128.pow(width)));
    let padded = size.clone().arithmetic(Arithmetic::Add, limit.clone()).cast(Type::Text);
    let digits = Scalar::Call(Function::Right(width), vec![padded]);
    let digits = size.compare(Comparison::Ge, limit).choose(text_literal("#".repeat(zeros.len())), digits);
    let plus = text_literal(if zeros == format { " " } else { "" });
    let sign = value.compare(Comparison::Lt, Scalar::integer(0)).choose(text_literal("-"), plus);
    Ok(Scalar::Call(Function::Concat, vec![sign, digits]))
}

/// The formats of `YYYY`, `MM` and `DD` in any order, with one kind of separator or with none.
fn to_date(text: Scalar, format: &str) -> Result<Scalar> {
    const NAMES: [&str; 3] = ["YYYY", "MM", "DD"];
    const SEPARATORS: [&str; 3] = ["-", "/", "."];
    let unsupported = || SqlError::unsupported(format!("the format '{format}'"));
    let pattern = format.to_ascii_uppercase();
    let separator = SEPARATORS.into_iter().find(|separator| pattern.contains(separator));
    let mut names: Vec<&str> = NAMES.into_iter().filter(|name| pattern.contains(name)).collect();
    names.sort_by_key(|name| pattern.find(name));
    // To PostgreSQL, `Mm` and `Dd` are other things.
    let has_one_case = |name: &&str| format.contains(name) || format.contains(&name.to_ascii_lowercase());
    if !names.contains(&"YYYY")
        || !names.iter().all(has_one_case)
        || names.join(separator.unwrap_or_default()) != pattern
    {
        return Err(unsupported());
    }
    let mut text = Scalar::Call(Function::Trim { leading: true, trailing: true }, vec![text]);
    let replaced =
        |text, old, new| Scalar::Call(Function::Replace, vec![text, text_literal(old), text_literal(new)]);
    let field =
        |text, skip, separator| Scalar::Call(Function::Field { skip }, vec![text, text_literal(separator)]);
    text = match separator {
        // One separator stands for any.
        Some(own) => {
            SEPARATORS.into_iter().filter(|it| *it != own).fold(text, |text, it| replaced(text, it, own))
        }
        // PostgreSQL would skip any kind of space, and read each later part from another place. Here it is an error.
        None => {
            [" ", "\t", "\n", "\x0b", "\x0c", "\r"].into_iter().fold(text, |text, it| replaced(text, it, "?"))
        }
    };
    let part = |name: &str| {
        let Some(place) = names.iter().position(|present| *present == name) else {
            return Scalar::integer(1);
        };
        let digits = match separator {
            // A time of day after the last part is ignored.
            Some(separator) if place + 1 == names.len() => {
                let last = field(text.clone(), place as u32, separator);
                let last = Scalar::Call(Function::Trim { leading: true, trailing: false }, vec![last]);
                field(field(last, 0, " "), 0, "T")
            }
            Some(separator) => field(text.clone(), place as u32, separator),
            None => {
                let take = if place + 1 == names.len() { None } else { Some(name.len() as u32) };
                stretch(text.clone(), names[..place].concat().len() as u32, take)
            }
        };
        Scalar::Call(Function::ReadInteger, vec![digits])
    };
    Ok(Scalar::Call(Function::MakeDate, NAMES.map(part).into()))
}

/// A number is made a text only if it is known which digits PostgreSQL would write.
pub(super) fn to_text(value: Typed) -> Result<Scalar> {
    let name = value.type_name();
    match (value.kind, value.scalar) {
        (Kind::Plain | Kind::Padded(_) | Kind::Null | Kind::Literal, scalar) => Ok(scalar.cast(Type::Text)),
        (
            Kind::Number(NumberType::VaryingNumeric),
            Scalar::Call(Function::Numeric(Numeric::Quotient), operands),
        ) => Ok(Scalar::Call(Function::QuotientText, operands)),
        (Kind::Number(NumberType::Float), scalar) if scalar.ty().scale() == Some(0) => {
            Ok(Scalar::Call(Function::Short, vec![scalar]).cast(Type::Text))
        }
        (Kind::Number(NumberType::Float), scalar) => Ok(Scalar::Call(Function::FloatText, vec![scalar])),
        (Kind::Number(ty), scalar) if ty <= NumberType::Numeric && scalar.ty() != Type::Double => {
            Ok(scalar.cast(Type::Text))
        }
        (Kind::Number(_), _) => {
            Err(SqlError::unsupported(format!("making text of a {name} whose digits vary"))
                .help("say how many it has: ROUND(CAST(x AS NUMERIC), 2)"))
        }
        _ => Err(SqlError::unsupported(format!("making text of a {name}"))),
    }
}

pub(super) fn constant(value: &Typed) -> Result<String> {
    match simplify(value.clone().expect(Type::Text)?) {
        Scalar::Literal(Constant::Text(text), _) => Ok(text),
        _ => Err(SqlError::unsupported("a pattern that is neither constant nor from a small public table")),
    }
}

fn literal(value: &Typed) -> Result<Scalar> {
    constant(value).map(text_literal)
}

fn like_pattern(pattern: &str, escape: &str) -> Result<Vec<Pattern>> {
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
    Ok(elements)
}
