//! Jobs of every kind in too little room. Each step of the world asserts that they never all wait.

use super::*;

/// A chain of stages on all chunks, whose outputs take so many MiB in all at each stage.
fn swelling(work_ms: u64, stages_mib: &[u64]) -> Arc<GraphSummary> {
    let (mut summary, chunks) = (GraphSummary::default(), 16);
    for (stage, mib) in stages_mib.iter().enumerate() {
        let each = TaskCost { working_bytes: 40 * MIB, ..cost(work_ms, 10, mib / chunks as u64) };
        summary.add_stage(each, vec![(stage.saturating_sub(1) * chunks..stage * chunks).collect(); chunks]);
    }
    let last = stages_mib.len();
    summary.add_stage(cost(1, 10, 0), vec![((last - 1) * chunks..last * chunks).collect()]);
    summary.set_outputs([last].into_iter());
    Arc::new(summary)
}

fn cramped(workers: usize, store_mib: u64) -> World {
    let mut world = World::new([workers; PARTIES]);
    world.report_all(Report::Store(StoreRoom { bytes: store_mib * MIB, ..StoreRoom::UNBOUNDED }));
    world
}

#[test]
fn an_expensive_query_that_began_in_a_lull_goes_on_when_that_ends() {
    let mut world = cramped(1, 20);
    let (long, cheap) = (swelling(800, &[64, 64]), scan(8, 20));
    let first = world.submit(&long, researcher("cy"));
    let older = world.submit(&swelling(2500, &[64, 64, 800, 64]), researcher("ada"));
    let smaller = world.submit(&swelling(2000, &[64, 64, 800, 64]), researcher("bo"));
    world.finish(first);
    while world.jobs[&smaller].placements.is_empty() {
        world.step();
    }
    while world.jobs[&smaller].took.is_none() {
        assert!(world.now < Duration::from_secs(100), "it has stopped half way");
        ask(&mut world, &cheap);
        world.run_for(Duration::from_secs(12));
    }
    let last = world.submit(&long, researcher("cy"));
    [older, last].into_iter().for_each(|job| _ = world.finish(job));
}

#[test_matrix([0, 1, 2, 3], 4)]
fn jobs_of_every_kind_end_in_little_room_beside_a_trickle_of_cheap_queries(part: usize, parts: usize) {
    for_each_seed(48, part, parts, |seed, _| {
        let mut random = StdRng::seed_from_u64(seed);
        let workers = random.random_range(1..3);
        let mut world = cramped(workers, [20, 500, 3000][random.random_range(0..3)]);
        let (cheap, pause_s, mut jobs) = (scan(8, 20), random.random_range(2..45), Vec::new());
        let mut to_submit = random.random_range(3..8);
        while to_submit > 0 || jobs.iter().any(|job| world.jobs[job].took.is_none()) {
            assert!(world.now < Duration::from_secs(1800), "a job is starved");
            for _ in 0..random.random_range(0..=to_submit.min(3)) {
                let mib = |_| [16, 64, 300, 500, 800][random.random_range(0..5)] * workers as u64;
                let stages_mib = Vec::from_iter((0..4).map(mib));
                let work_ms = [50, 400, 1500, 2500][random.random_range(0..4)] * workers as u64;
                let class = ["ada", "bo", "cy"].get(random.random_range(0..4)).map(|name| researcher(name));
                jobs.push(world.submit(&swelling(work_ms, &stages_mib), class.unwrap_or(Class::Background)));
                to_submit -= 1;
            }
            world.run_for(Duration::from_secs(random.random_range(1..=pause_s)));
            let query = world.submit(&cheap, researcher("di"));
            jobs.extend((to_submit > 0).then_some(query));
            let party = random.random_range(0..12);
            if party < PARTIES && seed % 3 == 0 && to_submit > 0 {
                world.kill_worker(party, worker(&world, party, 0));
                world.start_worker(party);
            }
        }
    });
}
