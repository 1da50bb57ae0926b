//! Bounds on the bytes that wait in a connection's queues.

use std::sync::Arc;

use futures::future::OptionFuture;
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
    /// A client's incoming frames must also fit in this, which all clients share.
    pub incoming_of_all: Option<Arc<Semaphore>>,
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
        Self {
            incoming,
            incoming_of_all: None,
            outgoing,
            decoded: None,
            turns: Arc::new(Semaphore::new(turns)),
            max_calls,
        }
    }
}

/// One direction of one connection.
#[derive(Clone)]
pub(crate) struct Room {
    own: Arc<Semaphore>,
    shared: Arc<Semaphore>,
    /// Whatever takes of `shared` takes as much of this.
    of_all: Option<Arc<Semaphore>>,
    max_frame_bytes: usize,
}

/// The room of one frame, until this is dropped.
pub(crate) struct Taken {
    _first: OwnedSemaphorePermit,
    _of_all: Option<OwnedSemaphorePermit>,
}

impl Room {
    pub fn new(shared: &Arc<Semaphore>, max_frame_bytes: usize) -> Self {
        Self {
            own: Arc::new(Semaphore::new(OWN_BYTES)),
            shared: shared.clone(),
            of_all: None,
            max_frame_bytes,
        }
    }

    pub fn within(self, of_all: Option<Arc<Semaphore>>) -> Self {
        Self { of_all, ..self }
    }

    /// Room for a frame of `len` bytes, if there is some now.
    pub fn try_take(&self, len: usize) -> Result<Option<Taken>, WireError> {
        let most = self.max_frame_bytes;
        if len > most {
            return Err(WireError::Malformed(format!("{len} bytes, where {most} are the most")));
        }
        if self.own.is_closed() {
            return Err(WireError::Closed);
        }
        let take = |from: &Arc<Semaphore>| from.clone().try_acquire_many_owned(cost(len)).ok();
        let shared = || {
            let _first = take(&self.shared)?;
            Some(Taken {
                _first,
                _of_all: if let Some(of_all) = &self.of_all { Some(take(of_all)?) } else { None },
            })
        };
        Ok(take(&self.own).map(|_first| Taken { _first, _of_all: None }).or_else(shared))
    }

    /// Waits for room for a frame of `len` bytes.
    pub async fn take(&self, len: usize) -> Result<Taken, WireError> {
        if let Some(room) = self.try_take(len)? {
            return Ok(room);
        }
        let is_short = cost(len) as usize <= OWN_BYTES;
        let take = |from: &Arc<Semaphore>| from.clone().acquire_many_owned(cost(len));
        let _first =
            take(if is_short { &self.own } else { &self.shared }).await.or(Err(WireError::Closed))?;
        let _of_all = OptionFuture::from(self.of_all.as_ref().filter(|_| !is_short).map(take))
            .await
            .and_then(Result::ok);
        (!self.own.is_closed()).then_some(Taken { _first, _of_all }).ok_or(WireError::Closed)
    }

    /// Gives no more.
    pub fn close(&self) {
        self.own.close();
    }
}

fn cost(len: usize) -> u32 {
    (len + FRAME_OVERHEAD_BYTES) as u32
}
