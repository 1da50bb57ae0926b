//! The records of a party's audit log.

use std::collections::BTreeMap;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trefoil_records::{RecordId, SignedVotes};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position, encode};
use trefoil_wire::{
    Endpoint, Network, PARTIES, Party, PrivateKey, Profile, PublicKey, Role, Service, Signature, rpc,
};

use crate::query::Request;
use crate::retention::{SignedTicket, is_in_force, is_release_signed};

/// How many records an auditor gets at once.
pub const PAGE_RECORDS: u64 = 64;
/// A party runs a query only if the time that was signed for it is this near to its own.
pub const MAX_CLOCK_ERROR_S: u64 = 3600;
const PROOF_CONTEXT: &str = "trefoil query's snapshot and output";
const COUNTERSIGNING_CONTEXT: &str = "trefoil countersigned queries";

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
    /// As [`Event::Copied`], from a release that had no [`Evidence`].
    Restored(Box<Entry>),
    /// It is missing if the coordinator crashed first.
    Ended {
        /// The number of the record of its asking.
        asked: u64,
        /// How.
        ending: Ending,
    },
    /// The researcher has agreed to what the next record says that it gives out; or has asked it, if it never runs.
    Confirmed {
        /// The number of the record of its asking.
        asked: u64,
        /// Their word for it.
        proof: Box<Proof>,
    },
    /// A query that this party's log had lost, copied from the other parties' logs or from a stray copy of its own.
    Copied(Box<Entry>, Box<Evidence>),
    /// What became of a detached query, perhaps under a later coordinator.
    DetachedEnded {
        /// Its [`Question::identity`].
        identity: Digest,
        /// How.
        ending: Ending,
    },
    /// As [`Event::ReleasedAndSigned`], from a release that asked for no signature.
    Released {
        /// Its [`Question::identity`].
        identity: Digest,
        /// The steward's name.
        steward: String,
    },
    /// Some party's word on queries that have no certificate under the present keys.
    Countersigned(Box<Countersigned>),
    /// Shares of a stored result leave. An earlier release recorded that as [`Event::DetachedEnded`].
    Fetched {
        /// Its [`Question::identity`].
        identity: Digest,
        /// The researcher's request.
        request: Box<SignedTicket>,
    },
    /// A steward has let a result be fetched.
    ReleasedAndSigned {
        /// Its [`Question::identity`].
        identity: Digest,
        /// The steward's name.
        steward: String,
        /// Theirs, on its [`Question::release_name`].
        signature: Signature,
    },
    /// All three parties have voted for a query before it ran.
    Certified {
        /// The number of the record of its asking, or of its copy.
        asked: u64,
        /// For its [`charge_id`].
        votes: SignedVotes,
    },
}

/// A party's signature on what its log says of some queries. The other two keep it, so if that party loses its log, it
/// can tell a true copy from a false one with no second witness.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Countersigned {
    /// Who has signed.
    pub party: Party,
    /// One for each query.
    pub summaries: Vec<Summary>,
    signature: Signature,
}

/// What a party needs, besides another's entry of a query, to have its own again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    /// A digest of who asked what, and of what it gave out.
    pub subject: Digest,
    /// As in the [`Question`].
    pub snapshot: Position,
    /// As in the [`Entry`].
    pub time_s: u64,
    /// Likewise.
    pub ending: Option<Ending>,
}

impl Countersigned {
    /// Signs as `party`.
    pub fn new(party: Party, key: &PrivateKey, summaries: Vec<Summary>) -> Self {
        Self { party, signature: key.sign(COUNTERSIGNING_CONTEXT, &encode(&summaries)), summaries }
    }

    /// Whether it is signed with the party's present key. Earlier ones may have been stolen.
    pub fn holds(&self, network: &Network) -> bool {
        network.parties.get(self.party).is_some_and(|party| {
            party.signing_key.verifies(COUNTERSIGNING_CONTEXT, &encode(&self.summaries), &self.signature)
        })
    }
}

/// A researcher's signature on their name, the request and its time; and if the query is to run, on the snapshot, the
/// study and the size of the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    /// The time by each party's clock. The job's name covers all three, and each party checks only its own. So no
    /// wrong clock stops a query, and the middle one is as good as an honest party's.
    pub times_s: [u64; PARTIES],
    signature: Signature,
    /// They say whose the key is.
    certificates: [String; PARTIES],
}

impl Proof {
    /// Signs as the holder of `profile`.
    pub fn new(
        profile: &Profile,
        question: &Question,
        output: Option<&Output>,
        times_s: [u64; PARTIES],
    ) -> Self {
        let signature = profile.key.sign(PROOF_CONTEXT, &statement(question, output, times_s));
        Self { times_s, signature, certificates: profile.certificates.clone() }
    }

    /// Whether the holder of the question's key has signed this.
    pub fn is_signed(&self, question: &Question, output: Option<&Output>) -> bool {
        question.key.verifies(PROOF_CONTEXT, &statement(question, output, self.times_s), &self.signature)
    }

