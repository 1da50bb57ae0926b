//! Faults that end no process, and so need cost no settled output. Every step of a [`World`] asserts that none is dropped.

use test_case::test_case;

use super::*;

const CHUNKS: usize = 16;
const SECOND: Duration = Duration::from_secs(1);

/// A sort without checkpoints that is three quarters done, and how long it usually takes.
fn late_in_a_sort(workers: usize) -> (World, JobId, Duration) {
    let new_world = || {
        let mut world = World::new([workers; PARTIES]);
        world.report_all(Report::Store(StoreRoom { bytes: 0, is_remote: true, ..StoreRoom::UNBOUNDED }));
        world
    };
    let summary = query_that_sorts(CHUNKS, cost(100 * workers as u64, 20, 8));
    let (usual, mut world) = (ask(&mut new_world(), &summary).1, new_world());
    let job = world.submit(&summary, researcher("ada"));
    world.run_for(usual * 3 / 4);
    (world, job, usual)
}

fn first_stage_attempts(world: &World, job: JobId) -> usize {
    world.jobs[&job].placements.iter().filter(|placed| placed.name.task < CHUNKS).count()
}

/// See journal/bugs/B5202.
#[test]
fn a_passing_cut_costs_a_query_no_settled_output() {
    let (mut world, job, _) = late_in_a_sort(2);
    // Party 0 is cut off, and its links are found dead one after another.
    for link in 0..8 {
        let party = 1 + link / 2 % 2;
        world.cut([(0, worker(&world, 0, link / 4)), (party, worker(&world, party, link % 2))]);
        world.run_for(Duration::from_millis(20));
    }
    world.run_for(3 * SECOND);
    world.heal();
    world.finish(job);
    assert_eq!(first_stage_attempts(&world, job), CHUNKS);
}

#[test]
fn a_worker_that_is_left_out_for_good_still_serves_its_outputs() {
    let (mut world, job, _) = late_in_a_sort(3);
    (0..3).for_each(|place| world.cut([(1, worker(&world, 1, 0)), (2, worker(&world, 2, place))]));
    world.finish(job);
    assert_eq!(first_stage_attempts(&world, job), CHUNKS);
}

#[test]
fn false_suspicions_cost_a_sort_no_try() {
    let (mut world, job, _) = late_in_a_sort(2);
    for turn in 0..6 {
        let (party, id) = (turn % PARTIES, worker(&world, turn % PARTIES, turn));
        for (suspected, time_ms) in [(true, 900), (false, 100)] {
            world
                .report(party, Report::Member(Member { id, capacity: CAPACITY, suspected, draining: false }));
            world.run_for(Duration::from_millis(time_ms));
        }
    }
    world.finish(job);
    assert_eq!(world.jobs[&job].placements.len(), 32 * CHUNKS);
}

/// The outputs are made again meanwhile, unless the worker is back at once. They are not waited for once it is.
#[test_matrix([None, Some(0), Some(1)], [500, 5000])]
fn a_worker_comes_back_with_its_outputs(takeover: Option<usize>, absence_ms: u64) {
    let (mut world, job, usual) = late_in_a_sort(3);
    let (party, absence) = (takeover.unwrap_or(1), Duration::from_millis(absence_ms));
    let id = worker(&world, party, 0);
    takeover.inspect(|&party| world.kill_coordinator(party));
    world.hang_up(party, id);
    takeover.inspect(|&party| world.start_coordinator(party));
    world.run_for(absence);
    world.resume_worker(party, id);
    let took = world.finish(job);
    assert!(took < usual + absence + 2 * SECOND, "{took:?} against {usual:?}");
    assert_eq!(first_stage_attempts(&world, job) == CHUNKS, absence < SECOND);
}

#[test_case(2)]
#[test_case(4)]
fn a_reader_that_cannot_reach_a_holder_is_left_out_and_nothing_is_made_again(workers: usize) {
    let (mut world, job, usual) = late_in_a_sort(workers);
    world.mute_links.insert([0, 1].map(|place| (1, worker(&world, 1, place))));
    let took = world.finish(job);
    assert!(took < usual + 25 * SECOND, "{took:?} against {usual:?}");
    assert_eq!(first_stage_attempts(&world, job), CHUNKS);
}

#[test]
fn the_outputs_of_a_holder_that_nobody_reaches_are_made_again() {
    let (mut world, job, usual) = late_in_a_sort(4);
    for reader in 1..4 {
        world.mute_links.insert([reader, 0].map(|place| (1, worker(&world, 1, place))));
    }
    let took = world.finish(job);
    assert!(took < 2 * usual + 25 * SECOND, "{took:?} against {usual:?}");
    // Short queries do not pay for it again, and the holder gets tasks once it has recovered.
    assert!(ask(&mut world, &scan(16, 5)).1 < 2 * SECOND);
    world.mute_links.clear();
    world.run_for(120 * SECOND);
    let (later, _) = ask(&mut world, &scan(16, 5));
    assert_eq!(shares(&world, later).len(), 4);
}

#[test_matrix([0, 1, 2, 3], 4)]
fn no_silence_costs_a_settled_output(part: usize, parts: usize) {
    for_each_seed(24, part, parts, |seed, outlines| {
        let sort = query_that_sorts(4, cost(150, 10, 8));
        storm(seed, &[sort, exchanges(12, 4, cost(150, 10, 100)), outlines[1].clone()], fall_silent);
    });
}

/// The faults that come last stay.
pub(super) fn fall_silent(world: &mut World, random: &mut StdRng) {
    let party = random.random_range(0..PARTIES);
    let [one, other] = [(); 2].map(|()| (party, worker(world, party, random.random_range(0..1000))));
    match random.random_range(0..10) {
        0 | 1 => {
            world.start_worker(party);
            world.hang_up(party, one.1);
        }
        2 | 3 => {
            let absent = Vec::from_iter(world.absent.keys().copied());
            absent.into_iter().for_each(|(party, id)| world.resume_worker(party, id));
        }
        4 if one != other => _ = world.mute_links.insert([one, other]),
        5 => {
            // A party is cut off for a while, link by link.
            let all = (0..PARTIES).flat_map(|party| world.machines[party].keys().map(move |&id| (party, id)));
            let (near, far): (Vec<_>, Vec<_>) = all.partition(|node| node.0 == party);
            for &end in &near {
                far.iter().for_each(|&other| world.cut([end, other]));
                world.run_for(Duration::from_millis(random.random_range(0..100)));
            }
            world.run_for(Duration::from_millis(random.random_range(0..4000)));
            world.heal();
        }
        6 if one != other => world.cut([one, other]),
        7 => world.run_for(Duration::from_millis(random.random_range(0..4000))),
        _ => {}
    }
}
