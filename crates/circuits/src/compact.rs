//! Moving the marked rows to the front, in their order, without showing which they are.
//!
//! This is the network of Sasy, Johnson and Goldberg (CCS 2022). After layer `j`, a marked row of
//! rank `r` lies at place `r mod 2^(j+1)` of its block of `2^(j+1)` rows. The switches of a block follow
//! from the rank at its middle alone, so no index travels with the rows: a layer costs half a gate
//! for each bit.

use trefoil_gates::{Circuit, Piece, Route, Shape, Wire};

use crate::add::add_rippled;
use crate::butterfly::{Butterfly, exchange};
use crate::scan::{Direction, Scanned, scan};
use crate::word::{self, resize};

/// Rows that lie at the front of a table.
#[derive(Clone, Debug)]
pub struct Packed {
    /// Which rows are real. In the others, all `wires` are zero.
    pub valid: Wire,
    /// The rows' bits.
    pub wires: Vec<Wire>,
}

/// The running sum of `number` over all rows, modulo `2^width`.
pub fn prefix_sum(c: &mut Circuit, shape: Shape, number: &[Wire], width: usize) -> Scanned {
    let add = |c: &mut Circuit, a: &[Wire], b: &[Wire]| add_rippled(c, a, b, Wire::ZERO, width);
    scan(c, shape, Direction::Forward, &resize(number, width), &add)
}

/// For each row, the sum of `number` over the rows before it in its chunk, modulo `2^width`.
pub fn sums_before_in_chunks(c: &mut Circuit, shape: Shape, number: &[Wire], width: usize) -> Vec<Wire> {
    let (len, leaves) = (shape.len.next_power_of_two(), 1 << shape.len.trailing_zeros());
    if (2..shape.len).contains(&leaves) {
        let roots = shape.with_len(shape.len / leaves);
        let before_roots = |c: &mut Circuit, sums: &[Wire]| sums_before_in_chunks(c, roots, sums, width);
        return sums_before_in_trees(c, roots, leaves, number, width, &before_roots);
    }
    let padded = |&bit: &Wire| c.concat(shape.chunks, &[(bit, shape.len), (Wire::ZERO, len - shape.len)]);
    let padded: Vec<Wire> = number.iter().map(padded).collect();
    let before = sums_before_in_trees(c, shape.with_len(1), len, &padded, width, &|_, _| resize(&[], width));
    before.into_iter().map(|bit| c.slice(bit, 0, shape.len)).collect()
}

/// From the sum of each tree's rows, to what counts as coming before that tree.
pub(crate) type BeforeRoots<'a> = &'a dyn Fn(&mut Circuit, &[Wire]) -> Vec<Wire>;

/// The running sum of rows that lie in trees of so many `leaves`, a power of two: one tree for each row of `roots`.
pub(crate) fn sums_before_in_trees(
    c: &mut Circuit,
    roots: Shape,
    leaves: usize,
    number: &[Wire],
    width: usize,
    before_roots: BeforeRoots<'_>,
) -> Vec<Wire> {
    if leaves == 1 {
        return before_roots(c, number);
    }
    let (lower, upper): (Vec<_>, Vec<_>) = number.iter().map(|&bit| c.unzip(bit, 1)).unzip();
    let both = add_rippled(c, &lower, &upper, Wire::ZERO, width.min(number.len() + 1));
    let before = sums_before_in_trees(c, roots, leaves / 2, &both, width, before_roots);
    let (middle, half) =
        (add_rippled(c, &before, &lower, Wire::ZERO, width), roots.with_len(roots.len * leaves / 2));
    before.into_iter().zip(middle).map(|(before, middle)| c.zip(half, before, middle, 1)).collect()
}

/// The network that takes the marked rows of each chunk to its front, and back.
pub struct ChunkCompaction {
    shape: Shape,
    keep: Wire,
    kept: usize,
    /// For each layer.
    switches: Vec<Wire>,
}

impl ChunkCompaction {
    /// `keep` is set in just `kept` rows of each chunk, whose length the next power of two divides.
    pub fn new(c: &mut Circuit, shape: Shape, keep: Wire, kept: usize) -> ChunkCompaction {
        let layers = kept.next_power_of_two().ilog2() as usize;
        let mut ranks = Ranks::within_chunks(shape, sums_before_in_chunks(c, shape, &[keep], layers));
        let switches = (0..layers).map(|layer| ranks.next_switches(c, layer, shape.with_len(shape.len / 2)));
        ChunkCompaction { shape, keep, kept, switches: switches.collect() }
    }

