//! The coordinator, the scheduler and the worker.

pub mod audit;
mod config;
mod coordinator;
pub mod dev;
#[cfg(any(test, feature = "testing"))]
pub mod fuzzing;
pub mod jobs;
pub mod ledger;
mod monitor;
pub mod query;
mod scheduler;
mod status;
mod summary;
#[cfg(test)]
mod testing;
#[cfg(test)]
mod tests;
mod worker;

use std::io;
use std::net::{SocketAddr, TcpListener};

pub use config::{Config, CoordinatorConfig, Duty, Retention, WorkerConfig};
pub use monitor::Monitor;
pub use status::{Pace, Probe, Probes, Status, WorkerStatus};
use trefoil_schema::Schema;
use trefoil_store::StoreError;
use trefoil_wire::{Endpoint, Network, Revocations, WireError};

const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Why a node has stopped.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// Its address is taken, or is not this machine's.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// Its credentials cannot be used.
    #[error(transparent)]
    Wire(#[from] WireError),
    /// Its store or catalog cannot be opened.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The network file's schema does not parse.
    #[error("the network's schema: {0}")]
    Schema(String),
    /// It was a coordinator, and may be started again as a standby.
    #[error("another coordinator has taken over")]
    Replaced,
}

/// Runs a node, on a multi-threaded runtime, until it fails or this future is dropped.
pub async fn run(config: Config) -> Result<(), NodeError> {
    let monitor = Monitor::new(&config);
    run_with(config, monitor).await
}

/// Like [`run`], for a node that is watched through `monitor`. It returns `Ok` when it has been drained.
pub async fn run_with(config: Config, monitor: Monitor) -> Result<(), NodeError> {
    let revocations = Revocations(config.revoked.clone());
    let endpoint = Endpoint::wary_node(&config.network, &config.credential, config.shaping, revocations)?;
    match &config.duty {
        Duty::Coordinator(own) => coordinator::run(&config, own, endpoint, &monitor).await,
        Duty::Worker(own) => worker::run(&config, own, endpoint, &monitor).await,
    }
}

/// The tables of a network. Nodes and clients must read them in the same way.
pub fn schema_of(network: &Network) -> Result<Schema, NodeError> {
    let hospitals = network.hospitals.iter().copied().max().unwrap_or(0);
    Schema::parse(&network.schema, hospitals).map_err(|error| NodeError::Schema(error.to_string()))
}

/// Binds `address`, and tells which port that gave.
fn listen(address: SocketAddr) -> Result<(TcpListener, SocketAddr), NodeError> {
    let bind = || {
        use socket2::{Domain, Socket, Type};
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        // After a restart everyone dials at once, and a dial that finds the queue full waits a second.
        socket.listen(4096)?;
        let listener = TcpListener::from(socket);
        listener.local_addr().map(|bound| (listener, bound))
    };
    bind().map_err(|error| NodeError::Listen(address, error))
}

fn asynchronous(listener: TcpListener) -> Result<tokio::net::TcpListener, WireError> {
    listener.set_nonblocking(true)?;
    Ok(tokio::net::TcpListener::from_std(listener)?)
}
