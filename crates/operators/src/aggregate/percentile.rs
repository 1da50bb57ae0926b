//! Percentiles without a sort: the wanted value is found a digit at a time, from the top.
//!
//! Each pass counts the rows that still agree with it by group and next digit, and picks the digit
//! in which the wanted rank falls. The first pass is the same for every rank, so it may take a wider digit.

use num_bigint::BigInt;
use trefoil_circuits::add::add_rippled;
use trefoil_circuits::histogram::{gates_per_row, sums_by_class};
use trefoil_circuits::{compare, word};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_sql::{AggregateFunction, Fraction};

use super::Grouping;
use super::digit::Digit;
use super::in_index::{Fit, InIndex};
use crate::Value;
use crate::clustered::Clusters;
use crate::number::{Digits, Number, Ratio};

/// The most pairs of a group and a digit that one pass counts side by side, unless the digit is one bit.
const MAX_CLASSES: usize = 1 << 11;
const MAX_DIGIT_BITS: usize = 8;
/// In clustered rows each value of a digit has a circuit of its own, which must stay small.
const MAX_CLUSTERED_BITS: usize = 4;

/// Rows that are in groups.
#[derive(Clone, Copy)]
pub(super) enum Groups<'a> {
    SideBySide(&'a Grouping, Shape),
    Clustered(&'a Clusters),
    InIndex(&'a InIndex),
}

/// What the cost of counting by [`Groups`] depends on.
#[derive(Clone, Copy)]
pub(super) enum Counting {
    /// With the number of groups.
    SideBySide(usize),
    Clustered,
    InIndex(Fit),
}

/// How the bits of a value are dealt to the passes.
pub(super) struct DigitPlan {
    first_bits: usize,
    later_bits: usize,
    /// About what all searches cost, their rounds included.
    pub gates_per_row: usize,
}

/// The values that a percentile is taken over.
pub(super) struct Sample<'a> {
    pub groups: Groups<'a>,
    /// A number in the order of the values, and how to read it.
    pub bits: &'a [Wire],
    pub kind: &'a Value,
    /// Set in the rows that have a value.
    pub present: Wire,
}

/// The search, in each group, for the value of one rank.
pub(crate) struct Search {
    /// How many of the rows that agree come before it.
    pub rank: Vec<Wire>,
    /// Its high bits, as far as they are known.
    pub found: Vec<Wire>,
    /// Set in the rows that have those bits.
    pub agrees: Wire,
}

impl Counting {
    /// The gates for each row to count by a digit of so many bits, unless that is too wide.
    fn gates_to_count(self, bits: usize) -> Option<usize> {
        match self {
            Counting::SideBySide(groups) => {
                (bits == 1 || groups << bits <= MAX_CLASSES).then(|| gates_per_row(groups << bits, 0))
            }
            Counting::Clustered => (bits <= MAX_CLUSTERED_BITS).then_some(5 << bits),
            Counting::InIndex(fit) => fit.gates_to_sum(1 << bits, 0),
        }
    }

    /// Whether so many searches are counted in one histogram, which has a class for each search, group and digit.
    fn counts_together(self, bits: usize, searches: usize) -> bool {
        searches > 1
            && match self {
                Counting::SideBySide(groups) => (searches * groups) << bits <= MAX_CLASSES,
                Counting::Clustered => false,
                Counting::InIndex(fit) => fit.gates_to_sum(searches << bits, 0).is_some_and(|together| {
                    self.gates_to_count(bits).is_none_or(|each| together + searches < searches * each)
                }),
            }
    }

    /// The same for all the searches of a pass after the first.
    fn gates_to_count_all(self, bits: usize, searches: usize) -> Option<usize> {
        match self {
            Counting::SideBySide(groups) if self.counts_together(bits, searches) => Some(
                gates_per_row((searches * groups) << bits, 0) + searches + word::bits_for(groups as u128),
            ),
            Counting::InIndex(fit) if self.counts_together(bits, searches) => {
                Some(fit.gates_to_sum(searches << bits, 0)? + searches)
            }
            _ => Some(searches * self.gates_to_count(bits)?),
        }
    }

    /// The gates for each row to learn whether it has the digit that was picked.
    fn gates_to_tell(self, bits: usize) -> usize {
        match self {
            Counting::SideBySide(groups) => bits * (3 + groups) / 2,
            Counting::Clustered => 2 * bits,
            Counting::InIndex(fit) => fit.gates_to_tell(bits),
        }
    }

    /// About what one pass takes: to count, to add up, to pick, and to tell the rows.
    fn rounds(self) -> u64 {
        match self {
            Counting::SideBySide(_) => 65,
            Counting::Clustered => 130,
            Counting::InIndex(_) => 80,
        }
    }
}

impl DigitPlan {
    /// The cheapest for so many `searches` in values of `width` bits. `None` if an index cannot count so many classes.
    pub fn cheapest(
        c: &Circuit,
        shape: Shape,
        counting: Counting,
        width: usize,
        searches: usize,
    ) -> Option<DigitPlan> {
        let counts: Vec<Option<usize>> =
            (0..=MAX_DIGIT_BITS).map(|bits| counting.gates_to_count(bits)).collect();
        let later_counts =
            Vec::from_iter((0..=MAX_DIGIT_BITS).map(|bits| counting.gates_to_count_all(bits, searches)));
        let plan = |(first_bits, later_bits): (usize, usize)| {
            let digits = DigitPlan { first_bits, later_bits, gates_per_row: 0 }.digits(width);
            let mut gates = counts[first_bits]?;
            for pair in digits.windows(2) {
                gates += searches * counting.gates_to_tell(pair[0]) + later_counts[pair[1]]?;
            }
            let for_rounds =
                c.costs.weigh(0, digits.len() as u64 * counting.rounds()) as usize / shape.rows();
            Some(DigitPlan { first_bits, later_bits, gates_per_row: gates + for_rounds })
        };
        let widths = || 1..=width.clamp(1, MAX_DIGIT_BITS);
        let plans = widths().flat_map(|first| widths().map(move |later| (first, later))).filter_map(plan);
        plans.min_by_key(|plan| plan.gates_per_row)
    }

    /// The width of each digit, from the top.
    fn digits(&self, width: usize) -> Vec<usize> {
        let later =
            (self.first_bits..width).step_by(self.later_bits).map(|done| self.later_bits.min(width - done));
        (width > 0).then_some(self.first_bits).into_iter().chain(later).collect()
    }
}

impl Groups<'_> {
    /// A row for each group and each value of `digit` in turn, with its number of `rows`.
    fn count(self, c: &mut Circuit, rows: Wire, digit: &[Wire]) -> Vec<Wire> {
        match self {
            Groups::SideBySide(grouping, shape) => {
                let (code, classes) = ([digit, grouping.code()].concat(), grouping.size() << digit.len());
                sums_by_class(c, shape, rows, &code, classes, &[vec![Wire::ONE]]).remove(0).bits
            }
            Groups::InIndex(groups) => {
                groups.sums(c, rows, [&[], &[Digit::of_bits(digit)]], &[vec![Wire::ONE]]).remove(0).bits
            }
            Groups::Clustered(clustered) => {
                let flags = word::one_hot(c, rows, digit, 1 << digit.len());
                let mut counts: Vec<Vec<Wire>> =
                    flags.into_iter().map(|flag| clustered.sums(c, &[flag])).collect();
                for level in 0..digit.len() {
                    let ((low, high), half) =
                        (counts.split_at(counts.len() / 2), Shape::single(self.size() << level));
                    let mut zipped = |a: &[Wire], b: &[Wire]| {
                        a.iter().zip(b).map(|(&a, &b)| c.zip(half, a, b, 1)).collect()
                    };
                    counts = low.iter().zip(high).map(|(low, high)| zipped(low, high)).collect();
                }
                counts.remove(0)
            }
        }
    }

    /// In each row, its own group's row of `number`.
    fn broadcast(self, c: &mut Circuit, number: &[Wire]) -> Vec<Wire> {
        match self {
            Groups::SideBySide(grouping, shape) => grouping.broadcast(c, shape, number),
            Groups::Clustered(clustered) => clustered.broadcast(c, number),
            Groups::InIndex(groups) => groups.broadcast(c, number),
        }
    }

    /// The shape of the rows, and what it costs to count them.
    fn counting(self) -> (Shape, Counting) {
        match self {
            Groups::SideBySide(grouping, shape) => (shape, Counting::SideBySide(grouping.size())),
            Groups::Clustered(clustered) => (clustered.shape(), Counting::Clustered),
            Groups::InIndex(groups) => (groups.fit.spacing.shape, Counting::InIndex(groups.fit)),
        }
    }

    fn size(self) -> usize {
        match self {
            Groups::SideBySide(grouping, _) => grouping.size(),
            Groups::Clustered(clustered) => clustered.groups(),
            Groups::InIndex(groups) => groups.size(),
        }
    }
}

