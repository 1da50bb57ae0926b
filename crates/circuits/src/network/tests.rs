use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trefoil_gates::plain::Bench;
use trefoil_gates::{Circuit, Graph, Shape, Wire};

use super::Tiling;
use crate::merge::{merge, merge_tiled};
use crate::sort::{Rows, smallest, sort, sort_tiled};

const PAYLOAD_BITS: usize = 16;

/// Random keys, each above a payload that is unique, counting from `first`.
fn random_rows(rng: &mut StdRng, count: usize, key_bits: usize, first: usize) -> Vec<u128> {
    (first..first + count).map(|id| rng.random_range(0..1 << key_bits) << PAYLOAD_BITS | id as u128).collect()
}

fn input(bench: &mut Bench, shape: Shape, key_bits: usize, values: &[u128]) -> Rows {
    let mut payload = bench.number(shape, PAYLOAD_BITS + key_bits, values);
    Rows { shape, key: payload.split_off(PAYLOAD_BITS), payload }
}

/// So many different XORs of several of the `bits`. They make a payload wide enough for bundles.
fn parities(c: &mut Circuit, bits: &[Wire], count: usize) -> Vec<Wire> {
    let chosen = |mask: usize| {
        Vec::from_iter((0..PAYLOAD_BITS).filter(|bit| mask >> bit & 1 == 1).map(|bit| bits[bit]))
    };
    (1..=count).map(|number| c.xor_all(&chosen(2 * number + 1))).collect()
}

fn output(bench: Bench, rows: Rows) -> Vec<u128> {
    bench.run(&[(rows.shape, [rows.payload, rows.key].concat())]).remove(0)
}

/// `found` must have the smallest keys of `all`, in order, each with a payload of its own.
fn assert_smallest(mut found: Vec<u128>, mut all: Vec<u128>) {
    all.sort_unstable();
    let keys = |rows: &[u128]| rows.iter().map(|row| row >> PAYLOAD_BITS).collect::<Vec<_>>();
    assert_eq!(keys(&found), keys(&all[..found.len()]));
    found.sort_unstable();
    assert!(found.is_sorted_by(|a, b| a < b) && found.iter().all(|row| all.binary_search(row).is_ok()));
}

fn shapes() -> impl Strategy<Value = Shape> {
    prop_oneof![(1..4usize, 1..6usize), (1..9usize, 1..130usize)]
        .prop_map(|(chunks, len)| Shape::new(chunks, len))
}

fn tilings() -> impl Strategy<Value = Tiling> {
    (3..11u32, 3..6u32)
        .prop_map(|(rows, lines)| Tiling { rows: 2usize.pow(rows), stretches: 2usize.pow(lines) })
}

proptest! {
    #[test]
    fn any_runs_merge(
        runs in prop::collection::vec((shapes(), 0..4usize), 1..6),
        key_bits in 1..10usize,
        checks in prop_oneof![7 => Just(0), 1 => 490..650usize],
        tiling in tilings(),
        seed: u64,
    ) {
        let (mut rng, mut bench) = (StdRng::seed_from_u64(seed), Bench::default());
        let (mut tables, mut all) = (Vec::new(), Vec::new());
        for (shape, unused) in runs {
            let mut values = random_rows(&mut rng, shape.rows(), key_bits, all.len());
            let len = shape.rows().saturating_sub(unused);
            values[..len].sort_unstable();
            all.extend(&values[..len]);
            let mut rows = input(&mut bench, shape, key_bits, &values);
            rows.payload.extend(parities(&mut bench.circuit, &rows.payload, checks));
            tables.push((rows, len));
        }
        let runs: Vec<_> = tables.iter().map(|(rows, len)| (rows, *len)).collect();
        let c = &mut bench.circuit;
        let mut merged = merge_tiled(c, &runs, Shape::new(all.len() / 32 + 1, 32), &|_, _| tiling);
        // A row whose wide payload has gone astray gets a number that no row has.
        for (carried, own) in merged.payload.split_off(PAYLOAD_BITS).into_iter().zip(parities(c, &merged.payload, checks)) {
            let differs = c.xor(carried, own);
            merged.payload[PAYLOAD_BITS - 1] = c.or(merged.payload[PAYLOAD_BITS - 1], differs);
        }
        let mut found = output(bench, merged);
        let filler = ((1 << key_bits) - 1) << PAYLOAD_BITS;
        prop_assert!(found.drain(all.len()..).all(|row| row == filler));
        assert_smallest(found, all);
    }

    #[test]
    fn any_table_sorts(
        shape in shapes(),
        count in prop::option::of(0..12usize),
        key_bits in 1..10usize,
        tiling in tilings(),
        ranking_gates in prop_oneof![Just(0), 0..1usize << 20],
        seed: u64,
    ) {
        let mut bench = Bench::default();
        let all = random_rows(&mut StdRng::seed_from_u64(seed), shape.rows(), key_bits, 0);
        let rows = input(&mut bench, shape, key_bits, &all);
        let to = count.map_or(shape, |count| Shape::single(count.min(shape.rows())));
        let sorted = sort_tiled(&mut bench.circuit, &rows, to, &|_, _| tiling, ranking_gates);
        assert_smallest(output(bench, sorted), all);
    }
}

