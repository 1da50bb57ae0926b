//! One open job at one coordinator: this party's own record of its attempts.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use trefoil_gates::Task;
use trefoil_protocol::job::{Class, JobError, JobId, Outcome, Plan, Traffic};
use trefoil_protocol::parcel::Parcel;
use trefoil_protocol::query::{MAX_OUTAGE, Wait};
use trefoil_protocol::schedule::{AttemptName, Opened, Placement, Progress, WorkerId};
use trefoil_protocol::work::{Assignment, AttemptState, Settlement, Source};
use trefoil_store::Digest;
use trefoil_wire::stretched;

use super::Prepared;
use super::availability::{Availability, Patience};
use super::stagnation::{CutWait, Stagnation, Stake};

/// The most attempts at one task. A cheat can pose as a crash, so each party counts for itself.
const MAX_TRIES: u8 = 32;
/// How long a query, and a background job, waits for all three parties to be ready for it, unless it is patient.
const TIMEOUT: [Duration; 2] = [Duration::from_secs(15), Duration::from_secs(60)];
/// A job of this age becomes patient. The promise is a minute, by when all three parties must have told the client.
const PATIENT_AFTER: Duration = Duration::from_secs(50);
/// While the store is down, a job whose attempts have not moved on for this long is taken to wait for it.
const STARVING_AFTER: Duration = Duration::from_secs(1);
/// How long a background job stays open with nobody watching it.
pub const LINGER: Duration = Duration::from_secs(60);
const TASKS_PER_LOG_LINE: usize = 1000;

/// How a job stands.
#[derive(Default)]
pub struct View {
    /// Tasks that this party has settled, and all that the job needs.
    pub tasks: (usize, usize),
    /// While the scheduler has no room for it: how many jobs come before it, and what it waits for.
    pub queued: Option<(usize, Wait)>,
    /// Whether it waits [`MAX_OUTAGE`] for a party that is away. An old job does, and so does one that has a checkpoint, a
    /// merge that has begun, and a query that has outlived a coordinator.
    pub is_patient: bool,
    /// How many attempts have failed on this party's store.
    pub store_faults: usize,
    /// Whether it waits for a party.
    pub is_stalled: bool,
    /// For a job with one final task: its attempts that are settled here. The other parties may yet lose theirs.
    pub candidates: Vec<Outcome>,
    /// The outcome that all three parties have, or why there is none.
    pub ended: Option<Result<Outcome, JobError>>,
}

/// An attempt that has not failed or been dropped.
pub struct Entry {
    pub placement: Placement,
    pub state: AttemptState,
    /// Whether its worker is writing it to the store, for a cut.
    pub is_saving: bool,
}

impl Entry {
    pub fn is_stored(&self) -> bool {
        self.placement.checkpoint && matches!(self.state, AttemptState::Settled(_))
    }
}

pub struct Job {
    pub plan: Arc<Plan>,
    pub parcel: Parcel,
    /// The workers that have been sent the parcel.
    pub told: HashSet<WorkerId>,
    pub attempts: HashMap<AttemptName, Entry>,
    pub view: watch::Sender<View>,
    /// When it was asked for at this coordinator.
    pub began: Instant,
    /// Since when it has not been open and manned at all three parties.
    pub stalled_since: Option<Instant>,
    /// When any of its attempts last moved on.
    last_progress: Instant,
    pub stagnation: Stagnation,
    pub cut_wait: CutWait,
    /// Whether an attempt has failed on the store since that was last known to answer.
    pub has_missed_store: bool,
    /// What the scheduler was last told.
    pub is_starving: bool,
    pub is_detached: bool,
    pub has_scratch: bool,
    pub last_fault: Option<String>,
    /// By all attempts.
    pub sent_bytes: u64,
    /// How much longer it waits for parties that are there, and may still be planning it. A new coordinator has to.
    planning_skew: Duration,
    last_watched: Instant,
    tries: Vec<u8>,
    /// Of all attempts that were started. None is used twice, or one's late messages could reach another.
    names: HashSet<AttemptName>,
    settled: Vec<bool>,
}

impl Job {
    pub fn new(prepared: &Prepared, parcel: Parcel) -> Self {
        let summary = &prepared.plan.summary;
        let tasks = summary.tasks.len();
        let needed = (0..tasks).filter(|&task| summary.is_needed(task)).count();
        Self {
            plan: prepared.plan.clone(),
            has_scratch: matches!(parcel, Parcel::Stored(_)) || prepared.origin.is_some(),
            parcel,
            told: HashSet::new(),
            attempts: HashMap::new(),
            view: watch::Sender::new(View { tasks: (0, needed), ..View::default() }),
            began: Instant::now(),
            stalled_since: Some(Instant::now()),
            planning_skew: prepared.planning_skew,
            last_progress: Instant::now(),
            stagnation: Stagnation::default(),
            cut_wait: CutWait::default(),
            has_missed_store: false,
            is_starving: false,
            is_detached: false,
            last_fault: None,
            sent_bytes: 0,
            last_watched: Instant::now(),
            tries: vec![0; tasks],
            names: HashSet::new(),
            settled: vec![false; tasks],
        }
    }

