//! A small faultless record, doctored in each of the ways that the check has to notice.

use super::*;
use crate::data::{Content, Kind, Tables};
use crate::record::{Name, Phase, Receipt};

const FIRST: Content = Content { seed: 1, rows: 800, people: 20, kind: Kind::Insert };
const SECOND: Content = Content { seed: 2, ..FIRST };
const RIVAL: Content = Content { seed: 3, ..FIRST };

// Where some entries are in the faultless record.
const EARLY_CENSUS: usize = 1;
const UNAVAILABLE_UPLOAD: usize = 2;
const REPEAT: usize = 4;
const CONFLICT: usize = 5;
const CENSUS: usize = 6;
const COHORT: usize = 7;
const TWIN_CENSUS: usize = 9;
const LIST: usize = 10;

fn name(name: &str) -> Name {
    Name { hospital: 1, name: name.into() }
}

fn receipt(batch: &str, added: u64, withdrawn: Option<u64>) -> Receipt {
    Receipt { name: name(batch), table_rows: vec![100, 450, 200, 50], added, withdrawn }
}

fn acknowledged(batch: &str, added: u64) -> Outcome {
    Outcome::Done(Reply::Acknowledged(receipt(batch, added, None)))
}

fn failed(code: Option<i32>, stdout: &str) -> Outcome {
    Outcome::Failed { code, stdout: stdout.into(), stderr: String::new() }
}

fn answered(question: Question, snapshot: u64, batches: &[Tables]) -> Outcome {
    let lines = question.answer(&batches.iter().collect::<Vec<_>>());
    Outcome::Done(Reply::Answer(Answer { lines, snapshot, bytes_sent: [batches.len() as u64; 3] }))
}

fn faultless() -> Vec<Entry> {
    let (first, second) = (FIRST.tables(1), SECOND.tables(1));
    let query = |question, snapshot, batches: &[Tables]| {
        (Call::Query(question), answered(question, snapshot, batches))
    };
    let both = [first.clone(), second.clone()];
    let last_list = vec![receipt("a", 1, Some(3)), receipt("b", 2, None)];
    let calls = [
        (Call::Upload(name("a"), FIRST), acknowledged("a", 1)),
        query(Question::Census, 1, &[first]),
        (Call::Upload(name("b"), SECOND), failed(Some(3), "")),
        (Call::Upload(name("b"), SECOND), acknowledged("b", 2)),
        (Call::Upload(name("b"), SECOND), acknowledged("b", 2)),
        (Call::Upload(name("b"), RIVAL), failed(Some(2), "")),
        query(Question::Census, 2, &both),
        query(Question::Exposure, 2, &both),
        (Call::Withdraw(name("a")), Outcome::Done(Reply::Nothing)),
        query(Question::Census, 3, &[second]),
        (Call::List(1), Outcome::Done(Reply::Receipts(last_list))),
    ];
    let entry = |((call, outcome), at): (_, u64)| Entry {
        began_ms: at,
        ended_ms: at + 5,
        phase: Phase::After,
        call,
        outcome,
    };
    calls.into_iter().zip((0..).step_by(10)).map(entry).collect()
}

/// The promises that are broken once `doctor` has been at the record.
fn broken(doctor: impl FnOnce(&mut Vec<Entry>)) -> Vec<Promise> {
    let mut record = faultless();
    doctor(&mut record);
    let mut promises: Vec<_> = check(&record).violations.iter().map(|it| it.promise).collect();
    promises.sort();
    promises.dedup();
    promises
}

fn with_outcome(index: usize, outcome: Outcome) -> Vec<Promise> {
    broken(|record| record[index].outcome = outcome)
}

fn with_answer(index: usize, doctor: impl FnOnce(&mut Answer)) -> Vec<Promise> {
    broken(|record| match &mut record[index].outcome {
        Outcome::Done(Reply::Answer(answer)) => doctor(answer),
        other => panic!("{other:?} is no answer"),
    })
}

fn with_last_list(receipts: Vec<Receipt>) -> Vec<Promise> {
    with_outcome(LIST, Outcome::Done(Reply::Receipts(receipts)))
}

