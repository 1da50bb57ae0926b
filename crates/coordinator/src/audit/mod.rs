//! A party's hash-chained record of every query, and the researchers' quotas, which are counted from it.

mod backed_up;
mod pages;
mod restore;
mod usage;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};
use trefoil_node::Quota;
use trefoil_protocol::audit::{
    Ending, Entries, Entry, Event, Incomplete, Output, PAGE_RECORDS, Page, Proof, Question, Record,
};
use trefoil_protocol::query::MAX_OUTAGE;
use trefoil_records::SignedVotes;
use trefoil_store::catalog::{Term, fit_in_one_write};
use trefoil_store::upload::Failure;
use trefoil_store::{Depth, Digest, Position, StoreError, decode, encode};
use trefoil_wire::{Party, stretched};

pub(crate) use self::backed_up::page_with_lost_record;
use self::pages::Pages;
pub(crate) use self::pages::archived_pages;
pub(crate) use self::restore::keep_restoring;
pub(crate) use self::usage::SetAside;
use self::usage::Usage;

pub(crate) const DAY_S: u64 = 24 * 3600;
/// A record is one value in etcd, and must stay under 1.5 MiB.
const MAX_SQL_BYTES: usize = 1_000_000;
/// Room in a record, or in an honest entry, for all but the text.
const MAX_OTHER_BYTES: usize = 12 << 10;
const RESTORED_AT_ONCE: usize = 100;
const MAX_REASON_CHARS: usize = 500;
/// With so many records waiting for the catalog, no more queries are taken.
const MAX_UNWRITTEN: usize = 1024;
const PAGES_AT_ONCE: usize = 16;
/// How long a record waits for a log whose writes fail.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long it waits for one write that neither ends nor fails. A sound disk may first have gigabytes of checkpoints to write.
const STALL_TIMEOUT: Duration = Duration::from_secs(100);
/// How long a repair waits for the comparison with the other logs.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const CLOCK_PERIOD: Duration = Duration::from_secs(1);
/// A clock that is set back by less than this does not have the day's queries counted again.
const CLOCK_SLACK_S: u64 = 60;

#[derive(Default)]
struct State {
    head: Position,
    unwritten: VecDeque<(Position, Vec<u8>)>,
    /// By researcher.
    usage: BTreeMap<String, Usage>,
    /// The latest time by which entries of the log have been judged too old to count.
    counted_s: u64,
    /// The snapshots of recent queries that were running when the last coordinator ended.
    interrupted: BTreeSet<Position>,
    /// The full pages that were empty when they were last read.
    lost_pages: BTreeSet<u64>,
    /// How often a page has been found lost.
    losses: u64,
    /// How many writes have failed.
    failed_writes: u64,
    /// That count at the start of the last comparison that has read both other logs to the end.
    restored_losses: Option<u64>,
    /// That count when the store was last found to have lost a page's file.
    lost_file_at: Option<u64>,
}

impl State {
    /// Counts an entry of the log, and the room that it takes if it is a copy from one party.
    fn count(&mut self, Begun { number, time_s }: Begun, entry: &Entry) {
        if let Some(witness) = lone_witness(entry) {
            let usage = self.usage.entry(entry.question.researcher.clone()).or_default();
            usage.add_lone_copy(witness, size_of(entry), time_s);
        }
        self.charge(number, entry);
    }

    /// Holds an entry of the log against its researcher's quota, unless it rests on one other party's word.
    fn charge(&mut self, number: u64, entry: &Entry) {
        let (is_lone, now_s) = (entry.restored_from.len() == 1, now_s());
        self.counted_s = self.counted_s.max(now_s);
        if (!is_lone || entry.evidence.proof.is_some()) && entry.time_s.saturating_add(DAY_S) > now_s {
            self.usage.entry(entry.question.researcher.clone()).or_default().add_entry(number, entry);
        }
    }
}

/// The record with which an entry begins.
#[derive(Clone, Copy)]
struct Begun {
    number: u64,
    time_s: u64,
}

/// The party from which an entry was copied, if nothing but its researcher's signature bears that party out.
fn lone_witness(entry: &Entry) -> Option<Party> {
    match entry.restored_from[..] {
        [witness] if entry.evidence.votes.is_empty() => Some(witness),
        _ => None,
    }
}

fn size_of(entry: &Entry) -> usize {
    encode(&(entry, &entry.evidence)).len()
}

pub(crate) struct Audit {
    pages: Pages,
    quota: Quota,
    state: Mutex<State>,
    appended: Notify,
    found_loss: Notify,
    /// The number of the last record that earlier coordinators wrote.
    inherited: u64,
    /// The number of the last record that is in both the catalog and the store.
    written: watch::Sender<u64>,
}

