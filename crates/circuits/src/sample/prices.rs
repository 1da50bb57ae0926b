//! How a sample sort trades gates for flights: its levels, the steps of its searches, and the depth of its comparisons.

use trefoil_bits::Line;
use trefoil_gates::rows::RowOp;
use trefoil_gates::{Cost, CostModel, Moves, Shape};

use super::sizes::Level;
use crate::compare::forms;
use crate::tradeoff::SHORTEST_SUM;
use crate::word::bits_for;

/// About the flights of one comparison in the clear, with its proof.
pub(super) const COMPARISON_FLIGHTS: u64 = 12 + RowOp::OPENING_FLIGHTS as u64;
/// One step compares at most about a pair for each row of a chunk, or else so many. That bounds its memory.
const FEW_PAIRS: usize = 1 << 20;
/// The pairs of a level take at most so many steps, which bounds the memory of their list.
const MAX_STEPS_OF_PAIRS: usize = 3;
/// A step of a search that settles `n` bits of a row's gap takes `2^n - 1` comparisons.
const MAX_BITS_A_STEP: u32 = 5;
/// A sort's flight counts so many times, since the whole table waits for it in memory. See `journal/shorter-sorts.md`.
const FLIGHT_WEIGHT: u32 = 2;
/// Fewer tasks leave processors idle, and so take longer for each gate than the cost model says.
const BUSY_TASKS: usize = 4;
/// A bit of a key takes this part of the memory that it would take in a move.
const COMPARED_BITS_PER_MOVED: u64 = 2;

/// What comparisons cost in the tasks of one stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Prices {
    costs: CostModel,
    chunks: usize,
    len: usize,
    key_bits: u64,
    /// What one step may compare in each chunk.
    pub most_pairs: usize,
}

/// What some steps take.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// By which forms are chosen.
    price: u64,
    /// In each chunk.
    comparisons: u64,
    steps: u64,
}

impl Tally {
    fn plus(self, other: Tally, times: u64) -> Tally {
        Tally {
            price: self.price + times * other.price,
            comparisons: self.comparisons + times * other.comparisons,
            steps: self.steps + times * other.steps,
        }
    }
}

impl Prices {
    /// For a table of this `shape`, whose key has the rows' numbers.
    pub fn new(costs: CostModel, shape: Shape, key_bits: u64) -> Prices {
        let most_pairs = FEW_PAIRS.max(shape.len + shape.len / 8);
        Prices { costs, chunks: shape.chunks, len: shape.len, key_bits, most_pairs }
    }

    /// The rounds in which to compare so many `pairs` in each chunk.
    pub fn depth(self, pairs: usize) -> usize {
        self.step(pairs).0
    }

    /// The same, and what that step takes with its opening. Tasks that run in waves wait for its flights in each.
    fn step(self, pairs: usize) -> (usize, Tally) {
        let most_bits = (self.chunks * self.len) as u64 * self.key_bits / COMPARED_BITS_PER_MOVED;
        let price = |form: Cost| {
            let gates = if pairs < SHORTEST_SUM { form.products } else { form.gates };
            let (rounds, moves) =
                (FLIGHT_WEIGHT * (form.rounds + RowOp::OPENING_FLIGHTS), Moves { rows: 0, most_bits });
            (self.costs.weigh_counted(Cost { gates, rounds, moves, ..form }), form.rounds as usize)
        };
        let forms = forms(self.key_bits as usize, (self.chunks.max(BUSY_TASKS) * pairs) as u64);
        let (price, depth) = forms.map(price).min().expect("a ripple always serves");
        (depth, Tally { price, comparisons: pairs as u64, steps: 1 })
    }

    /// How many steps of equal size it takes to compare so many `pairs` in each chunk, and that size.
    pub fn parts(self, pairs: usize) -> (usize, usize) {
        match pairs.div_ceil(self.most_pairs) {
            ..=1 => (1, pairs),
            steps => (steps, pairs.div_ceil(steps).next_multiple_of(self.most_pairs.min(Line::BITS))),
        }
    }

    /// For each step of a search by so many `rows` of each chunk, how many of the `bits` of their gaps it settles.
    pub fn steps(self, rows: usize, bits: u32) -> Vec<u32> {
        let steps = self.search(rows, bits).steps as u32;
        (0..steps).map(|step| (bits + step) / steps).collect()
    }

    /// The cheapest search. Its steps differ by at most one bit.
    fn search(self, rows: usize, bits: u32) -> Tally {
        let pairs = |bits: u32| ((1 << bits) - 1) * rows;
        let widths =
            (1..=MAX_BITS_A_STEP.min(bits)).take_while(|&bits| bits == 1 || pairs(bits) <= self.most_pairs);
        let by_width = Vec::from_iter(widths.map(|bits| self.step(pairs(bits)).1));
        let in_steps = |steps: u32| {
            let (narrow, wider) = (bits / steps, bits % steps);
            let all = Tally::default().plus(by_width[narrow as usize - 1], (steps - wider).into());
            by_width.get(narrow as usize).map_or(all, |&step| all.plus(step, wider.into()))
        };
        let counts = (1..=by_width.len() as u32).map(|widest| bits.div_ceil(widest));
        counts.map(in_steps).min_by_key(|tally| tally.price).unwrap_or_default()
    }

    /// The cheapest levels that sort so many `rows` of each chunk, and about what the cost model makes of them. The order
    /// of the first rows is `known`, which are one fewer than a power of two.
    pub fn levels(self, known: usize, rows: usize) -> (Vec<Level>, u64) {
        // For each power of two from there on, the cheapest way to have one row fewer than that sorted.
        let (least, mut best) = (bits_for(known as u128), vec![(Vec::new(), Tally::default())]);
        for target in (least + 1..=bits_for(rows as u128)).map(|power| rows.min((1 << power) - 1)) {
            let way = |(power, (before, tally)): (usize, &(Vec<Level>, Tally))| {
                let level = Level::new((1 << power) - 1, target + 1 - (1 << power));
                let (steps, pairs) = self.parts(level.pairs);
                (steps <= MAX_STEPS_OF_PAIRS || level.new <= level.sorted + 1).then(|| {
                    let tally = tally
                        .plus(self.search(level.new, power as u32), 1)
                        .plus(self.step(pairs).1, steps as u64);
                    ([&before[..], &[level]].concat(), tally)
                })
            };
            let cheapest = (least..).zip(&best).filter_map(way).min_by_key(|(_, tally)| tally.price);
            best.push(cheapest.expect("doubling always fits"));
        }
        let (levels, Tally { comparisons, steps, .. }) = best.pop().expect("it is never empty");
        (
            levels,
            self.costs.weigh(comparisons * self.chunks as u64 * self.key_bits, steps * COMPARISON_FLIGHTS),
        )
    }
}
