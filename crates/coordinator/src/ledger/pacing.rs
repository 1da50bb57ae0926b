//! When a merge begins. Each rewrites the whole timeline, so one that more uploads share is worth a wait.
//!
//! A merge waits for uploads that are under way, and then for a lull. Once an upload has missed a merge, the lull
//! grows to twice the gaps between uploads. It shrinks again when waiting has brought nothing, as it does not for a
//! script that sends each batch after the last one's receipt.
//!
//! An outage silences the uploads that are under way. So its time does not count, and they get a moment to call again.

use std::time::Duration;

use tokio::time::Instant;
use trefoil_protocol::query::MAX_OUTAGE;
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
/// How long hospitals take to call again after an outage.
const RECALL: Duration = Duration::from_secs(5);
/// The proposer looks each second. After a longer gap it has been paused itself, or has waited for a silent party.
const LONGEST_GAP: Duration = Duration::from_secs(4);

/// What the proposer remembers of its merges.
#[derive(Default)]
pub struct Pacing {
    last: Option<Merge>,
    /// Why no merge is running, or the changes of the one that is.
    state: Option<Result<Vec<Digest>, Wait>>,
    /// While none is running, the changes that the next would take. Those do not wait for the window.
    next: Vec<Digest>,
    outages: Outages,
}

/// Those that the uploads which now wait have met.
#[derive(Default)]
struct Outages {
    last_look: Option<Instant>,
    total: Duration,
    /// When the first was last seen, and whether it is over. Only that one is followed by a wait, so no number of faults
    /// can put a merge off.
    first: Option<(Instant, bool)>,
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
    /// Whether they have missed the night's merge, and some other hospital that took part in the last night has too.
    pub are_more_late: bool,
}

impl Pacing {
    /// Notes whether hospitals can get through, while some wait.
    pub fn note_look(&mut self, now: Instant, is_outage: bool) {
        let Outages { last_look, total, first } = &mut self.outages;
        let gap = now - last_look.replace(now).unwrap_or(now);
        if is_outage || gap > LONGEST_GAP {
            *total = MAX_OUTAGE.min(*total + gap);
            if first.is_none_or(|(_, is_over)| !is_over) {
                *first = Some((now, false));
            }
        } else if let Some((_, is_over)) = first {
            *is_over = true;
        }
    }

    /// No hospital waits, or those that do have not met the earlier outages.
    pub fn forget_outages(&mut self) {
        self.outages = Outages::default();
    }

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
        // To wait for as long as another merge would take costs at most twice the best choice.
        let for_the_late = if ready.are_more_late && ready.may_linger { merge_time } else { Duration::ZERO };
        let last_moment = first + longest.max(LONGEST_BACKOFF[1].min(2 * for_the_late)) + self.outages.total;
        let recall = self.outages.first.filter(|_| ready.may_linger).map(|(seen, _)| seen + RECALL);
        let quiet = (newest + lull.max(for_the_late)).max(recall.unwrap_or(newest));
        let due = if ready.is_more_under_way { last_moment } else { last_moment.min(quiet) };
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

    pub fn note_waiting(&mut self, wait: Wait, next: Vec<Digest>) {
        (self.state, self.next) = (Some(Err(wait)), next);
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
            Some(Err(wait)) if !self.next.contains(change) => *wait,
            Some(Err(_)) | None => Wait::OtherUploads,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ready(arrivals: Vec<Instant>) -> Ready {
        Ready {
            arrivals,
            rows: 0,
            stored_rows: 0,
            is_more_under_way: false,
            may_linger: true,
            are_more_late: false,
        }
    }

    /// The second in which the merge of one upload begins. `look` says whether there is an outage, unless the proposer is paused.
    fn begins_at(ready: impl Fn(Instant) -> Ready, look: impl Fn(u64) -> Option<bool>) -> u64 {
        let (mut pacing, began) = (Pacing::default(), Instant::now());
        let begins = |&second: &u64| {
            let now = began + Duration::from_secs(second);
            look(second).is_some_and(|is_outage| {
                pacing.note_look(now, is_outage);
                pacing.delay(&ready(began), now).is_none()
            })
        };
        (0..).find(begins).unwrap()
    }

    #[test]
    fn an_outage_does_not_count_and_no_number_of_them_puts_a_merge_off() {
        let alone = |at| ready(vec![at]);
        let among_others = |at| Ready { is_more_under_way: true, ..alone(at) };
        assert_eq!(begins_at(alone, |_| Some(false)), 0);
        assert_eq!(begins_at(alone, |second| Some(second <= 100)), 105);
        assert_eq!(begins_at(alone, |second| Some(second % 2 == 0)), 5);
        assert_eq!(begins_at(|at| Ready { may_linger: false, ..alone(at) }, |_| Some(true)), 0);
        assert_eq!(begins_at(among_others, |_| Some(false)), 60);
        assert_eq!(begins_at(among_others, |second| Some(second <= 100)), 160);
        assert_eq!(begins_at(among_others, |second| (second == 0 || second >= 100).then_some(false)), 160);
        assert_eq!(begins_at(among_others, |_| Some(true)), 60 + MAX_OUTAGE.as_secs());
    }

    #[test]
    fn a_late_batch_waits_for_other_late_ones_as_long_as_a_merge_takes() {
        for (merge_s, are_more_late, waited_s) in
            [(200, false, 10), (200, true, 200), (2000, true, 900), (0, true, 0)]
        {
            let late = |at| Ready { stored_rows: merge_s * 1_000_000, are_more_late, ..ready(vec![at]) };
            assert_eq!(begins_at(late, |_| Some(false)), waited_s);
        }
    }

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
            let ready = Ready { stored_rows, ..ready(arrivals) };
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
