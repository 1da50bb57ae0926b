//! `LN`, `EXP` and `POWER`, and the errors that they raise.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{One, Signed, ToPrimitive, Zero};
use trefoil_gates::Circuit;

use super::Evaluator;
use crate::lookup;
use crate::number::{MAX_EXPONENT, MIN_EXPONENT, Number, Ratio};

/// The powers of a constant are listed exactly if their numerators and their denominator fit in so many bits.
const MAX_LISTED_BITS: u64 = 160;

impl Evaluator<'_> {
    pub(super) fn logarithm(&mut self, ratio: &Ratio) -> Ratio {
        let [is_negative, is_not_positive] =
            [0, 1].map(|bound| ratio.numerator.is_below(self.c, &bound.into()));
        let is_zero = self.c.xor(is_negative, is_not_positive);
        self.raise("cannot take logarithm of zero", is_zero);
        self.raise("cannot take logarithm of a negative number", is_negative);
        ratio.ln(self.c)
    }

    pub(super) fn exponential(&mut self, exponent: &Ratio) -> Ratio {
        if exponent.high > MAX_EXPONENT.into() {
            let is_huge = Ratio::constant(MAX_EXPONENT, 0).is_less(self.c, exponent);
            self.raise("value out of range: overflow", is_huge);
        }
        if exponent.low < MIN_EXPONENT.into() {
            let is_tiny = exponent.is_less(self.c, &Ratio::constant(MIN_EXPONENT, 0));
            self.raise("value out of range: underflow", is_tiny);
        }
        exponent.exp(self.c)
    }

    /// `exp(exponent * ln |base|)`, with the sign and the special cases that PostgreSQL gives it.
    pub(super) fn power(&mut self, base: &Ratio, exponent: &Ratio) -> Ratio {
        if let Some(listed) = listed_powers(self.c, base, exponent) {
            return listed;
        }
        let (is_negative, size) = base.sign_and_size(self.c);
        let is_zero = size.numerator.is_below(self.c, &BigInt::one());
        let [inverts, is_not_positive] =
            [0, 1].map(|bound| exponent.numerator.is_below(self.c, &bound.into()));
        let floor = exponent.floor(self.c);
        let is_whole = exponent.equals(self.c, &Ratio::decimal(floor.clone(), 0));
        let (is_undefined, is_complex) = (self.c.and(is_zero, inverts), self.c.and(is_negative, !is_whole));
        self.raise("zero raised to a negative power is undefined", is_undefined);
        self.raise("a negative number raised to a non-integer power yields a complex result", is_complex);

        // With no logarithm, a power of zero comes out as 1, which is right for the exponent 0 alone.
        let logarithm = size.ln(self.c);
        let logarithm = Ratio::new(logarithm.numerator.zero_if(self.c, is_zero), logarithm.unit);
        let product = logarithm.times(self.c, exponent);
        let power = self.exponential(&product);
        let (vanishes, flips) =
            (self.c.and(is_zero, !is_not_positive), self.c.and(is_negative, floor.is_odd()));
        let numerator = power.numerator.zero_if(self.c, vanishes).negated_if(self.c, flips);
        Ratio::new(numerator, power.unit).no_smaller_than(power.least)
    }
}

/// A positive constant to a whole exponent of few possibilities, such as `POWER(2, n)`, as an exact table.
fn listed_powers(c: &mut Circuit, base: &Ratio, exponent: &Ratio) -> Option<Ratio> {
    let (over, under) = (base.numerator.as_constant()?, &base.unit);
    let (first, last) = (exponent.numerator.low.to_i8()?, exponent.numerator.high.to_i8()?);
    if !over.is_positive() || !exponent.unit.is_one() {
        return None;
    }
    let (over, under) = (over / over.gcd(under), under / over.gcd(under));
    let (down, up) = (i32::from(first.min(0)).abs(), i32::from(last.max(0)));
    let numerator = |power: i32| over.pow((down + power) as u32) * under.pow((up - power) as u32);
    let numerators: Vec<BigInt> = (first.into()..=last.into()).map(numerator).collect();
    let (high, denominator) = (numerators.iter().max()?.clone(), numerator(0));
    if high.bits().max(denominator.bits()) > MAX_LISTED_BITS {
        return None;
    }
    let bits = lookup::list(c, &exponent.numerator.bits, numerators.into_iter(), high.bits() as usize);
    Some(Ratio::new(Number::new(&bits, BigInt::zero(), high).narrowed(), denominator))
}
