//! What a worker and its own party's coordinator say to each other. They trust each other.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use trefoil_mpc::AttemptId;
use trefoil_store::{Digest, Folder, ObjectId, Permit};

use crate::job::{Delivery, JobId};
use crate::links::{ImpairedLink, Neighbour};
use crate::parcel::Parcel;
use crate::schedule::{AttemptName, Capacity, Placement, Priority, Progress, WorkerId};
use crate::status::Pace;

/// From a job's opening, or an input's end, to the first gate of an attempt that is placed only then: a report to
/// the scheduler, its command, and the handshake.
pub const PLACING_FLIGHTS: u32 = 3;

/// From a coordinator to a worker.
#[derive(Serialize, Deserialize)]
pub enum Command {
    Heartbeat {
        /// Whether any of the party's workers has a busy link.
        links_are_busy: bool,
        /// Whether the catalog or the audit log has lately waited for a disk, which checkpoints may be keeping busy.
        disk_is_behind: bool,
    },
    /// A job's plan. It comes before any attempt of the job.
    Job(JobId, Parcel),
    /// Of all jobs that have begun.
    Prioritise(Vec<Priority>),
    Start(JobId, Assignment),
    /// Stop the attempt, and free its outputs.
    Drop(JobId, AttemptName),
    /// Write a settled attempt's outputs to the store, and answer with [`WorkerEvent::Saved`].
    Save(JobId, AttemptName),
    /// Free the outputs of an attempt that has been saved.
    Evict(JobId, AttemptName),
    /// Drop all of the job.
    End(JobId),
    /// The worker that took fetches at this address has been given up: stop waiting for it.
    Forget(SocketAddr),
    /// The workers of all three parties, whose links it should watch.
    Neighbours(Vec<Neighbour>),
    /// The alarm about this job is durable, so the worker need not tell of it again.
    AlarmStored(JobId),
    /// Read all of an object, and answer with [`WorkerEvent::Checked`]. If it is to be kept, queries will soon read it.
    Check {
        number: u64,
        object: ObjectId,
        keep: bool,
    },
    /// The folders of the newest snapshot's timelines.
    Timelines(Vec<Folder>),
    /// The jobs that run may write under this permit. Any other keeps the one that it has.
    Permit(Permit, Vec<JobId>),
}

/// An attempt that the coordinator has checked against its party's plan.
#[derive(Serialize, Deserialize)]
pub struct Assignment {
    pub placement: Placement,
    /// For each of the placement's inputs.
    pub sources: Vec<Source>,
    /// Whether the inputs were there before the attempt was placed, so that placing it was a wait.
    pub placed_late: bool,
    /// Where the attempt has been counted as a possible guess at a proof.
    pub account: Digest,
}

/// Where this party keeps an attempt's outputs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// In the memory of the worker that takes fetches at this address.
    Worker(SocketAddr),
    /// In the store, and perhaps in the memory of such a worker too.
    Checkpoint(Option<SocketAddr>),
}

/// From a worker to its coordinator.
#[derive(Serialize, Deserialize)]
pub enum WorkerEvent {
    /// First on each connection.
    Hello(Hello),
    Heartbeat,
    /// A few times a second.
    Condition {
        draining: bool,
        pace: Pace,
        /// Whether it has work, and its machine sends or receives much.
        link_is_busy: bool,
        /// See [`Report::Served`](crate::schedule::Report::Served).
        served_percent: u8,
    },
    /// All its links that are not sound: after a hello, and whenever that changes.
    Links(Vec<ImpairedLink>),
    /// `sent_bytes`: what the attempt has sent since the last news of it.
    Attempt {
        job: JobId,
        name: AttemptName,
        state: AttemptState,
        sent_bytes: u64,
    },
    /// Whether a [`Command::Save`] has succeeded. If so, it is said again after each hello.
    Saved(JobId, AttemptName, bool),
    /// An attempt of this job takes long, and is getting on.
    Moving(JobId),
    /// An attempt that was counted in this account is known to have been no failed guess at a proof. Once at most for each.
    NoGuess(Digest),
    /// A proof of this job has failed. It is said again after each hello, until [`Command::AlarmStored`].
    Alarm(JobId, String),
    /// The number of a [`Command::Check`], and the object's size if every byte matched its commitment.
    Checked(u64, Option<usize>),
}

