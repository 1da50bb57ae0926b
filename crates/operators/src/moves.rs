//! Moving whole rows, without showing where they go: compacting, appending and pairing tables.

use std::collections::BTreeMap;

use trefoil_circuits::expand::expand;
use trefoil_circuits::sort::compact;
use trefoil_gates::{Circuit, Image, Route, Shape, Waist, Wire};

use crate::Table;

/// A table in which each row of another is repeated.
pub struct Copies {
    pub table: Table,
    /// Which copy of its original each row is, from 0.
    pub copy: Vec<Wire>,
    /// One row: whether there were more copies than room. The table is then empty.
    pub overflow: Wire,
}

impl Table {
    /// The wires of all columns, each once. Constants are left out: they need not move.
    pub fn payload(&self) -> Vec<Wire> {
        let wires = self.columns.values().flat_map(|value| value.wires());
        let mut wires: Vec<Wire> = wires.filter(|wire| wire.as_constant().is_none()).map(upright).collect();
        wires.sort_unstable();
        wires.dedup();
        wires
    }

    /// The same columns with each of `old`, or its complement, on the matching wire of `new`.
    pub fn rewired(&self, shape: Shape, valid: Wire, old: &[Wire], new: &[Wire]) -> Table {
        let pairs = old.iter().zip(new).filter(|(old, _)| old.as_constant().is_none());
        let moved: BTreeMap<Wire, Wire> = pairs.flat_map(|(&old, &new)| [(old, new), (!old, !new)]).collect();
        Table { valid, ..self.map_wires(shape, |wire| moved.get(&wire).copied().unwrap_or(wire)) }
    }

    /// The valid rows in their order, at the front of `to`. The caller vouches that they fit.
    pub fn compact(&self, c: &mut Circuit, to: Shape) -> Table {
        let payload = self.payload();
        let packed = compact(c, self.shape, self.valid, &payload, to);
        self.rewired(to, packed.valid, &payload, &packed.wires)
    }

    /// The same table, as much shorter as its chunks allow, given that no `run` neighbouring rows have two that are valid.
    pub fn with_one_row_of_each_run(&self, c: &mut Circuit, run: usize) -> Table {
        let run = 1 << run.ilog2().min(self.shape.len.trailing_zeros());
        if run == 1 {
            return self.clone();
        }
        let shorter = self.map_wires(self.shape.with_len(self.shape.len / run), |wire| {
            if wire.as_constant().is_some() {
                return wire;
            }
            let own = c.and(self.valid, wire);
            c.parity(own, run)
        });
        Table { valid: c.parity(self.valid, run), ..shorter }
    }

    /// The rows that are `among` some, of which no aligned `run` has two, in a table with a row for each run. The gates that
    /// work row by row are made again there, so the table's own need not be kept.
    pub fn remade_for_each_run(&self, c: &mut Circuit, among: Wire, run: usize) -> Table {
        let mut table = self.clone();
        table.columns.values_mut().for_each(|value| *value = value.without_derived_columns());
        let (wires, shape) = (table.wires(), self.shape.with_len(self.shape.len / run));
        let Waist { moved, mut images } =
            c.waist(&wires, 2, |c, wire| c.before_spread(wire, shape).map(Image::Copy));
        for wire in moved {
            let own = c.and(among, wire);
            images.insert(wire, c.parity(own, run));
        }
        let made =
            c.row_by_row(&wires, &images).into_iter().map(|wire| wire.expect("all follows from the waist"));
        let made = BTreeMap::from_iter(wires.iter().copied().zip(made));
        let shorter = table.map_wires(shape, |wire| made[&wire]);
        let has_row = c.parity(among, run);
        Table { valid: c.and(shorter.valid, has_row), ..shorter }
    }

    /// The same rows in the same places, cut into other chunks that hold them all.
    pub fn rechunk(&self, c: &mut Circuit, to: Shape) -> Table {
        let (payload, route) = (self.payload(), Route::append(&[self.shape], to));
        let moved: Vec<Wire> = payload.iter().map(|&wire| c.route(&route, &[wire])).collect();
        self.rewired(to, c.route(&route, &[self.valid]), &payload, &moved)
    }

    /// Each valid row `count` times, in their order.
    pub fn repeat(&self, c: &mut Circuit, count: &[Wire], to: Shape) -> Copies {
        let count = trefoil_circuits::word::mask(c, self.valid, count);
        let payload = self.payload();
        let copies = expand(c, self.shape, &count, &payload, to);
        let table = self.rewired(to, copies.valid, &payload, &copies.wires);
        Copies { table, copy: copies.copy, overflow: copies.overflow }
    }

    /// The rows of all `tables` in turn. They have the same columns, in any encodings.
    pub fn append(c: &mut Circuit, tables: &[Table], to: Shape) -> Table {
        let route = Route::append(&tables.iter().map(|table| table.shape).collect::<Vec<_>>(), to);
        let mut columns = BTreeMap::new();
        for &id in tables[0].columns.keys() {
            let values: Vec<_> = tables.iter().map(|table| table.columns[&id].clone()).collect();
            let values = crate::Value::unify(c, &values);
            let wires: Vec<Vec<Wire>> = values.iter().map(|value| value.wires()).collect();
            let joined = |place: usize| {
                let parts: Vec<Wire> = wires.iter().map(|wires| wires[place]).collect();
                let is_constant = parts.iter().all(|&part| part == parts[0] && part.as_constant().is_some());
                if is_constant { parts[0] } else { c.route(&route, &parts) }
            };
            columns.insert(id, values[0].with_wires(&(0..wires[0].len()).map(joined).collect::<Vec<_>>()));
        }
        let valid = c.route(&route, &tables.iter().map(|table| table.valid).collect::<Vec<_>>());
        Table { shape: to, valid, columns }
    }

    /// Every row of this table beside every row of `other`, as two tables of one shape.
    ///
    /// The copies of one of this table's rows are neighbours. There are `copies` of them, a power of
    /// two that is at least the rows of `other`. A chunk has `len` rows, a power of two, or `copies`.
    pub fn product(&self, c: &mut Circuit, other: &Table, copies: usize, len: usize) -> (Table, Table) {
        let own_len = (len / copies).max(1);
        let own = self.rechunk(c, Shape::new(self.shape.rows().div_ceil(own_len), own_len));
        let shape = own.shape.with_len(own_len * copies);
        let other = other.rechunk(c, Shape::single(copies));
        let everywhere = |wire| {
            let wire = c.replicate(wire, shape.with_len(copies));
            c.tile(wire, own_len)
        };
        let other = other.map_wires(shape, everywhere);
        (own.map_wires(shape, |wire| c.spread(wire, copies)), other)
    }
}

/// A wire or its complement, the same for both.
fn upright(wire: Wire) -> Wire {
    wire.min(!wire)
}
