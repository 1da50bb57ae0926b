//! Merging anew from more batches than one job takes.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use trefoil_ingest::{BATCHES_IN_LAST_JOB, BATCHES_PER_JOB};

use super::*;

/// Enough for two parts, also after a withdrawal.
const BATCHES: u64 = (BATCHES_PER_JOB + BATCHES_IN_LAST_JOB) as u64 + 8;

/// Batch `k` has person `k`, as far as the schema has people. The hospitals take turns.
async fn loaded(batches: u64) -> Arc<Cluster> {
    let cluster = Arc::new(Cluster::start());
    // Each in a task of its own. In one, a handshake would wait for all the others' work, and on a busy machine for longer
    // than a coordinator allows.
    let upload = |k: u64| {
        let (cluster, hospital) = (cluster.clone(), 1 + k as u32 % HOSPITALS);
        tokio::spawn(async move { cluster.upload(hospital, &format!("b{k}"), &[k % 1000]).await.unwrap() })
    };
    let uploads = futures::stream::iter(0..batches).map(upload).buffer_unordered(32);
    uploads.try_collect::<Vec<_>>().await.unwrap();
    cluster
}

/// Asks as the proposer.
async fn ask<T: serde::de::DeserializeOwned>(
    cluster: &Cluster,
    party: usize,
    request: &Request,
) -> Result<T, Failure> {
    cluster.ledger(party).answer(0, request.clone()).await.map(|reply| decode(&reply).unwrap())
}

/// A part has only some of the rows, so to sign it, or to mistake one for another, would lose the rest.
async fn assert_parts_cannot_be_misused(cluster: &Cluster) {
    let newest = cluster.newest(0).await;
    let (parent, schema) = (newest.position(), newest.manifest.schema);
    let first = MergeCommand { parent, schema, anew: true, ..Default::default() };
    let second = cluster.step(&first, 0).await.unwrap().unwrap();

    let sign = Request::Sign { order: first.clone(), time_s: now_s() };
    let refusal = ask::<trefoil_wire::Signature>(cluster, 1, &sign).await.unwrap_err();
    assert!(refusal.to_string().contains("has not ended here"), "{refusal}");
    let mut swapped = second.clone();
    swapped.after.as_mut().unwrap().commitments.reverse();
    for order in [swapped, MergeCommand { nonce: 1, ..second }] {
        let refusal = cluster.step(&order, 0).await.map(drop).unwrap_err();
        assert!(refusal.to_string().contains("not made here"), "{refusal}");
    }
    for party in 0..PARTIES {
        ask::<()>(cluster, party, &Request::Abandon(first.clone())).await.unwrap();
    }
}

/// Each try leaves all its parts in the one folder.
async fn assert_every_try_may_run(cluster: &Cluster) {
    let newest = cluster.newest(0).await;
    let (parent, schema) = (newest.position(), newest.manifest.schema);
    let first = MergeCommand { parent, schema, anew: true, nonce: 2, ..Default::default() };
    for round in 0..4 {
        let mut order = first.clone();
        while let Some(next) = cluster.step(&order, round).await.unwrap() {
            order = next;
        }
        // As after a minute, so that the next try makes new shares.
        (0..PARTIES).for_each(|party| cluster.ledger(party).parts.jobs.end_merges(|_| true));
    }
}

