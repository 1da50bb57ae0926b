//! Which checkpoints stay in the workers' memory too.
//!
//! Each piece that a task takes from S3 costs three requests, and one exchange of a large sort has a million. So where
//! memory is short, it goes first to the outputs that are read in many pieces.

use trefoil_protocol::summary::{GraphSummary, TaskIndex};

use crate::admission::Grant;
use crate::fleet::Fleet;
use crate::job::Job;

/// A stage's outputs are *scattered* if they are read in more pieces than this.
const MANY_PIECES: usize = 200_000;

/// How a job's outputs are read.
#[derive(Default)]
pub struct Pieces {
    /// For each stage.
    pub is_scattered: Vec<bool>,
    /// Those of the two largest such stages: one is read while the next is made.
    scattered_bytes: u64,
}

impl Pieces {
    pub fn of(summary: &GraphSummary) -> Self {
        let mut pieces = vec![0; summary.stages.len()];
        summary
            .tasks
            .iter()
            .flat_map(|task| &task.inputs)
            .for_each(|&input| pieces[summary.tasks[input].stage] += 1);
        let is_scattered = Vec::from_iter(pieces.iter().map(|&pieces| pieces > MANY_PIECES));
        let scattered = summary.stages.iter().zip(&is_scattered).filter(|(_, is)| **is);
        let mut bytes =
            Vec::from_iter(scattered.map(|(stage, _)| stage.tasks.len() as u64 * stage.cost.output_bytes));
        bytes.sort_unstable();
        Self { is_scattered, scattered_bytes: bytes.iter().rev().take(2).sum() }
    }
}

/// Where an attempt's outputs will be. See [`trefoil_protocol::schedule::Placement`].
pub struct Keeping {
    pub checkpoint: bool,
    pub cached: bool,
}

/// The memory that is left for one job's checkpoints.
#[derive(Default)]
pub struct CacheRoom {
    usual_bytes: u64,
    scattered_bytes: u64,
}

impl CacheRoom {
    pub fn of<'a>(job: &Job, all: impl Iterator<Item = &'a Job> + Clone, fleet: &Fleet) -> Self {
        let room = cache_bytes(job, fleet);
        if room == 0 {
            return Self::default();
        }
        let taken: u64 = all.clone().map(Job::cached_bytes).sum();
        let in_s3 = all.filter(|job| fleet.has_remote_store() && job.checkpoints_all() && !job.finished);
        let awaited: u64 =
            in_s3.map(|job| job.pieces.scattered_bytes.saturating_sub(job.cached_scattered_bytes())).sum();
        let most = if fleet.has_remote_store() { room.max(fleet.long_jobs_bytes()) } else { room };
        // Beside S3 a cached checkpoint is worth more than another job's room.
        let spare =
            job.grant.filter(|_| !fleet.has_remote_store()).map_or(u64::MAX, |grant| grant.spare_bytes);
        Self {
            usual_bytes: room.min(most.saturating_sub(awaited)).saturating_sub(taken).min(spare),
            scattered_bytes: most.saturating_sub(taken).min(spare),
        }
    }

    /// Decides where the outputs of a new attempt at `task` will be, and takes room for them.
    pub fn keep(&mut self, job: &mut Job, task: TaskIndex, grant: &Grant, fleet: &Fleet) -> Keeping {
        let summary = job.summary().clone();
        let checkpoint = grant.checkpoints(job, task);
        let is_read = summary.tasks[task].first_reader.is_some();
        let is_scattered = job.pieces.is_scattered[summary.tasks[task].stage];
        let cached =
            checkpoint && is_read && self.take(summary.stage_of(task).cost.output_bytes, is_scattered);
        job.has_outgrown_memory |= checkpoint && is_read && !cached && !fleet.has_remote_store();
        let checkpoint = checkpoint && !(cached && job.is_between_cuts(task));
        Keeping { checkpoint, cached }
    }

    /// Takes room for one task's outputs, if there is any.
    fn take(&mut self, bytes: u64, is_scattered: bool) -> bool {
        let fits = bytes < if is_scattered { self.scattered_bytes } else { self.usual_bytes };
        if fits {
            self.usual_bytes = self.usual_bytes.saturating_sub(bytes);
            self.scattered_bytes -= bytes;
        }
        fits
    }
}

/// How much of all checkpoints may stay in memory too, for `job` to add to them.
///
/// That saves little if the stores are folders, and the room is better used to work in. A read from S3 is slow, so
/// there it gets most of the room, unless it could hold only a small part of the job's checkpoints.
/// Beside folders, a merge whose outputs all fit gets that room too, since it then writes only its [cuts](crate::cuts).
fn cache_bytes(job: &Job, fleet: &Fleet) -> u64 {
    let spare = fleet.long_jobs_bytes().saturating_sub(job.size.peak_working_bytes);
    if !job.checkpoints_all() || job.size.peak_output_bytes > fleet.memory_bytes() {
        0
    } else if fleet.has_remote_store() {
        spare.max(fleet.memory_bytes() / 12 * 5)
    } else if job.summary().is_merge
        && !job.has_outgrown_memory
        && job.size.peak_output_bytes <= fleet.outputs_bytes(true)
    {
        spare.max(fleet.outputs_bytes(true))
    } else {
        spare
    }
}
