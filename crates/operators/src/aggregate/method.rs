//! Whether groups are counted side by side, are clustered first, are read in an index, or are left to a sort of the whole table.
//!
//! Building a wide histogram takes long, so these costs are estimates: gates for each row, as the cost model weighs them.

use std::collections::BTreeSet;

use trefoil_circuits::histogram::gates_per_row;
use trefoil_circuits::sort::gates_to_compact;
use trefoil_circuits::word::bits_for;
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Shape, Wire};

use super::in_index::Fit;
use super::percentile::{Counting, DigitPlan};
use super::{Fold, Grouping, Partial, Ranked};
use crate::clustered::{Clustered, PLANES_TO_NUMBER};
use crate::segments::Segments;

/// The most planes that are counted side by side. It bounds the plan's size.
const MAX_COUNTERS: usize = 20_000;

/// About what it takes, once the rows are sorted, to find each value's place in its group and to pick one.
const ROUNDS_TO_PLACE: usize = 200;

/// About the rounds by which totals in an index come later than side by side.
const MORE_ROUNDS_IN_INDEX: u64 = 50;

/// A way to aggregate listed groups.
#[derive(Clone, Copy, Debug)]
pub(super) enum Method {
    SideBySide,
    Clustered,
    InIndex(Fit),
    /// In a table of this shape, by the cheapest method there.
    Compacted(Shape),
}

/// What has to be found for each group.
#[derive(Default)]
pub(super) struct Work {
    /// The planes that are added up, and those whose greatest value is wanted.
    summed: usize,
    compared: usize,
    key_counts: usize,
    /// For each sample, its width and the number of ranks that are looked for in it.
    samples: Vec<(usize, usize)>,
}

impl Work {
    pub fn new(partials: &[Partial], ranked: &[Ranked], key_counts: usize) -> Work {
        let (mut summed, mut compared) = (BTreeSet::new(), BTreeSet::new());
        for part in partials.iter().flat_map(|partial| &partial.parts) {
            let planes =
                if part.fold == Fold::Sum || part.bits.len() == 1 { &mut summed } else { &mut compared };
            let is_counted =
                |bit: &&Wire| **bit != Wire::ZERO && (**bit, part.when) != (Wire::ONE, Wire::ONE);
            planes.extend(part.bits.iter().filter(is_counted).map(|&bit| (bit, part.when)));
        }
        let samples =
            BTreeSet::from_iter(ranked.iter().map(|it| (&it.bits, it.present, it.searches_among(ranked))));
        Work {
            summed: summed.len(),
            compared: compared.len(),
            key_counts,
            samples: samples.into_iter().map(|(bits, _, searches)| (bits.len(), searches)).collect(),
        }
    }

    pub fn summing(planes: usize) -> Work {
        Work { summed: planes, ..Work::default() }
    }

    /// The cheapest method, unless a sort of the table is cheaper still. The valid rows may fit a `shorter` shape, to which so
    /// many wires would have to move.
    pub fn method(
        &self,
        c: &Circuit,
        shape: Shape,
        grouping: &Grouping,
        fits: &[Fit],
        shorter: Option<(Shape, usize)>,
    ) -> Option<Method> {
        let groups = grouping.size();
        if groups == 1 {
            return Some(Method::SideBySide);
        }
        let in_indexes = fits.iter().filter_map(|&fit| Some((self.in_index(c, fit)?, Method::InIndex(fit))));
        let compacted = shorter.and_then(|(to, wires)| {
            let there = self.in_place(c, to, groups)?.0 * to.rows() / shape.rows();
            let is_forced = c.shuffles == Shuffles::Always;
            Some((
                if is_forced { 1 } else { gates_to_compact(c, shape, wires)? + there },
                Method::Compacted(to),
            ))
        });
        let ways = in_indexes.chain(self.in_place(c, shape, groups)).chain(compacted);
        let (gates, method) = ways.min_by_key(|&(gates, _)| gates)?;
        (gates <= self.sorting(c, shape, groups)).then_some(method)
    }

