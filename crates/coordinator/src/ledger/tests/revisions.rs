//! A revision runs beside hospitals' changes. See journal/bugs/X4784.

use trefoil_client::files::Action;
use trefoil_client::upload::await_erasure;
use trefoil_wire::{Party, Signature};

use super::cluster::HELD_REVISIONS;
use super::*;
use crate::ledger::erasure::Erasure;
use crate::ledger::revision::Revised;

async fn withdraw_patient(cluster: &Cluster, name: &str, person: u64) {
    cluster.correct(1, name, Action::Withdraw, &[person], None).await.unwrap();
}

/// Snapshot 1 is retained, and had the people 1 to 4. The first has withdrawn.
async fn with_an_erased_snapshot() -> Cluster {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1, 2, 3, 4]).await.unwrap();
    crate::records::tests::client(&cluster, "ada").keep(1, 30).await.unwrap();
    withdraw_patient(&cluster, "early", 1).await;
    await_erasure(&cluster.hospitals[&1], "early").await.unwrap();
    cluster
}

/// Has the proposer begin the revision. Returns its order once a job has ended. Party 1 then goes no further for now.
async fn begin_and_hold(cluster: &Cluster) -> MergeCommand {
    HELD_REVISIONS.lock().push(cluster.network.parties[1].signing_key);
    cluster.ledger(0).commit.want_revision(1);
    held_order(cluster, |_| true).await
}

async fn held_order(cluster: &Cluster, is_wanted: impl Fn(&MergeCommand) -> bool) -> MergeCommand {
    let held = async |party| {
        let orders = cluster.ledger(party).kept_orders().await.unwrap();
        orders.into_iter().find(|it| it.revises().is_some() && it.after.is_some() && is_wanted(it))
    };
    for party in 0..PARTIES {
        eventually(async || held(party).await.is_some()).await;
    }
    held(0).await.unwrap()
}

/// Lets the revision end, and returns its visits. Only what the log needs is left then.
async fn finish(cluster: &Cluster) -> (Folder, Vec<u64>) {
    HELD_REVISIONS.lock().retain(|key| *key != cluster.network.parties[1].signing_key);
    let form = |party| cluster.ledger(party).log.history().form_of(1);
    eventually(async || (0..PARTIES).all(|party| form(party).is_some())).await;
    let (ledger, number) = (cluster.ledger(0), form(0).unwrap());
    eventually(async || ledger.log.history().unerased_batches().all(|it| it.name.name == "first")).await;
    let newest = ledger.newest_known().manifest.datasets;
    let visits = ledger.log.history().snapshot(number).unwrap().readable().datasets[0].clone();
    let mut folders = Vec::from_iter(ledger.log.history().stored_batches().map(Batch::folder));
    folders.extend(newest.iter().chain([&visits]).map(|dataset| dataset.folder));
    cluster.await_folders(folders).await;
    (visits.folder, cluster.first_column(0, &visits).await)
}

/// Whether the newest revision has the very shares that the job before this `order` has made.
fn has_shares_of(cluster: &Cluster, order: &MergeCommand) -> bool {
    let ledger = cluster.ledger(0);
    let history = ledger.log.history();
    let revision = history.snapshot(history.form_of(1).unwrap()).unwrap().readable();
    revision.datasets[0].chunks == order.after.as_ref().unwrap().commitments[0]
}

/// Runs all jobs of the revision, in the proposer's place.
async fn last_order(cluster: &Cluster) -> MergeCommand {
    let (parent, erasure) = (cluster.ledger(0).head(), Some(Erasure::Snapshot(1)));
    cluster.merge(&MergeCommand { parent, erasure, ordered_s: now_s(), ..Default::default() }).await.unwrap()
}

