//! The three parties' workers: who has room, and who has which chunk in its cache.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use trefoil_wire::{PARTIES, Party};

use super::{Member, Time, WorkerId};
use crate::jobs::JobId;

/// Each attempt is a thread.
const MAX_ATTEMPTS: u32 = 1024;
/// The share of a worker's memory that background attempts may take. The rest is ready for queries.
const BACKGROUND_SHARE: f64 = 0.6;
/// The share up to which attempts are placed before their inputs exist.
const EARLY_SHARE: f64 = 0.8;
/// A worker counts as slow or fast if its tasks take this many times longer or shorter than the others'.
const NOTABLE_RATIO: f64 = 1.5;
const MAX_SLOWNESS: f64 = 64.0;
/// How soon a worker's slowness is forgotten, if nothing confirms it.
const SLOWNESS_HALF_LIFE: Duration = Duration::from_secs(30);
const MAX_HOMES: usize = 1 << 20;

/// A stage of a job.
pub type StageKey = (JobId, usize);

/// What an attempt asks of each of its workers.
pub struct Need {
    pub stage: StageKey,
    pub chunk: usize,
    /// The number of tasks in the stage.
    pub chunks: usize,
    pub bytes: u64,
    pub background: bool,
    /// Its inputs do not exist yet.
    pub early: bool,
    /// Taken only if there is no other.
    pub avoid: Vec<WorkerId>,
}

/// What an attempt takes of each of its workers.
pub enum Charge {
    /// Outputs that wait for their readers.
    Held { bytes: u64 },
    /// An attempt that is not expected to end, but still has its memory.
    Stuck { bytes: u64 },
    /// An attempt that runs, or waits for its inputs.
    Working { bytes: u64, stage: StageKey, background: bool },
}

#[derive(Default)]
struct Load {
    bytes: u64,
    /// Of working attempts: those of queries, then those in the background.
    attempts: [u32; 2],
    background_bytes: u64,
    by_stage: BTreeMap<StageKey, u32>,
}

struct Worker {
    member: Member,
    /// 1 for a worker as fast as the others.
    slowness: f64,
    load: Load,
}

impl Worker {
    fn speed(&self) -> f64 {
        f64::from(self.member.capacity.cores.max(1)) / self.slowness
    }

    fn attempts_in(&self, stage: &StageKey) -> f64 {
        self.load.by_stage.get(stage).map_or(0.0, |&count| count.into())
    }

    fn has_room(&self, need: &Need) -> bool {
        let (load, capacity) = (&self.load, self.member.capacity);
        let within =
            |bytes: u64, share: f64| (bytes + need.bytes) as f64 <= share * capacity.memory_bytes as f64;
        let attempts = load.attempts[usize::from(need.background)];
        // One attempt of each kind is always taken, so that too little memory means slow and never stuck.
        (attempts == 0 && !need.early)
            || within(load.bytes, if need.early { EARLY_SHARE } else { 1.0 })
                && match need.background {
                    true => within(load.background_bytes, BACKGROUND_SHARE) && attempts / 8 <= capacity.cores,
                    false => attempts < MAX_ATTEMPTS,
                }
    }

    fn charge(&mut self, charge: &Charge) {
        let (Charge::Held { bytes } | Charge::Stuck { bytes } | Charge::Working { bytes, .. }) = *charge;
        self.load.bytes += bytes;
        if let Charge::Working { stage, background, .. } = *charge {
            self.load.attempts[usize::from(background)] += 1;
            self.load.background_bytes += if background { bytes } else { 0 };
            *self.load.by_stage.entry(stage).or_default() += 1;
        }
    }
}

/// One party's workers.
#[derive(Default)]
struct Crew {
    workers: BTreeMap<WorkerId, Worker>,
    /// The sum of the speeds of those not suspected.
    speed: f64,
    /// Who last ran a chunk, by its number and the number of chunks.
    homes: HashMap<(usize, usize), WorkerId>,
}

impl Crew {
    fn available(&self) -> impl Iterator<Item = &Worker> {
        self.workers.values().filter(|worker| !worker.member.suspected)
    }

