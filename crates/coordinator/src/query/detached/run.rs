//! Sees a detached query through, until all three parties have stored their shares of one outcome.
//!
//! A party that falls before it has done so cannot run the job again without the other two, so they keep it open. It may
//! then end a second time, with other shares. Each outcome is stored, and the first that all three have is the result.
//!
//! A new coordinator opens the job again on the snapshot that it began on. It then has the same name as before, and
//! carries on from what the workers have. A failure that may pass is waited out for [`MAX_OUTAGE`].

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use trefoil_protocol::audit::Ending;
use trefoil_protocol::job::{JobError, Outcome};
use trefoil_protocol::query::{MAX_OUTAGE, Progress, Refusal};
use trefoil_protocol::retention::{RetentionReply, RetentionRequest, Standing};
use trefoil_replies::Admission;
use trefoil_sandbox::permit::Permit;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, encode};
use trefoil_wire::{Endpoint, PARTIES, Party, Service, decode_untrusted, rpc, stretched};

use super::{Detached, Record, ResultFile, Slot, file_of};
use crate::audit::{Audit, now_s};
use crate::jobs::View;
use crate::ledger::Pinned;
use crate::query::admission::Planned;
use crate::query::room::Reservation;
use crate::query::{Queries, Query, progress_of};

/// How long a party that knows nothing of a query may yet be told to detach it, or be writing that. The client waits less.
const DETACH_TIMEOUT: Duration = Duration::from_secs(100);
/// How long a query that does not get on waits for shares that both their holders have lost.
const LOSS_TIMEOUT: Duration = Duration::from_secs(15);
/// For how long writes fail before a client that waits is told.
const OBSTACLE_AFTER: Duration = Duration::from_secs(10);
const ASK_TIMEOUT: Duration = Duration::from_secs(5);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// It bounds what a corrupt scheduler can have stored.
const MAX_LINEAGES: usize = 8;

/// Dropping it cancels the query, unless a client is attached.
pub(super) struct Running {
    run: Arc<Run>,
    task: AbortOnDropHandle<()>,
    audit: Arc<Audit>,
}

impl Detached {
    /// Stops a query that has been discarded or has expired, if it still runs.
    pub(super) async fn cancel(&self, name: &str) {
        let Some(Running { run, task, audit }) = self.running.lock().remove(name) else { return };
        drop(task);
        if let Err(failure) = audit.end_detached(run.record.question.identity(), Ending::Abandoned).await {
            tracing::warn!(%failure, "cannot record a detached query's end");
        }
    }
}

impl Running {
    pub fn progress(&self) -> Progress {
        self.run.progress()
    }

    pub fn obstacle(&self) -> Option<Failure> {
        self.run.write_failure.lock().clone().or_else(|| self.run.obstacle.lock().clone())
    }

    pub fn is_under_way(&self) -> bool {
        self.run.job.lock().as_ref().is_some_and(|job| job.view.borrow().ended.is_none())
    }
}

struct Run {
    name: String,
    record: Arc<Record>,
    /// The job, while it is open.
    job: parking_lot::Mutex<Option<OpenJob>>,
    has_stored: Notify,
    /// Why it is stuck, if that may pass but is not worth a client's wait.
    obstacle: parking_lot::Mutex<Option<Failure>>,
    /// The same, if it is its result or its end that cannot be written.
    write_failure: parking_lot::Mutex<Option<Failure>>,
}

#[derive(Clone)]
struct OpenJob {
    admission: Admission,
    view: watch::Receiver<View>,
    _room: Arc<Reservation>,
}

