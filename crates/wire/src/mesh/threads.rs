//! A fixed number of threads that serve any number of connections.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::LocalBoxFuture;
use tokio::sync::mpsc;
use tokio::task::{LocalSet, spawn_local};

use super::lower_priority;
use crate::vital;

type Task = Box<dyn FnOnce() -> LocalBoxFuture<'static, ()> + Send>;

/// Threads of one priority. A task stays on the thread that began it. Dropping this ends the threads and their tasks.
pub(super) struct Threads {
    queues: Vec<mpsc::UnboundedSender<Task>>,
    next: AtomicUsize,
}

impl Threads {
    pub fn start(name: &str, count: usize, niceness: u8) -> io::Result<Self> {
        let start = |_| {
            let (queue, mut tasks) = mpsc::unbounded_channel::<Task>();
            let serve = async move {
                while let Some(task) = tasks.recv().await {
                    spawn_local(task());
                }
            };
            std::thread::Builder::new().name(name.into()).spawn(move || {
                vital::run(|| {
                    lower_priority(niceness.into());
                    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
                    LocalSet::new()
                        .block_on(&runtime.expect("a new worker has file descriptors left"), serve);
                });
            })?;
            Ok(queue)
        };
        Ok(Self { queues: (0..count).map(start).collect::<io::Result<_>>()?, next: AtomicUsize::new(0) })
    }

    /// Gives `task` to the thread whose turn it is.
    pub fn spawn(&self, task: impl AsyncFnOnce() + Send + 'static) {
        let queue = &self.queues[self.next.fetch_add(1, Ordering::Relaxed) % self.queues.len()];
        // A thread outlives its queue, or has ended the process.
        _ = queue.send(Box::new(|| Box::pin(async { task().await })));
    }
}
