//! What a merge reads, and in which of its jobs. Every party works that out for itself, from its own log.
//!
//! The rows of a snapshot are always what its raw batches give, each hospital's in their turn: a batch's lists take
//! rows out of that hospital's earlier batches, and a standing list of patients out of all. The old timelines are
//! only a short way there.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_ingest::{BATCHES_IN_LAST_JOB, BATCHES_PER_JOB, Corrections, Merge, Source, Stamp};
use trefoil_store::upload::Failure;
use trefoil_store::{
    Batch, BatchKind, BatchName, Change, Dataset, History, Manifest, RecordedSchema, SchemaId,
};

use super::Ledger;
use super::intake::PendingChange;
use super::progress::Part;

/// Stored rows, and the schema that they are encoded under.
#[derive(Clone)]
pub(super) struct Input {
    pub(super) manifest: Arc<Manifest>,
    recorded: Arc<RecordedSchema>,
    /// A timeline has none, nor has a part that no further list applies to.
    stamp: Option<Stamp>,
}

impl Input {
    pub(super) fn source(&self) -> Source<'_> {
        Source { schema: &self.recorded.version.schema, sizes: &self.manifest.sizes }
    }

    /// Its datasets without those of its lists.
    pub(super) fn rows(&self) -> &[Dataset] {
        &self.manifest.datasets[..self.source().schema.table_groups.len()]
    }

    fn has_rows(&self) -> bool {
        self.rows().iter().any(|dataset| !dataset.chunks.is_empty())
    }

    fn has_entries(&self) -> bool {
        self.manifest.datasets[self.rows().len()..].iter().any(|list| !list.chunks.is_empty())
    }

    pub(super) fn hospital(&self) -> Option<u32> {
        self.stamp.map(|stamp| stamp.hospital)
    }

    pub(super) fn stamped(&self) -> (Source<'_>, Stamp) {
        (self.source(), self.stamp.expect("a raw batch has a stamp"))
    }
}

/// What one job reads.
#[derive(Clone, Default)]
pub(super) struct Job {
    /// The old timelines. A job that makes a part has none.
    old: Option<Input>,
    batches: Vec<Input>,
    /// The batches whose lists apply to the old timelines, or in a part to its batches.
    lists: Vec<Input>,
    /// All batches that the old timelines have of some hospitals. They are not read, and their rows are taken out.
    leaving: Vec<Input>,
    /// If any leave, all others that the old timelines have.
    staying: Vec<Input>,
    /// It is read only for its salts, which give the seeds of shuffles.
    seeds: Option<Dataset>,
    /// If there are any, `old` is a part with all the rows, and the job only finishes these table groups.
    unfinished: Vec<usize>,
}

/// What a merge has yet to read.
#[derive(Clone, Default)]
pub(super) struct Sources {
    /// Its last job, but with all the batches that are left.
    last: Job,
    /// The batches whose lists apply to others among those.
    lists: Vec<Input>,
    /// For the part that is being made.
    stamp: Option<Stamp>,
}

impl Sources {
    /// The job that follows those that have made `parts`, and whether it leaves batches to later ones.
    pub(super) fn job_after(mut self, parts: Vec<Part>, target: &Arc<RecordedSchema>) -> (Job, bool) {
        for Part { manifest, unfinished, .. } in parts {
            let made = Input { manifest: manifest.into(), recorded: target.clone(), stamp: None };
            if !unfinished.is_empty() {
                return (Job { old: Some(made), unfinished, ..Job::default() }, false);
            }
            self.take_part(target);
            self.last.batches.push(Input { stamp: self.stamp, ..made });
        }
        match self.take_part(target) {
            Some(job) => (job, true),
            None => (self.last, false),
        }
    }

    /// Takes out what the next part is made from, if one is needed.
    fn take_part(&mut self, target: &RecordedSchema) -> Option<Job> {
        self.stamp = None;
        if self.lists.is_empty() {
            let rows = |batch: &Input| batch.manifest.rows();
            trefoil_ingest::next_part(&mut self.last.batches, BATCHES_IN_LAST_JOB, rows)
                .map(|batches| Job { batches, ..Job::default() })
        } else {
            Some(self.part_for_seeds(target).unwrap_or_else(|| self.corrected_part()))
        }
    }

