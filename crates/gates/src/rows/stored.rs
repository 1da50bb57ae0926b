//! A *stored move*: a secret permutation that a merge keeps, and that any number of queries then take.
//!
//! It is three passes. The first two are uniform, and each follows from a seed of one pair of parties. The third pair
//! has the lists of the pass that completes the permutation. Each party lacks a uniform pass, or has just those two,
//! and a query opens nothing. `docs/shuffle.md` has the argument.
//!
//! A seed or a list is a wire that is *known to a pair*: their share is its value, and the other two shares are zero.
//! Slices and routes keep that form, and so does the store. Each chunk of the one dataset has both seeds and its part
//! of the lists, so no reader can take the seeds of one move with the lists of another.

use std::sync::Arc;

use super::lists::{Listing, PairRule, SEED_BITS};
use super::pass::Source;
use super::{Pass, RowOp, SURETY, at_most, surely_at_most};
use crate::circuit::Op;
use crate::digest::digest;
use crate::{Circuit, Piece, Route, Shape, Steps, Wire};

/// One party knows both seeds, and could search for some that overflow the last pass only if a guess about the data
/// is right. So that pass has room for all but a chance below 2^-190 for each slot.
const LAST_SURETY: usize = 3 * SURETY;

/// The bits at the start of a chunk's first plane. Only they are not zero in the two shares that have no list.
pub const SEEDS_BITS: usize = 2 * SEED_BITS;

/// All that fixes the meaning of a stored move's planes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct MoveLayout {
    pub from: Shape,
    /// `None` if each row stays in its chunk.
    pub across: Option<Across>,
    /// The share whose holders have the lists.
    pub holder: usize,
    /// The bits in each plane of a chunk, which are at least [`SEEDS_BITS`]. The dataset has the chunks of `from`.
    pub plane_len: usize,
}

/// The sizes of a move between chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Across {
    /// Rows whose places lie beyond it are dropped.
    pub to: Shape,
    /// The room for the rows that go from one chunk to one chunk: in the passes by seeds, and in the last.
    pub slots: [usize; 2],
}

impl Across {
    /// With the slots that a new move gets. A stored one has its own.
    pub fn new(from: Shape, to: Shape) -> Across {
        let by_seed = surely_at_most(from.len.div_ceil(from.chunks)).next_multiple_of(64).min(from.len);
        let last = at_most(to.len.div_ceil(from.chunks), LAST_SURETY).next_multiple_of(64);
        Across { to, slots: [by_seed, last.min(from.len).min(to.len)] }
    }
}

impl MoveLayout {
    /// A layout for a move within each chunk.
    pub fn in_chunks(from: Shape) -> MoveLayout {
        MoveLayout { from, across: None, holder: 0, plane_len: from.len.max(SEEDS_BITS) }
    }

    /// The shape that the rows move to.
    pub fn to(&self) -> Shape {
        self.across.map_or(self.from, |across| across.to)
    }

    /// The number of planes in the dataset.
    pub fn plane_count(&self) -> usize {
        (SEEDS_BITS + self.chunks_len() + self.places_len()).div_ceil(self.plane_len)
    }

    /// The shares whose holders make the three passes.
    fn shares(&self) -> [usize; 3] {
        [1, 2, 0].map(|later| (self.holder + later) % 3)
    }

    fn listing(&self) -> Listing {
        let each = Shape::single(self.from.len);
        match self.across {
            Some(Across { to, slots }) => Listing { from: self.from, to, slot: slots[1] },
            None => Listing { from: each, to: each, slot: each.len },
        }
    }

    /// Whether the last pass deals its rows into slots. Otherwise they are one slot as they lie.
    fn deals(&self) -> bool {
        let Listing { from, to, .. } = self.listing();
        from.chunks > 1 || to != from
    }

    /// The bits that each chunk of the dataset has of the list of chunks.
    fn chunks_len(&self) -> usize {
        if self.deals() { self.listing().chunks_len() } else { 0 }
    }

    /// The same for the lists of places, which are spread evenly over the chunks.
    fn places_len(&self) -> usize {
        (self.to().chunks * self.listing().places_len()).div_ceil(self.from.chunks).next_multiple_of(64)
    }
}

/// A stored move, as wires of one circuit.
#[derive(Clone, Debug)]
pub struct StoredMove {
    layout: MoveLayout,
    seeds: [Wire; 2],
    chunks: Wire,
    places: Wire,
}

/// The datasets of the moves that a circuit has made, each with the share that has the lists.
#[derive(Default)]
struct MadeMoves(Vec<(Vec<Wire>, usize)>);

