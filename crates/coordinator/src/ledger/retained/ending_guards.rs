//! Each check on the end of a hold by itself.

use trefoil_wire::{Policy, Revocation};

use super::guards::{edit, forgeries, halted, profile, release, with_a_batch};
use super::*;
use crate::ledger::tests::cluster::{Cluster, SCHEMA};
use crate::testing::eventually;

fn hold(snapshot: u64, until_s: u64) -> Lease {
    Lease { snapshot, digest: Some(Default::default()), made_s: 0, researcher: "ada".into(), until_s }
}

/// Ada's hold on a snapshot, which was granted to the request with this stamp.
fn kept(snapshot: u64, stamp: u64) -> Holdings {
    let mut own = Holdings::default();
    own.note_keep("ada", snapshot, stamp);
    own.clear("ada", snapshot, stamp);
    own.leases.push(hold(snapshot, u64::MAX));
    own
}

fn released(snapshot: u64, stamp: u64) -> Holdings {
    let mut own = kept(snapshot, stamp - 1);
    own.note_release("ada", snapshot, stamp);
    own.clear("ada", snapshot, stamp);
    own
}

fn undone(keep: u64) -> Holdings {
    let mut own = kept(1, keep);
    own.undo("ada", 1, keep, 9);
    own
}

/// Whether a hold on snapshot 1 from stamp 5 ends on the word of these two.
fn is_ended_by(others: [&Holdings; 2]) -> bool {
    kept(1, 5).take_ending(&hold(1, u64::MAX), others)
}

#[test]
fn a_hold_ends_only_if_both_others_have_seen_that_very_one_end() {
    let silent = Holdings::default();
    for ended in [released(1, 9), undone(5)] {
        assert!(is_ended_by([&ended; 2]));
        assert!(!is_ended_by([&ended, &silent]) && !is_ended_by([&silent, &ended]));
    }
    assert!(!is_ended_by([&released(2, 9); 2]) && !is_ended_by([&undone(4); 2]));

    // This party has it from the other two.
    for (keep, ends) in [(5, true), (4, false)] {
        let mut own = Holdings::default();
        own.grant(hold(1, u64::MAX), 5);
        own.track_keeps(&Holdings::default());
        assert_eq!(own.take_ending(&hold(1, u64::MAX), [&undone(keep); 2]), ends);
    }
}

#[test]
fn a_party_that_has_learned_of_a_release_is_a_witness_to_it() {
    let ada = profile(&Cluster::stopped(SCHEMA, Policy::Open), "ada");
    let [mut told, mut shown] = [kept(1, 5), kept(1, 5)];
    told.follow([&released(1, 9); 2], |_| true);
    shown.drop_released(&[release("ada", 1, 9).sign(&ada)]);
    assert!(is_ended_by([&told, &shown]));
    for [mut merged, other] in [[kept(1, 5), released(1, 9)], [released(1, 9), kept(1, 5)]] {
        merged.merge(other);
        assert!(is_ended_by([&merged; 2]));
    }
}

#[tokio::test]
async fn so_is_one_that_has_made_it_or_made_it_again() {
    let cluster = with_a_batch().await;
    let ledger = halted(&cluster);
    edit(&ledger, |own| *own = kept(1, 5)).await;
    ledger.replay(&release("ada", 1, 9), &Default::default()).await.unwrap();
    assert!(is_ended_by([&ledger.holdings(); 2]));
    edit(&ledger, |own| *own = kept(1, 10)).await;
    ledger.release("ada", 1, 19).await.unwrap();
    assert!(kept(1, 10).take_ending(&hold(1, u64::MAX), [&ledger.holdings(); 2]));
}

#[test]
fn the_notes_of_endings_are_bounded_and_a_repeated_one_crowds_out_no_other() {
    let mut own = released(1, 9);
    (0..1000).for_each(|_| own.undo("ada", 2, 0, 0));
    assert!(is_ended_by([&own; 2]));
    (0..1000).for_each(|keep| own.undo("ada", 2, keep, 0));
    assert!(trefoil_store::encode(&own).len() < 100);
}

#[test]
fn the_requests_for_a_hold_that_has_run_out_are_forgotten() {
    let mut own = kept(1, 5);
    own.leases[0].until_s = 0;
    let mut pruned = own.clone();
    pruned.track_keeps(&own);
    assert_ne!(pruned.requests, own.requests);
    own.note_keep("ada", 1, 7);
    own.leases[0].until_s = u64::MAX;
    own.undo("ada", 1, 7, 8);
    assert_eq!(own.leases, []);
}

#[test]
fn holds_that_have_run_out_go_only_with_a_new_stamp() {
    let mut own = Holdings { leases: vec![hold(1, 1), hold(2, 2)], ..Holdings::default() };
    own.forget_expired(&own.clone(), 1);
    assert_eq!(own.leases.len(), 2);
}

