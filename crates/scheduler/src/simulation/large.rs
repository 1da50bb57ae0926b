//! Jobs of the size that a billion rows give.

use super::fluid::{self, Hardware};
use super::*;

/// Two large stages whose outputs wait to the end, and between them an exchange of all chunks with all.
fn exchange(chunks: usize) -> Arc<GraphSummary> {
    let mut summary = GraphSummary::default();
    summary.add_stage(cost(1, 1, 8), vec![vec![]; chunks]);
    summary.add_stage(cost(1, 1, 8), (0..chunks).map(|chunk| vec![chunk]).collect());
    summary.add_stage(cost(1, 1, 4), (0..chunks).map(|chunk| vec![chunks + chunk]).collect());
    summary.add_stage(cost(1, 1, 0), vec![(2 * chunks..3 * chunks).collect(); chunks]);
    let own = |chunk: usize| [0, 1, 3].map(|stage| stage * chunks + chunk).to_vec();
    summary.add_stage(cost(1, 1, 0), (0..chunks).map(own).collect());
    summary.set_outputs([4].into_iter());
    Arc::new(summary)
}

#[test]
fn outputs_that_all_tasks_read_stay_in_memory_though_others_came_first() {
    let (mut world, summary) = (World::new([8; PARTIES]), exchange(512));
    world.report_all(Report::Store(StoreRoom { is_remote: true, ..StoreRoom::default() }));
    let job = world.submit(&summary, Class::Background);
    world.finish(job);
    let spilled = |stages: &[usize]| {
        let placements = world.jobs[&job].placements.iter();
        placements.filter(|it| it.checkpoint && stages.contains(&summary.tasks[it.name.task].stage)).count()
    };
    assert!(spilled(&[0, 1]) > 0);
    assert_eq!(spilled(&[2]), 0);
    assert!(world.peak_bytes <= CAPACITY.memory_bytes);
}

/// See journal/bugs/U25.
#[test]
fn outputs_leave_room_for_a_task_that_takes_a_whole_worker() {
    let mut summary = GraphSummary::default();
    summary.add_stage(cost(4000, 1, 64), vec![vec![]; 20]);
    summary.add_stage(TaskCost { working_bytes: CAPACITY.memory_bytes, ..cost(1, 1, 0) }, vec![vec![0]]);
    summary.add_stage(cost(1, 1, 0), vec![(0..21).collect()]);
    summary.set_outputs([2].into_iter());
    let mut world = World::new([1; PARTIES]);
    let job = world.submit(&Arc::new(summary), researcher("ada"));
    world.finish(job);
    let kept =
        world.jobs[&job].placements.iter().filter(|it| it.name.task < 20 && it.stays_in_memory()).count();
    assert!(kept as u64 * 64 * MIB <= CAPACITY.memory_bytes / 2, "{kept} outputs are in memory");
}

#[test]
fn a_large_exchange_is_not_placed_before_its_inputs_exist() {
    for (chunks, is_early) in [(64, true), (256, false)] {
        let mut summary = GraphSummary::default();
        summary.add_stage(cost(1, 50, 0), vec![vec![]; chunks]);
        summary.add_stage(cost(1, 1, 0), vec![(0..chunks).collect(); chunks]);
        summary.set_outputs([1].into_iter());
        let mut world = World::new([8; PARTIES]);
        let job = world.submit(&Arc::new(summary), researcher("ada"));
        world.run_for(Duration::from_millis(100));
        assert_eq!(world.jobs[&job].placements.len() > chunks, is_early);
        world.finish(job);
    }
}

fn assert_busy(workers: u64, chunks: usize) {
    let each = Capacity { cores: 2, memory_bytes: 4096 * MIB, link_mbit: None };
    let party = Hardware { workers, each, store: StoreRoom::default(), work_ns: 1.0, step: fluid::STEP };
    let query = (Duration::ZERO, scan(chunks, 500), researcher("ada"));
    let busy_share = fluid::run(party, &vec![query; 150 * workers as usize / chunks]).busy_share;
    assert!(busy_share > 0.85, "{chunks} chunks keep {workers} workers {busy_share} busy");
}

