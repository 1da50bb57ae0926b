//! The records of a party's audit log.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position};
use trefoil_wire::{Endpoint, Party, PublicKey, Service, Signature, rpc};

use crate::query::Request;

/// How many records an auditor gets at once.
pub const PAGE_RECORDS: u64 = 64;

/// One link of the chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// The record before. The first follows the default position.
    pub previous: Position,
    /// Seconds since 1970, by this party's clock.
    pub time_s: u64,
    /// What happened.
    pub event: Event,
}

impl Record {
    /// Its number, and the hash of the chain up to it.
    pub fn position(&self) -> Position {
        Position {
            number: self.previous.number.saturating_add(1),
            digest: Digest::of("trefoil audit record", self),
        }
    }
}

/// What is recorded of a query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// It is on the disk before any share of the result leaves the party.
    Asked(Box<Question>),
    /// It has been compiled, and is allowed. This too is on the disk before any share leaves.
    Planned {
        /// The number of the record of its asking.
        asked: u64,
        /// What it gives out.
        output: Output,
    },
    /// A query that this party's log had lost, copied from the other parties' logs.
    Restored(Box<Entry>),
    /// It is missing if the coordinator crashed first.
    Ended {
        /// The number of the record of its asking.
        asked: u64,
        /// How.
        ending: Ending,
    },
}

/// Who asked what, on which snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// The name in the researcher's certificate.
    pub researcher: String,
    /// The key in it.
    pub key: PublicKey,
    /// The query.
    pub request: Request,
    /// The researcher's own, on the request.
    pub signature: Signature,
    /// What it was run on.
    pub snapshot: Position,
}

/// What a query gives out. It follows from the plan, and so is public.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    /// The study that allows it, or `None` for self-service.
    pub study: Option<String>,
    /// The padded size of the result.
    pub bits: u64,
}

/// All that one party's log says of one asking.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Who asked what.
    pub question: Question,
    /// When, in seconds since 1970.
    pub time_s: u64,
    /// `None` if it was refused, or cut off, before it had a plan.
    pub output: Option<Output>,
    /// `None` if it still runs, or was cut off by a crash.
    pub ending: Option<Ending>,
    /// The parties from whose logs it was restored. Empty if this party recorded it.
    pub restored_from: Vec<Party>,
}

/// Joins records into entries. It takes them newest first, so that a reader can stop at any date.
#[derive(Default)]
pub struct Entries {
    later: BTreeMap<u64, (Option<Output>, Option<Ending>)>,
}

impl Entries {
    /// Takes the next older record, and gives the entry that begins with it, if one does.
    pub fn take(&mut self, record: Record) -> Option<Entry> {
        match record.event {
            Event::Planned { asked, output } => self.later.entry(asked).or_default().0 = Some(output),
            Event::Ended { asked, ending } => self.later.entry(asked).or_default().1 = Some(ending),
            Event::Restored(entry) => return Some(*entry),
            Event::Asked(question) => {
                let number = record.previous.number.saturating_add(1);
                let (output, ending) = self.later.remove(&number).unwrap_or_default();
                let (question, time_s) = (*question, record.time_s);
                return Some(Entry { question, time_s, output, ending, restored_from: Vec::new() });
            }
        }
        None
    }
}

impl Question {
    /// The same in all three logs.
    pub fn identity(&self) -> Digest {
        Digest::of("trefoil audited query", &(&self.researcher, &self.key, &self.request, self.snapshot))
    }

    /// Whether the holder of `key` really asked it.
    pub fn is_genuine(&self) -> bool {
        self.request.is_signed(&self.key, &self.signature)
    }
}

/// How a query ended at one party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// The party sent its shares of the result. It cannot know whether they opened to rows or to an error.
    Answered,
    /// It was refused, or failed, for this reason.
    NotAnswered(String),
    /// The researcher went away first.
    Abandoned,
}

/// A stretch of a party's log. Page `n` has the records from number `n * PAGE_RECORDS` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// The number of the log's newest page.
    pub newest: u64,
    /// Encoded, as they are stored. Those that the party has lost are left out.
    pub records: Vec<Vec<u8>>,
}

/// Reads another machine's audit log.
pub struct RemoteLog {
    party: Party,
    client: rpc::Client<u64, Result<Page, Failure>>,
}

impl RemoteLog {
    const TIMEOUT: Duration = Duration::from_secs(20);
    /// Centuries of queries. A party that claims more pages is keeping its reader busy.
    const MAX_PAGES: u64 = 1 << 22;

    /// That of `party`. Only auditors and coordinators are served.
    pub fn new(endpoint: &Endpoint, party: Party) -> Self {
        Self { party, client: rpc::Client::coordinator(endpoint, party, Service::Audit) }
    }

    /// The page with this number.
    pub async fn page(&self, number: u64) -> Result<Page, Failure> {
        let page = self.client.call(&number, Self::TIMEOUT).await.map_err(Failure::from).flatten();
        let page = page.map_err(|failure| failure.at(self.party))?;
        if page.newest > Self::MAX_PAGES || page.records.len() as u64 > PAGE_RECORDS {
            return Err(Failure::Tampered("the audit log has an impossible size".into()).at(self.party));
        }
        Ok(page)
    }
}
