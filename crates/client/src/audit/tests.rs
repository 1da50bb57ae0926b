use trefoil_protocol::audit::{Entry, Event, PAGE_RECORDS, Page, Question, Record};
use trefoil_protocol::query::Request;
use trefoil_store::{decode, encode};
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

#[derive(Clone)]
struct Log {
    records: Vec<Vec<u8>>,
    incomplete: Option<Incomplete>,
}

fn whole(records: Vec<Vec<u8>>) -> Result<Log, Failure> {
    Ok(Log { records, incomplete: None })
}

/// The report on these windows of the logs, and whether they show that all is well.
fn compare_in(
    windows: [Window; PARTIES],
    logs: &[Result<Log, Failure>; PARTIES],
    earlier: &Seen,
) -> (Report, bool) {
    let spool = Spool::new().unwrap();
    let chains = [0, 1, 2].map(|party| {
        let (Log { mut records, incomplete }, first_page) = (logs[party].clone()?, windows[party].first_page);
        let settled = records.last().map(|bytes| decode::<Record>(bytes).unwrap().position());
        records.drain(..((first_page * PAGE_RECORDS).saturating_sub(1) as usize).min(records.len()));
        let mut chain = Chain::new(party, windows[party], settled.unwrap_or_default(), incomplete);
        chain.take_page(first_page, &Page { newest: 0, records, incomplete }, &spool).map(|()| chain)
    });
    let audit = Audit::compare(spool, &chains, earlier.clone(), &|_| true).unwrap();
    let is_conclusive = audit.is_conclusive(&chains);
    (audit.into_report().unwrap(), is_conclusive)
}

fn compare(logs: &[Result<Log, Failure>; PARTIES], earlier: &Seen) -> Report {
    compare_in(earlier.heads.map(Window::whole), logs, earlier).0
}

/// Goes on from the last agreed point, with so many pages before it.
fn compare_recent(logs: [&Vec<Vec<u8>>; PARTIES], earlier: &Seen, margin: u64) -> Option<Report> {
    let (windows, logs) = (earlier.windows(u64::MAX, margin).unwrap(), logs.map(|it| whole(it.clone())));
    let (report, is_conclusive) =
        compare_in(windows, &logs, &Seen { answered: [].into(), ..earlier.clone() });
    is_conclusive.then_some(report)
}

fn extended(mut log: Vec<Vec<u8>>, event: Event) -> Vec<Vec<u8>> {
    let previous = log.last().map(|bytes| decode::<Record>(bytes).unwrap().position()).unwrap_or_default();
    log.push(encode(&Record { previous, time_s: 1, event }));
    log
}

#[test]
fn an_audit_from_the_agreed_point_checks_what_is_new_and_passes_no_doctored_log() {
    let key = PrivateKey::generate();
    let questions = Vec::from_iter((0..103).map(|number| asked(&key, &format!("SELECT {number}"))));
    let (old, honest) = (log_of(&questions[..100]), log_of(&questions));
    let seen = compare(&[(); PARTIES].map(|()| whole(old.clone())), &Seen::default()).seen;
    assert!(seen.windows(seen.points[0].time_s, 0).is_none(), "queries of that time may precede the point");
    let report = compare_recent([&honest; PARTIES], &seen, 0).unwrap();
    assert_eq!(report.seen.answered, questions[100..].iter().map(Question::identity).collect());
    assert_eq!((report.queries.len(), report.seen.heads[0].number), (3, 206));

    let (mut reworded, mut rewritten, mut broken) = (questions.clone(), questions.clone(), honest.clone());
    reworded[101].request.sql = "SELECT 0".into();
    rewritten.swap(0, 1);
    broken.remove(203);
    for doctored in
        [log_of(&reworded), log_of(&rewritten), log_of(&questions[..102]), broken, old[..150].to_vec()]
    {
        assert!(compare_recent([&honest, &doctored, &honest], &seen, 100).is_none());
    }
}

