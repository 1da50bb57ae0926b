//! Three parties in simulated time, around the real scheduler. Each step is one flight between parties.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use trefoil_protocol::job::{Class, JobId};
use trefoil_protocol::links::{ImpairedLink, Impairment, Target};
use trefoil_protocol::schedule::{
    AttemptName, Capacity, Member, Opened, Placement, Progress, StoreRoom, WorkerId,
};
use trefoil_protocol::summary::GraphSummary;
use trefoil_store::Digest;
use trefoil_wire::{PARTIES, Party};

use crate::*;

pub const STEP: Duration = Duration::from_millis(5);
pub const CAPACITY: Capacity = Capacity { cores: 4, memory_bytes: 2 << 30, link_mbit: None };
const SUSPECT_STEPS: u32 = 60;
const GIVE_UP_STEPS: u32 = 600;
/// After so many steps both ends know that a link is dead, and break off whatever waits on it.
const PROBE_STEPS: u32 = 320;
/// For so many steps a reader tries a fetch that gets no answer.
const FETCH_STEPS: u32 = 800;
/// By then the scheduler has heard that an attempt has settled, and no earlier command is on its way.
const NEWS_TIME: Duration = STEP.saturating_mul(3);

type Node = (Party, WorkerId);
type Key = (JobId, AttemptName);
/// The attempts that compute, by their worker and their rank.
type Busy = BTreeMap<(WorkerId, u32), u64>;

#[derive(Clone, Default)]
pub struct Machine {
    /// For how many steps it has been paused.
    pub paused: Option<u32>,
    /// How many times slower than the others it is, less one.
    pub handicap: u64,
    /// Whether every attempt fails on it.
    pub is_broken: bool,
}

/// An attempt as it really is, whatever the scheduler believes.
struct Real {
    placement: Placement,
    progress: Progress,
    work_left: u64,
    flights_left: u32,
    /// The inputs that it has not yet seen settled.
    unsettled: Vec<AttemptName>,
    /// When it last got further.
    since: Duration,
    unanswered_steps: u32,
    /// The other parties may not have, so it is of no use.
    has_missed_its_drop: bool,
}

pub struct Submitted {
    pub summary: Arc<GraphSummary>,
    class: Class,
    since: Duration,
    pub took: Option<Duration>,
    pub placements: Vec<Placement>,
    /// The task of each attempt that has settled, and of each that was to be saved.
    pub settled: Vec<usize>,
    pub saved: Vec<usize>,
    /// How often the parties were told that a cut gets on.
    pub writes_told: usize,
}

pub struct World {
    pub now: Duration,
    pub machines: [BTreeMap<WorkerId, Machine>; PARTIES],
    pub jobs: BTreeMap<JobId, Submitted>,
    /// The most memory that was in use on any worker.
    pub peak_bytes: u64,
    /// The most that checkpoints took at once.
    pub peak_stored_bytes: u64,
    /// How fast each store takes the writes of cuts, and whether those fail.
    pub store_bytes_per_s: u64,
    pub saves_fail: bool,
    /// A job that is awaited for longer is taken to be stuck.
    pub patience: Duration,
    /// As it was last reported.
    store: StoreRoom,
    /// With the bytes that each has yet to write.
    saves: VecDeque<(Key, u64)>,
    pub priorities: BTreeMap<JobId, Priority>,
    /// The workers that live, but have no connection to their coordinator.
    pub absent: BTreeMap<Node, Machine>,
    /// From a reader to a holder: links that carry no fetch, though their probes pass.
    pub mute_links: BTreeSet<[Node; 2]>,
    scheduler: Scheduler,
    attempts: BTreeMap<Key, Real>,
    reports: Vec<(Party, Report)>,
    commands: Vec<SchedulerCommand>,
    /// The parties whose coordinator is down.
    away: BTreeSet<Party>,
    /// The dead links, each in both directions, and for how many steps they have been.
    cuts: BTreeMap<[Node; 2], u32>,
    serial: u64,
    /// Since when no attempt has run although a job could.
    idle_since: Option<Duration>,
}

