//! Queries that run on without their client, and their results, which stay shares until they are fetched.
//!
//! The catalog and the store both have a record of each, before its ticket is given. `run` sees them through.

mod in_force;
mod lending;
mod recompute;
mod restore;
mod run;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_node::Retention;
use trefoil_plan::ResultLayout;
use trefoil_protocol::approval::Basis;
use trefoil_protocol::audit::{Event, Question};
use trefoil_protocol::job::Outcome;
use trefoil_protocol::query::Refusal;
use trefoil_protocol::retention::{
    SignedTicket, Stage, Standing, StoredResult, Ticket, Waiting, is_release_signed,
};
use trefoil_records::State;
use trefoil_replies::Admission;
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Files, Merge, Mirrored, StoreError, decode};
use trefoil_wire::{PublicKey, Signature};

use self::in_force::Checked;
use self::lending::Receipt;
use self::recompute::Recomputation;
pub(super) use self::run::Peers;
use self::run::Running;
use super::stewards::with_key;
use super::{Queries, Query};
use crate::audit::{DAY_S, now_s};
use crate::legacy::empty_if_absent;

const PREFIX: &str = "ticket/";
/// Where earlier releases kept a [`Record`] for each, in the catalog alone.
const OLD_PREFIX: &str = "detached/";
const SWEEP_PERIOD: Duration = Duration::from_secs(60);
const SWEEP_RETRY_PAUSE: Duration = Duration::from_secs(2);

/// A detached query, and how it stands.
#[derive(Clone, Serialize, Deserialize)]
struct Record {
    /// The query's label, which its stored shares have too. A ticket can be used again for another query.
    label: Digest,
    question: Question,
    basis: Basis,
    output_bits: u64,
    /// The steward who has released it, if it needed one, as by [`with_key`]. Earlier releases noted only the name.
    released_by: Option<String>,
    since_s: u64,
    until_s: u64,
    /// `Ok` once this party's shares are stored, and the other parties no longer need it.
    ending: Option<Result<(), Refusal>>,
}

impl Record {
    fn query(&self) -> Query {
        let Question { researcher, key, request, signature, .. } = self.question.clone();
        Query::new(self.label, researcher, request, self.basis.clone(), (key, signature))
    }

    fn needs_release(&self) -> bool {
        matches!(self.basis, Basis::Release) && self.released_by.is_none()
    }
}

/// What is kept under a ticket. It stays when its query is discarded, or an old copy would bring that back.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Slot {
    /// Grows with each change.
    version: u64,
    until_s: u64,
    record: Option<Arc<Record>>,
    /// Of the outcomes whose shares are stored, oldest first. The first is the one that is fetched.
    lineages: Vec<Digest>,
    /// Whether the audit log says that shares have left.
    is_fetched: bool,
    /// An earlier release's proof of a discard. It only keeps its place in the encoding.
    #[serde(deserialize_with = "empty_if_absent")]
    discard: Option<Arc<SignedTicket>>,
    #[serde(deserialize_with = "empty_if_absent")]
    recomputation: Recomputation,
}

impl PartialEq for Slot {
    fn eq(&self, other: &Self) -> bool {
        self.version == other.version
    }
}

impl Merge for Slot {
    fn merge(&mut self, other: Self) {
        if other.version > self.version {
            *self = other;
        }
    }
}

impl Slot {
    fn of(record: Record) -> Self {
        Self { until_s: record.until_s, record: Some(record.into()), ..Self::default() }
    }

    /// Whether it has been converted, and not written since.
    fn is_from_earlier_release(&self) -> bool {
        self.version == 0 && self.record.is_some()
    }

    /// Its record, unless the query has failed or is discarded.
    fn live(&self) -> Option<&Record> {
        self.record.as_deref().filter(|record| !matches!(record.ending, Some(Err(_))))
    }

    /// Its record, if the query has ended with a result.
    fn finished(&self) -> Option<&Record> {
        self.live().filter(|record| record.ending.is_some())
    }

