//! Deleting what nobody needs any more.
//!
//! Nothing is deleted because this party's catalog, which may be old, lacks it. Each pass begins with
//! fresh word from both other parties, and goes by entries that all three have stored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use trefoil_store::upload::Failure;
use trefoil_store::{Commitment, Dataset, Folder, StoreError};

use super::Ledger;
use super::intake::PendingChange;

/// How often to look for leftovers when no snapshot has been replaced.
const SWEEP_PERIOD: Duration = Duration::from_secs(30);
/// How long shares are kept that no snapshot or waiting upload lists.
const UPLOAD_GRACE: Duration = Duration::from_secs(300);

/// What some parties have just said about their logs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Agreement {
    /// All of them have stored the snapshot with this number.
    pub(super) stored: u64,
    /// No query at any of them reads, or will read, an older one than this.
    pub(super) oldest_in_use: u64,
}

/// The objects to keep, by folder.
type Keep = BTreeMap<Folder, BTreeSet<Commitment>>;

#[derive(Default)]
pub(super) struct Collector {
    last_sweep: Option<(Agreement, Instant)>,
    /// The timelines that were held for researchers at that sweep.
    last_held: Vec<Folder>,
    /// Uploads that neither the log nor the intake knows, and since when.
    unclaimed: BTreeMap<Folder, Instant>,
}

impl Collector {
    /// While a party is silent, it may be completing a snapshot that claims these uploads.
    pub(super) fn distrust_clock(&mut self) {
        self.unclaimed.clear();
    }

    pub(super) async fn collect(&mut self, ledger: &Ledger, agreed: Agreement) -> Result<(), Failure> {
        let held: Vec<_> = ledger.timelines_held_anywhere().iter().map(|timeline| timeline.folder).collect();
        let is_fresh = |(last, at): (_, Instant)| last == agreed && at.elapsed() < SWEEP_PERIOD;
        if self.last_sweep.is_some_and(is_fresh) && held == self.last_held {
            return Ok(());
        }
        let is_decided =
            |folder| matches!(folder, Folder::Timelines { snapshot, .. } if snapshot <= agreed.stored);
        ledger.parts.jobs.end_merges(is_decided);
        let newest = ledger.pin_newest().await?;
        if !ledger.missing(&newest.manifest.datasets).await?.is_empty() {
            ledger.damage_found.notify_one();
            return Err(Failure::Unavailable(
                "nothing is deleted while the newest timeline is incomplete".into(),
            ));
        }
        let is_settled = |pending: &PendingChange| pending.is_settled_in(&ledger.log.history());
        if let Err(error) = ledger.intake.forget(is_settled).await {
            // If the disk is full, what follows is the cure.
            tracing::warn!(%error, "cannot forget old uploads");
        }

        let folders = ledger.parts.shares.folders().await?;
        if ledger.lacks_a_raw_batch(&folders) {
            ledger.damage_found.notify_one();
        }
        let keep = ledger.objects_to_keep(agreed.oldest_in_use);
        let withdrawn = ledger.withdrawn_folders();
        self.unclaimed.retain(|folder, _| !keep.contains_key(folder) && folders.contains(folder));
        for folder in folders {
            let may_delete = match folder {
                Folder::Timelines { .. } => is_decided(folder),
                Folder::Upload(_) if keep.contains_key(&folder) => false,
                Folder::Upload(_) => withdrawn.contains(&folder) || self.has_long_been_unclaimed(folder),
            };
            if may_delete {
                // This coordinator may have been paused, and replaced, since it made up its mind.
                ledger.parts.term.confirm().await?;
                ledger.parts.shares.retain(folder, keep.get(&folder).unwrap_or(&BTreeSet::new())).await?;
            }
        }
        (self.last_sweep, self.last_held) = (Some((agreed, Instant::now())), held);
        Ok(())
    }

    fn has_long_been_unclaimed(&mut self, folder: Folder) -> bool {
        self.unclaimed.entry(folder).or_insert_with(Instant::now).elapsed() > UPLOAD_GRACE
    }
}

impl Ledger {
    /// Deletes an upload that has come to nothing, at once: it may be what filled the disk.
    pub(super) async fn discard(&self, folder: Folder) -> Result<(), StoreError> {
        let keep = self.objects_to_keep(0).remove(&folder);
        self.parts.shares.retain(folder, &keep.unwrap_or_default()).await
    }

    /// Whether this party has any use for what is in `folder`.
    pub(super) fn keeps(&self, folder: Folder) -> bool {
        self.objects_to_keep(self.oldest_in_use()).contains_key(&folder)
    }

    fn objects_to_keep(&self, oldest_in_use: u64) -> Keep {
        let mut keep = Keep::new();
        let mut add = |dataset: &Dataset| {
            let objects = dataset.objects_of_party(self.party).map(|(_, id)| id.commitment);
            keep.entry(dataset.folder).or_default().extend(objects);
        };
        // A batch moves from the intake to the log, so in this order none is missed.
        self.intake.datasets().iter().for_each(&mut add);
        self.timelines_held_anywhere().iter().for_each(&mut add);
        self.log.history().datasets_since(oldest_in_use).for_each(add);
        keep
    }

    /// Only a withdrawal reads raw batches, so their loss would otherwise wait for the next scrub.
    fn lacks_a_raw_batch(&self, folders: &[Folder]) -> bool {
        let (history, folders) = (self.log.history(), BTreeSet::from_iter(folders));
        let mut raw = history.live_batches().flat_map(|batch| &batch.manifest.datasets);
        raw.any(|dataset| !dataset.chunks.is_empty() && !folders.contains(&dataset.folder))
    }

    fn withdrawn_folders(&self) -> BTreeSet<Folder> {
        let history = self.log.history();
        history
            .batches()
            .filter(|(_, fate)| fate.withdrawn.is_some())
            .map(|(batch, _)| batch.folder())
            .collect()
    }
}
