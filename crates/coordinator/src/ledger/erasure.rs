//! What follows once patients have withdrawn. `crates/ingest/README.md` has the argument.
//!
//! The merge that adds their list takes them out of the timelines, and `collect` erases every older one. Here the
//! parties rewrite the raw batches without them; and make a kept snapshot again, when a researcher asks for it.

mod proof;
mod rewrite;
mod unmerged;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use trefoil_protocol::job::Sink;
use trefoil_store::upload::Failure;
use trefoil_store::{
    Batch, BatchKind, BatchName, Change, Dataset, Digest, Folder, History, Manifest, RecordedSchema,
    Snapshot, Unerased,
};

use self::rewrite::{BATCHES_PER_REWRITE, Member, Rewrite, Schemas};
use super::merge::{Commit, Draft, MergeCommand, Step, Stepped};
use super::pacing::LONGEST_GATHERING;
use super::progress::Part;
use super::proposer::random_number;
use super::revision::{Revised, rests_on};
use super::running::Readings;
use super::{Ledger, POLL, blocking};
use crate::audit::DAY_S;

/// After so many more failures than successes, a rewrite is for one batch alone.
const MAX_DOUBT: u32 = 10;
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
    /// The kept snapshot with this number is made again, from the raw batches. That makes no entry yet.
    Snapshot(u64),
    /// These superseded batches are discarded.
    Superseded(Vec<BatchName>),
    /// A snapshot that was made again gets its entry.
    Revised(Revised),
}

