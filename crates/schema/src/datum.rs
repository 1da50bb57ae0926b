//! Column types, and values in the clear.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::calendar::{self, FIRST_DAY, LAST_DAY, MICROS_PER_DAY};

/// The type of a column. Every type but text is a whole number of some unit, its *ordinal*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    /// Ordinal 0 or 1.
    Boolean,
    /// 16 bits.
    SmallInt,
    /// 32 bits.
    Integer,
    /// 64 bits.
    BigInt,
    /// The ordinal is the value times `10^scale`.
    Decimal { precision: u8, scale: u8 },
    /// The ordinal counts days since 1970-01-01.
    Date,
    /// Without a time zone. The ordinal counts microseconds since 1970-01-01.
    Timestamp,
    /// `VARCHAR(n)` or `CHAR(n)`: at most `bytes` bytes of UTF-8, stored as they were uploaded.
    Text { bytes: usize },
}

/// A value in the clear. The derived order is SQL's for values of one type, with NULL last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Datum {
    Boolean(bool),
    Integer(i64),
    /// The number `units / 10^scale`.
    Decimal {
        units: i128,
        scale: u8,
    },
    /// Days since 1970-01-01.
    Date(i32),
    /// Microseconds since 1970-01-01.
    Timestamp(i64),
    Text(String),
    Null,
}

impl Type {
    /// The least and the greatest ordinal of the type; `None` for text.
    pub fn ordinals(self) -> Option<(i128, i128)> {
        let micros = |day: i32| i128::from(day) * i128::from(MICROS_PER_DAY);
        Some(match self {
            Type::Boolean => (0, 1),
            Type::SmallInt => (i16::MIN.into(), i16::MAX.into()),
            Type::Integer => (i32::MIN.into(), i32::MAX.into()),
            Type::BigInt => (i64::MIN.into(), i64::MAX.into()),
            Type::Decimal { precision, .. } => {
                let greatest = 10_i128.pow(precision.into()) - 1;
                (-greatest, greatest)
            }
            Type::Date => (FIRST_DAY.into(), LAST_DAY.into()),
            Type::Timestamp => (micros(FIRST_DAY), micros(LAST_DAY + 1) - 1),
            Type::Text { .. } => return None,
        })
    }

    /// The digits after the point, for the numeric types.
    pub fn scale(self) -> Option<u8> {
        match self {
            Type::SmallInt | Type::Integer | Type::BigInt => Some(0),
            Type::Decimal { scale, .. } => Some(scale),
            _ => None,
        }
    }

    /// What an ordinal of this type is multiplied by to become one of `other`, if no value is rounded on the way.
    /// It is 1 between texts.
    pub fn factor_to(self, other: Type) -> Option<i128> {
        match (self, other) {
            _ if self == other => Some(1),
            (Type::Text { .. }, Type::Text { .. }) => Some(1),
            (Type::Date, Type::Timestamp) => Some(MICROS_PER_DAY.into()),
            _ => 10_i128.checked_pow(other.scale()?.checked_sub(self.scale()?)?.into()),
        }
    }

    /// The value with this ordinal; `None` for text, or if a [`Datum`] cannot hold it.
    pub fn datum(self, ordinal: i128) -> Option<Datum> {
        Some(match self {
            Type::Boolean => Datum::Boolean(ordinal != 0),
            Type::SmallInt | Type::Integer | Type::BigInt => Datum::Integer(ordinal.try_into().ok()?),
            Type::Decimal { scale, .. } => Datum::Decimal { units: ordinal, scale },
            Type::Date => Datum::Date(ordinal.try_into().ok()?),
            Type::Timestamp => Datum::Timestamp(ordinal.try_into().ok()?),
            Type::Text { .. } => return None,
        })
    }

    /// The ordinal of a value, if it is of this type or converts to it without loss.
    pub fn ordinal(self, datum: &Datum) -> Option<i128> {
        match (self, datum) {
            (Type::Boolean, &Datum::Boolean(value)) => Some(value.into()),
            (Type::Date, &Datum::Date(day)) => Some(day.into()),
            (Type::Date, &Datum::Timestamp(micros)) => {
                (micros % MICROS_PER_DAY == 0).then_some((micros / MICROS_PER_DAY).into())
            }
            (Type::Timestamp, &Datum::Date(day)) => Some(i128::from(day) * i128::from(MICROS_PER_DAY)),
            (Type::Timestamp, &Datum::Timestamp(micros)) => Some(micros.into()),
            (_, &Datum::Integer(value)) => rescale(value.into(), 0, self.scale()?),
            (_, &Datum::Decimal { units, scale }) => rescale(units, scale, self.scale()?),
            _ => None,
        }
    }

