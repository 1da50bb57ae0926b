//! Three parties of uneven machines, in a model that is quick enough for an hour of jobs at full size.
//!
//! A machine's processors, and its link in each direction, are fluids. An attempt reads its inputs, runs its gates, proves them
//! and writes its outputs, and in each phase goes at the pace of the scarcest fluid that it needs on any machine. It takes no
//! more than its rounds let it, so a job keeps a worker busy only if many of its tasks have memory.
//! journal/uneven-machines.md compares the model with real machines.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use trefoil_protocol::job::{Class, JobId};
use trefoil_protocol::schedule::{
    AttemptName, Capacity, Member, Opened, Placement, Progress, Report, SchedulerCommand, StoreRoom, WorkerId,
};
use trefoil_protocol::summary::{GraphSummary, TaskCost};
use trefoil_wire::{PARTIES, Party};

use super::flows::{self, Uses};
use crate::Scheduler;

/// The usual [`Hardware::step`].
pub const STEP: Duration = Duration::from_millis(10);
const FLIGHT: Duration = Duration::from_millis(5);
/// To write a byte of a checkpoint and to read it again is as much work as so many products. It was measured.
const CHECKPOINT_WORK_PER_BYTE: u64 = 7;
/// Queries read different planes. Each finds this part of what a worker's cache lacked of a chunk missing still.
const STILL_COLD: f64 = 0.7;

/// When a job arrives, and what it is.
pub type Arrival = (Duration, Arc<GraphSummary>, Class);

/// What each party has.
#[derive(Clone, Copy)]
pub struct Hardware {
    pub workers: u64,
    pub each: Capacity,
    pub store: StoreRoom,
    /// What a unit of planned work really takes.
    pub work_ns: f64,
    /// From one pass of the scheduler to the next. Nothing happens in between.
    pub step: Duration,
}

/// What a worker's machine really does, whatever the worker has declared.
#[derive(Clone, Copy, PartialEq)]
pub struct Machine {
    /// The speed of its processors, where 1 is that of [`Hardware::work_ns`].
    pub speed: f64,
    /// In each direction.
    pub link_mbit: f64,
    /// The part of its processors that its host leaves it, which its worker reports. It slows the link even more.
    pub served: f64,
    /// Whether it has a part of its party's store, if that is on the workers' machines.
    pub has_store: bool,
}

/// What the traffic of separate machines costs.
#[derive(Clone, Copy)]
pub struct Wiring {
    /// Whether fetches and the store's traffic take the links that gates do. The store is then on the workers' machines.
    pub is_shared: bool,
    /// Whether a link goes to the jobs by rank. If not, nor do the processors, since the links are scarcer.
    pub goes_by_rank: bool,
    /// The most of a link that one attempt can use.
    pub attempt_share: f64,
    /// What a round takes beside its bytes.
    pub round: Duration,
    /// What it takes more for each time that a machine's host makes it wait as long as it runs.
    pub stolen_round: Duration,
    /// What a read or a write of the store takes beside its bytes.
    pub store_delay: Duration,
}

#[derive(Default)]
pub struct Outcome {
    /// In the order of the arrivals.
    pub waits: Vec<Duration>,
    /// The most memory that was in use on any worker, and the most that checkpoints took at once.
    pub peak_bytes: u64,
    pub peak_stored_bytes: u64,
    /// All that was written to the store, and the part of that which was for cuts.
    pub written_bytes: u64,
    pub saved_bytes: u64,
    /// Of one party: the gates of all attempts, those of each task's first alone, and what its workers fetched from each other
    /// and read from the store.
    pub sent_bytes: u64,
    pub needed_bytes: u64,
    pub fetched_bytes: u64,
    pub loaded_bytes: u64,
    /// The part of all processors' time that was used.
    pub busy_share: f64,
}

