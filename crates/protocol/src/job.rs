//! What a job is, and what comes of it.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trefoil_bits::Plane;
use trefoil_gates::Graph;
use trefoil_store::upload::Failure;
use trefoil_store::{Commitment, Dataset, Digest, Folder};

use crate::summary::{GraphSummary, TaskSummary};

/// Names a job by all that it computes. Parties that disagree on anything get different names, and nothing runs.
pub type JobId = Digest;

/// A job, as each party's coordinator works it out for itself.
#[derive(Serialize, Deserialize)]
pub struct JobSpec {
    /// Covers the request and the snapshot. The same again after a restart, so that the job carries on.
    pub label: Digest,
    /// Names what was asked for. Failed tries are counted under it, however often a job is opened for that.
    pub account: Digest,
    /// What to compute.
    pub graph: Graph,
    /// The stored planes, by the graph's dataset numbers.
    pub datasets: Vec<Dataset>,
    /// What to do with the graph's outputs.
    pub sink: Sink,
    /// How urgent it is.
    pub class: Class,
}

impl JobSpec {
    /// It covers the engine, so no release takes up the checkpoints of another.
    pub fn id(&self) -> JobId {
        let work = (self.label, self.graph.digest(), &self.datasets, &self.sink, &self.class);
        Digest::of("trefoil job", &(work, trefoil_wire::engine()))
    }
}

/// A job as its coordinator gives it to the party's workers. The stages of its graph are [packed](crate::parcel) apart.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub spec: JobSpec,
    pub summary: Arc<GraphSummary>,
}

impl Plan {
    /// Roughly, the memory that it takes.
    pub fn memory_bytes(&self) -> u64 {
        let datasets = self.spec.datasets.iter().map(|it| size_of_val(it) + size_of_val(&it.chunks[..]));
        self.summary.tasks.iter().map(TaskSummary::memory_bytes).chain(datasets).sum::<usize>() as u64
    }
}

/// What is done with a job's outputs, once all that they depend on is verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sink {
    /// The party's shares go to its coordinator.
    Return,
    /// They are stored durably in this folder.
    Store(Folder),
    /// Likewise, but each group in a folder of its own.
    StoreEach {
        /// That of the merge which the job is a part of.
        merge: Folder,
        /// By the group's number.
        folders: Vec<Folder>,
    },
}

impl Sink {
    /// The folder of the merge that the job is a part of, if it stores its outputs.
    pub fn merge(&self) -> Option<Folder> {
        match *self {
            Self::Return => None,
            Self::Store(merge) | Self::StoreEach { merge, .. } => Some(merge),
        }
    }

    /// Where the group of outputs with this number is stored, unless it is returned.
    pub fn folder_of(&self, group: usize) -> Option<Folder> {
        match self {
            Self::StoreEach { folders, merge } => Some(*folders.get(group).unwrap_or(merge)),
            _ => self.merge(),
        }
    }
}

/// Who waits for a job.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    /// A researcher, by name.
    Query(String),
    /// A hospital. The job has capacity of its own, and yields the processors to queries.
    Background,
}

impl Class {
    /// The query of a self-test, which is nobody's.
    pub const SELF_TEST: Self = Self::Query(String::new());
}

/// This party's part of one chunk of one group of outputs. Its two shares are in the order of `shares_of`.
#[derive(Clone, Serialize, Deserialize)]
pub enum Delivery {
    /// For [`Sink::Return`].
    Shares([Packed; 2]),
    /// For [`Sink::Store`].
    Stored([Commitment; 2]),
}

/// Planes in a form that can be sent. It may hold a share, and cannot be printed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed {
    lens: Vec<usize>,
    bytes: Bytes,
}

impl Packed {
    /// Lays `planes` end to end, each from a whole byte.
    pub fn new<'a>(planes: impl IntoIterator<Item = &'a Plane>) -> Self {
        let (lens, bytes): (_, Vec<&[u8]>) =
            planes.into_iter().map(|plane| (plane.len(), plane.as_bytes())).unzip();
        Self { lens, bytes: bytes.concat().into() }
    }

    /// The planes, or `None` if the sender's lengths do not fit its bytes.
    pub fn planes(&self) -> Option<Vec<Plane>> {
        let mut rest = &self.bytes[..];
        let planes = self.lens.iter().map(|&len| Plane::from_bytes(len, rest.split_off(..len.div_ceil(8))?));
        planes.collect::<Option<_>>().filter(|_| rest.is_empty())
    }
}

/// A job's outputs. All that they depend on has been verified by this party.
#[derive(Clone, Serialize, Deserialize)]
pub struct Outcome {
    /// For each group of the graph's outputs, for each chunk.
    pub groups: Vec<Vec<Delivery>>,
    /// Covers every attempt in the lineage. Two parties' shares belong together only if they agree on it.
    pub lineage: Digest,
    /// What this party sent.
    pub traffic: Traffic,
}

/// What a job cost one party.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// Sent to the other two in the attempts whose output was used, proofs included.
    pub bytes_sent: u64,
    /// Sent in the other attempts, as far as their workers lived to tell.
    pub bytes_wasted: u64,
    /// Flights between parties on the longest dependent path.
    pub rounds: u32,
}

/// Why a job ended without outputs.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum JobError {
    /// Nothing was lost, and the job may be tried again.
    #[error("{0}")]
    Unavailable(String),
    /// It would be refused again.
    #[error("{0}")]
    TooLarge(String),
    /// A proof failed. The job must not be tried again.
    #[error("tampering detected: {0}")]
    Tampered(String),
}

impl From<JobError> for Failure {
    fn from(error: JobError) -> Self {
        match error {
            JobError::Unavailable(why) => Self::Unavailable(why),
            JobError::TooLarge(why) => Self::Refused(why),
            JobError::Tampered(why) => Self::Tampered(why),
        }
    }
}
