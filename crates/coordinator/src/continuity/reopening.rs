//! What an operator has decided with `trefoil reopen`, and what the coordinator must see before it acts on that.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_store::catalog::Catalog;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, StoreError, decode, encode};

use super::{Continuity, HospitalRecord, Situation};
use crate::audit::{DAY_S, now_s};
use crate::ledger::{Ledger, Repair};

/// The cell with the last [`Decision`]. It is written without a term.
pub(crate) const DECISION_KEY: &str = "reopening";

/// One run of `trefoil reopen`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

    /// Whether the operator's word to leave this hospital out still holds at `time_s`. At a party without a gap it ends
    /// after a day, or with the hospital's next change.
    pub(super) fn names(&self, hospital: u32, now: &Situation, time_s: u64) -> bool {
        self.without.contains(&hospital)
            && match now.restores.is_empty() {
                true => time_s < self.time_s + DAY_S && now.last_change() <= self.head,
                false => self.covers(&now.restores),
            }
    }
}

impl Continuity {
    /// Asks for the rows of the named hospitals to be left out while any party awaits them, and calls off the rest.
    /// Returns what it has yet to bring about. A name lapses once all three parties say that its hospital has answered.
    pub(super) async fn leave_out_named(
        &self,
        ledger: &Arc<Ledger>,
        repair: &Arc<Repair>,
        decision: &Decision,
    ) -> Result<Option<String>, StoreError> {
        let (mut left, mut leaving, mut obstacle) = (decision.clone(), Vec::new(), None);
        for &hospital in &decision.without {
            let is_named = decision.names(hospital, &ledger.situation_of(hospital), now_s());
            let asked = match if is_named { ledger.is_awaited_anywhere(hospital).await } else { Ok(false) } {
                Ok(true) => repair.leave_out(hospital).await,
                Ok(false) if !self.open_restores().is_empty() => Ok(None),
                Ok(false) => {
                    tracing::info!(hospital, "the word to leave a hospital out has lapsed");
                    left.without.remove(&hospital);
                    Ok(None)
                }
                Err(failure) => Err(failure),
            };
            asked.iter().for_each(|&wanted| ledger.call_off_leaving_out(hospital, wanted));
            leaving.extend((asked != Ok(None)).then(|| hospital.to_string()));
            obstacle = asked.err().or(obstacle);
        }
        if left != *decision {
            let [old, new] = [decision, &left].map(encode);
            self.term.catalog().swap(&[(DECISION_KEY, Some(&old))], &[(DECISION_KEY, Some(&new))]).await?;
        }
        let leaving = leaving.join(",");
        Ok(match obstacle {
            Some(failure) => Some(format!("cannot leave out the rows of hospitals {leaving}: {failure}")),
            None => (!leaving.is_empty()).then(|| {
                format!(
                    "still has the rows of hospitals {leaving}. A merge leaves them out once all three operators have \
                     named them in --without-hospitals"
                )
            }),
        })
    }

    /// Must return `Ok` before this party signs an entry that leaves the hospital out. No statement counts afterwards.
    pub(crate) async fn agree_to_leave_out(
        &self,
        ledger: &Arc<Ledger>,
        hospital: u32,
    ) -> Result<(), Failure> {
        let decision = Decision::read(self.term.catalog()).await?;
        if !decision.is_some_and(|it| it.names(hospital, &ledger.situation_of(hospital), now_s())) {
            return Err(Failure::Unavailable(format!("its operator has not named hospital {hospital}")));
        }
        let is_awaited_here = self.change_record(ledger, hospital, HospitalRecord::leave_out).await?;
        if is_awaited_here || ledger.is_awaited_anywhere(hospital).await? {
            return Ok(());
        }
        Err(Failure::Unavailable(format!("no party awaits hospital {hospital}, so it keeps its rows")))
    }

    /// The hospitals that the `decision` waits for, since it does not name them.
    pub(super) fn hospitals_awaited(
        &self,
        ledger: &Ledger,
        decision: &Decision,
        asks_hospitals: bool,
    ) -> Option<String> {
        let has_dues = |&hospital: &u32| {
            let now = ledger.situation_of(hospital);
            let now = if asks_hospitals { now } else { now.without_restores() };
            !self.record_of(hospital, &now).dues(&now).is_empty()
        };
        let silent = (&ledger.hospitals_to_hear() - &decision.without).into_iter().filter(has_dues);
        let silent = Vec::from_iter(silent.map(|it| it.to_string())).join(",");
        (!silent.is_empty())
            .then(|| format!("awaits these hospitals, which must run `trefoil batches`: {silent}"))
    }
}
