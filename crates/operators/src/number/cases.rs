//! Small secret integers, such as the place of a first digit, with a wire for each value that they can have.

use std::collections::BTreeMap;

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{One, ToPrimitive};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::{Number, Ratio, constant_bits};

/// Each possible value, and the rows that have it. Every row that counts has exactly one.
#[derive(Clone, Debug)]
pub(crate) struct Cases(BTreeMap<i32, Wire>);

impl Cases {
    /// Gathers the rows of equal values.
    pub fn new(c: &mut Circuit, cases: impl IntoIterator<Item = (i32, Wire)>) -> Cases {
        let mut all = BTreeMap::new();
        for (value, rows) in cases.into_iter().filter(|case| case.1 != Wire::ZERO) {
            let earlier = all.entry(value).or_insert(Wire::ZERO);
            *earlier = c.xor(*earlier, rows);
        }
        if all.len() > 1 { Cases(all) } else { Cases::constant(all.into_keys().next().unwrap_or(0)) }
    }

    pub fn constant(value: i32) -> Cases {
        Cases(BTreeMap::from([(value, Wire::ONE)]))
    }

    /// The values of a number whose range is small.
    pub fn of(c: &mut Circuit, number: &Number) -> Cases {
        let [low, high] = [&number.low, &number.high].map(|end| end.to_i32().expect("the range is small"));
        let rows = word::one_hot(c, Wire::ONE, &number.bits, (high - low + 1) as usize);
        Cases::new(c, (low..=high).zip(rows))
    }

    /// `one` where `choice` is set, and `zero` elsewhere.
    pub fn choose(c: &mut Circuit, choice: Wire, one: &Cases, zero: &Cases) -> Cases {
        let all = one.iter().map(|case| (case, choice)).chain(zero.iter().map(|case| (case, !choice)));
        let cases: Vec<_> = all.map(|((value, rows), chosen)| (value, c.and(rows, chosen))).collect();
        Cases::new(c, cases)
    }

    pub fn iter(&self) -> impl Iterator<Item = (i32, Wire)> {
        self.0.iter().map(|(&value, &rows)| (value, rows))
    }

    /// The least and the greatest possible value.
    pub fn range(&self) -> (i32, i32) {
        let ends = self.0.keys().next().zip(self.0.keys().next_back()).expect("there is a case");
        (*ends.0, *ends.1)
    }

    pub fn map(&self, c: &mut Circuit, function: impl Fn(i32) -> i32) -> Cases {
        Cases::new(c, self.iter().map(|(value, rows)| (function(value), rows)))
    }

    /// A function of this value and another. It costs nothing where the other makes no difference.
    pub fn with(&self, c: &mut Circuit, other: &Cases, function: impl Fn(i32, i32) -> i32) -> Cases {
        let mut cases = Vec::new();
        for (ours, rows) in self.iter() {
            let results = other.map(c, |theirs| function(ours, theirs));
            cases.extend(results.iter().map(|(result, chosen)| (result, c.and(rows, chosen))));
        }
        Cases::new(c, cases)
    }

    /// A public function of the value, which never falls or never rises with it.
    pub fn number(&self, c: &mut Circuit, function: impl Fn(i32) -> BigInt) -> Number {
        let (first, last) = self.range();
        let (low, high) = (function(first).min(function(last)), function(first).max(function(last)));
        // Products with a number are cheapest if it is counted from zero.
        let low = if low == high { low } else { low.min(BigInt::ZERO) };
        let mut bits = Vec::new();
        for (value, rows) in self.iter() {
            let excess = function(value) - &low;
            let masked = word::mask(c, rows, &constant_bits(&excess, excess.bits() as usize));
            bits = word::xor(c, &bits, &masked);
        }
        Number::new(&bits, low, high)
    }
}

impl Ratio {
    /// The greatest `p` for which the size of this fraction is at least `lead * 10^(step * p)`, or `of_zero`.
    /// It has no divisor.
    pub fn place(&self, c: &mut Circuit, lead: u32, step: i32, of_zero: i32) -> Cases {
        let size = self.numerator.sign_and_size(c).1;
        let threshold = |place: i32| {
            let bound = Ratio::constant(lead, step * place);
            (bound.numerator.low * &self.unit).div_ceil(&bound.unit)
        };
        let smallest = if self.least < 0 { &self.unit >> -self.least } else { self.unit.clone() };
        let smallest = smallest.max(BigInt::one());
        let mut place =
            (i32::MIN..=0).rev().find(|&place| threshold(place) <= smallest).expect("they fall to 1");
        let mut reaches = !size.is_below(c, &BigInt::one());
        let mut cases = vec![(of_zero, !reaches)];
        while reaches != Wire::ZERO {
            let passes = !size.is_below(c, &threshold(place + 1));
            cases.push((place, c.xor(reaches, passes)));
            (place, reaches) = (place + 1, passes);
        }
        Cases::new(c, cases)
    }
}
