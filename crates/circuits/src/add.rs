//! Arithmetic within each row, modulo `2^width`. The caller knows the range, and so the width.

use trefoil_gates::{Circuit, Wire};

use crate::packed_words::PackedWords;
use crate::tradeoff::rows;
use crate::word::{self, bit, bits_for, majority, resize};

/// `a + b`.
pub fn add(c: &mut Circuit, a: &[Wire], b: &[Wire], width: usize) -> Vec<Wire> {
    add_with_carry(c, a, b, Wire::ZERO, width)
}

/// `a - b`.
pub fn subtract(c: &mut Circuit, a: &[Wire], b: &[Wire], width: usize) -> Vec<Wire> {
    add_with_carry(c, a, &word::not(&resize(b, width)), Wire::ONE, width)
}

/// `a + b + carry`, in the form that is cheapest for the number of rows.
pub fn add_with_carry(c: &mut Circuit, a: &[Wire], b: &[Wire], carry: Wire, width: usize) -> Vec<Wire> {
    let rows = rows(c, a.iter().chain(b).copied().chain([carry]));
    let (bits, levels) = (width as u64, bits_for(width as u128) as u64);
    if c.costs.weigh(rows * bits, bits) <= c.costs.weigh(rows * bits * levels, levels + 1) {
        add_rippled(c, a, b, carry, width)
    } else {
        add_parallel(c, a, b, carry, width)
    }
}

/// `a + b + carry` in one gate and one round a bit. Low bits are ready first, so in a chain of
/// these the rounds overlap.
pub fn add_rippled(c: &mut Circuit, a: &[Wire], b: &[Wire], mut carry: Wire, width: usize) -> Vec<Wire> {
    let mut sum = Vec::with_capacity(width);
    for (a, b) in (0..width).map(|place| (bit(a, place), bit(b, place))) {
        sum.push(c.xor_all(&[a, b, carry]));
        carry = majority(c, a, b, carry);
    }
    sum
}

/// `a + b + carry` in about `log2(width) + 1` rounds (Sklansky, 1960).
pub fn add_parallel(c: &mut Circuit, a: &[Wire], b: &[Wire], carry: Wire, width: usize) -> Vec<Wire> {
    let operations = width * bits_for(width as u128);
    if let Some(words) = PackedWords::of(c, a.iter().chain(b), operations, width) {
        return words.add(c, a, b, carry);
    }
    let differences = word::xor(c, &resize(a, width), &resize(b, width));
    // Entry `i` is about the places below `i`: whether they make a carry, and whether they pass one on.
    let mut spans = vec![(carry, Wire::ZERO)];
    spans.extend((1..width).map(|i| (c.and(bit(a, i - 1), bit(b, i - 1)), differences[i - 1])));
    for level in 0..bits_for(width.saturating_sub(1) as u128) {
        for i in (0..width).filter(|i| i >> level & 1 == 1) {
            let ((made, passes), (low_made, low_passes)) = (spans[i], spans[(i >> level << level) - 1]);
            let passed = c.and(passes, low_made);
            spans[i] = (c.xor(made, passed), c.and(passes, low_passes));
        }
    }
    differences.iter().zip(spans).map(|(&difference, (carry, _))| c.xor(difference, carry)).collect()
}

/// The sum of many numbers.
pub fn add_all(c: &mut Circuit, numbers: &[Vec<Wire>], width: usize) -> Vec<Wire> {
    let column = |place| numbers.iter().map(|number| bit(number, place)).collect();
    add_columns(c, (0..width).map(column).collect())
}

/// The sum of bits, where those in `columns[i]` weigh `2^i`. It has a bit for each column.
pub fn add_columns(c: &mut Circuit, columns: Vec<Vec<Wire>>) -> Vec<Wire> {
    let [a, b] = compress(c, columns);
    add(c, &a, &b, a.len())
}

/// Two numbers with the same sum as `columns`. A full adder's sum is free, so a whole chain of them
/// takes one round, and each round halves every column.
pub fn compress(c: &mut Circuit, mut columns: Vec<Vec<Wire>>) -> [Vec<Wire>; 2] {
    columns.iter_mut().for_each(|column| column.retain(|&wire| wire != Wire::ZERO));
    let adders = columns.iter().map(|column| column.len().saturating_sub(2)).sum();
    if let Some(words) = PackedWords::of(c, columns.iter().flatten(), adders, columns.len()) {
        return words.compress(c, &columns);
    }
    while columns.iter().any(|column| column.len() > 2) {
        let mut carries = Vec::new();
        for column in &mut columns {
            let arriving = std::mem::take(&mut carries);
            column.sort_by_key(|&wire| c.depth(wire));
            if let Some((&first, rest)) = column.split_first().filter(|_| column.len() + arriving.len() > 2) {
                let mut sum = first;
                let mut left_over = None;
                for pair in rest.chunks(2) {
                    // A half adder removes no bit. It is worth a gate only in the last round.
                    if pair.len() == 1 && column.len() + arriving.len() > 4 {
                        left_over = Some(pair[0]);
                        break;
                    }
                    carries.push(majority(c, sum, pair[0], bit(pair, 1)));
                    sum = c.xor_all(&[sum, pair[0], bit(pair, 1)]);
                }
                *column = [sum].into_iter().chain(left_over).collect();
            }
            column.extend(arriving);
            column.retain(|&wire| wire != Wire::ZERO);
        }
    }
    [0, 1].map(|which| columns.iter().map(|column| bit(column, which)).collect())
}