    fn edit(&mut self, change: impl FnOnce(&mut Record)) {
        self.record.as_mut().map(Arc::make_mut).map(change);
    }
}

/// The detached queries of one party.
pub(crate) struct Detached {
    result_store: Files,
    pub(super) limits: Retention,
    slots: Arc<Mirrored<Slot>>,
    /// Held from the reading of a slot to the end of its writing.
    changing: tokio::sync::Mutex<()>,
    running: Mutex<BTreeMap<String, Running>>,
    /// Held while a finished result is repaired.
    repairing: tokio::sync::Mutex<()>,
    /// The files that are known to have both receipts.
    with_receipts: Mutex<BTreeSet<String>>,
    /// The tickets whose lost results the other parties could not lend at the last try.
    beyond_repair: Mutex<BTreeSet<String>>,
}

fn shares_lost() -> Failure {
    Failure::Refused("its shares of the result are lost; ask the query again".into())
}

/// A ticket opens nothing for another researcher, since the name covers both.
fn name_of(researcher: &str, ticket: Ticket) -> String {
    Digest::of("trefoil detached query", &(researcher, ticket)).to_string()
}

/// Earlier releases stored one outcome, and did not note its lineage.
fn file_of(name: &str, lineage: Option<&Digest>) -> String {
    lineage.map_or_else(|| name.to_owned(), |lineage| format!("{name}-{lineage}"))
}

fn is_claimed(file: &str, slots: &BTreeMap<String, Slot>) -> bool {
    let name = file.split('-').next().unwrap_or_default();
    slots.get(name).is_some_and(|Slot { record, lineages, .. }| {
        record.as_ref().is_some_and(|it| it.ending.is_none() || file == file_of(name, lineages.first()))
    })
}

/// This party's shares of one outcome of the query with this label.
#[derive(Serialize, Deserialize)]
struct ResultFile {
    label: Digest,
    admission: Admission,
    outcome: Outcome,
    #[serde(deserialize_with = "empty_if_absent")]
    checked: Checked,
    /// From the other holder of each of the two shares.
    #[serde(deserialize_with = "empty_if_absent")]
    receipts: [Option<Receipt>; 2],
}

impl ResultFile {
    fn new(label: Digest, admission: Admission, outcome: Outcome, checked: Checked) -> Self {
        Self { label, admission, outcome, checked, receipts: Default::default() }
    }
}

/// One that has no lineage is an earlier release's.
fn decode_result(bytes: &[u8], lineage: Option<&Digest>) -> Option<ResultFile> {
    if lineage.is_some() {
        return decode(bytes);
    }
    let (label, snapshot, job, layout, outcome): (_, _, _, ResultLayout<u8>, _) = decode(bytes)?;
    Some(ResultFile::new(
        label,
        Admission { snapshot, job, layout: layout.into() },
        outcome,
        Checked::Unknown,
    ))
}

impl Detached {
    pub async fn open(term: Arc<Term>, store: &str, limits: Retention) -> Result<Self, StoreError> {
        let slots = Mirrored::open(term.clone(), store, PREFIX).await?;
        for (key, bytes) in term.catalog().list(OLD_PREFIX).await? {
            if let Some(record) = decode(&bytes) {
                let name = &key[OLD_PREFIX.len()..];
                if slots.get(name).is_none() {
                    slots.put(name, Slot::of(record)).await?;
                }
                term.write(&[(&key, None)]).await?;
            }
        }
        let (changing, running, repairing, with_receipts, beyond_repair) = Default::default();
        Ok(Self {
            result_store: Files::results(store)?,
            limits,
            slots: slots.into(),
            changing,
            running,
            repairing,
            with_receipts,
            beyond_repair,
        })
    }

    pub async fn mend(&self) -> Result<(), StoreError> {
        self.slots.mend().await
    }

    fn records(&self) -> impl Iterator<Item = (String, Arc<Record>)> {
        self.slots.all().into_iter().filter_map(|(name, slot)| Some((name, slot.record?)))
    }

