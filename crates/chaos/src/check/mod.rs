//! Holds a record against the promises.
//!
//! The hospitals' last lists say which batches each snapshot has. They are not taken on trust: every
//! earlier receipt must agree with them, and every answer must be the right one for the snapshot that
//! it names. So it is enough to compare snapshot numbers to know who saw what.

mod history;
mod retention;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::BTreeMap;

use crate::load::UNAVAILABLE;
use crate::questions::Question;
use crate::record::{Answer, Call, Entry, Outcome, Phase, Reply};
use history::History;

/// The exit code for a call that is refused for good.
const REFUSED: i32 = 2;

/// What can be broken. `docs/guarantees.md` has the full words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// An acknowledged batch is kept, and every later query has it. So it is with a withdrawal.
    Durable,
    /// A query reads one snapshot, of whole batches that had been sent.
    OneSnapshot,
    /// An answer is the plaintext answer.
    RightAnswer,
    /// Equal texts on equal padded sizes cause equal traffic.
    EqualTraffic,
    /// No answer lacks rows, and no failed call prints any.
    NotCutShort,
    /// A name stands for one content: a repeat succeeds, and other rows are refused.
    OneContent,
    /// Every call ends, and once the faults are over it succeeds.
    NoHang,
    /// A fault is reported as "unavailable", never as bad input, tampering or a crash.
    ExitCodes,
    /// A retained snapshot is read until it is released, but never after a batch of it is withdrawn. Once patients have
    /// withdrawn, it is read without them, under a new number.
    Kept,
    /// A detached query's result waits until it is discarded, unless a party loses a disk or is long away.
    Detached,
    /// A drain fails no query.
    Drain,
}

/// One breach.
#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    /// Which call, when, and what was wrong with it.
    pub detail: String,
}

/// What a check found.
#[derive(Debug, Default)]
pub struct Verdict {
    pub violations: Vec<Violation>,
    /// Answers whose traffic was compared with that of the same text on other rows of the same sizes.
    pub twins_compared: usize,
}

impl Verdict {
    fn breach(&mut self, promise: Promise, entry: &Entry, why: impl std::fmt::Display) {
        let detail = format!("{:?} from {} to {} ms: {why}", entry.call, entry.began_ms, entry.ended_ms);
        self.violations.push(Violation { promise, detail });
    }
}

/// A query that got an answer, with the call that admitted it.
type Answered<'a> = (&'a Entry, Question, &'a Answer);

/// Checks a whole record.
pub fn check(record: &[Entry]) -> Verdict {
    let mut verdict = Verdict::default();
    let history = History::read(record, &mut verdict);
    record.iter().for_each(|entry| check_ending(entry, history.as_ref(), &mut verdict));
    let Some(history) = history else {
        let detail = "the record does not end with each hospital's list, so no answer was checked".into();
        verdict.violations.push(Violation { promise: Promise::NoHang, detail });
        return verdict;
    };
    let answered: Vec<Answered> = record.iter().filter_map(|entry| answered(entry, record)).collect();
    record.iter().for_each(|entry| retention::check(entry, record, &history, &mut verdict));
    check_answers(&answered, &history, &mut verdict);
    check_order(record, &answered, &history, &mut verdict);
    check_padding(record, &mut verdict);
    check_traffic(&answered, &history, &mut verdict);
    verdict
}

fn answered<'a>(entry: &'a Entry, record: &'a [Entry]) -> Option<Answered<'a>> {
    let Outcome::Done(Reply::Answer(answer)) = &entry.outcome else { return None };
    let asked = match &entry.call {
        Call::Fetch(ticket) => retention::detaching(ticket, record)?,
        _ => entry,
    };
    match asked.call {
        Call::Query(question) | Call::Pinned(_, question) | Call::Detach(question) => {
            Some((asked, question, answer))
        }
        _ => None,
    }
}

fn check_ending(entry: &Entry, history: Option<&History>, verdict: &mut Verdict) {
    match (&entry.call, &entry.outcome) {
        (_, Outcome::Done(_) | Outcome::Abandoned) => {}
        (_, Outcome::Hung) => verdict.breach(Promise::NoHang, entry, "it hung"),
        (Call::Fault(..), Outcome::Failed { stderr, .. }) => {
            verdict.breach(Promise::NoHang, entry, format!("the network did not come back: {stderr}"))
        }
        // It prints what it knows in any case.
        (Call::Status, Outcome::Failed { code: Some(UNAVAILABLE), .. }) => {}
        (_, Outcome::Failed { stdout, .. }) if !stdout.is_empty() => {
            verdict.breach(Promise::NotCutShort, entry, format!("it failed after printing {stdout:?}"))
        }
        (
            Call::Query(_) | Call::Pinned(..) | Call::Detach(_) | Call::Fetch(_),
            Outcome::Failed { code: Some(UNAVAILABLE), stderr, .. },
        ) if entry.phase == Phase::Drains => verdict.breach(Promise::Drain, entry, stderr),
        (_, Outcome::Failed { code: Some(UNAVAILABLE), .. }) => {}
        // `retention` says when these may be refused.
        (
            Call::Keep(_) | Call::Pinned(..) | Call::Fetch(_) | Call::Discard(_),
            Outcome::Failed { code: Some(REFUSED), .. },
        ) => {}
        (Call::Upload(name, content), Outcome::Failed { code: Some(REFUSED), stderr, .. }) => {
            if history.is_some_and(|history| !history.is_taken_by_other(name, content)) {
                verdict.breach(Promise::OneContent, entry, format!("no other rows had its name: {stderr}"));
            }
        }
        (_, Outcome::Failed { code, stderr, .. }) => {
            verdict.breach(Promise::ExitCodes, entry, format!("exit code {code:?}: {stderr}"))
        }
    }
}

