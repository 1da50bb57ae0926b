//! A quotient with the very digits that PostgreSQL's `numeric` gives it.
//!
//! PostgreSQL writes numbers in base 10,000. It guesses the place of a quotient's first digit from its operands'
//! first digits, and keeps 16 decimal digits from there, but no fewer after the point than either operand has.

use std::collections::BTreeMap;

use num_bigint::BigInt;
use num_traits::ToPrimitive;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::Type;

use super::{Evaluator, spell};
use crate::Value;
use crate::number::{Number, Ratio, Sum, constant_bits, power_of_ten};

const SIGNIFICANT_DIGITS: i32 = 16;

/// The decimal digits in one of PostgreSQL's.
const GROUP: i32 = 4;

/// No quotient keeps more digits after its point. Only one below `10^-44` would.
const MAX_SCALE: i32 = 60;

/// A number whose digits after the point differ from row to row.
pub(super) struct Quotient {
    /// In units of its last digit.
    units: Number,
    /// Each number of digits after the point, and the rows that have it.
    scales: BTreeMap<u8, Wire>,
    /// The same without rounding, for its range.
    exact: Ratio,
}

impl Evaluator<'_> {
    pub(super) fn quotient(&mut self, operands: &[Value]) -> Quotient {
        let (over, under) = (operands[0].ratio(self.c), operands[1].ratio(self.c));
        self.check_divisor(&under.numerator);
        let c = &mut *self.c;
        let inverse = under.inverse(c);
        let exact = Ratio::new(
            over.numerator.times(c, &inverse.numerator),
            over.denominator.times(c, &inverse.denominator),
        );
        let scales = scales(c, operands);
        let unit = by_scale(c, &scales, power_of_ten);
        let units = Ratio::new(exact.numerator.times(c, &unit), exact.denominator.clone());
        // The guess of the first digit's place is at most one group too low.
        let inherited = inherited_scale(c, operands).high.to_u8().unwrap_or(u8::MAX).min(MAX_SCALE as u8);
        let fewest = inherited.max(*scales.keys().next().expect("every row has a scale"));
        let most = power_of_ten((SIGNIFICANT_DIGITS + 2 * GROUP) as u8)
            .max(exact.numerator.magnitude() * power_of_ten(fewest));
        Quotient { units: units.bounded(-&most, most).round(c, 0), scales, exact }
    }
}

impl Quotient {
    /// The number, over the one denominator that serves all rows.
    pub fn value(&self, c: &mut Circuit) -> Value {
        let most = *self.scales.keys().next_back().expect("every row has a scale");
        let (factor, unit) =
            (by_scale(c, &self.scales, |scale| power_of_ten(most - scale)), power_of_ten(most));
        let units = Sum::default().plus_product(c, &self.units, &factor, 1);
        Value::double(Ratio::decimal(
            units.finish_within(c, &self.exact.low * &unit, &self.exact.high * unit),
            most,
        ))
    }

    pub fn text(&self, c: &mut Circuit) -> Value {
        let text = |(&scale, &rows): (&u8, &Wire)| {
            (rows, spell::as_text(c, &Value::exact(Type::Decimal { scale }, self.units.clone())))
        };
        let texts: Vec<(Wire, Value)> = self.scales.iter().map(text).collect();
        Value::select(c, &texts[1..], &texts[0].1)
    }
}

/// The digits after the point of a quotient of these operands.
pub(super) fn scale(c: &mut Circuit, operands: &[Value]) -> Value {
    let scales = scales(c, operands);
    let most = *scales.keys().next_back().expect("every row has a scale");
    Value::exact(Type::Integer, by_scale(c, &scales, BigInt::from).within(c, 0, most))
}

/// The most digits that an operand has after its point.
fn inherited_scale(c: &mut Circuit, operands: &[Value]) -> Number {
    let declared = operands[0].ty().scale().max(operands[1].ty().scale()).unwrap_or(0);
    operands.get(2).map_or(Number::constant(declared), |scale| scale.number(c))
}

fn scales(c: &mut Circuit, operands: &[Value]) -> BTreeMap<u8, Wire> {
    let inherited = inherited_scale(c, operands);
    let [fewest, most] =
        [&inherited.low, &inherited.high].map(|end| end.to_i32().unwrap_or(i32::MAX).clamp(0, MAX_SCALE));
    let (our_place, ours) = first_digit(c, &operands[0], most);
    let (their_place, theirs) = first_digit(c, &operands[1], most);
    let is_smaller = Number::unsigned(&[!theirs.is_less(c, &ours)]);
    let place = Sum::of(&our_place).plus(&their_place, -1).plus(&is_smaller, -1).finish(c);
    let [first, last] = [&place.low, &place.high].map(|end| end.to_i32().expect("a number has few digits"));
    let guessed = |place: i32| (SIGNIFICANT_DIGITS - GROUP * place).clamp(fewest, MAX_SCALE);
    // Going down from the greatest scale, a row takes the first that its guess or its operands reach.
    let (mut scales, mut taken) = (BTreeMap::new(), Wire::ZERO);
    for scale in (guessed(last)..=guessed(first).max(most)).rev() {
        let by_guess = match (first..=last).rfind(|&place| guessed(place) >= scale) {
            Some(highest) => place.is_below(c, &(highest + 1).into()),
            None => Wire::ZERO,
        };
        let by_operands = !inherited.is_below(c, &scale.into());
        let reached = word::any(c, &[by_guess, by_operands]);
        if reached != taken {
            scales.insert(scale as u8, c.xor(reached, taken));
        }
        taken = reached;
    }
    scales
}

/// The place of a number's first digit in base 10,000, and that digit. Both are 0 for zero. A double has at most
/// `digits` after its point.
fn first_digit(c: &mut Circuit, value: &Value, digits: i32) -> (Number, Number) {
    let (units, scale) = match value.ty().scale() {
        Some(scale) => (value.number(c), i32::from(scale)),
        None => (value.ratio(c).round(c, digits as u8), digits),
    };
    let size = units.sign_and_size(c).1;
    let integer = |number| Value::exact(Type::Integer, number);
    let (mut places, mut digits) = (Vec::new(), Vec::new());
    let mut reaches = !size.is_below(c, &1.into());
    for place in (-scale).div_euclid(GROUP).. {
        if reaches == Wire::ZERO {
            break;
        }
        let exponent = GROUP * place + scale;
        let passes = !size.is_below(c, &power_of_ten((exponent + GROUP) as u8));
        let unit = power_of_ten(exponent.unsigned_abs() as u8);
        let digit = if exponent < 0 { size.scaled(c, unit) } else { size.over(c, unit) };
        let rows = c.xor(reaches, passes);
        places.push((rows, integer(Number::constant(place))));
        digits
            .push((rows, integer(digit.within(c, 0, digit.high.clone().min(BigInt::from(9999))).narrowed())));
        reaches = passes;
    }
    let zero = integer(Number::constant(0));
    (Value::select(c, &places, &zero).number(c), Value::select(c, &digits, &zero).number(c))
}

/// A public function of each row's scale.
fn by_scale(c: &mut Circuit, scales: &BTreeMap<u8, Wire>, function: impl Fn(u8) -> BigInt) -> Number {
    let mut bits = Vec::new();
    for (&scale, &rows) in scales {
        let value = function(scale);
        let masked = word::mask(c, rows, &constant_bits(&value, value.bits() as usize));
        bits = word::xor(c, &bits, &masked);
    }
    Number::unsigned(&bits)
}
