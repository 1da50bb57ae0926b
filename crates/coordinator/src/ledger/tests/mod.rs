//! The ledger of three real parties, under honest and cheating callers and failing disks.

mod bounds;
pub mod cluster;
mod corrections;
mod deletion;
mod deposits;
mod erasure;
mod failed_splice;
pub(super) mod histories;
mod kept;
mod leftovers;
mod log;
mod losses;
mod many_batches;
mod matches;
mod one_partys_word;
mod preconditions;
mod progress;
mod refreshes;
mod results;
mod revisions;
mod schemas;
pub(super) mod sequence;
mod starts;
mod unique_keys;

use std::fs;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Cluster, HOSPITALS};
use futures::future::try_join_all;
use trefoil_bits::Plane;
use trefoil_client::upload::{list_batches, withdraw};
use trefoil_protocol::status::Status;
use trefoil_store::upload::{self, Failure, Part, Reply};
use trefoil_store::{
    Batch, BatchName, ChunkSize, Dataset, Digest, Folder, Manifest, Object, decode, shares_of,
};
use trefoil_wire::{Endpoint, PARTIES, Service, rpc};

use super::intake::{PendingChange, Stage};
use super::merge::{MergeCommand, Step};
use super::parties::Request;
use crate::audit::now_s;
use crate::testing::eventually;

const LONG: Duration = Duration::from_secs(60);

/// Asks for a merge anew once `changes` to so many batches are ready, and wait for a hospital that is still preparing.
async fn remerge_while_waiting<T>(
    cluster: &Cluster,
    batches: usize,
    changes: impl Future<Output = T>,
) -> (Result<u64, Failure>, T) {
    let (ledger, after) = (cluster.ledger(0), cluster.newest(0).await.position().number);
    ledger.intake.announce(u64::MAX, true);
    let remerge = async {
        eventually(async || {
            ledger.intake.announce(u64::MAX, true);
            let pending = ledger.intake.subscribe();
            let pending = pending.borrow();
            let ready = pending.waiting.values().filter(|it| {
                matches!(it.stage, Stage::Admitted(_)) && !it.pending.is_settled_in(&ledger.log.history())
            });
            std::collections::BTreeSet::from_iter(ready.map(|it| it.pending.name())).len() == batches
        })
        .await;
        loop {
            match ledger.commit.clone().remerge(after).await.transpose() {
                // On a busy machine a worker may be suspected for a moment.
                Some(Err(failure)) if failure.to_string().contains("has no worker") => {}
                Some(ending) => return ending,
                None => {}
            }
        }
    };
    tokio::join!(remerge, changes)
}

#[tokio::test]
async fn a_name_is_added_once_and_replaced_timelines_go() {
    let cluster = Cluster::start();
    let people: Vec<Vec<u64>> =
        (1..=HOSPITALS).map(|k| (0..90).map(|i| i * u64::from(k)).collect()).collect();
    let uploads = (1..).zip(&people).map(|(hospital, people)| cluster.upload(hospital, "first", people));
    let acknowledged = try_join_all(uploads).await.unwrap();
    let again = cluster.upload(1, "first", &people[0]).await.unwrap();
    assert_eq!(again.receipt, acknowledged[0].receipt);
    assert!(matches!(cluster.upload(1, "first", &[5]).await, Err(Failure::Refused(_))));
    cluster.upload(1, "empty", &[]).await.unwrap();
    cluster.upload(1, "second", &[1000]).await.unwrap();

    let mut all = [people.concat(), vec![1000]].concat();
    all.sort();
    cluster.assert_holds(&all).await;
    let listed = list_batches(&cluster.hospitals[&1]).await.unwrap();
    assert!(listed.iter().map(|batch| &batch.receipt.name.name).eq(["first", "empty", "second"]));
    for party in 0..PARTIES {
        eventually(async || fs::read_dir(cluster.path(party, "store/timelines")).unwrap().count() == 1).await;
    }
}

#[tokio::test]
async fn a_withdrawn_batch_is_gone_from_the_snapshot_and_the_disks() {
    let cluster = Cluster::start();
    cluster.upload(1, "kept", &[1, 3]).await.unwrap();
    let kept = cluster.newest(0).await.change.added[0].folder();
    cluster.upload(2, "taken", &[2, 4]).await.unwrap();
    assert!(matches!(withdraw(&cluster.hospitals[&1], "taken").await, Err(Failure::Refused(_))));
    for _ in 0..2 {
        withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    }
    cluster.assert_holds(&[1, 3]).await;
    cluster.await_folders(vec![kept, cluster.newest(0).await.manifest.datasets[0].folder]).await;
    assert!(matches!(cluster.upload(2, "taken", &[2, 4]).await, Err(Failure::Refused(_))));

    withdraw(&cluster.hospitals[&1], "kept").await.unwrap();
    cluster.await_folders(Vec::new()).await;
    cluster.upload(1, "anew", &[7]).await.unwrap();
    cluster.assert_holds(&[7]).await;
}

