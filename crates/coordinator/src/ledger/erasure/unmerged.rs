//! The shares that are in no entry: of uploads, and of snapshots that an operator has dropped. They may have the patients
//! for whose erasure a hospital waits.
//!
//! Such an upload either goes in and is rewritten, or is ended and deleted. Each party ends it only for itself, as it would
//! an hour later, and deletes it on the usual grounds.

use std::collections::BTreeSet;
use std::time::Duration;

use trefoil_store::upload::Failure;
use trefoil_store::{BatchKind, Folder, StoreError};
use trefoil_wire::stretched;

use crate::ledger::Ledger;
use crate::ledger::collect::Collector;
use crate::ledger::intake::{PendingChange, Stage};

/// An uploader asks about its upload each second, and finds a new coordinator within 12.
const SILENCE: Duration = Duration::from_secs(20);

fn may_have_patients(pending: &PendingChange, hospital: u32) -> bool {
    pending.batch().is_some_and(|it| it.name.hospital == hospital && it.kind != BatchKind::Patients)
}

impl Ledger {
    /// Ends the uploads of this hospital that have failed, or that nobody asks about any more, unless they are being merged.
    /// Returns whether it has others under way.
    pub(super) async fn end_interrupted_uploads(&self, hospital: u32) -> Result<bool, StoreError> {
        let merges = self.custodian.open_merges().into_iter().filter(|it| it.parent == self.head());
        let (merging, mut is_under_way) =
            (BTreeSet::from_iter(merges.flat_map(|it| it.pending_changes)), false);
        for change in self.intake.changes_of(hospital).0 {
            let Some(batch) = change.pending.batch().filter(|_| may_have_patients(&change.pending, hospital))
            else {
                continue;
            };
            if !self.intake.lists(batch.folder()) || change.pending.is_settled_in(&self.log.history()) {
                continue;
            }
            let is_silent = self
                .intake
                .subscribe()
                .borrow()
                .waiting
                .get(&change.digest)
                .is_some_and(|it| it.touched.elapsed() > stretched(SILENCE) && !it.awaits_its_hospital());
            if !is_silent || merging.contains(&change.digest) && !matches!(change.stage, Stage::Failed(_)) {
                is_under_way = true;
                continue;
            }
            let why =
                format!("the upload of {} was ended, to erase withdrawn patients; send it again", batch.name);
            self.intake.end(&change.digest, change.rank.stamp, Failure::Unavailable(why)).await?;
        }
        Ok(is_under_way)
    }
}

impl Collector {
    /// Those of `folders` that are such, unless they are known not to have rows of this hospital.
    pub(super) fn unmerged(&self, hospital: u32, folders: &BTreeSet<Folder>) -> BTreeSet<Folder> {
        // A batch moves from the intake to the log, so in this order none is in neither.
        let harmless = {
            let pending_changes = self.ledger.intake.subscribe();
            let pending_changes = pending_changes.borrow();
            let others =
                pending_changes.waiting.values().filter(|it| !may_have_patients(&it.pending, hospital));
            BTreeSet::from_iter(others.filter_map(|it| Some(it.pending.batch()?.folder())))
        };
        let unlisted =
            Vec::from_iter(folders.iter().copied().filter(|&it| !self.ledger.log.history().lists(it)));
        let is_suspect = |&folder: &Folder| match folder {
            Folder::Upload(_) => !harmless.contains(&folder),
            _ => self.ledger.custodian.may_be_dropped(folder) && !self.is_merging_into(folder),
        };
        unlisted.into_iter().filter(is_suspect).collect()
    }
}
