//! What hospitals have asked this party for, and is not in a snapshot yet.
//!
//! Only withdrawals, and batches that have passed their check, are kept in the catalog. For the rest the hospital
//! is the memory: it asks again every second.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use trefoil_store::catalog::Term;
use trefoil_store::upload::{Failure, Stamp};
use trefoil_store::{
    Batch, BatchName, Dataset, Digest, Folder, History, Log, Merge, Mirrored, Refresh, StoreError, decode,
    encode,
};
use trefoil_wire::stretched;

use super::POLL;
use super::refresh::obstacle_to_refresh;
use super::sequence::{LastPlaces, Queued, Rank, note_done};
use crate::clock::Clock;

const PREFIX: &str = "passed/";
const LAST_PLACES_PREFIX: &str = "last-places/";
/// Later changes wait this long for one whose hospital is silent, and whose shares some party lacks.
pub(super) const PATIENCE: Duration = Duration::from_secs(20);
/// A hospital gives up a call to a paused coordinator after 10 s, and then finds the next.
const RECONNECTION: Duration = Duration::from_secs(12);
/// Withdrawals do not count: each names a batch in the log, and those of lost batches must all wait together.
const BATCHES_PER_HOSPITAL: usize = 64;
/// Of more ended tries the oldest is forgotten, as all are at a restart.
const ENDED_PER_HOSPITAL: usize = 2 * BATCHES_PER_HOSPITAL;
/// How long a try that came to nothing stands. It outlasts the patience of the client that waited.
const FAILURE_STANDS: Duration = Duration::from_secs(20);

/// What a hospital wants.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum PendingChange {
    Add(Arc<Batch>),
    Withdraw(BatchName),
    /// A new sharing of a batch, in the place of the one in the folder `lost`.
    Resend {
        batch: Arc<Batch>,
        lost: Folder,
    },
}

impl PendingChange {
    /// Covers all the commitments of a batch. Parties that agree on it hold matching copies.
    pub(super) fn digest(&self) -> Digest {
        Digest::of("trefoil wish", self)
    }

    pub(super) fn name(&self) -> &BatchName {
        match self {
            Self::Add(batch) | Self::Resend { batch, .. } => &batch.name,
            Self::Withdraw(name) => name,
        }
    }

    /// The batch that it takes out, by itself or for another.
    pub(super) fn withdrawn(&self) -> Option<BatchName> {
        match self {
            Self::Add(batch) => batch.replaced(),
            Self::Withdraw(name) => Some(name.clone()),
            Self::Resend { .. } => None,
        }
    }

    /// The refresh of which it adds the rows or the opt-out list.
    pub(super) fn refresh(&self) -> Option<&Refresh> {
        if let Self::Add(batch) = self { batch.refresh.as_ref() } else { None }
    }

    /// The batches of the newest snapshot that the next one would lack because of it.
    pub(super) fn taken_out(&self, history: &History) -> Vec<BatchName> {
        match self.refresh() {
            Some(refresh) => history.superseded_by(self.name().hospital, refresh).cloned().collect(),
            None => Vec::from_iter(self.withdrawn().filter(|name| history.is_live(name))),
        }
    }

    /// The batches that it changes. One entry changes each of them once.
    pub(super) fn names(&self) -> BTreeSet<BatchName> {
        self.withdrawn().into_iter().chain([self.name().clone()]).collect()
    }

    /// The shares that come with it.
    pub(super) fn batch(&self) -> Option<&Arc<Batch>> {
        match self {
            Self::Add(batch) | Self::Resend { batch, .. } => Some(batch),
            Self::Withdraw(_) => None,
        }
    }

    /// The padded rows that it adds.
    pub(super) fn rows(&self) -> usize {
        if let Self::Add(batch) = self { batch.manifest.rows() } else { 0 }
    }

    /// The same for every try that would have the same effect.
    pub(super) fn intent(&self) -> Digest {
        self.batch().map_or_else(|| self.name().intent_to_withdraw(), |batch| batch.intent())
    }

    /// Whether the log has what it asks for.
    pub(super) fn is_done_in(&self, history: &History) -> bool {
        history.batch(self.name()).is_some_and(|(logged, fate)| match self.batch() {
            Some(batch) => batch.content == logged.content,
            None => fate.withdrawn.is_some(),
        })
    }

