//! Whether a job may begin or grow, and where it keeps the outputs that wait for their readers.
//!
//! Outputs wait in the workers' memory, and only those that do not fit there go to the store. A job is *promised* the most
//! that it will yet hold. A promise binds the jobs that are later in line, and no earlier one: that may take any room which
//! is not in use. So the first job in line can always finish, and then the next, and nobody waits for a large job's later peak.
//!
//! **The invariant.** A job that has begun waits only for room that running jobs hold. Every other rule applies before admission.

use std::time::Duration;

use trefoil_protocol::summary::{GraphSummary, TaskIndex};

use crate::cuts::SMALL_MERGE_BYTES;
use crate::fleet::Fleet;
use crate::job::{Job, Size};

/// A shorter job is not worth checkpointing, and any job is once it has run for the longer time.
const MIN_TIME_AT_RISK: Duration = Duration::from_secs(10);
const MAX_TIME_AT_RISK: Duration = Duration::from_secs(60);
/// Laying a byte out, hashing, writing and reading it is as much work as so many products.
const CHECKPOINT_WORK_PER_BYTE: u64 = 6;
/// Faults are rare, so checkpoints pay only in a query that lasts this many times as long as they take.
const CHECKPOINT_PAYBACK: u32 = 25;
/// A check or a merge whose outputs would take more of the memory than this checkpoints them all.
const BACKGROUND_OUTPUTS_SHARE: f64 = 0.2;
/// The share of the smallest worker's memory for the plans of short queries, and again for those of long ones.
const PLANS_SHARE: f64 = 0.125;

/// Bytes of outputs, in the workers' memory and in the store.
#[derive(Clone, Copy, Default)]
pub struct Space {
    pub memory: u64,
    pub store: u64,
}

impl Space {
    fn total(self) -> u64 {
        self.memory.saturating_add(self.store)
    }

    fn less(self, taken: Self) -> Self {
        Self {
            memory: self.memory.saturating_sub(taken.memory),
            store: self.store.saturating_sub(taken.store),
        }
    }
}

/// How much of a job's outputs wait at each of its stages, if those run in order.
#[derive(Default)]
pub struct Profile {
    waiting_bytes: Vec<u64>,
    /// For each stage, the most that waits at any time from then on.
    later_peak_bytes: Vec<u64>,
    /// For each stage, the most that waits while its own outputs do.
    lifetime_peak_bytes: Vec<u64>,
}

impl Profile {
    pub fn of(summary: &GraphSummary) -> Self {
        let waiting_bytes = summary.waiting_bytes();
        let peak =
            |(first, last): (usize, usize)| waiting_bytes[first..=last].iter().copied().fold(0, u64::max);
        let stages = 0..waiting_bytes.len();
        Self {
            later_peak_bytes: stages.clone().map(|stage| peak((stage, stages.end - 1))).collect(),
            lifetime_peak_bytes: summary.last_readers().into_iter().enumerate().map(peak).collect(),
            waiting_bytes,
        }
    }

    pub fn peak_bytes_from(&self, stage: usize) -> u64 {
        self.later_peak_bytes.get(stage).copied().unwrap_or(0)
    }
}

/// Where a job that has been admitted keeps its outputs. It is worked out afresh in each pass.
#[derive(Clone, Copy)]
pub struct Grant {
    /// Outputs beyond so many bytes go to the store.
    memory_bytes: u64,
    /// Whether they all do, so that a fault costs little.
    pub checkpoints_all: bool,
    /// The memory for outputs that is neither in use nor promised to a job that binds it.
    pub spare_bytes: u64,
    /// No task is placed in a stage at which more than this would wait.
    max_waiting_bytes: u64,
    /// Whether its peak fits beside the others.
    pub fits: bool,
    /// Whether it needs more than the lane has, and may not begin until nobody else needs that.
    pub awaits_lull: bool,
}

