//! Withdrawn patients, under a cheating proposer or hospital and failing parties.

use trefoil_client::audit::{Seen, audit};
use trefoil_client::files::Action;
use trefoil_client::retention::RetentionClient;
use trefoil_protocol::approval::Basis;
use trefoil_protocol::query::{self, Ask, Reading};
use trefoil_store::upload::{self, Failure, Reply};
use trefoil_store::{Batch, BatchName, Lists, Snapshot, decode};
use trefoil_wire::{Endpoint, PARTIES, Role, Service, rpc};

use super::cluster::Cluster;
use super::{LONG, posing_as};
use crate::ledger::merge::{MergeCommand, OwnCommitments};
use crate::ledger::parties::Request;
use crate::ledger::rewrite::Rewrite;
use crate::testing::eventually;

async fn loaded() -> Cluster {
    let cluster = Cluster::start();
    for hospital in [1, 2] {
        cluster.upload_tables(hospital, "first", [&[1, 2, 2, 3], &[]]).await.unwrap();
    }
    cluster
}

fn rewritten(log: &[Snapshot]) -> impl Iterator<Item = &(BatchName, Vec<trefoil_store::Dataset>)> {
    log.iter().flat_map(|snapshot| &snapshot.change.rewrites.batches)
}

#[tokio::test]
async fn nothing_of_a_withdrawn_patient_stays_on_a_disk_whichever_party_restarts() {
    for party in 0..PARTIES {
        let cluster = loaded().await;
        let others = cluster.newest(0).await.change.added[0].folder();
        cluster.list(1, "list", Action::WithdrawPatients, &[2, 9]).await.unwrap();
        cluster.kill_party(party);
        cluster.start_party(party);
        cluster.erase(1, "list", &[2, 9]).await.unwrap();

        let log = cluster.log(0).await;
        let [(_, raw)] = Vec::from_iter(rewritten(&log))[..] else { panic!("one batch is rewritten once") };
        let timeline = &log.last().unwrap().manifest.datasets[0];
        assert_eq!(cluster.first_column(0, &raw[0]).await, [1, 3]);
        assert_eq!(cluster.first_column(0, timeline).await, [1, 1, 2, 2, 3, 3]);
        cluster.await_folders(vec![others, raw[0].folder, timeline.folder]).await;
    }
}

#[tokio::test]
async fn a_cheating_proposer_cannot_drop_a_list_early_or_rewrite_what_it_likes() {
    let cluster = loaded().await;
    // The real proposer cannot rewrite a batch that has lost a share, and so never completes the list.
    let batch = cluster.log(0).await[0].change.added[0].clone();
    let lost = batch.manifest.datasets[0].object(0, 1);
    (0..2).for_each(|party| std::fs::remove_file(cluster.path(party, &format!("store/{lost}"))).unwrap());
    let list = cluster.list(1, "list", Action::WithdrawPatients, &[2]).await.unwrap().receipt.name;

    let parent = cluster.newest(0).await.position();
    let unknown = BatchName { hospital: 1, name: "unknown".into() };
    for (nonce, rewrite) in (0..).zip([
        Rewrite::Complete(vec![list.clone()]),
        Rewrite::Complete(vec![batch.name.clone()]),
        Rewrite::Batches(vec![list]),
        Rewrite::Batches(vec![unknown]),
        Rewrite::Batches(vec![batch.name.clone(); 2]),
        Rewrite::Retained(parent.number),
    ]) {
        let (schema, rewrite) = (cluster.first_schema, Some(rewrite));
        let (pending_changes, anew, packs, time_s) = Default::default();
        let order = MergeCommand { parent, pending_changes, schema, anew, packs, rewrite, time_s, nonce };
        let (client, merge) = (posing_as(&cluster, 0, 2), Request::Merge { order: order.clone(), round: 0 });
        let refusal = loop {
            match client.call(&merge, LONG).await.unwrap() {
                Ok(reply) => assert_eq!(decode::<Option<OwnCommitments>>(&reply), Some(None)),
                Err(failure) => break failure,
            }
        };
        assert!(refusal.to_string().contains("a rewrite was proposed"), "{refusal}");
        assert!(client.call(&Request::Sign { order, commitments: Vec::new() }, LONG).await.unwrap().is_err());
    }

    // Its hospital can still get rid of the batch, and the list is applied to all that stays.
    trefoil_client::upload::withdraw(&cluster.hospitals[&1], "first").await.unwrap();
    eventually(async || !cluster.newest(0).await.change.rewrites.completed.is_empty()).await;
}

