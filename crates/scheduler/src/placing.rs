//! Gives the tasks of one job that lack an attempt to the workers.

use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::{AttemptName, Placement, SchedulerCommand};
use trefoil_protocol::summary::TaskIndex;

use crate::fleet::Need;
use crate::{STAGES_AHEAD, Scheduler, Time};

impl Scheduler {
    /// Places what it can of the `missing` tasks. Notes whether there was room for all whose inputs are ready.
    pub(crate) fn place(&mut self, id: JobId, mut missing: Vec<TaskIndex>, reserved_share: f64, now: Time) {
        let job = self.jobs.get_mut(&id).expect("the job was just reviewed");
        let summary = job.summary().clone();
        job.lacks_room = false;
        let Some(grant) = job.grant.filter(|_| !job.is_starving()) else { return };
        if summary.is_merge {
            // What these store takes a third of the room of the checkpoints that they free.
            missing.sort_by_cached_key(|&task| !summary.is_final(task));
        }
        let stages_ahead = match (self.fleet.is_shorthanded(), job.is_long()) {
            // A passing suspicion must not decide where all of a job's stages run.
            (true, _) => 0,
            // Its stages take seconds, and each teaches who should get the next.
            (false, true) => 1,
            (false, false) => STAGES_AHEAD,
        };
        for &task in &missing {
            if !grant.allows(job, task) {
                break;
            }
            let Some((inputs, ahead)) = job.inputs_for(task, now) else { continue };
            if ahead > stages_ahead {
                continue;
            }
            let need = Need {
                claim: job.claim(id, task, ahead),
                dealt: job.dealt(task, &missing, &mut self.fleet, now),
                chunks: summary.stage_of(task).tasks.len(),
                is_overdue: job.is_overdue,
                reserved_share,
                avoid: job.workers_to_avoid(task),
            };
            let Some(workers) = self.fleet.reserve(&need) else {
                job.lacks_room |= ahead == 0;
                continue;
            };
            let name = AttemptName { task, serial: self.next_serial };
            self.next_serial += 1;
            let checkpoint = grant.spills(job, task) || job.records_result(task);
            let placement = Placement { name, workers, inputs, checkpoint, cached: false };
            self.doubling.note_attempt(summary.stage_of(task).cost.work, job.is_untried(task), &self.fleet);
            job.add(placement.clone(), ahead);
            self.commands.push(SchedulerCommand::Place(id, placement));
        }
    }
}
