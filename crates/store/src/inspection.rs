//! What can be found out about a store from outside: whether it takes writes, and whether it is likely to keep them.

use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutOptions};
use trefoil_wire::stretched;

use crate::bucket::Bucket;
use crate::file_system::FileSystem;
use crate::s3::{Deletion, Garbled};
use crate::{SeaweedFs, Shares, StoreError};

const FOLDER: &str = "probe";
/// Too large to fit into the slack of a file system that is full.
const TEST_BYTES: usize = 256 << 10;
const RETRY_PAUSE: Duration = Duration::from_secs(5);
const HEADER_TIMEOUT: Duration = Duration::from_secs(5);
const UNSYNCED_SERVER: &str =
    "it is SeaweedFS, which acknowledges a write before it is on the disk, unless its folder is synchronous";
const UNCHECKED_WRITES: &str = "it stores a write that does not match its checksum, so one that is broken off may replace a \
                                sound object; try `AWS_CHECKSUM_ALGORITHM=sha256`";
const NO_ERASURE: &str = "store confirms no erasure";

/// The reason to doubt that the catalog at `location` keeps what it acknowledges. It begins with "catalog".
pub fn inspect_catalog(location: &str) -> Option<String> {
    FileSystem::of(location.as_ref())?.volatility().map(|why| format!("catalog may lose data: {why}"))
}

impl Bucket {
    async fn deletion(&self) -> Result<Deletion, StoreError> {
        let Some(bucket) = &self.s3 else { return Ok(Deletion::Erases) };
        bucket.deletion().await
    }

    /// Fails if a location that is about to get shares is set to keep what is deleted. `whose` is "store" or "backup".
    pub(crate) async fn refuse_versions(&self, whose: &str) -> Result<(), StoreError> {
        let deletion = self.deletion().await?;
        let why =
            deletion.doubt().filter(|_| matches!(deletion, Deletion::KeepsVersions | Deletion::MayBeSoft));
        why.map_or(Ok(()), |why| Err(StoreError::Configuration(format!("the {whose}'s {why}"))))
    }
}

impl Shares {
    /// Says where the SeaweedFS behind this store can be made to erase.
    pub fn with_seaweedfs(mut self, seaweedfs: Option<SeaweedFs>) -> Self {
        self.0.seaweedfs = seaweedfs.map(Into::into);
        self
    }

    /// Why objects that were deleted may still be there after [`Shares::erase_deleted`]. The text begins with "bucket".
    pub async fn why_not_erasing(&self) -> Result<Option<&'static str>, StoreError> {
        Ok(match self.0.deletion().await? {
            Deletion::AwaitsCompaction if self.0.seaweedfs.is_some() => None,
            deletion => deletion.doubt(),
        })
    }

    /// Has SeaweedFS erase all that was deleted before this call, and waits until it has. Other stores have no such step.
    pub async fn erase_deleted(&self) -> Result<(), StoreError> {
        let (Some(bucket), Some(seaweedfs)) = (&self.0.s3, &self.0.seaweedfs) else { return Ok(()) };
        seaweedfs.erase_deleted(bucket).await
    }

    /// Writes an object as a share is written, and checks that reading and listing both see it at once.
    /// Tests that may run together need different names.
    pub async fn test_writing(&self, name: &str) -> Result<(), StoreError> {
        let mut bytes = vec![0; TEST_BYTES];
        rand::fill(&mut bytes[..]);
        let (objects, bytes) = (&self.0.objects, Bytes::from(bytes));
        let path = Path::from(format!("{FOLDER}/{name}"));
        objects.put(&path, bytes.clone().into()).await?;
        let read = match objects.get(&path).await {
            Err(object_store::Error::NotFound { .. }) => None,
            found => Some(found?.bytes().await?),
        };
        let is_listed = self.0.files_in(FOLDER).await?.contains(&path);
        self.0.delete(vec![path]).await?;
        match (read == Some(bytes), is_listed) {
            (false, _) => Err(StoreError::Inconsistent("does not give back what was just written")),
            (true, false) => Err(StoreError::Inconsistent("does not list what was just written")),
            (true, true) => Ok(()),
        }
    }

    /// The reasons to doubt that the store keeps what it acknowledges, or erases what it deletes. Each begins with
    /// "store". It waits until the store takes a write.
    pub async fn inspect(&self) -> Vec<String> {
        let mut doubts = Vec::new();
        while let Err(error) = self.test_writing("start").await {
            if let StoreError::Inconsistent(_) = error {
                doubts.push(error.to_string());
                break;
            }
            tracing::warn!(%error, "the store takes no writes");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        let volatility =
            self.0.local_root.as_deref().and_then(FileSystem::of).and_then(FileSystem::volatility);
        let others = [volatility, self.unsynced_server().await, self.unchecked_writes().await];
        doubts.extend(others.into_iter().flatten().map(Into::into));
        let mut warnings = Vec::from_iter(doubts.iter().map(|why| format!("store may lose data: {why}")));
        self.inspect_erasing(&mut warnings).await;
        warnings
    }

    /// Brings the `warnings` of an inspection up to date on erasing, unless the store does not answer.
    pub async fn inspect_erasing(&self, warnings: &mut Vec<String>) {
        let warning = match self.why_not_erasing().await {
            Ok(why) => why.map(|why| format!("{NO_ERASURE}: its {why}")),
            Err(StoreError::Configuration(why)) => Some(format!("{NO_ERASURE}: {why}")),
            Err(_) => return,
        };
        warnings.retain(|it| !it.starts_with(NO_ERASURE));
        warnings.extend(warning);
    }

    /// A server that does not know a kind of checksum may ignore it.
    async fn unchecked_writes(&self) -> Option<&'static str> {
        self.0.origin.as_ref()?;
        let (path, mut options) = (Path::from(format!("{FOLDER}/garbled")), PutOptions::default());
        options.extensions.insert(Garbled);
        self.0.objects.put_opts(&path, "sound".into(), options).await.ok()?;
        _ = self.0.delete(vec![path]).await;
        Some(UNCHECKED_WRITES)
    }

    /// A server names itself even when it refuses a request.
    async fn unsynced_server(&self) -> Option<&'static str> {
        let request = crate::s3::direct_client().build().ok()?.get(self.0.origin.as_ref()?);
        let reply = request.timeout(stretched(HEADER_TIMEOUT)).send().await.ok()?;
        let server = reply.headers().get(reqwest::header::SERVER)?.to_str().ok()?;
        server.contains("SeaweedFS").then_some(UNSYNCED_SERVER)
    }
}
