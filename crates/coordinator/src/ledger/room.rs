//! Telling hospitals that the store or the catalog is full or down, where they would otherwise wait for a merge that cannot end.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::Instant;
use trefoil_ingest::Source;
use trefoil_store::upload::Failure;
use trefoil_store::{Batch, BatchKind, Dataset};

use super::POLL;
use super::intake::{PendingChange, Stage};
use super::uploads::Uploads;

pub(super) const MIB: u64 = 1 << 20;
pub(super) const OBSTACLE_AFTER: Duration = Duration::from_secs(30);

impl Uploads {
    /// Refuses a new batch if the store is known not to have room for it and for its merge.
    pub(super) async fn check_room(&self, batch: &Batch) -> Result<(), Failure> {
        let Some(free_bytes) = self.ledger.parts.jobs.scratch().free_bytes().await else { return Ok(()) };
        self.check_fit(batch, free_bytes).await
    }

    async fn check_fit(&self, batch: &Batch, free_bytes: u64) -> Result<(), Failure> {
        let newest = self.ledger.newest_known();
        let (schema, own) =
            (self.ledger.schema_of(&newest.manifest).await?, self.ledger.schema_of_batch(batch).await?);
        let old = Source { schema: &schema.version.schema, sizes: &newest.manifest.sizes };
        let new = Source { schema: &own.version.schema, sizes: &batch.manifest.sizes };
        // A first batch brings its schema with it.
        let target = if newest.manifest.rows() == 0 { new.schema } else { old.schema };
        let needed_bytes = batch.manifest.datasets.iter().map(least_bytes).sum::<u64>()
            + trefoil_ingest::room_for_merge(target, old, &[new]).peak_bytes();
        if needed_bytes > free_bytes {
            self.note_lack_of_room();
            let (free, needed) = (free_bytes / MIB, needed_bytes.div_ceil(MIB));
            return Err(Failure::Unavailable(format!(
                "its store has {free} MiB free, and the upload needs {needed}"
            )));
        }
        Ok(())
    }

    /// Lets `enter` list a batch, unless it is new and would take its hospital past the operator's quota of rows. An opt-out
    /// list counts only by itself, so a hospital that is at its quota can still withdraw patients.
    pub(super) fn within_quota<T>(
        &self,
        pending: &PendingChange,
        enter: impl FnOnce() -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let (Some(most), PendingChange::Add(batch)) = (self.ledger.parts.retention.hospital_rows, pending)
        else {
            return enter();
        };
        let (_counting, hospital) = (self.counting_rows.lock(), batch.name.hospital);
        let mut queue = self.ledger.intake.changes_of(hospital).0;
        queue.retain(|it| !matches!(it.stage, Stage::Failed(_)));
        if queue.iter().any(|it| it.pending.batch() == Some(batch)) {
            return enter();
        }
        let mut rows = BTreeMap::new();
        if batch.kind != BatchKind::Patients {
            let history = self.ledger.log.history();
            let queued = queue.iter().filter_map(|it| Some(&**it.pending.batch()?));
            let all =
                history.live_batches_of(hospital).chain(queued).filter(|it| it.kind != BatchKind::Patients);
            rows.extend(all.map(|it| (it.name.clone(), it.manifest.rows())));
            pending.taken_out(&history).iter().for_each(|name| _ = rows.remove(name));
        }
        rows.insert(batch.name.clone(), batch.manifest.rows());
        match rows.values().sum::<usize>() {
            all if all <= most => enter(),
            all => Err(Failure::Refused(format!(
                "hospital {hospital} would have {all} padded rows, and party {} takes {most} from each. Refresh to drop \
                 rows that have been updated or deleted, or ask its operator to raise `hospital_rows`",
                self.ledger.party
            ))),
        }
    }

    /// Has the collector free what it can, even at the price of an empty entry.
    pub(super) fn note_lack_of_room(&self) {
        self.ledger.custodian.lacks_room.store(true, Ordering::Relaxed);
    }

