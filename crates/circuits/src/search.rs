//! Finding the places of a few sorted rows among many, without comparing the many.
//!
//! The long table is cut into *blocks*. The short one is merged with the last row of each, which tells each short row its
//! block. The blocks that are wanted then move to the rows that want them, and only those are compared.
//!
//! A task has one *line*: the row at one offset of every block. So blocks move within tasks, at two bits for each bit. Both
//! moves are compactions, whose places are a permutation whatever the keys (`docs/shuffle.md`).

use trefoil_gates::rows::{MoveLayout, StoredMove};
use trefoil_gates::{Circuit, Piece, Route, Shape, Wire};

use crate::add::{add, subtract};
use crate::compact::compact;
use crate::compare::less;
use crate::merge::merge;
use crate::sort::{Rows, places_at_front};
use crate::word::{self, bits_for};

/// With shorter blocks, the merge of their last rows costs more than moving them.
const LEAST_BLOCK: usize = 32;
/// The rows that one task compares.
const COMPARED_ROWS: usize = 1 << 19;

/// What [`search`] finds for each row of the short table.
pub struct Found {
    /// The number of long rows with a smaller key.
    pub places: Vec<Wire>,
    /// The last of those rows, and the row after it. Where there is none, all bits are zero. What is not used costs nothing.
    pub neighbours: [Rows; 2],
}

/// Searches a `long` table for the `keys` of a short one, which is one chunk of `len` rows. Both must ascend, and the long
/// one's chunks must be a power of two long. It takes two gates a long row for each wire, and about a hundred more.
pub fn search(c: &mut Circuit, long: &Rows, keys: &[Wire], len: usize) -> Found {
    let blocks = Blocks::new(long.shape, len);
    let (short, strips, block) = (Shape::single(len), blocks.strips(), blocks.block);
    let by_lines = Vec::from_iter(long.key.iter().chain(&long.payload).map(|&wire| blocks.by_lines(c, wire)));
    let wanted = blocks.wanted(c, &by_lines[..keys.len()], keys);
    let fetched = blocks.fetched(c, &wanted, &by_lines);

    // The first line is the last row of the block before, which is smaller.
    let lines = |c: &mut Circuit, wire, first: usize, count: usize| {
        c.slice(wire, first * strips.len, count * strips.len)
    };
    let own = Vec::from_iter(fetched[..keys.len()].iter().map(|&wire| lines(c, wire, 1, block)));
    let keys = Vec::from_iter(keys.iter().map(|&wire| {
        let in_strips = c.rechunk(short, wire, strips);
        c.tile(in_strips, block)
    }));
    let is_smaller = less(c, &own, &keys);

    // The smaller rows come first, so a bit of their count changes at every line whose number it divides.
    let (mut count, mut flags) = (Vec::new(), is_smaller);
    for left in (0..=block.ilog2()).map(|bit| block >> bit) {
        let bit = overlaid(c, flags, left, strips.len);
        count.push(c.rechunk(strips, bit, short));
        flags = if left > 1 { c.unzip(flags, strips.len).1 } else { flags };
    }
    let starts = [word::constant(0, block.ilog2() as usize), wanted.numbers].concat();
    let places = add(c, &starts, &count, bits_for(long.shape.rows() as u128));

    let neighbour = |first: usize| {
        let mut key = Vec::from_iter(fetched.iter().map(|&wire| {
            let next = c.shift(strips.with_len((block + 1) * strips.len), wire, -(strips.len as isize));
            let steps = c.xor(wire, next);
            let steps = lines(c, steps, first, block);
            let taken = c.and(is_smaller, steps);
            let (start, moved) = (lines(c, wire, first, 1), overlaid(c, taken, block, strips.len));
            let row = c.xor(start, moved);
            c.rechunk(strips, row, short)
        }));
        Rows { shape: short, payload: key.split_off(long.key.len()), key }
    };
    Found { places, neighbours: [0, 1].map(neighbour) }
}

/// The XOR of so many `lines` of each chunk, which are `len` rows long.
pub(crate) fn overlaid(c: &mut Circuit, wire: Wire, lines: usize, len: usize) -> Wire {
    if lines == 1 {
        return wire;
    }
    let half = lines / 2 * len;
    let (low, high) = (c.slice(wire, 0, half), c.slice(wire, half, half));
    let both = c.xor(low, high);
    let odd = if lines % 2 == 1 { c.slice(wire, 2 * half, len) } else { Wire::ZERO };
    let even = overlaid(c, both, lines / 2, len);
    c.xor(even, odd)
}

/// The public sizes of a search.
#[derive(Clone, Copy)]
struct Blocks {
    long: Shape,
    short: usize,
    /// The rows in a block, a power of two.
    block: usize,
}

/// Which blocks the short rows want.
struct Wanted {
    /// For each block, whether any row wants it.
    is_wanted: Wire,
    /// For each short row, whether it is the first to want its block, and that block's number.
    is_first: Wire,
    numbers: Vec<Wire>,
}

impl Blocks {
    /// A line is no longer than a chunk.
    fn new(long: Shape, short: usize) -> Blocks {
        assert!(long.len.is_power_of_two());
        Blocks { long, short, block: long.chunks.next_power_of_two().max(LEAST_BLOCK).min(long.len) }
    }

