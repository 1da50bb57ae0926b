//! When the batches that a refresh has superseded may go. `crates/store/README.md` has the argument.
//!
//! They go by an entry of the log, so the parties agree on which batches a list of patients still has to reach. Each party
//! signs that entry only if its own leases, and the backups that it hears of, allow it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use trefoil_store::backup::Inventory;
use trefoil_store::upload::Failure;
use trefoil_store::{BatchKind, BatchName};
use trefoil_wire::PARTIES;

use super::Ledger;
use super::merge::Commit;
use super::parties::Request;

/// Each takes only its name in the entry.
const DISCARDED_PER_ENTRY: usize = 4096;

impl Ledger {
    pub(super) fn has_superseded_batches(&self) -> bool {
        self.log.history().superseded_batches().next().is_some()
    }

    /// The superseded batches from which no snapshot can have to be made again, each with the number of its refresh.
    /// A `lost` list is among them once a person has given its patients in another.
    fn unneeded_batches(&self, lost: &BTreeSet<BatchName>) -> BTreeMap<BatchName, u64> {
        let replaced = BTreeSet::from_iter(lost.iter().filter(|it| self.is_replaced_list(it)));
        // A party votes for a lease only under a pin. So in this order none is missed.
        let (pinned, mut origins) = (self.pinned_before(u64::MAX), self.saved_origins());
        let history = self.log.history();
        origins.extend(pinned.into_iter().map(|number| history.origin_of(number)));
        let superseded = || history.superseded_batches();
        let lists = superseded().flat_map(|(batch, _)| history.lists_to_erase_from(batch));
        let lists = BTreeSet::from_iter(lists.map(|list| &list.name));
        let unneeded = superseded().filter(|(batch, _)| match batch.kind {
            BatchKind::Patients => !lists.contains(&batch.name) || replaced.contains(&batch.name),
            _ => !origins.iter().any(|&origin| history.was_in(&batch.name, origin)),
        });
        unneeded.map(|(batch, refresh)| (batch.name.clone(), refresh)).collect()
    }

    /// Those of these `snapshots` that any two backups would give back, or a later one. None if a party cannot tell.
    async fn backed_up(self: &Arc<Self>, mut snapshots: BTreeSet<u64>) -> BTreeSet<u64> {
        let asking = (0..PARTIES).map(|party| self.ask::<Option<Inventory>>(party, &Request::Backup));
        let Ok(backups) = try_join_all(asking).await else { return BTreeSet::new() };
        let (backups, history) = (Vec::from_iter(backups.into_iter().flatten()), self.log.history());
        snapshots.retain(|&number| {
            backups.iter().all(|one| backups.iter().all(|other| one.gives_back_with(other, &history, number)))
        });
        snapshots
    }
}

impl Commit {
    /// The batches that this party would discard now. A lost one helps no backup, and would keep each from being whole.
    /// Nor does one help whose patients a lost list has yet to take out.
    pub(super) async fn discardable(self: &Arc<Self>) -> Result<BTreeSet<BatchName>, Failure> {
        self.ledger.await_caught_up().await?;
        self.ledger.records().await_caught_up().await?;
        if !self.ledger.has_superseded_batches() {
            return Ok(BTreeSet::new());
        }
        let lost = self.repair.batches_lost_anywhere().await;
        let unneeded = self.ledger.unneeded_batches(&lost);
        if unneeded.is_empty() {
            return Ok(BTreeSet::new());
        }
        let backed_up = self.ledger.backed_up(unneeded.values().copied().collect()).await;
        let history = self.ledger.log.history();
        let has_lost_list = |name: &BatchName| {
            let mut lists =
                history.batch(name).into_iter().flat_map(|(it, _)| history.lists_to_erase_from(it));
            lists.any(|list| lost.contains(&list.name))
        };
        let may_go = |(name, refresh): &(&BatchName, &u64)| {
            backed_up.contains(refresh) || lost.contains(name) || has_lost_list(name)
        };
        Ok(unneeded.iter().filter(may_go).map(|(name, _)| name.clone()).collect())
    }

    /// For the proposer: as many as one entry takes, of those that all three parties would discard.
    pub(super) async fn discardable_everywhere(self: &Arc<Self>) -> Vec<BatchName> {
        if !self.ledger.has_superseded_batches() {
            return Vec::new();
        }
        let mut names = self.discardable().await.unwrap_or_default();
        for peer in self.ledger.peers() {
            if !names.is_empty() {
                names = &names & &self.ledger.ask(peer, &Request::Discardable).await.unwrap_or_default();
            }
        }
        names.into_iter().take(DISCARDED_PER_ENTRY).collect()
    }

    /// Fails unless this party would discard these batches, each once.
    pub(super) async fn check_discardable(self: &Arc<Self>, names: &[BatchName]) -> Result<(), Failure> {
        let allowed = self.discardable().await?;
        if names.is_sorted_by(|one, next| one < next) && names.iter().all(|name| allowed.contains(name)) {
            return Ok(());
        }
        Err(Failure::Unavailable(
            "a merge was proposed that would discard a batch which is still needed".into(),
        ))
    }
}
