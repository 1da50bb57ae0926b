//! The count of a list's patients, among faults and cheats.

use trefoil_client::files::Action;
use trefoil_client::upload::{Matches, await_erasure, count_matches};

use super::*;
use crate::ledger::matches::CountCommand;

const RIGHT: Matches = Matches { listed: 3, with_rows: 2, listed_before: 0 };

/// Hospital 1 has the people 1, 2 and 3, and lists 1, 2 and 9. Hospital 2 has the person 9.
async fn listed() -> Cluster {
    let cluster = Cluster::start();
    cluster.upload_tables(2, "rows", [&[9], &[]]).await.unwrap();
    cluster.upload_tables(1, "rows", [&[1, 2, 2, 3], &[]]).await.unwrap();
    cluster.correct(1, "out", Action::Withdraw, &[1, 2, 9, 1], None).await.unwrap();
    cluster
}

#[tokio::test]
async fn a_count_is_made_unasked_and_outlasts_the_erasure_and_a_restart() {
    let cluster = listed().await;
    await_erasure(&cluster.hospitals[&1], "out").await.unwrap();
    for party in 0..PARTIES {
        cluster.kill_node(party, "coordinator");
        cluster.start_node(party, "coordinator");
    }
    assert_eq!(count_matches(&cluster.hospitals[&1], "out").await, Ok(RIGHT));
    let other = count_matches(&cluster.hospitals[&2], "out").await.unwrap_err();
    assert!(other.to_string().contains("no opt-out list"), "{other}");
}

#[tokio::test]
async fn a_proposer_cannot_have_a_list_counted_again_once_its_patients_are_erased() {
    let cluster = listed().await;
    await_erasure(&cluster.hospitals[&1], "out").await.unwrap();
    for (party, name) in [(1, "out"), (2, "out"), (1, "rows"), (1, "unsent")] {
        let list = BatchName { hospital: 1, name: name.into() };
        let (storage, order) = (
            cluster.ledger(party),
            CountCommand { list, seeds: cluster.ledger(party).head().number, nonce: 7 },
        );
        eventually(async || storage.commit.poll_count(order.clone()).await != Ok(None)).await;
        assert!(matches!(storage.commit.poll_count(order).await, Err(Failure::Refused(_))), "{name}");
    }
    assert_eq!(count_matches(&cluster.hospitals[&1], "out").await, Ok(RIGHT));
}

#[tokio::test]
async fn a_list_goes_in_and_is_erased_though_its_count_fails() {
    let cluster = Cluster::start();
    cluster.upload_tables(1, "rows", [&[1, 2], &[]]).await.unwrap();
    // This party has no room for another count.
    let storage = cluster.ledger(1);
    let occupy = |nonce| {
        let order = CountCommand { list: BatchName { hospital: 2, name: "other".into() }, seeds: 0, nonce };
        storage.commit.counts.jobs.poll(order, 0, std::future::pending())
    };
    futures::future::try_join_all((0..8).map(occupy)).await.unwrap();
    cluster.correct(1, "out", Action::Withdraw, &[1], None).await.unwrap();
    let counted = count_matches(&cluster.hospitals[&1], "out").await;
    assert!(matches!(counted, Err(Failure::Unavailable(_))), "{counted:?}");
    await_erasure(&cluster.hospitals[&1], "out").await.unwrap();
}
