//! What an attempt has beside its arena: its keys, its link, and its proofs.

use std::mem::replace;
use std::sync::Arc;

use trefoil_bits::{Isa, Plane};
use trefoil_gates::rows::RowOp;

use crate::gate::Masker;
use crate::joined::Flights;
use crate::keys::Keys;
use crate::link::Lane;
use crate::proof::{Proofs, Segment};
use crate::rows::{KeptDraw, Rows};
use crate::tape::arena::Arena;
use crate::{AttemptId, Error, Peer, Shared};

pub(crate) struct Protocol {
    pub id: AttemptId,
    pub keys: Arc<Keys>,
    pub rows: Rows,
    pub masker: Masker,
    pub flights: Flights,
    lane: Lane,
    proofs: Proofs,
    is_confirmed: bool,
}

impl Protocol {
    pub fn new(id: AttemptId, lane: Lane, keys: Keys, isa: Isa) -> Protocol {
        let keys = Arc::new(keys);
        Protocol {
            id,
            rows: Rows::new(lane.clone(), keys.clone(), isa),
            masker: Masker::new(isa, keys.clone()),
            flights: Flights::new(lane.clone()),
            proofs: Proofs::new(lane.for_proofs(), keys.clone(), isa),
            keys,
            lane,
            is_confirmed: false,
        }
    }

    /// Returns once every gate and move is verified.
    pub fn finish(mut self, arena: &Arena) -> Result<Lane, Error> {
        self.confirm()?;
        self.proofs.finish(arena)?;
        Ok(self.lane)
    }

    /// Checks, once, that both peers derived the same id.
    fn confirm(&mut self) -> Result<(), Error> {
        if !replace(&mut self.is_confirmed, true) {
            for peer in Peer::BOTH {
                if self.lane.recv_array(peer)? != self.id.0 {
                    return Err(Error::Disagreement(self.lane.party.peer(peer)));
                }
            }
        }
        Ok(())
    }

    /// So many messages of gates will be received next.
    pub fn expect(&mut self, messages: u32) -> Result<(), Error> {
        self.confirm().map(|()| self.lane.expect(Peer::Next, messages))
    }

    /// The next party's shares of gates of these lengths.
    pub fn receive(&mut self, lens: impl Iterator<Item = usize>) -> Result<Vec<Plane>, Error> {
        self.confirm()?;
        let shares = self.flights.receive(lens)?;
        self.proofs.note_received(shares.len());
        Ok(shares)
    }

    /// Shares that a cheat may have set apart from an honest peer's must not be proved, moved or handed on.
    pub fn assert_consistent(&self) {
        assert!(self.flights.is_consistent(), "an ordinary round follows a joined one");
    }

    /// Hands the gates that were received since the last segment to the proofs.
    pub fn close(&mut self, segment: Arc<Segment>) {
        self.assert_consistent();
        self.proofs.begin(segment);
    }

    /// Takes one step of each proof.
    pub fn prove(&mut self, arena: &Arena) -> Result<(), Error> {
        self.proofs.advance(arena)
    }

    /// An operation on whole rows of a chunk, between two rounds.
    pub fn on_rows(
        &mut self,
        op: &RowOp,
        draw: &KeptDraw,
        chunk: usize,
        controls: &[&Shared],
        planes: &[&Shared],
        arena: &Arena,
    ) -> Result<Vec<Shared>, Error> {
        self.assert_consistent();
        self.confirm()?;
        match op {
            RowOp::Permute(pass) => {
                let (moved, proof) = self.rows.permute(pass, draw, chunk, controls, planes)?;
                self.proofs.begin_move(proof);
                Ok(moved)
            }
            RowOp::Open => self.rows.open(self.proofs.finish(arena)?, planes),
            &RowOp::Reveal { share } => self.rows.reveal(self.proofs.finish(arena)?, share, planes),
            &RowOp::ByPair { share, rule } => Ok(vec![self.rows.by_pair(share, rule, chunk, controls)?]),
            RowOp::Pick { .. } | RowOp::Steer(_) => crate::rows::alone(op, chunk, controls, planes),
        }
    }
}
