//! The permits under which jobs write shares. `crates/store/README.md` has the argument, under "Late writes".

use std::collections::HashMap;
use std::time::Duration;

use tokio::sync::watch;
use trefoil_protocol::job::JobId;
use trefoil_protocol::work::Fault;
use trefoil_store::{Permit, StoreError};

/// For so long a write waits for a new permit. A coordinator that has taken over has to plan the job first.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(30);

/// The last permit that a coordinator has given to each job.
#[derive(Default)]
pub struct Permits(HashMap<JobId, watch::Sender<Permit>>);

impl Permits {
    pub fn grant(&mut self, permit: Permit, jobs: Vec<JobId>) {
        // No attempt writes under the others, and a job that runs again is named again.
        self.0.retain(|_, sender| !sender.is_closed());
        jobs.into_iter().for_each(|job| _ = self.0.entry(job).or_default().send_replace(permit));
    }

    pub fn of(&mut self, job: JobId) -> JobPermit {
        JobPermit(self.0.entry(job).or_default().subscribe())
    }

    pub fn end(&mut self, which: impl Fn(&JobId) -> bool) {
        self.0.retain(|job, _| !which(job));
    }
}

/// One job's, as it is renewed.
#[derive(Clone)]
pub struct JobPermit(watch::Receiver<Permit>);

impl JobPermit {
    /// Runs `write`, and again whenever that has come too late for its permit and the job gets a new one.
    pub async fn write<T, F>(mut self, write: impl Fn(Permit) -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        loop {
            let permit = *self.0.borrow();
            let written = write(permit).await;
            if !matches!(written, Err(StoreError::Revoked)) {
                return written.map_err(Fault::store);
            }
            let renewal = self.0.wait_for(|new| new.name != permit.name);
            if !tokio::time::timeout(RENEWAL_TIMEOUT, renewal).await.is_ok_and(|new| new.is_ok()) {
                return Err(Fault::store(StoreError::Revoked));
            }
        }
    }
}
