//! All that a coordinator knows of its workers and its jobs. It is rebuilt from the workers after a restart.

mod cuts;

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{oneshot, watch};
use trefoil_protocol::job::{Class, JobError, JobId, JobSpec, Plan};
use trefoil_protocol::links::{ImpairedLink, Impairment, Neighbour, Target};
use trefoil_protocol::parcel::Parcel;
use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_protocol::schedule::{
    AttemptName, Member, Opened, Placement, Priority, Progress, Report, SchedulerCommand, StoreRoom, WorkerId,
};
use trefoil_protocol::status::{Pace, Status, WorkerStatus};
use trefoil_protocol::work::{AttemptState, Command, Fault, Hello, WorkerEvent};
use trefoil_store::{ObjectId, Permit, Scratch};
use trefoil_wire::reconnecting::COORDINATOR_HEARTBEAT;
use trefoil_wire::{Party, Sender, stretched};
use trefoil_worker::checkpoint::Record;

use super::Prepared;
use super::accounts::Accounts;
use super::alarms::Alarms;
use super::availability::Availability;
use super::checks::{Chunk, Homes};
use super::crashes::Crashes;
use super::folders::JobFolders;
use super::job::{Job, LINGER, View};
use super::suspicion::{Signs, Suspicion, Verdict};

const SCHEDULER_SILENCE: Duration = Duration::from_secs(1);
/// How often it is looked whether jobs get on.
const REVIEW_PERIOD: Duration = Duration::from_millis(250);
/// A worker that has failed so many attempts by itself gets no work that another can do, until it has failed none for
/// [`PROBATION`]. Nor does one that joins while [`Crashes`] are frequent.
const FAILING_AFTER: u32 = 3;
const PROBATION: Duration = Duration::from_secs(30);
/// For how long it is told why a job was given up, unless another of its kind has finished.
const OBSTACLE_STANDS: Duration = Duration::from_secs(60);
/// A status names a worker that has gone for this long, unless another has come from its machine.
const MISSED_FOR: Duration = Duration::from_secs(3600);
/// For so long after a log has waited for the disk, workers write no faster than that does.
const PACING_LASTS: Duration = Duration::from_secs(30);
/// More than there can be jobs.
const MAX_PRIORITIES: usize = 4096;

struct Session {
    number: u64,
    member: Member,
    fetch_address: SocketAddr,
    sender: Sender,
    joined: Instant,
    suspicion: Suspicion,
    pace: Pace,
    /// As the scheduler was last told.
    served_percent: u8,
    link_is_busy: bool,
    impaired_links: Vec<ImpairedLink>,
    /// How many attempts it has lately failed by itself, and when it last did.
    failures: Option<(u32, Instant)>,
    /// Who waits for each of its checks of stored objects.
    checks: HashMap<u64, oneshot::Sender<Option<usize>>>,
    /// When it last kept a check waiting in vain.
    stalled_check: Option<Instant>,
}

impl Session {
    fn is_failing(&self) -> bool {
        self.failures.is_some_and(|(count, _)| count >= FAILING_AFTER)
    }

    fn lacks_store(&self) -> bool {
        self.impaired_links.contains(&ImpairedLink { to: Target::Store, impairment: Impairment::Dead })
    }

    fn takes_checks(&self) -> bool {
        let (member, has_stalled) =
            (self.offer(), self.stalled_check.is_some_and(|it| it.elapsed() < PROBATION));
        !(member.suspected || member.draining || self.lacks_store() || has_stalled)
    }

    /// As the scheduler is to see it.
    fn offer(&self) -> Member {
        Member { draining: self.member.draining || self.is_failing(), ..self.member }
    }
}

/// What workers have of a job that this coordinator has not been asked to run, or not yet.
struct Orphan {
    since: Instant,
    /// Since when the job could have been asked for. It cannot while a party is away.
    unclaimed_since: Instant,
    attempts: HashMap<AttemptName, (Placement, AttemptState)>,
}

pub struct JobTable {
    pub(super) accounts: Accounts,
    pub(super) folders: JobFolders,
    pub(super) permit: Permit,
    party: Party,
    scratch: Scratch,
    workers: HashMap<WorkerId, Session>,
    sessions: u64,
    crashes: Crashes,
    homes: Homes,
    jobs: HashMap<JobId, Job>,
    orphans: HashMap<JobId, Orphan>,
    pub(super) alarms: Alarms,
    /// Why the last query, and the last background job, was given up for making no progress; and when.
    given_up: [Option<(String, Instant)>; 2],
    /// The most that one task may need, on any worker that this coordinator has known, or that the last one lately had.
    pub(super) max_task_bytes: Option<u64>,
    scheduler: Option<Sender>,
    /// As the workers were last told.
    priorities: Vec<Priority>,
    store_room: StoreRoom,
    /// When the scheduler last said that all three parties are there.
    last_ready: Option<Instant>,
    last_review: Instant,
    last_heartbeat: Instant,
    /// What the workers were last told of each other, and of the other parties' workers.
    neighbours: Vec<Neighbour>,
    /// The workers that left without being drained, and when; the oldest first.
    lost_workers: VecDeque<(SocketAddr, Instant)>,
    /// Whether the coordinator, or every worker, gets no answer from the store.
    pub(super) lacks_store: bool,
    availability: Availability,
    /// When the catalog or the audit log was last seen to wait for a write.
    pub(super) disk_was_behind: Option<Instant>,
}