impl Sample<'_> {
    /// Each percentile in each group, or NULL if that has no value.
    pub fn percentiles(&self, c: &mut Circuit, functions: &[AggregateFunction]) -> Vec<Value> {
        let total = self.groups.count(c, self.present, &[]);
        let (count, is_empty) = (Number::unsigned(&total), !word::any(c, &total));
        let ranks: Vec<Vec<Number>> = functions.iter().map(|&function| ranks(c, &count, function)).collect();
        let mut found = self.values_at(c, &ranks.concat()).into_iter();
        let percentile = |function: &AggregateFunction| {
            let mut next = || found.next().expect("each rank has a value");
            let value = match *function {
                AggregateFunction::PercentileCont { fraction } => {
                    interpolated(c, &count, fraction, [next(), next()])
                }
                _ => next(),
            };
            value.with_null(is_empty)
        };
        functions.iter().map(percentile).collect()
    }

    /// In each group, the values that have so many rows before them.
    fn values_at(&self, c: &mut Circuit, ranks: &[Number]) -> Vec<Value> {
        let searches = search(c, self.groups, (self.bits, self.present), ranks).into_iter();
        searches.map(|search| self.kind.with_wires(&[search.found, vec![Wire::ZERO]].concat())).collect()
    }
}

/// The finished search for each of the `ranks` among the numbers of all `present` rows. A rank that no row has finds all ones.
pub(crate) fn search_all_rows(
    c: &mut Circuit,
    shape: Shape,
    (bits, present): (&[Wire], Wire),
    ranks: &[Number],
) -> Vec<Search> {
    let all = Grouping::new(c, &[]).expect("no keys make one group");
    search(c, Groups::SideBySide(&all, shape), (bits, present), ranks)
}

