//! Imitates the distance between parties, for networks that run on one machine.
//!
//! The receiver holds each message back until it would have arrived. Nothing is queued at the sender, so a delay
//! costs no bandwidth.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{PARTIES, Party, Peer};

/// What to add to all traffic between parties. The default adds nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shaping {
    /// Each way.
    #[serde(default)]
    pub delay_ms: f64,
    /// The most that this one node receives from each other party.
    pub bandwidth_mbit: Option<f64>,
}

/// One node's view of the links from the other parties.
pub(crate) struct Shaper {
    party: Party,
    shaping: Shaping,
    busy_until: [Mutex<Instant>; PARTIES],
}

impl Shaper {
    pub fn new(party: Party, shaping: Shaping) -> Self {
        Self { party, shaping, busy_until: std::array::from_fn(|_| Mutex::new(Instant::now())) }
    }

    fn is_far(&self, peer: &Peer) -> bool {
        peer.role.is_node() && peer.party != self.party
    }

    fn delay(&self) -> Duration {
        Duration::try_from_secs_f64(self.shaping.delay_ms / 1e3).unwrap_or_default()
    }

    /// When `bytes` that have just come from `peer` may be handed over.
    pub fn arrival(&self, peer: &Peer, bytes: usize) -> Instant {
        let now = Instant::now();
        if !self.is_far(peer) {
            return now;
        }
        let Some(mbit) = self.shaping.bandwidth_mbit else { return now + self.delay() };
        let mut busy_until = self.busy_until[peer.party].lock();
        *busy_until = now.max(*busy_until)
            + Duration::try_from_secs_f64(bytes as f64 * 8e-6 / mbit).unwrap_or_default();
        *busy_until + self.delay()
    }

    /// When a connection to `peer` that has just been made would be ready: TCP and TLS take two flights each.
    pub fn connected(&self, peer: &Peer) -> Instant {
        Instant::now() + if self.is_far(peer) { 4 * self.delay() } else { Duration::ZERO }
    }
}

/// Sleeps on a thread, because tokio's timer rounds up to whole milliseconds.
pub(crate) async fn sleep_until(due: Instant) {
    if due > Instant::now() {
        let sleep = move || std::thread::sleep(due.saturating_duration_since(Instant::now()));
        // It fails only when the runtime is shutting down.
        _ = tokio::task::spawn_blocking(sleep).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;

    #[test]
    fn only_other_parties_are_far_and_their_bytes_queue() {
        let shaper = Shaper::new(0, Shaping { delay_ms: 60_000.0, bandwidth_mbit: Some(8.0) });
        let worker = |party| Peer { party, role: Role::Worker };
        assert!(shaper.arrival(&worker(0), 1 << 30) <= Instant::now());
        let first = shaper.arrival(&worker(1), 100_000_000);
        assert!(first > Instant::now() + Duration::from_secs(100));
        assert_eq!((shaper.arrival(&worker(1), 1_000_000) - first).as_secs_f64().round(), 1.0);
        assert!(shaper.arrival(&worker(2), 0) < first);
    }
}
