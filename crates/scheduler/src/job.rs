//! One job: how it stands among the others, and where its missing tasks go.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use trefoil_protocol::job::{Class, JobId};
use trefoil_protocol::schedule::{AttemptName, Placement, Progress, SchedulerCommand, WorkerId};
use trefoil_protocol::summary::{GraphSummary, TaskIndex};
use trefoil_wire::{PARTIES, Party};

use crate::Time;
use crate::admission::Storage;
use crate::crew::{Chunk, Need};
use crate::fleet::Fleet;
use crate::lanes::{Lanes, SecondHomes};
use crate::load::Allowance;
use crate::tasks::{Context, Placeable, Tasks};
use crate::timing::Moment;

/// Where each task reads all of the stage before, a little news can cost a million steps. So a job rests this long for
/// each step of its last review, which is several times what the step took, and others need not wait for the scheduler.
const REST_PER_STEP: Duration = Duration::from_nanos(250);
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
            peak_output_bytes: summary.peak_output_bytes(),
            peak_working_bytes: stages().map(|(tasks, cost)| tasks * cost.working_bytes).max().unwrap_or(0),
        }
    }
}

/// What a job's placements draw on, beside the fleet.
pub struct Supplies<'a> {
    pub second_homes: &'a mut SecondHomes,
    pub next_serial: &'a mut u64,
    /// How much more of its checkpoints may stay in memory too.
    pub cache_room_bytes: u64,
    /// See [`Allowance::reserved_share`].
    pub reserved_share: f64,
}

#[derive(Default)]
pub struct Job {
    /// The parties that have opened it.
    pub open: [bool; PARTIES],
    pub finished: bool,
    /// Whether it has been counted among the recent jobs.
    pub is_known: bool,
    pub size: Size,
    pub arrived: Time,
    /// See [`crate::priority::owners_backlog`].
    pub owners_backlog: f64,
    /// Whether it gets a share of the workers however many more urgent jobs there are.
    pub is_protected: bool,
    /// Whether, if it is long, it may use the memory that is kept for short jobs while they leave it idle.
    pub may_borrow: bool,
    /// When no other job last came before it.
    pub last_led: Time,
    /// How fast its own clock goes. Its tasks take as long as other jobs leave them, and that does not make them late.
    pub pace: f64,
    /// `None` until it is admitted.
    pub storage: Option<Storage>,
    /// Whether a task that was ready could not be placed, when that was last tried.
    pub lacks_room: bool,
    /// The memory that it lacks for its next stages.
    pub upcoming_bytes: u64,
    is_long: bool,
    /// Whether its attempts are charged as those of a long job.
    is_charged_as_long: bool,
    work_left: u64,
    clock: Moment,
    /// When its last review began, and how many steps its tasks had taken until then.
    last_review: (Time, u64),
    class: Option<Class>,
    tasks: Tasks,
    lanes: Lanes,
}

impl Job {
    pub fn describe(&mut self, summary: Arc<GraphSummary>, class: Class, now: Time) {
        self.size = Size::of(&summary);
        self.tasks.describe(summary);
        (self.class, self.work_left) = (Some(class), self.size.work);
        (self.arrived, self.last_led, self.clock.real) = (now, now, now);
    }

    pub fn is_long(&self) -> bool {
        self.is_long
    }

    pub fn set_long(&mut self, is_long: bool) {
        self.is_long = is_long;
    }

    /// The part of its work that was still to do at its last review.
    pub fn share_left(&self) -> f64 {
        self.work_left as f64 / self.size.work.max(1) as f64
    }

    /// How long it has run, by its own clock.
    pub fn own_time(&self) -> Duration {
        self.clock.own
    }

    pub fn tick(&mut self, now: Time) {
        let own = self.clock.own + (now - self.clock.real).mul_f64(self.pace);
        self.clock = Moment { real: now, own };
    }

