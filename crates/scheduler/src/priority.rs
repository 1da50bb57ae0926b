//! The order in which jobs get memory, processors and links.
//!
//! Short jobs come first, and among them the one with least work left, which gives the lowest waits when costs differ
//! a thousandfold. Waiting raises a job's priority by a bounded factor, so that jobs of like cost go in the order
//! of their arrival. Long jobs follow, by the same rule. The oldest query and the oldest background job are
//! *protected*: they get a small share whatever else arrives, and every job becomes the oldest in the end.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::{Priority, Tier};

use crate::Time;
use crate::fleet::Fleet;
use crate::job::Job;

/// A job is long if it would take this long alone, and [`LONG_RATIO`] times as long as the cheaper recent queries.
const MIN_LONG_JOB: Duration = Duration::from_secs(4);
const LONG_RATIO: u32 = 4;
/// A long query stands back for short ones, as a merge does, if it would take this long alone.
const MIN_STANDING_BACK: Duration = Duration::from_secs(20);
/// A job that has begun changes its kind only if it is past the limit by this factor, since that can cost it attempts.
const HYSTERESIS: u32 = 2;
/// Queries are recent for this long, and so many of them at most.
const RECENT: Duration = Duration::from_secs(300);
const MAX_RECENT: usize = 128;
/// A query of less work, such as a probe, says nothing of what researchers ask.
const MIN_TELLING_WORK: u64 = 1 << 24;
/// Waiting counts a short job's work as less, by up to this factor.
const MAX_AGEING: f64 = 4.0;
/// Jobs that keep the workers busy for less than this, all together, are in nobody's way.
const NEGLIGIBLE: Duration = Duration::from_millis(30);
/// A query is protected only once it has waited this long, and twice the time that it would take alone.
const MIN_PROTECTED_AGE: Duration = Duration::from_secs(5);
/// A protected job that has not led for this long leads for a [`TURN`].
const BETWEEN_TURNS: Duration = Duration::from_millis(3000);
const TURN: Duration = Duration::from_millis(250);

/// How long the queries that arrived lately would each take alone.
#[derive(Default)]
pub struct RecentQueries {
    times: VecDeque<(Time, Duration)>,
}

impl RecentQueries {
    pub fn add(&mut self, job: &Job, fleet: &Fleet, now: Time) {
        if !job.is_background() && job.size.work >= MIN_TELLING_WORK {
            if self.times.len() == MAX_RECENT {
                self.times.pop_front();
            }
            self.times.push_back((now, fleet.time_alone(&job.size)));
        }
    }

    /// The time from which a query is long. Where all are expensive, none is, and they have all the memory.
    fn long_from(&mut self, now: Time) -> Duration {
        while self.times.pop_front_if(|(arrived, _)| now - *arrived > RECENT).is_some() {}
        let mut times: Vec<_> = self.times.iter().map(|&(_, time)| time).collect();
        let Some(last) = times.len().checked_sub(1) else { return Duration::MAX };
        MIN_LONG_JOB.max(*times.select_nth_unstable(last / 4).1 * LONG_RATIO)
    }
}

/// Marks the long and the protected jobs, and returns all that can run, the most urgent first.
pub fn order(
    jobs: &mut BTreeMap<JobId, Job>,
    recent: &mut RecentQueries,
    fleet: &Fleet,
    now: Time,
) -> Vec<JobId> {
    let long_query = recent.long_from(now);
    let oldest = [false, true].map(|background| {
        let of_kind = jobs.iter().filter(|(_, job)| job.can_run() && job.is_background() == background);
        of_kind.min_by_key(|(_, job)| job.arrived).map(|(&id, _)| id)
    });
    for (&id, job) in jobs.iter_mut().filter(|(_, job)| job.can_run()) {
        let (alone, age) = (fleet.time_alone(&job.size), now - job.arrived);
        let limit = if job.is_background() { MIN_LONG_JOB } else { long_query };
        job.set_long(match (job.storage, job.is_long()) {
            (None, _) => alone > limit,
            (Some(_), true) => alone > limit / HYSTERESIS,
            (Some(_), false) => alone > limit.saturating_mul(HYSTERESIS),
        });
        job.is_protected =
            oldest.contains(&Some(id)) && (job.is_background() || age > MIN_PROTECTED_AGE + 2 * alone);
    }
    let mut order = Vec::from_iter(jobs.iter().filter(|(_, job)| job.can_run()).map(|(&id, _)| id));
    order.sort_by_cached_key(|id| sort_key(&jobs[id], fleet, now));
    order
}

