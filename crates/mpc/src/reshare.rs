//! Turns a sharing into one of the same secret in which two of the three shares are pseudorandom, so
//! that a seed can be stored in place of each.
//!
//! Say that share 2 is the one to be written out. Shares 0 and 1 become the streams `r0` and `r1` of
//! seeds that only their holders know, and share 2 takes up the differences:
//!
//! ```text
//! x2' = x2 + (x0 + r0) + (x1 + r1)
//! ```
//!
//! Each holder of share 2 can compute one difference, and sends it to the other, for whom the unknown
//! seed makes it random. The third party can compute both, and sends each receiver a hash of what it
//! should get. One of the two senders is honest, so no party can change the secret.

use trefoil_bits::{Plane, Prg};

use crate::link::Lane;
use crate::{Error, Peer, Shared, Tampering, Verified};

/// Reshares the outputs of a verified attempt, in one flight.
///
/// `seeds` stand for this party's two shares from now on, with stream `i` for plane `i`. Each must be
/// a secret of that share's holders, and used only here. The exception is share number `written_out`:
/// its holders get it back in full, and the third party gets `None`.
pub fn reshare(
    attempt: &Verified,
    planes: &[&Shared],
    seeds: [&Prg; 2],
    written_out: usize,
) -> Result<Option<Vec<Plane>>, Error> {
    let lane = &attempt.lane;
    let differences = |side: usize| {
        let masks = planes.iter().zip(0..).map(move |(x, stream)| (x, seeds[side].plane(stream, x.len())));
        masks.map(move |(x, mask)| Plane::xor_all(&[x.shares()[side], &mask]))
    };
    let Some(side) = (0..2).find(|side| (lane.party.index() + side) % 3 == written_out) else {
        // The peer with whom this party has a share in common is the other sender of its difference.
        lane.send(Peer::Next, hash(differences(0)))?;
        lane.send(Peer::Previous, hash(differences(1)))?;
        return Ok(None);
    };
    let ours: Vec<Plane> = differences(1 - side).collect();
    let theirs = exchange(lane, side, &ours)?;
    let sums =
        planes.iter().zip(&ours).zip(&theirs).map(|((x, a), b)| Plane::xor_all(&[x.shares()[side], a, b]));
    Ok(Some(sums.collect()))
}

/// Trades differences with the other holder of this party's share on `side`, and checks them.
fn exchange(lane: &Lane, side: usize, ours: &[Plane]) -> Result<Vec<Plane>, Error> {
    let (partner, witness) = (Peer::BOTH[side], Peer::BOTH[1 - side]);
    ours.iter().try_for_each(|plane| lane.send(partner, plane))?;
    let theirs =
        ours.iter().map(|like| lane.recv_plane(partner, like.len())).collect::<Result<Vec<_>, _>>()?;
    if lane.recv_array(witness)? != hash(theirs.iter().cloned()) {
        return Err(Tampering::SharesDiffer(lane.party.peer(Peer::Previous).index()).into());
    }
    Ok(theirs)
}

fn hash(planes: impl Iterator<Item = Plane>) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("trefoil mpc v1 reshare");
    planes.for_each(|plane| _ = hasher.update(plane.as_ref()));
    hasher.finalize().into()
}
