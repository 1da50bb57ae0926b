//! One party's workers: how fast each is, who has room, and who has which chunk in its cache.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use trefoil_protocol::schedule::{Member, StoreRoom, WorkerId};

use crate::load::{Allowance, Claim, Load};

/// A worker is notably slow if its tasks take this many times as long as the others'.
const NOTABLE_RATIO: f64 = 1.5;
/// One slow stage among many workers is chance, and moving a chunk costs a read of the store. So a worker counts as
/// slow only after this many in a row. One in which it had [`MANY_TASKS`] counts twice.
const SLOW_STAGES: u32 = 3;
const MANY_TASKS: u32 = 4;
/// A worker's usual partner is passed over only if it is this many times as busy as another.
const PARTNER_SLACK: f64 = 1.5;
const MAX_SLOWNESS: f64 = 64.0;
/// A chunk moves only if its home takes this many times as long as the other worker would.
const MIN_IMBALANCE: f64 = 1.01;
const MAX_HOMES: usize = 1 << 20;

/// One chunk of all the tables, and all the stages, that have the same number of them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Chunk {
    pub number: usize,
    pub of: usize,
}

/// An attempt that is to be placed.
pub struct Need {
    pub claim: Claim,
    pub allowance: Allowance,
    pub chunk: Chunk,
    /// Taken only if there is no other.
    pub avoid: Vec<WorkerId>,
}

pub struct Worker {
    pub member: Member,
    /// 1 for a worker as fast as the others.
    slowness: f64,
    /// In how many of its last stages it was notably slow.
    slow_stages: u32,
    /// How many chunks are at home here, by the number of chunks in their table.
    homes: BTreeMap<usize, u32>,
}

impl Worker {
    pub fn speed(&self) -> f64 {
        f64::from(self.member.capacity.cores.max(1)) / self.slowness
    }

    pub fn takes_work(&self) -> bool {
        !self.member.suspected && !self.member.draining
    }

    pub fn is_slow(&self) -> bool {
        self.slowness > NOTABLE_RATIO
    }

    /// How long it would take over a stage of so many `chunks`, with `more` of them at home than now.
    fn time_with(&self, more: u32, chunks: usize) -> f64 {
        let tasks = self.homes.get(&chunks).copied().unwrap_or(0) + more;
        // A task has one core, and on a slow worker even one may be the last to end.
        let least = if self.is_slow() { self.member.capacity.cores } else { 0 };
        f64::from(tasks.max(least)) / self.speed()
    }
}

#[derive(Default)]
pub struct Crew {
    pub workers: BTreeMap<WorkerId, Worker>,
    /// Of those that have any. A worker's outlasts it until its attempts are dropped, since it may come back.
    loads: HashMap<WorkerId, Load>,
    /// The sum of their speeds.
    pub speed: f64,
    /// The worker that has a chunk in its cache.
    homes: HashMap<Chunk, WorkerId>,
    pub store: StoreRoom,
    /// From the scheduler to the party, once that has been timed.
    pub flight: Option<Duration>,
}

impl Crew {
    pub fn insert(&mut self, member: Member) {
        let new = || Worker { member, slowness: 1.0, slow_stages: 0, homes: BTreeMap::new() };
        self.workers.entry(member.id).or_insert_with(new).member = member;
    }

    pub fn load(&self, worker: WorkerId) -> &Load {
        self.loads.get(&worker).unwrap_or(Load::NONE)
    }

    pub fn change_load(&mut self, worker: WorkerId, change: impl FnOnce(&mut Load)) {
        let load = self.loads.entry(worker).or_default();
        change(load);
        if load == Load::NONE {
            self.loads.remove(&worker);
        }
    }

    #[cfg(test)]
    pub fn is_idle(&self) -> bool {
        self.loads.is_empty()
    }

    pub fn available(&self) -> impl Iterator<Item = &Worker> {
        let heard = || self.workers.values().filter(|worker| !worker.member.suspected);
        let all_drain = heard().all(|worker| worker.member.draining);
        heard().filter(move |worker| all_drain || !worker.member.draining)
    }

    /// Keeps so much of what is known of slow workers.
    pub fn forget_slowness(&mut self, kept: f64) {
        self.workers.values_mut().for_each(|worker| worker.slowness = 1.0 + (worker.slowness - 1.0) * kept);
        self.speed = self.workers.values().map(Worker::speed).sum();
    }

    fn has_room(&self, worker: &Worker, need: &Need) -> bool {
        self.load(worker.member.id).has_room(worker.member.capacity, &need.claim, need.allowance)
    }

