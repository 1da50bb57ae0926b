//! Public values that secret flags or numbers choose among.

use trefoil_gates::{Circuit, Wire};

use crate::compare::less_than_constant;
use crate::word::{self, constant};

/// The value of the last step whose start `number` has reached. The starts ascend from zero.
pub fn step_function(c: &mut Circuit, number: &[Wire], steps: &[(u128, u128)], width: usize) -> Vec<Wire> {
    let reached: Vec<Wire> = steps.iter().map(|&(start, _)| !less_than_constant(c, number, start)).collect();
    let values = || steps.iter().map(|&(_, value)| value);
    let rises =
        values().zip([0].into_iter().chain(values())).map(|(now, before)| constant(now ^ before, width));
    choose(c, &reached, rises, width)
}

/// The XOR of the public words whose flags are set. It is free.
pub fn choose(
    c: &mut Circuit,
    flags: &[Wire],
    words: impl Iterator<Item = Vec<Wire>>,
    width: usize,
) -> Vec<Wire> {
    let mut chosen = vec![Wire::ZERO; width];
    for (&flag, public) in flags.iter().zip(words) {
        let masked = word::mask(c, flag, &public);
        chosen = word::xor(c, &chosen, &masked);
    }
    chosen
}
