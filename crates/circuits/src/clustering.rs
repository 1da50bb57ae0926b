//! The rows of each chunk in the order of their groups.
//!
//! Before a counting sort within each chunk, the chunk gets a *run* of markers for each group, which have no values. The
//! sort is stable, so the markers lead their group. Cut into runs of that length, a chunk then has no run with rows of two
//! groups, and for each group just one run that begins with its marker.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_gates::{Circuit, Piece, Route, Shape, Wire};

use crate::compact::sums_before_in_chunks;
use crate::compare::equal;
use crate::counting_sort::{ChunkSort, Passes, Reach, placed};
use crate::word::{self, bits_for};

/// A chunk has so many places for each group, if it can. A sixteenth of them are markers.
const PLACES_PER_GROUP: usize = 128;
const MARKED_PART: usize = 16;
const MAX_CHUNK_LEN: usize = 1 << 20;
const MAX_RUN: usize = 128;
/// To take ranks back through a pass costs as much as to move so many planes. Wider rows move once, by those ranks.
const PLANES_TO_RETRACE: usize = 60;

/// The rows to cluster.
#[derive(Clone, Copy)]
pub struct Unclustered<'a> {
    pub shape: Shape,
    pub valid: Wire,
    /// Below `groups` in the valid rows.
    pub code: &'a [Wire],
    pub groups: usize,
    /// All else that will be read in the new order.
    pub payload: &'a [Wire],
    /// Set in the first row of each key, if keys will be told apart.
    pub key_starts: Wire,
}

/// The public sizes of a table with its markers.
#[derive(Clone, Copy, Debug)]
pub struct Spacing {
    /// Without the markers.
    pub from: Shape,
    pub shape: Shape,
    pub groups: usize,
    /// The rows in a run, a power of two.
    pub run: usize,
}

/// Where the groups lie in the new order, and the keys of the first order.
#[derive(Clone, Copy, Debug)]
pub struct Boundaries {
    pub spacing: Spacing,
    /// Set in the first run of each group.
    pub first_runs: Wire,
    /// Set where the rows of one key and group begin in a chunk.
    pub key_starts: Wire,
    /// Set in the rows of the key that runs into their chunk, and in those of its last key.
    pub in_first_key: Wire,
    pub in_last_key: Wire,
    /// For each chunk, whether those two are the same.
    pub has_one_key: Wire,
}

/// Some rows, and their order by group.
pub struct Clustering {
    pub boundaries: Boundaries,
    pub(crate) sort: ChunkSort,
    /// For each wire that was moved, where it is now.
    moved: BTreeMap<Wire, Wire>,
}

impl Spacing {
    /// The rows are dealt to new chunks, which are a power of two long.
    pub fn new(from: Shape, groups: usize) -> Spacing {
        let wanted = (PLACES_PER_GROUP * groups).max(from.len).min(MAX_CHUNK_LEN);
        let len = wanted.min(from.rows() + from.rows() / 8).max(2 * groups).next_power_of_two();
        let run = 1 << (len / groups / MARKED_PART).clamp(1, MAX_RUN).ilog2();
        Spacing { from, shape: Shape::new(from.rows().div_ceil(len - groups * run), len), groups, run }
    }

    /// Each row stays in its chunk, which grows by an eighth. Both its length and `groups` are powers of two.
    pub(crate) fn in_place(from: Shape, groups: usize) -> Spacing {
        assert!(from.len.is_power_of_two() && from.len.is_multiple_of(8 * groups));
        Spacing { from, shape: from.with_len(from.len + from.len / 8), groups, run: from.len / 8 / groups }
    }

    fn markers(self) -> usize {
        self.groups * self.run
    }

    /// A row for each run.
    pub fn runs(self) -> Shape {
        self.shape.with_len(self.shape.len / self.run)
    }

    /// A row for each group in each chunk.
    pub fn slots(self) -> Shape {
        self.shape.with_len(self.groups)
    }

    /// The cheapest passes, if so many `planes` move.
    pub fn passes(self, c: &Circuit, planes: usize) -> Passes {
        Passes::new(c.costs, self.shape, Reach::Chunk, self.groups, planes)
    }

    /// The rows of `from`, with zeros for the markers and at the end.
    pub(crate) fn spaced(self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        let (from, rows) = (self.from, self.shape.len - self.markers());
        if rows == from.len {
            let after_markers =
                |&wire: &Wire| c.concat(from.chunks, &[(Wire::ZERO, self.markers()), (wire, rows)]);
            return wires.iter().map(after_markers).collect();
        }
        let chunk = |chunk: usize| {
            let own = chunk * rows..from.rows().min((chunk + 1) * rows);
            let spare = Piece::Zeros(rows - own.len());
            [Piece::Zeros(self.markers())].into_iter().chain(Route::rows_of(0, from, own)).chain([spare])
        };
        let route = Route::packed(vec![from], (0..self.shape.chunks).flat_map(chunk), self.shape);
        wires.iter().map(|&wire| c.route(&route, &[wire])).collect()
    }

    /// The first row of each run.
    pub(crate) fn heads(self, c: &mut Circuit, wire: Wire) -> Wire {
        (0..self.run.ilog2()).fold(wire, |wire, _| c.unzip(wire, 1).0)
    }

