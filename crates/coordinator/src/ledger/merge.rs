//! Making the next snapshot: what each party checks, computes and signs for itself.
//!
//! A merge of many batches takes several jobs, one after another, so that no plan grows with the years. So does one with
//! structures. Each stores a *part* in the merge's folder, and what no snapshot lists goes when that is swept. A last step
//! runs no job, and makes the snapshot of the last part.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::time::{Instant, sleep};
use trefoil_gates::Graph;
use trefoil_ingest::{Merge, Origin};
use trefoil_protocol::job::{Class, Delivery, JobSpec, Outcome, Sink};
use trefoil_schema::Extent;
use trefoil_store::backup::FIRST_SNAPSHOT_KEY;
use trefoil_store::commit::PROPOSER;
use trefoil_store::upload::Failure;
use trefoil_store::{
    Batch, Change, ChunkSize, Commitment, Dataset, Digest, Folder, Manifest, Position, RecordedSchema,
    SchemaId, Snapshot, encode,
};
use trefoil_wire::{Signature, stretched};

use super::check::BitShares;
use super::collect::Collector;
use super::erasure::{Erasure, Erasures};
use super::intake::{PendingChange, Stage};
use super::matches::Counts;
use super::pacing::Pacing;
use super::parties::CALL_TIMEOUT;
use super::progress::{EndedJob, JobEnd, Part};
use super::refresh::has_whole_refreshes;
use super::remerge::Remerges;
use super::revision::Revising;
use super::running::Running;
use super::sources::{Job, Sources};
use super::{Ledger, Pinned, RETRY_PAUSE, Repair, blocking};

pub(super) const STANDING_LISTS_FORMAT: u32 = Change::STANDING_LISTS_FORMAT;

/// The proposer's word to make a snapshot. It names the pending changes and the schema, but cannot make any up.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct MergeCommand {
    pub(crate) parent: Position,
    pub(crate) pending_changes: Vec<Digest>,
    pub(crate) schema: SchemaId,
    /// Whether to make the timelines from the raw batches, and read none of the old ones. It changes no row.
    pub(crate) anew: bool,
    pub(super) nonce: u64,
    /// In all but the merge's first step: the job before.
    pub(super) after: Option<EndedJob>,
    /// If there is one, the entry does nothing else.
    pub(super) erasure: Option<Erasure>,
    /// When the merge began, by the proposer's clock. Only a proposer goes by it.
    pub(super) ordered_s: u64,
}

impl MergeCommand {
    pub(super) fn label(&self) -> Digest {
        Digest::of("trefoil merge", self)
    }

    /// The same for all jobs of one merge.
    pub(super) fn first_label(&self) -> Digest {
        Self { after: None, ..self.clone() }.label()
    }

    /// Whether it is for an entry that only takes the number after `parent`.
    pub(super) fn is_empty(&self, parent: &Manifest) -> bool {
        !self.anew
            && self.erasure.is_none()
            && self.pending_changes.is_empty()
            && self.schema == parent.schema
    }

    pub(super) fn folder(&self) -> Folder {
        // From the label, so that orders have folders of their own. A cheating proposer could search for two
        // that collide in 64 bits, which is why custody goes by folder and not by label.
        let nonce = u64::from_le_bytes(*self.first_label().0.first_chunk().expect("a digest is long enough"));
        Folder::Timelines { snapshot: self.parent.number.saturating_add(1), nonce }
    }

    pub(super) fn job_name(&self) -> JobName {
        (self.folder(), self.label())
    }
}

/// One job of a merge: the folder that it writes to, and its label.
pub(super) type JobName = (Folder, Digest);

/// For each new timeline and each of its chunks, the commitments to one party's two shares.
pub(crate) type OwnCommitments = Vec<Vec<[Commitment; 2]>>;
/// Likewise, to all three shares.
pub(crate) type AllCommitments = Vec<Vec<[Commitment; 3]>>;

