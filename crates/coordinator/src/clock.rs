//! A coordinator's time of day.

use std::time::SystemTime;

/// The system's clock. A test can set it wrong, for all its copies at once.
#[derive(Clone, Default)]
pub struct Clock {
    #[cfg(test)]
    error_s: std::sync::Arc<std::sync::atomic::AtomicI64>,
}

impl Clock {
    /// In seconds since 1970.
    pub fn now_s(&self) -> u64 {
        let now_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs());
        #[cfg(test)]
        let now_s = now_s.saturating_add_signed(self.error_s.load(std::sync::atomic::Ordering::Relaxed));
        now_s
    }

    #[cfg(test)]
    pub fn set_error_s(&self, error_s: i64) {
        self.error_s.store(error_s, std::sync::atomic::Ordering::Relaxed);
    }
}
