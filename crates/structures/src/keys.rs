//! One row for each key of a timeline, such as each patient, in the keys' order: a *timeline of keys*.
//!
//! A stored move brings the first row of each key there. Padding rows are flagged as first too, but are not counted. The
//! dataset has two planes: one is set in the rows of real keys, and the other in all rows if the keys outnumber their bound.

use trefoil_circuits::compare::{less, less_than_constant};
use trefoil_circuits::reduce::count_rows;
use trefoil_circuits::scan::{Direction, xor_so_far};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Extent, Schema, Sizes, Structure};

use crate::moves::Move;
use crate::{Building, Stored, Way, first_of_key, shape_of};

pub(crate) struct Keys {
    extent: Extent,
    timeline: Shape,
    moves: Option<Move>,
}

impl Keys {
    pub fn new(timeline: Shape, structure: &Structure, extent: Extent) -> Keys {
        Keys { extent, timeline, moves: Move::of(structure, timeline, [timeline, shape_of(extent)]) }
    }
}

impl Stored for Keys {
    fn shape(&self) -> Shape {
        shape_of(self.extent)
    }

    fn plane_counts(&self) -> Vec<usize> {
        [2].into_iter().chain(self.moves.map(Move::plane_count)).collect()
    }

    fn build(&self, c: &mut Circuit, from: &mut Building<'_>) -> Vec<Vec<Wire>> {
        let (layout, timeline, shape) = (from.layout, from.timeline(c).planes, self.shape());
        let tags = Vec::from_iter(layout.tables.iter().map(|member| timeline[&member.tag]));
        let heads = heads(c, timeline[&first_of_key(layout)], &tags);
        let count = count_rows(c, self.timeline, &[heads]);
        let count = Vec::from_iter(count.into_iter().map(|bit| {
            let in_chunks = c.replicate(bit, shape.with_len(1));
            c.spread(in_chunks, shape.len)
        }));
        let places = Vec::from_iter(
            (0..word::bits_for(shape.rows() as u128)).map(|bit| c.row_index_bit(shape, bit as u32)),
        );
        let flags =
            vec![less(c, &places, &count), !less_than_constant(c, &count, self.extent.rows as u128 + 1)];
        [flags].into_iter().chain(self.moves.map(|moves| moves.build_to_front(c, heads))).collect()
    }

    fn copy(&self, _: &mut Circuit, _: usize) -> Option<Wire> {
        None
    }

    /// Other rows of the timeline come after the last key. It costs least to mask them there.
    fn way(&self, c: &mut Circuit) -> Option<Way> {
        Some(Way::Stored { moves: self.moves?.load(c)?, is_real: Wire::ONE })
    }
}

/// Set in the first row of each key, and in no padding row.
fn heads(c: &mut Circuit, first_of_key: Wire, tags: &[Wire]) -> Wire {
    let is_real = c.xor_all(tags);
    c.and(first_of_key, is_real)
}

/// How a query takes one row of each key from a timeline, or from a set of its rows, to the timeline of keys.
pub struct WayToKeys {
    /// The shape of the timeline of keys, and the bound on its real rows.
    pub shape: Shape,
    pub most_keys: usize,
    /// Set in all its rows if that bound is false. Whatever relies on the bound must then fail.
    pub has_overflowed: Wire,
    /// Set in the first row of each key, and in the padding.
    pub first_of_key: Wire,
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
        let layout = &schema.table_groups[table_group].layout;
        let (from, shape) = (shape_of(rows.table_groups[table_group]), shape_of(extent));
        let way = rows.keys_of(table_group).and_then(|_| Keys::new(from, structure, extent).way(c));
        let [is_real, has_overflowed] = [0, 1].map(|plane| c.stored(structure.dataset, plane, shape));
        Some(WayToKeys {
            shape,
            most_keys: extent.rows,
            has_overflowed,
            first_of_key: c.stored(table_group, first_of_key(layout), from),
            from,
            tags: layout.tables.iter().map(|member| c.stored(table_group, member.tag, from)).collect(),
            stored: way.map(|way| (way, is_real)),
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
        let marked = heads(c, self.first_of_key, &self.tags);
        Way::by_new_switches(c, [self.from, self.shape], marked)
    }
}