/// No batch describes more.
const MAX_TIMELINES: usize = super::hospital::MAX_SIZES_BYTES;

/// Decodes another party's commitments. A timeline without chunks takes 24 times the room that it took on its way.
pub(super) fn bounded_commitments<'de, D: Deserializer<'de>>(input: D) -> Result<AllCommitments, D::Error> {
    struct Timelines;
    impl<'de> Visitor<'de> for Timelines {
        type Value = AllCommitments;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(f, "at most {MAX_TIMELINES} timelines")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<Self::Value, A::Error> {
            let mut timelines = Vec::new();
            while let Some(chunks) = input.next_element()? {
                if timelines.len() == MAX_TIMELINES {
                    return Err(A::Error::invalid_length(MAX_TIMELINES + 1, &self));
                }
                timelines.push(chunks);
            }
            Ok(timelines)
        }
    }
    input.deserialize_seq(Timelines)
}

/// How one order has ended at one party.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Step<Whole = ()> {
    /// It has run a job, and another order must follow.
    Job(JobEnd),
    /// All jobs had ended, and the snapshot can be signed.
    Whole(Whole),
    /// All jobs of a revision had ended. Another merge gives it its entry.
    Revised,
}

/// A merge that has ended here: a snapshot that lacks only its time.
pub(super) struct Draft {
    pub(super) snapshot: Snapshot,
    pub(super) schema: Arc<RecordedSchema>,
    /// The datasets that the last job has written.
    pub(super) written: Vec<Dataset>,
    /// Whether it was made without the timelines, which it lists as they were. They may be lost.
    pub(super) changes_no_row: bool,
}

pub(super) type Stepped = Result<Step<Arc<Draft>>, Failure>;

/// The datasets of the snapshot that a merge makes of the `old` one. Those that it writes to `folder` have no chunks yet.
fn timelines_after(merge: &Merge, old: &[Dataset], folder: Folder) -> Vec<Dataset> {
    let timeline = |(origin, extent): (&Origin, Extent)| match *origin {
        Origin::Empty => Dataset::empty(),
        Origin::Unchanged(earlier) => old[earlier].clone(),
        Origin::Output(number) => {
            let size = ChunkSize { planes: merge.graph.outputs[number].indices.len(), rows: extent.len };
            Dataset { folder, size, chunks: Vec::new() }
        }
    };
    merge.origins.iter().zip(merge.sizes.extents()).map(timeline).collect()
}

/// The merges that are under way, or have lately ended.
pub(super) type Merges = Running<Step<Arc<Draft>>, JobName>;

/// Makes and signs snapshots. At one party it also proposes them.
pub(crate) struct Commit {
    pub(super) ledger: Arc<Ledger>,
    pub(super) repair: Arc<Repair>,
    pub(super) collector: Arc<Collector>,
    pub(super) merges: Arc<Merges>,
    pub(super) key_checks: Running<Vec<BitShares>>,
    pub(super) key_verdicts: Running<()>,
    pub(super) counts: Counts,
    pub(super) pacing: parking_lot::Mutex<Pacing>,
    pub(super) remerges: Remerges,
    pub(super) erasures: Erasures,
    pub(super) revising: Revising,
    /// The number for which this party last began to merge anew, and when.
    pub(super) last_remerge: parking_lot::Mutex<Option<(u64, tokio::time::Instant)>>,
    /// The snapshot after which an auditor has last asked this party for a merge anew.
    pub(super) auditor_asked_after: parking_lot::Mutex<Option<u64>>,
}

impl Commit {
    pub(super) fn new(
        ledger: Arc<Ledger>,
        repair: Arc<Repair>,
        collector: Arc<Collector>,
        merges: Arc<Merges>,
    ) -> Self {
        let (pacing, remerges, erasures, last_remerge, auditor_asked_after) = Default::default();
        Self {
            ledger,
            repair,
            collector,
            merges,
            key_checks: Running::default(),
            key_verdicts: Running::default(),
            counts: Counts::default(),
            pacing,
            remerges,
            erasures,
            revising: Revising::default(),
            last_remerge,
            auditor_asked_after,
        }
    }

