//! Totals over all pairs of rows in one segment, by the groups of both: the charges of visits by setting, and by the sex in
//! each `patients` row.
//!
//! To count each row's matches would give every row a number as wide as the table is long, for each group of the other side.
//! Here the rows are the leaves of a binary tree, and two rows *meet* in the node that has one in each half. The pairs that meet
//! there are worth the sum of the earlier half's last segment, times the sum of the later half's rows that go on with it. Those
//! sums are as narrow as their node is short. Only between whole blocks does a wide sum take a scan.

use num_bigint::BigInt;
use num_traits::Zero;
use trefoil_circuits::add::add_rippled;
use trefoil_circuits::reduce::sum_lanes;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

use super::{Op, Segments};
use crate::Number;
use crate::number::{Sum, all_ones};

/// In longer blocks, one more level of the tree costs more than it saves of the wide sums.
const MAX_BLOCK_ROWS: usize = 64;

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

/// The pairs of a row of each side that lie in one segment.
pub struct Pairs {
    /// Their chunks are a power of two long.
    pub segments: Segments,
    pub sides: [PairedRows; 2],
    /// For each side, whether its row can come before the other's.
    pub can_lead: [bool; 2],
    /// Whether no row is on both sides.
    pub are_apart: bool,
}

/// An unsigned number for each group of one side, all equally wide.
type ByGroup = Vec<Vec<Wire>>;

impl Pairs {
    /// The sum over all pairs of some products of two factors. It has a row for each group of the second side, within each
    /// of the first.
    pub fn total(&self, c: &mut Circuit, products: &[[Factor; 2]]) -> Number {
        let mut total = Sum::default();
        for factors in products {
            // A number is its least value for each row that is present, and its bits.
            let [first, second] = [0, 1].map(|side| {
                let Factor { present, number } = &factors[side];
                let parts = [(vec![Wire::ONE], number.low.clone()), (number.bits.clone(), 1.into())];
                let parts = parts.into_iter().filter(|(bits, weight)| !bits.is_empty() && !weight.is_zero());
                Vec::from_iter(parts.map(|(bits, weight)| ((*present, bits), weight)))
            });
            for ((a, of_a), (b, of_b)) in first.iter().flat_map(|a| second.iter().map(move |b| (a, b))) {
                total = total.plus(&self.of_unsigned(c, [a, b]), of_a * of_b);
            }
        }
        total.finish(c)
    }

    /// The `bits` in the rows of each group of one side that have a `flag`.
    fn by_group(&self, c: &mut Circuit, side: usize, flag: Wire, bits: &[Wire]) -> ByGroup {
        let flags = word::one_hot(c, flag, &self.sides[side].code, self.sides[side].groups);
        flags.into_iter().map(|flag| word::mask(c, flag, bits)).collect()
    }

    /// The total of one product of unsigned numbers, each with the flag of its rows.
    fn of_unsigned(&self, c: &mut Circuit, numbers: [&(Wire, Vec<Wire>); 2]) -> Number {
        let (all, mut meetings) =
            ([0, 1].map(|side| self.by_group(c, side, numbers[side].0, &numbers[side].1)), Vec::new());
        for side in (0..2).filter(|&side| self.can_lead[side]) {
            let (present, bits) = numbers[1 - side];
            let goes_on = c.and(*present, !self.segments.first);
            let later = self.by_group(c, 1 - side, goes_on, bits);
            let found = meeting_sums(c, self.segments, [all[side].clone(), later], self.sides[side].max_rows);
            meetings.extend(
                found.into_iter().map(|(shape, [a, b])| (shape, if side == 0 { [a, b] } else { [b, a] })),
            );
        }
        meetings.extend((!self.are_apart).then_some((self.segments.shape, all)));
        let twice =
            meetings.iter().fold(Sum::default(), |sum, (shape, sums)| plus_twice(c, sum, *shape, sums));
        let most = [0, 1].map(|side| all_ones(numbers[side].1.len()) * self.sides[side].max_rows);
        let (twice, most) = (twice.finish(c), &most[0] * &most[1]);
        let twice = twice.within(c, 0, twice.high.clone().min(2 * &most)).binary(c);
        Number::new(twice.get(1..).unwrap_or_default(), 0, most)
    }
}