#[test]
fn many_queries_keep_all_workers_busy_if_a_few_chunks_are_odd() {
    assert_busy(64, 72);
    assert_busy(8, 9);
}

#[test]
fn many_queries_keep_all_workers_busy_if_over_half_have_an_odd_chunk() {
    assert_busy(64, 97);
}

/// See journal/bugs/K1524.
#[test]
fn the_lane_keeps_the_cores_busy_beside_cheap_queries_where_memory_is_short() {
    let each = Capacity { cores: 8, memory_bytes: 3600 * MIB, link_mbit: None };
    let party = Hardware { workers: 4, each, store: StoreRoom::default(), work_ns: 1.0, step: fluid::STEP };
    let mut sort = GraphSummary::default();
    sort.add_stage(TaskCost { working_bytes: 300 * MIB, ..cost(4000, 100, 0) }, vec![vec![]; 240]);
    sort.set_outputs([0].into_iter());
    let cheap = (0..20).map(|place| (Duration::from_secs(5 * place), scan(16, 50), researcher("bo")));
    let arrivals =
        Vec::from_iter([(Duration::ZERO, Arc::new(sort), researcher("ada"))].into_iter().chain(cheap));
    let waits = fluid::run(party, &arrivals).waits;
    // With all 32 cores it would take 30 s, and with one task on each worker 270.
    assert!(waits[0] < Duration::from_secs(70), "{waits:?}");
    assert!(waits[1..].iter().all(|&wait| wait < Duration::from_secs(2)), "{waits:?}");
}

/// See journal/bugs/K1524.
#[test]
fn outputs_that_would_fit_go_to_the_store_if_tasks_of_many_rounds_need_their_memory() {
    let wait = |store_bytes| {
        let each = Capacity { cores: 8, memory_bytes: 3600 * MIB, link_mbit: None };
        let store = StoreRoom { bytes: store_bytes, is_remote: true, ..StoreRoom::UNBOUNDED };
        let party = Hardware { workers: 4, each, store, work_ns: 1.0, step: 5 * fluid::STEP };
        let (mut sort, bucket) =
            (GraphSummary::default(), TaskCost { working_bytes: 340 * MIB, ..cost(2000, 2000, 40) });
        sort.add_stage(cost(100, 10, 40), vec![vec![]; 128]);
        (0..3).for_each(|before| {
            sort.add_stage(bucket, (0..128).map(|chunk| vec![128 * before + chunk]).collect())
        });
        sort.add_stage(cost(1, 10, 0), vec![(3 * 128..4 * 128).collect()]);
        sort.set_outputs([4].into_iter());
        let cheap = (0..60).map(|place| (Duration::from_secs(10 * place), scan(16, 50), researcher("bo")));
        let arrivals = [(Duration::ZERO, Arc::new(sort), researcher("ada"))].into_iter().chain(cheap);
        fluid::run(party, &Vec::from_iter(arrivals)).waits[0]
    };
    let (in_memory, with_store) = (wait(0), wait(u64::MAX));
    assert!(with_store < in_memory * 2 / 3, "{with_store:?} against {in_memory:?}");
}

#[test]
fn a_query_that_runs_alone_finds_its_odd_chunks_where_the_last_one_did() {
    let mut world = World::new([8; PARTIES]);
    let homes = [(); 3].map(|()| {
        let job = ask(&mut world, &scan(11, 50)).0;
        BTreeMap::from_iter(world.jobs[&job].placements.iter().map(|it| (it.name.task, it.workers)))
    });
    assert!(homes[0] == homes[1] && homes[1] == homes[2]);
}

#[test]
fn a_slow_worker_among_many_is_soon_passed_by_a_query_that_does_not_lead() {
    let mut world = World::new([50; PARTIES]);
    let slow = worker(&world, 1, 30);
    world.machines[1].get_mut(&slow).unwrap().handicap = 99;
    let mut leader = GraphSummary::default();
    leader.add_stage(cost(7000, 1, 0), vec![vec![]]);
    leader.set_outputs([0].into_iter());
    let leader = world.submit(&Arc::new(leader), researcher("bob"));
    let (_, took) = ask(&mut world, &scan(200, 100));
    assert!(took < Duration::from_secs(5) && world.jobs[&leader].took.is_none(), "{took:?}");
}
