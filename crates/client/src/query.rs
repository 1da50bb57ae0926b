//! Asks all three parties a query, and puts the result together. It exists in the clear nowhere else.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::{BoxStream, SelectAll, select_all};
use trefoil_protocol::approval::Basis;
use trefoil_protocol::job::Outcome;
pub use trefoil_protocol::query::Progress;
use trefoil_protocol::query::{Admission, Ask, MAX_OUTAGE, Reading, Refusal, Reply, Request};
use trefoil_protocol::retention::{RetentionRequest, Ticket};
use trefoil_sql::Dated;
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::reconnecting::{ConnectionEvent, ReconnectingClient};
use trefoil_wire::{Endpoint, PARTIES, Party, Profile, Sender, Service, WireError, random_bytes};

pub use crate::answer::{Answer, Stats};
use crate::answer::{alike, open};
pub use crate::error::QueryError;
use crate::retention::{RetentionClient, TIMEOUT};

/// How often a query is sent afresh because a snapshot had reached some parties and not others.
const MAX_SUBMISSIONS: usize = 20;
/// A coordinator that takes over between a query's admission and its detaching has never heard of it.
const DETACH_TRIES: usize = 3;
/// A party has one result for each attempt at the last task that it has verified.
const MAX_OUTCOMES: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Runs a query on the retained snapshot `pinned`, or else on one no older than the newest that any party has.
/// Dropping the future cancels it.
pub async fn run(
    profile: &Profile,
    sql: &str,
    pinned: Option<u64>,
    progress: impl FnMut(Progress),
) -> Result<Answer, QueryError> {
    run_on(Basis::of(profile, sql), profile, sql, pinned, progress).await
}

pub(crate) async fn run_on(
    basis: Basis,
    profile: &Profile,
    sql: &str,
    pinned: Option<u64>,
    mut progress: impl FnMut(Progress),
) -> Result<Answer, QueryError> {
    let mut submissions = Submissions::new(profile, sql, basis, pinned, random_bytes()).await?;
    let endpoint = submissions.endpoint.clone();
    loop {
        let (submission, admission) = submissions.next_admitted(&mut progress).await?;
        if let Some(outcomes) = submission.outcomes() {
            return open(&admission, outcomes, &endpoint).await;
        }
    }
}

/// Runs a query that stores a table. The parties keep it open as long as the submission lasts.
pub(crate) async fn settle(
    profile: &Profile,
    sql: &str,
    snapshot: u64,
    mut progress: impl FnMut(Progress),
) -> Result<(Submission, [Outcome; PARTIES]), QueryError> {
    let mut submissions =
        Submissions::new(profile, sql, Basis::of(profile, sql), Some(snapshot), random_bytes()).await?;
    loop {
        if let Some(outcomes) = submissions.next_admitted(&mut progress).await?.0.outcomes() {
            let outcomes = outcomes.map(Outcome::clone);
            return Ok((submissions.current.expect("it was admitted"), outcomes));
        }
    }
}

/// Starts a query as [`run`] does, and leaves it to the parties. [`crate::retention::RetentionClient::fetch`] gets its result.
pub async fn detach(profile: &Profile, sql: &str, pinned: Option<u64>) -> Result<Ticket, QueryError> {
    detach_on(Basis::of(profile, sql), profile, sql, pinned).await
}

/// Detaches a query whose result stays in shares until a steward releases it.
pub async fn for_release(profile: &Profile, sql: &str, pinned: Option<u64>) -> Result<Ticket, QueryError> {
    if profile.network.policy.rules().is_none_or(|rules| rules.stewards.is_empty()) {
        return Err(Failure::Refused("this network has no steward".into()).into());
    }
    if let Some(study) = &profile.study {
        return Err(Failure::Refused(format!(
            "a result for release reads all hospitals, and so is not part of the study {study}"
        ))
        .into());
    }
    detach_on(Basis::Release, profile, sql, pinned).await
}

