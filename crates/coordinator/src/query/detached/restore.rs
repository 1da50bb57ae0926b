//! A party that has lost tickets takes them from the other two, with their results and snapshots, before another can lose its disks.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use trefoil_protocol::job::JobId;
use trefoil_protocol::retention::RetentionRequest;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, StoreError, encode};

use super::recompute::{NO_JOB, NO_LINEAGE};
use super::run::Peers;
use super::{Detached, Record, SWEEP_PERIOD, Slot, file_of};
use crate::audit::now_s;
use crate::query::Queries;

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// What a party tells another of a query that runs, or whose result it has stored.
#[derive(Serialize, Deserialize)]
pub struct Finished {
    pub(super) record: Record,
    pub(super) lineage: Digest,
    pub(super) fetched_job: Option<JobId>,
}

impl Finished {
    /// The ticket on which two parties agree. One of them is honest, so all three have voted for this query.
    /// It is as if the shares were lost, so only `recompute` can have the query run, after its checks.
    pub(super) fn agreed(one: Self, other: Self) -> Option<Slot> {
        let core = |Self { record, .. }: &Self| {
            encode(&(record.label, &record.question, &record.basis, record.output_bits))
        };
        let record = Record {
            released_by: one
                .record
                .released_by
                .clone()
                .filter(|_| one.record.released_by == other.record.released_by),
            until_s: one.record.until_s.min(other.record.until_s),
            ending: Some(Ok(())),
            ..one.record.clone()
        };
        let are_agreed = core(&one) == core(&other) && record.until_s > now_s();
        let mut slot = Slot { lineages: vec![one.lineage], ..Slot::of(record) };
        // One party's word will do, since it can only lead to a refusal.
        slot.recomputation.job = match (one.fetched_job, other.fetched_job) {
            (Some(one), Some(other)) if one != other => Some(NO_JOB),
            (one, other) => one.or(other),
        };
        are_agreed.then_some(slot)
    }
}

impl Detached {
    pub fn finished(&self, name: &str) -> Option<Finished> {
        let slot = self.slots.get(name)?;
        let lineage = slot.lineages.first().copied().or(slot.recomputation.lost).unwrap_or(NO_LINEAGE);
        Some(Finished { record: slot.live()?.clone(), lineage, fetched_job: slot.fetched_job() })
    }

    /// The tickets that have neither failed nor been discarded.
    pub fn live_names(&self) -> BTreeSet<String> {
        self.slots.all().into_iter().filter(|(_, slot)| slot.live().is_some()).map(|(name, _)| name).collect()
    }

    /// Takes a ticket of which this party has no trace from the other two.
    pub(super) async fn restore_ticket(&self, name: &str, peers: &Peers) -> Result<(), Failure> {
        if self.slots.get(name).is_some() {
            return Ok(());
        }
        let [Some(one), Some(other)] =
            peers.call::<Option<Finished>>(RetentionRequest::Record(name.into())).await
        else {
            return Err(Failure::Unavailable("another party cannot be asked about the ticket".into()));
        };
        let _turn = self.changing.lock().await;
        match one.zip(other).and_then(|(one, other)| Finished::agreed(one, other)) {
            Some(slot) if self.slots.get(name).is_none() => Ok(self.write(name, slot).await?),
            _ => Ok(()),
        }
    }
}

/// Whether a party has fetched, into the store that it has now, all that it lacked of what the other two have.
#[derive(Default)]
pub(crate) struct Rebuilds {
    /// How often the store has been replaced under this coordinator.
    replacements: watch::Sender<u64>,
    /// That count at the beginning of the last pass that fetched everything.
    whole_after: Mutex<Option<u64>>,
    /// Held while the store is listed, so that many who ask cause one listing at a time.
    listing: tokio::sync::Mutex<()>,
}

impl Queries {
    /// The store has been emptied, in whole or in part, or an old copy is in its place. The party is rebuilt, as after a start.
    pub(crate) fn note_store_replaced(&self) {
        tracing::warn!("the store has been emptied or replaced, or has lost files");
        self.rebuilds.replacements.send_modify(|count| *count += 1);
    }