/// What the proposer knows of erasures that somebody waits for. Whoever asks is the memory, and asks again.
#[derive(Default)]
pub(super) struct Erasures {
    /// The lists of patients, by hospital and turn, and when each was last asked about.
    lists: Mutex<BTreeMap<(u32, usize), Instant>>,
    snapshots: Mutex<BTreeSet<u64>>,
    failed_at: Mutex<Option<Instant>>,
    /// Each failure halves the hospitals and the plan of the next rewrite, and each success doubles them. So a job that is
    /// too large is not tried again, and one hospital's batch that keeps failing does not hold up the others'.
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
    /// At the proposer: waits until some erasure is due. If the newest entry was not theirs, hospitals
    /// that wait go first, but only for as long as gathering them takes: a window, or a lost batch, may hold them up.
    pub(super) async fn await_erasure(self: &Arc<Self>, do_hospitals_wait: impl Fn() -> bool) -> Erasure {
        let (mut grown, began) = (self.ledger.log.subscribe(), Instant::now());
        loop {
            let is_paused = self.erasures.failed_at.lock().is_some_and(|at| at.elapsed() < RETRY_PAUSE);
            let had_turn = self.has_passed_hospitals_over();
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
        let (snapshots, revising) = (self.erasures.snapshots.lock().clone(), self.revising.origin());
        let mut due = Vec::from_iter(self.revising.ended(&self.ledger.log.history()).map(Erasure::Revised));
        // What would end the revision is put off, unless a hospital waits for it.
        let is_put_off = |history: &History, name: &BatchName| {
            revising.is_some_and(|it| rests_on(history, it, name)) && !self.is_waited_for(name.hospital, 0)
        };
        for number in snapshots.into_iter().filter(|_| revising.is_none()) {
            if self.lacks_revision(number).await {
                let lists = self.ledger.lists_before_revision(number);
                lists.iter().for_each(|list| self.hasten(list));
                due.extend(lists.is_empty().then_some(Erasure::Snapshot(number)));
            } else {
                self.erasures.snapshots.lock().remove(&number);
            }
        }
        let mut discarded = self.discardable_everywhere().await;
        if !discarded.is_empty() {
            let counted = self.batches_to_count();
            discarded.retain(|name| !counted.contains(name) && !is_put_off(&self.ledger.log.history(), name));
        }
        if !self.due_batches(&self.ledger.log.history()).is_empty() {
            let mut spared = self.repair.batches_lost_anywhere().await;
            spared.extend(discarded.iter().cloned());
            spared.extend(self.batches_to_count());
            spared.extend(self.batches_behind_uploads());
            {
                let history = self.ledger.log.history();
                let unerased = history.unerased_batches().map(|batch| &batch.name);
                spared.extend(unerased.filter(|name| is_put_off(&history, name)).cloned());
            }
            match Schemas::read(&self.ledger, &self.ledger.newest_known().manifest).await {
                Ok(schemas) => due.extend(self.next_rewrite(schemas, &spared).map(Erasure::Batches)),
                Err(failure) => tracing::warn!(%failure, "cannot read the schemas of the batches to rewrite"),
            }
        }
        due.extend((!discarded.is_empty()).then_some(Erasure::Superseded(discarded)));
        // By chance, so that one which keeps failing holds up no other.
        let chosen = (random_number() as usize).checked_rem(due.len())?;
        Some(due.swap_remove(chosen))
    }

    /// Whether a hospital waits for a list of this turn, or of a later one.
    pub(super) fn is_waited_for(&self, hospital: u32, turn: usize) -> bool {
        let lists = self.erasures.lists.lock();
        lists.range((hospital, turn)..=(hospital, usize::MAX)).any(|(_, at)| at.elapsed() < PATIENCE)
    }

    /// The batches that have lists to lose, and do not rest.
    fn due_batches<'a>(&self, history: &'a History) -> BTreeSet<&'a BatchName> {
        let (now_s, restored_s) = (self.ledger.clock_s(), self.ledger.continuity().last_restore_s());
        let is_due = |&Unerased { batch, listed_in, list, list_listed_in, list_turn }: &Unerased| {
            // One rewrite may take only some of the lists that are due. The others follow at once.
            let has_rested = batch.kind == BatchKind::Rows
                || list_listed_in < listed_in
                || now_s.saturating_sub(time_of(history, listed_in)) >= REWRITE_PERIOD_S;
            // A restore may have undone a rewrite that a hospital has waited for, and no receipt would show that.
            let was_restored = time_of(history, listed_in) <= restored_s;
            has_rested || was_restored || self.is_waited_for(list.name.hospital, list_turn)
        };
        history.unerased().filter(is_due).map(|unerased| &unerased.batch.name).collect()
    }

    /// A list passes the uploads that wait for the window, and one of those may delete a row of its patients. That key
    /// is erased only while the row is stored. So these batches wait for their hospital's uploads, for a day at most.
    fn batches_behind_uploads(&self) -> BTreeSet<BatchName> {
        if self.ledger.endpoint().network().upload_window.is_none() {
            return BTreeSet::new();
        }
        let mut hospitals = BTreeSet::from_iter(self.ledger.intake.hospitals().into_values());
        hospitals.retain(|&it| self.has_waiting_upload(it));
        let (now_s, history) = (self.ledger.clock_s(), self.ledger.log.history());
        let may_wait = |&Unerased { batch, listed_in, list_listed_in, .. }: &Unerased| {
            let rest_s = if batch.kind == BatchKind::Rows { 0 } else { REWRITE_PERIOD_S };
            hospitals.contains(&batch.name.hospital)
                && now_s
                    < time_of(&history, list_listed_in).max(time_of(&history, listed_in) + rest_s) + DAY_S
        };
        history.unerased().filter(may_wait).map(|unerased| unerased.batch.name.clone()).collect()
    }

    /// As many of the batches that are due as one entry rewrites, without the `spared` ones. Hospitals that wait go first.
    fn next_rewrite(&self, schemas: Schemas, spared: &BTreeSet<BatchName>) -> Option<Vec<BatchName>> {
        let (history, doubt) = (self.ledger.log.history(), *self.erasures.doubt.lock());
        let due = self.due_batches(&history);
        let mut hospitals = Vec::from_iter(due.iter().map(|name| name.hospital));
        hospitals.dedup();
        hospitals.sort_by_cached_key(|&it| (doubt == 0 && !self.is_waited_for(it, 0), random_number()));
        let names = Rewrite::choose(&history, schemas, &hospitals, (&due, spared), doubt);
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

    /// Makes the new shares of the order's batches, or in the next step reads them back. Whoever waits for that hears of a failure.
    pub(super) async fn rewrite_batches(
        self: &Arc<Self>,
        order: &MergeCommand,
        parent: &Manifest,
    ) -> Stepped {
        self.share_anew(order, parent).await.inspect_err(|failure| {
            for hospital in BTreeSet::from_iter(order.rewritten().iter().map(|batch| batch.hospital)) {
                self.erasures.waits.note_failure(hospital, failure);
            }
        })
    }

    async fn share_anew(self: &Arc<Self>, order: &MergeCommand, parent: &Manifest) -> Stepped {
        let unneeded = || {
            Failure::Unavailable(
                "a rewrite was proposed of batches that need none, or that no one job may take".into(),
            )
        };
        let schemas = Schemas::read(&self.ledger, parent).await?;
        let rewrite =
            Rewrite::of(&self.ledger.log.history(), schemas, order.rewritten()).ok_or_else(unneeded)?;
        let rewritten = |(Member { batch, set, .. }, folder): (&Member, Folder)| {
            let (last, _) = rewrite.lists.iter().rfind(|(_, of)| of == set).expect("each set has a list");
            without_shares(batch, self.ledger.log.history().turn_of(last, 0), folder)
        };
        let added = rewrite.batches.iter().zip(order.folders()).map(rewritten).collect();
        let mut change = Change { added, ..Change::default() };
        let Some(part) = self.take_up(order, &change).await?.pop() else {
            let (part, datasets) = (part_for(&change.added), Vec::from_iter(rewrite.datasets().cloned()));
            self.prepare_job(order, &datasets).await?;
            let folders = part.written_datasets().map(|it| it.folder).collect();
            let (graph, sink) =
                (blocking(move || rewrite.graph()), Sink::StoreEach { merge: order.folder(), folders });
            let own = self.run_job(order, graph.await?, datasets, sink).await?;
            return Ok(Step::Job(self.ledger.record_part(order, &change, part, own).await?));
        };

        // The old shares go on the strength of the three signatures.
        let written = Vec::from_iter(part.written_datasets().cloned());
        if !self.repair.clone().inspect(written.clone()).await?.is_empty() {
            return Err(Failure::Unavailable("the new shares of a rewritten batch are lost".into()));
        }
        let datasets = change.added.iter_mut().flat_map(|batch| &mut batch.manifest.datasets);
        datasets.zip(part.manifest.datasets).for_each(|(dataset, made)| *dataset = made);
        let snapshot = Snapshot { parent: order.parent, time_s: 0, change, manifest: parent.clone().into() };
        Ok(Step::Whole(Arc::new(Draft {
            snapshot,
            schema: rewrite.schemas.newest,
            written,
            changes_no_row: true,
        })))
    }
}