    /// The seeds of shuffles cannot come from uploads. If there is nothing else, the smallest batch is first stored
    /// again, as a part.
    fn part_for_seeds(&mut self, target: &RecordedSchema) -> Option<Job> {
        if self.seeds().is_some() {
            return None;
        }
        let rows = |batch: &Input| {
            target
                .version
                .schema
                .tables
                .iter()
                .map(|table| batch.source().rows_of(&table.name))
                .sum::<usize>()
        };
        let sized = self.last.batches.iter().map(rows).zip(0..);
        let (_, smallest) = sized.filter(|&(rows, _)| rows > 0).min()?;
        let batch = self.last.batches.remove(smallest);
        self.stamp = batch.stamp;
        Some(Job { batches: vec![batch], ..Job::default() })
    }

    fn seeds(&self) -> Option<Dataset> {
        self.last.datasets().into_iter().find(Dataset::has_secret_salts)
    }

    /// All batches of some hospitals that have lists, or else the earliest of one.
    fn corrected_part(&mut self) -> Job {
        let (seeds, left, mut batches) = (self.seeds(), &mut self.last.batches, Vec::<Input>::new());
        left.sort_by_key(|batch| batch.stamp);
        for hospital in BTreeSet::from_iter(self.lists.iter().map(Input::hospital)) {
            let count = left.iter().filter(|batch| batch.hospital() == hospital).count();
            if !batches.is_empty() && batches.len() + count > BATCHES_PER_JOB {
                break;
            }
            batches.extend(left.extract_if(.., |batch| batch.hospital() == hospital).take(BATCHES_PER_JOB));
            if count > BATCHES_PER_JOB {
                self.stamp = batches[0].stamp;
            }
        }
        let is_taken = |list: &mut Input| batches.iter().any(|batch| batch.stamp == list.stamp);
        let lists = self.lists.extract_if(.., is_taken).collect();
        Job { batches, lists, seeds, ..Job::default() }
    }
}

impl Job {
    pub(super) fn merge_into(&self, target: &RecordedSchema) -> Merge {
        if let Some(rows) = self.old.as_ref().filter(|_| !self.unfinished.is_empty()) {
            return trefoil_ingest::finishing_graph(
                &target.version.schema,
                &rows.manifest.sizes,
                &self.unfinished,
            );
        }
        let corrections = Corrections {
            stamps: self.batches.iter().map(|batch| batch.stamp.filter(|_| self.old.is_none())).collect(),
            lists: self.lists.iter().map(Input::stamped).collect(),
            leaving: self.leaving.iter().map(Input::stamped).collect(),
            staying: self.staying.iter().map(Input::source).collect(),
        };
        let (old, batches) = (self.old.as_ref(), Vec::from_iter(self.batches.iter().map(Input::source)));
        trefoil_ingest::corrected_graph(
            &target.version.schema,
            old.map(Input::source),
            &batches,
            &corrections,
        )
    }

    /// All datasets of the old snapshot. The merge reads none of its stored sets, but may leave them as they are.
    pub(super) fn old_datasets(&self) -> Vec<Dataset> {
        self.old.iter().flat_map(|old| old.manifest.datasets.clone()).collect()
    }

    /// In the order in which the merge numbers them.
    pub(super) fn datasets(&self) -> Vec<Dataset> {
        let rows = self.old.iter().chain(&self.batches).flat_map(Input::rows);
        let lists = self.lists.iter().flat_map(|batch| &batch.manifest.datasets);
        rows.chain(lists).chain(&self.seeds).cloned().collect()
    }
}

/// For a batch of the log, or one that has this `place` in the next entry.
fn stamp_of(history: &History, batch: &Batch, place: usize, stands: bool) -> Stamp {
    let stamp = Stamp { hospital: batch.name.hospital, turn: history.turn_of(batch, place) };
    if stands { stamp.standing() } else { stamp }
}

/// Years of batches take turns among their versions of the schema, and each version is parsed once.
pub(super) struct Reader<'a> {
    ledger: &'a Arc<Ledger>,
    schemas: BTreeMap<(u32, SchemaId), Arc<RecordedSchema>>,
}

impl<'a> Reader<'a> {
    pub(super) fn new(ledger: &'a Arc<Ledger>, target: &Arc<RecordedSchema>) -> Self {
        Reader { ledger, schemas: [((Manifest::FORMAT, target.id), target.clone())].into() }
    }

