//! The operations on whole rows, on shares: the moves of a shuffle, and opening among the parties.
//! `docs/shuffle.md` has the security argument.

mod exchange;
mod pair;
mod permute;
mod proof;

use std::sync::Arc;

use trefoil_bits::{Isa, Plane};
use trefoil_gates::rows::{PairRule, RowOp, Seed};
use zeroize::Zeroizing;

pub(crate) use self::exchange::MoveProof;
pub(crate) use self::permute::KeptDraw;
use crate::keys::Keys;
use crate::link::Lane;
use crate::proof::Proved;
use crate::{Cost, Error, Party, Peer, Shared, Tampering};

pub(crate) struct Rows {
    /// The job's seeds for this party's two shares.
    pub seeds: Option<Zeroizing<[Seed; 2]>>,
    pub inputs_are_verified: bool,
    lane: Lane,
    keys: Arc<Keys>,
    isa: Isa,
    /// Counts the moves of the attempt, so that each has its own secrets.
    moves: u64,
}

impl Rows {
    pub fn new(lane: Lane, keys: Arc<Keys>, isa: Isa) -> Rows {
        Rows { seeds: None, inputs_are_verified: false, lane, keys, isa, moves: 0 }
    }

    /// The job's seed for one of this party's shares.
    fn seed(&self, side: usize) -> Option<&Seed> {
        self.seeds.as_ref().map(|seeds| &seeds[side])
    }

    /// Gets the share that this party lacks from one of its holders, and a hash of it from the other.
    /// The hash needs no salt: its receiver is given the share anyway.
    pub fn open(&self, _: Proved, planes: &[&Shared]) -> Result<Vec<Shared>, Error> {
        assert!(self.inputs_are_verified, "nothing may be opened before all that it depends on is verified");
        self.lane.send_planes(Peer::Next, &shares(planes, 0))?;
        self.lane.send(Peer::Previous, hash(&shares(planes, 1)))?;
        let third = self.lane.recv_planes(Peer::Previous, &vec![planes[0].len(); planes.len()])?;
        if self.lane.recv_array(Peer::Next)? != hash(&third.iter().collect::<Vec<_>>()) {
            return Err(Tampering::SharesDiffer(self.lane.party.peer(Peer::Previous).index()).into());
        }
        let sum = |(held, third): (&&Shared, &Plane)| Plane::xor_all(&[&held.first, &held.second, third]);
        Ok(planes.iter().zip(&third).map(sum).map(Shared::public).collect())
    }
}

/// An operation that takes no message. Every share of a control is the control itself.
pub(crate) fn alone(
    op: &RowOp,
    chunk: usize,
    controls: &[&Shared],
    planes: &[&Shared],
) -> Result<Vec<Shared>, Error> {
    let both: Vec<&Plane> = planes.iter().flat_map(|plane| plane.shares()).collect();
    let results = op.apply(&[], chunk, &shares(controls, 0), &both)?;
    Ok(match op {
        RowOp::Steer(_) => results.into_iter().map(Shared::public).collect(),
        _ => results.as_chunks().0.iter().cloned().map(Shared::new).collect(),
    })
}

/// What a `party` spends on `op` for so many `planes`, beside the flight of a move. `lens` are those of the controls, and then of the planes.
pub(crate) fn cost(party: Party, op: &RowOp, lens: &[usize], planes: usize) -> Cost {
    let (from, to) = (lens[lens.len() - 1], op.result_len(lens));
    let (bytes, rows) = ((planes * to.div_ceil(8)) as u64, from.max(to) as u64);
    match op {
        RowOp::Permute(pass) => {
            let is_mover = permute::side_of(party, pass.share).is_some();
            Cost {
                bytes: if is_mover { bytes } else { 0 },
                proof_bytes: if is_mover { proof::MOVER_BYTES } else { proof::witness_bytes(from) },
                // Both messages, and a word for each row.
                peak_memory_bytes: 2 * bytes + 8 * rows,
                ..Cost::default()
            }
        }
        RowOp::Open => Cost { bytes: bytes + blake3::OUT_LEN as u64, rounds: 1, ..Cost::default() },
        &RowOp::Reveal { share } => {
            let is_holder = permute::side_of(party, share).is_some();
            Cost {
                bytes: if is_holder { bytes } else { 2 * blake3::OUT_LEN as u64 },
                rounds: 1,
                ..Cost::default()
            }
        }
        // The slots' numbers twice over, and a copy of the result.
        RowOp::ByPair { rule: PairRule::Places(_), .. } => {
            Cost { peak_memory_bytes: from as u64 / 4 + 2 * bytes, ..Cost::default() }
        }
        // A number for each row, and a copy of the result.
        RowOp::ByPair { .. } => {
            Cost { peak_memory_bytes: 8 * from.min(to) as u64 + bytes, ..Cost::default() }
        }
        RowOp::Pick { .. } => Cost { peak_memory_bytes: 12 * rows, ..Cost::default() },
        RowOp::Steer(_) => Cost { peak_memory_bytes: rows / 2, ..Cost::default() },
    }
}

/// What the proofs of a move keep: both shares of the old planes, the partner's message, the places, and the folded vectors.
pub(crate) fn proving_bytes(from: usize, to: usize, planes: usize) -> u64 {
    (planes * (2 * from + to).div_ceil(8) + 6 * from) as u64
}

fn shares<'a>(planes: &[&'a Shared], side: usize) -> Vec<&'a Plane> {
    planes.iter().map(|plane| plane.shares()[side]).collect()
}

fn hash(planes: &[&Plane]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("trefoil mpc v1 opening");
    planes.iter().for_each(|plane| _ = hasher.update(plane.as_bytes()));
    hasher.finalize().into()
}
