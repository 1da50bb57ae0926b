//! What hospitals have asked this party for, and is not in a snapshot yet.
//!
//! Only withdrawals, and batches that have passed their check, are kept in the catalog. For the rest the hospital
//! is the memory: it asks again every second.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Batch, BatchName, Dataset, Digest, Folder, History, StoreError, decode, encode};

use super::POLL;
use crate::audit::now_s;

const PREFIX: &str = "passed/";
const PENDING_CHANGES_PER_HOSPITAL: usize = 64;
/// How long a try that came to nothing stands. It outlasts the patience of the client that waited.
const FAILURE_STANDS: Duration = Duration::from_secs(20);

/// A pending change whose hospital has not asked about it for this long is abandoned, and is neither merged nor
/// signed. Until then its upload can be resumed. Nothing that the proposer says counts towards that.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

/// What a hospital wants.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum PendingChange {
    Add(Arc<Batch>),
    Withdraw(BatchName),
}

impl PendingChange {
    /// Covers all the commitments of a batch. Parties that agree on it hold matching copies.
    pub(super) fn digest(&self) -> Digest {
        Digest::of("trefoil wish", self)
    }

    pub(super) fn name(&self) -> &BatchName {
        match self {
            Self::Add(batch) => &batch.name,
            Self::Withdraw(name) => name,
        }
    }

    /// The padded rows that it adds.
    pub(super) fn rows(&self) -> usize {
        if let Self::Add(batch) = self { batch.manifest.rows() } else { 0 }
    }

    /// Whether there is nothing left to do: it has been done, or the name has gone to another batch.
    pub(super) fn is_settled_in(&self, history: &History) -> bool {
        let found = history.batch(self.name());
        match self {
            Self::Add(_) => found.is_some(),
            Self::Withdraw(_) => found.is_none_or(|(_, fate)| fate.withdrawn.is_some()),
        }
    }
}

/// How far a pending change has come at this party.
#[derive(Clone, PartialEq)]
pub(super) enum Stage {
    /// Some of its objects are still to come.
    Arriving,
    /// Its objects are on the disk.
    Arrived,
    /// It may be merged, for all this party cares.
    Passed,
    /// Known to the proposer only: it has passed at all three, at this time.
    Admitted(Instant),
    /// This try is over.
    Failed(Failure),
}

pub(super) struct Waiting {
    pub(super) pending: PendingChange,
    pub(super) stage: Stage,
    /// When its hospital last asked about it, or when it failed.
    pub(super) touched: Instant,
    /// When this coordinator first heard of it.
    since: Instant,
}

impl Waiting {
    fn new(pending: PendingChange, stage: Stage) -> Self {
        Self { pending, stage, touched: Instant::now(), since: Instant::now() }
    }

    /// For a batch that had passed its check at `passed_s`, under an earlier coordinator.
    fn resume(pending: PendingChange, passed_s: u64) -> Self {
        let age = Duration::from_secs(now_s().saturating_sub(passed_s));
        let stage = if age < ABANDONED_AFTER { Stage::Passed } else { Stage::Arriving };
        let touched = Instant::now().checked_sub(age).unwrap_or_else(Instant::now);
        Self { touched, ..Self::new(pending, stage) }
    }

    fn is_abandoned(&self) -> bool {
        self.touched.elapsed() > ABANDONED_AFTER
    }

    /// A withdrawal is the same wish each time it is asked for, so its failure must not last for ever.
    fn may_begin_again(&self) -> bool {
        matches!(self.stage, Stage::Failed(Failure::Unavailable(_)))
            && self.touched.elapsed() > FAILURE_STANDS
    }
}

#[derive(Default)]
pub(super) struct PendingChanges {
    pub(super) waiting: BTreeMap<Digest, Waiting>,
    /// The connections whose hospitals are preparing a batch, and when they last said so.
    pub(super) announced: BTreeMap<u64, Instant>,
}

pub(super) struct Intake {
    term: Arc<Term>,
    pending_changes: watch::Sender<PendingChanges>,
}

impl Intake {
    pub(super) async fn open(term: Arc<Term>) -> Result<Self, StoreError> {
        let cells = term.catalog().list(PREFIX).await?;
        // The key holds the pending change's digest, so damage cannot turn one batch into another.
        let sound = |(key, bytes): &(String, Vec<u8>)| {
            decode(bytes).filter(|(it, _): &(PendingChange, u64)| *key == key_of(&it.digest()))
        };
        let passed =
            |(pending, time_s): (PendingChange, u64)| (pending.digest(), Waiting::resume(pending, time_s));
        let pending_changes = PendingChanges {
            waiting: cells.iter().filter_map(sound).map(passed).collect(),
            ..PendingChanges::default()
        };
        Ok(Self { term, pending_changes: watch::Sender::new(pending_changes) })
    }

