//! What a hospital that waits for an erasure is told: that no object with its patients is left, or why that does not come.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;
use trefoil_store::upload::Failure;
use trefoil_store::{BatchKind, BatchName, Commitment, Dataset, Digest, Entry, Folder, History};

use super::PATIENCE;
use crate::ledger::collect::Collector;
use crate::ledger::merge::Commit;
use crate::ledger::{Ledger, seconds};

/// A wait ends after so many failed tries at rewriting, with none between them that succeeded.
const MAX_FAILURES: usize = 8;
/// And after so many entries in a row that are for no erasure. An honest proposer gives an erasure every second entry.
const MAX_PASSED_OVER: usize = 8;
/// So often one call waits a moment for a search of the store, which goes on when the call has been answered.
const POLLS_PER_CALL: usize = 4;

/// For so long after a folder of the hospital has been deleted, the erasure is taken to get on.
const DELETION_COUNTS: Duration = Duration::from_secs(10);

/// How far the erasure of one list has come.
#[derive(Clone, Copy)]
struct Progress {
    /// The number of the last entry that has brought it forward.
    stage: u64,
    /// How many entries have followed the last that was made for any erasure.
    changes: usize,
    /// Whether there is work under way that it has to wait for.
    is_active: bool,
}

struct Wait {
    asked: Instant,
    /// When the hospital first asked at this stage.
    begun: Progress,
    /// When this party last saw work that it has to wait for.
    active: Instant,
    /// Whether a search of the store has found the patients at this stage. Further searches are no progress.
    has_found: bool,
    failures: usize,
    last_failure: Option<(Instant, Failure)>,
}

/// The lists whose hospitals wait.
#[derive(Default)]
pub(super) struct Waits(Mutex<BTreeMap<BatchName, Wait>>);

impl Waits {
    /// A try at rewriting batches of this hospital has failed here.
    pub(super) fn note_failure(&self, hospital: u32, failure: &Failure) {
        for (_, wait) in self.0.lock().iter_mut().filter(|(list, _)| list.hospital == hospital) {
            wait.failures += 1;
            wait.last_failure = Some((Instant::now(), failure.clone()));
        }
    }

    fn note_found(&self, list: &BatchName) {
        self.0.lock().entry(list.clone()).and_modify(|wait| wait.has_found = true);
    }

    fn has_found(&self, list: &BatchName) -> bool {
        self.0.lock().get(list).is_some_and(|wait| wait.has_found)
    }

    /// Fails if rewrites keep failing, or nothing has been under way for longer than `limit`.
    fn check(&self, list: &BatchName, progress: Progress, limit: Duration) -> Result<(), Failure> {
        let (mut waits, now) = (self.0.lock(), Instant::now());
        waits.retain(|name, wait| {
            now - wait.asked < PATIENCE && (name != list || wait.begun.stage == progress.stage)
        });
        let new = Wait {
            asked: now,
            begun: progress,
            active: now,
            has_found: false,
            failures: 0,
            last_failure: None,
        };
        let wait = waits.entry(list.clone()).or_insert(new);
        wait.asked = now;
        wait.begun.changes = wait.begun.changes.min(progress.changes);
        if progress.is_active && progress.changes < wait.begun.changes + MAX_PASSED_OVER {
            wait.active = now;
        }
        match &wait.last_failure {
            Some((at, failure)) if wait.failures >= MAX_FAILURES && now - *at < PATIENCE => {
                Err(not_erased(format!("the rewrite of their batches keeps failing: {failure}")))
            }
            _ if now - wait.active > limit => {
                Err(not_erased(format!("the erasure has made no progress for {} s", limit.as_secs())))
            }
            _ => Ok(()),
        }
    }
}

fn not_erased(why: impl std::fmt::Display) -> Failure {
    Failure::Unavailable(format!("the patients are withdrawn, but not yet erased: {why}"))
}

/// The entries between which the patients of one list may have been written anywhere.
#[derive(Clone, Copy)]
struct Span {
    hospital: u32,
    /// It has added the hospital's first batch.
    first: u64,
    /// It has added the list, or has matched it again.
    listed: u64,
    /// It has rewritten a batch last, or is `listed`. Until then, a part of any merge may have had the patients.
    rewritten: u64,
    /// The same, with the batches that came after the list.
    stage: u64,
}

impl Span {
    fn of(history: &History, list: &BatchName) -> Option<Self> {
        let (list, fate) = history.batch(list).filter(|(batch, _)| batch.kind == BatchKind::Patients)?;
        let (hospital, listed) = (list.name.hospital, fate.added.number.max(history.last_rematch()));
        let own =
            history.batches_of(hospital).filter(|(it, _)| history.turn_of(it, 0) < history.turn_of(list, 0));
        let rewritten = own.map(|(it, _)| history.last_change_of(&it.name)).fold(listed, u64::max);
        let all =
            history.batches_of(hospital).filter(|(it, _)| matches!(it.kind, BatchKind::Rewritten { .. }));
        let stage = all.map(|(it, _)| history.last_change_of(&it.name)).fold(rewritten, u64::max);
        Some(Self { hospital, first: history.first_snapshot_of(hospital), listed, rewritten, stage })
    }

