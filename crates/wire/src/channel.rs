//! Typed messages in both directions on one connection. A frame is a length and then a message in postcard.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, Shared};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::{AbortHandle, spawn_blocking};
use tokio::time::timeout;

use crate::activity::Activity;
use crate::room::{Allowance, Room, Taken};
use crate::shaping::{self, Shaper};
use crate::{Held, Peer, PublicKey, Role, WireError};

/// The longest message, and the most bytes that wait in either direction.
pub(crate) const MAX_FRAME_BYTES: usize = 256 << 20;
/// The longest message from a researcher, who sends nothing but SQL.
const MAX_RESEARCHER_FRAME_BYTES: usize = 4 << 20;
/// The longest from a hospital, which sends its shares in parts.
const MAX_HOSPITAL_FRAME_BYTES: usize = 16 << 20;
/// Set in a length: the frame is the reason why its sender is hanging up.
pub(crate) const REFUSAL: u32 = 1 << 31;
/// In place of a length, and with no message: asks for a [`PONG`], which shows that the peer's process runs.
const PING: u32 = 1 << 30;
const PONG: u32 = PING + 1;
/// Likewise, from the end that accepted the connection: more of a long message has arrived.
const RECEIVING: u32 = PING + 2;
pub(crate) const SIGNALS: RangeInclusive<u32> = PING..=RECEIVING;
const RECEIVING_PERIOD: Duration = Duration::from_millis(100);
/// A peer that takes no piece of a frame for this long is given up.
const WRITE_TIMEOUT: Duration = Duration::from_secs(120);
const PIECE_BYTES: usize = 256 << 10;

/// An authenticated connection. It closes when the receiver and all clones of the sender are dropped.
pub struct Channel {
    /// Who is at the other end.
    pub peer: Peer,
    /// The key in its certificate.
    pub peer_key: PublicKey,
    /// Whether it has dialled with the certificate of a registrar, as a member who was invited does.
    pub is_invited: bool,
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
    _room: Taken,
}

impl Channel {
    pub(crate) fn over<S>(
        stream: S,
        peer: Peer,
        peer_key: PublicKey,
        shaper: Arc<Shaper>,
        watchdog: Watchdog,
        accepted_with: Option<&Allowance>,
    ) -> Self
    where
        S: AsyncRead + AsyncWrite + Send + 'static,
    {
        let (read_half, write_half) = tokio::io::split(stream);
        let (outgoing, to_write) = mpsc::unbounded_channel();
        let (were_read, incoming) = mpsc::unbounded_channel();
        // Any one signal that waits does for all, so further ones are dropped.
        let (signals, to_signal) = mpsc::channel(1);
        let (revoked, stop_writing) = (WireError::Revoked(peer.clone()), watchdog.clone());
        let (activity, own) = (Activity::new(), Allowance::of_node());
        let writing = write_frames(write_half, to_write, to_signal, activity.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = stop_writing => {}
                _ = writing => {}
            }
        });
        let allowance = accepted_with.unwrap_or(&own);
        let frames = FrameReader {
            stream: Box::pin(BufReader::new(read_half)),
            room: Room::new(&allowance.incoming, max_frame_bytes(&peer.role))
                .within(allowance.incoming_of_all.clone()),
            activity: activity.clone(),
            signals: signals.clone(),
            has_accepted: accepted_with.is_some(),
        };
        let reading = frames.run(peer.clone(), shaper, were_read.clone());
        let reader = tokio::spawn(async move {
            tokio::select! {
                biased;
                () = watchdog => drop(were_read.send((Instant::now(), Err(revoked)))),
                () = reading => {}
            }
        });
        let reader = reader.abort_handle();
        let sender = Sender {
            outgoing,
            signals,
            room: Room::new(&allowance.outgoing, MAX_FRAME_BYTES),
            turns: allowance.turns.clone(),
            max_calls: allowance.max_calls,
            activity: activity.clone(),
            reader: reader.clone(),
            is_silenced: Arc::default(),
        };
        let client = (!peer.role.is_node()).then(|| (sender.outgoing.downgrade(), sender.room.clone()));
        let decoded = allowance.decoded.clone();
        let receiver = Receiver { incoming, next: None, decoded, client, activity, reader };
        Self { peer, peer_key, is_invited: false, sender, receiver }
    }

    /// Hangs up, and tells the other end why.
    pub async fn refuse(mut self, reason: String) {
        queue_refusal(&self.sender.outgoing, &self.sender.room, reason);
        // Closing with bytes unread would reset the connection, and the reason could be lost.
        let drain = async { while self.receiver.recv::<()>().await.is_ok() {} };
        _ = tokio::time::timeout(Duration::from_secs(2), drain).await;
    }
}

