//! The states of one attempt at one party.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_bits::Isa;
use trefoil_gates::rows::Seed;
use zeroize::Zeroizing;

use crate::keys::{Key, Keys, Purpose, random_bytes};
use crate::link::Lane;
use crate::protocol::Protocol;
use crate::tape::arena::Arena;
use crate::{Error, Link, Party, Peer, Shared, Tape};

/// What a party sends to each peer before the gates: a nonce, its half of their key, and the attempt's id.
pub(crate) const SETUP_BYTES: u64 = 3 * 32;

/// Names one attempt, and so one sharing of its outputs. It is public.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId(pub [u8; 32]);

/// Three workers that have met, and do not yet need to know their task's inputs.
pub struct Handshake {
    lane: Lane,
    isa: Isa,
    /// By party.
    nonces: [[u8; 32]; 3],
    /// For each peer, the halves of the key that we sent and that it sent.
    sent: Zeroizing<[[u8; 32]; 2]>,
    received: Zeroizing<[[u8; 32]; 2]>,
}

impl Handshake {
    /// Swaps fresh nonces and halves of keys with both peers: one flight.
    pub fn exchange(party: Party, link: Arc<dyn Link>) -> Result<Handshake, Error> {
        let lane = Lane::first(party, link);
        let mut nonces = [random_bytes(); 3];
        let (sent, mut received) =
            (Zeroizing::new([random_bytes(), random_bytes()]), Zeroizing::new([[0; 32]; 2]));
        for (peer, half) in Peer::BOTH.into_iter().zip(sent.iter()) {
            lane.send(peer, Zeroizing::new([nonces[party.index()], *half].concat()))?;
        }
        for (peer, half) in Peer::BOTH.into_iter().zip(received.iter_mut()) {
            [nonces[party.peer(peer).index()], *half] = bytemuck::cast(lane.recv_array::<64>(peer)?);
        }
        Ok(Handshake { lane, isa: Isa::best(), nonces, sent, received })
    }

    /// Does the gates and proofs with another instruction set than the fastest, as an older machine would.
    #[cfg(feature = "testing")]
    pub(crate) fn with_isa(self, isa: Isa) -> Handshake {
        Handshake { isa, ..self }
    }

    /// Binds the attempt to `context`, which must name the plan, the snapshot, the task and the attempts
    /// that made its inputs. This does not wait: the peers' ids are compared with ours later, before any
    /// other message of theirs is used.
    pub fn start(self, context: &[u8]) -> Result<Session, Error> {
        let mut hasher = blake3::Hasher::new_derive_key("trefoil mpc v1 attempt id");
        let id = *hasher.update(self.nonces.as_flattened()).update(context).finalize().as_bytes();
        for peer in Peer::BOTH {
            self.lane.send(peer, id)?;
        }
        let keys = Keys {
            first: Key::new(&id, [&self.received[0], &self.sent[0]]),
            second: Key::new(&id, [&self.sent[1], &self.received[1]]),
        };
        Ok(Session(Protocol::new(AttemptId(id), self.lane, keys, self.isa)))
    }
}

/// An attempt that is ready to run its one program.
pub struct Session(Protocol);

impl Session {
    /// The attempt's id. Once it is [`Verified`], all honest parties have the same.
    pub fn id(&self) -> AttemptId {
        self.0.id
    }

    /// For each of this party's two shares, a fresh secret that only that share's two holders know.
    /// A digest of a share must be salted with it before the third party may see the digest.
    pub fn salts(&self) -> [[u8; 32]; 2] {
        [&self.0.keys.first, &self.0.keys.second].map(|key| key.bytes(Purpose::Salt, 0))
    }

    /// Lets the program shuffle. Each of `seeds` must be known to the two holders of one of this party's shares
    /// and to nobody else, be the same in every attempt of the job, and serve no other job.
    pub fn set_seeds(&mut self, seeds: [Seed; 2]) {
        self.0.rows.seeds = Some(Zeroizing::new(seeds));
    }

    /// Lets the program open bits. The caller vouches that this party holds [`Verified`] for every attempt
    /// that the inputs depend on.
    pub fn vouch_for_inputs(&mut self) {
        self.0.rows.inputs_are_verified = true;
    }

    /// Runs the gates of `tape` on one chunk. The outputs are not yet verified.
    ///
    /// `input` is asked for each of the stage's inputs once, in order, when it is first needed.
    pub fn run<E: From<Error>>(
        mut self,
        tape: &Tape,
        chunk: usize,
        input: impl FnMut(usize) -> Result<Shared, E>,
    ) -> Result<(Vec<Shared>, Proving), E> {
        let (outputs, arena) = tape.run(&mut self.0, chunk, input)?;
        Ok((outputs, Proving(self.0, arena)))
    }
}

/// An attempt whose gates are done. The peers wait for it, so finish it soon.
#[must_use = "the outputs are not verified until `finish` returns"]
pub struct Proving(Protocol, Arena);

impl Proving {
    /// Proves the gates that are left, and waits for all three verdicts on every gate.
    pub fn finish(self) -> Result<Verified, Error> {
        let id = self.0.id;
        Ok(Verified { id, lane: self.0.finish(&self.1)? })
    }
}

/// This party checked its neighbour's proofs for one attempt, and heard both peers accept theirs.
/// It says nothing about the attempts that made the inputs, which have tokens of their own.
pub struct Verified {
    id: AttemptId,
    pub(crate) lane: Lane,
}

impl Verified {
    /// The attempt.
    pub fn id(&self) -> AttemptId {
        self.id
    }

    /// The bytes that this party has sent in the attempt.
    pub fn sent_bytes(&self) -> u64 {
        self.lane.sent_bytes()
    }
}
