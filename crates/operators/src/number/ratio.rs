//! SQL's inexact numbers, as exact fractions.
//!
//! A division costs ten times a multiplication, so it is put off: comparing an average with a
//! constant never divides, and a whole formula divides once, to as many digits as its user wants.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{One, Signed, Zero};
use trefoil_gates::{Circuit, Wire};

use super::{Number, Sum, power_of_ten};

/// The digits after the point of a fraction that has to be divided before the end of the query.
const WORKING_DIGITS: u8 = 18;

/// The digits after the point of a fraction in a result.
const SHOWN_DIGITS: u8 = 15;

/// A longer denominator is divided out, or a chain of operations would double it at each step.
const MAX_DENOMINATOR_BITS: u64 = 160;

/// A fraction from `low` to `high`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Ratio {
    pub numerator: Number,
    /// Positive in every row that counts, whatever its range says.
    pub denominator: Number,
    pub low: BigInt,
    pub high: BigInt,
    /// Whether this may be another fraction divided out, which it then still has to equal.
    is_rounded: bool,
}

impl Ratio {
    pub fn new(numerator: Number, denominator: Number) -> Ratio {
        let (least, most) = denominator.positive_range();
        let low = numerator.low.div_floor(&least).min(numerator.low.div_floor(&most));
        let high = numerator.high.div_ceil(&least).max(numerator.high.div_ceil(&most));
        Ratio { numerator, denominator, low, high, is_rounded: false }
    }

    /// `units / 10^scale`.
    pub fn decimal(units: Number, scale: u8) -> Ratio {
        Ratio::new(units, Number::constant(power_of_ten(scale)))
    }

    /// The same fraction, known to lie from `low` to `high`. Its quotient then has fewer digits.
    pub fn bounded(self, low: BigInt, high: BigInt) -> Ratio {
        let low = low.clamp(self.low.clone(), self.high.clone());
        Ratio { high: high.clamp(low.clone(), self.high.clone()), low, ..self }
    }

    /// The same fractions in one encoding. Public denominators stay public.
    pub fn unify(c: &mut Circuit, ratios: &[Ratio]) -> Vec<Ratio> {
        let public =
            |ratio: &Ratio| ratio.denominator.as_constant().map(|whole| whole.max(&BigInt::one()).clone());
        let common = ratios.iter().try_fold(BigInt::one(), |common, ratio| Some(common.lcm(&public(ratio)?)));
        let parts = |ratio: &Ratio| match common.as_ref().zip(public(ratio)) {
            Some((common, own)) => {
                (ratio.numerator.scaled(c, common / own), Number::constant(common.clone()))
            }
            None => (ratio.numerator.clone(), ratio.denominator.clone()),
        };
        let (numerators, denominators): (Vec<Number>, Vec<Number>) = ratios.iter().map(parts).unzip();
        let low = ratios.iter().map(|ratio| &ratio.low).min().cloned().unwrap_or_default();
        let high = ratios.iter().map(|ratio| &ratio.high).max().cloned().unwrap_or_default();
        let is_rounded = ratios.iter().any(|ratio| ratio.is_rounded);
        let ratio = |(numerator, denominator)| Ratio {
            numerator,
            denominator,
            low: low.clone(),
            high: high.clone(),
            is_rounded,
        };
        Number::unify(c, &numerators).into_iter().zip(Number::unify(c, &denominators)).map(ratio).collect()
    }

    /// `self + other * sign`.
    pub fn plus(&self, c: &mut Circuit, other: &Ratio, sign: i8) -> Ratio {
        self.sum(c, other, sign).shortened(c)
    }

    fn sum(&self, c: &mut Circuit, other: &Ratio, sign: i8) -> Ratio {
        let (numerator, [ours, _]) = self.over_common_denominator(c, other, sign);
        let ends = [&other.low * sign, &other.high * sign];
        let (low, high) = (&self.low + (&ends[0]).min(&ends[1]), &self.high + (&ends[0]).max(&ends[1]));
        Ratio::new(numerator.finish(c), self.denominator.times(c, &ours)).bounded(low, high)
    }

    /// A numerator of `self + other * sign`, and what each side was multiplied by.
    fn over_common_denominator(&self, c: &mut Circuit, other: &Ratio, sign: i8) -> (Sum, [Number; 2]) {
        let factors = match (self.denominator.as_constant(), other.denominator.as_constant()) {
            (Some(ours), Some(theirs)) if !ours.is_zero() && !theirs.is_zero() => {
                [theirs, ours].map(|factor| Number::constant(factor / ours.gcd(theirs)))
            }
            _ if self.denominator == other.denominator => [1, 1].map(Number::constant),
            _ => [other.denominator.clone(), self.denominator.clone()],
        };
        let sum = Sum::default().plus_product(c, &self.numerator, &factors[0], 1);
        (sum.plus_product(c, &other.numerator, &factors[1], sign), factors)
    }

    pub fn times(&self, c: &mut Circuit, other: &Ratio) -> Ratio {
        let mut corners = [
            &self.low * &other.low,
            &self.low * &other.high,
            &self.high * &other.low,
            &self.high * &other.high,
        ];
        corners.sort();
        let [low, _, _, high] = corners;
        let (ours, under_theirs) = cancelled(&self.numerator, &other.denominator);
        let (theirs, under_ours) = cancelled(&other.numerator, &self.denominator);
        let (theirs, under_theirs) = cancelled(&theirs, &under_theirs);
        Ratio::new(ours.times(c, &theirs), under_ours.times(c, &under_theirs)).bounded(low, high).shortened(c)
    }

