//! The runbook's way out of a splice whose secret check fails.

use trefoil_client::query::run;
use trefoil_schema::Datum;
use trefoil_store::{Change, LogError, Snapshot, holders_of};
use trefoil_wire::Role;

use super::*;

/// The fewest that a night is spliced into.
const VISITS: u64 = 1 << 18;

/// All three sign a snapshot with padding in the place of one visit, as a fault of the program might have them do.
async fn sign_a_faulty_timeline(cluster: &Cluster) {
    let base = cluster.newest(0).await;
    let (mut manifest, tag) = (Manifest::clone(&base.manifest), cluster.schema.table_layout(0).tag);
    let (old, new) = (&base.manifest.datasets[0], &mut manifest.datasets[0]);
    new.folder = Folder::Timelines { snapshot: base.position().number + 1, nonce: 0 };
    for (chunk, share) in (0..old.chunks.len()).flat_map(|chunk| (0..PARTIES).map(move |it| (chunk, it))) {
        let (id, shares) = (old.object(chunk, share), cluster.shares(share));
        let mut planes = shares.get(&id).await.unwrap().planes(old.size.planes);
        let is_flipped = |row| (chunk, share, row) == (0, 0, 700);
        planes[tag] = Plane::from_fn(old.size.rows, |row| planes[tag].get(row) != is_flipped(row));
        let object = Object::from_planes(share, &shares.header(&id).await.unwrap().salt(), &planes);
        for holder in holders_of(share) {
            cluster.shares(holder).put(new.folder, &object).await.unwrap();
        }
        new.chunks[chunk][share] = object.commitment();
    }
    let (parent, change, manifest) = (base.position(), Change::default(), manifest.into());
    let snapshot = Snapshot { parent, time_s: now_s(), change, manifest };
    let signed = async {
        let [one, two] = [1, 2].map(|party| cluster.ledger(party));
        let signatures = [one.log.sign(&snapshot).await?, two.log.sign(&snapshot).await?];
        Ok::<_, LogError>((snapshot.clone(), signatures))
    };
    cluster.ledger(0).log.propose(signed).await.unwrap();
    // The proposer did not expect that entry.
    cluster.kill_node(0, "coordinator");
    cluster.start_node(0, "coordinator");
    cluster.await_ready();
    cluster.await_settled(|newest| *newest == snapshot).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_splice_raises_an_alarm_that_names_remerge_and_that_brings_every_row_back() {
    let cluster = Cluster::start();
    let [ada, eve] = [Role::Researcher("ada".into()), Role::Auditor("eve".into())]
        .map(|role| cluster.keys.profile(role).unwrap());
    let visits = async || run(&ada, "SELECT COUNT(*) FROM visits", None, drop).await.unwrap().rows.rows;
    let history = Vec::from_iter((0..VISITS).map(|row| row % 1000));
    cluster.upload_tables(1, "history", [&history, &[]]).await.unwrap();
    sign_a_faulty_timeline(&cluster).await;

    let night = async || cluster.upload_tables(1, "night", [&[7], &[]]).await;
    let sent = night().await;
    assert!(matches!(&sent, Err(Failure::Tampered(_))), "{sent:?}");
    let names_remerge = |party| cluster.ledger(party).parts.jobs.status().alarms.concat().contains("remerge");
    eventually(async || (0..PARTIES).any(names_remerge)).await;
    cluster.await_call_off().await;
    assert_eq!(visits().await, [[Datum::Integer(VISITS as i64 - 1)]]);

    trefoil_client::remerge::remerge(&eve).await.unwrap();
    assert_eq!(visits().await, [[Datum::Integer(VISITS as i64)]]);
    night().await.unwrap();
    assert_eq!(visits().await, [[Datum::Integer(VISITS as i64 + 1)]]);
}
