//! The one account of a worker's memory. Plans, stages, inputs, arenas and outputs each *claim* their bytes before they
//! take them, and the cache has what the claims leave.
//!
//! The scheduler deals out memory by what tasks usually take, and places some that do not fit, so that no job is stuck.
//! Here an attempt waits until its claim fits. **The attempt that has been here longest never waits.** All workers get
//! their attempts in the scheduler's one order, and an attempt reads only earlier ones. So the earliest that has not ended
//! is the first at all three of its workers, and can end: there is no deadlock. The others leave room for the largest
//! task that has yet to claim its arena, or that one would come on top of a full worker.
//!
//! All sizes follow from the plan, so no wait depends on a row.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tokio::sync::watch;

/// The twelfths of a worker's memory that the cache has to itself. Beside a folder that is about what running tasks have
/// read. A read from S3 is slow, so there it should also hold the planes that most queries read.
const OWN_TWELFTHS_WITH_FOLDER: u64 = 1;
const OWN_TWELFTHS_WITH_S3: u64 = 3;
/// The twelfths that the scheduler leaves for plans and inputs, which it does not count.
const SLACK_TWELFTHS: u64 = 1;
/// The twelfths up to which the cache grows while the claims leave them free.
const MAX_CACHE_TWELFTHS: u64 = 5;
/// Claims may go beyond the setting by an eighth and so much. The rest of the stated bound is for the program, its
/// threads and connections, and the gaps between blocks.
const SPARE_BYTES: u64 = 128 << 20;
/// Small claims that do not fit share a reserve, so that a large task holds up no cheap query.
const RESERVE_BYTES: u64 = 64 << 20;
const SMALL_BYTES: u64 = RESERVE_BYTES / 8;
/// A claim of no more never waits, so that no large task holds up a self-test or the check of a night. The scheduler's
/// bound on the number of attempts is enough for these.
const NEGLIGIBLE_BYTES: u64 = 256 << 10;

/// What a worker's memory is promised to.
pub struct Memory {
    bytes: u64,
    own_twelfths: u64,
    pub is_store_remote: bool,
    /// An attempt's thread has a low priority, and so must take no lock.
    claimed_bytes: AtomicU64,
    /// Claims on the reserve, which are not among those.
    reserved_bytes: AtomicU64,
    line: watch::Sender<Line>,
    /// What the large tasks will need, and the most of that. They are few, and only they take the lock.
    expected: Mutex<BTreeMap<Place, u64>>,
    most_expected_bytes: AtomicU64,
}

/// A task that has yet to claim all its memory, until this is dropped. The others leave it room if it is large.
pub struct Expected<'a> {
    memory: &'a Memory,
    place: Place,
    bytes: u64,
}

/// The attempts that have not ended.
#[derive(Default)]
struct Line {
    places: BTreeSet<Place>,
    last: Place,
}

/// An attempt's place in the order of arrival.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(u64);

/// Memory that nothing else may take, until this is dropped.
pub struct Claim {
    bytes: u64,
    is_of_reserve: bool,
    memory: Arc<Memory>,
}

impl Memory {
    pub fn new(bytes: u64, is_store_remote: bool) -> Arc<Self> {
        let own_twelfths = if is_store_remote { OWN_TWELFTHS_WITH_S3 } else { OWN_TWELFTHS_WITH_FOLDER };
        let (claimed_bytes, reserved_bytes, line, expected, most_expected_bytes) = Default::default();
        Arc::new(Self {
            bytes,
            own_twelfths,
            is_store_remote,
            claimed_bytes,
            reserved_bytes,
            line,
            expected,
            most_expected_bytes,
        })
    }

    /// What the scheduler may give to attempts and their outputs.
    pub fn for_attempts_bytes(&self) -> u64 {
        self.bytes / 12 * (12 - SLACK_TWELFTHS - self.own_twelfths)
    }

    pub fn for_cache_bytes(&self) -> u64 {
        let free_bytes = self.bytes.saturating_sub(self.claimed_bytes.load(Relaxed));
        free_bytes.clamp(self.bytes / 12 * self.own_twelfths, self.bytes / 12 * MAX_CACHE_TWELFTHS)
    }

    fn for_claims_bytes(&self) -> u64 {
        (self.bytes / 12 * (12 - self.own_twelfths)).saturating_add(self.bytes / 8 + SPARE_BYTES)
    }

