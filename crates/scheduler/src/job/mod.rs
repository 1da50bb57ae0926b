//! One job's attempts: which are healthy, which are missing, and which are of no more use.

mod cuts;
mod deals;
mod demand;
mod health;
mod lateness;
mod risk;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trefoil_protocol::job::{Class, JobId};
use trefoil_protocol::query::Wait;
use trefoil_protocol::schedule::{AttemptName, Placement, Progress, WorkerId};
use trefoil_protocol::summary::{GraphSummary, TaskCost, TaskIndex};
use trefoil_wire::{PARTIES, Party};

pub use self::cuts::WRITE_PATIENCE;
use self::cuts::{Cuts, Saving, Writes};
use self::deals::Deal;
use self::demand::Demand;
use self::lateness::StageState;
pub use self::risk::Timesheet;
use crate::Time;
use crate::admission::{Grant, Profile, Space};
use crate::fleet::{Charge, Claim, Fleet, effort};
use crate::links::Links;
use crate::priority::Kind;

/// A stage whose tasks read so many others in all is not placed early. Each of those reads would wait as an open call.
const MAX_EARLY_LINKS: usize = 1 << 15;
/// A task that keeps failing waits this long before its third try, and twice as long before each further one. Later,
/// each wait is about a third of all before it. So the tries that a party allows a query last a quarter of an hour.
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const QUICK_BACKOFFS: u32 = 5;
const BACKOFF_GROWTH: f64 = 1.35;
/// After this many attempts a task is no longer placed early: each new attempt at any input would need another.
const EARLY_TRIES: u32 = 3;
/// Only so many attempts at a task may borrow memory. Each may be ended for that, and a task's tries are few.
const BORROWING_TRIES: u32 = 2;
/// A review follows every link between two tasks, and a large merge has millions. So a long job rests this long for
/// each between two reviews, and short ones need not wait for the scheduler.
const REST_PER_LINK: Duration = Duration::from_nanos(50);
const MIN_REST: Duration = Duration::from_millis(10);
const MAX_REST: Duration = Duration::from_millis(300);
/// A long job keeps room for so many of its next stages from less urgent ones.
const STAGES_RESERVED: usize = 2;

/// What a whole job costs one party.
#[derive(Clone, Copy, Default)]
pub struct Size {
    pub work: u64,
    pub sent_bytes: u64,
    /// On its longest path.
    pub rounds: u32,
    /// Of all tasks, and the most that wait for a reader at once.
    pub output_bytes: u64,
    pub peak_output_bytes: u64,
    /// For all tasks of its largest stage at once.
    pub peak_working_bytes: u64,
}

impl Size {
    fn of(summary: &GraphSummary) -> Self {
        let stages = || summary.stages.iter().map(|stage| (stage.tasks.len() as u64, stage.cost));
        Self {
            work: summary.work(),
            sent_bytes: stages().map(|(tasks, cost)| tasks * cost.sent_bytes).sum(),
            rounds: summary.rounds(),
            output_bytes: stages().map(|(tasks, cost)| tasks * cost.output_bytes).sum(),
            peak_output_bytes: summary.peak_output_bytes(),
            peak_working_bytes: stages().map(|(tasks, cost)| tasks * cost.working_bytes).max().unwrap_or(0),
        }
    }
}

/// A time by the scheduler's clock, and by a job's own, which is slow while other jobs come first.
#[derive(Clone, Copy, Default)]
struct Moment {
    real: Time,
    own: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    /// It is dropped.
    Lost,
    /// It is kept, but another attempt is placed beside it.
    Doubtful,
    /// It waits for a silent worker. Nothing is placed beside it yet, and no reader after it.
    Awaited,
    Healthy,
}

struct Attempt {
    placement: Placement,
    /// `None` where a party does not have it.
    progress: [Option<Progress>; PARTIES],
    failed: bool,
    late: bool,
    /// Whether its settling has been counted. A party can take its word back, by opening the job again.
    is_counted: bool,
    /// It has read its inputs and they are settled, so it no longer matters what becomes of them.
    independent: bool,
    /// Since when it has had nothing to wait for.
    ready_since: Option<Moment>,
    /// Since when one of its workers has been silent.
    silent_since: Option<Time>,
    /// How many stages of gates it waits for.
    ahead: u32,
    health: Health,
    saving: Saving,
}

