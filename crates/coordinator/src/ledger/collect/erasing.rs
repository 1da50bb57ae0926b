//! What the collector does for an erasure, beyond deleting folders when their time has come.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use trefoil_store::{Folder, History, StoreError};

use super::Collector;

/// A hospital that waits for an erasure searches the store again within this time.
const WAIT_STANDS: Duration = Duration::from_secs(60);
/// The deletions of one withdrawal come within moments, and share a compaction.
const GATHERING: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(in crate::ledger) struct Erasing {
    /// Folders in no entry that an erasure waits for, and when that was last said. They get no time to be resumed.
    unwanted: Mutex<BTreeMap<Folder, Instant>>,
    /// When the last folder of each hospital's batches was deleted.
    deleted: Mutex<BTreeMap<u32, Instant>>,
    /// When the last [`Collector::erase_deleted`] that has succeeded began. It is locked while one is under way.
    erased_before: tokio::sync::Mutex<Option<Instant>>,
}

impl Erasing {
    pub fn note_unwanted(&self, folders: impl Iterator<Item = Folder>) {
        self.unwanted.lock().extend(folders.map(|folder| (folder, Instant::now())));
    }

    pub(super) fn is_unwanted(&self, folder: Folder) -> bool {
        self.unwanted.lock().contains_key(&folder)
    }

    pub(super) fn has_unwanted(&self) -> bool {
        let mut unwanted = self.unwanted.lock();
        unwanted.retain(|_, at| at.elapsed() < WAIT_STANDS);
        !unwanted.is_empty()
    }

    pub fn last_deletion_for(&self, hospital: u32) -> Option<Instant> {
        self.deleted.lock().get(&hospital).copied()
    }

    /// Whether the store is erasing what was deleted. That has its own limits.
    pub fn is_compacting(&self) -> bool {
        self.erased_before.try_lock().is_err()
    }

    pub(super) fn note_deleted(&self, history: &History, folder: Folder) {
        self.unwanted.lock().remove(&folder);
        self.deleted
            .lock()
            .extend(history.sharing_since(folder, 0).map(|it| (it.name.hospital, Instant::now())));
    }
}

impl Collector {
    /// Has the store erase all that was deleted before this call. Callers that wait together share the work.
    pub(in crate::ledger) async fn erase_deleted(&self) -> Result<(), StoreError> {
        let asked = Instant::now();
        let mut erased_before = self.erasing.erased_before.lock().await;
        if erased_before.is_none_or(|began| began <= asked) {
            let began = Instant::now();
            self.ledger.parts.shares.erase_deleted().await?;
            *erased_before = Some(began);
        }
        Ok(())
    }

    /// Does so after each deletion of withdrawn rows, whether or not anybody waits.
    pub(in crate::ledger) async fn keep_erasing_deleted(&self) -> Infallible {
        // An earlier coordinator may not have come to it.
        if self.ledger.log.history().after(0).any(|entry| entry.snapshot.change.erases()) {
            self.ledger.custodian.has_deleted.notify_one();
        }
        loop {
            self.ledger.custodian.has_deleted.notified().await;
            sleep(GATHERING).await;
            // A writer that is paused would otherwise bring the rows back when it resumes.
            while let Err(error) = self.ledger.renew_permit().await.and(self.erase_deleted().await) {
                tracing::warn!(%error, "cannot have the store erase what was deleted");
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}