    pub fn is_background(&self) -> bool {
        self.plan.spec.class == Class::Background
    }

    pub fn opened(&self, job: JobId) -> Opened {
        let attempt = |entry: &Entry| Some((entry.placement.clone(), entry.state.progress()?));
        Opened { job, attempts: self.attempts.values().filter_map(attempt).collect() }
    }

    /// Whether nobody wants the job any more.
    pub fn is_abandoned(&mut self, now: Instant) -> bool {
        // Nobody asks after a merge while the party that proposed it is away.
        if !self.view.is_closed() || self.is_background() && self.outlasts_outage(now) {
            self.last_watched = now;
        }
        self.view.is_closed() && (!self.is_background() || now - self.last_watched > LINGER)
    }

    /// Whether it has waited too long for all three parties to be ready for it.
    pub fn has_waited_too_long(&self, now: Instant, availability: &Availability) -> bool {
        let patience = Patience {
            timeout: stretched(TIMEOUT[usize::from(self.is_background())]),
            planning_skew: self.planning_skew,
            is_detached: self.is_detached,
        };
        self.stalled_since.is_some_and(|since| now > availability.deadline(since, patience, now))
            && self.view.borrow().ended.is_none()
            && !self.outlasts_outage(now)
    }

    /// Whether it waits for a party, and is worth waiting for.
    fn outlasts_outage(&self, now: Instant) -> bool {
        self.stalled_since.is_some_and(|since| now - since < MAX_OUTAGE) && self.view.borrow().is_patient
    }

    /// Whether it is open at all three parties, and runs or waits for its turn.
    pub fn gets_on(&self) -> bool {
        self.is_running() && self.stalled_since.is_none() && !self.stagnation.is_notable()
    }

    /// Makes an old job patient. One that has only grown old by getting nowhere is given up as soon as ever.
    pub fn note_age(&self, now: Instant) {
        if now - self.began >= PATIENT_AFTER && self.gets_on() {
            self.note(|view| view.is_patient = true);
        }
    }

    pub fn has_running_attempts(&self) -> bool {
        self.attempts.values().any(|entry| matches!(entry.state, AttemptState::Going(_)))
    }

    pub fn is_saving(&self) -> bool {
        self.attempts.values().any(|entry| entry.is_saving)
    }

    pub fn is_running(&self) -> bool {
        self.view.borrow().ended.is_none()
    }

    /// Whether it may yet read its files. A finished query stays open for as long as its client does, but its result is in memory.
    pub fn needs_files(&self) -> bool {
        self.is_background() || self.is_running()
    }

    /// Whether it waits for a store that is down. Otherwise it may get all that it needs from the workers' caches.
    pub fn needs_store(&self, now: Instant) -> bool {
        self.has_missed_store || now - self.last_progress > STARVING_AFTER && self.has_running_attempts()
    }

    /// Lets `time` pass, and returns whether the job has now got nowhere for too long.
    pub fn stagnates(&mut self, time: Duration, is_party_idle: bool) -> bool {
        let could_run = self.stalled_since.is_none() && self.is_running();
        self.stagnation.note_idleness(time, could_run && is_party_idle);
        if !could_run {
            return false;
        }
        let has_attempts = self.has_running_attempts();
        self.stagnation.pass(time, has_attempts);
        let is_patient = self.view.borrow().is_patient;
        let stake = match (is_patient, self.is_detached) {
            (false, _) => Stake::Seconds,
            (true, false) => Stake::Minutes,
            (true, true) => Stake::DetachedMinutes,
        };
        self.stagnation.is_too_long(stake) || self.stagnation.is_forgotten(is_patient || self.is_detached)
    }

    /// What is in its way, for `status` and for hospitals.
    pub fn obstacle(&self) -> String {
        let what = if self.is_background() { "a check or a merge" } else { "a query" };
        format!("{what} has made no progress: {}", self.stagnation.cause())
    }

    /// What its checkpoints take in the store.
    pub fn checkpoint_bytes(&self) -> u64 {
        let stored = self.attempts.values().filter(|entry| entry.is_stored());
        stored.map(|entry| self.plan.summary.stage_of(entry.placement.name.task).cost.output_bytes).sum()
    }

    pub fn set_active(&mut self, is_active: bool, now: Instant) {
        self.stalled_since = (!is_active).then(|| self.stalled_since.unwrap_or(now));
        self.note(|view| view.is_stalled = !is_active);
    }

    /// Changes the view without waking those who wait for the job's end.
    pub fn note(&self, change: impl FnOnce(&mut View)) {
        self.view.send_if_modified(|view| {
            change(view);
            false
        });
    }

    /// Whether this coordinator has neither started such an attempt nor has it on record.
    pub fn is_new(&self, name: AttemptName) -> bool {
        !self.names.contains(&name) && !self.attempts.contains_key(&name)
    }