impl Run {
    /// Repeats a write until it succeeds, or has failed for `patience`. Whoever waits for the query hears of that sooner.
    async fn keep_writing<F: Future<Output = Result<(), Failure>>>(
        &self,
        patience: Duration,
        write: impl Fn() -> F,
    ) -> Result<(), Failure> {
        let began = Instant::now();
        while let Err(failure) = write().await {
            tracing::warn!(%failure, "cannot store a detached query's result or its end");
            if began.elapsed() > patience {
                return Err(failure);
            }
            if began.elapsed() > OBSTACLE_AFTER {
                let why = format!("it cannot store how the query has ended; fetch it later: {failure}");
                *self.write_failure.lock() = Some(Failure::Unavailable(why));
            }
            sleep(RETRY_PAUSE).await;
        }
        *self.write_failure.lock() = None;
        Ok(())
    }

    fn progress(&self) -> Progress {
        self.job.lock().as_ref().map(|job| progress_of(&job.view.borrow())).unwrap_or_default()
    }
}

/// The other two parties.
pub(in crate::query) struct Peers([rpc::Client<RetentionRequest, RetentionReply>; 2]);

impl Peers {
    pub fn new(endpoint: &Endpoint) -> Self {
        let client =
            |step| rpc::Client::coordinator(endpoint, (endpoint.party() + step) % PARTIES, Service::Keep);
        Self([1, 2].map(client))
    }

    /// How a query stands at those that answer.
    pub async fn ask(&self, label: Digest) -> [Option<Standing>; 2] {
        self.call(RetentionRequest::Standing(label)).await
    }

    /// Asks one of them, which is `party`, to compute a result again. Returns why, if waiting will not change its mind.
    async fn refusal_to_recompute(&self, which: usize, party: Party, name: &str) -> Option<Refusal> {
        match self.0[which].call(&RetentionRequest::Recompute(name.into()), ASK_TIMEOUT).await.ok()? {
            Ok(reply) => decode_untrusted::<Option<usize>>(&reply).ok()?.map(Refusal::TableMissing),
            Err(Failure::Refused(why)) => Some(Failure::Unavailable(why).at(party).into()),
            Err(_) => None,
        }
    }

    pub async fn call<T: DeserializeOwned>(&self, request: RetentionRequest) -> [Option<T>; 2] {
        self.call_within(request, ASK_TIMEOUT).await
    }

    pub async fn call_within<T: DeserializeOwned>(
        &self,
        request: RetentionRequest,
        timeout: Duration,
    ) -> [Option<T>; 2] {
        let (one, other) = join(self.0[0].call(&request, timeout), self.0[1].call(&request, timeout)).await;
        [one, other].map(|reply| decode_untrusted(&reply.ok()?.ok()?).ok())
    }
}

impl Queries {
    /// Takes over the job of a query that is `attached`, or else opens it anew.
    pub(super) fn run_detached(
        self: &Arc<Self>,
        name: String,
        record: Arc<Record>,
        attached: Option<&Query>,
    ) {
        let started = attached.and_then(|query| query.started.get()?.as_ref().ok());
        let job = started
            .map(|it| OpenJob {
                admission: it.admission.clone(),
                view: it.view.clone(),
                _room: it.room.clone(),
            })
            .into();
        let snapshot = self.ledger.pin_again(record.question.snapshot);
        let run = Arc::new(Run {
            name: name.clone(),
            record,
            job,
            has_stored: Notify::new(),
            obstacle: None.into(),
            write_failure: None.into(),
        });
        let mut running = self.detached.running.lock();
        let task = tokio::spawn(self.clone().see_through(run.clone(), snapshot));
        running.insert(name, Running { run, task: AbortOnDropHandle::new(task), audit: self.audit.clone() });
    }

