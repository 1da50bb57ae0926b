//! Retained snapshots and detached queries. Each thing is asked of all three parties, and holds only if all agree.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use futures::future::join3;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use trefoil_protocol::job::Outcome;
use trefoil_protocol::query::{Admission, Progress};
pub use trefoil_protocol::retention::{Lease, Stage, StoredResult, Ticket, Waiting};
use trefoil_protocol::retention::{
    LeaseChange, RetentionReply, RetentionRequest, SignedTicket, TicketUse, sign_release,
};
use trefoil_protocol::status::Status;
use trefoil_store::upload::Failure;
use trefoil_wire::{Endpoint, PARTIES, Party, Profile, Role, Service, Withdrawal, rpc};

use crate::query::{Answer, QueryError, alike};

/// How long a party may be silent: enough for its coordinator to restart, or a standby to take over.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(8);
/// Enough to read the largest result from a slow store. Its time on the way is not counted.
const FETCH_TIMEOUT: Duration = Duration::from_secs(90);
/// How often a snapshot may be replaced just before it is kept.
const MAX_KEEP_TRIES: usize = 20;
/// More than honest parties grant.
const MAX_RECOVERIES: usize = 5;
const POLL: Duration = Duration::from_millis(200);

/// A researcher's connections to the three parties.
pub struct RetentionClient {
    profile: Profile,
    endpoint: Endpoint,
    clients: [rpc::Client<RetentionRequest, RetentionReply>; PARTIES],
}

impl RetentionClient {
    /// Connects when first used.
    pub fn new(profile: &Profile) -> Result<RetentionClient, Failure> {
        let endpoint = Endpoint::client(profile)?;
        let clients = std::array::from_fn(|party| rpc::Client::coordinator(&endpoint, party, Service::Keep));
        Ok(RetentionClient { profile: profile.clone(), endpoint, clients })
    }

    /// The number of the newest snapshot. It is the middle one of the three parties', so no one party sets it.
    pub async fn newest(&self) -> Result<u64, Failure> {
        Ok(self.newest_of_each().await?[1])
    }

