//! What is deleted, and when: sweeps that meet uploads, and erasure against another party's word.

use trefoil_client::retention::RetentionClient;
use trefoil_node::Timers;
use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_store::Snapshot;
use trefoil_wire::Role;

use super::cluster::SLOW_TO_DELETE;
use super::*;
use crate::ledger::parties::CALL_TIMEOUT;
use crate::ledger::test_query::TestCommand;
use crate::records::tests::{claim_on, client};

fn in_store(cluster: &Cluster, party: usize, folder: Folder) -> std::path::PathBuf {
    cluster.path(party, &format!("store/{folder}"))
}

#[tokio::test]
async fn a_batch_that_is_acknowledged_during_a_sweep_keeps_its_shares() {
    let mut cluster = Cluster::start();
    cluster.upload(1, "history", &[1]).await.unwrap();
    cluster.kill_node(2, "worker");
    let have_arrived =
        async || (0..PARTIES).all(|party| files_under(&cluster.path(party, "store/uploads")).len() >= 8);
    tokio::select! {
        () = async { loop { cluster.upload(2, "night", &[2]).await.unwrap_err(); } } => {}
        () = eventually(have_arrived) => {}
    }
    (0..PARTIES).for_each(|party| cluster.kill_party(party));

    // They stand for other interrupted uploads, and keep the sweep busy before it comes to this one.
    let other = |party, number: usize| cluster.path(party, &format!("store/uploads/{number:064x}"));
    let others: Vec<Vec<_>> =
        (0..PARTIES).map(|party| (0..600).map(|it| other(party, it)).collect()).collect();
    others.iter().flatten().for_each(|folder| fs::create_dir(folder).unwrap());
    let keys = cluster.network.parties.each_ref().map(|party| party.signing_key);
    SLOW_TO_DELETE.lock().extend(keys);
    cluster.timers = Timers { grace_s: 1, sweep_s: 1, ..Timers::DEFAULT };
    (0..PARTIES).for_each(|party| cluster.start_party(party));
    eventually(async || others.iter().all(|folders| !folders[0].exists())).await;
    cluster.upload(2, "night", &[2]).await.unwrap();
    SLOW_TO_DELETE.lock().retain(|key| !keys.contains(key));

    let log = cluster.log(0).await;
    let raw = log.iter().flat_map(|snapshot| &snapshot.change.added).map(Batch::folder);
    cluster.await_folders(raw.chain([log.last().unwrap().manifest.datasets[0].folder]).collect()).await;
    withdraw(&cluster.hospitals[&1], "history").await.unwrap();
    cluster.assert_holds(&[2]).await;
}

async fn start_with_a_batch_to_withdraw(timers: Timers) -> (Cluster, Snapshot) {
    let cluster = Cluster::start_with_timers(timers);
    cluster.upload(1, "kept", &[1]).await.unwrap();
    cluster.upload(2, "taken", &[2]).await.unwrap();
    let with_it = cluster.newest(0).await;
    (cluster, with_it)
}

fn has_any_of(cluster: &Cluster, party: usize, snapshot: &Snapshot) -> bool {
    let folders = [snapshot.change.added[0].folder(), snapshot.manifest.datasets[0].folder];
    folders.into_iter().any(|folder| in_store(cluster, party, folder).exists())
}

#[tokio::test]
async fn one_party_cannot_keep_a_withdrawn_batch_on_the_honest_disks() {
    let (cluster, with_it) =
        start_with_a_batch_to_withdraw(Timers { erasure_s: 3600, ..Timers::DEFAULT }).await;
    let claim = cluster.ledger(2).newest_known();
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    eventually(async || !has_any_of(&cluster, 0, &with_it) && !has_any_of(&cluster, 1, &with_it)).await;
    assert!(has_any_of(&cluster, 2, &with_it), "a query that runs at the party itself keeps what it reads");

    // Nor can it make an honest party read that snapshot.
    let request = Request::TestQuery(TestCommand { snapshot: claim.position.number, nonce: 0 });
    let reply = posing_as(&cluster, 2, 0).call(&request, LONG).await.unwrap();
    assert!(reply.is_err_and(|failure| failure.to_string().contains("withdrawn")));
}

