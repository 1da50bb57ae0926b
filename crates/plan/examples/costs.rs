//! Counts what queries cost on Tidewater at full size, without running them.
//!
//!     cargo run --release -p trefoil-plan --example costs -- [--plans] [--stages] [--physical] [--obstacles] [--schema=FILE] [--encounters=N] [--nights=N] [--mbit=N] [--delay-ms=N] [--guarded] [--query-bits=N] [--sets=none|stored|working] workload/queries/cohort/*.sql
//!
//! `--guarded` counts them for an approved researcher who asks for suppression, and `--self-service` for another.
//! A comment such as `-- weight: 5` says how often a query is asked, which the weighted figures take into account.
//! If the schema has partitions, 18 hospitals declare the shares that `workload/analysts/generate.sql` gives them.
//! `--nights` adds so many small batches of each hospital to the first load. The figures are for each row of them all.
//! `--without-keys` counts them without the timeline of keys.
//! `--stages` lists the stages. Bits *across* are read from other chunks, and those *along* from earlier stages of one chunk.
//! `--obstacles` ranks the causes of sorts by their part of the weighted mean.

#[path = "../../ingest/examples/tidewater/mod.rs"]
mod tidewater;

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::time::Instant;

use rayon::prelude::*;
use trefoil_gates::{Graph, Origin};
use trefoil_plan::{CostModel, Disclosure, Options, Query, compile};
use trefoil_schema::{Schema, Selection, Sizes};

/// As in `trefoil`, so that planning takes as long as it does there.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Patients, encounters and medications, for each hundred encounters.
const TABLE_SHARES: [usize; 3] = [10, 100, 15];
/// A night's rows for each of the first load's: 44,000 for 75 million.
const NIGHTLY_SHARE: f64 = 44_000.0 / 75_000_000.0;

/// As much as a party's planner has.
const STACK_BYTES: usize = 256 << 20;

struct Counted {
    name: String,
    weight: f64,
    gates_per_row: f64,
    /// The cause of its dearest large sort.
    obstacle: String,
    lines: Vec<String>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let (flags, files): (Vec<_>, Vec<_>) =
        std::env::args().skip(1).partition(|argument| argument.starts_with("--"));
    let has = |flag: &str| flags.iter().any(|given| given == flag);
    let option = |name: &str| flags.iter().find_map(|flag| flag.strip_prefix(name));
    let ddl = option("--schema=").map(std::fs::read_to_string).transpose()?;
    let schema = Schema::parse(ddl.as_deref().unwrap_or(include_str!("../../../workload/schema.sql")), 18)?;
    let number = |name: &str| option(name).map(str::parse::<u64>).transpose();
    let encounters = number("--encounters=")?.unwrap_or(60_000_000) as usize;
    let mut sizes = sizes(&schema, encounters, number("--nights=")?.unwrap_or(0) as usize);
    if has("--without-keys") {
        sizes.structures.retain(|it| !matches!(it.rows, Selection::Keys { .. }));
    }
    let per_row = |count: u64| count as f64 / sizes.table_rows.iter().sum::<usize>() as f64;
    let disclosure = match (has("--guarded"), has("--self-service")) {
        (true, _) => Some(Disclosure { suppresses: true, ..Disclosure::approved(11) }),
        (_, true) => Some(Disclosure { suppresses: true, ..Disclosure::self_service(11) }),
        _ => None,
    };
    let costs = CostModel { delay_us: 1000 * number("--delay-ms=")?.unwrap_or(5), ..CostModel::default() };
    let costs = number("--mbit=")?.map_or(costs, |mbit_s| costs.with_mbit_s(mbit_s));
    let options = Options {
        disclosure,
        query_bits: number("--query-bits=")?.or(Some(1 << 15)),
        costs,
        prints_plans: has("--physical"),
        ..Options::default()
    };

