//! The snapshot log as it lies on a party's disks.
//!
//! The catalog keeps only the newest entries, so that it stays small. Older ones move to the store, a page at a time.
//! A page that is lost is like any other damage: the log is fetched again from there on.

use futures::StreamExt;
use trefoil_wire::SigningKeys;

use crate::catalog::{Catalog, Term};
use crate::{BadSignature, Entry, History, LogCopy, Position, StoreError, decode, encode};

const PREFIX: &str = "log/";
/// Few enough to be deleted in one transaction of etcd.
pub(crate) const PAGE_ENTRIES: u64 = 64;
const PAGES_AT_ONCE: usize = 8;

/// The catalog's key for the entry with this number.
pub(crate) fn key_of(number: u64) -> String {
    format!("{PREFIX}{number:020}")
}

/// Both copies of one party's log.
#[derive(Clone, Copy)]
pub struct StoredLog<'a> {
    /// Has the copy that counts.
    pub catalog: &'a dyn Catalog,
    /// Has what the catalog may have lost.
    pub copy: &'a LogCopy,
}

impl StoredLog<'_> {
    /// Reads the pages and then the catalog's entries, as far as they are sound.
    pub(crate) async fn history(self, keys: &[SigningKeys; 3]) -> Result<History, StoreError> {
        let mut history = self.paged_history(keys).await?;
        let paged = key_of(history.head().number);
        for (name, bytes) in self.catalog.list(PREFIX).await?.into_iter().filter(|(name, _)| *name > paged) {
            let entry = decode::<Entry>(&bytes).filter(|entry| entry.snapshot.parent == history.head());
            match entry.map(|entry| entry.check_signatures(keys).map(|()| entry)) {
                Some(Ok(entry)) => history.push(entry),
                // It may have been acknowledged, so it must not be dropped for a mistake in the network file.
                Some(Err(error @ BadSignature::RetiredKey { .. })) => {
                    return Err(StoreError::Configuration(format!(
                        "the network file does not fit this party's log: {error}. Retire the key at a later snapshot"
                    )));
                }
                Some(Err(BadSignature::Unknown { .. })) | None => {
                    tracing::warn!(name, "the snapshot log is damaged from here on");
                    break;
                }
            }
        }
        Ok(history)
    }

    /// The signatures of a page's last entry cover all entries before it, so they alone are checked.
    async fn paged_history(self, keys: &[SigningKeys; 3]) -> Result<History, StoreError> {
        let mut pages = futures::stream::iter(0..).map(|number| self.page(number)).buffered(PAGES_AT_ONCE);
        let mut history = History::default();
        while let Some(entries) = pages.next().await.transpose()?.flatten() {
            let follows =
                |head, entry: &Entry| (entry.snapshot.parent == head).then(|| entry.snapshot.position());
            let is_chained = entries.iter().try_fold(history.head(), follows).is_some();
            if !is_chained || entries.last().is_none_or(|last| last.check_signatures(keys).is_err()) {
                break;
            }
            entries.into_iter().for_each(|entry| history.push(entry));
        }
        Ok(history)
    }

    async fn page(self, number: u64) -> Result<Option<Vec<Entry>>, StoreError> {
        Ok(self.copy.pages.get(&number.to_string()).await?.as_deref().and_then(decode))
    }

    /// Makes sure that the store has this page, and then takes its entries out of the catalog.
    pub(crate) async fn archive(self, term: &Term, number: u64, entries: &[Entry]) -> Result<(), StoreError> {
        let (name, bytes) = (number.to_string(), encode(&entries));
        if self.copy.pages.get(&name).await?.as_ref() != Some(&bytes) {
            self.copy.pages.put(&name, bytes).await?;
        }
        let keys: Vec<_> = (1..=PAGE_ENTRIES).map(|place| key_of(number * PAGE_ENTRIES + place)).collect();
        term.write(&keys.iter().map(|key| (&key[..], None)).collect::<Vec<_>>()).await
    }

    /// Up to `limit` sound entries of the second copy that follow `head`.
    pub(crate) async fn copied_after(
        self,
        mut head: Position,
        limit: usize,
        keys: &[SigningKeys; 3],
    ) -> Result<Vec<Entry>, StoreError> {
        let mut entries = Vec::new();
        for position in self.copy.positions().await? {
            if position.number != head.number + 1 || entries.len() == limit {
                continue;
            }
            let Some(entry) = self.copy.get(position).await? else { continue };
            if entry.snapshot.parent == head && entry.check_signatures(keys).is_ok() {
                head = position;
                entries.push(entry);
            }
        }
        Ok(entries)
    }

    /// The positions of all entries, with those that only the second copy has.
    pub async fn positions(self, keys: &[SigningKeys; 3]) -> Result<Vec<Position>, StoreError> {
        let history = self.history(keys).await?;
        let copied = self.copied_after(history.head(), usize::MAX, keys).await?;
        Ok(history.positions().chain(copied.iter().map(|entry| entry.snapshot.position())).collect())
    }

    /// Drops the entries after number `last` from both copies. Only the resolution of a fork may do that.
    pub async fn truncate(self, term: &Term, last: u64) -> Result<(), StoreError> {
        // From the end, so that an interruption leaves a log that is still seen to be forked.
        for (name, bytes) in self.catalog.list(PREFIX).await?.iter().rev() {
            if *name > key_of(last) {
                if let Some(entry) = decode(bytes) {
                    self.copy.set_aside(&entry).await?;
                }
                term.write(&[(name, None)]).await?;
            }
        }
        for name in self.copy.pages.list().await? {
            if name.parse().is_ok_and(|page: u64| page >= last / PAGE_ENTRIES) {
                self.copy.pages.delete(&name).await?;
            }
        }
        let copied = self.copy.positions().await?;
        self.copy
            .set_aside_all(copied.into_iter().rev().filter(|position| position.number > last).collect())
            .await
    }
}
