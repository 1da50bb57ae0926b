//! What an auditor does: fetch the parties' audit logs, check each, and compare them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
pub use trefoil_protocol::audit::Ending;
use trefoil_protocol::audit::{Entries, Entry, Event, Incomplete, Output, PAGE_RECORDS, Record, RemoteLog};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position, decode};
use trefoil_wire::{Endpoint, PARTIES, Party, Profile};

/// Honest logs are about as long as each other. One that is this many times longer or slower than both others, and
/// more than the slack, is not read to its end.
const MAX_RATIO: u32 = 4;
const SLACK: Duration = Duration::from_secs(20);
const SLACK_BYTES: usize = 256 << 20;
/// What a page counts for at the least.
const PAGE_BYTES: usize = 4096;
/// Times of one query that are further apart are pointed out.
const MAX_SKEW_S: u64 = 3600;

/// The three logs, side by side.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Keep it, to see next time that nothing was rewritten or lost.
    #[serde(skip)]
    pub seen: Seen,
    /// Oldest first.
    pub queries: Vec<AuditedQuery>,
    /// All that is wrong.
    pub findings: Vec<String>,
    /// What is missing from logs whose parties say that they are not whole just now. A party gains nothing by saying so
    /// falsely: it could as well not answer, and the query is shown from the other logs.
    pub gaps: Vec<String>,
    /// What an auditor should know, though no query is missing for it: a log that was restored, or cannot be read.
    pub notes: Vec<String>,
    /// What the findings are about.
    #[serde(skip)]
    faults: BTreeSet<Digest>,
    /// The acknowledged faults that are still there.
    #[serde(skip)]
    standing: BTreeSet<Digest>,
}

/// One thing that is wrong, told so exactly that acknowledging it excuses nothing else.
#[derive(Serialize)]
enum Fault {
    /// Between these two records of a party's chain.
    Break(Party, Position, Position),
    /// The chain no longer has this record.
    Rewritten(Party, Position),
    /// The party's log lacks this query.
    Omitted(Party, Digest),
    /// All logs lack it.
    Lost(Digest),
    /// The party's account of this query lacks its signature.
    Forged(Party, Digest, Option<Output>),
}

impl Fault {
    fn digest(&self) -> Digest {
        Digest::of("trefoil audit fault", self)
    }
}

/// What an audit has seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    /// The end of each party's chain.
    pub heads: [Position; PARTIES],
    /// The queries that were answered. They outlast a chain that is lost and restored.
    pub answered: BTreeSet<Digest>,
    /// The faults that the auditor has looked into. They are noted from then on, and are no findings.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub acknowledged: BTreeSet<Digest>,
}

/// One query, by all three parties' accounts.
#[derive(Debug, Serialize)]
pub struct AuditedQuery {
    /// In seconds since 1970: the middle one of the parties' first times, which no one party sets, or the later of two.
    pub time_s: u64,
    /// All the times that each party gives.
    pub times_s: [BTreeSet<u64>; PARTIES],
    /// Who asked.
    pub researcher: String,
    /// What was asked.
    pub sql: String,
    /// The number of the snapshot.
    pub snapshot: u64,
    /// The studies under which the parties allowed it. Honest parties name the same one, or none.
    pub studies: BTreeSet<String>,
    /// The padded size of its result: the largest that a party gives.
    pub output_bits: Option<u64>,
    /// The stewards who have released its result, by two parties' word. One party's is among the report's notes.
    pub released_by: BTreeSet<String>,
    /// What each party says of it.
    pub accounts: [Account; PARTIES],
}

/// What one party says of a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Account {
    /// Its log could not be read.
    Unknown,
    /// Nothing.
    Missing,
    /// It was asked, and is still running or was cut off by a crash.
    Asked,
    /// It ended so.
    Ended(Ending),
    /// The party had lost its own record, and has copied one.
    Restored {
        /// The parties that had it.
        from: Vec<Party>,
        /// How they say that it ended.
        ending: Option<Ending>,
    },
}

impl Account {
    /// Whether shares of the result are said to have left.
    pub fn is_answered(&self) -> bool {
        matches!(self, Self::Ended(Ending::Answered) | Self::Restored { ending: Some(Ending::Answered), .. })
    }

