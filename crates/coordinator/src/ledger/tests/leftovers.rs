//! What one party's word, or a log that operators have cut back, can make the others keep.

use trefoil_node::Timers;

use super::*;
use crate::ledger::remerge::MAX_IDLE_ENTRIES;
use crate::ledger::test_query::TestCommand;
use crate::records::tests::{claim_on, show};

fn timelines_at(cluster: &Cluster, party: usize) -> usize {
    fs::read_dir(cluster.path(party, "store/timelines")).unwrap().count()
}

/// An order that needs no hospital's word.
async fn order_anew(cluster: &Cluster, nonce: u64) -> MergeCommand {
    let (parent, schema) = (cluster.newest(0).await.position(), cluster.first_schema);
    MergeCommand { parent, schema, anew: true, nonce, ..Default::default() }
}

#[tokio::test]
async fn a_query_on_a_snapshot_from_before_a_batch_does_not_put_off_its_erasure() {
    let cluster = Cluster::start();
    cluster.upload(1, "kept", &[1]).await.unwrap();
    let _queries = [0, 1, 2].map(|party| cluster.ledger(party).newest_known());
    cluster.upload(2, "taken", &[2]).await.unwrap();
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    let log = cluster.log(0).await;
    let [first, last] = [&log[0], &log[2]].map(|snapshot| snapshot.manifest.datasets[0].folder);
    cluster.await_folders(vec![first, last, log[0].change.added[0].folder()]).await;
}

#[tokio::test]
async fn a_self_test_ends_by_the_clock_of_the_party_whose_snapshot_it_pins() {
    let cluster = Cluster::start();
    cluster.upload(1, "base", &[1]).await.unwrap();
    let ended = cluster.ledger(1).run_test_query(1, TestCommand { snapshot: 1, nonce: 0 }).await;
    assert!(
        ended.as_ref().is_err_and(|failure| failure.to_string().contains("not ended in time")),
        "{ended:?}"
    );
}

#[tokio::test]
async fn one_party_that_claims_to_hold_every_snapshot_has_only_a_few_kept() {
    let (cluster, most) = (Cluster::start(), crate::records::MAX_CLAIMED_SNAPSHOTS);
    for number in 1..=most as u64 + 3 {
        cluster.upload(1, &number.to_string(), &[number]).await.unwrap();
        show(&cluster, vec![claim_on(&cluster, number, "nobody")]).await;
    }
    eventually(async || [0, 1].map(|party| timelines_at(&cluster, party)) == [most + 1; 2]).await;
}

#[tokio::test]
async fn merges_that_the_proposer_never_has_signed_do_not_pile_up() {
    let cluster = Cluster::start();
    cluster.upload(1, "base", &[1]).await.unwrap();
    for nonce in 0..5 {
        cluster.merge(&order_anew(&cluster, nonce).await).await.unwrap();
    }
    assert_eq!(timelines_at(&cluster, 1), 3);
    cluster.upload(1, "later", &[2]).await.unwrap();
    cluster.assert_holds(&[1, 2]).await;
}

#[tokio::test]
async fn nor_do_the_runs_of_one_merge_that_it_has_had_signed() {
    let cluster = Cluster::start();
    cluster.upload(1, "base", &[1]).await.unwrap();
    let (order, proposer) = (order_anew(&cluster, 0).await, cluster.ledger(0));
    let sign = Request::Sign { order: cluster.merge(&order).await.unwrap(), time_s: now_s() };
    proposer.ask::<trefoil_wire::Signature>(1, &sign).await.unwrap();
    let objects = async || cluster.shares(1).list(order.folder()).await.unwrap().len();
    let of_one_run = objects().await;
    for _ in 0..12 {
        for party in 0..PARTIES {
            proposer.ask::<()>(party, &Request::Abandon(order.clone())).await.unwrap();
        }
        if cluster.merge(&order).await.is_err() {
            break;
        }
    }
    assert!(objects().await <= 8 * of_one_run, "{} objects for {of_one_run}", objects().await);
}