    /// Checks a placement against the plan, and finds its inputs. `None` if it is wrong, or names what is gone.
    pub fn check(
        &self,
        placement: Placement,
        holder: impl Fn(&Placement) -> Option<SocketAddr>,
    ) -> Option<Assignment> {
        let task = self.plan.summary.tasks.get(placement.name.task)?;
        let reads_the_right_tasks = placement.inputs.iter().map(|input| &input.task).eq(&task.inputs);
        if !reads_the_right_tasks || !self.is_new(placement.name) {
            return None;
        }
        let inputs =
            placement.inputs.iter().map(|input| self.attempts.get(input)).collect::<Option<Vec<_>>>()?;
        let source = |input: &&Entry| match input.placement.checkpoint {
            true => matches!(input.state, AttemptState::Settled(_))
                .then(|| Source::Checkpoint(holder(&input.placement).filter(|_| input.placement.cached))),
            false => holder(&input.placement).map(Source::Worker),
        };
        Some(Assignment {
            sources: inputs.iter().map(source).collect::<Option<_>>()?,
            placed_late: inputs.iter().all(|input| input.state.progress() >= Some(Progress::Computed)),
            account: self.plan.spec.account,
            placement,
        })
    }

    /// Counts an attempt that is about to start, and refuses one too many at its task. The job as a whole is bounded by
    /// its [account](super::accounts), which counts only the attempts that may have been failed guesses.
    pub fn count_try(&mut self, name: AttemptName) -> Result<(), JobError> {
        self.tries[name.task] += 1;
        self.names.insert(name);
        self.stagnation.note_try(name.task, self.tries[name.task]);
        if self.tries[name.task] > MAX_TRIES {
            let why = self.last_fault.as_deref().unwrap_or("it failed at another party");
            return Err(JobError::Unavailable(format!("task {} was tried too often: {why}", name.task)));
        }
        Ok(())
    }

    /// Adds an attempt, or moves one on.
    pub fn record(&mut self, placement: Placement, state: AttemptState) {
        let (name, settled) = (placement.name, matches!(state, AttemptState::Settled(_)));
        let checkpoint = placement.checkpoint;
        self.has_scratch |= checkpoint;
        if state.progress() > Some(Progress::Placed) {
            self.last_progress = Instant::now();
        }
        let before = self.attempts.insert(name, Entry { placement, state, is_saving: false });
        if settled && !before.is_some_and(|before| matches!(before.state, AttemptState::Settled(_))) {
            self.stagnation.note_settled(name.task);
            let first = !std::mem::replace(&mut self.settled[name.task], true);
            let (candidate, is_background) = (self.outcome(&[name]), self.is_background());
            self.view.send_if_modified(|view| {
                view.tasks.0 += usize::from(first);
                view.is_patient |= checkpoint || self.plan.summary.is_merge;
                if first && is_background && view.tasks.0.is_multiple_of(TASKS_PER_LOG_LINE) {
                    tracing::info!(done = view.tasks.0, of = view.tasks.1, "a long job goes on");
                }
                // Progress alone wakes nobody.
                candidate.map(|candidate| view.candidates.push(candidate)).is_some()
            });
        }
    }

    /// The outcome that `winners` make, if they are one for each final task and are settled at this party.
    pub fn outcome(&self, winners: &[AttemptName]) -> Option<Outcome> {
        let (summary, groups) = (&self.plan.summary, &self.plan.spec.graph.outputs);
        if !winners.iter().map(|winner| &winner.task).eq(&summary.finals) {
            return None;
        }
        let settlement = |winner| match &self.attempts.get(winner)?.state {
            AttemptState::Settled(settlement) => Some(settlement),
            _ => None,
        };
        let settlements: Vec<&Settlement> = winners.iter().map(settlement).collect::<Option<_>>()?;
        let group = |number: usize| {
            let stage = groups[number].stage;
            let place = groups[..number].iter().filter(|earlier| earlier.stage == stage).count();
            let first =
                summary.finals.partition_point(|&task| task < summary.index(Task { stage, chunk: 0 }));
            let chunks = &settlements[first..][..summary.stages[stage].tasks.len()];
            chunks.iter().map(|settlement| settlement.deliveries[place].clone()).collect()
        };
        let lineages = settlements.iter().map(|settlement| settlement.lineage);
        let unread = lineages
            .clone()
            .zip(&summary.finals)
            .filter(|(_, task)| summary.tasks[**task].first_reader.is_none());
        let bytes_sent = unread.map(|(lineage, _)| lineage.sent_bytes).sum();
        let rounds = lineages.clone().map(|lineage| lineage.flights).max().unwrap_or(0);
        Some(Outcome {
            groups: (0..groups.len()).map(group).collect(),
            lineage: Digest::of("trefoil lineage", &lineages.map(|lineage| lineage.id).collect::<Vec<_>>()),
            traffic: Traffic { bytes_sent, bytes_wasted: self.sent_bytes.saturating_sub(bytes_sent), rounds },
        })
    }
}
