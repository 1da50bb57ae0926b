//! What a fault can cost a job, and what the job writes to keep that small.

use test_case::test_case;
use trefoil_protocol::schedule::Placement;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE_S: f64 = 60.0;
const CHUNKS: usize = 8;
/// Of two workers.
const CORES: f64 = 8.0;

/// Stages of so many seconds on all cores, which leave so many MiB in all. Each exchanges its rows, or keeps to its chunks.
fn chain(stages: impl IntoIterator<Item = (f64, u64, bool)>) -> Arc<GraphSummary> {
    let (mut summary, mut before) = (GraphSummary::default(), 0..0);
    for (seconds, mib, is_exchange) in stages {
        let inputs = |chunk| before.clone().filter(|task| is_exchange || task % CHUNKS == chunk).collect();
        summary.add_stage(
            cost((1000.0 * seconds) as u64, 5, mib / CHUNKS as u64),
            (0..CHUNKS).map(inputs).collect(),
        );
        before = summary.tasks.len() - CHUNKS..summary.tasks.len();
    }
    summary.add_stage(cost(1, 5, 0), vec![before.collect()]);
    summary.set_outputs([summary.stages.len() - 1].into_iter());
    Arc::new(summary)
}

/// It takes two seconds for each stage, and 128 MiB wait after each.
fn sort(stages: usize) -> Arc<GraphSummary> {
    chain(vec![(2.0, 128, true); stages])
}

fn as_merge(query: Arc<GraphSummary>) -> Arc<GraphSummary> {
    Arc::new(GraphSummary { is_merge: true, ..Arc::into_inner(query).unwrap() })
}

fn submit(world: &mut World, summary: &Arc<GraphSummary>) -> JobId {
    world.submit(summary, if summary.is_merge { Class::Background } else { researcher("ada") })
}

fn written_stages(world: &World, job: JobId) -> Vec<usize> {
    Vec::from_iter(BTreeSet::from_iter(world.jobs[&job].saved.iter().map(|task| task / CHUNKS)))
}

fn lose_worker(world: &mut World, party: usize, place: usize) {
    let (id, handicap) = (worker(world, party, place), slowness(world) - 1);
    world.kill_worker(party, id);
    world.start_worker(party);
    world.machines[party].values_mut().for_each(|machine| machine.handicap = handicap);
}

/// All of a party's machines lose their power for so long.
fn lose_party(world: &mut World, party: usize, absence: Duration) {
    world.kill_coordinator(party);
    (0..world.machines[party].len()).for_each(|_| lose_worker(world, party, 0));
    world.run_for(absence);
    world.start_coordinator(party);
}

fn take_over(world: &mut World, party: usize) {
    world.kill_coordinator(party);
    world.run_for(SECOND);
    world.start_coordinator(party);
}

/// How many times as long as their plans say all tasks take.
fn slowness(world: &World) -> u64 {
    1 + world.machines.iter().flat_map(|machines| machines.values()).map(|it| it.handicap).max().unwrap()
}

/// The share of the promise that it takes to do these tasks again: of a minute alone, or of a tenth of the job's bytes.
fn strain(world: &World, summary: &GraphSummary, tasks: impl Iterator<Item = usize>) -> f64 {
    let work_of = |task: usize| summary.stage_of(task).cost.work as f64;
    let (work, all) = (tasks.map(work_of).sum::<f64>(), summary.work() as f64);
    // In these graphs, bytes go with work.
    (work * slowness(world) as f64 / 1e9 / CORES / MINUTE_S).min(work / (all / 10.0))
}

/// What the worst fault would cost now, which is the loss of all that is in memory.
fn strain_at_risk(world: &World, job: JobId, summary: &GraphSummary) -> f64 {
    let (mut is_seen, mut needed, mut exposed) =
        (world.stored_tasks(job), summary.finals.clone(), Vec::new());
    while let Some(task) = needed.pop() {
        if is_seen.insert(task) {
            exposed.push(task);
            needed.extend(&summary.tasks[task].inputs);
        }
    }
    let done = BTreeSet::from_iter(&world.jobs[&job].settled);
    strain(world, summary, exposed.into_iter().filter(|task| done.contains(task)))
}

