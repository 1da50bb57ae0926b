//! Settled outputs that the scheduler has written to the store after all, for a job's cut.
//!
//! Once a worker has done that, the attempt's placement says so, and it is a checkpoint like any other. A corrupt scheduler
//! gains nothing by these commands: it could have placed the attempt with a checkpoint.

use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::{AttemptName, Placement, Report};
use trefoil_protocol::work::{AttemptState, Command};
use trefoil_worker::checkpoint;

use super::JobTable;

impl JobTable {
    pub(super) fn save(&mut self, id: JobId, name: AttemptName) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        let settled = job.attempts.get_mut(&name).filter(|it| matches!(it.state, AttemptState::Settled(_)));
        let Some(entry) = settled.filter(|entry| !entry.is_saving) else { return };
        job.cut_wait.note_order(name);
        let is_stored = entry.placement.checkpoint;
        let Some(session) = self.workers.get(&entry.placement.workers[self.party]).filter(|_| !is_stored)
        else {
            return self.report(Report::Saved(id, name, is_stored));
        };
        (entry.is_saving, job.has_scratch) = (true, true);
        session.sender.post(&Command::Save(id, name));
    }

    pub(super) fn note_saved(&mut self, id: JobId, name: AttemptName, is_stored: bool) {
        let note = |placement: &mut Placement| {
            (placement.checkpoint, placement.cached) = (placement.checkpoint || is_stored, true)
        };
        if let Some(orphan) = self.orphans.get_mut(&id) {
            orphan.attempts.entry(name).and_modify(|(placement, _)| note(placement));
        } else if let Some(job) = self.jobs.get_mut(&id)
            && let Some(entry) = job.attempts.get_mut(&name)
        {
            note(&mut entry.placement);
            (entry.is_saving, job.has_scratch) = (false, true);
            job.note(|view| view.is_patient |= is_stored);
            self.report(Report::Saved(id, name, is_stored));
        } else {
            self.delete_checkpoint(id, name);
        }
    }

    /// Frees the memory of an attempt that is in the store too.
    pub(super) fn evict(&mut self, id: JobId, name: AttemptName) {
        let entry = self.jobs.get_mut(&id).and_then(|job| job.attempts.get_mut(&name));
        if let Some(entry) = entry.filter(|entry| entry.is_stored()) {
            entry.placement.cached = false;
            if let Some(session) = self.workers.get(&entry.placement.workers[self.party]) {
                session.sender.post(&Command::Evict(id, name));
            }
        }
    }

    /// A worker has said that it does not have an attempt's outputs. Returns whether the store does.
    pub(super) fn falls_back_on_store(&mut self, id: JobId, name: AttemptName) -> bool {
        self.evict(id, name);
        self.jobs.get(&id).and_then(|job| job.attempts.get(&name)).is_some_and(|entry| entry.is_stored())
    }

    #[cfg(test)]
    pub fn is_saving(&self, id: JobId) -> bool {
        self.jobs[&id].is_saving()
    }

    /// What cannot be deleted now goes with the job.
    pub(super) fn delete_checkpoint(&self, id: JobId, name: AttemptName) {
        let scratch = self.scratch.clone();
        tokio::spawn(async move { checkpoint::delete(&scratch, id, name).await });
    }
}
