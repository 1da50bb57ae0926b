//! A restore may have undone the withdrawal of a study, and stewards keep no receipts. So wherever the hospitals are asked,
//! each steward's approvals are suspended until that steward has answered. The parties learn of each other's questions and
//! answers, so those outlast any party's disks.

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
pub(crate) struct StewardRecord {
    /// Those after which some party was reopened.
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

impl StewardRecord {
    fn unanswered(&self) -> impl Iterator<Item = &Digest> {
        self.asked.difference(&self.answered)
    }

    /// Takes the answers that both other parties have heard, since one of them is honest, and the questions of either.
    fn learn_from(&mut self, peers: &[Self; 2]) {
        self.answered.extend(peers[0].answered.intersection(&peers[1].answered));
        // One open question suspends the studies, so a corrupt party cannot pile them up.
        if self.unanswered().next().is_none() {
            for peer in peers {
                self.asked.extend(
                    peer.unanswered().filter(|it| !self.answered.contains(it)).take(MAX_RESTORES / 4),
                );
            }
        }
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
    pub(crate) fn steward_record(&self, steward: &str) -> StewardRecord {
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

    /// This party may have lost its disks, or have gone back to before a question or its answer.
    pub(crate) async fn learn_stewards_records(&self, ledger: &Arc<Ledger>) -> Result<(), Failure> {
        for steward in stewards_of(ledger) {
            let request = Request::StewardRecord(steward.clone());
            let [next, other] = ledger.peers().map(|peer| ledger.ask::<StewardRecord>(peer, &request));
            let (peers, before) = (try_join(next, other).await?.into(), self.steward_record(&steward));
            let mut record = before.clone();
            record.learn_from(&peers);
            if record != before {
                self.stewards.put(&key_of(&steward), record).await?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn learn(records: &mut [StewardRecord; 3], party: usize) {
        let peers = [1, 2].map(|step| records[(party + step) % 3].clone());
        records[party].learn_from(&peers);
    }

    /// See journal/bugs/S5580.
    #[test]
    fn studies_are_suspended_just_until_the_answer_whichever_disks_are_replaced() {
        for seed in 0..1000 {
            let (mut random, mut records) = (StdRng::seed_from_u64(seed), Default::default());
            let records: &mut [StewardRecord; 3] = &mut records;
            let (mut is_due, mut was_interrupted) = (false, false);
            for step in 0..30 {
                let party = random.random_range(0..3);
                match random.random_range(0..5) {
                    0 => is_due = records[party].asked.insert(Digest([step; 32])),
                    // The steward's command reaches all parties, or is interrupted.
                    1 => {
                        let open =
                            BTreeSet::from_iter(records.iter().flat_map(|it| it.unanswered()).copied());
                        records[party..].iter_mut().for_each(|it| it.answered.extend(&open));
                        (is_due, was_interrupted) = (false, party > 0);
                    }
                    2 => learn(records, party),
                    // Both others are scrubbed first, as the runbook asks.
                    _ => {
                        [1, 2].into_iter().for_each(|step| learn(records, (party + step) % 3));
                        records[party] = StewardRecord::default();
                        learn(records, party);
                    }
                }
                let is_suspended = records.iter().any(|it| it.unanswered().next().is_some());
                assert!(
                    is_suspended == is_due || is_suspended && was_interrupted,
                    "seed {seed}, step {step}"
                );
            }
        }
    }

    #[test]
    fn one_party_can_neither_answer_for_a_steward_nor_pile_up_questions() {
        let mut record = StewardRecord::default();
        for round in 0..8 {
            let asked = (0..4 * MAX_RESTORES).map(|it| Digest::of("made up", &(round, it))).collect();
            let lie = StewardRecord { asked, answered: record.asked.clone() };
            record.learn_from(&[lie, StewardRecord::default()]);
            assert!((1..MAX_RESTORES).contains(&record.asked.len()) && record.answered.is_empty());
        }
    }
}
