//! A number as PostgreSQL writes it once it is a `double precision`.
//!
//! The number is rounded to 53 bits. Its text is then the shortest decimal that lies nearer to that double than to any
//! other (Steele and White, 1990). That has 15, 16 or 17 digits, less any zeros at its end.

use num_bigint::BigInt;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::text::{Byte, Text, prefixes};
use super::{Evaluator, spell};
use crate::Value;
use crate::number::{Number, constant_bits, power_of_ten};

const PRECISION_BITS: usize = 53;
const DIGITS: usize = 17;
/// From `10^15` on, and below `10^-4`, PostgreSQL writes an exponent. Only the second is done here.
const TOO_LARGE: i32 = 15;
const LEAST_PLAIN: i32 = -4;

/// A positive double, or zero, in units of `2^-point`.
struct Double {
    size: Number,
    point: usize,
    /// Half the distance to the next.
    half_step: Number,
    /// Then the one before it is twice as near.
    is_power_of_two: Wire,
}

impl Evaluator<'_> {
    pub(super) fn float_text(&mut self, value: &Value) -> Value {
        let ratio = value.ratio(self.c);
        let (is_negative, size) = ratio.numerator.sign_and_size(self.c);
        let (double, is_too_wide) = Double::nearest(self.c, &size, &ratio.denominator);
        let least = -(ratio.denominator.high.to_string().len() as i32).min(99);
        let (exponents, is_too_large) = double.decimal_exponents(self.c, least);
        let is_refused = self.c.or(is_too_wide, is_too_large);
        self.raise("the text of a double precision of 10^15 or more is not supported", is_refused);

        let c = &mut *self.c;
        let digits = double.shortest_digits(c, &exponents);
        let digits = Text(spell::digits(c, &digits, DIGITS));
        let sign = Text(vec![word::mask(c, is_negative, &spell::ascii(b'-'))]);
        let unsigned = written(c, &digits, &exponents);
        sign.concat(c, &unsigned).into()
    }
}

impl Double {
    /// The double nearest to a quotient, and whether that has more than 53 bits before its point. A tie goes to the even one.
    fn nearest(c: &mut Circuit, dividend: &Number, divisor: &Number) -> (Double, Wire) {
        let point = divisor.high.bits() as usize + PRECISION_BITS + 2;
        let (quotient, remainder) = dividend.scaled(c, BigInt::from(1) << point).divided(c, divisor);
        let (mut bits, mut lost) = (quotient.binary(c), remainder.binary(c));
        let excess = bits.split_off(bits.len().min(point + PRECISION_BITS));
        let (reached, leading) = leading_bit(c, &bits);
        let shifted =
            |word: &[Wire], places: usize| word::resize(word.get(places..).unwrap_or_default(), bits.len());
        let (last, half) = (shifted(&leading, PRECISION_BITS - 1), shifted(&leading, PRECISION_BITS));
        lost.extend(and(c, &bits, &shifted(&reached, PRECISION_BITS + 1)));
        lost.push(c.dot(&word::pairs(&bits, &last)));
        let (has_half, tips_up) = (c.dot(&word::pairs(&bits, &half)), word::any(c, &lost));
        let goes_up = c.and(has_half, tips_up);
        let kept = and(c, &bits, &word::not(&shifted(&reached, PRECISION_BITS)));
        let step = word::mask(c, goes_up, &last);
        let size = Number::unsigned(&kept).plus(c, &Number::unsigned(&step));

        let bits = size.binary(c);
        let (_, leading) = leading_bit(c, &bits);
        let others = word::xor(c, &bits, &leading);
        let half_step = Number::unsigned(leading.get(PRECISION_BITS..).unwrap_or_default());
        (Double { size, point, half_step, is_power_of_two: !word::any(c, &others) }, word::any(c, &excess))
    }

    /// Each power of ten that its first digit may stand for, with the rows in which it does; and the rows beyond them.
    fn decimal_exponents(&self, c: &mut Circuit, least: i32) -> (Vec<(i32, Wire)>, Wire) {
        let upper = self.size.plus(c, &self.half_step);
        let passes = |exponent: i32| {
            let (one, power) = (BigInt::from(1) << self.point, power_of_ten(exponent.unsigned_abs() as u8));
            !upper.is_below(c, &(if exponent < 0 { one / power } else { one * power } + 1))
        };
        let passed: Vec<Wire> = (least..=TOO_LARGE).map(passes).collect();
        let exponents =
            (least..).zip(passed.windows(2)).map(|(exponent, pair)| (exponent, c.xor(pair[0], pair[1])));
        (exponents.filter(|(_, rows)| *rows != Wire::ZERO).collect(), passed[passed.len() - 1])
    }

