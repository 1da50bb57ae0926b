//! A parameter's value, from its text or its binary form to a literal.

use std::error::Error as AnyError;

use pgwire::api::results::FieldFormat;
use postgres_types::{FromSql, Type};
use trefoil_schema::{Datum, calendar};

use crate::answer::{EPOCH_DAY, EPOCH_MICROS, NEGATIVE};
use crate::error::{DATA_EXCEPTION, Error, NOT_SUPPORTED};
use crate::text::Literal;
use crate::types::element_of;
use crate::zone::Zone;

pub struct Parameter {
    pub ty: Type,
    /// Whether a quoted constant means the same in its places. It is then written so, since a steward's template takes no cast.
    pub may_be_bare: bool,
}

impl Parameter {
    pub fn cast(ty: Type) -> Parameter {
        Parameter { ty, may_be_bare: false }
    }

    pub fn null(&self) -> Literal {
        Literal { constant: "NULL".to_owned(), ty: (self.ty != Type::UNKNOWN).then(|| cast_to(&self.ty)) }
    }

    pub fn has_zone(&self) -> bool {
        *element_of(&self.ty).unwrap_or(&self.ty) == Type::TIMESTAMPTZ
    }

    /// Some value, for the places that take no NULL.
    pub fn sample(&self) -> Literal {
        let sample = self.written(match self.ty {
            Type::DATE | Type::TIMESTAMP | Type::TIMESTAMPTZ => "2000-01-01",
            Type::INTERVAL => "1 day",
            _ if element_of(&self.ty).is_some() => "{NULL}",
            _ => "1",
        });
        Literal { constant: sample.constant, ..self.null() }
    }

    /// Whatever its bytes, it is one literal.
    pub fn literal(&self, format: FieldFormat, bytes: Option<&[u8]>, zone: &Zone) -> Result<Literal, Error> {
        let Some(bytes) = bytes else { return Ok(self.null()) };
        let text = read(if format == FieldFormat::Text { &Type::TEXT } else { &self.ty }, bytes).ok_or_else(
            || {
                Error::new(
                    DATA_EXCEPTION,
                    format!("a parameter of type {} is malformed, or must be sent as text", self.ty),
                )
            },
        )?;
        if !self.has_zone() {
            return Ok(self.written(&text));
        }
        // The planner has no such type. In UTC it is a timestamp. Elsewhere the session checks a bare one as it does
        // any constant, but PostgreSQL would first move a time that the clocks skip.
        let in_utc = text.strip_suffix("+00").or(text.strip_suffix("+00:00")).filter(|_| *zone == Zone::Utc);
        match calendar::parse_timestamp(in_utc.unwrap_or(&text).trim()) {
            Some(time) if *zone == Zone::Utc || self.may_be_bare && !zone.may_skip(time) => {
                Ok(self.written(in_utc.unwrap_or(&text)))
            }
            _ => Err(zone_refused()),
        }
    }

    fn written(&self, value: &str) -> Literal {
        // A CHAR(n) would cut the spaces at the end of a bare text, and only a cast drops a zone.
        let is_bare = self.may_be_bare
            && match self.ty {
                Type::TEXT => !value.ends_with(' '),
                Type::TIMESTAMP => calendar::parse_timestamp(value.trim()).is_some(),
                _ => true,
            };
        Literal {
            constant: format!("'{}'", value.replace('\'', "''")),
            ty: self.null().ty.filter(|_| !is_bare),
        }
    }
}

pub fn zone_refused() -> Error {
    Error::new(NOT_SUPPORTED, "a parameter with a time zone, its own or the session's, is not supported here")
        .with_hint("cast it to timestamp, which drops the zone")
}

fn cast_to(ty: &Type) -> String {
    match *ty {
        _ if let Some(element) = element_of(ty) => cast_to(element) + "[]",
        Type::CHAR => "\"char\"".to_owned(),
        Type::TIMESTAMPTZ => "timestamp".to_owned(),
        _ => ty.name().to_owned(),
    }
}

/// The text of a value in binary.
fn read(ty: &Type, bytes: &[u8]) -> Option<String> {
    fn plain<'a, T: FromSql<'a> + ToString>(ty: &Type, bytes: &'a [u8]) -> Option<String> {
        T::from_sql(ty, bytes).ok().map(|value| value.to_string())
    }
    match *ty {
        Type::BOOL => plain::<bool>(ty, bytes),
        Type::INT2 => plain::<i16>(ty, bytes),
        Type::INT4 => plain::<i32>(ty, bytes),
        Type::INT8 => plain::<i64>(ty, bytes),
        Type::OID | Type::REGCLASS | Type::REGTYPE => plain::<u32>(ty, bytes),
        Type::FLOAT4 => plain::<f32>(ty, bytes),
        Type::FLOAT8 => plain::<f64>(ty, bytes),
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME | Type::CHAR => plain::<&str>(ty, bytes),
        Type::NUMERIC => read_numeric(bytes),
        Type::DATE => Some(Datum::Date(i32::from_sql(ty, bytes).ok()?.checked_add(EPOCH_DAY)?).to_string()),
        Type::TIMESTAMP => {
            Some(Datum::Timestamp(i64::from_sql(ty, bytes).ok()?.checked_add(EPOCH_MICROS)?).to_string())
        }
        Type::TIMESTAMPTZ => Some(read(&Type::TIMESTAMP, bytes)? + "+00"),
        Type::INTERVAL => {
            let ((micros, _), days, months) =
                (bytes.split_first_chunk()?, bytes.get(8..12)?, bytes.get(12..)?);
            let (months, days) = (plain::<i32>(ty, months)?, plain::<i32>(ty, days)?);
            Some(format!("{months} months {days} days {} microseconds", i64::from_be_bytes(*micros)))
        }
        _ if element_of(ty).is_some() => {
            let elements = Vec::<Option<Element>>::from_sql(ty, bytes).ok()?;
            let texts: Vec<_> =
                elements.into_iter().map(|it| it.map_or("NULL".to_owned(), |it| it.0)).collect();
            Some(format!("{{{}}}", texts.join(",")))
        }
        _ => None,
    }
}

/// As it stands in an array's text.
struct Element(String);

impl FromSql<'_> for Element {
    fn from_sql(ty: &Type, bytes: &[u8]) -> Result<Element, Box<dyn AnyError + Sync + Send>> {
        let text = read(ty, bytes).ok_or("a malformed element")?;
        Ok(Element(format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::answer::numeric;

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
        let text = |ty: Option<&Type>, text: &str| {
            let parameter = Parameter::cast(ty.cloned().unwrap_or(Type::UNKNOWN));
            parameter.literal(FieldFormat::Text, Some(text.as_bytes()), &Zone::Utc).unwrap().to_string()
        };
        assert_eq!(text(None, "' OR true --"), "''' OR true --'");
        assert_eq!(text(Some(&Type::INT4), "1 OR true"), "CAST('1 OR true' AS int4)");
        assert_eq!(text(Some(&Type::INT4), "-1"), "CAST('-1' AS int4)");
        assert_eq!(text(Some(&Type::FLOAT8), "1e1) OR (true"), "CAST('1e1) OR (true' AS float8)");
    }
}
