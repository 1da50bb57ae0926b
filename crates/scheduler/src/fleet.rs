//! The three parties' workers: who has room, and who has which chunk in its cache.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::{Capacity, Member, StoreRoom, WorkerId};
use trefoil_protocol::summary::TaskCost;
use trefoil_wire::{PARTIES, Party};

use crate::job::Size;
use crate::{STAGES_AHEAD, Time};

/// The most attempts of short jobs, and of long ones, for each core. Each is a thread, with up to three for its proofs.
const MAX_ATTEMPTS_PER_CORE: [u32; 2] = [64, 16];
/// With this much memory, the tasks of queries keep a core busy.
const WORKING_BYTES_PER_CORE: u64 = 224 << 20;
/// The bounds of [`long_share`].
const MIN_LONG_SHARE: f64 = 0.6;
const MAX_LONG_SHARE: f64 = 0.9;
/// The lane's share of the memory, for the outputs that wait.
const LANE_OUTPUTS_SHARE: f64 = 0.4;
/// The share for the tasks of a long merge, and of a long query that is behind another long job. They seldom get a
/// processor, and so hold their memory for long. They have more if this would leave the cores idle.
const SPARING_SHARE: f64 = 0.15;
/// The share of a worker's memory and threads up to which attempts are placed before their inputs exist.
const EARLY_SHARE: f64 = 0.8;
/// The same for the attempts of one long job.
const LONG_EARLY_SHARE: f64 = 0.05;
/// The time of a flight is the least of those that were seen lately: it rises by this part of the way to a longer one.
const FLIGHT_RISE: f64 = 0.01;
const MAX_FLIGHT: Duration = Duration::from_secs(1);
/// A worker is notably slow if its tasks take this many times as long as the others'.
const NOTABLE_RATIO: f64 = 1.5;
/// One slow stage among many workers is chance, and moving a chunk costs a read of the store. So a worker counts as
/// slow only after this many in a row.
const SLOW_STAGES: u32 = 3;
/// A worker's usual partner is passed over only if it is this many times as busy as another.
const PARTNER_SLACK: f64 = 1.5;
const MAX_SLOWNESS: f64 = 64.0;
/// How soon a worker's slowness is forgotten, if nothing confirms it.
const SLOWNESS_HALF_LIFE: Duration = Duration::from_secs(30);
const MAX_HOMES: usize = 1 << 20;
/// A worker's cache has at most so many of one table's odd chunks. More would share the work out more evenly.
const MAX_ODD_CHUNKS: usize = 3;

/// The share of the memory with which tasks keep the cores busy.
fn working_share(cores: u64, memory_bytes: u64) -> f64 {
    WORKING_BYTES_PER_CORE.saturating_mul(cores) as f64 / memory_bytes.max(1) as f64
}

/// The share of the memory that long jobs may take, outputs included. The rest lets short ones fill the cores at once.
fn long_share(cores: u64, memory_bytes: u64) -> f64 {
    (1.0 - working_share(cores, memory_bytes)).clamp(MIN_LONG_SHARE, MAX_LONG_SHARE)
}

/// The part of that memory which their outputs may take. The rest keeps their own tasks going, if at half speed.
fn long_outputs_bytes(cores: u64, memory_bytes: u64) -> u64 {
    let long_bytes = (long_share(cores, memory_bytes) * memory_bytes as f64) as u64;
    long_bytes.saturating_sub(WORKING_BYTES_PER_CORE.saturating_mul(cores) / 2).max(memory_bytes / 2)
}

/// The memory that one party's workers have for the outputs of a query that runs alone.
pub fn memory_for_outputs(workers: impl Iterator<Item = Capacity>) -> u64 {
    let add = |(cores, bytes): (u64, u64), worker: Capacity| {
        (cores + u64::from(worker.cores), bytes.saturating_add(worker.memory_bytes))
    };
    let (cores, memory_bytes) = workers.fold((0, 0), add);
    long_outputs_bytes(cores, memory_bytes)
}

