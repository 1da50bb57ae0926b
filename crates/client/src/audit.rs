//! What an auditor does: fetch the parties' audit logs, check each, and compare them.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
pub use trefoil_protocol::audit::Ending;
use trefoil_protocol::audit::{Entries, Entry, Event, Output, PAGE_RECORDS, Record, RemoteLog};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position, decode};
use trefoil_wire::{Endpoint, PARTIES, Party, Profile};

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
        let number = log.pages.len() as u64;
        match remote.page(number).await {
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
        report.check_chain(party, &records);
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
    report
        .findings
        .extend(witnesses.iter().filter_map(|(identity, &party)| omission(&queries[identity], party)));
    let lost = earlier.answered.iter().filter(|identity| !queries.contains_key(identity)).count();
    if lost > 0 {
        report.findings.push(format!("{lost} answered queries that an earlier audit saw are in no log"));
    }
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

impl Report {
    /// Checks that the chain is unbroken, and extends what was seen before. A party that lost part of it says so by
    /// restoring queries afterwards. It gains nothing by pretending to: no answered query may be missing either way.
    fn check_chain(&mut self, party: Party, records: &[Record]) {
        let (known, mut head) = (self.seen.heads[party], Position::default());
        let last_restored = records.iter().rposition(|record| matches!(record.event, Event::Restored(_)));
        let mut extends_known = known == head;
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
    fn new(Entry { question, time_s, .. }: &Entry, accounts: [Account; PARTIES]) -> Self {
        Self {
            time_s: *time_s,
            researcher: question.researcher.clone(),
            sql: question.request.sql.clone(),
            snapshot: question.snapshot.number,
            studies: BTreeSet::new(),
            output_bits: None,
            accounts,
        }
    }

    fn add(&mut self, party: Party, Entry { time_s, output, ending, restored_from, .. }: Entry) {
        self.time_s = self.time_s.min(time_s);
        if let Some(Output { study, bits }) = output {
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
fn omission(query: &AuditedQuery, witness: Party) -> Option<String> {
    let silent = query.accounts.iter().position(|account| *account == Account::Missing)?;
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
        Ok(Log { settled: records.len(), pages: vec![records] })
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
