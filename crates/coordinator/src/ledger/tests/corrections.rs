//! Lists and replacements where the parties have to be careful.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use trefoil_client::files::Action;
use trefoil_client::upload::await_erasure;
use trefoil_ingest::BATCHES_PER_JOB;
use trefoil_store::BatchKind;

use super::cluster::KEYED_SCHEMA;
use super::*;
use crate::ledger::erasure::Erasure;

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
    cluster.await_settled(|it| it.position().number > after).await;
}

/// On one thread of a busy machine, so many clients would miss the nodes' limit on a handshake.
#[tokio::test(flavor = "multi_thread", worker_threads = 16)]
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
    let (job, is_part) =
        ledger.sources(&newest.manifest, &change, &schema, false).await.unwrap().job_after(vec![], &schema);
    assert!(!is_part && !job.datasets().contains(&others[0]));

    trefoil_client::upload::withdraw(&cluster.hospitals[&1], "taken").await.unwrap();
    let mut right = Vec::from_iter((0..100).chain([1]));
    right.sort_unstable();
    assert_eq!(visits(&cluster).await, right);
    assert_eq!(cluster.newest(0).await.manifest.sizes.table_rows, [112 + 16, 0]);
}

async fn withdraw_patients(cluster: &Cluster, name: &str, people: &[u64]) {
    cluster.correct(1, name, Action::Withdraw, people, None).await.unwrap();
}

/// The visits in all shares that the three stores have: of the raw batches, and of the timelines.
async fn on_the_disks(cluster: &Cluster) -> BTreeSet<u64> {
    let (mut people, mut folders) = (BTreeSet::new(), BTreeSet::new());
    for party in 0..PARTIES {
        folders.extend(cluster.shares(party).folders().await.unwrap());
    }
    for snapshot in cluster.log(0).await {
        let batches = snapshot.change.added.iter().map(|batch| &batch.manifest);
        for visits in batches.chain([snapshot.readable()]).map(|manifest| &manifest.datasets[0]) {
            let mut objects =
                (0..PARTIES).flat_map(|party| visits.objects_of_party(party).map(move |(_, id)| (party, id)));
            if objects.any(|(party, id)| cluster.path(party, &format!("store/{id}")).exists()) {
                people.extend(cluster.first_column(0, visits).await);
            }
            folders.remove(&visits.folder);
        }
    }
    let timelines = cluster.newest(0).await.manifest.datasets.clone();
    assert!(
        folders.iter().all(|&folder| timelines.iter().any(|it| it.folder == folder)),
        "{folders:?} are in no entry"
    );
    people
}

#[tokio::test]
async fn patients_leave_the_disks_and_a_lost_batch_does_not_bring_them_back() {
    let cluster = keyed();
    let receipt = cluster.upload(1, "first", &[1, 2, 3]).await.unwrap().receipt;
    crate::records::tests::client(&cluster, "ada").keep(1, 1).await.unwrap();
    cluster.correct(1, "second", update(), &[2, 4], None).await.unwrap();
    withdraw_patients(&cluster, "list", &[2]).await;
    await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
    assert_eq!(on_the_disks(&cluster).await, [1, 3, 4].into());

    let rewritten = cluster.ledger(0).log.history().batch(&receipt.name).unwrap().0.folder();
    for party in 0..PARTIES {
        cluster.shares(party).retain(rewritten, &BTreeSet::new()).await.unwrap();
    }
    assert_eq!(cluster.upload(1, "first", &[1, 2, 3]).await.unwrap().receipt, receipt);
    remerge(&cluster).await;
    assert_eq!(visits(&cluster).await, [1, 3, 4]);
    await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
    assert_eq!(on_the_disks(&cluster).await, [1, 3, 4].into());
    assert_eq!(cluster.upload(1, "first", &[1, 2, 3]).await.unwrap().receipt, receipt);
}

#[tokio::test]
async fn a_proposer_gets_no_erasure_but_one_that_is_due_and_no_signature_without_the_new_shares() {
    let (cluster, own) = with_a_resting_batch().await;
    let other = cluster.upload(2, "first", &[1, 2]).await.unwrap().receipt.name;
    let order = |erasure| erasure_after(&cluster, erasure);
    let due = order(Erasure::Batches(vec![own.clone()]));
    let needless =
        [vec![], vec![other.clone()], vec![own.clone(), other], vec![own.clone(), own]].map(Erasure::Batches);
    for order in needless
        .into_iter()
        .chain([Erasure::Snapshot(2)])
        .map(order)
        .chain([MergeCommand { anew: true, ..due.clone() }])
    {
        assert!(cluster.merge(&order).await.map(drop).unwrap_err().to_string().contains("was proposed"));
    }

    let sign = Request::Sign { order: cluster.merge(&due).await.unwrap(), time_s: now_s() };
    // Party 1 can fetch one of its two shares again.
    for party in [0, 1] {
        cluster.shares(party).retain(due.folders()[0], &BTreeSet::new()).await.unwrap();
    }
    assert!(cluster.ledger(1).answer(0, sign.clone()).await.is_err());
    // Party 2 signs, and the entry is held back. Neither sharing may go.
    cluster.ledger(2).answer(0, sign).await.unwrap();
    cluster.ledger(2).answer(0, Request::Abandon(due.clone())).await.unwrap();
    assert!(!cluster.shares(2).list(due.folders()[0]).await.unwrap().is_empty());
    remerge(&cluster).await;
    assert_eq!(visits(&cluster).await, [1, 2, 3, 4]);
}

