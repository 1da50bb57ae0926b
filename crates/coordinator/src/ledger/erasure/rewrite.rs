//! Which batches one entry rewrites, and what its job reads. Every party works that out from its own log.
//!
//! A deletion is known to be a patient's only by the earlier row that it names. So a hospital's batches lose a list from
//! the newest to the oldest, and a job reads the keys of the batches that are older than its own. It reads the lists that
//! those still have to lose too, so that no row passes for one that stays only because its batch rests.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_gates::Graph;
use trefoil_gates::rows::Shuffles;
use trefoil_ingest::{BATCHES_PER_JOB, Erasing, RawBatch, RewriteSize, Source, needs_earlier_batches};
use trefoil_store::upload::Failure;
use trefoil_store::{
    Batch, BatchKind, BatchName, Dataset, History, Manifest, RecordedSchema, SchemaId, encode,
};

use crate::ledger::Ledger;
use crate::ledger::proposer::{BATCH_BYTES_PER_MERGE, random_number};

/// One entry rewrites no more batches, and reads no more lists.
pub(super) const BATCHES_PER_REWRITE: usize = 512;
/// The proposer adds no batch to a rewrite of so many rows, since uploads wait for it and both sharings need room. Nor does
/// it add a set to one that reads the keys of so many earlier rows, or of so many earlier batches.
const ROWS_PER_REWRITE: usize = 1 << 24;
const EARLIER_BATCHES_PER_REWRITE: usize = 1024;

/// The newest schema as lists see it, and those of the stored batches of the hospitals that have anything to rewrite.
pub(super) struct Schemas {
    pub newest: Arc<RecordedSchema>,
    by_id: BTreeMap<SchemaId, Arc<RecordedSchema>>,
    /// A timeline whose salts give the seeds of shuffles. A network without rows has none.
    seeds: Option<Dataset>,
}

impl Schemas {
    pub async fn read(ledger: &Arc<Ledger>, parent: &Manifest) -> Result<Self, Failure> {
        let ids = {
            let history = ledger.log.history();
            let hospitals = BTreeSet::from_iter(history.unerased_batches().map(|it| it.name.hospital));
            let own = hospitals.into_iter().flat_map(|it| history.batches_of(it)).map(|(batch, _)| batch);
            BTreeSet::from_iter(own.filter(|it| history.is_stored(&it.name)).map(|it| it.manifest.schema))
        };
        let seeds = parent.datasets.iter().find(|it| it.has_secret_salts()).cloned();
        let newest = ledger.for_lists(ledger.schema_of(parent).await?).await?;
        let mut by_id = BTreeMap::new();
        for id in ids {
            by_id.insert(id, ledger.schema_named(id).await?);
        }
        Ok(Self { newest, by_id, seeds })
    }

    fn shuffles(&self) -> Shuffles {
        if self.seeds.is_some() { Shuffles::WhereCheaper } else { Shuffles::Never }
    }

    /// `None` if the log has grown since they were read.
    fn source<'a>(&'a self, batch: &'a Batch) -> Option<Source<'a>> {
        let schema = &self.by_id.get(&batch.manifest.schema)?.version.schema;
        Some(Source { schema, sizes: &batch.manifest.sizes })
    }
}

/// A batch in a rewrite.
pub(super) struct Member {
    pub batch: Batch,
    pub set: usize,
    turn: usize,
    /// Whether it has deletions whose keys lack the patient.
    needs_earlier: bool,
}

/// What one entry rewrites. Batches for which the same lists are read form a *set*, so no set has two hospitals.
pub(super) struct Rewrite {
    pub schemas: Schemas,
    /// By name, once it is complete.
    pub batches: Vec<Member>,
    /// Each with the number of its set. The lists of a set are in their turn, and a list may be in several sets.
    pub lists: Vec<(Batch, usize)>,
    /// The batches that are only read, each with whether it may have the patients of its set.
    earlier: Vec<(Member, bool)>,
    /// By the names of their lists.
    sets: BTreeMap<Vec<BatchName>, usize>,
    /// Its plan, and the most that this may be if there are several batches.
    size: RewriteSize,
    most_steps: usize,
    /// [`needs_earlier_batches`], by the schemas of a batch and of its lists, and by which of its datasets have rows.
    known_needs: BTreeMap<(SchemaId, SchemaId, Vec<bool>), bool>,
}

