//! A network without faults, which is quick enough for an hour of jobs at full size.
//!
//! The three parties are alike, so only one is followed. Each worker's processors and link are a fluid that goes to the jobs
//! by rank. A task takes no more of it than its rounds let it, so a job keeps a worker busy only if many of its tasks have
//! memory. Fetches cost nothing, and a store costs only processor time.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use trefoil_protocol::job::{Class, JobId};
use trefoil_protocol::schedule::{
    AttemptName, Capacity, Member, Opened, Placement, Progress, Report, SchedulerCommand, StoreRoom, WorkerId,
};
use trefoil_protocol::summary::{GraphSummary, TaskCost};
use trefoil_wire::PARTIES;

use crate::Scheduler;

/// The usual [`Hardware::step`].
pub const STEP: Duration = Duration::from_millis(10);
const FLIGHT: Duration = Duration::from_millis(5);
/// To write a byte of a checkpoint and to read it again is as much work as so many products. It was measured.
const CHECKPOINT_WORK_PER_BYTE: u64 = 7;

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

#[derive(Default)]
pub struct Outcome {
    /// In the order of the arrivals.
    pub waits: Vec<Duration>,
    /// The most memory that was in use on any worker, and the most that checkpoints took at once.
    pub peak_bytes: u64,
    pub peak_stored_bytes: u64,
    pub written_bytes: u64,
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

struct Attempt {
    placement: Placement,
    cost: TaskCost,
    progress: Progress,
    /// How many of its inputs it has seen reach the progress that it waits for.
    inputs_seen: usize,
    /// The time that it would yet take on a processor of its own, and the parts of that in which it computes and sends.
    left: Duration,
    duty: [f64; 2],
}

#[derive(Default)]
struct Network {
    now: Duration,
    /// The open jobs, each with its number among the arrivals.
    jobs: BTreeMap<JobId, (usize, Arc<GraphSummary>)>,
    ranks: HashMap<JobId, u32>,
    attempts: BTreeMap<(usize, AttemptName), Attempt>,
    reports: Vec<Report>,
}

fn job_id(number: usize) -> JobId {
    JobId::of("simulated job", &number)
}

/// Runs jobs that arrive at the given times, which ascend, until all have ended. Merges run one after another.
pub fn run(hardware: Hardware, arrivals: &[(Duration, Arc<GraphSummary>, Class)]) -> Outcome {
    let (mut scheduler, mut network) = (Scheduler::new(0), Network::default());
    let mut outcome = Outcome { waits: vec![Duration::MAX; arrivals.len()], ..Outcome::default() };
    let member = |run| {
        let id = WorkerId { socket: ([127, 0, 0, 1], 1).into(), run };
        Member { id, capacity: hardware.each, suspected: false, draining: false }
    };
    network
        .reports
        .push(Report::Hello { members: (0..hardware.workers).map(member).collect(), jobs: vec![] });
    network.reports.push(Report::Store(hardware.store));
    network.reports.push(Report::Echo(Duration::ZERO));
    network.now = 2 * FLIGHT;

    let ids = Vec::from_iter((0..arrivals.len()).map(job_id));
    let mut busy_cores = 0.0;
    let mut coming = [true, false].map(|is_background| {
        arrivals
            .iter()
            .enumerate()
            .filter(move |(_, it)| (it.2 == Class::Background) == is_background)
            .peekable()
    });
    while coming.iter_mut().any(|jobs| jobs.peek().is_some()) || !network.jobs.is_empty() {
        assert!(network.now < Duration::from_secs(4 * 3600), "a job is stuck");
        let (now, [merges, queries]) = (network.now, &mut coming);
        let is_merging = network.jobs.values().any(|&(number, _)| arrivals[number].2 == Class::Background);
        let merge = merges.next_if(|(_, (at, ..))| *at <= now && !is_merging);
        let queries = std::iter::from_fn(|| queries.next_if(|(_, (at, ..))| *at <= now));
        for (number, (_, summary, class)) in merge.into_iter().chain(queries) {
            scheduler.describe(ids[number], summary.clone(), class.clone(), network.now);
            network.jobs.insert(ids[number], (number, summary.clone()));
            network.reports.push(Report::Opened(Opened { job: ids[number], attempts: vec![] }));
        }
        for report in network.reports.drain(..) {
            (0..PARTIES).for_each(|party| scheduler.report(party, report.clone(), network.now));
        }
        for command in scheduler.commands(network.now) {
            if let Some(number) = network.apply(command, hardware, &mut outcome) {
                outcome.waits[number] = network.now - arrivals[number].0;
            }
        }
        busy_cores += network.work(&ids, hardware);
        network.measure(&mut outcome);
        network.now += hardware.step;
    }
    let cores = (hardware.workers * u64::from(hardware.each.cores)) as f64;
    Outcome { busy_share: busy_cores / cores / network.now.div_duration_f64(hardware.step), ..outcome }
}

impl Network {
    /// Returns the number of the job that this has finished, if any.
    fn apply(
        &mut self,
        command: SchedulerCommand,
        hardware: Hardware,
        outcome: &mut Outcome,
    ) -> Option<usize> {
        match command {
            SchedulerCommand::Heartbeat { .. } | SchedulerCommand::StoreIsDown => {}
            SchedulerCommand::Prioritise(all) => {
                self.ranks = all.iter().map(|it| (it.job, it.rank)).collect()
            }
            SchedulerCommand::Drop(id, name) => _ = self.attempts.remove(&(self.jobs.get(&id)?.0, name)),
            SchedulerCommand::Place(id, placement) => {
                let (number, summary) = &self.jobs[&id];
                let cost = summary.stage_of(placement.name.task).cost;
                let written_bytes = if placement.checkpoint { cost.output_bytes } else { 0 };
                outcome.written_bytes += written_bytes;
                let work = Duration::from_nanos(cost.work + written_bytes * CHECKPOINT_WORK_PER_BYTE)
                    .mul_f64(hardware.work_ns);
                let sending = Duration::from_micros(
                    hardware.each.link_mbit.map_or(0, |mbit| 8 * cost.sent_bytes / u64::from(mbit)),
                );
                let left = work.max(sending) + FLIGHT * cost.rounds.max(1);
                let (name, duty) = (placement.name, [work, sending].map(|time| time.div_duration_f64(left)));
                let attempt =
                    Attempt { placement, cost, progress: Progress::Placed, inputs_seen: 0, left, duty };
                self.attempts.insert((*number, name), attempt);
            }
            SchedulerCommand::Save(id, name) => {
                let attempt = self.attempts.get_mut(&(self.jobs.get(&id)?.0, name))?;
                outcome.written_bytes += attempt.cost.output_bytes;
                (attempt.placement.checkpoint, attempt.placement.cached) = (true, true);
                self.reports.push(Report::Saved(id, name, true));
            }
            SchedulerCommand::Evict(id, name) => {
                self.attempts.get_mut(&(self.jobs.get(&id)?.0, name))?.placement.cached = false
            }
            SchedulerCommand::Finish(id, _) => {
                let (number, _) = self.jobs.remove(&id)?;
                self.attempts.retain(|(job, _), _| *job != number);
                self.reports.push(Report::Closed(id));
                return Some(number);
            }
        }
        None
    }

