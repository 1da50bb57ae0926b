//! Calls and their answers, many at once on one [`Channel`].

use std::collections::HashMap;
use std::future::Future;
use std::marker::PhantomData;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use crate::channel::encoded_len;
use crate::{Channel, Endpoint, Held, Party, Peer, Receiver, Sender, Service, WireError, stretched};

/// Set in a call's number, with nothing after it: the call has failed at the node, and has no answer.
const FAILED: u64 = 1 << 63;
/// While a call waits, a node that is silent for a period is asked for a sign of life. After so many periods it is
/// taken to be paused or cut off. They are counted, so that a pause of our own proves nothing.
const PING_PERIOD: Duration = Duration::from_secs(1);
const MAX_SILENT_PERIODS: u32 = 8;
/// What a call in progress is taken to need beside its request.
const CALL_BYTES: usize = 64 << 10;

/// Answers each `Request` on `channel` with `handle`, concurrently, until the caller hangs up. Calls in progress
/// are then dropped at their next `await`: work that must be finished has to be spawned.
pub async fn serve<Request, Response, F>(channel: Channel, handle: impl Fn(Request) -> F)
where
    Request: DeserializeOwned,
    Response: Serialize + Send + Sync,
    F: Future<Output = Response> + Send + 'static,
{
    serve_in_turns(channel, |_| false, handle).await
}

/// Like [`serve`], but a request whose answer `is_large` waits for a [`Sender::turn`].
pub async fn serve_in_turns<Request, Response, F>(
    channel: Channel,
    is_large: impl Fn(&Request) -> bool,
    handle: impl Fn(Request) -> F,
) where
    Request: DeserializeOwned,
    Response: Serialize + Send + Sync,
    F: Future<Output = Response> + Send + 'static,
{
    let Channel { sender, mut receiver, .. } = channel;
    let mut calls = JoinSet::new();
    let decode = |bytes: &[u8], mut held: Held| {
        held.take(CALL_BYTES)?;
        Ok((held.decode::<(u64, Request)>(bytes)?, held))
    };
    loop {
        tokio::select! {
            message = receiver.recv_with(decode), if calls.len() < sender.max_calls => {
                let Ok(((id, request), mut held)) = message else { return };
                let (is_large, sender) = (is_large(&request), sender.clone());
                let response = std::panic::catch_unwind(AssertUnwindSafe(|| handle(request))).ok();
                calls.spawn(async move {
                    let answer = async {
                        let _turn = if is_large { Some(sender.turn().await) } else { None };
                        let answer = (id, response?.await);
                        // It waits for as long as the caller does not read.
                        if !is_large {
                            held.take::<postcard::Error>(encoded_len(&answer).ok()?).ok()?;
                        }
                        sender.send(&answer).await.ok()
                    };
                    // The caller of a handler that panicked, or whose answer is too long, must not wait for ever.
                    match AssertUnwindSafe(answer).catch_unwind().await {
                        Ok(Some(())) => Ok(()),
                        _ => sender.send(&(id | FAILED)).await,
                    }
                });
            }
            Some(done) = calls.join_next() => {
                if !matches!(done, Ok(Ok(()))) {
                    return;
                }
            }
        }
    }
}

/// Calls one node. It connects when first used, and again after a failure.
pub struct Client<Request, Response> {
    endpoint: Endpoint,
    target: Target,
    service: Service,
    connection: tokio::sync::Mutex<Option<Arc<Connection<Response>>>>,
    /// When a dial of a [`Target::At`] has last failed, and why.
    failed_dial: Mutex<Option<(Instant, String)>>,
    request: PhantomData<fn(Request)>,
}

enum Target {
    Coordinator(Party),
    At(Peer, String),
}

