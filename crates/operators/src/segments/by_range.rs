//! Sums over the rows of a segment whose range holds the target's value, where values are few: the `patients` rows by which
//! a visit's year is one of childhood.
//!
//! As in a fold by kind, the rows of a block are compared with each other. Each block passes on a sum for every value, from
//! which each row of a later block selects its own. Nothing is sorted.

use trefoil_circuits::compare::{less, less_than_constant};
use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::by_kind::arriving;
use super::{Decoded, Kinds, Lanes, Op, Segments};

const MAX_BLOCK_ROWS: usize = 32;

/// For each row, the kinds from `first` up to but without `end`, which is no less. Without an end, all the rest.
#[derive(Clone, Copy)]
pub struct KindRanges<'k> {
    pub first: &'k [Wire],
    pub end: Option<&'k [Wire]>,
}

impl Segments {
    /// The sum of the `bits` of the rows of the segment that a scan has met before the row, and whose range has its kind.
    pub fn before_in_range(
        self,
        c: &mut Circuit,
        direction: Direction,
        (kinds, ranges): (Kinds<'_>, KindRanges<'_>),
        bits: &[Wire],
    ) -> Vec<Wire> {
        let term_bits = bits.iter().rposition(|&bit| bit != Wire::ZERO).map_or(1, |top| top + 1);
        let bounds = Vec::from_iter([ranges.first].into_iter().chain(ranges.end));
        let (per_pair, per_block) =
            (bounds.len() * kinds.code.len() + 1 + 2 * term_bits, 4 * kinds.count * bits.len());
        let lanes =
            Lanes::new(c, self, direction, MAX_BLOCK_ROWS, |len| (len - 1) * per_pair / 2 + per_block / len);
        let (codes, terms) = (lanes.of_word(c, kinds.code), lanes.of_word(c, &bits[..term_bits]));
        let bounds = Vec::from_iter(bounds.into_iter().map(|bound| lanes.of_word(c, bound)));

        let passed_on = Vec::from_iter((0..lanes.count()).map(|lane| {
            let reaches_end = lanes.passes(c, lane, lanes.count());
            let term = word::mask(c, reaches_end, &terms[lane]);
            of_each_kind(c, &Vec::from_iter(bounds.iter().map(|it| &it[lane][..])), kinds.count, &term)
        }));
        let leaving = |kind: usize| {
            Op::Sum.of_all(c, passed_on.iter().map(|it| it[kind].clone()).collect(), bits.len())
        };
        let leaving = Vec::from_iter((0..kinds.count).map(leaving));
        let arriving = arriving(c, &lanes, Op::Sum, &leaving);

        let in_lane = |lane: usize| {
            let met = (0..lane).map(|earlier| {
                let sides =
                    Vec::from_iter(bounds.iter().map(|bound| !less(c, &codes[lane], &bound[earlier])));
                let (is_in_range, passes) = (c.xor_all(&sides), lanes.passes(c, earlier, lane));
                let counts = c.and(is_in_range, passes);
                word::mask(c, counts, &terms[earlier])
            });
            let met = met.collect();
            let in_block = Op::Sum.of_all(c, met, bits.len());
            let is_same_segment = lanes.passes(c, 0, lane);
            let own = Decoded::new(c, &codes[lane], kinds.count, bits.len()).only_where(c, is_same_segment);
            let selected = own.select(c, &arriving);
            Op::Sum.combine(c, &selected, &in_block)
        };
        let sums = Vec::from_iter((0..lanes.count()).map(in_lane));
        (0..bits.len()).map(|bit| lanes.gather(c, sums.iter().map(|sum| sum[bit]).collect())).collect()
    }
}

/// For each of so many `kinds`, the `term` if an odd number of the `bounds` are at most that kind, and otherwise zero.
fn of_each_kind(c: &mut Circuit, bounds: &[&[Wire]], kinds: usize, term: &[Wire]) -> Vec<Vec<Wire>> {
    // A bound is at most a kind if its high digit is less, or if that is equal and its low digit is at most the kind's.
    let low_bits = bounds[0].len() / 2;
    let digits = Vec::from_iter(bounds.iter().map(|bound| {
        let (low, high) = bound.split_at(low_bits);
        let at_most = Vec::from_iter((1..=1 << low_bits).map(|next| less_than_constant(c, low, next)));
        let highs = kinds.div_ceil(1 << low_bits);
        (at_most, Vec::from_iter(term.iter().map(|&bit| word::one_hot(c, bit, high, highs))))
    }));
    let of_kind = |kind: usize| {
        let (high, low) = (kind >> low_bits, kind % (1 << low_bits));
        let bit = |place: usize| {
            let products = digits.iter().flat_map(|(at_most, highs)| {
                highs[place][..high]
                    .iter()
                    .map(|&flag| (flag, Wire::ONE))
                    .chain([(highs[place][high], at_most[low])])
            });
            c.dot(&Vec::from_iter(products))
        };
        (0..term.len()).map(bit).collect()
    };
    (0..kinds).map(of_kind).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_circuits::word::bits_for;
    use trefoil_gates::Shape;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn sums_equal_those_of_the_listed_pairs(
            (chunks, len) in (1..4_usize, prop::sample::select(vec![1, 4, 64])),
            (count, mean_len) in (1..40_u128, prop::sample::select(vec![1, 5, 255])),
            (is_forward, has_end) in any::<(bool, bool)>(),
            rows in prop::collection::vec((0..255_u8, [0..999_u128, 0..999, 0..999, 0..4]), 192),
        ) {
            let (shape, mut bench) = (Shape::new(chunks, len), Bench::default());
            let is_first = Vec::from_iter(rows.iter().map(|row| row.0 % mean_len == 0));
            let row = |&(_, [kind, a, b, term]): &(u8, [u128; 4])| {
                let [a, b] = [a, b].map(|bound| bound % (count + 1));
                [kind % count, a.min(b), if has_end { a.max(b) } else { count }, term]
            };
            let rows = Vec::from_iter(rows[..shape.rows()].iter().map(row));
            let widths = [bits_for(count - 1), bits_for(count), bits_for(count), 2];
            let [code, first, end, term] =
                [0, 1, 2, 3].map(|at| bench.number(shape, widths[at], &Vec::from_iter(rows.iter().map(|row| row[at]))));
            let segments = Segments::new(shape, bench.bit(shape, |row| is_first[row]));
            let (kinds, ranges) =
                (Kinds { code: &code, count: count as usize }, KindRanges { first: &first, end: has_end.then_some(&end[..]) });
            let direction = if is_forward { Direction::Forward } else { Direction::Backward };
            let sums = segments.before_in_range(&mut bench.circuit, direction, (kinds, ranges), &word::resize(&term, 10));

            let expected = (0..rows.len()).map(|own| {
                let is_met = |&other: &usize| {
                    let (low, high) = direction.ordered(other, own);
                    low < high && !is_first[low + 1..=high].contains(&true)
                };
                let met = (0..rows.len()).filter(is_met).map(|other| rows[other]);
                met.filter(|other| (other[1]..other[2]).contains(&rows[own][0])).map(|other| other[3]).sum::<u128>()
            });
            prop_assert_eq!(bench.run(&[(shape, sums)]).remove(0), Vec::from_iter(expected));
        }
    }
}
