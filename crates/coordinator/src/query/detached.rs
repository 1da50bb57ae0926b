//! Queries that run on without their client, and their results, which stay shares until they are fetched.
//!
//! The catalog has a record of each. A new coordinator opens the unfinished ones again on the snapshot that they
//! began on. The job then has the same name as before, and carries on if the other parties still have it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;
use trefoil_node::Retention;
use trefoil_protocol::approval::Basis;
use trefoil_protocol::audit::Question;
use trefoil_protocol::job::Outcome;
use trefoil_protocol::query::{Admission, MAX_OUTAGE, Refusal};
use trefoil_protocol::retention::{Stage, StoredResult, Ticket, Waiting};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Files, StoreError, decode, encode};

use super::{Queries, Query};
use crate::audit::{DAY_S, now_s};

const PREFIX: &str = "detached/";
const SWEEP_PERIOD: Duration = Duration::from_secs(60);
/// How long a finished job stays open, for a party whose coordinator fell before it had stored its shares.
const LINGER: Duration = Duration::from_secs(15);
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
    /// `Ok` once this party's shares are in the result store.
    ending: Option<Result<(), Refusal>>,
}

impl Record {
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

/// Dropping it cancels the query, unless a client is attached.
struct Running {
    query: Arc<Query>,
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
    pub async fn open(term: Arc<Term>, store: &str, limits: Retention) -> Result<Self, StoreError> {
        let read = |(key, bytes): (String, Vec<u8>)| Some((key[PREFIX.len()..].to_owned(), decode(&bytes)?));
        let records = term.catalog().list(PREFIX).await?.into_iter().filter_map(read).collect();
        let (result_store, records) = (Files::results(store)?, tokio::sync::Mutex::new(records));
        Ok(Self { term, result_store, limits, records, running: Mutex::default() })
    }

    async fn write(&self, name: &str, record: Option<&Record>) -> Result<(), StoreError> {
        self.term.write(&[(&format!("{PREFIX}{name}"), record.map(encode).as_deref())]).await
    }

    async fn end(
        &self,
        name: &str,
        label: Digest,
        ending: &Result<(Admission, Outcome), Refusal>,
    ) -> Result<(), StoreError> {
        if let Ok(shares) = ending {
            self.result_store.put(name, encode(&(label, shares))).await?;
        }
        let mut records = self.records.lock().await;
        let Some(record) = records.get_mut(name).filter(|record| record.label == label) else {
            return Ok(());
        };
        let ending = Some(ending.as_ref().map(drop).map_err(Refusal::clone));
        let ended = Record { ending, ..record.clone() };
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
            (None, _) => Stage::Failed(Failure::Unavailable("its result could not be stored".into()).into()),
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
    pub async fn fetch(&self, researcher: &str, ticket: Ticket) -> Result<(Admission, Outcome), Failure> {
        let name = name_of(researcher, ticket);
        let is_free = |record: &&Record| record.until_s > now_s() && !record.needs_release();
        let Some(label) = self.records.lock().await.get(&name).filter(is_free).map(|record| record.label)
        else {
            return Err(Failure::Refused(format!("you have no released result with the ticket {ticket}")));
        };
        match self.result_store.get(&name).await?.as_deref().and_then(decode::<(Digest, _)>) {
            Some((stored, shares)) if stored == label => Ok(shares),
            _ => Err(Failure::Refused("its shares of the result are lost; ask the query again".into())),
        }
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
        let found = self.find(researcher, ticket).and_then(|query| Some((query.admission()?.clone(), query)));
        let (admission, query) =
            found.ok_or_else(|| Failure::Unavailable("the query is not running".into()))?;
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
            let Question { researcher, key, request, signature, snapshot } = record.question.clone();
            if let Ok(query) = self.attach(researcher, request, record.basis.clone(), (key, signature)) {
                *query.resumed_on.lock() = self.ledger.pin_again(snapshot);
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
        let mut running = self.detached.running.lock();
        let task = tokio::spawn(self.clone().see_through(name.clone(), query.clone()));
        running.insert(name, Running { query, task });
    }

    async fn see_through(self: Arc<Self>, name: String, query: Arc<Query>) {
        let ending = self.outcome_of(&query).await;
        if let (Err(refusal), Some(trail)) = (&ending, query.trail()) {
            trail.note_refusal(&refusal.to_string());
        }
        for _ in 0..STORE_TRIES {
            self.detached.await_catalog().await;
            let Err(error) = self.detached.end(&name, query.label, &ending).await else { break };
            tracing::warn!(%error, "cannot store a detached query's result");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        tokio::time::sleep(LINGER).await;
        self.detached.running.lock().remove(&name);
    }

    /// Waits for the outcome that all three parties have.
    async fn outcome_of(&self, query: &Query) -> Result<(Admission, Outcome), Refusal> {
        let started =
            query.started.get_or_init(|| self.start(query)).await.as_ref().map_err(Refusal::clone)?;
        self.jobs.detach(started.admission.job);
        let mut view = started.view.clone();
        let ended = view.wait_for(|view| view.ended.is_some()).await.ok().and_then(|view| view.ended.clone());
        let ended = ended.ok_or_else(|| Failure::Unavailable("the coordinator is stopping".into()))?;
        let outcome = ended.map_err(Failure::from)?;
        self.detached.await_catalog().await;
        query.trail().expect("it has started").clear_for_answer().await?;
        Ok((started.admission.clone(), outcome))
    }
}
