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
    resend_soon(&socket);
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

/// How a connection's bytes have fared.
pub struct Delivery {
    pub acknowledged_bytes: u64,
    /// The least of the last minutes.
    pub round_trip: Duration,
}

#[cfg(target_os = "linux")]
pub use linux::{delivery, resend_soon};

#[cfg(not(target_os = "linux"))]
pub fn resend_soon(_: &SockRef) {}

#[cfg(not(target_os = "linux"))]
pub fn delivery(_: &SockRef) -> Option<Delivery> {
    None
}

#[cfg(target_os = "linux")]
mod linux {
    use nix::sys::socket::{getsockopt, setsockopt};
    use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};

    use super::{Delivery, Duration, SockRef};

    /// A lost packet that no other follows is sent again a round trip and this much later. Linux's own 200 ms are forty
    /// rounds of a task, and more than it takes to suspect a worker.
    const LEAST_RESEND_US: libc::c_int = 20_000;
    const TCP_RTO_MIN_US: libc::c_int = 45;

    /// The start of the kernel's `tcp_info`, which has been the same since Linux 4.6.
    #[repr(C)]
    pub struct InfoStart {
        _before: [u64; 15],
        bytes_acked: u64,
        _between: [u32; 5],
        min_rtt_us: u32,
    }

    sockopt_impl!(Info, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, InfoStart);
    sockopt_impl!(LeastResend, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MIN_US, libc::c_int);

    /// For a connection between two nodes. Before Linux 6.15 it has no effect.
    pub fn resend_soon(socket: &SockRef) {
        _ = setsockopt(&**socket, LeastResend, &LEAST_RESEND_US);
    }

    /// `None` if the kernel does not count, which shows once a handshake has been sent.
    pub fn delivery(socket: &SockRef) -> Option<Delivery> {
        let info = getsockopt(&**socket, Info).ok().filter(|info| info.bytes_acked > 0)?;
        let round_trip = Duration::from_micros(info.min_rtt_us.into());
        Some(Delivery { acknowledged_bytes: info.bytes_acked, round_trip })
    }
}
