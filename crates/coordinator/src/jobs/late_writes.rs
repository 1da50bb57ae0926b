//! No store fences a worker's writes. One that has stood still while its job ended finishes the writes that it had begun,
//! perhaps after their shares were erased. So the store is swept again as soon as it is back.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::{AttemptName, WorkerId};

/// Most silent workers never come back. The periodic sweeps find what a forgotten one writes.
const MAX_MISSED_ENDS: usize = 1 << 14;
/// For so long after its return, a worker may still be writing.
const WRITING: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LateWrites {
    /// The jobs that have ended while a worker was silent, oldest first.
    missed_ends: VecDeque<(WorkerId, JobId)>,
    /// Those whose worker is back, and since when.
    writing: HashMap<JobId, Instant>,
    /// The saves for cuts that have been ordered and not answered. They outlast their attempts and their jobs.
    saves: HashMap<(JobId, AttemptName), WorkerId>,
}

impl LateWrites {
    pub fn note_missed_end(&mut self, worker: WorkerId, job: JobId) {
        if self.missed_ends.len() == MAX_MISSED_ENDS {
            self.missed_ends.pop_front();
        }
        self.missed_ends.push_back((worker, job));
    }

    pub fn note_save(&mut self, worker: WorkerId, job: JobId, name: AttemptName) {
        self.saves.insert((job, name), worker);
    }

    /// The job may have ended meanwhile, so its folder is swept.
    pub fn note_saved(&mut self, job: JobId, name: AttemptName, has_ended: bool) {
        if self.saves.remove(&(job, name)).is_some() && has_ended {
            self.writing.insert(job, Instant::now());
        }
    }

    /// Its connection has ended, so the end of its saves may never be heard of.
    pub fn note_gone(&mut self, worker: WorkerId) {
        let saves = self.saves.extract_if(|_, by| *by == worker);
        self.writing.extend(saves.map(|((job, _), _)| (job, Instant::now())));
    }

    /// The jobs for which a worker has yet to end a save.
    pub fn saving(&self) -> impl Iterator<Item = JobId> {
        self.saves.keys().map(|&(job, _)| job)
    }

    /// Returns the jobs whose end it has missed.
    pub fn note_back(&mut self, worker: WorkerId) -> Vec<JobId> {
        let jobs = Vec::from_iter(self.missed_ends.iter().filter(|it| it.0 == worker).map(|it| it.1));
        self.missed_ends.retain(|it| it.0 != worker);
        self.writing.extend(jobs.iter().map(|&job| (job, Instant::now())));
        jobs
    }

    /// The ended jobs whose files may be appearing in the store just now.
    pub fn jobs(&mut self) -> impl Iterator<Item = JobId> {
        self.writing.retain(|_, since| since.elapsed() < WRITING);
        self.writing.keys().copied()
    }
}
