//! Jobs on real workers: in calm, with crashes, and with a party that cheats.

mod cheats;
mod faults;
mod forgeries;
mod outputs;
mod puppeteer;
mod rig;
mod rogue;
mod shuffles;
mod stored_moves;
mod years;

use futures::future::try_join_all;
use trefoil_gates::{Circuit, Graph, Shape, Wire};
use trefoil_protocol::job::Delivery;
use trefoil_wire::PARTIES;

use self::rig::{PLANES, Rig};
use super::*;
use crate::testing::eventually;

/// Little enough for the outputs of [`stirring`] to go to the store.
const SCANT_MIB: u64 = 1;
/// Enough for them to stay in memory as well, where a party has two workers.
const MIDDLING_MIB: u64 = 8;
const AMPLE_MIB: u64 = 1024;
const SHAPE: Shape = Shape { chunks: 6, len: 1 << 16 };

/// Stages in which bits move between chunks. Gives a table, and counts of its bits.
fn stirring(stages: usize) -> Graph {
    let mut c = Circuit::new();
    let mut wires: Vec<Wire> = (0..PLANES).map(|plane| c.stored(0, plane, SHAPE)).collect();
    for _ in 0..stages {
        let stir = |at: usize| {
            let product = c.and(wires[at], wires[(at + 1) % PLANES]);
            let mixed = c.xor(product, wires[(at + 2) % PLANES]);
            let (moved, mirrored) = (c.shift_rows(SHAPE, mixed, 70_001), c.reverse_rows(SHAPE, mixed));
            c.xor(moved, mirrored)
        };
        wires = (0..PLANES).map(stir).collect();
    }
    let counts = trefoil_circuits::reduce::count_rows(&mut c, SHAPE, &wires);
    c.finish(&[(SHAPE, wires), (Shape::single(PLANES), counts)])
}

