//! Snapshots that queries are reading, and that must not be deleted under them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trefoil_protocol::query::{MAX_OUTAGE, Refusal};
use trefoil_store::upload::Failure;
use trefoil_store::{History, Manifest, Position};
use trefoil_wire::stretched;

use super::clock::MAX_SKEW_S;
use super::{Ledger, RETRY_PAUSE, START_TIMEOUT, seconds};

/// A party's own queries can put off an erasure so many times as long as another party's word: by default, for a day.
const OWN_QUERIES_FACTOR: u32 = 24 * 60;

/// A snapshot. No party deletes it while this lives, but `collect` limits that after a withdrawal.
#[derive(Clone)]
pub struct Pinned {
    /// Its number and digest.
    pub position: Position,
    /// Its timelines, and how to read them.
    pub manifest: Manifest,
    _pin: Arc<()>,
}

/// The snapshots that queries read at some parties, or can still come to read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct InUse {
    pub pinned: BTreeSet<u64>,
    /// The newest at that moment. A query may begin on this one, or on any later.
    pub all_from: u64,
}

impl InUse {
    pub fn oldest(&self) -> u64 {
        self.pinned.first().map_or(self.all_from, |&first| first.min(self.all_from))
    }

    pub fn and(mut self, other: Self) -> Self {
        self.pinned.extend(other.pinned);
        Self { all_from: self.all_from.min(other.all_from), ..self }
    }
}

/// A snapshot's number, and if the pin is for no query, when it was taken.
type PinName = (u64, Option<Instant>);

#[derive(Default)]
pub(super) struct Pins {
    held: Mutex<BTreeMap<PinName, Weak<()>>>,
    /// Gives the snapshots of this party's tickets.
    of_tickets: OnceLock<Box<dyn Fn() -> Vec<Position> + Send + Sync>>,
}

impl Pins {
    fn pin(&self, number: u64, since: Option<Instant>) -> Arc<()> {
        let mut pins = self.held.lock();
        pins.retain(|_, pin| pin.strong_count() > 0);
        let pin = pins.get(&(number, since)).and_then(Weak::upgrade).unwrap_or_default();
        pins.insert((number, since), Arc::downgrade(&pin));
        pin
    }
}

impl Ledger {
    /// From now on the snapshots that `claimed` gives are not deleted, unless a withdrawal erases them.
    pub(crate) fn save_for_tickets(&self, claimed: impl Fn() -> Vec<Position> + Send + Sync + 'static) {
        if self.retains_any() {
            self.pins.of_tickets.get_or_init(|| Box::new(claimed));
        }
    }

    /// Operators can turn that off.
    pub(super) fn retains_any(&self) -> bool {
        self.parts.retention.snapshots != Some(0)
    }

    /// Their numbers.
    pub(crate) fn ticketed_numbers(&self) -> BTreeSet<u64> {
        let claimed = self.pins.of_tickets.get().map(|claimed| claimed()).unwrap_or_default();
        let history = self.log.history();
        claimed.into_iter().filter(|&position| history.contains(position)).map(|it| it.number).collect()
    }

    /// Pins the newest snapshot that this party has, as by [`Ledger::for_own_work`]. Another party may have a newer one.
    pub async fn pin_newest(&self) -> Result<Pinned, Failure> {
        self.await_caught_up().await?;
        Ok(self.for_own_work(self.newest_known()))
    }

    /// Pins the newest snapshot, perhaps from an old disk. Good for a report, and not for an answer.
    pub(crate) fn newest_known(&self) -> Pinned {
        let history = self.log.history();
        let newest = history.position(history.without_revisions(history.head().number));
        self.pin_in(&history, newest.expect("it is in the log"))
    }

    /// For a repair, a receipt, a merge and the like. Another party can draw those out by answering slowly, so they put an
    /// erasure off for no longer than its word does.
    pub(super) fn for_own_work(&self, pinned: Pinned) -> Pinned {
        Pinned { _pin: self.pins.pin(pinned.position.number, Some(Instant::now())), ..pinned }
    }