impl Grant {
    /// `is_ahead` says which other jobs' promises bind it, beside those of the earlier ones in line.
    pub fn of<'a>(
        job: &Job,
        others: impl Iterator<Item = &'a Job> + Clone,
        is_ahead: impl Fn(&Job) -> bool,
        fleet: &Fleet,
    ) -> Self {
        let others =
            others.filter(|other| other.grant.is_some() && !other.finished && !std::ptr::eq(job, *other));
        let binds = |other: &&Job| other.place_in_line() < job.place_in_line() || is_ahead(other);
        // It waits for the jobs that bind it, and makes do with what the others leave.
        let in_the_end = space_left(
            job,
            others.clone().filter(|other| !binds(other)).map(|other| (other, other.held)),
            fleet,
        );
        let taken =
            others.clone().map(|other| (other, if binds(&other) { promise(other) } else { other.held }));
        let now = space_left(job, taken, fleet);

        let peak_bytes = job.peak_bytes_left();
        let own_bytes = if job.is_confined() { fleet.lane_outputs_bytes() } else { u64::MAX };
        let checkpoints_all = job.grant.is_some_and(|grant| grant.checkpoints_all)
            || must_checkpoint(job, now.memory, fleet) && (peak_bytes <= now.store || job.is_background());
        let memory_bytes = match checkpoints_all {
            true => 0,
            false => in_the_end.memory.min(own_bytes.max(peak_bytes.saturating_sub(in_the_end.store))),
        };
        let store_bytes = if job.is_background() { u64::MAX } else { now.store };
        let mut room_bytes =
            if memory_bytes <= now.memory { memory_bytes.saturating_add(store_bytes) } else { now.memory };
        if others.clone().all(|other| job.has_begun() && !binds(&other)) {
            // Nothing would come of waiting. A coordinator refuses a query that could never fit.
            room_bytes = u64::MAX;
        }
        let is_beyond_lane = peak_bytes > own_bytes.saturating_add(in_the_end.store);
        let awaits_lull = is_beyond_lane && !job.has_begun() && !job.is_background() && !job.is_overdue;
        Self {
            memory_bytes,
            checkpoints_all,
            spare_bytes: now.memory.min(own_bytes).saturating_sub(job.held.memory),
            max_waiting_bytes: room_bytes.max(job.held.total()),
            fits: peak_bytes <= room_bytes,
            awaits_lull,
        }
    }

    /// Whether there is room for the outputs that will wait at the stage of `task`.
    pub fn allows(&self, job: &Job, task: TaskIndex) -> bool {
        job.profile.waiting_bytes[job.summary().tasks[task].stage] <= self.max_waiting_bytes
    }

    /// Whether the outputs of `task` go to the store. All stages that wait at a peak give up the same part of their tasks.
    pub fn checkpoints(&self, job: &Job, task: TaskIndex) -> bool {
        let (summary, place) = (job.summary(), job.summary().task(task));
        let peak_bytes = job.profile.lifetime_peak_bytes[place.stage];
        let stored_share = peak_bytes.saturating_sub(self.memory_bytes) as f64 / peak_bytes.max(1) as f64;
        self.checkpoints_all
            || (place.chunk + 1) as f64 <= stored_share * summary.stage_of(task).tasks.len() as f64
    }
}

/// What `job` could have if the others took so much. Short jobs have some memory that is beyond the long ones' reach.
fn space_left<'a>(job: &Job, taken: impl Iterator<Item = (&'a Job, Space)> + Clone, fleet: &Fleet) -> Space {
    let left_by = |only_long: bool| {
        let all = Space { memory: fleet.outputs_bytes(only_long), store: fleet.store_room_bytes() };
        taken
            .clone()
            .filter(|(other, _)| other.is_long() || !only_long)
            .map(|(_, space)| space)
            .fold(all, Space::less)
    };
    let left = left_by(false);
    Space { memory: left.memory.min(left_by(job.is_long()).memory), ..left }
}

/// The most that a job will yet hold.
fn promise(job: &Job) -> Space {
    let peak_bytes = job.peak_bytes_left();
    let memory = job.grant.map_or(0, |grant| grant.memory_bytes.min(peak_bytes));
    Space { memory: memory.max(job.held.memory), store: (peak_bytes - memory).max(job.held.store) }
}

/// Whether a job should checkpoint every task from now on. One that does not makes again what a fault has lost.
fn must_checkpoint(job: &Job, free_memory_bytes: u64, fleet: &Fleet) -> bool {
    let (needed, alone) = (job.size.peak_output_bytes, fleet.time_alone(&job.size));
    let is_resumed = job.grant.is_none() && job.has_checkpoints();
    if job.is_background() {
        let most = free_memory_bytes.min((BACKGROUND_OUTPUTS_SHARE * fleet.memory_bytes() as f64) as u64);
        return is_resumed
            || alone.max(job.own_time()) > MIN_TIME_AT_RISK
            || job.summary().is_merge && needed < SMALL_MERGE_BYTES
            || job.grant.is_none() && needed > most;
    }
    let work = job.size.output_bytes.saturating_mul(CHECKPOINT_WORK_PER_BYTE);
    let pays_from =
        (fleet.time_busy(&Size { work, ..Size::default() }) * CHECKPOINT_PAYBACK).max(MIN_TIME_AT_RISK);
    is_resumed || alone > pays_from || job.own_time() > pays_from.min(MAX_TIME_AT_RISK)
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
