//! A computed value as a column of a saved table, and back.

use num_bigint::BigInt;
use num_traits::ToPrimitive;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_schema::{Domain, Fraction, SavedColumn};
use trefoil_sql::{Constant, Type};

use super::{Form, Value};
use crate::number::{Number, Ratio};

/// About what a listed number takes in a table's description.
const LISTED_NUMBER_BYTES: usize = 4;

impl Value {
    /// Whether it is a `stored` column that has not moved, so that its rows are in that one's order.
    pub fn is_in_order_of(&self, stored: &Value) -> bool {
        let [own, stored] = [self, stored].map(Value::without_derived_columns);
        own.form == stored.form && own.null == stored.null
    }

    /// The column that holds it, and its bits in that column's encoding. `None` for an integer of over 127 bits.
    ///
    /// Its possible values are listed if that takes no more than the `list_bytes` that are left.
    pub fn to_saved(&self, c: &mut Circuit, list_bytes: &mut usize) -> Option<(SavedColumn, Vec<Wire>)> {
        let room = *list_bytes;
        let mut fits =
            |bytes: usize| list_bytes.checked_sub(bytes).inspect(|left| *list_bytes = *left).is_some();
        let (domain, bits, fraction) = match &self.form {
            Form::Ratio(Ratio { numerator, unit, divisor, low, high, least }) => {
                let bits = [&numerator.bits[..], &divisor.bits].concat();
                let [numerator, divisor] = [numerator, divisor].map(|it| [it.low.clone(), it.high.clone()]);
                let (unit, value, bytes) =
                    (unit.clone(), [low.clone(), high.clone()], bits.len().div_ceil(8));
                let fraction = Fraction { numerator, unit, divisor, value, least: *least };
                (Domain::Text { bytes }, word::resize(&bits, 8 * bytes), Some(fraction.into()))
            }
            Form::Dictionary { code, entries }
                if self.ty == Type::Text
                    && fits(entries.iter().map(|it| super::text(it).len() + 1).sum()) =>
            {
                let texts = entries.iter().map(|it| String::from_utf8_lossy(super::text(it)).into_owned());
                (Domain::Strings(texts.collect()), code.clone(), None)
            }
            Form::Bytes(_)
                if let Some(texts) = self.possibilities()
                    && texts.iter().map(|(_, it)| super::text(it).len() + 1).sum::<usize>() <= room =>
            {
                let listing = self.with_null(Wire::ZERO).listing(c)?;
                let listed = Value::dictionary(Type::Text, &listing.code, listing.entries.into());
                return listed.with_null(self.null).to_saved(c, list_bytes);
            }
            _ if self.ty == Type::Text => {
                let bits = self.bytes(c);
                (Domain::Text { bytes: bits.len() / 8 }, bits, None)
            }
            _ => {
                let number = self.number(c);
                let (low, high) = self.extremes(&number);
                let (min, max) = (low.to_i128()?, high.to_i128()?);
                let ordinal = |(_, it)| if let Constant::Number(number) = it { Some(number) } else { None };
                let listed = Vec::from_iter(self.possibilities().into_iter().flatten().filter_map(ordinal));
                let is_sparse = (listed.first(), listed.last()) == (Some(&min), Some(&max))
                    && listed.len() as u128 <= max.abs_diff(min);
                let domain = match is_sparse && fits(LISTED_NUMBER_BYTES * listed.len()) {
                    true => Domain::Ordinals(listed),
                    false => Domain::Range { min, max },
                };
                (domain, number.within(c, low, high).bits, None)
            }
        };
        Some((
            SavedColumn {
                is_date: self.ty == Type::Date,
                nullable: self.null != Wire::ZERO,
                domain,
                fraction,
            },
            bits,
        ))
    }
}

pub(super) fn ratio(fraction: &Fraction, bits: &[Wire]) -> Ratio {
    let number = |bits, [low, high]: [BigInt; 2]| Number::new(bits, low, high);
    let Fraction { numerator, unit, divisor, value: [low, high], least } = fraction.clone();
    let numerator = number(bits, numerator);
    Ratio { divisor: number(&bits[numerator.bits.len()..], divisor), numerator, unit, low, high, least }
}
