//! Oblivious sorting: by a network, with nothing but the AND gate, or by a shuffle where that is allowed and cheaper.
//! After a shuffle the keys are [compared](crate::sample), unless they are so narrow that [counting](crate::counting_sort) costs less.
//!
//! In the network, each task sorts its own rows by Batcher's merge exchange (Knuth, volume 3, algorithm 5.2.2M),
//! which suits any number of rows, and the sorted runs are then [merged](crate::merge). A small
//! table is sorted by comparing all pairs of rows at once, in far fewer rounds.

use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Shape, Wire};

use crate::add::{add_rippled, subtract};
use crate::block_compaction::{self, BlockCompaction};
use crate::compact::{Packed, prefix_sum};
use crate::compare::{equal, less_within};
use crate::counting_sort::{self, Passes, Reach};
use crate::merge::merge_all;
use crate::network::runs::{Pool, Run};
use crate::network::{Lanes, Packing, Tiler, Tiling, exchange};
pub use crate::placement::Placement;
use crate::sample;
use crate::word::{self, bits_for};

/// The most gates to spend on comparing all pairs: a quarter of a second of one core, where the
/// network would wait for well over one.
const MAX_RANKING_GATES: usize = 1 << 28;
/// A task that has done this many gates ends, which bounds what a crash can lose.
const MAX_TASK_GATES: usize = 1 << 31;
/// In smaller tasks, too much of a shuffle's slots and buckets is padding.
const LEAST_SHUFFLED_ROWS: usize = 1 << 18;
/// A splitter's rank strays by as many rows however many buckets there are. With more than so many, the room for that is
/// most of what the buckets hand on, so tasks first grow to so many times their usual size.
const MANY_BUCKETS: usize = 64;
const MAX_BUCKET_GROWTH: usize = 2;
/// A table that shrinks by more than this is compacted before it is sorted.
const MAX_THINNING: usize = 2;
/// Stands in for the payload of a sort that may be asked to move several.
const USUAL_PAYLOAD_BITS: usize = 64;

/// To put a row in a given place takes about so many gates for each bit of that place, and for each wire. Both allow for
/// a shuffle's gates being slower than others.
const GATES_TO_PLACE: usize = 12;
const GATES_TO_SHUFFLE: usize = 6;

/// More wires than these pay for a place of each row. A forced shuffle has a lower bound, so that small tests meet both ways.
const MAX_WIRES_IN_BLOCKS: usize = 56;
const FORCED_WIRES_IN_BLOCKS: usize = 32;
/// About the rounds that a compaction by blocks takes. The second figure has only its shuffle, and what is opened.
const ROUNDS_IN_BLOCKS: u64 = 70;
const ROUNDS_TO_SHUFFLE_BLOCKS: u64 = 20;
/// A counting sort of a wider key never pays.
const MAX_COUNTED_BITS: usize = 18;
/// A forced shuffle counts up to so many, so that small tests meet both ways.
const FORCED_COUNTED_BITS: usize = 7;

/// A table to be sorted or merged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rows {
    /// The shape of every wire.
    pub shape: Shape,
    /// An unsigned number, least significant bit first.
    pub key: Vec<Wire>,
    /// What moves along with the key. Constants, and wires that are in the key too, cost nothing.
    pub payload: Vec<Wire>,
}

/// The rows in ascending order of their keys, in the same shape. Equal keys come in no stated order.
///
/// The network takes about `n/4 * log2(n)^2` comparators, of two gates for each key bit and one for each wire.
/// After a shuffle it takes about `1.2 n * log2(n)` comparisons, of a gate for each bit of the key and of a row's number.
pub fn sort(c: &mut Circuit, rows: &Rows) -> Rows {
    c.note_sort(rows.shape.rows());
    let (packing, tables) = Packing::new(&[rows]);
    match shuffled_sort(c, rows.shape, tables[0].key_bits, tables[0].wires.len()) {
        Some((sizes, Some(passes))) => packing.unpack(&counting_sort::sort(c, &tables[0], &passes, &sizes)),
        Some((sizes, None)) => packing.unpack(&sample::sort(c, &tables[0], &sizes)),
        None => sort_tiled(c, rows, rows.shape, &Tiling::usual, MAX_RANKING_GATES),
    }
}

/// Where the rows of a stable sort came from.
#[derive(Clone)]
pub struct Origins(Way);