    /// Of a party's accounts of one query, that with the highest rank is shown.
    fn rank(&self) -> (u8, bool) {
        let (ending, is_own) = match self {
            Self::Unknown | Self::Missing => return (0, false),
            Self::Asked => (None, true),
            Self::Ended(ending) => (Some(ending), true),
            Self::Restored { ending, .. } => (ending.as_ref(), false),
        };
        (1 + u8::from(ending.is_some_and(Ending::has_result)) + u8::from(self.is_answered()), is_own)
    }
}

/// One party's records, by page.
#[derive(Clone, Default)]
struct Log {
    pages: Vec<Vec<Vec<u8>>>,
    /// How many records it had before the last reading of the other logs. Only those are held against them.
    settled: usize,
    /// What its party has said of any page.
    incomplete: Option<Incomplete>,
}

/// Fetches and checks the logs, of which two must be readable. They must have all that an `earlier` audit saw.
pub async fn audit(profile: &Profile, earlier: &Seen) -> Result<Report, Failure> {
    let endpoint = Endpoint::client(profile)?;
    let mut logs: [Result<Log, Failure>; PARTIES] = std::array::from_fn(|_| Ok(Log::default()));
    let sizes = Default::default();
    // Twice, so that a query which one party has ended meanwhile is not missed at one that was read earlier.
    for _ in 0..2 {
        refresh_all(&endpoint, &mut logs, &sizes).await;
    }
    match logs.iter().filter_map(|log| log.as_ref().err()).nth(1) {
        Some(failure) => Err(failure.clone()),
        None => Ok(compare(&logs, earlier)),
    }
}

/// Reads what is new in each log. `sizes` has the bytes that have been read of each.
async fn refresh_all(
    endpoint: &Endpoint,
    logs: &mut [Result<Log, Failure>; PARTIES],
    sizes: &[AtomicUsize; PARTIES],
) {
    let (began, mut reading) = (Instant::now(), FuturesUnordered::new());
    for (party, slot) in logs.iter_mut().enumerate() {
        let too_slow = Failure::Unavailable("it is far longer or slower than the other two".into());
        let log = std::mem::replace(slot, Err(too_slow));
        reading.push(async move { *slot = async { refresh(endpoint, party, log?, sizes).await }.await });
    }
    reading.next().await;
    reading.next().await;
    _ = timeout(SLACK + MAX_RATIO * began.elapsed(), reading.next()).await;
}

async fn refresh(
    endpoint: &Endpoint,
    party: Party,
    mut log: Log,
    sizes: &[AtomicUsize; PARTIES],
) -> Result<Log, Failure> {
    let (remote, size) = (RemoteLog::new(endpoint, party), |step: usize| {
        sizes[(party + step) % PARTIES].load(Ordering::Relaxed)
    });
    log.settled = log.pages.iter().map(Vec::len).sum();
    log.pages.pop_if(|last| (last.len() as u64) < PAGE_RECORDS);
    loop {
        while size(0) > SLACK_BYTES + MAX_RATIO as usize * size(1).max(size(2)) {
            sleep(SLACK / 200).await;
        }
        let number = log.pages.len() as u64;
        let page = remote.page(number).await?;
        sizes[party].fetch_add(PAGE_BYTES.max(page.records.iter().map(Vec::len).sum()), Ordering::Relaxed);
        log.pages.push(page.records);
        log.incomplete = log.incomplete.or(page.incomplete);
        if number >= page.newest {
            return Ok(log);
        }
    }
}

