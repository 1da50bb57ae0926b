//! Moving whole rows to secret places in any chunk, by a move that is made once and taken in turns.

use trefoil_gates::rows::{Across, MoveLayout, StoredMove};
use trefoil_gates::{Circuit, Route, Shape, Wire};

use crate::sort::places_at_front;
use crate::word;

/// A merge moves at most so many planes between chunks at once. They wait in the store at three times their stored size.
pub const PLANES_A_TURN: usize = 48;

/// The way from some tables, laid end to end, to the places of their rows. It takes four gates a row for each wire.
#[derive(Clone, Debug)]
pub struct Scattering {
    /// It lays the tables end to end.
    route: Route,
    moves: StoredMove,
}

impl Scattering {
    /// **The `places` must be the numbers of the `route`'s rows in some order, whatever the data.** Those beyond `to` are
    /// dropped, and it has no more rows than the route.
    pub fn new(c: &mut Circuit, route: Route, places: &[Wire], to: Shape) -> Scattering {
        let from = route.shape();
        let layout = MoveLayout { across: Some(Across::new(from, to)), ..MoveLayout::in_chunks(from) };
        Scattering { route, moves: StoredMove::make(c, layout, 0, places) }
    }

    /// The way that brings the rows with `keep` to the front, in their order.
    pub fn to_front(c: &mut Circuit, from: Shape, keep: Wire, to: Shape) -> Scattering {
        let places = places_at_front(c, from, keep);
        Scattering::new(c, Route::append(&[from], from), &places, to)
    }

    /// The way that goes on to bring the rows with `keep` to the front. Also gives their flag among the rows end to end.
    /// This way must drop no row.
    pub fn then_to_front(self, c: &mut Circuit, keep: Wire, to: Shape) -> (Scattering, Wire) {
        assert_eq!(self.moves.layout().to(), self.route.shape(), "the places would be no permutation");
        let places = places_at_front(c, self.route.shape(), keep);
        let wires = self.back(c, &[&[keep], &places[..]].concat());
        (Scattering::new(c, self.route, &wires[1..], to), wires[0])
    }

    /// Each of the `planes` has a wire for each table. Rows without `keep` arrive as zeros. All waits until `start` is made.
    pub fn forward<Plane: AsRef<[Wire]>>(
        &self,
        c: &mut Circuit,
        planes: &[Plane],
        keep: Wire,
        start: Wire,
    ) -> Vec<Wire> {
        let start = c.end_of(start, self.route.shape());
        let wires = Vec::from_iter(planes.iter().map(|plane| {
            let wire = c.route(&self.route, plane.as_ref());
            c.after(wire, start)
        }));
        let own = word::mask(c, keep, &wires);
        self.moves.forward(c, &own)
    }

    /// The same, but each [turn](PLANES_A_TURN) waits for the one before.
    pub fn in_turns<Plane: AsRef<[Wire]>>(
        &self,
        c: &mut Circuit,
        planes: &[Plane],
        keep: Wire,
        start: Wire,
    ) -> Vec<Wire> {
        let (turns, mut moved) = (planes.len().div_ceil(PLANES_A_TURN).max(1), Vec::new());
        for turn in planes.chunks(planes.len().div_ceil(turns).max(1)) {
            let start =
                moved.iter().copied().chain([start]).max_by_key(|&wire| c.depth(wire)).unwrap_or(start);
            moved.extend(self.forward(c, turn, keep, start));
        }
        moved
    }

    /// Wires at the places, in the rows that came there. The rows that were dropped get zeros.
    pub fn back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        self.moves.back(c, wires)
    }
}
