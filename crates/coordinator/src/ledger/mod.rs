//! A coordinator's care of its party's data: uploads, merges, the snapshot log, repair and deletion.
//!
//! The [`Ledger`] is the party's log, and what is pinned or pending beside it. Four jobs work on it, and each knows only
//! those before it: `Repair`, `Collector`, `Commit` and `Uploads`. `storage` puts them together.
//!
//! A batch passes through the files in this order:
//!
//! 1. `hospital` takes its shares, and `intake` keeps it while it waits, in the order that `sequence` gives;
//! 2. `check` has the three parties test it, and open the one bit of their verdict;
//! 3. `merge` makes the new timelines, and signs the snapshot that lists them;
//! 4. `sync` brings the complete entry to the other parties, and `hospital` gives the receipt.
//!
//! One party, in `proposer`, says when each step is taken. It is trusted with nothing else: every
//! party works each step out from what the hospital itself sent it. Meanwhile `repair` makes good what
//! the disks lose, and `losses` knows what it cannot. `collect` deletes what has been replaced, unless `leases` saves it,
//! and what `custody` shows that no entry can come to list. `schemas` knows how each batch and snapshot is encoded, and which schema the next snapshot may have.

pub(crate) mod check;
mod clock;
mod collect;
mod custody;
pub(crate) mod deposits;
mod discard;
mod earlier;
mod empty_entry;
mod erasure;
pub(crate) mod hospital;
mod intake;
mod leases;
mod leaving_out;
mod losses;
mod matches;
pub(crate) mod merge;
mod pacing;
pub(crate) mod parties;
mod pins;
mod progress;
mod proposer;
pub(crate) mod recovery;
mod refresh;
mod rematch;
mod remerge;
mod repair;
pub mod resolve;
mod revision;
mod room;
mod running;
mod schemas;
mod sequence;
mod sources;
mod starts;
mod storage;
pub(crate) mod sync;
mod test_query;
#[cfg(test)]
pub(crate) mod tests;
mod token_keys;
mod transfers;
mod undoing;
mod unique_keys;
mod uploads;
mod writing;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use intake::Intake;
pub(crate) use leases::Leases;
use parties::Parties;
pub use pins::Pinned;
use pins::Pins;
pub(crate) use repair::Repair;
pub use schemas::Schemas;
pub(crate) use storage::Storage;
use tokio::sync::watch;
use trefoil_node::Timers;
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Commitment, Folder, Log, Shares, StoreError};
use trefoil_wire::{Endpoint, Party, PrivateKey, stretched};

use crate::clock::Clock;
use crate::continuity::Continuity;
use crate::jobs::Jobs;
use crate::records::Records;

/// How long a question is held open for its answer, before the asker is told to ask again.
const POLL: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long a request waits for this party to catch up after a start.
const START_TIMEOUT: Duration = Duration::from_secs(8);

/// What a ledger is made from.
pub struct Parts {
    pub finalized_format: crate::upgrades::FinalizedFormat,
    /// The coordinator's identity.
    pub endpoint: Endpoint,
    /// Its time in charge.
    pub term: Arc<Term>,
    /// The party's share objects.
    pub shares: Shares,
    /// The records that say how those are encoded.
    pub schemas: Schemas,
    /// Signs snapshots and receipts.
    pub signing_key: PrivateKey,
    /// Runs the checks and the merges.
    pub jobs: Jobs,
    /// How long its slow timers run.
    pub timers: Timers,
    /// The limits on what it keeps for researchers.
    pub retention: trefoil_node::Retention,
    /// The certified records, which say what researchers keep.
    pub records: Arc<Records>,
    /// Whether it has been restored from a backup.
    pub continuity: Continuity,
    /// Its time of day.
    pub clock: Clock,
}

/// One party's data, for one run of its coordinator.
pub struct Ledger {
    parts: Parts,
    party: Party,
    parties: Parties,
    log: Log,
    pins: Pins,
    intake: Intake,
    starts: starts::Starts,
    repeating: unique_keys::Repeating,
    token_keys: token_keys::Verdicts,
    custodian: custody::Custodian,
    empty_entries: empty_entry::EmptyEntries,
    /// Whether the log has been compared with both peers' since the start.
    caught_up: watch::Sender<bool>,
    /// Why the parties' logs do not agree, for as long as they do not.
    conflict: watch::Sender<Option<String>>,
}

impl Ledger {
    /// Whether this party has compared its log with both others' since it started, and lacks nothing that it has held.
    pub fn is_caught_up(&self) -> bool {
        *self.caught_up.borrow() && self.log.shortfall().is_none()
    }

    /// Why this party signs, answers and deletes nothing, if it is below what it has vouched for.
    pub(crate) fn shortfall(&self) -> Option<String> {
        self.log.shortfall().map(|why| format!("nothing is signed, answered or deleted, since {why}"))
    }

    pub(crate) async fn table_folders(&self) -> Result<Vec<Folder>, StoreError> {
        self.parts.shares.table_folders().await
    }

    /// Deletes the objects of a saved table that are not to be kept.
    pub(crate) async fn delete_table(
        &self,
        folder: Folder,
        keep: &BTreeSet<Commitment>,
    ) -> Result<(), StoreError> {
        assert!(matches!(folder, Folder::Table { .. }), "all other shares are the collector's");
        self.delete_shares(folder, keep).await
    }

    pub(crate) fn endpoint(&self) -> &Endpoint {
        &self.parts.endpoint
    }

    pub(crate) fn records(&self) -> &Arc<Records> {
        &self.parts.records
    }

    pub(crate) fn continuity(&self) -> &Continuity {
        &self.parts.continuity
    }

    pub(crate) fn clock(&self) -> &Clock {
        &self.parts.clock
    }

    pub(crate) fn result_days(&self) -> u32 {
        self.parts.retention.result_days
    }

    pub(crate) fn signing_key(&self) -> &PrivateKey {
        &self.parts.signing_key
    }

    /// The alarm that stands while some party shows a forked or forged log.
    pub(crate) fn conflict(&self) -> Option<String> {
        self.conflict.borrow().clone()
    }

    /// When a snapshot was made, in seconds since 1970.
    pub(crate) fn time_of(&self, snapshot: u64) -> Option<u64> {
        self.log.history().snapshot(snapshot).map(|snapshot| snapshot.time_s)
    }

    pub(crate) async fn await_caught_up(&self) -> Result<(), Failure> {
        if let Some(why) = self.conflict() {
            return Err(Failure::Tampered(why));
        }
        let why = "it has not yet been level with both other parties since it started";
        let caught_up = await_flag(&self.caught_up, why).await;
        self.shortfall().map_or(caught_up, |why| Err(Failure::Unavailable(why)))
    }
}

async fn await_flag(flag: &watch::Sender<bool>, otherwise: &str) -> Result<(), Failure> {
    let raised =
        tokio::time::timeout(stretched(START_TIMEOUT), flag.subscribe().wait_for(|&up| up)).await.is_ok();
    if raised { Ok(()) } else { Err(Failure::Unavailable(otherwise.into())) }
}

fn seconds(timer_s: u32) -> Duration {
    Duration::from_secs(timer_s.into())
}

/// Runs work that keeps a processor busy away from the threads that serve the network.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Failure> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Failure::Unavailable(error.to_string()))
}
