//! A query is counted once and is not lost, though the parties are not in step.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::net::TcpListener;
use trefoil_client::audit::{Seen, audit};
use trefoil_client::query::{QueryError, detach, run};
use trefoil_client::retention::RetentionClient;
use trefoil_node::{Config, CoordinatorConfig, Duty};
use trefoil_protocol::audit::{Entries, MAX_CLOCK_ERROR_S, RemoteLog};
use trefoil_protocol::query::Ask;
use trefoil_protocol::status::Status;
use trefoil_replies::Reply;
use trefoil_schema::Datum;
use trefoil_store::decode;
use trefoil_store::upload::Failure;
use trefoil_wire::{Channel, Endpoint, Party, Policy, Profile, Role, Terms};

use crate::audit::now_s;
use crate::ledger::tests::cluster::{Cluster, SCHEMA};
use crate::testing::eventually;

const WAIT: Duration = Duration::from_secs(60);
const COUNT: &str = "SELECT COUNT(*) FROM visits";

fn ada(cluster: &Cluster) -> Profile {
    cluster.keys.profile(Role::Researcher("ada".into())).unwrap()
}

fn restart_with(cluster: &Cluster, party: Party, change: impl FnOnce(&mut Config)) {
    let mut config = cluster.keys.coordinator(party, 0, &cluster.path(party, "")).unwrap();
    change(&mut config);
    cluster.kill_node(party, "coordinator");
    cluster.start_with(party, "coordinator", config);
}

fn own(config: &mut Config) -> &mut CoordinatorConfig {
    let Duty::Coordinator(own) = &mut config.duty else { panic!("it is a worker's") };
    own
}

fn allow_one_query(config: &mut Config) {
    own(config).quota.queries_per_day = Some(1);
}

/// A profile that reaches party 0 through a front, whose first few offers are of an older snapshot.
async fn through_lagging_front(cluster: &Cluster) -> Profile {
    let offers = AtomicUsize::new(0);
    let lag = move |reply: &mut Reply| {
        if let Reply::Offered(offer) = reply {
            offer.admission.snapshot.number -= u64::from(offers.fetch_add(1, Ordering::Relaxed) < 5);
        }
    };
    through_front(cluster, lag).await
}

