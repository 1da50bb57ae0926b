//! Asks all three parties a query, and puts the result together. It exists in the clear nowhere else.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, UNIX_EPOCH};

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::{BoxStream, SelectAll, select_all};
use serde::Serialize;
use trefoil_bits::Plane;
use trefoil_mpc::Shared;
use trefoil_operators::{DataError, ResultLayout, Rows};
use trefoil_protocol::approval::Basis;
use trefoil_protocol::audit::{MAX_CLOCK_ERROR_S, Proof, Question};
use trefoil_protocol::job::{Delivery, Outcome};
use trefoil_protocol::query::{Ask, Confirmation, MAX_OUTAGE, Reading, Refusal, Request, odd_one_out};
pub use trefoil_protocol::query::{Charge, Progress};
use trefoil_protocol::retention::{RetentionRequest, Ticket};
use trefoil_protocol::tables::may_read_stored;
use trefoil_records::SignedVotes;
use trefoil_replies::{Admission, Offer, Reply};
use trefoil_sandbox::permit::basis_of;
use trefoil_store::Digest;
use trefoil_store::upload::Failure;
use trefoil_wire::reconnecting::{ConnectionEvent, ReconnectingClient};
use trefoil_wire::{
    Endpoint, PARTIES, Party, Profile, Sender, Service, WireError, printable, random_bytes, stretched,
};

use crate::retention::{RetentionClient, TIMEOUT};
use crate::switch::{Confirmed, Switches};
use crate::vocabulary::{fetched, look_up};

/// How often a query is sent afresh because a snapshot had reached some parties and not others, or a clock is off.
const MAX_SUBMISSIONS: usize = 20;
/// How often that is done because the parties may have chosen different shares of a saved table.
const MAX_RESENDS_FOR_TABLES: usize = 3;
/// How often one query has a saved table stored again. A party may lie about a loss.
const MAX_STORINGS: usize = 2;
/// A party has one result for each attempt at the last task that it has verified.
const MAX_OUTCOMES: usize = 64;
/// Of a party's words on a text.
const MAX_LINES: usize = 40;
/// How often a party may admit a query again, with no task done in between. A link that breaks at each long message
/// would otherwise have the result sent for ever.
const MAX_FRUITLESS_ADMISSIONS: usize = 12;
/// How long one party is waited for, in all, while the other two have offered, admitted or answered. One of those is
/// honest, so if they took longer than this, it has as long as they took.
const LAST_PARTY_TIMEOUT: Duration = Duration::from_secs(90);
/// For each bit of a result: two shares from each party, at 1 Mbit/s.
const TIME_PER_BIT: Duration = Duration::from_micros(6);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A query's result.
pub struct Answer {
    /// The table.
    pub rows: Rows,
    /// What it cost.
    pub stats: Stats,
}

