//! What coordinators and workers have in common: settings, health and metrics.

mod config;
pub mod dev;
pub mod meter;
pub mod monitor;
pub mod traffic;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};

pub use config::{Config, CoordinatorConfig, Duty, Quota, Retention, Timers, WorkerConfig};
pub use monitor::Monitor;
use trefoil_store::StoreError;
use trefoil_wire::{WireError, stretched};

/// The release of this program.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// A probe of a port is given up after this long.
const PORT_TIMEOUT: Duration = Duration::from_millis(2500);

/// Why a node has stopped.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// It is to execute another program.
    #[error("the parties have agreed on release {0}")]
    Superseded(trefoil_wire::Release),
    /// Its address is taken, or is not this machine's.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// Its credentials cannot be used.
    #[error(transparent)]
    Wire(#[from] WireError),
    /// Its store or catalog cannot be opened, or it was a coordinator and has lost its term.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The network file's schema does not parse.
    #[error("the network's schema: {0}")]
    Schema(#[from] trefoil_schema::SchemaError),
}

/// Binds `address`, and tells which port that gave.
pub fn listen(address: SocketAddr) -> Result<(TcpListener, SocketAddr), NodeError> {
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

/// Hands a listener to the runtime.
pub fn asynchronous(listener: TcpListener) -> Result<tokio::net::TcpListener, WireError> {
    listener.set_nonblocking(true)?;
    Ok(tokio::net::TcpListener::from_std(listener)?)
}

/// How long it takes to open a TCP connection to `address`, or `None` if that cannot be done. Nothing is sent on it.
pub async fn probe_port(address: &str) -> Option<Duration> {
    let began = Instant::now();
    let stream = tokio::time::timeout(stretched(PORT_TIMEOUT), tokio::net::TcpStream::connect(address))
        .await
        .ok()?
        .ok()?;
    // A reset leaves no state behind, at either end or in a firewall.
    _ = socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO));
    Some(began.elapsed())
}
