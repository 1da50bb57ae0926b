//! Each check on a hold by itself, put to the ledger of a real party.

use trefoil_wire::{Policy, Profile, Revocation};

use super::*;
use crate::ledger::tests::cluster::{Cluster, SCHEMA};
use crate::testing::eventually;

pub(super) async fn with_a_batch() -> Cluster {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    cluster
}

/// Party 1's ledger, which does nothing by itself any more.
pub(super) fn halted(cluster: &Cluster) -> Arc<Ledger> {
    let ledger = cluster.ledger(1);
    cluster.kill_node(1, "coordinator");
    ledger
}

pub(super) fn profile(cluster: &Cluster, name: &str) -> Profile {
    cluster.keys.profile(Role::Researcher(name.into())).unwrap()
}

pub(super) fn release(researcher: &str, snapshot: u64, stamp: u64) -> LeaseChange {
    LeaseChange { researcher: researcher.into(), snapshot, days: None, stamp }
}

pub(super) async fn edit(ledger: &Ledger, change: impl FnOnce(&mut Holdings)) {
    ledger.change_leases(|own| (change(own), Ok(())).1).await.unwrap();
}

#[tokio::test]
async fn a_hold_that_a_jump_of_the_clock_has_ended_stays_on_record() {
    let cluster = with_a_batch().await;
    let ledger = halted(&cluster);
    let (earlier_s, lease) =
        (now_s() - 400 * DAY_S, ledger.lease_on(1, "ada", now_s() - 365 * DAY_S).unwrap());
    edit(&ledger, |own| own.leases.push(lease.clone())).await;
    edit(&ledger, |own| own.clear("ada", 2, 1)).await;
    assert_eq!((ledger.leases(), ledger.holdings_at(earlier_s).leases), (vec![], vec![lease]));
}

#[tokio::test]
async fn a_hold_is_on_another_snapshot_if_its_digest_or_its_time_is_another() {
    let cluster = with_a_batch().await;
    let ledger = halted(&cluster);
    let lease = ledger.lease_on(1, "ada", u64::MAX).unwrap();
    let is_on_it = |digest, made_s| is_in(&ledger.log.history(), &Lease { digest, made_s, ..lease.clone() });
    assert!(is_on_it(lease.digest, lease.made_s) && is_on_it(None, lease.made_s));
    assert!(!is_on_it(Some(Default::default()), lease.made_s) && !is_on_it(None, lease.made_s + 1));
}

#[tokio::test]
async fn a_signed_hold_that_one_party_passes_on_is_granted_only_as_any_other_would_be() {
    let cluster = with_a_batch().await;
    let replaced = format!("store/{}", cluster.newest(1).await.manifest.datasets[0].folder);
    cluster.upload(1, "second", &[2]).await.unwrap();
    let is_gone = |party| !cluster.path(party, &replaced).exists();
    eventually(async || (0..PARTIES).all(is_gone)).await;
    let (ledger, stamp) = (halted(&cluster), now_s() * 1_000_000);
    let lease = |name: &str, number| ledger.lease_on(number, name, u64::MAX).unwrap();
    let with = |lease: Lease| Holdings {
        stamps: [(lease.researcher.clone(), stamp)].into(),
        leases: vec![lease],
        ..Holdings::default()
    };
    let replay = async |change: LeaseChange, theirs| {
        // Its connections have ended with its coordinator.
        eventually(async || ledger.replay(&change, &theirs).await.is_ok()).await;
        ledger
            .leases()
            .into_iter()
            .find(|it| (&it.researcher, it.snapshot) == (&change.researcher, change.snapshot))
    };
    let keep = |name: &str, number| LeaseChange { days: Some(1), ..release(name, number, stamp) };
    let at_one = |name, number| [with(lease(name, number)), Holdings::default()];

    assert!(replay(keep("ada", 2), at_one("ada", 2)).await.is_some());
    assert!(
        replay(release("ada", 2, stamp - 1), at_one("ada", 2)).await.is_some(),
        "the release came before"
    );
    let postdated = replay(LeaseChange { stamp: 2 * stamp, ..keep("ada", 2) }, at_one("ada", 2)).await;
    assert!(postdated.unwrap().until_s <= now_s() + DAY_S);

    assert_eq!(replay(keep("bob", 1), at_one("bob", 1)).await, None, "its shares are gone");
    let on_another = || Lease { digest: Some(Default::default()), ..lease("bob", 2) };
    let has_ended =
        Holdings { leases: vec![], stamps: [("bob".into(), stamp + 1)].into(), ..Holdings::default() };
    for theirs in
        [Default::default(), [with(on_another()), Holdings::default()], [with(lease("bob", 2)), has_ended]]
    {
        assert_eq!(replay(keep("bob", 2), theirs).await, None);
    }
    let most = ledger.parts.retention.snapshots_each as u64;
    edit(&ledger, |own| {
        own.leases.extend((9..9 + most).map(|snapshot| Lease { snapshot, ..lease("bob", 2) }))
    })
    .await;
    assert_eq!(replay(keep("bob", 2), at_one("bob", 2)).await, None, "he has no room");
    edit(&ledger, |own| own.leases = vec![on_another()]).await;
    assert_eq!(replay(keep("cy", 2), at_one("cy", 2)).await, None, "the number is a lost snapshot's");
}

