//! Has workers read stored objects, so that a whole timeline does not pass through the coordinator's link.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use trefoil_protocol::job::{Class, Plan};
use trefoil_protocol::schedule::WorkerId;
use trefoil_protocol::summary::TaskIndex;
use trefoil_protocol::work::Command;
use trefoil_store::{Folder, ObjectId};
use trefoil_wire::stretched;

use super::Jobs;

/// A worker that has not answered by then is taken to have found nothing.
const TIMEOUT: Duration = Duration::from_secs(20);
/// A worker that takes longer to find nothing is not asked again for a while. Damage shows sooner.
const STALL: Duration = Duration::from_secs(5);
const MAX_HOMES: usize = 1 << 20;

/// A chunk's number, and the number of chunks in its dataset.
pub type Chunk = (usize, usize);

/// Where the scheduler has last had each chunk read by a query, and so will look for it in the cache.
#[derive(Default)]
pub struct Homes(HashMap<Chunk, WorkerId>);

impl Homes {
    pub fn note(&mut self, plan: &Plan, task: TaskIndex, worker: WorkerId) {
        if plan.spec.class != Class::Background && plan.summary.tasks[task].inputs.is_empty() {
            if self.0.len() == MAX_HOMES {
                self.0.clear();
            }
            self.0.insert((plan.summary.task(task).chunk, plan.summary.stage_of(task).tasks.len()), worker);
        }
    }

    /// One of the `workers`. Chunks that no query has read are dealt in turn, as the scheduler will deal them.
    pub fn choose(&self, chunk: Chunk, mut workers: Vec<WorkerId>) -> Option<WorkerId> {
        workers.sort_unstable();
        let known = self.0.get(&chunk).filter(|home| workers.contains(home));
        known.or_else(|| workers.get(chunk.0 % workers.len().max(1))).copied()
    }
}

impl Jobs {
    /// Has a chunk's home read all of one of its objects, and `keep` the planes if it has room. Returns the object's
    /// size if it is sound. With `None` it may be damaged, or no worker could tell.
    pub async fn check_object(&self, object: ObjectId, chunk: Chunk, keep: bool) -> Option<usize> {
        let (worker, answer) = self.job_table.lock().check_object(object, chunk, keep)?;
        let asked = Instant::now();
        let size = tokio::time::timeout(stretched(TIMEOUT), answer).await.ok().and_then(Result::ok).flatten();
        if size.is_none() && asked.elapsed() > stretched(STALL) {
            self.job_table.lock().note_stalled_check(worker);
        }
        size
    }

    /// Tells the workers that the timelines outside these folders need not stay in their caches.
    pub fn announce_timelines(&self, folders: Vec<Folder>) {
        self.job_table.lock().command_all(&Command::Timelines(folders));
    }

    pub fn worker_count(&self) -> usize {
        self.job_table.lock().worker_count()
    }
}
