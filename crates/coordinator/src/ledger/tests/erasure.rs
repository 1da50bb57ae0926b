//! When raw shares go, and what a hospital that waits for that is told.

use trefoil_client::files::Action;
use trefoil_client::upload::await_erasure;

use super::cluster::KEYED_SCHEMA;
use super::*;

fn list(name: &str) -> BatchName {
    BatchName { hospital: 1, name: name.into() }
}

async fn withdraw_patient(cluster: &Cluster, name: &str, person: u64) {
    cluster.correct(1, name, Action::Withdraw, &[person], None).await.unwrap();
}

/// The batch "first" has been rewritten for the list "early". Returns the folder that it had before.
async fn with_a_rewrite() -> (Cluster, Folder) {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1, 2, 3]).await.unwrap();
    let old = cluster.newest(1).await.change.added[0].folder();
    withdraw_patient(&cluster, "early", 1).await;
    await_erasure(&cluster.hospitals[&1], "early").await.unwrap();
    (cluster, old)
}

#[tokio::test]
async fn an_erasure_is_judged_by_files_and_not_by_the_names_of_folders() {
    let (cluster, old) = with_a_rewrite().await;
    let (ledger, folder) = (cluster.ledger(1), cluster.path(1, &format!("store/{old}")));
    let _no_sweep = ledger.custodian.lock().await;
    fs::create_dir(&folder).unwrap();
    assert_eq!(ledger.commit.has_erased(&list("early")).await, Ok(true));

    let timelines = ledger.newest_known().manifest.datasets[0].folder;
    fs::write(cluster.path(1, &format!("store/{timelines}/{}#1", Digest::default())), "shares").unwrap();
    assert_eq!(ledger.commit.has_erased(&list("early")).await, Ok(false));
}

#[tokio::test]
async fn no_checkpoint_outlasts_an_erasure() {
    let (cluster, _) = with_a_rewrite().await;
    let scratch = cluster.ledger(1).parts.jobs.scratch().clone();
    scratch.put("closed", "checkpoint", vec!["shares".into()]).await.unwrap();
    await_erasure(&cluster.hospitals[&1], "early").await.unwrap();
    assert!(scratch.list("closed").await.unwrap().is_empty());
}

#[tokio::test]
async fn a_batch_s_old_shares_stay_until_the_store_has_the_entry_of_the_new_ones() {
    let (cluster, _) = with_a_rewrite().await;
    let old = cluster.path(1, &format!("store/{}", cluster.newest(1).await.change.added[0].folder()));
    withdraw_patient(&cluster, "late", 2).await;
    let (ledger, log) = (cluster.ledger(1), cluster.path(1, "store/log"));
    let aside = cluster.path(1, "log");
    cluster.harm(|| {
        fs::rename(&log, &aside).unwrap();
        fs::write(&log, "nothing can be written below this").unwrap();
    });
    eventually(async || cluster.ledger(0).commit.has_erased(&list("late")).await == Ok(true)).await;
    // The second of these goes in a sweep that has begun after the first has ended.
    for nonce in 0..2 {
        let rival =
            cluster.path(1, &format!("store/{}", Folder::Rewrite { snapshot: 5, id: Digest([nonce; 32]) }));
        fs::create_dir(&rival).unwrap();
        ledger.custodian.lacks_room.store(true, std::sync::atomic::Ordering::Relaxed);
        eventually(async || !rival.exists()).await;
    }
    assert!(old.exists());

    cluster.harm(|| fs::remove_file(&log).and_then(|()| std::os::unix::fs::symlink(aside, log)).unwrap());
    await_erasure(&cluster.hospitals[&1], "late").await.unwrap();
    assert!(!old.exists());
}

