//! What a proposer can do to the check of keys.

use super::sequence::{until_waiting, without_merges};
use super::*;

/// Hospital 1 has the note 1. Runs `meddle` on the order for a batch with this `note`, and then lets the parties go on.
async fn upload_beside(note: u64, meddle: impl AsyncFn(&Cluster, MergeCommand)) -> Result<(), Failure> {
    let ddl = cluster::SCHEMA.replace("note INT", "note INT UNIQUE");
    let (cluster, notes) = (Cluster::stopped(&ddl, trefoil_wire::Policy::Open).started(), [note]);
    cluster.upload(1, "first", &[1]).await.unwrap();
    let meddling = async {
        let upload = until_waiting(&cluster, cluster.upload(1, "second", &notes)).await;
        let ledger = cluster.ledger(0);
        let pending_changes = ledger.due_among(ledger.intake.hospitals().into_keys());
        let (parent, schema) = (ledger.head(), cluster.first_schema);
        meddle(&cluster, MergeCommand { parent, pending_changes, schema, ..Default::default() }).await;
        [upload]
    };
    let [upload] = without_merges(&cluster, meddling).await;
    upload.await.map(drop)
}

#[tokio::test]
async fn the_checks_of_merges_that_are_called_off_take_no_room() {
    let meddle = async |cluster: &Cluster, order: MergeCommand| {
        let commit = cluster.ledger(1).commit.clone();
        for order in (0..10).map(|nonce| MergeCommand { nonce, ..order.clone() }) {
            // No other party has the order, so its check cannot end.
            assert_eq!(commit.poll_merge(order.clone(), 0).await, Ok(None));
            commit.abandon(&order).await.unwrap();
        }
    };
    upload_beside(2, meddle).await.unwrap();
}

#[tokio::test]
async fn a_proposer_cannot_skip_the_check_by_beginning_with_a_later_job() {
    let meddle = async |cluster: &Cluster, order: MergeCommand| {
        let (commit, later) =
            (cluster.ledger(1).commit.clone(), MergeCommand { after: Some(Default::default()), ..order });
        eventually(async || commit.poll_merge(later.clone(), 0).await != Ok(None)).await;
        let failure = commit.poll_merge(later.clone(), 0).await.unwrap_err();
        assert!(failure.to_string().contains("was not made here"), "{failure}");
        assert!(commit.sign(&later, now_s()).await.is_err());
    };
    assert!(upload_beside(1, meddle).await.unwrap_err().to_string().contains("PRIMARY KEY"));
}

#[tokio::test]
async fn a_change_that_the_followers_have_refused_is_neither_checked_nor_proposed_again() {
    let meddle = async |cluster: &Cluster, order: MergeCommand| {
        let digest = order.pending_changes[0];
        for ledger in [1, 2].map(|party| cluster.ledger(party)) {
            let tried = ledger.intake.changes_of(1).0.into_iter().find(|it| it.digest == digest).unwrap();
            ledger.intake.end(&digest, tried.rank.stamp, Failure::Refused("a key".into())).await.unwrap();
            assert_eq!(ledger.intake.await_arrival(&digest).await, None);
        }
    };
    assert!(matches!(upload_beside(1, meddle).await, Err(Failure::Refused(_))));
}

/// See journal/bugs/U12. Neither meets earlier rows, and their uploader did not know the key.
#[tokio::test]
async fn a_refresh_or_a_first_batch_that_waits_while_the_schema_gains_a_key_is_checked() {
    use super::histories::{change_network, settle};
    use super::sequence::until_waiting;
    let keyed = cluster::SCHEMA.replace("person INT NOT NULL", "person INT PRIMARY KEY");
    for is_refresh in [false, true] {
        let mut cluster = Cluster::start();
        cluster.upload(if is_refresh { 1 } else { 2 }, "old", &[1]).await.unwrap();
        change_network(&mut cluster, cluster::SCHEMA.into(), true).await;
        match is_refresh {
            true => drop(until_waiting(&cluster, cluster.refresh(1, "twice", &[2, 2], &[])).await),
            false => drop(until_waiting(&cluster, cluster.upload(1, "twice", &[2, 2])).await),
        }
        change_network(&mut cluster, keyed.clone(), true).await;
        let has_waited = |it: &super::super::sequence::Queued| {
            it.pending.name().name == "twice" && matches!(it.stage, Stage::Admitted(_))
        };
        eventually(async || cluster.ledger(0).intake.changes_of(1).0.iter().any(has_waited)).await;
        settle(&cluster).await;
        assert_eq!(cluster.first_column(0, &cluster.newest(0).await.manifest.datasets[0]).await, [1]);
    }
}
