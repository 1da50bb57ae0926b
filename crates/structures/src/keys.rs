//! One row for each key of a timeline, such as each patient, in the keys' order: a *timeline of keys*.
//!
//! Each stands for the first row of its key. Padding rows are flagged as first too, but are left out. The dataset has copies
//! of some flags, which are zero after the last key, and then a plane that is set if the keys outnumber their bound.

use trefoil_circuits::compaction_network::CompactionNetwork;
use trefoil_circuits::compare::less_than_constant;
use trefoil_circuits::packed_planes::{PackedPlanes, PackedRange};
use trefoil_circuits::reduce::count_rows;
use trefoil_circuits::scan::{Direction, any_so_far};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{DerivedColumn, Extent, Layout, Structure};

use crate::{Building, Stored, Way, first_of_key, shape_of};

pub(crate) struct Keys {
    extent: Extent,
    planes: Vec<usize>,
    dataset: usize,
    timeline: Shape,
    /// The timeline's flag of first rows, and its tables' tags.
    first_of_key: Wire,
    tags: Vec<Wire>,
    network: CompactionNetwork,
    switches: usize,
    packing: PackedPlanes,
    layers: Vec<PackedRange>,
}

impl Keys {
    pub fn new(
        c: &mut Circuit,
        layout: &Layout,
        timeline: Shape,
        structure: &Structure,
        extent: Extent,
    ) -> Keys {
        let (network, mut packing) =
            (CompactionNetwork::new(timeline, shape_of(extent)), PackedPlanes::new(timeline));
        let layers = network.switch_shapes().map(|shape| packing.reserve(shape)).collect();
        let mut stored = |plane| c.stored(structure.table_group(), plane, timeline);
        let (first_of_key, tags) =
            (stored(first_of_key(layout)), layout.tables.iter().map(|member| stored(member.tag)).collect());
        let (planes, dataset, switches) =
            (structure.planes.clone(), structure.dataset, structure.switches.expect("it has switches"));
        Keys { extent, planes, dataset, timeline, first_of_key, tags, network, switches, packing, layers }
    }
}

/// Set in the first row of each key, and in no padding row.
fn heads(c: &mut Circuit, first_of_key: Wire, tags: &[Wire]) -> Wire {
    let is_real = c.xor_all(tags);
    c.and(first_of_key, is_real)
}

/// The way from a table group's timeline to its keys, where none is stored. The caller vouches that they fit.
pub fn way_to_keys(c: &mut Circuit, layout: &Layout, table_group: usize, [from, to]: [Shape; 2]) -> Way {
    let tags = Vec::from_iter(layout.tables.iter().map(|member| c.stored(table_group, member.tag, from)));
    let first_of_key = c.stored(table_group, first_of_key(layout), from);
    let (network, marked) = (CompactionNetwork::new(from, to), heads(c, first_of_key, &tags));
    Way::Switches { network, switches: network.switches(c, marked), marked }
}

impl Stored for Keys {
    fn shape(&self) -> Shape {
        shape_of(self.extent)
    }

    fn plane_counts(&self) -> Vec<usize> {
        vec![self.planes.len() + 1, self.packing.planes()]
    }

    fn build(&self, c: &mut Circuit, from: &mut Building<'_>) -> Vec<Vec<Wire>> {
        let (layout, timeline) = (from.layout, from.timeline(c).planes);
        let first = timeline[&first_of_key(layout)];
        let marked = heads(c, first, &Vec::from_iter(layout.tables.iter().map(|it| timeline[&it.tag])));
        let last = !c.shift_rows(self.timeline, !first, -1);
        let at_heads = |&plane: &usize| match layout.derived_planes().find(|&(_, own)| own == plane) {
            Some((DerivedColumn::HasRow { table }, _)) => {
                let tag = timeline[&layout.member(table).tag];
                any_so_far(c, self.timeline, Direction::Backward, last, tag).through[0]
            }
            _ => timeline[&plane],
        };
        let (copied, switches) =
            (Vec::from_iter(self.planes.iter().map(at_heads)), self.network.switches(c, marked));
        let packed = self.packing.pack(c, &Vec::from_iter(self.layers.iter().zip(switches.clone())));
        let mut planes = Way::Switches { network: self.network, switches, marked }.forward(c, &copied);

        let count = count_rows(c, self.timeline, &[marked]);
        let has_overflowed = !less_than_constant(c, &count, self.extent.rows as u128 + 1);
        let in_chunks = c.replicate(has_overflowed, self.shape().with_len(1));
        planes.push(c.spread(in_chunks, self.extent.len));
        vec![planes, packed]
    }

    fn copy(&self, c: &mut Circuit, plane: usize) -> Option<Wire> {
        Some(c.stored(self.dataset, self.planes.binary_search(&plane).ok()?, self.shape()))
    }

    fn way(&self, c: &mut Circuit) -> Option<Way> {
        let read =
            |layer: &PackedRange| layer.read(c, |c, plane| c.stored(self.switches, plane, self.timeline));
        let switches = self.layers.iter().map(read).collect();
        Some(Way::Switches {
            network: self.network,
            switches,
            marked: heads(c, self.first_of_key, &self.tags),
        })
    }

    fn has_overflowed(&self, c: &mut Circuit) -> Wire {
        c.stored(self.dataset, self.planes.len(), self.shape())
    }
}
