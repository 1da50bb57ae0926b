//! Casts to text, and from it.

use num_bigint::BigInt;
use trefoil_circuits::{compare, word};
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{Constant, Type};

use super::calendar::Civil;
use super::text::{Byte, Text};
use crate::Value;
use crate::number::{Number, Sum};

pub(super) fn as_text(c: &mut Circuit, value: &Value) -> Value {
    match value.ty() {
        Type::Text => value.clone(),
        Type::Boolean => {
            let [yes, no] =
                ["true", "false"].map(|word| Value::constant(&Constant::Text(word.into()), Type::Text));
            let truth = value.truth(c);
            Value::choose(c, truth, &yes, &no)
        }
        Type::Date => {
            let is_bc = Civil::of(c, value).year.is_below(c, &1.into());
            let mut text = date(c, value);
            if is_bc != Wire::ZERO {
                let era = Text(b" BC".map(|byte| word::mask(c, is_bc, &ascii(byte))).into());
                text = text.concat(c, &era);
            }
            text.into()
        }
        Type::Double => unreachable!("a double is not made a text"),
        Type::Integer | Type::Decimal { .. } => {
            let units = value.number(c);
            decimal(c, &units, value.ty().scale().unwrap_or(0).into()).into()
        }
    }
}

/// The integer that a text spells, and whether it spells one: digits, perhaps after a sign, between white space.
pub(super) fn read_integer(c: &mut Circuit, mut text: Text) -> (Number, Wire) {
    for byte in &mut text.0 {
        let is_white = compare::in_range(c, byte, b'\t'.into(), b'\r'.into());
        *byte = word::mux(c, is_white, &ascii(b' '), byte);
    }
    let mut text = text.trim(c, true, true);
    let [minus, plus] = [b'-', b'+'].map(|sign| compare::equal_constant(c, &text.byte(0), sign.into()));
    let has_sign = c.xor(minus, plus);
    text = text.without_first(c, &Number::unsigned(&[has_sign]));
    text.0.reverse();
    let len = text.0.len();
    let from_last = text.without_leading(c, 0, len);
    let (mut sum, mut conditions) = (Sum::default(), vec![word::any(c, &from_last.byte(0))]);
    for (place, byte) in (0..).zip(&from_last.0) {
        let is_digit = compare::in_range(c, byte, b'0'.into(), b'9'.into());
        let is_text = word::any(c, byte);
        conditions.push(!c.xor(is_text, is_digit));
        sum = sum.plus(&Number::new(byte, 0, 9), BigInt::from(10).pow(place));
    }
    (sum.finish(c).negated_if(c, minus), word::all(c, &conditions))
}

/// A date's year, month and day, with hyphens between.
fn date(c: &mut Circuit, value: &Value) -> Text {
    let civil = Civil::of(c, value);
    let (_, year) = civil.signed_year(c).sign_and_size(c);
    let mut bytes = digits(c, &year, 4);
    let spare = bytes.len() - 4;
    for part in [&civil.month, &civil.day] {
        bytes.push(ascii(b'-'));
        bytes.extend(digits(c, &part.offset(1), 2));
    }
    Text(bytes).without_leading(c, b'0', spare)
}

/// See [`trefoil_sql::Function::Digits`].
pub(super) fn padded(c: &mut Circuit, number: &Number, fewest: usize) -> Text {
    let (_, size) = number.sign_and_size(c);
    let bytes = digits(c, &size, fewest);
    let spare = bytes.len() - fewest;
    Text(bytes).without_leading(c, b'0', spare)
}

fn decimal(c: &mut Circuit, units: &Number, scale: usize) -> Text {
    let (negative, size) = units.sign_and_size(c);
    let mut bytes = digits(c, &size, scale + 1);
    let whole = bytes.len() - scale;
    if scale > 0 {
        bytes.insert(whole, ascii(b'.'));
    }
    let unsigned = Text(bytes).without_leading(c, b'0', whole - 1);
    with_sign(c, negative, unsigned)
}

pub(super) fn with_sign(c: &mut Circuit, negative: Wire, unsigned: Text) -> Text {
    if negative == Wire::ZERO {
        return unsigned;
    }
    Text(vec![word::mask(c, negative, &ascii(b'-'))]).concat(c, &unsigned)
}

/// At least `fewest` decimal digits of a number that is not negative, the highest first.
pub(super) fn digits(c: &mut Circuit, number: &Number, fewest: usize) -> Vec<Byte> {
    let (mut rest, mut digits) = (number.clone(), Vec::new());
    while digits.len() < fewest || rest.high > 0.into() {
        let tens = rest.over(c, 10);
        let digit = Sum::of(&rest).plus(&tens, -10).finish_within(c, 0.into(), 9.into());
        digits.insert(0, word::xor(c, &digit.bits, &ascii(b'0')));
        rest = tens;
    }
    digits
}

pub(super) fn ascii(character: u8) -> Byte {
    word::constant(character.into(), 8)
}
