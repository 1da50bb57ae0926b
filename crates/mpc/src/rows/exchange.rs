//! The messages of a move's two proofs, as one party sees them. Each step hears one flight, and sends the next.
//!
//! They take as many steps as a proof of gates, in the same queue and on the same lane. The order of these lines is the security.

use trefoil_bits::{Element, Plane};

use super::proof::{
    Checker, FIRST_GRID_LEN, Mover, Opening, SECOND_GRID_LEN, Secrets, Seed, Statement, opening_len,
};
use crate::link::Lane;
use crate::proof::{ACCEPT, Plan, REJECT, hear_verdicts};
use crate::{Error, Peer, Tampering};

/// What a move's proofs wait for, and what they keep until then.
#[must_use = "the move is not verified until this has taken its last step"]
pub(crate) struct MoveProof(State);

enum State {
    /// Nothing: the partner is bound to its rows, because they are here.
    Bound(Box<Moved>, Received),
    Weights(Box<Moved>, Received),
    FirstGrid(Box<Moved>, Claim),
    Challenge(Box<Moved>, Claim, Vec<Element>),
    SecondGrid(Box<Moved>, Box<Checker>, Vec<Element>),
    /// A witness has so many steps to wait before it sends these.
    Witness(u32, [Opening; 2]),
    /// It has sent them, and the movers judge in this step.
    Judging,
    /// The verdicts of these peers, with whether this party's own could be sent.
    Verdicts(Vec<Peer>, Result<(), Error>),
}

/// What a mover proves.
struct Moved {
    statement: Statement,
    /// Of the share that it has in common with its partner.
    side: usize,
    secrets: [Secrets; 2],
    destinations: Vec<u32>,
    own: Vec<Plane>,
}

/// What a mover checks.
pub(super) struct Received {
    pub message: Vec<Plane>,
    /// The share that both movers have, if the message includes it.
    pub common: Option<Vec<Plane>>,
}

/// The partner's part of the weights, and this mover's share of the claim about the partner's rows.
struct Claim(Seed, Element);

impl MoveProof {
    /// For a mover that has moved its `own` share, and has `received` its partner's.
    pub(super) fn of_mover(
        statement: Statement,
        side: usize,
        secrets: [Secrets; 2],
        destinations: Vec<u32>,
        own: Vec<Plane>,
        received: Received,
    ) -> MoveProof {
        MoveProof(State::Bound(Box::new(Moved { statement, side, secrets, destinations, own }), received))
    }

    /// For the witness, with its opening of each mover's proof.
    pub(super) fn of_witness(openings: [Opening; 2]) -> MoveProof {
        MoveProof(State::Witness(Plan::READING_STEPS - 1, openings))
    }

    /// Returns `None` once both proofs are accepted, by this party or by a peer that it has heard.
    pub fn step(self, lane: &Lane) -> Result<Option<MoveProof>, Error> {
        Ok(Some(MoveProof(match self.0 {
            State::Bound(moved, received) => {
                lane.send(moved.partner(), moved.with_witness().seed())?;
                State::Weights(moved, received)
            }
            State::Weights(moved, received) => {
                let (released, own) = (lane.recv_array(moved.partner())?, Vec::from_iter(&moved.own));
                let (grid, claim) =
                    moved.mover(released, &own).first_grid(&received.message, received.common.as_deref());
                lane.send_elements(moved.partner(), &grid)?;
                State::FirstGrid(moved, Claim(released, claim))
            }
            State::FirstGrid(moved, claim) => {
                let first = lane.recv_elements(moved.partner(), FIRST_GRID_LEN)?;
                lane.send(moved.partner(), moved.with_witness().first_challenge())?;
                State::Challenge(moved, claim, first)
            }
            State::Challenge(mut moved, Claim(weights, claim), first) => {
                let (released, own) = (lane.recv_array(moved.partner())?, Vec::from_iter(&moved.own));
                let (grid, checker) =
                    moved.mover(weights, &own).second_grid(released, claim, moved.with_partner(), lane.party);
                lane.send_elements(moved.partner(), &grid)?;
                (moved.destinations, moved.own) = Default::default();
                State::SecondGrid(moved, Box::new(checker), first)
            }
            State::SecondGrid(moved, checker, first) => moved.judge(lane, *checker, first)?,
            State::Witness(steps @ 1.., openings) => State::Witness(steps - 1, openings),
            State::Witness(0, openings) => {
                for (opening, checker) in openings.into_iter().zip(Peer::BOTH.into_iter().rev()) {
                    lane.send_elements(checker, &opening.into_message())?;
                }
                State::Judging
            }
            State::Judging => State::Verdicts(Peer::BOTH.into(), Ok(())),
            State::Verdicts(peers, sent) => return hear_verdicts(lane, &peers, sent).map(|()| None),
        })))
    }
}

impl Moved {
    fn partner(&self) -> Peer {
        Peer::BOTH[self.side]
    }

    fn with_partner(&self) -> &Secrets {
        &self.secrets[self.side]
    }

    fn with_witness(&self) -> &Secrets {
        &self.secrets[1 - self.side]
    }

    fn mover<'a>(&'a self, released: Seed, own: &'a [&'a Plane]) -> Mover<'a> {
        Mover::new(self.statement, released, &self.destinations, own, self.with_witness())
    }

    /// The second challenge is never released.
    fn judge(&self, lane: &Lane, checker: Checker, first: Vec<Element>) -> Result<State, Error> {
        let (partner, witness) = (self.partner(), Peer::BOTH[1 - self.side]);
        let (grids, prover) =
            ([first, lane.recv_elements(partner, SECOND_GRID_LEN)?], lane.party.peer(partner));
        let ours = checker.open(grids, self.with_witness(), self.with_partner(), prover);
        let is_accepted = ours.fits(&lane.recv_elements(witness, opening_len(self.statement.from))?);

        let sent = Peer::BOTH.map(|peer| lane.send(peer, if is_accepted { ACCEPT } else { REJECT }));
        if !is_accepted {
            return Err(Tampering::FalseShuffle(prover).into());
        }
        Ok(State::Verdicts(vec![partner], sent.into_iter().collect()))
    }
}
