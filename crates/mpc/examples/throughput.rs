//! What a verified product costs a party, on a tape, with no sockets and no TLS.
//!
//!     cargo run --release -p trefoil-mpc --example throughput -- [CIRCUIT [AT_ONCE [DELAY_MS [ISA]]]]
//!
//! `AT_ONCE` attempts run together, each with all three parties. `ISA` counts down from the fastest, 0.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use trefoil_bits::{Isa, Prg};
use trefoil_circuits::scan::{self, Direction};
use trefoil_circuits::{compare, histogram, reduce, sort, word};
use trefoil_gates::{Circuit, Graph, Shape, Wire};
use trefoil_mpc::testing::World;
use trefoil_mpc::{Shared, Tape, cost, split};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CIRCUITS: [&str; 8] = ["compare", "scan", "count", "classes", "sums", "dot", "sort", "cohort"];
const SHAPE: Shape = Shape { chunks: 75, len: 1 << 20 };
/// Each circuit runs until every party has proved about this many products for each attempt at once.
const PRODUCTS: u64 = 1 << 30;

fn circuit(name: &str) -> Graph {
    let mut c = Circuit::new();
    let shape = if matches!(name, "sort" | "cohort") { Shape::single(SHAPE.len) } else { SHAPE };
    let planes: Vec<Wire> = (0..96).map(|plane| c.stored(0, plane, shape)).collect();
    let outputs = match name {
        "compare" => {
            let dates: Vec<_> = planes.chunks(16).collect();
            (shape, dates.windows(2).map(|pair| compare::less(&mut c, pair[0], pair[1])).collect())
        }
        "scan" => (shape, scan::latest(&mut c, shape, Direction::Forward, planes[0], &planes[1..33]).through),
        "count" => (Shape::single(planes.len()), reduce::count_rows(&mut c, shape, &planes)),
        "classes" | "sums" => {
            let (classes, number) =
                if name == "sums" { (5, &planes[16..58]) } else { (530, &[Wire::ONE][..]) };
            let code = &planes[1..][..trefoil_circuits::word::bits_for(classes as u128 - 1)];
            let totals =
                histogram::sums_by_class(&mut c, shape, planes[0], code, classes, &[number.to_vec()]);
            (Shape::single(classes), totals[0].bits.clone())
        }
        "dot" => {
            let terms = |by: usize| (0..16).map(|i| (planes[i], planes[16 + by + i])).collect::<Vec<_>>();
            (shape, (0..8).map(|by| c.dot(&terms(by))).collect())
        }
        "sort" => {
            let rows = sort::Rows { shape, key: planes[..8].to_vec(), payload: planes[8..10].to_vec() };
            (shape, sort::sort(&mut c, &rows).payload)
        }
        "cohort" => {
            let is_event = compare::less(&mut c, &planes[..16], &planes[16..32]);
            let latest = scan::latest(&mut c, shape, Direction::Forward, is_event, &planes[32..48]).through;
            let is_near = compare::less(&mut c, &latest, &planes[48..64]);
            let so_far = scan::any_so_far(&mut c, shape, Direction::Backward, planes[64], is_near).through;
            let groups = word::mask(&mut c, so_far[0], &planes[65..80]);
            (Shape::single(groups.len()), reduce::count_rows(&mut c, shape, &groups))
        }
        _ => panic!("the circuits are {CIRCUITS:?}"),
    };
    c.finish(&[outputs])
}

/// The processor time of this process, in user mode and in the kernel. Linux only.
fn cpu_seconds() -> [f64; 2] {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    [13, 14].map(|field| {
        stat.split(' ').nth(field).and_then(|ticks| ticks.parse().ok()).unwrap_or(f64::NAN) / 100.0
    })
}

fn measure(name: &str, at_once: usize, world: &World) {
    let graph = circuit(name);
    let programs: Vec<_> = graph.stages.iter().map(|stage| &stage.program).collect();
    let products: u64 = programs.iter().map(|program| program.products()).sum();
    let runs = at_once * PRODUCTS.div_ceil(products) as usize;
    let share = |&len: &usize| split(&Prg::new(&[0; 16]).plane(0, len));
    let inputs = || {
        programs.iter().map(|p| p.input_lens().iter().map(share).collect()).collect::<Vec<Vec<[Shared; 3]>>>()
    };
    let inputs: Vec<_> = (0..at_once).map(|_| inputs()).collect();

    let tapes: Vec<_> = programs.iter().map(|program| Tape::new(program)).collect();
    let (started, cpu_before, begun) = (Instant::now(), cpu_seconds(), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        for inputs in &inputs {
            scope.spawn(|| {
                while begun.fetch_add(1, Ordering::Relaxed) < runs {
                    for (tape, inputs) in tapes.iter().zip(inputs.iter()) {
                        let outcomes = world.play(tape, 0, |party, i| inputs[i][party.index()].clone());
                        assert!(outcomes.iter().all(Result::is_ok));
                    }
                }
            });
        }
    });
    let (seconds, total) = (started.elapsed().as_secs_f64(), (runs as u64 * products) as f64);
    let [user_ps, kernel_ps] = [0, 1].map(|i| (cpu_seconds()[i] - cpu_before[i]) * 1e12 / (3.0 * total));
    let costs: Vec<_> = programs.iter().map(|program| cost(program)).collect();
    let bytes: u64 = costs.iter().map(|cost| cost.bytes).sum();
    println!(
        "{name:8} {:5.0} M products, {:4} rounds, {:.3} bits a product, memory bound {:3} MB: \
         {:5.2} G products/s; a product costs a party {user_ps:4.0} + {kernel_ps:3.0} ps (user + kernel)",
        products as f64 / 1e6,
        costs.iter().map(|cost| cost.rounds).sum::<u32>(),
        8.0 * bytes as f64 / products as f64,
        costs.iter().map(|cost| cost.peak_memory_bytes).max().unwrap_or(0) / 1_000_000,
        total / seconds / 1e9,
    );
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let number =
        |at: usize, default: usize| arguments.get(at).map_or(default, |text| text.parse().expect("a number"));
    let mut world = World::default();
    world.delay = Duration::from_millis(number(2, 5) as u64);
    world.isas = [Isa::available()[number(3, 0)]; 3];
    let at_once = number(1, std::thread::available_parallelism().map_or(1, usize::from));
    match arguments.first().map(String::as_str) {
        None | Some("all") => CIRCUITS.iter().for_each(|name| measure(name, at_once, &world)),
        Some(name) => measure(name, at_once, &world),
    }
}
