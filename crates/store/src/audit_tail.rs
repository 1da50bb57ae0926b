//! The store's copy of those audit records that are not yet in a full page.
//!
//! It follows the rules of [`crate::Mirrored`]: the catalog is written first, and no file is overwritten.

use object_store::path::Path;

use crate::bucket::Bucket;
use crate::reserve::Reserve;
use crate::{Position, StoreError, decode, encode};

pub(crate) const ROOT: &str = "audit/tail";

/// Runs of encoded records, each in a file that is named by the position of its last.
pub struct AuditTail {
    bucket: Bucket,
    reserve: Reserve,
}

impl AuditTail {
    /// That of the store at `location`, as given to [`crate::Shares::open`].
    pub fn open(location: &str) -> Result<Self, StoreError> {
        let bucket = Bucket::open(location, true)?;
        Ok(Self { reserve: Reserve::of(&bucket), bucket })
    }

    /// Adds consecutive records durably.
    pub async fn append(&self, records: &[(Position, Vec<u8>)]) -> Result<(), StoreError> {
        let Some((last, _)) = records.last() else { return Ok(()) };
        let file = format!("{ROOT}/{:020}-{:016x}", last.number, rand::random::<u64>());
        self.reserve.put_checked(&file.into(), encode(&records)).await
    }

    /// All the records that are sound, in no order.
    pub async fn read(&self) -> Result<Vec<(Position, Vec<u8>)>, StoreError> {
        let files = self.bucket.get_all_checked(ROOT).await?;
        Ok(files.iter().filter_map(|(_, bytes)| decode::<Vec<_>>(bytes)).flatten().collect())
    }

    /// Deletes the files that have only records before the one with this number.
    pub async fn delete_before(&self, number: u64) -> Result<(), StoreError> {
        let last_of = |file: &Path| file.filename()?.split_once('-')?.0.parse::<u64>().ok();
        let mut files = self.bucket.files_in(ROOT).await?;
        files.retain(|file| last_of(file).is_some_and(|last| last < number));
        self.bucket.delete(files).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_stays_until_all_its_records_are_in_full_pages() {
        let store = tempfile::tempdir().unwrap();
        let tail = AuditTail::open(store.path().to_str().unwrap()).unwrap();
        let records = [1, 2, 3].map(|number| (Position { number, ..Position::default() }, Vec::new()));
        tail.append(&records[..1]).await.unwrap();
        tail.append(&records[1..]).await.unwrap();
        tail.delete_before(3).await.unwrap();
        assert_eq!(tail.read().await.unwrap(), records[1..]);
    }
}
