//! What a party checks for itself before it signs, gives a receipt or reads an old snapshot, though an honest caller
//! has checked it too.

use std::collections::BTreeSet;

use futures::FutureExt;
use trefoil_node::{Duty, Timers};
use trefoil_protocol::query::Refusal;
use trefoil_store::Position;

use super::*;
use crate::ledger::check::CheckCommand;
use crate::ledger::custody::Cut;
use crate::ledger::progress::EndedJob;
use crate::ledger::resolve;
use crate::records::tests::{claim_on, show};

async fn start_with_a_batch(timers: Timers) -> (Cluster, Batch) {
    let cluster = Cluster::start_with_timers(timers);
    cluster.upload(1, "first", &[1]).await.unwrap();
    let batch = cluster.newest(0).await.change.added[0].clone();
    (cluster, batch)
}

fn shared_afresh(batch: &Batch) -> Batch {
    let mut batch = Batch { nonce: Digest([7; 32]), ..batch.clone() };
    let folder = batch.folder();
    batch.manifest.datasets.iter_mut().for_each(|dataset| dataset.folder = folder);
    batch
}

async fn order_for(cluster: &Cluster, pending_changes: Vec<Digest>) -> MergeCommand {
    let (parent, schema) = (cluster.newest(0).await.position(), cluster.first_schema);
    MergeCommand { parent, pending_changes, schema, anew: true, ..Default::default() }
}

/// Party 1's first answer to hospital 1 that is not to wait.
async fn answer_to(cluster: &Cluster, request: upload::Request) -> Result<Reply, Failure> {
    let endpoint = Endpoint::client(&cluster.hospitals[&1]).unwrap();
    let client = rpc::Client::coordinator(&endpoint, 1, Service::Storage);
    loop {
        match client.call(&request, LONG).await {
            Ok(Ok(Reply::Noted)) => {}
            Ok(answer) => return answer,
            Err(error) => assert!(error.is_transient(), "{error}"),
        }
    }
}

#[track_caller]
fn assert_fails<T>(ending: Result<T, Failure>, words: &str) {
    let failure = ending.err().expect("it has not failed");
    assert!(failure.to_string().contains(words), "{failure}");
}

#[tokio::test]
async fn no_receipt_is_given_while_the_store_cannot_say_so() {
    let (cluster, batch) = start_with_a_batch(Timers::DEFAULT).await;
    let shelf = cluster.path(1, "store/log-vouched");
    cluster.harm(|| fs::remove_dir_all(&shelf).and_then(|()| fs::write(&shelf, "no folder")).unwrap());
    for request in [upload::Request::SubmitAt(batch, Default::default(), None), upload::Request::List(None)] {
        let answer = answer_to(&cluster, request).await;
        assert!(matches!(answer, Err(Failure::Unavailable(_))), "{answer:?}");
    }
}

#[tokio::test]
async fn a_lost_batch_is_replaced_only_by_a_new_sharing_of_the_same_rows() {
    let (cluster, old) = start_with_a_batch(Timers::DEFAULT).await;
    let resend =
        async |batch| answer_to(&cluster, upload::Request::Resend { batch, lost: old.folder() }).await;
    assert_fails(resend(Batch { content: Digest([1; 32]), ..shared_afresh(&old) }).await, "other rows");
    assert_fails(resend(old.clone()).await, "shared afresh");

    let pending = PendingChange::Resend { batch: shared_afresh(&old).into(), lost: old.folder() };
    let order = order_for(&cluster, vec![pending.digest()]).await;
    cluster.ledger(1).intake.enter(pending, Stage::Passed).unwrap();
    assert_fails(
        cluster.ledger(0).ask::<()>(1, &Request::Merge { order, round: 0 }).await,
        "change rows too",
    );
}

#[tokio::test]
async fn one_party_cannot_have_a_batch_called_lost() {
    let (cluster, batch) = start_with_a_batch(Timers::DEFAULT).await;
    let [honest, liar] = [1, 2].map(|party| cluster.ledger(party));
    // The liar's own ledger soon finds the object sound.
    eventually(async || {
        liar.repair.lost.lock().insert(batch.manifest.datasets[0].object(0, 2));
        assert!(honest.repair.batches_lost_anywhere().await.is_empty());
        !liar.repair.lost_batches().is_empty()
    })
    .await;
}

