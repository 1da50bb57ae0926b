//! Casts to text.

use trefoil_circuits::word;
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
        Type::Date => date(c, value).into(),
        Type::Double => {
            let (units, scale) = value.ratio(c).shown(c);
            let text = decimal(c, &units, scale.into());
            if scale == 0 { text } else { text.without_trailing(c, b'0').without_trailing(c, b'.') }.into()
        }
        Type::Integer | Type::Decimal { .. } => {
            let units = value.number(c);
            decimal(c, &units, value.ty().scale().unwrap_or(0).into()).into()
        }
    }
}

fn date(c: &mut Circuit, value: &Value) -> Text {
    let Civil { year, month, day, .. } = Civil::of(c, value);
    let mut bytes = digits(c, &year, 4);
    let spare = bytes.len() - 4;
    for field in [month, day] {
        bytes.push(ascii(b'-'));
        bytes.extend(digits(c, &field.offset(1), 2));
    }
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
    if negative == Wire::ZERO {
        return unsigned;
    }
    Text(vec![word::mask(c, negative, &ascii(b'-'))]).concat(c, &unsigned)
}

/// At least `fewest` decimal digits of a number that is not negative, the highest first.
fn digits(c: &mut Circuit, number: &Number, fewest: usize) -> Vec<Byte> {
    let (mut rest, mut digits) = (number.clone(), Vec::new());
    while digits.len() < fewest || rest.high > 0.into() {
        let tens = rest.over(c, 10);
        let digit = Sum::of(&rest).plus(&tens, -10).finish_within(c, 0.into(), 9.into());
        digits.insert(0, word::xor(c, &digit.bits, &ascii(b'0')));
        rest = tens;
    }
    digits
}

fn ascii(character: u8) -> Byte {
    word::constant(character.into(), 8)
}
