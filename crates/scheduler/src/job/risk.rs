//! What a job would have to do again if it lost all that is in memory.
//!
//! Plans cannot say how long that takes: they know nothing of a link whose speed is not declared, or of processors that
//! others use too. So it is measured. Each task that settles claims the time since the last one did.

use std::ops::AddAssign;
use std::time::Duration;

use trefoil_protocol::summary::{StageSummary, TaskCost, TaskIndex};

use super::{Job, Size};
use crate::Time;
use crate::fleet::Fleet;

/// A job that does less than one part in so many of all the work would be that much quicker alone.
const CROWD_FACTOR: f64 = 4.0;

/// Time in which the job had attempts under way.
#[derive(Clone, Copy, Default)]
struct Spent {
    real_s: f64,
    /// For how long the tasks that other jobs settled meanwhile have kept the workers busy, by their plans.
    others_s: f64,
}

impl AddAssign for Spent {
    fn add_assign(&mut self, more: Self) {
        (self.real_s, self.others_s) = (self.real_s + more.real_s, self.others_s + more.others_s);
    }
}

impl Spent {
    /// How much of it the job would have needed alone, for tasks that should take `planned_s`. It errs on the long side.
    fn own_s(self, planned_s: f64) -> f64 {
        let share = planned_s / (planned_s + self.others_s).max(f64::MIN_POSITIVE);
        let beside_others = (self.real_s - self.others_s).min(CROWD_FACTOR * share * self.real_s);
        beside_others.max(planned_s).min(self.real_s)
    }
}

#[derive(Clone, Default)]
struct Account {
    /// `None` until the task has settled under this scheduler.
    spent: Option<Spent>,
    is_lost: bool,
    /// How often it has been made again.
    remakings: u32,
}

/// Where a job's time has gone.
#[derive(Default)]
pub struct Timesheet {
    tasks: Vec<Account>,
    unclaimed: Spent,
    real: Duration,
    last_pass: Time,
    /// How old the parties said it was when they last met this scheduler. That is all it knows of an earlier one's time.
    inherited: Duration,
    is_working: bool,
    /// What it has settled since the last pass.
    settled: Size,
    /// Of any one task.
    pub max_remakings: u32,
}

impl Timesheet {
    pub(super) fn describe(&mut self, tasks: usize) {
        self.tasks = vec![Account::default(); tasks];
    }

    /// No less than all its time.
    pub fn most_s(&self) -> f64 {
        self.real.saturating_add(self.inherited).as_secs_f64()
    }

    pub fn note_age(&mut self, age: Duration) {
        self.inherited = self.inherited.max(age);
    }

    pub(super) fn note_settled(&mut self, task: TaskIndex, cost: TaskCost) {
        self.settled.work += cost.work;
        self.settled.sent_bytes += cost.sent_bytes;
        let account = &mut self.tasks[task];
        if std::mem::take(&mut account.is_lost) {
            (account.spent, account.remakings) = (None, account.remakings + 1);
            self.max_remakings = self.max_remakings.max(account.remakings);
        }
        *account.spent.get_or_insert_default() += std::mem::take(&mut self.unclaimed);
    }

    /// The time of a task that is `missing` is not struck off until it is made again, since its holder may yet come back.
    pub(super) fn note_review(&mut self, missing: &[TaskIndex], is_working: bool) {
        missing.iter().for_each(|&task| self.tasks[task].is_lost = self.tasks[task].spent.is_some());
        self.is_working = is_working;
    }

    pub(super) fn note_attempt(&mut self) {
        self.is_working = true;
    }

    /// Lets the time since the last pass go by for all jobs. It counts only if all three parties `are_there`.
    pub fn pass<'a>(sheets: impl Iterator<Item = &'a mut Self>, are_there: bool, fleet: &Fleet, now: Time) {
        let sheets = Vec::from_iter(sheets.map(|it| (fleet.time_busy(&std::mem::take(&mut it.settled)), it)));
        let all: Duration = sheets.iter().map(|(busy, _)| busy).sum();
        for (busy, sheet) in sheets {
            let passed = now - std::mem::replace(&mut sheet.last_pass, now);
            if sheet.is_working && are_there {
                sheet.real += passed;
                sheet.unclaimed +=
                    Spent { real_s: passed.as_secs_f64(), others_s: (all - busy).as_secs_f64() };
            }
        }
    }
}

/// Some of a job's work: how long it takes if the job runs alone, and what it sends.
#[derive(Clone, Copy, Default)]
pub(super) struct Work {
    pub own_s: f64,
    pub sent_bytes: f64,
}

pub(super) struct Risk {
    pub now: Work,
    /// For each stage from the first that has a task left: what will be at risk at its end, without another cut.
    pub ahead: Vec<(usize, Work)>,
}

impl Job {
    /// `is_exposed` says which tasks the loss of all memory would leave to do.
    pub(super) fn risk(&self, is_exposed: &[bool], missing: &[TaskIndex], fleet: &Fleet) -> Risk {
        let planned_s = |StageSummary { tasks, cost }: &StageSummary| {
            let count = tasks.len().max(1) as u64;
            let (work, sent_bytes) = (count * cost.work, count * cost.sent_bytes);
            let all = fleet.time_alone(&Size { work, sent_bytes, rounds: cost.rounds, ..Size::default() });
            all.max(fleet.task_time(*cost)).as_secs_f64() / count as f64
        };
        let (stages, sheet) = (&self.summary.stages, &self.timesheet);
        let planned_s = Vec::from_iter(stages.iter().map(planned_s));
        let (mut spent, mut exposed, mut left) = (sheet.unclaimed, Work::default(), vec![0.0; stages.len()]);
        // Of the tasks that an earlier scheduler has run: all, and those that are exposed.
        let mut inherited_s = [f64::MIN_POSITIVE, 0.0];
        let mut missing = missing.iter().peekable();
        for (task, place) in
            self.summary.tasks.iter().enumerate().filter(|(it, _)| self.summary.is_needed(*it))
        {
            let done = match self.best[task] {
                _ if missing.next_if_eq(&&task).is_some() => 0.0,
                Some(best) if best.reader_ahead > 1 => 0.0,
                Some(best) if !best.is_settled => 0.5,
                _ => 1.0,
            };
            let (own_s, weight) = (planned_s[place.stage], if is_exposed[task] { done } else { 0.0 });
            left[place.stage] += 1.0 - done;
            exposed.own_s += weight * own_s;
            exposed.sent_bytes += weight * stages[place.stage].cost.sent_bytes as f64;
            match sheet.tasks[task].spent {
                Some(claimed) if weight == 1.0 => spent += claimed,
                None if done == 1.0 => {
                    inherited_s = [inherited_s[0] + own_s, inherited_s[1] + weight * own_s]
                }
                _ => {}
            }
        }
        spent.real_s += sheet.inherited.as_secs_f64() * (inherited_s[1] / inherited_s[0]);
        let now = Work { own_s: spent.own_s(exposed.own_s), ..exposed };
        let slowness = now.own_s / exposed.own_s.max(f64::EPSILON);
        let add = |work: &mut Work, (stage, tasks): (usize, f64)| {
            work.own_s += tasks * planned_s[stage] * slowness;
            work.sent_bytes += tasks * stages[stage].cost.sent_bytes as f64;
            Some((stage, *work))
        };
        let left = left.into_iter().enumerate().skip_while(|&(_, tasks)| tasks == 0.0);
        Risk { now, ahead: left.scan(now, add).collect() }
    }
}
