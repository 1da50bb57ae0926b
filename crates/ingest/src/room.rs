//! The room that a merge takes in a party's store, from the sizes alone. Compiling its graph would take seconds.

use std::ops::Range;

use trefoil_bits::bits_for;
use trefoil_gates::Circuit;
use trefoil_schema::{Extent, Schema};

use crate::merge::sizes_after;
use crate::{Corrections, Source};

/// Lower bounds, in bytes at any party.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    /// The new timelines and their structures.
    pub snapshot_bytes: u64,
    /// The checkpoints of the widest stored order. They are gone before most of the snapshot is written.
    pub sort_bytes: u64,
}

impl Room {
    /// At the merge's worst moment.
    pub fn peak_bytes(self) -> u64 {
        self.snapshot_bytes.max(self.sort_bytes)
    }
}

/// What merging `batches` into the `old` snapshot takes, beside those.
pub fn room_for_merge(schema: &Schema, old: Source<'_>, batches: &[Source<'_>]) -> Room {
    let (sizes, mut room) =
        (sizes_after(schema, Some(old), batches, &Corrections::default()), Room::default());
    let added = sizes_after(schema, None, batches, &Corrections::default());
    for number in (0..schema.table_groups.len()).filter(|&number| added.table_groups[number].rows > 0) {
        let (layout, extent) = (&schema.table_groups[number].layout, sizes.table_groups[number]);
        room.snapshot_bytes += stored_bytes(extent, layout.planes);
        for structure in sizes.structures_of(number) {
            let planes =
                trefoil_structures::open(&mut Circuit::new(), schema, &sizes, structure).plane_counts();
            let datasets = structure.datasets(&sizes).into_iter().zip(planes);
            room.snapshot_bytes +=
                datasets.map(|((_, extent), planes)| stored_bytes(extent, planes)).sum::<u64>();
        }
        room.sort_bytes =
            sizes.orders_of(number).map(|it| sort_bytes(extent, it)).fold(room.sort_bytes, u64::max);
    }
    room
}

/// Of each chunk's three shares one is written out, for two parties.
fn stored_bytes(extent: Extent, planes: usize) -> u64 {
    (extent.chunks * 2 / 3 * extent.len / 8 * planes) as u64
}

/// Two stages of a move, each with both shares of the columns and of a row's number.
fn sort_bytes(extent: Extent, columns: &[Range<usize>]) -> u64 {
    let columns: usize = columns.iter().map(ExactSizeIterator::len).sum();
    (4 * (columns + bits_for((extent.chunks * extent.len - 1) as u128)) * extent.rows / 8) as u64
}

#[cfg(test)]
mod tests {
    use trefoil_schema::Sizes;

    use super::*;

    #[test]
    fn the_bound_is_a_little_below_what_a_party_stores_of_a_merge_with_its_sets_and_orders() {
        let ddl =
            "CREATE TABLE visits (person INT, code SMALLINT); CREATE TABLE people (person INT, age SMALLINT);
            CREATE INDEX ON visits (person); CREATE INDEX ON people (person); CREATE INDEX ON visits (code);";
        let schema = Schema::parse(ddl, 1).unwrap();
        let (empty, batch) =
            (Sizes::empty(&schema), crate::batch_sizes(&schema, &[16 << 20, 4 << 20]).unwrap());
        let [old, new] = [&empty, &batch].map(|sizes| Source { schema: &schema, sizes });
        let merge = crate::merge_graph(&schema, old, &[new]);
        let graphs = merge.into_graphs(&schema);
        assert!(graphs.len() > 1, "there is no stored set");
        let outputs = graphs.iter().flat_map(|graph| graph.outputs.iter().map(move |output| (graph, output)));
        let bits = outputs.flat_map(|(graph, output)| {
            let stage = &graph.stages[output.stage];
            output.indices.iter().map(|&plane| stage.chunks * stage.program.output_lens()[plane])
        });
        // Each party holds the written share of two chunks in three.
        let (written, bound) =
            (bits.sum::<usize>() as u64 / 12, room_for_merge(&schema, old, &[new]).snapshot_bytes);
        assert!((written / 20 * 19..=written).contains(&bound), "{bound} of {written}");
    }
}