#[derive(Clone)]
enum Way {
    /// In each sorted row, the number that it had.
    Numbers(Vec<Wire>),
    Counted(Vec<Placement>),
    Compared(Box<sample::Sorting>),
}

impl Origins {
    /// Set where any of some sorted `wires` of this `shape` differs from the row before. Row 0 may leave it clear.
    pub fn changes(&self, c: &mut Circuit, shape: Shape, wires: &[Wire]) -> Wire {
        if let Way::Compared(sorting) = &self.0
            && let Some(changes) = sorting.changes(c, wires)
        {
            return changes;
        }
        let own = Vec::from_iter(wires.iter().copied().filter(|wire| wire.as_constant().is_none()));
        let previous = Vec::from_iter(own.iter().map(|&wire| c.shift_rows(shape, wire, 1)));
        !equal(c, &own, &previous)
    }
}

/// As [`sort`], but equal keys keep their order. Also gives what [`unsort`] needs.
///
/// Sorts by one key share their comparisons, whatever else they move.
pub fn sort_stably(c: &mut Circuit, rows: &Rows) -> (Rows, Origins) {
    c.note_sort(rows.shape.rows());
    let (packing, tables) = Packing::new(&[rows]);
    let (table, key_bits) = (&tables[0], tables[0].key_bits);
    match shuffled_sort(c, rows.shape, key_bits, key_bits + USUAL_PAYLOAD_BITS) {
        Some((sizes, None)) => {
            let (sorted, sorting) = sample::sort_undoably(c, table, &sizes);
            (packing.unpack(&sorted), Origins(Way::Compared(Box::new(sorting))))
        }
        Some((sizes, Some(passes))) => {
            let moves = counting_sort::placements(c, rows.shape, table.key(), &passes, &sizes);
            let wires = moves.iter().fold(table.wires.clone(), |wires, pass| pass.forward(c, &wires));
            (packing.unpack(&Lanes { wires, ..*table }), Origins(Way::Counted(moves)))
        }
        None => {
            let numbers = sample::tags(c, rows.shape);
            let tagged = Rows { key: [&numbers[..], &rows.key].concat(), ..rows.clone() };
            let mut sorted = sort_tiled(c, &tagged, rows.shape, &Tiling::usual, MAX_RANKING_GATES);
            let numbers = sorted.key.drain(..numbers.len()).collect();
            (sorted, Origins(Way::Numbers(numbers)))
        }
    }
}

/// As [`sort_stably`], but each run of rows that begins at `first` is sorted in its own place. That takes fewer gates than
/// to put the runs' numbers in the key. `None` unless the table is to be shuffled.
pub fn sort_runs(c: &mut Circuit, rows: &Rows, first: Wire) -> Option<(Rows, Origins)> {
    let (packing, tables) = Packing::new(&[rows]);
    (first.as_constant().is_none() && tables[0].key_bits > 0).then_some(())?;
    let key_bits = tables[0].key_bits + sample::ROUNDING_BITS;
    let sizes = shuffled_sizes(c, rows.shape, key_bits, key_bits + USUAL_PAYLOAD_BITS)?;
    c.note_sort(rows.shape.rows());
    let (sorted, sorting) = sample::sort_runs(c, &tables[0], first, &sizes);
    Some((packing.unpack(&sorted), Origins(Way::Compared(Box::new(sorting)))))
}

/// Wires in the order that [`sort_stably`] made, back in the order before it.
///
/// A sort that shuffled is retraced, which opens nothing, and takes four gates for each wire and shuffle.
pub fn unsort(c: &mut Circuit, shape: Shape, origins: &Origins, wires: &[Wire]) -> Vec<Wire> {
    match &origins.0 {
        Way::Compared(sorting) => sorting.undo(c, wires),
        Way::Counted(moves) => moves.iter().rfold(wires.to_vec(), |wires, pass| pass.back(c, &wires)),
        Way::Numbers(numbers) => match placement(c, shape, numbers) {
            Some(placement) => placement.forward(c, wires),
            None => {
                let rows = Rows { shape, key: numbers.clone(), payload: wires.to_vec() };
                sort_tiled(c, &rows, shape, &Tiling::usual, MAX_RANKING_GATES).payload
            }
        },
    }
}

