//! Tables that researchers share with each other by name. A party only passes their lineages on: whoever reads one
//! signs it as part of their own query.

use std::sync::Arc;

use bytes::Bytes;
use trefoil_protocol::tables::{MAX_SHARED_BYTES, SharedTable};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, decode, encode};

const PREFIX: &str = "tables/shared/";
/// The most tables that one researcher may share, and the most bytes in all of them.
const MAX_SHARED_EACH: usize = 64;
const MAX_BYTES_EACH: usize = 4 * MAX_SHARED_BYTES;

/// The readers, and what they may read.
type Record = (Vec<String>, SharedTable);

pub(crate) struct SharedTables {
    term: Arc<Term>,
    /// Held from the counting of an owner's tables to the writing of one.
    changing: tokio::sync::Mutex<()>,
}

impl SharedTables {
    pub fn new(term: Arc<Term>) -> Self {
        Self { term, changing: Default::default() }
    }

    /// With no `readers`, the table is no longer shared.
    pub(super) async fn share(
        &self,
        owner: &str,
        name: String,
        readers: Vec<String>,
        table: Bytes,
    ) -> Result<(), Failure> {
        let (key, _changing) = (key_of(owner, &name), self.changing.lock().await);
        if readers.is_empty() {
            return Ok(self.term.write(&[(&key, None)]).await?);
        }
        let record = encode(&(readers, SharedTable { owner: owner.to_owned(), name, table }));
        let mut others = self.term.catalog().list(&prefix_of(owner)).await?;
        others.retain(|(other, _)| *other != key);
        let bytes = record.len() + others.iter().map(|(_, other)| other.len()).sum::<usize>();
        if record.len() > MAX_SHARED_BYTES || bytes > MAX_BYTES_EACH || others.len() >= MAX_SHARED_EACH {
            return Err(Failure::Refused(format!(
                "you may share {MAX_SHARED_EACH} tables, whose lineages take {} KiB each and {} in all",
                MAX_SHARED_BYTES >> 10,
                MAX_BYTES_EACH >> 10
            )));
        }
        Ok(self.term.write(&[(&key, Some(&record))]).await?)
    }

    /// The tables that `reader` may read: the one with this owner and name, or else all.
    pub(super) async fn readable(
        &self,
        reader: &str,
        wanted: Option<(String, String)>,
    ) -> Result<Vec<SharedTable>, Failure> {
        let prefix = wanted.map_or(PREFIX.to_owned(), |(owner, name)| key_of(&owner, &name));
        let records = self.term.catalog().list(&prefix).await?;
        let records = records.into_iter().filter_map(|(_, bytes)| decode::<Record>(&bytes));
        Ok(records
            .filter(|(readers, _)| readers.iter().any(|it| it == reader))
            .map(|(_, table)| table)
            .collect())
    }
}

fn prefix_of(owner: &str) -> String {
    format!("{PREFIX}{}/", Digest::of("trefoil shared table's owner", &owner))
}

fn key_of(owner: &str, name: &str) -> String {
    format!("{}{}", prefix_of(owner), Digest::of("trefoil shared table's name", &name))
}
