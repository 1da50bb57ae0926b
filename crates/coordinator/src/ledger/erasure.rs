//! What follows once patients have withdrawn. `crates/ingest/README.md` has the argument.
//!
//! The merge that adds their list takes them out of the timelines, and `collect` erases every older one. Here the
//! parties rewrite the raw batches without them; and make a kept snapshot again, when a researcher asks for it.

mod proof;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use trefoil_gates::rows::Shuffles;
use trefoil_ingest::{BATCHES_PER_JOB, Source};
use trefoil_protocol::job::Sink;
use trefoil_store::upload::Failure;
use trefoil_store::{
    Batch, BatchKind, BatchName, Change, Dataset, Digest, Folder, History, Manifest, ObjectId,
    RecordedSchema, SchemaId, Snapshot, encode, shares_of,
};

use super::merge::{Commit, Draft, MergeCommand};
use super::pacing::LONGEST_GATHERING;
use super::proposer::{BATCH_BYTES_PER_MERGE, random_number};
use super::running::Readings;
use super::{Ledger, POLL, blocking};
use crate::audit::DAY_S;

/// One entry rewrites no more batches, and reads no more lists. The plan has a compaction for each batch.
const BATCHES_PER_REWRITE: usize = 512;
/// The proposer adds no batch to a rewrite of so many rows, since uploads wait for it and both sharings need room.
const ROWS_PER_REWRITE: usize = 1 << 24;
/// After so many more failures than successes, a rewrite is for one hospital alone.
const MAX_DOUBT: u32 = 10;
const READS_AT_ONCE: usize = 8;
/// Each rewrite lists its batch in the log again. So none comes sooner after the last, unless the hospital waits for it.
const REWRITE_PERIOD_S: u64 = 7 * DAY_S;
/// A hospital that has not asked for this long no longer waits.
const PATIENCE: Duration = Duration::from_secs(60);
const DISCARD_PERIOD: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_secs(10);

/// The work of an entry that changes no row of the newest snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Erasure {
    /// These batches get new shares, without the patients of the lists that they have yet to lose.
    Batches(Vec<BatchName>),
    /// The kept snapshot with this number is made again, from the raw batches.
    Snapshot(u64),
    /// These superseded batches are discarded.
    Superseded(Vec<BatchName>),
}

/// What the proposer knows of erasures that somebody waits for. Whoever asks is the memory, and asks again.
#[derive(Default)]
pub(super) struct Erasures {
    /// The lists of patients, by hospital and turn, and when each was last asked about.
    lists: Mutex<BTreeMap<(u32, usize), Instant>>,
    snapshots: Mutex<BTreeSet<u64>>,
    failed_at: Mutex<Option<Instant>>,
    /// Each failure halves the hospitals of the next rewrite, and each success doubles them. So one hospital's batch that
    /// keeps failing does not hold up the others'.
    doubt: Mutex<u32>,
    is_wanted: Notify,
    /// Every party has these.
    waits: proof::Waits,
    /// Of all folders of batches, for the patients of a list.
    searches: Readings<bool>,
}

impl Erasures {
    /// Has the proposer look again for what is due.
    pub(super) fn wake(&self) {
        self.is_wanted.notify_one();
    }

    pub(super) fn note_failure(&self) {
        *self.failed_at.lock() = Some(Instant::now());
        self.snapshots.lock().clear();
        let mut doubt = self.doubt.lock();
        *doubt = MAX_DOUBT.min(*doubt + 1);
    }

    pub(super) fn note_success(&self) {
        let mut doubt = self.doubt.lock();
        *doubt = doubt.saturating_sub(1);
    }
}

impl MergeCommand {
    /// The batches that it rewrites.
    fn rewritten(&self) -> &[BatchName] {
        if let Some(Erasure::Batches(names)) = &self.erasure { names } else { &[] }
    }

