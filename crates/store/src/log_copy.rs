//! A second copy of the snapshot log, in the object store.
//!
//! Catalogs get restored from backups, and all three may be at once. The store has the shares of every acknowledged
//! batch in any case, so it also keeps the entries that say what they are.

use std::collections::BTreeSet;

use futures::StreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use trefoil_wire::SigningKeys;

use crate::bucket::Bucket;
use crate::stored_log::READS_AT_ONCE;
use crate::strays::Strays;
use crate::{Digest, Entry, Files, Position, StoreError, decode, encode};

/// A folder of entries, each in a file that is named by its position. So a backup that is copied over a store hides
/// nothing, and a file that is damaged still shows that there was such a snapshot.
#[derive(Clone, Copy)]
pub(crate) enum Shelf {
    /// Every entry of the log.
    Entries,
    /// The newest that the party has vouched for. It is whole, since it may have reached no other party.
    Vouched,
    /// Those that an operator has dropped. Nothing reads them, but a wrong decision can be undone by hand.
    Dropped,
}

impl Shelf {
    fn folder(self) -> &'static str {
        match self {
            Self::Entries => "log",
            Self::Vouched => "log-vouched",
            Self::Dropped => "log-dropped",
        }
    }

    fn path(self, position: Position) -> Path {
        format!("{}/{:020}-{}", self.folder(), position.number, position.digest).into()
    }
}

/// The part of the log that lies in the store.
pub struct LogCopy {
    bucket: Bucket,
    /// The oldest entries once more, in place of the catalog's, and so many to a file that a start reads few.
    pages: Files,
}

impl LogCopy {
    /// Opens the copy in the store at `location`, as given to [`crate::Shares::open`].
    pub fn open(location: &str) -> Result<Self, StoreError> {
        Ok(Self { bucket: Bucket::open(location, true)?, pages: Files::log_archive(location)? })
    }

    pub(crate) async fn positions(&self, shelf: Shelf) -> Result<BTreeSet<Position>, StoreError> {
        let parse = |file: &Path| {
            let (number, digest) = file.filename()?.split_once('-')?;
            Some(Position { number: number.parse().ok()?, digest: Digest::parse(digest)? })
        };
        Ok(self.bucket.files_in(shelf.folder()).await?.iter().filter_map(parse).collect())
    }

    pub(crate) async fn put(&self, shelf: Shelf, entry: &Entry) -> Result<(), StoreError> {
        self.bucket.objects.put(&shelf.path(entry.snapshot.position()), encode(entry).into()).await?;
        Ok(())
    }

    /// The entry at this position, or `None` if its file is lost, damaged or unreadable. Its signatures are not
    /// checked.
    pub(crate) async fn get(&self, shelf: Shelf, position: Position) -> Option<Entry> {
        let bytes = self.bucket.objects.get(&shelf.path(position)).await.ok()?.bytes().await.ok()?;
        entry_at(position, &bytes)
    }

    /// Writes an entry again, unless its file is sound.
    pub(crate) async fn repair(&self, shelf: Shelf, entry: &Entry) -> Result<(), StoreError> {
        let position = entry.snapshot.position();
        if self.get(shelf, position).await.is_none_or(|found| found.signatures != entry.signatures) {
            tracing::warn!(number = position.number, "a copy of a snapshot is damaged, and is written again");
            self.put(shelf, entry).await?;
        }
        Ok(())
    }

    /// Adds whatever is left of the entries at `positions` to `strays`.
    pub(crate) async fn add_to(
        &self,
        strays: &mut Strays,
        shelf: Shelf,
        positions: BTreeSet<Position>,
        keys: &[SigningKeys; 3],
    ) {
        strays.extend(positions.iter().copied());
        let mut entries =
            futures::stream::iter(positions).map(|it| self.get(shelf, it)).buffered(READS_AT_ONCE);
        while let Some(entry) = entries.next().await {
            entry.into_iter().for_each(|entry| strays.add(entry, keys));
        }
    }

    pub(crate) async fn delete(&self, shelf: Shelf, position: Position) -> Result<(), StoreError> {
        self.bucket.delete(vec![shelf.path(position)]).await
    }

    /// Moves an entry to those that were dropped.
    pub(crate) async fn set_aside(&self, shelf: Shelf, position: Position) -> Result<(), StoreError> {
        let bytes = self.bucket.get_unless_lost(&shelf.path(position)).await?;
        if let Some(entry) = bytes.and_then(|bytes| entry_at(position, &bytes)) {
            self.put(Shelf::Dropped, &entry).await?;
        }
        self.delete(shelf, position).await
    }

    pub(crate) async fn page_numbers(&self) -> Result<BTreeSet<u64>, StoreError> {
        Ok(self.pages.list().await?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// The entries of a page, or none if it is lost or damaged.
    pub(crate) async fn read_page(&self, number: u64) -> Result<Vec<Entry>, StoreError> {
        Ok(self.pages.get(&number.to_string()).await?.as_deref().and_then(decode).unwrap_or_default())
    }

    /// The same for a reader that can do without the page, since each entry has a file of its own too.
    pub(crate) async fn page(&self, number: u64) -> Vec<Entry> {
        let page = self.read_page(number).await;
        page.inspect_err(|error| tracing::warn!(%error, "cannot read a page of the snapshot log"))
            .unwrap_or_default()
    }

    pub(crate) async fn put_page(&self, number: u64, entries: &[Entry]) -> Result<(), StoreError> {
        self.pages.put(&number.to_string(), encode(&entries)).await
    }

    pub(crate) async fn delete_page(&self, number: u64) -> Result<(), StoreError> {
        self.pages.delete(&number.to_string()).await
    }
}

fn entry_at(position: Position, bytes: &[u8]) -> Option<Entry> {
    decode::<Entry>(bytes).filter(|entry| entry.snapshot.position() == position)
}
