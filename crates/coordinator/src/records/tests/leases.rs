//! A confirmed lease stands, and an ended one stays ended. The numbers name files in journal/bugs.

use super::*;

/// L84, L300 and L342.
#[tokio::test]
async fn a_lease_that_one_party_denies_outlasts_the_records_of_both_others_in_turn() {
    for is_revoked in [false, true] {
        let (cluster, ada, adas) = start().await;
        adas.keep(1, 30).await.unwrap();
        cluster.upload(1, "second", &[2]).await.unwrap();
        hide(&cluster, |_| true);
        if is_revoked {
            revoke(&cluster, &ada);
        }
        let renewed = profile(&cluster, "ada");
        for party in [1, 0, 1] {
            lose_records(&cluster, &[party]).await;
            // A later request of hers says nothing of this lease.
            gather(&[party], &renewed, &propose(&renewed, Body::EndLeases { snapshot: 9, leases: vec![] }))
                .await;
            assert_eq!(days(&cluster), [Some(30); 2]);
        }
        cluster.upload(1, "third", &[3]).await.unwrap();
        assert_eq!(sum(&renewed, 1).await, Ok(Datum::Integer(1)));
    }
}

#[tokio::test]
async fn until_it_is_released_or_a_batch_of_it_is_withdrawn() {
    for is_released in [true, false] {
        let (cluster, _, adas) = start().await;
        adas.keep(1, 30).await.unwrap();
        let folder = format!("store/{}", cluster.newest(0).await.manifest.datasets[0].folder);
        cluster.upload(1, "second", &[2]).await.unwrap();
        hide(&cluster, |_| true);
        lose_records(&cluster, &[1]).await;
        assert!(HONEST.iter().all(|&party| cluster.path(party, &folder).exists()));
        match is_released {
            true => adas.release(1).await.unwrap(),
            false => drop(trefoil_client::upload::withdraw(&cluster.hospitals[&1], "first").await.unwrap()),
        }
        eventually(async || HONEST.iter().all(|&party| !cluster.path(party, &folder).exists())).await;
    }
}

/// L141 and L142.
#[tokio::test]
async fn one_party_cannot_hide_a_release_from_another_that_has_missed_it() {
    let (cluster, ada, adas) = start().await;
    adas.keep(1, 30).await.unwrap();
    let release = release(&cluster);
    // No client connects while a party is away.
    let vote_alone = async |party, body| {
        let records = records(&cluster, party);
        let proposal = records.authorize(&Author::Researcher("ada".into()), propose(&ada, body)).unwrap();
        records.vote(proposal, |_| Ok(())).await.unwrap();
    };
    let liar = cluster.ledger(LIAR).endpoint().clone();
    [0, LIAR].into_iter().for_each(|party| cluster.kill_party(party));
    vote_alone(1, release).await;
    // It comes only after a later request, and a restart.
    cluster.kill_party(1);
    cluster.start_party(0);
    cluster.await_first_coordinators_of(&[0]);
    vote_alone(0, Body::EndLeases { snapshot: 9, leases: vec![] }).await;
    cluster.start_party(1);
    // Party 2 says which keys are revoked, and nothing else.
    let listener =
        tokio::net::TcpListener::bind(&cluster.network.parties[LIAR].coordinators[0]).await.unwrap();
    tokio::spawn(async move { liar.listen(listener, async |_, _| ()).await });
    eventually(async || is_saved(&cluster) == [false; 2]).await;
}

/// L342, and the first case of L722.
#[tokio::test]
async fn a_release_is_not_undone_by_a_backup_and_one_party_s_claim() {
    for is_revoked in [false, true] {
        let (cluster, ada, adas) = start().await;
        let repeated = [&ALL[..], &[0; 20]].concat();
        deliver(&ada, gather(&repeated, &ada, &propose(&ada, keep(&cluster, 30))).await).await;
        let backup = back_up(&cluster, 0);
        let _files = ALL.map(|party| cluster.ledger(party).newest_known());
        cluster.upload(1, "second", &[2]).await.unwrap();
        adas.release(1).await.unwrap();
        hide(&cluster, Record::is_ending);
        if is_revoked {
            revoke(&cluster, &ada);
        }
        for (party, disk) in [(0, &backup), (1, &Backup::new()), (1, &backup)] {
            go_back(&cluster, &[party], disk).await;
            assert_eq!(is_saved(&cluster), [false; 2], "the hold is back");
        }
        assert!(sum(&profile(&cluster, "bob"), 1).await.unwrap_err().contains("is not kept"));
        assert_eq!(client(&cluster, "bob").all_leases().await.unwrap(), []);
    }
}

