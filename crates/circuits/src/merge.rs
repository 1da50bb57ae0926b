//! Merging sorted runs, with Batcher's odd-even network (AFIPS 1968).
//!
//! Put a run of `n` rows at the places `-n..0` and one of `m <= n` rows at `0..m`. For each power of
//! two `d`, from the greatest down, compare place `q` with `q + d` wherever `q & d` is set. After
//! that layer, the places that are equal modulo `d` hold a sorted sequence. Two things follow:
//!
//! - Places `q` with `q mod d >= m` hold rows of the long run only, and need no comparator. So the
//!   merge takes about `n/2 * (log m + 2)` comparators, for any `n` and `m`.
//! - Write the places as a matrix with `w` columns. The layers with `d >= w` keep to the columns,
//!   and the others reach less than `w` places, so that a task can do them all on a window with a
//!   margin. Up to 2^26 rows or so are therefore merged in two passes over the data.

use std::ops::Range;

use trefoil_gates::{Circuit, Shape, Wire};

use crate::network::runs::{Pool, Run, Stretch};
use crate::network::{BUNDLE_LANES, Lanes, Packing, Tiler, Tiling, exchange_where, is_out_of_order};
use crate::sort::Rows;
use crate::word;

/// Merges one or more runs: so many first rows of a table, in ascending order of their keys.
///
/// The tables may have any shapes, but equally wide keys and payloads. Rows with equal keys come in
/// no stated order. What does not fit in `to` is dropped; rows left over in it have a key of all
/// ones and a payload of zeros.
pub fn merge(c: &mut Circuit, runs: &[(&Rows, usize)], to: Shape) -> Rows {
    c.note_sort(to.rows());
    merge_tiled(c, runs, to, &Tiling::usual)
}

pub(crate) fn merge_tiled(c: &mut Circuit, runs: &[(&Rows, usize)], to: Shape, tiler: Tiler<'_>) -> Rows {
    assert!(runs.iter().all(|(rows, len)| *len <= rows.shape.rows()));
    let (packing, tables) = Packing::new(&runs.iter().map(|run| run.0).collect::<Vec<_>>());
    let mut pool = Pool { tables };
    let runs = runs.iter().enumerate().map(|(table, &(_, len))| Run::new(table, 0..len)).collect();
    let merged = merge_all(c, &mut pool, runs, tiler);
    let Rows { key, payload, .. } = packing.unpack(&pool.load(c, &merged.read(0..merged.len() as isize), to));
    let is_real = c.rows_below(to, merged.len());
    let key = key.iter().map(|&wire| c.or(!is_real, wire)).collect();
    Rows { shape: to, key, payload: word::mask(c, is_real, &payload) }
}

/// Merges the shortest runs first, in pairs, side by side.
pub(crate) fn merge_all(c: &mut Circuit, pool: &mut Pool, mut runs: Vec<Run>, tiler: Tiler<'_>) -> Run {
    /// A run that is much longer than the others waits, so that its rows pass through fewer merges.
    const MAX_UNEVEN: usize = 4;
    runs.retain(|run| run.len() > 0);
    while runs.len() > 1 {
        runs.sort_by_key(Run::len);
        let alike = runs.partition_point(|run| run.len() <= MAX_UNEVEN * runs[1].len());
        let waiting = runs.split_off(alike / 2 * 2);
        let mut merges: Vec<Merge> = runs.as_chunks().0.iter().map(Merge::new).collect();
        let tiling = tiler(merges.iter().map(|merge| merge.run.len()).sum(), pool.width());
        merge_side_by_side(c, pool, &mut merges, tiling);
        runs = merges.into_iter().map(|merge| merge.run).chain(waiting).collect();
    }
    runs.pop().unwrap_or_default()
}