#[test]
fn a_faultless_record_passes() {
    assert_eq!(broken(|_| {}), []);
    assert_eq!(check(&faultless()).twins_compared, 1);
}

#[test]
fn a_stale_answer_is_caught_unless_the_query_began_before_the_acknowledgment() {
    let stale = || answered(Question::Census, 1, &[FIRST.tables(1)]);
    assert_eq!(with_outcome(CENSUS, stale()), [Promise::Durable]);
    assert_eq!(broken(|record| (record[CENSUS].began_ms, record[CENSUS].outcome) = (32, stale())), []);
}

#[test]
fn a_stale_answer_cannot_hide_behind_a_new_number() {
    let lines = Question::Census.answer(&[&FIRST.tables(1)]);
    assert_eq!(with_answer(CENSUS, |answer| answer.lines = lines), [Promise::OneSnapshot]);
}

#[test]
fn withdrawn_rows_must_not_come_back() {
    let both = [FIRST.tables(1), SECOND.tables(1)];
    assert_eq!(with_outcome(TWIN_CENSUS, answered(Question::Census, 2, &both)), [Promise::Durable]);
    assert!(with_last_list(vec![receipt("a", 1, None), receipt("b", 2, None)]).contains(&Promise::Durable));
}

#[test]
fn a_batch_that_is_lost_moved_or_withdrawn_unasked_is_caught() {
    for second in [None, Some(receipt("b", 3, None)), Some(receipt("b", 2, Some(4)))] {
        let list = [Some(receipt("a", 1, Some(3))), second].into_iter().flatten().collect();
        assert!(with_last_list(list).contains(&Promise::Durable));
    }
    assert_eq!(with_outcome(REPEAT, acknowledged("b", 3)), [Promise::Durable]);
}

#[test]
fn a_batch_that_lacks_one_row_of_any_table_is_caught() {
    for table in 0..4 {
        let mut torn = SECOND.tables(1);
        torn[table].pop();
        assert_eq!(
            with_outcome(CENSUS, answered(Question::Census, 2, &[FIRST.tables(1), torn])),
            [Promise::OneSnapshot]
        );
    }
}

#[test]
fn a_batch_that_was_not_yet_sent_or_never_sent_is_caught() {
    let both = [FIRST.tables(1), SECOND.tables(1)];
    assert_eq!(with_outcome(EARLY_CENSUS, answered(Question::Census, 2, &both)), [Promise::OneSnapshot]);
    let list = vec![receipt("a", 1, Some(3)), receipt("b", 2, None), receipt("c", 4, None)];
    assert_eq!(with_last_list(list), [Promise::Durable, Promise::OneSnapshot]);
}

#[test]
fn a_wrong_or_short_answer_is_caught() {
    assert_eq!(with_answer(COHORT, |answer| answer.lines[1].push('0')), [Promise::RightAnswer]);
    assert_eq!(with_answer(COHORT, |answer| answer.lines.push("8,1".into())), [Promise::RightAnswer]);
    assert_eq!(with_answer(COHORT, |answer| drop(answer.lines.pop())), [Promise::NotCutShort]);
    assert_eq!(with_outcome(COHORT, failed(Some(3), "code,n\n")), [Promise::NotCutShort]);
}

#[test]
fn one_byte_more_on_other_rows_of_the_same_sizes_is_caught() {
    assert_eq!(with_answer(TWIN_CENSUS, |answer| answer.bytes_sent[2] += 1), [Promise::EqualTraffic]);
}

#[test]
fn padding_that_depends_on_the_rows_is_caught() {
    let wider = Receipt { table_rows: vec![100, 450, 200, 64], ..receipt("b", 2, None) };
    assert!(with_outcome(REPEAT, Outcome::Done(Reply::Acknowledged(wider))).contains(&Promise::EqualTraffic));
}

#[test]
fn a_name_stands_for_one_content() {
    assert_eq!(with_outcome(CONFLICT, acknowledged("b", 2)), [Promise::OneContent]);
    assert_eq!(with_outcome(REPEAT, failed(Some(2), "")), [Promise::OneContent]);
}

