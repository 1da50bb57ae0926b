//! A folder or an S3 bucket, and the few things that the two do differently.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    BackoffConfig, OBJECT_STORE_COALESCE_DEFAULT, ObjectStore, ObjectStoreExt, RetryConfig, coalesce_ranges,
};
use reqwest::Url;

use crate::cipher::{FileCipher, HEADER_BYTES};
use crate::{Location, StoreError, StoreKey};

/// After this long without an answer from S3 the caller is told, and decides whether to go on.
const S3_TIMEOUT: Duration = Duration::from_secs(20);

/// So many bytes take a cipher about a tenth of a millisecond.
const MAX_INLINE_BYTES: usize = 256 << 10;

#[derive(Clone)]
pub(crate) struct Bucket {
    /// The files as they lie there. Contents go through [`Bucket::put`] and its like, which encrypt.
    pub(crate) objects: Arc<dyn ObjectStore>,
    key: Option<StoreKey>,
    pub(crate) local_root: Option<PathBuf>,
    /// The S3 server, with no credentials.
    pub(crate) origin: Option<String>,
}

impl Bucket {
    /// S3 always writes durably.
    pub(crate) fn open(Location { address, key }: Location, durable: bool) -> Result<Self, StoreError> {
        let location = address.as_str();
        if let Some(url) = crate::http_url(location) {
            return Ok(Self {
                objects: Arc::new(s3(&url).build()?),
                key,
                local_root: None,
                origin: Some(url.origin().ascii_serialization()),
            });
        }
        crate::create_folder(location.as_ref()).map_err(|error| {
            StoreError::Configuration(format!("cannot make the folder {location}: {error}"))
        })?;
        let objects = Arc::new(LocalFileSystem::new_with_prefix(location)?.with_fsync(durable));
        Ok(Self { objects, key, local_root: Some(location.into()), origin: None })
    }

    /// Reads parts of a file as it lies there. It fails if the file is too short for them.
    async fn stored_ranges(&self, path: &Path, ranges: &[Range<u64>]) -> object_store::Result<Vec<Bytes>> {
        if self.local_root.is_some() {
            return self.objects.get_ranges(path, ranges).await;
        }
        // S3 cuts a range short at the end of the object, and the library would panic when it splits that up again.
        let fetch = |range: Range<u64>| async move {
            let bytes = self.objects.get_range(path, range.clone()).await?;
            match bytes.len() as u64 == range.end - range.start {
                true => Ok(bytes),
                false => Err(object_store::Error::Generic {
                    store: "S3",
                    source: format!("{path} is cut short").into(),
                }),
            }
        };
        coalesce_ranges(ranges, fetch, OBJECT_STORE_COALESCE_DEFAULT).await
    }

    /// Writes a file whose content is `parts`, end to end.
    pub(crate) async fn put(&self, path: &Path, parts: Vec<Bytes>) -> object_store::Result<()> {
        let parts = match self.key.clone() {
            Some(key) => off_thread(parts.iter().map(Bytes::len).sum(), move || key.encrypt(parts)).await?,
            None => parts,
        };
        self.objects.put(path, parts.into_iter().collect()).await.map(drop)
    }

    /// A file's content.
    pub(crate) async fn get(&self, path: &Path) -> object_store::Result<Bytes> {
        let file = self.objects.get(path).await?.bytes().await?;
        match self.key.clone() {
            Some(key) => off_thread(file.len(), move || key.decrypt(file)).await,
            None => Ok(file),
        }
    }

    /// At least the first `bytes` of a file's content, if it has so many, and the way to read more of it.
    pub(crate) async fn get_start(
        &self,
        path: &Path,
        bytes: usize,
    ) -> object_store::Result<(Bytes, FileCipher)> {
        let wanted = bytes + self.overhead_bytes();
        let start =
            if wanted == 0 { Bytes::new() } else { self.objects.get_range(path, 0..wanted as u64).await? };
        let cipher = FileCipher::of(self.key.as_ref(), &start);
        Ok((cipher.decrypt(0, start.slice(cipher.header_bytes()..)), cipher))
    }