fn compare(logs: &[Result<Log, Failure>; PARTIES], earlier: &Seen) -> Report {
    let mut report = Report { seen: earlier.clone(), ..Report::default() };
    let silence = logs.each_ref().map(|log| if log.is_ok() { Account::Missing } else { Account::Unknown });
    let incomplete = |party: Party| Some((party, logs[party].as_ref().ok()?.incomplete?));
    let (mut entries, mut releases) = (Vec::new(), BTreeMap::<Digest, Namers>::new());
    // For each query that must be in every log, a party that has had its result.
    let mut witnesses = BTreeMap::<Digest, Party>::new();
    for (party, log) in logs.iter().enumerate() {
        let log = match log {
            Ok(log) => log,
            Err(failure) => {
                report
                    .notes
                    .push(format!("party {party}'s log cannot be read, and was not checked: {failure}"));
                continue;
            }
        };
        let records: Vec<Record> = log.pages.iter().flatten().filter_map(|bytes| decode(bytes)).collect();
        report.check_chain(party, &records, log.incomplete);
        for entry in entries_of(&records[..log.settled.min(records.len())]) {
            if entry.ending.as_ref().is_some_and(Ending::has_result) && entry.restored_from.is_empty() {
                witnesses.entry(entry.question.identity()).or_insert(party);
            }
        }
        entries.extend(entries_of(&records).into_iter().map(|entry| (party, entry)));
        // An entry names only the first steward. Once that one is unlisted, another has to release the result again.
        for Record { event, .. } in records {
            if let Event::Released { identity, steward }
            | Event::ReleasedAndSigned { identity, steward, .. } = event
            {
                releases.entry(identity).or_default().entry(steward).or_default().insert(party);
            }
        }
    }
    let (mut queries, mut omissions) = (BTreeMap::new(), Vec::new());
    for (identity, entries) in by_query(entries) {
        report.check_signatures(&entries);
        let has_it = |party| entries.iter().any(|it| it.0 == party && it.1.question.identity() == identity);
        let holders = (0..PARTIES).filter(|&party| has_it(party)).count();
        let mut silent = Vec::from_iter((0..PARTIES).filter(|&party| logs[party].is_ok() && !has_it(party)));
        // The party that is named is the one with the least excuse.
        silent.sort_by_key(|&it| {
            (report.is_acknowledged(&Fault::Omitted(it, identity)), incomplete(it).is_some())
        });
        let namers = namers_of_stewards(&entries, releases.remove(&identity).unwrap_or_default());
        let mut query = AuditedQuery::new(identity, entries, silence.clone());
        for (steward, parties) in namers {
            match Vec::from_iter(parties)[..] {
                [party] => report.notes.push(lone_release(&query, party, &steward)),
                _ => _ = query.released_by.insert(steward),
            }
        }
        if let Some(&witness) = witnesses.get(&identity) {
            let faults = Vec::from_iter(silent.iter().map(|&party| Fault::Omitted(party, identity)));
            omissions
                .extend(silent.first().map(|&it| (omission(&query, witness, it), faults, incomplete(it))));
            report.seen.answered.extend((holders > 1).then_some(identity));
        }
        report.notes.extend(skew(&query));
        queries.insert(identity, query);
    }
    omissions.into_iter().for_each(|(omission, faults, excuse)| report.add(omission, &faults, excuse));
    let lost = earlier.answered.iter().filter(|it| !queries.contains_key(it)).map(|&it| Fault::Lost(it));
    let (old, new): (Vec<_>, _) = lost.partition(|fault| report.is_acknowledged(fault));
    // One party that has read both other logs would have them, if any had.
    let excuses = (0..PARTIES).filter(|&party| logs[party].is_ok()).map(incomplete);
    let excuse = excuses.reduce(|one, other| other.and(one)).flatten();
    for lost in [old, new].iter().filter(|lost| !lost.is_empty()) {
        let text = format!("{} answered queries that an earlier audit saw are in no log", lost.len());
        report.add(text, lost, excuse);
    }
    // A fault that was mended, and comes back, is a new one.
    if report.gaps.is_empty() && logs.iter().all(Result::is_ok) {
        report.seen.acknowledged = report.standing.clone();
    }
    report.queries = queries.into_values().collect();
    report.queries.sort_by_key(|query| query.time_s);
    report
}

/// For each steward who is said to have released a result, the parties that say so.
type Namers = BTreeMap<String, BTreeSet<Party>>;

/// Adds those of a query's entries, which may be copies.
fn namers_of_stewards(entries: &[(Party, Entry)], mut namers: Namers) -> Namers {
    for (party, entry) in entries {
        entry
            .evidence
            .released_by
            .iter()
            .for_each(|it| _ = namers.entry(it.clone()).or_default().insert(*party));
    }
    namers
}

fn lone_release(query: &AuditedQuery, party: Party, steward: &str) -> String {
    let (steward, time_s) = (String::from_iter(steward.chars().take(64)), query.time_s);
    format!("party {party} alone says that {steward:?} has released the result of the query of time {time_s}")
}

