//! One party lies about a hold, while a researcher's requests cross or an honest party has lost its records.

use std::fs;

use trefoil_client::retention::RetentionClient;
use trefoil_wire::Profile;

use super::*;
use crate::ledger::tests::cluster::Cluster;
use crate::testing::eventually;

/// A network with one snapshot, its researcher, and a stamp of this moment.
async fn start() -> (Cluster, Profile, u64) {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
    (cluster, ada, now_s() * 1_000_000)
}

async fn ask(ledger: &Arc<Ledger>, ada: &Profile, snapshot: u64, days: Option<u32>, stamp: u64) {
    let change = LeaseChange { researcher: "ada".into(), snapshot, days, stamp };
    ledger.change_lease("ada", change.sign(ada)).await.unwrap();
}

/// From now on, party 2 says that ada's hold on snapshot 1 has ended, later than anything else.
async fn deny(cluster: &Cluster) {
    let cheat = cluster.ledger(2);
    cheat.keep("ada", 1, 1, u64::MAX - 9, &Retention::default()).await.unwrap();
    cheat.release("ada", 1, u64::MAX - 1).await.unwrap();
}

/// Returns once this party has acted on what both others say now.
pub(super) async fn hear_the_others(ledger: &Arc<Ledger>) {
    eventually(async || ledger.level_with_peers().await.is_ok()).await;
}

pub(super) fn lose_records(cluster: &Cluster, party: Party) {
    cluster.kill_party(party);
    for lost in ["catalog", "store/records"] {
        fs::remove_dir_all(cluster.path(party, lost)).unwrap();
    }
    cluster.start_party(party);
    cluster.await_ready();
}

async fn restore_backup(cluster: &Cluster, party: Party, backup: &Holdings) {
    cluster.kill_party(party);
    for lost in ["catalog", "store/records"] {
        fs::remove_dir_all(cluster.path(party, lost)).unwrap();
    }
    let catalog =
        trefoil_store::catalog::open(cluster.path(party, "catalog").to_str().unwrap()).await.unwrap();
    assert!(catalog.swap(&[], &[(KEY, Some(&trefoil_store::encode(backup)))]).await.unwrap());
    cluster.start_party(party);
}

/// Returns once the party has heard both others about ada.
async fn go_back(cluster: &Cluster, party: Party, backup: &Holdings) {
    restore_backup(cluster, party, backup).await;
    cluster.await_ready();
    eventually(async || cluster.ledger(party).retained.fetched.lock().contains_key("ada")).await;
}

#[tokio::test]
async fn the_undoing_of_one_keep_ends_no_hold_that_another_was_granted_at_one_party_first() {
    for (is_first_earlier, cheat_undoes) in [(true, false), (false, true)] {
        let (cluster, ada, now) = start().await;
        let [early, late, cheat] = [0, 1, 2].map(|party| cluster.ledger(party));
        let (failed, confirmed) = if is_first_earlier { (now, now + 10) } else { (now + 10, now) };
        deny(&cluster).await;
        if cheat_undoes {
            cheat.undo_keep("ada", 1, failed, u64::MAX).await.unwrap();
        }
        ask(&early, &ada, 1, Some(30), confirmed).await;
        for ledger in [&early, &late] {
            ask(ledger, &ada, 1, Some(30), failed).await;
        }
        late.undo_keep("ada", 1, failed, now + 20).await.unwrap();
        hear_the_others(&early).await;
        early.undo_keep("ada", 1, failed, now + 20).await.unwrap();
        ask(&late, &ada, 1, Some(30), confirmed).await;
        assert_eq!([early, late].map(|ledger| ledger.leases().len()), [1; 2]);
    }
}

#[tokio::test]
async fn nor_does_any_other_change_that_overtakes_the_keep() {
    let (cluster, ada, now) = start().await;
    let [early, late] = [0, 1].map(|party| cluster.ledger(party));
    deny(&cluster).await;
    // The hold that they have both seen end is an earlier one.
    for (days, stamp) in [(Some(30), now), (None, now + 10)] {
        ask(&early, &ada, 1, days, stamp).await;
        ask(&late, &ada, 1, days, stamp).await;
    }
    ask(&early, &ada, 1, Some(30), now + 20).await;
    ask(&late, &ada, 9, None, now + 30).await;
    hear_the_others(&early).await;
    ask(&late, &ada, 1, Some(30), now + 20).await;
    assert_eq!([early, late].map(|ledger| ledger.leases().len()), [1; 2]);
}

