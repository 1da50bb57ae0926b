//! What a merge reads, and in which of its jobs. Every party works that out for itself, from its own log.
//!
//! The rows of a snapshot are always what its raw batches give, each hospital's in their turn: a batch's lists take
//! rows out of that hospital's earlier batches, and a standing list of patients out of all. The old timelines are
//! only a short way there.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_ingest::{
    BATCHES_IN_LAST_JOB, BATCHES_PER_JOB, Corrections, Merge, Source, Stamp, can_correct_timelines,
    ownerless_tables,
};
use trefoil_store::upload::Failure;
use trefoil_store::{
    Batch, BatchKind, BatchName, Change, Dataset, History, Manifest, RecordedSchema, SchemaId, Unerased,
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

    /// Whether its lists apply to the rows of `other`.
    pub(super) fn reaches(&self, other: &Input) -> bool {
        self.hospital() == other.hospital() && other.stamp < self.stamp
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
    /// If there are any, `old` is a part with the new timelines, and the job only builds these structures.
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
            let is_at_once = !self.last.old.as_ref().is_some_and(Input::has_rows)
                && trefoil_ingest::is_sorted_at_once(self.last.batches.iter().map(rows).collect());
            let most = if is_at_once { BATCHES_PER_JOB } else { BATCHES_IN_LAST_JOB };
            match trefoil_ingest::next_part(&mut self.last.batches, most, rows) {
                Some(batches) => Some(Job { batches, ..Job::default() }),
                None if trefoil_ingest::is_better_sorted(self.last.batches.iter().map(rows)) => {
                    self.part_for_seeds(target)
                }
                None => None,
            }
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
            has_part: self.datasets().iter().any(Dataset::has_secret_salts),
        };
        let (old, batches) = (self.old.as_ref(), Vec::from_iter(self.batches.iter().map(Input::source)));
        trefoil_ingest::corrected_graph(
            &target.version.schema,
            old.map(Input::source),
            &batches,
            &corrections,
        )
    }

    /// All datasets of the old snapshot. The merge may leave its structures as they are.
    pub(super) fn old_datasets(&self) -> Vec<Dataset> {
        self.old.iter().flat_map(|old| old.manifest.datasets.clone()).collect()
    }

    /// The datasets of the old snapshot's structures. A merge that keeps any up numbers these last.
    pub(super) fn old_structures(&self) -> Vec<Dataset> {
        self.old.iter().flat_map(|old| &old.manifest.datasets[old.rows().len()..]).cloned().collect()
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

    /// The `wanted` batches of the newest snapshot. Each comes with whether it stays in the next.
    pub(super) async fn live(
        &mut self,
        change: &Change,
        wanted: impl Fn(&Batch) -> bool,
    ) -> Result<Vec<(Input, bool)>, Failure> {
        let (batches, taken_out) = {
            let history = self.ledger.log.history();
            // A night wants few of all the years' batches, so that is asked first.
            let live =
                history.batches().map(|(it, _)| it).filter(|it| wanted(it) && history.is_live(&it.name));
            (Vec::from_iter(live.cloned()), history.taken_out_by(change))
        };
        let stay = Vec::from_iter(batches.iter().map(|it| !taken_out.contains(&it.name)));
        Ok(self.logged(batches).await?.into_iter().zip(stay).collect())
    }

    /// Reads these batches of the log.
    pub(super) async fn logged(&mut self, batches: Vec<Batch>) -> Result<Vec<Input>, Failure> {
        let mut inputs = Vec::new();
        for batch in batches {
            let stamp = {
                let history = self.ledger.log.history();
                stamp_of(&history, &batch, 0, history.stands(&batch.name))
            };
            inputs.push(self.read(batch.manifest, Some(stamp)).await?);
        }
        Ok(inputs)
    }
}

