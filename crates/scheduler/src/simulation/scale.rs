//! Many workers and many chunks.

use super::*;

/// Like an analyst's query: several scans of each chunk, with a carry across the chunks after each.
fn scans(chunks: usize, count: usize, work_ms: u64) -> Arc<GraphSummary> {
    let mut summary = GraphSummary::default();
    for scan in 0..count {
        let before = summary.tasks.len().saturating_sub(chunks + 1);
        let inputs = |chunk| if scan == 0 { vec![] } else { vec![before + chunk, before + chunks] };
        summary.add_stage(cost(work_ms, 20, 4), (0..chunks).map(inputs).collect());
        let first = summary.tasks.len() - chunks;
        summary.add_stage(cost(1, 8, 0), vec![(first..first + chunks).collect()]);
    }
    summary.set_outputs([2 * count - 1].into_iter());
    Arc::new(summary)
}

/// How long `clients` that never pause take for `count` queries.
fn drain(world: &mut World, summary: &Arc<GraphSummary>, clients: usize, count: usize) -> Duration {
    let (began, mut open, mut asked) = (world.now, Vec::new(), 0);
    while asked < count || !open.is_empty() {
        while open.len() < clients && asked < count {
            open.push(world.submit(summary, researcher(&asked.to_string())));
            asked += 1;
        }
        world.step();
        open.retain(|job| world.jobs[job].took.is_none());
    }
    world.now - began
}

/// The part of the processors' time that went into gates.
fn utilisation(workers: usize, chunks: usize) -> f64 {
    let (mut world, summary, count) = (World::new([workers; PARTIES]), scans(chunks, 2, 200), 120);
    let took = drain(&mut world, &summary, 24, count);
    (count as u64 * summary.work()) as f64
        / took.as_nanos() as f64
        / (workers as f64 * f64::from(CAPACITY.cores))
}

#[test]
fn workers_are_kept_busy_though_the_chunks_do_not_divide_among_them() {
    // With one home for each chunk, two of the workers would have twice the work of the others.
    let (even, uneven) = (utilisation(16, 16), utilisation(16, 18));
    assert!(uneven > 0.85 * even, "{uneven} against {even}");
}

#[test]
fn second_homes_are_few() {
    let mut world = World::new([16; PARTIES]);
    let summary = scans(18, 2, 200);
    drain(&mut world, &summary, 24, 60);
    let placements = world.jobs.values().flat_map(|job| &job.placements);
    let scans = placements.filter(|placed| summary.stage_of(placed.name.task).tasks.len() > 1);
    let cached: BTreeSet<_> =
        scans.map(|placed| (summary.task(placed.name.task).chunk, placed.workers)).collect();
    assert!(cached.len() <= 18 + 2 * 16, "{} chunks are cached", cached.len());
    assert_eq!(cached.iter().map(|(_, team)| team).collect::<BTreeSet<_>>().len(), 16);
}

#[test]
fn a_query_costs_the_scheduler_the_same_however_long_it_runs() {
    let steps = |work_ms| {
        let (mut world, summary) = (World::new([8; PARTIES]), scans(80, 4, work_ms));
        let job = world.submit(&summary, researcher("ada"));
        let mut steps = 0;
        while world.jobs[&job].took.is_none() {
            steps = world.scheduler.jobs.get(&job).map_or(steps, |job| job.steps());
            world.step();
        }
        steps / summary.tasks.len() as u64
    };
    let (quick, slow) = (steps(20), steps(400));
    assert!(quick < 100 && slow < quick * 3 / 2, "{quick} and {slow} steps for each task");
}

/// `cargo test --release -p trefoil-scheduler -- --ignored --nocapture billion`
#[test]
#[ignore = "a benchmark"]
fn the_time_that_a_billion_rows_take_the_scheduler() {
    for (workers, chunks) in [(64, 64), (64, 72), (64, 82)] {
        println!("{chunks} chunks keep {workers} workers {:.2} busy", utilisation(workers, chunks));
    }
    let mut world = World::new([100; PARTIES]);
    let took = drain(&mut world, &scans(1000, 6, 100), 4, 8);
    let [total, longest] = world.scheduler_time;
    println!(
        "8 queries took {took:.1?}, and the scheduler {total:.2?}. Its longest pass took {longest:.1?}."
    );
}
