//! Which workers a job's next tasks should go to.

use std::collections::BTreeMap;
use std::time::Duration;

use trefoil_protocol::schedule::Progress;
use trefoil_protocol::summary::TaskIndex;

use super::{Attempt, Job};
use crate::Time;
use crate::fleet::{Card, Fleet, Hand, Trio};

/// After this long, what is left of a stage is dealt again. That is how an idle worker takes over tasks that wait for another.
const DEAL_LASTS: Duration = Duration::from_millis(250);
/// An input with less than this part of what a task reads has no say in where it runs.
const LEAST_TELLING_PART: u64 = 8;

/// The workers of a stage's tasks that had no attempt, and when they were chosen.
pub(super) struct Deal {
    workers: BTreeMap<TaskIndex, Trio>,
    made: Time,
}

impl Job {
    /// The workers that one of the `missing` tasks should run on. One that has been late or has failed has none.
    pub fn dealt(
        &mut self,
        task: TaskIndex,
        missing: &[TaskIndex],
        fleet: &mut Fleet,
        now: Time,
    ) -> Option<Trio> {
        let stage = self.summary.tasks[task].stage;
        self.deals.retain(|_, deal| now - deal.made < DEAL_LASTS);
        if self.dealt_already(task).is_none() && self.can_be_dealt(task) {
            let of_stage =
                missing.iter().copied().filter(|task| self.summary.stages[stage].tasks.contains(task));
            let tasks = Vec::from_iter(of_stage.filter(|&task| self.can_be_dealt(task)));
            let workers = tasks.iter().copied().zip(fleet.deal(&self.hand(stage, &tasks))?).collect();
            self.deals.insert(stage, Deal { workers, made: now });
        }
        self.dealt_already(task).filter(|_| self.can_be_dealt(task))
    }

    fn can_be_dealt(&self, task: TaskIndex) -> bool {
        self.best[task].is_none() && self.tasks[task].avoid.is_empty()
    }

    fn dealt_already(&self, task: TaskIndex) -> Option<Trio> {
        self.deals.get(&self.summary.tasks[task].stage)?.workers.get(&task).copied()
    }

    fn hand(&self, stage: usize, tasks: &[TaskIndex]) -> Hand {
        let all = self.summary.stages[stage].tasks.clone();
        let attempts = all.clone().filter_map(|task| self.attempts.get(&self.best_name(task)?));
        let left = |attempt: &Attempt| match attempt.progress.into_iter().min().flatten() {
            None | Some(Progress::Placed) => 1.0,
            Some(Progress::Running) => 0.5,
            Some(Progress::Computed | Progress::Settled) => 0.0,
        };
        Hand {
            cost: self.summary.stages[stage].cost,
            chunks: all.len(),
            seat: (!self.is_background()).then_some(self.seat),
            cards: tasks.iter().map(|&task| self.card(task)).collect(),
            placed: attempts.map(|attempt| (attempt.placement.workers, left(attempt))).collect(),
        }
    }

    fn card(&self, index: TaskIndex) -> Card {
        let task = &self.summary.tasks[index];
        let all_bytes: u64 = task.read_bytes().sum();
        let telling = task
            .inputs
            .iter()
            .zip(task.read_bytes())
            .filter(|(_, bytes)| bytes * LEAST_TELLING_PART > all_bytes);
        Card {
            chunk: self.summary.task(index).chunk,
            // A merge reads each stored chunk once, and caches none.
            cached_bytes: if self.is_background() { 0 } else { task.stored_bytes },
            inputs: telling.filter_map(|(&input, bytes)| Some((self.holders(input)?, bytes))).collect(),
        }
    }

    /// The workers that have a task's outputs in memory, or are expected to.
    fn holders(&self, task: TaskIndex) -> Option<Trio> {
        match self.best_name(task).and_then(|name| self.attempts.get(&name)) {
            Some(attempt) => attempt.placement.stays_in_memory().then_some(attempt.placement.workers),
            None => self.dealt_already(task),
        }
    }
}
