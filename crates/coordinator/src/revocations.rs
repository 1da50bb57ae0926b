//! Keeps what a coordinator learns about revoked keys, so that cutting it off and restarting it forgets nothing.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use trefoil_store::catalog::Term;
use trefoil_store::{Digest, StoreError, decode, encode};
use trefoil_wire::{Endpoint, Revocation};

const PREFIX: &str = "revoked/";
const WRITE_PERIOD: Duration = Duration::from_secs(1);

/// The catalog's keys for the revocations that it has.
pub(crate) struct StoredRevocations(BTreeSet<String>);

impl StoredRevocations {
    /// Tells `endpoint` of them. It must be done before the coordinator listens, or sends any share.
    pub async fn load(term: &Term, endpoint: &Endpoint) -> Result<Self, StoreError> {
        let cells = term.catalog().list(PREFIX).await?;
        let revocations: Vec<Revocation> = cells.iter().filter_map(|(_, bytes)| decode(bytes)).collect();
        let keys = revocations.iter().map(key_of).collect();
        // One at a time, so that a damaged one hides no other.
        revocations.into_iter().for_each(|revocation| endpoint.revocations().learn(vec![revocation]));
        Ok(Self(keys))
    }

    /// Stores what `endpoint` learns, for ever.
    pub async fn keep_storing(mut self, term: &Term, endpoint: &Endpoint) -> Infallible {
        loop {
            for revocation in endpoint.revocations().signed() {
                let key = key_of(&revocation);
                if self.0.contains(&key) {
                    continue;
                }
                if let Err(error) = term.write(&[(&key, Some(&encode(&revocation)))]).await {
                    tracing::warn!(%error, "cannot store a revocation");
                    break;
                }
                self.0.insert(key);
            }
            tokio::time::sleep(WRITE_PERIOD).await;
        }
    }
}

fn key_of(revocation: &Revocation) -> String {
    format!("{PREFIX}{}", Digest::of("trefoil stored revocation", revocation))
}
