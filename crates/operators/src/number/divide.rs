//! Exact division and square roots, a digit at a time.
//!
//! Both are exact, because an approximation's low bits would tell more about its operands than the
//! quotient does. On a small table a digit has a dozen bits: all its values are tried side by side.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{One, Zero};
use trefoil_circuits::add::{add, add_all, add_with_carry, subtract};
use trefoil_circuits::{compare, word};
use trefoil_gates::{Circuit, Shape, Wire};

use super::sum::signed_digits;
use super::{Number, Sum, all_ones, constant_bits};

/// The widest digit that is considered.
const MAX_DIGIT_BITS: usize = 12;

/// Dividing by a constant a bit at a time takes half the gates of a reciprocal, but a round for each. So only a short
/// quotient is found that way, such as the years or the quarters in a number of days.
const MAX_BITWISE_STEPS: usize = 72;

impl Number {
    /// `floor(self / divisor)`, for a positive divisor.
    pub fn over(&self, c: &mut Circuit, divisor: impl Into<BigInt>) -> Number {
        let divisor = divisor.into();
        let (low, high) = (self.low.div_floor(&divisor), self.high.div_floor(&divisor));
        let rest = self.offset(-&low * &divisor);
        let twos = divisor.trailing_zeros().unwrap_or(0) as usize;
        if twos > 0 && low < high {
            let halved = Number::new(rest.binary(c).get(twos..).unwrap_or_default(), 0, &rest.high >> twos);
            return halved.over(c, divisor >> twos).offset(low);
        }
        // Multiplies by a reciprocal whose excess, over the whole range, stays below one step.
        let (shift, reciprocal) = (0..)
            .map(|shift: usize| (shift, (BigInt::one() << shift).div_ceil(&divisor)))
            .find(|(shift, m)| {
                ((m * &divisor - (BigInt::one() << shift)) * &rest.high).bits() <= *shift as u64
            })
            .expect("a long enough reciprocal is exact");
        let (quotient_bits, divisor_bits) = ((&high - &low).bits() as usize, divisor.bits() as usize);
        let rows = self.bits.iter().find_map(|&bit| c.shape(bit)).map_or(0, Shape::rows);
        let cost = |gates: usize, rounds: usize| c.costs.weigh((gates * rows) as u64, rounds as u64);
        let (steps, copies) = (quotient_bits * divisor_bits, signed_digits(&reciprocal).len());
        let is_short = steps <= MAX_BITWISE_STEPS && quotient_bits <= MAX_DIGIT_BITS;
        if is_short
            && cost(self.bits.len() + steps, steps) < cost(copies * self.bits.len(), shift + quotient_bits)
        {
            let (dividend, divisor) = (rest.binary(c), constant_bits(&divisor, divisor_bits));
            return Number::new(&bitwise_division(c, &dividend, &divisor, quotient_bits).0, low, high);
        }
        let top = &rest.high * &reciprocal;
        let product = Sum::default().plus(&rest, reciprocal).finish_within(c, BigInt::zero(), top);
        Number::new(product.bits.get(shift..).unwrap_or_default(), low, high)
    }

    /// What [`Number::over`] leaves over.
    pub fn modulo(&self, c: &mut Circuit, divisor: impl Into<BigInt>) -> Number {
        let divisor = divisor.into();
        let narrow = self.congruent(c, &divisor);
        let quotient = narrow.over(c, divisor.clone());
        Sum::of(&narrow).plus(&quotient, -&divisor).finish_within(c, BigInt::zero(), divisor - 1)
    }

    /// A number with the same remainder, and fewer bits if the divisor is small: each bit is
    /// weighed by the remainder of its own weight.
    fn congruent(&self, c: &mut Circuit, divisor: &BigInt) -> Number {
        let mut sum = Sum::of(&Number::constant(self.low.mod_floor(divisor)));
        for (place, &bit) in self.bits.iter().enumerate() {
            sum = sum.plus(&Number::unsigned(&[bit]), (BigInt::one() << place) % divisor);
        }
        if 2 * sum.high.bits() as usize <= self.bits.len() { sum.finish(c) } else { self.clone() }
    }

