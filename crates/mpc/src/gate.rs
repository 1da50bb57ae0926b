//! The AND gate of Araki et al. (CCS 2016), for a sum of products.
//!
//! A party holds the shares `(a, c)` of `x` and `(b, d)` of `y`, and a key stream in common with each
//! peer. It sends `z = a b + a d + b c + r + r'` to the previous party, and hears the next party's. The
//! three `z` are shares of `x y`: each of the nine cross terms occurs once, and each mask twice.
//!
//! A complemented factor changes only the first term, to `(a + 1) b`: summed over the parties that adds
//! `y`. For a sum of products, the terms of all of them go into one `z`.

use std::sync::Arc;

use trefoil_bits::kernels::{PAGE_BITS, PAGE_LINES, Page, Product, gate_share};
use trefoil_bits::lines::Output;
use trefoil_bits::{Isa, Line};

use crate::Shared;
use crate::keys::Keys;

/// Whether gates of this length are too short to go alone. The proof works in whole pages, so all short
/// products of a round are packed end to end into one gate, and each costs its own bit on the wire.
pub(crate) fn is_packed(len: usize) -> bool {
    len < PAGE_BITS
}

/// Names the key streams of one gate's masks. It cannot be copied, since a mask that is used twice leaks.
struct GateNumber(u64);

/// Computes this party's `z`.
pub(crate) struct Masker {
    isa: Isa,
    keys: Arc<Keys>,
    gates_made: u64,
    masks: Box<[Page; 2]>,
}

impl Masker {
    pub fn new(isa: Isa, keys: Arc<Keys>) -> Masker {
        Masker { isa, keys, gates_made: 0, masks: Box::new([[Line::ZERO; PAGE_LINES]; 2]) }
    }

    /// All parties must number their gates in the same order.
    fn next_number(&mut self) -> GateNumber {
        self.gates_made += 1;
        GateNumber(self.gates_made - 1)
    }

    /// Shares of `len` fresh random bits, of which each party lacks one.
    pub fn random(&mut self, len: usize) -> Shared {
        let GateNumber(stream) = self.next_number();
        Shared::new([&self.keys.first, &self.keys.second].map(|key| key.masks.plane(stream, len)))
    }

    /// The next gate's `z`.
    pub fn write<O: Output>(&mut self, out: O, products: &[Product<'_>]) -> O::Made {
        let GateNumber(stream) = self.next_number();
        let keys = [&self.keys.first.masks, &self.keys.second.masks];
        gate_share(self.isa, out, products, (keys, stream), &mut self.masks)
    }
}