    /// Whether, besides, an honest party has certified that key for the researcher who is named.
    pub fn holds(&self, question: &Question, output: Option<&Output>, network: &Network) -> bool {
        let role = Role::of_asker(&question.researcher);
        self.is_signed(question, output) && network.certifies(&self.certificates, &role, question.key)
    }

    /// Whether its key could still ask a query.
    pub fn is_in_force(&self, question: &Question, endpoint: &Endpoint, now_s: u64) -> bool {
        is_in_force(&self.certificates, &Role::of_asker(&question.researcher), question.key, endpoint, now_s)
    }

    /// The latest time at which the query can have begun to run.
    pub fn latest_s(&self) -> u64 {
        let mut times_s = self.times_s;
        times_s.sort_unstable();
        times_s[1].saturating_add(MAX_CLOCK_ERROR_S)
    }
}

/// What a party votes for with its offer: all that the researcher's [`Proof`] then covers.
pub fn charge_id(question: &Question, output: &Output, times_s: [u64; PARTIES]) -> RecordId {
    RecordId(Digest::of("trefoil record of a query", &statement(question, Some(output), times_s)).0)
}

fn statement(question: &Question, output: Option<&Output>, times_s: [u64; PARTIES]) -> Vec<u8> {
    let subject = if output.is_some() { question.identity() } else { question.submission() };
    encode(&(subject, output, times_s))
}

/// On whose word a query ran, and its result left.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Evidence {
    /// `None` if a crash cut it off before it ran, or it is from a release that asked for none.
    pub proof: Option<Proof>,
    /// The steward who released its result.
    pub released_by: Option<String>,
    /// The request for its stored result. It has a record of its own, even in a copy.
    #[serde(skip)]
    pub fetch: Option<Box<SignedTicket>>,
    /// The signature of that steward. Likewise.
    #[serde(skip)]
    pub release: Option<Signature>,
    /// The parties' votes for what the proof covers. Likewise.
    #[serde(skip)]
    pub votes: SignedVotes,
}

impl Evidence {
    /// Whether the steward whom it names has signed the release, with a key that is listed and not revoked at `party`.
    pub fn proves_release(&self, question: &Question, endpoint: &Endpoint, party: Party) -> bool {
        let (Some(name), Some(signature)) = (&self.released_by, &self.release) else { return false };
        endpoint.network().policy.rules().iter().flat_map(|rules| &rules.stewards).any(|steward| {
            steward.name == *name
                && !endpoint.revocations().is_revoked(party, &steward.key)
                && is_release_signed(&question.release_name(), steward.key, signature)
        })
    }
}

/// Who asked what, on which snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// The [`Role::asker`] of the certificate.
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
    /// It is encoded beside the entry, which so keeps the bytes that old chains have hashed.
    #[serde(skip)]
    pub evidence: Evidence,
}

impl From<Entry> for Event {
    fn from(mut entry: Entry) -> Self {
        let evidence = std::mem::take(&mut entry.evidence);
        Self::Copied(entry.into(), evidence.into())
    }
}

/// Joins records into entries. It takes them newest first, so that a reader can stop at any date.
#[derive(Default)]
pub struct Entries {
    /// By the number of the record of the asking.
    by_number: BTreeMap<u64, Later>,
    by_identity: BTreeMap<Digest, Later>,
}

/// What has been taken of an entry whose beginning has not.
#[derive(Default)]
struct Later {
    output: Option<Output>,
    ending: Option<Ending>,
    evidence: Evidence,
}

impl Entries {
    /// Takes the next older record, and gives the entry that begins with it, if one does.
    pub fn take(&mut self, record: Record) -> Option<Entry> {
        let (by_number, by_identity) = (&mut self.by_number, &mut self.by_identity);
        let number = record.previous.number.saturating_add(1);
        match record.event {
            Event::Planned { asked, output } => by_number.entry(asked).or_default().output = Some(output),
            Event::Confirmed { asked, proof } => {
                by_number.entry(asked).or_default().evidence.proof = Some(*proof)
            }
            Event::Certified { asked, votes } => by_number.entry(asked).or_default().evidence.votes = votes,
            Event::Ended { asked, ending } => ending.add_to(&mut by_number.entry(asked).or_default().ending),
            Event::DetachedEnded { identity, ending } => {
                ending.add_to(&mut by_identity.entry(identity).or_default().ending)
            }
            Event::Released { identity, steward } => {
                let evidence = &mut by_identity.entry(identity).or_default().evidence;
                (evidence.released_by, evidence.release) = (Some(steward), None);
            }
            Event::ReleasedAndSigned { identity, steward, signature } => {
                let evidence = &mut by_identity.entry(identity).or_default().evidence;
                (evidence.released_by, evidence.release) = (Some(steward), Some(signature));
            }
            Event::Fetched { identity, request } => {
                let later = by_identity.entry(identity).or_default();
                (later.ending, later.evidence.fetch) = (Some(Ending::Answered), Some(request));
            }
            Event::Countersigned(_) => {}
            Event::Restored(entry) => return Some(self.complete(*entry)),
            Event::Copied(entry, evidence) => {
                let votes = by_number.remove(&number).unwrap_or_default().evidence.votes;
                return Some(self.complete(Entry { evidence: Evidence { votes, ..*evidence }, ..*entry }));
            }
            Event::Asked(question) => {
                let Later { output, ending, evidence } = by_number.remove(&number).unwrap_or_default();
                let (question, time_s, restored_from) = (*question, record.time_s, Vec::new());
                return Some(self.complete(Entry {
                    question,
                    time_s,
                    output,
                    ending,
                    restored_from,
                    evidence,
                }));
            }
        }
        None
    }

