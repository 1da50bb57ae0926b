//! Outputs on their way between the workers of one party. A reader may ask before they exist, and waits.
//!
//! A task of an exchange reads a little from every task before it, so one request names many attempts.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::AttemptName;
use trefoil_protocol::work::{Fault, Lineage};
use trefoil_wire::{Channel, Endpoint, Peer, Role, Service, rpc, stretched};

use crate::attempt::Attempt;
use crate::cuts::Cut;
use crate::inputs::{Fetched, Span};
use crate::link::TIMEOUT;
use crate::{Holdings, Worker};

/// How long a request waits for the coordinator's order to start the attempt that it names.
const START_TIMEOUT: Duration = Duration::from_secs(15);
/// For how long a request that has failed is made again. A try counts with at most [`LONGEST_TRY`], since it may have
/// waited for the outputs before it broke.
const RETRY_TIME: Duration = Duration::from_secs(5);
const LONGEST_TRY: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The most bits of spans in one answer, unless one span is longer.
const BATCH_BITS: usize = 16 << 20;
/// A shorter span counts as so long, which bounds the number of spans in a request.
const LEAST_SPAN_BITS: usize = 256;
/// Answers this long have a connection of their own, so that a query's carries never wait behind a merge's rows.
const BULK_BITS: usize = 1 << 16;

/// Some spans of one attempt's outputs.
pub type Wanted = (AttemptName, Vec<Span>);

/// Where some of a job's outputs are asked for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Holder {
    pub address: SocketAddr,
    pub job: JobId,
    /// Whether the store has them too. The holder is then neither waited for, nor asked again.
    pub is_cache: bool,
}

#[derive(Serialize, Deserialize)]
enum Request {
    Outputs(Vec<Wanted>),
    Lineages(Vec<AttemptName>),
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Outputs(Vec<Fetched>),
    Lineages(Vec<Lineage>),
}

impl Request {
    fn first_name(&self) -> AttemptName {
        match self {
            Request::Outputs(wanted) => wanted[0].0,
            Request::Lineages(names) => names[0],
        }
    }

    fn bits(&self) -> usize {
        let Request::Outputs(wanted) = self else { return 0 };
        wanted.iter().flat_map(|(_, spans)| spans).map(|span| span.len).sum()
    }
}

/// Connections to the party's other workers.
pub struct Siblings {
    endpoint: Endpoint,
    known: Mutex<HashMap<SocketAddr, Arc<Sibling>>>,
}

struct Sibling {
    /// For small answers, and for those of [`BULK_BITS`] or more.
    clients: [rpc::Client<(Holder, Request), Result<Answer, Fault>>; 2],
    forgotten: CancellationToken,
}

impl Siblings {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self { endpoint: endpoint.clone(), known: Mutex::default() }
    }

    /// Fails all calls to the worker at `address`, which may be paused or cut off and never answer.
    pub fn forget(&self, address: SocketAddr) {
        if let Some(sibling) = self.known.lock().remove(&address) {
            sibling.forgotten.cancel();
        }
    }

    /// Whether a call to the worker at `address` waits for its answer.
    pub fn is_called(&self, address: SocketAddr) -> bool {
        self.known.lock().get(&address).is_some_and(|sibling| Arc::strong_count(sibling) > 1)
    }

    /// Only the holder's own word makes an output lost.
    async fn ask(&self, holder: Holder, request: Request) -> Result<Answer, Fault> {
        let connect = || {
            let peer = Peer { party: self.endpoint.party(), role: Role::Worker };
            let client =
                |_| rpc::Client::at(&self.endpoint, peer.clone(), holder.address.to_string(), Service::Fetch);
            Arc::new(Sibling { clients: std::array::from_fn(client), forgotten: CancellationToken::new() })
        };
        let sibling = self.known.lock().entry(holder.address).or_insert_with(connect).clone();
        let (client, name) =
            (&sibling.clients[usize::from(request.bits() >= BULK_BITS)], request.first_name());
        let call = (holder, request);
        let tries = async {
            let mut time_left = if holder.is_cache { Duration::ZERO } else { stretched(RETRY_TIME) };
            loop {
                let began = Instant::now();
                let error = match client.call(&call, TIMEOUT).await {
                    Ok(answer) => return answer,
                    Err(error) => error,
                };
                time_left = (time_left.checked_sub(began.elapsed().min(LONGEST_TRY) + RETRY_PAUSE))
                    .ok_or_else(|| Fault::HolderSilent(name, error.to_string()))?;
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        };
        let answer = sibling.forgotten.run_until_cancelled(tries).await;
        answer.unwrap_or_else(|| Err(Fault::HolderSilent(name, "it has been given up".into())))
    }
}

