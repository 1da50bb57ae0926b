//! Messages between the three workers of one attempt.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use trefoil_bits::{Element, Plane};

use crate::{Error, LinkError, Party, Peer, Tampering};

/// The number of lanes: one for the gates, and one for each proof that can be under way at once.
pub const LANES: usize = 4;
/// No message is longer.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// Planes share a message until it has this many bits. Every message costs system calls and wakes two threads, but
/// a plane that goes alone is never copied.
pub(crate) const MESSAGE_BITS: usize = 1 << 20;

/// Private, authenticated channels to the two other workers of one attempt.
///
/// All that comes from a peer, on any lane, must come from one link of that peer's. The handshake proves only
/// that its own messages are fresh, and an old "accept" looks like a new one.
///
/// Each lane keeps its own order, and several threads use different lanes at once. Whoever owns the
/// link must cancel it when the attempt ends in an error: threads of the attempt may still be waiting.
pub trait Link: Send + Sync {
    /// Queues a message. It must not wait for the peer to call `recv`.
    fn send(&self, to: Peer, lane: u8, message: Bytes) -> Result<(), LinkError>;

    /// Waits for the next message. It must fail once the peer is lost or the attempt is cancelled.
    fn recv(&self, from: Peer, lane: u8) -> Result<Bytes, LinkError>;

    /// The calling thread is about to wait for another thread of the attempt, and has no use for a processor.
    fn pause(&self) {}

    /// The calling thread is about to compute. This may wait while more urgent work has the processors.
    fn resume(&self) {}

    /// A proof has failed. Its thread tells of it here, since the attempt may have ended with a broken link by then.
    fn alarm(&self, _: Tampering) {}
}

/// One lane of a link. Both ends know the length of every message beforehand, and it is checked.
#[derive(Clone)]
pub(crate) struct Lane {
    pub party: Party,
    link: Arc<dyn Link>,
    number: u8,
    sent_bytes: Arc<AtomicU64>,
}

impl Lane {
    /// The lane of the handshake, the gates and resharing.
    pub fn first(party: Party, link: Arc<dyn Link>) -> Lane {
        Lane { party, link, number: 0, sent_bytes: Arc::default() }
    }

    /// Another lane of the same link.
    pub fn sibling(&self, number: usize) -> Lane {
        assert!(number < LANES);
        Lane { number: number as u8, ..self.clone() }
    }

    /// Runs `wait`, which blocks on another thread of the attempt.
    pub fn paused<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.link.pause();
        let result = wait();
        self.link.resume();
        result
    }

    /// Runs `compute` on a thread that is otherwise idle.
    pub fn resumed<T>(&self, compute: impl FnOnce() -> T) -> T {
        self.link.resume();
        let result = compute();
        self.link.pause();
        result
    }

    /// Raises the alarm if `verdict` calls for it.
    pub fn heed(&self, verdict: &Result<(), Error>) {
        if let Err(Error::Tampering(tampering)) = verdict {
            self.link.alarm(*tampering);
        }
    }

    /// The bytes sent so far, on all lanes.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    /// Sends `bytes` in as many messages as they need: none if there are none.
    pub fn send(&self, to: Peer, bytes: impl AsRef<[u8]> + Send + 'static) -> Result<(), Error> {
        let mut rest = Bytes::from_owner(bytes);
        self.sent_bytes.fetch_add(rest.len() as u64, Ordering::Relaxed);
        while !rest.is_empty() {
            self.link.send(to, self.number, rest.split_to(rest.len().min(MAX_MESSAGE_BYTES)))?;
        }
        Ok(())
    }

    pub fn send_elements(&self, to: Peer, elements: &[Element]) -> Result<(), Error> {
        self.send(to, bytemuck::cast_slice::<Element, u8>(elements).to_vec())
    }

    /// Sends several planes, in few messages.
    pub fn send_planes(&self, to: Peer, mut planes: &[&Plane]) -> Result<(), Error> {
        while !planes.is_empty() {
            let sharing;
            (sharing, planes) = planes.split_at(sharing_a_message(planes.iter().map(|plane| plane.len())));
            match sharing {
                [only] => self.send(to, (*only).clone())?,
                _ => {
                    self.send(to, sharing.iter().map(|plane| plane.as_bytes()).collect::<Vec<_>>().concat())?
                }
            }
        }
        Ok(())
    }

    fn recv(&self, from: Peer, len: usize) -> Result<Bytes, Error> {
        let piece = |start: usize| {
            let message = self.link.recv(from, self.number)?;
            if message.len() != (len - start).min(MAX_MESSAGE_BYTES) {
                return Err(Error::from(Tampering::Malformed(self.party.peer(from))));
            }
            Ok(message)
        };
        let mut pieces = (0..len).step_by(MAX_MESSAGE_BYTES).map(piece).collect::<Result<Vec<_>, _>>()?;
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    pub fn recv_array<const N: usize>(&self, from: Peer) -> Result<[u8; N], Error> {
        Ok(self.recv(from, N)?[..].try_into().expect("the length was checked"))
    }

    pub fn recv_plane(&self, from: Peer, len: usize) -> Result<Plane, Error> {
        Ok(self.recv_planes(from, &[len])?.remove(0))
    }

    /// Receives what [`Lane::send_planes`] sent.
    pub fn recv_planes(&self, from: Peer, lens: &[usize]) -> Result<Vec<Plane>, Error> {
        let mut planes = Vec::with_capacity(lens.len());
        while planes.len() < lens.len() {
            let rest = &lens[planes.len()..];
            let sharing = &rest[..sharing_a_message(rest.iter().copied())];
            let mut bytes = self.recv(from, sharing.iter().map(|len| len.div_ceil(8)).sum())?;
            let plane = |&len: &usize| Plane::adopt(len, bytes.split_to(len.div_ceil(8)));
            planes.extend(sharing.iter().map(plane).map(|plane| plane.expect("the length was checked")));
        }
        Ok(planes)
    }

    pub fn recv_elements(&self, from: Peer, count: usize) -> Result<Vec<Element>, Error> {
        Ok(self
            .recv(from, 8 * count)?
            .as_chunks()
            .0
            .iter()
            .map(|&e| Element(u64::from_le_bytes(e)))
            .collect())
    }
}

/// How many of the planes with these lengths go in the next message.
fn sharing_a_message(lens: impl Iterator<Item = usize>) -> usize {
    let bits_before = lens.scan(0, |bits, len| Some(std::mem::replace(bits, *bits + len)));
    bits_before.take_while(|&bits| bits < MESSAGE_BITS).count()
}
