//! Sorting by a shuffle, and then by comparisons that are opened among the parties.
//!
//! Each row's number is added to its key, so no two keys are equal. After the shuffle the rows are then in a
//! uniformly random order whatever the data, and comparing any two of them tells nothing (Hamada et al., ICISC 2012).
//!
//! 1. One task sorts the first rows, and takes evenly spaced *splitters* from them.
//! 2. Every row finds its *bucket* by a binary search of the splitters, and is dealt into a slot for it.
//! 3. One task sorts each bucket.
//! 4. Each bucket lays its rows out by their ranks, and neighbours are added up, which closes the gaps.
//!
//! Only the shuffle and the comparisons send anything. `docs/shuffle.md` has the security argument.

mod sizes;
#[cfg(test)]
mod tests;

use trefoil_gates::rows::{PLACE_BITS, Steer, list};
use trefoil_gates::{Circuit, Pattern, Piece, Route, Shape, Wire};

use self::sizes::{Buckets, Level};
pub(crate) use self::sizes::{Sieve, Sizes};
use crate::compare::less;
use crate::network::Lanes;

/// Opened places or counts, and their shape in bits.
type List = (Wire, Shape);

/// The rows in ascending order of their keys, in the same shape. Equal keys keep their order.
pub(crate) fn sort(c: &mut Circuit, rows: &Lanes, sizes: &Sizes) -> Lanes {
    let shuffled = shuffle(c, rows, sizes.shape);
    let tag_bits = shuffled.key_bits - rows.key_bits;
    let wires: Vec<Wire> = match &sizes.buckets {
        None => {
            let bounds = all_rows(c, 1, sizes.shape.len);
            let order = order(c, &shuffled, bounds, &sizes.levels);
            let sorted = c.pick(order, 0, sizes.shape, &shuffled.wires[tag_bits..]);
            sorted.into_iter().map(|wire| c.rechunk(sizes.shape, wire, rows.shape)).collect()
        }
        Some(buckets) => {
            let (dealt, bounds) = deal(c, &shuffled, buckets);
            let order = order(c, &dealt, bounds, &sizes.levels);
            let lay = Steer::Lay { stride: sizes.shape.len, margin: buckets.margin };
            let places = c.steer(lay, &[bounds, order]);
            let routes = closing_routes(sizes.shape, buckets.margin, rows.shape);
            let windows = pick(c, &dealt, places, 0).wires.split_off(tag_bits);
            let close = |window: Wire| {
                let layers: Vec<Wire> = routes.iter().map(|route| c.route(route, &[window])).collect();
                c.xor_all(&layers)
            };
            windows.into_iter().map(close).collect()
        }
    };
    Lanes { wires, ..*rows }
}

/// Fewer rows, among which are each chunk's smallest: those up to some row of a sample, and then any others.
/// Their numbers are left at the low end of their keys, so that ties need not be broken by the shuffle.
pub(crate) fn sift(c: &mut Circuit, rows: &Lanes, sieve: &Sieve) -> Lanes {
    let (shape, (key, payload)) = (rows.shape, rows.wires.split_at(rows.key_bits));
    let tagged = [&tags(c, shape), key].concat();
    let rows = Lanes { shape, wires: c.shuffle_chunks(shape, &tagged, payload), key_bits: tagged.len() };
    let (sample, bounds) = (keys(&rows).resized(c, sieve.sampled), all_rows(c, shape.chunks, sieve.sampled));
    let order = order(c, &sample, bounds, &sieve.levels);
    let last = sieve.count as isize - 1;
    let limit = pick(c, &sample, order, 0).window(c, last..last + 1);
    let gaps = search(c, &keys(&rows), &limit);
    let kept = c.steer(Steer::Front { room: sieve.room }, &[gaps]);
    pick(c, &rows, kept, 0)
}

fn tags(c: &mut Circuit, shape: Shape) -> Vec<Wire> {
    (0..sizes::tag_bits(shape) as u32).map(|bit| c.row_index_bit(shape, bit)).collect()
}

/// The rows with their numbers at the low end of their keys, shuffled. The rows that `shape` adds sort last.
fn shuffle(c: &mut Circuit, rows: &Lanes, shape: Shape) -> Lanes {
    let (route, is_added) = (Route::append(&[rows.shape], shape), !c.rows_below(shape, rows.shape.rows()));
    let moved: Vec<Wire> = rows.wires.iter().map(|&wire| c.route(&route, &[wire])).collect();
    let (key, payload) = moved.split_at(rows.key_bits);
    let mut tagged = tags(c, shape);
    tagged.extend(key.iter().map(|&wire| c.xor(wire, is_added)));
    Lanes { shape, wires: c.shuffle(shape, &tagged, payload), key_bits: tagged.len() }
}

