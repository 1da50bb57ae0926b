//! What an auditor does: fetch the parties' audit logs, check each, and compare them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
pub use trefoil_protocol::audit::Ending;
use trefoil_protocol::audit::{
    Entries, Entry, Event, Expiry, MIN_RETENTION_DAYS, Output, PAGE_RECORDS, Record, RemoteLog,
};
use trefoil_schema::Datum;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position, decode};
use trefoil_wire::{Endpoint, PARTIES, Party, Profile};

const DAY_S: u64 = 24 * 3600;
/// How far the clocks of the parties and of the auditor may be apart.
const CLOCK_SLACK_S: u64 = DAY_S;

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
    /// What an auditor should know, though no query is missing for it: a log that was restored, or cannot be read.
    pub notes: Vec<String>,
}

/// What an audit has seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    /// The end of each party's chain.
    pub heads: [Position; PARTIES],
    /// The queries that were answered. They outlast a chain that is lost and restored.
    pub answered: BTreeSet<Digest>,
    /// When each of those was asked, which tells whether it may have expired since.
    #[serde(default)]
    pub times_s: BTreeMap<Digest, u64>,
}

/// One query, by all three parties' accounts.
#[derive(Debug, Serialize)]
pub struct AuditedQuery {
    /// The earliest time that a party gives, in seconds since 1970.
    pub time_s: u64,
    /// Who asked.
    pub researcher: String,
    /// What was asked.
    pub sql: String,
    /// The number of the snapshot.
    pub snapshot: u64,
    /// The studies under which the parties allowed it. Honest parties name the same one, or none.
    pub studies: BTreeSet<String>,
    /// Whether some party allowed it under no study.
    #[serde(skip)]
    is_self_service: bool,
    /// The padded size of its result: the largest that a party gives.
    pub output_bits: Option<u64>,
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
}

/// One party's records, by page.
#[derive(Clone, Default)]
struct Log {
    pages: Vec<Vec<Vec<u8>>>,
    /// How many pages had expired before those.
    expired_pages: u64,
    /// How many records it had before the last reading of the other logs. Only those are held against them.
    settled: usize,
}

/// Fetches and checks the logs, of which two must be readable. They must have all that an `earlier` audit saw.
pub async fn audit(profile: &Profile, earlier: &Seen) -> Result<Report, Failure> {
    let endpoint = Endpoint::client(profile)?;
    let mut logs: [Result<Log, Failure>; PARTIES] = std::array::from_fn(|_| Ok(Log::default()));
    // Twice, so that a query which one party has ended meanwhile is not missed at one that was read earlier.
    for _ in 0..2 {
        let endpoint = &endpoint;
        let refresh = |(party, log)| async move { refresh(&RemoteLog::new(endpoint, party), log).await };
        join_all(logs.iter_mut().enumerate().map(refresh)).await;
    }
    match logs.iter().filter_map(|log| log.as_ref().err()).nth(1) {
        Some(failure) => Err(failure.clone()),
        None => Ok(compare(&logs, earlier)),
    }
}

async fn refresh(remote: &RemoteLog, slot: &mut Result<Log, Failure>) {
    let Ok(log) = slot else { return };
    log.settled = log.pages.iter().map(Vec::len).sum();
    log.pages.pop_if(|last| (last.len() as u64) < PAGE_RECORDS);
    loop {
        let number = log.expired_pages + log.pages.len() as u64;
        match remote.page(number).await {
            Ok(page) if number < page.oldest => *log = Log { expired_pages: page.oldest, ..Log::default() },
            Ok(page) => {
                log.pages.push(page.records);
                if number >= page.newest {
                    return;
                }
            }
            Err(failure) => return *slot = Err(failure),
        }
    }
}

