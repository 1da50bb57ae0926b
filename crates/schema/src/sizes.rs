//! The public sizes of a snapshot or of a batch.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::legacy::{EncodedSizes, Unread};
use crate::numbered::each;
use crate::structure::Choice;
use crate::{Counts, KeyBounds, Layout, Schema, Structure, keys, numbered};

/// How much is stored, and which structures. A merge chooses all of it from the batches' padded row counts, and records
/// it in the manifest, where readers find it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedSizes", into = "EncodedSizes")]
pub struct Sizes {
    /// The dataset of each table group.
    pub table_groups: Vec<Extent>,
    /// For each table, a bound on its real rows: the sum of the batches' padded counts.
    pub table_rows: Vec<usize>,
    /// What batches have declared of their partitions. If a table has any, they are about all its rows.
    pub counts: Vec<Counts>,
    /// What batches have proved of their distinct keys. [`Sizes::most_keys`] reads it.
    pub keys: KeyBounds,
    /// Their datasets follow those of the table groups.
    pub structures: Vec<Structure>,
    /// Without effect, but part of the digest of a snapshot that an earlier release made.
    pub unread: Unread,
}

numbered!(Sizes { 1: table_groups, 2: table_rows, 3: counts, 4: unread, 5: structures as each, 6: keys });

/// The size of one table group's dataset. With no rows it has no chunks, and nothing is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    /// The sum of the bounds of the table group's tables, and of any spare rows. Rows from here on are all padding.
    pub rows: usize,
    /// The fewest chunks that hold those rows.
    pub chunks: usize,
    /// The rows in each chunk, a power of two.
    pub len: usize,
    /// Every merge writes 1. Above 1, an earlier release has put *spare rows* among the others, so that each key begins
    /// at a multiple of this. To a query they are rows of a table that it does not read.
    pub block: usize,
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
            Extent { rows, chunks: rows.div_ceil(len), len, block: 1 }
        };
        let table_groups = schema.table_groups.iter().map(extent).collect();
        Sizes { table_groups, table_rows, ..Sizes::default() }.with_counts(schema, Vec::new())
    }

    /// The sizes of a snapshot with so many rows of each table. Among those are all rows of the `sources`, which are
    /// batches or a snapshot, each with its own schema. It has the sums of their bounds, and any other rows count in full.
    pub fn sum(schema: &Schema, table_rows: Vec<usize>, sources: &[(&Schema, &Sizes)]) -> Sizes {
        let (counts, keys) =
            (Counts::sum(schema, &table_rows, sources), keys::sum(schema, &table_rows, sources));
        Sizes { keys, ..Sizes::new(schema, table_rows) }.with_counts(schema, counts)
    }

    /// The same with these counts, and with the structures that are worth storing by them.
    pub fn with_counts(self, schema: &Schema, counts: Vec<Counts>) -> Sizes {
        Sizes { counts, ..self }.with_structures(schema, Choice::Worthwhile)
    }

    /// The size of each dataset, in the manifest's order.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        let of_structures = BTreeMap::from_iter(self.structures.iter().flat_map(|it| it.datasets(self)));
        self.table_groups.iter().copied().chain(self.unread.extents()).chain(of_structures.into_values())
    }

    /// Whether an earlier release has left spare rows in some timeline.
    pub fn has_spare_rows(&self) -> bool {
        self.table_groups.iter().any(|extent| extent.block > 1)
    }

    /// The padded rows of a table group's tables.
    pub fn rows_of(&self, layout: &Layout) -> usize {
        layout.tables.iter().map(|member| self.table_rows[member.table]).sum()
    }

    /// The same for a batch, which holds only rows.
    pub fn without_derived_structures(self) -> Sizes {
        Sizes { structures: Vec::new(), ..self }
    }
}

impl Extent {
    /// The chunk length for a dataset of this many rows: 2^20 at full size, and less where that
    /// lets 8 to 16 chunks spread over the workers. Below 2^14 rows a task is all overhead.
    pub fn usual_len(rows: usize) -> usize {
        let whole = rows.next_power_of_two();
        (whole / 16).clamp(1 << 14, 1 << 20).min(whole.max(64))
    }

    /// The chunk length for so many `rows` that meet a table with chunks of `len`. It is that table's too, unless this
    /// would cut them into far more chunks than they have by themselves. Tasks, and the slots of a shuffle, go by chunks.
    pub fn len_beside(rows: usize, len: usize) -> usize {
        const FEW_CHUNKS: usize = 64;
        let usual = Extent::usual_len(rows);
        if rows.div_ceil(len) <= FEW_CHUNKS || 2 * len >= usual { len } else { usual }
    }
}
