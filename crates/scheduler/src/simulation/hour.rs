//! The busiest hour at full size, on graphs that are shaped like the plans of `workload/held-out-5`.

use super::fluid::{self, Hardware, Outcome};
use super::*;

const ROWS: u64 = 75_000_000;
const CHUNKS: usize = 36;
const GB: u64 = 1_000_000_000;
/// A third of a machine of 32 cores and 125 GB, and 8 GB of its disk.
const PARTY: Hardware = Hardware {
    workers: 2,
    each: Capacity { cores: 5, memory_bytes: 13 * GB, link_mbit: None },
    store: StoreRoom { bytes: 8 * GB, ..StoreRoom::UNBOUNDED },
    work_ns: 0.7,
    step: fluid::STEP,
};

type Arrival = (Duration, Arc<GraphSummary>, Class);

/// The cost of each task of a stage, given that of them all.
fn spread(work_s: f64, rounds: u32, working_gb: f64, outputs_gb: f64) -> TaskCost {
    let each = |all: f64| (all * 1e9) as u64 / CHUNKS as u64;
    let (work, output_bytes) = (each(work_s), each(outputs_gb));
    TaskCost {
        work,
        sent_bytes: work / 10,
        working_bytes: each(working_gb) + output_bytes,
        output_bytes,
        rounds,
        proof_flights: 7,
    }
}

/// A scan, and then stages that each read the one before: all of its chunks, or their own.
fn chain(stages: &[(TaskCost, bool)]) -> Arc<GraphSummary> {
    let mut summary = GraphSummary { table_rows: ROWS, ..GraphSummary::default() };
    let mut before = 0..0;
    for &(cost, is_exchange) in stages {
        let inputs = |chunk| before.clone().filter(|task| is_exchange || task % CHUNKS == chunk).collect();
        summary.add_stage(cost, (0..CHUNKS).map(inputs).collect());
        before = summary.tasks.len() - CHUNKS..summary.tasks.len();
    }
    summary.add_stage(cost(1, 30, 0), vec![before.collect()]);
    summary.set_outputs([stages.len()].into_iter());
    Arc::new(summary)
}

fn cohort(work_s: f64) -> Arc<GraphSummary> {
    let half =
        |outputs_gb| (spread(work_s / 2.0, 30 + work_s as u32, work_s.powf(0.7) / 2.5, outputs_gb), false);
    chain(&[half(work_s / 35.0), half(0.0)])
}

/// Three passes of a shuffle, an exchange into buckets, and many rounds on each. Twice `rows_gb` waits in an exchange.
fn sorting(work_s: f64, rows_gb: f64) -> Arc<GraphSummary> {
    let pass = (spread(work_s / 10.0, 12, (4.0 * rows_gb).min(15.0), rows_gb / 2.0), true);
    let buckets = |is_exchange| {
        (spread(work_s / 5.0, 2 * work_s as u32, (1.5 * rows_gb).min(10.0), rows_gb), is_exchange)
    };
    chain(&[pass, pass, pass, pass, buckets(false), buckets(true), buckets(false)])
}

fn at(second: u64, summary: &Arc<GraphSummary>) -> Arrival {
    (Duration::from_secs(second), summary.clone(), researcher("ada"))
}

/// 96 queries and the `expensive` ones, at random times within six minutes.
fn hour(expensive: &[Arc<GraphSummary>]) -> Outcome {
    let mut random = StdRng::seed_from_u64(70);
    let cohorts = (0..90).map(|place| cohort(0.7 * 1.05_f64.powi(place)));
    let sorts = [60.0, 80.0, 90.0, 100.0, 160.0, 200.0].map(|work_s| sorting(work_s, work_s / 70.0));
    let queries = cohorts.chain(sorts).chain(expensive.iter().cloned());
    let mut arrivals = Vec::from_iter(queries.map(|summary| at(random.random_range(0..360), &summary)));
    arrivals.sort_by_key(|(time, ..)| *time);
    let outcome = fluid::run(PARTY, &arrivals);
    assert_within(PARTY, &outcome);
    outcome
}

