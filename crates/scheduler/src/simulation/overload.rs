//! More work than the workers can do, and those who ask for most of it.

use super::*;

fn flood(world: &mut World, count: usize, owner: impl Fn(usize) -> Class) -> Vec<JobId> {
    (0..count).map(|number| world.submit(&scan_keeping(16, 200, [0, 0]), owner(number))).collect()
}

#[test]
fn of_many_jobs_few_run_at_once_and_the_workers_stay_busy() {
    let mut world = World::new([2; PARTIES]);
    flood(&mut world, 60, |number| researcher(&(number % 20).to_string()));
    while world.jobs.values().any(|job| job.took.is_none()) {
        world.step();
        assert!(world.priorities.values().filter(|priority| priority.waits_for.is_none()).count() <= 20);
    }
    let busy = Duration::from_millis(60 * 32 * 200 / 8);
    assert!(world.now < busy.mul_f64(1.1), "{:?} for {busy:?} of work", world.now);
}

#[test]
fn false_suspicions_double_few_tasks_while_jobs_wait() {
    let mut world = World::new([2; PARTIES]);
    let jobs = flood(&mut world, 60, |_| researcher("ada"));
    for turn in 0..100 {
        let id = worker(&world, turn % PARTIES, turn);
        for (suspected, time_ms) in [(false, 300), (true, 50), (false, 0)] {
            world.report(
                turn % PARTIES,
                Report::Member(Member { id, capacity: CAPACITY, suspected, draining: false }),
            );
            world.run_for(Duration::from_millis(time_ms));
        }
    }
    jobs.iter().for_each(|&job| _ = world.finish(job));
    let attempts: usize = world.jobs.values().map(|job| job.placements.len()).sum();
    assert!(attempts * 100 < 60 * 34 * 115, "{attempts} attempts");
}

#[test]
fn one_researcher_s_script_leaves_the_others_and_the_uploads_their_share() {
    let (cheap, dear) = (scan_keeping(16, 100, [0, 0]), scan_keeping(24, 1000, [0, 0]));
    let (_, alone) = ask(&mut World::new([1; PARTIES]), &dear);
    for other in [researcher("bo"), Class::Background] {
        let mut world = World::new([1; PARTIES]);
        let job = world.submit(&dear, other);
        while world.jobs[&job].took.is_none() {
            if world.jobs.values().filter(|job| job.took.is_none()).count() < 7 {
                world.submit(&cheap, researcher("ada"));
            }
            world.step();
            assert!(world.now < 3 * alone, "it takes {alone:?} alone");
        }
        assert!(world.now > alone.mul_f64(1.5), "the script has its share too");
    }
}

#[test]
fn in_a_queue_of_long_queries_the_largest_goes_last_and_the_others_in_turn() {
    let mut world = World::new([1; PARTIES]);
    let mut submit = |work_ms, name: &str| {
        world.run_for(Duration::from_millis(200));
        world.submit(&scan_keeping(16, work_ms, [0, 0]), researcher(name))
    };
    submit(10, "ada");
    submit(10, "ada");
    let largest = submit(1200, "bo");
    let others = ["cy", "di", "ed", "flo"].map(|name| submit(700, name));
    let (_, cheap) = ask(&mut world, &scan_keeping(16, 10, [0, 0]));
    assert!(cheap < Duration::from_secs(2), "{cheap:?}");
    // Each takes 5.6 s. Equal shares would keep all four for 28 s.
    for (place, job) in (1..).zip(others) {
        let took = world.finish(job);
        assert!(took < Duration::from_millis(6200 * place + 2500), "{took:?} in place {place}");
    }
    assert!(world.finish(largest) < Duration::from_secs(36), "the workers were idle");
}

#[test]
fn the_largest_query_in_an_endless_queue_is_not_starved() {
    let mut world = World::new([1; PARTIES]);
    let mut submit = |work_ms| {
        world.run_for(Duration::from_millis(50));
        world.submit(&scan_keeping(4, work_ms, [0, 0]), researcher("ada"))
    };
    (0..6).for_each(|_| _ = submit(10));
    (0..11).for_each(|_| _ = submit(3000));
    let largest = submit(3600);
    while world.jobs[&largest].took.is_none() {
        assert!(world.now < Duration::from_secs(200), "it is starved");
        if world.jobs.values().filter(|job| job.took.is_none()).count() < 8 {
            world.submit(&scan_keeping(4, 3000, [0, 0]), researcher("ada"));
        }
        world.step();
    }
}