/// What an attempt takes of each of its workers while it runs, or waits for its inputs.
#[derive(Clone, Copy)]
pub struct Claim {
    pub job: JobId,
    /// What it gives back when it ends.
    pub bytes: u64,
    /// What it keeps.
    pub output_bytes: u64,
    pub is_long: bool,
    /// Whether its job, if that is long, keeps its tasks to the [`SPARING_SHARE`].
    pub is_sparing: bool,
    /// Whether it may have memory that is otherwise kept for more urgent jobs.
    pub may_borrow: bool,
    /// How many stages of gates it waits for.
    pub ahead: u32,
}

/// An attempt that is to be placed.
pub struct Need {
    pub claim: Claim,
    pub chunk: usize,
    /// The number of tasks in its stage.
    pub chunks: usize,
    /// If it reads planes that its chunk's home has in its cache: its job's [seat](crate::job::Job::seat).
    pub seat: Option<usize>,
    /// Whether its job gets one attempt on each worker, however full that is.
    pub is_overdue: bool,
    /// For a long job: the share of the memory that more urgent long jobs are about to need.
    pub reserved_share: f64,
    /// Taken only if there is no other that is named less often.
    pub avoid: Vec<WorkerId>,
}

/// What an attempt takes of each of its workers.
pub enum Charge {
    /// Outputs that wait for their readers.
    Held {
        bytes: u64,
        is_long: bool,
    },
    /// An attempt that is not expected to end, but still has its memory.
    Stuck {
        bytes: u64,
        is_long: bool,
    },
    Working(Claim),
}

#[derive(Default)]
struct Load {
    bytes: u64,
    /// The part of `bytes` that long jobs have.
    long_bytes: u64,
    has_stuck: bool,
    /// Of working attempts: those of short jobs, then those of long ones.
    attempts: [u32; 2],
    /// For each job, the memory of its attempts by how far ahead they are. Those that are further ahead mostly run
    /// later, in the memory that the others give back, so only the largest sum counts. But a long job has branches that
    /// run side by side, and is too large to count on that.
    levels: BTreeMap<JobId, [u64; STAGES_AHEAD as usize + 1]>,
}

impl Load {
    fn level(claim: &Claim) -> usize {
        claim.ahead.min(if claim.is_long { 1 } else { STAGES_AHEAD }) as usize
    }

    /// The memory of the attempts that would run together with `claim`, and its own, beside their outputs.
    fn level_bytes(&self, claim: &Claim) -> u64 {
        self.levels.get(&claim.job).map_or(0, |levels| levels[Self::level(claim)]) + claim.bytes
    }

    /// The memory that `claim` would add, beside its outputs.
    fn extra_bytes(&self, claim: &Claim) -> u64 {
        let most = self.levels.get(&claim.job).into_iter().flatten().copied().fold(0, u64::max);
        if claim.is_long { claim.bytes } else { self.level_bytes(claim).saturating_sub(most) }
    }

    fn add(&mut self, charge: &Charge) {
        let (bytes, is_long) = match *charge {
            Charge::Held { bytes, is_long } | Charge::Stuck { bytes, is_long } => (bytes, is_long),
            Charge::Working(claim) => {
                let extra_bytes = self.extra_bytes(&claim) + claim.output_bytes;
                self.attempts[usize::from(claim.is_long)] += 1;
                self.levels.entry(claim.job).or_default()[Self::level(&claim)] += claim.bytes;
                (extra_bytes, claim.is_long)
            }
        };
        self.has_stuck |= matches!(charge, Charge::Stuck { .. });
        self.bytes += bytes;
        self.long_bytes += if is_long { bytes } else { 0 };
    }
}

struct Worker {
    member: Member,
    /// 1 for a worker as fast as the others.
    slowness: f64,
    /// In how many of its last stages it was notably slow.
    slow_stages: u32,
    /// The chunks that are at home here, by the number of chunks in their table.
    homes: BTreeMap<usize, BTreeSet<usize>>,
    load: Load,
}

impl Worker {
    fn speed(&self) -> f64 {
        f64::from(self.member.capacity.cores.max(1)) / self.slowness
    }

