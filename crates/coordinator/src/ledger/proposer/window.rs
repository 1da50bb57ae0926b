//! What does not wait for the end of the upload window: an opt-out list, and what it cannot do without.

use std::collections::BTreeSet;
use std::sync::Arc;

use trefoil_store::BatchKind;

use super::Admitted;
use crate::ledger::intake::{PendingChange, Stage};
use crate::ledger::merge::Commit;

/// Whether it is an opt-out list that goes in by itself, and not with a refresh.
pub(super) fn is_list(pending: &PendingChange) -> bool {
    matches!(pending, PendingChange::Add(it) if it.kind == BatchKind::Patients && it.refresh.is_none())
}

impl Commit {
    /// Those of the `admitted` changes that can go in although the others wait for the window.
    ///
    /// A list would make its hospital's waiting refresh fail, so that goes first. And a hospital that waits for an erasure
    /// waits for its own uploads too, since they may have the patients.
    pub(super) async fn urgent(self: &Arc<Self>, admitted: Vec<Admitted>) -> Vec<Admitted> {
        let (mut lists, mut others): (Vec<_>, Vec<_>) = admitted.into_iter().partition(|it| is_list(&it.2));
        let hospital_of = |(.., pending): &Admitted| pending.name().hospital;
        let mut refreshing = BTreeSet::from_iter(lists.iter().map(hospital_of));
        refreshing.retain(|&it| self.has_refresh_under_way(it));
        lists.retain(|it| !refreshing.contains(&hospital_of(it)));
        others.retain(|it| refreshing.contains(&hospital_of(it)) || self.is_waited_for(hospital_of(it), 0));
        lists.extend(others);
        lists.sort_by_key(|(since, ..)| *since);
        self.mergeable(lists).await
    }

    /// Whether the hospital has a batch of rows that is checked, and only waits for its merge.
    pub(in crate::ledger) fn has_waiting_upload(&self, hospital: u32) -> bool {
        let (changes, _) = self.ledger.intake.changes_of(hospital);
        let history = self.ledger.log.history();
        changes.iter().any(|it| {
            matches!((&it.stage, &it.pending), (Stage::Passed | Stage::Admitted(_), PendingChange::Add(_)))
                && it.is_advancing
                && !is_list(&it.pending)
                && !it.pending.is_settled_in(&history)
        })
    }

    fn has_refresh_under_way(&self, hospital: u32) -> bool {
        let (changes, _) = self.ledger.intake.changes_of(hospital);
        let history = self.ledger.log.history();
        let coming = changes.iter().filter(|it| {
            it.is_advancing && !matches!(it.stage, Stage::Failed(_)) && !it.pending.is_settled_in(&history)
        });
        let names = BTreeSet::from_iter(coming.clone().map(|it| it.pending.name()));
        // Half a refresh holds nothing back.
        coming
            .filter_map(|it| it.pending.refresh())
            .any(|it| it.batches(hospital).all(|name| names.contains(&name)))
    }
}