    pub(super) async fn read(&mut self, manifest: Manifest, stamp: Option<Stamp>) -> Result<Input, Failure> {
        let recorded = match self.schemas.entry((manifest.format, manifest.schema)) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => new.insert(self.ledger.schema_of(&manifest).await?).clone(),
        };
        Ok(Input { manifest: manifest.into(), recorded, stamp })
    }

    pub(super) async fn added(&mut self, change: &Change) -> Result<Vec<Input>, Failure> {
        let mut added = Vec::new();
        for (place, batch) in change.added.iter().enumerate() {
            self.ledger.schema_of_batch(batch).await?;
            let stands = change.makes_stand(batch);
            let stamp = stamp_of(&self.ledger.log.history(), batch, place, stands);
            added.push(self.read(batch.manifest.clone(), Some(stamp)).await?);
        }
        Ok(added)
    }

    /// The batches of the newest snapshot that are `wanted`, given when they were added. Each comes with whether it stays in the next.
    pub(super) async fn live(
        &mut self,
        change: &Change,
        wanted: impl Fn(&Batch, u64) -> bool,
    ) -> Result<Vec<(Input, bool)>, Failure> {
        let batches: Vec<_> = {
            let history = self.ledger.log.history();
            let batches = history
                .batches()
                .filter(|(it, fate)| fate.withdrawn.is_none() && wanted(it, fate.added.number));
            batches
                .map(|(batch, _)| (batch.clone(), stamp_of(&history, batch, 0, history.stands(&batch.name))))
                .collect()
        };
        let mut inputs = Vec::new();
        for (batch, stamp) in batches {
            inputs.push((
                self.read(batch.manifest, Some(stamp)).await?,
                !change.withdrawn.contains(&batch.name),
            ));
        }
        Ok(inputs)
    }
}

/// The earlier raw batches that a merge reads for one hospital's change.
enum Reads {
    NoBatch,
    OwnLists,
    OwnBatches,
    AllBatches,
}

/// What both holders have lost a share of.
pub(super) struct Lost {
    pub(super) batches: BTreeSet<BatchName>,
    /// Those of the newest snapshot.
    pub(super) timelines: bool,
}

impl Ledger {
    /// Those of the `lost` batches that the merge of this change would read, in an entry that takes out the `withdrawn` ones.
    pub(super) async fn lost_sources_of(
        self: &Arc<Self>,
        pending: &PendingChange,
        withdrawn: &BTreeSet<BatchName>,
        lost: &Lost,
    ) -> BTreeSet<BatchName> {
        if lost.batches.is_empty()
            || matches!(pending, PendingChange::Resend { .. })
            || pending.is_settled_in(&self.log.history())
        {
            return BTreeSet::new();
        }
        let reads = self.reads(pending, withdrawn, lost.timelines).await.unwrap_or(Reads::AllBatches);
        let (history, mut sources) = (self.log.history(), &lost.batches - withdrawn);
        sources.retain(|name| match reads {
            Reads::NoBatch => false,
            Reads::OwnLists => history.standing_lists(pending.name().hospital).any(|it| it == name),
            Reads::OwnBatches => name.hospital == pending.name().hospital,
            Reads::AllBatches => true,
        });
        sources
    }

    async fn reads(
        self: &Arc<Self>,
        pending: &PendingChange,
        withdrawn: &BTreeSet<BatchName>,
        are_timelines_lost: bool,
    ) -> Result<Reads, Failure> {
        let parent = self.newest_known().manifest;
        let target = self.targets_after(&parent).await?.unchanged;
        let (mut reader, mut job, mut reads) = (Reader::new(self, &target), Job::default(), Reads::NoBatch);
        if let PendingChange::Add(batch) = pending {
            let added = reader.read(batch.manifest.clone(), None).await?;
            if added.has_rows() {
                reads =
                    if added.has_keys_without_owners(&target) { Reads::OwnBatches } else { Reads::OwnLists };
            }
            job.lists.extend(added.has_entries().then_some(added));
        }
        if pending.withdrawn().is_some() {
            let leaves = |batch: &Batch, _| withdrawn.iter().any(|it| it.hospital == batch.name.hospital);
            job.leaving = reader.live(&Change::default(), leaves).await?.into_iter().map(|it| it.0).collect();
            reads = if are_timelines_lost { Reads::AllBatches } else { Reads::OwnBatches };
        }
        let anew = self.must_rematch(&parent, &target, |_| true).await?;
        Ok(if !anew && job.can_start_from(&parent, &target) { reads } else { Reads::AllBatches })
    }