fn merge_side_by_side(c: &mut Circuit, pool: &mut Pool, merges: &mut [Merge], tiling: Tiling) {
    let (mut windowed, mut columns) = (Vec::new(), 1);
    let (mut max_lines, mut height) = (tiling.rows, tiling.rows);
    while Pass::whole(merges, columns).kept.len() > max_lines {
        let pass = Pass::windowed(merges, columns, height);
        (columns, max_lines, height) =
            (2 * pass.stride * columns, tiling.stretches, 8.max(tiling.stretches / 4));
        windowed.push(pass);
    }
    if windowed.is_empty() {
        return Pass::whole(merges, columns).run(c, pool, merges, tiling);
    }
    read_store_once(c, pool, merges, columns, tiling);
    // A task of the first pass is as high as its merge, so only merges of nearly one size share it.
    let size_class = |merge: &Merge| (merge.run.len() as u128).pow(3).ilog2();
    for alike in merges.chunk_by_mut(|a, b| size_class(a) == size_class(b)) {
        Pass::whole(alike, columns).run(c, pool, alike, tiling);
    }
    for pass in windowed.iter().rev() {
        if pass.columns > 1 {
            read_store_once(c, pool, merges, pass.columns, tiling);
        }
        pass.run(c, pool, merges, tiling);
    }
}

/// Each task of a pass on columns takes a little from very many chunks, but a stored plane can only be
/// read and verified whole. So the stored rows that it needs are first copied out, in order.
fn read_store_once(c: &mut Circuit, pool: &mut Pool, merges: &mut [Merge], columns: usize, tiling: Tiling) {
    let is_stored = |table: &Lanes| table.shape.chunks > 1 && table.wires.iter().any(|&w| c.is_stored(w));
    let stored: Vec<bool> = pool.tables.iter().map(is_stored).collect();
    let (mut stretches, mut copied) = (Vec::new(), 0);
    for merge in merges {
        for line in merge.lines(columns) {
            let places = merge.places(line, columns, &(0..columns.min(merge.short)));
            let mut at = places.start;
            for stretch in merge.run.read(places) {
                let end = at + stretch.len() as isize;
                if matches!(stretch, Stretch::Real { table, .. } if stored[table]) {
                    merge.run.moved(at..end, stored.len(), copied);
                    copied += stretch.len();
                    stretches.push(stretch);
                }
                at = end;
            }
        }
    }
    if copied > 0 {
        // However little is copied, each task should read no more than a chunk or two.
        let chunks_read =
            stored.iter().zip(&pool.tables).map(|(&is, table)| usize::from(is) * table.shape.chunks);
        let len = tiling.rows.min(copied.div_ceil(chunks_read.sum()).next_multiple_of(64));
        let copy = pool.load(c, &stretches, Shape::new(copied.div_ceil(len), len));
        pool.add(copy.map(len, |wire| if c.is_stored(wire) { c.cut(wire) } else { wire }));
    }
}

/// Two runs end to end, being merged in place.
struct Merge {
    run: Run,
    long: usize,
    short: usize,
}

impl Merge {
    fn new([short, long]: &[Run; 2]) -> Merge {
        Merge { run: long.clone().followed_by(short), long: long.len(), short: short.len() }
    }

    /// The lines that hold its rows, in a matrix of so many columns.
    fn lines(&self, columns: usize) -> Range<isize> {
        -(self.long.div_ceil(columns) as isize)..self.short.div_ceil(columns) as isize
    }

    /// Where some columns of one line are in the run.
    fn places(&self, line: isize, columns: usize, strip: &Range<usize>) -> Range<isize> {
        let start = self.long as isize + line * columns as isize;
        start + strip.start as isize..start + strip.end as isize
    }
}

/// Some consecutive layers, on the matrix in which the last of them compares neighbouring lines.
struct Pass {
    columns: usize,
    /// How many lines apart the first layer compares.
    stride: usize,
    /// The lines that a task reads, counted from its origin.
    read: Range<isize>,
    /// Those of them that come out right. Tasks start at multiples of its length.
    kept: Range<isize>,
    /// The longest of the short runs.
    short: usize,
}

/// The part of a merge that one task works on.
struct Tile {
    merge: usize,
    origin: isize,
    strip: Range<usize>,
}

impl Pass {
    /// The first layers, on whole columns.
    fn whole(merges: &[Merge], columns: usize) -> Pass {
        let long = merges.iter().map(|merge| merge.long).max().unwrap_or(0).div_ceil(columns);
        let short = merges.iter().map(|merge| merge.short).max().unwrap_or(0);
        let all = -(long as isize)..short.div_ceil(columns) as isize;
        Pass { columns, stride: long.next_power_of_two(), read: all.clone(), kept: all, short }
    }