    /// Reads a value as a CSV file or a SQL literal spells it. A number keeps the digits that it
    /// was written with, so it may still not fit the type.
    pub fn parse(self, text: &str) -> Option<Datum> {
        match self {
            Type::Text { .. } => Some(Datum::Text(text.to_owned())),
            Type::Boolean => match text.trim().to_ascii_lowercase().as_str() {
                "t" | "true" | "y" | "yes" | "on" | "1" => Some(Datum::Boolean(true)),
                "f" | "false" | "n" | "no" | "off" | "0" => Some(Datum::Boolean(false)),
                _ => None,
            },
            Type::Date | Type::Timestamp => calendar::parse_timestamp(text.trim()).map(|micros| {
                let day = Type::Date.ordinal(&Datum::Timestamp(micros)).filter(|_| self == Type::Date);
                // The day as it is written, since a leap second ends at the next midnight.
                let written = || calendar::parse_date(text.trim().split([' ', 'T']).next()?);
                day.and_then(|_| written()).map_or(Datum::Timestamp(micros), Datum::Date)
            }),
            _ => parse_number(text.trim()),
        }
    }
}

fn rescale(units: i128, from: u8, to: u8) -> Option<i128> {
    if from == to {
        return Some(units);
    }
    let factor = 10_i128.checked_pow(from.abs_diff(to).into())?;
    if from < to { units.checked_mul(factor) } else { (units % factor == 0).then_some(units / factor) }
}

fn parse_number(text: &str) -> Option<Datum> {
    if let Ok(value) = text.parse() {
        return Some(Datum::Integer(value));
    }
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let units = format!("{whole}{fraction}").parse().ok()?;
    let scale = fraction.len().try_into().ok()?;
    fraction.bytes().all(|byte| byte.is_ascii_digit()).then_some(Datum::Decimal { units, scale })
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Type::Boolean => f.write_str("BOOLEAN"),
            Type::SmallInt => f.write_str("SMALLINT"),
            Type::Integer => f.write_str("INTEGER"),
            Type::BigInt => f.write_str("BIGINT"),
            Type::Decimal { precision, scale } => write!(f, "DECIMAL({precision}, {scale})"),
            Type::Date => f.write_str("DATE"),
            Type::Timestamp => f.write_str("TIMESTAMP"),
            Type::Text { bytes } => write!(f, "VARCHAR({bytes})"),
        }
    }
}

/// As PostgreSQL prints it; NULL prints as nothing.
impl fmt::Display for Datum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Datum::Null => Ok(()),
            Datum::Boolean(value) => f.write_str(if *value { "t" } else { "f" }),
            Datum::Integer(value) => write!(f, "{value}"),
            Datum::Decimal { units, scale: 0 } => write!(f, "{units}"),
            Datum::Decimal { units, scale } => {
                let scale = usize::from(*scale);
                let digits = format!("{:01$}", units.unsigned_abs(), scale + 1);
                let (whole, fraction) = digits.split_at(digits.len() - scale);
                write!(f, "{}{whole}.{fraction}", if *units < 0 { "-" } else { "" })
            }
            Datum::Date(day) => f.write_str(&calendar::format_date(*day)),
            Datum::Timestamp(micros) => f.write_str(&calendar::format_timestamp(*micros)),
            Datum::Text(text) => f.write_str(text),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MONEY: Type = Type::Decimal { precision: 9, scale: 2 };

    fn read(ty: Type, text: &str) -> Option<String> {
        Some(ty.datum(ty.ordinal(&ty.parse(text)?)?)?.to_string())
    }

    #[test]
    fn values_print_as_postgresql_prints_them() {
        for (ty, text, printed) in [
            (MONEY, "-.5", "-0.50"),
            (MONEY, "12", "12.00"),
            (MONEY, "1.2300", "1.23"),
            (Type::BigInt, "-9223372036854775808", "-9223372036854775808"),
            (Type::Integer, " 7.0", "7"),
            (Type::Boolean, "TRUE", "t"),
            (Type::Date, "0001-01-01", "0001-01-01"),
            (Type::Date, "2024-02-29 00:00:00", "2024-02-29"),
            (Type::Timestamp, "2024-02-29", "2024-02-29 00:00:00"),
            (Type::Timestamp, "1969-12-31T23:59:10.250", "1969-12-31 23:59:10.25"),
        ] {
            assert_eq!(read(ty, text).as_deref(), Some(printed));
        }
    }

    #[test]
    fn nothing_is_rounded_or_guessed() {
        for (ty, text) in [
            (MONEY, "1.234"),
            (MONEY, ".-5"),
            (MONEY, "."),
            (Type::Integer, "1.5"),
            (Type::Date, "2023-02-29"),
            (Type::Date, "23-02-01"),
            (Type::Date, "+023-02-01"),
            (Type::Timestamp, "2023-\u{a0}2-01 10:00"),
            (Type::Date, "2023-02-01 10:00"),
            (Type::Timestamp, "2023-02-01 10:00:00+02"),
        ] {
            assert_eq!(read(ty, text), None, "{text}");
        }
    }

    #[test]
    fn the_calendar_has_its_stated_ends() {
        assert_eq!(calendar::day_of(1, 1, 1), Some(FIRST_DAY));
        assert_eq!(calendar::day_of(9999, 12, 31), Some(LAST_DAY));
    }
}
