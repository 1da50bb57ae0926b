//! The jobs in which a party has seen tampering.
//!
//! An alarm is kept in the catalog and in the store, and until then by the worker that raised it. It stands until the
//! party's own operator acknowledges it. Its job stays barred even then.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_protocol::job::JobId;
use trefoil_store::catalog::{Catalog, Term};
use trefoil_store::{Merge, Mirrored, StoreError, decode, encode};

use super::Jobs;
use crate::audit::now_s;

const PREFIX: &str = "alarms/";
/// The operator's list of jobs. Only the coordinator in charge writes the alarms themselves.
const ACKNOWLEDGED_KEY: &str = "acknowledged-alarms";
const MAX_ALARMS: usize = 4096;
const WRITE_PERIOD: Duration = Duration::from_millis(250);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Alarm {
    is_acknowledged: bool,
    raised_s: u64,
    job: JobId,
    why: String,
}

impl Alarm {
    fn describe(&self) -> String {
        format!("job {:?}: {}", self.job, self.why)
    }
}

impl Merge for Alarm {
    fn merge(&mut self, other: Self) {
        if other > *self {
            *self = other;
        }
    }
}

#[derive(Default)]
pub(super) struct Alarms {
    by_job: BTreeMap<JobId, Alarm>,
    /// Those of which something has been said since they were last stored.
    unstored: BTreeSet<JobId>,
}

impl Alarms {
    pub fn raise(&mut self, job: JobId, why: &str) {
        if !self.by_job.contains_key(&job) {
            tracing::error!(?job, why, "ALARM: tampering detected");
            let least_wanted = self.by_job.values().min_by_key(|it| (!it.is_acknowledged, it.raised_s));
            if let Some(old) = least_wanted.filter(|_| self.by_job.len() >= MAX_ALARMS).map(|it| it.job) {
                self.by_job.remove(&old);
                self.unstored.insert(old);
            }
            self.by_job
                .insert(job, Alarm { is_acknowledged: false, raised_s: now_s(), job, why: why.into() });
        }
        self.unstored.insert(job);
    }

    /// Why a job must never run again.
    pub fn bar_on(&self, job: JobId) -> Option<String> {
        Some(self.by_job.get(&job)?.why.clone())
    }

    /// The newest last.
    pub fn standing(&self) -> Vec<String> {
        let standing: BTreeSet<_> = self.by_job.values().filter(|it| !it.is_acknowledged).collect();
        standing.into_iter().map(Alarm::describe).collect()
    }

    fn acknowledge(&mut self, jobs: &[JobId]) {
        for job in jobs {
            if let Some(alarm) = self.by_job.get_mut(job).filter(|alarm| !alarm.is_acknowledged) {
                tracing::warn!(?job, "the operator has acknowledged an alarm");
                alarm.is_acknowledged = true;
                self.unstored.insert(*job);
            }
        }
    }
}

impl Jobs {
    /// Takes over the earlier coordinators' alarms. Returns the future that stores new ones, for ever.
    pub(crate) async fn open_alarms(
        &self,
        term: &Arc<Term>,
        store: &str,
    ) -> Result<impl Future<Output = ()> + use<>, StoreError> {
        let stored = Mirrored::<Alarm>::open(term.clone(), store, PREFIX).await?;
        self.job_table
            .lock()
            .alarms
            .by_job
            .extend(stored.all().into_values().map(|alarm| (alarm.job, alarm)));
        let (jobs, term) = (self.clone(), term.clone());
        Ok(async move {
            loop {
                tokio::time::sleep(WRITE_PERIOD).await;
                if let Err(error) = jobs.store_alarms(&stored, &term).await {
                    tracing::warn!(%error, "cannot store an alarm yet");
                }
            }
        })
    }

    async fn store_alarms(&self, stored: &Mirrored<Alarm>, term: &Term) -> Result<(), StoreError> {
        if self.job_table.lock().alarms.by_job.values().any(|alarm| !alarm.is_acknowledged) {
            let jobs =
                term.catalog().get(ACKNOWLEDGED_KEY).await?.and_then(|bytes| decode::<Vec<JobId>>(&bytes));
            self.job_table.lock().alarms.acknowledge(&jobs.unwrap_or_default());
        }
        let unstored = self.job_table.lock().alarms.unstored.clone();
        for job in unstored {
            let alarm = self.job_table.lock().alarms.by_job.get(&job).cloned();
            match alarm {
                Some(alarm) => stored.put(&job.to_string(), alarm).await?,
                None => stored.remove(&job.to_string()).await?,
            }
            let mut job_table = self.job_table.lock();
            job_table.alarms.unstored.remove(&job);
            job_table.confirm_alarm(job);
        }
        Ok(())
    }
}

/// For a party's operator: ends the alarms that its `catalog` has now, and no later one. Returns what they said.
pub async fn acknowledge(catalog: &dyn Catalog) -> Result<Vec<String>, StoreError> {
    let alarms = catalog.list(PREFIX).await?.into_iter().filter_map(|(_, bytes)| decode::<Alarm>(&bytes));
    let standing: BTreeSet<Alarm> = alarms.filter(|alarm| !alarm.is_acknowledged).collect();
    let jobs: Vec<JobId> = standing.iter().map(|alarm| alarm.job).collect();
    catalog.swap(&[], &[(ACKNOWLEDGED_KEY, Some(&encode(&jobs)))]).await?;
    Ok(standing.iter().map(Alarm::describe).collect())
}
