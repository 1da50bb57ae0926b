//! One attempt at one worker: a thread that meets its peers, reads its inputs, runs the gates, and proves them.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::sync::{OnceCell, mpsc, watch};
use tokio_util::sync::CancellationToken;
use trefoil_bits::Plane;
use trefoil_gates::rows::RowOp;
use trefoil_mpc::{AttemptId, Handshake, Link, Party, Shared};
use trefoil_node::monitor::metrics::{EVENTS, count};
use trefoil_protocol::job::{Class, JobId, Plan};
use trefoil_protocol::parcel::PackedPlan;
use trefoil_protocol::schedule::{Placement, Progress, Tier};
use trefoil_protocol::summary::TaskCost;
use trefoil_protocol::work::{
    Assignment, AttemptState, Fault, Lineage, PLACING_FLIGHTS, Settlement, WorkerEvent,
};
use trefoil_store::{Digest, Key};
use trefoil_wire::mesh;

use crate::inputs::Inputs;
use crate::link::MeshLink;
use crate::memory::{Claim, Place};
use crate::permits::JobPermit;
use crate::phases::{Phase, Phases};
use crate::plans::{OpenJob, OpenPlan};
use crate::settled::{Settled, SettledInputs};
use crate::sharing::JobShare;
use crate::{Worker, checkpoint, seeds};

/// A task of so little work need not wait for more urgent jobs.
const CHEAP_TASK_WORK: u64 = 1 << 21;
/// Nor need a query's stage whose tasks together have so little in a round. It would wait in each, and save nobody time.
const THIN_ROUND_WORK: u64 = 1 << 20;
/// Gates are always below the threads that move messages and heartbeats.
const GATES_NICENESS: i32 = 1;
/// The C library keeps 40 MiB of stacks for reuse. Unmapping each further one interrupts all processors.
const STACK_BYTES: usize = 512 << 10;
/// A younger attempt's moves are no sign that its job gets on. One that fails again and again makes a few each time.
const LONG_ATTEMPT: Duration = Duration::from_secs(15);

/// What an attempt's thread has to tell.
pub enum Report {
    State(Arc<Attempt>, AttemptState),
    /// See [`WorkerEvent::NoGuess`].
    NoGuess(Digest),
}

/// Attempts' threads have a low priority. One that lost its processor while it held a lock would hold up all.
#[derive(Clone)]
pub struct Reports(pub mpsc::UnboundedSender<Report>);

/// They are lost only when the worker has stopped.
impl Reports {
    pub fn send(&self, attempt: &Arc<Attempt>, state: AttemptState) {
        _ = self.0.send(Report::State(attempt.clone(), state));
    }

    fn no_guess(&self, account: Digest) {
        _ = self.0.send(Report::NoGuess(account));
    }
}

/// An attempt's outputs. Later attempts may compute on them, though they may not be verified yet.
pub struct Computed {
    pub id: AttemptId,
    /// Flights between parties on the longest path to its last gate.
    pub flights: u32,
    pub outputs: Vec<Shared>,
    _claim: Arc<Claim>,
}

/// What the rest of the worker sees of an attempt.
pub struct Attempt {
    pub job: JobId,
    pub placement: Placement,
    /// In the line for memory.
    pub place: Place,
    pub permit: JobPermit,
    /// For its checkpoint on S3. All tries at writing that must be alike, since an earlier one may arrive last.
    pub key: Key,
    state: watch::Sender<AttemptState>,
    computed: OnceLock<Computed>,
    /// Set once its outputs have been written to the store for a cut.
    saved: OnceCell<()>,
    link: OnceLock<Weak<MeshLink>>,
    cancelled: CancellationToken,
    unreported_bytes: AtomicU64,
    began: Instant,
    pub phases: Phases,
    has_moved: AtomicBool,
    /// Whether a peer may have learnt a challenge of a proof from this party, and not all proofs have passed here.
    may_be_guess: AtomicBool,
}

impl Attempt {
    pub fn new(job: JobId, placement: Placement, place: Place, permit: JobPermit) -> Self {
        let state = watch::Sender::new(AttemptState::Going(Progress::Placed));
        let (computed, link, cancelled, unreported_bytes, has_moved, may_be_guess) = Default::default();
        Self {
            job,
            placement,
            place,
            permit,
            key: Key::random(),
            state,
            computed,
            saved: OnceCell::new(),
            link,
            cancelled,
            unreported_bytes,
            began: Instant::now(),
            phases: Phases::begin(),
            has_moved,
            may_be_guess,
        }
    }