#[tokio::test]
async fn an_interrupted_upload_goes_on_with_the_shares_that_were_sent() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let before = cluster.shares(0).folders().await.unwrap();
    let begun =
        async || cluster.shares(0).folders().await.unwrap().into_iter().find(|it| !before.contains(it));
    // With a whole party down no share would be sent at all. This one takes none, and answers otherwise.
    let (uploads, aside) = (cluster.path(2, "store/uploads"), cluster.path(2, "aside"));
    cluster.harm(|| fs::rename(&uploads, &aside).and_then(|()| fs::write(&uploads, "no folder"))).unwrap();
    tokio::select! {
        ended = cluster.upload(2, "second", &[2]) => panic!("{ended:?}"),
        () = eventually(async || begun().await.is_some()) => {}
    }
    let begun = begun().await;
    cluster.kill_party(2);
    fs::remove_file(&uploads).and_then(|()| fs::rename(&aside, &uploads)).unwrap();
    cluster.start_party(2);
    cluster.upload(2, "second", &[2]).await.unwrap();
    assert_eq!(Some(cluster.newest(0).await.change.added[0].folder()), begun);
    cluster.assert_holds(&[1, 2]).await;
    assert_eq!(fs::read_dir(cluster.work_folder()).unwrap().count(), 0);
}

#[tokio::test]
async fn a_late_reader_of_a_replaced_timeline_raises_no_alarm() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let old = cluster.newest(0).await;
    cluster.upload(1, "second", &[2]).await.unwrap();
    let new = cluster.newest(0).await;
    let batches = [&old, &new].map(|snapshot| snapshot.change.added[0].folder());
    cluster.await_folders([&batches[..], &[new.manifest.datasets[0].folder]].concat()).await;

    let worker = cluster.keys.worker(0, 1, 64, &cluster.path(0, "")).unwrap();
    let endpoint = Endpoint::node(&worker.network, &worker.credential, worker.shaping).unwrap();
    let repairer = rpc::Client::<_, Result<(), Failure>>::coordinator(&endpoint, 0, Service::Repair);
    let answer = repairer.call(&old.manifest.datasets[0].object(0, 0), LONG).await.unwrap();
    assert!(matches!(answer, Err(Failure::Unavailable(why)) if why.contains("has been replaced")));
}

#[tokio::test]
async fn a_cheating_hospital_is_refused_alone() {
    let cluster = Cluster::start();
    // Nodes that have only just started may ask a hospital to try again, which is no verdict.
    let verdict = async || loop {
        match send_ones(&cluster, 1, 1, 0).await {
            Failure::Unavailable(why) if why.contains("out of reach") => {}
            verdict => return verdict,
        }
    };
    let (as_itself, as_another, honest) = tokio::join!(
        async { tokio::time::timeout(LONG, verdict()).await.unwrap() },
        send_ones(&cluster, 1, 2, 0),
        cluster.upload(2, "x", &[9])
    );
    assert!(matches!(as_itself, Failure::Refused(why) if why.contains("breaks the schema's rules")));
    assert!(matches!(as_another, Failure::Refused(why) if why.contains("only as itself")));
    honest.unwrap();
    cluster.assert_holds(&[9]).await;
    let snapshot = cluster.newest(0).await;
    cluster
        .await_folders(vec![snapshot.change.added[0].folder(), snapshot.manifest.datasets[0].folder])
        .await;
}

/// Uploads well-formed shares of a batch in which every bit is set, and returns how that ends.
pub async fn send_ones(cluster: &Cluster, sender: u32, hospital: u32, name: u64) -> Failure {
    send_ones_to(&[0, 1, 2], cluster, sender, hospital, name).await
}

fn batch_of_ones(cluster: &Cluster, hospital: u32, name: u64) -> (upload::Request, Vec<Object>) {
    batch_of_ones_with(cluster, BatchName { hospital, name: name.to_string() }, Digest::default())
}

