//! Tests of connections that are slow, silent or greedy.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::channel::SIGNALS;
use crate::reconnecting::{ConnectionEvent, ReconnectingClient};
use crate::shaping::Shaper;
use crate::testing::World;
use crate::{Channel, Endpoint, Peer, PrivateKey, Role, Service, Shaping, WireError, rpc};

const LONG: Duration = Duration::from_secs(60);
/// It takes over five seconds through [`pass_slowly`].
const LONG_MESSAGE_BYTES: usize = 2 << 20;

async fn pass_slowly(from: impl AsyncRead, to: impl AsyncWrite, is_cut: &AtomicBool) -> std::io::Result<()> {
    let (mut from, mut to, mut piece) = (std::pin::pin!(from), std::pin::pin!(to), [0; 4096]);
    loop {
        let len = from.read(&mut piece).await?;
        if len == 0 {
            return to.shutdown().await;
        }
        sleep(Duration::from_millis(10)).await;
        if !is_cut.load(Ordering::Relaxed) {
            to.write_all(&piece[..len]).await?;
        }
    }
}

/// Party 0's coordinator, behind a narrow link that passes nothing once the flag is set.
async fn far_coordinator<F: Future<Output = ()> + Send + 'static>(
    handle: fn(Channel) -> F,
) -> (World, Arc<AtomicBool>) {
    let (near, far) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (world, address) =
        (World::new(vec![near.local_addr().unwrap().to_string()]), far.local_addr().unwrap());
    let (server, is_cut) = (world.node(0, Role::Coordinator), Arc::new(AtomicBool::new(false)));
    tokio::spawn(async move { server.listen(far, move |_, channel| handle(channel)).await });
    let flag = is_cut.clone();
    tokio::spawn(async move {
        loop {
            let (from_near, to_near) = near.accept().await.unwrap().0.into_split();
            let (from_far, to_far) = TcpStream::connect(address).await.unwrap().into_split();
            let is_cut = flag.clone();
            tokio::spawn(async move {
                tokio::join!(pass_slowly(from_near, to_far, &is_cut), pass_slowly(from_far, to_near, &is_cut))
            });
        }
    });
    (world, is_cut)
}

async fn echo(channel: Channel) {
    rpc::serve(channel, async |bytes: Bytes| bytes).await
}

#[tokio::test]
async fn a_message_that_takes_long_either_way_is_no_silence() {
    let (world, _) = far_coordinator(echo).await;
    let mut client = ReconnectingClient::new(&world.node(1, Role::Coordinator), 0, Service::Storage);
    let call = (0u64, Bytes::from(vec![7; LONG_MESSAGE_BYTES]));
    let exchange = async {
        loop {
            match client.next_within::<(u64, Bytes)>(Duration::from_secs(4)).await.unwrap() {
                ConnectionEvent::Connected(sender) => sender.post(&call),
                ConnectionEvent::Message(answer) => return answer,
            }
        }
    };
    assert!(timeout(2 * LONG, exchange).await.unwrap() == call);
}

#[tokio::test]
async fn a_call_is_not_timed_out_while_its_messages_are_on_their_way() {
    let (world, _) = far_coordinator(echo).await;
    let client =
        rpc::Client::<Bytes, Bytes>::coordinator(&world.node(1, Role::Coordinator), 0, Service::Storage);
    let request = Bytes::from(vec![7; LONG_MESSAGE_BYTES]);
    assert!(client.call(&request, Duration::from_secs(4)).await.unwrap() == request);
}

#[tokio::test]
async fn a_call_waits_for_a_node_that_works_and_not_for_one_that_is_silent() {
    let work = |channel| rpc::serve(channel, |seconds| sleep(Duration::from_secs(seconds)));
    let call = async |seconds: u64, is_silent| {
        let (world, is_cut) = far_coordinator(work).await;
        let client =
            rpc::Client::<u64, ()>::coordinator(&world.node(1, Role::Coordinator), 0, Service::Storage);
        client.call(&0, LONG).await.unwrap();
        is_cut.store(is_silent, Ordering::Relaxed);
        timeout(LONG, client.call(&seconds, 10 * LONG)).await.unwrap()
    };
    assert!(matches!(tokio::join!(call(10, false), call(0, true)), (Ok(()), Err(WireError::Timeout))));
}