fn search(
    c: &mut Circuit,
    groups: Groups<'_>,
    (bits, present): (&[Wire], Wire),
    ranks: &[Number],
) -> Vec<Search> {
    let (shape, counting) = groups.counting();
    let begin = |rank: &Number| Search { rank: rank.binary(c), found: Vec::new(), agrees: present };
    let (mut searches, mut bits) = (Vec::from_iter(ranks.iter().map(begin)), bits.to_vec());
    let plan = DigitPlan::cheapest(c, shape, counting, bits.len(), ranks.len());
    for width in plan.expect("the method was chosen by this plan").digits(bits.len()) {
        let digit = bits.split_off(bits.len() - width);
        let counts = match !searches[0].found.is_empty() && counting.counts_together(width, ranks.len()) {
            true => count_together(c, groups, &searches, &digit),
            false => searches.iter().map(|search| groups.count(c, search.agrees, &digit)).collect(),
        };
        searches
            .iter_mut()
            .zip(counts)
            .for_each(|(search, counts)| search.advance(c, groups, &digit, &counts));
    }
    searches
}

impl Search {
    /// Picks the digit in which its rank falls, given the `counts` of the rows that agree by group and digit.
    fn advance(&mut self, c: &mut Circuit, groups: Groups<'_>, digit: &[Wire], counts: &[Wire]) {
        let digits = Digits::new(c, Shape::single(groups.size()), digit.len());
        let before = counts_before(c, &digits, counts);
        let (chosen, rank) = digits.greatest_that_fits(c, &self.rank, &before, counts.len());
        let wanted = groups.broadcast(c, &chosen);
        let same = compare::equal(c, digit, &wanted);
        *self = Search { rank, found: [&chosen[..], &self.found].concat(), agrees: c.and(self.agrees, same) };
    }
}