    /// All that it writes to: a folder for each batch that it rewrites, and then the merge's own.
    pub(super) fn folders(&self) -> Vec<Folder> {
        let (label, snapshot) = (self.first_label(), self.parent.number.saturating_add(1));
        let folder_for =
            |name| Folder::Rewrite { snapshot, id: Digest::of("trefoil rewritten batch", &(label, name)) };
        self.rewritten().iter().take(BATCHES_PER_REWRITE).map(folder_for).chain([self.folder()]).collect()
    }
}

impl Commit {
    /// At the proposer: waits until some erasure is due. If it has had its turn in the newest entry, hospitals
    /// that wait go first, but only for as long as gathering them takes: a window, or a lost batch, may hold them up.
    pub(super) async fn await_erasure(self: &Arc<Self>, do_hospitals_wait: impl Fn() -> bool) -> Erasure {
        let (mut grown, began) = (self.ledger.log.subscribe(), Instant::now());
        loop {
            let is_paused = self.erasures.failed_at.lock().is_some_and(|at| at.elapsed() < RETRY_PAUSE);
            let head = self.ledger.head().number;
            let had_turn = self.ledger.log.history().snapshot(head).is_some_and(|it| it.change.is_upkeep());
            if is_paused || had_turn && do_hospitals_wait() && began.elapsed() < LONGEST_GATHERING {
                sleep(POLL).await;
            } else if let Some(erasure) = self.due_erasure().await {
                return erasure;
            } else {
                // Neither a backup nor the end of a lease wakes this loop.
                let pause = if self.ledger.has_superseded_batches() { DISCARD_PERIOD } else { PATIENCE };
                tokio::select! {
                    _ = grown.changed() => {}
                    () = self.erasures.is_wanted.notified() => {}
                    () = sleep(pause) => {}
                }
            }
        }
    }

    async fn due_erasure(self: &Arc<Self>) -> Option<Erasure> {
        let (snapshots, mut due) = (self.erasures.snapshots.lock().clone(), Vec::new());
        for number in snapshots {
            if self.lacks_revision(number).await {
                let lists = self.ledger.lists_before_revision(number);
                lists.iter().for_each(|list| self.hasten(list));
                due.extend(lists.is_empty().then_some(Erasure::Snapshot(number)));
            } else {
                self.erasures.snapshots.lock().remove(&number);
            }
        }
        let discarded = self.discardable_everywhere().await;
        if self.next_rewrite(&BTreeSet::new()).is_some() {
            let mut spared = self.repair.batches_lost_anywhere().await;
            spared.extend(discarded.iter().cloned());
            spared.extend(self.batches_to_count());
            due.extend(self.next_rewrite(&spared).map(Erasure::Batches));
        }
        due.extend((!discarded.is_empty()).then_some(Erasure::Superseded(discarded)));
        // By chance, so that one which keeps failing holds up no other.
        let chosen = (random_number() as usize).checked_rem(due.len())?;
        Some(due.swap_remove(chosen))
    }

