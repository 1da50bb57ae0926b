//! Room that a folder store or an embedded catalog sets aside, so that small records can still be written when its disk is full.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use rustix::fs::FallocateFlags;

use crate::StoreError;
use crate::bucket::{Bucket, has_cause};

const FILE: &str = "reserve";
const RESERVE_BYTES: u64 = 4 << 20;
/// What a file and its folders may take beyond its bytes.
const OVERHEAD_BYTES: u64 = 16 << 10;

/// Writes that may use the reserve. It is a file, which they cut short by as much as they need.
#[derive(Clone)]
pub(crate) struct Reserve {
    bucket: Bucket,
    file: Option<ReserveFile>,
}

impl Reserve {
    pub(crate) fn of(bucket: &Bucket) -> Self {
        Self {
            bucket: bucket.clone(),
            file: bucket.local_root.as_ref().map(|root| ReserveFile::at(root.join(FILE))),
        }
    }

    /// Writes a file for [`Bucket::get_checked`].
    pub(crate) async fn put_checked(&self, path: &Path, mut bytes: Vec<u8>) -> Result<(), StoreError> {
        bytes.extend(blake3::hash(&bytes).as_bytes());
        let bytes = bytes::Bytes::from(bytes);
        loop {
            match self.bucket.objects.put(path, bytes.clone().into()).await {
                Ok(_) => break,
                Err(error)
                    if is_full(&error)
                        && self.file.as_ref().is_some_and(|it| it.release(bytes.len() as u64)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.file.iter().for_each(ReserveFile::fill);
        Ok(())
    }
}

/// A file that only takes up room.
#[derive(Clone)]
pub(crate) struct ReserveFile(PathBuf);

impl ReserveFile {
    pub(crate) fn at(path: PathBuf) -> Self {
        let file = Self(path);
        file.fill();
        file
    }

    /// Frees room for so many bytes. `false` if nothing was left.
    pub(crate) fn release(&self, bytes: u64) -> bool {
        self.shorten(bytes).unwrap_or(false)
    }

    /// Takes the room back, but no more than half of what the disk has. On a full disk it stays as it is.
    pub(crate) fn fill(&self) {
        _ = self.lengthen();
    }

    fn shorten(&self, bytes: u64) -> io::Result<bool> {
        let file = File::options().write(true).open(&self.0)?;
        let left = file.metadata()?.len();
        file.set_len(left.saturating_sub(bytes + OVERHEAD_BYTES))?;
        Ok(left > 0)
    }

    fn lengthen(&self) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.0)?;
        let (taken, disk) = (file.metadata()?.len(), rustix::fs::fstatvfs(&file)?);
        let wanted = RESERVE_BYTES.min(taken.saturating_add(disk.f_bavail.saturating_mul(disk.f_frsize)) / 2);
        if wanted > taken {
            rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, wanted)?;
        }
        Ok(())
    }
}

fn is_full(error: &object_store::Error) -> bool {
    has_cause(error, &[ErrorKind::StorageFull, ErrorKind::QuotaExceeded])
}
