//! Short jobs among long ones, and long jobs among faults.

use super::*;

/// Like a large sort: an exchange among all buckets, and then `pieces` stages of many rounds on each.
fn sort(buckets: usize, pieces: usize, work_ms: u64) -> Arc<GraphSummary> {
    let cost = |rounds| TaskCost { working_bytes: 140 * MIB, ..cost(work_ms, rounds, 15) };
    let mut summary = GraphSummary::default();
    summary.add_stage(cost(30), vec![vec![]; buckets]);
    summary.add_stage(cost(30), vec![(0..buckets).collect(); buckets]);
    for piece in 1..=pieces {
        summary.add_stage(cost(300), (0..buckets).map(|bucket| vec![piece * buckets + bucket]).collect());
    }
    summary.add_stage(
        scan(1, 1).stages[3].cost,
        vec![(0..buckets).map(|it| (pieces + 1) * buckets + it).collect()],
    );
    summary.set_outputs([pieces + 2].into_iter());
    Arc::new(summary)
}

/// The worst of the waits of 20 cohort queries, which come about every three seconds.
fn worst_wait(world: &mut World) -> Duration {
    let (mut random, mut jobs) = (StdRng::seed_from_u64(1), Vec::new());
    for _ in 0..20 {
        world.run_for(Duration::from_millis(random.random_range(0..6000)));
        jobs.push(world.submit(&scan_keeping(72, random.random_range(20..60), [8, 0]), researcher("ada")));
    }
    jobs.into_iter().map(|job| world.finish(job)).max().unwrap()
}

#[test]
fn sorts_and_a_merge_hardly_delay_cohort_queries() {
    let calm = worst_wait(&mut World::new([2; PARTIES]));
    let mut world = World::new([2; PARTIES]);
    let merge = world.submit(&butterfly(6), Class::Background);
    let sorts = [10, 12].map(|pieces| world.submit(&sort(64, pieces, 300), researcher("ada")));
    let busy = worst_wait(&mut world);
    assert!(busy < calm.mul_f64(1.5), "{busy:?} against {calm:?}");
    sorts.into_iter().chain([merge]).for_each(|job| _ = world.finish(job));
    assert!(world.peak_bytes <= CAPACITY.memory_bytes + 400 * MIB);
}

#[test]
fn a_sort_alone_has_all_the_memory_and_gives_way_at_once() {
    let query = scan_keeping(72, 40, [8, 0]);
    let (_, usual) = ask(&mut World::new([2; PARTIES]), &query);
    let mut world = World::new([2; PARTIES]);
    let sort = world.submit(&sort(64, 10, 300), researcher("bo"));
    world.run_for(Duration::from_secs(12));
    assert!(world.peak_bytes > CAPACITY.memory_bytes * 9 / 10);
    let (_, took) = ask(&mut world, &query);
    assert!(took < usual.mul_f64(1.5), "{took:?} against {usual:?}");
    world.finish(sort);
}

#[test]
fn cheap_queries_that_keep_taking_lent_memory_back_do_not_use_up_a_task_s_tries() {
    let (mut world, query) = (World::new([1; PARTIES]), scan_keeping(16, 40, [8, 0]));
    let (_, usual) = ask(&mut world, &query);
    let mut summary = GraphSummary::default();
    summary.add_stage(TaskCost { working_bytes: 140 * MIB, ..cost(8000, 5000, 0) }, vec![vec![]; 14]);
    summary.set_outputs([0].into_iter());
    let long = world.submit(&Arc::new(summary), researcher("bo"));
    while world.jobs[&long].took.is_none() {
        assert!(world.now < Duration::from_secs(600), "the long query is starved");
        // The contention ends after 20 s.
        world.run_for(Duration::from_secs(22));
        let (_, took) = ask(&mut world, &query);
        assert!(took < 2 * usual, "{took:?} against {usual:?}");
    }
    let tries = |task| world.jobs[&long].placements.iter().filter(|placed| placed.name.task == task).count();
    assert_eq!((0..14).map(tries).max(), Some(3));
}

#[test]
fn an_endless_stream_of_cheap_queries_starves_nothing() {
    let (mut world, cheap) = (World::new([1; PARTIES]), scan_keeping(16, 100, [1, 0]));
    let mut stream: Vec<_> = (0..6).map(|_| world.submit(&cheap, researcher("ada"))).collect();
    let long = [researcher("bo"), Class::Background].map(|class| world.submit(&scan(24, 400), class));
    while long.iter().any(|job| world.jobs[job].took.is_none()) {
        assert!(world.now < Duration::from_secs(400), "a long job is starved");
        world.step();
        for job in &mut stream {
            if world.jobs[job].took.is_some() {
                *job = world.submit(&cheap, researcher("ada"));
            }
        }
    }
}

