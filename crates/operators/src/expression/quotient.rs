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
    pub(super) fn quotient(&mut self, dividend: &Value, divisor: &Value) -> Quotient {
        let (over, under) = (dividend.ratio(self.c), divisor.ratio(self.c));
        self.check_divisor(&under.numerator);
        let c = &mut *self.c;
        let inverse = under.inverse(c);
        let exact = Ratio::new(
            over.numerator.times(c, &inverse.numerator),
            over.denominator.times(c, &inverse.denominator),
        );
        let scales = scales(c, dividend, divisor);
        let unit = by_scale(c, &scales, power_of_ten);
        let units = Ratio::new(exact.numerator.times(c, &unit), exact.denominator.clone());
        // The guess of the first digit's place is at most one group too low.
        let fewest = *scales.keys().next().expect("every row has a scale");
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

fn scales(c: &mut Circuit, dividend: &Value, divisor: &Value) -> BTreeMap<u8, Wire> {
    let ((our_place, ours), (their_place, theirs)) = (first_digit(c, dividend), first_digit(c, divisor));
    let is_smaller = Number::unsigned(&[!theirs.is_less(c, &ours)]);
    let place = Sum::of(&our_place).plus(&their_place, -1).plus(&is_smaller, -1).finish(c);
    let fewest = dividend.ty().scale().max(divisor.ty().scale()).unwrap_or(0);
    let [first, last] = [&place.low, &place.high].map(|end| end.to_i32().expect("a number has few digits"));
    let mut scales = BTreeMap::new();
    for possible in first..=last {
        let scale = (SIGNIFICANT_DIGITS - GROUP * possible).clamp(fewest.into(), MAX_SCALE) as u8;
        let (rows, earlier) =
            (place.equals(c, &Number::constant(possible)), scales.entry(scale).or_insert(Wire::ZERO));
        *earlier = c.xor(*earlier, rows);
    }
    scales
}

/// The place of a number's first digit in base 10,000, and that digit. Both are 0 for zero.
fn first_digit(c: &mut Circuit, value: &Value) -> (Number, Number) {
    let (size, scale) = (value.number(c).sign_and_size(c).1, i32::from(value.ty().scale().unwrap_or(0)));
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
