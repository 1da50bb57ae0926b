//! How a worker shares its processors and links among jobs, by the ranks that the scheduler gives them.
//!
//! A thread can lower its priority with the operating system, but cannot raise it again. So a job that does not lead
//! is held back here instead: at each message, its threads wait until the more urgent jobs leave a *turn* free, and
//! until the link has nearly sent what it was given. A new rank takes effect at the next message.
//!
//! Jobs share nothing here but atomic counters. A thread of low priority that lost its processor while it held a lock
//! would hold up the most urgent job.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use trefoil_protocol::schedule::{Priority, Tier};
use trefoil_wire::{PARTIES, Party, mesh};

/// Jobs of this rank and beyond are equals.
const LAST_RANK: usize = 31;
/// So many threads may compute, or be ready to, for each core. A task goes on only if it has its turn at all three parties,
/// and turns change hands with some delay, so with one the cores are often idle while threads wait. With more than two, an
/// urgent thread shares its core with many others. A job that stands back has one: idle cores are then the price of not
/// slowing a short job.
const TURNS_PER_CORE: usize = 2;
/// A thread goes on after this long whatever else runs, so that its peers never take it for lost.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// A waiting job looks again after a quarter of the time that it has waited, within these bounds.
const MIN_POLL: Duration = Duration::from_micros(500);
const MAX_POLL: Duration = Duration::from_millis(10);
/// A job of rank 1 sends only when the link has less than this to send, and one of rank `n` at an `n`th of it. That is
/// the most by which they delay a round of the job that leads.
const BACKLOG: Duration = Duration::from_millis(2);
/// The same for a long job that leads. A query that arrives waits for it once.
const LONG_LEADER_BACKLOG: Duration = Duration::from_millis(20);
/// If more than this seems to wait, the link may well be faster than it was said to be.
const MAX_BACKLOG: Duration = Duration::from_millis(250);
/// A message up to this long delays nobody.
const SHORT_MESSAGE_BYTES: usize = 16 << 10;

thread_local! {
    /// The rank under which this thread is counted as computing.
    static COUNTED_AT: Cell<Option<usize>> = const { Cell::new(None) };
    /// How far this thread has lowered its priority for its tier.
    static NICENESS: Cell<i32> = const { Cell::new(0) };
}

/// There are more turns than cores, so the operating system decides among the threads that have one. Each step costs a
/// fifth of the share of a busy processor, against other programs too. So the steps are few: turns do the rest.
fn niceness(tier: Tier) -> i32 {
    match tier {
        Tier::Leader => 0,
        Tier::Short => 2,
        Tier::FirstLong => 4,
        Tier::Last => 6,
    }
}

/// A worker's processors and links.
pub struct Resources {
    cores: usize,
    /// For each rank, the threads that compute or are ready to.
    computing: [AtomicUsize; LAST_RANK + 1],
    link_mbit: Option<u32>,
    /// For each party, when the link will have sent all that it was given, in nanoseconds since `started`.
    link_busy_until: [AtomicU64; PARTIES],
    started: Instant,
}

impl Resources {
    pub fn new(cores: usize, link_mbit: Option<u32>) -> Arc<Self> {
        let (computing, link_busy_until) = Default::default();
        Arc::new(Self { cores: cores.max(1), computing, link_mbit, link_busy_until, started: Instant::now() })
    }

    /// The turns that more urgent jobs leave to those of `rank`.
    fn turns_left(&self, rank: usize, turns_per_core: usize) -> usize {
        let more_urgent: usize = self.computing[..rank].iter().map(|count| count.load(Relaxed)).sum();
        turns_per_core.saturating_mul(self.cores).saturating_sub(more_urgent)
    }

    /// Whether the calling thread has a turn, and no more urgent one needs it.
    fn may_keep_processor(&self, rank: usize, turns_per_core: usize) -> bool {
        COUNTED_AT.get() == Some(rank)
            && self.computing[rank].load(Relaxed) <= self.turns_left(rank, turns_per_core)
    }

