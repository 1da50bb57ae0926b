//! Counts what queries cost on Tidewater at full size, without running them.
//!
//!     cargo run --release -p trefoil-plan --example costs -- [--plans] [--physical] [--mbit=N] [--delay-ms=N] [--guarded] workload/queries/cohort/*.sql
//!
//! `--guarded` counts them for an approved researcher who asks for suppression, and `--self-service` for another.
//! A comment such as `-- weight: 5` says how often a query is asked, which the 95th percentile takes into account.

use std::error::Error;
use std::path::Path;
use std::time::Instant;

use trefoil_plan::{CostModel, Disclosure, Options, compile};
use trefoil_schema::{Schema, Sizes};

/// Patients, encounters and medications.
const TABLE_ROWS: [usize; 3] = [6_000_000, 60_000_000, 9_000_000];

struct Counted {
    name: String,
    weight: f64,
    gates_per_row: f64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let schema = Schema::parse(include_str!("../../../workload/schema.sql"), 18)?;
    let (flags, files): (Vec<_>, Vec<_>) =
        std::env::args().skip(1).partition(|argument| argument.starts_with("--"));
    let has = |flag: &str| flags.iter().any(|given| given == flag);
    let sizes = Sizes::new(&schema, TABLE_ROWS.to_vec());
    let disclosure = match (has("--guarded"), has("--self-service")) {
        (true, _) => Some(Disclosure { suppresses: true, ..Disclosure::approved(11) }),
        (_, true) => Some(Disclosure { suppresses: true, ..Disclosure::self_service(11) }),
        _ => None,
    };
    let number =
        |name: &str| flags.iter().find_map(|flag| flag.strip_prefix(name)).map(str::parse::<u64>).transpose();
    let costs = CostModel { delay_us: 1000 * number("--delay-ms=")?.unwrap_or(5), ..CostModel::default() };
    let costs = number("--mbit=")?.map_or(costs, |mbit_s| costs.with_mbit_s(mbit_s));
    let options = Options {
        disclosure,
        query_bits: Some(1 << 18),
        costs,
        prints_plans: has("--physical"),
        ..Options::default()
    };

    println!(
        "{:<36} {:>9} {:>12} {:>6} {:>6} {:>7} {:>10}",
        "query", "ANDs/row", "products/row", "rounds", "stages", "plan ms", "bits out"
    );
    let mut counted = Vec::new();
    for file in &files {
        let name = Path::new(file).file_stem().unwrap_or_default().display().to_string();
        let (text, started) = (std::fs::read_to_string(file)?, Instant::now());
        let query = match compile(&schema, &sizes, &text, &options) {
            Ok(query) => query,
            Err(error) => {
                println!("{name:<36} failed: {}", error.to_string().lines().next().unwrap_or_default());
                continue;
            }
        };
        let (time_ms, cost) = (started.elapsed().as_secs_f64() * 1e3, query.graph.cost());
        let (gates, products, stages) =
            (per_row(cost.gates), per_row(cost.products), query.graph.stages.len());
        println!(
            "{name:<36} {gates:>9.1} {products:>12.1} {:>6} {stages:>6} {time_ms:>7.1} {:>10}",
            cost.rounds, query.charged_bits
        );
        for operator in query.operators.iter().filter(|_| has("--plans")) {
            let indent = "  ".repeat(operator.depth);
            println!(
                "{:>46.1} {:>19} {indent}{}",
                per_row(operator.gates),
                operator.round,
                operator.description
            );
        }
        for sort in query.sorts().filter(|sort| has("--plans") && sort.is_large) {
            println!("sorts, because {}", sort.cause);
        }
        query.physical_plans.iter().for_each(|plan| println!("{plan}\n"));
        counted.push(Counted { name, weight: weight(&text), gates_per_row: gates });
    }
    print_summary(counted, files.len());
    Ok(())
}

fn per_row(count: u64) -> f64 {
    count as f64 / TABLE_ROWS.iter().sum::<usize>() as f64
}

fn weight(text: &str) -> f64 {
    let stated = text.lines().find_map(|line| line.strip_prefix("-- weight:"));
    stated.and_then(|weight| weight.trim().parse().ok()).unwrap_or(1.0)
}

fn print_summary(mut counted: Vec<Counted>, asked: usize) {
    counted.sort_by(|a, b| a.gates_per_row.total_cmp(&b.gates_per_row));
    let Some(worst) = counted.last() else { return };
    let logarithms: f64 = counted.iter().map(|query| query.gates_per_row.ln()).sum();
    let mean = (logarithms / counted.len() as f64).exp();
    println!(
        "{:<36} {mean:>9.1} of {} queries; {} failed",
        "geometric mean",
        counted.len(),
        asked - counted.len()
    );

    let mut weight_left = 0.95 * counted.iter().map(|query| query.weight).sum::<f64>();
    for query in &counted {
        weight_left -= query.weight;
        if weight_left <= 0.0 {
            println!("{:<36} {:>9.1} {}", "weighted p95", query.gates_per_row, query.name);
            break;
        }
    }
    println!("{:<36} {:>9.1} {}", "worst", worst.gates_per_row, worst.name);
}
