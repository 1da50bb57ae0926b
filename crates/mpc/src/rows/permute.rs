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

use trefoil_bits::{Element, Plane, RowVector, gather};
use trefoil_gates::rows::Pass;

use super::proof::{Checker, Message, Prover, Secrets, Statement, opening_len};
use super::{Rows, shares};
use crate::{Error, Party, Peer, Shared, Tampering};

const ACCEPT: [u8; 1] = [1];
const REJECT: [u8; 1] = [0];

/// Which of its two shares `party` has in common with the other mover; `None` for the witness.
pub(super) fn side_of(party: Party, pass: &Pass) -> Option<usize> {
    (0..2).find(|side| (party.index() + side) % 3 == pass.share)
}

impl Rows {
    /// The moved planes, once the proofs of both movers are accepted.
    pub fn permute(&mut self, pass: &Pass, chunk: usize, planes: &[&Shared]) -> Result<Vec<Shared>, Error> {
        self.moves += 1;
        let secrets = [&self.keys.first, &self.keys.second].map(|key| Secrets::new(key, self.moves));
        let statement =
            Statement { isa: self.isa, planes: planes.len(), from: planes[0].len(), to: pass.result_len() };
        let [first, second] = match side_of(self.lane.party, pass) {
            Some(side) => {
                let seeds = self.seeds.as_ref().expect("a job that shuffles has seeds");
                self.as_mover(statement, &pass.places(&seeds[side], chunk)?, planes, side, &secrets)?
            }
            None => self.as_witness(statement, planes, &secrets)?,
        };
        Ok(first.into_iter().zip(second).map(|shares| Shared::new(shares.into())).collect())
    }

    fn as_mover(
        &self,
        statement: Statement,
        places: &[u32],
        planes: &[&Shared],
        side: usize,
        secrets: &[Secrets; 2],
    ) -> Result<[Vec<Plane>; 2], Error> {
        let (lane, partner, witness) = (&self.lane, Peer::BOTH[side], Peer::BOTH[1 - side]);
        let (with_partner, with_witness, own) =
            (&secrets[side], &secrets[1 - side], shares(planes, 1 - side));
        let masks = with_witness.new_share(statement);
        let sent = xor(gather(&own, places), &masks);
        lane.send_planes(partner, &sent.iter().collect::<Vec<_>>())?;
        let common = xor(gather(&shares(planes, side), places), &sent);
        drop(sent);
        let received = lane.recv_planes(partner, &vec![statement.to; planes.len()])?;

        // The partner is bound now, and only now may it learn the weights; and likewise for each challenge.
        let mut checker = Checker::partner(statement, with_witness, places, &received);
        lane.send(partner, checker.seed())?;
        let mut prover = Prover::new(statement, lane.recv_array(partner)?, places, &own, with_witness);
        let swap = |message: Message| -> Result<Message, Error> {
            lane.send_elements(partner, &message)?;
            Ok(lane.recv_elements(partner, 2)?.try_into().expect("the length was checked"))
        };
        for _ in 0..Pass::FOLDS {
            let challenge = checker.fold(swap(prover.halve())?);
            lane.send_elements(partner, &[challenge])?;
            prover.fold(lane.recv_elements(partner, 1)?[0]);
        }
        // The last challenge is never released.
        let last = swap(prover.mask(with_partner, lane.party))?;
        let (ours, claim) = checker.open(with_partner, lane.party.peer(partner), last);
        let theirs = lane.recv_elements(witness, opening_len(statement.from) + 1)?;
        let is_accepted = is_right(statement, (&ours, claim), &theirs);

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
            let mut checker = Checker::witness(statement, with_checker, &shares(planes, side), &masks[side]);
            for _ in 0..Pass::FOLDS {
                checker.fold(with_prover.pad(checker.history()));
            }
            let last = with_prover.pad(checker.history());
            let (vector, claim) = checker.open(with_prover, self.lane.party.peer(Peer::BOTH[side]), last);
            self.lane.send_elements(Peer::BOTH[1 - side], &[vector.elements(), &[claim]].concat())?;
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

/// Whether the two checkers' vectors have the inner product that their shares of the claim add up to.
fn is_right(statement: Statement, (ours, claim): (&RowVector, Element), theirs: &[Element]) -> bool {
    let (their_claim, theirs) = theirs.split_last().expect("the claim comes last");
    ours.dot(statement.isa, &RowVector::from_elements(theirs)) == claim + *their_claim
}

fn xor(planes: Vec<Plane>, others: &[Plane]) -> Vec<Plane> {
    planes.into_iter().zip(others).map(|(plane, other)| &plane ^ other).collect()
}