/// The parties' entries of each query. A submission that met a commit was asked on several snapshots, and is one query:
/// that which ran, or if none did, that on the newest.
fn by_query(entries: Vec<(Party, Entry)>) -> BTreeMap<Digest, Vec<(Party, Entry)>> {
    let has_run =
        |entry: &Entry| entry.output.is_some() || entry.ending.as_ref().is_some_and(Ending::has_result);
    let ran: BTreeSet<Digest> =
        entries.iter().filter(|it| has_run(&it.1)).map(|it| it.1.question.identity()).collect();
    let mut last_tries = BTreeMap::new();
    for (_, Entry { question, .. }) in &entries {
        let this = (ran.contains(&question.identity()), question.snapshot.number, question.identity());
        last_tries.entry(question.submission()).and_modify(|last| *last = this.max(*last)).or_insert(this);
    }
    let mut queries = BTreeMap::<_, Vec<_>>::new();
    for (party, entry) in entries {
        let (identity, (.., last)) = (entry.question.identity(), last_tries[&entry.question.submission()]);
        queries
            .entry(if ran.contains(&identity) { identity } else { last })
            .or_default()
            .push((party, entry));
    }
    queries
}

/// Oldest first.
fn entries_of(records: &[Record]) -> Vec<Entry> {
    let mut joiner = Entries::default();
    let mut entries: Vec<_> = records.iter().rev().filter_map(|record| joiner.take(record.clone())).collect();
    entries.reverse();
    entries
}

impl Report {
    /// Names these findings, and no others.
    pub fn alarm(&self) -> Digest {
        Digest::of("trefoil audit alarm", &self.faults)
    }

    /// Makes notes of the findings, in this report and in those that begin from what it has seen.
    pub fn acknowledge(&mut self) {
        self.seen.acknowledged.append(&mut self.faults);
        self.notes.extend(self.findings.drain(..).map(acknowledged));
    }

    /// Checks that the chain is unbroken, and extends what was seen before. A party that lost part of it says so by
    /// restoring queries afterwards. It gains nothing by pretending to: no answered query may be missing either way.
    fn check_chain(&mut self, party: Party, records: &[Record], incomplete: Option<Incomplete>) {
        let (known, mut head, gaps) = (self.seen.heads[party], Position::default(), self.gaps.len());
        let mut add = |text: String, fault: Fault, is_restored: bool| match is_restored {
            true => self.notes.push(format!("{text}; it has restored queries from the other parties since")),
            false => self.add(text, &[fault], incomplete.map(|why| (party, why))),
        };
        let last_restored =
            records.iter().rposition(|record| matches!(record.event, Event::Restored(_) | Event::Copied(..)));
        let mut extends_known = known == head;
        for (place, record) in records.iter().enumerate() {
            if record.previous != head {
                let text = format!("party {party}'s chain is broken after record {}", head.number);
                let is_restored = last_restored.is_some_and(|last| last >= place);
                add(text, Fault::Break(party, head, record.previous), is_restored);
            }
            head = record.position();
            extends_known |= head == known;
        }
        if !extends_known {
            let text = format!("party {party}'s first {} records are not what they were", known.number);
            add(text, Fault::Rewritten(party, known), last_restored.is_some());
        }
        // A gap that is excused for now is looked for again.
        if self.gaps.len() == gaps {
            self.seen.heads[party] = head;
        }
    }

    /// Checks that the researcher has signed what the parties say of one query.
    fn check_signatures(&mut self, entries: &[(Party, Entry)]) {
        let signed: Vec<&Output> = entries.iter().filter_map(|(_, entry)| signed_output(entry)).collect();
        for (party, entry) in entries {
            // An earlier release had only the request signed.
            let is_forged =
                |output| !signed.contains(&output) && (!signed.is_empty() || entry.evidence.proof.is_some());
            if !entry.question.is_genuine() || entry.output.as_ref().is_some_and(is_forged) {
                let time_s = entry.time_s;
                let text = format!("party {party}'s query of time {time_s} lacks the researcher's signature");
                self.add(
                    text,
                    &[Fault::Forged(*party, entry.question.identity(), entry.output.clone())],
                    None,
                );
            }
        }
    }