impl Attempt {
    fn new(placement: Placement, progress: Option<Progress>) -> Self {
        Self {
            saving: Saving::of(&placement),
            placement,
            progress: [progress; PARTIES],
            failed: false,
            late: false,
            is_counted: false,
            independent: false,
            ready_since: None,
            silent_since: None,
            ahead: 0,
            health: Health::Healthy,
        }
    }

    fn has_reached(&self, progress: Progress) -> bool {
        self.progress.iter().all(|&at| at >= Some(progress))
    }

    fn is_settled(&self) -> bool {
        self.has_reached(Progress::Settled)
    }

    /// How many stages of gates a reader of its outputs waits for.
    fn reader_ahead(&self) -> u32 {
        if self.has_reached(Progress::Computed) { 0 } else { self.ahead + 1 }
    }

    fn as_input(&self) -> Input {
        Input {
            serial: self.placement.name.serial,
            reader_ahead: self.reader_ahead(),
            health: self.health,
            is_settled: self.is_settled(),
            is_checkpoint: self.placement.checkpoint,
        }
    }
}

/// What its readers need to know of an attempt.
#[derive(Clone, Copy)]
struct Input {
    serial: u64,
    reader_ahead: u32,
    health: Health,
    is_settled: bool,
    is_checkpoint: bool,
}

#[derive(Clone, Default)]
struct TaskState {
    tries: u32,
    failures: u32,
    not_before: Time,
    /// How many of its attempts have been late.
    late_attempts: u32,
    /// The workers of its attempts that were late, or that failed when others had failed already: once for each.
    avoid: Vec<WorkerId>,
}

impl TaskState {
    /// An attempt has failed though its workers and inputs seem sound. Once may be chance.
    fn fail_unexplained(&mut self, workers: [WorkerId; PARTIES], now: Time, max_backoff: Duration) {
        self.failures += 1;
        if let Some(steps) = self.failures.checked_sub(2) {
            let quick = steps.min(QUICK_BACKOFFS);
            let growth = BACKOFF_GROWTH.powi((steps - quick).min(32) as i32);
            self.not_before = now + max_backoff.min(FIRST_BACKOFF.mul_f64(growth) * (1 << quick));
            self.avoid.extend(workers);
        }
    }
}

/// What a job needs done now.
pub struct Review {
    /// Tasks that need an attempt, each after its inputs.
    pub missing: Vec<TaskIndex>,
    pub dropped: Vec<AttemptName>,
    pub writes: Writes,
    /// If the job is done: an attempt for each final task.
    pub winners: Option<Vec<AttemptName>>,
}

