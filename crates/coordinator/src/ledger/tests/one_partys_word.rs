//! One party lies to a hospital, and otherwise does its part.

use std::path::Path;
use std::sync::Arc;

use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;
use trefoil_client::upload::{list_batches, withdraw};
use trefoil_store::upload::{Failure, Reply, Request};
use trefoil_wire::{Endpoint, Party, Service, rpc};

use super::LONG;
use super::cluster::Cluster;

type Answer = Result<Reply, Failure>;

/// From now on, hospital 1 hears `party`'s answers as `lie` changes them.
async fn liar(cluster: &mut Cluster, party: Party, lie: fn(Answer) -> Answer) -> AbortOnDropHandle<()> {
    let profile = cluster.hospitals.get_mut(&1).unwrap();
    let (client, listener) =
        (Endpoint::client(profile).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    profile.network.parties[party].coordinators = vec![listener.local_addr().unwrap().to_string()];
    let front = cluster.keys.coordinator(party, 0, Path::new("")).unwrap().endpoint().unwrap();
    let relay = move |service, channel| {
        let real = Arc::new(rpc::Client::<Request, Answer>::coordinator(&client, party, Service::Storage));
        let answer = move |request| {
            let real = real.clone();
            async move { lie(real.call(&request, LONG).await.map_err(Failure::from).flatten()) }
        };
        async move {
            if service == Service::Storage {
                rpc::serve(channel, answer).await;
            }
        }
    };
    AbortOnDropHandle::new(tokio::spawn(async move { _ = front.listen(listener, relay).await }))
}

#[tokio::test]
async fn no_party_can_hide_a_batch_from_its_hospital() {
    let mut cluster = Cluster::start();
    cluster.upload(1, "own", &[1]).await.unwrap();
    cluster.upload(1, "thiefs", &[666]).await.unwrap();
    let hide = |mut answer: Answer| {
        if let Ok(Reply::Receipts(page)) = &mut answer {
            page.retain(|statement| statement.receipt().name.name != "thiefs");
        }
        answer
    };
    let _liar = liar(&mut cluster, 0, hide).await;
    let failure = list_batches(&cluster.hospitals[&1]).await.unwrap_err().to_string();
    assert!(failure.contains("\"thiefs\": party 0 does not list it, party 1 lists it"), "{failure}");
}

#[tokio::test]
async fn one_partys_refusal_never_says_that_nothing_has_changed() {
    let mut cluster = Cluster::start();
    let refuse = |answer| match answer {
        Ok(Reply::Done(_)) => Err(Failure::Refused("choose another name".into())),
        other => other,
    };
    let _liar = liar(&mut cluster, 2, refuse).await;
    let uploaded = cluster.upload(1, "night", &[7]).await;
    assert!(
        matches!(&uploaded, Err(Failure::Unavailable(why)) if why.contains("keep the batch's name")),
        "{uploaded:?}"
    );
    cluster.assert_holds(&[7]).await;
    let withdrawn = withdraw(&cluster.hospitals[&1], "night").await;
    assert!(matches!(withdrawn, Err(Failure::Unavailable(_))), "{withdrawn:?}");
}

#[tokio::test]
async fn one_partys_advice_is_never_the_last_word() {
    let mut cluster = Cluster::start();
    let mislead = |answer| match answer {
        Ok(Reply::Done(_)) => Err(Failure::Tampered("nothing was stored; choose another name".into())),
        other => other,
    };
    let _liar = liar(&mut cluster, 2, mislead).await;
    let failure = cluster.upload(1, "night", &[7]).await.unwrap_err().to_string();
    assert!(failure.ends_with("keep the batch's name, whatever a party says"), "{failure}");
    cluster.assert_holds(&[7]).await;
}
