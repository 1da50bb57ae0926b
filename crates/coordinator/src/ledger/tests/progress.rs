//! A merge goes on from its ended jobs, whatever one party loses. The simulator has the same under random faults.

use std::collections::BTreeSet;

use trefoil_client::files::Action;
use trefoil_store::holders_of;
use trefoil_wire::{Party, Signature};

use super::cluster::KEYED_SCHEMA;
use super::sequence::{until_waiting, without_merges};
use super::*;

/// With a deletion among its batches, a merge anew has several jobs.
async fn with_a_deletion() -> (Cluster, MergeCommand) {
    let cluster = Cluster::stopped(KEYED_SCHEMA, trefoil_wire::Policy::Open).started();
    cluster.correct(1, "first", Action::Insert("visits".into()), &[1, 2, 3], None).await.unwrap();
    cluster.correct(1, "fix", Action::Delete("visits".into()), &[2], None).await.unwrap();
    let (parent, schema) = (cluster.ledger(0).head(), cluster.first_schema);
    (cluster, MergeCommand { parent, schema, anew: true, ordered_s: now_s(), ..Default::default() })
}

/// The parties are stopped, lose these folders, and start again.
fn restart(cluster: &Cluster, parties: &[Party], lost: &[&str]) {
    parties.iter().for_each(|&party| cluster.kill_party(party));
    for (&party, lost) in parties.iter().flat_map(|party| lost.iter().map(move |lost| (party, lost))) {
        fs::remove_dir_all(cluster.path(party, lost)).unwrap();
    }
    parties.iter().for_each(|&party| cluster.start_party(party));
}

/// Waits for the entry after the `order`'s parent, and returns the timeline of its visits.
async fn next_visits(cluster: &Cluster, order: &MergeCommand) -> Dataset {
    cluster.await_settled(|newest| newest.position().number > order.parent.number).await;
    cluster.log(0).await[order.parent.number as usize].manifest.datasets[0].clone()
}

fn rot(cluster: &Cluster, party: Party, folder: Folder) {
    for file in files_under(&cluster.path(party, &format!("store/{folder}"))) {
        fs::write(&file, Vec::from_iter(fs::read(&file).unwrap().iter().map(|byte| !byte))).unwrap();
    }
}

/// See journal/bugs/U21.
#[tokio::test]
async fn a_merge_goes_on_although_each_party_in_turn_loses_all_between_two_jobs() {
    let (cluster, mut order) = with_a_deletion().await;
    while let Some(next) = cluster.step(&order, 0).await.unwrap() {
        order = next;
        // A proposer that starts would take the merge out of the test's hands.
        restart(&cluster, &[1 + order.ended_jobs() % 2], &[""]);
        cluster.await_ready();
    }
    assert!(order.ended_jobs() > 1);
    restart(&cluster, &[0], &[""]);
    let visits = next_visits(&cluster, &order).await;
    assert_eq!(visits.chunks, order.after.unwrap().commitments[0], "the last job was run again");
    assert_eq!(cluster.first_column(0, &visits).await, [1, 3]);
}

/// A timeline of this length has a stored order, which a second job builds. See journal/bugs/T6201.
#[tokio::test(flavor = "multi_thread")]
async fn no_fault_between_a_large_timeline_and_its_structures_takes_the_merge_back() {
    let ddl = format!("{} CREATE INDEX ON visits (hospital_id);", super::cluster::SCHEMA);
    let cluster = Cluster::stopped(&ddl, trefoil_wire::Policy::Open).started();
    let mut people = Vec::from_iter((0..1 << 18).map(|row| row % 1000));
    cluster.upload_tables(1, "history", [&people, &[]]).await.unwrap();
    people.sort();
    let ada = cluster.keys.profile(trefoil_wire::Role::Researcher("ada".into())).unwrap();
    for (party, lost) in [(0, Some("")), (1, None), (2, Some("catalog"))] {
        let (parent, schema) = (cluster.ledger(0).head(), cluster.first_schema);
        let mut order = MergeCommand { parent, schema, anew: true, ordered_s: now_s(), ..Default::default() };
        let timeline = loop {
            order =
                cluster.step(&order, 0).await.unwrap().expect("no job has left the structures to another");
            let parts = cluster.ledger(0).parts_before(&order, &Default::default()).await.unwrap().unwrap();
            if let Some(part) = parts.last().filter(|part| !part.unfinished.is_empty()) {
                break part.manifest.datasets[0].clone();
            }
        };
        for party in 0..PARTIES {
            cluster.ledger(party).keep_order(&order).await.unwrap();
        }
        (0..PARTIES).for_each(|party| cluster.kill_party(party));
        match lost {
            Some(lost) => fs::remove_dir_all(cluster.path(party, lost)).unwrap(),
            None => rot(&cluster, party, order.folder()),
        }
        (0..PARTIES).for_each(|party| cluster.start_party(party));
        cluster.await_ready();

        let visits = next_visits(&cluster, &order).await;
        assert_eq!(visits, timeline, "the timeline was made again after the fault at party {party}");
        assert!(cluster.first_column(0, &visits).await == people);
        let manifest = cluster.newest(0).await.manifest;
        assert!(manifest.sizes.structures.iter().all(|it| !manifest.datasets[it.dataset].chunks.is_empty()));
        let sql = "SELECT COUNT(*) FROM visits GROUP BY hospital_id";
        let answer = trefoil_client::query::run(&ada, sql, None, drop).await.unwrap();
        assert_eq!(answer.rows.rows, [[trefoil_schema::Datum::Integer(1 << 18)]]);
    }
}

