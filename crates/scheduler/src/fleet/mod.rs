//! The three parties' workers, and which of them takes an attempt.

mod dealing;
mod homes;
mod room;
mod speed;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use trefoil_protocol::schedule::{Capacity, Member, StoreRoom, WorkerId};
use trefoil_protocol::summary::TaskCost;
use trefoil_wire::{PARTIES, Party};

pub use self::dealing::{Card, Hand, effort};
pub use self::room::{Charge, Claim, memory_for_outputs};
use self::room::{LANE_OUTPUTS_SHARE, Load, long_outputs_bytes, long_share};
use self::speed::Speed;
pub use self::speed::Timing;
use crate::Time;
use crate::job::Size;

/// The time of a flight is the least of those that were seen lately: it rises by this part of the way to a longer one.
const FLIGHT_RISE: f64 = 0.01;
const MAX_FLIGHT: Duration = Duration::from_secs(1);
/// A worker's usual partner is passed over only if it is this many times as busy as another.
const PARTNER_SLACK: f64 = 1.5;

/// One worker of each party.
pub type Trio = [WorkerId; PARTIES];

/// An attempt that is to be placed.
pub struct Need {
    pub claim: Claim,
    /// The workers that it should run on.
    pub dealt: Option<Trio>,
    /// The number of tasks in its stage.
    pub chunks: usize,
    /// Whether its job gets one attempt on each worker, however full that is.
    pub is_overdue: bool,
    /// For a long job: the share of the memory that more urgent long jobs are about to need.
    pub reserved_share: f64,
    /// Taken only if there is no other that is named less often.
    pub avoid: Vec<WorkerId>,
}

struct Worker {
    member: Member,
    speed: Speed,
    /// The chunks that are at home here, by the number of chunks in their table.
    homes: BTreeMap<usize, BTreeSet<usize>>,
    load: Load,
}

impl Worker {
    fn cores(&self) -> f64 {
        f64::from(self.member.capacity.cores.max(1))
    }

    /// In cores that nothing slows.
    fn speed(&self) -> f64 {
        self.cores() * self.speed.present
    }

    fn usual_speed(&self) -> f64 {
        self.cores() * self.speed.usual
    }
}

/// One party's workers.
#[derive(Default)]
struct Crew {
    workers: BTreeMap<WorkerId, Worker>,
    /// The sums of their usual speeds, and of their cores.
    usual_speed: f64,
    cores: f64,
    /// Whether the times of tasks have shown one to be slow.
    has_laggard: bool,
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

    /// A task waits for room at the worker to which it was `dealt`. One that cannot run there goes to the least busy
    /// worker, or to that at the place `partner` if it can: each new pair of workers costs a dozen connections.
    fn choose(&self, need: &Need, dealt: Option<WorkerId>, partner: Option<usize>) -> Option<WorkerId> {
        let avoided = |worker: &Worker| need.avoid.iter().filter(|&&id| id == worker.member.id).count();
        // If none is large enough, the party's coordinator refuses the task, and says why.
        let takes = |worker: &Worker| {
            worker.member.capacity.max_task_bytes() >= need.claim.bytes + need.claim.output_bytes
        };
        let is_too_small = |worker: &Worker| !takes(worker) && self.workers.values().any(takes);
        // A fast worker makes more than its share of the outputs, but takes no more than it can hold while another has memory.
        let least_avoided_with_memory = LazyCell::new(|| {
            self.available().filter(|worker| takes(worker) && !worker.is_full(&need.claim)).map(avoided).min()
        });
        let is_full = |worker: &Worker| {
            worker.is_full(&need.claim)
                && least_avoided_with_memory.is_some_and(|least| least <= avoided(worker))
        };
        // With fewer chunks than workers, homes alone would leave some idle while others queue.
        let crowded = |worker: &Worker| {
            let attempts = worker.load.attempts[usize::from(need.claim.is_long)];
            need.chunks < self.workers.len() && attempts / 4 >= worker.member.capacity.cores
        };
        let is_passed_over = |worker: &Worker| {
            let Member { suspected, draining, .. } = worker.member;
            suspected || draining || crowded(worker) || is_too_small(worker) || is_full(worker)
        };
        if let Some(dealt) = dealt.and_then(|id| self.workers.get(&id)).filter(|it| !is_passed_over(it)) {
            match (dealt.has_room(need), dealt.load.has_stuck) {
                (true, _) => return Some(dealt.member.id),
                (false, false) => return None,
                // Its room may be long in coming.
                (false, true) => {}
            }
        }
        // Attempts that wait for their inputs count for little.
        let busy = |worker: &Worker| {
            let attempts = f64::from(worker.load.attempts.iter().sum::<u32>());
            (worker.load.effort + need.claim.effort + 1.0) * (1.0 + attempts / 20.0) / worker.speed()
        };
        let candidates = self
            .available()
            .filter(|worker| worker.has_room(need) && !is_too_small(worker) && !is_full(worker));
        let partner = partner.and_then(|place| self.workers.keys().nth(place % self.workers.len().max(1)));
        let cost = |worker: &Worker| {
            busy(worker) / if Some(&worker.member.id) == partner { PARTNER_SLACK } else { 1.0 }
        };
        let best = candidates.min_by(|a, b| avoided(a).cmp(&avoided(b)).then(cost(a).total_cmp(&cost(b))));
        best.map(|worker| worker.member.id)
    }
}

/// All three parties' workers.
#[derive(Default)]
pub struct Fleet {
    crews: [Crew; PARTIES],
    last_pass: Time,
    /// How many more late tasks idle workers could repeat.
    idle_places: u64,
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
        let new =
            || Worker { member, speed: Speed::default(), homes: BTreeMap::new(), load: Load::default() };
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

    /// Whether an eighth of some party's workers are suspected. Most suspicions pass within a moment.
    pub fn is_shorthanded(&self) -> bool {
        let suspected = |crew: &Crew| crew.workers.values().filter(|worker| worker.member.suspected).count();
        self.crews.iter().any(|crew| 8 * suspected(crew) >= crew.workers.len())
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

    pub fn store_free_bytes(&self) -> u64 {
        self.crews.iter().map(|crew| crew.store.free_bytes).fold(u64::MAX, u64::min)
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
        let passed = now - std::mem::replace(&mut self.last_pass, now);
        let idle_cores = |crew: &Crew| {
            crew.available().filter(|worker| worker.load.is_idle()).map(Worker::speed).sum::<f64>() as u64
        };
        self.idle_places = self.crews.iter().map(idle_cores).min().unwrap_or(0);
        for crew in &mut self.crews {
            crew.workers.values_mut().for_each(|worker| worker.load = Load::default());
            crew.judge_speeds(passed);
            crew.bound_homes();
        }
    }

    /// Takes a core of the workers that had nothing to do after the last pass, if each party has one left.
    pub fn take_idle_place(&mut self) -> bool {
        self.idle_places.checked_sub(1).map(|left| self.idle_places = left).is_some()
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

    /// Takes room on one worker of each party, or on none.
    pub fn reserve(&mut self, need: &Need) -> Option<Trio> {
        let choose =
            |party: Party, partner| self.crews[party].choose(need, need.dealt.map(|it| it[party]), partner);
        let first = choose(0, None)?;
        let place = Some(self.crews[0].workers.range(..first).count());
        let workers = [first, choose(1, place)?, choose(2, place)?];
        self.charge(&workers, &Charge::Working(need.claim));
        Some(workers)
    }
}