fn batch_of_ones_with(cluster: &Cluster, name: BatchName, nonce: Digest) -> (upload::Request, Vec<Object>) {
    let sizes = trefoil_ingest::batch_sizes(&cluster.schema, &[16, 16]).unwrap();
    let (mut objects, mut datasets) = (Vec::new(), Vec::new());
    for (table_group, extent) in cluster.schema.table_groups.iter().zip(&sizes.table_groups) {
        let size = ChunkSize { planes: table_group.layout.batch_planes, rows: extent.len };
        let ones = vec![Plane::filled(size.rows, true); size.planes];
        let shares = [0, 1, 2].map(|share| Object::from_planes(share, &[share as u8; 32], &ones));
        let chunks = vec![shares.each_ref().map(Object::commitment)];
        datasets.push(Dataset { folder: name.folder(&nonce), size, chunks });
        objects.extend(shares);
    }
    let manifest = Manifest::new(cluster.first_schema, sizes, datasets);
    (
        upload::Request::SubmitAt(
            Batch {
                name,
                content: nonce,
                nonce,
                manifest,
                table_macs: Vec::new(),
                replaces: None,
                kind: Default::default(),
                ..Batch::default()
            },
            Default::default(),
            None,
        ),
        objects,
    )
}

async fn send_ones_to(
    parties: &[usize],
    cluster: &Cluster,
    sender: u32,
    hospital: u32,
    name: u64,
) -> Failure {
    let (submit, objects) = batch_of_ones(cluster, hospital, name);
    submit_to(parties, cluster, sender, &submit, &objects).await.unwrap_err()
}

/// Repeats `submit` and sends what is missing of the `objects`, until all these parties have given their receipts.
async fn submit_to(
    parties: &[usize],
    cluster: &Cluster,
    sender: u32,
    submit: &upload::Request,
    objects: &[Object],
) -> Result<(), Failure> {
    let endpoint = Endpoint::client(&cluster.hospitals[&sender]).unwrap();
    let converse = async |party| -> Result<(), Failure> {
        let client =
            rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, party, Service::Storage);
        loop {
            let Ok(reply) = client.call(submit, LONG).await else { continue };
            let missing = match reply? {
                Reply::Missing(missing) => missing,
                Reply::Added(..) => return Ok(()),
                _ => continue,
            };
            for object in missing {
                let found = objects.iter().find(|it| it.commitment() == object.commitment);
                let bytes = found.map(|it| it.bytes().clone()).unwrap_or_default();
                client
                    .call(&upload::Request::Put(Part { object, offset: 0, bytes, last: true }), LONG)
                    .await??;
            }
        }
    };
    try_join_all(parties.iter().copied().map(converse)).await.map(drop)
}

#[tokio::test]
async fn each_part_that_follows_one_which_the_store_has_refused_is_told_why() {
    let cluster = Cluster::start();
    let (submit, objects) = batch_of_ones(&cluster, 1, 0);
    let endpoint = Endpoint::client(&cluster.hospitals[&1]).unwrap();
    let client = rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, 2, Service::Storage);
    let Ok(Ok(Reply::Missing(missing))) = client.call(&submit, LONG).await else {
        panic!("it wants no shares")
    };
    // No file can be made below a file.
    let folder = cluster.path(2, &format!("store/{}", missing[0].folder));
    fs::create_dir_all(folder.parent().unwrap()).and_then(|()| fs::write(&folder, "")).unwrap();
    // An object comes twice if a part of an earlier offer arrives after the next offer.
    for object in [missing[0], missing[1], missing[0]] {
        let bytes = objects.iter().find(|it| it.commitment() == object.commitment).unwrap().bytes().clone();
        let reply =
            client.call(&upload::Request::Put(Part { object, offset: 0, bytes, last: true }), LONG).await;
        let why = reply.unwrap().err().unwrap().to_string();
        assert!(why.contains("its store"), "{why}");
    }
}

#[tokio::test]
async fn paused_uploaders_do_not_hold_up_their_hospital() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let (endpoint, submit) =
        (Endpoint::client(&cluster.hospitals[&1]).unwrap(), batch_of_ones(&cluster, 1, 0).0);
    let begin = async || {
        let client = rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, 2, Service::Storage);
        let Reply::Missing(missing) = client.call(&submit, LONG).await.ok()?.ok()? else { return None };
        for &object in &missing[..upload::OBJECTS_IN_FLIGHT] {
            let part = Part { object, offset: 0, bytes: Bytes::new(), last: false };
            client.call(&upload::Request::Put(part), LONG).await.ok()?.ok()?;
        }
        Some(client)
    };
    let mut paused = Vec::new();
    while paused.len() < 4 {
        paused.extend(begin().await);
    }
    let upload = tokio::time::timeout(2 * LONG, cluster.upload(1, "second", &[2]));
    upload.await.expect("it never had a turn").unwrap();
}

