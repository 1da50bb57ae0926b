//! Keeping retired signing keys retired when the log has gone back.
//!
//! The network file retires a key by a number, which such a log uses again. But whatever a party merges now is new, and
//! no key that is retired by now may count on it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_store::catalog::Term;
use trefoil_store::{Merge, Mirrored, StoreError};
use trefoil_wire::{PARTIES, SigningKey, SigningKeys};

use super::Ledger;

const KEY: &str = "signed/retirements";

/// Each retirement as the network file had it, and the lower number that holds instead. A file that retires the key at
/// another number overrules it, which is the way back if the lost snapshots turn up.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Lowered(Vec<(SigningKey, u64)>);

impl Merge for Lowered {
    fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort_by_key(|(it, last)| (String::from(it.key), it.last_snapshot, *last));
        self.0.dedup_by_key(|(it, _)| *it);
    }
}

pub(super) struct Retirements(Mirrored<Lowered>);

impl Retirements {
    pub(super) async fn open(term: Arc<Term>, store: &str) -> Result<Self, StoreError> {
        Mirrored::open(term, store, KEY).await.map(Self)
    }
}

impl Ledger {
    /// Before this party merges onto snapshot `head`: ends every retired key there at the latest.
    pub(super) async fn lower_retirements(&self, head: u64) -> Result<(), StoreError> {
        let keys = self.endpoint().network().signing_keys().into_iter().flat_map(|keys| keys.0);
        let lowered: Vec<_> =
            keys.filter(|key| key.last_snapshot > Some(head)).map(|key| (key, head)).collect();
        if lowered.is_empty() { Ok(()) } else { self.retirements.0.put("", Lowered(lowered)).await }
    }

    /// The keys by which this party judges the signatures that it gets from the others.
    pub(super) fn signing_keys(&self) -> [SigningKeys; PARTIES] {
        let Lowered(lowered) = self.retirements.0.get("").unwrap_or_default();
        let mut keys = self.endpoint().network().signing_keys();
        for key in keys.iter_mut().flat_map(|keys| &mut keys.0) {
            key.last_snapshot = lowered.iter().find(|(it, _)| it == key).map(|it| it.1).or(key.last_snapshot);
        }
        keys
    }
}
