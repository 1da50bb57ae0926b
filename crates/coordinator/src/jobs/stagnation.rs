//! When a job that has its turn, and gets nowhere, is given up.
//!
//! Whatever the cause, it shows in one way: the job has attempts, and none of them settles or gets on with a long task.
//! The time in which it waits for room, or for a party that is away, does not count.

use std::collections::HashSet;
use std::time::Duration;

use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_protocol::summary::TaskIndex;
use trefoil_protocol::work::Fault;

/// After this long `status` tells of it, and the hospitals that wait are told.
const NOTICE: Duration = Duration::from_secs(30);
/// With the time to plan and to begin, it stays within the two minutes that a call may take.
const LIMIT: Duration = Duration::from_secs(80);
/// A party that does not know the cause waits this much longer, so that the client hears from the one that does.
const DEFERENCE: Duration = Duration::from_secs(3);
/// More tries than chance and lateness explain.
const FAILING_AFTER_TRIES: u8 = 12;

/// What would be lost with a job.
#[derive(Clone, Copy)]
pub enum Stake {
    Seconds,
    Checkpoints,
    /// And nobody waits at a terminal.
    DetachedCheckpoints,
}

#[derive(Default)]
pub struct Stagnation {
    length: Duration,
    /// The tasks that have been tried very often, and have not settled since.
    failing: HashSet<TaskIndex>,
    /// Why this party has failed an attempt meanwhile, in words that any client may read.
    own_cause: Option<&'static str>,
}

impl Stagnation {
    pub fn note_try(&mut self, task: TaskIndex, tries: u8) {
        if tries >= FAILING_AFTER_TRIES {
            self.failing.insert(task);
        }
    }

    pub fn note_fault(&mut self, fault: &Fault) {
        match fault {
            Fault::Store(_) => self.own_cause = Some("its store fails reads or writes, and may be full"),
            Fault::Worker(_) => self.own_cause = Some("its workers fail"),
            Fault::Broken(_) | Fault::InputLost(..) | Fault::Tampered(_) => {}
        }
    }

    pub fn note_settled(&mut self, task: TaskIndex) {
        self.failing.remove(&task);
        (self.length, self.own_cause) = (Duration::ZERO, None);
    }

    pub fn note_move(&mut self) {
        self.length = Duration::ZERO;
    }

    /// Time has passed with all three parties there. A task that keeps failing has its turn between its tries too.
    pub fn pass(&mut self, time: Duration, has_attempts: bool) {
        if !self.failing.is_empty() || has_attempts {
            self.length += time;
        }
    }

    pub fn is_notable(&self) -> bool {
        self.length >= NOTICE
    }

    pub fn is_too_long(&self, stake: Stake) -> bool {
        let limit = match stake {
            Stake::Seconds if !self.failing.is_empty() => NOTICE,
            Stake::Seconds | Stake::Checkpoints => LIMIT,
            Stake::DetachedCheckpoints => MAX_OUTAGE,
        };
        self.length > limit + if self.own_cause.is_some() { Duration::ZERO } else { DEFERENCE }
    }

    pub fn cause(&self) -> &'static str {
        self.own_cause.unwrap_or("its tasks hang or break off, on a store or on a link between workers")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
        assert!(
            stagnation.is_too_long(Stake::Checkpoints) && !stagnation.is_too_long(Stake::DetachedCheckpoints)
        );

        stagnation.note_settled(0);
        stagnation.note_try(1, FAILING_AFTER_TRIES);
        stagnation.pass(NOTICE + 2 * DEFERENCE, false);
        assert!(stagnation.is_too_long(Stake::Seconds) && !stagnation.is_too_long(Stake::Checkpoints));
    }

    #[test]
    #[should_panic(expected = "it is tried on")]
    fn known_issue_a_long_task_that_fails_only_at_its_end_uses_all_its_tries() {
        let mut stagnation = Stagnation::default();
        for tries in 1..=2 * FAILING_AFTER_TRIES {
            stagnation.note_try(0, tries);
            stagnation.pass(NOTICE, true);
            stagnation.note_move();
            stagnation.note_fault(&Fault::Store("full".into()));
        }
        assert!(stagnation.is_too_long(Stake::Seconds), "it is tried on");
    }
}
