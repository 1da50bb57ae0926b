//! A catalog whose values are encrypted under the key of its party's store, as that store's files are.

use std::sync::Arc;

use super::{Catalog, Cell, Term};
use crate::{Digest, StoreError, StoreKey};

/// The key's fingerprint is in the cell's name, so damage to the value shuts nobody out.
const KEY_MARK: &str = "key/";
/// These cells are compared as they are stored, or must be read by a node with another key. They tell nothing of
/// hospitals or researchers.
const IN_THE_CLEAR: [&str; 3] = ["election/", "format/", KEY_MARK];

pub(super) struct Encrypted {
    pub(super) inner: Arc<dyn Catalog>,
    pub(super) key: StoreKey,
}

fn is_in_the_clear(name: &str) -> bool {
    IN_THE_CLEAR.iter().any(|prefix| name.starts_with(prefix))
}

impl Encrypted {
    fn decrypt(&self, name: &str, value: Vec<u8>) -> Vec<u8> {
        if is_in_the_clear(name) { value } else { self.key.decrypt(value.into()).into() }
    }

    fn encrypt(&self, name: &str, value: &[u8]) -> Vec<u8> {
        if is_in_the_clear(name) { value.to_vec() } else { self.key.encrypt_whole(value) }
    }
}

#[async_trait::async_trait]
impl Catalog for Encrypted {
    async fn list(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        let mut cells = self.inner.list(prefix).await?;
        cells.iter_mut().for_each(|(name, value)| *value = self.decrypt(name, std::mem::take(value)));
        Ok(cells)
    }

    async fn get(&self, name: &str) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.inner.get(name).await?.map(|value| self.decrypt(name, value)))
    }

    async fn swap(&self, expected: &[Cell<'_>], writes: &[Cell<'_>]) -> Result<bool, StoreError> {
        assert!(expected.iter().all(|(name, _)| is_in_the_clear(name)), "only the election compares values");
        let values: Vec<_> = writes.iter().map(|&(name, value)| Some(self.encrypt(name, value?))).collect();
        let writes: Vec<_> =
            writes.iter().zip(&values).map(|(&(name, _), it)| (name, it.as_deref())).collect();
        self.inner.swap(expected, &writes).await
    }

    async fn compact(&self) -> Result<(), StoreError> {
        self.inner.compact().await
    }
}

fn mark_of(key: &StoreKey) -> String {
    format!("{KEY_MARK}{}", Digest(key.fingerprint()))
}

/// Fails with [`StoreError::Configuration`] if the catalog is encrypted under another key. All its values would look
/// damaged.
pub async fn check_key(catalog: &dyn Catalog, key: Option<&StoreKey>) -> Result<(), StoreError> {
    let (own, marks) = (key.map(mark_of), catalog.list(KEY_MARK).await?);
    if marks.is_empty() || marks.iter().any(|(name, _)| Some(name) == own.as_ref()) {
        return Ok(());
    }
    Err(StoreError::Configuration(format!(
        "the catalog is encrypted, and this node has {}; if the key is lost, empty the catalog, and it is rebuilt",
        if key.is_some() { "another key" } else { "no key" }
    )))
}

impl Term {
    /// Encrypts the values that were written without a key, and notes which key the catalog has. Only the first call
    /// has anything to do, and nothing else may write meanwhile.
    pub async fn adopt_key(&self, key: &StoreKey) -> Result<(), StoreError> {
        if self.catalog().get(&mark_of(key)).await?.is_some() {
            return Ok(());
        }
        for (name, value) in self.catalog().list("").await?.iter().filter(|(name, _)| !is_in_the_clear(name))
        {
            self.write(&[(name, Some(value))]).await?;
        }
        self.write(&[(&mark_of(key), Some(b"1"))]).await
    }
}