    async fn see_through(self: Arc<Self>, run: Arc<Run>, mut snapshot: Option<Pinned>) {
        let number = run.record.question.snapshot.number;
        // A ticket holds for as long as was promised, and that bounds how long its query can put off an erasure.
        let outstayed = async {
            self.ledger.await_erasure_due(number).await;
            self.ledger.await_time(run.record.until_s).await;
        };
        let ending = tokio::select! {
            () = outstayed => Err(Refusal::SnapshotGone(number)),
            lost = self.await_loss(&run) => Err(lost.into()),
            refusal = self.keep_running(&run, &mut snapshot) => Err(refusal),
            agreed = self.await_others(&run) => agreed,
        };
        let refusal = ending.as_ref().err().cloned();
        let ending = match (ending, self.lineages(&run).first()) {
            // The others may have stored the same, though they could not be asked.
            (Err(refusal), Some(&first)) if !matches!(refusal, Refusal::Failed(Failure::Tampered(_))) => {
                Ok(first)
            }
            // An old disk may have a query running that has long ended.
            (Err(refusal), None) if !matches!(refusal, Refusal::Failed(Failure::Tampered(_))) => {
                self.borrow_for(&run).await.ok_or(refusal)
            }
            (ending, _) => ending,
        };
        if let Ok(lineage) = ending {
            let slot = Slot { lineages: vec![lineage], record: Some(run.record.clone()), ..Slot::default() };
            // `repair_results` tries again.
            _ = self.collect_receipts(&run.name, &slot).await;
        }
        drop((snapshot, run.job.lock().take_if(|_| ending.is_err())));
        _ = run.keep_writing(Duration::MAX, || self.end(&run, &ending, refusal.as_ref())).await;
        // It may have been taken up again already.
        self.detached.running.lock().retain(|_, running| !Arc::ptr_eq(&running.run, &run));
    }

    async fn borrow_for(&self, run: &Run) -> Option<Digest> {
        let lineage = self.borrow(&run.name, run.record.label).await.ok()?.ok()?;
        let record = || self.audit.end_detached(run.record.question.identity(), Ending::Stored);
        run.keep_writing(Duration::MAX, record).await.ok().map(|()| lineage)
    }

    async fn end(
        &self,
        run: &Run,
        ending: &Result<Digest, Refusal>,
        refusal: Option<&Refusal>,
    ) -> Result<(), Failure> {
        if let Err(refusal) = ending {
            self.audit
                .end_detached(run.record.question.identity(), Ending::NotAnswered(refusal.to_string()))
                .await?;
        }
        let end = |slot: &mut Slot| {
            let ending = slot.recomputation.end(ending.clone(), refusal);
            slot.lineages = ending.iter().copied().collect();
            slot.edit(|record| record.ending = Some(ending.map(drop)));
        };
        Ok(self.detached.update(&run.name, run.record.label, end).await?)
    }

    fn lineages(&self, run: &Run) -> Vec<Digest> {
        self.detached.slots.get(&run.name).unwrap_or_default().lineages
    }

    /// Returns the first lineage that all three parties have stored, or fails if there can be none.
    async fn await_others(&self, run: &Run) -> Result<Digest, Refusal> {
        let (peers, mut pause) = (Peers::new(self.ledger.endpoint()), RETRY_PAUSE);
        let age = Duration::from_secs(now_s().saturating_sub(run.record.since_s));
        let all_know_by = Instant::now() + DETACH_TIMEOUT.saturating_sub(age);
        loop {
            let (own, standings) = (self.lineages(run), peers.ask(run.record.label).await);
            let has = |standing: &Option<Standing>, lineage| {
                standing.iter().any(|it| it.lineages.contains(lineage))
            };
            if let Some(&common) = own.iter().find(|lineage| standings.iter().all(|it| has(it, lineage))) {
                return Ok(common);
            }
            let has_left = |it: &Standing| {
                let knows_of_it = it.is_current || Instant::now() >= all_know_by;
                knows_of_it && !it.is_running && !own.iter().any(|own| it.lineages.contains(own))
            };
            if standings.iter().all(|it| it.iter().any(has_left))
                && own == self.lineages(run)
                && let Some(lineage) = self.borrow_for(run).await
            {
                return Ok(lineage);
            }
            // One that has ended on what was stored here just now has not left.
            for which in
                (0..2).filter(|&which| standings[which].iter().any(has_left) && own == self.lineages(run))
            {
                let party = (self.ledger.endpoint().party() + 1 + which) % PARTIES;
                if let Some(refusal) = peers.refusal_to_recompute(which, party, &run.name).await {
                    return Err(refusal);
                }
            }
            let has_stored = timeout(pause, run.has_stored.notified()).await.is_ok();
            pause = if has_stored { FIRST_PAUSE } else { RETRY_PAUSE.min(2 * pause) };
        }
    }

