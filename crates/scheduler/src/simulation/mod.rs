//! The real scheduler among simulated workers. A failure replays from the seed in its message.

mod billion;
mod cuts;
mod flows;
mod fluid;
mod hour;
mod isolation;
mod large;
mod liars;
mod links;
mod liveness;
mod machines;
mod outputs;
mod overload;
mod plans;
mod self_tests;
mod world;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use test_case::test_matrix;
use trefoil_protocol::job::{Class, JobId};
use trefoil_protocol::query::Wait;
use trefoil_protocol::schedule::{Capacity, Member, Report, StoreRoom, WorkerId};
use trefoil_protocol::summary::{GraphSummary, TaskCost};
use trefoil_wire::PARTIES;

use self::world::{CAPACITY, World};

const MIB: u64 = 1 << 20;

fn cost(work_ms: u64, rounds: u32, output_mib: u64) -> TaskCost {
    let (working_bytes, output_bytes) = ((2 * output_mib + 1) * MIB, output_mib * MIB);
    let work = work_ms * 1_000_000;
    TaskCost { working_bytes, output_bytes, work, sent_bytes: work / 10, rounds, proof_flights: 7 }
}

/// Like a cohort query: a scan of each chunk, a carry across them, a second scan, and a sum.
fn scan(chunks: usize, work_ms: u64) -> Arc<GraphSummary> {
    scan_keeping(chunks, work_ms, [8, 8])
}

fn scan_keeping(chunks: usize, work_ms: u64, output_mib: [u64; 2]) -> Arc<GraphSummary> {
    let mut summary = GraphSummary::default();
    summary.add_stage(cost(work_ms, 40, output_mib[0]), vec![vec![]; chunks]);
    summary.add_stage(cost(1, 8, 0), vec![(0..chunks).collect()]);
    let second_scan = cost(work_ms, 50, output_mib[1]);
    summary.add_stage(second_scan, (0..chunks).map(|chunk| vec![chunk, chunks]).collect());
    summary.add_stage(cost(1, 30, 0), vec![(chunks + 1..=2 * chunks).collect()]);
    summary.set_outputs([3].into_iter());
    Arc::new(summary)
}

/// Like a merge: passes in which each chunk meets another, with outputs far beyond the workers' memory.
fn butterfly(passes: usize) -> Arc<GraphSummary> {
    let (mut summary, chunks) = (GraphSummary::default(), 1 << passes);
    summary.add_stage(cost(300, 20, 100), vec![vec![]; chunks]);
    for pass in 0..passes {
        let pair =
            |chunk: usize| [chunk & !(1 << pass), chunk | 1 << pass].map(|c| pass * chunks + c).to_vec();
        summary.add_stage(cost(300, 20, 100), (0..chunks).map(pair).collect());
    }
    summary.set_outputs([passes].into_iter());
    Arc::new(summary)
}

fn researcher(name: &str) -> Class {
    Class::Query(name.into())
}

fn ask(world: &mut World, summary: &Arc<GraphSummary>) -> (JobId, Duration) {
    let job = world.submit(summary, researcher("ada"));
    (job, world.finish(job))
}

fn worker(world: &World, party: usize, place: usize) -> WorkerId {
    *world.machines[party].keys().nth(place % world.machines[party].len()).unwrap()
}

/// How many of a job's attempts each worker of party 1 was given.
fn shares(world: &World, job: JobId) -> BTreeMap<WorkerId, usize> {
    let mut shares = BTreeMap::new();
    world.jobs[&job].placements.iter().for_each(|placed| *shares.entry(placed.workers[1]).or_default() += 1);
    shares
}

#[test]
fn a_calm_query_pays_latency_once_and_finds_its_chunks_cached() {
    // One stage fills most of the memory of the party with three workers.
    let (mut world, summary) = (World::new([4, 3, 5]), scan_keeping(72, 20, [26, 0]));
    let (first, took) = ask(&mut world, &summary);
    assert_eq!(world.jobs[&first].placements.len(), summary.tasks.len());
    // 128 rounds and a proof, and twice 24 tasks of 20 ms on four cores.
    assert!(took < Duration::from_millis(135 * 5 + 2 * 120 + 150), "{took:?}");
    let (second, _) = ask(&mut world, &summary);
    let homes =
        |job| world.jobs[&job].placements[..72].iter().map(|placed| placed.workers).collect::<Vec<_>>();
    assert_eq!(homes(first), homes(second));
}

