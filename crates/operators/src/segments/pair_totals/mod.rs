//! Totals over all pairs of rows in one segment, by the groups of both: the charges of visits by setting, and by the sex in
//! each `patients` row.
//!
//! The rows of one side bring *terms*. Each term counts as often as its segment's *weight* says, which is the sum of the other
//! side's rows there. No key is unique, so a weight is as wide as the table is long. But a segment whose weight has bit `k` set is
//! at least `2^k` rows long. So if it has a row in some block of `2^k` rows, it is the first or the last segment of that block.
//! That bit is therefore multiplied once for the block, by the sum of those rows, and each bit costs half of the one below it.
//!
//! A block has a sum for each group of terms. Where those are many, the lowest bits are multiplied in each row instead, and
//! added up as any other column is. Either side can bring the weights, and an estimate chooses.

mod blocks;
mod method;
mod products;

use num_bigint::BigInt;
use num_traits::Zero;
use trefoil_gates::{Circuit, Wire};

use super::Segments;
use crate::Number;
use crate::number::Sum;
use method::{Method, Unsigned};

/// One side of the pairs.
#[derive(Clone)]
pub struct PairedRows {
    /// Each row's group, which is below `groups` wherever a factor is present.
    pub code: Vec<Wire>,
    pub groups: usize,
    /// A bound on the rows that take part.
    pub max_rows: usize,
}

/// What the rows of one side bring to a product.
#[derive(Clone)]
pub struct Factor {
    /// Set in the rows that take part.
    pub present: Wire,
    pub number: Number,
}

/// The pairs of a row of each side that lie in one segment. A row may be on both sides.
pub struct Pairs {
    /// Their chunks are a power of two long.
    pub segments: Segments,
    pub sides: [PairedRows; 2],
    /// The side whose rows come before all the other's in each segment, if there is one.
    pub leading: Option<usize>,
}

/// Some totals, with a row for each group of one side within each group of the other.
pub struct PairTotals {
    pub numbers: Vec<Number>,
    /// The side whose groups change more slowly.
    pub outer: usize,
}

impl Pairs {
    /// Each of the `totals` is the sum over all pairs of some products of two factors. `None` if they have too many groups.
    pub fn totals(&self, c: &mut Circuit, totals: &[Vec<[Factor; 2]>]) -> Option<PairTotals> {
        for (factor, side) in totals.iter().flatten().flat_map(|factors| factors.iter().zip(&self.sides)) {
            crate::claim_at_most(c, self.segments.shape, factor.present, side.max_rows);
        }
        let totals = Vec::from_iter(totals.iter().map(|products| without_signs(products)));
        let products =
            |outer: usize| totals.iter().flatten().map(move |(it, _)| [&it[outer], &it[1 - outer]]);
        let methods = (0..2).flat_map(|outer| Method::all(self, outer, products(outer).collect()));
        let costed = methods.filter_map(|method| Some((method.gates(c)?, method)));
        let (_, method) = costed.min_by_key(|(gates, method)| (!method.is_forced(c), *gates))?;

        let (sums, outer) = (method.sums(c), method.outer);
        let total = |products: &Vec<([Unsigned; 2], BigInt)>| {
            let plus = |total: Sum, (factors, times): &([Unsigned; 2], BigInt)| {
                total.plus(&sums[&[&factors[outer], &factors[1 - outer]]], times.clone())
            };
            products.iter().fold(Sum::default(), plus).finish(c)
        };
        Some(PairTotals { numbers: totals.iter().map(total).collect(), outer })
    }
}