/// Each row's place in the order that [`sort_stably`] gives by this `key`. They are a permutation whatever the key.
pub fn ranks(c: &mut Circuit, shape: Shape, key: &[Wire]) -> Vec<Wire> {
    let (sorted, origins) = sort_stably(c, &Rows { shape, key: key.to_vec(), payload: Vec::new() });
    if let Way::Counted(moves) = &origins.0
        && let Some((last, earlier)) = moves.split_last()
    {
        return unsort(c, shape, &Origins(Way::Counted(earlier.to_vec())), last.places());
    }
    // They are public, and would otherwise be made in the job's first stage, and kept.
    let start = origins.changes(c, shape, &sorted.key[sorted.key.len().saturating_sub(1)..]);
    let numbers = Vec::from_iter(sample::tags(c, shape).into_iter().map(|bit| c.after(bit, start)));
    unsort(c, shape, &origins, &numbers)
}

/// The moves of a stable sort by `key`, if that is best done by counting. Going back then costs no more than the wires.
pub fn counting_passes(c: &mut Circuit, shape: Shape, key: &[Wire]) -> Option<Vec<Placement>> {
    let key = Vec::from_iter(key.iter().copied().filter(|bit| bit.as_constant().is_none()));
    counting_passes_below(c, shape, &key, usize::MAX)
}

/// The same for a key that is less than `values`.
pub fn counting_passes_below(
    c: &mut Circuit,
    shape: Shape,
    key: &[Wire],
    values: usize,
) -> Option<Vec<Placement>> {
    if key.is_empty() {
        return Some(Vec::new());
    }
    let (sizes, passes) = shuffled_sort(c, shape, key.len(), key.len() + USUAL_PAYLOAD_BITS)?;
    let mut passes = passes?;
    let top = passes.digits.last_mut()?;
    top.values = top.values.min(values.div_ceil(1 << (key.len() - top.bits)));
    c.note_sort(shape.rows());
    Some(counting_sort::placements(c, shape, key, &passes, &sizes))
}

/// The way to each row's place and back, unless a table of this shape is not to be shuffled.
/// **The `places` must be the rows' numbers in some order, whatever the data.**
pub fn placement(c: &mut Circuit, shape: Shape, places: &[Wire]) -> Option<Placement> {
    wide_placement(c, [shape; 2], places, 0)
}

/// The same `to` the first places alone, in tasks that have room for so many `wires`.
pub(crate) fn wide_placement(
    c: &mut Circuit,
    [shape, to]: [Shape; 2],
    places: &[Wire],
    wires: usize,
) -> Option<Placement> {
    let sizes = shuffled_sizes(c, shape, places.len(), places.len() + wires.max(USUAL_PAYLOAD_BITS))?;
    Some(Placement::new(c, [shape, to], places, sizes.shape))
}

/// For each row, a place that brings those with `keep` to the front, in their order. The others count down from the end,
/// so the places are a permutation of all rows whatever is kept.
pub fn places_at_front(c: &mut Circuit, shape: Shape, keep: Wire) -> Vec<Wire> {
    let rank = prefix_sum(c, shape, &[keep], bits_for(shape.rows() as u128 - 1)).before;
    places_by_ranks(c, shape, keep, &rank)
}

/// The same, given how many rows with `keep` lie before each row.
pub(crate) fn places_by_ranks(c: &mut Circuit, shape: Shape, keep: Wire, rank: &[Wire]) -> Vec<Wire> {
    let (last, row) = (shape.rows() as u128 - 1, sample::tags(c, shape));
    let width = bits_for(last);
    let from_end = subtract(c, &word::constant(last, width), &row, width);
    let from_end = word::mask(c, !keep, &from_end);
    add_rippled(c, rank, &from_end, Wire::ZERO, width)
}

/// The way to those places and back, if it costs less for so many `wires` than a network `to` that shape does.
pub(crate) fn way_to_front(
    c: &mut Circuit,
    shape: Shape,
    keep: Wire,
    wires: usize,
    to: Shape,
) -> Option<Placement> {
    let [width, layers] = [shape.rows(), to.rows().min(shape.rows())].map(|rows| bits_for(rows as u128 - 1));
    let pays = c.shuffles == Shuffles::Always
        || GATES_TO_PLACE * width + GATES_TO_SHUFFLE * wires < wires * layers / 2;
    let places = (pays && would_shuffle(c, shape, width, width + USUAL_PAYLOAD_BITS))
        .then(|| places_at_front(c, shape, keep))?;
    wide_placement(c, [shape, to], &places, 0)
}