#[derive(Default)]
pub struct Job {
    /// The parties that have opened it.
    pub open: [bool; PARTIES],
    /// The parties at which it waits for the store.
    pub starving: [bool; PARTIES],
    pub finished: bool,
    /// `None` until it can run.
    pub kind: Option<Kind>,
    pub size: Size,
    pub profile: Profile,
    pub cuts: Cuts,
    pub timesheet: Timesheet,
    pub arrived: Time,
    /// See [`crate::priority::owners_backlog`].
    pub owners_backlog: f64,
    /// The processor time by which it has its [place in line](Job::place_in_line). It only ever falls.
    pub counted_time: Duration,
    /// Whether a more urgent long job runs.
    pub is_behind: bool,
    /// Whether it has waited so long that no later job may take the room which it needs. It then gets a share of the
    /// workers however many more urgent jobs there are.
    pub is_overdue: bool,
    /// When no other job last came before it.
    pub last_led: Time,
    /// How fast its own clock goes. Its tasks take as long as other jobs leave them, and that does not make them late.
    pub pace: f64,
    /// Whether there is room for a second attempt at a task whose first may yet succeed.
    pub may_double: bool,
    /// `None` until it is admitted.
    pub grant: Option<Grant>,
    /// The lowest number that no other running query had when this one was admitted. It says where its odd chunks go.
    pub seat: usize,
    /// Why it was not admitted, when that was last tried.
    pub waits_for: Wait,
    /// The outputs that it has, or that its running attempts will have.
    pub held: Space,
    /// Whether a task that was ready could not be placed, when that was last tried.
    pub lacks_room: bool,
    /// The memory that it lacks for its next stages.
    pub upcoming_bytes: u64,
    /// The memory for the attempts that it has only from the parties' reports.
    pub adopted_bytes: usize,
    may_borrow: bool,
    /// It may have borrowed memory, and has to give that back.
    must_shrink: bool,
    /// The earliest stage that had a task left at its last review.
    first_stage_left: usize,
    work_left: u64,
    clock: Moment,
    rest: Duration,
    next_review: Time,
    summary: Arc<GraphSummary>,
    class: Option<Class>,
    /// In the order of their tasks, and so each after its inputs.
    attempts: BTreeMap<AttemptName, Attempt>,
    tasks: Vec<TaskState>,
    /// For each task, the healthy attempt that had come furthest at the last review. One pass reads millions of these.
    best: Vec<Option<Input>>,
    stages: Vec<StageState>,
    /// By their stages.
    deals: BTreeMap<usize, Deal>,
    /// Of any one task.
    max_tries: u32,
}

impl Job {
    pub fn describe(&mut self, summary: Arc<GraphSummary>, class: Class, now: Time) {
        self.tasks = vec![TaskState::default(); summary.tasks.len()];
        self.best = vec![None; summary.tasks.len()];
        self.cuts.describe(&summary);
        self.timesheet.describe(summary.tasks.len());
        self.stages = vec![StageState::default(); summary.stages.len()];
        (self.size, self.profile) = (Size::of(&summary), Profile::of(&summary));
        let links: usize = summary.tasks.iter().map(|task| task.inputs.len()).sum();
        self.rest = REST_PER_LINK.mul_f64(links as f64).clamp(MIN_REST, MAX_REST);
        (self.summary, self.class, self.work_left) = (summary, Some(class), self.size.work);
        (self.arrived, self.last_led, self.clock.real) = (now, now, now);
    }

    pub fn is_long(&self) -> bool {
        self.kind > Some(Kind::Short)
    }

    /// Whether it is an expensive query, or a long check or merge.
    pub fn is_in_lane(&self) -> bool {
        self.kind == Some(Kind::Expensive) || self.is_long() && self.is_background()
    }

    pub fn set_may_borrow(&mut self, may_borrow: bool) {
        self.must_shrink |= self.may_borrow && !may_borrow && self.is_long() && self.grant.is_some();
        self.may_borrow = may_borrow;
    }

    /// Whether its outputs have to keep to the lane's part of the memory.
    pub fn is_confined(&self) -> bool {
        self.is_in_lane() && !self.may_borrow
    }

    /// Its place in the order in which room is promised, and in which long jobs get the processors. Two jobs that have
    /// begun never change places.
    pub fn place_in_line(&self) -> (Option<Kind>, Duration, Time) {
        (self.kind, self.counted_time, self.arrived)
    }

    /// The most bytes of its outputs that will yet wait at once.
    pub fn peak_bytes_left(&self) -> u64 {
        self.profile.peak_bytes_from(self.first_stage_left)
    }

    /// The part of its work that was still to do at its last review.
    pub fn share_left(&self) -> f64 {
        self.work_left as f64 / self.size.work.max(1) as f64
    }

    pub fn tick(&mut self, now: Time) {
        let own = self.clock.own + (now - self.clock.real).mul_f64(self.pace);
        self.clock = Moment { real: now, own };
    }

    pub fn summary(&self) -> &Arc<GraphSummary> {
        &self.summary
    }

    pub fn class(&self) -> Option<&Class> {
        self.class.as_ref()
    }

    pub fn is_background(&self) -> bool {
        self.class == Some(Class::Background)
    }

    pub fn is_open_everywhere(&self) -> bool {
        self.class.is_some() && self.open == [true; PARTIES]
    }