impl World {
    pub fn new(workers: [usize; PARTIES]) -> Self {
        let (now, machines, jobs, peak_bytes, attempts, reports, commands, away, serial) = Default::default();
        let mut world = Self {
            now,
            machines,
            jobs,
            peak_bytes,
            peak_stored_bytes: 0,
            store_bytes_per_s: 1 << 30,
            saves_fail: false,
            patience: Duration::from_secs(600),
            store: StoreRoom::default(),
            saves: VecDeque::new(),
            priorities: BTreeMap::new(),
            absent: BTreeMap::new(),
            mute_links: BTreeSet::new(),
            scheduler: Scheduler::new(0),
            attempts,
            reports,
            commands,
            away,
            cuts: BTreeMap::new(),
            serial,
            idle_since: None,
        };
        for (party, count) in workers.into_iter().enumerate() {
            world.start_coordinator(party);
            (0..count).for_each(|_| world.start_worker(party));
        }
        world.run_for(4 * STEP);
        world
    }

    pub fn report(&mut self, party: Party, report: Report) {
        if !self.away.contains(&party) {
            self.reports.push((party, report));
        }
    }

    pub fn report_all(&mut self, report: Report) {
        if let Report::Store(store) = report {
            self.store = store;
        }
        (0..PARTIES).for_each(|party| self.report(party, report.clone()));
    }

    pub fn start_worker(&mut self, party: Party) {
        self.serial += 1;
        let id = WorkerId { socket: ([127, 0, 0, 1], 1).into(), run: self.serial };
        self.machines[party].insert(id, Machine::default());
        self.report(
            party,
            Report::Member(Member { id, capacity: CAPACITY, suspected: false, draining: false }),
        );
    }

    pub fn kill_worker(&mut self, party: Party, id: WorkerId) {
        self.machines[party].remove(&id);
        self.report(party, Report::Gone(id));
    }

    /// Ends a worker's connection to its coordinator. It keeps all that it has, until it is resumed.
    pub fn hang_up(&mut self, party: Party, id: WorkerId) {
        self.absent.extend(self.machines[party].get(&id).map(|machine| ((party, id), machine.clone())));
        self.kill_worker(party, id);
    }

    pub fn resume_worker(&mut self, party: Party, id: WorkerId) {
        if let Some(machine) = self.absent.remove(&(party, id)) {
            self.machines[party].insert(id, machine);
            for job in Vec::from_iter(self.jobs.keys().copied()) {
                self.report(party, Report::Brought(self.opened(job, |workers| workers[party] == id)));
            }
        }
        if let Some(machine) = self.machines[party].get_mut(&id) {
            machine.paused = None;
            self.report(
                party,
                Report::Member(Member { id, capacity: CAPACITY, suspected: false, draining: false }),
            );
            self.report_links((party, id));
        }
    }

    pub fn kill_coordinator(&mut self, party: Party) {
        self.away.insert(party);
        self.reports.retain(|(from, _)| *from != party);
        for command in std::mem::take(&mut self.commands) {
            if let SchedulerCommand::Drop(job, name) = command {
                self.attempts.entry((job, name)).and_modify(|real| real.has_missed_its_drop = true);
            }
        }
        self.scheduler.disconnect(party);
    }

