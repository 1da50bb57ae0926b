//! Copies of a party's store and catalog, taken while it runs. See `docs/operators.md`.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::bucket::Bucket;
use crate::catalog::Catalog;
use crate::{Files, Location, StoreError, decode, encode};

const FILES_AT_ONCE: usize = 4;
/// Uploads may never pause for the length of a pass. The last is then kept as it is.
const MAX_PASSES: usize = 5;
/// What can be made again, and is not worth a copy.
const DISPOSABLE: [&str; 3] = ["scratch", "probe", "tables"];
/// What never changes under its name. All else is small.
const IMMUTABLE: [&str; 3] = ["uploads", "timelines", "log"];
const LOG: &str = "log/";
const DUMP: &str = "cells";

/// What a backup has.
#[derive(Clone, Copy, Debug)]
pub struct BackupReport {
    /// The number of its newest snapshot.
    pub snapshot: u64,
    /// Whether no snapshot came during the last pass. If one did, some shares may be missing, and can be had only from
    /// the other parties.
    pub is_whole: bool,
}

/// Brings the copy at `to` up to date, and deletes from it what the store no longer has. The files stay encrypted.
pub async fn back_up(store: &Location, catalog: &dyn Catalog, to: &str) -> Result<BackupReport, StoreError> {
    let copy = Location { address: to.to_owned(), key: store.key.clone() };
    let (from, to, dump) =
        (Bucket::open(store.clone(), true)?, Bucket::open(copy.clone(), true)?, Files::catalog_dump(&copy)?);
    store.check_key().await?;
    copy.check_key().await?;
    let earlier = dump.get(DUMP).await?;
    if earlier.is_none() && !list(&to).await?.is_empty() {
        return Err(refusal("the place for the backup is neither empty nor a backup"));
    }
    let saved = earlier.and_then(|bytes| decode::<Cells>(&bytes)).map_or(0, |cells| newest_in(&cells));
    if newest_in(&catalog.list(LOG).await?) < saved {
        return Err(refusal("the backup is newer than the catalog, and is left as it is"));
    }
    if saved == 0 {
        // Marks the place as a backup, so that one which is cut off can be taken up again.
        dump.put(DUMP, encode(&Cells::new())).await?;
    }
    let mut report = BackupReport { snapshot: 0, is_whole: false };
    for _ in 0..MAX_PASSES {
        let cells = catalog.list("").await?;
        let (snapshot, gone) = (newest_in(&cells), copy_files(&from, &to).await?);
        dump.put(DUMP, encode(&cells)).await?;
        to.delete(gone).await?;
        report = BackupReport { snapshot, is_whole: newest_in(&catalog.list(LOG).await?) == snapshot };
        if report.is_whole {
            break;
        }
    }
    Ok(report)
}

/// Fills an empty catalog, and the store, from a backup. Returns the number of its newest snapshot.
pub async fn restore(store: &Location, catalog: &dyn Catalog, from: &str) -> Result<u64, StoreError> {
    let copy = Location { address: from.to_owned(), key: store.key.clone() };
    copy.check_key().await?;
    store.check_key().await?;
    let dump = Files::catalog_dump(&copy)?.get(DUMP).await?;
    let cells = dump.and_then(|bytes| decode::<Cells>(&bytes)).filter(|cells| !cells.is_empty());
    let cells = cells.ok_or_else(|| refusal("there is no complete backup there"))?;
    if !catalog.list("").await?.is_empty() {
        return Err(refusal("the catalog is not empty; stop the party's nodes, and give it a new one"));
    }
    copy_files(&Bucket::open(copy, true)?, &Bucket::open(store.clone(), true)?).await?;
    for (key, value) in &cells {
        catalog.swap(&[], &[(key, Some(value))]).await?;
    }
    Ok(newest_in(&cells))
}

type Cells = Vec<(String, Vec<u8>)>;

fn refusal(why: &str) -> StoreError {
    StoreError::Configuration(why.to_owned())
}

fn newest_in(cells: &Cells) -> u64 {
    cells.iter().filter_map(|(key, _)| key.strip_prefix(LOG)?.parse().ok()).max().unwrap_or(0)
}

fn is_under(folders: &[&str], file: &Path) -> bool {
    file.parts().next().is_some_and(|first| folders.contains(&first.as_ref()))
}

/// The files that a backup is about, each with its size.
async fn list(bucket: &Bucket) -> Result<BTreeMap<Path, u64>, StoreError> {
    let mut files: BTreeMap<_, _> =
        bucket.objects.list(None).map_ok(|it| (it.location, it.size)).try_collect().await?;
    files.retain(|file, _| !is_under(&DISPOSABLE, file) && !is_under(&[Files::CATALOG_DUMP], file));
    Ok(files)
}

/// Copies what `to` lacks, and returns the files that only `to` has.
async fn copy_files(from: &Bucket, to: &Bucket) -> Result<Vec<Path>, StoreError> {
    let (wanted, present) = (list(from).await?, list(to).await?);
    let due =
        wanted.iter().filter(|&(file, size)| !is_under(&IMMUTABLE, file) || present.get(file) != Some(size));
    let copy = async |file: &Path| match from.objects.get(file).await {
        // It has been replaced since it was listed.
        Err(object_store::Error::NotFound { .. }) => Ok(()),
        found => to.objects.put(file, found?.bytes().await?.into()).await.map(drop),
    };
    let due = futures::stream::iter(due.map(|(file, _)| file));
    due.map(Ok).try_for_each_concurrent(FILES_AT_ONCE, copy).await?;
    Ok(present.into_keys().filter(|file| !wanted.contains_key(file)).collect())
}
