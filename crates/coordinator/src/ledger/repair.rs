//! Making good a lost or damaged object from its other holder, against the signed commitment.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use trefoil_node::monitor::metrics::{EVENTS, count};
use trefoil_store::upload::Failure;
use trefoil_store::{Dataset, Object, ObjectId, StoreError, holders_of, shares_of};
use trefoil_wire::Party;

use super::parties::Request;
use super::{Ledger, POLL, blocking};

/// Each is held in memory whole.
pub(super) const OBJECTS_AT_ONCE: usize = 4;
const PART_BYTES: usize = 64 << 20;
const FIRST_SCRUB_AFTER: Duration = Duration::from_secs(3600);
const SCRUB_PERIOD: Duration = Duration::from_secs(24 * 3600);
/// Slow enough that queries do not notice; a terabyte takes four hours.
const SCRUB_BYTES_PER_S: f64 = 70e6;

/// The repairs in progress, so that many tasks which stumble on one object fetch it once.
pub(super) struct Repairing {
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
}

/// How a look at one object ended.
enum Condition {
    Sound(usize),
    Repaired,
    /// Its other holder has no good copy either.
    Lost,
}

impl Ledger {
    /// Makes sure that this party has a sound copy of an object that a worker could not read.
    pub async fn repair(self: &Arc<Self>, id: ObjectId) -> Result<(), Failure> {
        self.damage_found.notify_one();
        match self.examine(id).await? {
            Condition::Sound(_) | Condition::Repaired => Ok(()),
            Condition::Lost => Err(Failure::Unavailable(format!("neither holder has a sound copy of {id}"))),
        }
    }

    async fn examine(self: &Arc<Self>, id: ObjectId) -> Result<Condition, Failure> {
        let turn = self.repairing.turn(id);
        let (_turn, _room) = (turn.lock().await, self.repairing.room.acquire().await);
        match self.parts.shares.get(&id).await {
            Ok(object) => return Ok(Condition::Sound(object.bytes().len())),
            Err(StoreError::Damaged(_)) => {}
            Err(error) => return Err(error.into()),
        }
        let holder = self.peers().into_iter().find(|&peer| self.is_held_with(peer, &id));
        let holder =
            holder.ok_or_else(|| Failure::Unavailable(format!("{id} is in no snapshot or batch")))?;
        let Some(object) = self.borrow(holder, id).await? else {
            if !self.keeps(id.folder) {
                // The reader was late, and nothing is lost.
                return Err(Failure::Unavailable(format!("{id} has been replaced, and is deleted")));
            }
            tracing::error!(%id, holder, "an object is damaged, and its other holder has no sound copy");
            count(&EVENTS.damaged_objects, "lost");
            self.intake.await_again(id.folder);
            self.remerge_if_newest(id.folder);
            return Ok(Condition::Lost);
        };
        self.parts.shares.put(id.folder, &object).await?;
        tracing::warn!(%id, holder, "repaired a missing or damaged object");
        count(&EVENTS.damaged_objects, "repaired");
        Ok(Condition::Repaired)
    }

    async fn borrow(self: &Arc<Self>, holder: Party, id: ObjectId) -> Result<Option<Object>, Failure> {
        let mut bytes = Vec::new();
        while bytes.len() < id.size.object_bytes() {
            let request = Request::Fetch { object: id, offset: bytes.len() };
            let Some(part) = self.ask::<Option<Bytes>>(holder, &request).await? else { return Ok(None) };
            bytes.extend_from_slice(&part);
            if part.len() < PART_BYTES {
                break;
            }
        }
        blocking(move || Object::verify(&id, bytes.into())).await
    }

