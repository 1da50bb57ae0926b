//! How much memory a job's outputs should leave to its tasks.
//!
//! Tasks that lack memory run in waves, and each wave pays for all rounds again while links and processors idle. Where that
//! costs more than the store does, outputs go there though they would fit.

use std::time::Duration;

use trefoil_protocol::summary::{GraphSummary, StageSummary};

use crate::fleet::Fleet;
use crate::job::Size;

/// Laying a byte out, hashing, writing and reading it is as much work as so many products.
const WORK_PER_BYTE: u64 = 6;
/// A byte crosses a link so many times on its way to S3 and back. Each is as much work as the gates that send a byte.
const REMOTE_CROSSINGS: u64 = 4;
const WORK_PER_SENT_BYTE: u64 = 10;
/// The estimates are rough, so outputs stay in memory unless the job is this many times as quick without.
const LEAST_GAIN: f64 = 1.2;
const STEPS: u64 = 8;

/// How long it keeps the workers busy to write so many bytes to the store, and to read them again.
pub fn time_to_store(bytes: u64, fleet: &Fleet) -> Duration {
    let sent_bytes = if fleet.has_remote_store() { REMOTE_CROSSINGS * bytes } else { 0 };
    let work = WORK_PER_BYTE * bytes + WORK_PER_SENT_BYTE * sent_bytes;
    fleet.time_busy(&Size { work, sent_bytes, ..Size::default() })
}

/// The most memory that the outputs of a long job should take, of which so many bytes wait at each stage.
pub fn best_outputs_bytes(summary: &GraphSummary, waiting_bytes: &[u64], fleet: &Fleet) -> u64 {
    let time_with = |outputs_bytes: u64| {
        let of_stage = |(StageSummary { tasks, cost }, &waiting_bytes): (&StageSummary, &u64)| {
            let (tasks, kept_bytes) = (tasks.len() as u64, waiting_bytes.min(outputs_bytes));
            let stored_share = (waiting_bytes - kept_bytes) as f64 / waiting_bytes.max(1) as f64;
            // The outputs that stay in memory are counted already.
            let task_bytes = cost.working_bytes as f64 - (1.0 - stored_share) * cost.output_bytes as f64;
            let at_once = fleet.long_jobs_bytes().saturating_sub(kept_bytes) as f64 / task_bytes.max(1.0);
            let waves = (tasks as f64 / at_once.max(1.0)).max(1.0);
            let size =
                Size { work: tasks * cost.work, sent_bytes: tasks * cost.sent_bytes, ..Size::default() };
            fleet.time_busy(&size).max(fleet.task_time(*cost).mul_f64(waves))
                + time_to_store(tasks * cost.output_bytes, fleet).mul_f64(stored_share)
        };
        summary.stages.iter().zip(waiting_bytes).map(of_stage).sum::<Duration>()
    };
    let most_bytes = fleet.outputs_bytes(true);
    let best = (0..STEPS).rev().map(|step| most_bytes / STEPS * step).min_by_key(|&bytes| time_with(bytes));
    best.filter(|&bytes| time_with(bytes).mul_f64(LEAST_GAIN) < time_with(most_bytes)).unwrap_or(u64::MAX)
}