/// See journal/bugs/U25.
#[tokio::test]
async fn a_large_upload_waits_for_room_and_gets_that_of_a_paused_one() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let (endpoint, mut submit) =
        (Endpoint::client(&cluster.hospitals[&1]).unwrap(), batch_of_ones(&cluster, 1, 0).0);
    let upload::Request::SubmitAt(Batch { manifest, .. }, ..) = &mut submit else { unreachable!() };
    manifest.sizes = trefoil_ingest::batch_sizes(&cluster.schema, &[1 << 24, 16]).unwrap();
    let (extent, visits) = (manifest.sizes.table_groups[0], &mut manifest.datasets[0]);
    (visits.size.rows, visits.chunks) = (extent.len, visits.chunks.repeat(extent.chunks));
    let too_many = (512 << 20) / (5 * visits.size.object_bytes());
    let connect = || rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, 2, Service::Storage);
    let (clients, has_waited) =
        (Vec::from_iter((0..too_many).map(|_| connect())), &std::cell::Cell::new(false));
    // Each stays connected, and sends nothing.
    let begin = async |client: &rpc::Client<_, Result<Reply, Failure>>| {
        let began = std::time::Instant::now();
        while !matches!(client.call(&submit, LONG).await.unwrap().unwrap(), Reply::Missing(_)) {}
        has_waited.set(has_waited.get() || began.elapsed() > Duration::from_secs(5));
    };
    futures::future::join_all(clients.iter().map(begin)).await;
    assert!(has_waited.get(), "{too_many} uploads had room at once");
}

#[tokio::test]
async fn no_party_is_lent_the_third_share() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let snapshot = cluster.newest(0).await;
    for (asker, holder) in (0..PARTIES).flat_map(|asker| [1, 2].map(|step| (asker, (asker + step) % PARTIES)))
    {
        let (client, mut lent_objects) = (posing_as(&cluster, asker, holder), 0);
        for dataset in snapshot.manifest.datasets.iter().chain(&snapshot.change.added[0].manifest.datasets) {
            for (share, object) in dataset.objects_of_party(holder) {
                let reply = client.call(&Request::Fetch { object, offset: 0 }, LONG).await.unwrap();
                let lent = reply.ok().and_then(|bytes| decode::<Option<Bytes>>(&bytes).unwrap());
                assert_eq!(lent.is_some(), shares_of(asker).contains(&share));
                lent_objects += u64::from(lent.is_some());
            }
        }
        let status = Status::ask(&Endpoint::client(&cluster.hospitals[&1]).unwrap(), holder, LONG).await;
        assert_eq!(status.unwrap().lent_objects[asker], lent_objects);
    }
}

#[tokio::test]
async fn a_cheating_proposer_gets_no_merge_and_no_signature() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let snapshot = cluster.newest(0).await;
    let batch = snapshot.change.added[0].clone();
    let renamed = Batch { name: BatchName { hospital: 1, name: "copy".into() }, ..batch.clone() };
    // No hospital has asked for any of these: a withdrawal, the same batch again, or a copy of it.
    for pending in [
        PendingChange::Withdraw(batch.name.clone()),
        PendingChange::Add(batch.into()),
        PendingChange::Add(renamed.into()),
    ] {
        for (parent, follower) in [snapshot.position(), snapshot.parent].into_iter().zip([1, 2]) {
            let order = MergeCommand {
                parent,
                pending_changes: vec![pending.digest()],
                schema: cluster.first_schema,
                ..Default::default()
            };
            let client = posing_as(&cluster, 0, follower);
            let merge = Request::Merge { order: order.clone(), round: 0 };
            while let Ok(reply) = client.call(&merge, LONG).await.unwrap() {
                assert_eq!(decode::<Option<Step>>(&reply), Some(None));
            }
            assert!(client.call(&Request::Sign { order, time_s: now_s() }, LONG).await.unwrap().is_err());
        }
    }
    let out_of_turn = posing_as(&cluster, 1, 2).call(&Request::Learn, LONG).await.unwrap();
    assert!(matches!(out_of_turn, Err(Failure::Refused(_))));
}