#[test]
fn with_little_memory_a_query_runs_in_waves_and_its_chunks_stay_at_home() {
    let (mut world, summary) = (World::new([2; PARTIES]), scan_keeping(72, 20, [26, 0]));
    let (job, _) = ask(&mut world, &summary);
    let mut homes = BTreeMap::new();
    for placed in
        world.jobs[&job].placements.iter().filter(|placed| summary.stage_of(placed.name.task).tasks.len() > 1)
    {
        assert_eq!(
            *homes.entry(summary.task(placed.name.task).chunk).or_insert(placed.workers),
            placed.workers
        );
    }
    assert!(world.peak_bytes <= CAPACITY.memory_bytes);
}

#[test]
fn losing_a_worker_costs_less_than_twice() {
    let faults = (0..4).flat_map(|place| [(place, false), (place, true)]);
    // With the larger outputs, attempts that are placed early fill the workers' memory.
    for ((place, pause), output_mib, tenths) in
        faults.flat_map(|fault| [(fault, 8, 5), (fault, 26, 2), (fault, 26, 5)])
    {
        let (mut world, summary) = (World::new([4; PARTIES]), scan_keeping(72, 20, [output_mib, 0]));
        let (_, usual) = ask(&mut world, &summary);
        let job = world.submit(&summary, researcher("ada"));
        world.run_for(usual * tenths / 10);
        let victim = worker(&world, 1, place);
        match pause {
            true => world.machines[1].get_mut(&victim).unwrap().paused = Some(0),
            false => world.kill_worker(1, victim),
        }
        let took = world.finish(job);
        assert!(took < 2 * usual, "{took:?} against {usual:?}");
    }
}

#[test]
fn a_slow_worker_is_passed_and_then_given_less() {
    let (mut world, summary) = (World::new([4; PARTIES]), scan(72, 60));
    let (_, usual) = ask(&mut world, &summary);
    let slow = worker(&world, 1, 2);
    world.machines[1].get_mut(&slow).unwrap().handicap = 9;
    let runs: Vec<_> = (0..8).map(|_| ask(&mut world, &summary)).collect();
    assert!(runs[0].1 < 3 * usual, "{runs:?} against {usual:?}");
    assert!(runs[7].1 < 3 * usual / 2, "{runs:?} against {usual:?}");
    assert!(shares(&world, runs[7].0).get(&slow).is_none_or(|&attempts| attempts < 18));
}

#[test]
fn a_task_finds_the_sound_worker_among_those_that_fail_it() {
    for sound in 0..4 {
        let (mut world, summary) = (World::new([4; PARTIES]), scan(1, 5));
        world.machines[1].values_mut().enumerate().for_each(|(place, it)| it.is_broken = place != sound);
        assert!(ask(&mut world, &summary).1 < Duration::from_secs(10));
    }
}

#[test]
fn the_tries_of_a_task_that_keeps_failing_last_a_quarter_of_an_hour() {
    let mut world = World::new([1; PARTIES]);
    world.machines[1].values_mut().for_each(|machine| machine.is_broken = true);
    let job = world.submit(&scan(1, 5), researcher("ada"));
    world.run_for(Duration::from_secs(15 * 60));
    assert!(world.jobs[&job].placements.iter().filter(|placed| placed.name.task == 0).count() <= 32);
    world.machines[1].values_mut().for_each(|machine| machine.is_broken = false);
    world.finish(job);
}

#[test]
fn a_merge_goes_on_soon_after_its_failures_have_ended_however_long_they_lasted() {
    for failing_s in (60..600).step_by(77) {
        let mut world = World::new([1; PARTIES]);
        world.machines[1].values_mut().for_each(|machine| machine.is_broken = true);
        let job = world.submit(&scan(1, 5), Class::Background);
        world.run_for(Duration::from_secs(failing_s));
        world.machines[1].values_mut().for_each(|machine| machine.is_broken = false);
        world.run_for(Duration::from_secs(20));
        assert!(world.jobs[&job].took.is_some(), "after {failing_s} s");
    }
}

#[test]
fn a_large_task_passes_a_small_worker_by() {
    let mut world = World::new([2; PARTIES]);
    let large = worker(&world, 1, 1);
    let capacity = Capacity { memory_bytes: 16 << 30, ..CAPACITY };
    world.report(1, Report::Member(Member { id: large, capacity, suspected: false, draining: false }));
    let mut summary = GraphSummary::default();
    summary.add_stage(TaskCost { working_bytes: 3 << 30, ..cost(5, 1, 0) }, vec![vec![]; 4]);
    summary.set_outputs([0].into_iter());
    let (job, _) = ask(&mut world, &Arc::new(summary));
    assert!(shares(&world, job).into_keys().eq([large]));
}

