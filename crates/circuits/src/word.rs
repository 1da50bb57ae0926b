//! Numbers as lists of wires, least significant first. Missing high bits are zero.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub use trefoil_bits::bits_for;
use trefoil_gates::{Circuit, Wire};

/// The low `width` bits of a public number.
pub fn constant(value: u128, width: usize) -> Vec<Wire> {
    (0..width).map(|place| Wire::constant(place < 128 && value >> place & 1 == 1)).collect()
}

/// Bit `place` of `word`.
pub fn bit(word: &[Wire], place: usize) -> Wire {
    word.get(place).copied().unwrap_or(Wire::ZERO)
}

/// The low `width` bits of `word`.
pub fn resize(word: &[Wire], width: usize) -> Vec<Wire> {
    (0..width).map(|place| bit(word, place)).collect()
}

/// The complement of each bit.
pub fn not(word: &[Wire]) -> Vec<Wire> {
    word.iter().map(|&wire| !wire).collect()
}

/// The bits of `a` and `b` side by side, as far as the wider goes.
pub fn pairs(a: &[Wire], b: &[Wire]) -> Vec<(Wire, Wire)> {
    (0..a.len().max(b.len())).map(|place| (bit(a, place), bit(b, place))).collect()
}

/// `a XOR b`, bit by bit. Free.
pub fn xor(c: &mut Circuit, a: &[Wire], b: &[Wire]) -> Vec<Wire> {
    pairs(a, b).into_iter().map(|(a, b)| c.xor(a, b)).collect()
}

/// `a AND b`, bit by bit.
pub fn and(c: &mut Circuit, a: &[Wire], b: &[Wire]) -> Vec<Wire> {
    pairs(a, b).into_iter().map(|(a, b)| c.and(a, b)).collect()
}

/// `a OR b`, bit by bit.
pub fn or(c: &mut Circuit, a: &[Wire], b: &[Wire]) -> Vec<Wire> {
    pairs(a, b).into_iter().map(|(a, b)| c.or(a, b)).collect()
}

/// `word` where `keep` is set, and zero elsewhere.
pub fn mask(c: &mut Circuit, keep: Wire, word: &[Wire]) -> Vec<Wire> {
    word.iter().map(|&wire| c.and(keep, wire)).collect()
}

/// `one` where `choice` is set, and `zero` elsewhere.
pub fn mux(c: &mut Circuit, choice: Wire, one: &[Wire], zero: &[Wire]) -> Vec<Wire> {
    pairs(one, zero).into_iter().map(|(one, zero)| c.mux(choice, one, zero)).collect()
}

/// The word whose flag is set, or zero if none is. At most one may be. One gate for each bit.
pub fn select(c: &mut Circuit, choices: &[(Wire, &[Wire])]) -> Vec<Wire> {
    let width = choices.iter().map(|(_, word)| word.len()).max().unwrap_or(0);
    let terms = |place| choices.iter().map(|&(flag, word)| (flag, bit(word, place))).collect::<Vec<_>>();
    (0..width).map(|place| c.dot(&terms(place))).collect()
}

/// The AND of all the wires. Those that are ready first are combined first.
pub fn all(c: &mut Circuit, wires: &[Wire]) -> Wire {
    let mut seen = std::collections::BTreeSet::new();
    let mut distinct: Vec<Wire> = Vec::new();
    for &wire in wires.iter().filter(|&&wire| wire != Wire::ONE && seen.insert(wire)) {
        let partner = distinct.pop_if(|last| c.are_of_one_digit(&[*last, wire]));
        distinct.push(c.and(partner.unwrap_or(Wire::ONE), wire));
    }
    // Those that repeat cost less among themselves than each beside one that does not.
    let (repeating, mut others): (Vec<_>, Vec<_>) =
        distinct.iter().partition(|&&wire| c.repeated(wire).is_some() || c.sparse_halves(wire).is_some());
    if repeating.len() < 2 {
        return earliest_first(c, &distinct);
    }
    others.push(earliest_first(c, &repeating));
    earliest_first(c, &others)
}

fn earliest_first(c: &mut Circuit, wires: &[Wire]) -> Wire {
    let mut ready: BinaryHeap<_> =
        wires.iter().zip(0..).map(|(&w, at)| Reverse((c.depth(w), at, w))).collect();
    loop {
        let Some(Reverse((_, at, first))) = ready.pop() else { return Wire::ONE };
        let Some(Reverse((_, _, second))) = ready.pop() else { return first };
        let both = c.and(first, second);
        ready.push(Reverse((c.depth(both), at, both)));
    }
}

/// The OR of all the wires.
pub fn any(c: &mut Circuit, wires: &[Wire]) -> Wire {
    !all(c, &not(wires))
}

/// Whether at least two of the three are set. One gate.
pub fn majority(c: &mut Circuit, x: Wire, y: Wire, z: Wire) -> Wire {
    let mut wires = [x, y, z];
    wires.sort_unstable();
    match wires {
        [Wire::ZERO, y, z] => c.and(y, z),
        [Wire::ONE, y, z] => c.or(y, z),
        [x, y, z] => {
            let differ = c.xor(x, y);
            c.mux(differ, z, x)
        }
    }
}

/// For each value below `count`, whether `word` has it and `enable` is set: about a gate for each.
pub fn one_hot(c: &mut Circuit, enable: Wire, word: &[Wire], count: usize) -> Vec<Wire> {
    if word.len() <= 1 {
        let one = c.and(enable, bit(word, 0));
        return resize(&[c.xor(enable, one), one], count);
    }
    let (low, high) = word.split_at(word.len().div_ceil(2));
    let span = 1usize.checked_shl(low.len() as u32).unwrap_or(usize::MAX);
    let lows = one_hot(c, Wire::ONE, low, count.min(span));
    let highs = one_hot(c, enable, high, count.div_ceil(span));
    let mut flags = Vec::with_capacity(count);
    for high in highs {
        let start = flags.len();
        for &low in lows.iter().take((count - start).min(span - 1)) {
            flags.push(c.and(high, low));
        }
        // The flags of a full row add up to `high`, so its last one is free.
        if flags.len() < count {
            let others = c.xor_all(&flags[start..]);
            flags.push(c.xor(high, others));
        }
    }
    flags
}
