//! Sorting by a narrow key, without comparisons.
//!
//! A pass sorts stably by one digit, the lowest first. A row's *rank* is the number of rows with a smaller digit, and of
//! earlier rows with its own. Ranks are counted in secret. Whatever the digits are, the ranks are the rows' numbers in
//! some order, so they may be opened after a shuffle, and the rows moved there (`docs/shuffle.md`).

use trefoil_gates::rows::{MoveLayout, Pass, RowOp, StoredMove};
use trefoil_gates::{Circuit, CostModel, Route, Shape, Steps, Wire};

use crate::add::{add_all, add_rippled};
use crate::compact::{prefix_sum, sums_before_in_chunks, sums_before_in_trees};
use crate::network::Lanes;
use crate::placement::{Placement, unless_constant};
use crate::sample::Sizes;
use crate::word::{self, bits_for};

/// In blocks of two to this power, each row reads the counts of its own digit. Above them, sums are shared.
const LOCAL_LEVELS: u32 = 5;
const MAX_DIGIT_BITS: usize = 6;
/// The time in which one row is moved in memory and the move is proved, in gates, apart from the bits that are sent.
const GATES_TO_MOVE: usize = 40;

/// Among which rows a sort is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    Table,
    /// Each row stays in its chunk, which takes half the moves and shorter ranks.
    Chunk,
}

/// The part of a key that one pass sorts by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digit {
    pub bits: usize,
    /// A greater digit counts as the last of these.
    pub values: usize,
}

/// The passes of a sort.
#[derive(Clone, Debug)]
pub struct Passes {
    /// The lowest first.
    pub digits: Vec<Digit>,
    /// About what they cost, as the cost model weighs it.
    pub cost: u64,
}

impl Passes {
    /// The cheapest passes for a key below `values`, if so many `planes` move with it.
    pub fn new(costs: CostModel, shape: Shape, reach: Reach, values: usize, planes: usize) -> Passes {
        let bits = bits_for(values as u128 - 1).max(1);
        let in_passes = |count: usize| {
            let widths = (0..count).map(|pass| (bits + pass) / count);
            let mut digits: Vec<Digit> = widths.map(|bits| Digit { bits, values: 1 << bits }).collect();
            digits[count - 1].values = values.div_ceil(1 << (bits - digits[count - 1].bits));
            let cost = digits.iter().map(|digit| digit.cost(costs, shape, reach, planes + bits / 2)).sum();
            Passes { digits, cost }
        };
        let ways = (bits.div_ceil(MAX_DIGIT_BITS)..=bits).map(in_passes);
        ways.min_by_key(|passes| passes.cost).expect("a pass for each bit is one way")
    }
}

impl Digit {
    fn cost(self, costs: CostModel, shape: Shape, reach: Reach, planes: usize) -> u64 {
        let (rows, moves, openings) =
            if reach == Reach::Chunk { (shape.len, 3, 1) } else { (shape.rows(), 6, 2) };
        let width = bits_for(rows as u128);
        let gates = 4 * self.values + 2 * width + 20;
        let products = gates + self.values * (width / 2 + 4);
        let sent = (width + planes) * (2 + openings) + width * openings;
        let per_row = (gates + sent + products) / 2 + moves * GATES_TO_MOVE;
        let rounds =
            3 * width as u32 + moves as u32 * Pass::FLIGHTS + openings as u32 * RowOp::OPENING_FLIGHTS;
        costs.weigh((per_row * shape.rows()) as u64, rounds.into())
    }
}

/// The rows in ascending order of their keys. Equal keys keep their order.
pub(crate) fn sort(c: &mut Circuit, rows: &Lanes, passes: &Passes, sizes: &Sizes) -> Lanes {
    let moves = placements(c, rows.shape, rows.key(), passes, sizes);
    Lanes { wires: moves.iter().fold(rows.wires.clone(), |wires, pass| pass.forward(c, &wires)), ..*rows }
}

/// The move of each pass of that sort.
pub(crate) fn placements(
    c: &mut Circuit,
    shape: Shape,
    key: &[Wire],
    passes: &Passes,
    sizes: &Sizes,
) -> Vec<Placement> {
    let (mut key, len) = (key.to_vec(), shape.len.next_power_of_two());
    let padded = Shape::new(shape.rows().div_ceil(len), len);
    let pass = |digit: &Digit| {
        let flags = flags(c, &key[..digit.bits], digit.values);
        let flags: Vec<Wire> = flags.into_iter().map(|flag| c.rechunk(shape, flag, padded)).collect();
        let ranks = ranks_of(c, padded, &flags, Reach::Table, bits_for(shape.rows() as u128 - 1));
        let ranks: Vec<Wire> = ranks.into_iter().map(|bit| c.rechunk(padded, bit, shape)).collect();
        let placement = Placement::new(c, [shape; 2], &ranks, sizes.shape);
        key = placement.forward(c, &key[digit.bits..]);
        placement
    };
    passes.digits.iter().map(pass).collect()
}

