//! When a job writes the outputs that wait to the store, so that a fault sends it back no further.
//!
//! **The invariant.** The [risk](super::risk) stays below a minute of the job's own time, or a tenth of its bytes if that
//! is more, as long as the store has room and takes writes.
//!
//! A *cut* is a set of settled outputs from which all that is left can be made. They are written while their readers go on
//! from memory, and stay in the store until a later cut has made them useless. A write takes links and processors much as
//! gates do. So a job that will end within its limit writes nothing, and any other cuts where least waits.

use std::time::Duration;

use trefoil_protocol::schedule::{AttemptName, Placement, Progress};
use trefoil_protocol::summary::{GraphSummary, TaskIndex};
use trefoil_wire::{PARTIES, Party};

use super::risk::{Risk, Work};
use super::{Attempt, Health, Job};
use crate::fleet::Fleet;
use crate::{Time, waves};

/// The promise: so much of a job's own time, or this share of its bytes.
const LIMIT_S: f64 = 60.0;
const LIMIT_SHARE: f64 = 0.1;
/// The limit of a job whose cuts cost next to nothing.
const CHEAP_LIMIT_S: f64 = 1.0;
/// They do in a merge in which less than this ever waits. Faults that come faster than it ends would keep uploads waiting.
const SMALL_MERGE_BYTES: u64 = 32 << 20;
/// And in a job that takes this long, and so many times as long as it would to write all its outputs.
const MIN_TIME_AT_RISK: Duration = Duration::from_secs(10);
const PAYBACK: u32 = 25;
/// Each time that the same work is lost once more, the limit falls by this factor, until cuts come faster than faults.
const HASTE: f64 = 4.0;

/// These are shares of the limit. From this one on, the measured time says enough of the stages to come.
const FIRST_CUT: f64 = 1.0 / 3.0;
/// A cut is begun by now, and has the rest of the time to be written.
const LAST_CUT: f64 = 0.75;
/// The job waits no longer for the end of a stage, and cuts where it is.
const OVERDUE: f64 = 0.85;
/// It gets no new task until its cut is written.
const FULL: f64 = 0.9;
/// No cut is needed if the job ends before this.
const LAST_END: f64 = 0.95;

/// A cut is taken at any time if it frees so many times the bytes that it writes.
const FREED_PER_WRITTEN: u64 = 8;
/// A cut is given up if none of its writes has ended for this long.
pub const WRITE_PATIENCE: Duration = Duration::from_secs(30);
/// The next is tried after so long for each that has been given up.
const PAUSE: Duration = Duration::from_secs(5);
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// An attempt's part in its job's cuts.
#[derive(Clone, Copy)]
pub(super) struct Saving {
    /// The number of the newest cut that has it.
    pub cut: Option<u32>,
    /// Whether it is kept only for that, since its readers are done.
    pub is_spare: bool,
    is_asked: bool,
    /// Its placement has a checkpoint once all are true.
    is_stored: [bool; PARTIES],
}

impl Saving {
    pub fn of(placement: &Placement) -> Self {
        Self { cut: None, is_spare: false, is_asked: false, is_stored: [placement.checkpoint; PARTIES] }
    }
}

impl Attempt {
    fn awaits_write(&self) -> bool {
        self.saving.cut.is_some() && !self.placement.checkpoint
    }

    /// Whether it is in the store for want of memory, and not for a cut.
    pub(super) fn is_spilled(&self) -> bool {
        self.placement.checkpoint && !self.placement.cached && !self.saving.is_spare
    }

    fn set_stored(&mut self, party: Party, is_stored: bool, is_in_memory: bool) {
        self.saving.is_stored[party] = is_stored;
        self.placement.cached = self.placement.stays_in_memory() || is_in_memory;
        self.placement.checkpoint = self.saving.is_stored == [true; PARTIES];
    }
}

#[derive(Default)]
pub struct Cuts {
    /// Whether the job has run for so long that it may need one. Until then, its risk is not worked out.
    pub(super) are_near: bool,
    /// What they take in the store, or soon will.
    pub bytes: u64,
    /// Whether the job must wait for their writes.
    pub are_behind: bool,
    /// For each task, the last stage that reads it.
    last_readers: Vec<usize>,
    newest: u32,
    /// The stage after which the newest lies, while that has tasks left.
    boundary: Option<usize>,
    last_write: Time,
    failures: u32,
    /// Whether no write has succeeded since a cut was given up. The job then waits for none.
    is_store_failing: bool,
    not_before: Time,
}

