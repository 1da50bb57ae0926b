//! Exact fractions. Nothing here rounds unless it is asked to.
//!
//! Each of SQL's numbers is a secret numerator over a public unit: a power of ten for a `numeric`, and of two for a
//! float. A secret divisor appears only between a division and the rounding that SQL prescribes for it.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{One, Signed, Zero};
use trefoil_gates::{Circuit, Wire};

use super::{Number, Sum, power_of_ten};

/// The fraction `numerator / unit / divisor`, which lies from `low` to `high`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Ratio {
    pub numerator: Number,
    /// Positive.
    pub unit: BigInt,
    /// Positive in every row that counts, whatever its range says. That of a mean is its count, since the digits
    /// that a mean keeps depend on its sum and its count apart.
    pub divisor: Number,
    pub low: BigInt,
    pub high: BigInt,
    /// A value other than zero is at least 2 to this power in size. That bounds the digits that its rounding keeps.
    pub least: i64,
}

impl Ratio {
    /// `numerator / unit`.
    pub fn new(numerator: Number, unit: BigInt) -> Ratio {
        let least = (numerator.low.clone().max(-&numerator.high).max(BigInt::one()).bits() - 1) as i64;
        let (low, high) = (numerator.low.div_floor(&unit), numerator.high.div_ceil(&unit));
        Ratio { least: least - log_above(&unit), numerator, unit, divisor: Number::constant(1), low, high }
    }

    /// `units / 10^scale`.
    pub fn decimal(units: Number, scale: u8) -> Ratio {
        Ratio::new(units, power_of_ten(scale))
    }

    /// The constant `digits * 10^exponent`.
    pub fn constant(digits: impl Into<BigInt>, exponent: i32) -> Ratio {
        let [over, under] = [exponent, -exponent].map(|power| BigInt::from(10).pow(power.max(0) as u32));
        Ratio::new(Number::constant(digits.into() * over), under)
    }

    /// This fraction, which has no divisor yet, over `divisor`.
    pub fn over(self, divisor: Number) -> Ratio {
        let (least, most) = divisor.positive_range();
        let low = self.low.div_floor(&least).min(self.low.div_floor(&most));
        let high = self.high.div_ceil(&least).max(self.high.div_ceil(&most));
        Ratio { divisor, low, high, least: self.least - log_above(&most), ..self }
    }

    /// The same fraction, known to lie from `low` to `high`. Its quotient then has fewer digits.
    pub fn bounded(self, low: BigInt, high: BigInt) -> Ratio {
        let low = low.clamp(self.low.clone(), self.high.clone());
        Ratio { high: high.clamp(low.clone(), self.high.clone()), low, ..self }
    }

    /// The same fraction, known to be zero or at least `2^least` in size.
    pub fn no_smaller_than(self, least: i64) -> Ratio {
        Ratio { least: least.max(self.least), ..self }
    }

    /// The greatest absolute value in the range.
    pub fn magnitude(&self) -> BigInt {
        self.low.abs().max(self.high.abs())
    }

    /// Whether the numerator alone says which value a row has.
    pub fn has_public_denominator(&self) -> bool {
        self.divisor.as_constant().is_some()
    }

    /// `unit * divisor`.
    pub fn denominator(&self, c: &mut Circuit) -> Number {
        self.divisor.scaled(c, self.unit.clone())
    }