    fn homes_among(&self, chunks: usize) -> f64 {
        self.homes.get(&chunks).map_or(0.0, |homes| homes.len() as f64)
    }

    fn has_room(&self, need: &Need) -> bool {
        let (load, claim) = (&self.load, &need.claim);
        // One attempt of each kind is always taken, so that too little memory means slow and never stuck.
        let is_first = load.attempts[usize::from(claim.is_long)] == 0
            || need.is_overdue && !load.levels.contains_key(&claim.job);
        is_first && claim.ahead == 0 || self.can_hold(claim, need.reserved_share)
    }

    fn can_hold(&self, claim: &Claim, reserved_share: f64) -> bool {
        let (load, capacity, extra_bytes) = (&self.load, self.member.capacity, self.load.extra_bytes(claim));
        let within = |bytes: u64, share: f64| {
            (bytes + extra_bytes + claim.output_bytes) as f64 <= share * capacity.memory_bytes as f64
        };
        let (kind, is_early) = (usize::from(claim.is_long), claim.ahead > 0);
        let max_attempts = f64::from(MAX_ATTEMPTS_PER_CORE[kind]) * f64::from(capacity.cores.max(1));
        let has_threads =
            f64::from(load.attempts[kind]) < max_attempts * if is_early { EARLY_SHARE } else { 1.0 };
        let has_memory = match claim.is_long {
            true => {
                let share = if claim.may_borrow {
                    1.0
                } else {
                    long_share(capacity.cores.into(), capacity.memory_bytes)
                };
                let own_share = match (is_early, claim.is_sparing && !claim.may_borrow) {
                    (true, _) => LONG_EARLY_SHARE,
                    (false, true) => {
                        SPARING_SHARE.max(working_share(capacity.cores.into(), capacity.memory_bytes))
                    }
                    (false, false) => 1.0,
                };
                // Half of the rest stays free for short jobs that are yet to come.
                within(load.bytes, share.midpoint(1.0))
                    && within(load.long_bytes, share - reserved_share)
                    && load.level_bytes(claim) as f64 <= own_share * capacity.memory_bytes as f64
            }
            false => within(load.bytes, if is_early && extra_bytes > 0 { EARLY_SHARE } else { 1.0 }),
        };
        has_threads && has_memory
    }
}

/// One party's workers.
#[derive(Default)]
struct Crew {
    workers: BTreeMap<WorkerId, Worker>,
    /// The sum of their speeds.
    speed: f64,
    /// The worker that has a chunk in its cache, by the chunk's number and the number of chunks.
    homes: HashMap<(usize, usize), WorkerId>,
    store: StoreRoom,
    /// From the scheduler to the party, once that has been timed.
    flight: Option<Duration>,
}

impl Crew {
    fn available(&self) -> impl Iterator<Item = &Worker> {
        let heard = || self.workers.values().filter(|worker| !worker.member.suspected);
        let all_drain = heard().all(|worker| worker.member.draining);
        heard().filter(move |worker| all_drain || !worker.member.draining)
    }

