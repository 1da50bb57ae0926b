//! The proofs of one attempt. They take a step in each flight of the later gates and moves, on the same thread.

use std::mem::take;
use std::sync::Arc;

use trefoil_bits::Isa;

use super::exchange::{Exchange, State};
use super::secrets::Secrets;
use super::segment::Segment;
use crate::Error;
use crate::keys::Keys;
use crate::link::Lane;
use crate::rows::MoveProof;
use crate::tape::arena::Arena;

/// Every gate and every move of this attempt so far is verified: by this party's own verdicts, and its peers' accepts.
pub(crate) struct Proved(());

enum Proof {
    /// With the segment's number.
    Gates(u64, Arc<Segment>, State),
    Move(MoveProof),
}

pub(crate) struct Proofs {
    lane: Lane,
    keys: Arc<Keys>,
    isa: Isa,
    /// The gates that have been received, and are in no segment yet. They are counted here, so that no mistake in a tape
    /// can leave one unproved, or release a coin early.
    loose_gates: usize,
    begun: u64,
    /// Oldest first.
    under_way: Vec<Proof>,
    accepted: u64,
}

impl Proofs {
    pub fn new(lane: Lane, keys: Arc<Keys>, isa: Isa) -> Proofs {
        Proofs { lane, keys, isa, loose_gates: 0, begun: 0, under_way: Vec::new(), accepted: 0 }
    }

    /// The next party's shares of so many more gates are here.
    pub fn note_received(&mut self, gates: usize) {
        self.loose_gates += gates;
    }

    /// Adds a segment. That all its messages have arrived is what makes it safe to release its weights.
    pub fn begin(&mut self, segment: Arc<Segment>) {
        assert_eq!(
            take(&mut self.loose_gates),
            segment.gates,
            "a segment is the gates received since the last"
        );
        self.under_way.push(Proof::Gates(self.begun, segment, State::Bound));
        self.begun += 1;
    }

    /// Adds the proofs of a move.
    pub fn begin_move(&mut self, proof: MoveProof) {
        self.under_way.push(Proof::Move(proof));
        self.begun += 1;
    }

    /// Takes one step of each proof, oldest first. A step reads just what the peers sent in their step before, so
    /// all proofs can share a lane.
    pub fn advance(&mut self, arena: &Arena) -> Result<(), Error> {
        for proof in take(&mut self.under_way) {
            let next = match proof {
                Proof::Gates(number, segment, state) => {
                    let (isa, lane) = (self.isa, &self.lane);
                    let secrets = Secrets { party: lane.party, keys: &self.keys, segment: number };
                    let state = Exchange { isa, lane, secrets, segment: &segment, arena }.step(state)?;
                    state.map(|state| Proof::Gates(number, segment, state))
                }
                Proof::Move(proof) => proof.step(&self.lane)?.map(Proof::Move),
            };
            match next {
                Some(proof) => self.under_way.push(proof),
                None => self.accepted += 1,
            }
        }
        Ok(())
    }

    /// Takes the steps that are left, up to every verdict.
    pub fn finish(&mut self, arena: &Arena) -> Result<Proved, Error> {
        while !self.under_way.is_empty() {
            self.advance(arena)?;
        }
        assert!(self.loose_gates == 0 && self.accepted == self.begun, "every gate and move is proved");
        Ok(Proved(()))
    }
}
