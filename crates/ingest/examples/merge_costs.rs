//! Prints what a first load, a night and a change of schema cost, by job and by structure, without running them. Costs are
//! for each row of the loaded timeline. The *disk* is what a merge adds at all three parties: its objects and its checkpoints.
//!
//! `--stages` lists each stage too. Its other sizes are of a party's two shares, and the tasks and pieces that are read are
//! those of its middle task. `--shares` gives each table's rows for one encounter, with commas between.
//!
//!     cargo run --release -p trefoil-ingest --example merge_costs -- [--schema=FILE] [--shares=LIST] [--only=NAME] [--stages] 60000000 18

mod tidewater;

use std::collections::BTreeMap;
use std::time::Instant;

use trefoil_gates::rows::{RowOp, Shuffles};
use trefoil_gates::{Cost, Graph, Label, Stage, Step, Task};
use trefoil_ingest::{
    Corrections, Erasing, RawBatch, Source, Stamp, check_graph, corrected_graph, padded, room_for_merge,
};
use trefoil_protocol::job::Class;
use trefoil_protocol::summary::GraphSummary;
use trefoil_schema::{List, Schema, Sizes, WITHDRAWN_PATIENTS};

const TIDEWATER: &str = include_str!("../../../workload/schema.sql");
const MB: u64 = 1_000_000;
const NIGHTLY_SHARE: f64 = 0.004 / 7.0;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (flags, numbers): (Vec<_>, Vec<_>) = std::env::args().skip(1).partition(|it| it.starts_with("--"));
    let option = |name: &str| flags.iter().find_map(|flag| flag.strip_prefix(name));
    let encounters: f64 = numbers.first().ok_or("give the number of encounters")?.parse()?;
    let hospitals: u32 = numbers.get(1).map_or(Ok(18), |count| count.parse())?;
    let ddl = option("--schema=").map_or(Ok(TIDEWATER.to_owned()), std::fs::read_to_string)?;
    let schema = Schema::parse(&ddl, hospitals)?;
    let shares: Vec<f64> =
        option("--shares=").unwrap_or("0.1,1,0.15").split(',').map(str::parse).collect::<Result<_, _>>()?;
    let [history, night] =
        [1.0, NIGHTLY_SHARE].map(|part| batches(&schema, hospitals, encounters * part, &shares));

    let merge = |to: &Schema, old: &Sizes, batches: &[Sizes]| {
        let batches: Vec<Source> = batches.iter().map(|sizes| Source { schema: &schema, sizes }).collect();
        let corrections = Corrections { has_part: true, ..Corrections::default() };
        corrected_graph(to, Some(Source { schema: &schema, sizes: old }), &batches, &corrections)
    };
    let empty = Sizes::empty(&schema);
    let loaded = merge(&schema, &empty, &history).sizes;
    println!("timeline: {:?}", loaded.table_groups[0]);
    for structure in &loaded.structures {
        let rows = structure.datasets(&loaded)[0].1.rows;
        println!(
            "dataset {}: {rows} rows, {} planes, {:?}",
            structure.dataset,
            structure.planes.len(),
            structure.order
        );
    }
    let report = |name: &str, compile: &dyn Fn() -> Vec<Graph>| {
        if option("--only=").is_none_or(|only| only == name) {
            print_costs(name, loaded.table_groups[0].rows, option("--stages").is_some(), compile);
        }
    };
    report("check of the largest batch", &|| vec![check_graph(&schema, 1, &history[0])]);
    let source = |sizes| Source { schema: &schema, sizes };
    println!("a night, at least: {:?}", room_for_merge(&schema, source(&loaded), &[source(&night[0])]));
    let merge = |to: &Schema, old: &Sizes, batches: &[Sizes]| merge(to, old, batches).into_graphs(to);
    report("first load", &|| merge(&schema, &empty, &history));
    report("night", &|| merge(&schema, &loaded, &night));
    report("one nightly batch", &|| merge(&schema, &loaded, &night[night.len() - 1..]));
    let only_encounters = |sizes: &Sizes| {
        let rows =
            sizes.table_rows.iter().enumerate().map(|(table, &rows)| if table == 1 { rows } else { 0 });
        Sizes::new(&schema, rows.collect())
    };
    let encounters = Vec::from_iter(night.iter().map(only_encounters));
    for (name, listed, share, patients) in [
        ("a night of updates", &encounters, 1.0, 0),
        ("a night of updates to all tables", &night, 1.0, 0),
        ("a night with 1% of updates", &night, 0.01, 0),
        ("a night in which 6 patients leave each hospital", &night, 0.0, 6),
        ("a night with both", &night, 0.01, 6),
        ("a night that deletes 1% of all rows", &history, 0.01, 0),
    ] {
        report(name, &|| corrected(&schema, &loaded, &night, listed, share, patients));
    }
    let list = with_lists(&schema, &empty, &empty, 0.0, 6);
    let erasing = |sizes, count| {
        let batches = (0..count).map(|set| RawBatch { source: source(sizes), set, turn: 0 }).collect();
        let lists = (0..count).map(|set| (source(&list), set)).collect();
        vec![Erasing { newest: &schema, batches, earlier: Vec::new(), lists }.graph(Shuffles::WhereCheaper)]
    };
    report("erasing them from the largest batch", &|| erasing(&history[0], 1));
    report("and from 32 nightly batches of as many hospitals", &|| erasing(&night[0], 32));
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