/// A profile that reaches party 0 through a front, which may `change` each reply.
async fn through_front(cluster: &Cluster, change: impl Fn(&mut Reply) + Send + Sync + 'static) -> Profile {
    let mut profile = ada(cluster);
    let front = cluster.keys.coordinator(0, 0, &cluster.path(0, "")).unwrap().endpoint().unwrap();
    let (back, listener) =
        (Endpoint::client(&profile).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    profile.network.parties[0].coordinators = vec![listener.local_addr().unwrap().to_string()];
    let change = Arc::new(change);
    let relay = move |service, mut client: Channel| {
        let (back, change) = (back.clone(), change.clone());
        async move {
            let Ok(mut real) = back.connect_coordinator(0, service).await else { return };
            let up = async {
                while let Ok(ask) = client.receiver.recv::<Ask>().await {
                    real.sender.post(&ask);
                }
            };
            let down = async {
                while let Ok(mut reply) = real.receiver.recv::<Reply>().await {
                    change(&mut reply);
                    client.sender.post(&reply);
                }
            };
            tokio::select! { () = up => {}, () = down => {} }
        }
    };
    tokio::spawn(async move { front.listen(listener, relay).await });
    profile
}

#[tokio::test]
async fn a_party_whose_clock_is_off_stops_no_query() {
    let cluster = Cluster::start();
    restart_with(&cluster, 1, allow_one_query);
    cluster.upload(1, "first", &[1]).await.unwrap();
    // The nodes share one clock, so this one is off by no more than party 0 itself will take.
    let ahead_s = MAX_CLOCK_ERROR_S / 2;
    let set_ahead = move |reply: &mut Reply| {
        if let Reply::Offered(offer) = reply {
            offer.time_s += ahead_s;
        }
    };
    let began_s = now_s();
    run(&through_front(&cluster, set_ahead).await, COUNT, None, drop).await.unwrap();
    let auditor = Endpoint::client(&cluster.keys.profile(Role::Auditor("eve".into())).unwrap()).unwrap();
    let (page, mut entries) = (RemoteLog::new(&auditor, 1).page(0).await.unwrap(), Entries::default());
    let mut entries = page.records.iter().rev().filter_map(|bytes| entries.take(decode(bytes)?));
    let proof = entries.find(|entry| entry.output.is_some()).unwrap().evidence.proof.unwrap();
    assert!(proof.times_s[0] >= began_s + ahead_s && proof.latest_s() <= now_s() + MAX_CLOCK_ERROR_S);
}

#[tokio::test]
async fn a_query_that_is_sent_afresh_is_counted_and_listed_once() {
    let cluster = Cluster::start();
    restart_with(&cluster, 1, allow_one_query);
    cluster.upload(1, "first", &[1]).await.unwrap();
    run(&through_lagging_front(&cluster).await, COUNT, None, drop).await.unwrap();
    let auditor = cluster.keys.profile(Role::Auditor("eve".into())).unwrap();
    let report = audit(&auditor, &Seen::default()).await.unwrap();
    assert_eq!((report.queries.len(), report.findings), (1, vec![]));
    let refusal = run(&ada(&cluster), COUNT, None, drop).await.err().unwrap();
    assert!(refusal.to_string().contains("quota of 1"), "{refusal}");
}

#[tokio::test]
async fn a_detached_query_outlasts_a_late_party_a_spent_quota_and_an_early_expiry_at_one_party() {
    let cluster = Cluster::start();
    // For this party every ticket has expired, as if its clock were ahead.
    let limit = |config: &mut Config| {
        allow_one_query(config);
        own(config).retention.result_days = 0;
    };
    restart_with(&cluster, 1, limit);
    cluster.upload(1, "first", &[1, 2]).await.unwrap();
    cluster.kill_node(0, "worker");
    let ticket = detach(&ada(&cluster), COUNT, None).await.unwrap();
    cluster.kill_node(2, "coordinator");
    restart_with(&cluster, 1, limit);
    // Longer than a coordinator waits to catch up. This is the fault, and nothing is waited for.
    tokio::time::sleep(Duration::from_secs(9)).await;
    cluster.start_node(2, "coordinator");
    cluster.start_node(0, "worker");
    cluster.await_first_coordinators();
    let answer = RetentionClient::new(&ada(&cluster)).unwrap().fetch(ticket, drop).await.unwrap();
    assert_eq!(answer.rows.rows, [[Datum::Integer(2)]]);
}

#[tokio::test]
async fn a_detached_query_outlasts_its_approval_and_a_restart() {
    let cluster = Cluster::stopped(SCHEMA, Policy::guarded(2)).started();
    cluster.upload(1, "first", &[1, 2, 3]).await.unwrap();
    // So the query cannot end first.
    cluster.kill_node(0, "worker");
    let (mut profile, steward) = (cluster.keys.approved("ada").unwrap(), cluster.keys.steward().unwrap());
    let mut life_s = 2;
    let (ticket, until_s) = loop {
        let until_s = now_s() + life_s;
        profile.approvals = vec![Terms { until_s, ..profile.approvals[0].terms.clone() }.sign(&steward.key)];
        let detached = detach(&profile, COUNT, None).await;
        if now_s() < until_s {
            break (detached.unwrap(), until_s);
        }
        // On a busy machine it has expired too soon to show anything.
        life_s *= 2;
    };
    eventually(async || now_s() > until_s).await;
    restart_with(&cluster, 1, |_| {});
    cluster.start_node(0, "worker");
    cluster.await_first_coordinators();
    let answer = RetentionClient::new(&profile).unwrap().fetch(ticket, drop).await.unwrap();
    assert_eq!(answer.rows.rows, [[Datum::Integer(3)]]);
}

#[tokio::test]
async fn a_new_network_file_at_one_party_is_no_tampering() {
    let cluster = Cluster::stopped(SCHEMA, Policy::guarded(2)).started();
    cluster.upload(1, "first", &[1, 2, 3]).await.unwrap();
    restart_with(&cluster, 2, |config| config.network.policy = Policy::guarded(3));
    let error = run(&ada(&cluster), COUNT, None, drop).await.err().unwrap();
    let is_named = |why: &str| why.contains("party 2") && why.contains("network file");
    assert!(matches!(&error, QueryError::Failed(Failure::Unavailable(why)) if is_named(why)), "{error}");

    restart_with(&cluster, 2, |config| config.network.links.mbit_s = NonZeroU32::new(10));
    let endpoint = Endpoint::client(&ada(&cluster)).unwrap();
    let terms = async |party| Some(Status::ask(&endpoint, party, WAIT).await.ok()?.planning_terms);
    eventually(async || terms(2).await.is_some()).await;
    assert!(terms(0).await == terms(1).await && terms(1).await != terms(2).await);
}

#[tokio::test]
async fn a_client_is_not_told_where_a_party_s_store_is() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    // No file can be made below a file.
    std::fs::create_dir_all(cluster.path(1, "store/records")).unwrap();
    std::fs::write(cluster.path(1, "store/records/certified"), "no folder").unwrap();
    let told = RetentionClient::new(&ada(&cluster)).unwrap().keep(1, 1).await.unwrap_err().to_string();
    assert!(told.contains("party 1") && told.contains("store") && !told.contains('/'), "{told}");
}

#[tokio::test]
async fn a_keep_that_one_party_refuses_takes_no_room_at_the_others() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    restart_with(&cluster, 2, |config| own(config).retention.snapshot_days = 1);
    cluster.await_ready();
    let retention = RetentionClient::new(&ada(&cluster)).unwrap();
    assert!(matches!(retention.keep(1, 2).await, Err(Failure::Refused(_))));
    eventually(async || [0, 1, 2].iter().all(|&party| cluster.ledger(party).saved_timelines().is_empty()))
        .await;
}

#[tokio::test]
async fn a_snapshot_that_is_replaced_as_it_is_kept_gives_way_to_the_next() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let retention = RetentionClient::new(&ada(&cluster)).unwrap();
    let newest = retention.newest().await.unwrap();
    cluster.upload(1, "second", &[2]).await.unwrap();
    assert_eq!(retention.keep_or_later(newest, 1).await.unwrap(), newest + 1);
}
