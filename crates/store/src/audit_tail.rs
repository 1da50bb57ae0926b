//! The store's copy of those audit records that are not yet in a full page.
//!
//! It follows the rules of [`crate::Mirrored`]: the catalog is written first, and no file is overwritten.

use std::collections::BTreeSet;

use object_store::path::Path;
use parking_lot::Mutex;

use crate::bucket::Bucket;
use crate::reserve::Reserve;
use crate::{Position, StoreError, decode, encode};

pub(crate) const ROOT: &str = "audit/tail";

/// Runs of encoded records, each in a file that is named by the position of its last.
pub struct AuditTail {
    bucket: Bucket,
    reserve: Reserve,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// The files that this run has written, or found sound.
    files: BTreeSet<Path>,
    /// The records before this number are in full pages.
    archived: u64,
}

/// Whether the file has only records before the one with this number.
fn ends_before(file: &Path, number: u64) -> bool {
    let last = file.filename().and_then(|name| name.split_once('-')?.0.parse::<u64>().ok());
    last.is_some_and(|last| last < number)
}

impl AuditTail {
    /// That of the store at `location`, as given to [`crate::Shares::open`].
    pub fn open(location: &str) -> Result<Self, StoreError> {
        let bucket = Bucket::open(location, true)?;
        Ok(Self { reserve: Reserve::of(&bucket), bucket, known: Mutex::default() })
    }

    /// Adds consecutive records durably.
    pub async fn append(&self, records: &[(Position, Vec<u8>)]) -> Result<(), StoreError> {
        let Some((last, _)) = records.last() else { return Ok(()) };
        let file = Path::from(format!("{ROOT}/{:020}-{:016x}", last.number, rand::random::<u64>()));
        self.reserve.put_checked(&file, encode(&records)).await?;
        self.known.lock().files.insert(file);
        Ok(())
    }

    /// All the records that are sound, in no order.
    pub async fn read(&self) -> Result<Vec<(Position, Vec<u8>)>, StoreError> {
        let files = self.bucket.get_all_checked(ROOT).await?;
        self.known.lock().files.extend(files.iter().map(|(file, _)| file.clone()));
        Ok(files.iter().filter_map(|(_, bytes)| decode::<Vec<_>>(bytes)).flatten().collect())
    }

    /// Lists the store afresh, for a file that this run has had and still needs.
    pub async fn lacks_a_file(&self) -> Result<bool, StoreError> {
        let gone = self.gone().await?;
        let known = self.known.lock();
        Ok(gone.iter().any(|file| known.files.contains(file) && !ends_before(file, known.archived)))
    }

    /// Appends those of the catalog's records that no sound file has. They take the place of the files that are gone.
    pub async fn repair(
        &self,
        in_catalog: impl Future<Output = Result<Vec<(Position, Vec<u8>)>, StoreError>>,
    ) -> Result<(), StoreError> {
        let (gone, mut lacking) = (self.gone().await?, in_catalog.await?);
        let in_store: BTreeSet<Position> = self.read().await?.into_iter().map(|(at, _)| at).collect();
        lacking.retain(|(at, _)| !in_store.contains(at));
        self.append(&lacking).await?;
        self.known.lock().files.retain(|file| !gone.contains(file));
        Ok(())
    }

    async fn gone(&self) -> Result<BTreeSet<Path>, StoreError> {
        let known = self.known.lock().files.clone();
        Ok(&known - &self.bucket.files_in(ROOT).await?.into_iter().collect())
    }

    /// Deletes the files that have only records before the one with this number.
    pub async fn delete_before(&self, number: u64) -> Result<(), StoreError> {
        {
            let mut known = self.known.lock();
            known.archived = known.archived.max(number);
            known.files.retain(|file| !ends_before(file, number));
        }
        let mut files = self.bucket.files_in(ROOT).await?;
        files.retain(|file| ends_before(file, number));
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
