//! The first row of each kind in a segment, where kinds are few but lie in any order.
//!
//! A scan for each kind would do. But within a small block it is cheaper to compare the rows with each
//! other, and then only the blocks need scans.

use trefoil_circuits::compare::equal;
use trefoil_circuits::scan::{Direction, latest_of_each};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::{Lanes, Segments};

/// The rows at one place of every block.
struct Lane {
    valid: Wire,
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
        let blocks = Lanes::new(c, self, direction, 32, |len| (len - 1) * (kind.len() + 3) + 8 * kinds / len);
        let (valid, bits) = (blocks.of(c, valid), blocks.of_word(c, kind));
        let lanes: Vec<Lane> =
            valid.into_iter().zip(bits).map(|(valid, kind)| Lane { valid, kind }).collect();

        let is_new: Vec<Wire> = (0..lanes.len()).map(|at| is_new_in_block(c, &blocks, &lanes, at)).collect();
        let met = met_before_block(c, &blocks, &lanes, &is_new, kinds);
        let first = |(at, (lane, &is_new)): (usize, (&Lane, &Wire))| {
            let reaches_row = blocks.passes(c, 0, at);
            let (low, high) = halves(c, reaches_row, &lane.kind, kinds);
            let of_high =
                |met: &[Wire]| c.dot(&met.iter().copied().zip(low.iter().copied()).collect::<Vec<_>>());
            let terms: Vec<_> = met.chunks(low.len()).map(of_high).zip(high).collect();
            let was_met = c.dot(&terms);
            c.and(is_new, !was_met)
        };
        let firsts = lanes.iter().zip(&is_new).enumerate().map(first).collect();
        blocks.gather(c, firsts)
    }
}

/// Whether a row is valid, and the first of its kind and segment within its block.
fn is_new_in_block(c: &mut Circuit, blocks: &Lanes, lanes: &[Lane], at: usize) -> Wire {
    let differs = |earlier: usize| {
        let tests = [
            equal(c, &lanes[earlier].kind, &lanes[at].kind),
            lanes[earlier].valid,
            blocks.passes(c, earlier, at),
        ];
        !word::all(c, &tests)
    };
    let tests: Vec<Wire> = (0..at).map(differs).chain([lanes[at].valid]).collect();
    word::all(c, &tests)
}

/// For each kind, whether the segment that runs into a block has had it.
fn met_before_block(
    c: &mut Circuit,
    blocks: &Lanes,
    lanes: &[Lane],
    is_new: &[Wire],
    kinds: usize,
) -> Vec<Wire> {
    let passed_on = |(at, lane): (usize, &Lane)| {
        let reaches_end = blocks.passes(c, at, lanes.len());
        let is_passed_on = c.and(is_new[at], reaches_end);
        halves(c, is_passed_on, &lane.kind, kinds)
    };
    let passed_on: Vec<_> = lanes.iter().enumerate().map(passed_on).collect();
    let is_cut = !blocks.passes(c, 0, lanes.len());
    let stop_and_flag = |kind: usize| {
        // No two of these rows are of one kind, so their XOR is their OR.
        let terms: Vec<_> =
            passed_on.iter().map(|(low, high)| (low[kind % low.len()], high[kind / low.len()])).collect();
        let has_kind = c.dot(&terms);
        [c.or(is_cut, has_kind), has_kind]
    };
    let pairs: Vec<[Wire; 2]> = (0..kinds).map(stop_and_flag).collect();
    latest_of_each(c, blocks.shape, blocks.direction, &pairs)
}

/// A flag for each value of the low half of `kind`, and of its high half where `enable` is set.
fn halves(c: &mut Circuit, enable: Wire, kind: &[Wire], kinds: usize) -> (Vec<Wire>, Vec<Wire>) {
    let (low, high) = kind.split_at(kind.len().div_ceil(2));
    let low = word::one_hot(c, Wire::ONE, low, 1 << low.len());
    let high = word::one_hot(c, enable, high, kinds.div_ceil(low.len()));
    (low, high)
}