/// The earlier raw batches that a merge reads for one hospital's change.
struct Reads {
    /// All batches of these hospitals, or of all, but for the `spent` lists.
    whole: Option<BTreeSet<u32>>,
    spent: BTreeSet<BatchName>,
    own_lists: bool,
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
        let mut sources = &lost.batches - withdrawn;
        sources.retain(|name| self.log.history().is_live(name));
        if let Ok(Reads { whole, spent, own_lists }) = self.reads(pending, withdrawn, lost.timelines).await {
            let history = self.log.history();
            let is_own_list =
                |name: &BatchName| history.standing_lists(pending.name().hospital).any(|it| it == name);
            let is_merged_again =
                |name: &BatchName| whole.as_ref().is_none_or(|it| it.contains(&name.hospital));
            sources.retain(|name| {
                is_merged_again(name) && !spent.contains(name) || own_lists && is_own_list(name)
            });
        }
        sources
    }

    async fn reads(
        self: &Arc<Self>,
        pending: &PendingChange,
        withdrawn: &BTreeSet<BatchName>,
        are_timelines_lost: bool,
    ) -> Result<Reads, Failure> {
        let withdraws = !pending.taken_out(&self.log.history()).is_empty();
        let parent = self.newest_known().manifest;
        let (target, mut added) = (self.targets_after(&parent).await?.unchanged, Vec::new());
        if let PendingChange::Add(batch) = pending {
            let stamp = Stamp { hospital: batch.name.hospital, turn: 0 };
            added.push(Reader::new(self, &target).read(batch.manifest.clone(), Some(stamp)).await?);
        }
        let withdrawn = withdrawn.iter().filter(|_| withdraws).cloned().collect();
        let mut whole = match withdraws && are_timelines_lost {
            true => None,
            false => self.merged_again(&parent, &withdrawn, &added, &target).await?,
        };
        let keyed = added.iter().filter(|it| it.has_keys_without_owners(&target)).filter_map(Input::hospital);
        whole.iter_mut().for_each(|whole| whole.extend(keyed.clone()));
        // The check of keys reads all of the sender's own batches.
        let mut spent = self.spent_lists(&parent, &target);
        spent.retain(|list| list.hospital != pending.name().hospital);
        Ok(Reads { whole, spent, own_lists: added.iter().any(Input::has_rows) })
    }

    /// The hospitals whose rows all leave the `parent`'s timelines, and whose batches are merged in again. `None` if all
    /// batches must be merged anew.
    ///
    /// A timeline's row says whose it is, but not which batch it came in. Where it does not say even that, all hospitals with
    /// rows in that table leave together.
    async fn merged_again(
        self: &Arc<Self>,
        parent: &Manifest,
        withdrawn: &BTreeSet<BatchName>,
        added: &[Input],
        target: &Arc<RecordedSchema>,
    ) -> Result<Option<BTreeSet<u32>>, Failure> {
        let mut hospitals = self.rematched(parent, target, |_| true).await?;
        hospitals.extend(withdrawn.iter().map(|name| name.hospital));
        let needs_batches = |it: &&Input| !can_correct_timelines(it.source(), &target.version.schema);
        hospitals.extend(added.iter().filter(needs_batches).filter_map(Input::hospital));
        if hospitals.is_empty() {
            return Ok(Some(hospitals));
        }
        if parent.schema != target.id
            && self.schema_of(parent).await?.version.record() != target.version.record()
        {
            return Ok(None);
        }
        let batches = Reader::new(self, target).live(&Change::default(), |_| true).await?;
        let mut senders = BTreeMap::<_, BTreeSet<u32>>::new();
        for (batch, _) in &batches {
            ownerless_tables(batch.source())
                .for_each(|it| senders.entry(it).or_default().extend(batch.hospital()));
        }
        while let Some(more) =
            senders.values().find(|it| !it.is_disjoint(&hospitals) && !it.is_subset(&hospitals))
        {
            hospitals.extend(more);
        }
        Ok(Some(hospitals))
    }

    /// What the snapshot after the newest is made from, whose timelines are the `parent`'s.
    pub(super) async fn sources(
        self: &Arc<Self>,
        parent: &Manifest,
        change: &Change,
        target: &Arc<RecordedSchema>,
        anew: bool,
    ) -> Result<Sources, Failure> {
        let mut reader = Reader::new(self, target);
        let added = reader.added(change).await?;
        let taken_out = self.log.history().taken_out_by(change);
        // Before the first batch, the schema need not follow from the parent's.
        let hospitals = match anew || !self.has_had_a_batch() {
            true => None,
            false => self.merged_again(parent, &taken_out, &added, target).await?,
        };
        let leaves = |hospital| hospitals.as_ref().is_none_or(|it| it.contains(&hospital));
        let (again, mut last) = (reader.live(change, |it| leaves(it.name.hospital)).await?, Job::default());
        let staying = reader.live(change, |it| !again.is_empty() && !leaves(it.name.hospital)).await?;
        let do_rows_stay = match again.is_empty() {
            true => hospitals.is_some() && parent.rows() > 0,
            false => staying.iter().any(|(batch, _)| batch.has_rows()),
        };
        if do_rows_stay {
            let is_for_timelines =
                |batch: &&Input| batch.has_entries() && !batch.hospital().is_some_and(leaves);
            last.old = Some(reader.read(parent.clone(), None).await?);
            last.lists = added.iter().filter(is_for_timelines).cloned().collect();
            last.leaving = again.iter().map(|(batch, _)| batch.clone()).collect();
            last.staying = staying.into_iter().map(|(batch, _)| batch).collect();
        } else {
            last.old = Some(reader.read(Manifest::empty(target), None).await?);
        }
        // Stored rows have lost the patients of spent lists already, so those are read only for new rows.
        let spent = if again.is_empty() { BTreeSet::new() } else { self.spent_lists(parent, target) };
        let standing: BTreeSet<_> = {
            let history = self.log.history();
            let senders = added.iter().filter(|it| it.has_rows()).filter_map(Input::hospital);
            senders.flat_map(|it| history.standing_lists(it)).cloned().collect()
        };
        let is_read = |Batch { name, .. }: &Batch| {
            leaves(name.hospital) && !spent.contains(name) || standing.contains(name)
        };
        let read = reader.live(change, is_read).await?.into_iter();
        last.batches = read.filter_map(|(batch, stays)| stays.then_some(batch)).chain(added).collect();
        Ok(Sources::of(last))
    }

    /// The opt-out lists whose patients no stored batch has any more. Their hospitals could withdraw them, and no row would
    /// come back. Under another schema, or an earlier format, they may name rows that they have missed.
    fn spent_lists(&self, parent: &Manifest, target: &RecordedSchema) -> BTreeSet<BatchName> {
        if parent.schema != target.id || target.format() < Change::STANDING_LISTS_FORMAT {
            return BTreeSet::new();
        }
        let history = self.log.history();
        // Batches lose the lists in their turn.
        let mut first_turns = BTreeMap::new();
        for Unerased { batch, list_turn, .. } in history.unerased() {
            let first = first_turns.entry(batch.name.hospital).or_insert(list_turn);
            *first = list_turn.min(*first);
        }
        let lists =
            history.hospitals().flat_map(|it| history.standing_lists(it)).filter_map(|it| history.batch(it));
        let is_spent = |list: &&Batch| {
            first_turns.get(&list.name.hospital).is_none_or(|&first| history.turn_of(list, 0) < first)
        };
        lists.map(|(list, _)| list).filter(is_spent).map(|list| list.name.clone()).collect()
    }

    /// What the snapshot with this number is made from again: its batches, and the lists of patients. Those of later
    /// schemas have been erased from the batches by then.
    pub(super) async fn sources_of_revision(
        self: &Arc<Self>,
        number: u64,
        target: &Arc<RecordedSchema>,
    ) -> Result<Sources, Failure> {
        let mut reader = Reader::new(self, target);
        let batches = batches_of_revision(&self.log.history(), number, target.id.version)?;
        let batches = reader.logged(batches).await?;
        let old = Some(reader.read(Manifest::empty(target), None).await?);
        Ok(Sources::of(Job { old, batches, ..Job::default() }))
    }
}

/// The batches of the snapshot with this number, and the later lists of patients up to this `version` of the schema.
fn batches_of_revision(history: &History, number: u64, version: u32) -> Result<Vec<Batch>, Failure> {
    let mut batches = Vec::new();
    for (batch, fate) in history.batches().filter(|(_, fate)| fate.withdrawn.is_none()) {
        let is_list = batch.kind == BatchKind::Patients;
        let is_later_list = is_list && fate.added.number > number && batch.manifest.schema.version <= version;
        match (history.was_in(&batch.name, number) || is_later_list, history.is_stored(&batch.name)) {
            (true, true) => batches.push(batch.clone()),
            // A list is discarded only once no stored batch has its patients.
            (true, false) if !is_list => {
                return Err(Failure::Unavailable(format!(
                    "snapshot {number} had {}, which is discarded",
                    batch.name
                )));
            }
            _ => {}
        }
    }
    Ok(batches)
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
