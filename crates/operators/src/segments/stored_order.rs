//! Bringing equal values together without a sort, where the timeline has a stored order by them.

use std::collections::BTreeSet;

use trefoil_circuits::sort::{Placement, StoredOrder, placement};
use trefoil_gates::{Circuit, Wire};

use super::{Regrouped, Segments};
use crate::{Table, Value};

/// So many further bits of a key are sorted by counting, after the move into a stored order by the rest.
const MAX_SPARE_BITS: usize = 12;

/// The orders that a circuit can use.
#[derive(Default)]
struct Known(Vec<StoredOrder>);

/// The way into a stored order and back, and the runs there.
pub struct InOrder {
    placement: Placement,
    /// The rows that agree in the bits that were asked for.
    pub(super) runs: Segments,
    /// The plane that starts the timeline's keys, and the rows of each run that have one key, if those lie together.
    of_keys: Option<(Wire, Segments)>,
}

/// A table of the timeline's rows, with those that agree in some bits together.
pub struct Gathered {
    pub table: Table,
    /// The rows that agree.
    pub runs: Segments,
    /// The rows that also have one key of the timeline, if that was asked for. Otherwise the same.
    pub runs_of_keys: Segments,
    order: InOrder,
    /// The further sort by the bits that the order lacks.
    regrouped: Option<Regrouped>,
}

impl Gathered {
    /// `None` unless a stored order has nearly all the `bits`. `key_starts` is the plane that starts the timeline's keys.
    pub fn new(c: &mut Circuit, table: &Table, bits: &[Wire], key_starts: Option<Wire>) -> Option<Gathered> {
        let (order, spare) = InOrder::grouped_by(c, bits)?;
        let (runs, runs_of_keys) =
            (order.runs, key_starts.map_or(Some(order.runs), |starts| order.runs_within(starts))?);
        let (table, spare) = (order.table(c, table), order.wires(c, &spare));
        if spare.is_empty() {
            return Some(Gathered { table, runs, runs_of_keys, order, regrouped: None });
        }
        let ends = [runs, runs_of_keys].map(|runs| runs.boundaries(c, &spare));
        let sorted = Regrouped::new(
            c,
            table.shape,
            &spare,
            &[&table.wires(), ends[0].wires(), ends[1].wires()].concat(),
        );
        let [runs, runs_of_keys] = ends.map(|ends| sorted.segments(c, &ends, &spare));
        let table = table.map_wires(table.shape, |wire| sorted.wire(wire));
        Some(Gathered { table, runs, runs_of_keys, order, regrouped: Some(sorted) })
    }

    /// Wires of the gathered rows, in the timeline.
    pub fn back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        let wires = self.regrouped.as_ref().map_or(wires.to_vec(), |sorted| sorted.wires_back(c, wires));
        self.order.back(c, &wires)
    }
}

impl InOrder {
    /// Lets the circuit's operators use these orders.
    pub fn offer(c: &mut Circuit, orders: Vec<StoredOrder>) {
        c.notes::<Known>().0 = orders;
    }

    /// The stable sort by `key`, least significant bit first, if that is stored.
    pub(super) fn sorted_by(c: &mut Circuit, key: &[Wire]) -> Option<InOrder> {
        let is_by_key = |order: &&StoredOrder| order.columns.iter().rev().flatten().copied().eq(secret(key));
        let order = c.notes::<Known>().0.iter().find(is_by_key)?.clone();
        InOrder::new(c, &order, order.columns.len())
    }

    /// The order that has most of the `bits`, and the bits that it lacks.
    fn grouped_by(c: &mut Circuit, bits: &[Wire]) -> Option<(InOrder, Vec<Wire>)> {
        let wanted = BTreeSet::from_iter(secret(bits));
        let prefixes =
            c.notes::<Known>().0.iter().flat_map(|it| (1..=it.columns.len()).map(move |depth| (it, depth)));
        let serving = prefixes.filter_map(|(order, depth)| {
            let served = BTreeSet::from_iter(order.columns[..depth].concat());
            served.is_subset(&wanted).then(|| (order, depth, Vec::from_iter(&wanted - &served)))
        });
        let (order, depth, others) = serving
            .filter(|(_, _, others)| others.len() <= MAX_SPARE_BITS)
            .min_by_key(|(order, depth, others)| (others.len(), order.columns.len() - depth))?;
        let order = order.clone();
        Some((InOrder::new(c, &order, depth)?, others))
    }

    fn new(c: &mut Circuit, order: &StoredOrder, depth: usize) -> Option<InOrder> {
        let segments = |flag: usize| Segments::new(order.shape, order.firsts[flag]);
        Some(InOrder {
            placement: placement(c, order.shape, &order.ranks)?,
            runs: segments(depth - 1),
            of_keys: (depth == order.columns.len()).then(|| (order.first_of_key, segments(depth))),
        })
    }

    /// The rows of each run that were in one segment, if `starts` is the timeline's plane that starts its keys.
    pub(super) fn runs_within(&self, starts: Wire) -> Option<Segments> {
        self.of_keys.filter(|&(first_of_key, _)| first_of_key == starts).map(|(_, runs)| runs)
    }

    /// Wires of the timeline, in the order.
    pub(super) fn wires(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        self.placement.forward(c, wires)
    }

    /// A table that lies in the timeline's rows, in the order.
    fn table(&self, c: &mut Circuit, table: &Table) -> Table {
        let moved = |(&id, value): (_, &Value)| (id, value.with_wires(&self.wires(c, &value.wires())));
        let columns = table.columns.iter().map(moved).collect();
        Table { shape: table.shape, valid: self.wires(c, &[table.valid])[0], columns }
    }

    /// Wires of the order, in the timeline.
    pub(super) fn back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        self.placement.back(c, wires)
    }
}

fn secret(bits: &[Wire]) -> impl Iterator<Item = Wire> {
    bits.iter().copied().filter(|bit| bit.as_constant().is_none())
}
