//! The time in a snapshot, which receipts repeat. Two clocks must vouch for it, so no one party can falsify it, and no
//! one wrong clock stops an upload. It need not be later than the one before, so a jump leaves no lasting trouble.

use std::sync::Arc;

use futures::future::{join, join_all, try_join_all};
use tokio::time::{Instant, sleep};
use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_store::commit::PROPOSER;
use trefoil_store::upload::Failure;

use super::merge::Commit;
use super::parties::Request;
use super::{Ledger, POLL};

pub(super) const MAX_SKEW_S: u64 = 300;

impl Ledger {
    pub(super) fn clock_s(&self) -> u64 {
        self.clock().now_s()
    }

    /// By how much this party's clock is ahead of both others, if it is clearly so. It takes the word of both: one alone,
    /// with the third out of reach, can only keep the answer waiting for a while.
    pub(super) async fn clock_lead_s(self: &Arc<Self>) -> u64 {
        let began = Instant::now();
        while began.elapsed() < MAX_OUTAGE {
            let own_s = self.clock_s();
            let clocks = join_all(self.peers().map(|peer| self.ask::<u64>(peer, &Request::Clock))).await;
            let lead_s = clocks.iter().flatten().map(|&clock_s| own_s.saturating_sub(clock_s)).min();
            match lead_s {
                Some(lead_s) if lead_s <= MAX_SKEW_S => break,
                Some(lead_s) if clocks.iter().all(Result::is_ok) => return lead_s,
                _ => sleep(POLL).await,
            }
        }
        0
    }

    /// Returns once it is this late by this party's clock and by another's. So one wrong clock does not bring that on. Nor
    /// can one party put it off, even with the third out of reach.
    pub(crate) async fn await_time(self: &Arc<Self>, time_s: u64) {
        let mut last_denied = Instant::now();
        loop {
            if self.clock_s() >= time_s {
                let clocks = join_all(self.peers().map(|peer| self.ask::<u64>(peer, &Request::Clock))).await;
                if clocks.iter().flatten().any(|&clock_s| clock_s >= time_s) {
                    return;
                } else if clocks.iter().all(Result::is_ok) {
                    last_denied = Instant::now();
                } else if last_denied.elapsed() > MAX_OUTAGE {
                    return;
                }
            } else {
                last_denied = Instant::now();
            }
            sleep(POLL).await;
        }
    }

    /// Whether it is later than this by this party's clock, unless both others deny it. One alone cannot delay the answer.
    pub(super) async fn has_passed(self: &Arc<Self>, time_s: u64) -> bool {
        let denial = |peer| async move {
            self.ask::<u64>(peer, &Request::Clock).await.ok().filter(|&clock_s| clock_s <= time_s).ok_or(())
        };
        self.clock_s() > time_s && try_join_all(self.peers().map(denial)).await.is_err()
    }
}

impl Commit {
    /// For the proposer: the middle one of the three parties' clocks.
    pub(super) async fn median_time_s(self: &Arc<Self>) -> Result<u64, Failure> {
        let [one, other] = self.ledger.peers().map(|peer| self.ledger.ask(peer, &Request::Clock));
        let (one, other) = join(one, other).await;
        let mut times = [self.ledger.clock_s(), one?, other?];
        times.sort_unstable();
        Ok(times[1])
    }

    /// For a follower: fails unless this is the time by its own clock, or by the other follower's.
    pub(super) async fn check_time(self: &Arc<Self>, time_s: u64) -> Result<(), Failure> {
        let is_near = |clock_s: u64| clock_s.abs_diff(time_s) <= MAX_SKEW_S;
        let other =
            self.ledger.peers().into_iter().find(|&peer| peer != PROPOSER).expect("there are two followers");
        if is_near(self.ledger.clock_s()) || is_near(self.ledger.ask(other, &Request::Clock).await?) {
            return Ok(());
        }
        Err(Failure::Unavailable(
            "no follower's clock shows the proposed time; set the parties' clocks".into(),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::audit::{DAY_S, now_s};
    use crate::ledger::tests::cluster::Cluster;
    use crate::testing::eventually;

    #[tokio::test]
    async fn a_time_has_passed_by_a_party_s_own_clock_unless_both_others_deny_it() {
        let cluster = Cluster::start();
        let (ledger, tomorrow_s) = (cluster.ledger(1), now_s() + DAY_S);
        let set_ahead = |party, days: i64| cluster.ledger(party).clock().set_error_s(days * DAY_S as i64);
        set_ahead(2, 2);
        assert!(!ledger.has_passed(tomorrow_s).await);
        set_ahead(1, 2);
        assert!(ledger.has_passed(tomorrow_s).await);
        set_ahead(2, 0);
        // A party that is slow to answer has denied nothing.
        eventually(async || !ledger.has_passed(tomorrow_s).await).await;
        cluster.kill_party(2);
        assert!(ledger.has_passed(tomorrow_s).await);
    }

    #[tokio::test]
    async fn an_outage_before_the_time_does_not_count_as_a_wait_for_a_second_clock() {
        let cluster = Cluster::start();
        let ledger = cluster.ledger(1);
        [0, 2].into_iter().for_each(|party| cluster.kill_party(party));
        tokio::time::pause();
        let began = Instant::now();
        let jump = async {
            sleep(2 * MAX_OUTAGE).await;
            ledger.clock().set_error_s(2 * DAY_S as i64);
        };
        tokio::join!(ledger.await_time(now_s() + DAY_S), jump);
        assert!(began.elapsed() >= 3 * MAX_OUTAGE - 2 * POLL);
    }
}
