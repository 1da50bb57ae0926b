//! Even shares. Each researcher with open jobs leads for an equal part of the time, and so do all uploads together.
//!
//! Taking turns makes everybody wait longer than going one after another. So the order of [`crate::priority`] stands,
//! until somebody is owed as much time as their next job needs. And a researcher is owed nothing for standing in line
//! behind the long queries of others, as long as they have only one or two each.

use std::collections::BTreeMap;
use std::time::Duration;

use trefoil_protocol::job::{Class, JobId};

use crate::Time;
use crate::fleet::Fleet;
use crate::job::Job;

/// However small or large the next job is, so much must be owed for a turn.
const MIN_OWED_S: f64 = 0.5;
const MAX_OWED_S: f64 = 15.0;
/// For a long job, this part of its time must be owed.
const LONG_JOB_PART: f64 = 0.4;
/// The most that is held against one who has led while nobody else wanted to.
const MAX_AHEAD_S: f64 = 15.0;
/// A researcher with so many long queries open takes turns with the others, as uploads always do.
const MANY_LONG_QUERIES: usize = 3;
const TURN: Duration = Duration::from_secs(1);

type Jobs = BTreeMap<JobId, Job>;

#[derive(Default)]
pub struct Shares {
    owed_s: BTreeMap<Class, f64>,
    /// A debt is paid by long jobs if that is enough, since they hardly feel it.
    among_long_jobs: Turn,
    among_all: Turn,
    last_pass: Time,
}

impl Shares {
    /// Accounts for the time since the last pass, and moves the jobs of whoever has the turn forward in `order`.
    pub fn even_out(&mut self, order: &mut [JobId], jobs: &Jobs, fleet: &Fleet, now: Time) {
        self.account(order, jobs, now);
        let first_long = order.partition_point(|id| !jobs[id].is_long());
        let is_plain_line =
            order.get(first_long).is_some_and(|id| has_few_long_queries(&jobs[id], order, jobs));
        let needs_s =
            |job: &Job| if is_plain_line && !job.is_background() { f64::INFINITY } else { MIN_OWED_S };
        self.among_long_jobs.give(&mut order[first_long..], jobs, &self.owed_s, needs_s, now);
        let needs_s = |job: &Job| {
            // A short job then runs to its end. A long one takes turns, so that it never stops the short ones for long.
            let part = if job.is_long() { LONG_JOB_PART } else { job.share_left() };
            (fleet.time_busy(&job.size).as_secs_f64() * part).clamp(MIN_OWED_S, MAX_OWED_S)
        };
        self.among_all.give(order, jobs, &self.owed_s, needs_s, now);
    }

    fn account(&mut self, order: &[JobId], jobs: &Jobs, now: Time) {
        let (mut has_led, mut is_plain_line) = (BTreeMap::<&Class, bool>::new(), false);
        for job in order.iter().map(|id| &jobs[id]) {
            let leads = job.has_begun() && job.last_led == self.last_pass;
            *has_led.entry(owner_of(job)).or_default() |= leads;
            is_plain_line |= leads && job.is_long() && has_few_long_queries(job, order, jobs);
        }
        let passed_s = TURN.min(now - std::mem::replace(&mut self.last_pass, now)).as_secs_f64();
        let share = 1.0 / has_led.len().max(2) as f64;
        let owed = |(owner, has_led): (&Class, bool)| {
            let share = if is_plain_line && !has_led && *owner != Class::Background { 0.0 } else { share };
            let owed_s = self.owed_s.get(owner).unwrap_or(&0.0) + passed_s * (share - f64::from(has_led));
            (owner.clone(), owed_s.max(-MAX_AHEAD_S))
        };
        self.owed_s = has_led.into_iter().map(owed).collect();
    }
}

/// Who goes first out of order, and until when.
#[derive(Default)]
struct Turn(Option<(Class, Time)>);

impl Turn {
    fn give(
        &mut self,
        order: &mut [JobId],
        jobs: &Jobs,
        owed_s: &BTreeMap<Class, f64>,
        needs_s: impl Fn(&Job) -> f64,
        now: Time,
    ) {
        let mut next = BTreeMap::new();
        order.iter().for_each(|id| _ = next.entry(owner_of(&jobs[id])).or_insert(*id));
        if self.0.as_ref().is_none_or(|(owner, until)| now >= *until || !next.contains_key(owner)) {
            let due = next.iter().filter(|(owner, id)| owed_s[owner] >= needs_s(&jobs[id]));
            let most_owed = due.max_by(|a, b| owed_s[a.0].total_cmp(&owed_s[b.0]));
            self.0 = most_owed.map(|(&owner, _)| (owner.clone(), now + TURN));
        }
        if let Some((owner, _)) = &self.0 {
            let goes_first =
                |id: &JobId| *id == next[owner] || owner_of(&jobs[id]) == owner && jobs[id].has_begun();
            order.sort_by_cached_key(|id| !goes_first(id));
        }
    }
}

/// Whether `job` is a query, and its researcher has fewer than [`MANY_LONG_QUERIES`] in `order`.
fn has_few_long_queries(job: &Job, order: &[JobId], jobs: &Jobs) -> bool {
    let own =
        order.iter().map(|id| &jobs[id]).filter(|other| other.is_long() && other.class() == job.class());
    !job.is_background() && own.count() < MANY_LONG_QUERIES
}

fn owner_of(job: &Job) -> &Class {
    job.class().expect("it can run")
}