impl StoredMove {
    /// Stands for what a seed means to [`Pass::draw`] and [`Pass::destinations`], and for the order and the form of the
    /// planes. A manifest records it, and a move of another version is not taken.
    pub const VERSION: u32 = 1;

    /// Makes the move that takes each row to its place. **The `places` must be the rows' numbers in some order, whatever
    /// the data**: those of the table, or those of their chunk. The `name` tells it from the job's other moves.
    ///
    /// The places go through the first two passes, and are then opened to the last pair alone. Nothing else can be
    /// opened in that order, since no wire in it leaves this type.
    pub fn make(c: &mut Circuit, layout: MoveLayout, name: usize, places: &[Wire]) -> StoredMove {
        StoredMove::make_beside(c, layout, name, places, &[])
    }

    /// The same. Some `wires` that are to go [forward](StoredMove::forward) take the first two passes with the places.
    pub fn make_beside(
        c: &mut Circuit,
        layout: MoveLayout,
        name: usize,
        places: &[Wire],
        wires: &[Wire],
    ) -> StoredMove {
        let (from, [first, second, last], listing) = (layout.from, layout.shares(), layout.listing());
        let places = if places.is_empty() { &[Wire::ZERO] } else { places };
        // Wires that are ready early wait for the seeds, and so share their passes with the places.
        let latest = places.iter().copied().max_by_key(|&bit| c.depth(bit)).expect("there is a bit");
        let (name, start) = (digest(&("stored move", name, layout, places)), c.slice(latest, 0, 1));
        let seeds = [first, second]
            .map(|share| c.by_pair(share, PairRule::Seed { name }, from.with_len(1), &[start]));
        let mut made = StoredMove { layout, seeds, chunks: Wire::ZERO, places: Wire::ZERO };

        let shuffled =
            (0..2).fold([places, wires].concat(), |wires, pass| made.through(c, pass, false, wires));
        let numbers = c.on_rows(RowOp::Reveal { share: last }, &[], from, &shuffled[..places.len()]);
        let mut slots = c.by_pair(last, PairRule::Slots(listing), from, &numbers);
        if layout.deals() {
            made.chunks = c.by_pair(last, PairRule::Chunks(listing), from, &numbers);
            slots = c.route(&exchange(from.chunks, listing.to.chunks, listing.slot_len()), &[slots]);
        }
        let arrived = c.shape(slots).expect("slots are no constant");
        made.places = c.by_pair(last, PairRule::Places(listing), arrived, &[slots]);
        made
    }

    /// The planes to store. They must be one whole group of the job's outputs, which then keeps its shares as they are.
    pub fn planes(&self, c: &mut Circuit) -> Vec<Wire> {
        let (layout, from) = (&self.layout, self.layout.from);
        let lists = layout.to().with_len(layout.listing().places_len());
        let places = c.rechunk(lists, self.places, from.with_len(layout.places_len()));
        let mut parts = Vec::from(self.seeds.map(|seed| (seed, SEED_BITS)));
        parts.extend([(self.chunks, layout.chunks_len()), (places, layout.places_len())]);
        let (used, len) = (parts.iter().map(|part| part.1).sum::<usize>(), layout.plane_len);
        parts.push((Wire::ZERO, layout.plane_count() * len - used));
        let all = c.concat(from.chunks, &parts);
        let planes = Vec::from_iter((0..layout.plane_count()).map(|plane| c.slice(all, plane * len, len)));
        c.notes::<MadeMoves>().0.push((planes.clone(), layout.holder));
        planes
    }

    /// Reads the dataset with this number, which [`StoredMove::planes`] made under the same layout.
    pub fn load(c: &mut Circuit, layout: MoveLayout, dataset: usize) -> StoredMove {
        let mut read = |start, len, to| read_spread(c, &layout, dataset, start..start + len, to);
        let of_each = |len| layout.from.with_len(len);
        let seeds = [0, SEED_BITS].map(|start| read(start, SEED_BITS, of_each(SEED_BITS)));
        let (chunks_len, lists) = (layout.chunks_len(), layout.to().with_len(layout.listing().places_len()));
        let chunks =
            if layout.deals() { read(SEEDS_BITS, chunks_len, of_each(chunks_len)) } else { Wire::ZERO };
        StoredMove {
            layout,
            seeds,
            chunks,
            places: read(SEEDS_BITS + chunks_len, layout.places_len(), lists),
        }
    }

    /// Its sizes.
    pub fn layout(&self) -> &MoveLayout {
        &self.layout
    }

    /// The wires, with each row at its place. Places that no row takes are zero.
    pub fn forward(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        self.unless_unchanged(wires, |wires| {
            (0..3).fold(wires, |wires, pass| self.through(c, pass, false, wires))
        })
    }