    /// The other way round. A query must end by [`Ledger::await_erasure_due`].
    pub(crate) fn for_a_query(&self, pinned: Pinned) -> Pinned {
        Pinned { _pin: self.pins.pin(pinned.position.number, None), ..pinned }
    }

    /// Pins the snapshot that was the newest when the log ended at this number. The caller knows it to be pinned
    /// somewhere or newest.
    pub async fn pin(self: &Arc<Self>, number: u64) -> Result<Pinned, Failure> {
        self.await_caught_up().await?;
        self.learn_up_to(number).await?;
        let newest = self.log.history().without_revisions(number);
        self.pin_named(newest)
    }

    /// Pins the snapshot or the revision with this number. This party must have caught up.
    pub(super) fn pin_named(&self, number: u64) -> Result<Pinned, Failure> {
        let history = self.log.history();
        let position = history.position(number);
        let position =
            position.ok_or_else(|| Failure::Unavailable(format!("there is no snapshot {number}")))?;
        if history.erasure_of(number).is_some() {
            // Or another party could put off its erasure, by asking for work on it.
            return Err(Failure::Unavailable(format!("snapshot {number} has rows that were withdrawn")));
        }
        Ok(self.pin_in(&history, position))
    }

    /// Fetches the log, if it ends before `number`. That needs both other parties, and one may be changing coordinators.
    pub(super) async fn learn_up_to(self: &Arc<Self>, number: u64) -> Result<(), Failure> {
        let deadline = Instant::now() + stretched(START_TIMEOUT);
        while self.log.history().head().number < number {
            match self.level_with_peers().await {
                Err(Failure::Unavailable(_)) if Instant::now() < deadline => {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                ended => return ended.map(drop),
            }
        }
        Ok(())
    }

    /// Pins the snapshot on which an earlier coordinator admitted a query, unless this log lacks it. The query goes on
    /// after a withdrawal, as it would have without the takeover.
    pub(crate) fn pin_again(&self, position: Position) -> Option<Pinned> {
        let history = self.log.history();
        history.contains(position).then(|| self.pin_in(&history, position))
    }

    /// Pins the snapshot that a client says all three parties offered. An old one must still be whole on the disk,
    /// or be retained, and so be repaired as it is read.
    /// Unless this party knows that it `was_admitted`, it must also have been the newest of late, and have no batch
    /// that is withdrawn.
    pub(crate) async fn pin_offered(
        self: &Arc<Self>,
        position: Position,
        was_admitted: bool,
    ) -> Result<Pinned, Refusal> {
        self.learn_up_to(position.number).await?;
        let pinned = self.pin_again(position).ok_or(Refusal::SnapshotGone(position.number))?;
        let (replaced_s, is_withdrawn, is_revision) = {
            let (history, number) = (self.log.history(), position.number);
            let replaced_s = history.successor_of(number).map(|snapshot| snapshot.time_s);
            (replaced_s, history.erasure_of(number).is_some(), history.origin_of(number) != number)
        };
        let is_readable = match replaced_s {
            _ if is_revision && !was_admitted => false,
            None => true,
            Some(replaced_s) => {
                let is_recent = self.clock_s().abs_diff(replaced_s) < MAX_OUTAGE.as_secs();
                (was_admitted || is_recent && !is_withdrawn)
                    && (self.retained_numbers().contains(&position.number)
                        || self.missing(&pinned.manifest.datasets).await.map_err(Failure::from)?.is_empty())
            }
        };
        if is_readable { Ok(pinned) } else { Err(Refusal::SnapshotGone(position.number)) }
    }

    /// Returns once a query on this snapshot has put off the erasure of a withdrawn batch for long enough. A corrupt
    /// scheduler can keep it from ever ending. The time runs from the withdrawal, so a takeover does not begin it again.
    pub(crate) fn await_erasure_due(self: &Arc<Self>, number: u64) -> impl Future<Output = ()> + use<> {
        let (mut history, ledger) = (self.log.subscribe(), self.clone());
        async move {
            _ = history.wait_for(|history| history.erasure_of(number).is_some()).await;
            tokio::time::sleep(ledger.time_to_erasure(number).await.unwrap_or_default()).await;
        }
    }

    /// For how much longer a query may read the snapshot with this number, if a batch of it is withdrawn. One clock that
    /// is ahead does not shorten that.
    pub(crate) async fn time_to_erasure(self: &Arc<Self>, number: u64) -> Option<Duration> {
        let withdrawn_s = self.log.history().erasure_of(number)?.time_s;
        let (began, passed_s) = (Instant::now(), self.clock_s().saturating_sub(withdrawn_s));
        // If hardly any time has passed, as in most cases, nobody has to be asked.
        let lead_s = if passed_s > MAX_SKEW_S { self.clock_lead_s().await } else { 0 };
        let passed = Duration::from_secs(passed_s.saturating_sub(lead_s)).saturating_add(began.elapsed());
        Some((seconds(self.parts.timers.erasure_s) * OWN_QUERIES_FACTOR).saturating_sub(passed))
    }

    /// Whether that time is over. It is for a start, at which no other party need answer.
    pub(crate) async fn is_erasure_overdue(self: &Arc<Self>, number: u64) -> bool {
        let longest = seconds(self.parts.timers.erasure_s) * OWN_QUERIES_FACTOR;
        let withdrawn_s = self.log.history().erasure_of(number).map(|entry| entry.time_s);
        let Some(withdrawn_s) = withdrawn_s else { return false };
        self.has_passed(withdrawn_s.saturating_add(longest.as_secs())).await
    }

    /// The snapshots that queries at this party read. Those that are retained do not count, since queries on them may
    /// overlap without end.
    pub(super) fn in_use(&self) -> InUse {
        let retained = self.retained_numbers();
        self.pinned_if(|_, number, _| !retained.contains(&number))
    }

    pub(super) fn oldest_in_use(&self) -> u64 {
        self.in_use().oldest()
    }

    /// The snapshots with withdrawn rows whose erasure a pin puts off.
    pub(super) fn in_use_with_withdrawn(&self) -> InUse {
        let grace = seconds(self.parts.timers.erasure_s);
        self.pinned_if(|history, number, since| {
            since.is_none_or(|since| since.elapsed() < grace) && history.erasure_of(number).is_some()
        })
    }

    /// The pinned snapshots that are older than number `limit`.
    pub(super) fn pinned_before(&self, limit: u64) -> Vec<u64> {
        let pins = self.pins.held.lock();
        let older = pins.range(..(limit, None)).filter(|(_, pin)| pin.strong_count() > 0);
        BTreeSet::from_iter(older.map(|(&(number, _), _)| number)).into_iter().collect()
    }

    /// The pinned snapshots that `count`.
    fn pinned_if(&self, count: impl Fn(&History, u64, Option<Instant>) -> bool) -> InUse {
        // The head cannot move while it is borrowed, so no pin can slip in below it.
        let history = self.log.history();
        let mut pins = self.pins.held.lock();
        pins.retain(|_, pin| pin.strong_count() > 0);
        let pinned = pins.keys().filter(|&&(number, since)| count(&history, number, since));
        InUse { pinned: pinned.map(|&(number, _)| number).collect(), all_from: history.head().number }
    }

    fn pin_in(&self, history: &History, position: Position) -> Pinned {
        let manifest = match history.snapshot(position.number) {
            Some(snapshot) => snapshot.readable().clone(),
            None => self.parts.schemas.empty_manifest(),
        };
        Pinned { position, manifest, _pin: self.pins.pin(position.number, None) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::cluster::Cluster;

    #[tokio::test]
    async fn a_party_that_is_behind_waits_for_another_to_change_coordinators() {
        let cluster = Cluster::start();
        cluster.kill_node(2, "coordinator");
        let take_over = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            cluster.start_node(2, "coordinator");
        };
        let (ledger, next) = (cluster.ledger(1), Position { number: 1, ..Position::default() });
        let (asked, offered, ()) = tokio::join!(ledger.pin(1), ledger.pin_offered(next, false), take_over);
        assert_eq!(asked.err(), Some(Failure::Unavailable("there is no snapshot 1".into())));
        assert!(matches!(offered, Err(Refusal::SnapshotGone(1))));
    }
}