    pub(super) async fn poll_merge(
        self: &Arc<Self>,
        order: MergeCommand,
        round: u64,
    ) -> Result<Option<Step>, Failure> {
        self.merges.check_room(&order.job_name(), |_| true)?;
        let step = self.merges.poll(order.job_name(), round, self.clone().merge(order, round)).await?;
        Ok(step.map(|step| match step {
            Step::Job(end) => Step::Job(end),
            Step::Whole(_) => Step::Whole(()),
            Step::Revised => Step::Revised,
        }))
    }

    async fn merge(self: Arc<Self>, order: MergeCommand, round: u64) -> Stepped {
        // A party that is being rebuilt would not sign, however well the merge went.
        while self.repair.await_restored().await.is_err() {}
        if let Some(origin) = order.revises() {
            return self.revise(&order, origin).await;
        }
        let parent = self.ledger.for_own_work(self.ledger.pin(order.parent.number).await?);
        let (change, changes_no_row) = self.change_for(&order, &parent)?;
        if !change.discarded.is_empty() {
            self.check_discardable(&change.discarded).await?;
        }
        if changes_no_row {
            let (schema, manifest) =
                (self.ledger.schema_of(&parent.manifest).await?, parent.manifest.clone());
            let snapshot = Snapshot { parent: order.parent, time_s: 0, change, manifest: manifest.into() };
            return Ok(Step::Whole(Arc::new(Draft { snapshot, schema, written: vec![], changes_no_row })));
        }
        self.check_signable(&order).await?;
        if order.anew && order.pending_changes.is_empty() {
            self.ration_remerges(order.parent.number + 1).await?;
        }
        let schema = match &order.erasure {
            None => self.schema_for(&order, &parent).await?,
            Some(Erasure::Superseded(_) | Erasure::Snapshot(_)) => unreachable!("those have returned"),
            Some(Erasure::Batches(_)) => return self.rewrite_batches(&order, &parent.manifest).await,
            Some(Erasure::Revised(revised)) => {
                return self.enter_revision(&order, revised, &parent.manifest).await;
            }
        };
        let change = self.ledger.marked(change, &parent.manifest, &schema).await?;
        let mut parts = self.take_up(&order, &change).await?;
        if let Some(last) = parts.pop_if(|part| part.is_last) {
            let written = last.written_datasets().cloned().collect();
            let snapshot =
                Snapshot { parent: order.parent, time_s: 0, change, manifest: last.manifest.into() };
            return Ok(Step::Whole(Arc::new(Draft { snapshot, schema, written, changes_no_row })));
        }
        // A later job goes on only from a part that this party has made.
        if parts.is_empty() {
            self.verify_keys((&order, round), &parent.manifest, &change, &schema).await?;
        }
        let sources = self.ledger.sources(&parent.manifest, &change, &schema, order.anew).await?;
        self.make_next_part(&order, &change, (sources, parts), schema).await
    }

    /// Runs the job that follows those that have made `parts`, and seals what it has stored.
    pub(super) async fn make_next_part(
        &self,
        order: &MergeCommand,
        change: &Change,
        (sources, parts): (Sources, Vec<Part>),
        schema: Arc<RecordedSchema>,
    ) -> Stepped {
        let target = schema.clone();
        let (job, leaves_batches) = blocking(move || sources.job_after(parts, &target)).await?;
        let (part, own) = self.make(order, job, schema).await?;
        let part = Part { is_last: !leaves_batches && part.unfinished.is_empty(), ..part };
        Ok(Step::Job(self.ledger.record_part(order, change, part, own).await?))
    }

