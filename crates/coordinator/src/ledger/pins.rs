//! Snapshots that queries are reading, and that must not be deleted under them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use trefoil_ingest::dataset_planes;
use trefoil_schema::Sizes;
use trefoil_store::upload::Failure;
use trefoil_store::{ChunkSize, Dataset, Folder, History, Position};

use super::Ledger;

/// A snapshot. No party deletes it, or any later one, while this lives.
#[derive(Clone)]
pub struct Pinned {
    /// Its number and digest.
    pub position: Position,
    /// Its public sizes.
    pub sizes: Sizes,
    /// The timeline of each table group.
    pub timelines: Vec<Dataset>,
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
        Ok(self.pin_in(&history, position))
    }

    /// Pins the snapshot on which an earlier coordinator admitted a query, unless this catalog lacks it.
    pub(crate) fn pin_again(&self, position: Position) -> Option<Pinned> {
        let history = self.log.history();
        history.contains(position).then(|| self.pin_in(&history, position))
    }

    /// The oldest snapshot that a query at this party reads, or can still come to read.
    pub(super) fn oldest_in_use(&self) -> u64 {
        // The head cannot move while it is borrowed, so no pin can slip in below the answer.
        let history = self.log.history();
        let mut pins = self.pins.0.lock();
        pins.retain(|_, pin| pin.strong_count() > 0);
        pins.keys().next().copied().unwrap_or(history.head().number)
    }

    /// Whether a release that stored other planes made some timeline of the snapshot. No query may read it.
    ///
    /// The log records only how many planes there are. So a release that moves a plane must change their number.
    pub(crate) fn is_outdated(&self, snapshot: &Pinned) -> bool {
        snapshot.timelines.iter().enumerate().any(|(table_group, timeline)| {
            !timeline.chunks.is_empty()
                && timeline.size.planes != dataset_planes(&self.parts.schema, &snapshot.sizes, table_group)
        })
    }

    fn pin_in(&self, history: &History, position: Position) -> Pinned {
        let schema = &self.parts.schema;
        let (sizes, timelines) = match history.snapshot(position.number) {
            Some(snapshot) => (Sizes::new(schema, snapshot.table_rows.clone()), snapshot.timelines.clone()),
            None => (Sizes::empty(schema), vec![no_rows(); schema.table_groups.len()]),
        };
        Pinned { position, sizes, timelines, _pin: self.pins.pin(position.number) }
    }
}

/// The timeline of a table group that has no rows.
pub(super) fn no_rows() -> Dataset {
    let folder = Folder::Timelines { snapshot: 0, nonce: 0 };
    Dataset { folder, size: ChunkSize { planes: 0, rows: 0 }, chunks: Vec::new() }
}
