//! Jobs whose stores, workers or peers fail, hang or are slow.

use std::fs;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use trefoil_protocol::schedule::Placement;
use trefoil_store::catalog::{self, Term};
use trefoil_store::decode;

use super::puppeteer::{Puppeteer, assert_safe, name};
use super::*;
use crate::testing::Node;

const ROWS: Shape = Shape { chunks: 1, len: 128 };

/// One gate, in one task.
fn product(rig: &Rig, label: u8) -> Prepared {
    let mut c = Circuit::new();
    let [a, b] = [0, 1].map(|plane| c.stored(0, plane, ROWS));
    let product = c.and(a, b);
    Prepared::new(rig.spec(&c.finish(&[(ROWS, vec![product])]), label, Class::Query("ada".into())))
}

async fn open_everywhere(rig: &Rig, job: &Prepared) -> Vec<watch::Receiver<View>> {
    try_join_all(rig.jobs.values().map(|jobs| jobs.open(job))).await.unwrap()
}

fn place(scheduler: &Puppeteer, parties: &[usize], job: JobId, serial: u64, checkpoint: bool) {
    let (name, workers) = (name(0, serial), scheduler.workers);
    let placement = Placement { name, workers, inputs: vec![], checkpoint, cached: false };
    parties.iter().for_each(|&party| scheduler.order(party, SchedulerCommand::Place(job, placement.clone())));
}

