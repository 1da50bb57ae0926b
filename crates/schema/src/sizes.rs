//! The public sizes of a snapshot or of a batch.

use serde::{Deserialize, Serialize};

use crate::legacy::EncodedSizes;
use crate::{
    Counts, Layout, OrderLayout, Packing, ProjectionLayout, Schema, SecondaryIndexLayout, StoredSet, order,
    projection,
};

/// How much is stored, and which derived structures. A merge chooses all of it from the batches' padded row counts,
/// and records it in the manifest, where readers find it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedSizes", into = "EncodedSizes")]
pub struct Sizes {
    /// The dataset of each table group.
    pub table_groups: Vec<Extent>,
    /// For each table, a bound on its real rows: the sum of the batches' padded counts.
    pub table_rows: Vec<usize>,
    /// The projections that are stored, in the order of their planes.
    pub projections: Vec<ProjectionLayout>,
    /// The table groups whose secondary indexes are filled in.
    pub indexed: Vec<usize>,
    /// Without effect, but part of the snapshot's digest.
    pub packing: Packing,
    /// The stored orders, in the order of their planes.
    pub orders: Vec<OrderLayout>,
    /// What batches have declared of their partitions. If a table has any, they are about all its rows.
    pub counts: Vec<Counts>,
    /// The stored sets. Their datasets follow those of the table groups.
    pub sets: Vec<StoredSet>,
}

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
        let table_groups: Vec<Extent> = schema.table_groups.iter().map(extent).collect();
        let is_indexed = |&number: &usize| {
            SecondaryIndexLayout::is_kept(table_groups[number].len)
                && !schema.table_groups[number].layout.partitions.is_empty()
        };
        let indexed = (0..table_groups.len()).filter(is_indexed).collect();
        let projections = projection::worthwhile(schema, &table_groups, &table_rows);
        let mut orders = schema.orders();
        orders.retain(|it| table_groups[it.table_group].rows >= order::LEAST_ROWS);
        Sizes { table_groups, table_rows, projections, indexed, orders, ..Sizes::default() }
            .with_counts(schema, Vec::new())
    }

    /// The same with these counts, and with the sets that are worth storing by them.
    pub fn with_counts(mut self, schema: &Schema, counts: Vec<Counts>) -> Sizes {
        self.counts = counts;
        Sizes { sets: self.worthwhile_sets(schema), ..self }
    }

    /// The size of each dataset.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.table_groups.iter().copied().chain(self.sets.iter().map(|set| set.rows.extent))
    }

    /// The stored orders of one timeline.
    pub fn orders_of(&self, table_group: usize) -> impl Iterator<Item = &OrderLayout> {
        self.orders.iter().filter(move |order| order.table_group == table_group)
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
        Sizes { projections: Vec::new(), indexed: Vec::new(), orders: Vec::new(), sets: Vec::new(), ..self }
    }

    /// Says of table group `number` what `old` says of its group `earlier`, whose dataset it keeps. Both have `layout`.
    pub fn take_over(&mut self, layout: &Layout, number: usize, old: &Sizes, earlier: usize) {
        let is_own = |it: &ProjectionLayout| layout.tables.iter().any(|member| member.table == it.table);
        self.table_groups[number] = old.table_groups[earlier];
        self.projections.retain(|projection| !is_own(projection));
        self.projections.extend(old.projections.iter().filter(|projection| is_own(projection)).cloned());
        self.indexed.retain(|&other| other != number);
        if old.indexed.contains(&earlier) {
            self.indexed.push(number);
        }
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
