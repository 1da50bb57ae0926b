//! Asks all three parties a query, and puts the result together. It exists in the clear nowhere else.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::{BoxStream, SelectAll, select_all};
use serde::Serialize;
use trefoil_bits::Plane;
use trefoil_mpc::Shared;
use trefoil_operators::{DataError, Rows};
use trefoil_protocol::approval::Basis;
use trefoil_protocol::job::{Delivery, Outcome};
pub use trefoil_protocol::query::Progress;
use trefoil_protocol::query::{Admission, Ask, MAX_OUTAGE, Reading, Refusal, Reply, Request};
use trefoil_protocol::retention::{RetentionRequest, Ticket};
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::reconnecting::{ConnectionEvent, ReconnectingClient};
use trefoil_wire::{Endpoint, PARTIES, Party, Profile, Sender, Service, WireError, random_bytes};

use crate::retention::{RetentionClient, TIMEOUT};

/// How often a query is sent afresh because a snapshot had reached some parties and not others.
const MAX_SUBMISSIONS: usize = 20;
/// A coordinator that takes over between a query's admission and its detaching has never heard of it.
const DETACH_TRIES: usize = 3;
/// A party has one result for each attempt at the last task that it has verified.
const MAX_OUTCOMES: usize = 64;
/// How often a party may admit a query again, with no task done in between. A link that breaks at each long message
/// would otherwise have the result sent for ever.
const MAX_FRUITLESS_ADMISSIONS: usize = 12;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A query's result.
pub struct Answer {
    /// The table.
    pub rows: Rows,
    /// What it cost.
    pub stats: Stats,
}

/// What a query read and cost, by the parties' own account.
#[derive(Clone, Debug, Serialize)]
pub struct Stats {
    /// The number of the snapshot that was read.
    pub snapshot: u64,
    /// What each party sent to the other two in the attempts whose output was used, proofs included.
    pub bytes_sent: [u64; PARTIES],
    /// What all three sent in the other attempts.
    pub bytes_wasted: u64,
    /// Flights between parties on the longest dependent path.
    pub rounds: u32,
}