/// What the proposer's choice has so far.
#[derive(Default)]
struct Load {
    bytes: usize,
    rows: usize,
    earlier_rows: usize,
    earlier_batches: usize,
    /// The first lists of the sets that read those.
    readers: BTreeSet<BatchName>,
}

impl Rewrite {
    fn empty(schemas: Schemas, most_steps: usize) -> Self {
        let (batches, lists, earlier, sets, known_needs) = Default::default();
        let size = RewriteSize::new(schemas.shuffles());
        Self { schemas, batches, lists, earlier, sets, size, most_steps, known_needs }
    }

    /// That of the batches with these names, if each has lists to lose, none is out of turn, and one job can take them all.
    pub fn of(history: &History, schemas: Schemas, names: &[BatchName]) -> Option<Self> {
        let (mut rewrite, wanted) =
            (Self::empty(schemas, RewriteSize::MOST_STEPS), BTreeSet::from_iter(names));
        for hospital in BTreeSet::from_iter(names.iter().map(|it| it.hospital)) {
            rewrite.add_of(history, hospital, |batch, _, _| wanted.contains(&batch.name));
        }
        rewrite.batches.sort_by(|one, other| one.batch.name.cmp(&other.batch.name));
        if names.is_empty() || !rewrite.batches.iter().map(|it| &it.batch.name).eq(names) {
            return None;
        }
        for set in 0..rewrite.sets.len() {
            rewrite.add_earlier(history, set)?;
        }
        Some(rewrite)
    }

    /// For the proposer: as many `due` batches of these `hospitals` as one entry rewrites, without the `spared` ones. Each
    /// degree of `doubt` halves the hospitals, and the plan.
    pub fn choose(
        history: &History,
        schemas: Schemas,
        hospitals: &[u32],
        (due, spared): (&BTreeSet<&BatchName>, &BTreeSet<BatchName>),
        doubt: u32,
    ) -> Vec<BatchName> {
        let (mut rewrite, mut load) =
            (Self::empty(schemas, RewriteSize::MOST_STEPS >> doubt), Load::default());
        let mut quota = (hospitals.len() >> doubt).max(1);
        for &hospital in hospitals {
            let own = newest_first(history, hospital);
            let oldest_due = own.iter().rfind(|it| due.contains(&it.name)).map(|it| history.turn_of(it, 0));
            let own_spared = spared.iter().filter(|it| it.hospital == hospital && history.is_stored(it));
            let own_spared = Vec::from_iter(own_spared.filter_map(|it| Some(history.batch(it)?.0)));
            // Any of them may be the one that keeps failing.
            let passed_over = if doubt > 0 { random_number() as usize % own.len().max(1) } else { 0 };
            let before = rewrite.batches.len();
            for first in [own.get(passed_over), own.first()].into_iter().flatten() {
                if rewrite.batches.len() > before {
                    break;
                }
                rewrite.add_of(history, hospital, |batch, lists, needs_earlier| {
                    let turn = history.turn_of(batch, 0);
                    // It does not rest if an older batch waits for it.
                    let is_due =
                        due.contains(&batch.name) || needs_earlier && oldest_due.is_some_and(|it| it < turn);
                    let reads_spared =
                        || needs_earlier && own_spared.iter().any(|it| precedes(history, it, batch));
                    is_due
                        && turn <= history.turn_of(first, 0)
                        && !spared.contains(&batch.name)
                        && !reads_spared()
                        && lists.iter().all(|it| !spared.contains(&it.name))
                        && load.admits(history, batch, needs_earlier)
                });
            }
            quota -= usize::from(rewrite.batches.len() > before);
            if quota == 0 {
                break;
            }
        }
        let mut names = Vec::from_iter(rewrite.batches.into_iter().map(|it| it.batch.name));
        names.sort();
        names
    }