    pub fn summary(&self) -> &Arc<GraphSummary> {
        self.tasks.summary()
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

    pub fn can_run(&self) -> bool {
        self.is_open_everywhere() && !self.finished
    }

    pub fn is_to_be_reviewed(&self, now: Time) -> bool {
        let (began, steps_before) = self.last_review;
        let rest = REST_PER_STEP.mul_f64((self.tasks.steps() - steps_before) as f64).min(MAX_REST);
        self.can_run() && (now >= began + rest || self.is_long != self.is_charged_as_long)
    }

    pub fn has_begun(&self) -> bool {
        self.storage.is_some() || self.tasks.has_attempts()
    }

    /// The size of its checkpoints that are, or will be, in the workers' memory too.
    pub fn cached_bytes(&self) -> u64 {
        self.tasks.cached_bytes()
    }

    fn context(&self, job: JobId) -> Context {
        Context { job, is_long: self.is_long, is_background: self.is_background(), clock: self.clock }
    }

    fn chunk_of(&self, task: TaskIndex) -> Chunk {
        Chunk { number: self.summary().task(task).chunk, of: self.summary().stage_of(task).tasks.len() }
    }

    /// Tells the fleet where an earlier scheduler has run the job's chunks.
    pub fn adopt_homes(&self, fleet: &mut Fleet) {
        for placement in self.tasks.placements() {
            fleet.adopt_home(self.chunk_of(placement.name.task), &placement.workers);
        }
    }

    pub fn open_at(&mut self, party: Party, attempts: Vec<(Placement, Progress)>) {
        (self.open[party], self.finished) = (true, false);
        self.tasks.open_at(party, attempts);
    }

    /// Returns all attempts: with one party's part gone, none is of any use.
    pub fn close_at(&mut self, party: Party, fleet: &mut Fleet) -> Vec<AttemptName> {
        (self.open[party], self.storage) = (false, None);
        self.release(fleet)
    }

    /// Gives back all that it has of the workers, and returns its attempts.
    pub fn release(&mut self, fleet: &mut Fleet) -> Vec<AttemptName> {
        self.lanes.release(fleet);
        self.tasks.clear(fleet)
    }

    pub fn advance(&mut self, party: Party, name: AttemptName, progress: Progress, now: Time) {
        self.tasks.advance(party, name, progress, Moment { real: now, ..self.clock });
    }

    pub fn fail(&mut self, name: AttemptName) {
        self.tasks.fail(name);
    }

    pub fn reconsider(&mut self, workers: &BTreeSet<(Party, WorkerId)>) {
        self.tasks.reconsider(workers);
    }

    /// Takes in the news since its last review, and returns the commands that end attempts or the job.
    pub fn review(&mut self, id: JobId, fleet: &mut Fleet) -> Vec<SchedulerCommand> {
        let (context, mut dropped) = (self.context(id), Vec::new());
        self.last_review = (self.clock.real, self.tasks.steps());
        if std::mem::replace(&mut self.is_charged_as_long, self.is_long) != self.is_long {
            // It may have more memory than long jobs get.
            let must_shrink = self.is_long && self.storage.is_some();
            let allowance = Allowance { may_borrow: self.may_borrow, ..Allowance::default() };
            dropped = self.tasks.change_kind(context, must_shrink.then_some(allowance), fleet);
        }
        let Some(changes) = self.tasks.review(context, fleet) else { return Vec::new() };
        for task in changes.computed {
            self.lanes.advance(self.chunk_of(task), self.summary().stage_of(task).cost.work, fleet);
        }
        self.measure_what_is_left();
        let winners = self.tasks.winners();
        self.finished = winners.is_some();
        if self.finished {
            self.lanes.release(fleet);
        }
        let finish = winners.map(|winners| SchedulerCommand::Finish(id, winners));
        let drops = dropped.into_iter().chain(changes.dropped).map(|name| SchedulerCommand::Drop(id, name));
        finish.into_iter().chain(drops).collect()
    }

    fn measure_what_is_left(&mut self) {
        let stages = self.tasks.summary().stages.iter().zip(self.tasks.unfinished());
        let left = stages.map(|(stage, it)| (stage.cost, it.missing + it.running, it.running));
        let left = left.filter(|&(_, tasks, _)| tasks > 0);
        self.work_left = left.clone().map(|(cost, tasks, _)| tasks * cost.work).sum();
        let next = left.clone().take(STAGES_RESERVED).map(|(cost, tasks, _)| tasks * cost.working_bytes);
        let running_bytes = left.map(|(cost, _, running)| running * cost.working_bytes).sum();
        self.upcoming_bytes = next.max().unwrap_or(0).saturating_sub(running_bytes);
    }

    /// Places what it can of its missing tasks. Notes whether there was room for all whose inputs are ready.
    pub fn place(&mut self, id: JobId, fleet: &mut Fleet, mut supplies: Supplies) -> Vec<Placement> {
        let (mut placements, mut start) = (Vec::new(), 0);
        self.lacks_room = false;
        while let Some(next) = self.tasks.next_placeable(start, self.clock.real) {
            start = next.task + 1;
            if let Some(placement) = self.place_task(id, &next, fleet, &mut supplies) {
                placements.push(placement);
                continue;
            }
            self.lacks_room |= next.ahead == 0;
            // In the background any worker would have done, so all are full.
            if self.is_background() {
                break;
            }
        }
        placements
    }

    fn place_task(
        &mut self,
        id: JobId,
        &Placeable { task, ahead }: &Placeable,
        fleet: &mut Fleet,
        supplies: &mut Supplies,
    ) -> Option<Placement> {
        let (context, chunk, summary) = (self.context(id), self.chunk_of(task), self.tasks.summary());
        let (claim, is_read) =
            (context.claim(summary.stage_of(task).cost, ahead), summary.tasks[task].first_reader.is_some());
        let Self { may_borrow, is_protected, .. } = *self;
        let allowance = Allowance { may_borrow, is_protected, reserved_share: supplies.reserved_share };
        // A merge reads each stored chunk once, so no cache would help it.
        let lane = match context.is_background {
            true => None,
            false => self.lanes.team(chunk, summary, supplies.second_homes, fleet),
        };
        let need = Need { claim, allowance, chunk, avoid: self.tasks.workers_to_avoid(task) };
        let workers = fleet.choose(&need, lane)?;
        self.lanes.follow(chunk, workers, fleet);

        let name = AttemptName { task, serial: *supplies.next_serial };
        *supplies.next_serial += 1;
        let checkpoint = self.storage == Some(Storage::Checkpoints);
        let cached = checkpoint && is_read && claim.output_bytes < supplies.cache_room_bytes;
        supplies.cache_room_bytes -= if cached { claim.output_bytes } else { 0 };
        let placement = Placement { name, workers, inputs: self.tasks.inputs_for(task), checkpoint, cached };
        self.tasks.add(placement.clone(), ahead, context, fleet);
        Some(placement)
    }
}

#[cfg(test)]
impl Job {
    pub fn steps(&self) -> u64 {
        self.tasks.steps()
    }

    pub fn assert_up_to_date(&mut self, id: JobId, fleet: &mut Fleet) {
        if self.can_run() && self.last_review.0 == self.clock.real {
            self.tasks.assert_up_to_date(self.context(id), fleet);
        }
    }
}
