//! `LN`, `EXP` and `POWER`, and the errors that they raise.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{One, Signed, ToPrimitive, Zero};
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::Type;

use super::Evaluator;
use crate::number::{MAX_EXPONENT, Number, Ratio};
use crate::{Value, lookup};

/// The powers of a constant are listed exactly if their numerators and their denominator fit in so many bits.
const MAX_LISTED_BITS: u64 = 160;

impl Evaluator<'_> {
    pub(super) fn logarithm(&mut self, value: &Value) -> Value {
        let ratio = value.ratio(self.c);
        let [is_negative, is_not_positive] =
            [0, 1].map(|bound| ratio.numerator.is_below(self.c, &bound.into()));
        let is_zero = self.c.xor(is_negative, is_not_positive);
        self.raise("cannot take logarithm of zero", is_zero);
        self.raise("cannot take logarithm of a negative number", is_negative);
        Value::double(ratio.ln(self.c))
    }

    pub(super) fn exponential(&mut self, value: &Value) -> Value {
        let ratio = value.ratio(self.c);
        Value::double(self.checked_exp(&ratio))
    }

    fn checked_exp(&mut self, exponent: &Ratio) -> Ratio {
        let is_huge = whole(MAX_EXPONENT).is_less(self.c, exponent);
        self.raise("value out of range: overflow", is_huge);
        let (is_tiny, power) = (exponent.is_less(self.c, &whole(-MAX_EXPONENT)), exponent.exp(self.c));
        Ratio::new(zero_if(self.c, is_tiny, &power.numerator), power.denominator)
    }

    /// `exp(exponent * ln |base|)`, with the sign and the special cases that PostgreSQL gives it.
    pub(super) fn power(&mut self, base: &Value, exponent: &Value) -> Value {
        let (base, exponent) = (base.ratio(self.c), exponent.ratio(self.c));
        if let Some(listed) = listed_powers(self.c, &base, &exponent) {
            return Value::double(listed);
        }
        let (is_negative, size) = base.numerator.sign_and_size(self.c);
        let is_zero = size.is_below(self.c, &BigInt::one());
        let [inverts, is_not_positive] =
            [0, 1].map(|bound| exponent.numerator.is_below(self.c, &bound.into()));
        let floor = exponent.floor(self.c, 0);
        let is_whole = exponent.equals(self.c, &Ratio::decimal(floor.clone(), 0));
        let (is_undefined, is_complex) = (self.c.and(is_zero, inverts), self.c.and(is_negative, !is_whole));
        self.raise("zero raised to a negative power is undefined", is_undefined);
        self.raise("a negative number raised to a non-integer power yields a complex result", is_complex);

        // With no logarithm, a power of zero comes out as 1, which is right for the exponent 0 alone.
        let logarithm = Ratio::new(size, base.denominator).ln(self.c);
        let logarithm = Ratio::new(zero_if(self.c, is_zero, &logarithm.numerator), logarithm.denominator);
        let product = Ratio::new(
            logarithm.numerator.times(self.c, &exponent.numerator),
            logarithm.denominator.times(self.c, &exponent.denominator),
        );
        let power = self.checked_exp(&product);
        let (vanishes, flips) =
            (self.c.and(is_zero, !is_not_positive), self.c.and(is_negative, floor.is_odd()));
        let numerator = zero_if(self.c, vanishes, &power.numerator).negated_if(self.c, flips);
        Value::double(Ratio::new(numerator, power.denominator))
    }
}

fn whole(number: i32) -> Ratio {
    Ratio::decimal(Number::constant(number), 0)
}

fn zero_if(c: &mut Circuit, rows: Wire, number: &Number) -> Number {
    let [zero, number] =
        [Number::constant(0), number.clone()].map(|number| Value::exact(Type::Integer, number));
    Value::choose(c, rows, &zero, &number).number(c)
}

/// A positive constant to a whole exponent of few possibilities, such as `POWER(2, n)`, as an exact table.
fn listed_powers(c: &mut Circuit, base: &Ratio, exponent: &Ratio) -> Option<Ratio> {
    let (over, under) = (base.numerator.as_constant()?, base.denominator.as_constant()?);
    let (first, last) = (exponent.numerator.low.to_i8()?, exponent.numerator.high.to_i8()?);
    if !over.is_positive() || !under.is_positive() || !exponent.denominator.as_constant()?.is_one() {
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
    Some(Ratio::new(Number::new(&bits, BigInt::zero(), high).narrowed(), Number::constant(denominator)))
}