/// Jobs.
impl JobTable {
    pub fn new(party: Party, scratch: Scratch) -> Self {
        let (workers, sessions, jobs, orphans, alarms, scheduler, last_ready) = Default::default();
        let now = Instant::now();
        Self {
            accounts: Accounts::default(),
            folders: JobFolders::default(),
            permit: Permit::default(),
            party,
            scratch,
            workers,
            sessions,
            crashes: Crashes::default(),
            homes: Homes::default(),
            jobs,
            orphans,
            alarms,
            given_up: [None, None],
            max_task_bytes: None,
            last_review: now,
            scheduler,
            priorities: Vec::new(),
            store_room: StoreRoom::default(),
            last_ready,
            last_heartbeat: now,
            neighbours: Vec::new(),
            lost_workers: VecDeque::new(),
            lacks_store: false,
            availability: Availability::new(now),
            disk_was_behind: None,
        }
    }

    pub fn open(
        &mut self,
        prepared: &Prepared,
        parcel: Parcel,
        records: Vec<Record>,
    ) -> Result<watch::Receiver<View>, JobError> {
        let id = prepared.id;
        if let Some(why) = self.alarms.bar_on(id) {
            return Err(JobError::Tampered(why));
        }
        if let Some(job) = self.jobs.get(&id) {
            return Ok(job.view.subscribe());
        }
        let capacities = self.workers.values().map(|session| session.member.capacity);
        // A large worker that is away may come back, so that is no reason to refuse the job for good.
        prepared.check_size(self.max_task_bytes.unwrap_or(u64::MAX))?;
        // Nor is a job that has begun refused for the memory of workers that are yet to return.
        let has_begun =
            !records.is_empty() || self.orphans.get(&id).is_some_and(|it| !it.attempts.is_empty());
        if !has_begun && !self.workers.is_empty() {
            prepared.check_room(trefoil_scheduler::memory_for_outputs(capacities), self.store_room)?;
        }
        let mut job = Job::new(prepared, parcel);
        job.has_scratch |= self.folders.of(id).spare();
        let brought = self.orphans.remove(&id).into_iter().flat_map(|orphan| orphan.attempts.into_values());
        let recovered =
            records.into_iter().map(|record| (record.placement, AttemptState::Settled(record.settlement)));
        // The workers know best what is in their memory too.
        recovered.chain(brought).for_each(|(placement, state)| job.record(placement, state));
        tracing::info!(job = ?id, class = ?job.plan.spec.class, tasks = job.plan.summary.tasks.len(), plan_bytes = prepared.compressed.len(), resumed = job.attempts.len(), "opened");
        self.report(Report::Opened(job.opened(id)));
        // A small query's plan is unpacked while the parties agree to start. Others go only to the workers that get
        // a task, which the scheduler puts off until there is room for the plan.
        if !job.is_background() && job.plan.summary.has_small_plan() {
            job.told = self.workers.keys().copied().collect();
            self.command_all(&Command::Job(id, job.parcel.clone()));
        }
        let view = self.jobs.entry(id).or_insert(job).view.subscribe();
        self.grant_permit();
        Ok(view)
    }

    /// Tells the workers the permit, and which jobs have it. One that has ended is left with an earlier one.
    pub(super) fn grant_permit(&self) {
        let running = self.jobs.iter().filter(|(_, job)| job.is_running());
        self.command_all(&Command::Permit(self.permit, running.map(|(&id, _)| id).collect()));
    }

    pub(super) fn close(&mut self, id: JobId, error: Option<JobError>) {
        let Some(job) = self.jobs.remove(&id) else { return };
        if let Some(error) = error {
            tracing::warn!(job = ?id, %error, "failed");
            job.view.send_modify(|view| view.ended = Some(Err(error)));
        }
        self.report(Report::Closed(id));
        self.command_all(&Command::End(id));
        if job.has_scratch {
            let scratch = self.scratch.clone();
            // What cannot be deleted now is swept later.
            self.folders.of(id).delete(async move { _ = scratch.delete_job(&id.to_string()).await });
        }
    }

    fn raise_alarm(&mut self, id: JobId, why: String) {
        self.alarms.raise(id, &why);
        self.close(id, Some(JobError::Tampered(why)));
    }

    pub(super) fn confirm_alarm(&self, id: JobId) {
        self.command_all(&Command::AlarmStored(id));
    }

    pub fn end_jobs(&mut self, is_over: impl Fn(&JobSpec) -> bool) {
        let is_over = |job: &Job| is_over(&job.plan.spec);
        let over: Vec<JobId> = self.jobs.iter().filter(|(_, job)| is_over(job)).map(|(&id, _)| id).collect();
        for id in over {
            let is_running = self.jobs[&id].view.borrow().ended.is_none();
            self.close(id, is_running.then(|| JobError::Unavailable("the merge is no longer wanted".into())));
        }
    }