/// As [`compact`](crate::compact::compact), but by a shuffle where that takes fewer gates: of blocks, or of the rows if they are wide.
pub fn compact(c: &mut Circuit, from: Shape, keep: Wire, wires: &[Wire], to: Shape) -> Packed {
    match by_blocks(c, from, keep, wires.len(), to) {
        Some(blocks) => blocks.compact(c, wires),
        None => compact_in_turns(c, from, keep, &[wires], to),
    }
}

/// About what [`compact`] weighs for each row of a long table, its rounds included. `None` if the circuit may not shuffle.
pub fn gates_to_compact(c: &Circuit, from: Shape, wires: usize) -> Option<usize> {
    let for_rounds = c.costs.weigh(0, ROUNDS_IN_BLOCKS) as usize / from.rows();
    (c.shuffles != Shuffles::Never).then_some(
        block_compaction::GATES_FOR_PLACES + block_compaction::GATES_FOR_A_WIRE * wires + for_rounds,
    )
}

/// The way to the front for whole blocks, if it costs least to take so many `wires` `to` that shape.
fn by_blocks(c: &mut Circuit, from: Shape, keep: Wire, wires: usize, to: Shape) -> Option<BlockCompaction> {
    let layers = block_compaction::LAYERS.min(from.len.trailing_zeros());
    let by_blocks = block_compaction::GATES_FOR_A_WIRE * wires;
    let by_network = wires * (bits_for(to.rows().min(from.rows()) as u128 - 1) + 2) / 2;
    let pays = match c.shuffles {
        Shuffles::Never => false,
        Shuffles::Always => layers > 0 && wires <= FORCED_WIRES_IN_BLOCKS,
        _ => {
            let saved = (by_network.saturating_sub(by_blocks) * from.rows()) as u64;
            layers == block_compaction::LAYERS
                && wires <= MAX_WIRES_IN_BLOCKS
                && saved > c.costs.weigh(0, ROUNDS_TO_SHUFFLE_BLOCKS)
        }
    };
    (pays && c.shape(keep).is_some()).then(|| BlockCompaction::new(c, [from, to], keep, layers, wires))?
}

/// The same, but a shuffle moves each group of wires only once the one before has arrived. So less waits between stages.
pub fn compact_in_turns(c: &mut Circuit, from: Shape, keep: Wire, groups: &[&[Wire]], to: Shape) -> Packed {
    let wires = groups.concat();
    let Some(way) = way_to_front(c, from, keep, wires.len(), to) else {
        return crate::compact::compact(c, from, keep, &wires, to);
    };
    let first = way.forward(c, &[&[keep], groups[0]].concat());
    let (valid, mut wires) = (first[0], word::mask(c, first[0], &first[1..]));
    for group in &groups[1..] {
        let start = c.end_of(*wires.last().unwrap_or(&valid), from);
        let group = Vec::from_iter(group.iter().map(|&wire| c.after(wire, start)));
        let moved = way.forward(c, &group);
        wires.extend(word::mask(c, valid, &moved));
    }
    Packed { valid, wires }
}

/// As [`sort`], for a table of which only the `valid` rows matter, and which has no more of them than fit in `most`.
/// Others are dropped on the way, so that the result has about that shape. Equal keys keep their order. `None` unless it pays, which takes a shuffle.
pub fn sort_thinned(c: &mut Circuit, rows: &Rows, valid: Wire, most: Shape) -> Option<Rows> {
    let (packing, tables) = Packing::new(&[rows]);
    let (sizes, passes) = shuffled_sort(c, most, tables[0].key_bits, tables[0].wires.len())?;
    if passes.is_some() && c.shuffles != Shuffles::Always {
        return None;
    }
    let (kept, all) = (sizes.shape.rows(), rows.shape.rows());
    // Each task shuffles the rows that are to be dropped too, which must not make it too large.
    (kept < all - all / 10 && all <= MAX_THINNING * kept).then(|| {
        c.note_sort(kept);
        let to = Shape::new(kept.div_ceil(most.len), most.len);
        packing.unpack(&sample::sort_thinned(c, &tables[0], valid, &sizes, to))
    })
}

/// How to cut up a table that is sorted by shuffling, if that is the way to take.
fn shuffled_sizes(c: &Circuit, shape: Shape, key_bits: usize, width: usize) -> Option<sample::Sizes> {
    shuffled_sort(c, shape, key_bits, width).map(|(sizes, _)| sizes)
}

