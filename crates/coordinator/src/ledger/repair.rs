//! Making good a lost or damaged object from its other holder, against the signed commitment.
//!
//! Workers read the objects that are probably sound. The coordinator reads only those that no worker has found so, and it
//! alone decides that one is damaged.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use tokio::sync::{MutexGuard, Notify, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use trefoil_node::monitor::metrics::{EVENTS, count};
use trefoil_protocol::status::SelfTest;
use trefoil_store::upload::Failure;
use trefoil_store::{Dataset, Digest, Folder, Object, ObjectId, StoreError, holders_of, shares_of};
use trefoil_wire::{PARTIES, Party, stretched};

use super::parties::Request;
use super::running::Running;
use super::{Ledger, POLL, await_flag, blocking, seconds};
use crate::jobs::Chunk;

/// Each is held in memory whole.
pub(super) const OBJECTS_AT_ONCE: usize = 4;
/// A start looks for so many before the party signs.
pub(super) const LATEST_BATCHES: usize = 100;
/// If a store with fewer is slow to list, something is wrong with it that may soon be over.
const LARGE_STORE_BATCHES: usize = 5000;
/// A slow listing rests for so many times as long as it has taken.
const REST_FACTOR: u32 = 20;
const PART_BYTES: usize = 64 << 20;
/// Somebody waits for an inspection, so it fails if it gets through no object for this long.
const INSPECTION_STALL: Duration = Duration::from_secs(60);
/// Slow enough that queries do not notice; a terabyte takes four hours.
const SCRUB_BYTES_PER_S: f64 = 70e6;

/// The repairs in progress, so that many tasks which stumble on one object fetch it once.
struct Repairing {
    turns: parking_lot::Mutex<HashMap<ObjectId, Weak<tokio::sync::Mutex<()>>>>,
    room: Semaphore,
}

impl Default for Repairing {
    fn default() -> Self {
        Self { turns: Default::default(), room: Semaphore::new(OBJECTS_AT_ONCE) }
    }
}

impl Repairing {
    fn turn(&self, id: ObjectId) -> Arc<tokio::sync::Mutex<()>> {
        let mut turns = self.turns.lock();
        turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = turns.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        turns.insert(id, Arc::downgrade(&turn));
        turn
    }

    /// As [`Self::turn`], unless the object is being looked at already.
    fn first_turn(&self, id: ObjectId) -> Option<Arc<tokio::sync::Mutex<()>>> {
        let is_taken = self.turns.lock().get(&id).is_some_and(|turn| turn.strong_count() > 0);
        (!is_taken).then(|| self.turn(id))
    }
}

/// The reader was late, and nothing is lost.
fn deleted(id: ObjectId) -> Failure {
    Failure::Unavailable(format!("{id} has been replaced, and is deleted"))
}

/// How a look at one object ended.
pub(super) enum Condition {
    Sound(usize),
    Repaired,
    /// Its other holder has no good copy either.
    Lost,
}

/// Keeps this party's objects sound, lends them to their other holders, and knows which are lost.
pub(crate) struct Repair {
    pub(super) ledger: Arc<Ledger>,
    /// The reading of the newest timelines, before the ones that they replace are deleted.
    pub(super) inspections: Running<()>,
    /// The objects of which neither holder had a sound copy when this party last looked.
    pub(super) lost: parking_lot::Mutex<BTreeSet<ObjectId>>,
    /// The objects of tickets' snapshots that were not to be had at the last try. The parties may have deleted them.
    pub(super) given_up: parking_lot::Mutex<BTreeSet<ObjectId>>,
    /// Tells when a slow reading of all shares begins.
    pub(crate) scrub_began: Notify,
    /// Whether the store is known to be neither empty nor old, or has been filled again.
    restored: watch::Sender<bool>,
    /// Until when `status` starts no listing of the whole store. It is locked during one.
    rests_until: tokio::sync::Mutex<Option<Instant>>,
    repairing: Repairing,
    /// Bounds the memory of objects on their way to a peer.
    pub(super) lending: Semaphore,
    /// How many objects, or parts of large ones, it has lent to each party.
    lent: parking_lot::Mutex<[u64; PARTIES]>,
    pub(super) damage_found: Notify,
    #[cfg(test)]
    own_reads: parking_lot::Mutex<Vec<ObjectId>>,
}

