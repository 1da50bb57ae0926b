//! Making the timelines anew from the raw batches: when an operator asks, when both copies of a part are lost, or when
//! an earlier release has stored them in blocks.
//!
//! By itself it changes no row, so the proposer alone decides on it, and the other parties do it on its word. But
//! each adds an entry to the log for good, so after a long run of entries that no hospital has asked for they slow down,
//! unless they have more than that word: an auditor's own request, or a loss that an honest party has seen.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use trefoil_store::commit::PROPOSER;
use trefoil_store::upload::Failure;
use trefoil_store::{Change, Folder};

use super::merge::{Commit, MergeCommand};
use super::parties::Request;
use super::{POLL, Repair, seconds};

/// After a failure, requests get that failure for this long. So a raw batch that is lost too does not keep the
/// proposer from all else.
const FAILURE_STANDS: Duration = Duration::from_secs(60);
/// After so many entries in a row in which no batch comes or goes, merges anew are as rare as empty entries.
pub(super) const MAX_IDLE_ENTRIES: u64 = 16;

#[derive(Default)]
struct State {
    is_wanted: bool,
    /// The newest snapshot that this coordinator has had made anew, or 0.
    made: u64,
    failed: Option<(Instant, Failure)>,
    /// The last request that was not given an earlier failure for its answer.
    retried_after: Option<u64>,
}

impl State {
    /// The answer to a request for a snapshot after number `after`, if there is one yet.
    fn answer(&self, after: u64) -> Option<Result<u64, Failure>> {
        let failed = self.failed.as_ref().filter(|(when, _)| when.elapsed() < FAILURE_STANDS);
        if self.made > after { Some(Ok(self.made)) } else { failed.map(|(_, failure)| Err(failure.clone())) }
    }
}

/// What the proposer knows of them. Whoever asks is the memory, and asks again.
#[derive(Default)]
pub(super) struct Remerges(watch::Sender<State>);

impl Remerges {
    pub(super) fn is_wanted(&self) -> bool {
        self.0.borrow().is_wanted
    }

    fn want_after(&self, after: u64) {
        self.0.send_modify(|state| state.is_wanted |= state.answer(after).is_none());
    }

    pub(super) async fn await_request(&self) {
        // It cannot fail: the sender is ours.
        _ = self.0.subscribe().wait_for(|state| state.is_wanted).await;
    }

    pub(super) fn note_ending(&self, order: &MergeCommand, ending: Result<(), Failure>) {
        if order.anew {
            self.0.send_modify(|state| {
                state.is_wanted = false;
                match ending {
                    Ok(()) => state.made = order.parent.number + 1,
                    Err(failure) => state.failed = Some((Instant::now(), failure)),
                }
            });
        } else if ending.is_ok() && !order.pending_changes.is_empty() {
            // It may have replaced the lost batch that the last try failed on.
            self.0.send_modify(|state| state.failed = None);
        }
    }
}

impl Commit {
    /// An auditor asks all three parties. Only the proposer has an answer.
    pub(crate) async fn remerge_for_auditor(self: Arc<Self>, after: u64) -> Result<Option<u64>, Failure> {
        *self.auditor_asked_after.lock() = Some(after);
        if self.ledger.party == PROPOSER { self.remerge(after).await } else { Ok(None) }
    }

    /// Asks for a snapshot after number `after` that is made anew, and waits a moment for its number.
    pub(crate) async fn remerge(self: Arc<Self>, after: u64) -> Result<Option<u64>, Failure> {
        if self.ledger.party != PROPOSER {
            return Err(Failure::Refused(format!("party {PROPOSER} decides on merges")));
        }
        if after > self.ledger.pin_newest().await?.position.number {
            return Err(Failure::Unavailable(format!("there is no snapshot {after} yet")));
        }
        let state = &self.remerges.0;
        // The failure may be that of a request that was rationed.
        let may_retry =
            |state: &State| state.retried_after < Some(after) && matches!(state.answer(after), Some(Err(_)));
        if may_retry(&state.borrow()) && self.has_reason_to_remerge(after + 1).await {
            state.send_modify(|state| (state.failed, state.retried_after) = (None, Some(after)));
        }
        self.remerges.want_after(after);
        _ = timeout(POLL, state.subscribe().wait_for(|state| state.answer(after).is_some())).await;
        let answer = state.borrow().answer(after).transpose()?;
        if answer.is_none() && !self.ledger.parts.jobs.status().ready {
            return Err(Failure::Unavailable("some party is out of reach, or has no worker".into()));
        }
        Ok(answer)
    }

