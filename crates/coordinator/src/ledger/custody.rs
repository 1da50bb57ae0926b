//! The rules of [`trefoil_store::custody`], joined to a store, a catalog and the one lock under which shares are deleted.
//!
//! Whatever comes to rely on a folder takes that lock first: an upload, a merge, a signature and a receipt. So it
//! either keeps the folder from being deleted, or finds it gone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard, Notify};
use tokio::time::Instant;
use trefoil_store::catalog::Term;
use trefoil_store::custody::Custody;
use trefoil_store::upload::Failure;
use trefoil_store::{Commitment, Dataset, Folder, Merge, Mirrored, Position, StoreError, Versioned};

use super::Ledger;
use super::collect::Collector;
use super::merge::{Commit, MergeCommand};

const KEY: &str = "signed/folders";
const CUT_KEY: &str = "cut/log";
/// Each is a whole timeline, and stays until its number is taken.
const MAX_SIGNED_DRAFTS: usize = 2;
/// An honest proposer has one merge under way, and likewise one revision. A late word from its predecessor must not end it.
const MAX_OPEN_DRAFTS: usize = 2;
/// Each run of a merge's job can leave shares of its own. An honest proposer gives up after half as many failures.
const MAX_RUNS_OF_A_JOB: usize = 8;

/// The highest number that this party has signed for, and the folders that it has signed for since it reached it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Signed {
    number: u64,
    folders: BTreeSet<Folder>,
}

impl Merge for Signed {
    /// Lower numbers need no record, since a later run takes all that it finds as signed for the highest.
    fn merge(&mut self, other: Self) {
        if other.number == self.number {
            self.folders.extend(other.folders);
        } else if other.number > self.number {
            *self = other;
        }
    }
}

/// An operator's decision to drop snapshots.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Cut {
    /// The number at which the log ended afterwards.
    pub(super) head: u64,
    /// The highest number that was dropped.
    pub(super) highest: u64,
}

impl Cut {
    pub(super) async fn record(self, term: Arc<Term>, store: &str) -> Result<(), StoreError> {
        let record = Mirrored::<Versioned<Self>>::open(term, store, CUT_KEY).await?;
        let earlier = record.get("");
        let highest = earlier.as_ref().map_or(0, |earlier| earlier.value.highest).max(self.highest);
        record.put("", Versioned::after(earlier.as_ref(), Self { highest, ..self })).await
    }
}

/// The merges that this run has begun on one snapshot, and the revisions beside them.
#[derive(Default)]
struct Drafts {
    parent: Position,
    /// Those that it has not called off to make room, oldest first.
    open: Vec<OpenDraft>,
    /// How often each job was begun. A proposer can vary its label, so it is known by its place in its merge.
    runs: BTreeMap<(Folder, usize), usize>,
}

impl Drafts {
    /// The merge with this folder.
    fn find(&mut self, merge: Folder) -> Option<&mut OpenDraft> {
        self.open.iter_mut().find(|draft| draft.order.folder() == merge)
    }
}

struct OpenDraft {
    order: MergeCommand,
    /// What its ended jobs have stored. This party's own seals vouch for the commitments to its two shares.
    parts: Vec<Dataset>,
    /// Whether some of that cannot be had again.
    is_spoiled: bool,
}

pub(super) struct Custodian {
    rules: Mutex<Custody<Folder>>,
    record: Mirrored<Signed>,
    /// The last that an operator has made.
    cut: Mirrored<Versioned<Cut>>,
    drafts: parking_lot::Mutex<Drafts>,
    /// Folders that the log does not list and nobody has asked about, and since when.
    pub(super) unclaimed: parking_lot::Mutex<BTreeMap<Folder, Instant>>,
    /// Whether something has failed for lack of room since the last sweep.
    pub(super) lacks_room: AtomicBool,
    /// Shares have been deleted that may have withdrawn rows, and the store may have yet to erase them.
    pub(super) has_deleted: Notify,
}

impl Custodian {
    /// The first census of the store completes the rules. Until then they release only what this run has begun or has a
    /// record of, so no upload or merge waits for that listing.
    pub(super) async fn open(term: Arc<Term>, store: &str) -> Result<Self, StoreError> {
        let cut = Mirrored::<Versioned<Cut>>::open(term.clone(), store, CUT_KEY).await?;
        let record = Mirrored::<Signed>::open(term, store, KEY).await?;
        let Signed { number, folders } = record.get("").unwrap_or_default();
        let rules = Custody::recover(folders.into_iter().map(|folder| (folder, number)).collect()).into();
        let (drafts, unclaimed, lacks_room, has_deleted) = Default::default();
        Ok(Self { rules, record, cut, drafts, unclaimed, lacks_room, has_deleted })
    }