#[tokio::test]
async fn a_merge_is_not_signed_once_its_shares_are_lost_or_its_hospital_has_gone() {
    let (cluster, batch) = start_with_a_batch(Timers::DEFAULT).await;
    cluster.upload(2, "second", &[2]).await.unwrap();
    let pending = PendingChange::Withdraw(batch.name);
    let order = order_for(&cluster, vec![pending.digest()]).await;
    let _hold = super::log::hold_the_proposer(&cluster).await;
    (0..PARTIES).for_each(|party| _ = cluster.ledger(party).intake.enter(pending.clone(), Stage::Passed));
    let order = cluster.merge(&order).await.unwrap();

    cluster.ledger(1).intake.fail(&pending.digest(), Failure::Unavailable("given up".into()));
    assert_fails(cluster.ledger(1).commit.sign(&order, now_s()).await, "abandoned");
    let folder = format!("store/{}", order.folder());
    cluster.lose(&[(0, &folder), (2, &folder)]);
    assert!(cluster.ledger(2).commit.sign(&order, now_s()).await.is_err());
}

#[tokio::test]
async fn a_signature_is_remembered_in_this_run_and_the_next() {
    let (cluster, _) = start_with_a_batch(Timers::DEFAULT).await;
    let (ledger, store) = (cluster.ledger(1), cluster.path(1, "store"));
    let [signed, also_signed, found] = [1, 2, 3].map(|byte| Folder::Upload(Digest([byte; 32])));
    drop(ledger.claim(signed).await.unwrap());
    ledger.commit.record_signature(5, [signed].into()).await.unwrap();
    ledger.commit.record_signature(5, [also_signed].into()).await.unwrap();
    // A late request for an earlier number takes nothing back.
    ledger.commit.record_signature(3, [signed].into()).await.unwrap();
    assert!(!ledger.custodian.lock().await.is_released(signed, 4));

    for (present, last) in [(vec![], 5), (vec![Folder::Timelines { snapshot: 8, nonce: 0 }], 8)] {
        present.iter().for_each(|folder| fs::create_dir_all(store.join(folder.to_string())).unwrap());
        // A start that can reach nobody sweeps nothing.
        (0..PARTIES).for_each(|party| cluster.kill_party(party));
        cluster.start_node(1, "coordinator");
        cluster.await_first_coordinators_of(&[1]);
        let next = cluster.ledger(1);
        next.collector.census().await.unwrap();
        let mut rules = next.custodian.lock().await;
        assert!(rules.signed().eq([signed, also_signed]));
        rules.note_found(found, 2);
        assert!(!rules.is_released(signed, 4) && !rules.is_released(found, last - 1));
        assert!(rules.is_released(found, last));
    }
}

#[tokio::test]
async fn a_hospital_s_swollen_request_is_not_kept_while_the_party_catches_up() {
    let (cluster, batch) = start_with_a_batch(Timers::DEFAULT).await;
    cluster.ledger(1).caught_up.send_replace(false);
    let swollen = |swell: fn(&mut Manifest)| {
        let mut batch = batch.clone();
        swell(&mut batch.manifest);
        batch
    };
    let (_, object) = batch.manifest.datasets[0].objects_of_party(1).next().unwrap();
    let requests = [
        upload::Request::SubmitAt(
            swollen(|it| it.sizes.table_rows = vec![0; 1 << 20]),
            Default::default(),
            None,
        ),
        upload::Request::SubmitAt(
            swollen(|it| it.datasets = vec![Dataset::empty(); 1 << 12]),
            Default::default(),
            None,
        ),
        upload::Request::Resend {
            batch: swollen(|it| it.datasets[0].chunks = vec![Default::default(); 1 << 17]),
            lost: batch.folder(),
        },
        upload::Request::List(Some("a".repeat(1 << 20))),
        upload::Request::Put(Part { object, offset: 0, bytes: vec![0; 8 << 20].into(), last: false }),
    ];
    for request in requests {
        let answer = answer_to(&cluster, request).await;
        assert!(matches!(answer, Err(Failure::Refused(_))), "{answer:?}");
    }
}

