//! Tells a catalog that this release can read from one whose records have another format.
//!
//! The entries of such a log do not decode. They would be taken for damage at all three parties, and the shares that
//! they list would be deleted as belonging to nothing.

use trefoil_wire::RECORD_VERSION;

use super::Term;
use crate::StoreError;

/// The version is in the key, so damage to the value shuts nobody out.
const PREFIX: &str = "format/";

impl Term {
    /// Marks a new catalog, and refuses one of another format before anything in it or in the store is touched.
    pub async fn check_format(&self) -> Result<(), StoreError> {
        let (own, marks) = (format!("{PREFIX}{RECORD_VERSION}"), self.catalog().list(PREFIX).await?);
        let writer = match marks.iter().find(|(key, _)| *key != own) {
            Some((key, _)) => format!("a release of trefoil with record format {}", &key[PREFIX.len()..]),
            None if !marks.is_empty() => return Ok(()),
            None if self.catalog().list("log/").await?.is_empty() => {
                return self.write(&[(&own, Some(b"1"))]).await;
            }
            None => "an earlier release of trefoil, without manifests".to_owned(),
        };
        Err(StoreError::Configuration(format!(
            "this party's data was stored by {writer}, and this release reads format {RECORD_VERSION}. \
             Nothing has been changed: go back to that release, or have the hospitals upload to a new network"
        )))
    }
}
