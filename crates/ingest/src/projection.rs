//! Projections of a timeline's small tables, and the switches that move a bit between the two.
//!
//! They lie in planes after the timeline's own, so the store, its repair and its collection need not
//! know of them. A copy's planes go by the numbers that they have in the timeline.

use trefoil_circuits::compaction_network::CompactionNetwork;
use trefoil_circuits::packed_planes::{PackedPlanes, PackedRange};
use trefoil_circuits::scan::{Direction, any_so_far};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{DerivedColumn, ProjectionLayout, Schema, Sizes};

use crate::derived::Rows;

/// Where the copy of one table is stored.
#[derive(Clone, Debug)]
pub struct Projection {
    pub table: usize,
    /// The table's rows come first, and then padding.
    pub shape: Shape,
    /// The plane that marks those rows in the timeline.
    tag: usize,
    layout: ProjectionLayout,
    compaction_network: CompactionNetwork,
    switches: Vec<PackedRange>,
    planes: Vec<(usize, PackedRange)>,
    /// See [`unread_shapes`].
    unread: Vec<PackedRange>,
    dataset: Dataset,
}

/// A table group's dataset, as a query reads it.
#[derive(Clone, Copy, Debug)]
struct Dataset {
    table_group: usize,
    shape: Shape,
    first_packed: usize,
}

impl Projection {
    /// The copies in a table group's dataset.
    pub fn all(schema: &Schema, sizes: &Sizes, table_group: usize) -> Vec<Projection> {
        lay_out(schema, sizes, table_group).1
    }

    /// Whether the copy has this plane of the timeline.
    pub fn has_plane(&self, plane: usize) -> bool {
        self.planes.iter().any(|(number, _)| *number == plane)
    }

    /// The copy's rows of a plane, if it has it.
    pub fn plane(&self, c: &mut Circuit, plane: usize) -> Option<Wire> {
        self.planes
            .iter()
            .find(|(number, _)| *number == plane)
            .map(|(_, packed_range)| self.read(c, packed_range))
    }

    /// The table's rows of some wires of the timeline.
    pub fn narrow(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        let (switches, tag) =
            (self.stored_switches(c), c.stored(self.dataset.table_group, self.tag, self.dataset.shape));
        let moved = |&wire: &Wire| {
            let own = c.and(tag, wire);
            self.compaction_network.narrow(c, &switches, &[own])[0]
        };
        wires.iter().map(moved).collect()
    }

    /// A wire of the copy in the table's rows of the timeline, and zero in the others.
    pub fn widen(&self, c: &mut Circuit, wire: Wire) -> Wire {
        let (switches, tag) =
            (self.stored_switches(c), c.stored(self.dataset.table_group, self.tag, self.dataset.shape));
        let wide = self.compaction_network.widen(c, &switches, wire);
        c.and(tag, wide)
    }

    fn stored_switches(&self, c: &mut Circuit) -> Vec<Wire> {
        self.switches.iter().map(|packed_range| self.read(c, packed_range)).collect()
    }

    fn read(&self, c: &mut Circuit, packed_range: &PackedRange) -> Wire {
        let Dataset { table_group, shape, first_packed } = self.dataset;
        packed_range.read(c, |c, plane| c.stored(table_group, first_packed + plane, shape))
    }

    /// The switches and the planes, made from the `timeline`. The timeline gets the copy's
    /// records, since it costs less to move them than to find them among all rows.
    fn make(&self, c: &mut Circuit, schema: &Schema, timeline: &mut [Wire]) -> Vec<Wire> {
        let (layout, wide) = (&schema.table_groups[self.dataset.table_group].layout, self.dataset.shape);
        let first_of_key = layout.first_of_key.expect("a family with copies has a key");
        let tag = timeline[self.tag];
        let switches = self.compaction_network.switches(c, tag);
        let has_earlier = any_so_far(c, wide, Direction::Forward, timeline[first_of_key], tag).before[0];
        let copied = &self.layout.planes;
        // A masked plane that was made any sooner would wait between stages.
        let wires = copied.iter().map(|&plane| c.after(timeline[plane], has_earlier));
        let wires: Vec<Wire> = wires.chain([has_earlier]).collect();
        let own = word::mask(c, tag, &wires);
        let mut planes = vec![Wire::ZERO; layout.planes];
        for (&plane, wire) in
            copied.iter().chain([&first_of_key]).zip(self.compaction_network.narrow(c, &switches, &own))
        {
            planes[plane] = wire.inverted_if(plane == first_of_key);
        }

        let mut rows = Rows { c, layout, shape: self.shape, planes: &mut planes };
        rows.cut_keys_into_days();
        for &(derived_columns, plane) in &self.layout.derived_columns {
            rows.derive(derived_columns, plane);
            if let DerivedColumn::Record { .. } = derived_columns {
                let record = self.compaction_network.widen(rows.c, &switches, rows.planes[plane]);
                timeline[plane] = rows.c.and(tag, record);
            }
        }
        switches.into_iter().chain(self.planes.iter().map(|(plane, _)| planes[*plane])).collect()
    }
}