#[tokio::test]
async fn a_withdrawal_erases_what_is_left_of_snapshots_that_were_given_up() {
    let cluster = Cluster::start_with_timers(Timers { grace_s: 1, sweep_s: 1, ..Timers::DEFAULT });
    for hospital in [1, 2, 2, 2, 2, 2, 2] {
        let name = cluster.log(0).await.len().to_string();
        cluster.upload(hospital, &name, &[hospital.into()]).await.unwrap();
    }
    let log = cluster.log(0).await;
    let given_up = log[6].manifest.datasets[0].folder;
    cluster.lose_the_log_from(log[1].position()).await;
    eventually(async || cluster.upload(2, "1", &[2]).await.is_ok()).await;
    assert!(cluster.shares(1).folders().await.unwrap().contains(&given_up), "a backup may yet turn up");

    let kept = log[0].change.added[0].folder();
    withdraw(&cluster.hospitals[&2], "1").await.unwrap();
    cluster.await_folders(vec![kept, cluster.newest(0).await.manifest.datasets[0].folder]).await;
    cluster.assert_holds(&[1]).await;
}

/// Asks the proposer as party 2 does when it has lost a timeline.
async fn remerge_on_one_word(cluster: &Cluster, after: u64) -> Result<u64, Failure> {
    loop {
        if let Some(made) = cluster.ledger(2).ask::<Option<u64>>(0, &Request::Remerge(after)).await? {
            return Ok(made);
        }
    }
}

#[tokio::test]
async fn an_auditor_s_merges_anew_are_not_rationed_and_let_no_party_flood_the_log() {
    let cluster = Cluster::start_with_timers(Timers { grace_s: 3600, ..Timers::DEFAULT });
    cluster.upload(1, "base", &[1]).await.unwrap();
    let (auditor, mut newest) = (cluster.keys.profile(trefoil_wire::Role::Auditor("eve".into())).unwrap(), 1);
    while newest < MAX_IDLE_ENTRIES + 4 {
        newest = trefoil_client::remerge::remerge(&auditor).await.unwrap();
    }
    // Nor is it told of the failure of a request that is.
    while let Ok(made) = remerge_on_one_word(&cluster, newest).await {
        newest = made;
        assert!(newest <= MAX_IDLE_ENTRIES + 5);
    }
    newest = trefoil_client::remerge::remerge(&auditor).await.unwrap();

    // The proposer claims that the auditor asks on and on.
    let refused = loop {
        match cluster.ledger(0).commit.clone().remerge_for_auditor(newest).await {
            Ok(made) => newest = made.unwrap_or(newest),
            Err(failure) => break failure,
        }
        assert!(newest <= MAX_IDLE_ENTRIES + 7);
    };
    assert!(refused.to_string().contains("too often"), "{refused}");
}

#[tokio::test]
async fn a_lost_timeline_is_merged_anew_at_once_however_many_such_merges_there_have_been() {
    let cluster = Cluster::start_with_timers(Timers { grace_s: 3600, ..Timers::DEFAULT });
    cluster.upload(1, "base", &[1]).await.unwrap();
    for after in 1..=MAX_IDLE_ENTRIES {
        eventually(async || remerge_on_one_word(&cluster, after).await.is_ok()).await;
    }
    for share in 0..PARTIES {
        let newest = cluster.newest(0).await;
        let (id, number) = (newest.manifest.datasets[0].object(0, share), newest.position().number);
        cluster.await_settled(|it| it.position().number == number).await;
        let holders = trefoil_store::holders_of(share);
        cluster.harm(|| {
            holders.map(|holder| fs::remove_file(cluster.path(holder, &format!("store/{id}"))).unwrap())
        });
        assert!(cluster.ledger(holders[0]).repair.repair(id).await.is_err());
        cluster.await_settled(|it| it.position().number > number).await;
    }
}

#[tokio::test]
async fn a_party_cannot_flood_the_log_with_merges_anew() {
    let cluster = Cluster::start_with_timers(Timers { grace_s: 3600, ..Timers::DEFAULT });
    cluster.upload(1, "base", &[1]).await.unwrap();
    let remerge = async |after| remerge_on_one_word(&cluster, after).await;
    for after in 1..=MAX_IDLE_ENTRIES {
        eventually(async || remerge(after).await.is_ok()).await;
    }
    let refused = remerge(MAX_IDLE_ENTRIES + 1).await;
    assert!(refused.as_ref().is_err_and(|failure| failure.to_string().contains("too often")), "{refused:?}");
    cluster.upload(1, "later", &[2]).await.unwrap();
    eventually(async || remerge(MAX_IDLE_ENTRIES + 2).await.is_ok()).await;
}

