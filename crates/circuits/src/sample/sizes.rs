//! The public sizes of a sample sort. Each leaves room for all but a chance of 2^-64.
//!
//! They are worked out in integers, so that all parties get the same. `docs/shuffle.md` derives them.

use trefoil_gates::rows::{Pass, RowOp, SURETY, surely_at_most};
use trefoil_gates::{CostModel, Shape};

use crate::word::bits_for;

/// The sample is this part of the table, or else about [`SAMPLE_ROWS`] rows: one task sorts it while all others wait.
const SAMPLED_PART: usize = 32;
const SAMPLE_ROWS: usize = 1 << 20;
/// With fewer sampled rows for each bucket, the buckets need over a quarter more room than they use.
const LEAST_SAMPLED: usize = 2048;
/// A level compares at most so many pairs for each row, or else [`FEW_PAIRS`]. That bounds its memory.
const MAX_PAIRS_PER_ROW: usize = 3;
const FEW_PAIRS: usize = 1 << 20;
/// More would save few rounds, and make the circuit much longer.
const MAX_BITS_A_STEP: u32 = 3;
/// A sort's gates count so many times over against its rounds: they hold up other queries, and its rounds do not.
const THRIFT: u64 = 4;
/// The flights of one comparison in the clear, with its proof.
const COMPARISON_FLIGHTS: u64 = 12 + RowOp::OPENING_FLIGHTS as u64;

/// How a table is cut up and sorted.
pub(crate) struct Sizes {
    /// Of the shuffled table. It has a chunk for each bucket.
    pub shape: Shape,
    /// `None` if one task sorts all.
    pub(super) buckets: Option<Buckets>,
    /// For each bucket.
    pub(super) levels: Vec<Level>,
    /// About what the sort costs, as the cost model weighs it.
    pub cost: u64,
}

pub(super) struct Buckets {
    /// The rows of the sample that each bucket has.
    pub sampled: usize,
    pub sample_levels: Vec<Level>,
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
        let mut total =
            costs.weigh(rows * (width + tag_bits) as u64 * moves, moves * u64::from(Pass::FLIGHTS));
        let buckets = (chunks > 1).then(|| {
            let sampled = (shape.len / SAMPLED_PART).clamp(1, LEAST_SAMPLED.max(SAMPLE_ROWS / chunks));
            let (sample_levels, sample_cost) = levels(costs, chunks * sampled, key_bits);
            let steps = u64::from(chunks.ilog2());
            total += sample_cost + costs.weigh(steps * rows * key_bits, steps * COMPARISON_FLIGHTS);
            Buckets::new(shape, sampled, sample_levels)
        });
        let room = buckets.as_ref().map_or(shape.len, |buckets| buckets.room);
        let (levels, buckets_cost) = levels(costs, room, chunks as u64 * key_bits);
        Sizes { shape, buckets, levels, cost: total + buckets_cost }
    }
}

impl Buckets {
    fn new(shape: Shape, sampled: usize, sample_levels: Vec<Level>) -> Buckets {
        let (rows, sample) = (shape.rows(), shape.chunks * sampled);
        let room = rows_with(sampled, sample, rows);
        let mean = (shape.len * (room - sampled)).div_ceil((rows - sample).max(1)).max(1);
        let slot = surely_at_most(mean).next_multiple_of(64).min(shape.len);
        let margin = (stray(sample) * rows).div_ceil(sample).next_multiple_of(64).min(rows);
        Buckets { sampled, sample_levels, room, slot, margin }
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
            let (levels, sorting) = levels(costs, sampled, (shape.chunks * (key_bits + tag_bits)) as u64);
            let gates = shape.rows() * (3 * (width + tag_bits) + key_bits + tag_bits);
            let cost = sorting + costs.weigh(gates as u64, 3 * u64::from(Pass::FLIGHTS) + COMPARISON_FLIGHTS);
            Sifting { count, sampled, levels, room, cost }
        })
    }
}

/// How many of the `bits` of each row's gap one step of a search settles. `n` of them take `2^n - 1` comparisons.
pub(super) fn bits_a_step(costs: CostModel, rows: Shape, key_bits: usize, bits: u32) -> u32 {
    let comparisons = |step: u32| (1 << step) - 1;
    let price = |&step: &u32| {
        let gates = (comparisons(step) * rows.rows() * key_bits) as u64;
        u64::from(bits.div_ceil(step)) * costs.weigh(THRIFT * gates, COMPARISON_FLIGHTS)
    };
    let fitting = (1..=MAX_BITS_A_STEP).filter(|&step| comparisons(step) * rows.len <= FEW_PAIRS);
    fitting.min_by_key(price).unwrap_or(1)
}

/// The cheapest levels that sort `rows` rows, if one comparison takes `gates`; and their price.
fn levels(costs: CostModel, rows: usize, gates: u64) -> (Vec<Level>, u64) {
    let cost_of = |levels: &[Level], gates: u64| -> u64 {
        let own = |level: &Level| {
            let steps = (level.sorted + 1).ilog2() as usize;
            costs.weigh(
                (steps * level.new + level.pairs) as u64 * gates,
                (steps as u64 + 1) * COMPARISON_FLIGHTS,
            )
        };
        levels.iter().map(own).sum()
    };
    // For each power of two, the cheapest way to have one row fewer than that sorted.
    let mut best = vec![Vec::new()];
    for target in (1..=bits_for(rows as u128)).map(|power| rows.min((1 << power) - 1)) {
        let way = |(power, before): (usize, &Vec<Level>)| {
            let level = Level::new((1 << power) - 1, target + 1 - (1 << power));
            let fits = level.pairs <= FEW_PAIRS.max(MAX_PAIRS_PER_ROW * rows);
            (fits || level.new <= level.sorted + 1).then(|| [&before[..], &[level]].concat())
        };
        let cheapest = best.iter().enumerate().filter_map(way).min_by_key(|way| cost_of(way, THRIFT * gates));
        best.push(cheapest.expect("doubling always fits"));
    }
    let levels = best.pop().expect("it is never empty");
    let cost = cost_of(&levels, gates);
    (levels, cost)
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