/// The same sum of products, each with how often it counts. A number is its least value for each row that is present, and its bits.
fn without_signs(products: &[[Factor; 2]]) -> Vec<([Unsigned; 2], BigInt)> {
    let mut unsigned = Vec::new();
    for factors in products {
        let [first, second] = factors.each_ref().map(|Factor { present, number }| {
            let parts = [(vec![Wire::ONE], number.low.clone()), (number.bits.clone(), 1.into())];
            let parts = parts.into_iter().filter(|(bits, times)| !bits.is_empty() && !times.is_zero());
            Vec::from_iter(parts.map(|(bits, times)| ((*present, bits), times)))
        });
        for (a, of_a) in &first {
            unsigned.extend(second.iter().map(|(b, of_b)| ([a.clone(), b.clone()], of_a * of_b)));
        }
    }
    unsigned
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_circuits::word::bits_for;
    use trefoil_gates::Shape;
    use trefoil_gates::plain::Bench;
    use trefoil_gates::rows::Shuffles;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(256))]

        /// Segments are of one row or of several chunks, and the rows that lead fill any part of them.
        #[test]
        fn totals_equal_those_of_the_listed_pairs(
            (chunks, len) in prop_oneof![(1..4_usize, prop::sample::select(vec![1, 2, 8, 128])), Just((1, 1024))],
            (groups, mean_len, low) in ([1..6_usize, 1..6], prop::sample::select(vec![1, 3, 8, 20, 255]), -2..3_i128),
            (widths, leading, is_full) in ([0..4_usize, 0..4], prop::option::of(0..2_usize), any::<bool>()),
            (outer, is_low, method) in (0..2_usize, any::<bool>(), any::<prop::sample::Index>()),
            rows in prop::collection::vec((0..255_u8, [(any::<bool>(), 0..12_usize, 0..8_u128), (any::<bool>(), 0..12, 0..8)]), 1024),
        ) {
            let (shape, mut bench) = (Shape::new(chunks, len), Bench::default());
            bench.circuit.shuffles = Shuffles::Always;
            let mut rows = rows[..shape.rows()].to_vec();
            let numbers = Vec::from_iter(rows.iter().scan(0, |count, row| Some(*count + usize::from(row.0 % mean_len == 0)).inspect(|it| *count = *it)));
            for number in 0..=numbers[rows.len() - 1] {
                let segment = &mut rows[numbers.partition_point(|&it| it < number)..numbers.partition_point(|&it| it <= number)];
                let leaders = segment.first().map_or(0, |row| row.1[0].1 * segment.len() / 11);
                for (at, (side, row)) in segment.iter_mut().enumerate().flat_map(|(at, row)| row.1.iter_mut().enumerate().map(move |it| (at, it))) {
                    row.0 = (row.0 || is_full) && leading.is_none_or(|leading| (side == leading) == (at < leaders));
                    (row.1, row.2) = (row.1 % groups[side], (row.2 | if is_full { 7 } else { 0 }) % (1 << widths[side]));
                }
            }
            let side = |side: usize| {
                let codes = Vec::from_iter(rows.iter().map(|row| row.1[side].1 as u128));
                let number = bench.number(shape, widths[side], &Vec::from_iter(rows.iter().map(|row| row.1[side].2)));
                let number = Number::unsigned(&number).offset(low);
                let code = bench.number(shape, bits_for(groups[side] as u128 - 1), &codes);
                let present = bench.bit(shape, |row| rows[row].1[side].0);
                (PairedRows { code, groups: groups[side], max_rows: rows.len() }, Factor { present, number })
            };
            let [(first, a), (second, b)] = [0, 1].map(side);
            let segments = Segments::new(shape, bench.bit(shape, |row| row > 0 && numbers[row] > numbers[row - 1]));
            let pairs = Pairs { segments, sides: [first, second], leading };
            let unsigned = without_signs(&[[a, b]]);
            let factors = Vec::from_iter(unsigned.iter().map(|(it, _)| [&it[outer], &it[1 - outer]]));
            let methods = Vec::from_iter(Method::all(&pairs, outer, factors.iter().copied().collect()));
            let sums = method.get(&methods[..if is_low { methods.len().min(3) } else { methods.len() }]).sums(&mut bench.circuit);
            let total = factors.iter().zip(&unsigned).fold(Sum::default(), |sum, (it, (_, times))| sum.plus(&sums[it], times.clone()));
            let total = total.finish(&mut bench.circuit);

            let mut expected = vec![-i128::try_from(&total.low).unwrap(); groups[0] * groups[1]];
            for (i, j) in (0..rows.len()).flat_map(|i| (0..rows.len()).map(move |j| (i, j))) {
                let (a, b) = (rows[i].1[outer], rows[j].1[1 - outer]);
                if numbers[i] == numbers[j] && a.0 && b.0 {
                    expected[a.1 * groups[1 - outer] + b.1] += (a.2 as i128 + low) * (b.2 as i128 + low);
                }
            }
            let found = bench.run(&[(Shape::single(expected.len()), total.bits)]).remove(0);
            prop_assert_eq!(Vec::from_iter(found.into_iter().map(|it| it as i128)), expected);
        }
    }
}