impl Cuts {
    pub(super) fn describe(&mut self, summary: &GraphSummary) {
        self.last_readers = vec![0; summary.tasks.len()];
        for (_, task) in summary.tasks.iter().enumerate().filter(|(task, _)| summary.is_needed(*task)) {
            task.inputs.iter().for_each(|&input| self.last_readers[input] = task.stage);
        }
        // A result is needed to the end. If nothing reads it, it is with the coordinator.
        let read_finals = summary.finals.iter().filter(|&&task| summary.tasks[task].first_reader.is_some());
        read_finals.for_each(|&task| self.last_readers[task] = usize::MAX);
    }

    /// Takes in what one party says of an attempt that it has. Any checkpoint may be part of an earlier scheduler's cut.
    pub(super) fn adopt(&mut self, attempt: &mut Attempt, party: Party, own: &Placement) {
        attempt.set_stored(party, own.checkpoint, own.stays_in_memory());
        attempt.saving.is_asked = false;
        if own.checkpoint && attempt.progress[party] == Some(Progress::Settled) {
            attempt.saving.cut.get_or_insert(self.newest);
            self.are_near = true;
        }
    }
}

/// A cut that could be taken: after a stage, or of all that waits now.
#[derive(Clone, Copy)]
struct Candidate {
    boundary: Option<usize>,
    /// Of all its outputs, and of those that are not in the store.
    bytes: u64,
    unwritten_bytes: u64,
    /// The share of the limit that will be at risk there.
    strain: f64,
}

/// What the parties are to do for a job's cuts.
#[derive(Default)]
pub struct Writes {
    pub to_save: Vec<AttemptName>,
    pub to_evict: Vec<AttemptName>,
}

impl Job {
    /// Whether a task's result, which no task reads, is recorded in the store as it settles. No cut has such a task.
    pub fn records_result(&self, task: TaskIndex) -> bool {
        let is_worth_it = self.summary.is_merge || self.cuts.are_near && self.summary.finals.len() > 1;
        is_worth_it && self.summary.tasks[task].first_reader.is_none()
    }

    /// Both shares of the results that it has yet to deliver.
    pub fn unsettled_final_bytes(&self) -> u64 {
        let is_unsettled =
            |&&task: &&TaskIndex| self.best.get(task).copied().flatten().is_none_or(|best| !best.is_settled);
        self.summary
            .finals
            .iter()
            .filter(is_unsettled)
            .map(|&task| self.summary.stage_of(task).cost.output_bytes)
            .sum()
    }

    /// Returns whether a cut has got on. A party that says the same twice does not make the job wait any longer.
    pub fn note_saved(&mut self, party: Party, name: AttemptName, is_stored: bool, now: Time) -> bool {
        let Some(attempt) = self.attempts.get_mut(&name) else { return false };
        let is_news = is_stored && !attempt.saving.is_stored[party];
        if is_stored {
            attempt.set_stored(party, true, true);
        } else if attempt.awaits_write() {
            self.give_cut_up(now);
        }
        if is_news {
            (self.cuts.last_write, self.cuts.is_store_failing) = (now, false);
        }
        is_news
    }

    /// The job runs on without it.
    fn give_cut_up(&mut self, now: Time) {
        for attempt in self.attempts.values_mut().filter(|attempt| attempt.awaits_write()) {
            (attempt.saving.cut, attempt.saving.is_asked) = (None, false);
        }
        let cuts = &mut self.cuts;
        (cuts.boundary, cuts.failures, cuts.is_store_failing) = (None, cuts.failures + 1, true);
        cuts.not_before = now + MAX_PAUSE.min(PAUSE * cuts.failures);
    }

    /// The most of its own time that it should risk.
    fn limit_s(&self, fleet: &Fleet) -> f64 {
        let pays_from = MIN_TIME_AT_RISK.max(PAYBACK * waves::time_to_store(self.size.output_bytes, fleet));
        let is_cheap = fleet.time_alone(&self.size) > pays_from
            || self.summary.is_merge && self.size.peak_output_bytes < SMALL_MERGE_BYTES;
        let usual_s = if is_cheap { CHEAP_LIMIT_S } else { LIMIT_S };
        usual_s / HASTE.powi(self.timesheet.max_remakings.saturating_sub(1).min(8) as i32)
    }

    /// The share of a limit that `work` takes up. The limit on bytes falls with that on time.
    fn strain(&self, work: Work, limit_s: f64) -> f64 {
        let of_bytes = (work.sent_bytes + 1.0) / (LIMIT_SHARE * self.size.sent_bytes as f64);
        (work.own_s / LIMIT_S).min(of_bytes) * (LIMIT_S / limit_s)
    }

