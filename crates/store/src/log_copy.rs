//! A second copy of the snapshot log, in the object store.
//!
//! Catalogs get restored from backups, and all three may be at once. The store has the shares of every acknowledged
//! batch in any case, so it also keeps the entries that say what they are.

use std::collections::BTreeSet;

use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::bucket::Bucket;
use crate::{Digest, Entry, Files, Position, StoreError, decode, encode};

const ROOT: &str = "log";
/// Has the entries that gave way to a rival. Nothing reads them, but a wrong decision can be undone by hand.
const DROPPED: &str = "log-dropped";

/// Entries, each in a file that is named by its position.
pub struct LogCopy {
    bucket: Bucket,
    /// The oldest entries once more, in place of the catalog's, and so many to a file that a start reads few.
    pub(crate) pages: Files,
}

impl LogCopy {
    /// Opens the copy in the store at `location`, as given to [`crate::Shares::open`].
    pub fn open(location: &str) -> Result<Self, StoreError> {
        Ok(Self { bucket: Bucket::open(location, true)?, pages: Files::log_archive(location)? })
    }

    pub(crate) async fn positions(&self) -> Result<BTreeSet<Position>, StoreError> {
        let parse = |file: &Path| {
            let (number, digest) = file.filename()?.split_once('-')?;
            Some(Position { number: number.parse().ok()?, digest: Digest::parse(digest)? })
        };
        Ok(self.bucket.files_in(ROOT).await?.iter().filter_map(parse).collect())
    }

    pub(crate) async fn put(&self, entry: &Entry) -> Result<(), StoreError> {
        self.bucket.objects.put(&path(ROOT, entry.snapshot.position()), encode(entry).into()).await?;
        Ok(())
    }

    /// The entry at this position, or `None` if its file is lost or damaged. Its signatures are not checked.
    pub(crate) async fn get(&self, position: Position) -> Result<Option<Entry>, StoreError> {
        let bytes = match self.bucket.objects.get(&path(ROOT, position)).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found?.bytes().await?,
        };
        Ok(decode::<Entry>(&bytes).filter(|entry| entry.snapshot.position() == position))
    }

    /// Keeps an entry apart from the log, and takes it out of this copy.
    pub(crate) async fn set_aside(&self, entry: &Entry) -> Result<(), StoreError> {
        let position = entry.snapshot.position();
        tracing::error!(number = position.number, digest = %position.digest, "a snapshot has given way to a rival");
        self.bucket.objects.put(&path(DROPPED, position), encode(entry).into()).await?;
        self.bucket.delete(vec![path(ROOT, position)]).await
    }

    /// The same for the entries that this copy has at `positions`.
    pub(crate) async fn set_aside_all(&self, positions: Vec<Position>) -> Result<(), StoreError> {
        for position in positions {
            if let Some(entry) = self.get(position).await? {
                self.set_aside(&entry).await?;
            }
        }
        Ok(())
    }
}

fn path(folder: &str, position: Position) -> Path {
    format!("{folder}/{:020}-{}", position.number, position.digest).into()
}