    /// Whether an attempt would only be wasted.
    pub fn is_starving(&self) -> bool {
        self.starving.contains(&true)
    }

    pub fn can_run(&self) -> bool {
        self.is_open_everywhere() && !self.finished
    }

    pub fn is_to_be_reviewed(&self, now: Time) -> bool {
        self.can_run() && (!self.is_long() || now >= self.next_review)
    }

    pub fn has_begun(&self) -> bool {
        self.grant.is_some() || !self.attempts.is_empty()
    }

    /// None while it waits for a store, or between failures.
    pub fn working_attempts(&self) -> usize {
        let works = |it: &&Attempt| !self.is_starving() && it.health == Health::Healthy && !it.is_settled();
        self.attempts.values().filter(works).count()
    }

    /// Whether a task that has failed waits for its next try.
    #[cfg(test)]
    pub fn backs_off(&self, now: Time) -> bool {
        self.tasks.iter().any(|task| task.not_before > now)
    }

    pub fn is_untried(&self, task: TaskIndex) -> bool {
        self.tasks[task].tries == 0
    }

    /// Tells the fleet where an earlier scheduler has run the job's chunks.
    pub fn adopt_homes(&self, fleet: &mut Fleet) {
        for (name, attempt) in self.attempts.range(..AttemptName { task: self.tasks.len(), serial: 0 }) {
            let (chunk, chunks) =
                (self.summary.task(name.task).chunk, self.summary.stage_of(name.task).tasks.len());
            fleet.adopt_homes(chunk, chunks, &attempt.placement.workers);
        }
    }

    /// The party has none of the job's attempts, except those that are [adopted](Self::adopt) next.
    pub fn open_at(&mut self, party: Party) {
        (self.open[party], self.starving[party], self.finished) = (true, false, false);
        for attempt in self.attempts.values_mut() {
            // While a coordinator was away, no news did not mean no progress.
            (attempt.progress[party], attempt.ready_since) = (None, None);
        }
    }

    /// Attempts that it does not know are adopted as far as they fit in `room_bytes`. The others' tasks are run again.
    pub fn adopt(&mut self, party: Party, attempts: Vec<(Placement, Progress)>, mut room_bytes: usize) {
        for (placement, progress) in attempts {
            if !self.attempts.contains_key(&placement.name) {
                let bytes = size_of::<Attempt>() + size_of_val(&placement.inputs[..]);
                let Some(left_bytes) = room_bytes.checked_sub(bytes) else { continue };
                (room_bytes, self.adopted_bytes) = (left_bytes, self.adopted_bytes + bytes);
            }
            let attempt =
                self.attempts.entry(placement.name).or_insert_with(|| Attempt::new(placement.clone(), None));
            attempt.progress[party] = Some(progress);
            self.cuts.adopt(attempt, party, &placement);
        }
    }

    /// Returns all attempts: with one party's part gone, none is of any use.
    pub fn close_at(&mut self, party: Party) -> impl Iterator<Item = AttemptName> {
        (self.open[party], self.grant, self.adopted_bytes) = (false, None, 0);
        (self.held, self.first_stage_left) = Default::default();
        std::mem::take(&mut self.attempts).into_keys()
    }

    /// If that settles the attempt, returns how long it has taken.
    pub fn advance(
        &mut self,
        party: Party,
        name: AttemptName,
        progress: Progress,
        now: Time,
    ) -> Option<Duration> {
        let attempt = self.attempts.get_mut(&name).filter(|attempt| !attempt.is_settled())?;
        let had_inputs = attempt.has_reached(Progress::Running);
        attempt.progress[party] = attempt.progress[party].max(Some(progress));
        // The time that a cold cache took tells nothing of the workers' speed.
        if !had_inputs && attempt.has_reached(Progress::Running) {
            attempt.ready_since = attempt.ready_since.and(Some(Moment { real: now, ..self.clock }));
        }
        let task =
            self.summary.tasks.get(name.task).filter(|_| attempt.is_settled() && !attempt.is_counted)?;
        attempt.is_counted = true;
        self.timesheet.note_settled(name.task, self.summary.stages[task.stage].cost);
        let began = attempt.ready_since;
        self.stages[task.stage].note_settled(name.task, began, attempt.placement.workers, now);
        Some(now - began?.real)
    }