    /// What the checkpoints of running jobs take in the store.
    pub fn checkpoint_bytes(&self) -> u64 {
        self.jobs.values().filter(|job| job.is_running()).map(Job::checkpoint_bytes).sum()
    }

    /// Takes note of the room for checkpoints.
    pub fn set_store_room(&mut self, room: StoreRoom) {
        if std::mem::replace(&mut self.store_room, room) != room {
            self.report(Report::Store(room));
        }
    }

    pub fn detach(&mut self, id: JobId) {
        self.jobs.entry(id).and_modify(|job| job.is_detached = true);
    }

    /// See [`super::Jobs::note_asked`].
    pub fn note_asked(&mut self, id: JobId, arrived: Instant, is_taken_over: bool) {
        if let Some(job) = self.jobs.get_mut(&id) {
            job.began = job.began.min(arrived);
            job.note(|view| view.is_patient |= is_taken_over);
        }
    }

    pub fn gets_on(&self, id: JobId) -> bool {
        self.jobs.get(&id).is_some_and(Job::gets_on)
    }

    pub fn can_run_jobs(&self) -> bool {
        self.last_ready.is_some() && !self.lacks_store
    }

    pub fn plan(&self, id: JobId) -> Option<Arc<Plan>> {
        self.jobs.get(&id).map(|job| job.plan.clone())
    }

    #[cfg(test)]
    pub fn sessions_begun_and_open(&self) -> (u64, usize) {
        (self.sessions, self.workers.len())
    }

    #[cfg(test)]
    pub fn has_starving_job(&self) -> bool {
        self.jobs.values().any(|job| job.is_starving)
    }

    #[cfg(test)]
    pub fn pretend_a_merge_is_given_up(&mut self, why: &str) {
        self.given_up[1] = Some((why.to_owned(), Instant::now()));
    }

    #[cfg(test)]
    pub fn last_fault(&self, job: JobId) -> Option<String> {
        self.jobs.get(&job)?.last_fault.clone()
    }

    pub fn worker_ids(&self) -> BTreeSet<WorkerId> {
        self.workers.keys().copied().collect()
    }

    /// The most that one task may need on the workers that are there now.
    pub fn largest_worker(&self) -> Option<u64> {
        self.workers.values().map(|session| session.member.capacity.max_task_bytes()).max()
    }

    pub fn needs_files(&self, name: &str) -> bool {
        self.jobs.iter().any(|(id, job)| job.needs_files() && id.to_string() == name)
    }

    pub fn plans_with_files(&self) -> Vec<(JobId, Arc<Plan>)> {
        let jobs = self.jobs.iter().filter(|(_, job)| job.needs_files());
        jobs.map(|(&id, job)| (id, job.plan.clone())).collect()
    }

    /// Of those that are open, or that workers still have.
    pub fn job_names(&self) -> HashSet<String> {
        self.jobs.keys().chain(self.orphans.keys()).map(JobId::to_string).collect()
    }

    pub fn status(&self) -> Status {
        let asked_for = || self.jobs.values().filter(|job| job.plan.spec.class != Class::SELF_TEST);
        let running = || asked_for().filter(|job| job.is_running());
        let going = running()
            .flat_map(|job| job.attempts.values())
            .filter(|e| matches!(e.state, AttemptState::Going(_)));
        let mut attempts = HashMap::<WorkerId, usize>::new();
        going.for_each(|entry| *attempts.entry(entry.placement.workers[self.party]).or_default() += 1);
        let worker = |session @ Session { member, pace, impaired_links, .. }: &Session| WorkerStatus {
            address: member.id.socket,
            run: member.id.run,
            impaired_links: impaired_links.clone(),
            cores: member.capacity.cores as usize,
            suspected: member.suspected,
            draining: member.draining,
            failing: session.is_failing(),
            pace: *pace,
            attempts: attempts.get(&member.id).copied().unwrap_or(0),
        };
        let mut workers: Vec<_> = self.workers.values().map(worker).collect();
        workers.sort_by_key(|worker| worker.address);
        Status {
            ready: self.last_ready.is_some(),
            workers,
            lost_workers: self.lost_workers.iter().map(|(address, _)| *address).collect(),
            queries: running().filter(|job| !job.is_background()).count(),
            background_jobs: running().filter(|job| job.is_background()).count(),
            obstacles: [false, true]
                .into_iter()
                .filter_map(|is_background| self.obstacle(is_background, OBSTACLE_STANDS))
                .collect(),
            alarms: self.alarms.standing(),
            ..Status::default()
        }
    }

