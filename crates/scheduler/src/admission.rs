//! Whether a job may begin or grow, and where it keeps the outputs that wait for their readers.
//!
//! Outputs wait in the workers' memory, and only those that do not fit there go to the store. A job is *promised* the most
//! that it will yet hold. A promise binds the jobs that are later in line, and no earlier one: that may take any room which
//! is not in use. So the first job in line can always finish, and then the next, and nobody waits for a large job's later peak.
//! A query's cuts have only the room that is promised to nobody, and give it back when somebody needs it.
//!
//! **The invariant.** A job that has begun waits only for room that running jobs hold. Every other rule applies before admission.

use trefoil_protocol::schedule::Capacity;
use trefoil_protocol::summary::{GraphSummary, TaskIndex};

use crate::fleet::Fleet;
use crate::job::Job;
use crate::waves;

/// A stage's outputs are *scattered* if they are read in more pieces than this. Each piece that a task takes from S3 costs
/// three requests, and one exchange of a large sort has a million. So these are the last to go to the store.
const MANY_PIECES: usize = 200_000;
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
    /// For each stage, the most that waits while its own outputs do; and the most of that which is scattered.
    lifetime_peak_bytes: Vec<[u64; 2]>,
    is_scattered: Vec<bool>,
    /// Outputs beyond so many bytes are better in the store, since its tasks need the memory.
    useful_bytes: u64,
}

impl Profile {
    pub fn of(summary: &GraphSummary) -> Self {
        let (waiting_bytes, last_readers) = (summary.waiting_bytes(), summary.last_readers());
        let (stages, mut pieces) = (0..waiting_bytes.len(), vec![0; waiting_bytes.len()]);
        summary
            .tasks
            .iter()
            .flat_map(|task| &task.inputs)
            .for_each(|&it| pieces[summary.tasks[it].stage] += 1);
        let is_scattered = Vec::from_iter(pieces.into_iter().map(|pieces: usize| pieces > MANY_PIECES));
        let mut scattered_bytes = vec![0; stages.len()];
        for (number, stage) in summary.stages.iter().enumerate().filter(|(it, _)| is_scattered[*it]) {
            let bytes = stage.tasks.len() as u64 * stage.cost.output_bytes;
            scattered_bytes[number..=last_readers[number]].iter_mut().for_each(|sum| *sum += bytes);
        }
        let peak = |bytes: &[u64]| bytes.iter().copied().fold(0, u64::max);
        let lifetime_peaks = |stage: usize| {
            let [all, scattered] =
                [&waiting_bytes, &scattered_bytes].map(|it| peak(&it[stage..=last_readers[stage]]));
            [all, scattered.min(all)]
        };
        Self {
            later_peak_bytes: stages.clone().map(|stage| peak(&waiting_bytes[stage..])).collect(),
            lifetime_peak_bytes: stages.map(lifetime_peaks).collect(),
            waiting_bytes,
            is_scattered,
            useful_bytes: u64::MAX,
        }
    }

    pub fn leave_memory_to_tasks(&mut self, summary: &GraphSummary, fleet: &Fleet) {
        let best_bytes = waves::best_outputs_bytes(summary, &self.waiting_bytes, fleet);
        // A worker runs a task of any size that it takes at all, so the outputs there must leave it room.
        let task_bytes = summary.stages.iter().map(|stage| stage.cost.working_bytes).fold(0, u64::max);
        let worker_bytes = fleet.smallest_worker_bytes();
        let share =
            Capacity::with_spare(worker_bytes).saturating_sub(task_bytes) as f64 / worker_bytes.max(1) as f64;
        let room_bytes = if share < 1.0 { (share * fleet.long_jobs_bytes() as f64) as u64 } else { u64::MAX };
        self.useful_bytes = best_bytes.min(room_bytes);
    }

    pub fn peak_bytes_from(&self, stage: usize) -> u64 {
        self.later_peak_bytes.get(stage).copied().unwrap_or(0)
    }
}

/// Where a job that has been admitted keeps its outputs. It is worked out afresh in each pass.
#[derive(Clone, Copy)]
pub struct Grant {
    /// Outputs beyond so many bytes go to the store.
    pub memory_bytes: u64,
    /// The room in the store for its cuts.
    pub cut_bytes: u64,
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
        let useful_bytes = own_bytes.min(job.profile.useful_bytes);
        let memory_bytes = match job.is_background() {
            true => background_memory_bytes(job, now.memory.min(useful_bytes), fleet),
            false => in_the_end.memory.min(useful_bytes.max(peak_bytes.saturating_sub(in_the_end.store))),
        };
        let spilled_bytes = peak_bytes.saturating_sub(memory_bytes).max(job.held.store);
        let stored =
            others.clone().map(|other| promise(other).store + other.cuts.bytes).chain([spilled_bytes]);
        let stored_bytes = stored.fold(0, u64::saturating_add);
        let cut_bytes = fleet.store_room_bytes().saturating_sub(stored_bytes);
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
            cut_bytes: if job.is_background() {
                background_cut_bytes(job, stored_bytes, fleet)
            } else {
                cut_bytes
            },
            max_waiting_bytes: room_bytes.max(job.held.total()),
            fits: peak_bytes <= room_bytes,
            awaits_lull,
        }
    }

    /// Whether there is room for the outputs that will wait at the stage of `task`, and the job's cuts keep up.
    pub fn allows(&self, job: &Job, task: TaskIndex) -> bool {
        job.profile.waiting_bytes[job.summary().tasks[task].stage] <= self.max_waiting_bytes
            && !job.cuts.are_behind
    }

    /// Whether the outputs of `task` go to the store. All stages that wait at a peak give up the same part of their tasks.
    pub fn spills(&self, job: &Job, task: TaskIndex) -> bool {
        let (summary, place) = (job.summary(), job.summary().task(task));
        let [all, scattered] = job.profile.lifetime_peak_bytes[place.stage];
        let (bytes, among) = if job.profile.is_scattered[place.stage] {
            (scattered, scattered)
        } else {
            (all, all - scattered)
        };
        let stored_share = bytes.saturating_sub(self.memory_bytes) as f64 / among.max(1) as f64;
        (place.chunk + 1) as f64 <= stored_share * summary.stage_of(task).tasks.len() as f64
    }
}

/// A check or a merge never waits for memory, and takes what is free. If its outputs do not fit in that anyway, and the stores
/// are folders, they have only what its tasks leave: a folder is soon read.
fn background_memory_bytes(job: &Job, free_bytes: u64, fleet: &Fleet) -> u64 {
    let free_bytes = free_bytes.min(fleet.outputs_bytes(true));
    let spare_bytes = fleet.long_jobs_bytes().saturating_sub(job.size.peak_working_bytes);
    let least_bytes = if fleet.has_remote_store() { fleet.lane_outputs_bytes() } else { 0 };
    if job.peak_bytes_left() <= free_bytes {
        free_bytes
    } else {
        free_bytes.min(spare_bytes.max(least_bytes))
    }
}

/// The cuts of a check or a merge have all that the disk has left, beside what is `taken` and its timelines. A cut stays until its
/// readers have ended, so one in that room would keep them from ever ending.
fn background_cut_bytes(job: &Job, taken_bytes: u64, fleet: &Fleet) -> u64 {
    // A party stores one of its two shares for two chunks in three, or for three in four if they are few.
    let timeline_bytes = if job.summary().is_merge { job.unsettled_final_bytes() / 8 * 3 } else { 0 };
    fleet.store_free_bytes().saturating_sub(timeline_bytes).saturating_sub(taken_bytes)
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
