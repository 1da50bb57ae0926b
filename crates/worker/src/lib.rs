//! A worker: runs attempts, and keeps their outputs until they are read. It has nothing that cannot be made again.

mod attempt;
mod cache;
pub mod checkpoint;
mod cuts;
mod fetch;
mod headers;
mod inputs;
mod link;
mod links;
mod memory;
mod outbox;
mod pace;
mod permits;
mod phases;
mod plans;
mod seeds;
mod settled;
mod sharing;
mod stripes;

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use trefoil_node::monitor::{Condition, Monitor};
use trefoil_node::traffic::{self, Traffic};
use trefoil_node::{Config, NodeError, WorkerConfig, monitor};
use trefoil_protocol::job::{Delivery, JobId};
use trefoil_protocol::links::Neighbour;
use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_protocol::schedule::{AttemptName, Capacity, Priority, Progress};
use trefoil_protocol::work::{AttemptState, Command, Fault, Hello, WorkerEvent};
use trefoil_store::{Scratch, StoreToken};
use trefoil_wire::mesh::Mesh;
use trefoil_wire::reconnecting::{ConnectionEvent, ReconnectingClient};
use trefoil_wire::{Endpoint, Sender, Service, WireError, stretched, vital};

use self::attempt::{Attempt, Report, Reports};
use self::cache::StoredPlanes;
use self::fetch::Siblings;
use self::links::Links;
use self::memory::Memory;
use self::outbox::Outbox;
use self::pace::{Host, Stopwatch};
use self::permits::Permits;
use self::plans::OpenJob;
pub use self::seeds::check_seeds;
use self::sharing::{JobShare, Resources};

/// How often a worker tells its coordinator that it is alive, while it has a job and while it has none.
pub const HEARTBEAT: Duration = Duration::from_millis(20);
pub const IDLE_HEARTBEAT: Duration = Duration::from_millis(200);
/// A worker that has had no coordinator for this long forgets its jobs. None waits so long for a party.
const ORPHANED: Duration = MAX_OUTAGE.saturating_add(Duration::from_secs(120));
/// After this long without a word from a coordinator, a worker does not count as ready.
const COORDINATOR_SILENCE: Duration = Duration::from_secs(3);
/// How often a worker looks whether it still has the same store, and how long a hello waits for that.
const STORE_CHECK: Duration = Duration::from_secs(1);

struct Worker {
    endpoint: Endpoint,
    runtime: Handle,
    mesh: Mesh,
    fetch_address: SocketAddr,
    capacity: Capacity,
    memory: Arc<Memory>,
    stored: StoredPlanes,
    scratch: Scratch,
    siblings: Siblings,
    links: Links,
    monitor: Monitor,
    stopwatch: Stopwatch,
    host: Mutex<Host>,
    checkpoints: checkpoint::Checkpoints,
    traffic: Mutex<Traffic>,
    holdings: Mutex<Holdings>,
    resources: Arc<Resources>,
    reports: Reports,
    /// Notified whenever an attempt is added.
    started: Notify,
}

#[derive(Default)]
struct Holdings {
    /// Under the same lock as the attempts, so that no news falls between a hello and what follows it.
    coordinator: Option<Outbox>,
    last_heard: Option<Instant>,
    /// What the store had when it last answered.
    store: StoreToken,
    /// The party's other workers.
    siblings: Vec<Neighbour>,
    jobs: HashMap<JobId, Arc<OpenJob>>,
    /// Whether `jobs` has any, for the heartbeat.
    has_jobs: watch::Sender<bool>,
    /// A job's may come before its plan.
    priorities: Vec<Priority>,
    permits: Permits,
    attempts: HashMap<(JobId, AttemptName), Arc<Attempt>>,
    /// The failed proofs that no coordinator has stored yet.
    alarms: HashMap<JobId, String>,
}

