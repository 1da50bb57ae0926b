//! A party's hash-chained record of every query, and the researchers' quotas, which are counted from it.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use trefoil_node::Quota;
use trefoil_protocol::audit::{Ending, Event, PAGE_RECORDS, Page, Question, Record};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Position, StoreError, decode, encode};

const HEAD_KEY: &str = "audit/head";
pub(crate) const DAY_S: u64 = 24 * 3600;
/// A record is one value in etcd, and a write one transaction. Both must stay under 1.5 MiB.
const MAX_SQL_BYTES: usize = 1_000_000;
const BYTES_PER_WRITE: usize = 1_100_000;
const RECORDS_PER_WRITE: usize = 100;
const MAX_REASON_CHARS: usize = 500;
/// With so many records waiting for the catalog, no more queries are taken.
const MAX_UNWRITTEN: usize = 1024;
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
struct State {
    head: Position,
    unwritten: VecDeque<(Position, Vec<u8>)>,
    /// When each researcher asked within the last day.
    recent: BTreeMap<String, Vec<u64>>,
}

pub(crate) struct Audit {
    term: Arc<Term>,
    quota: Quota,
    state: Mutex<State>,
    appended: Notify,
    /// The number of the last record that is on the disk.
    written: watch::Sender<u64>,
}

impl Audit {
    /// Finds the end of the chain, and counts the last day's queries.
    pub async fn open(term: Arc<Term>, quota: Quota) -> Result<Arc<Self>, StoreError> {
        let head: Position =
            term.catalog().get(HEAD_KEY).await?.as_deref().and_then(decode).unwrap_or_default();
        let (state, written) =
            (Mutex::new(State { head, ..State::default() }), watch::Sender::new(head.number));
        let audit = Self { term, quota, state, appended: Notify::new(), written };
        for page in (0..=head.number / PAGE_RECORDS).rev() {
            let records: Vec<Record> =
                audit.page(page).await?.iter().filter_map(|bytes| decode(bytes)).collect();
            for Record { time_s, event, .. } in &records {
                if let Event::Asked(question) = event {
                    audit.state.lock().recent.entry(question.researcher.clone()).or_default().push(*time_s);
                }
            }
            if records.first().is_some_and(|oldest| oldest.time_s + DAY_S < now_s()) {
                break;
            }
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
        let recent = state.recent.entry(name.clone()).or_default();
        recent.retain(|time_s| time_s + DAY_S > now);
        let limit = self.quota.exceptions.get(name).copied().or(self.quota.queries_per_day);
        if let Some(limit) = limit.filter(|&limit| recent.len() >= limit) {
            let minutes = recent.iter().min().map_or(DAY_S, |oldest| oldest + DAY_S - now).div_ceil(60);
            return Err(Failure::Refused(format!(
                "{name} has used up a quota of {limit} queries a day; wait {minutes} minutes, or ask for more"
            )));
        }
        recent.push(now);
        let asked = self.append(&mut state, Event::Asked(Box::new(question)));
        Ok(Trail { audit: self.clone(), asked, ending: Mutex::new(Ending::Abandoned) })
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
            let (keys, head): (Vec<_>, _) =
                (group.iter().map(|(at, _)| key_of(at.number)).collect(), encode(last));
            let records = keys.iter().zip(&group).map(|(key, (_, bytes))| (&key[..], Some(&bytes[..])));
            match self.term.write(&records.chain([(HEAD_KEY, Some(&head[..]))]).collect::<Vec<_>>()).await {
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
    pub async fn page(&self, page: u64) -> Result<Page, StoreError> {
        Ok(self.term.catalog().list(&page_prefix(page)).await?.into_iter().map(|(_, bytes)| bytes).collect())
    }
}

/// A query's place in the audit log. Dropping it records how the query ended.
pub(crate) struct Trail {
    audit: Arc<Audit>,
    asked: u64,
    ending: Mutex<Ending>,
}

impl Trail {
    /// Must return `Ok` before any share of the result is sent.
    pub async fn clear_for_answer(&self) -> Result<(), Failure> {
        let mut written = self.audit.written.subscribe();
        let on_disk = tokio::time::timeout(WRITE_TIMEOUT, written.wait_for(|&number| number >= self.asked));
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
        let event = Event::Ended { asked: self.asked, ending: self.ending.get_mut().clone() };
        self.audit.append(&mut self.audit.state.lock(), event);
    }
}

fn cannot_write() -> Failure {
    Failure::Unavailable("the audit log cannot be written".into())
}

fn page_prefix(page: u64) -> String {
    format!("audit/{page:020}/")
}

fn key_of(number: u64) -> String {
    format!("{}{number:020}", page_prefix(number / PAGE_RECORDS))
}

pub(crate) fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs())
}