#[tokio::test]
async fn uploads_withdrawals_and_their_rewrites_pass_a_revision_which_then_goes_on() {
    let cluster = with_an_erased_snapshot().await;
    let order = begin_and_hold(&cluster).await;
    let changes = async {
        cluster.upload(2, "wrong", &[5]).await.unwrap();
        cluster.upload(1, "night", &[1, 6]).await.unwrap();
        withdraw(&cluster.hospitals[&2], "wrong").await.unwrap();
        await_erasure(&cluster.hospitals[&1], "early").await.unwrap();
    };
    tokio::time::timeout(LONG, changes).await.expect("hospitals have waited for the revision");
    assert_eq!(held_order(&cluster, |_| true).await.label(), order.label(), "it has begun again");
    assert_eq!(finish(&cluster).await.1, [2, 3, 4]);
    let newest = cluster.ledger(0).newest_known().manifest;
    assert_eq!(cluster.first_column(0, &newest.datasets[0]).await, [2, 3, 4, 6]);
}

#[tokio::test]
async fn a_list_ends_a_revision_and_its_erasure_leaves_none_of_the_parts() {
    let cluster = with_an_erased_snapshot().await;
    let order = begin_and_hold(&cluster).await;
    withdraw_patient(&cluster, "late", 2).await;
    // This one reads the batch with the patient, who is then erased from it.
    let next = held_order(&cluster, |it| it.parent != order.parent).await;
    await_erasure(&cluster.hospitals[&1], "late").await.unwrap();
    for party in 0..PARTIES {
        let left = cluster.shares(party).list_each([order.folder(), next.folder()].into()).await.unwrap();
        assert!(left.is_empty(), "party {party}");
    }
    assert_eq!(finish(&cluster).await.1, [3, 4]);
}

#[tokio::test]
async fn a_revision_outlasts_later_entries_a_restart_of_all_parties_and_an_emptied_disk() {
    for emptied in 0..PARTIES {
        let cluster = with_an_erased_snapshot().await;
        let last = last_order(&cluster).await;
        cluster.upload(2, "night", &[5]).await.unwrap();
        (0..PARTIES).for_each(|party| cluster.kill_party(party));
        fs::remove_dir_all(cluster.path(emptied, "")).unwrap();
        let cluster = cluster.started();
        let (folder, people) = finish(&cluster).await;
        assert_eq!((folder.made_for(), people), (Some(cluster.ledger(0).head().number), vec![2, 3, 4]));
        assert!(has_shares_of(&cluster, &last), "a job was run again");
    }
}

#[tokio::test]
async fn no_party_signs_a_revision_that_is_unfinished_altered_or_older_than_a_list() {
    let cluster = with_an_erased_snapshot().await;
    let sign = async |party: Party, order: &MergeCommand| {
        cluster
            .ledger(0)
            .ask::<Signature>(party, &Request::Sign { order: order.clone(), time_s: now_s() })
            .await
    };
    let enter = async |jobs: &MergeCommand| {
        let (parent, erasure) = (cluster.ledger(0).head(), Revised::of(jobs).map(Erasure::Revised));
        cluster
            .merge(&MergeCommand { parent, schema: cluster.first_schema, erasure, ..Default::default() })
            .await
    };
    let refusal = async |jobs: &MergeCommand| enter(jobs).await.map(drop).unwrap_err().to_string();
    // The batch rests, so the revision has to apply this list.
    withdraw_patient(&cluster, "late", 2).await;
    let last = last_order(&cluster).await;
    assert!(sign(1, &last).await.is_err(), "the folder of its jobs is in an entry");
    let first =
        cluster.step(&MergeCommand { after: None, nonce: 1, ..last.clone() }, 0).await.unwrap().unwrap();
    assert!(refusal(&first).await.contains("before its last job"));
    sign(1, &enter(&last).await.unwrap()).await.unwrap();
    let mut altered = last.clone();
    altered.after.as_mut().unwrap().commitments[0][0].reverse();
    assert!(refusal(&altered).await.contains("not made here"));

    withdraw_patient(&cluster, "last", 3).await;
    assert!(refusal(&last).await.contains("have changed since it began"));
    let moved = MergeCommand { parent: cluster.ledger(0).head(), ..last.clone() };
    assert!(refusal(&moved).await.contains("not made here"));
    assert!(cluster.step(&last, 1).await.is_err());
}