/// Runs a worker until it is drained.
pub async fn run(config: &Config, own: &WorkerConfig, monitor: &Monitor) -> Result<(), NodeError> {
    let endpoint = config.endpoint()?;
    let (gates, gate_address) = trefoil_node::listen(SocketAddr::new(own.host, own.gate_port))?;
    let (fetches, fetch_address) = trefoil_node::listen(SocketAddr::new(own.host, own.fetch_port))?;
    let mesh = Mesh::start(&endpoint, gates, gate_address, own.cores)?;
    let memory_bytes = own.memory_mib.saturating_mul(1 << 20);
    // A very small worker runs one attempt at a time, and few of its connections ever carry much.
    let memory_bytes = memory_bytes - mesh.memory_bytes().min(memory_bytes / 16);
    let (reports, mut reported) = mpsc::unbounded_channel();
    let scratch = Scratch::open(&config.store)?;
    let memory = Memory::new(memory_bytes, scratch.is_remote());
    let worker = Arc::new(Worker {
        runtime: Handle::current(),
        mesh,
        fetch_address,
        capacity: Capacity {
            cores: own.cores.try_into().unwrap_or(u32::MAX),
            memory_bytes: memory.for_attempts_bytes(),
            link_mbit: own.link_mbit,
        },
        stored: StoredPlanes::open(&config.store, &endpoint, memory.clone())?,
        memory,
        siblings: Siblings::new(&endpoint),
        links: Links::new(endpoint.party(), trefoil_store::server_address(&config.store)),
        monitor: monitor.clone(),
        stopwatch: Stopwatch::new(),
        host: Mutex::default(),
        checkpoints: checkpoint::Checkpoints::open(&config.store)?,
        traffic: Mutex::default(),
        holdings: Mutex::default(),
        resources: Resources::new(own.cores, own.link_mbit),
        reports: Reports(reports),
        started: Notify::new(),
        scratch,
        endpoint,
    });
    tracing::info!(%gate_address, %fetch_address, "worker started");
    let _stop = StopAttempts(worker.clone());
    let _watching = worker.start_watching_links().map_err(WireError::from)?;
    let fetches = trefoil_node::asynchronous(fetches)?;
    let record = async {
        while let Some(report) = reported.recv().await {
            match report {
                Report::State(attempt, state) => worker.record(&attempt, state),
                Report::NoGuess(account) => worker.holdings.lock().tell(WorkerEvent::NoGuess(account)),
            }
        }
    };
    let commands = async {
        // No gate is sent before it is known which keys are revoked.
        let (endpoint, party) = (&worker.endpoint, worker.endpoint.party());
        endpoint.learn_revocations(party).await;
        tokio::join!(
            worker.take_commands(),
            worker.keep_checking_store(),
            endpoint.keep_learning_revocations([party])
        )
    };
    let fetches = fetch::serve(&worker, fetches);
    let work = async {
        tokio::join!(commands, worker.forget_when_orphaned(), worker.keep_reporting(), record, fetches)
    };
    tokio::select! {
        _ = work => {}
        () = monitor.drain_by(worker.finish()) => {}
    }
    Ok(())
}

/// Takes no lock that an attempt does, and so says only that the process runs: attempts that are stuck show by being late.
async fn beat(coordinator: Sender, mut has_jobs: watch::Receiver<bool>) {
    loop {
        tokio::time::sleep(HEARTBEAT).await;
        _ = tokio::time::timeout(IDLE_HEARTBEAT - HEARTBEAT, has_jobs.wait_for(|&has| has)).await;
        coordinator.post(&WorkerEvent::Heartbeat);
    }
}

/// Ends the attempts' threads when the worker's future is dropped.
struct StopAttempts(Arc<Worker>);

impl Drop for StopAttempts {
    fn drop(&mut self) {
        let mut holdings = self.0.holdings.lock();
        holdings.coordinator = None;
        holdings.end(|_| true);
    }
}

impl Holdings {
    /// Lets go of the unpacked plans of jobs that have stopped running. A job stays open for as long as its client does.
    fn pack_stopped_jobs(&mut self, before: &[Priority]) {
        for stopped in before.iter().filter(|old| self.priorities.iter().all(|new| new.job != old.job)) {
            if let Some(open) = self.jobs.get_mut(&stopped.job) {
                *open = open.closed_again();
            }
        }
    }

    fn end(&mut self, which: impl Fn(&JobId) -> bool) {
        self.jobs.retain(|job, _| !which(job));
        self.permits.end(&which);
        self.has_jobs.send_replace(!self.jobs.is_empty());
        self.attempts.extract_if(|(job, _), _| which(job)).for_each(|(_, attempt)| attempt.cancel());
    }

    fn apply_priorities(&self) {
        for priority in &self.priorities {
            self.jobs.get(&priority.job).inspect(|job| job.share.set_priority(priority));
        }
    }

    fn tell(&self, event: WorkerEvent) {
        if let Some(coordinator) = &self.coordinator {
            coordinator.post(event);
        }
    }
}

