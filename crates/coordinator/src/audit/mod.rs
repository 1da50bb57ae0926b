//! A party's hash-chained record of every query, and the researchers' quotas, which are counted from it.

mod pages;
mod restore;
mod usage;

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use trefoil_node::Quota;
use trefoil_protocol::audit::{Ending, Entries, Entry, Event, Output, PAGE_RECORDS, Page, Question, Record};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Position, StoreError, decode, encode};

use self::pages::Pages;
pub(crate) use self::restore::keep_restoring;
use self::usage::Usage;

pub(crate) const DAY_S: u64 = 24 * 3600;
/// A record is one value in etcd, and a write one transaction. Both must stay under 1.5 MiB.
const MAX_SQL_BYTES: usize = 1_000_000;
const BYTES_PER_WRITE: usize = 1_100_000;
const RECORDS_PER_WRITE: usize = 100;
const MAX_REASON_CHARS: usize = 500;
/// With so many records waiting for the catalog, no more queries are taken.
const MAX_UNWRITTEN: usize = 1024;
const PAGES_AT_ONCE: usize = 16;
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
struct State {
    head: Position,
    unwritten: VecDeque<(Position, Vec<u8>)>,
    /// By researcher.
    usage: BTreeMap<String, Usage>,
}

impl State {
    /// Holds an entry of the log against its researcher's quota, unless it rests on one other party's word.
    fn count(&mut self, number: u64, entry: &Entry) {
        if entry.restored_from.len() != 1 && entry.time_s.saturating_add(DAY_S) > now_s() {
            self.usage.entry(entry.question.researcher.clone()).or_default().add_entry(number, entry);
        }
    }
}

pub(crate) struct Audit {
    pages: Pages,
    quota: Quota,
    state: Mutex<State>,
    appended: Notify,
    /// The number of the last record that is on the disk.
    written: watch::Sender<u64>,
}

impl Audit {
    /// Finds the end of the chain, and counts the last day's queries.
    pub async fn open(term: Arc<Term>, store: &str, quota: Quota) -> Result<Arc<Self>, StoreError> {
        let pages = Pages::open(term, store)?;
        let head = pages.head().await?;
        let (state, written) =
            (Mutex::new(State { head, ..State::default() }), watch::Sender::new(head.number));
        let audit = Self { pages, quota, state, appended: Notify::new(), written };
        let count = |number, entry| audit.state.lock().count(number, &entry);
        read_since(now_s().saturating_sub(DAY_S), |page| audit.stored_page(page), count).await?;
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
        let max_queries = self.quota.exceptions.get(name).copied().or(self.quota.queries_per_day);
        let (asked, researcher) = (state.head.number + 1, name.clone());
        let usage = state.usage.entry(name.clone()).or_default();
        usage.check_asking(&question, max_queries, now)?;
        usage.add(asked, &question, now);
        self.append(&mut state, Event::Asked(Box::new(question)));
        let (last_record, ending) = (Mutex::new(asked), Mutex::new(Ending::Abandoned));
        Ok(Trail { audit: self.clone(), researcher, asked, last_record, ending })
    }