/// What a query read and cost, by the parties' own account. It includes the tables and extracts that were stored for it.
#[derive(Clone, Debug, Serialize)]
pub struct Stats {
    /// The number of the snapshot that was read.
    pub snapshot: u64,
    /// What each party sent to the other two in the attempts whose output was used, proofs included.
    pub bytes_sent: [u64; PARTIES],
    /// The part of that which stored tables and extracts.
    pub bytes_storing: [u64; PARTIES],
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
    /// A party lacks the shares of the saved table with this place in the text, though they have been made again.
    #[error("a party lacks its shares of a saved table, and they could not be made again")]
    TableMissing(usize),
    /// Anything else.
    #[error(transparent)]
    Failed(#[from] Failure),
}

impl QueryError {
    /// One party's refusal. All three find the same fault in a text, so there the party is not named.
    pub(crate) fn at(refusal: Refusal, party: Party) -> QueryError {
        match refusal {
            Refusal::Failed(failure) => failure.at(party).into(),
            Refusal::Sql { message, span, help } => {
                let escaped = |text: String| {
                    text.lines().take(MAX_LINES).map(printable::escaped).collect::<Vec<_>>().join("\n")
                };
                QueryError::Sql { message: escaped(message), span, help: help.map(escaped) }
            }
            other => other.into(),
        }
    }
}

impl From<Refusal> for QueryError {
    fn from(refusal: Refusal) -> QueryError {
        match refusal {
            Refusal::Sql { message, span, help } => QueryError::Sql { message, span, help },
            Refusal::Failed(failure) => QueryError::Failed(failure),
            Refusal::TableMissing(place) => QueryError::TableMissing(place),
            Refusal::SnapshotGone(_) | Refusal::Switched | Refusal::NoVocabulary(_) => {
                Failure::Unavailable(refusal.to_string()).into()
            }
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
    let (nonce, switches, mut storings) = (Digest(random_bytes()), Switches::default(), Vec::new());
    loop {
        let delivery = async {
            let (request, basis) = (request(nonce, sql, pinned), basis_of(profile, sql));
            let admitted = submit(profile, request, basis, &switches, &mut storings, &mut progress).await?;
            await_shares(profile, admitted, &mut progress).await
        };
        match delivery.await {
            Ok(sealed) => {
                let Answer { rows, stats } = sealed.open(profile).await?;
                return Ok(Answer { rows, stats: storings.iter().fold(stats, Stats::after) });
            }
            Err(error) if !switches.await_next_try().await => return Err(error),
            Err(_) => {}
        }
    }
}

fn request(nonce: Digest, sql: &str, pinned: Option<u64>) -> Request {
    Request {
        nonce,
        sql: sql.into(),
        reading: pinned.map_or(Reading::Newest { at_least: 0 }, Reading::Retained),
    }
}

/// How often the query `sql` has any of its tables stored again. Each table in shares has this option in its text.
pub(crate) fn most_storings(sql: &str) -> usize {
    MAX_STORINGS * sql.to_lowercase().matches("max_rows").count()
}

/// The text that stores the saved table with this `place` in `sql`. Its answer has no columns.
pub fn storing(place: usize, sql: &str) -> String {
    // A table that is being stored may be made from another that is missing, and the last setting would count.
    let stored = sql.strip_prefix("SET store_table = ").and_then(|rest| rest.split_once("; "));
    format!("SET store_table = {place}; {}", stored.map_or(sql, |(_, query)| query))
}

async fn await_shares(
    profile: &Profile,
    (mut submission, admission): (Submission, Admission),
    progress: &mut impl FnMut(Progress),
) -> Result<SealedAnswer, QueryError> {
    let ticket = submission.question.request.ticket();
    loop {
        if let Some(outcomes) = submission.outcomes() {
            if admission.layout == ResultLayout::NONE {
                RetentionClient::new(profile)?.certify_table(ticket, outcomes).await?;
            }
            return Ok(SealedAnswer { admission, outcomes: outcomes.map(Outcome::clone) });
        }
        submission.hear(progress).await?;
    }
}

/// Starts a query as [`run`] does, and leaves it to the parties. [`crate::retention::RetentionClient::fetch`] gets its result.
pub async fn detach(profile: &Profile, sql: &str, pinned: Option<u64>) -> Result<Ticket, QueryError> {
    detach_on(basis_of(profile, sql), profile, sql, pinned).await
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
    let (retention, switches) = (RetentionClient::new(profile)?, Switches::default());
    let (request, mut was_admitted) = (request(Digest(random_bytes()), sql, pinned), false);
    let error = loop {
        let detach = async {
            let (submission, _) =
                submit(profile, request.clone(), basis.clone(), &switches, &mut Vec::new(), &mut drop)
                    .await?;
            was_admitted = true;
            leave_to_parties(&retention, submission).await
        };
        let Err(error) = detach.await else { return Ok(request.ticket()) };
        if !switches.await_next_try().await {
            break error;
        }
    };
    let is_left = was_admitted && retention.discard(request.ticket()).await.is_err();
    Err(if is_left { naming_ticket(error, request.ticket()) } else { error })
}

/// A ticket that some party may have kept takes up the researcher's room there until it expires.
fn naming_ticket(mut error: QueryError, ticket: Ticket) -> QueryError {
    if let QueryError::Failed(Failure::Unavailable(why) | Failure::Refused(why)) = &mut error {
        *why += &format!("; a party may have kept the query, so run `trefoil discard {ticket}` later");
    }
    error
}

async fn leave_to_parties(retention: &RetentionClient, mut submission: Submission) -> Result<(), QueryError> {
    let ticket = submission.question.request.ticket();
    // A coordinator that takes over now has never heard of the query, until it has been sent again.
    let stay_attached = async {
        loop {
            if let Err(error) = submission.hear(&mut drop).await {
                return error;
            }
        }
    };
    let detach = async {
        let deadline = Instant::now() + stretched(2 * TIMEOUT);
        loop {
            match retention.all::<()>(&RetentionRequest::Detach(ticket)).await {
                Err(Failure::Unavailable(_)) if Instant::now() < deadline => {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                detached => return detached,
            }
        }
    };
    tokio::select! {
        detached = detach => Ok(detached.map(drop)?),
        error = stay_attached => Err(error),
    }
}

/// Has a query admitted. A saved table that any party lacks is first stored again, [`MAX_STORINGS`] times at most.
/// What each of those jobs cost is added to the `storings`.
async fn submit(
    profile: &Profile,
    request: Request,
    basis: Basis,
    switches: &Switches,
    storings: &mut Vec<Stats>,
    progress: &mut impl FnMut(Progress),
) -> Result<(Submission, Admission), QueryError> {
    let (mut missed, mut pending) = (Vec::new(), Vec::new());
    loop {
        // A table may be made from another that is missing too.
        let admitted = match pending.last() {
            Some(&place) => {
                let (sql, own) = (&request.sql, Switches::default());
                let request = Request {
                    nonce: Digest(random_bytes()),
                    sql: storing(place, sql),
                    reading: request.reading,
                };
                match admit(profile, request, basis_of(profile, sql), &own, progress).await {
                    // The parties will say again that it is missing.
                    Err(_) if own.await_next_try().await => {
                        pending.pop();
                        continue;
                    }
                    admitted => admitted,
                }
            }
            None => admit(profile, request.clone(), basis.clone(), switches, progress).await,
        };
        match admitted {
            Err(QueryError::TableMissing(place))
                if missed.iter().filter(|&&it| it == place).count() < MAX_STORINGS
                    && missed.len() < most_storings(&request.sql) =>
            {
                missed.push(place);
                pending.push(place);
            }
            Err(QueryError::Sql { message, help, .. }) if !pending.is_empty() => {
                return Err(QueryError::Sql { message, span: None, help });
            }
            Ok(storing) if pending.pop().is_some() => match await_shares(profile, storing, progress).await {
                Ok(stored) => storings.push(Stats::of(&stored.admission, stored.outcomes.each_ref())),
                // A coordinator that has taken over before its vote knows nothing of the table, and will say that it is missing.
                Err(QueryError::Failed(Failure::Unavailable(_))) => {}
                Err(error) => return Err(error),
            },
            other => return other,
        }
    }
}

/// Sends a query afresh until all three parties make the same offer, confirms that, and waits until they have admitted
/// it. It confirms only one request on one snapshot, so no party can have the researcher charged twice.
async fn admit(
    profile: &Profile,
    request: Request,
    basis: Basis,
    switches: &Switches,
    progress: &mut impl FnMut(Progress),
) -> Result<(Submission, Admission), QueryError> {
    let endpoint = Endpoint::client(profile).map_err(Failure::from)?;
    endpoint.await_revocations(TIMEOUT).await.map_err(|(party, error)| unanswered(error).at(party))?;
    let send = |request, times_s| Submission::new(profile, &endpoint, request, &basis, times_s, switches);
    send_until_agreed(profile, request, switches.confirmed(), send, progress).await
}

async fn send_until_agreed(
    profile: &Profile,
    mut request: Request,
    earlier: Option<Confirmed>,
    send: impl Fn(Request, [u64; PARTIES]) -> Submission,
    progress: &mut impl FnMut(Progress),
) -> Result<(Submission, Admission), QueryError> {
    let mut times_s = [UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs()); PARTIES];
    if let Some(earlier) = &earlier {
        (request, times_s) = (earlier.request.clone(), earlier.times_s);
    }
    let (mut waited, mut tables_differed) = (Waited::default(), 0);
    for _ in 0..MAX_SUBMISSIONS {
        let mut submission = send(request.clone(), times_s);
        submission.waited = waited;
        let offers = submission.offers(progress).await?;
        waited = submission.waited;
        if let Some(earlier) = &earlier {
            (0..PARTIES)
                .try_for_each(|party| earlier.check_sequel(&offers[party]).map_err(|it| it.at(party)))?;
        } else if must_resend(&offers, &mut request, &mut times_s)? {
            continue;
        } else if tables_differed < MAX_RESENDS_FOR_TABLES && may_read_other_tables(&offers, &request) {
            // The later time makes it a new query, which each party plans afresh.
            drop(submission);
            tokio::time::sleep(Duration::from_secs(1)).await;
            (times_s, tables_differed) =
                (times_s.map(|time_s| time_s.saturating_add(1)), tables_differed + 1);
            continue;
        }
        let votes = SignedVotes(offers.iter().map(|offer| offer.vote.clone()).collect());
        let left = offers.iter().filter_map(|offer| offer.bits_left).min();
        let offer = agreed(offers)?;
        if let Some(left) = left.filter(|_| offer.output.study.is_none() && earlier.is_none()) {
            let charge = Charge { bits: offer.output.bits, left, rows: offer.admission.layout.padded_rows() };
            progress(Progress { charge: Some(charge), ..Progress::default() });
        }
        submission.confirm(profile, &offer, votes);
        while !submission.said.iter().all(|said| said.has_admitted) {
            submission.hear(progress).await?;
        }
        return Ok((submission, offer.admission));
    }
    Err(Failure::Unavailable("the parties do not agree on the newest snapshot, or on a release".into())
        .into())
}

/// Whether the offers differ in snapshot or engine, or a clock is off. Amends the request and its times to match.
fn must_resend(
    offers: &[Offer; PARTIES],
    request: &mut Request,
    times_s: &mut [u64; PARTIES],
) -> Result<bool, Failure> {
    let is_on_time =
        (0..PARTIES).all(|party| offers[party].time_s.abs_diff(times_s[party]) < MAX_CLOCK_ERROR_S / 4);
    *times_s = offers.each_ref().map(|offer| offer.time_s);
    let numbers = offers.each_ref().map(|offer| offer.admission.snapshot.number);
    match &mut request.reading {
        Reading::Retained(number) if numbers != [*number; PARTIES] => {
            Err(Failure::Tampered("a party read another snapshot".into()))
        }
        Reading::Newest { at_least } if numbers != [numbers[0]; PARTIES] => {
            *at_least = numbers.into_iter().fold(0, u64::max);
            Ok(true)
        }
        _ => Ok(!is_on_time || offers.iter().any(|offer| offer.engine != offers[0].engine)),
    }
}

/// Whether the offers may differ only because another session has just stored a table again, and some party had yet to
/// hear of the new shares.
fn may_read_other_tables(offers: &[Offer; PARTIES], request: &Request) -> bool {
    may_read_stored(&request.sql) && odd_one_out(offers.each_ref().map(|it| it.terms)).is_some()
}

/// The offer that all three parties have made on one snapshot.
fn agreed(offers: [Offer; PARTIES]) -> Result<Offer, Failure> {
    let are_alike =
        odd_one_out(offers.each_ref().map(|offer| (&offer.admission, &offer.output, offer.engine))).is_none();
    let [snapshots, terms] = [|it: &Offer| it.admission.snapshot.digest, |it: &Offer| it.terms]
        .map(|of| odd_one_out(offers.each_ref().map(of)));
    let [offer, ..] = offers;
    match (snapshots, terms) {
        _ if are_alike => Ok(offer),
        (None, Some(party)) => {
            let why = "its network file differs from another party's; try again when all three have installed the same";
            Err(Failure::Unavailable(why.into()).at(party))
        }
        _ => Err(compiled_differently()),
    }
}

fn compiled_differently() -> Failure {
    Failure::Tampered("the parties compiled the query differently".into())
}

fn unanswered(error: WireError) -> Failure {
    match Failure::from(error) {
        Failure::Unavailable(why) => Failure::Unavailable(format!("its coordinator does not answer: {why}")),
        other => other,
    }
}

/// One request, on its way at the three parties. Dropping it cancels it, unless it is detached.
struct Submission {
    /// Its snapshot is set when it is confirmed.
    question: Question,
    times_s: [u64; PARTIES],
    confirmed: Option<Admission>,
    outbox: Outbox,
    replies: SelectAll<BoxStream<'static, (Party, Result<Reply, Failure>)>>,
    said: [Said; PARTIES],
    waited: Waited,
    switches: Switches,
}

/// How long a query has waited, over all its submissions.
#[derive(Clone, Copy, Default)]
struct Waited {
    for_several: Duration,
    for_the_last: Duration,
}

/// What one party has said.
#[derive(Default)]
struct Said {
    progress: Progress,
    offer: Option<Offer>,
    has_admitted: bool,
    outcomes: Vec<Outcome>,
}

/// All that the parties have been told. It is told again on each new connection.
#[derive(Clone, Default)]
struct Outbox(Arc<Mutex<Told>>);

#[derive(Default)]
struct Told {
    asks: Vec<Ask>,
    senders: [Option<Sender>; PARTIES],
}

impl Outbox {
    fn told(&self) -> MutexGuard<'_, Told> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn tell(&self, ask: Ask) {
        let mut told = self.told();
        told.senders.iter().flatten().for_each(|sender| sender.post(&ask));
        told.asks.push(ask);
    }

    fn connect(&self, party: Party, sender: Sender) {
        let mut told = self.told();
        told.asks.iter().for_each(|ask| sender.post(ask));
        told.senders[party] = Some(sender);
    }
}

impl Drop for Submission {
    fn drop(&mut self) {
        self.outbox.tell(Ask::Leave);
    }
}

impl Submission {
    fn new(
        profile: &Profile,
        endpoint: &Endpoint,
        request: Request,
        basis: &Basis,
        times_s: [u64; PARTIES],
        switches: &Switches,
    ) -> Self {
        let (outbox, signature) = (Outbox::default(), request.sign(&profile.key));
        let replies_of = |party| {
            let next = move |mut attachment: Attachment| async move {
                Some(((party, attachment.next().await), attachment))
            };
            futures::stream::unfold(Attachment::new(endpoint, party, outbox.clone()), next).boxed()
        };
        let replies = select_all((0..PARTIES).map(replies_of));
        // The parties turn any other role away.
        let researcher = profile.role.asker().unwrap_or_default();
        let question = Question {
            researcher,
            key: profile.key.public(),
            request,
            signature,
            snapshot: Default::default(),
        };
        let (Question { request, signature, .. }, proof) =
            (question.clone(), Proof::new(profile, &question, None, times_s));
        outbox.tell(Ask::Submit(request, signature, basis.clone(), proof.into()));
        Self {
            question,
            times_s,
            confirmed: None,
            outbox,
            replies,
            said: Default::default(),
            waited: Waited::default(),
            switches: switches.clone(),
        }
    }