#[test]
fn an_old_release_ends_no_later_hold() {
    let ada = profile(&Cluster::stopped(SCHEMA, Policy::Open), "ada");
    let lease = Lease { snapshot: 1, digest: None, made_s: 0, researcher: "ada".into(), until_s: 9 };
    let mut own = Holdings { leases: vec![lease], stamps: [("ada".into(), 5)].into(), ..Holdings::default() };
    own.drop_released(&[release("ada", 1, 4).sign(&ada)]);
    assert_eq!(own.leases.len(), 1);
}

/// Changes that ada has not signed with a key that counts.
pub(super) fn forgeries(cluster: &Cluster) -> Vec<SignedLeaseChange> {
    let mut altered = release("ada", 1, 1).sign(&profile(cluster, "ada"));
    altered.change.stamp = 2;
    let stranger = profile(&Cluster::stopped(SCHEMA, Policy::Open), "ada");
    vec![altered, release("ada", 1, 3).sign(&stranger), release("bob", 1, 4).sign(&profile(cluster, "bob"))]
}

#[tokio::test]
async fn a_researcher_changes_a_hold_only_with_their_own_signature() {
    let cluster = with_a_batch().await;
    for forged in forgeries(&cluster) {
        let refusal = cluster.ledger(1).change_lease("ada", forged).await.unwrap_err();
        assert!(refusal.to_string().contains("lacks the signature"), "{refusal}");
    }
}

#[tokio::test]
async fn of_another_party_s_changes_only_so_many_count_and_only_the_researcher_s() {
    let cluster = with_a_batch().await;
    let (ledger, ada, thief) = (halted(&cluster), profile(&cluster, "ada"), profile(&cluster, "ada"));
    ledger
        .endpoint()
        .revocations()
        .learn(vec![Revocation::new(cluster.keys.authority(1), thief.key.public())]);
    let mut claims = forgeries(&cluster);
    claims.push(release("ada", 1, 5).sign(&thief));
    let (forged, real) =
        (claims.len(), (0..MAX_SIGNED as u64).map(|it| release("ada", it, 9 + it).sign(&ada)));
    claims.extend(real);
    cluster.ledger(2).retained.signed.put("ada", Versioned::after(None, claims.clone())).await.unwrap();
    eventually(async || {
        let mut witnesses = vec![2];
        let taken = ledger.fetch_proofs("ada", &mut witnesses).await.changes;
        assert!(witnesses.is_empty() || taken == claims[forged..MAX_SIGNED]);
        !witnesses.is_empty()
    })
    .await;
}

#[tokio::test]
async fn one_round_asks_about_only_so_many_researchers_and_again_if_a_party_was_not_heard() {
    let cluster = with_a_batch().await;
    let ledger = halted(&cluster);
    let names = (0..2 * MAX_FETCHED).map(|number| format!("nobody-{number}")).chain(["a\nb".into()]);
    ledger.retained.on_event(
        2,
        Holdings { leases: vec![], stamps: names.map(|name| (name, 1)).collect(), ..Holdings::default() },
        vec![],
    );
    let after_a_round = async || {
        ledger.repair_leases().await.unwrap();
        ledger.retained.fetched.lock().clone()
    };
    eventually(async || !after_a_round().await.is_empty()).await;
    let fetched = ledger.retained.fetched.lock().clone();
    assert!(fetched.len() == MAX_FETCHED && !fetched.contains_key("a\nb"));
    cluster.kill_party(0);
    assert_eq!(after_a_round().await, fetched);
}

#[tokio::test]
async fn only_so_many_signatures_are_stored_and_only_for_what_is_in_force() {
    let cluster = with_a_batch().await;
    let (ledger, ada) = (halted(&cluster), profile(&cluster, "ada"));
    ledger.remember(LeaseChange { days: Some(1), ..release("ada", 1, 1) }.sign(&ada)).await.unwrap();
    assert_eq!(ledger.lease_changes("ada"), []);
    let releases = (0..MAX_SIGNED as u64).map(|number| release("ada", number, number).sign(&ada));
    ledger.retained.signed.put("ada", Versioned::after(None, releases.collect())).await.unwrap();
    ledger.remember(release("ada", 99, 99).sign(&ada)).await.unwrap();
    assert_eq!(ledger.lease_changes("ada").len(), MAX_SIGNED);
}

