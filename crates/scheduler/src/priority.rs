//! The order in which jobs get memory, processors and links.
//!
//! Short jobs come first, and among them the one with least work left, which gives the lowest waits when costs differ
//! a thousandfold. Waiting raises a job's priority by a bounded factor, so that jobs of like cost go in the order
//! of their arrival. Long jobs follow, by their work left alone, and expensive queries come last. Those run one at a time
//! in the *lane*.
//!
//! The oldest background job is *overdue*, and so is the oldest query once it has waited long. Each gets a fixed share
//! whatever else arrives, and every job becomes the oldest in the end. A self-test is overdue from its start, and
//! goes first. It is one gate, and asks whether work can be done at all.

use std::collections::BTreeMap;
use std::time::Duration;

use trefoil_protocol::job::{Class, JobId};
use trefoil_protocol::schedule::{Priority, Tier};

use crate::Time;
use crate::fleet::Fleet;
use crate::job::{Job, Size};

/// A job is long if it would take this long alone, and as long as a query of so many gates for each row of the table.
const MIN_LONG: (Duration, u64) = (Duration::from_secs(4), 500);
/// The same for an expensive query, but of the time for which it keeps the workers busy. Rounds are in nobody's way.
const MIN_EXPENSIVE: (Duration, u64) = (Duration::from_secs(20), 3000);
/// The workers count as contended for this long after a query last had to share them. A coordinator minds a job that
/// waits for longer while nothing runs.
pub const CONTENTION_LASTS: Duration = Duration::from_secs(20);
/// A job of less work, such as a probe, contends with nobody.
const MIN_TELLING_WORK: u64 = 1 << 24;
/// Waiting counts a short job's work as less, by up to this factor.
const MAX_AGEING: f64 = 4.0;
/// Jobs that keep the workers busy for less than this, all together, are in nobody's way.
const NEGLIGIBLE: Duration = Duration::from_millis(30);
/// A query is overdue once it has waited this long, and twice the time that it would take alone.
const MIN_OVERDUE_AGE: Duration = Duration::from_secs(5);
/// An overdue job that has not led for this long leads for a [`TURN`].
const BETWEEN_TURNS: Duration = Duration::from_millis(3000);
const TURN: Duration = Duration::from_millis(250);

/// What a job costs, by its public sizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Short,
    Long,
    /// Only a query is.
    Expensive,
}

impl Kind {
    pub fn of(job: &Job, fleet: &Fleet) -> Self {
        let rows = if job.is_background() { 0 } else { job.summary().table_rows };
        let limit = |(time, gates_per_row): (Duration, u64)| {
            let gates = gates_per_row.saturating_mul(rows);
            let size = Size { work: (gates / 3).saturating_mul(4), sent_bytes: gates / 8, ..Size::default() };
            time.max(fleet.time_busy(&size))
        };
        if fleet.time_busy(&job.size) > limit(MIN_EXPENSIVE) && !job.is_background() {
            Self::Expensive
        } else if fleet.time_alone(&job.size) > limit(MIN_LONG) {
            Self::Long
        } else {
            Self::Short
        }
    }
}

/// Whether memory has to be kept free for queries that are yet to come. One researcher who asks one query after another
/// needs none kept.
#[derive(Default)]
pub struct Contention {
    last_seen: Option<Time>,
}

impl Contention {
    /// Confines the lane, and takes back what was lent, while a query outside the lane has lately met another job.
    /// Jobs that have all been told to wait contend for nothing, and must not put off the lull in which one of them could begin.
    pub fn review(&mut self, jobs: &mut BTreeMap<JobId, Job>, is_any_new: bool, now: Time) {
        let mut open = jobs.values().filter(|job| job.can_run() && job.size.work >= MIN_TELLING_WORK);
        let have_met = open.clone().count() > 1 && (is_any_new || open.clone().any(Job::has_begun));
        if have_met && open.any(|job| !job.is_background() && !job.is_in_lane()) {
            self.last_seen = Some(now);
        }
        let is_contended = self.last_seen.is_some_and(|seen| now - seen < CONTENTION_LASTS);
        jobs.values_mut().for_each(|job| job.set_may_borrow(!is_contended));
    }
}

