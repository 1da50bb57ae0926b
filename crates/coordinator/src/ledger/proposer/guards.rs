//! The conditions that say whose turn it is. They are asked of a follower, where no proposer acts on the changes.

use trefoil_ingest::BATCHES_PER_JOB;
use trefoil_store::{Batch, BatchName, Manifest};

use super::*;
use crate::ledger::Ledger;
use crate::ledger::tests::cluster::Cluster;

fn withdrawal(hospital: u32, number: usize) -> PendingChange {
    PendingChange::Withdraw(BatchName { hospital, name: number.to_string() })
}

fn batch(hospital: u32, number: usize, macs: usize) -> Arc<Batch> {
    let (name, digest) = (withdrawal(hospital, number).name().clone(), Digest::default());
    Batch { table_macs: vec![digest; macs], ..Batch::new(name, digest, digest, Manifest::default()) }.into()
}

fn admit(ledger: &Ledger, change: PendingChange) -> Digest {
    let digest = change.digest();
    ledger.intake.enter(change, Stage::Admitted(Instant::now())).unwrap();
    digest
}

#[test]
fn an_entry_is_bounded_by_its_batches_and_their_bytes_and_takes_more_withdrawals() {
    let taken = |change: fn(usize) -> PendingChange| {
        let changes = Vec::from_iter((0..2000).map(change));
        for_one_entry(changes.iter().map(|it| (it.digest(), it))).len()
    };
    assert_eq!(taken(|number| PendingChange::Add(batch(1, number, 0))), BATCHES_PER_JOB);
    assert_eq!(taken(|number| withdrawal(1, number)), WITHDRAWALS_PER_MERGE);
    let mixed = |number| match number {
        0 => PendingChange::Add(batch(1, number, BATCH_BYTES_PER_MERGE / 32)),
        1..=5 => withdrawal(1, number),
        _ => PendingChange::Add(batch(1, number, 0)),
    };
    assert_eq!(taken(mixed), 6);
}

#[tokio::test]
async fn only_an_upload_is_tried_alone_and_only_after_a_merge_anew_that_was_unavailable() {
    let cluster = Cluster::start();
    let ledger = cluster.ledger(1);
    let (away, alarm) = (Failure::Unavailable("away".into()), Failure::Tampered("alarm".into()));
    let cases = [(true, away.clone(), true), (false, away, false), (true, alarm, false)];
    for (number, (anew, failure, is_tried_alone)) in cases.into_iter().enumerate() {
        // A withdrawal of a batch that is not there would be forgotten as settled.
        cluster.upload(2, &number.to_string(), &[number as u64]).await.unwrap();
        let changes = [PendingChange::Add(batch(1, number, 0)), withdrawal(2, number)];
        let digests = changes.map(|change| admit(&ledger, change));
        let order = MergeCommand { pending_changes: digests.into(), anew, ..Default::default() };
        ledger.commit.give_up(order, failure).await;
        let waits = digests.map(|it| matches!(ledger.intake.look_up(&it), Some((_, Stage::Admitted(_)))));
        assert_eq!(waits, [is_tried_alone, false]);
    }
}

#[tokio::test]
async fn a_hospital_whose_merges_were_called_off_gives_way_only_to_another() {
    let cluster = Cluster::start();
    let (ledger, called_off) = (cluster.ledger(1), [(1, MAX_CALLED_OFF), (2, MAX_CALLED_OFF - 1)].into());
    let first = async || {
        let admitted = admitted(&ledger.intake.subscribe().borrow());
        Vec::from_iter(ledger.commit.mergeable_first(admitted, &called_off).await.iter().map(|it| it.1))
    };
    let failing = admit(&ledger, PendingChange::Add(batch(1, 0, 0)));
    assert_eq!(first().await, [failing]);
    let sound = admit(&ledger, PendingChange::Add(batch(2, 0, 0)));
    assert_eq!(first().await, [sound]);
    assert_eq!(ledger.commit.taken_along(&called_off).await, [sound]);
}

#[tokio::test]
async fn a_merge_anew_takes_no_new_sharing_along_and_waits_for_what_is_being_checked() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let (ledger, old) = (cluster.ledger(1), cluster.newest(1).await.change.added[0].clone());
    admit(&ledger, PendingChange::Resend { lost: old.folder(), batch: old.into() });
    let checked = PendingChange::Add(batch(2, 0, 0));
    tokio::time::pause();
    ledger.intake.enter(checked.clone(), Stage::Passed).unwrap();
    let (called_off, pass) = (CalledOff::new(), async {
        ledger.intake.advance(&checked.digest(), |_| true, Stage::Admitted(Instant::now()));
        tokio::time::resume();
    });
    assert_eq!(tokio::join!(biased; ledger.commit.taken_along(&called_off), pass).0, [checked.digest()]);
}

/// See journal/bugs/B6082.
#[tokio::test]
async fn hospitals_go_next_after_any_entry_that_was_not_theirs() {
    let cluster = Cluster::start();
    let ada = cluster.keys.profile(trefoil_wire::Role::Researcher("ada".into())).unwrap();
    cluster.upload(1, "first", &[1, 2]).await.unwrap();
    trefoil_client::retention::RetentionClient::new(&ada).unwrap().keep(1, 1).await.unwrap();
    cluster.correct(1, "list", trefoil_client::files::Action::Withdraw, &[1], None).await.unwrap();
    trefoil_client::upload::await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
    let ledger = cluster.ledger(1);
    admit(&ledger, PendingChange::Add(batch(2, 0, 0)));
    assert!(ledger.commit.is_hospitals_turn().await, "a change of the schema would follow the rewrite");

    let eve = cluster.keys.profile(trefoil_wire::Role::Auditor("eve".into())).unwrap();
    let number = trefoil_client::remerge::remerge(&eve).await.unwrap();
    crate::testing::eventually(async || ledger.head().number == number).await;
    ledger.commit.want_revision(1);
    let has_looked = std::cell::Cell::new(false);
    ledger.commit.await_erasure(|| has_looked.replace(true)).await;
    assert!(has_looked.get(), "a revision would follow the merge anew");
}