    /// Why a query, or a background job, does not get on or has been given up lately, and at most `max_age` ago.
    pub fn obstacle(&self, is_background: bool, max_age: Duration) -> Option<String> {
        let mut of_kind =
            self.jobs.values().filter(|job| job.is_background() == is_background && job.is_running());
        let given_up = self.given_up[usize::from(is_background)].as_ref();
        let given_up = given_up
            .filter(|(_, when)| when.elapsed() < max_age.min(OBSTACLE_STANDS))
            .map(|(why, _)| why.clone());
        of_kind.find(|job| job.stagnation.is_notable()).map(Job::obstacle).or(given_up)
    }

    /// Tells the scheduler which jobs wait for the store, and gives up those that get nowhere.
    pub(super) fn review_jobs(&mut self, now: Instant) {
        // After a pause of this process, only a little of it counts.
        let time = (now - std::mem::replace(&mut self.last_review, now)).min(4 * REVIEW_PERIOD);
        let (mut reports, mut stagnant) = (Vec::new(), Vec::new());
        let is_idle = !self.jobs.values().any(|job| {
            job.plan.spec.class != Class::SELF_TEST
                && (job.has_running_attempts() || job.is_saving() || job.cut_wait.lasts())
        });
        for (&id, job) in &mut self.jobs {
            job.cut_wait.pass(time);
            job.has_missed_store &= self.lacks_store;
            let is_starving = self.lacks_store && job.needs_store(now);
            if std::mem::replace(&mut job.is_starving, is_starving) != is_starving {
                reports.push(Report::Starving(id, is_starving));
            }
            job.note_age(now);
            if job.stagnates(time, is_idle) {
                let detail =
                    job.last_fault.as_ref().map_or(String::new(), |fault| format!(" (last: {fault})"));
                stagnant.push((id, JobError::Unavailable(job.obstacle() + &detail)));
                self.given_up[usize::from(job.is_background())] = Some((job.obstacle(), now));
            }
        }
        reports.into_iter().for_each(|report| self.report(report));
        stagnant.into_iter().for_each(|(id, error)| self.close(id, Some(error)));
    }

    /// Sends heartbeats, and acts on all that has taken too long.
    pub fn tick(&mut self) {
        let now = Instant::now();
        let links_are_busy = self.workers.values().any(|session| session.link_is_busy);
        if now - self.last_heartbeat >= COORDINATOR_HEARTBEAT {
            self.last_heartbeat = now;
            self.report(Report::Heartbeat);
            let disk_is_behind = self.disk_was_behind.is_some_and(|at| now - at < PACING_LASTS);
            self.command_all(&Command::Heartbeat { links_are_busy, disk_is_behind });
        }
        self.watch_workers(links_are_busy, now);
        self.lost_workers.pop_front_if(|(_, since)| now - *since > MISSED_FOR);
        if self.last_ready.is_some_and(|when| now - when > stretched(SCHEDULER_SILENCE)) {
            self.mark_active(None);
        }

        if now - self.last_review >= REVIEW_PERIOD {
            self.review_jobs(now);
        }
        let abandoned = self.jobs.iter_mut().filter_map(|(&id, job)| job.is_abandoned(now).then_some(id));
        abandoned.collect::<Vec<_>>().into_iter().for_each(|id| self.close(id, None));
        if self.last_ready.is_none() || self.lacks_store {
            self.availability.note_outage(now);
            let waiting = self.orphans.values_mut().filter(|orphan| now - orphan.since < MAX_OUTAGE);
            waiting.for_each(|orphan| orphan.unclaimed_since = now);
        }
        let is_overdue = |job: &Job| job.has_waited_too_long(now, &self.availability);
        let stalled = self.jobs.iter().filter_map(|(&id, job)| is_overdue(job).then_some(id));
        for id in stalled.collect::<Vec<_>>() {
            let why = match (self.workers.is_empty(), self.last_ready) {
                (true, _) => "it has no worker",
                _ if self.lacks_store => "its store does not answer",
                (false, None) => "a party is down, cut off or without workers; `trefoil status` says which",
                (false, Some(_)) => "another party was not given the same job, or lacks its store",
            };
            self.close(id, Some(JobError::Unavailable(why.into())));
        }
        for (id, _) in
            self.orphans.extract_if(|_, orphan| now - orphan.unclaimed_since > LINGER).collect::<Vec<_>>()
        {
            self.command_all(&Command::End(id));
        }
    }
}

/// The scheduler, which may belong to a corrupt party.
impl JobTable {
    pub fn introduce(&mut self, scheduler: Sender) {
        let members = self.workers.values().map(Session::offer).collect();
        scheduler.post(&Report::Hello {
            members,
            jobs: self.jobs.iter().map(|(&id, job)| job.opened(id)).collect(),
        });
        for (&id, session) in &self.workers {
            scheduler.post(&Report::Links(id, session.impaired_links.clone()));
            scheduler.post(&Report::Served(id, session.served_percent));
        }
        for (&id, _) in self.jobs.iter().filter(|(_, job)| job.is_starving) {
            scheduler.post(&Report::Starving(id, true));
        }
        self.jobs.iter().for_each(|(&id, job)| scheduler.post(&Report::Age(id, job.began.elapsed())));
        scheduler.post(&Report::Store(self.store_room));
        self.scheduler = Some(scheduler);
    }