    /// The marked rows alone.
    pub fn narrow(&self, c: &mut Circuit, wire: Wire) -> Wire {
        let masked = c.and(self.keep, wire);
        let mut wire = (0..self.switches.len()).fold(masked, |wire, layer| self.through(c, layer, wire));
        // Each place is now taken in one block at most, and the other rows are zero.
        let (block, mut len) = (1 << self.switches.len(), self.shape.len);
        while len.is_multiple_of(2 * block) {
            len /= 2;
            let (low, high) = (c.slice(wire, 0, len), c.slice(wire, len, len));
            wire = c.xor(low, high);
        }
        let blocks = Vec::from_iter((0..len).step_by(block).map(|start| c.slice(wire, start, self.kept)));
        c.xor_all(&blocks)
    }

    /// The inverse of [`ChunkCompaction::narrow`]. The rows that are not marked hold anything.
    pub fn widen(&self, c: &mut Circuit, wire: Wire) -> Wire {
        let block = 1 << self.switches.len();
        let padded = c.concat(self.shape.chunks, &[(wire, self.kept), (Wire::ZERO, block - self.kept)]);
        let copies = c.tile(padded, self.shape.len / block);
        (0..self.switches.len()).rev().fold(copies, |wire, layer| self.through(c, layer, wire))
    }

    fn through(&self, c: &mut Circuit, layer: usize, wire: Wire) -> Wire {
        let (low, high) = c.unzip(wire, 1 << layer);
        let (low, high) = exchange(c, self.switches[layer], low, high);
        c.zip(self.shape.with_len(self.shape.len / 2), low, high, 1 << layer)
    }
}

/// The rows in which `keep` is set, at the front of a table of the shape `to`.
///
/// The caller vouches that they fit: if they do not, the result is meaningless.
pub fn compact(c: &mut Circuit, from: Shape, keep: Wire, wires: &[Wire], to: Shape) -> Packed {
    let shape = from.with_len(from.len.next_power_of_two());
    let wires = [vec![keep], word::mask(c, keep, wires)].concat();
    let pad = Route::append(&[from], shape);
    let wires: Vec<Wire> = wires.into_iter().map(|wire| c.route(&pad, &[wire])).collect();

    let layers = to.rows().min(shape.rows()).next_power_of_two().ilog2() as usize;
    let mut ranks = Ranks::new(c, shape, wires[0], layers);
    let mut rows = Butterfly::new(shape, &wires);
    for layer in 0..layers {
        let pairs = rows.pairs(c, 1 << layer);
        let swap = ranks.next_switches(c, layer, pairs.shape);
        rows = pairs.exchange(c, swap);
    }
    // Each place is now taken in one block at most, and the other rows are zero.
    while rows.shape().rows() > 1 << layers {
        let pairs = rows.pairs(c, 1 << layers);
        rows = Butterfly::new(pairs.shape, &word::xor(c, &pairs.low, &pairs.high));
        if rows.shape().chunks > 1 && rows.shape().rows() <= shape.len {
            let gathered = Shape::single(rows.shape().rows().next_power_of_two());
            rows = Butterfly::new(gathered, &rows.rows(c, gathered));
        }
    }
    let wires = rows.rows(c, to);
    Packed { valid: wires[0], wires: wires[1..].to_vec() }
}

/// The number of marked rows before each block of the next layer.
pub(crate) struct Ranks {
    shape: Shape,
    bits: Vec<Wire>,
    /// The number of marked rows up to the end of each chunk.
    ends: Vec<Wire>,
}

impl Ranks {
    pub fn new(c: &mut Circuit, shape: Shape, keep: Wire, width: usize) -> Ranks {
        let Scanned { before, through } = prefix_sum(c, shape, &[keep], width.max(1));
        let ends = through.into_iter().map(|wire| c.slice(wire, shape.len - 1, 1)).collect();
        Ranks { shape, bits: before, ends }
    }

    /// For layers that stay within chunks, given the low `bits` of each row's rank.
    pub fn within_chunks(shape: Shape, bits: Vec<Wire>) -> Ranks {
        Ranks { shape, bits, ends: Vec::new() }
    }