/// A sort within each chunk, and the way back.
///
/// Ranks are opened after a shuffle, so they must be permutations whatever the data. No caller supplies them.
#[derive(Clone, Debug)]
pub struct ChunkSort {
    shape: Shape,
    /// The ranks of each pass.
    passes: Vec<Vec<Wire>>,
}

impl ChunkSort {
    /// A sort that has had no pass yet.
    pub fn new(c: &mut Circuit, shape: Shape) -> ChunkSort {
        c.note_sort(shape.rows());
        ChunkSort { shape, passes: Vec::new() }
    }

    /// The `wires` in the stable order of a `digit` below `values`. Each party sends two bits for each wire, and for
    /// each bit of a rank.
    pub fn pass(&mut self, c: &mut Circuit, digit: &[Wire], values: usize, wires: &[Wire]) -> Vec<Wire> {
        let flags = flags(c, digit, values);
        let ranks = ranks_of(c, self.shape, &flags, Reach::Chunk, bits_for(self.shape.len as u128 - 1));
        let moved = placed(c, self.shape, &ranks, wires);
        self.passes.push(ranks);
        moved
    }

    /// Sorted wires, in the order before the first pass. They retrace the passes, so nothing more is opened.
    pub fn undo(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        self.passes.iter().rfold(wires.to_vec(), |wires, ranks| {
            let layout = MoveLayout::in_chunks(self.shape);
            unless_constant(&wires, |wires| StoredMove::make(c, layout, 0, ranks).back(c, wires))
        })
    }

    /// In the order before the first pass, the place that each row has now.
    pub(crate) fn ranks(&self, c: &mut Circuit) -> Vec<Wire> {
        let mut earlier = self.clone();
        let last = earlier.passes.pop().expect("the rows have been sorted");
        earlier.undo(c, &last)
    }
}

/// The `wires`, with each row at its place in its chunk. **Those must be a permutation, whatever the data.**
pub(crate) fn placed(c: &mut Circuit, shape: Shape, places: &[Wire], wires: &[Wire]) -> Vec<Wire> {
    let layout = MoveLayout::in_chunks(shape);
    unless_constant(wires, |wires| StoredMove::make_beside(c, layout, 0, places, wires).forward(c, wires))
}

/// A flag for each value. Exactly one is set in every row, even if its digit is too great.
fn flags(c: &mut Circuit, digit: &[Wire], values: usize) -> Vec<Wire> {
    let mut flags = word::one_hot(c, Wire::ONE, digit, values - 1);
    flags.push(!c.xor_all(&flags));
    flags
}

/// For each row, the rows with an earlier one of the `flags`, and the earlier rows with its own.
fn ranks_of(c: &mut Circuit, shape: Shape, flags: &[Wire], reach: Reach, width: usize) -> Vec<Wire> {
    let levels = LOCAL_LEVELS.min(shape.len.trailing_zeros());
    let (mut counts, mut terms) = (Vec::from_iter(flags.iter().map(|&flag| vec![flag])), Vec::new());
    // A row in the upper half of a block comes after the rows of its kind in the lower half.
    for half in (0..levels).map(|level| 1 << level) {
        let mut lower_counts = Vec::new();
        for count in &mut counts {
            let (lower, upper): (Vec<_>, Vec<_>) = count.iter().map(|&bit| c.unzip(bit, 1)).unzip();
            *count = add_rippled(c, &lower, &upper, Wire::ZERO, lower.len() + 1);
            lower_counts.push(lower);
        }
        let upper_flags: Vec<Wire> = flags.iter().map(|&flag| c.unzip(flag, half).1).collect();
        let own = own_number(c, &upper_flags, &lower_counts, half);
        terms.push(
            own.into_iter().map(|bit| c.zip(shape.with_len(shape.len / 2), Wire::ZERO, bit, half)).collect(),
        );
    }
    let starts = starts_of_blocks(c, shape.with_len(shape.len >> levels), &counts, reach, width);
    terms.push(own_number(c, flags, &starts, 1 << levels));
    add_all(c, &terms, width)
}

