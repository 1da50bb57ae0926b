//! Separate machines, whose links differ and change.

use rand::seq::SliceRandom;

use super::fluid::{self, Arrival, Hardware, Network, Outcome, Wiring};
use super::plans::Plans;
use super::*;

/// The workers that docs/performance.md prescribes for 75 million rows. Beside S3, tasks have two thirds of their memory.
pub const PARTY: Hardware = Hardware {
    workers: 8,
    each: Capacity { cores: 4, memory_bytes: 11_000 * MIB / 3 * 2, link_mbit: None },
    store: StoreRoom { bytes: 50_000 * MIB, is_remote: true, ..StoreRoom::UNBOUNDED },
    work_ns: 1.0,
    step: fluid::STEP,
};
pub const WIRING: Wiring = Wiring {
    is_shared: true,
    goes_by_rank: true,
    attempt_share: 0.6,
    round: Duration::from_millis(6),
    stolen_round: Duration::from_millis(3),
    store_delay: Duration::from_millis(100),
};
pub const MEAN_MBIT: f64 = 1900.0;
/// A link keeps its rate for about this long.
const LINK_LASTS: Duration = Duration::from_secs(300);

/// Between 0.7 and 3.2 Gbit/s, as on the borrowed machines.
fn any_link_mbit(random: &mut StdRng) -> f64 {
    random.random_range(300.0..1600.0) + random.random_range(300.0..1600.0)
}

/// Machines whose links all carry [`MEAN_MBIT`].
pub fn even(hardware: Hardware) -> Network {
    let mut network = Network::new(hardware);
    network.wiring = WIRING;
    network.machines.iter_mut().flatten().for_each(|machine| machine.link_mbit = MEAN_MBIT);
    network
}

/// Machines with links of any rate, and what changes them in each step.
pub fn uneven(hardware: Hardware, seed: u64) -> (Network, impl FnMut(&mut Network)) {
    let (mut network, mut random) = (even(hardware), StdRng::seed_from_u64(seed));
    network.machines.iter_mut().flatten().for_each(|machine| machine.link_mbit = any_link_mbit(&mut random));
    let change = move |network: &mut Network| {
        for machine in network.machines.iter_mut().flatten() {
            if random.random_bool(hardware.step.div_duration_f64(LINK_LASTS)) {
                machine.link_mbit = any_link_mbit(&mut random);
            }
        }
    };
    (network, change)
}

/// Machines with equal links, whose hosts take up to three quarters of their processors, and what changes that in each step.
pub fn stolen(hardware: Hardware, seed: u64) -> (Network, impl FnMut(&mut Network)) {
    let (mut network, mut random) = (even(hardware), StdRng::seed_from_u64(seed));
    network.machines.iter_mut().flatten().for_each(|machine| machine.link_mbit = 2600.0);
    // A part that lasts for minutes, and one that lasts for seconds.
    let draw = |random: &mut StdRng, part: usize| random.random_range([0.02..0.6, -0.2..0.2][part].clone());
    let workers = PARTIES * hardware.workers as usize;
    let mut parts = Vec::from_iter((0..workers).map(|_| [0, 1].map(|part| draw(&mut random, part))));
    let mut next_change = Duration::ZERO;
    let change = move |network: &mut Network| {
        if network.now < next_change {
            return;
        }
        next_change += Duration::from_secs(1);
        for (machine, parts) in network.machines.iter_mut().flatten().zip(&mut parts) {
            for (part, lasts_s) in [200, 6].into_iter().enumerate() {
                if random.random_ratio(1, lasts_s) {
                    parts[part] = draw(&mut random, part);
                }
            }
            machine.served = 1.0 - f64::clamp(parts[0] + parts[1], 0.0, 0.75);
        }
    };
    (network, change)
}

pub fn one_after_another(merges: &[Arc<GraphSummary>]) -> Vec<Arrival> {
    merges.iter().map(|job| (Duration::ZERO, job.clone(), Class::Background)).collect()
}

/// A hundred queries of the `deck` in six minutes.
pub fn busiest_hour(deck: &[Arc<GraphSummary>], seed: u64) -> Vec<Arrival> {
    let (mut deck, mut random) = (deck.to_vec(), StdRng::seed_from_u64(seed));
    deck.shuffle(&mut random);
    let query = |summary: &Arc<GraphSummary>| {
        (Duration::from_millis(random.random_range(0..360_000)), summary.clone(), researcher("ada"))
    };
    let mut arrivals = Vec::from_iter(deck.iter().cycle().take(100).map(query));
    arrivals.sort_by_key(|(at, ..)| *at);
    arrivals
}

