//! Each party's disks have a random *lineage*, which lasts while they have forgotten nothing that the party has confirmed.
//! A party notes the other two's, so its backup has them. An image of a disk has its lineage too, so only a coordinator
//! that has run since it was last caught up with the restored party is a *witness*. Two witnesses that still have their
//! lineages can tell it all that has happened since its backup. Otherwise only its operator can let it answer again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_store::catalog::{Catalog, Term};
use trefoil_store::{Digest, Merge, Mirrored, StoreError, Versioned};
use trefoil_wire::random_bytes;

use super::{Awaited, KEY};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineages {
    pub(super) own: Digest,
    /// Of the next party, and of the one after it.
    pub(super) peers: [Option<Digest>; 2],
}

impl Lineages {
    pub(super) fn new() -> Self {
        Self { own: Digest(random_bytes()), peers: [None; 2] }
    }

    /// What keeps the gap of a party with these lineages open, when the other two have `told` it this.
    pub(super) fn awaited(&self, told: [Option<Testimony>; 2], is_caught_up: bool) -> Option<Awaited> {
        let has_lost =
            |at: usize| told[at].is_some_and(|it| it.lineage.is_none() || it.lineage != self.peers[at]);
        if has_lost(0) || has_lost(1) {
            Some(Awaited::OperatorAfterLoss)
        } else if told.iter().flatten().any(|it| !it.witnessed.as_flattened().contains(&Some(self.own))) {
            Some(Awaited::OperatorAfterRestart)
        } else {
            (!is_caught_up || told.iter().any(Option::is_none)).then_some(Awaited::Witnesses)
        }
    }
}

/// The time of which a restored party knows nothing, in seconds since 1970.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    /// When the backup was taken.
    pub from_s: u64,
    /// When it was restored.
    pub until_s: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(super) lineages: Versioned<Lineages>,
    /// One for each restore, under a random name.
    gaps: BTreeMap<Digest, Gap>,
    pub(super) closed: BTreeSet<Digest>,
}

impl Merge for Record {
    fn merge(&mut self, other: Self) {
        self.lineages.merge(other.lineages);
        self.gaps.extend(other.gaps);
        self.closed.extend(other.closed);
    }
}

impl Record {
    pub(super) fn new() -> Self {
        Self {
            lineages: Versioned::after(None, Lineages::new()),
            gaps: BTreeMap::new(),
            closed: BTreeSet::new(),
        }
    }

    /// Reads it beside a running coordinator.
    pub async fn read(catalog: &dyn Catalog, store: &str) -> Result<Option<Self>, StoreError> {
        Ok(Mirrored::<Self>::peek(catalog, store, KEY).await?.remove(""))
    }

    /// Gives restored disks the record that their backup has, with one more gap.
    pub async fn restore(
        backed_up: Option<Self>,
        gap: Gap,
        term: Arc<Term>,
        store: &str,
    ) -> Result<(), StoreError> {
        let mut record = backed_up.unwrap_or_else(Self::new);
        record.gaps.insert(Digest(random_bytes()), gap);
        Mirrored::open(term, store, KEY).await?.put("", record).await
    }

    /// Spans all the gaps that are not closed.
    pub fn open_gap(&self) -> Option<Gap> {
        let open = self.gaps.iter().filter(|(name, _)| !self.closed.contains(name)).map(|(_, gap)| *gap);
        open.reduce(|a, b| Gap { from_s: a.from_s.min(b.from_s), until_s: a.until_s.max(b.until_s) })
    }

    /// When this party was last restored, or 0.
    pub(super) fn last_restore_s(&self) -> u64 {
        self.gaps.values().map(|gap| gap.until_s).max().unwrap_or(0)
    }

    /// Their names are random, so no statement from before a restore has them all.
    pub fn open_restores(&self) -> BTreeSet<Digest> {
        self.gaps.keys().filter(|name| !self.closed.contains(name)).copied().collect()
    }
}

/// The latest lineages of each other party, the newest first. A party may be started on empty disks before it is restored.
pub(super) type Witnessed = [[Option<Digest>; 4]; 2];

/// What one party tells another.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Testimony {
    /// Its own, unless it has a gap.
    pub(super) lineage: Option<Digest>,
    /// Those that this process has seen while it was caught up.
    pub(super) witnessed: Witnessed,
}
