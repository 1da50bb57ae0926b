//! The ways to add up weights times terms: what each costs, and its gates.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_circuits::clustering::{Boundaries, Spacing};
use trefoil_circuits::compare::equal;
use trefoil_circuits::histogram::{gates_per_row, sums_by_class};
use trefoil_circuits::reduce::sum_lanes;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::word;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Shape, Wire};

use super::blocks::{AtEnds, Blocks, ENDS, place};
use super::products::{ByGroup, Products};
use super::{PairedRows, Pairs};
use crate::Number;
use crate::clustered::{Clustered, Clusters, Unclustered};
use crate::number::{Sum, all_ones};
use crate::segments::Segments;

/// So many levels above the lowest, all the remaining bits of a weight together cost next to nothing.
const LEVELS: usize = 8;
/// No weight has a bit of this level.
const ALL_LEVELS: usize = 48;
/// The most planes, as long as a chunk, that one step makes side by side. It bounds the memory of a task.
const MAX_PLANES: usize = 2048;

/// A number without a sign, in the rows that have the flag.
pub type Unsigned = (Wire, Vec<Wire>);

/// How some products are added up.
#[derive(Clone)]
pub struct Method<'a> {
    segments: Segments,
    /// That of the weights, and that of the terms.
    sides: [&'a PairedRows; 2],
    /// The place of the former among the sides of the [`Pairs`].
    pub outer: usize,
    /// Each a weight and a term.
    products: BTreeSet<[&'a Unsigned; 2]>,
    /// The ends of a block at which a heavy segment can have terms.
    ends: &'static [Direction],
    /// The level of the shortest blocks. The bits of lower levels are multiplied in each row.
    lowest: usize,
    /// Whether the rows are clustered by their groups for that.
    clusters: bool,
}

impl<'a> Method<'a> {
    /// The methods in which the side `outer` brings the weights.
    pub fn all(
        pairs: &'a Pairs,
        outer: usize,
        products: BTreeSet<[&'a Unsigned; 2]>,
    ) -> impl Iterator<Item = Method<'a>> {
        let (segments, sides) = (pairs.segments, [&pairs.sides[outer], &pairs.sides[1 - outer]]);
        let ends = pairs.leading.map_or(&ENDS[..], |side| &ENDS[usize::from(side != outer)..][..1]);
        let top = segments.shape.len.ilog2() as usize;
        let in_blocks =
            Method { segments, sides, outer, products, ends, lowest: top.min(1), clusters: false };
        let levels = (2..=top).chain([ALL_LEVELS]).flat_map(|lowest| [(lowest, false), (lowest, true)]);
        let others = levels.filter(move |&(_, clusters)| !clusters || sides[1].groups > 1);
        [in_blocks.clone()].into_iter().chain(others.map(move |(lowest, clusters)| Method {
            lowest,
            clusters,
            ..in_blocks.clone()
        }))
    }

    /// Where shuffles are forced the rows are clustered, so that small tests meet that too.
    pub fn is_forced(&self, c: &Circuit) -> bool {
        c.shuffles == Shuffles::Always && self.clusters && self.lowest == 2
    }

    fn groups(&self) -> [usize; 2] {
        self.sides.map(|side| side.groups)
    }

    fn factors(&self, side: usize) -> BTreeSet<&'a Unsigned> {
        self.products.iter().map(|factors| factors[side]).collect()
    }

    /// How many bits of the segments' sums of a `weight` are below a `level`.
    ///
    /// The others are set only in segments with at least `2^level - 1` rows of that side. Such a segment that has a row in a block
    /// of `2^level` has the block's first or last row. If those rows lead, and a later one is in the block, it has the first.
    fn bits_below(&self, level: usize, (_, weight): &Unsigned) -> usize {
        let rows = (1_u64 << level).saturating_sub(2).min(self.sides[0].max_rows as u64);
        (all_ones(weight.len()) * rows).bits() as usize
    }

    /// About the gates for each row. `None` if it cannot be done.
    pub fn gates(&self, c: &Circuit) -> Option<usize> {
        let (groups, lowest, ends) = (self.groups(), self.lowest, self.ends.len());
        let mut steps = Vec::new();
        for weight @ (_, bits) in self.factors(0) {
            let in_rows = if lowest > 1 { self.bits_below(lowest, weight) + 2 * bits.len() } else { 0 };
            steps.push(
                2 * gates_to_pair(groups[0], bits.len())
                    + groups[0] * ((5 + ends) * (bits.len() + 3) / 2 + in_rows),
            );
        }
        let in_rows = |[weight, (_, term)]: &[&Unsigned; 2]| [self.bits_below(lowest, weight), term.len()];
        let mut to_add_up = 0;
        if lowest > 1 {
            steps.extend(self.products.iter().map(|it| Products::gates([groups[0], 1], in_rows(it))));
            to_add_up = if self.clusters {
                let weights = self.factors(0).into_iter().map(|it| groups[0] * self.bits_below(lowest, it));
                let planes = weights.chain(self.factors(1).into_iter().map(|(_, bits)| bits.len())).sum();
                // That counts two gates to add up each plane, which the products have done.
                Clustered::gates_per_row(c, self.segments.shape, groups[1], planes)?
                    .saturating_sub(2 * planes)
            } else {
                let widths = self.products.iter().map(in_rows).map(|[a, b]| a + if b > 1 { b } else { 0 });
                let planes = groups[0] * widths.sum::<usize>();
                (planes * groups[1] <= 4 * MAX_PLANES).then(|| planes + gates_per_row(groups[1], planes))?
            };
        }
        if lowest < ALL_LEVELS {
            let over_levels = |gates: &dyn Fn(usize) -> usize| {
                (lowest..=lowest + LEVELS).map(|level| gates(level) << LEVELS >> level).sum::<usize>()
                    >> LEVELS
            };
            for (_, bits) in self.factors(1) {
                let further = if lowest > 1 { groups[1] * bits.len().div_ceil(2) } else { 0 };
                let joining = over_levels(&|level| groups[1] * (bits.len() + level));
                steps.push(ends * (gates_to_pair(groups[1], bits.len()) + further + joining));
            }
            for [weight, (_, term)] in &self.products {
                steps.push(
                    ends * over_levels(&|level| {
                        let bits = self.bits_below(level + 1, weight) - self.bits_below(level, weight);
                        self.gates_to_double(level, bits, term)
                            .unwrap_or(Products::gates(groups, [bits, term.len() + level]))
                    }),
                );
            }
        }
        let gates = steps.iter().sum::<usize>();
        (gates <= 4 * MAX_PLANES).then_some(gates + to_add_up)
    }

    /// Two rows with a term of one bit are of two groups, or count twice for one. So the term can keep its one bit if the weight
    /// is doubled. These are the gates for that, with so many `bits` of the weight, if it pays.
    fn gates_to_double(&self, level: usize, bits: usize, term: &[Wire]) -> Option<usize> {
        let gates = Products::gates(self.groups(), [bits + 1, 1]) + self.groups()[0] * (bits + 1);
        (level == 1 && term.len() == 1 && gates < Products::gates(self.groups(), [bits, 2])).then_some(gates)
    }

    /// The sum of each product, with a row for each group of terms within each group of weights.
    pub fn sums(&self, c: &mut Circuit) -> BTreeMap<[&'a Unsigned; 2], Number> {
        let top = if self.lowest == ALL_LEVELS { LEVELS } else { self.lowest + LEVELS };
        let top = top.min(self.segments.shape.len.ilog2() as usize);
        let blocks = Blocks::new(c, self.segments, top);
        let wholes = |weight: &'a Unsigned| {
            let lowest = (0..=top.min(1))
                .map(|level| ENDS.map(|end| self.sums_at(c, &blocks, (level, end), 0, weight)));
            let lowest = lowest.collect();
            (weight, blocks.wholes(c, lowest, self.ends, self.bits_below(ALL_LEVELS, weight)))
        };
        let weights = BTreeMap::from_iter(self.factors(0).into_iter().map(wholes));
        let mut sums = vec![Sum::default(); self.products.len()];
        if self.lowest > 1 {
            let in_rows = weights.iter().map(|(&weight, wholes)| {
                (weight, wholes[0][place(self.ends[0])].places(0..self.bits_below(self.lowest, weight)))
            });
            let in_rows = in_rows.collect();
            let low =
                if self.clusters { self.in_clusters(c, &in_rows) } else { self.side_by_side(c, &in_rows) };
            let shape = Shape::single(self.groups()[1]);
            sums =
                low.iter().map(|it| Sum::of(&Number::unsigned(&ByGroup::new(c, shape, it).bits))).collect();
        }
        let total = |(&factors @ [weight, term], mut sum): (&[&'a Unsigned; 2], Sum)| {
            if self.lowest < ALL_LEVELS {
                sum = sum.plus(
                    &Number::unsigned(&self.in_blocks(c, &blocks, (weight, &weights[weight]), term)),
                    1,
                );
            }
            let most = [0, 1].map(|side| all_ones(factors[side].1.len()) * self.sides[side].max_rows);
            (factors, sum.finish_within(c, 0.into(), &most[0] * &most[1]))
        };
        self.products.iter().zip(sums).map(total).collect()
    }

    /// For each group of one `side`, the sum of a number over the rows at one end of the blocks of a level.
    fn sums_at(
        &self,
        c: &mut Circuit,
        blocks: &Blocks,
        (level, end): (usize, Direction),
        side: usize,
        (present, bits): &Unsigned,
    ) -> ByGroup {
        let (PairedRows { code, groups, .. }, rows) = (self.sides[side], blocks.rows_at(c, level, end));
        let (rows, first) =
            (c.and(*present, rows), usize::from(level > 0 && pairs_first(*groups, bits.len())));
        let numbers = if first == 0 {
            word::one_hot(c, rows, code, *groups).into_iter().map(|flag| word::mask(c, flag, bits)).collect()
        } else {
            of_pairs_by_group(c, self.sides[side], rows, bits)
        };
        let sum = Sum::of(&Number::unsigned(&ByGroup::new(c, blocks.shape(first), &numbers).bits));
        let sums = (first..level).fold(sum, |sum, _| sum.of_pairs(c)).finish(c).bits;
        ByGroup { groups: *groups, bits: word::resize(&sums, bits.len() + level) }
    }

    /// The sum of one product, with the bits of its weight that are multiplied in blocks.
    fn in_blocks(
        &self,
        c: &mut Circuit,
        blocks: &Blocks,
        (weight, wholes): (&Unsigned, &[AtEnds]),
        term: &Unsigned,
    ) -> Vec<Wire> {
        let mut terms =
            Vec::from_iter(self.ends.iter().map(|&end| self.sums_at(c, blocks, (self.lowest, end), 1, term)));
        let (mut products, top) = (Products::new(blocks.shape(self.lowest), self.groups()), wholes.len() - 1);
        for (level, wholes) in wholes.iter().enumerate().skip(self.lowest) {
            if level > self.lowest {
                products.join_pairs(c);
                terms
                    .iter_mut()
                    .zip(self.ends)
                    .for_each(|(it, &end)| *it = blocks.sums_at(c, level, end, it));
            }
            let [from, to] = [level, if level == top { ALL_LEVELS } else { level + 1 }]
                .map(|it| self.bits_below(it, weight));
            // A block of one segment counts once.
            for ((terms, &end), counts) in terms.iter().zip(self.ends).zip([Wire::ONE, blocks.is_cut(level)])
            {
                let weight = wholes[place(end)].places(from..to).masked(c, counts);
                if self.gates_to_double(level, to - from, &term.1).is_none() {
                    products.add(c, &weight.bits, from, &terms.bits);
                    continue;
                }
                let twos =
                    Vec::from_iter((0..terms.groups).map(|group| terms.of(c, blocks.shape(1), group)[1]));
                let (is_twice, any) = (c.xor_all(&twos), c.xor_all(&terms.bits));
                let twice = ByGroup { bits: [&[Wire::ZERO], &weight.bits[..]].concat(), ..weight };
                let weight = weight.unless(c, &[(is_twice, &twice)]);
                products.add(c, &weight.bits, from, &[any]);
            }
        }
        let sums = products.finish(c);
        sum_lanes(c, blocks.shape(top), sums.groups, &sums.bits)
    }

    /// For each product and each group of weights, its sums by the groups of terms, with these low bits of the `weights`.
    fn side_by_side(&self, c: &mut Circuit, weights: &BTreeMap<&Unsigned, ByGroup>) -> Vec<Vec<Vec<Wire>>> {
        let (shape, [groups, classes], mut numbers) = (self.segments.shape, self.groups(), Vec::new());
        for [weight, (present, term)] in &self.products {
            let term = Number::unsigned(&word::mask(c, *present, term));
            numbers.extend((0..groups).map(|group| {
                let weight = Number::unsigned(&weights[weight].of(c, shape, group));
                weight.times(c, &term).bits
            }));
        }
        let valid = self.has_a_term(c);
        let sums = sums_by_class(c, shape, valid, &self.sides[1].code, classes, &numbers);
        sums.chunks(groups).map(|sums| sums.iter().map(|sum| sum.bits.clone()).collect()).collect()
    }

    /// The same in the order of those groups.
    fn in_clusters(&self, c: &mut Circuit, weights: &BTreeMap<&Unsigned, ByGroup>) -> Vec<Vec<Vec<Wire>>> {
        let (shape, [groups, classes]) = (self.segments.shape, self.groups());
        let terms =
            BTreeMap::from_iter(self.factors(1).into_iter().map(|it| (it, word::mask(c, it.0, &it.1))));
        let each = |weight: &ByGroup| Vec::from_iter((0..groups).map(|group| weight.of(c, shape, group)));
        let weights = BTreeMap::from_iter(weights.keys().copied().zip(weights.values().map(each)));
        let payload = Vec::from_iter(weights.values().flatten().chain(terms.values()).flatten().copied());
        let (valid, code) = (self.has_a_term(c), &self.sides[1].code);
        let rows =
            Unclustered { shape, valid, code, groups: classes, payload: &payload, key_starts: Wire::ZERO };
        let rows = Clustered::new(c, rows).rows;

        // No run has rows of two groups, so the runs stand for their rows.
        let spacing = rows.boundaries.spacing;
        let of_runs = Spacing { shape: spacing.runs(), run: 1, ..spacing };
        let runs = Clusters::new(c, Boundaries { spacing: of_runs, ..rows.boundaries });
        let sums = |[weight, term]: &[&Unsigned; 2]| {
            let weight = Vec::from_iter(weights[weight].iter().map(|bits| rows.wires(bits)));
            let weight = ByGroup::new(c, spacing.shape, &weight);
            let mut products = Products::new(spacing.shape, [groups, 1]);
            products.add(c, &weight.bits, 0, &rows.wires(&terms[term]));
            (0..spacing.run.ilog2()).for_each(|_| products.join_pairs(c));
            let in_runs = products.finish(c);
            let sums = (0..groups).map(|group| {
                let own = in_runs.of(c, of_runs.shape, group);
                runs.sums(c, &own)
            });
            sums.collect()
        };
        self.products.iter().map(sums).collect()
    }

    fn has_a_term(&self, c: &mut Circuit) -> Wire {
        word::any(c, &Vec::from_iter(self.factors(1).into_iter().map(|(present, _)| *present)))
    }
}