/// Each bucket in a chunk of its own, still shuffled; and the buckets' bounds.
fn deal(c: &mut Circuit, rows: &Lanes, buckets: &Buckets) -> (Lanes, List) {
    let (count, slot) = (rows.shape.chunks, buckets.slot);
    let splitters = splitters(c, rows, buckets);
    let gaps = search(c, &keys(rows), &splitters);
    let (places, starts) = (
        c.steer(Steer::Deal { gaps: count, slot }, &[gaps]),
        c.steer(Steer::Starts { gaps: count }, &[gaps]),
    );

    let (of_rows, of_bounds) =
        (Route::exchange(count, slot, slot), Route::exchange(count, PLACE_BITS, 2 * PLACE_BITS));
    let slots = pick(c, rows, places, 0).map(count * slot, |wire| c.route(&of_rows, &[wire]));
    let bounds = (c.route(&of_bounds, &[starts.0]), of_bounds.shape());
    let taken = c.steer(Steer::Collect { slot, room: buckets.room }, &[bounds]);
    (pick(c, &slots, taken, 0), bounds)
}

/// In every chunk, the keys that end all buckets but the last.
fn splitters(c: &mut Circuit, rows: &Lanes, buckets: &Buckets) -> Lanes {
    let (count, each) = (rows.shape.chunks, buckets.sampled);
    let shape = Shape::single(count * each);
    let route = Route::append(&[rows.shape], shape);
    let sample = Lanes { shape, ..keys(rows).map(shape.len, |wire| c.route(&route, &[wire])) };
    let bounds = all_rows(c, 1, shape.len);
    let order = order(c, &sample, bounds, &buckets.sample_levels);
    let sorted = pick(c, &sample, order, 0);
    let ends = fixed_list(c, 1, &(1..count).map(|bucket| (bucket * each - 1) as u32).collect::<Vec<_>>());
    let to = Shape::new(count, count - 1);
    Lanes { shape: to, ..pick(c, &sorted, ends, 0).map(to.len, |wire| c.replicate(wire, to)) }
}

/// For each chunk, the places of its rows in ascending order. `bounds` says how many of them count.
///
/// Each level takes some more rows. They search for their gaps among those that are sorted, and then every two
/// that share a gap are compared.
fn order(c: &mut Circuit, rows: &Lanes, bounds: List, levels: &[Level]) -> List {
    let (rows, mut order) = (keys(rows), zeros(rows.shape.with_len(1)));
    for &Level { sorted, new, pairs: room } in levels {
        let (new_rows, pivots) =
            (rows.window(c, sorted as isize..(sorted + new) as isize), pick(c, &rows, order, 0));
        let gaps = if sorted == 0 { zeros(new_rows.shape) } else { search(c, &new_rows, &pivots) };
        let pairs = c.steer(Steer::Pairs { sorted, room }, &[bounds, gaps]);
        let (both, room) = (pick(c, &new_rows, pairs, 0), room as isize);
        let (firsts, seconds) = (both.window(c, 0..room), both.window(c, room..2 * room));
        let is_less = compare(c, &firsts, &seconds);
        order = c.steer(Steer::Insert { sorted }, &[bounds, gaps, order, is_less]);
    }
    order
}

/// For each row, how many of the `pivots` are less. They are sorted, and one fewer than a power of two.
fn search(c: &mut Circuit, rows: &Lanes, pivots: &Lanes) -> List {
    let steps = (0..(pivots.shape.len + 1).ilog2()).rev().map(|step| 1 << step);
    steps.fold(zeros(rows.shape), |gaps, by| {
        let middles = pick(c, pivots, gaps, by - 1);
        let is_past = compare(c, &middles, rows);
        c.steer(Steer::Advance { by }, &[gaps, is_past])
    })
}

/// Whether each of `a` is less than its row of `b`, in the clear. **This is the only opening.** Both sides must be
/// whole keys of one shuffle, and nothing else: not even zeros.
fn compare(c: &mut Circuit, a: &Lanes, b: &Lanes) -> List {
    let is_less = less(c, a.key(), b.key());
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
