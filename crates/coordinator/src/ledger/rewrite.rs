//! Storing earlier data anew, under fresh shares, and without the patients who have withdrawn since. See
//! `docs/corrections.md`, and `refresh` for when shares are drawn afresh for their own sake.
//!
//! The snapshot that adds a list of patients takes them out of the timelines. Later snapshots, each with one
//! [`Rewrite`], take them out of the raw batches and the retained snapshots, and the last drops the list. The proposer
//! says what is rewritten next. Which lists apply to it, each party reads from its own log.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_gates::{Circuit, Graph, Shape};
use trefoil_schema::Packing;
use trefoil_store::upload::Failure;
use trefoil_store::{Batch, BatchName, Change, Dataset, Folder, History, Manifest, RecordedSchema, Rewrites};
use trefoil_wire::random_bytes;

use super::merge::{MergeCommand, Work};
use super::sources::{Sources, sent, timelines_after};
use super::{Ledger, Pinned, blocking};

/// Bounds a log entry, and the time for which uploads wait behind one rewrite.
pub(super) const BATCHES_AT_ONCE: usize = 64;

/// What one snapshot stores anew.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Rewrite {
    /// Raw batches.
    Batches(Vec<BatchName>),
    /// The timelines of the retained snapshot with this number.
    Retained(u64),
    /// The newest timelines, as they are.
    Newest,
    /// Nothing: these lists of patients have been applied to all else, and are dropped.
    Complete(Vec<BatchName>),
}

fn refuse<T>(why: &str) -> Result<T, Failure> {
    Err(Failure::Unavailable(format!("a rewrite was proposed {why}")))
}

/// The live batches that have rows of their own.
pub(super) fn batches_of_rows(history: &History) -> impl Iterator<Item = &Batch> {
    history.live_batches().filter(|batch| !batch.lists_patients() && batch.manifest.rows() > 0)
}

/// Those of them that may still have patients who are on this list.
fn stale_batches<'a>(history: &'a History, list: &'a BatchName) -> impl Iterator<Item = &'a Batch> {
    batches_of_rows(history).filter(move |batch| history.lists_for_batch(&batch.name).any(|it| it == list))
}

/// The oldest live lists, as far as no raw batch needs them, and none of the `stale` snapshots.
fn finished_lists(history: &History, stale: &[u64]) -> Vec<BatchName> {
    let is_finished = |list: &&BatchName| {
        stale_batches(history, list).next().is_none()
            && stale.iter().all(|&number| history.lists_for_snapshot(number).all(|it| it != *list))
    };
    history.live_patient_lists().take_while(is_finished).cloned().collect()
}

/// What can be done now to finish the `oldest` live list.
fn steps_of_erasure(history: &History, oldest: &BatchName, stale: &[u64]) -> Vec<Rewrite> {
    let finished = finished_lists(history, stale);
    if !finished.is_empty() {
        return vec![Rewrite::Complete(finished)];
    }
    let needs_it = |number: &&u64| history.lists_for_snapshot(**number).any(|list| list == oldest);
    let mut steps: Vec<_> = stale.iter().filter(needs_it).copied().map(Rewrite::Retained).collect();
    let batches: Vec<_> =
        stale_batches(history, oldest).take(BATCHES_AT_ONCE).map(|it| it.name.clone()).collect();
    if !batches.is_empty() {
        steps.push(Rewrite::Batches(batches));
    }
    steps
}

fn look_up<'a>(history: &History, names: impl IntoIterator<Item = &'a BatchName>) -> Vec<Batch> {
    names.into_iter().filter_map(|name| Some(history.batch(name)?.0.clone())).collect()
}

/// The same datasets before a job has written them to `folder`. None names its old folder, which can so be deleted.
fn moved(datasets: &[Dataset], folder: Folder) -> Vec<Dataset> {
    let moved = |dataset: &Dataset| match dataset.chunks.is_empty() {
        true => Dataset { size: dataset.size, ..Dataset::empty() },
        false => Dataset { folder, size: dataset.size, chunks: Vec::new() },
    };
    datasets.iter().map(moved).collect()
}

fn copy_graph(datasets: &[Dataset]) -> Graph {
    let shape = |it: &Dataset| (Shape::new(it.chunks.len(), it.size.rows), it.size.planes);
    trefoil_ingest::copy_graph(&Vec::from_iter(datasets.iter().map(shape)))
}