/// Who a worker is, and all that it has. A new coordinator carries on from this.
#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub id: WorkerId,
    pub fetch_address: SocketAddr,
    pub capacity: Capacity,
    pub draining: bool,
    /// What it has read in its store. It gets work only if its coordinator reads the same.
    pub store: trefoil_store::StoreToken,
    pub jobs: Vec<JobId>,
    pub attempts: Vec<(JobId, Placement, AttemptState)>,
}

/// How an attempt stands at one worker.
#[derive(Clone, Serialize, Deserialize)]
pub enum AttemptState {
    /// Short of [`Progress::Settled`].
    Going(Progress),
    Settled(Settlement),
    Failed(Fault),
}

impl AttemptState {
    /// `None` if it has failed.
    pub fn progress(&self) -> Option<Progress> {
        match self {
            Self::Going(progress) => Some(*progress),
            Self::Settled(_) => Some(Progress::Settled),
            Self::Failed(_) => None,
        }
    }
}

/// A settled attempt.
#[derive(Clone, Serialize, Deserialize)]
pub struct Settlement {
    pub lineage: Lineage,
    /// For each of the graph's groups of outputs that its stage makes, in order.
    pub deliveries: Vec<Delivery>,
}

/// A worker's word, inside its party, that an attempt and all that it depends on are verified; and what they cost.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Lineage {
    /// Covers the ids of all those attempts.
    pub id: AttemptId,
    /// Sent by the attempt, and by the lineages of the inputs of which it is the first reader: so each task of
    /// a job is counted once.
    pub sent_bytes: u64,
    /// Flights between parties on the longest path to the last verdict.
    pub flights: u32,
}

/// Why an attempt ended without settling.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Fault {
    /// It may be tried again.
    #[error("{0}")]
    Broken(String),
    /// It may be tried again, once this input has been made again. Its holder has said that it does not have it.
    #[error("the outputs of task {task} are lost: {1}", task = .0.task)]
    InputLost(AttemptName, String),
    /// The same for an input that is missing or damaged in the store.
    #[error("the checkpoint of task {task} is lost: {1}", task = .0.task)]
    CheckpointLost(AttemptName, String),
    /// It may be tried again. The worker that holds this input has not answered, and may well still have it.
    #[error("the worker with the outputs of task {task} does not answer: {1}", task = .0.task)]
    HolderSilent(AttemptName, String),
    /// It may be tried again. This worker could not read or write its party's store.
    #[error("its store: {0}")]
    Store(String),
    /// It may be tried again. Something went wrong inside this worker.
    #[error("{0}")]
    Worker(String),
    /// The job must end.
    #[error("{0}")]
    Tampered(String),
}

impl Fault {
    /// What a client may be told: nothing of the party's own paths and hosts.
    pub fn for_others(&self) -> String {
        match self {
            Self::InputLost(input, _) | Self::CheckpointLost(input, _) => {
                format!("the outputs of task {} are lost", input.task)
            }
            Self::HolderSilent(..) => "its workers cannot reach each other".into(),
            Self::Store(_) => "its store fails, and may be full".into(),
            Self::Worker(_) => "its worker fails".into(),
            Self::Broken(_) => "a link or a peer broke off".into(),
            Self::Tampered(why) => why.clone(),
        }
    }

    pub fn broken(cause: impl ToString) -> Self {
        Self::Broken(cause.to_string())
    }

    pub fn store(cause: impl ToString) -> Self {
        Self::Store(cause.to_string())
    }
}

impl From<trefoil_mpc::Error> for Fault {
    fn from(error: trefoil_mpc::Error) -> Self {
        match error {
            trefoil_mpc::Error::Tampering(tampering) => Self::Tampered(tampering.to_string()),
            trefoil_mpc::Error::Link(_)
            | trefoil_mpc::Error::Disagreement(_)
            | trefoil_mpc::Error::Overflow
            | trefoil_mpc::Error::ResharedMove => Self::broken(error),
        }
    }
}
