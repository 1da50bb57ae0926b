//! The public sizes of a snapshot or of a batch.

use serde::{Deserialize, Serialize};

use crate::{Schema, projection};

/// How much is stored. It is a function of the batches' padded row counts alone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sizes {
    /// The dataset of each table group.
    pub table_groups: Vec<Extent>,
    /// For each table, a bound on its real rows: the sum of the batches' padded counts.
    pub table_rows: Vec<usize>,
    /// The tables that a snapshot of these sizes also keeps in projections.
    pub copied: Vec<usize>,
}

/// The size of one table group's dataset. With no rows it has no chunks, and nothing is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    /// The sum of the bounds of the table group's tables. Rows from here on are all padding.
    pub rows: usize,
    /// The fewest chunks that hold those rows.
    pub chunks: usize,
    /// The rows in each chunk, a power of two.
    pub len: usize,
}

impl Sizes {
    /// The sizes of a network that holds nothing yet.
    pub fn empty(schema: &Schema) -> Sizes {
        Sizes::new(schema, vec![0; schema.tables.len()])
    }

    /// The sizes for these bounds, with chunks of the usual length.
    pub fn new(schema: &Schema, table_rows: Vec<usize>) -> Sizes {
        Sizes::with_chunk_len(schema, table_rows, Extent::usual_len)
    }

    /// The sizes for these bounds, with `chunk_len(rows)` rows in each chunk of a table group.
    pub fn with_chunk_len(
        schema: &Schema,
        table_rows: Vec<usize>,
        chunk_len: impl Fn(usize) -> usize,
    ) -> Sizes {
        let extent = |table_group: &crate::TableGroup| {
            let rows: usize = table_group.layout.tables.iter().map(|member| table_rows[member.table]).sum();
            let len = chunk_len(rows);
            assert!(len.is_power_of_two(), "a chunk of {len} rows");
            Extent { rows, chunks: rows.div_ceil(len), len }
        };
        let table_groups: Vec<Extent> = schema.table_groups.iter().map(extent).collect();
        Sizes { copied: projection::worthwhile(schema, &table_groups, &table_rows), table_groups, table_rows }
    }
}

impl Extent {
    /// The chunk length for a dataset of this many rows: 2^20 at full size, and less where that
    /// lets 8 to 16 chunks spread over the workers. Below 2^14 rows a task is all overhead.
    pub fn usual_len(rows: usize) -> usize {
        let whole = rows.next_power_of_two();
        (whole / 16).clamp(1 << 14, 1 << 20).min(whole.max(64))
    }
}
