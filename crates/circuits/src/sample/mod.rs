//! Sorting by a shuffle, and then by comparisons that are opened among the parties.
//!
//! Each row's number is added to its key, so no two keys are equal. After the shuffle the rows are then in a
//! uniformly random order whatever the data, and comparing any two of them tells nothing (Hamada et al., ICISC 2012).
//!
//! 1. The first rows are sorted, by one task or else by these same steps. Evenly spaced *splitters* are taken from them.
//! 2. Every row finds its *bucket* by a binary search of the splitters, and is dealt into a slot for it.
//! 3. One task sorts each bucket. Its first rows are from the sample, and their order is known.
//! 4. Each bucket lays its rows out by their ranks, and neighbours are added up, which closes the gaps.
//!
//! Only the shuffle and the comparisons send anything. `docs/shuffle.md` has the security argument.

mod prices;
mod segments;
mod sizes;
mod sorting;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use trefoil_gates::rows::{PLACE_BITS, Steer, list};
use trefoil_gates::{Circuit, Pattern, Piece, Route, Run, Shape, Steps, Wire};

use self::prices::Prices;
use self::sizes::{Buckets, Level};
pub(crate) use self::sizes::{Sifting, Sizes};
pub(crate) use self::sorting::Sorting;
use crate::add::subtract;
use crate::compact::prefix_sum;
use crate::compare::{less, less_within};
use crate::network::Lanes;
use crate::placement;
use crate::word::{self, constant};
pub(crate) use segments::ROUNDING_BITS;

/// Opened places or counts, and their shape in bits.
type List = (Wire, Shape);

/// The rows in ascending order of their keys, in the same shape. Equal keys keep their order.
pub(crate) fn sort(c: &mut Circuit, rows: &Lanes, sizes: &Sizes) -> Lanes {
    sort_undoably(c, rows, sizes).0
}

/// As [`sort`], with the way back.
pub(crate) fn sort_undoably(c: &mut Circuit, rows: &Lanes, sizes: &Sizes) -> (Lanes, Sorting) {
    let shuffled = shuffle(c, rows, &[], sizes.shape);
    sorted(c, rows, shuffled, sizes)
}

/// As [`sort_undoably`], but each run of rows that begins at `first` is sorted in its own place.
pub(crate) fn sort_runs(c: &mut Circuit, rows: &Lanes, first: Wire, sizes: &Sizes) -> (Lanes, Sorting) {
    let (shape, route) = (sizes.shape, Route::append(&[rows.shape], sizes.shape));
    let wires = placement::routed(c, &route, &rows.wires);
    // Each row that is added is a run of its own.
    let first = !c.route(&route, &[!first]);
    let name = segments::distinct_keys(c, shape, first, &wires[..rows.key_bits]);
    let shuffled = Lanes { shape, wires: c.shuffle(shape, &name, &wires), key_bits: name.len() };
    sorted(c, rows, (shuffled, name), sizes)
}

/// The `rows` in the order of the keys of a `shuffled` table, whose last wires they are.
fn sorted(
    c: &mut Circuit,
    rows: &Lanes,
    (shuffled, name): (Lanes, Vec<Wire>),
    sizes: &Sizes,
) -> (Lanes, Sorting) {
    let ordered = Ordered::new(c, &shuffled, sizes);
    let tag_bits = shuffled.wires.len() - rows.wires.len();
    let sorted = Lanes { wires: ordered.laid_out(c, rows.shape).split_off(tag_bits), ..*rows };
    let lanes = sorted.wires.iter().copied().zip(tag_bits..).collect();
    (sorted, Sorting { table: rows.shape, name, ordered, lanes })
}

/// The list of the numbers that have these open bits.
fn as_numbers(c: &mut Circuit, shape: Shape, bits: &[Wire]) -> List {
    if bits.is_empty() {
        return zeros(shape);
    }
    let controls: Vec<List> =
        [zeros(shape)].into_iter().chain(bits.iter().map(|&bit| (bit, shape))).collect();
    c.steer(Steer::Advance { by: 1 }, &controls)
}