    /// How many entries wait for their beginning.
    pub fn incomplete(&self) -> usize {
        self.by_number.len() + self.by_identity.len()
    }

    fn complete(&mut self, mut entry: Entry) -> Entry {
        if entry.output.is_some()
            && let Some(Later { ending, evidence, .. }) = self.by_identity.remove(&entry.question.identity())
        {
            entry.evidence.released_by = evidence.released_by.or(entry.evidence.released_by);
            (entry.evidence.fetch, entry.evidence.release) = (evidence.fetch, evidence.release);
            ending.into_iter().for_each(|ending| ending.add_to(&mut entry.ending));
        }
        entry
    }
}

impl Question {
    /// The same in all three logs.
    pub fn identity(&self) -> Digest {
        Digest::of("trefoil audited query", &(&self.researcher, &self.key, &self.request, self.snapshot))
    }

    /// The same when a client has to send it afresh, until the parties offer one snapshot.
    pub fn submission(&self) -> Digest {
        Digest::of(
            "trefoil submission",
            &(&self.researcher, &self.key, self.request.nonce, &self.request.sql),
        )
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
    /// The party has stored its shares of the result, and has not sent them.
    Stored,
}

impl Ending {
    /// Whether there was a result, for which all three parties must have run the query.
    pub fn has_result(&self) -> bool {
        matches!(self, Self::Answered | Self::Stored)
    }

    /// Of two accounts of one query, keeps that by which it came further.
    pub fn add_to(self, known: &mut Option<Ending>) {
        let reach = |ending: &Self| match ending {
            Self::Abandoned => 0,
            Self::NotAnswered(_) => 1,
            Self::Stored => 2,
            Self::Answered => 3,
        };
        if known.as_ref().is_none_or(|known| reach(known) < reach(&self)) {
            *known = Some(self);
        }
    }
}

/// A stretch of a party's log. Page `n` has the records from number `n * PAGE_RECORDS` on.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub struct Page {
    /// The number of the log's newest page.
    #[n(0)]
    pub newest: u64,
    /// Encoded, as they are stored. Those that the party has lost are left out.
    #[cbor(n(1), with = "records_of_page")]
    pub records: Vec<Vec<u8>>,
    /// Why the log may have a gap for the time being.
    #[n(2)]
    pub incomplete: Option<Incomplete>,
}

trefoil_wire::message!(to_client Page);

/// Each record is one string of bytes. A page can have megabytes, which serde would take one at a time.
mod records_of_page {
    use minicbor::decode::{self, Decoder};
    use minicbor::encode::{self, Encoder};

    pub fn encode<C, W: encode::Write>(
        records: &[Vec<u8>],
        to: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        to.array(records.len() as u64)?;
        records.iter().try_for_each(|record| to.bytes(record)?.ok())
    }

    /// Of a page that is too long it keeps only enough to show that.
    pub fn decode<C>(from: &mut Decoder, _: &mut C) -> Result<Vec<Vec<u8>>, decode::Error> {
        let mut records = Vec::new();
        for record in from.array_iter::<&minicbor::bytes::ByteSlice>()? {
            let record = record?;
            records.extend((records.len() as u64 <= super::PAGE_RECORDS).then(|| record.to_vec()));
        }
        Ok(records)
    }
}

impl Page {
    /// Whether it should be full, having this number, and is empty.
    pub fn is_lost(&self, number: u64) -> bool {
        number < self.newest && self.records.is_empty()
    }
}

/// Why an honest party's log may lack a query for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum Incomplete {
    /// Its disks have not taken its newest records.
    #[n(0)]
    Unwritten,
    /// It has started, or found a page lost, and has not yet read both other logs to the end since.
    #[n(1)]
    Restoring,
    /// Its store lacks the newest snapshot as well.
    #[n(2)]
    StoreAway,
}

impl std::fmt::Display for Incomplete {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(match self {
            Self::Unwritten => "it cannot write its newest records",
            Self::Restoring => "it has yet to compare its log with both others",
            Self::StoreAway => "its store lacks the newest snapshot too, as when it is not mounted",
        })
    }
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
