//! Stored moves on real workers: what a merge stores, and how a query's attempts are counted.

use trefoil_bits::Plane;
use trefoil_gates::rows::{Across, MoveLayout, SEEDS_BITS, StoredMove};
use trefoil_mpc::{Handshake, Link, Peer};
use trefoil_protocol::schedule::Placement;
use trefoil_store::{ChunkSize, Dataset, Folder, Shares, holders_of};

use super::puppeteer::{Puppeteer, assert_safe, name};
use super::rogue::Rogue;
use super::*;

fn layout(shape: Shape) -> MoveLayout {
    MoveLayout { across: Some(Across::new(shape, shape)), holder: 1, ..MoveLayout::in_chunks(shape) }
}

/// Makes the move that reverses the table, whose rows are a power of two.
fn merge(rig: &Rig, label: u8) -> JobSpec {
    let (mut c, shape) = (Circuit::new(), rig.shape);
    let places = Vec::from_iter((0..shape.rows().ilog2()).map(|bit| !c.row_index_bit(shape, bit)));
    let planes = StoredMove::make(&mut c, layout(shape), 1, &places).planes(&mut c);
    let graph = c.finish(&[(shape.with_len(layout(shape).plane_len), planes)]);
    JobSpec { sink: Sink::Store(folder(label)), ..rig.spec(&graph, label, Class::Background) }
}

fn folder(label: u8) -> Folder {
    Folder::Timelines { snapshot: 2, nonce: label.into() }
}

/// Runs that job. Both holders of each share must commit to the same object.
async fn store(rig: &Rig, label: u8) -> Dataset {
    let outcomes = try_join_all(rig.jobs.values().map(|jobs| jobs.run(merge(rig, label)))).await.unwrap();
    let commitments = |party: usize, chunk: usize| match outcomes[party].groups[0][chunk] {
        Delivery::Stored(commitments) => commitments,
        Delivery::Shares(_) => panic!("it was to be stored"),
    };
    let agreed = |chunk| {
        [0, 1, 2].map(|share| {
            let [first, second] = holders_of(share);
            assert_eq!(commitments(first, chunk)[0], commitments(second, chunk)[1]);
            commitments(first, chunk)[0]
        })
    };
    let size = ChunkSize { planes: layout(rig.shape).plane_count(), rows: layout(rig.shape).plane_len };
    Dataset { folder: folder(label), size, chunks: (0..rig.shape.chunks).map(agreed).collect() }
}

fn query(rig: &Rig, moves: &Dataset, label: u8) -> JobSpec {
    let mut c = Circuit::new();
    let wire = c.stored(0, 0, rig.shape);
    let moved = StoredMove::load(&mut c, layout(rig.shape), 1).forward(&mut c, &[wire]);
    let mut spec = rig.spec(&c.finish(&[(rig.shape, moved)]), label, Class::Query("ada".into()));
    spec.datasets.push(moves.clone());
    spec
}

async fn assert_reverses(rig: &Rig, moves: &Dataset, label: u8) {
    let outcomes =
        try_join_all(rig.jobs.values().map(|jobs| jobs.run(query(rig, moves, label)))).await.unwrap();
    let mut c = Circuit::new();
    let wire = c.stored(0, 0, rig.shape);
    let reversed = c.reverse_rows(rig.shape, wire);
    rig.assert_right(&c.finish(&[(rig.shape, vec![reversed])]), &outcomes);
}

