//! Random circuits give the same bits after folding and staging as they do step by step.

use proptest::collection::vec;
use proptest::prelude::*;
use trefoil_gates::plain::Bench;
use trefoil_gates::{Circuit, Graph, Shape, Wire};

type Bits = Vec<bool>;

fn each_chunk(shape: Shape, bits: &Bits, f: impl Fn(&[bool], usize) -> bool) -> Bits {
    bits.chunks(shape.len).flat_map(|chunk| (0..shape.len).map(|i| f(chunk, i)).collect::<Bits>()).collect()
}

fn shifted(bits: &[bool], i: usize, by: isize) -> bool {
    i.checked_add_signed(-by).and_then(|from| bits.get(from)).is_some_and(|&bit| bit)
}

/// Makes one more wire, and the bits that it should carry.
fn step(
    c: &mut Circuit,
    shape: Shape,
    kind: u8,
    [(a, x), (b, y)]: [&(Wire, Bits); 2],
    n: usize,
) -> (Wire, Bits) {
    let rows = |f: &dyn Fn(usize) -> bool| (0..shape.rows()).map(f).collect::<Bits>();
    let by = (n % (2 * shape.rows() + 1)) as isize - shape.rows() as isize;
    let block = (1..=shape.len / 2)
        .filter(|block| (shape.len / 2).is_multiple_of(*block))
        .cycle()
        .nth(n % 16)
        .unwrap();
    match kind {
        0 => (c.xor(*a, !*b), rows(&|i| x[i] ^ !y[i])),
        1 => (c.or(*a, *b), rows(&|i| x[i] | y[i])),
        2 => (c.dot(&[(*a, !*b), (*b, *b), (*a, *b)]), rows(&|i| x[i] ^ y[i])),
        3 => (c.shift(shape, *a, by / 4), each_chunk(shape, x, |chunk, i| shifted(chunk, i, by / 4))),
        4 => (c.shift_rows(shape, *a, by), rows(&|i| shifted(x, i, by))),
        5 => (c.reverse_rows(shape, *a), rows(&|i| x[shape.rows() - 1 - i])),
        6 => (
            c.prefix_xor(shape, *a),
            each_chunk(shape, x, |chunk, i| chunk[..=i].iter().fold(false, |s, b| s ^ b)),
        ),
        7 => {
            let (even, odd) = (c.unzip(*a, block).1, c.unzip(*b, block).0);
            let woven = c.zip(shape.with_len(shape.len / 2), even, odd, block);
            (woven, rows(&|i| if (i / block) % 2 == 0 { x[i + block] } else { y[i - block] }))
        }
        8 => {
            let parity = c.parity(*a, block);
            (
                c.spread(parity, block),
                rows(&|i| x[i / block * block..][..block].iter().fold(false, |s, b| s ^ b)),
            )
        }
        9 => {
            let all = c.gather(shape, *a);
            let head = c.slice(all, 0, block);
            let tiled = c.tile(head, shape.len / block);
            (c.replicate(tiled, shape), rows(&|i| x[i % block]))
        }
        10 => (c.row_index_bit(shape, (n % 12) as u32), rows(&|i| i >> (n % 12) & 1 == 1)),
        11 => (c.rows_below(shape, by.unsigned_abs()), rows(&|i| i < by.unsigned_abs())),
        _ => (c.cut(*a), x.clone()),
    }
}

proptest! {
    #[test]
    fn compiling_keeps_the_meaning(
        chunks in 1usize..5,
        half in prop_oneof![1usize..70, Just(128), Just(192)],
        seeds in vec(any::<u128>(), 3),
        steps in vec((0u8..13, any::<[usize; 3]>()), 1..60),
        shortens_stages: bool,
    ) {
        let shape = Shape::new(chunks, 2 * half);
        let mut bench = Bench::default();
        bench.circuit.shortens_stages = shortens_stages;
        let mut made = vec![(Wire::ZERO, vec![false; shape.rows()]), (Wire::ONE, vec![true; shape.rows()])];
        for seed in seeds {
            let bits: Bits = (0..shape.rows()).map(|i| seed >> (i % 127) & 1 == 1).collect();
            made.push((bench.bit(shape, |i| bits[i]), bits));
        }
        for (kind, [a, b, n]) in steps {
            let next = step(&mut bench.circuit, shape, kind, [&made[a % made.len()], &made[b % made.len()]], n);
            made.push(next);
        }
        let kept: Vec<_> = made.iter().rev().step_by(3).collect();
        let got = bench.run(&[(shape, kept.iter().map(|made| made.0).collect())]).remove(0);
        for (place, (_, want)) in kept.into_iter().enumerate() {
            prop_assert_eq!(&got.iter().map(|row| row >> place & 1 == 1).collect::<Bits>(), want);
        }
    }
}

fn two_stage_graph(plane: usize) -> Graph {
    let (mut c, shape) = (Circuit::new(), Shape::new(3, 8));
    let [a, b, d, unused] = [0, 1, plane, 9].map(|plane| c.stored(0, plane, shape));
    c.and(a, unused);
    let (ab, bd) = (c.and(a, b), c.and(b, d));
    let (ab, bd) = (c.gather(shape, ab), c.gather(shape, bd));
    let all = c.and(ab, bd);
    c.finish(&[(Shape::single(24), vec![all])])
}