/// For each level of the tree and then for the blocks: its shape, and the sums of the earlier and the later rows that meet
/// in each node.
///
/// A node has `tails`, which are the sums of its last segment, and `leads`, which are those of the segment that runs into it.
fn meeting_sums(
    c: &mut Circuit,
    segments: Segments,
    [mut tails, mut leads]: [ByGroup; 2],
    max_rows: usize,
) -> Vec<(Shape, [ByGroup; 2])> {
    let (mut shape, mut is_cut, mut found) = (segments.shape, segments.first, Vec::new());
    let width = (all_ones(tails[0].len()) * max_rows).bits() as usize;
    for _ in 0..shape.len.min(MAX_BLOCK_ROWS).ilog2() {
        let (cuts, [tails_of, leads_of]) = (c.unzip(is_cut, 1), [&tails, &leads].map(|it| halves(c, it)));
        (tails, leads) =
            (joined(c, &tails_of[1], cuts.1, &tails_of[0]), joined(c, &leads_of[0], cuts.0, &leads_of[1]));
        (shape, is_cut) = (shape.with_len(shape.len / 2), c.or(cuts.0, cuts.1));
        let ([tails, _], [_, leads]) = (tails_of, leads_of);
        found.push((shape, [tails, leads]));
    }
    let arriving = |tail: &Vec<Wire>| {
        let so_far =
            Segments::new(shape, is_cut).through(c, Direction::Forward, Op::Sum, &word::resize(tail, width));
        so_far.into_iter().map(|bit| c.shift_rows(shape, bit, 1)).collect()
    };
    found.push((shape, [tails.iter().map(arriving).collect(), leads]));
    found
}

/// The numbers in the even rows, and in the odd ones.
fn halves(c: &mut Circuit, numbers: &ByGroup) -> [ByGroup; 2] {
    let of_number = |number: &Vec<Wire>| number.iter().map(|&bit| c.unzip(bit, 1)).unzip();
    <(ByGroup, ByGroup)>::from_iter(numbers.iter().map(of_number)).into()
}

/// The sums of the `near` half of each node, with those of the `far` half unless the near one `is_cut`.
fn joined(c: &mut Circuit, near: &ByGroup, is_cut: Wire, far: &ByGroup) -> ByGroup {
    let sum = |(near, far): (&Vec<Wire>, &Vec<Wire>)| {
        let far = word::mask(c, !is_cut, far);
        add_rippled(c, near, &far, Wire::ZERO, near.len() + 1)
    };
    near.iter().zip(far).map(sum).collect()
}