/// Why a query has no result.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    /// The text is wrong, is not supported, or is against the policy.
    #[error("{message}")]
    Sql {
        /// What is wrong.
        message: String,
        /// The bytes of the text that are at fault.
        span: Option<std::ops::Range<usize>>,
        /// How to repair it.
        help: Option<String>,
    },
    /// The query ran, and the data made it fail.
    #[error(transparent)]
    Data(#[from] DataError),
    /// Anything else.
    #[error(transparent)]
    Failed(#[from] Failure),
}

impl QueryError {
    /// One party's refusal. All three find the same fault in a text, so there the party is not named.
    pub(crate) fn at(refusal: Refusal, party: Party) -> QueryError {
        match refusal {
            Refusal::Failed(failure) => failure.at(party).into(),
            sql => sql.into(),
        }
    }
}

impl From<Refusal> for QueryError {
    fn from(refusal: Refusal) -> QueryError {
        match refusal {
            Refusal::Sql { message, span, help } => QueryError::Sql { message, span, help },
            Refusal::Failed(failure) => QueryError::Failed(failure),
        }
    }
}

/// Runs a query on the retained snapshot `pinned`, or else on one no older than the newest that any party has.
/// Dropping the future cancels it.
pub async fn run(
    profile: &Profile,
    sql: &str,
    pinned: Option<u64>,
    mut progress: impl FnMut(Progress),
) -> Result<Answer, QueryError> {
    let mut submissions =
        Submissions::new(profile, sql, Basis::of(profile, sql), pinned, random_bytes()).await?;
    loop {
        let (submission, admission) = submissions.next_admitted(&mut progress).await?;
        if let Some(outcomes) = submission.outcomes() {
            return Answer::of(&admission, outcomes);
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
    sql: &'a str,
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
        Ok(Self { profile, endpoint, sql, basis, reading, sent: 0, series, current: None })
    }

    /// Listens until there is news after which all three parties agree on the query.
    async fn next_admitted(
        &mut self,
        progress: &mut impl FnMut(Progress),
    ) -> Result<(&Submission, Admission), QueryError> {
        loop {
            let mut submission = self.current.take().map_or_else(|| self.submit(), Ok)?;
            submission.hear(progress).await?;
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
        let request = Request { nonce, sql: self.sql.into(), reading: self.reading };
        let (ticket, signature) = (request.ticket(), request.sign(&self.profile.key));
        let replies_of = |party| {
            let reconnecting = ReconnectingClient::new(&self.endpoint, party, Service::Query);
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
                    most_done: 0,
                    fruitless_admissions: 0,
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
struct Submission {
    ticket: Ticket,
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

/// The admission that all three parties gave.
pub(crate) fn alike([a, b, c]: [&Admission; PARTIES]) -> Result<&Admission, Failure> {
    let different = || Failure::Tampered("the parties compiled the query differently".into());
    (a == b && a == c).then_some(a).ok_or_else(different)
}

impl Answer {
    /// Puts together three outcomes of one lineage.
    pub(crate) fn of(admission: &Admission, outcomes: [&Outcome; PARTIES]) -> Result<Answer, QueryError> {
        let traffic = outcomes.map(|outcome| outcome.traffic);
        let stats = Stats {
            snapshot: admission.snapshot.number,
            bytes_sent: traffic.map(|traffic| traffic.bytes_sent),
            bytes_wasted: traffic.iter().fold(0, |sum, traffic| traffic.bytes_wasted.saturating_add(sum)),
            rounds: traffic.iter().fold(0, |most, traffic| traffic.rounds.max(most)),
        };
        Ok(Answer { rows: admission.layout.decode(&reconstruct(outcomes)?)?, stats })
    }
}

/// Gets each share from both its holders, of whom at least one is honest, and compares them.
fn reconstruct(outcomes: [&Outcome; PARTIES]) -> Result<Vec<Plane>, Failure> {
    let malformed = || Failure::Tampered("the parties' shares of the result differ in size".into());
    let [Some(a), Some(b), Some(c)] = outcomes.map(shares) else { return Err(malformed()) };
    if a.len() != b.len() || a.len() != c.len() {
        return Err(malformed());
    }
    let planes = (0..a.len()).map(|plane| trefoil_mpc::reconstruct([&a[plane], &b[plane], &c[plane]]));
    planes
        .collect::<Result<_, _>>()
        .map_err(|tampering| Failure::Tampered(format!("in the result, {tampering}")))
}

/// A party's shares of the result's planes, unless they are malformed.
fn shares(outcome: &Outcome) -> Option<Vec<Shared>> {
    let [group] = &outcome.groups[..] else { return None };
    let [Delivery::Shares([first, second])] = &group[..] else { return None };
    let (first, second) = (first.planes()?, second.planes()?);
    let alike = first.iter().map(Plane::len).eq(second.iter().map(Plane::len));
    alike.then(|| first.into_iter().zip(second).map(|pair| Shared::new(pair.into())).collect())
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
    /// The most tasks that it has said were done, and how often it has admitted the query since.
    most_done: usize,
    fruitless_admissions: usize,
}

impl Attachment {
    /// The party's next reply. A query with checkpoints waits for a party that is away, or is still starting.
    async fn next(&mut self) -> Result<Reply, Failure> {
        loop {
            let reply = self.next_promptly().await;
            match &reply {
                Ok(Reply::Progress(progress)) => {
                    self.has_checkpoints |= progress.has_checkpoints;
                    if progress.done > self.most_done {
                        (self.most_done, self.fruitless_admissions) = (progress.done, 0);
                    }
                }
                Ok(Reply::Admitted(_)) if self.fruitless_admissions == MAX_FRUITLESS_ADMISSIONS => {
                    return Err(
                        Failure::Unavailable("the connection to it keeps breaking".into()).at(self.party)
                    );
                }
                Ok(Reply::Admitted(_)) => {
                    self.away_since = None;
                    self.fruitless_admissions += 1;
                }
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
        loop {
            match self.reconnecting.next_within(TIMEOUT).await {
                Ok(ConnectionEvent::Connected(sender)) => {
                    self.away_since.get_or_insert_with(Instant::now);
                    self.sender.insert(sender).post(&self.submit);
                }
                Ok(ConnectionEvent::Message(reply)) => return Ok(reply),
                Err(error) => return Err(unanswered(error).at(self.party)),
            }
        }
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        if let Some(sender) = &self.sender {
            sender.post(&Ask::Leave);
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_protocol::job::Packed;

    use super::*;

    fn outcome(shares: [&Plane; 2]) -> Outcome {
        let groups = vec![vec![Delivery::Shares(shares.map(|share| Packed::new([share])))]];
        Outcome { groups, lineage: Digest::default(), traffic: Default::default() }
    }

    #[test]
    fn no_party_can_alter_or_resize_a_share_of_the_result() {
        let secret = Plane::from_fn(70, |row| row % 3 == 0);
        let held = trefoil_mpc::split(&secret);
        let honest = held.each_ref().map(|held| outcome(held.shares()));
        assert_eq!(reconstruct(honest.each_ref()).unwrap(), [secret]);

        for (party, side) in (0..PARTIES).flat_map(|party| [(party, 0), (party, 1)]) {
            let share = held[party].shares()[side];
            for forged in [Plane::from_fn(70, |row| share.get(row) ^ (row == 69)), share.slice(0, 69)] {
                let (mut shares, mut outcomes) = (held[party].shares(), honest.clone());
                shares[side] = &forged;
                outcomes[party] = outcome(shares);
                assert!(matches!(reconstruct(outcomes.each_ref()), Err(Failure::Tampered(_))));
            }
        }
    }
}