    /// As many of the batches that are due as one entry rewrites, without the `spared` ones. Hospitals that wait go first.
    fn next_rewrite(&self, spared: &BTreeSet<BatchName>) -> Option<Vec<BatchName>> {
        let (history, now_s) = (self.ledger.log.history(), self.ledger.clock_s());
        let is_waited_for = |hospital: u32, turn: usize| {
            let lists = self.erasures.lists.lock();
            lists.range((hospital, turn)..=(hospital, usize::MAX)).any(|(_, at)| at.elapsed() < PATIENCE)
        };
        let is_due = |batch: &&Batch| {
            let Some(list) = history.lists_to_erase_from(batch).next() else { return false };
            // One rewrite may take only some of the lists that are due. The others follow at once.
            let has_rested = batch.kind == BatchKind::Rows
                || history.last_change_of(&list.name) < history.last_change_of(&batch.name)
                || now_s.saturating_sub(listed_s(&history, batch)) >= REWRITE_PERIOD_S;
            !spared.contains(&batch.name)
                && !spared.contains(&list.name)
                && (has_rested || is_waited_for(list.name.hospital, history.turn_of(list, 0)))
        };
        let due = Vec::from_iter(history.unerased_batches().filter(is_due));
        let mut hospitals = Vec::from_iter(due.chunk_by(|one, next| one.name.hospital == next.name.hospital));
        let doubt = *self.erasures.doubt.lock();
        hospitals
            .sort_by_cached_key(|it| (doubt == 0 && !is_waited_for(it[0].name.hospital, 0), random_number()));
        hospitals.truncate((hospitals.len() >> doubt).max(1));

        let (mut rewrite, mut bytes, mut rows) = (Rewrite::default(), 0, 0);
        for batches in hospitals {
            // The batches of one hospital may have lists of several schemas, and any of those may be the one that fails.
            let (earlier, later) =
                batches.split_at(if doubt > 0 { random_number() as usize % batches.len() } else { 0 });
            for &batch in later.iter().chain(earlier) {
                if bytes < BATCH_BYTES_PER_MERGE && rows < ROWS_PER_REWRITE && rewrite.add(&history, batch) {
                    (bytes, rows) = (bytes + encode(batch).len(), rows + batch.manifest.rows());
                }
            }
        }
        let mut names = Vec::from_iter(rewrite.batches.into_iter().map(|(batch, _)| batch.name));
        names.sort();
        (!names.is_empty()).then_some(names)
    }

    /// Whether a researcher keeps this snapshot, which patients have left, and it has no revision that can be read.
    async fn lacks_revision(&self, number: u64) -> bool {
        let form = self.ledger.log.history().form_of(number);
        match form {
            _ if form == Some(number) || !self.ledger.is_leased(number) => false,
            Some(revision) => {
                self.ledger.has_later_schema(revision)
                    || self.repair.is_snapshot_lost_anywhere(revision).await
            }
            None => true,
        }
    }

    /// Whether it can be made again now.
    pub(super) async fn is_revision_due(&self, number: u64) -> bool {
        self.lacks_revision(number).await && self.ledger.lists_before_revision(number).is_empty()
    }

    /// At the proposer: a researcher has asked for this snapshot.
    pub(super) fn want_revision(&self, number: u64) {
        if self.ledger.is_leased(number) {
            self.erasures.snapshots.lock().insert(number);
            self.erasures.is_wanted.notify_one();
        }
    }

    /// Somebody waits for the patients of this list to leave the raw batches, so those do not rest.
    fn hasten(&self, list: &BatchName) {
        let history = self.ledger.log.history();
        if let Some((batch, _)) = history.batch(list) {
            let mut lists = self.erasures.lists.lock();
            lists.retain(|_, asked| asked.elapsed() < PATIENCE);
            lists.insert((list.hospital, history.turn_of(batch, 0)), Instant::now());
        }
    }

    /// Makes the new shares of the order's batches, and reads them back. Whoever waits for that hears of a failure.
    pub(super) async fn rewrite_batches(
        self: &Arc<Self>,
        order: &MergeCommand,
        parent: &Manifest,
    ) -> Result<Draft, Failure> {
        self.share_anew(order, parent).await.inspect_err(|failure| {
            for hospital in BTreeSet::from_iter(order.rewritten().iter().map(|batch| batch.hospital)) {
                self.erasures.waits.note_failure(hospital, failure);
            }
        })
    }