    /// Appends the entries a few at a time, so that new queries find room between them.
    async fn add_restored(&self, entries: Vec<Entry>) {
        for some in entries.chunks(RECORDS_PER_WRITE) {
            for entry in some {
                let mut state = self.state.lock();
                let number = self.append(&mut state, Event::Restored(Box::new(entry.clone())));
                state.count(number, entry);
            }
            self.flush().await;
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
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// Moves each page to the store when it is full. It is apart from the writing, which a slow store must not hold up.
    pub async fn keep_archiving(&self) -> Infallible {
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

    /// Waits for the records so far to be written.
    pub async fn flush(&self) {
        let newest = self.state.lock().head.number;
        // It cannot fail: the sender is ours.
        _ = self.written.subscribe().wait_for(|&number| number >= newest).await;
    }

    fn next_group(&self) -> Vec<(Position, Vec<u8>)> {
        let (state, mut bytes) = (self.state.lock(), 0);
        let fits = |(_, record): &&(Position, Vec<u8>)| {
            bytes += record.len();
            bytes <= BYTES_PER_WRITE
        };
        state.unwritten.iter().take(RECORDS_PER_WRITE).take_while(fits).cloned().collect()
    }

    /// One page of what is on the disk.
    pub async fn page(&self, page: u64) -> Result<Page, Failure> {
        Ok(self.stored_page(page).await?)
    }

    async fn stored_page(&self, page: u64) -> Result<Page, StoreError> {
        Ok(Page { newest: self.newest_page(), records: self.pages.read(page).await? })
    }

    fn newest_page(&self) -> u64 {
        *self.written.borrow() / PAGE_RECORDS
    }
}

/// Gives `take` the entries of a log, newest first and with their records' numbers, back to `since_s` at least.
async fn read_since<E, Read: Future<Output = Result<Page, E>>>(
    since_s: u64,
    read: impl Fn(u64) -> Read,
    mut take: impl FnMut(u64, Entry),
) -> Result<(), E> {
    let mut entries = Entries::default();
    // A takeover waits for a day's pages.
    let mut pages =
        futures::stream::iter((0..=read(0).await?.newest).rev()).map(&read).buffered(PAGES_AT_ONCE);
    while let Some(page) = pages.next().await {
        let records: Vec<Record> = page?.records.iter().filter_map(|bytes| decode(bytes)).collect();
        let is_far_enough = records.first().is_some_and(|oldest| oldest.time_s < since_s);
        for record in records.into_iter().rev() {
            let number = record.previous.number.saturating_add(1);
            if let Some(entry) = entries.take(record) {
                take(number, entry);
            }
        }
        if is_far_enough {
            break;
        }
    }
    Ok(())
}

/// A query's place in the audit log. Dropping it records how the query ended.
pub(crate) struct Trail {
    audit: Arc<Audit>,
    researcher: String,
    asked: u64,
    /// The number of the newest record that must be on the disk before an answer.
    last_record: Mutex<u64>,
    ending: Mutex<Ending>,
}

impl Trail {
    /// Records what the query gives out, if that is within its researcher's `budget_bits` for any 24 hours.
    pub fn note_output(&self, output: Output, budget_bits: Option<u64>) -> Result<(), Failure> {
        let mut state = self.audit.state.lock();
        let usage = state.usage.entry(self.researcher.clone()).or_default();
        let left = budget_bits
            .map(|budget| budget.saturating_sub(usage.output_bits_besides(self.asked, &output.study)));
        if let Some(left) = left.filter(|&left| output.bits > left) {
            return Err(Failure::Refused(format!(
                "the result takes {} bits, and {} has {left} left of the budget for 24 hours; \
                 ask for less, wait, or ask a steward for a study with a larger budget",
                output.bits, self.researcher
            )));
        }
        usage.set_output(self.asked, &output);
        *self.last_record.lock() =
            self.audit.append(&mut state, Event::Planned { asked: self.asked, output });
        Ok(())
    }

    /// Must return `Ok` before any share of the result is sent.
    pub async fn clear_for_answer(&self) -> Result<(), Failure> {
        let (mut written, last_record) = (self.audit.written.subscribe(), *self.last_record.lock());
        let on_disk = tokio::time::timeout(WRITE_TIMEOUT, written.wait_for(|&number| number >= last_record));
        on_disk.await.map(drop).map_err(|_| cannot_write())?;
        *self.ending.lock() = Ending::Answered;
        Ok(())
    }

    /// Notes why there is no answer, unless shares have gone out already.
    pub fn note_refusal(&self, reason: &str) {
        let mut ending = self.ending.lock();
        if *ending != Ending::Answered {
            *ending = Ending::NotAnswered(reason.chars().take(MAX_REASON_CHARS).collect());
        }
    }
}

impl Drop for Trail {
    fn drop(&mut self) {
        let (mut state, ending) = (self.audit.state.lock(), self.ending.get_mut().clone());
        self.audit.append(&mut state, Event::Ended { asked: self.asked, ending });
    }
}

fn cannot_write() -> Failure {
    Failure::Unavailable("the audit log cannot be written".into())
}

pub(crate) fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs())
}
