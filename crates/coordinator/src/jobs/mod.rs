//! A coordinator's part in running jobs.
//!
//! All three coordinators open the same job, each from a plan that it compiled itself. The scheduler's commands are
//! then checked against that plan and passed to the party's workers, and their news goes back to the scheduler.
//! Outputs come only from this party's own workers, never on the scheduler's word.

mod accounts;
pub mod alarms;
mod availability;
mod checks;
mod crashes;
mod folders;
mod job;
pub(crate) mod job_table;
mod membership;
mod permits;
mod saved_plans;
mod scratch_room;
mod stagnation;
mod suspicion;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};
use trefoil_gates::{Outputs, Stage};
use trefoil_protocol::job::{Class, JobError, JobId, JobSpec, Outcome, Plan, Sink};
use trefoil_protocol::links::Neighbour;
use trefoil_protocol::parcel;
use trefoil_protocol::parcel::Parcel;
use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_protocol::schedule::{SchedulerCommand, StoreRoom, WorkerId};
use trefoil_protocol::status::Status;
use trefoil_protocol::summary::{GraphSummary, StageSummary, TaskCost};
use trefoil_protocol::work::WorkerEvent;
use trefoil_scheduler::SCHEDULING_PARTY;
use trefoil_store::catalog::Term;
use trefoil_store::{Folder, Scratch, StoreError};
use trefoil_wire::reconnecting::{ConnectionEvent, ReconnectingClient};
use trefoil_wire::{Channel, Endpoint, Service, stretched};
use trefoil_worker::checkpoint;

pub(crate) use self::checks::Chunk;
pub(crate) use self::job::View;
use self::job_table::JobTable;
use self::scratch_room::ScratchRoom;
use crate::ownership::WorkerCheck;

/// How often the files of jobs that are not open are looked at.
const SWEEP_PERIOD: Duration = Duration::from_secs(15);
const OPENING_TIMEOUT: Duration = Duration::from_secs(5);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const RECOVERY_PAUSE: Duration = Duration::from_millis(500);
/// A sound disk takes this long over a record only if much else is before it.
const SLOW_WRITE: Duration = Duration::from_secs(2);
const STORE_ROOM_PERIOD: Duration = Duration::from_secs(2);
/// Planning the check of a batch with wide rows takes a hundred megabytes.
const PLANNED_AT_ONCE: usize = 4;
/// The largest plan, and the largest result. Each travels as one message.
const MAX_MESSAGE_BYTES: u64 = 2 * trefoil_plan::MAX_RESULT_BITS / 8;

/// A job that is ready to be opened. Making one takes time in proportion to its circuit.
#[derive(Serialize, Deserialize)]
pub(crate) struct Prepared {
    pub id: JobId,
    /// How much later the other parties may have planned it.
    pub planning_skew: Duration,
    plan: Arc<Plan>,
    encoded_bytes: usize,
    result_bytes: u64,
    /// Of its largest task, with that task's program.
    task_bytes: u64,
    compressed: bytes::Bytes,
    origin: Option<saved_plans::Origin>,
}

impl Prepared {
    pub fn new(mut spec: JobSpec) -> Self {
        let id = spec.id();
        let is_merge = spec.sink.merge().is_some() && spec.class == Class::Background;
        let plan_bytes = spec.graph.memory_bytes();
        let table_rows =
            spec.datasets.iter().map(|it| (it.size.rows * it.chunks.len()) as u64).fold(0, u64::max);
        let summary =
            GraphSummary { is_merge, plan_bytes, table_rows, ..GraphSummary::of(&spec.graph, &spec.class) };
        let returned = |group: &Outputs| {
            let stage = &spec.graph.stages[group.stage];
            group
                .indices
                .iter()
                .map(|&index| 2 * stage.program.output_lens()[index].div_ceil(8) as u64)
                .sum::<u64>()
        };
        let result_bytes =
            spec.graph.outputs.iter().filter(|_| matches!(spec.sink, Sink::Return)).map(returned).sum();
        // The stages are nearly all of a plan's memory. Only workers run them, and unpack their own.
        let stages = std::mem::take(&mut spec.graph.stages);
        let task_bytes = |(stage, own): (&Stage, &StageSummary)| {
            let pieces = stage.count_pieces(stage.chunks / 2) as u64;
            own.cost.working_bytes + parcel::unpacked_bytes(stage) + pieces * TaskCost::PIECE_BYTES
        };
        let task_bytes = stages.iter().zip(&summary.stages).map(task_bytes).fold(0, u64::max);
        let plan = Arc::new(Plan { summary: summary.into(), spec });
        let (compressed, encoded_bytes) = parcel::pack(&plan, stages);
        Self {
            id,
            planning_skew: Duration::ZERO,
            plan,
            encoded_bytes,
            result_bytes,
            task_bytes,
            compressed,
            origin: None,
        }
    }