    /// The scheduling party's new coordinator has a new scheduler, to which all three introduce themselves.
    pub fn start_coordinator(&mut self, party: Party) {
        self.away.remove(&party);
        if party == SCHEDULING_PARTY {
            self.serial += 1;
            self.scheduler = Scheduler::new(self.serial << 32);
            self.commands.clear();
            self.reports.clear();
        }
        for party in (0..PARTIES).filter(|&other| other == party || party == SCHEDULING_PARTY) {
            let member = |(&id, machine): (_, &Machine)| Member {
                id,
                capacity: CAPACITY,
                suspected: machine.paused >= Some(SUSPECT_STEPS),
                draining: false,
            };
            let open = self.jobs.iter().filter(|(_, job)| job.took.is_none());
            let is_heard = |workers: &[WorkerId]| !self.absent.contains_key(&(party, workers[party]));
            let jobs = open.map(|(&job, _)| self.opened(job, is_heard)).collect();
            self.report(
                party,
                Report::Hello { members: self.machines[party].iter().map(member).collect(), jobs },
            );
            for id in self.machines[party].keys().copied().collect::<Vec<_>>() {
                self.report_links((party, id));
            }
            self.report(party, Report::Store(self.store));
            let open = self.jobs.iter().filter(|(_, job)| job.took.is_none());
            let ages = Vec::from_iter(open.map(|(&id, job)| Report::Age(id, self.now - job.since)));
            ages.into_iter().for_each(|age| self.report(party, age));
        }
    }

    pub fn cut(&mut self, [a, b]: [Node; 2]) {
        self.cuts.entry([a, b]).or_default();
        self.cuts.entry([b, a]).or_default();
    }

    pub fn heal(&mut self) {
        std::mem::take(&mut self.cuts).into_keys().for_each(|[from, _]| self.report_links(from));
    }

    fn report_links(&mut self, from: Node) {
        let known = self.cuts.iter().filter(|(ends, steps)| ends[0] == from && **steps >= PROBE_STEPS);
        let dead = |(&[_, (party, id)], _): (&[Node; 2], _)| ImpairedLink {
            to: Target::Worker(party, id),
            impairment: Impairment::Dead,
        };
        self.report(from.0, Report::Links(from.1, known.map(dead).collect()));
    }

    fn probe_links(&mut self) {
        self.cuts.values_mut().for_each(|steps| *steps += 1);
        let found = self.cuts.iter().filter(|(_, steps)| **steps == PROBE_STEPS).map(|(ends, _)| ends[0]);
        found.collect::<Vec<_>>().into_iter().for_each(|from| self.report_links(from));
    }

    /// For how long the oldest dead link that an attempt needs has been dead: for gates, or to fetch an input.
    fn cut_for(&self, job: JobId, real: &Real) -> Option<u32> {
        let own = real.placement.workers;
        let gates = (0..PARTIES).map(|party| [party, (party + 1) % PARTIES].map(|end| (end, own[end])));
        let inputs = real.unsettled.iter().filter_map(|&input| self.attempts.get(&(job, input)));
        let fetches = inputs.filter(|input| !input.placement.checkpoint).flat_map(|input| {
            (0..PARTIES).map(move |party| [(party, own[party]), (party, input.placement.workers[party])])
        });
        gates.chain(fetches).filter_map(|ends| self.cuts.get(&ends).copied()).max()
    }

    /// A party at which an attempt's fetch gets no answer, and the input that it asks for.
    fn unanswered(&self, job: JobId, real: &Real) -> Option<(Party, AttemptName)> {
        let inputs = real.unsettled.iter().filter_map(|&input| self.attempts.get(&(job, input)));
        inputs.map(|input| &input.placement).filter(|input| !input.checkpoint).find_map(|input| {
            let ends = |party: Party| [(party, real.placement.workers[party]), (party, input.workers[party])];
            Some(((0..PARTIES).find(|&party| self.mute_links.contains(&ends(party)))?, input.name))
        })
    }

    /// With the attempts whose workers `are_meant`.
    fn opened(&self, job: JobId, are_meant: impl Fn(&[WorkerId]) -> bool) -> Opened {
        let own =
            self.attempts.iter().filter(|((id, _), real)| *id == job && are_meant(&real.placement.workers));
        Opened { job, attempts: own.map(|(_, real)| (real.placement.clone(), real.progress)).collect() }
    }