    /// Tells of each new wish, stage and departure.
    pub(super) fn subscribe(&self) -> watch::Receiver<PendingChanges> {
        self.pending_changes.subscribe()
    }

    /// Takes in a pending change at `stage`, unless it is known. Returns the stage that it is at.
    pub(super) fn enter(&self, pending: PendingChange, stage: Stage) -> Result<Stage, Failure> {
        let (digest, hospital) = (pending.digest(), pending.name().hospital);
        self.pending_changes.send_if_modified(|pending_changes| {
            let theirs =
                pending_changes.waiting.values().filter(|other| other.pending.name().hospital == hospital);
            let is_new = match pending_changes.waiting.get(&digest) {
                Some(known) => known.may_begin_again(),
                None => theirs.count() < PENDING_CHANGES_PER_HOSPITAL,
            };
            if is_new {
                pending_changes.waiting.insert(digest, Waiting::new(pending, stage));
            }
            is_new
        });
        let full = || Failure::Unavailable(format!("hospital {hospital} has too many uploads under way"));
        self.touch(&digest).map(|(_, stage)| stage).ok_or_else(full)
    }

    pub(super) fn look_up(&self, digest: &Digest) -> Option<(PendingChange, Stage)> {
        self.pending_changes
            .borrow()
            .waiting
            .get(digest)
            .filter(|waiting| !waiting.is_abandoned())
            .map(|waiting| (waiting.pending.clone(), waiting.stage.clone()))
    }

    /// Looks a pending change up, for its hospital, which keeps it from being abandoned.
    pub(super) fn touch(&self, digest: &Digest) -> Option<(PendingChange, Stage)> {
        self.pending_changes.send_if_modified(|pending_changes| {
            let waiting = pending_changes.waiting.get_mut(digest);
            if let Some(waiting) =
                waiting.filter(|it| !matches!(it.stage, Stage::Failed(Failure::Unavailable(_))))
            {
                waiting.touched = Instant::now();
            }
            false
        });
        self.look_up(digest)
    }

    /// Moves a pending change to stage `to`, if it is at a stage that `from` accepts.
    pub(super) fn advance(&self, digest: &Digest, from: impl Fn(&Stage) -> bool, to: Stage) {
        self.pending_changes.send_if_modified(|pending_changes| {
            let waiting = pending_changes.waiting.get_mut(digest).filter(|waiting| from(&waiting.stage));
            waiting.map(|waiting| waiting.stage = to).is_some()
        });
    }

    /// Remembers durably that a batch has passed its check, so that a merge survives a restart.
    pub(super) async fn pass(&self, pending: &PendingChange) -> Result<(), StoreError> {
        let digest = pending.digest();
        self.term.write(&[(&key_of(&digest), Some(&encode(&(pending, now_s()))))]).await?;
        self.advance(&digest, |stage| *stage == Stage::Arrived, Stage::Passed);
        Ok(())
    }

    /// Those of `digests` that this party would not merge.
    pub(super) fn not_passed(&self, mut digests: Vec<Digest>) -> Vec<Digest> {
        digests
            .retain(|digest| !matches!(self.look_up(digest), Some((_, Stage::Passed | Stage::Admitted(_)))));
        digests
    }

    pub(super) fn fail(&self, digest: &Digest, failure: Failure) {
        self.touch(digest);
        self.advance(digest, |stage| !matches!(stage, Stage::Failed(_)), Stage::Failed(failure));
    }

    /// Both copies of some object in `folder` are gone. If that is a waiting batch, its hospital is asked
    /// for the object again, and meanwhile no merge waits for it.
    pub(super) fn await_again(&self, folder: Folder) {
        self.pending_changes.send_modify(|pending_changes| {
            for waiting in
                pending_changes.waiting.values_mut().filter(|it| !matches!(it.stage, Stage::Failed(_)))
            {
                if matches!(&waiting.pending, PendingChange::Add(batch) if batch.folder() == folder) {
                    waiting.stage = Stage::Arriving;
                }
            }
        });
    }

    /// Drops a batch that has not arrived in full, and returns whether it did.
    pub(super) fn drop_if_arriving(&self, digest: &Digest) -> bool {
        self.pending_changes.send_if_modified(|pending_changes| {
            let is_arriving =
                pending_changes.waiting.get(digest).is_some_and(|it| it.stage == Stage::Arriving);
            is_arriving && pending_changes.waiting.remove(digest).is_some()
        })
    }