fn sort_key(job: &Job, fleet: &Fleet, now: Time) -> impl Ord + use<> {
    let busy = fleet.time_busy(&job.size).max(Duration::from_nanos(1));
    let ageing = (1.0 + (now - job.arrived).div_duration_f64(2 * busy)).min(MAX_AGEING);
    let backlog = if job.is_long() { 0.0 } else { job.owners_backlog };
    (job.is_long(), busy.mul_f64((job.share_left() + backlog) / ageing), job.arrived)
}

/// The work of the same researcher's other jobs that are not much larger, as a multiple of that of `job`. It counts
/// against a short job, so that one who asks a hundred queries at once keeps nobody else waiting.
pub fn owners_backlog<'a>(job: &Job, others: impl Iterator<Item = &'a Job>) -> f64 {
    let work = job.size.work.max(1);
    let own =
        others.filter(|other| other.class() == job.class() && !other.finished && other.size.work <= 2 * work);
    own.map(|other| other.share_left() * other.size.work.min(work) as f64 / work as f64).sum()
}

/// What the workers are told of the jobs in `order`. It also sets the pace of each job's clock.
pub fn assign(jobs: &mut BTreeMap<JobId, Job>, order: &[JobId], fleet: &Fleet, now: Time) -> Vec<Priority> {
    let (mut priorities, mut turn) = (Vec::new(), None);
    let (mut rank, mut busy_ahead, mut is_long_ahead, mut is_short_ahead) = (0, Duration::ZERO, false, false);
    for &id in order {
        let job = jobs.get_mut(&id).expect("it was just ranked");
        let (is_long, is_queued) = (job.is_long(), !job.has_begun());
        let is_patient = is_long && (job.is_background() || fleet.time_alone(&job.size) > MIN_STANDING_BACK);
        let stands_back = is_patient && is_short_ahead && rank > 0;
        let tier = match (is_long, is_long_ahead) {
            (false, _) if rank == 0 => Tier::Leader,
            (false, false) => Tier::Short,
            (true, false) | (false, true) => Tier::FirstLong,
            (true, true) => Tier::Last,
        };
        priorities.push(Priority { job: id, rank, tier, is_long, stands_back, is_queued });
        // How much of the time is the job's own is not known, so it is taken to be less than it is.
        job.pace = match rank {
            _ if is_queued || is_long_ahead => 0.0,
            0 => 1.0,
            _ => 0.125,
        };
        if rank == 0 {
            job.last_led = now;
        }
        let in_cycle = (now - job.last_led).as_millis() % (BETWEEN_TURNS + TURN).as_millis();
        if job.is_protected && !is_queued && in_cycle >= BETWEEN_TURNS.as_millis() && turn.is_none() {
            (turn, job.pace) = (Some(id), 1.0);
        }
        if !is_queued {
            busy_ahead += fleet.time_busy(&job.size);
            is_long_ahead |= is_long;
            is_short_ahead |= !is_long;
            rank += u32::from(busy_ahead > NEGLIGIBLE);
        }
    }
    if let Some(turn) = turn {
        for it in &mut priorities {
            (it.rank, it.stands_back) =
                if it.job == turn { (0, false) } else { (it.rank + 1, it.stands_back) };
        }
    }
    priorities
}
