//! Decides which three workers run which task, and when.
//!
//! One party's coordinator runs the scheduler, and the others trust it for speed alone. It is a state machine with
//! no clock, socket or randomness of its own: [`Report`]s go in and [`SchedulerCommand`]s come out, so a simulation can drive
//! the real thing from a seed. It keeps nothing that the three coordinators cannot tell it again.
//!
//! There is no code for recovery as such. After any news, [`job`] works out afresh which tasks lack a healthy
//! attempt and which attempts are of no more use, and [`fleet`] finds room for the former.

mod fleet;
mod job;
mod links;
#[cfg(test)]
mod simulation;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trefoil_protocol::job::{Class, JobId};
use trefoil_protocol::schedule::{AttemptName, Placement, Report, SchedulerCommand};
use trefoil_protocol::summary::{GraphSummary, TaskIndex};
use trefoil_wire::{PARTIES, Party};

use self::fleet::{Fleet, Need};
use self::job::Job;
use self::links::Links;

/// The party whose coordinator runs the scheduler.
pub const SCHEDULING_PARTY: Party = 0;

/// Time since the scheduler started.
type Time = Duration;

/// A job that is expected to take longer than this checkpoints every task.
const LONG_JOB: Duration = Duration::from_secs(15);
/// The share of the workers' memory in which checkpoints may be cached.
const CACHED_SHARE: f64 = 0.5;
/// A merge whose outputs are smaller than this checkpoints them, since that costs next to nothing. Otherwise faults
/// that come faster than a whole merge would keep uploads waiting for as long as they last.
const SMALL_MERGE_BYTES: u64 = 32 << 20;
/// How many stages ahead of the gates an attempt may be placed. It then meets its peers while it waits, and a
/// stage boundary costs no flight between parties.
const STAGES_AHEAD: u32 = 4;

pub struct Scheduler {
    connected: [bool; PARTIES],
    fleet: Fleet,
    links: Links,
    jobs: BTreeMap<JobId, Job>,
    favoured: Option<JobId>,
    next_serial: u64,
    /// For all three parties.
    commands: Vec<SchedulerCommand>,
}

impl Scheduler {
    /// Attempts are numbered from `first_serial`, which should be far from that of any earlier scheduler.
    pub fn new(first_serial: u64) -> Self {
        let (fleet, jobs, favoured) = Default::default();
        Self {
            connected: [false; PARTIES],
            fleet,
            links: Links::default(),
            jobs,
            favoured,
            next_serial: first_serial,
            commands: Vec::new(),
        }
    }

    /// Learns a job's outline from its own party, which then reports the job opened like the other two.
    pub fn describe(&mut self, id: JobId, summary: Arc<GraphSummary>, class: Class, now: Time) {
        if self.jobs.get(&id).is_some_and(|job| job.class().is_some()) {
            return;
        }
        // Jobs are served by the time at which they would end if each researcher had the workers alone, and shared
        // them among their own jobs. So cheap ones pass expensive ones, researchers share fairly, and none waits for ever.
        let own_jobs = self.jobs.values().filter(|job| job.class() == Some(&class) && !job.finished);
        let work = summary.work();
        let due =
            now + self.fleet.time_for(work + own_jobs.map(|job| job.summary().work().min(work)).sum::<u64>());
        self.jobs.entry(id).or_default().describe(summary, class, due);
    }