/// The first bits of one share of a chunk, as one of its holders has stored them.
async fn start_of(rig: &Rig, moves: &Dataset, chunk: usize, share: usize) -> Plane {
    let store = Shares::open(rig.party_dir(share).join("store").to_str().unwrap()).unwrap();
    store.read(&moves.object(chunk, share), &[0]).await.unwrap()[0].slice(0, SEEDS_BITS)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_that_outlives_a_worker_and_a_coordinator_serves_every_query_and_a_rival_has_other_seeds() {
    let mut rig = Rig::new(Shape::new(4, 256)).await.start([2; PARTIES], SCANT_MIB);
    let job = Prepared::new(merge(&rig, 0));
    let views = try_join_all(rig.jobs.values().map(|jobs| jobs.open(&job))).await.unwrap();
    eventually(async || views[1].borrow().tasks.0 >= 5).await;
    rig.workers.remove(&(2, 0));
    rig.start_coordinator(2);
    let (moves, rival) = (store(&rig, 0).await, store(&rig, 1).await);
    for (label, moves) in [(2, &moves), (3, &moves), (4, &rival)] {
        assert_reverses(&rig, moves, label).await;
    }
    for share in [2, 0] {
        let seed = start_of(&rig, &moves, 0, share).await;
        assert!(
            seed == start_of(&rig, &moves, 3, share).await && seed != start_of(&rig, &rival, 0, share).await
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_job_returns_the_shares_of_a_move() {
    Puppeteer::undisturbed(Shape::single(256), async |scheduler| {
        let job = Prepared::new(JobSpec { sink: Sink::Return, ..merge(&scheduler.rig, 0) });
        let views = try_join_all(scheduler.rig.jobs.values().map(|jobs| jobs.open(&job))).await.unwrap();
        assert_safe(
            scheduler.place(job.id, name(0, 0), |_| vec![]).await == [false; PARTIES],
            "it has settled",
        );
        assert_safe(
            views.iter().all(|view| view.borrow().candidates.is_empty()),
            "shares have left a worker",
        );
    })
    .await;
}

/// With one honest party's id, the cheat and the other could go through a proof without it.
#[tokio::test(flavor = "multi_thread")]
async fn an_attempt_at_a_stored_move_stays_counted_as_a_guess_once_its_id_is_out() {
    const ROWS: Shape = Shape::single(256);
    Puppeteer::undisturbed(ROWS, async |scheduler| {
        let (rig, cheat) = (&scheduler.rig, 1);
        let (job, rogue) = (Prepared::new(merge(rig, 0)), Rogue::new(rig, cheat).await);
        let views = try_join_all(rig.jobs.values().map(|jobs| jobs.open(&job))).await.unwrap();
        assert_eq!(scheduler.place(job.id, name(0, 0), |_| vec![]).await, [true; PARTIES]);
        let (rig, mut chunk) = (&scheduler.rig, Vec::new());
        for view in views {
            eventually(async || !view.borrow().candidates.is_empty()).await;
            let Delivery::Stored([own, _]) = view.borrow().candidates[0].groups[0][0] else {
                panic!("it is stored")
            };
            chunk.push(own);
        }
        let size = ChunkSize { planes: layout(ROWS).plane_count(), rows: layout(ROWS).plane_len };
        let moves = Dataset { folder: folder(0), size, chunks: vec![chunk.try_into().unwrap()] };

        let (job, mut workers) = (Prepared::new(query(rig, &moves, 1)), scheduler.workers);
        workers[cheat] = rogue.id();
        let placement =
            Placement { name: name(0, 0), workers, inputs: vec![], checkpoint: false, cached: false };
        let link =
            rogue.join(job.id, &placement, Duration::from_secs(60), Box::new(|_, message| vec![message]));
        let _views = try_join_all([0, 2].map(|party| rig.jobs[&party].open(&job))).await.unwrap();
        for party in [0, 2] {
            scheduler.order(party, SchedulerCommand::Place(job.id, placement.clone()));
        }
        let hear_ids = move || {
            let _handshake = Handshake::exchange(trefoil_mpc::Party::ALL[cheat], link.clone()).unwrap();
            Peer::BOTH.into_iter().for_each(|peer| drop(link.recv(peer, 0).unwrap()));
            link
        };
        let _link = tokio::task::spawn_blocking(hear_ids).await.unwrap();
        for party in [0, 2] {
            let jobs = &rig.jobs[&party];
            let attempts = || jobs.status().workers.iter().map(|worker| worker.attempts).sum::<usize>();
            let before = attempts();
            scheduler.order(party, SchedulerCommand::Drop(job.id, name(0, 0)));
            eventually(async || attempts() < before.max(1)).await;
        }
        // A later attempt in the same account is taken off again, after any word about the first.
        let _view = rig.jobs[&cheat].open(&job).await.unwrap();
        assert_eq!(scheduler.place(job.id, name(0, 1), |_| vec![]).await, [true; PARTIES]);
        let guesses = [0, 2]
            .map(|party| scheduler.rig.jobs[&party].job_table.lock().accounts.count(job.plan.spec.account));
        assert_safe(guesses.iter().all(|&count| count >= 1), "the guess was free");
    })
    .await;
}