/// As [`sort`], but only as many rows as `sizes` is for are left, which is fewer than there are. All `valid` rows
/// are among them: the caller vouches that they fit. Rows left over in `to` have a key of all ones.
pub(crate) fn sort_thinned(c: &mut Circuit, rows: &Lanes, valid: Wire, sizes: &Sizes, to: Shape) -> Lanes {
    let shape = sizes.shape.with_len(rows.shape.rows().div_ceil(sizes.shape.chunks));
    let is_kept = !marks(c, rows.shape, valid, sizes.shape.rows());
    let (mut shuffled, _) = shuffle(c, rows, &[is_kept], shape);

    // After the shuffle the marks lie in uniformly random places, so they too tell nothing. Added rows are not kept.
    let is_kept = shuffled.wires.remove(shuffled.key_bits);
    let gaps = (c.open(shape, !is_kept), shape);
    let gaps = c.steer(Steer::Advance { by: 1 }, &[zeros(shape), gaps]);
    let (order, starts) =
        (c.steer(Steer::Front { room: shape.len }, &[gaps]), c.steer(Steer::Starts { gaps: 2 }, &[gaps]));
    let route = bounds_route(starts.1);
    let bounds = (c.route(&route, &[starts.0]), route.shape());
    let kept =
        close(c, &shuffled, &[bounds, order], (sizes.shape.len, sizes::stray(shape.rows())), sizes.shape);

    let mut wires = Ordered::new(c, &kept, sizes).laid_out(c, to).split_off(kept.key_bits - rows.key_bits);
    let is_left_over = !c.rows_below(to, sizes.shape.rows());
    wires[..rows.key_bits].iter_mut().for_each(|wire| *wire = c.xor(*wire, is_left_over));
    Lanes { shape: to, wires, key_bits: rows.key_bits }
}

/// Marks all but exactly `kept` rows, **whatever the data**: the first rows that are not valid, and if there are too few
/// of those, the last valid ones. A query that is going to fail can have more valid rows than its plan allows.
fn marks(c: &mut Circuit, shape: Shape, valid: Wire, kept: usize) -> Wire {
    let (row, width) = (tags(c, shape), sizes::tag_bits(shape));
    let gaps_before = prefix_sum(c, shape, &[!valid], width).before;
    // A valid row comes after `kept` others just if `gaps_before < row + 1 - kept`. That side is public, and free.
    let (is_late, excess) =
        (!c.rows_below(shape, kept), subtract(c, &row, &constant(kept as u128 - 1, width), width));
    let excess = word::mask(c, is_late, &excess);
    let limit = word::mux(c, valid, &excess, &constant((shape.rows() - kept) as u128, width));
    less(c, &gaps_before, &limit)
}

/// From each chunk's [`Steer::Starts`] of two gaps, to the bounds of its first gap's rows among those of all chunks.
fn bounds_route(starts: Shape) -> Route {
    let (len, to) = (PLACE_BITS, starts.with_len(starts.chunks * 2 * PLACE_BITS));
    // Each earlier chunk's count is in both bounds, and its own in the second.
    let bounds = |own: usize| {
        let earlier = Steps { count: own, rows: starts.len };
        [
            Run::Cells { start: len, len, outer: earlier, inner: Steps::repeat(2) },
            Run::Zeros(len),
            Run::Rows { source: 0, start: own * starts.len + len, len },
            Run::Zeros(to.len - 2 * (own + 1) * len),
        ]
    };
    Route::of_runs(vec![starts], (0..starts.chunks).flat_map(bounds), to)
}

/// Shuffled rows whose order is known.
#[derive(Clone)]
struct Ordered {
    /// Of the shuffled table.
    shape: Shape,
    /// Each bucket in a chunk of its own, still shuffled.
    rows: Lanes,
    bounds: List,
    order: List,
    /// `None` if there is one bucket.
    dealing: Option<Dealing>,
}

/// How the rows got to their buckets.
#[derive(Clone)]
struct Dealing {
    /// Each shuffled row's bucket.
    gaps: List,
    slot: usize,
    margin: usize,
    /// In one chunk, the rows that end all buckets but the last.
    splitters: Lanes,
}

impl Ordered {
    fn new(c: &mut Circuit, rows: &Lanes, sizes: &Sizes) -> Ordered {
        let (rows, [bounds, known], dealing) = match &sizes.buckets {
            None => (rows.clone(), [all_rows(c, 1, sizes.shape.len), zeros(Shape::single(1))], None),
            Some(buckets) => {
                let (dealt, lists, dealing) = deal(c, rows, buckets, sizes.prices);
                (dealt, lists, Some(dealing))
            }
        };
        let order = order(c, &rows, [bounds, known], &sizes.levels, sizes.prices);
        Ordered { shape: sizes.shape, order, rows, bounds, dealing }
    }