#[test]
fn wide_strips_merge() {
    for (long, short) in [(40_000, 25_000), (60_000, 300)] {
        let (mut rng, mut bench) = (StdRng::seed_from_u64(1), Bench::default());
        let mut runs = [random_rows(&mut rng, long, 20, 0), random_rows(&mut rng, short, 20, long)];
        runs.iter_mut().for_each(|run| run.sort_unstable());
        let [a, b] = runs.each_ref().map(|run| input(&mut bench, Shape::new(4, run.len() / 4), 20, run));
        let tiler = |_, _| Tiling { rows: 1 << 13, stretches: 64 };
        let merged =
            merge_tiled(&mut bench.circuit, &[(&a, long), (&b, short)], Shape::single(long + short), &tiler);
        assert_smallest(output(bench, merged), runs.concat());
    }
}

#[test]
fn many_small_runs_merge_in_few_tasks() {
    for count in [33, 70, 301] {
        let (mut rng, mut bench) = (StdRng::seed_from_u64(count), Bench::default());
        let (mut tables, mut all) = (Vec::new(), Vec::new());
        for len in (0..count as usize).map(|run| 3 + run % 7) {
            let mut values = random_rows(&mut rng, len, 6, all.len());
            values.sort_unstable();
            all.extend(&values);
            tables.push((input(&mut bench, Shape::single(len), 6, &values), len));
        }
        let runs: Vec<_> = tables.iter().map(|(rows, len)| (rows, *len)).collect();
        let merged = merge(&mut bench.circuit, &runs, Shape::single(all.len()));
        assert_smallest(output(bench, merged), all);
    }
    let graph = compile(&[Shape::single(40); 2000], |c, rows| {
        merge(c, &rows.iter().map(|rows| (rows, 40)).collect::<Vec<_>>(), Shape::single(80_000))
    });
    assert!(graph.stages.iter().map(|stage| stage.chunks).sum::<usize>() < 200);
}

#[test]
fn a_merge_of_three_passes_reads_few_stored_chunks_in_each_task() {
    let (long, short) = (Shape::new(1000, 1 << 20), Shape::single(600_000));
    let graph = compile(&[long, short], |c, rows| {
        let runs = Vec::from_iter(rows.iter().map(|rows| (rows, rows.shape.rows())));
        merge_tiled(c, &runs, Shape::new(1001, 1 << 20), &|rows, _| Tiling::usual(rows, 256))
    });
    for stage in &graph.stages {
        let chunks_read = stage.stored_bits_cut(stage.chunks / 2) / (stage.inputs.len().max(1) * long.len);
        assert!(chunks_read <= 2, "a task reads {chunks_read} stored chunks");
    }
}

#[test]
fn constants_and_repeats_do_not_travel() {
    let (mut bench, shape) = (Bench::default(), Shape::new(2, 2));
    let [a, b] = bench.number(shape, 2, &[3, 1, 2, 0])[..] else { unreachable!() };
    let rows = Rows { shape, key: vec![a, Wire::ONE, b, a], payload: vec![b, Wire::ZERO] };
    let sorted = sort(&mut bench.circuit, &rows);
    assert_eq!((sorted.key[1], sorted.payload[1], sorted.key[2]), (Wire::ONE, Wire::ZERO, sorted.payload[0]));
    assert_eq!(bench.run(&[(shape, vec![sorted.key[0], sorted.payload[0]])]), [[0, 2, 1, 3]]);
}

/// Compiles a network on stored tables with 32 bits of key and 32 of payload.
fn compile(shapes: &[Shape], network: impl Fn(&mut Circuit, &[Rows]) -> Rows) -> Graph {
    let mut c = Circuit::new();
    let table = |(dataset, &shape): (usize, &Shape)| {
        let mut key: Vec<Wire> = (0..64).map(|plane| c.stored(dataset, plane, shape)).collect();
        Rows { shape, payload: key.split_off(32), key }
    };
    let tables: Vec<Rows> = shapes.iter().enumerate().map(table).collect();
    let rows = network(&mut c, &tables);
    c.finish(&[(rows.shape, [rows.key, rows.payload].concat())])
}

#[test]
fn there_is_no_cliff_past_a_power_of_two() {
    let gates = |chunks| compile(&[Shape::new(chunks, 1 << 16)], |c, rows| sort(c, &rows[0])).cost().gates;
    assert!(gates(65) < gates(64) * 11 / 10);
}

#[test]
fn a_short_run_merges_cheaply() {
    let gates = |short: usize| {
        let shapes = [Shape::new(64, 1 << 20), Shape::single(short)];
        let network = |c: &mut Circuit, rows: &[Rows]| {
            merge(c, &[(&rows[0], 1 << 26), (&rows[1], short)], Shape::new(66, 1 << 20))
        };
        compile(&shapes, network).cost().gates
    };
    assert!(gates(1 << 9) < gates(1 << 20) * 11 / 20);
}

#[test]
fn a_small_table_sorts_in_few_rounds() {
    let graph = compile(&[Shape::single(531)], |c, rows| smallest(c, &rows[0], 10));
    assert!(graph.cost().rounds <= 32, "{:?}", graph.cost());
}