/// What faults have cost so far.
fn strain_wasted(world: &World, job: JobId, summary: &GraphSummary) -> f64 {
    let mut done = BTreeSet::new();
    strain(world, summary, world.jobs[&job].settled.iter().copied().filter(|&task| !done.insert(task)))
}

/// Runs until the job has ended, and asserts that no fault could at any time have broken the promise.
fn finish_safely(
    world: &mut World,
    job: JobId,
    summary: &GraphSummary,
    mut meanwhile: impl FnMut(&mut World),
) {
    while world.jobs[&job].took.is_none() {
        let strain = strain_at_risk(world, job, summary);
        assert!(strain <= 1.0 && world.now < 3600 * SECOND, "{strain} is at risk at {:?}", world.now);
        meanwhile(world);
        world.run_for(SECOND / 2);
    }
}

#[test_case(false)]
#[test_case(true)]
fn a_job_of_less_than_a_minute_writes_nothing(is_merge: bool) {
    let (mut world, summary) = (world_with_s3(2), if is_merge { as_merge(sort(26)) } else { sort(26) });
    let job = submit(&mut world, &summary);
    assert!(world.finish(job) > 52 * SECOND);
    assert_eq!(world.peak_stored_bytes, 0);
}

#[test]
fn nor_does_one_that_others_hold_up_for_minutes() {
    let (mut world, short) = (world_with_s3(2), scan_keeping(16, 500, [0, 0]));
    let job = submit(&mut world, &sort(15));
    while world.now < 200 * SECOND {
        let others = [(); 2].map(|()| world.submit(&short, researcher("ada")));
        others.into_iter().for_each(|other| _ = world.finish(other));
    }
    assert!(world.finish(job) > 120 * SECOND);
    assert_eq!(world.peak_stored_bytes, 0);
}

#[test]
fn a_job_cuts_where_least_waits_and_its_readers_do_not_wait() {
    let narrow = [15, 33, 50];
    let stage = |number| (2.0, if narrow.contains(&number) { 64 } else { 512 }, number % 3 > 0);
    let summary = chain((0..70).map(stage));
    let took = [0, u64::MAX].map(|bytes| {
        let mut world = World::new([2; PARTIES]);
        world.report_all(Report::Store(StoreRoom { bytes, is_remote: true, ..StoreRoom::UNBOUNDED }));
        world.store_bytes_per_s = 8 * MIB;
        let job = submit(&mut world, &summary);
        let took = world.finish(job);
        assert_eq!(written_stages(&world, job), narrow[..if bytes > 0 { 3 } else { 0 }]);
        assert!(world.peak_stored_bytes <= 2 * 64 * MIB && world.peak_bytes <= CAPACITY.memory_bytes);
        took
    });
    assert!(took[1] <= took[0] + SECOND / 10, "{took:?}");
}

/// See journal/bugs/K4662. The store has room for two cuts, and a thirtieth of all outputs.
#[test_matrix([false, true], [55, 70, 90])]
fn a_worker_that_is_lost_late_in_a_sort_costs_under_a_minute(is_merge: bool, percent: u32) {
    let (mut world, summary) =
        (World::new([2; PARTIES]), if is_merge { as_merge(sort(75)) } else { sort(75) });
    world.report_all(Report::Store(StoreRoom { bytes: 300 * MIB, is_remote: true, ..StoreRoom::UNBOUNDED }));
    let job = submit(&mut world, &summary);
    world.run_for(150 * SECOND * percent / 100);
    lose_worker(&mut world, 1, 0);
    finish_safely(&mut world, job, &summary, |_| ());
    assert!(strain_wasted(&world, job, &summary) < 1.0);
    assert!(world.peak_stored_bytes <= if is_merge { 3 * 128 } else { 300 } * MIB);
    assert!(written_stages(&world, job).len() <= 4, "{:?}", written_stages(&world, job));
}