    /// This party's shares of a result, unless they are lost.
    async fn shares(&self, name: &str, slot: &Slot) -> Result<Option<ResultFile>, StoreError> {
        let lineage = slot.lineages.first();
        let file = self.result_store.get(&file_of(name, lineage)).await?;
        let is_its = |file: &ResultFile| slot.record.iter().any(|record| record.label == file.label);
        Ok(file.and_then(|bytes| decode_result(&bytes, lineage)).filter(is_its))
    }

    /// Changes the slot of the query with this label, unless that has been discarded.
    async fn update(
        &self,
        name: &str,
        label: Digest,
        change: impl FnOnce(&mut Slot),
    ) -> Result<(), StoreError> {
        let _turn = self.changing.lock().await;
        let is_its = |slot: &Slot| slot.record.as_ref().is_some_and(|record| record.label == label);
        let Some(mut slot) = self.slots.get(name).filter(is_its) else { return Ok(()) };
        change(&mut slot);
        self.write(name, slot).await
    }

    /// The clock orders it after a write that failed halfway, and after any that only a lost backup knows.
    async fn write(&self, name: &str, slot: Slot) -> Result<(), StoreError> {
        let now_us = std::time::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as u64);
        let version = self.slots.get(name).map_or(0, |earlier| earlier.version + 1).max(now_us);
        self.slots.put(name, Slot { version, ..slot }).await
    }

    /// Deletes the shares that no record names.
    async fn delete_unclaimed(&self) -> Result<(), StoreError> {
        let (files, known) = (self.result_store.traces().await?, self.slots.all());
        if files.iter().all(|file| is_claimed(file, &known)) {
            return Ok(());
        }
        // The store may have been mounted with its tickets, or a successor may have given one out.
        let slots = self.slots.read_afresh().await?;
        for file in files.iter().filter(|file| !is_claimed(file, &slots)) {
            self.result_store.delete(file).await?;
        }
        Ok(())
    }

    /// Forgets what has expired here and at a second party, so that one wrong clock loses nothing. Returns whether
    /// all could be decided.
    async fn sweep(&self, peers: &Peers) -> Result<bool, StoreError> {
        let mut is_decided = true;
        for (name, slot) in self.slots.all().into_iter().filter(|(_, slot)| slot.until_s <= now_s()) {
            if let Some(record) = &slot.record {
                let standings = peers.ask(record.label).await;
                if standings.iter().flatten().all(|standing| standing.is_current) {
                    is_decided &= standings.iter().all(Option::is_some);
                    continue;
                }
            }
            let _turn = self.changing.lock().await;
            if self.slots.get(&name) == Some(slot) {
                self.slots.remove(&name).await?;
                self.cancel(&name).await;
            }
        }
        self.delete_unclaimed().await.map(|()| is_decided)
    }

    /// The queries whose jobs are open and have not ended.
    pub fn under_way(&self) -> BTreeSet<String> {
        self.running
            .lock()
            .iter()
            .filter(|(_, running)| running.is_under_way())
            .map(|(name, _)| name.clone())
            .collect()
    }

    fn stage(&self, name: &str, record: &Record) -> Stage {
        match &record.ending {
            Some(Ok(())) if record.needs_release() => Stage::Waiting,
            Some(Ok(())) => Stage::Ready,
            Some(Err(refusal)) => Stage::Failed(refusal.clone()),
            None => Stage::Running(self.running.lock().get(name).map(Running::progress).unwrap_or_default()),
        }
    }

    /// A researcher's detached queries.
    pub fn list(&self, researcher: &str) -> Vec<StoredResult> {
        let stored = |(name, record): (String, Arc<Record>)| StoredResult {
            ticket: record.question.request.ticket(),
            sql: record.question.request.sql.clone(),
            since_s: record.since_s,
            until_s: record.until_s,
            stage: self.stage(&name, &record),
        };
        self.records().filter(|(_, record)| record.question.researcher == researcher).map(stored).collect()
    }

    /// How far one of them is.
    pub fn look(&self, researcher: &str, ticket: Ticket) -> Result<Stage, Failure> {
        let name = name_of(researcher, ticket);
        let unknown = || format!("you have no query with the ticket {ticket}; it may have expired");
        let record = self.slots.get(&name).and_then(|slot| slot.record);
        Ok(self.stage(&name, record.as_ref().ok_or_else(|| Failure::Refused(unknown()))?))
    }

    /// Fails while one of them is stuck, so that nobody waits for it.
    pub fn check_progress(&self, researcher: &str, ticket: Ticket) -> Result<(), Failure> {
        self.running.lock().get(&name_of(researcher, ticket)).and_then(Running::obstacle).map_or(Ok(()), Err)
    }

    /// Fails if its result's file is lost, so that no other party's shares leave before that is repaired.
    pub async fn check_stored(&self, researcher: &str, ticket: Ticket) -> Result<(), Failure> {
        let name = name_of(researcher, ticket);
        let Some(slot) = self.slots.get(&name).filter(|slot| slot.finished().is_some()) else {
            return Ok(());
        };
        let files = self.result_store.list().await?;
        if files.contains(&file_of(&name, slot.lineages.first())) { Ok(()) } else { Err(shares_lost()) }
    }

    /// What the other parties may know of the query with this label.
    pub fn standing(&self, label: Digest) -> Standing {
        let of_slot = |Slot { record, lineages, until_s, .. }| {
            let record: Arc<Record> = record.filter(|record: &Arc<Record>| record.label == label)?;
            Some(Standing { lineages, is_running: record.ending.is_none(), is_current: until_s > now_s() })
        };
        self.slots.all().into_values().find_map(of_slot).unwrap_or_default()
    }

    /// The results that are ready but for a steward.
    pub fn waiting(&self) -> Vec<Waiting> {
        let waiting = |(_, it): (_, Arc<Record>)| Waiting {
            question: it.question.clone(),
            since_s: it.since_s,
            output_bits: it.output_bits,
        };
        self.records()
            .filter(|(name, it)| matches!(self.stage(name, it), Stage::Waiting))
            .map(waiting)
            .collect()
    }

    /// For how long a discard is needed. A ticket that a backup brings back has expired by then, even one that was given
    /// out before `result_days` was lowered.
    fn discard_age_s(&self, state: &State) -> u64 {
        let slots = self.slots.all();
        let unexpired = state
            .discarded_tickets
            .iter()
            .filter(|((researcher, ticket), _)| slots.contains_key(&name_of(researcher, Ticket(*ticket))));
        let times_s = unexpired.map(|(_, &time_s)| time_s).chain(self.records().map(|(_, it)| it.since_s));
        let oldest_s = times_s.min().map_or(0, |time_s| now_s().saturating_sub(time_s));
        oldest_s.max(u64::from(self.limits.result_days) * DAY_S) + DAY_S
    }

    /// Cancels a query, or deletes its result.
    async fn discard(&self, name: String) -> Result<(), StoreError> {
        let turn = self.changing.lock().await;
        if let Some(Slot { until_s, record: Some(_), .. }) = self.slots.get(&name) {
            self.write(&name, Slot { until_s, ..Slot::default() }).await?;
        }
        self.cancel(&name).await;
        // No other ticket waits for a slow deletion.
        drop(turn);
        self.delete_unclaimed().await
    }
}

