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
    /// The workers that `task` should run on.
    pub fn dealt(&mut self, task: TaskIndex, fleet: &mut Fleet, now: Time) -> Option<Trio> {
        let stage = self.summary.tasks[task].stage;
        self.deals.retain(|_, deal| now - deal.made < DEAL_LASTS);
        if self.dealt_already(task).is_none() {
            let (tasks, hand) = self.hand(stage, task);
            let workers = tasks.into_iter().zip(fleet.deal(&hand)?).collect();
            self.deals.insert(stage, Deal { workers, made: now });
        }
        self.dealt_already(task)
    }

    fn dealt_already(&self, task: TaskIndex) -> Option<Trio> {
        self.deals.get(&self.summary.tasks[task].stage)?.workers.get(&task).copied()
    }

    /// The tasks of a stage that have not been tried, and the one that is `wanted` now.
    fn hand(&self, stage: usize, wanted: TaskIndex) -> (Vec<TaskIndex>, Hand) {
        let all = self.summary.stages[stage].tasks.clone();
        let is_open =
            |&task: &TaskIndex| task == wanted || self.is_untried(task) && self.summary.is_needed(task);
        let tasks = Vec::from_iter(all.clone().filter(is_open));
        let attempts = all.clone().filter_map(|task| self.attempts.get(&self.best_name(task)?));
        let left = |attempt: &Attempt| match attempt.progress.into_iter().min().flatten() {
            None | Some(Progress::Placed) => 1.0,
            Some(Progress::Running) => 0.5,
            Some(Progress::Computed | Progress::Settled) => 0.0,
        };
        let hand = Hand {
            cost: self.summary.stages[stage].cost,
            chunks: all.len(),
            seat: (!self.is_background()).then_some(self.seat),
            cards: tasks.iter().map(|&task| self.card(task)).collect(),
            placed: attempts.map(|attempt| (attempt.placement.workers, left(attempt))).collect(),
        };
        (tasks, hand)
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
