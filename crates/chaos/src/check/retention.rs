//! When a retained snapshot or a detached query's result may be refused, and when it must be.

use super::history::History;
use super::{Promise, REFUSED, Verdict};
use crate::record::{Call, Entry, Outcome, Reply};

/// A party that is away for this long fails the queries that are running.
const LONG_AWAY_MS: u64 = 15_000;
/// How the kinds of fault begin in which a party loses some of its disks.
const LOSSES: [&str; 4] = ["Old", "Empty", "Rot", "Vanish"];

/// The call that gave this ticket.
pub fn detaching<'a>(ticket: &str, record: &'a [Entry]) -> Option<&'a Entry> {
    record.iter().find(|entry| matches!(&entry.outcome, Outcome::Done(Reply::Ticket(it)) if it == ticket))
}

pub fn check(entry: &Entry, record: &[Entry], history: &History, verdict: &mut Verdict) {
    let refusal = match &entry.outcome {
        Outcome::Failed { code: Some(REFUSED), stderr, .. } => Some(stderr.as_str()),
        Outcome::Done(_) => None,
        _ => return,
    };
    let past = Past { entry, record, history };
    let (promise, is_right) = match (&entry.call, refusal) {
        (Call::Keep(number) | Call::Pinned(number, _), None) => (Promise::Kept, !past.is_erased(*number)),
        (Call::Keep(number), Some(why)) if why.contains("is not kept") => {
            (Promise::Kept, past.may_be_replaced(*number))
        }
        (Call::Keep(number) | Call::Pinned(number, _), Some(why))
            if why.contains("patients who have withdrawn") =>
        {
            let lives_on = matches!(entry.call, Call::Keep(_)) || entry.outcome.new_number() > Some(*number);
            (Promise::Kept, lives_on && past.begun().any(|it| past.outdates(&it.call, *number)))
        }
        (Call::Keep(number) | Call::Pinned(number, _), Some(why)) => {
            (Promise::Kept, why.contains("is erased") && past.may_be_erased(*number))
        }
        (Call::Fetch(ticket), None) => (Promise::Detached, !past.is_done(&Call::Discard(ticket.clone()))),
        (Call::Fetch(ticket) | Call::Discard(ticket), Some(_)) => {
            (Promise::Detached, past.may_be_gone(ticket))
        }
        _ => return,
    };
    if !is_right {
        verdict.breach(promise, entry, refusal.unwrap_or("it should have been refused"));
    }
}

/// What had happened by the time of one call.
struct Past<'a> {
    entry: &'a Entry,
    record: &'a [Entry],
    history: &'a History,
}

impl Past<'_> {
    fn is_done(&self, call: &Call) -> bool {
        self.done().any(|it| it.call == *call)
    }

    /// The calls that had succeeded before this one.
    fn done(&self) -> impl Iterator<Item = &Entry> {
        let ended = self.record.iter().filter(|it| it.ended_ms < self.entry.began_ms);
        ended.filter(|it| matches!(it.outcome, Outcome::Done(_)))
    }

    /// The other calls that may have had an effect on this one.
    fn begun(&self) -> impl Iterator<Item = &Entry> {
        self.record.iter().filter(|it| it.began_ms <= self.entry.ended_ms && !std::ptr::eq(*it, self.entry))
    }

    fn is_erased(&self, number: u64) -> bool {
        self.done().any(|it| self.erases(&it.call, number) || self.outdates(&it.call, number))
    }

    fn may_be_erased(&self, number: u64) -> bool {
        self.begun().any(|it| self.erases(&it.call, number))
    }

    fn erases(&self, call: &Call, number: u64) -> bool {
        call.withdrawn().is_some_and(|name| self.history.withdrawn_from(number).any(|it| *it == name))
    }

    /// Whether the call has withdrawn patients after this snapshot.
    fn outdates(&self, call: &Call, number: u64) -> bool {
        matches!(call, Call::Upload(name, _) if self.history.patients_withdrawn_in(name) > Some(number))
    }

    fn may_be_replaced(&self, number: u64) -> bool {
        let is_new = |added, sent_ms| added > number && sent_ms <= self.entry.ended_ms;
        let next = self.history.next_addition(number).unwrap_or(number + 1);
        self.history.in_snapshot(next).any(|batch| is_new(batch.receipt.added, batch.first_sent_ms))
            || self.may_be_erased(number)
    }

    fn may_be_gone(&self, ticket: &str) -> bool {
        let Some(detached) = detaching(ticket, self.record) else { return false };
        self.begun().filter(|it| it.ended_ms >= detached.began_ms).any(|it| match &it.call {
            Call::Discard(discarded) => discarded == ticket,
            Call::Fault(kind, _) => {
                LOSSES.iter().any(|loss| kind.starts_with(loss))
                    || kind != "Drain" && it.ended_ms - it.began_ms > LONG_AWAY_MS
            }
            _ => false,
        })
    }
}
