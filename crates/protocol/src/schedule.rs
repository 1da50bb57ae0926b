//! What the scheduler and the three coordinators say to each other.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_wire::{PARTIES, mesh};

use crate::job::JobId;
use crate::links::ImpairedLink;
use crate::query::Wait;
use crate::summary::TaskIndex;

/// One run of one worker.
pub type WorkerId = mesh::Address;

/// The scheduler's name for an attempt. It only routes messages: an attempt's id comes from its three workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptName {
    pub task: TaskIndex,
    pub serial: u64,
}

impl AttemptName {
    /// What its messages on the mesh go by.
    pub fn tag(self, job: JobId) -> mesh::Tag {
        let digest = trefoil_store::Digest::of("trefoil line", &(job, self));
        *digest.0.first_chunk().expect("a digest is longer than a tag")
    }
}

/// An attempt: who runs it, and on which earlier attempts' outputs. Those need not exist yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub name: AttemptName,
    pub workers: [WorkerId; PARTIES],
    /// One for each task that this one reads from.
    pub inputs: Vec<AttemptName>,
    /// Whether the outputs go to the party's store as the attempt settles, or have been [saved](SchedulerCommand::Save) since.
    pub checkpoint: bool,
    /// Whether the worker has a checkpoint in its memory too, so that the store is read only if the worker is lost.
    pub cached: bool,
}

impl Placement {
    /// Whether the worker holds the outputs until the attempt is dropped.
    pub fn stays_in_memory(&self) -> bool {
        self.cached || !self.checkpoint
    }
}

/// How far an attempt has come at one party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Progress {
    /// It waits for its peers or its inputs.
    Placed,
    /// It has its inputs.
    Running,
    /// Its gates are done, and later attempts may compute on its outputs.
    Computed,
    /// It is verified, and so is every attempt that it depends on.
    Settled,
}

/// What a worker offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    pub cores: u32,
    /// For attempts and their outputs.
    pub memory_bytes: u64,
    /// What it can send to each other party, if that is known.
    pub link_mbit: Option<u32>,
}

impl Capacity {
    const SPARE_BYTES: u64 = 256 << 20;
    /// Only a task up to this size may need a worker's spare memory.
    const MAX_SPARE_TASK_BYTES: u64 = 2 << 30;

    /// What one task and the outputs that wait may take together, on a worker that offers so many `memory_bytes`. That is
    /// still within the bound that the manual states for its process.
    pub fn with_spare(memory_bytes: u64) -> u64 {
        memory_bytes.saturating_add(memory_bytes / 2 + Self::SPARE_BYTES)
    }

    /// The most memory that one task may need on this worker.
    pub fn max_task_bytes(self) -> u64 {
        self.memory_bytes.max(Self::with_spare(self.memory_bytes).min(Self::MAX_SPARE_TASK_BYTES))
    }
}

/// What a party's store offers for checkpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreRoom {
    /// For those of all queries together.
    pub bytes: u64,
    /// What its disk would have left without any checkpoint. That bounds the cuts of merges.
    pub free_bytes: u64,
    /// Whether it is S3, which is far slower to read than a folder.
    pub is_remote: bool,
}

impl StoreRoom {
    /// A folder that never fills.
    pub const UNBOUNDED: Self = Self { bytes: u64::MAX, free_bytes: u64::MAX, is_remote: false };
}

impl Default for StoreRoom {
    fn default() -> Self {
        Self::UNBOUNDED
    }
}

/// How a job stands among the others. It is the scheduler's advice, and changes nothing but speed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Priority {
    pub job: JobId,
    /// Jobs of rank 0 lead. Any other gets the processors and links that those of lower numbers leave.
    pub rank: u32,
    pub tier: Tier,
    /// Whether it is far more expensive than most queries. It then pushes nothing out of a cache.
    pub is_long: bool,
    /// Whether it should leave cores idle rather than slow a short job.
    pub stands_back: bool,
    /// What it waits for, if it has yet to be admitted.
    pub waits_for: Option<Wait>,
}

/// How far a job's threads lower their priority with the operating system. That lasts until their attempts end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tier {
    /// A short job of rank 0.
    Leader,
    /// A short job behind other short ones.
    Short,
    /// The most urgent of the long jobs, and any short one that it has passed.
    FirstLong,
    /// Any other long job.
    Last,
}

/// A worker that is connected to its coordinator.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Member {
    pub id: WorkerId,
    pub capacity: Capacity,
    /// It has missed heartbeats, and may yet come back.
    pub suspected: bool,
    /// It wants to stop or keeps failing, and gets new attempts only if its party has no other worker.
    pub draining: bool,
}

/// A job that a party has compiled, and its attempts that the party has already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opened {
    pub job: JobId,
    pub attempts: Vec<(Placement, Progress)>,
}

/// From a coordinator to the scheduler.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    /// First on each connection. It replaces all that the scheduler knew of the party.
    Hello {
        members: Vec<Member>,
        jobs: Vec<Opened>,
    },
    Heartbeat,
    /// Answers the scheduler's heartbeat that was sent at this time.
    Echo(Duration),
    Store(StoreRoom),
    Member(Member),
    /// Its connection has ended. It may come back, with all that it held.
    Gone(WorkerId),
    /// All of a worker's links that are not sound.
    Links(WorkerId, Vec<ImpairedLink>),
    /// Of the processor time that a worker's machine has lately asked for, the percentage that its host has given it.
    Served(WorkerId, u8),
    Opened(Opened),
    Closed(JobId),
    Progress(JobId, AttemptName, Progress),
    /// The attempt has broken off, or its outputs are lost.
    Failed(JobId, AttemptName),
    /// Whether a [`SchedulerCommand::Save`] has succeeded.
    Saved(JobId, AttemptName, bool),
    /// After a hello: for how long the party has had the job.
    Age(JobId, Duration),
    /// Whether the job waits for the party's store, which is down. For that job the party is then away.
    Starving(JobId, bool),
    /// More attempts of an open job, which a worker has brought late. They come before its [`Report::Member`].
    Brought(Opened),
    /// The worker of the attempt `reader` has got no answer from that of its `input`. [`Report::Failed`] follows.
    Unanswered {
        job: JobId,
        reader: AttemptName,
        input: AttemptName,
    },
}

/// From the scheduler to a coordinator, which checks each against its own plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SchedulerCommand {
    /// The jobs that all three parties have opened and can run; or `None` if a party is not connected, or has no worker.
    Heartbeat {
        active: Option<Vec<JobId>>,
        /// By the scheduler's clock, which times the way to each party and back.
        sent_at: Duration,
    },
    /// All jobs that run or wait, the most urgent first.
    Prioritise(Vec<Priority>),
    Place(JobId, Placement),
    /// Stop the attempt, and free its outputs.
    Drop(JobId, AttemptName),
    /// Write a settled attempt's outputs to the store. Its readers go on meanwhile.
    Save(JobId, AttemptName),
    /// Free the outputs of an attempt that has been saved, and keep its checkpoint.
    Evict(JobId, AttemptName),
    /// These attempts, one for each final task, are settled at all three parties.
    Finish(JobId, Vec<AttemptName>),
    /// With each heartbeat, while some job waits for a party's store.
    StoreIsDown,
    /// Some party has saved one of the job's outputs. The other two may have nothing to do until it has saved the rest.
    CutGetsOn(JobId),
}
