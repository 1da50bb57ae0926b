//! When a job that has its turn, and gets nowhere, is given up.
//!
//! Whatever the cause, it shows in one way: the job has attempts, and none of them settles or gets on with a long task.
//! The time in which it waits for room, or for a party that is away, does not count. A long task that keeps failing at its
//! end does get on, so what its tries have wasted is counted apart. So is a wait for room while nothing runs, which no
//! sound scheduler asks for.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_protocol::schedule::AttemptName;
use trefoil_protocol::summary::TaskIndex;
use trefoil_protocol::work::Fault;
use trefoil_scheduler::WRITE_PATIENCE;
use trefoil_wire::PARTIES;

/// After this long `status` tells of it, and the hospitals that wait are told.
const NOTICE: Duration = Duration::from_secs(30);
/// With the time to plan and to begin, it stays within the two minutes that a call may take.
const LIMIT: Duration = Duration::from_secs(80);
/// A party that does not know the cause waits this much longer, so that the client hears from the one that does.
const DEFERENCE: Duration = Duration::from_secs(3);
/// Longer still, since another party may have attempts that hang, and can then say more.
const IDLE_LIMIT: Duration = Duration::from_secs(100);
/// From this try on, the pauses between a task's tries count towards [`NOTICE`]. The scheduler's may be long from the
/// first, since it remembers the failures of a job that this party has given up and opened again.
const RETRYING_AFTER_TRIES: u8 = 3;
/// More tries than chance and lateness explain.
const FAILING_AFTER_TRIES: u8 = 12;
/// More failures of one task by this party itself than a few bad workers explain.
const FAILING_AFTER_FAULTS: u8 = 6;

/// What would be lost with a job.
#[derive(Clone, Copy)]
pub enum Stake {
    Seconds,
    Minutes,
    /// And nobody waits at a terminal.
    DetachedMinutes,
}

/// For how long a job may be waiting for another party's writes of a cut, though nothing runs here.
///
/// Only the scheduler can tell of those. It is believed once for each party and output, so it cannot excuse itself for ever.
#[derive(Default)]
pub struct CutWait {
    ordered: HashSet<AttemptName>,
    writes: usize,
    left: Duration,
}

impl CutWait {
    pub fn note_order(&mut self, name: AttemptName) {
        if self.ordered.insert(name) {
            self.left = WRITE_PATIENCE;
        }
    }

    pub fn note_write(&mut self) {
        if self.writes < PARTIES * self.ordered.len() {
            (self.writes, self.left) = (self.writes + 1, WRITE_PATIENCE);
        }
    }

    pub fn pass(&mut self, time: Duration) {
        self.left = self.left.saturating_sub(time);
    }

    pub fn lasts(&self) -> bool {
        !self.left.is_zero()
    }
}

#[derive(Default)]
pub struct Stagnation {
    length: Duration,
    /// Like `length`, but for as long as some task is being tried again and again.
    retrying: Duration,
    /// The tasks that have been tried very often, and have not settled since.
    failing: HashSet<TaskIndex>,
    /// Why this party has failed an attempt meanwhile, in words that any client may read.
    own_cause: Option<&'static str>,
    /// The most that one task has wasted in many tries, as of its last fault.
    wasted: Duration,
    /// For how long no job has had an attempt at this party, while this one could have run.
    idle: Duration,
    /// All the time that has counted.
    clock: Duration,
    /// For the tasks that have been tried, and have not settled since.
    tries: HashMap<TaskIndex, Tries>,
}

#[derive(Default)]
struct Tries {
    count: u8,
    last_began: Duration,
    /// How many this party has failed itself, and how long they had run.
    faults: u8,
    wasted: Duration,
}

impl Stagnation {
    pub fn note_try(&mut self, task: TaskIndex, tries: u8) {
        let entry = self.tries.entry(task).or_default();
        (entry.count, entry.last_began) = (entry.count.saturating_add(1), self.clock);
        if tries >= FAILING_AFTER_TRIES {
            self.failing.insert(task);
        }
    }

    pub fn note_fault(&mut self, task: TaskIndex, fault: &Fault) {
        self.own_cause = Some(match fault {
            Fault::Store(_) => "its store fails reads or writes, and may be full",
            Fault::Worker(_) => "its workers fail",
            Fault::Broken(_)
            | Fault::InputLost(..)
            | Fault::CheckpointLost(..)
            | Fault::HolderSilent(..)
            | Fault::Tampered(_) => return,
        });
        if let Some(tries) = self.tries.get_mut(&task) {
            tries.wasted += self.clock - std::mem::replace(&mut tries.last_began, self.clock);
            tries.faults = tries.faults.saturating_add(1);
            if tries.faults >= FAILING_AFTER_FAULTS {
                self.wasted = self.wasted.max(tries.wasted);
            }
        }
    }

    pub fn note_settled(&mut self, task: TaskIndex) {
        self.failing.remove(&task);
        self.tries.remove(&task);
        (self.wasted, self.own_cause) = (Duration::ZERO, None);
        self.note_move();
    }