    /// Later layers, on windows. The margins, a stride at each end, are worked twice.
    fn windowed(merges: &[Merge], columns: usize, height: usize) -> Pass {
        let (stride, end) = (height / 8, height as isize);
        Pass { stride, read: -end / 8..end + end / 8, kept: 0..end, ..Pass::whole(merges, columns) }
    }

    fn run(&self, c: &mut Circuit, pool: &mut Pool, merges: &mut [Merge], tiling: Tiling) {
        let width = self.strip_width(tiling);
        let tiles = self.tiles(merges, width);
        let mut stretches = Vec::new();
        for Tile { merge, origin, strip } in &tiles {
            for (lines, places) in self.lines_of(&merges[*merge], *origin, &self.read, strip) {
                stretches.extend(merges[*merge].run.read(places.clone()));
                stretches.push(Stretch::Least(lines.len() * width - places.len()));
            }
        }
        let together = self.tiles_per_task(tiles.len(), width, tiling);
        let shape = Shape::new(tiles.len().div_ceil(together), together * self.read.len() * width);
        let loaded = pool.load(c, &stretches, shape);
        let table = pool.add(self.task(c, loaded, together, width));

        for (tile, Tile { merge, origin, strip }) in tiles.iter().enumerate() {
            for (lines, places) in self.lines_of(&merges[*merge], *origin, &self.kept, strip) {
                let line = tile * self.kept.len() + lines.start.abs_diff(self.kept.start);
                merges[*merge].run.moved(places, table, line * width);
            }
        }
    }

    /// The program of a task with so many tiles `together`. Most of a wide payload follows the keys in bundles.
    fn task(&self, c: &mut Circuit, mut rows: Lanes, together: usize, width: usize) -> Lanes {
        let run = |c: &mut Circuit, rows: Lanes, row_bits: usize, swap: &mut Swap<'_>| {
            let rows = interleave(c, rows, together, row_bits);
            let merged = self.layers(c, rows, together * width * row_bits, swap);
            deinterleave(c, merged, together, row_bits)
        };
        let (bundles, mut swaps) = (rows.split_off_bundles(c), Vec::new());
        let mut merged = run(c, rows, 1, &mut |c, low, high| {
            swaps.push(is_out_of_order(c, low, high));
            swaps[swaps.len() - 1]
        });
        let mut swaps = swaps.into_iter();
        let bundles = run(c, bundles, BUNDLE_LANES, &mut |c, _, _| {
            c.spread(swaps.next().expect("both take the same layers"), BUNDLE_LANES)
        });
        merged.append_bundles(c, &bundles);
        merged
    }

    /// Small merges share a task, as its columns. Otherwise years of small batches would each cost one. It is a power
    /// of two, and leaves so many tasks that little is wasted in the last.
    fn tiles_per_task(&self, tiles: usize, width: usize, tiling: Tiling) -> usize {
        const MIN_TASKS: usize = 8;
        let most = (tiling.rows / self.read.len()).min(tiles / MIN_TASKS);
        if width == 1 { 1 << most.max(1).ilog2() } else { 1 }
    }

    /// The places of a strip's `lines`, in stretches that are as long as can be.
    fn lines_of(
        &self,
        merge: &Merge,
        origin: isize,
        lines: &Range<isize>,
        strip: &Range<usize>,
    ) -> Vec<(Range<isize>, Range<isize>)> {
        let places = |line: isize| merge.places(origin + line, self.columns, strip);
        if self.columns == 1 {
            return vec![(lines.clone(), places(lines.start).start..places(lines.end).start)];
        }
        lines.clone().map(|line| (line..line + 1, places(line))).collect()
    }

    /// The number of columns in a task: whole words, or else a power of two.
    fn strip_width(&self, tiling: Tiling) -> usize {
        let active = self.columns.min(self.short);
        let width = active.div_ceil(active.div_ceil((tiling.rows / self.kept.len()).max(1)));
        if width > 64 { width.next_multiple_of(64) } else { width.next_power_of_two() }
    }

    fn tiles(&self, merges: &[Merge], width: usize) -> Vec<Tile> {
        let height = self.kept.len() as isize;
        let mut tiles = Vec::new();
        for (number, merge) in merges.iter().enumerate() {
            let (lines, active) = (merge.lines(self.columns), self.columns.min(merge.short));
            let window = |line: isize| (line - self.kept.start).div_euclid(height);
            for origin in (window(lines.start)..=window(lines.end - 1)).map(|window| window * height) {
                let strips = (0..active).step_by(width).map(|first| first..active.min(first + width));
                tiles.extend(strips.map(|strip| Tile { merge: number, origin, strip }));
            }
        }
        tiles
    }

    /// The layers of a task, whose lines have `width` rows. Each layer drops the part of the
    /// margins that no later one can reach.
    fn layers(&self, c: &mut Circuit, mut rows: Lanes, width: usize, swap: &mut Swap<'_>) -> Lanes {
        let scaled = |lines: &Range<isize>| lines.start * width as isize..lines.end * width as isize;
        let (mut held, kept) = (scaled(&self.read), scaled(&self.kept));
        let active = self.short.div_ceil(self.columns).next_power_of_two() * width;
        for stride in (0..=self.stride.ilog2()).rev().map(|power| width << power) {
            let needed =
                held.start.max(kept.start - stride as isize)..held.end.min(kept.end + stride as isize);
            rows = rows.window(c, needed.start - held.start..needed.end - held.start);
            rows = layer(c, &rows, needed.start, stride, active.min(stride), swap);
            held = needed;
        }
        rows.window(c, kept.start - held.start..kept.end - held.start)
    }
}

