//! Filling an empty store and an empty catalog from a backup. Nothing is deleted, and the backup is not changed.

use std::ops::RangeInclusive;

use futures::{StreamExt, TryStreamExt};

use super::{
    BackupError, COPIES_AT_ONCE, Copied, Disks, INDEX, Index, Inventory, Named, Runs, copy_objects,
    folder_in_use, part_name,
};
use crate::bucket::Bucket;
use crate::catalog::{Catalog, fit_in_one_write};
use crate::log_copy::Shelf;
use crate::{History, LogCopy, ObjectId, Owner, Shares, StoreError};

/// A store and a catalog that have all of a backup. No coordinator starts on them before [`Restored::finish`].
#[must_use]
pub struct Restored {
    /// They have all that the party had confirmed by this time, in seconds since 1970.
    pub taken_s: u64,
    /// The number of their newest snapshot.
    pub snapshot: u64,
    /// Whether the backup has later snapshots.
    pub is_cut_short: bool,
    /// See [`super::Scope::note`].
    pub note: Vec<u8>,
    /// How many share objects were damaged in the backup. Each has another holder.
    pub damaged: usize,
    /// The snapshots of which the backup has every batch.
    pub restorable: Vec<RangeInclusive<u64>>,
    /// Whether an earlier run has done it all, so that nothing may be written now.
    pub was_finished: bool,
    owner: Owner,
    attempt: String,
}

impl Restored {
    /// Lets a coordinator start.
    pub async fn finish(self) -> Result<(), StoreError> {
        self.owner.end_restore(&self.attempt).await
    }
}

/// Restores the backup at `location`, without the snapshots after number `up_to`.
pub async fn restore(disks: &Disks<'_>, location: &str, up_to: Option<u64>) -> Result<Restored, BackupError> {
    let (runs, run) = open(disks, location).await?;
    let mut index: Index = runs.read(&run, INDEX).await?;
    let is_cut_short = up_to.is_some_and(|last| last < index.head().number);
    let (mut history, mut taken_s) = (History::default(), index.taken_s);
    for entry in index.log.drain(..) {
        match up_to {
            Some(last) if entry.snapshot.parent.number >= last => {
                taken_s = taken_s.min(entry.snapshot.time_s)
            }
            _ => history.push(entry),
        }
    }

    let (owner, store) = (disks.owner_of(disks.store)?, Bucket::open(disks.store, true)?);
    let attempt = format!("{run}-{}", history.head().number);
    let inventory = Inventory::new(&history, disks.party, &index.objects);
    let (was_finished, mut damaged) = (owner.unused_restore().await?.as_ref() == Some(&attempt), 0);
    if was_finished {
        owner.require_marks(disks.catalog).await?;
    } else {
        if !owner.is_restoring(&attempt).await? {
            check_empty(&store, disks.catalog).await?;
        }
        store.refuse_versions("store").await?;
        owner.begin_restore(&attempt).await?;
        owner.claim_catalog(disks.catalog).await?;
        damaged = fill(disks, &store, (&runs, &run), &index, &history).await?;
        inventory.publish(disks.catalog, &history).await?;
    }
    let (snapshot, restorable) = (history.head().number, inventory.restorable(&history));
    Ok(Restored {
        taken_s,
        snapshot,
        is_cut_short,
        note: index.note,
        damaged,
        restorable,
        was_finished,
        owner,
        attempt,
    })
}

/// Returns how many share objects are damaged in the backup.
async fn fill(
    disks: &Disks<'_>,
    store: &Bucket,
    (runs, run): (&Runs, &str),
    index: &Index,
    history: &History,
) -> Result<usize, BackupError> {
    let is_current = |id: &ObjectId| history.lists(id.folder) && history.end_of(id.folder).is_none();
    let objects = Vec::from_iter(index.objects.iter().copied().filter(is_current));
    let (wanted, mut copied) = (objects.len(), Copied::default());
    copy_objects(&Shares(runs.0.clone()), &Shares(store.clone()), objects, &mut copied).await?;
    for number in 0..index.parts {
        let files: Named = runs.read(run, &part_name(number)).await?;
        in_parallel(files, async |(name, bytes)| store.put_checked(&name.into(), bytes).await).await?;
    }
    let copy = LogCopy::open(disks.store)?;
    in_parallel(history.after(0), async |entry| copy.put(Shelf::Entries, entry).await).await?;
    write_cells(disks.catalog, &index.cells).await?;
    Ok(wanted - copied.sound.len())
}

/// This party's backup at `location`, and its newest run.
async fn open(disks: &Disks<'_>, location: &str) -> Result<(Runs, String), BackupError> {
    let none = || BackupError::Refused("there is no finished backup at this location".into());
    // Opening a folder would make it.
    let exists = crate::location::store_url(location)?.is_some() || std::path::Path::new(location).is_dir();
    if !exists || !disks.owner_of(location)?.is_own_backup().await? {
        return Err(none());
    }
    let runs = Runs(Bucket::open(location, true)?);
    let run = runs.newest_finished().await?.ok_or_else(none)?;
    Ok((runs, run))
}

async fn check_empty(store: &Bucket, catalog: &dyn Catalog) -> Result<(), BackupError> {
    let found = match (folder_in_use(store).await?, catalog.list("").await?.first()) {
        (Some(folder), _) => format!("the store has a folder `{folder}`"),
        (None, Some((key, _))) => format!("the catalog has a key `{key}`"),
        (None, None) => return Ok(()),
    };
    Err(BackupError::Refused(format!(
        "{found}, and a restore overwrites nothing. Stop this party's nodes, and give it an empty store and an empty catalog"
    )))
}

/// A cell that is there already was written by an interrupted restore, together with the others of its write.
async fn write_cells(catalog: &dyn Catalog, mut cells: &[(String, Vec<u8>)]) -> Result<(), StoreError> {
    while !cells.is_empty() {
        let (some, rest) = cells.split_at(fit_in_one_write(cells.iter().map(|(_, value)| value.len())));
        let absent = Vec::from_iter(some.iter().map(|(key, _)| (&key[..], None)));
        let writes = Vec::from_iter(some.iter().map(|(key, value)| (&key[..], Some(&value[..]))));
        catalog.swap(&absent, &writes).await?;
        cells = rest;
    }
    Ok(())
}

async fn in_parallel<T>(
    items: impl IntoIterator<Item = T>,
    write: impl AsyncFn(T) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    futures::stream::iter(items).map(|item| write(item)).buffer_unordered(COPIES_AT_ONCE).try_collect().await
}