impl Outcome {
    pub fn percentile(&self, percent: usize) -> Duration {
        let mut waits = self.waits.clone();
        waits.sort_unstable();
        waits[(waits.len() * percent).div_ceil(100) - 1]
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Waiting,
    Reading,
    Gates,
    Proofs,
    Writing,
    /// It has settled, and is being written for a cut.
    Saving,
    Settled,
}

impl Phase {
    fn progress(self) -> Progress {
        match self {
            Phase::Waiting | Phase::Reading => Progress::Placed,
            Phase::Gates => Progress::Running,
            Phase::Proofs | Phase::Writing => Progress::Computed,
            Phase::Saving | Phase::Settled => Progress::Settled,
        }
    }
}

/// What a machine has. A processor's unit is a second of work, and a link's a megabit.
#[derive(Clone, Copy)]
enum Fluid {
    Cores,
    Out,
    In,
}

const FLUIDS: usize = 3;

struct Attempt {
    placement: Placement,
    cost: TaskCost,
    phase: Phase,
    /// How many of its inputs it has seen reach the progress that it waits for.
    inputs_seen: usize,
    /// What its phase needs, and the part of that which is left.
    needs: Needs,
    left: f64,
    /// The time that the whole phase would take on idle machines, and what it uses in each second of that.
    time: Duration,
    uses: Uses,
}

/// The amounts of resources that a phase takes, and what it waits for besides.
#[derive(Default)]
struct Needs {
    amounts: BTreeMap<usize, f64>,
    rounds: u32,
    delay: Duration,
}

pub struct Network {
    pub now: Duration,
    /// Each party's, by the `run` of their workers' ids.
    pub machines: [Vec<Machine>; PARTIES],
    /// The machines as they were in the last step.
    known: [Vec<Machine>; PARTIES],
    pub wiring: Wiring,
    hardware: Hardware,
    scheduler: Scheduler,
    /// The open jobs, by their numbers among the arrivals.
    jobs: BTreeMap<usize, (JobId, Arc<GraphSummary>, Class)>,
    ranks: HashMap<JobId, u32>,
    attempts: BTreeMap<(usize, AttemptName), Attempt>,
    /// The part of a stored chunk that a worker's cache lacks, by the worker's party and number, the chunk, and the chunks.
    cold: HashMap<(Party, usize, usize, usize), f64>,
    /// For all three parties.
    reports: Vec<Report>,
    outcome: Outcome,
}

/// Runs jobs on equal machines whose fetches cost nothing, and whose store costs only processor time.
pub fn run(hardware: Hardware, arrivals: &[Arrival]) -> Outcome {
    Network::new(hardware).run(arrivals, |_| ())
}

fn worker_id(run: u64) -> WorkerId {
    WorkerId { socket: ([127, 0, 0, 1], 1).into(), run }
}

fn megabits(bytes: u64) -> f64 {
    bytes as f64 / 125e3
}

impl Network {
    pub fn new(hardware: Hardware) -> Self {
        let machine = Machine {
            speed: 1.0,
            served: 1.0,
            has_store: true,
            link_mbit: hardware.each.link_mbit.map_or(f64::INFINITY, f64::from),
        };
        let member =
            |run| Member { id: worker_id(run), capacity: hardware.each, suspected: false, draining: false };
        let hello = Report::Hello { members: (0..hardware.workers).map(member).collect(), jobs: vec![] };
        let (known, jobs, ranks, attempts, cold, outcome) = Default::default();
        Self {
            now: 2 * FLIGHT,
            machines: std::array::from_fn(|_| vec![machine; hardware.workers as usize]),
            known,
            wiring: Wiring {
                is_shared: false,
                goes_by_rank: true,
                attempt_share: 1.0,
                round: FLIGHT,
                stolen_round: Duration::ZERO,
                store_delay: Duration::ZERO,
            },
            hardware,
            scheduler: Scheduler::new(0),
            jobs,
            ranks,
            attempts,
            cold,
            reports: vec![hello, Report::Store(hardware.store), Report::Echo(Duration::ZERO)],
            outcome,
        }
    }