    /// Roughly, the memory that the coordinator needs for it, without its programs.
    pub fn plan_bytes(&self) -> u64 {
        self.compressed.len() as u64 + self.plan.memory_bytes()
    }

    /// The same with its result, which is copied to be sent.
    pub fn held_bytes(&self) -> u64 {
        self.plan_bytes() + 2 * self.result_bytes
    }

    /// Refuses a job that would break a connection or kill a worker, and so harm other jobs.
    pub fn check_size(&self, worker_bytes: u64) -> Result<(), JobError> {
        // A merge's plan may be larger than a researcher's, since no one chooses it.
        let (plan_bytes, smaller_task) = match self.plan.spec.class {
            Class::Background => (self.compressed.len(), "an operator must raise the workers' --memory-mib"),
            Class::Query(_) => (self.encoded_bytes, "split the query, or give workers more memory"),
        };
        let limits = [
            (
                "the padded result",
                self.result_bytes,
                MAX_MESSAGE_BYTES,
                "aggregate it further, or add a LIMIT",
            ),
            ("the plan", plan_bytes as u64, MAX_MESSAGE_BYTES, "split the query"),
            ("one task", self.task_bytes, worker_bytes, smaller_task),
        ];
        match limits.into_iter().find(|(_, bytes, most, _)| bytes > most) {
            Some((what, bytes, most, help)) => Err(JobError::TooLarge(format!(
                "{what} takes {} MiB, and {} is the most: {help}",
                bytes >> 20,
                most >> 20
            ))),
            None => Ok(()),
        }
    }

    /// Refuses a query whose waiting outputs would not fit in the workers' memory and the store together, even if it ran alone.
    fn check_room(&self, memory_bytes: u64, store: StoreRoom) -> Result<(), JobError> {
        let needed = self.plan.summary.peak_output_bytes().saturating_sub(memory_bytes);
        if self.plan.spec.class == Class::Background || needed <= store.bytes {
            return Ok(());
        }
        Err(JobError::Unavailable(format!(
            "the query needs {} MiB in the store while it runs, and there is room for {}: simplify it, or ask the \
             operator to make room",
            needed >> 20,
            store.bytes >> 20
        )))
    }
}

async fn prepare(planned: impl FnOnce() -> JobSpec + Send + 'static) -> Result<Prepared, JobError> {
    let prepare = || {
        let spec = planned();
        trefoil_worker::check_seeds(&spec).map(|()| Prepared::new(spec))
    };
    let prepared = tokio::task::spawn_blocking(prepare).await;
    let prepared = prepared.map_err(|error| JobError::Unavailable(error.to_string()))?;
    prepared.map_err(|fault| JobError::TooLarge(fault.to_string()))
}

/// Runs jobs. Clones share one state.
#[derive(Clone)]
pub struct Jobs {
    job_table: Arc<Mutex<JobTable>>,
    scratch: Scratch,
    worker_check: Arc<WorkerCheck>,
    planning: Arc<Semaphore>,
    /// Whether the workers have had time to bring what they did for the last coordinator.
    workers_are_back: watch::Sender<bool>,
    /// The jobs that had files in the store when it was last swept. `None` before the first time.
    left_behind: Arc<Mutex<Option<Vec<String>>>>,
    /// It is locked while the permit is renewed.
    renewing: Arc<tokio::sync::Mutex<()>>,
}

