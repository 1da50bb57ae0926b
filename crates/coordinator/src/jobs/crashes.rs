//! Notices a worker that keeps dying. Each of its runs has a new id, and several workers may share a key and a machine, so
//! it cannot be told from others that are new.

use std::time::{Duration, Instant};

/// A worker that is lost sooner than this after it has joined may be in a crash loop.
const SHORT_RUN: Duration = Duration::from_secs(30);
/// Longer than two of the pauses that Kubernetes makes between restarts.
const REMEMBERED_FOR: Duration = Duration::from_secs(720);

/// When the last two short runs ended, the earlier first.
#[derive(Default)]
pub struct Crashes([Option<Instant>; 2]);

impl Crashes {
    pub fn note_loss(&mut self, joined: Instant, now: Instant) {
        if now - joined < SHORT_RUN {
            self.0 = [self.0[1], Some(now)];
        }
    }

    /// Whether a worker that joins now must first show that it stays.
    pub fn are_frequent(&self, now: Instant) -> bool {
        self.0[0].is_some_and(|earlier| now - earlier < REMEMBERED_FOR)
    }
}
