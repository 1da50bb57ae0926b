//! The growth target: real plans for a billion rows of 100 hospitals, on 100 workers a party beside S3.
//!
//! Fetches cost nothing here, the store is never slow and nothing fails, so real waits are longer.

#[path = "../../../ingest/examples/tidewater/mod.rs"]
mod tidewater;

use rand::seq::SliceRandom;
use trefoil_ingest::{Corrections, Source, corrected_graph, padded};
use trefoil_sandbox::planning::{STACK_BYTES, plan};
use trefoil_schema::{Schema, Sizes};

use super::fluid::{self, Hardware};
use super::*;

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workload");
const HOSPITALS: usize = 100;
/// Patients, encounters and medications.
const ROWS: [usize; 3] = [80_000_000, 800_000_000, 120_000_000];
const ROWS_PER_NEW_ROW: usize = 1750;
/// A thousand an hour, for twelve minutes.
const QUERIES: usize = 200;
const SECONDS: u64 = 720;

/// Each query as often as its weight says, and the jobs of a night.
fn plans() -> [Vec<Arc<GraphSummary>>; 2] {
    let ddl = std::fs::read_to_string(format!("{WORKLOAD}/schema.sql")).unwrap();
    let schema = Schema::parse(&ddl, HOSPITALS as u32).unwrap();
    let batch =
        |part: usize| tidewater::batch(&schema, ROWS.map(|rows| padded(rows / HOSPITALS / part)).to_vec());
    let (first, night) = (batch(1), batch(ROWS_PER_NEW_ROW));
    let sizes = Sizes::sum(
        &schema,
        first.table_rows.iter().map(|rows| rows * HOSPITALS).collect(),
        &[(&schema, &first); HOSPITALS],
    );
    let table_rows = sizes.table_rows.iter().sum::<usize>() as u64;

    let files = std::fs::read_dir(format!("{WORKLOAD}/held-out-5")).unwrap().map(|file| file.unwrap().path());
    let queries = BTreeSet::from_iter(files.filter(|file| file.extension().is_some_and(|it| it == "sql")));
    let weighted = |file| {
        let text = std::fs::read_to_string(file).unwrap();
        let weight = text.lines().find_map(|line| line.strip_prefix("-- weight:")?.trim().parse().ok());
        let graph = plan(&schema, &sizes, &text, &Default::default(), Default::default()).unwrap().graph;
        let summary = GraphSummary::of(&graph, &researcher("ada"));
        let summary = Arc::new(GraphSummary { plan_bytes: graph.memory_bytes(), table_rows, ..summary });
        std::iter::repeat_n(summary, weight.unwrap_or(1))
    };
    let source = |sizes| Source { schema: &schema, sizes };
    let merge =
        corrected_graph(&schema, Some(source(&sizes)), &[source(&night); HOSPITALS], &Corrections::default());
    let job =
        |graph| Arc::new(GraphSummary { is_merge: true, ..GraphSummary::of(graph, &Class::Background) });
    [queries.into_iter().flat_map(weighted).collect(), merge.into_graphs(&schema).iter().map(job).collect()]
}

#[test]
#[ignore = "it takes many minutes"]
fn a_night_and_a_thousand_queries_an_hour_meet_their_goals() {
    let [mut deck, night] =
        std::thread::Builder::new().stack_size(STACK_BYTES).spawn(plans).unwrap().join().unwrap();
    let mut random = StdRng::seed_from_u64(72);
    deck.shuffle(&mut random);
    let query = |(number, summary): (usize, &Arc<GraphSummary>)| {
        let at = Duration::from_millis(random.random_range(0..1000 * SECONDS));
        (at, summary.clone(), researcher(&number.to_string()))
    };
    let merges = night.iter().map(|job| (Duration::ZERO, job.clone(), Class::Background));
    let mut arrivals = Vec::from_iter(merges.chain(deck.iter().cycle().take(QUERIES).enumerate().map(query)));
    arrivals.sort_by_key(|(at, ..)| *at);

    // Beside S3, tasks have two thirds of a worker's memory. A unit of work was measured on 32 cores, with its traffic.
    let each = Capacity { cores: 8, memory_bytes: 9500 * MIB / 3 * 2, link_mbit: Some(2500) };
    let store = StoreRoom { is_remote: true, ..StoreRoom::default() };
    let mut outcome = fluid::run(
        Hardware { workers: 100, each, store, work_ns: 1.45, step: Duration::from_millis(50) },
        &arrivals,
    );
    let night = outcome.waits.drain(..night.len()).max().unwrap();
    let [p50, p95, worst] = [50, 95, 100].map(|percent| outcome.percentile(percent));
    let (busy, written_gb) = (100.0 * outcome.busy_share, outcome.written_bytes / 1_000_000_000);
    println!(
        "p50 {p50:.0?}, p95 {p95:.0?}, worst {worst:.0?}; night {night:.0?}; {busy:.0}% busy; {written_gb} GB written"
    );
    assert!(p95 < Duration::from_secs(60) && night < Duration::from_secs(1200));
}