    fn count(self) -> usize {
        self.long.rows() / self.block
    }

    /// The blocks of each chunk.
    fn in_chunks(self) -> Shape {
        self.long.with_len(self.long.len / self.block)
    }

    /// The short rows, as the tasks that compare them have them.
    fn strips(self) -> Shape {
        let len = (COMPARED_ROWS / self.block).min(self.short).next_multiple_of(64);
        Shape::new(self.short.div_ceil(len), len)
    }

    /// Each chunk, line after line.
    fn by_lines(self, c: &mut Circuit, wire: Wire) -> Wire {
        (0..self.block.ilog2()).fold(wire, |wire, _| {
            let (even, odd) = c.unzip(wire, 1);
            c.concat(self.long.chunks, &[(even, self.long.len / 2), (odd, self.long.len / 2)])
        })
    }

    fn wanted(self, c: &mut Circuit, keys_by_lines: &[Wire], keys: &[Wire]) -> Wanted {
        let (shape, short) = (self.in_chunks(), Shape::single(self.short));
        let lasts = keys_by_lines.iter().map(|&wire| c.slice(wire, self.long.len - shape.len, shape.len));
        let lasts = Rows { shape, key: [Wire::ONE].into_iter().chain(lasts).collect(), payload: Vec::new() };
        let own = Rows { shape: short, key: [&[Wire::ZERO], keys].concat(), payload: Vec::new() };
        // The last block takes all that is greater too, so its last row is the one that the merge leaves over.
        let both = Shape::single(self.count() + self.short);
        let ends_block = merge(c, &[(&lasts, self.count() - 1), (&own, self.short)], both).key[0];
        let follows_short = c.shift(both, !ends_block, 1);

        let width = bits_for(self.count() as u128 - 1);
        let [mut merged, rows] = [both, short]
            .map(|shape| Vec::from_iter((0..width).map(|bit| c.row_index_bit(shape, bit as u32))));
        merged.push(!follows_short);
        let merged = compact(c, both, !ends_block, &merged, short).wires;
        Wanted {
            is_wanted: compact(c, both, ends_block, &[follows_short], Shape::single(self.count())).wires[0],
            is_first: merged[width],
            numbers: subtract(c, &merged[..width], &rows, width),
        }
    }

    /// For each short row, the last row of the block before its own, and then those of its own. Each chunk has these lines
    /// for one of the [strips](Blocks::strips).
    fn fetched(self, c: &mut Circuit, wanted: &Wanted, by_lines: &[Wire]) -> Vec<Wire> {
        let (into_lines, short) = (self.into_lines(), Shape::new(self.block + 1, self.short));
        let to_front = compaction(c, into_lines.shape(), wanted.is_wanted);
        let of_firsts = compaction(c, short, wanted.is_first);
        let lines = Vec::from_iter(by_lines.iter().map(|&wire| c.route(&into_lines, &[wire])));

        // Each first row gets the step from the block before. A running XOR then serves the other rows too.
        let steps = Vec::from_iter(to_front.forward(c, &lines).into_iter().map(|wire| {
            let len = self.short.min(self.count());
            let front = c.slice(wire, 0, len);
            let front = c.concat(short.chunks, &[(front, len), (Wire::ZERO, self.short - len)]);
            let before = c.shift(short, front, 1);
            c.xor(front, before)
        }));
        let (steps, is_first) = (of_firsts.back(c, &steps), c.replicate(wanted.is_first, short));
        let into_strips = self.into_strips();
        let in_strips = |step: Wire| {
            let own = c.and(is_first, step);
            let rows = c.prefix_xor(short, own);
            c.route(&into_strips, &[rows])
        };
        steps.into_iter().map(in_strips).collect()
    }

    /// From chunks [by lines](Blocks::by_lines) to a chunk for each line.
    fn into_lines(self) -> Route {
        let Shape { chunks, len } = self.in_chunks();
        let line = |line: usize| {
            (0..chunks).map(move |chunk| Piece::Range { source: 0, chunk, start: line * len, len })
        };
        let mut before = Vec::from_iter([Piece::Zeros(1)].into_iter().chain(line(self.block - 1)));
        if let Some(Piece::Range { len, .. }) = before.last_mut() {
            *len -= 1;
        }
        let lines = [before].into_iter().chain((0..self.block).map(|number| line(number).collect()));
        Route::new(vec![self.long], lines.collect())
    }

    fn into_strips(self) -> Route {
        let strips = self.strips();
        let strip = |start: usize| {
            let len = strips.len.min(self.short - start);
            let line =
                |chunk| [Piece::Range { source: 0, chunk, start, len }, Piece::Zeros(strips.len - len)];
            (0..=self.block).flat_map(line).collect()
        };
        let lines = Shape::new(self.block + 1, self.short);
        Route::new(vec![lines], (0..self.short).step_by(strips.len).map(strip).collect())
    }
}

/// The move that brings the same rows to the front of each chunk. `keep` has one chunk.
fn compaction(c: &mut Circuit, shape: Shape, keep: Wire) -> StoredMove {
    let places = places_at_front(c, Shape::single(shape.len), keep);
    let places = Vec::from_iter(places.into_iter().map(|bit| c.replicate(bit, shape)));
    StoredMove::make(c, MoveLayout::in_chunks(shape), 0, &places)
}