    /// Its 17 first digits, as an integer, with as many zeros at the end as will do.
    fn shortest_digits(&self, c: &mut Circuit, exponents: &[(i32, Wire)]) -> Number {
        let mut scale = Vec::new();
        for &(exponent, rows) in exponents {
            let power = power_of_ten((DIGITS as i32 - 1 - exponent) as u8);
            let power = word::mask(c, rows, &constant_bits(&power, power.bits() as usize));
            scale = word::xor(c, &scale, &power);
        }
        let (scale, width) = (Number::unsigned(&scale), power_of_ten(DIGITS as u8).bits() as usize);
        let [scaled, room] = [&self.size, &self.half_step]
            .map(|it| word::resize(&it.times(c, &scale).binary(c), self.point + width));
        let (fraction, whole) = scaled.split_at(self.point);
        let (whole, room_above) = (Number::unsigned(whole), Number::unsigned(&room));
        let room_below = Number::unsigned(&word::mux(c, self.is_power_of_two, &room[1..], &room));

        let mut best = Vec::new();
        for unit in [1, 10, 100] {
            let (units, dropped) = whole.divided(c, &Number::constant(unit));
            let below = Number::unsigned(&[fraction, &dropped.binary(c)].concat());
            let above = Number::constant(BigInt::from(unit) << self.point).minus(c, &below);
            let (fits_below, fits_above) = (below.is_less(c, &room_below), above.is_less(c, &room_above));
            let tipped = below.plus(c, &Number::unsigned(&[units.is_odd()]));
            let is_nearer_above = above.is_less(c, &tipped);
            let prefers_above = c.or(is_nearer_above, !fits_below);
            let goes_up = Number::unsigned(&[c.and(fits_above, prefers_above)]);
            let rounded = units.plus(c, &goes_up).scaled(c, unit).binary(c);
            let fits = c.or(fits_below, fits_above);
            best = word::mux(c, fits, &rounded, &best);
        }
        Number::new(&word::resize(&best, width), 0, power_of_ten(DIGITS as u8) - 1)
    }
}

fn and(c: &mut Circuit, a: &[Wire], b: &[Wire]) -> Vec<Wire> {
    word::pairs(a, b).into_iter().map(|(a, b)| c.and(a, b)).collect()
}

/// For each place, whether a bit is set there or above it, and whether it is the highest that is set.
fn leading_bit(c: &mut Circuit, bits: &[Wire]) -> (Vec<Wire>, Vec<Wire>) {
    let mut reached = prefixes(c, bits.iter().rev().copied().collect(), |c, &a, &b| c.or(a, b));
    reached.reverse();
    let leading = word::xor(c, &reached, reached.get(1..).unwrap_or_default());
    (reached, leading)
}

/// The text of `digits`, of which the first stands for a power of ten. With none, the number is zero.
fn written(c: &mut Circuit, digits: &Text, exponents: &[(i32, Wire)]) -> Text {
    let significant = digits.clone().without_trailing(c, b'0').0;
    let literal = |text: &str| text.bytes().map(spell::ascii).collect::<Vec<Byte>>();
    let is_zero = !c.xor_all(&Vec::from_iter(exponents.iter().map(|(_, rows)| *rows)));
    let (mut numbers, mut suffixes) = (vec![(is_zero, literal("0").concat())], Vec::new());
    for &(exponent, rows) in exponents {
        let bytes = if (LEAST_PLAIN..0).contains(&exponent) {
            [literal(&format!("0.{}", "0".repeat(exponent.unsigned_abs() as usize - 1))), significant.clone()]
                .concat()
        } else {
            let whole = exponent.max(0) as usize + 1;
            let has_fraction = word::any(c, &significant[whole]);
            [&digits.0[..whole], &[word::mask(c, has_fraction, &spell::ascii(b'.'))], &significant[whole..]]
                .concat()
        };
        numbers.push((rows, bytes.concat()));
        if exponent < LEAST_PLAIN {
            suffixes.push((rows, literal(&format!("e-{:02}", -exponent)).concat()));
        }
    }
    let [number, suffix] = [numbers, suffixes].map(|choices| {
        let choices: Vec<(Wire, &[Wire])> = choices.iter().map(|(rows, bits)| (*rows, &bits[..])).collect();
        Text(word::select(c, &choices).chunks(8).map(<[Wire]>::to_vec).collect())
    });
    number.concat(c, &suffix)
}
