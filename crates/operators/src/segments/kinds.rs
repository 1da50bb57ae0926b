//! The first row of each kind in a segment, where kinds are few but lie in any order.
//!
//! A scan for each kind would do. But within a small block it is cheaper to compare the rows with each
//! other, and then only the blocks need scans. If the kinds are many, each chunk's rows are [clustered](Clustered) by them.

use trefoil_circuits::compare::equal;
use trefoil_circuits::scan::{Direction, latest_of_each};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::{Lanes, Segments};
use crate::clustered::{Clustered, PLANES_TO_NUMBER, Unclustered};

/// With more kinds, the scans for them cost more than any sort.
const MAX_SCANNED_KINDS: usize = 1100;

/// With fewer, too few inner products share their vectors for [`paired_dot`] to pay.
const LEAST_PAIRED_KINDS: usize = 128;

/// The rows at one place of every block.
struct Lane {
    valid: Wire,
    kind: Vec<Wire>,
}

impl Segments {
    /// Set in each `valid` row whose `kind`, a number below `kinds`, a scan has not met before in the
    /// segment. `None` if the kinds are too many for scans, and the circuit may not shuffle.
    pub fn first_of_kind(
        self,
        c: &mut Circuit,
        direction: Direction,
        valid: Wire,
        kind: &[Wire],
        kinds: usize,
    ) -> Option<Wire> {
        let clustering = Clustered::gates_per_row(c, self.shape, kinds, 3 * PLANES_TO_NUMBER);
        match Segments::gates_for_kinds(kinds) {
            Some(scanning) if clustering.is_none_or(|clustering| scanning <= clustering) => {
                Some(self.first_of_few_kinds(c, direction, valid, kind, kinds))
            }
            _ => clustering.map(|_| {
                let rows = Unclustered {
                    shape: self.shape,
                    valid,
                    code: kind,
                    groups: kinds,
                    payload: &[],
                    key_starts: self.first,
                };
                let Clustered { rows, clusters } = Clustered::new(c, rows);
                let firsts = clusters.first_of_each_key(c, direction, rows.wire(valid));
                rows.back(c, &[firsts])[0]
            }),
        }
    }

    /// About what [`Segments::first_of_few_kinds`] costs for each row, if the kinds are few enough for it.
    pub fn gates_for_kinds(kinds: usize) -> Option<usize> {
        (kinds <= MAX_SCANNED_KINDS).then_some(4 + kinds.min(LEAST_PAIRED_KINDS) / 2 + 5 * kinds / 4)
    }

    /// [`Segments::first_of_kind`] by scans.
    pub(crate) fn first_of_few_kinds(
        self,
        c: &mut Circuit,
        direction: Direction,
        valid: Wire,
        kind: &[Wire],
        kinds: usize,
    ) -> Wire {
        let is_met = self.has_met_kind(c, direction, valid, kind, kinds);
        c.and(valid, !is_met)
    }

    /// In every row, whether a scan has met a `valid` row of its kind before it in the segment.
    pub(super) fn has_met_kind(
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
        let is_met = |(at, (lane, &is_new)): (usize, (&Lane, &Wire))| {
            let reaches_row = blocks.passes(c, 0, at);
            let (low, high) = halves(c, reaches_row, &lane.kind, kinds);
            let of_high = |met: &[Wire]| {
                if kinds < LEAST_PAIRED_KINDS {
                    return c.dot(&met.iter().copied().zip(low.iter().copied()).collect::<Vec<_>>());
                }
                // No row has two of the low flags, so their products are zero.
                let (sum, excess) = (paired_dot(c, met, &low), products_of_pairs(c, met));
                c.xor(sum, excess)
            };
            let terms: Vec<_> = met.chunks(low.len()).map(of_high).zip(high).collect();
            let was_met = c.dot(&terms);
            c.or(!is_new, was_met)
        };
        let is_met = lanes.iter().zip(&is_new).enumerate().map(is_met).collect();
        blocks.gather(c, is_met)
    }
}

/// Whether no valid row of a row's kind and segment comes before it within its block.
fn is_new_in_block(c: &mut Circuit, blocks: &Lanes, lanes: &[Lane], at: usize) -> Wire {
    let differs = |earlier: usize| {
        let tests = [
            equal(c, &lanes[earlier].kind, &lanes[at].kind),
            lanes[earlier].valid,
            blocks.passes(c, earlier, at),
        ];
        !word::all(c, &tests)
    };
    let tests: Vec<Wire> = (0..at).map(differs).collect();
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
        let is_passed_on = word::all(c, &[lane.valid, reaches_end, is_new[at]]);
        halves(c, is_passed_on, &lane.kind, kinds)
    };
    let passed_on: Vec<_> = lanes.iter().enumerate().map(passed_on).collect();
    let is_cut = !blocks.passes(c, 0, lanes.len());
    let (lows, highs) = (passed_on[0].0.len(), passed_on[0].1.len());
    let lows: Vec<Vec<Wire>> =
        (0..lows).map(|low| passed_on.iter().map(|lane| lane.0[low]).collect()).collect();
    let highs: Vec<Vec<Wire>> =
        (0..highs).map(|high| passed_on.iter().map(|lane| lane.1[high]).collect()).collect();
    let stop_and_flag = |kind: usize| {
        // No two of these rows are of one kind, so their XOR is their OR.
        let (low, high) = (&lows[kind % lows.len()], &highs[kind / lows.len()]);
        let has_kind = if kinds < LEAST_PAIRED_KINDS {
            c.dot(&low.iter().copied().zip(high.iter().copied()).collect::<Vec<_>>())
        } else {
            let terms = [paired_dot(c, low, high), products_of_pairs(c, low), products_of_pairs(c, high)];
            c.xor_all(&terms)
        };
        vec![c.or(is_cut, has_kind), has_kind]
    };
    let pairs: Vec<Vec<Wire>> = (0..kinds).map(stop_and_flag).collect();
    latest_of_each(c, blocks.shape, blocks.direction, &pairs)
}

/// A flag for each value of the low half of `kind`, and of its high half where `enable` is set.
fn halves(c: &mut Circuit, enable: Wire, kind: &[Wire], kinds: usize) -> (Vec<Wire>, Vec<Wire>) {
    let (low, high) = kind.split_at(kind.len().div_ceil(2));
    let low = word::one_hot(c, Wire::ONE, low, 1 << low.len());
    let high = word::one_hot(c, enable, high, kinds.div_ceil(low.len()));
    (low, high)
}

/// The inner product of `a` and `b`, plus the [`products_of_pairs`] of each, in half the products (Winograd, 1968). Those
/// two are paid once, however many inner products the vectors are in.
fn paired_dot(c: &mut Circuit, a: &[Wire], b: &[Wire]) -> Wire {
    let (pairs, odd) = a.as_chunks();
    let crossed = |(&[a0, a1], &[b0, b1]): (&[Wire; 2], &[Wire; 2])| (c.xor(a0, b1), c.xor(a1, b0));
    let mut terms: Vec<_> = pairs.iter().zip(b.as_chunks().0).map(crossed).collect();
    terms.extend(odd.iter().map(|&last| (last, b[a.len() - 1])));
    c.dot(&terms)
}

/// `a[0] a[1] + a[2] a[3] + ...`
fn products_of_pairs(c: &mut Circuit, a: &[Wire]) -> Wire {
    c.dot(&Vec::from_iter(a.as_chunks().0.iter().map(|&[first, second]| (first, second))))
}
