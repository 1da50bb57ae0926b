//! Which attempts can be relied on.

use std::cmp::Reverse;
use std::time::Duration;

use trefoil_protocol::schedule::{AttemptName, Progress};
use trefoil_protocol::summary::TaskIndex;

use super::{Attempt, Health, Job};
use crate::Time;
use crate::fleet::Fleet;

/// For a query, and for a check or a merge. That must have another try well within the 30 s that a hospital waits for it.
const MAX_BACKOFF: [Duration; 2] = [Duration::from_secs(120), Duration::from_secs(15)];
const HEDGING_TRIES: u32 = 8;

impl Job {
    /// Settles one attempt's health, after that of its inputs.
    pub(super) fn judge(&mut self, name: AttemptName, fleet: &Fleet, now: Time) {
        let attempt = &self.attempts[&name];
        let Some(task) = self.summary.tasks.get(name.task) else { return };
        let inputs = || attempt.placement.inputs.iter().map(|input| self.input(input));
        let independent = attempt.independent
            || attempt.is_settled()
            || attempt.has_reached(Progress::Running)
                && inputs().all(|input| input.is_some_and(|it| it.is_settled));
        let ahead = if independent { None } else { inputs().flatten().map(|it| it.reader_ahead).max() };
        let ahead = ahead.unwrap_or(0);
        let first_late = !attempt.late && self.is_late(attempt, task.stage, fleet);
        let mut health = self.own_health(attempt, fleet);
        if !independent {
            health = inputs()
                .map(|input| input.map_or(Health::Lost, |input| input.health))
                .fold(health, Health::min);
        }
        // One that still waits for its inputs has done no work, and its room is better given to another.
        if ahead > 0 && (health == Health::Doubtful || self.is_overtaken(name.task)) {
            health = Health::Lost;
        }

        let max_backoff = MAX_BACKOFF[usize::from(self.is_background())];
        let attempt = self.attempts.get_mut(&name).expect("it was just read");
        (attempt.independent, attempt.ahead, attempt.health) = (independent, ahead, health);
        let state = &mut self.tasks[name.task];
        if attempt.failed {
            attempt.health = Health::Lost;
            if health == Health::Healthy {
                state.fail_unexplained(attempt.placement.workers, now, max_backoff);
            }
        } else if health != Health::Healthy || ahead > 0 {
            // Its time tells nothing of its workers' speed while it waits for something else.
            attempt.ready_since = None;
        } else if first_late {
            let (workers, since) =
                (attempt.placement.workers, attempt.ready_since.take().unwrap_or(self.clock));
            (attempt.late, attempt.health) = (true, Health::Doubtful);
            state.avoid.extend(workers);
            state.late_attempts += 1;
            self.stages[task.stage].note_late(name.task, since.real, workers);
        } else {
            attempt.ready_since.get_or_insert(self.clock);
        }
        if attempt.health == Health::Healthy {
            let rank =
                |name: &AttemptName| (self.attempts[name].progress.into_iter().min(), Reverse(name.serial));
            let best = self.best_name(name.task).into_iter().chain([name]).max_by_key(rank);
            self.best[name.task] = best.map(|best| self.attempts[&best].as_input());
        }
    }

    /// Whether all of a task's inputs exist, be it from other attempts than those that it waits for.
    fn is_overtaken(&self, task: TaskIndex) -> bool {
        let mut inputs = self.summary.tasks[task].inputs.iter();
        inputs.all(|&input| self.best[input].is_some_and(|input| input.reader_ahead == 0))
    }

    /// An attempt's health, whatever that of its inputs.
    fn own_health(&self, attempt: &Attempt, fleet: &Fleet) -> Health {
        if attempt.progress.contains(&None) {
            return Health::Lost;
        }
        if self.is_durable(attempt) {
            return Health::Healthy;
        }
        let of_worker = |(party, &worker)| match fleet.suspects(party, worker) {
            None => Health::Lost,
            Some(true) if self.heeds_suspicion() => Health::Doubtful,
            Some(_) => Health::Healthy,
        };
        let timely = if attempt.late && !attempt.is_settled() { Health::Doubtful } else { Health::Healthy };
        attempt.placement.workers.iter().enumerate().map(of_worker).fold(timely, Health::min)
    }

    /// Most suspicions on an overloaded machine are false. So a merge waits to be sure, and a query stops hedging
    /// before that could use up a task's tries.
    fn heeds_suspicion(&self) -> bool {
        self.may_double && !self.is_background() && self.max_tries < HEDGING_TRIES
    }
}