    /// Fails if no snapshot can be stored here at present, for a call that has `waited` so long.
    pub(super) fn check_writable(&self, waited: Duration) -> Result<(), Failure> {
        let faults = [
            (self.ledger.parts.term.is_failing(), "its catalog takes no writes"),
            (self.ledger.parts.jobs.lacks_store(), "its store does not answer"),
            (*self.refuses_writes.borrow(), "its store refuses writes, and may be full"),
        ];
        let fault = faults.into_iter().find(|(is_present, _)| *is_present);
        // A new call gets a try of its own: the cause may have gone.
        let obstacle =
            || self.ledger.parts.jobs.obstacle_to_uploads(waited).filter(|_| waited > OBSTACLE_AFTER);
        let why = fault.map(|(_, why)| why.to_owned()).or_else(obstacle);
        why.map_or(Ok(()), |why| Err(Failure::Unavailable(why)))
    }

    /// An auditor who has `waited` so long for a merge anew hears of the same obstacles as a hospital.
    pub(crate) async fn remerge(
        self: Arc<Self>,
        after: u64,
        waited: Duration,
    ) -> Result<Option<u64>, Failure> {
        *self.remerge_asked.lock() = Some(Instant::now());
        match self.commit.clone().remerge_for_auditor(after).await? {
            None => self.check_writable(waited).map(|()| None),
            made => Ok(made),
        }
    }

    /// Tries a write now and again while uploads or an auditor wait. A store that is only slow does not fail it.
    pub(super) async fn watch_writes(&self) -> Infallible {
        loop {
            let (_, longest_wait) = self.backlog();
            let auditor_waits =
                self.remerge_asked.lock().is_some_and(|asked| asked.elapsed() < OBSTACLE_AFTER);
            let written = if longest_wait > POLL || auditor_waits {
                self.ledger.parts.shares.test_writing("upload").await
            } else {
                Ok(())
            };
            let refusal = written.inspect_err(|error| tracing::warn!(%error, "the store refuses writes"));
            self.refuses_writes.send_replace(refusal.inspect_err(|_| self.note_lack_of_room()).is_err());
            tokio::time::sleep(POLL).await;
        }
    }
}

/// The least that a dataset takes at any party. Of each chunk's three shares one is written out, for two parties.
pub(super) fn least_bytes(dataset: &Dataset) -> u64 {
    (dataset.chunks.len() * 2 / 3 * dataset.size.object_bytes()) as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::cluster::{Cluster, SCHEMA};

    /// See journal/bugs/U19.
    #[tokio::test]
    async fn a_hospital_s_rows_stay_within_its_quota() {
        let mut cluster = Cluster::stopped(SCHEMA, trefoil_wire::Policy::Open);
        cluster.retention.hospital_rows = Some(600);
        let (cluster, people) = (cluster.started(), |first| Vec::from_iter(first..first + 130));
        cluster.upload(1, "first", &people(0)).await.unwrap();
        let refusal =
            cluster.upload(1, "second", &[people(200), people(400), people(600)].concat()).await.err();
        assert!(matches!(&refusal, Some(Failure::Refused(why)) if why.contains("takes 600")), "{refusal:?}");
        cluster.upload(2, "first", &[people(200), people(400)].concat()).await.unwrap();
        cluster.upload(1, "third", &[999]).await.unwrap();
    }

    #[tokio::test]
    async fn a_batch_is_put_off_if_the_disk_lacks_room_for_its_shares_or_for_its_merge() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let (ledger, mut batch) = (cluster.ledger(1), cluster.newest(1).await.change.added[0].clone());
        ledger.uploads.check_room(&batch).await.unwrap();

        let schema = ledger.schema_of(&batch.manifest).await.unwrap();
        batch.manifest.sizes = trefoil_ingest::batch_sizes(&schema.version.schema, &[1 << 24, 16]).unwrap();
        let (extent, visits) = (batch.manifest.sizes.table_groups[0], &mut batch.manifest.datasets[0]);
        (visits.size.rows, visits.chunks) = (extent.len, visits.chunks.repeat(extent.chunks));
        let shares_bytes = least_bytes(visits);
        for free_bytes in [0, shares_bytes * 3 / 2] {
            let refusal = ledger.uploads.check_fit(&batch, free_bytes).await;
            assert!(
                matches!(&refusal, Err(Failure::Unavailable(why)) if why.contains("the upload needs")),
                "{refusal:?}"
            );
        }
        ledger.uploads.check_fit(&batch, 10 * shares_bytes).await.unwrap();
    }
}
