//! What has lately moved on a connection. Waits go by this, and not by whole messages: a long one takes long on a
//! slow link, and that is no silence.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::stretched;

/// A wait is drawn out by messages in transit to at most this many times its length. A peer could otherwise make it
/// last for ever.
const MAX_EXTENSION: u32 = 20;
/// Nor is it drawn out by more than their bytes would take at this rate, so a trickle gains nothing.
const MIN_BYTES_PER_S: f64 = 8192.0;
/// Any timer may be so late.
const LEAST_OVERSLEEP: Duration = Duration::from_millis(10);

/// Clones share it.
#[derive(Clone)]
pub(crate) struct Activity(Arc<Mutex<State>>);

struct State {
    heard: Instant,
    is_within_message: bool,
    /// When a message that takes long, in either direction, was last known to get on.
    transfer: Instant,
    /// Of all messages that have come, and that have begun to.
    read_bytes: u64,
    /// Of the long messages that have left, or have begun to.
    bulk_bytes_written: u64,
    /// When all that has been queued would have left at the least rate.
    sent_by: Instant,
}

impl Activity {
    pub fn new() -> Self {
        let now = Instant::now();
        Self(Arc::new(Mutex::new(State {
            heard: now,
            is_within_message: false,
            transfer: now,
            read_bytes: 0,
            bulk_bytes_written: 0,
            sent_by: now,
        })))
    }

    pub fn note_bytes(&self, is_within_message: bool) {
        let mut state = self.0.lock();
        (state.heard, state.is_within_message) = (Instant::now(), is_within_message);
    }

    pub fn note_transfer(&self) {
        self.0.lock().transfer = Instant::now();
    }

    pub fn note_read(&self, bytes: usize) {
        self.0.lock().read_bytes += bytes as u64;
    }

    pub fn note_bulk_written(&self, bytes: usize) {
        self.0.lock().bulk_bytes_written += bytes as u64;
    }

    pub fn bulk_bytes_written(&self) -> u64 {
        self.0.lock().bulk_bytes_written
    }

    pub fn note_queued(&self, bytes: usize) {
        let mut state = self.0.lock();
        state.sent_by = state.sent_by.max(Instant::now()) + time_for(bytes as u64);
    }

    /// When the last byte came.
    pub fn heard(&self) -> Instant {
        self.0.lock().heard
    }

    /// Whether a message has begun to arrive, and has not ended.
    pub fn is_within_message(&self) -> bool {
        self.0.lock().is_within_message
    }

    /// Returns once `timeout` has passed since the wait `began`, and since a message was last in transit.
    pub async fn expire(&self, began: Instant, timeout: Duration) {
        let (timeout, read_before) = (stretched(timeout), self.0.lock().read_bytes);
        let deadline = || {
            let state = self.0.lock();
            let earned = state.sent_by.max(began) + time_for(state.read_bytes - read_before);
            (state.transfer.clamp(began, earned) + timeout).min(began + timeout * MAX_EXTENSION)
        };
        loop {
            sleep_awake(deadline(), timeout).await;
            if deadline() <= Instant::now() {
                return;
            }
        }
    }
}

/// Sleeps until a `deadline`. A process that was stopped past it has not looked at its sockets, so it then sleeps as long
/// again as it has overslept, up to `most`.
pub(crate) async fn sleep_awake(deadline: Instant, most: Duration) {
    let due = deadline.max(Instant::now());
    sleep_until(deadline).await;
    if due.elapsed() > LEAST_OVERSLEEP {
        sleep(due.elapsed().min(most)).await;
    }
}

fn time_for(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / MIN_BYTES_PER_S)
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use tokio::time::advance;

    use super::*;

    /// See journal/bugs/B6523.
    #[tokio::test(start_paused = true)]
    async fn a_process_that_was_stopped_looks_again_before_it_gives_up() {
        let (activity, timeout) = (Activity::new(), Duration::from_secs(8));
        let mut expiry = std::pin::pin!(activity.expire(Instant::now(), timeout));
        assert!(poll!(&mut expiry).is_pending());
        advance(100 * timeout).await;
        assert!(poll!(&mut expiry).is_pending(), "its own pause counts as the peer's silence");
        let resumed = Instant::now();
        expiry.await;
        assert!(resumed.elapsed() <= stretched(timeout) + LEAST_OVERSLEEP);
    }
}
