//! The entries of the snapshot log. All of this is public.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_schema::Schema;
use trefoil_wire::OptIn;

use crate::{Dataset, Digest, Folder, Manifest, RecordedSchema};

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
    /// How the name of a [list of patients](Lists::Patients) begins.
    pub const OF_PATIENTS: &str = "withdrawn patients ";
    /// How the name of an [opt-in](BatchExtension::opt_in) begins. The study's name and a space follow.
    pub const OF_OPT_IN: &str = "opted into ";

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
    /// What else its hospital says about it.
    pub extension: BatchExtension,
}

/// The fields that the first form of a [`Batch`] lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchExtension {
    /// The batches of the same hospital that leave in the snapshot in which this one comes.
    pub replaces: Vec<String>,
    /// For each table that has rows, a MAC of its rows and of the batch's name, under the hospital's key. The hospital can
    /// tell from it that it has sent those rows before, and nobody else can tell anything.
    pub table_macs: Vec<Digest>,
    /// With lists, its manifest is that of its schema [with lists](trefoil_schema::Schema::with_lists).
    pub lists: Option<Lists>,
    /// A batch with this has no rows. The hospital is in the study until it withdraws the batch.
    pub opt_in: Option<Box<OptIn>>,
}

/// The secret lists that a batch has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lists {
    /// Beside its rows, the primary keys of rows that leave the hospital's earlier batches.
    Deletions,
    /// Nothing but the patients who have withdrawn. It stays until they are erased everywhere, and is then erased itself.
    Patients,
}

impl Batch {
    /// Whether it is a list of patients who have withdrawn.
    pub fn lists_patients(&self) -> bool {
        self.extension.lists == Some(Lists::Patients)
    }

    /// The batches that it replaces.
    pub fn replaced(&self) -> impl Iterator<Item = BatchName> {
        let own = |name: &String| BatchName { hospital: self.name.hospital, name: name.clone() };
        self.extension.replaces.iter().map(own)
    }

    /// Where its raw shares lie.
    pub fn folder(&self) -> Folder {
        self.name.folder(&self.nonce)
    }
}

/// What makes a snapshot differ from the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Change {
    /// The new batches, in the order in which they were merged.
    pub added: Vec<Batch>,
    /// The batches that their hospitals have taken back.
    pub withdrawn: Vec<BatchName>,
    /// A snapshot that has any of this adds and withdraws nothing.
    pub rewrites: Rewrites,
}

/// Earlier data that is stored anew, under fresh shares, and without the patients who have withdrawn since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewrites {
    /// Raw batches, each with its new datasets.
    pub batches: Vec<(BatchName, Vec<Dataset>)>,
    /// Retained snapshots, each with its number and its new manifest.
    pub snapshots: Vec<(u64, Manifest)>,
    /// The lists of patients that are done with. An earlier snapshot that was not rewritten for them is erased.
    pub completed: Vec<BatchName>,
}

impl Change {
    /// Whether no hospital has sent or withdrawn anything, as in a rewrite.
    pub fn keeps_batches(&self) -> bool {
        self.added.is_empty() && self.withdrawn.is_empty()
    }

    /// The batches that are withdrawn or replaced.
    pub fn removed(&self) -> impl Iterator<Item = BatchName> {
        self.withdrawn.iter().cloned().chain(self.added.iter().flat_map(Batch::replaced))
    }
}

/// An entry of the log: all that a query needs to know about the data that it reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The entry before.
    pub parent: Position,
    /// Seconds since 1970 by the proposer's clock. It is shown to people; nothing depends on it.
    pub time_s: u64,
    /// The batches that came and went.
    pub change: Change,
    /// The timelines, which hold the rows of all batches in the snapshot, and how they are encoded.
    pub manifest: Manifest,
}

impl Snapshot {
    /// The datasets that it names, but for those that hospitals have sent: its timelines, and then its rewrites.
    pub fn datasets_mut(&mut self) -> impl Iterator<Item = &mut Dataset> {
        let Rewrites { batches, snapshots, .. } = &mut self.change.rewrites;
        let rewritten = snapshots.iter_mut().map(|(_, manifest)| &mut manifest.datasets);
        let rewritten = batches.iter_mut().map(|(_, datasets)| datasets).chain(rewritten);
        self.manifest.datasets.iter_mut().chain(rewritten.flatten())
    }

    /// Its own manifest, and those of the snapshots that it rewrites.
    pub fn manifests(&self) -> impl Iterator<Item = &Manifest> {
        [&self.manifest]
            .into_iter()
            .chain(self.change.rewrites.snapshots.iter().map(|(_, manifest)| manifest))
    }

    /// The place of this entry.
    pub fn position(&self) -> Position {
        Position {
            number: self.parent.number.saturating_add(1),
            digest: Digest::of("trefoil snapshot", self),
        }
    }
}

impl Batch {
    /// The batch's tables, which may include lists, given the schema that it is encoded under.
    pub fn tables(&self, recorded: &RecordedSchema) -> Arc<Schema> {
        match self.extension.lists {
            Some(_) => recorded.with_lists(),
            None => recorded.version.schema.clone(),
        }
    }
}
