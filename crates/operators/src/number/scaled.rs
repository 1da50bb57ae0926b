//! Products and quotients with a power of ten that differs from row to row, such as the scale of a `numeric`.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{One, Zero};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::{Cases, Number, Sum, constant_bits};

/// The bits of a dividend that are looked up together.
const DIGIT_BITS: usize = 3;

impl Number {
    /// `self * 10^exponent`, where that lies from `low` to `high`. Each bit of the exponent stands for one constant factor,
    /// and those take fewer gates together than a product with the secret power does.
    pub(crate) fn times_ten_to(
        &self,
        c: &mut Circuit,
        exponent: &Cases,
        low: BigInt,
        high: BigInt,
    ) -> Number {
        let (bits, reach) = (
            exponent.number(c, BigInt::from).binary(c),
            low.clone().min(BigInt::ZERO)..=high.clone().max(BigInt::ZERO),
        );
        let mut product = self.clone();
        for (place, &bit) in bits.iter().enumerate().rev().filter(|(_, bit)| **bit != Wire::ZERO) {
            let factor = BigInt::from(10).pow(1 << place);
            let [least, most] = [
                (&product.low * &factor).min(product.low.clone()),
                (&product.high * &factor).max(product.high.clone()),
            ]
            .map(|end| end.clamp(reach.start().clone(), reach.end().clone()));
            let [with, without] = [factor, BigInt::one()].map(|factor| {
                Sum::default().plus(&product, factor).finish_within(c, least.clone(), most.clone())
            });
            product = Number::new(&word::mux(c, bit, &with.bits, &without.bits), least, most);
        }
        product.within(c, low, high)
    }

    /// `self / divisor`, rounded to `scale` digits with halves going away from zero, in units of the last digit that any row
    /// keeps.
    ///
    /// The quotient and the remainder of each digit of `self` are public for each scale. So they are looked up and added, and only
    /// the sum of the remainders is divided.
    pub(crate) fn rounded_over(&self, c: &mut Circuit, divisor: &BigInt, scale: &Cases) -> Sum {
        let ten_to = |exponent: i32| BigInt::from(10).pow(exponent.unsigned_abs());
        let (fewest, most) = scale.range();
        let common = divisor.gcd(&ten_to(fewest));
        let modulus = divisor / &common;
        // A half can only be met if the modulus is even.
        let negative = if modulus.is_even() { self.is_below(c, &BigInt::ZERO) } else { Wire::ZERO };
        let start = |scale: i32| &self.low * ten_to(scale) / &common + &modulus / 2;

        let (mut quotient, mut rest) = (Sum::default(), Sum::default());
        let mut add = |c: &mut Circuit, digit: &[Wire], term: &dyn Fn(usize, i32) -> BigInt| {
            let cases = with_scales(c, digit, scale);
            let parts = |&(value, scale, _): &(usize, i32, Wire)| term(value, scale).div_mod_floor(&modulus);
            let whole = cases.iter().map(|case| (parts(case).0 * ten_to(most - case.1), case.2));
            quotient = std::mem::take(&mut quotient).plus(&one_of(c, whole.collect()), 1);
            let left = cases.iter().map(|case| (parts(case).1, case.2));
            rest = std::mem::take(&mut rest).plus(&one_of(c, left.collect()), 1);
        };
        let sign = if negative == Wire::ZERO { &[][..] } else { &[negative] };
        add(c, sign, &|is_negative, scale| start(scale) - is_negative);
        for (place, digit) in (0..).step_by(DIGIT_BITS).zip(self.bits.chunks(DIGIT_BITS)) {
            add(c, digit, &|value, scale| (ten_to(scale) / &common * value) << place as usize);
        }
        let carried = rest.finish(c).over(c, modulus.clone());
        let cases = with_scales(c, &carried.bits, scale);
        let carried =
            cases.iter().map(|&(value, scale, rows)| ((&carried.low + value) * ten_to(most - scale), rows));
        quotient.plus(&one_of(c, carried.collect()), 1)
    }
}

/// Each value of `digit` with each `scale`, and the rows that have both.
fn with_scales(c: &mut Circuit, digit: &[Wire], scale: &Cases) -> Vec<(usize, i32, Wire)> {
    let values = word::one_hot(c, Wire::ONE, digit, 1 << digit.len());
    let mut cases = Vec::new();
    for (value, flag) in values.into_iter().enumerate() {
        cases.extend(scale.iter().map(|(scale, rows)| (value, scale, c.and(flag, rows))));
    }
    cases
}

/// The public number whose flag is set. It takes no gate.
fn one_of(c: &mut Circuit, choices: Vec<(BigInt, Wire)>) -> Number {
    let numbers = || choices.iter().map(|(number, _)| number).cloned();
    let (low, high) = (numbers().min().unwrap_or_default(), numbers().max().unwrap_or_default());
    let mut bits = Vec::new();
    for (excess, flag) in
        choices.iter().map(|(number, flag)| (number - &low, *flag)).filter(|it| !it.0.is_zero())
    {
        let masked = word::mask(c, flag, &constant_bits(&excess, excess.bits() as usize));
        bits = word::xor(c, &bits, &masked);
    }
    Number::new(&bits, low, high)
}