/// See journal/bugs/B5200.
#[test]
fn a_query_has_its_cuts_beside_others_and_on_machines_that_are_slower_than_its_plan() {
    let (mut world, summary) = (world_with_s3(2), chain(vec![(0.5, 128, true); 60]));
    world.machines.iter_mut().flat_map(|machines| machines.values_mut()).for_each(|it| it.handicap = 4);
    let (job, short) = (submit(&mut world, &summary), scan_keeping(8, 100, [0, 0]));
    let mut turns = 0..;
    finish_safely(&mut world, job, &summary, |world| {
        if turns.next().unwrap() % 6 == 0 {
            world.submit(&short, researcher("bo"));
        }
    });
}

#[test]
fn takeovers_do_not_put_a_cut_off() {
    let (mut world, summary) = (world_with_s3(2), chain(vec![(0.5, 128, true); 60]));
    world.machines.iter_mut().flat_map(|machines| machines.values_mut()).for_each(|it| it.handicap = 4);
    let (job, mut turns) = (submit(&mut world, &summary), 1..);
    finish_safely(&mut world, job, &summary, |world| {
        if turns.next().unwrap() % 25 == 0 {
            take_over(world, 0);
        }
    });
}

#[test]
fn a_very_long_job_risks_a_tenth_of_its_bytes_and_so_has_few_cuts() {
    let (mut world, summary) = (world_with_s3(2), chain(vec![(7.0, 128, true); 100]));
    let job = submit(&mut world, &summary);
    finish_safely(&mut world, job, &summary, |_| ());
    assert!((10..=14).contains(&written_stages(&world, job).len()), "{:?}", written_stages(&world, job));
}

#[test]
fn branches_that_run_side_by_side_and_one_long_stage_are_cut_too() {
    let mut branches = GraphSummary::default();
    for stage in 0..4 * 20 {
        let before = if stage % 20 == 0 { 0..0 } else { 2 * stage - 2..2 * stage };
        branches.add_stage(cost(7000, 5, 16), vec![before.collect(); 2]);
    }
    branches
        .add_stage(cost(1, 5, 0), vec![(1..=4).flat_map(|branch| 40 * branch - 2..40 * branch).collect()]);
    branches.set_outputs([80].into_iter());
    let mut long = GraphSummary::default();
    long.add_stage(TaskCost { working_bytes: 400 * MIB, ..cost(3000, 5, 1) }, vec![vec![]; 400]);
    long.add_stage(cost(1, 5, 0), vec![(0..400).collect()]);
    long.set_outputs([1].into_iter());
    for summary in [branches, long].map(Arc::new) {
        let mut world = world_with_s3(2);
        let job = submit(&mut world, &summary);
        finish_safely(&mut world, job, &summary, |_| ());
    }
}

#[test]
fn a_job_waits_for_a_slow_store_only_as_far_as_the_promise_needs() {
    let (mut world, summary) = (world_with_s3(2), sort(60));
    world.store_bytes_per_s = 5 * MIB;
    let job = submit(&mut world, &summary);
    finish_safely(&mut world, job, &summary, |_| ());
    assert!(world.jobs[&job].took < Some(200 * SECOND));
    assert_eq!(world.jobs[&job].writes_told, PARTIES * world.jobs[&job].saved.len());
}

#[test_case(100 * MIB, false, u64::MAX, 1; "it has no room")]
#[test_case(u64::MAX, true, u64::MAX, 1; "its writes fail")]
#[test_case(u64::MAX, false, 1, 40; "its writes hang")]
fn a_query_runs_on_without_cuts_if(bytes: u64, fails: bool, bytes_per_s: u64, delay_s: u32) {
    let mut world = World::new([2; PARTIES]);
    world.report_all(Report::Store(StoreRoom { bytes, is_remote: true, ..StoreRoom::UNBOUNDED }));
    (world.saves_fail, world.store_bytes_per_s) = (fails, bytes_per_s);
    let (job, took) = ask(&mut world, &sort(50));
    assert!(took < (104 + delay_s) * SECOND, "{took:?}");
    assert!(world.peak_stored_bytes == 0 && world.jobs[&job].placements.len() == 50 * CHUNKS + 1);
}

