//! Reading the three logs, each from its newest record back.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use trefoil_protocol::audit::{
    Ending, Entries, Entry, Event, Incomplete, Output, PAGE_RECORDS, Page, Record, RemoteLog,
};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position, decode};
use trefoil_wire::{Endpoint, PARTIES, Party};

use super::Chains;
use super::spool::Spool;

/// Honest logs are about as long as each other. One that is this many times longer or slower than both others, and
/// more than the slack, is not read to its end.
const MAX_RATIO: u32 = 4;
const SLACK: Duration = Duration::from_secs(20);
const SLACK_BYTES: usize = 256 << 20;
/// What a page counts for at the least.
const PAGE_BYTES: usize = 4096;
const PAGES_AT_ONCE: usize = 4;

/// Which part of one party's log an audit reads.
#[derive(Clone, Copy)]
pub(super) struct Window {
    pub first_page: u64,
    /// An earlier audit has checked the records up to this one. `None` in a whole audit.
    pub point: Option<Position>,
    /// The number of the last record whose answer an earlier audit has noted.
    noted: u64,
    /// The end of the chain at the last audit.
    known: Position,
}

impl Window {
    pub fn whole(known: Position) -> Self {
        Self { first_page: 0, point: None, noted: 0, known }
    }

    /// It begins a `margin` of pages before the `point`.
    pub fn after(point: Position, margin: u64, last_point: Position, known: Position) -> Self {
        let first_page = (point.number / PAGE_RECORDS).saturating_sub(margin);
        Self { first_page, point: Some(point), noted: last_point.number, known }
    }

    fn is_new(&self, record: u64) -> bool {
        self.point.is_none_or(|point| record > point.number)
    }
}

/// What an audit keeps of one party's entry of a query, once it has checked the signatures.
#[derive(Serialize, Deserialize)]
pub(super) struct Sighting {
    pub party: Party,
    pub identity: Digest,
    pub snapshot: u64,
    pub time_s: u64,
    pub output: Option<Output>,
    pub ending: Option<Ending>,
    pub restored_from: Vec<Party>,
    /// Whether the party has itself recorded a fetch after this entry.
    pub has_own_fetch: bool,
    pub released_by: Option<String>,
    pub is_genuine: bool,
    pub has_proof: bool,
    pub is_output_signed: bool,
    /// Whether any of its records follows the agreed point.
    pub is_new: bool,
    /// Whether the party had a result before the other logs were read, which must then have the query.
    pub is_witness: bool,
    /// Whether no earlier audit is known to have noted that result.
    pub is_unseen: bool,
}

/// What a record names its entry by.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Reference {
    Asked(u64),
    Identity(Digest),
}

/// The numbers of the records that belong to an entry whose beginning is yet to be read.
#[derive(Clone, Copy)]
struct Later {
    newest: u64,
    /// The oldest that tells of a result.
    result: Option<u64>,
}

/// What has been read of one party's log.
pub(super) struct Chain {
    party: Party,
    pub window: Window,
    /// Its end before the other logs were read. Only the records up to there are held against them.
    pub settled: Position,
    /// What its party has said of any page.
    pub incomplete: Option<Incomplete>,
    pub head: Option<Position>,
    /// Newest first: a record, what the next one follows in its place, and whether queries were restored from there on.
    pub breaks: Vec<(Position, Position, bool)>,
    pub has_restored: bool,
    /// Whether it has the end that the last audit saw.
    pub extends_known: bool,
    has_point: bool,
    /// What the oldest record so far follows.
    previous: Option<Position>,
    records: u64,
    entries: Entries,
    later: BTreeMap<Reference, Later>,
}

impl Chain {
    pub fn new(party: Party, window: Window, settled: Position, incomplete: Option<Incomplete>) -> Self {
        Self {
            party,
            window,
            settled,
            incomplete,
            head: None,
            breaks: Vec::new(),
            has_restored: false,
            extends_known: window.known == Position::default(),
            has_point: window.point.unwrap_or_default() == Position::default(),
            previous: None,
            records: 0,
            entries: Entries::default(),
            later: BTreeMap::new(),
        }
    }

