//! Decides which three workers run which task, and when.
//!
//! One party's coordinator runs the scheduler, and the others trust it for speed alone. It is a state machine with
//! no clock, socket or randomness of its own: [`Report`]s go in and [`SchedulerCommand`]s come out, so a simulation can drive
//! the real thing from a seed. It keeps nothing that the three coordinators cannot tell it again.
//!
//! There is no code for recovery as such. After any news, [`job`] works out afresh which tasks lack a healthy
//! attempt and which attempts are of no more use, and [`fleet`] finds room for the former.
//! [`priority`] and [`shares`] say which job comes first, and
//! [`admission`] and [`overload`] whether one may begin.

mod admission;
mod complaints;
mod fleet;
mod job;
mod links;
mod overload;
mod placing;
mod priority;
mod shares;
#[cfg(test)]
mod simulation;
mod waves;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use trefoil_protocol::job::{Class, JobId};
use trefoil_protocol::query::Wait;
use trefoil_protocol::schedule::{Opened, Priority, Report, SchedulerCommand};
use trefoil_protocol::summary::{GraphSummary, TaskIndex};
use trefoil_wire::{PARTIES, Party};

use self::admission::Grant;
use self::fleet::Fleet;
pub use self::fleet::memory_for_outputs;
pub use self::job::WRITE_PATIENCE;
use self::job::{Job, Timesheet};
use self::links::Links;
use self::overload::{Crowd, DoublingBudget, Slowdown};
use self::priority::{Contention, Kind};
use self::shares::Shares;

/// The party whose coordinator runs the scheduler.
pub const SCHEDULING_PARTY: Party = 0;

/// Time since the scheduler started.
type Time = Duration;
/// For each job that was reviewed, the tasks that lack an attempt.
type Missing = BTreeMap<JobId, Vec<TaskIndex>>;
/// Once a job has to wait for room or for the lane, no later one of its kind is admitted. This says what they wait for.
type Closed = BTreeMap<Option<Kind>, Wait>;

/// A new scheduler admits this many new jobs at once, and one more in each [`SLOW_START_PERIOD`]. After a takeover all
/// clients ask again together, and caches and connections may be cold.
const SLOW_START_JOBS: u32 = 8;
const SLOW_START_PERIOD: Duration = Duration::from_millis(50);
const SLOW_START: Duration = Duration::from_secs(10);
/// How many stages ahead of the gates an attempt may be placed. It then meets its peers while it waits, and a
/// stage boundary costs no flight between parties.
const STAGES_AHEAD: u32 = 4;
/// Bound what a corrupt party can make the scheduler remember. Each is far more than an honest one reports.
const MAX_JOBS: usize = 1 << 14;
const MAX_ADOPTED_BYTES: usize = 512 << 20;

pub struct Scheduler {
    connected: [bool; PARTIES],
    fleet: Fleet,
    links: Links,
    jobs: BTreeMap<JobId, Job>,
    contention: Contention,
    shares: Shares,
    slowdown: Slowdown,
    doubling: DoublingBudget,
    /// As the parties were last told.
    priorities: Vec<Priority>,
    /// When it admitted its first job, and how many it has admitted.
    admissions: Option<(Time, u32)>,
    next_serial: u64,
    /// For all three parties.
    commands: Vec<SchedulerCommand>,
}

impl Scheduler {
    /// Attempts are numbered from `first_serial`, which should be far from that of any earlier scheduler.
    pub fn new(first_serial: u64) -> Self {
        Self {
            connected: [false; PARTIES],
            fleet: Fleet::default(),
            links: Links::default(),
            jobs: BTreeMap::new(),
            contention: Contention::default(),
            shares: Shares::default(),
            slowdown: Slowdown::default(),
            doubling: DoublingBudget::default(),
            priorities: Vec::new(),
            admissions: None,
            next_serial: first_serial,
            commands: Vec::new(),
        }
    }