    fn output_bytes(&self, name: &AttemptName) -> u64 {
        let is_read = self.summary.tasks.get(name.task).is_some_and(|task| task.first_reader.is_some());
        if is_read { self.summary.stage_of(name.task).cost.output_bytes } else { 0 }
    }

    fn bytes_of(&self, is_counted: impl Fn(&Attempt) -> bool) -> u64 {
        self.attempts.iter().filter(|(_, it)| is_counted(it)).map(|(name, _)| self.output_bytes(name)).sum()
    }

    /// The settled outputs that a task has yet to read.
    fn waiting(&self) -> impl Iterator<Item = (&AttemptName, &Attempt)> {
        self.attempts.iter().filter(|(name, attempt)| {
            self.if_best(name).is_some_and(|best| best.is_settled)
                && self.summary.tasks[name.task].first_reader.is_some()
                && !attempt.saving.is_spare
        })
    }

    fn add_to_cut(&mut self, belongs: impl Fn(usize, usize) -> bool) {
        let belongs = |task: TaskIndex| belongs(self.summary.tasks[task].stage, self.cuts.last_readers[task]);
        for name in Vec::from_iter(self.waiting().map(|(&name, _)| name).filter(|name| belongs(name.task))) {
            self.attempts.entry(name).and_modify(|attempt| attempt.saving.cut = Some(self.cuts.newest));
        }
    }

    /// Comes before anything is dropped, since an output of the newest cut may be made and read between two reviews.
    pub(super) fn keep_for_cut(&mut self, fleet: &Fleet, now: Time) {
        self.cuts.are_near |= self.timesheet.most_s() >= FIRST_CUT * self.limit_s(fleet);
        if !self.cuts.are_near {
            return;
        }
        if !self.attempts.values().any(|attempt| attempt.awaits_write() && attempt.saving.is_asked) {
            self.cuts.last_write = now;
        } else if now - self.cuts.last_write > WRITE_PATIENCE {
            self.give_cut_up(now);
        }
        if let Some(boundary) = self.cuts.boundary {
            self.add_to_cut(|stage, last_reader| stage <= boundary && boundary < last_reader);
        }
        // Room that others need is given back: the old cut's, and then the new one's.
        let (room_bytes, newest) = (self.grant.map_or(u64::MAX, |grant| grant.cut_bytes), self.cuts.newest);
        for from in [newest, u32::MAX] {
            if self.bytes_of(|it| it.saving.cut.is_some() && !it.is_spilled()) > room_bytes {
                self.attempts.values_mut().for_each(|it| _ = it.saving.cut.take_if(|cut| *cut < from));
                self.cuts.boundary.take_if(|_| newest < from);
            }
        }
    }

    /// Begins a cut if one is due, and says what to write and what to take out of memory.
    pub(super) fn cut(
        &mut self,
        is_exposed: &[bool],
        missing: &[TaskIndex],
        fleet: &Fleet,
        now: Time,
    ) -> Writes {
        let mut writes = Writes::default();
        let Some(grant) = self.grant.filter(|_| self.cuts.are_near && !self.finished) else { return writes };
        let risk = self.risk(is_exposed, missing, fleet);
        self.cuts.boundary.take_if(|boundary| risk.ahead.first().is_none_or(|(first, _)| first > boundary));
        if now >= self.cuts.not_before
            && !self.is_starving()
            && let Some(Candidate { boundary, .. }) = self.choose_cut(&risk, grant.cut_bytes, fleet)
        {
            (self.cuts.newest, self.cuts.boundary) = (self.cuts.newest + 1, boundary);
            self.add_to_cut(|_, last_reader| boundary < Some(last_reader));
        }
        for (&name, attempt) in &mut self.attempts {
            if attempt.awaits_write() && !std::mem::replace(&mut attempt.saving.is_asked, true) {
                writes.to_save.push(name);
            } else if attempt.saving.is_spare && attempt.placement.checkpoint && attempt.placement.cached {
                attempt.placement.cached = false;
                writes.to_evict.push(name);
            }
        }
        self.cuts.bytes =
            self.bytes_of(|it| (it.placement.checkpoint || it.saving.is_asked) && !it.is_spilled());
        let is_full = self.cuts.boundary.is_none() && self.strain(risk.now, LIMIT_S) >= FULL;
        let lacks_memory = self.held.memory > grant.memory_bytes;
        let are_behind = self.writing().any(|it| is_full || lacks_memory && it.saving.is_spare);
        self.cuts.are_behind = are_behind && !self.cuts.is_store_failing;
        writes
    }

