//! A corrupt party's workers, and its scheduler.

use trefoil_protocol::schedule::Placement;

use super::puppeteer::{Puppeteer, assert_safe, name};
use super::*;

pub(super) const TWO_CHUNKS: Shape = Shape { chunks: 2, len: 100 };

/// Tasks 0 and 1 do a gate each, on other planes if `cheating`. Task 2 gathers them, and does no gate.
fn gathered_products(cheating: bool) -> Graph {
    let mut c = Circuit::new();
    let [a, b] = [0, 1 + usize::from(cheating)].map(|plane| c.stored(0, plane, TWO_CHUNKS));
    let product = c.and(a, b);
    let all = c.gather(TWO_CHUNKS, product);
    c.finish(&[(Shape::single(TWO_CHUNKS.rows()), vec![all])])
}

fn prepare(rig: &Rig, cheating: bool, label: u8) -> Prepared {
    Prepared::new(rig.spec(&gathered_products(cheating), label, Class::Query("ada".into())))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_gate_in_an_earlier_task_ends_the_job_for_good_and_releases_nothing() {
    let rig = Rig::new(TWO_CHUNKS).await.start([1; PARTIES], AMPLE_MIB);
    for cheat in 0..PARTIES {
        let honest = prepare(&rig, false, cheat as u8);
        let crooked = Prepared { id: honest.id, ..prepare(&rig, true, cheat as u8) };
        let open =
            rig.jobs.iter().map(|(&party, jobs)| jobs.open(if party == cheat { &crooked } else { &honest }));
        let views = try_join_all(open).await.unwrap();
        let alarmed =
            || views.iter().position(|view| matches!(view.borrow().ended, Some(Err(JobError::Tampered(_)))));
        eventually(async || alarmed().is_some()).await;
        assert!(views.iter().all(|view| view.borrow().candidates.is_empty()));
        let jobs = &rig.jobs[&alarmed().unwrap()];
        assert!(matches!(jobs.open(&honest).await, Err(JobError::Tampered(_))));
        assert!(!jobs.status().alarms.is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_tells_the_next_coordinator_of_an_alarm_that_was_not_stored() {
    let mut rig = Rig::new(TWO_CHUNKS).await.start([1; PARTIES], AMPLE_MIB);
    let honest = prepare(&rig, false, 0);
    let crooked = Prepared { id: honest.id, ..prepare(&rig, true, 0) };
    let open = rig.jobs.iter().map(|(&party, jobs)| jobs.open(if party == 0 { &crooked } else { &honest }));
    let _views = try_join_all(open).await.unwrap();
    let alarmed = |rig: &Rig| rig.jobs.values().position(|jobs| !jobs.status().alarms.is_empty());
    eventually(async || alarmed(&rig).is_some()).await;
    (0..PARTIES).for_each(|party| rig.start_coordinator(party));
    eventually(async || alarmed(&rig).is_some()).await;
}

pub(super) async fn open(cheat: &Puppeteer) -> (JobId, Vec<watch::Receiver<View>>) {
    let job = prepare(&cheat.rig, false, 0);
    let views = try_join_all(cheat.rig.jobs.values().map(|jobs| jobs.open(&job))).await.unwrap();
    (job.id, views)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scheduler_cannot_mix_attempts_skip_or_repeat_a_chunk_or_declare_a_job_done() {
    Puppeteer::undisturbed(TWO_CHUNKS, async |cheat| {
        let (job, views) = open(cheat).await;
        let (first, again, second) = (name(0, 0), name(0, 1), name(1, 2));
        for attempt in [first, again, second] {
            assert_eq!(cheat.place(job, attempt, |_| vec![]).await, [true; PARTIES]);
        }
        let mixed = |party| vec![if party == 2 { again } else { first }, second];
        cheat.place_in_vain(job, name(2, 3), mixed).await;
        cheat.place_in_vain(job, name(2, 4), |_| vec![first]).await;
        cheat.place_in_vain(job, name(2, 5), |_| vec![first, again]).await;
        cheat.place_in_vain(job, name(9, 6), |_| vec![]).await;
        for winners in [vec![], vec![first], vec![name(2, 3)]] {
            (0..PARTIES).for_each(|party| cheat.order(party, SchedulerCommand::Finish(job, winners.clone())));
        }
        assert_eq!(cheat.place(job, name(2, 7), |_| vec![again, second]).await, [true; PARTIES]);
        let is_fooled = |view: &View| view.candidates.len() > 1 || matches!(view.ended, Some(Ok(_)));
        assert_safe(!views.iter().any(|view| is_fooled(&view.borrow())), "a false outcome was taken");
        assert!(
            views.iter().all(|view| view.borrow().candidates.len() == 1 && view.borrow().ended.is_none())
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_party_counts_tries_itself() {
    Puppeteer::undisturbed(TWO_CHUNKS, async |cheat| {
        let (job, mut views) = open(cheat).await;
        for serial in 0..40 {
            let placement = Placement {
                name: name(0, serial),
                workers: cheat.workers,
                inputs: vec![],
                checkpoint: false,
                cached: false,
            };
            cheat.order(1, SchedulerCommand::Place(job, placement));
            cheat.order(1, SchedulerCommand::Drop(job, name(0, serial)));
        }
        let view = views[1].wait_for(|view| view.ended.is_some()).await.unwrap();
        assert!(matches!(&view.ended, Some(Err(JobError::Unavailable(why))) if why.contains("too often")));
    })
    .await;
}

#[tokio::test]
async fn a_job_may_have_more_tasks_than_a_cheat_has_guesses() {
    let (mut c, shape) = (Circuit::new(), Shape::new(trefoil_mpc::MAX_ATTEMPTS as usize + 1, 8));
    let (rig, stored) = (Rig::new(Shape::single(8)).await, c.stored(0, 0, shape));
    let prepared = Prepared::new(rig.spec(&c.finish(&[(shape, vec![stored])]), 0, Class::Background));
    let mut job = super::super::job::Job::new(&prepared, Parcel::Direct(prepared.compressed.clone()));
    let (mut accounts, account) = (super::super::accounts::Accounts::default(), prepared.plan.spec.account);
    for task in 0..shape.chunks {
        assert!(accounts.charge(account) && job.count_try(name(task, 0)).is_ok());
        accounts.refund(account);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tries_count_on_when_a_job_is_opened_again_under_another_name() {
    Puppeteer::undisturbed(TWO_CHUNKS, async |cheat| {
        let (job, _views) = open(cheat).await;
        let (jobs, first) = (&cheat.rig.jobs[&1], prepare(&cheat.rig, false, 0));
        let account = first.plan.spec.account;
        (1..trefoil_mpc::MAX_ATTEMPTS).for_each(|_| assert!(jobs.job_table.lock().accounts.charge(account)));
        let again = cheat.rig.spec(&gathered_products(false), 1, Class::Query("ada".into()));
        let again = Prepared::new(JobSpec { account, ..again });
        let mut view = jobs.open(&again).await.unwrap();
        for job in [job, again.id] {
            let placement = Placement {
                name: name(0, 0),
                workers: cheat.workers,
                inputs: vec![],
                checkpoint: false,
                cached: false,
            };
            cheat.order(1, SchedulerCommand::Place(job, placement));
        }
        let view = view.wait_for(|view| view.ended.is_some()).await.unwrap();
        assert!(matches!(&view.ended, Some(Err(JobError::TooLarge(why))) if why.contains("too many")));
        drop(view);
        assert!(jobs.status().alarms.iter().any(|alarm| alarm.contains("guessing at proofs")));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scheduler_can_keep_a_job_queued_only_while_another_runs() {
    Puppeteer::undisturbed(TWO_CHUNKS, async |cheat| {
        let ((running, _views), jobs) = (open(cheat).await, &cheat.rig.jobs[&1]);
        let second = prepare(&cheat.rig, false, 1);
        let queued = jobs.open(&second).await.unwrap();
        let pass = |seconds: u64| {
            let (mut job_table, now) = (jobs.job_table.lock(), std::time::Instant::now());
            let active = Some(vec![running, second.id]);
            job_table.apply(vec![SchedulerCommand::Heartbeat { active, sent_at: Duration::ZERO }]);
            (1..=seconds).for_each(|second| job_table.review_jobs(now + Duration::from_secs(second)));
        };
        for serial in 0..5 {
            pass(60);
            let (name, workers) = (name(0, serial), cheat.workers);
            let placement = Placement { name, workers, inputs: vec![], checkpoint: false, cached: false };
            jobs.job_table.lock().apply(vec![SchedulerCommand::Place(running, placement)]);
            pass(1);
            jobs.job_table.lock().apply(vec![SchedulerCommand::Drop(running, name)]);
            assert!(queued.borrow().ended.is_none());
        }
        pass(40);
        assert!(jobs.status().obstacles.iter().any(|why| why.contains("no turn")));
        pass(70);
        assert!(
            matches!(&queued.borrow().ended, Some(Err(JobError::Unavailable(why))) if why.contains("no turn"))
        );
    })
    .await;
}

/// See journal/bugs/B6222.
#[tokio::test(flavor = "multi_thread")]
async fn a_job_waits_for_another_party_s_slow_cut_but_the_scheduler_cannot_say_so_for_ever() {
    Puppeteer::undisturbed(TWO_CHUNKS, async |cheat| {
        let ((id, views), jobs, name) = (open(cheat).await, &cheat.rig.jobs[&1], name(0, 0));
        let placement =
            Placement { name, workers: cheat.workers, inputs: vec![], checkpoint: false, cached: false };
        (0..PARTIES).for_each(|party| cheat.order(party, SchedulerCommand::Place(id, placement.clone())));
        eventually(async || views.iter().all(|view| view.borrow().tasks.0 > 0)).await;
        jobs.job_table.lock().apply(vec![SchedulerCommand::Save(id, name)]);
        eventually(async || !jobs.job_table.lock().is_saving(id)).await;

        let (mut job_table, began, mut seconds) = (jobs.job_table.lock(), std::time::Instant::now(), 1..);
        job_table
            .apply(vec![SchedulerCommand::Heartbeat { active: Some(vec![id]), sent_at: Duration::ZERO }]);
        let mut is_blamed_after_a_write = || {
            job_table.apply(vec![SchedulerCommand::CutGetsOn(id)]);
            seconds
                .by_ref()
                .take(22)
                .for_each(|second| job_table.review_jobs(began + Duration::from_secs(second)));
            job_table.status().obstacles.iter().any(|why| why.contains("no turn"))
        };
        assert_eq!([(); 5].map(|()| is_blamed_after_a_write()), [false, false, false, false, true]);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_test_query_that_runs_is_no_reason_to_wait() {
    Puppeteer::undisturbed(TWO_CHUNKS, async |cheat| {
        let test = Prepared::new(cheat.rig.spec(&gathered_products(false), 0, Class::SELF_TEST));
        let (jobs, query) = (&cheat.rig.jobs[&1], prepare(&cheat.rig, false, 1));
        let (_test, queued) = (jobs.open(&test).await.unwrap(), jobs.open(&query).await.unwrap());
        let (name, workers) = (name(0, 0), cheat.workers);
        let placement = Placement { name, workers, inputs: vec![], checkpoint: false, cached: false };
        let (mut job_table, now) = (jobs.job_table.lock(), std::time::Instant::now());
        job_table.apply(vec![
            SchedulerCommand::Heartbeat { active: Some(vec![test.id, query.id]), sent_at: Duration::ZERO },
            SchedulerCommand::Place(test.id, placement),
        ]);
        (1..=110).for_each(|second| job_table.review_jobs(now + Duration::from_secs(second)));
        assert!(queued.borrow().ended.is_some());
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_waits_for_a_party_or_may_be_behind_one_that_does_is_not_taken_to_be_forgotten() {
    let prepared = prepare(&Rig::new(TWO_CHUNKS).await, false, 0);
    let is_given_up = |change: fn(&mut job::Job)| {
        let mut job = job::Job::new(&prepared, Parcel::Stored([0; 32]));
        job.stalled_since = None;
        change(&mut job);
        let at_first = job.stagnates(Duration::from_secs(110), true);
        job.stalled_since = None;
        at_first || job.stagnates(Duration::ZERO, true)
    };
    assert!(is_given_up(|_| ()));
    assert!(!is_given_up(|job| job.is_detached = true));
    assert!(!is_given_up(|job| job.view.send_modify(|view| view.is_patient = true)));
    assert!(!is_given_up(|job| job.stalled_since = Some(std::time::Instant::now())));
}
