//! Copies of some planes, [clustered](crate::clustering) by a key, which a merge makes and stores.
//!
//! Whatever a query computes row by row from those planes, it can compute from the copies, and nothing has to move. Any
//! other wire takes the index's stored move (`docs/shuffle.md`).

use std::collections::{BTreeMap, BTreeSet};

use trefoil_gates::rows::StoredMove;
use trefoil_gates::{Circuit, Shape, Wire};

use crate::clustering::{Boundaries, Clustering, Spacing, Unclustered};
use crate::compact::sums_before_in_chunks;
use crate::histogram::ones_in_runs;
use crate::word::bits_for;

/// The wires that an index is made of, in their first order.
#[derive(Clone, Debug)]
pub struct Originals {
    pub shape: Shape,
    /// Every value of these bits is a group, so the index need not know the tables or domains of its rows.
    pub key: Vec<Wire>,
    pub copied: Vec<Wire>,
    /// Set in the first row of each of the timeline's keys.
    pub key_starts: Wire,
}

/// An index, as wires.
pub struct ClusteredIndex {
    pub boundaries: Boundaries,
    /// Set in the rows that are no markers.
    pub is_row: Wire,
    key: Vec<Wire>,
    run_key: Vec<Wire>,
    copies: Vec<Copied>,
    /// It takes each marker and each row to its new place.
    moves: Option<StoredMove>,
}

/// A stored wire that is also stored in the new order.
#[derive(Clone, Debug)]
pub(crate) struct Copied {
    pub original: Wire,
    pub moved: Wire,
    /// How many of its bits are set in each run.
    pub ones: Vec<Wire>,
}

/// The rows of an index, in runs that each have one key.
#[derive(Clone, Copy)]
pub struct IndexRuns<'a> {
    pub(crate) shape: Shape,
    pub(crate) run: usize,
    pub(crate) copies: &'a [Copied],
    /// For each run its key, or any function of that.
    pub key: &'a [Wire],
}

impl<'a> IndexRuns<'a> {
    /// The same runs, told apart by another `key`.
    pub fn by(self, key: &'a [Wire]) -> IndexRuns<'a> {
        IndexRuns { key, ..self }
    }

    /// For a stored copy, how many of its bits are set in each run.
    pub(crate) fn ones_of(self, moved: Wire) -> Option<&'a [Wire]> {
        self.copies.iter().find(|copy| copy.moved == moved).map(|copy| &copy.ones[..])
    }
}

impl Originals {
    /// The sizes of the index.
    pub fn spacing(&self) -> Spacing {
        Spacing::in_place(self.shape, 1 << self.key.len())
    }

    /// The planes that the index is stored in.
    pub fn plane_count(&self) -> usize {
        self.blank().pieces().iter().map(|piece| piece.1).sum::<usize>().div_ceil(self.shape.len)
    }

    /// Works out the index, and lays it end to end in planes of the first shape. Also gives the new place of each marker
    /// and each row, from which to make its move.
    pub fn derive(&self, c: &mut Circuit) -> (Vec<Wire>, Vec<Wire>) {
        let (&Originals { shape, key_starts, .. }, spacing) = (self, self.spacing());
        let (code, groups, payload) = (&self.key[..], spacing.groups, &self.copied[..]);
        let rows = Unclustered { shape, valid: Wire::ONE, code, groups, payload, key_starts };
        let rows = Clustering::new(c, rows, Spacing::in_place);
        let copy = |&original: &Wire| {
            let moved = rows.wire(original);
            Copied { original, moved, ones: ones_in_runs(c, spacing.shape, spacing.run, moved) }
        };
        let copies = self.copied.iter().map(copy).collect();
        // Every group has a run, so the groups that have ended before a run are as many as its key says.
        let last_runs = c.shift(spacing.runs(), rows.boundaries.first_runs, -1);
        let mut index = ClusteredIndex {
            boundaries: rows.boundaries,
            is_row: rows.wire(Wire::ONE),
            key: self.key.clone(),
            run_key: sums_before_in_chunks(c, spacing.runs(), &[last_runs], self.key.len()),
            copies,
            moves: None,
        };
        let pieces = index.pieces().into_iter().map(|(wire, len)| (*wire, len));
        let mut cursor = PlaneCursor::new(shape.chunks, pieces.chain([(Wire::ZERO, shape.len)]).collect());
        ((0..self.plane_count()).map(|_| cursor.take(c, shape.len)).collect(), rows.sort.ranks(c))
    }

    /// Reads the index from the `planes` that [`Originals::derive`] made.
    pub fn load(&self, c: &mut Circuit, planes: &[Wire], moves: Option<StoredMove>) -> ClusteredIndex {
        let (mut index, planes) = (self.blank(), planes.iter().map(|&plane| (plane, self.shape.len)));
        let mut cursor = PlaneCursor::new(self.shape.chunks, planes.collect());
        index.pieces().into_iter().for_each(|(wire, len)| *wire = cursor.take(c, len));
        ClusteredIndex { moves, ..index }
    }

