//! Random circuits, which the protocol runs in an arena, and the plain bits run on planes of their own.

use proptest::prelude::*;
use trefoil_bits::Prg;
use trefoil_gates::{Circuit, Shape, Wire, plain};
use trefoil_mpc::testing::World;

/// A kind of step, and the numbers that choose its operands and its details.
type Choice = (u8, [usize; 4]);

struct Builder {
    circuit: Circuit,
    /// Each with its length.
    wires: Vec<(Wire, usize)>,
}

impl Builder {
    /// One of the latest wires, so that chains of steps are common.
    fn any(&self, choice: usize) -> (Wire, usize) {
        let (wire, len) = self.wires[self.wires.len() - 1 - choice / 2 % self.wires.len().min(4)];
        (wire.inverted_if(choice % 2 == 1), len)
    }

    fn of_len(&self, len: usize, choice: usize) -> Wire {
        let fitting: Vec<_> = self.wires.iter().filter(|wire| wire.1 == len).collect();
        fitting[choice / 2 % fitting.len()].0.inverted_if(choice % 2 == 1)
    }

    fn step(&mut self, (kind, [i, j, k, detail]): Choice) -> (Wire, usize) {
        let (x, len) = self.any(i);
        let (y, z, shape, block) =
            (self.of_len(len, j), self.of_len(len, k), Shape::single(len), 1 << (detail % 14));
        let (c, may_grow) = (&mut self.circuit, len < 1 << 19);
        match kind {
            0 => (c.and(x, y), len),
            1 => (c.dot(&[(x, y), (z, !x)]), len),
            2 => (c.prefix_xor(shape, x), len),
            3 if len % (2 * block) == 0 => (<[Wire; 2]>::from(c.unzip(x, block))[k % 2], len / 2),
            4 if len % block == 0 && may_grow => (c.zip(shape, x, y, block), 2 * len),
            5 => {
                let start = j % len;
                let kept = [1, 64, 40_000, len][k % 4].min(len - start);
                (c.slice(x, start, kept), kept)
            }
            6 if len <= 64 => (c.spread(x, (1 << 17) / len), (1 << 17) / len * len),
            7 if may_grow => (c.concat(1, &[(x, len), (y, len)]), 2 * len),
            8 => (c.shift(shape, x, block as isize), len),
            9 => {
                let public = c.row_index_bit(shape, block.ilog2());
                (c.and(x, public), len)
            }
            10 if len < 1 << 18 => {
                let times = [2, 4, 6, 8][k % 4];
                (c.spread(x, times), len * times)
            }
            11 if len % (2 << (k % 4)) == 0 => (c.parity(x, 2 << (k % 4)), len >> (1 + k % 4)),
            _ => (c.xor_all(&[x, y, z]), len),
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(168))]

    #[test]
    fn shares_compute_what_plain_bits_do(
        len in prop::sample::select(vec![600, 1 << 14, 40_001, 1 << 16, 1 << 18, 9 << 15, 521 * 512]),
        choices in prop::collection::vec(((0..14_u8, any::<[usize; 4]>()), prop::bool::weighted(0.25)), 1..60),
    ) {
        let mut builder = Builder { circuit: Circuit::new(), wires: Vec::new() };
        builder.wires = (0..3).map(|plane| (builder.circuit.stored(0, plane, Shape::single(len)), len)).collect();
        let mut outputs = Vec::new();
        for &(choice, is_output) in &choices {
            let (wire, len) = builder.step(choice);
            builder.wires.push((wire, len));
            if is_output || builder.wires.len() == 3 + choices.len() {
                outputs.push((Shape::single(len), vec![wire]));
            }
        }
        let graph = builder.circuit.finish(&outputs);
        let stored = |_, plane, _| Prg::new(&[5; 16]).plane(plane as u64, len);
        prop_assert!(World::default().evaluate(&graph, stored) == Ok(plain::evaluate(&graph, stored)));
    }
}
