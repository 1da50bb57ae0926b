//! Even shares. Each researcher with open jobs leads for an equal part of the time, and so do all uploads together.
//!
//! Taking turns makes everybody wait longer than going one after another. So the order of [`crate::priority`] stands,
//! until somebody is owed as much time as their next job needs.

use std::collections::BTreeMap;
use std::time::Duration;

use trefoil_protocol::job::{Class, JobId};

use crate::Time;
use crate::fleet::Fleet;
use crate::job::Job;

/// However small or large the next job is, so much must be owed for a turn.
const MIN_OWED_S: f64 = 0.5;
const MAX_OWED_S: f64 = 4.0;
/// The most that is held against one who has led while nobody else wanted to.
const MAX_AHEAD_S: f64 = 15.0;
const TURN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Shares {
    owed_s: BTreeMap<Class, f64>,
    /// Who goes first out of order, and until when.
    turn: Option<(Class, Time)>,
    last_pass: Time,
}

impl Shares {
    /// Accounts for the time since the last pass, and moves the jobs of whoever has the turn to the front of `order`.
    pub fn even_out(&mut self, order: &mut [JobId], jobs: &BTreeMap<JobId, Job>, fleet: &Fleet, now: Time) {
        // For each owner, the most urgent job and whether any has led.
        let mut owners = BTreeMap::<&Class, (JobId, bool)>::new();
        for (&id, job) in order.iter().map(|id| (id, &jobs[id])) {
            let has_led = job.has_begun() && job.last_led == self.last_pass;
            owners.entry(job.class().expect("it can run")).or_insert((id, false)).1 |= has_led;
        }
        let passed_s = TURN.min(now - std::mem::replace(&mut self.last_pass, now)).as_secs_f64();
        let account = |(&owner, &(_, has_led)): (&&Class, &(JobId, bool))| {
            let gain_s = passed_s * (1.0 / owners.len().max(2) as f64 - f64::from(has_led));
            (owner.clone(), (self.owed_s.get(owner).unwrap_or(&0.0) + gain_s).max(-MAX_AHEAD_S))
        };
        self.owed_s = owners.iter().map(account).collect();

        self.turn.take_if(|(owner, until)| now >= *until || !owners.contains_key(owner));
        let is_due = |&(owner, &owed_s): &(&Class, &f64)| {
            let next = &jobs[&owners[owner].0];
            owed_s
                >= (fleet.time_busy(&next.size).as_secs_f64() * next.share_left())
                    .clamp(MIN_OWED_S, MAX_OWED_S)
        };
        if self.turn.is_none() {
            let most_owed = self.owed_s.iter().filter(is_due).max_by(|a, b| a.1.total_cmp(b.1));
            self.turn = most_owed.map(|(owner, _)| (owner.clone(), now + TURN));
        }
        if let Some((owner, _)) = &self.turn {
            let goes_first = |id: &JobId| {
                *id == owners[owner].0 || jobs[id].class() == Some(owner) && jobs[id].has_begun()
            };
            order.sort_by_cached_key(|id| !goes_first(id));
        }
    }
}