    /// Nothing is deleted by anybody else while this is held.
    pub(super) async fn lock(&self) -> MutexGuard<'_, Custody<Folder>> {
        self.rules.lock().await
    }

    /// The folders of the entries with this number that the party has signed.
    pub(super) fn signed_for(&self, number: u64) -> BTreeSet<Folder> {
        self.record.get("").filter(|it| it.number == number).unwrap_or_default().folders
    }

    /// The merges that this run has begun on the newest snapshot, and has not called off to make room.
    pub(super) fn open_merges(&self) -> Vec<MergeCommand> {
        self.drafts.lock().open.iter().map(|draft| draft.order.clone()).collect()
    }

    /// The folder of the merge under way that writes to `folder`, if that is another.
    pub(super) fn merge_of(&self, folder: Folder) -> Folder {
        let drafts = self.drafts.lock();
        let mut orders = drafts.open.iter().map(|draft| &draft.order);
        orders.find(|order| order.folders().contains(&folder)).map_or(folder, MergeCommand::folder)
    }

    /// Notes what the ended jobs of the merge with this folder have stored.
    pub(super) fn note_parts(&self, merge: Folder, parts: Vec<Dataset>) {
        if let Some(draft) = self.drafts.lock().find(merge) {
            draft.parts = parts;
        }
    }

    /// Notes that the merge with this folder cannot go on.
    pub(super) fn spoil(&self, merge: Folder) {
        if let Some(draft) = self.drafts.lock().find(merge) {
            draft.is_spoiled = true;
        }
    }

    /// The folders of this merge do not grow old while the proposer asks about it.
    pub(super) fn note_asked_about(&self, order: &MergeCommand) {
        let folders = order.folders();
        self.unclaimed.lock().retain(|folder, _| !folders.contains(folder));
    }

    pub(super) fn close_draft(&self, merge: Folder) {
        self.drafts.lock().open.retain(|draft| draft.order.folder() != merge);
    }

    /// Keeps a proposer from filling the disk with runs of one job. That of this order is about to write.
    pub(super) fn count_run(&self, order: &MergeCommand) -> Result<(), Failure> {
        let mut drafts = self.drafts.lock();
        let runs = drafts.runs.entry((order.folder(), order.ended_jobs())).or_default();
        if *runs == MAX_RUNS_OF_A_JOB {
            return Err(Failure::Unavailable("that merge has been run too often".into()));
        }
        *runs += 1;
        Ok(())
    }

    /// Whether `folder` was made for a number up to which an operator has dropped snapshots.
    pub(super) fn may_be_dropped(&self, folder: Folder) -> bool {
        self.cut().zip(folder.made_for()).is_some_and(|(cut, number)| number <= cut.highest)
    }

    fn cut(&self) -> Option<Cut> {
        self.cut.get("").map(|it| it.value)
    }

    pub(super) fn is_spoiled(&self, merge: Folder) -> bool {
        self.drafts.lock().find(merge).is_some_and(|draft| draft.is_spoiled)
    }
}

impl Ledger {
    /// Takes the lock for an upload or a merge that is about to write to `folder`. This party must have caught up.
    pub(super) async fn claim(&self, folder: Folder) -> Result<MutexGuard<'_, Custody<Folder>>, StoreError> {
        self.claim_all(&[folder]).await
    }

    /// The same for many, as a rewrite has. They are listed side by side.
    pub(super) async fn claim_all(
        &self,
        folders: &[Folder],
    ) -> Result<MutexGuard<'_, Custody<Folder>>, StoreError> {
        let mut rules = self.custodian.lock().await;
        for folder in folders {
            self.custodian.unclaimed.lock().remove(folder);
        }
        let unknown = BTreeSet::from_iter(folders.iter().copied().filter(|&folder| rules.is_unknown(folder)));
        let objects = self.parts.shares.list_each(unknown.clone()).await?;
        let filled = BTreeSet::from_iter(objects.into_iter().map(|(folder, _)| folder));
        for folder in unknown {
            match filled.contains(&folder) {
                true => rules.note_found(folder, self.next_number()),
                false => rules.note_begun(folder),
            }
        }
        Ok(rules)
    }

    /// Deletes the objects in `folder` that are not to be kept.
    pub(super) async fn delete_shares(
        &self,
        folder: Folder,
        keep: &BTreeSet<Commitment>,
    ) -> Result<(), StoreError> {
        // What has only been replaced is erased along with the next withdrawal.
        let is_erasure = match folder {
            Folder::Upload(_) | Folder::Rewrite { .. } => true,
            Folder::Timelines { snapshot, .. } | Folder::Table { snapshot, .. } => {
                let is_erased = self.log.history().erasure_of(snapshot).is_some();
                is_erased && self.parts.shares.has_more_than(folder, keep).await?
            }
        };
        // This coordinator may have been paused, and replaced, since it made up its mind.
        self.parts.term.confirm().await?;
        self.parts.shares.retain(folder, keep).await?;
        if is_erasure {
            self.custodian.has_deleted.notify_one();
        }
        Ok(())
    }

    /// The folder of the merge for the next number, or of the revision, that has a part with such a dataset.
    pub(super) fn merge_with_part(&self, is_wanted: impl Fn(&Dataset) -> bool) -> Option<Folder> {
        let (history, drafts) = (self.log.history(), self.custodian.drafts.lock());
        let mut with_part = drafts.open.iter().filter(|draft| draft.parts.iter().any(&is_wanted));
        with_part.find(|draft| draft.order.is_open_in(&history)).map(|draft| draft.order.folder())
    }

    /// The place of the last entry, which may be a revision.
    pub(super) fn head(&self) -> Position {
        self.log.history().head()
    }

    /// The number that the next entry will have.
    pub(super) fn next_number(&self) -> u64 {
        self.log.history().head().number + 1
    }
}