impl Queries {
    /// Discards the queries that the certified records say are discarded.
    pub async fn apply_discards(&self) -> Result<(), StoreError> {
        let state = self.ledger.records().state();
        for (name, record) in Vec::from_iter(self.detached.records()) {
            let Question { researcher, request, .. } = &record.question;
            if state.discarded_tickets.contains_key(&(researcher.clone(), request.ticket().0)) {
                self.detached.discard(name).await?;
            }
        }
        Ok(())
    }

    /// Lets a query that has been admitted run on without its client.
    pub async fn detach(self: &Arc<Self>, researcher: &str, ticket: Ticket) -> Result<(), Failure> {
        let (name, detached) = (name_of(researcher, ticket), &self.detached);
        if detached.look(researcher, ticket).is_ok() {
            return Ok(());
        }
        let not_running = || Failure::Unavailable("the query is not running".into());
        let query = self.find(researcher, ticket).ok_or_else(not_running)?;
        let (admission, trail) = query.admission().zip(query.trail()).ok_or_else(not_running)?;
        if admission.layout == trefoil_plan::ResultLayout::NONE {
            return Err(Failure::Refused("the making of a table cannot be detached".into()));
        }
        // The writes may outlast a short query's own pin.
        let _pin = self.ledger.pin_again(admission.snapshot);
        // It is never charged or recorded again.
        trail.await_written().await?;
        let left = self.ledger.time_to_erasure(admission.snapshot.number).await;
        let _turn = detached.changing.lock().await;
        if detached.look(researcher, ticket).is_ok() {
            return Ok(());
        }
        let own = detached.records().filter(|(_, record)| record.question.researcher == researcher).count();
        if own >= detached.limits.results_each {
            return Err(Failure::Refused(format!(
                "you have {own} detached queries, which is the most; `trefoil discard` makes room"
            )));
        }
        if left.is_some_and(|left| left.is_zero()) {
            // Or one ticket after another could put it off for ever.
            return Err(Failure::Unavailable(Refusal::SnapshotGone(admission.snapshot.number).to_string()));
        }
        self.leases.check_room_for_ticket(admission.snapshot.number).await?;
        let since_s = now_s();
        let record = Record {
            label: query.label,
            question: query.question(admission.snapshot),
            basis: query.basis.clone(),
            output_bits: query.charged_bits().ok_or_else(not_running)?,
            released_by: None,
            since_s,
            until_s: since_s + u64::from(detached.limits.result_days) * DAY_S,
            ending: None,
        };
        detached.write(&name, Slot::of(record.clone())).await?;
        trail.detach();
        self.run_detached(name, record.into(), Some(&query));
        Ok(())
    }

