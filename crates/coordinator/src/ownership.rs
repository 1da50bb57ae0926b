//! Making sure that a coordinator and its workers use this party's own store and catalog, and no other.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};
use trefoil_protocol::work::Hello;
use trefoil_store::catalog::Catalog;
use trefoil_store::{Owner, Scratch, StoreError, StoreToken};

const PERIOD: Duration = Duration::from_secs(1);
/// A worker that was turned away asks again every [`PERIOD`], so one that has not for this long has gone.
const REFUSAL_STANDS: Duration = Duration::from_secs(10);

/// Repeats a claim until the store or the catalog answers it.
pub(crate) async fn await_answer<F>(claim: impl Fn() -> F) -> Result<(), StoreError>
where
    F: Future<Output = Result<(), StoreError>>,
{
    loop {
        match claim().await {
            Err(error @ (StoreError::Objects(_) | StoreError::Catalog(_))) => {
                tracing::warn!(%error, "waiting for the store or the catalog");
            }
            answer => return answer,
        }
        sleep(PERIOD / 2).await;
    }
}

/// Returns when the catalog's file has been replaced. A standby has no term by which to notice that.
pub(crate) async fn await_replacement(catalog: &dyn Catalog) -> StoreError {
    loop {
        sleep(PERIOD / 2).await;
        if let Err(error @ StoreError::WentBack) = catalog.get("probe").await {
            return error;
        }
    }
}

/// Marks the store again whenever it has been emptied, and tells of a token that has gone or changed. Returns when the
/// store has become another's.
pub(crate) async fn keep_marking(owner: &Owner, scratch: &Scratch, note_replaced: impl Fn()) -> StoreError {
    // What the last look found, unless a token has been written since. So a store that takes none counts only once.
    let mut last: Option<StoreToken> = None;
    loop {
        sleep(PERIOD).await;
        match owner.claim_store().await {
            Err(error @ StoreError::Configuration(_)) => return error,
            Err(_) => continue,
            Ok(()) => {}
        }
        let Ok(token) = scratch.token().await else { continue };
        if last.replace(token).map_or(token.is_none(), |last| last != token) {
            note_replaced();
        }
        if token.is_none() && scratch.renew_token().await.is_ok() {
            last = None;
        }
    }
}

/// Lets only those workers join that have read the token in the coordinator's store.
#[derive(Default)]
pub(crate) struct WorkerCheck {
    /// What the store had when it last answered, so that workers can come back while it is down.
    token: parking_lot::Mutex<StoreToken>,
    refused: parking_lot::Mutex<BTreeMap<SocketAddr, Instant>>,
}

impl WorkerCheck {
    pub(crate) async fn admits(&self, hello: &Hello, scratch: &Scratch) -> bool {
        let is_known = hello.store.is_some() && hello.store == *self.token.lock();
        if !is_known && let Ok(Ok(token)) = timeout(PERIOD, scratch.token()).await {
            *self.token.lock() = token;
        }
        let address = hello.id.socket;
        if is_known || hello.store == *self.token.lock() {
            self.refused.lock().remove(&address);
            return true;
        }
        if self.refused.lock().insert(address, Instant::now()).is_none() {
            tracing::warn!(%address, "a worker does not see this coordinator's store, and gets no work");
        }
        sleep(PERIOD).await;
        false
    }

    /// A sentence for each worker that is being turned away.
    pub(crate) fn obstacles(&self) -> Vec<String> {
        let mut refused = self.refused.lock();
        refused.retain(|_, when| when.elapsed() < REFUSAL_STANDS);
        let sentence = |address| {
            format!(
                "its worker {address} does not see its coordinator's store, and gets no work; give both the same"
            )
        };
        refused.keys().map(sentence).collect()
    }
}

#[cfg(test)]
mod tests {
    use trefoil_node::dev::DevNetwork;
    use trefoil_wire::Policy;

    use super::*;

    #[tokio::test]
    async fn a_running_coordinator_stops_when_another_party_s_store_is_put_in_the_place_of_its_own() {
        let keys = DevNetwork::generate("CREATE TABLE t (a INT)".into(), 1, Policy::Open, 1).unwrap();
        let store = tempfile::tempdir().unwrap();
        let store = store.path().to_str().unwrap();
        let [own, other] = [0, 1].map(|party| Owner::new(party, keys.network.signing_keys(), store).unwrap());
        other.claim_store().await.unwrap();
        let ended = timeout(30 * PERIOD, keep_marking(&own, &Scratch::open(store).unwrap(), || {})).await;
        assert!(matches!(ended, Ok(StoreError::Configuration(_))));
    }
}
