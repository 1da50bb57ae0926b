//! What is said of saved tables that are stored in shares.

use serde::{Deserialize, Serialize};
use trefoil_records::{Body, SnapshotName};
use trefoil_store::{Commitment, Dataset, decode, encode, shares_of};
use trefoil_wire::Party;

use crate::job::{Delivery, Outcome};
use crate::retention::Ticket;

/// What a [`Body::StoreTable`] says of the shares.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableShares {
    /// That of the engine. Under another, the table is made again.
    pub version: u32,
    /// The planner's name for the rows.
    pub id: [u8; 32],
    /// How the planner reads the planes.
    pub layout: Vec<u8>,
    pub dataset: Dataset,
}

impl TableShares {
    /// `None` for those of another version.
    pub fn decode(bytes: &[u8]) -> Option<TableShares> {
        decode(bytes).filter(|shares: &TableShares| shares.version == trefoil_wire::engine())
    }
}

/// What a party would vote for, of a table that a query has made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableTerms {
    pub name: String,
    pub snapshot: SnapshotName,
    /// Their dataset has no chunks yet.
    pub shares: TableShares,
}

trefoil_wire::sent_verbatim!(TableTerms);

impl TableTerms {
    /// The record of the table that the query with this ticket has stored under these commitments.
    pub fn record(mut self, Ticket(ticket): Ticket, time_s: u64, chunks: Vec<[Commitment; 3]>) -> Body {
        self.shares.dataset.chunks = chunks;
        Body::StoreTable {
            ticket,
            time_s,
            snapshot: self.snapshot,
            name: self.name,
            shares: encode(&self.shares),
        }
    }
}

/// Most queries name no stored table, and need not have the store listed.
pub fn may_read_stored(sql: &str) -> bool {
    sql.to_lowercase().contains("max_rows")
}

/// Whether `chunks` lists just the objects that `party` has stored in this outcome, for its two shares.
pub fn has_stored(party: Party, outcome: &Outcome, chunks: &[[Commitment; 3]]) -> bool {
    let is_listed = |(delivery, chunk): (&Delivery, &[Commitment; 3])| matches!(delivery, Delivery::Stored(own) if *own == shares_of(party).map(|share| chunk[share]));
    matches!(&outcome.groups[..], [group] if group.len() == chunks.len() && group.iter().zip(chunks).all(is_listed))
}