#[tokio::test]
async fn a_query_that_is_taken_over_gets_no_new_day_on_a_withdrawn_batch() {
    let (cluster, with_it) = start_with_a_batch_to_withdraw(Timers { erasure_s: 1, ..Timers::DEFAULT }).await;
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    let (withdrawn_s, grace) = (cluster.newest(0).await.time_s, Duration::from_secs(24 * 60));
    eventually(async || crate::audit::now_s() >= withdrawn_s + 2).await;
    tokio::time::pause();
    let (began, due) =
        (tokio::time::Instant::now(), cluster.ledger(0).await_erasure_due(with_it.parent.number + 1));
    due.await;
    assert!((grace / 2..grace - Duration::from_secs(1)).contains(&began.elapsed()), "{:?}", began.elapsed());
}

#[tokio::test]
async fn nor_can_it_by_falling_silent() {
    let (cluster, with_it) = start_with_a_batch_to_withdraw(Timers { erasure_s: 2, ..Timers::DEFAULT }).await;
    let query = cluster.ledger(0).newest_known();
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    cluster.kill_party(2);
    drop(query);
    eventually(async || !has_any_of(&cluster, 0, &with_it)).await;
    cluster.start_party(2);
    cluster.assert_holds(&[1]).await;
}

#[tokio::test]
async fn nor_by_showing_a_forged_log() {
    let (cluster, with_it) = start_with_a_batch_to_withdraw(Timers { erasure_s: 2, ..Timers::DEFAULT }).await;
    let query = cluster.ledger(1).newest_known();
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    let first = cluster.ledger(0).log.history().after(0).next().unwrap().clone();
    let rival = Snapshot { parent: cluster.newest(0).await.position(), ..Snapshot::default() };
    super::log::show_from_party_0(&cluster, trefoil_store::Entry { snapshot: rival.into(), ..first }).await;
    eventually(async || cluster.ledger(1).conflict().is_some()).await;
    drop(query);
    eventually(async || !has_any_of(&cluster, 1, &with_it)).await;
    assert!(cluster.first_column(0, &cluster.newest(1).await.manifest.datasets[0]).await == [1]);
}

#[tokio::test]
async fn nor_by_staying_away_after_an_honest_party_s_restart() {
    let (cluster, with_it) = start_with_a_batch_to_withdraw(Timers { erasure_s: 2, ..Timers::DEFAULT }).await;
    let _query = cluster.ledger(0).newest_known();
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    cluster.kill_party(2);
    cluster.kill_node(0, "coordinator");
    // The log may be old, so what it lacks must stay, even if it looks like a rival.
    let unlisted = [Folder::Timelines { snapshot: 3, nonce: 1 }, Folder::Upload(Digest::default())];
    unlisted.into_iter().for_each(|folder| fs::create_dir(in_store(&cluster, 0, folder)).unwrap());
    cluster.start_node(0, "coordinator");
    eventually(async || !has_any_of(&cluster, 0, &with_it)).await;
    assert!(unlisted.into_iter().all(|folder| in_store(&cluster, 0, folder).exists()));
    cluster.start_party(2);
    cluster.assert_holds(&[1]).await;
}

#[tokio::test]
async fn a_party_s_own_work_puts_an_erasure_off_for_the_usual_time() {
    let (cluster, _) = start_with_a_batch_to_withdraw(Timers { erasure_s: 3600, ..Timers::DEFAULT }).await;
    let ledger = cluster.ledger(1);
    let pinned = ledger.pin_newest().await.unwrap();
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    assert_eq!(ledger.in_use_with_withdrawn().pinned, [pinned.position.number].into());
}

#[tokio::test]
async fn nor_by_having_coordinators_take_over_before_their_wait_is_over() {
    erase_after_a_takeover(3600, false).await;
}

#[tokio::test]
async fn nor_beyond_its_limit_by_a_query_that_each_of_them_inherits() {
    erase_after_a_takeover(600 * 24 * 60 + 3600, true).await;
}