    /// Learns a job's summary from its own party, which then reports the job opened like the other two.
    pub fn describe(&mut self, id: JobId, summary: Arc<GraphSummary>, class: Class, now: Time) {
        if self.jobs.get(&id).is_some_and(|job| job.class().is_some()) {
            return;
        }
        let mut job = self.jobs.remove(&id).unwrap_or_default();
        job.describe(summary, class, now);
        job.owners_backlog = priority::owners_backlog(&job, self.jobs.values());
        self.jobs.insert(id, job);
    }

    pub fn report(&mut self, party: Party, mut report: Report, now: Time) {
        if !self.links.has_room(party, &mut report) {
            return;
        }
        self.links.observe(party, &report);
        match report {
            Report::Hello { members, jobs } => {
                self.connected[party] = true;
                self.commands.push(SchedulerCommand::Prioritise(self.priorities.clone()));
                self.fleet.replace(party, &members);
                self.jobs.values_mut().for_each(|job| job.open[party] = false);
                jobs.into_iter().for_each(|opened| self.report(party, Report::Opened(opened), now));
            }
            Report::Heartbeat | Report::Links(..) => {}
            Report::Echo(sent_at) => self.fleet.note_round_trip(party, now.saturating_sub(sent_at)),
            Report::Store(store) => self.fleet.set_store(party, store),
            Report::Member(member) => self.fleet.update(party, member),
            Report::Served(worker, percent) => self.fleet.set_served(party, worker, percent),
            Report::Gone(worker) => self.fleet.remove(party, worker),
            Report::Opened(opened) if self.jobs.len() >= MAX_JOBS && !self.jobs.contains_key(&opened.job) => {
            }
            Report::Opened(opened) => {
                self.jobs.entry(opened.job).or_default().open_at(party);
                self.adopt(party, opened);
            }
            Report::Brought(brought) => self.adopt(party, brought),
            Report::Unanswered { job, reader, input } => {
                if let Some(job) = self.jobs.get(&job)
                    && let [Some(reader), Some(holder)] = [reader, input].map(|it| job.worker_of(it, party))
                {
                    self.links.note_complaint(reader, (party, holder), job.patience(&self.fleet), now);
                }
            }
            Report::Closed(id) => {
                if let Some(job) = self.jobs.get_mut(&id) {
                    self.commands.extend(job.close_at(party).map(|name| SchedulerCommand::Drop(id, name)));
                }
            }
            Report::Progress(id, name, progress) => {
                if let Some(job) = self.jobs.get_mut(&id)
                    && let Some(took) = job.advance(party, name, progress, now)
                {
                    self.slowdown.note(took, self.fleet.task_time(job.summary().stage_of(name.task).cost));
                }
            }
            Report::Failed(id, name) => _ = self.jobs.entry(id).and_modify(|job| job.fail(name)),
            Report::Saved(id, name, is_stored) => {
                if self.jobs.get_mut(&id).is_some_and(|job| job.note_saved(party, name, is_stored, now)) {
                    self.commands.push(SchedulerCommand::CutGetsOn(id));
                }
            }
            Report::Age(id, age) => _ = self.jobs.entry(id).and_modify(|job| job.timesheet.note_age(age)),
            Report::Starving(id, starves) => {
                _ = self.jobs.entry(id).and_modify(|job| job.starving[party] = starves)
            }
        }
    }

    fn adopt(&mut self, party: Party, opened: Opened) {
        let others = self.jobs.values().take_while(|_| !opened.attempts.is_empty());
        let room_bytes = MAX_ADOPTED_BYTES.saturating_sub(others.map(|job| job.adopted_bytes).sum());
        if let Some(job) = self.jobs.get_mut(&opened.job).filter(|job| job.open[party]) {
            job.adopt(party, opened.attempts, room_bytes);
        }
    }

    /// The connection to a party's coordinator has ended. Attempts carry on; nothing new is placed.
    pub fn disconnect(&mut self, party: Party) {
        self.connected[party] = false;
    }

    /// Whether all three parties are connected, and each has a worker that can reach the others.
    fn is_ready(&self) -> bool {
        self.connected == [true; PARTIES] && self.fleet.is_manned() && !self.links.is_blocked()
    }

