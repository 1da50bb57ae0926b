//! Moving rows to secret places, and back, by a move that is [made as stored ones are](StoredMove).
//!
//! Its last pass leads to any shape, and drops the rows that are not wanted. So the rows cross between chunks three times,
//! and each time two of their three shares are key streams, which need not be fetched.

use trefoil_gates::rows::{Across, MoveLayout, StoredMove};
use trefoil_gates::{Circuit, Route, Shape, Wire};

use crate::sample::tags;
use crate::word;

/// A table stays in its own chunks if each sends at least so many rows to each. Shorter slots are a sixth padding.
const LEAST_SLOT_ROWS: usize = 1 << 12;
/// And if those chunks are at most so many times as long as the tasks of a sort would be.
const MAX_TASK_GROWTH: usize = 2;

/// The way to the places of a table's rows. To make it takes under four gates for each bit of a place. Each wire then
/// takes four, either way, and nothing more is opened.
#[derive(Clone, Debug)]
pub struct Placement {
    table: Shape,
    to: Shape,
    places: Vec<Wire>,
    moves: StoredMove,
}

impl Placement {
    /// **The `places` must be the rows' numbers in some order, whatever the data.** Those beyond `to` are dropped.
    /// `tasks` has about as many rows as the `table`, in chunks that suit a sort of it.
    pub(crate) fn new(c: &mut Circuit, [table, to]: [Shape; 2], places: &[Wire], tasks: Shape) -> Placement {
        let is_short = |shape: Shape| shape.len <= MAX_TASK_GROWTH * tasks.len;
        let is_few =
            |shape: Shape, senders| shape.chunks <= tasks.chunks || shape.len >= LEAST_SLOT_ROWS * senders;
        let from = if is_short(table) && is_few(table, table.chunks) { table } else { tasks };
        let in_tasks = Shape::new(to.rows().min(from.rows()).div_ceil(tasks.len), tasks.len);
        let end = if is_short(to) && is_few(to, from.chunks) { to } else { in_tasks };

        // The rows that are added stay where they are.
        let own = routed(c, &Route::append(&[table], from), places);
        let (is_added, numbers) = (!c.rows_below(from, table.rows()), tags(c, from));
        let added = word::mask(c, is_added, &numbers);
        let all = word::xor(c, &own, &added);
        let layout = MoveLayout { across: Some(Across::new(from, end)), ..MoveLayout::in_chunks(from) };
        Placement { table, to, places: places.to_vec(), moves: StoredMove::make(c, layout, 0, &all) }
    }

    /// The places that it was made from.
    pub(crate) fn places(&self) -> &[Wire] {
        &self.places
    }

    /// The wires, with each row at its place. Places beyond the table's rows are zero.
    pub fn forward(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        let (layout, ones) = (self.moves.layout(), c.rows_below(self.to, self.table.rows()));
        let moved = unless_constant(wires, |wires| {
            let wires = routed(c, &Route::append(&[self.table], layout.from), wires);
            let placed = self.moves.forward(c, &wires);
            routed(c, &Route::append(&[layout.to()], self.to), &placed)
        });
        moved.into_iter().map(|wire| if wire == Wire::ONE { ones } else { wire }).collect()
    }

    /// The inverse of [`Placement::forward`], for a way that drops no row.
    pub fn back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        assert_eq!(self.to, self.table, "the rows that were dropped cannot come back");
        let layout = self.moves.layout();
        unless_constant(wires, |wires| {
            let wires = routed(c, &Route::append(&[self.to], layout.to()), wires);
            let returned = self.moves.back(c, &wires);
            routed(c, &Route::append(&[layout.from], self.table), &returned)
        })
    }
}

pub(crate) fn routed(c: &mut Circuit, route: &Route, wires: &[Wire]) -> Vec<Wire> {
    wires.iter().map(|&wire| c.route(route, &[wire])).collect()
}

/// A constant is the same in any order.
pub(crate) fn unless_constant(wires: &[Wire], moved: impl FnOnce(&[Wire]) -> Vec<Wire>) -> Vec<Wire> {
    let is_secret = |wire: &Wire| wire.as_constant().is_none();
    let mut moved = moved(&Vec::from_iter(wires.iter().copied().filter(is_secret))).into_iter();
    wires
        .iter()
        .map(|wire| if is_secret(wire) { moved.next().expect("it was moved") } else { *wire })
        .collect()
}
