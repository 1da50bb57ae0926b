//! A structure's stored move, as its manifest records it.

use trefoil_circuits::sort::places_at_front;
use trefoil_gates::rows::{Across, MoveLayout, StoredMove};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Extent, Moves, Structure};

/// The dataset of a stored move, and what its planes mean. None of that is taken from today's constants.
#[derive(Clone, Copy)]
pub(crate) struct Move {
    dataset: usize,
    version: u32,
    layout: MoveLayout,
}

impl Move {
    /// The move of a structure, if it has one. It leads `from` some rows of a `timeline` `to` the structure's.
    pub fn of(structure: &Structure, timeline: Shape, [from, to]: [Shape; 2]) -> Option<Move> {
        let Moves { dataset, version, holder, slots } = structure.moves?;
        let timeline = Extent { rows: timeline.rows(), chunks: timeline.chunks, len: timeline.len, block: 1 };
        let (across, plane_len) = (slots.map(|slots| Across { to, slots }), Moves::extent(timeline).len);
        Some(Move { dataset, version, layout: MoveLayout { from, across, holder, plane_len } })
    }

    pub fn plane_count(self) -> usize {
        self.layout.plane_count()
    }

    /// **The `places` must be the rows' numbers in some order, whatever the data.**
    pub fn make(self, c: &mut Circuit, places: &[Wire]) -> StoredMove {
        assert!(self.is_readable(), "a merge stores moves of its own version");
        StoredMove::make(c, self.layout, self.dataset, places)
    }

    /// The planes of the dataset, for the move that brings the rows with `keep` to the front, in their order.
    pub fn build_to_front(self, c: &mut Circuit, keep: Wire) -> Vec<Wire> {
        let places = places_at_front(c, self.layout.from, keep);
        self.make(c, &places).planes(c)
    }

    /// Whether its seeds mean to this release what they meant to the merge. Otherwise queries do without it.
    pub fn is_readable(self) -> bool {
        self.version == StoredMove::VERSION
    }

    pub fn load(self, c: &mut Circuit) -> Option<StoredMove> {
        self.is_readable().then(|| StoredMove::load(c, self.layout, self.dataset))
    }
}