    pub fn note_move(&mut self) {
        (self.length, self.retrying) = (Duration::ZERO, Duration::ZERO);
    }

    /// Time has passed with all three parties there. A task that keeps failing has its turn between its tries too.
    pub fn pass(&mut self, time: Duration, has_attempts: bool) {
        if !self.failing.is_empty() || has_attempts {
            self.length += time;
            self.clock += time;
        }
        if self.tries.values().any(|tries| tries.count >= RETRYING_AFTER_TRIES) {
            self.retrying += time;
        }
    }

    /// Time has passed in which the job could have run, and none did, if `is_idle`. Otherwise that count begins again.
    pub fn note_idleness(&mut self, time: Duration, is_idle: bool) {
        self.idle = if is_idle { self.idle + time } else { Duration::ZERO };
    }

    /// A job that `may_wait` may be behind one that keeps its room while it waits for a party.
    pub fn is_forgotten(&self, may_wait: bool) -> bool {
        self.idle > IDLE_LIMIT + if may_wait { MAX_OUTAGE } else { Duration::ZERO }
    }

    pub fn is_notable(&self) -> bool {
        self.length.max(self.retrying).max(self.idle) >= NOTICE
    }

    pub fn is_too_long(&self, stake: Stake) -> bool {
        let limit = match stake {
            Stake::Seconds if !self.failing.is_empty() => NOTICE,
            Stake::Seconds | Stake::Minutes => LIMIT,
            Stake::DetachedMinutes => MAX_OUTAGE,
        };
        self.length.max(self.wasted)
            > limit + if self.own_cause.is_some() { Duration::ZERO } else { DEFERENCE }
    }

    pub fn cause(&self) -> &'static str {
        self.own_cause.unwrap_or(match self.idle >= NOTICE && self.failing.is_empty() {
            true => "the scheduler of party 0 gives it no turn, though no other job runs",
            false => "its tasks hang or break off, on a store or on a link between workers",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_scheduler_is_not_blamed_for_the_pauses_of_a_task_that_keeps_failing() {
        let mut stagnation = Stagnation::default();
        stagnation.note_idleness(NOTICE, true);
        assert!(stagnation.cause().contains("no turn"));
        stagnation.note_try(0, FAILING_AFTER_TRIES);
        assert!(!stagnation.cause().contains("no turn"));
    }

    #[test]
    fn a_task_that_fails_at_long_intervals_is_noticed_until_it_gets_on() {
        let mut stagnation = Stagnation::default();
        for tries in 1..=RETRYING_AFTER_TRIES + 1 {
            assert!(!stagnation.is_notable());
            stagnation.note_try(0, tries);
            stagnation.pass(NOTICE / 2, false);
        }
        assert!(stagnation.is_notable() && !stagnation.is_too_long(Stake::Seconds));
        stagnation.note_settled(0);
        stagnation.pass(NOTICE, false);
        assert!(!stagnation.is_notable());
    }

    #[test]
    fn only_time_with_a_turn_and_no_progress_counts() {
        let mut stagnation = Stagnation::default();
        stagnation.pass(MAX_OUTAGE, false);
        for _ in 0..100 {
            stagnation.pass(LIMIT / 2, true);
            assert!(!stagnation.is_too_long(Stake::Seconds));
            stagnation.note_move();
        }
        stagnation.pass(LIMIT + 2 * DEFERENCE, true);
        assert!(stagnation.is_too_long(Stake::Minutes) && !stagnation.is_too_long(Stake::DetachedMinutes));

        stagnation.note_settled(0);
        stagnation.note_try(1, FAILING_AFTER_TRIES);
        stagnation.pass(NOTICE + 2 * DEFERENCE, false);
        assert!(stagnation.is_too_long(Stake::Seconds) && !stagnation.is_too_long(Stake::Minutes));
    }

    #[test]
    fn a_long_task_that_fails_only_at_its_end_is_given_up_between_two_tries() {
        let try_for = |stagnation: &mut Stagnation, tries, seconds| {
            stagnation.note_try(0, tries);
            for _ in 0..seconds {
                stagnation.pass(Duration::from_secs(1), true);
                stagnation.note_move();
                assert!(!stagnation.is_too_long(Stake::Minutes));
            }
            stagnation.note_fault(0, &Fault::Store("full".into()));
            stagnation.is_too_long(Stake::Minutes)
        };
        let mut stagnation = Stagnation::default();
        assert_eq!((1..=32).find(|&tries| try_for(&mut stagnation, tries, 16)), Some(FAILING_AFTER_FAULTS));

        // A task that has settled begins afresh, and a few faults end no job, however long their tries were.
        stagnation.note_settled(0);
        assert!((1..FAILING_AFTER_FAULTS).all(|tries| !try_for(&mut stagnation, tries, 1000)));

        // The short tries of an outage do not cut the long one short that follows.
        let mut stagnation = Stagnation::default();
        assert!((1..=20).all(|tries| !try_for(&mut stagnation, tries, 1)));
        try_for(&mut stagnation, 21, 1000);
    }
}