    /// Adds those of a hospital's batches that are `wanted`, and whose turn has come, for as long as the job can take them.
    fn add_of(
        &mut self,
        history: &History,
        hospital: u32,
        mut wanted: impl FnMut(&Batch, &[&Batch], bool) -> bool,
    ) {
        // The lists that a later batch's deletions have yet to lose. None reaches past a refresh.
        let mut held = BTreeSet::new();
        let own = newest_first(history, hospital);
        for (&batch, furthest_behind) in own.iter().zip(furthest_behind(history, &own)) {
            let (lists, refresh) = (next_lists(history, batch), history.superseded_in(&batch.name));
            let Some(needs_earlier) = self.needs_earlier(batch, lists[0]) else { return };
            let lost = furthest_behind.filter(|_| needs_earlier).map(|it| lists_ahead_of(history, batch, it));
            // With more than a job reads, it goes without them. The earlier batches' next lists could be held by this one.
            let lost = lost.filter(|it| it.len() <= BATCHES_PER_JOB).unwrap_or_default();
            // Lists of another schema are first taken out of the earlier batches, whose next lists end with that schema.
            let is_taken = lost
                .iter()
                .copied()
                .chain(self.lists.first().map(|(it, _)| it))
                .all(|it| it.manifest.schema == lists[0].manifest.schema)
                && lists.iter().all(|list| !held.contains(&(refresh, &list.name)));
            let read = [&lost[..], &lists].concat();
            let is_taken = is_taken && wanted(batch, &read, needs_earlier);
            if is_taken && !self.add(history, batch, &read, needs_earlier) {
                return;
            }
            if needs_earlier {
                let left = history.lists_to_erase_from(batch).skip(if is_taken { lists.len() } else { 0 });
                held.extend(left.map(|list| (refresh, &list.name)));
            }
        }
    }

    fn needs_earlier(&mut self, batch: &Batch, list: &Batch) -> Option<bool> {
        let (source, of_list) = (self.schemas.source(batch)?, self.schemas.source(list)?.schema);
        let filled = source.sizes.table_groups.iter().map(|it| it.rows > 0).collect();
        let known = self.known_needs.entry((batch.manifest.schema, list.manifest.schema, filled));
        Some(
            *known.or_insert_with(|| {
                needs_earlier_batches(&self.schemas.newest.version.schema, of_list, source)
            }),
        )
    }

    /// Adds a batch with its `lists`, and returns whether the job can take it.
    fn add(&mut self, history: &History, batch: &Batch, lists: &[&Batch], needs_earlier: bool) -> bool {
        let names = Vec::from_iter(lists.iter().map(|it| it.name.clone()));
        let new_lists = if self.sets.contains_key(&names) { &[] } else { lists };
        let Some(size) = self.schemas.source(batch).map(|it| self.size.with(it)) else { return false };
        if self.batches.len() == BATCHES_PER_REWRITE
            || self.lists.len() + new_lists.len() > BATCHES_PER_REWRITE
            || !self.batches.is_empty() && size.steps > self.most_steps
        {
            return false;
        }
        let new = self.sets.len();
        let set = *self.sets.entry(names).or_insert(new);
        self.lists.extend(new_lists.iter().map(|&list| (list.clone(), set)));
        self.batches.push(Member {
            batch: batch.clone(),
            set,
            turn: history.turn_of(batch, 0),
            needs_earlier,
        });
        self.size = size;
        true
    }

    /// Adds the other batches that the deletions of this set apply to.
    fn add_earlier(&mut self, history: &History, set: usize) -> Option<()> {
        let own = || self.batches.iter().filter(|it| it.set == set);
        let mut readers = Vec::from_iter(own().filter(|it| it.needs_earlier).map(|it| &it.batch));
        // The newest before each refresh reaches all that the others do.
        readers.sort_by_cached_key(|it| Reverse(history.turn_of(it, 0)));
        readers.dedup_by_key(|it| history.superseded_in(&it.name));
        let Some(hospital) = readers.first().map(|it| it.name.hospital) else { return Some(()) };
        let lists = BTreeSet::from_iter(self.lists.iter().filter(|it| it.1 == set).map(|it| &it.0.name));
        for (batch, _) in history.batches_of(hospital) {
            if readers.iter().any(|it| precedes(history, batch, it))
                && own().all(|it| it.batch.name != batch.name)
            {
                self.schemas.source(batch)?;
                let is_suspect = history.lists_to_erase_from(batch).any(|it| lists.contains(&it.name));
                let turn = history.turn_of(batch, 0);
                self.earlier
                    .push((Member { batch: batch.clone(), set, turn, needs_earlier: false }, is_suspect));
            }
        }
        Some(())
    }

    /// In the order in which its [graph](Rewrite::graph) numbers them.
    pub fn datasets(&self) -> impl Iterator<Item = &Dataset> {
        let members = self.batches.iter().chain(self.earlier.iter().map(|(it, _)| it)).map(|it| &it.batch);
        members
            .chain(self.lists.iter().map(|(it, _)| it))
            .flat_map(|it| &it.manifest.datasets)
            .chain(&self.schemas.seeds)
    }

