//! Uploads that share a work folder take turns from their last look at the earlier batches until the parties know of
//! theirs. So of two that run at once, the second is compared with the first.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Failure;
use crate::outage;

/// A turn takes a few calls to the parties, and longer only while one is away.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(5);

/// It looks for an outage well before its patience ends, or it would miss one that is just over.
async fn may_wait(began: Instant) -> bool {
    began.elapsed() < PATIENCE / 4 || outage::excuses(began).await || began.elapsed() < PATIENCE
}

/// It ends when it is dropped.
pub(super) struct Turn {
    _lock: File,
}

impl Turn {
    /// `None` if the folder cannot be locked. A small upload needs none.
    pub(super) async fn take(folder: &Path) -> Result<Option<Self>, Failure> {
        let Ok(lock) = File::open(folder) else { return Ok(None) };
        let began = Instant::now();
        loop {
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) if may_wait(began).await => sleep(PAUSE).await,
                Err(TryLockError::WouldBlock) => {
                    let why =
                        format!("another upload keeps {} locked, so nothing was sent", folder.display());
                    return Err(Failure::Unavailable(why));
                }
                locked => return Ok(locked.ok().map(|()| Self { _lock: lock })),
            }
        }
    }
}
