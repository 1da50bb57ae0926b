//! The catalog: a party's small, durable, linearizable key-value store.
//!
//! The trait asks for no more than reading and compare-and-swap. Election and fencing are built on
//! that once, in [`Term`], and so behave the same on every kind of catalog.

mod checked;
mod election;
mod etcd;
mod fence;
mod format;
mod paused;
mod sqlite;

use std::sync::Arc;

use checked::Checked;
pub use election::Term;

pub use self::etcd::messages as etcd_messages;
use crate::StoreError;

/// A write is one transaction of etcd, which takes 1.5 MiB and 128 values.
pub const BYTES_PER_WRITE: usize = 1_100_000;
const VALUES_PER_WRITE: usize = 100;

/// A key with its value (empty only if it was found damaged), or with `None` for "absent".
pub type Cell<'a> = (&'a str, Option<&'a [u8]>);

/// A linearizable key-value store whose writes are durable when they return.
#[async_trait::async_trait]
pub trait Catalog: Send + Sync {
    /// The keys that begin with `prefix`, in order, with their values.
    async fn list(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, StoreError>;

    /// The value of one key.
    async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, StoreError>;

    /// Makes all the `writes` if all the `expected` cells are as given, and otherwise none.
    /// `true` means that they were made. After a lost reply they may have been made all the same.
    async fn swap(&self, expected: &[Cell<'_>], writes: &[Cell<'_>]) -> Result<bool, StoreError>;

    /// Frees the room of values that have been replaced, where that does not happen by itself. To be called every
    /// few seconds.
    async fn compact(&self) -> Result<(), StoreError> {
        Ok(())
    }
}

/// How many values, of these sizes and from the first on, go into one write.
pub fn fit_in_one_write(sizes: impl Iterator<Item = usize>) -> usize {
    let mut bytes = 0;
    // The first is taken whatever its size, or all later ones would wait behind it for ever.
    let fits = |&(place, size): &(usize, usize)| {
        bytes += size;
        bytes <= BYTES_PER_WRITE || place == 0
    };
    sizes.take(VALUES_PER_WRITE).enumerate().take_while(fits).count()
}

/// Opens the catalog at `location`: a folder for the embedded one, or the URLs of etcd's members
/// with commas between them.
pub async fn open(location: &str) -> Result<Arc<dyn Catalog>, StoreError> {
    Ok(match crate::location::catalog_urls(location)? {
        Some(members) => Arc::new(Checked(etcd::Etcd::open(members)?)),
        None => Arc::new(Checked(sqlite::Sqlite::open(location.into()).await?)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_has_one_value_at_least_and_no_more_than_etcd_takes() {
        for (size, count) in [(1, VALUES_PER_WRITE), (BYTES_PER_WRITE / 2, 2), (2 * BYTES_PER_WRITE, 1)] {
            assert_eq!(fit_in_one_write(std::iter::repeat_n(size, 999)), count);
        }
    }
}