impl Worker {
    async fn take_commands(self: &Arc<Self>) {
        let mut reconnecting = ReconnectingClient::new(&self.endpoint, self.endpoint.party(), Service::Work);
        let mut heartbeat = JoinSet::new();
        loop {
            match reconnecting.next_patiently().await {
                ConnectionEvent::Connected(coordinator) => {
                    _ = tokio::time::timeout(STORE_CHECK, self.check_store()).await;
                    self.introduce(coordinator.clone());
                    heartbeat.shutdown().await;
                    let has_jobs = self.holdings.lock().has_jobs.subscribe();
                    heartbeat.spawn(vital::task(beat(coordinator, has_jobs)));
                }
                ConnectionEvent::Message(command) => {
                    self.apply(command);
                    self.memory.wake_waiting();
                }
            }
        }
    }

    async fn keep_checking_store(&self) {
        loop {
            tokio::time::sleep(STORE_CHECK).await;
            self.check_store().await;
        }
    }

    /// A worker whose store has been unmounted or replaced must be let in again.
    async fn check_store(&self) {
        let Ok(token) = self.scratch.token().await else { return };
        let mut holdings = self.holdings.lock();
        if std::mem::replace(&mut holdings.store, token) != token {
            holdings.coordinator.take().inspect(Outbox::close);
        }
    }

    async fn keep_reporting(&self) {
        loop {
            self.report_condition();
            self.report_moves();
            tokio::time::sleep(monitor::PERIOD).await;
        }
    }

    fn report_moves(&self) {
        let holdings = self.holdings.lock();
        let moving = holdings.attempts.values().filter(|attempt| attempt.is_moving());
        let jobs: HashSet<JobId> = moving.map(|attempt| attempt.job).collect();
        jobs.into_iter().for_each(|job| holdings.tell(WorkerEvent::Moving(job)));
    }

    fn report_condition(&self) {
        let is_busy = self.traffic.lock().note(traffic::machine_bytes(), std::time::Instant::now());
        let served_percent = self.host.lock().served_percent();
        let (pace, holdings) = (self.stopwatch.pace(), self.holdings.lock());
        let link_is_busy = is_busy && !holdings.attempts.is_empty();
        let draining = self.monitor.is_draining();
        holdings.tell(WorkerEvent::Condition { draining, pace, link_is_busy, served_percent });
        let has_coordinator =
            holdings.last_heard.is_some_and(|heard| heard.elapsed() < stretched(COORDINATOR_SILENCE));
        let (has_store, attempts) = (self.links.has_store(), holdings.attempts.len());
        self.monitor.note(Condition::Working { has_coordinator, has_store, attempts, pace });
    }

    /// Asks for no more attempts, and waits until those that it has are done and their outputs read. One that is
    /// placed at the last moment is lost as in a crash, and runs again elsewhere.
    async fn finish(&self) {
        self.report_condition();
        loop {
            tokio::time::sleep(monitor::PERIOD).await;
            if !self.holdings.lock().attempts.values().any(|attempt| attempt.would_be_missed()) {
                return;
            }
        }
    }

    async fn forget_when_orphaned(&self) {
        loop {
            tokio::time::sleep(ORPHANED / 32).await;
            let mut holdings = self.holdings.lock();
            if holdings.last_heard.take_if(|heard| heard.elapsed() > ORPHANED).is_some() {
                holdings.end(|_| true);
                holdings.coordinator.take().inspect(Outbox::close);
            }
        }
    }

    /// Results follow the hello one by one, since together they may not fit in a message.
    fn introduce(&self, coordinator: Sender) {
        let (mut holdings, coordinator) = (self.holdings.lock(), Outbox::new(coordinator));
        let (mut attempts, mut results) = (Vec::new(), Vec::new());
        let is_result = |delivery: &Delivery| matches!(delivery, Delivery::Shares(_));
        for held in holdings.attempts.values() {
            let mut state = held.state();
            if matches!(&state, AttemptState::Settled(it) if it.deliveries.iter().any(is_result)) {
                results.push(held.event(state));
                state = AttemptState::Going(Progress::Computed);
            }
            attempts.push((held.job, held.placement.clone(), state));
        }
        coordinator.post(WorkerEvent::Hello(Hello {
            id: self.mesh.address(),
            fetch_address: self.fetch_address,
            capacity: self.capacity,
            draining: self.monitor.is_draining(),
            store: holdings.store,
            jobs: holdings.jobs.keys().copied().collect(),
            attempts,
        }));
        coordinator.post(WorkerEvent::Links(self.links.impaired()));
        holdings.alarms.iter().for_each(|(&job, why)| coordinator.post(WorkerEvent::Alarm(job, why.clone())));
        results.into_iter().for_each(|result| coordinator.post(result));
        let saved = holdings.attempts.iter().filter(|(_, attempt)| attempt.is_saved());
        saved.for_each(|(&(job, name), _)| coordinator.post(WorkerEvent::Saved(job, name, true)));
        holdings.coordinator = Some(coordinator);
    }

