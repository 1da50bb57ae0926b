//! Lists and replacements where the parties have to be careful.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use trefoil_client::files::Action;
use trefoil_ingest::BATCHES_PER_JOB;

use super::cluster::KEYED_SCHEMA;
use super::*;

fn keyed() -> Cluster {
    Cluster::stopped(KEYED_SCHEMA, trefoil_wire::Policy::Open).started()
}

fn update() -> Action {
    Action::Update("visits".into())
}

async fn visits(cluster: &Cluster) -> Vec<u64> {
    cluster.first_column(0, &cluster.newest(0).await.manifest.datasets[0]).await
}

async fn remerge(cluster: &Cluster) {
    let (commit, after) = (&cluster.ledger(0).commit, cluster.ledger(0).next_number() - 1);
    while commit.clone().remerge(after).await.unwrap().is_none() {}
    eventually(async || (1..PARTIES).all(|party| cluster.ledger(party).next_number() > after + 1)).await;
}

#[tokio::test]
async fn more_updates_than_a_job_takes_count_no_row_twice_at_night_or_anew() {
    let cluster = Arc::new(keyed());
    cluster.upload(2, "others", &[1, 2]).await.unwrap();
    let upload = |k: u64| {
        let cluster = cluster.clone();
        tokio::spawn(
            async move { cluster.correct(1, &format!("b{k}"), update(), &[k % 50], None).await.unwrap() },
        )
    };
    let uploads = futures::stream::iter(0..BATCHES_PER_JOB as u64 + 8).map(upload).buffer_unordered(32);
    uploads.try_collect::<Vec<_>>().await.unwrap();
    let mut right = Vec::from_iter((0..50).chain([1, 2]));
    right.sort_unstable();
    assert_eq!(visits(&cluster).await, right);
    remerge(&cluster).await;
    assert_eq!(visits(&cluster).await, right);
}

#[tokio::test]
async fn of_two_replacements_of_one_batch_only_one_is_made() {
    let cluster = keyed();
    cluster.upload(1, "old", &[1]).await.unwrap();
    let replace = async |name, person| cluster.correct(1, name, update(), &[person], Some("old")).await;
    match tokio::join!(replace("a", 2), replace("b", 3)) {
        (Ok(_), Err(Failure::Refused(_))) => assert_eq!(visits(&cluster).await, [2]),
        (Err(Failure::Refused(_)), Ok(_)) => assert_eq!(visits(&cluster).await, [3]),
        endings => panic!("{endings:?}"),
    }
}

#[tokio::test]
async fn a_withdrawal_reads_no_other_hospital_s_batch() {
    let cluster = keyed();
    cluster.upload_tables(2, "others", [&Vec::from_iter(0..100), &[]]).await.unwrap();
    let others = cluster.newest(0).await.change.added[0].manifest.datasets.clone();
    for (name, person) in [("kept", 1), ("taken", 2)] {
        cluster.upload_tables(1, name, [&[person], &[]]).await.unwrap();
    }
    let (ledger, newest) = (cluster.ledger(0), cluster.newest(0).await);
    let change =
        trefoil_store::Change { withdrawn: vec![newest.change.added[0].name.clone()], ..Default::default() };
    let schema = ledger.schema_of(&newest.manifest).await.unwrap();
    let (job, rest) = ledger.sources(&newest.manifest, &change, &schema, false).await.unwrap().split(&schema);
    assert!(rest.is_none() && !job.datasets().contains(&others[0]));

    trefoil_client::upload::withdraw(&cluster.hospitals[&1], "taken").await.unwrap();
    let mut right = Vec::from_iter((0..100).chain([1]));
    right.sort_unstable();
    assert_eq!(visits(&cluster).await, right);
    assert_eq!(cluster.newest(0).await.manifest.sizes.table_rows, [112 + 16, 0]);
}