#[tokio::test]
async fn a_trickle_draws_no_wait_out() {
    const WAIT: Duration = Duration::from_secs(2);
    // A long frame that comes byte by byte, or word that a short request is still being taken.
    let receiving = SIGNALS.end().to_le_bytes();
    for (first, again) in [(1000u32.to_le_bytes(), &[0][..]), (receiving, &receiving)] {
        let ((near, mut far), peer) =
            (tokio::io::duplex(1 << 16), Peer { party: 0, role: Role::Coordinator });
        let (key, shaper) = (PrivateKey::generate().public(), Arc::new(Shaper::new(0, Shaping::default())));
        let mut channel =
            Channel::over(near, peer, key, shaper, std::future::pending().boxed().shared(), None);
        channel.sender.post(&"a request");
        far.write_all(&first).await.unwrap();
        let trickle = async {
            for _ in 0..100 {
                sleep(WAIT / 10).await;
                far.write_all(again).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            ended = channel.receiver.recv_within::<()>(WAIT) => assert!(matches!(ended, Err(WireError::Timeout))),
            () = trickle => panic!("the wait has lasted ten times its length"),
        }
    }
}

#[tokio::test]
async fn a_dial_may_take_over_a_second() {
    let (world, _) = far_coordinator(echo).await;
    let far = Shaping { delay_ms: 400.0, bandwidth_mbit: None };
    let endpoint = Endpoint::node(&world.network, &world.credential(1, Role::Coordinator), far).unwrap();
    let mut client = ReconnectingClient::new(&endpoint, 0, Service::Storage);
    assert!(matches!(timeout(LONG, client.next::<()>()).await, Ok(Ok(ConnectionEvent::Connected(_)))));
}

#[tokio::test]
async fn all_of_a_clients_connections_share_one_bound_on_what_waits_for_it() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let world = World::new(vec![listener.local_addr().unwrap().to_string()]);
    let (server, (accepted, mut channels)) = (world.node(0, Role::Coordinator), mpsc::unbounded_channel());
    let keep = move |_, channel| std::future::ready(_ = accepted.send(channel));
    tokio::spawn(async move { server.listen(listener, keep).await });
    let mut connections = Vec::new();
    for name in ["ada", "ada", "ada", "bo"] {
        let client = Endpoint::client(&world.profile(Role::Researcher(name.into()))).unwrap();
        let near = client.connect_coordinator(0, Service::Status).await.unwrap();
        connections.push((near, channels.recv().await.unwrap()));
    }
    // Nothing else runs in between, so nothing is written.
    let result = Bytes::from(vec![0; 100 << 20]);
    let is_queued = |message: &Bytes| {
        let send =
            |(_, far): &(_, Channel)| futures::FutureExt::now_or_never(far.sender.send(message)).is_some();
        connections.iter().map(send).collect::<Vec<_>>()
    };
    assert_eq!(is_queued(&result), [true, true, false, true]);
    assert_eq!(is_queued(&result.slice(..100)), [true; 4]);
    let turns = connections
        .iter()
        .map(|(_, far)| futures::FutureExt::now_or_never(far.sender.turn()))
        .collect::<Vec<_>>();
    assert!(turns.iter().map(Option::is_some).eq([true, true, false, true]));
}

#[tokio::test]
async fn a_coordinator_that_gets_slower_and_slower_is_not_dialled_again() {
    let (world, _) = far_coordinator(|channel| async move {
        for pause_ms in [0, 400, 550, 750, 1000, 1400, 1900] {
            sleep(Duration::from_millis(pause_ms)).await;
            channel.sender.post(&());
        }
    })
    .await;
    let mut client = ReconnectingClient::new(&world.node(0, Role::Worker), 0, Service::Work);
    assert!(matches!(client.next::<()>().await, Ok(ConnectionEvent::Connected(_))));
    for _ in 0..7 {
        assert!(matches!(client.next().await, Ok(ConnectionEvent::Message(()))));
    }
}