#[tokio::test]
async fn a_party_signs_no_third_merge_for_one_number() {
    let (cluster, _) = start_with_a_batch(Timers::DEFAULT).await;
    // Or the proposer would take the number, and so free the others.
    let ledger = cluster.ledger(1);
    cluster.kill_party(0);
    let sign = async |nonce| {
        ledger.commit.record_signature(2, BTreeSet::from([Folder::Timelines { snapshot: 2, nonce }])).await
    };
    for nonce in [0, 1, 0] {
        sign(nonce).await.unwrap();
    }
    assert_fails(sign(2).await, "keeps 2 other merges");
}

#[tokio::test]
async fn a_client_cannot_name_a_snapshot_that_is_foreign_stale_withdrawn_or_gone() {
    let (cluster, _) = start_with_a_batch(Timers::DEFAULT).await;
    let ledger = cluster.ledger(1);
    let is_readable = async |position, was_admitted| match ledger.pin_offered(position, was_admitted).await {
        Err(Refusal::Failed(failure)) => panic!("{failure}"),
        pinned => pinned.is_ok(),
    };
    // Queries keep both on the disk. By the log, the first was replaced an hour ago.
    let stale = ledger.newest_known();
    let set_clocks =
        |error_s| (0..PARTIES).for_each(|party| cluster.ledger(party).clock().set_error_s(error_s));
    set_clocks(-3600);
    cluster.upload(2, "second", &[2]).await.unwrap();
    set_clocks(0);
    assert!(is_readable(stale.position, true).await && !is_readable(stale.position, false).await);
    assert!(!is_readable(Position { number: 2, digest: Digest::default() }, true).await);

    let postdated = ledger.newest_known();
    set_clocks(3600);
    cluster.upload(2, "third", &[3]).await.unwrap();
    set_clocks(0);
    assert!(!is_readable(postdated.position, false).await);

    let withdrawn = ledger.newest_known();
    withdraw(&cluster.hospitals[&1], "first").await.unwrap();
    let position = withdrawn.position;
    assert!(is_readable(position, true).await && !is_readable(position, false).await);
    let folder = cluster.path(1, &format!("store/{}", withdrawn.manifest.datasets[0].folder));
    drop((stale, postdated, withdrawn));
    eventually(async || !folder.exists()).await;
    assert!(!is_readable(position, true).await);
}

#[tokio::test]
async fn an_old_snapshot_can_be_kept_only_if_a_hold_has_saved_it() {
    let (cluster, _) = start_with_a_batch(Timers::DEFAULT).await;
    let ledger = cluster.ledger(1);
    let query = ledger.newest_known();
    cluster.upload(2, "second", &[2]).await.unwrap();
    assert_fails(ledger.leases.lease_terms(1).await, "is not kept");

    // Party 2's word for a hold comes too late for both others.
    let claim = cluster.ledger(2).newest_known();
    let folder = format!("store/{}", claim.manifest.datasets[0].folder);
    show(&cluster, vec![claim_on(&cluster, 2, "ada")]).await;
    cluster.upload(3, "third", &[3]).await.unwrap();
    drop(query);
    cluster.harm(|| _ = [0, 1].map(|party| fs::remove_dir_all(cluster.path(party, &folder))));
    assert_fails(ledger.leases.lease_terms(2).await, "is not kept");
}

#[tokio::test]
async fn no_entry_is_dropped_from_another_party_s_store_or_catalog() {
    let (cluster, _) = start_with_a_batch(Timers::DEFAULT).await;
    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    let [own, other] = [1, 2].map(|party| cluster.keys.coordinator(1, 0, &cluster.path(party, "")).unwrap());
    for (with_store, with_catalog) in [(&own, &other), (&other, &own)] {
        let Duty::Coordinator(settings) = &with_catalog.duty else { unreachable!() };
        assert_fails(resolve::give_way(with_store, settings, 1).await, "belongs to party 2");
        assert_fails(resolve::read_own(with_store, settings).await.map(drop), "belongs to party 2");
    }
}

#[tokio::test]
async fn nothing_is_signed_for_a_batch_of_which_both_holders_lack_a_share() {
    let (cluster, old) = start_with_a_batch(Timers::DEFAULT).await;
    let pending = PendingChange::Resend { batch: shared_afresh(&old).into(), lost: old.folder() };
    let order = MergeCommand { anew: false, ..order_for(&cluster, vec![pending.digest()]).await };
    let _hold = super::log::hold_the_proposer(&cluster).await;
    (0..PARTIES).for_each(|party| _ = cluster.ledger(party).intake.enter(pending.clone(), Stage::Passed));
    let order = cluster.merge(&order).await.unwrap();
    assert_fails(cluster.ledger(1).commit.sign(&order, now_s()).await, "are lost");
}