#[tokio::test]
async fn a_follower_signs_no_time_that_only_the_proposer_vouches_for() {
    let cluster = Cluster::start();
    cluster.upload(1, "base", &[1]).await.unwrap();
    let order = order_anew(&cluster, 0).await;
    let order = cluster.merge(&order).await.unwrap();
    for (shift_s, follower) in
        [-3600, 3600, 1 << 50, 1 << 62, 0].into_iter().flat_map(|shift_s| [(shift_s, 1), (shift_s, 2)])
    {
        let time_s = now_s().saturating_add_signed(shift_s);
        let sign = Request::Sign { order: order.clone(), time_s };
        let signed = cluster.ledger(0).ask::<trefoil_wire::Signature>(follower, &sign).await;
        assert_eq!(signed.is_ok(), shift_s == 0, "{shift_s} s from now");
    }
}

#[tokio::test]
async fn one_wrong_clock_neither_stops_an_upload_nor_dates_it() {
    let cluster = Cluster::start();
    cluster.upload(1, "base", &[1]).await.unwrap();
    for (party, shift_s) in [(0, 1 << 30), (1, -1 << 30), (2, 1 << 30), (0, -1 << 30)] {
        let (clock, began_s) = (cluster.ledger(party).clock().clone(), now_s());
        clock.set_error_s(shift_s);
        let receipt = cluster.upload(1, &format!("{party}at{shift_s}"), &[]).await.unwrap().receipt;
        assert!((began_s..=now_s()).contains(&receipt.time_s));
        clock.set_error_s(0);
    }
}

#[tokio::test]
async fn another_party_s_word_doubles_the_ration_of_empty_entries_and_no_more() {
    let cluster = Cluster::start();
    cluster.upload(1, "base", &[1]).await.unwrap();
    cluster.await_settled(|_| true).await;
    let follower = cluster.ledger(2);
    let signs = |number| follower.commit.ration_empty_entries(number, true).is_ok();
    assert_eq!([signs(7), signs(2)], [true, false]);
    follower.note_empty_entry_wanted(2);
    assert!(signs(2) && signs(2));
    follower.commit.ration_empty_entries(3, false).unwrap();
    assert_eq!([signs(7), signs(2)], [true, false]);
}

/// See journal/bugs/X4862.
#[tokio::test]
async fn a_merge_that_a_party_would_not_sign_is_not_run() {
    let cluster = Cluster::start();
    cluster.upload(1, "base", &[1]).await.unwrap();
    cluster.ledger(2).commit.ration_empty_entries(1, true).unwrap();
    cluster.kill_node(1, "coordinator");
    for nonce in [1, 2] {
        let folder = Folder::Timelines { snapshot: 2, nonce };
        fs::create_dir(cluster.path(1, &format!("store/{folder}"))).unwrap();
    }
    cluster.start_node(1, "coordinator");
    cluster.await_ready();
    // No merge can end without it, but an empty entry needs no worker.
    cluster.kill_node(1, "worker");
    let make_room = async {
        eventually(async || cluster.log(0).await.len() == 2).await;
        cluster.start_node(1, "worker");
    };
    let remerge =
        eventually(async || matches!(cluster.ledger(0).commit.clone().remerge(1).await, Ok(Some(3))));
    tokio::join!(make_room, remerge);
    cluster.await_settled(|it| it.position().number == 3).await;
    cluster.assert_holds(&[1]).await;
}

#[tokio::test]
async fn merges_that_were_called_off_before_they_began_do_not_count_as_signed() {
    let cluster = Cluster::start();
    cluster.upload(1, "base", &[1]).await.unwrap();
    for nonce in 0..2 {
        cluster.ledger(1).commit.abandon(&order_anew(&cluster, nonce).await).await.unwrap();
    }
    cluster.upload(1, "later", &[2]).await.unwrap();
    assert_eq!(cluster.log(0).await.len(), 2, "an empty entry was needed");
}

#[tokio::test]
async fn an_upload_goes_in_although_a_party_has_no_room_and_another_has_just_signed_an_empty_entry() {
    let cluster = Cluster::start();
    cluster.upload(1, "base", &[1]).await.unwrap();
    cluster.ledger(2).commit.ration_empty_entries(1, true).unwrap();
    for nonce in [1, 2] {
        cluster
            .ledger(1)
            .commit
            .record_signature(2, [Folder::Timelines { snapshot: 2, nonce }].into())
            .await
            .unwrap();
    }
    cluster.upload(1, "later", &[2]).await.unwrap();
    cluster.assert_holds(&[1, 2]).await;
}