    /// Takes the page before the last one that it took.
    pub fn take_page(&mut self, number: u64, page: &Page, spool: &Spool) -> Result<(), Failure> {
        self.incomplete = self.incomplete.or(page.incomplete);
        for record in page.records.iter().rev().filter_map(|bytes| decode(bytes)) {
            self.take(record, spool)?;
        }
        if number == 0 {
            self.link(Position::default());
        }
        Ok(())
    }

    /// Whether it goes on from what earlier audits saw, and each new record's entry begins within the window.
    pub fn follows_its_point(&self) -> bool {
        self.has_point && self.extends_known && !self.later.values().any(|it| self.window.is_new(it.newest))
    }

    fn link(&mut self, older: Position) {
        let previous = self.previous.filter(|&previous| previous != older);
        self.breaks.extend(previous.map(|previous| (older, previous, self.has_restored)));
    }

    fn take(&mut self, record: Record, spool: &Spool) -> Result<(), Failure> {
        let position = record.position();
        self.link(position);
        self.head.get_or_insert(position);
        (self.previous, self.records) = (Some(record.previous), self.records + 1);
        self.extends_known |= position == self.window.known;
        self.has_point |= Some(position) == self.window.point;
        self.has_restored |= matches!(record.event, Event::Restored(_) | Event::Copied(..));
        if let Event::Released { identity, steward } | Event::ReleasedAndSigned { identity, steward, .. } =
            &record.event
        {
            spool.add_release(*identity, steward, self.party)?;
        }
        if let Some((reference, has_result)) = reference_in(&record.event) {
            let later =
                self.later.entry(reference).or_insert(Later { newest: position.number, result: None });
            later.result = has_result.then_some(position.number).or(later.result);
        }
        let Some(entry) = self.entries.take(record) else { return Ok(()) };
        let sighting = self.sighting_of(&entry, position.number);
        spool.add(&entry.question, self.records, &sighting)
    }

    fn sighting_of(&mut self, entry: &Entry, begun: u64) -> Sighting {
        let Entry { question, time_s, output, ending, restored_from, evidence } = entry;
        let identity = question.identity();
        let by_identity = output.as_ref().and_then(|_| self.later.remove(&Reference::Identity(identity)));
        let later = [self.later.remove(&Reference::Asked(begun)), by_identity];
        // A copy names no witness, unless it is of this party's own stray record.
        let result = later.iter().flatten().filter_map(|it| it.result).min().unwrap_or(begun);
        let has_result = ending.as_ref().is_some_and(Ending::has_result) && restored_from.is_empty();
        let is_signed =
            |output| evidence.proof.as_ref().is_some_and(|it| it.is_signed(question, Some(output)));
        Sighting {
            party: self.party,
            identity,
            snapshot: question.snapshot.number,
            time_s: *time_s,
            output: output.clone(),
            ending: ending.clone(),
            restored_from: restored_from.clone(),
            has_own_fetch: result != begun && evidence.fetch.is_some(),
            released_by: evidence.released_by.clone(),
            is_genuine: question.is_genuine(),
            has_proof: evidence.proof.is_some(),
            is_output_signed: output.as_ref().is_some_and(is_signed),
            is_new: self.window.is_new(later.iter().flatten().map(|it| it.newest).fold(begun, u64::max)),
            is_witness: has_result && self.window.is_new(result) && result <= self.settled.number,
            is_unseen: result > self.window.noted,
        }
    }
}