/// What the job stores that rewrites these batches: their datasets, one batch after another.
fn part_for(batches: &[Batch]) -> Part {
    let datasets = batches.iter().flat_map(|batch| batch.manifest.datasets.clone()).collect();
    let extents = batches.iter().flat_map(|batch| &batch.manifest.sizes.table_groups);
    let written = extents.zip(0..).filter(|(extent, _)| extent.rows > 0).map(|(_, number)| number).collect();
    Part {
        manifest: Manifest { datasets, ..Manifest::default() },
        written,
        unfinished: vec![],
        is_last: true,
    }
}

/// The time of the entry with this number.
fn time_of(history: &History, number: u64) -> u64 {
    history.snapshot(number).map_or(0, |snapshot| snapshot.time_s)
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
        let is_overdue =
            |it: &Unerased| time_of(&history, it.listed_in).max(time_of(&history, it.list_listed_in)) < due_s;
        let Unerased { batch, list, .. } = history.unerased().find(is_overdue)?;
        Some(format!("the patients of {} are overdue to be erased from {}", list.name, batch.name))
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

#[cfg(test)]
mod tests {
    use trefoil_bits::Plane;
    use trefoil_client::files::{Action, Export, Sources};
    use trefoil_client::upload::{Duplicates, Workspace, await_erasure, upload};

    use super::*;
    use crate::ledger::tests::cluster::Cluster;
    use crate::ledger::tests::histories::change_network;
    use crate::ledger::tests::sequence::until_waiting;

    const DDL: &str =
        "CREATE TABLE visits (person INT NOT NULL, hospital_id INT NOT NULL, note INT NOT NULL);
                       CREATE INDEX ON visits (person); COMMENT ON TABLE visits IS 'trefoil: key (note)';";

    /// See journal/bugs/S5251 and S5300.
    #[tokio::test]
    async fn after_failures_batches_lose_a_patient_in_small_jobs_and_never_before_a_later_deletion() {
        let cluster = Cluster::stopped(DDL, trefoil_wire::Policy::Open).started();
        let (ledger, name) = (cluster.ledger(0), |name: &str| BatchName { hospital: 1, name: name.into() });
        let send = async |name, action, people| cluster.correct(1, name, action, people, None).await.unwrap();
        send("a", Action::Insert("visits".into()), &[1][..]).await;
        send("b", Action::Insert("visits".into()), &[2]).await;
        send("fix", Action::Delete("visits".into()), &[1, 2]).await;
        *ledger.commit.erasures.doubt.lock() = MAX_DOUBT;
        *ledger.commit.erasures.failed_at.lock() = Some(Instant::now() + PATIENCE * 100);
        send("list", Action::Withdraw, &[1]).await;

        for (names, is_allowed) in [(vec![name("a")], false), (vec![name("a"), name("fix")], true)] {
            let schemas = Schemas::read(&ledger, &ledger.newest_known().manifest).await.unwrap();
            assert_eq!(Rewrite::of(&ledger.log.history(), schemas, &names).is_some(), is_allowed);
        }
        *ledger.commit.erasures.failed_at.lock() = None;
        await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
        let first = cluster.log(0).await.into_iter().find(|it| it.change.is_upkeep()).unwrap();
        let [fix] = &first.change.added[..] else { panic!("the job is no smaller") };
        assert_eq!(keys_in(&cluster, fix).await, 1, "only the other patient's key stays");
    }

    /// See journal/bugs/S5742.
    #[tokio::test]
    async fn a_rewrite_waits_for_a_deletion_that_its_list_has_passed_in_the_window() {
        let mut cluster = Cluster::stopped(DDL, trefoil_wire::Policy::Open).started();
        cluster.correct(1, "a", Action::Insert("visits".into()), &[1, 2], None).await.unwrap();
        change_network(&mut cluster, DDL.into(), true).await;
        let deletion = cluster.correct(1, "fix", Action::Delete("visits".into()), &[1, 2], None);
        let deletion = until_waiting(&cluster, deletion).await;
        let withdrawal = async {
            cluster.correct(1, "list", Action::Withdraw, &[1], None).await.unwrap();
            trefoil_client::upload::count_matches(&cluster.hospitals[&1], "list").await.unwrap();
            let commit = cluster.ledger(0).commit.clone();
            crate::testing::eventually(async || commit.batches_to_count().is_empty()).await;
            assert!(commit.due_erasure().await.is_none());
            await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
        };
        tokio::join!(deletion, withdrawal).0.unwrap();
        let added = cluster.log(0).await.into_iter().flat_map(|it| it.change.added.clone());
        let fix = added.rev().find(|it| it.name.name == "fix").unwrap();
        assert_eq!(keys_in(&cluster, &fix).await, 1, "only the other patient's key stays");
    }

    /// See journal/bugs/S6521.
    #[tokio::test]
    async fn a_key_goes_with_the_second_of_its_two_patients_although_the_first_one_s_batch_rests() {
        for changes_schema in [false, true] {
            let mut cluster = Cluster::stopped(DDL, trefoil_wire::Policy::Open).started();
            let send = async |cluster: &Cluster, name: &str, action, rows: &str| {
                let file = cluster.work_folder().with_file_name(format!("{name}.csv"));
                std::fs::write(&file, rows).unwrap();
                let export = Export {
                    sources: Sources::Files(vec![(action, file)]),
                    dialect: Default::default(),
                    replaces: None,
                };
                let (profile, work) = (&cluster.hospitals[&1], Workspace::new(cluster.work_folder()));
                upload(profile, name, export, Duplicates::Refuse, &work, drop).await.unwrap();
            };
            let erase =
                async |cluster: &Cluster, list| await_erasure(&cluster.hospitals[&1], list).await.unwrap();
            let update = |cluster: &Cluster| {
                let name = BatchName { hospital: 1, name: "merged".into() };
                cluster.ledger(0).log.history().batch(&name).unwrap().0.clone()
            };
            send(
                &cluster,
                "january",
                Action::Insert("visits".into()),
                "person,hospital_id,note\n1,1,7\n3,1,8\n4,1,9\n",
            )
            .await;
            send(&cluster, "anybody", Action::Withdraw, "person\n4\n").await;
            erase(&cluster, "anybody").await;
            // Or January would not rest.
            cluster.ledger(0).commit.erasures.lists.lock().clear();
            send(&cluster, "first", Action::Withdraw, "person\n1\n").await;
            send(
                &cluster,
                "merged",
                Action::Update("visits".into()),
                "person,hospital_id,note\n2,1,7\n3,1,8\n",
            )
            .await;
            crate::testing::eventually(async || update(&cluster).kind != BatchKind::Rows).await;
            if changes_schema {
                change_network(&mut cluster, format!("{DDL} ALTER TABLE visits ADD x INT;"), false).await;
            }
            send(&cluster, "second", Action::Withdraw, "person\n2\n").await;
            erase(&cluster, "second").await;
            let mut update = update(&cluster);
            update.manifest.datasets.remove(0);
            assert_eq!(keys_in(&cluster, &update).await, 1, "only the third patient's key stays");
        }
    }

    async fn keys_in(cluster: &Cluster, deletion: &Batch) -> usize {
        let keys = deletion.manifest.datasets.iter().find(|it| !it.chunks.is_empty()).unwrap();
        let mut tags = Plane::zeros(keys.size.rows);
        for share in 0..3 {
            tags = Plane::xor_all(&[
                &tags,
                &cluster.shares(share).read(&keys.object(0, share), &[0]).await.unwrap()[0],
            ]);
        }
        (0..tags.len()).filter(|&row| tags.get(row)).count()
    }
}