    /// The quotient and the remainder, where `self` is not negative and `divisor` is positive.
    pub fn divided(&self, c: &mut Circuit, divisor: &Number) -> (Number, Number) {
        let (least, most) = divisor.positive_range();
        if least == most {
            return (self.over(c, least), self.modulo(c, most));
        }
        let high = self.high.clone().max(BigInt::zero());
        let (dividend, divisor) = (self.binary(c), divisor.binary(c));
        let (quotient, remainder) = long_division(c, &dividend, &divisor, (&high / &least).bits() as usize);
        (Number::new(&quotient, 0, &high / least), Number::new(&remainder, 0, high.min(most - 1)))
    }

    /// The quotient if it fits in `width` bits, and else the greatest number that does. `self` is not negative, and
    /// `divisor` is positive.
    pub fn divided_up_to(&self, c: &mut Circuit, divisor: &Number, width: usize) -> Number {
        let (dividend, divisor) = (self.binary(c), divisor.binary(c));
        let fits = compare::less(c, dividend.get(width..).unwrap_or_default(), &divisor);
        let quotient = long_division(c, &dividend, &divisor, width).0;
        let bits: Vec<Wire> =
            word::resize(&quotient, width).into_iter().map(|bit| c.or(bit, !fits)).collect();
        Number::new(&bits, 0, all_ones(width))
    }

    /// The quotient by a constant and the bits of the remainder, where `self` is not negative. It takes half the gates
    /// of [`Number::divided`], and more rounds.
    pub fn divided_bitwise(&self, c: &mut Circuit, divisor: u128) -> (Number, Vec<Wire>) {
        let (twos, high) =
            (divisor.trailing_zeros() as usize, self.high.clone().max(BigInt::zero()) / divisor);
        let (odd, bits) = (divisor >> twos, self.binary(c));
        let upper = bits.get(twos..).unwrap_or_default();
        let (quotient, rest) = match odd {
            1 => (upper.to_vec(), Vec::new()),
            _ => bitwise_division(c, upper, &word::constant(odd, word::bits_for(odd)), high.bits() as usize),
        };
        let remainder = [word::resize(&bits, twos), rest].concat();
        (Number::new(&quotient, 0, high), word::resize(&remainder, word::bits_for(divisor - 1)))
    }

    /// The least and the greatest value of a number that is positive wherever it counts.
    pub(crate) fn positive_range(&self) -> (BigInt, BigInt) {
        (self.low.clone().max(BigInt::one()), self.high.clone().max(BigInt::one()))
    }

    /// The square root, rounded down, where the number is not negative.
    pub fn square_root(&self, c: &mut Circuit) -> Number {
        let square = self.binary(c);
        let width = square.len().div_ceil(2);
        let digits = Digits::cheapest(c, &square, width, 2 * width);
        let (mut root, mut rest) = (Vec::new(), Vec::new());
        for step in (0..width.div_ceil(digits.bits)).rev() {
            let arriving =
                (0..2 * digits.bits).map(|place| word::bit(&square, 2 * step * digits.bits + place));
            rest = arriving.chain(rest).collect();
            // Appending the digit d to the root r adds (r * 2^(bits + 1) + d) * d to its square.
            let factor = [&digits.values[..], &[Wire::ZERO], &digits.spread(c, &root)].concat();
            let candidates = digits.multiples(c, &factor);
            let digit;
            (digit, rest) = digits.greatest_that_fits(c, &rest, &candidates, factor.len());
            root = [digit, root].concat();
        }
        Number::new(&root, 0, self.high.clone().max(BigInt::zero()).sqrt())
    }
}

impl Sum {
    /// `floor(total / divisor)`, for a positive divisor, where that lies from `low` to `high`.
    pub(crate) fn over(self, c: &mut Circuit, divisor: &Number, low: BigInt, high: BigInt) -> Number {
        let (least, most) = divisor.positive_range();
        if least == most {
            return self.finish(c).over(c, least);
        }
        let steps = &high - &low;
        let dividend = self.plus(divisor, -&low).finish_within(c, BigInt::zero(), (&steps + 1) * most - 1);
        let divisor = divisor.binary(c);
        Number::new(&long_division(c, &dividend.bits, &divisor, steps.bits() as usize).0, low, high)
    }
}