#[tokio::test]
async fn patients_are_erased_in_a_network_without_rows() {
    let cluster = Cluster::stopped(KEYED_SCHEMA, trefoil_wire::Policy::Open).started();
    cluster.upload(1, "first", &[1]).await.unwrap();
    cluster.correct(1, "fix", Action::Delete("visits".into()), &Vec::from_iter(0..1000), None).await.unwrap();
    withdraw(&cluster.hospitals[&1], "first").await.unwrap();
    withdraw_patient(&cluster, "list", 1).await;
    tokio::time::timeout(LONG, await_erasure(&cluster.hospitals[&1], "list")).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_wait_for_a_rewrite_fails_without_a_worker() {
    let (cluster, _) = with_a_rewrite().await;
    withdraw_patient(&cluster, "late", 2).await;
    cluster.kill_node(1, "worker");
    let has_failed = |failure: Failure| failure.to_string().contains("has no worker");
    eventually(async || cluster.ledger(1).commit.has_erased(&list("late")).await.is_err_and(has_failed))
        .await;
}

#[tokio::test]
async fn a_batch_does_not_rest_between_the_lists_of_two_schemas() {
    let (mut cluster, _) = with_a_rewrite().await;
    withdraw_patient(&cluster, "before", 2).await;
    cluster.network.schema = cluster::SCHEMA.replace("1000", "2000");
    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    let cluster = cluster.started();
    cluster.await_settled(|it| it.manifest.schema != cluster.first_schema).await;
    withdraw_patient(&cluster, "after", 3).await;
    await_erasure(&cluster.hospitals[&1], "before").await.unwrap();
    eventually(async || !cluster.ledger(0).log.history().is_being_erased(&list("after"))).await;
}

/// Each hospital has withdrawn the person with its own number, and has then sent all four people.
async fn with_a_night_under_lists(cluster: &Cluster) {
    let lists = (1..=HOSPITALS)
        .map(async |it| cluster.correct(it, "list", Action::Withdraw, &[it.into()], None).await);
    try_join_all(lists).await.unwrap();
    let ledger = cluster.ledger(0);
    let keep_waiting = async {
        while ledger.intake.arrived().len() < HOSPITALS as usize {
            ledger.intake.announce(u64::MAX, true);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        ledger.intake.announce(u64::MAX, false);
    };
    cluster.await_settled(|_| true).await;
    eventually(async || ledger.intake.arrived().is_empty()).await;
    let night = (1..=HOSPITALS).map(|hospital| cluster.upload(hospital, "night", &[1, 2, 3, 4]));
    tokio::join!(keep_waiting, try_join_all(night)).1.unwrap();
}

/// The last entry has rewritten the night, each batch has lost its own hospital's person alone, and no old share is left.
async fn assert_night_is_rewritten(cluster: &Cluster) {
    cluster.await_settled(|it| it.change.is_upkeep()).await;
    let newest = cluster.newest(1).await;
    assert!(newest.change.keeps_manifest && newest.change.added.len() == HOSPITALS as usize);
    for (batch, hospital) in newest.change.added.iter().zip(1..) {
        let others = Vec::from_iter((1..=4).filter(|&person| person != hospital));
        assert_eq!(cluster.first_column(0, &batch.manifest.datasets[0]).await, others);
    }
    for profile in cluster.hospitals.values() {
        await_erasure(profile, "list").await.unwrap();
    }
    let mut folders = Vec::from_iter(cluster.ledger(1).log.history().stored_batches().map(Batch::folder));
    folders.push(newest.manifest.datasets[0].folder);
    cluster.await_folders(folders).await;
}

#[tokio::test]
async fn one_entry_rewrites_all_hospitals_batches_and_each_loses_only_its_own_patients() {
    let cluster = Cluster::start();
    with_a_night_under_lists(&cluster).await;
    assert_night_is_rewritten(&cluster).await;
}

#[tokio::test]
async fn a_rewrite_of_all_hospitals_outlasts_a_restart_of_all_parties_and_an_emptied_disk() {
    let cluster = Cluster::start();
    with_a_night_under_lists(&cluster).await;
    // The rewrite begins with the night's receipts.
    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    fs::remove_dir_all(cluster.path(2, "")).unwrap();
    let cluster = cluster.started();
    assert_night_is_rewritten(&cluster).await;
}

/// Leaves some shares of an upload at the parties 0 and 1, and returns their folder.
async fn interrupt_upload(cluster: &Cluster, hospital: u32) -> Folder {
    let before = cluster.shares(0).raw_folders().await.unwrap();
    let begun =
        async || cluster.shares(0).raw_folders().await.unwrap().into_iter().find(|it| !before.contains(it));
    let has_shares = async || match begun().await {
        Some(folder) => !cluster.shares(0).list(folder).await.unwrap().is_empty(),
        None => false,
    };
    // A real batch's nonce says that it has no token key.
    let nonce = cluster.log(0).await.iter().flat_map(|it| &it.change.added).next().unwrap().nonce;
    let (submit, objects) = batch_of_ones_with(cluster, BatchName { hospital, name: "7".into() }, nonce);
    tokio::select! {
        ended = submit_to(&[0, 1], cluster, hospital, &submit, &objects) => panic!("{ended:?}"),
        () = eventually(has_shares) => {}
    }
    begun().await.unwrap()
}

/// See journal/bugs/U3.
#[tokio::test]
async fn an_erasure_ends_its_own_hospital_s_interrupted_upload_and_no_other() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1, 2]).await.unwrap();
    let (own, other) = (interrupt_upload(&cluster, 1).await, interrupt_upload(&cluster, 2).await);
    withdraw_patient(&cluster, "list", 1).await;
    await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
    for party in 0..PARTIES {
        assert!(cluster.shares(party).list(own).await.unwrap().is_empty());
    }
    assert!(!cluster.shares(0).list(other).await.unwrap().is_empty());
}

