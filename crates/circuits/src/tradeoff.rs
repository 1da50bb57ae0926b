//! The exchange rate between gates and rounds, by which circuits choose their form.

use trefoil_gates::{Circuit, Cost, Wire};

/// How many gates are worth spending to save one round of 5 ms.
///
/// A party's processors do about 50 million gates in that time, and a 1 Gbit/s link carries
/// 5 million. So circuits over whole large tables are lean and deep, and those over a few rows are
/// wide and shallow.
pub const GATES_PER_ROUND: u64 = 16 << 20;

/// In shorter chunks, a sum of products sends a bit for each product.
pub const SHORTEST_SUM: usize = trefoil_bits::kernels::PAGE_BITS;

/// Gates and rounds as one number, in gates.
pub fn weighted_cost(gates: u64, rounds: u64) -> u64 {
    gates + rounds * GATES_PER_ROUND
}

/// [`weighted_cost`] for a counted cost. Half of a gate's cost is its proof, which each product pays.
pub fn weighted_cost_of(cost: Cost) -> u64 {
    weighted_cost((cost.gates + cost.products) / 2, cost.rounds.into())
}

/// The number of rows that the wires span, or 0 if all are constants.
pub(crate) fn rows(c: &Circuit, wires: impl IntoIterator<Item = Wire>) -> u64 {
    wires.into_iter().find_map(|wire| c.shape(wire)).map_or(0, |shape| shape.rows() as u64)
}