#[test]
fn a_new_worker_gets_its_share() {
    let (mut world, summary) = (World::new([2; PARTIES]), scan(72, 20));
    ask(&mut world, &summary);
    world.start_worker(1);
    let (job, _) = ask(&mut world, &summary);
    assert!(shares(&world, job).values().all(|attempts| (48..=50).contains(attempts)));
}

#[test]
fn cheap_queries_and_other_researchers_pass_a_backlog() {
    let (mut world, expensive) = (World::new([1; PARTIES]), scan(72, 100));
    let backlog: Vec<_> = (0..8).map(|_| world.submit(&expensive, researcher("ada"))).collect();
    world.run_for(Duration::from_millis(100));
    let (cheap, other) =
        (world.submit(&scan(4, 5), researcher("bo")), world.submit(&expensive, researcher("cy")));
    let last = backlog.iter().map(|&job| world.finish(job)).max().unwrap();
    assert!(world.finish(cheap) < last / 5 && world.finish(other) < last / 2);
    assert!(world.peak_bytes <= CAPACITY.memory_bytes + 17 * MIB);
}

#[test]
fn a_crash_late_in_a_long_job_costs_little() {
    let (summary, mut calm) = (butterfly(6), World::new([2; PARTIES]));
    let job = calm.submit(&summary, Class::Background);
    let usual = calm.finish(job);
    assert!(calm.peak_bytes <= CAPACITY.memory_bytes);
    for coordinator in [None, Some(0), Some(2)] {
        let mut world = World::new([2; PARTIES]);
        let job = world.submit(&summary, Class::Background);
        world.run_for(usual.mul_f64(0.8));
        match coordinator {
            Some(party) => world.kill_coordinator(party),
            None => world.kill_worker(1, worker(&world, 1, 0)),
        }
        world.run_for(Duration::from_secs(1));
        match coordinator {
            Some(party) => world.start_coordinator(party),
            None => world.start_worker(1),
        }
        assert!(world.finish(job) < usual.mul_f64(1.15));
    }
}

#[test]
fn a_merge_s_outputs_go_to_the_store_only_as_far_as_they_lack_memory() {
    let some = 1..5 * 64;
    for (workers, is_remote, expected) in
        [(2, false, 7 * 64..7 * 64 + 1), (8, true, some), (16, true, 0..1), (16, false, 0..1)]
    {
        let mut world = World::new([workers; PARTIES]);
        world.report_all(Report::Store(StoreRoom { is_remote, ..StoreRoom::default() }));
        let job = world.submit(&butterfly(6), Class::Background);
        world.finish(job);
        let spilled = world.jobs[&job].placements.iter().filter(|placed| placed.checkpoint).count();
        assert!(expected.contains(&spilled), "{spilled} of {workers} workers");
        assert!(world.peak_bytes <= CAPACITY.memory_bytes);
    }
}

/// A merge of so many exchanges, each of which sends twice as much as it leaves for the next.
fn exchanges(stages: usize, chunks: usize, each: TaskCost) -> Arc<GraphSummary> {
    let mut summary = GraphSummary { is_merge: true, ..GraphSummary::default() };
    for stage in 0..stages {
        let cost = TaskCost { sent_bytes: 2 * each.output_bytes, ..each };
        summary.add_stage(cost, vec![(stage.saturating_sub(1) * chunks..stage * chunks).collect(); chunks]);
    }
    summary.set_outputs([stages - 1].into_iter());
    Arc::new(summary)
}

fn query_that_sorts(chunks: usize, each: TaskCost) -> Arc<GraphSummary> {
    let merge = exchanges(32, chunks, each);
    Arc::new(GraphSummary { is_merge: false, ..Arc::into_inner(merge).unwrap() })
}

fn world_with_s3(workers: usize) -> World {
    let mut world = World::new([workers; PARTIES]);
    world.report_all(Report::Store(StoreRoom { is_remote: true, ..StoreRoom::default() }));
    world
}

#[test]
fn a_merge_ends_though_faults_come_faster_than_its_cuts() {
    let mut world = world_with_s3(2);
    let job = world.submit(&exchanges(32, 16, cost(400, 20, 8)), Class::Background);
    for _ in 0..30 {
        world.run_for(Duration::from_secs(2));
        world.kill_worker(1, worker(&world, 1, 0));
        world.start_worker(1);
    }
    assert!(world.jobs[&job].took.is_some());
}

#[test]
fn every_merge_that_is_too_short_for_cuts_ends_whatever_fails() {
    for_each_seed(40, 0, 1, |seed, outlines| {
        let is_remote = |world: &mut World, _: &mut StdRng| {
            world.report_all(Report::Store(StoreRoom { is_remote: true, ..StoreRoom::default() }));
        };
        storm(seed, &[exchanges(12, 4, cost(20, 10, 100)), outlines[1].clone()], is_remote);
        storm(seed, &[exchanges(12, 4, cost(20, 10, 10)), outlines[1].clone()], |_, _| {});
    });
}