async fn detach_on(
    basis: Basis,
    profile: &Profile,
    sql: &str,
    pinned: Option<u64>,
) -> Result<Ticket, QueryError> {
    // All tries are one series, so that together they stay within one query's bound on failed attempts.
    let (retention, series, mut tries) = (RetentionClient::new(profile)?, random_bytes(), 0);
    loop {
        let mut submissions = Submissions::new(profile, sql, basis.clone(), pinned, series).await?;
        let ticket = submissions.next_admitted(&mut |_| ()).await?.0.ticket;
        let Err(failure) = retention.all::<()>(&RetentionRequest::Detach(ticket)).await else {
            return Ok(ticket);
        };
        // What cannot be taken back now fails for want of the third party, and expires.
        _ = retention.discard(ticket).await;
        tries += 1;
        if tries == DETACH_TRIES || !matches!(failure, Failure::Unavailable(_)) {
            return Err(failure.into());
        }
    }
}

/// One query, which is sent afresh until all three parties have admitted it on the same snapshot.
struct Submissions<'a> {
    profile: &'a Profile,
    endpoint: Endpoint,
    sql: Dated,
    basis: Basis,
    reading: Reading,
    sent: usize,
    /// See [`Request::series`].
    series: [u8; 16],
    current: Option<Submission>,
}

impl<'a> Submissions<'a> {
    async fn new(
        profile: &'a Profile,
        sql: &'a str,
        basis: Basis,
        pinned: Option<u64>,
        series: [u8; 16],
    ) -> Result<Self, Failure> {
        let endpoint = Endpoint::client(profile)?;
        endpoint.await_revocations(TIMEOUT).await.map_err(|(party, error)| unanswered(error).at(party))?;
        let reading = pinned.map_or(Reading::Newest { at_least: 0 }, Reading::Retained);
        Ok(Self { profile, endpoint, sql: Dated::today(sql), basis, reading, sent: 0, series, current: None })
    }

    /// Listens until there is news after which all three parties agree on the query.
    async fn next_admitted(
        &mut self,
        progress: &mut impl FnMut(Progress),
    ) -> Result<(&Submission, Admission), QueryError> {
        loop {
            let mut submission = self.current.take().map_or_else(|| self.submit(), Ok)?;
            submission.hear(progress).await.map_err(|error| error.in_written_text(&self.sql))?;
            let [Some(a), Some(b), Some(c)] = submission.said.each_ref().map(|said| said.admission.as_ref())
            else {
                self.current = Some(submission);
                continue;
            };
            let numbers = [a, b, c].map(|admission| admission.snapshot.number);
            match &mut self.reading {
                Reading::Retained(number) if numbers != [*number; PARTIES] => {
                    return Err(Failure::Tampered("a party read another snapshot".into()).into());
                }
                Reading::Newest { at_least } if numbers != [numbers[0]; PARTIES] => {
                    *at_least = numbers.into_iter().fold(0, u64::max);
                }
                // One party may have heard that the snapshot is rewritten, or that a hospital has left the study, and another not yet.
                Reading::Retained(_) if alike([a, b, c]).is_err() && self.sent < MAX_SUBMISSIONS => {
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                _ => {
                    let admission = alike([a, b, c])?.clone();
                    return Ok((self.current.insert(submission), admission));
                }
            }
        }
    }

    fn submit(&mut self) -> Result<Submission, Failure> {
        self.sent += 1;
        if self.sent > MAX_SUBMISSIONS {
            return Err(Failure::Unavailable("the parties do not agree on the newest snapshot".into()));
        }
        let nonce = Digest([random_bytes(), self.series].as_flattened().try_into().expect("two halves"));
        let request = Request { nonce, sql: self.sql.text.clone(), reading: self.reading };
        let (ticket, signature) = (request.ticket(), request.sign(&self.profile.key));
        let service =
            if matches!(self.basis, Basis::OwnTotals(_)) { Service::Totals } else { Service::Query };
        let replies_of = |party| {
            let reconnecting = ReconnectingClient::new(&self.endpoint, party, service);
            let submit = Ask::Submit(request.clone(), signature.clone(), self.basis.clone());
            let next = move |mut attachment: Attachment| async move {
                Some(((party, attachment.next().await), attachment))
            };
            futures::stream::unfold(
                Attachment {
                    reconnecting,
                    party,
                    submit,
                    sender: None,
                    has_checkpoints: false,
                    away_since: None,
                },
                next,
            )
            .boxed()
        };
        Ok(Submission { ticket, replies: select_all((0..PARTIES).map(replies_of)), said: Default::default() })
    }
}

fn unanswered(error: WireError) -> Failure {
    match Failure::from(error) {
        Failure::Unavailable(why) => Failure::Unavailable(format!("its coordinator does not answer: {why}")),
        other => other,
    }
}

/// One request, on its way at the three parties. Dropping it cancels it, unless it is detached.
pub(crate) struct Submission {
    pub ticket: Ticket,
    replies: SelectAll<BoxStream<'static, (Party, Result<Reply, Failure>)>>,
    said: [Said; PARTIES],
}

/// What one party has said.
#[derive(Default)]
struct Said {
    progress: Progress,
    admission: Option<Admission>,
    outcomes: Vec<Outcome>,
}

impl Submission {
    /// Takes in the next reply of any party.
    async fn hear(&mut self, progress: &mut impl FnMut(Progress)) -> Result<(), QueryError> {
        let (party, reply) = self.replies.next().await.expect("the streams never end");
        let said = &mut self.said;
        match reply? {
            Reply::Progress(now) => {
                said[party].progress = now;
                progress(
                    said.iter().map(|said| said.progress).max_by_key(|at| (at.done, at.total)).unwrap_or(now),
                );
            }
            // After a restart a party admits the query again, perhaps on a newer snapshot.
            Reply::Admitted(admission) => {
                said[party] = Said { admission: Some(admission), ..Said::default() }
            }
            Reply::Shares(outcome) if said[party].outcomes.len() < MAX_OUTCOMES => {
                said[party].outcomes.push(outcome)
            }
            Reply::Shares(_) => {
                return Err(Failure::Tampered("it sent too many results".into()).at(party).into());
            }
            Reply::Refused(refusal) => return Err(QueryError::at(refusal, party)),
        }
        Ok(())
    }

