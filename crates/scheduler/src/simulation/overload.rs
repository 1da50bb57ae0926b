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
        assert!(world.priorities.values().filter(|priority| !priority.is_queued).count() <= 20);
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
