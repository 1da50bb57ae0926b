//! Ways for the fuzzer (`fuzz/`) to reach the decoders with no socket and no TLS. Never in the shipped binary.

use std::sync::Arc;

use futures::FutureExt;
use rustls::pki_types::CertificateDer;

pub use crate::mesh::fuzzing::gate_frames;
use crate::shaping::Shaper;
use crate::{Channel, Peer, PublicKey, Role, Shaping, tls};

/// A channel on which a peer in `role` sends `bytes` and hangs up. It needs a runtime.
pub fn channel(role: Role, bytes: &[u8]) -> Channel {
    let stream = tokio::io::join(std::io::Cursor::new(bytes.to_vec()), tokio::io::sink());
    let shaper = Arc::new(Shaper::new(0, Shaping::default()));
    Channel::over(
        stream,
        Peer { party: 1, role },
        PublicKey([0; 32]),
        shaper,
        std::future::pending().boxed().shared(),
        None,
    )
}

/// What is read from a stranger's certificate before it is checked.
pub fn certificate(bytes: &[u8]) {
    let certificate = CertificateDer::from(bytes);
    _ = (Peer::claimed_by(&certificate), tls::key_in(&certificate));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WireError;

    #[tokio::test]
    async fn a_frame_that_is_too_long_or_cut_short_is_an_error() {
        let researcher = || Role::Researcher("ada".into());
        let endless = channel(researcher(), &[0xff, 0xff, 0xff, 0x7f]).receiver.recv::<u8>().await;
        assert!(matches!(endless, Err(WireError::Malformed(_))));
        let short = channel(researcher(), &[2, 0, 0, 0, 7]).receiver.recv::<u8>().await;
        assert!(matches!(short, Err(WireError::Closed)));
        certificate(&[0x30, 0x84, 0xff, 0xff, 0xff, 0xff]);
        gate_frames(&[0; 200]);
    }
}
