//! The field of the proofs: GF(2^64) = GF(2)\[X\] / (X^64 + X^4 + X^3 + X + 1).

use std::iter::Sum;
use std::ops::{Add, Mul};

use bytemuck::{Pod, Zeroable, cast};

use crate::simd::{Isa, Line, Vector, carryless_product, dispatch};

/// A field element. Bit `j` is the coefficient of X^j, and addition is XOR.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Element(pub u64);

impl Element {
    /// The additive identity.
    pub const ZERO: Element = Element(0);
    /// The multiplicative identity.
    pub const ONE: Element = Element(1);

    /// The inner product of two equally long vectors.
    pub fn dot(a: &[Element], b: &[Element]) -> Element {
        assert_eq!(a.len(), b.len());
        let (whole_a, rest_a) = a.as_chunks::<8>();
        let (whole_b, rest_b) = b.as_chunks::<8>();
        let whole = dispatch!(Isa::best(), V => sum_products::<V, _>(whole_a, whole_b));
        whole + rest_a.iter().zip(rest_b).map(|(&a, &b)| a * b).sum()
    }

    /// The same for vectors of eight elements to a line.
    pub fn dot_lines(isa: Isa, a: &[Line], b: &[Line]) -> Element {
        assert_eq!(a.len(), b.len());
        dispatch!(isa, V => sum_products::<V, _>(a, b))
    }
}

/// The inner product of pieces that are each as long as a line.
#[inline(always)]
fn sum_products<V: Vector, Piece: Pod>(a: &[Piece], b: &[Piece]) -> Element {
    let mut sum = V::splat(0);
    for (&a, &b) in a.iter().zip(b) {
        sum = sum ^ dot_lanes(V::load(&cast(a)), V::load(&cast(b)));
    }
    finish_dot(&sum.line())
}

impl Add for Element {
    type Output = Element;
    #[expect(clippy::suspicious_arithmetic_impl, reason = "the field has characteristic 2")]
    #[inline]
    fn add(self, other: Element) -> Element {
        Element(self.0 ^ other.0)
    }
}

impl Mul for Element {
    type Output = Element;
    #[inline]
    fn mul(self, other: Element) -> Element {
        reduce(carryless_product(self.0, other.0))
    }
}

impl Sum for Element {
    fn sum<I: Iterator<Item = Element>>(terms: I) -> Element {
        terms.fold(Element::ZERO, Add::add)
    }
}

/// Reduces a product, whose degree is at most 126.
fn reduce(product: u128) -> Element {
    let high = (product >> 64) as u64;
    let folded = high ^ (high >> 60) ^ (high >> 61);
    Element(product as u64 ^ folded ^ (folded << 1) ^ (folded << 3) ^ (folded << 4))
}

/// Multiplies eight pairs of elements.
#[inline(always)]
pub(crate) fn mul_lanes<V: Vector>(a: V, b: V) -> V {
    reduce_lanes(a.clmul(b))
}

/// Reduces the products of the even and of the odd lanes, or sums of them, to eight elements.
#[inline(always)]
pub(crate) fn reduce_lanes<V: Vector>([even, odd]: [V; 2]) -> V {
    let [low, high] = even.interleave::<8>(odd);
    let folded = high ^ high.shr(60) ^ high.shr(61);
    // X^4 + X^3 + X + 1 = (X + 1)(X^3 + 1)
    let partial = folded ^ folded.shl(1);
    low ^ partial ^ partial.shl(3)
}

/// An unreduced inner product of the lanes. XOR many together, then call [`finish_dot`].
#[inline(always)]
pub(crate) fn dot_lanes<V: Vector>(a: V, b: V) -> V {
    let [even, odd] = a.clmul(b);
    even ^ odd
}

pub(crate) fn finish_dot(sum: &Line) -> Element {
    reduce(cast::<Line, [u128; 4]>(*sum).iter().fold(0, |total, block| total ^ block))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn schoolbook(a: u64, b: u64) -> u64 {
        (0..64).rev().fold(0u64, |sum, j| (sum << 1) ^ ((sum >> 63) * 0x1B) ^ ((b >> j & 1) * a))
    }

    proptest! {
        #[test]
        fn products_match_the_schoolbook_method(mut a: [u64; 8], mut b: [u64; 8]) {
            (a[0], b[0]) = (u64::MAX, u64::MAX);
            let expected: [u64; 8] = std::array::from_fn(|i| schoolbook(a[i], b[i]));
            prop_assert_eq!(std::array::from_fn(|i| (Element(a[i]) * Element(b[i])).0), expected);
            for isa in Isa::available() {
                let lanes = dispatch!(isa, V => mul_lanes(V::load(&Line(a)), V::load(&Line(b))).line());
                prop_assert_eq!(lanes.0, expected);
                let dot = Element::dot_lines(isa, &[Line(a), Line(b), Line(a)], &[Line(b); 3]);
                let squares: Element = b.iter().map(|&b| Element(schoolbook(b, b))).sum();
                prop_assert_eq!(dot, squares);
                let (ones, b) = ([Element::ONE; 3], b.map(Element));
                let odd = [&b[..], &ones].concat();
                prop_assert_eq!(isa.as_best(|| Element::dot(&odd, &odd)), squares + Element::ONE);
            }
        }
    }

    /// Rabin's test: X^(2^64) = X, and X^(2^32) - X is a unit.
    #[test]
    fn the_modulus_is_irreducible() {
        let x = Element(2);
        let frobenius = |e: Element, times: usize| (0..times).fold(e, |e, _| e * e);
        assert_eq!(frobenius(x, 64), x);
        let to_group_order = (0..64).fold(Element::ONE, |p, n| p * frobenius(frobenius(x, 32) + x, n));
        assert_eq!(to_group_order, Element::ONE);
    }
}