    fn is_acknowledged(&self, fault: &Fault) -> bool {
        self.seen.acknowledged.contains(&fault.digest())
    }

    fn add(&mut self, text: String, faults: &[Fault], excuse: Option<(Party, Incomplete)>) {
        let (old, new): (Vec<_>, _) =
            faults.iter().map(Fault::digest).partition(|fault| self.seen.acknowledged.contains(fault));
        self.standing.extend(old);
        match excuse {
            _ if new.is_empty() => self.notes.push(acknowledged(text)),
            Some((party, why)) => self.gaps.push(format!("{text}; party {party} says that {why}")),
            None => {
                self.findings.push(text);
                self.faults.extend(new);
            }
        }
    }
}

fn acknowledged(finding: String) -> String {
    format!("{finding}; that has been acknowledged")
}

fn signed_output(Entry { question, output, evidence, .. }: &Entry) -> Option<&Output> {
    output
        .as_ref()
        .filter(|output| evidence.proof.as_ref().is_some_and(|proof| proof.is_signed(question, Some(output))))
}

impl AuditedQuery {
    /// One of the entries must have this identity.
    fn new(identity: Digest, entries: Vec<(Party, Entry)>, accounts: [Account; PARTIES]) -> Self {
        let mut questions = entries.iter().map(|(_, entry)| &entry.question);
        let question = questions.find(|question| question.identity() == identity).expect("one entry has it");
        let (researcher, sql, snapshot) =
            (question.researcher.clone(), question.request.sql.clone(), question.snapshot.number);
        let (time_s, times_s, studies, output_bits, released_by) = Default::default();
        let mut query =
            Self { time_s, times_s, researcher, sql, snapshot, studies, output_bits, released_by, accounts };
        entries.into_iter().for_each(|(party, entry)| query.add(party, entry));
        let first_times = query.first_times();
        Self { time_s: first_times[first_times.len() / 2], ..query }
    }

    fn add(&mut self, party: Party, Entry { time_s, output, ending, restored_from, .. }: Entry) {
        self.times_s[party].insert(time_s);
        if let Some(Output { study, bits }) = output {
            self.studies.extend(study);
            self.output_bits = self.output_bits.max(Some(bits));
        }
        let account = if restored_from.is_empty() {
            ending.map_or(Account::Asked, Account::Ended)
        } else {
            Account::Restored { from: restored_from, ending }
        };
        // A client that attaches again is recorded again, and that takes no answer back.
        if account.rank() >= self.accounts[party].rank() {
            self.accounts[party] = account;
        }
    }

    /// The first time that each party gives, in ascending order.
    fn first_times(&self) -> Vec<u64> {
        let mut times: Vec<u64> = self.times_s.iter().filter_map(BTreeSet::first).copied().collect();
        times.sort_unstable();
        times
    }
}

/// A wrong clock does this too, so it is no finding.
fn skew(query: &AuditedQuery) -> Option<String> {
    let AuditedQuery { researcher, time_s, times_s, .. } = query;
    let first_times = times_s.iter().enumerate().filter_map(|(party, times)| Some((party, *times.first()?)));
    let (party, other_s) = first_times.max_by_key(|(_, other_s)| other_s.abs_diff(*time_s))?;
    (other_s.abs_diff(*time_s) > MAX_SKEW_S).then(|| {
        format!("party {party} gives the time {other_s} for a query of {researcher} at time {time_s}")
    })
}

/// No party has shares of a result unless all three ran the query.
fn omission(AuditedQuery { researcher, time_s, .. }: &AuditedQuery, witness: Party, silent: Party) -> String {
    format!(
        "party {witness} answered a query of {researcher} at time {time_s} that party {silent}'s log lacks"
    )
}

#[cfg(test)]
mod tests {
    use trefoil_protocol::audit::Question;
    use trefoil_protocol::query::Request;
    use trefoil_store::encode;
    use trefoil_wire::PrivateKey;

    use super::*;

    fn asked(key: &PrivateKey, sql: &str) -> Question {
        let request = Request {
            nonce: Digest::default(),
            sql: sql.into(),
            reading: trefoil_protocol::query::Reading::Newest { at_least: 0 },
        };
        let (researcher, signature) = ("ada".into(), request.sign(key));
        Question { researcher, key: key.public(), request, signature, snapshot: Position::default() }
    }

