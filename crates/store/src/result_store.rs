//! A party's shares of results that wait to be fetched.

use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::StoreError;
use crate::bucket::Bucket;

const ROOT: &str = "results";

/// Files that are written durably, each with a checksum, so that a bad disk is not taken for a cheat.
#[derive(Clone)]
pub struct ResultStore(Bucket);

impl ResultStore {
    /// Opens the lockers of the store at `location`, as given to [`crate::Shares::open`].
    pub fn open(location: &str) -> Result<Self, StoreError> {
        Bucket::open(location, true).map(Self)
    }

    /// Fills a locker.
    pub async fn put(&self, name: &str, mut bytes: Vec<u8>) -> Result<(), StoreError> {
        // It is a digest of shares, and never leaves the file.
        bytes.extend(blake3::hash(&bytes).as_bytes());
        self.0.objects.put(&path(name), bytes.into()).await?;
        Ok(())
    }

    /// What a locker holds, or `None` if that is lost or damaged.
    pub async fn get(&self, name: &str) -> Result<Option<Vec<u8>>, StoreError> {
        let file = match self.0.objects.get(&path(name)).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found?.bytes().await?,
        };
        let sound = file.split_last_chunk().filter(|(bytes, sum)| blake3::hash(bytes) == **sum);
        Ok(sound.map(|(bytes, _)| bytes.to_vec()))
    }

    /// The names of the lockers in use.
    pub async fn list(&self) -> Result<Vec<String>, StoreError> {
        Ok(self.0.folders_in(ROOT).await?.iter().filter_map(Path::filename).map(str::to_owned).collect())
    }

    /// Empties a locker.
    pub async fn delete(&self, name: &str) -> Result<(), StoreError> {
        self.0.delete_folder(&format!("{ROOT}/{name}")).await
    }
}

fn path(name: &str) -> Path {
    Path::from_iter([ROOT, name, "shares"])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn damage_is_noticed() {
        let folder = tempfile::tempdir().unwrap();
        let result_store = ResultStore::open(folder.path().to_str().unwrap()).unwrap();
        result_store.put("a", b"shares".to_vec()).await.unwrap();
        assert_eq!(result_store.get("a").await.unwrap().unwrap(), b"shares");

        std::fs::write(folder.path().join("results/a/shares"), [0; 38]).unwrap();
        assert_eq!(result_store.get("a").await.unwrap(), None);
        result_store.delete("a").await.unwrap();
        assert!(result_store.list().await.unwrap().is_empty());
    }
}
