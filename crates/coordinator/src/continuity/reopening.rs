//! What an operator has decided with `trefoil reopen`, and what the coordinator must see before it acts on that.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_store::catalog::Catalog;
use trefoil_store::{Digest, StoreError, decode, encode};

use super::Continuity;
use crate::audit::{DAY_S, now_s};
use crate::ledger::Ledger;

/// The cell with the last [`Decision`]. It is written without a term.
pub(crate) const DECISION_KEY: &str = "reopening";

/// One run of `trefoil reopen`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Decision {
    /// The restores whose losses the operator accepts. A party that was not restored has none.
    pub(crate) restores: BTreeSet<Digest>,
    /// The hospitals whose rows are to be left out.
    pub(crate) without: BTreeSet<u32>,
    /// True if the other two operators have said that their parties have not gone back. No hospital is asked then.
    pub(crate) trusts_others: bool,
    /// The number of the newest snapshot, and the time, when it was taken.
    pub(crate) head: u64,
    pub(crate) time_s: u64,
}

impl Decision {
    pub(super) async fn read(catalog: &dyn Catalog) -> Result<Option<Self>, StoreError> {
        Ok(catalog.get(DECISION_KEY).await?.as_deref().and_then(decode))
    }

    /// Whether it accepts the losses of all these `restores`.
    pub(super) fn covers(&self, restores: &BTreeSet<Digest>) -> bool {
        restores.is_subset(&self.restores)
    }

    /// The coordinator acts on it within seconds, or when it starts.
    pub(crate) async fn write(&self, catalog: &dyn Catalog) -> Result<(), StoreError> {
        catalog.swap(&[], &[(DECISION_KEY, Some(&encode(self)))]).await.map(drop)
    }

    /// For a party that was not restored, and so cannot tell who has answered. Its consent ends after a day, or with the
    /// hospital's next change.
    pub(super) async fn consent(&self, ledger: &Arc<Ledger>) {
        for &hospital in
            self.without.iter().filter(|_| self.restores.is_empty() && now_s() < self.time_s + DAY_S)
        {
            let now = ledger.situation_of(hospital);
            if now.has_rows()
                && now.last_change() <= self.head
                && let Err(failure) = ledger.leave_out(hospital).await
            {
                tracing::warn!(hospital, %failure, "cannot leave a hospital's rows out");
            }
        }
    }
}

impl Continuity {
    /// What the `decision` waits for, if anything. It has the rows of silent hospitals left out.
    pub(super) async fn hospitals_awaited(
        &self,
        ledger: &Arc<Ledger>,
        decision: &Decision,
        asks_hospitals: bool,
    ) -> Option<String> {
        let (mut silent, mut leaving, mut obstacle) = (Vec::new(), Vec::new(), None);
        for hospital in ledger.hospitals_to_hear() {
            let now = ledger.situation_of(hospital);
            let now = if asks_hospitals { now } else { now.without_restores() };
            if self.record_of(hospital).dues(&now).is_empty() {
                continue;
            }
            if !decision.without.contains(&hospital) {
                silent.push(hospital.to_string());
            } else if now.has_rows() {
                leaving.push(hospital.to_string());
                obstacle = ledger.leave_out(hospital).await.err().or(obstacle);
            }
        }
        let [silent, leaving] = [silent, leaving].map(|numbers| numbers.join(","));
        match obstacle {
            _ if !silent.is_empty() => Some(format!("awaits these hospitals, which must run `trefoil batches`: {silent}")),
            Some(failure) => Some(format!("cannot leave out the rows of hospitals {leaving}: {failure}")),
            None => (!leaving.is_empty()).then(|| {
                format!(
                    "still has the rows of hospitals {leaving}. A merge leaves them out once all three operators have \
                     named them in --without-hospitals"
                )
            }),
        }
    }
}
