//! Long work that is asked for again and again, and done once.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout};
use trefoil_store::Digest;
use trefoil_store::upload::Failure;

use super::POLL;

/// Work that nobody has asked about for this long is stopped. It covers a restart of the asker.
const NEGLECT: Duration = Duration::from_secs(60);

/// Bound what a corrupt party can set going: the tries at one thing that are under way, and all that is remembered.
const MAX_TRIES_AT_ONCE: usize = 8;
const MAX_SLOTS: usize = 8192;

type Ending<T> = Option<Result<T, Failure>>;

struct Slot<T> {
    round: u64,
    asked: Instant,
    ending: watch::Receiver<Ending<T>>,
    task: AbortHandle,
}

impl<T> Slot<T> {
    /// A failed proof is final.
    fn may_run_again(&self) -> bool {
        match &*self.ending.borrow() {
            None => self.task.is_finished(),
            Some(ending) => !matches!(ending, Err(Failure::Tampered(_))),
        }
    }
}

impl<T> Drop for Slot<T> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Pieces of work by name. They outlive the connections that ask for them.
pub(super) struct Running<T, Name = Digest>(Mutex<HashMap<Name, Slot<T>>>);

impl<T, Name> Default for Running<T, Name> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone + Send + Sync + 'static, Name: Eq + Hash> Running<T, Name> {
    /// Begins `work` unless it is under way, and waits a moment for its end.
    ///
    /// Work that ended in another `round` is begun again, even if it went well here: it failed at
    /// another party, which cannot run it alone.
    pub(super) async fn poll(
        &self,
        name: Name,
        round: u64,
        work: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<Option<T>, Failure> {
        let mut ending = self.join(name, round, work);
        match timeout(POLL, ending.wait_for(Option::is_some)).await {
            Ok(Ok(ending)) => ending.clone().transpose(),
            Ok(Err(_)) => Err(Failure::Unavailable("the work was stopped".into())),
            Err(_) => Ok(None),
        }
    }

    /// Refuses new work while there is too much, or too much that `is_alike` is under way.
    pub(super) fn check_room(&self, name: &Name, is_alike: impl Fn(&Name) -> bool) -> Result<(), Failure> {
        let slots = self.0.lock();
        let tries = slots.iter().filter(|(other, slot)| is_alike(other) && !slot.task.is_finished());
        if slots.contains_key(name) || slots.len() < MAX_SLOTS && tries.count() < MAX_TRIES_AT_ONCE {
            Ok(())
        } else {
            Err(Failure::Unavailable("too many tries at a check or a merge are under way".into()))
        }
    }

    fn join(
        &self,
        name: Name,
        round: u64,
        work: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> watch::Receiver<Ending<T>> {
        let mut slots = self.0.lock();
        if slots.get(&name).is_some_and(|slot| slot.round != round && slot.may_run_again()) {
            slots.remove(&name);
        }
        let slot = slots.entry(name).or_insert_with(|| {
            let (end, ending) = watch::channel(None);
            let task = tokio::spawn(async move { drop(end.send(Some(work.await))) }).abort_handle();
            Slot { round, asked: Instant::now(), ending, task }
        });
        (slot.round, slot.asked) = (round, Instant::now());
        slot.ending.clone()
    }

    /// The result of work that has ended well.
    pub(super) fn result(&self, name: &Name) -> Option<T> {
        self.0.lock().get(name)?.ending.borrow().clone()?.ok()
    }

    /// Whether any work that is under way, or has ended, has such a name.
    pub(super) fn any(&self, is_wanted: impl Fn(&Name) -> bool) -> bool {
        self.0.lock().keys().any(is_wanted)
    }

    /// Stops and forgets one piece of work. Returns whether there was one.
    pub(super) fn stop(&self, name: &Name) -> bool {
        self.0.lock().remove(name).is_some()
    }

    /// Stops and forgets the work with such names.
    pub(super) fn stop_all(&self, is_over: impl Fn(&Name) -> bool) {
        self.0.lock().retain(|name, _| !is_over(name));
    }

    pub(super) fn stop_neglected(&self) {
        self.0.lock().retain(|_, slot| slot.asked.elapsed() < NEGLECT);
    }
}

/// Readings of the store that can take longer than one request may. Each result is given out once.
#[derive(Default)]
pub(super) struct Readings<T> {
    running: Running<T>,
    /// Why the last try at each failed, and when it was last asked for. That stands while the next try runs, or slow
    /// failures would keep the asker waiting for ever.
    failures: Mutex<HashMap<Digest, (Failure, Instant)>>,
}

impl<T: Clone + Send + Sync + 'static> Readings<T> {
    /// Begins to `read` unless that is under way, and waits a moment for its end.
    pub(super) async fn poll(
        &self,
        name: Digest,
        read: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<Option<T>, Failure> {
        self.running.stop_neglected();
        let ending = self.running.poll(name, 0, read).await;
        let mut failures = self.failures.lock();
        failures.retain(|_, (_, asked)| asked.elapsed() < NEGLECT);
        let earlier = failures.remove(&name);
        let ending = if matches!(ending, Ok(None)) {
            earlier.map_or(ending, |(failure, _)| Err(failure))
        } else {
            self.running.stop(&name);
            ending
        };
        failures.extend(ending.as_ref().err().map(|failure| (name, (failure.clone(), Instant::now()))));
        ending
    }

    /// Stops a reading, and forgets its result.
    pub(super) fn stop(&self, name: &Digest) {
        self.running.stop(name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: Digest = Digest([1; 32]);

    #[tokio::test(start_paused = true)]
    async fn work_is_done_once_a_round_and_not_interrupted_by_the_next() {
        let running = Running::default();
        let slow = async {
            tokio::time::sleep(POLL * 3 / 2).await;
            Ok("first")
        };
        assert_eq!(running.poll(NAME, 0, slow).await, Ok(None));
        assert_eq!(running.poll(NAME, 1, async { Ok("second") }).await, Ok(Some("first")));
        assert_eq!(running.poll(NAME, 1, async { Ok("second") }).await, Ok(Some("first")));
        assert_eq!(running.poll(NAME, 2, async { Ok("third") }).await, Ok(Some("third")));
    }

    /// See journal/bugs/B5402.
    #[tokio::test(start_paused = true)]
    async fn a_failure_stands_only_for_whoever_keeps_asking_for_that_reading() {
        let (readings, failed) = (Readings::<()>::default(), Failure::Unavailable("a listing".into()));
        let fail = async || readings.poll(NAME, std::future::ready(Err(failed.clone()))).await;
        let slow = async |name| {
            let ending = readings.poll(name, std::future::pending()).await;
            readings.stop(&name);
            ending
        };
        assert_eq!((fail().await, slow(NAME).await), (Err(failed.clone()), Err(failed.clone())));
        assert_eq!(slow(Digest::default()).await, Ok(None));
        tokio::time::advance(NEGLECT).await;
        assert_eq!(slow(NAME).await, Ok(None));
    }

    #[tokio::test]
    async fn a_failed_proof_is_not_tried_again() {
        let (running, failed) = (Running::default(), Failure::Tampered("a proof".into()));
        assert_eq!(running.poll(NAME, 0, std::future::ready(Err(failed.clone()))).await, Err(failed.clone()));
        assert_eq!(running.poll(NAME, 1, async { Ok(()) }).await, Err(failed));
    }
}