#[tokio::test]
async fn a_timeline_that_is_lost_after_it_was_read_gets_no_receipt_and_frees_no_other() {
    let (cluster, batch) = start_with_a_batch(Timers::DEFAULT).await;
    let (ledger, folder) = (cluster.ledger(1), cluster.newest(0).await.manifest.datasets[0].folder);
    eventually(async || ledger.repair.poll_newest_held().await == Ok(Some(1))).await;
    // So it is not merged anew.
    cluster.kill_node(0, "worker");
    let lost = format!("store/{folder}");
    cluster.lose(&[0, 1, 2].map(|party| (party, &*lost)));
    eventually(async || ledger.repair.restore(&ledger.newest_known().manifest.datasets).await == Ok(false))
        .await;
    assert_fails(ledger.repair.poll_newest_held().await, "is lost");
    assert_fails(
        answer_to(&cluster, upload::Request::SubmitAt(batch, Default::default(), None)).await,
        "are lost",
    );
}

#[tokio::test]
async fn no_share_is_found_sound_while_a_deletion_is_under_way() {
    let (cluster, _) = start_with_a_batch(Timers::DEFAULT).await;
    let ledger = cluster.ledger(1);
    let _deletion = ledger.custodian.lock().await;
    assert!(ledger.repair.clone().inspect(Vec::new()).now_or_never().is_none());
}

#[tokio::test]
async fn a_withdrawal_that_waits_is_in_the_catalog() {
    let (cluster, batch) = start_with_a_batch(Timers::DEFAULT).await;
    cluster.upload(2, "second", &[2]).await.unwrap();
    cluster.kill_node(0, "worker");
    answer_to(&cluster, upload::Request::WithdrawAt(batch.name.name.clone(), Default::default()))
        .await
        .unwrap_err();
    let key = format!("passed/{}", PendingChange::Withdraw(batch.name).digest());
    assert!(cluster.ledger(1).parts.term.catalog().get(&key).await.unwrap().is_some());
}

#[tokio::test]
async fn one_party_cannot_cancel_another_s_request_for_an_empty_entry() {
    let (cluster, _) = start_with_a_batch(Timers::DEFAULT).await;
    // A follower, so that no entry is made.
    let ledger = cluster.ledger(1);
    [2, 9].into_iter().for_each(|number| ledger.note_empty_entry_wanted(number));
    assert!(ledger.empty_entries.is_wanted(2));
}

#[tokio::test]
async fn the_shares_of_dropped_snapshots_stay_while_nothing_is_withdrawn() {
    let (cluster, _) = start_with_a_batch(Timers::DEFAULT).await;
    let (term, store) = (cluster.ledger(1).parts.term.clone(), cluster.path(1, "store"));
    cluster.kill_node(1, "coordinator");
    Cut { head: 1, highest: 7 }.record(term, store.to_str().unwrap()).await.unwrap();
    let dropped = Folder::Timelines { snapshot: 7, nonce: 0 };
    fs::create_dir(store.join(dropped.to_string())).unwrap();
    cluster.start_node(1, "coordinator");
    eventually(async || cluster.upload(2, "second", &[2]).await.is_ok()).await;
    let ledger = cluster.ledger(1);
    drop(ledger.claim(dropped).await.unwrap());
    ledger.collector.release_what_was_cut(2).await;
    assert!(!ledger.custodian.lock().await.is_released(dropped, 6));
}

#[tokio::test]
async fn each_scrub_mends_the_log_and_the_record_of_signatures() {
    let (cluster, _) = start_with_a_batch(Timers { first_scrub_s: 1, scrub_s: 1, ..Timers::DEFAULT }).await;
    let [entry, record] = ["store/log", "store/records/signed-folders"].map(|inside| cluster.path(1, inside));
    let entry = files_under(&entry).into_iter().find(|file| !file.to_str().unwrap().contains('#')).unwrap();
    let sound = fs::read(&entry).unwrap();
    // The first time, it may be the scrub at the start that does.
    for _ in 0..2 {
        fs::write(&entry, "damage").unwrap();
        eventually(async || fs::read(&entry).unwrap() == sound).await;
    }
    eventually(async || cluster.harm(|| fs::remove_dir_all(&record)).is_ok()).await;
    eventually(async || record.exists()).await;
}