#[test]
fn a_query_that_began_long_before_the_agreed_point_is_checked_when_it_ends() {
    let key = PrivateKey::generate();
    let questions = Vec::from_iter((0..100).map(|number| asked(&key, &format!("SELECT {number}"))));
    let mut with = extended(Vec::new(), Event::Asked(asked(&key, "SELECT 'slow'").into()));
    for (question, asked) in questions.iter().zip((2..).step_by(2)) {
        with = extended(with, Event::Asked(question.clone().into()));
        with = extended(with, Event::Ended { asked, ending: Ending::Answered });
    }
    let ended = extended(with.clone(), Event::Ended { asked: 1, ending: Ending::Answered });
    let seen = compare(&[(); PARTIES].map(|()| whole(with.clone())), &Seen::default()).seen;
    assert!(compare_recent([&ended; PARTIES], &seen, 0).is_none());
    assert_eq!(compare_recent([&ended; PARTIES], &seen, 32).unwrap().seen.answered.len(), 1);

    let without = log_of(&questions);
    let seen = compare(&[&with, &without, &with].map(|it| whole(it.clone())), &Seen::default()).seen;
    assert!(
        [0, 32].iter().all(|&margin| compare_recent([&ended, &without, &ended], &seen, margin).is_none())
    );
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
    let record = Record { previous: Position::default(), time_s: 2, event: Event::Restored(entry.into()) };
    let report = compare(&[(); PARTIES].map(|()| whole(vec![encode(&record)])), &earlier);
    assert_eq!(report.findings, ["1 answered queries that an earlier audit saw are in no log"]);
}

#[test]
fn a_party_that_calls_its_log_incomplete_hides_no_query_and_excuses_no_other_party() {
    let questions = [asked(&PrivateKey::generate(), "SELECT 1")];
    let full = || whole(log_of(&questions));
    let excused = |records| whole(records).map(|log| Log { incomplete: Some(Incomplete::Restoring), ..log });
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
    let released = |steward: &str| Event::Released { identity: question.identity(), steward: steward.into() };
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
    for (kept, incomplete) in (0..64).flat_map(|kept| [(kept, None), (kept, Some(Incomplete::Restoring))]) {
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

/// See journal/bugs/U20.
#[test]
fn an_account_is_called_restored_only_if_the_party_has_not_recorded_it_all_itself() {
    let network = trefoil_node::dev::DevNetwork::generate(
        "CREATE TABLE t (id INT);".into(),
        1,
        trefoil_wire::Policy::Open,
        1,
    )
    .unwrap();
    let profile = network.profile(trefoil_wire::Role::Researcher("ada".into())).unwrap();
    let (question, output) = (asked(&profile.key, "SELECT 1"), Output { study: None, bits: 1 });
    let own = [
        Event::Asked(question.clone().into()),
        Event::Planned { asked: 1, output: output.clone() },
        Event::Ended { asked: 1, ending: Ending::Stored },
    ];
    let copy = Event::Restored(Box::new(Entry {
        question: question.clone(),
        time_s: 1,
        output: Some(output),
        ending: Some(Ending::Answered),
        restored_from: vec![1, 2],
        evidence: Default::default(),
    }));
    let request = trefoil_protocol::retention::SignedTicket::new(&profile, question.request.ticket()).into();
    let fetch = Event::Fetched { identity: question.identity(), request };
    let logs = [(true, true), (true, false), (false, true)].map(|(has_query, has_fetch)| {
        let events = own.iter().filter(|_| has_query).chain([&copy]).chain(has_fetch.then_some(&fetch));
        whole(events.cloned().fold(Vec::new(), extended))
    });
    let accounts = compare(&logs, &Seen::default()).queries.remove(0).accounts;
    assert!(accounts.iter().all(Account::is_answered));
    assert_eq!(accounts.map(|it| matches!(it, Account::Restored { .. })), [false, true, true]);
}