    /// A query's task waits for room at its chunk's home, where its stored planes and its inputs are. Other tasks
    /// go to the worker at the place `partner` if they can: each new pair of workers costs a dozen connections.
    fn choose(&mut self, need: &Need, partner: Option<usize>) -> Option<WorkerId> {
        let home = need.seat.and_then(|seat| self.home_for_seat(need.chunk, need.chunks, seat));
        let avoided = |worker: &Worker| need.avoid.iter().filter(|&&id| id == worker.member.id).count();
        // If none is large enough, the party's coordinator refuses the task, and says why.
        let takes = |worker: &Worker| {
            worker.member.capacity.max_task_bytes() >= need.claim.bytes + need.claim.output_bytes
        };
        let is_too_small = |worker: &Worker| !takes(worker) && self.workers.values().any(takes);
        // With fewer chunks than workers, homes alone would leave some idle while others queue.
        let crowded = |worker: &Worker| {
            let attempts = worker.load.attempts[usize::from(need.claim.is_long)];
            need.chunks < self.workers.len() && attempts / 4 >= worker.member.capacity.cores
        };
        let home = home.map(|home| &self.workers[&home]);
        if let Some(home) = home.filter(|home| {
            !home.member.suspected
                && !home.member.draining
                && avoided(home) == 0
                && !crowded(home)
                && !is_too_small(home)
        }) {
            match (home.has_room(need), home.load.has_stuck) {
                (true, _) => return Some(home.member.id),
                (false, false) => return None,
                // Its room may be long in coming.
                (false, true) => {}
            }
        }
        let busy = |worker: &Worker| f64::from(worker.load.attempts.iter().sum::<u32>() + 1) / worker.speed();
        let candidates = self.available().filter(|worker| worker.has_room(need) && !is_too_small(worker));
        let partner = partner.and_then(|place| self.workers.keys().nth(place % self.workers.len().max(1)));
        let cost = |worker: &Worker| {
            busy(worker) / if Some(&worker.member.id) == partner { PARTNER_SLACK } else { 1.0 }
        };
        let best = candidates.min_by(|a, b| avoided(a).cmp(&avoided(b)).then(cost(a).total_cmp(&cost(b))));
        best.map(|worker| worker.member.id)
    }

    /// Some workers have one chunk more than their share, and would have most to do in every query. So queries that run
    /// side by side take those *odd* chunks to different workers. Each seat moves them all on by their own number, so
    /// the seats cover the workers evenly, and no worker has two of them in one query.
    fn home_for_seat(&mut self, chunk: usize, chunks: usize, seat: usize) -> Option<WorkerId> {
        let id = self.home(chunk, chunks)?;
        let (home, count) = (&self.workers[&id], self.workers.len());
        let odd_chunks = chunks % count;
        let is_odd = home.homes[&chunks].last() == Some(&chunk)
            && home.homes_among(chunks) > chunks as f64 * home.speed() / self.speed;
        if !is_odd || odd_chunks == 0 {
            return Some(id);
        }
        let shift = seat % (MAX_ODD_CHUNKS * count / odd_chunks) * odd_chunks;
        let other = self.workers.values().nth((self.workers.range(..id).count() + shift) % count)?;
        Some(if other.speed() >= home.speed() { other.member.id } else { id })
    }

    /// A chunk's home. It moves only if its worker has gone, or has more than its share.
    fn home(&mut self, chunk: usize, chunks: usize) -> Option<WorkerId> {
        if let Some(home) = self.homes.get(&(chunk, chunks)).and_then(|home| self.workers.get_mut(home)) {
            // A worker that was left out for a while has forgotten its chunks.
            home.homes.entry(chunks).or_default().insert(chunk);
            // A share is rounded up, but a slow worker's down: even one task on it may be the last to end.
            let most = chunks as f64 * home.speed() / self.speed + 1.0 / home.slowness;
            if home.homes_among(chunks) < most {
                return Some(home.member.id);
            }
            home.homes.entry(chunks).and_modify(|homes| _ = homes.remove(&chunk));
        }
        self.homes.remove(&(chunk, chunks));
        // Tables that have fewer chunks than there are workers begin at different ones.
        let few = if chunks < self.workers.len() { self.workers.len() } else { 0 };
        let fullness = |worker: &Worker| {
            let of_small_tables: usize = worker.homes.range(..few).map(|(_, homes)| homes.len()).sum();
            ((worker.homes_among(chunks) + 1.0) / worker.speed(), of_small_tables)
        };
        let order = |a: (f64, usize), b: (f64, usize)| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1));
        let home = self.workers.values_mut().min_by(|a, b| order(fullness(a), fullness(b)))?;
        home.homes.entry(chunks).or_default().insert(chunk);
        self.homes.insert((chunk, chunks), home.member.id);
        Some(home.member.id)
    }
}

/// All three parties' workers.
#[derive(Default)]
pub struct Fleet {
    crews: [Crew; PARTIES],
    last_pass: Time,
    /// What the party with least has: cores, bytes of memory, and megabits a second.
    cores: u64,
    memory_bytes: u64,
    link_mbit: u64,
}

