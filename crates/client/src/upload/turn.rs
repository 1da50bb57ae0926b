//! Uploads that share a work folder take turns from their last look at the earlier batches until the parties know of
//! theirs. So of two that run at once, the second is compared with the first.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::Failure;

/// A turn takes a few calls to the parties.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(5);

/// It ends when it is dropped.
pub(super) struct Turn {
    _lock: File,
}

impl Turn {
    /// `None` if the folder cannot be locked. A small upload needs none.
    pub(super) async fn take(folder: &Path) -> Result<Option<Self>, Failure> {
        let Ok(lock) = File::open(folder) else { return Ok(None) };
        let taken = async {
            loop {
                match lock.try_lock() {
                    Err(TryLockError::WouldBlock) => sleep(PAUSE).await,
                    locked => return locked.ok().map(|()| Self { _lock: lock }),
                }
            }
        };
        let why = |_| format!("another upload keeps {} locked, so nothing was sent", folder.display());
        timeout(PATIENCE, taken).await.map_err(why).map_err(Failure::Unavailable)
    }
}