    /// A query's task waits for room on the worker that has its `lane`, where its stored planes and its inputs are. Other
    /// tasks go to the worker at the place `partner` if they can: each new pair of workers costs a dozen connections.
    pub fn choose(&self, need: &Need, lane: Option<WorkerId>, partner: Option<usize>) -> Option<WorkerId> {
        let avoided = |worker: &Worker| need.avoid.contains(&worker.member.id);
        if let Some(usual) = lane.and_then(|lane| self.workers.get(&lane))
            && usual.takes_work()
            && !avoided(usual)
            // The lane may have been dealt before its worker was known to be slow.
            && (!usual.is_slow() || self.homes.get(&need.chunk) == lane.as_ref())
        {
            if self.has_room(usual, need) {
                return Some(usual.member.id);
            }
            // Otherwise its room may be long in coming.
            if !self.load(usual.member.id).has_stuck_attempts() {
                return None;
            }
        }
        let partner = partner.and_then(|place| self.workers.keys().nth(place % self.workers.len().max(1)));
        let cost = |worker: &Worker| {
            let busy = f64::from(self.load(worker.member.id).attempts() + 1) / worker.speed();
            busy / if Some(&worker.member.id) == partner { PARTNER_SLACK } else { 1.0 }
        };
        let candidates = self.available().filter(|worker| self.has_room(worker, need));
        let ranked = candidates.map(|worker| (avoided(worker), cost(worker), worker.member.id));
        ranked.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|(.., id)| id)
    }

    /// The homes of so many `chunks`. One moves only if its worker has gone, or another would be done with it sooner.
    pub fn homes(&mut self, chunks: usize) -> Option<Vec<WorkerId>> {
        if self.homes.len() >= MAX_HOMES {
            self.homes.clear();
            self.workers.values_mut().for_each(|worker| worker.homes.clear());
        }
        let (mut homes, mut emptiest) = (Vec::with_capacity(chunks), self.emptiest(chunks)?);
        for chunk in (0..chunks).map(|number| Chunk { number, of: chunks }) {
            let (time_there, other) = emptiest;
            if let Some(home) = self.homes.get(&chunk).and_then(|home| self.workers.get_mut(home)) {
                if home.time_with(0, chunks) <= time_there * MIN_IMBALANCE {
                    homes.push(home.member.id);
                    continue;
                }
                home.homes.entry(chunks).and_modify(|count| *count = count.saturating_sub(1));
            }
            self.homes.remove(&chunk);
            self.adopt_home(chunk, other);
            homes.push(other);
            emptiest = self.emptiest(chunks)?;
        }
        Some(homes)
    }

    /// The worker that would be done soonest with one more of so many `chunks`, and how soon.
    fn emptiest(&self, chunks: usize) -> Option<(f64, WorkerId)> {
        // Among equals, the odd chunks of different tables go to different workers.
        let ranked =
            self.workers.values().map(|it| (it.time_with(1, chunks), it.homes.values().sum::<u32>(), it));
        let (time, _, worker) = ranked.min_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)))?;
        Some((time, worker.member.id))
    }

    /// Makes a worker the home of a chunk that has none.
    pub fn adopt_home(&mut self, chunk: Chunk, id: WorkerId) {
        if let Some(worker) = self.workers.get_mut(&id)
            && let Entry::Vacant(home) = self.homes.entry(chunk)
        {
            *worker.homes.entry(chunk.of).or_default() += 1;
            home.insert(id);
        }
    }

    /// Learns who is slow from the times that the attempts of one stage took, which should all be `usual`.
    pub fn learn(&mut self, timings: impl ExactSizeIterator<Item = (Duration, WorkerId)>, usual: Duration) {
        let (attempts, mut totals) = (timings.len() as f64, BTreeMap::<WorkerId, (Duration, u32)>::new());
        for (time, worker) in timings {
            let (sum, count) = totals.entry(worker).or_default();
            (*sum, *count) = (*sum + time, *count + 1);
        }
        for (id, (sum, count)) in totals {
            let Some(worker) = self.workers.get_mut(&id) else { continue };
            // Shares are rounded to whole chunks, and one that has more than its due is slower through no fault.
            let excess = f64::from(count) / (attempts * worker.speed() / self.speed).max(1.0);
            let ratio = (sum / count).div_duration_f64(usual) / excess.max(1.0);
            let weight = if count >= MANY_TASKS { 2 } else { 1 };
            worker.slow_stages = if ratio > NOTABLE_RATIO { worker.slow_stages + weight } else { 0 };
            // A known laggard's share is tuned finely.
            if worker.is_slow() || worker.slow_stages >= SLOW_STAGES {
                worker.slowness = (worker.slowness * ratio).clamp(1.0, MAX_SLOWNESS);
            }
        }
    }
}