/// Takeovers have gone on for `age_s` since a withdrawal.
async fn erase_after_a_takeover(age_s: i64, has_query: bool) {
    let (cluster, with_it) =
        start_with_a_batch_to_withdraw(Timers { erasure_s: 600, ..Timers::DEFAULT }).await;
    let query = cluster.ledger(0).newest_known();
    for party in 0..PARTIES {
        cluster.ledger(party).clock().set_error_s(-age_s);
    }
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    cluster.kill_party(2);
    cluster.kill_node(0, "coordinator");
    assert!(has_any_of(&cluster, 0, &with_it));
    if has_query {
        // That time takes a second clock.
        cluster.ledger(1).clock().set_error_s(0);
        leave_a_query(&cluster, query.position).await;
    }
    cluster.start_node(0, "coordinator");
    eventually(async || !has_any_of(&cluster, 0, &with_it)).await;
    cluster.start_party(2);
    cluster.assert_holds(&[1]).await;
}

/// Leaves party 0's next coordinator the record of a long query.
async fn leave_a_query(cluster: &Cluster, snapshot: trefoil_store::Position) {
    let catalog = trefoil_store::catalog::open(cluster.path(0, "catalog").to_str().unwrap()).await.unwrap();
    let record = trefoil_store::encode(&vec![(Digest::default(), snapshot)]);
    assert!(catalog.swap(&[], &[("resumable", Some(&record))]).await.unwrap());
}

#[tokio::test]
async fn one_clock_that_is_days_ahead_does_not_end_an_inherited_query_s_day() {
    let (cluster, with_it) = start_with_a_batch_to_withdraw(Timers::DEFAULT).await;
    let (ledger, number) = (cluster.ledger(1), with_it.parent.number + 1);
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    for (party, is_overdue) in [(1, false), (2, true)] {
        cluster.ledger(party).clock().set_error_s(1 << 20);
        assert_eq!(ledger.is_erasure_overdue(number).await, is_overdue);
    }
}

/// See journal/bugs/L680.
#[tokio::test]
async fn an_erasure_at_a_start_loses_no_other_row_even_if_the_new_timelines_are_lost() {
    let cluster = Cluster::start_with_timers(Timers { erasure_s: 600, ..Timers::DEFAULT });
    cluster.upload(1, "kept", &[1]).await.unwrap();
    let (before, _held) = (cluster.newest(0).await, [0, 1, 2].map(|it| cluster.ledger(it).newest_known()));
    client(&cluster, "ada").keep(1, 1).await.unwrap();
    cluster.upload(2, "taken", &[2]).await.unwrap();
    let (with_it, _queries) =
        (cluster.newest(0).await, [0, 1, 2].map(|it| cluster.ledger(it).newest_known()));
    for party in 0..PARTIES {
        cluster.ledger(party).clock().set_error_s(-3600);
    }
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    let new = cluster.newest(0).await.manifest.datasets[0].folder;
    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    for party in 0..PARTIES {
        fs::remove_dir_all(in_store(&cluster, party, new)).unwrap();
        assert!(has_any_of(&cluster, party, &with_it));
        cluster.start_party(party);
        eventually(async || !has_any_of(&cluster, party, &with_it)).await;
    }
    eventually(async || cluster.upload(3, "night", &[3]).await.is_ok()).await;
    cluster.assert_holds(&[1, 3]).await;
    assert!(cluster.first_column(0, &before.manifest.datasets[0]).await == [1]);
}

#[tokio::test]
async fn nor_by_drawing_out_a_repair_that_began_before_the_withdrawal() {
    let (cluster, with_it) = start_with_a_batch_to_withdraw(Timers { erasure_s: 2, ..Timers::DEFAULT }).await;
    let (ledger, cheat) = (cluster.ledger(1), cluster.ledger(2));
    let _never_lends =
        cheat.repair.lending.acquire_many(super::super::repair::OBJECTS_AT_ONCE as u32).await.unwrap();
    let lost = with_it.manifest.datasets[0].object(0, 2);
    fs::remove_file(cluster.path(1, &format!("store/{lost}"))).unwrap();
    let erased = async {
        withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
        eventually(async || !has_any_of(&cluster, 1, &with_it)).await;
    };
    tokio::select! {
        biased;
        _ = ledger.clone().answer(2, Request::NewestHeld) => panic!("the erasure has waited for the repair"),
        () = erased => {}
    }
}

