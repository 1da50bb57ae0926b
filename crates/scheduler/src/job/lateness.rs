//! Which attempts are late, and what the times of a stage say of the workers.

use std::collections::BTreeSet;
use std::time::Duration;

use trefoil_protocol::schedule::{AttemptName, Progress};
use trefoil_protocol::summary::{StageSummary, TaskIndex};

use super::{Attempt, Job, Moment, Size};
use crate::Time;
use crate::fleet::{Fleet, Timing, Trio, effort};

/// The tasks of a stage cost the same, so one is late once it has taken this many times as long as is usual in its
/// stage, and [`LATE_SLACK`] more. Tasks of long jobs get the processors unevenly, and so more patience.
const LATE_FACTOR: [u32; 2] = [2, 4];
const LATE_SLACK: Duration = Duration::from_millis(250);
/// While workers are idle, it is late after this many times as long, by the real clock.
const OUTRUN_FACTOR: f64 = 1.5;
/// More urgent jobs hold up some workers more than others. So a stage's times count by the share of them in which its job
/// led, and by this at least.
const LEAST_WEIGHT: f64 = 0.25;
/// With nothing to compare it to, a task is late only after this long, and a generous time for its cost.
const LATE_ALONE: Duration = Duration::from_secs(5);
/// A task is tried again when it is late, and a third time if that attempt takes this many times as long again.
const VERY_LATE_FACTOR: u32 = 3;
/// One that is so many times as late is taken to be stuck, and is tried again whatever that costs others.
const STUCK_FACTOR: u32 = 8;
/// When all but this part of a stage has settled, the rest is late after so many times as long by the real clock.
/// More urgent jobs hold up all of a stage's tasks, and not a few.
const STRAGGLERS_PART: usize = 25;
const STRAGGLER_FACTOR: u32 = 2;

#[derive(Clone, Default)]
pub(super) struct StageState {
    timings: Vec<Timing>,
    /// The time that it took half of the stage's tasks to settle.
    usual: Option<Duration>,
    settled: usize,
    /// When the first of its timed attempts began.
    began: Option<Moment>,
    /// The attempts that have settled since the last review.
    done: Vec<Timing>,
    /// The late attempts at tasks that have yet to settle, and when they began.
    late: Vec<(TaskIndex, Time, Trio)>,
    /// The attempts that idle workers are to repeat.
    outrun: BTreeSet<AttemptName>,
}

impl StageState {
    pub fn note_late(&mut self, task: TaskIndex, began: Time, workers: Trio) {
        self.late.push((task, began, workers));
    }

    /// An attempt has settled, which has been timed if it `began`. Those that were late would have taken as long at least.
    pub fn note_settled(&mut self, task: TaskIndex, began: Option<Moment>, workers: Trio, now: Time) {
        self.began = self.began.into_iter().chain(began).min_by_key(|moment| moment.real);
        let timing = |began: Time, workers| Timing { began, took: now - began, workers };
        let mut own = began.map(|began| timing(began.real, workers));
        for (_, began, late_workers) in self.late.extract_if(.., |late| late.0 == task) {
            match own.is_none() && late_workers == workers {
                true => own = Some(timing(began, workers)),
                false => self.timings.push(timing(began, late_workers)),
            }
        }
        self.timings.extend(own);
        self.done.extend(own);
        self.settled += 1;
    }
}

impl Job {
    #[cfg(test)]
    pub fn kept_timings(&self) -> usize {
        self.stages.iter().map(|stage| stage.timings.len() + stage.done.len() + stage.late.len()).sum()
    }

    /// Whether its tasks get the processors unevenly.
    fn runs_unevenly(&self) -> bool {
        self.is_long() || self.is_background()
    }

    /// Finds each stage's usual time once half of it has settled, and learns from it once all of it has.
    pub(super) fn time_stages(&mut self, fleet: &mut Fleet) {
        for (stage, summary) in self.stages.iter_mut().zip(&self.summary.stages) {
            let tasks = summary.tasks.len();
            stage.done.drain(..).for_each(|timing| fleet.note_done(&timing, effort(summary.cost)));
            if stage.usual.is_none() && tasks > 1 && 2 * stage.settled >= tasks {
                stage.usual = stage.timings.iter().map(|timing| timing.took).max();
            }
            if stage.usual.is_some() && stage.settled >= tasks && !stage.timings.is_empty() {
                let Moment { real, own } = stage.began.unwrap_or_default();
                let passed = self.clock.real.saturating_sub(real).max(Duration::from_millis(1));
                let led_share = (self.clock.own - own).div_duration_f64(passed);
                fleet.learn(&std::mem::take(&mut stage.timings), led_share.clamp(LEAST_WEIGHT, 1.0));
            }
        }
        if self.may_double {
            self.find_outrun(fleet);
        }
    }

    /// Gives idle workers the attempts that are well behind their stages. A task is repeated only once for that.
    fn find_outrun(&mut self, fleet: &mut Fleet) {
        for (name, attempt) in &self.attempts {
            let is_in_gates =
                attempt.has_reached(Progress::Running) && !attempt.has_reached(Progress::Computed);
            let Some(since) = attempt.ready_since.filter(|_| is_in_gates) else { continue };
            let stage = &mut self.stages[self.summary.tasks[name.task].stage];
            let limit = stage.usual.map(|usual| usual.mul_f64(OUTRUN_FACTOR) + LATE_SLACK);
            if limit.is_some_and(|limit| self.clock.real.saturating_sub(since.real) > limit)
                && self.tasks[name.task].late_attempts == 0
                && fleet.take_idle_place()
            {
                stage.outrun.insert(*name);
            }
        }
    }

    pub(super) fn is_late(&self, attempt: &Attempt, stage: usize, fleet: &Fleet) -> bool {
        let Some(since) = attempt.ready_since.filter(|_| !attempt.is_settled()) else { return false };
        let StageSummary { tasks, cost } = &self.summary.stages[stage];
        let limit = match self.stages[stage].usual {
            Some(usual) => usual * LATE_FACTOR[usize::from(self.runs_unevenly())] + LATE_SLACK,
            None => {
                let (work, sent_bytes) =
                    (cost.work * tasks.len() as u64, cost.sent_bytes * tasks.len() as u64);
                let busy = fleet.time_busy(&Size { work, sent_bytes, ..Size::default() });
                LATE_ALONE
                    + Duration::from_millis(100) * cost.rounds
                    + busy.max(Duration::from_nanos(cost.work)) * 20
            }
        };
        let limit = match self.tasks[attempt.placement.name.task].late_attempts {
            0 => limit,
            1 => limit * VERY_LATE_FACTOR,
            // If three are late, the cause is not their workers.
            _ => return false,
        };
        let is_straggler = tasks.len().saturating_sub(self.stages[stage].settled)
            < tasks.len() / STRAGGLERS_PART
            && self.clock.real.saturating_sub(since.real) > limit * STRAGGLER_FACTOR;
        let is_late = self.clock.own - since.own > limit * if self.may_double { 1 } else { STUCK_FACTOR };
        let is_outrun = self.stages[stage].outrun.contains(&attempt.placement.name);
        (is_late || is_straggler || is_outrun) && fleet.has_choice()
    }
}