/// The same, with the passes of a counting sort if those cost less than comparisons.
fn shuffled_sort(
    c: &Circuit,
    shape: Shape,
    key_bits: usize,
    width: usize,
) -> Option<(sample::Sizes, Option<Passes>)> {
    let rows = shape.rows();
    if c.shuffles == Shuffles::Never || key_bits == 0 || rows < 2 {
        return None;
    }
    // A forced shuffle spans tasks if its table does, so that small tests meet all of it.
    let is_forced = c.shuffles == Shuffles::Always;
    let tasks = rows.div_ceil(Tiling::usual(rows, width).rows.max(LEAST_SHUFFLED_ROWS));
    let tasks = tasks.min(MANY_BUCKETS.max(tasks.div_ceil(MAX_BUCKET_GROWTH)));
    let tasks = if is_forced { tasks.max(shape.chunks.min(4)) } else { tasks };
    let sizes = sample::Sizes::new(c.costs, rows, tasks.next_power_of_two(), key_bits, width);
    let passes = (key_bits <= if is_forced { FORCED_COUNTED_BITS } else { MAX_COUNTED_BITS })
        .then(|| Passes::new(c.costs, shape, Reach::Table, 1 << key_bits, width - key_bits))
        .filter(|passes| is_forced || passes.cost < sizes.cost);
    let cost = passes.as_ref().map_or(sizes.cost, |passes| passes.cost);
    (is_forced || cost < network_cost(c, rows, key_bits, width)).then_some((sizes, passes))
}

/// Whether [`sort`] would shuffle a table of this shape, with so many wires in its key and in all.
pub fn would_shuffle(c: &Circuit, shape: Shape, key_bits: usize, width: usize) -> bool {
    shuffled_sizes(c, shape, key_bits, width).is_some()
}

/// About what the cheapest way to sort so many `rows` by a key of so many bits weighs, if nothing moves with the key.
pub fn least_cost(c: &Circuit, rows: usize, key_bits: usize) -> u64 {
    match shuffled_sort(c, Shape::single(rows), key_bits, key_bits) {
        Some((_, Some(passes))) => passes.cost,
        Some((sizes, None)) => sizes.cost,
        None => network_cost(c, rows.max(1), key_bits, key_bits),
    }
}

fn comparator_cost(key_bits: usize, width: usize) -> usize {
    key_bits + key_bits / 2 + width
}

/// About what the network costs.
fn network_cost(c: &Circuit, rows: usize, key_bits: usize, width: usize) -> u64 {
    let levels = bits_for(rows as u128 - 1) as u64;
    let (comparators, layers) =
        (rows as u64 * levels * levels.saturating_sub(1) / 4, levels * (levels + 1) / 2);
    c.costs.weigh(
        comparators * comparator_cost(key_bits, width) as u64,
        layers * (bits_for(key_bits as u128) as u64 + 2),
    )
}

/// The first `count` rows of [`sort`], or all if there are fewer, in one chunk.
///
/// Takes about `n/4 * log2(2 * count)^2` comparators, or after a shuffle one comparison for each row.
pub fn smallest(c: &mut Circuit, rows: &Rows, count: usize) -> Rows {
    c.note_sort(rows.shape.rows());
    let to = Shape::single(count.min(rows.shape.rows()));
    let (packing, tables) = Packing::new(&[rows]);
    let Some(sifting) = sifting(c, &tables[0], count) else {
        return sort_tiled(c, rows, to, &Tiling::usual, MAX_RANKING_GATES);
    };
    let Lanes { shape, mut wires, key_bits } = sample::sift(c, &tables[0], &sifting);
    let (payload, tag_bits) = (wires.split_off(key_bits), key_bits - tables[0].key_bits);
    let Rows { key, payload, .. } =
        sort_tiled(c, &Rows { shape, key: wires, payload }, to, &Tiling::usual, MAX_RANKING_GATES);
    packing.unpack(&Lanes { shape: to, wires: [&key[tag_bits..], &payload].concat(), ..tables[0] })
}

/// How to drop most rows before the network looks for the smallest, if that is the way to take.
fn sifting(c: &Circuit, rows: &Lanes, count: usize) -> Option<sample::Sifting> {
    let (key_bits, width) = (rows.key_bits, rows.wires.len());
    (c.shuffles != Shuffles::Never && key_bits > 0 && count > 0).then_some(())?;
    let sifting = sample::Sifting::new(c.costs, rows.shape, count, key_bits, width)?;
    let (dropped, levels) = (rows.shape.chunks * (rows.shape.len - sifting.room), bits_for(count as u128));
    let saved = dropped * (levels * (levels + 1) + 2) / 4 * comparator_cost(key_bits, width);
    (c.shuffles == Shuffles::Always || sifting.cost < saved as u64).then_some(sifting)
}

