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
        let (commit, later) = (cluster.ledger(1).commit.clone(), order.followed_up(Vec::new()));
        eventually(async || commit.poll_merge(later.clone(), 0).await != Ok(None)).await;
        let failure = commit.poll_merge(later.clone(), 0).await.unwrap_err();
        assert!(failure.to_string().contains("was not made here"), "{failure}");
        assert!(commit.sign(&later, Vec::new(), now_s()).await.is_err());
    };
    assert!(upload_beside(1, meddle).await.unwrap_err().to_string().contains("PRIMARY KEY"));
}
