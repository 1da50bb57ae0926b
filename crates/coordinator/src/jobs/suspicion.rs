//! How long a worker may be silent before it is suspected, and its queries' tasks start again elsewhere.
//!
//! A short wait makes a real fault cheap, but on overloaded machines it raises false alarms, which add to the load.
//! So each false alarm lengthens the wait, and quiet shortens it again.

use std::time::{Duration, Instant};

const LEAST: Duration = Duration::from_millis(140);
const MAX: Duration = Duration::from_secs(2);
const GROWTH: f64 = 1.5;
const HALF_LIFE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Suspicion {
    /// The last false alarm, and what it added to the least wait.
    raised: Option<(Instant, Duration)>,
}

impl Suspicion {
    pub fn timeout(&self, now: Instant) -> Duration {
        let left = |(when, extra): (Instant, Duration)| {
            extra.mul_f64(0.5_f64.powf((now - when).div_duration_f64(HALF_LIFE)))
        };
        LEAST + self.raised.map_or(Duration::ZERO, left)
    }

    /// A suspected worker has spoken again.
    pub fn was_false(&mut self, now: Instant) {
        self.raised = Some((now, self.timeout(now).mul_f64(GROWTH).min(MAX) - LEAST));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn false_alarms_lengthen_the_wait_for_a_while() {
        let (mut suspicion, now) = (Suspicion::default(), Instant::now());
        (0..20).for_each(|_| suspicion.was_false(now));
        assert_eq!(suspicion.timeout(now), MAX);
        assert!(suspicion.timeout(now + 10 * HALF_LIFE) < LEAST.mul_f64(1.1));
    }
}
