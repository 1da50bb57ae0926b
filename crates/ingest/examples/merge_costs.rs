//! Prints what a first load, a night and a change of schema cost, stage by stage, without running them. Sizes are of a party's
//! two shares; the tasks and pieces that are read are those of a stage's middle task. A stage's *waiting* bytes are all
//! checkpoints that are there when it ends. `--shares` gives each table's rows for one encounter, with commas between.
//!
//!     cargo run --release -p trefoil-ingest --example merge_costs -- [--schema=FILE] [--shares=LIST] [--only=NAME] 60000000 18

mod tidewater;

use std::time::Instant;

use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Graph, Task};
use trefoil_ingest::{
    Corrections, Source, Stamp, check_graph, corrected_graph, erasure_graph, merge_graph, padded,
    room_for_merge,
};
use trefoil_protocol::job::Class;
use trefoil_protocol::summary::GraphSummary;
use trefoil_schema::{List, Schema, Sizes, WITHDRAWN_PATIENTS};

const TIDEWATER: &str = include_str!("../../../workload/schema.sql");
const NIGHTLY_SHARE: f64 = 0.004 / 7.0;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (flags, numbers): (Vec<_>, Vec<_>) = std::env::args().skip(1).partition(|it| it.starts_with("--"));
    let option = |name: &str| flags.iter().find_map(|flag| flag.strip_prefix(name));
    let encounters: f64 = numbers.first().ok_or("give the number of encounters")?.parse()?;
    let hospitals: u32 = numbers.get(1).map_or(Ok(18), |count| count.parse())?;
    let ddl = option("--schema=").map_or(Ok(TIDEWATER.to_owned()), std::fs::read_to_string)?;
    let schema = Schema::parse(&ddl, hospitals)?;
    let report = |name: &str, compile: &dyn Fn() -> Vec<Graph>| {
        if option("--only=").is_none_or(|only| only == name) {
            print_costs(name, compile);
        }
    };
    let shares: Vec<f64> =
        option("--shares=").unwrap_or("0.1,1,0.15").split(',').map(str::parse).collect::<Result<_, _>>()?;
    let [history, night] =
        [1.0, NIGHTLY_SHARE].map(|part| batches(&schema, hospitals, encounters * part, &shares));

    report("check of the largest batch", &|| vec![check_graph(&schema, 1, &history[0])]);
    let merge = |to: &Schema, old: &Sizes, batches: &[Sizes]| {
        let batches: Vec<Source> = batches.iter().map(|sizes| Source { schema: &schema, sizes }).collect();
        merge_graph(to, Source { schema: &schema, sizes: old }, &batches)
    };
    let empty = Sizes::empty(&schema);
    let loaded = merge(&schema, &empty, &history).sizes;
    println!("timeline: {:?}", loaded.table_groups[0]);
    let source = |sizes| Source { schema: &schema, sizes };
    println!("a night, at least: {:?}", room_for_merge(&schema, source(&loaded), &[source(&night[0])]));
    let merge = |to: &Schema, old: &Sizes, batches: &[Sizes]| merge(to, old, batches).into_graphs(to);
    report("first load", &|| merge(&schema, &empty, &history));
    report("night", &|| merge(&schema, &loaded, &night));
    report("one nightly batch", &|| merge(&schema, &loaded, &night[night.len() - 1..]));
    for (name, listed, share, patients) in [
        ("a night of updates to all tables", &night, 1.0, 0),
        ("a night with 1% of updates", &night, 0.01, 0),
        ("a night in which 6 patients leave each hospital", &night, 0.0, 6),
        ("a night with both", &night, 0.01, 6),
        ("a night that deletes 1% of all rows", &history, 0.01, 0),
    ] {
        report(name, &|| corrected(&schema, &loaded, &night, listed, share, patients));
    }
    let list = with_lists(&schema, &empty, &empty, 0.0, 6);
    report("erasing them from the largest batch", &|| {
        vec![erasure_graph(
            &schema,
            &[(source(&history[0]), 0)],
            &[(source(&list), 0)],
            Shuffles::WhereCheaper,
        )]
    });
    for count in [32, 128, 512] {
        report(&format!("and from {count} nightly batches of as many hospitals"), &|| {
            let each = |sizes| Vec::from_iter((0..count).map(|set| (source(sizes), set)));
            vec![erasure_graph(&schema, &each(&night[0]), &each(&list), Shuffles::WhereCheaper)]
        });
    }
    for nights in [30, 365] {
        let all: Vec<Sizes> =
            history.iter().chain(night.iter().cycle().take(nights * night.len())).cloned().collect();
        report(&format!("a merge anew after {nights} nights"), &|| merge(&schema, &empty, &all));
        report(&format!("a withdrawal after {nights} nights"), &|| withdrawal(&schema, &all, night.len()));
    }

    let wider = Schema::parse(&ddl.replace("'AV',", "'AV', 'DC',").replace("1990-", "1980-"), 100)?;
    report("a code, earlier dates and 100 hospitals", &|| merge(&wider, &loaded, &[]));
    report("a merge anew after that", &|| merge(&wider, &empty, &history));
    let sorted =
        Schema::parse(&ddl.replace("(patient_id, admit_date)", "(dx_group, admit_date)"), hospitals)?;
    report("another index on the largest table", &|| merge(&sorted, &loaded, &[]));
    report("a merge anew after that", &|| merge(&sorted, &empty, &history));
    Ok(())
}

