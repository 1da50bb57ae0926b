//! Values in PostgreSQL's text and binary forms.

use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use pgwire::api::Type;
use pgwire::api::portal::Format;
use pgwire::api::results::{FieldFormat, FieldInfo, QueryResponse};
use pgwire::messages::data::DataRow;
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::Datum;
use trefoil_schema::calendar::MICROS_PER_DAY;

use crate::error::{CHANGED_RESULT_TYPE, DATA_EXCEPTION, Error, NOT_SUPPORTED};
use crate::text::Literal;

/// PostgreSQL counts from 2000-01-01.
const EPOCH_DAY: i32 = 10_957;
const EPOCH_MICROS: i64 = EPOCH_DAY as i64 * MICROS_PER_DAY;
const NEGATIVE: u16 = 0x4000;

pub fn fields(columns: &[Heading], format: &Format) -> Vec<FieldInfo> {
    let field = |(index, column): (usize, &Heading)| {
        FieldInfo::new(column.name.clone(), None, None, type_of(column.kind), format_of(format, index))
    };
    columns.iter().enumerate().map(field).collect()
}

pub fn type_of(kind: Kind) -> Type {
    match kind {
        Kind::Boolean => Type::BOOL,
        Kind::Integer => Type::INT8,
        Kind::Decimal { .. } | Kind::Numeric => Type::NUMERIC,
        Kind::Double => Type::FLOAT8,
        Kind::Date => Type::DATE,
        Kind::Timestamp => Type::TIMESTAMP,
        Kind::Text => Type::TEXT,
    }
}

/// A client may name too few formats.
pub fn format_of(format: &Format, index: usize) -> FieldFormat {
    match format {
        Format::Individual(codes) if index >= codes.len() => FieldFormat::Text,
        _ => format.format_for(index),
    }
}

/// The rows as the client was told they would be. A client is told once, and a parameter or the schema may change.
pub fn as_described(rows: Rows, described: &[Heading]) -> Result<Rows, Error> {
    let fits = |(told, is): (&Heading, &Heading)| {
        let holds_it = match (told.kind, is.kind) {
            (Kind::Decimal { .. } | Kind::Numeric, Kind::Integer | Kind::Double)
            | (Kind::Text, Kind::Integer) => true,
            (told, is) => type_of(told) == type_of(is),
        };
        told.name == is.name && holds_it
    };
    if described.len() != rows.columns.len() || !described.iter().zip(&rows.columns).all(fits) {
        return Err(Error::new(NOT_SUPPORTED, CHANGED_RESULT_TYPE));
    }
    Ok(Rows { columns: described.to_vec(), ..rows })
}

pub fn response(Rows { columns, rows, .. }: Rows, format: &Format) -> QueryResponse {
    let fields = Arc::new(fields(&columns, format));
    let formats: Vec<FieldFormat> = fields.iter().map(FieldInfo::format).collect();
    let encode = move |row: Vec<Datum>| {
        let mut data = BytesMut::new();
        for ((datum, column), format) in row.iter().zip(&columns).zip(&formats) {
            let bytes = match format {
                FieldFormat::Text if column.kind == Kind::Double => float_text(datum).into_bytes(),
                FieldFormat::Text => datum.to_string().into_bytes(),
                FieldFormat::Binary => binary(datum, column.kind)?,
            };
            data.put_i32(if *datum == Datum::Null { -1 } else { bytes.len() as i32 });
            data.put_slice(&bytes);
        }
        Ok(DataRow::new(data, row.len() as i16))
    };
    QueryResponse::new(fields, futures::stream::iter(rows.into_iter().map(encode)))
}

/// As PostgreSQL writes a float: with an exponent if it is below 0.0001, or has 16 digits before its point.
fn float_text(datum: &Datum) -> String {
    let full = datum.to_string();
    let scientific = format!("{:e}", full.parse().unwrap_or(0.0));
    match scientific.split_once('e').map(|(digits, power)| (digits, power.parse::<i32>())) {
        Some((digits, Ok(power))) if !(-4..15).contains(&power) => format!("{digits}e{power:+03}"),
        _ => full,
    }
}

fn binary(datum: &Datum, kind: Kind) -> Result<Vec<u8>, Error> {
    Ok(match (datum, kind) {
        (Datum::Null, _) => Vec::new(),
        (_, Kind::Double) => datum.to_string().parse().unwrap_or(f64::NAN).to_be_bytes().into(),
        (&Datum::Decimal { units, scale }, Kind::Decimal { .. } | Kind::Numeric) => numeric(units, scale),
        (&Datum::Integer(units), Kind::Decimal { .. } | Kind::Numeric) => numeric(units.into(), 0),
        (_, Kind::Text) => datum.to_string().into_bytes(),
        (Datum::Decimal { .. }, _) => return Err(Error::new(DATA_EXCEPTION, "bigint out of range")),
        (Datum::Boolean(value), _) => vec![u8::from(*value)],
        (Datum::Integer(value), _) => value.to_be_bytes().into(),
        (Datum::Date(day), _) => (day - EPOCH_DAY).to_be_bytes().into(),
        (Datum::Timestamp(micros), _) => (micros - EPOCH_MICROS).to_be_bytes().into(),
        (Datum::Text(text), _) => text.clone().into_bytes(),
    })
}

