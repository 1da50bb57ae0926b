//! The public sizes of a sample sort. Each leaves room for all but a chance of 2^-64.
//!
//! They are worked out in integers, so that all parties get the same. `docs/shuffle.md` derives them.

use std::ops::RangeInclusive;

use trefoil_gates::rows::{Pass, SURETY, surely_at_most};
use trefoil_gates::{CostModel, Shape};

use super::prices::{COMPARISON_FLIGHTS, Prices};
use crate::word::bits_for;

/// The sample is this part of the table, or else about [`SAMPLE_ROWS`] rows: all other work waits until it is sorted.
const SAMPLED_PART: usize = 32;
const SAMPLE_ROWS: usize = 1 << 20;
/// One task would take seconds of gates to sort a large sample, so that is dealt into so many buckets too.
const SAMPLE_BUCKETS: RangeInclusive<usize> = 4..=16;
const LEAST_SAMPLE_BUCKET_ROWS: usize = 1 << 15;
/// With fewer sampled rows for each bucket, the buckets need over a quarter more room than they use.
const LEAST_SAMPLED: usize = 2048;

/// How a table is cut up and sorted.
pub(crate) struct Sizes {
    /// Of the shuffled table. It has a chunk for each bucket.
    pub shape: Shape,
    /// `None` if one task sorts all.
    pub(super) buckets: Option<Buckets>,
    /// For each bucket. They begin with its rows of the sample, whose order is known.
    pub(super) levels: Vec<Level>,
    pub(super) prices: Prices,
    /// About what the sort costs, as the cost model weighs it.
    pub cost: u64,
}

pub(super) struct Buckets {
    /// The rows of the sample that each bucket has: one fewer than a power of two.
    pub sampled: usize,
    /// For just the rows of the sample.
    pub sample: Box<Sizes>,
    /// For the rows of one bucket.
    pub room: usize,
    /// For the rows of one bucket that come from one chunk.
    pub slot: usize,
    /// How far a splitter's rank can be from where it is expected.
    pub margin: usize,
}

/// Adds `new` rows to `sorted` ones, which are one fewer than a power of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Level {
    pub sorted: usize,
    pub new: usize,
    /// Room for the pairs of new rows that share a gap.
    pub pairs: usize,
}

/// The bits of a row's number.
pub(super) fn tag_bits(shape: Shape) -> usize {
    bits_for(shape.rows() as u128 - 1)
}

impl Sizes {
    /// For `rows` rows of `width` wires, `key_bits` of them the key, in `chunks` buckets: a power of two.
    pub fn new(costs: CostModel, rows: usize, chunks: usize, key_bits: usize, width: usize) -> Sizes {
        let shape =
            Shape::new(chunks, rows.div_ceil(chunks).next_multiple_of(if rows > 1 << 12 { 512 } else { 1 }));
        let (tag_bits, rows) = (tag_bits(shape), shape.rows() as u64);
        let (key_bits, moves) = ((key_bits + tag_bits) as u64, if chunks == 1 { 3 } else { 6 });
        let mut sizes = Sizes::once_shuffled(costs, shape, key_bits);
        sizes.cost += costs.weigh(rows * (width + tag_bits) as u64 * moves, moves * u64::from(Pass::FLIGHTS));
        sizes
    }

    /// The same for a table that has been shuffled into this `shape`, and whose key has the rows' numbers.
    pub(super) fn once_shuffled(costs: CostModel, shape: Shape, key_bits: u64) -> Sizes {
        let (chunks, rows, mut total) = (shape.chunks, shape.rows() as u64, 0);
        let prices = Prices::new(costs, shape, key_bits);
        let buckets = (chunks > 1).then(|| {
            let about = (shape.len / SAMPLED_PART).clamp(2, LEAST_SAMPLED.max(SAMPLE_ROWS / chunks));
            let sampled = (1 << (about + about / 2).ilog2()) - 1;
            let tasks =
                (chunks * (sampled + 1) / LEAST_SAMPLE_BUCKET_ROWS).min(chunks).min(*SAMPLE_BUCKETS.end());
            let tasks = if SAMPLE_BUCKETS.contains(&tasks) { tasks } else { 1 };
            let sample = Sizes::once_shuffled(costs, Shape::new(tasks, chunks / tasks * sampled), key_bits);
            let steps = u64::from(chunks.ilog2());
            total += sample.cost + costs.weigh(steps * rows * key_bits, steps * COMPARISON_FLIGHTS);
            Buckets::new(shape, sampled, sample)
        });
        let (known, room) =
            buckets.as_ref().map_or((0, shape.len), |buckets| (buckets.sampled, buckets.room));
        let (levels, buckets_cost) = prices.levels(known, room);
        Sizes { shape, buckets, levels, prices, cost: total + buckets_cost }
    }
}

