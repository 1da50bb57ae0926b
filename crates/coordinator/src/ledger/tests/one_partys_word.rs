//! One party lies to a hospital, and otherwise does its part.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use trefoil_client::upload::{list_batches, withdraw};
use trefoil_protocol::schema;
use trefoil_store::upload::{Failure, Reply, Request, Statement};
use trefoil_wire::{Endpoint, PARTIES, Party, Service, rpc};

use super::LONG;
use super::cluster::Cluster;

type Answer = Result<Reply, Failure>;
type SchemaRpc = rpc::Client<schema::Request, Result<schema::Reply, Failure>>;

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
        let schemas = Arc::new(SchemaRpc::coordinator(&client, party, Service::Schema));
        let describe = move |request| {
            let schemas = schemas.clone();
            async move { schemas.call(&request, LONG).await.map_err(Failure::from).flatten() }
        };
        async move {
            match service {
                Service::Storage => rpc::serve(channel, answer).await,
                Service::Schema => rpc::serve(channel, describe).await,
                _ => {}
            }
        }
    };
    AbortOnDropHandle::new(tokio::spawn(async move { _ = front.listen(listener, relay).await }))
}

/// Somebody with no key carries hospital 1's bytes to `party`. From the `cut` on, he answers with a TLS alert instead.
async fn eavesdropper(cluster: &mut Cluster, party: Party, cut: CancellationToken) -> AbortOnDropHandle<()> {
    const HANDSHAKE_FAILURE: [u8; 7] = [21, 3, 3, 0, 2, 2, 40];
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = &mut cluster.hospitals.get_mut(&1).unwrap().network.parties[party].coordinators;
    let real = std::mem::replace(addresses, vec![listener.local_addr().unwrap().to_string()]).remove(0);
    let carry = async move |mut near: TcpStream| {
        if cut.is_cancelled() {
            near.write_all(&HANDSHAKE_FAILURE).await?;
            return near.read_to_end(&mut Vec::new()).await.map(drop);
        }
        let mut far = TcpStream::connect(&real).await?;
        cut.run_until_cancelled(copy_bidirectional(&mut near, &mut far)).await.transpose().map(drop)
    };
    AbortOnDropHandle::new(tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let carry = carry.clone();
            tokio::spawn(async move { carry(near).await });
        }
    }))
}

#[tokio::test]
async fn a_refused_connection_never_says_that_nothing_has_changed() {
    let mut cluster = Cluster::start();
    let hide_receipt = |answer| match answer {
        Ok(Reply::Done(_) | Reply::Added(..)) => Ok(Reply::Noted),
        other => other,
    };
    let (cut, mut relays) = (CancellationToken::new(), Vec::new());
    for party in 0..PARTIES {
        relays.push(liar(&mut cluster, party, hide_receipt).await);
        relays.push(eavesdropper(&mut cluster, party, cut.clone()).await);
    }
    let cut_once_it_is_in = async {
        while list_batches(&cluster.hospitals[&1]).await.unwrap_or_default().is_empty() {
            sleep(Duration::from_millis(50)).await;
        }
        cut.cancel();
    };
    let both = join(cluster.upload(1, "night", &[7]), cut_once_it_is_in);
    let (uploaded, ()) = timeout(4 * LONG, both).await.unwrap();
    assert!(
        matches!(&uploaded, Err(Failure::Unavailable(why)) if why.contains("keep the batch's name")),
        "{uploaded:?}"
    );
    cluster.assert_holds(&[7]).await;
    let again = cluster.upload(1, "night", &[7]).await;
    assert!(
        matches!(&again, Err(Failure::Refused(why)) if why.ends_with("keep the batch's name")),
        "{again:?}"
    );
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
async fn one_partys_list_cannot_go_on_for_ever() {
    let mut cluster = Cluster::start();
    cluster.upload(1, "own", &[1]).await.unwrap();
    let repeat = |mut answer: Answer| {
        static LOST: OnceLock<Statement> = OnceLock::new();
        if let Ok(Reply::Receipts(page)) = &mut answer {
            *page = vec![LOST.get_or_init(|| Statement::Lost(page[0].receipt().clone())).clone()];
        }
        answer
    };
    let _liar = liar(&mut cluster, 0, repeat).await;
    let failure = timeout(LONG, list_batches(&cluster.hospitals[&1])).await.unwrap().unwrap_err();
    assert!(failure.to_string().contains("party 0 sent a list without end"), "{failure}");
}

#[tokio::test]
async fn one_partys_refusal_never_says_that_nothing_has_changed() {
    let mut cluster = Cluster::start();
    let refuse = |answer| match answer {
        Ok(Reply::Done(_) | Reply::Added(..)) => Err(Failure::Refused("choose another name".into())),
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
        Ok(Reply::Done(_) | Reply::Added(..)) => {
            Err(Failure::Tampered("nothing was stored; choose another name".into()))
        }
        other => other,
    };
    let _liar = liar(&mut cluster, 2, mislead).await;
    let failure = cluster.upload(1, "night", &[7]).await.unwrap_err().to_string();
    assert!(failure.ends_with("keep the batch's name, whatever a party says"), "{failure}");
    cluster.assert_holds(&[7]).await;
}

#[tokio::test]
async fn one_partys_list_cannot_fill_the_hospital_s_memory() {
    static PAGES: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
    let mut cluster = Cluster::start();
    cluster.upload(1, "own", &[1]).await.unwrap();
    let repeat = |mut answer: Answer| {
        static LOST: OnceLock<Statement> = OnceLock::new();
        if let Ok(Reply::Receipts(page)) = &mut answer {
            let last = LOST.get_or_init(|| Statement::Lost(page[0].receipt().clone()));
            let mut long = last.receipt().clone();
            long.name.name = "x".repeat(32 << 10);
            *page = vec![Statement::Lost(long); 128];
            page.push(last.clone());
            PAGES.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        }
        answer
    };
    let _liar = liar(&mut cluster, 0, repeat).await;
    let failure = list_batches(&cluster.hospitals[&1]).await.unwrap_err();
    assert!(failure.to_string().contains("party 0 sent a list without end"), "{failure}");
    assert!(PAGES.load(std::sync::atomic::Ordering::Relaxed) < 128);
}