/// The count of digits, the first one's weight, the sign and the scale; then digits to base 10,000.
fn numeric(units: i128, scale: u8) -> Vec<u8> {
    let after_point = usize::from(scale).div_ceil(4);
    let decimal = format!("{}{}", units.unsigned_abs(), "0".repeat(4 * after_point - usize::from(scale)));
    let digit = |four: &[u8]| four.iter().fold(0, |digit, byte| 10 * digit + u16::from(byte - b'0'));
    let digits: Vec<u16> = decimal.as_bytes().rchunks(4).rev().map(digit).collect();
    let weight = digits.len() as i16 - 1 - after_point as i16;
    let head = [digits.len() as u16, weight as u16, if units < 0 { NEGATIVE } else { 0 }, scale.into()];
    head.into_iter().chain(digits).flat_map(u16::to_be_bytes).collect()
}

/// Its text. As in PostgreSQL, digits beyond its scale are cut off.
fn read_numeric(bytes: &[u8]) -> Option<String> {
    let (pairs, []) = bytes.as_chunks() else { return None };
    let words: Vec<u16> = pairs.iter().map(|&pair| u16::from_be_bytes(pair)).collect();
    let (&[count, weight, sign, scale], digits) = words.split_first_chunk()?;
    if digits.len() != usize::from(count) || digits.iter().any(|&digit| digit >= 10_000) {
        return None;
    }
    let sign = match sign {
        0 => "",
        NEGATIVE => "-",
        0xC000 => return Some("NaN".to_owned()),
        0xD000 => return Some("Infinity".to_owned()),
        0xF000 => return Some("-Infinity".to_owned()),
        _ => return None,
    };
    let weight = i32::from(weight as i16);
    let four = |power: i32| {
        format!("{:04}", usize::try_from(weight - power).ok().and_then(|at| digits.get(at)).unwrap_or(&0))
    };
    let whole: String = (0..=weight).rev().map(four).collect();
    let fraction: String = (1..=scale.div_ceil(4)).map(|place| four(-i32::from(place))).collect();
    let point = if scale > 0 { "." } else { "" };
    Some(format!("{sign}{:0>1}{point}{}", whole.trim_start_matches('0'), &fraction[..scale.into()]))
}

/// A parameter as SQL. Whatever its bytes, it is one literal, of the type that was declared.
pub fn literal(ty: Option<&Type>, format: FieldFormat, bytes: Option<&[u8]>) -> Result<Literal, Error> {
    let name = ty.map_or("unknown", Type::name);
    let refuse = |why: String, hint: &str| Err(Error::new(NOT_SUPPORTED, why).with_hint(hint));
    let ty = match name {
        "unknown" => None,
        "name" => Some("text"),
        "oid" => Some("int8"),
        "int2" | "int4" | "int8" | "numeric" | "float8" | "bool" | "date" | "timestamp" | "interval"
        | "text" | "varchar" | "bpchar" => Some(name),
        "float4" => {
            return refuse("parameters of type real are not supported".into(), "send a double precision");
        }
        _ => return Err(Error::new(NOT_SUPPORTED, format!("parameters of type {name} are not supported"))),
    };
    let value = match (bytes, format, ty) {
        (None, ..) => None,
        (Some(bytes), FieldFormat::Text, _) => Some(String::from_utf8(bytes.into()).ok()),
        // The bytes of a number or of an interval may happen to be text.
        (Some(_), FieldFormat::Binary, None | Some("interval")) => {
            let why = format!("a parameter of type {name} is not supported in binary");
            return refuse(why, "send it as text, or declare another type");
        }
        (Some(bytes), FieldFormat::Binary, _) => Some(read_binary(name, bytes)),
    };
    let malformed = || Error::new(DATA_EXCEPTION, format!("a malformed {name} parameter"));
    let value = value.map(|value| value.ok_or_else(malformed)).transpose()?;
    Ok(Literal { value, ty: ty.map(str::to_owned) })
}

fn read_binary(ty: &str, bytes: &[u8]) -> Option<String> {
    let int4 = || bytes.try_into().ok().map(i32::from_be_bytes);
    let int8 = || bytes.try_into().ok().map(i64::from_be_bytes);
    Some(match ty {
        "int2" => i16::from_be_bytes(bytes.try_into().ok()?).to_string(),
        "int4" => int4()?.to_string(),
        "oid" => (int4()? as u32).to_string(),
        "int8" => int8()?.to_string(),
        "float8" => f64::from_bits(int8()? as u64).to_string(),
        "numeric" => read_numeric(bytes)?,
        "bool" => (*bytes.first()? != 0).to_string(),
        "date" => Datum::Date(int4()?.checked_add(EPOCH_DAY)?).to_string(),
        "timestamp" => Datum::Timestamp(int8()?.checked_add(EPOCH_MICROS)?).to_string(),
        _ => String::from_utf8(bytes.into()).ok()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numerics_survive_their_binary_form() {
        for (units, scale) in
            [(0, 0), (-5, 2), (123_456_789, 2), (10_000, 0), (7, 9), (i128::MAX, 1), (1, 60)]
        {
            assert_eq!(
                read_numeric(&numeric(units, scale)),
                Some(Datum::Decimal { units, scale }.to_string())
            );
        }
    }

    #[test]
    fn a_parameter_cannot_break_out() {
        let text =
            |ty, text: &str| literal(ty, FieldFormat::Text, Some(text.as_bytes())).unwrap().to_string();
        assert_eq!(text(None, "' OR true --"), "''' OR true --'");
        assert_eq!(text(Some(&Type::INT4), "1 OR true"), "CAST('1 OR true' AS int4)");
        assert_eq!(text(Some(&Type::INT4), "-1"), "CAST('-1' AS int4)");
        assert_eq!(text(Some(&Type::FLOAT8), "1e1) OR (true"), "CAST('1e1) OR (true' AS float8)");
    }
}