    /// Gives a peer part of an object, or `None` if this party's copy is damaged too.
    pub(super) async fn lend(
        &self,
        asker: Party,
        id: ObjectId,
        offset: usize,
    ) -> Result<Option<Bytes>, Failure> {
        if asker == self.party || !self.is_held_with(asker, &id) {
            return Err(Failure::Unavailable(format!(
                "{id} is not known as a share that party {asker} holds"
            )));
        }
        let _room = self.lending.acquire().await;
        match self.parts.shares.get(&id).await {
            Ok(object) => {
                let start = offset.min(object.bytes().len());
                let part = object.bytes().slice(start..object.bytes().len().min(start + PART_BYTES));
                tracing::warn!(to = asker, %id, share = id.share, offset, bytes = part.len(), "lent a share");
                count(&EVENTS.lent_objects, &asker.to_string());
                self.lent.lock()[asker] += 1;
                Ok(Some(part))
            }
            Err(StoreError::Damaged(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Whether the signed log, or a hospital's own description of its batch, lists `id` as the one
    /// share that this party has in common with `peer`. This alone keeps the third share from it.
    fn is_held_with(&self, peer: Party, id: &ObjectId) -> bool {
        let common = shares_of(self.party).into_iter().find(|&share| holders_of(share).contains(&peer));
        let share = common.expect("any two parties have a share in common");
        let lists =
            |set: &Dataset| set.folder == id.folder && set.objects_of_share(share).any(|it| it == *id);
        self.intake.datasets().iter().any(lists) || self.log.history().datasets_in(id.folder, 0).any(lists)
    }

    /// This party's objects of `datasets` that have no file. The files are not read.
    pub(super) async fn missing(&self, datasets: &[Dataset]) -> Result<Vec<ObjectId>, StoreError> {
        let wanted =
            || datasets.iter().flat_map(|dataset| dataset.objects_of_party(self.party)).map(|(_, id)| id);
        let present = self.parts.shares.list_all(wanted().map(|id| id.folder).collect()).await?;
        Ok(wanted().filter(|id| !present.contains(&(id.folder, id.commitment))).collect())
    }

    /// Fetches the objects of `datasets` that have no file. Returns whether all could be had.
    pub(super) async fn restore(self: &Arc<Self>, datasets: &[Dataset]) -> Result<bool, Failure> {
        let examined = futures::stream::iter(self.missing(datasets).await?).map(|id| self.examine(id));
        let conditions: Vec<_> = examined.buffer_unordered(OBJECTS_AT_ONCE).try_collect().await?;
        Ok(!conditions.iter().any(|condition| matches!(condition, Condition::Lost)))
    }

    /// After a start, fetches what is missing. From then on reads everything now and again, and at
    /// once when damage has been found, which seldom comes alone.
    pub(super) async fn restore_and_scrub(self: &Arc<Self>) -> Infallible {
        while let Err(failure) = self.restore(&self.needed_datasets()).await {
            tracing::warn!(%failure, "cannot yet fetch the objects that this party lacks");
            sleep(POLL).await;
        }
        self.restored.send_replace(true);
        let mut pause = FIRST_SCRUB_AFTER;
        loop {
            let _ = timeout(pause, self.damage_found.notified()).await;
            pause = SCRUB_PERIOD;
            while let Err(failure) = self.scrub().await {
                tracing::warn!(%failure, "the scrub was interrupted");
                sleep(10 * POLL).await;
            }
        }
    }

    async fn scrub(self: &Arc<Self>) -> Result<(), Failure> {
        self.log_scrub_due.notify_one();
        for dataset in self.needed_datasets() {
            for (_, id) in dataset.objects_of_party(self.party) {
                // Pinned object by object, so that a long scrub keeps no replaced timeline alive.
                let _pinned = self.pin_newest().await?;
                if !self.is_needed(&dataset) {
                    break;
                }
                if let Condition::Sound(bytes) = self.examine(id).await? {
                    sleep(Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_S)).await;
                }
            }
        }
        Ok(())
    }

    /// What the newest snapshot and the kept ones consist of.
    fn needed_datasets(&self) -> Vec<Dataset> {
        let (retained, history) = (self.retained_timelines(), self.log.history());
        history.datasets_since(history.head().number).cloned().chain(retained).collect()
    }

    fn is_needed(&self, dataset: &Dataset) -> bool {
        if self.retained_timelines().iter().any(|retained| retained.folder == dataset.folder) {
            return true;
        }
        let history = self.log.history();
        history.datasets_in(dataset.folder, history.head().number).next().is_some()
    }
}
