//! What both holders of a share have lost, and what that stands in the way of.
//!
//! It is kept in memory. A start finds what is missing, and a scrub, a receipt or a read finds what is damaged.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::sleep;
use trefoil_protocol::status::Losses;
use trefoil_store::commit::PROPOSER;
use trefoil_store::recovery::LOST_LIST_REMEDY;
use trefoil_store::upload::Failure;
use trefoil_store::{BatchKind, BatchName, Dataset, Folder, ObjectId};

use super::intake::PendingChange;
use super::parties::Request;
use super::repair::Condition;
use super::sources::Lost;
use super::{POLL, Repair};

const MAX_NAMED: usize = 20;

impl Repair {
    /// What `status` reports.
    pub(crate) fn losses(&self) -> Losses {
        let mut numbers = self.ledger.retained_numbers();
        numbers.insert(self.ledger.newest_known().position.number);
        let snapshots = numbers.into_iter().filter(|&number| self.has_lost_snapshot(number)).collect();
        Losses { batches: self.lost_batches().into_iter().collect(), snapshots }
    }

    /// The stored batches of which this party has found raw shares to be lost.
    pub(super) fn lost_batches(&self) -> BTreeSet<BatchName> {
        let folders: BTreeSet<Folder> = self.lost.lock().iter().map(|id| id.folder).collect();
        let history = self.ledger.log.history();
        let batches =
            folders.into_iter().filter_map(|folder| history.sharing_since(folder, history.head().number));
        batches.map(|batch| batch.name.clone()).collect()
    }

    /// Those, and the ones that both other parties have lost a share of. One party's word alone is not taken.
    pub(super) async fn batches_lost_anywhere(self: &Arc<Self>) -> BTreeSet<BatchName> {
        let asking = self
            .ledger
            .peers()
            .map(|peer| self.ledger.ask::<BTreeSet<BatchName>>(peer, &Request::LostBatches));
        let theirs: Vec<_> = join_all(asking).await.into_iter().map(Result::unwrap_or_default).collect();
        &self.lost_batches() | &(&theirs[0] & &theirs[1])
    }

