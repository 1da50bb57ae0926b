//! Comparing unsigned numbers. Constant bits fold, so the same functions compare with constants.

use std::ops::Range;

use trefoil_gates::{Circuit, Cost, Wire};

use crate::tradeoff::rows;
use crate::word::{self, all, any, bits_for, constant, majority, pairs};

/// `a == b`.
pub fn equal(c: &mut Circuit, a: &[Wire], b: &[Wire]) -> Wire {
    let differences = word::xor(c, a, b);
    !any(c, &differences)
}

/// `a == value`.
pub fn equal_constant(c: &mut Circuit, a: &[Wire], value: u128) -> Wire {
    equal(c, a, &constant(value, bits_for(value)))
}

/// `a < b`, in the form that is cheapest for the number of rows.
pub fn less(c: &mut Circuit, a: &[Wire], b: &[Wire]) -> Wire {
    less_or(c, a, b, Wire::ZERO)
}

/// `a < b`, or `if_equal` where they are equal.
pub fn less_or(c: &mut Circuit, a: &[Wire], b: &[Wire], if_equal: Wire) -> Wire {
    let (width, rows) = (a.len().max(b.len()), rows(c, a.iter().chain(b).copied()));
    let cheapest = forms(width, rows).min_by_key(|&form| c.costs.weigh_counted(form));
    carry_out(c, &borrow_pairs(a, b), if_equal, cheapest.map_or(width, |form| form.rounds as usize))
}

/// The costs of some ways in which [`less_within`] can compare so many `rows`: a ripple, a few long blocks, and trees.
pub(crate) fn forms(width: usize, rows: u64) -> impl Iterator<Item = Cost> {
    let chained = (1..=width).find(|&depth| is_chained(width, depth)).unwrap_or(0);
    let in_blocks = (1..=3).map(move |blocks| (width + blocks * (blocks - 1) / 2).div_ceil(blocks));
    let depths = in_blocks
        .filter(move |&depth| depth > chained)
        .chain((least_depth(width).min(chained)..=chained).rev());
    depths.map(move |depth| {
        let (gates, products) = carry_cost(width, depth);
        Cost {
            gates: rows * gates as u64,
            products: rows * products as u64,
            rounds: depth as u32,
            ..Cost::default()
        }
    })
}

/// `a < b` in a few more rounds than the fewest, and only if they pay. For hundreds in a row.
pub fn less_shallow(c: &mut Circuit, a: &[Wire], b: &[Wire]) -> Wire {
    let depth = tree_depth(c, a.len().max(b.len()), rows(c, a.iter().chain(b).copied()));
    less_within(c, a, b, depth)
}

/// The best depth for a tree. Past three times the least, it saves next to nothing.
fn tree_depth(c: &Circuit, width: usize, rows: u64) -> usize {
    let cost_at = |&depth: &usize| c.costs.weigh(rows * carry_cost(width, depth).0 as u64, depth as u64);
    (least_depth(width)..=width.min(3 * least_depth(width))).min_by_key(cost_at).unwrap_or(0)
}

/// `a < b` in at most `depth` rounds, or as few as can be. From one gate a bit, when `depth` is about the
/// root of twice the width or more, to nearly two.
pub fn less_within(c: &mut Circuit, a: &[Wire], b: &[Wire], depth: usize) -> Wire {
    let pairs = borrow_pairs(a, b);
    carry_out(c, &pairs, Wire::ZERO, depth.max(least_depth(pairs.len())))
}

/// `a < value`.
pub fn less_than_constant(c: &mut Circuit, a: &[Wire], value: u128) -> Wire {
    less(c, a, &constant(value, bits_for(value)))
}

/// `low <= a <= high`. The high bits that the bounds have in common are tested once.
pub fn in_range(c: &mut Circuit, a: &[Wire], low: u128, high: u128) -> Wire {
    let high = if a.len() < 128 { high.min((1 << a.len()) - 1) } else { high };
    if low > high {
        return Wire::ZERO;
    }
    let split = bits_for(low ^ high);
    let (tail, head) = a.split_at(split);
    let prefix = equal_constant(c, head, low.checked_shr(split as u32).unwrap_or(0));
    let Some((&top, rest)) = tail.split_last() else { return prefix };
    // In the bit `top`, `low` has a zero and `high` a one.
    let under = less(c, rest, &constant(low, rest.len()));
    let over = less(c, &constant(high, rest.len()), rest);
    let outside = c.mux(top, over, under);
    c.and(prefix, !outside)
}

/// `a < b` exactly when `NOT a + b` carries out.
fn borrow_pairs(a: &[Wire], b: &[Wire]) -> Vec<(Wire, Wire)> {
    pairs(a, b).into_iter().map(|(a, b)| (!a, b)).collect()
}

fn least_depth(width: usize) -> usize {
    bits_for(width as u128)
}

/// The widest blocks of `places` places that leave enough of `depth` to pair them off.
fn block_width(places: usize, depth: usize) -> usize {
    let fits = |&block: &usize| block - 1 + least_depth(places.div_ceil(block) - 1) <= depth;
    (2..=places).take_while(fits).last().unwrap_or(2)
}

