//! Which attempts can be relied on.
//!
//! **The invariant.** A settled attempt is lost only if a party says that it does not have it. Whatever else befalls its
//! workers or their links, it is at worst made again, and is kept until that has settled or no reader needs it.

use std::cmp::Reverse;
use std::time::Duration;

use trefoil_protocol::schedule::{AttemptName, Progress};
use trefoil_protocol::summary::TaskIndex;
use trefoil_wire::{PARTIES, Party};

use super::{Attempt, Health, Job};
use crate::Time;
use crate::fleet::Fleet;
use crate::links::{Links, Presence, Standing};

/// For a query, and for a check or a merge. That must have another try well within the 30 s that a hospital waits for it.
const MAX_BACKOFF: [Duration; 2] = [Duration::from_secs(120), Duration::from_secs(15)];
const HEDGING_TRIES: u32 = 8;
/// A job that takes no longer than this waits for no silent worker.
const CHEAP_TO_REPEAT: Duration = Duration::from_secs(1);
/// A worker whose connection has merely broken is back within this time.
const RETURN_TIME: Duration = Duration::from_secs(1);

impl Attempt {
    /// Whether some party has seen it settle. The news of the others may be missing.
    pub(super) fn may_be_settled(&self) -> bool {
        self.progress.contains(&Some(Progress::Settled))
    }

    /// Whether it is settled at every party that can tell.
    fn is_held(&self, standings: &[Standing; PARTIES]) -> bool {
        let agrees = |party: Party| {
            self.progress[party] == Some(Progress::Settled) || standings[party].presence == Presence::Absent
        };
        self.may_be_settled() && (0..PARTIES).all(agrees)
    }
}

impl Job {
    /// Settles one attempt's health, after that of its inputs.
    pub(super) fn judge(&mut self, name: AttemptName, fleet: &Fleet, links: &Links, now: Time) {
        let attempt = &self.attempts[&name];
        let Some(task) = self.summary.tasks.get(name.task) else { return };
        let inputs = || attempt.placement.inputs.iter().map(|input| self.input(input));
        let standings =
            std::array::from_fn(|party| links.standing((party, attempt.placement.workers[party])));
        let is_silent = standings.iter().any(|standing| standing.presence != Presence::Heard);
        let silent_since = is_silent.then(|| attempt.silent_since.unwrap_or(now));
        let independent = attempt.independent
            || attempt.is_held(&standings)
            || attempt.has_reached(Progress::Running)
                && inputs().all(|input| input.is_some_and(|it| it.is_settled));
        let ahead = if independent { None } else { inputs().flatten().map(|it| it.reader_ahead).max() };
        let ahead = ahead.unwrap_or(0);
        let first_late = !attempt.late && self.is_late(attempt, task.stage, fleet);
        let mut health = self.own_health(attempt, &standings, now - silent_since.unwrap_or(now), fleet);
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
        attempt.silent_since = silent_since;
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
        if attempt.health >= Health::Awaited {
            let rank = |name: &AttemptName| {
                let attempt = &self.attempts[name];
                (attempt.health, attempt.progress.into_iter().min(), Reverse(name.serial))
            };
            let best = self.best_name(name.task).into_iter().chain([name]).max_by_key(rank);
            self.best[name.task] = best.map(|best| self.attempts[&best].as_input());
        }
    }

    /// Whether all of a task's inputs exist, be it from other attempts than those that it waits for.
    fn is_overtaken(&self, task: TaskIndex) -> bool {
        let mut inputs = self.summary.tasks[task].inputs.iter();
        inputs.all(|&input| self.best[input].is_some_and(|input| input.reader_ahead == 0))
    }

    /// An attempt's health, whatever that of its inputs. One of its workers has had this much `silence`.
    fn own_health(
        &self,
        attempt: &Attempt,
        standings: &[Standing; PARTIES],
        silence: Duration,
        fleet: &Fleet,
    ) -> Health {
        if self.is_durable(attempt) {
            return Health::Healthy;
        }
        let presence =
            standings.iter().map(|standing| standing.presence).fold(Presence::Heard, Presence::min);
        let is_worth_waiting = match presence {
            Presence::Heard => true,
            Presence::Suspected => !self.heeds_suspicion() || silence < self.patience(fleet),
            Presence::Absent => silence < self.patience(fleet).min(RETURN_TIME),
        };
        if attempt.is_held(standings) {
            return match (presence, is_worth_waiting) {
                (Presence::Heard, _) => Health::Healthy,
                (_, true) => Health::Awaited,
                (_, false) => Health::Doubtful,
            };
        }
        if attempt.progress.contains(&None) || standings.iter().any(|standing| !standing.takes_tasks) {
            return Health::Lost;
        }
        if attempt.late || !is_worth_waiting { Health::Doubtful } else { Health::Healthy }
    }

    /// How long it waits for a silent worker before it makes that worker's part again. That can mean all of its work so
    /// far, which is half of it on average.
    pub fn patience(&self, fleet: &Fleet) -> Duration {
        fleet.time_alone(&self.size).saturating_sub(CHEAP_TO_REPEAT) / 2
    }

    #[cfg(test)]
    pub fn awaits_a_worker(&self) -> bool {
        self.attempts.values().any(|attempt| attempt.health == Health::Awaited)
    }

    /// Most suspicions on an overloaded machine are false. So a merge waits to be sure, and a query stops hedging
    /// before that could use up a task's tries.
    fn heeds_suspicion(&self) -> bool {
        self.may_double && !self.is_background() && self.max_tries < HEDGING_TRIES
    }
}
