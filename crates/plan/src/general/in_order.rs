//! Groups by columns that the timeline has a stored order of.
//!
//! The rows go into that order, and are added up there. Then the keys follow, or the totals come back if they are narrower.

use std::collections::BTreeSet;
use std::rc::Rc;

use trefoil_circuits::scan::Direction;
use trefoil_gates::Wire;
use trefoil_operators::segments::{Gathered, Heads, Regrouped, Segments};
use trefoil_operators::{KeyCounts, Table, Value};
use trefoil_sql::{Aggregate, ColumnId};

use super::{General, Side};

/// A key of more bits comes to the heads of long runs a piece with each row.
const MAX_BITS_MOVED_WHOLE: usize = 8;

impl General<'_> {
    /// GROUP BY. No aggregate is holistic.
    pub(super) fn aggregate_in_order(
        &mut self,
        input: &Side<'_>,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
        key_counts: Option<KeyCounts<'_>>,
    ) -> Option<Table> {
        let rows = &input.table;
        let bits = Vec::from_iter(keys.iter().flat_map(|key| rows.columns[key].stored_key(self.c)));
        let least_key = |(id, call): &(ColumnId, Aggregate)| Some((*id, self.as_least_key(rows, call)?));
        let mut least_keys = Vec::from_iter(aggregates.iter().filter_map(least_key));
        let counted = key_counts.map(|counts| Segments::new(rows.shape, counts.starts));
        let timeline = counted.or(least_keys.first().map(|(_, (_, keys))| *keys));
        let mut gathered = Gathered::new(self.c, rows, &bits, timeline).or_else(|| {
            least_keys.clear();
            Gathered::new(self.c, rows, &bits, counted)
        })?;
        let counts = key_counts.map_or(&[][..], |counts| counts.counts);
        let counts = self.counts_of_firsts(&mut gathered.table, gathered.runs_of_keys, counts);

        let aggregates = [aggregates, &counts].concat();
        let heads = self.heads(&gathered.table, gathered.runs, &aggregates);
        let total = |(id, call): &(ColumnId, _)| (*id, self.total(&gathered.table, &heads, input.rows, call));
        let mut totals = Vec::from_iter(aggregates.iter().map(total));
        let total_bits = totals.iter().flat_map(|(_, total)| &total.parts).flat_map(|part| &part.bits);
        let are_narrower = BTreeSet::from_iter(total_bits).len() <= bits.len();
        let mut table = if are_narrower && heads.shape == rows.shape && least_keys.is_empty() {
            for (_, total) in &mut totals {
                *total =
                    total.with_totals(total.parts.iter().map(|it| gathered.back(self.c, &it.bits)).collect());
            }
            let columns = keys.iter().map(|key| (*key, rows.columns[key].clone())).collect();
            Table { shape: rows.shape, valid: gathered.back(self.c, &[heads.valid])[0], columns }
        } else {
            let key = |&id: &ColumnId| (id, self.key_at_heads(rows, &gathered, &heads, id));
            Table { shape: heads.shape, valid: heads.valid, columns: keys.iter().map(key).collect() }
        };
        table.columns.extend(totals.into_iter().map(|(id, total)| (id, total.finish(self.c))));
        let groups = Rc::new((gathered, heads));
        for (id, key) in least_keys {
            self.note_witnesses(&groups, key, &table.columns[&id]);
        }
        Some(self.tighten(table, input.max_groups(keys)))
    }

    /// DISTINCT, if the keys have a few bits beside those of the order. Scans tell those apart, and one bit comes back.
    pub(super) fn distinct_in_order(&mut self, input: &Side<'_>, keys: &[ColumnId]) -> Option<Table> {
        let mut table = input.table.clone();
        let values = Vec::from_iter(keys.iter().map(|key| table.columns[key].clone()));
        let (bits, all) =
            (Regrouped::equality_keys(self.c, &values).concat(), Segments::new(table.shape, Wire::ZERO));
        table.valid = all.first_in_stored_order(self.c, Direction::Forward, table.valid, &bits)?;
        Some(self.tighten(table, input.max_groups(keys)))
    }

    /// A column by which the `rows` were `gathered`.
    fn key_at_heads(&mut self, rows: &Table, gathered: &Gathered, heads: &Heads, id: ColumnId) -> Value {
        let key = Table { columns: [(id, rows.columns[&id].without_derived_columns())].into(), ..*rows };
        let (wires, bits) = (key.payload(), rows.columns[&id].stored_key(self.c));
        let is_shared = wires.iter().all(|wire| bits.contains(wire));
        if heads.shape == rows.shape || wires.len() <= MAX_BITS_MOVED_WHOLE || !is_shared {
            return gathered.table.columns[&id].map_wires(|wire| heads.first(self.c, wire));
        }
        let fetched = heads.fetch(self.c, gathered, &wires);
        key.rewired(heads.shape, heads.valid, &wires, &fetched).columns[&id].clone()
    }
}