fn compare(logs: &[Result<Log, Failure>; PARTIES], earlier: &Seen) -> Report {
    let mut report = Report { seen: earlier.clone(), ..Report::default() };
    let silence = logs.each_ref().map(|log| if log.is_ok() { Account::Missing } else { Account::Unknown });
    let mut queries = BTreeMap::<Digest, AuditedQuery>::new();
    // For each query that must be in every log, a party that answered it.
    let mut witnesses = BTreeMap::<Digest, Party>::new();
    // For each party, the time before which it has said that its records are deleted.
    let mut horizons_s = [0; PARTIES];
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
        let expiries = report.check_expiries(party, &records);
        horizons_s[party] = expiries.iter().map(|expiry| expiry.before_s + CLOCK_SLACK_S).max().unwrap_or(0);
        report.check_chain(party, &records, &expiries);
        for entry in entries_of(&records[..log.settled.min(records.len())]) {
            if entry.ending == Some(Ending::Answered) && entry.restored_from.is_empty() {
                witnesses.entry(entry.question.identity()).or_insert(party);
            }
        }
        for entry in entries_of(&records) {
            if !entry.question.is_genuine() {
                let time_s = entry.time_s;
                report
                    .findings
                    .push(format!("party {party}'s query of time {time_s} lacks the researcher's signature"));
            }
            let query = queries.entry(entry.question.identity());
            query.or_insert_with(|| AuditedQuery::new(&entry, silence.clone())).add(party, entry);
        }
    }
    report.findings.extend(
        witnesses.iter().filter_map(|(identity, &party)| omission(&queries[identity], party, horizons_s)),
    );
    // Only what every log that was read has let go may be in none.
    let horizon_s = (0..PARTIES).filter(|&party| logs[party].is_ok()).map(|party| horizons_s[party]).min();
    report.seen.forget_before(horizon_s.unwrap_or(0));
    let lost = report.seen.answered.iter().filter(|identity| !queries.contains_key(identity)).count();
    if lost > 0 {
        report.findings.push(format!("{lost} answered queries that an earlier audit saw are in no log"));
    }
    report.seen.times_s.extend(witnesses.keys().map(|identity| (*identity, queries[identity].time_s)));
    report.seen.answered.extend(witnesses.into_keys());
    report.queries = queries.into_values().collect();
    report.queries.sort_by_key(|query| query.time_s);
    report
}

/// Oldest first.
fn entries_of(records: &[Record]) -> Vec<Entry> {
    let mut joiner = Entries::default();
    let mut entries: Vec<_> = records.iter().rev().filter_map(|record| joiner.take(record.clone())).collect();
    entries.reverse();
    entries
}

impl Seen {
    fn forget_before(&mut self, horizon_s: u64) {
        for (identity, _) in self.times_s.extract_if(.., |_, time_s| *time_s < horizon_s) {
            self.answered.remove(&identity);
        }
    }
}

impl Report {
    /// Tells the auditor what a party has deleted, and returns the deletions that were allowed.
    fn check_expiries(&mut self, party: Party, records: &[Record]) -> Vec<Expiry> {
        let now_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs());
        let latest_s = (now_s + CLOCK_SLACK_S).saturating_sub(u64::from(MIN_RETENTION_DAYS) * DAY_S);
        let expiries = records.iter().filter_map(|record| match record.event {
            Event::Expired(expiry) => Some(expiry),
            _ => None,
        });
        let (allowed, early): (Vec<_>, Vec<_>) = expiries.partition(|expiry| expiry.before_s <= latest_s);
        if !early.is_empty() {
            self.findings.push(format!(
                "party {party} has deleted records that are not {MIN_RETENTION_DAYS} days old"
            ));
        }
        if let Some(Expiry { through, before_s }) = allowed.last() {
            let (number, time) = (through.number, Datum::Timestamp(*before_s as i64 * 1_000_000));
            self.notes.push(format!(
                "party {party}'s first {number} records, all made before {time} UTC, have expired"
            ));
        }
        allowed
    }

    /// Checks that the chain is unbroken, and extends what was seen before. A party that lost part of it says so by
    /// restoring queries afterwards. It gains nothing by pretending to: no answered query may be missing either way.
    fn check_chain(&mut self, party: Party, records: &[Record], expiries: &[Expiry]) {
        let (known, mut head) = (self.seen.heads[party], Position::default());
        let last_restored = records.iter().rposition(|record| matches!(record.event, Event::Restored(_)));
        if let Some(first) = records.first()
            && expiries.iter().any(|expiry| expiry.through == first.previous)
        {
            head = first.previous;
        }
        let mut extends_known = known == head || known.number < head.number;
        for (place, record) in records.iter().enumerate() {
            if record.previous != head {
                let is_restored = last_restored.is_some_and(|last| last >= place);
                self.add_gap(
                    format!("party {party}'s chain is broken after record {}", head.number),
                    is_restored,
                );
            }
            head = record.position();
            extends_known |= head == known;
        }
        if !extends_known {
            let gap = format!("party {party}'s first {} records are not what they were", known.number);
            self.add_gap(gap, last_restored.is_some());
        }
        self.seen.heads[party] = head;
    }

    fn add_gap(&mut self, gap: String, is_restored: bool) {
        if is_restored {
            self.notes.push(format!("{gap}; it has restored queries from the other parties since"));
        } else {
            self.findings.push(gap);
        }
    }
}