/// The entry that an event adds to, and whether it tells of a result.
fn reference_in(event: &Event) -> Option<(Reference, bool)> {
    Some(match *event {
        Event::Planned { asked, .. } | Event::Confirmed { asked, .. } | Event::Certified { asked, .. } => {
            (Reference::Asked(asked), false)
        }
        Event::Ended { asked, ref ending } => (Reference::Asked(asked), ending.has_result()),
        Event::DetachedEnded { identity, ref ending } => (Reference::Identity(identity), ending.has_result()),
        Event::Fetched { identity, .. } => (Reference::Identity(identity), true),
        Event::Released { identity, .. } | Event::ReleasedAndSigned { identity, .. } => {
            (Reference::Identity(identity), false)
        }
        Event::Asked(_) | Event::Restored(_) | Event::Copied(..) | Event::Countersigned(_) => return None,
    })
}

/// Reads these windows of the logs into `spool`. It fails unless two can be read.
pub(super) async fn read_all(
    endpoint: &Endpoint,
    windows: [Window; PARTIES],
    spool: &Spool,
) -> Result<Chains, Failure> {
    let (logs, sizes) = (&[0, 1, 2].map(|party| RemoteLog::new(endpoint, party)), &Default::default());
    // The ends come first, so that a query which one party answers meanwhile is not missed at one that was read earlier.
    let ends = &unless_slow([0, 1, 2].map(|party| newest_page(&logs[party], 0))).await;
    let read = |party: Party| async move {
        let (number, page) = ends[party].as_ref().map_err(Failure::clone)?;
        let last = page.records.iter().rev().find_map(|bytes| decode::<Record>(bytes));
        let lost = Position { number: (number * PAGE_RECORDS).saturating_sub(1), ..Position::default() };
        let chain = Chain::new(party, windows[party], last.map_or(lost, |it| it.position()), page.incomplete);
        read_back(&logs[party], *number, chain, sizes, spool).await
    };
    let chains = unless_slow([0, 1, 2].map(read)).await;
    match chains.iter().filter_map(|chain| chain.as_ref().err()).nth(1) {
        Some(failure) => Err(failure.clone()),
        None => Ok(chains),
    }
}

async fn unless_slow<T>(
    reads: [impl Future<Output = Result<T, Failure>>; PARTIES],
) -> [Result<T, Failure>; PARTIES] {
    let too_slow = |_| Err(Failure::Unavailable("it is far longer or slower than the other two".into()));
    let (began, mut endings) = (Instant::now(), std::array::from_fn(too_slow));
    let mut reading = FuturesUnordered::from_iter(
        reads.into_iter().zip(&mut endings).map(|(read, ending)| async move { *ending = read.await }),
    );
    reading.next().await;
    reading.next().await;
    _ = timeout(SLACK + MAX_RATIO * began.elapsed(), reading.next()).await;
    drop(reading);
    endings
}

/// The newest page and its number, which is at least this one.
async fn newest_page(log: &RemoteLog, mut number: u64) -> Result<(u64, Page), Failure> {
    loop {
        let page = log.page(number).await?;
        if number >= page.newest {
            return Ok((number, page));
        }
        number = page.newest;
    }
}

/// `sizes` has the bytes that have been read of each log.
async fn read_back(
    log: &RemoteLog,
    newest: u64,
    mut chain: Chain,
    sizes: &[AtomicUsize; PARTIES],
    spool: &Spool,
) -> Result<Chain, Failure> {
    let (party, (newest, page)) = (chain.party, newest_page(log, newest).await?);
    let size = |step: usize| sizes[(party + step) % PARTIES].load(Ordering::Relaxed);
    chain.take_page(newest, &page, spool)?;
    let read = |number| async move { (number, log.page(number).await) };
    let mut pages =
        futures::stream::iter((chain.window.first_page..newest).rev()).map(read).buffered(PAGES_AT_ONCE);
    while let Some((number, page)) = pages.next().await {
        let page = page?;
        sizes[party].fetch_add(PAGE_BYTES.max(page.records.iter().map(Vec::len).sum()), Ordering::Relaxed);
        chain.take_page(number, &page, spool)?;
        while size(0) > SLACK_BYTES + MAX_RATIO as usize * size(1).max(size(2)) {
            sleep(SLACK / 200).await;
        }
    }
    Ok(chain)
}
