//! The bitwise arithmetic of the AND gate.

use super::{PAGE_LINES, Page};
use crate::Prg;
use crate::lines::Output;
use crate::plane::all;
use crate::simd::{Isa, Line, Vector, dispatch, prefetch};

/// A party's shares `[a, b, c, d]` of one product's factors, and whether each factor is complemented.
pub type Product<'a> = ([&'a [Line]; 4], [bool; 2]);

/// A party's share of a sum of products: of `(a + i)(b + j) + a d + b c`, where `[i, j]` are the complements, and of
/// stream number `stream` of both keys. Those are made in `masks`, a page at a time.
pub fn gate_share<O: Output>(
    isa: Isa,
    out: O,
    products: &[Product<'_>],
    (keys, stream): ([&Prg; 2], u64),
    masks: &mut [Page; 2],
) -> O::Made {
    let (count, (first, others)) =
        (out.bits().div_ceil(Line::BITS), products.split_first().expect("a gate has a product"));
    let first = *first;
    dispatch!(isa, V => out.write(#[inline(always)] move |i| {
        if i % PAGE_LINES == 0 {
            let lines = PAGE_LINES.min(count - i);
            keys[0].fill(stream, i as u64, &mut masks[0][..lines]);
            keys[1].fill(stream, i as u64, &mut masks[1][..lines]);
            for product in others {
                for (sum, i) in masks[0][..lines].iter_mut().zip(i..) {
                    *sum = (V::load(sum) ^ product_share::<V>(product, i)).line();
                }
            }
        }
        (V::load(&masks[0][i % PAGE_LINES]) ^ V::load(&masks[1][i % PAGE_LINES]) ^ product_share::<V>(&first, i)).line()
    }))
}

/// The next page arrives while its masks are made.
#[inline(always)]
fn product_share<V: Vector>(&([a, b, c, d], [i, j]): &Product<'_>, line: usize) -> V {
    for operand in [a, b, c, d] {
        prefetch(operand.as_ptr().wrapping_add(line + PAGE_LINES));
    }
    let (a, b, c, d) = (V::load(&a[line]), V::load(&b[line]), V::load(&c[line]), V::load(&d[line]));
    (a ^ V::splat(all(i))) & (b ^ V::splat(all(j))) ^ (a & d) ^ (b & c)
}

/// `sum += a`, up to the end of the shorter.
pub fn add_to(isa: Isa, sum: &mut [Line], a: &[Line]) {
    dispatch!(isa, V => for (sum, a) in sum.iter_mut().zip(a) {
        *sum = (V::load(sum) ^ V::load(a)).line();
    })
}