    /// Runs jobs that arrive so long from now, which ascends, until all have ended. Merges run one after another.
    /// `change` is called before each step.
    pub fn run(&mut self, arrivals: &[Arrival], mut change: impl FnMut(&mut Self)) -> Outcome {
        self.outcome = Outcome { waits: vec![Duration::MAX; arrivals.len()], ..Outcome::default() };
        let (began, mut busy_cores) = (self.now - 2 * FLIGHT, 0.0);
        let mut coming = [true, false].map(|is_background| {
            let all = arrivals.iter().enumerate();
            all.filter(move |(_, it)| (it.2 == Class::Background) == is_background).peekable()
        });
        while coming.iter_mut().any(|jobs| jobs.peek().is_some()) || !self.jobs.is_empty() {
            change(self);
            let (passed, [merges, queries]) = (self.now - began, &mut coming);
            assert!(passed < Duration::from_secs(4 * 3600), "a job is stuck");
            let is_merging = self.jobs.values().any(|(.., class)| *class == Class::Background);
            let merge = merges.next_if(|(_, (at, ..))| *at <= passed && !is_merging);
            let queries = std::iter::from_fn(|| queries.next_if(|(_, (at, ..))| *at <= passed));
            for (number, (_, summary, class)) in merge.into_iter().chain(queries) {
                let job = JobId::of("simulated job", &(began, number));
                self.scheduler.describe(job, summary.clone(), class.clone(), self.now);
                self.jobs.insert(number, (job, summary.clone(), class.clone()));
                self.reports.push(Report::Opened(Opened { job, attempts: vec![] }));
                let stages = summary.stages.iter();
                self.outcome.needed_bytes +=
                    stages.map(|it| it.tasks.len() as u64 * it.cost.sent_bytes).sum::<u64>();
            }
            for report in self.reports.drain(..) {
                (0..PARTIES).for_each(|party| self.scheduler.report(party, report.clone(), self.now));
            }
            self.follow_machines();
            for command in self.scheduler.commands(self.now) {
                if let Some(number) = self.apply(command) {
                    self.outcome.waits[number] = passed - arrivals[number].0;
                }
            }
            busy_cores += self.flow();
            self.advance();
            self.measure();
            self.now += self.hardware.step;
        }
        let cores = (PARTIES as u64 * self.hardware.workers * u64::from(self.hardware.each.cores)) as f64;
        let busy_share = busy_cores / cores / (self.now - began).div_duration_f64(self.hardware.step);
        Outcome { busy_share, ..std::mem::take(&mut self.outcome) }
    }

    /// Has the workers report a change of their machines, and the attempts feel it.
    fn follow_machines(&mut self) {
        if self.known == self.machines {
            return;
        }
        self.known = self.machines.clone();
        for (party, machines) in self.machines.iter().enumerate() {
            for (machine, run) in machines.iter().zip(0..) {
                let report = Report::Served(worker_id(run), (100.0 * machine.served) as u8);
                self.scheduler.report(party, report, self.now);
            }
        }
        let going = self.attempts.iter().filter(|(_, attempt)| attempt.left > 0.0);
        Vec::from_iter(going.map(|(&key, _)| key)).into_iter().for_each(|key| self.time_phase(key));
    }

    fn number_of(&self, job: JobId) -> Option<usize> {
        self.jobs.iter().find(|(_, (id, ..))| *id == job).map(|(&number, _)| number)
    }

    /// Returns the number of the job that this has finished, if any.
    fn apply(&mut self, command: SchedulerCommand) -> Option<usize> {
        match command {
            SchedulerCommand::Heartbeat { .. }
            | SchedulerCommand::StoreIsDown
            | SchedulerCommand::CutGetsOn(_) => {}
            SchedulerCommand::Prioritise(all) => {
                self.ranks = all.iter().map(|it| (it.job, it.rank)).collect()
            }
            SchedulerCommand::Drop(id, name) => _ = self.attempts.remove(&(self.number_of(id)?, name)),
            SchedulerCommand::Place(id, placement) => {
                let (number, name) = (self.number_of(id)?, placement.name);
                let cost = self.jobs[&number].1.stage_of(name.task).cost;
                self.outcome.written_bytes += if placement.checkpoint { cost.output_bytes } else { 0 };
                let (inputs_seen, needs, left, time, uses) = Default::default();
                let attempt =
                    Attempt { placement, cost, phase: Phase::Waiting, inputs_seen, needs, left, time, uses };
                self.attempts.insert((number, name), attempt);
            }
            SchedulerCommand::Save(id, name) => {
                let key = (self.number_of(id)?, name);
                let (bytes, needs) = (self.attempts[&key].cost.output_bytes, self.saving(key));
                self.outcome.written_bytes += bytes;
                self.outcome.saved_bytes += bytes;
                let attempt = self.attempts.get_mut(&key)?;
                (attempt.phase, attempt.needs, attempt.left) = (Phase::Saving, needs, 1.0);
                self.time_phase(key);
            }
            SchedulerCommand::Evict(id, name) => {
                self.attempts.get_mut(&(self.number_of(id)?, name))?.placement.cached = false
            }
            SchedulerCommand::Finish(id, _) => {
                let number = self.number_of(id)?;
                self.jobs.remove(&number);
                self.attempts.retain(|(job, _), _| *job != number);
                self.reports.push(Report::Closed(id));
                return Some(number);
            }
        }
        None
    }