#[tokio::test]
async fn an_erasure_waits_until_an_upload_that_was_forgotten_in_a_restart_is_deleted() {
    let (cluster, _) = with_a_rewrite().await;
    let folder = interrupt_upload(&cluster, 1).await;
    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    let cluster = cluster.started();
    await_erasure(&cluster.hospitals[&1], "early").await.unwrap();
    assert!(cluster.shares(0).list(folder).await.unwrap().is_empty());
}

/// See journal/bugs/S5544.
#[tokio::test]
async fn no_dropped_snapshot_outlasts_an_erasure() {
    let cluster = Cluster::start();
    for night in 1..8 {
        cluster.upload(1, &night.to_string(), &[1, night + 1]).await.unwrap();
    }
    let log = cluster.log(0).await;
    let dropped = [log[6].manifest.datasets[0].folder, log[6].change.added[0].folder()];
    cluster.lose_the_log_from(log[1].position()).await;
    eventually(async || cluster.correct(1, "list", Action::Withdraw, &[1], None).await.is_ok()).await;
    await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
    for party in 0..PARTIES {
        assert!(cluster.shares(party).existing(dropped.into()).await.unwrap().is_empty());
    }
}

/// See journal/bugs/B5252.
#[tokio::test]
async fn a_query_keeps_only_its_own_snapshot_and_the_batches_of_that() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1, 2]).await.unwrap();
    let queries = [0, 1, 2].map(|party| cluster.ledger(party).newest_known());
    let await_only_needed = async || {
        let mut folders = Vec::from_iter(cluster.ledger(1).log.history().stored_batches().map(Batch::folder));
        folders.extend(
            [&queries[0].manifest, &cluster.newest(1).await.manifest].map(|it| it.datasets[0].folder),
        );
        cluster.await_folders(folders).await;
    };
    for night in 3..6 {
        cluster.upload(2, &night.to_string(), &[night]).await.unwrap();
    }
    await_only_needed().await;
    withdraw_patient(&cluster, "list", 1).await;
    cluster.await_settled(|it| it.change.is_upkeep()).await;
    withdraw(&cluster.hospitals[&2], "4").await.unwrap();
    await_only_needed().await;
}

/// An object that no entry lists, in the folder of the rewritten batch, as a try that a crash has cut short leaves.
async fn with_a_stray_object() -> (Cluster, Folder, std::path::PathBuf) {
    let (cluster, old) = with_a_rewrite().await;
    let folder = cluster.newest(1).await.change.added[0].folder();
    let stray = cluster.path(1, &format!("store/{folder}/{}", Digest::default()));
    fs::write(&stray, "shares").unwrap();
    (cluster, old, stray)
}

/// See journal/bugs/X4664.
#[tokio::test]
async fn no_object_of_an_interrupted_rewrite_outlasts_the_next_erasure() {
    let (cluster, _, stray) = with_a_stray_object().await;
    withdraw_patient(&cluster, "late", 2).await;
    await_erasure(&cluster.hospitals[&1], "late").await.unwrap();
    assert!(!stray.exists());
}

/// See journal/bugs/X4664.
#[tokio::test]
async fn the_objects_of_an_interrupted_rewrite_go_with_the_batch_s_old_shares() {
    let (cluster, old, stray) = with_a_stray_object().await;
    let listed =
        || Vec::from_iter(files_under(stray.parent().unwrap()).into_iter().filter(|it| *it != stray));
    let (before, old) = (listed().len(), cluster.path(1, &format!("store/{old}")));
    // As if it had crashed before its first sweep after the entry.
    cluster.kill_node(1, "coordinator");
    fs::create_dir(&old).unwrap();
    fs::write(old.join(Digest::default().to_string()), "shares").unwrap();
    cluster.start_node(1, "coordinator");
    eventually(async || !old.exists()).await;
    assert!(!stray.exists(), "it stays");
    assert_eq!((before, listed().len()), (4, 4));
}