    pub fn note_sending(&self, bytes: usize) {
        self.unreported_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
    }

    /// A message or a read has arrived.
    pub fn note_move(&self) {
        self.has_moved.store(true, Ordering::Relaxed);
    }

    /// Whether it has run for long, and has moved since this was last asked.
    pub fn is_moving(&self) -> bool {
        self.has_moved.swap(false, Ordering::Relaxed) && self.began.elapsed() > LONG_ATTEMPT
    }

    /// To be called before a message that may hold a challenge is sent. The line is closed before the flag is read
    /// for the last time, so a later one does not leave.
    pub fn note_challenge(&self) {
        self.may_be_guess.store(true, Ordering::SeqCst);
    }

    pub fn state(&self) -> AttemptState {
        self.state.borrow().clone()
    }

    /// Whether work would have to be done again if this worker stopped now.
    pub fn would_be_missed(&self) -> bool {
        matches!(*self.state.borrow(), AttemptState::Going(_)) || self.computed.get().is_some()
    }

    /// Empty until its gates have ended, and if no task reads them from here.
    pub fn outputs(&self) -> &[Shared] {
        self.computed.get().map_or(&[], |computed| &computed.outputs)
    }

    /// Waits for a `turn`, and runs `write` unless that has been done or the attempt is dropped by then. A write that has
    /// begun is seen to its end, since the store could finish it anyway, and its files are deleted only after that.
    pub async fn save_by(
        &self,
        turn: impl Future,
        write: impl Future<Output = Result<(), Fault>>,
    ) -> Result<(), Fault> {
        let _turn =
            self.cancelled.run_until_cancelled(turn).await.ok_or_else(|| Fault::broken("cancelled"))?;
        self.saved.get_or_try_init(|| write).await.copied()
    }

    pub fn is_saved(&self) -> bool {
        self.saved.initialized()
    }

    pub fn set_state(&self, state: AttemptState) {
        self.state.send_replace(state);
    }

    pub fn event(&self, state: AttemptState) -> WorkerEvent {
        let sent_bytes = self.unreported_bytes.swap(0, Ordering::Relaxed);
        EVENTS.sent_bytes.inc_by(sent_bytes);
        WorkerEvent::Attempt { job: self.job, name: self.placement.name, state, sent_bytes }
    }

    /// Wakes the attempt's thread, and all who wait for its outputs, with an error.
    pub fn cancel(&self) {
        self.cancelled.cancel();
        if let Some(link) = self.link.get().and_then(Weak::upgrade) {
            link.line.close();
        }
    }

    /// Waits for the gates to end. `None` if they never will.
    pub async fn computed(&self) -> Option<&Computed> {
        self.reached(Progress::Computed).await?;
        self.computed.get()
    }

    /// Waits for the attempt to settle. `None` if it never will.
    pub async fn lineage(&self) -> Option<Lineage> {
        self.reached(Progress::Settled).await?;
        let AttemptState::Settled(settlement) = &*self.state.borrow() else { return None };
        Some(settlement.lineage)
    }

    async fn reached(&self, progress: Progress) -> Option<()> {
        let mut state = self.state.subscribe();
        let decided = state.wait_for(|state| state.progress().is_none_or(|at| at >= progress));
        self.cancelled.run_until_cancelled(decided).await?.ok()?.progress().map(drop)
    }
}