    /// Returns if the query is stuck on a lost snapshot. Waiting is no use: its rows come back only in a later one.
    async fn await_loss(&self, run: &Run) -> Failure {
        let (number, mut furthest, mut last_hope) = (run.record.question.snapshot.number, 0, Instant::now());
        loop {
            sleep(RETRY_PAUSE).await;
            // It may read none of what is lost.
            let done = run.progress().done;
            if done > furthest || !self.repair.has_lost_snapshot(number) {
                (furthest, last_hope) = (furthest.max(done), Instant::now());
            }
            let is_stuck = last_hope.elapsed() >= stretched(LOSS_TIMEOUT);
            let is_lost = if is_stuck { self.repair.is_lost_for_good(number).await } else { Ok(false) };
            if is_lost == Ok(true) {
                return Failure::Unavailable(format!(
                    "both holders of a share of snapshot {number} have lost it"
                ));
            }
            *run.obstacle.lock() = is_lost.err();
        }
    }

    /// Opens the job as often as it takes. Returns only why it has been given up.
    async fn keep_running(&self, run: &Run, snapshot: &mut Option<Pinned>) -> Refusal {
        let (mut furthest, mut deadline, mut pause) = (0, None, RETRY_PAUSE / 4);
        loop {
            let refusal = match self.open_job(run, snapshot).await {
                Ok(job) => self.keep_storing(run, &job.admission, job.view).await.into(),
                Err(refusal) => refusal,
            };
            let done = run.progress().done;
            run.job.lock().take();
            if done > furthest {
                (furthest, deadline) = (done, None);
            }
            let is_late = *deadline.get_or_insert_with(|| Instant::now() + MAX_OUTAGE) < Instant::now();
            if is_late || !matches!(refusal, Refusal::Failed(Failure::Unavailable(_))) {
                return refusal;
            }
            tracing::info!(query = ?run.record.label, %refusal, "a detached query is begun again");
            sleep(pause).await;
            // Less than a job waits for the other parties, so that their tries meet.
            pause = (8 * RETRY_PAUSE).min(2 * pause);
        }
    }

    async fn open_job(&self, run: &Run, snapshot: &mut Option<Pinned>) -> Result<OpenJob, Refusal> {
        if let Some(job) = run.job.lock().clone() {
            return Ok(job);
        }
        let (query, position) = (run.record.query(), run.record.question.snapshot);
        self.ledger.pin_newest().await?;
        *snapshot = snapshot.take().or_else(|| self.ledger.pin_again(position));
        let pinned =
            snapshot.clone().ok_or_else(|| Failure::Unavailable("its snapshot is not in the log".into()))?;
        let permit = Permit::of_admitted(
            &query.basis,
            &self.policy_in_force(),
            &query.researcher,
            &query.request.sql,
        )?;
        // Nobody is there to ask it again, so it waits its turn for as long as that takes.
        let planned = self.plan(&query, pinned, permit, Duration::MAX).await?;
        self.check_charge(run, &planned).await?;
        self.detached.slots.get(&run.name).unwrap_or_default().check_same_answer(planned.job.id)?;
        let view = self.jobs.reopen(&planned.job).await.map_err(Failure::from)?;
        Ok(run
            .job
            .lock()
            .insert(OpenJob { admission: planned.offer.admission, view, _room: planned.room })
            .clone())
    }

