//! Sums of multiples and products, with one carry chain for the whole sum.

use num_bigint::BigInt;
use num_traits::{One, Signed, Zero};
use trefoil_circuits::add::add_columns;
use trefoil_gates::{Circuit, Wire};

use super::{Number, constant_bits};

/// A range of up to this many values may become the groups of a `GROUP BY`, and is kept exact.
const MOST_EXACT_SPAN: u32 = 256;

/// A number that has not been added up yet: a constant, and bits by their weights.
#[derive(Clone, Debug, Default)]
pub struct Sum {
    columns: Vec<Vec<Wire>>,
    constant: BigInt,
    pub(super) low: BigInt,
    pub(super) high: BigInt,
}

impl Sum {
    /// A sum of one term.
    pub fn of(number: &Number) -> Sum {
        Sum::default().plus(number, 1)
    }

    /// Adds `number * factor`.
    pub fn plus(mut self, number: &Number, factor: impl Into<BigInt>) -> Sum {
        let factor = factor.into();
        self.widen([&number.low * &factor, &number.high * &factor]);
        self.constant += &number.low * &factor;
        self.push(&number.bits, 0, &factor);
        self
    }

    /// Adds `a * b * factor`.
    pub fn plus_product(mut self, c: &mut Circuit, a: &Number, b: &Number, factor: impl Into<BigInt>) -> Sum {
        let factor = factor.into();
        let corners = [&a.low * &b.low, &a.low * &b.high, &a.high * &b.low, &a.high * &b.high];
        self.widen(corners.map(|corner| corner * &factor));
        self.constant += &a.low * &b.low * &factor;
        self.push(&a.bits, 0, &(&b.low * &factor));
        self.push(&b.bits, 0, &(&a.low * &factor));
        for (place, &bit) in a.bits.iter().enumerate() {
            let row: Vec<Wire> = b.bits.iter().map(|&other| c.and(bit, other)).collect();
            self.push(&row, place, &factor);
        }
        self
    }

    /// The total.
    pub fn finish(self, c: &mut Circuit) -> Number {
        // Counting from the constant, rather than from the least total, saves adding it in.
        let (span, loose_span) = (&self.high - &self.low, &self.high - &self.constant);
        let is_harmless = self.constant <= self.low
            && span > BigInt::from(MOST_EXACT_SPAN)
            && span.bits() == loose_span.bits()
            && self.constant.sign() == self.low.sign();
        let (low, high) = (if is_harmless { &self.constant } else { &self.low }.clone(), self.high.clone());
        self.finish_within(c, low, high)
    }

    /// The total, in the rows where it lies from `low` to `high`.
    pub fn finish_within(mut self, c: &mut Circuit, low: BigInt, high: BigInt) -> Number {
        let width = (&high - &low).bits() as usize;
        self.columns.resize(width, Vec::new());
        for (column, bit) in self.columns.iter_mut().zip(constant_bits(&(self.constant - &low), width)) {
            column.push(bit);
        }
        Number { bits: add_columns(c, self.columns), low, high }
    }

    /// Whether the total is below zero. Only the top carry is made.
    pub fn is_negative(self, c: &mut Circuit) -> Wire {
        if self.high.is_negative() || !self.low.is_negative() {
            return Wire::constant(self.high.is_negative());
        }
        let sign = (-&self.low - 1_u8).max(self.high.clone()).bits() as usize;
        let half = BigInt::one() << sign;
        !self.finish_within(c, -&half, half - 1).bits[sign]
    }

    fn widen<const N: usize>(&mut self, mut extremes: [BigInt; N]) {
        extremes.sort();
        self.low += &extremes[0];
        self.high += &extremes[N - 1];
    }

    /// Adds `(bits << shift) * factor`. A bit of negative weight `-w` is `NOT bit` of weight `w`, less `w`.
    fn push(&mut self, bits: &[Wire], shift: usize, factor: &BigInt) {
        for (digit, is_negative) in signed_digits(factor) {
            for (place, &bit) in (digit + shift..).zip(bits).filter(|(_, bit)| **bit != Wire::ZERO) {
                if self.columns.len() <= place {
                    self.columns.resize(place + 1, Vec::new());
                }
                self.columns[place].push(bit.inverted_if(is_negative));
                if is_negative {
                    self.constant -= BigInt::one() << place;
                }
            }
        }
    }
}

/// `factor` as the fewest powers of two, each with whether it is subtracted (the non-adjacent form).
fn signed_digits(factor: &BigInt) -> Vec<(usize, bool)> {
    let (mut rest, mut digits, mut place) = (factor.abs(), Vec::new(), 0);
    while !rest.is_zero() {
        if rest.bit(0) {
            // 3 is as short as 4 - 1, and needs no constant.
            let is_subtracted = rest.bit(1) && rest.bits() > 2;
            digits.push((place, is_subtracted != factor.is_negative()));
            rest += u8::from(is_subtracted);
        }
        (rest, place) = (rest >> 1, place + 1);
    }
    digits
}