/// The quotient, which is known to fit in `width` bits, and the remainder.
fn long_division(
    c: &mut Circuit,
    dividend: &[Wire],
    divisor: &[Wire],
    width: usize,
) -> (Vec<Wire>, Vec<Wire>) {
    let digits = Digits::cheapest(c, &[dividend, divisor].concat(), width, divisor.len());
    if digits.lanes == 1 {
        return bitwise_division(c, dividend, divisor, width);
    }
    let steps = width.div_ceil(digits.bits);
    let spread = digits.spread(c, divisor);
    let multiples = digits.multiples(c, &spread);
    let mut rest = dividend.get(steps * digits.bits..).unwrap_or_default().to_vec();
    let mut quotient = Vec::new();
    for step in (0..steps).rev() {
        rest = (0..digits.bits)
            .map(|place| word::bit(dividend, step * digits.bits + place))
            .chain(rest)
            .collect();
        let digit;
        (digit, rest) = digits.greatest_that_fits(c, &rest, &multiples, divisor.len());
        quotient = [digit, quotient].concat();
    }
    (quotient, rest)
}

/// [`long_division`] in one gate for each bit of the divisor and of the quotient. A subtraction that
/// went too far is not undone: the next step adds the divisor instead.
fn bitwise_division(
    c: &mut Circuit,
    dividend: &[Wire],
    divisor: &[Wire],
    width: usize,
) -> (Vec<Wire>, Vec<Wire>) {
    let sign = divisor.len();
    let mut rest = word::resize(dividend.get(width..).unwrap_or_default(), sign + 1);
    let (mut quotient, mut fits) = (vec![Wire::ZERO; width], Wire::ONE);
    for place in (0..width).rev() {
        rest.insert(0, word::bit(dividend, place));
        let signed = word::xor(c, divisor, &vec![fits; sign + 1]);
        rest = add_with_carry(c, &rest, &signed, fits, sign + 1);
        fits = !rest[sign];
        quotient[place] = fits;
    }
    let excess = word::mask(c, !fits, divisor);
    (quotient, add(c, &rest, &excess, sign))
}

/// The values that a digit can have, each in a lane of its own beside the others of its row.
/// A digit of one bit has a single lane, for the value 1.
pub(crate) struct Digits {
    bits: usize,
    lanes: usize,
    pub shape: Shape,
    /// Public: the digit that each lane tries.
    pub values: Vec<Wire>,
}

impl Digits {
    /// A lane for each value of `bits` bits, zero included.
    pub fn new(c: &mut Circuit, rows: Shape, bits: usize) -> Digits {
        let shape = rows.with_len(rows.len << bits);
        let values = (0..bits as u32).map(|bit| c.row_index_bit(shape, bit)).collect();
        Digits { bits, lanes: 1 << bits, shape, values }
    }

    /// The digits that give `width` bits soonest, when a remainder has `rest_width` bits.
    fn cheapest(c: &mut Circuit, operands: &[Wire], width: usize, rest_width: usize) -> Digits {
        let rows = operands.iter().find_map(|&wire| c.shape(wire));
        let is_secret = operands.iter().any(|&wire| !c.is_public(wire));
        let cost = |rows: Shape, bits: usize| {
            // One chunk is the work of one core.
            let lanes =
                (rows.rows() << (bits - usize::from(bits == 1))) * if rows.chunks == 1 { 4 } else { 1 };
            width.div_ceil(bits) as u64 * c.costs.weigh((lanes * 5 * (rest_width + bits)) as u64, 8)
        };
        let bits = rows
            .filter(|_| is_secret)
            .and_then(|rows| (1..=MAX_DIGIT_BITS).min_by_key(|&bits| cost(rows, bits)));
        match (rows, bits) {
            (Some(rows), Some(bits)) if bits > 1 => Digits::new(c, rows, bits),
            _ => Digits { bits: 1, lanes: 1, shape: Shape::single(1), values: vec![Wire::ONE] },
        }
    }

