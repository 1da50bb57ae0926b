//! Values that are *known to a pair*: one share is the value, and the other two are zero. The seeds and the lists of
//! a stored move are such values.

use trefoil_bits::Plane;
use trefoil_gates::rows::{PairRule, RowOp};

use super::permute::side_of;
use super::{Rows, hash, shares};
use crate::proof::Proved;
use crate::{Error, Peer, Shared, Tampering};

impl Rows {
    /// Tells the two holders of `share` the planes. Each gets the share that it lacks from the other, and a hash of it
    /// from the third party, which is sent nothing.
    pub fn reveal(&self, _: Proved, share: usize, planes: &[&Shared]) -> Result<Vec<Shared>, Error> {
        assert!(self.inputs_are_verified, "nothing may be opened before all that it depends on is verified");
        let (lane, len) = (&self.lane, planes[0].len());
        let Some(side) = side_of(lane.party, share) else {
            for side in 0..2 {
                lane.send(Peer::BOTH[1 - side], hash(&shares(planes, side)))?;
            }
            return Ok(vec![Shared::public(Plane::zeros(len)); planes.len()]);
        };
        let (partner, witness) = (Peer::BOTH[side], Peer::BOTH[1 - side]);
        lane.send_planes(partner, &shares(planes, 1 - side))?;
        let third = lane.recv_planes(partner, &vec![len; planes.len()])?;
        if lane.recv_array(witness)? != hash(&Vec::from_iter(&third)) {
            return Err(Tampering::SharesDiffer(lane.party.peer(Peer::Previous).index()).into());
        }
        let sum = |(held, third): (&&Shared, &Plane)| Plane::xor_all(&[&held.first, &held.second, third]);
        Ok(planes.iter().zip(&third).map(sum).map(|value| as_share(value, side)).collect())
    }

    /// What the holders of `share` work out by themselves.
    pub fn by_pair(
        &self,
        share: usize,
        rule: PairRule,
        chunk: usize,
        controls: &[&Shared],
    ) -> Result<Shared, Error> {
        Ok(match side_of(self.lane.party, share) {
            Some(side) => as_share(rule.apply(self.seed(side), chunk, &shares(controls, side))?, side),
            None => Shared::public(Plane::zeros(RowOp::ByPair { share, rule }.result_len(&[]))),
        })
    }
}

fn as_share(value: Plane, side: usize) -> Shared {
    let zeros = Plane::zeros(value.len());
    Shared::new(if side == 0 { [value, zeros] } else { [zeros, value] })
}

/// The values of some controls, at a holder. Had they been shared anew, both holders would follow the same false seed,
/// and no proof would notice. So this checks their form, which the first line of the other share shows.
pub(super) fn known_to_pair<'a>(controls: &[&'a Shared], side: usize) -> Result<Vec<&'a Plane>, Error> {
    let is_blank = |other: &Plane| other.as_bytes().iter().take(64).all(|&byte| byte == 0);
    shares(controls, 1 - side)
        .into_iter()
        .all(is_blank)
        .then(|| shares(controls, side))
        .ok_or(Error::ResharedMove)
}
