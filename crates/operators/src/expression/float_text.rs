//! The text of a `double precision`, as PostgreSQL writes it: the fewest digits that lie nearer to this float than to
//! any other, and of those the nearest.
//!
//! The float is scaled to 17 digits before its point. Its neighbours are then less than 23 away, so only the nearest
//! multiple of 100 can serve, or one of the two nearest multiples of 10. The nearest whole number always does.

use num_bigint::BigInt;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::numeric::ten_to;
use super::spell::{ascii, digits, with_sign};
use super::text::{Byte, Text};
use crate::Value;
use crate::number::{Cases, Number, Ratio, Sum};

const DIGITS: i32 = 17;
/// Half of the way to the next float is its leading bit, moved down by so many places.
const PRECISION: usize = 53;
/// With its first digit in another place, a float is written with an exponent.
const PLAIN_PLACES: std::ops::Range<i32> = -4..15;

/// See [`trefoil_sql::Function::FloatText`].
pub(super) fn float_text(c: &mut Circuit, value: &Value) -> Value {
    let (negative, size) = value.bounded_ratio(c).to_float(c).sign_and_size(c);
    let place = size.place(c, 1, 1, 0);
    let units = shortest(c, &size, &place);
    let is_carried = !units.is_below(c, &ten_to(DIGITS));
    let next_place = place.map(c, |place| place + 1);
    let place = Cases::choose(c, is_carried, &next_place, &place);
    let units = choose(c, is_carried, &Number::constant(ten_to(DIGITS - 1)), &units);
    let units = units.within(c, 0, ten_to(DIGITS) - 1);
    let digits = Digits::of(c, &units);
    let texts = Vec::from_iter(place.iter().map(|(place, rows)| {
        (rows, Value::from(digits.with_point(c, if PLAIN_PLACES.contains(&place) { place } else { 0 })))
    }));
    let exponents = Vec::from_iter(place.iter().map(|(place, rows)| {
        let exponent = if PLAIN_PLACES.contains(&place) { String::new() } else { format!("e{place:+03}") };
        (rows, Value::from(Text(exponent.bytes().map(ascii).collect())))
    }));
    let [text, exponent] = [texts, exponents].map(|cases| {
        let chosen = Value::select(c, &cases[1..], &cases[0].1);
        Text::of(c, &chosen)
    });
    let unsigned = text.concat(c, &exponent);
    with_sign(c, negative, unsigned).into()
}

/// The digits to write, with zeros after them up to 17. Rounding may make them 18.
fn shortest(c: &mut Circuit, size: &Ratio, place: &Cases) -> Number {
    let highest = place.range().1.max(DIGITS - 1);
    let factor = place.number(c, |place| ten_to(highest - place));
    let unit = &size.unit * ten_to(highest + 1 - DIGITS);
    let leading = leading_bit(c, &size.numerator);
    let is_power_of_two = leading.equals(c, &size.numerator);
    let (exact, reach) = (size.numerator.times(c, &factor), leading.times(c, &factor));
    // Below a power of two, floats lie twice as close.
    let reach_down = reach.zero_if(c, is_power_of_two).plus(c, &reach);
    let in_steps =
        |step: u32| Ratio::new(exact.clone(), &unit * step).bounded(0.into(), ten_to(DIGITS) / step);
    let mut best = in_steps(1).round_half_to_even(c);
    for (steps, step) in [
        (in_steps(10).floor(c).offset(1), 10),
        (in_steps(10).round_half_to_even(c), 10),
        (in_steps(100).round_half_to_even(c), 100),
    ] {
        let excess = Sum::default().plus(&steps, &unit * step).plus(&exact, -1).finish(c);
        let beyond = |reach: &Number, sign: i8| {
            Sum::default().plus(&excess, BigInt::from(sign) << PRECISION).plus(reach, -1)
        };
        let bounds = [beyond(&reach, 1).is_negative(c), beyond(&reach_down, -2).is_negative(c)];
        let (serves, candidate) = (word::all(c, &bounds), steps.scaled(c, step));
        best = choose(c, serves, &candidate, &best);
    }
    best
}

/// One of two numbers of digits.
fn choose(c: &mut Circuit, choice: Wire, one: &Number, zero: &Number) -> Number {
    let [one, zero] = [one, zero].map(|number| number.binary(c));
    Number::new(&word::mux(c, choice, &one, &zero), 0, ten_to(DIGITS))
}

/// The greatest power of two that is no more than the number, or zero.
fn leading_bit(c: &mut Circuit, number: &Number) -> Number {
    let (mut bits, mut any_above) = (number.binary(c), Wire::ZERO);
    for bit in bits.iter_mut().rev() {
        *bit = c.and(*bit, !any_above);
        any_above = c.xor(any_above, *bit);
    }
    Number::unsigned(&bits)
}

/// Each digit from the first, and whether it or a later one is more than zero.
struct Digits(Vec<(Byte, Wire)>);

impl Digits {
    fn of(c: &mut Circuit, units: &Number) -> Digits {
        let (mut all, mut matters) = (Vec::new(), Wire::ZERO);
        for digit in digits(c, units, DIGITS as usize).into_iter().rev() {
            matters = word::any(c, &[&digit[..4], &[matters]].concat());
            all.insert(0, (digit, matters));
        }
        Digits(all)
    }

    /// The number whose first digit is worth `10^place`, without zeros at the end of its fraction.
    fn with_point(&self, c: &mut Circuit, place: i32) -> Text {
        let zeros = vec![(ascii(b'0'), Wire::ONE); (-place).max(0) as usize];
        let mut bytes = Vec::new();
        for ((digit, matters), at) in zeros.iter().chain(&self.0).zip(-place.max(0)..) {
            bytes.extend((at == 1).then(|| word::mask(c, *matters, &ascii(b'.'))));
            bytes.push(if at < 1 { digit.clone() } else { word::mask(c, *matters, digit) });
        }
        Text(bytes)
    }
}