/// The bytes that all three parties have of a merge's new objects. Two of them hold the one share that is written out.
fn stored_bytes(graph: &Graph, stage: usize) -> u64 {
    let Stage { chunks, program, .. } = &graph.stages[stage];
    let planes = graph.outputs.iter().filter(|group| group.stage == stage).flat_map(|group| &group.indices);
    planes.map(|&plane| (2 * chunks * program.output_lens()[plane] / 8) as u64).sum()
}

/// The gates and the rows of passes that each structure takes, by its dataset. The timeline has the number 0.
fn costs_by_label(graph: &Graph) -> BTreeMap<Label, [u64; 2]> {
    let mut costs =
        BTreeMap::from_iter(graph.gates_by_label().into_iter().map(|(label, gates)| (label, [gates, 0])));
    for stage in &graph.stages {
        for step in stage.program.steps() {
            if let Step::Rows(step) = step
                && matches!(*step.op, RowOp::Permute(_))
            {
                costs.entry(step.label).or_default()[1] += (stage.chunks * step.len) as u64;
            }
        }
    }
    costs
}

fn print_costs(name: &str, rows: usize, has_stages: bool, compile: &dyn Fn() -> Vec<Graph>) {
    let start = Instant::now();
    let (jobs, seconds) = (compile(), start.elapsed().as_secs_f64());
    let cost = jobs.iter().map(Graph::cost).fold(Cost::default(), |sum, cost| sum + cost);
    let per_row = |count: u64| count / rows as u64;
    println!(
        "{name}: {} gates, {} products and {} passes a row, {} rounds, compiled in {seconds:.2} s",
        per_row(cost.gates),
        per_row(cost.products),
        per_row(cost.moves.rows),
        cost.rounds
    );
    let mut stored = 0;
    for graph in &jobs {
        let summary = GraphSummary { is_merge: true, ..GraphSummary::of(graph, &Class::Background) };
        // A task that stores keeps its checkpoint until the job ends.
        let (last_readers, mut kept) = (summary.last_readers(), 0);
        let disk = |(stage, waiting): (usize, u64)| {
            for ended in (0..stage).filter(|&it| last_readers[it] + 1 == stage) {
                let tasks = summary.stages[ended].tasks.clone();
                let read =
                    tasks.filter(|&it| summary.is_final(it) && summary.tasks[it].first_reader.is_some());
                kept += read.count() as u64 * summary.stages[ended].cost.output_bytes;
            }
            stored += stored_bytes(graph, stage);
            stored + 3 * (waiting + kept)
        };
        let disk = Vec::from_iter(summary.waiting_bytes().into_iter().enumerate().map(disk));
        println!(
            "  a job of {} tasks that writes {} MB of checkpoints a party; {} MB of disk at most, and {} at its end",
            summary.tasks.len(),
            summary
                .tasks
                .iter()
                .filter(|it| it.first_reader.is_some())
                .map(|it| summary.stages[it.stage].cost.output_bytes)
                .sum::<u64>()
                / MB,
            disk.iter().max().unwrap_or(&0) / MB,
            stored / MB
        );
        for (Label(dataset), [gates, passes]) in costs_by_label(graph) {
            println!("    dataset {dataset:2}: {:5} gates, {:3} passes", per_row(gates), per_row(passes));
        }
        if has_stages {
            print_stages(graph, &summary, &disk);
        }
    }
}

fn print_stages(graph: &Graph, summary: &GraphSummary, disk: &[u64]) {
    println!("  tasks  rounds  M gates a task  peak MB a task  output MB  disk MB  tasks read  pieces");
    for (number, stage) in graph.stages.iter().enumerate() {
        let (tasks, rounds, gates) = (stage.chunks, stage.program.rounds(), stage.program.gates() / MB);
        let peak = summary.stages[number].cost.working_bytes / MB;
        let output = (2 * tasks * stage.program.output_lens().iter().sum::<usize>() / 8) as u64 / MB;
        let read = graph.dependencies(Task { stage: number, chunk: tasks / 2 }).len();
        let pieces = if stage.inputs.is_empty() { 0 } else { stage.pieces(0, tasks / 2).count() };
        let disk = disk[number] / MB;
        println!(
            "  {tasks:5}  {rounds:6}  {gates:14}  {peak:14}  {output:9}  {disk:7}  {read:10}  {pieces:6}"
        );
    }
}