impl Ledger {
    /// For the proposer: what is to be rewritten next, if anything.
    pub(super) async fn next_rewrite(self: &Arc<Self>, has_failed: bool) -> Result<Option<Rewrite>, Failure> {
        let refresh = self.next_refresh(self.refresh_due_up_to());
        let Some(oldest) = self.log.history().live_patient_lists().next().cloned() else {
            return Ok(refresh);
        };
        let mut stale = self.stale_among(self.retained_numbers()).await?;
        let history = self.log.history();
        stale.sort_by_key(|&number| history.manifest(number).map(|(written_in, _)| written_in));
        let for_readers = stale.iter().copied().map(Rewrite::Retained).collect();
        // New lists may never stop coming, so three kinds of work take turns. The log says whose turn it is, which a
        // restart therefore does not change.
        let mut kinds = [for_readers, steps_of_erasure(&history, &oldest, &stale), Vec::from_iter(refresh)];
        kinds.rotate_left(history.after(0).filter(|entry| entry.snapshot.change.keeps_batches()).count() % 3);
        let mut due = kinds.concat();
        // Shares that are lost must not hold up all else, so after a failure the choice is left to chance.
        Ok(match due.len() {
            0 => None,
            _ if !has_failed => Some(due.swap_remove(0)),
            choices => Some(due.swap_remove(usize::from(random_bytes::<1>()[0]) % choices)),
        })
    }

    /// Those of the snapshots with these numbers that lists of patients have yet to be applied to, and can be.
    async fn stale_among(self: &Arc<Self>, numbers: Vec<u64>) -> Result<Vec<u64>, Failure> {
        let mut stale = Vec::new();
        for number in numbers {
            let sources = self.retained_with_lists(number).await?;
            if sources.is_some_and(|sources| !sources.batches.is_empty() && sources.can_apply_lists()) {
                stale.push(number);
            }
        }
        Ok(stale)
    }

    /// An earlier snapshot that is not erased, and the lists that have yet to be applied to it.
    async fn retained_with_lists(self: &Arc<Self>, number: u64) -> Result<Option<Sources>, Failure> {
        let (old, lists) = {
            let history = self.log.history();
            let is_whole = number < history.head().number && history.withdrawn_from(number).is_none();
            let Some((_, manifest)) = history.manifest(number).filter(|_| is_whole) else { return Ok(None) };
            (manifest.clone(), look_up(&history, history.lists_for_snapshot(number)))
        };
        let (old_schema, batches) = (self.schema_of(&old).await?, self.raw_batches(lists).await?);
        Ok(Some(Sources { old, old_schema, remainder: None, batches }))
    }

    /// The job for a rewrite, if this party's own log allows it.
    pub(super) async fn plan_rewrite(
        self: &Arc<Self>,
        order: &MergeCommand,
        rewrite: &Rewrite,
        parent: &Pinned,
    ) -> Result<Work, Failure> {
        if !order.pending_changes.is_empty() || order.anew || order.packs {
            return refuse("together with other changes");
        }
        // Each snapshot whose packing is due lets a bit be opened, so no second one may follow.
        if parent.manifest.sizes.packing == Packing::Due {
            return refuse("while packing is due");
        }
        let idle = Work {
            graph: Circuit::new().finish(&[]),
            datasets: Vec::new(),
            change: Change::default(),
            manifest: parent.manifest.clone(),
            schema: self.schema_of(&parent.manifest).await?,
        };
        let work = match rewrite {
            Rewrite::Batches(names) => self.rewrite_batches(names, order.folder(), idle).await?,
            Rewrite::Retained(number) => self.rewrite_retained(*number, order.folder(), idle).await?,
            Rewrite::Newest => {
                let (old, folder) = (parent.manifest.datasets.clone(), order.folder());
                let manifest = Manifest { datasets: moved(&old, folder), ..parent.manifest.clone() };
                Work { graph: copy_graph(&old), datasets: old, manifest, ..idle }
            }
            Rewrite::Complete(lists) => self.complete(lists, idle).await?,
        };
        if !self.restore(&work.datasets).await? {
            return refuse("of shares of which some are lost");
        }
        // The log only grows, so it was at the parent all the while.
        if self.log.history().head() != order.parent {
            return refuse("on another snapshot than the newest");
        }
        Ok(work)
    }