#[tokio::test]
async fn a_party_that_has_lost_a_hold_is_no_witness_to_its_end() {
    let (cluster, ada, _) = start().await;
    let client = RetentionClient::new(&ada).unwrap();
    client.keep(1, 30, "ada").await.unwrap();
    cluster.upload(1, "second", &[2]).await.unwrap();
    deny(&cluster).await;
    let _its_shares = cluster.ledger(2).pin(1).await.unwrap();
    lose_records(&cluster, 1);
    let later = cluster.ledger(0).holdings().stamp("ada") + 10;
    ask(&cluster.ledger(1), &ada, 9, None, later).await;
    hear_the_others(&cluster.ledger(0)).await;
    assert_eq!(cluster.ledger(0).leases().len(), 1, "no honest party keeps the snapshot");

    // It can be renewed, as soon as the cheat does its part.
    hear_the_others(&cluster.ledger(2)).await;
    client.keep(1, 30, "ada").await.unwrap();
    let answer = trefoil_client::query::run(&ada, "SELECT SUM(person) FROM visits", Some(1), drop).await;
    assert_eq!(answer.unwrap().rows.rows, [[trefoil_schema::Datum::Integer(1)]]);
}

#[tokio::test]
async fn a_party_that_was_away_for_an_end_that_no_signature_proves_follows_the_other_two() {
    let (cluster, ada, now) = start().await;
    for (stamp, is_undone) in [(now, true), (now + 100, false)] {
        let others = [1, 2].map(|party| cluster.ledger(party));
        for ledger in [&cluster.ledger(0), &others[0], &others[1]] {
            ask(ledger, &ada, 1, Some(30), stamp).await;
        }
        cluster.kill_node(0, "coordinator");
        for ledger in &others {
            match is_undone {
                true => ledger.undo_keep("ada", 1, stamp, stamp + 10).await.unwrap(),
                // From a clock that is behind.
                false => ask(ledger, &ada, 1, None, now).await,
            }
        }
        cluster.start_node(0, "coordinator");
        cluster.await_ready();
        eventually(async || cluster.ledger(0).leases().is_empty()).await;
    }
}

#[tokio::test]
async fn a_release_is_proved_after_many_later_ones_even_by_a_party_that_has_been_rebuilt() {
    let (cluster, ada, now) = start().await;
    for party in 0..PARTIES {
        ask(&cluster.ledger(party), &ada, 1, Some(30), now).await;
    }
    let backup = cluster.ledger(0).holdings();
    for party in 0..PARTIES {
        ask(&cluster.ledger(party), &ada, 1, None, now + 100).await;
        for later in 1..=MAX_SIGNED as u64 {
            ask(&cluster.ledger(party), &ada, 1 + later, None, now + 100 + later).await;
        }
    }
    lose_records(&cluster, 1);
    eventually(async || cluster.ledger(1).retained.fetched.lock().contains_key("ada")).await;

    // Party 2 claims the hold, and shows no release. Party 0 goes back to a backup.
    let cheat = cluster.ledger(2);
    cheat.keep("ada", 1, 30, u64::MAX, &Retention::default()).await.unwrap();
    go_back(&cluster, 0, &backup).await;
    assert_eq!(cluster.ledger(0).leases(), [], "the hold is back at two parties");
}

#[tokio::test]
async fn no_stamp_is_so_late_that_no_release_could_follow_it() {
    let (cluster, ada, _) = start().await;
    // By a thief of her key, who also hands it to a party that passes it on.
    let last = LeaseChange { researcher: "ada".into(), snapshot: 9, days: None, stamp: u64::MAX }.sign(&ada);
    cluster.ledger(2).remember(last.clone()).await.unwrap();
    for party in 0..PARTIES {
        _ = cluster.ledger(party).change_lease("ada", last.clone()).await;
        cluster.ledger(party).undo_keep("ada", 9, 0, u64::MAX).await.unwrap();
    }
    let client = RetentionClient::new(&ada).unwrap();
    client.keep(1, 30, "ada").await.unwrap();
    hear_the_others(&cluster.ledger(0)).await;
    client.release(1).await.unwrap();
    assert_eq!([0, 1].map(|party| cluster.ledger(party).leases()), [[], []], "the release was confirmed");

    let old: OldHoldings = (vec![], [("ada".into(), u64::MAX)].into());
    assert!(Holdings::from(old).stamp("ada") < u64::MAX);
}

