//! Whether this machine's own link carries so much that a probe may wait in a queue.

use std::time::{Duration, Instant};

/// A link that moves this much is not the narrow one that holds all work up.
const BUSY_BYTES_PER_S: f64 = 10e6;
/// Probes that were sent into a queue come back, or are given up, within this time.
const AFTERMATH: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Traffic {
    last_reading: Option<(Instant, u64)>,
    last_busy: Option<Instant>,
}

impl Traffic {
    /// Takes a reading of [`machine_bytes`], and returns whether the link is busy or has just been.
    pub fn note(&mut self, bytes: u64, now: Instant) -> bool {
        if let Some((then, before)) = self.last_reading.replace((now, bytes))
            && bytes.saturating_sub(before) as f64 > BUSY_BYTES_PER_S * (now - then).as_secs_f64()
        {
            self.last_busy = Some(now);
        }
        self.last_busy.is_some_and(|busy| now - busy < AFTERMATH)
    }
}

/// All that the machine has sent to others and received from them, or 0 where the system does not tell. A store or
/// another worker on it fills the same queues.
pub fn machine_bytes() -> u64 {
    count(&std::fs::read_to_string("/proc/net/dev").unwrap_or_default())
}

fn count(table: &str) -> u64 {
    const COLUMNS_EACH_WAY: usize = 8;
    let devices =
        table.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| name.trim() != "lo");
    let counters = devices.flat_map(|(_, columns)| columns.split_whitespace().step_by(COLUMNS_EACH_WAY));
    counters.filter_map(|bytes| bytes.parse::<u64>().ok()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_to_and_from_other_machines_count() {
        let table = "Inter-|   Receive |  Transmit\n face |bytes packets|bytes packets\n    \
                     lo: 900 9 0 0 0 0 0 0 900 9 0 0 0 0 0 0\n  eth0: 20 2 0 0 0 0 0 0 300 3 0 0 0 0 0 0\n";
        assert_eq!(count(table), 320);
    }

    #[test]
    fn a_link_is_busy_while_it_moves_much_and_for_a_moment_after() {
        let (mut traffic, start) = (Traffic::default(), Instant::now());
        let readings = [500, 501, 600, 601, 602].into_iter().zip(0..);
        let busy = readings.map(|(mib, second)| traffic.note(mib << 20, start + Duration::from_secs(second)));
        assert_eq!(Vec::from_iter(busy), [false, false, true, true, false]);
    }
}
