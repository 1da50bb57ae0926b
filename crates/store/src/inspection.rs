//! What can be found out about a store from outside: whether it takes writes, and whether it is likely to keep them.

use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutOptions};

use crate::hedging::Garbled;
use crate::{Shares, StoreError};

const FOLDER: &str = "probe";
/// Too large to fit into the slack of a file system that is full.
const TEST_BYTES: usize = 256 << 10;
const RETRY_PAUSE: Duration = Duration::from_secs(5);
const HEADER_TIMEOUT: Duration = Duration::from_secs(5);
/// The types of Linux's file systems that a power cut or a restart empties, as `statfs` gives them.
const VOLATILE: [(u64, &str); 3] = [
    (0x0102_1994, "its folder is on tmpfs, which is kept in memory"),
    (0x8584_58f6, "its folder is on ramfs, which is kept in memory"),
    (0x794c_7630, "its folder is on an overlay file system, which usually goes with its container"),
];
const UNSYNCED_SERVER: &str =
    "it is SeaweedFS, which acknowledges a write before it is on the disk, unless its folder is synchronous";
const UNCHECKED_WRITES: &str = "it stores a write that does not match its checksum, so one that is broken off may replace a \
                                sound object; try `AWS_CHECKSUM_ALGORITHM=sha256`";

impl Shares {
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

    /// The reasons to doubt that the store keeps what it acknowledges. It waits until the store takes a write.
    pub async fn inspect(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        while let Err(error) = self.test_writing("start").await {
            if let StoreError::Inconsistent(_) = error {
                warnings.push(error.to_string());
                break;
            }
            tracing::warn!(%error, "the store takes no writes");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        let doubts =
            [self.volatile_file_system(), self.unsynced_server().await, self.unchecked_writes().await];
        warnings.extend(doubts.into_iter().flatten().map(Into::into));
        warnings.iter().for_each(|why| tracing::warn!("the store may lose data: {why}"));
        warnings
    }

    fn volatile_file_system(&self) -> Option<&'static str> {
        let kind = rustix::fs::statfs(self.0.local_root.as_ref()?).ok()?.f_type as u64;
        VOLATILE.iter().find(|(magic, _)| cfg!(target_os = "linux") && *magic == kind).map(|(_, why)| *why)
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
        let reply = request.timeout(HEADER_TIMEOUT).send().await.ok()?;
        let server = reply.headers().get(reqwest::header::SERVER)?.to_str().ok()?;
        server.contains("SeaweedFS").then_some(UNSYNCED_SERVER)
    }
}