#[test]
fn workers_keep_to_their_partners_after_a_stall() {
    let mut world = World::new([16; PARTIES]);
    let job = world.submit(&butterfly(8), Class::Background);
    for place in 0..8 {
        let (party, stalled) = (place % PARTIES, worker(&world, place % PARTIES, place));
        world.machines[party].get_mut(&stalled).unwrap().paused = Some(0);
        world.run_for(Duration::from_millis(700));
        world.resume_worker(party, stalled);
    }
    world.finish(job);
    let pairs: BTreeSet<_> =
        world.jobs[&job].placements.iter().map(|it| (it.workers[1], it.workers[2])).collect();
    assert!(pairs.len() < 4 * 16, "{} pairs", pairs.len());
}

#[test_matrix([0, 1, 2, 3, 4, 5, 6, 7], 8)]
fn every_job_ends_whatever_fails(part: usize, parts: usize) {
    for_each_seed(200, part, parts, |seed, outlines| drop(storm(seed, outlines, |_, _| ())));
}

/// Runs one of so many `parts` of the seeds. `TREFOIL_SEEDS` gives another count, and `TREFOIL_FIRST_SEED` where to begin.
fn for_each_seed(usual_count: u64, part: usize, parts: usize, run: fn(u64, &[Arc<GraphSummary>])) {
    let outlines = [scan(1, 5), scan(9, 20), scan(40, 40), butterfly(3)];
    let setting = |name, usual| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    let first = setting("TREFOIL_FIRST_SEED", 0);
    // Seed 167 once found two jobs that each waited for the other's room.
    for seed in (first..first + setting("TREFOIL_SEEDS", usual_count)).skip(part).step_by(parts) {
        let outcome = std::panic::catch_unwind(|| run(seed, &outlines));
        assert!(outcome.is_ok(), "seed {seed}");
    }
}

/// Submits jobs and injects faults at random, then repairs all and waits for the jobs. `more` follows each step.
fn storm(seed: u64, outlines: &[Arc<GraphSummary>], more: fn(&mut World, &mut StdRng)) -> World {
    let mut random = StdRng::seed_from_u64(seed);
    let mut world = World::new(std::array::from_fn(|_| random.random_range(1..5)));
    let mut jobs = Vec::new();
    for _ in 0..30 {
        let (party, place) = (random.random_range(0..PARTIES), random.random_range(0..1000));
        let victim = worker(&world, party, place);
        match random.random_range(0..9) {
            0 => jobs.push(world.submit(&outlines[place % outlines.len()], Class::Background)),
            1 | 2 => jobs
                .push(world.submit(&outlines[place % outlines.len()], researcher(["ada", "bo"][party % 2]))),
            3 => {
                world.start_worker(party);
                world.kill_worker(party, victim);
            }
            4 => {
                world.start_worker(party);
                world.machines[party].get_mut(&victim).unwrap().paused.get_or_insert(0);
            }
            5 => world.resume_worker(party, victim),
            6 => world.machines[party].get_mut(&victim).unwrap().handicap = place as u64 % 6,
            7 => world.break_attempt(place),
            _ => {
                world.kill_coordinator(party);
                world.run_for(Duration::from_millis(place as u64));
                world.start_coordinator(party);
            }
        }
        more(&mut world, &mut random);
        world.run_for(Duration::from_millis(random.random_range(0..400)));
    }
    for job in jobs {
        world.finish(job);
        assert_few_tries(&world, job);
    }
    world
}

fn assert_few_tries(world: &World, job: JobId) {
    let mut tries = BTreeMap::<_, u32>::new();
    world.jobs[&job].placements.iter().for_each(|placed| *tries.entry(placed.name.task).or_default() += 1);
    assert!(tries.values().all(|&tries| tries <= 32), "the parties would have refused so many tries");
}

#[test]
fn a_thousand_workers_a_party_share_the_work_and_outlive_faults() {
    let (mut world, summary) = (World::new([1000; PARTIES]), scan(4000, 100));
    let (calm, usual) = ask(&mut world, &summary);
    assert!(shares(&world, calm).values().all(|attempts| (8..=10).contains(attempts)));
    let job = world.submit(&summary, researcher("ada"));
    world.run_for(usual / 2);
    world.kill_worker(0, worker(&world, 0, 17));
    let paused = worker(&world, 2, 600);
    world.machines[2].get_mut(&paused).unwrap().paused = Some(0);
    assert!(world.finish(job) < 2 * usual);
}