    /// Public: set in the markers of the groups for which `is_set` is true.
    fn in_markers(self, c: &mut Circuit, is_set: impl FnMut(usize) -> bool) -> Wire {
        let of_groups = c.each_chunk(self.slots(), is_set);
        let markers = c.spread(of_groups, self.run);
        c.concat(
            self.shape.chunks,
            &[(markers, self.markers()), (Wire::ZERO, self.shape.len - self.markers())],
        )
    }
}

impl Clustering {
    /// Sorts the rows by their codes. Those that are not valid go to the first group.
    pub fn new(c: &mut Circuit, rows: Unclustered<'_>, spacing: fn(Shape, usize) -> Spacing) -> Clustering {
        let Unclustered { shape: from, valid, code, groups, payload, key_starts } = rows;
        let (spacing, width) = (spacing(from, groups), bits_for(groups as u128 - 1));
        let (shape, code) = (spacing.shape, word::mask(c, valid, &word::resize(code, width)));
        let mut moving = spacing.spaced(c, &code);
        for (place, bit) in moving.iter_mut().enumerate() {
            let markers = spacing.in_markers(c, |group| group >> place & 1 == 1);
            *bit = c.xor(*bit, markers);
        }
        let starts = spacing.spaced(c, &[key_starts])[0];
        let key_numbers = keys_so_far(c, shape, starts);
        let last_key = Vec::from_iter(key_numbers.iter().map(|&bit| c.slice(bit, shape.len - 1, 1)));
        let payload = Vec::from_iter(BTreeSet::from_iter(payload.iter().copied().chain([valid])));
        moving.extend(spacing.spaced(c, &payload));
        moving.extend(key_numbers.iter().copied().chain([spacing.in_markers(c, |_| true)]));

        let (mut sort, planes) =
            (ChunkSort::new(c, shape), moving.iter().filter(|&&wire| wire != Wire::ZERO).count());
        let (digits, unsorted) = (spacing.passes(c, planes - width).digits, moving[width..].to_vec());
        for digit in &digits {
            moving = sort.pass(c, &moving[..digit.bits], digit.values, &moving[digit.bits..]);
        }
        if planes - width > PLANES_TO_RETRACE {
            let ranks = sort.ranks(c);
            moving = placed(c, shape, &ranks, &unsorted);
        }
        let is_marker = moving.pop().expect("it was moved last");
        let boundaries = Boundaries::new(c, spacing, is_marker, &moving.split_off(payload.len()), &last_key);
        Clustering { boundaries, sort, moved: payload.into_iter().zip(moving).collect() }
    }

    /// A wire of the payload, or the flag of the valid rows, in the new order. It is clear in the rows that were added.
    pub fn wire(&self, wire: Wire) -> Wire {
        self.moved[&wire]
    }

    /// Several such wires.
    pub fn wires(&self, wires: &[Wire]) -> Vec<Wire> {
        wires.iter().map(|&wire| self.wire(wire)).collect()
    }

    /// Wires of the new order, in the first.
    pub fn back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        let spacing @ Spacing { from, shape, .. } = self.boundaries.spacing;
        let spaced = self.sort.undo(c, wires);
        let (start, len) = (spacing.markers(), shape.len - spacing.markers());
        let rows = (0..shape.chunks).map(|chunk| Piece::Range { source: 0, chunk, start, len });
        let route = Route::packed(vec![shape], rows, from);
        spaced.into_iter().map(|wire| c.route(&route, &[wire])).collect()
    }
}

impl Boundaries {
    /// From the `numbers` of the sorted rows' keys, and each chunk's greatest. The key that runs into a chunk has 0.
    fn new(
        c: &mut Circuit,
        spacing: Spacing,
        is_marker: Wire,
        numbers: &[Wire],
        last_key: &[Wire],
    ) -> Boundaries {
        let (Spacing { shape, run, .. }, first_runs) = (spacing, spacing.heads(c, is_marker));
        let previous: Vec<Wire> = numbers.iter().map(|&bit| c.shift(shape, bit, 1)).collect();
        let is_same_key = equal(c, numbers, &previous);
        let first_rows = c.each_chunk(shape.with_len(run), |place| place == 0);
        let (first_rows, in_first_runs) = (c.tile(first_rows, shape.len / run), c.spread(first_runs, run));
        let begins_group = c.and(first_rows, in_first_runs);
        let last: Vec<Wire> = last_key.iter().map(|&bit| c.spread(bit, shape.len)).collect();
        Boundaries {
            spacing,
            first_runs,
            key_starts: c.or(begins_group, !is_same_key),
            in_first_key: !word::any(c, numbers),
            in_last_key: equal(c, numbers, &last),
            has_one_key: !word::any(c, last_key),
        }
    }
}

/// For each row, how many keys begin in its chunk up to it. The first row is a marker, so that is less than its length.
fn keys_so_far(c: &mut Circuit, shape: Shape, starts: Wire) -> Vec<Wire> {
    let in_next_row = c.shift(shape, starts, -1);
    sums_before_in_chunks(c, shape, &[in_next_row], bits_for(shape.len as u128 - 1))
}