/// The same rows, dealt into blocks of `block` rows that are each in order. Chunks and blocks are a
/// power of two long, and a chunk holds whole blocks.
pub fn sort_blocks(c: &mut Circuit, rows: &Rows, block: usize) -> Rows {
    c.note_sort(rows.shape.rows());
    let (packing, tables) = Packing::new(&[rows]);
    let (len, blocks) = (rows.shape.len, rows.shape.len / block);
    let sorter = Sorter { count: len, tiler: &Tiling::usual, ranking_gates: 0 };
    let interleaved = sorter.sort_chunks(c, tables[0].clone(), blocks);
    packing.unpack(&interleaved.map(len, |wire| {
        (0..blocks.ilog2()).fold(wire, |wire, _| {
            let (even, odd) = c.unzip(wire, 1);
            c.concat(rows.shape.chunks, &[(even, len / 2), (odd, len / 2)])
        })
    }))
}

/// As many of the smallest rows as fit in `to`.
pub(crate) fn sort_tiled(
    c: &mut Circuit,
    rows: &Rows,
    to: Shape,
    tiler: Tiler<'_>,
    ranking_gates: usize,
) -> Rows {
    let (packing, tables) = Packing::new(&[rows]);
    let mut pool = Pool { tables };
    if to.rows() == 0 {
        return packing.unpack(&Lanes { shape: to, ..pool.tables[0].map(0, |_| Wire::ZERO) });
    }
    let mut run = Run::new(0, 0..rows.shape.rows());
    if pool.tables[0].key_bits > 0 {
        run = Sorter { count: to.rows(), tiler, ranking_gates }.sort(c, &mut pool, &run);
    }
    packing.unpack(&pool.load(c, &run.read(0..to.rows() as isize), to))
}

struct Sorter<'a> {
    /// How many of the smallest rows are wanted.
    count: usize,
    tiler: Tiler<'a>,
    ranking_gates: usize,
}

impl Sorter<'_> {
    fn sort(&self, c: &mut Circuit, pool: &mut Pool, rows: &Run) -> Run {
        let len = (self.tiler)(rows.len(), pool.width()).rows.min(rows.len());
        let shape = Shape::new(rows.len().div_ceil(len), len);
        let loaded = pool.load(c, &rows.read(0..shape.rows() as isize), shape);
        let table = pool.add(self.sort_chunks(c, loaded, 1));

        let kept = self.count.min(len);
        let run =
            |chunk: usize| Run::new(table, chunk * kept..chunk * kept + kept.min(rows.len() - chunk * len));
        let runs = (0..shape.chunks).map(run);
        if shape.chunks > 1 && 16 * kept <= len {
            let survivors = runs.fold(Run::default(), |all, next| all.followed_by(&next));
            return self.sort(c, pool, &survivors);
        }
        merge_all(c, pool, runs.collect(), self.tiler)
    }

    /// After the round for `gap`, the rows that are `gap` apart are sorted sequences, of which only
    /// the first `count` rows can be wanted.
    fn sort_chunks(&self, c: &mut Circuit, mut rows: Lanes, last_gap: usize) -> Lanes {
        let (mut gap, mut gates) = (rows.shape.len.next_power_of_two() / 2, 0);
        while gap >= last_gap {
            if rows.shape.chunks == 1 && last_gap == 1 && self.is_cheap_to_rank(&rows) {
                return by_rank(c, &rows, self.count.min(rows.shape.len));
            }
            if gates > MAX_TASK_GATES {
                (rows, gates) = (rows.map(rows.shape.len, |wire| c.cut(wire)), 0);
            }
            let layer_gates = rows.shape.len / 2 * (2 * rows.key_bits + rows.wires.len());
            gates += layer_gates * bits_for((rows.shape.len / gap) as u128);
            rows = merge_interleaved(c, &rows, gap).resized(c, rows.shape.len.min(self.count * gap));
            gap /= 2;
        }
        rows
    }

    fn is_cheap_to_rank(&self, rows: &Lanes) -> bool {
        let len = rows.shape.len;
        let gates_for_each_row = len * 2 * rows.key_bits + self.count.min(len) * rows.wires.len();
        len.saturating_mul(gates_for_each_row) <= self.ranking_gates
    }
}