    /// For the attempt at this `place`, which will need so many `bytes`.
    pub fn expect(&self, place: Place, bytes: u64) -> Expected<'_> {
        let mut expected = Expected { memory: self, place, bytes: 0 };
        expected.add(bytes);
        expected
    }

    fn change_expected(&self, change: impl FnOnce(&mut BTreeMap<Place, u64>)) {
        let mut expected = self.expected.lock();
        change(&mut expected);
        self.most_expected_bytes.store(expected.values().copied().fold(0, u64::max), Relaxed);
    }

    /// For what cannot wait.
    pub fn claim(self: &Arc<Self>, bytes: u64) -> Claim {
        self.claimed_bytes.fetch_add(bytes, Relaxed);
        Claim { bytes, is_of_reserve: false, memory: self.clone() }
    }

    /// Claims so many `bytes` if they fit, with room for so many `later_bytes` beside them.
    pub fn claim_if_free(self: &Arc<Self>, bytes: u64, later_bytes: u64) -> Option<Claim> {
        self.claim_within_limit(bytes, later_bytes).or_else(|| {
            let with_it =
                |reserved: u64| Some(reserved + bytes).filter(|all| all + later_bytes <= RESERVE_BYTES);
            (bytes + later_bytes <= SMALL_BYTES).then_some(())?;
            self.reserved_bytes.fetch_update(Relaxed, Relaxed, with_it).ok()?;
            Some(Claim { bytes, is_of_reserve: true, memory: self.clone() })
        })
    }

    fn claim_within_limit(self: &Arc<Self>, bytes: u64, later_bytes: u64) -> Option<Claim> {
        if bytes <= NEGLIGIBLE_BYTES {
            return Some(self.claim(bytes));
        }
        let most_bytes =
            self.for_claims_bytes().checked_sub(later_bytes + self.most_expected_bytes.load(Relaxed))?;
        let with_it = |claimed: u64| Some(claimed + bytes).filter(|&all| all <= most_bytes);
        self.claimed_bytes.fetch_update(Relaxed, Relaxed, with_it).ok()?;
        Some(Claim { bytes, is_of_reserve: false, memory: self.clone() })
    }

    /// Waits until that is so, or until the attempt at this `place` is the first in line.
    pub async fn claim_in_line(self: &Arc<Self>, place: Place, bytes: u64, later_bytes: u64) -> Claim {
        let (mut claim, mut line) = (None, self.line.subscribe());
        let may_go = |line: &Line| {
            claim = self.claim_if_free(bytes, later_bytes);
            claim.is_some() || line.places.first() == Some(&place)
        };
        // It cannot fail: the sender is ours.
        _ = line.wait_for(may_go).await;
        claim.unwrap_or_else(|| self.claim(bytes))
    }

    /// For each new attempt, in the order of the coordinator's commands.
    pub fn line_up(&self) -> Place {
        let mut place = Place::default();
        self.line.send_if_modified(|line| {
            place = Place(line.last.0 + 1);
            line.last = place;
            !line.places.insert(place)
        });
        place
    }

    /// The attempt's thread has ended.
    pub fn leave_line(&self, place: Place) {
        self.line.send_modify(|line| _ = line.places.remove(&place));
    }

    /// Some claims may have been dropped.
    pub fn wake_waiting(&self) {
        self.line.send_modify(|_| ());
    }
}

impl Claim {
    /// A part of it that lasts by itself.
    pub fn split_off(&mut self, bytes: u64) -> Claim {
        self.bytes -= bytes;
        Claim { bytes, is_of_reserve: self.is_of_reserve, memory: self.memory.clone() }
    }
}

impl Expected<'_> {
    /// It will need so many `bytes` more.
    pub fn add(&mut self, bytes: u64) {
        self.bytes += bytes;
        if self.is_large() {
            self.memory.change_expected(|expected| _ = expected.insert(self.place, self.bytes));
        }
    }

    fn is_large(&self) -> bool {
        self.bytes > self.memory.for_claims_bytes() / 8
    }
}