    fn resource(&self, party: Party, worker: usize, fluid: Fluid) -> usize {
        (worker * PARTIES + party) * FLUIDS + fluid as usize
    }

    /// How much there is of a resource in each second.
    fn supply(&self, resource: usize) -> f64 {
        let machine = self.machines[resource / FLUIDS % PARTIES][resource / FLUIDS / PARTIES];
        match resource % FLUIDS == Fluid::Cores as usize {
            true => machine.served * machine.speed * f64::from(self.hardware.each.cores),
            false => machine.served * machine.served.sqrt() * machine.link_mbit,
        }
    }

    /// Lets a step's time pass in every attempt's phase. Returns the number of cores that were used.
    fn flow(&mut self) -> f64 {
        let resources = 0..self.machines[0].len() * PARTIES * FLUIDS;
        let mut free = Vec::from_iter(resources.map(|resource| self.supply(resource)));
        let cores = |free: &[f64]| free.iter().step_by(FLUIDS).sum::<f64>();
        let (all_cores, mut by_rank) = (cores(&free), BTreeMap::<_, Vec<&mut Attempt>>::new());
        for ((job, _), attempt) in self.attempts.iter_mut().filter(|(_, attempt)| attempt.left > 0.0) {
            let rank = self.ranks.get(&self.jobs[job].0).filter(|_| self.wiring.goes_by_rank);
            by_rank.entry(rank).or_default().push(attempt);
        }
        for attempts in by_rank.into_values() {
            let speeds =
                flows::share(&Vec::from_iter(attempts.iter().map(|attempt| &attempt.uses)), &mut free);
            for (attempt, speed) in attempts.into_iter().zip(speeds) {
                attempt.left -= speed * self.hardware.step.div_duration_f64(attempt.time) + 1e-9;
            }
        }
        all_cores - cores(&free)
    }

    /// Takes each attempt that has ended a phase on to the next that takes any time.
    fn advance(&mut self) {
        let due = self.attempts.iter().filter(|(_, it)| it.phase < Phase::Settled && it.left <= 0.0);
        for key @ (job, name) in Vec::from_iter(due.map(|(&key, _)| key)) {
            let before = self.attempts[&key].phase.progress();
            while let Some((phase, needs)) = self.next_phase(key) {
                let attempt = self.attempts.get_mut(&key).expect("it was just read");
                (attempt.phase, attempt.needs, attempt.left, attempt.inputs_seen) = (phase, needs, 1.0, 0);
                self.time_phase(key);
                if phase.progress() != before {
                    self.reports.push(Report::Progress(self.jobs[&job].0, name, phase.progress()));
                    break;
                }
            }
        }
    }

    fn next_phase(&mut self, key: (usize, AttemptName)) -> Option<(Phase, Needs)> {
        let Attempt { phase, left, cost, .. } = self.attempts[&key];
        match phase {
            _ if left > 0.0 => None,
            Phase::Waiting => {
                self.has_inputs(key, Progress::Computed).then(|| (Phase::Reading, self.reading(key)))
            }
            Phase::Reading => Some((Phase::Gates, self.gates(key))),
            Phase::Gates => Some((Phase::Proofs, Needs { rounds: cost.proof_flights, ..Needs::default() })),
            Phase::Proofs => {
                self.has_inputs(key, Progress::Settled).then(|| (Phase::Writing, self.writing(key)))
            }
            Phase::Writing => Some((Phase::Settled, Default::default())),
            Phase::Saving => {
                let placement = &mut self.attempts.get_mut(&key)?.placement;
                (placement.checkpoint, placement.cached) = (true, true);
                self.reports.push(Report::Saved(self.jobs[&key.0].0, key.1, true));
                Some((Phase::Settled, Default::default()))
            }
            Phase::Settled => None,
        }
    }

