//! Shares that cannot be read, and shares that both their holders have lost.

use std::os::unix::net::UnixListener;

use trefoil_client::query::{detach, run};
use trefoil_client::retention::RetentionClient;
use trefoil_client::upload::list_batches_against;
use trefoil_node::Timers;
use trefoil_protocol::status::Losses;
use trefoil_store::{ObjectId, holders_of};
use trefoil_wire::Role;

use super::*;

fn file_of(cluster: &Cluster, party: usize, id: &ObjectId) -> std::path::PathBuf {
    cluster.path(party, &format!("store/{id}"))
}

/// Flips the last bit of an object at both its holders.
pub(super) fn spoil(cluster: &Cluster, id: &ObjectId) {
    cluster.harm(|| {
        for file in holders_of(id.share).map(|party| file_of(cluster, party, id)) {
            let mut bytes = fs::read(&file).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            fs::write(file, bytes).unwrap();
        }
    });
}

async fn upload_raw(cluster: &Cluster, hospital: u32, person: u64) -> Batch {
    cluster.upload(hospital, "night", &[person]).await.unwrap();
    cluster.newest(0).await.change.added[0].clone()
}

async fn losses(cluster: &Cluster, party: usize) -> Losses {
    let endpoint = Endpoint::client(&cluster.hospitals[&1]).unwrap();
    Status::ask(&endpoint, party, LONG).await.map(|status| status.losses).unwrap_or_default()
}

/// Restarts all three, of which parties 1 and 2 have lost these folders.
fn lose(cluster: &Cluster, folders: &[Folder]) {
    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    for (party, folder) in [1, 2].into_iter().flat_map(|party| folders.iter().map(move |it| (party, it))) {
        fs::remove_dir_all(cluster.path(party, &format!("store/{folder}"))).unwrap();
    }
    (0..PARTIES).for_each(|party| cluster.start_party(party));
}

#[tokio::test]
async fn a_lost_batch_gets_no_receipt_until_its_hospital_has_sent_it_again() {
    let cluster = Cluster::start();
    let first = cluster.upload(1, "night", &[1]).await.unwrap();
    let (old, profile) = (cluster.newest(0).await.change.added[0].clone(), &cluster.hospitals[&1]);
    spoil(&cluster, &old.manifest.datasets[0].object(0, 1));
    let listed = list_batches_against(profile, std::slice::from_ref(&first)).await.unwrap();
    assert_eq!((listed.acknowledged.len(), listed.lost), (0, vec![first.receipt.clone()]));
    assert_eq!(losses(&cluster, 1).await.batches, std::slice::from_ref(&old.name));
    assert!(matches!(cluster.upload(1, "night", &[2]).await, Err(Failure::Refused(_))));

    assert_eq!(cluster.upload(1, "night", &[1]).await.unwrap().receipt, first.receipt);
    let newest = cluster.newest(0).await;
    cluster.await_folders(vec![newest.change.added[0].folder(), newest.manifest.datasets[0].folder]).await;
    assert_eq!(list_batches(profile).await.unwrap().len(), 1);
    assert!(losses(&cluster, 1).await.batches.is_empty());
    // A withdrawal reads the new shares.
    cluster.upload(2, "other", &[2]).await.unwrap();
    withdraw(&cluster.hospitals[&2], "other").await.unwrap();
    cluster.assert_holds(&[1]).await;
    withdraw(profile, "night").await.unwrap();
    cluster.await_folders(Vec::new()).await;
}

#[tokio::test]
async fn hospitals_bring_a_network_back_one_by_one_from_backups_of_different_ages() {
    let cluster = Cluster::start();
    let (one, two) = (upload_raw(&cluster, 1, 1).await, upload_raw(&cluster, 2, 2).await);
    lose(&cluster, &[one.folder(), two.folder(), cluster.newest(0).await.manifest.datasets[0].folder]);
    for hospital in [1, 2] {
        cluster.upload(hospital, "night", &[hospital.into()]).await.unwrap();
    }
    cluster.await_settled(|it| it.change.added.is_empty()).await;
    cluster.assert_holds(&[1, 2]).await;
}

#[tokio::test]
async fn a_lost_snapshot_gets_no_lease_though_it_is_the_newest() {
    let cluster = Cluster::start();
    let batch = upload_raw(&cluster, 1, 1).await;
    let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
    lose(&cluster, &[batch.folder(), cluster.newest(0).await.manifest.datasets[0].folder]);
    cluster.await_first_coordinators();
    let retention = RetentionClient::new(&ada).unwrap();
    eventually(async || {
        retention.keep(1, 1).await.expect_err("it is kept").to_string().contains("have lost it")
    })
    .await;
    assert!(retention.leases().await.unwrap().is_empty());
}

