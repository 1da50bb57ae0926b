//! Retained snapshots and detached queries. Each thing is asked of all three parties, and holds only if all agree.

mod certify;
mod claims;
mod leases;
mod revision;
mod tables;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join3;
use tokio::time::{Instant, sleep};
use trefoil_protocol::job::Outcome;
use trefoil_protocol::query::Progress;
pub use trefoil_protocol::retention::{Lease, Stage, StoredResult, Ticket, Waiting};
use trefoil_protocol::retention::{RetentionReply, RetentionRequest, SignedTicket, sign_release};
use trefoil_records::Body;
use trefoil_replies::Admission;
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::message::{self, Message};
use trefoil_wire::{Endpoint, PARTIES, Party, Profile, Service, rpc, stretched};

pub use self::claims::{Claims, InUse, TableSnapshot, Term};
use crate::query::{Answer, QueryError, SealedAnswer, alike};

/// How long a party may be silent: enough for its coordinator to restart, or a standby to take over.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(8);
/// How long a party that gives signs of life may work on a request, as on a slow disk. Time on the way is not counted.
const WORK_TIMEOUT: Duration = Duration::from_secs(90);
/// More than honest parties grant. Each has three tries, and a recovery may find all but one of them still trying.
const MAX_RECOVERIES: usize = 3 * PARTIES + 1;
const POLL: Duration = Duration::from_millis(200);

/// A researcher's connections to the three parties.
pub struct RetentionClient {
    profile: Profile,
    endpoint: Endpoint,
    clients: [rpc::Client<RetentionRequest, RetentionReply>; PARTIES],
    /// Whether a party has used up its time on the last request. The one that undoes that must not take as long again.
    is_overdue: [AtomicBool; PARTIES],
}

impl RetentionClient {
    /// Connects when first used.
    pub fn new(profile: &Profile) -> Result<RetentionClient, Failure> {
        let endpoint = Endpoint::client(profile)?;
        let clients = std::array::from_fn(|party| rpc::Client::coordinator(&endpoint, party, Service::Keep));
        Ok(RetentionClient { profile: profile.clone(), endpoint, clients, is_overdue: Default::default() })
    }

    /// This researcher's detached queries, oldest first, each as far as the party that is furthest behind.
    pub async fn parked(&self) -> Result<Vec<StoredResult>, Failure> {
        let lists = self.all::<Vec<StoredResult>>(&RetentionRequest::StoredResult).await?;
        let mut parked: Vec<StoredResult> = Vec::new();
        for other in lists.iter().flatten().cloned() {
            match parked.iter_mut().find(|known| known.ticket == other.ticket) {
                Some(known) if readiness(&other.stage) < readiness(&known.stage) => *known = other,
                Some(_) => {}
                None => parked.push(other),
            }
        }
        for lost in parked.iter_mut().filter(|it| is_lost(it.ticket, &lists)) {
            lost.stage = Stage::Failed(ticket_lost(lost.ticket).into());
        }
        parked.sort_by_key(|parked| parked.since_s);
        Ok(parked)
    }

    /// Waits for a detached query, and puts its result together. The parties keep their shares until they expire.
    /// If one has lost them, all three compute the result again.
    pub async fn fetch(&self, ticket: Ticket, progress: impl Fn(Progress)) -> Result<Answer, QueryError> {
        // Connections of its own, which close before the answer is opened.
        let sealed = RetentionClient::new(&self.profile)?.fetch_sealed(ticket, progress).await?;
        sealed.open(&self.profile).await
    }

    async fn fetch_sealed(
        &self,
        ticket: Ticket,
        progress: impl Fn(Progress),
    ) -> Result<SealedAnswer, QueryError> {
        let mut recoveries = 0..MAX_RECOVERIES;
        loop {
            match self.fetch_stored(ticket, &progress).await {
                Err(Failure::Refused(_)) if recoveries.next().is_some() => {}
                ended => return ended?,
            }
            self.store_missing_tables(ticket, &progress).await?;
            if !self.all::<bool>(&RetentionRequest::Recover(ticket)).await?.contains(&true) {
                // The parties may have recovered by themselves meanwhile.
                let ended = self.fetch_stored(ticket, &progress).await;
                if let Err(Failure::Refused(_)) = ended
                    && let Ok(lists) = self.all(&RetentionRequest::StoredResult).await
                    && is_lost(ticket, &lists)
                {
                    return Err(ticket_lost(ticket).into());
                }
                return ended?;
            }
        }
    }