/// The second case of L722, with L341 and L723.
#[tokio::test]
async fn a_lease_that_is_granted_again_is_ended_by_no_backup_and_no_replay() {
    let (cluster, ada, adas) = start().await;
    let repeated = [&ALL[..], &[1; 20]].concat();
    deliver(&ada, gather(&repeated, &ada, &propose(&ada, keep(&cluster, 300))).await).await;
    adas.release(1).await.unwrap();
    assert_eq!((adas.all_leases().await.unwrap(), adas.unreadable().await.unwrap()), Default::default());
    let backup = back_up(&cluster, 1);
    adas.keep(1, 30).await.unwrap();
    hide(&cluster, |record| !record.is_ending());
    for (party, disk) in [(1, &backup), (0, &Backup::new())] {
        go_back(&cluster, &[party], disk).await;
        assert_eq!(days(&cluster), [Some(30); 2], "a confirmed hold is refused");
    }
    let backup = back_up(&cluster, 0);
    adas.release(1).await.unwrap();
    go_back(&cluster, &HONEST, &backup).await;
    assert_eq!(is_saved(&cluster), [false; 2]);
}

/// L205.
#[tokio::test]
async fn a_release_is_proved_after_many_later_ones_even_by_a_party_that_has_been_rebuilt() {
    let (cluster, ada, adas) = start().await;
    adas.keep(1, 30).await.unwrap();
    let backup = back_up(&cluster, 0);
    adas.release(1).await.unwrap();
    for snapshot in 2..3 * compare::PAGE_BALLOTS as u64 {
        let later = voted_by(&cluster, &ALL, propose(&ada, Body::EndLeases { snapshot, leases: vec![] }));
        ALL.into_iter().for_each(|party| records(&cluster, party).take(vec![later.clone()]));
    }
    hide(&cluster, Record::is_ending);
    let all = records(&cluster, 0).summary().1;
    lose_records(&cluster, &[1]).await;
    go_back(&cluster, &[0], &backup).await;
    assert_eq!((is_saved(&cluster), records(&cluster, 0).summary().1), ([false; 2], all));
}

/// L240 and L300.
#[tokio::test]
async fn the_undoing_of_one_keep_ends_no_lease_that_another_was_granted_meanwhile() {
    let (cluster, ada, adas) = start().await;
    let [failed, confirmed] = [(); 2].map(|()| propose(&ada, keep(&cluster, 30)));
    gather(&[0], &ada, &confirmed).await;
    gather(&HONEST, &ada, &failed).await;
    gather(&[1, 0], &ada, &propose(&ada, Body::EndLeases { snapshot: 1, leases: vec![failed.id()] })).await;
    deliver(&ada, gather(&ALL, &ada, &confirmed).await).await;
    assert_eq!(days(&cluster), [Some(30); 2]);

    // Nor does a renewal that one party fails to write.
    let obstacle = cluster.path(LIAR, "store/records/certified");
    cluster.harm(|| fs::remove_dir_all(&obstacle).and(fs::write(&obstacle, "no folder"))).unwrap();
    adas.keep(1, 30).await.unwrap_err();
    assert_eq!(days(&cluster), [Some(30); 2]);
}

#[tokio::test]
async fn an_ending_wins_over_a_certificate_that_comes_after_it() {
    let (cluster, ada, _) = start().await;
    let lease = propose(&ada, keep(&cluster, 30));
    gather(&ALL, &ada, &propose(&ada, Body::EndLeases { snapshot: 1, leases: vec![lease.id()] })).await;
    deliver(&ada, gather(&ALL, &ada, &lease).await).await;
    assert_eq!(is_saved(&cluster), [false; 2]);
}

/// L332, L360, L361 and L621.
#[tokio::test]
async fn one_party_can_neither_end_nor_shorten_nor_lengthen_nor_move_a_lease() {
    let (cluster, ada, adas) = start().await;
    adas.keep(1, 300).await.unwrap();
    adas.keep(1, 30).await.unwrap();
    let replaces = vec![records(&cluster, 0).state().leases[0].id];
    let stolen = profile(&cluster, "ada");
    let eve = profile(&cluster, "eve");
    let impostor = Profile { role: ada.role.clone(), ..eve.clone() };
    hide(&cluster, |_| true);
    lose_records(&cluster, &[0]).await;
    revoke(&cluster, &stolen);
    let mut lies = Vec::new();
    for signer in [crate::testing::expired(&cluster.keys, "ada"), stolen, impostor, eve] {
        let snapshot = name_of(&cluster, 1);
        let moved = SnapshotName { digest: Some([0; 32]), ..snapshot };
        let renewals = [(snapshot, 1), (snapshot, 300), (moved, 30)].map(|(snapshot, days)| Body::Keep {
            snapshot,
            until_s: now_s() + days * DAY_S,
            replaces: replaces.clone(),
        });
        let bodies = renewals.into_iter().chain([release(&cluster)]);
        lies.extend(bodies.map(|body| voted_by(&cluster, &[LIAR], propose(&signer, body))));
    }
    show(&cluster, lies).await;
    assert_eq!(days(&cluster), [Some(30); 2]);
    assert_eq!(HONEST.map(|party| records(&cluster, party).state().leases.len()), [1; 2]);
}