    fn spread(&self, c: &mut Circuit, number: &[Wire]) -> Vec<Wire> {
        number.iter().map(|&bit| c.spread(bit, self.lanes)).collect()
    }

    /// In each lane, its digit times `factor`.
    fn multiples(&self, c: &mut Circuit, factor: &[Wire]) -> Vec<Wire> {
        let row =
            |(place, &bit): (usize, &Wire)| [vec![Wire::ZERO; place], word::mask(c, bit, factor)].concat();
        let rows: Vec<Vec<Wire>> = self.values.iter().enumerate().map(row).collect();
        add_all(c, &rows, factor.len() + self.bits)
    }

    /// The greatest digit whose candidate is at most `rest`, and `width` bits of what it leaves.
    /// Candidates grow with the digit, from zero.
    pub fn greatest_that_fits(
        &self,
        c: &mut Circuit,
        rest: &[Wire],
        candidates: &[Wire],
        width: usize,
    ) -> (Vec<Wire>, Vec<Wire>) {
        let sign = candidates.len();
        let spread = self.spread(c, &word::resize(rest, sign));
        let left = subtract(c, &spread, candidates, sign + 1);
        let fits = !left[sign];
        if self.lanes == 1 {
            return (vec![fits], word::mux(c, fits, &left[..width], &spread[..width]));
        }
        let (next_fits, is_last) = (c.shift(self.shape, fits, -1), word::all(c, &self.values));
        let next_fits = c.and(next_fits, !is_last);
        let chosen = c.xor(fits, next_fits);
        let mut pick = |number: &[Wire]| -> Vec<Wire> {
            word::mask(c, chosen, number).into_iter().map(|bit| c.parity(bit, self.lanes)).collect()
        };
        (pick(&self.values), pick(&left[..width]))
    }
}

#[cfg(test)]
mod tests {
    use trefoil_gates::plain::Bench;

    use super::*;

    /// The circuit is told that rounds are free, as they nearly are for millions of rows.
    #[test]
    fn a_constant_divides_any_range_exactly() {
        for (low, span, divisor) in
            [(-700_i128, 1500, 91), (0, 4000, 365), (-50, 99, 30), (3, 1000, 12), (5, 20, 64)]
        {
            let (mut bench, shape) = (Bench::default(), Shape::single(1 << 17));
            bench.circuit.costs.delay_us = 0;
            let bits = bench.number(shape, 12, &Vec::from_iter((0..=span as u128).cycle().take(shape.len)));
            let quotient = Number::new(&bits, low, low + span).over(&mut bench.circuit, divisor);
            let least = i128::try_from(&quotient.low).unwrap();
            let expected = (low..=low + span).map(|value| (value.div_euclid(divisor) - least) as u128);
            assert_eq!(bench.run(&[(shape, quotient.bits)])[0][..=span as usize], Vec::from_iter(expected));
        }
    }

    /// Only tables of millions of rows are divided a bit at a time.
    #[test]
    fn bitwise_division_is_exact() {
        let pairs = || (0..256_u128).flat_map(|dividend| (1..16).map(move |divisor| (dividend, divisor)));
        let (mut bench, shape) = (Bench::default(), Shape::single(pairs().count()));
        let dividend = bench.number(shape, 8, &pairs().map(|pair| pair.0).collect::<Vec<_>>());
        let divisor = bench.number(shape, 4, &pairs().map(|pair| pair.1).collect::<Vec<_>>());
        let (quotient, remainder) = bitwise_division(&mut bench.circuit, &dividend, &divisor, 8);
        let (quotients, remainders): (Vec<_>, Vec<_>) = pairs().map(|(a, b)| (a / b, a % b)).unzip();
        assert_eq!(bench.run(&[(shape, quotient), (shape, remainder)]), [quotients, remainders]);
    }
}
