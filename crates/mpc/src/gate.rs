//! The AND gate of Araki et al. (CCS 2016), for a sum of products.
//!
//! A party holds the shares `(a, c)` of `x` and `(b, d)` of `y`, and a key stream in common with each
//! peer. It sends `z = a b + a d + b c + r + r'` to the previous party, and hears the next party's. The
//! three `z` are shares of `x y`: each of the nine cross terms occurs once, and each mask twice.
//!
//! A complemented factor changes only the first term, to `(a + 1) b`: summed over the parties that adds
//! `y`. For a sum of products, the terms of all of them go into one `z`.

use trefoil_bits::kernels::{PAGE_BITS, PAGE_LINES, add_product_share, add_to};
use trefoil_bits::{Isa, Line, Plane};
use trefoil_gates::Factor;

use crate::Shared;
use crate::keys::Keys;

/// Whether gates of this length are too short to go alone. The proof works in whole pages, so all short
/// products of a round are packed end to end into one gate, and each costs its own bit on the wire.
pub(crate) fn is_packed(len: usize) -> bool {
    len < PAGE_BITS
}

/// Two factors, and whether each is to be complemented.
pub(crate) struct Product {
    pub factors: [Shared; 2],
    pub flips: [bool; 2],
    /// The program's names for the factors. A packed product has none.
    pub names: Option<[u32; 2]>,
}

impl Product {
    pub fn new(factors: &[Factor<'_, Shared>; 2]) -> Product {
        Product {
            factors: factors.each_ref().map(|factor| factor.value.clone()),
            flips: factors.each_ref().map(|factor| factor.inverted),
            names: Some(factors.each_ref().map(|factor| factor.name)),
        }
    }

    /// The products end to end.
    pub fn pack(products: &[Product]) -> Product {
        let share = |factor: usize, side: usize| {
            Plane::concat_flipped(
                products.iter().map(move |p| (p.factors[factor].shares()[side], p.flips[factor])),
            )
        };
        Product {
            factors: [0, 1].map(|f| Shared::new([share(f, 0), share(f, 1)])),
            flips: [false; 2],
            names: None,
        }
    }

    /// The shares a, b, c and d.
    pub fn operands(&self) -> [&Plane; 4] {
        let [x, y] = &self.factors;
        [&x.first, &y.first, &x.second, &y.second]
    }
}

/// The XOR of one or more equally long products.
pub(crate) struct Gate {
    /// Counts the gates of the attempt, and names the key streams of this one's masks.
    pub number: u64,
    pub products: Vec<Product>,
}

impl Gate {
    pub fn len(&self) -> usize {
        self.products[0].factors[0].len()
    }

    /// This party's `z`.
    pub fn share(&self, isa: Isa, keys: &Keys) -> Plane {
        let mut mask = [Line::ZERO; PAGE_LINES];
        Plane::from_pages(self.len(), |first, z| {
            keys.first.masks.fill(self.number, first as u64, z);
            keys.second.masks.fill(self.number, first as u64, &mut mask[..z.len()]);
            add_to(isa, z, &mask);
            for product in &self.products {
                add_product_share(
                    isa,
                    z,
                    product.operands().map(|plane| &plane.lines()[first..]),
                    product.flips,
                );
            }
        })
    }
}