#[test]
fn sorts_wait_for_room_in_the_store_and_are_told_so() {
    // Its outputs are too large to wait in memory.
    let (mut world, sort) = (World::new([1; PARTIES]), sort(72, 4, 10));
    let room = StoreRoom { bytes: sort.peak_output_bytes() * 11 / 10, ..StoreRoom::UNBOUNDED };
    world.report_all(Report::Store(room));
    let jobs = ["ada", "bo", "cy"].map(|name| world.submit(&sort, researcher(name)));
    let mut cheap = None;
    while jobs.iter().any(|job| world.jobs[job].took.is_none()) {
        world.step();
        let open: Vec<_> = jobs.iter().filter(|job| world.jobs[job].took.is_none()).collect();
        let is_told =
            |job: &&&JobId| world.priorities.get(job).is_some_and(|it| it.waits_for == Some(Wait::Room));
        // The next may begin once a sort has only its sum left to place, which needs no room.
        let is_sorting =
            |job: &&&JobId| (1..sort.tasks.len() - 1).contains(&world.jobs[job].placements.len());
        let waiting = open.iter().filter(|job| world.jobs[job].placements.is_empty()).count();
        assert!(open.iter().filter(is_sorting).count() <= 1);
        assert!(waiting == open.len() || open.iter().filter(is_told).count() == waiting);
        assert!(world.now < Duration::from_secs(600), "a job is stuck");
        if world.now >= Duration::from_secs(8) {
            cheap = cheap.or_else(|| Some(world.submit(&scan(8, 5), researcher("ada"))));
        }
    }
    assert!(world.jobs[&cheap.unwrap()].took.is_some());
    assert!(world.peak_stored_bytes <= room.bytes);
}

#[test]
fn large_plans_wait_for_room_at_the_workers_and_keep_no_small_one_waiting() {
    let mut world = World::new([1; PARTIES]);
    let large = Arc::new(GraphSummary { plan_bytes: 1 << 40, ..Arc::into_inner(scan(8, 400)).unwrap() });
    let jobs = ["ada", "bo", "cy"].map(|name| world.submit(&large, researcher(name)));
    ask(&mut world, &scan(8, 5));
    while jobs.iter().any(|job| world.jobs[job].took.is_none()) {
        assert!(world.now < Duration::from_secs(400), "a large plan is starved");
        world.step();
        let is_running =
            |job: &&JobId| !world.jobs[*job].placements.is_empty() && world.jobs[*job].took.is_none();
        assert!(jobs.iter().filter(is_running).count() <= 1);
    }
}

#[test]
fn a_worker_lost_at_any_point_of_a_job_of_many_rounds_costs_little() {
    let sort = sort(4, 14, 20);
    let (_, usual) = ask(&mut World::new([2; PARTIES]), &sort);
    for percent in (3..100).step_by(8) {
        let mut world = World::new([2; PARTIES]);
        let job = world.submit(&sort, researcher("ada"));
        world.run_for(usual * percent / 100);
        world.kill_worker(2, worker(&world, 2, 0));
        let (took, attempts) = (world.finish(job), world.jobs[&job].placements.len());
        assert!(took < usual.mul_f64(1.15), "{took:?} against {usual:?}, at {percent}%");
        assert!(attempts * 100 < sort.tasks.len() * 115, "{attempts} attempts, at {percent}%");
    }
}

#[test]
fn a_task_that_is_late_twice_is_tried_a_third_time() {
    let (mut world, summary) = (World::new([4; PARTIES]), scan(4, 20));
    world.machines[1].values_mut().next().unwrap().handicap = 1 << 20;
    let job = world.submit(&summary, researcher("ada"));
    while world.jobs[&job].placements.iter().filter(|placed| placed.name.task == 0).count() < 2 {
        world.step();
    }
    let second = world.jobs[&job].placements.iter().rfind(|placed| placed.name.task == 0).unwrap().workers[1];
    world.machines[1].get_mut(&second).unwrap().handicap = 1 << 20;
    world.run_for(Duration::from_secs(4));
    assert_eq!(world.jobs[&job].placements.iter().filter(|placed| placed.name.task == 0).count(), 3);
}

#[test]
fn a_new_scheduler_leaves_chunks_where_they_are_cached() {
    let (mut world, summary) = (World::new([3; PARTIES]), scan(72, 20));
    ask(&mut world, &summary);
    world.start_worker(1);
    let before = world.submit(&summary, researcher("ada"));
    world.run_for(Duration::from_millis(100));
    world.kill_coordinator(0);
    world.start_coordinator(0);
    world.finish(before);
    let (after, _) = ask(&mut world, &summary);
    let homes =
        |job| world.jobs[&job].placements[..72].iter().map(|placed| placed.workers).collect::<Vec<_>>();
    assert_eq!(homes(before), homes(after));
}

#[test]
fn with_ample_memory_a_long_query_has_all_that_short_ones_do_not_need() {
    let mut world = World::new([1; PARTIES]);
    let capacity = Capacity { memory_bytes: 8 << 30, ..CAPACITY };
    for party in 0..PARTIES {
        let id = worker(&world, party, 0);
        world.report(party, Report::Member(Member { id, capacity, suspected: false, draining: false }));
    }
    let cheap = scan_keeping(72, 40, [8, 0]);
    let (_, usual) = ask(&mut world, &cheap);
    // Its outputs take two thirds of the memory.
    let long = world.submit(&scan_keeping(270, 100, [20, 0]), researcher("bo"));
    while world.peak_bytes < capacity.memory_bytes / 5 * 3 {
        assert!(world.jobs[&long].took.is_none(), "it never had that much");
        world.step();
    }
    let (_, took) = ask(&mut world, &cheap);
    assert!(took < usual.mul_f64(1.5), "{took:?} against {usual:?}");
    world.finish(long);
    assert!(world.peak_stored_bytes == 0 && world.peak_bytes <= capacity.memory_bytes);
}
