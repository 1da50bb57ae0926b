//! Aggregation with no keys, or with keys of few possibilities. Neither needs a sort.

mod grouping;
mod partial;
mod partitioned;
mod percentile;

use std::collections::BTreeMap;

use trefoil_circuits::histogram::gates_per_row;
use trefoil_circuits::secondary_index::SecondaryIndex;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId};

use crate::{Faults, Table, Value};
pub use grouping::Grouping;
pub use partial::{Fold, Part, Partial};
pub use partitioned::stored_indexes;
use percentile::Sample;

/// The most planes that are counted side by side. It bounds the plan's size.
const MAX_COUNTERS: usize = 20_000;

/// The aggregates of each group, or `None` if the keys have so many possibilities that sorting is
/// better. With no keys, that is so only for a `DISTINCT` aggregate of a wide value.
///
/// The `indexes` are other orders of rows of the table's shape, which may make it cheaper.
pub fn aggregate_small(
    c: &mut Circuit,
    faults: &mut Faults,
    table: &Table,
    keys: &[ColumnId],
    aggregates: &[(ColumnId, Aggregate)],
    indexes: &[SecondaryIndex],
) -> Option<Table> {
    let key_values: Vec<Value> = keys.iter().map(|key| table.columns[key].clone()).collect();
    let grouping = Grouping::new(c, &key_values)?;
    let measures: Vec<Measure> =
        aggregates.iter().map(|(_, aggregate)| Measure::new(c, faults, table, aggregate)).collect();
    let rows = Rows { keys: &key_values, shape: table.shape, valid: table.valid, indexes };
    let (present, values) = rows.aggregate(c, &measures)?;
    let ids = keys.iter().copied().chain(aggregates.iter().map(|(id, _)| *id));
    let columns: BTreeMap<ColumnId, Value> = ids.zip(grouping.keys(c).into_iter().chain(values)).collect();
    Some(Table { shape: grouping.shape(), valid: if keys.is_empty() { Wire::ONE } else { present }, columns })
}

/// An aggregate whose expressions have been evaluated.
struct Measure<'a> {
    aggregate: &'a Aggregate,
    argument: Value,
    when: Wire,
}

impl<'a> Measure<'a> {
    fn new(c: &mut Circuit, faults: &mut Faults, table: &Table, aggregate: &'a Aggregate) -> Measure<'a> {
        let when = table.predicate(c, faults, &aggregate.filter);
        let argument = table.filter(c, faults, &aggregate.filter).evaluate(c, faults, &aggregate.argument);
        Measure { aggregate, argument, when }
    }
}

struct Rows<'a> {
    keys: &'a [Value],
    shape: Shape,
    valid: Wire,
    indexes: &'a [SecondaryIndex],
}

impl Rows<'_> {
    /// Which groups have rows, and in each group the value of each measure.
    fn aggregate(&self, c: &mut Circuit, measures: &[Measure<'_>]) -> Option<(Wire, Vec<Value>)> {
        let grouping = Grouping::new(c, self.keys)?;
        let partial = |measure: &Measure<'_>| {
            let partial = Partial::of_rows(c, measure.aggregate.function, &measure.argument, measure.when)?;
            (!measure.aggregate.distinct).then_some(partial)
        };
        let partials: Vec<Option<Partial>> = measures.iter().map(partial).collect();
        let folded: Vec<Partial> = partials.iter().flatten().cloned().collect();
        if !self.is_cheaper_than_sort(c, grouping.size(), &folded)
            || self.has_too_many_percentiles(c, grouping.size(), measures)
        {
            return None;
        }
        let (present, folded) = grouping.fold(c, self.shape, self.valid, &folded, self.indexes);
        let mut folded = folded.iter();
        let value = |(measure, partial): (&Measure<'_>, &Option<Partial>)| match partial {
            Some(_) => Some(folded.next()?.finish(c)),
            None if measure.aggregate.distinct => self.distinct(c, measure),
            None => self.percentile(c, &grouping, measure),
        };
        Some((present, measures.iter().zip(&partials).map(value).collect::<Option<_>>()?))
    }

    fn is_cheaper_than_sort(&self, c: &Circuit, groups: usize, partials: &[Partial]) -> bool {
        let parts = || partials.iter().flat_map(|partial| &partial.parts);
        let planes = |fold| {
            parts()
                .filter(|part| part.fold == fold)
                .flat_map(|part| &part.bits)
                .filter(|bit| bit.as_constant().is_none())
                .count()
        };
        let (summed, compared) = (planes(Fold::Sum), planes(Fold::Max));
        let gates = gates_per_row(groups, summed) + (4 + groups * 3 / 2) * compared;
        groups == 1
            || groups * (1 + summed + compared) <= MAX_COUNTERS
                && gates <= self.gates_to_sort(c, groups, summed + compared)
    }

    /// Whether all the percentiles together take too many counters. One sort serves all those of a column.
    fn has_too_many_percentiles(&self, c: &mut Circuit, groups: usize, measures: &[Measure<'_>]) -> bool {
        use AggregateFunction::{PercentileCont, PercentileDisc};
        let is_percentile = |measure: &&Measure<'_>| {
            matches!(measure.aggregate.function, PercentileCont { .. } | PercentileDisc { .. })
                && !measure.aggregate.distinct
        };
        let bits: usize =
            measures.iter().filter(is_percentile).map(|it| it.argument.ordered(c).0.len()).sum();
        groups > 1 && groups * bits > MAX_COUNTERS
    }

    /// About what a row pays to be sorted by its group and scanned, a small table's rounds included.
    fn gates_to_sort(&self, c: &Circuit, groups: usize, payload: usize) -> usize {
        let levels = word::bits_for(self.shape.rows() as u128);
        let layers = levels * (levels + 1) / 2;
        let for_rounds = c.costs.weigh(0, 4 * layers as u64) as usize / self.shape.rows();
        layers * (2 * word::bits_for(groups as u128) + payload) / 2 + for_rounds
    }

    /// Groups by the argument too, and then aggregates the groups that have rows.
    fn distinct(&self, c: &mut Circuit, measure: &Measure<'_>) -> Option<Value> {
        let present = word::all(c, &[self.valid, measure.when, !measure.argument.null]);
        let keys = [self.keys, &[measure.argument.with_null(Wire::ZERO)]].concat();
        let (valid, _) = Rows { keys: &keys, valid: present, ..*self }.aggregate(c, &[])?;
        let grouping = Grouping::new(c, &keys)?;
        let mut keys = grouping.keys(c);
        let once = Aggregate { distinct: false, ..measure.aggregate.clone() };
        let measure = Measure { aggregate: &once, argument: keys.pop()?, when: Wire::ONE };
        Rows { keys: &keys, shape: grouping.shape(), valid, indexes: &[] }.aggregate(c, &[measure])?.1.pop()
    }

    fn percentile(&self, c: &mut Circuit, grouping: &Grouping, measure: &Measure<'_>) -> Option<Value> {
        let (groups, width) = (grouping.size(), measure.argument.ordered(c).0.len());
        let is_expensive = percentile::cheapest_digit(c, self.shape, groups, width).1
            > self.gates_to_sort(c, groups, 2 * width);
        if groups > 1 && is_expensive {
            return None;
        }
        let valid = word::all(c, &[self.valid, measure.when, !measure.argument.null]);
        let sample = Sample { grouping, shape: self.shape, valid };
        Some(sample.percentile(c, measure.aggregate.function, &measure.argument))
    }
}
