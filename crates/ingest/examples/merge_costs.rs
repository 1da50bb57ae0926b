//! Prints what a first load, a night and a change of schema cost, stage by stage, without running them. Sizes are of a party's
//! two shares; the tasks and pieces that are read are those of a stage's middle task.
//!
//!     cargo run --release -p trefoil-ingest --example merge_costs -- 60000000 [18 [SCHEMA]]

use std::time::Instant;

use trefoil_gates::{Graph, Task};
use trefoil_ingest::{
    Remainder, Sent, Source, check_graph, fit_graph, merge_graph, merge_graph_with_lists,
    merge_graph_with_remainder, pack_graph, padded,
};
use trefoil_schema::{Capacity, Schema, Sizes};

const TIDEWATER: &str = include_str!("../../../workload/schema.sql");
const NIGHTLY_SHARE: f64 = 0.004 / 7.0;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let encounters: f64 = std::env::args().nth(1).ok_or("give the number of encounters")?.parse()?;
    let hospitals: u32 = std::env::args().nth(2).map_or(Ok(18), |count| count.parse())?;
    let ddl = std::env::args().nth(3).map_or(Ok(TIDEWATER.to_owned()), std::fs::read_to_string)?;
    let schema = Schema::parse(&ddl, hospitals)?;
    let [history, night] = [1.0, NIGHTLY_SHARE].map(|share| batches(&schema, hospitals, encounters * share));

    report("check of the largest batch", || check_graph(&schema, 1, &history[0]));
    let merge = |to: &Schema, old: &Sizes, batches: &[Sizes]| {
        let batches: Vec<Source> = batches.iter().map(|sizes| Source { schema: &schema, sizes }).collect();
        merge_graph(to, Source { schema: &schema, sizes: old }, &batches)
    };
    let empty = Sizes::empty(&schema);
    let loaded = merge(&schema, &empty, &history).sizes;
    println!("timeline: {:?}", loaded.table_groups[0]);
    report("first load", || merge(&schema, &empty, &history).graph);
    report("night", || merge(&schema, &loaded, &night).graph);
    report("one nightly batch", || merge(&schema, &loaded, &night[night.len() - 1..]).graph);
    report_lists(hospitals, &loaded, &night)?;
    for nights in [30, 365] {
        let all: Vec<Sizes> =
            history.iter().chain(night.iter().cycle().take(nights * night.len())).cloned().collect();
        report(&format!("merging anew after {nights} nights"), || merge(&schema, &empty, &all).graph);
        report_withdrawal(&format!("a withdrawal after {nights} nights"), &schema, hospitals, &all);
    }

    let mut capacities = vec![Capacity { key: "patient_id".into(), block: 4, percent: 110, measured_at: 0 }];
    capacities.extend(schema.partial_indexes(0).into_iter().map(|index| Capacity::of_index(index, 8, 0)));
    let tuned = schema.clone().with_capacities(&capacities)?;
    let packed = pack_graph(&tuned, &loaded).sizes;
    println!("in blocks: {:?}", packed.table_groups[0]);
    report("the test for room", || fit_graph(&tuned, &loaded));
    report("packing", || pack_graph(&tuned, &loaded).graph);
    report("a night in blocks", || merge(&tuned, &packed, &night).graph);
    report("a night that undoes the blocks", || merge(&schema, &packed, &night).graph);

    let wider = Schema::parse(&ddl.replace("'AV',", "'AV', 'DC',").replace("1990-", "1980-"), 100)?;
    report("a code, earlier dates and 100 hospitals", || merge(&wider, &loaded, &[]).graph);
    report("merging anew after that", || merge(&wider, &empty, &history).graph);
    let sorted =
        Schema::parse(&ddl.replace("(patient_id, admit_date)", "(dx_group, admit_date)"), hospitals)?;
    report("another index on the largest table", || merge(&sorted, &loaded, &[]).graph);
    report("merging anew after that", || merge(&sorted, &empty, &history).graph);
    Ok(())
}