    /// Some ranges of a file's content.
    pub(crate) async fn get_ranges(
        &self,
        path: &Path,
        cipher: FileCipher,
        ranges: Vec<Range<u64>>,
    ) -> object_store::Result<Vec<Bytes>> {
        let shift = cipher.header_bytes() as u64;
        let stored: Vec<_> = ranges.iter().map(|range| range.start + shift..range.end + shift).collect();
        let parts = self.stored_ranges(path, &stored).await?;
        let encrypted_bytes = if shift == 0 { 0 } else { parts.iter().map(Bytes::len).sum() };
        let decrypt =
            move || ranges.iter().zip(parts).map(|(range, part)| cipher.decrypt(range.start, part)).collect();
        off_thread(encrypted_bytes, decrypt).await
    }

    /// What a file that is written now is longer than its content.
    pub(crate) fn overhead_bytes(&self) -> usize {
        if self.key.is_some() { HEADER_BYTES } else { 0 }
    }

    /// The names of the folders directly inside `folder`.
    pub(crate) async fn folders_in(&self, folder: &str) -> Result<Vec<Path>, StoreError> {
        Ok(self.objects.list_with_delimiter(Some(&folder.into())).await?.common_prefixes)
    }

    pub(crate) async fn files_in(&self, folder: &str) -> Result<Vec<Path>, StoreError> {
        Ok(self.objects.list(Some(&folder.into())).map_ok(|meta| meta.location).try_collect().await?)
    }

    pub(crate) async fn delete(&self, files: Vec<Path>) -> Result<(), StoreError> {
        let mut results = self.objects.delete_stream(futures::stream::iter(files).map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    pub(crate) async fn delete_folder(&self, folder: &str) -> Result<(), StoreError> {
        let Some(root) = &self.local_root else { return self.delete(self.files_in(folder).await?).await };
        // A listing hides the half-written files that a killed writer leaves in a local folder.
        match tokio::fs::remove_dir_all(root.join(Path::from(folder).as_ref())).await {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                Err(object_store::Error::Generic { store: "LocalFileSystem", source: error.into() }.into())
            }
            _ => Ok(()),
        }
    }
}

/// Runs a cipher over many bytes away from the threads that serve the network.
async fn off_thread<T: Send + 'static>(
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> object_store::Result<T> {
    if bytes <= MAX_INLINE_BYTES {
        return Ok(work());
    }
    tokio::task::spawn_blocking(work).await.map_err(|source| object_store::Error::JoinError { source })
}

/// Without a key in the URL, the usual `AWS_*` variables and instance roles apply.
fn s3(url: &Url) -> AmazonS3Builder {
    let backoff = BackoffConfig { max_backoff: Duration::from_secs(1), ..BackoffConfig::default() };
    let builder = AmazonS3Builder::from_env()
        .with_endpoint(url.origin().ascii_serialization())
        .with_bucket_name(url.path().trim_matches('/'))
        .with_allow_http(url.scheme() == "http")
        // Objects carry their own hashes, and hashing each twice is slow.
        .with_unsigned_payload(true)
        .with_retry(RetryConfig { backoff, max_retries: 30, retry_timeout: S3_TIMEOUT });
    match url.password() {
        Some(secret) => builder.with_access_key_id(url.username()).with_secret_access_key(secret),
        None => builder,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn reading_past_the_end_of_a_remote_object_is_an_error() {
        let bucket = Bucket {
            objects: Arc::new(object_store::memory::InMemory::new()),
            key: None,
            local_root: None,
            origin: None,
        };
        let path = Path::from("short");
        bucket.objects.put(&path, vec![7; 10].into()).await.unwrap();
        assert_eq!(bucket.stored_ranges(&path, &[0..2, 8..10]).await.unwrap(), [&[7, 7][..]; 2]);
        assert!(bucket.stored_ranges(&path, &[0..2, 12..14]).await.is_err());
    }
}