fn assert_within(party: Hardware, outcome: &Outcome) {
    let Outcome { peak_bytes, peak_stored_bytes, .. } = *outcome;
    assert!(peak_bytes < party.each.memory_bytes / 10 * 11, "a worker held {peak_bytes} bytes");
    assert!(peak_stored_bytes < party.store.bytes / 10 * 11, "the store held {peak_stored_bytes} bytes");
}

#[test]
fn the_expensive_queries_of_an_hour_are_answered_and_hardly_delay_the_others() {
    let calm = hour(&[]);
    let busy = hour(&[sorting(320.0, 3.0), sorting(340.0, 4.0), sorting(400.0, 5.0), sorting(600.0, 12.0)]);
    let figures = [50, 95, 100].map(|percent| (calm.percentile(percent), busy.percentile(percent)));
    assert!(busy.percentile(50) < calm.percentile(50).mul_f64(1.2), "{figures:?}");
    // The sixth worst of the hundred is the second worst of the others.
    assert!(busy.percentile(95) < calm.percentile(98).mul_f64(1.3), "{figures:?}");
    assert!(busy.percentile(100) < Duration::from_secs(400), "{figures:?}");
    assert_eq!(calm.written_bytes, 0);
}

/// See journal/bugs/B4401.
#[test]
fn a_long_query_after_cheap_ones_has_all_the_memory_and_writes_nothing() {
    let sort = sorting(400.0, 9.0);
    let first = fluid::run(PARTY, &[at(0, &sort)]);
    let later = fluid::run(PARTY, &[at(0, &cohort(3.0)), at(2, &cohort(3.0)), at(4, &sort)]);
    assert!(later.waits[2] < first.waits[0].mul_f64(1.01) && later.written_bytes == 0);
    assert!(later.peak_bytes > PARTY.each.memory_bytes / 10 * 9);
    assert_within(PARTY, &later);
}

#[test]
fn a_query_that_fits_neither_in_memory_nor_in_the_store_has_both() {
    let sort = sorting(300.0, 14.0);
    assert!(sort.peak_output_bytes() > PARTY.store.bytes.max(2 * PARTY.each.memory_bytes));
    let outcome = fluid::run(PARTY, &[at(0, &sort)]);
    assert!(outcome.written_bytes > 0);
    assert_within(PARTY, &outcome);
}

/// See journal/bugs/B4402.
#[test]
fn branches_that_run_side_by_side_do_not_share_their_memory() {
    let mut summary = GraphSummary::default();
    summary.add_stage(spread(0.1, 100, 0.1, 0.0), vec![vec![]; CHUNKS]);
    summary.add_stage(spread(100.0, 200, 20.0, 0.0), vec![vec![]; CHUNKS]);
    summary.add_stage(spread(100.0, 200, 18.0, 0.0), (0..CHUNKS).map(|chunk| vec![chunk]).collect());
    summary.set_outputs([1, 2].into_iter());
    assert_within(PARTY, &fluid::run(PARTY, &[at(0, &Arc::new(summary))]));
}

#[test]
fn any_queries_that_fit_alone_all_end_and_keep_within_the_memory_and_the_store() {
    for seed in 0..12 {
        let mut random = StdRng::seed_from_u64(seed);
        let party =
            Hardware { store: StoreRoom { bytes: random.random_range(1..16) * GB, ..PARTY.store }, ..PARTY };
        let most_gb =
            (party.store.bytes + crate::memory_for_outputs([party.each; 2].into_iter())) as f64 / 2e9;
        let arrival = |place: u64| {
            let query = match random.random_range(0..3) {
                0 => cohort(random.random_range(1.0..30.0)),
                _ => {
                    let rows_gb = random.random_range(0.0..most_gb);
                    sorting(25.0 * rows_gb + random.random_range(10.0..100.0), rows_gb)
                }
            };
            at(5 * place, &query)
        };
        let arrivals = Vec::from_iter((0..8).map(arrival));
        let outcome = std::panic::catch_unwind(|| assert_within(party, &fluid::run(party, &arrivals)));
        assert!(outcome.is_ok(), "seed {seed}");
    }
}