/// [`Groups::count`] for each search, from one histogram. Two searches have the same rows of a group or none in
/// common. So a row is counted for the first search that it agrees with, and the others like it read those counts.
fn count_together(
    c: &mut Circuit,
    groups: Groups<'_>,
    searches: &[Search],
    digit: &[Wire],
) -> Vec<Vec<Wire>> {
    let step = if matches!(groups, Groups::InIndex(_)) { 1 } else { groups.size() };
    let (width, lanes) = (word::bits_for((searches.len() * step) as u128 - 1), groups.size() << digit.len());
    let (mut is_counted, mut start) = (Wire::ZERO, Vec::new());
    for (number, search) in searches.iter().enumerate() {
        let is_first = c.and(search.agrees, !is_counted);
        let own = word::mask(c, is_first, &word::constant((number * step) as u128, width));
        (is_counted, start) = (c.xor(is_counted, is_first), word::xor(c, &start, &own));
    }
    let mut all = match groups {
        Groups::SideBySide(grouping, shape) => {
            let code = [digit, &add_rippled(c, &start, grouping.code(), Wire::ZERO, width)].concat();
            sums_by_class(c, shape, is_counted, &code, searches.len() * lanes, &[vec![Wire::ONE]])
        }
        Groups::InIndex(groups) => {
            let search = Digit { code: start, values: searches.len() };
            groups.sums(c, is_counted, [&[search], &[Digit::of_bits(digit)]], &[vec![Wire::ONE]])
        }
        Groups::Clustered(_) => unreachable!("clustered rows are counted for each search"),
    };
    let all = all.remove(0).bits;
    let counts_of = |(number, search): (usize, &Search)| {
        (0..=number).fold(Vec::new(), |counts, other| {
            let is_alike = compare::equal(c, &search.found, &searches[other].found);
            let (is_alike, own) = (
                c.spread(is_alike, 1 << digit.len()),
                all.iter().map(|&bit| c.slice(bit, other * lanes, lanes)),
            );
            let own: Vec<Wire> = own.collect();
            let own = word::mask(c, is_alike, &own);
            word::xor(c, &counts, &own)
        })
    };
    searches.iter().enumerate().map(counts_of).collect()
}

/// The ranks, from 0, of the one value or the two that a percentile of so many is made from.
pub(super) fn ranks(c: &mut Circuit, count: &Number, function: AggregateFunction) -> Vec<Number> {
    match function {
        AggregateFunction::PercentileDisc { fraction: Fraction { numerator, denominator }, descending } => {
            let rank = count.scaled(c, numerator).offset(-i8::from(numerator > 0)).over(c, denominator);
            vec![if descending { count.offset(-1).minus(c, &rank) } else { rank }]
        }
        AggregateFunction::PercentileCont { fraction } => {
            let (first, part) = position(c, count, fraction);
            let is_between = Number::unsigned(&[!part.numerator.is_below(c, &BigInt::from(1))]);
            vec![first.clone(), first.plus(c, &is_between)]
        }
        _ => unreachable!("{function:?} is not a percentile"),
    }
}

/// As [`Fraction::position`] says: the rank before the place of `fraction` among so many values, and the way to the next.
fn position(c: &mut Circuit, count: &Number, fraction: Fraction) -> (Number, Ratio) {
    let share = Ratio::new(Number::constant(fraction.numerator), fraction.denominator.into()).to_float(c);
    let last = count.offset(-1).within(c, 0, count.high.clone());
    let position = share.times(c, &Ratio::decimal(last, 0)).to_float(c);
    let first = position.floor(c);
    let part = position.plus(c, &Ratio::decimal(first.clone(), 0), -1);
    (first, Ratio::new(part.numerator.within(c, 0, &part.unit - 1), part.unit))
}

/// As [`Fraction::interpolated`] says.
pub(super) fn interpolated(
    c: &mut Circuit,
    count: &Number,
    fraction: Fraction,
    neighbours: [Value; 2],
) -> Value {
    let (_, part) = position(c, count, fraction);
    let [low, high] = neighbours.map(|value| value.ratio(c).to_float(c));
    let rise = high.plus(c, &low, -1).to_float(c).times(c, &part).to_float(c);
    Value::double(low.plus(c, &rise, 1).bounded(low.low, low.high).to_float(c))
}

/// In each lane, the sum of `counts` in the lanes of smaller digits.
fn counts_before(c: &mut Circuit, digits: &Digits, counts: &[Wire]) -> Vec<Wire> {
    let lanes = 1 << digits.values.len();
    let shifted = |c: &mut Circuit, number: &[Wire], by: usize| {
        let has_source = c.each_chunk(digits.shape, |lane| lane % lanes >= by);
        let moved: Vec<Wire> = number.iter().map(|&bit| c.shift(digits.shape, bit, by as isize)).collect();
        word::mask(c, has_source, &moved)
    };
    let first = shifted(c, counts, 1);
    (0..digits.values.len()).fold(first, |sums, level| {
        let earlier = shifted(c, &sums, 1 << level);
        add_rippled(c, &sums, &earlier, Wire::ZERO, counts.len())
    })
}