#[tokio::test]
async fn a_detached_query_on_a_lost_snapshot_ends() {
    let cluster = Cluster::start();
    upload_raw(&cluster, 1, 1).await;
    let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
    // So the query cannot end first.
    cluster.kill_node(0, "worker");
    let ticket = detach(&ada, "SELECT SUM(person) FROM visits", None).await.unwrap();
    lose(&cluster, &[cluster.newest(0).await.manifest.datasets[0].folder]);
    cluster.await_first_coordinators();
    let retention = RetentionClient::new(&ada).unwrap();
    let fetched = tokio::time::timeout(2 * LONG, retention.fetch(ticket, drop)).await.expect("it hangs");
    let error = fetched.err().unwrap().to_string();
    assert!(error.contains("must be asked again") && error.contains("lost it"), "{error}");
}

#[tokio::test]
async fn sound_shares_are_not_replaced() {
    let cluster = Cluster::start();
    let old = upload_raw(&cluster, 1, 1).await;
    let mut batch = Batch { nonce: Digest([7; 32]), ..old.clone() };
    let folder = batch.folder();
    batch.manifest.datasets.iter_mut().for_each(|dataset| dataset.folder = folder);
    let endpoint = Endpoint::client(&cluster.hospitals[&1]).unwrap();
    let client = rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, 1, Service::Storage);
    let request = upload::Request::Resend { batch, lost: old.folder() };
    eventually(async || match client.call(&request, LONG).await.unwrap() {
        Ok(Reply::Noted) => false,
        Err(failure) if failure.to_string().contains("not known to be lost") => true,
        other => panic!("{other:?}"),
    })
    .await;
}

#[tokio::test]
async fn the_withdrawal_of_a_lost_batch_waits_for_that_of_the_other() {
    let cluster = Cluster::start();
    upload_raw(&cluster, 3, 3).await;
    let (one, two) = (upload_raw(&cluster, 1, 1).await, upload_raw(&cluster, 2, 2).await);
    lose(&cluster, &[one.folder(), two.folder()]);
    let failure = withdraw(&cluster.hospitals[&1], "night").await.unwrap_err();
    assert!(
        matches!(&failure, Failure::Unavailable(why) if why.contains(&two.name.to_string())),
        "{failure}"
    );
    cluster.upload(4, "meanwhile", &[4]).await.unwrap();
    withdraw(&cluster.hospitals[&2], "night").await.unwrap();
    cluster.assert_holds(&[3, 4]).await;
}

#[tokio::test]
async fn a_kept_snapshot_that_is_lost_is_refused_and_named() {
    let cluster = Cluster::start();
    upload_raw(&cluster, 1, 1).await;
    let researcher = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
    RetentionClient::new(&researcher).unwrap().keep(1, 30).await.unwrap();
    let kept = cluster.newest(0).await.manifest.datasets[0].folder;
    upload_raw(&cluster, 2, 2).await;
    lose(&cluster, &[kept]);
    for party in [1, 2] {
        eventually(async || losses(&cluster, party).await.snapshots == [1]).await;
    }
    let error = run(&researcher, "SELECT COUNT(*) FROM visits", Some(1), drop).await.map(drop).unwrap_err();
    assert!(error.to_string().contains("snapshot 1 is lost"), "{error}");
    let listed = RetentionClient::new(&researcher).unwrap().unreadable().await.unwrap();
    assert!(listed[&1].to_string().contains("snapshot 1 is lost"), "{listed:?}");
}

#[tokio::test]
async fn a_waiting_object_whose_planes_are_damaged_at_both_holders_is_sent_again() {
    let cluster = Cluster::start();
    cluster.kill_node(2, "worker");
    let files = |party| files_under(&cluster.path(party, "store/uploads"));
    let is_whole = |file: &std::path::PathBuf| file.file_name().unwrap().len() == 64;
    tokio::select! {
        () = async { loop { cluster.upload(1, "night", &[1]).await.unwrap_err(); } } => {}
        () = eventually(async || (0..PARTIES).all(|it| files(it).into_iter().filter(is_whole).count() == 4)) => {}
    }
    // The share that is written out. Its header stays sound.
    let largest = files(1).into_iter().max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    cluster.harm(|| {
        for file in (0..PARTIES).flat_map(files).filter(|file| file.file_name() == largest.file_name()) {
            let mut bytes = fs::read(&file).unwrap();
            let half = bytes.len() - 16;
            bytes[half..].iter_mut().for_each(|byte| *byte ^= 0xff);
            fs::write(file, bytes).unwrap();
        }
    });
    cluster.start_node(2, "worker");
    cluster.upload(1, "night", &[1]).await.unwrap();
    cluster.assert_holds(&[1]).await;
}

