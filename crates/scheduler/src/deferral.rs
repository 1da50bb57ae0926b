//! When long queries queue up, a few of the largest go last, so that all the others are answered sooner.
//!
//! No order shortens every wait. The one that counts is the 95th percentile, and in a queue that is lowest if a
//! twentieth of the queries take all the delay. journal/busiest-hour.md has the rules that were compared.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use trefoil_protocol::job::JobId;

use crate::fleet::Fleet;
use crate::job::Job;
use crate::priority::RecentQueries;

/// At most so many queries are deferred while [`WINDOW`] arrive.
const MAX_DEFERRED: usize = 5;
const WINDOW: u64 = 100;
/// A query counts as one of the largest if it lacks no more than this to be so. Estimates are rough.
const NEARLY: f64 = 0.85;

/// For each of the latest deferrals, how many queries had arrived by then.
#[derive(Default)]
pub struct Deferrals(VecDeque<u64>);

impl Deferrals {
    /// Defers the long query with most work left, if the others together have more, and few recent ones were larger.
    pub fn review(&mut self, jobs: &mut BTreeMap<JobId, Job>, recent: &RecentQueries, fleet: &Fleet) {
        while self.0.pop_front_if(|then| recent.arrivals() - *then >= WINDOW).is_some() {}
        let is_in_line =
            |job: &&mut Job| job.can_run() && job.is_long() && !job.is_background() && !job.is_deferred;
        let in_line = Vec::from_iter(jobs.values_mut().filter(is_in_line));
        let all_left: Duration = in_line.iter().map(|job| job.time_left(fleet)).sum();
        let Some(largest) = in_line.into_iter().max_by_key(|job| job.time_left(fleet)) else { return };
        let alone = fleet.time_alone(&largest.size).mul_f64(largest.share_left() / NEARLY);
        if self.0.len() < MAX_DEFERRED
            && 2 * largest.time_left(fleet) < all_left
            && recent.share_longer_than(alone) <= MAX_DEFERRED as f64 / WINDOW as f64
        {
            largest.is_deferred = true;
            self.0.push_back(recent.arrivals());
        }
    }
}
