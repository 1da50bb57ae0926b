//! A stored batch or timeline as wires, for the check and the merge.

use trefoil_bits::bits_for;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Extent, Field, Layout};

/// The planes of one dataset that come from hospitals.
pub(crate) struct Stored<'a> {
    pub layout: &'a Layout,
    pub shape: Shape,
    pub planes: Vec<Wire>,
}

impl<'a> Stored<'a> {
    pub fn new(c: &mut Circuit, dataset: usize, layout: &'a Layout, extent: Extent) -> Stored<'a> {
        let shape = Shape::new(extent.chunks, extent.len);
        let planes = (0..layout.batch_planes).map(|plane| c.stored(dataset, plane, shape)).collect();
        Stored { layout, shape, planes }
    }

    pub fn wires(&self, planes: impl IntoIterator<Item = usize>) -> Vec<Wire> {
        planes.into_iter().map(|plane| self.planes[plane]).collect()
    }

    pub fn tags(&self) -> Vec<Wire> {
        self.wires(self.layout.tables.iter().map(|table| table.tag))
    }

    /// The number that rows ascend by: their table's rank, the [`sort_planes`], and on top whether
    /// they are padding. It takes no gate, given that no row has two tags.
    pub fn sort_key(&self, c: &mut Circuit) -> Vec<Wire> {
        let tags = self.tags();
        let rank_bit = |bit: usize| {
            let with_bit = tags.iter().enumerate().filter(|(rank, _)| rank >> bit & 1 == 1);
            with_bit.fold(Wire::ZERO, |sum, (_, &tag)| c.xor(sum, tag))
        };
        let mut key: Vec<Wire> = (0..bits_for(tags.len() as u128 - 1)).map(rank_bit).collect();
        key.extend(self.wires(sort_planes(self.layout)));
        key.push(!c.xor_all(&tags));
        key
    }
}

/// The planes of the order and then of the key, least significant first.
pub(crate) fn sort_planes(layout: &Layout) -> impl Iterator<Item = usize> {
    [&layout.order, &layout.key].into_iter().flatten().flat_map(Field::sort_planes)
}
