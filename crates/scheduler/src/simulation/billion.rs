//! The growth target: real plans for a billion rows of 100 hospitals, on 100 workers a party beside S3.
//!
//! Fetches cost nothing here, the store is never slow and nothing fails, so real waits are longer.

use rand::seq::SliceRandom;

use super::fluid::{self, Hardware};
use super::plans::Plans;
use super::*;

/// A thousand an hour, for twelve minutes.
const QUERIES: usize = 200;
const SECONDS: u64 = 720;

#[test]
#[ignore = "it takes many minutes"]
fn a_night_and_a_thousand_queries_an_hour_meet_their_goals() {
    let plans = Plans::new(800_000_000, 100);
    let (mut deck, night) = (plans.deck("held-out-5"), plans.night());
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

/// See journal/bugs/K1524. The sort is the one that had not ended after 365 s on real machines.
#[test]
#[ignore = "it takes minutes"]
fn a_sort_ends_beside_cheap_queries_on_workers_of_little_memory() {
    let sent_bytes = |query: &Arc<GraphSummary>| -> u64 {
        query.stages.iter().map(|stage| stage.tasks.len() as u64 * stage.cost.sent_bytes).sum()
    };
    let mut deck = Plans::new(800_000_000, 100).deck("held-out-5");
    deck.sort_by_cached_key(sent_bytes);
    let sort = deck.iter().min_by_key(|query| sent_bytes(query).abs_diff(470_000_000_000)).unwrap();
    let cheap = (0..20)
        .map(|place| (Duration::from_secs(10 * place), deck[3 * place as usize].clone(), researcher("bo")));
    let arrivals =
        Vec::from_iter([(Duration::ZERO, sort.clone(), researcher("ada"))].into_iter().chain(cheap));

    let each = Capacity { cores: 8, memory_bytes: 5500 * MIB / 3 * 2, link_mbit: Some(2500) };
    let store = StoreRoom { is_remote: true, ..StoreRoom::default() };
    let hardware = Hardware { workers: 100, each, store, work_ns: 1.45, step: Duration::from_millis(200) };
    let outcome = super::machines::even(hardware).run(&arrivals, |_| ());
    let [written_gb, saved_gb] =
        [outcome.written_bytes, outcome.saved_bytes].map(|bytes| bytes / 1_000_000_000);
    println!("{:.0?}; {written_gb} GB written, {saved_gb} of them for cuts", outcome.waits);
    assert!(outcome.waits[0] < Duration::from_secs(240));
}