impl<Request: Serialize, Response: DeserializeOwned + Send + 'static> Client<Request, Response> {
    /// A client of whichever coordinator is in charge of `party`.
    pub fn coordinator(endpoint: &Endpoint, party: Party, service: Service) -> Self {
        Self::new(endpoint, Target::Coordinator(party), service)
    }

    /// A client of the node at `address`.
    pub fn at(endpoint: &Endpoint, peer: Peer, address: String, service: Service) -> Self {
        Self::new(endpoint, Target::At(peer, address), service)
    }

    fn new(endpoint: &Endpoint, target: Target, service: Service) -> Self {
        Self {
            endpoint: endpoint.clone(),
            target,
            service,
            connection: Default::default(),
            failed_dial: Mutex::default(),
            request: PhantomData,
        }
    }

    /// Makes one call. After an error the request may or may not have been carried out.
    ///
    /// The node has `timeout` to be reached, and as long for its work. The time that long messages take on the way does
    /// not count. A node that falls silent is given up within seconds, however long that is.
    pub async fn call(&self, request: &Request, timeout: Duration) -> Result<Response, WireError> {
        let connection = tokio::time::timeout(stretched(timeout), self.connected()).await??;
        let answer = tokio::select! {
            biased;
            answer = connection.call(request) => Ok(answer),
            () = connection.sender.activity.expire(Instant::now(), timeout) => Err(WireError::Timeout),
            () = connection.fall_silent() => Err(WireError::Timeout),
        };
        if answer.is_err() {
            // The node may be paused or cut off, with a standby in its place: the next call dials afresh.
            self.connection.lock().await.take_if(|current| Arc::ptr_eq(current, &connection));
        }
        answer?
    }

    async fn connected(&self) -> Result<Arc<Connection<Response>>, WireError> {
        let (asked, mut current) = (Instant::now(), self.connection.lock().await);
        if let Some(connection) = current.as_ref().filter(|connection| !connection.dispatcher.is_finished()) {
            return Ok(connection.clone());
        }
        let channel = match &self.target {
            Target::Coordinator(party) => self.endpoint.connect_coordinator(*party, self.service).await?,
            Target::At(peer, address) => {
                // The calls that have waited for one dial fail with it. Hundreds would take minutes to dial in turn.
                if let Some((_, why)) = self.failed_dial.lock().as_ref().filter(|(when, _)| *when > asked) {
                    return Err(WireError::Io(std::io::Error::other(why.clone())));
                }
                let dialled = self.endpoint.connect(peer, address, self.service).await;
                dialled.inspect_err(|error| {
                    *self.failed_dial.lock() = Some((Instant::now(), error.to_string()))
                })?
            }
        };
        Ok(current.insert(Arc::new(Connection::over(channel))).clone())
    }
}

/// The callers that wait for an answer, or why there will be none.
type Waiting<Response> = Arc<Mutex<Result<HashMap<u64, oneshot::Sender<Option<Response>>>, WireError>>>;

struct Connection<Response> {
    sender: Sender,
    next_id: AtomicU64,
    waiting: Waiting<Response>,
    dispatcher: AbortHandle,
}

impl<Response: DeserializeOwned + Send + 'static> Connection<Response> {
    fn over(channel: Channel) -> Self {
        let waiting = Arc::new(Mutex::new(Ok(HashMap::new())));
        let dispatcher = tokio::spawn(dispatch(channel.receiver, waiting.clone())).abort_handle();
        Self { sender: channel.sender, next_id: AtomicU64::new(0), waiting, dispatcher }
    }

    async fn call(&self, request: &impl Serialize) -> Result<Response, WireError> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let (answer, answered) = oneshot::channel();
        if let Ok(waiting) = &mut *self.waiting.lock() {
            waiting.insert(id, answer);
        } else {
            drop(answer);
        }
        self.sender.send(&(id, request)).await.map_err(|_| self.failure())?;
        let failed = || WireError::Io(std::io::Error::other("the call has failed at the node"));
        answered.await.map_err(|_| self.failure())?.ok_or_else(failed)
    }

    async fn fall_silent(&self) {
        let mut silent_periods = 0;
        while silent_periods < MAX_SILENT_PERIODS {
            let began = Instant::now();
            sleep(stretched(PING_PERIOD)).await;
            silent_periods = if self.sender.activity.heard() < began { silent_periods + 1 } else { 0 };
            if silent_periods > 0 {
                self.sender.ping();
            }
        }
    }

    fn failure(&self) -> WireError {
        match &*self.waiting.lock() {
            Err(WireError::Refused(reason) | WireError::RefusedForNow(reason)) => {
                WireError::refusal(reason.clone())
            }
            Err(WireError::Malformed(reason)) => WireError::Malformed(reason.clone()),
            _ => WireError::Closed,
        }
    }
}

impl<Response> Drop for Connection<Response> {
    fn drop(&mut self) {
        self.dispatcher.abort();
    }
}

