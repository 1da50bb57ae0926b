//! A failed proof is told of by its own thread.

use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use bytes::Bytes;
use trefoil_bits::Plane;
use trefoil_gates::{Circuit, Shape};
use trefoil_mpc::testing::{Envelope, World};
use trefoil_mpc::{Error, Handshake, Link, LinkError, Party, Peer, Shared, Tampering};

struct Watched(Arc<dyn Link>, Sender<Tampering>);

impl Link for Watched {
    fn send(&self, to: Peer, lane: u8, message: Bytes) -> Result<(), LinkError> {
        self.0.send(to, lane, message)
    }

    fn recv(&self, from: Peer, lane: u8) -> Result<Bytes, LinkError> {
        self.0.recv(from, lane)
    }

    fn alarm(&self, tampering: Tampering) {
        _ = self.1.send(tampering);
    }
}

#[test]
fn a_false_proof_raises_the_alarm_though_nobody_waits_for_the_verdict() {
    // Long enough for its proof to begin as soon as the gate is done.
    let (mut c, shape) = (Circuit::new(), Shape::single(1 << 26));
    let [x, y] = [0, 1].map(|plane| c.stored(0, plane, shape));
    let product = c.and(x, y);
    let graph = c.finish(&[(shape, vec![product])]);
    let gate = Envelope { from: Party::Two, to: Party::One, lane: 0, index: 2 };
    let world = World::with_hook(move |envelope, bytes| bytes[0] ^= u8::from(envelope == gate));
    let (alarms, raised) = channel();
    _ = world.each_party(|party, link| {
        let session = Handshake::exchange(party, Arc::new(Watched(link, alarms.clone())))?.start(b"test")?;
        let input = |_| Ok::<_, Error>(Shared::public(Plane::zeros(shape.len)));
        // The attempt ends here, as if it had been dropped.
        drop(session.run(&graph.stages[0].program, 0, input));
        Ok(())
    });
    let mut raised = std::iter::from_fn(|| raised.recv_timeout(Duration::from_secs(60)).ok());
    assert!(raised.any(|tampering| tampering == Tampering::FalseProof(Party::Two)));
}
