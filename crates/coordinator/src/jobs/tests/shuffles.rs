//! Sorts that shuffle, on real workers: with crashes, and with a party that wants something opened too soon.

use trefoil_circuits::counting_sort::ChunkSort;
use trefoil_circuits::sort::{Rows, counting_passes, sort};
use trefoil_gates::Plain;
use trefoil_gates::rows::Shuffles;
use trefoil_mpc::{Error, Handshake, Peer, Tape};
use trefoil_protocol::schedule::Placement;
use trefoil_store::Digest;

use super::puppeteer::{Puppeteer, assert_safe, name};
use super::rig::salt;
use super::rogue::{Forge, Rogue};
use super::*;

const TABLE: Shape = Shape::new(5, 200);

/// Sorts the table several times over, by other keys.
fn sorting(times: usize) -> Graph {
    let mut c = Circuit::new();
    c.shuffles = Shuffles::Always;
    let mut wires: Vec<Wire> = (0..PLANES).map(|plane| c.stored(0, plane, TABLE)).collect();
    for _ in 0..times {
        let sorted =
            sort(&mut c, &Rows { shape: TABLE, key: wires[..3].to_vec(), payload: wires[3..].to_vec() });
        wires = [sorted.payload, sorted.key].concat();
    }
    c.finish(&[(TABLE, wires)])
}

