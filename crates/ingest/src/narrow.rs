//! Narrow copies of a timeline's small tables, and the switches that move a bit between the two.
//!
//! They lie in planes after the timeline's own, so the store, its repair and its collection need not
//! know of them. A copy's planes go by the numbers that they have in the timeline.

use trefoil_circuits::annex::{Annex, Berth};
use trefoil_circuits::scan::{Direction, any_so_far};
use trefoil_circuits::sieve::Sieve;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Help, Schema, Sizes};

use crate::derived::Rows;

/// Where the copy of one table is stored.
#[derive(Clone, Debug)]
pub struct Narrow {
    pub table: usize,
    /// The table's rows come first, and then padding.
    pub shape: Shape,
    /// The plane that marks those rows in the timeline.
    tag: usize,
    sieve: Sieve,
    switches: Vec<Berth>,
    planes: Vec<(usize, Berth)>,
    dataset: Dataset,
}

/// A family's dataset, as a query reads it.
#[derive(Clone, Copy, Debug)]
struct Dataset {
    family: usize,
    shape: Shape,
    first_annexed: usize,
}

impl Narrow {
    /// The copies in a family's dataset.
    pub fn all(schema: &Schema, sizes: &Sizes, family: usize) -> Vec<Narrow> {
        lay_out(schema, sizes, family).1
    }

    /// Whether the copy has this plane of the timeline.
    pub fn has_plane(&self, plane: usize) -> bool {
        self.planes.iter().any(|(number, _)| *number == plane)
    }

    /// The copy's rows of a plane, if it has it.
    pub fn plane(&self, c: &mut Circuit, plane: usize) -> Option<Wire> {
        self.planes.iter().find(|(number, _)| *number == plane).map(|(_, berth)| self.read(c, berth))
    }

    /// The table's rows of some wires of the timeline.
    pub fn narrow(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        let (switches, tag) =
            (self.stored_switches(c), c.stored(self.dataset.family, self.tag, self.dataset.shape));
        let own = word::mask(c, tag, wires);
        self.sieve.narrow(c, &switches, &own)
    }

    /// A wire of the copy in the table's rows of the timeline, and zero in the others.
    pub fn widen(&self, c: &mut Circuit, wire: Wire) -> Wire {
        let (switches, tag) =
            (self.stored_switches(c), c.stored(self.dataset.family, self.tag, self.dataset.shape));
        let wide = self.sieve.widen(c, &switches, wire);
        c.and(tag, wide)
    }

    fn stored_switches(&self, c: &mut Circuit) -> Vec<Wire> {
        self.switches.iter().map(|berth| self.read(c, berth)).collect()
    }

    fn read(&self, c: &mut Circuit, berth: &Berth) -> Wire {
        let Dataset { family, shape, first_annexed } = self.dataset;
        berth.read(c, |c, plane| c.stored(family, first_annexed + plane, shape))
    }

    /// The switches and then the planes, made from the `timeline`. The timeline gets the copy's
    /// records, since it costs less to move them than to find them among all rows.
    fn make(&self, c: &mut Circuit, schema: &Schema, timeline: &mut [Wire]) -> Vec<Wire> {
        let (layout, wide) = (&schema.families[self.dataset.family].layout, self.dataset.shape);
        let first_of_key = layout.first_of_key.expect("a family with copies has a key");
        let tag = timeline[self.tag];
        let switches = self.sieve.switches(c, tag);
        let has_earlier = any_so_far(c, wide, Direction::Forward, timeline[first_of_key], tag).before[0];
        let copied = schema.copied_planes(self.table);
        // A masked plane that was made any sooner would wait between stages.
        let wires = copied.iter().map(|&plane| c.after(timeline[plane], has_earlier));
        let wires: Vec<Wire> = wires.chain([has_earlier]).collect();
        let own = word::mask(c, tag, &wires);
        let mut planes = vec![Wire::ZERO; layout.planes];
        for (&plane, wire) in copied.iter().chain([&first_of_key]).zip(self.sieve.narrow(c, &switches, &own))
        {
            planes[plane] = wire.inverted_if(plane == first_of_key);
        }

        let mut rows = Rows { c, layout, shape: self.shape, planes: &mut planes };
        rows.cut_keys_into_days();
        for (help, plane) in schema.copied_help(self.table) {
            rows.derive(help, plane);
            if let Help::Record { .. } = help {
                let record = self.sieve.widen(rows.c, &switches, rows.planes[plane]);
                timeline[plane] = rows.c.and(tag, record);
            }
        }
        switches.into_iter().chain(self.planes.iter().map(|(plane, _)| planes[*plane])).collect()
    }
}

/// The planes that hold a family's copies. Some help in its `timeline` is made on the way.
pub(crate) fn annex(
    c: &mut Circuit,
    schema: &Schema,
    sizes: &Sizes,
    family: usize,
    timeline: &mut [Wire],
) -> Vec<Wire> {
    let (annex, copies) = lay_out(schema, sizes, family);
    let mut wires = Vec::new();
    for copy in &copies {
        let berths = copy.switches.iter().chain(copy.planes.iter().map(|(_, berth)| berth));
        wires.extend(berths.zip(copy.make(c, schema, timeline)));
    }
    annex.pack(c, &wires)
}

/// The planes in a family's dataset: its timeline's, and then those that hold its copies.
pub fn dataset_planes(schema: &Schema, sizes: &Sizes, family: usize) -> usize {
    schema.families[family].layout.planes + lay_out(schema, sizes, family).0.planes()
}

fn lay_out(schema: &Schema, sizes: &Sizes, family: usize) -> (Annex, Vec<Narrow>) {
    let (layout, extent) = (&schema.families[family].layout, sizes.families[family]);
    let wide = Shape::new(extent.chunks, extent.len);
    let mut annex = Annex::new(wide);
    let copy = |&table: &usize| {
        let rows = sizes.table_rows[table];
        let len = rows.next_power_of_two().min(wide.len.div_ceil(2));
        let shape = Shape::new(rows.div_ceil(len), len);
        let sieve = Sieve::new(wide, shape);
        let switches = sieve.switch_shapes().map(|shape| annex.reserve(shape)).collect();
        let help = schema.copied_help(table).into_iter().map(|(_, plane)| plane);
        let planes = schema
            .copied_planes(table)
            .into_iter()
            .chain(layout.first_of_key)
            .chain(layout.first_of_order)
            .chain(help);
        let planes = planes.map(|plane| (plane, annex.reserve(shape))).collect();
        let dataset = Dataset { family, shape: wide, first_annexed: layout.planes };
        Narrow { table, shape, tag: layout.member(table).tag, sieve, switches, planes, dataset }
    };
    let copies =
        sizes.copied.iter().filter(|&&table| schema.tables[table].family == family).map(copy).collect();
    (annex, copies)
}