    pub fn submit(&mut self, summary: &Arc<GraphSummary>, class: Class) -> JobId {
        let id = Digest::of("simulated job", &self.jobs.len());
        let job = Submitted {
            summary: summary.clone(),
            class,
            since: self.now,
            took: None,
            placements: Vec::new(),
            settled: Vec::new(),
            saved: Vec::new(),
            writes_told: 0,
        };
        self.jobs.insert(id, job);
        self.report_all(Report::Opened(self.opened(id, |_| true)));
        id
    }

    pub fn run_for(&mut self, time: Duration) {
        (0..time.div_duration_f64(STEP) as u64).for_each(|_| self.step());
    }

    /// Runs until `job` is finished, and returns how long it took.
    pub fn finish(&mut self, job: JobId) -> Duration {
        let deadline = self.now + self.patience;
        while self.jobs[&job].took.is_none() {
            assert!(self.now < deadline, "a job is stuck");
            self.step();
        }
        self.jobs[&job].took.unwrap()
    }

    pub fn step(&mut self) {
        self.now += STEP;
        let commands = std::mem::take(&mut self.commands);
        let dropped = self.settled_drops(&commands);
        commands.into_iter().for_each(|order| self.apply(order));
        dropped.into_iter().for_each(|(job, tasks)| self.assert_not_needed(job, &tasks));
        for (party, report) in std::mem::take(&mut self.reports) {
            for (&id, job) in self.jobs.iter().filter(|(_, job)| job.took.is_none()) {
                if party == SCHEDULING_PARTY && matches!(report, Report::Hello { .. } | Report::Opened(_)) {
                    self.scheduler.describe(id, job.summary.clone(), job.class.clone(), self.now);
                }
            }
            self.scheduler.report(party, report, self.now);
        }
        if !self.away.contains(&SCHEDULING_PARTY) {
            self.commands = self.scheduler.commands(self.now);
            self.commands.push(self.scheduler.heartbeat(self.now));
        }
        self.miss_heartbeats();
        self.probe_links();
        self.work();
        self.write();
        self.assert_no_standstill();
    }

    /// The tasks of which `commands` drop an attempt that the scheduler knows to be settled.
    fn settled_drops(&self, commands: &[SchedulerCommand]) -> BTreeMap<JobId, BTreeSet<usize>> {
        let mut dropped = BTreeMap::<_, BTreeSet<_>>::new();
        for command in commands {
            if let SchedulerCommand::Drop(job, name) = *command
                && let Some(real) = self.attempts.get(&(job, name))
                && real.progress == Progress::Settled
                && !real.has_missed_its_drop
                && self.now - real.since > NEWS_TIME
            {
                dropped.entry(job).or_default().insert(name.task);
            }
        }
        dropped
    }

    /// No store or worker of this world ever says that it lacks an output. So whatever else has happened, the job must be
    /// able to end from the settled attempts that are left, without running any of the `dropped` tasks again.
    fn assert_not_needed(&self, job: JobId, dropped: &BTreeSet<usize>) {
        let Submitted { summary, took: None, .. } = &self.jobs[&job] else { return };
        let own =
            self.attempts.iter().filter(|((id, _), real)| *id == job && real.progress == Progress::Settled);
        let mut is_seen = vec![false; summary.tasks.len()];
        own.for_each(|((_, name), _)| is_seen[name.task] = true);
        let mut needed = summary.finals.clone();
        while let Some(task) = needed.pop() {
            if !std::mem::replace(&mut is_seen[task], true) {
                assert!(!dropped.contains(&task), "the outputs of task {task} are dropped at {:?}", self.now);
                needed.extend(&summary.tasks[task].inputs);
            }
        }
    }

