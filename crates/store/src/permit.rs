//! Writes that cannot outlast an erasure. `README.md` has the argument, under "Late writes".
//!
//! A writer first makes a *claim*: a file without shares, beside the one that it means to write. It then looks whether its
//! *permit* is still in the store, and only then writes through the claim. Once the claim is deleted, that write gives nothing.

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::bucket::Bucket;
use crate::{Key, Scratch, StoreError};

const PERMITS: &str = "probe/permits";

/// A coordinator's leave to write shares. The default is in no store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    /// That of an empty file, by whose deletion the permit is revoked.
    pub name: PermitName,
    /// The stored format in force.
    pub format: u32,
}

/// It is random, and never used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PermitName(u128);

impl PermitName {
    fn path(self) -> Path {
        format!("{PERMITS}/{:032x}", self.0).into()
    }
}

impl Scratch {
    /// Puts a new permit in the store.
    pub async fn issue_permit(&self) -> Result<PermitName, StoreError> {
        crate::s3::put_once(
            &*self.0.objects,
            || (PermitName(rand::random()), Bytes::new()),
            |name| name.path(),
        )
        .await
    }

    /// Revokes all other permits. A listing that begins afterwards shows the claim of each write that they may yet bring.
    pub async fn revoke_permits_but(&self, kept: PermitName) -> Result<(), StoreError> {
        let mut others = self.0.files_in(PERMITS).await?;
        others.retain(|path| *path != kept.path());
        self.0.delete(others).await?;
        self.0.sync_folder(PERMITS).await
    }

    /// Fails with [`StoreError::Revoked`] if the store lacks this permit.
    pub async fn check_permit(&self, name: PermitName) -> Result<(), StoreError> {
        self.0.check_permit(name).await
    }
}

impl Bucket {
    pub(crate) async fn check_permit(&self, name: PermitName) -> Result<(), StoreError> {
        match self.objects.head(&name.path()).await {
            Err(object_store::Error::NotFound { .. }) => Err(StoreError::Revoked),
            found => Ok(found.map(drop)?),
        }
    }

    /// Writes a file with shares through a claim. On S3 the file is sealed, and the mask of its key is the claim. In a folder the claim
    /// is the file under its temporary name, which cannot be renamed once it is deleted.
    pub(crate) async fn put_claimed(
        &self,
        path: &Path,
        parts: Vec<Bytes>,
        permit: PermitName,
        lasting_key: Option<Key>,
    ) -> Result<(), StoreError> {
        if self.local_root.is_none() {
            let claim = self.put_mask(path).await?;
            if let Err(error) = self.check_permit(permit).await {
                // Nothing depends on it, so it only takes room.
                _ = self.delete(vec![claim.path(path)]).await;
                return Err(error);
            }
            return Ok(self.put_sealed(path, parts, claim, lasting_key).await?);
        }
        // The library would wait for the disk on the caller's thread.
        let (objects, path, runtime) =
            (self.objects.clone(), path.clone(), tokio::runtime::Handle::current());
        let claim = tokio::task::spawn_blocking(move || runtime.block_on(objects.put_multipart(&path)));
        let mut claim = claim.await.map_err(object_store::Error::from)??;
        let written = async {
            self.check_permit(permit).await?;
            Ok(claim.put_part(parts.into_iter().collect()).await?)
        };
        if let Err(error) = written.await {
            _ = claim.abort().await;
            return Err(error);
        }
        Ok(claim.complete().await.map(drop)?)
    }
}

#[cfg(test)]
mod tests;