    /// Counts the calling thread as computing, if there is a turn for it.
    fn take_processor(&self, rank: usize, turns_per_core: usize) -> bool {
        let turns = self.turns_left(rank, turns_per_core);
        let add = |own| (own < turns).then_some(own + 1);
        let is_taken = self.computing[rank].fetch_update(Relaxed, Relaxed, add).is_ok();
        COUNTED_AT.set(is_taken.then_some(rank));
        is_taken
    }

    /// Adds `bytes` to what the link to `party` has to send, unless that is already more than `max_backlog`.
    fn take_link(&self, party: Party, bytes: usize, max_backlog: Duration) -> bool {
        let Some(mbit) = self.link_mbit else { return true };
        let now = self.started.elapsed();
        let sending = Duration::from_nanos(bytes as u64 * 8000 / u64::from(mbit.max(1)));
        let add = |until| {
            let backlog = Duration::from_nanos(until).saturating_sub(now);
            (backlog <= max_backlog).then(|| (now + backlog.min(MAX_BACKLOG) + sending).as_nanos() as u64)
        };
        self.link_busy_until[party].fetch_update(Relaxed, Relaxed, add).is_ok()
    }
}

/// Where the threads of one job wait for one resource. Only the first in line looks whether it is free.
#[derive(Default)]
struct Queue {
    first: Mutex<()>,
    sleeping: Mutex<()>,
    freed: Condvar,
}

impl Queue {
    /// Calls `take` until it succeeds, or until it is time to give up.
    fn wait_for(&self, mut take: impl FnMut() -> bool, is_cancelled: impl Fn() -> bool) -> bool {
        if take() {
            return true;
        }
        let began = Instant::now();
        let Some(_first) = self.first.try_lock_for(MAX_WAIT) else { return false };
        while !take() {
            if began.elapsed() > MAX_WAIT || is_cancelled() {
                return false;
            }
            self.freed.wait_for(&mut self.sleeping.lock(), (began.elapsed() / 4).clamp(MIN_POLL, MAX_POLL));
        }
        true
    }
}

/// One job's use of a worker's [`Resources`]. It leads until it is told otherwise.
pub struct JobShare {
    resources: Arc<Resources>,
    rank: AtomicUsize,
    niceness: AtomicI32,
    is_long: AtomicBool,
    stands_back: AtomicBool,
    for_processor: Queue,
    for_link: [Queue; PARTIES],
}

impl JobShare {
    pub fn new(resources: &Arc<Resources>) -> Self {
        let (rank, niceness, is_long, stands_back, for_processor, for_link) = Default::default();
        Self { resources: resources.clone(), rank, niceness, is_long, stands_back, for_processor, for_link }
    }

    pub fn set_priority(&self, priority: &Priority) {
        self.rank.store((priority.rank as usize).min(LAST_RANK), Relaxed);
        // A job that leads would give way only to other programs.
        self.niceness.store(if priority.rank == 0 { 0 } else { niceness(priority.tier) }, Relaxed);
        self.is_long.store(priority.is_long, Relaxed);
        self.stands_back.store(priority.stands_back, Relaxed);
        self.for_processor.freed.notify_one();
    }

    pub fn is_long(&self) -> bool {
        self.is_long.load(Relaxed)
    }

    /// Lowers the calling thread's priority to that of the job's tier, but not below `lowest`.
    pub fn yield_down_to(&self, lowest: Tier) {
        let wanted = self.niceness.load(Relaxed).min(niceness(lowest));
        if wanted > NICENESS.get() {
            mesh::lower_priority(wanted - NICENESS.replace(wanted));
        }
    }

    /// Waits until the calling thread may compute. It counts as computing until it calls [`Self::release_processor`].
    pub fn take_processor(&self, is_cancelled: impl Fn() -> bool) {
        self.yield_down_to(Tier::Last);
        let turns_per_core = || if self.stands_back.load(Relaxed) { 1 } else { TURNS_PER_CORE };
        if self.resources.may_keep_processor(self.rank.load(Relaxed), turns_per_core()) {
            return;
        }
        self.release_processor();
        let take = || self.resources.take_processor(self.rank.load(Relaxed), turns_per_core());
        if !self.for_processor.wait_for(take, is_cancelled) {
            self.resources.take_processor(self.rank.load(Relaxed), usize::MAX);
        }
    }

