//! Sums of multiples and products, with one carry chain for the whole sum.

use num_bigint::BigInt;
use num_traits::{One, Signed, Zero};
use trefoil_circuits::add::add_columns;
use trefoil_circuits::packed_words::PackedWords;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::{Number, constant_bits};

/// A range of up to this many values may become the groups of a `GROUP BY`, and is kept exact.
const MAX_EXACT_SPAN: u32 = 256;

/// Shorter factors are multiplied as at school.
const LEAST_RECODED_BITS: usize = 7;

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
        let (a, b) = (a.counted_from_round_number(c, b), b.counted_from_round_number(c, a));
        self.constant += &a.low * &b.low * &factor;
        self.push(&a.bits, 0, &(&b.low * &factor));
        self.push(&b.bits, 0, &(&a.low * &factor));
        let secret_bits = |number: &Number| number.bits.iter().filter(|&&bit| !c.is_public(bit)).count();
        let (products, width) = (a.bits.len() * b.bits.len(), a.bits.len() + b.bits.len());
        if let Some(words) = PackedWords::of(c, a.bits.iter().chain(&b.bits), products, width) {
            let (short, long) = if a.bits.len() <= b.bits.len() { (&a, &b) } else { (&b, &a) };
            words.product(c, &short.bits, &long.bits).iter().for_each(|half| self.push(half, 0, &factor));
        } else if a.bits == b.bits {
            // In a square, each product of two different bits comes twice.
            for (place, &bit) in a.bits.iter().enumerate() {
                self.push(&[bit], 2 * place, &factor);
                self.push(&word::mask(c, bit, &a.bits[..place]), place + 1, &factor);
            }
        } else if secret_bits(&a).min(secret_bits(&b)) >= LEAST_RECODED_BITS {
            self.push_recoded(c, &a.bits, &b.bits, &factor);
        } else {
            for (place, &bit) in a.bits.iter().enumerate() {
                self.push(&word::mask(c, bit, &b.bits), place, &factor);
            }
        }
        self
    }

    /// Adds `a * b * factor` in half the gates, with a digit from -2 to 2 for every two bits of `a`
    /// (Booth, 1951). A bit of a digit's row is `once * b[i] XOR twice * b[i - 1]`. The two flags are
    /// never both set, so that is `(once XOR b[i - 1]) * (twice XOR b[i]) XOR b[i] * b[i - 1]`
    /// (Winograd, 1968), and the last product serves every row.
    fn push_recoded(&mut self, c: &mut Circuit, a: &[Wire], b: &[Wire], factor: &BigInt) {
        let neighbours = word::pairs(b, &[&[Wire::ZERO], b].concat());
        let a = word::resize(&[&[Wire::ZERO], a].concat(), a.len() + 3);
        for place in (0..a.len() - 2).step_by(2) {
            let (below, low, negative) = (a[place], a[place + 1], a[place + 2]);
            let (once, differs) = (c.xor(below, low), c.xor(low, negative));
            let twice = c.and(!once, differs);
            let bit = |&(own, lower): &(Wire, Wire)| {
                let (first, second) = (c.xor(once, lower), c.xor(twice, own));
                let terms = [c.and(first, second), c.and(own, lower), negative];
                c.xor_all(&terms)
            };
            let row: Vec<Wire> = neighbours.iter().map(bit).collect();
            self.push(&row, place, factor);
            self.push(&[negative], place, factor);
            self.push(&[negative], place + row.len(), &-factor);
        }
    }

    /// The total.
    pub fn finish(self, c: &mut Circuit) -> Number {
        // Counting from the constant, rather than from the least total, saves adding it in.
        let (span, loose_span) = (&self.high - &self.low, &self.high - &self.constant);
        let is_harmless = self.constant <= self.low
            && span > BigInt::from(MAX_EXACT_SPAN)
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

    /// The sum of each two neighbouring rows, in a table half as long.
    pub(crate) fn of_pairs(mut self, c: &mut Circuit) -> Sum {
        self.columns.resize((&self.high - &self.constant).bits() as usize, Vec::new());
        // Only full adders, each of which takes a gate to remove a bit. Their carries ripple, but those of many steps overlap.
        let mut carries = Vec::new();
        for column in &mut self.columns {
            column.splice(0..0, std::mem::take(&mut carries));
            while let [.., x, y, z] = column[..] {
                carries.push(word::majority(c, x, y, z));
                column.splice(column.len() - 3.., [c.xor_all(&[x, y, z])]);
            }
            *column = column.iter().flat_map(|&bit| <[Wire; 2]>::from(c.unzip(bit, 1))).collect();
        }
        Sum { columns: self.columns, constant: 2 * self.constant, low: 2 * self.low, high: 2 * self.high }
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

impl Number {
    /// The same number, counted from zero or a power of two if that makes it cheaper to multiply by
    /// `other`: each digit of its offset costs a copy of `other`.
    fn counted_from_round_number(&self, c: &mut Circuit, other: &Number) -> Number {
        let saved = signed_digits(&self.low).len().saturating_sub(2) * other.bits.len();
        if self.bits.len() as u64 + 1 < self.magnitude().bits() || saved <= self.bits.len() {
            return self.clone();
        }
        let round = if self.low.is_negative() { -(BigInt::one() << self.low.bits()) } else { BigInt::zero() };
        self.within(c, round, self.high.clone())
    }
}

/// `factor` as the fewest powers of two, each with whether it is subtracted (the non-adjacent form).
pub(super) fn signed_digits(factor: &BigInt) -> Vec<(usize, bool)> {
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