    /// The sorted wires, tags and all, in the shape `to`.
    fn laid_out(&self, c: &mut Circuit, to: Shape) -> Vec<Wire> {
        let Ordered { shape, ref rows, bounds, order, .. } = *self;
        match &self.dealing {
            None => pick(c, rows, order, 0).map(to.len, |wire| c.rechunk(shape, wire, to)).wires,
            Some(dealing) => close(c, rows, &[bounds, order], (shape.len, dealing.margin), to).wires,
        }
    }
}

/// Lays the rows of all chunks end to end in `to`, given each chunk's bounds and order as for [`Steer::Lay`].
fn close(
    c: &mut Circuit,
    rows: &Lanes,
    controls: &[List],
    (stride, margin): (usize, usize),
    to: Shape,
) -> Lanes {
    let places = c.steer(Steer::Lay { stride, margin }, controls);
    let routes = closing_routes(rows.shape.with_len(stride), margin, to);
    let closed = pick(c, rows, places, 0).map(to.len, |window| {
        let layers: Vec<Wire> = routes.iter().map(|route| c.route(route, &[window])).collect();
        c.xor_all(&layers)
    });
    Lanes { shape: to, ..closed }
}

/// Fewer rows, among which are each chunk's smallest: those up to some row of a sample, and then any others.
/// Their numbers are left at the low end of their keys, so that ties need not be broken by the shuffle.
pub(crate) fn sift(c: &mut Circuit, rows: &Lanes, sifting: &Sifting) -> Lanes {
    let (shape, (key, payload)) = (rows.shape, rows.wires.split_at(rows.key_bits));
    let tagged = [&tags(c, shape), key].concat();
    let rows = Lanes { shape, wires: c.shuffle_chunks(shape, &tagged, payload), key_bits: tagged.len() };
    let (sample, bounds) =
        (keys(&rows).resized(c, sifting.sampled), all_rows(c, shape.chunks, sifting.sampled));
    let order = order(c, &sample, [bounds, zeros(shape.with_len(1))], &sifting.levels, sifting.prices);
    let last = sifting.count as isize - 1;
    let limit = pick(c, &sample, order, 0).window(c, last..last + 1);
    let gaps = search(c, &keys(&rows), &limit, sifting.prices);
    let kept = c.steer(Steer::Front { room: sifting.room }, &[gaps]);
    pick(c, &rows, kept, 0)
}

/// Each row's number.
pub(crate) fn tags(c: &mut Circuit, shape: Shape) -> Vec<Wire> {
    (0..sizes::tag_bits(shape) as u32).map(|bit| c.row_index_bit(shape, bit)).collect()
}

/// The rows with their numbers at the low end of their keys, shuffled. The rows that `shape` adds sort last.
/// The `marks` come after the key. They are to be opened, and so the shuffle is named after them too.
/// Also gives the wires of that name.
fn shuffle(c: &mut Circuit, rows: &Lanes, marks: &[Wire], shape: Shape) -> (Lanes, Vec<Wire>) {
    let (route, is_added) = (Route::append(&[rows.shape], shape), !c.rows_below(shape, rows.shape.rows()));
    let [key, marks, payload] = [rows.key(), marks, &rows.wires[rows.key_bits..]]
        .map(|wires| wires.iter().map(|&wire| c.route(&route, &[wire])).collect::<Vec<_>>());
    let mut tagged = tags(c, shape);
    tagged.extend(key.iter().map(|&wire| c.xor(wire, is_added)));
    let name = [&tagged[..], &marks].concat();
    (Lanes { shape, wires: c.shuffle(shape, &name, &payload), key_bits: tagged.len() }, name)
}