    /// Has each ticket's snapshot saved, and takes up the unfinished queries that are not running. At a start it must be
    /// done before the ledger runs, or their snapshots could be deleted first.
    pub fn resume_detached(self: &Arc<Self>) {
        let slots = self.detached.slots.clone();
        self.ledger.save_for_tickets(move || {
            slots.all().values().filter_map(Slot::live).map(|it| it.question.snapshot).collect()
        });
        for (name, record) in self.detached.records().filter(|(_, record)| record.ending.is_none()) {
            if !self.detached.running.lock().contains_key(&name) {
                self.run_detached(name, record, None);
            }
        }
    }

    /// This party's shares of a result that is ready.
    pub async fn fetch(
        &self,
        researcher: &str,
        request: Box<SignedTicket>,
    ) -> Result<(Admission, Outcome), Failure> {
        let ticket = request.ticket;
        let (name, detached) = (name_of(researcher, ticket), &self.detached);
        let slot = detached.slots.get(&name).unwrap_or_default();
        let Some(record) =
            slot.record.clone().filter(|record| matches!(detached.stage(&name, record), Stage::Ready))
        else {
            return Err(Failure::Refused(format!("you have no released result with the ticket {ticket}")));
        };
        self.check_still_allowed(&record.basis, record.released_by.as_deref())?;
        let ResultFile { admission, outcome, checked, .. } =
            detached.shares(&name, &slot).await?.ok_or_else(shares_lost)?;
        self.check_policy_in_force(&record, checked).await?;
        if !slot.is_fetched {
            if !request.holds(researcher, self.ledger.endpoint()) {
                let why = "the request lacks the signature of a key that two parties have certified";
                return Err(Failure::Refused(why.into()));
            }
            self.audit.record(Event::Fetched { identity: record.question.identity(), request }).await?;
            let note =
                |slot: &mut Slot| (slot.is_fetched, slot.recomputation.job) = (true, Some(admission.job));
            detached.update(&name, record.label, note).await?;
        }
        Ok((admission, outcome))
    }