    /// `1 / self`, where `self` is not zero.
    pub fn inverse(&self, c: &mut Circuit) -> Ratio {
        let (negative, size) = self.numerator.sign_and_size(c);
        Ratio::new(self.denominator.negated_if(c, negative), size)
    }

    pub fn is_less(&self, c: &mut Circuit, other: &Ratio) -> Wire {
        if !self.is_rounded && !other.is_rounded {
            if let Some(bound) = other.in_units_of(self) {
                return self.numerator.is_below(c, &bound.0.div_ceil(&bound.1));
            }
            if let Some(bound) = self.in_units_of(other) {
                return !other.numerator.is_below(c, &(bound.0.div_floor(&bound.1) + 1));
            }
        }
        let last_digit = Ratio::decimal(Number::constant(1), WORKING_DIGITS);
        let ours = if self.is_rounded || other.is_rounded { &self.sum(c, &last_digit, 1) } else { self };
        ours.over_common_denominator(c, other, -1).0.is_negative(c)
    }

    /// If this is a constant, and so is the denominator of `other`: the numerator that `other` has
    /// where the two are equal, as a fraction.
    fn in_units_of(&self, other: &Ratio) -> Option<(BigInt, BigInt)> {
        let whole = self.denominator.as_constant().filter(|whole| whole.is_positive())?;
        Some((self.numerator.as_constant()? * other.denominator.as_constant()?, whole.clone()))
    }

    pub fn equals(&self, c: &mut Circuit, other: &Ratio) -> Wire {
        if self.is_rounded || other.is_rounded {
            let (is_less, is_greater) = (self.is_less(c, other), other.is_less(c, self));
            return !c.xor(is_less, is_greater);
        }
        self.over_common_denominator(c, other, -1).0.finish(c).equals(c, &Number::constant(0))
    }

    /// `floor(self * 10^digits)`.
    pub fn floor(&self, c: &mut Circuit, digits: u8) -> Number {
        let unit = power_of_ten(digits);
        let scaled = Sum::default().plus(&self.numerator, unit.clone());
        scaled.over(c, &self.denominator, &self.low * &unit, &self.high * unit)
    }

    /// `self * 10^digits` to the nearest whole number, with halves going away from zero.
    pub fn round(&self, c: &mut Circuit, digits: u8) -> Number {
        let unit = power_of_ten(digits);
        let (least, most) = self.denominator.positive_range();
        let common = if least == most { unit.gcd(&most) } else { BigInt::one() };
        if least == most && common == most {
            return self.numerator.scaled(c, unit / common);
        }
        let denominator =
            if least == most { Number::constant(most / &common) } else { self.denominator.clone() };
        let negative = Number::unsigned(&[self.numerator.is_below(c, &BigInt::zero())]);
        let doubled = Sum::of(&denominator).plus(&self.numerator, &unit / common * 2).plus(&negative, -1);
        let twice = denominator.scaled(c, 2);
        doubled.over(c, &twice, &self.low * &unit, &self.high * unit)
    }

    /// The nearest whole number, with halves going to the even one.
    pub fn round_half_to_even(&self, c: &mut Circuit) -> Number {
        let raised = self.sum(c, &Ratio::new(Number::constant(1), Number::constant(2)), 1);
        let above = raised.floor(c, 0);
        let (is_half, is_odd) = (raised.equals(c, &Ratio::decimal(above.clone(), 0)), above.is_odd());
        let down = Number::unsigned(&[c.and(is_half, is_odd)]);
        Sum::of(&above).plus(&down, -1).finish_within(c, self.low.clone(), self.high.clone())
    }

    /// Nearly the same fraction over a public denominator, so that numerators add and compare.
    pub fn settled(&self, c: &mut Circuit) -> Ratio {
        if self.denominator.as_constant().is_some() { self.clone() } else { self.divided_out(c) }
    }

    /// The fraction as it is shown: units, and the digits after their point.
    pub fn shown(&self, c: &mut Circuit) -> (Number, u8) {
        let is_exact = |digits: &u8| {
            self.denominator.as_constant().is_some_and(|whole| power_of_ten(*digits).is_multiple_of(whole))
        };
        let digits = (0..SHOWN_DIGITS).find(is_exact).unwrap_or(SHOWN_DIGITS);
        (self.round(c, digits), digits)
    }

    /// The root, to the digits that are shown, where the fraction is not negative.
    pub fn square_root(&self, c: &mut Circuit) -> Ratio {
        Ratio::decimal(self.floor(c, 2 * SHOWN_DIGITS).square_root(c), SHOWN_DIGITS)
    }

    fn shortened(self, c: &mut Circuit) -> Ratio {
        if self.denominator.high.bits() > MAX_DENOMINATOR_BITS { self.divided_out(c) } else { self }
    }

    fn divided_out(&self, c: &mut Circuit) -> Ratio {
        let unit = power_of_ten(WORKING_DIGITS);
        let units = self.round(c, WORKING_DIGITS).within(c, &self.low * &unit, &self.high * unit);
        Ratio { is_rounded: true, ..Ratio::decimal(units, WORKING_DIGITS) }
    }
}

/// A numerator and a denominator, without their common factor if both are constants.
fn cancelled(numerator: &Number, denominator: &Number) -> (Number, Number) {
    match (numerator.as_constant(), denominator.as_constant()) {
        (Some(over), Some(under)) if !under.is_zero() => {
            [over, under].map(|constant| Number::constant(constant / over.gcd(under))).into()
        }
        _ => (numerator.clone(), denominator.clone()),
    }
}
