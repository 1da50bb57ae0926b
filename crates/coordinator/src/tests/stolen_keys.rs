//! Party 0 has the key of one of party 1's coordinators, and diverts connections to it. Party 1 has revoked that key
//! in its own file, and nowhere else.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;
use trefoil_node::Config;
use trefoil_protocol::status::Status;
use trefoil_store::upload::Failure;
use trefoil_wire::{Channel, Endpoint, PARTIES, Policy, Profile, Revocation, Role, Service, WireError};

use crate::ledger::tests::cluster::{Cluster, SCHEMA};
use crate::testing::eventually;

const LONG: Duration = Duration::from_secs(60);

struct Theft {
    cluster: Cluster,
    stolen: Config,
    address: String,
    /// How many connections have reached the thief, but for questions about revocations and the schema. Those
    /// must be answered with a party down, so they do not wait for all three.
    connections: Arc<AtomicUsize>,
    _thief: AbortOnDropHandle<()>,
}

impl Theft {
    async fn begin() -> Self {
        let cluster = Cluster::stopped(SCHEMA, Policy::Open);
        std::fs::create_dir_all(cluster.path(1, "")).unwrap();
        std::fs::write(cluster.path(1, "revoked"), "").unwrap();
        let real = cluster.keys.coordinator(1, 0, &cluster.path(1, "")).unwrap();
        cluster.start_with(1, "coordinator", Config { revoked: Some(cluster.path(1, "revoked")), ..real });
        cluster.start_node(1, "worker");
        [0, 2].into_iter().for_each(|party| cluster.start_party(party));
        cluster.await_first_coordinators();
        cluster.upload(1, "first", &[1]).await.unwrap();

        let stolen = cluster.keys.coordinator(1, 0, Path::new("")).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, connections) =
            (listener.local_addr().unwrap().to_string(), Arc::new(AtomicUsize::new(0)));
        let (endpoint, counted) = (stolen.endpoint().unwrap(), connections.clone());
        let listen_in = move |service, channel: Channel| {
            counted.fetch_add(
                usize::from(![Service::Schema, Service::Starts].contains(&service)),
                Ordering::SeqCst,
            );
            async move {
                let _open = channel;
                std::future::pending().await
            }
        };
        let thief = tokio::spawn(async move { endpoint.listen(listener, listen_in).await });
        Self { cluster, stolen, address, connections, _thief: AbortOnDropHandle::new(thief) }
    }

    /// Returns when the other honest party has heard of it.
    async fn revoke(&self) {
        self.revoke_after("").await;
    }

    async fn revoke_after(&self, earlier_lines: &str) {
        let revocation = Revocation::new(self.cluster.keys.authority(1), self.stolen.credential.key.public());
        std::fs::write(self.cluster.path(1, "revoked"), format!("{earlier_lines}{revocation}")).unwrap();
        let catalog = self.cluster.path(2, "catalog");
        let catalog = trefoil_store::catalog::open(catalog.to_str().unwrap()).await.unwrap();
        eventually(async || !catalog.list("revoked/").await.unwrap().is_empty()).await;
    }

    fn diverted(&self, role: Role) -> Profile {
        let mut profile = self.cluster.keys.profile(role).unwrap();
        profile.network.parties[1].coordinators = vec![self.address.clone()];
        profile
    }
}

#[tokio::test]
async fn no_client_talks_to_a_revoked_coordinator() {
    let theft = Theft::begin().await;
    theft.revoke().await;
    assert_no_client_comes(theft).await;
}

#[tokio::test]
async fn a_list_that_cannot_be_read_is_an_outage_and_revokes_nobody() {
    let Theft { cluster, .. } = Theft::begin().await;
    let endpoint = Endpoint::client(&cluster.hospitals[&1]).unwrap();
    std::fs::remove_file(cluster.path(1, "revoked")).unwrap();
    let error = Status::ask(&endpoint, 1, LONG).await.expect_err("nobody is let in");
    assert!(error.is_transient(), "{error}");
    std::fs::write(cluster.path(1, "revoked"), "").unwrap();
    cluster.await_ready();
    cluster.upload(1, "second", &[2]).await.unwrap();
}

