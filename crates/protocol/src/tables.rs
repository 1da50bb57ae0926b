//! What a researcher's client asks a party about stored and shared tables. docs/stored-tables.md has the argument.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trefoil_store::{Commitment, Digest};

use crate::ticket::Ticket;

/// The most bytes of a table that is shared. The catalog holds each in one value.
pub const MAX_SHARED_BYTES: usize = 512 << 10;

/// Each may be repeated. A fingerprint names a lineage by its text.
#[derive(Serialize, Deserialize)]
pub enum TableRequest {
    /// Keep what the query with this ticket has stored. It must still be open.
    Save {
        ticket: Ticket,
        /// That of the outcome which all three parties have.
        lineage: Digest,
        /// For each dataset and each chunk, to shares 0, 1 and 2.
        commitments: Vec<Vec<[Commitment; 3]>>,
    },
    /// Gives, for each fingerprint, the name of my stored table, if the party has it whole.
    Find { snapshot: u64, fingerprints: Vec<Digest> },
    /// Delete my stored tables that have these fingerprints.
    Delete(Vec<Digest>),
    /// Let these researchers read a table of mine, and no others.
    Share { name: String, readers: Vec<String>, table: Bytes },
    /// Gives the [`SharedTable`]s that I may read: the one with this owner and name, or else all.
    Shared(Option<(String, String)>),
}

/// A table that another researcher has shared. It is public, and has no rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedTable {
    pub owner: String,
    pub name: String,
    /// Its columns and lineage, which only clients read.
    pub table: Bytes,
}