    fn has_inputs(&mut self, key: (usize, AttemptName), awaited: Progress) -> bool {
        let Attempt { placement, inputs_seen, .. } = &self.attempts[&key];
        let is_there = |input: &&AttemptName| {
            self.attempts.get(&(key.0, **input)).is_some_and(|input| input.phase.progress() >= awaited)
        };
        let seen = inputs_seen + placement.inputs[*inputs_seen..].iter().take_while(is_there).count();
        let attempt = self.attempts.get_mut(&key).expect("it was just read");
        attempt.inputs_seen = seen;
        seen == attempt.placement.inputs.len()
    }

    fn workers_of(&self, key: (usize, AttemptName)) -> [usize; PARTIES] {
        self.attempts[&key].placement.workers.map(|worker| worker.run as usize)
    }

    /// Works out how long an attempt's phase takes on idle machines. It computes on one core of each.
    fn time_phase(&mut self, key: (usize, AttemptName)) {
        let Needs { amounts, rounds, delay } = &self.attempts[&key].needs;
        let mut busy_s = [0.0_f64; 2];
        for (&resource, amount) in amounts {
            let (kind, most) = match resource % FLUIDS == Fluid::Cores as usize {
                true => (0, self.supply(resource) / f64::from(self.hardware.each.cores)),
                false => (1, self.supply(resource) * self.wiring.attempt_share),
            };
            busy_s[kind] = busy_s[kind].max(amount / most);
        }
        let served = self.workers_of(key).into_iter().zip(&self.machines).map(|(run, all)| all[run].served);
        let round =
            self.wiring.round + self.wiring.stolen_round.mul_f64(served.map(|it| 1.0 / it - 1.0).sum());
        let time = Duration::from_secs_f64(busy_s[0].max(busy_s[1])) + round * *rounds + *delay;
        let uses =
            amounts.iter().map(|(&resource, amount)| (resource, amount / time.as_secs_f64())).collect();
        let attempt = self.attempts.get_mut(&key).expect("it was just read");
        (attempt.time, attempt.uses, attempt.left) =
            (time, uses, if time.is_zero() { 0.0 } else { attempt.left });
    }

    /// Adds a transfer within a party. `None` is the store, which is spread evenly over its machines.
    fn carry(&self, amounts: &mut BTreeMap<usize, f64>, party: Party, ends: [Option<usize>; 2], bytes: u64) {
        for (end, fluid) in ends.into_iter().zip([Fluid::Out, Fluid::In]).filter(|_| bytes > 0) {
            let stores = (0..self.hardware.workers as usize).filter(|&it| self.machines[party][it].has_store);
            let workers = end.map_or_else(|| stores.collect(), |worker| vec![worker]);
            for &worker in &workers {
                *amounts.entry(self.resource(party, worker, fluid)).or_default() +=
                    megabits(bytes) / workers.len() as f64;
            }
        }
    }

    fn reading(&mut self, key @ (job, name): (usize, AttemptName)) -> Needs {
        if !self.wiring.is_shared {
            return Default::default();
        }
        let ((_, summary, class), mut amounts) = (&self.jobs[&job], BTreeMap::new());
        let (task, mut delay) = (&summary.tasks[name.task], Duration::ZERO);
        let (chunk, chunks) = (summary.task(name.task).chunk, summary.stage_of(name.task).tasks.len());
        for (party, worker) in self.workers_of(key).into_iter().enumerate() {
            let (mut loaded_bytes, mut fetched) = (task.stored_bytes, BTreeMap::<usize, u64>::new());
            if *class != Class::Background && loaded_bytes > 0 {
                let cold = self.cold.entry((party, worker, chunk, chunks)).or_insert(1.0);
                (loaded_bytes, *cold) = ((loaded_bytes as f64 * *cold) as u64, *cold * STILL_COLD);
            }
            for (&input, bytes) in self.attempts[&key].placement.inputs.iter().zip(task.read_bytes()) {
                let input = &self.attempts[&(job, input)].placement;
                match input.stays_in_memory() {
                    true => *fetched.entry(input.workers[party].run as usize).or_default() += bytes,
                    false => loaded_bytes += bytes,
                }
            }
            fetched.remove(&worker);
            for (&holder, &bytes) in &fetched {
                self.carry(&mut amounts, party, [Some(holder), Some(worker)], bytes);
            }
            self.carry(&mut amounts, party, [None, Some(worker)], loaded_bytes);
            delay = delay.max(self.wiring.store_delay * u32::from(loaded_bytes > task.stored_bytes / 10));
            self.outcome.fetched_bytes += fetched.into_values().sum::<u64>() / PARTIES as u64;
            self.outcome.loaded_bytes += loaded_bytes / PARTIES as u64;
        }
        Needs { amounts, rounds: 0, delay }
    }