fn gone(name: AttemptName) -> Fault {
    Fault::InputLost(name, "its worker does not have them".into())
}

fn misfit() -> Fault {
    Fault::broken("a worker's answer does not fit the request")
}

/// Reads spans of some attempts' outputs from their `holder`, which may be this worker. It calls `moved` whenever some
/// have come.
pub async fn outputs(
    worker: &Worker,
    holder: Holder,
    wanted: &[Wanted],
    moved: impl Fn(),
) -> Result<Vec<Fetched>, Fault> {
    if holder.address == worker.fetch_address {
        return own_outputs(worker, holder, wanted, moved).await;
    }
    let read = async |batch: Vec<Wanted>| {
        let names = Vec::from_iter(batch.iter().map(|(name, _)| *name));
        let Answer::Outputs(fetched) = worker.siblings.ask(holder, Request::Outputs(batch)).await? else {
            return Err(misfit());
        };
        moved();
        Ok(names.into_iter().zip(fetched))
    };
    let mut all: Vec<(AttemptName, Fetched)> = Vec::with_capacity(wanted.len());
    for (name, more) in try_join_all(batches(wanted).into_iter().map(read)).await?.into_iter().flatten() {
        match all.last_mut().filter(|(last, _)| *last == name) {
            Some((_, fetched)) if fetched.id == more.id => fetched.spans.extend(more.spans),
            Some(_) => return Err(misfit()),
            None => all.push((name, more)),
        }
    }
    Ok(all.into_iter().map(|(_, fetched)| fetched).collect())
}

/// The same spans in the same order, for one request each.
fn batches(wanted: &[Wanted]) -> Vec<Vec<Wanted>> {
    let (mut batches, mut room) = (Vec::<Vec<Wanted>>::new(), 0);
    for (name, span) in wanted.iter().flat_map(|(name, spans)| spans.iter().map(|span| (*name, *span))) {
        let bits = span.len.max(LEAST_SPAN_BITS);
        if room < bits {
            batches.push(Vec::new());
            room = BATCH_BITS;
        }
        room = room.saturating_sub(bits);
        let batch = batches.last_mut().expect("one has been begun");
        match batch.last_mut().filter(|(last, _)| *last == name) {
            Some((_, spans)) => spans.push(span),
            None => batch.push((name, vec![span])),
        }
    }
    batches
}

/// Waits for the `holder`'s word that some attempts are settled.
pub async fn lineages(worker: &Worker, holder: Holder, names: &[AttemptName]) -> Result<Vec<Lineage>, Fault> {
    if holder.address == worker.fetch_address {
        return own_lineages(worker, holder, names).await;
    }
    match worker.siblings.ask(holder, Request::Lineages(names.to_vec())).await? {
        Answer::Lineages(lineages) => Ok(lineages),
        Answer::Outputs(_) => Err(misfit()),
    }
}

/// Answers the party's other workers for ever.
pub async fn serve(worker: &Arc<Worker>, listener: TcpListener) {
    let own = worker.clone();
    let connection = move |service, channel: Channel| {
        let worker = own.clone();
        let handle = move |(holder, request)| answer(worker.clone(), holder, request);
        async move {
            match service {
                Service::Fetch => rpc::serve(channel, handle).await,
                _ => channel.refuse("this is a worker".into()).await,
            }
        }
    };
    worker.endpoint.listen(listener, connection).await;
}

