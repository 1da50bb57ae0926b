//! What circuits need to know, beside the cost model, to choose their form.

use trefoil_gates::{Circuit, Wire};

/// In shorter chunks, a sum of products sends a bit for each product.
pub const SHORTEST_SUM: usize = trefoil_bits::kernels::PAGE_BITS;

/// The number of rows that the wires span, or 0 if all are constants.
pub(crate) fn rows(c: &Circuit, wires: impl IntoIterator<Item = Wire>) -> u64 {
    wires.into_iter().find_map(|wire| c.shape(wire)).map_or(0, |shape| shape.rows() as u64)
}
