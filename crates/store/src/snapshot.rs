//! The entries of the snapshot log. All of this is public.

use std::fmt;
use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trefoil_schema::numbered;
use trefoil_schema::numbered::{each, optional};

use crate::{Dataset, Digest, Folder, Manifest, Refresh};

/// A place in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The snapshot's number. Number 0, the default, is the empty network.
    pub number: u64,
    /// The hash of its entry, and so of all entries before it.
    pub digest: Digest,
}

/// What a hospital calls a batch. A name is used once.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchName {
    /// The hospital's number.
    pub hospital: u32,
    /// The name that it chose.
    pub name: String,
}

impl BatchName {
    /// The same for every try at withdrawing this batch.
    pub fn intent_to_withdraw(&self) -> Digest {
        Digest::of("trefoil intent to withdraw", self)
    }

    /// The folder of one try at uploading this batch. No other hospital can name the same one.
    pub fn folder(&self, nonce: &Digest) -> Folder {
        Folder::Upload(Digest::of("trefoil upload folder", &(self, nonce)))
    }
}

impl fmt::Display for BatchName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "batch {:?} of hospital {}", self.name, self.hospital)
    }
}

/// One try at uploading a batch, as its hospital describes it to all three parties.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// Whose it is, and what it is called.
    pub name: BatchName,
    /// A MAC of the rows under the hospital's key: equal for a repeat, and useless for guessing.
    pub content: Digest,
    /// Drawn afresh for each try.
    pub nonce: Digest,
    /// Its raw shares, and how they are encoded.
    pub manifest: Manifest,
    /// MACs of its rows and the nonce, by which the hospital knows a stale export. There may be none.
    pub table_macs: Vec<Digest>,
    /// The name of its hospital's batch whose place it takes. The entry that adds this one withdraws that one.
    pub replaces: Option<String>,
    /// What its shares hold.
    pub kind: BatchKind,
    /// Whether it repeats a lost list of patients that did not stand, and so must not stand either.
    pub spares_later_batches: bool,
    /// The refresh of which it is the rows or the opt-out list.
    pub refresh: Option<Refresh>,
}

numbered!(Batch {
    1: name,
    2: content,
    3: nonce,
    4: manifest,
    5: table_macs,
    6: replaces,
    7: kind,
    8: spares_later_batches,
    9: refresh as optional,
});

/// What the shares of a batch hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatchKind {
    /// Rows and deletions, as the hospital has sent them.
    #[default]
    Rows,
    /// A list of patients who have withdrawn, and nothing else.
    Patients,
    /// Rows and deletions that the parties have shared anew, without some of those patients.
    Rewritten {
        /// The [turn](crate::History::turn_of) of the last list whose patients are gone.
        through: usize,
        /// Where they lie.
        folder: Folder,
    },
}

impl Batch {
    /// A batch of rows that replaces none, and has no MACs of its tables.
    pub fn new(name: BatchName, content: Digest, nonce: Digest, manifest: Manifest) -> Self {
        Self { name, content, nonce, manifest, ..Self::default() }
    }

    /// The batch that it [replaces](Batch::replaces).
    pub fn replaced(&self) -> Option<BatchName> {
        Some(BatchName { hospital: self.name.hospital, name: self.replaces.clone()? })
    }

    /// The same for every try that would have the same effect.
    pub fn intent(&self) -> Digest {
        let refresh = self.refresh.as_ref().map(|it| (it.contents, &it.ends));
        Digest::of("trefoil intent to add", &(&self.name, self.content, &self.replaces, refresh))
    }

    /// Where its raw shares lie.
    pub fn folder(&self) -> Folder {
        match self.kind {
            BatchKind::Rewritten { folder, .. } => folder,
            BatchKind::Rows | BatchKind::Patients => self.name.folder(&self.nonce),
        }
    }
}

/// What makes a snapshot differ from the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Change {
    /// The new batches, in their turn. One whose name the log has already is a new sharing of
    /// the same rows, in the place of one that is lost or has patients who have withdrawn.
    pub added: Vec<Batch>,
    /// The batches that their hospitals have taken back.
    pub withdrawn: Vec<BatchName>,
    /// If there is one, nothing else changes, and this entry's number names the revision.
    pub revision: Option<Revision>,
    /// The stored format whose rules it follows. Before format 4 an entry states that only where it matters, and else has 0.
    pub format: u32,
    /// Whether earlier lists of patients name other rows from here on, and so must be erased again.
    pub rematches: bool,
    /// The [superseded](crate::History::superseded_in) batches whose shares nobody needs any more.
    pub discarded: Vec<BatchName>,
    /// Whether the snapshot has its parent's manifest. The entry then does not repeat that.
    pub keeps_manifest: bool,
}

