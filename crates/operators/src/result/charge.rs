//! What a result costs in self-service, and how many rows it has room for.
//!
//! The charge is never less than the information that the result can hold. See journal/policy-rules.md for the rates.

use std::collections::BTreeSet;

use trefoil_gates::Circuit;
use trefoil_sql::{ColumnId, Field};

use crate::{Faults, Table};

/// A formula can fill every bit of its value with some patient's data. A count cannot: most of its bits take many patients.
const RATE: u64 = 3;

/// The terms on which a result is charged.
#[derive(Clone, Debug)]
pub struct Tariff {
    /// The columns that are counts of rows or of patients, just as they were made.
    pub counts: BTreeSet<ColumnId>,
    /// Columns that tell the rows apart, if any are known.
    pub keys: BTreeSet<ColumnId>,
    /// A result that has no `LIMIT` and would cost more gets the room that this pays for,
    pub max_bits: u64,
    /// up to so many rows.
    pub max_rows: u64,
}

impl Tariff {
    /// The charge for some `fields` of a `table`. If its order `is_shown`, it is a list of cells by key, and the keys are free.
    pub(super) fn bits(&self, c: &mut Circuit, table: &Table, fields: &[Field], is_shown: bool) -> u64 {
        let values =
            self.keys.iter().map(|id| table.columns[id].domain_size().map_or(u64::MAX, |it| it as u64));
        let groups = values.reduce(u64::saturating_mul).unwrap_or(u64::MAX);
        let by_row =
            groups.min(table.shape.rows() as u64) * self.row_bits(c, table, fields, &BTreeSet::new());
        let by_key = groups.saturating_mul(self.row_bits(c, table, fields, &self.keys));
        RATE + if is_shown { by_row.min(by_key) } else { by_row }
    }

    /// The limit that a `table` needs, if it has room for too many rows. More rows than that fail the query.
    pub(super) fn limit(
        &self,
        c: &mut Circuit,
        faults: &mut Faults,
        table: &Table,
        fields: &[Field],
        is_shown: bool,
    ) -> Option<u64> {
        if self.bits(c, table, fields, is_shown) <= self.max_bits {
            return None;
        }
        let rows = self.max_bits.saturating_sub(RATE) / self.row_bits(c, table, fields, &BTreeSet::new());
        let rows = rows.clamp(1, self.max_rows);
        let message = format!(
            "withheld by the disclosure policy: the answer has more than {rows} rows, which is its room without a LIMIT. \
             Narrow the keys with WHERE, or state a LIMIT"
        );
        faults.raise_if_longer(c, table, rows, &message);
        Some(rows)
    }

    /// One more bit than a value has also tells whether it is NULL, masked, or in a row that is not there.
    fn row_bits(&self, c: &mut Circuit, table: &Table, fields: &[Field], free: &BTreeSet<ColumnId>) -> u64 {
        let secret = &BTreeSet::from_iter(fields.iter().map(|field| field.column)) - free;
        let bits = |id: &ColumnId| {
            let bits = table.columns[id].ordered(c).0.len().max(2) as u64 + 1;
            if self.counts.contains(id) { bits } else { RATE * bits }
        };
        secret.iter().map(bits).sum::<u64>().max(RATE)
    }
}