#[tokio::test]
async fn a_hospital_cannot_pass_rows_off_as_a_list_or_take_a_list_back() {
    let cluster = loaded().await;
    let rows = cluster.log(0).await[0].change.added[0].clone();
    cluster.erase(1, "list", &[2]).await.unwrap();
    let list = cluster.log(0).await[2].change.added[0].clone();
    let renamed = |batch: &Batch, name: String, lists, replaces: &[&Batch]| {
        let mut batch = Batch { name: BatchName { hospital: 1, name }, ..batch.clone() };
        batch.extension.lists = lists;
        batch.extension.replaces = replaces.iter().map(|old| old.name.name.clone()).collect();
        let folder = batch.folder();
        batch.manifest.datasets.iter_mut().for_each(|dataset| dataset.folder = folder);
        batch
    };
    let of_patients = || format!("{}other", BatchName::OF_PATIENTS);
    let endpoint = Endpoint::client(&cluster.hospitals[&1]).unwrap();
    let party = rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, 1, Service::Storage);
    for batch in [
        renamed(&rows, of_patients(), Some(Lists::Patients), &[]),
        renamed(&list, "other".into(), Some(Lists::Deletions), &[]),
        renamed(&list, "other".into(), None, &[]),
        renamed(&list, of_patients(), Some(Lists::Patients), &[&rows]),
        renamed(&rows, "other".into(), None, &[&list]),
    ] {
        let reply = party.call(&upload::Request::Submit(batch), LONG).await.unwrap();
        assert!(matches!(reply, Err(Failure::Refused(_))), "{reply:?}");
    }
}

/// The budget counts what the audit log takes for one query once. A hospital that works with the researcher could
/// otherwise turn one paid request into a new answer with each patient that it withdraws.
#[tokio::test]
async fn a_request_is_another_query_once_its_snapshot_has_been_rewritten() {
    let cluster = loaded().await;
    let [researcher, auditor] = [Role::Researcher("ada".into()), Role::Auditor("eve".into())]
        .map(|role| cluster.keys.profile(role).unwrap());
    RetentionClient::new(&researcher).unwrap().keep(2, 1, "ada").await.unwrap();
    let sql = "SELECT COUNT(*) FROM visits".into();
    let request = query::Request { nonce: Default::default(), sql, reading: Reading::Retained(2) };
    let ask = async |party| {
        let endpoint = Endpoint::client(&researcher).unwrap();
        let mut channel = endpoint.connect_coordinator(party, Service::Query).await.unwrap();
        channel.sender.post(&Ask::Submit(request.clone(), request.sign(&researcher.key), Basis::SelfService));
        while !matches!(channel.receiver.recv_within(LONG).await.unwrap(), query::Reply::Admitted(_)) {}
    };
    let logged = async |count| audit(&auditor, &Seen::default()).await.unwrap().queries.len() == count;
    ask(0).await;
    cluster.erase(1, "list", &[2]).await.unwrap();
    ask(1).await;
    ask(2).await;
    eventually(async || logged(2).await).await;
}

#[tokio::test]
async fn a_withdrawal_needs_no_other_hospitals_batches() {
    let cluster = Cluster::start();
    let others = Vec::from_iter(100..200);
    cluster.upload_tables(2, "others", [&others, &[]]).await.unwrap();
    let lost = cluster.newest(0).await.change.added[0].manifest.datasets[0].object(0, 1);
    cluster.upload_tables(1, "stays", [&[1, 150], &[]]).await.unwrap();
    cluster.upload_tables(1, "leaves", [&[2, 150], &[]]).await.unwrap();
    (0..2).for_each(|party| std::fs::remove_file(cluster.path(party, &format!("store/{lost}"))).unwrap());

    trefoil_client::upload::withdraw(&cluster.hospitals[&1], "leaves").await.unwrap();
    let mut right = [&others[..], &[1, 150]].concat();
    right.sort();
    assert_eq!(cluster.first_column(0, &cluster.newest(0).await.manifest.datasets[0]).await, right);
}
