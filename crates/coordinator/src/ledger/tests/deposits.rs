//! What a party knows beyond the log outlasts its disks, whatever one other party says.

use trefoil_store::Position;
use trefoil_store::recovery::{Loss, Lost};

use super::starts::replace_disks;
use super::*;

/// See journal/bugs/S6620.
#[tokio::test]
async fn a_rebuilt_party_takes_back_what_it_has_sealed_and_nothing_else() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    // The hospital has no rows, so every party stays ready.
    withdraw(&cluster.hospitals[&1], "first").await.unwrap();
    let lost =
        |change| Loss { time_s: now_s(), change, snapshot: Position { number: 9, ..Position::default() } };
    let (reported, made_up) = ([lost(Lost::List("out".into()))], [lost(Lost::Withdrawal("first".into()))]);
    cluster.ledger(1).note_losses(1, &reported).await.unwrap();
    cluster.ledger(2).exchange_knowledge().await.unwrap();

    let liar = cluster.ledger(0);
    liar.note_losses(1, &made_up).await.unwrap();
    for (subject, sealed) in liar.knowledge(None).await.unwrap() {
        liar.continuity().deposits.keep(1, subject, sealed).await.unwrap();
    }
    replace_disks(&cluster, &[1, 2, 1]).await;
    assert_eq!(cluster.ledger(1).record_of(1).0.losses, reported.into());
    assert!(cluster.ledger(2).record_of(1).0.losses.is_empty());
}
