//! Comparing unsigned numbers. Constant bits fold, so the same functions compare with constants.

use trefoil_gates::{Circuit, Wire};

use crate::tradeoff::{price, rows};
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
    let price_at = |depth: usize| price(rows * (2 * width - depth) as u64, depth as u64);
    let depth = (least_depth(width)..=width).min_by_key(|&depth| price_at(depth)).unwrap_or(0);
    carry_out(c, &borrow_pairs(a, b), if_equal, depth)
}

/// `a < b` in at most `depth` rounds, or as few as can be. From one gate a bit, when `depth` is the
/// width, to nearly two.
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

/// The carry out of adding the pairs, in `2 * pairs.len() - depth` gates. Each round takes the carry
/// past one block of pairs, as large as could be summed up in the rounds before.
fn carry_out(c: &mut Circuit, pairs: &[(Wire, Wire)], carry_in: Wire, depth: usize) -> Wire {
    if pairs.len() <= depth {
        return ripple(c, pairs, carry_in);
    }
    let most_high = 1usize.checked_shl(depth as u32 - 1).unwrap_or(usize::MAX);
    let (low, high) = pairs.split_at(pairs.len().saturating_sub(most_high).max(depth - 1));
    let from_low = carry_out(c, low, carry_in, depth - 1);
    let (passes, otherwise) = sum_up(c, high);
    c.mux(passes, from_low, otherwise)
}

/// Whether a block passes a carry on, and if not, its own carry: the highest two equal bits decide.
fn sum_up(c: &mut Circuit, pairs: &[(Wire, Wire)]) -> (Wire, Wire) {
    if let &[(a, b)] = pairs {
        // Either bit would do. The lesser is the constant, if there is one.
        return (c.xor(a, b), a.min(b));
    }
    let (low, high) = pairs.split_at(pairs.len() / 2);
    let ((low_passes, from_low), (high_passes, from_high)) = (sum_up(c, low), sum_up(c, high));
    (c.and(high_passes, low_passes), c.mux(high_passes, from_low, from_high))
}

/// One gate a bit. Against a run of equal constant bits the chain is one AND or OR, and so a tree.
fn ripple(c: &mut Circuit, pairs: &[(Wire, Wire)], mut carry: Wire) -> Wire {
    let known = |&(a, b): &(Wire, Wire)| a.min(b).as_constant();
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
