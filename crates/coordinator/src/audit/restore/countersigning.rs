//! Votes that are cast afterwards, for the queries without a certificate under the present keys: those that never ran,
//! those of an earlier release, and all after a change of keys. Each party signs what its own log says of many at once,
//! and copies the other two's signatures into its log.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use trefoil_protocol::audit::{Countersigned, Entry, Event, Page, Record, Summary};
use trefoil_records::Vote;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, decode, encode};
use trefoil_wire::{Endpoint, PARTIES, Party, PrivateKey};

use super::{MAX_OTHER_BYTES, MAX_PASS_BYTES, subject_of};
use crate::audit::{Audit, MAX_REASON_CHARS, lone_witness, shortened_to, size_of};

/// No more summaries are added to a record of this size. The rest is room for the longest.
const SUMMARIES_BYTES: usize = MAX_OTHER_BYTES - (4 << 10);
/// The summary of a query with a proof must be far smaller than the query.
const MAX_SIGNED_REASON_CHARS: usize = 60;

/// Which queries of this party's log need whose signature.
#[derive(Default)]
pub(super) struct Countersigning {
    /// By subject, each with how much of another party's signature it is worth.
    uncertified: BTreeMap<Digest, (Summary, usize)>,
    /// The signatures that the log has.
    signed: BTreeSet<(Party, Digest)>,
}

impl Countersigning {
    /// Takes an entry of this party's log. One that has not ended waits, unless it is an earlier coordinator's or a copy,
    /// and so `is_settled`. One other party's word is never vouched for.
    pub fn note_entry(&mut self, entry: &Entry, is_settled: bool, endpoint: &Endpoint) {
        let is_certified = entry.evidence.votes.count(endpoint.network()).0 == [Vote::Present; PARTIES];
        if is_certified || lone_witness(entry).is_some() || !is_settled && entry.ending.is_none() {
            return;
        }
        let (subject, snapshot, time_s) = (subject_of(entry), entry.question.snapshot, entry.time_s);
        let (reason_chars, worth_bytes) = match entry.evidence.proof {
            Some(_) => (MAX_SIGNED_REASON_CHARS, size_of(entry) / 2),
            None => (MAX_REASON_CHARS, MAX_OTHER_BYTES),
        };
        let (summary, _) = self
            .uncertified
            .entry(subject)
            .or_insert((Summary { subject, snapshot, time_s, ending: None }, worth_bytes));
        if let Some(ending) = entry.ending.clone() {
            shortened_to(ending, reason_chars).add_to(&mut summary.ending);
        }
    }

    /// Takes a signature that is in this party's log.
    pub fn note_signed(&mut self, Countersigned { party, summaries, .. }: &Countersigned) {
        self.signed.extend(summaries.iter().map(|summary| (*party, summary.subject)));
    }

    pub fn is_new(&self, Countersigned { party, summaries, .. }: &Countersigned) -> bool {
        summaries.iter().any(|summary| self.lacks(*party, summary.subject))
    }

    fn lacks(&self, party: Party, subject: Digest) -> bool {
        !self.signed.contains(&(party, subject))
    }

    pub fn is_complete(&self) -> bool {
        self.uncertified.keys().all(|&subject| (0..PARTIES).all(|party| !self.lacks(party, subject)))
    }

    /// Signs as party `own` what it has not yet, and copies those of the `others`' signatures that fill a gap. So no party
    /// can add more than one record for each query without a proof, nor more than half the size of the others.
    pub async fn complete(
        &mut self,
        audit: &Audit,
        own: Party,
        key: &PrivateKey,
        others: Vec<Countersigned>,
    ) -> Result<(), Failure> {
        let unsigned =
            self.uncertified.values().map(|(summary, _)| summary).filter(|it| self.lacks(own, it.subject));
        let own = in_records(unsigned).into_iter().map(|summaries| Countersigned::new(own, key, summaries));
        for it in own.chain(others) {
            let subjects = BTreeSet::from_iter(it.summaries.iter().map(|summary| summary.subject));
            let gaps = subjects.iter().filter(|&&subject| self.lacks(it.party, subject));
            let worth_bytes: usize = gaps.filter_map(|subject| Some(self.uncertified.get(subject)?.1)).sum();
            if worth_bytes >= encode(&it).len() {
                audit.record(Event::Countersigned(it.clone().into())).await?;
                self.note_signed(&it);
            }
        }
        Ok(())
    }
}

