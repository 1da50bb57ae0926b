//! Logarithms and exponentials, in binary fixed point.
//!
//! Both take a few wide digits through public tables, and the small rest through a short series (Tang, 1991).
//! That needs about a fifth of the rounds of a method that takes a bit at a time.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{One, ToPrimitive, Zero};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::{Number, Ratio, Sum, all_ones};
use crate::lookup;

/// `e` to this power is the most that an answer can show.
pub(crate) const MAX_EXPONENT: i32 = 87;

/// `e` to this power is the least whose digits are kept.
pub(crate) const MIN_EXPONENT: i32 = -200;

/// The bits after the point. The last three or so are noise.
const POINT: usize = 144;

/// The public tables are worked out with so many more.
const GUARD_BITS: usize = 24;

/// The bits that the tables take care of. The cube of what is left is below the last bit.
const TABLED_BITS: usize = 48;

/// The bits that one table takes care of.
const DIGIT_BITS: usize = 8;

/// An exponential is rounded up to so many bits. An exact power that is a half, such as `0.5^17` at its 17th place,
/// then goes away from zero.
const SIGNIFICANT_BITS: usize = 134;

impl Ratio {
    /// The natural logarithm, where the fraction is positive. That of 1 is exactly zero.
    pub fn ln(&self, c: &mut Circuit) -> Ratio {
        let denominator = self.denominator(c);
        let difference = Sum::of(&ln(c, &self.numerator)).plus(&ln(c, &denominator), -1).finish(c);
        let is_one = self.numerator.equals(c, &denominator);
        Ratio::new(difference.zero_if(c, is_one).narrowed(), BigInt::one() << POINT)
    }

    /// `e` to the power of the fraction, where that lies from [`MIN_EXPONENT`] to [`MAX_EXPONENT`].
    pub fn exp(&self, c: &mut Circuit) -> Ratio {
        let end = |end: &BigInt| end.clone().clamp(MIN_EXPONENT.into(), MAX_EXPONENT.into());
        let (low, high) = (end(&self.low), end(&self.high));
        let fixed = self.clone().bounded(low.clone(), high.clone()).floor_times(c, &(BigInt::one() << POINT));
        let fixed = fixed.within(c, low << POINT, high << POINT);

        // e^x is e^rest times a power of two, which is a shift.
        let (twos, rest) = twos_and_rest(c, &fixed);
        let mantissa = small_exp(c, rest);
        let shifted = shifted_left(c, mantissa, &twos.bits);

        let [first, last] =
            [twos.low, twos.high].map(|end| end.to_i64().expect("the exponent has been clamped"));
        let shifted = word::resize(&shifted, SIGNIFICANT_BITS + 2 + (last - first) as usize);
        let fraction_bits = SIGNIFICANT_BITS as i64 - first;
        let numerator = [vec![Wire::ZERO; (-fraction_bits).max(0) as usize], shifted].concat();
        Ratio::new(Number::unsigned(&numerator).narrowed(), BigInt::one() << fraction_bits.max(0))
            .no_smaller_than(first)
    }
}

/// The logarithm of a number, where it is positive, in units of `2^-POINT`.
fn ln(c: &mut Circuit, number: &Number) -> Number {
    if number.bits.len() <= DIGIT_BITS + 2 {
        let span = number.span().to_usize().expect("it has few bits");
        return tabled(c, &number.bits, (0..=span).map(|step| ln_of_integer(&number.low + step)).collect());
    }
    // The number is 2^exponent * (1 + excess), and the excess has POINT bits.
    let bits = number.binary(c);
    let (exponent, mut excess) = normalized(c, bits);
    let mut sum = Sum::default().plus(&exponent, ln_of_integer(2.into()));
    for zeros in (0..TABLED_BITS).step_by(DIGIT_BITS) {
        let logarithm;
        (logarithm, excess) = reduced(c, &excess, zeros);
        sum = sum.plus(&logarithm, 1);
    }
    // ln(1 + x) is x - x^2 / 2.
    sum.plus(&Number::unsigned(&excess), 1).plus(&half_square(c, &excess), -1).finish(c)
}