impl Commit {
    /// Keeps a proposer from filling the disk with merges that it never commits. This one is about to take a step.
    pub(super) async fn open_draft(&self, order: &MergeCommand) -> Result<(), Failure> {
        let displaced = {
            let mut drafts = self.ledger.custodian.drafts.lock();
            if order.revises().is_none() && drafts.parent != order.parent {
                let Drafts { parent, open, runs } = &mut *drafts;
                *parent = order.parent;
                open.retain(|draft| draft.order.revises().is_some());
                runs.retain(|(folder, _), _| open.iter().any(|draft| draft.order.folder() == *folder));
            }
            let known = drafts.open.extract_if(.., |draft| draft.order.folder() == order.folder()).last();
            let (parts, is_spoiled) = known.map(|draft| (draft.parts, draft.is_spoiled)).unwrap_or_default();
            drafts.open.push(OpenDraft {
                order: MergeCommand { after: None, ..order.clone() },
                parts,
                is_spoiled,
            });
            let orders = drafts.open.iter().rev().map(|draft| &draft.order);
            let alike = orders.filter(|other| other.revises().is_some() == order.revises().is_some());
            Vec::from_iter(alike.skip(MAX_OPEN_DRAFTS).cloned())
        };
        for order in displaced {
            self.abandon(&order).await?;
        }
        Ok(())
    }

    /// Makes sure that `folders` stay until all three parties hold an entry with this number, even after a restart.
    pub(super) async fn record_signature(
        self: &Arc<Self>,
        number: u64,
        folders: BTreeSet<Folder>,
    ) -> Result<(), Failure> {
        if folders.is_empty() {
            // It has to be possible on a full disk, since an empty entry is what makes room.
            return Ok(());
        }
        let mut rules = self.ledger.custodian.lock().await;
        if let Err(failure) = check_room_for_draft(&rules, number, &folders) {
            drop(rules);
            self.ledger.ask_for_empty_entry(number).await;
            return Err(failure);
        }
        folders.iter().for_each(|&folder| rules.note_signed(folder, number));
        drop(rules);
        Ok(self.ledger.custodian.record.put("", Signed { number, folders }).await?)
    }

    /// Fails before a merge is run that this party would not sign.
    pub(super) async fn check_signable(self: &Arc<Self>, order: &MergeCommand) -> Result<(), Failure> {
        let (number, mut rules) = (order.parent.number + 1, self.ledger.custodian.lock().await);
        // The first sweep may be yet to come.
        let present = self.ledger.parts.shares.timeline_folders().await?.into_iter();
        present.filter(|&it| is_draft(it, number)).for_each(|it| rules.note_found(it, number));
        let room = check_room_for_draft(&rules, number, &[order.folder()].into());
        drop(rules);
        if room.is_err() {
            self.ledger.ask_for_empty_entry(number).await;
        }
        room
    }
}

impl Collector {
    /// The shares of snapshots that an operator has dropped are kept, in case a backup of the log turns up. But they may
    /// have the rows of any batch, so a later withdrawal, in the entries up to number `erasable`, outranks that.
    pub(super) async fn release_what_was_cut(&self, erasable: u64) {
        let Some(Cut { head, highest }) = self.ledger.custodian.cut() else {
            return;
        };
        let is_outranked = {
            let history = self.ledger.log.history();
            let mut later = history.after(head).take(erasable.saturating_sub(head) as usize);
            later.any(|entry| entry.snapshot.change.erases())
        };
        if is_outranked {
            let mut rules = self.ledger.custodian.lock().await;
            rules.give_up(highest + 1, self.ledger.next_number());
        }
    }
}

fn is_draft(folder: Folder, number: u64) -> bool {
    matches!(folder, Folder::Timelines { snapshot, .. } if snapshot == number)
}

/// Fails if there is a merge for this number among `folders`, and the party keeps too many others that it may have signed.
fn check_room_for_draft(
    rules: &Custody<Folder>,
    number: u64,
    folders: &BTreeSet<Folder>,
) -> Result<(), Failure> {
    let others = rules.signed().filter(|it| is_draft(*it, number) && !folders.contains(it)).count();
    if others >= MAX_SIGNED_DRAFTS && folders.iter().any(|&it| is_draft(it, number)) {
        return Err(Failure::Unavailable(format!("it keeps {others} other merges for snapshot {number}")));
    }
    Ok(())
}