    /// If `folder` may have the patients, the objects of `party` in it that do not.
    fn clean_objects(&self, history: &History, party: usize, folder: Folder) -> Option<BTreeSet<Commitment>> {
        let is_suspect = match folder {
            Folder::Timelines { snapshot, .. } => {
                let spared = history.snapshot(snapshot).filter(|_| history.origin_of(snapshot) < self.first);
                let spared = spared.into_iter().flat_map(|it| &it.readable().datasets);
                let objects = history
                    .datasets_in(folder, self.listed)
                    .chain(spared)
                    .flat_map(|it| it.objects_of_party(party));
                let is_suspect = (self.first..=self.rewritten).contains(&snapshot);
                return is_suspect.then(|| objects.map(|(_, id)| id.commitment).collect());
            }
            Folder::Table { snapshot, .. } => {
                self.first <= history.origin_of(snapshot) && snapshot < self.listed
            }
            Folder::Upload(_) | Folder::Rewrite { .. } => match history.sharing_since(folder, 0) {
                Some(batch) => {
                    // One may have gone in since the search began.
                    let is_unerased = history
                        .lists_to_erase_from(batch)
                        .any(|it| history.last_change_of(&it.name) <= self.listed);
                    batch.name.hospital == self.hospital && (history.end_of(folder).is_some() || is_unerased)
                }
                None => folder.made_for().is_some_and(|number| number <= history.head().number),
            },
        };
        is_suspect.then(BTreeSet::new)
    }

    /// A folder's name shows nothing: some S3 servers list it long after its last object has gone.
    async fn has_objects_in(&self, ledger: &Ledger, folders: &BTreeSet<Folder>) -> Result<bool, Failure> {
        let suspect = |&folder: &Folder| {
            Some((folder, self.clean_objects(&ledger.log.history(), ledger.party, folder)?))
        };
        let suspects = folders.iter().filter_map(suspect).collect();
        Ok(ledger.parts.shares.any_has_more_than(suspects).await?)
    }

    /// Whether any folder of a batch, or any that is in no entry, has the patients, by a fresh listing.
    async fn is_in_raw_shares(self, collector: Arc<Collector>) -> Result<bool, Failure> {
        let (ledger, folders) = (&collector.ledger, collector.census().await?);
        let mut unmerged = collector.unmerged(self.hospital, &folders);
        unmerged.extend(
            collector.unmerged(
                self.hospital,
                &ledger.parts.shares.timeline_folders().await?.into_iter().collect(),
            ),
        );
        let unmerged = ledger.parts.shares.existing(unmerged).await?;
        collector.erasing.note_unwanted(unmerged.iter().copied());
        let unmerged = unmerged.into_iter().map(|folder| (folder, BTreeSet::new())).collect();
        // In this order, since an upload may go in meanwhile.
        Ok(ledger.parts.shares.any_has_more_than(unmerged).await?
            || self.has_objects_in(ledger, &folders).await?)
    }

    /// The same for timelines and saved tables.
    async fn is_in_derived_shares(&self, ledger: &Ledger) -> Result<bool, Failure> {
        let shares = &ledger.parts.shares;
        let derived = [shares.timeline_folders().await?, shares.table_folders().await?].concat();
        self.has_objects_in(ledger, &derived.into_iter().collect()).await
    }

    /// Closes any job that has read the patients. Its inputs are gone, but it could go on from its workers' memory.
    fn end_readers(&self, ledger: &Ledger) {
        let has_patients = |set: &Dataset| {
            self.clean_objects(&ledger.log.history(), ledger.party, set.folder).is_some_and(|clean| {
                set.objects_of_party(ledger.party).any(|(_, id)| !clean.contains(&id.commitment))
            })
        };
        for (job, plan) in ledger.parts.jobs.plans_with_files() {
            if plan.spec.datasets.iter().any(has_patients) {
                ledger.parts.jobs.give_up(job, "the shares that it reads have been erased".into());
            }
        }
    }

    /// Whether any shares have the patients, or may yet come to. If none do, all else that may have them is erased first.
    async fn search_and_finish(self, collector: Arc<Collector>) -> Result<bool, Failure> {
        // One page that is cut short ends a whole listing.
        let search = || self.is_in_raw_shares(collector.clone());
        if search().or_else(|_| search()).await? {
            return Ok(true);
        }
        // Nothing wants the patients any more. So whatever is still being written of them has a claim that is found now.
        self.end_readers(&collector.ledger);
        collector.ledger.renew_permit().await.map_err(|error| not_erased(Failure::from(error)))?;
        if search().or_else(|_| search()).await? || self.is_in_derived_shares(&collector.ledger).await? {
            return Ok(true);
        }
        collector.ledger.parts.term.confirm().await?;
        let deleted = collector.ledger.parts.jobs.delete_idle_scratch().await;
        deleted.map_err(|error| not_erased(format!("checkpoints stay: {}", Failure::from(error))))?;
        collector.erase_deleted().await.map_err(|error| not_erased(Failure::from(error)))?;
        Ok(false)
    }
}

