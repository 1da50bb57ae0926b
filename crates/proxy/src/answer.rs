//! An answer in PostgreSQL's types, and its values in their text and binary forms.

use bytes::{BufMut, BytesMut};
use pgwire::api::results::{FieldFormat, FieldInfo};
use pgwire::messages::PgWireBackendMessage as Message;
use pgwire::messages::data::{DataRow, RowDescription};
use postgres_types::Type;
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::Datum;
use trefoil_schema::calendar::MICROS_PER_DAY;

use crate::error::{CHANGED_RESULT_TYPE, DATA_EXCEPTION, Error, NOT_SUPPORTED};

/// PostgreSQL counts from 2000-01-01.
pub const EPOCH_DAY: i32 = 10_957;
pub const EPOCH_MICROS: i64 = EPOCH_DAY as i64 * MICROS_PER_DAY;
pub const NEGATIVE: u16 = 0x4000;

/// A table, or only its columns.
#[derive(Clone)]
pub struct Answer {
    /// The table.
    pub rows: Rows,
    /// What the client is told of each column.
    pub(crate) types: Vec<Type>,
    /// Under an extract, it says which snapshot was read.
    pub note: Option<String>,
}

impl From<Rows> for Answer {
    fn from(rows: Rows) -> Answer {
        Answer { types: rows.columns.iter().map(|column| type_of(column.kind)).collect(), rows, note: None }
    }
}

impl Answer {
    /// With the columns that the client was `told`. It is told once, and a parameter or the schema may change.
    pub(crate) fn sent_as(self, told: &Answer) -> Result<Answer, Error> {
        let (rows, described) = (self.rows, &told.rows.columns);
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
        Ok(Answer {
            rows: Rows { columns: described.clone(), ..rows },
            types: told.types.clone(),
            note: self.note,
        })
    }

    pub(crate) fn description(&self, formats: &[FieldFormat]) -> Message {
        let field = |((column, ty), &format): ((&Heading, &Type), _)| {
            (&FieldInfo::new(column.name.clone(), None, None, ty.clone(), format)).into()
        };
        Message::RowDescription(RowDescription::new(
            self.rows.columns.iter().zip(&self.types).zip(formats).map(field).collect(),
        ))
    }

    pub(crate) fn data(&self, formats: &[FieldFormat]) -> impl Iterator<Item = Result<Message, Error>> {
        self.rows.rows.iter().map(move |row| {
            Ok(Message::DataRow(DataRow::new(fields(row, &self.rows.columns, formats)?, row.len() as i16)))
        })
    }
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

/// The values of a row, each after its length.
pub fn fields(row: &[Datum], columns: &[Heading], formats: &[FieldFormat]) -> Result<BytesMut, Error> {
    let mut data = BytesMut::new();
    for ((datum, column), format) in row.iter().zip(columns).zip(formats) {
        let bytes = match format {
            FieldFormat::Text => text(datum, column.kind).into_bytes(),
            FieldFormat::Binary => binary(datum, column.kind)?,
        };
        data.put_i32(if *datum == Datum::Null { -1 } else { bytes.len() as i32 });
        data.put_slice(&bytes);
    }
    Ok(data)
}

pub fn text(datum: &Datum, kind: Kind) -> String {
    if kind == Kind::Double { float_text(datum) } else { datum.to_string() }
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
pub fn numeric(units: i128, scale: u8) -> Vec<u8> {
    let after_point = usize::from(scale).div_ceil(4);
    let decimal = format!("{}{}", units.unsigned_abs(), "0".repeat(4 * after_point - usize::from(scale)));
    let digit = |four: &[u8]| four.iter().fold(0, |digit, byte| 10 * digit + u16::from(byte - b'0'));
    let digits: Vec<u16> = decimal.as_bytes().rchunks(4).rev().map(digit).collect();
    let weight = digits.len() as i16 - 1 - after_point as i16;
    let head = [digits.len() as u16, weight as u16, if units < 0 { NEGATIVE } else { 0 }, scale.into()];
    head.into_iter().chain(digits).flat_map(u16::to_be_bytes).collect()
}
