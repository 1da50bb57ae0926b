//! Whether a job may begin, and where it keeps the outputs that wait for their readers.

use std::time::Duration;

use crate::fleet::{Fleet, WORKING_BYTES_PER_CORE};
use crate::job::{Job, Size};

/// The bounds of [`time_at_risk`].
const MIN_TIME_AT_RISK: Duration = Duration::from_secs(10);
const MAX_TIME_AT_RISK: Duration = Duration::from_secs(60);
/// Laying a byte out, hashing, writing and reading it is as much work as so many products.
const CHECKPOINT_WORK_PER_BYTE: u64 = 6;
/// Faults are rare, so checkpoints pay only in a query that lasts this many times as long as they take.
const CHECKPOINT_PAYBACK: u32 = 25;
/// A merge whose outputs are smaller than this checkpoints them, since that costs next to nothing. Otherwise faults
/// that come faster than a whole merge would keep uploads waiting for as long as they last.
const SMALL_MERGE_BYTES: u64 = 32 << 20;
/// The shares of the workers' memory for the outputs of short jobs, and of long ones, that do not checkpoint.
const SHORT_OUTPUTS_SHARE: f64 = 0.5;
const LONG_OUTPUTS_SHARE: f64 = 0.2;

/// The share of the smallest worker's memory for the plans of short queries, and again for those of long ones.
const PLANS_SHARE: f64 = 0.125;

/// Where a job's outputs wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Storage {
    Memory,
    Checkpoints,
}

/// Where `job` should keep its outputs, or `None` if it has to wait until some of the `others` have ended.
pub fn admit<'a>(job: &Job, others: impl Iterator<Item = &'a Job> + Clone, fleet: &Fleet) -> Option<Storage> {
    let needed = job.size.peak_output_bytes;
    let in_memory =
        promised_bytes(others.clone().filter(|it| it.is_long() == job.is_long()), Storage::Memory);
    let in_store = promised_bytes(others, Storage::Checkpoints);
    let memory_room = room_for_outputs(job, fleet);

    let has_memory = in_memory + needed <= memory_room;
    // A coordinator refuses a query that its store could never hold, and a merge has to be tried in any case.
    let has_store = in_store + needed <= fleet.store_room_bytes() || job.is_background();
    let prefers_store = fleet.time_alone(&job.size) > time_at_risk(job, fleet)
        || job.summary().is_merge && needed < SMALL_MERGE_BYTES
        || !has_memory && (job.is_long() || job.is_background() || needed > memory_room);
    if prefers_store && has_store {
        Some(Storage::Checkpoints)
    } else if has_memory {
        Some(Storage::Memory)
    } else if in_memory + in_store > 0 {
        None
    } else if needed <= fleet.memory_bytes() / 2 {
        Some(Storage::Memory)
    } else {
        Some(Storage::Checkpoints)
    }
}

/// The memory for the outputs of `job`, with those of the others of its kind.
fn room_for_outputs(job: &Job, fleet: &Fleet) -> u64 {
    let share = |share: f64| (share * fleet.memory_bytes() as f64) as u64;
    // Such a query is long as soon as cheaper ones arrive.
    let is_dear = fleet.time_alone(&job.size) > MIN_TIME_AT_RISK;
    match (job.is_background(), job.is_long() || is_dear) {
        (true, _) => share(LONG_OUTPUTS_SHARE),
        (false, true) => {
            let working_bytes = WORKING_BYTES_PER_CORE.saturating_mul(fleet.cores());
            share(LONG_OUTPUTS_SHARE).max(fleet.long_jobs_bytes().saturating_sub(working_bytes))
        }
        (false, false) => share(SHORT_OUTPUTS_SHARE),
    }
}

/// A job that would take longer than this alone, rounds and bandwidth included, checkpoints every task. A shorter one
/// makes again what a fault has lost.
fn time_at_risk(job: &Job, fleet: &Fleet) -> Duration {
    if job.is_background() {
        return MIN_TIME_AT_RISK;
    }
    let work = job.size.output_bytes.saturating_mul(CHECKPOINT_WORK_PER_BYTE);
    let checkpoints = fleet.time_busy(&Size { work, ..Size::default() });
    (checkpoints * CHECKPOINT_PAYBACK).clamp(MIN_TIME_AT_RISK, MAX_TIME_AT_RISK)
}

/// Whether the workers have room for the plan of `job`, beside those of the `others` that run. Any worker may have to
/// unpack them all. The largest is not counted, so that a plan of any size can run, and keeps no small one waiting.
pub fn has_room_for_plan<'a>(
    job: &Job,
    others: impl Iterator<Item = &'a Job> + Clone,
    fleet: &Fleet,
) -> bool {
    if job.has_begun() || job.is_background() || job.summary().has_small_plan() {
        return true;
    }
    let is_alike = |other: &Job| !other.is_background() && other.is_long() == job.is_long();
    let running = others.filter(|other| other.has_begun() && !other.finished && is_alike(other));
    let sizes = running.map(|other| other.summary().plan_bytes).chain([job.summary().plan_bytes]);
    let counted = sizes.clone().sum::<u64>() - sizes.max().unwrap_or(0);
    counted as f64 <= PLANS_SHARE * fleet.smallest_worker_bytes() as f64
}

/// Whether a job that keeps its outputs in memory has run so much longer than was expected that it should checkpoint
/// from now on.
pub fn has_outgrown_memory<'a>(job: &Job, others: impl Iterator<Item = &'a Job>, fleet: &Fleet) -> bool {
    job.storage == Some(Storage::Memory)
        && job.own_time() > time_at_risk(job, fleet)
        && promised_bytes(others, Storage::Checkpoints) + job.size.peak_output_bytes
            <= fleet.store_room_bytes()
}

fn promised_bytes<'a>(jobs: impl Iterator<Item = &'a Job>, storage: Storage) -> u64 {
    let running = jobs.filter(|job| job.storage == Some(storage) && !job.finished);
    running.map(|job| job.size.peak_output_bytes).sum()
}