    /// Waits a moment for all of a pending change's objects to be here.
    pub(super) async fn await_arrival(&self, digest: &Digest) -> Option<()> {
        let arrived = |pending_changes: &PendingChanges| {
            pending_changes
                .waiting
                .get(digest)
                .is_some_and(|it| it.stage != Stage::Arriving && !it.is_abandoned())
        };
        timeout(POLL, self.subscribe().wait_for(arrived)).await.ok().map(drop)
    }

    /// Waits for a pending change to fail, which it may never do.
    pub(super) async fn await_failure(&self, digest: &Digest) -> Failure {
        let mut pending_changes = self.subscribe();
        loop {
            if let Some(Stage::Failed(failure)) =
                pending_changes.borrow_and_update().waiting.get(digest).map(|it| &it.stage)
            {
                return failure.clone();
            }
            pending_changes.changed().await.expect("the intake outlives this call");
        }
    }

    /// Notes that the hospital on a connection is preparing a batch, or is no longer.
    pub(super) fn announce(&self, connection: u64, preparing: bool) {
        self.pending_changes.send_if_modified(|pending_changes| match preparing {
            true => pending_changes.announced.insert(connection, Instant::now()).is_none(),
            false => pending_changes.announced.remove(&connection).is_some(),
        });
    }

    /// The pending changes that wait for nothing but the parties, and how long each has been known.
    pub(super) fn arrived(&self) -> Vec<(PendingChange, Duration)> {
        let pending_changes = self.pending_changes.borrow();
        let arrived = pending_changes
            .waiting
            .values()
            .filter(|it| !matches!(it.stage, Stage::Arriving | Stage::Failed(_)));
        arrived.map(|waiting| (waiting.pending.clone(), waiting.since.elapsed())).collect()
    }

    /// The raw shares of the batches that may yet be merged.
    pub(super) fn datasets(&self) -> Vec<Dataset> {
        let pending_changes = self.pending_changes.borrow();
        let datasets =
            pending_changes.waiting.values().filter_map(|waiting| match (&waiting.pending, &waiting.stage) {
                (PendingChange::Withdraw(_), _) | (_, Stage::Failed(Failure::Refused(_))) => None,
                (PendingChange::Add(batch), _) => Some(batch.manifest.datasets.clone()),
            });
        datasets.flatten().collect()
    }

    /// Drops the pending changes that are settled, or abandoned.
    pub(super) async fn forget(&self, is_settled: impl Fn(&PendingChange) -> bool) -> Result<(), StoreError> {
        let all: Vec<_> = self
            .pending_changes
            .borrow()
            .waiting
            .values()
            .map(|it| (it.pending.clone(), it.is_abandoned()))
            .collect();
        for (pending, is_abandoned) in all {
            if is_settled(&pending) || is_abandoned {
                let digest = pending.digest();
                self.term.write(&[(&key_of(&digest), None)]).await?;
                self.pending_changes
                    .send_if_modified(|pending_changes| pending_changes.waiting.remove(&digest).is_some());
            }
        }
        Ok(())
    }
}

fn key_of(digest: &Digest) -> String {
    format!("{PREFIX}{digest}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn what_its_hospital_has_abandoned_is_not_merged_even_after_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let catalog = trefoil_store::catalog::open(folder.path().to_str().unwrap()).await.unwrap();
        let term = Arc::new(Term::win(catalog, "a", POLL).await);
        let pending = PendingChange::Withdraw(BatchName { hospital: 1, name: "night".into() });
        let digest = pending.digest();
        for (age_s, is_passed) in [(2 * ABANDONED_AFTER.as_secs(), false), (0, true)] {
            term.write(&[(&key_of(&digest), Some(&encode(&(&pending, now_s() - age_s))))]).await.unwrap();
            assert_eq!(
                Intake::open(term.clone()).await.unwrap().not_passed(vec![digest]).is_empty(),
                is_passed
            );
        }

        let intake = Intake::open(term).await.unwrap();
        tokio::time::pause();
        tokio::time::advance(ABANDONED_AFTER + POLL).await;
        assert_eq!(intake.not_passed(vec![digest]), [digest]);
        assert_eq!(intake.await_arrival(&digest).await, None);
        intake.enter(pending, Stage::Passed).unwrap();
        assert!(intake.not_passed(vec![digest]).is_empty());
    }
}