    /// The speed at which each job's tasks go on each worker, as a part of their greatest; and the cores that they use.
    fn speeds(&self, ids: &[JobId], cores: f64) -> (HashMap<(usize, u64), f64>, f64) {
        let mut demands = BTreeMap::<(usize, u64), [f64; 2]>::new();
        for ((job, _), attempt) in self.attempts.iter().filter(|(_, it)| it.progress == Progress::Running) {
            let demand = demands.entry((*job, attempt.placement.workers[0].run)).or_default();
            *demand = [0, 1].map(|kind| demand[kind] + attempt.duty[kind]);
        }
        let mut demands = Vec::from_iter(demands);
        demands.sort_by_cached_key(|((job, _), _)| self.ranks.get(&ids[*job]));
        let (mut free, mut used) = (HashMap::<u64, [f64; 2]>::new(), 0.0);
        let serve = |((job, worker), demand): ((usize, u64), [f64; 2])| {
            let free = free.entry(worker).or_insert([cores, 1.0]);
            let allowed = |kind: usize| if demand[kind] > 0.0 { free[kind] / demand[kind] } else { 1.0 };
            let speed = allowed(0).min(allowed(1)).clamp(0.0, 1.0);
            (*free, used) = ([0, 1].map(|kind| free[kind] - speed * demand[kind]), used + speed * demand[0]);
            ((job, worker), speed)
        };
        (demands.into_iter().map(serve).collect(), used)
    }

    /// Returns the number of cores that were used.
    fn work(&mut self, ids: &[JobId], hardware: Hardware) -> f64 {
        let (speeds, used) = self.speeds(ids, hardware.each.cores.into());
        let going = self.attempts.iter().filter(|(_, attempt)| attempt.progress < Progress::Settled);
        for key @ (job, name) in Vec::from_iter(going.map(|(&key, _)| key)) {
            let Attempt { placement, progress, inputs_seen, .. } = &self.attempts[&key];
            let awaited = if *progress == Progress::Placed { Progress::Computed } else { Progress::Settled };
            let is_there = |input: &&AttemptName| {
                self.attempts.get(&(job, **input)).is_some_and(|it| it.progress >= awaited)
            };
            let seen = inputs_seen + placement.inputs[*inputs_seen..].iter().take_while(is_there).count();

            let attempt = self.attempts.get_mut(&key).expect("it was just read");
            let speed = if attempt.progress == Progress::Running {
                speeds[&(job, attempt.placement.workers[0].run)]
            } else {
                1.0
            };
            let has_inputs = seen == attempt.placement.inputs.len();
            attempt.inputs_seen = seen;
            if attempt.progress > Progress::Placed {
                attempt.left = attempt.left.saturating_sub(hardware.step.mul_f64(speed));
            }
            (attempt.progress, attempt.inputs_seen, attempt.left) = match attempt.progress {
                Progress::Placed if has_inputs => (Progress::Running, 0, attempt.left),
                Progress::Running if attempt.left.is_zero() => {
                    (Progress::Computed, seen, FLIGHT * attempt.cost.proof_flights)
                }
                Progress::Computed if attempt.left.is_zero() && has_inputs => {
                    (Progress::Settled, seen, Duration::ZERO)
                }
                _ => continue,
            };
            self.reports.push(Report::Progress(ids[job], name, attempt.progress));
        }
        used
    }

    fn measure(&self, outcome: &mut Outcome) {
        let (mut bytes, mut stored_bytes) = (BTreeMap::<u64, u64>::new(), 0);
        for Attempt { placement, cost, progress, .. } in self.attempts.values() {
            *bytes.entry(placement.workers[0].run).or_default() += match progress {
                Progress::Placed => 0,
                Progress::Running => cost.working_bytes,
                // Its last proofs have some more for a few flights, which is left to the worker's slack.
                Progress::Computed => cost.output_bytes,
                Progress::Settled => cost.output_bytes * u64::from(placement.stays_in_memory()),
            };
            stored_bytes +=
                cost.output_bytes * u64::from(placement.checkpoint && *progress == Progress::Settled);
        }
        outcome.peak_bytes = bytes.into_values().fold(outcome.peak_bytes, u64::max);
        outcome.peak_stored_bytes = outcome.peak_stored_bytes.max(stored_bytes);
    }
}
