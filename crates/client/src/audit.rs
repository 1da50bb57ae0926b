//! What an auditor does: fetch the three parties' audit logs, check each, and compare them.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use serde::Serialize;
pub use trefoil_protocol::audit::Ending;
use trefoil_protocol::audit::{Event, PAGE_RECORDS, Page, Question, Record};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position, decode};
use trefoil_wire::{Endpoint, PARTIES, Party, Profile, Service, rpc};

const CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// The three logs, side by side.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The end of each party's chain. Keep them, to see next time that nothing was rewritten.
    pub heads: [Position; PARTIES],
    /// Oldest first.
    pub queries: Vec<AuditedQuery>,
    /// All that is wrong. A party's lost catalog shows here just as its cheating would.
    pub findings: Vec<String>,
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
    /// What each party says of it.
    pub accounts: [Account; PARTIES],
}

/// What one party says of a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Account {
    /// Nothing.
    Missing,
    /// It was asked, and is still running or was cut off by a crash.
    Asked,
    /// It ended so.
    Ended(Ending),
}

/// Fetches and checks the logs. They must extend the `known` heads of an earlier report.
pub async fn audit(profile: &Profile, known: [Position; PARTIES]) -> Result<Report, Failure> {
    let endpoint = Endpoint::client(profile)?;
    let mut logs: [Vec<Vec<u8>>; PARTIES] = Default::default();
    // Twice, so that a query which one party has ended meanwhile is not missed at one that was read earlier.
    let mut settled = [0; PARTIES];
    for _ in 0..2 {
        settled = logs.each_ref().map(Vec::len);
        try_join_all(logs.iter_mut().enumerate().map(|(party, log)| fetch(&endpoint, party, log))).await?;
    }
    Ok(compare(&logs, settled, known))
}

/// Adds to `log` the records that it lacks. Record number `n` comes to lie at `n - 1`.
async fn fetch(endpoint: &Endpoint, party: Party, log: &mut Vec<Vec<u8>>) -> Result<(), Failure> {
    let client = rpc::Client::<u64, Result<Page, Failure>>::coordinator(endpoint, party, Service::Audit);
    loop {
        let page = (log.len() as u64 + 1) / PAGE_RECORDS;
        let records = client.call(&page, CALL_TIMEOUT).await.map_err(Failure::from).flatten();
        let known = log.len() - (page * PAGE_RECORDS).saturating_sub(1) as usize;
        let before = log.len();
        log.extend(records.map_err(|failure| failure.at(party))?.into_iter().skip(known));
        if log.len() == before {
            return Ok(());
        }
    }
}

/// Only the first `settled` records of each log are held against the others.
fn compare(logs: &[Vec<Vec<u8>>; PARTIES], settled: [usize; PARTIES], known: [Position; PARTIES]) -> Report {
    let (mut findings, mut heads) = (Vec::new(), [Position::default(); PARTIES]);
    let mut queries = BTreeMap::<Digest, (AuditedQuery, [bool; PARTIES])>::new();
    for (party, log) in logs.iter().enumerate() {
        let records = sound_records(party, log, known[party], &mut findings);
        heads[party] = records.last().map(Record::position).unwrap_or_default();
        for (place, record) in records.iter().enumerate() {
            let (asking, account) = match &record.event {
                Event::Asked(_) => (Some(record), Account::Asked),
                Event::Ended { asked, ending } => {
                    (records[..place].get((*asked as usize).wrapping_sub(1)), Account::Ended(ending.clone()))
                }
            };
            let Some(Record { time_s, event: Event::Asked(question), .. }) = asking else {
                findings
                    .push(format!("party {party}'s record {} ends a query that was never asked", place + 1));
                continue;
            };
            let (query, answered) = queries.entry(identity(question)).or_insert_with(|| unheard_of(question));
            query.time_s = query.time_s.min(*time_s);
            answered[party] |= account == Account::Ended(Ending::Answered) && place < settled[party];
            // A client that attaches again is recorded again, and that takes no answer back.
            if query.accounts[party] != Account::Ended(Ending::Answered) {
                query.accounts[party] = account;
            }
        }
    }
    let mut queries: Vec<_> = queries.into_values().collect();
    queries.sort_by_key(|(query, _)| query.time_s);
    findings.extend(queries.iter().filter_map(|(query, answered)| omission(query, answered)));
    Report { heads, queries: queries.into_iter().map(|(query, _)| query).collect(), findings }
}

/// A party's chain, as far as it is unbroken.
fn sound_records(party: Party, log: &[Vec<u8>], known: Position, findings: &mut Vec<String>) -> Vec<Record> {
    let (mut records, mut head) = (Vec::new(), Position::default());
    let mut extends_known = known == head;
    for bytes in log {
        let Some(record) = decode::<Record>(bytes).filter(|record| record.previous == head) else {
            findings.push(format!("party {party}'s chain is broken after record {}", head.number));
            break;
        };
        head = record.position();
        extends_known |= head == known;
        if matches!(&record.event, Event::Asked(question) if !question.is_genuine()) {
            findings.push(format!("party {party}'s record {} lacks the researcher's signature", head.number));
        }
        records.push(record);
    }
    if !extends_known {
        findings.push(format!("party {party}'s first {} records are not what they were", known.number));
    }
    records
}

fn identity(question: &Question) -> Digest {
    Digest::of("trefoil audited query", &(&question.researcher, &question.request, question.snapshot))
}

fn unheard_of(question: &Question) -> (AuditedQuery, [bool; PARTIES]) {
    let query = AuditedQuery {
        time_s: u64::MAX,
        researcher: question.researcher.clone(),
        sql: question.request.sql.clone(),
        snapshot: question.snapshot.number,
        accounts: [const { Account::Missing }; PARTIES],
    };
    (query, [false; PARTIES])
}

/// No party has shares of a result unless all three ran the query.
fn omission(query: &AuditedQuery, answered: &[bool; PARTIES]) -> Option<String> {
    let witness = answered.iter().position(|&answered| answered)?;
    let silent = query.accounts.iter().position(|account| *account == Account::Missing)?;
    let AuditedQuery { researcher, time_s, .. } = query;
    Some(format!(
        "party {witness} answered a query of {researcher} at time {time_s} that party {silent}'s log lacks"
    ))
}

#[cfg(test)]
mod tests {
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

    #[test]
    fn each_way_of_doctoring_a_log_is_found() {
        let key = PrivateKey::generate();
        let questions = [asked(&key, "SELECT 1"), asked(&key, "SELECT 2")];
        let honest = log_of(&questions);
        let report = |doctored: Vec<Vec<u8>>, known| {
            compare(&[honest.clone(), doctored, honest.clone()], [4; 3], known)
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
            (reordered, clean.heads, "party 1's first 4 records are not what they were"),
        ] {
            assert!(report(doctored, known).findings[0].contains(finding), "{finding}");
        }
    }
}
