//! The messages of one segment's proof, as one party sees them. Each step hears one flight, and sends the next.
//!
//! The party proves to the previous one, is the left verifier of the next one, and the right verifier of
//! the previous one, whose left verifier is the next one. The order of these lines is the security.

use bytemuck::cast_slice;
use trefoil_bits::kernels::{POSITION_VARS, Row};
use trefoil_bits::{Element, Isa};

use super::algebra::{Shares, off_cube};
use super::coins::Coin;
use super::prover::Prover;
use super::secrets::Secrets;
use super::segment::Segment;
use super::{ACCEPT, REJECT};
use crate::Peer::{self, Next, Previous};
use crate::keys::Purpose;
use crate::link::Lane;
use crate::tape::arena::Arena;
use crate::{Error, Tampering};

/// What a proof waits for, and what it keeps until then.
pub(super) enum State {
    /// Nothing: the next party is bound to its gates, because all their messages are here.
    Bound,
    Weights(Coin),
    FirstMessage(Box<Transcript>),
    FirstChallenge(Box<Transcript>, Coin),
    /// With this party's rows at the point where it checks the next one.
    SecondMessage(Box<Transcript>, Vec<Row>),
    /// With whether this party's own verdict could be sent.
    Verdicts(Result<(), Error>),
}

/// The proof so far.
pub(super) struct Transcript {
    prover: Prover,
    own: Shares,
    next: Shares,
    first_challenge: Vec<Element>,
}

pub(super) struct Exchange<'a> {
    pub isa: Isa,
    pub lane: &'a Lane,
    pub secrets: Secrets<'a>,
    pub segment: &'a Segment,
    pub arena: &'a Arena,
}

impl Exchange<'_> {
    /// Returns `None` once this party has accepted the next one's proof, and both peers have said that they accept too.
    pub fn step(&self, state: State) -> Result<Option<State>, Error> {
        Ok(Some(match state {
            State::Bound => State::Weights(self.release(Purpose::Weights)?),
            State::Weights(coin) => self.prove_first(coin)?,
            State::FirstMessage(mut transcript) => {
                transcript.next.first = self.lane.recv_elements(Next, self.segment.plan.message_len(0))?;
                State::FirstChallenge(transcript, self.release(Purpose::FirstChallenge)?)
            }
            State::FirstChallenge(transcript, coin) => self.prove_second(transcript, coin)?,
            State::SecondMessage(transcript, rows) => self.judge(*transcript, &rows)?,
            State::Verdicts(sent) => return hear_verdicts(self.lane, &Peer::BOTH, sent).map(|()| None),
        }))
    }

    fn release(&self, purpose: Purpose) -> Result<Coin, Error> {
        Coin::release(self.lane, self.secrets.keys, purpose, self.secrets.segment)
    }

    fn send_padded(&self, round: usize, message: &[Element]) -> Result<Vec<Element>, Error> {
        let padded = self.secrets.pad(round, message);
        self.lane.send_elements(Previous, &padded).map(|()| padded)
    }

    fn prove_first(&self, weights: Coin) -> Result<State, Error> {
        let prover =
            Prover { isa: self.isa, rho: weights.learn(self.lane)?.lines(0, self.segment.gate_pages) };
        let (grid, targets) = prover.first_round(&self.segment.parts(self.arena), self.lane);
        let [mut own, next] =
            targets.map(|targets| Shares { targets, first: Vec::new(), second: Vec::new() });
        own.first = self.send_padded(0, &off_cube(grid))?;
        let transcript = Box::new(Transcript { prover, own, next, first_challenge: Vec::new() });
        Ok(State::FirstMessage(transcript))
    }

    /// The second challenges are never released: a prover has nothing more to say.
    fn second_challenge(&self, with: Peer) -> Vec<Element> {
        self.secrets.second_challenge(with, self.segment.plan.row_vars)
    }

    fn prove_second(&self, mut transcript: Box<Transcript>, challenge: Coin) -> Result<State, Error> {
        let Transcript { prover, own, first_challenge, .. } = &mut *transcript;
        *first_challenge = cast_slice(&challenge.learn(self.lane)?.lines(0, 1))[..POSITION_VARS].to_vec();
        let [as_left, as_right] = Peer::BOTH.map(|peer| self.second_challenge(peer));
        let (parts, masks) = (self.segment.parts(self.arena), self.secrets.masks());
        let (grid, [left_rows, right_rows]) =
            prover.second_round(&parts, first_challenge, [&as_left, &as_right], masks, self.lane);
        own.second = self.send_padded(1, &grid[1..])?;
        self.lane.send(Next, cast_slice::<Row, u8>(&right_rows))?;
        self.lane.send_elements(Next, &[own.claim(first_challenge, &as_right)])?;
        Ok(State::SecondMessage(transcript, left_rows))
    }

    fn judge(&self, transcript: Transcript, rows: &[Row]) -> Result<State, Error> {
        let (Transcript { own, mut next, first_challenge, .. }, lane) = (transcript, self.lane);
        next.second = lane.recv_elements(Next, self.segment.plan.message_len(1))?;
        let previous_rows = lane.recv_plane(Previous, 8 * self.segment.plan.opening_bytes())?;
        let previous_claim = lane.recv_elements(Previous, 1)?[0];
        let claim =
            own.plus(&next).claim(&first_challenge, &self.second_challenge(Previous)) + previous_claim;
        let is_accepted = cross_product(self.isa, rows, cast_slice(previous_rows.lines())) == claim;

        let sent = Peer::BOTH.map(|peer| lane.send(peer, if is_accepted { ACCEPT } else { REJECT }));
        if !is_accepted {
            return Err(Tampering::FalseProof(lane.party.peer(Next)).into());
        }
        Ok(State::Verdicts(sent.into_iter().collect()))
    }
}

/// Hears the verdicts of some `peers`, after an `outcome` so far. A rejection outranks a broken link, so this hears all out.
pub(crate) fn hear_verdicts(
    lane: &Lane,
    peers: &[Peer],
    mut outcome: Result<(), Error>,
) -> Result<(), Error> {
    for &peer in peers {
        match lane.recv_array(peer) {
            Ok(ACCEPT) => {}
            Ok(_) => return Err(Tampering::Rejected(lane.party.peer(peer)).into()),
            Err(error @ Error::Tampering(_)) => return Err(error),
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}

/// The sum of `u v` over the three parties, given the rows of two. The third's are the sum of those.
fn cross_product(isa: Isa, ours: &[Row], theirs: &[Row]) -> Element {
    let dot = |u, v| Element::dot_lines(isa, u, v);
    ours.iter().zip(theirs).map(|([u, v], [their_u, their_v])| dot(u, their_v) + dot(their_u, v)).sum()
}
