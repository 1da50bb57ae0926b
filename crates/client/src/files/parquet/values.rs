//! The values of one column of a Parquet file.

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrowPrimitiveType, BinaryArray, StringArray, types};
use arrow_schema::{DataType, TimeUnit};
use trefoil_schema::{Datum, Type};

pub(super) enum Values<'a> {
    Typed(Typed<'a>),
    /// Times in UTC.
    Instants(Typed<'a>),
    /// Integers that are to be read as texts.
    Digits(Typed<'a>),
    Texts(&'a StringArray),
    /// Texts that are not marked as such, as Impala writes them.
    Bytes(&'a BinaryArray),
}

/// Gives the value in a row that is not NULL.
type Typed<'a> = Box<dyn Fn(usize) -> Datum + 'a>;

type Wide = <types::Decimal256Type as ArrowPrimitiveType>::Native;

/// The values for a column of type `ty`, if the array's type can have any. Times in UTC can if the hospital `has_zone`.
pub(super) fn values(array: &dyn Array, ty: Type, has_zone: bool) -> Option<Values<'_>> {
    match (array.data_type(), ty) {
        (DataType::Utf8, _) => Some(Values::Texts(array.as_string())),
        (DataType::Binary, Type::Text { .. }) => Some(Values::Bytes(array.as_binary())),
        (found, Type::Boolean | Type::Date | Type::Timestamp) if is_whole(found) || found.is_floating() => {
            digits(array)
        }
        (DataType::Timestamp(_, Some(_)), _) => typed(array, ty).filter(|_| has_zone).map(Values::Instants),
        _ => typed(array, ty).map(Values::Typed),
    }
}

/// The values of which tokens are to be made.
pub(super) fn identifiers(array: &dyn Array) -> Option<Values<'_>> {
    match array.data_type() {
        found if is_whole(found) => digits(array),
        DataType::Utf8 | DataType::Binary => values(array, Type::Text { bytes: usize::MAX }, false),
        _ => None,
    }
}

fn is_whole(ty: &DataType) -> bool {
    ty.is_integer() || matches!(ty, DataType::Decimal128(_, 0) | DataType::Decimal256(_, 0))
}

fn digits(array: &dyn Array) -> Option<Values<'_>> {
    typed(array, Type::BigInt).map(Values::Digits)
}

/// A value with no exact [`Datum`] is passed on as text, to be refused with its row's number.
fn typed(array: &dyn Array, ty: Type) -> Option<Typed<'_>> {
    let is_text = matches!(ty, Type::Text { .. });
    Some(match *array.data_type() {
        DataType::Boolean => Box::new(|row| Datum::Boolean(array.as_boolean().value(row))),
        DataType::Int8 => each::<types::Int8Type>(array, integer),
        DataType::Int16 => each::<types::Int16Type>(array, integer),
        DataType::Int32 => each::<types::Int32Type>(array, integer),
        DataType::Int64 => each::<types::Int64Type>(array, integer),
        DataType::UInt8 => each::<types::UInt8Type>(array, integer),
        DataType::UInt16 => each::<types::UInt16Type>(array, integer),
        DataType::UInt32 => each::<types::UInt32Type>(array, integer),
        DataType::UInt64 => {
            each::<types::UInt64Type>(array, |units| Datum::Decimal { units: units.into(), scale: 0 })
        }
        DataType::Decimal128(_, scale) => {
            let scale = scale.try_into().ok()?;
            each::<types::Decimal128Type>(array, move |units| Datum::Decimal { units, scale })
        }
        DataType::Decimal256(_, scale) => {
            let kept = ty.scale()?.min(scale.try_into().ok()?);
            let factor = Wide::from_i128(10).checked_pow((scale as u8 - kept).into())?;
            let numbers = array.as_primitive::<types::Decimal256Type>();
            Box::new(move |row| {
                let units = (numbers.value(row) / factor)
                    .to_i128()
                    .filter(|_| numbers.value(row) % factor == Wide::ZERO);
                units.map_or_else(
                    || Datum::Text(numbers.value_as_string(row)),
                    |units| Datum::Decimal { units, scale: kept },
                )
            })
        }
        DataType::Date32 => each::<types::Date32Type>(array, Datum::Date),
        _ if is_text => return None,
        // Data frames turn an integer column with gaps into floats.
        DataType::Float32 => each::<types::Float32Type>(array, move |value| {
            float(ty, value.to_string(), (value.abs().next_up() - value.abs()).into(), f32::DIGITS)
        }),
        DataType::Float64 => each::<types::Float64Type>(array, move |value| {
            float(ty, value.to_string(), value.abs().next_up() - value.abs(), f64::DIGITS)
        }),
        DataType::Timestamp(unit, _) => timestamps(array, unit)?,
        _ => return None,
    })
}

fn timestamps(array: &dyn Array, unit: TimeUnit) -> Option<Typed<'_>> {
    let time = Datum::Timestamp;
    Some(match unit {
        TimeUnit::Second => return None,
        TimeUnit::Millisecond => {
            each::<types::TimestampMillisecondType>(array, move |millis| time(millis.saturating_mul(1000)))
        }
        TimeUnit::Microsecond => each::<types::TimestampMicrosecondType>(array, time),
        TimeUnit::Nanosecond => each::<types::TimestampNanosecondType>(array, move |nanos| {
            if nanos % 1000 == 0 { time(nanos / 1000) } else { Datum::Text(format!("{nanos} ns")) }
        }),
    })
}

/// A float counts as the `shortest` decimal that reads back as it, if it cannot have been another of the column's values:
/// the next float is at most a unit of the column away, or it has no more digits than every such float keeps.
fn float(ty: Type, shortest: String, spacing: f64, kept_digits: u32) -> Datum {
    let unit = 10_f64.powi(-i32::from(ty.scale().unwrap_or(0)));
    let digits = shortest.trim_start_matches(['-', '0', '.']).bytes().filter(u8::is_ascii_digit).count();
    if spacing > unit && digits > kept_digits as usize {
        return Datum::Text(format!("a float too coarse for it: {shortest}"));
    }
    ty.parse(&shortest).unwrap_or(Datum::Text(shortest))
}

fn each<'a, T: ArrowPrimitiveType>(
    array: &'a dyn Array,
    datum: impl Fn(T::Native) -> Datum + 'a,
) -> Typed<'a> {
    let values = array.as_primitive::<T>().values();
    Box::new(move |row| datum(values[row]))
}

fn integer(value: impl Into<i64>) -> Datum {
    Datum::Integer(value.into())
}
