//! Which files a party needs by its log. A backup copies them, a restore brings them back, and the repair keeps them sound.

use std::collections::BTreeSet;

use crate::{Batch, Dataset, Folder, History, Manifest, SchemaId};

/// How closely the files of a store are looked at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// They are listed, which finds those that are gone.
    Names,
    /// They are read, which finds the damaged ones too.
    Contents,
}

impl History {
    /// All shares that a party needs, if researchers keep the snapshots with these numbers: the newest timelines, which are
    /// replaced soonest; then each kept snapshot in its present form; and the raw batches.
    pub fn needed_datasets(&self, kept: impl IntoIterator<Item = u64>) -> impl Iterator<Item = &Dataset> {
        self.needed_manifests(kept).flat_map(|manifest| &manifest.datasets)
    }

    /// Those that are of no raw batch.
    pub fn needed_timelines(&self, kept: impl IntoIterator<Item = u64>) -> impl Iterator<Item = &Dataset> {
        self.needed_snapshots(kept).flat_map(|manifest| &manifest.datasets)
    }

    /// The stored batches that have any shares, beginning with those that were shared last.
    pub fn latest_sharings(&self) -> impl Iterator<Item = &Batch> {
        let entries = (1..=self.head().number).rev().filter_map(|number| self.snapshot(number));
        let added = entries.flat_map(|snapshot| snapshot.change.added.iter().rev());
        added.filter(|batch| {
            batch.manifest.datasets.iter().any(|it| !it.chunks.is_empty()) && self.is_current(batch.folder())
        })
    }

    /// The schemas of all entries. A party keeps their records for good.
    pub fn schemas(&self) -> BTreeSet<SchemaId> {
        self.after(0).map(|entry| entry.snapshot.manifest.schema).collect()
    }

    /// Those of them without which some of the [needed shares](Self::needed_datasets) cannot be read.
    pub fn needed_schemas(&self, kept: impl IntoIterator<Item = u64>) -> BTreeSet<SchemaId> {
        &self.schemas() & &self.needed_manifests(kept).map(|manifest| manifest.schema).collect()
    }

    fn needed_manifests(&self, kept: impl IntoIterator<Item = u64>) -> impl Iterator<Item = &Manifest> {
        self.needed_snapshots(kept).chain(self.stored_batches().map(|batch| &batch.manifest))
    }

    fn needed_snapshots(&self, kept: impl IntoIterator<Item = u64>) -> impl Iterator<Item = &Manifest> {
        let newest = self.snapshot(self.head().number).map(|snapshot| &*snapshot.manifest);
        let kept =
            kept.into_iter().filter_map(|number| Some(self.snapshot(self.form_of(number)?)?.readable()));
        newest.into_iter().chain(kept)
    }

    /// Whether some entry names objects in `folder`.
    pub fn lists(&self, folder: Folder) -> bool {
        self.datasets_in(folder, 0).next().is_some()
    }
}