    let count = |(file, text): (&String, &String)| {
        let (name, started) =
            (Path::new(file).file_stem().unwrap_or_default().display().to_string(), Instant::now());
        let sql = format!("SET row_sets = '{}'; {text}", option("--sets=").unwrap_or("cheapest"));
        let query = compile(&schema, &sizes, &sql, &options).map_err(|error| {
            format!("{name:<36} failed: {}", error.to_string().lines().next().unwrap_or_default())
        })?;
        let (time_ms, cost) = (started.elapsed().as_secs_f64() * 1e3, query.graph.cost());
        let (gates, products, stages) =
            (per_row(cost.gates), per_row(cost.products), query.graph.stages.len());
        let reads = reads_by_stage(&query.graph);
        let [across, along] = [0, 1].map(|kind| per_row(reads.iter().map(|bits| bits[kind]).sum()));
        let mut lines = vec![format!(
            "{name:<36} {gates:>9.1} {products:>12.1} {:>6} {stages:>6} {time_ms:>7.1} {:>11} {:>11} {:>9.1} {across:>10.1} {along:>9.1}",
            cost.rounds,
            query.result.padded_rows(),
            query.charged_bits,
            per_row(cost.moves.rows)
        )];
        lines.extend(has("--plans").then(|| steps(&query, per_row)).into_iter().flatten());
        lines.extend(has("--stages").then(|| stages_of(&query, per_row)).into_iter().flatten());
        lines.extend(query.physical_plans.iter().map(|plan| format!("{plan}\n")));
        lines.extend(query.parts.iter().cloned());
        Ok(Counted { name, weight: weight(text), gates_per_row: gates, obstacle: obstacle(&query), lines })
    };
    let texts = files.iter().map(std::fs::read_to_string).collect::<Result<Vec<_>, _>>()?;
    rayon::ThreadPoolBuilder::new().stack_size(STACK_BYTES).build_global()?;
    let outcomes: Vec<Result<Counted, String>> =
        files.par_iter().zip(&texts).with_max_len(1).map(count).collect();

    println!(
        "{:<36}  ANDs/row products/row rounds stages plan ms result rows result bits moves/row across/row along/row",
        "query"
    );
    for outcome in &outcomes {
        println!("{}", outcome.as_ref().map_or_else(String::clone, |query| query.lines.join("\n")));
    }
    let mut counted: Vec<Counted> = outcomes.into_iter().flatten().collect();
    counted.sort_by(|a, b| a.gates_per_row.total_cmp(&b.gates_per_row));
    print_summary(&counted, files.len());
    if has("--obstacles") {
        print_obstacles(&counted);
    }
    Ok(())
}

/// A first load from 18 hospitals of equal size, and then some `nights`. In those the largest sends nine times what the
/// smallest does, so some are too small to claim their caps.
fn sizes(schema: &Schema, encounters: usize, nights: usize) -> Sizes {
    let rows = |encounters: usize| TABLE_SHARES.map(|share| encounters * share / 100);
    let first = tidewater::batch(schema, rows(encounters).map(|rows| rows.div_ceil(18)).to_vec());
    let weights = || (2..=19).map(|rank| 1.0 / f64::from(rank));
    let of_night = |weight: f64| {
        let own = encounters as f64 * NIGHTLY_SHARE * weight / weights().sum::<f64>();
        tidewater::batch(schema, rows(own as usize).map(trefoil_ingest::padded).to_vec())
    };
    let night = Vec::from_iter(weights().map(of_night));
    let later = || night.iter().cycle().take(nights * night.len());
    let total =
        |table: usize| rows(encounters)[table] + later().map(|it| it.table_rows[table]).sum::<usize>();
    let batches = Vec::from_iter([&first; 18].into_iter().chain(later()).map(|batch| (schema, batch)));
    Sizes::sum(schema, (0..TABLE_SHARES.len()).map(total).collect(), &batches)
}

fn weight(text: &str) -> f64 {
    let stated = text.lines().find_map(|line| line.strip_prefix("-- weight:"));
    stated.and_then(|weight| weight.trim().parse().ok()).unwrap_or(1.0)
}

fn steps(query: &Query, per_row: impl Fn(u64) -> f64) -> impl Iterator<Item = String> {
    let steps = query.operators.iter().map(move |step| {
        format!(
            "{:>46.1} {:>19} {}{}",
            per_row(step.gates),
            step.round,
            "  ".repeat(step.depth),
            step.description
        )
    });
    steps.chain(
        query.sorts().filter(|sort| sort.is_large).map(|sort| format!("sorts, because {}", sort.cause)),
    )
}