/// Starts the attempt's thread. However it ends, the coordinator hears of it.
pub fn spawn(worker: Arc<Worker>, attempt: Arc<Attempt>, plan: Arc<OpenJob>, assignment: Assignment) {
    let account = assignment.account;
    let thread = std::thread::Builder::new().name("attempt".into()).stack_size(STACK_BYTES).spawn({
        let (worker, attempt) = (worker.clone(), attempt.clone());
        move || {
            let run = || {
                let share = &plan.share;
                let open @ OpenPlan { packed, .. } = worker.runtime.block_on(plan.get(&worker))?;
                Run { worker: &worker, attempt: &attempt, plan: &packed.plan, packed, share, assignment }
                    .run(open)
            };
            let outcome = catch_unwind(AssertUnwindSafe(run))
                .unwrap_or_else(|_| Err(Fault::Worker("it panicked".into())));
            if !attempt.may_be_guess.load(Ordering::SeqCst) {
                worker.reports.no_guess(account);
            }
            count(&EVENTS.attempts, if outcome.is_ok() { "settled" } else { "failed" });
            worker.reports.send(&attempt, outcome.map_or_else(AttemptState::Failed, AttemptState::Settled));
        }
    });
    if let Err(error) = thread {
        worker.reports.no_guess(account);
        worker.reports.send(&attempt, AttemptState::Failed(Fault::Worker(error.to_string())));
    }
}

/// What the attempt's own thread works with.
pub struct Run<'a> {
    pub worker: &'a Arc<Worker>,
    pub attempt: &'a Arc<Attempt>,
    pub plan: &'a Plan,
    pub packed: &'a PackedPlan,
    pub share: &'a Arc<JobShare>,
    pub assignment: Assignment,
}

/// Closes a link, and gives up the attempt's processor.
struct Hangup(Arc<MeshLink>);

impl Drop for Hangup {
    fn drop(&mut self) {
        self.0.line.close();
        self.0.share.release_processor();
    }
}

