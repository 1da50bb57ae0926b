//! A job that is tried again has the same name, and so the same folder. No deletion of that folder may overlap its
//! next opening, or the new run would lose its plan and the checkpoints that it has just recovered.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, MutexGuard};

/// The folders that are being opened or deleted, by the names of their jobs.
#[derive(Default)]
pub struct JobFolders(HashMap<String, Weak<JobFolder>>);

impl JobFolders {
    pub fn of(&mut self, job: impl ToString) -> Arc<JobFolder> {
        let job = job.to_string();
        self.0.retain(|_, folder| folder.strong_count() > 0);
        let folder = self.0.get(&job).and_then(Weak::upgrade).unwrap_or_default();
        self.0.insert(job, Arc::downgrade(&folder));
        folder
    }
}

#[derive(Default)]
pub struct JobFolder {
    turn: Mutex<()>,
    is_doomed: AtomicBool,
}

impl JobFolder {
    /// Waits for a deletion that has begun, and keeps any other waiting.
    pub async fn lock(&self) -> MutexGuard<'_, ()> {
        self.turn.lock().await
    }

    /// Calls off a deletion that has not begun, and returns whether there was one.
    pub fn spare(&self) -> bool {
        self.is_doomed.swap(false, Ordering::SeqCst)
    }

    /// Runs `deletion` in the background, unless the folder is spared first.
    pub fn delete(self: Arc<Self>, deletion: impl Future<Output = ()> + Send + 'static) {
        self.is_doomed.store(true, Ordering::SeqCst);
        tokio::spawn(async move {
            let _turn = self.lock().await;
            if self.is_doomed.swap(false, Ordering::SeqCst) {
                deletion.await;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};
    use trefoil_protocol::job::JobId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_deletion_ends_before_its_job_is_opened_again_or_never_begins() {
        let (mut folders, job, slow) = (JobFolders::default(), JobId::default(), Duration::from_secs(20));
        let start = Instant::now();
        folders.of(job).delete(sleep(slow));
        tokio::task::yield_now().await;
        drop(folders.of(JobId::of("another job", &0)).lock().await);
        assert!(start.elapsed() < slow);

        let folder = folders.of(job);
        let opening = folder.lock().await;
        assert!(start.elapsed() >= slow);
        let (deleted, was_deleted) = tokio::sync::oneshot::channel();
        folders.of(job).delete(async { _ = deleted.send(()) });
        tokio::task::yield_now().await;
        assert!(folders.of(job).spare());
        drop(opening);
        assert!(was_deleted.await.is_err());
    }
}
