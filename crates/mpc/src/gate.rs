//! The AND gate of Araki et al. (CCS 2016), for a sum of products.
//!
//! A party holds the shares `(a, c)` of `x` and `(b, d)` of `y`, and a key stream in common with each
//! peer. It sends `z = a b + a d + b c + r + r'` to the previous party, and hears the next party's. The
//! three `z` are shares of `x y`: each of the nine cross terms occurs once, and each mask twice.
//!
//! A complemented factor changes only the first term, to `(a + 1) b`: summed over the parties that adds
//! `y`. For a sum of products, the terms of all of them go into one `z`.

use std::sync::Arc;

use trefoil_bits::kernels::{PAGE_BITS, PAGE_LINES, Page, add_product_share, add_to};
use trefoil_bits::{Isa, Line, Plane};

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
    pub products: Vec<Product>,
}

impl Gate {
    pub fn len(&self) -> usize {
        self.products[0].factors[0].len()
    }
}

/// Names the key streams of one gate's masks. It cannot be copied, since a mask that is used twice leaks.
pub(crate) struct GateNumber(u64);

/// Computes this party's `z`, a few lines at a time.
pub(crate) struct Masker {
    isa: Isa,
    keys: Arc<Keys>,
    gates_made: u64,
    mask: Box<Page>,
}

impl Masker {
    pub fn new(isa: Isa, keys: Arc<Keys>) -> Masker {
        Masker { isa, keys, gates_made: 0, mask: Box::new([Line::ZERO; PAGE_LINES]) }
    }

    /// All parties must number their gates in the same order.
    pub fn next_number(&mut self) -> GateNumber {
        self.gates_made += 1;
        GateNumber(self.gates_made - 1)
    }

    /// All of a gate's `z`.
    pub fn share(&mut self, gate: &Gate) -> Plane {
        let number = self.next_number();
        Plane::from_pages(gate.len(), |first, z| {
            let products = gate
                .products
                .iter()
                .map(|product| (product.operands().map(|plane| &plane.lines()[first..]), product.flips));
            self.write(&number, first, z, products);
        })
    }

    /// The lines of a gate's `z` from `first` on, given the same lines of each product's a, b, c and d.
    pub fn write<'a>(
        &mut self,
        number: &GateNumber,
        first: usize,
        z: &mut [Line],
        products: impl Iterator<Item = ([&'a [Line]; 4], [bool; 2])>,
    ) {
        for (z, first) in z.chunks_mut(PAGE_LINES).zip((first as u64..).step_by(PAGE_LINES)) {
            self.keys.first.masks.fill(number.0, first, z);
            self.keys.second.masks.fill(number.0, first, &mut self.mask[..z.len()]);
            add_to(self.isa, z, &self.mask[..]);
        }
        products.for_each(|(operands, flips)| add_product_share(self.isa, z, operands, flips));
    }
}