    pub fn report(&mut self, party: Party, report: Report, now: Time) {
        self.links.observe(party, &report);
        match report {
            Report::Hello { members, jobs } => {
                self.connected[party] = true;
                self.commands.push(SchedulerCommand::Favour(self.favoured));
                self.fleet.replace(party, &members);
                self.jobs.values_mut().for_each(|job| job.open[party] = false);
                jobs.into_iter().for_each(|opened| self.report(party, Report::Opened(opened), now));
            }
            Report::Heartbeat | Report::Links(..) => {}
            Report::Member(member) => self.fleet.update(party, member),
            Report::Gone(worker) => self.fleet.remove(party, worker),
            Report::Opened(opened) => {
                self.jobs.entry(opened.job).or_default().open_at(party, opened.attempts)
            }
            Report::Closed(id) => {
                if let Some(job) = self.jobs.get_mut(&id) {
                    self.commands.extend(job.close_at(party).map(|name| SchedulerCommand::Drop(id, name)));
                }
            }
            Report::Progress(id, name, progress) => {
                self.jobs.entry(id).and_modify(|job| job.advance(party, name, progress, now));
            }
            Report::Failed(id, name) => _ = self.jobs.entry(id).and_modify(|job| job.fail(name)),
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
    pub fn heartbeat(&self) -> SchedulerCommand {
        let active = self.jobs.iter().filter(|(_, job)| job.is_open_everywhere()).map(|(&id, _)| id);
        SchedulerCommand::Heartbeat { active: self.is_ready().then(|| active.collect()) }
    }

    /// What all three parties should do now. Call it after each burst of reports, and now and then.
    pub fn commands(&mut self, now: Time) -> Vec<SchedulerCommand> {
        self.links.steer(&mut self.fleet);
        let ready = self.is_ready();
        self.jobs.retain(|_, job| job.open.contains(&true));
        self.fleet.begin_pass(now);
        let mut queue = Vec::new();
        for (&id, job) in &mut self.jobs {
            if ready && job.is_open_everywhere() && job.is_to_be_reviewed(now) {
                job.yields = job.may_be_favoured() && self.favoured.is_some_and(|other| other != id);
                let review = job.review(&mut self.fleet, now);
                self.commands.extend(review.dropped.into_iter().map(|name| SchedulerCommand::Drop(id, name)));
                self.commands.extend(review.winners.map(|winners| SchedulerCommand::Finish(id, winners)));
                queue.push((job.due, id, review.missing));
            }
            job.charge(id, &mut self.fleet);
        }
        queue.sort_unstable_by_key(|&(due, id, _)| (due, id));
        // Once a job has to wait for room, later ones of its kind wait behind it.
        let mut waiting = [false; 2];
        for (_, id, missing) in queue {
            let waiting = &mut waiting[usize::from(self.jobs[&id].is_background())];
            // A job that has begun may hold the very memory that is waited for, so it may always go on.
            if !*waiting || self.jobs[&id].has_begun() {
                *waiting |= !(self.admit(id) && self.place(id, missing, now));
            }
        }
        self.favour();
        std::mem::take(&mut self.commands)
    }

    /// Queries that share saturated processors equally all end late. So one at a time is favoured until it ends,
    /// and the others use what it leaves. Long ones never are.
    fn favour(&mut self) {
        if !self.favoured.and_then(|id| self.jobs.get(&id)).is_some_and(Job::may_be_favoured) {
            let next = self
                .jobs
                .iter()
                .filter(|(_, job)| job.may_be_favoured())
                .min_by_key(|(_, job)| job.due)
                .map(|(&id, _)| id);
            if std::mem::replace(&mut self.favoured, next) != next {
                // Before its placements, since an attempt's priority is fixed when it starts.
                self.commands.retain(|order| !matches!(order, SchedulerCommand::Favour(_)));
                self.commands.insert(0, SchedulerCommand::Favour(next));
            }
        }
    }

    /// Settles where a job keeps its outputs, and returns whether there is room for them.
    fn admit(&mut self, id: JobId) -> bool {
        let (job, room_bytes) = (&self.jobs[&id], self.fleet.memory_bytes() / 2);
        if job.checkpoint.is_some() {
            return true;
        }
        let share_bytes = if job.is_background() { room_bytes / 4 } else { room_bytes };
        let is_small_merge = job.summary().is_merge && job.peak_output_bytes < SMALL_MERGE_BYTES;
        let checkpoint = is_small_merge
            || job.peak_output_bytes > share_bytes
            || self.fleet.time_for(job.summary().work()) > LONG_JOB;
        let in_memory = self.jobs.values().filter(|job| job.checkpoint == Some(false) && !job.finished);
        let promised_bytes: u64 = in_memory.map(|job| job.peak_output_bytes).sum();
        let admitted = checkpoint || promised_bytes + job.peak_output_bytes <= room_bytes;
        self.jobs.entry(id).and_modify(|job| job.checkpoint = admitted.then_some(checkpoint));
        admitted
    }

    /// How much more of a job's checkpoints may stay in memory. A job that could keep only a small part of them
    /// there has more use for the room to work in.
    fn cache_room_bytes(&self, id: JobId) -> u64 {
        let (job, memory_bytes) = (&self.jobs[&id], self.fleet.memory_bytes());
        if job.checkpoint != Some(true) || job.peak_output_bytes > memory_bytes {
            return 0;
        }
        ((CACHED_SHARE * memory_bytes as f64) as u64)
            .saturating_sub(self.jobs.values().map(Job::cached_bytes).sum())
    }

    /// Places what it can of the `missing` tasks. Returns whether there was room for all whose inputs are ready.
    fn place(&mut self, id: JobId, missing: Vec<TaskIndex>, now: Time) -> bool {
        let mut cache_room_bytes = self.cache_room_bytes(id);
        let job = self.jobs.get_mut(&id).expect("the job was just reviewed");
        let summary = job.summary().clone();
        let mut all_fitted = true;
        for task in missing {
            let Some((inputs, ahead)) = job.inputs_for(task, now) else { continue };
            if ahead > STAGES_AHEAD {
                continue;
            }
            let (chunk, chunks) = (summary.task(task).chunk, summary.stage_of(task).tasks.len());
            let need =
                Need { claim: job.claim(id, task, ahead), chunk, chunks, avoid: job.workers_to_avoid(task) };
            let Some(workers) = self.fleet.reserve(&need) else {
                all_fitted &= ahead > 0;
                // In the background any worker would have done, so all are full.
                if job.is_background() {
                    break;
                }
                continue;
            };
            let name = AttemptName { task, serial: self.next_serial };
            self.next_serial += 1;
            let checkpoint = job.checkpoint == Some(true);
            let is_read = summary.tasks[task].first_reader.is_some();
            let cached = checkpoint && is_read && need.claim.output_bytes < cache_room_bytes;
            cache_room_bytes -= if cached { need.claim.output_bytes } else { 0 };
            let placement = Placement { name, workers, inputs, checkpoint, cached };
            job.add(placement.clone(), ahead, now);
            self.commands.push(SchedulerCommand::Place(id, placement));
        }
        all_fitted
    }
}
