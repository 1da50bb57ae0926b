//! Which attempts are late, and what the times of a stage say of the workers.

use std::time::Duration;

use trefoil_protocol::summary::StageSummary;

use super::{Attempt, Job, Size};
use crate::fleet::Fleet;

/// The tasks of a stage cost the same, so one is late once it has taken this many times as long as is usual in its
/// stage, and [`LATE_SLACK`] more. Tasks of long jobs get the processors unevenly, and so more patience.
const LATE_FACTOR: [u32; 2] = [2, 4];
const LATE_SLACK: Duration = Duration::from_millis(250);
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

impl Job {
    /// Whether its tasks get the processors too unevenly for their times to say much of their workers.
    fn runs_unevenly(&self) -> bool {
        self.is_long() || self.is_background()
    }

    /// Finds each stage's usual time once half of it has settled, and learns from it once all of it has.
    pub(super) fn time_stages(&mut self, fleet: &mut Fleet) {
        let teaches = !self.runs_unevenly();
        for (stage, summary) in self.stages.iter_mut().zip(&self.summary.stages) {
            let tasks = summary.tasks.len();
            if stage.usual.is_none() && tasks > 1 && 2 * stage.settled >= tasks {
                stage.usual = stage.timings.iter().map(|&(time, _)| time).max();
            }
            if stage.usual.is_some() && stage.settled >= tasks && !stage.timings.is_empty() {
                let mut timings = std::mem::take(&mut stage.timings);
                timings.sort_unstable();
                let median = timings[(timings.len() - 1) / 2].0;
                if teaches && timings.len() >= tasks && !median.is_zero() {
                    fleet.learn(&timings, median);
                }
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
        (is_late || is_straggler) && fleet.has_choice()
    }
}