fn queue_refusal(outgoing: &mpsc::UnboundedSender<Frame>, room: &Room, reason: String) {
    if let Ok(Some(room)) = room.try_take(0) {
        _ = outgoing.send(Frame { refusal: true, bytes: reason.into_bytes(), _room: room });
    }
}

pub(crate) fn encoded_len(message: &impl Serialize) -> postcard::Result<usize> {
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default())
}

fn max_frame_bytes(from: &Role) -> usize {
    match from {
        Role::Researcher(_) | Role::Auditor(_) | Role::Steward(_) | Role::Invitee(_) => {
            MAX_RESEARCHER_FRAME_BYTES
        }
        Role::Hospital(_) => MAX_HOSPITAL_FRAME_BYTES,
        Role::Coordinator | Role::Worker => MAX_FRAME_BYTES,
    }
}

/// Sends messages, in order.
#[derive(Clone)]
pub struct Sender {
    outgoing: mpsc::UnboundedSender<Frame>,
    signals: mpsc::Sender<u32>,
    room: Room,
    turns: Arc<Semaphore>,
    pub(crate) max_calls: usize,
    pub(crate) activity: Activity,
    reader: AbortHandle,
    is_silenced: Arc<OnceLock<watch::Receiver<bool>>>,
}

impl Sender {
    /// Queues a message, waiting for room if much is queued already.
    pub async fn send<T: Serialize>(&self, message: &T) -> Result<(), WireError> {
        // It is encoded only then, or each that waits would hold a copy.
        let len = encoded_len(message)?;
        let room = self.room.take(len).await?;
        self.queue(postcard::to_io(message, Vec::with_capacity(len))?, room)
    }

