//! `ORDER BY`, `OFFSET` and `LIMIT`.

use std::collections::BTreeMap;

use trefoil_circuits::sort::{Rows, smallest, sort};
use trefoil_gates::{Circuit, Route, Shape, Wire};
use trefoil_sql::{ColumnId, SortKey};

use crate::Table;

/// The most rows that are picked out as the smallest. For more, the whole table is sorted.
const MAX_PICKED_ROWS: usize = 1 << 16;

/// An order, and the rows of it that are wanted.
#[derive(Clone, Copy, Debug, Default)]
pub struct Page<'a> {
    pub keys: &'a [SortKey],
    pub offset: u64,
    pub limit: Option<u64>,
}

impl Page<'_> {
    /// The places that are wanted among so many rows.
    pub(super) fn places(&self, rows: usize) -> std::ops::Range<usize> {
        let end = self.limit.map_or(u64::MAX, |limit| limit.saturating_add(self.offset)).min(rows as u64);
        self.offset.min(end) as usize..end as usize
    }
}

/// The wanted rows in order, and then padding. Ties are broken in no stated way.
pub fn first_rows(c: &mut Circuit, table: &Table, page: Page<'_>) -> Table {
    let places = page.places(table.shape.rows());
    if places.is_empty() {
        return table.map_wires(Shape::single(1), |_| Wire::ZERO);
    }
    // A column that is in the key is read back from it.
    let mut keyed: BTreeMap<ColumnId, (SortKey, usize)> = BTreeMap::new();
    let mut key = vec![!table.valid];
    for sort_key in page.keys {
        keyed.entry(sort_key.column).or_insert_with(|| {
            let value = &table.columns[&sort_key.column];
            let start = key.len();
            key.extend(value.sort_key(c, sort_key.descending, sort_key.nulls_first).into_iter().rev());
            (*sort_key, start)
        });
    }
    key.reverse();
    let others = table.columns.iter().filter(|(id, _)| !keyed.contains_key(id));
    let rows = Rows {
        shape: table.shape,
        key,
        payload: others.flat_map(|(_, value)| value.without_derived_columns().wires()).collect(),
    };
    let rows = if places.end <= MAX_PICKED_ROWS { smallest(c, &rows, places.end) } else { sort(c, &rows) };

    let len = places.len().min(rows.shape.len);
    let shape = Shape::new(places.len().div_ceil(len), len);
    let route = Route::packed(vec![rows.shape], Route::rows_of(0, rows.shape, places), shape);
    let valid = c.route(&route, &[!rows.key[rows.key.len() - 1]]);
    let [key, payload] = [rows.key, rows.payload].map(|wires| -> Vec<Wire> {
        wires
            .into_iter()
            .map(|wire| if wire.as_constant().is_some() { wire } else { c.route(&route, &[wire]) })
            .collect()
    });
    let mut payload = &payload[..];
    let column = |(id, value): (&ColumnId, &crate::Value)| {
        let moved = if let Some(&(SortKey { descending, nulls_first, .. }, start)) = keyed.get(id) {
            let (end, width) = (key.len() - start, value.equality_key(c).len());
            value.with_sort_key(c, &key[end - width..end], descending, nulls_first)
        } else {
            let (value, wires);
            value = table.columns[id].without_derived_columns();
            (wires, payload) = payload.split_at(value.wires().len());
            value.with_wires(wires)
        };
        (*id, moved)
    };
    Table { shape, valid, columns: table.columns.iter().map(column).collect() }
}
