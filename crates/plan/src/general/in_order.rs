//! Groups by columns that the timeline has a stored order of.
//!
//! The rows go into that order, and are added up there. Then the totals come back, or the keys follow if they are narrower.

use std::collections::BTreeSet;

use trefoil_circuits::scan::Direction;
use trefoil_operators::segments::{Gathered, Segments};
use trefoil_operators::{KeyCounts, Table};
use trefoil_sql::{Aggregate, ColumnId};

use super::group::so_far;
use super::{General, Side};

/// That [large groups](super::large_groups) lie far apart saves about as much as to move so many planes takes.
const PLANES_FOR_SPACING: usize = 48;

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
        let total = |(id, aggregate): &(ColumnId, Aggregate)| {
            let partial = self.partial(&gathered.table, aggregate);
            (*id, so_far(self.c, gathered.runs, Direction::Backward, input.rows, &partial))
        };
        let mut totals = Vec::from_iter(aggregates.iter().chain(&counts).map(total));
        let total_bits = totals.iter().flat_map(|(_, total)| &total.parts).flat_map(|part| &part.bits);
        let credit = if self.bounds.spacing.is_wanted { PLANES_FOR_SPACING } else { 0 };
        let stays = BTreeSet::from_iter(total_bits).len() + credit > bits.len();
        if stays {
            table = Table { valid: is_first, ..gathered.table.clone() };
        } else {
            table.valid = gathered.back(self.c, &[is_first])[0];
            for (_, total) in &mut totals {
                *total =
                    total.with_totals(total.parts.iter().map(|it| gathered.back(self.c, &it.bits)).collect());
            }
        }
        table.columns.retain(|id, _| keys.contains(id));
        table.columns.extend(totals.into_iter().map(|(id, total)| (id, total.finish(self.c))));
        if stays {
            self.note_spacing(&gathered.table, aggregates.iter().chain(&counts), &table);
        }
        Some(self.tighten(table, input.max_groups(keys)))
    }
}
