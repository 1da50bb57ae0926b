//! Counts what queries cost on Tidewater at full size, without running them.
//!
//!     cargo run --release -p trefoil-plan --example costs -- [--plans] [--guarded] workload/queries/cohort/*.sql
//!
//! `--guarded` counts them for an approved researcher who asks for suppression, and `--self-service` for another.

use std::time::Instant;

use trefoil_plan::{Disclosure, Options, compile};
use trefoil_schema::{Schema, Sizes};

/// Patients, encounters and medications.
const TABLE_ROWS: [usize; 3] = [6_000_000, 60_000_000, 9_000_000];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let schema = Schema::parse(include_str!("../../../workload/schema.sql"), 18)?;
    let sizes = Sizes::new(&schema, TABLE_ROWS.to_vec());
    let per_row = |count: u64| count as f64 / TABLE_ROWS.iter().sum::<usize>() as f64;
    let (flags, files): (Vec<_>, Vec<_>) =
        std::env::args().skip(1).partition(|argument| argument.starts_with("--"));
    let has = |flag| flags.iter().any(|given| given == flag);
    let disclosure = match (has("--guarded"), has("--self-service")) {
        (true, _) => Some(Disclosure { suppresses: true, ..Disclosure::approved(11) }),
        (_, true) => Some(Disclosure { suppresses: true, ..Disclosure::self_service(11) }),
        _ => None,
    };

    println!(
        "{:<28} {:>9} {:>12} {:>6} {:>6} {:>7}",
        "query", "ANDs/row", "products/row", "rounds", "stages", "plan ms"
    );
    let mut logarithms = 0.0;
    for file in &files {
        let (text, started) = (std::fs::read_to_string(file)?, Instant::now());
        let query = compile(&schema, &sizes, &text, &Options { disclosure, ..Options::default() })?;
        let (time_ms, cost) = (started.elapsed().as_secs_f64() * 1e3, query.graph.cost());
        let name = std::path::Path::new(file).file_stem().unwrap_or_default().display().to_string();
        let (gates, products, stages) =
            (per_row(cost.gates), per_row(cost.products), query.graph.stages.len());
        println!("{name:<28} {gates:>9.1} {products:>12.1} {:>6} {stages:>6} {time_ms:>7.1}", cost.rounds);
        logarithms += gates.ln();
        for operator in query.operators.iter().filter(|_| has("--plans")) {
            let indent = "  ".repeat(operator.depth);
            println!(
                "{:>38.1} {:>19} {indent}{}",
                per_row(operator.gates),
                operator.round,
                operator.description
            );
        }
    }
    println!("{:<28} {:>9.1}", "geometric mean", (logarithms / files.len() as f64).exp());
    Ok(())
}
