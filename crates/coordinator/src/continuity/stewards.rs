//! A restore may have undone the withdrawal of a study, and stewards keep no receipts. So wherever the hospitals are asked,
//! each steward's approvals are suspended until that steward has answered.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join;
use serde::{Deserialize, Serialize};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Merge, StoreError};

use super::Continuity;
use crate::ledger::Ledger;
use crate::ledger::parties::Request;

/// Each [`StewardRecord`] is under this and the digest of its steward's name.
pub(super) const PREFIX: &str = "stewards/";
/// In one answer.
const MAX_RESTORES: usize = 256;

/// The names of restores, which are random. So no answer is for a later restore.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct StewardRecord {
    /// Those after which this party was reopened.
    asked: BTreeSet<Digest>,
    /// Those of any party.
    answered: BTreeSet<Digest>,
}

impl Merge for StewardRecord {
    fn merge(&mut self, other: Self) {
        self.asked.extend(other.asked);
        self.answered.extend(other.answered);
    }
}

fn key_of(steward: &str) -> String {
    Digest::of("trefoil steward", &steward).to_string()
}

fn stewards_of(ledger: &Ledger) -> Vec<String> {
    let network = ledger.endpoint().network();
    network.policy.rules().iter().flat_map(|it| &it.stewards).map(|it| it.name.clone()).collect()
}

impl Continuity {
    fn steward_record(&self, steward: &str) -> StewardRecord {
        self.stewards.get(&key_of(steward)).unwrap_or_default()
    }

    /// The party is about to be reopened.
    pub(super) async fn suspend_studies(&self, ledger: &Ledger) -> Result<(), StoreError> {
        for steward in stewards_of(ledger) {
            let record = StewardRecord { asked: self.open_restores(), ..StewardRecord::default() };
            self.stewards.put(&key_of(&steward), record).await?;
        }
        Ok(())
    }

    /// The restores that this steward has yet to answer here.
    pub(crate) fn asked_of(&self, steward: &str) -> BTreeSet<Digest> {
        let StewardRecord { asked, answered } = self.steward_record(steward);
        &(&asked | &self.open_restores()) - &answered
    }

    pub(crate) fn answered_by(&self, steward: &str) -> BTreeSet<Digest> {
        self.steward_record(steward).answered
    }

    pub(crate) async fn note_answer_of(
        &self,
        steward: &str,
        answered: BTreeSet<Digest>,
    ) -> Result<(), Failure> {
        if answered.len() > MAX_RESTORES {
            return Err(Failure::Refused("no network has had so many restores".into()));
        }
        Ok(self
            .stewards
            .put(&key_of(steward), StewardRecord { answered, ..StewardRecord::default() })
            .await?)
    }

    /// This party's backup may be older than an answer. Each party keeps every answer, so both others can tell.
    pub(super) async fn learn_stewards_answers(&self, ledger: &Arc<Ledger>) -> Result<(), Failure> {
        for steward in stewards_of(ledger) {
            let (asked, request) = (self.asked_of(&steward), Request::AnsweredBy(steward.clone()));
            if asked.is_empty() {
                continue;
            }
            let [next, other] = ledger.peers().map(|peer| ledger.ask::<BTreeSet<Digest>>(peer, &request));
            let (next, other) = try_join(next, other).await?;
            let answered = &asked & &(&next & &other);
            if !answered.is_empty() {
                self.note_answer_of(&steward, answered).await?;
            }
        }
        Ok(())
    }
}
