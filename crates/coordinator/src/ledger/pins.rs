//! Snapshots that queries are reading, and that must not be deleted under them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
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
    /// The number of the snapshot that wrote those: its own, or that of a rewrite.
    pub written_in: u64,
    _pin: Arc<()>,
}

/// A snapshot with one set of its shares. A retained one keeps its position when it is rewritten.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub position: Position,
    /// As in [`Pinned`].
    pub written_in: u64,
}

impl Pinned {
    pub(crate) fn revision(&self) -> Revision {
        Revision { position: self.position, written_in: self.written_in }
    }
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
        Ok(self.pin_in(&history, position))
    }

    /// Pins the shares on which an earlier coordinator admitted a query, unless this catalog lacks them, or
    /// they have a batch or a patient that has been withdrawn.
    pub(crate) fn pin_again(&self, revision: Revision) -> Option<Pinned> {
        let pinned = self.pin_for_detached(revision)?;
        let history = self.log.history();
        let is_readable = history.withdrawn_from(revision.position.number).is_none()
            && !history.has_list_after(revision.written_in);
        is_readable.then_some(pinned)
    }

    /// Pins the shares that a detached query reads, unless this catalog lacks them. The query began before any
    /// withdrawal or rewrite that has come since, and the other parties go on reading those.
    pub(crate) fn pin_for_detached(&self, Revision { position, written_in }: Revision) -> Option<Pinned> {
        let history = self.log.history();
        if position == Position::default() {
            return Some(self.pin_in(&history, position));
        }
        if !history.contains(position) {
            return None;
        }
        let manifest = history.manifest_as_written(position.number, written_in)?.clone();
        Some(Pinned { position, manifest, written_in, _pin: self.pins.pin(written_in) })
    }

    /// The shares that the snapshot at this position has now.
    pub(crate) fn latest_revision(&self, position: Position) -> Revision {
        let written_in = self.log.history().manifest(position.number).map_or(0, |(written_in, _)| written_in);
        Revision { position, written_in }
    }

    /// If those shares were written without some patients: the last snapshot that withdrew any of them.
    pub(crate) async fn changed_by(&self, revision: Revision) -> Result<Option<u64>, Failure> {
        if revision.written_in > self.log.history().head().number {
            self.await_caught_up().await?;
        }
        Ok(self.log.history().last_changed_by(revision.position.number, revision.written_in))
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
        let (written_in, manifest) = match history.manifest(position.number) {
            Some((written_in, manifest)) => (written_in, manifest.clone()),
            None => (0, self.parts.schemas.empty_manifest()),
        };
        Pinned { position, manifest, written_in, _pin: self.pins.pin(written_in) }
    }
}