/// The planes that hold a table group's copies. Some help in its `timeline` is made on the way.
pub(crate) fn packed_planes(
    c: &mut Circuit,
    schema: &Schema,
    sizes: &Sizes,
    table_group: usize,
    timeline: &mut [Wire],
) -> Vec<Wire> {
    let (packed_planes, copies) = lay_out(schema, sizes, table_group);
    let mut wires = Vec::new();
    for copy in &copies {
        let packed_ranges =
            copy.switches.iter().chain(copy.planes.iter().map(|(_, packed_range)| packed_range));
        wires.extend(packed_ranges.zip(copy.make(c, schema, timeline)));
        wires.extend(copy.unread.iter().map(|packed_range| (packed_range, Wire::ZERO)));
    }
    packed_planes.pack(c, &wires)
}

/// How many planes those are.
pub(crate) fn plane_count(schema: &Schema, sizes: &Sizes, table_group: usize) -> usize {
    lay_out(schema, sizes, table_group).0.planes()
}

fn lay_out(schema: &Schema, sizes: &Sizes, table_group: usize) -> (PackedPlanes, Vec<Projection>) {
    let (layout, extent) = (&schema.table_groups[table_group].layout, sizes.table_groups[table_group]);
    let wide = Shape::new(extent.chunks, extent.len);
    let mut packed_planes = PackedPlanes::new(wide);
    let copy = |stored: &ProjectionLayout| {
        let table = stored.table;
        let rows = sizes.table_rows[table];
        let len = rows.next_power_of_two().min(wide.len.div_ceil(2));
        let shape = Shape::new(rows.div_ceil(len), len);
        let compaction_network = CompactionNetwork::new(wide, shape);
        let switches = compaction_network.switch_shapes().map(|shape| packed_planes.reserve(shape)).collect();
        let derived_columns = stored.derived_columns.iter().map(|&(_, plane)| plane);
        let planes = stored
            .planes
            .iter()
            .copied()
            .chain(layout.first_of_key)
            .chain(layout.first_of_order)
            .chain(derived_columns);
        let planes = planes.map(|plane| (plane, packed_planes.reserve(shape))).collect();
        let unread = unread_shapes(wide, extent.block, shape);
        let unread = unread.into_iter().map(|shape| packed_planes.reserve(shape)).collect();
        let dataset = Dataset {
            table_group,
            shape: wide,
            first_packed: layout.planes + crate::order::plane_count(sizes, table_group),
        };
        Projection {
            table,
            shape,
            tag: layout.member(table).tag,
            layout: stored.clone(),
            compaction_network,
            switches,
            planes,
            unread,
            dataset,
        }
    };
    let is_own = |stored: &&ProjectionLayout| schema.tables[stored.table].table_group == table_group;
    let copies = sizes.projections.iter().filter(is_own).map(copy).collect();
    (packed_planes, copies)
}

/// In a timeline with spare rows, an earlier release stored two more networks after each copy. Nothing reads them,
/// but the next copy lies behind them.
fn unread_shapes(timeline: Shape, block: usize, copy: Shape) -> Vec<Shape> {
    let mut shapes = Vec::new();
    for from in [timeline.with_len(timeline.len / block), copy].into_iter().filter(|_| block > 1) {
        shapes.push(from);
        shapes.extend(CompactionNetwork::new(from, copy).switch_shapes());
    }
    shapes
}