impl Repair {
    pub(super) fn new(ledger: Arc<Ledger>) -> Self {
        let (inspections, lost, restored, repairing, lent, damage_found) = Default::default();
        Self {
            ledger,
            inspections,
            given_up: Default::default(),
            scrub_began: Notify::new(),
            lost,
            restored,
            rests_until: Default::default(),
            repairing,
            lending: Semaphore::new(OBJECTS_AT_ONCE),
            lent,
            damage_found,
            #[cfg(test)]
            own_reads: Default::default(),
        }
    }

    pub(crate) fn lent_objects(&self) -> [u64; PARTIES] {
        *self.lent.lock()
    }

    pub(super) async fn await_restored(&self) -> Result<(), Failure> {
        await_flag(&self.restored, "it is still comparing its data with the other parties'").await
    }

    /// Fetches what is missing of the newest snapshot, the kept ones and the batches.
    pub(crate) async fn restore_needed(self: &Arc<Self>) -> Result<(), Failure> {
        self.await_restored().await?;
        // An old disk may not know of every lease.
        self.ledger.records().await_caught_up().await?;
        let missing = self.list_whole(&self.needed_datasets(), self.rests_until.lock().await).await?;
        self.fetch_what_is_left(missing).await
    }

    /// Lists the store afresh, for an object that it must hold, and that its other holder may still have. `None` if its
    /// timelines and latest batches are there, and the listing of the others rests.
    pub(crate) async fn lacks_a_file(&self) -> Result<Option<bool>, StoreError> {
        // A merge may have replaced some during the listing.
        let is_lacking = |id: &ObjectId| {
            let is_lost = self.lost.lock().contains(id);
            !is_lost && self.must_hold(id)
        };
        let turn = self.rests_until.lock().await;
        if turn.is_some_and(|until| Instant::now() < until) {
            drop(turn);
            let (timelines, latest) = self.latest_datasets();
            let missing = self.ledger.missing(&[timelines, latest].concat()).await?;
            return Ok(missing.iter().any(is_lacking).then_some(true));
        }
        Ok(Some(self.list_whole(&self.held_datasets(), turn).await?.iter().any(is_lacking)))
    }

    /// The objects that have no file. If that takes longer than `status` waits, and the store is large, the listing rests.
    async fn list_whole(
        &self,
        datasets: &[Dataset],
        mut rests_until: MutexGuard<'_, Option<Instant>>,
    ) -> Result<Vec<ObjectId>, StoreError> {
        let began = Instant::now();
        let missing = self.ledger.parts.shares.missing_of_all(self.ledger.party, datasets).await?;
        let is_large = self.ledger.log.history().stored_batches().nth(LARGE_STORE_BATCHES).is_some();
        let is_slow = is_large && began.elapsed() > stretched(SelfTest::TIMEOUT);
        *rests_until = is_slow.then(|| Instant::now() + began.elapsed() * REST_FACTOR);
        Ok(missing)
    }

    /// Makes sure that this party has a sound copy of an object that a worker could not read.
    pub async fn repair(self: &Arc<Self>, id: ObjectId) -> Result<(), Failure> {
        self.damage_found.notify_one();
        match self.examine(id).await? {
            Condition::Sound(_) | Condition::Repaired => Ok(()),
            Condition::Lost => Err(Failure::Unavailable(format!("neither holder has a sound copy of {id}"))),
        }
    }

    /// Reads an object, and repairs it if need be.
    pub(super) async fn examine(self: &Arc<Self>, id: ObjectId) -> Result<Condition, Failure> {
        self.examine_unless_deleted(id).await?.ok_or_else(|| deleted(id))
    }