#[test]
fn an_endless_stream_of_smaller_queries_starves_none_that_needs_all_the_room() {
    // The first is long, and the second expensive.
    for large in [sorting(200.0, 13.0), sorting(330.0, 13.0)] {
        for (small, period_s) in [(cohort(8.0), 1), (sorting(60.0, 3.0), 6)] {
            let mut arrivals = Vec::from_iter((0..400).step_by(period_s).map(|second| at(second, &small)));
            arrivals.insert(2, (arrivals[2].0, large.clone(), researcher("ada")));
            let outcome = fluid::run(PARTY, &arrivals);
            assert!(outcome.waits[2] < Duration::from_secs(380), "{:?}", outcome.waits[2]);
            assert_within(PARTY, &outcome);
        }
    }
}

/// See journal/bugs/B4700.
#[test]
fn an_expensive_query_of_large_tasks_has_the_cores_that_cheap_ones_leave() {
    let large = chain(&[(spread(600.0, 100, 40.0, 0.0), false)]);
    let cheap = (0..20).map(|place| at(5 * place, &cohort(3.0)));
    let alone = fluid::run(PARTY, &[at(0, &large)]).waits[0];
    let outcome = fluid::run(PARTY, &Vec::from_iter([at(0, &large)].into_iter().chain(cheap)));
    let waits = &outcome.waits;
    assert!(waits[0] < alone.mul_f64(1.3), "{waits:?} against {alone:?}");
    assert!(waits[1..].iter().all(|&wait| wait < Duration::from_secs(2)), "{waits:?}");
    assert_within(PARTY, &outcome);
}

/// See journal/bugs/B4701.
#[test]
fn two_long_queries_that_lack_room_for_both_never_wait_for_each_other() {
    let [larger, smaller] = [sorting(250.0, 7.0), sorting(150.0, 6.0)];
    let [first, second] = [&larger, &smaller].map(|query| fluid::run(PARTY, &[at(0, query)]).waits[0]);
    for second_s in (1..first.as_secs()).step_by(2) {
        let outcome = fluid::run(PARTY, &[at(0, &larger), at(second_s, &smaller)]);
        let end = outcome.waits[0].max(outcome.waits[1] + Duration::from_secs(second_s));
        assert!(end < (first + second).mul_f64(1.5), "{end:?} for {first:?} and {second:?}, at {second_s} s");
        assert_within(PARTY, &outcome);
    }
}

#[test]
fn a_long_query_is_passed_by_one_with_less_work_however_long_it_has_waited() {
    let cheap = cohort(20.0);
    let mut arrivals = vec![at(0, &sorting(200.0, 1.0))];
    arrivals.extend((0..60).map(|place| at(2 * place / 3, &cheap)));
    arrivals.push(at(80, &sorting(140.0, 1.0)));
    let waits = fluid::run(PARTY, &arrivals).waits;
    assert!(Duration::from_secs(80) + waits[61] < waits[0], "{waits:?}");
}

#[test]
fn expensive_queries_take_turns_and_hear_what_they_wait_for() {
    let mut world = World::new([2; PARTIES]);
    world.report_all(Report::Store(StoreRoom { bytes: 0, ..StoreRoom::UNBOUNDED }));
    let cheap = || scan_keeping(16, 100, [0, 0]);
    (0..2).for_each(|_| _ = world.submit(&cheap(), researcher("ada")));
    // The outputs of the last are more than the lane's part of the memory.
    let expensive = [(8000, 0), (9000, 0), (7000, 120)];
    let [first, second, large] =
        expensive.map(|(work_ms, mib)| world.submit(&scan_keeping(16, work_ms, [mib, 0]), researcher("ada")));
    for _ in 0..5 {
        ask(&mut world, &cheap());
        let waits = [first, second, large].map(|job| world.priorities[&job].waits_for);
        assert_eq!(waits, [None, Some(Wait::Lane), Some(Wait::Lull)]);
    }
    [first, second, large].into_iter().for_each(|job| _ = world.finish(job));
}