    pub fn worker_of(&self, name: AttemptName, party: Party) -> Option<WorkerId> {
        self.attempts.get(&name).map(|attempt| attempt.placement.workers[party])
    }

    pub fn fail(&mut self, name: AttemptName) {
        self.attempts.entry(name).and_modify(|attempt| attempt.failed = true);
    }

    pub fn add(&mut self, placement: Placement, ahead: u32) {
        let name = placement.name;
        let ready_since = (ahead == 0).then_some(self.clock);
        let attempt = Attempt { ahead, ready_since, ..Attempt::new(placement, Some(Progress::Placed)) };
        self.best[name.task] = Some(attempt.as_input());
        self.attempts.insert(name, attempt);
        self.timesheet.note_attempt();
        let state = &mut self.tasks[name.task];
        state.tries += 1;
        self.max_tries = self.max_tries.max(state.tries);
    }

    /// The attempts that a new attempt at `task` would read, and how many stages it would wait; or `None` if it
    /// cannot be placed yet.
    pub fn inputs_for(&self, task: TaskIndex, now: Time) -> Option<(Vec<AttemptName>, u32)> {
        let (&TaskState { not_before, tries, .. }, read) =
            (&self.tasks[task], &self.summary.tasks[task].inputs);
        let links = read.len() * self.summary.stage_of(task).tasks.len();
        let (may_be_early, mut ahead) = (tries < EARLY_TRIES && links <= MAX_EARLY_LINKS, 0);
        let input = |&task: &TaskIndex| {
            let Input { serial, reader_ahead, is_settled, is_checkpoint, health } = self.best[task]?;
            ahead = reader_ahead.max(ahead);
            // An output for which there is no memory can be read only from the store, once it has settled.
            let can_be_read = (is_settled || !is_checkpoint) && (ahead == 0 || may_be_early);
            (can_be_read && health == Health::Healthy).then_some(AttemptName { task, serial })
        };
        let inputs = read.iter().map(input).collect::<Option<_>>()?;
        (not_before <= now).then_some((inputs, ahead))
    }

    fn best_name(&self, task: TaskIndex) -> Option<AttemptName> {
        self.best[task].map(|Input { serial, .. }| AttemptName { task, serial })
    }

    /// The name may be from a corrupt party's report.
    fn if_best(&self, name: &AttemptName) -> Option<Input> {
        self.best.get(name.task)?.filter(|best| best.serial == name.serial)
    }

    fn input(&self, name: &AttemptName) -> Option<Input> {
        self.if_best(name).or_else(|| self.attempts.get(name).map(Attempt::as_input))
    }

    /// An attempt has been dropped.
    fn forget(&mut self, name: &AttemptName) {
        if self.if_best(name).is_some() {
            self.best[name.task] = None;
        }
    }

    pub fn workers_to_avoid(&self, task: TaskIndex) -> Vec<WorkerId> {
        self.tasks[task].avoid.clone()
    }

    pub fn claim(&self, id: JobId, task: TaskIndex, ahead: u32) -> Claim {
        let cost @ TaskCost { working_bytes, output_bytes, .. } = self.summary.stage_of(task).cost;
        let bytes = working_bytes.saturating_sub(output_bytes);
        let may_borrow = self.may_borrow && self.tasks[task].tries < BORROWING_TRIES;
        let is_sparing = self.is_background() || self.is_behind;
        Claim {
            job: id,
            bytes,
            output_bytes,
            is_long: self.is_long(),
            is_sparing,
            may_borrow,
            ahead,
            effort: effort(cost),
        }
    }

