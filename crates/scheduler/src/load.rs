//! What attempts take of one worker: memory and threads.

use std::collections::BTreeMap;

use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::Capacity;

use crate::STAGES_AHEAD;

/// The most attempts of short jobs, and of long ones, for each core. Each is a thread, with up to three for its proofs.
const MAX_ATTEMPTS_PER_CORE: [u32; 2] = [64, 16];
/// The share of a worker's memory that long jobs may take, outputs included. The rest is ready for short ones.
pub const LONG_SHARE: f64 = 0.6;
/// The same for long queries that are brief enough to borrow: what they take from short ones soon comes back.
const BORROWER_SHARE: f64 = 0.9;
/// The share of its memory and threads up to which attempts of long jobs are placed, or any before their inputs exist.
const EARLY_SHARE: f64 = 0.8;

/// What an attempt takes of each of its workers while it runs, or waits for its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    pub job: JobId,
    /// What it gives back when it ends.
    pub bytes: u64,
    /// What it keeps.
    pub output_bytes: u64,
    pub is_long: bool,
    /// How many stages of gates it waits for.
    pub ahead: u32,
}

impl Claim {
    fn level(&self) -> usize {
        self.ahead.min(STAGES_AHEAD) as usize
    }
}

/// How much of a worker a job may have.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    /// See [`crate::job::Job::may_borrow`].
    pub may_borrow: bool,
    /// Whether it gets one attempt on each worker, however full that is.
    pub is_protected: bool,
    /// For a long job: the share of the memory that more urgent long jobs are about to need.
    pub reserved_share: f64,
}

/// What an attempt takes of each of its workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

/// The memory of one job's attempts, by how far ahead they are. Those that are further ahead run later, in the memory
/// that the others give back, so only the largest sum counts.
#[derive(Clone, Copy, Default, PartialEq)]
struct Levels([u64; STAGES_AHEAD as usize + 1]);

impl Levels {
    fn peak_bytes(self) -> u64 {
        self.0.into_iter().fold(0, u64::max)
    }
}

/// The sum of one worker's charges.
#[derive(Default, PartialEq)]
pub struct Load {
    /// Of short jobs, then of long ones.
    bytes: [u64; 2],
    /// The working attempts of short jobs, then of long ones.
    attempts: [u32; 2],
    stuck_attempts: u32,
    /// By the job, and by whether it was long when it was charged.
    levels: BTreeMap<(JobId, bool), Levels>,
    /// The work that is left in the [lanes](crate::lanes) that it has.
    pub backlog: u64,
}

impl Load {
    pub const NONE: &Self =
        &Self { bytes: [0; 2], attempts: [0; 2], stuck_attempts: 0, levels: BTreeMap::new(), backlog: 0 };

    pub fn attempts(&self) -> u32 {
        self.attempts.iter().sum()
    }

    pub fn has_stuck_attempts(&self) -> bool {
        self.stuck_attempts > 0
    }

    pub fn add(&mut self, charge: &Charge) {
        match *charge {
            Charge::Held { bytes, is_long } => self.bytes[usize::from(is_long)] += bytes,
            Charge::Stuck { bytes, is_long } => {
                self.bytes[usize::from(is_long)] += bytes;
                self.stuck_attempts += 1;
            }
            Charge::Working(claim) => {
                self.bytes[usize::from(claim.is_long)] += self.extra_bytes(&claim) + claim.output_bytes;
                self.attempts[usize::from(claim.is_long)] += 1;
                self.levels.entry((claim.job, claim.is_long)).or_default().0[claim.level()] += claim.bytes;
            }
        }
    }

    /// Takes back a charge that was added.
    pub fn remove(&mut self, charge: &Charge) {
        match *charge {
            Charge::Held { bytes, is_long } => self.bytes[usize::from(is_long)] -= bytes,
            Charge::Stuck { bytes, is_long } => {
                self.bytes[usize::from(is_long)] -= bytes;
                self.stuck_attempts -= 1;
            }
            Charge::Working(claim) => {
                let key = (claim.job, claim.is_long);
                let levels = self.levels.entry(key).or_default();
                levels.0[claim.level()] -= claim.bytes;
                if *levels == Levels::default() {
                    self.levels.remove(&key);
                }
                self.bytes[usize::from(claim.is_long)] -= self.extra_bytes(&claim) + claim.output_bytes;
                self.attempts[usize::from(claim.is_long)] -= 1;
            }
        }
    }

    /// The memory that `claim` would add, beside its outputs.
    fn extra_bytes(&self, claim: &Claim) -> u64 {
        let levels = self.levels.get(&(claim.job, claim.is_long)).copied().unwrap_or_default();
        (levels.0[claim.level()] + claim.bytes).saturating_sub(levels.peak_bytes())
    }

    /// One attempt of each kind is always taken, so that too little memory means slow and never stuck.
    pub fn has_room(&self, capacity: Capacity, claim: &Claim, allowance: Allowance) -> bool {
        let is_first = self.attempts[usize::from(claim.is_long)] == 0
            || allowance.is_protected && !self.levels.contains_key(&(claim.job, claim.is_long));
        is_first && claim.ahead == 0 || self.can_hold(capacity, claim, allowance)
    }

    pub fn can_hold(&self, capacity: Capacity, claim: &Claim, allowance: Allowance) -> bool {
        let (extra_bytes, [short_bytes, long_bytes]) = (self.extra_bytes(claim), self.bytes);
        let within = |bytes: u64, share: f64| {
            (bytes + extra_bytes + claim.output_bytes) as f64 <= share * capacity.memory_bytes as f64
        };
        let (kind, is_early) = (usize::from(claim.is_long), claim.ahead > 0);
        let max_attempts = f64::from(MAX_ATTEMPTS_PER_CORE[kind]) * f64::from(capacity.cores.max(1));
        let has_threads =
            f64::from(self.attempts[kind]) < max_attempts * if is_early { EARLY_SHARE } else { 1.0 };
        let has_memory = if claim.is_long {
            let share = if allowance.may_borrow { BORROWER_SHARE } else { LONG_SHARE };
            within(short_bytes + long_bytes, share.max(EARLY_SHARE))
                && within(long_bytes, share - allowance.reserved_share)
        } else {
            within(short_bytes + long_bytes, if is_early && extra_bytes > 0 { EARLY_SHARE } else { 1.0 })
        };
        has_threads && has_memory
    }
}
