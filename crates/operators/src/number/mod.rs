//! Secret integers with public ranges.
//!
//! Every operation works out the range of its result, so nothing overflows, and nothing takes more
//! bits than it needs. A row that breaks the range (padding, another table's row, a NULL) gives a
//! meaningless result in that row alone.

mod cases;
mod divide;
mod exponential;
mod float;
mod ratio;
mod scaled;
mod sum;

use num_bigint::BigInt;
use num_traits::{One, Signed, Zero};
use trefoil_circuits::{compare, word};
use trefoil_gates::{Circuit, Wire};

pub(crate) use cases::Cases;
pub(crate) use divide::Digits;
pub(crate) use exponential::{MAX_EXPONENT, MIN_EXPONENT};
pub(crate) use ratio::Ratio;
pub use sum::Sum;

/// The integer `low + bits`, which is at most `high`. Adding a constant changes no wire.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Number {
    /// Exactly as many as `high - low` needs.
    pub bits: Vec<Wire>,
    pub low: BigInt,
    pub high: BigInt,
}

impl Number {
    /// `low + bits`, known to be at most `high`.
    pub fn new(bits: &[Wire], low: impl Into<BigInt>, high: impl Into<BigInt>) -> Number {
        let (low, high) = (low.into(), high.into());
        assert!(low <= high, "a range is empty");
        Number { bits: word::resize(bits, (&high - &low).bits() as usize), low, high }
    }

    /// The number that the bits spell.
    pub fn unsigned(bits: &[Wire]) -> Number {
        let width = bits.iter().rposition(|&bit| bit != Wire::ZERO).map_or(0, |top| top + 1);
        Number::new(bits, 0, all_ones(width))
    }

    /// A public number.
    pub fn constant(value: impl Into<BigInt>) -> Number {
        let value = value.into();
        Number::new(&[], value.clone(), value)
    }

    /// The value, if the range leaves only one.
    pub fn as_constant(&self) -> Option<&BigInt> {
        self.bits.is_empty().then_some(&self.low)
    }

    /// The same number, as a constant if all its wires are.
    pub fn narrowed(self) -> Number {
        let add = |sum: BigInt, bit: &Wire| Some(sum * 2 + u8::from(bit.as_constant()?));
        self.bits
            .iter()
            .rev()
            .try_fold(BigInt::zero(), add)
            .map_or(self.clone(), |sum| Number::constant(sum + self.low))
    }

    /// `high - low`: the most that the bits can spell.
    pub fn span(&self) -> BigInt {
        &self.high - &self.low
    }

    /// The greatest absolute value in the range.
    pub fn magnitude(&self) -> BigInt {
        self.low.abs().max(self.high.abs())
    }

    /// Whether the number is odd. Free.
    pub fn is_odd(&self) -> Wire {
        word::bit(&self.bits, 0).inverted_if(self.low.bit(0))
    }

    /// `self + offset`. Free.
    pub fn offset(&self, offset: impl Into<BigInt>) -> Number {
        let offset = offset.into();
        Number { bits: self.bits.clone(), low: &self.low + &offset, high: &self.high + offset }
    }

    /// The same value counted from `low`, in the rows where it lies from `low` to `high`.
    pub fn within(&self, c: &mut Circuit, low: impl Into<BigInt>, high: impl Into<BigInt>) -> Number {
        Sum::of(self).finish_within(c, low.into(), high.into())
    }

    /// The value in plain binary, in the rows where it is not negative.
    pub fn binary(&self, c: &mut Circuit) -> Vec<Wire> {
        self.within(c, 0, self.high.clone().max(BigInt::zero())).bits
    }

    /// `self + other`.
    pub fn plus(&self, c: &mut Circuit, other: &Number) -> Number {
        Sum::of(self).plus(other, 1).finish(c)
    }

    /// `self - other`.
    pub fn minus(&self, c: &mut Circuit, other: &Number) -> Number {
        Sum::of(self).plus(other, -1).finish(c)
    }

    /// `self * factor`.
    pub fn scaled(&self, c: &mut Circuit, factor: impl Into<BigInt>) -> Number {
        Sum::default().plus(self, factor).finish(c)
    }

