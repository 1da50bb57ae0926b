//! When a standby takes over from a coordinator that is alive: when it reaches something that the other does not,
//! and all that the other does. That is how work goes round a dead or slow link of a coordinator.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use trefoil_node::meter::PROBE_PERIOD;
use trefoil_store::decode;
use trefoil_wire::{PARTIES, Party, stretched};

use super::{Prober, RECENT};

/// For how long a standby must reach more than the coordinator in charge.
const FIRST_PATIENCE: Duration = Duration::from_millis(1000);
const MAX_DOUBLINGS: u32 = 7;
/// A link is slow if it takes twice as long as the other coordinator's, and this much more. The one in charge is
/// the busier, and is not to be deposed for that.
const SLOW_SLACK: Duration = Duration::from_millis(100);
/// A slow link is less sure a sign than a dead one.
const SLOW_PATIENCE_FACTOR: u32 = 3;
/// A takeover has cured the fault if all is well for so many periods: a link that works one way shows only later.
const CURED_AFTER_PERIODS: u32 = 16;
/// Slowness is cured once the new coordinator has outlasted its standby's patience so many times.
const SLOWNESS_CURED_AFTER: u32 = 4;
const MAX_LOST_WORKERS: usize = 4;

/// The mean delay to each thing that a coordinator depends on, or `None` where it gets no answer.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Reach {
    pub parties: [Option<Duration>; PARTIES],
    pub store: Option<Duration>,
    /// Zero for a folder. There is no link to that, and reads of it wait for the writes of whoever is in charge.
    pub catalog: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Advantage {
    None,
    Faster,
    Reaches,
}

impl Reach {
    /// Says only what is reached. For a coordinator whose own traffic delays its probes, as it would a successor's.
    pub fn untimed(self) -> Self {
        let untimed = |delay: Option<Duration>| delay.and(Some(Duration::ZERO));
        Self {
            parties: self.parties.map(untimed),
            store: untimed(self.store),
            catalog: untimed(self.catalog),
        }
    }

    /// The greatest that this has over `other` on any one link.
    fn advantage_over(&self, other: &Self) -> Advantage {
        let links = |reach: &Self| reach.parties.into_iter().chain([reach.store, reach.catalog]);
        let on_link = |delays| match delays {
            (Some(_), None) => Advantage::Reaches,
            (Some(own), Some(others)) if others > 2 * own + SLOW_SLACK => Advantage::Faster,
            _ => Advantage::None,
        };
        links(self).zip(links(other)).map(on_link).fold(Advantage::None, Advantage::max)
    }
}

/// What the coordinator in charge writes into its pulse.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Report {
    reach: Reach,
    /// If it has no worker: where some that it had take fetches.
    pub(super) lost_workers: Vec<SocketAddr>,
    /// How many takeovers in a row have cured nothing. Each doubles the patience of the next standby.
    vain_takeovers: u32,
    /// For how many periods in a row it has reached everything.
    sound_periods: u32,
    /// How many takeovers from a slow coordinator have followed each other closely. It may be slow for being in charge.
    slow_takeovers: u32,
}

impl Report {
    pub(super) fn update(&mut self, reach: Reach, lost_workers: &[SocketAddr], own_party: Party) {
        self.lost_workers = lost_workers.iter().copied().take(MAX_LOST_WORKERS).collect();
        self.reach = reach;
        let has_parties = (0..PARTIES).all(|party| party == own_party || self.reach.parties[party].is_some());
        let is_sound = has_parties && self.reach.store.is_some() && lost_workers.is_empty();
        self.sound_periods = if is_sound { self.sound_periods.saturating_add(1) } else { 0 };
        if self.sound_periods > CURED_AFTER_PERIODS {
            self.vain_takeovers = 0;
        }
        if PROBE_PERIOD * self.sound_periods > SLOWNESS_CURED_AFTER * self.patience(Advantage::Faster) {
            self.slow_takeovers = 0;
        }
    }

    /// For how long a standby must have this advantage.
    fn patience(&self, advantage: Advantage) -> Duration {
        let (factor, doublings) = match advantage {
            Advantage::Faster => (SLOW_PATIENCE_FACTOR, self.vain_takeovers.max(self.slow_takeovers)),
            _ => (1, self.vain_takeovers),
        };
        stretched(FIRST_PATIENCE) * (factor << doublings.min(MAX_DOUBLINGS))
    }
}

/// A standby's opinion of the coordinator in charge.
#[derive(Default)]
pub struct Challenger {
    /// Since when this one has been the better.
    better_since: Option<Instant>,
    /// What it begins its own term with.
    pub report: Report,
}

impl Challenger {
    /// Whether to take over from the coordinator whose pulse has this `note`.
    pub fn should_take_over(&mut self, prober: &Prober, note: &[u8]) -> bool {
        let Some(holder) = decode::<Report>(note) else { return false };
        let reaches_lost_worker = {
            let (lost, reached) = &mut prober.state.lock().lost_workers;
            lost.clone_from(&holder.lost_workers);
            !lost.is_empty() && reached.is_some_and(|when| when.elapsed() < RECENT / 2)
        };
        let is_due = self.weigh(&holder, &prober.reach(), reaches_lost_worker, Instant::now());
        if is_due {
            tracing::warn!("taking over, since the coordinator in charge reaches less than this one");
        }
        is_due
    }

