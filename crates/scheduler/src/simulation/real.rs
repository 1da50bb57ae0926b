use std::fmt::Write;

use trefoil_ingest::padded;
use trefoil_sandbox::permit::Permit;
use trefoil_sandbox::planning::{STACK_BYTES, plan};
use trefoil_schema::{Schema, Sizes};

use super::billion::tidewater;
use super::fluid::{self, Hardware};
use super::*;

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workload");

fn var(name: &str) -> String { std::env::var(name).unwrap() }

#[test]
#[ignore]
fn dump() {
    let run = || {
        let schema = Schema::parse(&std::fs::read_to_string(format!("{WORKLOAD}/schema.sql")).unwrap(), 18).unwrap();
        let first = tidewater::batch(&schema, [6_000_000, 60_000_000, 9_000_000].map(|rows| padded(rows / 18)).to_vec());
        let sizes = Sizes::sum(&schema, first.table_rows.iter().map(|rows| rows * 18).collect(), &[(&schema, &first); 18]);
        let set = var("SET");
        let files = std::fs::read_dir(format!("{WORKLOAD}/held-out-{set}")).unwrap().map(|file| file.unwrap().path());
        let mut out = String::new();
        for file in BTreeSet::from_iter(files.filter(|file| file.extension().is_some_and(|it| it == "sql"))) {
            let text = std::fs::read_to_string(&file).unwrap();
            let weight: usize = text.lines().find_map(|line| line.strip_prefix("-- weight:")?.trim().parse().ok()).unwrap_or(1);
            let permit = Permit { disclosure: Some(trefoil_plan::Disclosure { suppresses: true, ..trefoil_plan::Disclosure::approved(11) }), ..Permit::default() };
            let Ok(query) = plan(&schema, &sizes, &text, &permit, Default::default()) else { println!("failed {file:?}"); continue };
            let summary = GraphSummary::of(&query.graph, &researcher("ada"));
            let finals = BTreeSet::from_iter(summary.finals.iter().map(|&task| summary.tasks[task].stage.to_string()));
            writeln!(out, "Q {} {weight} {} {}", file.file_stem().unwrap().display(), query.graph.memory_bytes(), Vec::from_iter(finals).join(" ")).unwrap();
            for stage in &summary.stages {
                let c = stage.cost;
                write!(out, "{} {} {} {} {} {}", c.working_bytes, c.output_bytes, c.work, c.sent_bytes, c.rounds, c.proof_flights).unwrap();
                for task in stage.tasks.clone() {
                    write!(out, ";{}", Vec::from_iter(summary.tasks[task].inputs.iter().map(|it| it.to_string())).join(" ")).unwrap();
                }
                out.push('\n');
            }
        }
        std::fs::write(format!("/tmp/lane/set{set}"), out).unwrap();
    };
    std::thread::Builder::new().stack_size(STACK_BYTES).spawn(run).unwrap().join().unwrap();
}

fn deck(set: &str) -> Vec<(String, Arc<GraphSummary>)> {
    let mut deck = Vec::new();
    let numbers = |text: &str| Vec::from_iter(text.split_whitespace().map(|it| it.parse::<usize>().unwrap()));
    for query in std::fs::read_to_string(format!("/tmp/lane/set{set}")).unwrap().split("Q ").skip(1) {
        let mut lines = query.lines();
        let (name, head) = lines.next().unwrap().split_once(' ').unwrap();
        let head = numbers(head);
        let mut summary = GraphSummary { plan_bytes: head[1] as u64, table_rows: 75_000_000, ..GraphSummary::default() };
        for line in lines {
            let mut parts = line.split(';');
            let c = Vec::from_iter(numbers(parts.next().unwrap()).into_iter().map(|it| it as u64));
            let cost = TaskCost { working_bytes: c[0], output_bytes: c[1], work: c[2], sent_bytes: c[3], rounds: c[4] as u32, proof_flights: c[5] as u32 };
            summary.add_stage(cost, parts.map(numbers).collect());
        }
        summary.set_outputs(head[2..].iter().copied());
        deck.extend(std::iter::repeat_n((name.to_owned(), Arc::new(summary)), head[0]));
    }
    deck
}

#[test]
#[ignore]
fn replay() {
    let (set, seed) = (var("SET"), var("SEED").parse::<u64>().unwrap());
    let mut deck = deck(&set);
    let each = Capacity { cores: 5, memory_bytes: (11.6e9 * knob!("MEM", 1.0)) as u64, link_mbit: None };
    let store = StoreRoom { bytes: (knob!("STORE", 10.0) * 1e9) as u64, is_remote: false };
    let party = Hardware { workers: 2, each, store, work_ns: knob!("NS", 0.9), step: Duration::from_millis(knob!("STEP", 25.0) as u64) };
    if seed == 999 {
        deck.dedup_by_key(|it| it.0.clone());
        deck.sort_by_key(|it| std::cmp::Reverse(it.1.work()));
        for (name, summary) in &deck[..16] {
            let outcome = fluid::run(party, &[(Duration::ZERO, summary.clone(), researcher("ada"))]);
            println!("R {name} work {} outputs {:.1} alone {:.1?} busy {:.2}", summary.work() / 1_000_000_000, summary.peak_output_bytes() as f64 / 1e9, outcome.waits[0], outcome.busy_share);
        }
        return;
    }
    let hour = std::fs::read_to_string(format!("/tmp/lane/hour-{set}-{seed}")).unwrap();
    let named = Vec::from_iter(hour.lines().filter_map(|line| {
        let (at, name) = line.split_once(' ').unwrap();
        Some((Duration::from_secs_f64(at.parse().unwrap()), name, &deck.iter().find(|it| it.0 == name)?.1))
    }));
    let arrivals = Vec::from_iter(named.iter().map(|it| (it.0, it.2.clone(), researcher("ada"))));
    let outcome = fluid::run(party, &arrivals);
    let mut worst = Vec::from_iter(outcome.waits.iter().zip(&named));
    worst.sort_by_key(|it| std::cmp::Reverse(it.0));
    for (wait, it) in &worst[..12] {
        println!("W {} at {:.0?} work {} wait {wait:.0?}", it.1, it.0, it.2.work() / 1_000_000_000);
    }
    let [a, b, c, d] = [50, 90, 95, 100].map(|it| outcome.percentile(it).as_secs_f64());
    let mean = outcome.waits.iter().sum::<Duration>().as_secs_f64() / named.len() as f64;
    let band = (93..=97).map(|it| outcome.percentile(it).as_secs_f64().ln()).sum::<f64>() / 5.0;
    let band = band.exp();
    println!("R {a:.2} {b:.1} {c:.1} {d:.0} {band:.1} {mean:.1} {:.2} {:.0} {:.0} {:.2}", outcome.busy_share, outcome.written_bytes as f64 / 1e9, outcome.wasted_s, outcome.peak_bytes as f64 / each.memory_bytes as f64);
}