/// Adds twice the sum over all rows of each product of a number of the first side with one of the second.
///
/// For bits, `2 a b = a + b - (a XOR b)`. The XOR is free, so a product of two bits takes only the gate that counts it.
fn plus_twice(c: &mut Circuit, mut sum: Sum, shape: Shape, sides: &[ByGroup; 2]) -> Sum {
    let narrow = usize::from(sides[1][0].len() < sides[0][0].len());
    let (short, long) = (&sides[narrow], &sides[1 - narrow]);
    let (short_bits, long_bits, groups) = (short[0].len(), long[0].len(), short.len() * long.len());
    if short_bits == 0 {
        return sum;
    }
    // The groups of the short side and of the long one, in each row of the result.
    let pairs = Vec::from_iter((0..groups).map(|at| [at / sides[1].len(), at % sides[1].len()]));
    let pairs = Vec::from_iter(pairs.iter().map(|pair| (pair[narrow], pair[1 - narrow])));
    let in_lanes = |c: &mut Circuit, wires: Vec<Wire>| {
        c.concat(shape.chunks, &Vec::from_iter(wires.into_iter().map(|wire| (wire, shape.len))))
    };
    let places = || (0..short_bits).flat_map(|place| pairs.iter().map(move |&pair| (place, pair)));
    let flips =
        places().map(|(place, (group, _))| short[group][place]).chain(long.iter().map(|_| Wire::ZERO));
    let flips = in_lanes(c, flips.collect());
    let flipped = Vec::from_iter((0..long_bits).map(|bit| {
        let groups = places().map(|(_, (_, group))| group).chain(0..long.len());
        let own = in_lanes(c, groups.map(|group| long[group][bit]).collect());
        c.xor(own, flips)
    }));
    let flipped = sum_lanes(c, shape, short_bits * groups + long.len(), &flipped);
    let ones = in_lanes(c, (0..short_bits).flat_map(|place| short.iter().map(move |it| it[place])).collect());
    let ones = sum_lanes(c, shape, short_bits * short.len(), &[ones]);

    // From a row for each group of one side, to a row for each of both.
    let of_side = |c: &mut Circuit, side: usize, totals: &[Wire], start: usize| {
        let widened = totals.iter().map(|&bit| {
            let own = c.slice(bit, start, sides[side].len());
            if side == 0 { c.spread(own, sides[1].len()) } else { c.tile(own, sides[0].len()) }
        });
        Number::unsigned(&Vec::from_iter(widened))
    };
    let of_long = of_side(c, 1 - narrow, &flipped, short_bits * groups);
    sum = sum.plus(&of_long, all_ones(short_bits));
    for place in 0..short_bits {
        let own = Vec::from_iter(flipped.iter().map(|&bit| c.slice(bit, place * groups, groups)));
        sum = sum.plus(&of_side(c, narrow, &ones, place * short.len()), all_ones(long_bits) << place);
        sum = sum.plus(&Number::unsigned(&own), -(BigInt::from(1) << place));
    }
    sum
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_circuits::word::bits_for;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn totals_equal_those_of_the_listed_pairs(
            (chunks, len) in (1..4_usize, prop::sample::select(vec![1, 2, 8, 128])),
            (groups, mean_len, low) in ([1..4_usize, 1..4], prop::sample::select(vec![1, 3, 20, 255]), -2..3_i128),
            rows in prop::collection::vec((0..255_u8, [(any::<bool>(), 0..12_usize, 0..8_u128), (any::<bool>(), 0..12, 0..2)]), 384),
        ) {
            let (shape, mut bench) = (Shape::new(chunks, len), Bench::default());
            let (rows, is_first) = (&rows[..shape.rows()], |row: usize| row > 0 && rows[row].0 % mean_len == 0);
            let mut side = |side: usize, bits: usize| {
                let codes = Vec::from_iter(rows.iter().map(|row| (row.1[side].1 % groups[side]) as u128));
                let number = bench.number(shape, bits, &Vec::from_iter(rows.iter().map(|row| row.1[side].2)));
                let number = Number::unsigned(&number).offset(low);
                let code = bench.number(shape, bits_for(groups[side] as u128 - 1), &codes);
                let present = bench.bit(shape, |row| rows[row].1[side].0);
                (PairedRows { code, groups: groups[side], max_rows: rows.len() }, Factor { present, number })
            };
            let ((first, a), (second, b)) = (side(0, 3), side(1, 1));
            let segments = Segments::new(shape, bench.bit(shape, is_first));
            let pairs = Pairs { segments, sides: [first, second], can_lead: [true; 2], are_apart: false };
            let total = pairs.total(&mut bench.circuit, &[[a, b]]);

            let mut expected = vec![-i128::try_from(&total.low).unwrap(); groups[0] * groups[1]];
            let numbers = Vec::from_iter((0..rows.len()).scan(0, |count, row| {
                *count += usize::from(is_first(row));
                Some(*count)
            }));
            for (i, j) in (0..rows.len()).flat_map(|i| (0..rows.len()).map(move |j| (i, j))) {
                let (a, b) = (rows[i].1[0], rows[j].1[1]);
                if numbers[i] == numbers[j] && a.0 && b.0 {
                    expected[a.1 % groups[0] * groups[1] + b.1 % groups[1]] += (a.2 as i128 + low) * (b.2 as i128 + low);
                }
            }
            let found = bench.run(&[(Shape::single(expected.len()), total.bits)]).remove(0);
            prop_assert_eq!(Vec::from_iter(found.into_iter().map(|it| it as i128)), expected);
        }
    }
}
