//! Which tasks lack an attempt, and which outputs are worth keeping.

use std::collections::BTreeSet;

use trefoil_protocol::schedule::AttemptName;
use trefoil_protocol::summary::TaskIndex;

use super::{Attempt, Health, Job};

/// Once a task of a merge has settled so often, faults may come faster than [cuts](crate::cuts), and all is written.
/// Its tries would be no guide: one that is placed early is tried again whenever an input is late.
const SETTLEMENTS_BETWEEN_CUTS: u32 = 4;

impl Job {
    /// Whether the outputs of `task` are better made again after a fault than written to the store.
    pub fn is_between_cuts(&self, task: TaskIndex) -> bool {
        let is_written = self.is_written[self.summary.tasks[task].stage];
        !is_written && self.max_settlements < SETTLEMENTS_BETWEEN_CUTS && !self.has_outgrown_memory
    }

    /// Whether a settled attempt's outputs are with the coordinator or in the store, and need no worker.
    pub(super) fn is_durable(&self, attempt: &Attempt) -> bool {
        let task = self.summary.tasks.get(attempt.placement.name.task);
        attempt.is_settled()
            && (attempt.placement.checkpoint || task.is_some_and(|task| task.first_reader.is_none()))
    }

    /// Works back from the job's outputs to the tasks that lack an attempt, and the attempts worth keeping.
    pub(super) fn demand(&self) -> (Vec<TaskIndex>, BTreeSet<AttemptName>) {
        let mut needed = vec![false; self.tasks.len()];
        self.summary.finals.iter().for_each(|&task| needed[task] = true);
        let (mut missing, mut kept, mut read) = (Vec::new(), BTreeSet::new(), BTreeSet::<AttemptName>::new());
        let mut best_is_read = vec![false; self.tasks.len()];
        // The tasks at which a reader waits for an attempt that may yet fail. One that has settled stays until then.
        let mut is_waited_for = vec![false; self.tasks.len()];
        // The tasks that a merge would need again if it lost all that is in memory. Their checkpoints stay.
        let mut is_fallback = vec![false; self.tasks.len()];
        let mut attempts = self.attempts.iter().rev().skip_while(|(name, _)| name.task >= self.tasks.len());
        let mut next = attempts.next();
        for (task, best) in self.best.iter().enumerate().rev() {
            if needed[task] && best.is_none() {
                missing.push(task);
                self.summary.tasks[task].inputs.iter().for_each(|&input| needed[input] = true);
            }
            // Until one attempt at a task has settled, all that are not lost race for it.
            let decided = best.is_some_and(|best| best.is_settled);
            let (mut is_wanted, mut is_stored) = (is_fallback[task], false);
            while let Some((&name, attempt)) = next.filter(|(name, _)| name.task == task) {
                let is_best = self.if_best(&name).is_some();
                let is_read = if is_best { best_is_read[task] } else { read.contains(&name) };
                let is_durable = is_best && self.is_durable(attempt);
                let is_spare = is_waited_for[task] && attempt.may_be_settled();
                let wanted = is_spare
                    || is_read
                    || needed[task] && (is_best || !decided)
                    || is_fallback[task] && is_durable;
                if wanted && attempt.health != Health::Lost {
                    (is_wanted, is_stored) = (true, is_stored || is_durable);
                    kept.insert(name);
                    for input in if attempt.is_settled() { &[] } else { &attempt.placement.inputs[..] } {
                        if self.input(input).is_some_and(|input| !input.is_settled)
                            && let Some(is_waited_for) = is_waited_for.get_mut(input.task)
                        {
                            *is_waited_for = true;
                        }
                        match self.if_best(input) {
                            Some(_) => best_is_read[input.task] = true,
                            None => _ = read.insert(*input),
                        }
                    }
                }
                next = attempts.next();
            }
            if self.summary.is_merge && is_wanted && !is_stored {
                self.summary.tasks[task].inputs.iter().for_each(|&input| is_fallback[input] = true);
            }
        }
        missing.reverse();
        (missing, kept)
    }
}
