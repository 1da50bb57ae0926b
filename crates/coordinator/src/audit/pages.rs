//! Where the audit log lies: its newest pages in the catalog, and the full ones in the store, which has room for years.

use std::sync::Arc;

use trefoil_protocol::audit::{PAGE_RECORDS, Record};
use trefoil_store::catalog::Term;
use trefoil_store::{Files, Position, StoreError, decode, encode};

const HEAD_KEY: &str = "audit/head";
const RECORDS_PREFIX: &str = "audit/records/";
/// The time up to which the log is known to have all that the other parties' logs have.
const COMPARED_KEY: &str = "audit/compared";

pub(super) struct Pages {
    term: Arc<Term>,
    archive: Files,
}

impl Pages {
    pub fn open(term: Arc<Term>, store: &str) -> Result<Self, StoreError> {
        Ok(Self { term, archive: Files::audit_archive(store)? })
    }

    /// The end of the chain. The archive is further than a catalog that is old or empty.
    pub async fn head(&self) -> Result<Position, StoreError> {
        let head: Position =
            self.term.catalog().get(HEAD_KEY).await?.as_deref().and_then(decode).unwrap_or_default();
        let archived = self.archive.list().await?.iter().filter_map(|name| name.parse::<u64>().ok()).max();
        let Some(page) = archived.filter(|&page| last_record_of(page) > head.number) else { return Ok(head) };
        let last = self.read(page).await?.last().and_then(|bytes| decode::<Record>(bytes));
        let digest = last.map(|record| record.position().digest).unwrap_or_default();
        Ok(Position { number: last_record_of(page), digest })
    }

    /// Adds consecutive records, all or none.
    pub async fn append(&self, records: &[(Position, Vec<u8>)]) -> Result<(), StoreError> {
        let Some((last, _)) = records.last() else { return Ok(()) };
        let key_of = |number: u64| format!("{}{number:020}", prefix_of(number / PAGE_RECORDS));
        let (keys, head): (Vec<_>, _) =
            (records.iter().map(|(at, _)| key_of(at.number)).collect(), encode(last));
        let cells = keys.iter().zip(records).map(|(key, (_, bytes))| (&key[..], Some(&bytes[..])));
        self.term.write(&cells.chain([(HEAD_KEY, Some(&head[..]))]).collect::<Vec<_>>()).await
    }

    /// A page's records, or none if they are lost.
    pub async fn read(&self, page: u64) -> Result<Vec<Vec<u8>>, StoreError> {
        // In this order, a page that is being moved is found in one place or the other.
        let recent = self.term.catalog().list(&prefix_of(page)).await?;
        let archived = self.archive.get(&name_of(page)).await?.as_deref().and_then(decode);
        Ok(archived.unwrap_or_else(|| recent.into_iter().map(|(_, bytes)| bytes).collect()))
    }

    /// Moves the pages before `newest` from the catalog to the archive.
    pub async fn archive_before(&self, newest: u64) -> Result<(), StoreError> {
        let mut first = newest;
        while first > 0 && !self.term.catalog().list(&prefix_of(first - 1)).await?.is_empty() {
            first -= 1;
        }
        for page in first..newest {
            // A coordinator that has been replaced must not write a page from a catalog that has moved on.
            let records = self.read(page).await?;
            self.term.confirm().await?;
            self.archive.put(&name_of(page), encode(&records)).await?;
            let cells = self.term.catalog().list(&prefix_of(page)).await?;
            self.term.write(&cells.iter().map(|(key, _)| (&key[..], None)).collect::<Vec<_>>()).await?;
        }
        Ok(())
    }

    /// Looks for lost pages before `newest`. Their queries are then looked for in all of the other parties' logs.
    pub async fn scrub(&self, newest: u64) -> Result<(), StoreError> {
        for page in 0..newest {
            if self.read(page).await?.is_empty() && self.archive.get(&name_of(page)).await?.is_none() {
                tracing::warn!(
                    page,
                    "a page of the audit log is lost, and will be restored from the other parties"
                );
                self.set_compared_s(0).await?;
                self.archive.put(&name_of(page), encode(&Vec::<Vec<u8>>::new())).await?;
            }
        }
        Ok(())
    }

    pub async fn compared_s(&self) -> Result<u64, StoreError> {
        Ok(self.term.catalog().get(COMPARED_KEY).await?.as_deref().and_then(decode).unwrap_or(0))
    }

    pub async fn set_compared_s(&self, time_s: u64) -> Result<(), StoreError> {
        self.term.write(&[(COMPARED_KEY, Some(&encode(&time_s)))]).await
    }
}

fn last_record_of(page: u64) -> u64 {
    (page + 1) * PAGE_RECORDS - 1
}

fn prefix_of(page: u64) -> String {
    format!("{RECORDS_PREFIX}{page:020}/")
}

fn name_of(page: u64) -> String {
    format!("{page:020}")
}
