//! The coordinator's own writes of shares, which no more outlast an erasure than a worker's do.

use std::convert::Infallible;
use std::sync::Arc;

use tokio::time::sleep;
use trefoil_store::{Folder, Object, ObjectId, StoreError};

use super::repair::has_object;
use super::{Ledger, POLL};

/// Each further one takes an erasure, or a loss of the store, in the middle of the write.
const MAX_TRIES: usize = 16;

impl Ledger {
    /// Stores an object of an upload or a repair, unless it is no longer wanted. Returns whether it has.
    pub(super) async fn store_share(&self, folder: Folder, object: &Object) -> Result<bool, StoreError> {
        for _ in 0..MAX_TRIES {
            // In this order, since an erasure revokes only the permits that were given before the object was doomed.
            let permit = self.parts.jobs.permit();
            if !self.may_store(&object.id_in(folder)) {
                return Ok(false);
            }
            match self.parts.shares.put_under(permit, folder, object).await {
                Err(StoreError::Revoked) => {
                    self.parts.jobs.renew_permit(Some(permit.name), self.parts.term.confirm()).await?
                }
                stored => return stored.map(|_| true),
            }
        }
        Err(StoreError::Revoked)
    }

    /// Whether it belongs to an upload or a merge that is under way, or to something in the log that is not to be erased.
    fn may_store(&self, id: &ObjectId) -> bool {
        // An upload and a part move to the log, so in this order none is missed.
        if self.intake.lists(id.folder) || self.merge_with_part(|set| has_object(set, id)).is_some() {
            return true;
        }
        let (read, history) = (self.in_use_with_withdrawn().pinned, self.log.history());
        let Folder::Timelines { snapshot: first, .. } = id.folder else {
            return history.is_current(id.folder);
        };
        (first..=history.head().number).rev().any(|number| {
            history.snapshot(number).is_some_and(|it| it.timelines().any(|set| has_object(set, id)))
                && (read.contains(&number) || history.erasure_of(number).is_none())
        })
    }

    /// After this, only the jobs that run now can begin a write, and this coordinator for what is still wanted.
    pub(super) async fn renew_permit(&self) -> Result<(), StoreError> {
        self.parts.jobs.renew_permit(None, self.parts.term.confirm()).await
    }

    /// Keeps a permit in the store, for the stored format that is in force.
    pub(super) async fn keep_permitted(self: &Arc<Self>) -> Infallible {
        let follow_format = async {
            let mut grown = self.log.subscribe();
            loop {
                let finalized = self.parts.finalized_format.now();
                if let Ok(schema) = self.schema_of(&self.newest_known().manifest).await {
                    self.parts.jobs.set_format(finalized.max(schema.format()));
                    tokio::select! {
                        _ = grown.changed() => {}
                        () = self.parts.finalized_format.await_after(finalized) => {}
                    }
                } else {
                    sleep(POLL).await;
                }
            }
        };
        tokio::join!(follow_format, self.parts.jobs.keep_permitted(|| self.parts.term.confirm())).1
    }
}

#[cfg(test)]
mod tests {
    use trefoil_client::files::Action;

    use super::*;
    use crate::ledger::tests::cluster::Cluster;

    /// See journal/bugs/S5504.
    #[tokio::test]
    async fn no_write_that_was_begun_before_an_erasure_brings_its_shares_back() {
        let ddl = "CREATE TABLE visits (person INT NOT NULL, hospital_id INT NOT NULL, note INT NOT NULL);
                   CREATE INDEX ON visits (person);";
        let cluster = Cluster::stopped(ddl, trefoil_wire::Policy::Open).started();
        cluster.correct(1, "a", Action::Insert("visits".into()), &[1, 2], None).await.unwrap();
        let (ledger, shares) = (cluster.ledger(0), cluster.shares(0));
        let objects = async || {
            let entry = cluster.log(0).await.pop().unwrap();
            let sets = [&entry.manifest.datasets[0], &entry.change.added[0].manifest.datasets[0]];
            let ids = sets.map(|set| set.object(0, 0));
            [
                (ids[0].folder, shares.get(&ids[0]).await.unwrap()),
                (ids[1].folder, shares.get(&ids[1]).await.unwrap()),
            ]
        };
        let erased = objects().await;
        cluster.correct(1, "list", Action::Withdraw, &[1], None).await.unwrap();
        let permit = ledger.parts.jobs.permit();
        trefoil_client::upload::await_erasure(&cluster.hospitals[&1], "list").await.unwrap();

        for (folder, object) in erased {
            assert!(matches!(shares.put_under(permit, folder, &object).await, Err(StoreError::Revoked)));
            assert!(!ledger.store_share(folder, &object).await.unwrap(), "a repair has written to {folder}");
            assert!(shares.list(folder).await.unwrap().is_empty());
        }
        for (folder, object) in objects().await {
            assert!(ledger.store_share(folder, &object).await.unwrap());
        }
    }
}
