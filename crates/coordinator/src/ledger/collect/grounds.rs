//! Each ground for a deletion by itself, put to the ledger of a real party.

use std::fs;

use trefoil_node::Timers;
use trefoil_store::catalog::{self, Term};
use trefoil_store::{Batch, Digest, Snapshot};

use super::*;
use crate::ledger::Storage;
use crate::ledger::intake::{PendingChange, Stage};
use crate::ledger::merge::MergeCommand;
use crate::ledger::tests::cluster::Cluster;
use crate::testing::eventually;

const RIVAL: Folder = Folder::Timelines { snapshot: 1, nonce: 1 };

/// Snapshots 1 and 2 add a batch each, and 3 withdraws the second.
async fn with_a_withdrawal() -> (Cluster, Vec<Snapshot>) {
    let cluster = Cluster::start();
    cluster.upload(1, "kept", &[1]).await.unwrap();
    cluster.upload(2, "taken", &[2]).await.unwrap();
    trefoil_client::upload::withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    let log = cluster.log(1).await;
    (cluster, log)
}

/// Party 1's ledger, which does nothing by itself any more.
fn halted(cluster: &Cluster) -> Arc<Storage> {
    let ledger = cluster.ledger(1);
    cluster.kill_node(1, "coordinator");
    ledger
}

fn put_folder(cluster: &Cluster, folder: Folder) -> std::path::PathBuf {
    let path = cluster.path(1, &format!("store/{folder}"));
    fs::create_dir_all(&path).unwrap();
    path
}

/// As if a later backup had been copied into party 1's store.
fn vouch_for_more(cluster: &Cluster) {
    fs::write(cluster.path(1, &format!("store/log-vouched/{:020}-{}", 9, Digest([9; 32]))), "").unwrap();
}

fn evidence(stored: u64, oldest_needed: u64, erasable: u64) -> Evidence {
    Evidence { stored, needed: InUse { all_from: oldest_needed, ..InUse::default() }, erasable }
}

fn agreement(stored: u64, all_from: u64) -> Agreement {
    Agreement { stored, in_use: InUse { all_from, ..InUse::default() } }
}

async fn sweep(ledger: &Storage, folder: Folder, evidence: Evidence) -> Result<Verdict, StoreError> {
    ledger.collector.sweep_folders(&[folder], &evidence).await.remove(0)
}

async fn is_condemned(ledger: &Storage, folder: Folder, evidence: Evidence) -> bool {
    match ledger.collector.verdict_on(folder, &evidence, &mut *ledger.custodian.lock().await) {
        Verdict::KeepOnly(objects) => objects.is_empty(),
        Verdict::Unwanted => true,
        Verdict::Keep | Verdict::Undecided => false,
    }
}

#[tokio::test]
async fn what_the_log_lists_goes_only_on_evidence_and_never_under_a_query() {
    let (cluster, log) = with_a_withdrawal().await;
    let ledger = halted(&cluster);
    let [first, second] = [0, 1].map(|index| log[index].manifest.datasets[0].folder);
    let (raw, rival) = (log[1].change.added[0].folder(), Folder::Timelines { snapshot: 3, nonce: 1 });
    for (folder, too_little, enough) in [
        (first, evidence(3, 1, 3), evidence(3, 2, 0)),
        (second, evidence(3, 2, 2), evidence(3, 2, 3)),
        (second, evidence(1, 3, 0), evidence(3, 3, 0)),
        (raw, evidence(2, 2, 2), evidence(3, 0, 0)),
        (raw, evidence(2, 2, 2), evidence(0, 0, 3)),
        (rival, evidence(2, 2, 2), evidence(0, 0, 3)),
    ] {
        assert!(!is_condemned(&ledger, folder, too_little).await, "{folder} goes too soon");
        assert!(is_condemned(&ledger, folder, enough).await, "{folder} stays");
    }
    for (index, folder) in [(0, first), (1, second), (1, raw)] {
        let _query = ledger.pin_again(log[index].position());
        for evidence in [evidence(3, 3, 0), evidence(3, 3, 3)] {
            assert!(!is_condemned(&ledger, folder, evidence).await, "{folder} goes under a query");
        }
    }
}

