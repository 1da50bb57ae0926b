//! Tells a catalog that this release can read from one that was written before stored data had manifests.
//!
//! The entries of such a log do not decode. They would be taken for damage at all three parties, and the shares that
//! they list would be deleted as belonging to nothing.

use super::Term;
use crate::StoreError;

/// Only its presence counts, so damage to its value shuts nobody out.
const MARK: &str = "format/manifests";

impl Term {
    /// Marks a new catalog, and refuses an old one before anything in it or in the store is touched.
    pub async fn check_format(&self) -> Result<(), StoreError> {
        if self.catalog().get(MARK).await?.is_some() {
            return Ok(());
        }
        if !self.catalog().list("log/").await?.is_empty() {
            return Err(StoreError::Configuration(
                "this party's data was stored by an earlier release of trefoil, without manifests, and cannot be read. \
                 Nothing has been changed: go back to that release, or have the hospitals upload to a new network"
                    .into(),
            ));
        }
        self.write(&[(MARK, Some(b"1"))]).await
    }
}