impl Jobs {
    pub(crate) fn new(endpoint: &Endpoint, store: &str) -> Result<Self, StoreError> {
        let scratch = Scratch::open(store)?;
        let job_table = Arc::new(Mutex::new(JobTable::new(endpoint.party(), scratch.clone())));
        Ok(Self {
            job_table,
            scratch,
            worker_check: Arc::default(),
            planning: Semaphore::new(PLANNED_AT_ONCE).into(),
            workers_are_back: watch::Sender::new(false),
            left_behind: Arc::default(),
            renewing: Arc::default(),
        })
    }

    /// Runs a job, which the other two coordinators must run as well, until it is settled at all three parties.
    ///
    /// A background job stays open for a minute after this has returned or been dropped. Running it again, even on
    /// a new coordinator, carries on from its finished tasks.
    pub async fn run(&self, spec: JobSpec) -> Result<Outcome, JobError> {
        self.run_prepared(prepare(|| spec).await?).await
    }

    /// The same for a job of which hundreds may be asked for at once. It is `planned` in its turn.
    pub(crate) async fn run_in_turn(
        &self,
        planned: impl FnOnce() -> JobSpec + Send + 'static,
    ) -> Result<Outcome, JobError> {
        let (asked, turn) = (Instant::now(), self.planning.acquire().await);
        // The other parties may have their jobs in another order.
        let prepared = Prepared { planning_skew: asked.elapsed(), ..prepare(planned).await? };
        drop(turn);
        self.run_prepared(prepared).await
    }

    async fn run_prepared(&self, prepared: Prepared) -> Result<Outcome, JobError> {
        let mut view = self.open(&prepared).await?;
        let ended = view.wait_for(|view| view.ended.is_some()).await.ok().and_then(|view| view.ended.clone());
        ended.unwrap_or_else(|| Err(JobError::Unavailable("the coordinator is stopping".into())))
    }

    /// Opens a job, or joins it if it is open. It is closed when nobody watches it any more.
    pub(crate) async fn open(&self, job: &Prepared) -> Result<watch::Receiver<View>, JobError> {
        // It cannot fail: the sender is ours.
        _ = self.workers_are_back.subscribe().wait_for(|&back| back).await;
        let folder = self.job_table.lock().folders.of(job.id);
        let _not_deleted = folder.lock().await;
        // A query is spared the look into the store, unless an earlier coordinator may have begun it.
        let resumed = job.plan.spec.class == Class::Background || self.may_be_left_behind(job.id);
        let records = if resumed { self.checkpoints_of(job.id).await? } else { Vec::new() };
        self.save_plan(job).await;
        let workers = self.job_table.lock().worker_ids().len();
        let parcel = Parcel::of(&job.compressed, workers, &self.scratch, job.id).await;
        self.job_table.lock().open(job, parcel, records)
    }

    /// Waits out a short outage of the store.
    async fn checkpoints_of(&self, job: JobId) -> Result<Vec<checkpoint::Record>, JobError> {
        let began = tokio::time::Instant::now();
        while began.elapsed() < stretched(RECOVERY_TIMEOUT) {
            match checkpoint::recover(&self.scratch, job).await {
                Ok(records) => return Ok(records),
                Err(error) => tracing::warn!(%error, "cannot read a job's checkpoints"),
            }
            tokio::time::sleep(RECOVERY_PAUSE).await;
        }
        Err(JobError::Unavailable("its store does not answer".into()))
    }

    /// Opens a job that this party has had open before. It had a worker that was large enough then, which may come back.
    pub(crate) async fn reopen(&self, job: &Prepared) -> Result<watch::Receiver<View>, JobError> {
        self.open(job).await.map_err(|error| match error {
            JobError::TooLarge(why) => JobError::Unavailable(why),
            other => other,
        })
    }

    fn may_be_left_behind(&self, job: JobId) -> bool {
        self.left_behind.lock().as_ref().is_none_or(|jobs| jobs.contains(&job.to_string()))
    }

    /// Closes the jobs whose outputs go to a folder that `is_over`. They would otherwise run on for a minute, in the
    /// way of the next merge, and read timelines that are being deleted.
    pub(crate) fn end_merges(&self, is_over: impl Fn(Folder) -> bool) {
        self.job_table.lock().end_jobs(|spec| spec.sink.merge().is_some_and(&is_over));
    }

