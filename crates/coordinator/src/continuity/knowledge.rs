//! How a [`HospitalRecord`] outlasts its party's disks. No clock, no I/O. `crates/store/README.md` has the argument.
//!
//! Parties hand on the facts that they were told, and never a verdict on what is due. A party takes a fact if it has
//! told that to the others itself, or if both of them have it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trefoil_store::Digest;
use trefoil_store::recovery::Loss;

use super::{Announced, HospitalRecord, Situation, Standing};

/// What one party tells the others of one hospital.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Knowledge {
    /// Of the restores that the hospital has yet to answer, one that asks the most.
    pub(super) restore: Option<(Digest, Standing)>,
    pub(super) losses: BTreeSet<Loss>,
    /// Only those that are in the log, since another try may yet change the others.
    pub(super) answers: Vec<Announced>,
}

impl Knowledge {
    /// The facts that both parties have. One of the two is honest.
    fn common_to([one, other]: [&Self; 2]) -> Self {
        // The end of a list would pass for that of a batch without the other losses of its snapshot.
        let differing =
            BTreeSet::from_iter(one.losses.symmetric_difference(&other.losses).map(|it| it.snapshot));
        let losses = one.losses.iter().filter(|it| !differing.contains(&it.snapshot)).cloned().collect();
        let terms = |it: &Announced| (it.refresh, it.lists.clone(), it.gives_up_snapshots);
        let mut seconded = BTreeMap::from_iter(other.answers.iter().map(|it| (terms(it), it)));
        let in_both = |answer: &Announced| {
            let second = seconded.remove(&terms(answer))?;
            Some(Announced {
                // Each party has its own names for them.
                restores: BTreeSet::new(),
                is_last: answer.is_last && second.is_last,
                made_good: &answer.made_good & &second.made_good,
                ..answer.clone()
            })
        };
        Self { restore: None, losses, answers: one.answers.iter().filter_map(in_both).collect() }
    }
}

fn takes_refresh(standing: &Standing) -> bool {
    matches!(standing, Standing::Awaited { may_confirm: false, .. })
}

impl HospitalRecord {
    pub(crate) fn knowledge(&self, now: &Situation) -> Knowledge {
        let answers = self.answers(now).map(|(answer, _)| answer.clone()).collect();
        Knowledge { restore: self.strictest_restore(now), losses: self.losses.clone(), answers }
    }

    fn strictest_restore(&self, now: &Situation) -> Option<(Digest, Standing)> {
        let unanswered = self.unanswered_restores(now).into_iter();
        let noted = unanswered.filter_map(|name| Some((name, *self.restores.get(&name)?)));
        noted.max_by_key(|(_, standing)| takes_refresh(standing))
    }

    /// Adds facts that are known to be true, such as those which this party once told the others. They may be old, so
    /// they say nothing of who is awaited.
    pub(crate) fn absorb(&mut self, facts: Knowledge, now: &Situation) {
        for told in facts.answers.into_iter().filter(|it| now.refresh(it.refresh).is_some()) {
            let Some(own) = self.answers.iter_mut().find(|it| it.refresh == told.refresh) else {
                self.answers.push(told);
                continue;
            };
            // This party's backup may have an earlier try.
            (own.lists, own.gives_up_snapshots) = (told.lists, told.gives_up_snapshots);
            own.is_last &= told.is_last;
            own.made_good.extend(told.made_good);
        }
        self.keep_losses(&Vec::from_iter(facts.losses), now);
    }

    /// Takes what the other two parties know now. One party's word is enough to await a hospital that has no rows, whose
    /// uploads it could refuse by itself. No party is ready while one with rows is awaited.
    pub(crate) fn learn_from(&mut self, peers: [&Knowledge; 2], now: &Situation) {
        self.absorb(Knowledge::common_to(peers), now);
        for (name, standing) in peers.iter().filter_map(|it| it.restore).filter(|_| !now.has_rows()) {
            let is_open = matches!(standing, Standing::Awaited { since, .. } if since >= now.last_rows());
            let own = self.strictest_restore(now).map(|(_, own)| takes_refresh(&own));
            if is_open && own < Some(takes_refresh(&standing)) {
                self.restores.insert(name, standing);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_store::Position;
    use trefoil_store::recovery::{Due, Lost};

    use super::*;

    #[test]
    fn one_party_can_neither_make_up_a_loss_nor_tell_half_of_one() {
        let loss =
            |change| Loss { time_s: 1, change, snapshot: Position { number: 2, ..Position::default() } };
        let (list, end) = (loss(Lost::List("out".into())), loss(Lost::Withdrawal("out".into())));
        let knowing = |losses: &[&Loss]| Knowledge {
            losses: losses.iter().copied().cloned().collect(),
            ..Knowledge::default()
        };
        let (whole, half, nothing) = (knowing(&[&list, &end]), knowing(&[&end]), knowing(&[]));
        assert_eq!(Knowledge::common_to([&whole, &whole]), whole);
        for peers in [[&whole, &half], [&half, &whole], [&whole, &nothing], [&nothing, &whole]] {
            assert_eq!(Knowledge::common_to(peers), nothing);
        }
    }

    #[test]
    fn one_party_cannot_turn_a_refresh_that_is_due_into_a_statement() {
        let awaiting = |may_confirm| Knowledge {
            restore: Some((Digest([1; 32]), Standing::Awaited { since: 0, may_confirm })),
            ..Knowledge::default()
        };
        let (mut record, now) = (HospitalRecord::default(), Situation::default());
        record.learn_from([&awaiting(true), &Knowledge::default()], &now);
        assert_eq!(record.dues(&now), [Due::ConfirmOrRefresh].into());
        record.learn_from([&awaiting(true), &awaiting(false)], &now);
        record.learn_from([&awaiting(true), &Knowledge::default()], &now);
        assert_eq!(record.dues(&now), [Due::Refresh].into());
    }
}
