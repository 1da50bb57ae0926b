//! One row for each run of sorted rows, in which the run's totals lie.
//!
//! If only runs of at least `n` valid rows are wanted, then of those that begin in a block of `n` rows only the last can be
//! one. So there is one head for each block, and only the blocks take a wide scan.

use trefoil_circuits::scan::{Direction, latest};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

use super::lanes::deal;
use super::{Gathered, Op, Segments};

/// Longer blocks save little more.
const MAX_BLOCK_ROWS: usize = 32;

/// The heads of some runs. One with fewer valid rows than were asked for may have a head too.
pub struct Heads {
    /// A row for each block.
    pub shape: Shape,
    /// Set in the blocks that have a head.
    pub valid: Wire,
    runs: Segments,
    block: usize,
    /// They begin wherever a run has its first valid row.
    blocks: Segments,
    /// Set in the first valid row of each run.
    starts: Wire,
    /// Set in the rows before a block's first start, and in those from its last on.
    lead: Wire,
    tail: Wire,
}

impl Heads {
    /// Heads for all the `runs` that have at least so many `valid` rows, and one at the least.
    pub fn new(c: &mut Circuit, runs: Segments, valid: Wire, least_rows: usize) -> Heads {
        let (rows, starts) = (runs.shape, runs.first_with(c, Direction::Forward, valid));
        let block = 1 << least_rows.clamp(1, MAX_BLOCK_ROWS).ilog2().min(rows.len.trailing_zeros());
        let (is_after_start, has_start) = met_in_block(c, rows, Direction::Forward, starts, block);
        let (is_before_start, _) = met_in_block(c, rows, Direction::Backward, starts, block);
        let lead = c.and(!starts, !is_after_start);
        let tail = c.and(!lead, !is_before_start);
        let blocks = Segments::new(rows.with_len(rows.len / block), has_start);
        let mut heads =
            Heads { shape: blocks.shape, valid: has_start, runs, block, blocks, starts, lead, tail };
        if block > 1 {
            let is_in_run = c.or(starts, !runs.first);
            let is_in_run = heads.at_each_place(c, is_in_run, !runs.first);
            heads.valid = word::all(c, &[&is_in_run[..], &[has_start]].concat());
        }
        heads
    }

    /// At each head, the sum or the greatest of its run's numbers, which are zero in rows that are not valid.
    pub fn fold(&self, c: &mut Circuit, op: Op, bits: &[Wire]) -> Vec<Wire> {
        if self.block == 1 {
            return self.runs.so_far(c, Direction::Backward, op, bits).through;
        }
        let [tails, leads] = [self.tail, self.lead].map(|rows| {
            (0..self.block.ilog2()).fold(op.mask(c, rows, bits), |number, _| {
                let (earlier, later): (Vec<_>, Vec<_>) = number.iter().map(|&bit| c.unzip(bit, 1)).unzip();
                op.combine(c, &earlier, &later)
            })
        });
        let next_leads = Vec::from_iter(leads.into_iter().map(|bit| c.shift_rows(self.shape, bit, -1)));
        let terms = op.combine(c, &tails, &next_leads);
        self.blocks.through(c, Direction::Backward, op, &terms)
    }

    /// At each head, a wire of its run's first valid row.
    pub fn first(&self, c: &mut Circuit, wire: Wire) -> Wire {
        if self.block == 1 || wire.as_constant().is_some() {
            return wire;
        }
        let is_head = c.and(self.starts, self.tail);
        let own = c.and(is_head, wire);
        c.parity(own, self.block)
    }

    /// In each valid row, the wires of its run's head. The first is clear if the run has none.
    pub fn in_rows(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        let mut wires = Vec::from_iter(wires.iter().map(|&wire| c.spread(wire, self.block)));
        wires[0] = c.and(wires[0], self.tail);
        latest(c, self.runs.shape, Direction::Forward, self.starts, &wires).through
    }

    /// At each head, some `wires` of the timeline that are the same in all `rows` of a run, valid or not.
    ///
    /// A run that has a head has a row at every place of a block. So each row brings only the wires that belong to its place.
    pub fn fetch(&self, c: &mut Circuit, rows: &Gathered, wires: &[Wire]) -> Vec<Wire> {
        let place = rows.places(c, self.block.ilog2());
        let is_at = word::one_hot(c, Wire::ONE, &place, self.block);
        let stripe =
            |wires: &[Wire]| c.dot(&Vec::from_iter(is_at.iter().copied().zip(wires.iter().copied())));
        let stripes = Vec::from_iter(wires.chunks(self.block).map(stripe));
        let stripes = rows.forward(c, &stripes).into_iter();
        stripes.flat_map(|stripe| self.at_each_place(c, stripe, stripe)).take(wires.len()).collect()
    }

    /// For each place of a block, a bit of the first row there from the last start on: `own`, or `next` if that is in the next block.
    fn at_each_place(&self, c: &mut Circuit, own: Wire, next: Wire) -> Vec<Wire> {
        let next = c.shift_rows(self.runs.shape, next, -(self.block as isize));
        let bits = c.mux(self.tail, own, next);
        deal(c, bits, self.block)
    }
}

/// Whether a scan of each block has met `flag` before a row; and for each block, whether it has the flag at all.
fn met_in_block(
    c: &mut Circuit,
    shape: Shape,
    direction: Direction,
    flag: Wire,
    block: usize,
) -> (Wire, Wire) {
    if block == 1 {
        return (Wire::ZERO, flag);
    }
    let ((even, odd), half) = (c.unzip(flag, 1), shape.with_len(shape.len / 2));
    let either = c.or(even, odd);
    let (before_pair, in_block) = met_in_block(c, half, direction, either, block / 2);
    let before_later = c.or(before_pair, direction.ordered(even, odd).0);
    let (even, odd) = direction.ordered(before_pair, before_later);
    (c.zip(half, even, odd, 1), in_block)
}