    async fn rewrite_batches(
        self: &Arc<Self>,
        names: &[BatchName],
        folder: Folder,
        idle: Work,
    ) -> Result<Work, Failure> {
        let (batches, lists, applying) = {
            let (history, wanted) = (self.log.history(), BTreeSet::from_iter(names));
            let batches: Vec<_> =
                batches_of_rows(&history).filter(|it| wanted.contains(&it.name)).cloned().collect();
            if batches.len() != names.len() || !(1..=BATCHES_AT_ONCE).contains(&names.len()) {
                return refuse("of batches that this party does not have");
            }
            let lists: Vec<_> = history.live_patient_lists().collect();
            let applying = |batch: &Batch| -> Vec<usize> {
                let own = history.lists_for_batch(&batch.name);
                own.filter_map(|list| lists.iter().position(|live| *live == list)).collect()
            };
            let applying: Vec<_> = batches.iter().map(applying).collect();
            (batches, look_up(&history, lists), applying)
        };
        let datasets =
            batches.iter().chain(&lists).flat_map(|batch| batch.manifest.datasets.clone()).collect();
        let rewritten =
            batches.iter().map(|it| (it.name.clone(), moved(&it.manifest.datasets, folder))).collect();
        let (batches, lists) = (self.raw_batches(batches).await?, self.raw_batches(lists).await?);
        let compile = move || {
            trefoil_ingest::rewrite_graph(
                &Vec::from_iter(sent(&batches).into_iter().zip(applying)),
                &sent(&lists),
            )
        };
        let change =
            Change { rewrites: Rewrites { batches: rewritten, ..Rewrites::default() }, ..Change::default() };
        Ok(Work { graph: blocking(compile).await?, datasets, change, ..idle })
    }

    async fn rewrite_retained(
        self: &Arc<Self>,
        number: u64,
        folder: Folder,
        idle: Work,
    ) -> Result<Work, Failure> {
        let Some(sources) = self.retained_with_lists(number).await?.filter(Sources::can_apply_lists) else {
            return refuse("of a snapshot that cannot be rewritten");
        };
        let datasets = sources.datasets();
        let (graph, mut manifest, schema) = blocking(move || without_patients(sources, folder)).await??;
        // Only the newest snapshot is ever packed.
        manifest.sizes.packing = Packing::Complete;
        let rewrites = Rewrites { snapshots: vec![(number, manifest)], ..Rewrites::default() };
        Ok(Work { graph, datasets, change: Change { rewrites, ..Change::default() }, schema, ..idle })
    }

    /// Dropping a list too early would bring its patients back at the next merge from the raw batches, or erase a
    /// retained snapshot.
    async fn complete(self: &Arc<Self>, lists: &[BatchName], idle: Work) -> Result<Work, Failure> {
        let stale = self.stale_among(self.held_by_two()).await?;
        if lists.is_empty() || !finished_lists(&self.log.history(), &stale).starts_with(lists) {
            return refuse("that would drop a list of patients before they are erased");
        }
        let rewrites = Rewrites { completed: lists.to_vec(), ..Rewrites::default() };
        Ok(Work { change: Change { rewrites, ..Change::default() }, ..idle })
    }
}

/// The job that applies the lists to the timelines, their new manifest, and its schema.
fn without_patients(
    sources: Sources,
    folder: Folder,
) -> Result<(Graph, Manifest, Arc<RecordedSchema>), Failure> {
    if sources.batches.is_empty() {
        let Sources { old, old_schema, .. } = sources;
        return Ok((
            copy_graph(&old.datasets),
            Manifest { datasets: moved(&old.datasets, folder), ..old },
            old_schema,
        ));
    }
    let version =
        sources.old_schema.version.laid_out_anew().map_err(|error| Failure::Refused(error.to_string()))?;
    let schema = Arc::new(RecordedSchema::new(version));
    let merge = sources.merge_into(&schema);
    let timelines = timelines_after(&merge, &sources.datasets(), folder);
    Ok((merge.graph, Manifest::new(schema.id, merge.sizes, timelines), schema))
}
