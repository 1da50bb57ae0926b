//! The snapshots that long queries read, kept in the catalog for the next coordinator.
//!
//! A client submits its query again after a failover, and names the snapshot that it has confirmed. Only this party's own
//! record lets that be one which was replaced long ago, or has a batch that is withdrawn.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::future::join_all;
use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_store::catalog::Term;
use trefoil_store::{Digest, Position, StoreError, decode, encode};
use trefoil_wire::stretched;

use super::Queries;

const KEY: &str = "resumable";
const WRITE_PERIOD: Duration = Duration::from_secs(1);
/// A client that is still there dials again several times a second.
const RETURN_TIMEOUT: Duration = Duration::from_secs(5);

/// By the queries' labels.
pub(super) type Snapshots = BTreeMap<Digest, Position>;

impl Queries {
    /// Reads what the last coordinator left, and pins the snapshots of its queries until their clients have had time to
    /// come back. It must be done before any query is served, and before the ledger runs.
    pub async fn inherit_resumable(&self, term: &Term) -> Result<(), StoreError> {
        *self.inherited.lock() =
            term.catalog().get(KEY).await?.and_then(|it| decode(&it)).unwrap_or_default();
        let mut positions = self.audit.interrupted();
        positions.extend(self.inherited.lock().values());
        // Or a party that stays away, or causes takeovers, could make these pins last for ever.
        let pin_unless_overdue = |position: Position| async move {
            let pinned = self.ledger.pin_again(position)?;
            (!self.ledger.is_erasure_overdue(position.number).await).then_some(pinned)
        };
        let pins = join_all(positions.into_iter().map(pin_unless_overdue)).await;
        let (ledger, mut is_holding) = (Arc::downgrade(&self.ledger), self.is_holding.subscribe());
        tokio::spawn(async move {
            _ = is_holding.wait_for(|is_holding| !is_holding).await;
            while ledger.upgrade().is_some_and(|ledger| !ledger.is_caught_up()) {
                tokio::time::sleep(WRITE_PERIOD).await;
            }
            tokio::time::sleep(stretched(RETURN_TIMEOUT)).await;
            drop(pins);
        });
        Ok(())
    }

    /// Keeps the record true, for ever.
    pub async fn record_resumable(&self, term: &Term) {
        let (started, mut written) = (Instant::now(), self.inherited.lock().clone());
        loop {
            tokio::time::sleep(WRITE_PERIOD).await;
            let open: Vec<_> = self.by_label.lock().values().filter_map(Weak::upgrade).collect();
            let begun = open.into_iter().filter_map(|query| Some((query.snapshot()?, query)));
            let mut snapshots = Snapshots::new();
            for (snapshot, query) in begun {
                self.inherited.lock().remove(&query.label);
                if query.is_patient() && !query.has_ended() {
                    snapshots.insert(query.label, snapshot);
                }
            }
            if started.elapsed() > MAX_OUTAGE {
                self.inherited.lock().clear();
            }
            snapshots.extend(self.inherited.lock().iter());
            if snapshots != written && term.write(&[(KEY, Some(&encode(&snapshots)))]).await.is_ok() {
                written = snapshots;
            }
        }
    }
}