/// Whether so many bits fit in a chain of blocks, each of which has one bit more than the one below it.
fn is_chained(width: usize, depth: usize) -> bool {
    width <= depth * (depth + 1) / 2
}

/// The bits below the top block of such a chain.
fn below_top_block(width: usize, depth: usize) -> usize {
    (width - depth).max(depth - 1)
}

/// About the gates and the products that [`carry_out`] takes.
fn carry_cost(width: usize, depth: usize) -> (usize, usize) {
    if width <= depth {
        return (width, width);
    }
    if is_chained(width, depth) {
        let below = below_top_block(width, depth);
        return (width, carry_cost(below, depth - 1).1 + 2 * (width - below) - 1);
    }
    (tree_gates(width, depth), 2 * width)
}

fn tree_gates(width: usize, depth: usize) -> usize {
    if width <= depth {
        return width;
    }
    let block = block_width(width + 1, depth);
    width + tree_gates(width / block, depth + 1 - block)
}

/// The carry out of adding the pairs: the bit of the highest pair that does not pass a carry on.
fn carry_out(c: &mut Circuit, pairs: &[(Wire, Wire)], mut carry_in: Wire, mut depth: usize) -> Wire {
    if pairs.len() <= depth {
        return ripple(c, pairs, carry_in);
    }
    // A block needs the carry from below only in its last round, so a chain of them sends no more than a ripple.
    let (mut pairs, is_chained) = (pairs, is_chained(pairs.len(), depth));
    if is_chained {
        let below = pairs.split_off(..below_top_block(pairs.len(), depth)).expect("they are fewer");
        carry_in = carry_out(c, below, carry_in, depth - 1);
    }
    // Where the two bits are equal either will do, and the lesser wire may be a constant.
    let mut places = vec![Place { passes: Wire::ZERO, carry: carry_in }];
    places.extend(pairs.iter().map(|&(a, b)| Place { passes: c.xor(a, b), carry: a.min(b) }));
    if is_chained {
        return Place::of_block(c, &places).carry;
    }
    while places.len() > 1 {
        let block = block_width(places.len(), depth);
        places = places.rchunks(block).rev().map(|block| Place::of_block(c, block)).collect();
        depth -= block - 1;
    }
    places[0].carry
}

/// Some neighbouring bits of a sum: whether they pass a carry on, and if not, the one they give.
#[derive(Clone, Copy)]
struct Place {
    passes: Wire,
    carry: Wire,
}

impl Place {
    /// One gate for each of `places`, in one round less than there are: a chain of ANDs finds how far
    /// down a carry is passed, and one sum of products picks the carry there.
    fn of_block(c: &mut Circuit, places: &[Place]) -> Place {
        let top = places[places.len() - 1];
        let (mut passes, mut changes) = (top.passes, Vec::new());
        for pair in places.windows(2).rev() {
            changes.push((passes, c.xor(pair[0].carry, pair[1].carry)));
            passes = c.and(passes, pair[0].passes);
        }
        let change = c.dot(&changes);
        Place { passes, carry: c.xor(top.carry, change) }
    }
}

/// One gate a bit. Against a run of equal constant bits the chain is one AND or OR, and so a tree.
fn ripple(c: &mut Circuit, pairs: &[(Wire, Wire)], mut carry: Wire) -> Wire {
    let known = |&(a, b): &(Wire, Wire)| a.min(b).as_constant();
    // The bits of a digit that has a thermometer take one gate between them.
    if let Some(digit) = first_digit(c, pairs)
        && (carry.as_constant().is_none() || pairs.len() > digit.len())
    {
        let carry = ripple(c, &pairs[..digit.start], carry);
        let [with, without] = [Wire::ONE, Wire::ZERO].map(|carry| ripple(c, &pairs[digit.clone()], carry));
        let carry = c.mux(carry, with, without);
        return ripple(c, &pairs[digit.end..], carry);
    }
    for run in pairs.chunk_by(|x, y| known(x).is_some() && known(x) == known(y)) {
        let wires: Vec<Wire> = run.iter().map(|&(a, b)| a.max(b)).chain([carry]).collect();
        carry = match known(&run[0]) {
            Some(true) => any(c, &wires),
            Some(false) => all(c, &wires),
            None => majority(c, run[0].0, run[0].1, carry),
        };
    }
    carry
}

/// The first run of two or more pairs that set the bits of one digit against constants.
fn first_digit(c: &Circuit, pairs: &[(Wire, Wire)]) -> Option<Range<usize>> {
    let secrets: Vec<Wire> = pairs.iter().map(|&(a, b)| a.max(b)).collect();
    let is_digit = |run: Range<usize>| {
        pairs[run.clone()].iter().all(|&(a, b)| a.min(b).as_constant().is_some())
            && c.are_of_one_digit(&secrets[run])
    };
    let start = (0..pairs.len().saturating_sub(1)).find(|&start| is_digit(start..start + 2))?;
    Some(start..(start + 2..=pairs.len()).take_while(|&end| is_digit(start..end)).last()?)
}
