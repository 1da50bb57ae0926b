//! Compaction that shuffles whole blocks of rows, for about eight gates a wire where the [network](crate::compact) takes thirteen.
//!
//! The network's first layers bring each marked row to its rank modulo the length of a block: its *lane*. A block of the result
//! then has one row from each lane, and begins in just one block of the table. So that block takes along, for each lane, the XOR
//! of all marked rows from there on, which costs no gate. Two neighbours at the front differ by one block of the result.

use trefoil_gates::{Circuit, Shape, Wire};

use crate::add::{add, add_rippled};
use crate::butterfly::exchange;
use crate::compact::{Packed, Ranks, prefix_sum, sums_before_in_trees};
use crate::sort::{Placement, places_by_ranks, wide_placement};
use crate::word::{self, bits_for};

/// A block has two to this power rows. Each layer takes half a gate for a wire, and halves the cost of the places.
pub(crate) const LAYERS: u32 = 4;
/// For each wire: a mask, the layers, a second mask, and the shuffle.
pub(crate) const GATES_FOR_A_WIRE: usize = 8;
/// For the ranks, the switches and the places, with the processors' time for the shuffle.
pub(crate) const GATES_FOR_PLACES: usize = 35;

/// The way from the marked rows of a table to its front.
pub(crate) struct BlockCompaction {
    from: Shape,
    to: Shape,
    keep: Wire,
    /// A row for each block, and for each block of the result.
    blocks: Shape,
    front: Shape,
    /// For each layer, in the order that the rows have by then.
    switches: Vec<Wire>,
    /// In lanes: set where a block's row belongs to a block of the result that has begun earlier.
    is_earlier: Wire,
    /// Set in the blocks in which one of the result begins.
    begins: Wire,
    way: Placement,
}

impl BlockCompaction {
    /// For so many `wires`, and chunks whose length is a multiple of a block's. `None` if the blocks are not to be shuffled.
    pub fn new(
        c: &mut Circuit,
        [from, to]: [Shape; 2],
        keep: Wire,
        layers: u32,
        wires: usize,
    ) -> Option<BlockCompaction> {
        let (lanes, layers) = (1 << layers, layers as usize);
        let blocks = from.with_len(from.len / lanes);
        let counts = (0..layers).fold(vec![keep], |counts, _| {
            let (lower, upper): (Vec<_>, Vec<_>) = counts.iter().map(|&bit| c.unzip(bit, 1)).unzip();
            add_rippled(c, &lower, &upper, Wire::ZERO, counts.len() + 1)
        });
        let width = bits_for(blocks.rows() as u128 - 1).max(1);
        let sums = prefix_sum(c, blocks, &counts, layers + width);
        let [begun, begun_by_end] = [&sums.before, &sums.through].map(|marked| {
            let has_part = word::any(c, &marked[..layers]);
            add(c, &marked[layers..], &[has_part], width)
        });
        // A block has room for one beginning at most, so `begun` counts the earlier blocks with `begins`, whatever is kept.
        let begins = c.xor(begun[0], begun_by_end[0]);
        let places = places_by_ranks(c, blocks, begins, &begun);
        let len = to.len.div_ceil(lanes);
        let front = Shape::new(to.rows().div_ceil(len * lanes), len);
        let way = wide_placement(c, [blocks, front], &places, lanes * wires)?;

        let first_lane = &sums.before[..layers];
        let ranks = sums_before_in_trees(c, blocks, lanes, &[keep], layers, &|_, _| first_lane.to_vec());
        let (mut ranks, pairs) = (Ranks::within_chunks(from, ranks), from.with_len(from.len / 2));
        let of_layer = |layer: usize| {
            let switches = ranks.next_switches(c, layer, pairs);
            (0..layer).fold(switches, |wire, _| {
                let (even, odd) = c.unzip(wire, 1);
                c.concat(from.chunks, &[(even, pairs.len / 2), (odd, pairs.len / 2)])
            })
        };
        let switches = (0..layers).map(of_layer).collect();

        let is_first = word::one_hot(c, Wire::ONE, first_lane, lanes);
        let is_earlier = Vec::from_iter((1..=lanes).map(|end| (c.xor_all(&is_first[1..end]), blocks.len)));
        let is_earlier = c.concat(from.chunks, &is_earlier);
        Some(BlockCompaction { from, to, keep, blocks, front, switches, is_earlier, begins, way })
    }

