//! One move of a shuffle. It takes one flight, and [its proofs](super::exchange) follow among later steps.
//!
//! The two *movers* have one share `x` in common, and know the move `M`. Each has one other share, `a` or `b`, in
//! common with the *witness*. Those two shares are replaced by fresh masks `y` and `z`, and `x` takes up the rest:
//!
//! ```text
//! x' = (M (x + a) + y) + (M b + z)
//! ```
//!
//! Each mover sends the bracket that it knows to the other, and proves it.

use std::sync::OnceLock;

use trefoil_bits::{Plane, scatter_sums};
use trefoil_gates::rows::{Draw, Overflow, Pass, Seed};
use zeroize::Zeroizing;

use super::exchange::{MoveProof, Received};
use super::pair::known_to_pair;
use super::proof::{self, Secrets, Statement};
use super::{Rows, shares};
use crate::{Error, Party, Peer, Shared};

/// Which of its two shares `party` has in common with the other holder of `share`; `None` for the witness.
pub(super) fn side_of(party: Party, share: usize) -> Option<usize> {
    (0..2).find(|side| (party.index() + side) % 3 == share)
}

/// The draw of one move, which its first attempt at a worker makes for all. A tape serves one job, and so one seed.
#[derive(Default)]
pub(crate) struct KeptDraw(OnceLock<(Zeroizing<Seed>, Result<Draw, Overflow>)>);

impl KeptDraw {
    fn get(&self, pass: &Pass, seed: &Seed) -> Result<&Draw, Overflow> {
        let (first_seed, draw) = self.0.get_or_init(|| (Zeroizing::new(*seed), pass.draw(seed)));
        assert!(**first_seed == *seed, "all attempts of a job have the same seeds");
        draw.as_ref().map_err(|&overflow| overflow)
    }
}

impl Rows {
    /// The moved planes, which are not verified until the proofs have passed.
    pub fn permute(
        &mut self,
        pass: &Pass,
        kept: &KeptDraw,
        chunk: usize,
        controls: &[&Shared],
        planes: &[&Shared],
    ) -> Result<(Vec<Shared>, MoveProof), Error> {
        self.moves += 1;
        let secrets = [&self.keys.first, &self.keys.second].map(|key| Secrets::new(key, self.moves));
        let statement =
            Statement { isa: self.isa, planes: planes.len(), from: planes[0].len(), to: pass.result_len() };
        let ([first, second], proof) = match side_of(self.lane.party, pass.share) {
            Some(side) => {
                let known = known_to_pair(controls, side)?;
                let destinations = match pass.seed(self.seed(side), &known).map(Zeroizing::new) {
                    Some(seed) => pass.destinations(kept.get(pass, &seed)?, chunk),
                    None => pass.listed(known[0]),
                };
                self.as_mover(statement, destinations, planes, side, secrets)?
            }
            None => self.as_witness(statement, planes, &secrets),
        };
        Ok((first.into_iter().zip(second).map(|shares| Shared::new(shares.into())).collect(), proof))
    }

    fn as_mover(
        &self,
        statement: Statement,
        destinations: Vec<u32>,
        planes: &[&Shared],
        side: usize,
        secrets: [Secrets; 2],
    ) -> Result<([Vec<Plane>; 2], MoveProof), Error> {
        let (partner, [common, own]) = (Peer::BOTH[side], [side, 1 - side].map(|side| shares(planes, side)));
        let (masks, moves_common) = (secrets[1 - side].new_share(statement), side == 0);
        let sent = match moves_common {
            true => scatter_sums([&own, &common], &destinations, statement.to, &Vec::from_iter(&masks)),
            false => scatter_sums([&own], &destinations, statement.to, &Vec::from_iter(&masks)),
        };
        self.lane.send_planes(partner, &Vec::from_iter(&sent))?;
        let message = self.lane.recv_planes(partner, &vec![statement.to; planes.len()])?;

        let [own, old_common] = [own, common].map(|planes| planes.into_iter().cloned().collect());
        let common = sent.into_iter().zip(&message).map(|(sent, received)| &sent ^ received).collect();
        let received = Received { message, common: (!moves_common).then_some(old_common) };
        let proof = MoveProof::of_mover(statement, side, secrets, destinations, own, received);
        Ok((if side == 0 { [common, masks] } else { [masks, common] }, proof))
    }

    fn as_witness(
        &self,
        statement: Statement,
        planes: &[&Shared],
        secrets: &[Secrets; 2],
    ) -> ([Vec<Plane>; 2], MoveProof) {
        let masks = secrets.each_ref().map(|secrets| secrets.new_share(statement));
        let (old, movers) =
            ([0, 1].map(|side| shares(planes, side)), Peer::BOTH.map(|peer| self.lane.party.peer(peer)));
        let openings = proof::witness(statement, secrets, [&old[0], &old[1]], [&masks[0], &masks[1]], movers);
        (masks, MoveProof::of_witness(openings))
    }
}