    /// The inverse of [`StoredMove::forward`]. The rows that it drops are zero.
    pub fn back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        self.unless_unchanged(wires, |wires| {
            (0..3).rfold(wires, |wires, pass| self.through(c, pass, true, wires))
        })
    }

    /// A constant is the same in any order.
    fn unless_unchanged(&self, wires: &[Wire], moved: impl FnOnce(Vec<Wire>) -> Vec<Wire>) -> Vec<Wire> {
        let keeps_all = self.layout.to().rows() == self.layout.from.rows();
        let stays = |wire: Wire| wire == Wire::ZERO || wire == Wire::ONE && keeps_all;
        let mut moved = moved(wires.iter().copied().filter(|&wire| !stays(wire)).collect()).into_iter();
        wires
            .iter()
            .map(|&wire| if stays(wire) { wire } else { moved.next().expect("it was moved") })
            .collect()
    }

    /// The wires after the pass with this number, or before it if it is to be undone.
    fn through(&self, c: &mut Circuit, number: usize, undoes: bool, wires: Vec<Wire>) -> Vec<Wire> {
        let (layout, listing) = (&self.layout, self.layout.listing());
        let (source, controls, slot, deals, to) = match self.seeds.get(number) {
            Some(&seed) => {
                let slot = layout.across.map_or(layout.from.len, |across| across.slots[0]);
                (Source::Seed, [seed; 2], slot, listing.from.chunks > 1, layout.from)
            }
            None => {
                (Source::List(listing), [self.chunks, self.places], listing.slot, layout.deals(), layout.to())
            }
        };
        let step = |c: &mut Circuit, deals: bool, shape: Shape, wires: &[Wire]| {
            let (share, control) = (layout.shares()[number], controls[usize::from(!deals)]);
            let pass = Pass { share, source, shape: listing.from, slot, deals, undoes };
            let control = (control, c.shape(control).expect("a seed or a list is no constant"));
            c.on_rows_under(RowOp::Permute(pass), &[control], shape, wires)
        };
        if !deals {
            return step(c, false, layout.from, &wires);
        }
        let [start, end] = if undoes { [to, layout.from] } else { [layout.from, to] };
        let route = exchange(start.chunks, end.chunks, slot);
        let dealt = step(c, !undoes, start, &wires);
        let arrived = Vec::from_iter(dealt.into_iter().map(|wire| c.route(&route, &[wire])));
        step(c, undoes, route.shape(), &arrived)
    }
}

/// Each of so many `senders` has `len` bits for each of so many `receivers`.
fn exchange(senders: usize, receivers: usize, len: usize) -> Route {
    let from = Shape::new(senders, receivers * len);
    Route::transposed(from, Steps::chunks(from), len, receivers, Shape::new(receivers, senders * len))
}

/// These `bits` of each chunk of a dataset whose planes lie end to end, one chunk after another, cut to the shape `to`.
fn read_spread(
    c: &mut Circuit,
    layout: &MoveLayout,
    dataset: usize,
    bits: std::ops::Range<usize>,
    to: Shape,
) -> Wire {
    let (shape, len) = (layout.from.with_len(layout.plane_len), layout.plane_len);
    let planes = bits.start / len..bits.end.div_ceil(len);
    let piece = |chunk: usize, plane: usize| {
        let (start, end) = (bits.start.max(plane * len), bits.end.min((plane + 1) * len));
        Piece::Range { source: plane - planes.start, chunk, start: start - plane * len, len: end - start }
    };
    let pieces = (0..shape.chunks).flat_map(|chunk| planes.clone().map(move |plane| piece(chunk, plane)));
    let route = Route::packed(vec![shape; planes.len()], pieces, to);
    let sources = Vec::from_iter(planes.map(|plane| c.stored(dataset, plane, shape)));
    c.route(&route, &sources)
}

impl Circuit {
    /// A wire that is known to the holders of `share`, who work it out from `controls` of this `shape`.
    fn by_pair(&mut self, share: usize, rule: PairRule, shape: Shape, controls: &[Wire]) -> Wire {
        let operands = controls.iter().map(|&wire| self.materialise(wire, shape)).collect();
        self.add(
            Op::Rows(Arc::new(RowOp::ByPair { share, rule })),
            operands,
            shape.with_len(rule.result_len()),
        )
    }

    /// The share that has the lists, if these wires are the planes of a stored move.
    pub(crate) fn holder_of(&mut self, wires: &[Wire]) -> Option<usize> {
        self.notes::<MadeMoves>().0.iter().find(|(planes, _)| planes == wires).map(|&(_, holder)| holder)
    }
}
