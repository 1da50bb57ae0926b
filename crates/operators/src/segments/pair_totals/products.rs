//! Sums of products, for each group of weights with each group of terms.

use std::collections::BTreeMap;
use std::ops::Range;

use num_bigint::BigInt;
use trefoil_circuits::add::add_rippled;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

use crate::Number;
use crate::number::{Sum, all_ones};

/// An unsigned number for each group. Their rows lie end to end in each chunk, as *lanes*, so that more groups take no more
/// operations.
#[derive(Clone)]
pub struct ByGroup {
    pub groups: usize,
    pub bits: Vec<Wire>,
}

impl ByGroup {
    /// The `numbers` have this `shape`.
    pub fn new(c: &mut Circuit, shape: Shape, numbers: &[Vec<Wire>]) -> ByGroup {
        let lanes = |place: usize| Vec::from_iter(numbers.iter().map(|it| (word::bit(it, place), shape.len)));
        let width = numbers.iter().map(Vec::len).max().unwrap_or(0);
        let bits = (0..width).map(|place| c.concat(shape.chunks, &lanes(place)));
        ByGroup { groups: numbers.len(), bits: bits.collect() }
    }

    /// The number of one group.
    pub fn of(&self, c: &mut Circuit, shape: Shape, group: usize) -> Vec<Wire> {
        self.bits.iter().map(|&bit| c.slice(bit, group * shape.len, shape.len)).collect()
    }

    /// Some of the bits.
    pub fn places(&self, places: Range<usize>) -> ByGroup {
        ByGroup { bits: self.bits[places].to_vec(), ..*self }
    }

    /// Zero in the rows that lack the `flag`.
    pub fn masked(&self, c: &mut Circuit, flag: Wire) -> ByGroup {
        let flags = c.tile(flag, self.groups);
        ByGroup { bits: word::mask(c, flags, &self.bits), ..*self }
    }

    /// Other numbers in the rows that have their flags. No row has two.
    pub fn unless(&self, c: &mut Circuit, others: &[(Wire, &ByGroup)]) -> ByGroup {
        let others = others.iter().filter(|(flag, _)| *flag != Wire::ZERO);
        let changes =
            others.map(|(flag, other)| (c.tile(*flag, self.groups), word::xor(c, &self.bits, &other.bits)));
        let changes = Vec::from_iter(changes);
        let change = word::select(c, &Vec::from_iter(changes.iter().map(|(flag, bits)| (*flag, &bits[..]))));
        ByGroup { bits: word::xor(c, &self.bits, &change), ..*self }
    }

    /// The sums with equally wide numbers.
    pub fn plus(&self, c: &mut Circuit, other: &ByGroup) -> ByGroup {
        ByGroup { bits: add_rippled(c, &self.bits, &other.bits, Wire::ZERO, self.bits.len() + 1), ..*self }
    }
}

/// In each block of rows, a sum of weights times terms. It has a lane for each group of terms, within each group of weights.
///
/// For bits, `2 a b = a + b - (a XOR b)`. The XOR is free, so a product of two bits takes only the gate that adds it. The sums
/// of `a` and of `b` alone have the lanes of one side only.
pub struct Products {
    /// Of one lane.
    shape: Shape,
    /// Of the weights, and of the terms.
    groups: [usize; 2],
    /// These three add up to twice the sum.
    of_both: Sum,
    of_weights: Sum,
    /// Each counts as often as its key says, which is odd.
    of_terms: BTreeMap<BigInt, Sum>,
    most: BigInt,
}

impl Products {
    pub fn new(shape: Shape, groups: [usize; 2]) -> Products {
        let (of_both, of_weights, of_terms, most) = Default::default();
        Products { shape, groups, of_both, of_weights, of_terms, most }
    }

    /// About the gates that it takes to add so many bits of a weight times so many of a term.
    pub fn gates([of_weights, of_terms]: [usize; 2], [weight_bits, term_bits]: [usize; 2]) -> usize {
        let by_masks = 2 * of_weights * of_terms * weight_bits * term_bits;
        by_masks.min(by_masks / 2 + of_terms * term_bits + term_bits.min(2) * of_weights * weight_bits)
    }

    /// Adds `(weight << shift) * term`.
    pub fn add(&mut self, c: &mut Circuit, weight: &[Wire], shift: usize, term: &[Wire]) {
        let (term, unit) = (Number::unsigned(term), BigInt::from(1) << shift);
        let widths = [weight.len(), term.bits.len()];
        let takes_masks =
            Products::gates(self.groups, widths) == 2 * self.groups.iter().chain(&widths).product::<usize>();
        self.most += all_ones(weight.len()) * &unit * &term.high;
        let terms = self.of_terms_in_all_lanes(c, &term.bits);
        for (place, bit) in self.of_weights_in_all_lanes(c, weight).into_iter().enumerate() {
            let (bits, factor) = match takes_masks {
                true => (word::mask(c, bit, &terms), 2),
                false => (word::xor(c, &terms, &vec![bit; terms.len()]), -1),
            };
            plus(&mut self.of_both, &Number::unsigned(&bits), factor * (&unit << place));
        }
        if !takes_masks {
            plus(&mut self.of_weights, &Number::unsigned(weight), &term.high * &unit);
            plus(self.of_terms.entry(all_ones(weight.len())).or_default(), &term, unit);
        }
    }

    /// Makes each two neighbouring blocks one.
    pub fn join_pairs(&mut self, c: &mut Circuit) {
        for sum in [&mut self.of_both, &mut self.of_weights].into_iter().chain(self.of_terms.values_mut()) {
            *sum = std::mem::take(sum).of_pairs(c);
        }
        (self.shape.len, self.most) = (self.shape.len / 2, 2 * &self.most);
    }

    /// The sum in each block.
    pub fn finish(mut self, c: &mut Circuit) -> ByGroup {
        let mut twice = std::mem::take(&mut self.of_both);
        let number = std::mem::take(&mut self.of_weights).finish(c);
        twice = twice.plus(&Number { bits: self.of_weights_in_all_lanes(c, &number.bits), ..number }, 1);
        let of_terms = std::mem::take(&mut self.of_terms).into_iter();
        let number =
            of_terms.fold(Sum::default(), |all, (times, sum)| all.plus(&sum.finish(c), times)).finish(c);
        twice = twice.plus(&Number { bits: self.of_terms_in_all_lanes(c, &number.bits), ..number }, 1);
        let twice = twice.finish_within(c, 0.into(), 2 * self.most).bits;
        ByGroup { groups: self.groups[0] * self.groups[1], bits: twice.get(1..).unwrap_or_default().to_vec() }
    }

    fn of_weights_in_all_lanes(&self, c: &mut Circuit, bits: &[Wire]) -> Vec<Wire> {
        let (Shape { chunks, len }, [of_weights, of_terms]) = (self.shape, self.groups);
        let widened = |&bit: &Wire| {
            let lanes = (0..of_weights).map(|group| {
                let own = c.slice(bit, group * len, len);
                (c.tile(own, of_terms), len * of_terms)
            });
            let lanes = Vec::from_iter(lanes);
            c.concat(chunks, &lanes)
        };
        if of_terms == 1 { bits.to_vec() } else { bits.iter().map(widened).collect() }
    }

    fn of_terms_in_all_lanes(&self, c: &mut Circuit, bits: &[Wire]) -> Vec<Wire> {
        bits.iter().map(|&bit| c.tile(bit, self.groups[0])).collect()
    }
}

fn plus(sum: &mut Sum, number: &Number, factor: BigInt) {
    *sum = std::mem::take(sum).plus(number, factor);
}
