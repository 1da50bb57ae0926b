//! Kept snapshots, when the log goes back, stores are not mounted, or queries never cease.

use trefoil_client::query::{QueryError, detach, run};
use trefoil_client::retention::RetentionClient;
use trefoil_schema::Datum;
use trefoil_wire::{Profile, Role};

use super::*;

const SUM: &str = "SELECT SUM(person) FROM visits";

fn researcher(cluster: &Cluster, name: &str) -> (Profile, RetentionClient) {
    let profile = cluster.keys.profile(Role::Researcher(name.into())).unwrap();
    let retention = RetentionClient::new(&profile).unwrap();
    (profile, retention)
}

async fn sum(profile: &Profile, number: u64) -> Result<Datum, Failure> {
    match run(profile, SUM, Some(number), drop).await {
        Ok(answer) => Ok(answer.rows.rows[0][0].clone()),
        Err(QueryError::Failed(failure)) => Err(failure),
        Err(other) => panic!("{other}"),
    }
}

fn assert_refused<T: std::fmt::Debug>(ended: Result<T, Failure>, words: &str) {
    assert!(matches!(&ended, Err(Failure::Refused(why)) if why.contains(words)), "{ended:?}");
}

/// Restarts all three, with each one's folder `from` moved to `to`.
fn restart_with_moved(cluster: &Cluster, from: &str, to: &str) {
    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    for party in 0..PARTIES {
        _ = fs::remove_dir_all(cluster.path(party, to));
        fs::rename(cluster.path(party, from), cluster.path(party, to)).unwrap();
        cluster.start_party(party);
    }
    cluster.await_first_coordinators();
}

#[tokio::test]
async fn a_hold_on_a_dropped_snapshot_does_not_pass_to_the_next_of_its_number() {
    let cluster = Cluster::start();
    let [(ada, adas), (_, bobs)] = ["ada", "bob"].map(|name| researcher(&cluster, name));
    cluster.upload(1, "empty", &[]).await.unwrap();
    cluster.upload(1, "paper", &[10]).await.unwrap();
    adas.keep(2, 30).await.unwrap();
    cluster.upload(1, "last", &[]).await.unwrap();
    cluster.lose_the_log_from(cluster.log(0).await[1].position()).await;
    eventually(async || cluster.upload(2, "other", &[7]).await.is_ok()).await;
    let other = cluster.newest(0).await;
    assert_eq!(other.position().number, 2);

    assert_refused(sum(&ada, 2).await, "gone back");
    assert_refused(adas.keep(2, 30).await, "gone back");
    assert_refused(bobs.keep(2, 30).await, "gone back");
    assert!(bobs.unreadable().await.unwrap().keys().eq(&[2]));
    cluster.upload(2, "later", &[1]).await.unwrap();
    assert_refused(sum(&ada, 2).await, "gone back");
    eventually(async || !cluster.path(1, &format!("store/{}", other.manifest.datasets[0].folder)).exists())
        .await;
    adas.release(2).await.unwrap();
    assert_refused(sum(&ada, 2).await, "is not kept");
}

#[tokio::test]
async fn stores_that_are_not_mounted_lose_no_kept_snapshot_and_no_detached_query() {
    let cluster = Cluster::start();
    let (ada, retention) = researcher(&cluster, "ada");
    cluster.upload(1, "paper", &[10]).await.unwrap();
    retention.keep(1, 30).await.unwrap();
    cluster.upload(1, "later", &[1]).await.unwrap();
    // So the query cannot end first.
    cluster.kill_node(0, "worker");
    let ticket = detach(&ada, SUM, Some(1)).await.unwrap();

    restart_with_moved(&cluster, "store", "unmounted");
    let is_missing = |why: String| why.contains("not mounted");
    let fetched = async || retention.fetch(ticket, drop).await.map(|answer| answer.rows.rows);
    eventually(async || match fetched().await {
        Err(QueryError::Failed(Failure::Unavailable(why))) => is_missing(why),
        other => panic!("{other:?}"),
    })
    .await;
    let ended = sum(&ada, 1).await;
    assert!(matches!(ended, Err(Failure::Unavailable(_))), "{ended:?}");

    restart_with_moved(&cluster, "unmounted", "store");
    assert_eq!(fetched().await.unwrap(), [[Datum::Integer(10)]]);
    assert_eq!(sum(&ada, 1).await, Ok(Datum::Integer(10)));
}

#[tokio::test]
async fn queries_on_a_kept_snapshot_keep_that_one_alone_even_after_its_release() {
    let cluster = Cluster::start();
    let (_, retention) = researcher(&cluster, "ada");
    cluster.upload(1, "paper", &[10]).await.unwrap();
    retention.keep(1, 30).await.unwrap();
    let queries = [0, 1, 2].map(|party| cluster.ledger(party).newest_known());
    for name in ["second", "third"] {
        cluster.upload(1, name, &[1]).await.unwrap();
    }
    let folders = async |timelines: &[usize]| {
        let log = cluster.log(0).await;
        let raw = log.iter().map(|snapshot| snapshot.change.added[0].folder());
        raw.chain(timelines.iter().map(|number| log[number - 1].manifest.datasets[0].folder)).collect()
    };
    cluster.await_folders(folders(&[1, 3]).await).await;

    retention.release(1).await.unwrap();
    cluster.upload(1, "fourth", &[1]).await.unwrap();
    // A sweep comes to this rival of snapshot 4 last.
    let rival = cluster.path(1, "store/timelines/4-1");
    fs::create_dir(&rival).unwrap();
    cluster.upload(1, "fifth", &[1]).await.unwrap();
    eventually(async || !rival.exists()).await;
    assert_eq!(cluster.first_column(0, &queries[0].manifest.datasets[0]).await, [10]);
    drop(queries);
    cluster.await_folders(folders(&[5]).await).await;
}