#[tokio::test]
async fn a_merge_waits_for_the_upload_that_a_party_has_lost_with_its_catalog() {
    for (party, lost) in [(0, "catalog"), (1, "catalog"), (0, ""), (2, "")] {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let ended = std::sync::OnceLock::new();
        let merging = async {
            let upload = until_waiting(&cluster, cluster.upload(1, "second", &[2])).await;
            let ledger = cluster.ledger(0);
            let (parent, pending_changes) =
                (ledger.head(), ledger.due_among(ledger.intake.hospitals().into_keys()));
            let (schema, ordered_s) = (cluster.first_schema, now_s());
            let order = MergeCommand { parent, pending_changes, schema, ordered_s, ..Default::default() };
            _ = ended.set(cluster.merge(&order).await.unwrap());
            // Whichever party it is, the proposer starts, and finds that merge.
            cluster.kill_node(0, "coordinator");
            restart(&cluster, &[party], &[lost]);
            (party != 0).then(|| cluster.start_node(0, "coordinator"));
            [upload]
        };
        let [upload] = without_merges(&cluster, merging).await;
        upload.await.unwrap();
        let chunks = cluster.newest(0).await.manifest.datasets[0].chunks.clone();
        assert_eq!(
            chunks,
            ended.into_inner().unwrap().after.unwrap().commitments[0],
            "party {party}, {lost:?}"
        );
        cluster.assert_holds(&[1, 2]).await;
    }
}

/// See journal/bugs/S6200.
#[tokio::test]
async fn a_merge_that_waits_for_a_party_s_workers_is_called_off_once_its_upload_is_abandoned() {
    let cluster =
        Cluster::start_with_timers(trefoil_node::Timers { abandon_s: 20, ..trefoil_node::Timers::DEFAULT });
    let jobs = cluster.ledger(0).parts.jobs.clone();
    let merging = || jobs.plans_with_files().into_iter().filter(|(_, plan)| plan.spec.sink.merge().is_some());
    let ledger = cluster.ledger(1);
    // Party 1 begins no job of the merge while it has its worker.
    let waiting = async {
        (until_waiting(&cluster, cluster.upload(1, "first", &[1])).await, ledger.custodian.lock().await)
    };
    let (upload, claims) = without_merges(&cluster, waiting).await;
    tokio::select! {
        _ = upload => panic!("it has not waited"),
        () = eventually(async || merging().next().is_some()) => cluster.kill_node(1, "worker"),
    }
    eventually(async || !jobs.status().ready).await;
    drop(claims);
    // It would wait for a minute by itself.
    merging().for_each(|(job, _)| jobs.give_up(job, "a party has no worker".into()));
    cluster.await_call_off().await;
}

/// See journal/bugs/K1681.
#[tokio::test]
async fn a_rotten_part_is_repaired_and_one_that_both_holders_have_lost_gives_way_to_another_merge() {
    for rotten in [&[1][..], &[1, 2]] {
        let (cluster, first) = with_a_deletion().await;
        let second = cluster.step(&first, 0).await.unwrap().unwrap();
        cluster.ledger(0).keep_order(&second).await.unwrap();
        (0..PARTIES).for_each(|party| cluster.kill_party(party));
        rotten.iter().for_each(|&party| rot(&cluster, party, first.folder()));
        let cluster = cluster.started();
        let is_made =
            async || cluster.ledger(0).commit.clone().remerge(first.parent.number).await.unwrap().is_some();
        if rotten.len() == 2 {
            cluster.await_call_off().await;
            eventually(is_made).await;
        }
        let visits = next_visits(&cluster, &first).await;
        assert_eq!(visits.folder == first.folder(), rotten.len() == 1);
        assert_eq!(cluster.first_column(0, &visits).await, [1, 3]);
    }
}

#[tokio::test]
async fn a_party_that_has_lost_all_believes_only_its_own_seal() {
    for party in 0..PARTIES {
        believes_only_its_own_seal(party).await;
    }
}

