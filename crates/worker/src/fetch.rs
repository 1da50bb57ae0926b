//! Outputs on their way between the workers of one party. A reader may ask before they exist, and waits.
//!
//! A task of an exchange reads a little from every task before it, so one request names many attempts.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::AttemptName;
use trefoil_protocol::work::{Fault, Lineage};
use trefoil_wire::{Channel, Endpoint, Peer, Role, Service, rpc, stretched};

use crate::Worker;
use crate::attempt::Attempt;
use crate::cuts::Cut;
use crate::inputs::{Fetched, Span};
use crate::link::TIMEOUT;

/// How long a request waits for the coordinator's order to start the attempt that it names.
const START_TIMEOUT: Duration = Duration::from_secs(5);
/// The most bits of spans in one answer, unless one span is longer.
const BATCH_BITS: usize = 16 << 20;
/// A shorter span counts as so long, which bounds the number of spans in a request.
const LEAST_SPAN_BITS: usize = 256;
/// Answers this long have a connection of their own, so that a query's carries never wait behind a merge's rows.
const BULK_BITS: usize = 1 << 16;

/// Some spans of one attempt's outputs.
pub type Wanted = (AttemptName, Vec<Span>);

#[derive(Serialize, Deserialize)]
enum Request {
    Outputs(JobId, Vec<Wanted>),
    Lineages(JobId, Vec<AttemptName>),
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Outputs(Vec<Fetched>),
    Lineages(Vec<Lineage>),
    /// An attempt whose outputs the worker does not have.
    Gone(AttemptName),
}

impl Request {
    fn first_name(&self) -> AttemptName {
        match self {
            Request::Outputs(_, wanted) => wanted[0].0,
            Request::Lineages(_, names) => names[0],
        }
    }