    /// See [`compact`](crate::compact::compact).
    pub fn compact(&self, c: &mut Circuit, wires: &[Wire]) -> Packed {
        let (lanes, front) = (1 << self.switches.len(), self.front);
        let mut moving = vec![self.begins];
        for &wire in [self.keep].iter().chain(wires) {
            let onward = self.onward(c, wire);
            moving.extend((0..lanes).map(|lane| c.slice(onward, lane * self.blocks.len, self.blocks.len)));
        }
        let moved = self.way.forward(c, &moving);
        let (has_begun, rows) = (c.spread(moved[0], lanes), front.with_len(front.len * lanes));
        let mut wires = moved[1..].chunks(lanes).map(|wire| {
            let onward = in_rows(c, front, wire);
            let onward = c.and(has_begun, onward);
            let later = c.shift_rows(rows, onward, -(lanes as isize));
            let own = c.xor(onward, later);
            c.rechunk(rows, own, self.to)
        });
        Packed { valid: wires.next().expect("it moved first"), wires: wires.collect() }
    }

    /// With each chunk's lanes end to end: the XOR of a lane's marked rows from the result's block on that begins in each block.
    fn onward(&self, c: &mut Circuit, wire: Wire) -> Wire {
        let (from, own) = (self.from, c.and(self.keep, wire));
        let own = self.switches.iter().fold(own, |wire, &swap| {
            let (even, odd) = c.unzip(wire, 1);
            let (even, odd) = exchange(c, swap, even, odd);
            c.concat(from.chunks, &[(even, from.len / 2), (odd, from.len / 2)])
        });
        let (lanes, totals) = (from.with_len(from.len / self.blocks.len), c.parity(own, self.blocks.len));
        let (all, mut from_chunk_on) = (Shape::single(lanes.rows()), c.gather(lanes, totals));
        for level in 0..bits_for(from.chunks as u128 - 1) {
            let later = c.shift(all, from_chunk_on, -((lanes.len << level) as isize));
            from_chunk_on = c.xor(from_chunk_on, later);
        }
        // A prefix XOR runs on through all lanes of a chunk, so what the earlier ones put in is taken out.
        let ends = [c.scatter(from_chunk_on, lanes), c.prefix_xor(lanes, totals), totals];
        let ends = c.xor_all(&ends);
        let (ends, so_far) = (c.spread(ends, self.blocks.len), c.prefix_xor(from, own));
        let own_part = c.and(!self.is_earlier, own);
        c.xor_all(&[ends, so_far, own_part])
    }
}

/// One wire whose rows take turns among the `lanes`, which have this shape.
fn in_rows(c: &mut Circuit, shape: Shape, lanes: &[Wire]) -> Wire {
    if let [only] = lanes {
        return *only;
    }
    let (low, high) = lanes.split_at(lanes.len() / 2);
    let [low, high] = [low, high].map(|half| in_rows(c, shape, half));
    c.zip(shape.with_len(shape.len * lanes.len() / 2), low, high, lanes.len() / 2)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;
    use trefoil_gates::rows::Shuffles;

    use super::*;

    proptest! {
        /// The places are opened, so they must be a permutation even if more rows are marked than fit.
        #[test]
        fn keeps_the_marked_rows_in_order_and_places_each_block_once(
            (chunks, blocks, layers) in (1..7usize, 2..8usize, 1..=LAYERS),
            (to_len, density, slack) in (1..70usize, prop_oneof![0..=64u8, 0..4u8, 62..=64u8], -1..3isize),
            draws in prop::collection::vec(0..64u8, 672),
        ) {
            let from = Shape::new(chunks, blocks << layers);
            let values = Vec::from_iter(1..=from.rows() as u128);
            let mut expected = Vec::from_iter(values.iter().copied().filter(|&v| draws[v as usize - 1] < density));
            let to = Shape::new(expected.len().div_ceil(to_len).saturating_add_signed(slack).max(1), to_len);
            let fits = expected.len() <= to.rows();
            expected.resize(to.rows(), 0);

            let mut bench = Bench::default();
            bench.circuit.shuffles = Shuffles::Always;
            let (keep, mut wires) = (bench.bit(from, |row| draws[row] < density), bench.number(from, 10, &values));
            wires.extend([Wire::ONE, Wire::ZERO]);
            let c = &mut bench.circuit;
            let compaction = BlockCompaction::new(c, [from, to], keep, layers, wires.len()).unwrap();
            let (packed, places) = (compaction.compact(c, &wires), compaction.way.places().to_vec());
            let mut found = bench.run(&[(to, packed.wires), (to, vec![packed.valid]), (compaction.blocks, places)]);
            found[2].sort_unstable();
            prop_assert_eq!(&found[2], &Vec::from_iter(0..compaction.blocks.rows() as u128));
            if fits {
                prop_assert_eq!(&found[0], &Vec::from_iter(expected.iter().map(|&v| if v > 0 { v + 1024 } else { 0 })));
                prop_assert_eq!(&found[1], &Vec::from_iter(expected.iter().map(|&v| u128::from(v > 0))));
            }
        }
    }
}