impl Fleet {
    pub fn replace(&mut self, party: Party, members: &[Member]) {
        self.crews[party].workers.retain(|id, _| members.iter().any(|member| member.id == *id));
        members.iter().for_each(|&member| self.insert(party, member));
        self.take_stock();
    }

    pub fn update(&mut self, party: Party, member: Member) {
        self.insert(party, member);
        self.take_stock();
    }

    fn insert(&mut self, party: Party, member: Member) {
        let new = || Worker {
            member,
            slowness: 1.0,
            slow_stages: 0,
            homes: BTreeMap::new(),
            load: Load::default(),
        };
        self.crews[party].workers.entry(member.id).or_insert_with(new).member = member;
    }

    pub fn remove(&mut self, party: Party, worker: WorkerId) {
        self.crews[party].workers.remove(&worker);
        self.take_stock();
    }

    pub fn is_manned(&self) -> bool {
        self.crews.iter().all(|crew| !crew.workers.is_empty())
    }

    /// Whether an attempt could be placed on other workers than it was.
    pub fn has_choice(&self) -> bool {
        self.crews.iter().any(|crew| crew.available().nth(1).is_some())
    }

    /// Adds up what the workers offer, after a change among them.
    fn take_stock(&mut self) {
        let least = |each: fn(Capacity) -> u64| {
            let capacities = |crew: &Crew| {
                crew.workers.values().map(|it| each(it.member.capacity)).fold(0, u64::saturating_add)
            };
            self.crews.iter().map(capacities).min().unwrap_or(0)
        };
        (self.cores, self.memory_bytes, self.link_mbit) = (
            least(|it| it.cores.into()),
            least(|it| it.memory_bytes),
            least(|it| it.link_mbit.map_or(u64::MAX, u64::from)),
        );
    }