    async fn offers(&mut self, progress: &mut impl FnMut(Progress)) -> Result<[Offer; PARTIES], QueryError> {
        loop {
            if let [Some(a), Some(b), Some(c)] = self.said.each_ref().map(|said| said.offer.as_ref()) {
                return Ok([a, b, c].map(Offer::clone));
            }
            self.hear(progress).await?;
        }
    }

    fn confirm(
        &mut self,
        profile: &Profile,
        Offer { admission, output, engine, .. }: &Offer,
        votes: SignedVotes,
    ) {
        self.question.snapshot = admission.snapshot;
        let proof = Proof::new(profile, &self.question, Some(output), self.times_s);
        self.outbox.tell(Ask::Confirm(
            Confirmation { snapshot: admission.snapshot, job: admission.job, proof, votes, engine: *engine }
                .into(),
        ));
        self.confirmed = Some(admission.clone());
        let (request, times_s) = (self.question.request.clone(), self.times_s);
        self.switches.confirm(Confirmed { request, times_s, snapshot: admission.snapshot, engine: *engine });
    }

    /// Signs of life alone do not let one party hold a query for ever.
    async fn next_reply(&mut self) -> Result<(Party, Result<Reply, Failure>), Failure> {
        let (behind, began) = (self.parties_behind(), tokio::time::Instant::now());
        if behind.len() > 1 {
            let reply = self.replies.next().await.expect("the streams never end");
            self.waited.for_several += began.elapsed();
            return Ok(reply);
        }
        let left = self.time_for_the_last().saturating_sub(self.waited.for_the_last);
        let reply = tokio::time::timeout(left, self.replies.next()).await;
        self.waited.for_the_last += began.elapsed();
        match (reply, behind.first()) {
            (Ok(reply), _) if !left.is_zero() => Ok(reply.expect("the streams never end")),
            (_, Some(&party)) => {
                Err(Failure::Unavailable("it has fallen far behind the other two".into()).at(party))
            }
            (_, None) => Err(Failure::Unavailable("the parties have sent no result in common".into())),
        }
    }

