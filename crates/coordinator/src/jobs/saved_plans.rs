//! A query's large plan is kept among its job's scratch files, so that the next coordinator need not make it again.
//!
//! The file is named by a digest of all that the planner was given, and goes with the job. It holds nothing secret.
//! If it cannot be written or read, the query is planned again.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use trefoil_store::{Digest, decode, encode};
use trefoil_wire::stretched;

use super::{Jobs, OPENING_TIMEOUT, Prepared};

/// A plan is soon made again if it is smaller than this, and has taken less time.
const MIN_BYTES: usize = 1 << 20;
const MIN_TIME: Duration = Duration::from_secs(2);

/// What a plan was made from, and what else came of that.
#[derive(Serialize, Deserialize)]
pub(super) struct Origin {
    inputs: Digest,
    other_outputs: Vec<u8>,
}

impl Prepared {
    /// Has a plan that is large, or `took` long, saved when its job is opened.
    pub fn save_as(
        &mut self,
        inputs: impl FnOnce() -> Digest,
        other_outputs: &impl Serialize,
        took: Duration,
    ) {
        let origin = || Origin { inputs: inputs(), other_outputs: encode(other_outputs) };
        self.origin = (self.compressed.len() >= MIN_BYTES || took >= stretched(MIN_TIME)).then(origin);
    }
}

impl Jobs {
    pub(super) async fn save_plan(&self, job: &Prepared) {
        let Some(origin) = &job.origin else { return };
        let (folder, name, plan) = (job.id.to_string(), file_of(origin.inputs), Bytes::from(encode(job)));
        let parts = vec![Bytes::copy_from_slice(&checksum(&plan)), plan];
        if !matches!(
            timeout(stretched(OPENING_TIMEOUT), self.scratch.put(&folder, &name, parts)).await,
            Ok(Ok(()))
        ) {
            tracing::info!(job = ?job.id, "cannot save a plan for the next coordinator");
        }
    }

    /// The plan that an earlier coordinator has made from these inputs, and the planner's other outputs.
    pub(crate) async fn saved_plan<T: for<'a> Deserialize<'a>>(
        &self,
        inputs: Digest,
    ) -> Option<(Prepared, T)> {
        let find = async {
            for folder in self.scratch.jobs().await.ok()? {
                if let Ok(file) = self.scratch.get(&folder, &file_of(inputs)).await {
                    return Some(file);
                }
            }
            None
        };
        let file = timeout(stretched(OPENING_TIMEOUT), find).await.ok()??;
        let (_, plan) =
            file.split_first_chunk().filter(|(sum, plan)| checksum(&file.slice_ref(plan)) == **sum)?;
        let job: Prepared = decode(plan)?;
        let other_outputs = decode(&job.origin.as_ref().filter(|it| it.inputs == inputs)?.other_outputs)?;
        tracing::info!(job = ?job.id, "the last coordinator's plan is used");
        Some((job, other_outputs))
    }
}

fn checksum(plan: &Bytes) -> [u8; 32] {
    Digest::of("trefoil saved plan", plan).0
}

fn file_of(inputs: Digest) -> String {
    format!("planned-{inputs}")
}
