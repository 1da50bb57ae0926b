//! Outputs on their way between the workers of one party. A reader may ask before they exist, and waits.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use trefoil_mpc::{AttemptId, Shared};
use trefoil_protocol::job::{JobId, Packed};
use trefoil_protocol::schedule::AttemptName;
use trefoil_protocol::work::{Fault, Lineage};
use trefoil_wire::{Channel, Endpoint, Peer, Role, Service, rpc, stretched};

use crate::Worker;
use crate::attempt::{Attempt, Computed};
use crate::inputs::{Fetched, Span};
use crate::link::TIMEOUT;

/// How long a request waits for the coordinator's order to start the attempt that it names.
const START_TIMEOUT: Duration = Duration::from_secs(5);
/// The most bits of spans in one answer, unless one span is longer.
const BATCH_BITS: usize = 16 << 20;
/// Fewer bits than this are packed without a change of thread.
const INLINE_BITS: usize = 1 << 18;
/// Answers this long have a connection of their own, so that a query's carries never wait behind a merge's rows.
const BULK_BITS: usize = 1 << 16;

#[derive(Serialize, Deserialize)]
struct Request {
    job: JobId,
    name: AttemptName,
    /// `None` asks for the lineage.
    spans: Option<Vec<Span>>,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    /// Both shares of each span in turn.
    Outputs {
        id: AttemptId,
        flights: u32,
        shares: Packed,
    },
    Lineage(Lineage),
    Gone,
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

    async fn ask(&self, holder: SocketAddr, request: Request) -> Result<Answer, Fault> {
        let connect = || {
            let peer = Peer { party: self.endpoint.party(), role: Role::Worker };
            let client =
                |_| rpc::Client::at(&self.endpoint, peer.clone(), holder.to_string(), Service::Fetch);
            Arc::new(Sibling { clients: std::array::from_fn(client), forgotten: CancellationToken::new() })
        };
        let sibling = self.known.lock().entry(holder).or_insert_with(connect).clone();
        let bits: usize = request.spans.iter().flatten().map(|span| span.len).sum();
        let client = &sibling.clients[usize::from(bits >= BULK_BITS)];
        let answer = sibling.forgotten.run_until_cancelled(client.call(&request, TIMEOUT)).await;
        answer
            .ok_or_else(|| gone(request.name))?
            .map_err(|error| Fault::InputLost(request.name, error.to_string()))
    }
}

fn gone(name: AttemptName) -> Fault {
    Fault::InputLost(name, "its worker does not have them".into())
}

/// Reads spans of an attempt's outputs from the worker at `holder`, which may be this one.
pub async fn outputs(
    worker: &Worker,
    holder: SocketAddr,
    job: JobId,
    name: AttemptName,
    spans: &[Span],
) -> Result<Fetched, Fault> {
    if holder == worker.fetch_address {
        let attempt = find(worker, job, name).await.ok_or_else(|| gone(name))?;
        let computed = attempt.computed().await.ok_or_else(|| gone(name))?;
        return Ok(Fetched { id: computed.id, flights: computed.flights, spans: cut(computed, spans) });
    }
    let longest = spans.iter().map(|span| span.len).max().unwrap_or(0);
    let batch = async |spans: &[Span]| {
        let answer = worker.siblings.ask(holder, Request { job, name, spans: Some(spans.to_vec()) }).await?;
        let Answer::Outputs { id, flights, shares } = answer else { return Err(gone(name)) };
        let planes = shares.planes().ok_or_else(|| gone(name))?;
        Ok(Fetched { id, flights, spans: planes.as_chunks().0.iter().cloned().map(Shared::new).collect() })
    };
    let mut batches =
        try_join_all(spans.chunks(BATCH_BITS / (longest + 1) + 1).map(batch)).await?.into_iter();
    let first = batches.next().ok_or_else(|| gone(name))?;
    batches.try_fold(first, |mut all, batch| {
        all.spans.extend(batch.spans);
        if batch.id == all.id { Ok(all) } else { Err(gone(name)) }
    })
}

/// Waits for the word of the worker at `holder` that an attempt is settled.
pub async fn lineage(
    worker: &Worker,
    holder: SocketAddr,
    job: JobId,
    name: AttemptName,
) -> Result<Lineage, Fault> {
    let request = Request { job, name, spans: None };
    let answer = match holder == worker.fetch_address {
        true => answer(worker, request).await,
        false => Some(worker.siblings.ask(holder, request).await?),
    };
    if let Some(Answer::Lineage(lineage)) = answer { Ok(lineage) } else { Err(gone(name)) }
}

/// Answers the party's other workers for ever.
pub async fn serve(worker: &Arc<Worker>, listener: TcpListener) {
    let own = worker.clone();
    let connection = move |service, channel: Channel| {
        let worker = own.clone();
        let handle = move |request| {
            let worker = worker.clone();
            async move { answer(&worker, request).await.unwrap_or(Answer::Gone) }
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

async fn answer(worker: &Worker, request: Request) -> Option<Answer> {
    let attempt = find(worker, request.job, request.name).await?;
    let Some(spans) = request.spans else { return attempt.lineage().await.map(Answer::Lineage) };
    let computed = attempt.computed().await?;
    let (id, flights, bits) =
        (computed.id, computed.flights, spans.iter().map(|span| span.len).sum::<usize>());
    let whole: Vec<_> = spans.iter().map(|span| computed.outputs[span.plane].clone()).collect();
    let pack = move || {
        let pieces: Vec<_> =
            spans.iter().zip(whole).map(|(span, whole)| whole.slice(span.start, span.len)).collect();
        Answer::Outputs { id, flights, shares: Packed::new(pieces.iter().flat_map(Shared::shares)) }
    };
    if bits < INLINE_BITS { Some(pack()) } else { tokio::task::spawn_blocking(pack).await.ok() }
}

fn cut(computed: &Computed, spans: &[Span]) -> Vec<Shared> {
    spans.iter().map(|span| computed.outputs[span.plane].slice(span.start, span.len)).collect()
}

async fn find(worker: &Worker, job: JobId, name: AttemptName) -> Option<Arc<Attempt>> {
    let appear = async {
        loop {
            let started = worker.started.notified();
            if let Some(attempt) = worker.holdings.lock().attempts.get(&(job, name)) {
                return attempt.clone();
            }
            started.await;
        }
    };
    tokio::time::timeout(stretched(START_TIMEOUT), appear).await.ok()
}
