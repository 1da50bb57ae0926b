//! Queries that run on without their client, and their results, which stay shares until they are fetched.
//!
//! The catalog has a record of each. A new coordinator opens the unfinished ones again on the snapshot that they
//! began on, with the shares that it had then. The job then has the same name as before, and carries on if the other parties still have it.
//!
//! A query is unfinished until all three parties have stored their shares of one outcome. One that falls before it has
//! done so cannot run the job again without the other two.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};
use trefoil_node::Retention;
use trefoil_protocol::approval::Basis;
use trefoil_protocol::audit::Question;
use trefoil_protocol::job::Outcome;
use trefoil_protocol::query::{Admission, FirstAdmission, MAX_OUTAGE, Refusal, StoredAdmission};
use trefoil_protocol::retention::{RetentionReply, RetentionRequest, Stage, StoredResult, Ticket, Waiting};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Files, Location, StoreError, decode, encode};
use trefoil_wire::{Endpoint, PARTIES, Party, Service, rpc};

use super::{Queries, Query, Started};
use crate::audit::{DAY_S, now_s};
use crate::jobs::View;
use crate::ledger::{Ledger, Revision};

const PREFIX: &str = "detached/";
const SWEEP_PERIOD: Duration = Duration::from_secs(60);
/// How long a party that knows nothing of a query may yet be told to detach it.
const DETACH_TIMEOUT: Duration = Duration::from_secs(15);
const ASK_TIMEOUT: Duration = Duration::from_secs(5);
const STORE_TRIES: usize = 30;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
struct Record {
    /// The query's label, which its stored shares have too. A ticket can be used again for another query.
    label: Digest,
    question: Question,
    basis: Basis,
    output_bits: u64,
    /// The steward who has released it, if it needed one.
    released_by: Option<String>,
    since_s: u64,
    until_s: u64,
    /// `Ok` once this party's shares are in the result store, and the other parties no longer need it.
    ending: Option<Result<(), Refusal>>,
    /// Of the [`Revision`] that it reads. It is stored after the other fields, and an earlier release has left it out.
    #[serde(skip)]
    written_in: Option<u64>,
}

impl Record {
    fn encode(&self) -> Vec<u8> {
        encode(&(self, self.written_in))
    }

    fn decode(bytes: &[u8]) -> Option<Record> {
        let whole = decode::<(Record, _)>(bytes).map(|(record, written_in)| Record { written_in, ..record });
        whole.or_else(|| decode(bytes))
    }

    fn revision(&self, ledger: &Ledger) -> Revision {
        let position = self.question.snapshot;
        match self.written_in {
            Some(written_in) => Revision { position, written_in },
            None => ledger.latest_revision(position),
        }
    }

    fn needs_release(&self) -> bool {
        matches!(self.basis, Basis::Release) && self.released_by.is_none()
    }
}

/// The detached queries of one party.
pub(crate) struct Detached {
    term: Arc<Term>,
    result_store: Files,
    pub(super) limits: Retention,
    /// By their names. Locked across each write, so that it and the catalog change in the same order.
    records: tokio::sync::Mutex<BTreeMap<String, Record>>,
    running: Mutex<BTreeMap<String, Running>>,
}

/// Of the outcome whose shares are in the result store.
type StoredLineage = watch::Sender<Option<Digest>>;

/// Dropping it cancels the query, unless a client is attached.
struct Running {
    query: Arc<Query>,
    stored: StoredLineage,
    task: JoinHandle<()>,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// A ticket opens nothing for another researcher, since the name covers both.
fn name_of(researcher: &str, ticket: Ticket) -> String {
    Digest::of("trefoil detached query", &(researcher, ticket)).to_string()
}

impl Detached {
    pub async fn open(term: Arc<Term>, store: &Location, limits: Retention) -> Result<Self, StoreError> {
        let read =
            |(key, bytes): (String, Vec<u8>)| Some((key[PREFIX.len()..].to_owned(), Record::decode(&bytes)?));
        let records = term.catalog().list(PREFIX).await?.into_iter().filter_map(read).collect();
        let (result_store, records) = (Files::results(store)?, tokio::sync::Mutex::new(records));
        Ok(Self { term, result_store, limits, records, running: Mutex::default() })
    }

    async fn write(&self, name: &str, record: Option<&Record>) -> Result<(), StoreError> {
        self.term.write(&[(&format!("{PREFIX}{name}"), record.map(Record::encode).as_deref())]).await
    }