    /// A result may be no larger than its researcher has signed for. An earlier release had no size signed, and may have
    /// planned a smaller one, so its queries are charged the difference.
    async fn check_charge(&self, run: &Run, planned: &Planned) -> Result<(), Failure> {
        let (slot, output) = (self.detached.slots.get(&run.name).unwrap_or_default(), &planned.offer.output);
        if slot.record.as_ref().is_some_and(|record| output.bits <= record.output_bits) {
            return Ok(());
        }
        if !slot.is_from_earlier_release() {
            let why = "under the present release and policy its result is larger than what was charged; ask it again";
            return Err(Failure::Refused(why.into()));
        }
        let trail = self.audit.admit(run.record.question.clone())?;
        trail.detach();
        trail.charge(output.clone(), None, planned.budget_bits)?;
        trail.await_written().await?;
        let raise = |slot: &mut Slot| slot.edit(|record| record.output_bits = output.bits);
        Ok(self.detached.update(&run.name, run.record.label, raise).await?)
    }

    /// Stores each outcome of the job, until it fails or the other parties have been waited for long enough.
    async fn keep_storing(
        &self,
        run: &Run,
        admission: &Admission,
        mut view: watch::Receiver<View>,
    ) -> Failure {
        self.jobs.detach(admission.job);
        loop {
            let stored = self.lineages(run);
            let outcome = match next_ending(&mut view, &stored).await {
                Some(Ok(outcome)) if stored.len() < MAX_LINEAGES => outcome,
                Some(Err(error)) => return error.into(),
                _ => return Failure::Refused("the parties have stored no result in common".into()),
            };
            if let Err(failure) = run.keep_writing(MAX_OUTAGE, || self.store(run, admission, &outcome)).await
            {
                return Failure::Refused(format!("its result could not be stored; ask it again: {failure}"));
            }
            run.has_stored.notify_one();
        }
    }

    async fn store(&self, run: &Run, admission: &Admission, outcome: &Outcome) -> Result<(), Failure> {
        let (Run { name, record, .. }, lineage) = (run, outcome.lineage);
        let shares = encode(&ResultFile::new(
            record.label,
            admission.clone(),
            outcome.clone(),
            self.checks_of(record),
        ));
        self.detached.result_store.put(&file_of(name, Some(&lineage)), shares).await?;
        self.audit.end_detached(record.question.identity(), Ending::Stored).await?;
        Ok(self.detached.update(name, record.label, |slot| slot.lineages.push(lineage)).await?)
    }
}

/// Waits for the job to end in a new way. Once an outcome is `stored`, it waits only while the job gets on.
async fn next_ending(
    view: &mut watch::Receiver<View>,
    stored: &[Digest],
) -> Option<Result<Outcome, JobError>> {
    let is_stored = |outcome: &Outcome| stored.contains(&outcome.lineage);
    let is_news = |view: &View| view.ended.as_ref().is_some_and(|ended| !ended.as_ref().is_ok_and(is_stored));
    let (patience, mut furthest) = (if stored.is_empty() { Duration::MAX } else { MAX_OUTAGE }, 0);
    loop {
        let next = view.wait_for(|view| is_news(view) || view.tasks.0 > furthest);
        let view = timeout(patience, next).await.ok()?.ok()?;
        if is_news(&view) {
            return view.ended.clone();
        }
        furthest = view.tasks.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// K1233.
    #[tokio::test(start_paused = true)]
    async fn a_party_that_has_its_result_stays_in_a_long_job_unless_that_stalls() {
        for (tasks, is_waited_for) in [([1, 2, 3, 4], true), ([1, 0, 1, 0], false)] {
            let (job, mut view) = watch::channel(View::default());
            let work = async {
                for done in tasks {
                    job.send_modify(|view| view.tasks.0 = done);
                    sleep(MAX_OUTAGE / 3).await;
                }
                job.send_modify(|view| view.ended = Some(Err(JobError::Unavailable(String::new()))));
            };
            let (ending, ()) = join(next_ending(&mut view, &[Digest::default()]), work).await;
            assert_eq!(ending.is_some(), is_waited_for);
        }
    }
}
