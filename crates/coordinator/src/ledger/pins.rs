//! Snapshots that queries are reading, and that must not be deleted under them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use trefoil_store::upload::Failure;
use trefoil_store::{History, Manifest, Position};

use super::Ledger;

/// A snapshot. No party deletes it, or any later one, while this lives.
#[derive(Clone)]
pub struct Pinned {
    /// Its number and digest.
    pub position: Position,
    /// Its timelines, and how to read them.
    pub manifest: Manifest,
    _pin: Arc<()>,
}

#[derive(Default)]
pub(super) struct Pins(Mutex<BTreeMap<u64, Weak<()>>>);

impl Pins {
    fn pin(&self, number: u64) -> Arc<()> {
        let mut pins = self.0.lock();
        let pin = pins.get(&number).and_then(Weak::upgrade).unwrap_or_default();
        pins.insert(number, Arc::downgrade(&pin));
        pin
    }
}

impl Ledger {
    /// Pins the newest snapshot that this party has. Another party may have a newer one.
    pub async fn pin_newest(&self) -> Result<Pinned, Failure> {
        self.await_caught_up().await?;
        Ok(self.newest_known())
    }

    /// As [`Ledger::pin_newest`], but perhaps from an old disk. Good for a report, and not for an answer.
    pub(crate) fn newest_known(&self) -> Pinned {
        let history = self.log.history();
        self.pin_in(&history, history.head())
    }

    /// Pins the snapshot with this number, which the caller knows to be pinned somewhere or newest.
    pub async fn pin(self: &Arc<Self>, number: u64) -> Result<Pinned, Failure> {
        self.await_caught_up().await?;
        if self.log.history().head().number < number {
            self.level_with_peers().await?;
        }
        let history = self.log.history();
        let position = history.position(number);
        let position =
            position.ok_or_else(|| Failure::Unavailable(format!("there is no snapshot {number}")))?;
        if let Some(batch) = history.withdrawn_from(number) {
            // Or another party could put off its erasure, by asking for work on it.
            return Err(Failure::Unavailable(format!("snapshot {number} has {batch}, which was withdrawn")));
        }
        Ok(self.pin_in(&history, position))
    }

    /// Pins the snapshot on which an earlier coordinator admitted a query, unless this catalog lacks it or a
    /// batch of it has been withdrawn.
    pub(crate) fn pin_again(&self, position: Position) -> Option<Pinned> {
        let history = self.log.history();
        let is_readable = history.contains(position) && history.withdrawn_from(position.number).is_none();
        is_readable.then(|| self.pin_in(&history, position))
    }

    /// The oldest snapshot that a query at this party reads, or can still come to read.
    pub(super) fn oldest_in_use(&self) -> u64 {
        // The head cannot move while it is borrowed, so no pin can slip in below the answer.
        let history = self.log.history();
        let mut pins = self.pins.0.lock();
        pins.retain(|_, pin| pin.strong_count() > 0);
        pins.keys().next().copied().unwrap_or(history.head().number)
    }

    fn pin_in(&self, history: &History, position: Position) -> Pinned {
        let manifest = match history.snapshot(position.number) {
            Some(snapshot) => snapshot.manifest.clone(),
            None => self.parts.schemas.empty_manifest(),
        };
        Pinned { position, manifest, _pin: self.pins.pin(position.number) }
    }
}
