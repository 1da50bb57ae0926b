//! A party that has lost tickets takes them from the other two, with their results and snapshots, before another can lose its disks.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_protocol::job::JobId;
use trefoil_protocol::retention::RetentionRequest;
use trefoil_store::upload::Failure;
use trefoil_store::{Depth, Digest, StoreError, encode};

use super::recompute::{NO_JOB, NO_LINEAGE};
use super::run::Peers;
use super::{Detached, Record, SWEEP_PERIOD, Slot, file_of};
use crate::audit::now_s;
use crate::query::Queries;

const FIRST_PAUSE: Duration = Duration::from_secs(2);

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

impl Queries {
    /// Lists the store afresh, for a finished result that has no file, and that the other parties may still lend.
    pub(crate) async fn lacks_a_result(&self) -> Result<bool, StoreError> {
        let detached = &self.detached;
        let (before, files) = (detached.slots.all(), detached.result_store.list().await?);
        Ok(before.into_iter().any(|(name, slot)| {
            slot.finished().is_some()
                && slot.lineages.first().is_some_and(|it| !files.contains(&file_of(&name, Some(it))))
                && !detached.beyond_repair.lock().contains(&name)
                && detached.slots.get(&name) == Some(slot)
        }))
    }

    /// Takes from the other parties the tickets that this party lacks, their results and their snapshots.
    /// Returns whether each result was ready for the next party's loss before.
    pub(crate) async fn repair_tickets(&self, depth: Depth) -> Result<bool, Failure> {
        self.restore_tickets(&Peers::new(self.ledger.endpoint())).await?;
        let mut repaired = self.repair_results(depth).await;
        for number in self.ledger.ticketed_numbers() {
            repaired = self.leases.repair_for_ticket(number).await.and(repaired);
        }
        repaired
    }

    /// Tickets can be missed, and receipts can be late, without the loss of any file.
    pub(super) async fn keep_restoring_tickets(&self) -> Infallible {
        let mut pause = FIRST_PAUSE;
        loop {
            tokio::time::sleep(pause).await;
            pause = match self.repair_tickets(Depth::Names).await {
                Ok(true) => SWEEP_PERIOD,
                Ok(false) if pause == SWEEP_PERIOD => FIRST_PAUSE,
                Ok(false) => (2 * pause).min(SWEEP_PERIOD / 2),
                Err(failure) => {
                    tracing::debug!(%failure, "cannot repair the tickets");
                    FIRST_PAUSE
                }
            };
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
