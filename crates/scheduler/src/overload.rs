//! What keeps more work from making less of it get done: jobs wait until the workers have time for them, and tasks are
//! doubled within a budget.

use std::time::Duration;

use crate::fleet::Fleet;
use crate::job::Job;

/// A job begins only while the more urgent ones would not fill the processors or links so many times over. Each leaves
/// them idle at times, and the estimates are rough.
const MAX_DEMAND: f64 = 3.0;
/// Nor behind more jobs than this, or than one party has cores, however little each seems to ask.
const MAX_JOBS_AHEAD: u64 = 12;
const KEPT_PER_ATTEMPT: f64 = 0.97;
/// While jobs wait, tasks are doubled for at most this share of the other work.
const DOUBLING_SHARE: f64 = 0.05;
/// For each core, the most work that is saved up for that, or is owed. It is about a second's.
const MAX_SAVED_WORK: f64 = 1e9;

/// How long the latest attempts have taken, and how long each would have alone. It shows a shortage that the workers'
/// settings do not: of processors that others use too, or of a link whose speed is not declared.
#[derive(Default)]
pub struct Slowdown {
    real: Duration,
    alone: Duration,
}

impl Slowdown {
    pub fn note(&mut self, real: Duration, alone: Duration) {
        (self.real, self.alone) =
            (self.real.mul_f64(KEPT_PER_ATTEMPT) + real, self.alone.mul_f64(KEPT_PER_ATTEMPT) + alone);
    }

    /// The part of their time that attempts wait for others, beyond what a rough estimate explains.
    fn share_waited(&self) -> f64 {
        (1.0 - 2.0 * self.alone.div_duration_f64(self.real)).max(0.0)
    }
}

/// Some of the running jobs.
#[derive(Default)]
pub struct Crowd {
    demand: f64,
    jobs: u64,
}

impl Crowd {
    pub fn add(&mut self, job: &Job, fleet: &Fleet, slowdown: &Slowdown) {
        if let attempts @ 1.. = job.working_attempts() {
            let planned = fleet.time_busy(&job.size).div_duration_f64(fleet.time_alone(&job.size));
            let seen = slowdown.share_waited() * (attempts as f64 / fleet.cores() as f64).min(1.0);
            self.demand += planned.max(seen);
            self.jobs += 1;
        }
    }

    /// It is full from 1 on.
    fn fullness(&self, fleet: &Fleet) -> f64 {
        (self.demand / MAX_DEMAND).max(self.jobs as f64 / MAX_JOBS_AHEAD.max(fleet.cores()) as f64)
    }
}

/// Whether a job must wait. It may pass those that are less urgent, but only so many are left half done.
pub fn is_crowded(ahead: &Crowd, all: &Crowd, fleet: &Fleet) -> bool {
    ahead.fullness(fleet) >= 1.0 || ahead.jobs > 0 && all.fullness(fleet) >= 2.0
}

/// A second attempt at a task that is merely late is free while workers are idle, and delays others when they are not.
#[derive(Default)]
pub struct DoublingBudget {
    /// Whether a job has had to wait for the [`Crowd`], in the last pass.
    pub is_crowded: bool,
    work: f64,
}

impl DoublingBudget {
    pub fn note_attempt(&mut self, work: u64, is_first: bool, fleet: &Fleet) {
        let (gain, most) =
            (if is_first { DOUBLING_SHARE } else { -1.0 }, MAX_SAVED_WORK * fleet.cores() as f64);
        self.work = if self.is_crowded { (self.work + gain * work as f64).clamp(-most, most) } else { 0.0 };
    }

    pub fn has_room(&self) -> bool {
        !self.is_crowded || self.work > 0.0
    }
}