#[tokio::test]
async fn one_party_s_word_keeps_one_old_timeline_and_its_silence_frees_none() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let ledger = cluster.ledger(1);
    let _query = ledger.newest_known();
    for name in ["second", "third"] {
        cluster.upload(1, name, &[2]).await.unwrap();
    }
    eventually(async || ledger.collector.may_drop(2, 3).await).await;
    assert!(!ledger.collector.may_drop(2, 4).await, "nobody has said that it holds snapshot 4");
    let weigh = async |stored, oldest_in_use| {
        let it = Sweeps::default().weigh(&ledger.collector, &agreement(stored, oldest_in_use), 3).await;
        (it.stored, it.needed.all_from, it.erasable)
    };
    assert_eq!(weigh(3, 1).await, (3, 1, 3));
    assert_eq!(weigh(0, 0).await, (2, 0, 2));
    cluster.kill_party(2);
    assert_eq!(weigh(3, 3).await, (3, 2, 2));
}

#[tokio::test]
async fn an_upload_that_is_not_signed_stays_while_it_waits_and_for_a_while_after() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let ledger = halted(&cluster);
    let mut batch = Batch { nonce: Digest([7; 32]), ..cluster.newest(1).await.change.added[0].clone() };
    let folder = batch.folder();
    batch.manifest.datasets.iter_mut().for_each(|dataset| dataset.folder = folder);
    drop(ledger.claim(folder).await.unwrap());
    let path = put_folder(&cluster, folder);
    assert!(matches!(sweep(&ledger, folder, evidence(1, 1, 1)).await.unwrap(), Verdict::Unwanted));
    assert!(path.exists(), "it can no longer be resumed");

    ledger.intake.enter(PendingChange::Add(batch.into()), Stage::Arrived).unwrap();
    ledger.collector.discard(folder).await.unwrap();
    assert!(path.exists(), "it is deleted while it waits");
}

#[tokio::test]
async fn nothing_grows_old_while_a_party_is_silent() {
    let cluster = Cluster::start_with_timers(Timers { grace_s: 3600, ..Timers::DEFAULT });
    cluster.upload(1, "first", &[1]).await.unwrap();
    let (ledger, folder) = (halted(&cluster), Folder::Upload(Digest::default()));
    drop(ledger.claim(folder).await.unwrap());
    put_folder(&cluster, folder);
    ledger.collector.has_long_been_unclaimed(folder);
    let before = ledger.custodian.unclaimed.lock()[&folder];
    Sweeps::default().collect(&ledger.collector, None).await.unwrap();
    assert!(ledger.custodian.unclaimed.lock().get(&folder).is_none_or(|since| *since > before));
}

#[tokio::test]
async fn a_party_that_finds_itself_below_its_word_answers_and_deletes_nothing() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let (ledger, begun) = (halted(&cluster), Folder::Upload(Digest::default()));
    drop(ledger.claim(begun).await.unwrap());
    let paths = [begun, RIVAL].map(|folder| put_folder(&cluster, folder));
    vouch_for_more(&cluster);
    ledger.log.check_vouched().await.unwrap_err();

    assert!(ledger.pin_newest().await.is_err());
    ledger.collector.discard(begun).await.unwrap();
    Sweeps::default().collect(&ledger.collector, Some(agreement(1, 1))).await.unwrap();
    assert!(paths.iter().all(|path| path.exists()));
}

#[tokio::test]
async fn a_coordinator_that_has_been_replaced_deletes_nothing() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let (ledger, path) = (halted(&cluster), put_folder(&cluster, RIVAL));
    let catalog = catalog::open(cluster.path(1, "catalog").to_str().unwrap()).await.unwrap();
    let _successor = Term::seize(catalog, crate::ELECTION_TIMEOUT).await;
    assert!(matches!(sweep(&ledger, RIVAL, evidence(1, 1, 1)).await, Err(StoreError::Fenced)));
    assert!(path.exists());
}

/// See journal/bugs/S5403. Each deletion takes a tenth of a second, and only time that all wait for passes.
#[tokio::test]
async fn many_folders_are_deleted_side_by_side() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let ledger = halted(&cluster);
    let rivals = (0..FOLDERS_AT_ONCE as u64).map(|nonce| Folder::Timelines { snapshot: 1, nonce });
    let paths = Vec::from_iter(rivals.map(|folder| put_folder(&cluster, folder)));
    crate::ledger::tests::cluster::SLOW_TO_DELETE.lock().push(ledger.parts.signing_key.public());
    tokio::time::pause();
    let (began, evidence) = (Instant::now(), evidence(1, 1, 1));
    ledger.collector.sweep(&evidence, false).await.unwrap();
    assert!(paths.iter().all(|path| !path.exists()) && began.elapsed() < Duration::from_secs(1));
}

