//! The rules of the snapshot commit, apart from all input and output. `tests/commit_model.rs` checks
//! this very code under crashes, failover, old disks and late messages.
//!
//! 1. The proposer asks the other two parties to sign an entry. It signs last, and stores the entry
//!    before anybody sees its signature.
//! 2. The others fetch the complete entry from the proposer, and store it.
//! 3. Each party that has stored it gives the hospital a receipt. Three receipts acknowledge.
//!
//! A signature binds nobody: a party signs any proposal that extends its log, so a proposer's crash
//! cannot wedge it. A stored entry is never replaced. What keeps two entries of one number from both
//! being stored is the [`FetchToken`], and that followers take entries from the proposer alone.

use crate::Position;

/// The party that proposes snapshots. It can stall the log, as any party can, and do no more.
pub const PROPOSER: usize = 0;

/// Taken before asking a peer for entries, and void once this party signs anything.
///
/// The reply may come from a proposer that has since lost its disk. If this party has signed its
/// successor's rival entry in the meantime, storing the old one would fork the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FetchToken(u64);

/// Why a party does not sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Its disk may be old.
    #[error("it has not yet compared its log with both other parties")]
    NotCaughtUp,
    /// The proposal does not extend its log.
    #[error("the proposal does not follow its newest snapshot")]
    WrongParent,
}

/// What one run of a coordinator knows about its party's log. Only the head outlives the run.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    party: usize,
    head: Position,
    signatures_given: u64,
    /// The parties that are known, since this run began, to have had nothing that this one lacked.
    level_with: [bool; 3],
}

impl Replica {
    /// Starts from what the disk holds, which may be anything that it ever held, or nothing.
    pub fn recover(party: usize, head: Position) -> Self {
        Self { party, head, signatures_given: 0, level_with: [0, 1, 2].map(|other| other == party) }
    }

    /// The newest stored entry.
    pub fn head(&self) -> Position {
        self.head
    }

    /// Whether the log has every acknowledged entry. Until then the party neither signs nor answers.
    pub fn is_caught_up(&self) -> bool {
        self.level_with == [true; 3]
    }

    /// Notes the newest number in a peer's reply to this run's own question.
    pub fn compare(&mut self, peer: usize, peer_number: u64) {
        self.level_with[peer] |= self.head.number >= peer_number;
    }

    /// The ticket for a fetch that begins now.
    pub fn fetch_token(&self) -> FetchToken {
        FetchToken(self.signatures_given)
    }

    /// Decides on signing an entry that follows `parent`. The proposer must then store it at once.
    pub fn sign(&mut self, parent: Position) -> Result<(), Refusal> {
        if !self.is_caught_up() {
            return Err(Refusal::NotCaughtUp);
        }
        if parent != self.head {
            return Err(Refusal::WrongParent);
        }
        self.signatures_given += 1;
        Ok(())
    }

    /// Whether to store a complete entry that follows `parent` and was fetched from `peer`.
    pub fn may_store(&self, peer: usize, fetch_token: FetchToken, parent: Position) -> bool {
        (peer == PROPOSER || self.party == PROPOSER)
            && fetch_token == self.fetch_token()
            && parent == self.head
    }

    /// Notes that the next entry is on the disk.
    pub fn stored(&mut self, position: Position) {
        self.head = position;
    }
}
