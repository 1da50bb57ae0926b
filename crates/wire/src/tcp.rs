//! What Trefoil asks of the kernel's TCP.

use std::io;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};

use crate::stretched;

/// A control connection on which the peer's machine acknowledges nothing for this long is closed, since its caller can dial
/// the node that has taken over.
const CONTROL_SILENCE: Duration = Duration::from_secs(4);
/// Outputs have one holder, so nothing is gained by giving it up early.
const FETCH_SILENCE: Duration = Duration::from_secs(30);
/// A writer of shares waits while more than this is unsent. Other writers of gates then take the pool's other connections,
/// since TCP paces each by what it last measured, which may be far less than the link can carry now.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 256 << 10;

/// Sends small messages at once, and notices in a dozen seconds that an idle peer's machine has gone.
pub fn configure_for_gates(socket: SockRef) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_time(Duration::from_secs(3)).with_interval(Duration::from_secs(1));
    socket.set_tcp_keepalive(&probes)?;
    bound_unsent_bytes(&socket)?;
    socket.set_tcp_nodelay(true)
}

pub fn configure_for_fetches(socket: SockRef) -> io::Result<()> {
    bound_unsent_bytes(&socket)?;
    configure(socket, FETCH_SILENCE)
}

pub fn configure_for_control(socket: SockRef) -> io::Result<()> {
    configure(socket, CONTROL_SILENCE)
}

/// Sends small messages at once, and closes the connection after so much `silence` of the peer's machine.
fn configure(socket: SockRef, silence: Duration) -> io::Result<()> {
    let second = Duration::from_secs(1);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(second).with_interval(second))?;
    // Otherwise a connection that was cut with bytes in flight would swallow messages for a quarter of an hour.
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(stretched(silence)))?;
    socket.set_tcp_nodelay(true)
}

/// Within one machine nothing waits for a link, and the bound would only have writers wait for their readers.
fn bound_unsent_bytes(socket: &SockRef) -> io::Result<()> {
    let [near, far] =
        [socket.local_addr()?, socket.peer_addr()?].map(|end| end.as_socket().map(|end| end.ip()));
    if near != far {
        #[cfg(target_os = "linux")]
        socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    }
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn unsent_shares_are_bounded_only_on_the_way_to_another_address() {
        for configure in [configure_for_gates, configure_for_fetches] {
            let bound = |host: &str| {
                let listener = TcpListener::bind((host, 0)).unwrap();
                // It comes from 127.0.0.1.
                let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
                configure((&socket).into()).unwrap();
                SockRef::from(&socket).tcp_notsent_lowat().unwrap()
            };
            assert_eq!(["127.0.0.2", "127.0.0.1"].map(bound), [MAX_UNSENT_BYTES, 0]);
        }
    }
}