    /// Idle workers and an open job mean that a task is placed, or that a known timer runs. A job that has begun waits only
    /// for its next review or try, or for a silent holder. If none has, the first may also wait until the contention has ended.
    fn assert_no_standstill(&mut self) {
        let runs = self.attempts.values().any(|real| real.progress < Progress::Settled);
        let open = || self.scheduler.jobs.values().filter(|job| job.can_run());
        let is_placing = self.commands.iter().any(|command| matches!(command, SchedulerCommand::Place(..)));
        if runs
            || !self.saves.is_empty()
            || is_placing
            || !self.scheduler.is_ready()
            || !self.away.is_empty()
            || open().next().is_none()
        {
            self.idle_since = None;
            return;
        }
        let lull = if open().any(Job::has_begun) { Duration::ZERO } else { priority::CONTENTION_LASTS };
        let idle = self.now - *self.idle_since.get_or_insert(self.now);
        assert!(
            idle <= lull + Duration::from_secs(1),
            "the workers idle at {:?}, beside open jobs",
            self.now
        );
        if open().any(|job| job.backs_off(self.now) || job.awaits_a_worker()) {
            self.idle_since = None;
        }
    }

    fn apply(&mut self, order: SchedulerCommand) {
        match order {
            // Reports are read in the step in which commands arrive, so the flight back is added here.
            SchedulerCommand::Heartbeat { sent_at, .. } => self.report_all(Report::Echo(sent_at - STEP)),
            SchedulerCommand::Prioritise(priorities) => {
                self.priorities = priorities.into_iter().map(|priority| (priority.job, priority)).collect();
            }
            SchedulerCommand::StoreIsDown => {}
            SchedulerCommand::CutGetsOn(id) => self.jobs.get_mut(&id).unwrap().writes_told += 1,
            SchedulerCommand::Drop(id, name) => _ = self.attempts.remove(&(id, name)),
            SchedulerCommand::Place(id, placement) => {
                let job = self.jobs.get_mut(&id).unwrap();
                let task = placement.name.task;
                assert!(placement.inputs.iter().map(|input| &input.task).eq(&job.summary.tasks[task].inputs));
                job.placements.push(placement.clone());
                let cost = job.summary.stage_of(task).cost;
                let (work_left, flights_left, unsettled) =
                    (cost.work, cost.rounds + 1, placement.inputs.clone());
                let (progress, since) = (Progress::Placed, self.now);
                let real = Real {
                    placement,
                    progress,
                    work_left,
                    flights_left,
                    unsettled,
                    since,
                    unanswered_steps: 0,
                    has_missed_its_drop: false,
                };
                assert!(self.attempts.insert((id, real.placement.name), real).is_none());
            }
            SchedulerCommand::Save(id, name) => {
                let job = self.jobs.get_mut(&id).unwrap();
                if self.saves.iter().all(|(key, _)| *key != (id, name)) {
                    job.saved.push(name.task);
                    self.saves.push_back(((id, name), job.summary.stage_of(name.task).cost.output_bytes));
                }
            }
            SchedulerCommand::Evict(id, name) => {
                if let Some(real) = self.attempts.get_mut(&(id, name)) {
                    assert!(real.placement.checkpoint);
                    real.placement.cached = false;
                }
            }
            SchedulerCommand::Finish(id, winners) => {
                let job = self.jobs.get_mut(&id).unwrap();
                if job.took.is_none() {
                    assert!(winners.iter().map(|winner| &winner.task).eq(&job.summary.finals));
                    assert!(
                        winners.iter().all(|&name| self.attempts[&(id, name)].progress == Progress::Settled)
                    );
                    job.took = Some(self.now - job.since);
                    self.attempts.retain(|(other, _), _| *other != id);
                    self.report_all(Report::Closed(id));
                }
            }
        }
    }

