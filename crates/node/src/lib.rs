//! What coordinators and workers have in common: settings, health and metrics.

mod config;
pub mod dev;
mod merge_window;
pub mod meter;
pub mod monitor;
mod store_key;

use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

pub use config::{Config, CoordinatorConfig, Duty, Quota, Retention, WorkerConfig};
pub use merge_window::MergeWindow;
pub use monitor::Monitor;
pub use store_key::{KeySource, PASSPHRASE_VARIABLE};
use trefoil_store::{Location, StoreError};
use trefoil_wire::WireError;

/// The release of this program.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// A probe of a port is given up after this long.
const PORT_TIMEOUT: Duration = Duration::from_millis(2500);
/// They take a quarter of a second at 1 Mbit/s.
const WIDTH_PROBE_BYTES: usize = 33_000;
const WIDTH_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a node has stopped.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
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

/// Returns only if the store turns out to be encrypted under another key. A store that is out of reach is waited for.
pub async fn refuse_wrong_key(store: &Location) -> NodeError {
    loop {
        match store.check_key().await {
            Ok(()) => return std::future::pending().await,
            Err(error @ StoreError::Configuration(_)) => return error.into(),
            Err(_) => tokio::time::sleep(Duration::from_millis(500)).await,
        }
    }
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
    let stream =
        tokio::time::timeout(PORT_TIMEOUT, tokio::net::TcpStream::connect(address)).await.ok()?.ok()?;
    // A reset leaves no state behind, at either end or in a firewall.
    _ = socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO));
    Some(began.elapsed())
}

/// How long the machine at `address` takes to acknowledge [`WIDTH_PROBE_BYTES`], up to [`WIDTH_PROBE_TIMEOUT`]. `None` if
/// no connection can be made. It blocks.
///
/// The bytes are a TLS handshake that never ends, which the process there drops without a word. They fit its socket's
/// buffer, so it does not matter how busy that process is.
pub fn probe_width(address: SocketAddr) -> Option<Duration> {
    const RECORD_BYTES: usize = 5 + (16 << 10);
    let mut payload = vec![0; WIDTH_PROBE_BYTES / RECORD_BYTES * RECORD_BYTES];
    // Each record is of the handshake, and 2^14 bytes long. The first begins a longer hello than all of them hold.
    payload.chunks_mut(RECORD_BYTES).for_each(|record| record[..5].copy_from_slice(&[22, 3, 1, 0x40, 0]));
    payload[5..9].copy_from_slice(&[1, 0, 0xf0, 0]);

    let mut stream = TcpStream::connect_timeout(&address, PORT_TIMEOUT).ok()?;
    stream.set_write_timeout(Some(WIDTH_PROBE_TIMEOUT)).ok()?;
    // Closing then waits until all has been acknowledged.
    socket2::SockRef::from(&stream).set_linger(Some(WIDTH_PROBE_TIMEOUT)).ok()?;
    let began = Instant::now();
    _ = stream.write_all(&payload);
    drop(stream);
    Some(began.elapsed())
}