    /// Each party's outcome of the same attempts, if there is one yet.
    fn outcomes(&self) -> Option<[&Outcome; PARTIES]> {
        let with_the_same_lineage = |first: &Outcome| {
            let [a, b, c] =
                self.said.each_ref().map(|said| said.outcomes.iter().find(|it| it.lineage == first.lineage));
            Some([a?, b?, c?])
        };
        self.said[0].outcomes.iter().find_map(with_the_same_lineage)
    }
}

/// The connection to one party, made again whenever it is lost.
struct Attachment {
    reconnecting: ReconnectingClient,
    party: Party,
    submit: Ask,
    sender: Option<Sender>,
    /// Whether the party has said that the query can go on after an outage.
    has_checkpoints: bool,
    /// Since when the party has not had the query running, though it had before.
    away_since: Option<Instant>,
}

impl Attachment {
    /// The party's next reply. A query with checkpoints waits for a party that is away, or is still starting.
    async fn next(&mut self) -> Result<Reply, Failure> {
        loop {
            let reply = self.next_promptly().await;
            match &reply {
                Ok(Reply::Progress(progress)) => self.has_checkpoints |= progress.has_checkpoints,
                Ok(Reply::Admitted(_)) => self.away_since = None,
                Err(Failure::Unavailable(_)) => _ = self.away_since.get_or_insert_with(Instant::now),
                _ => {}
            }
            let is_unavailable = matches!(
                reply,
                Err(Failure::Unavailable(_)) | Ok(Reply::Refused(Refusal::Failed(Failure::Unavailable(_))))
            );
            let may_return =
                self.has_checkpoints && self.away_since.is_some_and(|it| it.elapsed() < MAX_OUTAGE);
            if !(is_unavailable && may_return) {
                return reply;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn next_promptly(&mut self) -> Result<Reply, Failure> {
        let reply = async {
            loop {
                match self.reconnecting.next().await? {
                    ConnectionEvent::Connected(sender) => {
                        self.away_since.get_or_insert_with(Instant::now);
                        self.sender.insert(sender).post(&self.submit);
                    }
                    ConnectionEvent::Message(reply) => return Ok(reply),
                }
            }
        };
        let silent = |_| Err(Failure::Unavailable("its coordinator does not answer".into()));
        tokio::time::timeout(TIMEOUT, reply)
            .await
            .unwrap_or_else(silent)
            .map_err(|failure| failure.at(self.party))
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        if let Some(sender) = &self.sender {
            sender.post(&Ask::Leave);
        }
    }
}