/// The place of a number's highest bit, and the `POINT` bits after it.
fn normalized(c: &mut Circuit, mut bits: Vec<Wire>) -> (Number, Vec<Wire>) {
    bits.resize(bits.len().max(1), Wire::ZERO);
    let (top, mut shift) = (bits.len() - 1, Vec::new());
    for place in (0..word::bits_for(top as u128)).rev() {
        let stay = bits.len() - (1 << place);
        let is_short = !word::any(c, &bits[stay..]);
        bits = word::mux(c, is_short, &[&vec![Wire::ZERO; 1 << place], &bits[..stay]].concat(), &bits);
        shift.insert(0, is_short);
    }
    let exponent = Sum::of(&Number::constant(top)).plus(&Number::unsigned(&shift), -1);
    let padded = [&[Wire::ZERO; POINT], &bits[..top]].concat();
    (exponent.finish_within(c, BigInt::zero(), top.into()), padded[top..].to_vec())
}

/// Multiplies `1 + excess`, whose excess begins with so many zeros, by a short number just above its reciprocal.
/// Returns what that takes from its logarithm, and an excess with `DIGIT_BITS` more zeros.
fn reduced(c: &mut Circuit, excess: &[Wire], zeros: usize) -> (Number, Vec<Wire>) {
    // The factor is 1 - step / 2^places. The digit's width and the factor's rounding each leave half a unit.
    let (digit, places) = (&excess[excess.len() - DIGIT_BITS - 1..], zeros + DIGIT_BITS + 2);
    let one = BigInt::one() << places;
    let factor = |digit: usize| (&one * &one).div_ceil(&(&one + 2 * digit));
    let factors: Vec<BigInt> = (0..1 << digit.len()).map(factor).collect();
    let logarithms = factors.iter().map(|factor| unguarded(public_ln(one.clone(), factor.clone())));
    let logarithm = tabled(c, digit, logarithms.collect());
    let step = tabled(c, digit, factors.iter().map(|factor| &one - factor).collect());

    let excess = Number::unsigned(excess);
    let product = Sum::default().plus(&excess, one).plus(&step, -(BigInt::one() << POINT));
    let width = POINT + places - zeros - DIGIT_BITS;
    let product =
        product.plus_product(c, &step, &excess, -1).finish_within(c, BigInt::zero(), all_ones(width));
    (logarithm, product.bits[places..].to_vec())
}

/// `x` as a whole multiple of `ln 2`, and the `POINT` bits of a rest from 0 to 0.72.
fn twos_and_rest(c: &mut Circuit, x: &Number) -> (Number, Vec<Wire>) {
    /// `2^16 / ln 2`.
    const LOG2_E: u32 = 94_548;
    // From six bits after the point, the estimate is off by less than what is taken away to keep it low.
    let estimate = x.over(c, BigInt::one() << (POINT - 6)).scaled(c, LOG2_E).offset(-(1 << 15));
    let twos = estimate.over(c, 1 << 22);
    let rest = Sum::default().plus(x, 1 << GUARD_BITS).plus(&twos, -public_ln(2.into(), 1.into()));
    (twos, rest.finish_within(c, BigInt::zero(), all_ones(POINT + GUARD_BITS)).bits[GUARD_BITS..].to_vec())
}