/// By the hospital of middle size. The batches are of each hospital in turn.
fn report_withdrawal(name: &str, schema: &Schema, hospitals: u32, all: &[Sizes]) {
    let sent = |(hospital, sizes)| Sent { source: Source { schema, sizes }, hospital };
    let (all, leaving): (Vec<Sent>, _) =
        ((1..=hospitals).cycle().zip(all).map(sent).collect(), hospitals.div_ceil(2));
    let sizes = merge_graph_with_lists(schema, Source { schema, sizes: &Sizes::empty(schema) }, &all).sizes;
    let (own, others): (Vec<Sent>, Vec<Sent>) = all.iter().partition(|batch| batch.hospital == leaving);
    let timelines = Source { schema, sizes: &sizes };
    if let Some(remainder) =
        Remainder::new(schema, timelines, [leaving].into(), others.iter().map(|it| it.source))
    {
        report(name, || {
            merge_graph_with_remainder(schema, timelines, Some(&remainder), &own[..own.len() - 1]).graph
        });
    }
}

/// A night in which 1% of each hospital's encounters are updates, and one hospital's withdrawal of a few patients.
fn report_lists(hospitals: u32, loaded: &Sizes, night: &[Sizes]) -> Result<(), Box<dyn std::error::Error>> {
    let schema = Schema::parse(
        &format!("{TIDEWATER} ALTER TABLE encounters ADD PRIMARY KEY (encounter_id)"),
        hospitals,
    )?;
    let with_lists = schema.with_lists();
    let merge = |table_rows: Vec<Vec<usize>>| {
        let sizes: Vec<Sizes> = table_rows.into_iter().map(|rows| Sizes::new(&with_lists, rows)).collect();
        let sent = |(hospital, sizes)| Sent { source: Source { schema: &with_lists, sizes }, hospital };
        let batches: Vec<Sent> = (1..).zip(&sizes).map(sent).collect();
        merge_graph_with_lists(&schema, Source { schema: &schema, sizes: loaded }, &batches).graph
    };
    let corrected =
        |sizes: &Sizes| [&sizes.table_rows[..], &[padded(sizes.table_rows[1].div_ceil(100)), 0]].concat();
    report("a night with 1% corrections", || merge(night.iter().map(corrected).collect()));
    report("a withdrawal of patients, from a timeline", || merge(vec![vec![0, 0, 0, 0, padded(1)]]));
    Ok(())
}

/// Hospitals of the sizes that `workload/generate.sql` gives them.
fn batches(schema: &Schema, hospitals: u32, encounters: f64) -> Vec<Sizes> {
    let share_up_to = |hospital: u32| (f64::from(hospital) / f64::from(hospitals)).powf(1.0 / 1.5);
    let batch = |hospital: u32| {
        let own = encounters * (share_up_to(hospital) - share_up_to(hospital - 1));
        Sizes::new(schema, [0.1, 1.0, 0.15].map(|share| padded((own * share) as usize)).to_vec())
    };
    (1..=hospitals).map(batch).collect()
}

fn report(name: &str, compile: impl Fn() -> Graph) {
    let start = Instant::now();
    let graph = compile();
    let (seconds, cost) = (start.elapsed().as_secs_f64(), graph.cost());
    println!(
        "{name}: {:.2} G gates, {} rounds, {} planes, compiled in {seconds:.2} s",
        cost.gates as f64 / 1e9,
        cost.rounds,
        graph.outputs[0].indices.len()
    );
    println!("  tasks  rounds  M gates a task  peak MB a task  output MB  tasks read  pieces");
    for (number, stage) in graph.stages.iter().enumerate() {
        let (tasks, rounds, gates) =
            (stage.chunks, stage.program.rounds(), stage.program.gates() / 1_000_000);
        let megabytes = |bits: usize| 2 * bits / 8_000_000;
        let peak = megabytes(stage.program.peak_bits());
        let output = megabytes(tasks * stage.program.output_lens().iter().sum::<usize>());
        let read = graph.dependencies(Task { stage: number, chunk: tasks / 2 }).len();
        let pieces = if stage.inputs.is_empty() { 0 } else { stage.pieces(0, tasks / 2).count() };
        println!("  {tasks:5}  {rounds:6}  {gates:14}  {peak:14}  {output:9}  {read:10}  {pieces:6}");
    }
}