/// Whether [`of_pairs_by_group`] costs less than to tell the groups apart in each row.
fn pairs_first(groups: usize, bits: usize) -> bool {
    groups > 1 && bits > 2
}

/// About the gates a row for the sums by group of each two rows.
fn gates_to_pair(groups: usize, bits: usize) -> usize {
    if pairs_first(groups, bits) { bits + groups * (1 + 3 * bits / 4) } else { groups * (1 + 3 * bits) / 2 }
}

/// For each group, the sum of a `number` over those of each two rows that have the `flag`.
///
/// If both are of one group, the first takes the sum. Then no group has two numbers, and one gate picks a bit of either.
fn of_pairs_by_group(c: &mut Circuit, side: &PairedRows, flag: Wire, number: &[Wire]) -> Vec<Vec<Wire>> {
    let [codes, numbers] = [&side.code[..], number]
        .map(|it| <(Vec<_>, Vec<_>)>::from_iter(it.iter().map(|&bit| c.unzip(bit, 1))));
    let (flags, is_one_group) = (c.unzip(flag, 1), equal(c, &codes.0, &codes.1));
    let is_added = word::all(c, &[flags.0, flags.1, is_one_group]);
    let added = ByGroup { groups: 1, bits: numbers.1.clone() }.masked(c, is_added);
    let (first, is_apart) =
        (ByGroup { groups: 1, bits: numbers.0 }.plus(c, &added).bits, c.xor(flags.1, is_added));
    let [of_first, of_second] = [(flags.0, codes.0), (is_apart, codes.1)]
        .map(|(flag, code)| word::one_hot(c, flag, &code, side.groups));
    of_first
        .into_iter()
        .zip(of_second)
        .map(|(a, b)| word::select(c, &[(a, &first), (b, &numbers.1)]))
        .collect()
}
