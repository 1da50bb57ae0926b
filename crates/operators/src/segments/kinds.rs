//! The first row of each kind in a segment, where kinds are few but lie in any order.
//!
//! A scan for each kind would do. But within a small block it is cheaper to compare the rows with each
//! other, and then only the blocks need scans.

use trefoil_circuits::compare::equal;
use trefoil_circuits::scan::{Direction, latest_of_each};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};

use super::Segments;

/// The rows at one place of every block.
struct Lane {
    valid: Wire,
    /// Whether a scan passes from this row to the next within a segment.
    passes_on: Wire,
    kind: Vec<Wire>,
}

impl Segments {
    /// Set in each `valid` row whose `kind`, a number below `kinds`, a scan has not met before in the
    /// segment.
    pub fn first_of_kind(
        self,
        c: &mut Circuit,
        direction: Direction,
        valid: Wire,
        kind: &[Wire],
        kinds: usize,
    ) -> Wire {
        // Twice the gates a row that differ with the block's length.
        let gates = |&block: &usize| (block - 1) * (kind.len() + 3) + 8 * kinds / block;
        let lengths = (0..=5).map(|bits| 1 << bits).filter(|&block| self.shape.len.is_multiple_of(block));
        let block = lengths.min_by_key(gates).expect("any chunk is blocks of one row");
        let shape = self.shape.with_len(self.shape.len / block);
        let passes_on = !self.entry(c, direction.opposite());
        let mut lanes_of = |wire: Wire| in_order(direction, deal(c, wire, block));
        let (valid, passes_on) = (lanes_of(valid), lanes_of(passes_on));
        let bits: Vec<Vec<Wire>> = kind.iter().map(|&bit| lanes_of(bit)).collect();
        let lane = |at: usize| Lane {
            valid: valid[at],
            passes_on: passes_on[at],
            kind: bits.iter().map(|bit| bit[at]).collect(),
        };
        let lanes: Vec<Lane> = (0..block).map(lane).collect();

        let is_new: Vec<Wire> = (0..block).map(|at| is_new_in_block(c, &lanes, at)).collect();
        let met = met_before_block(c, shape, direction, &lanes, &is_new, kinds);
        let first = |(at, (lane, &is_new)): (usize, (&Lane, &Wire))| {
            let reaches_row = passes(c, &lanes[..at]);
            let (low, high) = halves(c, reaches_row, &lane.kind, kinds);
            let of_high =
                |met: &[Wire]| c.dot(&met.iter().copied().zip(low.iter().copied()).collect::<Vec<_>>());
            let terms: Vec<_> = met.chunks(low.len()).map(of_high).zip(high).collect();
            let was_met = c.dot(&terms);
            c.and(is_new, !was_met)
        };
        let firsts = lanes.iter().zip(&is_new).enumerate().map(first).collect();
        gather(c, shape, &in_order(direction, firsts))
    }
}

/// Whether a row is valid, and the first of its kind and segment within its block.
fn is_new_in_block(c: &mut Circuit, lanes: &[Lane], at: usize) -> Wire {
    let differs = |earlier: usize| {
        let tests = [
            equal(c, &lanes[earlier].kind, &lanes[at].kind),
            lanes[earlier].valid,
            passes(c, &lanes[earlier..at]),
        ];
        !word::all(c, &tests)
    };
    let tests: Vec<Wire> = (0..at).map(differs).chain([lanes[at].valid]).collect();
    word::all(c, &tests)
}

/// For each kind, whether the segment that runs into a block has had it.
fn met_before_block(
    c: &mut Circuit,
    shape: Shape,
    direction: Direction,
    lanes: &[Lane],
    is_new: &[Wire],
    kinds: usize,
) -> Vec<Wire> {
    let passed_on = |(at, lane): (usize, &Lane)| {
        let reaches_end = passes(c, &lanes[at..]);
        let is_passed_on = c.and(is_new[at], reaches_end);
        halves(c, is_passed_on, &lane.kind, kinds)
    };
    let passed_on: Vec<_> = lanes.iter().enumerate().map(passed_on).collect();
    let is_cut = !passes(c, lanes);
    let stop_and_flag = |kind: usize| {
        // No two of these rows are of one kind, so their XOR is their OR.
        let terms: Vec<_> =
            passed_on.iter().map(|(low, high)| (low[kind % low.len()], high[kind / low.len()])).collect();
        let has_kind = c.dot(&terms);
        [c.or(is_cut, has_kind), has_kind]
    };
    let pairs: Vec<[Wire; 2]> = (0..kinds).map(stop_and_flag).collect();
    latest_of_each(c, shape, direction, &pairs)
}

/// Whether a scan passes on from all these rows. Ranges that overlap share their gates.
fn passes(c: &mut Circuit, lanes: &[Lane]) -> Wire {
    if lanes.len() <= 1 {
        return lanes.first().map_or(Wire::ONE, |lane| lane.passes_on);
    }
    let (earlier, later) = lanes.split_at(lanes.len() / 2);
    let (earlier, later) = (passes(c, earlier), passes(c, later));
    c.and(earlier, later)
}

/// A flag for each value of the low half of `kind`, and of its high half where `enable` is set.
fn halves(c: &mut Circuit, enable: Wire, kind: &[Wire], kinds: usize) -> (Vec<Wire>, Vec<Wire>) {
    let (low, high) = kind.split_at(kind.len().div_ceil(2));
    let low = word::one_hot(c, Wire::ONE, low, 1 << low.len());
    let high = word::one_hot(c, enable, high, kinds.div_ceil(low.len()));
    (low, high)
}

fn in_order(direction: Direction, mut lanes: Vec<Wire>) -> Vec<Wire> {
    if direction == Direction::Backward {
        lanes.reverse();
    }
    lanes
}

/// Deals the rows out to `count` lanes, a power of two.
pub(super) fn deal(c: &mut Circuit, wire: Wire, count: usize) -> Vec<Wire> {
    if count == 1 {
        return vec![wire];
    }
    let (even, odd) = c.unzip(wire, 1);
    deal(c, even, count / 2).into_iter().zip(deal(c, odd, count / 2)).flat_map(<[Wire; 2]>::from).collect()
}

/// The inverse of [`deal`], for lanes of this shape.
fn gather(c: &mut Circuit, shape: Shape, lanes: &[Wire]) -> Wire {
    if let [only] = lanes {
        return *only;
    }
    let [even, odd] =
        [0, 1].map(|first| gather(c, shape, &lanes[first..].iter().copied().step_by(2).collect::<Vec<_>>()));
    c.zip(shape.with_len(shape.len * lanes.len() / 2), even, odd, 1)
}