async fn dispatch<Response: DeserializeOwned>(mut receiver: Receiver, waiting: Waiting<Response>) {
    loop {
        let decode = |bytes: &[u8], mut held: Held| {
            let (id, rest) = postcard::take_from_bytes::<u64>(bytes)?;
            Ok((id & !FAILED, (id & FAILED == 0).then(|| held.decode(rest)).transpose()?))
        };
        let message = receiver.recv_with(decode).await;
        let mut waiting = waiting.lock();
        match message {
            Ok((id, response)) => {
                if let Some(caller) = waiting.as_mut().ok().and_then(|waiting| waiting.remove(&id)) {
                    // The caller may have stopped waiting.
                    _ = caller.send(response);
                }
            }
            Err(error) => return *waiting = Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;
    use crate::testing::World;

    #[tokio::test]
    async fn calls_pass_each_other_and_time_out() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let world = World::new(vec![listener.local_addr().unwrap().to_string()]);
        let server = world.node(0, Role::Coordinator);
        let double_or_hang =
            |n: u32| async move { if n == 0 { std::future::pending().await } else { 2 * n } };
        tokio::spawn(async move {
            server.listen(listener, move |_, channel| serve(channel, double_or_hang)).await
        });

        let client = Client::<u32, u32>::coordinator(&world.node(1, Role::Coordinator), 0, Service::Storage);
        let long = Duration::from_secs(60);
        tokio::select! {
            biased;
            _ = client.call(&0, long) => panic!("answered a call that hangs"),
            answer = client.call(&21, long) => assert_eq!(answer.unwrap(), 42),
        }
        assert!(matches!(client.call(&0, Duration::from_millis(20)).await, Err(WireError::Timeout)));
        assert_eq!(client.call(&1, long).await.unwrap(), 2);
    }

    /// See journal/bugs/B6041.
    #[tokio::test]
    async fn calls_that_wait_for_one_dial_fail_with_it() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, dials) = (listener.local_addr().unwrap().to_string(), Arc::new(AtomicU64::new(0)));
        let counted = dials.clone();
        tokio::spawn(async move {
            while let Ok(_unanswered) = listener.accept().await {
                counted.fetch_add(1, Ordering::SeqCst);
            }
        });
        let (reader, peer) =
            (World::new(Vec::new()).node(0, Role::Worker), Peer { party: 0, role: Role::Worker });
        let client = Client::<(), ()>::at(&reader, peer, address, Service::Fetch);
        for round in 1..=2 {
            let calls = (0..10).map(|_| client.call(&(), Duration::from_secs(60)));
            assert!(futures::future::join_all(calls).await.iter().all(Result::is_err));
            assert_eq!(dials.load(Ordering::SeqCst), round);
        }
    }

    #[tokio::test]
    async fn a_panic_in_one_call_ends_no_other_on_its_connection() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let world = World::new(vec![listener.local_addr().unwrap().to_string()]);
        let (server, gate) = (world.node(0, Role::Coordinator), Arc::new(tokio::sync::Semaphore::new(0)));
        let opened = gate.clone();
        let wait_or_panic = move |case: u8| {
            assert_ne!(case, 1);
            let opened = opened.clone();
            async move {
                assert_ne!(case, 2);
                opened.acquire().await.is_ok()
            }
        };
        tokio::spawn(async move {
            server.listen(listener, move |_, channel| serve(channel, wait_or_panic.clone())).await
        });

        let client = Client::<u8, bool>::coordinator(&world.node(1, Role::Coordinator), 0, Service::Storage);
        let long = Duration::from_secs(60);
        let panics = async {
            for case in [1, 2] {
                assert!(client.call(&case, long).await.unwrap_err().is_transient());
            }
            gate.add_permits(1);
        };
        assert!(tokio::join!(biased; client.call(&0, long), panics).0.unwrap());
    }

    #[tokio::test]
    async fn a_client_has_few_calls_in_progress() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let world = World::new(vec![listener.local_addr().unwrap().to_string()]);
        let (server, open) = (world.node(0, Role::Coordinator), Arc::new(AtomicU64::new(0)));
        let count_open = move |()| {
            let (others, open) = (open.fetch_add(1, Ordering::Relaxed), open.clone());
            async move {
                tokio::time::sleep(Duration::from_millis(20)).await;
                open.fetch_sub(1, Ordering::Relaxed);
                others
            }
        };
        tokio::spawn(async move {
            server.listen(listener, move |_, channel| serve(channel, count_open.clone())).await
        });

        let client = Endpoint::client(&world.profile(Role::Hospital(1))).unwrap();
        let mut channel = client.connect_coordinator(0, Service::Status).await.unwrap();
        (0..64_u64).for_each(|id| channel.sender.post(&(id, ())));
        for _ in 0..64 {
            assert!(channel.receiver.recv::<(u64, u64)>().await.unwrap().1 < 8);
        }
    }

    /// A list of these takes a byte for each on its way, and 4 KiB in memory.
    type Swelling = Vec<Option<[[u64; 32]; 16]>>;

    #[tokio::test]
    async fn another_party_s_waiting_requests_share_a_bound() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let world = World::new(vec![listener.local_addr().unwrap().to_string()]);
        let server = world.node(0, Role::Coordinator);
        let hang_unless_empty = |list: Swelling| {
            let is_empty = list.is_empty();
            async move {
                if !is_empty {
                    std::future::pending().await
                }
            }
        };
        tokio::spawn(async move {
            server.listen(listener, move |_, channel| serve(channel, hang_unless_empty)).await
        });
        // Gives the connection if the calls are all in progress.
        let park = async |party, calls: u64, len: usize| {
            let caller = world.node(party, Role::Coordinator);
            let mut channel = caller.connect_coordinator(0, Service::Storage).await.unwrap();
            (1..=calls).for_each(|id| channel.sender.post(&(id, vec![None::<()>; len])));
            channel.sender.post(&(0_u64, Swelling::new()));
            channel.receiver.recv::<(u64, ())>().await.ok().map(|_| channel)
        };
        for (calls, len, most) in [(100, 256, 4), (1000, 1, 7)] {
            let mut parked = Vec::new();
            while parked.len() < most {
                // Until the earlier ones have been dropped.
                parked.extend(park(1, calls, len).await);
            }
            assert!(park(1, calls, len).await.is_none());
            assert!(park(2, calls, len).await.is_some());
        }
    }

    #[tokio::test]
    async fn the_answers_to_another_party_take_the_same_room() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let world = World::new(vec![listener.local_addr().unwrap().to_string()]);
        let (server, answer) = (world.node(0, Role::Coordinator), bytes::Bytes::from(vec![0; 1 << 20]));
        let serve_with_little_room = move |_, mut channel: Channel| {
            let answer = answer.clone();
            channel.receiver.decoded = Some(Arc::new(tokio::sync::Semaphore::new(1 << 20)));
            serve(channel, move |len: usize| std::future::ready(answer.slice(..len)))
        };
        tokio::spawn(async move { server.listen(listener, serve_with_little_room).await });
        let client = Client::<usize, bytes::Bytes>::coordinator(
            &world.node(1, Role::Coordinator),
            0,
            Service::Storage,
        );
        for (len, fits) in [(1 << 20, false), (1 << 18, true)] {
            assert_eq!(client.call(&len, Duration::from_secs(60)).await.is_ok(), fits);
        }
    }

    #[tokio::test]
    async fn another_party_s_answer_does_not_swell_without_bound() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let world = World::new(vec![listener.local_addr().unwrap().to_string()]);
        let server = world.node(0, Role::Coordinator);
        let answer = async |len: usize| vec![None::<()>; len];
        tokio::spawn(async move { server.listen(listener, move |_, channel| serve(channel, answer)).await });
        let client =
            Client::<usize, Swelling>::coordinator(&world.node(1, Role::Coordinator), 0, Service::Audit);
        for (len, fits) in [(140_000, false), (1000, true)] {
            assert_eq!(client.call(&len, Duration::from_secs(60)).await.is_ok(), fits);
        }
    }

    #[tokio::test]
    async fn another_party_has_few_large_answers_made_at_once() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let world = World::new(vec![listener.local_addr().unwrap().to_string()]);
        let (server, begun) = (world.node(0, Role::Coordinator), Arc::new(AtomicU64::new(0)));
        let hang_or_count = move |is_large: bool| {
            let begun = begun.clone();
            async move {
                let before = begun.fetch_add(is_large.into(), Ordering::Relaxed);
                if is_large { std::future::pending().await } else { before }
            }
        };
        let serve = move |_, channel| serve_in_turns(channel, |&is_large| is_large, hang_or_count.clone());
        tokio::spawn(async move { server.listen(listener, serve).await });

        let (caller, mut connections) = (world.node(1, Role::Coordinator), Vec::new());
        for _ in 0..4 {
            let mut channel = caller.connect_coordinator(0, Service::Storage).await.unwrap();
            (0..=20u64).for_each(|id| channel.sender.post(&(id, id < 20)));
            let (_, begun) = channel.receiver.recv::<(u64, u64)>().await.unwrap();
            assert!((1..=8).contains(&begun), "{begun}");
            connections.push(channel);
        }
    }
}