#[test]
fn independent_gates_share_a_round_and_unused_ones_vanish() {
    let graph = two_stage_graph(2);
    let stages: Vec<_> =
        graph.stages.iter().map(|s| (s.chunks, s.inputs.len(), s.program.rounds())).collect();
    assert_eq!(stages, [(3, 3, 1), (1, 2, 1)]);
    assert_eq!((graph.cost().gates, graph.cost().rounds), (72, 2));
    assert_eq!(graph.dependencies(graph.tasks().last().unwrap()).len(), 3);
}

/// Two chains of 40 gates each, with routes at different places. One is deep before its first route, and the other after.
#[test]
fn a_stage_does_not_wait_for_gates_that_a_later_one_can_finish() {
    let run = |shortens_stages: bool| {
        let (mut bench, shape) = (Bench::default(), Shape::new(3, 8));
        bench.circuit.shortens_stages = shortens_stages;
        let chain = |lengths: &[usize]| {
            let [mut wire, other] = [0x5a_c396_u32, 0xfc_7ef7]
                .map(|seed| bench.bit(shape, |i| (seed + lengths[0] as u32) >> i & 1 == 1));
            let c = &mut bench.circuit;
            for &length in lengths {
                for _ in 0..length {
                    let (product, shifted) = (c.and(wire, other), c.shift(shape, wire, 1));
                    wire = c.xor(product, shifted);
                }
                wire = c.reverse_rows(shape, wire);
            }
            wire
        };
        let outputs = [&[40][..], &[2, 38]].map(chain);
        let graph = bench.circuit.finish(&[(shape, outputs.to_vec())]);
        let stored = |_, plane: usize, chunk: usize| {
            trefoil_bits::Prg::new(&[chunk as u8; 16]).plane(plane as u64, shape.len)
        };
        (graph.cost().rounds, trefoil_gates::plain::evaluate(&graph, stored))
    };
    let [(plain_rounds, expected), (rounds, got)] = [false, true].map(run);
    assert_eq!((plain_rounds, rounds), (78, 40));
    assert_eq!(got, expected);
}

#[test]
fn the_digest_survives_a_message_and_tells_graphs_apart() {
    let sent: Graph = postcard::from_bytes(&postcard::to_stdvec(&two_stage_graph(2)).unwrap()).unwrap();
    assert_eq!(sent.digest(), two_stage_graph(2).digest());
    assert_ne!(sent.digest(), two_stage_graph(3).digest());
}

#[test]
fn a_stage_of_many_rounds_is_cut_into_pieces_that_compute_the_same() {
    const ROUNDS: usize = 1500;
    let (mut bench, shape) = (Bench::default(), Shape::new(3, 8));
    let mut made: Vec<(Wire, Bits)> = Vec::new();
    for seed in [0x5a_c396_u32, 0x3c_7e11, 0xe1_0fb4] {
        let bits: Bits = (0..shape.rows()).map(|i| seed >> i & 1 == 1).collect();
        made.push((bench.bit(shape, |i| bits[i]), bits));
    }
    let c = &mut bench.circuit;
    made.push(step(c, shape, 1, [&made[0], &made[1]], 0));
    // From another stage, and first read in the last piece.
    let late = step(c, shape, 5, [&made[3], &made[3]], 0);
    made.push(step(c, shape, 4, [&made[3], &made[3]], 30));
    for round in 0..ROUNDS {
        let product = step(c, shape, 1, [&made[made.len() - 1], &made[made.len() - 2]], 0);
        let mixed = step(c, shape, 0, [&product, &made[round / 2]], 0);
        made.push(step(c, shape, 3, [&mixed, &mixed], if round % 2 == 0 { 20 } else { 28 }));
    }
    let last = step(c, shape, 0, [&made[made.len() - 1], &late], 0);
    let reader = step(c, shape, 5, [&made[700], &made[700]], 0);
    let outputs = [&made[9], &last, &reader];
    let groups = outputs.map(|output| (shape, vec![output.0]));

    let stored: Vec<Bits> = made[..3].iter().map(|input| input.1.clone()).collect();
    let graph = bench.circuit.finish(&groups);
    assert!(graph.stages.iter().all(|stage| stage.program.rounds() < ROUNDS / 6));
    assert_eq!(graph.cost().rounds as usize, ROUNDS + 1);
    let got = trefoil_gates::plain::evaluate(&graph, |_, plane, chunk| {
        trefoil_bits::Plane::from_fn(shape.len, |i| stored[plane][chunk * shape.len + i])
    });
    for (got, (_, want)) in got.iter().zip(outputs) {
        assert_eq!(&(0..shape.rows()).map(|i| got[0].get(i)).collect::<Bits>(), want);
    }
}

#[test]
#[should_panic(expected = "a shuffle is used twice")]
fn two_keys_under_one_shuffle_are_noticed() {
    let (mut c, shape) = (trefoil_gates::Circuit::new(), Shape::single(64));
    let [key, other] = [0, 1].map(|plane| c.stored(0, plane, shape));
    let shuffled = c.shuffle(shape, &[key], &[]);
    let copy = c.substituted(&shuffled, &[(key, other)].into());
    c.finish(&[(shape, shuffled), (shape, copy)]);
}