    /// In ascending order.
    async fn newest_of_each(&self) -> Result<[u64; PARTIES], Failure> {
        let ask = async |party| {
            let status = Status::ask(&self.endpoint, party, TIMEOUT).await;
            status.map(|status| status.snapshot).map_err(|error| Failure::from(error).at(party))
        };
        let mut numbers = each_party(ask).await?;
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Keeps the snapshot that was the newest a moment ago, or if that has been replaced a later one. Returns its number.
    pub async fn keep_or_later(&self, mut number: u64, days: u32, researcher: &str) -> Result<u64, Failure> {
        for _ in 0..MAX_KEEP_TRIES {
            let refusal = match self.keep(number, days, researcher).await {
                Err(refusal @ Failure::Refused(_)) => refusal,
                kept => return kept.map(|()| number),
            };
            let [_, middle, highest] = self.newest_of_each().await?;
            if highest == number {
                return Err(refusal);
            }
            number = highest.min(middle.saturating_add(1));
        }
        Err(Failure::Unavailable("the parties do not agree on the newest snapshot".into()))
    }

    /// Has all three parties keep a snapshot for `days` from now.
    pub async fn keep(&self, snapshot: u64, days: u32, researcher: &str) -> Result<(), Failure> {
        let is_renewal = |lease: &Lease| lease.snapshot == snapshot && lease.researcher == researcher;
        let had_hold =
            self.all::<Vec<Lease>>(&RetentionRequest::Leases).await?.iter().flatten().any(is_renewal);
        let keep = stamp();
        let kept = self.change_lease(snapshot, Some(days), keep).await;
        if kept.is_err() && !had_hold {
            // A party that agreed should not spend its room on it. Failing that, the hold expires.
            _ = self.all::<()>(&RetentionRequest::UndoKeep { snapshot, keep, stamp: stamp() }).await;
        }
        kept
    }

    /// Ends this researcher's lease on a snapshot.
    pub async fn release(&self, snapshot: u64) -> Result<(), Failure> {
        self.change_lease(snapshot, None, stamp()).await
    }

    async fn change_lease(&self, snapshot: u64, days: Option<u32>, stamp: u64) -> Result<(), Failure> {
        let Role::Researcher(researcher) = self.profile.role.clone() else {
            return Err(Failure::Refused("only a researcher can keep or release a snapshot".into()));
        };
        let signed = LeaseChange { researcher, snapshot, days, stamp }.sign(&self.profile);
        self.all::<()>(&RetentionRequest::ChangeLease(signed.into())).await.map(drop)
    }

    /// The holds that at least two parties have, which is what it takes for a snapshot to be read.
    pub async fn leases(&self) -> Result<Vec<Lease>, Failure> {
        Ok(self
            .copies_of_leases()
            .await?
            .into_iter()
            .filter_map(|copies| copies.into_iter().nth(1))
            .collect())
    }

    /// The holds that only one party has. They save a snapshot's files, and take room until they are released.
    pub async fn lone_leases(&self) -> Result<Vec<Lease>, Failure> {
        Ok(self.copies_of_leases().await?.into_iter().filter(|copies| copies.len() == 1).flatten().collect())
    }

    /// The kept snapshots that some party says it cannot read, each with the first such party and its reason.
    pub async fn unreadable(&self) -> Result<BTreeMap<u64, Failure>, Failure> {
        let lists = self.all::<Vec<(u64, String)>>(&RetentionRequest::Unreadable).await?;
        let of_party = |(party, list): (Party, Vec<_>)| {
            list.into_iter().map(move |(number, why)| (number, Failure::Refused(why).at(party)))
        };
        Ok(lists.into_iter().enumerate().rev().flat_map(of_party).collect())
    }

    /// The parties' copies of each hold, the longest first. No party counts twice.
    async fn copies_of_leases(&self) -> Result<Vec<Vec<Lease>>, Failure> {
        let mut lists = self.all::<Vec<Lease>>(&RetentionRequest::Leases).await?;
        let name = |lease: &Lease| (lease.snapshot, lease.researcher.clone());
        for list in &mut lists {
            list.sort_by_key(name);
            list.dedup_by_key(|lease| name(lease));
        }
        let mut leases = lists.concat();
        leases.sort_by_key(|lease| (name(lease), std::cmp::Reverse(lease.until_s)));
        let copies = leases.chunk_by(|one, other| name(one) == name(other));
        Ok(copies.map(<[Lease]>::to_vec).collect())
    }

    /// This researcher's detached queries, oldest first, each as far as the party that is furthest behind.
    pub async fn parked(&self) -> Result<Vec<StoredResult>, Failure> {
        let mut parked: Vec<StoredResult> = Vec::new();
        for other in
            self.all::<Vec<StoredResult>>(&RetentionRequest::StoredResult).await?.into_iter().flatten()
        {
            match parked.iter_mut().find(|known| known.ticket == other.ticket) {
                Some(known) if readiness(&other.stage) < readiness(&known.stage) => *known = other,
                Some(_) => {}
                None => parked.push(other),
            }
        }
        parked.sort_by_key(|parked| parked.since_s);
        Ok(parked)
    }

    /// Waits for a detached query, and puts its result together. The parties keep their shares until they expire.
    /// If one has lost them, all three compute the result again.
    pub async fn fetch(&self, ticket: Ticket, progress: impl Fn(Progress)) -> Result<Answer, QueryError> {
        let mut recoveries = 0..MAX_RECOVERIES;
        loop {
            let refusal = match self.fetch_stored(ticket, &progress).await {
                Err(refusal @ Failure::Refused(_)) if recoveries.next().is_some() => refusal,
                ended => return ended?,
            };
            if !self.all::<bool>(&RetentionRequest::Recover(ticket)).await?.contains(&true) {
                // The parties may have recovered by themselves meanwhile.
                return self.fetch_stored(ticket, &progress).await.or(Err(refusal))?;
            }
        }
    }

    /// The inner error is the query's own.
    async fn fetch_stored(
        &self,
        ticket: Ticket,
        progress: impl Fn(Progress),
    ) -> Result<Result<Answer, QueryError>, Failure> {
        loop {
            let stages = self.all::<Stage>(&RetentionRequest::Look(ticket)).await?;
            match stages.into_iter().enumerate().min_by_key(|(_, stage)| readiness(stage)) {
                Some((party, Stage::Failed(refusal))) => {
                    return Ok(Err(ended_badly(QueryError::at(refusal, party))));
                }
                Some((_, Stage::Running(now))) => progress(now),
                Some((_, Stage::Waiting)) => {
                    let why =
                        "the result waits in shares; ask a steward to release it (`trefoil steward waiting`)";
                    return Ok(Err(Failure::Refused(why.into()).into()));
                }
                _ => break,
            }
            sleep(POLL).await;
        }
        let signed = SignedTicket::new(&self.profile, TicketUse::Fetch, ticket);
        let shares = self.all::<(Admission, Outcome)>(&RetentionRequest::Fetch(signed.into())).await?;
        let outcomes = shares.each_ref().map(|(_, outcome)| outcome);
        if outcomes.iter().any(|outcome| outcome.lineage != outcomes[0].lineage) {
            let why = "the parties kept the results of different attempts; ask the query again";
            return Err(Failure::Refused(why.into()));
        }
        Ok(Answer::of(alike(shares.each_ref().map(|(admission, _)| admission))?, outcomes))
    }

    /// Cancels a detached query, or deletes its result.
    pub async fn discard(&self, ticket: Ticket) -> Result<(), Failure> {
        let signed = SignedTicket::new(&self.profile, TicketUse::Discard, ticket);
        self.all::<()>(&RetentionRequest::Discard(signed.into())).await.map(drop)
    }

    /// For a steward: the results that wait at two parties or more, oldest first, each with its largest stated size.
    pub async fn waiting(&self) -> Result<Vec<Waiting>, Failure> {
        let mut lists = self.all::<Vec<Waiting>>(&RetentionRequest::Waiting).await?;
        let name = |waiting: &Waiting| waiting.question.release_name();
        for list in &mut lists {
            list.sort_by_cached_key(name);
            list.dedup_by_key(|waiting| name(waiting));
        }
        let mut all = lists.concat();
        all.sort_by_cached_key(|waiting| (name(waiting), std::cmp::Reverse(waiting.output_bits)));
        let copies = all.chunk_by(|one, other| name(one) == name(other)).filter(|copies| copies.len() > 1);
        let mut waiting: Vec<Waiting> = copies.map(|copies| copies[0].clone()).collect();
        waiting.sort_by_key(|waiting| waiting.since_s);
        Ok(waiting)
    }

    /// For a steward: lets the researcher fetch a result that waits.
    pub async fn release_result(&self, name: String) -> Result<(), Failure> {
        let signature = sign_release(&name, &self.profile);
        self.all::<()>(&RetentionRequest::ReleaseResult(name, signature)).await.map(drop)
    }

    /// For a steward: ends every approval of a study.
    pub async fn withdraw_study(&self, withdrawal: Withdrawal) -> Result<(), Failure> {
        self.all::<()>(&RetentionRequest::WithdrawStudy(withdrawal)).await.map(drop)
    }

    pub(crate) async fn all<T: DeserializeOwned>(
        &self,
        request: &RetentionRequest,
    ) -> Result<[T; PARTIES], Failure> {
        each_party(async |party| self.one(party, request).await.map_err(|failure| failure.at(party))).await
    }

    async fn one<T: DeserializeOwned>(&self, party: Party, request: &RetentionRequest) -> Result<T, Failure> {
        let timeout = if matches!(request, RetentionRequest::Fetch(_)) { FETCH_TIMEOUT } else { 2 * TIMEOUT };
        let (began, mut has_failed) = (Instant::now(), false);
        let reply = loop {
            // A standby may have taken over from a coordinator that fell silent, so one more try is always made.
            let is_last = has_failed && began.elapsed() >= TIMEOUT;
            match self.clients[party].call(request, timeout).await {
                Err(error) if error.is_transient() && !is_last && began.elapsed() < timeout => {
                    has_failed = true;
                    sleep(POLL).await;
                }
                reply => break reply??,
            }
        };
        trefoil_store::decode(&reply).ok_or_else(|| Failure::Unavailable("it sent a malformed reply".into()))
    }
}

/// The time will do. If the clock goes back, each party counts on from the last.
fn stamp() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as u64)
}

/// Waits for all three even if one fails, so that nothing is still under way when the caller undoes it.
async fn each_party<T, F>(ask: impl Fn(Party) -> F) -> Result<[T; PARTIES], Failure>
where
    F: Future<Output = Result<T, Failure>>,
{
    let (a, b, c) = join3(ask(0), ask(1), ask(2)).await;
    Ok([a?, b?, c?])
}

fn readiness(stage: &Stage) -> (u8, usize) {
    match stage {
        Stage::Failed(trefoil_protocol::query::Refusal::Failed(Failure::Tampered(_))) => (0, 0),
        Stage::Failed(_) => (1, 0),
        Stage::Running(progress) => (2, progress.done),
        Stage::Waiting => (3, 0),
        Stage::Ready => (4, 0),
    }
}

/// Fetching again cannot help, so a script must not be told to try the same call again.
fn ended_badly(error: QueryError) -> QueryError {
    match error {
        QueryError::Failed(Failure::Unavailable(why)) => {
            Failure::Refused(format!("the detached query failed, and must be asked again: {why}")).into()
        }
        other => other,
    }
}