/// Marks the overdue jobs, and returns all that can run, the most urgent first.
pub fn order(jobs: &mut BTreeMap<JobId, Job>, fleet: &Fleet, now: Time) -> Vec<JobId> {
    let oldest = [false, true].map(|background| {
        let of_kind = jobs.iter().filter(|(_, job)| job.can_run() && job.is_background() == background);
        of_kind.filter(|(_, job)| !is_self_test(job)).min_by_key(|(_, job)| job.arrived).map(|(&id, _)| id)
    });
    for (&id, job) in jobs.iter_mut().filter(|(_, job)| job.can_run()) {
        let (alone, age) = (fleet.time_alone(&job.size), now - job.arrived);
        job.is_overdue = is_self_test(job)
            || oldest.contains(&Some(id)) && (job.is_background() || age > MIN_OVERDUE_AGE + 2 * alone);
    }
    move_up(jobs, fleet);
    let mut order = Vec::from_iter(jobs.iter().filter(|(_, job)| job.can_run()).map(|(&id, _)| id));
    order.sort_by_cached_key(|id| sort_key(&jobs[id], fleet, now));
    order
}

pub fn is_self_test(job: &Job) -> bool {
    job.class() == Some(&Class::SELF_TEST)
}

/// Moves each long job that has begun up to the place of its work left, but past no other that has begun. That one may be
/// counting on the room that it was promised.
fn move_up(jobs: &mut BTreeMap<JobId, Job>, fleet: &Fleet) {
    let mut line =
        Vec::from_iter(jobs.values_mut().filter(|job| job.can_run() && job.is_long() && job.has_begun()));
    line.sort_by_key(|job| job.place_in_line());
    for of_one_kind in line.chunk_by_mut(|one, next| one.kind == next.kind) {
        let mut least = Duration::ZERO;
        for job in of_one_kind {
            let left = fleet.time_busy(&job.size).mul_f64(job.share_left());
            job.counted_time = job.counted_time.min(left.max(least));
            least = job.counted_time + Duration::from_nanos(1);
        }
    }
}

fn sort_key(job: &Job, fleet: &Fleet, now: Time) -> impl Ord + use<> {
    if job.is_long() {
        return job.place_in_line();
    }
    let busy = fleet.time_busy(&job.size).max(Duration::from_nanos(1));
    let ageing = (1.0 + (now - job.arrived).div_duration_f64(2 * busy)).min(MAX_AGEING);
    (job.kind, busy.mul_f64((job.share_left() + job.owners_backlog) / ageing), job.arrived)
}

/// Marks the jobs that come after a long one which has begun, and does not wait for a store.
pub fn mark_those_behind(jobs: &mut BTreeMap<JobId, Job>, order: &[JobId]) {
    let runs = |job: &Job| job.is_long() && job.has_begun() && !job.is_starving();
    let first = order.iter().position(|id| runs(&jobs[id]));
    for (place, &id) in order.iter().enumerate() {
        jobs.entry(id).and_modify(|job| job.is_behind = first.is_some_and(|first| first < place));
    }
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
    let (mut rank, mut busy_ahead, mut is_long_ahead, mut is_regular_ahead) =
        (0, Duration::ZERO, false, false);
    for &id in order {
        let job = jobs.get_mut(&id).expect("it was just ranked");
        let (is_long, is_queued) = (job.is_long(), !job.has_begun());
        let stands_back = job.is_in_lane() && is_regular_ahead && rank > 0;
        let tier = match (is_long, is_long_ahead) {
            (false, _) if rank == 0 => Tier::Leader,
            (false, false) => Tier::Short,
            (true, false) | (false, true) => Tier::FirstLong,
            (true, true) => Tier::Last,
        };
        let waits_for = is_queued.then_some(job.waits_for);
        priorities.push(Priority { job: id, rank, tier, is_long, stands_back, waits_for });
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
        if job.is_overdue && !is_queued && in_cycle >= BETWEEN_TURNS.as_millis() && turn.is_none() {
            (turn, job.pace) = (Some(id), 1.0);
        }
        if !is_queued {
            busy_ahead += fleet.time_busy(&job.size);
            is_long_ahead |= is_long;
            is_regular_ahead |= !job.is_in_lane();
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
