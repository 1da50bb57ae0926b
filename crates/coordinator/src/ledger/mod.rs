//! A coordinator's care of its party's data: uploads, merges, the snapshot log, repair and deletion.
//!
//! A batch passes through the files in this order:
//!
//! 1. `hospital` takes its shares, and `intake` keeps it while it waits;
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
mod empty_entry;
pub(crate) mod hospital;
mod intake;
mod leases;
mod losses;
pub(crate) mod merge;
mod pacing;
pub(crate) mod parties;
mod pins;
pub(crate) mod proposer;
mod remerge;
mod repair;
pub mod resolve;
mod room;
mod running;
mod schemas;
pub(crate) mod sync;
mod test_query;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use intake::Intake;
use parties::Parties;
pub use pins::Pinned;
use pins::Pins;
use running::Running;
pub use schemas::Schemas;
use tokio::sync::{Notify, Semaphore, watch};
use tracing::Instrument;
use trefoil_node::Timers;
use trefoil_store::catalog::Term;
use trefoil_store::commit::PROPOSER;
use trefoil_store::upload::Failure;
use trefoil_store::{Log, LogCopy, LogParts, ObjectId, Shares, StoreError};
use trefoil_wire::{Channel, Endpoint, PARTIES, Party, PrivateKey, Role, rpc};

use crate::clock::Clock;
use crate::jobs::Jobs;
use crate::records::Records;

/// How long a question is held open for its answer, before the asker is told to ask again.
const POLL: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long a request waits for this party to catch up after a start.
const START_TIMEOUT: Duration = Duration::from_secs(8);

/// What a ledger is made from.
pub struct Parts {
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
    /// Its time of day.
    pub clock: Clock,
}

/// One party's data, for one run of its coordinator.
pub struct Ledger {
    parts: Parts,
    party: Party,
    parties: Parties,
    log: Log,
    pacing: parking_lot::Mutex<pacing::Pacing>,
    pins: Pins,
    intake: Intake,
    checks: Running<check::BitShares, check::CheckCommand>,
    verdicts: Running<(), check::CheckCommand>,
    merges: Running<Arc<merge::Draft>, merge::JobName>,
    custodian: custody::Custodian,
    empty_entries: empty_entry::EmptyEntries,
    /// By the party that asks.
    test_paces: [test_query::Pace; PARTIES],
    /// The reading of the newest timelines, before the ones that they replace are deleted.
    inspections: Running<()>,
    /// The objects of which neither holder had a sound copy when this party last looked.
    lost: parking_lot::Mutex<BTreeSet<ObjectId>>,
    /// Whether the log has been compared with both peers' since the start.
    caught_up: watch::Sender<bool>,
    /// Why the parties' logs do not agree, for as long as they do not.
    conflict: watch::Sender<Option<String>>,
    /// Whether the objects that the log lists have been looked for, and fetched if missing.
    restored: watch::Sender<bool>,
    /// Whether the store has just refused a write, while uploads wait.
    refuses_writes: watch::Sender<bool>,
    remerges: remerge::Remerges,
    /// The number for which this party last began to merge anew, and when.
    last_remerge: parking_lot::Mutex<Option<(u64, tokio::time::Instant)>>,
    /// The snapshot after which an auditor has last asked this party for a merge anew.
    auditor_asked_after: parking_lot::Mutex<Option<u64>>,
    repairing: repair::Repairing,
    /// Bounds the memory of objects on their way to a peer.
    lending: Semaphore,
    /// How many objects, or parts of large ones, it has lent to each party.
    lent: parking_lot::Mutex<[u64; PARTIES]>,
    damage_found: Notify,
    log_scrub_due: Notify,
}

impl Ledger {
    /// Reads what the catalog has. Nothing is signed or answered until [`Ledger::run`] has caught up.
    pub async fn open(parts: Parts, store: &str) -> Result<Arc<Self>, StoreError> {
        let party = parts.endpoint.party();
        let (term, key, keys) =
            (parts.term.clone(), parts.signing_key.clone(), parts.endpoint.network().signing_keys());
        let log = Log::open(LogParts { term, copy: LogCopy::open(store)?, party, key, keys }).await?;
        let ledger = Arc::new(Self {
            party,
            parties: Parties::new(&parts.endpoint),
            log: log.with_page_entries(parts.timers.log_page_entries),
            pacing: Default::default(),
            pins: Pins::default(),
            intake: Intake::open(parts.term.clone(), seconds(parts.timers.abandon_s)).await?,
            checks: Running::default(),
            verdicts: Running::default(),
            merges: Running::default(),
            custodian: custody::Custodian::open(parts.term.clone(), store, &parts.shares.folders().await?)
                .await?,
            empty_entries: Default::default(),
            test_paces: Default::default(),
            inspections: Running::default(),
            lost: Default::default(),
            caught_up: watch::Sender::new(false),
            conflict: watch::Sender::new(None),
            restored: watch::Sender::new(false),
            refuses_writes: watch::Sender::new(false),
            remerges: remerge::Remerges::default(),
            last_remerge: Default::default(),
            auditor_asked_after: Default::default(),
            repairing: repair::Repairing::default(),
            lending: Semaphore::new(repair::OBJECTS_AT_ONCE),
            lent: Default::default(),
            damage_found: Notify::new(),
            log_scrub_due: Notify::new(),
            parts,
        });
        // Before its coordinator listens, which is what tests wait for.
        #[cfg(test)]
        tests::cluster::LEDGERS.lock().push(Arc::downgrade(&ledger));
        Ok(ledger)
    }