#[tokio::test]
async fn a_cheating_proposer_cannot_have_signed_shares_deleted() {
    let cluster = Cluster::start();
    cluster.upload(1, "kept", &[1]).await.unwrap();
    let name = cluster.upload(2, "taken", &[2]).await.unwrap().receipt.name;
    let endpoint = Endpoint::client(&cluster.hospitals[&2]).unwrap();
    let hospital =
        |party| rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, party, Service::Storage);
    // While an upload is announced, the real proposer waits.
    let proposer = hospital(0);
    proposer.call(&upload::Request::Announce, LONG).await.unwrap().unwrap();
    let announcing = async {
        while proposer.call(&upload::Request::Announce, LONG).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let (parent, withdrawal) = (
        cluster.newest(0).await.position(),
        upload::Request::WithdrawAt(name.name.clone(), Default::default()),
    );
    let order = MergeCommand {
        parent,
        pending_changes: vec![PendingChange::Withdraw(name).digest()],
        schema: cluster.first_schema,
        ..Default::default()
    };
    let merge = Request::Merge { order: order.clone(), round: 0 };
    let cheating = async {
        for party in 0..PARTIES {
            _ = hospital(party).call(&withdrawal, LONG).await.unwrap();
        }
        let sign = Request::Sign { order: cluster.merge(&order).await.unwrap(), time_s: now_s() };
        let (follower, signed) = (posing_as(&cluster, 0, 1), cluster.shares(1).folders().await.unwrap());
        let abandon = Request::Abandon(order.clone());
        for request in [&sign, &abandon, &merge, &abandon] {
            follower.call(request, LONG).await.unwrap().unwrap();
        }
        let newest = |folders: Vec<Folder>| folders.into_iter().max();
        assert_eq!(newest(cluster.shares(1).folders().await.unwrap()), newest(signed));
    };
    tokio::select! {
        () = cheating => {}
        () = announcing => panic!("the proposer is gone"),
    }
}

/// A line to `party`'s coordinator, with the credentials of `asker`'s.
fn posing_as(cluster: &Cluster, asker: usize, party: usize) -> rpc::Client<Request, Result<Bytes, Failure>> {
    let config = cluster.keys.coordinator(asker, 0, Path::new("")).unwrap();
    let endpoint = Endpoint::node(&config.network, &config.credential, config.shaping).unwrap();
    rpc::Client::coordinator(&endpoint, party, Service::Storage)
}

#[tokio::test]
async fn a_party_that_has_lost_everything_is_rebuilt() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1, 2]).await.unwrap();
    for party in 0..PARTIES {
        cluster.kill_party(party);
        fs::remove_dir_all(cluster.path(party, "")).unwrap();
        cluster.start_party(party);
        cluster.upload(1, "first", &[1, 2]).await.unwrap();
        cluster.assert_holds(&[1, 2]).await;
    }
    cluster.upload(2, "second", &[3]).await.unwrap();
    withdraw(&cluster.hospitals[&2], "second").await.unwrap();
    cluster.assert_holds(&[1, 2]).await;
}

#[tokio::test]
async fn an_old_catalog_catches_up_and_deletes_nothing() {
    let cluster = Cluster::start();
    let mut people = vec![0];
    cluster.upload(1, "0", &people).await.unwrap();
    for party in 0..PARTIES {
        let (catalog, old) = (cluster.path(party, "catalog"), cluster.path(party, "old"));
        cluster.kill_party(party);
        fs::create_dir(&old).unwrap();
        files_under(&catalog)
            .iter()
            .for_each(|it| _ = fs::copy(it, old.join(it.file_name().unwrap())).unwrap());
        for goes_back in [true, false] {
            cluster.start_party(party);
            let person = people.len() as u64;
            cluster.upload(1, &person.to_string(), &[person]).await.unwrap();
            people.push(person);
            if goes_back {
                cluster.kill_party(party);
                fs::remove_dir_all(&catalog).and_then(|()| fs::rename(&old, &catalog)).unwrap();
            }
        }
        cluster.assert_holds(&people).await;
    }
}

