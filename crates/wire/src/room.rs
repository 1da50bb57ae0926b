//! Bounds on the bytes that wait in a connection's queues.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::WireError;
use crate::channel::MAX_FRAME_BYTES;

/// What a waiting frame costs beside its bytes, so that empty ones are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 64;
/// What a connection has for itself in each direction, so that short messages never wait for another's long ones.
const OWN_BYTES: usize = 64 << 10;

/// What all the connections of one client, or of another party's nodes, have together. Any other has one for itself.
pub(crate) struct Allowance {
    pub incoming: Arc<Semaphore>,
    pub outgoing: Arc<Semaphore>,
    /// For another party's messages, once they are decoded.
    pub decoded: Option<Arc<Semaphore>>,
    /// See [`crate::Sender::turn`].
    pub turns: Arc<Semaphore>,
    /// The most calls that each connection has in progress. Further ones wait.
    pub max_calls: usize,
}

impl Allowance {
    pub fn of_node() -> Self {
        Self::new(MAX_FRAME_BYTES, MAX_FRAME_BYTES, Semaphore::MAX_PERMITS, 1 << 16)
    }

    pub fn new(incoming_bytes: usize, outgoing_bytes: usize, turns: usize, max_calls: usize) -> Self {
        let [incoming, outgoing] = [incoming_bytes, outgoing_bytes]
            .map(|bytes| Arc::new(Semaphore::new(bytes + FRAME_OVERHEAD_BYTES)));
        Self { incoming, outgoing, decoded: None, turns: Arc::new(Semaphore::new(turns)), max_calls }
    }
}

/// One direction of one connection.
#[derive(Clone)]
pub(crate) struct Room {
    own: Arc<Semaphore>,
    shared: Arc<Semaphore>,
    max_frame_bytes: usize,
}

impl Room {
    pub fn new(shared: &Arc<Semaphore>, max_frame_bytes: usize) -> Self {
        Self { own: Arc::new(Semaphore::new(OWN_BYTES)), shared: shared.clone(), max_frame_bytes }
    }

    /// Room for a frame of `len` bytes, if there is some now.
    pub fn try_take(&self, len: usize) -> Result<Option<OwnedSemaphorePermit>, WireError> {
        let most = self.max_frame_bytes;
        if len > most {
            return Err(WireError::Malformed(format!("{len} bytes, where {most} are the most")));
        }
        if self.own.is_closed() {
            return Err(WireError::Closed);
        }
        let take = |from: &Arc<Semaphore>| from.clone().try_acquire_many_owned(cost(len)).ok();
        Ok(take(&self.own).or_else(|| take(&self.shared)))
    }

    /// Waits for room for a frame of `len` bytes.
    pub async fn take(&self, len: usize) -> Result<OwnedSemaphorePermit, WireError> {
        if let Some(room) = self.try_take(len)? {
            return Ok(room);
        }
        let from = if cost(len) as usize <= OWN_BYTES { &self.own } else { &self.shared };
        let room = from.clone().acquire_many_owned(cost(len)).await;
        room.ok().filter(|_| !self.own.is_closed()).ok_or(WireError::Closed)
    }

    /// Gives no more.
    pub fn close(&self) {
        self.own.close();
    }
}

fn cost(len: usize) -> u32 {
    (len + FRAME_OVERHEAD_BYTES) as u32
}