#[tokio::test]
async fn a_kept_snapshot_is_not_called_lost_without_another_look() {
    let (cluster, _) = start_with_a_batch(Timers::DEFAULT).await;
    let ledger = cluster.ledger(1);
    let kept = ledger.newest_known();
    cluster.upload(2, "second", &[2]).await.unwrap();
    // As if its store had been mounted since.
    ledger.repair.lost.lock().insert(kept.manifest.datasets[0].object(0, 1));
    assert_eq!(ledger.repair.is_lost_for_good(1).await, Ok(false));
}

#[tokio::test]
async fn another_party_s_large_answers_wait_for_a_turn_and_its_small_ones_do_not() {
    let (cluster, batch) = start_with_a_batch(Timers::DEFAULT).await;
    let (ledger, asker) = (cluster.ledger(1), cluster.ledger(0));
    let lending = ledger.repair.lending.acquire_many(crate::ledger::repair::OBJECTS_AT_ONCE as u32).await;
    let mut channel = asker.endpoint().connect_coordinator(1, Service::Storage).await.unwrap();
    let fetch = Request::Fetch { object: batch.manifest.datasets[0].object(0, 1), offset: 0 };
    (0..100_u64).for_each(|id| channel.sender.post(&(id, &fetch)));
    for id in 100..200_u64 {
        if id == 110 {
            channel.sender.post(&(0_u64, Request::SchemaRecord(cluster.first_schema)));
        }
        channel.sender.post(&(id, Request::Clock));
        assert_eq!(channel.receiver.recv::<u64>().await.unwrap(), id);
    }
    drop(lending);
    assert!(channel.receiver.recv::<u64>().await.unwrap() < 100);
}

#[tokio::test]
async fn so_do_the_pages_of_the_audit_log() {
    let (cluster, batch) = start_with_a_batch(Timers::DEFAULT).await;
    let (ledger, asker) = (cluster.ledger(1), cluster.ledger(0));
    let lending = ledger.repair.lending.acquire_many(crate::ledger::repair::OBJECTS_AT_ONCE as u32).await;
    let connect = async |service| asker.endpoint().connect_coordinator(1, service).await.unwrap();
    let (mut storage, mut audit) = (connect(Service::Storage).await, connect(Service::Audit).await);
    let fetch = Request::Fetch { object: batch.manifest.datasets[0].object(0, 1), offset: 0 };
    (0..100_u64).for_each(|id| storage.sender.post(&(id, &fetch)));
    // Party 2 has turns of its own.
    let other = trefoil_protocol::audit::RemoteLog::new(cluster.ledger(2).endpoint(), 1);
    for id in 100..200_u64 {
        if id == 150 {
            audit.sender.post(&(0_u64, 0_u64));
        }
        storage.sender.post(&(id, Request::Clock));
        assert_eq!(storage.receiver.recv::<u64>().await.unwrap(), id);
        other.page(0).await.unwrap();
    }
    assert!(audit.receiver.recv::<u64>().now_or_never().is_none());
    drop((lending, storage));
    assert_eq!(audit.receiver.recv::<u64>().await.unwrap(), 0);
}

#[test]
fn another_party_s_request_does_not_swell_as_it_is_decoded() {
    let (parent, schema) = (Position::default(), Default::default());
    let order = MergeCommand { parent, schema, anew: true, ..Default::default() };
    // An empty list takes one byte on its way, and 24 in memory.
    for (timelines, is_taken) in [(1000, true), (1 << 20, false)] {
        let after = Some(EndedJob { commitments: vec![Vec::new(); timelines], ..Default::default() });
        let order = MergeCommand { after, ..order.clone() };
        for request in [Request::Merge { order: order.clone(), round: 0 }, Request::Sign { order, time_s: 0 }]
        {
            assert_eq!(decode::<Request>(&trefoil_store::encode(&request)).is_some(), is_taken);
        }
    }
}

