//! Segments that are made of whole blocks: runs of a public length, of which each lies within one segment.
//!
//! A fold then needs no boundary inside a block, and its scan runs over blocks, not rows. The result is a short wire,
//! spread over the rows, so the circuit also makes every gate that reads only such results once for each block.

use trefoil_circuits::scan::{self, Direction, Scanned};
use trefoil_circuits::tradeoff::weighted_cost_of;
use trefoil_gates::{Circuit, Wire};

use super::lanes::deal;
use super::{Op, Segments};

/// The same segments, with one row for each block.
#[derive(Clone, Copy, Debug)]
pub struct Blocks {
    segments: Segments,
    /// The rows in each block, a power of two.
    rows: usize,
}

impl Segments {
    /// The same segments, given that each is made of whole blocks of so many `rows`, a power of two.
    pub fn in_blocks(self, c: &mut Circuit, rows: usize) -> Segments {
        if rows == 1 {
            return self;
        }
        let half = self.shape.with_len(self.shape.len / 2);
        let (first, last) = (c.unzip(self.first, 1).0, self.last.map(|last| c.unzip(last, 1).1));
        let Segments { first, last, .. } = Segments { shape: half, first, last }.in_blocks(c, rows / 2);
        let last = last.map(|last| c.zip(half, Wire::ZERO, last, 1));
        Segments { shape: self.shape, first: c.zip(half, first, Wire::ZERO, 1), last }
    }

    /// The blocks, if the segments are known to be made of blocks longer than a row.
    pub fn blocks(self, c: &mut Circuit) -> Option<Blocks> {
        let mut blocks = Blocks { segments: self.pairs(c)?, rows: 2 };
        while let Some(segments) = blocks.segments.pairs(c) {
            blocks = Blocks { segments, rows: 2 * blocks.rows };
        }
        Some(blocks)
    }

    /// The same segments with one row for each two, if none can begin in an odd row.
    fn pairs(self, c: &mut Circuit) -> Option<Segments> {
        let (first, Wire::ZERO) = c.sparse_halves(self.first)? else { return None };
        let last = self.last.map(|last| c.unzip(last, 1).1);
        Some(Segments { shape: self.shape.with_len(self.shape.len / 2), first, last })
    }

    /// [`Segments::so_far`], if there are blocks.
    pub(super) fn so_far_by_pairs(
        self,
        c: &mut Circuit,
        direction: Direction,
        op: Op,
        bits: &[Wire],
    ) -> Option<Scanned> {
        let pairs = self.pairs(c)?;
        let (even, odd): (Vec<_>, Vec<_>) = bits.iter().map(|&wire| c.unzip(wire, 1)).unzip();
        let (earlier, later) = direction.ordered(even, odd);
        let both = op.combine_along(c, direction, &earlier, &later);
        let Scanned { before, through } = pairs.so_far(c, direction, op, &both);
        let between = op.combine_along(c, direction, &before, &earlier);
        let mut woven = |earlier: &[Wire], later: &[Wire]| {
            let (even, odd) = direction.ordered(earlier, later);
            even.iter().zip(odd).map(|(&even, &odd)| c.zip(pairs.shape, even, odd, 1)).collect()
        };
        Some(Scanned { before: woven(&before, &between), through: woven(&between, &through) })
    }
}

impl Blocks {
    /// The fold of the whole segment, in each of its rows.
    pub fn whole(self, c: &mut Circuit, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let totals = self.totals(c, op, bits);
        let mark = c.mark();
        let both_ways = self.segments.whole(c, op, &totals);
        let at_first = self.segments.through(c, Direction::Backward, op, &totals);
        // A copy takes fewer gates than a second fold, but has to wait for the first.
        let copied = self.segments.spread(c, Direction::Forward, &at_first);
        let ways = [both_ways, copied].into_iter();
        let cheaper = ways.min_by_key(|wires| weighted_cost_of(c.cost_since(mark, wires)));
        self.in_rows(c, &cheaper.expect("there are two"))
    }

    /// The fold of the whole segment, in the rows of its first block.
    pub fn at_first(self, c: &mut Circuit, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let totals = self.totals(c, op, bits);
        let at_first = self.segments.through(c, Direction::Backward, op, &totals);
        self.in_rows(c, &at_first)
    }

    /// See [`Segments::spread`].
    pub(super) fn spread(self, c: &mut Circuit, direction: Direction, bits: &[Wire]) -> Vec<Wire> {
        let entry = direction.ordered(0, self.rows - 1).0;
        let entries: Vec<Wire> = bits.iter().map(|&wire| deal(c, wire, self.rows)[entry]).collect();
        let copied = self.segments.spread(c, direction, &entries);
        self.in_rows(c, &copied)
    }

    /// See [`Segments::count_with`].
    pub(super) fn count_with(self, c: &mut Circuit, flag: Wire) -> Vec<Wire> {
        let has_flag = self.totals(c, Op::Max, &[flag])[0];
        self.segments.count_with(c, has_flag)
    }

    /// A wire that is the same in all rows of a block, in the form that tells the circuit so.
    pub fn shared(self, c: &mut Circuit, wire: Wire) -> Wire {
        let first = deal(c, wire, self.rows)[0];
        c.spread(first, self.rows)
    }

    /// The fold of each block.
    fn totals(self, c: &mut Circuit, op: Op, bits: &[Wire]) -> Vec<Wire> {
        let dealt: Vec<Vec<Wire>> = bits.iter().map(|&wire| deal(c, wire, self.rows)).collect();
        let lane = |at: usize| dealt.iter().map(|lanes| lanes[at]).collect();
        let mut lanes: Vec<Vec<Wire>> = (0..self.rows).map(lane).collect();
        if op == Op::First {
            lanes.reverse();
        }
        if matches!(op, Op::First | Op::Last) {
            // One sum of products for each bit, however long the block.
            return scan::latest_of(c, &lanes.iter().map(Vec::as_slice).collect::<Vec<_>>());
        }
        while lanes.len() > 1 {
            lanes = lanes.chunks(2).map(|pair| op.combine(c, &pair[0], &pair[1])).collect();
        }
        lanes.remove(0)
    }

    fn in_rows(self, c: &mut Circuit, bits: &[Wire]) -> Vec<Wire> {
        bits.iter().map(|&wire| c.spread(wire, self.rows)).collect()
    }
}
