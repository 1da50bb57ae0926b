//! Lists the cells of one moment, however long that takes.
//!
//! Any coordinator may compact the revision that is being read. So the keys are listed first, which is quick, each with the
//! revision of its last write. After a compaction they are listed anew, and only the values that have changed are read again.

use std::collections::HashMap;

use futures::future::try_join_all;

use super::Etcd;
use super::messages::{Pair, Range};
use crate::StoreError;
use crate::catalog::BYTES_PER_WRITE;

/// etcd counts a page in keys. This many take at most 16 MiB, however large their values are.
const VALUES_PER_PAGE: usize = (16 << 20) / BYTES_PER_WRITE;
const KEYS_PER_PAGE: i64 = 10_000;
/// As many pages are read at once as would take these bytes, to judge by the last ones.
const BYTES_AT_ONCE: usize = 1 << 20;
const MAX_PAGES_AT_ONCE: usize = 16;
/// Tries in which no more of the listing comes to be known than before.
const MAX_FRUITLESS_TRIES: usize = 3;

/// By key and the revision that wrote it.
type Values = HashMap<(Vec<u8>, i64), Pair>;

fn version(pair: &Pair) -> (Vec<u8>, i64) {
    (pair.key.clone(), pair.mod_revision)
}

fn key_after(pair: &Pair) -> String {
    format!("{}\0", String::from_utf8_lossy(&pair.key))
}

fn all_below(prefix: &str, limit: i64) -> Range {
    // etcd takes no empty key.
    Range {
        key: prefix.max("\0").into(),
        range_end: format!("{prefix}{}", char::MAX),
        limit,
        ..Range::default()
    }
}

impl Etcd {
    pub(super) async fn pairs_below(&self, prefix: &str) -> Result<Vec<Pair>, StoreError> {
        let first = self.call(&all_below(prefix, VALUES_PER_PAGE as i64)).await?;
        if !first.more {
            return Ok(first.pairs);
        }
        let mut values = Values::from_iter(first.pairs.into_iter().map(|it| (version(&it), it)));
        let (mut fewest_unread, mut fruitless_tries) = (usize::MAX, 0);
        while fruitless_tries <= MAX_FRUITLESS_TRIES {
            fruitless_tries += 1;
            let Some((revision, keys)) = self.keys_below(prefix).await? else { continue };
            self.read_values(revision, &keys, &mut values).await?;
            match keys.iter().filter(|it| !values.contains_key(&version(it))).count() {
                0 => return Ok(keys.iter().filter_map(|it| values.remove(&version(it))).collect()),
                unread if unread < fewest_unread => (fewest_unread, fruitless_tries) = (unread, 0),
                _ => {}
            }
        }
        Err(StoreError::catalog("etcd is compacted faster than it can be listed"))
    }

    /// The newest revision and its keys, unless it is compacted meanwhile.
    async fn keys_below(&self, prefix: &str) -> Result<Option<(i64, Vec<Pair>)>, StoreError> {
        let (mut range, mut keys) =
            (Range { keys_only: true, ..all_below(prefix, KEYS_PER_PAGE) }, Vec::new());
        while let Some(page) = self.call_unless_compacted(&range).await? {
            if keys.is_empty() {
                range.revision = page.header.revision;
            }
            keys.extend(page.pairs);
            match keys.last().filter(|_| page.more) {
                Some(last) => range.key = key_after(last),
                None => return Ok(Some((range.revision, keys))),
            }
        }
        Ok(None)
    }

    /// Adds those of `keys` that `values` lacks, until `revision` is compacted.
    async fn read_values(&self, revision: i64, keys: &[Pair], values: &mut Values) -> Result<(), StoreError> {
        let range_of = |page: &[Pair]| Range {
            key: String::from_utf8_lossy(&page[0].key).into(),
            range_end: key_after(&page[page.len() - 1]),
            revision,
            ..Range::default()
        };
        let is_unread = |page: &&[Pair]| page.iter().any(|it| !values.contains_key(&version(it)));
        let mut unread = Vec::from_iter(keys.chunks(VALUES_PER_PAGE).filter(is_unread).map(range_of));
        let mut at_once = 1;
        while !unread.is_empty() {
            let ranges = Vec::from_iter(unread.drain(..at_once.min(unread.len())));
            let mut largest_bytes = 1;
            for page in try_join_all(ranges.iter().map(|range| self.call_unless_compacted(range))).await? {
                let Some(page) = page else { return Ok(()) };
                largest_bytes = largest_bytes.max(page.pairs.iter().map(|it| it.value.len()).sum());
                values.extend(page.pairs.into_iter().map(|it| (version(&it), it)));
            }
            at_once = (BYTES_AT_ONCE / largest_bytes).clamp(1, MAX_PAGES_AT_ONCE);
        }
        Ok(())
    }
}
