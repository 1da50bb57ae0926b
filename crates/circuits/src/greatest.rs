//! The greater of two numbers, in a form whose rounds overlap along a chain or a tree.
//!
//! A comparison and then a choice wait for all bits at every step. Going down from the top bit, each
//! bit of the result is ready two or three rounds after that bit of the inputs.

use trefoil_gates::{Circuit, Wire};

use crate::tradeoff::rows;
use crate::word::pairs;

/// The greater of `a` and `b` where `has_a` is set, and `b` elsewhere. Three to five products a bit.
pub fn greater(c: &mut Circuit, has_a: Wire, a: &[Wire], b: &[Wire]) -> Vec<Wire> {
    let bits = pairs(a, b);
    let is_small = 2 * bits.len() as u64 * rows(c, a.iter().chain(b).copied()) < c.costs.gates_per_round();
    // Whether the higher bits have left the matter open, or decided it for `a`.
    let (mut is_open, mut a_won, mut result) = (has_a, Wire::ZERO, Vec::new());
    for (a, b) in bits.into_iter().rev() {
        let differ = c.xor(a, b);
        let (a_wins, decides);
        if is_small {
            let both = c.and(a, b);
            let (only_a, only_b) = (c.xor(a, both), c.xor(b, both));
            let b_won = !c.xor(is_open, a_won);
            let lost = c.dot(&[(b_won, only_a), (a_won, only_b)]);
            result.push(c.xor_all(&[differ, both, lost]));
            (a_wins, decides) = (c.and(is_open, only_a), c.and(is_open, differ));
        } else {
            decides = c.and(is_open, differ);
            a_wins = c.and(decides, a);
            let is_a = c.xor(a_won, a_wins);
            result.push(c.mux(is_a, a, b));
        }
        (a_won, is_open) = (c.xor(a_won, a_wins), c.xor(is_open, decides));
    }
    result.reverse();
    result
}

#[cfg(test)]
mod tests {
    use trefoil_gates::Shape;
    use trefoil_gates::plain::Bench;

    use super::*;

    #[test]
    fn both_forms_take_the_greater() {
        // The larger table is large enough for the lean form.
        for rows in [1 << 9, 1 << 21] {
            let (shape, mut bench) = (Shape::single(rows), Bench::default());
            let cases: Vec<u128> = (0..rows as u128).map(|row| row % 512).collect();
            let wires = bench.number(shape, 9, &cases);
            let result = greater(&mut bench.circuit, wires[8], &wires[..4], &wires[4..8]);
            let expected = |case: &u128| (case % 16 * (case / 256)).max(case / 16 % 16);
            assert!(bench.run(&[(shape, result)])[0].iter().copied().eq(cases.iter().map(expected)));
        }
    }
}