/// Given that rows `2 * gap` apart are in order, puts rows `gap` apart in order. Adds some rows of
/// zeros at the end.
fn merge_interleaved(c: &mut Circuit, rows: &Lanes, gap: usize) -> Lanes {
    let len = rows.shape.len;
    let evens = len / (2 * gap) * gap + gap.min(len % (2 * gap));
    let (mut even, mut odd) = rows.resized(c, len.next_multiple_of(2 * gap)).unzip(c, gap);
    (even, odd) = exchange_ahead(c, &even, &odd, 0, len - evens);
    let mut ahead = len.next_power_of_two() / 4;
    while ahead >= gap {
        (odd, even) = exchange_ahead(c, &odd, &even, ahead, evens - ahead);
        ahead /= 2;
    }
    even.zip(c, &odd, gap)
}

/// Compares the first `count` rows of `low` with the rows of `high` that are `ahead` places on.
fn exchange_ahead(c: &mut Circuit, low: &Lanes, high: &Lanes, ahead: usize, count: usize) -> (Lanes, Lanes) {
    let (len, ahead) = (low.shape.len as isize, ahead as isize);
    let (lesser, greater) = (low.resized(c, count), high.window(c, ahead..ahead + count as isize));
    let change = exchange(c, &lesser, &greater);
    let (of_low, of_high) = (change.window(c, 0..len), change.window(c, -ahead..len - ahead));
    (low.xor(c, &of_low), high.xor(c, &of_high))
}

/// The first `count` rows of one chunk. Each row's rank is the number of rows that come before it,
/// and the result's row `r` is the sum of the rows whose rank is `r`.
fn by_rank(c: &mut Circuit, rows: &Lanes, count: usize) -> Lanes {
    // Moves are slow on blocks of an odd length. The added rows rank after all others.
    let len = if rows.shape.len > 64 { rows.shape.len.next_multiple_of(16) } else { rows.shape.len };
    let is_added = !c.rows_below(Shape::single(len), rows.shape.len);
    let rows = rows.resized(c, len);
    let key: Vec<Wire> = rows.key().iter().map(|&wire| c.xor(wire, is_added)).collect();

    // Place `other * len + own` of a square compares two rows. Ties go by position.
    let square = Shape::single(len * len);
    let other_is_later = c.each_chunk(square, |place| place / len >= place % len);
    let mut own = vec![!other_is_later];
    own.extend(key.iter().map(|&wire| c.tile(wire, len)));
    let mut other = vec![Wire::ZERO];
    other.extend(key.iter().map(|&wire| c.spread(wire, len)));
    let comes_before = less_within(c, &other, &own, 0);
    let rank = sum_lines(c, comes_before, len);

    let rank: Vec<Wire> = rank.iter().map(|&wire| c.tile(wire, count)).collect();
    let wanted = |bit: usize| {
        let line_bit = c.row_index_bit(Shape::single(count), bit as u32);
        c.spread(line_bit, len)
    };
    let wanted: Vec<Wire> = (0..rank.len()).map(wanted).collect();
    let is_wanted = equal(c, &rank, &wanted);
    rows.map(count, |wire| {
        let everywhere = c.tile(wire, count);
        let chosen = c.and(is_wanted, everywhere);
        c.parity(chosen, len)
    })
}

/// Adds up the `len` lines of a square of bits, whose sums are known to be less than `len`.
fn sum_lines(c: &mut Circuit, square: Wire, len: usize) -> Vec<Wire> {
    let (mut sums, mut lines) = (vec![square], len);
    while lines > 1 {
        let (upper, lower) = (lines.div_ceil(2) * len, lines / 2 * len);
        let top: Vec<Wire> = sums.iter().map(|&wire| c.slice(wire, 0, upper)).collect();
        let bottom = |&wire: &Wire| {
            let rest = c.slice(wire, upper, lower);
            c.concat(1, &[(rest, lower), (Wire::ZERO, upper - lower)])
        };
        let bottom: Vec<Wire> = sums.iter().map(bottom).collect();
        let width = (sums.len() + 1).min(bits_for(len as u128 - 1));
        (sums, lines) = (add_rippled(c, &top, &bottom, Wire::ZERO, width), lines.div_ceil(2));
    }
    sums
}