#[tokio::test]
async fn holds_that_have_run_out_do_not_pile_up() {
    let (cluster, ada, now) = start().await;
    let ledger = cluster.ledger(0);
    let ended = |researcher: &str, snapshot| Lease {
        snapshot,
        ..ledger.lease_on(1, researcher, now_s() - DAY_S + snapshot).unwrap()
    };
    let many = Vec::from_iter((2..20_000).map(|snapshot| ended("ada", snapshot)).chain([ended("bob", 2)]));
    ledger.retained.own.put("", Holdings { leases: many, ..Holdings::default() }).await.unwrap();
    ask(&ledger, &ada, 1, Some(30), now).await;
    let own = ledger.retained.own.get("").unwrap();
    assert!(trefoil_store::encode(&own).len() < 10_000, "etcd takes no value of over 1.5 MiB");
    let names = Vec::from_iter(own.leases.iter().map(|lease| (lease.snapshot, &lease.researcher[..])));
    assert_eq!(names, [(1, "ada"), (2, "bob"), (19_998, "ada"), (19_999, "ada")]);
}

/// Ada's hold on snapshot 1 has been denied by party 2, which has the files, and lost by the other two in turn.
async fn lose_a_denied_hold() -> (Cluster, Profile, Pinned) {
    let (cluster, ada, _) = start().await;
    RetentionClient::new(&ada).unwrap().keep(1, 30, "ada").await.unwrap();
    cluster.upload(1, "second", &[2]).await.unwrap();
    deny(&cluster).await;
    let its_shares = cluster.ledger(2).pin(1).await.unwrap();
    for party in [1, 0, 1] {
        lose_records(&cluster, party);
        eventually(async || cluster.ledger(party).retained.fetched.lock().contains_key("ada")).await;
    }
    (cluster, ada, its_shares)
}

fn is_saved(cluster: &Cluster, party: Party) -> bool {
    !cluster.ledger(party).timelines_held_anywhere().is_empty()
}

#[tokio::test]
async fn a_hold_that_one_party_denies_outlasts_the_records_of_both_others_in_turn() {
    let (cluster, ada, _its_shares) = lose_a_denied_hold().await;
    assert!(is_saved(&cluster, 0) && is_saved(&cluster, 1), "no honest party keeps the snapshot");
    cluster.upload(1, "third", &[3]).await.unwrap();
    let client = RetentionClient::new(&ada).unwrap();
    assert!(client.unreadable().await.unwrap()[&1].to_string().contains("snapshots keep 1"));

    // It can be renewed, as soon as the cheat does its part.
    let (cheat, lease) = (cluster.ledger(2), cluster.ledger(0).claims()[1][0].lease.clone());
    cheat.change_leases(|own| (own.advance("ada", 0), own.grant(lease, u64::MAX), Ok(())).2).await.unwrap();
    client.keep(1, 30, "ada").await.unwrap();
    let answer = trefoil_client::query::run(&ada, "SELECT SUM(person) FROM visits", Some(1), drop).await;
    assert_eq!(answer.unwrap().rows.rows, [[trefoil_schema::Datum::Integer(1)]]);
}

#[tokio::test]
async fn until_it_is_released_or_a_batch_of_it_is_withdrawn() {
    for is_released in [true, false] {
        let (cluster, ada, its_shares) = lose_a_denied_hold().await;
        assert!(is_saved(&cluster, 0) && is_saved(&cluster, 1));
        match is_released {
            true => RetentionClient::new(&ada).unwrap().release(1).await.unwrap(),
            false => drop(trefoil_client::upload::withdraw(&cluster.hospitals[&1], "first").await.unwrap()),
        }
        let folder = format!("store/{}", its_shares.manifest.datasets[0].folder);
        drop(its_shares);
        eventually(async || [0, 1].iter().all(|&party| !cluster.path(party, &folder).exists())).await;
    }
}