    fn report(&self, report: Report) {
        if let Some(scheduler) = &self.scheduler {
            scheduler.post(&report);
        }
    }

    pub fn apply(&mut self, commands: Vec<SchedulerCommand>) {
        for order in commands {
            match order {
                SchedulerCommand::Heartbeat { active, sent_at } => {
                    self.report(Report::Echo(sent_at));
                    self.mark_active(active);
                }
                SchedulerCommand::StoreIsDown => self.availability.note_outage(Instant::now()),
                SchedulerCommand::Prioritise(priorities) => self.prioritise(priorities),
                SchedulerCommand::Place(id, placement) => self.place(id, placement),
                SchedulerCommand::Drop(id, name) => self.drop_attempt(id, name),
                SchedulerCommand::Save(id, name) => self.save(id, name),
                SchedulerCommand::CutGetsOn(id) => {
                    _ = self.jobs.entry(id).and_modify(|job| job.cut_wait.note_write())
                }
                SchedulerCommand::Evict(id, name) => self.evict(id, name),
                SchedulerCommand::Finish(id, winners) => {
                    let Some(job) = self.jobs.get(&id) else { continue };
                    let Some(outcome) = job.outcome(&winners) else { continue };
                    tracing::info!(job = ?id, traffic = ?outcome.traffic, "finished");
                    job.view.send_modify(|view| view.ended = Some(Ok(outcome)));
                    if job.plan.spec.class != Class::SELF_TEST {
                        self.given_up[usize::from(job.is_background())] = None;
                    }
                }
            }
        }
    }

    /// Tells each waiting query its place in the queue, and the workers of the jobs that run.
    fn prioritise(&mut self, mut priorities: Vec<Priority>) {
        priorities.truncate(MAX_PRIORITIES);
        for (ahead, priority) in priorities.iter().enumerate() {
            let Some(job) = self.jobs.get(&priority.job) else { continue };
            job.note(|view| view.queued = priority.waits_for.map(|wait| (ahead, wait)));
        }
        priorities.retain(|priority| priority.waits_for.is_none());
        if priorities != self.priorities {
            self.command_all(&Command::Prioritise(priorities.clone()));
            self.priorities = priorities;
        }
    }

    fn mark_active(&mut self, active: Option<Vec<JobId>>) {
        let now = Instant::now();
        self.last_ready = active.is_some().then_some(now);
        let active: HashSet<_> = active.into_iter().flatten().collect();
        for (id, job) in &mut self.jobs {
            let is_active = active.contains(id) && !job.is_starving;
            if is_active
                && job.stalled_since.is_some()
                && !job.is_background()
                && job.plan.spec.class != Class::SELF_TEST
            {
                self.availability.note_opening(now);
            }
            job.set_active(is_active, now);
        }
    }

    fn place(&mut self, id: JobId, placement: Placement) {
        let name = placement.name;
        let Some(job) = self.jobs.get_mut(&id) else { return };
        let own_worker = |placement: &Placement| self.workers.get(&placement.workers[self.party]);
        let holder = |placement: &Placement| own_worker(placement).map(|session| session.fetch_address);
        let (Some(session), Some(assignment)) = (own_worker(&placement), job.check(placement, holder)) else {
            return self.report(Report::Failed(id, name));
        };
        if job.plan.summary.stage_of(name.task).cost.working_bytes > session.member.capacity.max_task_bytes()
        {
            return self
                .close(id, Some(JobError::Unavailable("it has no worker that is large enough".into())));
        }
        if let Err(error) = job.count_try(name) {
            return self.close(id, Some(error));
        }
        if !self.accounts.charge(job.plan.spec.account) {
            self.alarms.raise(id, "so many attempts have failed that a party may be guessing at proofs");
            return self.close(id, Some(JobError::TooLarge("too many of its attempts have failed".into())));
        }
        job.record(assignment.placement.clone(), AttemptState::Going(Progress::Placed));
        self.homes.note(&job.plan, name.task, session.member.id);
        if job.told.insert(session.member.id) {
            session.sender.post(&Command::Job(id, job.parcel.clone()));
        }
        session.sender.post(&Command::Start(id, assignment));
    }

    fn drop_attempt(&mut self, id: JobId, name: AttemptName) {
        let Some(entry) = self.jobs.get_mut(&id).and_then(|job| job.attempts.remove(&name)) else { return };
        if let Some(session) = self.workers.get(&entry.placement.workers[self.party]) {
            session.sender.post(&Command::Drop(id, name));
        }
        if entry.placement.checkpoint {
            self.delete_checkpoint(id, name);
        }
    }

    fn fail_attempt(&mut self, id: JobId, name: AttemptName) {
        self.drop_attempt(id, name);
        self.report(Report::Failed(id, name));
    }
}

/// The party's own workers.
impl JobTable {
    pub(super) fn command_all(&self, command: &Command) {
        self.workers.values().for_each(|session| session.sender.post(command));
    }

    pub fn worker_count(&self) -> usize {
        self.workers.len()
    }

