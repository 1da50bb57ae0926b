//! Making a retained snapshot again, beside the merges that hospitals wait for. `crates/store/README.md` has the argument.
//!
//! A revision takes as long as a first load. Its jobs therefore take no number, and store their parts in a folder that no
//! entry will list. Once they have ended, a short merge copies the result into a folder of its own, and that is signed.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use trefoil_store::upload::Failure;
use trefoil_store::{
    BatchKind, BatchName, Change, Dataset, Folder, History, Manifest, ObjectId, Position, Revision, Snapshot,
    StoreError,
};

use super::Ledger;
use super::erasure::Erasure;
use super::merge::{Commit, Draft, MergeCommand, Step, Stepped};
use super::progress::EndedJob;
use super::proposer::Ending;
use super::repair::OBJECTS_AT_ONCE;

/// A revision whose jobs have all ended: what its last order had.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Revised {
    origin: u64,
    parent: Position,
    nonce: u64,
    ordered_s: u64,
    last_job: EndedJob,
}

impl Revised {
    pub(super) fn of(order: &MergeCommand) -> Option<Self> {
        let &MergeCommand { parent, nonce, ordered_s, .. } = order;
        Some(Self { origin: order.revises()?, parent, nonce, ordered_s, last_job: order.after.clone()? })
    }

    fn last_order(&self) -> MergeCommand {
        let Self { origin, parent, nonce, ordered_s, last_job } = self.clone();
        let (erasure, after) = (Some(Erasure::Snapshot(origin)), Some(last_job));
        MergeCommand { parent, nonce, ordered_s, erasure, after, ..MergeCommand::default() }
    }
}

impl MergeCommand {
    /// The number of the snapshot that its jobs make again, if it is for those.
    pub(super) fn revises(&self) -> Option<u64> {
        if let Some(Erasure::Snapshot(origin)) = self.erasure { Some(origin) } else { None }
    }

    /// Whether the log still allows it. A revision outlasts the entries that change nothing it rests on.
    pub(super) fn is_open_in(&self, history: &History) -> bool {
        let Some(origin) = self.revises() else { return history.head() == self.parent };
        let outdates = |change: &Change| {
            let added = change.added.iter().map(|batch| &batch.name);
            change.rematches
                || change.revision.as_ref().is_some_and(|revision| revision.of == origin)
                || added
                    .chain(&change.withdrawn)
                    .chain(&change.discarded)
                    .any(|it| rests_on(history, origin, it))
        };
        history.contains(self.parent)
            && !history.after(self.parent.number).any(|entry| outdates(&entry.snapshot.change))
    }
}

/// Whether a revision of `origin` ends when this batch comes, goes or is shared anew. It reads the lists and the batches of
/// its origin. And an erasure waits for every folder that is older than the last change to a batch before its list.
pub(super) fn rests_on(history: &History, origin: u64, name: &BatchName) -> bool {
    history.batch(name).is_some_and(|(batch, _)| {
        batch.kind == BatchKind::Patients || history.was_in(name, origin) || history.precedes_a_list(batch)
    })
}

/// A revision's first order, and its last once its jobs have ended.
type State = Option<(MergeCommand, Option<Revised>)>;

/// The one revision that the proposer has under way.
#[derive(Default)]
pub(super) struct Revising(watch::Sender<State>);

impl Revising {
    pub(super) fn begin(&self, order: MergeCommand) {
        self.0.send_replace(Some((MergeCommand { schema: Default::default(), ..order }, None)));
    }

    pub(super) fn give_up(&self) {
        self.0.send_replace(None);
    }

    pub(super) fn origin(&self) -> Option<u64> {
        self.0.borrow().as_ref()?.0.revises()
    }

    /// The revision, if it only waits for its entry.
    pub(super) fn ended(&self, history: &History) -> Option<Revised> {
        self.0.borrow().as_ref().filter(|(order, _)| order.is_open_in(history))?.1.clone()
    }
}

impl Ledger {
    async fn await_outdated(&self, order: &MergeCommand) {
        // It cannot fail: the sender is the log's.
        _ = self.log.subscribe().wait_for(|history| !order.is_open_in(history)).await;
    }

    /// Those with the parts of revisions that can still get an entry. They stay although their number is taken.
    pub(super) fn folders_of_revisions(&self) -> Vec<Folder> {
        let mut open = self.custodian.open_merges();
        open.retain(|order| order.revises().is_some() && order.is_open_in(&self.log.history()));
        open.iter().map(MergeCommand::folder).collect()
    }
}

