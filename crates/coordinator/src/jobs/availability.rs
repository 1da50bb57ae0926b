//! How long a job waits to be open at all three parties. One that is away is soon given up. One that is busy is not.

use std::time::{Duration, Instant};

use trefoil_protocol::query::MAX_OUTAGE;

/// Signs of an outage that are no further apart than this are of the same one.
const SAME_OUTAGE: Duration = Duration::from_secs(1);
/// The longest that a query waits for another party's queue of plans. That party may only be pretending.
const MAX_QUEUE_SKEW: Duration = Duration::from_secs(300);

/// What a job's wait depends on.
#[derive(Clone, Copy)]
pub struct Patience {
    pub timeout: Duration,
    /// Zero for a job that needs no turn at a planner.
    pub planning_skew: Duration,
    pub is_detached: bool,
}

pub struct Availability {
    /// The first and the last sign of the latest time in which no job could run, or a store was down.
    outage: [Instant; 2],
    /// When a researcher's query last came to be open at all three parties.
    last_opening: Instant,
}

impl Availability {
    pub fn new(now: Instant) -> Self {
        Self { outage: [now; 2], last_opening: now }
    }

    pub fn note_outage(&mut self, now: Instant) {
        self.outage = [self.outage_since(now).unwrap_or(now), now];
    }

    pub fn note_opening(&mut self, now: Instant) {
        self.last_opening = now;
    }

    fn outage_since(&self, now: Instant) -> Option<Instant> {
        (now - self.outage[1] <= SAME_OUTAGE).then_some(self.outage[0])
    }

    /// When to give up a job that has waited `since` then, unless something changes.
    pub fn deadline(&self, since: Instant, patience: Patience, now: Instant) -> Instant {
        let Patience { timeout, planning_skew, is_detached } = patience;
        let since = if is_detached { self.outage[1].clamp(since, since + MAX_OUTAGE) } else { since };
        match self.outage_since(now) {
            Some(outage) => since.max(outage) + timeout,
            None if planning_skew.is_zero() => since + timeout,
            None => self.last_opening.clamp(since, since + MAX_QUEUE_SKEW) + timeout + planning_skew,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many seconds a query is given up, if `happen` is called in each.
    fn given_up_after(happen: impl Fn(&mut Availability, u64, Instant)) -> u64 {
        let [timeout, planning_skew] = [15, 1].map(Duration::from_secs);
        let (patience, began) = (Patience { timeout, planning_skew, is_detached: false }, Instant::now());
        let mut availability = Availability::new(began);
        let is_over = |&second: &u64| {
            let now = began + Duration::from_secs(second);
            happen(&mut availability, second, now);
            now > availability.deadline(began, patience, now)
        };
        (0..).find(is_over).unwrap()
    }

    #[test]
    fn a_query_waits_for_a_party_that_works_through_its_queue_and_not_for_one_that_is_away() {
        assert_eq!(given_up_after(|_, _, _| {}), 17);
        assert_eq!(given_up_after(|it, _, now| it.note_outage(now)), 16);
        let with_hiccups = given_up_after(|it, second, now| match second % 10 {
            0 => it.note_outage(now),
            _ => it.note_opening(now),
        });
        assert_eq!(with_hiccups, 317);
    }
}