#[test]
fn only_unavailability_is_an_excuse() {
    assert_eq!(with_outcome(COHORT, failed(Some(3), "")), []);
    for code in [Some(2), Some(4), Some(101), None] {
        assert_eq!(with_outcome(COHORT, failed(code, "")), [Promise::ExitCodes]);
    }
    assert_eq!(with_outcome(UNAVAILABLE_UPLOAD, failed(Some(4), "")), [Promise::ExitCodes]);
}

#[test]
fn a_hang_or_an_unfinished_record_does_not_pass() {
    assert_eq!(with_outcome(COHORT, Outcome::Hung), [Promise::NoHang]);
    assert_eq!(broken(|record| drop(record.pop())), [Promise::NoHang]);
    assert_eq!(broken(Vec::clear), [Promise::NoHang]);
}

#[test]
fn the_rival_that_was_not_refused_has_the_name_even_if_it_hung() {
    let hung = |record: &mut Vec<Entry>| {
        (record[UNAVAILABLE_UPLOAD].call, record[UNAVAILABLE_UPLOAD].outcome) =
            (Call::Upload(name("b"), RIVAL), Outcome::Abandoned);
        (record[REPEAT - 1].outcome, record[REPEAT].outcome) = (Outcome::Hung, Outcome::Hung);
    };
    assert_eq!(broken(hung), [Promise::NoHang]);
    let of_the_refused = answered(Question::Census, 2, &[FIRST.tables(1), RIVAL.tables(1)]);
    let wrong = broken(|record| (hung(record), record[CENSUS].outcome = of_the_refused).0);
    assert_eq!(wrong, [Promise::OneSnapshot, Promise::NoHang]);
}

/// What is broken with more calls, each of them just before the faultless record's entry of that index.
fn with_calls<const N: usize>(calls: [(usize, Call, Outcome); N]) -> Vec<Promise> {
    broken(|record| {
        for (index, call, outcome) in calls {
            let at = record[index].began_ms;
            record.push(Entry { began_ms: at - 3, ended_ms: at - 2, phase: Phase::Storm, call, outcome });
        }
    })
}

fn refused(why: &str) -> Outcome {
    Outcome::Failed { code: Some(2), stdout: String::new(), stderr: why.into() }
}

fn first_census() -> Outcome {
    answered(Question::Census, 1, &[FIRST.tables(1)])
}

fn second_census() -> Outcome {
    answered(Question::Census, 2, &[FIRST.tables(1), SECOND.tables(1)])
}

#[test]
fn a_kept_snapshot_is_read_until_a_batch_of_it_is_withdrawn() {
    let pinned = |index, outcome| with_calls([(index, Call::Pinned(1, Question::Census), outcome)]);
    assert_eq!(pinned(CENSUS, first_census()), []);
    assert_eq!(pinned(CENSUS, second_census()), [Promise::Kept]);
    assert_eq!(pinned(CENSUS, answered(Question::Census, 1, &[RIVAL.tables(1)])), [Promise::OneSnapshot]);
    assert_eq!(pinned(CENSUS, refused("is not kept")), [Promise::Kept]);
    assert_eq!(pinned(CENSUS, refused("is erased")), [Promise::Kept]);
    assert_eq!(pinned(LIST, refused("is erased")), []);
    assert_eq!(pinned(LIST, first_census()), [Promise::Kept]);
}

#[test]
fn only_a_snapshot_that_is_replaced_cannot_be_kept() {
    assert_eq!(with_calls([(CENSUS, Call::Keep(1), refused("is not kept"))]), []);
    assert_eq!(with_calls([(CENSUS, Call::Keep(2), refused("is not kept"))]), [Promise::Kept]);
    assert_eq!(with_calls([(CENSUS, Call::Keep(1), refused("which is the most"))]), [Promise::Kept]);
}

#[test]
fn an_empty_entry_replaces_no_snapshot() {
    let refused_before_b = |record: &mut Vec<Entry>| {
        record[LIST].outcome =
            Outcome::Done(Reply::Receipts(vec![receipt("a", 1, None), receipt("b", 3, None)]));
        record.drain(REPEAT..LIST);
        record[REPEAT - 1].outcome = acknowledged("b", 3);
        (record[EARLY_CENSUS].call, record[EARLY_CENSUS].outcome) = (Call::Keep(1), refused("is not kept"));
    };
    assert_eq!(broken(refused_before_b), [Promise::Kept]);
}