    fn gates(&mut self, key: (usize, AttemptName)) -> Needs {
        let Attempt { placement, cost, .. } = &self.attempts[&key];
        let written_bytes = if placement.checkpoint { cost.output_bytes } else { 0 };
        let work_s =
            (cost.work + written_bytes * CHECKPOINT_WORK_PER_BYTE) as f64 * self.hardware.work_ns / 1e9;
        let sent = megabits(cost.sent_bytes);
        let amounts = self.workers_of(key).into_iter().enumerate().flat_map(|(party, worker)| {
            [(Fluid::Cores, work_s), (Fluid::Out, sent), (Fluid::In, sent)]
                .map(|(fluid, amount)| (self.resource(party, worker, fluid), amount))
        });
        let needs = Needs { amounts: amounts.collect(), rounds: cost.rounds.max(1), delay: Duration::ZERO };
        self.outcome.sent_bytes += cost.sent_bytes;
        needs
    }

    fn writing(&self, key @ (job, name): (usize, AttemptName)) -> Needs {
        let (Attempt { placement, cost, .. }, summary) = (&self.attempts[&key], &self.jobs[&job].1);
        let (is_read, is_stored) = (
            summary.tasks[name.task].first_reader.is_some(),
            summary.is_merge && summary.is_final(name.task),
        );
        // Of a new timeline, two parties write one share each.
        let bytes = cost.output_bytes * u64::from(placement.checkpoint && is_read)
            + cost.output_bytes / 3 * u64::from(is_stored);
        if !self.wiring.is_shared || bytes == 0 {
            return Default::default();
        }
        let mut amounts = BTreeMap::new();
        for (party, worker) in self.workers_of(key).into_iter().enumerate() {
            self.carry(&mut amounts, party, [Some(worker), None], bytes);
        }
        Needs { amounts, rounds: 0, delay: self.wiring.store_delay }
    }

    fn saving(&self, key: (usize, AttemptName)) -> Needs {
        let (bytes, mut amounts) = (self.attempts[&key].cost.output_bytes, BTreeMap::new());
        let work_s = (bytes * CHECKPOINT_WORK_PER_BYTE) as f64 * self.hardware.work_ns / 1e9;
        for (party, worker) in self.workers_of(key).into_iter().enumerate() {
            amounts.insert(self.resource(party, worker, Fluid::Cores), work_s);
            self.carry(&mut amounts, party, [Some(worker), None], bytes * u64::from(self.wiring.is_shared));
        }
        Needs { amounts, rounds: 0, delay: self.wiring.store_delay }
    }

    fn measure(&mut self) {
        let (mut bytes, mut stored_bytes) = (vec![[0; PARTIES]; self.machines[0].len()], 0);
        for Attempt { placement, cost, phase, .. } in self.attempts.values() {
            let taken = match phase.progress() {
                Progress::Placed => 0,
                Progress::Running => cost.working_bytes,
                // Its last proofs have some more for a few flights, which is left to the worker's slack.
                Progress::Computed => cost.output_bytes,
                Progress::Settled => cost.output_bytes * u64::from(placement.stays_in_memory()),
            };
            (0..PARTIES).for_each(|party| bytes[placement.workers[party].run as usize][party] += taken);
            stored_bytes += cost.output_bytes * u64::from(placement.checkpoint && *phase == Phase::Settled);
        }
        self.outcome.peak_bytes = bytes.into_iter().flatten().fold(self.outcome.peak_bytes, u64::max);
        self.outcome.peak_stored_bytes = self.outcome.peak_stored_bytes.max(stored_bytes);
    }
}
