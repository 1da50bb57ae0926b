//! The entries of the snapshot log. All of this is public.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Digest, Folder, Manifest};

/// A place in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The snapshot's number. Number 0, the default, is the empty network.
    pub number: u64,
    /// The hash of its entry, and so of all entries before it.
    pub digest: Digest,
}

/// What a hospital calls a batch. A name is used once.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchName {
    /// The hospital's number.
    pub hospital: u32,
    /// The name that it chose.
    pub name: String,
}

impl BatchName {
    /// The folder of one try at uploading this batch. No other hospital can name the same one.
    pub fn folder(&self, nonce: &Digest) -> Folder {
        Folder::Upload(Digest::of("trefoil upload folder", &(self, nonce)))
    }
}

impl fmt::Display for BatchName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "batch {:?} of hospital {}", self.name, self.hospital)
    }
}

/// One try at uploading a batch, as its hospital describes it to all three parties.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// Whose it is, and what it is called.
    pub name: BatchName,
    /// A MAC of the rows under the hospital's key: equal for a repeat, and useless for guessing.
    pub content: Digest,
    /// Drawn afresh for each try.
    pub nonce: Digest,
    /// Its raw shares, and how they are encoded.
    pub manifest: Manifest,
    /// A MAC of each table's rows and the nonce, by which the hospital knows a stale export. There may be none.
    pub table_macs: Vec<Digest>,
    /// The name of its hospital's batch whose place it takes. The entry that adds this one withdraws that one.
    pub replaces: Option<String>,
}

impl Batch {
    /// The batch that it [replaces](Batch::replaces).
    pub fn replaced(&self) -> Option<BatchName> {
        Some(BatchName { hospital: self.name.hospital, name: self.replaces.clone()? })
    }

    /// Where its raw shares lie.
    pub fn folder(&self) -> Folder {
        self.name.folder(&self.nonce)
    }
}

/// What makes a snapshot differ from the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The new batches, in their turn. One whose name the log has already is a new sharing of
    /// the same rows, in the place of one that is lost.
    pub added: Vec<Batch>,
    /// The batches that their hospitals have taken back.
    pub withdrawn: Vec<BatchName>,
}

/// An entry of the log: all that a query needs to know about the data that it reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The entry before.
    pub parent: Position,
    /// When it was signed, in seconds since 1970. An earlier release signed any time that the proposer chose.
    pub time_s: u64,
    /// The batches that came and went.
    pub change: Change,
    /// The timelines, which hold the rows of all batches in the snapshot, and how they are encoded.
    pub manifest: Manifest,
}

impl Snapshot {
    /// The place of this entry.
    pub fn position(&self) -> Position {
        Position {
            number: self.parent.number.saturating_add(1),
            digest: Digest::of("trefoil snapshot", self),
        }
    }
}