/// Hospitals of the sizes that `workload/generate.sql` gives them.
fn batches(schema: &Schema, hospitals: u32, encounters: f64, shares: &[f64]) -> Vec<Sizes> {
    let share_up_to = |hospital: u32| (f64::from(hospital) / f64::from(hospitals)).powf(1.0 / 1.5);
    let batch = |hospital: u32| {
        let own = encounters * (share_up_to(hospital) - share_up_to(hospital - 1));
        tidewater::batch(schema, shares.iter().map(|share| padded((own * share) as usize)).collect())
    };
    (1..=hospitals).map(batch).collect()
}

/// A batch of these `rows`, whose deletions are a `share` of the `listed` rows, and whose list has so many `patients`.
fn with_lists(schema: &Schema, rows: &Sizes, listed: &Sizes, share: f64, patients: usize) -> Sizes {
    let entries = |list: List| match list.name == WITHDRAWN_PATIENTS {
        true => padded(patients),
        false => padded((listed.table_rows[list.targets[0].0] as f64 * share).ceil() as usize),
    };
    let lists = schema.lists().into_iter().map(entries);
    Sizes::new(&schema.with_lists(), rows.table_rows.iter().copied().chain(lists).collect())
}

/// A night in which each hospital's batch has such lists.
fn corrected(
    schema: &Schema,
    old: &Sizes,
    night: &[Sizes],
    listed: &[Sizes],
    share: f64,
    patients: usize,
) -> Vec<Graph> {
    let sizes =
        night.iter().zip(listed).map(|(rows, listed)| with_lists(schema, rows, listed, share, patients));
    let sizes = Vec::from_iter(sizes);
    let batches = Vec::from_iter(sizes.iter().map(|sizes| Source { schema, sizes }));
    let lists = batches.iter().copied().zip((1..).map(|hospital| Stamp { hospital, turn: 1 })).collect();
    let corrections = Corrections { stamps: vec![None; batches.len()], lists, ..Corrections::default() };
    corrected_graph(schema, Some(Source { schema, sizes: old }), &batches, &corrections).into_graphs(schema)
}

/// The largest of the `hospitals`, whose batches take turns in `all`, withdraws its last. It is counted as one job.
fn withdrawal(schema: &Schema, all: &[Sizes], hospitals: usize) -> Vec<Graph> {
    let rows = |table: usize| all.iter().map(|batch| batch.table_rows[table]).sum();
    let old = Sizes::new(schema, (0..schema.tables.len()).map(rows).collect());
    let own = Vec::from_iter(all.iter().step_by(hospitals).map(|sizes| Source { schema, sizes }));
    let leaving = own.iter().map(|&batch| (batch, Stamp { hospital: 1, turn: 0 })).collect();
    let corrections = Corrections { stamps: vec![None; own.len()], leaving, ..Corrections::default() };
    corrected_graph(schema, Some(Source { schema, sizes: &old }), &own[..own.len() - 1], &corrections)
        .into_graphs(schema)
}

fn print_costs(name: &str, compile: &dyn Fn() -> Vec<Graph>) {
    let start = Instant::now();
    let (jobs, seconds) = (compile(), start.elapsed().as_secs_f64());
    let summary = |graph| GraphSummary { is_merge: true, ..GraphSummary::of(graph, &Class::Background) };
    let summaries = Vec::from_iter(jobs.iter().map(summary));
    println!(
        "{name}: {:.2} G gates, {} rounds, {} MB of checkpoints at most, compiled in {seconds:.2} s",
        jobs.iter().map(|graph| graph.cost().gates).sum::<u64>() as f64 / 1e9,
        jobs.iter().map(|graph| graph.cost().rounds).sum::<u32>(),
        summaries.iter().map(GraphSummary::peak_output_bytes).max().unwrap_or(0) / 1_000_000
    );
    jobs.iter().zip(&summaries).for_each(|(graph, summary)| print_stages(graph, summary));
}

fn print_stages(graph: &Graph, summary: &GraphSummary) {
    let waiting_bytes = summary.waiting_bytes();
    println!(
        "a job that stores {:?} planes",
        Vec::from_iter(graph.outputs.iter().map(|it| it.indices.len()))
    );
    println!("  tasks  rounds  M gates a task  peak MB a task  output MB  waiting MB  tasks read  pieces");
    for (number, stage) in graph.stages.iter().enumerate() {
        let (tasks, rounds, gates) =
            (stage.chunks, stage.program.rounds(), stage.program.gates() / 1_000_000);
        let megabytes = |bits: usize| 2 * bits / 8_000_000;
        let peak = summary.stages[number].cost.working_bytes / 1_000_000;
        let output = megabytes(tasks * stage.program.output_lens().iter().sum::<usize>());
        let read = graph.dependencies(Task { stage: number, chunk: tasks / 2 }).len();
        let pieces = if stage.inputs.is_empty() { 0 } else { stage.pieces(0, tasks / 2).count() };
        let waiting = waiting_bytes[number] / 1_000_000;
        println!(
            "  {tasks:5}  {rounds:6}  {gates:14}  {peak:14}  {output:9}  {waiting:10}  {read:10}  {pieces:6}"
        );
    }
}