    /// Lets a result be fetched.
    pub async fn release(
        &self,
        release_name: &str,
        steward: &str,
        key: PublicKey,
        signature: Signature,
    ) -> Result<(), Failure> {
        let find =
            || self.detached.records().find(|(_, record)| record.question.release_name() == release_name);
        if find().is_none() {
            self.restore_tickets(&Peers::new(self.ledger.endpoint())).await?;
        }
        let (name, record) =
            find().ok_or_else(|| Failure::Refused(format!("no result has the name {release_name}")))?;
        if !is_release_signed(release_name, key, &signature) {
            return Err(Failure::Refused("the request lacks the steward's signature".into()));
        }
        let released_by = Some(with_key(steward, key));
        if record.released_by != released_by {
            let identity = record.question.identity();
            self.audit
                .record(Event::ReleasedAndSigned { identity, steward: steward.to_owned(), signature })
                .await?;
            let release = |slot: &mut Slot| slot.edit(|record| record.released_by = released_by);
            self.detached.update(&name, record.label, release).await?;
            tracing::info!(
                steward,
                researcher = record.question.researcher,
                release_name,
                "released a result"
            );
        }
        Ok(())
    }

    /// Takes the tickets that this party has lost from the others, and deletes results that are due, for ever.
    pub async fn sweep_detached(&self) -> Infallible {
        futures::future::join(self.keep_restoring_tickets(), self.keep_deleting_results()).await.0
    }

    /// Deletes results as they expire, and those whose discard this party has missed or forgotten.
    async fn keep_deleting_results(&self) -> Infallible {
        let peers = Peers::new(self.ledger.endpoint());
        loop {
            let records = self.ledger.records();
            let is_caught_up = records.await_caught_up().await.is_ok();
            let discarded = async {
                self.apply_discards().await?;
                records.forget_discards(self.detached.discard_age_s(&records.state())).await
            };
            let swept = discarded
                .await
                .and(self.detached.sweep(&peers).await)
                .map(|is_decided| is_decided && is_caught_up);
            if let Err(error) = &swept {
                tracing::warn!(%error, "cannot delete expired or discarded results");
            }
            tokio::time::sleep(if swept.unwrap_or(true) { SWEEP_PERIOD } else { SWEEP_RETRY_PAUSE }).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use trefoil_client::audit::{Seen, audit};
    use trefoil_client::retention::RetentionClient;
    use trefoil_protocol::query::{Reading, Request};
    use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
    use trefoil_schema::Datum;
    use trefoil_store::{catalog, encode};
    use trefoil_wire::{Endpoint, PARTIES, Policy, Role, Service, rpc};

    use super::*;
    use crate::ledger::tests::cluster::{Cluster, SCHEMA};
    use crate::testing::eventually;

    #[tokio::test]
    async fn an_earlier_release_s_unfinished_query_is_charged_for_its_larger_result() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1, 2]).await.unwrap();
        let (ada, sql) =
            (cluster.keys.profile(Role::Researcher("ada".into())).unwrap(), "SELECT SUM(person) FROM visits");
        let request =
            Request { nonce: Digest::default(), sql: sql.into(), reading: Reading::Newest { at_least: 0 } };
        let (ticket, label) =
            (request.ticket(), Digest::of("trefoil query", &("ada", &request, Basis::SelfService)));
        let (signature, snapshot) = (request.sign(&ada.key), cluster.newest(0).await.position());
        let record = encode(&Record {
            label,
            question: Question {
                researcher: "ada".into(),
                key: ada.key.public(),
                request,
                signature,
                snapshot,
            },
            basis: Basis::SelfService,
            output_bits: 1,
            released_by: None,
            since_s: now_s(),
            until_s: now_s() + DAY_S,
            ending: None,
        });
        for party in 0..PARTIES {
            cluster.kill_node(party, "coordinator");
            let catalog = catalog::open(cluster.path(party, "catalog").to_str().unwrap()).await.unwrap();
            let key = format!("{OLD_PREFIX}{}", name_of("ada", ticket));
            assert!(catalog.swap(&[], &[(&key, Some(&record))]).await.unwrap());
        }
        (0..PARTIES).for_each(|party| cluster.start_node(party, "coordinator"));
        cluster.await_first_coordinators();

