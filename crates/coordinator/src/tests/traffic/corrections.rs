//! Lists that match every row, and lists that match none, make the same traffic.

use trefoil_client::files::Action;

use super::*;
use crate::ledger::tests::cluster::KEYED_SCHEMA;

/// Hospital 1 has the people below 32, and its lists name 32 people from `first` on.
async fn record(first: u64) -> (Vec<Transcript>, Vec<u64>) {
    let (network, mut transcripts) = (Tapped::start_untimed(KEYED_SCHEMA, Policy::Open).await, Vec::new());
    let (cluster, [stored, listed]) =
        (&network.cluster, [0, first].map(|first| Vec::from_iter(first..first + 32)));
    cluster.upload_tables(2, "others", [&Vec::from_iter(200..400), &[]]).await.unwrap();
    cluster.upload_tables(1, "old", [&stored, &[]]).await.unwrap();
    network.ready().await;
    for (name, action, replaces) in [
        ("updated", Action::Update as fn(_) -> _, None),
        ("deleted", Action::Delete, None),
        ("replaced", Action::Delete, Some("updated")),
    ] {
        let correcting = cluster.correct(1, name, action("visits".into()), &listed, replaces);
        let (acknowledged, transcript) = watched(&network, Fault::None, correcting).await;
        assert!(acknowledged.is_ok() && transcript.messages > 0);
        transcripts.push(transcript);
    }
    let withdrawing = async {
        cluster.correct(1, "patients", Action::Withdraw, &listed, None).await.unwrap();
        trefoil_client::upload::await_erasure(&cluster.hospitals[&1], "patients").await.unwrap();
    };
    transcripts.push(watched(&network, Fault::None, withdrawing).await.1);
    let sending_again = async {
        cluster.correct(1, "later", Action::Update("visits".into()), &stored[1..], None).await.unwrap();
        trefoil_client::upload::await_erasure(&cluster.hospitals[&1], "patients").await.unwrap();
    };
    transcripts.push(watched(&network, Fault::None, sending_again).await.1);
    (transcripts, cluster.first_column(0, &cluster.newest(0).await.manifest.datasets[0]).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_traffic_shows_whether_a_list_has_matched() {
    let ((all, left), (none, untouched)) = tokio::join!(record(0), record(100));
    assert_eq!((left.len(), untouched.len()), (200, 232));
    all.iter().zip(&none).for_each(|(one, other)| assert_eq!(one.difference(other), None));
}

/// Hospital 1 has the people below 32. It refreshes with 32 from `first` on, and a list of 32 from `first_listed` on.
async fn record_refresh(first: u64, first_listed: u64) -> (Transcript, usize) {
    let network = Tapped::start_untimed(KEYED_SCHEMA, Policy::Open).await;
    let (cluster, [old, new, listed]) =
        (&network.cluster, [0, first, first_listed].map(|first| Vec::from_iter(first..first + 32)));
    cluster.upload_tables(2, "others", [&Vec::from_iter(200..400), &[]]).await.unwrap();
    cluster.upload_tables(1, "old", [&old, &[]]).await.unwrap();
    // The lease keeps the old batch, so it is rewritten too.
    trefoil_client::retention::RetentionClient::new(&network.researcher).unwrap().keep(2, 1).await.unwrap();
    network.ready().await;
    let refreshing = async {
        cluster.refresh(1, "all", &new, &listed).await.unwrap();
        trefoil_client::upload::await_erasure(&cluster.hospitals[&1], "all.opt-outs").await.unwrap();
    };
    let transcript = watched(&network, Fault::None, refreshing).await.1.of_refreshing();
    (transcript, cluster.first_column(0, &cluster.newest(0).await.manifest.datasets[0]).await.len())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_traffic_shows_what_a_refresh_has_changed_or_whom_its_list_has_matched() {
    let ((all, left), (none, untouched)) = tokio::join!(record_refresh(0, 0), record_refresh(100, 500));
    assert_eq!((left, untouched, all.messages > 0), (200, 232, true));
    assert_eq!(all.difference(&none), None);
}

/// The hospital may hear of a refusal before the parties have called off its merge.
async fn watched_refusal<T>(network: &Tapped, command: impl Future<Output = T>) -> (T, Transcript) {
    watched(network, Fault::None, async { (command.await, network.cluster.await_call_off().await).0 }).await
}

/// Hospital 1 has the people below 32. It sends 32 from `repeating` on, and then 32 from `fresh` on.
async fn record_keys(repeating: u64, fresh: u64) -> [Transcript; 2] {
    let ddl = KEYED_SCHEMA.replace("person INT NOT NULL", "person INT PRIMARY KEY");
    let network = Tapped::start_untimed(&ddl, Policy::Open).await;
    let send = async |hospital, name, first| {
        network.cluster.upload_tables(hospital, name, [&Vec::from_iter(first..first + 32), &[]]).await
    };
    send(2, "others", 200).await.unwrap();
    send(1, "old", 0).await.unwrap();
    network.ready().await;
    let (taken, merged) = watched(&network, Fault::None, send(1, "fresh", fresh)).await;
    let (refused, checked) = watched_refusal(&network, send(1, "repeating", repeating)).await;
    assert!(taken.is_ok() && refused.unwrap_err().to_string().contains("PRIMARY KEY"));
    [merged, checked]
}

#[tokio::test(flavor = "multi_thread")]
async fn no_traffic_shows_which_keys_repeat_or_that_another_hospital_has_them() {
    let (all, one) = tokio::join!(record_keys(0, 200), record_keys(31, 100));
    all.iter().zip(&one).for_each(|(one, other)| assert_eq!(one.difference(other), None));
}

/// Hospital 1 deletes its people below 32, sends 32 from `first` on, and then tries to withdraw the deletion.
async fn record_undoing(first: u64) -> Transcript {
    let ddl = KEYED_SCHEMA.replace("person INT NOT NULL", "person INT PRIMARY KEY");
    let network = Tapped::start_untimed(&ddl, Policy::Open).await;
    for (name, action, first) in [
        ("old", Action::Insert as fn(_) -> _, 0),
        ("gone", Action::Delete, 0),
        ("new", Action::Insert, first),
    ] {
        let people = Vec::from_iter(first..first + 32);
        network.cluster.correct(1, name, action("visits".into()), &people, None).await.unwrap();
    }
    network.ready().await;
    let undoing = trefoil_client::upload::withdraw(&network.cluster.hospitals[&1], "gone");
    let (refused, transcript) = watched_refusal(&network, undoing).await;
    assert!(refused.unwrap_err().to_string().contains("cannot come back") && transcript.messages > 0);
    transcript
}

#[tokio::test(flavor = "multi_thread")]
async fn no_traffic_shows_which_deleted_keys_have_been_taken_since() {
    let (all, one) = tokio::join!(record_undoing(0), record_undoing(31));
    assert_eq!(all.difference(&one), None);
}
