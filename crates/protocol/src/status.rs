//! How a party is, as its coordinator tells anyone who is enrolled.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_wire::{Endpoint, PARTIES, Party, Service, WireError};

use crate::schema::SchemaChange;

/// One party's view. All of it is public.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// The name of the coordinator in charge.
    pub coordinator: String,
    /// Its release of the program.
    pub release: String,
    /// Whether the scheduler hears from all three parties, and each has a worker.
    pub ready: bool,
    /// The number of the party's newest snapshot.
    pub snapshot: u64,
    /// When that was made, in seconds since 1970.
    pub snapshot_time_s: Option<u64>,
    /// Each table's padded rows in it.
    pub table_rows: Vec<usize>,
    /// The version of the schema that it is stored under.
    pub schema_version: u32,
    /// Whether the party's network file asks for another.
    pub schema_change: SchemaChange,
    /// The party's workers.
    pub workers: Vec<WorkerStatus>,
    /// Queries that run or wait.
    pub queries: usize,
    /// Batch checks and merges that run or wait.
    pub background_jobs: usize,
    /// Batches and withdrawals that have arrived in full, and are in no snapshot yet.
    pub uploads: usize,
    /// How long the oldest of them has waited, in seconds.
    pub upload_wait_s: u64,
    /// How soon the party's coordinator is answered by all that it depends on.
    pub probes: Probes,
    /// How many of each party's revocations it knows.
    pub revoked_keys: [usize; PARTIES],
    /// How many share objects, or parts of large ones, this coordinator has lent to each party.
    pub lent_objects: [u64; PARTIES],
    /// The failed proofs that this coordinator has seen, newest last.
    pub alarms: Vec<String>,
}

/// The milliseconds that a small question takes, as the median of the last few; or why the last one failed.
/// `None` if none has been asked.
pub type Probe = Option<Result<f64, String>>;

/// What a coordinator depends on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Probes {
    /// The round trip to each other party's coordinator.
    pub links: [Probe; PARTIES],
    /// A read from the party's object store.
    pub store: Probe,
    /// A read from its catalog.
    pub catalog: Probe,
}

/// One worker, as its coordinator sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// Where it takes gate traffic.
    pub address: std::net::SocketAddr,
    /// The processors that it counts on.
    pub cores: usize,
    /// Whether it has missed heartbeats.
    pub suspected: bool,
    /// Whether it has been told to stop, and is finishing what it has.
    pub draining: bool,
    /// The attempts that it runs now.
    pub attempts: usize,
    /// How fast it has been of late.
    pub pace: Pace,
}

/// The time that gates took, less all waiting for other parties. The three workers of an attempt do the same work
/// and end together, so it is this that tells which of them held the others up. Old attempts fade from both sums.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    /// Measured.
    pub taken_s: f64,
    /// What the plans expected.
    pub planned_s: f64,
}

impl Pace {
    /// Less work than this is mostly noise.
    const TELLING_S: f64 = 0.5;

    /// The time taken for each unit of planned time, if there has been enough work to tell.
    pub fn ratio(self) -> Option<f64> {
        (self.planned_s >= Self::TELLING_S).then(|| self.taken_s / self.planned_s)
    }
}

impl WorkerStatus {
    /// `working`, `suspected` or `draining`.
    pub fn state(&self) -> &'static str {
        match (self.suspected, self.draining) {
            (true, _) => "suspected",
            (false, true) => "draining",
            (false, false) => "working",
        }
    }
}

impl Status {
    /// Asks the coordinator of `party`.
    pub async fn ask(endpoint: &Endpoint, party: Party, timeout: Duration) -> Result<Self, WireError> {
        let ask = async { endpoint.connect_coordinator(party, Service::Status).await?.receiver.recv().await };
        tokio::time::timeout(timeout, ask).await?
    }

    /// That of all the party's workers together.
    pub fn pace(&self) -> Pace {
        let sum = |of: fn(&Pace) -> f64| self.workers.iter().map(|worker| of(&worker.pace)).sum();
        Pace { taken_s: sum(|pace| pace.taken_s), planned_s: sum(|pace| pace.planned_s) }
    }
}
