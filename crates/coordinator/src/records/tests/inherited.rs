//! Leases that an earlier release has granted, and that no researcher's signature proves.

use super::*;

/// Ada's leases in the first release's form, or in the second's, in which more fields follow.
fn old_cell(is_first_form: bool, snapshots: &[SnapshotName], until_s: u64) -> Backup {
    let (stamps, leases) = (vec![("ada", u64::MAX)], snapshots.iter());
    vec![if is_first_form {
        (
            "kept/holds".into(),
            encode(&(Vec::from_iter(leases.map(|it| (it.number, it.made_s, "ada", until_s))), stamps)),
        )
    } else {
        let leases = Vec::from_iter(leases.map(|it| (it.number, it.digest, it.made_s, "ada", until_s)));
        ("kept/leases".into(), encode(&(leases, stamps, [0_u8; 2])))
    }]
}

/// Ada has kept snapshot 1 for 30 days, by each party's own clock. Returns party 0's disk from before the upgrade.
async fn upgraded(is_first_form: bool) -> (Cluster, Profile, Backup) {
    let (cluster, ada, _) = start().await;
    let old = ALL
        .map(|party| old_cell(is_first_form, &[name_of(&cluster, 1)], now_s() + 30 * DAY_S + party as u64));
    ALL.into_iter().for_each(|party| cluster.kill_party(party));
    for party in ALL {
        restore(&cluster, party, &old[party]).await;
    }
    cluster.await_ready();
    cluster.upload(1, "second", &[2]).await.unwrap();
    for party in [ALL; 2].concat() {
        hear(&cluster, party).await;
    }
    (cluster, ada, old[0].clone())
}

/// L120 and L341.
#[tokio::test]
async fn an_earlier_release_s_lease_comes_back_from_one_party_until_it_is_released() {
    for is_first_form in [true, false] {
        let (cluster, ada, old) = upgraded(is_first_form).await;
        // The second time, the witness is a party that had it from another.
        for parties in [[0, 1], [1, 2]] {
            lose_records(&cluster, &parties).await;
            assert_eq!((days(&cluster), sum(&ada, 1).await), ([Some(30); 2], Ok(Datum::Integer(1))));
        }
        client(&cluster, "ada").release(1).await.unwrap();
        go_back(&cluster, &HONEST, &old).await;
        assert_eq!(is_saved(&cluster), [false; 2]);
    }
}

/// L300 and L720.
#[tokio::test]
async fn one_party_can_neither_end_nor_alter_it_while_the_others_lose_it_in_turn() {
    let (cluster, ..) = upgraded(false).await;
    hide(&cluster, |_| true);
    let lies = [("ada", 600), ("ada", 300 * DAY_S), ("eve", 300 * DAY_S)];
    show(
        &cluster,
        lies.map(|(name, for_s)| claim(&cluster, name_of(&cluster, 1), name, now_s() + for_s)).into(),
    )
    .await;
    for party in [1, 0] {
        lose_records(&cluster, &[party]).await;
        assert_eq!(days(&cluster), [Some(30); 2]);
    }
}

#[tokio::test]
async fn a_renewal_takes_its_place() {
    let (cluster, _, old) = upgraded(false).await;
    client(&cluster, "ada").keep(1, 2).await.unwrap();
    go_back(&cluster, &[0], &old).await;
    assert_eq!(days(&cluster), [Some(2); 2]);
}

#[tokio::test]
async fn a_party_follows_both_others_unless_it_saw_the_lease_end_before_the_upgrade() {
    for has_seen_end in [false, true] {
        let (cluster, ..) = start().await;
        let old = old_cell(false, &[name_of(&cluster, 1)], now_s() + 30 * DAY_S);
        go_back(
            &cluster,
            &[1],
            &Backup::from_iter(has_seen_end.then(|| ("kept/released/ada/1".into(), vec![1]))),
        )
        .await;
        go_back(&cluster, &[0, LIAR], &old).await;
        hear(&cluster, 1).await;
        assert_eq!(
            (days(&cluster), is_saved(&cluster)),
            ([Some(30), (!has_seen_end).then_some(30)], [true; 2])
        );
    }
}

#[tokio::test]
async fn a_lease_is_on_another_snapshot_if_its_digest_or_its_time_is_another() {
    let (cluster, ada, _) = start().await;
    let own = name_of(&cluster, 1);
    let others =
        [SnapshotName { digest: Some([0; 32]), ..own }, SnapshotName { digest: None, made_s: 1, ..own }];
    go_back(&cluster, &ALL, &old_cell(false, &others, now_s() + DAY_S)).await;
    assert_eq!(is_saved(&cluster), [false; 2]);
    assert!(sum(&ada, 1).await.unwrap_err().contains("gone back"));
}

#[tokio::test]
async fn a_withdrawn_study_stays_so_where_it_was_and_spreads_only_from_two_parties() {
    let cluster = Cluster::stopped(crate::ledger::tests::cluster::SCHEMA, trefoil_wire::Policy::guarded(2));
    let long = "long".repeat(4000);
    for (party, studies) in [(0, &[&long[..]][..]), (1, &[]), (2, &[&long, "made up"])] {
        let cells = studies.iter().map(|study| (format!("withdrawn-study/{study}"), encode(study)));
        restore(&cluster, party, &cells.collect()).await;
    }
    cluster.await_ready();
    // It keeps no lone vote, so it has both only once one of those parties has the other's.
    eventually(async || records(&cluster, 1).state().withdrawn_studies.contains(&long)).await;
    assert_eq!(ALL.map(|party| records(&cluster, party).state().withdrawn_studies.len()), [1, 1, 2]);
}