    fn weigh(&mut self, holder: &Report, own: &Reach, reaches_lost_worker: bool, now: Instant) -> bool {
        let advantage =
            if reaches_lost_worker { Advantage::Reaches } else { own.advantage_over(&holder.reach) };
        let is_better = advantage > holder.reach.advantage_over(own);
        self.better_since = is_better.then(|| self.better_since.unwrap_or(now));
        let is_due = self.better_since.is_some_and(|since| now - since >= holder.patience(advantage));
        let vain_takeovers = if is_due { holder.vain_takeovers.saturating_add(1) } else { 0 };
        let slow_takeovers =
            holder.slow_takeovers.saturating_add((is_due && advantage == Advantage::Faster).into());
        self.report = Report { vain_takeovers, slow_takeovers, sound_periods: 0, ..holder.clone() };
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a coordinator of party 0: the milliseconds to parties 1 and 2 and to the store, with 0 for a dead link.
    fn reach(ms: [u64; 3]) -> Reach {
        let [first, second, store] = ms.map(|ms| (ms > 0).then(|| Duration::from_millis(ms)));
        Reach { parties: [None, first, second], store, catalog: Some(Duration::ZERO) }
    }

    /// After how many seconds a standby takes over.
    fn takeover(holder: [u64; 3], standby: [u64; 3], vain_takeovers: u32) -> Option<u64> {
        let holder = Report { reach: reach(holder), vain_takeovers, ..Report::default() };
        let (mut challenger, start) = (Challenger::default(), Instant::now());
        (0..1000).find(|&s| challenger.weigh(&holder, &reach(standby), false, start + Duration::from_secs(s)))
    }

    #[test]
    fn a_standby_takes_over_only_where_that_helps() {
        assert_eq!(takeover([0, 10, 1], [10, 10, 1], 0), Some(1));
        assert_eq!(takeover([10, 10, 400], [10, 10, 1], 0), Some(3));
        assert_eq!(takeover([0, 10, 1], [10, 400, 1], 0), Some(1));
        // The fault is the other party's; it would only be changed for another; or the holder is merely busy.
        assert_eq!(takeover([0, 10, 1], [0, 10, 1], 0), None);
        assert_eq!(takeover([0, 10, 1], [10, 10, 0], 0), None);
        assert_eq!(takeover([60, 60, 50], [10, 10, 1], 0), None);
    }

    #[test]
    fn a_coordinator_whose_link_is_full_is_replaced_only_for_a_dead_one() {
        let advantage = |holder| reach([10, 10, 1]).advantage_over(&reach(holder).untimed());
        assert_eq!([[400, 400, 900], [0, 400, 900]].map(advantage), [Advantage::None, Advantage::Reaches]);
    }

    /// Its own work makes it slow, or another party answers it late on purpose.
    #[test]
    fn takeovers_become_rare_if_whoever_is_in_charge_is_slow() {
        let (mut holder, mut challenger, mut takeovers) = (Report::default(), Challenger::default(), 0);
        let (start, periods) =
            (Instant::now(), Duration::from_secs(3600).div_duration_f64(PROBE_PERIOD) as u32);
        for now in (0..periods).map(|period| start + period * PROBE_PERIOD) {
            holder.update(reach([400, 10, 1]), &[], 0);
            if challenger.weigh(&holder, &reach([10, 10, 1]), false, now) {
                (holder, takeovers) = (std::mem::take(&mut challenger).report, takeovers + 1);
            }
        }
        assert!(takeovers < 20, "{takeovers} in an hour");

        // A dead link does not wait for that, and nor does a slow one after a long calm.
        let is_due_after = |holder: &Report, s| {
            let mut challenger = Challenger::default();
            [0, s]
                .map(|s| challenger.weigh(holder, &reach([10, 10, 1]), false, start + Duration::from_secs(s)))
                [1]
        };
        (0..=CURED_AFTER_PERIODS).for_each(|_| holder.update(reach([10, 10, 1]), &[], 0));
        assert!(is_due_after(&Report { reach: reach([0, 10, 1]), ..holder.clone() }, 1));
        (0..periods).for_each(|_| holder.update(reach([400, 10, 1]), &[], 0));
        assert!(is_due_after(&holder, 3));
    }

    /// Each fault is cured by its takeover, and cannot be told from a real one. So nothing may rest on a coordinator's lasting.
    #[test]
    fn a_party_that_times_its_faults_can_still_cause_a_takeover_every_few_seconds() {
        let (mut holder, mut challenger, mut takeovers) = (Report::default(), Challenger::default(), 0);
        let (start, mut in_charge_for) = (Instant::now(), 0);
        for now in (0..240).map(|period| start + period * PROBE_PERIOD) {
            in_charge_for += 1;
            holder.update(
                reach([if in_charge_for > CURED_AFTER_PERIODS + 1 { 0 } else { 10 }, 10, 1]),
                &[],
                0,
            );
            if challenger.weigh(&holder, &reach([10, 10, 1]), false, now) {
                (holder, in_charge_for, takeovers) =
                    (std::mem::take(&mut challenger).report, 0, takeovers + 1);
            }
        }
        assert_eq!(takeovers, 10);
    }

    #[test]
    fn takeovers_that_cure_nothing_become_rare() {
        assert_eq!(takeover([0, 10, 1], [10, 10, 1], 3), Some(8));
        assert_eq!(takeover([0, 10, 1], [10, 10, 1], u32::MAX), Some(128));
        let mut report = Report { vain_takeovers: 3, ..Report::default() };
        report.update(reach([10, 10, 1]), &[], 0);
        assert_eq!(report.vain_takeovers, 3);
        (0..CURED_AFTER_PERIODS).for_each(|_| report.update(reach([10, 10, 1]), &[], 0));
        assert_eq!(report.vain_takeovers, 0);
    }
}
