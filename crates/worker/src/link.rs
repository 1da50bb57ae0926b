//! The protocol's link, on the mesh.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use trefoil_mpc::{Link, LinkError, Party, Peer};
use trefoil_wire::mesh::{self, Line};

use crate::attempt::Attempt;
use crate::pace::waiting;
use crate::sharing::JobShare;

/// The last resort: the scheduler ends an attempt whose peer is gone long before this.
pub const TIMEOUT: Duration = Duration::from_secs(300);
/// A round that takes longer to come is taken message by message, so that each counts as a move.
const MAX_WAIT_FOR_ROUND: Duration = Duration::from_secs(1);

const _: () =
    assert!(trefoil_mpc::LANES <= mesh::LANES && trefoil_mpc::MAX_MESSAGE_BYTES <= mesh::MAX_MESSAGE_BYTES);

pub struct MeshLink {
    pub party: Party,
    pub line: Line,
    pub attempt: Arc<Attempt>,
    pub share: Arc<JobShare>,
    /// Whether the attempt's thread waits for its turn at the processors. It is set when the gates begin.
    pub takes_turns: AtomicBool,
}

impl Link for MeshLink {
    fn send(&self, to: Peer, lane: u8, parts: &[&[u8]]) -> Result<(), LinkError> {
        let (to, bytes) = (self.party.peer(to), parts.iter().map(|part| part.len()).sum());
        self.attempt.note_sending(bytes);
        // The second lane is for proofs.
        if lane > 0 {
            self.attempt.note_challenge();
        }
        let sent = waiting(|| {
            self.share.take_link(to.index(), bytes, || self.line.is_closed());
            self.line.send_joined(to.index(), lane, parts)
        });
        self.give_way();
        sent.map_err(|error| LinkError(format!("sending to {to}: {error}")))
    }

    fn recv(&self, from: Peer, lane: u8) -> Result<Bytes, LinkError> {
        let from = self.party.peer(from);
        if !self.line.has_next(from.index(), lane) {
            self.share.release_processor();
        }
        let received = waiting(|| self.line.recv(from.index(), lane, TIMEOUT));
        self.give_way();
        self.attempt.note_move();
        received.map_err(|error| LinkError(format!("waiting for {from}: {error}")))
    }

    fn expect(&self, from: Peer, lane: u8, messages: u32) {
        if messages > 1 {
            self.share.release_processor();
            waiting(|| self.line.wait(self.party.peer(from).index(), lane, messages, MAX_WAIT_FOR_ROUND));
        }
    }

    fn give_way(&self) {
        if self.takes_turns.load(Ordering::Relaxed) {
            waiting(|| self.share.take_processor(|| self.line.is_closed()));
        }
    }
}