/// Each bucket in a chunk of its own, still shuffled; the buckets' bounds; and the order of their rows of the sample.
fn deal(c: &mut Circuit, rows: &Lanes, buckets: &Buckets, prices: Prices) -> (Lanes, [List; 2], Dealing) {
    let (count, slot) = (rows.shape.chunks, buckets.slot);
    let (splitters, known) = sorted_sample(c, rows, buckets);
    let to = Shape::new(count, count - 1);
    let pivots = Lanes { shape: to, ..keys(&splitters).map(to.len, |wire| c.replicate(wire, to)) };
    let gaps = search(c, &keys(rows), &pivots, prices);
    let (places, starts) = (
        c.steer(Steer::Deal { gaps: count, slot }, &[gaps]),
        c.steer(Steer::Starts { gaps: count }, &[gaps]),
    );

    let (of_rows, of_bounds) =
        (Route::exchange(count, slot, slot), Route::exchange(count, PLACE_BITS, 2 * PLACE_BITS));
    let slots = pick(c, rows, places, 0).map(count * slot, |wire| c.route(&of_rows, &[wire]));
    let bounds = (c.route(&of_bounds, &[starts.0]), of_bounds.shape());
    let taken = c.steer(Steer::Collect { slot, room: buckets.room }, &[bounds]);
    (pick(c, &slots, taken, 0), [bounds, known], Dealing { gaps, slot, margin: buckets.margin, splitters })
}

/// Sorts the first rows. Gives [`Dealing::splitters`], and for each bucket the order of those that it gets.
fn sorted_sample(c: &mut Circuit, rows: &Lanes, buckets: &Buckets) -> (Lanes, List) {
    let (count, each) = (rows.shape.chunks, buckets.sampled);
    let (shape, all, by_bucket) =
        (buckets.sample.shape, Shape::single(count * each), Shape::new(count, each));
    let route = Route::append(&[rows.shape], shape);
    let mut sample = Lanes { shape, ..rows.map(shape.len, |wire| c.route(&route, &[wire])) };
    // These number the rows after the shuffle. They are public, and so is where the opened comparisons take them.
    sample.wires.extend(tags(c, shape));
    let mut wires = Ordered::new(c, &sample, &buckets.sample).laid_out(c, all);
    let numbers = placement::routed(c, &Route::append(&[all], by_bucket), &wires.split_off(rows.wires.len()));
    let numbers = as_numbers(c, by_bucket, &numbers);

    let sorted = Lanes { shape: all, wires, ..sample };
    let ends = fixed_list(c, 1, &(1..count).map(|bucket| (bucket * each - 1) as u32).collect::<Vec<_>>());
    // Rows keep their order on the way to a bucket, so these come first there, in the order of their numbers.
    (pick(c, &sorted, ends, 0), c.steer(Steer::Ranks, &[numbers]))
}

/// For each chunk, the places of its rows in ascending order. `bounds` says how many of them count, and
/// `known` is the order of those that the first level takes as sorted.
///
/// Each level takes some more rows. They search for their gaps among those that are sorted, and then every two
/// that share a gap are compared.
fn order(
    c: &mut Circuit,
    rows: &Lanes,
    [bounds, known]: [List; 2],
    levels: &[Level],
    prices: Prices,
) -> List {
    let name = (rows.key().to_vec(), [bounds, known], levels.to_vec(), prices);
    if let Some(&order) = c.notes::<KnownOrders>().0.get(&name) {
        return order;
    }
    let (rows, mut order) = (keys(rows), known);
    for &Level { sorted, new, pairs: room } in levels {
        let (new_rows, pivots) =
            (rows.window(c, sorted as isize..(sorted + new) as isize), pick(c, &rows, order, 0));
        let gaps = if sorted == 0 { zeros(new_rows.shape) } else { search(c, &new_rows, &pivots, prices) };
        let is_less = compare_pairs(c, &new_rows, (sorted, room), [bounds, gaps], prices);
        order = c.steer(Steer::Insert { sorted }, &[bounds, gaps, order, is_less]);
    }
    c.notes::<KnownOrders>().0.insert(name, order);
    order
}

/// The results for the list of [`Steer::Pairs`]. Many pairs are compared in several steps, so that they take less memory.
fn compare_pairs(
    c: &mut Circuit,
    rows: &Lanes,
    (sorted, room): (usize, usize),
    controls: [List; 2],
    prices: Prices,
) -> List {
    let (steps, each) = prices.parts(room);
    let (all, _) = c.steer(Steer::Pairs { sorted, room: steps * each }, &controls);
    let (shape, mut results) = (rows.shape.with_len(each), Vec::new());
    for step in 0..steps {
        let [firsts, seconds] = [step, steps + step].map(|part| {
            let places = (c.slice(all, part * each * PLACE_BITS, each * PLACE_BITS), zeros(shape).1);
            // To add nothing to the places makes them wait for the step before.
            let after = |&(last, _)| c.steer(Steer::Advance { by: 0 }, &[places, (last, shape)]);
            let places = results.last().map_or(places, after);
            pick(c, rows, places, 0)
        });
        results.push((compare(c, &firsts, &seconds, prices).0, each));
    }
    (c.concat(shape.chunks, &results), shape.with_len(steps * each))
}