    /// Whether there is nothing left to do: it has been done, the name has gone to another batch, what it was to
    /// replace is gone, or it is a refresh that can no longer go in.
    pub(super) fn is_settled_in(&self, history: &History) -> bool {
        let found = history.batch(self.name());
        match self {
            Self::Add(batch) => {
                found.is_some()
                    || batch.replaced().is_some_and(|old| !history.is_live(&old))
                    || obstacle_to_refresh(history, batch).is_some()
            }
            Self::Withdraw(_) => found.is_none_or(|(_, fate)| fate.withdrawn.is_some()),
            Self::Resend { lost, .. } => {
                found.is_none_or(|(batch, _)| !history.is_live(&batch.name) || batch.folder() != *lost)
            }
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
    rank: Rank,
    /// Whether it has failed for as long as its hospital does not send it anew.
    is_ended: bool,
    /// When the proposer last saw that all three parties have its shares.
    seen_whole: Instant,
    /// When its hospital last asked about it, or when it failed.
    pub(super) touched: Instant,
    /// When this coordinator first heard of it.
    since: Instant,
    /// When its hospital first asked for the outcome, on any connection.
    awaited: Option<Instant>,
    /// When the catalog was last told that its hospital still asks.
    recorded: Option<Instant>,
}

impl Waiting {
    fn new(pending: PendingChange, stage: Stage) -> Self {
        let (now, rank) = (Instant::now(), Rank::default());
        Self {
            pending,
            stage,
            rank,
            is_ended: false,
            seen_whole: now,
            touched: now,
            since: now,
            awaited: None,
            recorded: None,
        }
    }

    /// Whether it had passed under an earlier coordinator, and its hospital may still be waiting for an answer from that one.
    pub(super) fn awaits_its_hospital(&self) -> bool {
        self.touched < self.since && self.since.elapsed() < RECONNECTION
    }

    /// Whether it is admitted, or its hospital has lately asked, or all three parties have its shares.
    pub(super) fn is_advancing(&self) -> bool {
        matches!(self.stage, Stage::Admitted(_))
            || self.touched.max(self.seen_whole).elapsed() < stretched(PATIENCE)
    }

    /// For what had passed under an earlier coordinator, and was last known to be asked for `age_s` ago.
    fn resume(pending: PendingChange, age_s: u64, abandon_after: Duration) -> Self {
        let age = Duration::from_secs(age_s).min(abandon_after + POLL);
        let stage = if age < abandon_after { Stage::Passed } else { Stage::Arriving };
        let touched = Instant::now().checked_sub(age).unwrap_or_else(Instant::now);
        Self { touched, ..Self::new(pending, stage) }
    }

    /// Whether it has failed, and may be asked for again. A withdrawal is the same request each time, so none of its
    /// failures may last for ever.
    fn has_failed_for_now(&self) -> bool {
        match &self.stage {
            Stage::Failed(failure) => {
                matches!(failure, Failure::Unavailable(_)) || self.pending.batch().is_none()
            }
            _ => false,
        }
    }

    /// Its shares, unless they have been refused, or the try is ended.
    fn batch(&self) -> Option<&Arc<Batch>> {
        self.pending
            .batch()
            .filter(|_| !self.is_ended && !matches!(self.stage, Stage::Failed(Failure::Refused(_))))
    }
}

#[derive(Default)]
pub(super) struct PendingChanges {
    pub(super) waiting: BTreeMap<Digest, Waiting>,
    /// The connections whose hospitals are preparing a batch, and when they last said so.
    pub(super) announced: BTreeMap<u64, Instant>,
}

/// One hospital's number and last places.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct KeptPlaces(u32, LastPlaces);

impl Merge for KeptPlaces {
    fn merge(&mut self, other: Self) {
        for (reach, place) in other.1 {
            let last = self.1.entry(reach).or_default();
            *last = place.max(*last);
        }
    }
}

pub(super) struct Intake {
    term: Arc<Term>,
    clock: Clock,
    /// A pending change whose hospital has not asked about it for this long is abandoned, and is neither merged nor
    /// signed. Until then its upload can be resumed. Nothing that the proposer says counts towards that.
    abandon_after: Duration,
    pending_changes: watch::Sender<PendingChanges>,
    /// By the hospital's number. The log has no places, so only the other parties could bring them back.
    last_places: Mirrored<KeptPlaces>,
    /// Held while a change is recorded or ended, so that the catalog keeps none that is ended.
    recording: tokio::sync::RwLock<()>,
}

impl Intake {
    pub(super) async fn open(
        term: Arc<Term>,
        store: &str,
        abandon_after: Duration,
        clock: Clock,
    ) -> Result<Self, StoreError> {
        let cells = term.catalog().list(PREFIX).await?;
        // The key holds the pending change's digest, so damage cannot turn one batch into another.
        let sound = |(key, bytes): &(String, Vec<u8>)| {
            let unranked = || decode(bytes).map(|(pending, time_s)| (pending, time_s, Rank::default()));
            decode(bytes)
                .or_else(unranked)
                .filter(|(it, ..): &(PendingChange, u64, Rank)| *key == key_of(&it.digest()))
        };
        let passed = |(pending, time_s, rank): (PendingChange, u64, Rank)| {
            let age_s = clock.now_s().saturating_sub(time_s);
            (pending.digest(), Waiting { rank, ..Waiting::resume(pending, age_s, abandon_after) })
        };
        let last_places = Mirrored::open(term.clone(), store, LAST_PLACES_PREFIX).await?;
        let pending_changes = watch::Sender::new(PendingChanges {
            waiting: cells.iter().filter_map(sound).map(passed).collect(),
            ..PendingChanges::default()
        });
        Ok(Self { term, clock, abandon_after, pending_changes, last_places, recording: Default::default() })
    }

    fn is_abandoned(&self, waiting: &Waiting) -> bool {
        waiting.touched.elapsed() > self.abandon_after
    }

    /// Tells of each new wish, stage and departure.
    pub(super) fn subscribe(&self) -> watch::Receiver<PendingChanges> {
        self.pending_changes.subscribe()
    }

    #[cfg(test)]
    pub(super) fn enter(&self, pending: PendingChange, stage: Stage) -> Result<Stage, Failure> {
        self.enter_at(pending, stage, Rank::default())
    }

    /// Takes in a pending change at `stage`, unless it is known. Returns the stage that it is at. Its newest try gives its rank.
    pub(super) fn enter_at(
        &self,
        pending: PendingChange,
        stage: Stage,
        mut rank: Rank,
    ) -> Result<Stage, Failure> {
        let (digest, hospital) = (pending.digest(), pending.name().hospital);
        self.pending_changes.send_if_modified(|pending_changes| {
            let mut is_newer_try = false;
            if let Some(known) = pending_changes.waiting.get_mut(&digest) {
                is_newer_try = rank.stamp.sent > known.rank.stamp.sent;
                if is_newer_try {
                    (known.rank, known.recorded) = (rank, None);
                }
                rank = known.rank;
            }
            let under_way = pending_changes.waiting.values().filter(|other| !other.is_ended);
            let batches = under_way.filter_map(|other| other.pending.batch());
            let theirs = batches.filter(|batch| batch.name.hospital == hospital);
            let is_new = match pending_changes.waiting.get(&digest) {
                Some(known) if known.is_ended && rank.stamp != Stamp::default() => {
                    is_newer_try || self.is_abandoned(known)
                }
                Some(known) if known.has_failed_for_now() => {
                    known.touched.elapsed() > FAILURE_STANDS.min(self.abandon_after)
                }
                Some(known) => {
                    self.is_abandoned(known) || (known.stage == Stage::Arriving && stage != Stage::Arriving)
                }
                None => pending.batch().is_none() || theirs.count() < BATCHES_PER_HOSPITAL,
            };
            if is_new {
                pending_changes.waiting.insert(digest, Waiting { rank, ..Waiting::new(pending, stage) });
            }
            is_new
        });
        let full = || {
            Failure::Unavailable(format!(
                "hospital {hospital} has too many uploads under way: {BATCHES_PER_HOSPITAL} may wait at once"
            ))
        };
        self.touch(&digest).map(|(_, stage)| stage).ok_or_else(full)
    }

    pub(super) fn look_up(&self, digest: &Digest) -> Option<(PendingChange, Stage)> {
        self.pending_changes
            .borrow()
            .waiting
            .get(digest)
            .filter(|waiting| !self.is_abandoned(waiting))
            .map(|waiting| (waiting.pending.clone(), waiting.stage.clone()))
    }

    /// Looks a pending change up, for its hospital, which keeps it from being abandoned.
    pub(super) fn touch(&self, digest: &Digest) -> Option<(PendingChange, Stage)> {
        self.pending_changes.send_if_modified(|pending_changes| {
            let waiting = pending_changes.waiting.get_mut(digest);
            if let Some(waiting) = waiting.filter(|it| !it.has_failed_for_now() && !self.is_abandoned(it)) {
                waiting.touched = Instant::now();
            }
            false
        });
        self.look_up(digest)
    }

    /// Notes that a call has awaited a pending change `since` then, and returns when the first one began to.
    pub(super) fn note_awaited(&self, digest: &Digest, mut since: Instant) -> Instant {
        self.pending_changes.send_if_modified(|pending_changes| {
            if let Some(waiting) = pending_changes.waiting.get_mut(digest) {
                since = since.min(waiting.awaited.unwrap_or(since));
                waiting.awaited = Some(since);
            }
            false
        });
        since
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
        self.record(pending).await?;
        self.advance(&pending.digest(), |stage| *stage == Stage::Arrived, Stage::Passed);
        Ok(())
    }

    /// Tells the catalog now and then that a hospital still asks for what has passed, so that a successor goes on with it.
    pub(super) async fn renew(&self, pending: &PendingChange) -> Result<(), StoreError> {
        let is_due = self.pending_changes.borrow().waiting.get(&pending.digest()).is_some_and(|it| {
            matches!(it.stage, Stage::Passed | Stage::Admitted(_))
                && it.recorded.is_none_or(|at| at.elapsed() > self.abandon_after / 10)
        });
        if is_due { self.record(pending).await } else { Ok(()) }
    }

    async fn record(&self, pending: &PendingChange) -> Result<(), StoreError> {
        let (digest, _recording) = (pending.digest(), self.recording.read().await);
        let known = self.pending_changes.borrow().waiting.get(&digest).map(|it| (it.rank, it.is_ended));
        let Some((rank, false)) = known else { return Ok(()) };
        self.term.write(&[(&key_of(&digest), Some(&encode(&(pending, self.clock.now_s(), rank))))]).await?;
        self.pending_changes.send_if_modified(|pending_changes| {
            pending_changes.waiting.entry(digest).and_modify(|it| it.recorded = Some(Instant::now()));
            false
        });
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

    /// Ends the try with this `stamp` for good.
    pub(super) async fn end(&self, digest: &Digest, stamp: Stamp, why: Failure) -> Result<(), StoreError> {
        let _recording = self.recording.write().await;
        self.term.write(&[(&key_of(digest), None)]).await?;
        self.pending_changes.send_modify(|pending_changes| {
            let Some(waiting) = pending_changes.waiting.get_mut(digest) else { return };
            waiting.recorded = None;
            if waiting.rank.stamp == stamp {
                (waiting.stage, waiting.is_ended) = (Stage::Failed(why), true);
            }
            let hospital = waiting.pending.name().hospital;
            let ended = pending_changes
                .waiting
                .iter()
                .filter(|(_, it)| it.is_ended && it.pending.name().hospital == hospital);
            if ended.clone().count() > ENDED_PER_HOSPITAL
                && let Some((&oldest, _)) =
                    ended.filter(|(it, _)| *it != digest).min_by_key(|(_, it)| it.touched)
            {
                pending_changes.waiting.remove(&oldest);
            }
        });
        Ok(())
    }

    /// Notes that all three parties have the shares of a pending change.
    pub(super) fn note_whole(&self, digest: &Digest) {
        self.pending_changes.send_if_modified(|pending_changes| {
            pending_changes.waiting.entry(*digest).and_modify(|it| it.seen_whole = Instant::now());
            false
        });
    }

    /// All that is known of one hospital's changes.
    pub(super) fn changes_of(&self, hospital: u32) -> (Vec<Queued>, LastPlaces) {
        let pending_changes = self.pending_changes.borrow();
        let own = pending_changes.waiting.iter().filter(|(_, it)| it.pending.name().hospital == hospital);
        let queued = own.map(|(&digest, it)| Queued {
            digest,
            pending: it.pending.clone(),
            rank: it.rank,
            stage: it.stage.clone(),
            is_advancing: it.is_advancing(),
        });
        (queued.collect(), self.last_places.get(&hospital.to_string()).map(|it| it.1).unwrap_or_default())
    }

    /// Keeps the place of a change that is in the log, in both the catalog and the store.
    pub(super) async fn keep_place(&self, pending: &PendingChange, log: &Log) -> Result<(), StoreError> {
        let rank = self.pending_changes.borrow().waiting.get(&pending.digest()).map(|it| it.rank);
        let Some(rank) = rank.filter(|_| pending.is_done_in(&log.history())) else { return Ok(()) };
        let mut places = LastPlaces::new();
        note_done(&mut places, rank);
        self.keep_places(pending.name().hospital, places).await
    }

    /// Raises a hospital's last places to these.
    pub(super) async fn keep_places(&self, hospital: u32, places: LastPlaces) -> Result<(), StoreError> {
        self.last_places.put(&hospital.to_string(), KeptPlaces(hospital, places)).await
    }

    /// Both copies of some object in `folder` are gone. If that is a waiting batch, its hospital is asked
    /// for the object again, and meanwhile no merge waits for it.
    pub(super) fn await_again(&self, folder: Folder) {
        self.pending_changes.send_modify(|pending_changes| {
            for waiting in
                pending_changes.waiting.values_mut().filter(|it| !matches!(it.stage, Stage::Failed(_)))
            {
                if waiting.pending.batch().is_some_and(|batch| batch.folder() == folder) {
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
                .is_some_and(|it| it.stage != Stage::Arriving && !it.is_ended && !self.is_abandoned(it))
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
        let batches = pending_changes.waiting.values().filter_map(Waiting::batch);
        batches.flat_map(|batch| batch.manifest.datasets.clone()).collect()
    }

    /// Whether any of those lie in `folder`.
    pub(super) fn lists(&self, folder: Folder) -> bool {
        let pending_changes = self.pending_changes.borrow();
        let mut batches = pending_changes.waiting.values().filter_map(Waiting::batch);
        batches.any(|batch| batch.manifest.datasets.iter().any(|dataset| dataset.folder == folder))
    }

    /// Whose each pending change is.
    pub(super) fn hospitals(&self) -> BTreeMap<Digest, u32> {
        let pending_changes = self.pending_changes.borrow();
        pending_changes.waiting.iter().map(|(digest, it)| (*digest, it.pending.name().hospital)).collect()
    }

    /// The batches that their hospitals want withdrawn or superseded.
    pub(super) fn withdrawals(&self, log: &Log) -> BTreeSet<BatchName> {
        let waiting = {
            let pending_changes = self.pending_changes.borrow();
            let waiting = pending_changes.waiting.values().filter(|it| !self.is_abandoned(it));
            Vec::from_iter(waiting.map(|it| it.pending.clone()))
        };
        let history = log.history();
        waiting
            .iter()
            .filter(|it| !it.is_settled_in(&history))
            .flat_map(|it| it.taken_out(&history))
            .collect()
    }

    /// Drops the pending changes that are settled, or abandoned. The places of those that are done are kept.
    pub(super) async fn forget(&self, log: &Log) -> Result<(), StoreError> {
        let all: Vec<_> = self
            .pending_changes
            .borrow()
            .waiting
            .iter()
            .map(|(digest, it)| (*digest, it.pending.clone()))
            .collect();
        for (digest, pending) in all {
            let is_settled = pending.is_settled_in(&log.history());
            if is_settled || self.look_up(&digest).is_none() {
                self.keep_place(&pending, log).await?;
                let _recording = self.recording.write().await;
                self.term.write(&[(&key_of(&digest), None)]).await?;
                // Its hospital may have come back meanwhile.
                self.pending_changes.send_if_modified(|PendingChanges { waiting, .. }| {
                    let is_over = waiting.get(&digest).is_some_and(|it| is_settled || self.is_abandoned(it));
                    is_over && waiting.remove(&digest).is_some()
                });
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
    use crate::audit::now_s;

    const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

    async fn term_in(folder: &tempfile::TempDir) -> Arc<Term> {
        let catalog = trefoil_store::catalog::open(folder.path().to_str().unwrap()).await.unwrap();
        Arc::new(Term::win(catalog, "a", POLL).await)
    }

    async fn open(term: Arc<Term>, folder: &tempfile::TempDir) -> Intake {
        let store = folder.path().join("store");
        Intake::open(term, store.to_str().unwrap(), ABANDONED_AFTER, Clock::default()).await.unwrap()
    }

    fn withdrawal(name: impl ToString) -> PendingChange {
        PendingChange::Withdraw(BatchName { hospital: 1, name: name.to_string() })
    }

    #[tokio::test]
    async fn a_withdrawal_that_was_abandoned_before_a_restart_begins_again_and_is_recorded() {
        let (folder, pending) = (tempfile::tempdir().unwrap(), withdrawal("night"));
        let (term, long_ago) = (term_in(&folder).await, now_s() - 2 * ABANDONED_AFTER.as_secs());
        term.write(&[(&key_of(&pending.digest()), Some(&encode(&(&pending, long_ago))))]).await.unwrap();
        let intake = open(term.clone(), &folder).await;
        assert!(intake.enter(pending.clone(), Stage::Passed) == Ok(Stage::Passed));
        intake.renew(&pending).await.unwrap();
        assert!(open(term, &folder).await.not_passed(vec![pending.digest()]).is_empty());
    }

    #[tokio::test]
    async fn no_failure_of_a_withdrawal_lasts_and_any_number_may_wait() {
        let (folder, pending) = (tempfile::tempdir().unwrap(), withdrawal("night"));
        let intake = open(term_in(&folder).await, &folder).await;
        tokio::time::pause();
        intake.enter(pending.clone(), Stage::Passed).unwrap();
        intake.fail(&pending.digest(), Failure::Tampered("a signature".into()));
        for is_over in [false, true] {
            tokio::time::advance(FAILURE_STANDS * 3 / 4).await;
            assert_eq!(intake.enter(pending.clone(), Stage::Passed) == Ok(Stage::Passed), is_over);
        }
        (0..=BATCHES_PER_HOSPITAL)
            .for_each(|name| _ = intake.enter(withdrawal(name), Stage::Passed).unwrap());
    }

    #[tokio::test]
    async fn what_its_hospital_has_abandoned_is_not_merged_even_after_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let catalog = trefoil_store::catalog::open(folder.path().to_str().unwrap()).await.unwrap();
        let term = Arc::new(Term::win(catalog, "a", POLL).await);
        let pending = PendingChange::Withdraw(BatchName { hospital: 1, name: "night".into() });
        let digest = pending.digest();
        for (age_s, is_passed) in [(2 * ABANDONED_AFTER.as_secs(), false), (0, true)] {
            term.write(&[(&key_of(&digest), Some(&encode(&(&pending, now_s() - age_s))))]).await.unwrap();
            assert_eq!(open(term.clone(), &folder).await.not_passed(vec![digest]).is_empty(), is_passed);
        }

        let intake = open(term, &folder).await;
        tokio::time::pause();
        tokio::time::advance(ABANDONED_AFTER + POLL).await;
        assert_eq!(intake.not_passed(vec![digest]), [digest]);
        assert_eq!(intake.await_arrival(&digest).await, None);
        intake.enter(pending, Stage::Passed).unwrap();
        assert!(intake.not_passed(vec![digest]).is_empty());
    }

    #[tokio::test]
    async fn what_was_abandoned_does_not_come_back_as_passed() {
        let (folder, pending) = (tempfile::tempdir().unwrap(), withdrawal("night"));
        let intake = open(term_in(&folder).await, &folder).await;
        intake.enter(pending.clone(), Stage::Passed).unwrap();
        tokio::time::pause();
        tokio::time::advance(ABANDONED_AFTER + POLL).await;
        assert!(intake.touch(&pending.digest()).is_none());
        assert!(Waiting::resume(pending, now_s(), ABANDONED_AFTER).stage == Stage::Arriving);
    }
}
