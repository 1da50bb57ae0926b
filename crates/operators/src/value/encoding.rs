//! Reading a value's bits once they are in the clear.

use num_bigint::BigInt;
use num_traits::ToPrimitive;
use serde::{Deserialize, Serialize};
use trefoil_bits::Plane;
use trefoil_gates::Circuit;
use trefoil_schema::vocabulary::Lookup;
use trefoil_sql::{Constant, Type};

use super::{Form, Value, ordinal};
use crate::Kind;

/// What the number that a value's bits spell stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Encoding {
    /// So much more than itself.
    Offset(BigInt),
    Numbers(Vec<BigInt>),
    Texts(Vec<String>),
    /// Bytes, the first one highest, padded with zeros.
    Bytes,
    /// A code, for which the client shows a value of this kind from the vocabulary.
    Code(Box<(Encoding, Lookup, Kind)>),
}

/// A value in the clear, other than NULL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Clear {
    Number(BigInt),
    Text(String),
}

impl Encoding {
    /// The encoding of a value's bits, or of a double's numerator.
    pub fn of(value: &Value) -> Encoding {
        match &value.form {
            Form::Exact { number, .. } => Encoding::Offset(number.low.clone()),
            Form::Ratio(ratio) => Encoding::Offset(ratio.numerator.low.clone()),
            Form::Bytes(_) => Encoding::Bytes,
            Form::Dictionary { entries, .. } => {
                let text = |entry: &Constant| {
                    if let Constant::Text(text) = entry { Some(text.clone()) } else { None }
                };
                match entries.iter().map(text).collect() {
                    Some(texts) => Encoding::Texts(texts),
                    None => Encoding::Numbers(entries.iter().map(ordinal).collect()),
                }
            }
        }
    }

    /// The value that `code` stands for, if any.
    pub fn decode(&self, code: &BigInt) -> Option<Clear> {
        Some(match self {
            Encoding::Code(of) => return of.0.decode(code),
            Encoding::Offset(low) => Clear::Number(low + code),
            Encoding::Numbers(numbers) => Clear::Number(numbers.get(code.to_usize()?)?.clone()),
            Encoding::Texts(texts) => Clear::Text(texts.get(code.to_usize()?)?.clone()),
            Encoding::Bytes => {
                let bytes = code.to_bytes_be().1.into_iter().take_while(|&byte| byte != 0);
                Clear::Text(String::from_utf8_lossy(&bytes.collect::<Vec<u8>>()).into_owned())
            }
        })
    }
}

/// The number that `planes` spell in each of their `rows`.
pub(crate) fn numbers_of(planes: &[Plane], rows: impl Iterator<Item = usize>) -> Vec<BigInt> {
    let byte = |planes: &[Plane], row| {
        planes.iter().rev().fold(0, |byte, plane| byte << 1 | u8::from(plane.get(row)))
    };
    let number = |row| {
        let bytes: Vec<u8> = planes.chunks(8).map(|planes| byte(planes, row)).collect();
        BigInt::from_bytes_le(num_bigint::Sign::Plus, &bytes)
    };
    rows.map(number).collect()
}

impl Value {
    /// The value in some `rows` of one chunk of `len`, if it is public and not a double.
    /// What stands for no constant, in a row that does not count, is given as NULL.
    pub fn constants(
        &self,
        c: &mut Circuit,
        len: usize,
        rows: impl Iterator<Item = usize> + Clone,
    ) -> Option<Vec<Constant>> {
        let mut planes = c
            .public_planes(&self.without_derived_columns().wires(), len)
            .filter(|_| self.ty != Type::Double)?;
        let (null, encoding) = (planes.pop()?, Encoding::of(self));
        let constant = |(row, code): (usize, &BigInt)| match encoding.decode(code).filter(|_| !null.get(row))
        {
            None => Some(Constant::Null),
            Some(Clear::Number(number)) => number.to_i128().map(Constant::Number),
            Some(Clear::Text(text)) => Some(Constant::Text(text)),
        };
        rows.clone().zip(&numbers_of(&planes, rows)).map(constant).collect()
    }
}