/// Each operator adds the lines that the other two send, and party 0 has sent one with a false signature.
#[tokio::test]
async fn nor_does_one_if_a_false_line_comes_before_the_revocation() {
    let (theft, key) = (Theft::begin().await, trefoil_wire::PrivateKey::generate().public());
    let mut line = Revocation::new(theft.cluster.keys.authority(0), key).to_string();
    let digit = line.len() - 10;
    line.replace_range(digit..=digit, if &line[digit..=digit] == "0" { "1" } else { "0" });
    theft.revoke_after(&format!("{line}\n")).await;
    assert_no_client_comes(theft).await;
}

async fn assert_no_client_comes(mut theft: Theft) {
    // Party 2 must remember it with no help from party 1.
    theft.cluster.kill_party(1);
    theft.cluster.kill_node(2, "coordinator");
    theft.cluster.start_node(2, "coordinator");

    let (hospital, researcher) =
        (theft.diverted(Role::Hospital(1)), theft.diverted(Role::Researcher("ada".into())));
    theft.cluster.hospitals.insert(1, hospital);
    eventually(async || Status::ask(&Endpoint::client(&researcher).unwrap(), 2, LONG).await.is_ok()).await;
    let query = trefoil_client::query::run(&researcher, "SELECT COUNT(*) FROM visits", None, drop);
    let (uploaded, answered) = tokio::join!(theft.cluster.upload(1, "night", &[42]), query);
    assert!(matches!(uploaded, Err(Failure::Unavailable(_))));
    assert!(answered.is_err());
    assert_eq!(theft.connections.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn a_client_that_is_cut_off_from_the_other_honest_party_sends_no_share() {
    let theft = Theft::begin().await;
    theft.revoke().await;
    let mut hospital = theft.diverted(Role::Hospital(1));
    // Party 0 would keep quiet about the revocation, as this stand-in for it does.
    let (silent, listener) =
        (theft.cluster.keys.coordinator(0, 0, Path::new("")), TcpListener::bind("127.0.0.1:0"));
    let (silent, listener) = (silent.unwrap().endpoint().unwrap(), listener.await.unwrap());
    hospital.network.parties[0].coordinators = vec![listener.local_addr().unwrap().to_string()];
    hospital.network.parties[2].coordinators = vec!["127.0.0.1:1".into()];
    tokio::spawn(async move { silent.listen(listener, async |_, _| ()).await });

    let connected = Endpoint::client(&hospital).unwrap().connect_coordinator(1, Service::Storage).await;
    assert!(connected.is_err_and(|error| error.to_string().contains("party 2 does not say")));
    assert_eq!(theft.connections.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn a_revocation_ends_open_connections_in_both_directions() {
    let theft = Theft::begin().await;
    let client = Endpoint::client(&theft.diverted(Role::Hospital(1))).unwrap();
    let mut to_thief = client.connect_coordinator(1, Service::Storage).await.unwrap();
    let thief = theft.stolen.endpoint().unwrap();
    let mut from_thief = thief.connect_coordinator(2, Service::Storage).await.unwrap();
    theft.revoke().await;
    assert!(matches!(to_thief.receiver.recv_within::<()>(LONG).await, Err(WireError::Revoked(_))));
    assert!(!matches!(from_thief.receiver.recv_within::<()>(LONG).await, Ok(()) | Err(WireError::Timeout)));
    assert!(
        matches!(Status::ask(&thief, 2, LONG).await, Err(WireError::Refused(why)) if why.contains("revoked"))
    );
}

#[tokio::test]
async fn a_revocation_reaches_the_workers_of_every_party() {
    let theft = Theft::begin().await;
    theft.revoke().await;
    let client = Endpoint::client(&theft.cluster.hospitals[&1]).unwrap();
    let thief = theft.stolen.endpoint().unwrap();
    for party in 0..PARTIES {
        // A worker's gate port checks the certificate before it minds the role.
        let address = Status::ask(&client, party, LONG).await.unwrap().workers[0].address.to_string();
        let worker = trefoil_wire::Peer { party, role: Role::Worker };
        let greet =
            async || thief.connect(&worker, &address, Service::Status).await?.receiver.recv::<()>().await;
        eventually(async || matches!(greet().await, Err(WireError::Refused(why)) if why.contains("revoked")))
            .await;
    }
}
