//! Signing keys that were retired at a snapshot which operators have since given up.
//!
//! The network file retires a key by a number. The log then uses that number again, and the key must not come back to life.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_store::catalog::Term;
use trefoil_store::{Merge, Mirrored, StoreError};
use trefoil_wire::{PARTIES, SigningKey, SigningKeys};

const KEY: &str = "cut/keys";

/// Each retirement as the network file had it, and the number at which the log ended after the loss. A file that
/// retires the key at another number overrules it, which is the way back if the lost snapshots turn up.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Retirements(Vec<(SigningKey, u64)>);

impl Merge for Retirements {
    fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort_by_key(|(it, head)| (String::from(it.key), it.last_snapshot, *head));
        self.0.dedup();
    }
}

/// Notes that the snapshots after number `head` are lost.
pub(super) async fn note_loss(
    term: Arc<Term>,
    store: &str,
    keys: &[SigningKeys; PARTIES],
    head: u64,
) -> Result<(), StoreError> {
    let later = keys.iter().flat_map(|keys| &keys.0).filter(|key| key.last_snapshot > Some(head));
    let retirements = Retirements(later.map(|&key| (key, head)).collect());
    Mirrored::open(term, store, KEY).await?.put("", retirements).await
}

/// The network file's `keys`, as they count for this party's log.
pub(super) async fn after_losses(
    term: Arc<Term>,
    store: &str,
    mut keys: [SigningKeys; PARTIES],
) -> Result<[SigningKeys; PARTIES], StoreError> {
    let Retirements(noted) = Mirrored::open(term, store, KEY).await?.get("").unwrap_or_default();
    for key in keys.iter_mut().flat_map(|keys| &mut keys.0) {
        let heads = noted.iter().filter(|(it, _)| it == key).map(|(_, head)| *head);
        key.last_snapshot = heads.min().or(key.last_snapshot);
    }
    Ok(keys)
}