fn in_records<'a>(summaries: impl Iterator<Item = &'a Summary>) -> Vec<Vec<Summary>> {
    let (mut records, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for summary in summaries {
        match records.last_mut().filter(|_| bytes < SUMMARIES_BYTES) {
            Some(record) => record.push(summary.clone()),
            None => (_, bytes) = (records.push(vec![summary.clone()]), 0),
        }
        bytes += encode(summary).len();
    }
    records
}

/// The signatures that one pass has found in one log, and their size.
#[derive(Default)]
pub(super) struct Found(Mutex<(Vec<Countersigned>, usize)>);

impl Found {
    pub fn note(&self, page: &Page, is_wanted: impl Fn(&Countersigned) -> bool) {
        for bytes in &page.records {
            if let Some(Record { event: Event::Countersigned(it), .. }) = decode(bytes)
                && is_wanted(&it)
                && !self.is_full()
            {
                let (all, size) = &mut *self.0.lock();
                all.push(*it);
                *size += bytes.len();
            }
        }
    }

    pub fn is_full(&self) -> bool {
        self.0.lock().1 >= MAX_PASS_BYTES
    }

    /// There may be many, and the coordinator must not fall silent meanwhile.
    pub async fn verified(self, endpoint: &Endpoint) -> Result<Vec<Countersigned>, Failure> {
        let ((all, _), endpoint) = (self.0.into_inner(), endpoint.clone());
        let verify = move || all.into_iter().filter(|it| it.holds(endpoint.network())).collect();
        tokio::task::spawn_blocking(verify).await.map_err(|error| Failure::Unavailable(error.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use trefoil_protocol::audit::Ending;
    use trefoil_store::Position;

    use super::*;
    use crate::audit::shortened;

    #[test]
    fn no_record_of_summaries_is_larger_than_another_party_reads() {
        let (previous, key) = (Position { number: u64::MAX, ..Position::default() }, PrivateKey::generate());
        for reason_chars in [0, 37, 499, 9999] {
            let ending = Some(shortened(Ending::NotAnswered("\u{10000}".repeat(reason_chars))));
            let all =
                vec![Summary { subject: previous.digest, snapshot: previous, time_s: u64::MAX, ending }; 300];
            let records = in_records(all.iter());
            assert_eq!(records.iter().map(Vec::len).sum::<usize>(), all.len());
            for summaries in records {
                let event = Event::Countersigned(Countersigned::new(0, &key, summaries).into());
                assert!(encode(&Record { previous, time_s: u64::MAX, event }).len() <= MAX_OTHER_BYTES);
            }
        }
    }

    fn summary(subject: u8) -> Summary {
        Summary { subject: Digest([subject; 32]), snapshot: Position::default(), time_s: 0, ending: None }
    }

    #[tokio::test]
    async fn another_party_s_signature_is_copied_once_and_only_for_a_query_that_needs_it() {
        let (folders, key) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), PrivateKey::generate());
        let [catalog, store] = folders.each_ref().map(|folder| folder.path().to_str().unwrap());
        let catalog = trefoil_store::catalog::open(catalog).await.unwrap();
        let term = trefoil_store::catalog::Term::win(catalog, "a", std::time::Duration::from_secs(1)).await;
        let audit = Audit::open(term.into(), store, Default::default()).await.unwrap();
        let uncertified = [(summary(1).subject, (summary(1), MAX_OTHER_BYTES))].into();
        let mut countersigning = Countersigning { uncertified, ..Countersigning::default() };
        let others = [1, 1, 2].map(|subject| Countersigned::new(1, &key, vec![summary(subject)]));
        tokio::select! {
            done = countersigning.complete(&audit, 0, &key, others.into()) => done.unwrap(),
            never = audit.keep_writing() => match never {},
        }
        assert_eq!(audit.page(0).await.unwrap().records.len(), 2);
    }

    #[test]
    fn one_pass_takes_only_so_many_signatures() {
        let it = Countersigned::new(1, &PrivateKey::generate(), vec![summary(1)]);
        let record =
            Record { previous: Position::default(), time_s: 0, event: Event::Countersigned(it.into()) };
        let found = Found(Mutex::new((Vec::new(), MAX_PASS_BYTES - 1)));
        found.note(&Page { newest: 0, records: vec![encode(&record); 2], incomplete: None }, |_| true);
        assert!(found.is_full() && found.0.into_inner().0.len() == 1);
    }
}