    pub fn cores(&self) -> u64 {
        self.cores
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// The part of that which long jobs may take.
    pub fn long_jobs_bytes(&self) -> u64 {
        (long_share(self.cores, self.memory_bytes) * self.memory_bytes as f64) as u64
    }

    /// The memory up to which long jobs, or short ones, may add to all the outputs that wait.
    pub fn outputs_bytes(&self, is_long: bool) -> u64 {
        match is_long {
            true => long_outputs_bytes(self.cores, self.memory_bytes),
            false => self.long_jobs_bytes().midpoint(self.memory_bytes),
        }
    }

    pub fn lane_outputs_bytes(&self) -> u64 {
        (LANE_OUTPUTS_SHARE * self.memory_bytes as f64) as u64
    }

    pub fn smallest_worker_bytes(&self) -> u64 {
        let workers = self.crews.iter().flat_map(|crew| crew.workers.values());
        workers.map(|worker| worker.member.capacity.memory_bytes).min().unwrap_or(0)
    }

    pub fn set_store(&mut self, party: Party, store: StoreRoom) {
        self.crews[party].store = store;
    }

    pub fn store_room_bytes(&self) -> u64 {
        self.crews.iter().map(|crew| crew.store.bytes).fold(u64::MAX, u64::min)
    }

    pub fn has_remote_store(&self) -> bool {
        self.crews.iter().any(|crew| crew.store.is_remote)
    }

    pub fn note_round_trip(&mut self, party: Party, round_trip: Duration) {
        let (seen, flight) = ((round_trip / 2).min(MAX_FLIGHT), &mut self.crews[party].flight);
        let known = flight.unwrap_or(seen);
        *flight = Some(seen.min(known + seen.saturating_sub(known).mul_f64(FLIGHT_RISE)));
    }

    /// How long a job would keep all processors busy, or all links if that is longer.
    pub fn time_busy(&self, size: &Size) -> Duration {
        let sending = Duration::from_micros(size.sent_bytes.saturating_mul(8) / self.link_mbit.max(1));
        Duration::from_nanos(size.work / self.cores.max(1)).max(sending)
    }

    /// How long a job would take if it had the workers to itself.
    pub fn time_alone(&self, size: &Size) -> Duration {
        self.time_busy(size) + self.flight() * size.rounds
    }

    /// How long one task would take on a core of its own.
    pub fn task_time(&self, cost: TaskCost) -> Duration {
        Duration::from_nanos(cost.work) + self.flight() * (cost.rounds + cost.proof_flights)
    }

    fn flight(&self) -> Duration {
        self.crews.iter().filter_map(|crew| crew.flight).max().unwrap_or_default()
    }

    /// Forgets all loads, which the jobs then charge afresh.
    pub fn begin_pass(&mut self, now: Time) {
        let kept = 0.5_f64.powf((now - self.last_pass).div_duration_f64(SLOWNESS_HALF_LIFE));
        self.last_pass = now;
        for crew in &mut self.crews {
            for worker in crew.workers.values_mut() {
                worker.load = Load::default();
                worker.slowness = 1.0 + (worker.slowness - 1.0) * kept;
            }
            crew.speed = crew.workers.values().map(Worker::speed).sum();
            if crew.homes.len() > MAX_HOMES {
                crew.homes.clear();
                crew.workers.values_mut().for_each(|worker| worker.homes.clear());
            }
        }
    }

    pub fn charge(&mut self, workers: &[WorkerId; PARTIES], charge: &Charge) {
        for (crew, id) in self.crews.iter_mut().zip(workers) {
            crew.workers.entry(*id).and_modify(|worker| worker.load.add(charge));
        }
    }

    /// Whether `claim` fits on each of `workers`, beside what they have been charged.
    pub fn can_hold(&self, workers: &[WorkerId; PARTIES], claim: &Claim) -> bool {
        let mut workers = self.crews.iter().zip(workers).filter_map(|(crew, id)| crew.workers.get(id));
        workers.all(|worker| worker.can_hold(claim, 0.0))
    }

    /// Makes `workers` the homes of a chunk that has none: an earlier scheduler has filled their caches with it.
    pub fn adopt_homes(&mut self, chunk: usize, chunks: usize, workers: &[WorkerId; PARTIES]) {
        for (crew, id) in self.crews.iter_mut().zip(workers) {
            if let Some(worker) = crew.workers.get_mut(id)
                && let Entry::Vacant(home) = crew.homes.entry((chunk, chunks))
            {
                worker.homes.entry(chunks).or_default().insert(chunk);
                home.insert(*id);
            }
        }
    }

    /// Takes room on one worker of each party, or on none.
    pub fn reserve(&mut self, need: &Need) -> Option<[WorkerId; PARTIES]> {
        let [a, b, c] = &mut self.crews;
        let first = a.choose(need, None)?;
        let place = Some(a.workers.range(..first).count());
        let workers = [first, b.choose(need, place)?, c.choose(need, place)?];
        self.charge(&workers, &Charge::Working(need.claim));
        Some(workers)
    }

    /// Learns who is slow from the times that the attempts of one stage took, which should all be `usual`.
    pub fn learn(&mut self, timings: &[(Duration, [WorkerId; PARTIES])], usual: Duration) {
        for (party, crew) in self.crews.iter_mut().enumerate() {
            let mut totals = BTreeMap::<WorkerId, (Duration, u32)>::new();
            for (time, workers) in timings {
                let (sum, count) = totals.entry(workers[party]).or_default();
                (*sum, *count) = (*sum + *time, *count + 1);
            }
            for (id, (sum, count)) in totals {
                let Some(worker) = crew.workers.get_mut(&id) else { continue };
                // Shares are rounded to whole chunks, and one that has more than its due is slower through no fault.
                let excess = f64::from(count) / (timings.len() as f64 * worker.speed() / crew.speed).max(1.0);
                let ratio = (sum / count).div_duration_f64(usual) / excess.max(1.0);
                worker.slow_stages = if ratio > NOTABLE_RATIO { worker.slow_stages + 1 } else { 0 };
                // A known laggard's share is tuned finely.
                if worker.slowness > NOTABLE_RATIO || worker.slow_stages >= SLOW_STAGES {
                    worker.slowness = (worker.slowness * ratio).clamp(1.0, MAX_SLOWNESS);
                }
            }
        }
    }
}