    /// Closes the jobs that have read the raw shares in `folder`, so that their checkpoints can go with those.
    pub(crate) fn end_readers_of(&self, folder: Folder) {
        self.job_table.lock().end_jobs(|spec| spec.datasets.iter().any(|it| it.folder == folder));
    }

    /// The plans of the jobs whose files an erasure spares.
    pub(crate) fn plans_with_files(&self) -> Vec<(JobId, Arc<Plan>)> {
        self.job_table.lock().plans_with_files()
    }

    /// Ends a job for all who watch it.
    pub(crate) fn give_up(&self, job: JobId, why: String) {
        self.job_table.lock().close(job, Some(JobError::Unavailable(why)));
    }

    /// Whether a job is open at all three parties, and runs or waits for its turn.
    pub(crate) fn gets_on(&self, job: JobId) -> bool {
        self.job_table.lock().gets_on(job)
    }

    /// Whether all three parties are there with workers, and this one with its store.
    pub(crate) fn can_run(&self) -> bool {
        self.job_table.lock().can_run_jobs()
    }

    pub(crate) fn plan(&self, job: JobId) -> Option<Arc<Plan>> {
        self.job_table.lock().plan(job)
    }

    pub(crate) fn status(&self) -> Status {
        let mut status = self.job_table.lock().status();
        status.obstacles.extend(self.worker_check.obstacles());
        status
    }

    /// It is in the same store as the shares.
    pub(crate) fn scratch(&self) -> &Scratch {
        &self.scratch
    }

    /// Whether the coordinator, or every worker, gets no answer from the store.
    pub(crate) fn lacks_store(&self) -> bool {
        self.job_table.lock().lacks_store
    }

    /// Why a check or a merge does not get on, or has been given up while a call has `waited`.
    pub(crate) fn obstacle_to_uploads(&self, waited: Duration) -> Option<String> {
        self.job_table.lock().obstacle(true, waited)
    }

    #[cfg(test)]
    pub(crate) fn pretend_a_merge_is_given_up(&self, why: &str) {
        self.job_table.lock().pretend_a_merge_is_given_up(why);
    }

    /// A query's age counts from when it `arrived`, before it was planned. One that `is_taken_over` may be of any age.
    pub(crate) fn note_asked(&self, job: JobId, arrived: Instant, is_taken_over: bool) {
        self.job_table.lock().note_asked(job, arrived, is_taken_over);
    }

    /// Nobody waits at a terminal for this job, so it may wait out an outage.
    pub(crate) fn detach(&self, job: JobId) {
        self.job_table.lock().detach(job);
    }

    pub(crate) fn worker_ids(&self) -> Vec<WorkerId> {
        self.job_table.lock().worker_ids().into_iter().collect()
    }

    /// Takes in what the coordinator's probes have found: the other parties' workers, and whether its store is down.
    /// Returns where this party's workers take fetches.
    pub(crate) fn set_neighbours(&self, neighbours: Vec<Neighbour>, lacks_store: bool) -> Vec<SocketAddr> {
        self.job_table.lock().set_neighbours(neighbours, lacks_store)
    }

    /// Listens to one of the party's workers until it hangs up.
    pub(crate) async fn serve_worker(&self, mut channel: Channel) {
        let Ok(WorkerEvent::Hello(hello)) = channel.receiver.recv().await else { return };
        if !self.worker_check.admits(&hello, &self.scratch).await {
            return;
        }
        let (worker, session) = (hello.id, self.job_table.lock().welcome(hello, channel.sender));
        while let Ok(event) = channel.receiver.recv().await {
            self.job_table.lock().on_event(worker, session, event);
        }
        self.job_table.lock().part(worker, session);
    }

    /// Takes the scheduler's commands, watches the workers, and tidies up, for ever.
    pub(crate) async fn attend(&self, endpoint: &Endpoint) {
        let take_commands = async {
            let mut reconnecting = ReconnectingClient::new(endpoint, SCHEDULING_PARTY, Service::Schedule);
            loop {
                match reconnecting.next_patiently::<Vec<SchedulerCommand>>().await {
                    ConnectionEvent::Connected(scheduler) => self.job_table.lock().introduce(scheduler),
                    ConnectionEvent::Message(commands) => self.job_table.lock().apply(commands),
                }
            }
        };
        let watch = async {
            loop {
                tokio::time::sleep(trefoil_worker::HEARTBEAT / 2).await;
                self.job_table.lock().tick();
            }
        };
        tokio::join!(take_commands, watch, self.sweep_scratch());
    }