    fn blank(&self) -> ClusteredIndex {
        let (spacing, zeros) = (self.spacing(), |most: usize| vec![Wire::ZERO; bits_for(most as u128)]);
        let [first_runs, key_starts, in_first_key, in_last_key, has_one_key, is_row, moved] = [Wire::ZERO; 7];
        let copy = |&original: &Wire| Copied { original, moved, ones: zeros(spacing.run) };
        ClusteredIndex {
            boundaries: Boundaries {
                spacing,
                first_runs,
                key_starts,
                in_first_key,
                in_last_key,
                has_one_key,
            },
            is_row,
            key: self.key.clone(),
            run_key: zeros(spacing.groups - 1),
            copies: self.copied.iter().map(copy).collect(),
            moves: None,
        }
    }
}

impl ClusteredIndex {
    /// Its runs.
    pub fn runs(&self) -> IndexRuns<'_> {
        let Spacing { shape, run, .. } = self.boundaries.spacing;
        IndexRuns { shape, run, copies: &self.copies, key: &self.run_key }
    }

    /// What `wires` are in the rows of each run, if the key decides that.
    pub fn of_runs(&self, c: &mut Circuit, wires: &[Wire]) -> Option<Vec<Wire>> {
        let images = self.key.iter().copied().zip(self.run_key.iter().copied()).collect();
        c.row_by_row(wires, &images).into_iter().collect()
    }

    /// Each of `wires` in the new order, with anything in the markers. Those that do not follow from the
    /// copies need the index's move.
    pub fn moved(&self, c: &mut Circuit, wires: &[Wire]) -> BTreeMap<Wire, Wire> {
        let spacing = self.boundaries.spacing;
        let mut images = BTreeMap::from_iter(self.copies.iter().map(|copy| (copy.original, copy.moved)));
        images.extend(self.key.iter().zip(&self.run_key).map(|(&bit, &it)| (bit, c.spread(it, spacing.run))));
        let computed = c.row_by_row(wires, &images);
        let others =
            wires.iter().zip(&computed).filter(|(_, it)| it.is_none()).map(|(wire, _)| wire.upright());
        let others = Vec::from_iter(BTreeSet::from_iter(others));
        let mut followed = BTreeMap::new();
        if !others.is_empty() {
            let spaced = spacing.spaced(c, &others);
            let moves = self.moves.as_ref().expect("only an index with a move is given other wires");
            followed.extend(others.into_iter().zip(moves.forward(c, &spaced)));
        }
        let moved = |(&wire, computed): (&Wire, Option<Wire>)| {
            (wire, computed.unwrap_or_else(|| followed[&wire.upright()].inverted_if(wire.is_inverted())))
        };
        wires.iter().zip(computed).map(moved).collect()
    }

    /// All that is stored, in its order, with its length.
    fn pieces(&mut self) -> Vec<(&mut Wire, usize)> {
        let Boundaries { spacing, first_runs, key_starts, in_first_key, in_last_key, has_one_key } =
            &mut self.boundaries;
        let (moved, ones): (Vec<_>, Vec<_>) =
            self.copies.iter_mut().map(|it| (&mut it.moved, &mut it.ones)).unzip();
        let of_rows = [key_starts, in_first_key, in_last_key, &mut self.is_row].into_iter().chain(moved);
        let of_runs = [first_runs].into_iter().chain(&mut self.run_key).chain(ones.into_iter().flatten());
        let mut pieces = Vec::from_iter(of_rows.map(|wire| (wire, spacing.shape.len)));
        pieces.extend(of_runs.map(|wire| (wire, spacing.runs().len)).chain([(has_one_key, 1)]));
        pieces
    }
}

/// Wires end to end, to be cut up in other lengths.
struct PlaneCursor {
    chunks: usize,
    /// The last comes first.
    pieces: Vec<(Wire, usize)>,
    /// How much of the next piece is gone.
    taken: usize,
}

impl PlaneCursor {
    fn new(chunks: usize, mut pieces: Vec<(Wire, usize)>) -> PlaneCursor {
        pieces.reverse();
        PlaneCursor { chunks, pieces, taken: 0 }
    }

    fn take(&mut self, c: &mut Circuit, mut len: usize) -> Wire {
        let mut parts = Vec::new();
        while len > 0 {
            let &(wire, whole) = self.pieces.last().expect("an index fits in its planes");
            let part = len.min(whole - self.taken);
            parts.push((c.slice(wire, self.taken, part), part));
            (len, self.taken) = (len - part, self.taken + part);
            if self.taken == whole {
                self.pieces.pop();
                self.taken = 0;
            }
        }
        c.concat(self.chunks, &parts)
    }
}