    /// Returns the parts that `order` goes on from, once this party holds all of them. It lends them from then on.
    pub(super) async fn take_up(&self, order: &MergeCommand, change: &Change) -> Result<Vec<Part>, Failure> {
        self.open_draft(order).await?;
        let Some(parts) = self.ledger.parts_before(order, change).await? else {
            self.ledger.custodian.spoil(order.folder());
            return Err(Failure::Unavailable(
                "a merge was to go on from a part that was not made here".into(),
            ));
        };
        let stored = Vec::from_iter(parts.iter().flat_map(Part::written_datasets).cloned());
        self.ledger.custodian.note_parts(order.folder(), stored.clone());
        if self.ledger.party != PROPOSER {
            self.ledger.keep_order(order).await?;
        }
        // The other holder lends them only once it has come this far itself.
        let deadline = Instant::now() + stretched(CALL_TIMEOUT);
        while let Err(failure) = self.prepare_job(order, &stored).await {
            if stored.is_empty() || Instant::now() > deadline || self.has_lost_draft(order) {
                return Err(failure);
            }
            sleep(RETRY_PAUSE).await;
        }
        tracing::info!(merge = %order.folder(), ended_jobs = parts.len(), "a merge takes a step");
        Ok(parts)
    }

    /// Compiles and runs the `job` of this order.
    async fn make(
        &self,
        order: &MergeCommand,
        job: Job,
        target: Arc<RecordedSchema>,
    ) -> Result<(Part, OwnCommitments), Failure> {
        let (mut datasets, structures) = (job.datasets(), job.old_structures());
        let (old, schema) = (job.old_datasets(), target.id);
        let merge = blocking(move || job.merge_into(&target)).await?;
        datasets.extend(structures.into_iter().filter(|_| merge.reads_structures));
        self.prepare_job(order, &datasets).await?;
        let timelines = timelines_after(&merge, &old, order.folder());
        let is_written = |&number: &usize| matches!(merge.origins[number], Origin::Output(_));
        let written: Vec<usize> = (0..timelines.len()).filter(is_written).collect();
        let own = if written.is_empty() {
            Vec::new()
        } else {
            self.run_job(order, merge.graph, datasets, Sink::Store(order.folder())).await?
        };
        let manifest = Manifest::new(schema, merge.sizes, timelines);
        Ok((Part { manifest, written, unfinished: merge.unfinished, is_last: false }, own))
    }

    /// Claims the folders that a job of this order writes to, and sees to what it reads.
    pub(super) async fn prepare_job(
        &self,
        order: &MergeCommand,
        datasets: &[Dataset],
    ) -> Result<(), Failure> {
        drop(self.ledger.claim_all(&order.folders()).await?);
        if !self.repair.restore(datasets).await? || self.repair.has_still_lost(datasets).await {
            return Err(lost_sources());
        }
        Ok(())
    }

    pub(super) async fn run_job(
        &self,
        order: &MergeCommand,
        graph: Graph,
        datasets: Vec<Dataset>,
        sink: Sink,
    ) -> Result<OwnCommitments, Failure> {
        self.ledger.custodian.count_run(order)?;
        // The proposer can choose among a revision's parents, and must not get new guesses at a proof with each.
        let of_revision = order.revises().map(|origin| Digest::of("trefoil revision", &origin));
        let (label, account) = (order.label(), of_revision.unwrap_or_else(|| self.account_for(order.parent)));
        let job = JobSpec { label, account, graph, datasets, sink, class: Class::Background };
        self.run_unless_lost(job).await.map(commitments_in)
    }

    pub(super) async fn run_unless_lost(&self, job: JobSpec) -> Result<Outcome, Failure> {
        let loss = self.repair.await_loss_in(job.datasets.clone());
        tokio::select! {
            outcome = self.ledger.parts.jobs.run(job) => Ok(outcome?),
            () = loss => Err(lost_sources()),
        }
    }