#[tokio::test]
async fn a_merge_that_is_asked_about_does_not_grow_old() {
    let cluster = Cluster::start_with_timers(Timers { grace_s: 0, ..Timers::DEFAULT });
    cluster.upload(1, "first", &[1]).await.unwrap();
    let (parent, schema) = (cluster.newest(1).await.position(), cluster.first_schema);
    let order = MergeCommand { parent, schema, anew: true, ..Default::default() };
    let ledger = cluster.ledger(1);
    ledger.commit.poll_merge(order.clone(), 0).await.unwrap();
    assert!((0..2).all(|_| !ledger.collector.has_long_been_unclaimed(order.folder())));
}

#[tokio::test]
async fn a_folder_that_was_there_before_its_upload_is_not_taken_for_unsigned() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let (ledger, folder) = (halted(&cluster), Folder::Upload(Digest::default()));
    let object = put_folder(&cluster, folder).join(Digest::default().to_string());
    fs::write(&object, "shares").unwrap();
    drop(ledger.claim(folder).await.unwrap());
    ledger.collector.discard(folder).await.unwrap();
    assert!(object.exists());
}

#[tokio::test]
async fn a_query_keeps_a_snapshot_whose_hold_ends_as_it_is_judged() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let ledger = cluster.ledger(1);
    let query = ledger.newest_known();
    crate::records::tests::client(&cluster, "ada").keep(1, 1).await.unwrap();
    cluster.upload(1, "second", &[2]).await.unwrap();
    eventually(async || ledger.collector.in_use().oldest == 2).await;
    let (in_use, history) = (ledger.collector.in_use(), ledger.log.history());
    assert!(
        timelines_needed(&history, 1, &evidence(2, 2, 2), &in_use)
            .any(|it| *it == query.manifest.datasets[0])
    );
}

/// Takes the place of party 0. It answers nothing, and sends one long message after another through a narrow link.
async fn keep_callers_waiting(cluster: &Cluster) {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    cluster.kill_party(0);
    let cheat = cluster.keys.coordinator(0, 0, &cluster.path(0, "")).unwrap().endpoint().unwrap();
    let near = crate::listen_when_free(cluster.network.parties[0].coordinators[0].parse().unwrap()).await;
    let (near, far) =
        (trefoil_node::asynchronous(near.unwrap()).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, filler) =
        (far.local_addr().unwrap(), Ok::<_, Failure>(bytes::Bytes::from(vec![0; 1 << 20])));
    let talk = move |_, channel: trefoil_wire::Channel| {
        let filler = (u64::from(u32::MAX), filler.clone());
        async move { while channel.sender.send(&filler).await.is_ok() {} }
    };
    tokio::spawn(async move { cheat.listen(far, talk).await });
    tokio::spawn(async move {
        while let Ok((caller, _)) = near.accept().await {
            let (mut from_caller, mut to_caller) = caller.into_split();
            let (mut from_cheat, mut to_cheat) = TcpStream::connect(address).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_caller, &mut to_cheat).await });
            tokio::spawn(async move {
                let mut piece = [0; 4096];
                while let Ok(len @ 1..) = from_cheat.read(&mut piece).await
                    && to_caller.write_all(&piece[..len]).await.is_ok()
                {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            });
        }
    });
}

#[tokio::test]
async fn no_party_holds_the_collector_up_by_sending_without_end() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let ledger = halted(&cluster);
    keep_callers_waiting(&cluster).await;
    // It waits for an entry, which party 0 is asked for.
    put_folder(&cluster, Folder::Timelines { snapshot: 2, nonce: 1 });
    ledger.custodian.lacks_room.store(true, Ordering::Relaxed);
    // So that no call fails at once, on a connection of the halted coordinator's.
    while timeout(CALL_TIMEOUT / 5, ledger.ask::<u64>(0, &Request::Clock)).await.is_ok() {}

    let mut sweeps = Sweeps { held_by_all: 1, ..Sweeps::default() };
    let collecting = sweeps.collect(&ledger.collector, Some(agreement(1, 1)));
    let both = timeout(12 * CALL_TIMEOUT, futures::future::join(collecting, ledger.collector.may_drop(1, 2)));
    both.await.expect("it is held up").0.unwrap();
}

#[tokio::test]
async fn nor_does_it_keep_a_party_from_finding_itself_below_its_word() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let ledger = halted(&cluster);
    keep_callers_waiting(&cluster).await;
    for peer in [0, 2] {
        // The first call may fail at once, on a connection of the halted coordinator's.
        while timeout(CALL_TIMEOUT / 5, ledger.ask::<u64>(peer, &Request::Clock))
            .await
            .is_ok_and(|it| it.is_err())
        {}
    }
    vouch_for_more(&cluster);
    tokio::select! {
        never = ledger.collector.keep_level_and_collect() => match never {},
        () = eventually(async || !ledger.is_caught_up()) => {}
    }
}