        let answer = RetentionClient::new(&ada).unwrap().fetch(ticket, drop).await.unwrap();
        assert_eq!(answer.rows.rows, [[Datum::Integer(3)]]);
        let auditor = cluster.keys.profile(Role::Auditor("eve".into())).unwrap();
        let report = audit(&auditor, &Seen::default()).await.unwrap();
        assert!(report.findings.is_empty() && report.queries[0].output_bits > Some(1));
    }

    #[tokio::test]
    async fn the_stored_shares_of_one_query_do_not_leave_as_another_s() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1, 2]).await.unwrap();
        let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
        let (retention, mut stored) = (RetentionClient::new(&ada).unwrap(), Vec::new());
        let files = Files::results(cluster.path(1, "store").to_str().unwrap()).unwrap();
        for sql in ["SELECT SUM(person) FROM visits", "SELECT COUNT(*) FROM visits"] {
            let ticket = trefoil_client::query::detach(&ada, sql, None).await.unwrap();
            retention.fetch(ticket, drop).await.unwrap();
            let mut names = files.list().await.unwrap();
            names.retain(|file| file.starts_with(&name_of("ada", ticket)));
            stored.push((ticket, names));
        }
        let other = files.get(&stored[0].1[0]).await.unwrap().unwrap();
        for file in &stored[1].1 {
            files.put(file, other.clone()).await.unwrap();
        }
        let party =
            rpc::Client::<_, RetentionReply>::coordinator(&Endpoint::client(&ada).unwrap(), 1, Service::Keep);
        let fetch = RetentionRequest::Fetch(SignedTicket::new(&ada, stored[1].0).into());
        let error = party.call(&fetch, Duration::from_secs(60)).await.unwrap().unwrap_err();
        assert!(error.to_string().contains("shares of the result are lost"), "{error}");
        assert_eq!(retention.fetch(stored[1].0, drop).await.unwrap().rows.rows, [[Datum::Integer(2)]]);
    }

    #[test]
    fn the_key_that_asked_counts_for_its_ticket_once_it_has_expired_but_not_if_it_was_never_certified() {
        let [cluster, other] = [(); 2].map(|()| Cluster::stopped(SCHEMA, Policy::Open));
        let endpoint = cluster.keys.coordinator(0, 0, &cluster.path(0, "")).unwrap().endpoint().unwrap();
        for (keys, counts) in [(&cluster.keys, true), (&other.keys, false)] {
            let ada = crate::testing::expired(keys, "ada");
            let question = Question { key: ada.key.public(), ..record().question };
            let signed = SignedTicket::new(&ada, question.request.ticket());
            assert_eq!(signed.is_for(&question, &endpoint, now_s()), counts);
        }
    }

    #[tokio::test]
    async fn a_party_fetches_only_on_a_request_that_it_could_show() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1, 2]).await.unwrap();
        let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
        let ticket = trefoil_client::query::detach(&ada, "SELECT COUNT(*) FROM visits", None).await.unwrap();
        let client =
            rpc::Client::<_, RetentionReply>::coordinator(&Endpoint::client(&ada).unwrap(), 1, Service::Keep);
        let ask = async |request| client.call(&request, Duration::from_secs(60)).await.unwrap();
        let eve = cluster.keys.profile(Role::Researcher("eve".into())).unwrap();
        eventually(async || {
            let refusal =
                ask(RetentionRequest::Fetch(SignedTicket::new(&eve, ticket).into())).await.unwrap_err();
            refusal.to_string().contains("lacks the signature")
        })
        .await;
    }

    #[test]
    fn a_slot_that_was_stored_without_room_for_a_discard_is_read() {
        let Slot { until_s, record, lineages, .. } = Slot::of(record());
        let slot: Slot = decode(&encode(&(7_u64, until_s, record, lineages, true))).unwrap();
        assert!(slot.version == 7 && slot.is_fetched && slot.record.is_some() && slot.discard.is_none());
    }

    pub(super) async fn open(catalog: &impl AsRef<Path>, store: &impl AsRef<Path>) -> Detached {
        let catalog = catalog::open(catalog.as_ref().to_str().unwrap()).await.unwrap();
        let term = Term::win(catalog, "a", Duration::from_secs(1)).await;
        Detached::open(term.into(), store.as_ref().to_str().unwrap(), Retention::default()).await.unwrap()
    }

    pub(super) fn record() -> Record {
        let key = trefoil_wire::PrivateKey::generate();
        let request = Request { nonce: Digest::default(), sql: String::new(), reading: Reading::Retained(0) };
        let (key, signature, snapshot) = (key.public(), request.sign(&key), Default::default());
        Record {
            label: Digest([1; 32]),
            question: Question { researcher: "ada".into(), key, request, signature, snapshot },
            basis: Basis::Release,
            output_bits: 1,
            released_by: None,
            since_s: 0,
            until_s: 0,
            ending: None,
        }
    }

    async fn store_a_result(detached: &Detached) {
        detached.write("ticket", Slot::of(Record { ending: Some(Ok(())), ..record() })).await.unwrap();
        detached.result_store.put("ticket", b"shares".to_vec()).await.unwrap();
    }

    #[tokio::test]
    async fn a_coordinator_that_has_been_replaced_deletes_no_result() {
        let [catalog, store] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let paused = open(&catalog, &store).await;
        paused.write("ticket", Slot::default()).await.unwrap();
        let successor = open(&catalog, &store).await;
        store_a_result(&successor).await;
        let swept = paused.delete_unclaimed().await;
        assert_eq!(successor.result_store.list().await.unwrap(), ["ticket"]);
        assert!(matches!(swept, Err(StoreError::Fenced)));
    }

    #[tokio::test]
    async fn no_ticket_waits_for_the_deletion_of_another() {
        let [catalog, store] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let detached = open(&catalog, &store).await;
        store_a_result(&detached).await;
        let mut discard = std::pin::pin!(detached.discard("ticket".into()));
        tokio::select! {
            biased;
            _ = &mut discard => panic!("the lock was held until the files were deleted"),
            _turn = detached.changing.lock() => {}
        }
        discard.await.unwrap();
        assert!(detached.result_store.list().await.unwrap().is_empty());
    }

    #[tokio::test]
    async fn a_store_that_is_mounted_late_keeps_the_results_that_it_has_tickets_for() {
        let [catalog, store, new_catalog, mount_point] = [(); 4].map(|()| tempfile::tempdir().unwrap());
        store_a_result(&open(&catalog, &store).await).await;
        let detached = open(&new_catalog, &mount_point).await;
        for folder in ["records", "results"] {
            std::fs::rename(store.path().join(folder), mount_point.path().join(folder)).unwrap();
        }
        detached.result_store.put("stray", b"shares".to_vec()).await.unwrap();
        detached.delete_unclaimed().await.unwrap();
        assert_eq!(detached.result_store.list().await.unwrap(), ["ticket"]);
    }

    #[tokio::test]
    async fn what_becomes_of_a_discarded_query_does_not_touch_the_next_with_its_ticket() {
        let [catalog, store, new_catalog, new_store] = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let detached = open(&catalog, &store).await;
        detached.write("ticket", Slot::of(record())).await.unwrap();
        detached.update("ticket", Digest([2; 32]), |_| panic!("it is another query's")).await.unwrap();
        detached.update("ticket", Digest([1; 32]), |slot| slot.is_fetched = true).await.unwrap();

        // Nor does a backup bring it back, once a party that had lost all of it has written something else.
        open(&new_catalog, &new_store).await.write("ticket", Slot::default()).await.unwrap();
        assert_eq!(open(&new_catalog, &store).await.records().count(), 0);
    }
}
