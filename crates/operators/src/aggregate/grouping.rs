//! Groups whose keys have few possibilities. Every possible group gets a row, so nothing is sorted.

use trefoil_circuits::histogram::{Total, sums_by_class};
use trefoil_circuits::maximum::maxima_by_class;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_sql::{Constant, Type};

use super::digit::Digit;
use super::in_index::Fit;
use super::method::Work;
use super::{Fold, Part, Partial};
use crate::Value;

/// The group of each row, as a number. Groups are in the order of their keys, NULL last.
#[derive(Clone, Debug)]
pub struct Grouping {
    code: Vec<Wire>,
    size: usize,
    /// One for each key.
    pub(super) digits: Vec<Digit>,
    keys: Vec<(Type, Vec<Constant>)>,
}

impl Grouping {
    /// The most groups. Beyond them a sort is cheaper, whatever the aggregates are.
    pub const MAX_GROUPS: usize = 1 << 17;

    /// The most groups that the keys can make, if those are few.
    pub fn size_of(keys: &[Value]) -> Option<usize> {
        keys.iter()
            .try_fold(1, |size, key| Some(size * key.domain_size()?).filter(|&size| size <= Self::MAX_GROUPS))
    }

    /// `None` if the keys have too many possibilities. No keys make one group.
    pub fn new(c: &mut Circuit, keys: &[Value]) -> Option<Grouping> {
        Grouping::size_of(keys)?;
        let (mut digits, mut listed) = (Vec::new(), Vec::new());
        for key in keys {
            let listing = key.listing(c)?;
            digits.push(Digit { code: listing.code, values: listing.entries.len() });
            listed.push((key.ty(), listing.entries));
        }
        let Digit { code, values } = Digit::joined(c, &digits);
        Some(Grouping { code, size: values, digits, keys: listed })
    }

    /// The number of groups.
    pub fn size(&self) -> usize {
        self.size
    }

    /// The shape of a table with a row for each group.
    pub fn shape(&self) -> Shape {
        Shape::single(self.size)
    }

    /// Each row's group.
    pub fn code(&self) -> &[Wire] {
        &self.code
    }

    /// The same groups, for rows that have moved.
    pub(super) fn with_code(&self, code: Vec<Wire>) -> Grouping {
        Grouping { digits: vec![Digit { code: code.clone(), values: self.size }], code, ..self.clone() }
    }

    /// The keys, as public columns with a row for each group.
    pub fn keys(&self, c: &mut Circuit) -> Vec<Value> {
        let mut stride = self.size;
        let key = |(ty, entries): &(Type, Vec<Constant>)| {
            stride /= entries.len();
            let rows: Vec<Constant> =
                (0..self.size).map(|row| entries[row / stride % entries.len()].clone()).collect();
            Value::public(c, *ty, &rows)
        };
        self.keys.iter().map(key).collect()
    }

    /// For each group, the valid rows that are in it.
    pub fn one_hot(&self, c: &mut Circuit, valid: Wire) -> Vec<Wire> {
        word::one_hot(c, valid, &self.code, self.size)
    }

    /// About what it costs for each row of `shape` to sum so many `planes` by so many `groups`, in the cheapest way.
    pub fn gates_to_total(c: &Circuit, shape: Shape, groups: usize, planes: usize) -> usize {
        Work::summing(planes).gates(c, shape, groups)
    }

    /// The same for the `wires` of some rows and their `keys`, if a clustered index serves those.
    pub fn gates_to_total_in_index(c: &mut Circuit, keys: &[Value], wires: &[Wire]) -> Option<usize> {
        let grouping = Grouping::new(c, keys)?;
        let planes = wires.iter().filter(|wire| wire.as_constant().is_none()).count().saturating_sub(1);
        let fits = Fit::all(c, &grouping, keys, Wire::ZERO, wires);
        fits.iter().filter_map(|fit| Some(fit.gates_to_move + fit.gates_to_sum(1, planes)?)).min()
    }

    /// Folds the valid rows of `shape` into a row for each group. Also says which groups have a row.
    pub fn fold(
        &self,
        c: &mut Circuit,
        shape: Shape,
        valid: Wire,
        partials: &[Partial],
    ) -> (Wire, Vec<Partial>) {
        let sums = |c: &mut Circuit, numbers: &[Vec<Wire>]| {
            sums_by_class(c, shape, valid, &self.code, self.size, numbers)
        };
        fold_by(c, partials, sums, |c, when, number| {
            let valid = c.and(valid, when);
            maxima_by_class(c, shape, valid, &self.code, self.size, number)
        })
    }

    /// In each row of `shape`, its own group's row of `number`.
    pub fn broadcast(&self, c: &mut Circuit, shape: Shape, number: &[Wire]) -> Vec<Wire> {
        Digit { code: self.code.clone(), values: self.size }.broadcast(c, shape, number)
    }
}

/// The `partials` of each group, and which groups have a row. `sums` adds up some numbers, and `maxima` finds the greatest
/// of one in the rows that have a flag.
pub(super) fn fold_by(
    c: &mut Circuit,
    partials: &[Partial],
    sums: impl FnOnce(&mut Circuit, &[Vec<Wire>]) -> Vec<Total>,
    maxima: impl Fn(&mut Circuit, Wire, &[Wire]) -> Vec<Wire>,
) -> (Wire, Vec<Partial>) {
    let is_counted = |part: &Part| part.fold == Fold::Sum || part.bits.len() == 1;
    let counted = partials.iter().flat_map(|partial| &partial.parts).filter(|part| is_counted(part));
    let mut numbers: Vec<Vec<Wire>> = counted.map(|part| part.masked(c, Wire::ONE)).collect();
    numbers.push(vec![Wire::ONE]);
    let mut totals = sums(c, &numbers).into_iter();
    let mut next = || totals.next().expect("each number has a total");
    let mut total = |part: &Part| match part.fold {
        Fold::Sum => next().bits,
        Fold::Max if is_counted(part) => vec![next().is_nonzero],
        Fold::Max => maxima(c, part.when, &part.bits),
    };
    let folded =
        partials.iter().map(|partial| partial.with_totals(partial.parts.iter().map(&mut total).collect()));
    let folded = folded.collect();
    (next().is_nonzero, folded)
}