#[tokio::test]
async fn another_party_cannot_set_checks_or_merges_going_without_bound() {
    let (cluster, first) = start_with_a_batch(Timers::DEFAULT).await;
    let (honest, order) = (cluster.ledger(1), order_for(&cluster, vec![]).await);
    cluster.kill_node(2, "worker");
    let flood = async {
        let arrived = || {
            let pending = Vec::from_iter(
                honest.intake.subscribe().borrow().waiting.values().map(|it| it.pending.clone()),
            );
            pending
                .iter()
                .find(|it| it.batch().is_some_and(|batch| batch.name != first.name))
                .map(|it| it.digest())
        };
        eventually(async || arrived().is_some()).await;
        let pending = arrived().unwrap();
        eventually(async || honest.intake.await_arrival(&pending).await.is_some()).await;
        let requests: [&dyn Fn(u64) -> Request; _] = [
            &|nonce| Request::Check { order: CheckCommand { pending, nonce }, round: 0 },
            &|nonce| Request::Judge { order: CheckCommand { pending, nonce }, round: 0 },
            &|nonce| Request::Merge { order: MergeCommand { nonce, ..order.clone() }, round: 0 },
        ];
        for request in requests {
            let answers = (0..12).map(|nonce| honest.clone().answer(0, request(nonce)));
            assert_fails(futures::future::join_all(answers).await.remove(11), "too many tries");
        }
    };
    tokio::select! {
        () = flood => {}
        ended = cluster.upload(1, "second", &[2]) => panic!("{:?}", ended.err()),
    }
}

#[tokio::test]
async fn another_party_has_no_more_self_tests_run_than_an_honest_one() {
    let (cluster, _) = start_with_a_batch(Timers::DEFAULT).await;
    cluster.upload(1, "second", &[2]).await.unwrap();
    let (honest, began) = (cluster.ledger(1), tokio::time::Instant::now());
    // That snapshot is too old, so each is over as soon as it has had its turn.
    let test = |nonce| Request::TestQuery(crate::ledger::test_query::TestCommand { snapshot: 0, nonce });
    let flood = futures::future::join_all((0..22).map(|nonce| honest.clone().answer(2, test(nonce))));
    flood.await.into_iter().for_each(|answer| assert_fails(answer, "has been replaced"));
    assert!(began.elapsed() >= Duration::from_secs(5));
}

/// The withdrawal is asked of party 1 alone, so it waits for ever.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_call_is_not_failed_by_what_an_earlier_one_has_waited_for() {
    let (cluster, _) = start_with_a_batch(Timers::DEFAULT).await;
    let (ledger, endpoint) = (cluster.ledger(1), Endpoint::client(&cluster.hospitals[&1]).unwrap());
    let is_told = async |client: &rpc::Client<upload::Request, Result<Reply, Failure>>| loop {
        ledger.parts.jobs.pretend_a_merge_is_given_up("no progress");
        match client.call(&upload::Request::WithdrawAt("first".into(), Default::default()), LONG).await {
            Ok(Ok(_)) => return false,
            Ok(Err(failure)) if failure.to_string().contains("no progress") => return true,
            _ => {}
        }
    };
    let [earlier, new] = [(); 2].map(|()| rpc::Client::coordinator(&endpoint, 1, Service::Storage));
    while !is_told(&earlier).await {}
    assert!(!is_told(&new).await);
    assert_eq!(ledger.parts.jobs.obstacle_to_uploads(Duration::ZERO), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_whose_connections_keep_breaking_is_told_of_a_merge_that_is_stuck() {
    let (cluster, _) = start_with_a_batch(Timers::DEFAULT).await;
    let (ledger, endpoint) = (cluster.ledger(1), Endpoint::client(&cluster.hospitals[&1]).unwrap());
    let is_told = async || loop {
        ledger.parts.jobs.pretend_a_merge_is_given_up("no progress");
        let client = rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, 1, Service::Storage);
        match client.call(&upload::Request::WithdrawAt("first".into(), Default::default()), LONG).await {
            Ok(Ok(_)) => return false,
            Ok(Err(failure)) if failure.to_string().contains("no progress") => return true,
            _ => {}
        }
    };
    _ = is_told().await;
    let a_minute_ago = tokio::time::Instant::now() - Duration::from_secs(60);
    for (pending, _) in ledger.intake.arrived() {
        ledger.intake.note_awaited(&pending.digest(), a_minute_ago);
    }
    assert!(is_told().await);
}
