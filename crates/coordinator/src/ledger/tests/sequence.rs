//! A hospital's changes take effect as it sent them, however they come to share a merge.

use futures::future::{FutureExt, join_all};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trefoil_client::files::Action;
use trefoil_client::upload::await_erasure;
use trefoil_store::upload::Stamp;

use super::cluster::KEYED_SCHEMA;
use super::*;

fn cluster() -> Cluster {
    Cluster::stopped(KEYED_SCHEMA, trefoil_wire::Policy::Open).started()
}

fn insert() -> Action {
    Action::Insert("visits".into())
}

fn delete() -> Action {
    Action::Delete("visits".into())
}

/// No merge begins during `work`, since another hospital seems to be reading its files.
pub(super) async fn without_merges<T>(cluster: &Cluster, work: impl Future<Output = T>) -> T {
    let announce = async {
        loop {
            cluster.ledger(0).intake.announce(u64::MAX, true);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let done = tokio::select! { biased; never = announce => never, done = work => done };
    cluster.ledger(0).intake.announce(u64::MAX, false);
    done
}

/// Runs a command of hospital 1 until its change waits for a merge at all three parties.
pub(in crate::ledger) async fn until_waiting<F: Future>(
    cluster: &Cluster,
    command: F,
) -> std::pin::Pin<Box<F>> {
    let newest = |party| {
        let (changes, _) = cluster.ledger(party).intake.changes_of(1);
        let waits = |stage: &Stage| matches!((party, stage), (0, Stage::Admitted(_)) | (1.., Stage::Passed));
        changes.iter().filter(|it| waits(&it.stage)).map(|it| it.rank.stamp.sent).max()
    };
    let (before, mut command) = (cluster.ledger(0).queue_of(1).places().last, Box::pin(command));
    tokio::select! {
        _ = &mut command => panic!("it has not waited"),
        () = eventually(async || (0..PARTIES).all(|party| newest(party) > Some(before))) => command,
    }
}

async fn visits(cluster: &Cluster) -> Vec<u64> {
    cluster.first_column(0, &cluster.newest(0).await.manifest.datasets[0]).await
}

#[tokio::test]
async fn random_changes_that_wait_together_take_effect_as_they_were_sent() {
    let seed = rand::random();
    let (cluster, mut random, mut expected) = (cluster(), StdRng::seed_from_u64(seed), Vec::new());
    for night in 0..3 {
        let sending = async {
            let (mut running, mut interrupted) = (Vec::new(), Vec::new());
            for step in 0..5 {
                // The names sort against the order of sending.
                let (name, person) = (format!("{night}-{}", 9 - step), random.random_range(0..2));
                let action =
                    [insert(), Action::Update("visits".into()), delete()][random.random_range(0..3)].clone();
                expected.retain(|&it| it != person || action == insert());
                expected.extend((action != delete()).then_some(person));
                let cluster = &cluster;
                let command = move || {
                    let (name, action) = (name.clone(), action.clone());
                    async move { cluster.correct(1, &name, action, &[person], None).await }.boxed_local()
                };
                let first_try = until_waiting(cluster, command()).await;
                match random.random_range(0..3) {
                    0 => running.push(first_try),
                    1 => interrupted.push(command),
                    _ => {}
                }
            }
            for command in interrupted.iter().rev() {
                running.push(until_waiting(&cluster, command()).await);
            }
            running
        };
        for ending in join_all(without_merges(&cluster, sending).await).await {
            ending.unwrap();
        }
        cluster.correct(1, &format!("{night}-0"), delete(), &[999], None).await.unwrap();
        expected.sort();
        assert_eq!(visits(&cluster).await, expected, "seed {seed}");
    }
}

#[tokio::test]
async fn a_batch_that_was_refused_for_a_key_comes_last_when_it_is_sent_again() {
    let ddl = KEYED_SCHEMA.replace("person INT NOT NULL", "person INT PRIMARY KEY");
    let cluster = Cluster::stopped(&ddl, trefoil_wire::Policy::Open).started();
    cluster.correct(1, "old", insert(), &[1], None).await.unwrap();
    cluster.correct(1, "new", insert(), &[1], None).await.unwrap_err();
    super::histories::settle(&cluster).await;
    let both = async {
        [
            until_waiting(&cluster, cluster.correct(1, "clear", delete(), &[1], None)).await,
            until_waiting(&cluster, cluster.correct(1, "new", insert(), &[1], None)).await,
        ]
    };
    try_join_all(without_merges(&cluster, both).await).await.unwrap();
    assert_eq!(visits(&cluster).await, [1]);
}

#[tokio::test]
async fn a_repeated_command_keeps_its_place_under_a_new_schema() {
    use super::histories::{change_network, settle};
    let mut cluster = cluster();
    cluster.correct(1, "old", insert(), &[1], None).await.unwrap();
    change_network(&mut cluster, KEYED_SCHEMA.into(), true).await;
    drop(until_waiting(&cluster, cluster.correct(1, "night", insert(), &[2, 3], None)).await);
    drop(until_waiting(&cluster, cluster.correct(1, "fix", delete(), &[2], None)).await);
    change_network(&mut cluster, format!("{KEYED_SCHEMA} CREATE TABLE more (n INT);"), true).await;
    eventually(async || {
        cluster
            .ledger(0)
            .intake
            .changes_of(1)
            .0
            .iter()
            .filter(|it| matches!(it.stage, Stage::Admitted(_)) && it.pending.name().name != "old")
            .count()
            == 2
    })
    .await;
    let repeat = until_waiting(&cluster, cluster.correct(1, "night", insert(), &[2, 3], None)).await;
    tokio::join!(repeat, settle(&cluster)).0.unwrap();
    assert_eq!(visits(&cluster).await, [1, 3]);
}

#[tokio::test]
async fn a_newer_try_ends_a_replacement_that_was_cancelled() {
    let cluster = cluster();
    cluster.correct(1, "history", insert(), &[1], None).await.unwrap();
    let tries = async {
        drop(until_waiting(&cluster, cluster.correct(1, "night", insert(), &[2], Some("history"))).await);
        [until_waiting(&cluster, cluster.correct(1, "night", insert(), &[2], None)).await]
    };
    let [second] = without_merges(&cluster, tries).await;
    second.await.unwrap();
    assert_eq!(visits(&cluster).await, [1, 2]);
}

#[tokio::test]
async fn a_list_stays_while_an_earlier_replacement_waits() {
    let cluster = cluster();
    cluster.correct(1, "monday", insert(), &[1, 7], None).await.unwrap();
    cluster.correct(1, "list", Action::Withdraw, &[7], None).await.unwrap();
    await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
    let both = async {
        let replacing =
            until_waiting(&cluster, cluster.correct(1, "again", insert(), &[2, 7], Some("monday"))).await;
        (replacing, withdraw(&cluster.hospitals[&1], "list").await)
    };
    let (replacing, withdrawal) = without_merges(&cluster, both).await;
    assert!(matches!(withdrawal, Err(Failure::Refused(why)) if why.contains("must stay")));
    replacing.await.unwrap();
    assert_eq!(visits(&cluster).await, [2]);
}

#[tokio::test]
async fn no_party_takes_changes_in_another_order_from_the_proposer() {
    let cluster = cluster();
    let propose = async {
        drop(until_waiting(&cluster, cluster.correct(1, "night", insert(), &[1], None)).await);
        drop(until_waiting(&cluster, cluster.correct(1, "fix", delete(), &[1], None)).await);
        let ledger = cluster.ledger(1);
        let mut sent = ledger.due_among(ledger.intake.hospitals().into_keys());
        assert_eq!(ledger.intake.look_up(&sent[0]).unwrap().0.name().name, "night");
        assert_eq!(ledger.due_among([sent[1]]), [], "the correction waits for the night's batch");
        assert_eq!(ledger.in_order_of_sending(&sent).as_ref(), Ok(&sent));
        sent.reverse();
        assert!(ledger.in_order_of_sending(&sent).is_err());
    };
    without_merges(&cluster, propose).await;
}

#[tokio::test]
async fn an_upload_that_a_correction_has_overtaken_is_refused_even_after_restarts() {
    is_refused_behind(async |cluster| drop(cluster.correct(1, "fix", delete(), &[7], None).await.unwrap()))
        .await;
}

#[tokio::test]
async fn an_upload_that_a_list_has_overtaken_is_refused_once_the_list_is_withdrawn() {
    is_refused_behind(async |cluster| {
        cluster.correct(1, "list", Action::Withdraw, &[7], None).await.unwrap();
        await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
        withdraw(&cluster.hospitals[&1], "list").await.unwrap();
    })
    .await;
}

async fn is_refused_behind(overtake: impl AsyncFn(&Cluster)) {
    let cluster = cluster();
    let (upload::Request::SubmitAt(batch, ..), _) = batch_of_ones(&cluster, 1, 1) else { unreachable!() };
    let sent = cluster.ledger(0).queue_of(1).places().last;
    cluster.upload(1, "first", &[1, 7]).await.unwrap();
    overtake(&cluster).await;
    eventually(async || cluster.ledger(1).intake.hospitals().is_empty()).await;
    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    let (cluster, late) =
        (cluster.started(), upload::Request::SubmitAt(batch, Stamp { place: sent, sent, after: None }, None));
    let endpoint = Endpoint::client(&cluster.hospitals[&1]).unwrap();
    for party in 0..PARTIES {
        let client =
            rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, party, Service::Storage);
        let reply = client.call(&late, LONG).await.unwrap();
        assert!(matches!(&reply, Err(Failure::Refused(why)) if why.contains("gone in first")), "{reply:?}");
    }
}

#[tokio::test]
async fn a_lost_batch_does_not_bring_back_the_patients_of_a_withdrawn_list() {
    let cluster = cluster();
    let name = cluster.correct(1, "first", insert(), &[1, 7], None).await.unwrap().receipt.name;
    cluster.correct(1, "list", Action::Withdraw, &[7], None).await.unwrap();
    await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
    withdraw(&cluster.hospitals[&1], "list").await.unwrap();
    let rewritten = cluster.ledger(0).log.history().batch(&name).unwrap().0.folder();
    for party in 0..PARTIES {
        cluster.shares(party).retain(rewritten, &Default::default()).await.unwrap();
    }
    let again = cluster.correct(1, "first", insert(), &[1, 7], None).await;
    assert!(matches!(again, Err(Failure::Refused(why)) if why.contains("--replaces")));
    cluster.correct(1, "rest", insert(), &[1], Some("first")).await.unwrap();
    assert_eq!(visits(&cluster).await, [1]);
}

/// See journal/bugs/S5500.
#[tokio::test]
async fn a_new_sharing_that_is_on_its_way_is_not_merged_once_its_list_is_withdrawn() {
    let cluster = cluster();
    cluster.correct(1, "first", insert(), &[1, 7], None).await.unwrap();
    let batch = std::sync::Arc::new(cluster.newest(0).await.change.added[0].clone());
    cluster.correct(1, "list", Action::Withdraw, &[7], None).await.unwrap();
    await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
    let ledger = cluster.ledger(1);
    let lost = ledger.log.history().batch(&batch.name).unwrap().0.folder();
    let resent = PendingChange::Resend { batch, lost };
    ledger.intake.enter(resent.clone(), Stage::Passed).unwrap();
    assert_eq!(ledger.due_among([resent.digest()]), [resent.digest()]);
    withdraw(&cluster.hospitals[&1], "list").await.unwrap();
    assert!(ledger.in_order_of_sending(&[resent.digest()]).is_err());
}

#[tokio::test]
async fn a_list_whose_merge_was_given_up_does_not_come_back_after_later_rows() {
    let cluster = cluster();
    cluster.correct(1, "monday", insert(), &[1], None).await.unwrap();
    let give_up = async {
        drop(until_waiting(&cluster, cluster.correct(1, "list", Action::Withdraw, &[7], None)).await);
        let intake = &cluster.ledger(0).intake;
        intake.hospitals().keys().for_each(|it| intake.fail(it, Failure::Unavailable("given up".into())));
    };
    without_merges(&cluster, give_up).await;
    cluster.correct(1, "tuesday", insert(), &[7], None).await.unwrap();
    cluster.kill_party(0);
    cluster.start_party(0);
    cluster.await_ready();
    cluster.correct(1, "wednesday", insert(), &[8], None).await.unwrap();
    assert_eq!(visits(&cluster).await, [1, 7, 8]);
}

/// Hospital 1 has the people 1 and 2, and all parties have lost its list of 7.
async fn with_a_lost_list() -> Cluster {
    let ddl = KEYED_SCHEMA.to_owned() + "COMMENT ON COLUMN visits.person IS 'trefoil: patient';";
    let cluster = Cluster::stopped(&ddl, trefoil_wire::Policy::Open).started();
    cluster.correct(1, "first", insert(), &[1, 2], None).await.unwrap();
    let list = cluster.correct(1, "list", Action::Withdraw, &[7], None).await.unwrap().receipt.name;
    await_erasure(&cluster.hospitals[&1], "list").await.unwrap();
    lose(&cluster, &list).await;
    cluster
}

async fn lose(cluster: &Cluster, name: &BatchName) {
    let folder = cluster.ledger(0).log.history().batch(name).unwrap().0.folder();
    let folder = format!("store/{folder}");
    cluster.lose(&[0, 1, 2].map(|party| (party, &*folder)));
    eventually(async || {
        _ = list_batches(&cluster.hospitals[&name.hospital]).await;
        (0..PARTIES).all(|party| cluster.ledger(party).repair.lost_batches().contains(name))
    })
    .await;
}

async fn assert_stays_pending<T: std::fmt::Debug>(command: impl Future<Output = Result<T, Failure>>) {
    let ended = tokio::time::timeout(LONG, command).await.unwrap();
    assert!(matches!(&ended, Err(Failure::Unavailable(why)) if why.contains("stays pending")), "{ended:?}");
}

#[tokio::test]
async fn a_patient_withdraws_past_a_blocked_upload_and_stays_out_of_it() {
    let cluster = with_a_lost_list().await;
    assert_stays_pending(cluster.correct(1, "night", insert(), &[2, 3, 7], None)).await;
    let second = cluster.correct(1, "second", Action::Withdraw, &[2], None);
    tokio::time::timeout(LONG, second).await.unwrap().unwrap();
    assert_eq!(visits(&cluster).await, [1]);
    cluster.correct(1, "list", Action::Withdraw, &[7], None).await.unwrap();
    cluster.correct(1, "night", insert(), &[2, 3, 7], None).await.unwrap();
    assert_eq!(visits(&cluster).await, [1, 3]);
}

#[tokio::test]
async fn an_upload_hears_of_a_loss_that_blocks_a_change_two_places_ahead() {
    let cluster = cluster();
    let lost = cluster.correct(1, "first", insert(), &[1], None).await.unwrap().receipt.name;
    cluster.correct(1, "second", insert(), &[2], None).await.unwrap();
    lose(&cluster, &lost).await;
    assert_stays_pending(cluster.correct(1, "again", insert(), &[3], Some("second"))).await;
    assert_stays_pending(cluster.correct(1, "fix", delete(), &[3], None)).await;
    assert_stays_pending(cluster.correct(1, "night", insert(), &[4], None)).await;
}