impl Drop for Expected<'_> {
    fn drop(&mut self) {
        if self.is_large() {
            self.memory.change_expected(|expected| _ = expected.remove(&self.place));
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let Memory { claimed_bytes, reserved_bytes, .. } = &*self.memory;
        (if self.is_of_reserve { reserved_bytes } else { claimed_bytes }).fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::join_all;
    use trefoil_store::Digest;

    use super::*;

    #[test]
    fn claims_push_the_cache_out_of_all_but_its_own_part() {
        for (is_store_remote, own_bytes) in [(false, 100), (true, 300)] {
            let memory = Memory::new(1200, is_store_remote);
            assert_eq!(memory.for_attempts_bytes(), 1100 - own_bytes);
            let first = memory.claim(800);
            assert_eq!(memory.for_cache_bytes(), 400);
            let second = memory.claim(800);
            assert_eq!(memory.for_cache_bytes(), own_bytes);
            drop((first, second));
            assert_eq!(memory.for_cache_bytes(), 500);
        }
    }

    #[tokio::test]
    async fn only_the_first_in_line_gets_memory_that_is_not_free() {
        let memory = Memory::new(0, false);
        let [first, second, third] = [(); 3].map(|()| memory.line_up());
        let claim = |place, bytes| memory.claim_in_line(place, bytes, 0).boxed();
        let half = claim(third, SPARE_BYTES / 2).now_or_never().unwrap();
        let mut waiting = claim(second, SPARE_BYTES);
        assert!((&mut waiting).now_or_never().is_none());
        let beyond = claim(first, 2 * SPARE_BYTES).now_or_never().unwrap();
        assert!(claim(third, NEGLIGIBLE_BYTES).now_or_never().is_some());
        drop(beyond);
        memory.wake_waiting();
        assert!((&mut waiting).now_or_never().is_none());
        drop(half);
        memory.wake_waiting();
        assert!(waiting.now_or_never().is_some());
    }

    /// See journal/bugs/X6706.
    #[test]
    fn small_claims_go_on_beside_a_task_that_has_passed_the_limit() {
        let memory = Memory::new(0, false);
        let _large = memory.claim(2 * SPARE_BYTES);
        assert!(memory.claim_if_free(SMALL_BYTES, 1).is_none());
        let mut small = Vec::from_iter(std::iter::from_fn(|| memory.claim_if_free(SMALL_BYTES, 0)));
        assert_eq!(small.len() as u64 * SMALL_BYTES, RESERVE_BYTES);
        small.pop();
        assert!(memory.claim_if_free(SMALL_BYTES, 0).is_some());
    }

    /// See journal/bugs/B6705.
    #[test]
    fn later_attempts_leave_room_for_a_large_task() {
        let (memory, quarter) = (Memory::new(0, false), SPARE_BYTES / 4);
        let large = memory.expect(memory.line_up(), 3 * quarter);
        let others = Vec::from_iter(std::iter::from_fn(|| memory.claim_if_free(quarter / 2, 0)));
        assert_eq!(others.len(), 2);
        drop(large);
        assert!(memory.claim_if_free(3 * quarter, 0).is_some());
    }

    /// Each attempt claims its inputs at three workers at random times, reads an earlier one, claims its arena, and ends only
    /// once all three have come so far.
    #[tokio::test(start_paused = true)]
    async fn attempts_that_cross_on_full_workers_all_end_with_at_most_one_beyond_the_limit() {
        const MOST_BYTES: u64 = SPARE_BYTES / 2;
        for seed in 0..50 {
            let random = |of: (usize, usize, u8)| usize::from(Digest::of("a test", &(seed, of)).0[0]);
            let workers = [(); 6].map(|()| Memory::new(0, false));
            let has_ended = Vec::from_iter((0..60).map(|_| watch::Sender::new(false)));
            let (workers, has_ended) = (&workers, &has_ended);
            let attempt = |number: usize| {
                let own = [0, 1, 2].map(|party| &workers[2 * party + random((number, party, 0)) % 2]);
                let places = own.map(|memory| memory.line_up());
                let claim = move |party: usize, step: u8| async move {
                    tokio::time::sleep(Duration::from_millis(random((number, party, step)) as u64)).await;
                    let bytes = MOST_BYTES / 256 * random((number, 3, step)) as u64;
                    let claim = own[party].claim_in_line(places[party], bytes, 0).await;
                    assert!(own[party].claimed_bytes.load(Relaxed) <= SPARE_BYTES + 2 * MOST_BYTES);
                    claim
                };
                let at_party = move |party: usize| async move {
                    let inputs = claim(party, 1).await;
                    if let Some(input) = number.checked_sub(1 + random((number, 4, 0)) % 20) {
                        has_ended[input].subscribe().wait_for(|&has| has).await.unwrap();
                    }
                    (inputs, claim(party, 2).await)
                };
                async move {
                    drop(join_all((0..3).map(at_party)).await);
                    own.into_iter().zip(places).for_each(|(memory, place)| memory.leave_line(place));
                    has_ended[number].send_replace(true);
                }
            };
            let all = join_all((0..has_ended.len()).map(attempt));
            tokio::time::timeout(Duration::from_secs(3600), all).await.expect("there is no deadlock");
        }
    }
}
