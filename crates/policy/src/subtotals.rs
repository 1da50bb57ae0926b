//! Rule 3 for grouping sets, which reach the policy as a union of aggregates. A subtotal less the rows that are shown would
//! be the row that is not. So in self-service each cell of a subtotal rests on the smallest of those that it sums up.

use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnSet, Comparison, Frame, Rel, Scalar, Type, WindowFunction,
};

use crate::Guard;
use crate::constants::constant_or;
use crate::counting::{least, window};
use crate::support::{Support, Supports, nobody};

impl Guard<'_> {
    /// Adds those supports to the `rows` of a `union`, whose `columns` are the query's own.
    pub(crate) fn with_subtotals(
        &mut self,
        union: &mut Rel,
        rows: &mut Supports,
        columns: &[(ColumnId, Vec<ColumnId>)],
        inputs: &[Supports],
    ) {
        let sets =
            Vec::from_iter(union.inputs().into_iter().zip(inputs).enumerate().map(|(at, (rel, input))| {
                let mut set = GroupingSet::default();
                for (id, source) in columns.iter().map(|(id, sources)| (*id, sources[at])) {
                    match constant_or(rel, source) {
                        _ if input.all().is_empty() || self.known.flags.contains(&id) => false,
                        Scalar::Column(_) if input.of(&[source].into()).is_empty() => set.keys.insert(id),
                        Scalar::Column(_) => set.cells.insert(id),
                        constant => constant == Scalar::null(id.ty()) && set.nulls.insert(id),
                    };
                }
                set
            }));
        let parts = Vec::from_iter(
            sets.iter().map(|total| Vec::from_iter((0..sets.len()).filter(|&at| total.sums_up(&sets[at])))),
        );
        if parts.iter().all(Vec::is_empty) {
            return;
        }
        let number = |at: usize| Scalar::integer(at as i128);
        let input = self.add_to_union(union, (0..sets.len()).map(number).collect());
        let is_from = |at: usize| Scalar::from(input).compare(Comparison::Eq, number(at));
        self.put_totals_beside(union, rows);
        let before = rows.clone();
        for (at, total) in sets.iter().enumerate().filter(|(at, _)| !parts[*at].is_empty()) {
            let (mut functions, mut supports) = (Vec::new(), Vec::new());
            for &cell in &total.cells {
                let read = &before.presence() | &before.of(&[cell].into());
                let smallest = Aggregate {
                    filter: Scalar::any(parts[at].iter().copied().map(is_from)),
                    ..Aggregate::new(
                        AggregateFunction::Min,
                        self.capped(least(read.iter().map(|it| it.low()))),
                    )
                };
                let smallest = WindowFunction::Aggregate(smallest, Frame::WHOLE);
                let smallest = self.find_or_add(&mut functions, smallest, Type::Integer);
                let support = self.capped(is_from(at).choose(smallest.into(), nobody()));
                let support = self.find_or_add(&mut supports, support, Type::Integer);
                rows.columns.entry(cell).or_default().insert(Support::exactly(support));
            }
            *union = window(union.take(), total.keys.iter().copied().collect(), functions).extend(supports);
        }
    }
}

/// What the columns of a union are in one of its inputs.
#[derive(Default)]
struct GroupingSet {
    keys: ColumnSet,
    nulls: ColumnSet,
    cells: ColumnSet,
}

impl GroupingSet {
    fn sums_up(&self, finer: &GroupingSet) -> bool {
        self.keys.is_subset(&finer.keys)
            && !self.nulls.is_disjoint(&finer.keys)
            && !self.cells.is_disjoint(&finer.cells)
    }
}