async fn believes_only_its_own_seal(party: Party) {
    let (own, next) = (party, (party + 1) % PARTIES);
    let (cluster, first) = with_a_deletion().await;
    let last = cluster.merge(&first).await.unwrap();
    let rival = cluster.merge(&MergeCommand { nonce: 1, ..first.clone() }).await.unwrap();
    let (ledger, change) = (cluster.ledger(party), trefoil_store::Change::default());
    let cells = ledger.parts.term.catalog().list("merge/parts/").await.unwrap();
    ledger
        .parts
        .term
        .write(&Vec::from_iter(cells.iter().map(|(key, _)| (key.as_str(), None))))
        .await
        .unwrap();

    type Forgery<'a> = &'a dyn Fn(&mut crate::ledger::progress::EndedJob);
    let forgeries: [Forgery; 8] = [
        &|ended| ended.commitments[0][0][own].0[0] ^= 1,
        &|ended| ended.commitments[0][0][next].0[0] ^= 1,
        &|ended| ended.commitments[0].clear(),
        &|ended| ended.commitments.push(Vec::new()),
        &|ended| ended.seals.swap(party, next),
        &|ended| ended.earlier -= 1,
        &|ended| ended.earlier = usize::MAX,
        &|ended| *ended = rival.after.clone().unwrap(),
    ];
    for forge in forgeries {
        let mut order = last.clone();
        forge(order.after.as_mut().unwrap());
        assert!(ledger.parts_before(&order, &change).await.unwrap().is_none());
    }
    let withdrawn = vec![BatchName { hospital: 1, name: "fix".into() }];
    assert!(
        ledger
            .parts_before(&last, &trefoil_store::Change { withdrawn, ..change.clone() })
            .await
            .unwrap()
            .is_none()
    );

    // The party that is asked first has the rival's records in the place of this merge's.
    let liar = cluster.ledger(next);
    for (key, _) in cells.iter().filter(|(key, _)| key.contains(&last.first_label().to_string())) {
        let other = key.replace(&last.first_label().to_string(), &rival.first_label().to_string());
        let record = liar.parts.term.catalog().get(&other).await.unwrap().unwrap();
        liar.parts.term.write(&[(key, Some(&record))]).await.unwrap();
    }
    let parts = ledger.parts_before(&last, &change).await.unwrap().unwrap();
    assert!(parts.iter().flat_map(|part| part.written_datasets()).all(|it| it.folder == last.folder()));
    assert_eq!(parts.len(), last.ended_jobs());
}

#[tokio::test]
async fn each_party_goes_on_only_from_the_two_shares_that_it_has_made() {
    let (cluster, first) = with_a_deletion().await;
    let last = cluster.merge(&first).await.unwrap();
    for (party, share) in (0..PARTIES).flat_map(|party| (0..PARTIES).map(move |share| (party, share))) {
        let mut order = last.clone();
        order.after.as_mut().unwrap().commitments[0][0][share].0[0] ^= 1;
        let parts = cluster.ledger(party).parts_before(&order, &Default::default()).await.unwrap();
        assert_eq!(parts.is_none(), holders_of(share).contains(&party), "party {party}, share {share}");
    }
}

#[tokio::test]
async fn a_part_is_lent_only_to_its_other_holder_and_signed_only_by_a_party_that_has_it() {
    let (cluster, first) = with_a_deletion().await;
    let last = cluster.merge(&first).await.unwrap();
    let lender = cluster.ledger(1);
    let parts = lender.parts_before(&last, &Default::default()).await.unwrap().unwrap();
    for (share, asker) in (0..PARTIES).flat_map(|share| [(share, 0), (share, 2)]) {
        for dataset in parts.iter().flat_map(|part| part.written_datasets()) {
            let is_lent = matches!(lender.repair.lend(asker, dataset.object(0, share), 0).await, Ok(Some(_)));
            assert_eq!(is_lent, [1, asker].iter().all(|party| holders_of(share).contains(party)));
        }
    }

    let (shares, sign) = (cluster.shares(1), Request::Sign { order: last.clone(), time_s: now_s() });
    shares.retain(last.folder(), &BTreeSet::new()).await.unwrap();
    cluster.ledger(0).ask::<Signature>(1, &sign).await.unwrap();
    assert!(lender.missing(&parts.last().unwrap().manifest.datasets).await.unwrap().is_empty());
}

#[tokio::test]
async fn the_records_of_merges_do_not_pile_up() {
    let cluster = Cluster::start();
    for person in 0..3 {
        cluster.upload(1, &person.to_string(), &[person]).await.unwrap();
    }
    assert_eq!(cluster.ledger(1).parts.term.catalog().list("merge/parts/").await.unwrap().len(), 1);
}
