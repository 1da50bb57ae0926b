//! What a researcher's client and a coordinator say to each other. The offer and the reply are in the crate `replies`.
//!
//! Each party compiles a request and makes an offer. If the three are alike, the client confirms them, and only then is
//! the query charged and run. So a request that must be sent afresh, for whatever reason, has cost nothing.

use std::ops::Range;

use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trefoil_records::SignedVotes;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position};
use trefoil_wire::{PARTIES, Party, PrivateKey, PublicKey, Signature};

use crate::approval::Basis;
use crate::audit::Proof;
use crate::job::JobId;

const SIGNING_CONTEXT: &str = "trefoil query";

/// A query, as it goes to all three parties.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Drawn by the client. Sending the same request again attaches to the query that is running.
    pub nonce: Digest,
    /// The text.
    pub sql: String,
    /// The snapshot to run it on.
    pub reading: Reading,
}

/// Which snapshot a query reads. The researcher signs it, so no party can put an older one in its place.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Reading {
    /// The party's newest.
    Newest {
        /// It first catches up to this number, if it is behind.
        at_least: u64,
    },
    /// The one with this number, which must be kept, or be the newest.
    Retained(u64),
}

impl Request {
    /// The second half of the nonce. All tries of the requests that share it count together.
    pub fn series(&self) -> &[u8] {
        &self.nonce.0[16..]
    }

    /// The researcher's signature, which a party can show to others.
    pub fn sign(&self, key: &PrivateKey) -> Signature {
        key.sign(SIGNING_CONTEXT, &trefoil_store::encode(self))
    }

    pub fn is_signed(&self, key: &PublicKey, signature: &Signature) -> bool {
        key.verifies(SIGNING_CONTEXT, &trefoil_store::encode(self), signature)
    }
}

/// From the client.
#[derive(Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub enum Ask {
    /// First on each connection. The proof is for the audit log, in case the query never runs.
    #[n(0)]
    Submit(#[n(0)] Request, #[n(1)] Signature, #[n(2)] Basis, #[n(3)] Box<Proof>),
    /// The client has its answer, or wants none, and will not attach again.
    #[n(1)]
    Leave,
    /// All three parties have made this offer. It follows the request on each later connection too.
    #[n(2)]
    Confirm(#[n(0)] Box<Confirmation>),
}

trefoil_wire::message!(from_client Ask);

/// A researcher's agreement to an offer.
#[derive(Clone, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Confirmation {
    /// As offered.
    #[n(0)]
    pub snapshot: Position,
    /// As offered.
    #[n(1)]
    pub job: JobId,
    /// For the audit log.
    #[n(2)]
    pub proof: Proof,
    /// Those of the three offers.
    #[n(3)]
    pub votes: SignedVotes,
    /// As offered.
    #[n(4)]
    pub engine: u32,
}

/// The first party whose value is not that of another, unless all are alike.
pub fn odd_one_out<T: PartialEq>([a, b, c]: [T; PARTIES]) -> Option<Party> {
    [a != b && a != c, b != a && b != c, c != a && c != b].iter().position(|&is_odd| is_odd)
}

/// How long a job of a minute or more waits for a party that is away. A short one ends within seconds.
pub const MAX_OUTAGE: Duration = Duration::from_secs(15 * 60);

/// How far a query has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Progress {
    /// The tasks that are verified.
    #[n(0)]
    pub done: usize,
    /// All tasks, or 0 while the query is compiled.
    #[n(1)]
    pub total: usize,
    /// While it waits for room to begin: how many jobs come before it.
    #[n(2)]
    pub queued_behind: Option<usize>,
    /// Whether it waits for an outage of up to [`MAX_OUTAGE`]. Any query of a minute does, with checkpoints or without.
    #[n(3)]
    pub has_checkpoints: bool,
    /// While it waits to begin: why. An older coordinator does not say.
    #[n(4)]
    pub waits_for: Option<Wait>,
    /// Set by the client itself, in the one report that comes just before a self-service query is charged.
    #[cbor(skip)]
    #[serde(skip)]
    pub charge: Option<Charge>,
}

/// What a query takes of its researcher's budget for 24 hours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Charge {
    /// The result's price.
    pub bits: u64,
    /// What is left of the budget before that is paid.
    pub left: u64,
    /// The rows that the result has room for.
    pub rows: usize,
}

impl std::fmt::Display for Charge {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Charge { bits, left, rows } = *self;
        write!(f, "The query takes {bits} of the {left} bits that are left of your budget for 24 hours.")?;
        match bits > left / 20 && rows > 1 {
            true => write!(
                f,
                " That pays for up to {rows} rows. If you need far fewer, state a LIMIT, or a range of dates in WHERE."
            ),
            false => Ok(()),
        }
    }
}

impl Progress {
    /// Why the query has not begun, if it is in the queue.
    pub fn queue_notice(&self) -> Option<String> {
        let reason = match self.waits_for {
            None | Some(Wait::Workers) => "",
            Some(Wait::Room) => ", for memory or scratch space",
            Some(Wait::Lane) => ", since expensive queries run one at a time",
            Some(Wait::Lull) => ", for a quiet moment, since it needs most of the memory",
        };
        self.queued_behind.map(|ahead| format!("behind {ahead} other jobs{reason}"))
    }
}

/// What a job waits for before it begins. It follows from public sizes alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum Wait {
    /// More urgent jobs keep the workers busy.
    #[default]
    #[n(0)]
    Workers,
    /// Other jobs have the memory or the scratch space that it needs.
    #[n(1)]
    Room,
    /// It is expensive, and another expensive query comes first.
    #[n(2)]
    Lane,
    /// It needs more than the lane's part of the memory, and cheaper queries keep coming.
    #[n(3)]
    Lull,
}

/// Why a party gives no result.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Refusal {
    /// The text is wrong, is not supported, or is against the policy.
    #[error("{message}")]
    Sql {
        /// What is wrong.
        message: String,
        /// The bytes of the text that are at fault.
        span: Option<Range<usize>>,
        /// How to repair it.
        help: Option<String>,
    },
    /// Anything else.
    #[error(transparent)]
    Failed(#[from] Failure),
    /// The query can be asked anew, but it is no use to wait.
    #[error("snapshot {0}, on which the query began, is gone")]
    SnapshotGone(u64),
    /// The query can be asked anew, once the saved table with this place in its text has been stored.
    #[error("the shares of a saved table that the query reads are gone")]
    TableMissing(usize),
    /// What was confirmed is the plan of another engine. The query can be asked anew at once.
    #[error("the parties have switched to another release since the query began")]
    Switched,
    /// A planner cannot read the vocabulary, for this reason. Its caller fetches that, and never passes this on.
    #[error("the query must wait: {0}")]
    NoVocabulary(String),
}

#[cfg(test)]
mod tests {
    use super::*;

    /// See journal/bugs/B4786.
    #[test]
    fn only_a_result_of_several_rows_is_advised_a_limit() {
        let notice = |rows| Charge { bits: 900, left: 1000, rows }.to_string();
        assert!(!notice(1).contains("LIMIT"));
        assert!(notice(40).contains("up to 40 rows") && notice(40).contains("LIMIT"));
    }
}