    /// Tells the parties which jobs are worth waiting for.
    pub fn heartbeat(&self, now: Time) -> SchedulerCommand {
        let active = self
            .jobs
            .iter()
            .filter(|(_, job)| job.is_open_everywhere() && !job.is_starving())
            .map(|(&id, _)| id);
        SchedulerCommand::Heartbeat { active: self.is_ready().then(|| active.collect()), sent_at: now }
    }

    /// Whether some job waits for a party's store.
    pub fn awaits_store(&self) -> bool {
        self.jobs.values().any(|job| job.is_open_everywhere() && job.is_starving())
    }

    /// What all three parties should do now. Call it after each burst of reports, and now and then.
    pub fn commands(&mut self, now: Time) -> Vec<SchedulerCommand> {
        self.links.steer(&mut self.fleet, now);
        self.jobs.retain(|_, job| job.open.contains(&true));
        self.jobs.values_mut().for_each(|job| job.tick(now));
        let is_ready = self.is_ready();
        Timesheet::pass(self.jobs.values_mut().map(|job| &mut job.timesheet), is_ready, &self.fleet, now);
        if is_ready {
            self.fleet.begin_pass(now);
            let is_any_new = self.jobs.values().any(|job| job.can_run() && job.kind.is_none());
            self.welcome_new_jobs();
            self.contention.review(&mut self.jobs, is_any_new, now);
            let mut order = priority::order(&mut self.jobs, &self.fleet, now);
            self.shares.even_out(&mut order, &self.jobs, &self.fleet, now);
            order.sort_by_key(|id| !priority::is_self_test(&self.jobs[id]));
            priority::mark_those_behind(&mut self.jobs, &order);
            let missing = self.review(now);
            self.renew_grants();
            self.place_in_order(&order, missing, now);
            self.prioritise(&order, now);
        } else {
            self.jobs.values_mut().for_each(|job| job.pace = 0.0);
        }
        std::mem::take(&mut self.commands)
    }

    fn welcome_new_jobs(&mut self) {
        for job in self.jobs.values_mut().filter(|job| job.can_run() && job.kind.is_none()) {
            (job.kind, job.counted_time) =
                (Some(Kind::of(job, &self.fleet)), self.fleet.time_busy(&job.size));
            if job.is_long() {
                job.profile.leave_memory_to_tasks(&job.summary().clone(), &self.fleet);
            }
            if !job.is_background() {
                job.adopt_homes(&mut self.fleet);
            }
        }
    }

    /// Judges the attempts, and charges them to their workers. Returns the tasks that lack one.
    fn review(&mut self, now: Time) -> Missing {
        let mut missing = BTreeMap::new();
        for id in Vec::from_iter(self.jobs.iter().filter(|(_, job)| job.has_begun()).map(|(&id, _)| id)) {
            missing.extend(self.review_job(id, now).map(|tasks| (id, tasks)));
            let evicted = self.jobs.get_mut(&id).expect("it was just listed").charge(id, &mut self.fleet);
            self.commands.extend(evicted.into_iter().map(|name| SchedulerCommand::Drop(id, name)));
        }
        missing
    }

    fn review_job(&mut self, id: JobId, now: Time) -> Option<Vec<TaskIndex>> {
        let job = self.jobs.get_mut(&id).filter(|job| job.is_to_be_reviewed(now))?;
        job.may_double = self.doubling.has_room();
        let review = job.review(&mut self.fleet, &self.links, now);
        self.commands.extend(review.winners.map(|winners| SchedulerCommand::Finish(id, winners)));
        self.commands.extend(review.dropped.into_iter().map(|name| SchedulerCommand::Drop(id, name)));
        self.commands.extend(review.writes.to_save.into_iter().map(|name| SchedulerCommand::Save(id, name)));
        self.commands
            .extend(review.writes.to_evict.into_iter().map(|name| SchedulerCommand::Evict(id, name)));
        Some(review.missing)
    }