    /// See [`super::Jobs::check_object`]. `None` if no worker is fit for it.
    pub fn check_object(
        &mut self,
        object: ObjectId,
        chunk: Chunk,
        keep: bool,
    ) -> Option<(WorkerId, oneshot::Receiver<Option<usize>>)> {
        let fit = self.workers.values().filter(|it| it.takes_checks()).map(|it| it.member.id);
        let session = self.workers.get_mut(&self.homes.choose(chunk, fit.collect())?)?;
        // The number is random, since a worker may yet answer the last coordinator's checks.
        let (number, (sender, answer)) =
            (u64::from_le_bytes(trefoil_wire::random_bytes()), oneshot::channel());
        session.checks.retain(|_, waiting| !waiting.is_closed());
        session.checks.insert(number, sender);
        session.sender.post(&Command::Check { number, object, keep });
        Some((session.member.id, answer))
    }

    /// The worker gets no checks for [`PROBATION`]. Its link to the store may take connections, and yet carry nothing.
    pub fn note_stalled_check(&mut self, worker: WorkerId) {
        self.workers.entry(worker).and_modify(|session| session.stalled_check = Some(Instant::now()));
    }

    /// Tells the workers whose links to watch, given the other parties' `neighbours`. Returns where they take fetches.
    pub fn set_neighbours(&mut self, mut neighbours: Vec<Neighbour>, lacks_store: bool) -> Vec<SocketAddr> {
        let own = |(&id, session): (_, &Session)| Neighbour {
            party: self.party,
            id,
            address: session.fetch_address,
        };
        neighbours.extend(self.workers.iter().map(own));
        neighbours.sort_unstable();
        if neighbours != self.neighbours {
            self.command_all(&Command::Neighbours(neighbours.clone()));
            self.neighbours = neighbours;
        }
        self.lacks_store = lacks_store || self.workers.values().all(Session::lacks_store);
        self.workers.values().map(|session| session.fetch_address).collect()
    }

    /// Takes a worker in, and squares what it has with what it should have. Returns the session's number.
    pub fn welcome(&mut self, hello: Hello, sender: Sender) -> u64 {
        let now = Instant::now();
        let member =
            Member { id: hello.id, capacity: hello.capacity, suspected: false, draining: hello.draining };
        tracing::info!(worker = %hello.id.socket, attempts = hello.attempts.len(), "a worker joined");
        for (_, job) in self.jobs.iter_mut().filter(|(id, _)| !hello.jobs.contains(id)) {
            job.told.remove(&hello.id);
        }
        for &id in hello.jobs.iter().filter(|id| !self.jobs.contains_key(id)) {
            self.orphans.entry(id).or_insert_with(|| Orphan {
                since: now,
                unclaimed_since: now,
                attempts: HashMap::new(),
            });
        }
        let was_lost = self.lost_workers.iter().any(|(lost, _)| *lost == hello.id.socket);
        if let Some(place) = self.lost_workers.iter().position(|(lost, _)| lost.ip() == hello.id.socket.ip())
        {
            self.lost_workers.remove(place);
        }
        sender.post(&Command::Prioritise(self.priorities.clone()));
        self.sessions += 1;
        let session = Session {
            number: self.sessions,
            member,
            fetch_address: hello.fetch_address,
            sender,
            joined: now,
            suspicion: Suspicion::new(was_lost, now),
            pace: Pace::default(),
            served_percent: 100,
            link_is_busy: false,
            impaired_links: Vec::new(),
            failures: self.crashes.are_frequent(now).then_some((FAILING_AFTER, now)),
            checks: HashMap::new(),
            stalled_check: None,
        };
        self.max_task_bytes = self.max_task_bytes.max(Some(hello.capacity.max_task_bytes()));
        session.sender.post(&Command::Neighbours(self.neighbours.clone()));
        let offer = session.offer();
        self.workers.insert(member.id, session);
        self.grant_permit();
        self.reconcile(member.id, hello.attempts);
        // Last, since the scheduler takes all for lost that a member has not shown.
        self.report(Report::Member(offer));
        self.sessions
    }

    /// Fails the attempts that a worker has lost, and takes in those that it has.
    fn reconcile(&mut self, worker: WorkerId, attempts: Vec<(JobId, Placement, AttemptState)>) {
        let held: HashSet<_> = attempts.iter().map(|(id, placement, _)| (*id, placement.name)).collect();
        let expected =
            self.jobs.iter().flat_map(|(&id, job)| job.attempts.values().map(move |entry| (id, entry)));
        let lost = expected.filter(|(id, entry)| {
            let in_store = entry.placement.checkpoint && matches!(entry.state, AttemptState::Settled(_));
            entry.placement.workers[self.party] == worker
                && !in_store
                && !held.contains(&(*id, entry.placement.name))
        });
        for (id, name) in lost.map(|(id, entry)| (id, entry.placement.name)).collect::<Vec<_>>() {
            self.fail_attempt(id, name);
        }
        let mut brought = HashMap::<JobId, Vec<_>>::new();
        for (id, placement, state) in attempts {
            let name = placement.name;
            if let Some(job) = self.jobs.get_mut(&id).filter(|job| job.is_new(name))
                && let Some(progress) = state.progress()
            {
                // An earlier coordinator has started it. The scheduler drops it unless the other parties have it too.
                job.record(placement.clone(), state);
                brought.entry(id).or_default().push((placement, progress));
                continue;
            }
            if let Some(orphan) = self.orphans.get_mut(&id) {
                orphan.attempts.insert(name, (placement, AttemptState::Going(Progress::Placed)));
            }
            if !self.update(id, name, state) {
                self.workers[&worker].sender.post(&Command::Drop(id, name));
            }
        }
        brought
            .into_iter()
            .for_each(|(job, attempts)| self.report(Report::Brought(Opened { job, attempts })));
    }

