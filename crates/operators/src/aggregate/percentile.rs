//! Percentiles without a sort: the wanted value is found a digit at a time, from the top.
//!
//! Each pass counts the rows that still agree with it by group and next digit, and picks the digit
//! in which the wanted rank falls.

use num_bigint::BigInt;
use trefoil_circuits::add::add_all;
use trefoil_circuits::histogram::{gates_per_row, sums_by_class};
use trefoil_circuits::{compare, word};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_sql::{AggregateFunction, Fraction};

use super::Grouping;
use crate::Value;
use crate::number::{Digits, Number, Ratio};

/// About what one pass takes: to count, to add up, to pick, and to tell the rows.
const ROUNDS_PER_PASS: u64 = 65;
const MAX_DIGIT_BITS: usize = 5;

/// The rows that a percentile is taken over.
pub(super) struct Sample<'a> {
    pub grouping: &'a Grouping,
    pub shape: Shape,
    pub valid: Wire,
}

/// The bits in a digit, and the gates a row for all passes.
pub(super) fn cheapest_digit(c: &Circuit, shape: Shape, groups: usize, width: usize) -> (usize, usize) {
    let gates = |bits: usize| width.div_ceil(bits) * (gates_per_row(groups << bits, 0) + groups * bits);
    let cost = |bits: usize| {
        c.costs.weigh((gates(bits) * shape.rows()) as u64, width.div_ceil(bits) as u64 * ROUNDS_PER_PASS)
    };
    let bits = (1..=MAX_DIGIT_BITS).filter(|bits| groups << bits <= 1 << 11).min_by_key(|&bits| cost(bits));
    (bits.unwrap_or(1), gates(bits.unwrap_or(1)))
}

impl Sample<'_> {
    /// A percentile of `argument`, which is not NULL in the valid rows.
    pub fn percentile(&self, c: &mut Circuit, function: AggregateFunction, argument: &Value) -> Value {
        let grouping = self.grouping;
        let total =
            sums_by_class(c, self.shape, self.valid, grouping.code(), grouping.size(), &[vec![Wire::ONE]])
                .remove(0);
        let count = Number::unsigned(&total.bits);
        let value = match function {
            AggregateFunction::PercentileDisc {
                fraction: Fraction { numerator, denominator },
                descending,
            } => {
                let rank = count.scaled(c, numerator).offset(-i8::from(numerator > 0)).over(c, denominator);
                self.ranked(c, argument, &rank, descending)
            }
            AggregateFunction::PercentileCont { fraction } => {
                self.interpolated(c, argument, &count, fraction)
            }
            _ => unreachable!("{function:?} is not a percentile"),
        };
        value.with_null(!total.is_nonzero)
    }

    /// As [`Fraction::position`] and [`Fraction::interpolated`] say.
    fn interpolated(&self, c: &mut Circuit, argument: &Value, count: &Number, fraction: Fraction) -> Value {
        let share = Ratio::new(Number::constant(fraction.numerator), fraction.denominator.into()).to_float(c);
        let last = count.offset(-1).within(c, 0, count.high.clone());
        let position = share.times(c, &Ratio::decimal(last, 0)).to_float(c);
        let first = position.floor(c);
        let part = position.plus(c, &Ratio::decimal(first.clone(), 0), -1);
        let part = Ratio::new(part.numerator.within(c, 0, &part.unit - 1), part.unit);
        let is_between = Number::unsigned(&[!part.numerator.is_below(c, &BigInt::from(1))]);
        let second = first.plus(c, &is_between);
        let [low, high] =
            [first, second].map(|rank| self.ranked(c, argument, &rank, false).ratio(c).to_float(c));
        let rise = high.plus(c, &low, -1).to_float(c).times(c, &part).to_float(c);
        Value::double(low.plus(c, &rise, 1).bounded(low.low, low.high).to_float(c))
    }

    /// In each group, the value that has `rank` rows before it.
    fn ranked(&self, c: &mut Circuit, argument: &Value, rank: &Number, descending: bool) -> Value {
        let (bits, kind) = argument.ordered(c);
        let flip = |bits: &[Wire]| bits.iter().map(|bit| bit.inverted_if(descending)).collect::<Vec<_>>();
        let (mut rank, mut agrees, mut found) = (rank.binary(c), self.valid, Vec::new());
        let groups = self.grouping.size();
        for digit in flip(&bits).rchunks(cheapest_digit(c, self.shape, groups, bits.len()).0) {
            let code = [digit, self.grouping.code()].concat();
            let counts =
                sums_by_class(c, self.shape, agrees, &code, groups << digit.len(), &[vec![Wire::ONE]])
                    .remove(0)
                    .bits;
            let digits = Digits::new(c, self.grouping.shape(), digit.len());
            let before = counts_before(c, &digits, &counts);
            let chosen;
            (chosen, rank) = digits.greatest_that_fits(c, &rank, &before, counts.len());
            let wanted = self.grouping.broadcast(c, self.shape, &chosen);
            let same = compare::equal(c, digit, &wanted);
            agrees = c.and(agrees, same);
            found = [chosen, found].concat();
        }
        kind.with_wires(&[flip(&found), vec![Wire::ZERO]].concat())
    }
}

/// In each lane, the sum of `counts` in the lanes of smaller digits.
fn counts_before(c: &mut Circuit, digits: &Digits, counts: &[Wire]) -> Vec<Wire> {
    let lanes = 1 << digits.values.len();
    let shifted = |by: usize| {
        let has_source = c.each_chunk(digits.shape, |lane| lane % lanes >= by);
        let moved: Vec<Wire> = counts.iter().map(|&bit| c.shift(digits.shape, bit, by as isize)).collect();
        word::mask(c, has_source, &moved)
    };
    let terms: Vec<Vec<Wire>> = (1..lanes).map(shifted).collect();
    add_all(c, &terms, counts.len())
}