    pub fn release_processor(&self) {
        if let Some(rank) = COUNTED_AT.take() {
            self.resources.computing[rank].fetch_sub(1, Relaxed);
            self.for_processor.freed.notify_one();
        }
    }

    /// Waits until the calling thread may send `bytes` to `party`. If it has to wait, it releases its processor.
    pub fn take_link(&self, party: Party, bytes: usize, is_cancelled: impl Fn() -> bool) {
        let take = || {
            let max_backlog = match self.rank.load(Relaxed) {
                _ if bytes <= SHORT_MESSAGE_BYTES => Duration::MAX,
                0 if self.is_long() => LONG_LEADER_BACKLOG,
                0 => Duration::MAX,
                rank => BACKLOG / rank as u32,
            };
            let is_taken = self.resources.take_link(party, bytes, max_backlog);
            if !is_taken {
                self.release_processor();
            }
            is_taken
        };
        if !self.for_link[party].wait_for(take, is_cancelled) {
            self.resources.take_link(party, bytes, Duration::MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    fn ranked(resources: &Arc<Resources>, rank: u32) -> JobShare {
        let share = JobShare::new(resources);
        set_rank(&share, rank);
        share
    }

    fn set_rank(share: &JobShare, rank: u32) {
        let job = Default::default();
        share.set_priority(&Priority {
            job,
            rank,
            tier: Tier::Leader,
            is_long: false,
            stands_back: false,
            waits_for: None,
        });
    }

    #[test]
    fn a_job_gets_the_processors_that_more_urgent_ones_leave() {
        let resources = Resources::new(2, None);
        let all_free =
            |rank, per_core| (0..).take_while(|_| resources.take_processor(rank, per_core)).count();
        assert_eq!([all_free(2, 1), all_free(2, 3)], [2, 4]);
        assert!(resources.take_processor(0, 1) && resources.may_keep_processor(0, 1));
        assert_eq!([all_free(1, 3), all_free(0, 3), all_free(1, 3)], [5, 5, 0]);
        assert!(resources.take_processor(1, usize::MAX) && !resources.may_keep_processor(1, 3));
    }

    /// See journal/bugs/X1842.
    #[test]
    fn no_job_gives_up_most_of_its_share_to_other_programs() {
        let share_of = |rank, tier| {
            let share = JobShare::new(&Resources::new(1, None));
            let job = Default::default();
            share.set_priority(&Priority {
                job,
                rank,
                tier,
                is_long: true,
                stands_back: false,
                waits_for: None,
            });
            let compute = move || {
                share.take_processor(|| false);
                0.8_f64.powi(NICENESS.get())
            };
            thread::spawn(compute).join().unwrap()
        };
        assert!(share_of(0, Tier::FirstLong) >= 1.0);
        assert!((0.25..share_of(1, Tier::FirstLong)).contains(&share_of(2, Tier::Last)));
    }

    #[test]
    fn a_waiting_thread_goes_on_when_its_job_is_raised() {
        let resources = Resources::new(1, None);
        let follower = ranked(&resources, 2);
        (0..TURNS_PER_CORE).for_each(|_| assert!(resources.take_processor(1, TURNS_PER_CORE)));
        let (refused, was_refused) = mpsc::channel();
        thread::scope(|scope| {
            scope.spawn(|| follower.take_processor(|| refused.send(()).is_err()));
            was_refused.recv().unwrap();
            set_rank(&follower, 0);
        });
        assert_eq!(resources.computing[0].load(Relaxed), 1);
    }

    #[test]
    fn only_the_leader_adds_to_a_backlog() {
        let resources = Resources::new(1, Some(1));
        ranked(&resources, 0).take_link(1, 100 << 20, || unreachable!("the leader never waits"));
        assert!(!resources.take_link(1, 1 << 20, BACKLOG) && resources.take_link(2, 1 << 20, BACKLOG));
        ranked(&resources, 3).take_link(1, SHORT_MESSAGE_BYTES, || unreachable!("nor does a short message"));
    }
}