#[test]
fn a_hold_is_lengthened_only_by_its_own_request_and_within_the_limit() {
    let (ada, limits) = (profile(&Cluster::stopped(SCHEMA, Policy::Open), "ada"), Retention::default());
    let (now_s, most) = (now_s(), limits.snapshot_days);
    let (now, later) = (now_s * 1_000_000, (now_s + DAY_S) * 1_000_000);
    for (granted, snapshot, stamp, days, wanted_days) in [
        (now, 1, now, 3, 3),
        (now, 1, now, 1, 2),
        (now, 2, now, 3, 2),
        (now, 1, now - 1, 3, 2),
        (now, 1, now, most + 1, 2),
        (later, 1, later, 3, 2),
    ] {
        let mut own = Holdings::default();
        own.grant(hold(1, now_s + 2 * DAY_S), granted);
        own.lengthen(
            &[LeaseChange { days: Some(days), ..release("ada", snapshot, stamp) }.sign(&ada)],
            &Default::default(),
            &limits,
        );
        assert_eq!(own.leases, [hold(1, now_s + wanted_days * DAY_S)]);
    }
}

#[tokio::test]
async fn a_release_is_kept_for_good_only_if_it_may_have_ended_a_hold_and_is_the_latest() {
    let cluster = with_a_batch().await;
    let (ledger, ada) = (halted(&cluster), profile(&cluster, "ada"));
    let shown =
        || Vec::from_iter(ledger.releases_beyond("ada", &Known::default()).into_iter().map(|it| it.change));
    let keep = LeaseChange { days: Some(1), ..release("ada", 1, 99) }.sign(&ada);
    ledger.remember(release("ada", 1, 9).sign(&ada)).await.unwrap();
    assert!(!ledger.remember_releases(&[keep.clone(), release("ada", 2, 9).sign(&ada)]).await.unwrap());
    assert_eq!(shown(), []);

    edit(&ledger, |own| *own = released(1, 9)).await;
    for signed in [release("ada", 1, 9).sign(&ada), release("ada", 1, 8).sign(&ada), keep] {
        ledger.remember(signed).await.unwrap();
    }
    assert_eq!(shown(), [release("ada", 1, 9)]);

    // It is written again where it is lost.
    let copies = cluster.path(1, "store/records");
    std::fs::remove_dir_all(&copies).unwrap();
    ledger.mend_leases().await.unwrap();
    let folder = tempfile::tempdir().unwrap();
    let catalog = trefoil_store::catalog::open(folder.path().to_str().unwrap()).await.unwrap();
    let term = Term::win(catalog, "a", std::time::Duration::from_secs(1)).await;
    let stored = Retained::open(term.into(), cluster.path(1, "store").to_str().unwrap()).await.unwrap();
    assert_eq!(stored.released.all().len(), 1);
}

#[tokio::test]
async fn a_party_is_shown_the_releases_that_count_and_that_it_lacks_and_those_of_its_holds_first() {
    let cluster = with_a_batch().await;
    let (ledger, ada, thief) = (halted(&cluster), profile(&cluster, "ada"), profile(&cluster, "ada"));
    let store = async |signed: SignedLeaseChange| {
        let name = format!("ada/{}", signed.change.snapshot);
        ledger.retained.released.put(&name, Versioned::after(None, signed)).await.unwrap();
    };
    store(release("ada", 1, 9).sign(&ada)).await;
    edit(&ledger, |own| *own = kept(4, 5)).await;
    let known = ledger.known_of("ada");
    for (snapshot, signer) in [(2, &ada), (3, &thief), (4, &ada), (5, &ada)] {
        store(release("ada", snapshot, 9).sign(signer)).await;
    }
    edit(&ledger, |own| *own = kept(5, 10)).await;
    ledger
        .endpoint()
        .revocations()
        .learn(vec![Revocation::new(cluster.keys.authority(1), thief.key.public())]);
    assert_eq!(
        Vec::from_iter(ledger.releases_beyond("ada", &known).iter().map(|it| it.change.snapshot)),
        [4, 2]
    );
}

#[tokio::test]
async fn of_another_party_s_releases_only_those_that_count_are_taken() {
    let cluster = with_a_batch().await;
    let (ledger, thief) = (halted(&cluster), profile(&cluster, "ada"));
    ledger
        .endpoint()
        .revocations()
        .learn(vec![Revocation::new(cluster.keys.authority(1), thief.key.public())]);
    let real = release("ada", 2, 9).sign(&profile(&cluster, "ada"));
    let claims = forgeries(&cluster).into_iter().chain([release("ada", 1, 5).sign(&thief), real.clone()]);
    for (number, claim) in claims.enumerate() {
        let name = format!("ada/{number}");
        cluster.ledger(2).retained.released.put(&name, Versioned::after(None, claim)).await.unwrap();
    }
    eventually(async || {
        let mut witnesses = vec![2];
        let taken = ledger.fetch_proofs("ada", &mut witnesses).await.releases;
        assert!(witnesses.is_empty() || taken == [real.clone()]);
        !witnesses.is_empty()
    })
    .await;
}

#[tokio::test]
async fn a_snapshot_with_no_timelines_here_counts_as_deleted() {
    let cluster = with_a_batch().await;
    assert!(cluster.ledger(1).has_deleted(&[]).await.unwrap());
}
