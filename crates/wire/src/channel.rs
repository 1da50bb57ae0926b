//! Typed messages in both directions on one connection. A frame is a length and then a message in postcard.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, Shared};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::AbortHandle;

use crate::shaping::{self, Shaper};
use crate::{Peer, PublicKey, Role, WireError};

/// The longest message, and the most bytes that wait in either direction.
const MAX_FRAME_BYTES: usize = 256 << 20;
/// The longest message from a researcher, who sends nothing but SQL.
const MAX_RESEARCHER_FRAME_BYTES: usize = 4 << 20;
/// The longest from a hospital, which sends its shares in parts.
const MAX_HOSPITAL_FRAME_BYTES: usize = 16 << 20;
/// What a waiting frame costs beside its bytes, so that empty ones are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 64;
/// Set in a length: the frame is the reason why its sender is hanging up.
pub(crate) const REFUSAL: u32 = 1 << 31;
/// A peer that takes no frame for this long is given up.
const WRITE_TIMEOUT: Duration = Duration::from_secs(120);

/// An authenticated connection. It closes when the receiver and all clones of the sender are dropped.
pub struct Channel {
    /// Who is at the other end.
    pub peer: Peer,
    /// The key in its certificate.
    pub peer_key: PublicKey,
    /// Our half.
    pub sender: Sender,
    /// Its half.
    pub receiver: Receiver,
}

/// Ends when the other end's key is revoked.
pub(crate) type Watchdog = Shared<BoxFuture<'static, ()>>;

struct Frame {
    refusal: bool,
    bytes: Vec<u8>,
    _room: OwnedSemaphorePermit,
}

impl Channel {
    pub(crate) fn over<S>(
        stream: S,
        peer: Peer,
        peer_key: PublicKey,
        shaper: Arc<Shaper>,
        watchdog: Watchdog,
    ) -> Self
    where
        S: AsyncRead + AsyncWrite + Send + 'static,
    {
        let (read_half, write_half) = tokio::io::split(stream);
        let (outgoing, to_write) = mpsc::unbounded_channel();
        let (were_read, incoming) = mpsc::unbounded_channel();
        let (revoked, stop_writing) = (WireError::Revoked(peer.clone()), watchdog.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = stop_writing => {}
                _ = write_frames(write_half, to_write) => {}
            }
        });
        let reading = read_frames(read_half, peer.clone(), shaper, were_read.clone());
        let reader = tokio::spawn(async move {
            tokio::select! {
                biased;
                () = watchdog => drop(were_read.send((Instant::now(), Err(revoked)))),
                () = reading => {}
            }
        });
        let reader = reader.abort_handle();
        let sender = Sender { outgoing, room: room(MAX_FRAME_BYTES), reader: reader.clone() };
        Self { peer, peer_key, sender, receiver: Receiver { incoming, next: None, reader } }
    }

    /// Hangs up, and tells the other end why.
    pub async fn refuse(mut self, reason: String) {
        if let Ok(room) = self.sender.room.clone().try_acquire_owned() {
            _ = self.sender.outgoing.send(Frame { refusal: true, bytes: reason.into_bytes(), _room: room });
        }
        // Closing with bytes unread would reset the connection, and the reason could be lost.
        let drain = async { while self.receiver.recv::<()>().await.is_ok() {} };
        _ = tokio::time::timeout(Duration::from_secs(2), drain).await;
    }
}

fn room(frame_bytes: usize) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(frame_bytes + FRAME_OVERHEAD_BYTES))
}

fn cost(len: usize, most: usize) -> Result<u32, WireError> {
    if len > most {
        return Err(WireError::Malformed(format!("{len} bytes, where {most} are the most")));
    }
    Ok((len + FRAME_OVERHEAD_BYTES) as u32)
}

/// Sends messages, in order.
#[derive(Clone)]
pub struct Sender {
    outgoing: mpsc::UnboundedSender<Frame>,
    room: Arc<Semaphore>,
    reader: AbortHandle,
}

impl Sender {
    /// Queues a message, waiting for room if much is queued already.
    pub async fn send<T: Serialize>(&self, message: &T) -> Result<(), WireError> {
        let bytes = postcard::to_stdvec(message)?;
        let room = self.room.clone().acquire_many_owned(cost(bytes.len(), MAX_FRAME_BYTES)?).await;
        self.queue(bytes, room.map_err(|_| WireError::Closed)?)
    }