/// What [`order`] has made. A sort that moves other wires has the same gates, but to find them again takes long.
#[derive(Default)]
struct KnownOrders(BTreeMap<OrderName, List>);

type OrderName = (Vec<Wire>, [List; 2], Vec<Level>, Prices);

/// For each row, how many of the `pivots` are less. They are sorted, and one fewer than a power of two.
///
/// Each step settles some bits of the count, by comparing a row with evenly spaced pivots side by side.
fn search(c: &mut Circuit, rows: &Lanes, pivots: &Lanes, prices: Prices) -> List {
    let (shape, mut gaps, mut bits_left) = (rows.shape, zeros(rows.shape), (pivots.shape.len + 1).ilog2());
    for bits in prices.steps(shape.len, bits_left) {
        bits_left -= bits;
        let (count, by) = ((1 << bits) - 1, 1 << bits_left);
        let further = |number: usize| match number {
            0 => (gaps.0, gaps.1.len),
            _ => (c.steer(Steer::Advance { by: number * by }, &[gaps, (Wire::ONE, shape)]).0, gaps.1.len),
        };
        let places = Vec::from_iter((0..count).map(further));
        let places = (c.concat(shape.chunks, &places), gaps.1.with_len(count * gaps.1.len));
        let (pivots, rows) =
            (pick(c, pivots, places, by - 1), rows.map(count * shape.len, |wire| c.tile(wire, count)));
        let (is_past, _) = compare(c, &pivots, &rows, prices);
        for number in 0..count {
            let is_past = (c.slice(is_past, number * shape.len, shape.len), shape);
            gaps = c.steer(Steer::Advance { by }, &[gaps, is_past]);
        }
    }
    gaps
}

/// Whether each of `a` is less than its row of `b`, in the clear. Both sides must be
/// whole keys of one shuffle, and nothing else: not even zeros.
fn compare(c: &mut Circuit, a: &Lanes, b: &Lanes, prices: Prices) -> List {
    let is_less = less_within(c, a.key(), b.key(), prices.depth(a.shape.len));
    (c.open(a.shape, is_less), a.shape)
}

/// Routes that together put every bucket's window at its ranks. The windows on one route do not overlap.
fn closing_routes(shape: Shape, margin: usize, to: Shape) -> Vec<Route> {
    let window = shape.with_len(shape.len + 2 * margin);
    let layers = window.len.div_ceil(shape.len).min(shape.chunks);
    let layer = |first: usize| {
        let mut end = 0;
        let pieces = (first..shape.chunks).step_by(layers).flat_map(|chunk| {
            // The first windows begin before the first rank.
            let start = margin.saturating_sub(chunk * shape.len);
            let gap = chunk * shape.len + start - margin - end;
            end += gap + window.len - start;
            [Piece::Zeros(gap), Piece::Range { source: 0, chunk, start, len: window.len - start }]
        });
        Route::packed(vec![window], pieces, to)
    };
    (0..layers).map(layer).collect()
}

fn keys(rows: &Lanes) -> Lanes {
    Lanes { wires: rows.key().to_vec(), ..*rows }
}

fn pick(c: &mut Circuit, rows: &Lanes, places: List, offset: usize) -> Lanes {
    let wires = c.pick(places, offset, rows.shape, &rows.wires);
    Lanes { shape: rows.shape.with_len(places.1.len / PLACE_BITS), wires, key_bits: rows.key_bits }
}

/// A zero for each row.
fn zeros(shape: Shape) -> List {
    (Wire::ZERO, shape.with_len(shape.len * PLACE_BITS))
}

fn fixed_list(c: &mut Circuit, chunks: usize, places: &[u32]) -> List {
    let shape = Shape::new(chunks, places.len() * PLACE_BITS);
    (c.public(shape, Pattern::EachChunk(list(places))), shape)
}

/// The bounds of chunks in which all rows count.
fn all_rows(c: &mut Circuit, chunks: usize, rows: usize) -> List {
    fixed_list(c, chunks, &[0, rows as u32])
}