    /// The switches of the pairs that are `2^layer` apart.
    ///
    /// Let `p` be the rank at a block's middle. The lower half holds the ranks just below `p`, so bit
    /// `layer` of the rank at its place `i` is that of `p` if `i < p mod 2^layer`, and otherwise not.
    pub fn next_switches(&mut self, c: &mut Circuit, layer: usize, pairs: Shape) -> Wire {
        let in_chunk = pairs.len.ilog2() as usize;
        let middles = self.halve(c);
        let (low, top) = (&middles[..layer], middles[layer]);
        if self.shape.chunks == pairs.chunks && self.shape.len << layer == pairs.len {
            let (reached, top) = (thermometer(c, self.shape, low, Wire::ONE), c.spread(top, 1 << layer));
            return c.xor(reached, top);
        }
        // A block spans chunks. One task compares the high bits with each chunk's number.
        let (low, high) = low.split_at(in_chunk);
        let spread = Shape::single(self.shape.len << high.len());
        let each = pairs.with_len(1);
        let [above, at_least] = [Wire::ZERO, Wire::ONE].map(|if_equal| {
            let flags = thermometer(c, self.shape, high, if_equal);
            let top = c.spread(top, 1 << high.len());
            let flags = c.xor(flags, top);
            let flags = c.rechunk(spread, flags, each);
            c.spread(flags, pairs.len)
        });
        let scatter = |&wire: &Wire| {
            let wire = c.spread(wire, 1 << high.len());
            c.rechunk(spread, wire, each)
        };
        let low: Vec<Wire> = low.iter().map(scatter).collect();
        let reached = thermometer(c, each, &low, Wire::ONE);
        c.mux(reached, at_least, above)
    }

    /// Joins the blocks in pairs, and returns the rank at the middle of each new block.
    fn halve(&mut self, c: &mut Circuit) -> Vec<Wire> {
        if self.shape.len == 1 {
            // All marked rows come before the chunks that the butterfly adds.
            let (chunks, gathered) =
                (self.shape.chunks, Shape::single(self.shape.chunks.next_power_of_two()));
            let end =
                |chunk: usize| Piece::Range { source: 0, chunk: chunk.min(chunks - 1), start: 0, len: 1 };
            let pieces = [Piece::Zeros(1)].into_iter().chain((0..gathered.len).map(end));
            let gather = Route::packed(vec![self.shape], pieces, gathered);
            self.bits = self.ends.iter().map(|&wire| c.route(&gather, &[wire])).collect();
            self.shape = gathered;
        }
        let middles;
        (self.bits, middles) = self.bits.iter().map(|&wire| c.unzip(wire, 1)).unzip();
        self.shape.len /= 2;
        middles
    }
}

/// For each row's `number`, `2^width` rows that say whether their place is above it, or `if_equal`.
/// One gate for each new row.
pub(crate) fn thermometer(c: &mut Circuit, shape: Shape, number: &[Wire], if_equal: Wire) -> Wire {
    number.iter().enumerate().fold(if_equal, |flags, (place, &bit)| {
        let clear = !c.spread(bit, 1 << place);
        let (lower, upper) = (c.and(flags, clear), c.xor(flags, clear));
        let upper = c.xor(upper, lower);
        c.zip(shape.with_len(shape.len << place), lower, upper, 1 << place)
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        #[test]
        fn keeps_the_marked_rows_in_order(
            (chunks, len, to_len, density) in (1..12usize, 1..20usize, 1..20usize, 0..=8u8),
            slack in 0..3usize,
            draws in prop::collection::vec(0..8u8, 240),
        ) {
            let from = Shape::new(chunks, len);
            let values: Vec<u128> = (1..=from.rows() as u128).collect();
            let mut expected: Vec<u128> = values.iter().copied().filter(|&v| draws[v as usize - 1] < density).collect();
            let to = Shape::new(expected.len().div_ceil(to_len).max(1) + slack, to_len);
            expected.resize(to.rows(), 0);

            let mut bench = Bench::default();
            let (keep, wires) = (bench.bit(from, |row| draws[row] < density), bench.number(from, 8, &values));
            let packed = compact(&mut bench.circuit, from, keep, &wires, to);
            let rows = bench.run(&[(to, packed.wires), (to, vec![packed.valid])]);
            prop_assert_eq!(&rows[0], &expected);
            prop_assert_eq!(&rows[1], &expected.iter().map(|&v| u128::from(v > 0)).collect::<Vec<_>>());
        }
    }
}