    /// What the snapshot after the newest is made from, whose timelines are the `parent`'s.
    ///
    /// A timeline's row says whose it is, but not which batch it came in. So for a withdrawal all rows of the hospital
    /// leave, and its other batches are merged in again. Where rows do not say even that, all batches are merged anew.
    pub(super) async fn sources(
        self: &Arc<Self>,
        parent: &Manifest,
        change: &Change,
        target: &Arc<RecordedSchema>,
        anew: bool,
    ) -> Result<Sources, Failure> {
        let mut reader = Reader::new(self, target);
        let added = reader.added(change).await?;
        let leaves = |hospital| change.withdrawn.iter().any(|name| name.hospital == hospital);
        let is_for_timelines = |batch: &&Input| batch.has_entries() && !batch.hospital().is_some_and(leaves);
        let mut last =
            Job { lists: added.iter().filter(is_for_timelines).cloned().collect(), ..Job::default() };
        let mut again = reader.live(change, |batch, _| leaves(batch.name.hospital)).await?;
        last.leaving = again.iter().map(|(batch, _)| batch.clone()).collect();
        let anew = anew || self.must_rematch(parent, target, |_| true).await?;
        // Before the first batch, the schema need not follow from the parent's.
        if anew || !self.has_had_a_batch() || !last.can_start_from(parent, target) {
            (last, again) = (Job::default(), reader.live(change, |_, _| true).await?);
            last.old = Some(reader.read(Manifest::empty(target), None).await?);
        } else {
            last.old = Some(reader.read(parent.clone(), None).await?);
            let staying =
                reader.live(change, |it, _| !last.leaving.is_empty() && !leaves(it.name.hospital)).await?;
            last.staying = staying.into_iter().map(|(batch, _)| batch).collect();
            // The old timelines have lost those patients already, so these lists are for the new rows alone.
            let standing: BTreeSet<_> = {
                let history = self.log.history();
                let senders = added.iter().filter(|it| it.has_rows()).filter_map(Input::hospital);
                senders.filter(|&it| !leaves(it)).flat_map(|it| history.standing_lists(it)).cloned().collect()
            };
            again.extend(reader.live(change, |it, _| standing.contains(&it.name)).await?);
        }
        last.batches =
            again.into_iter().filter_map(|(batch, stays)| stays.then_some(batch)).chain(added).collect();

        Ok(Sources::of(last))
    }

    /// What the snapshot with this number is made from again: its batches, and the lists of patients. Those of later
    /// schemas have been erased from the batches by then.
    pub(super) async fn sources_of_revision(
        self: &Arc<Self>,
        number: u64,
        target: &Arc<RecordedSchema>,
    ) -> Result<Sources, Failure> {
        let mut reader = Reader::new(self, target);
        let is_wanted = |batch: &Batch, added| {
            added <= number
                || batch.kind == BatchKind::Patients && batch.manifest.schema.version <= target.id.version
        };
        let batches =
            reader.live(&Change::default(), is_wanted).await?.into_iter().map(|(batch, _)| batch).collect();
        let old = Some(reader.read(Manifest::empty(target), None).await?);
        Ok(Sources::of(Job { old, batches, ..Job::default() }))
    }
}

impl Sources {
    /// For a merge that could be this one job, if it had no limits and none of its batches corrected another.
    fn of(last: Job) -> Self {
        let mut earliest = BTreeMap::new();
        for batch in &last.batches {
            let stamp = earliest.entry(batch.hospital()).or_insert(batch.stamp);
            *stamp = batch.stamp.min(*stamp);
        }
        let applies = |batch: &&Input| batch.has_entries() && earliest[&batch.hospital()] < batch.stamp;
        Sources { lists: last.batches.iter().filter(applies).cloned().collect(), last, stamp: None }
    }
}

impl Job {
    /// Whether its lists and withdrawals can be applied to the `parent`'s timelines, and that is the cheaper way.
    fn can_start_from(&self, parent: &Manifest, target: &RecordedSchema) -> bool {
        let leaving_rows: usize = self.leaving.iter().map(|batch| batch.manifest.rows()).sum();
        let can_withdraw = parent.schema == target.id
            && 2 * leaving_rows <= parent.rows()
            && self.leaving.iter().all(|batch| trefoil_ingest::can_leave_timelines(batch.source()));
        (self.leaving.is_empty() || can_withdraw)
            && (self.lists.is_empty() || parent.rows() > 0)
            && self
                .lists
                .iter()
                .all(|batch| trefoil_ingest::can_correct_timelines(batch.source(), &target.version.schema))
    }
}