#[tokio::test]
async fn a_lost_list_holds_up_only_its_own_hospital_s_uploads_and_stands_once_it_is_back() {
    let cluster = keyed();
    withdraw_patients(&cluster, "list", &[1]).await;
    let lost = cluster.newest(0).await.change.added[0].folder();
    for party in 0..PARTIES {
        cluster.shares(party).retain(lost, &BTreeSet::new()).await.unwrap();
    }
    assert!(trefoil_client::upload::list_batches(&cluster.hospitals[&1]).await.is_err());
    let waiting = cluster.upload(1, "own", &[1, 2]).await.unwrap_err().to_string();
    assert!(waiting.contains("a list of patients with lost shares"), "{waiting}");
    cluster.upload(2, "other", &[3]).await.unwrap();
    withdraw_patients(&cluster, "list", &[1]).await;
    cluster.upload(1, "own", &[1, 2]).await.unwrap();
    assert_eq!(visits(&cluster).await, [2, 3]);
}

#[tokio::test]
async fn a_hospital_cannot_mislabel_a_batch() {
    let cluster = keyed();
    cluster.upload(1, "rows", &[1]).await.unwrap();
    withdraw_patients(&cluster, "list", &[1]).await;
    let log = cluster.log(0).await;
    let [rows, list] = [0, 1].map(|at| log[at].change.added[0].clone());
    let rewritten = BatchKind::Rewritten { through: usize::MAX, folder: rows.folder() };
    for (batch, kind) in [(&rows, BatchKind::Patients), (&rows, rewritten), (&list, BatchKind::Rows)] {
        let check = |batch: &Batch| crate::ledger::hospital::check_manifest(&cluster.schema, batch);
        assert!(check(batch).is_ok() && check(&Batch { kind, ..batch.clone() }).is_err());
    }
}

#[tokio::test]
async fn a_correction_that_needs_a_lost_batch_holds_up_no_upload() {
    let ddl = format!(
        "{KEYED_SCHEMA} COMMENT ON COLUMN visits.person IS 'trefoil: patient'; COMMENT ON COLUMN notes.note IS 'trefoil: patient';"
    );
    let cluster = Cluster::stopped(&ddl, trefoil_wire::Policy::Open).started();
    cluster.upload(1, "first", &[1, 2]).await.unwrap();
    cluster.upload(2, "lost", &[3]).await.unwrap();
    let lost = cluster.newest(0).await.change.added[0].folder();
    for party in 0..PARTIES {
        cluster.shares(party).retain(lost, &BTreeSet::new()).await.unwrap();
    }
    assert!(trefoil_client::upload::list_batches(&cluster.hospitals[&2]).await.is_err());
    // The notes do not say whose they are.
    let others = async {
        eventually(async || cluster.ledger(0).uploads.backlog().0 > 0).await;
        cluster.upload(3, "plain", &[4]).await.unwrap();
        cluster.upload(2, "lost", &[3]).await.unwrap();
    };
    let withdrawing =
        async { while cluster.correct(1, "list", Action::Withdraw, &[1], None).await.is_err() {} };
    tokio::join!(others, withdrawing);
    assert_eq!(visits(&cluster).await, [2, 3, 4]);
}

/// The first batch has been rewritten, and rests, though the patient 2 is yet to leave it.
async fn with_a_resting_batch() -> (Cluster, BatchName) {
    let cluster = keyed();
    let name = cluster.upload(1, "first", &[1, 2, 3, 4]).await.unwrap().receipt.name;
    withdraw_patients(&cluster, "early", &[1]).await;
    await_erasure(&cluster.hospitals[&1], "early").await.unwrap();
    withdraw_patients(&cluster, "late", &[2]).await;
    (cluster, name)
}

fn erasure_after(cluster: &Cluster, erasure: Erasure) -> MergeCommand {
    let (parent, schema, erasure) = (cluster.ledger(0).head(), cluster.first_schema, Some(erasure));
    MergeCommand { parent, schema, erasure, ..Default::default() }
}

/// No query reads a raw batch, and a corrupt scheduler can keep one from ever ending.
#[tokio::test]
async fn a_query_that_never_ends_keeps_no_raw_shares_of_patients_who_have_withdrawn() {
    let (cluster, _) = with_a_resting_batch().await;
    let _queries = [1, 2].map(|party| cluster.ledger(party).newest_known());
    let erasure = await_erasure(&cluster.hospitals[&1], "late");
    let erased = tokio::time::timeout(std::time::Duration::from_secs(40), erasure).await;
    erased.expect("the query puts the erasure off").unwrap();
    assert_eq!(on_the_disks(&cluster).await, [3, 4].into());
}

/// It is a copy of its batches, with all patients but those of its own lists.
#[tokio::test]
async fn no_rewrite_that_came_to_nothing_outlasts_a_later_erasure() {
    let (cluster, name) = with_a_resting_batch().await;
    let order = erasure_after(&cluster, Erasure::Batches(vec![name]));
    cluster.merge(&order).await.unwrap();
    withdraw_patients(&cluster, "last", &[3]).await;
    await_erasure(&cluster.hospitals[&1], "last").await.unwrap();
    assert_eq!(on_the_disks(&cluster).await, [4].into());
}
