//! Facts that the three parties share, outside the snapshot log. `crates/records/README.md` has the argument.
//!
//! An author signs a [`Record`], which makes it a [`Proposal`]. Each party stores it and votes for it, and a [`Ballot`]
//! with all three votes is a certificate. A party's [`RecordSet`] says which ballots it takes from the others, and the
//! [`State`] follows from that set alone, in whatever order it was filled. Nothing here reads a clock, a disk or a socket.

mod ballot;
mod record;
mod set;
mod state;
mod upgrade;

pub use ballot::{Authorship, Ballot, Proposal, SignedVote, SignedVotes};
pub use record::{Author, Body, MAX_NAMED, Record, RecordId, SnapshotName};
pub use set::{AuthorKey, MAX_RECORDS_EACH, RecordSet, Vote, Votes};
pub use state::{Lease, LeaseStatus, State, StoredTable};
pub use upgrade::{Motion, Step, Tally};

trefoil_wire::sent_verbatim!(Ballot, Proposal, SignedVote, SignedVotes, Tally);