    /// Likewise for an object of this `chunk` that gives no cause for doubt, unless the parties have deleted it.
    /// See [`crate::jobs::Jobs::check_object`].
    async fn verify(
        self: &Arc<Self>,
        id: ObjectId,
        chunk: Chunk,
        keep: bool,
    ) -> Result<Option<Condition>, Failure> {
        let is_lost = self.lost.lock().contains(&id);
        if !is_lost && let Some(bytes) = self.ledger.parts.jobs.check_object(id, chunk, keep).await {
            return Ok(Some(Condition::Sound(bytes)));
        }
        self.examine_unless_deleted(id).await
    }

    /// This party's objects of `datasets`, chunk by chunk.
    fn objects_of(&self, datasets: &[Dataset]) -> Vec<(ObjectId, Chunk)> {
        let chunks = datasets.iter().flat_map(|set| (0..set.chunks.len()).map(move |chunk| (set, chunk)));
        let objects = |(set, chunk): (&Dataset, usize)| {
            shares_of(self.ledger.party).map(|share| (set.object(chunk, share), (chunk, set.chunks.len())))
        };
        chunks.flat_map(objects).collect()
    }

    async fn examine_unless_deleted(self: &Arc<Self>, id: ObjectId) -> Result<Option<Condition>, Failure> {
        let turn = self.repairing.turn(id);
        let (_turn, _room) = (turn.lock().await, self.repairing.room.acquire().await);
        let Some(condition) = self.read_or_fetch(id).await? else {
            self.give_up([id]);
            return Ok(None);
        };
        self.given_up.lock().remove(&id);
        if !matches!(condition, Condition::Lost) {
            self.lost.lock().remove(&id);
            return Ok(Some(condition));
        }
        if self.lost.lock().insert(id) {
            tracing::error!(%id, "an object is damaged, and its other holder has no sound copy");
            count(&EVENTS.damaged_objects, "lost");
        }
        self.ledger.intake.await_again(id.folder);
        self.remerge_if_newest(id.folder);
        Ok(Some(condition))
    }

    async fn read_or_fetch(self: &Arc<Self>, id: ObjectId) -> Result<Option<Condition>, Failure> {
        #[cfg(test)]
        self.own_reads.lock().push(id);
        match self.ledger.parts.shares.get(&id).await {
            Ok(object) => return Ok(Some(Condition::Sound(object.bytes().len()))),
            Err(StoreError::Damaged(_)) => {}
            Err(error) => return Err(error.into()),
        }
        let holder = self.other_holder(&id)?;
        let Some(object) = self.borrow(holder, id).await? else {
            if let Some(merge) = self.ledger.merge_with_part(|set| has_object(set, &id)) {
                self.ledger.custodian.spoil(merge);
                return Err(Failure::Unavailable(format!("neither holder has a sound copy of {id}")));
            }
            return Ok(self.is_needed(&id).then_some(Condition::Lost));
        };
        if !self.ledger.store_share(id.folder, &object).await? {
            return Ok(None);
        }
        tracing::warn!(%id, holder, "repaired a missing or damaged object");
        count(&EVENTS.damaged_objects, "repaired");
        Ok(Some(Condition::Repaired))
    }

    pub(super) fn other_holder(&self, id: &ObjectId) -> Result<Party, Failure> {
        let holder = self.ledger.peers().into_iter().find(|&peer| self.is_held_with(peer, id));
        holder.ok_or_else(|| Failure::Unavailable(format!("{id} is in no snapshot or batch")))
    }

    pub(super) async fn borrow(
        self: &Arc<Self>,
        holder: Party,
        id: ObjectId,
    ) -> Result<Option<Object>, Failure> {
        let mut bytes = Vec::new();
        while bytes.len() < id.size.object_bytes() {
            let request = Request::Fetch { object: id, offset: bytes.len() };
            let Some(part) = self.ledger.ask::<Option<Bytes>>(holder, &request).await? else {
                return Ok(None);
            };
            bytes.extend_from_slice(&part);
            if part.len() < PART_BYTES {
                break;
            }
        }
        blocking(move || Object::verify(&id, bytes.into())).await
    }