    /// The inner error is the query's own.
    async fn fetch_stored(
        &self,
        ticket: Ticket,
        progress: impl Fn(Progress),
    ) -> Result<Result<SealedAnswer, QueryError>, Failure> {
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
        let signed = SignedTicket::new(&self.profile, ticket);
        let shares = self.all::<(Admission, Outcome)>(&RetentionRequest::Fetch(signed.into())).await?;
        let outcomes = shares.each_ref().map(|(_, outcome)| outcome);
        if outcomes.iter().any(|outcome| outcome.lineage != outcomes[0].lineage) {
            let why = "the parties kept the results of different attempts; ask the query again";
            return Err(Failure::Refused(why.into()));
        }
        let admission = alike(shares.each_ref().map(|(admission, _)| admission))?.clone();
        Ok(Ok(SealedAnswer { admission, outcomes: shares.map(|(_, outcome)| outcome) }))
    }

    /// Cancels a detached query, or deletes its result.
    pub async fn discard(&self, ticket: Ticket) -> Result<(), Failure> {
        let clocks = self.each::<u64, _>(&RetentionRequest::Clock, &certify::ALL_THERE).await;
        let mut times_s = Vec::from_iter(clocks.iter().flatten().copied());
        times_s.sort_unstable();
        // The middle one, or the later of two. So no one party has the record forgotten too soon.
        let time_s = times_s.get(times_s.len() / 2).copied().unwrap_or_default();
        self.certify(&self.propose(Body::Discard { ticket: ticket.0, time_s })?, clocks).await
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

    /// For a steward: ends every approval of a study. It takes effect at each party that hears of it, even if this fails.
    pub async fn withdraw_study(&self, study: &str) -> Result<(), Failure> {
        self.certify(&self.propose(Body::WithdrawStudy(study.to_owned()))?, certify::ALL_THERE).await
    }

    /// For a steward: the restores that some party wants answered, and the studies that all three know to be withdrawn.
    pub async fn unanswered_restores(&self) -> Result<(BTreeSet<Digest>, BTreeSet<String>), Failure> {
        let restores = self.all::<BTreeSet<Digest>>(&RetentionRequest::Restores).await?;
        let [first, second, third] = self.all::<BTreeSet<String>>(&RetentionRequest::Withdrawals).await?;
        Ok((restores.into_iter().flatten().collect(), &(&first & &second) & &third))
    }

    /// For a steward: says that no study is left to withdraw again after these `restores`.
    pub async fn answer_restores(&self, restores: BTreeSet<Digest>) -> Result<(), Failure> {
        self.all::<()>(&RetentionRequest::AnswerRestores(restores.into_iter().collect())).await.map(drop)
    }

    pub(crate) async fn all<T: Message>(&self, request: &RetentionRequest) -> Result<[T; PARTIES], Failure> {
        all_three(self.each(request, &certify::ALL_THERE).await)
    }

    /// Asks the parties at which the step `before` has succeeded. The others keep their failure.
    async fn each<T: Message, U>(
        &self,
        request: &RetentionRequest,
        before: &[Result<U, Failure>; PARTIES],
    ) -> [Result<T, Failure>; PARTIES] {
        each_party(|party| async move {
            before[party].as_ref().map_err(Failure::clone)?;
            self.one(party, request).await.map_err(|failure| failure.at(party))
        })
        .await
    }

    async fn one<T: Message>(&self, party: Party, request: &RetentionRequest) -> Result<T, Failure> {
        let is_overdue = &self.is_overdue[party];
        let timeout = if is_overdue.load(Ordering::Relaxed) { TIMEOUT } else { WORK_TIMEOUT };
        let (began, mut has_failed) = (Instant::now(), false);
        let reply = loop {
            // A standby may have taken over from a coordinator that fell silent, so one more try is always made.
            let is_last = has_failed && began.elapsed() >= stretched(TIMEOUT);
            let left = timeout.saturating_sub(began.elapsed()).max(TIMEOUT);
            match self.clients[party].call(request, left).await {
                Err(error) if error.is_transient() && !is_last && began.elapsed() < timeout => {
                    has_failed = true;
                    sleep(POLL).await;
                }
                reply => break reply,
            }
        };
        is_overdue.store(reply.is_err() && began.elapsed() >= timeout, Ordering::Relaxed);
        message::decode(&reply??).ok_or_else(|| Failure::Unavailable("it sent a malformed reply".into()))
    }
}

/// Waits for all three even if one fails, so that nothing is still under way when the caller undoes it.
pub(crate) async fn each_party<T, F: Future<Output = T>>(ask: impl Fn(Party) -> F) -> [T; PARTIES] {
    join3(ask(0), ask(1), ask(2)).await.into()
}

pub(crate) fn all_three<T>([a, b, c]: [Result<T, Failure>; PARTIES]) -> Result<[T; PARTIES], Failure> {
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

/// Whether only one party has the ticket of a result. A query that still runs may be on its way to the other two.
fn is_lost(ticket: Ticket, lists: &[Vec<StoredResult>; PARTIES]) -> bool {
    let copies = Vec::from_iter(lists.iter().filter_map(|list| list.iter().find(|it| it.ticket == ticket)));
    matches!(copies[..], [StoredResult { stage: Stage::Ready | Stage::Waiting, .. }])
}

fn ticket_lost(ticket: Ticket) -> Failure {
    Failure::Refused(format!(
        "two parties have no query with the ticket {ticket}, as after the loss of their disks, and the third cannot \
         bring it back alone; discard it, and ask the query again"
    ))
}

/// Fetching again cannot help, so a script must not be told to try the same call again.
fn ended_badly(error: QueryError) -> QueryError {
    match error {
        QueryError::Failed(Failure::Unavailable(why)) => {
            Failure::Refused(format!("the detached query failed, and must be asked again: {why}")).into()
        }
        QueryError::TableMissing(_) => ended_badly(Failure::Unavailable(error.to_string()).into()),
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use trefoil_node::Duty;
    use trefoil_node::dev::DevNetwork;
    use trefoil_protocol::retention::Prerequisites;
    use trefoil_wire::{Policy, Role};

    use super::*;

    /// A client of three parties that give this `answer`.
    fn client_of<F: Future<Output = RetentionReply> + Send + 'static>(
        answer: fn(Party, RetentionRequest) -> F,
    ) -> RetentionClient {
        let (keys, folder) =
            (DevNetwork::generate(String::new(), 1, Policy::Open, 1).unwrap(), tempfile::tempdir().unwrap());
        for party in 0..PARTIES {
            let config = keys.coordinator(party, 0, folder.path()).unwrap();
            let Duty::Coordinator(own) = &config.duty else { unreachable!() };
            let listener = trefoil_node::asynchronous(trefoil_node::listen(own.listen).unwrap().0).unwrap();
            let endpoint = Endpoint::node(&config.network, &config.credential, config.shaping).unwrap();
            let answer = move |request| answer(party, request);
            tokio::spawn(async move {
                endpoint.listen(listener, move |_, channel| rpc::serve(channel, answer)).await
            });
        }
        RetentionClient::new(&keys.profile(Role::Researcher("ada".into())).unwrap()).unwrap()
    }

    /// See journal/bugs/B3200.
    #[tokio::test]
    async fn a_party_that_is_slow_to_write_is_waited_for() {
        let client = client_of(|_, _| async {
            sleep(Duration::from_secs(20)).await;
            Ok(message::encode(&()).into())
        });
        client.all::<()>(&RetentionRequest::Detach(Ticket(Default::default()))).await.unwrap();
    }

    /// See journal/bugs/T3852.
    #[tokio::test]
    async fn a_fetch_learns_why_it_fails_though_the_parties_spend_their_three_tries_in_turn() {
        static RECOVERIES: [AtomicUsize; PARTIES] = [const { AtomicUsize::new(0) }; PARTIES];
        let client = client_of(|party, request| async move {
            match request {
                RetentionRequest::Prerequisites(_) => Ok(message::encode(&None::<Prerequisites>).into()),
                RetentionRequest::Recover(_) => match RECOVERIES[party].fetch_add(1, Ordering::Relaxed) {
                    ..9 => Ok(message::encode(&true).into()),
                    _ => Err(Failure::Refused("the answer could differ".into())),
                },
                _ => Err(Failure::Refused("its shares are lost".into())),
            }
        });
        let error = client.fetch(Ticket(0), drop).await.map(drop).unwrap_err().to_string();
        assert!(error.contains("could differ"), "{error}");
    }
}