    /// Fails if this party has only just begun to merge anew for another number, in a long run of idle entries, and has
    /// only one party's word that it is needed.
    pub(super) async fn ration_remerges(self: &Arc<Self>, number: u64) -> Result<(), Failure> {
        if self.take_turn_to_remerge(number) || self.has_reason_to_remerge(number).await {
            return Ok(());
        }
        Err(Failure::Unavailable("the timelines have been merged anew too often of late".into()))
    }

    /// Whether an auditor has asked for snapshot `number`, or the one before is lost.
    async fn has_reason_to_remerge(self: &Arc<Self>, number: u64) -> bool {
        // An empty entry may have taken the number that was asked for.
        let is_it = |after: u64| (1..=2).contains(&number.saturating_sub(after));
        let is_asked_for = self.auditor_asked_after.lock().is_some_and(is_it);
        is_asked_for || self.is_lost_anywhere(number - 1).await
    }

    /// Whether part of this snapshot's timelines is lost here, or at both other parties.
    pub(super) async fn is_lost_anywhere(self: &Arc<Self>, number: u64) -> bool {
        let number = self.ledger.log.history().without_revisions(number);
        self.repair.is_snapshot_lost_anywhere(number).await
    }

    fn take_turn_to_remerge(&self, number: u64) -> bool {
        let is_idle = {
            let history = self.ledger.log.history();
            let first = history.head().number.checked_sub(MAX_IDLE_ENTRIES);
            first.is_some_and(|first| history.after(first).all(|it| it.snapshot.change == Change::default()))
        };
        let (mut last, pause) = (self.last_remerge.lock(), seconds(self.ledger.parts.timers.grace_s) / 2);
        if is_idle && last.is_some_and(|(begun, at)| begun != number && at.elapsed() < pause) {
            return false;
        }
        *last = Some((number, Instant::now()));
        true
    }

    /// At the proposer. If that fails, queries still read the spare rows, and the next upload's merge takes them out.
    pub(super) fn remerge_if_in_blocks(&self) {
        let newest = self.ledger.newest_known();
        if newest.manifest.sizes.has_spare_rows() {
            self.remerges.want_after(newest.position.number);
        }
    }

    /// At the proposer: applies the lists again with which an earlier release may have missed rows. Until stored format 3
    /// no entry can say that this was done, so each coordinator does it once.
    pub(super) async fn remerge_if_lists_are_doubtful(&self) -> Result<(), Failure> {
        let newest = self.ledger.newest_known();
        let target = self.ledger.targets_after(&newest.manifest).await?.unchanged;
        let is_first = self.remerges.0.borrow().made == 0;
        if (is_first || target.id != newest.manifest.schema)
            && self.ledger.has_doubtful_lists(|_| true).await?
            && !self
                .repair
                .batches_lost_anywhere()
                .await
                .iter()
                .any(|it| self.ledger.log.history().is_live(it))
        {
            self.remerges.want_after(newest.position.number);
        }
        Ok(())
    }
}

impl Repair {
    /// Both copies of an object in `folder` are lost. If queries need it, they need not wait for an operator.
    pub(super) fn remerge_if_newest(self: &Arc<Self>, folder: Folder) {
        let newest = self.ledger.newest_known();
        if newest.manifest.datasets.iter().any(|timeline| timeline.folder == folder) {
            let (ledger, request) = (self.ledger.clone(), Request::Remerge(newest.position.number));
            // If it does not get through, the next reader of the object asks again.
            tokio::spawn(async move { ledger.ask::<Option<u64>>(PROPOSER, &request).await });
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::ledger::tests::cluster::Cluster;

    #[tokio::test]
    async fn one_party_s_word_on_a_loss_is_no_reason_to_merge_anew() {
        let cluster = Cluster::start();
        cluster.upload(1, "base", &[1]).await.unwrap();
        let cheat = cluster.ledger(2);
        cheat.repair.lost.lock().insert(cheat.newest_known().manifest.datasets[0].object(0, 2));
        assert!(!cluster.ledger(1).commit.has_reason_to_remerge(2).await);
    }
}
