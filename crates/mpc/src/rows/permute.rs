//! One move of a shuffle, and the order of the messages of its proofs.
//!
//! The two *movers* have one share `x` in common, and know the move `M`. Each has one other share, `a` or `b`, in
//! common with the *witness*. Those two shares are replaced by fresh masks `y` and `z`, and `x` takes up the rest:
//!
//! ```text
//! x' = M x + (M a + y) + (M b + z)
//! ```
//!
//! Each mover sends the bracket that it knows to the other, and proves it. The order of these lines is the security.

use std::sync::OnceLock;

use trefoil_bits::{Plane, scatter};
use trefoil_gates::rows::{Draw, Overflow, Pass, Seed};
use zeroize::Zeroizing;

use super::pair::known_to_pair;
use super::proof::{Checker, FIRST_TABLE_LEN, Prover, SECOND_TABLE_LEN, Secrets, Statement, opening_len};
use super::{Rows, shares};
use crate::{Error, Party, Peer, Shared, Tampering};

const ACCEPT: [u8; 1] = [1];
const REJECT: [u8; 1] = [0];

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
    /// The moved planes, once the proofs of both movers are accepted.
    pub fn permute(
        &mut self,
        pass: &Pass,
        kept: &KeptDraw,
        chunk: usize,
        controls: &[&Shared],
        planes: &[&Shared],
    ) -> Result<Vec<Shared>, Error> {
        self.moves += 1;
        let secrets = [&self.keys.first, &self.keys.second].map(|key| Secrets::new(key, self.moves));
        let statement =
            Statement { isa: self.isa, planes: planes.len(), from: planes[0].len(), to: pass.result_len() };
        let [first, second] = match side_of(self.lane.party, pass.share) {
            Some(side) => {
                let known = known_to_pair(controls, side)?;
                let destinations = match pass.seed(self.seed(side), &known).map(Zeroizing::new) {
                    Some(seed) => pass.destinations(kept.get(pass, &seed)?, chunk),
                    None => pass.listed(known[0]),
                };
                self.as_mover(statement, &destinations, planes, side, &secrets)?
            }
            None => self.as_witness(statement, planes, &secrets)?,
        };
        Ok(first.into_iter().zip(second).map(|shares| Shared::new(shares.into())).collect())
    }

    fn as_mover(
        &self,
        statement: Statement,
        destinations: &[u32],
        planes: &[&Shared],
        side: usize,
        secrets: &[Secrets; 2],
    ) -> Result<[Vec<Plane>; 2], Error> {
        let (lane, partner, witness) = (&self.lane, Peer::BOTH[side], Peer::BOTH[1 - side]);
        let (with_partner, with_witness, own) =
            (&secrets[side], &secrets[1 - side], shares(planes, 1 - side));
        let masks = with_witness.new_share(statement);
        let mut moved = scatter(&[&own[..], &shares(planes, side)].concat(), destinations, statement.to);
        let common = moved.split_off(planes.len());
        let sent = xor(moved, &masks);
        lane.send_planes(partner, &Vec::from_iter(&sent))?;
        let common = xor(common, &sent);
        drop(sent);
        let received = lane.recv_planes(partner, &vec![statement.to; planes.len()])?;

        // The partner is bound now, and only now may it learn the weights; and likewise for the challenge.
        lane.send(partner, with_witness.seed())?;
        let checker = Checker::partner(statement, with_witness, destinations, &received);
        let prover = Prover::new(statement, lane.recv_array(partner)?, destinations, &own, with_witness);
        lane.send_elements(partner, &prover.first_table())?;
        let first = lane.recv_elements(partner, FIRST_TABLE_LEN)?;
        lane.send(partner, with_witness.first_challenge())?;
        lane.send_elements(
            partner,
            &prover.second_table(lane.recv_array(partner)?, with_partner, lane.party),
        )?;
        let second = lane.recv_elements(partner, SECOND_TABLE_LEN)?;

        // The second challenge is never released.
        let ours = checker.open([first, second], with_partner, lane.party.peer(partner));
        let is_accepted = ours.fits(&lane.recv_elements(witness, opening_len(statement.from))?);

        let told = Peer::BOTH.map(|peer| lane.send(peer, if is_accepted { ACCEPT } else { REJECT }));
        if !is_accepted {
            return Err(Tampering::FalseShuffle(lane.party.peer(partner)).into());
        }
        self.hear_verdict(partner)?;
        told.into_iter().collect::<Result<(), Error>>()?;
        let common = xor(common, &received);
        Ok(if side == 0 { [common, masks] } else { [masks, common] })
    }

    fn as_witness(
        &self,
        statement: Statement,
        planes: &[&Shared],
        secrets: &[Secrets; 2],
    ) -> Result<[Vec<Plane>; 2], Error> {
        let masks = secrets.each_ref().map(|secrets| secrets.new_share(statement));
        for side in 0..2 {
            let (with_prover, with_checker) = (&secrets[side], &secrets[1 - side]);
            let (old, pads) = (shares(planes, side), with_prover.true_pads(with_checker));
            let checker = Checker::witness(statement, with_checker, &old, &masks[side]);
            let opening = checker.open(pads, with_prover, self.lane.party.peer(Peer::BOTH[side]));
            self.lane.send_elements(Peer::BOTH[1 - side], &opening.into_message())?;
        }
        // A rejection outranks a broken link, so hear both movers out.
        match Peer::BOTH.map(|mover| self.hear_verdict(mover)) {
            [_, Err(error @ Error::Tampering(_))] | [Err(error), _] | [_, Err(error)] => Err(error),
            [Ok(()), Ok(())] => Ok(masks),
        }
    }

    fn hear_verdict(&self, from: Peer) -> Result<(), Error> {
        match self.lane.recv_array(from)? {
            ACCEPT => Ok(()),
            _ => Err(Tampering::Rejected(self.lane.party.peer(from)).into()),
        }
    }
}

fn xor(planes: Vec<Plane>, others: &[Plane]) -> Vec<Plane> {
    planes.into_iter().zip(others).map(|(plane, other)| &plane ^ other).collect()
}
