//! What moving a row costs a party, on a tape, with no sockets and no TLS.
//!
//!     cargo run --release -p trefoil-mpc --example moves -- [PLANES [CHUNKS [ROWS [ISA]]]]
//!
//! It runs one task of each stage of a shuffle, there and back. `ISA` counts down from the fastest, 0.

use trefoil_bits::{Isa, Prg, Region};
use trefoil_gates::{Circuit, Graph, Shape, Wire};
use trefoil_mpc::testing::World;
use trefoil_mpc::{Tape, split};

/// As in a worker.
#[global_allocator]
static ALLOCATOR: &Region<mimalloc::MiMalloc> = &REGION;
static REGION: Region<mimalloc::MiMalloc> = Region::new(mimalloc::MiMalloc);

/// Each shuffle runs until its tasks have had about this many rows.
const ROWS: usize = 1 << 24;

fn shuffle(shape: Shape, planes: usize, undoes: bool) -> Graph {
    let mut c = Circuit::new();
    let wires: Vec<Wire> = (0..planes).map(|plane| c.stored(0, plane, shape)).collect();
    let moved = if undoes { c.unshuffle(shape, &wires, &wires) } else { c.shuffle(shape, &wires, &[]) };
    c.finish(&[(shape, moved)])
}

/// The processor time of this process in user mode. Linux only.
fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    stat.split(' ').nth(13).and_then(|ticks| ticks.parse().ok()).unwrap_or(f64::NAN) / 100.0
}

/// Nanoseconds of the mean party, for a row and a move.
fn measure(world: &World, shape: Shape, graph: &Graph) -> f64 {
    let (runs, mut seconds, mut moves) = (ROWS.div_ceil(shape.len), 0.0, 0);
    for program in graph.stages.iter().map(|stage| &stage.program) {
        let share = |&len: &usize| split(&Prg::new(&[0; 16]).plane(0, len));
        let (inputs, tape) = (Vec::from_iter(program.input_lens().iter().map(share)), Tape::new(program));
        let play = |chunk| world.play(&tape, chunk, |party, i| inputs[i][party.index()].clone());
        // The first task draws the counts for all.
        assert!(play(0).iter().all(Result::is_ok));
        let before = cpu_seconds();
        (0..runs).for_each(|run| assert!(play(run % shape.chunks).iter().all(Result::is_ok)));
        seconds += cpu_seconds() - before;
        moves += program.row_ops().count();
    }
    seconds * 1e9 / (3 * moves * runs * shape.len) as f64
}

fn main() {
    ALLOCATOR.reserve(16 << 30).expect("there are addresses");
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|text| text.parse().expect("a number")));
    let number = |at: usize, default: usize| numbers.get(at).copied().unwrap_or(default);
    let chunks = number(1, 64);
    let shape = Shape::new(chunks, number(2, 75_000_000).div_ceil(chunks).next_multiple_of(512));
    let mut world = World::default();
    world.isas = [Isa::available()[number(3, 0)]; 3];
    for planes in numbers.first().map_or(vec![1, 8, 32, 128], |&planes| vec![planes]) {
        let [there, back] =
            [false, true].map(|undoes| measure(&world, shape, &shuffle(shape, planes, undoes)));
        println!(
            "{planes:3} planes: a move costs the mean party {there:5.1} ns a row, and {back:5.1} on the way back"
        );
    }
}