    fn choose(&self, need: &Need) -> Option<WorkerId> {
        let avoided = |worker: &Worker| need.avoid.contains(&worker.member.id);
        let home = self.homes.get(&(need.chunk, need.chunks)).and_then(|home| self.workers.get(home));
        let fair = |worker: &&Worker| {
            // A share is rounded up, but a slow worker's down: even one task on it may be the last to end.
            let share = need.chunks as f64 * worker.speed() / self.speed - (1.0 - 1.0 / worker.slowness);
            let below_share = worker.attempts_in(&need.stage) < share;
            // Stages of one task would all go to one worker.
            below_share && (need.chunks > 1 || worker.load.attempts[0] < worker.member.capacity.cores)
        };
        let usable = |worker: &&Worker| !worker.member.suspected && !avoided(worker) && worker.has_room(need);
        let home = home.filter(|_| !need.background).filter(usable).filter(fair);
        let busy = |worker: &Worker| {
            let all: u32 = worker.load.attempts.iter().sum();
            (worker.attempts_in(&need.stage) + 1.0 + f64::from(all) / f64::from(MAX_ATTEMPTS))
                / worker.speed()
        };
        let least_busy = || {
            let candidates = self.available().filter(|worker| worker.has_room(need));
            candidates.min_by(|a, b| avoided(a).cmp(&avoided(b)).then(busy(a).total_cmp(&busy(b))))
        };
        home.or_else(least_busy).map(|worker| worker.member.id)
    }
}

/// All three parties' workers.
#[derive(Default)]
pub struct Fleet {
    crews: [Crew; PARTIES],
    last_pass: Time,
}

impl Fleet {
    pub fn replace(&mut self, party: Party, members: &[Member]) {
        self.crews[party].workers.clear();
        members.iter().for_each(|&member| self.update(party, member));
    }

    pub fn update(&mut self, party: Party, member: Member) {
        let new = || Worker { member, slowness: 1.0, load: Load::default() };
        self.crews[party].workers.entry(member.id).or_insert_with(new).member = member;
    }

    pub fn remove(&mut self, party: Party, worker: WorkerId) {
        self.crews[party].workers.remove(&worker);
    }

    /// Whether a worker is suspected, or `None` if it has gone.
    pub fn suspects(&self, party: Party, worker: WorkerId) -> Option<bool> {
        self.crews[party].workers.get(&worker).map(|worker| worker.member.suspected)
    }

    pub fn is_manned(&self) -> bool {
        self.crews.iter().all(|crew| !crew.workers.is_empty())
    }

    /// Whether an attempt could be placed on other workers than it was.
    pub fn has_choice(&self) -> bool {
        self.crews.iter().any(|crew| crew.available().nth(1).is_some())
    }

    /// The least that any party has of what `each` worker has.
    fn least(&self, each: impl Fn(&Member) -> u64) -> u64 {
        let total = |crew: &Crew| crew.workers.values().fold(0, |sum, w| each(&w.member).saturating_add(sum));
        self.crews.iter().map(total).min().unwrap_or(0)
    }

    pub fn memory_bytes(&self) -> u64 {
        self.least(|member| member.capacity.memory_bytes)
    }

    /// How long so much work would keep all workers busy.
    pub fn time_for(&self, work: u64) -> Duration {
        Duration::from_nanos(work / self.least(|member| member.capacity.cores.into()).max(1))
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
            crew.speed = crew.available().map(Worker::speed).sum();
            if crew.homes.len() > MAX_HOMES {
                crew.homes.clear();
            }
        }
    }

    pub fn charge(&mut self, workers: &[WorkerId; PARTIES], charge: &Charge) {
        for (crew, id) in self.crews.iter_mut().zip(workers) {
            crew.workers.entry(*id).and_modify(|worker| worker.charge(charge));
        }
    }

    /// Takes room on one worker of each party, or on none.
    pub fn reserve(&mut self, need: &Need) -> Option<[WorkerId; PARTIES]> {
        let [a, b, c] = &self.crews;
        let workers = [a.choose(need)?, b.choose(need)?, c.choose(need)?];
        self.charge(
            &workers,
            &Charge::Working { bytes: need.bytes, stage: need.stage, background: need.background },
        );
        for (crew, worker) in self.crews.iter_mut().zip(workers).filter(|_| !need.background) {
            crew.homes.insert((need.chunk, need.chunks), worker);
        }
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
                let ratio = (sum / count).div_duration_f64(usual);
                let Some(worker) = crew.workers.get_mut(&id) else { continue };
                // Noise must not move chunks away from their caches; but a known laggard's share is tuned finely.
                if worker.slowness > NOTABLE_RATIO || ratio.max(1.0 / ratio) > NOTABLE_RATIO {
                    worker.slowness = (worker.slowness * ratio).clamp(1.0, MAX_SLOWNESS);
                }
            }
        }
    }
}
