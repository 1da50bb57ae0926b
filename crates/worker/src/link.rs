//! The protocol's link, on the mesh.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use trefoil_mpc::{Link, LinkError, Party, Peer};
use trefoil_wire::mesh::{self, Line};

use crate::pace::waiting;

/// The last resort: the scheduler ends an attempt whose peer is gone long before this.
pub const TIMEOUT: Duration = Duration::from_secs(300);

const _: () =
    assert!(trefoil_mpc::LANES <= mesh::LANES && trefoil_mpc::MAX_MESSAGE_BYTES <= mesh::MAX_MESSAGE_BYTES);

pub struct MeshLink {
    pub party: Party,
    pub line: Line,
    /// Grows by all that is sent.
    pub sent_bytes: Arc<AtomicU64>,
}

impl Link for MeshLink {
    fn send(&self, to: Peer, lane: u8, message: Bytes) -> Result<(), LinkError> {
        let to = self.party.peer(to);
        self.sent_bytes.fetch_add(message.len() as u64, Ordering::Relaxed);
        waiting(|| self.line.send(to.index(), lane, &message))
            .map_err(|error| LinkError(format!("sending to {to}: {error}")))
    }

    fn recv(&self, from: Peer, lane: u8) -> Result<Bytes, LinkError> {
        let from = self.party.peer(from);
        waiting(|| self.line.recv(from.index(), lane, TIMEOUT))
            .map_err(|error| LinkError(format!("waiting for {from}: {error}")))
    }
}
