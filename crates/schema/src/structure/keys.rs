//! Which timelines also have a *timeline of keys*: one row for each key, such as each patient, in the keys' order.
//!
//! Its length is the bound that the batches have proved, [`Sizes::most_keys`].

use super::{Choice, Order, Selection, Structure};
use crate::{Extent, Schema, Sizes};

/// It is stored while its timeline is at least so many times as long...
const LEAST_RATIO: usize = 3;
/// ...and has so many rows. In a shorter one, gates cost less than the rounds of a move.
const LEAST_ROWS: usize = 1 << 18;

pub(super) fn chosen(schema: &Schema, sizes: &Sizes, choice: Choice) -> Vec<Structure> {
    let of_group = |(table_group, timeline): (usize, &Extent)| {
        let (layout, rows) = (&schema.table_groups[table_group].layout, sizes.most_keys(table_group));
        layout.first_of_key.filter(|_| rows > 0)?;
        (choice == Choice::Every || timeline.rows >= LEAST_ROWS.max(LEAST_RATIO * rows)).then_some(())?;

        let len = Extent::usual_len(rows).min(rows.next_power_of_two()).min(timeline.len);
        let extent = Extent { rows, chunks: rows.div_ceil(len), len, block: 1 };
        Some(
            Structure::new(Selection::Keys { table_group, extent }, Order::Timeline, Vec::new()).with_moves(),
        )
    };
    sizes.table_groups.iter().enumerate().filter_map(of_group).collect()
}

impl Sizes {
    /// The timeline of keys of a table group, if it has one.
    pub fn keys_of(&self, table_group: usize) -> Option<(&Structure, Extent)> {
        self.structures_of(table_group).find_map(|structure| match structure.rows {
            Selection::Keys { extent, .. } => Some((structure, extent)),
            _ => None,
        })
    }
}
