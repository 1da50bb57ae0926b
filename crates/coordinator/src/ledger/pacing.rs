//! When a merge begins. Each rewrites the whole timeline, so one that more uploads share is worth a wait.
//!
//! A merge waits for uploads that are under way, and then for a lull. Once an upload has missed a merge, the lull
//! grows to twice the gaps between uploads. It shrinks again when waiting has brought nothing, as it does not for a
//! script that sends each batch after the last one's receipt.

use std::time::Duration;

use tokio::time::Instant;
use trefoil_store::Digest;
use trefoil_store::upload::Wait;

/// The longest wait, unless merges follow each other.
pub const LONGEST_GATHERING: Duration = Duration::from_secs(60);
/// About what a merge takes for each row. Large batches may also take this long to arrive.
const TIME_PER_ROW: Duration = Duration::from_micros(1);
/// The usual lull is this part of a merge's time. A network with more rows has more workers too, hence a bound.
const LULL_DIVISOR: u32 = 20;
const LONGEST_USUAL_LULL: Duration = Duration::from_secs(10);
/// The lull can grow to two merges' time, and the whole wait to eight, within these bounds.
const LONGEST_LULL: [Duration; 2] = [LONGEST_USUAL_LULL, Duration::from_secs(300)];
const LONGEST_BACKOFF: [Duration; 2] = [Duration::from_secs(100), Duration::from_secs(900)];
/// Where merges are quicker than the gaps, none is ever missed. So one waits on trial after so many, and after twice as many.
const FIRST_TRIAL: u32 = 3;

/// What the proposer remembers of its merges.
#[derive(Default)]
pub struct Pacing {
    last: Option<Merge>,
    /// Why no merge is running, or the changes of the one that is.
    state: Option<Result<Vec<Digest>, Wait>>,
}

#[derive(Clone, Copy)]
struct Merge {
    last_arrival: Instant,
    ended: Instant,
    /// How many merges have closely followed each other before it.
    streak: u32,
    /// Between its uploads, if it has waited longer than usual.
    widest_gap: Duration,
}

/// The changes that could be merged now.
pub struct Ready {
    /// When each was admitted, in order. There is at least one.
    pub arrivals: Vec<Instant>,
    pub rows: usize,
    pub stored_rows: usize,
    pub is_more_under_way: bool,
    /// Whether a longer wait could add an upload, and would hold up nothing urgent.
    pub may_linger: bool,
}

impl Pacing {
    /// How much longer to wait. With `None`, the merge is taken to begin.
    pub fn delay(&mut self, ready: &Ready, now: Instant) -> Option<Duration> {
        let (first, newest) = (ready.arrivals[0], ready.arrivals[ready.arrivals.len() - 1]);
        let merge_time = TIME_PER_ROW.mul_f64(ready.stored_rows as f64);
        let longest_lull = (2 * merge_time).clamp(LONGEST_LULL[0], LONGEST_LULL[1]);
        let last = self.last.filter(|last| first < last.ended + longest_lull);
        let streak = last.map_or(0, |last| last.streak + 1);
        let is_trial = streak.is_multiple_of(FIRST_TRIAL) && (streak / FIRST_TRIAL).is_power_of_two();
        let expected_gap = match last.filter(|_| ready.may_linger) {
            Some(last) if first < last.ended || is_trial => last.widest_gap.max(first - last.last_arrival),
            Some(last) => last.widest_gap,
            None => Duration::ZERO,
        };
        let lull = (2 * expected_gap).clamp(LONGEST_USUAL_LULL.min(merge_time / LULL_DIVISOR), longest_lull);
        let backoff = (8 * merge_time)
            .clamp(LONGEST_BACKOFF[0], LONGEST_BACKOFF[1])
            .min(LONGEST_GATHERING * (1 << streak.min(4)));
        let longest = backoff.max(TIME_PER_ROW.mul_f64(ready.rows as f64));
        let due =
            if ready.is_more_under_way { first + longest } else { (first + longest).min(newest + lull) };
        if now < due {
            return Some(due - now);
        }
        let gaps =
            ready.arrivals.windows(2).map(|pair| pair[1] - pair[0]).filter(|_| !expected_gap.is_zero());
        self.last = Some(Merge {
            last_arrival: newest,
            ended: now,
            streak,
            widest_gap: gaps.max().unwrap_or_default(),
        });
        None
    }

    pub fn note_waiting(&mut self, wait: Wait) {
        self.state = Some(Err(wait));
    }

    pub fn note_begun(&mut self, changes: Vec<Digest>) {
        self.state = Some(Ok(changes));
    }

    pub fn note_ended(&mut self, now: Instant) {
        if self.state.take().is_some_and(|changes| changes.is_ok_and(|changes| !changes.is_empty())) {
            self.last.iter_mut().for_each(|last| last.ended = now);
        }
    }

    /// What a change that has been checked waits for.
    pub fn wait_of(&self, change: &Digest) -> Wait {
        match &self.state {
            Some(Ok(changes)) if changes.contains(change) => Wait::Merge,
            Some(Ok(_)) => Wait::EarlierMerge,
            Some(Err(wait)) => *wait,
            None => Wait::OtherUploads,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The merges of a hundred uploads, and the seconds until the last has ended. Without a gap, each upload is sent
    /// a second after the last one's receipt.
    fn night(gap_s: Option<u64>, merge_s: u64) -> (usize, u64) {
        let (mut pacing, began) = (Pacing::default(), Instant::now());
        let at = |second| began + Duration::from_secs(second);
        let (mut merged, mut merges, mut second, mut receipt_s) = (0, 0, 0, 0);
        while merged < 100 {
            second += 1;
            let arrivals = match gap_s {
                Some(gap_s) => {
                    (merged..100).map(|number| at(number * gap_s)).filter(|&it| it <= at(second)).collect()
                }
                None => vec![at(receipt_s + 1)],
            };
            let stored_rows = merge_s as usize * 1_000_000;
            let ready = Ready { arrivals, rows: 0, stored_rows, is_more_under_way: false, may_linger: true };
            if !ready.arrivals.is_empty() && pacing.delay(&ready, at(second)).is_none() {
                (merged, merges, second) =
                    (merged + ready.arrivals.len() as u64, merges + 1, second + merge_s);
                pacing.note_begun(vec![Digest::default()]);
                pacing.note_ended(at(second));
                receipt_s = second;
            }
        }
        (merges, second)
    }

    #[test]
    fn uploads_that_are_spread_out_share_few_merges() {
        for (gap_s, merge_s) in [(2, 0), (2, 3), (20, 75), (30, 1000)] {
            let (merges, seconds) = night(Some(gap_s), merge_s);
            assert!(
                merges <= 8 && seconds <= 103 * gap_s + 2 * merge_s,
                "{merges} in {seconds} s, {gap_s} s apart"
            );
        }
    }

    #[test]
    fn uploads_that_wait_for_each_other_are_hardly_slowed() {
        let (merges, seconds) = night(None, 20);
        assert!(merges == 100 && seconds < 100 * 22 * 115 / 100, "{seconds} s");
    }
}