/// Waits until party 1 has stored something for the next snapshot.
async fn await_part(cluster: &Cluster, number: u64) {
    let is_next =
        |folder: &Folder| matches!(*folder, Folder::Timelines { snapshot, .. } if snapshot >= number);
    eventually(async || cluster.shares(1).folders().await.is_ok_and(|all| all.iter().any(is_next))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn many_batches_are_merged_in_parts_that_are_never_signed_and_do_not_stay() {
    let cluster = loaded(BATCHES).await;
    withdraw(&cluster.hospitals[&1], "b0").await.unwrap();
    cluster.assert_holds(&Vec::from_iter(1..BATCHES)).await;

    let next = cluster.newest(0).await.position().number + 1;
    let restart = async {
        await_part(&cluster, next).await;
        cluster.kill_node(1, "coordinator");
        cluster.start_node(1, "coordinator");
    };
    tokio::join!(withdraw(&cluster.hospitals[&2], "b1"), restart).0.unwrap();
    cluster.assert_holds(&Vec::from_iter(2..BATCHES)).await;

    let timelines = cluster.newest(0).await.manifest.datasets.clone();
    let objects: usize = timelines.iter().map(|timeline| 2 * timeline.chunks.len()).sum();
    for party in 0..PARTIES {
        let stored = async || cluster.shares(party).list(timelines[0].folder).await;
        eventually(async || stored().await.is_ok_and(|stored| stored.len() == objects)).await;
    }
    assert_parts_cannot_be_misused(&cluster).await;
    assert_every_try_may_run(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "uploads more than a thousand batches, which takes minutes"]
async fn a_batch_is_withdrawn_from_among_more_than_a_thousand() {
    let batches = 9 * BATCHES_PER_JOB as u64;
    let cluster = loaded(batches).await;
    withdraw(&cluster.hospitals[&1], "b0").await.unwrap();
    let mut people = Vec::from_iter((1..batches).map(|k| k % 1000));
    people.sort();
    cluster.assert_holds(&people).await;
}

/// More batches than a start looks for. Returns the folders of the first and of the last.
async fn with_old_batches() -> (Arc<Cluster>, [Folder; 2]) {
    let cluster = loaded(crate::ledger::repair::LATEST_BATCHES as u64 + 1).await;
    let added = Vec::from_iter(cluster.log(0).await.into_iter().flat_map(|it| it.change.added));
    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    (cluster, [added[0].folder(), added[added.len() - 1].folder()])
}

/// A folder that cannot be listed stands for the listing of some years. See journal/bugs/X4661.
#[tokio::test(flavor = "multi_thread")]
async fn after_a_start_no_upload_waits_for_a_listing_of_the_old_batches() {
    let (cluster, [oldest, _]) = with_old_batches().await;
    let paths = [0, 1, 2].map(|party| cluster.path(party, &format!("store/{oldest}")));
    for path in &paths {
        fs::rename(path, path.parent().unwrap().with_file_name("aside")).unwrap();
        std::os::unix::fs::symlink(path, path).unwrap();
    }
    assert!(cluster.shares(0).raw_folders().await.is_err() && cluster.shares(0).list(oldest).await.is_err());
    (0..PARTIES).for_each(|party| cluster.start_party(party));
    cluster.await_ready();
    tokio::time::timeout(LONG, cluster.upload(1, "night", &[7])).await.expect("it waits").unwrap();
    let endpoint = Endpoint::client(&cluster.hospitals[&1]).unwrap();
    assert!(!Status::ask(&endpoint, 1, LONG).await.unwrap().ready, "it cannot know that it has all files");

    // The other two get theirs back, and party 1 finds that it has lost it.
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    for path in [&paths[0], &paths[2]] {
        fs::rename(path.parent().unwrap().with_file_name("aside"), path).unwrap();
    }
    cluster.await_settled(|_| true).await;
    eventually(async || cluster.shares(1).list(oldest).await.unwrap().len() == 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_party_that_lacks_a_late_batch_has_all_the_old_ones_before_it_signs() {
    let (cluster, folders) = with_old_batches().await;
    let before = cluster.shares(1).list_each(folders.into()).await.unwrap();
    for folder in folders {
        cluster.shares(1).retain(folder, &[].into()).await.unwrap();
    }
    (0..PARTIES).for_each(|party| cluster.start_party(party));
    cluster.await_ready();
    while cluster.ledger(1).repair.await_restored().await.is_err() {}
    assert_eq!(cluster.shares(1).list_each(folders.into()).await.unwrap(), before);
}

/// See journal/bugs/X4820.
#[tokio::test(flavor = "multi_thread")]
async fn a_first_load_of_many_large_batches_is_sorted_at_once() {
    const BATCHES: u64 = 50;
    let people = |k: u64| Vec::from_iter((0..21_000).map(|row| (row * 7 + k) % 1000));
    let cluster = Arc::new(Cluster::start());
    let upload = |k: u64| {
        let (cluster, hospital) = (cluster.clone(), 1 + k as u32 % HOSPITALS);
        tokio::spawn(async move {
            cluster.upload_tables(hospital, &format!("b{k}"), [&people(k), &[]]).await.unwrap()
        })
    };
    futures::stream::iter(0..BATCHES).map(upload).buffer_unordered(32).try_collect::<Vec<_>>().await.unwrap();
    let (ledger, before) = (cluster.ledger(0), cluster.newest(0).await);
    let target = ledger.schema_of(&before.manifest).await.unwrap();
    let sources = ledger.sources(&before.manifest, &Default::default(), &target, true).await.unwrap();
    let (for_seeds, _) = sources.job_after(Vec::new(), &target);
    assert_eq!(
        for_seeds.datasets().len(),
        cluster.schema.table_groups.len(),
        "a part has more than one batch"
    );

    let auditor = cluster.keys.profile(trefoil_wire::Role::Auditor("eve".into())).unwrap();
    trefoil_client::remerge::remerge(&auditor).await.unwrap();
    let mut all = Vec::from_iter((0..BATCHES).flat_map(people));
    all.sort();
    assert!(cluster.first_column(0, &cluster.newest(0).await.manifest.datasets[0]).await == all);
}