/// Ada's stamp, and her hold on snapshot 1, which was last known to stand at `granted`.
fn granted_at(granted: u64, stamp: u64) -> Holdings {
    let mut own = Holdings { stamps: [("ada".into(), stamp)].into(), ..Holdings::default() };
    own.grant(Lease { snapshot: 1, digest: None, made_s: 0, researcher: "ada".into(), until_s: 9 }, granted);
    own
}

#[test]
fn the_stamp_of_a_hold_grows_only_by_what_an_honest_party_or_its_researcher_says() {
    let stamp_of = |holdings: &Holdings| holdings.granted(&holdings.leases[0]);
    for (own, one, other, wanted) in [(1, 3, 99, 3), (1, 99, 3, 3), (4, 3, 3, 4), (1, 99, 99, 9)] {
        let mut own = granted_at(own, 5);
        own.follow([&granted_at(one, 9), &granted_at(other, 9)], |_| true);
        assert_eq!(stamp_of(&own), wanted);
    }
    for [one, other] in [[3, 4], [4, 3]] {
        let mut merged = granted_at(one, 5);
        merged.merge(granted_at(other, 5));
        assert_eq!(stamp_of(&merged), 4);
    }
    // A renewal that is later than all else has yet to be made.
    let ada = profile(&Cluster::stopped(SCHEMA, Policy::Open), "ada");
    for (renewed, wanted) in [(2, 3), (4, 4), (6, 3)] {
        let mut own = granted_at(3, 5);
        own.drop_released(&[LeaseChange { days: Some(1), ..release("ada", 1, renewed) }.sign(&ada)]);
        assert_eq!(stamp_of(&own), wanted);
    }
    // Or the signature that has brought it back would do so again.
    let mut released = granted_at(9, 1);
    released.clear("ada", 1, 0);
    assert_eq!(released.stamp("ada"), 9);
}

#[tokio::test]
async fn a_hold_is_undone_only_with_the_last_request_that_it_was_granted_to() {
    let cluster = with_a_batch().await;
    let ledger = cluster.ledger(1);
    let keep = async |stamp| ledger.keep("ada", 1, 1, stamp, &Retention::default()).await.unwrap();
    let stays_without = async |keep| {
        ledger.undo_keep("ada", 1, keep, 1000).await.unwrap();
        !ledger.leases().is_empty()
    };
    assert!(!stays_without(1).await && ledger.holdings().stamp("ada") == 1000);
    keep(1).await;
    keep(2).await;
    assert!(stays_without(1).await && !stays_without(2).await);

    // It has come from the other two, who had granted that request.
    edit(&ledger, |own| own.grant(ledger.lease_on(1, "ada", u64::MAX).unwrap(), 0)).await;
    assert!(!stays_without(3).await);

    for stamp in 0..=endings::MAX_KEEPS as u64 {
        keep(stamp).await;
    }
    // So many requests are no longer told apart.
    keep(99).await;
    for stamp in (0..=endings::MAX_KEEPS as u64).chain([99]) {
        assert!(stays_without(stamp).await);
    }

    edit(&ledger, |own| (own.advance("ada", 0), own.leases.clear()).1).await;
    assert!(ledger.retained.own.get("").unwrap().granted.is_empty());
}

#[tokio::test]
async fn a_party_that_is_below_its_word_undoes_nothing() {
    let cluster = with_a_batch().await;
    let ledger = halted(&cluster);
    let note = format!("store/log-vouched/{:020}-{}", 9, trefoil_store::Digest([9; 32]));
    std::fs::write(cluster.path(1, &note), "").unwrap();
    ledger.log.check_vouched().await.unwrap_err();
    ledger.undo_keep("ada", 1, 1, 2).await.unwrap_err();
}

#[tokio::test]
async fn a_party_s_own_signatures_of_a_researcher_count_too_and_once() {
    let cluster = with_a_batch().await;
    let (ledger, signed) = (halted(&cluster), release("ada", 1, 1).sign(&profile(&cluster, "ada")));
    ledger.remember(signed.clone()).await.unwrap();
    assert_eq!(ledger.fetch_proofs("ada", &mut Vec::new()).await.changes, std::slice::from_ref(&signed));
    cluster.ledger(2).remember(signed).await.unwrap();
    eventually(async || {
        let mut witnesses = vec![2];
        assert_eq!(ledger.fetch_proofs("ada", &mut witnesses).await.changes.len(), 1);
        !witnesses.is_empty()
    })
    .await;
}
