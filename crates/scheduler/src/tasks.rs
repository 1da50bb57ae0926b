//! One job's tasks and attempts: which are healthy, which are missing, and which are of no more use.
//!
//! All of that follows from the attempts' progress and from their workers, by two walks through the graph. Health flows
//! forward, from inputs to their readers. Demand flows back, from the job's outputs. News marks a task as *stale*, and
//! each walk goes on from a stale task only if something about it has changed. So a review costs as much as its news.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::{AttemptName, Placement, Progress, WorkerId};
use trefoil_protocol::summary::{GraphSummary, TaskCost, TaskIndex};
use trefoil_wire::Party;

use crate::attempt::{Attempt, Health, Outlook};
use crate::fleet::{Fleet, Team};
use crate::load::{Allowance, Charge, Claim};
use crate::timing::{Moment, StageTimes};
use crate::{STAGES_AHEAD, Time};

/// A task is tried again when it is late, and a third time if that attempt takes this many times as long again.
const VERY_LATE_FACTOR: u32 = 3;
/// A task that keeps failing waits this long before its third try, and twice as long before each further one.
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// After this many attempts a task is no longer placed early: each new attempt at any input would need another.
const EARLY_TRIES: u32 = 3;
const HEDGING_TRIES: u32 = 8;

/// What a review has to know of the job as a whole.
#[derive(Clone, Copy)]
pub struct Context {
    pub job: JobId,
    pub is_long: bool,
    pub is_background: bool,
    pub clock: Moment,
}

impl Context {
    /// Whether the job's tasks get the processors too unevenly for their times to say much of their workers.
    fn runs_unevenly(&self) -> bool {
        self.is_long || self.is_background
    }

