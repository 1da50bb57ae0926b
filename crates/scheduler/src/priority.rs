//! The order in which jobs get memory, processors and links.
//!
//! Short jobs come first, and among them the one with least work left, which gives the lowest waits when costs differ
//! a thousandfold. Waiting raises a short job's priority by a bounded factor, so that jobs of like cost go in the order
//! of their arrival. Long jobs make the longest waits, so they go by when they are due, but for the few that
//! [`crate::deferral`] puts last. The oldest query and the oldest background job are *protected*: they get a small
//! share whatever else arrives, and every job becomes the oldest in the end.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::Priority;

use crate::Time;
use crate::deferral::Deferrals;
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
/// A long job is due so many times its remaining work after its arrival.
const DUE_FACTOR: u32 = 2;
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
    arrivals: u64,
}

impl RecentQueries {
    pub fn add(&mut self, job: &Job, fleet: &Fleet, now: Time) {
        if !job.is_background() && job.size.work >= MIN_TELLING_WORK {
            if self.times.len() == MAX_RECENT {
                self.times.pop_front();
            }
            self.times.push_back((now, fleet.time_alone(&job.size)));
            self.arrivals += 1;
        }
    }

    /// How many there have ever been.
    pub fn arrivals(&self) -> u64 {
        self.arrivals
    }

    pub fn share_longer_than(&self, time: Duration) -> f64 {
        self.times.iter().filter(|(_, alone)| *alone > time).count() as f64 / self.times.len().max(1) as f64
    }

    /// The time from which a query is long. Where all are expensive, none is, and they have all the memory.
    fn long_from(&mut self, now: Time) -> Duration {
        while self.times.pop_front_if(|(arrived, _)| now - *arrived > RECENT).is_some() {}
        let mut times: Vec<_> = self.times.iter().map(|&(_, time)| time).collect();
        let Some(last) = times.len().checked_sub(1) else { return Duration::MAX };
        MIN_LONG_JOB.max(*times.select_nth_unstable(last / 4).1 * LONG_RATIO)
    }
}

/// Marks the long, the deferred and the protected jobs, and returns all that can run, the most urgent first.
pub fn order(
    jobs: &mut BTreeMap<JobId, Job>,
    recent: &mut RecentQueries,
    deferrals: &mut Deferrals,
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
    deferrals.review(jobs, recent, fleet);
    let mut order = Vec::from_iter(jobs.iter().filter(|(_, job)| job.can_run()).map(|(&id, _)| id));
    order.sort_by_cached_key(|id| sort_key(&jobs[id], fleet, now));
    order
}

fn sort_key(job: &Job, fleet: &Fleet, now: Time) -> impl Ord + use<> {
    if job.is_long() {
        return (true, job.is_deferred, job.arrived + DUE_FACTOR * job.time_left(fleet), job.arrived);
    }
    let busy = fleet.time_busy(&job.size).max(Duration::from_nanos(1));
    let ageing = (1.0 + (now - job.arrived).div_duration_f64(2 * busy)).min(MAX_AGEING);
    (false, false, busy.mul_f64((job.share_left() + job.owners_backlog) / ageing), job.arrived)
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
        let (yields, stands_back) = (is_long || rank > 0, is_patient && is_short_ahead && rank > 0);
        priorities.push(Priority { job: id, rank, yields, is_long, stands_back, is_queued });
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
