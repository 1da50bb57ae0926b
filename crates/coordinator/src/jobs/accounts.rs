//! The attempts that may have been failed guesses at a proof, counted across all the jobs that are opened for one purpose.
//!
//! A cheat who sees that its proof will fail can pose as a crash, and can then have the job opened again under
//! another name. So each attempt is counted before it starts, and at most 2^18 are allowed for one query, one batch's
//! check or one snapshot, however many jobs that takes. One is taken off only on the word of this party's own worker:
//! that all its proofs have passed, or that it ended before it could show a challenge. `docs/security.md` has the argument.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_store::catalog::Term;
use trefoil_store::{Digest, encode};

use super::Jobs;
use super::membership::recall;
use crate::audit::{DAY_S, now_s};

const KEY: &str = "tries";
/// When each was last tried, rounded up to the hour.
const TIMES_KEY: &str = "times-of-tries";
const HOUR_S: u64 = 3600;
const WRITE_PERIOD: Duration = Duration::from_secs(1);
/// Accounts are written down rounded up to a multiple of this, once they have reached it. Few ever do.
const STEP: u64 = 1 << 12;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Account {
    unsettled: u64,
    last_try_s: u64,
}

/// The counts, and the times of their last tries.
type Written = [BTreeMap<Digest, u64>; 2];

#[derive(Default)]
pub struct Accounts(BTreeMap<Digest, Account>);

impl Accounts {
    /// Counts an attempt that is about to start. Returns whether it may.
    pub fn charge(&mut self, account: Digest) -> bool {
        let account = self.0.entry(account).or_default();
        let has_room = account.unsettled < trefoil_mpc::MAX_ATTEMPTS;
        if has_room {
            *account = Account { unsettled: account.unsettled + 1, last_try_s: now_s() };
        }
        has_room
    }

    /// An attempt was no failed guess.
    pub fn refund(&mut self, account: Digest) {
        self.0.entry(account).and_modify(|account| account.unsettled = account.unsettled.saturating_sub(1));
    }

    #[cfg(test)]
    pub fn count(&self, account: Digest) -> u64 {
        self.0.get(&account).map_or(0, |account| account.unsettled)
    }

    /// Forgets what has not been tried for a day, so that a store which was broken bars no merge for ever.
    /// Returns what must outlast this coordinator.
    fn review(&mut self, now_s: u64) -> Written {
        self.0.retain(|_, account| account.unsettled > 0 && account.last_try_s + DAY_S > now_s);
        let large = self.0.iter().filter(|(_, account)| account.unsettled >= STEP);
        let counts = large.clone().map(|(&name, account)| (name, account.unsettled.next_multiple_of(STEP)));
        let times = large.map(|(&name, account)| (name, account.last_try_s.next_multiple_of(HOUR_S)));
        [counts.collect(), times.collect()]
    }

    fn resume(&mut self, [counts, times]: &Written) {
        for (&name, &unsettled) in counts {
            let last_try_s = times.get(&name).map_or(now_s(), |&time_s| time_s.min(now_s()));
            self.0.insert(name, Account { unsettled, last_try_s });
        }
    }
}

impl Jobs {
    /// Takes over the last coordinator's accounts. Returns them as the catalog has them.
    pub(super) async fn resume_accounts(&self, term: &Term) -> Written {
        let written = [recall(term, KEY).await, recall(term, TIMES_KEY).await];
        self.job_table.lock().accounts.resume(&written);
        written
    }

    /// Keeps the catalog's copy true for ever.
    pub(super) async fn keep_accounts(&self, term: &Term, mut written: Written) {
        loop {
            let large = self.job_table.lock().accounts.review(now_s());
            let [counts, times] = large.each_ref().map(encode);
            if large != written
                && term.write(&[(KEY, Some(&counts)), (TIMES_KEY, Some(&times))]).await.is_ok()
            {
                written = large;
            }
            tokio::time::sleep(WRITE_PERIOD).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_failed_tries_count_and_they_outlast_a_coordinator_but_not_a_day() {
        let (mut accounts, [honest, cheated]) = (Accounts::default(), [1, 2].map(|byte| Digest([byte; 32])));
        for _ in 0..trefoil_mpc::MAX_ATTEMPTS {
            assert!(accounts.charge(honest) && accounts.charge(cheated));
            accounts.refund(honest);
        }
        let mut successor = Accounts::default();
        successor.resume(&accounts.review(now_s()));
        assert!(successor.charge(honest) && !successor.charge(cheated));
        successor.review(now_s() + DAY_S);
        assert!(successor.charge(cheated));
    }

    #[test]
    fn a_restart_does_not_begin_the_day_afresh() {
        let (name, last_try_s) = (Digest([1; 32]), now_s() - DAY_S + 60);
        let mut accounts =
            Accounts([(name, Account { unsettled: trefoil_mpc::MAX_ATTEMPTS, last_try_s })].into());
        let mut successor = Accounts::default();
        successor.resume(&accounts.review(now_s()));
        assert!(!successor.charge(name));
        successor.review(now_s() + 2 * HOUR_S);
        assert!(successor.charge(name));
    }
}