#[test]
fn a_cut_gives_its_room_to_a_query_that_needs_it_and_to_a_disk_that_fills() {
    for is_needed_by_a_query in [false, true] {
        let mut world = World::new([2; PARTIES]);
        world.report_all(Report::Store(StoreRoom {
            bytes: 850 * MIB,
            is_remote: true,
            ..StoreRoom::UNBOUNDED
        }));
        let job = submit(&mut world, &chain(vec![(2.0, 400, true); 50]));
        world.run_for(55 * SECOND);
        assert_eq!(world.stored_tasks(job).len(), CHUNKS);
        let large =
            is_needed_by_a_query.then(|| submit(&mut world, &chain([(1.0, 1900, true), (1.0, 1200, true)])));
        if large.is_none() {
            world.report_all(Report::Store(StoreRoom {
                bytes: 300 * MIB,
                is_remote: true,
                ..StoreRoom::UNBOUNDED
            }));
        }
        world.run_for(SECOND / 2);
        assert!(world.stored_tasks(job).is_empty());
        assert!(large.is_none_or(|large| world.finish(large) < 10 * SECOND));
        world.finish(job);
    }
}

/// See journal/bugs/B6640.
#[test]
fn a_merge_takes_no_cut_in_the_room_that_its_timeline_needs() {
    // Each cut takes 240 MiB, and the timeline 80.
    for (free_mib, is_cut) in [(300, false), (400, true)] {
        let mut summary = Arc::into_inner(as_merge(chain(vec![(2.0, 240, true); 60]))).unwrap();
        let last = summary.stages[59].tasks.clone();
        summary.add_stage(cost(1, 5, 240 / CHUNKS as u64), last.map(|task| vec![task]).collect());
        summary.set_outputs([61].into_iter());
        let mut world = World::new([2; PARTIES]);
        world.report_all(Report::Store(StoreRoom { free_bytes: free_mib * MIB, ..StoreRoom::UNBOUNDED }));
        let job = submit(&mut world, &Arc::new(summary));
        world.finish(job);
        let saved = &world.jobs[&job].saved;
        let is_whole = |stage: usize| (0..CHUNKS).all(|chunk| saved.contains(&(stage * CHUNKS + chunk)));
        assert_eq!((0..60).any(is_whole), is_cut, "{saved:?}");
    }
}

#[test]
fn a_merge_that_lacks_memory_keeps_no_more_in_the_store_than_a_cut_and_what_waits() {
    for (is_remote, mib) in [(false, 1600), (true, 1600), (false, 4000), (true, 4000)] {
        let (mut world, summary) = (World::new([2; PARTIES]), as_merge(chain(vec![(2.0, mib, true); 60])));
        world.report_all(Report::Store(StoreRoom { is_remote, ..StoreRoom::default() }));
        let job = submit(&mut world, &summary);
        finish_safely(&mut world, job, &summary, |_| ());
        assert!(world.peak_bytes <= CAPACITY.memory_bytes, "{} MiB", world.peak_bytes / MIB);
        assert!(world.peak_stored_bytes <= 3 * mib * MIB, "{} MiB", world.peak_stored_bytes / MIB);
    }
}

#[test]
fn a_slow_worker_and_then_a_lost_one_do_not_hurry_a_merge() {
    let mut world = world_with_s3(4);
    let job = submit(&mut world, &exchanges(32, 16, cost(800, 20, 8)));
    for place in 0..2 {
        world.machines[1].values_mut().nth(place).unwrap().handicap = 30;
        world.run_for(8 * SECOND);
        world.kill_worker(1, worker(&world, 1, place));
        world.start_worker(1);
    }
    world.finish(job);
    let stages = Vec::from_iter(world.jobs[&job].saved.iter().map(|task| task / 16));
    assert_eq!(stages, [22; 16], "it has one cut, as its length asks");
}

