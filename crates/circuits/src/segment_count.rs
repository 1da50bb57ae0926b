//! Counting the segments that have a flag, on the way up a scan's tree.
//!
//! Marking one row of each and counting those takes a way up, a way down and a counter in turn. Here each
//! node of the tree settles at most one segment, and a node's level is just when the counter wants it.

use trefoil_gates::{Circuit, Shape, Wire};

use crate::add::add_all;
use crate::reduce::{count_by_levels, sum_across_chunks};
use crate::word::bits_for;

/// What the rows under each node look like from outside. A *stop* is a flag, or the end of a segment.
#[derive(Clone, Copy)]
struct Nodes {
    shape: Shape,
    has_stop: Wire,
    /// The first stop is a flag. It is not counted yet, since its segment may have an earlier one.
    is_pending: Wire,
    /// The last stop is a flag whose segment goes on.
    is_open: Wire,
}

/// In one row, the number of segments with any `flag`. `last` is set in the last row of each.
pub fn count_segments(c: &mut Circuit, shape: Shape, last: Wire, flag: Wire) -> Vec<Wire> {
    let (width, has_stop) = (bits_for(shape.rows() as u128), c.or(last, flag));
    let rows = Nodes { shape, has_stop, is_pending: flag, is_open: c.xor(has_stop, last) };
    let (chunks, within) = rows.climb(c, width);
    let [has_stop, is_pending, is_open] =
        [chunks.has_stop, chunks.is_pending, chunks.is_open].map(|wire| c.gather(chunks.shape, wire));
    let (root, between) =
        Nodes { shape: Shape::single(shape.chunks), has_stop, is_pending, is_open }.climb(c, width);
    let within = sum_across_chunks(c, chunks.shape, within);
    add_all(c, &[&within[..], &between, &[vec![root.is_pending]]].concat(), width)
}

impl Nodes {
    /// A node for each chunk, and two numbers that add up to the segments that were settled below it.
    fn climb(mut self, c: &mut Circuit, width: usize) -> (Nodes, [Vec<Wire>; 2]) {
        let (pairs, mut levels) = (self.shape.with_len(self.shape.len.div_ceil(2)), Vec::new());
        while self.shape.len > 1 {
            let settled;
            (self, settled) = self.parents(c);
            levels.push(settled);
        }
        (self, count_by_levels(c, pairs, &levels, width))
    }

    /// The next level, and which of its nodes settle that a flag is the first of its segment.
    fn parents(self, c: &mut Circuit) -> (Nodes, Wire) {
        let Shape { chunks, len } = self.shape;
        let [has_stop, is_pending, is_open] = [self.has_stop, self.is_pending, self.is_open].map(|wire| {
            let even = c.concat(chunks, &[(wire, len), (Wire::ZERO, len % 2)]);
            c.unzip(even, 1)
        });
        let (still_pending, still_open) = (c.and(!has_stop.0, is_pending.1), c.and(!has_stop.1, is_open.0));
        let parents = Nodes {
            shape: self.shape.with_len(len.div_ceil(2)),
            has_stop: c.or(has_stop.0, has_stop.1),
            is_pending: c.xor(is_pending.0, still_pending),
            is_open: c.xor(is_open.1, still_open),
        };
        let is_closed = c.xor(has_stop.0, is_open.0);
        (parents, c.and(is_closed, is_pending.1))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        #[test]
        fn counts_as_a_loop_does(
            (chunks, len) in (1..10usize, 1..40usize),
            (ends, flags) in (0..=8u8, 0..=8u8),
            draws in prop::collection::vec((0..8u8, 0..8u8), 400),
        ) {
            let shape = Shape::new(chunks, len);
            let segments = draws[..shape.rows()].split_inclusive(|draw| draw.0 < ends);
            let expected = segments.filter(|segment| segment.iter().any(|draw| draw.1 < flags)).count();
            let mut bench = Bench::default();
            let (last, flag) = (bench.bit(shape, |row| draws[row].0 < ends), bench.bit(shape, |row| draws[row].1 < flags));
            let count = count_segments(&mut bench.circuit, shape, last, flag);
            prop_assert_eq!(bench.run(&[(Shape::single(1), count)]), [[expected as u128]]);
        }
    }
}