    /// Does the work that nobody asks for, until it is dropped.
    pub async fn run(self: &Arc<Self>) -> Infallible {
        futures::future::join(self.erase_overdue(), self.catch_up_and_work()).await.1
    }

    async fn catch_up_and_work(self: &Arc<Self>) -> Infallible {
        tokio::select! {
            () = self.catch_up() => {}
            never = self.keep_erasing() => match never {},
        }
        tokio::select! {
            never = self.keep_level_and_collect() => never,
            never = self.keep_log_copied() => never,
            never = self.keep_log_scrubbed() => never,
            never = self.restore_and_scrub() => never,
            never = self.keep_seeking_losses() => never,
            never = self.watch_writes() => never,
            never = self.keep_schemas() => never,
            never = self.admit_pending_changes(), if self.party == PROPOSER => never,
            never = self.propose_snapshots(), if self.party == PROPOSER => never,
        }
    }

    /// Answers a hospital or another party's coordinator until it hangs up.
    pub async fn serve(self: Arc<Self>, channel: Channel) {
        match channel.peer.role {
            Role::Hospital(number) if self.parts.endpoint.network().hospitals.contains(&number) => {
                let session = Arc::new(hospital::UploadSession::new(self, number, channel.sender.clone()));
                tokio::select! {
                    () = rpc::serve(channel, |request| session.clone().answer(request)) => {}
                    never = session.keep_giving_way() => match never {},
                }
            }
            Role::Coordinator => {
                let (asker, key) = (channel.peer.party, String::from(channel.peer_key));
                // Whatever is lent is logged with the key that asked for it.
                let span = tracing::error_span!("asked", key);
                rpc::serve_in_turns(channel, parties::Request::has_large_answer, |request| {
                    self.clone().answer(asker, request).instrument(span.clone())
                })
                .await;
            }
            _ => channel.refuse("only member hospitals may upload".into()).await,
        }
    }

    /// Whether this party has compared its log with both others' since it started, and lacks nothing that it has held.
    pub fn is_caught_up(&self) -> bool {
        *self.caught_up.borrow() && self.log.shortfall().is_none()
    }

    /// Why this party signs, answers and deletes nothing, if it is below what it has vouched for.
    pub(crate) fn shortfall(&self) -> Option<String> {
        self.log.shortfall().map(|why| format!("nothing is signed, answered or deleted, since {why}"))
    }

    pub(crate) fn endpoint(&self) -> &Endpoint {
        &self.parts.endpoint
    }

    pub(crate) fn records(&self) -> &Arc<Records> {
        &self.parts.records
    }

    pub(crate) fn clock(&self) -> &Clock {
        &self.parts.clock
    }

    pub(crate) fn signing_key(&self) -> &PrivateKey {
        &self.parts.signing_key
    }

    pub(crate) fn lent_objects(&self) -> [u64; PARTIES] {
        *self.lent.lock()
    }

    /// The alarm that stands while some party shows a forked or forged log.
    pub(crate) fn conflict(&self) -> Option<String> {
        self.conflict.borrow().clone()
    }

    /// The batches and withdrawals that have arrived and are in no snapshot, and the longest wait among them.
    pub(crate) fn backlog(&self) -> (usize, Duration) {
        let arrived = self.intake.arrived();
        let history = self.log.history();
        let waits: Vec<_> = arrived
            .iter()
            .filter(|(pending, _)| !pending.is_settled_in(&history))
            .map(|(_, wait)| *wait)
            .collect();
        (waits.len(), waits.into_iter().max().unwrap_or_default())
    }

    /// When a snapshot was made, in seconds since 1970.
    pub(crate) fn time_of(&self, snapshot: u64) -> Option<u64> {
        self.log.history().snapshot(snapshot).map(|snapshot| snapshot.time_s)
    }

    async fn await_caught_up(&self) -> Result<(), Failure> {
        if let Some(why) = self.conflict() {
            return Err(Failure::Tampered(why));
        }
        let why = "it has not yet been level with both other parties since it started";
        let caught_up = await_flag(&self.caught_up, why).await;
        self.shortfall().map_or(caught_up, |why| Err(Failure::Unavailable(why)))
    }

    async fn await_restored(&self) -> Result<(), Failure> {
        await_flag(&self.restored, "it is still comparing its data with the other parties'").await
    }
}

async fn await_flag(flag: &watch::Sender<bool>, otherwise: &str) -> Result<(), Failure> {
    let raised = tokio::time::timeout(START_TIMEOUT, flag.subscribe().wait_for(|&up| up)).await.is_ok();
    if raised { Ok(()) } else { Err(Failure::Unavailable(otherwise.into())) }
}

fn seconds(timer_s: u32) -> Duration {
    Duration::from_secs(timer_s.into())
}

/// Runs work that keeps a processor busy away from the threads that serve the network.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Failure> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Failure::Unavailable(error.to_string()))
}
