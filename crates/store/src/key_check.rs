//! A store's record of the key that it is encrypted under.

use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::bucket::Bucket;
use crate::{Location, StoreError};

/// Holds the key's fingerprint twice over, so that damage is not taken for another key.
const KEY_CHECK: &str = "key-check";

impl Location {
    /// Fails with [`StoreError::Configuration`] if the store is encrypted under another key. Without this check,
    /// every file would look damaged, and would be repaired or deleted.
    pub async fn check_key(&self) -> Result<(), StoreError> {
        match (self.recorded_fingerprint().await?, &self.key) {
            (None, _) => Ok(()),
            (Some(recorded), Some(key)) if recorded == key.fingerprint() => Ok(()),
            (Some(_), key) => Err(StoreError::Configuration(format!(
                "the store is encrypted, and this node has {}; if the key is lost, empty the store, and it is rebuilt",
                if key.is_some() { "another key" } else { "no key" }
            ))),
        }
    }

    /// Notes which key the store has, unless that is noted already.
    pub async fn record_key(&self) -> Result<(), StoreError> {
        if let (Some(key), None) = (&self.key, self.recorded_fingerprint().await?) {
            let content = key.fingerprint().repeat(2);
            Bucket::open(self.clone(), true)?.objects.put(&Path::from(KEY_CHECK), content.into()).await?;
        }
        Ok(())
    }

    async fn recorded_fingerprint(&self) -> Result<Option<[u8; 32]>, StoreError> {
        let file = match Bucket::open(self.clone(), true)?.objects.get(&Path::from(KEY_CHECK)).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found?.bytes().await?,
        };
        let copies =
            file.split_first_chunk::<32>().filter(|(first, second)| first == second && **first != [0; 32]);
        Ok(copies.map(|(first, _)| *first))
    }
}
