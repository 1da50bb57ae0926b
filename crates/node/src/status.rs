//! How a party is, as its coordinator tells anyone who is enrolled.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_wire::{Endpoint, Party, Service, WireError};

/// One party's view. All of it is public.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Whether the scheduler hears from all three parties, and each has a worker.
    pub ready: bool,
    /// The number of the party's newest snapshot.
    pub snapshot: u64,
    /// Each table's padded rows in it.
    pub table_rows: Vec<usize>,
    /// The party's workers.
    pub workers: Vec<WorkerStatus>,
    /// Queries that run or wait.
    pub queries: usize,
    /// Batch checks and merges that run or wait.
    pub background_jobs: usize,
    /// The failed proofs that this coordinator has seen, newest last.
    pub alarms: Vec<String>,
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
    /// The attempts that it runs now.
    pub attempts: usize,
}

impl Status {
    /// Asks the coordinator of `party`.
    pub async fn ask(endpoint: &Endpoint, party: Party, timeout: Duration) -> Result<Self, WireError> {
        let ask = async { endpoint.connect_coordinator(party, Service::Status).await?.receiver.recv().await };
        tokio::time::timeout(timeout, ask).await?
    }
}
