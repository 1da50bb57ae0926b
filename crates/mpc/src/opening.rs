//! The one way in which a secret becomes plaintext. It gets every share from both of its holders, of whom at
//! least one is honest.

use trefoil_bits::Plane;

use crate::{Shared, Tampering};

/// Puts a secret together from what each party holds.
pub fn reconstruct(held: [&Shared; 3]) -> Result<Plane, Tampering> {
    match (0..3).find(|&share| held[share].first != held[(share + 2) % 3].second) {
        Some(share) => Err(Tampering::SharesDiffer(share)),
        None => Ok(Plane::xor_all(&held.map(|shared| &shared.first))),
    }
}
