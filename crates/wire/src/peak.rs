//! What tells a slow node from a dead one: a wait is long only beside those that have lately ended well.

use std::time::{Duration, Instant};

const HALF_LIFE: Duration = Duration::from_secs(10);

/// The longest of some recent times. Each counts for less as it gets older.
#[derive(Clone, Copy, Debug, Default)]
pub struct Peak(Option<(Instant, Duration)>);

impl Peak {
    /// Something has just taken `time`.
    pub fn note(&mut self, time: Duration, now: Instant) {
        self.0 = Some((now, time.max(self.at(now))));
    }

    /// Its height.
    pub fn at(&self, now: Instant) -> Duration {
        let (noted, time) = self.0.unwrap_or((now, Duration::ZERO));
        time.mul_f64(0.5_f64.powf((now - noted).div_duration_f64(HALF_LIFE)))
    }
}