    /// Keeps track of the room for checkpoints, for ever. It is `limit_mib`, if the operator has set that.
    pub(crate) async fn watch_store_room(&self, limit_mib: Option<u64>) {
        let mut room = ScratchRoom::default();
        loop {
            let free_bytes = self.scratch.free_bytes().await;
            let held_bytes = self.job_table.lock().checkpoint_bytes();
            let of_free_space = free_bytes.map(|free_bytes| room.update(free_bytes, held_bytes));
            let bytes =
                limit_mib.map(|mib| mib.saturating_mul(1 << 20)).or(of_free_space).unwrap_or(u64::MAX);
            let free_bytes = free_bytes.unwrap_or(u64::MAX).saturating_add(held_bytes);
            let is_remote = self.scratch.is_remote();
            self.job_table.lock().set_store_room(StoreRoom { bytes, free_bytes, is_remote });
            tokio::time::sleep(STORE_ROOM_PERIOD).await;
        }
    }

    /// Has the workers pace their checkpoints whenever the logs, which may share their disk, are slow to `flush`. It never ends.
    pub(crate) async fn watch_logs<F: Future>(&self, term: &Term, flush: impl Fn() -> F) {
        loop {
            if tokio::time::timeout(SLOW_WRITE, flush()).await.is_err() || term.since_renewal() > SLOW_WRITE {
                self.job_table.lock().disk_was_behind = Some(Instant::now());
            }
            tokio::time::sleep(SLOW_WRITE / 4).await;
        }
    }

    /// Deletes the files of every job that does not need them, since they may have been computed from a withdrawn batch.
    /// One that is resumed after all computes them again.
    pub(crate) async fn delete_idle_scratch(&self) -> Result<(), StoreError> {
        for job in self.scratch.jobs().await? {
            self.delete_unless_needed(&job).await?;
        }
        Ok(())
    }

    /// Only this job's own opening waits for that.
    async fn delete_unless_needed(&self, job: &str) -> Result<(), StoreError> {
        let folder = self.job_table.lock().folders.of(job);
        // A job that is stuck in the store must not hold up an erasure.
        let _not_opening = tokio::time::timeout(stretched(OPENING_TIMEOUT), folder.lock()).await;
        let is_needed = self.job_table.lock().needs_files(job);
        if is_needed { Ok(()) } else { self.scratch.delete_job(job).await }
    }

    /// Deletes what the jobs of crashed coordinators left behind, and what has arrived after its job's end.
    async fn sweep_scratch(&self) {
        let mut unclaimed_since = HashMap::new();
        loop {
            let found = self.scratch.jobs().await.ok();
            self.left_behind.lock().clone_from(&found);
            if let Some(mut found) = found {
                let (known, now) = (self.job_table.lock().job_names(), tokio::time::Instant::now());
                found.retain(|job| !known.contains(job));
                let since = |job: String| unclaimed_since.remove_entry(&job).unwrap_or((job, now));
                unclaimed_since = found.into_iter().map(since).collect();
            }
            for (job, since) in &unclaimed_since {
                if let Err(error) = self.sweep_job(job, since.elapsed()).await {
                    tracing::warn!(job, %error, "cannot delete scratch files");
                }
            }
            tokio::time::sleep(SWEEP_PERIOD).await;
        }
    }

    /// A job that was cut off may come back for its files until the longest outage is over, if any are of use.
    async fn sweep_job(&self, job: &str, unclaimed_for: Duration) -> Result<(), StoreError> {
        let is_useless = async || {
            Ok::<_, StoreError>(self.scratch.list(job).await?.iter().all(|it| checkpoint::needs_record(it)))
        };
        if unclaimed_for >= MAX_OUTAGE || unclaimed_for >= SWEEP_PERIOD && is_useless().await? {
            self.delete_unless_needed(job).await?;
        }
        Ok(())
    }
}
