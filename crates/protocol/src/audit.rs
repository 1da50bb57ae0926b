//! The records of a party's audit log.

use serde::{Deserialize, Serialize};
use trefoil_store::{Digest, Position};
use trefoil_wire::{PublicKey, Signature};

use crate::query::Request;

/// How many records an auditor gets at once.
pub const PAGE_RECORDS: u64 = 64;

/// One link of the chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// The record before. The first follows the default position.
    pub previous: Position,
    /// Seconds since 1970, by this party's clock.
    pub time_s: u64,
    /// What happened.
    pub event: Event,
}

impl Record {
    /// Its number, and the hash of the chain up to it.
    pub fn position(&self) -> Position {
        Position {
            number: self.previous.number.saturating_add(1),
            digest: Digest::of("trefoil audit record", self),
        }
    }
}

/// The two things that are recorded of a query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// It is on the disk before any share of the result leaves the party.
    Asked(Box<Question>),
    /// It is missing if the coordinator crashed first.
    Ended {
        /// The number of the record of its asking.
        asked: u64,
        /// How.
        ending: Ending,
    },
}

/// Who asked what, on which snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// The name in the researcher's certificate.
    pub researcher: String,
    /// The key in it.
    pub key: PublicKey,
    /// The query.
    pub request: Request,
    /// The researcher's own, on the request.
    pub signature: Signature,
    /// What it was run on.
    pub snapshot: Position,
}

impl Question {
    /// Whether the holder of `key` really asked it.
    pub fn is_genuine(&self) -> bool {
        self.request.is_signed(&self.key, &self.signature)
    }
}

/// How a query ended at one party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// The party sent its shares of the result. It cannot know whether they opened to rows or to an error.
    Answered,
    /// It was refused, or failed, for this reason.
    NotAnswered(String),
    /// The researcher went away first.
    Abandoned,
}

/// The records of page number `n`: those from `n * PAGE_RECORDS` on, as the catalog has them.
pub type Page = Vec<Vec<u8>>;
