//! What must outlast a coordinator.

use std::time::Duration;

use trefoil_protocol::schedule::{Capacity, WorkerId};
use trefoil_protocol::status::Status;
use trefoil_protocol::work::{Command, Hello, WorkerEvent};
use trefoil_store::{Digest, Scratch, catalog};
use trefoil_wire::{Endpoint, Service};

use crate::jobs::alarms;
use crate::ledger::tests::cluster::Cluster;
use crate::testing::eventually;

const LONG: Duration = Duration::from_secs(60);

/// Says as a worker of party 1 that a proof has failed, until the coordinator has stored that.
async fn raise_alarm(cluster: &Cluster, job: Digest) {
    let endpoint = cluster.keys.worker(1, 1, 64, &cluster.path(1, "")).unwrap().endpoint().unwrap();
    let scratch = Scratch::open(cluster.path(1, "store").to_str().unwrap()).unwrap();
    let is_stored = async || {
        let Ok(mut channel) = endpoint.connect_coordinator(1, Service::Work).await else { return false };
        let (id, capacity) = (
            WorkerId { run: 0, socket: ([127, 0, 0, 1], 1).into() },
            Capacity { cores: 1, memory_bytes: 1, link_mbit: None },
        );
        let (jobs, attempts) = Default::default();
        channel.sender.post(&WorkerEvent::Hello(Hello {
            id,
            fetch_address: id.socket,
            capacity,
            draining: true,
            jobs,
            attempts,
            store: scratch.token().await.unwrap(),
        }));
        channel.sender.post(&WorkerEvent::Alarm(job, "a false proof".into()));
        while let Ok(command) = channel.receiver.recv().await {
            if matches!(command, Command::AlarmStored(stored) if stored == job) {
                return true;
            }
        }
        false
    };
    eventually(is_stored).await;
}

async fn await_alarms(cluster: &Cluster, count: usize) {
    let endpoint = Endpoint::client(&cluster.hospitals[&1]).unwrap();
    eventually(async || Status::ask(&endpoint, 1, LONG).await.is_ok_and(|it| it.alarms.len() == count)).await;
}

#[tokio::test]
async fn an_alarm_outlasts_its_coordinator_and_its_catalog_until_it_is_acknowledged() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let restart_without_catalog = || {
        cluster.kill_party(1);
        std::fs::remove_dir_all(cluster.path(1, "catalog")).unwrap();
        cluster.start_party(1);
    };
    raise_alarm(&cluster, Digest([1; 32])).await;
    restart_without_catalog();
    await_alarms(&cluster, 1).await;

    let catalog = catalog::open(cluster.path(1, "catalog").to_str().unwrap()).await.unwrap();
    assert_eq!(alarms::acknowledge(&*catalog).await.unwrap().len(), 1);
    drop(catalog);
    await_alarms(&cluster, 0).await;
    // The same again is no news, and a new one is.
    raise_alarm(&cluster, Digest([1; 32])).await;
    raise_alarm(&cluster, Digest([2; 32])).await;
    restart_without_catalog();
    await_alarms(&cluster, 1).await;
}

#[tokio::test]
async fn an_upload_goes_on_after_a_party_was_killed_while_it_took_the_shares() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let before = cluster.shares(2).folders().await.unwrap();
    let begun =
        async || cluster.shares(2).folders().await.unwrap().into_iter().find(|it| !before.contains(it));
    // So the upload cannot end first.
    cluster.kill_node(2, "worker");
    tokio::select! {
        ended = cluster.upload(2, "second", &[2]) => panic!("{ended:?}"),
        () = eventually(async || begun().await.is_some()) => cluster.kill_party(2),
    }
    let begun = begun().await;
    cluster.start_party(2);
    cluster.upload(2, "second", &[2]).await.unwrap();
    assert_eq!(Some(cluster.newest(0).await.change.added[0].folder()), begun);
    cluster.assert_holds(&[1, 2]).await;
}

#[tokio::test]
async fn a_coordinator_waits_for_a_port_that_is_still_held() {
    let held = std::net::TcpListener::bind(("127.0.0.1", trefoil_node::dev::free_port().unwrap())).unwrap();
    let mut listening = std::pin::pin!(crate::listen_when_free(held.local_addr().unwrap()));
    assert!(futures::poll!(&mut listening).is_pending());
    drop(held);
    listening.await.unwrap();
}