    /// The tries at merges count together until a hospital's change is committed. A proposer can have any number of
    /// other entries made, and must not get new guesses at a proof with each.
    pub(super) fn account_for(&self, mut parent: Position) -> Digest {
        let history = self.ledger.log.history();
        while let Some(snapshot) = history.snapshot(parent.number).filter(|it| it.change == Change::default())
        {
            parent = snapshot.parent;
        }
        parent.digest
    }

    /// The schema that an order names, if this party has arrived at the same from its own log and network file.
    pub(super) async fn schema_for(
        self: &Arc<Self>,
        order: &MergeCommand,
        parent: &Pinned,
    ) -> Result<Arc<RecordedSchema>, Failure> {
        let targets = self.ledger.targets_after(&parent.manifest).await?;
        let why =
            || format!("a merge was proposed into {}, which this party has not agreed to", order.schema);
        targets
            .find(order.schema, !order.pending_changes.is_empty())
            .cloned()
            .ok_or_else(|| Failure::Unavailable(why()))
    }

    /// What an order asks for, if hospitals have asked this party for the same and it is still to do; and
    /// whether that leaves the timelines as they are.
    pub(super) fn change_for(
        &self,
        order: &MergeCommand,
        parent: &Pinned,
    ) -> Result<(Change, bool), Failure> {
        let stale = |why: &str| Err(Failure::Unavailable(format!("a merge was proposed {why}")));
        let (mut change, mut names, mut resent) = (Change::default(), BTreeSet::new(), 0);
        let sorted = self.ledger.in_order_of_sending(&order.pending_changes)?;
        let pending_changes: Vec<_> =
            sorted.iter().map(|digest| self.ledger.intake.look_up(digest)).collect();
        let history = self.ledger.log.history();
        if history.head() != order.parent {
            return stale("on another snapshot than the newest");
        }
        for pending in pending_changes {
            let Some((pending, Stage::Passed | Stage::Admitted(_))) = pending else {
                return stale("with a batch or a withdrawal that has not passed here");
            };
            if pending.is_settled_in(&history) || !pending.names().into_iter().all(|it| names.insert(it)) {
                return stale("that would use a batch's name twice");
            }
            match pending {
                PendingChange::Add(batch) => {
                    change.withdrawn.extend(batch.replaced());
                    change.added.push(Batch::clone(&batch));
                }
                PendingChange::Resend { batch, .. } => {
                    change.added.push(Batch::clone(&batch));
                    resent += 1;
                }
                PendingChange::Withdraw(name) => change.withdrawn.push(name),
            }
        }
        if order.erasure.is_some()
            && (!names.is_empty() || order.anew || order.schema != parent.manifest.schema)
        {
            return stale("that would erase and change rows too");
        }
        if resent == 0 && !has_whole_refreshes(&change) {
            return stale("with a part of a refresh, or with another change of its hospital");
        }
        if let Some(Erasure::Superseded(names)) = &order.erasure {
            if names.is_empty() {
                return stale("that would discard nothing");
            }
            return Ok((Change { discarded: names.clone(), ..change }, true));
        }
        let keeps_rows = names.len() == resent && !order.anew && order.schema == parent.manifest.schema;
        if resent > 0 && !keeps_rows {
            return stale("that would replace lost shares and change rows too");
        }
        Ok((change, resent > 0 || order.is_empty(&parent.manifest)))
    }