impl AuditedQuery {
    /// Whether any party says that it was planned over this hospital's rows.
    pub fn may_have_read(&self, hospital: u32) -> bool {
        self.is_self_service
            || self.studies.iter().any(|study| trefoil_protocol::audit::Scope(study).includes(hospital))
    }

    fn new(Entry { question, time_s, .. }: &Entry, accounts: [Account; PARTIES]) -> Self {
        Self {
            time_s: *time_s,
            researcher: question.researcher.clone(),
            sql: question.request.sql.clone(),
            snapshot: question.snapshot.number,
            studies: BTreeSet::new(),
            is_self_service: false,
            output_bits: None,
            accounts,
        }
    }

    fn add(&mut self, party: Party, Entry { time_s, output, ending, restored_from, .. }: Entry) {
        self.time_s = self.time_s.min(time_s);
        if let Some(Output { study, bits }) = output {
            self.is_self_service |= study.is_none();
            self.studies.extend(study);
            self.output_bits = self.output_bits.max(Some(bits));
        }
        // A client that attaches again is recorded again, and that takes no answer back.
        if !self.accounts[party].is_answered() {
            self.accounts[party] = if restored_from.is_empty() {
                ending.map_or(Account::Asked, Account::Ended)
            } else {
                Account::Restored { from: restored_from, ending }
            };
        }
    }
}

/// No party has shares of a result unless all three ran the query.
fn omission(query: &AuditedQuery, witness: Party, horizons_s: [u64; PARTIES]) -> Option<String> {
    let lacks =
        |&party: &Party| query.accounts[party] == Account::Missing && query.time_s >= horizons_s[party];
    let silent = (0..PARTIES).find(lacks)?;
    let AuditedQuery { researcher, time_s, .. } = query;
    Some(format!(
        "party {witness} answered a query of {researcher} at time {time_s} that party {silent}'s log lacks"
    ))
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
        Ok(Log { settled: records.len(), pages: vec![records], expired_pages: 0 })
    }

    #[test]
    fn a_query_that_all_three_have_lost_is_missed_even_if_they_claim_to_have_restored_their_logs() {
        let key = PrivateKey::generate();
        let questions = [asked(&key, "SELECT 1"), asked(&key, "SELECT 2")];
        let earlier = compare(&[(); PARTIES].map(|()| whole(log_of(&questions))), &Seen::default()).seen;
        let (question, ending) = (questions[0].clone(), Some(Ending::Answered));
        let entry = Entry { question, time_s: 1, output: None, ending, restored_from: vec![0] };
        let record =
            Record { previous: Position::default(), time_s: 2, event: Event::Restored(entry.into()) };
        let report = compare(&[(); PARTIES].map(|()| whole(vec![encode(&record)])), &earlier);
        assert_eq!(report.findings, ["1 answered queries that an earlier audit saw are in no log"]);
    }

    /// The log without its first query, and with a record that says so.
    fn expired(log: &[Vec<u8>], before_s: u64) -> Vec<Vec<u8>> {
        let position = |bytes: &Vec<u8>| decode::<Record>(bytes).unwrap().position();
        let event = Event::Expired(Expiry { through: position(&log[1]), before_s });
        let record = Record { previous: position(log.last().unwrap()), time_s: before_s, event };
        [&log[2..], &[encode(&record)]].concat()
    }

    #[test]
    fn an_expiry_is_noted_and_excuses_only_what_is_old() {
        let key = PrivateKey::generate();
        let log = log_of(&[asked(&key, "SELECT 1"), asked(&key, "SELECT 2")]);
        let earlier = compare(&[(); PARTIES].map(|()| whole(log.clone())), &Seen::default()).seen;
        let report = compare(&[(); PARTIES].map(|()| whole(expired(&log, 2))), &earlier);
        assert_eq!((report.findings.len(), report.notes.len(), report.queries.len()), (0, PARTIES, 1));

        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let early = compare(&[log.clone(), expired(&log, now_s), log.clone()].map(whole), &earlier).findings;
        assert!(
            ["not 90 days old", "broken", "log lacks"].iter().all(|it| early.concat().contains(it)),
            "{early:?}"
        );
        let more = compare(&[log.clone(), expired(&log, 2)[1..].to_vec(), log.clone()].map(whole), &earlier);
        assert!(more.findings[0].contains("chain is broken"));

        let recent = Seen { times_s: earlier.answered.iter().map(|it| (*it, now_s)).collect(), ..earlier };
        let report = compare(&[(); PARTIES].map(|()| whole(expired(&log, 2))), &recent);
        assert_eq!(report.findings, ["1 answered queries that an earlier audit saw are in no log"]);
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