fn check_answers(answered: &[Answered], history: &History, verdict: &mut Verdict) {
    let (places, mut known) = (turns::settle(history, answered), BTreeMap::new());
    for &(entry, question, Answer { lines, snapshot, .. }) in answered {
        let right: &Vec<String> = known
            .entry((question, snapshot))
            .or_insert_with(|| question.answer(&[&history.rows_in(*snapshot, &places)]));
        let promise = match question {
            _ if lines == right => continue,
            _ if right.starts_with(lines) => Promise::NotCutShort,
            Question::Census => Promise::OneSnapshot,
            _ => Promise::RightAnswer,
        };
        let at = lines.iter().zip(right).take_while(|(got, right)| got == right).count();
        let (got, right) = (lines.get(at), right.get(at));
        verdict.breach(
            promise,
            entry,
            format!("on snapshot {snapshot}, line {at} is {got:?}, not {right:?}"),
        );
    }
}

/// A query is no older than anything that had ended when it began, and has nothing from its future.
fn check_order(record: &[Entry], answered: &[Answered], history: &History, verdict: &mut Verdict) {
    let witnessed = record.iter().filter_map(|entry| match (&entry.call, &entry.outcome) {
        (_, Outcome::Done(Reply::Acknowledged(receipt))) => Some((entry, receipt.added)),
        (Call::Withdraw(name), Outcome::Done(_)) => Some((entry, history.withdrawn_in(name)?)),
        _ => None,
    });
    let read = answered.iter().map(|&(entry, _, it)| (entry, history.origin_of(it.snapshot)));
    let witnessed: Vec<_> = witnessed.chain(read).collect();
    for &(entry, _, Answer { snapshot, .. }) in answered {
        let mut earlier = witnessed.iter().filter(|(other, _)| other.ended_ms < entry.began_ms);
        if let Call::Pinned(number, _) = entry.call {
            if number != *snapshot {
                verdict.breach(Promise::Kept, entry, format!("it read snapshot {snapshot}"));
            }
        } else if history.origin_of(*snapshot) != *snapshot {
            verdict.breach(
                Promise::Durable,
                entry,
                format!("it read {snapshot}, a kept snapshot's new number"),
            );
        } else if let Some((other, newer)) = earlier.find(|(_, number)| number > snapshot) {
            let why = format!("it read snapshot {snapshot}, after {:?} had seen {newer}", other.call);
            verdict.breach(Promise::Durable, entry, why);
        }
        if let Some(batch) = history.in_snapshot(*snapshot).find(|batch| batch.first_sent_ms > entry.ended_ms)
        {
            verdict.breach(Promise::OneSnapshot, entry, format!("{:?} was not yet sent", batch.receipt.name));
        }
    }
}

/// The padded sizes are public, so they may depend on the numbers of rows alone.
fn check_padding(record: &[Entry], verdict: &mut Verdict) {
    let mut first_seen = BTreeMap::new();
    for entry in record {
        if let (Call::Upload(_, content), Outcome::Done(Reply::Acknowledged(receipt))) =
            (&entry.call, &entry.outcome)
        {
            let (now, then) = (
                &receipt.table_rows,
                *first_seen.entry((content.rows, content.kind)).or_insert(&receipt.table_rows),
            );
            if now != then {
                verdict.breach(
                    Promise::EqualTraffic,
                    entry,
                    format!("padded to {now:?}, and as many rows to {then:?}"),
                );
            }
        }
    }
}

fn check_traffic(answered: &[Answered], history: &History, verdict: &mut Verdict) {
    let mut first_seen = BTreeMap::new();
    for &(entry, question, answer) in answered {
        let mut sizes: Vec<_> =
            history.in_snapshot(answer.snapshot).map(|it| &it.receipt.table_rows).collect();
        sizes.sort();
        let first = *first_seen.entry((question, sizes)).or_insert(answer);
        verdict.twins_compared += usize::from(first.snapshot != answer.snapshot);
        if first.bytes_sent != answer.bytes_sent {
            let [now, then] =
                [answer, first].map(|it| format!("{:?} on snapshot {}", it.bytes_sent, it.snapshot));
            verdict.breach(Promise::EqualTraffic, entry, format!("it sent {now}, and {then}"));
        }
    }
}