    async fn share_anew(self: &Arc<Self>, order: &MergeCommand, parent: &Manifest) -> Result<Draft, Failure> {
        let unneeded = || Failure::Unavailable("a rewrite was proposed of batches that need none".into());
        let Rewrite { batches, lists, .. } =
            Rewrite::of(&self.ledger.log.history(), order.rewritten()).ok_or_else(unneeded)?;
        let rewritten = |((batch, set), folder): (&(Batch, usize), Folder)| {
            let (last, _) = lists.iter().rfind(|(_, of)| of == set).expect("each set has a list");
            without_shares(batch, self.ledger.log.history().turn_of(last, 0), folder)
        };
        let added = Vec::from_iter(batches.iter().zip(order.folders()).map(rewritten));
        let (schema, mut inputs) =
            (self.ledger.for_lists(self.ledger.schema_of(parent).await?).await?, Vec::new());
        for (batch, set) in batches.into_iter().chain(lists) {
            inputs.push((self.ledger.schema_of(&batch.manifest).await?, batch.manifest, set));
        }
        let seeds = parent.datasets.iter().find(|it| it.has_secret_salts());
        // A network without rows has no timeline, and so no seeds.
        let shuffles = if seeds.is_some() { Shuffles::WhereCheaper } else { Shuffles::Never };
        let datasets: Vec<Dataset> =
            inputs.iter().flat_map(|(_, it, _)| &it.datasets).chain(seeds).cloned().collect();
        self.prepare_job(order, &datasets).await?;

        let (newest, count) = (schema.clone(), added.len());
        let graph = blocking(move || {
            let sources = inputs.iter().map(|(recorded, it, set)| {
                (Source { schema: &recorded.version.schema, sizes: &it.sizes }, *set)
            });
            let sources = Vec::from_iter(sources);
            trefoil_ingest::erasure_graph(
                &newest.version.schema,
                &sources[..count],
                &sources[count..],
                shuffles,
            )
        });
        let extents = added.iter().flat_map(|batch| &batch.manifest.sizes.table_groups);
        let written = extents.zip(parent.datasets.len()..).filter(|(extent, _)| extent.rows > 0);
        let written = Vec::from_iter(written.map(|(_, place)| place));
        let change = Change { added, ..Change::default() };
        let snapshot = Snapshot { parent: order.parent, time_s: 0, change, manifest: parent.clone().into() };
        let new = snapshot.datasets_at(&written);
        let sink =
            Sink::StoreEach { merge: order.folder(), folders: new.iter().map(|it| it.folder).collect() };
        let own = self.run_job(order, graph.await?, datasets, sink, 0).await?;

        // The old shares go on the strength of the three signatures.
        let mut objects = Vec::new();
        for (&Dataset { folder, size, .. }, chunks) in new.into_iter().zip(&own) {
            let shares = chunks.iter().flat_map(|&pair| shares_of(self.ledger.party).into_iter().zip(pair));
            objects.extend(shares.map(|(share, commitment)| ObjectId { folder, share, commitment, size }));
        }
        let read = |id| async move { self.ledger.parts.shares.get(&id).map_ok(drop).await };
        futures::stream::iter(objects).map(Ok).try_for_each_concurrent(READS_AT_ONCE, read).await?;
        Ok(Draft { snapshot, schema, written, own, changes_no_row: true, is_part: false })
    }
}

/// The time of the entry that lists the batch's present shares.
fn listed_s(history: &History, batch: &Batch) -> u64 {
    history.snapshot(history.last_change_of(&batch.name)).map_or(0, |it| it.time_s)
}

/// What one entry rewrites. Batches that have the same lists to lose form a *set*, so no set has two hospitals.
#[derive(Default)]
struct Rewrite {
    /// Each with the number of its set.
    batches: Vec<(Batch, usize)>,
    /// Likewise. The lists of a set are in their turn, and a list may be in several sets.
    lists: Vec<(Batch, usize)>,
    /// By the names of their lists.
    sets: BTreeMap<Vec<BatchName>, usize>,
    /// Of all the lists.
    schema: Option<SchemaId>,
}

impl Rewrite {
    /// That of the batches with these names, if each has lists to lose and one job can take them all.
    fn of(history: &History, names: &[BatchName]) -> Option<Self> {
        let mut rewrite = Self::default();
        let add = |name| {
            history.is_stored(name)
                && history.batch(name).is_some_and(|(batch, _)| rewrite.add(history, batch))
        };
        (!names.is_empty() && names.is_sorted_by(|one, next| one < next) && names.iter().all(add))
            .then_some(rewrite)
    }

