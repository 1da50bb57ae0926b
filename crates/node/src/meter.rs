//! Judges one link by the probes that are sent over it. It has no clock or socket of its own.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// How often a link is probed while there is reason to doubt it.
pub const PROBE_PERIOD: Duration = Duration::from_millis(250);
/// A link is dead once nothing has come back for this long, and [`DEAD_AFTER_PROBES`] have been sent meanwhile.
const DEAD_AFTER: Duration = Duration::from_millis(1200);
/// Without this count, a process that has stood still would take all its links for dead.
const DEAD_AFTER_PROBES: u32 = 5;
const SAMPLES: usize = 12;
/// What a probe counts as when it is lost, and at most.
const LOST: Duration = Duration::from_secs(1);
/// Fewer late probes than this are chance.
const SLOW_AFTER_PROBES: usize = 3;

/// What is known of one link.
#[derive(Clone, Debug, Default)]
pub struct Meter {
    /// When the first probe since the last answer was sent, and how many have been.
    unanswered: Option<(Instant, u32)>,
    /// The newest first.
    delays: VecDeque<Duration>,
}

impl Meter {
    /// A probe has been sent.
    pub fn sent(&mut self, now: Instant) {
        let (_, count) = self.unanswered.get_or_insert((now, 0));
        *count = count.saturating_add(1);
    }

    /// A probe has been answered after `delay`.
    pub fn answered(&mut self, delay: Duration) {
        self.unanswered = None;
        self.record(delay.min(LOST));
    }

    /// A probe has been answered, after a delay that says nothing of the link.
    pub fn answered_untimed(&mut self) {
        self.unanswered = None;
    }

    /// A probe has failed, or has been given up.
    pub fn lost(&mut self) {
        self.record(LOST);
    }

    fn record(&mut self, delay: Duration) {
        self.delays.push_front(delay);
        self.delays.truncate(SAMPLES);
    }

    /// Whether the last probe that was sent has yet to be answered.
    pub fn is_awaited(&self) -> bool {
        self.unanswered.is_some()
    }

    /// Whether nothing gets through.
    pub fn is_dead(&self, now: Instant) -> bool {
        self.unanswered.is_some_and(|(since, count)| count >= DEAD_AFTER_PROBES && now - since >= DEAD_AFTER)
    }

    /// Of the recent probes, lost ones included, so that a lossy link counts as a slow one.
    pub fn mean_delay(&self) -> Option<Duration> {
        self.delays.iter().sum::<Duration>().checked_div(self.delays.len() as u32)
    }

    /// Of the recent probes, so that one handshake or one hiccup does not show.
    pub fn median_delay(&self) -> Option<Duration> {
        let mut sorted = Vec::from(self.delays.clone());
        sorted.sort_unstable();
        sorted.get(sorted.len().saturating_sub(1) / 2).copied()
    }

    /// Whether any recent probe took longer than `limit`.
    pub fn has_exceeded(&self, limit: Duration) -> bool {
        self.delays.iter().any(|&delay| delay > limit)
    }

    /// Whether the recent probes took longer than `limit` on average, and not by one accident.
    pub fn is_slower_than(&self, limit: Duration) -> bool {
        let late = self.delays.iter().filter(|&&delay| delay > limit).count();
        late >= SLOW_AFTER_PROBES && self.mean_delay() > Some(limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_dead_after_many_unanswered_probes_and_not_after_a_pause_of_our_own() {
        let (mut meter, start) = (Meter::default(), Instant::now());
        meter.sent(start);
        assert!(!meter.is_dead(start + 100 * DEAD_AFTER));
        (1..DEAD_AFTER_PROBES).for_each(|probe| meter.sent(start + probe * PROBE_PERIOD));
        assert!(!meter.is_dead(start + DEAD_AFTER / 2) && meter.is_dead(start + DEAD_AFTER));
        meter.answered(DEAD_AFTER);
        assert!(!meter.is_dead(start + 100 * DEAD_AFTER));
    }

    #[test]
    fn a_lossy_link_is_slow_and_one_lost_probe_is_chance() {
        let (mut meter, limit) = (Meter::default(), Duration::from_millis(70));
        for losses in 1..=SLOW_AFTER_PROBES {
            (0..3).for_each(|_| meter.answered(Duration::from_millis(10)));
            meter.lost();
            assert_eq!(meter.is_slower_than(limit), losses == SLOW_AFTER_PROBES);
        }
    }
}
