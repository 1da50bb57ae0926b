//! Which objects a party needs. A backup copies them, a restore brings them back, and the repair keeps them sound.

use crate::{Dataset, Folder, History};

impl History {
    /// All that a party needs, if researchers keep the snapshots with these numbers: the newest timelines, which are
    /// replaced soonest; then each kept snapshot in its present form; and the raw batches.
    pub fn needed_datasets(&self, kept: impl IntoIterator<Item = u64>) -> impl Iterator<Item = &Dataset> {
        let newest = self.snapshot(self.head().number).map(|snapshot| &*snapshot.manifest);
        let kept =
            kept.into_iter().filter_map(|number| Some(self.snapshot(self.form_of(number)?)?.readable()));
        let raw = self.stored_batches().map(|batch| &batch.manifest);
        newest.into_iter().chain(kept).chain(raw).flat_map(|manifest| &manifest.datasets)
    }

    /// Whether some entry names objects in `folder`.
    pub fn lists(&self, folder: Folder) -> bool {
        self.datasets_in(folder, 0).next().is_some()
    }
}