/// For each value and block, the rank of the block's first row with that value, given the `counts` of such rows.
fn starts_of_blocks(
    c: &mut Circuit,
    blocks: Shape,
    counts: &[Vec<Wire>],
    reach: Reach,
    width: usize,
) -> Vec<Vec<Wire>> {
    let end_to_end = |place: usize| {
        c.concat(blocks.chunks, &Vec::from_iter(counts.iter().map(|count| (count[place], blocks.len))))
    };
    let packed: Vec<Wire> = (0..counts[0].len()).map(end_to_end).collect();
    // Only a sort within chunks can have several trees for each value.
    let leaves = 1 << blocks.len.trailing_zeros();
    let values = blocks.with_len(counts.len() * blocks.len / leaves);
    let before_values = |c: &mut Circuit, totals: &[Wire]| match reach {
        Reach::Chunk => sums_before_in_chunks(c, values, totals, width),
        Reach::Table => sums_before_by_value(c, values, totals, width),
    };
    let starts = sums_before_in_trees(c, values, leaves, &packed, width, &before_values);
    let of_value =
        |value: usize| starts.iter().map(|&bit| c.slice(bit, value * blocks.len, blocks.len)).collect();
    (0..counts.len()).map(of_value).collect()
}

/// Each chunk has a total for each value. The sum of all those of smaller values, and of its own in earlier chunks.
fn sums_before_by_value(c: &mut Circuit, values: Shape, totals: &[Wire], width: usize) -> Vec<Wire> {
    let all = Shape::single(values.rows());
    let there = Route::transposed(values, Steps::chunks(values), 1, values.len, all);
    let back =
        Route::transposed(all, Steps { count: values.len, rows: values.chunks }, 1, values.chunks, values);
    let totals: Vec<Wire> = totals.iter().map(|&bit| c.route(&there, &[bit])).collect();
    prefix_sum(c, all, &totals, width).before.into_iter().map(|bit| c.route(&back, &[bit])).collect()
}

/// In each row, the number whose flag is set there. Each of the `numbers` is shared by `times` rows.
///
/// No row has two flags, so `(f + y)(g + x) = f x + g y + x y`. That takes one product for two numbers, since `x y` is
/// shared by the rows too (Winograd, 1968).
fn own_number(c: &mut Circuit, flags: &[Wire], numbers: &[Vec<Wire>], times: usize) -> Vec<Wire> {
    let paired = if times >= 4 { flags.len() / 2 * 2 } else { 0 };
    let own_bit = |place: usize| {
        let bits: Vec<Wire> = numbers.iter().map(|number| c.spread(number[place], times)).collect();
        let mut terms: Vec<_> = flags.iter().copied().zip(bits.iter().copied()).skip(paired).collect();
        let mut shared = Vec::new();
        for (&[f, g], &[x, y]) in flags[..paired].as_chunks().0.iter().zip(bits.as_chunks().0) {
            terms.push((c.xor(f, y), c.xor(g, x)));
            shared.push((x, y));
        }
        let (sum, excess) = (c.dot(&terms), c.dot(&shared));
        c.xor(sum, excess)
    };
    (0..numbers[0].len()).map(own_bit).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trefoil_gates::plain::Bench;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn sorts_any_shape_and_keeps_equal_keys_in_order(
            (chunks, len, tasks, bits) in (1..5usize, prop_oneof![2..70usize, Just(128)], 0..3u32, 1..9usize),
            keys in prop::collection::vec(prop_oneof![0..3u128, 0..256u128], 512),
        ) {
            let (shape, mut bench) = (Shape::new(chunks, len), Bench::default());
            let mut values: Vec<u128> = (0..shape.rows()).map(|row| keys[row] % (1 << bits) + ((row as u128) << bits)).collect();
            let rows = Lanes { shape, wires: bench.number(shape, bits + 9, &values), key_bits: bits };
            let passes = Passes::new(CostModel::default(), shape, Reach::Table, 1 << bits, 9);
            let sizes = Sizes::new(CostModel::default(), shape.rows(), 1 << tasks, bits, bits + 9);
            let sorted = sort(&mut bench.circuit, &rows, &passes, &sizes);
            values.sort_by_key(|value| value % (1 << bits));
            prop_assert_eq!(&bench.run(&[(shape, sorted.wires)])[0], &values);
        }

        /// The ranks are opened, so they must be a permutation even if a digit is out of its range.
        #[test]
        fn any_digits_give_a_permutation_of_each_chunk_that_can_be_undone(
            (chunks, levels, values) in (1..4usize, 1..9u32, 1..=32usize),
            digits in prop::collection::vec(prop_oneof![0..2u128, 0..32u128], 768),
        ) {
            let (shape, mut bench) = (Shape::new(chunks, 1 << levels), Bench::default());
            let numbers: Vec<u128> = (0..shape.rows() as u128).collect();
            let (digit, number) = (bench.number(shape, 5, &digits), bench.number(shape, 10, &numbers));
            let c = &mut bench.circuit;
            let mut sort = ChunkSort::new(c, shape);
            let sorted = sort.pass(c, &digit, values, &number);
            let back = sort.undo(c, &sorted);
            let mut expected = numbers.clone();
            expected.sort_by_key(|&row| (row >> levels, digits[row as usize].min(values as u128 - 1)));
            prop_assert_eq!(bench.run(&[(shape, sorted), (shape, back)]), [expected, numbers]);
        }
    }
}