    fn apply(self: &Arc<Self>, command: Command) {
        let mut holdings = self.holdings.lock();
        holdings.last_heard = Some(Instant::now());
        match command {
            Command::Heartbeat { links_are_busy, disk_is_behind } => {
                self.links.set_busy(links_are_busy);
                self.checkpoints.set_pacing(disk_is_behind);
            }
            Command::Job(job, parcel) => {
                let share = Arc::new(JobShare::new(&self.resources));
                let plan = OpenJob::new(job, parcel, share);
                holdings.jobs.insert(job, plan.clone());
                holdings.has_jobs.send_replace(true);
                holdings.apply_priorities();
                // It is decoded while the parties agree to start.
                let worker = self.clone();
                tokio::spawn(async move { _ = plan.get(&worker).await });
            }
            Command::Start(job, assignment) => {
                let Some(plan) = holdings.jobs.get(&job).cloned() else { return };
                let attempt = Arc::new(Attempt::new(
                    job,
                    assignment.placement.clone(),
                    self.memory.line_up(),
                    holdings.permits.of(job),
                ));
                holdings.attempts.insert((job, assignment.placement.name), attempt.clone());
                drop(holdings);
                self.started.notify_waiters();
                attempt::spawn(self.clone(), attempt, plan, assignment);
            }
            Command::Drop(job, name) => {
                if let Some(attempt) = holdings.attempts.remove(&(job, name)) {
                    attempt.cancel();
                    // For the count of wasted bytes.
                    holdings.tell(attempt.event(AttemptState::Failed(Fault::broken("dropped"))));
                }
            }
            Command::Save(job, name) => _ = tokio::spawn(checkpoint::save(self.clone(), job, name)),
            Command::Evict(job, name) => _ = holdings.attempts.remove(&(job, name)),
            Command::Prioritise(priorities) => {
                let before = std::mem::replace(&mut holdings.priorities, priorities);
                holdings.pack_stopped_jobs(&before);
                holdings.apply_priorities();
            }
            Command::Forget(sibling) => self.siblings.forget(sibling),
            Command::Neighbours(mut all) => {
                let parties = &self.endpoint.network().parties;
                let may_be_dialled = |other: &Neighbour| {
                    other.party == self.endpoint.party()
                        || parties[other.party].may_have_worker_at(other.address.ip())
                };
                all.retain(|other| other.id != self.mesh.address() && may_be_dialled(other));
                self.links.set_neighbours(all.iter().copied());
                all.retain(|other| other.party == self.endpoint.party());
                holdings.siblings = all;
            }
            Command::AlarmStored(job) => _ = holdings.alarms.remove(&job),
            Command::Check { number, object, keep } => {
                // A folder's files are in the kernel's cache, or soon read.
                let (worker, keep) = (self.clone(), keep && self.scratch.is_remote());
                tokio::spawn(async move {
                    let size = worker.stored.check(object, keep).await;
                    worker.holdings.lock().tell(WorkerEvent::Checked(number, size));
                });
            }
            Command::Timelines(newest) => self.stored.forget_replaced(&newest),
            Command::Permit(permit, jobs) => holdings.permits.grant(permit, jobs),
            Command::End(job) => holdings.end(|other| *other == job),
        }
    }

    /// Records an attempt's new state, and tells the coordinator.
    fn record(&self, attempt: &Attempt, state: AttemptState) {
        self.stored.give_way();
        if !matches!(state, AttemptState::Going(_)) {
            self.memory.leave_line(attempt.place);
        }
        let mut holdings = self.holdings.lock();
        let key = (attempt.job, attempt.placement.name);
        let held = holdings.attempts.get(&key).is_some_and(|held| std::ptr::eq(&**held, attempt));
        // A failed proof counts even if the scheduler has dropped the attempt, which a cheat would do.
        if let AttemptState::Failed(Fault::Tampered(why)) = &state {
            tracing::error!(job = ?attempt.job, why, "ALARM: tampering detected");
            holdings.alarms.insert(attempt.job, why.clone());
            holdings.tell(WorkerEvent::Alarm(attempt.job, why.clone()));
        } else if held {
            holdings.tell(attempt.event(state.clone()));
        }
        if held && !attempt.placement.stays_in_memory() && matches!(state, AttemptState::Settled(_)) {
            holdings.attempts.remove(&key);
        }
        attempt.set_state(state);
    }
}