    pub fn graph(&self) -> Graph {
        let source =
            |batch| self.schemas.source(batch).expect("a batch is added only if its schema is known");
        let raw = |it: &Member, source| RawBatch { source, set: it.set, turn: it.turn };
        let erasing = Erasing {
            newest: &self.schemas.newest.version.schema,
            batches: self.batches.iter().map(|it| raw(it, source(&it.batch))).collect(),
            earlier: self
                .earlier
                .iter()
                .map(|(it, is_suspect)| (raw(it, source(&it.batch)), *is_suspect))
                .collect(),
            lists: self.lists.iter().map(|(list, set)| (source(list), *set)).collect(),
        };
        erasing.graph(self.schemas.shuffles())
    }
}

impl Load {
    fn admits(&mut self, history: &History, batch: &Batch, needs_earlier: bool) -> bool {
        if self.bytes >= BATCH_BYTES_PER_MERGE || self.rows >= ROWS_PER_REWRITE {
            return false;
        }
        let list = history.lists_to_erase_from(batch).next();
        if let Some(list) = list.filter(|it| needs_earlier && !self.readers.contains(&it.name)) {
            if self.earlier_rows >= ROWS_PER_REWRITE || self.earlier_batches >= EARLIER_BATCHES_PER_REWRITE {
                return false;
            }
            self.readers.insert(list.name.clone());
            for (earlier, _) in
                history.batches_of(batch.name.hospital).filter(|it| precedes(history, it.0, batch))
            {
                self.earlier_rows += earlier.manifest.rows();
                self.earlier_batches += 1;
            }
        }
        self.bytes += encode(batch).len();
        self.rows += batch.manifest.rows();
        true
    }
}

/// Whether the deletions of the `later` batch apply to rows of this one of its hospital.
fn precedes(history: &History, batch: &Batch, later: &Batch) -> bool {
    batch.kind != BatchKind::Patients
        && history.is_stored(&batch.name)
        && history.turn_of(batch, 0) < history.turn_of(later, 0)
        && history.superseded_in(&batch.name) == history.superseded_in(&later.name)
}

/// A hospital's batches that have lists to lose.
fn newest_first(history: &History, hospital: u32) -> Vec<&Batch> {
    let mut own = Vec::from_iter(history.unerased_batches_of(hospital));
    own.sort_by_cached_key(|it| Reverse(history.turn_of(it, 0)));
    own
}

/// For each of these batches, which are the [newest first](newest_first), the one that [precedes] it and has the oldest list to lose.
fn furthest_behind<'a>(history: &History, batches: &[&'a Batch]) -> Vec<Option<&'a Batch>> {
    let mut by_refresh = BTreeMap::<_, (Option<usize>, &Batch)>::new();
    let behind = |&batch: &&'a Batch| {
        let (refresh, own) = (history.superseded_in(&batch.name), (first_list_of(history, batch), batch));
        let earlier = by_refresh.get(&refresh).copied();
        by_refresh.insert(refresh, earlier.filter(|it| it.0 <= own.0).unwrap_or(own));
        earlier.map(|(_, batch)| batch)
    };
    let mut found = Vec::from_iter(batches.iter().rev().map(behind));
    found.reverse();
    found
}

/// The turn of the oldest list that a batch has to lose.
fn first_list_of(history: &History, batch: &Batch) -> Option<usize> {
    history.lists_to_erase_from(batch).next().map(|list| history.turn_of(list, 0))
}

/// The lists that a `batch` has lost already, and an `earlier` one has not. It stops at one more than a job reads.
fn lists_ahead_of<'a>(history: &'a History, batch: &Batch, earlier: &Batch) -> Vec<&'a Batch> {
    let (own, next) = (history.turn_of(batch, 0), first_list_of(history, batch));
    let lost = history.lists_to_erase_from(earlier).take_while(|list| Some(history.turn_of(list, 0)) < next);
    let applies = |list: &&Batch| history.stands(&list.name) || history.turn_of(list, 0) > own;
    lost.filter(applies).take(BATCHES_PER_JOB + 1).collect()
}

/// The lists whose patients the next rewrite of this batch takes out. One job reads lists of one schema.
fn next_lists<'a>(history: &'a History, batch: &Batch) -> Vec<&'a Batch> {
    let mut lists = history.lists_to_erase_from(batch).peekable();
    let schema = lists.peek().map(|first| first.manifest.schema);
    lists.take_while(|it| Some(it.manifest.schema) == schema).take(BATCHES_PER_JOB).collect()
}