#[tokio::test]
async fn damage_is_repaired_when_read_and_the_rest_by_the_scrub() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1, 2]).await.unwrap();
    let raw = cluster.newest(0).await.change.added[0].clone();
    cluster.kill_party(1);
    for file in files_under(&cluster.path(1, "store")) {
        fs::write(&file, fs::read(&file).unwrap().iter().map(|byte| byte ^ 0x10).collect::<Vec<_>>())
            .unwrap();
    }
    cluster.start_party(1);
    cluster.upload(1, "second", &[3]).await.unwrap();
    cluster.assert_holds(&[1, 2, 3]).await;
    for (_, id) in raw.manifest.datasets.iter().flat_map(|dataset| dataset.objects_of_party(1)) {
        eventually(async || cluster.shares(1).get(&id).await.is_ok()).await;
    }
}

#[tokio::test]
async fn a_raw_batch_that_vanishes_from_a_running_party_is_fetched_again() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let raw = cluster.newest(0).await.change.added[0].clone();
    cluster.lose(&[(1, "store/uploads")]);
    cluster.upload(2, "second", &[2]).await.unwrap();
    for (_, id) in raw.manifest.datasets.iter().flat_map(|dataset| dataset.objects_of_party(1)) {
        eventually(async || cluster.shares(1).get(&id).await.is_ok()).await;
    }
}

#[tokio::test]
async fn an_upload_outlives_a_catalog_that_is_lost_during_its_merge() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let catalog = trefoil_store::catalog::open(cluster.path(0, "catalog").to_str().unwrap()).await.unwrap();
    let order = async || catalog.get("merge/order").await.unwrap();
    let earlier = order().await;
    let lose_catalog = async {
        eventually(async || order().await != earlier).await;
        cluster.kill_party(1);
        fs::remove_dir_all(cluster.path(1, "catalog")).unwrap();
        cluster.start_party(1);
    };
    tokio::join!(cluster.upload(2, "second", &[2]), lose_catalog).0.unwrap();
    cluster.assert_holds(&[1, 2]).await;
}

#[tokio::test]
async fn a_new_batch_that_two_parties_lose_is_sent_again() {
    let cluster = Cluster::start();
    let catalog = trefoil_store::catalog::open(cluster.path(0, "catalog").to_str().unwrap()).await.unwrap();
    let lose_stores = async {
        eventually(async || catalog.get("merge/order").await.unwrap().is_some()).await;
        (0..PARTIES).for_each(|party| cluster.kill_party(party));
        // On a fast machine the merge may have been committed, and then there is nothing to test.
        if catalog.list("log/").await.unwrap().is_empty() {
            [1, 2].into_iter().for_each(|party| fs::remove_dir_all(cluster.path(party, "store")).unwrap());
        }
        (0..PARTIES).for_each(|party| cluster.start_party(party));
    };
    tokio::join!(cluster.upload(1, "first", &[1]), lose_stores).0.unwrap();
    cluster.assert_holds(&[1]).await;
}

#[tokio::test]
async fn a_store_that_takes_no_upload_harms_nothing() {
    refuses_and_recovers("store/uploads").await;
}

#[tokio::test]
#[ignore = "sits through all the tries of a merge, which takes two minutes"]
async fn a_store_that_takes_no_timeline_harms_nothing() {
    refuses_and_recovers("store/timelines").await;
}

async fn refuses_and_recovers(blocked: &str) {
    let cluster = Cluster::start();
    fs::create_dir_all(cluster.path(2, "store")).unwrap();
    fs::write(cluster.path(2, blocked), "a file where a folder has to go").unwrap();
    assert!(matches!(cluster.upload(1, "first", &[1]).await, Err(Failure::Unavailable(_))));
    fs::remove_file(cluster.path(2, blocked)).unwrap();
    cluster.upload(1, "first", &[1]).await.unwrap();
    cluster.assert_holds(&[1]).await;
}

#[tokio::test]
async fn a_standby_carries_on_the_merge_that_was_under_way() {
    for party in 0..PARTIES {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        cluster.start_node(party, "standby");
        let catalog =
            trefoil_store::catalog::open(cluster.path(0, "catalog").to_str().unwrap()).await.unwrap();
        let order = async || {
            decode::<MergeCommand>(&catalog.get("merge/order").await.unwrap().unwrap()).unwrap().first_label()
        };
        let earlier = order().await;
        let fail_over = async {
            eventually(async || order().await != earlier).await;
            cluster.kill_node(party, "coordinator");
            order().await
        };
        let (uploaded, interrupted) = tokio::join!(cluster.upload(2, "second", &[2]), fail_over);
        uploaded.unwrap();
        assert_eq!(order().await, interrupted);
        cluster.assert_holds(&[1, 2]).await;
    }
}

fn files_under(path: &Path) -> Vec<std::path::PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_under(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}