    /// Works out the room of the jobs that have begun, perhaps under an earlier scheduler.
    fn renew_grants(&mut self) {
        let mut begun = Vec::from_iter(self.jobs.iter().filter(|(_, job)| job.can_run() && job.has_begun()));
        begun.sort_by_key(|(_, job)| job.place_in_line());
        for id in Vec::from_iter(begun.into_iter().map(|(&id, _)| id)) {
            let grant = Grant::of(&self.jobs[&id], self.jobs.values(), |_| false, &self.fleet);
            self.jobs.entry(id).and_modify(|job| job.grant = Some(grant));
        }
    }

    /// Admits the overdue jobs, however many more urgent jobs there are. Returns the kinds of job of which no more may begin.
    fn admit_overdue(&mut self, order: &[JobId], now: Time) -> Closed {
        let mut closed = Closed::new();
        for &id in order {
            if self.jobs[&id].is_overdue && self.has_room_for_plan(id) && !self.admit(id, &[], now) {
                let kind = self.jobs[&id].kind;
                closed.extend([kind, kind.min(Some(Kind::Long))].map(|kind| (kind, Wait::Room)));
            }
        }
        closed
    }

    /// Admits the jobs that may begin, and places their tasks, the most urgent first.
    fn place_in_order(&mut self, order: &[JobId], mut missing: Missing, now: Time) {
        let mut closed = self.admit_overdue(order, now);
        let (mut reserved_bytes, mut is_crowded) = (0, false);
        let (mut ahead, mut all) = (Crowd::default(), Crowd::default());
        // Long jobs stand back in any case.
        self.jobs
            .values()
            .filter(|job| !job.is_long())
            .for_each(|job| all.add(job, &self.fleet, &self.slowdown));
        for (place, &id) in order.iter().enumerate() {
            let (kind, is_new) = (self.jobs[&id].kind, !self.jobs[&id].has_begun());
            let is_expensive = kind == Some(Kind::Expensive);
            // A job that has begun may hold the very memory that is waited for, so it may always go on.
            if is_new {
                let is_too_crowded = !is_expensive && overload::is_crowded(&ahead, &all, &self.fleet);
                is_crowded |= is_too_crowded;
                // A large plan keeps no later job waiting, since it waits for nothing that a small plan could take from it.
                let obstacle = (is_too_crowded.then_some(Wait::Workers))
                    .or(closed.get(&kind).copied())
                    .or_else(|| (!self.has_room_for_plan(id)).then_some(Wait::Room));
                if let Some(obstacle) = obstacle {
                    self.jobs.entry(id).and_modify(|job| job.waits_for = obstacle);
                    continue;
                }
                if !self.admit(id, &order[..place], now) {
                    closed.extend(
                        Some((kind, self.jobs[&id].waits_for)).filter(|(_, wait)| *wait != Wait::Lull),
                    );
                    continue;
                }
            }
            let reserved_share = reserved_bytes as f64 / self.fleet.memory_bytes().max(1) as f64;
            if let Some(tasks) = missing.remove(&id).or_else(|| self.review_job(id, now)) {
                self.place(id, tasks, reserved_share, now);
            }
            let job = &self.jobs[&id];
            ahead.add(job, &self.fleet, &self.slowdown);
            if is_new {
                all.add(job, &self.fleet, &self.slowdown);
            }
            if is_expensive && !job.is_starving() || job.lacks_room {
                closed.entry(kind).or_insert(if is_expensive { Wait::Lane } else { Wait::Room });
            }
            // A job that waits for room for its outputs must leave the memory to those that it waits for.
            let can_go_on = job.grant.is_some_and(|grant| grant.fits);
            reserved_bytes += if job.is_long() && can_go_on { job.upcoming_bytes } else { 0 };
        }
        self.doubling.is_crowded = is_crowded;
    }

    fn has_room_for_plan(&self, id: JobId) -> bool {
        admission::has_room_for_plan(&self.jobs[&id], self.jobs.values(), &self.fleet)
    }