#[tokio::test]
async fn a_claim_ends_with_its_term_or_its_undoing_and_one_party_s_are_bounded() {
    let (cluster, _, now) = start().await;
    let limits = Retention::default();
    for number in 0..=limits.snapshots {
        cluster.upload(1, &number.to_string(), &[1]).await.unwrap();
    }
    let ledger = cluster.ledger(1);
    cluster.kill_node(1, "coordinator");
    let claim = |number, name: &str, until_s| Claim {
        lease: ledger.lease_on(number, name, until_s).unwrap(),
        granted: now,
        keep: now,
    };
    let after = async |theirs: Holdings, claims| {
        ledger.retained.on_event(2, theirs, claims);
        ledger.remember_claims().await.unwrap();
        ledger.claims()
    };
    let (tomorrow_s, none) = (now_s() + DAY_S, Holdings::default);
    let unfit = vec![claim(1, "ada", now_s()), claim(1, "ada", u64::MAX), claim(1, "a\nb", tomorrow_s)];
    assert_eq!(after(none(), unfit).await, Claims::default());

    assert_eq!(after(none(), vec![claim(1, "ada", tomorrow_s)]).await[2].len(), 1);
    assert_eq!(after(none(), vec![]).await[2].len(), 1, "that the other party lacks it ends nothing");
    let mut undone = none();
    undone.undo("ada", 1, now, now + 1);
    ledger.retained.on_event(0, undone.clone(), vec![]);
    assert_eq!(after(none(), vec![]).await[2].len(), 1, "nor does the third party's word");
    assert_eq!(after(undone, vec![]).await, Claims::default());

    let names = Vec::from_iter((0..2 * MAX_SIGNED).map(|it| format!("r{it}")));
    let flood = (1..=6).flat_map(|number| names.iter().map(move |name| claim(number, name, tomorrow_s)));
    let [with_0, _, with_2] = after(none(), flood.collect()).await;
    assert_eq!((with_0.len(), with_2.len()), (0, limits.snapshots * MAX_SIGNED));
    assert!(ledger.retained_numbers().is_empty());
}

/// Party 0 has lost everything, and party 1 its records.
#[tokio::test]
async fn a_party_that_has_nothing_left_of_a_kept_snapshot_takes_the_hold_from_one_witness() {
    let (cluster, ada, _) = start().await;
    RetentionClient::new(&ada).unwrap().keep(1, 30, "ada").await.unwrap();
    let folder = format!("store/{}", cluster.newest(0).await.manifest.datasets[0].folder);
    cluster.upload(1, "second", &[2]).await.unwrap();
    (0..2).for_each(|party| cluster.kill_party(party));
    fs::remove_dir_all(cluster.path(0, &folder)).unwrap();
    for party in [0, 1] {
        for lost in ["catalog", "store/records"] {
            fs::remove_dir_all(cluster.path(party, lost)).unwrap();
        }
    }
    cluster.start_party(1);
    let slow = cluster.ledger(1);
    let _turn = slow.retained.changing.lock().await;
    cluster.start_party(0);
    let rebuilt = cluster.ledger(0);
    eventually(async || match rebuilt.pin_retained(1).await {
        Err(Failure::Refused(why)) => panic!("{why}"),
        pinned => pinned.is_ok(),
    })
    .await;
    assert!(matches!(slow.list_leases().await, Err(Failure::Unavailable(_))), "it lists an old disk's holds");
}

#[tokio::test]
async fn nor_is_a_snapshot_refused_while_the_proof_of_its_hold_is_still_to_be_taken() {
    let (cluster, ada, now) = start().await;
    let ledger = cluster.ledger(1);
    let _pins = [ledger.pin(1).await.unwrap(), cluster.ledger(2).pin(1).await.unwrap()];
    let (_pin, lease) = (cluster.ledger(0).pin(1).await.unwrap(), ledger.lease_on(1, "ada", now_s() + DAY_S));
    cluster.upload(1, "second", &[2]).await.unwrap();
    cluster.kill_node(1, "coordinator");
    let witness = cluster.ledger(2);
    witness
        .change_leases(|own| (own.advance("ada", now), own.grant(lease.unwrap(), now), Ok(())).2)
        .await
        .unwrap();
    ask(&witness, &ada, 1, Some(30), now + 10).await;
    // It has heard of the hold, and its question for the signature has failed.
    ledger.retained.on_event(2, witness.holdings(), vec![]);
    let pinned = ledger.pin_retained(1).await;
    assert!(!matches!(pinned, Err(Failure::Refused(_))), "{:?}", pinned.err());
}