/// The bits of shares that each stage reads from other chunks, and from earlier stages of its own.
fn reads_by_stage(graph: &Graph) -> Vec<[u64; 2]> {
    let moved = Vec::from_iter(graph.stages.iter().map(|stage| stage.program.moved_outputs()));
    // The three parties hold six shares, of which a pass leaves four as key streams.
    let shares =
        |origin| if matches!(origin, Origin::Output { stage, index } if moved[stage][index]) { 2 } else { 6 };
    let of_stage = |stage: usize| {
        let (reads, mut sums) = (graph.reads(stage, shares), [0; 2]);
        for chunk in 0..graph.stages[stage].chunks {
            for (task, bits) in reads(chunk).into_iter().filter_map(|(task, bits)| Some((task?, bits))) {
                sums[usize::from(task.chunk == chunk)] += bits;
            }
        }
        sums.map(|bits| bits / 3)
    };
    (0..graph.stages.len()).map(of_stage).collect()
}

/// What each stage sends and reads, and from which stages.
fn stages_of(query: &Query, per_row: impl Fn(u64) -> f64) -> impl Iterator<Item = String> {
    let stages = query.graph.stages.iter().zip(reads_by_stage(&query.graph)).enumerate();
    stages.map(move |(number, (stage, [across, along]))| {
        let mut sources = BTreeMap::<_, usize>::new();
        for input in &stage.inputs {
            if let Origin::Output { stage, .. } = input.origins[0] {
                *sources.entry(format!("{stage}{}", if input.is_routed() { " routed" } else { "" })).or_default() += 1;
            }
        }
        let gates = stage.chunks as u64 * stage.program.gates();
        let [gates, across, along] = [gates, across, along].map(&per_row);
        format!(
            "stage {number:>3}: {:>3} chunks {:>4} rounds {gates:>7.1} gates {across:>7.1} across {along:>7.1} along; planes of {sources:?}",
            stage.chunks,
            stage.program.rounds()
        )
    })
}

fn obstacle(query: &Query) -> String {
    let sorts = query
        .operators
        .iter()
        .filter_map(|step| Some((step.gates, &step.sort.as_ref().filter(|sort| sort.is_large)?.cause)));
    // Conditions between rows count as one, whatever they quote.
    sorts.max().map_or("nothing is sorted".to_owned(), |(_, cause)| cause.split('`').take(1).collect())
}

/// The queries are in the order of their costs.
fn print_summary(counted: &[Counted], asked: usize) {
    let Some(worst) = counted.last() else { return };
    // A query that reads no table would make it zero.
    let logarithms: f64 = counted.iter().map(|query| query.gates_per_row.max(0.1).ln()).sum();
    let mean = (logarithms / counted.len() as f64).exp();
    println!(
        "{:<36} {mean:>9.1} of {} queries; {} failed",
        "geometric mean",
        counted.len(),
        asked - counted.len()
    );

    let weights: f64 = counted.iter().map(|query| query.weight).sum();
    let load: f64 = counted.iter().map(|query| query.weight * query.gates_per_row).sum();
    println!("{:<36} {:>9.1}", "weighted mean", load / weights);
    let mut weight_left = 0.95 * weights;
    for query in counted {
        weight_left -= query.weight;
        if weight_left <= 0.0 {
            println!("{:<36} {:>9.1} {}", "weighted p95", query.gates_per_row, query.name);
            break;
        }
    }
    println!("{:<36} {:>9.1} {}", "worst", worst.gates_per_row, worst.name);
}

fn print_obstacles(counted: &[Counted]) {
    let weights: f64 = counted.iter().map(|query| query.weight).sum();
    let mut obstacles = BTreeMap::<&str, (f64, usize)>::new();
    for query in counted {
        let (part, queries) = obstacles.entry(&query.obstacle).or_default();
        *part += query.weight * query.gates_per_row / weights;
        *queries += 1;
    }
    let mut ranked = Vec::from_iter(obstacles);
    ranked.sort_by(|a, b| b.1.0.total_cmp(&a.1.0));
    println!("\npart of the mean  queries  obstacle");
    for (obstacle, (part, queries)) in ranked {
        println!("{part:>16.1} {queries:>8}  {obstacle}");
    }
}