    async fn end(&self, name: &str, label: Digest, ending: &Result<(), Refusal>) -> Result<(), StoreError> {
        let mut records = self.records.lock().await;
        let Some(record) = records.get_mut(name).filter(|record| record.label == label) else {
            return Ok(());
        };
        let ended = Record { ending: Some(ending.clone()), ..record.clone() };
        self.write(name, Some(&ended)).await?;
        *record = ended;
        Ok(())
    }

    /// A result that has been computed is worth waiting out an outage of the catalog for.
    async fn await_catalog(&self) {
        while (RETRY_PAUSE..MAX_OUTAGE).contains(&self.term.since_renewal()) {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn persevere<F: Future<Output = Result<(), StoreError>>>(
        &self,
        write: impl Fn() -> F,
    ) -> Result<(), StoreError> {
        for _ in 1..STORE_TRIES {
            self.await_catalog().await;
            let Err(error) = write().await else { return Ok(()) };
            tracing::warn!(%error, "cannot store a detached query's result");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        write().await
    }

    async fn read_shares(
        &self,
        name: &str,
        label: Digest,
    ) -> Result<Option<(StoredAdmission, Outcome)>, StoreError> {
        let Some(bytes) = self.result_store.get(name).await? else { return Ok(None) };
        let stored = decode::<(Digest, _)>(&bytes).or_else(|| {
            let (label, admission, outcome) = decode::<(_, FirstAdmission, _)>(&bytes)?;
            Some((label, (admission.into(), outcome)))
        });
        Ok(stored.filter(|(stored_label, _)| *stored_label == label).map(|(_, shares)| shares))
    }

    /// Tells another party which outcome of the query with this label is stored here, if one is yet.
    pub async fn stored_lineage(&self, label: Digest) -> Result<Option<Digest>, Failure> {
        let never = || Failure::Refused("it has no result of that query".into());
        let name = {
            let records = self.records.lock().await;
            let (name, record) =
                records.iter().find(|(_, record)| record.label == label).ok_or_else(never)?;
            match (&record.ending, self.running.lock().get(name)) {
                (None, Some(running)) => return Ok(*running.stored.borrow()),
                (Some(Ok(())), _) => name.clone(),
                _ => return Err(never()),
            }
        };
        let (_, outcome) = self.read_shares(&name, label).await?.ok_or_else(never)?;
        Ok(Some(outcome.lineage))
    }

    async fn forget(&self, name: &str) -> Result<(), StoreError> {
        let mut records = self.records.lock().await;
        self.write(name, None).await?;
        records.remove(name);
        self.running.lock().remove(name);
        self.result_store.delete(name).await
    }

    /// Deletes what has expired, and lockers that a crash has left without a record.
    async fn sweep(&self) -> Result<(), StoreError> {
        let mut stale = self.result_store.list().await?;
        {
            let records = self.records.lock().await;
            stale.retain(|name| !records.contains_key(name));
            stale.extend(records.iter().filter(|it| it.1.until_s <= now_s()).map(|it| it.0.clone()));
        }
        for name in stale {
            self.forget(&name).await?;
        }
        Ok(())
    }

    fn stage(&self, name: &str, record: &Record) -> Stage {
        match (&record.ending, self.running.lock().get(name)) {
            (Some(Ok(())), _) if record.needs_release() => Stage::Waiting,
            (Some(Ok(())), _) => Stage::Ready,
            (Some(Err(refusal)), _) => Stage::Failed(refusal.clone()),
            (None, Some(running)) if !running.task.is_finished() => Stage::Running(running.query.progress()),
            (None, _) => Stage::Failed(not_stored().into()),
        }
    }

    /// A researcher's detached queries.
    pub async fn list(&self, researcher: &str) -> Vec<StoredResult> {
        let records = self.records.lock().await;
        let own = records.iter().filter(|(_, record)| record.question.researcher == researcher);
        let parked = |(name, record): (&String, &Record)| StoredResult {
            ticket: record.question.request.ticket(),
            sql: record.question.request.sql.clone(),
            since_s: record.since_s,
            until_s: record.until_s,
            stage: self.stage(name, record),
        };
        own.filter(|(_, record)| record.until_s > now_s()).map(parked).collect()
    }

    /// How far one of them is.
    pub async fn look(&self, researcher: &str, ticket: Ticket) -> Result<Stage, Failure> {
        let (name, records) = (name_of(researcher, ticket), self.records.lock().await);
        let record = records.get(&name).filter(|record| record.until_s > now_s());
        let unknown = || format!("you have no query with the ticket {ticket}; it may have expired");
        Ok(self.stage(&name, record.ok_or_else(|| Failure::Refused(unknown()))?))
    }

    /// This party's shares of a result that is ready.
    pub async fn fetch(
        &self,
        ledger: &Ledger,
        researcher: &str,
        ticket: Ticket,
    ) -> Result<(Admission, Outcome), Failure> {
        let name = name_of(researcher, ticket);
        let is_free = |record: &&Record| record.until_s > now_s() && !record.needs_release();
        let Some(record) = self.records.lock().await.get(&name).filter(is_free).cloned() else {
            return Err(Failure::Refused(format!("you have no released result with the ticket {ticket}")));
        };
        let lost = || Failure::Refused("its shares of the result are lost; ask the query again".into());
        let (admission, outcome) = self.read_shares(&name, record.label).await?.ok_or_else(lost)?;
        Ok((admission.with(ledger.changed_by(record.revision(ledger)).await?), outcome))
    }

    /// The results that are ready but for a steward.
    pub async fn waiting(&self) -> Vec<Waiting> {
        let records = self.records.lock().await;
        let waits = |record: &&Record| {
            record.needs_release() && matches!(record.ending, Some(Ok(()))) && record.until_s > now_s()
        };
        let waiting = |it: &Record| Waiting {
            question: it.question.clone(),
            since_s: it.since_s,
            output_bits: it.output_bits,
        };
        records.values().filter(waits).map(waiting).collect()
    }

    /// Lets a result be fetched.
    pub async fn release(&self, release_name: &str, steward: &str) -> Result<(), Failure> {
        let mut records = self.records.lock().await;
        let found = records.iter_mut().find(|(_, record)| record.question.release_name() == release_name);
        let (name, record) =
            found.ok_or_else(|| Failure::Refused(format!("no result has the name {release_name}")))?;
        let released = Record { released_by: Some(steward.to_owned()), ..record.clone() };
        self.write(name, Some(&released)).await?;
        tracing::info!(steward, researcher = record.question.researcher, release_name, "released a result");
        *record = released;
        Ok(())
    }

    /// Cancels a query, or deletes its result.
    pub async fn discard(&self, researcher: &str, ticket: Ticket) -> Result<(), Failure> {
        Ok(self.forget(&name_of(researcher, ticket)).await?)
    }
}

impl Queries {
    /// Lets a query that has been admitted run on without its client.
    pub async fn detach(self: &Arc<Self>, researcher: &str, ticket: Ticket) -> Result<(), Failure> {
        let (name, detached) = (name_of(researcher, ticket), &self.detached);
        let mut records = detached.records.lock().await;
        if records.contains_key(&name) {
            return Ok(());
        }
        let own = records.values().filter(|record| record.question.researcher == researcher).count();
        if own >= detached.limits.results_each {
            return Err(Failure::Refused(format!(
                "you have {own} detached queries, which is the most; `trefoil discard` makes room"
            )));
        }
        let not_running = || Failure::Unavailable("the query is not running".into());
        let query = self.find(researcher, ticket).ok_or_else(not_running)?;
        let Started { admission, revision, .. } = query.admitted().ok_or_else(not_running)?;
        let since_s = now_s();
        let until_s = since_s + u64::from(detached.limits.result_days) * DAY_S;
        let record = Record {
            label: query.label,
            question: query.question(admission.snapshot),
            basis: query.basis.clone(),
            output_bits: admission.layout.output_bits(),
            released_by: None,
            since_s,
            until_s,
            ending: None,
            written_in: Some(revision.written_in),
        };
        detached.write(&name, Some(&record)).await?;
        records.insert(name.clone(), record);
        self.run_detached(name, query);
        Ok(())
    }

    /// Takes up the last coordinator's unfinished queries. It must be done before the ledger runs, or their
    /// snapshots could be deleted first.
    pub async fn resume_detached(self: &Arc<Self>) {
        let records = self.detached.records.lock().await;
        for (name, record) in records.iter().filter(|(_, record)| record.ending.is_none()) {
            let Question { researcher, key, request, signature, .. } = record.question.clone();
            if let Ok(query) = self.attach(researcher, request, record.basis.clone(), (key, signature)) {
                *query.resumed_on.lock() = self.ledger.pin_for_detached(record.revision(&self.ledger));
                self.run_detached(name.clone(), query);
            }
        }
    }

    /// Deletes results as they expire, for ever.
    pub async fn sweep_detached(&self) -> Infallible {
        loop {
            if let Err(error) = self.detached.sweep().await {
                tracing::warn!(%error, "cannot delete expired results");
            }
            tokio::time::sleep(SWEEP_PERIOD).await;
        }
    }

    fn run_detached(self: &Arc<Self>, name: String, query: Arc<Query>) {
        let (mut running, stored) = (self.detached.running.lock(), watch::Sender::new(None));
        let task = tokio::spawn(self.clone().see_through(name.clone(), query.clone(), stored.clone()));
        running.insert(name, Running { query, stored, task });
    }

    async fn see_through(self: Arc<Self>, name: String, query: Arc<Query>, stored: StoredLineage) {
        let ending = tokio::select! {
            ending = self.keep_storing(&name, &query, &stored) => ending,
            () = self.await_others(&name, query.label, &stored) => Ok(()),
        };
        // Shares that are stored may be of use, even if the job could not be run again.
        let is_tampered = matches!(ending, Err(Refusal::Failed(Failure::Tampered(_))));
        let ending = if stored.borrow().is_some() && !is_tampered { Ok(()) } else { ending };
        if let (Err(refusal), Some(trail)) = (&ending, query.trail()) {
            trail.note_refusal(&refusal.to_string());
        }
        _ = self.detached.persevere(|| self.detached.end(&name, query.label, &ending)).await;
        self.detached.running.lock().remove(&name);
    }

    /// Runs the job, and stores each outcome that all three parties have. There is a second if one of them has lost the
    /// first before storing it. It ends well only when the others have been waited for long enough.
    async fn keep_storing(&self, name: &str, query: &Query, stored: &StoredLineage) -> Result<(), Refusal> {
        let started =
            query.started.get_or_init(|| self.start(query)).await.as_ref().map_err(Refusal::clone)?;
        let _pin = self.ledger.pin_for_detached(started.revision);
        self.jobs.detach(started.admission.job);
        let (mut view, mut last) = (started.view.clone(), None);
        loop {
            let is_new = |view: &View| {
                view.ended.as_ref().is_some_and(|it| !it.as_ref().is_ok_and(|it| Some(it.lineage) == last))
            };
            let next = async { view.wait_for(is_new).await.ok().and_then(|view| view.ended.clone()) };
            let limit = if last.is_some() { MAX_OUTAGE } else { Duration::MAX };
            let Ok(ended) = timeout(limit, next).await else { return Ok(()) };
            let ended = ended.ok_or_else(|| Failure::Unavailable("the coordinator is stopping".into()))?;
            let outcome = ended.map_err(Failure::from)?;
            self.detached.await_catalog().await;
            query.trail().expect("it has started").clear_for_answer().await?;
            let shares = (query.label, (StoredAdmission::of(&started.admission), &outcome));
            let put = || self.detached.result_store.put(name, encode(&shares));
            self.detached.persevere(put).await.map_err(|_| not_stored())?;
            last = Some(outcome.lineage);
            stored.send_replace(last);
        }
    }

    /// Waits until this party has stored shares, and both others have stored theirs of the same outcome or never will.
    async fn await_others(&self, name: &str, label: Digest, stored: &StoredLineage) {
        if let Ok(Some((_, outcome))) = self.detached.read_shares(name, label).await {
            // The last coordinator has stored them.
            stored.send_modify(|stored| _ = stored.get_or_insert(outcome.lineage));
        }
        let (mut own, endpoint) = (stored.subscribe(), self.ledger.endpoint());
        loop {
            let lineage = *own.borrow_and_update();
            let [next, previous] = [1, 2]
                .map(|step| await_stored(endpoint, (endpoint.party() + step) % PARTIES, label, lineage));
            tokio::select! {
                _ = join(next, previous), if lineage.is_some() => return,
                _ = own.changed() => {}
            }
        }
    }
}

/// Waits until `party` has stored the outcome with this lineage, or has said for a while that it will store none.
async fn await_stored(endpoint: &Endpoint, party: Party, label: Digest, lineage: Option<Digest>) {
    let client = rpc::Client::<_, RetentionReply>::coordinator(endpoint, party, Service::Keep);
    let began = Instant::now();
    loop {
        match client.call(&RetentionRequest::StoredLineage(label), ASK_TIMEOUT).await {
            Ok(Ok(reply)) if decode(&reply) == Some(lineage) => return,
            Ok(Err(Failure::Refused(_))) if began.elapsed() > DETACH_TIMEOUT => return,
            _ => tokio::time::sleep((began.elapsed() / 2).min(RETRY_PAUSE)).await,
        }
    }
}

fn not_stored() -> Failure {
    Failure::Unavailable("its result could not be stored".into())
}