    /// The same fractions in one encoding.
    pub fn unify(c: &mut Circuit, ratios: &[Ratio]) -> Vec<Ratio> {
        let unit = ratios.iter().fold(BigInt::one(), |common, ratio| common.lcm(&ratio.unit));
        let parts = |ratio: &Ratio| (ratio.numerator.scaled(c, &unit / &ratio.unit), ratio.divisor.clone());
        let (numerators, divisors): (Vec<Number>, Vec<Number>) = ratios.iter().map(parts).unzip();
        let low = ratios.iter().map(|ratio| &ratio.low).min().cloned().unwrap_or_default();
        let high = ratios.iter().map(|ratio| &ratio.high).max().cloned().unwrap_or_default();
        let least = ratios.iter().map(|ratio| ratio.least).min().unwrap_or_default();
        let ratio = |(numerator, divisor)| Ratio {
            numerator,
            unit: unit.clone(),
            divisor,
            low: low.clone(),
            high: high.clone(),
            least,
        };
        Number::unify(c, &numerators).into_iter().zip(Number::unify(c, &divisors)).map(ratio).collect()
    }

    /// `self + other * sign`.
    pub fn plus(&self, c: &mut Circuit, other: &Ratio, sign: i8) -> Ratio {
        let numerator = self.common_numerator(c, other, sign).finish(c);
        let divisor = if self.divisor == other.divisor {
            self.divisor.clone()
        } else {
            self.divisor.times(c, &other.divisor)
        };
        let ends = [&other.low * sign, &other.high * sign];
        let [low, high] = [(&ends[0]).min(&ends[1]), (&ends[0]).max(&ends[1])];
        let sum = Ratio::new(numerator, self.unit.lcm(&other.unit)).over(divisor);
        let sum = sum.bounded(&self.low + low, &self.high + high);
        let is_zero = |ratio: &Ratio| ratio.low.is_zero() && ratio.high.is_zero();
        let cannot_cancel = !self.low.is_negative() && !low.is_negative();
        match (is_zero(self), cannot_cancel) {
            (true, _) => sum.no_smaller_than(other.least),
            (_, true) => sum.no_smaller_than(self.least.min(other.least)),
            _ => sum,
        }
    }

    /// The numerator of `self + other * sign`.
    fn common_numerator(&self, c: &mut Circuit, other: &Ratio, sign: i8) -> Sum {
        let (unit, one) = (self.unit.lcm(&other.unit), Number::constant(1));
        let [ours, theirs] = [(self, other), (other, self)].map(|(own, opposite)| {
            if own.divisor == opposite.divisor { &one } else { &opposite.divisor }
                .scaled(c, &unit / &own.unit)
        });
        Sum::default().plus_product(c, &self.numerator, &ours, 1).plus_product(
            c,
            &other.numerator,
            &theirs,
            sign,
        )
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
        let (ours, unit) = cancelled(&self.numerator, &self.unit * &other.unit);
        let (theirs, unit) = cancelled(&other.numerator, unit);
        let product = Ratio::new(ours.times(c, &theirs), unit).over(self.divisor.times(c, &other.divisor));
        product.bounded(low, high).no_smaller_than(self.least + other.least)
    }

    /// `self / other`, where `other` is not zero.
    pub fn divided_by(&self, c: &mut Circuit, other: &Ratio) -> Ratio {
        let (negative, size) = other.numerator.sign_and_size(c);
        let numerator = other.denominator(c).negated_if(c, negative);
        let inverse = match size.as_constant() {
            Some(size) => Ratio::new(numerator, size.max(&BigInt::one()).clone()),
            None => Ratio::new(numerator, BigInt::one()).over(size),
        };
        let most = BigInt::one() << (-other.least).max(0);
        self.times(c, &inverse.bounded(-&most, most).no_smaller_than(-log_above(&other.magnitude())))
    }

    /// Whether the fraction is negative, and its absolute value.
    pub fn sign_and_size(&self, c: &mut Circuit) -> (Wire, Ratio) {
        let (negative, numerator) = self.numerator.sign_and_size(c);
        let low = self.low.clone().max(-&self.high).max(BigInt::zero());
        (negative, Ratio { numerator, low, high: self.magnitude(), ..self.clone() })
    }

