//! One row for each key of a timeline, such as each patient, in the keys' order: a *timeline of keys*.
//!
//! Each stands for the first row of its key. Padding rows are flagged as first too, but are left out. The dataset has copies
//! of some flags, which are zero after the last key, and then a plane that is set if the keys outnumber their bound.

use trefoil_circuits::compaction_network::CompactionNetwork;
use trefoil_circuits::compare::less_than_constant;
use trefoil_circuits::packed_planes::{PackedPlanes, PackedRange};
use trefoil_circuits::reduce::count_rows;
use trefoil_circuits::scan::{Direction, any_so_far, xor_so_far};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{DerivedColumn, Extent, Layout, Schema, Sizes, Structure};

use crate::{Building, Stored, Way, first_of_key, open, shape_of};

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

/// How a query takes one row of each key from a timeline, or from a set of its rows, to the timeline of keys.
pub struct WayToKeys {
    /// The shape of the timeline of keys, and the bound on its real rows.
    pub shape: Shape,
    pub most_keys: usize,
    /// See [`Stored::has_overflowed`].
    pub has_overflowed: Wire,
    /// Set in the first row of each key, and in the padding.
    pub first_of_key: Wire,
    /// Some wires that are the same in all rows of a key, each with its stored copy.
    pub copies: Vec<(Wire, Wire)>,
    from: Shape,
    tags: Vec<Wire>,
    /// The stored way, and the stored flag of the real keys.
    stored: Option<(Way, Wire)>,
}

impl WayToKeys {
    /// For a timeline of the snapshot with the sizes `whole`, if it has a timeline of keys. The circuit reads `rows` in its
    /// place, which may be the sizes of a set. A set's keys are among the snapshot's, so the same bound holds for them.
    pub fn new(
        c: &mut Circuit,
        schema: &Schema,
        [whole, rows]: [&Sizes; 2],
        table_group: usize,
    ) -> Option<WayToKeys> {
        let (structure, extent) = whole.keys_of(table_group)?;
        let (layout, from) =
            (&schema.table_groups[table_group].layout, shape_of(rows.table_groups[table_group]));
        let keys = open(c, schema, whole, structure);
        let way = rows.keys_of(table_group).and_then(|_| keys.way(c));
        let copied = structure.planes.iter().filter(|&&plane| way.is_some() && plane != first_of_key(layout));
        Some(WayToKeys {
            shape: shape_of(extent),
            most_keys: extent.rows,
            has_overflowed: keys.has_overflowed(c),
            first_of_key: c.stored(table_group, first_of_key(layout), from),
            copies: copied
                .filter_map(|&plane| Some((c.stored(table_group, plane, from), keys.copy(c, plane)?)))
                .collect(),
            from,
            tags: layout.tables.iter().map(|member| c.stored(table_group, member.tag, from)).collect(),
            stored: way.zip(keys.copy(c, first_of_key(layout))),
        })
    }

    /// The `wires` as they are in each key's first row, and then the flag of the real keys. Other rows may hold anything.
    pub fn of_first_rows(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        match &self.stored {
            Some((way, is_real)) => [way.forward(c, wires), vec![*is_real]].concat(),
            None => self.unstored(c).forward(c, &[wires, &[self.first_of_key]].concat()),
        }
    }

    /// The `wires` as they are in the `marked` rows, of which no key has two, and then the flag of the keys that have one.
    pub fn of_marked_rows(&self, c: &mut Circuit, marked: Wire, wires: &[Wire]) -> Vec<Wire> {
        // Each first row gets the XOR of all marked rows from there on, which takes no gate. Two neighbours then differ by
        // the row of one key.
        let own = [word::mask(c, marked, wires), vec![marked]].concat();
        let onward = xor_so_far(c, self.from, Direction::Backward, Wire::ZERO, &own).through;
        let moved = self.of_first_rows(c, &onward);
        let onward = word::mask(c, moved[own.len()], &moved[..own.len()]);
        let next = Vec::from_iter(onward.iter().map(|&wire| c.shift_rows(self.shape, wire, -1)));
        word::xor(c, &onward, &next)
    }

    /// The inverse of [`WayToKeys::of_first_rows`]. Rows that are not first may hold anything.
    pub fn back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        match &self.stored {
            Some((way, _)) => way.back(c, wires),
            None => self.unstored(c).back(c, wires),
        }
    }

    /// A set has no structures, so the query sets the switches itself.
    fn unstored(&self, c: &mut Circuit) -> Way {
        let (network, marked) =
            (CompactionNetwork::new(self.from, self.shape), heads(c, self.first_of_key, &self.tags));
        Way::Switches { network, switches: network.switches(c, marked), marked }
    }
}