/// Says in which rows two tables change places.
type Swap<'a> = dyn FnMut(&mut Circuit, &Lanes, &Lanes) -> Wire + 'a;

/// Turns `count` sequences that lie end to end in each chunk into the columns of a matrix. Each perfect shuffle moves
/// one bit of the sequence's number from the top of a row's place to the bottom.
fn interleave(c: &mut Circuit, rows: Lanes, count: usize, row_bits: usize) -> Lanes {
    let (half, end) = (rows.shape.len as isize / 2, rows.shape.len as isize);
    (0..count.ilog2()).fold(rows, |rows, _| {
        let (first, second) = (rows.window(c, 0..half), rows.window(c, half..end));
        first.zip(c, &second, row_bits)
    })
}

/// The inverse of [`interleave`].
fn deinterleave(c: &mut Circuit, rows: Lanes, count: usize, row_bits: usize) -> Lanes {
    let (shape, half) = (rows.shape, rows.shape.len / 2);
    (0..count.ilog2()).fold(rows, |rows, _| {
        rows.map(shape.len, |wire| {
            let (even, odd) = c.unzip(wire, row_bits);
            c.concat(shape.chunks, &[(even, half), (odd, half)])
        })
    })
}

/// In chunks whose first row has the place `first`, compares each odd block of `stride` places with
/// the block after it. Only the first `active` places of a block take part.
fn layer(
    c: &mut Circuit,
    rows: &Lanes,
    first: isize,
    stride: usize,
    active: usize,
    swap: &mut Swap<'_>,
) -> Lanes {
    let lead = (first - stride as isize).rem_euclid(2 * stride as isize) as usize;
    let comparators_before = |place: usize| place / (2 * stride) * active + active.min(place % (2 * stride));
    let start = comparators_before(lead) as isize;
    let end = comparators_before((lead + rows.shape.len).saturating_sub(stride)) as isize;
    if start >= end {
        return rows.clone();
    }

    let aligned_len = (lead + rows.shape.len).next_multiple_of(2 * stride);
    let halvings = (stride / active).ilog2();
    let (low, high) = rows.window(c, -(lead as isize)..(aligned_len - lead) as isize).unzip(c, stride);
    let [low, high] = [low, high].map(|side| {
        let thinned = (0..halvings).fold(side, |side, _| side.unzip(c, active).0);
        thinned.window(c, start..end)
    });

    let thinned_len = (aligned_len / 2) >> halvings;
    let swap = swap(c, &low, &high);
    let mut change = exchange_where(c, swap, &low, &high).window(c, -start..thinned_len as isize - start);
    for _ in 0..halvings {
        change = change.zip(c, &change.map(change.shape.len, |_| Wire::ZERO), active);
    }
    let change = change.zip(c, &change, stride).window(c, lead as isize..(lead + rows.shape.len) as isize);
    rows.xor(c, &change)
}