fn copy_folder(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    assert!(std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// See journal/bugs/L201.
#[tokio::test]
async fn a_withdrawal_on_the_losing_side_of_a_fork_loses_no_acknowledged_share() {
    let (mut cluster, with_it) =
        start_with_a_batch_to_withdraw(Timers { erasure_s: 3600, ..Timers::DEFAULT }).await;
    let backups = tempfile::tempdir().unwrap();
    let backup = |name: &str, party: usize| backups.path().join(format!("{name}-{party}"));
    let take_backups = |cluster: &Cluster, name| {
        (0..PARTIES).for_each(|party| cluster.kill_party(party));
        (0..PARTIES).for_each(|party| copy_folder(&cluster.path(party, ""), &backup(name, party)));
    };
    let restore = |cluster: &Cluster, name, party| {
        cluster.kill_party(party);
        copy_folder(&backup(name, party), &cluster.path(party, ""));
        cluster.start_party(party);
    };
    let restore_all = |cluster: &Cluster, name| {
        (0..PARTIES).for_each(|party| restore(cluster, name, party));
        cluster.await_ready();
    };
    take_backups(&cluster, "before");
    restore_all(&cluster, "before");
    let queries = [0, 1].map(|party| cluster.ledger(party).newest_known());
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    take_backups(&cluster, "withdrawn");
    drop(queries);
    restore_all(&cluster, "before");
    cluster.upload(3, "night", &[3]).await.unwrap();
    take_backups(&cluster, "acknowledged");

    cluster.timers.erasure_s = 1;
    for (name, party) in [("withdrawn", 0), ("withdrawn", 1), ("acknowledged", 2)] {
        restore(&cluster, name, party);
    }
    eventually(async || cluster.ledger(2).conflict().is_some()).await;
    eventually(async || !has_any_of(&cluster, 0, &with_it) && !has_any_of(&cluster, 1, &with_it)).await;

    // The acknowledged side needs one of them to restore a later backup in any case. The other only gives way.
    cluster.kill_party(1);
    let config = cluster.keys.coordinator(1, 0, &cluster.path(1, "")).unwrap();
    let trefoil_node::Duty::Coordinator(own) = &config.duty else { unreachable!() };
    crate::ledger::resolve::give_way(&config, own, 3).await.unwrap();
    restore(&cluster, "acknowledged", 0);
    cluster.start_party(1);
    cluster.await_ready();
    // It merges all other batches anew, from their raw shares.
    eventually(async || withdraw(&cluster.hospitals[&1], "kept").await.is_ok()).await;
    cluster.assert_holds(&[2, 3]).await;
}

#[tokio::test]
async fn nor_by_answering_slowly_about_researchers_that_it_has_made_up() {
    let (cluster, with_it) = start_with_a_batch_to_withdraw(Timers { erasure_s: 2, ..Timers::DEFAULT }).await;
    let query = cluster.ledger(0).newest_known();
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    // Party 2 moves, and is reached through a front at its old address.
    cluster.kill_party(2);
    let mut config = cluster.keys.coordinator(2, 0, &cluster.path(2, "")).unwrap();
    let front = config.endpoint().unwrap();
    let trefoil_node::Duty::Coordinator(own) = &mut config.duty else { unreachable!() };
    let address = own.listen;
    own.listen.set_port(trefoil_node::dev::free_port().unwrap());
    cluster.start_with(2, "coordinator", config);
    eventually(async || cluster.running_ledger(2).is_some_and(|ledger| ledger.is_caught_up())).await;
    let (cheat, newest) = (cluster.ledger(2), cluster.newest(0).await.position().number);
    let made_up = Vec::from_iter((0..64).map(|name| claim_on(&cluster, newest, &format!("nobody-{name}"))));
    let made_up = bytes::Bytes::from(trefoil_store::encode(&made_up));
    let (has_asked, mut asked) = tokio::sync::watch::channel(false);
    let serve = move |service, channel: trefoil_wire::Channel| {
        let (cheat, has_asked, asker) = (cheat.clone(), has_asked.clone(), channel.peer.party);
        let made_up = made_up.clone();
        // Its pages have no end.
        let answer_slowly = move |request| {
            let is_slow = matches!(request, RetentionRequest::Ballots(_));
            has_asked.send_modify(|has_asked| *has_asked |= is_slow && asker == 0);
            let reply =
                if is_slow { made_up.clone() } else { trefoil_store::encode(&(now_s(), [1_u8; 32])).into() };
            async move {
                tokio::time::sleep(CALL_TIMEOUT / 2 * is_slow.into()).await;
                RetentionReply::Ok(reply)
            }
        };
        async move {
            match service {
                Service::Storage => {
                    rpc::serve(channel, move |request| cheat.clone().answer(asker, request)).await
                }
                Service::Keep => rpc::serve(channel, answer_slowly).await,
                _ => {}
            }
        }
    };
    let listener = trefoil_node::asynchronous(crate::listen_when_free(address).await.unwrap()).unwrap();
    tokio::spawn(async move { front.listen(listener, serve).await });

    asked.wait_for(|&has_asked| has_asked).await.unwrap();
    drop(query);
    eventually(async || !has_any_of(&cluster, 0, &with_it)).await;
}

#[tokio::test]
async fn checkpoints_that_a_crash_has_left_go_with_a_withdrawn_batch() {
    let (cluster, with_it) = start_with_a_batch_to_withdraw(Timers::DEFAULT).await;
    let job = cluster.path(1, "store/scratch/0123");
    fs::create_dir_all(&job).and_then(|()| fs::write(job.join("0-0"), "shares")).unwrap();
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    eventually(async || !has_any_of(&cluster, 1, &with_it)).await;
    assert!(!job.exists());
}

#[tokio::test]
async fn a_folder_that_cannot_be_swept_does_not_keep_the_next() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let researcher = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
    RetentionClient::new(&researcher).unwrap().keep(1, 30).await.unwrap();
    let kept = cluster.newest(0).await.manifest.datasets[0].folder;
    cluster.upload(2, "taken", &[2]).await.unwrap();
    let with_it = cluster.newest(0).await;
    std::os::unix::fs::symlink(".", in_store(&cluster, 1, kept).join("loop")).unwrap();
    assert!(cluster.shares(1).list(kept).await.is_err());
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    eventually(async || !has_any_of(&cluster, 1, &with_it)).await;
}

#[tokio::test]
async fn one_party_cannot_stop_the_time_while_the_third_is_out_of_reach() {
    let cluster = Cluster::start();
    let (ledger, time_s) = (cluster.ledger(1), now_s());
    cluster.ledger(0).clock().set_error_s(-1 << 25);
    cluster.kill_party(2);
    tokio::time::pause();
    let began = tokio::time::Instant::now();
    ledger.await_time(time_s).await;
    assert!(began.elapsed() > trefoil_protocol::query::MAX_OUTAGE);
}

#[tokio::test]
async fn nor_can_it_call_another_s_clock_ahead_or_keep_that_one_asking() {
    let cluster = Cluster::start();
    let ledger = cluster.ledger(1);
    cluster.ledger(0).clock().set_error_s(-1 << 25);
    cluster.kill_party(2);
    eventually(async || ledger.ask::<u64>(0, &crate::ledger::parties::Request::Clock).await.is_ok()).await;
    let lead_s = ledger.clock_lead_s();
    // Party 0 is heard at least once before the time runs out.
    let hurry = async {
        _ = ledger.commit.median_time_s().await;
        _ = ledger.commit.median_time_s().await;
        tokio::time::pause();
    };
    assert_eq!(tokio::join!(lead_s, hurry).0, 0);
}

#[tokio::test]
async fn one_clock_that_is_days_ahead_ends_no_query_on_a_withdrawn_batch() {
    let (cluster, with_it) = start_with_a_batch_to_withdraw(Timers::DEFAULT).await;
    let (ledger, number) = (cluster.ledger(1), with_it.parent.number + 1);
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    let set_ahead = |party| cluster.ledger(party).clock().set_error_s(1 << 20);
    set_ahead(1);
    let left = ledger.time_to_erasure(number).await.unwrap();
    assert!(left > Duration::from_secs(23 * 3600), "{left:?}");
    set_ahead(2);
    ledger.await_erasure_due(number).await;
}