    fn log_of(questions: &[Question]) -> Vec<Vec<u8>> {
        let (mut log, mut previous) = (Vec::new(), Position::default());
        for question in questions {
            let ended = Event::Ended { asked: previous.number + 1, ending: Ending::Answered };
            for event in [Event::Asked(Box::new(question.clone())), ended] {
                let record = Record { previous, time_s: 1, event };
                previous = record.position();
                log.push(encode(&record));
            }
        }
        log
    }

    fn whole(records: Vec<Vec<u8>>) -> Result<Log, Failure> {
        Ok(Log { settled: records.len(), pages: vec![records], incomplete: None })
    }

    #[test]
    fn a_query_that_all_three_have_lost_is_missed_even_if_they_claim_to_have_restored_their_logs() {
        let key = PrivateKey::generate();
        let questions = [asked(&key, "SELECT 1"), asked(&key, "SELECT 2")];
        let earlier = compare(&[(); PARTIES].map(|()| whole(log_of(&questions))), &Seen::default()).seen;
        let (question, ending) = (questions[0].clone(), Some(Ending::Answered));
        let entry = Entry {
            question,
            time_s: 1,
            output: None,
            ending,
            restored_from: vec![0],
            evidence: Default::default(),
        };
        let record =
            Record { previous: Position::default(), time_s: 2, event: Event::Restored(entry.into()) };
        let report = compare(&[(); PARTIES].map(|()| whole(vec![encode(&record)])), &earlier);
        assert_eq!(report.findings, ["1 answered queries that an earlier audit saw are in no log"]);
    }

    #[test]
    fn a_party_that_calls_its_log_incomplete_hides_no_query_and_excuses_no_other_party() {
        let questions = [asked(&PrivateKey::generate(), "SELECT 1")];
        let full = || whole(log_of(&questions));
        let excused =
            |records| whole(records).map(|log| Log { incomplete: Some(Incomplete::Restoring), ..log });
        let counts = |logs, earlier: &Seen| {
            let Report { queries, gaps, findings, .. } = compare(&logs, earlier);
            [queries.len(), gaps.len(), findings.len()]
        };
        let nothing = Seen::default();
        assert_eq!(counts([excused(vec![]), full(), full()], &nothing), [1, 1, 0]);
        assert_eq!(counts([excused(vec![]), whole(vec![]), full()], &nothing), [1, 0, 1]);

        let answered = Seen { answered: [questions[0].identity()].into(), ..Seen::default() };
        assert_eq!(counts([excused(vec![]), excused(vec![]), excused(vec![])], &answered), [0, 1, 0]);
        assert_eq!(counts([excused(vec![]), whole(vec![]), excused(vec![])], &answered), [0, 0, 1]);
        let away = || Err(Failure::Unavailable("away".into()));
        assert_eq!(counts([away(), excused(vec![]), excused(vec![])], &answered), [0, 1, 0]);
        assert_eq!(counts([away(), whole(vec![]), excused(vec![])], &answered), [0, 0, 1]);

        let mut forged = questions.clone();
        forged[0].request.sql = "SELECT 2".into();
        let report = compare(&[excused(log_of(&forged)), full(), full()], &nothing);
        assert!(report.findings[0].contains("lacks the researcher's signature"));
    }

    #[test]
    fn one_party_s_word_on_a_steward_is_shown_as_that() {
        let question = asked(&PrivateKey::generate(), "SELECT 1");
        let released_by = |steward: &str| {
            let (identity, output) = (question.identity(), Output { study: None, bits: 1 });
            let (mut log, mut previous) = (Vec::new(), Position::default());
            for event in [
                Event::Asked(question.clone().into()),
                Event::Planned { asked: 1, output },
                Event::Released { identity, steward: steward.into() },
            ] {
                let record = Record { previous, time_s: 1, event };
                previous = record.position();
                log.push(encode(&record));
            }
            whole(log)
        };
        let report = compare(&["sam", "sam", "innocent"].map(released_by), &Seen::default());
        assert_eq!(report.queries[0].released_by, ["sam".to_owned()].into());
        assert!(report.notes[0].starts_with("party 2 alone says that \"innocent\" has released"));
    }