    fn miss_heartbeats(&mut self) {
        for party in 0..PARTIES {
            let count = |(&id, machine): (_, &mut Machine)| {
                machine.paused = Some(machine.paused? + 1);
                Some((id, machine.paused?))
            };
            for (id, steps) in self.machines[party].iter_mut().filter_map(count).collect::<Vec<_>>() {
                match steps {
                    SUSPECT_STEPS => self.report(
                        party,
                        Report::Member(Member { id, capacity: CAPACITY, suspected: true, draining: false }),
                    ),
                    GIVE_UP_STEPS => self.hang_up(party, id),
                    _ => {}
                }
            }
        }
    }

    /// The three machines of an attempt, if all are up and running.
    fn running(&self, real: &Real) -> Option<Vec<&Machine>> {
        let machines =
            real.placement.workers.iter().zip(&self.machines).map(|(id, machines)| machines.get(id));
        machines.map(|machine| machine.filter(|machine| machine.paused.is_none())).collect()
    }

    /// How far an input has come, as far as its reader can find out.
    fn seen(&self, job: JobId, name: AttemptName) -> Option<Progress> {
        let input = self.attempts.get(&(job, name))?;
        let stored = input.placement.checkpoint && input.progress == Progress::Settled;
        (stored || self.running(input).is_some()).then_some(input.progress)
    }

    /// Whether a reader of this input would be told that it is gone.
    fn is_lost(&self, job: JobId, name: AttemptName) -> bool {
        let Some(input) = self.attempts.get(&(job, name)) else { return true };
        let mut holders = input.placement.workers.iter().zip(&self.machines);
        !input.placement.checkpoint && holders.any(|(id, machines)| !machines.contains_key(id))
    }

    fn fail(&mut self, job: JobId, name: AttemptName) {
        self.attempts.remove(&(job, name));
        self.report_all(Report::Failed(job, name));
    }

    fn rank(&self, job: JobId) -> u32 {
        self.priorities.get(&job).map_or(0, |priority| priority.rank)
    }