#[test]
fn a_fetched_answer_is_judged_by_when_it_was_asked() {
    let fetched = |index, outcome| {
        let detached = Outcome::Done(Reply::Ticket("t".into()));
        with_calls([
            (index, Call::Detach(Question::Census), detached),
            (LIST, Call::Fetch("t".into()), outcome),
        ])
    };
    assert_eq!(fetched(EARLY_CENSUS, first_census()), []);
    assert_eq!(fetched(EARLY_CENSUS, second_census()), [Promise::Durable, Promise::OneSnapshot]);
    assert_eq!(fetched(CENSUS, first_census()), [Promise::Durable]);
    assert_eq!(fetched(CENSUS, refused("lost")), [Promise::Detached]);
}

#[test]
fn a_result_goes_with_a_disk_or_when_it_is_discarded_and_not_otherwise() {
    let after = |call, outcome| {
        with_calls([
            (EARLY_CENSUS, Call::Detach(Question::Census), Outcome::Done(Reply::Ticket("t".into()))),
            (CENSUS, call, Outcome::Done(Reply::Nothing)),
            (LIST, Call::Fetch("t".into()), outcome),
        ])
    };
    let fault = |kind: &str| Call::Fault(kind.into(), String::new());
    assert_eq!(after(fault("Empty([catalog])"), refused("lost")), []);
    assert_eq!(after(fault("Kill(Everybody)"), refused("lost")), [Promise::Detached]);
    assert_eq!(after(Call::Discard("t".into()), refused("no such ticket")), []);
    assert_eq!(after(Call::Discard("t".into()), first_census()), [Promise::Detached]);
}

#[test]
fn a_drain_is_no_excuse() {
    let unavailable = |record: &mut Vec<Entry>| {
        (record[COHORT].phase, record[COHORT].outcome) = (Phase::Drains, failed(Some(3), ""));
    };
    assert_eq!(broken(unavailable), [Promise::Drain]);
}

#[test]
fn an_update_must_take_the_place_of_the_earlier_rows() {
    let updated = |record: &mut Vec<Entry>| {
        for entry in record {
            if let Call::Upload(_, content @ SECOND) = &mut entry.call {
                content.kind = Kind::Update;
            }
        }
    };
    assert!(broken(updated).contains(&Promise::OneSnapshot));
}

#[test]
fn changes_in_one_snapshot_go_in_one_order_that_the_calls_allow() {
    let judged = |deletion_sent_ms: u64, deleted: [bool; 2]| {
        let entry = |began_ms, call, outcome| Entry {
            began_ms,
            ended_ms: began_ms + 5,
            phase: Phase::After,
            call,
            outcome,
        };
        let query = |question, is_deleted| {
            let left = if is_deleted { Tables::default() } else { FIRST.tables(1) };
            entry(20, Call::Query(question), answered(question, 1, &[left]))
        };
        let deletion = Call::Upload(name("a"), Content { kind: Kind::Delete, ..FIRST });
        let record = [
            entry(0, Call::Upload(name("b"), FIRST), Outcome::Abandoned),
            entry(deletion_sent_ms, deletion, acknowledged("a", 1)),
            query(Question::Census, deleted[0]),
            query(Question::Exposure, deleted[1]),
            entry(
                30,
                Call::List(1),
                Outcome::Done(Reply::Receipts(vec![receipt("a", 1, None), receipt("b", 1, None)])),
            ),
        ];
        let is_about_rows = |it: &Violation| {
            matches!(it.promise, Promise::OneSnapshot | Promise::RightAnswer | Promise::NotCutShort)
        };
        !check(&record).violations.iter().any(is_about_rows)
    };
    assert!(judged(10, [true; 2]) && !judged(10, [false; 2]), "the deletion was sent later");
    assert!(judged(3, [true; 2]) && judged(3, [false; 2]), "the calls overlap");
    assert!(!judged(3, [true, false]), "no one order gives both answers");
}