    /// Lists the shares and results in the store, and has the party rebuilt if one is gone. A rebuild that is under way
    /// may have passed that file already.
    pub(crate) async fn take_stock(&self) -> Result<(), StoreError> {
        let (detached, _turn) = (&self.detached, self.rebuilds.listing.lock().await);
        let (before, files) = (detached.slots.all(), detached.result_store.list().await?);
        let lacks_a_result = before.into_iter().any(|(name, slot)| {
            slot.finished().is_some()
                && slot.lineages.first().is_some_and(|it| !files.contains(&file_of(&name, Some(it))))
                && !detached.beyond_repair.lock().contains(&name)
                && detached.slots.get(&name) == Some(slot)
        });
        if lacks_a_result || self.repair.lacks_a_file().await? {
            self.note_store_replaced();
        }
        Ok(())
    }

    /// Why the network might not outlast the loss of another party's disks.
    pub(crate) fn rebuilding(&self) -> Option<String> {
        let why = "it is still fetching any shares and results that it lacks, so no other party's disks may be replaced";
        let replacements = *self.rebuilds.replacements.borrow();
        (*self.rebuilds.whole_after.lock() != Some(replacements)).then(|| why.into())
    }

    /// At a start, and from then on now and again, since a store can go back under a running coordinator.
    pub(super) async fn keep_restoring_tickets(&self) -> Infallible {
        let (peers, mut repair_pause) = (Peers::new(self.ledger.endpoint()), LONGEST_PAUSE);
        let mut replacements = self.rebuilds.replacements.subscribe();
        loop {
            let (began_after, mut pause) = (*replacements.borrow_and_update(), FIRST_PAUSE);
            while let Err(failure) = self.restore_tickets(&peers).await {
                tracing::debug!(%failure, "cannot compare tickets with the other parties");
                tokio::time::sleep(pause).await;
                pause = LONGEST_PAUSE.min(2 * pause);
            }
            pause = SWEEP_PERIOD;
            let repairs = self
                .repair_results()
                .await
                .inspect_err(|error| tracing::warn!(%error, "cannot repair the stored results"))
                .unwrap_or_default();
            let mut is_whole = repairs.are_settled;
            if repairs.were_needless {
                repair_pause = LONGEST_PAUSE;
            } else {
                (pause, repair_pause) = (repair_pause, SWEEP_PERIOD.min(2 * repair_pause));
            }
            for number in self.ledger.ticketed_numbers() {
                if let Err(failure) = self.leases.repair_for_ticket(number).await {
                    tracing::debug!(%failure, number, "cannot repair the snapshot of a ticket");
                    (pause, is_whole) = (LONGEST_PAUSE, false);
                }
            }
            if self.rebuilding().is_some() {
                match is_whole && self.repair.restore_all().await.is_ok() {
                    true => *self.rebuilds.whole_after.lock() = Some(began_after),
                    false => pause = LONGEST_PAUSE,
                }
            }
            _ = tokio::time::timeout(pause, replacements.changed()).await;
        }
    }

    pub(super) async fn restore_tickets(&self, peers: &Peers) -> Result<(), Failure> {
        self.ledger.records().await_caught_up().await?;
        let [Some(one), Some(other)] = peers.call::<BTreeSet<String>>(RetentionRequest::TicketNames).await
        else {
            return Err(Failure::Unavailable("another party cannot be asked for its tickets".into()));
        };
        // A client that is still attached here is about to detach its query itself.
        let attached = self.attached_names();
        for name in one.intersection(&other).filter(|&name| !attached.contains(name)) {
            self.detached.restore_ticket(name, peers).await?;
        }
        Ok(self.apply_discards().await?)
    }

    fn attached_names(&self) -> BTreeSet<String> {
        let queries = Vec::from_iter(self.by_label.lock().values().filter_map(std::sync::Weak::upgrade));
        queries.iter().map(|query| super::name_of(&query.researcher, query.request.ticket())).collect()
    }
}