    /// Those that have not said what is next needed of all three.
    fn parties_behind(&self) -> Vec<Party> {
        let is_admitted = self.said.iter().all(|said| said.has_admitted);
        let is_behind = |said: &Said| match self.confirmed {
            None => said.offer.is_none(),
            Some(_) if !is_admitted => !said.has_admitted,
            Some(_) => said.outcomes.is_empty(),
        };
        (0..PARTIES).filter(|&party| is_behind(&self.said[party])).collect()
    }

    fn time_for_the_last(&self) -> Duration {
        let two_have = |has: fn(&Said) -> bool| self.said.iter().filter(|said| has(said)).count() > 1;
        let mut time = LAST_PARTY_TIMEOUT.max(self.waited.for_several);
        if let Some(admission) =
            self.confirmed.as_ref().filter(|_| two_have(|said| !said.outcomes.is_empty()))
        {
            time += TIME_PER_BIT * u32::try_from(admission.layout.output_bits()).unwrap_or(u32::MAX);
        }
        if two_have(|said| said.progress.has_checkpoints) { time + MAX_OUTAGE } else { time }
    }

    /// Takes in the next reply of any party.
    async fn hear(&mut self, progress: &mut impl FnMut(Progress)) -> Result<(), QueryError> {
        let (party, reply) = self.next_reply().await?;
        let said = &mut self.said;
        match reply? {
            Reply::Progress(now) => {
                said[party].progress = now;
                progress(
                    said.iter().map(|said| said.progress).max_by_key(|at| (at.done, at.total)).unwrap_or(now),
                );
            }
            Reply::Offered(offer) => said[party].offer = Some(offer),
            // After a restart a party admits the query again.
            Reply::Admitted(admission) if self.confirmed.as_ref() == Some(&admission) => {
                said[party] = Said { has_admitted: true, ..Said::default() }
            }
            Reply::Admitted(_) => {
                return Err(Failure::Tampered("it runs what was not agreed".into()).at(party).into());
            }
            Reply::Shares(outcome) if said[party].outcomes.len() < MAX_OUTCOMES => {
                said[party].outcomes.push(outcome)
            }
            Reply::Shares(_) => {
                return Err(Failure::Tampered("it sent too many results".into()).at(party).into());
            }
            Reply::Refused(refusal) => {
                if let Refusal::Switched = refusal {
                    self.switches.note();
                }
                return Err(QueryError::at(refusal, party));
            }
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
    (a == b && a == c).then_some(a).ok_or_else(compiled_differently)
}

impl Stats {
    /// With the cost of an `earlier` job, which had to end first.
    fn after(self, earlier: &Stats) -> Stats {
        let added = |own: [u64; PARTIES]| {
            std::array::from_fn(|party| own[party].saturating_add(earlier.bytes_sent[party]))
        };
        Stats {
            snapshot: self.snapshot,
            bytes_sent: added(self.bytes_sent),
            bytes_storing: added(self.bytes_storing),
            bytes_wasted: self.bytes_wasted.saturating_add(earlier.bytes_wasted),
            rounds: self.rounds.saturating_add(earlier.rounds),
        }
    }

    fn of(admission: &Admission, outcomes: [&Outcome; PARTIES]) -> Stats {
        let traffic = outcomes.map(|outcome| outcome.traffic);
        Stats {
            snapshot: admission.snapshot.number,
            bytes_sent: traffic.map(|traffic| traffic.bytes_sent),
            bytes_storing: [0; PARTIES],
            bytes_wasted: traffic.iter().fold(0, |sum, traffic| traffic.bytes_wasted.saturating_add(sum)),
            rounds: traffic.iter().fold(0, |most, traffic| traffic.rounds.max(most)),
        }
    }
}

/// Three outcomes of one lineage, which nobody has put together yet.
pub(crate) struct SealedAnswer {
    pub admission: Admission,
    pub outcomes: [Outcome; PARTIES],
}

impl SealedAnswer {
    /// The caller must have left the parties, or they could time the decoding. Whatever else is asked of them follows from the
    /// public layout, and comes before any share is put together.
    pub async fn open(self, profile: &Profile) -> Result<Answer, QueryError> {
        let stats = Stats::of(&self.admission, self.outcomes.each_ref());
        let (layout, outcomes) = (self.admission.layout, self.outcomes);
        if layout == ResultLayout::NONE {
            return Ok(Answer {
                rows: Rows { columns: Vec::new(), rows: Vec::new(), suppression: None },
                stats,
            });
        }
        let vocabulary = layout.lookups().next().map(|(_, lookup, _)| lookup.vocabulary);
        let names = OptionFuture::from(vocabulary.map(|id| fetched(profile, id))).await.transpose()?;
        let decoded = tokio::task::spawn_blocking(move || {
            let mut rows = layout.decode(&reconstruct(outcomes.each_ref())?)?;
            names.map_or(Ok(()), |path| look_up(&mut rows, &layout, &path))?;
            Ok(Answer { rows, stats })
        });
        decoded.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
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
    outbox: Outbox,
    /// Whether the party has said that the query can go on after an outage.
    is_patient: bool,
    /// Since when the party has not had the query running, though it had before.
    away_since: Option<Instant>,
    /// The most tasks that it has said were done, and how often it has admitted the query since.
    most_done: usize,
    fruitless_admissions: usize,
}

impl Attachment {
    fn new(endpoint: &Endpoint, party: Party, outbox: Outbox) -> Self {
        let reconnecting = ReconnectingClient::new(endpoint, party, Service::Query);
        Self {
            reconnecting,
            party,
            outbox,
            is_patient: false,
            away_since: None,
            most_done: 0,
            fruitless_admissions: 0,
        }
    }

    /// The party's next reply. A long query waits for a party that is away, or is still starting.
    async fn next(&mut self) -> Result<Reply, Failure> {
        loop {
            let reply = self.next_promptly().await;
            match &reply {
                Ok(Reply::Progress(progress)) => {
                    self.is_patient |= progress.has_checkpoints;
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
            let may_return = self.is_patient && self.away_since.is_some_and(|it| it.elapsed() < MAX_OUTAGE);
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
                    self.outbox.connect(self.party, sender);
                }
                Ok(ConnectionEvent::Message(reply)) => return Ok(reply),
                Err(error) => return Err(unanswered(error).at(self.party)),
            }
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

    fn ada() -> Profile {
        let ddl = "CREATE TABLE t (n INT)".into();
        let network = trefoil_node::dev::DevNetwork::generate(ddl, 1, trefoil_wire::Policy::Open, 1).unwrap();
        network.profile(trefoil_wire::Role::Researcher("ada".into())).unwrap()
    }

    fn offer() -> Offer {
        let (admission, output, terms, time_s, engine) = trefoil_store::decode(&[0; 256]).unwrap();
        let key = trefoil_wire::PrivateKey::generate();
        Offer {
            admission,
            output,
            terms,
            time_s,
            engine,
            bits_left: None,
            vote: trefoil_records::SignedVote::new(trefoil_records::RecordId([0; 32]), 0, &key),
        }
    }

    /// Each party sends its `replies` after `delay`, and signs of life for ever.
    fn submission(delay: Duration, replies: [Vec<Reply>; PARTIES]) -> Submission {
        let party = |(party, replies): (Party, Vec<Reply>)| {
            let after = async |pause, reply| (tokio::time::sleep(pause).await, reply).1;
            let signs = futures::stream::repeat(Reply::Progress(Progress::default()));
            let replies = futures::stream::once(after(delay, futures::stream::iter(replies))).flatten();
            let signs =
                signs.then(move |sign| async move { (tokio::time::sleep(RETRY_PAUSE).await, sign).1 });
            futures::stream::select(replies, signs).map(move |reply| (party, Ok(reply))).boxed()
        };
        let key = trefoil_wire::PrivateKey::generate();
        let request = Request { nonce: Digest::default(), sql: String::new(), reading: Reading::Retained(0) };
        let (researcher, snapshot, times_s, confirmed, outbox, said, waited, switches) = Default::default();
        let question =
            Question { researcher, key: key.public(), signature: request.sign(&key), request, snapshot };
        let replies = select_all(replies.into_iter().enumerate().map(party));
        Submission { question, times_s, confirmed, outbox, replies, said, waited, switches }
    }

    #[tokio::test(start_paused = true)]
    async fn one_party_that_only_gives_signs_of_life_holds_no_query_for_two_minutes() {
        let offer = offer();
        let admitted = Reply::Admitted(offer.admission.clone());
        let shares = |lineage| {
            Reply::Shares(Outcome {
                groups: vec![],
                lineage: Digest([lineage; 32]),
                traffic: Default::default(),
            })
        };
        let cases = [
            (false, vec![Reply::Offered(offer.clone())], vec![]),
            (true, vec![admitted.clone(), shares(0)], vec![]),
            (true, vec![admitted.clone(), shares(0)], vec![admitted.clone()]),
            (true, vec![admitted.clone(), shares(0)], vec![admitted, shares(1)]),
        ];
        let (slow, limit) = (Duration::from_secs(1000), Duration::from_secs(120));
        for (is_confirmed, honest, last) in cases {
            for (delay, expected) in
                [(Duration::ZERO, limit / 2..limit), (slow, 2 * slow - limit..2 * slow + limit)]
            {
                let mut submission = submission(delay, [honest.clone(), last.clone(), honest.clone()]);
                submission.confirmed = is_confirmed.then(|| offer.admission.clone());
                let began = tokio::time::Instant::now();
                while submission.hear(&mut drop).await.is_ok() {
                    assert!(began.elapsed() < expected.end, "it waits on");
                }
                assert!(expected.contains(&began.elapsed()));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_party_gains_no_time_by_its_own_word_nor_by_talking_without_a_pause() {
        let mut submission = submission(Duration::ZERO, Default::default());
        submission.said[1].progress.has_checkpoints = true;
        assert_eq!(submission.time_for_the_last(), LAST_PARTY_TIMEOUT);
        submission.said[0].progress.has_checkpoints = true;
        assert_eq!(submission.time_for_the_last(), LAST_PARTY_TIMEOUT + MAX_OUTAGE);

        // A result of a million bits.
        let admission = (trefoil_store::Position::default(), Digest::default(), 1_000_000_usize, [0_u8; 4]);
        submission.confirmed = trefoil_store::decode(&trefoil_store::encode(&admission));
        for (party, more_s) in [(1, 0), (0, 6)] {
            submission.said[party].outcomes.push(outcome([&Plane::zeros(1); 2]));
            assert_eq!(
                submission.time_for_the_last(),
                LAST_PARTY_TIMEOUT + MAX_OUTAGE + Duration::from_secs(more_s)
            );
        }

        submission.confirmed = None;
        for party in [0, 2] {
            submission.said[party].offer = Some(offer());
        }
        submission.waited.for_the_last = submission.time_for_the_last();
        submission.replies =
            select_all([futures::stream::repeat((1, Ok(Reply::Progress(Progress::default())))).boxed()]);
        assert!(submission.next_reply().await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn nor_by_having_the_query_sent_afresh() {
        let (ada, offer) = (ada(), offer());
        let mut other = offer.clone();
        other.admission.snapshot.number += 1;
        // Each time party 1 is just in time, and offers another snapshot.
        let send = |_, _| {
            let honest = || vec![Reply::Offered(offer.clone())];
            let (mut submission, late) =
                (submission(Duration::ZERO, [honest(), vec![], honest()]), Reply::Offered(other.clone()));
            let late =
                async { (tokio::time::sleep(LAST_PARTY_TIMEOUT - RETRY_PAUSE).await, (1, Ok(late))).1 };
            submission.replies.push(futures::stream::once(late).boxed());
            submission
        };
        let reading = Reading::Newest { at_least: 0 };
        let (request, began) =
            (Request { nonce: Digest::default(), sql: String::new(), reading }, tokio::time::Instant::now());
        let error = send_until_agreed(&ada, request, None, send, &mut drop).await.err().unwrap();
        assert!(began.elapsed() < Duration::from_secs(120), "{:?}", began.elapsed());
        assert!(error.to_string().contains("party 1: it has fallen far behind"), "{error}");
    }

    /// See journal/bugs/B4787.
    #[tokio::test(start_paused = true)]
    async fn a_query_on_a_table_is_sent_afresh_a_few_times_if_one_party_offers_other_shares() {
        let (ada, on_table) = (ada(), "WITH t AS TABLE WITH (max_rows = 9) (SELECT 1) SELECT * FROM t");
        let offer = Offer { time_s: UNIX_EPOCH.elapsed().unwrap().as_secs(), ..offer() };
        let mut other = Offer { terms: Digest([1; 32]), ..offer.clone() };
        other.admission.job = trefoil_protocol::job::JobId::of("another plan", &0);
        for (sql, differing, sent, is_admitted) in
            [(on_table, 1, 2, true), (on_table, 9, 4, false), ("SELECT 1", 1, 1, false)]
        {
            let count = std::cell::Cell::new(0);
            let send = |_, _| {
                let of =
                    |offer: &Offer| [Reply::Offered(offer.clone()), Reply::Admitted(offer.admission.clone())];
                let offers = [
                    &offer,
                    if count.replace(count.get() + 1) < differing { &other } else { &offer },
                    &offer,
                ]
                .map(of);
                let replies = (0..2).flat_map(|turn| (0..PARTIES).map(move |party| (party, turn)));
                let replies =
                    Vec::from_iter(replies.map(|(party, turn)| (party, Ok(offers[party][turn].clone()))));
                let mut submission = submission(Duration::ZERO, Default::default());
                submission.replies.push(futures::stream::iter(replies).boxed());
                submission
            };
            let ended =
                send_until_agreed(&ada, request(Digest::default(), sql, None), None, send, &mut drop).await;
            assert_eq!((count.get(), ended.is_ok()), (sent, is_admitted), "{sql}");
        }
    }

    /// See journal/bugs/K1680.
    #[tokio::test(start_paused = true)]
    async fn a_query_is_confirmed_again_only_on_another_engine_and_with_all_else_the_same() {
        let (ada, switches, sent) = (ada(), Switches::default(), Mutex::new(Vec::new()));
        let is_confirmed = async |engine, number| {
            let mut offer = Offer { engine, ..offer() };
            offer.admission.snapshot.number = number;
            let replies = vec![Reply::Offered(offer.clone()), Reply::Admitted(offer.admission)];
            let send = |request: Request, times_s| {
                sent.lock().unwrap().push((request.nonce, times_s));
                let mut submission = submission(Duration::ZERO, Default::default());
                let each = |reply: Reply| (0..PARTIES).map(move |party| (party, Ok(reply.clone())));
                submission
                    .replies
                    .push(futures::stream::iter(replies.clone().into_iter().flat_map(each)).boxed());
                (submission.question.request, submission.times_s) = (request, times_s);
                submission.switches = switches.clone();
                submission
            };
            let request = request(Digest(random_bytes()), "", None);
            send_until_agreed(&ada, request, switches.confirmed(), send, &mut drop).await.is_ok()
        };
        let when_told = async || (switches.note(), switches.await_next_try().await).1;
        assert!(!when_told().await && is_confirmed(1, 7).await);
        let first = sent.lock().unwrap().drain(..).next_back().unwrap();
        assert!(!switches.await_next_try().await && when_told().await);
        assert!(!is_confirmed(2, 8).await && is_confirmed(2, 7).await);
        for is_sent_again in [true, true, true, false] {
            assert!(when_told().await == is_sent_again && !is_confirmed(2, 7).await);
        }
        assert!(sent.lock().unwrap().iter().all(|it| *it == first));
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
