//! What a worker has room for: memory, and threads.

use std::collections::BTreeMap;

use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::Capacity;

use super::{Need, Worker};
use crate::STAGES_AHEAD;

/// The most attempts of short jobs, and of long ones, for each core. Each is a thread, with up to three for its proofs.
const MAX_ATTEMPTS_PER_CORE: [u32; 2] = [64, 16];
/// With this much memory, the tasks of queries keep a core busy.
const WORKING_BYTES_PER_CORE: u64 = 224 << 20;
/// The bounds of [`long_share`].
const MIN_LONG_SHARE: f64 = 0.6;
const MAX_LONG_SHARE: f64 = 0.9;
/// The lane's share of the memory, for the outputs that wait.
pub const LANE_OUTPUTS_SHARE: f64 = 0.4;
/// The share for the tasks of a long merge, and of a long query that is behind another long job. They seldom get a
/// processor, and so hold their memory for long. They have more if this would leave the cores idle.
const SPARING_SHARE: f64 = 0.15;
/// The share of a worker's memory and threads up to which attempts are placed before their inputs exist.
const EARLY_SHARE: f64 = 0.8;
/// The same for the attempts of one long job.
const LONG_EARLY_SHARE: f64 = 0.05;

/// The share of the memory with which tasks keep the cores busy.
fn working_share(cores: u64, memory_bytes: u64) -> f64 {
    WORKING_BYTES_PER_CORE.saturating_mul(cores) as f64 / memory_bytes.max(1) as f64
}

/// The share of the memory that long jobs may take, outputs included. The rest lets short ones fill the cores at once.
pub fn long_share(cores: u64, memory_bytes: u64) -> f64 {
    (1.0 - working_share(cores, memory_bytes)).clamp(MIN_LONG_SHARE, MAX_LONG_SHARE)
}

/// The part of that memory which their outputs may take. The rest keeps their own tasks going, if at half speed.
pub fn long_outputs_bytes(cores: u64, memory_bytes: u64) -> u64 {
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
    /// See [`effort`](super::effort).
    pub effort: f64,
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
pub struct Load {
    bytes: u64,
    /// The part of `bytes` that long jobs have.
    long_bytes: u64,
    /// The part of `bytes` that outputs have, or will have.
    output_bytes: u64,
    /// Of the attempts that have their inputs.
    pub effort: f64,
    pub has_stuck: bool,
    /// Of working attempts: those of short jobs, then those of long ones.
    pub attempts: [u32; 2],
    /// For each job, the memory of its attempts by how far ahead they are. Those that are further ahead mostly run
    /// later, in the memory that the others give back, so only the largest sum counts. But a long job has branches that
    /// run side by side, and is too large to count on that.
    levels: BTreeMap<JobId, [u64; STAGES_AHEAD as usize + 1]>,
}

impl Load {
    pub fn is_idle(&self) -> bool {
        self.effort == 0.0 && !self.has_stuck
    }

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

    pub fn add(&mut self, charge: &Charge) {
        let (bytes, is_long) = match *charge {
            Charge::Held { bytes, is_long } | Charge::Stuck { bytes, is_long } => {
                self.output_bytes += bytes;
                (bytes, is_long)
            }
            Charge::Working(claim) => {
                let extra_bytes = self.extra_bytes(&claim) + claim.output_bytes;
                self.attempts[usize::from(claim.is_long)] += 1;
                self.output_bytes += claim.output_bytes;
                self.effort += if claim.ahead == 0 { claim.effort } else { 0.0 };
                self.levels.entry(claim.job).or_default()[Self::level(&claim)] += claim.bytes;
                (extra_bytes, claim.is_long)
            }
        };
        self.has_stuck |= matches!(charge, Charge::Stuck { .. });
        self.bytes += bytes;
        self.long_bytes += if is_long { bytes } else { 0 };
    }
}

impl Worker {
    pub fn has_room(&self, need: &Need) -> bool {
        let (load, claim) = (&self.load, &need.claim);
        // One attempt of each kind is always taken, so that too little memory means slow and never stuck.
        let is_first = load.attempts[usize::from(claim.is_long)] == 0
            || need.is_overdue && !load.levels.contains_key(&claim.job);
        is_first && claim.ahead == 0 || self.can_hold(claim, need.reserved_share)
    }

    /// Whether the outputs that wait here leave `claim` no memory, even when all attempts have ended.
    pub fn is_full(&self, claim: &Claim) -> bool {
        let Capacity { cores, memory_bytes, .. } = self.member.capacity;
        let share =
            if claim.is_long && !claim.may_borrow { long_share(cores.into(), memory_bytes) } else { 1.0 };
        (self.load.output_bytes + claim.bytes + claim.output_bytes) as f64 > share * memory_bytes as f64
    }

    pub fn can_hold(&self, claim: &Claim, reserved_share: f64) -> bool {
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