impl Audit {
    /// See [`Usage::spent_bits`].
    pub fn spent_bits(&self, researcher: &str) -> Vec<(Option<String>, u64)> {
        self.state.lock().usage.get(researcher).map(|usage| usage.spent_bits(now_s())).unwrap_or_default()
    }

    /// Finds the end of the chain, and counts the last day's queries.
    pub async fn open(term: Arc<Term>, store: &str, quota: Quota) -> Result<Arc<Self>, StoreError> {
        let pages = Pages::open(term, store)?;
        let (head, strays) = pages.recover().await?;
        let (state, written) = (
            Mutex::new(State { head, counted_s: now_s(), ..State::default() }),
            watch::Sender::new(head.number),
        );
        let (appended, found_loss) = Default::default();
        let audit = Self { pages, quota, state, appended, found_loss, inherited: head.number, written };
        let count = |begun: Begun, entry: Entry| {
            let mut state = audit.state.lock();
            state.count(begun, &entry);
            let is_recent = now_s().saturating_sub(entry.time_s) < MAX_OUTAGE.as_secs();
            if is_recent && entry.restored_from.is_empty() && entry.output.is_some() && entry.ending.is_none()
            {
                state.interrupted.insert(entry.question.snapshot);
            }
        };
        read_since(now_s().saturating_sub(DAY_S), usize::MAX, |page| audit.stored_page(page), count).await?;
        let mut entries = Entries::default();
        for entry in strays.into_iter().rev().filter_map(|record| entries.take(record)) {
            audit.add_copy(&mut audit.state.lock(), entry);
        }
        Ok(Arc::new(audit))
    }

    /// Counts a query against its researcher's quota, and records it. It may run while the record is written.
    pub fn admit(self: &Arc<Self>, question: Question) -> Result<Trail, Failure> {
        if question.request.sql.len() > MAX_SQL_BYTES {
            return Err(Failure::Refused(format!("a query may be at most {MAX_SQL_BYTES} bytes long")));
        }
        let (mut state, now, name) = (self.state.lock(), now_s(), &question.researcher);
        if state.unwritten.len() >= MAX_UNWRITTEN {
            return Err(cannot_write());
        }
        let asked = state.head.number + 1;
        let usage = state.usage.entry(name.clone()).or_default();
        usage.check_asking(&question, self.max_queries(name), now)?;
        usage.add(asked, &question, now);
        self.append(&mut state, Event::Asked(Box::new(question.clone())));
        let progress = Mutex::new(Progress {
            last_record: asked,
            ending: Some(Ending::Abandoned),
            is_answered: false,
            proof: None,
        });
        Ok(Trail { audit: self.clone(), question, asked, progress })
    }

    fn max_queries(&self, researcher: &str) -> Option<usize> {
        self.quota.exceptions.get(researcher).copied().or(self.quota.queries_per_day)
    }

    /// The snapshots of recent queries that an earlier coordinator did not see to their end.
    pub fn interrupted(&self) -> BTreeSet<Position> {
        self.state.lock().interrupted.clone()
    }

    /// Whether an earlier coordinator has charged for this question, within the last day.
    pub fn has_inherited(&self, question: &Question) -> bool {
        self.has_charged_up_to(question, self.inherited)
    }

    /// Whether any coordinator of this party has.
    pub fn has_charged(&self, question: &Question) -> bool {
        self.has_charged_up_to(question, u64::MAX)
    }

    /// The snapshot on which this party has charged for the same submission. It runs that on no other.
    pub fn charged_snapshot(&self, question: &Question) -> Option<Position> {
        self.state.lock().usage.get(&question.researcher)?.charged_snapshot(question.submission())
    }

    fn has_charged_up_to(&self, question: &Question, record: u64) -> bool {
        let has_charged = |usage: &Usage| usage.has_charged(question.identity(), record);
        self.state.lock().usage.get(&question.researcher).is_some_and(has_charged)
    }

    /// Records what became of a detached query, and waits until that is durable.
    pub async fn end_detached(&self, identity: Digest, ending: Ending) -> Result<(), Failure> {
        self.record(Event::DetachedEnded { identity, ending: shortened(ending) }).await
    }

    /// Appends a record, and waits until it is durable. While the log cannot be written, tries do not pile up.
    pub async fn record(&self, event: Event) -> Result<(), Failure> {
        let newest = self.state.lock().head.number;
        self.await_written(newest).await?;
        let number = self.append(&mut self.state.lock(), event);
        self.await_written(number).await
    }