    /// Adds what its attempts take to their workers' loads. If the job must shrink, it gives up the attempts that
    /// are beyond its part of the memory, and returns their names.
    pub fn charge(&mut self, id: JobId, fleet: &mut Fleet) -> Vec<AttemptName> {
        let (is_long, must_shrink, mut evicted) =
            (self.is_long(), std::mem::take(&mut self.must_shrink), Vec::new());
        let mut held = Space::default();
        for (name, attempt) in &self.attempts {
            let Some(task) = self.summary.tasks.get(name.task) else { continue };
            let (cost, placement) = (self.summary.stages[task.stage].cost, &attempt.placement);
            let waiting_bytes =
                if task.first_reader.is_some() && attempt.ahead == 0 { cost.output_bytes } else { 0 };
            held.memory += if placement.stays_in_memory() { waiting_bytes } else { 0 };
            held.store += if attempt.is_spilled() { waiting_bytes } else { 0 };
            if !placement.cached && self.is_durable(attempt) {
                continue;
            }
            let fits = || fleet.can_hold(&placement.workers, &self.claim(id, name.task, attempt.ahead));
            let may_have_borrowed = must_shrink && self.tasks[name.task].tries <= BORROWING_TRIES;
            let has_outputs = attempt.has_reached(Progress::Computed) || attempt.may_be_settled();
            if may_have_borrowed && !has_outputs && !fits() {
                evicted.push(*name);
                continue;
            }
            let charge = match attempt.health {
                _ if attempt.is_settled() => Charge::Held { bytes: cost.output_bytes, is_long },
                Health::Lost | Health::Doubtful => Charge::Stuck { bytes: cost.working_bytes, is_long },
                Health::Awaited | Health::Healthy => {
                    Charge::Working(self.claim(id, name.task, attempt.ahead))
                }
            };
            fleet.charge(&attempt.placement.workers, &charge);
        }
        self.held = held;
        for name in &evicted {
            self.attempts.remove(name);
            self.forget(name);
        }
        evicted
    }

    pub fn review(&mut self, fleet: &mut Fleet, links: &Links, now: Time) -> Review {
        self.next_review = now + self.rest;
        self.time_stages(fleet);
        self.best.fill(None);
        for name in self.attempts.keys().copied().collect::<Vec<_>>() {
            self.judge(name, fleet, links, now);
        }
        self.keep_for_cut(fleet, now);
        let Demand { missing, kept, spare, is_exposed } = self.demand();
        self.attempts.iter_mut().for_each(|(name, attempt)| attempt.saving.is_spare = spare.contains(name));
        let dropped: Vec<_> = self.attempts.extract_if(.., |name, _| !kept.contains(name)).collect();
        dropped.iter().for_each(|(name, _)| self.forget(name));
        let settled =
            |&task: &TaskIndex| self.best_name(task).filter(|best| self.attempts[best].is_settled());
        let winners: Option<Vec<_>> = self.summary.finals.iter().map(settled).collect();
        self.finished = winners.is_some();
        self.measure_what_is_left(&missing);
        self.timesheet.note_review(&missing, self.working_attempts() > 0);
        let writes = self.cut(&is_exposed, &missing, fleet, now);
        Review { missing, dropped: dropped.into_iter().map(|(name, _)| name).collect(), writes, winners }
    }

    fn measure_what_is_left(&mut self, missing: &[TaskIndex]) {
        let cost_of = |task: TaskIndex| self.summary.stage_of(task).cost;
        let is_running = |&task: &TaskIndex| self.best[task].is_some_and(|best| best.reader_ahead > 0);
        let running = Vec::from_iter((0..self.best.len()).filter(is_running));
        self.work_left = running.iter().chain(missing).map(|&task| cost_of(task).work).sum();

        let mut bytes_by_stage = BTreeMap::<usize, u64>::new();
        for &task in running.iter().chain(missing) {
            *bytes_by_stage.entry(self.summary.tasks[task].stage).or_default() += cost_of(task).working_bytes;
        }
        self.first_stage_left = bytes_by_stage.keys().next().copied().unwrap_or(self.stages.len());
        let wanted_bytes = bytes_by_stage.into_values().take(STAGES_RESERVED).max().unwrap_or(0);
        self.upcoming_bytes =
            wanted_bytes.saturating_sub(running.iter().map(|&task| cost_of(task).working_bytes).sum());
    }
}