numbered!(Change {
    1: format,
    2: added as each,
    3: withdrawn,
    4: revision,
    5: rematches,
    6: discarded,
    7: keeps_manifest
});

/// A kept snapshot that is made again, without the patients who have withdrawn since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// The number of that snapshot, which is no revision itself.
    pub of: u64,
    /// Its new timelines.
    pub manifest: Manifest,
}

impl Change {
    /// The stored format from which a new list of patients applies to later batches too.
    pub const STANDING_LISTS_FORMAT: u32 = 3;
    /// The stored format from which entries have numbered fields, and hospitals can refresh.
    pub const NUMBERED_FORMAT: u32 = 4;

    /// Whether its lists of patients apply to later batches too. Neither they nor its withdrawals then
    /// [erase](crate::History::erasure_of) a snapshot that they take no rows from.
    pub fn has_standing_lists(&self) -> bool {
        self.format >= Self::STANDING_LISTS_FORMAT
    }

    /// Whether this one of its new batches is a list of patients that applies to later batches too.
    pub fn makes_stand(&self, batch: &Batch) -> bool {
        self.has_standing_lists() && batch.kind == BatchKind::Patients && !batch.spares_later_batches
    }

    /// Whether some rows of earlier snapshots must be erased.
    pub fn erases(&self) -> bool {
        self.rematches
            || !self.withdrawn.is_empty()
            || self.added.iter().any(|batch| batch.kind == BatchKind::Patients)
    }

    /// Whether the parties have made it by themselves, after patients have withdrawn or a hospital has refreshed.
    pub fn is_upkeep(&self) -> bool {
        self.revision.is_some()
            || !self.discarded.is_empty()
            || self.added.iter().any(|it| matches!(it.kind, BatchKind::Rewritten { .. }))
    }
}

/// An entry of the log: all that a query needs to know about the data that it reads.
#[derive(Clone, Debug, Default, Eq, Deserialize)]
#[serde(remote = "Self")]
pub struct Snapshot {
    /// The entry before.
    pub parent: Position,
    /// When it was signed, in seconds since 1970. An earlier release signed any time that the proposer chose.
    pub time_s: u64,
    /// The batches that came and went.
    pub change: Change,
    /// The timelines, which hold the rows of all batches in the snapshot, and how they are encoded. If the entry
    /// [keeps its parent's](Change::keeps_manifest), it is decoded with an empty one, and [`crate::History`] fills that in.
    pub manifest: Arc<Manifest>,
}

impl Serialize for Snapshot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (parent, time_s, change, manifest) = self.as_signed();
        (parent, time_s, change, manifest.unwrap_or(&Manifest::default())).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Snapshot {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let snapshot = Self::deserialize(deserializer)?;
        if snapshot.change.keeps_manifest && *snapshot.manifest != Manifest::default() {
            return Err(Error::custom("it has a manifest that no signature covers"));
        }
        Ok(snapshot)
    }
}

impl PartialEq for Snapshot {
    fn eq(&self, other: &Self) -> bool {
        self.as_signed() == other.as_signed()
    }
}

impl Snapshot {
    /// The parent's digest covers a manifest that is left out.
    fn as_signed(&self) -> (Position, u64, &Change, Option<&Manifest>) {
        let Self { parent, time_s, change, manifest } = self;
        (*parent, *time_s, change, (!change.keeps_manifest).then_some(manifest))
    }

    /// Gives a decoded snapshot the manifest of its `parent`, if it keeps that.
    pub fn inherit(snapshot: &mut Arc<Self>, parent: &Self) {
        if snapshot.change.keeps_manifest {
            Arc::make_mut(snapshot).manifest = parent.manifest.clone();
        }
    }

    /// What a query on its number reads.
    pub fn readable(&self) -> &Manifest {
        self.change.revision.as_ref().map_or(&*self.manifest, |revision| &revision.manifest)
    }

    /// Its timelines, and then those of its revision.
    pub fn timelines(&self) -> impl Iterator<Item = &Dataset> {
        self.manifest.datasets.iter().chain(self.change.revision.iter().flat_map(|it| &it.manifest.datasets))
    }

    /// The place of this entry.
    pub fn position(&self) -> Position {
        Position {
            number: self.parent.number.saturating_add(1),
            digest: Digest::of("trefoil snapshot", self),
        }
    }
}
