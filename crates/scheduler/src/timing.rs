//! How long the tasks of one stage take, and when one of them is late.

use std::time::Duration;

use trefoil_protocol::summary::StageSummary;

use crate::Time;
use crate::fleet::{Fleet, Team};
use crate::job::Size;

/// The tasks of a stage cost the same, so one is late once it has taken this many times as long as is usual in its
/// stage, and [`LATE_SLACK`] more. Tasks of long jobs get the processors unevenly, and so more patience.
const LATE_FACTOR: [u32; 2] = [2, 4];
const LATE_SLACK: Duration = Duration::from_millis(250);
/// With nothing to compare it to, a task is late only after this long, and a generous time for its cost.
const LATE_ALONE: Duration = Duration::from_secs(5);
/// A task's time tells of its workers only if its job was the most urgent for this part of it.
const MIN_LEADING_SHARE: f64 = 0.5;

/// A time by the scheduler's clock, and by a job's own, which is slow while other jobs come first.
#[derive(Clone, Copy, Default)]
pub struct Moment {
    pub real: Time,
    pub own: Time,
}

#[derive(Clone, Default)]
pub struct StageTimes {
    timings: Vec<(Duration, Team)>,
    /// The time that it took half of the stage's tasks to settle.
    usual: Option<Duration>,
    settled: usize,
    /// Whether other jobs came first for a while, so that the times tell of their work more than of the workers.
    has_yielded: bool,
    /// No attempt that may yet be late has been ready for longer than since this, by the job's own clock.
    pub earliest_ready: Option<Time>,
}

impl StageTimes {
    pub fn note_settled(&mut self, since: Moment, now: Moment, team: Team) {
        self.note_time(since, now, team);
        self.settled += 1;
    }

    pub fn note_time(&mut self, since: Moment, now: Moment, team: Team) {
        let time = now.real - since.real;
        self.timings.push((time, team));
        self.has_yielded |= now.own - since.own < time.mul_f64(MIN_LEADING_SHARE);
    }

    pub fn note_ready(&mut self, since: Moment) {
        self.earliest_ready = Some(self.earliest_ready.map_or(since.own, |earlier| earlier.min(since.own)));
    }

    /// Finds the usual time once half of the stage's `tasks` have settled. Once all have, it tells the fleet, unless
    /// they got the processors so `unevenly` that their times say little of their workers.
    pub fn update(&mut self, tasks: usize, unevenly: bool, fleet: &mut Fleet) {
        if self.usual.is_none() && tasks > 1 && 2 * self.settled >= tasks {
            self.usual = self.timings.iter().map(|&(time, _)| time).max();
        }
        if self.usual.is_some() && self.settled >= tasks && !self.timings.is_empty() {
            let mut timings = std::mem::take(&mut self.timings);
            timings.sort_unstable();
            let median = timings[(timings.len() - 1) / 2].0;
            if !unevenly && !self.has_yielded && timings.len() >= tasks && !median.is_zero() {
                fleet.learn(&timings, median);
            }
        }
    }

    /// The time after which a task's first attempt is late.
    pub fn limit(&self, stage: &StageSummary, unevenly: bool, fleet: &Fleet) -> Duration {
        if let Some(usual) = self.usual {
            return usual * LATE_FACTOR[usize::from(unevenly)] + LATE_SLACK;
        }
        let (cost, tasks) = (stage.cost, stage.tasks.len() as u64);
        let size = Size { work: cost.work * tasks, sent_bytes: cost.sent_bytes * tasks, ..Size::default() };
        let busy = fleet.time_busy(&size).max(Duration::from_nanos(cost.work));
        LATE_ALONE + Duration::from_millis(100) * cost.rounds + busy * 20
    }
}