    /// Like [`Sender::send`], but it encodes on another thread, so that the caller's signs of life go on meanwhile.
    pub async fn send_long<T: Serialize + Send + 'static>(&self, message: T) -> Result<(), WireError> {
        let _turn = self.turn().await;
        let measured = spawn_blocking(move || (encoded_len(&message), message)).await;
        let (len, message) = measured.or(Err(WireError::Closed))?;
        let len = len?;
        let room = self.room.take(len).await?;
        let encoded = spawn_blocking(move || postcard::to_io(&message, Vec::with_capacity(len))).await;
        self.queue(encoded.or(Err(WireError::Closed))??, room)
    }

    /// Queues a message without waiting. If that cannot be done the channel is closed, so that no later message
    /// arrives without this one, and our own [`Receiver`] reports it.
    pub fn post<T: Serialize>(&self, message: &T) {
        let attempt = || {
            let bytes = postcard::to_stdvec(message)?;
            let room = self.room.try_take(bytes.len())?.ok_or(WireError::Closed)?;
            self.queue(bytes, room)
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

    /// Once `flag` is true, this sender and its clones close the channel in place of queueing a message.
    pub fn silence_when(&self, flag: watch::Receiver<bool>) {
        _ = self.is_silenced.set(flag);
    }

    /// Waits for one of the few turns that a client or another party has, on all its connections together, to have something large in
    /// this node's memory: an answer until it is sent, or a share object until it is stored.
    pub async fn turn(&self) -> OwnedSemaphorePermit {
        self.turns.clone().acquire_owned().await.expect("it is never closed")
    }

    /// When the last byte came from the other end.
    pub fn last_heard(&self) -> Instant {
        self.activity.heard().into_std()
    }

    /// It grows while the other end takes a long message. Signs of life do not count.
    pub fn bulk_bytes_written(&self) -> u64 {
        self.activity.bulk_bytes_written()
    }

    pub(crate) fn ping(&self) {
        _ = self.signals.try_send(PING);
    }

    fn queue(&self, bytes: Vec<u8>, room: Taken) -> Result<(), WireError> {
        if self.is_silenced.get().is_some_and(|flag| *flag.borrow()) {
            self.close();
            return Err(WireError::Closed);
        }
        self.activity.note_queued(bytes.len());
        self.outgoing.send(Frame { refusal: false, bytes, _room: room }).map_err(|_| WireError::Closed)
    }
}

async fn write_frames(
    stream: impl AsyncWrite,
    mut frames: mpsc::UnboundedReceiver<Frame>,
    mut signals: mpsc::Receiver<u32>,
    activity: Activity,
) -> Result<(), WireError> {
    // Frames that are queued together leave in one TLS record.
    let mut stream = std::pin::pin!(tokio::io::BufWriter::new(stream));
    loop {
        let (header, frame) = tokio::select! {
            biased;
            frame = frames.recv() => match frame {
                Some(frame) => (frame.bytes.len() as u32 | if frame.refusal { REFUSAL } else { 0 }, Some(frame)),
                None => return Ok(timeout(WRITE_TIMEOUT, stream.shutdown()).await??),
            },
            Some(signal) = signals.recv() => (signal, None),
        };
        timeout(WRITE_TIMEOUT, stream.write_u32_le(header)).await??;
        for piece in frame.as_ref().map_or(&[][..], |frame| &frame.bytes).chunks(PIECE_BYTES) {
            timeout(WRITE_TIMEOUT, stream.write_all(piece)).await??;
            if piece.len() == PIECE_BYTES {
                activity.note_bulk_written(PIECE_BYTES);
            }
        }
        if frames.is_empty() {
            timeout(WRITE_TIMEOUT, stream.flush()).await??;
        }
    }
}

/// A frame or the end of the stream, and when it may be handed over.
type Arrival = (Instant, Result<Frame, WireError>);

struct FrameReader<R> {
    stream: R,
    room: Room,
    activity: Activity,
    signals: mpsc::Sender<u32>,
    /// A server may hang up right after its last message, which a signal in return would then cut short.
    has_accepted: bool,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    async fn run(mut self, peer: Peer, shaper: Arc<Shaper>, out: mpsc::UnboundedSender<Arrival>) {
        loop {
            let frame = self.frame().await;
            let last = frame.is_err();
            let due = shaper.arrival(&peer, frame.as_ref().map_or(0, |frame| frame.bytes.len()));
            if out.send((due, frame)).is_err() || last {
                return;
            }
        }
    }

    /// Acts on signals until a frame begins.
    async fn header(&mut self) -> Result<u32, WireError> {
        loop {
            let header = self.stream.read_u32_le().await?;
            self.activity.note_bytes(!SIGNALS.contains(&header));
            match header {
                PING => _ = self.signals.try_send(PONG),
                PONG => {}
                RECEIVING => self.activity.note_transfer(),
                _ => return Ok(header),
            }
        }
    }

    async fn frame(&mut self) -> Result<Frame, WireError> {
        let header = self.header().await?;
        let len = (header & !REFUSAL) as usize;
        let room = self.room.take(len).await?;
        // Memory is taken as bytes come, not on the peer's word.
        let mut bytes = Vec::with_capacity(len.min(4 << 20));
        let (mut body, mut noted) = ((&mut self.stream).take(len as u64), Instant::now());
        while bytes.len() < len {
            match body.read_buf(&mut bytes).await? {
                0 => return Err(WireError::Closed),
                read => self.activity.note_read(read),
            }
            self.activity.note_bytes(true);
            if noted.elapsed() >= RECEIVING_PERIOD {
                noted = Instant::now();
                self.activity.note_transfer();
                if self.has_accepted {
                    _ = self.signals.try_send(RECEIVING);
                }
            }
        }
        self.activity.note_bytes(false);
        Ok(Frame { refusal: header & REFUSAL != 0, bytes, _room: room })
    }
}

/// Receives messages, in order.
pub struct Receiver {
    incoming: mpsc::UnboundedReceiver<Arrival>,
    next: Option<Arrival>,
    /// The room for decoded messages, if the other end is another party.
    pub(crate) decoded: Option<Arc<Semaphore>>,
    /// The way back, if the other end is a client. It would otherwise repeat a message that cannot be read.
    client: Option<(mpsc::WeakUnboundedSender<Frame>, Room)>,
    activity: Activity,
    reader: AbortHandle,
}

impl Receiver {
    /// The next message. No message is lost if the call is cancelled.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, WireError> {
        self.recv_with(|bytes, mut held| held.decode(bytes)).await
    }

    pub(crate) async fn recv_with<T>(
        &mut self,
        decode: impl FnOnce(&[u8], Held) -> postcard::Result<T>,
    ) -> Result<T, WireError> {
        if self.next.is_none() {
            self.next = self.incoming.recv().await;
        }
        shaping::sleep_until(self.next.as_ref().ok_or(WireError::Closed)?.0).await;
        let frame = self.next.take().ok_or(WireError::Closed)?.1?;
        if frame.refusal {
            return Err(WireError::refusal(crate::printable::escaped(&String::from_utf8_lossy(
                &frame.bytes,
            ))));
        }
        let message = decode(&frame.bytes, Held::within(self.decoded.as_ref()));
        if let (Err(_), Some((outgoing, room))) = (&message, &self.client)
            && let Some(outgoing) = outgoing.upgrade()
        {
            queue_refusal(&outgoing, room, "the request is malformed, or from a later release".into());
        }
        Ok(message?)
    }

    /// The next message, if it comes within `timeout`. The time in which a long one is in transit does not count.
    pub async fn recv_within<T: DeserializeOwned>(&mut self, timeout: Duration) -> Result<T, WireError> {
        Ok(self.recv_to_hold(timeout).await?.0)
    }

    /// Like [`Self::recv_within`], for a message that may still be in memory when the next is taken.
    pub async fn recv_to_hold<T: DeserializeOwned>(
        &mut self,
        timeout: Duration,
    ) -> Result<(T, Held), WireError> {
        let (activity, began) = (self.activity.clone(), tokio::time::Instant::now());
        tokio::select! {
            biased;
            message = self.recv_with(|bytes, mut held| Ok((held.decode(bytes)?, held))) => message,
            () = activity.expire(began, timeout) => Err(WireError::Timeout),
        }
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.reader.abort();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It cannot be encoded on this thread.
    struct Long(std::thread::ThreadId);

    impl Serialize for Long {
        fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            assert_ne!(std::thread::current().id(), self.0);
            to.serialize_u8(0)
        }
    }

    /// See journal/bugs/X3601.
    #[tokio::test]
    async fn a_long_message_is_not_encoded_on_the_thread_that_sends_heartbeats() {
        let channel = crate::fuzzing::channel(Role::Worker, &[]);
        channel.sender.send_long(Long(std::thread::current().id())).await.unwrap();
    }

    /// See journal/bugs/B3853.
    #[tokio::test]
    async fn a_silenced_channel_closes_in_place_of_sending() {
        let (channel, is_silenced) = (crate::fuzzing::channel(Role::Worker, &[]), watch::Sender::new(false));
        channel.sender.silence_when(is_silenced.subscribe());
        channel.sender.send(&1_u8).await.unwrap();
        is_silenced.send_replace(true);
        assert!(matches!(channel.sender.clone().send(&2_u8).await, Err(WireError::Closed)));
    }
}