impl Run<'_> {
    fn run(&self, open: &OpenPlan) -> Result<Settlement, Fault> {
        let Self { worker, attempt, plan, share, assignment, .. } = self;
        let index = attempt.placement.name.task;
        let (task, cost) = (plan.summary.task(index), plan.summary.stage_of(index).cost);
        let link = Hangup(self.connect(cost.working_bytes)?);

        let _thread = worker.memory.claim(TaskCost::FIXED_BYTES);
        let need_bytes = self.packed.unpacked_bytes(task.stage) + cost.working_bytes;
        let mut expected = worker.memory.expect(attempt.place, need_bytes);
        let unpacked = open.stage(task.stage, |bytes| self.claim(bytes, 0))?;
        let (stage, program) = (unpacked.stage(), &unpacked.stage().program);
        let (pending, lineages) = Inputs::request(self, stage, &mut expected)?;
        let lineages = lineages.shared();
        let handshake = Handshake::exchange(link.0.party, link.0.clone())?;
        attempt.phases.end(Phase::Meeting);
        let tape = unpacked.tape();
        let takes_turns = !self.is_negligible();
        if share.is_long() && (takes_turns || self.is_background()) {
            // Its inputs are large, and checking them is work too. But its job may rise before they have come.
            share.yield_down_to(Tier::FirstLong);
        }
        let mut inputs = self.wait(pending)?;
        attempt.phases.end(Phase::Reading);
        let output_bytes = cost.output_bytes + (2 * program.outputs().len() * Plane::OVERHEAD_BYTES) as u64;
        let mut working = self.claim(tape.attempt_bytes().max(output_bytes), 0)?;
        let claim = Arc::new(working.split_off(output_bytes));
        drop(expected);
        worker.reports.send(attempt, AttemptState::Going(Progress::Running));
        mesh::lower_priority(GATES_NICENESS);

        if program.row_ops().any(|op| matches!(op, RowOp::Permute(_))) {
            // Once the peers have this party's id, two of them may go through the proof of a move, stored or not, without it.
            attempt.note_challenge();
        }
        // The job's id covers the plan and the snapshot. If a peer was given other inputs, its keys differ too.
        let mut session =
            handshake.start(&Digest::of("trefoil attempt", &(attempt.job, index, &inputs.ids)).0)?;
        let (id, salts) = (session.id(), session.salts());
        let placing = if assignment.placed_late { PLACING_FLIGHTS } else { 0 };
        let mut flights = inputs.flights + placing + cost.rounds;
        if program.row_ops().any(RowOp::needs_seeds) {
            session.set_seeds(seeds::of_job(self)?);
        }
        if program.row_ops().any(RowOp::opens) {
            let settled = SettledInputs::new(&inputs.ids, self.wait(lineages.clone())?)?;
            settled.allow_opening(&mut session);
            flights = flights.max(settled.flights() + cost.rounds);
        }
        link.0.takes_turns.store(takes_turns, Ordering::Relaxed);
        link.0.give_way();
        let gates = || session.run(tape, task.chunk, |index| Ok::<_, Fault>(inputs.take(index)));
        let (outputs, proving) = worker.stopwatch.time(Duration::from_nanos(cost.work), gates)?;
        attempt.phases.end(Phase::Gates);
        let read = inputs.into_ids();
        let has_readers = plan.summary.tasks[index].first_reader.is_some();
        if has_readers && attempt.placement.stays_in_memory() {
            attempt.computed.get_or_init(|| Computed {
                id,
                flights,
                outputs: outputs.clone(),
                _claim: claim.clone(),
            });
        }
        worker.reports.send(attempt, AttemptState::Going(Progress::Computed));

        let verified = proving.finish()?;
        attempt.phases.end(Phase::Proofs);
        attempt.may_be_guess.store(false, Ordering::SeqCst);
        let inputs = SettledInputs::new(&read, self.wait(lineages)?)?;
        let settled = Settled::new(self, verified, &inputs, flights + cost.proof_flights);
        // The arena is gone, and what is stored or sent is first copied.
        drop(working);
        let is_copied = attempt.placement.checkpoint || plan.summary.is_final(index);
        let _copy = worker.memory.claim(if is_copied { output_bytes } else { 0 });
        let settlement = settled.deliver(self, &outputs, salts)?;
        if attempt.placement.checkpoint {
            checkpoint::write(self, &settlement, if has_readers { &outputs } else { &[] })?;
        }
        attempt.phases.log(self);
        Ok(settlement)
    }

    fn connect(&self, working_bytes: u64) -> Result<Arc<MeshLink>, Fault> {
        let Attempt { job, placement, .. } = &**self.attempt;
        let tag = placement.name.tag(*job);
        // A peer's gates can be two rounds ahead, and a round's messages are smaller than its operands.
        let line = self.worker.mesh.open(tag, placement.workers, 2 * working_bytes as usize);
        let party = Party::ALL[self.worker.endpoint.party()];
        let (attempt, share) = (self.attempt.clone(), self.share.clone());
        let link = Arc::new(MeshLink { party, line, attempt, share, takes_turns: false.into() });
        self.attempt.link.get_or_init(|| Arc::downgrade(&link));
        // A cancellation before this point found no link to close.
        self.wait(async { Ok(link) })
    }

    /// Waits until the worker has room for so many `bytes`, and for so many `later_bytes` beside them.
    pub fn claim(&self, bytes: u64, later_bytes: u64) -> Result<Claim, Fault> {
        let (memory, place) = (self.worker.memory.clone(), self.attempt.place);
        match memory.claim_if_free(bytes, later_bytes) {
            Some(claim) => Ok(claim),
            None => self
                .wait(self.spawn(async move { Ok(memory.claim_in_line(place, bytes, later_bytes).await) })),
        }
    }

    /// Whether the task is in nobody's way.
    fn is_negligible(&self) -> bool {
        let stage = self.plan.summary.stage_of(self.attempt.placement.name.task);
        let round_work = stage.cost.work * stage.tasks.len() as u64 / u64::from(stage.cost.rounds.max(1));
        stage.cost.work <= CHEAP_TASK_WORK || !self.is_background() && round_work <= THIN_ROUND_WORK
    }

    pub fn is_background(&self) -> bool {
        self.plan.spec.class == Class::Background
    }

    /// Blocks this thread on `future`, unless the attempt is cancelled.
    pub fn wait<T>(&self, future: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
        self.share.release_processor();
        let outcome = self.worker.runtime.block_on(self.attempt.cancelled.run_until_cancelled(future));
        outcome.unwrap_or_else(|| Err(Fault::broken("cancelled")))
    }

    /// Starts `future` on the worker's own threads, and stops it if the result is no longer wanted. The store must
    /// be used this way: the threads that it starts would inherit this one's low priority, and be used by all.
    pub fn spawn<T, F>(&self, future: F) -> impl Future<Output = Result<T, Fault>> + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Fault>> + Send + 'static,
    {
        let task = tokio_util::task::AbortOnDropHandle::new(self.worker.runtime.spawn(future));
        let attempt = self.attempt.clone();
        async move {
            task.await.map_err(|error| Fault::Worker(error.to_string()))?.inspect(|_| attempt.note_move())
        }
    }
}
