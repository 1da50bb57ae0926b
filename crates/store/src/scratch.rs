//! What long jobs put aside so that a crash costs little.

use std::io::ErrorKind;
use std::ops::Range;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::bucket::{Bucket, has_cause};
use crate::sealed::{PREFIX_BYTES, key_of};
use crate::{Digest, Permit, StoreError};

pub(crate) const ROOT: &str = "scratch";
const TOKEN: &str = "probe/token";

/// What a coordinator has put in its store, if anything. A worker that reads the same has the same store.
pub type StoreToken = Option<Digest>;

/// Files that can be computed again, and so are written without waiting for the disk. After a power
/// cut one may be missing or hold anything: the reader must check it.
#[derive(Clone)]
pub struct Scratch(pub(crate) Bucket);

impl Scratch {
    /// Opens the scratch space of the store at `location`, as given to [`crate::Shares::open`].
    pub fn open(location: &str) -> Result<Self, StoreError> {
        Bucket::open(location, false).map(Self)
    }

    /// The same, but each write waits for the disk. That is for files which cost much to make again.
    pub fn open_durable(location: &str) -> Result<Self, StoreError> {
        Bucket::open(location, true).map(Self)
    }

    /// Whether it is in S3.
    pub fn is_remote(&self) -> bool {
        self.0.local_root.is_none()
    }

    /// The free space of its disk, if it is a folder and that can be found out.
    pub async fn free_bytes(&self) -> Option<u64> {
        let root = self.0.local_root.clone()?;
        let disk = tokio::task::spawn_blocking(move || rustix::fs::statvfs(root)).await.ok()?.ok()?;
        Some(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Writes a file of a job, from its parts in order. It may arrive after an erasure, so it must show no shares.
    pub async fn put(&self, job: &str, name: &str, parts: Vec<Bytes>) -> Result<(), StoreError> {
        self.0.objects.put(&path(job, name), parts.into_iter().collect()).await?;
        Ok(())
    }

    /// The same for a file with shares. On S3 that can only be read whole.
    pub async fn put_shares(
        &self,
        job: &str,
        name: &str,
        parts: Vec<Bytes>,
        permit: Permit,
    ) -> Result<(), StoreError> {
        self.0.put_claimed(&path(job, name), parts, permit.name, None).await
    }

    /// Reads a whole file.
    pub async fn get(&self, job: &str, name: &str) -> Result<Bytes, StoreError> {
        let path = path(job, name);
        Ok(self.0.unseal(&path, self.0.objects.get(&path).await?.bytes().await?).await?.0)
    }

    /// Reads a file, unless it is lost. A store that is out of order gives an error.
    pub async fn get_unless_lost(&self, job: &str, name: &str) -> Result<Option<Bytes>, StoreError> {
        let path = path(job, name);
        let Some(file) = self.0.get_unless_lost(&path).await? else { return Ok(None) };
        match self.0.unseal(&path, file).await {
            Err(error) if self.0.shows_damage(&error).await => Ok(None),
            unsealed => Ok(Some(unsealed?.0)),
        }
    }

    /// Reads parts of a file.
    pub async fn get_ranges(
        &self,
        job: &str,
        name: &str,
        ranges: &[Range<u64>],
    ) -> Result<Vec<Bytes>, StoreError> {
        Ok(self.0.get_ranges(&path(job, name), ranges).await?)
    }

    /// After a read has failed: whether the file is known to be missing or shorter than `least_bytes`. If not, the
    /// store may only have been slow.
    pub async fn lacks(&self, job: &str, name: &str, least_bytes: u64) -> bool {
        match self.0.objects.head(&path(job, name)).await {
            Ok(meta) => meta.size < least_bytes,
            Err(error) => matches!(error, object_store::Error::NotFound { .. }),
        }
    }

    /// The cheapest question that the store can answer.
    pub async fn probe(&self) -> Result<(), StoreError> {
        match self.0.objects.head(&Path::from("probe/absent")).await {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// The token that the store has now.
    pub async fn token(&self) -> Result<StoreToken, StoreError> {
        match self.0.objects.get(&TOKEN.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(Digest::of("trefoil store token", &found?.bytes().await?))),
        }
    }

    /// Gives the store a new token, which no backup of it has.
    pub async fn renew_token(&self) -> Result<(), StoreError> {
        self.0.objects.put(&TOKEN.into(), rand::random::<[u8; 16]>().to_vec().into()).await?;
        Ok(())
    }

    /// The names of a job's files.
    pub async fn list(&self, job: &str) -> Result<Vec<String>, StoreError> {
        match self.0.files_in(&format!("{ROOT}/{job}")).await {
            // Nothing can be below a file.
            Err(StoreError::Objects(error)) if has_cause(&error, &[ErrorKind::NotADirectory]) => {
                Ok(Vec::new())
            }
            files => Ok(last_parts(files?)),
        }
    }

    /// The jobs that have files.
    pub async fn jobs(&self) -> Result<Vec<String>, StoreError> {
        Ok(last_parts(self.0.folders_in(ROOT).await?))
    }

    /// Deletes one file, if it exists.
    pub async fn delete(&self, job: &str, name: &str) -> Result<(), StoreError> {
        self.0.delete(vec![path(job, name)]).await
    }

    /// The same for one that [`Scratch::put_shares`] has written.
    pub async fn delete_shares(&self, job: &str, name: &str) -> Result<(), StoreError> {
        let path = path(job, name);
        // A key that is not found now goes with the job.
        let start = self.0.objects.get_range(&path, 0..PREFIX_BYTES as u64).await.unwrap_or_default();
        self.0.delete(key_of(&path, &start).into_iter().chain([path]).collect()).await
    }

    /// Deletes all of a job's files.
    pub async fn delete_job(&self, job: &str) -> Result<(), StoreError> {
        self.0.delete_folder(&format!("{ROOT}/{job}")).await
    }
}

fn path(job: &str, name: &str) -> Path {
    Path::from_iter([ROOT, job, name])
}

fn last_parts(paths: Vec<Path>) -> Vec<String> {
    paths.iter().filter_map(Path::filename).map(str::to_owned).collect()
}
