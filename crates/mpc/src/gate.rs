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
use trefoil_bits::{Isa, Line};

use crate::Shared;
use crate::keys::Keys;

/// Whether gates of this length are too short to go alone. The proof works in whole pages, so all short
/// products of a round are packed end to end into one gate, and each costs its own bit on the wire.
pub(crate) fn is_packed(len: usize) -> bool {
    len < PAGE_BITS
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

    /// Shares of `len` fresh random bits, of which each party lacks one.
    pub fn random(&mut self, len: usize) -> Shared {
        let GateNumber(stream) = self.next_number();
        Shared::new([&self.keys.first, &self.keys.second].map(|key| key.masks.plane(stream, len)))
    }

    /// Up to a page of a gate's `z`, from line `first` on, given each product's a, b, c and d and its complements.
    pub fn write(
        &mut self,
        number: &GateNumber,
        first: usize,
        z: &mut [Line],
        products: &[([&[Line]; 4], [bool; 2])],
    ) {
        self.keys.first.masks.fill(number.0, first as u64, z);
        self.keys.second.masks.fill(number.0, first as u64, &mut self.mask[..z.len()]);
        add_to(self.isa, z, &self.mask[..]);
        for &(operands, flips) in products {
            add_product_share(self.isa, z, operands.map(|lines| &lines[first..]), flips);
        }
    }
}