impl Commit {
    /// At the proposer: runs the jobs of each revision that is begun, and keeps its parts until it has its entry.
    pub(super) async fn run_revisions(self: &Arc<Self>) -> Infallible {
        let mut state = self.revising.0.subscribe();
        loop {
            let begun = state.wait_for(Option::is_some).await.ok().and_then(|begun| begun.clone());
            let (first, _) = begun.expect("the sender is ours");
            let is_first = |state: &State| state.as_ref().is_some_and(|(it, _)| it.nonce == first.nonce);
            let run = async {
                let (mut order, format) = (first.clone(), self.ledger.parts.finalized_format.now());
                match self.see_through(&mut order, false, format).await {
                    Ok(Ending::Done) => {
                        self.revising.0.send_replace(Some((first.clone(), Revised::of(&order))));
                        self.erasures.wake();
                        let given_up = async { _ = state.wait_for(|state| !is_first(state)).await };
                        _ = self.keeping_parts(&order, &BTreeMap::new(), given_up).await;
                    }
                    Ok(Ending::Postponed | Ending::Forgotten(_)) => {}
                    Ok(Ending::Spoiled(failure)) | Err(failure) => {
                        tracing::error!(%failure, "gave up a revision");
                        self.erasures.note_failure();
                    }
                }
            };
            tokio::select! {
                biased;
                () = self.ledger.await_outdated(&first) => {}
                () = run => {}
            }
            self.call_off(first.clone()).await;
            if is_first(&self.revising.0.borrow()) {
                self.revising.give_up();
            }
            self.erasures.wake();
        }
    }

    /// After a start, keeps the parts of the revision that was under way.
    pub(super) async fn reopen_revision(&self) -> Result<(), Failure> {
        for order in self.ledger.kept_orders().await?.iter().filter(|order| order.revises().is_some()) {
            self.open_draft(order).await?;
        }
        Ok(())
    }

    /// Takes one step of the revision of `origin`.
    pub(super) async fn revise(self: &Arc<Self>, order: &MergeCommand, origin: u64) -> Stepped {
        self.ledger.learn_up_to(order.parent.number).await?;
        let step = async {
            self.check_revision_due(origin).await?;
            let (schema, change) = (self.ledger.schema_of_revision(origin).await?, Change::default());
            let parts = self.take_up(order, &change).await?;
            #[cfg(test)]
            super::tests::cluster::hold_revision(&self.ledger, order).await;
            if parts.last().is_some_and(|part| part.is_last) {
                return Ok(Step::Revised);
            }
            let sources = self.ledger.sources_of_revision(origin, &schema).await?;
            self.make_next_part(order, &change, (sources, parts), schema).await
        };
        tokio::select! {
            biased;
            () = self.ledger.await_outdated(order) => Err(outdated()),
            step = step => step,
        }
    }

    async fn check_revision_due(&self, origin: u64) -> Result<(), Failure> {
        let why = "a merge was proposed for a snapshot that needs no revision";
        self.is_revision_due(origin).await.then_some(()).ok_or_else(|| Failure::Unavailable(why.into()))
    }

    /// Makes the entry of a revision whose last job this party has sealed.
    pub(super) async fn enter_revision(
        self: &Arc<Self>,
        order: &MergeCommand,
        revised: &Revised,
        parent: &Manifest,
    ) -> Stepped {
        let (jobs, change) = (revised.last_order(), Change::default());
        if !jobs.is_open_in(&self.ledger.log.history()) {
            return Err(outdated());
        }
        self.check_revision_due(revised.origin).await?;
        let last = self.take_up(&jobs, &change).await?.pop_if(|part| part.is_last);
        let unfinished = || Failure::Unavailable("a revision was proposed before its last job".into());
        let mut manifest = last.ok_or_else(unfinished)?.manifest;
        self.take_up(order, &change).await?;
        let mut written = Vec::new();
        for dataset in manifest.datasets.iter_mut().filter(|dataset| dataset.folder == jobs.folder()) {
            dataset.folder = order.folder();
            written.push(dataset.clone());
        }
        self.ledger.custodian.note_parts(order.folder(), written.clone());
        self.copy_from(jobs.folder(), &written).await?;

        let change = Change { revision: Some(Revision { of: revised.origin, manifest }), ..change };
        let snapshot = Snapshot { parent: order.parent, time_s: 0, change, manifest: parent.clone().into() };
        let schema = self.ledger.schema_of_revision(revised.origin).await?;
        Ok(Step::Whole(Arc::new(Draft { snapshot, schema, written, changes_no_row: true })))
    }

    /// Stores this party's objects of `copies`, which lie in `folder` under the same commitments.
    async fn copy_from(&self, folder: Folder, copies: &[Dataset]) -> Result<(), Failure> {
        let shares = &self.ledger.parts.shares;
        let copy = |copy: ObjectId| async move {
            let original = ObjectId { folder, ..copy };
            let object = match shares.get(&original).await {
                Err(StoreError::Damaged(_)) => {
                    self.repair.repair(original).await?;
                    shares.get(&original).await?
                }
                read => read?,
            };
            self.ledger.store_share(copy.folder, &object).await?.then_some(()).ok_or_else(outdated)
        };
        let missing = futures::stream::iter(self.ledger.missing(copies).await?);
        missing.map(Ok).try_for_each_concurrent(OBJECTS_AT_ONCE, copy).await
    }
}

fn outdated() -> Failure {
    Failure::Unavailable("a revision was proposed whose batches or lists have changed since it began".into())
}