    /// Gives up only if the log stands still: a slow disk costs waiting, and no query.
    async fn await_written(&self, number: u64) -> Result<(), Failure> {
        let mut written = self.written.subscribe();
        while *written.borrow_and_update() < number {
            let (failed_before, since) = (self.state.lock().failed_writes, Instant::now());
            while timeout(stretched(WRITE_TIMEOUT), written.changed()).await.is_err() {
                if self.state.lock().failed_writes > failed_before || since.elapsed() >= STALL_TIMEOUT {
                    return Err(cannot_write());
                }
            }
        }
        Ok(())
    }

    /// Appends the entries a few at a time, so that new queries find room between them. Returns whether all had room.
    async fn add_restored(&self, entries: Vec<Entry>) -> bool {
        let mut has_room = true;
        for some in entries.chunks(RESTORED_AT_ONCE) {
            for entry in some {
                let mut state = self.state.lock();
                let usage = state.usage.entry(entry.question.researcher.clone()).or_default();

                match lone_witness(entry) {
                    Some(witness) if usage.is_full(witness, now_s()) => has_room = false,
                    _ => self.add_copy(&mut state, entry.clone()),
                }
            }
            self.flush().await;
        }
        has_room
    }

    fn add_copy(&self, state: &mut State, mut entry: Entry) {
        state.count(Begun { number: state.head.number + 1, time_s: now_s() }, &entry);
        let (identity, fetch) = (entry.question.identity(), entry.evidence.fetch.take());
        let release = entry.evidence.released_by.clone().zip(entry.evidence.release.take());
        let votes = std::mem::take(&mut entry.evidence.votes);
        let asked = self.append(state, entry.into());
        if !votes.is_empty() {
            self.append(state, Event::Certified { asked, votes });
        }
        if let Some((steward, signature)) = release {
            self.append(state, Event::ReleasedAndSigned { identity, steward, signature });
        }
        if let Some(request) = fetch {
            self.append(state, Event::Fetched { identity, request });
        }
    }

    fn append(&self, state: &mut State, event: Event) -> u64 {
        let record = Record { previous: state.head, time_s: now_s(), event };
        state.head = record.position();
        state.unwritten.push_back((state.head, encode(&record)));
        self.appended.notify_one();
        state.head.number
    }