    /// The cheaper of the methods that need neither an index nor a bound, with its cost.
    pub fn in_place(&self, c: &Circuit, shape: Shape, groups: usize) -> Option<(usize, Method)> {
        let ways = [
            self.side_by_side(c, shape, groups).map(|gates| (gates, Method::SideBySide)),
            self.clustered(c, shape, groups).map(|gates| (gates, Method::Clustered)),
        ];
        ways.into_iter().flatten().min_by_key(|&(gates, _)| gates)
    }

    /// The least cost of any method, where nothing is known of the groups but their number.
    pub fn gates(&self, c: &Circuit, shape: Shape, groups: usize) -> usize {
        self.in_place(c, shape, groups).map_or(usize::MAX, |it| it.0).min(self.sorting(c, shape, groups))
    }

    fn side_by_side(&self, c: &Circuit, shape: Shape, groups: usize) -> Option<usize> {
        if groups * (1 + self.summed + self.compared + self.ranked()) > MAX_COUNTERS {
            return None;
        }
        let for_products = 5 * bits_for(groups as u128);
        let telling_keys = if self.key_counts > 0 {
            self.key_counts * (Segments::gates_for_kinds(groups)? + for_products)
        } else {
            0
        };
        let maxima = (4 + groups * 3 / 2) * self.compared;
        Some(
            gates_per_row(groups, self.summed + self.key_counts)
                + telling_keys
                + maxima
                + self.searching(c, shape, Counting::SideBySide(groups))?,
        )
    }

    fn clustered(&self, c: &Circuit, shape: Shape, groups: usize) -> Option<usize> {
        let key_bits = if self.key_counts == 0 { 0 } else { PLANES_TO_NUMBER };
        let planes = self.summed + 2 * self.compared + self.ranked() + 2 * (key_bits + self.key_counts);
        Some(
            Clustered::gates_per_row(c, shape, groups, planes)?
                + self.searching(c, shape, Counting::Clustered)?,
        )
    }

    /// A forced shuffle takes an index wherever it can, so that small tests meet it.
    fn in_index(&self, c: &Circuit, fit: Fit) -> Option<usize> {
        let telling_keys = if self.key_counts > 0 { self.key_counts * fit.gates_to_tell_keys()? } else { 0 };
        let gates = fit.gates_to_move
            + fit.gates_to_sum(1, self.summed + self.key_counts)?
            + telling_keys
            + fit.gates_to_compare(self.compared)?
            + self.searching(c, fit.spacing.shape, Counting::InIndex(fit))?;
        let cost = c.costs.weigh((gates * fit.spacing.shape.rows()) as u64, MORE_ROUNDS_IN_INDEX);
        Some(if c.shuffles == Shuffles::Always { 0 } else { cost as usize / fit.spacing.from.rows() })
    }

    /// About what a row pays to be sorted by its group and scanned, a small table's rounds included.
    fn sorting(&self, c: &Circuit, shape: Shape, groups: usize) -> usize {
        let levels = bits_for(shape.rows() as u128);
        let (layers, payload) = (levels * (levels + 1) / 2, self.summed + self.compared + 2 * self.ranked());
        let rounds = 4 * layers + ROUNDS_TO_PLACE * self.samples.len();
        let for_rounds = c.costs.weigh(0, rounds as u64) as usize / shape.rows();
        let sorts = self.samples.len().max(1) + self.key_counts;
        sorts * for_rounds + layers * (2 * sorts * bits_for(groups as u128) + payload) / 2
    }

    fn ranked(&self) -> usize {
        self.samples.iter().map(|(width, _)| width).sum()
    }

    fn searching(&self, c: &Circuit, shape: Shape, counting: Counting) -> Option<usize> {
        let each = |&(width, searches): &(usize, usize)| {
            Some(DigitPlan::cheapest(c, shape, counting, width, searches)?.gates_per_row)
        };
        self.samples.iter().map(each).sum()
    }
}
