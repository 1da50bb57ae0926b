//! What keeps more work from making less of it get done: jobs wait until the workers have time for them, and tasks are
//! doubled within a budget.

use crate::fleet::Fleet;
use crate::job::Job;

/// A job begins only while the more urgent ones would not fill the processors or links so many times over. Each leaves
/// them idle at times, and the estimates are rough.
const MAX_DEMAND: f64 = 3.0;
/// Nor behind more jobs than this, or than one party has cores, however little each seems to ask.
const MAX_JOBS_AHEAD: u64 = 12;
/// While jobs wait, tasks are doubled for at most this share of the other work.
const DOUBLING_SHARE: f64 = 0.05;
/// For each core, the most work that is saved up for that, or is owed. It is about a second's.
const MAX_SAVED_WORK: f64 = 1e9;

/// The running jobs that come before some job.
#[derive(Default)]
pub struct Crowd {
    demand: f64,
    jobs: u64,
}

impl Crowd {
    pub fn add(&mut self, job: &Job, fleet: &Fleet) {
        if job.has_work_in_hand() {
            // `min` also takes the place of zero over zero.
            self.demand += fleet.time_busy(&job.size).div_duration_f64(fleet.time_alone(&job.size)).min(1.0);
            self.jobs += 1;
        }
    }

    pub fn is_full(&self, fleet: &Fleet) -> bool {
        self.demand >= MAX_DEMAND || self.jobs >= MAX_JOBS_AHEAD.max(fleet.cores())
    }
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
