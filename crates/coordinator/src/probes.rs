//! Small questions, asked every second, that tell a slow link, store or catalog from a slow worker.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use trefoil_protocol::status::{Probe, Probes};
use trefoil_store::catalog::Term;
use trefoil_store::{Scratch, StoreError};
use trefoil_wire::{Endpoint, PARTIES, Service, rpc};

const PERIOD: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(3);
/// The median is of this many, so that one handshake or one hiccup does not show.
const SAMPLES: usize = 5;

/// Keeps `probes` up to date, for ever.
pub async fn keep_probing(probes: &Mutex<Probes>, endpoint: &Endpoint, store: &Scratch, term: &Term) {
    let link = |party| async move {
        let client = rpc::Client::<(), ()>::coordinator(endpoint, party, Service::Ping);
        let ping = || async { client.call(&(), TIMEOUT).await.map_err(|error| error.to_string()) };
        repeat(ping, |probe| probes.lock().links[party] = probe).await
    };
    let list = || async { store.list("probe").await.map(drop).map_err(withheld) };
    tokio::join!(
        join_all((0..PARTIES).filter(|&party| party != endpoint.party()).map(link)),
        repeat(list, |probe| probes.lock().store = probe),
        repeat(|| async { term.confirm().await.map_err(withheld) }, |probe| probes.lock().catalog = probe),
    );
}

/// Every client can read a status, and the error may name the party's inner hosts and paths.
fn withheld(error: StoreError) -> String {
    tracing::warn!(%error, "a probe has failed");
    "it fails, and the coordinator's log says why".into()
}

async fn repeat<F: Future<Output = Result<(), String>>>(ask: impl Fn() -> F, note: impl Fn(Probe)) {
    let mut recent = VecDeque::new();
    loop {
        let began = Instant::now();
        let answer = tokio::time::timeout(TIMEOUT, ask()).await.unwrap_or(Err("no answer in time".into()));
        note(Some(answer.map(|()| {
            recent.push_front(began.elapsed());
            recent.truncate(SAMPLES);
            let mut sorted = Vec::from(recent.clone());
            sorted.sort();
            sorted[(sorted.len() - 1) / 2].as_secs_f64() * 1e3
        })));
        tokio::time::sleep(PERIOD).await;
    }
}
