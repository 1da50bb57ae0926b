//! Shortening a table of groups of which a filter keeps only the large ones, as the policy's least cell does.
//!
//! After a sort each group lies in the first of its rows, so the next is at least as far on as it has rows. Of any so many
//! neighbouring rows only one is then valid, and to keep that takes one gate for each bit.

use std::collections::BTreeMap;

use trefoil_gates::Wire;
use trefoil_operators::Table;
use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Rel, Type};

use super::General;
use super::max_rows::least_counts;

/// Groups that may be smaller than this are left as they are.
const LEAST_ROWS: usize = 4;
/// How far to look for the groups' own flag among the conditions on a table's rows.
const MAX_FACTORS: usize = 64;

/// What is known of how far apart groups lie.
#[derive(Default)]
pub struct Spacing {
    /// For the flag of some groups, the bits of each number that is no greater than the distance to the next.
    numbers: BTreeMap<Wire, Vec<Vec<Wire>>>,
    /// The counts of the query that are such numbers, each with that flag.
    counts: BTreeMap<ColumnId, Wire>,
    /// Whether it is worth some gates to leave groups in the order of their sort.
    pub(super) is_wanted: bool,
}

impl General<'_> {
    /// Call this before the inputs of `rel` are lowered.
    pub fn expect_filters(&mut self, rel: &Rel) {
        self.bounds.spacing.is_wanted |=
            least_counts(rel, self.schema).values().any(|&least| least >= LEAST_ROWS);
    }

    /// Notes that each of the `groups` lies in the first of its sorted `rows`.
    pub(super) fn note_spacing<'a>(
        &mut self,
        rows: &Table,
        aggregates: impl IntoIterator<Item = &'a (ColumnId, Aggregate)>,
        groups: &Table,
    ) {
        for (id, call) in aggregates {
            let term = call
                .argument
                .as_column()
                .filter(|id| id.ty() == Type::Integer && call.function == AggregateFunction::Sum);
            let adds_flags = term
                .and_then(|id| rows.columns[&id].bounds(self.c))
                .is_some_and(|(low, high)| low >= 0 && high <= 1);
            if call.function == AggregateFunction::Count || adds_flags {
                let bits = groups.columns[id].number(self.c).binary(self.c);
                self.bounds.spacing.numbers.entry(groups.valid).or_default().push(bits);
            }
        }
    }

    /// Notes which of the `aggregates` of the query tell how far apart its `groups` are.
    pub fn note_counts(&mut self, aggregates: &[(ColumnId, Aggregate)], groups: &Table) {
        let Spacing { numbers, counts, is_wanted } = &mut self.bounds.spacing;
        *is_wanted = false;
        for (id, _) in aggregates.iter().filter(|(_, call)| call.function == AggregateFunction::Count) {
            if let Some((numbers, count)) = numbers.get(&groups.valid).zip(groups.columns.get(id))
                && numbers.contains(&count.number(self.c).binary(self.c))
            {
                counts.insert(*id, groups.valid);
            }
        }
    }

    /// The `table` of `rel`, in fewer rows if the filters at its top keep only groups that lie far apart.
    pub fn without_gaps(&mut self, rel: &Rel, table: Table) -> Table {
        if self.bounds.spacing.counts.is_empty() {
            return table;
        }
        let mut factors = vec![table.valid];
        for at in 0..MAX_FACTORS {
            factors.extend(factors.get(at).and_then(|&wire| self.c.factors(wire)).into_iter().flatten());
        }
        let is_spaced =
            |id: &ColumnId| self.bounds.spacing.counts.get(id).is_some_and(|groups| factors.contains(groups));
        let spaced = least_counts(rel, self.schema).into_iter().filter(|(id, _)| is_spaced(id));
        let Some(distance @ LEAST_ROWS..) = spaced.map(|(_, least)| least).max() else { return table };
        let (order, shorter) = (self.orders.of(&table), table.with_one_row_of_each_run(self.c, distance));
        self.orders.note(&shorter, &order);
        shorter
    }
}
