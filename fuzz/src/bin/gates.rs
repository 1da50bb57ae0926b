//! The frames of gate traffic, and the messages of the handshake, the gates and the proofs.
#![no_main]

use trefoil_bits::{Plane, Prg};
use trefoil_gates::{Circuit, Graph, Shape, plain};
use trefoil_mpc::testing::{Envelope, World};
use trefoil_mpc::{Party, split};

/// A packed gate, a gate with a partial page, and a proof of two rounds.
const LENS: [usize; 3] = [1, 77, 40_001];

#[global_allocator]
static ALLOCATOR: trefoil_fuzz::AtMostMib<64> = trefoil_fuzz::AtMostMib;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| match *bytes {
    [0..128, ref frames @ ..] => trefoil_wire::fuzzing::gate_frames(frames),
    [choice, ref script @ ..] =>
        attempt(Party::ALL[usize::from(choice) % 3], LENS[usize::from(choice) / 3 % 3], script),
    [] => {}
});

fn graph(len: usize) -> Graph {
    let (mut c, shape) = (Circuit::new(), Shape::single(len));
    let [x, y, z] = [0, 1, 2].map(|plane| c.stored(0, plane, shape));
    let pair = c.and(x, !y);
    let sum = c.dot(&[(pair, z), (x, y)]);
    c.finish(&[(shape, vec![sum])])
}

/// Each eight bytes of the script name a message and change it.
fn forge(script: &[[u8; 8]], Envelope { to, lane, index, .. }: Envelope, message: &mut Vec<u8>) {
    for &[whom, which, way, low, high, ref bytes @ ..] in script {
        let at = usize::from(u16::from_le_bytes([low, high]));
        if usize::from(whom % 3) != to.index() || (which % 2, usize::from(which / 2 % 8)) != (lane, index) {
            continue;
        }
        match way % 4 {
            0 => message.resize(at, bytes[0]),
            1 => message.fill(bytes[0]),
            _ => message.iter_mut().skip(at).zip(bytes).for_each(|(byte, change)| *byte ^= change),
        }
    }
}

/// If both honest parties accept, their three shares must add up to the right answer.
fn attempt(cheat: Party, len: usize, script: &[u8]) {
    let (graph, script) = (graph(len), script.as_chunks().0.to_vec());
    let secret = |plane: usize| Prg::new(&[1; 16]).plane(plane as u64, len);
    let world = World::with_hook(move |envelope, message| {
        if envelope.from == cheat {
            forge(&script, envelope, message);
        }
    });
    let stage = &graph.stages[0];
    let input = |input: &trefoil_gates::Input| match input.origins[0] {
        trefoil_gates::Origin::Stored { plane, .. } => split(&secret(plane)),
        trefoil_gates::Origin::Output { .. } => unreachable!("there is one stage"),
    };
    let inputs: Vec<_> = stage.inputs.iter().map(input).collect();
    let outcomes = world.attempt(&stage.program, 0, |party, index| inputs[index][party.index()].clone());
    if let [Ok((next, _)), Ok((last, _))] = [1, 2].map(|step| &outcomes[(cheat.index() + step) % 3]) {
        let ([a, b], [_, c]) = (next[0].shares(), last[0].shares());
        let right = plain::evaluate(&graph, |_, plane, _| secret(plane));
        assert!(Plane::xor_all(&[a, b, c]) == right[0][0], "a false gate was accepted");
    }
}
