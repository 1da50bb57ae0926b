//! A coordinator that has been elected, and whose catalog and store are slow to open, keeps researchers' clients waiting.
//! They would otherwise take its party for absent, and give up their queries.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout};
use trefoil_protocol::query::Progress;
use trefoil_replies::Reply;
use trefoil_wire::reconnecting::COORDINATOR_HEARTBEAT;
use trefoil_wire::{Channel, Endpoint, Service, stretched};

/// Most starts have ended by then.
const SLOW_START: Duration = Duration::from_secs(1);
/// A start that takes longer is stuck. With the client's own patience, this stays within the time that a call may take.
const LONGEST_START: Duration = Duration::from_secs(60);

/// Listens at `address` until it is dropped, which has all callers dial again. `endpoint` must know the stored revocations.
pub(crate) async fn keep_clients_waiting(
    endpoint: &Endpoint,
    address: SocketAddr,
    elected: Instant,
) -> Infallible {
    let hold = async |service, channel: Channel| {
        if service == Service::Query {
            while channel.sender.send(&Reply::Progress(Progress::default())).await.is_ok() {
                sleep(COORDINATOR_HEARTBEAT).await;
            }
        }
    };
    sleep_until(elected + stretched(SLOW_START)).await;
    // If the port is taken, the coordinator says so when it is ready.
    if let Ok((listener, _)) = trefoil_node::listen(address)
        && let Ok(listener) = trefoil_node::asynchronous(listener)
    {
        tracing::info!("clients wait for a slow start");
        _ = timeout(LONGEST_START, endpoint.listen(listener, hold)).await;
    }
    std::future::pending().await
}