#[tokio::test]
async fn the_scrub_repairs_what_cannot_be_read_and_goes_on_past_what_it_cannot_repair() {
    let cluster = Cluster::start_with_timers(Timers { first_scrub_s: 1, scrub_s: 1, ..Timers::DEFAULT });
    let raw = upload_raw(&cluster, 1, 1).await.manifest.datasets[0].object(0, 2);
    let timeline = cluster.newest(0).await.manifest.datasets[0].object(0, 1);
    // The scrub comes to the timeline first, and the other holder of that share is away.
    cluster.kill_party(0);
    cluster.harm(|| {
        for id in [timeline, raw] {
            // Opening a socket fails, as reading a bad sector does.
            let socket = cluster.path(1, "socket");
            UnixListener::bind(&socket).and_then(|_| fs::rename(&socket, file_of(&cluster, 1, &id))).unwrap();
        }
    });
    eventually(async || cluster.shares(1).get(&raw).await.is_ok()).await;
    cluster.start_party(0);
    eventually(async || cluster.shares(1).get(&timeline).await.is_ok()).await;
}

#[tokio::test]
async fn a_timeline_that_is_lost_at_every_try_ends_the_upload() {
    let cluster = Cluster::start();
    cluster.upload(1, "empty", &[]).await.unwrap();
    // The workers of both holders of a share see all of their stores but the timelines, which they write elsewhere.
    for party in [1, 2] {
        let (store, elsewhere) = (cluster.path(party, "store"), cluster.path(party, "elsewhere"));
        for folder in [&store.join("uploads"), &store.join("scratch"), &elsewhere.join("store/timelines")] {
            fs::create_dir_all(folder).unwrap();
        }
        for entry in fs::read_dir(&store).unwrap().map(Result::unwrap) {
            _ = std::os::unix::fs::symlink(entry.path(), elsewhere.join("store").join(entry.file_name()));
        }
        cluster.kill_node(party, "worker");
        cluster.start_with(party, "worker", cluster.keys.worker(party, 2, 256, &elsewhere).unwrap());
    }
    let ended = tokio::time::timeout(2 * LONG, cluster.upload(1, "night", &[1])).await.expect("it hangs");
    assert!(matches!(ended, Err(Failure::Unavailable(_))), "{ended:?}");
}

#[tokio::test]
async fn a_list_that_waits_for_a_silent_holder_ends() {
    let cluster = Cluster::start();
    let raw = upload_raw(&cluster, 1, 1).await.manifest.datasets[0].object(0, 1);
    let (ledger, endpoint) = (cluster.ledger(1), Endpoint::client(&cluster.hospitals[&1]).unwrap());
    let client = rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, 1, Service::Storage);
    let list = async || client.call(&upload::Request::List(None), LONG).await.unwrap();
    // A client connects only while all three parties answer.
    eventually(async || matches!(list().await, Ok(Reply::Receipts(_)))).await;
    cluster.kill_party(0);
    fs::write(file_of(&cluster, 1, &raw), "").unwrap();
    eventually(async || list().await.is_err()).await;
    // The next try takes its time, as one does that waits for a timeout. The hospital must not take that for progress.
    let _slow = ledger.custodian.lock().await;
    assert!(matches!(list().await, Err(Failure::Unavailable(_))));
}

#[tokio::test]
async fn a_party_reports_only_what_its_store_lacks_now() {
    let cluster = Cluster::start();
    cluster.upload(1, "base", &[1]).await.unwrap();
    let ledger = cluster.ledger(1);
    cluster.kill_node(1, "coordinator");
    let timelines = ledger.newest_known().manifest.datasets;
    let id = timelines[0].object(0, 1);
    // A backup has been put in its place since.
    ledger.repair.lost.lock().insert(id);
    assert!(!ledger.repair.has_still_lost(&timelines).await && !ledger.repair.lacks_newest().await.unwrap());
    fs::remove_file(file_of(&cluster, 1, &id)).unwrap();
    assert!(ledger.repair.lacks_newest().await.unwrap());
}

#[tokio::test]
async fn an_upload_does_not_fail_with_a_merge_anew_that_took_it_along() {
    let cluster = Cluster::start();
    spoil(&cluster, &upload_raw(&cluster, 1, 1).await.manifest.datasets[0].object(0, 1));
    let (remerged, uploaded) = remerge_while_waiting(&cluster, 1, cluster.upload(2, "night", &[2])).await;
    // And not only when its job has stood still for long enough, four times over.
    assert!(remerged.is_err_and(|failure| failure.to_string().contains("are lost")));
    uploaded.unwrap();
    cluster.assert_holds(&[1, 2]).await;
}