/// `e^x`, for an `x` from 0 to 1, with `SIGNIFICANT_BITS` after the point.
fn small_exp(c: &mut Circuit, mut x: Vec<Wire>) -> Vec<Wire> {
    // Each digit of x chooses a short factor just below its exponential. What is left has `DIGIT_BITS` more zeros.
    let mut steps = Vec::new();
    for zeros in (0..TABLED_BITS).step_by(DIGIT_BITS) {
        let (digit, places) = (&x[x.len() - DIGIT_BITS - 1..], zeros + DIGIT_BITS + 1);
        let (one, spare) = (BigInt::one() << places, POINT + GUARD_BITS - places);
        let factor = |digit: usize| public_exp(BigInt::from(digit) << spare) >> spare;
        let factors: Vec<BigInt> = (0..1 << digit.len()).map(factor).collect();
        let logarithms = factors.iter().map(|factor| unguarded(public_ln(factor.clone(), one.clone())));
        let logarithm = tabled(c, digit, logarithms.collect());
        steps.push((tabled(c, digit, factors.iter().map(|factor| factor - &one).collect()), places));
        let rest = Sum::of(&Number::unsigned(&x)).plus(&logarithm, -1);
        x = rest.finish_within(c, BigInt::zero(), all_ones(x.len() - DIGIT_BITS)).bits;
    }
    // e^x is 1 + x + x^2 / 2.
    let mut power = half_square(c, &x).plus(c, &Number::unsigned(&x)).offset(BigInt::one() << POINT);
    for (step, places) in steps {
        let product = Sum::default().plus(&power, BigInt::one() << places).plus_product(c, &step, &power, 1);
        let product = product.finish_within(c, BigInt::zero(), all_ones(POINT + 2 + places));
        power = Number::unsigned(&product.bits[places..]);
    }
    let dropped = POINT - SIGNIFICANT_BITS;
    power.offset(BigInt::from(3) << (dropped - 1)).within(c, 0, all_ones(POINT + 2)).bits[dropped..].to_vec()
}

/// `x^2 / 2`, for an `x` below `2^-TABLED_BITS`. Its low bits cannot reach the result.
fn half_square(c: &mut Circuit, x: &[Wire]) -> Number {
    let ignored = TABLED_BITS - 2;
    let high = Number::unsigned(x.get(ignored..).unwrap_or_default());
    let square = high.times(c, &high).binary(c);
    Number::unsigned(square.get(POINT + 1 - 2 * ignored..).unwrap_or_default())
}

fn shifted_left(c: &mut Circuit, mut bits: Vec<Wire>, distance: &[Wire]) -> Vec<Wire> {
    for (place, &is_set) in distance.iter().enumerate() {
        bits = word::mux(c, is_set, &[&vec![Wire::ZERO; 1 << place], &bits[..]].concat(), &bits);
    }
    bits
}

/// `entries[bits]`, where the entries ascend.
fn tabled(c: &mut Circuit, bits: &[Wire], entries: Vec<BigInt>) -> Number {
    let (low, high) = (entries[0].clone(), entries[entries.len() - 1].clone());
    let width = (&high - &low).bits() as usize;
    Number::new(&lookup::list(c, bits, entries.iter().map(|entry| entry - &low), width), low, high)
}

/// In units of `2^-POINT`. It is zero for a number that is not positive.
fn ln_of_integer(number: BigInt) -> BigInt {
    let number = number.max(BigInt::one());
    let exponent = number.bits() - 1;
    unguarded(public_ln(2.into(), 1.into())) * exponent
        + unguarded(public_ln(number, BigInt::one() << exponent))
}

/// `ln(a / b)` for a quotient from 1 to 3, with the guard bits: twice the series of `artanh((a - b) / (a + b))`.
fn public_ln(a: BigInt, b: BigInt) -> BigInt {
    let z: BigInt = ((&a - &b) << (POINT + GUARD_BITS)) / (a + b);
    let square = (&z * &z) >> (POINT + GUARD_BITS);
    let (mut power, mut sum, mut order) = (z, BigInt::zero(), 1_u32);
    while !power.is_zero() {
        sum += &power / order;
        (power, order) = ((power * &square) >> (POINT + GUARD_BITS), order + 2);
    }
    sum * 2
}

/// `e^x` for an `x` from 0 to 1, both with the guard bits.
fn public_exp(x: BigInt) -> BigInt {
    let (mut term, mut sum, mut order) = (BigInt::one() << (POINT + GUARD_BITS), BigInt::zero(), 1_u32);
    while !term.is_zero() {
        sum += &term;
        (term, order) = (((term * &x) >> (POINT + GUARD_BITS)) / order, order + 1);
    }
    sum
}

fn unguarded(number: BigInt) -> BigInt {
    (number + (1 << (GUARD_BITS - 1))) >> GUARD_BITS
}
