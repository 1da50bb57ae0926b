//! The two ways in which a secret becomes plaintext. Both get every share from both of its holders,
//! of whom at least one is honest.

use trefoil_bits::Plane;

use crate::{Error, Peer, Shared, Tampering, Verified};

/// Shows `secret` to all three parties, over the link of the attempt that made it: one flight.
///
/// The attempts that made its inputs must have been verified too.
pub fn open(attempt: &Verified, secret: &Shared) -> Result<Plane, Error> {
    let lane = &attempt.lane;
    lane.send(Peer::Next, secret.first.clone())?;
    lane.send(Peer::Previous, secret.second.clone())?;
    let missing = lane.recv_plane(Peer::Previous, secret.len())?;
    if missing != lane.recv_plane(Peer::Next, secret.len())? {
        return Err(Tampering::SharesDiffer(lane.party.peer(Peer::Previous).index()).into());
    }
    Ok(Plane::xor_all(&[&secret.first, &secret.second, &missing]))
}

/// Puts a secret together from what each party holds, in the client.
pub fn reconstruct(held: [&Shared; 3]) -> Result<Plane, Tampering> {
    match (0..3).find(|&share| held[share].first != held[(share + 2) % 3].second) {
        Some(share) => Err(Tampering::SharesDiffer(share)),
        None => Ok(Plane::xor_all(&held.map(|shared| &shared.first))),
    }
}
