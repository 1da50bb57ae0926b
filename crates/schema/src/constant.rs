//! The constants of a `CHECK` or an `INSERT`.

use std::ops::ControlFlow;

use sqlparser::ast::{
    CastKind, CharacterLength, DataType, ExactNumberInfo, Expr, TypedString, UnaryOperator, Value, VisitMut,
    visit_expressions_mut,
};

use crate::calendar::{parse_date, parse_timestamp};
use crate::{Datum, Type};

/// The text that PostgreSQL has for a literal, after any casts. It is then read as the column's type.
pub(crate) fn spelling(constant: &Expr) -> Result<String, String> {
    text_of(constant).ok_or_else(crate::check::unsupported)
}

/// A statement as earlier releases read it: each constant is the text that is written, whatever it is cast to.
pub(crate) fn without_casts<S: VisitMut + Clone>(statement: &S) -> S {
    let mut statement = statement.clone();
    let _ = visit_expressions_mut(&mut statement, |expr| {
        if let Some(text) = written(expr) {
            *expr = Expr::value(Value::SingleQuotedString(text));
        }
        ControlFlow::<()>::Continue(())
    });
    statement
}

fn written(constant: &Expr) -> Option<String> {
    match constant {
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => written(inner),
        Expr::UnaryOp { op: op @ (UnaryOperator::Minus | UnaryOperator::Plus), expr } => {
            Some(format!("{op}{}", written(expr)?))
        }
        Expr::TypedString(typed) => typed.value.clone().into_string(),
        Expr::Value(value) => match &value.value {
            Value::Number(..) | Value::Boolean(_) => Some(value.to_string()),
            other => other.clone().into_string(),
        },
        _ => None,
    }
}

fn text_of(constant: &Expr) -> Option<String> {
    match constant {
        Expr::Nested(inner) => text_of(inner),
        Expr::UnaryOp { op: UnaryOperator::Plus, expr } => number(&text_of(expr)?, None),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
            let text = number(&text_of(expr)?, None)?;
            text.strip_prefix('-').map(str::to_owned).or_else(|| number(&format!("-{text}"), None))
        }
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
            cast(text_of(expr)?, data_type)
        }
        Expr::TypedString(TypedString { data_type, value, uses_odbc_syntax: _ }) => {
            cast(value.clone().into_string()?, data_type)
        }
        Expr::Value(value) => match &value.value {
            Value::Number(digits, false) => number(digits, None),
            Value::Boolean(truth) => Some(truth.to_string()),
            other => other.clone().into_string(),
        },
        _ => None,
    }
}

fn cast(text: String, to: &DataType) -> Option<String> {
    use DataType::*;
    let cut = |length: &Option<CharacterLength>, unless_given: usize| {
        let most = match *length {
            Some(CharacterLength::IntegerLength { length, unit: None }) => length.try_into().ok()?,
            Some(_) => return None,
            None => unless_given,
        };
        Some(text.chars().take(most).collect::<std::string::String>())
    };
    match to {
        SmallInt(_) | Int(_) | Integer(_) | BigInt(_) | Int2(_) | Int4(_) | Int8(_) => number(&text, Some(0)),
        Numeric(digits) | Decimal(digits) | Dec(digits) => match *digits {
            ExactNumberInfo::None => number(&text, None),
            ExactNumberInfo::Precision(_) => number(&text, Some(0)),
            ExactNumberInfo::PrecisionAndScale(_, scale) => number(&text, Some(scale.try_into().ok()?)),
        },
        Real | Float4 | Float(ExactNumberInfo::Precision(..=24)) => float(&text, f32::DIGITS),
        Float(_) | Float8 | Double(_) | DoublePrecision => float(&text, f64::DIGITS),
        Text => Some(text),
        Varchar(length) | CharacterVarying(length) | CharVarying(length) => cut(length, usize::MAX),
        Char(length) | Character(length) => Some(cut(length, 1)?.trim_end_matches(' ').to_owned()),
        Custom(name, _) if name.to_string().eq_ignore_ascii_case("bpchar") => {
            Some(text.trim_end_matches(' ').to_owned())
        }
        Bool | Boolean => Some((Type::Boolean.parse(&text)? == Datum::Boolean(true)).to_string()),
        Date => Some(Datum::Date(parse_date(text.trim().split([' ', 'T']).next()?)?).to_string()),
        Timestamp(digits, _) => {
            let unit = 10_i64.pow(6_u64.saturating_sub(digits.unwrap_or(6)) as u32);
            let micros = parse_timestamp(text.trim()).filter(|micros| micros % unit == 0)?;
            Some(Datum::Timestamp(micros).to_string())
        }
        _ => None,
    }
}

/// A number as PostgreSQL writes it, with its own digits after the point, or else rounded to `places`.
fn number(text: &str, places: Option<u8>) -> Option<String> {
    let (units, scale) = match Type::BigInt.parse(text)? {
        Datum::Integer(whole) => (whole.into(), 0),
        Datum::Decimal { units, scale } => (units, scale),
        _ => return None,
    };
    let places = places.unwrap_or(scale);
    let factor = 10_i128.checked_pow(places.abs_diff(scale).into())?;
    let units = match places >= scale {
        true => units.checked_mul(factor)?,
        false => units.checked_add(units.signum() * (factor / 2))? / factor,
    };
    Some(Datum::Decimal { units, scale: places }.to_string())
}

/// A number that a float of so many `digits` keeps as it is.
fn float(text: &str, digits: u32) -> Option<String> {
    let text = number(text, None)?;
    let text = if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { &text };
    let significant = text.chars().filter(char::is_ascii_digit).skip_while(|&digit| digit == '0').count();
    (significant <= digits as usize).then(|| text.to_owned())
}