    /// `self * other`.
    pub fn times(&self, c: &mut Circuit, other: &Number) -> Number {
        Sum::default().plus_product(c, self, other, 1).finish(c)
    }

    /// `-self` where `negate` is set, and `self` elsewhere.
    pub fn negated_if(&self, c: &mut Circuit, negate: Wire) -> Number {
        match negate.as_constant() {
            Some(negate) => self.scaled(c, if negate { -1 } else { 1 }),
            None => self.signed(c, negate).finish_within(c, -self.magnitude(), self.magnitude()),
        }
    }

    /// Zero in `rows`, and `self` elsewhere.
    pub fn zero_if(&self, c: &mut Circuit, rows: Wire) -> Number {
        if rows == Wire::ZERO {
            return self.clone();
        }
        let both = Number::unify(c, &[Number::constant(0), self.clone()]);
        Number { bits: word::mux(c, rows, &both[0].bits, &both[1].bits), ..both[1].clone() }
    }

    /// Whether the number is negative, and its absolute value.
    pub fn sign_and_size(&self, c: &mut Circuit) -> (Wire, Number) {
        let negative = self.is_below(c, &BigInt::zero());
        match negative.as_constant() {
            Some(_) => (negative, self.negated_if(c, negative)),
            None => (negative, self.signed(c, negative).finish_within(c, BigInt::zero(), self.magnitude())),
        }
    }

    /// `-(low + bits)` is `-low - all_ones + NOT bits`.
    fn signed(&self, c: &mut Circuit, negate: Wire) -> Sum {
        let flipped: Vec<Wire> = self.bits.iter().map(|&bit| c.xor(bit, negate)).collect();
        let correction = &self.low * -2 - all_ones(self.bits.len());
        Sum::of(&Number::unsigned(&flipped).offset(self.low.clone()))
            .plus(&Number::unsigned(&[negate]), correction)
    }

    /// `self < bound`.
    pub fn is_below(&self, c: &mut Circuit, bound: &BigInt) -> Wire {
        if *bound <= self.low || *bound > self.high {
            return Wire::constant(*bound > self.high);
        }
        compare::less(c, &self.bits, &constant_bits(&(bound - &self.low), self.bits.len()))
    }

    /// `self < other`.
    pub fn is_less(&self, c: &mut Circuit, other: &Number) -> Wire {
        match (self.as_constant(), other.as_constant()) {
            (_, Some(bound)) => self.is_below(c, bound),
            (Some(bound), _) => !other.is_below(c, &(bound + 1)),
            _ if self.low == other.low => compare::less(c, &self.bits, &other.bits),
            _ => Sum::of(self).plus(other, -1).is_negative(c),
        }
    }

    /// `self == other`.
    pub fn equals(&self, c: &mut Circuit, other: &Number) -> Wire {
        let (lower, upper) = if self.low <= other.low { (self, other) } else { (other, self) };
        if lower.high < upper.low {
            return Wire::ZERO;
        }
        let upper = upper.within(c, lower.low.clone(), upper.high.clone());
        compare::equal(c, &lower.bits, &upper.bits)
    }

    /// The same numbers in one range, so that their bits mean the same.
    pub fn unify(c: &mut Circuit, numbers: &[Number]) -> Vec<Number> {
        let low = numbers.iter().map(|number| &number.low).min().cloned().unwrap_or_default();
        let high = numbers.iter().map(|number| &number.high).max().cloned().unwrap_or_default();
        let rebased = |number: &Number| number.within(c, low.clone(), number.high.clone());
        let rebased: Vec<Number> = numbers.iter().map(rebased).collect();
        rebased.iter().map(|number| Number::new(&number.bits, low.clone(), high.clone())).collect()
    }
}

/// `2^width - 1`.
pub(crate) fn all_ones(width: usize) -> BigInt {
    (BigInt::one() << width) - 1
}

/// `10^exponent`.
pub(crate) fn power_of_ten(exponent: u8) -> BigInt {
    BigInt::from(10).pow(exponent.into())
}

/// The low `width` bits of a public number, in two's complement.
pub(crate) fn constant_bits(value: &BigInt, width: usize) -> Vec<Wire> {
    (0..width).map(|place| Wire::constant(value.bit(place as u64))).collect()
}
