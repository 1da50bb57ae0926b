//! The snapshot log as it lies on a party's disks.

use trefoil_wire::SigningKeys;

use crate::catalog::{Catalog, Term};
use crate::{BadSignature, Entry, History, LogCopy, Position, StoreError, decode};

const PREFIX: &str = "log/";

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
    /// Reads the catalog's log as far as it is sound.
    pub(crate) async fn history(self, keys: &[SigningKeys; 3]) -> Result<History, StoreError> {
        let mut history = History::default();
        for (name, bytes) in self.catalog.list(PREFIX).await? {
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
        for (name, _) in self.catalog.list(PREFIX).await?.iter().rev() {
            if *name > key_of(last) {
                term.write(&[(name, None)]).await?;
            }
        }
        let copied = self.copy.positions().await?;
        self.copy.delete(copied.into_iter().rev().filter(|position| position.number > last)).await
    }
}