impl Commit {
    /// Whether this party's store has no shares left with the patients of this list, whose hospital waits for that. It
    /// fails if the erasure does not get on.
    pub(in crate::ledger) async fn has_erased(&self, list: &BatchName) -> Result<bool, Failure> {
        let (span, is_rewritten) = {
            let history = self.ledger.log.history();
            (Span::of(&history, list), !history.is_being_erased(list))
        };
        let span = span.ok_or_else(|| Failure::Refused(format!("{list} is no list of patients")))?;
        let has_uploads = self.ledger.end_interrupted_uploads(span.hospital).await?;
        let is_active = if !is_rewritten || has_uploads {
            self.hasten(list);
            self.erasures.is_wanted.notify_one();
            self.is_merging()? || is_rewritten
        } else {
            self.collector.tidy_intake().await.map_err(not_erased)?;
            let found = self.has_objects_of(span).await?;
            if found == Some(false) {
                return self.check_erasing().await.map(|()| true).map_err(not_erased);
            }
            found.inspect(|_| self.erasures.waits.note_found(list));
            let last_deletion = self.collector.erasing.last_deletion_for(span.hospital);
            // A query that had begun may put the erasure off, for a time that has its own limit.
            self.ledger.in_use_with_withdrawn().oldest() < span.listed
                || found.is_none() && !self.erasures.waits.has_found(list)
                || last_deletion.is_some_and(|at| at.elapsed() < DELETION_COUNTS)
                || found.is_none() && self.collector.erasing.is_compacting()
        };
        let limit = seconds(self.ledger.parts.timers.erasure_s) + PATIENCE;
        let count = |count, entry: &Entry| if entry.snapshot.change.is_upkeep() { 0 } else { count + 1 };
        let changes = self.ledger.log.history().after(span.listed).fold(0, count);
        self.erasures
            .waits
            .check(list, Progress { stage: span.stage, changes, is_active }, limit)
            .map(|()| false)
    }

    /// Fails if this party's store keeps what it deletes.
    pub(in crate::ledger) async fn check_erasing(&self) -> Result<(), Failure> {
        let why = self.ledger.parts.shares.why_not_erasing().await?;
        why.map_or(Ok(()), |why| Err(Failure::Unavailable(format!("its {why}"))))
    }

    /// Whether a merge is under way, which is the rewrite or comes before it. Each party judges that by itself, since
    /// the proposer could just never begin.
    fn is_merging(&self) -> Result<bool, Failure> {
        let jobs = &self.ledger.parts.jobs;
        if !jobs.status().ready {
            return Err(not_erased("some party is out of reach, or has no worker"));
        }
        if let Some(obstacle) = jobs.obstacle_to_uploads(Duration::ZERO) {
            return Err(not_erased(obstacle));
        }
        let next = self.ledger.next_number();
        Ok(self.merges.any(|(folder, _)| folder.made_for() == Some(next)))
    }

    /// Goes by fresh listings, and not by what this party remembers to have deleted. `None` while those are under way.
    async fn has_objects_of(&self, span: Span) -> Result<Option<bool>, Failure> {
        if span.is_in_derived_shares(&self.ledger).await? {
            return Ok(Some(true));
        }
        let name = Digest::of("trefoil search", &(span.hospital, span.listed, span.stage));
        for _ in 0..POLLS_PER_CALL {
            let search = span.search_and_finish(self.collector.clone());
            if let Some(found) = self.erasures.searches.poll(name, search).await? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_secs(120);

    /// Asks each second, with what `seen` gives for that second. Returns the one at which the wait ends.
    async fn end_of_wait(waits: &Waits, seen: impl Fn(u64) -> Progress) -> Option<u64> {
        let list = BatchName { hospital: 1, name: "list".into() };
        for second in 0..1000 {
            if waits.check(&list, seen(second), LIMIT).is_err() {
                return Some(second);
            }
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        None
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_ends_unless_the_erasure_gets_on() {
        let idle = Progress { stage: 1, changes: 0, is_active: false };
        let busy = Progress { is_active: true, ..idle };
        assert_eq!(end_of_wait(&Waits::default(), |_| idle).await, Some(121));
        assert_eq!(end_of_wait(&Waits::default(), |_| busy).await, None);
        assert_eq!(
            end_of_wait(&Waits::default(), |second| Progress { stage: second / 100, ..idle }).await,
            None
        );
        let only_uploads = |second| Progress { changes: second as usize / 10, ..busy };
        assert!(end_of_wait(&Waits::default(), only_uploads).await.is_some());
        for (hospital, end) in [(1, Some(MAX_FAILURES as u64)), (2, None)] {
            let waits = Waits::default();
            let failing = |_| {
                waits.note_failure(hospital, &Failure::Unavailable("no room".into()));
                busy
            };
            assert_eq!(end_of_wait(&waits, failing).await, end);
        }
    }
}
