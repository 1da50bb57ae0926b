//! What a party votes for, and how much anybody can make it keep.

use trefoil_node::Retention;
use trefoil_wire::Policy;

use super::*;
use crate::ledger::tests::cluster::SCHEMA;

fn start_with(ddl: &str, retention: Retention) -> Cluster {
    let mut cluster = Cluster::stopped(ddl, Policy::Open);
    cluster.retention = retention;
    cluster.started()
}

#[tokio::test]
async fn a_party_votes_only_for_its_client_s_own_request_on_its_own_snapshot_within_its_limits() {
    let (cluster, ada, _) = start().await;
    let (eve, snapshot) = (profile(&cluster, "eve"), name_of(&cluster, 1));
    let on = |snapshot| Body::Keep { snapshot, until_s: now_s() + DAY_S, replaces: vec![] };
    let impostor = Profile { role: ada.role.clone(), ..eve.clone() };
    let mut refused = Vec::new();
    for (proposal, words) in [
        (propose(&eve, on(snapshot)), "lacks the signature"),
        (propose(&impostor, on(snapshot)), "lacks the signature"),
        (propose(&crate::testing::expired(&cluster.keys, "ada"), on(snapshot)), "lacks the signature"),
        (propose(&ada, keep(&cluster, 9999)), "at most 730 days"),
        (propose(&ada, on(SnapshotName { digest: None, ..snapshot })), "another snapshot 1"),
        (propose(&ada, on(SnapshotName { made_s: 0, ..snapshot })), "another snapshot 1"),
        (propose(&ada, on(SnapshotName { number: 7, ..snapshot })), "no snapshot 7"),
        (propose(&ada, Body::WithdrawStudy("costs".into())), "malformed"),
    ] {
        let why = vote(0, &ada, &proposal).await.unwrap_err().to_string();
        assert!(why.contains(words), "{why}");
        refused.push(voted_by(&cluster, &[LIAR], proposal));
    }
    assert!(vote(0, &ada, &claim_on(&cluster, 1, "ada").proposal).await.is_err());

    // Nor does it take a sound request on another party's vote, whoever brings it.
    let lone = voted_by(&cluster, &[LIAR; PARTIES], propose(&ada, on(snapshot)));
    assert!(ask::<()>(0, &ada, RetentionRequest::Deliver(lone.clone().into())).await.is_err());
    show(&cluster, [refused, vec![lone]].concat()).await;
    assert_eq!(HONEST.map(|party| back_up(&cluster, party).len()), [0; 2]);
}

#[tokio::test]
async fn a_vote_saves_the_files_and_takes_room_but_nothing_is_read_on_it() {
    let cluster = start_with(SCHEMA, Retention { snapshots_each: 1, ..Retention::default() });
    cluster.upload(1, "first", &[1]).await.unwrap();
    let (ada, adas) = (profile(&cluster, "ada"), client(&cluster, "ada"));
    let (lease, _its_files) = (propose(&ada, keep(&cluster, 30)), cluster.ledger(LIAR).newest_known());
    gather(&HONEST, &ada, &lease).await;
    cluster.upload(1, "second", &[2]).await.unwrap();
    assert_eq!((is_saved(&cluster), days(&cluster)), ([true; 2], [None; 2]));
    assert!(sum(&ada, 1).await.unwrap_err().contains("is not kept"));
    assert!(adas.keep(2, 1).await.unwrap_err().to_string().contains("release one first"));

    deliver(&ada, voted_by(&cluster, &ALL, lease)).await;
    assert_eq!(sum(&ada, 1).await, Ok(Datum::Integer(1)));
}

#[tokio::test]
async fn many_snapshots_are_kept_unless_operators_have_bounded_their_number_or_their_room() {
    for (retention, kept, words) in [
        (Retention::default(), 6, ""),
        (Retention { snapshots: Some(2), ..Retention::default() }, 2, "2 snapshots are kept"),
        (Retention { snapshots_mib: Some(0), ..Retention::default() }, 0, "take 1 MiB, and 0 is the most"),
    ] {
        let cluster = start_with(SCHEMA, retention);
        for number in 1..=6.min(kept + 1) {
            cluster.upload(1, &number.to_string(), &[number]).await.unwrap();
            match client(&cluster, &format!("r{number}")).keep(number, 1).await {
                Err(Failure::Refused(why)) => assert!(number > kept && why.contains(words), "{why}"),
                granted => assert!(number <= kept && granted.is_ok(), "{granted:?}"),
            }
        }
        assert_eq!(client(&cluster, "ada").all_leases().await.unwrap().len() as u64, kept);
        if kept > 0 {
            client(&cluster, "ada").keep(1, 1).await.expect("a second lease on one takes no room");
            assert_eq!(sum(&profile(&cluster, "ada"), 1).await, Ok(Datum::Integer(1)));
        }
    }
}

/// L343.
#[tokio::test]
async fn no_cell_grows_with_the_leases_and_one_release_ends_them_all() {
    let (cluster, ada, adas) = start().await;
    let many =
        Vec::from_iter((0..200).map(|days| voted_by(&cluster, &ALL, propose(&ada, keep(&cluster, days)))));
    ALL.into_iter().for_each(|party| records(&cluster, party).take(many.clone()));
    adas.release(1).await.unwrap();
    assert_eq!(is_saved(&cluster), [false; 2]);
    hear(&cluster, 0).await;
    assert!(
        back_up(&cluster, 0).iter().all(|(_, cell)| cell.len() < 10_000),
        "etcd takes no value of over 1.5 MiB"
    );
}

/// L721.
#[tokio::test]
async fn one_party_s_claims_are_bounded_and_grant_nothing() {
    let (cluster, ..) = start().await;
    let names = (0..5000).map(|it| format!("r{it}"));
    let flood = ["a\nb".into()].into_iter().chain(names).map(|name| claim_on(&cluster, 1, &name)).collect();
    let ledger = cluster.ledger(1);
    cluster.kill_party(1);
    ledger.records().take(flood);
    let leases = ledger.leases(LeaseStatus::Claimed);
    assert!(leases.len() == 4096 && leases.iter().all(|lease| lease.researcher.starts_with('r')));
    assert!(ledger.retained_numbers().is_empty() && !ledger.saved_timelines().is_empty());
}
