//! Messages between the three workers of one attempt.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use smallvec::SmallVec;
use trefoil_bits::{Element, Plane};

use crate::{Error, LinkError, Party, Peer, Tampering};

/// The number of lanes: one for the gates and moves, and one for their proofs.
pub const LANES: usize = 2;
/// No message is longer.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// Planes share a message until it has this many bits. Every message costs system calls and wakes threads, but
/// stays in memory as long as any of its planes does.
pub(crate) const MESSAGE_BITS: usize = 1 << 21;

/// Private, authenticated channels to the two other workers of one attempt.
///
/// All that comes from a peer, on any lane, must come from one link of that peer's. The handshake proves only
/// that its own messages are fresh, and an old "accept" looks like a new one.
///
/// Each lane keeps its own order.
pub trait Link: Send + Sync {
    /// Sends `parts`, end to end, as one message. It must not wait for the peer to call `recv`.
    fn send(&self, to: Peer, lane: u8, parts: &[&[u8]]) -> Result<(), LinkError>;

    /// Waits for the next message. It must fail once the peer is lost or the attempt is cancelled.
    fn recv(&self, from: Peer, lane: u8) -> Result<Bytes, LinkError>;

    /// The attempt can do nothing before so many more messages have come. A link that waits for them here wakes it once.
    fn expect(&self, _from: Peer, _lane: u8, _messages: u32) {}

    /// The attempt is about to compute for a while. This may wait while more urgent work has the processors.
    fn give_way(&self) {}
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

    /// The other lane of the same link. Whatever may hold a challenge of a proof goes there.
    pub fn for_proofs(&self) -> Lane {
        Lane { number: 1, ..self.clone() }
    }

    pub fn expect(&self, from: Peer, messages: u32) {
        self.link.expect(from, self.number, messages);
    }

    pub fn give_way(&self) {
        self.link.give_way();
    }

    /// The bytes sent so far, on all lanes.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    pub fn send(&self, to: Peer, bytes: impl AsRef<[u8]>) -> Result<(), Error> {
        self.send_joined(to, &[bytes.as_ref()])
    }

    /// Sends `parts`, end to end, in as many messages as they need: none if they are empty.
    pub fn send_joined(&self, to: Peer, parts: &[&[u8]]) -> Result<(), Error> {
        let (mut message, mut room) = (SmallVec::<[&[u8]; 8]>::new(), MAX_MESSAGE_BYTES);
        for mut rest in parts.iter().copied() {
            self.sent_bytes.fetch_add(rest.len() as u64, Ordering::Relaxed);
            while let Some(last) = rest.split_off(..room) {
                message.push(last);
                self.link.send(to, self.number, &std::mem::take(&mut message))?;
                room = MAX_MESSAGE_BYTES;
            }
            message.push(rest);
            room -= rest.len();
        }
        if room < MAX_MESSAGE_BYTES {
            self.link.send(to, self.number, &message)?;
        }
        Ok(())
    }

    pub fn send_elements(&self, to: Peer, elements: &[Element]) -> Result<(), Error> {
        self.send(to, bytemuck::cast_slice::<Element, u8>(elements))
    }

    /// Sends several planes, in few messages.
    pub fn send_planes(&self, to: Peer, mut planes: &[&Plane]) -> Result<(), Error> {
        while !planes.is_empty() {
            let sharing;
            (sharing, planes) = planes.split_at(sharing_a_message(planes.iter().map(|plane| plane.len())));
            self.send_joined(to, &Vec::from_iter(sharing.iter().map(|plane| plane.as_bytes())))?;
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
            planes.extend(self.recv_joined(from, &rest[..sharing_a_message(rest.iter().copied())])?);
        }
        Ok(planes)
    }

    /// Receives planes that [`Lane::send_joined`] sent.
    pub fn recv_joined(&self, from: Peer, lens: &[usize]) -> Result<Vec<Plane>, Error> {
        let mut bytes = self.recv(from, lens.iter().map(|len| len.div_ceil(8)).sum())?;
        let plane = |&len: &usize| {
            Plane::adopt(len, bytes.split_to(len.div_ceil(8))).expect("the length was checked")
        };
        Ok(lens.iter().map(plane).collect())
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