    #[test]
    fn a_result_that_was_released_again_names_both_stewards() {
        let question = asked(&PrivateKey::generate(), "SELECT 1");
        let released =
            |steward: &str| Event::Released { identity: question.identity(), steward: steward.into() };
        let (mut log, mut previous) = (Vec::new(), Position::default());
        for event in [
            Event::Asked(question.clone().into()),
            Event::Planned { asked: 1, output: Output { study: None, bits: 1 } },
            released("first"),
            released("second"),
        ] {
            let record = Record { previous, time_s: 1, event };
            previous = record.position();
            log.push(encode(&record));
        }
        let report = compare(&[(); PARTIES].map(|()| whole(log.clone())), &Seen::default());
        assert!(report.queries[0].released_by.iter().eq(["first", "second"]));
    }

    /// What an auditor's file has once these findings are acknowledged.
    fn acknowledge(logs: &[Result<Log, Failure>; PARTIES], earlier: &Seen) -> Seen {
        let mut report = compare(logs, earlier);
        assert!(!report.findings.is_empty());
        assert_eq!(compare(logs, earlier).alarm(), report.alarm());
        report.acknowledge();
        let Report { findings, gaps, seen, .. } = compare(logs, &report.seen);
        assert!(findings.is_empty() && gaps.is_empty(), "the alarm stands: {findings:?}");
        seen
    }

    #[test]
    fn a_break_in_the_chains_with_nothing_to_copy_is_an_alarm_until_it_is_acknowledged() {
        let key = PrivateKey::generate();
        let log = log_of(&["SELECT 1", "SELECT 2", "SELECT 3"].map(|sql| asked(&key, sql)));
        let from = |first: usize| [(); PARTIES].map(|()| whole(log[first..].to_vec()));
        let before = compare(&from(0), &Seen::default()).seen;
        let first = compare(&from(2), &before);
        assert_eq!(first.findings.len(), PARTIES + 1);
        let seen = acknowledge(&from(2), &before);
        assert_eq!(compare(&from(2), &seen).notes.len(), PARTIES + 1);

        // A break that grows is another, and so is one that was mended and comes back.
        let grown = compare(&from(4), &seen);
        assert_eq!(grown.findings.len(), PARTIES + 1);
        assert_ne!(compare(&from(4), &before).alarm(), first.alarm());
        assert_eq!(compare(&from(2), &compare(&from(0), &seen).seen).findings, first.findings);

        // A party that is away takes no acknowledgment with it.
        let mut logs = from(2);
        logs[0] = Err(Failure::Unavailable("down".into()));
        assert_eq!(compare(&from(2), &compare(&logs, &seen).seen).findings, [""; 0]);
    }

    #[test]
    fn any_finding_can_be_acknowledged_and_excuses_no_other() {
        let key = PrivateKey::generate();
        let questions = ["SELECT 1", "SELECT 2", "SELECT 3"].map(|sql| asked(&key, sql));
        let log = |count: usize| whole(log_of(&questions[..count]));
        let seen = acknowledge(&[log(2), log(1), log(2)], &Seen::default());
        let forgetful = Seen { heads: Default::default(), ..seen.clone() };
        assert!(compare(&[log(2), log(1), log(1)], &forgetful).findings[0].contains("party 2's log lacks"));
        assert_eq!(compare(&[log(3), log(1), log(3)], &seen).findings.len(), 1);
        acknowledge(&[log(0), log(0), log(0)], &seen);

        let mut forged = questions.clone();
        forged.iter_mut().for_each(|question| question.request.sql += " FROM visits");
        let logs = |count: usize| [whole(log_of(&forged[..count])), log(0), log(0)];
        let seen = acknowledge(&logs(1), &Seen::default());
        assert_eq!(compare(&logs(2), &seen).findings.len(), 2);
    }

    #[test]
    fn an_acknowledgment_outlasts_an_excused_gap_and_is_not_counted_with_a_new_loss() {
        let key = PrivateKey::generate();
        let questions = ["SELECT 1", "SELECT 2"].map(|sql| asked(&key, sql));
        let log = |count: usize| whole(log_of(&questions[..count]));
        let answered = |count| questions[..count].iter().map(Question::identity).collect();
        let empty = [log(0), log(0), log(0)];
        let seen = acknowledge(&empty, &Seen { answered: answered(1), ..Seen::default() });
        let findings = compare(&empty, &Seen { answered: answered(2), ..seen.clone() }).findings;
        assert_eq!(findings, ["1 answered queries that an earlier audit saw are in no log"]);

        let excused = log(1).map(|log| Log { incomplete: Some(Incomplete::Restoring), ..log });
        assert_eq!(compare(&[excused, log(2), log(2)], &seen).seen.acknowledged, seen.acknowledged);
    }

