//! The planes of a timeline's clustered indexes. They lie last in its dataset.

use trefoil_circuits::clustered_index::Originals;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Schema, SecondaryIndexLayout, Sizes};

use crate::{order, projection};

/// The clustered indexes of all timelines, each with its stored planes.
pub fn clustered_indexes(c: &mut Circuit, schema: &Schema, sizes: &Sizes) -> Vec<(Originals, Vec<Wire>)> {
    let mut indexes = Vec::new();
    for &number in &sizes.indexed {
        let further = order::plane_count(sizes, number) + projection::plane_count(schema, sizes, number);
        let mut planes = schema.table_groups[number].layout.planes + further..;
        for index in originals(schema, sizes, number, |plane, shape| c.stored(number, plane, shape)) {
            let own = planes.by_ref().take(index.plane_count());
            let stored = own.map(|plane| c.stored(number, plane, index.shape)).collect();
            indexes.push((index, stored));
        }
    }
    indexes
}

/// How many planes those of one timeline have.
pub(crate) fn plane_count(schema: &Schema, sizes: &Sizes, table_group: usize) -> usize {
    originals(schema, sizes, table_group, |_, _| Wire::ZERO).iter().map(Originals::plane_count).sum()
}

/// Those planes, from the `timeline`'s.
pub(crate) fn derive(
    c: &mut Circuit,
    schema: &Schema,
    sizes: &Sizes,
    table_group: usize,
    timeline: &[Wire],
) -> Vec<Wire> {
    let indexes = originals(schema, sizes, table_group, |plane, _| timeline[plane]);
    indexes.iter().flat_map(|index| index.derive(c)).collect()
}

fn originals(
    schema: &Schema,
    sizes: &Sizes,
    table_group: usize,
    mut wire: impl FnMut(usize, Shape) -> Wire,
) -> Vec<Originals> {
    let (layout, extent) = (&schema.table_groups[table_group].layout, sizes.table_groups[table_group]);
    let (shape, is_kept) = (Shape::new(extent.chunks, extent.len), sizes.indexed.contains(&table_group));
    let index = |index: &SecondaryIndexLayout| Originals {
        shape,
        key: index.key.clone().map(|plane| wire(plane, shape)).collect(),
        copied: index.copied.iter().map(|&plane| wire(plane, shape)).collect(),
        key_starts: wire(layout.first_of_key.expect("a dated table has a key"), shape),
    };
    layout
        .partitions
        .iter()
        .filter(|it| is_kept && shape.chunks > 0 && it.is_clustered())
        .map(index)
        .collect()
}
