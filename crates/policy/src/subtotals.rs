//! Rule 3 for grouping sets, which reach the policy as a union of aggregates. A subtotal less the rows that are shown would
//! be the row that is not. So in self-service each cell of a subtotal rests on the smallest of those that it sums up.

use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, ColumnSet, Comparison, Frame, Rel, Scalar, Type, WindowFunction,
};

use crate::Guard;
use crate::constants::constant_or;
use crate::counting::{least, window};
use crate::lookups::unfiltered;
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
                set.unread_keys = count_keys(rel).saturating_sub(set.keys.len());
                set
            }));
        let rels = union.inputs();
        let parts = Vec::from_iter(sets.iter().zip(&rels).map(|(total, rel)| {
            Vec::from_iter(
                (0..sets.len()).filter(|&at| total.sums_up(&sets[at]) && !has_other_rows(rel, rels[at])),
            )
        }));
        if parts.iter().all(Vec::is_empty) {
            return;
        }
        let before_having = Vec::from_iter(rels.into_iter().enumerate().map(|(at, rel)| {
            let cells = columns.iter().filter(|it| sets[at].cells.contains(&it.0)).map(|it| it.1[at]);
            Some(unfiltered(rel.clone(), &(&rel.columns() - &cells.collect()))).filter(|all| all != rel)
        }));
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
                let mut smallest = vec![Scalar::from(smallest)];
                let keys = Vec::from_iter(total.keys.iter().copied());
                for &part in &parts[at] {
                    let Some(groups) = &before_having[part] else { continue };
                    let source =
                        |id| columns.iter().find(|it| it.0 == id).expect("it is the union's").1[part];
                    let read = &inputs[part].presence() | &inputs[part].of(&[source(cell)].into());
                    let counts = read.iter().filter(|it| !it.is_total()).map(|it| it.low());
                    let [count, fewest] = [(); 2].map(|()| self.ids.fresh(Type::Integer));
                    let mut wanted = Vec::from_iter(keys.iter().map(|&id| (id, Scalar::from(source(id)))));
                    wanted.push((count, least(counts.chain([self.least_cell()]))));
                    let counted = (groups.clone().project(wanted)).aggregate(
                        keys.clone(),
                        vec![(fewest, Aggregate::new(AggregateFunction::Min, count.into()))],
                    );
                    smallest.push(self.look_up(union, &keys, &counted, fewest).into());
                }
                let support = self.capped(is_from(at).choose(least(smallest), nobody()));
                let support = self.find_or_add(&mut supports, support, Type::Integer);
                rows.columns.entry(cell).or_default().insert(Support::exactly(support));
            }
            *union = window(union.take(), total.keys.iter().copied().collect(), functions).extend(supports);
        }
    }
}

/// The number of keys of some groups, above which the guard may have put windows and look-ups.
fn count_keys(groups: &Rel) -> usize {
    match groups {
        Rel::Aggregate { keys, .. } => keys.len(),
        _ => groups.inputs().first().map_or(0, |input| count_keys(input)),
    }
}

/// Whether a `total` is seen not to be a grouping set beside the `finer` one, which does not even read its first table, or
/// a column by which that is filtered.
fn has_other_rows(total: &Rel, finer: &Rel) -> bool {
    let (rows, tested) = match total {
        Rel::Filter { input, predicate } => (&**input, predicate.columns()),
        _ => (total, ColumnSet::new()),
    };
    let Rel::Scan { table, columns } = rows else {
        return total.inputs().first().is_some_and(|input| has_other_rows(input, finer));
    };
    let mut is_read = false;
    finer.walk(&mut |node| {
        if let Rel::Scan { table: other, columns: read } = node {
            let mut tested = columns.iter().filter(|(id, _)| tested.contains(id));
            is_read |= other == table && tested.all(|(_, place)| read.iter().any(|it| it.1 == *place));
        }
    });
    !is_read
}

/// What the columns of a union are in one of its inputs.
#[derive(Default)]
struct GroupingSet {
    keys: ColumnSet,
    nulls: ColumnSet,
    cells: ColumnSet,
    /// The number of its further keys, which the union lacks.
    unread_keys: usize,
}

impl GroupingSet {
    fn sums_up(&self, finer: &GroupingSet) -> bool {
        self.keys.is_subset(&finer.keys)
            && (!self.nulls.is_disjoint(&finer.keys) || self.unread_keys < finer.unread_keys)
            && !self.cells.is_disjoint(&finer.cells)
    }
}
