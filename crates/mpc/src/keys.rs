//! The secrets of one attempt. Key `i` is known to the two holders of share `i`, and not to the third party.

use trefoil_bits::{Element, Prg};
use zeroize::Zeroizing;

/// Bytes from the operating system's generator.
pub(crate) fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system has no random numbers to give");
    bytes
}

/// What a key is used for.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    GateMasks,
    Salt,
    /// Shares of a proof's two coins.
    Weights,
    FirstChallenge,
    /// The point at which the key's holders check the third party.
    SecondChallenge,
    /// These hide a proof's messages, and its openings.
    Pads,
    RowMasks,
    /// All the secrets of one move of a shuffle, which has labels of its own.
    Move,
}

/// The secret of two parties.
pub(crate) struct Key {
    secret: Zeroizing<[u8; 32]>,
    /// Stream `g` masks gate number `g`.
    pub masks: Prg,
}

/// A party's two keys.
pub(crate) struct Keys {
    /// At party `i`, key `i`, which the previous party has too.
    pub first: Key,
    /// At party `i`, key `i + 1`, which the next party has too.
    pub second: Key,
}

impl Key {
    /// `contributions` come from the two holders, in ring order. It is fresh if either of them is.
    pub fn new(attempt: &[u8; 32], contributions: [&[u8; 32]; 2]) -> Key {
        let mut hasher = blake3::Hasher::new_derive_key("trefoil mpc v1 pair key");
        hasher.update(attempt).update(contributions[0]).update(contributions[1]);
        let secret = Zeroizing::new(*hasher.finalize().as_bytes());
        let mut mask_key = Zeroizing::new([0; 16]);
        derive(&secret, Purpose::GateMasks, 0, &[], &mut *mask_key);
        Key { secret, masks: Prg::new(&mask_key) }
    }

    /// Bytes that are independent for each purpose and segment.
    pub fn bytes<const N: usize>(&self, purpose: Purpose, segment: u64) -> [u8; N] {
        let mut bytes = [0; N];
        derive(&self.secret, purpose, segment, &[], &mut bytes);
        bytes
    }

    /// Field elements that are independent for each purpose, segment and detail.
    pub fn elements(&self, purpose: Purpose, segment: u64, detail: &[u8], count: usize) -> Vec<Element> {
        let mut elements = vec![Element::ZERO; count];
        derive(&self.secret, purpose, segment, detail, bytemuck::cast_slice_mut(&mut elements));
        elements
    }
}

fn derive(secret: &[u8; 32], purpose: Purpose, segment: u64, detail: &[u8], out: &mut [u8]) {
    let mut hasher = blake3::Hasher::new_keyed(secret);
    hasher.update(&[purpose as u8]).update(&segment.to_le_bytes()).update(detail).finalize_xof().fill(out);
}