    fn prioritise(&mut self, order: &[JobId], now: Time) {
        let priorities = priority::assign(&mut self.jobs, order, &self.fleet, now);
        if priorities != self.priorities {
            // Before the placements, so that their attempts start with it.
            self.commands.retain(|command| !matches!(command, SchedulerCommand::Prioritise(_)));
            self.commands.insert(0, SchedulerCommand::Prioritise(priorities.clone()));
            self.priorities = priorities;
        }
    }

    /// Lets a job begin if its outputs fit beside what is promised to those `ahead` of it. Returns whether it has begun.
    fn admit(&mut self, id: JobId, ahead: &[JobId], now: Time) -> bool {
        let job = &self.jobs[&id];
        if job.has_begun() {
            return true;
        }
        let is_ahead = |other: &Job| {
            other.is_overdue && !other.is_background()
                || ahead.iter().any(|id| std::ptr::eq(&self.jobs[id], other))
        };
        let grant = Grant::of(job, self.jobs.values(), is_ahead, &self.fleet);
        let (first, count) = self.admissions.get_or_insert((now, 0));
        let is_too_soon =
            now - *first < SLOW_START.min(SLOW_START_PERIOD * count.saturating_sub(SLOW_START_JOBS - 1));
        let running =
            self.jobs.values().filter(|job| job.has_begun() && job.can_run() && !job.is_background());
        let taken = BTreeSet::from_iter(running.map(|job| job.seat));
        let job = self.jobs.get_mut(&id).expect("it was just read");
        job.seat = (0..taken.len()).find(|seat| !taken.contains(seat)).unwrap_or(taken.len());
        match (grant.awaits_lull, grant.fits, is_too_soon) {
            (true, _, _) => job.waits_for = Wait::Lull,
            (false, false, _) => job.waits_for = Wait::Room,
            (false, true, true) => job.waits_for = Wait::Workers,
            (false, true, false) => (job.grant, *count) = (Some(grant), count.saturating_add(1)),
        }
        job.has_begun()
    }
}

#[cfg(test)]
mod tests {
    use trefoil_protocol::links::{ImpairedLink, Impairment, Target};
    use trefoil_protocol::schedule::{AttemptName, Capacity, Member, Placement, Progress, WorkerId};

    use super::*;

    #[test]
    fn a_party_s_reports_do_not_pile_up_without_bound() {
        let (mut scheduler, now) = (Scheduler::new(0), Time::ZERO);
        let worker = |run| WorkerId { run, socket: ([10, 0, 0, 1], 1).into() };
        let job = |number: u64| JobId::of("a job", &number);
        for number in 0..20_000 {
            scheduler.report(1, Report::Opened(Opened { job: job(number), attempts: vec![] }), now);
        }
        assert_eq!(scheduler.jobs.len(), MAX_JOBS);

        for serial in 0..40 {
            let name = AttemptName { task: 0, serial };
            let (workers, inputs) = ([worker(0); PARTIES], vec![name; 1 << 20]);
            let placement = Placement { name, workers, inputs, checkpoint: false, cached: false };
            let opened = Opened { job: job(serial % 2), attempts: vec![(placement, Progress::Placed)] };
            scheduler.report(1, Report::Opened(opened), now);
        }
        (0..2).for_each(|number| scheduler.report(1, Report::Closed(job(number)), now));
        assert_eq!(scheduler.commands(now).len(), 31);

        let capacity = Capacity { cores: 1, memory_bytes: 1, link_mbit: None };
        for id in (0..5000).map(worker) {
            scheduler.report(
                1,
                Report::Member(Member { id, capacity, suspected: false, draining: false }),
                now,
            );
        }
        let is_known = |&run: &u64| scheduler.links.standing((1, worker(run))).takes_tasks;
        assert_eq!(((0..5000).filter(is_known).count(), scheduler.fleet.has_choice()), (4096, true));

        let link = ImpairedLink { to: Target::Store, impairment: Impairment::Dead };
        let links = |run| Report::Links(worker(run), vec![link; 1 << 19]);
        (0..2).for_each(|run| scheduler.report(1, links(run), now));
        let mut more = links(2);
        scheduler.links.has_room(1, &mut more);
        assert!(matches!(more, Report::Links(_, links) if links.is_empty()));
    }
}