#[tokio::test]
async fn a_withdrawal_does_not_wait_for_a_merge_anew_and_then_repeat_it() {
    let cluster = Cluster::start();
    cluster.upload(1, "kept", &[1]).await.unwrap();
    cluster.upload(2, "taken", &[2]).await.unwrap();
    cluster.kill_node(1, "worker");
    let is_merging = async || {
        cluster.ledger(0).commit.merges.any(|name| name.0 > Folder::Timelines { snapshot: 3, nonce: 0 })
    };
    let fault = async {
        eventually(is_merging).await;
        _ = cluster.ledger(0).commit.clone().remerge(2).await;
        // The withdrawal's first try fails.
        cluster.ledger(0).parts.jobs.end_merges(|_| true);
        cluster.start_node(1, "worker");
    };
    tokio::join!(fault, eventually(async || withdraw(&cluster.hospitals[&2], "taken").await.is_ok()));
    eventually(async || matches!(cluster.ledger(0).commit.clone().remerge(2).await, Ok(Some(_)))).await;
    assert_eq!(cluster.log(0).await.len(), 3);
    cluster.assert_holds(&[1]).await;
}

#[tokio::test]
async fn a_merge_anew_takes_along_the_uploads_and_withdrawals_that_wait() {
    let cluster = Cluster::start();
    cluster.upload(1, "kept", &[1]).await.unwrap();
    cluster.upload(2, "taken", &[2]).await.unwrap();
    let changes = async {
        tokio::join!(
            cluster.upload(3, "night", &[3]),
            cluster.upload(4, "twice", &[4]),
            cluster.upload(4, "twice", &[4]),
            withdraw(&cluster.hospitals[&2], "taken"),
        )
    };
    let (remerged, (first, second, again, withdrawn)) = remerge_while_waiting(&cluster, 3, changes).await;
    assert_eq!(remerged, Ok(3));
    for receipt in [first, second, again, withdrawn] {
        receipt.unwrap();
    }
    assert_eq!(cluster.log(0).await.len(), 3, "the merge anew went first, and alone");
    cluster.assert_holds(&[1, 3, 4]).await;
}

#[tokio::test]
async fn it_waits_for_a_withdrawal_that_a_party_has_forgotten() {
    let cluster = Cluster::start();
    cluster.upload(1, "kept", &[1]).await.unwrap();
    cluster.upload(2, "taken", &[2]).await.unwrap();
    let (ledger, name) = (cluster.ledger(0), cluster.newest(0).await.change.added[0].name.clone());
    // Only the proposer knows of it, and its hospital has yet to ask the others again.
    ledger.intake.enter(PendingChange::Withdraw(name), Stage::Passed).unwrap();
    _ = ledger.commit.clone().remerge(2).await;
    withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    eventually(async || matches!(ledger.commit.clone().remerge(2).await, Ok(Some(_)))).await;
    assert_eq!(cluster.log(0).await.len(), 3, "the merge anew went first, and alone");
    cluster.assert_holds(&[1]).await;
}

#[tokio::test]
async fn a_hospital_that_keeps_abandoning_its_changes_puts_off_neither_a_merge_anew_nor_another_s_upload() {
    let cluster = Cluster::start();
    cluster.upload(1, "kept", &[1]).await.unwrap();
    cluster.upload(2, "bait", &[2]).await.unwrap();
    let ledger = cluster.ledger(0);
    let bait = PendingChange::Withdraw(cluster.newest(0).await.change.added[0].name.clone());
    // Whenever a merge is called off it has another change ready, whose hour has just run out at another party.
    let abandoning = async {
        let mut pending = ledger.intake.subscribe();
        for _ in 0..50 {
            ledger.intake.enter(bait.clone(), Stage::Passed).unwrap();
            ledger.intake.advance(&bait.digest(), |_| true, Stage::Admitted(tokio::time::Instant::now()));
            pending.wait_for(|it| it.waiting[&bait.digest()].stage == Stage::Passed).await.unwrap();
            // Only the merges that keep somebody waiting are counted.
            let has_upload = || ledger.intake.arrived().iter().any(|(it, _)| it.name().name == "night");
            eventually(async || ledger.commit.remerges.is_wanted() || has_upload()).await;
        }
    };
    let waiting = async {
        eventually(async || matches!(ledger.commit.clone().remerge(2).await, Ok(Some(_)))).await;
        cluster.upload(3, "night", &[3]).await.unwrap();
    };
    tokio::select! {
        biased;
        () = abandoning => panic!("one merge after another is called off"),
        () = waiting => {}
    }
    cluster.assert_holds(&[1, 2, 3]).await;
}
