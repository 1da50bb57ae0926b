//! Which tasks lack an attempt, and which outputs are worth keeping.

use std::collections::BTreeSet;

use trefoil_protocol::schedule::AttemptName;
use trefoil_protocol::summary::TaskIndex;

use super::{Attempt, Health, Job};

pub(super) struct Demand {
    /// The tasks that lack an attempt.
    pub missing: Vec<TaskIndex>,
    /// The attempts that are worth keeping, and those of them that only a [cut](super::cuts) has a use for.
    pub kept: BTreeSet<AttemptName>,
    pub spare: BTreeSet<AttemptName>,
    /// For each task, whether the job would have it to do if it lost all that is in memory. It is of use once cuts are near.
    pub is_exposed: Vec<bool>,
}

impl Job {
    /// Whether a settled attempt's outputs are with the coordinator or in the store, and need no worker.
    pub(super) fn is_durable(&self, attempt: &Attempt) -> bool {
        let task = self.summary.tasks.get(attempt.placement.name.task);
        attempt.is_settled()
            && (attempt.placement.checkpoint || task.is_some_and(|task| task.first_reader.is_none()))
    }

    /// Works back from the job's outputs to the tasks that lack an attempt, and the attempts worth keeping.
    pub(super) fn demand(&self) -> Demand {
        let mut needed = vec![false; self.tasks.len()];
        self.summary.finals.iter().for_each(|&task| needed[task] = true);
        let (mut missing, mut kept, mut read) = (Vec::new(), BTreeSet::new(), BTreeSet::<AttemptName>::new());
        let mut best_is_read = vec![false; self.tasks.len()];
        // The tasks at which a reader waits for an attempt that may yet fail. One that has settled stays until then.
        let mut is_waited_for = vec![false; self.tasks.len()];
        let (mut spare, mut is_exposed) = (BTreeSet::new(), vec![false; self.tasks.len()]);
        let mut attempts = self.attempts.iter().rev().skip_while(|(name, _)| name.task >= self.tasks.len());
        let mut next = attempts.next();
        for (task, best) in self.best.iter().enumerate().rev() {
            if needed[task] && best.is_none() {
                missing.push(task);
                self.summary.tasks[task].inputs.iter().for_each(|&input| needed[input] = true);
            }
            // Until one attempt at a task has settled, all that are not lost race for it.
            let decided = best.is_some_and(|best| best.is_settled);
            let (is_fallback, mut is_safe) = (is_exposed[task] || needed[task], false);
            while let Some((&name, attempt)) = next.filter(|(name, _)| name.task == task) {
                let is_best = self.if_best(&name).is_some();
                let is_read = if is_best { best_is_read[task] } else { read.contains(&name) };
                let stands_by = is_waited_for[task] && attempt.may_be_settled();
                let is_used = is_read || stands_by || needed[task] && (is_best || !decided);
                let is_in_cut = is_fallback && attempt.saving.cut.is_some() && !is_safe;
                if (is_used || is_in_cut) && attempt.health != Health::Lost {
                    // A checkpoint that is in no cut goes as soon as it has been read.
                    let stays = is_in_cut || self.summary.tasks[task].first_reader.is_none();
                    is_safe |= stays && self.is_durable(attempt);
                    spare.extend((!is_used).then_some(name));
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
            is_exposed[task] = is_fallback && !is_safe;
            if is_exposed[task] && self.cuts.are_near {
                self.summary.tasks[task].inputs.iter().for_each(|&input| is_exposed[input] = true);
            }
        }
        missing.reverse();
        Demand { missing, kept, spare, is_exposed }
    }
}