    pub fn on_event(&mut self, worker: WorkerId, number: u64, event: WorkerEvent) {
        let Some(session) = self.workers.get_mut(&worker).filter(|session| session.number == number) else {
            return;
        };
        let before = session.offer();
        if let WorkerEvent::Attempt {
            state: AttemptState::Failed(Fault::Store(_) | Fault::Worker(_)), ..
        } = event
        {
            let count = session.failures.map_or(0, |(count, _)| count);
            session.failures = Some((count.saturating_add(1), Instant::now()));
        }
        session.failures.take_if(|(_, last)| last.elapsed() > PROBATION);
        if let WorkerEvent::Condition { draining, pace, link_is_busy, served_percent } = event {
            (session.member.draining, session.pace, session.link_is_busy) = (draining, pace, link_is_busy);
            if std::mem::replace(&mut session.served_percent, served_percent) != served_percent {
                self.scheduler.iter().for_each(|it| it.post(&Report::Served(worker, served_percent)));
            }
        }
        if let WorkerEvent::Checked(number, size) = event
            && let Some(waiting) = session.checks.remove(&number)
        {
            _ = waiting.send(size);
        }
        if let WorkerEvent::Links(links) = &event {
            session.impaired_links.clone_from(links);
            self.scheduler.iter().for_each(|scheduler| scheduler.post(&Report::Links(worker, links.clone())));
        }
        if std::mem::take(&mut session.member.suspected) {
            tracing::info!(worker = %worker.socket, "a suspected worker is back");
        }
        let member = session.offer();
        if before.suspected || member.draining != before.draining {
            self.report(Report::Member(member));
        }
        match event {
            WorkerEvent::Attempt { job: id, name, state, sent_bytes } => {
                self.jobs.entry(id).and_modify(|job| job.sent_bytes += sent_bytes);
                self.update(id, name, state);
            }
            WorkerEvent::Saved(id, name, is_stored) => self.note_saved(id, name, is_stored),
            WorkerEvent::Moving(id) => _ = self.jobs.entry(id).and_modify(|job| job.stagnation.note_move()),
            WorkerEvent::NoGuess(account) => self.accounts.refund(account),
            WorkerEvent::Alarm(id, why) => self.raise_alarm(id, why),
            WorkerEvent::Hello(_)
            | WorkerEvent::Heartbeat
            | WorkerEvent::Condition { .. }
            | WorkerEvent::Checked(..)
            | WorkerEvent::Links(_) => {}
        }
    }

    /// Acts on an attempt's new state. Returns whether the attempt is still wanted.
    fn update(&mut self, id: JobId, name: AttemptName, state: AttemptState) -> bool {
        if let AttemptState::Failed(Fault::Tampered(why)) = state {
            self.raise_alarm(id, why);
            return false;
        }
        if let Some(orphan) = self.orphans.get_mut(&id) {
            let placement = orphan.attempts.remove(&name).map(|(placement, _)| placement);
            let alive = placement.filter(|_| state.progress().is_some());
            return alive.map(|placement| orphan.attempts.insert(name, (placement, state))).is_some();
        }
        let Some(job) = self.jobs.get_mut(&id) else { return false };
        let Some(entry) = job.attempts.get(&name) else { return false };
        if let (AttemptState::Settled(_), AttemptState::Going(_)) = (&entry.state, &state) {
            // A hello leaves results out.
            return true;
        }
        if let Some(progress) = state.progress() {
            tracing::trace!(job = ?id, task = ?job.plan.summary.task(name.task), ?progress);
            job.record(entry.placement.clone(), state);
            self.report(Report::Progress(id, name, progress));
        } else if let AttemptState::Failed(fault) = state {
            tracing::info!(job = ?id, task = name.task, %fault, "an attempt failed");
            job.last_fault = Some(fault.for_others());
            job.stagnation.note_fault(name.task, &fault);
            job.has_missed_store |= matches!(fault, Fault::Store(_));
            job.note(|view| view.store_faults += usize::from(matches!(fault, Fault::Store(_))));
            match fault {
                Fault::InputLost(input, _) if self.falls_back_on_store(id, input) => {}
                Fault::InputLost(input, _) | Fault::CheckpointLost(input, _) => self.fail_attempt(id, input),
                Fault::HolderSilent(input, _) => {
                    self.report(Report::Unanswered { job: id, reader: name, input })
                }
                Fault::Broken(_) | Fault::Store(_) | Fault::Worker(_) | Fault::Tampered(_) => {}
            }
            self.fail_attempt(id, name);
        }
        true
    }

