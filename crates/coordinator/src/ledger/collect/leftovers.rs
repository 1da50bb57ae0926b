//! Which folders a sweep has to judge. `crates/store/README.md` has the argument.
//!
//! Nearly all folders hold a stored batch, and listing those of some years takes many seconds. So a sweep goes by the log
//! and by what this run has begun. A *census* of all folders finds the rest, and no sweep waits for one.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Folder, StoreError};

use super::Collector;
use crate::ledger::running::Readings;
use crate::ledger::seconds;

/// One page of a listing. A census is taken so seldom that the store lists about so many folders for each sweep.
const FOLDERS_PER_SWEEP: usize = 1000;

type Census = Arc<BTreeSet<Folder>>;

#[derive(Default)]
pub(in crate::ledger) struct Leftovers {
    /// The folders of batches that may exist though they are not current, and the last entry that has added to those.
    known: Mutex<(BTreeSet<Folder>, u64)>,
    /// The last census, and when it began. It is locked while the next is taken.
    last: tokio::sync::Mutex<Option<(Census, Instant)>>,
    due: Mutex<Option<Instant>>,
    taking: Readings<()>,
}

impl Leftovers {
    /// For a run that begins with this entry. Its first census finds what earlier entries have left.
    pub(in crate::ledger) fn after(head: u64) -> Self {
        Self { known: Mutex::new((BTreeSet::new(), head)), ..Self::default() }
    }

    /// Whether a census has been taken, and the next is not yet due.
    pub(super) fn is_census_recent(&self) -> bool {
        self.due.lock().is_some_and(|due| Instant::now() < due)
    }
}

impl Collector {
    /// The folders of batches, by a listing that begins after this call. Callers that wait together share one.
    pub(in crate::ledger) async fn census(&self) -> Result<Census, StoreError> {
        let asked = Instant::now();
        let mut last = self.leftovers.last.lock().await;
        if let Some((folders, _)) = last.as_ref().filter(|(_, began)| *began > asked) {
            return Ok(folders.clone());
        }
        let (began, head) = (Instant::now(), self.ledger.head().number);
        let folders = Arc::new(BTreeSet::from_iter(self.ledger.parts.shares.raw_folders().await?));
        if last.is_none() {
            let timelines = self.ledger.parts.shares.timeline_folders().await?;
            let reached = folders.iter().chain(&timelines).filter_map(|folder| folder.made_for()).max();
            self.ledger.custodian.lock().await.note_reached(reached.unwrap_or(0));
        }
        self.note_census(&folders, head);
        let sweeps = (folders.len() / FOLDERS_PER_SWEEP) as u32;
        *self.leftovers.due.lock() = Some(began + seconds(self.ledger.parts.timers.sweep_s) * sweeps);
        *last = Some((folders.clone(), began));
        Ok(folders)
    }

    /// The listing began when the log ended at `head`.
    fn note_census(&self, folders: &BTreeSet<Folder>, head: u64) {
        let history = self.ledger.log.history();
        self.leftovers.known.lock().0.extend(folders.iter().filter(|&&folder| !history.is_current(folder)));
        // Only a withdrawal reads raw batches, so their loss would otherwise wait for the next scrub.
        let mut absent = history.stored_batches().filter(|batch| {
            batch.manifest.datasets.iter().any(|it| !it.chunks.is_empty() && !folders.contains(&it.folder))
        });
        if absent.any(|batch| history.last_change_of(&batch.name) <= head) {
            self.repair.damage_found.notify_one();
        }
    }

    /// Begins a census if one is due, and waits a moment for it. Returns false while it is under way.
    pub(super) async fn poll_census(self: &Arc<Self>) -> Result<bool, Failure> {
        if self.leftovers.is_census_recent() {
            // Its result is not needed, and must not pass for that of the next.
            self.leftovers.taking.stop(&Digest::default());
            return Ok(true);
        }
        let collector = self.clone();
        let census = async move { Ok(collector.census().await.map(drop)?) };
        Ok(self.leftovers.taking.poll(Digest::default(), census).await?.is_some())
    }

    /// All folders of timelines, and those of batches that are known to exist and are not current.
    pub(super) async fn leftovers(&self) -> Result<BTreeSet<Folder>, StoreError> {
        let in_custody = Vec::from_iter(self.ledger.custodian.lock().await.known().filter(|it| it.is_raw()));
        let raw = {
            let history = self.ledger.log.history();
            let (known, last_entry) = &mut *self.leftovers.known.lock();
            known.extend(history.ended_after(*last_entry).chain(in_custody));
            known.retain(|&folder| !history.is_current(folder));
            *last_entry = history.head().number;
            known.clone()
        };
        let shares = &self.ledger.parts.shares;
        let mut folders = shares.existing(raw.clone()).await?;
        self.leftovers.known.lock().0.retain(|folder| folders.contains(folder) || !raw.contains(folder));
        folders.extend(shares.timeline_folders().await?);
        Ok(folders)
    }
}