    pub fn claim(&self, cost: TaskCost, ahead: u32) -> Claim {
        let bytes = cost.working_bytes.saturating_sub(cost.output_bytes);
        Claim { job: self.job, bytes, output_bytes: cost.output_bytes, is_long: self.is_long, ahead }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Status {
    /// Its gates are done, or nothing needs it.
    #[default]
    Idle,
    /// It is needed, and has no healthy attempt.
    Missing,
    /// Its best attempt has yet to end its gates.
    Running,
}

#[derive(Clone, Default)]
struct TaskState {
    /// The tasks that read from it.
    readers: Vec<u32>,
    /// How many of those are missing. The job's outputs count as one more.
    needed_by: u32,
    status: Status,
    /// The healthy attempt that has come furthest.
    best: Option<AttemptName>,
    was_computed: bool,
    tries: u32,
    failures: u32,
    not_before: Time,
    /// How many of its attempts have been late.
    late_attempts: u32,
    /// The workers of its last attempt that was late, or that failed when others had failed already.
    avoid: Option<Team>,
}

impl TaskState {
    /// An attempt has failed though its workers and inputs seem sound. Once may be chance.
    fn fail_unexplained(&mut self, workers: Team, now: Time) {
        self.failures += 1;
        if let Some(doublings) = self.failures.checked_sub(2) {
            self.not_before = now + MAX_BACKOFF.min(FIRST_BACKOFF * (1 << doublings.min(16)));
            self.avoid = Some(workers);
        }
    }

    /// How many times its stage's limit an attempt may take. If three are late, the cause is not their workers.
    fn patience(&self) -> Option<u32> {
        [1, VERY_LATE_FACTOR].get(self.late_attempts as usize).copied()
    }
}

/// How many of a stage's tasks have yet to end their gates.
#[derive(Clone, Copy, Default)]
pub struct Unfinished {
    pub missing: u64,
    pub running: u64,
}

/// What a review has found.
#[derive(Default)]
pub struct Changes {
    pub dropped: Vec<AttemptName>,
    /// The tasks whose gates have ended for the first time.
    pub computed: Vec<TaskIndex>,
}

/// A missing task that could be placed now.
pub struct Placeable {
    pub task: TaskIndex,
    /// How many stages of gates it would wait for.
    pub ahead: u32,
}

#[derive(Default)]
pub struct Tasks {
    summary: Arc<GraphSummary>,
    /// In the order of their tasks, and so each after its inputs.
    attempts: BTreeMap<AttemptName, Attempt>,
    /// For each attempt that is read: by how many that have not settled.
    holds: HashMap<AttemptName, u32>,
    states: Vec<TaskState>,
    times: Vec<StageTimes>,
    unfinished: Vec<Unfinished>,
    stale: BTreeSet<TaskIndex>,
    /// The missing tasks, but for those that are known to wait for an input.
    candidates: BTreeSet<TaskIndex>,
    /// The size of the checkpoints that are, or will be, in the workers' memory too.
    cached_bytes: u64,
    /// Of any one task.
    max_tries: u32,
    /// How many tasks, and links between two, have been looked at.
    steps: u64,
}

/// The names of all attempts at `tasks`.
fn names(tasks: Range<TaskIndex>) -> Range<AttemptName> {
    AttemptName { task: tasks.start, serial: 0 }..AttemptName { task: tasks.end, serial: 0 }
}

/// News.
impl Tasks {
    pub fn describe(&mut self, summary: Arc<GraphSummary>) {
        self.states = vec![TaskState::default(); summary.tasks.len()];
        for (reader, task) in (0..).zip(&summary.tasks) {
            task.inputs.iter().for_each(|&input| self.states[input].readers.push(reader));
        }
        summary.finals.iter().for_each(|&task| self.states[task].needed_by += 1);
        self.times = vec![StageTimes::default(); summary.stages.len()];
        self.unfinished = vec![Unfinished::default(); summary.stages.len()];
        self.summary = summary;
        self.reconsider_all();
    }

    /// Replaces all that a party has said of the attempts.
    pub fn open_at(&mut self, party: Party, attempts: Vec<(Placement, Progress)>) {
        for attempt in self.attempts.values_mut() {
            // While a coordinator was away, no news did not mean no progress.
            (attempt.progress[party], attempt.ready_since) = (None, None);
        }
        for (placement, progress) in attempts {
            let attempt =
                self.attempts.entry(placement.name).or_insert_with(|| Attempt::new(placement, None));
            attempt.progress[party] = Some(progress);
        }
        self.reconsider_all();
    }

    fn reconsider_all(&mut self) {
        self.stale.extend(self.attempts.keys().map(|name| name.task));
        self.stale.extend(&self.summary.finals);
        self.cached_bytes = self.attempts.values().map(|attempt| self.cached_bytes_of(attempt)).sum();
    }

    /// Something has changed about these workers.
    pub fn reconsider(&mut self, workers: &BTreeSet<(Party, WorkerId)>) {
        let is_affected = |team: Team| team.into_iter().enumerate().any(|worker| workers.contains(&worker));
        let affected = self.attempts.iter().filter(|(_, attempt)| is_affected(attempt.placement.workers));
        self.stale.extend(affected.map(|(name, _)| name.task));
    }

    pub fn advance(&mut self, party: Party, name: AttemptName, progress: Progress, clock: Moment) {
        let Some(attempt) = self.attempts.get_mut(&name).filter(|attempt| !attempt.is_settled()) else {
            return;
        };
        let before = attempt.progress.into_iter().min();
        let had_inputs = attempt.has_reached(Progress::Running);
        attempt.progress[party] = attempt.progress[party].max(Some(progress));
        if attempt.progress.into_iter().min() == before {
            return;
        }
        self.stale.insert(name.task);
        // The time that a cold cache took tells nothing of the workers' speed.
        if !had_inputs && attempt.has_reached(Progress::Running) {
            attempt.ready_since = attempt.ready_since.and(Some(clock));
        }
        if let Some(since) = attempt.ready_since.filter(|_| attempt.is_settled()) {
            let stage = self.summary.tasks[name.task].stage;
            self.times[stage].note_settled(since, clock, attempt.placement.workers);
        }
    }

    pub fn fail(&mut self, name: AttemptName) {
        if let Some(attempt) = self.attempts.get_mut(&name) {
            attempt.failed = true;
            self.stale.insert(name.task);
        }
    }

    /// Drops all attempts, and returns their names.
    pub fn clear(&mut self, fleet: &mut Fleet) -> Vec<AttemptName> {
        let all: Vec<_> = self.attempts.keys().copied().collect();
        let mut unheld = BTreeSet::new();
        all.iter().for_each(|&name| self.remove(name, &mut unheld, fleet));
        all
    }
}

/// What is known.
impl Tasks {
    pub fn summary(&self) -> &Arc<GraphSummary> {
        &self.summary
    }

    pub fn has_attempts(&self) -> bool {
        !self.attempts.is_empty()
    }

    pub fn placements(&self) -> impl Iterator<Item = &Placement> {
        self.attempts.range(names(0..self.states.len())).map(|(_, attempt)| &attempt.placement)
    }

    pub fn cached_bytes(&self) -> u64 {
        self.cached_bytes
    }

    pub fn steps(&self) -> u64 {
        self.steps
    }

    /// For each stage.
    pub fn unfinished(&self) -> &[Unfinished] {
        &self.unfinished
    }

    /// If the job is done: an attempt for each final task.
    pub fn winners(&self) -> Option<Vec<AttemptName>> {
        let settled = |&task: &TaskIndex| self.best(task).filter(|best| best.is_settled());
        let winners: Vec<_> = self.summary.finals.iter().rev().map(settled).collect::<Option<_>>()?;
        Some(winners.into_iter().rev().map(|winner| winner.placement.name).collect())
    }

    fn best(&self, task: TaskIndex) -> Option<&Attempt> {
        self.attempts.get(&self.states[task].best?)
    }

    fn attempts_at(&self, task: TaskIndex) -> Vec<AttemptName> {
        let all = AttemptName { task, serial: 0 }..=AttemptName { task, serial: u64::MAX };
        self.attempts.range(all).map(|(&name, _)| name).collect()
    }

    /// Whether a settled attempt's outputs are with the coordinator or in the store, and need no worker.
    fn is_durable(&self, attempt: &Attempt) -> bool {
        let task = &self.summary.tasks[attempt.placement.name.task];
        attempt.is_settled() && (attempt.placement.checkpoint || task.first_reader.is_none())
    }

    fn cached_bytes_of(&self, attempt: &Attempt) -> u64 {
        let task = self.summary.tasks.get(attempt.placement.name.task).filter(|_| attempt.placement.cached);
        task.map_or(0, |task| self.summary.stages[task.stage].cost.output_bytes)
    }
}

/// The review.
impl Tasks {
    /// Brings health, demand and the workers' loads up to date. Returns `None` if there was no news.
    pub fn review(&mut self, context: Context, fleet: &mut Fleet) -> Option<Changes> {
        self.find_late(context, fleet);
        if self.stale.is_empty() {
            return None;
        }
        let mut judged = BTreeSet::new();
        while let Some(task) = self.stale.pop_first() {
            if task < self.states.len() {
                self.judge_task(task, context, fleet);
            }
            judged.insert(task);
        }
        let mut changes = Changes::default();
        while let Some(task) = judged.pop_last() {
            self.steps += 1;
            if task < self.states.len() {
                self.update_status(task, &mut judged, &mut changes);
            }
            self.keep_or_drop(task, &mut judged, &mut changes, fleet);
        }
        Some(changes)
    }

    /// Marks the tasks whose attempts have just become late. A stage is searched only if its oldest may be.
    fn find_late(&mut self, context: Context, fleet: &mut Fleet) {
        for (stage, times) in self.summary.stages.iter().zip(&mut self.times) {
            times.update(stage.tasks.len(), context.runs_unevenly(), fleet);
            let Some(earliest) = times.earliest_ready else { continue };
            let limit = times.limit(stage, context.runs_unevenly(), fleet);
            if context.clock.own - earliest <= limit || !fleet.has_choice() {
                continue;
            }
            times.earliest_ready = None;
            for (name, attempt) in self.attempts.range(names(stage.tasks.clone())) {
                self.steps += 1;
                let since = attempt.ready_since.filter(|_| !attempt.is_settled());
                let (Some(since), Some(patience)) = (since, self.states[name.task].patience()) else {
                    continue;
                };
                if context.clock.own - since.own > limit * patience {
                    self.stale.insert(name.task);
                } else {
                    times.note_ready(since);
                }
            }
        }
    }

    /// Judges a task's attempts, after those of its inputs. If that changes what its readers see, they are stale too.
    fn judge_task(&mut self, task: TaskIndex, context: Context, fleet: &mut Fleet) {
        let (best_before, mut has_changed) = (self.states[task].best.take(), false);
        for name in self.attempts_at(task) {
            self.judge(name, context, fleet);
            self.recharge(name, context, fleet);
            let attempt = self.attempts.get_mut(&name).expect("it was just listed");
            has_changed |= attempt.seen_as.replace(attempt.outlook()) != attempt.seen_as;
        }
        let state = &self.states[task];
        if has_changed || state.best != best_before {
            self.steps += state.readers.len() as u64;
            self.stale.extend(state.readers.iter().map(|&reader| reader as TaskIndex));
        }
    }

    /// The worst of what an attempt sees of its inputs.
    fn outlook_of_inputs(&self, attempt: &Attempt) -> Outlook {
        let gone = Outlook { health: Health::Lost, reader_ahead: 0, is_settled: false };
        let inputs = attempt.placement.inputs.iter();
        let inputs = inputs.map(|input| self.attempts.get(input).map_or(gone, Attempt::outlook));
        inputs.fold(Outlook { health: Health::Healthy, reader_ahead: 0, is_settled: true }, |a, b| Outlook {
            health: a.health.min(b.health),
            reader_ahead: a.reader_ahead.max(b.reader_ahead),
            is_settled: a.is_settled && b.is_settled,
        })
    }

    fn judge(&mut self, name: AttemptName, context: Context, fleet: &Fleet) {
        let (attempt, stage) = (&self.attempts[&name], self.summary.tasks[name.task].stage);
        let (mut health, mut ahead) = (self.own_health(attempt, context, fleet), 0);
        let mut independent = attempt.independent || attempt.is_settled();
        if !independent {
            self.steps += attempt.placement.inputs.len() as u64;
            let inputs = self.outlook_of_inputs(attempt);
            independent = inputs.is_settled && attempt.has_reached(Progress::Running);
            if !independent {
                (health, ahead) = (health.min(inputs.health), inputs.reader_ahead);
            }
        }
        // One that still waits for its inputs has done no work, and its room is better given to another.
        if ahead > 0 && (health == Health::Doubtful || self.is_overtaken(name.task)) {
            health = Health::Lost;
        }
        let first_late = !attempt.late && self.is_late(attempt, context, fleet);

        let attempt = self.attempts.get_mut(&name).expect("it was just read");
        (attempt.independent, attempt.ahead, attempt.health) = (independent, ahead, health);
        let (state, workers, clock) = (&mut self.states[name.task], attempt.placement.workers, context.clock);
        if attempt.failed {
            attempt.health = Health::Lost;
            if health == Health::Healthy {
                state.fail_unexplained(workers, clock.real);
            }
        } else if health != Health::Healthy || ahead > 0 {
            // Its time tells nothing of its workers' speed while it waits for something else.
            attempt.ready_since = None;
        } else if first_late {
            let since = attempt.ready_since.take().unwrap_or(clock);
            (attempt.late, attempt.health, state.avoid) = (true, Health::Doubtful, Some(workers));
            state.late_attempts += 1;
            self.times[stage].note_time(since, clock, workers);
        } else if !attempt.is_settled() {
            self.times[stage].note_ready(*attempt.ready_since.get_or_insert(clock));
        }
        if attempt.health == Health::Healthy {
            let rank =
                |name: &AttemptName| (self.attempts[name].progress.into_iter().min(), Reverse(name.serial));
            state.best = state.best.into_iter().chain([name]).max_by_key(rank);
        }
    }

    /// Whether all of a task's inputs exist, be it from other attempts than those that it waits for.
    fn is_overtaken(&self, task: TaskIndex) -> bool {
        let mut inputs = self.summary.tasks[task].inputs.iter().rev().map(|&input| self.best(input));
        inputs.all(|input| input.is_some_and(|input| input.has_reached(Progress::Computed)))
    }

    /// An attempt's health, whatever that of its inputs.
    fn own_health(&self, attempt: &Attempt, context: Context, fleet: &Fleet) -> Health {
        if attempt.progress.contains(&None) {
            return Health::Lost;
        }
        if self.is_durable(attempt) {
            return Health::Healthy;
        }
        // Most suspicions on an overloaded machine are false. So a merge waits to be sure, and a query stops hedging
        // before that could use up a task's tries.
        let heeds_suspicion = !context.is_background && self.max_tries < HEDGING_TRIES;
        let of_worker = |(party, &worker)| match fleet.suspects(party, worker) {
            None => Health::Lost,
            Some(true) if heeds_suspicion => Health::Doubtful,
            Some(_) => Health::Healthy,
        };
        let timely = if attempt.late && !attempt.is_settled() { Health::Doubtful } else { Health::Healthy };
        attempt.placement.workers.iter().enumerate().map(of_worker).fold(timely, Health::min)
    }

    fn is_late(&self, attempt: &Attempt, context: Context, fleet: &Fleet) -> bool {
        let task = attempt.placement.name.task;
        let since = attempt.ready_since.filter(|_| !attempt.is_settled());
        let (Some(since), Some(patience)) = (since, self.states[task].patience()) else { return false };
        let times = &self.times[self.summary.tasks[task].stage];
        let limit = times.limit(self.summary.stage_of(task), context.runs_unevenly(), fleet);
        context.clock.own - since.own > limit * patience && fleet.has_choice()
    }

    /// Charges an attempt's workers with what it takes of them now.
    fn recharge(&mut self, name: AttemptName, context: Context, fleet: &mut Fleet) {
        let (attempt, cost) = (&self.attempts[&name], self.summary.stage_of(name.task).cost);
        let is_long = context.is_long;
        let charge = match attempt.health {
            _ if self.is_durable(attempt) && !attempt.placement.cached => None,
            _ if attempt.is_settled() => Some(Charge::Held { bytes: cost.output_bytes, is_long }),
            Health::Lost | Health::Doubtful => Some(Charge::Stuck { bytes: cost.working_bytes, is_long }),
            Health::Healthy => Some(Charge::Working(context.claim(cost, attempt.ahead))),
        };
        let attempt = self.attempts.get_mut(&name).expect("it was just read");
        fleet.recharge(&attempt.placement.workers, std::mem::replace(&mut attempt.charge, charge), charge);
    }

    /// Settles whether a task is missing, after its readers. If that changes the demand for its inputs, they are `due`.
    fn update_status(&mut self, task: TaskIndex, due: &mut BTreeSet<TaskIndex>, changes: &mut Changes) {
        let is_computed = self.best(task).map(|best| best.has_reached(Progress::Computed));
        let (state, inputs) = (&mut self.states[task], &self.summary.tasks[task].inputs);
        let status = match is_computed {
            None if state.needed_by > 0 => Status::Missing,
            Some(false) => Status::Running,
            None | Some(true) => Status::Idle,
        };
        if is_computed == Some(true) && !std::mem::replace(&mut state.was_computed, true) {
            changes.computed.push(task);
        }
        let before = std::mem::replace(&mut state.status, status);
        let unfinished = &mut self.unfinished[self.summary.tasks[task].stage];
        let recount = |count: u64, of| count + u64::from(status == of) - u64::from(before == of);
        unfinished.missing = recount(unfinished.missing, Status::Missing);
        unfinished.running = recount(unfinished.running, Status::Running);

        let is_missing = status == Status::Missing;
        if is_missing {
            self.candidates.insert(task);
        } else {
            self.candidates.remove(&task);
        }
        if is_missing != (before == Status::Missing) {
            self.steps += inputs.len() as u64;
            for &input in inputs {
                let needed_by = &mut self.states[input].needed_by;
                *needed_by = if is_missing { *needed_by + 1 } else { *needed_by - 1 };
                if *needed_by == u32::from(is_missing) {
                    due.insert(input);
                }
            }
        }
    }

    /// Drops those of a task's attempts that are lost, or that nothing reads or needs.
    fn keep_or_drop(
        &mut self,
        task: TaskIndex,
        due: &mut BTreeSet<TaskIndex>,
        changes: &mut Changes,
        fleet: &mut Fleet,
    ) {
        let state = self.states.get(task);
        let (is_needed, best) = state.map_or((false, None), |state| (state.needed_by > 0, state.best));
        // Until one attempt at a task has settled, all that are not lost race for it.
        let is_decided = best.and_then(|best| self.attempts.get(&best)).is_some_and(Attempt::is_settled);
        for name in self.attempts_at(task) {
            let attempt = &self.attempts[&name];
            let is_wanted =
                self.holds.contains_key(&name) || is_needed && (best == Some(name) || !is_decided);
            if is_wanted && attempt.health != Health::Lost && task < self.states.len() {
                self.hold_inputs(name, !attempt.is_settled(), due);
            } else {
                self.remove(name, due, fleet);
                changes.dropped.push(name);
            }
        }
    }

    /// Lets an attempt hold its inputs, or lets go of them. The tasks of those that nothing holds any more are `due`.
    fn hold_inputs(&mut self, name: AttemptName, holds: bool, due: &mut BTreeSet<TaskIndex>) {
        let attempt = self.attempts.get_mut(&name).expect("its caller has it");
        if std::mem::replace(&mut attempt.holds_inputs, holds) == holds {
            return;
        }
        self.steps += attempt.placement.inputs.len() as u64;
        // A corrupt party may name any inputs, but the walk must not go in circles.
        for &input in attempt.placement.inputs.iter().filter(|input| input.task < name.task) {
            let readers = self.holds.entry(input).or_default();
            *readers = if holds { *readers + 1 } else { *readers - 1 };
            if *readers == 0 {
                self.holds.remove(&input);
                due.insert(input.task);
            }
        }
    }

    fn remove(&mut self, name: AttemptName, due: &mut BTreeSet<TaskIndex>, fleet: &mut Fleet) {
        self.hold_inputs(name, false, due);
        let attempt = self.attempts.remove(&name).expect("its caller has it");
        fleet.recharge(&attempt.placement.workers, attempt.charge, None);
        self.cached_bytes -= self.cached_bytes_of(&attempt);
        self.stale.insert(name.task);
    }

    /// Charges all attempts anew, after the job has become long or short. If it has to `shrink`, it gives up the attempts
    /// that are beyond that allowance, and returns their names.
    pub fn change_kind(
        &mut self,
        context: Context,
        shrink: Option<Allowance>,
        fleet: &mut Fleet,
    ) -> Vec<AttemptName> {
        for attempt in self.attempts.values_mut() {
            fleet.recharge(&attempt.placement.workers, attempt.charge.take(), None);
        }
        let (mut evicted, mut unheld) = (Vec::new(), BTreeSet::new());
        for name in self.placements().map(|placement| placement.name).collect::<Vec<_>>() {
            let attempt = &self.attempts[&name];
            let claim = context.claim(self.summary.stage_of(name.task).cost, attempt.ahead);
            let fits = shrink.is_none_or(|it| fleet.can_hold(&attempt.placement.workers, &claim, it));
            if fits || attempt.has_reached(Progress::Computed) {
                self.recharge(name, context, fleet);
            } else {
                self.remove(name, &mut unheld, fleet);
                evicted.push(name);
            }
        }
        self.stale.extend(unheld);
        // A reader may hold an attempt that was not its task's best.
        self.reconsider_all();
        evicted
    }
}

/// Placing.
impl Tasks {
    /// The first task from `start` on that lacks an attempt, and does not have to wait for one at an input.
    pub fn next_placeable(&mut self, mut start: TaskIndex, now: Time) -> Option<Placeable> {
        while let Some(&task) = self.candidates.range(start..).next() {
            start = task + 1;
            let TaskState { not_before, tries, .. } = self.states[task];
            match self.stages_to_wait(task) {
                Some(ahead) if ahead == 0 || ahead <= STAGES_AHEAD && tries < EARLY_TRIES => {
                    if not_before <= now {
                        return Some(Placeable { task, ahead });
                    }
                }
                // It is a candidate again when an input changes.
                _ => _ = self.candidates.remove(&task),
            }
        }
        None
    }

    /// How many stages a new attempt at `task` would wait, or `None` if an input has no attempt that it could read.
    fn stages_to_wait(&mut self, task: TaskIndex) -> Option<u32> {
        let mut ahead = 0;
        self.steps += 1;
        // The last input is the likeliest to be lacking.
        for &input in self.summary.tasks[task].inputs.iter().rev() {
            self.steps += 1;
            let attempt = self.best(input)?;
            // A checkpoint is written only when it is settled.
            if attempt.placement.checkpoint && !attempt.is_settled() {
                return None;
            }
            ahead = attempt.outlook().reader_ahead.max(ahead);
        }
        Some(ahead)
    }

    /// The attempts that a new attempt at a placeable task reads.
    pub fn inputs_for(&self, task: TaskIndex) -> Vec<AttemptName> {
        self.summary.tasks[task].inputs.iter().filter_map(|&input| self.states[input].best).collect()
    }

    pub fn workers_to_avoid(&self, task: TaskIndex) -> Vec<WorkerId> {
        self.states[task].avoid.into_iter().flatten().collect()
    }

    pub fn add(&mut self, placement: Placement, ahead: u32, context: Context, fleet: &mut Fleet) {
        let (name, ready_since) = (placement.name, (ahead == 0).then_some(context.clock));
        let attempt = Attempt { ahead, ready_since, ..Attempt::new(placement, Some(Progress::Placed)) };
        self.cached_bytes += self.cached_bytes_of(&attempt);
        self.attempts.insert(name, attempt);
        self.recharge(name, context, fleet);
        self.stale.insert(name.task);
        self.candidates.remove(&name.task);

        let state = &mut self.states[name.task];
        (state.best, state.tries) = (Some(name), state.tries + 1);
        let readers = self.states[name.task].readers.iter().map(|&reader| reader as TaskIndex);
        self.steps += readers.len() as u64;
        let is_missing = |state: &TaskState| state.status == Status::Missing && state.best.is_none();
        self.candidates.extend(readers.filter(|&reader| is_missing(&self.states[reader])));
        if self.states[name.task].tries > self.max_tries {
            self.max_tries += 1;
            if self.max_tries == HEDGING_TRIES {
                self.reconsider_all();
            }
        }
    }
}

#[cfg(test)]
impl Tasks {
    /// Panics if a review of every task finds anything that the reviews of the stale ones have missed.
    pub fn assert_up_to_date(&mut self, context: Context, fleet: &mut Fleet) {
        if !self.stale.is_empty() {
            return;
        }
        let findings = |tasks: &mut Self| {
            let mut placeable = Vec::new();
            while let Some(next) =
                tasks.next_placeable(placeable.last().map_or(0, |last| last + 1), Time::MAX)
            {
                placeable.push(next.task);
            }
            let attempts: Vec<_> =
                tasks.attempts.iter().map(|(&name, it)| (name, it.outlook(), it.charge)).collect();
            (placeable, attempts, tasks.states.iter().map(|it| (it.status, it.best)).collect::<Vec<_>>())
        };
        let (steps, before) = (self.steps, findings(self));
        self.stale.extend(0..self.states.len());
        self.review(context, fleet);
        assert_eq!(before, findings(self));
        self.steps = steps;
    }
}