    /// Queues a message without waiting. If that cannot be done the channel is closed, so that no later message
    /// arrives without this one, and our own [`Receiver`] reports it.
    pub fn post<T: Serialize>(&self, message: &T) {
        let attempt = || {
            let bytes = postcard::to_stdvec(message)?;
            let room = self.room.clone().try_acquire_many_owned(cost(bytes.len(), MAX_FRAME_BYTES)?);
            self.queue(bytes, room.map_err(|_| WireError::Closed)?)
        };
        if attempt().is_err() {
            self.close();
        }
    }

    /// Sends nothing more, and makes our own [`Receiver`] fail.
    pub fn close(&self) {
        self.room.close();
        self.reader.abort();
    }

    fn queue(&self, bytes: Vec<u8>, room: OwnedSemaphorePermit) -> Result<(), WireError> {
        self.outgoing.send(Frame { refusal: false, bytes, _room: room }).map_err(|_| WireError::Closed)
    }
}

async fn write_frames(
    stream: impl AsyncWrite,
    mut frames: mpsc::UnboundedReceiver<Frame>,
) -> Result<(), WireError> {
    // Frames that are queued together leave in one TLS record.
    let mut stream = std::pin::pin!(tokio::io::BufWriter::new(stream));
    while let Some(frame) = frames.recv().await {
        let write = async {
            stream.write_u32_le(frame.bytes.len() as u32 | if frame.refusal { REFUSAL } else { 0 }).await?;
            stream.write_all(&frame.bytes).await?;
            if frames.is_empty() { stream.flush().await } else { Ok(()) }
        };
        tokio::time::timeout(WRITE_TIMEOUT, write).await??;
    }
    Ok(tokio::time::timeout(WRITE_TIMEOUT, stream.shutdown()).await??)
}

/// A frame or the end of the stream, and when it may be handed over.
type Arrival = (Instant, Result<Frame, WireError>);

async fn read_frames(
    stream: impl AsyncRead,
    peer: Peer,
    shaper: Arc<Shaper>,
    out: mpsc::UnboundedSender<Arrival>,
) {
    let most = match peer.role {
        Role::Researcher(_) | Role::Auditor(_) | Role::Steward(_) => MAX_RESEARCHER_FRAME_BYTES,
        Role::Hospital(_) => MAX_HOSPITAL_FRAME_BYTES,
        Role::Coordinator | Role::Worker => MAX_FRAME_BYTES,
    };
    let room = room(most);
    let mut stream = std::pin::pin!(BufReader::new(stream));
    loop {
        let frame = read_frame(&mut stream, most, &room).await;
        let last = frame.is_err();
        let due = shaper.arrival(&peer, frame.as_ref().map_or(0, |frame| frame.bytes.len()));
        if out.send((due, frame)).is_err() || last {
            return;
        }
    }
}

async fn read_frame<R>(stream: &mut R, most: usize, room: &Arc<Semaphore>) -> Result<Frame, WireError>
where
    R: AsyncRead + Unpin,
{
    let header = stream.read_u32_le().await?;
    let len = (header & !REFUSAL) as usize;
    let room = room.clone().acquire_many_owned(cost(len, most)?).await.map_err(|_| WireError::Closed)?;
    // Memory is taken as bytes come, not on the peer's word.
    let mut bytes = Vec::with_capacity(len.min(4 << 20));
    if stream.take(len as u64).read_to_end(&mut bytes).await? < len {
        return Err(WireError::Closed);
    }
    Ok(Frame { refusal: header & REFUSAL != 0, bytes, _room: room })
}

/// Receives messages, in order.
pub struct Receiver {
    incoming: mpsc::UnboundedReceiver<Arrival>,
    next: Option<Arrival>,
    reader: AbortHandle,
}

impl Receiver {
    /// The next message. No message is lost if the call is cancelled.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, WireError> {
        if self.next.is_none() {
            self.next = self.incoming.recv().await;
        }
        shaping::sleep_until(self.next.as_ref().ok_or(WireError::Closed)?.0).await;
        let frame = self.next.take().ok_or(WireError::Closed)?.1?;
        if frame.refusal {
            return Err(WireError::Refused(crate::printable::escaped(&String::from_utf8_lossy(
                &frame.bytes,
            ))));
        }
        Ok(postcard::from_bytes(&frame.bytes)?)
    }

    /// The next message, if it comes within `timeout`.
    pub async fn recv_within<T: DeserializeOwned>(&mut self, timeout: Duration) -> Result<T, WireError> {
        tokio::time::timeout(timeout, self.recv()).await?
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.reader.abort();
    }
}