    /// The snapshot of a merge that has ended here, once this party holds all of it durably.
    pub(super) async fn vouch_for(
        self: &Arc<Self>,
        order: &MergeCommand,
        time_s: u64,
    ) -> Result<Snapshot, Failure> {
        let unavailable = |why: &str| Failure::Unavailable(why.into());
        let Some(Step::Whole(draft)) = self.merges.result(&order.job_name()) else {
            return Err(unavailable("that merge has not ended here"));
        };
        let mut snapshot = Snapshot { time_s, ..draft.snapshot.clone() };
        // A revision is made under its origin's schema, which may be of an earlier format than the entry's.
        let format = match snapshot.manifest.schema == draft.schema.id {
            true => draft.schema.format(),
            false => self.ledger.schema_of(&snapshot.manifest).await?.format(),
        };
        if format >= Change::NUMBERED_FORMAT && snapshot.change != Change::default() {
            snapshot.change.format = format;
            snapshot.change.keeps_manifest = self
                .ledger
                .log
                .history()
                .snapshot(order.parent.number)
                .is_some_and(|it| it.manifest == snapshot.manifest);
        }
        if !self.ledger.intake.not_passed(order.pending_changes.clone()).is_empty() {
            return Err(unavailable("a hospital has abandoned what that merge was for"));
        }
        self.ledger.check_leaving_out(&snapshot.change).await?;
        let raw = snapshot.change.added.iter().flat_map(|batch| &batch.manifest.datasets);
        let new = raw.chain(&draft.written);
        // Before the look at the shares, so that none of them can be deleted after it.
        // An erasure counts among the merges that are signed for one number, though it may have no timeline.
        let merge = order.erasure.is_some().then(|| order.folder());
        let folders = new.clone().map(|dataset| dataset.folder).chain(merge).collect();
        let number = snapshot.position().number;
        self.ration_empty_entries(number, draft.changes_no_row && snapshot.change == Change::default())?;
        self.record_signature(number, folders).await?;
        if number == 1 {
            self.ledger
                .parts
                .term
                .write(&[(FIRST_SNAPSHOT_KEY, Some(&encode(&snapshot.position())))])
                .await?;
        }
        self.repair.await_restored().await?;
        self.ledger.restore_schemas(trefoil_store::Depth::Names).await?;
        self.ledger.parts.schemas.store(&draft.schema).await?;
        let timelines = if draft.changes_no_row { &[][..] } else { &snapshot.manifest.datasets };
        let kept = timelines.iter().filter(|&timeline| !new.clone().any(|it| it == timeline));
        if !self.repair.restore(&new.clone().chain(kept).cloned().collect::<Vec<_>>()).await? {
            return Err(unavailable("some shares of the proposed snapshot are lost"));
        }
        Ok(snapshot)
    }

    pub(super) async fn sign(
        self: &Arc<Self>,
        order: &MergeCommand,
        time_s: u64,
    ) -> Result<Signature, Failure> {
        self.check_time(time_s).await?;
        Ok(self.ledger.log.sign(&self.vouch_for(order, time_s).await?).await?)
    }

    /// Whether both holders have lost a share that a job of this merge has stored, or all three its record.
    pub(super) fn has_lost_draft(&self, order: &MergeCommand) -> bool {
        self.ledger.custodian.is_spoiled(order.folder())
    }

    /// Frees the disk of a merge that has failed. What may have been signed stays until its number
    /// is taken, since a signature cannot be called back.
    pub(super) async fn abandon(&self, order: &MergeCommand) -> Result<(), Failure> {
        self.ledger.parts.jobs.end_merges(|folder| folder == order.folder());
        self.merges.stop_all(|name| name.0 == order.folder());
        self.abandon_key_check(order);
        let forgotten = self.ledger.forget_order(order).await;
        for folder in order.folders() {
            self.collector.discard(folder).await?;
        }
        self.ledger.custodian.close_draft(order.folder());
        forgotten
    }
}

fn lost_sources() -> Failure {
    Failure::Unavailable("some shares that the merge reads are lost".into())
}

fn commitments_in(outcome: Outcome) -> OwnCommitments {
    let stored = |delivery| match delivery {
        Delivery::Stored(commitments) => commitments,
        Delivery::Shares(_) => unreachable!("a merge's outputs are stored"),
    };
    outcome.groups.into_iter().map(|chunks| chunks.into_iter().map(stored).collect()).collect()
}