    /// A holder that is in doubt is not waited for.
    fn writing(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.values().filter(|attempt| attempt.awaits_write() && attempt.health == Health::Healthy)
    }

    /// The cut to begin now, if any.
    fn choose_cut(&self, risk: &Risk, room_bytes: u64, fleet: &Fleet) -> Option<Candidate> {
        let limit_s = self.limit_s(fleet);
        let (here, strain) = (self.cut_here(), self.strain(risk.now, limit_s));
        let here = Some(here).filter(|here| here.bytes < room_bytes);
        let ends_in_time = risk.ahead.last().is_none_or(|&(_, work)| self.strain(work, limit_s) <= LAST_END);
        if self.cuts.boundary.is_some() {
            return here.filter(|_| strain >= OVERDUE && !ends_in_time);
        }
        if self.writing().next().is_some() {
            return None;
        }
        let spare_bytes = self.bytes_of(|attempt| attempt.saving.is_spare);
        let frees_much = |it: &Candidate| FREED_PER_WRITTEN * it.unwritten_bytes < spare_bytes;
        if strain < FIRST_CUT || ends_in_time {
            return here.filter(|here| frees_much(here) && (!ends_in_time || here.unwritten_bytes == 0));
        }
        let mut ahead = self.cuts_ahead(risk, limit_s);
        ahead.retain(|cut| cut.bytes < room_bytes);
        // One that does not fit beside the old cut leaves the job without any while it is written.
        let ousts = |cut: &Candidate| self.cuts.bytes.saturating_add(cut.unwritten_bytes) > room_bytes;
        let price = |cut: &Candidate| cut.unwritten_bytes as f64 / cut.strain;
        let in_time = ahead.iter().rev().filter(|cut| cut.strain <= LAST_CUT);
        let best = in_time.min_by(|a, b| ousts(a).cmp(&ousts(b)).then(price(a).total_cmp(&price(b))));
        let late = || here.or(ahead.first().copied()).filter(|_| strain >= LAST_CUT);
        let has_begun =
            |stage: usize| self.best[self.summary.stages[stage].tasks.clone()].iter().any(Option::is_some);
        here.filter(frees_much)
            .or(best.copied())
            .or_else(late)
            .filter(|cut| cut.boundary.is_none_or(has_begun))
    }

    fn cut_here(&self) -> Candidate {
        let mut cut = Candidate { boundary: None, bytes: 0, unwritten_bytes: 0, strain: 0.0 };
        for (name, attempt) in self.waiting() {
            cut.bytes += self.output_bytes(name);
            cut.unwritten_bytes += if attempt.placement.checkpoint { 0 } else { self.output_bytes(name) };
        }
        cut
    }

    /// The cuts after each stage that is left, but the last.
    fn cuts_ahead(&self, risk: &Risk, limit_s: f64) -> Vec<Candidate> {
        let (stages, first) = (self.stages.len(), risk.ahead.first().map_or(0, |&(stage, _)| stage));
        // How the two sizes change from the cut before each stage to that after it.
        let mut steps = vec![[0_i64; 2]; stages + 1];
        for (task, place) in self.summary.tasks.iter().enumerate() {
            let settled = self.best[task].filter(|best| best.is_settled);
            // An output that has been made ahead of its turn is in any earlier cut too.
            let (from, until) =
                (if settled.is_some() { 0 } else { place.stage }, self.cuts.last_readers[task]);
            if until > from.max(first) && (place.stage >= first || settled.is_some()) {
                let bytes = self.summary.stages[place.stage].cost.output_bytes as i64;
                let is_written = self.best[task].is_some_and(|best| best.is_checkpoint);
                for (size, bytes) in [bytes, if is_written { 0 } else { bytes }].into_iter().enumerate() {
                    steps[from.max(first)][size] += bytes;
                    steps[until.min(stages)][size] -= bytes;
                }
            }
        }
        let candidate = |sizes: &mut [i64; 2], &(stage, work): &(usize, Work)| {
            *sizes = [0, 1].map(|size| sizes[size] + steps[stage][size]);
            let ([bytes, unwritten_bytes], strain) = (sizes.map(|it| it as u64), self.strain(work, limit_s));
            (stage + 1 < stages).then_some(Candidate {
                boundary: Some(stage),
                bytes,
                unwritten_bytes,
                strain,
            })
        };
        risk.ahead.iter().scan([0; 2], candidate).collect()
    }
}