    pub(crate) fn count_loan(&self, borrower: Party) {
        count(&EVENTS.lent_objects, &borrower.to_string());
        self.lent.lock()[borrower] += 1;
    }

    /// Gives a peer part of an object, or `None` if this party's copy is damaged too.
    pub(super) async fn lend(
        self: &Arc<Self>,
        asker: Party,
        id: ObjectId,
        offset: usize,
    ) -> Result<Option<Bytes>, Failure> {
        if asker == self.ledger.party || !self.is_held_with(asker, &id) {
            return Err(Failure::Unavailable(format!(
                "{id} is not known as a share that party {asker} holds"
            )));
        }
        let _room = self.lending.acquire().await;
        match self.ledger.parts.shares.get(&id).await {
            Ok(object) => {
                let start = offset.min(object.bytes().len());
                let part = object.bytes().slice(start..object.bytes().len().min(start + PART_BYTES));
                tracing::warn!(to = asker, %id, share = id.share, offset, bytes = part.len(), "lent a share");
                self.count_loan(asker);
                Ok(Some(part))
            }
            Err(StoreError::Damaged(_)) => {
                // The third party believes in a loss only if both holders have found it.
                let is_known = self.lost.lock().contains(&id);
                if !is_known
                    && self.is_needed(&id)
                    && let Some(turn) = self.repairing.first_turn(id)
                {
                    let repair = self.clone();
                    tokio::spawn(async move {
                        _ = repair.examine(id).await;
                        drop(turn);
                    });
                }
                Ok(None)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Whether the signed log, a hospital's own description of its batch, or a part that this party has sealed, lists
    /// `id` as the one share that this party has in common with `peer`. This alone keeps the third share from it.
    fn is_held_with(&self, peer: Party, id: &ObjectId) -> bool {
        let common =
            shares_of(self.ledger.party).into_iter().find(|&share| holders_of(share).contains(&peer));
        let share = common.expect("any two parties have a share in common");
        let lists =
            |set: &Dataset| set.folder == id.folder && set.objects_of_share(share).any(|it| it == *id);
        // A part moves from its merge to the log, so in this order none is missed.
        self.ledger.merge_with_part(lists).is_some()
            || self.ledger.intake.datasets().iter().any(lists)
            || self.ledger.log.history().datasets_in(id.folder, 0).any(lists)
    }

    /// Fetches the objects of `datasets` that have no file. Returns whether all could be had.
    pub(super) async fn restore(self: &Arc<Self>, datasets: &[Dataset]) -> Result<bool, Failure> {
        let examined = futures::stream::iter(self.ledger.missing(datasets).await?).map(|id| self.examine(id));
        let conditions: Vec<_> = examined.buffer_unordered(OBJECTS_AT_ONCE).try_collect().await?;
        Ok(!conditions.iter().any(|condition| matches!(condition, Condition::Lost)))
    }

    /// The same, but passes over those that the parties have deleted.
    pub(super) async fn restore_what_is_left(self: &Arc<Self>, datasets: &[Dataset]) -> Result<(), Failure> {
        self.fetch_what_is_left(self.ledger.missing(datasets).await?).await
    }

    async fn fetch_what_is_left(self: &Arc<Self>, missing: Vec<ObjectId>) -> Result<(), Failure> {
        futures::stream::iter(missing)
            .map(Ok)
            .try_for_each_concurrent(OBJECTS_AT_ONCE, |id| self.examine_unless_deleted(id).map_ok(drop))
            .await
    }

    /// Reads all of this party's objects of `datasets`, and repairs what it can. Returns the folders with a lost one.
    pub(super) async fn inspect(
        self: Arc<Self>,
        datasets: Vec<Dataset>,
    ) -> Result<BTreeSet<Folder>, Failure> {
        // A deletion that was decided before the log listed these ends first.
        drop(self.ledger.custodian.lock().await);
        let (repair, jobs) = (&self, &self.ledger.parts.jobs);
        let keep = {
            let history = self.ledger.log.history();
            history.snapshot(history.head().number).is_some_and(|newest| newest.manifest.datasets == datasets)
        };
        if keep {
            jobs.announce_timelines(
                BTreeSet::from_iter(datasets.iter().map(|set| set.folder)).into_iter().collect(),
            );
        }
        let folder_if_lost = |(id, chunk): (ObjectId, Chunk)| async move {
            let condition = repair.verify(id, chunk, keep).await?.ok_or_else(|| deleted(id))?;
            Ok::<_, Failure>(matches!(condition, Condition::Lost).then_some(id.folder))
        };
        // Each worker reads one chunk's two objects at a time.
        let at_once = OBJECTS_AT_ONCE.max(2 * jobs.worker_count());
        let mut examined =
            futures::stream::iter(self.objects_of(&datasets)).map(folder_if_lost).buffer_unordered(at_once);
        let stalled = |_| Failure::Unavailable("the reading of its shares has stalled".into());
        let mut lost = BTreeSet::new();
        while let Some(folder) = timeout(INSPECTION_STALL, examined.try_next()).await.map_err(stalled)?? {
            lost.extend(folder);
        }
        Ok(lost)
    }

    /// The number of the newest snapshot, once this party has read its timelines and still has all of them.
    pub(super) async fn poll_newest_held(self: &Arc<Self>) -> Result<Option<u64>, Failure> {
        let newest = self.ledger.pin_newest().await?;
        let (timelines, lost) =
            (&newest.manifest.datasets, || Failure::Unavailable("a timeline is lost".into()));
        if self.has_lost(timelines) || !self.restore(timelines).await? {
            return Err(lost());
        }
        let (name, repair, pinned) =
            (Digest::of("trefoil inspection", timelines), self.clone(), newest.clone());
        let inspect = async move {
            if repair.inspect(pinned.manifest.datasets.clone()).await?.is_empty() {
                Ok(())
            } else {
                Err(lost())
            }
        };
        let inspected = self.inspections.poll(name, 0, inspect).await;
        Ok(inspected.inspect_err(|_| _ = self.inspections.stop(&name))?.map(|()| {
            // Revisions since then have the same timelines.
            let history = self.ledger.log.history();
            history.successor_of(newest.position.number).map_or(history.head(), |it| it.parent).number
        }))
    }

    /// After a start, fetches what is missing. From then on reads everything now and again, and at
    /// once when damage has been found, which seldom comes alone.
    pub(super) async fn restore_and_scrub(self: &Arc<Self>) -> Infallible {
        while let Err(failure) = self.restore_if_old().await {
            tracing::warn!(%failure, "cannot yet fetch the objects that this party lacks");
            sleep(POLL).await;
        }
        self.restored.send_replace(true);
        let (mut due, mut failed) =
            (Instant::now() + seconds(self.ledger.parts.timers.first_scrub_s), Vec::new());
        loop {
            let until = if failed.is_empty() { due } else { due.min(Instant::now() + 10 * POLL) };
            let is_damaged = timeout_at(until, self.damage_found.notified()).await.is_ok();
            if is_damaged || Instant::now() >= due {
                failed = self.scrub_all().await;
                due = Instant::now() + seconds(self.ledger.parts.timers.scrub_s);
            } else {
                failed = self.scrub(failed).await;
            }
        }
    }

    /// A store that is empty or old lacks the latest batches, so only such a one is listed whole before the party signs. The
    /// latest are fetched last, so that the same holds after an interruption. The inventory sees to any other loss.
    async fn restore_if_old(self: &Arc<Self>) -> Result<(), Failure> {
        let (timelines, latest) = self.latest_datasets();
        self.restore(&timelines).await?;
        if !self.ledger.missing(&latest).await?.is_empty() {
            let folders = BTreeSet::from_iter(latest.iter().map(|dataset| dataset.folder));
            let missing = self.list_whole(&self.needed_datasets(), self.rests_until.lock().await).await?;
            let (latest, earlier) = missing.into_iter().partition(|id| folders.contains(&id.folder));
            self.fetch_what_is_left(earlier).await?;
            self.fetch_what_is_left(latest).await?;
        }
        Ok(())
    }

    async fn scrub_all(self: &Arc<Self>) -> Vec<(ObjectId, Chunk)> {
        self.scrub_began.notify_one();
        self.scrub(self.objects_of(&self.held_datasets())).await
    }

    /// Returns the objects that could be neither read nor repaired, and are to be tried again.
    async fn scrub(self: &Arc<Self>, objects: Vec<(ObjectId, Chunk)>) -> Vec<(ObjectId, Chunk)> {
        let (mut failed, mut last_failure) = (Vec::new(), None);
        for (id, chunk) in objects {
            match self.scrub_object(id, chunk).await {
                Ok(bytes) => sleep(Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_S)).await,
                Err(failure) => {
                    failed.push((id, chunk));
                    last_failure = Some(failure);
                }
            }
        }
        if let Some(failure) = last_failure {
            tracing::warn!(objects = failed.len(), %failure, "the scrub has left objects for later");
        }
        failed
    }

    /// Reads all objects at full speed, and returns their number if all are sound or have been repaired.
    pub(crate) async fn read_all(self: &Arc<Self>) -> Result<usize, Failure> {
        let objects = self.objects_of(&self.held_datasets());
        let (count, at_once) =
            (objects.len(), OBJECTS_AT_ONCE.max(2 * self.ledger.parts.jobs.worker_count()));
        let read = |(id, chunk)| self.scrub_object(id, chunk).map_ok(drop);
        futures::stream::iter(objects).map(Ok).try_for_each_concurrent(at_once, read).await?;
        let lost = self.lost.lock().clone();
        match lost.iter().find(|id| self.is_needed(id)) {
            Some(id) => Err(Failure::Unavailable(format!("neither holder has a sound copy of {id}"))),
            None => Ok(count),
        }
    }

    /// Returns how many bytes were read and found sound.
    async fn scrub_object(self: &Arc<Self>, id: ObjectId, chunk: Chunk) -> Result<usize, Failure> {
        // Pinned object by object, so that a long scrub keeps no replaced timeline alive.
        let _pinned = self.ledger.pin_newest().await?;
        if !self.must_hold(&id) {
            return Ok(0);
        }
        Ok(if let Some(Condition::Sound(bytes)) = self.verify(id, chunk, false).await? { bytes } else { 0 })
    }

    /// What the newest snapshot and the kept ones consist of.
    fn needed_datasets(&self) -> Vec<Dataset> {
        let kept = self.ledger.retained_numbers();
        self.ledger.log.history().needed_datasets(kept).cloned().collect()
    }

    /// The timelines among those, and the datasets of the latest batches.
    fn latest_datasets(&self) -> (Vec<Dataset>, Vec<Dataset>) {
        let (kept, history) = (self.ledger.retained_numbers(), self.ledger.log.history());
        let latest = history.latest_sharings().take(LATEST_BATCHES).flat_map(|it| &it.manifest.datasets);
        (history.needed_timelines(kept).cloned().collect(), latest.cloned().collect())
    }

    /// The needed ones, and the snapshots on which a ticket's result may have to be computed again.
    fn held_datasets(&self) -> Vec<Dataset> {
        let (mut datasets, mut ticketed) = (self.needed_datasets(), self.ledger.ticketed_timelines());
        ticketed.retain(|timeline| !datasets.contains(timeline));
        datasets.extend(ticketed);
        datasets
    }

    /// Whether the store is not whole without this object.
    fn must_hold(&self, id: &ObjectId) -> bool {
        self.is_needed(id)
            || self.ledger.ticketed_timelines().iter().any(|set| has_object(set, id))
                && !self.given_up.lock().contains(id)
    }

    /// Notes that these objects are not to be had, and forgets those that no ticket wants.
    pub(super) fn give_up(&self, objects: impl IntoIterator<Item = ObjectId>) {
        let ticketed = BTreeSet::from_iter(self.ledger.ticketed_timelines().iter().map(|set| set.folder));
        let mut given_up = self.given_up.lock();
        given_up.extend(objects);
        given_up.retain(|id| ticketed.contains(&id.folder));
    }

    /// Whether a waiting batch, a kept snapshot, or one that this party reads or can come to read, has this object.
    pub(super) fn is_needed(&self, id: &ObjectId) -> bool {
        let lists = |set: &Dataset| has_object(set, id);
        if self.ledger.log.history().rewrite_of(id.folder).is_some() {
            return false;
        }
        let in_use = self.ledger.oldest_in_use();
        self.ledger.intake.datasets().iter().any(lists)
            || self.ledger.retained_timelines().iter().any(lists)
            || self.ledger.log.history().datasets_in(id.folder, in_use).any(lists)
    }
}

pub(super) fn has_object(set: &Dataset, id: &ObjectId) -> bool {
    set.folder == id.folder && set.objects_of_share(id.share).any(|it| it == *id)
}

impl Ledger {
    /// This party's objects of `datasets` that have no file. The files are not read.
    pub(crate) async fn missing(&self, datasets: &[Dataset]) -> Result<Vec<ObjectId>, StoreError> {
        self.parts.shares.missing(self.party, datasets).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::cluster::Cluster;

    #[tokio::test]
    async fn workers_read_the_timeline_and_the_coordinator_only_what_they_do_not_find_sound() {
        let cluster = Cluster::start();
        cluster.upload(1, "base", &[1]).await.unwrap();
        cluster.await_settled(|_| true).await;
        let (timelines, repair) =
            (cluster.newest(0).await.manifest.datasets.clone(), cluster.ledger(0).repair.clone());
        let inspect = async || {
            repair.own_reads.lock().clear();
            assert!(repair.clone().inspect(timelines.clone()).await.unwrap().is_empty());
            BTreeSet::from_iter(repair.own_reads.lock().iter().copied())
        };
        assert!(inspect().await.is_empty());
        assert!(repair.scrub_all().await.is_empty() && repair.own_reads.lock().is_empty());

        let id = timelines[0].object(0, 0);
        let file = cluster.path(0, &format!("store/{id}"));
        let sound = std::fs::read(&file).unwrap();
        let mut damaged = sound.clone();
        *damaged.last_mut().unwrap() ^= 1;
        cluster.harm(|| std::fs::write(&file, damaged).unwrap());
        assert!(inspect().await.iter().all(|read| *read == id));
        assert_eq!(std::fs::read(&file).unwrap(), sound);

        cluster.kill_node(0, "worker");
        assert_eq!(inspect().await.len(), repair.objects_of(&timelines).len());
    }

    #[tokio::test]
    async fn a_party_that_keeps_asking_for_a_missing_object_piles_up_no_repairs() {
        let cluster = Cluster::start();
        cluster.upload(1, "base", &[1]).await.unwrap();
        let (id, [own, asker]) = (cluster.newest(0).await.manifest.datasets[0].object(0, 0), holders_of(0));
        let ledger = cluster.ledger(own);
        // As while the asker puts off its own answer to the first repair.
        let turn = ledger.repair.repairing.turn(id);
        let _stalled = turn.lock().await;
        cluster.shares(own).retain(id.folder, &BTreeSet::new()).await.unwrap();
        for _ in 0..100 {
            assert_eq!(ledger.repair.lend(asker, id, 0).await, Ok(None));
        }
        assert!(Arc::strong_count(&turn) < 10, "{} repairs wait", Arc::strong_count(&turn));
    }
}