async fn run(rig: &Rig, graph: &Graph, label: u8) -> Vec<Outcome> {
    let outcomes =
        try_join_all(rig.jobs.values().map(|jobs| jobs.run(rig.spec(graph, label, Class::Background))));
    let outcomes = outcomes.await.unwrap();
    rig.assert_right(graph, &outcomes);
    outcomes
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_and_bytes_are_the_same_in_memory_and_through_checkpoints() {
    let graph = stirring(3);
    let summary = GraphSummary::of(&graph, &Class::Background);
    let needed = (0..summary.tasks.len()).filter(|&task| summary.is_needed(task));
    let bytes: u64 =
        needed.map(|task| trefoil_mpc::cost(&graph.stages[summary.tasks[task].stage].program).bytes).sum();
    for memory_mib in [AMPLE_MIB, SCANT_MIB] {
        let rig = Rig::new(SHAPE).await.start([2, 1, 3], memory_mib);
        let began = std::time::Instant::now();
        for outcome in run(&rig, &graph, 0).await {
            assert_eq!(outcome.traffic.bytes_sent, bytes);
            assert!(outcome.traffic.rounds > summary.rounds());
        }
        // Any job checkpoints once it has run for ten seconds, as this one may on a busy machine.
        if memory_mib == SCANT_MIB || began.elapsed() < Duration::from_secs(10) {
            assert_eq!(rig.party_dir(0).join("store/scratch").exists(), memory_mib == SCANT_MIB);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_outlives_workers_and_coordinators() {
    let graph = stirring(30);
    for (memory_mib, party) in
        [(AMPLE_MIB, 0), (AMPLE_MIB, 2), (SCANT_MIB, 0), (SCANT_MIB, 1), (MIDDLING_MIB, 1)]
    {
        let mut rig = Rig::new(SHAPE).await.start([2; PARTIES], memory_mib);
        let job = Prepared::new(rig.spec(&graph, 0, Class::Background));
        let views = try_join_all(rig.jobs.values().map(|jobs| jobs.open(&job))).await.unwrap();
        eventually(async || views[1].borrow().tasks.0 >= 12).await;
        rig.workers.remove(&(party, 0));
        eventually(async || views[1].borrow().tasks.0 >= 60).await;
        rig.start_coordinator(party);
        let resumed = rig.jobs[&party].open(&job).await.unwrap().borrow().tasks.0;
        assert!(resumed > 0 || memory_mib == AMPLE_MIB, "the checkpoints were not found");
        run(&rig, &graph, 0).await;
    }
}

/// See journal/bugs/B6161.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it begins again")]
async fn known_issue_a_job_keeps_its_cuts_when_one_party_loses_its_store() {
    let (graph, mut rig) = (stirring(30), Rig::new(SHAPE).await.start([1; PARTIES], SCANT_MIB));
    let job = Prepared::new(rig.spec(&graph, 0, Class::Background));
    let views = try_join_all(rig.jobs.values().map(|jobs| jobs.open(&job))).await.unwrap();
    eventually(async || views[1].borrow().tasks.0 >= 60).await;
    rig.workers.remove(&(1, 0));
    let scratch = rig.party_dir(1).join("store/scratch");
    rig.start_coordinator_after(1, |_| std::fs::remove_dir_all(scratch).unwrap());
    assert!(rig.jobs[&1].open(&job).await.unwrap().borrow().tasks.0 > 0, "it begins again");
}

/// See journal/bugs/X1841.
#[tokio::test]
async fn a_small_plan_is_kept_for_the_next_coordinator_only_if_it_took_long() {
    let rig = Rig::new(SHAPE).await;
    let config = rig.keys.coordinator(0, 0, &rig.party_dir(0)).unwrap();
    let start = || Jobs::new(&config.endpoint().unwrap(), &config.store).unwrap();
    for took_s in [0, 60] {
        let mut job = Prepared::new(rig.spec(&stirring(1), took_s, Class::Query("ada".into())));
        let inputs = job.id;
        job.save_as(|| inputs, &(), Duration::from_secs(took_s.into()));
        start().save_plan(&job).await;
        assert_eq!(
            start().saved_plan::<()>(inputs).await.map(|(saved, ())| saved.id),
            (took_s > 0).then_some(job.id)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_checkpoints_are_made_again() {
    let (graph, rig) = (stirring(12), Rig::new(SHAPE).await.start([1; PARTIES], SCANT_MIB));
    let job = Prepared::new(rig.spec(&graph, 0, Class::Background));
    let views = try_join_all(rig.jobs.values().map(|jobs| jobs.open(&job))).await.unwrap();
    eventually(async || views[1].borrow().tasks.0 >= 20).await;
    let files = std::fs::read_dir(rig.party_dir(1).join(format!("store/scratch/{}", job.id))).unwrap();
    for (number, file) in files.flatten().enumerate() {
        // The file may have been read and deleted meanwhile.
        if let Ok(bytes) = std::fs::read(file.path()) {
            _ = match number % 3 {
                0 => std::fs::write(file.path(), bytes.iter().map(|byte| byte ^ 4).collect::<Vec<_>>()),
                1 => std::fs::write(file.path(), &bytes[..bytes.len() / 2]),
                _ => std::fs::remove_file(file.path()),
            };
        }
    }
    run(&rig, &graph, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_too_large_to_send_is_refused_before_any_work() {
    let (rig, mut c) = (Rig::new(Shape::single(8)).await.start([0; PARTIES], AMPLE_MIB), Circuit::new());
    let shape = Shape::single(1 << 30);
    let wire = c.stored(0, 0, shape);
    let refusal = rig.jobs[&0].run(rig.spec(&c.finish(&[(shape, vec![wire])]), 0, Class::Background)).await;
    assert!(matches!(refusal, Err(JobError::TooLarge(why)) if why.contains("LIMIT")));
}

/// See journal/bugs/X4785. A query that was cut off may come back for its checkpoints until then.
#[tokio::test(start_paused = true)]
async fn scratch_that_a_start_finds_is_deleted_after_the_longest_outage() {
    let (folder, ddl) = (tempfile::tempdir().unwrap(), "CREATE TABLE t (n INT)".into());
    let keys = trefoil_node::dev::DevNetwork::generate(ddl, 1, trefoil_wire::Policy::Open, 1).unwrap();
    let config = keys.coordinator(0, 0, folder.path()).unwrap();
    let jobs = Jobs::new(&config.endpoint().unwrap(), &config.store).unwrap();
    for (job, file) in [("cut-off", "0-0"), ("cut-off", "0-0.record"), ("came-late", "0-0")] {
        jobs.scratch.put(job, file, vec!["bytes".into()]).await.unwrap();
    }
    let left_after = async |pause| {
        tokio::time::sleep(pause).await;
        jobs.scratch.jobs().await.unwrap().len()
    };
    let second = Duration::from_secs(1);
    tokio::select! {
        () = jobs.sweep_scratch() => unreachable!("it never ends"),
        left = async {
            [left_after(2 * SWEEP_PERIOD).await, left_after(MAX_OUTAGE - 2 * SWEEP_PERIOD - second).await, left_after(2 * second).await]
        } => assert_eq!(left, [1, 1, 0]),
    }
}

/// See journal/bugs/X5203. The store has the files of one old job, and never ends their deletion.
#[tokio::test]
async fn a_job_opens_while_the_files_of_another_are_being_deleted() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let (listener, is_deleting) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), tokio::sync::Notify::new());
    let store = format!("http://key:secret@{}/shares", listener.local_addr().unwrap());
    let serve = async {
        let mut unanswered = Vec::new();
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut request = [0; 4096];
            let length = stream.read(&mut request).await.unwrap();
            let request = String::from_utf8_lossy(&request[..length]);
            if request.contains("%2Fold") {
                is_deleting.notify_one();
                unanswered.push(stream);
                continue;
            }
            let jobs = if request.contains("delimiter") {
                "<CommonPrefixes><Prefix>scratch/old/</Prefix></CommonPrefixes>"
            } else {
                ""
            };
            let reply = format!(
                "HTTP/1.1 200 OK\r\nETag: 1\r\nConnection: close\r\n\r\n<ListBucketResult>{jobs}</ListBucketResult>"
            );
            _ = stream.write_all(reply.as_bytes()).await;
        }
    };
    let rig = Rig::new(SHAPE).await;
    let jobs = Jobs::new(&rig.keys.coordinator(0, 0, &rig.party_dir(0)).unwrap().endpoint().unwrap(), &store)
        .unwrap();
    jobs.workers_are_back.send_replace(true);
    let job = Prepared::new(rig.spec(&stirring(1), 1, Class::Background));
    tokio::select! {
        () = serve => unreachable!(),
        ended = jobs.delete_idle_scratch() => panic!("the job has waited until the deletion gave up: {ended:?}"),
        _ = async { is_deleting.notified().await; jobs.open(&job).await } => {}
    }
}

/// See journal/bugs/S6220.
#[tokio::test(flavor = "multi_thread")]
async fn an_erasure_takes_the_files_of_a_finished_query_whose_client_stays() {
    let (rig, graph) = (Rig::new(SHAPE).await.start([1; PARTIES], AMPLE_MIB), stirring(1));
    let job = Prepared::new(rig.spec(&graph, 1, Class::Query("ada".into())));
    let (jobs, name) = (Vec::from_iter(rig.jobs.values()), job.id.to_string());
    let outlasts_an_erasure = async || {
        jobs[0].delete_idle_scratch().await.unwrap();
        jobs[0].scratch.get(&name, "half-written").await.is_ok()
    };
    let mut views = vec![jobs[0].open(&job).await.unwrap()];
    jobs[0].scratch.put(&name, "half-written", vec!["shares".into()]).await.unwrap();
    assert!(outlasts_an_erasure().await);

    views.extend(try_join_all(jobs[1..].iter().map(|jobs| jobs.open(&job))).await.unwrap());
    for view in &mut views {
        drop(view.wait_for(|view| view.ended.is_some()).await.unwrap());
    }
    assert!(!outlasts_an_erasure().await);
    let outcomes = Vec::from_iter(views.iter().map(|view| view.borrow().ended.clone().unwrap().unwrap()));
    rig.assert_right(&graph, &outcomes);
}