/// Like a first load: sorts, each of a long stage between exchanges, with each exchange's outputs read once more in place.
fn sorts(count: usize, chunks: usize) -> Vec<Arrival> {
    let mut summary = GraphSummary { is_merge: true, ..GraphSummary::default() };
    let stages =
        [(15, 5, true), (15, 5, true), (30, 30, false), (200, 400, true), (0, 0, false), (8, 10, false)];
    for (number, (sent_mib, rounds, is_exchange)) in stages.repeat(count).into_iter().enumerate() {
        let before = number.saturating_sub(1) * chunks..number * chunks;
        let inputs = |chunk| before.clone().filter(|task| is_exchange || task % chunks == chunk).collect();
        let cost = TaskCost { sent_bytes: sent_mib * MIB, ..cost(1 + 15 * sent_mib, rounds, 16) };
        summary.add_stage(cost, (0..chunks).map(inputs).collect());
    }
    summary.set_outputs([summary.stages.len() - 1].into_iter());
    one_after_another(&[Arc::new(summary)])
}

/// With passes further apart, which makes the tests quicker.
const COARSE: Hardware = Hardware { step: Duration::from_millis(40), ..PARTY };

fn slow_down(network: &mut Network, party: usize, worker: usize) {
    let machine = &mut network.machines[party][worker];
    (machine.speed, machine.link_mbit) = (1.0 / 3.0, MEAN_MBIT / 3.0);
}

fn times_as_long(outcome: &Outcome, calm: &Outcome) -> f64 {
    outcome.waits[0].div_duration_f64(calm.waits[0])
}

/// See journal/bugs/X4821. The merge is a night's first job, and the slow workers do not know that they are.
#[test]
fn a_twentieth_of_the_workers_at_a_third_of_the_speed_cost_a_merge_little() {
    let (hardware, merge) =
        (Hardware { workers: 20, ..COARSE }, one_after_another(&Plans::new(60_000_000, 18).night()[..1]));
    let mut network = even(hardware);
    (0..PARTIES).for_each(|party| slow_down(&mut network, party, 7 * party));
    let (calm, outcome) = (even(hardware).run(&merge, |_| ()), network.run(&merge, |_| ()));
    assert!(times_as_long(&outcome, &calm) <= 1.3, "{:?} against {:?}", outcome.waits, calm.waits);
    assert!(outcome.sent_bytes < outcome.needed_bytes / 100 * 105);
}

#[test]
fn idle_workers_repeat_the_tasks_of_one_that_has_just_become_slow() {
    let mut stage = GraphSummary::default();
    stage.add_stage(TaskCost { sent_bytes: 400 * MIB, ..cost(2000, 400, 0) }, vec![vec![]; 64]);
    stage.set_outputs([0].into_iter());
    let (merge, mut network) = (one_after_another(&[Arc::new(stage)]), even(COARSE));
    slow_down(&mut network, 1, 2);
    let ratio = times_as_long(&network.run(&merge, |_| ()), &even(COARSE).run(&merge, |_| ()));
    assert!(ratio < 2.0, "{ratio}");
}

#[test]
fn an_idle_worker_takes_over_the_tasks_that_wait_for_a_slow_one() {
    let mut stage = GraphSummary::default();
    stage.add_stage(TaskCost { working_bytes: 1500 * MIB, ..cost(1000, 10, 0) }, vec![vec![]; 320]);
    stage.set_outputs([0].into_iter());
    let (query, mut network) = ([(Duration::ZERO, Arc::new(stage), researcher("ada"))], even(COARSE));
    slow_down(&mut network, 1, 2);
    let ratio = times_as_long(&network.run(&query, |_| ()), &even(COARSE).run(&query, |_| ()));
    assert!(ratio < 1.3, "{ratio}");
}

#[test]
fn on_equal_machines_no_task_is_repeated_and_hardly_any_leaves_its_inputs() {
    for chunks in [12, 64, 73] {
        let outcome = even(COARSE).run(&sorts(2, chunks), |_| ());
        assert_eq!(outcome.sent_bytes, outcome.needed_bytes);
        // Five exchanges fetch seven eighths of their rows each. Six other stages could fetch as much.
        assert!(
            outcome.fetched_bytes <= 5 * chunks as u64 * 16 * MIB / 100 * 95,
            "{chunks} chunks: {} bytes",
            outcome.fetched_bytes
        );
    }
}