    /// A worker's connection has ended. Its settled attempts stay on record, since it may come back with them.
    pub fn part(&mut self, worker: WorkerId, number: u64) {
        if self.workers.get(&worker).is_some_and(|session| session.number == number) {
            tracing::warn!(worker = %worker.socket, "a worker is gone");
            self.report(Report::Gone(worker));
            if let Some(session) = self.workers.remove(&worker) {
                self.command_all(&Command::Forget(session.fetch_address));
                if !session.member.draining {
                    self.crashes.note_loss(session.joined, Instant::now());
                }
                let is_replaced = self.workers.keys().any(|other| other.socket == worker.socket);
                if !session.member.draining && !is_replaced {
                    self.lost_workers.push_back((worker.socket, Instant::now()));
                }
            }
        }
    }

    fn watch_workers(&mut self, links_are_busy: bool, now: Instant) {
        let mut suspects = Vec::new();
        for session in self.workers.values_mut() {
            let is_idle = !self.jobs.values().any(|job| job.told.contains(&session.member.id));
            // Any byte counts. A result may be long on its way, and the heartbeats wait behind it.
            let signs = Signs { last_heard: session.sender.last_heard(), is_idle, links_are_busy };
            match session.suspicion.tick(signs, now) {
                Verdict::GivenUp => session.sender.close(),
                Verdict::Suspected if !session.member.suspected => {
                    tracing::warn!(worker = %session.member.id.socket, "a worker is suspected");
                    session.member.suspected = true;
                    suspects.push(session.offer());
                }
                Verdict::Suspected | Verdict::Sound => {}
            }
        }
        suspects.into_iter().for_each(|member| self.report(Report::Member(member)));
    }
}

#[cfg(test)]
mod tests {
    use trefoil_protocol::schedule::Capacity;

    use super::*;

    fn join(table: &mut JobTable, run: u64) -> (WorkerId, u64) {
        let id = WorkerId { run, socket: ([127, 0, 0, 1], 1 + run as u16).into() };
        let capacity = Capacity { cores: 1, memory_bytes: 1, link_mbit: None };
        let (draining, store, jobs, attempts) = Default::default();
        let hello = Hello { id, fetch_address: id.socket, capacity, draining, store, jobs, attempts };
        (id, table.welcome(hello, trefoil_wire::fuzzing::channel(trefoil_wire::Role::Worker, &[]).sender))
    }

    /// See journal/bugs/X5003.
    #[tokio::test]
    async fn no_check_goes_to_a_worker_that_cannot_read_the_store() {
        use trefoil_store::{ChunkSize, Digest, Folder};

        let store = tempfile::tempdir().unwrap();
        let mut table = JobTable::new(1, Scratch::open(store.path().to_str().unwrap()).unwrap());
        let (folder, commitment) = (Folder::Upload(Digest::default()), Digest::default());
        let object = ObjectId { folder, commitment, share: 1, size: ChunkSize { planes: 1, rows: 1 } };
        let checker =
            |table: &mut JobTable| table.check_object(object, (0, 1), false).map(|(worker, _)| worker);
        (0..2).for_each(|run| _ = join(&mut table, run));
        let first = checker(&mut table).unwrap();
        let dead = ImpairedLink { to: Target::Store, impairment: Impairment::Dead };
        table.workers.get_mut(&first).unwrap().impaired_links.push(dead);
        let second = checker(&mut table).unwrap();
        assert_ne!(second, first);
        table.note_stalled_check(second);
        assert_eq!(checker(&mut table), None);
    }

    /// See journal/bugs/B6040.
    #[tokio::test]
    async fn work_that_nobody_asks_for_is_kept_while_a_party_is_away() {
        let store = tempfile::tempdir().unwrap();
        let mut table = JobTable::new(1, Scratch::open(store.path().to_str().unwrap()).unwrap());
        let since = Instant::now() - 2 * LINGER;
        for is_ready in [false, true] {
            table.mark_active(is_ready.then(Vec::new));
            table
                .orphans
                .insert(JobId::default(), Orphan { since, unclaimed_since: since, attempts: HashMap::new() });
            table.tick();
            assert_eq!(table.orphans.is_empty(), is_ready);
        }
    }

    /// See journal/bugs/X2609.
    #[tokio::test]
    async fn a_worker_that_keeps_dying_gets_no_work_that_another_can_do() {
        let store = tempfile::tempdir().unwrap();
        let mut table = JobTable::new(1, Scratch::open(store.path().to_str().unwrap()).unwrap());
        let (sound, _) = join(&mut table, 0);
        for run in 1..=4 {
            let (id, session) = join(&mut table, run);
            assert_eq!([sound, id].map(|it| table.workers[&it].offer().draining), [false, run > 2]);
            table.part(id, session);
        }
    }
}
