//! What Trefoil asks of the kernel's TCP.

use std::io;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};

use crate::stretched;

/// A control connection on which the peer's machine acknowledges nothing for this long is closed, since its caller can dial
/// the node that has taken over.
pub const CONTROL_SILENCE: Duration = Duration::from_secs(4);
/// Outputs have one holder, so nothing is gained by giving it up early.
pub const FETCH_SILENCE: Duration = Duration::from_secs(30);

/// Sends small messages at once, and notices in a dozen seconds that an idle peer's machine has gone.
pub fn configure_for_gates(socket: SockRef) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_time(Duration::from_secs(3)).with_interval(Duration::from_secs(1));
    socket.set_tcp_keepalive(&probes)?;
    socket.set_tcp_nodelay(true)
}

/// Sends small messages at once, and closes the connection after so much `silence` of the peer's machine.
pub fn configure(socket: SockRef, silence: Duration) -> io::Result<()> {
    let second = Duration::from_secs(1);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(second).with_interval(second))?;
    // Otherwise a connection that was cut with bytes in flight would swallow messages for a quarter of an hour.
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(stretched(silence)))?;
    socket.set_tcp_nodelay(true)
}