#[test]
fn a_task_follows_its_inputs_into_other_chunks() {
    let mut summary = GraphSummary { is_merge: true, ..GraphSummary::default() };
    summary.add_stage(cost(100, 5, 16), vec![vec![]; 64]);
    summary.add_stage(cost(100, 5, 16), (0..64).map(|chunk| vec![(chunk + 3) % 64]).collect());
    summary.set_outputs([1].into_iter());
    assert_eq!(even(COARSE).run(&one_after_another(&[Arc::new(summary)]), |_| ()).fetched_bytes, 0);
}

#[test]
fn a_quarter_of_the_workers_whose_hosts_steal_do_not_set_the_pace() {
    let (merge, mut network) = (sorts(1, 64), even(COARSE));
    // That leaves them a quarter of their links.
    for party in 0..PARTIES {
        (0..2).for_each(|slow| network.machines[party][2 * party + slow].served = 0.4);
    }
    let ratio = times_as_long(&network.run(&merge, |_| ()), &even(COARSE).run(&merge, |_| ()));
    assert!(ratio < 2.0, "{ratio}");
}

#[test]
fn fast_workers_hold_no_more_outputs_than_they_have_memory_for() {
    let mut summary = GraphSummary::default();
    summary.add_stage(cost(500, 5, 150), vec![vec![]; 320]);
    summary.add_stage(cost(1, 5, 0), vec![(0..320).collect()]);
    summary.set_outputs([1].into_iter());
    let mut network = even(Hardware { store: StoreRoom { bytes: 0, ..PARTY.store }, ..COARSE });
    network.machines[1][..4].iter_mut().for_each(|machine| machine.served = 0.3);
    let outcome = network.run(&[(Duration::ZERO, Arc::new(summary), researcher("ada"))], |_| ());
    assert!(
        outcome.written_bytes == 0 && outcome.peak_bytes < PARTY.each.memory_bytes / 100 * 105,
        "{}",
        outcome.peak_bytes
    );
}

/// It prints what the model expects at full size.
#[test]
#[ignore = "it takes minutes"]
fn real_plans_on_uneven_machines_take_under_twice_as_long_as_on_even_ones() {
    let plans = Plans::new(60_000_000, 18);
    let hour = busiest_hour(&plans.deck("held-out-8"), 0);
    let [load, night] = [plans.load(), plans.night()].map(|jobs| one_after_another(&jobs));
    for (name, arrivals) in [("the load", load), ("a night", night), ("the hour's p95", hour)] {
        let ((mut on_links, of_links), (mut on_hosts, of_hosts)) = (uneven(COARSE, 0), stolen(COARSE, 0));
        let outcomes = [
            even(COARSE).run(&arrivals, |_| ()),
            on_links.run(&arrivals, of_links),
            on_hosts.run(&arrivals, of_hosts),
        ];
        let [even, uneven, stolen] = outcomes.map(|outcome| outcome.percentile(95));
        println!(
            "{name}: {even:.0?} on even machines, {uneven:.0?} on uneven links, {stolen:.0?} where hosts steal"
        );
        assert!(uneven < 2 * even);
    }
}

/// See journal/bugs/U24.
#[test]
fn one_narrow_link_hardly_slows_the_long_queries_of_an_hour() {
    let sort = Arc::into_inner(sorts(1, 64).remove(0).1).unwrap();
    let (sort, cheap) = (Arc::new(GraphSummary { is_merge: false, ..sort }), scan_keeping(64, 100, [0, 0]));
    let query = |place: u64| {
        let summary = if place % 5 == 4 { &sort } else { &cheap };
        (Duration::from_secs(4 * place), summary.clone(), researcher("ada"))
    };
    let (hardware, arrivals) = (Hardware { workers: 12, ..COARSE }, Vec::from_iter((0..25).map(query)));
    let mut network = even(hardware);
    // As in that run, the machine has no part of the store.
    (network.machines[1][5].link_mbit, network.machines[1][5].has_store) = (100.0, false);
    let [calm, narrow] = [even(hardware), network].map(|mut it| it.run(&arrivals, |_| ()));
    assert!(
        narrow.percentile(95) < calm.percentile(95).mul_f64(1.5),
        "{:.1?} against {:.1?}",
        narrow.waits,
        calm.waits
    );
}