async fn answer(worker: Arc<Worker>, holder: Holder, request: Request) -> Result<Answer, Fault> {
    match request {
        Request::Outputs(wanted) => own_outputs(&worker, holder, &wanted, || ()).await.map(Answer::Outputs),
        Request::Lineages(names) => own_lineages(&worker, holder, &names).await.map(Answer::Lineages),
    }
}

async fn own_outputs(
    worker: &Worker,
    holder: Holder,
    wanted: &[Wanted],
    moved: impl Fn(),
) -> Result<Vec<Fetched>, Fault> {
    let read = async |(name, spans): &Wanted| {
        let attempt = find(&worker.holdings, &worker.started, holder, *name).await?;
        let computed = attempt.computed().await.ok_or_else(|| gone(*name))?;
        moved();
        let spans = spans.iter().map(|span| Cut::both(&computed.outputs[span.plane], span));
        Ok(Fetched { id: computed.id, flights: computed.flights, spans: spans.collect() })
    };
    try_join_all(wanted.iter().map(read)).await
}

async fn own_lineages(worker: &Worker, holder: Holder, names: &[AttemptName]) -> Result<Vec<Lineage>, Fault> {
    let lineage = async |&name: &AttemptName| {
        find(&worker.holdings, &worker.started, holder, name).await?.lineage().await.ok_or_else(|| gone(name))
    };
    try_join_all(names.iter().map(lineage)).await
}

