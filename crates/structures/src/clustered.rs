//! All rows, with each chunk sorted by a code, and copies of the narrow columns: a *clustered index*.
//!
//! Markers make its chunks an eighth longer than the timeline's. The dataset has the timeline's shape, and holds the
//! index's wires end to end. A stored move within each chunk brings any other wire there.

use std::ops::Range;

use trefoil_circuits::clustered_index::{ClusteredIndex, Originals};
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{Layout, Structure};

use crate::moves::Move;
use crate::{Building, Stored, Way, first_of_key};

/// A timeline's chunks, each in the order of a code.
pub struct Clustered {
    /// The wires of the timeline that it is made of.
    pub originals: Originals,
    /// The numbers of those wires' planes.
    key: Range<usize>,
    copied: Vec<usize>,
    dataset: usize,
    moves: Option<Move>,
}

impl Clustered {
    pub(crate) fn new(
        c: &mut Circuit,
        layout: &Layout,
        shape: Shape,
        structure: &Structure,
        key: &Range<usize>,
    ) -> Clustered {
        let of_timeline = |plane| c.stored(structure.table_group(), plane, shape);
        let originals = originals(layout, shape, key, &structure.planes, of_timeline);
        Clustered {
            moves: Move::of(structure, shape, [originals.spacing().shape; 2]),
            originals,
            key: key.clone(),
            copied: structure.planes.clone(),
            dataset: structure.dataset,
        }
    }

    /// Whether it can take in wires that do not follow from its copies.
    pub fn can_move(&self) -> bool {
        self.moves.is_some_and(Move::is_readable)
    }

    /// Its runs, its copies and its move.
    pub fn load(&self, c: &mut Circuit) -> ClusteredIndex {
        let planes = (0..self.originals.plane_count())
            .map(|plane| c.stored(self.dataset, plane, self.originals.shape));
        let planes = Vec::from_iter(planes);
        let moves = self.moves.and_then(|moves| moves.load(c));
        self.originals.load(c, &planes, moves)
    }
}

impl Stored for Clustered {
    fn shape(&self) -> Shape {
        self.originals.spacing().shape
    }

    fn plane_counts(&self) -> Vec<usize> {
        [self.originals.plane_count()].into_iter().chain(self.moves.map(Move::plane_count)).collect()
    }

    fn build(&self, c: &mut Circuit, from: &mut Building<'_>) -> Vec<Vec<Wire>> {
        let timeline = from.timeline(c);
        let (planes, ranks) =
            originals(from.layout, timeline.shape, &self.key, &self.copied, |plane| timeline.planes[&plane])
                .derive(c);
        [planes].into_iter().chain(self.moves.map(|moves| moves.make(c, &ranks).planes(c))).collect()
    }

    fn copy(&self, c: &mut Circuit, plane: usize) -> Option<Wire> {
        let original = self.originals.copied[self.copied.binary_search(&plane).ok()?];
        Some(self.load(c).moved(c, &[original])[&original])
    }

    /// No way leads back. [`ClusteredIndex::moved`] brings wires in, and first tries to compute them from the copies.
    fn way(&self, _: &mut Circuit) -> Option<Way> {
        None
    }
}

fn originals(
    layout: &Layout,
    shape: Shape,
    key: &Range<usize>,
    copied: &[usize],
    mut wire: impl FnMut(usize) -> Wire,
) -> Originals {
    Originals {
        shape,
        key: key.clone().map(&mut wire).collect(),
        copied: copied.iter().copied().map(&mut wire).collect(),
        key_starts: wire(first_of_key(layout)),
    }
}
