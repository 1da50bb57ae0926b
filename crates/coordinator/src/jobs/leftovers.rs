//! What jobs leave in the scratch space when a coordinator crashes.
//!
//! Checkpoints are shares of rows. They stay for a while, since the job may be opened again, but never longer than the
//! shares that they were computed from. So a job notes its [`Footprint`] beside its first checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trefoil_protocol::job::{JobId, JobSpec, Sink};
use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_store::{Folder, Scratch, StoreError, decode, encode};

use super::Jobs;

const FOOTPRINT: &str = "footprint";
/// Scratch files are deleted once their job has not been open for one to two such periods.
const SWEEP_PERIOD: Duration = MAX_OUTAGE;
/// Files without a footprint are either a plan whose job is about to be opened, or were written after their job's end.
const OPENING_TIMEOUT: Duration = Duration::from_secs(20);

/// The folders that a job reads and writes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Footprint {
    pub reads: BTreeSet<Folder>,
    pub writes: Option<Folder>,
}

impl Footprint {
    pub(super) fn of(spec: &JobSpec) -> Self {
        let reads = spec.datasets.iter().filter(|it| !it.chunks.is_empty()).map(|it| it.folder).collect();
        let writes = match spec.sink {
            Sink::Store(folder) => Some(folder),
            Sink::Return => None,
        };
        Self { reads, writes }
    }

    /// If it fails, a crash costs the job its checkpoints.
    pub(super) async fn write(self, scratch: Scratch, job: JobId) -> Result<(), StoreError> {
        scratch.put(&job.to_string(), FOOTPRINT, vec![encode(&self).into()]).await
    }
}

/// The jobs that have files but no footprint, and since when.
#[derive(Default)]
pub(crate) struct Unmarked(BTreeMap<String, Instant>);

impl Jobs {
    /// Deletes the files of the jobs that are not open, and that `is_obsolete` says nobody can carry on.
    pub(crate) async fn delete_obsolete(
        &self,
        Unmarked(unmarked): &mut Unmarked,
        is_obsolete: impl Fn(&Footprint) -> bool,
    ) -> Result<(), StoreError> {
        let closed = self.not_open(self.scratch.jobs().await?);
        unmarked.retain(|job, _| closed.contains(job));
        for job in closed {
            let footprint = match self.scratch.get(&job, FOOTPRINT).await {
                Ok(bytes) => decode::<Footprint>(&bytes),
                Err(_) if self.scratch.lacks(&job, FOOTPRINT, 1).await => None,
                Err(error) => return Err(error),
            };
            let may_delete = match footprint {
                Some(footprint) => is_obsolete(&footprint),
                None => unmarked.entry(job.clone()).or_insert_with(Instant::now).elapsed() > OPENING_TIMEOUT,
            };
            if may_delete {
                self.scratch.delete_job(&job).await?;
            }
        }
        Ok(())
    }

    /// Deletes the files of the jobs that nobody has opened again, for ever.
    pub(super) async fn sweep_scratch(&self) {
        let mut unclaimed = Vec::new();
        loop {
            let found = self.scratch.jobs().await.ok();
            self.left_behind.lock().clone_from(&found);
            let (old, new): (Vec<_>, _) =
                self.not_open(found.unwrap_or_default()).into_iter().partition(|job| unclaimed.contains(job));
            for job in old {
                if let Err(error) = self.scratch.delete_job(&job).await {
                    tracing::warn!(job, %error, "cannot delete scratch files");
                }
            }
            unclaimed = new;
            tokio::time::sleep(SWEEP_PERIOD).await;
        }
    }

    fn not_open(&self, mut jobs: Vec<String>) -> Vec<String> {
        let open = self.job_table.lock().job_names();
        jobs.retain(|job| !open.contains(job));
        jobs
    }
}