#[test_case(2)]
#[test_case(11)]
#[test_case(40)]
fn a_long_merge_ends_though_faults_come_faster_than_its_first_cuts(period_s: u32) {
    let mut world = world_with_s3(2);
    let job = submit(&mut world, &as_merge(chain(vec![(0.5, 128, true); 200])));
    while world.jobs[&job].took.is_none() {
        assert!(world.now < 330 * SECOND, "it gets nowhere");
        world.run_for(period_s * SECOND);
        lose_worker(&mut world, 1, 0);
    }
}

#[test]
fn a_job_whose_cuts_cost_next_to_nothing_risks_a_second() {
    // The query takes 25 s.
    for summary in [as_merge(chain(vec![(0.25, 8, true); 30])), chain(vec![(0.5, 8, true); 50])] {
        let mut world = World::new([2; PARTIES]);
        let job = submit(&mut world, &summary);
        finish_safely(&mut world, job, &summary, |world| {
            assert!(strain_at_risk(world, job, &summary) < 1.5 / MINUTE_S)
        });
    }
}

/// See journal/bugs/T6223. This merge has a cut every few stages.
#[test_matrix([0, 1, 2, 3], 4)]
fn every_merge_with_cuts_ends_whatever_fails(part: usize, parts: usize) {
    for_each_seed(40, part, parts, |seed, outlines| {
        type Faults = fn(&mut World, &mut StdRng);
        let storms: [(_, Faults); 2] = [
            (exchanges(24, 4, cost(200, 10, 2)), |world, random| vary_store(world, random, 4..40)),
            (exchanges(24, 4, cost(200, 10, 2)), |world, random| {
                vary_store(world, random, 4..40);
                outputs::fall_silent(world, random);
            }),
        ];
        for (merge, more) in storms {
            let world = storm(seed, &[merge, outlines[1].clone()], more);
            let (merges, saved) = world
                .jobs
                .values()
                .filter(|job| job.summary.is_merge)
                .fold((0, 0), |sums, job| (sums.0 + 1, sums.1 + usize::from(!job.saved.is_empty())));
            assert_eq!(saved, merges, "a merge has had no cut");
        }
    });
}

/// See journal/bugs/B6601, which seed 30 has found. These merges take minutes, and may lack memory.
#[test_matrix([0, 1, 2, 3, 4, 5, 6, 7], 8)]
fn every_long_merge_ends_whatever_fails(part: usize, parts: usize) {
    for_each_seed(40, part, parts, |seed, outlines| {
        let world =
            storm(seed, &[exchanges(24, 4, cost(3000, 10, 100)), outlines[1].clone()], |world, random| {
                vary_store(world, random, 50..500);
                // Several take turns, on workers that may be six times as slow.
                world.patience = 3600 * SECOND;
                world.run_for(SECOND * random.random_range(0..8));
            });
        for merge in world.jobs.values().filter(|job| job.summary.is_merge) {
            let is_spilled =
                |placed: &Placement| placed.checkpoint && !merge.summary.is_final(placed.name.task);
            assert!(
                !merge.saved.is_empty() || merge.placements.iter().any(is_spilled),
                "a merge has stored nothing"
            );
        }
    });
}

/// Writes take long enough to meet faults, and now and then they fail.
fn vary_store(world: &mut World, random: &mut StdRng, mib_per_s: std::ops::Range<u64>) {
    world.report_all(Report::Store(StoreRoom { is_remote: true, ..StoreRoom::default() }));
    (world.store_bytes_per_s, world.saves_fail) =
        (random.random_range(mib_per_s) * MIB, random.random_ratio(1, 12));
}