/// The bytes that each party sends. The party that is not shown a move's places sends fewer. See journal/bugs/U30.
async fn sent_as_planned(rig: &Rig, graph: &Graph) -> Vec<u64> {
    let of_tasks = Vec::from_iter(
        graph.tasks().map(|task| trefoil_mpc::cost(&graph.stages[task.stage].program).bytes_by_party()),
    );
    let planned =
        Vec::from_iter((0..PARTIES).map(|party| of_tasks.iter().map(|bytes| bytes[party]).sum::<u64>()));
    let sent = Vec::from_iter(run(rig, graph, 0).await.iter().map(|outcome| outcome.traffic.bytes_sent));
    assert!(sent == planned && sent.iter().filter(|&&bytes| bytes == planned[0]).count() == 2, "{sent:?}");
    sent
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sort_outlives_workers_and_coordinators() {
    let graph = sorting(3);
    let bytes = sent_as_planned(&Rig::new(TABLE).await.start([2; PARTIES], AMPLE_MIB), &graph).await;
    for (memory_mib, party) in [(AMPLE_MIB, 0), (SCANT_MIB, 1), (SCANT_MIB, 2)] {
        let mut rig = Rig::new(TABLE).await.start([2; PARTIES], memory_mib);
        let job = Prepared::new(rig.spec(&graph, 0, Class::Background));
        let views = try_join_all(rig.jobs.values().map(|jobs| jobs.open(&job))).await.unwrap();
        // In the middle of the first shuffle, and then of a later sort.
        eventually(async || views[1].borrow().tasks.0 >= 6).await;
        rig.workers.remove(&(party, 0));
        eventually(async || views[1].borrow().tasks.0 >= 30).await;
        rig.start_coordinator(party);
        assert_eq!(Vec::from_iter(run(&rig, &graph, 0).await.iter().map(|it| it.traffic.bytes_sent)), bytes);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_counting_sort_and_its_way_back_send_what_was_planned() {
    const CHUNKS: Shape = Shape::new(3, 256);
    let mut c = Circuit::new();
    let wires: Vec<Wire> = (0..PLANES).map(|plane| c.stored(0, plane, CHUNKS)).collect();
    let mut sort = ChunkSort::new(&mut c, CHUNKS);
    // Three of the digit's eight values break its bound.
    let sorted = sort.pass(&mut c, &wires[..3], 5, &wires);
    let restored = sort.undo(&mut c, &sorted);
    c.shuffles = Shuffles::Always;
    let across_chunks = counting_passes(&mut c, CHUNKS, &wires[..2]).unwrap()[0].back(&mut c, &sorted);
    let graph = c.finish(&[(CHUNKS, [sorted, restored, across_chunks].concat())]);
    sent_as_planned(&Rig::new(CHUNKS).await.start([2; PARTIES], AMPLE_MIB), &graph).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shuffle_of_uploads_alone_is_refused_before_any_work() {
    let rig = Rig::new(TABLE).await.start([0; PARTIES], AMPLE_MIB);
    let mut spec = rig.spec(&sorting(1), 0, Class::Background);
    spec.datasets[0].folder = trefoil_store::Folder::Upload(Digest::default());
    let refusal = rig.jobs[&0].run(spec).await;
    assert!(matches!(refusal, Err(JobError::TooLarge(why)) if why.contains("uploads alone cannot shuffle")));
}

/// A sort gives the same rows under any seeds, even public ones, or ones that another query has opened ranks under.
#[tokio::test(flavor = "multi_thread")]
async fn a_pass_follows_from_the_job_and_from_the_salt_of_its_share() {
    let mut c = Circuit::new();
    let wires: Vec<Wire> = (0..PLANES).map(|plane| c.stored(0, plane, TABLE)).collect();
    let shuffled = c.shuffle_chunks(TABLE, &wires, &[]);
    let graph = c.finish(&[(TABLE, shuffled)]);
    let rig = Rig::new(TABLE).await.start([1; PARTIES], AMPLE_MIB);
    let spec = |label| rig.spec(&graph, label, Class::Background);
    for label in 0..2 {
        let outcomes = try_join_all(rig.jobs.values().map(|jobs| jobs.run(spec(label)))).await.unwrap();
        let mut plain = Plain::default();
        plain.seeds = std::array::from_fn(|share| {
            Digest::of("trefoil shuffle seed", &(spec(label).id(), share, vec![salt(share)])).0
        });
        rig.assert_as_on(plain, &graph, &outcomes);
    }
}

/// One task makes a product, and the next opens it. The cheat is the scheduler too, and places both at once.
#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_opened_before_the_tasks_upstream_are_verified() {
    const ROWS: Shape = Shape::single(64);
    Puppeteer::undisturbed(ROWS, async |scheduler| {
        let mut c = Circuit::new();
        let [x, y] = [0, 1].map(|plane| c.stored(0, plane, ROWS));
        let product = c.and(x, y);
        let product = c.cut(product);
        let opened = c.open(ROWS, product);
        let graph = c.finish(&[(ROWS, vec![opened])]);

        for (label, (cheat, proves)) in
            (0..PARTIES).flat_map(|cheat| [(cheat, true), (cheat, false)]).enumerate()
        {
            let (rogue, mut workers) = (Rogue::new(&scheduler.rig, cheat).await, scheduler.workers);
            workers[cheat] = rogue.id();
            let job = Prepared::new(scheduler.rig.spec(&graph, label as u8, Class::Query("ada".into())));
            let placements = [vec![], vec![name(0, 0)]].map(|inputs| Placement {
                name: name(inputs.len(), 0),
                workers,
                inputs,
                checkpoint: false,
                cached: false,
            });
            let timeout = if proves { Duration::from_secs(60) } else { Duration::from_secs(1) };
            let links = placements.each_ref().map(|placement| {
                let withhold: Forge = Box::new(move |(_, lane, _), message| {
                    Vec::from_iter((proves || lane == 0).then_some(message))
                });
                rogue.join(job.id, placement, timeout, withhold)
            });
            let mut views = Vec::new();
            for party in (0..PARTIES).filter(|&party| party != cheat) {
                views.push(scheduler.rig.jobs[&party].open(&job).await.unwrap());
                placements.iter().for_each(|placement| {
                    scheduler.order(party, SchedulerCommand::Place(job.id, placement.clone()))
                });
            }
            let (id, program, stored) = (job.id, graph.stages[0].program.clone(), rogue.stored.clone());
            let play = move || {
                let start = |task: usize, inputs: &[_]| {
                    let context = Digest::of("trefoil attempt", &(id, task, inputs));
                    Handshake::exchange(trefoil_mpc::Party::ALL[cheat], links[task].clone())?
                        .start(&context.0)
                };
                let first = start(0, &[])?;
                let made_by = first.id();
                let (_, proving) =
                    first.run(&Tape::new(&program), 0, |plane| Ok::<_, Error>(stored[plane].clone()))?;
                let proof = std::thread::spawn(|| proving.finish().is_ok());
                let _second = start(1, &[made_by])?;
                // The peer's id, and then the share that the cheat lacks.
                let heard = [(); 2].map(|()| trefoil_mpc::Link::recv(&*links[1], Peer::Previous, 0).is_ok());
                Ok::<_, Error>((proof.join().unwrap(), heard[1]))
            };
            // On a busy machine the impatient cheat may give up even sooner.
            let outcome = tokio::task::spawn_blocking(play).await.unwrap().unwrap_or_default();
            assert_safe(
                proves || outcome == (false, false),
                &format!("party {cheat} got {outcome:?} unproved"),
            );
            assert_eq!(outcome, (proves, proves), "party {cheat}");
        }
    })
    .await;
}
