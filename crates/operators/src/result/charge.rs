//! What a result costs in self-service, and how many rows it has room for.
//!
//! The charge is never less than the information that the result can hold. See journal/policy-rules.md for the rates, and
//! journal/first-hour.md for the room.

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
    /// A result that has no `LIMIT` and would cost more gets the room that this pays for.
    pub max_bits: u64,
    /// The most rows that such a result gets.
    pub max_rows: u64,
    /// A result that has no `LIMIT` and would cost more than these bits is expected to be shorter, and gets this room.
    pub expected: Option<(u64, Room)>,
    /// Whether too many rows for that room are a likelier failure than a small cell.
    pub is_blamed_first: bool,
}

/// The room of a result in which most possible keys are unlikely to occur.
#[derive(Clone, Copy, Debug)]
pub enum Room {
    /// For one in so many of the possible keys.
    OneKeyIn(u64),
    /// For the rows that the expected bits pay for.
    Affordable,
}

/// What the parts of one result cost.
struct Prices {
    /// The number of possible keys.
    groups: u64,
    /// A whole row.
    row: u64,
    /// A row without its keys, unless the order of the rows tells more than their contents do.
    cells: Option<u64>,
}

impl Prices {
    /// A result can be written as its rows, as the cells of every possible key, or as a bit for each possible key and
    /// the cells of those that occur. It holds no more than the shortest of these.
    fn of(&self, rows: u64) -> u64 {
        let Prices { groups, row, cells } = *self;
        let rows = rows.min(groups);
        let by_key = |cells: u64| {
            groups.saturating_mul(cells).min(groups.saturating_mul(RATE).saturating_add(rows * cells))
        };
        RATE + (rows * row).min(cells.map_or(u64::MAX, by_key))
    }

    /// The most rows that so many `bits` pay for.
    fn rows_for(&self, bits: u64) -> u64 {
        let bits = bits.saturating_sub(RATE);
        let by_key = |cells| bits.saturating_sub(self.groups.saturating_mul(RATE)) / cells;
        (bits / self.row).max(self.cells.map_or(0, by_key))
    }
}

impl Tariff {
    /// The charge for some `fields` of a `table`. If its order `is_shown`, it is a list of cells by key.
    pub(super) fn bits(&self, c: &mut Circuit, table: &Table, fields: &[Field], is_shown: bool) -> u64 {
        self.prices(c, table, fields, is_shown).of(table.shape.rows() as u64)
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
        let prices = self.prices(c, table, fields, is_shown);
        let whole = prices.of(table.shape.rows() as u64);
        let affordable = (whole > self.max_bits).then(|| prices.rows_for(self.max_bits).min(self.max_rows));
        let likely = self.expected.filter(|&(bits, _)| whole > bits).map(|(bits, room)| match room {
            Room::OneKeyIn(keys) => prices.groups.div_ceil(keys),
            Room::Affordable => prices.rows_for(bits),
        });
        let rows = affordable.into_iter().chain(likely).min()?.max(1);
        if prices.of(rows) == whole && whole <= self.max_bits {
            return None;
        }
        let message = format!(
            "withheld by the disclosure policy: the answer has more than {rows} rows, which is its room without a LIMIT. \
             Narrow the keys with WHERE, or state a LIMIT"
        );
        faults.raise_if_longer(c, table, rows, &message);
        if self.is_blamed_first {
            faults.blame_first(message);
        }
        Some(rows)
    }

    fn prices(&self, c: &mut Circuit, table: &Table, fields: &[Field], is_shown: bool) -> Prices {
        let values =
            self.keys.iter().map(|id| table.columns[id].domain_size().map_or(u64::MAX, |it| it as u64));
        Prices {
            groups: values.reduce(u64::saturating_mul).unwrap_or(u64::MAX),
            row: self.row_bits(c, table, fields, &BTreeSet::new()),
            cells: is_shown.then(|| self.row_bits(c, table, fields, &self.keys)),
        }
    }

    /// One more bit than a value has also tells whether it is NULL, masked, or in a row that is not there.
    /// A bit that the query's text fixes, as `LIKE 'E04%'` does, tells nothing.
    fn row_bits(&self, c: &mut Circuit, table: &Table, fields: &[Field], free: &BTreeSet<ColumnId>) -> u64 {
        let secret = &BTreeSet::from_iter(fields.iter().map(|field| field.column)) - free;
        let bits = |id: &ColumnId| {
            let varying =
                table.columns[id].ordered(c).0.iter().filter(|it| it.as_constant().is_none()).count();
            let bits = varying.max(2) as u64 + 1;
            if self.counts.contains(id) { bits } else { RATE * bits }
        };
        secret.iter().map(bits).sum::<u64>().max(RATE)
    }
}