    /// Whether shares of this snapshot are lost, from stores that are there. Two that are not mounted lack the rows of
    /// the newest snapshot too, in any form, and then this fails.
    pub(crate) async fn is_lost_for_good(self: &Arc<Self>, number: u64) -> Result<bool, Failure> {
        if !self.has_lost_snapshot(number) {
            return Ok(false);
        }
        let raw = || {
            self.ledger
                .log
                .history()
                .live_batches()
                .flat_map(|it| it.manifest.datasets.clone())
                .collect::<Vec<_>>()
        };
        let newest = self.ledger.newest_known().manifest.datasets;
        let has_the_rows = !self.has_lost(&newest) && self.restore(&newest).await?
            || !self.lost_batches().iter().any(|it| self.ledger.log.history().is_live(it))
                && self.restore(&raw()).await?;
        if !has_the_rows {
            return Err(Failure::Unavailable(format!(
                "shares of snapshot {number} and of acknowledged batches are missing, as when stores are not mounted"
            )));
        }
        // They may have been mounted since the last look.
        let timelines = self.ledger.log.history().snapshot(number).map(|it| it.readable().datasets.clone());
        for id in timelines
            .iter()
            .flatten()
            .flat_map(|it| it.objects_of_party(self.ledger.party))
            .map(|(_, id)| id)
            .collect::<Vec<_>>()
        {
            let was_lost = self.lost.lock().contains(&id);
            if was_lost && matches!(self.examine(id).await?, Condition::Lost) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A superseded batch of this snapshot whose shares are lost. It cannot be sent again, so no revision can be made.
    pub(super) fn superseded_loss_in(&self, number: u64) -> Option<BatchName> {
        let (lost, history) = (self.lost_batches(), self.ledger.log.history());
        lost.into_iter().find(|name| {
            history.batch(name).is_some_and(|(it, _)| it.kind != BatchKind::Patients)
                && history.was_in(name, number)
                && history.superseded_in(name).is_some()
        })
    }

    /// Whether the store lacks the newest snapshot, or this party cannot tell which that is.
    pub(crate) async fn lacks_newest(&self) -> Result<bool, Failure> {
        Ok(!self.ledger.is_caught_up()
            || !self.ledger.missing(&self.ledger.newest_known().manifest.datasets).await?.is_empty())
    }

    pub(crate) fn has_lost_snapshot(&self, number: u64) -> bool {
        let snapshot = self.ledger.log.history().snapshot(number).cloned();
        snapshot.is_some_and(|snapshot| self.has_lost(&snapshot.readable().datasets))
    }

    /// Whether part of this snapshot or revision is lost here, or at both other parties.
    pub(super) async fn is_snapshot_lost_anywhere(&self, number: u64) -> bool {
        let request = Request::HasLostSnapshot(number);
        self.has_lost_snapshot(number)
            || join_all(self.ledger.peers().map(|peer| self.ledger.ask(peer, &request)))
                .await
                .iter()
                .all(|it| *it == Ok(true))
    }

    pub(super) fn has_lost(&self, datasets: &[Dataset]) -> bool {
        let lost = self.lost.lock();
        let mut objects = datasets.iter().flat_map(|dataset| dataset.objects_of_party(self.ledger.party));
        !lost.is_empty() && objects.any(|(_, id)| lost.contains(&id))
    }

    /// Likewise, after another look: a backup may have been put in its place.
    pub(super) async fn has_still_lost(self: &Arc<Self>, datasets: &[Dataset]) -> bool {
        let objects = datasets.iter().flat_map(|it| it.objects_of_party(self.ledger.party)).map(|(_, id)| id);
        let lost: Vec<ObjectId> = objects.filter(|id| self.lost.lock().contains(id)).collect();
        for id in lost {
            if matches!(self.examine(id).await, Ok(Condition::Lost)) {
                return true;
            }
        }
        false
    }

    /// Returns once a share of these is found to be lost. Damage shows only when a worker reads it.
    pub(super) async fn await_loss_in(self: &Arc<Self>, datasets: Vec<Dataset>) {
        let is_spoiled = || datasets.iter().any(|it| self.ledger.custodian.is_spoiled(it.folder));
        while !(is_spoiled() || self.has_lost(&datasets) && self.has_still_lost(&datasets).await) {
            sleep(POLL).await;
        }
    }

    /// Fails while the merge of these `changes` would read a lost batch that is not being withdrawn too.
    pub(super) async fn check_mergeable(&self, changes: &[PendingChange]) -> Result<(), Failure> {
        let timelines = self.has_lost(&self.ledger.newest_known().manifest.datasets);
        let (lost, withdrawn) = (
            Lost { batches: self.lost_batches(), timelines },
            self.ledger.intake.withdrawals(&self.ledger.log),
        );
        let mut in_the_way = BTreeSet::new();
        for change in changes {
            in_the_way.extend(self.ledger.lost_sources_of(change, &withdrawn, &lost).await);
        }
        if in_the_way.is_empty() {
            return Ok(());
        }
        let history = self.ledger.log.history();
        let is_list =
            |name: &BatchName| history.batch(name).is_some_and(|(it, _)| it.kind == BatchKind::Patients);
        let describe = |name: &BatchName| match is_list(name) {
            true => format!("{name} (a list of patients with lost shares)"),
            false => name.to_string(),
        };
        let remedy = match in_the_way.iter().any(is_list) {
            true => LOST_LIST_REMEDY,
            false => "A refresh by their hospital takes their place too",
        };
        let names: Vec<_> = in_the_way.iter().take(MAX_NAMED).map(describe).collect();
        Err(Failure::Unavailable(format!(
            "the change stays pending until the batches with lost shares are uploaded again or withdrawn too: {} \
             ({} in all). {remedy}",
            names.join(", "),
            in_the_way.len()
        )))
    }

    /// No backup is whole while a retained snapshot's revision is lost, so that is made again before any query asks for it.
    async fn ask_for_lost_revisions(self: &Arc<Self>) {
        if self.lost.lock().is_empty() || !self.lost_batches().is_empty() {
            return;
        }
        for number in self.ledger.retained_numbers() {
            let origin = self.ledger.log.history().origin_of(number);
            if origin != number && self.is_lost_for_good(number).await == Ok(true) {
                _ = self.ledger.ask::<()>(PROPOSER, &Request::Revise(origin)).await;
            }
        }
    }

    /// Looks for what is lost again and again, since an operator may put a backup in its place.
    pub(super) async fn keep_seeking_losses(self: &Arc<Self>) -> Infallible {
        loop {
            sleep(5 * POLL).await;
            let lost: Vec<ObjectId> = self.lost.lock().iter().copied().collect();
            for id in lost {
                if !self.is_needed(&id) {
                    self.lost.lock().remove(&id);
                } else if let Err(failure) = self.examine(id).await {
                    tracing::debug!(%id, %failure, "cannot look for a lost object");
                }
            }
            self.ask_for_lost_revisions().await;
        }
    }
}
