//! Three parties compute on replicated shares, and each proves to the other two that it did so honestly.
//!
//! One attempt at a task, at one party, goes through these states:
//!
//! 1. [`Handshake::exchange`] agrees fresh secrets with both peers, in one flight.
//! 2. [`Handshake::start`] binds them to the task and its inputs, giving a [`Session`].
//! 3. [`Session::run`] runs the gates of a [`Tape`], and returns the outputs and a [`Proving`].
//! 4. [`Proving::finish`] ends the proofs, and returns a [`Verified`] token.
//!
//! Outputs may feed later tasks before they are verified, but nothing that depends on them may be
//! opened, stored or given to a client until then. `docs/protocol.md` has the security argument.

mod error;
mod gate;
mod joined;
mod keys;
mod link;
mod opening;
mod party;
mod proof;
mod protocol;
mod reshare;
mod rows;
mod session;
mod shared;
mod tape;
#[cfg(feature = "testing")]
pub mod testing;

pub use error::{Error, LinkError, Tampering};
pub use link::{LANES, Link, MAX_MESSAGE_BYTES};
pub use opening::reconstruct;
pub use party::{Party, Peer};
pub use proof::MAX_ATTEMPTS;
pub use reshare::reshare;
pub use session::{AttemptId, Handshake, Proving, Session, Verified};
pub use shared::{Shared, split};
pub use tape::{Cost, Tape, cost};