/// An attempt that is not here may yet be ordered, so that is no word on its outputs.
async fn find(
    holdings: &Mutex<Holdings>,
    started: &Notify,
    holder: Holder,
    name: AttemptName,
) -> Result<Arc<Attempt>, Fault> {
    let appear = async {
        loop {
            let started = started.notified();
            if let Some(attempt) = holdings.lock().attempts.get(&(holder.job, name)) {
                return attempt.clone();
            }
            started.await;
        }
    };
    let timeout = if holder.is_cache { Duration::ZERO } else { stretched(START_TIMEOUT) };
    let unordered = |_| Fault::HolderSilent(name, "it has had no order to make them".into());
    tokio::time::timeout(timeout, appear).await.map_err(unordered)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use trefoil_protocol::schedule::{Placement, WorkerId};
    use trefoil_wire::{Authority, Network, PartyInfo, Policy, PrivateKey, Shaping};

    use super::*;

    /// Two workers of one party.
    fn endpoints() -> [Endpoint; 2] {
        let authorities = std::array::from_fn(Authority::generate);
        let network = Network {
            upload_window: None,
            hospitals: vec![1],
            schema: String::new(),
            capacities: Vec::new(),
            policy: Policy::guarded(11),
            links: Default::default(),
            parties: authorities.each_ref().map(|authority| {
                PartyInfo::new(authority.root().unwrap(), PrivateKey::generate().public(), Vec::new())
            }),
        };
        let credentials = [(); 2].map(|()| authorities[0].enrol_node(Role::Worker).unwrap());
        credentials.map(|credential| Endpoint::node(&network, &credential, Shaping::default()).unwrap())
    }

    /// A reader, and a holder that drops its first so many connections and gives this answer on any later one.
    async fn breaking(connections: usize, answer: fn() -> Result<Answer, Fault>) -> (Siblings, Holder) {
        let ([reader, holder], listener) = (endpoints(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (address, count) = (listener.local_addr().unwrap(), Arc::new(AtomicUsize::new(0)));
        let connection = move |_, mut channel: Channel| {
            let is_sound = count.fetch_add(1, Ordering::SeqCst) >= connections;
            async move {
                match is_sound {
                    true => rpc::serve(channel, |_: (Holder, Request)| async move { answer() }).await,
                    false => _ = channel.receiver.recv::<(u64, (Holder, Request))>().await,
                }
            }
        };
        tokio::spawn(async move { holder.listen(listener, connection).await });
        (Siblings::new(&reader), Holder { address, job: JobId::of("a job", &0), is_cache: false })
    }

    const NAME: AttemptName = AttemptName { task: 0, serial: 0 };

    /// See journal/bugs/B5201.
    #[tokio::test]
    async fn broken_connections_lose_no_outputs() {
        for request in [Request::Outputs(vec![(NAME, Vec::new())]), Request::Lineages(vec![NAME])] {
            let (siblings, holder) = breaking(2, || Ok(Answer::Outputs(Vec::new()))).await;
            assert!(siblings.ask(holder, request).await.is_ok());
        }
    }

    #[tokio::test]
    async fn only_its_holder_can_call_an_output_lost() {
        let request = || Request::Lineages(vec![NAME]);
        let (siblings, holder) = breaking(1, || Err(gone(NAME))).await;
        let cached = siblings.ask(Holder { is_cache: true, ..holder }, request()).await;
        assert!(matches!(cached, Err(Fault::HolderSilent(NAME, _))), "a cache is asked once");
        assert!(matches!(siblings.ask(holder, request()).await, Err(Fault::InputLost(NAME, _))));

        let (siblings, holder) = breaking(usize::MAX, || unreachable!()).await;
        assert!(matches!(siblings.ask(holder, request()).await, Err(Fault::HolderSilent(NAME, _))));
        let (forgotten, ()) =
            tokio::join!(biased; siblings.ask(holder, request()), async { siblings.forget(holder.address) });
        assert!(matches!(forgotten, Err(Fault::HolderSilent(NAME, why)) if why.contains("given up")));
    }

    #[tokio::test(start_paused = true)]
    async fn an_order_that_is_late_loses_no_outputs() {
        let (holdings, started) = (Mutex::<Holdings>::default(), Notify::new());
        let holder =
            Holder { address: ([127, 0, 0, 1], 1).into(), job: JobId::of("a job", &0), is_cache: false };
        let unordered = find(&holdings, &started, holder, NAME).await;
        assert!(matches!(unordered, Err(Fault::HolderSilent(NAME, _))));
        let order = async {
            tokio::time::sleep(Duration::from_secs(10)).await;
            let workers = [WorkerId { run: 0, socket: holder.address }; 3];
            let placement =
                Placement { name: NAME, workers, inputs: Vec::new(), checkpoint: false, cached: false };
            let attempt = Attempt::new(
                holder.job,
                placement,
                Default::default(),
                holdings.lock().permits.of(holder.job),
            );
            holdings.lock().attempts.insert((holder.job, NAME), attempt.into());
            started.notify_waiters();
        };
        assert!(tokio::join!(find(&holdings, &started, holder, NAME), order).0.is_ok());
    }

    #[test]
    fn batches_keep_the_order_of_spans_and_are_bounded() {
        let lens = [vec![5; 100_000], vec![3 * BATCH_BITS], vec![BATCH_BITS / 3; 7], vec![1]];
        let spans = |lens: &Vec<usize>| {
            Vec::from_iter(lens.iter().zip(0..).map(|(&len, plane)| Span { plane, start: 0, len }))
        };
        let wanted = Vec::from_iter(
            lens.iter().zip(0..).map(|(lens, task)| (AttemptName { task, serial: 0 }, spans(lens))),
        );
        let flat = |wanted: &[Wanted]| {
            Vec::from_iter(
                wanted
                    .iter()
                    .flat_map(|(name, spans)| spans.iter().map(|span| (*name, span.plane, span.len))),
            )
        };
        let batches = batches(&wanted);
        assert!(flat(&batches.concat()) == flat(&wanted) && batches.len() == 6);
        for spans in batches.iter().map(|batch| flat(batch)) {
            assert!(
                spans.len() == 1
                    || spans.iter().map(|span| span.2.max(LEAST_SPAN_BITS)).sum::<usize>() <= BATCH_BITS
            );
        }
    }
}