#[tokio::test]
async fn a_party_that_is_below_its_word_erases_nothing_while_it_starts() {
    let cluster = Cluster::start_with_timers(Timers { erasure_s: 0, ..Timers::DEFAULT });
    cluster.upload(2, "taken", &[2]).await.unwrap();
    let folder = cluster.newest(1).await.change.added[0].folder();
    trefoil_client::upload::withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    let ledger = halted(&cluster);
    let path = put_folder(&cluster, folder);
    vouch_for_more(&cluster);
    tokio::select! {
        never = ledger.collector.keep_erasing() => match never {},
        () = eventually(async || !ledger.is_caught_up() || !path.exists()) => assert!(path.exists()),
    }
}

#[tokio::test]
async fn under_an_alarm_no_party_s_word_is_a_ground() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let (ledger, rival) = (halted(&cluster), put_folder(&cluster, RIVAL));
    for conflict in [Some("a fork".into()), None] {
        ledger.conflict.send_replace(conflict.clone());
        Sweeps::default().collect(&ledger.collector, Some(agreement(1, 1))).await.unwrap();
        assert_eq!(rival.exists(), conflict.is_some());
    }
}

#[tokio::test]
async fn a_party_that_has_not_caught_up_erases_only_what_its_log_lists() {
    let cluster = Cluster::start_with_timers(Timers { erasure_s: 0, ..Timers::DEFAULT });
    cluster.upload(2, "taken", &[2]).await.unwrap();
    let withdrawn = cluster.newest(1).await.change.added[0].folder();
    trefoil_client::upload::withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    let ledger = halted(&cluster);
    drop(ledger.claim(RIVAL).await.unwrap());
    let rival = put_folder(&cluster, RIVAL);
    let two_passes = async {
        for _ in 0..2 {
            let path = put_folder(&cluster, withdrawn);
            eventually(async || !path.exists()).await;
        }
    };
    tokio::select! {
        never = ledger.collector.keep_erasing() => match never {},
        () = two_passes => assert!(rival.exists()),
    }
}

#[tokio::test]
async fn a_rewritten_batch_s_old_shares_go_by_a_later_entry_alone_but_stay_while_the_new_are_missing() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1, 2]).await.unwrap();
    let old = cluster.newest(1).await.change.added[0].folder();
    cluster.correct(1, "list", trefoil_client::files::Action::Withdraw, &[1], None).await.unwrap();
    trefoil_client::upload::await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
    let new = cluster.newest(1).await.change.added[0].folder();
    assert!(!is_condemned(&cluster.ledger(1), old, evidence(2, 2, 3)).await);
    cluster.upload(2, "later", &[3]).await.unwrap();
    let ledger = halted(&cluster);
    assert!(is_condemned(&ledger, old, Evidence::default()).await);

    let path = put_folder(&cluster, old);
    cluster.shares(1).retain(new, &BTreeSet::new()).await.unwrap();
    sweep(&ledger, old, evidence(4, 4, 4)).await.unwrap();
    assert!(path.exists());
}

/// See journal/bugs/X4581.
#[tokio::test]
async fn a_store_of_many_batches_is_swept_by_the_log_and_searched_afresh_for_an_erasure() {
    let mut cluster = Cluster::stopped(crate::ledger::tests::cluster::SCHEMA, trefoil_wire::Policy::Open);
    cluster.timers.sweep_s = 3600;
    // With so many folders the second census is an hour after the first. They are for a number that is not taken, and stay.
    for number in 0..1000_u32 {
        put_folder(&cluster, Folder::Rewrite { snapshot: 99, id: Digest::of("a folder", &number) });
    }
    let cluster = cluster.started();
    cluster.upload(1, "first", &[1, 2]).await.unwrap();
    let (first, ledger) = (cluster.newest(1).await.change.added[0].folder(), cluster.ledger(1));
    eventually(async || ledger.collector.leftovers.is_census_recent()).await;
    let stray = Folder::Rewrite { snapshot: 1, id: Digest::default() };
    let stray = put_folder(&cluster, stray).join(Digest::default().to_string());
    fs::write(&stray, "shares").unwrap();

    cluster.correct(1, "list", trefoil_client::files::Action::Withdraw, &[1], None).await.unwrap();
    eventually(async || !cluster.path(1, &format!("store/{first}")).exists()).await;
    assert!(stray.exists(), "a sweep has listed all folders");
    let list = trefoil_store::BatchName { hospital: 1, name: "list".into() };
    while ledger.commit.has_erased(&list).await != Ok(true) {
        ledger.custodian.lacks_room.store(true, Ordering::Relaxed);
        sleep(RETRY_PAUSE).await;
    }
    assert!(!stray.exists());
}