    /// Moves every attempt on by one step. A worker's processors go to its attempts by rank, and equally within one.
    fn work(&mut self) {
        let (mut busy, mut bytes, mut stored_bytes) = (Busy::new(), BTreeMap::<WorkerId, u64>::new(), 0);
        for ((job, name), real) in &self.attempts {
            let cost = self.jobs[job].summary.stage_of(name.task).cost;
            let held_bytes = if real.placement.stays_in_memory() { cost.output_bytes } else { 0 };
            let computes =
                real.progress == Progress::Running && real.work_left > 0 && self.running(real).is_some();
            let is_stored = real.placement.checkpoint && real.progress == Progress::Settled;
            stored_bytes += if is_stored { cost.output_bytes } else { 0 };
            for worker in real.placement.workers {
                *busy.entry((worker, self.rank(*job))).or_default() += u64::from(computes);
                *bytes.entry(worker).or_default() += match real.progress {
                    Progress::Placed => 0,
                    Progress::Running | Progress::Computed => cost.working_bytes,
                    Progress::Settled => held_bytes,
                };
            }
        }
        self.peak_bytes = bytes.into_values().fold(self.peak_bytes, u64::max);
        self.peak_stored_bytes = self.peak_stored_bytes.max(stored_bytes);
        let going = self.attempts.iter().filter(|(_, real)| real.progress < Progress::Settled);
        for key in going.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.advance(key, &busy);
        }
    }

    fn advance(&mut self, (job, name): Key, busy: &Busy) {
        let real = &self.attempts[&(job, name)];
        let Some(machines) = self.running(real) else { return };
        if machines.iter().any(|machine| machine.is_broken) {
            return self.fail(job, name);
        }
        match if self.cuts.is_empty() { None } else { self.cut_for(job, real) } {
            Some(PROBE_STEPS..) => return self.fail(job, name),
            Some(_) => return,
            None => {}
        }
        if !self.mute_links.is_empty()
            && let Some((party, input)) = self.unanswered(job, real)
        {
            if real.unanswered_steps == FETCH_STEPS {
                self.report(party, Report::Unanswered { job, reader: name, input });
                self.fail(job, name);
            }
            self.attempts.entry((job, name)).and_modify(|real| real.unanswered_steps += 1);
            return;
        }
        let share = |(&id, machine): (_, &Machine)| {
            let rank = self.rank(job);
            let more_urgent: u64 = busy.range((id, 0)..(id, rank)).map(|(_, attempts)| attempts).sum();
            let cores = u64::from(CAPACITY.cores).saturating_sub(more_urgent);
            STEP.as_nanos() as u64 * cores / busy[&(id, rank)].max(cores).max(1) / (1 + machine.handicap)
        };
        let work = real.placement.workers.iter().zip(machines).map(share).min().unwrap();
        if real.unsettled.iter().any(|&input| self.is_lost(job, input)) {
            return self.fail(job, name);
        }
        let seen = |input: &AttemptName| self.seen(job, *input);
        let fed = real.progress > Progress::Placed
            || real.placement.inputs.iter().all(|i| seen(i) >= Some(Progress::Computed));
        let unsettled =
            real.unsettled.iter().copied().filter(|input| seen(input) != Some(Progress::Settled)).collect();

        let real = self.attempts.get_mut(&(job, name)).unwrap();
        real.unsettled = unsettled;
        let before = real.progress;
        match real.progress {
            Progress::Placed if fed => real.progress = Progress::Running,
            Progress::Running if real.work_left > 0 => real.work_left = real.work_left.saturating_sub(work),
            Progress::Running | Progress::Computed if real.flights_left > 0 => real.flights_left -= 1,
            Progress::Running => {
                let cost = self.jobs[&job].summary.stage_of(name.task).cost;
                (real.progress, real.flights_left) = (Progress::Computed, cost.proof_flights);
            }
            Progress::Computed if real.unsettled.is_empty() => real.progress = Progress::Settled,
            _ => {}
        }
        let progress = real.progress;
        if progress != before {
            real.since = self.now;
            self.report_all(Report::Progress(job, name, progress));
            self.jobs
                .get_mut(&job)
                .unwrap()
                .settled
                .extend((progress == Progress::Settled).then_some(name.task));
        }
    }

    /// The stores take the writes of cuts one after another. Those of a worker that does not run are passed over.
    fn write(&mut self) {
        let mut left_bytes = self.store_bytes_per_s / 1000 * STEP.as_millis() as u64;
        for (key @ (job, name), bytes) in std::mem::take(&mut self.saves) {
            let Some(real) = self.attempts.get(&key) else { continue };
            assert_eq!(real.progress, Progress::Settled);
            let written_bytes = if self.running(real).is_some() { bytes.min(left_bytes) } else { 0 };
            left_bytes -= written_bytes;
            if written_bytes < bytes && !self.saves_fail {
                self.saves.push_back((key, bytes - written_bytes));
                continue;
            }
            let placement = &mut self.attempts.get_mut(&key).unwrap().placement;
            (placement.checkpoint, placement.cached) = (!self.saves_fail, true);
            self.report_all(Report::Saved(job, name, !self.saves_fail));
        }
    }

    /// Those that would outlast the loss of all memory.
    pub fn stored_tasks(&self, job: JobId) -> BTreeSet<usize> {
        let stored = self
            .attempts
            .iter()
            .filter(|(_, it)| it.placement.checkpoint && it.progress == Progress::Settled);
        stored.filter(|((id, _), _)| *id == job).map(|((_, name), _)| name.task).collect()
    }

    /// Breaks the attempt with this place among those that run, as a lost connection would.
    pub fn break_attempt(&mut self, place: usize) {
        let going: Vec<_> =
            self.attempts.iter().filter(|(_, real)| real.progress < Progress::Settled).collect();
        if let Some(&(&(job, name), _)) = going.get(place % going.len().max(1)) {
            self.fail(job, name);
        }
    }
}