    #[test]
    fn what_is_seen_beside_an_excused_gap_forgets_nothing_and_takes_no_one_party_s_word() {
        let key = PrivateKey::generate();
        let questions = ["SELECT 1", "SELECT 2", "SELECT 3"].map(|sql| asked(&key, sql));
        let log = |count: usize| whole(log_of(&questions[..count]));
        let excused = |count| log(count).map(|log| Log { incomplete: Some(Incomplete::Restoring), ..log });
        let before = compare(&[log(1), log(1), log(1)], &Seen::default()).seen;
        let Report { seen, findings, .. } = compare(&[excused(0), excused(2), log(3)], &before);
        assert_eq!((seen.heads.map(|head| head.number), seen.answered.len()), ([2, 4, 6], 2));
        assert_eq!(findings, [""; 0]);
    }

    #[test]
    fn whatever_one_party_shows_the_auditor_raises_an_alarm_or_remembers_the_other_logs() {
        let key = PrivateKey::generate();
        let questions = ["SELECT 1", "SELECT 2", "SELECT 3"].map(|sql| asked(&key, sql));
        let honest = log_of(&questions);
        let before = compare(&[(); PARTIES].map(|()| whole(honest[..2].to_vec())), &Seen::default()).seen;
        for (kept, incomplete) in (0..64).flat_map(|kept| [(kept, None), (kept, Some(Incomplete::Restoring))])
        {
            let shown = honest.iter().enumerate().filter(|(at, _)| kept >> at & 1 == 1);
            let own =
                whole(shown.map(|(_, record)| record.clone()).collect()).map(|log| Log { incomplete, ..log });
            let report = compare(&[own.clone(), whole(honest.clone()), whole(honest.clone())], &before);
            if report.findings.is_empty() {
                assert_eq!((report.seen.heads[1].number, report.seen.answered.len()), (6, 3), "{kept}");
                assert!(!compare(&[own, whole(vec![]), whole(vec![])], &report.seen).findings.is_empty());
            }
        }
    }

    #[test]
    fn one_party_does_not_set_a_query_s_time() {
        let question = asked(&PrivateKey::generate(), "SELECT 1");
        let log_at = |time_s| {
            let event = Event::Asked(question.clone().into());
            whole(vec![encode(&Record { previous: Position::default(), time_s, event })])
        };
        for false_s in [0, u64::MAX] {
            let report = compare(&[false_s, 9000, 9000].map(log_at), &Seen::default());
            assert_eq!(report.queries[0].time_s, 9000);
            assert!(report.notes[0].starts_with("party 0 gives the time"));
        }
    }

    #[test]
    fn each_way_of_doctoring_a_log_is_found() {
        let key = PrivateKey::generate();
        let questions = [asked(&key, "SELECT 1"), asked(&key, "SELECT 2")];
        let honest = log_of(&questions);
        let report = |doctored: Vec<Vec<u8>>, earlier: Seen| {
            compare(&[honest.clone(), doctored, honest.clone()].map(whole), &earlier)
        };
        let clean = report(honest.clone(), Default::default());
        assert_eq!((clean.queries.len(), &clean.findings), (2, &Vec::new()));

        let mut reworded = questions.clone();
        reworded[0].request.sql = "SELECT 3".into();
        let reordered = log_of(&[questions[1].clone(), questions[0].clone()]);
        for (doctored, known, finding) in [
            (honest[2..].to_vec(), Default::default(), "party 1's chain is broken"),
            (log_of(&questions[1..]), Default::default(), "party 1's log lacks"),
            (log_of(&reworded), Default::default(), "lacks the researcher's signature"),
            (reordered, clean.seen, "party 1's first 4 records are not what they were"),
        ] {
            assert!(report(doctored, known).findings[0].contains(finding), "{finding}");
        }
    }
}