/// Nothing can be written below the file that it returns.
fn block_checkpoints(rig: &Rig, party: usize) -> PathBuf {
    let scratch = rig.party_dir(party).join("store/scratch");
    fs::write(&scratch, "no folder").unwrap();
    scratch
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_whose_attempts_hang_is_named_and_then_given_up() {
    let scheduler = Puppeteer::new(ROWS).await;
    let job = product(&scheduler.rig, 0);
    let (jobs, views) = (&scheduler.rig.jobs[&1], open_everywhere(&scheduler.rig, &job).await);
    let serials = Mutex::new(0..);
    // Its peers never come, as if they were reading from a dead disk.
    let keep_one_attempt = async || {
        if jobs.status().workers.iter().all(|worker| worker.attempts == 0) {
            place(&scheduler, &[1], job.id, serials.lock().next().unwrap(), false);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    eventually(async || (keep_one_attempt().await, !jobs.status().obstacles.is_empty()).1).await;
    eventually(async || (keep_one_attempt().await, views[1].borrow().ended.is_some()).1).await;
    let error = views[1].borrow().ended.clone().and_then(Result::err);
    assert!(matches!(&error, Some(JobError::Unavailable(why)) if why.contains("no progress")), "{error:?}");
    assert!(!jobs.status().obstacles.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_attempt_that_could_show_no_challenge_or_has_passed_its_proofs_is_no_guess() {
    Puppeteer::undisturbed(ROWS, async |scheduler| {
        let (rig, job) = (&scheduler.rig, product(&scheduler.rig, 0));
        let _views = open_everywhere(rig, &job).await;
        let guesses = |party| rig.jobs[&party].job_table.lock().accounts.count(job.plan.spec.account);
        let has_attempt = |party| rig.jobs[&party].status().workers.iter().any(|worker| worker.attempts > 0);

        place(scheduler, &[0], job.id, 0, false);
        eventually(async || has_attempt(0)).await;
        assert_eq!(guesses(0), 1);
        scheduler.order(0, SchedulerCommand::Drop(job.id, name(0, 0)));
        eventually(async || guesses(0) == 0).await;

        // As on a full disk.
        block_checkpoints(rig, 1);
        (1..=3).for_each(|serial| place(scheduler, &[0, 1, 2], job.id, serial, true));
        eventually(async || rig.jobs[&1].status().workers.iter().any(|worker| worker.failing)).await;
        eventually(async || guesses(1) == 0).await;
        // Clients are told this.
        let last_fault = rig.jobs[&1].job_table.lock().last_fault(job.id).unwrap();
        assert_safe(!last_fault.contains('/'), &last_fault);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_fault_of_an_attempt_does_not_tell_where_a_party_s_store_is() {
    Puppeteer::undisturbed(ROWS, async |scheduler| {
        let (rig, job) = (&scheduler.rig, product(&scheduler.rig, 0));
        let mut views = open_everywhere(rig, &job).await;
        block_checkpoints(rig, 1);
        (1..=3).for_each(|serial| place(scheduler, &[0, 1, 2], job.id, serial, true));
        eventually(async || rig.jobs[&1].status().workers.iter().any(|worker| worker.failing)).await;
        for serial in 4..44 {
            place(scheduler, &[1], job.id, serial, false);
            scheduler.order(1, SchedulerCommand::Drop(job.id, name(0, serial)));
        }
        let view = views[1].wait_for(|view| view.ended.is_some()).await.unwrap();
        let Some(Err(JobError::Unavailable(why))) = &view.ended else { panic!("it ends otherwise") };
        assert_eq!(why, "task 0 was tried too often: its store fails, and may be full");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_saved_output_is_read_from_the_store_once_its_memory_is_freed_and_a_failed_save_costs_nothing() {
    Puppeteer::undisturbed(SHAPE, async |scheduler| {
        let (rig, graph) = (&scheduler.rig, stirring(2));
        let job = Prepared::new(rig.spec(&graph, 0, Class::Query("ada".into())));
        let (views, summary) = (open_everywhere(rig, &job).await, &job.plan.summary);
        let order = |command: SchedulerCommand| {
            (0..PARTIES).for_each(|party| scheduler.order(party, command.clone()))
        };
        let records =
            async |party| checkpoint::recover(&rig.jobs[&party].scratch, job.id).await.unwrap().len();
        let is_saving = |party| rig.jobs[&party].job_table.lock().is_saving(job.id);
        let (blocked, mut saved) = (block_checkpoints(rig, 1), 0);
        for (done, task) in (0..summary.tasks.len()).filter(|&task| summary.is_needed(task)).enumerate() {
            let inputs = summary.tasks[task].inputs.iter().map(|&input| name(input, 0)).collect();
            let (name, workers) = (name(task, 0), scheduler.workers);
            order(SchedulerCommand::Place(
                job.id,
                Placement { name, workers, inputs, checkpoint: false, cached: false },
            ));
            eventually(async || views.iter().all(|view| view.borrow().tasks.0 > done)).await;
            let apply = |command: SchedulerCommand| {
                rig.jobs.values().for_each(|jobs| jobs.job_table.lock().apply(vec![command.clone()]))
            };
            apply(SchedulerCommand::Save(job.id, name));
            eventually(async || !(0..PARTIES).any(is_saving)).await;
            // Party 1 must not free the first, which it has failed to save.
            apply(SchedulerCommand::Evict(job.id, name));
            _ = fs::remove_file(&blocked);
            saved += 1;
        }
        assert_eq!([records(0).await, records(1).await], [saved, saved - 1]);
        order(SchedulerCommand::Finish(job.id, summary.finals.iter().map(|&task| name(task, 0)).collect()));
        eventually(async || views.iter().all(|view| view.borrow().ended.is_some())).await;
        rig.assert_right(
            &graph,
            &Vec::from_iter(views.iter().map(|it| it.borrow().ended.clone().unwrap().unwrap())),
        );
    })
    .await;
}

/// See journal/bugs/S5504. The worker stands for one that had read its order before it was paused.
#[tokio::test(flavor = "multi_thread")]
async fn after_a_takeover_a_worker_writes_only_for_a_job_that_is_opened_again() {
    let mut scheduler = Puppeteer::new(SHAPE).await;
    let job = Prepared::new(scheduler.rig.spec(&stirring(2), 0, Class::Query("ada".into())));
    let (views, name, workers) = (open_everywhere(&scheduler.rig, &job).await, name(0, 0), scheduler.workers);
    let placement = Placement { name, workers, inputs: Vec::new(), checkpoint: false, cached: false };
    for jobs in scheduler.rig.jobs.values() {
        jobs.job_table.lock().apply(vec![SchedulerCommand::Place(job.id, placement.clone())]);
    }
    eventually(async || views.iter().all(|view| view.borrow().tasks.0 > 0)).await;

    scheduler.rig.start_coordinator(0);
    let (jobs, store) = (&scheduler.rig.jobs[&0], scheduler.rig.party_dir(0).join("store"));
    eventually(async || !jobs.worker_ids().is_empty()).await;
    jobs.renew_permit(None, async { Ok(()) }).await.unwrap();
    let folder = store.join(format!("scratch/{}", job.id));
    fs::create_dir_all(&folder).and_then(|()| fs::File::open(&folder)?.set_modified(UNIX_EPOCH)).unwrap();
    jobs.job_table.lock().command_all(&trefoil_protocol::work::Command::Save(job.id, name));
    // Its claim comes and goes.
    eventually(async || folder.metadata().unwrap().modified().unwrap() > UNIX_EPOCH).await;
    let is_saved = async || checkpoint::recover(&jobs.scratch, job.id).await.unwrap().len() == 1;
    eventually(async || fs::read_dir(&folder).unwrap().count() == 0 || is_saved().await).await;
    assert!(!is_saved().await);

    let _view = jobs.open(&job).await.unwrap();
    eventually(is_saved).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_waits_at_all_three_parties_for_a_store_that_is_down() {
    let (graph, rig) = (stirring(2), Rig::new(SHAPE).await.start([1; PARTIES], SCANT_MIB));
    let blocked = block_checkpoints(&rig, 1);
    eventually(async || rig.jobs.values().all(|jobs| jobs.status().ready)).await;
    rig.jobs[&1].set_neighbours(Vec::new(), true);
    let views = open_everywhere(&rig, &Prepared::new(rig.spec(&graph, 0, Class::Background))).await;
    eventually(async || rig.jobs[&1].job_table.lock().has_starving_job()).await;
    eventually(async || views.iter().all(|view| view.borrow().is_stalled)).await;
    assert!(views.iter().all(|view| view.borrow().ended.is_none()));
    fs::remove_file(blocked).unwrap();
    rig.jobs[&1].set_neighbours(Vec::new(), false);
    run(&rig, &graph, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_room_for_checkpoints_falls_while_an_earlier_job_is_open() {
    let (graph, rig) = (stirring(2), Rig::new(SHAPE).await.start([1; PARTIES], SCANT_MIB));
    let set_room =
        |bytes| rig.jobs[&0].job_table.lock().set_store_room(StoreRoom { bytes, ..StoreRoom::UNBOUNDED });
    set_room(1 << 30);
    run(&rig, &graph, 0).await;
    set_room(1 << 10);
    let refusal = rig.jobs[&0].open(&Prepared::new(rig.spec(&graph, 1, Class::Query("ada".into())))).await;
    assert!(matches!(refusal, Err(JobError::Unavailable(why)) if why.contains("make room")));
}

/// A party whose coordinator has just started, and has met a small worker; and a job that needs a large one.
async fn small_worker_and_large_task() -> (Rig, Prepared) {
    let (rig, mut c) = (Rig::new(Shape::single(8)).await.start([1; PARTIES], SCANT_MIB), Circuit::new());
    eventually(async || !rig.jobs[&0].worker_ids().is_empty()).await;
    let shape = Shape::single(1 << 32);
    let planes: Vec<Wire> = (0..PLANES).map(|plane| c.stored(0, plane, shape)).collect();
    let product = planes.into_iter().reduce(|a, b| c.and(a, b)).unwrap();
    let spec = rig.spec(&c.finish(&[(shape, vec![product])]), 0, Class::Background);
    // So large a result could not be returned.
    let sink = Sink::Store(Folder::Timelines { snapshot: 2, nonce: 0 });
    (rig, Prepared::new(JobSpec { sink, ..spec }))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_is_resumed_before_its_large_worker_is_back_is_not_refused_for_good() {
    let (rig, job) = small_worker_and_large_task().await;
    let error = rig.jobs[&0].reopen(&job).await.err();
    assert!(matches!(&error, Some(JobError::Unavailable(why)) if why.contains("one task")), "{error:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_query_is_not_refused_for_good_before_a_large_worker_is_back() {
    let (mut rig, job) = small_worker_and_large_task().await;
    assert!(matches!(rig.jobs[&0].open(&job).await, Err(JobError::TooLarge(_))));
    let catalog = catalog::open(rig.party_dir(0).join("catalog").to_str().unwrap()).await.unwrap();
    let term = Term::win(catalog.clone(), "a", Duration::from_secs(1)).await;
    let large = Node::start(rig.keys.worker(0, 2, 1 << 20, &rig.party_dir(0)).unwrap());
    let lists_both = async || {
        let listed = catalog.get("roster").await.unwrap();
        listed.and_then(|bytes| decode::<Vec<WorkerId>>(&bytes)).is_some_and(|listed| listed.len() >= 2)
    };
    eventually(async || rig.jobs[&0].worker_ids().len() == 2).await;
    tokio::select! {
        () = rig.jobs[&0].keep_records(&term) => unreachable!(),
        () = eventually(lists_both) => drop(large),
    }

    rig.start_coordinator(0);
    let jobs = &rig.jobs[&0];
    let lists_one = async || !lists_both().await && jobs.worker_ids().len() == 1;
    tokio::select! {
        () = jobs.keep_records(&term) => unreachable!(),
        () = eventually(lists_one) => assert!(!matches!(jobs.open(&job).await, Err(JobError::TooLarge(_)))),
    }

    // Two days later it is taken to be gone.
    let long_ago = trefoil_store::encode(&(u64::MAX, crate::audit::now_s() - 2 * crate::audit::DAY_S));
    term.write(&[("largest-worker", Some(&long_ago)), ("roster", None)]).await.unwrap();
    rig.start_coordinator(0);
    let jobs = &rig.jobs[&0];
    let is_listed = async || catalog.get("roster").await.unwrap().is_some();
    tokio::select! {
        () = jobs.keep_records(&term) => unreachable!(),
        () = eventually(is_listed) => assert!(matches!(jobs.open(&job).await, Err(JobError::TooLarge(_)))),
    }
}

/// See journal/bugs/X3202.
#[tokio::test(flavor = "multi_thread")]
async fn a_worker_rejoins_with_more_results_than_fit_in_a_message() {
    const LONG: Shape = Shape { chunks: 1, len: 1 << 20 };
    let mut rig = Rig::new(LONG).await.start([1; PARTIES], AMPLE_MIB);
    let mut c = Circuit::new();
    let plane = c.stored(0, 0, LONG);
    // Its two shares take 16 MiB.
    let graph = c.finish(&[(LONG, vec![plane; 64])]);
    let mut ended = Vec::new();
    for label in 0..17 {
        let job = Prepared::new(rig.spec(&graph, label, Class::Query("ada".into())));
        let views = open_everywhere(&rig, &job).await;
        eventually(async || views.iter().all(|view| matches!(view.borrow().ended, Some(Ok(_))))).await;
        ended.push((job, views));
    }
    rig.start_coordinator(1);
    eventually(async || !rig.jobs[&1].worker_ids().is_empty()).await;
    let (job, before) = &ended[0];
    let after = rig.jobs[&1].open(job).await.unwrap();
    eventually(async || !after.borrow().candidates.is_empty()).await;
    let lineage = after.borrow().candidates[0].lineage;
    assert!(before[1].borrow().candidates.iter().any(|it| it.lineage == lineage), "it was computed again");
}

/// Fails each read of one key, and counts those.
struct Unreadable(Arc<dyn catalog::Catalog>, &'static str, watch::Sender<usize>);

#[async_trait::async_trait]
impl catalog::Catalog for Unreadable {
    async fn list(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        self.0.list(prefix).await
    }

    async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, StoreError> {
        if key != self.1 {
            return self.0.get(key).await;
        }
        self.2.send_modify(|failures| *failures += 1);
        Err(StoreError::Catalog("it has no leader".into()))
    }

    async fn swap(
        &self,
        expected: &[catalog::Cell<'_>],
        writes: &[catalog::Cell<'_>],
    ) -> Result<bool, StoreError> {
        self.0.swap(expected, writes).await
    }
}

/// See journal/bugs/B3441.
#[tokio::test(flavor = "multi_thread")]
async fn no_job_is_opened_before_the_counted_tries_and_the_workers_are_read() {
    let rig = Rig::new(ROWS).await;
    let config = rig.keys.coordinator(0, 0, &rig.party_dir(0)).unwrap();
    for key in ["tries", "roster"] {
        let sound = catalog::open(rig.party_dir(0).join(key).to_str().unwrap()).await.unwrap();
        let (count, mut failures) = watch::channel(0);
        let term = Term::win(Arc::new(Unreadable(sound, key, count)), "a", Duration::from_secs(1)).await;
        let jobs = Jobs::new(&config.endpoint().unwrap(), &config.store).unwrap();
        let job = product(&rig, 0);
        tokio::select! {
            () = jobs.keep_records(&term) => unreachable!(),
            _ = jobs.open(&job) => panic!("a job was opened without {key}"),
            _ = failures.wait_for(|&count| count > 3) => {}
        }
    }
}
