//! The snapshots that long queries read, kept in the catalog for the next coordinator.
//!
//! A client submits its query again after a failover. On a newer snapshot that would be another job, and all its
//! checkpoints would be of no use. Only this party's own record lets a request have an older snapshot.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::{Duration, Instant};

use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_store::catalog::Term;
use trefoil_store::{Digest, Position, StoreError, decode, encode};

use super::Queries;

const KEY: &str = "resumable";
const WRITE_PERIOD: Duration = Duration::from_secs(1);

/// By the queries' labels.
pub(super) type Snapshots = BTreeMap<Digest, Position>;

impl Queries {
    /// Reads what the last coordinator left. It must be done before any query is served.
    pub async fn inherit_resumable(&self, term: &Term) -> Result<(), StoreError> {
        *self.inherited.lock() =
            term.catalog().get(KEY).await?.and_then(|it| decode(&it)).unwrap_or_default();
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
                if query.progress().has_checkpoints && !query.has_ended() {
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