impl Buckets {
    fn new(shape: Shape, sampled: usize, of_sample: Sizes) -> Buckets {
        let (rows, sample) = (shape.rows(), shape.chunks * sampled);
        let room = rows_with(sampled, sample, rows);
        let mean = (shape.len * (room - sampled)).div_ceil((rows - sample).max(1)).max(1);
        let slot = surely_at_most(mean).next_multiple_of(64).min(shape.len);
        let margin = (stray(sample) * rows).div_ceil(sample).next_multiple_of(64).min(rows);
        Buckets { sampled, sample: of_sample.into(), room, slot, margin }
    }
}

/// How far from its mean the number of hits in so many draws can be, by Hoeffding's inequality.
pub(super) fn stray(draws: usize) -> usize {
    (SURETY * draws / 2).isqrt() + 2
}

/// So many of `rows` rows surely have more than `count` of a random `sample` of them.
fn rows_with(count: usize, sample: usize, rows: usize) -> usize {
    let expected = count + SURETY + (SURETY * SURETY + 2 * SURETY * count).isqrt() + 1;
    (expected * rows).div_ceil(sample).next_multiple_of(512).min(rows)
}

/// How to find the rows that may be among the `count` smallest of their chunk.
pub(crate) struct Sifting {
    pub(super) count: usize,
    pub(super) sampled: usize,
    pub(super) levels: Vec<Level>,
    pub(super) prices: Prices,
    /// The rows that are left of each chunk.
    pub room: usize,
    /// About what it costs, as the cost model weighs it.
    pub cost: u64,
}

impl Sifting {
    /// The sample is about as large as what is left. `None` unless that is less than there was.
    pub fn new(
        costs: CostModel,
        shape: Shape,
        count: usize,
        key_bits: usize,
        width: usize,
    ) -> Option<Sifting> {
        let sampled = (surely_at_most(count) * shape.len).isqrt().clamp(1, shape.len);
        let (room, tag_bits) = (rows_with(count, sampled, shape.len), tag_bits(shape));
        (room < shape.len).then(|| {
            let prices = Prices::new(costs, shape.with_len(sampled), (key_bits + tag_bits) as u64);
            let (levels, sorting) = prices.levels(0, sampled);
            let gates = shape.rows() * (3 * (width + tag_bits) + key_bits + tag_bits);
            let cost = sorting + costs.weigh(gates as u64, 3 * u64::from(Pass::FLIGHTS) + COMPARISON_FLIGHTS);
            Sifting { count, sampled, levels, prices, room, cost }
        })
    }
}

impl Level {
    /// The gaps' sizes are nearly geometric. The room is for the mean number of pairs, twelve standard deviations,
    /// and twice the pairs of the largest gap that can occur. A test works out Chernoff's bound for it.
    pub(super) fn new(sorted: usize, new: usize) -> Level {
        const ONE: u128 = 1 << 16;
        let all = new * (new - 1) / 2;
        let gaps = sorted.max(1) as u128;
        // The mean size of a gap, in fixed point, and its powers.
        let mean = (new as u128 * ONE).div_ceil(gaps);
        let square = (mean * mean).div_ceil(ONE);
        let variance = gaps * square / ONE * (5 * square + 6 * mean + ONE) / ONE;
        let largest = (SURETY + 2 * bits_for((sorted + new) as u128)) as u128 * (mean + ONE / 2) / ONE;
        let likely = gaps * square / ONE + 12 * variance.isqrt() + largest * largest;
        Level { sorted, new, pairs: likely.next_multiple_of(512).min(all as u128).max(1) as usize }
    }
}