    /// Adds a batch with the lists that follow from the log, and returns whether the job can take it.
    fn add(&mut self, history: &History, batch: &Batch) -> bool {
        if self.batches.len() == BATCHES_PER_REWRITE {
            return false;
        }
        let lists = next_lists(history, batch);
        let Some(schema) = lists.first().map(|it| it.manifest.schema) else { return false };
        let names = Vec::from_iter(lists.iter().map(|it| it.name.clone()));
        let has_room =
            self.sets.contains_key(&names) || self.lists.len() + lists.len() <= BATCHES_PER_REWRITE;
        if !has_room || *self.schema.get_or_insert(schema) != schema {
            return false;
        }
        let new = self.sets.len();
        let set = *self.sets.entry(names).or_insert(new);
        self.lists.extend(lists.into_iter().filter(|_| set == new).map(|list| (list.clone(), set)));
        self.batches.push((batch.clone(), set));
        true
    }
}

/// The lists whose patients the next rewrite of this batch takes out. One job reads lists of one schema.
fn next_lists<'a>(history: &'a History, batch: &Batch) -> Vec<&'a Batch> {
    let mut lists = history.lists_to_erase_from(batch).peekable();
    let schema = lists.peek().map(|first| first.manifest.schema);
    lists.take_while(|it| Some(it.manifest.schema) == schema).take(BATCHES_PER_JOB).collect()
}

/// The batch as it is rewritten into `folder`. Its receipts stay as they are.
fn without_shares(batch: &Batch, through: usize, folder: Folder) -> Batch {
    let mut batch = Batch { kind: BatchKind::Rewritten { through, folder }, ..batch.clone() };
    for dataset in &mut batch.manifest.datasets {
        *dataset = Dataset { folder, size: dataset.size, chunks: Vec::new() };
    }
    batch
}

impl Ledger {
    /// What `status` says if patients should have left some raw batch a day ago. It goes by this party's own log, since
    /// the proposer could just never begin.
    pub(crate) fn overdue_erasure(&self) -> Option<String> {
        let (history, due_s) = (self.log.history(), self.clock_s().saturating_sub(REWRITE_PERIOD_S + DAY_S));
        history.unerased_batches().find_map(|batch| {
            let list = history.lists_to_erase_from(batch).next()?;
            (listed_s(&history, batch).max(listed_s(&history, list)) < due_s).then(|| {
                format!("the patients of {} are overdue to be erased from {}", list.name, batch.name)
            })
        })
    }

    /// Whether an earlier release has made this revision under a later schema than its origin's, and so perhaps with other
    /// public tables. It is not read, but stays until it is replaced.
    pub(super) fn has_later_schema(&self, revision: u64) -> bool {
        let history = self.log.history();
        let version = |number| history.snapshot(number).map(|it| it.readable().schema.version);
        version(revision) > version(history.origin_of(revision))
    }

    /// The lists whose patients must be erased from this snapshot's batches before it is made again. They are of later
    /// schemas or were matched again under one, and may have tables and values that its own cannot express.
    fn lists_before_revision(&self, number: u64) -> BTreeSet<BatchName> {
        let history = self.log.history();
        let version = history.snapshot(number).map_or(0, |it| it.manifest.schema.version);
        let batches = history.unerased_batches().filter(|batch| history.was_in(&batch.name, number));
        let lists = batches.flat_map(|batch| history.lists_to_erase_from(batch));
        let is_later =
            |list: &&Batch| list.manifest.schema.version > version || history.last_rematch() > number;
        lists.filter(is_later).map(|list| list.name.clone()).collect()
    }

    /// A snapshot is made again under its own schema, and so with its own public tables and vocabulary.
    pub(super) async fn schema_of_revision(
        self: &Arc<Self>,
        number: u64,
    ) -> Result<Arc<RecordedSchema>, Failure> {
        let origin = self.log.history().snapshot(number).cloned();
        let origin = origin.ok_or_else(|| Failure::Unavailable(format!("there is no snapshot {number}")))?;
        self.for_lists(self.schema_of(&origin.manifest).await?).await
    }
}