/// A sort of any shape, which takes about so long alone.
fn any_sort(random: &mut StdRng, mut seconds: f64) -> Arc<GraphSummary> {
    chain(std::iter::from_fn(|| {
        let stage = (random.random_range(0.2..1.5), random.random_range(16..256), random.random_bool(0.6));
        seconds -= stage.0;
        (seconds > 0.0).then_some(stage)
    }))
}

/// The world itself asserts that no output which is needed is dropped.
#[test_matrix([0, 1, 2, 3], 4)]
fn in_the_busiest_hour_no_fault_costs_a_long_job_more_than_a_minute(part: usize, parts: usize) {
    for_each_seed(4, part, parts, |seed, _| {
        let (mut world, mut random) = (World::new([2; PARTIES]), StdRng::seed_from_u64(seed));
        world.report_all(Report::Store(StoreRoom {
            bytes: 2000 * MIB,
            is_remote: seed % 2 == 0,
            ..StoreRoom::UNBOUNDED
        }));
        world.store_bytes_per_s = random.random_range(20..200) * MIB;
        let slowness = random.random_range(1..4);
        world.machines.iter_mut().flat_map(|it| it.values_mut()).for_each(|it| it.handicap = slowness - 1);
        let sorts = [100.0, 70.0].map(|seconds| any_sort(&mut random, seconds / slowness as f64));
        let long =
            [sorts[0].clone(), sorts[1].clone(), as_merge(any_sort(&mut random, 90.0 / slowness as f64))];
        let jobs = long.each_ref().map(|summary| submit(&mut world, summary));
        let (mut cohorts, mut losses) = (Vec::new(), 0);
        while jobs.iter().any(|job| world.jobs[job].took.is_none()) {
            assert!(world.now < 3 * 3600 * SECOND, "a job is stuck");
            // A thousand an hour, which take a third of the cores.
            if random.random_bool(1.0 / 3.6) {
                let work_ms = 10 * 2_u64.pow(random.random_range(0..9)) / slowness;
                cohorts.push(world.submit(&scan_keeping(CHUNKS, work_ms, [2, 0]), researcher("bo")));
            }
            losses += u32::from(random.random_bool(1.0 / 45.0) && any_fault(&mut world, &mut random));
            world.run_for(SECOND);
            for (&job, summary) in jobs.iter().zip(&long).filter(|(job, _)| world.jobs[*job].took.is_none()) {
                let strain = strain_at_risk(&world, job, summary);
                assert!(strain <= 1.0, "{strain} is at risk at {:?}", world.now);
            }
        }
        for (&job, summary) in jobs.iter().zip(&long) {
            assert!(strain_wasted(&world, job, summary) <= f64::from(losses) + 0.1);
        }
        for job in cohorts.into_iter().chain(jobs) {
            world.finish(job);
            assert_few_tries(&world, job);
        }
    });
}

/// Returns whether outputs are lost by it.
fn any_fault(world: &mut World, random: &mut StdRng) -> bool {
    let (party, place, kind) =
        (random.random_range(0..PARTIES), random.random_range(0..2), random.random_range(0..6));
    // The longest comes once at most, since it takes as long to simulate as all else.
    let absence =
        SECOND * [3, 20, 60, 15 * 60][random.random_range(0..if world.now < 900 * SECOND { 4 } else { 3 })];
    match kind {
        0 | 1 => lose_worker(world, party, place),
        2 => lose_party(world, party, absence),
        3 => take_over(world, party),
        4 => {
            let nodes = |party: usize| [0, 1].map(|place| (party, worker(world, party, place)));
            let (near, far) = (nodes(party), [1, 2].map(|step| nodes((party + step) % PARTIES)));
            for ends in
                near.into_iter().flat_map(|one| far.as_flattened().iter().map(move |&other| [one, other]))
            {
                world.cut(ends);
                world.run_for(SECOND / 50);
            }
            world.run_for(absence);
            world.heal();
        }
        _ => {
            let id = worker(world, party, place);
            world.machines[party].get_mut(&id).unwrap().paused = Some(0);
            world.run_for(2 * SECOND);
            world.resume_worker(party, id);
        }
    }
    kind <= 2
}
