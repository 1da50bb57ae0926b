//! The bitwise arithmetic of the AND gate. Each function stops at the end of its shortest argument.

use crate::plane::all;
use crate::simd::{Isa, Line, Vector, dispatch};

/// `sum += (a + i)(b + j) + a d + b c`, where `[i, j]` are the `flips`.
pub fn add_product_share(isa: Isa, sum: &mut [Line], [a, b, c, d]: [&[Line]; 4], flips: [bool; 2]) {
    dispatch!(isa, V => for ((((sum, a), b), c), d) in sum.iter_mut().zip(a).zip(b).zip(c).zip(d) {
        let (a, b, c, d) = (V::load(a), V::load(b), V::load(c), V::load(d));
        *sum = (V::load(sum) ^ flipped_product(a, b, flips) ^ (a & d) ^ (b & c)).line();
    })
}

/// `sum += a`.
pub fn add_to(isa: Isa, sum: &mut [Line], a: &[Line]) {
    dispatch!(isa, V => for (sum, a) in sum.iter_mut().zip(a) {
        *sum = (V::load(sum) ^ V::load(a)).line();
    })
}

#[inline(always)]
fn flipped_product<V: Vector>(a: V, b: V, [i, j]: [bool; 2]) -> V {
    (a ^ V::splat(all(i))) & (b ^ V::splat(all(j)))
}