    pub fn is_less(&self, c: &mut Circuit, other: &Ratio) -> Wire {
        if let Some(bound) = other.in_units_of(self) {
            return self.numerator.is_below(c, &bound.0.div_ceil(&bound.1));
        }
        if let Some(bound) = self.in_units_of(other) {
            return !other.numerator.is_below(c, &(bound.0.div_floor(&bound.1) + 1));
        }
        self.common_numerator(c, other, -1).is_negative(c)
    }

    /// If this is a constant, and so is the denominator of `other`: the numerator that `other` has
    /// where the two are equal, as a fraction.
    fn in_units_of(&self, other: &Ratio) -> Option<(BigInt, BigInt)> {
        let divisor = self.divisor.as_constant().filter(|divisor| divisor.is_positive())?;
        Some((
            self.numerator.as_constant()? * other.divisor.as_constant()? * &other.unit,
            divisor * &self.unit,
        ))
    }

    pub fn equals(&self, c: &mut Circuit, other: &Ratio) -> Wire {
        self.common_numerator(c, other, -1).finish(c).equals(c, &Number::constant(0))
    }

    /// `floor(self * factor)`.
    pub fn floor_times(&self, c: &mut Circuit, factor: &BigInt) -> Number {
        let common = factor.gcd(&self.unit);
        let denominator = self.divisor.scaled(c, &self.unit / &common);
        let scaled = Sum::default().plus(&self.numerator, factor / common);
        let (low, high) = (&self.low * factor, &self.high * factor);
        scaled.over(c, &denominator, low, high)
    }

    /// The greatest whole number that is no more than the fraction.
    pub fn floor(&self, c: &mut Circuit) -> Number {
        self.floor_times(c, &BigInt::one())
    }

    /// `self * 10^digits` to the nearest whole number, with halves going away from zero.
    pub fn round(&self, c: &mut Circuit, digits: u8) -> Number {
        let factor = power_of_ten(digits);
        let common = factor.gcd(&self.unit);
        let denominator = self.divisor.scaled(c, &self.unit / &common);
        if denominator.as_constant().is_some_and(BigInt::is_one) {
            return self.numerator.scaled(c, factor / common);
        }
        let negative = Number::unsigned(&[self.numerator.is_below(c, &BigInt::zero())]);
        let doubled = Sum::of(&denominator).plus(&self.numerator, &factor / common * 2).plus(&negative, -1);
        let twice = denominator.scaled(c, 2);
        doubled.over(c, &twice, &self.low * &factor, &self.high * factor)
    }

    /// The nearest whole number, with halves going to the even one.
    pub fn round_half_to_even(&self, c: &mut Circuit) -> Number {
        let raised = self.plus(c, &Ratio::new(Number::constant(1), 2.into()), 1);
        let above = raised.floor(c);
        let (is_half, is_odd) = (raised.equals(c, &Ratio::decimal(above.clone(), 0)), above.is_odd());
        let down = Number::unsigned(&[c.and(is_half, is_odd)]);
        Sum::of(&above).plus(&down, -1).finish_within(c, self.low.clone(), self.high.clone())
    }

    /// The root, cut to a multiple of `1 / unit`, where the fraction is not negative.
    pub fn square_root(&self, c: &mut Circuit, unit: BigInt) -> Ratio {
        let root = self.floor_times(c, &(&unit * &unit)).square_root(c).narrowed();
        Ratio::new(root, unit).no_smaller_than(self.least.div_euclid(2) - 1)
    }
}

/// The least `k` for which `2^k` is at least `number`, or 0.
pub(super) fn log_above(number: &BigInt) -> i64 {
    if number.is_positive() { (number - 1_u8).bits() as i64 } else { 0 }
}

/// A numerator and a unit, without their common factor if the numerator is a constant.
fn cancelled(numerator: &Number, unit: BigInt) -> (Number, BigInt) {
    match numerator.as_constant() {
        Some(constant) => (Number::constant(constant / constant.gcd(&unit)), &unit / constant.gcd(&unit)),
        None => (numerator.clone(), unit),
    }
}