/// Ada has released her hold from a clock that is behind, so the signature looks older than the hold. Party 2 still claims it.
async fn release_unprovably() -> (Cluster, Profile, Holdings) {
    let (cluster, ada, now) = start().await;
    for party in 0..PARTIES {
        ask(&cluster.ledger(party), &ada, 1, Some(30), now).await;
    }
    let (backup, cheat) = (cluster.ledger(0).holdings(), cluster.ledger(2));
    cheat.keep("ada", 1, 30, u64::MAX, &Retention::default()).await.unwrap();
    for party in [0, 1] {
        ask(&cluster.ledger(party), &ada, 1, None, now - 1).await;
    }
    (cluster, ada, backup)
}

#[tokio::test]
async fn a_signed_keep_brings_no_hold_back_that_the_third_party_has_seen_end() {
    let (cluster, ..) = release_unprovably().await;
    lose_records(&cluster, 0);
    eventually(async || cluster.ledger(0).retained.fetched.lock().contains_key("ada")).await;
    assert_eq!(cluster.ledger(0).leases(), []);
}

#[tokio::test]
async fn a_party_answers_for_no_hold_that_it_has_seen_released_even_after_it_has_lost_its_records_too() {
    let (cluster, ada, backup) = release_unprovably().await;
    go_back(&cluster, 0, &backup).await;
    let client = RetentionClient::new(&ada).unwrap();
    for is_lost in [false, true] {
        if is_lost {
            lose_records(&cluster, 1);
            eventually(async || cluster.ledger(1).retained.fetched.lock().contains_key("ada")).await;
        }
        hear_the_others(&cluster.ledger(1)).await;
        assert!(cluster.ledger(1).retained_numbers().is_empty(), "it is read again");
        assert!(client.unreadable().await.unwrap()[&1].to_string().contains("it was released"));
    }
    // Nor if it takes the hold from party 0 alone, by its signature.
    cluster.kill_party(1);
    restore_backup(&cluster, 2, &Holdings::default()).await;
    go_back(&cluster, 1, &Holdings::default()).await;
    hear_the_others(&cluster.ledger(1)).await;
    assert!(cluster.ledger(1).retained_numbers().is_empty(), "it is read again");

    // A new hold counts, even from a clock that is far behind.
    for party in [0, 1] {
        ask(&cluster.ledger(party), &ada, 1, Some(30), 1).await;
    }
    cluster.upload(1, "second", &[2]).await.unwrap();
    cluster.ledger(1).pin_retained(1).await.unwrap();
    let known = cluster.ledger(0).known_of("ada");
    let disputed = cluster.ledger(1).countersigned_releases("ada", &known);
    assert!(
        disputed.is_empty(),
        "it still disputes the hold: {:?}",
        [0, 1, 2].map(|it| cluster.ledger(it).holdings())
    );
}

/// See journal/bugs/L342.
#[tokio::test]
#[should_panic(expected = "the hold is back at two parties")]
async fn known_issue_a_release_that_no_signature_proves_is_undone_by_a_backup_and_one_party_s_claim() {
    let (cluster, _, backup) = release_unprovably().await;
    go_back(&cluster, 0, &backup).await;
    assert_eq!(cluster.ledger(0).leases(), [], "the hold is back at two parties");
}

#[tokio::test]
async fn after_the_latest_stamp_that_is_allowed_no_released_hold_is_read_though_two_parties_go_back() {
    let (cluster, ada, _) = start().await;
    for party in 0..PARTIES {
        ask(&cluster.ledger(party), &ada, 9, None, MAX_STAMP).await;
    }
    let client = RetentionClient::new(&ada).unwrap();
    client.keep(1, 30, "ada").await.unwrap();
    let backup = cluster.ledger(0).holdings();
    client.release(1).await.unwrap();
    assert!((0..PARTIES).all(|party| cluster.ledger(party).leases().is_empty()));
    cluster.kill_party(1);
    restore_backup(&cluster, 0, &backup).await;
    go_back(&cluster, 1, &backup).await;
    hear_the_others(&cluster.ledger(2)).await;
    assert!(cluster.ledger(2).retained_numbers().is_empty(), "it is read again");
}
