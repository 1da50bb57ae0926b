//! A query's charge to its researcher's budget, which is taken back if the query never runs.
//!
//! That happens when it meets a commit: the parties admit it on different snapshots, and the client sends it afresh.
//! No gate is computed without a worker of each party. So if this party has closed the job before giving any of its
//! tasks to a worker, nothing can have come of it, whatever the others say.

use std::sync::Arc;

use tokio::sync::watch;
use trefoil_protocol::audit::Output;
use trefoil_protocol::job::{JobError, JobId};
use trefoil_store::upload::Failure;

use crate::audit::Trail;
use crate::jobs::{Jobs, Prepared, View};

pub(super) struct Charge {
    trail: Arc<Trail>,
    output: Output,
    jobs: Jobs,
    job: JobId,
    /// Once the job has been opened.
    view: Option<watch::Receiver<View>>,
}

impl Charge {
    /// Charges for the `output` of `job`, if that is within `budget_bits` for any 24 hours.
    pub fn make(
        trail: Arc<Trail>,
        output: Output,
        budget_bits: Option<u64>,
        (jobs, job): (&Jobs, JobId),
    ) -> Result<Self, Failure> {
        trail.note_output(output.clone(), budget_bits)?;
        Ok(Self { trail, output, jobs: jobs.clone(), job, view: None })
    }

    /// Opens the job that was paid for.
    pub async fn open(&mut self, job: &Prepared) -> Result<watch::Receiver<View>, JobError> {
        Ok(self.view.insert(self.jobs.open(job).await?).clone())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let is_closed = self.jobs.close_unless_begun(self.job);
        if is_closed && self.view.as_ref().is_none_or(|view| !view.borrow().has_begun) {
            // An output of no bits is within any budget.
            _ = self.trail.note_output(Output { bits: 0, ..self.output.clone() }, None);
        }
    }
}