    /// Writes the records in order, as many at once as have piled up.
    pub async fn keep_writing(&self) -> Infallible {
        loop {
            let group = self.next_group();
            let Some((last, _)) = group.last() else {
                self.appended.notified().await;
                continue;
            };
            match self.pages.append(&group).await {
                Ok(()) => {
                    self.state.lock().unwritten.drain(..group.len());
                    self.written.send_replace(last.number);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot write the audit log");
                    self.state.lock().failed_writes += 1;
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// Moves each page to the store when it is full. It is apart from the writing, which a slow store must not hold up.
    pub async fn keep_archiving(&self) -> Infallible {
        // Stray records are deleted with their pages, and must have been copied first.
        self.flush().await;
        let mut written = self.written.subscribe();
        loop {
            let newest = self.newest_page();
            match self.pages.archive_before(newest).await {
                Ok(()) => _ = written.wait_for(|number| number / PAGE_RECORDS > newest).await,
                Err(error) => {
                    tracing::warn!(%error, "cannot archive the audit log");
                    tokio::time::sleep(WRITE_TIMEOUT).await;
                }
            }
        }
    }

    /// Counts the last day's queries again if the clock was ahead when they were read from the log, or copied into it.
    pub async fn keep_counting(&self) -> Infallible {
        loop {
            tokio::time::sleep(CLOCK_PERIOD).await;
            let (now_s, before_s) = (now_s(), self.state.lock().counted_s);
            if before_s > now_s + CLOCK_SLACK_S {
                self.state.lock().counted_s = now_s;
                self.flush().await;
                let charge = |begun: Begun, entry| self.state.lock().charge(begun.number, &entry);
                let page = |page| self.stored_page(page);
                if let Err(error) = read_since(now_s.saturating_sub(DAY_S), usize::MAX, page, charge).await {
                    tracing::warn!(%error, "cannot count the day's queries again");
                    self.state.lock().counted_s = before_s;
                }
            }
        }
    }

    /// Waits for the records so far to be written.
    pub async fn flush(&self) {
        let newest = self.state.lock().head.number;
        // It cannot fail: the sender is ours.
        _ = self.written.subscribe().wait_for(|&number| number >= newest).await;
    }

    fn next_group(&self) -> Vec<(Position, Vec<u8>)> {
        let unwritten = &self.state.lock().unwritten;
        let count = fit_in_one_write(unwritten.iter().map(|(_, record)| record.len()));
        unwritten.iter().take(count).cloned().collect()
    }

    /// One page, for an auditor or another party. The last has every record so far, or says that it has not: the other
    /// parties may have answered a query whose record is still on its way to the disk here, or was when this party fell.
    pub async fn complete_page(&self, number: u64) -> Result<Page, Failure> {
        let (was_restoring, head) = (self.is_restoring(), self.state.lock().head.number);
        let mut page = self.page(number).await?;
        let last = page.records.last().and_then(|bytes| decode::<Record>(bytes));
        if number >= page.newest && last.is_none_or(|last| last.previous.number + 1 < head) {
            if timeout(stretched(WRITE_TIMEOUT), self.await_written(head)).await != Ok(Ok(())) {
                return Ok(Page { incomplete: Some(Incomplete::Unwritten), ..page });
            }
            page = self.page(number).await?;
        }
        Ok(Page {
            incomplete: (was_restoring || self.is_restoring()).then_some(Incomplete::Restoring),
            ..page
        })
    }

    /// Whether it may lack queries that the other parties' logs have.
    pub fn is_restoring(&self) -> bool {
        let state = self.state.lock();
        state.restored_losses != Some(state.losses)
    }

    /// Lists the store afresh, for a file that it has lost. A page counts until its queries are back.
    pub async fn lacks_a_file(&self) -> Result<bool, StoreError> {
        Ok(self.pages.lack_a_file(self.newest_page()).await? || self.awaits_lost_page())
    }

    /// Makes good the files that the store has lost. At the depth of contents, it also waits until the log has all that
    /// the other parties' logs have.
    pub async fn repair(&self, depth: Depth) -> Result<(), Failure> {
        self.repair_pages(std::iter::once(0..self.newest_page()), depth).await?;
        let restored = async {
            while self.awaits_lost_page() || depth == Depth::Contents && self.is_restoring() {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        };
        let why = "it is still comparing its audit log with the other parties'; try again";
        timeout(stretched(RESTORE_TIMEOUT), restored).await.map_err(|_| Failure::Unavailable(why.into()))
    }

    async fn repair_pages(
        &self,
        pages: impl IntoIterator<Item = Range<u64>>,
        depth: Depth,
    ) -> Result<(), StoreError> {
        let note_loss = || {
            let mut state = self.state.lock();
            state.losses += 1;
            state.lost_file_at = Some(state.losses);
            self.found_loss.notify_one();
        };
        self.pages.repair(pages, depth, note_loss).await
    }

    fn awaits_lost_page(&self) -> bool {
        let state = self.state.lock();
        state.restored_losses < state.lost_file_at
    }

    /// One page of what is on the disk.
    pub async fn page(&self, page: u64) -> Result<Page, Failure> {
        Ok(self.stored_page(page).await?)
    }

    async fn stored_page(&self, number: u64) -> Result<Page, StoreError> {
        let page =
            Page { newest: self.newest_page(), records: self.pages.read(number).await?, incomplete: None };
        let mut state = self.state.lock();
        if !page.is_lost(number) {
            state.lost_pages.remove(&number);
        } else if state.lost_pages.insert(number) {
            state.losses += 1;
            self.found_loss.notify_one();
        }
        Ok(page)
    }

    fn newest_page(&self) -> u64 {
        *self.written.borrow() / PAGE_RECORDS
    }
}

/// Gives `take` the entries of a log, newest first, back to `since_s` at least, unless more than
/// `max_incomplete` of them wait for their beginning.
async fn read_since<E, Read: Future<Output = Result<Page, E>>>(
    since_s: u64,
    max_incomplete: usize,
    read: impl Fn(u64) -> Read,
    mut take: impl FnMut(Begun, Entry),
) -> Result<(), E> {
    let mut entries = Entries::default();
    // A takeover waits for a day's pages.
    let mut pages =
        futures::stream::iter((0..=read(0).await?.newest).rev()).map(&read).buffered(PAGES_AT_ONCE);
    while let Some(page) = pages.next().await {
        let records: Vec<Record> = page?.records.iter().filter_map(|bytes| decode(bytes)).collect();
        let is_far_enough = records.first().is_some_and(|oldest| oldest.time_s < since_s);
        for record in records.into_iter().rev() {
            let begun = Begun { number: record.previous.number.saturating_add(1), time_s: record.time_s };
            if let Some(entry) = entries.take(record) {
                take(begun, entry);
            }
        }
        if is_far_enough || entries.incomplete() > max_incomplete {
            break;
        }
    }
    Ok(())
}

/// A query's place in the audit log. Dropping it records how the query ended, unless that has been done.
pub(crate) struct Trail {
    audit: Arc<Audit>,
    question: Question,
    asked: u64,
    progress: Mutex<Progress>,
}

struct Progress {
    /// The number of the newest record that must be durable before the client is told more.
    last_record: u64,
    /// What is still to be recorded.
    ending: Option<Ending>,
    is_answered: bool,
    /// That it was asked. It is recorded only if the query is never charged, since a charge has a proof of its own.
    proof: Option<Proof>,
}

impl Trail {
    pub fn question(&self) -> &Question {
        &self.question
    }

    pub fn note_proof(&self, proof: Option<Proof>) {
        self.progress.lock().proof = proof;
    }

    /// Checks that `output` is within its researcher's `budget_bits` for any 24 hours, and sets it aside unless other offers
    /// have those bits.
    pub fn set_aside(
        &self,
        output: &Arc<Output>,
        budget_bits: Option<u64>,
    ) -> Result<Option<SetAside>, Failure> {
        self.usage(&mut self.audit.state.lock()).set_aside((self.asked, &self.question), output, budget_bits)
    }

    /// Records what the query gives out, if that is still within the budget.
    pub fn charge(
        &self,
        output: Output,
        certificate: Option<(Proof, SignedVotes)>,
        budget_bits: Option<u64>,
    ) -> Result<(), Failure> {
        let (mut progress, mut state, asked) = (self.progress.lock(), self.audit.state.lock(), self.asked);
        let usage = self.usage(&mut state);
        usage.check_output(&self.question, &output, budget_bits)?;
        usage.set_output(asked, &output);
        progress.proof = None;
        if let Some((proof, votes)) = certificate {
            self.audit.append(&mut state, Event::Confirmed { asked, proof: proof.into() });
            self.audit.append(&mut state, Event::Certified { asked, votes });
        }
        progress.last_record = self.audit.append(&mut state, Event::Planned { asked, output });
        Ok(())
    }

    fn usage<'a>(&self, state: &'a mut State) -> &'a mut Usage {
        state.usage.entry(self.question.researcher.clone()).or_default()
    }

    /// Must return `Ok` before any share of the result is sent.
    pub async fn clear_for_answer(&self) -> Result<(), Failure> {
        // While the log cannot be written no share leaves, and it must not come to say that one did.
        self.await_written().await?;
        {
            let mut progress = self.progress.lock();
            if !progress.is_answered {
                let ended = Event::Ended { asked: self.asked, ending: Ending::Answered };
                let last_record = self.audit.append(&mut self.audit.state.lock(), ended);
                *progress = Progress { last_record, ending: None, is_answered: true, proof: None };
            }
        }
        self.await_written().await
    }

    /// Must return `Ok` before a ticket is given.
    pub async fn await_written(&self) -> Result<(), Failure> {
        let last_record = self.progress.lock().last_record;
        self.audit.await_written(last_record).await
    }

    /// Leaves the ending to [`Audit::end_detached`].
    pub fn detach(&self) {
        self.progress.lock().ending = None;
    }

    /// Notes why there is no answer, unless shares have gone out already.
    pub fn note_refusal(&self, reason: &str) {
        if let Some(ending) = &mut self.progress.lock().ending {
            *ending = shortened(Ending::NotAnswered(reason.to_owned()));
        }
    }
}

impl Drop for Trail {
    fn drop(&mut self) {
        let (progress, mut state, asked) = (self.progress.get_mut(), self.audit.state.lock(), self.asked);
        if let Some(proof) = progress.proof.take() {
            self.audit.append(&mut state, Event::Confirmed { asked, proof: proof.into() });
        }
        if let Some(ending) = progress.ending.take() {
            self.audit.append(&mut state, Event::Ended { asked, ending });
        }
    }
}

fn shortened(ending: Ending) -> Ending {
    shortened_to(ending, MAX_REASON_CHARS)
}

fn shortened_to(ending: Ending, reason_chars: usize) -> Ending {
    match ending {
        Ending::NotAnswered(reason) => Ending::NotAnswered(reason.chars().take(reason_chars).collect()),
        other => other,
    }
}

fn cannot_write() -> Failure {
    Failure::Unavailable("the audit log cannot be written".into())
}

pub(crate) fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs())
}

#[cfg(test)]
mod tests;