    fn bits(&self) -> usize {
        let Request::Outputs(_, wanted) = self else { return 0 };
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
    clients: [rpc::Client<Request, Answer>; 2],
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

    async fn ask(&self, holder: SocketAddr, request: &Request) -> Result<Answer, Fault> {
        let connect = || {
            let peer = Peer { party: self.endpoint.party(), role: Role::Worker };
            let client =
                |_| rpc::Client::at(&self.endpoint, peer.clone(), holder.to_string(), Service::Fetch);
            Arc::new(Sibling { clients: std::array::from_fn(client), forgotten: CancellationToken::new() })
        };
        let sibling = self.known.lock().entry(holder).or_insert_with(connect).clone();
        let (client, name) =
            (&sibling.clients[usize::from(request.bits() >= BULK_BITS)], request.first_name());
        match sibling.forgotten.run_until_cancelled(client.call(request, TIMEOUT)).await {
            None => Err(gone(name)),
            Some(Ok(Answer::Gone(name))) => Err(gone(name)),
            Some(answer) => answer.map_err(|error| Fault::InputLost(name, error.to_string())),
        }
    }
}

fn gone(name: AttemptName) -> Fault {
    Fault::InputLost(name, "its worker does not have them".into())
}

/// Reads spans of some attempts' outputs from the worker at `holder`, which may be this one. It calls `moved` whenever
/// some have come.
pub async fn outputs(
    worker: &Worker,
    holder: SocketAddr,
    job: JobId,
    wanted: &[Wanted],
    moved: impl Fn(),
) -> Result<Vec<Fetched>, Fault> {
    if holder == worker.fetch_address {
        return own_outputs(worker, job, wanted, moved).await.map_err(gone);
    }
    let read = async |batch: Vec<Wanted>| {
        let names = Vec::from_iter(batch.iter().map(|(name, _)| *name));
        let Answer::Outputs(fetched) = worker.siblings.ask(holder, &Request::Outputs(job, batch)).await?
        else {
            return Err(gone(names[0]));
        };
        moved();
        Ok(names.into_iter().zip(fetched))
    };
    let mut all: Vec<(AttemptName, Fetched)> = Vec::with_capacity(wanted.len());
    for (name, more) in try_join_all(batches(wanted).into_iter().map(read)).await?.into_iter().flatten() {
        match all.last_mut().filter(|(last, _)| *last == name) {
            Some((_, fetched)) if fetched.id == more.id => fetched.spans.extend(more.spans),
            Some(_) => return Err(gone(name)),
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

/// Waits for the word of the worker at `holder` that some attempts are settled.
pub async fn lineages(
    worker: &Worker,
    holder: SocketAddr,
    job: JobId,
    names: &[AttemptName],
) -> Result<Vec<Lineage>, Fault> {
    if holder == worker.fetch_address {
        return own_lineages(worker, job, names).await.map_err(gone);
    }
    match worker.siblings.ask(holder, &Request::Lineages(job, names.to_vec())).await? {
        Answer::Lineages(lineages) => Ok(lineages),
        _ => Err(gone(names[0])),
    }
}

/// Answers the party's other workers for ever.
pub async fn serve(worker: &Arc<Worker>, listener: TcpListener) {
    let own = worker.clone();
    let connection = move |service, channel: Channel| {
        let worker = own.clone();
        let handle = move |request| {
            let worker = worker.clone();
            async move { answer(&worker, request).await.unwrap_or_else(Answer::Gone) }
        };
        async move {
            match service {
                Service::Fetch => rpc::serve(channel, handle).await,
                _ => channel.refuse("this is a worker".into()).await,
            }
        }
    };
    worker.endpoint.listen(listener, connection).await;
}

async fn answer(worker: &Worker, request: Request) -> Result<Answer, AttemptName> {
    match request {
        Request::Outputs(job, wanted) => own_outputs(worker, job, &wanted, || ()).await.map(Answer::Outputs),
        Request::Lineages(job, names) => own_lineages(worker, job, &names).await.map(Answer::Lineages),
    }
}

async fn own_outputs(
    worker: &Worker,
    job: JobId,
    wanted: &[Wanted],
    moved: impl Fn(),
) -> Result<Vec<Fetched>, AttemptName> {
    let read = async |(name, spans): &Wanted| {
        let attempt = find(worker, job, *name).await?;
        let computed = attempt.computed().await.ok_or(*name)?;
        moved();
        let spans = spans.iter().map(|span| Cut::both(&computed.outputs[span.plane], span));
        Ok(Fetched { id: computed.id, flights: computed.flights, spans: spans.collect() })
    };
    try_join_all(wanted.iter().map(read)).await
}

async fn own_lineages(
    worker: &Worker,
    job: JobId,
    names: &[AttemptName],
) -> Result<Vec<Lineage>, AttemptName> {
    let lineage = async |&name: &AttemptName| find(worker, job, name).await?.lineage().await.ok_or(name);
    try_join_all(names.iter().map(lineage)).await
}

async fn find(worker: &Worker, job: JobId, name: AttemptName) -> Result<Arc<Attempt>, AttemptName> {
    let appear = async {
        loop {
            let started = worker.started.notified();
            if let Some(attempt) = worker.holdings.lock().attempts.get(&(job, name)) {
                return attempt.clone();
            }
            started.await;
        }
    };
    tokio::time::timeout(stretched(START_TIMEOUT), appear).await.map_err(|_| name)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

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

    /// See journal/bugs/B5201. The holder drops its first connection, and answers on any later one.
    #[tokio::test]
    #[should_panic(expected = "sound outputs are called lost")]
    async fn known_issue_one_broken_connection_loses_the_outputs_that_it_asked_for() {
        let ([reader, holder], listener) = (endpoints(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (address, has_broken) = (listener.local_addr().unwrap(), Arc::new(AtomicBool::new(false)));
        let broken = has_broken.clone();
        let connection = move |_, mut channel: Channel| {
            let is_sound = broken.swap(true, Ordering::SeqCst);
            async move {
                match is_sound {
                    true => rpc::serve(channel, |_: Request| async { Answer::Outputs(Vec::new()) }).await,
                    false => _ = channel.receiver.recv::<(u64, Request)>().await,
                }
            }
        };
        tokio::spawn(async move { holder.listen(listener, connection).await });
        let wanted = vec![(AttemptName { task: 0, serial: 0 }, Vec::new())];
        let request = Request::Outputs(JobId::of("a job", &0), wanted);
        let siblings = Siblings::new(&reader);
        let first = siblings.ask(address, &request).await;
        assert!(has_broken.load(Ordering::SeqCst) && siblings.ask(address, &request).await.is_ok());
        assert!(!matches!(first, Err(Fault::InputLost(..))), "sound outputs are called lost");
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