/// K400.
#[tokio::test]
async fn a_party_that_has_nothing_left_of_a_kept_snapshot_never_refuses_it() {
    let (cluster, ada, adas) = start().await;
    adas.keep(1, 30).await.unwrap();
    let folder = format!("store/{}", cluster.newest(0).await.manifest.datasets[0].folder);
    cluster.upload(1, "second", &[2]).await.unwrap();
    ALL.into_iter().for_each(|party| cluster.kill_party(party));
    fs::remove_dir_all(cluster.path(0, &folder)).unwrap();
    for party in HONEST {
        restore(&cluster, party, &Backup::new()).await;
    }
    let rebuilt = cluster.ledger(0);
    let (listed, pinned) = tokio::join!(rebuilt.leases.list_leases(), rebuilt.leases.pin_retained(1));
    assert!(matches!(listed, Err(Failure::Unavailable(_))), "it lists an old disk's holds");
    assert!(matches!(pinned, Err(Failure::Unavailable(_))));
    cluster.start_party(2);
    eventually(async || match rebuilt.leases.pin_retained(1).await {
        Err(Failure::Refused(why)) => panic!("{why}"),
        pinned => pinned.is_ok(),
    })
    .await;
    cluster.await_ready();
    eventually(async || sum(&ada, 1).await == Ok(Datum::Integer(1))).await;
}

/// L204.
#[tokio::test]
async fn a_lease_that_keeps_a_dropped_snapshot_s_number_from_being_read_comes_back_too() {
    let (cluster, ada, adas) = start().await;
    cluster.upload(1, "paper", &[10]).await.unwrap();
    adas.keep(2, 30).await.unwrap();
    cluster.upload(1, "last", &[]).await.unwrap();
    cluster.lose_the_log_from(cluster.log(0).await[1].position()).await;
    eventually(async || cluster.upload(2, "other", &[7]).await.is_ok()).await;
    for parties in [[0, 1], [1, 2]] {
        lose_records(&cluster, &parties).await;
    }
    assert!(sum(&ada, 2).await.unwrap_err().contains("gone back"));
}

#[tokio::test]
async fn a_lease_expires_by_two_clocks_and_its_files_go_by_three() {
    let (cluster, ada, adas) = start().await;
    adas.keep(1, 30).await.unwrap();
    cluster.upload(1, "second", &[2]).await.unwrap();
    let set_ahead = |party, days: i64| cluster.ledger(party).clock().set_error_s(days * DAY_S as i64);
    set_ahead(0, 400);
    assert_eq!(days(&cluster), [Some(30); 2]);
    set_ahead(LIAR, 400);
    eventually(async || days(&cluster) == [None, Some(30)]).await;
    assert_eq!(is_saved(&cluster), [true; 2]);

    // It stays on record, in case it was only the clocks.
    ALL.into_iter().for_each(|party| set_ahead(party, 0));
    eventually(async || sum(&ada, 1).await == Ok(Datum::Integer(1))).await;
    ALL.into_iter().for_each(|party| set_ahead(party, 31));
    eventually(async || is_saved(&cluster) == [false; 2]).await;
}

#[tokio::test]
async fn a_lease_outlasts_new_keys_and_the_old_ones_end_nothing() {
    let (mut cluster, _, adas) = start().await;
    adas.keep(1, 30).await.unwrap();
    let forged =
        voted_by(&cluster, &ALL, propose(&crate::testing::expired(&cluster.keys, "ada"), release(&cluster)));
    ALL.into_iter().for_each(|party| cluster.kill_party(party));
    HONEST.into_iter().for_each(|party| cluster.retire_signing_key(party, 1));
    let cluster = cluster.started();
    for party in ALL {
        hear(&cluster, party).await;
    }
    hide(&cluster, |_| true);
    show(&cluster, vec![forged]).await;
    for party in HONEST {
        lose_records(&cluster, &[party]).await;
    }
    assert_eq!(days(&cluster), [Some(30); 2]);
}

#[tokio::test]
async fn a_lease_of_tables_and_one_of_the_researcher_never_end_each_other() {
    let (cluster, ada, adas) = start().await;
    adas.keep(1, 30).await.unwrap();
    let replaces = vec![records(&cluster, 0).state().leases[0].id, RecordId::FOR_TABLES];
    let of_tables =
        propose(&ada, Body::Keep { snapshot: name_of(&cluster, 1), until_s: now_s() + DAY_S, replaces });
    deliver(&ada, gather(&ALL, &ada, &of_tables).await).await;
    assert_eq!(days(&cluster), [Some(30); 2]);
    // As if a party had named both to a client that releases its own.
    deliver(&ada, gather(&ALL, &ada, &propose(&ada, release(&cluster))).await).await;
    assert_eq!(days(&cluster), [Some(1); 2]);
}

/// L3105.
#[tokio::test]
async fn a_client_that_knows_no_leases_of_tables_is_shown_none_to_count_on() {
    let (cluster, ada, adas) = start().await;
    let (snapshot, replaces) = (name_of(&cluster, 1), vec![RecordId::FOR_TABLES]);
    let of_tables = propose(&ada, Body::Keep { snapshot, until_s: now_s() + DAY_S, replaces });
    deliver(&ada, gather(&ALL, &ada, &of_tables).await).await;
    let listed: Vec<trefoil_protocol::retention::Lease> =
        ask(0, &ada, RetentionRequest::Leases).await.unwrap();
    assert_eq!((listed.len(), adas.leases().await.unwrap().len()), (0, 1));
}
