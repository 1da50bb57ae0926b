//! Groups by columns that the timeline has a stored order of.
//!
//! The rows go into that order, are added up there, and the totals come back. So the keys never move.

use trefoil_circuits::scan::Direction;
use trefoil_operators::segments::{Gathered, Segments};
use trefoil_operators::{KeyCounts, Table};
use trefoil_sql::{Aggregate, ColumnId};

use super::group::so_far;
use super::{General, Side};

impl General<'_> {
    /// GROUP BY, with each group in one of its rows. No aggregate is holistic.
    pub(super) fn aggregate_in_order(
        &mut self,
        input: &Side<'_>,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
        key_counts: Option<KeyCounts<'_>>,
    ) -> Option<Table> {
        let mut table = input.table.clone();
        let bits = Vec::from_iter(keys.iter().flat_map(|key| table.columns[key].stored_key(self.c)));
        let mut gathered = Gathered::new(
            self.c,
            &table,
            &bits,
            key_counts.map(|counts| Segments::new(table.shape, counts.starts)),
        )?;
        let counts = key_counts.map_or(&[][..], |counts| counts.counts);
        let counts = self.counts_of_firsts(&mut gathered.table, gathered.runs_of_keys, counts);

        let is_first = gathered.runs.first_with(self.c, Direction::Forward, gathered.table.valid);
        table.valid = gathered.back(self.c, &[is_first])[0];
        table.columns.retain(|id, _| keys.contains(id));
        for (id, aggregate) in aggregates.iter().chain(&counts) {
            let partial = self.partial(&gathered.table, aggregate);
            let total = so_far(self.c, gathered.runs, Direction::Backward, input.rows, &partial);
            let back = total.parts.iter().map(|part| gathered.back(self.c, &part.bits)).collect();
            table.columns.insert(*id, total.with_totals(back).finish(self.c));
        }
        Some(self.tighten(table, input.max_groups(keys)))
    }
}
