//! What a researcher can ask a party to keep: snapshots, and the results of detached queries. And what a steward
//! can decide about those.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trefoil_records::{Ballot, Proposal, RecordId, SnapshotName, Votes};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, encode};
use trefoil_wire::{Endpoint, PARTIES, Profile, PublicKey, Role, Signature};

use crate::audit::Question;
use crate::query::{Progress, Refusal, Request};

/// Signed with a ticket. An earlier release signed a discard with 1.
const FOR_A_FETCH: u8 = 0;
const TICKET_DIGITS: usize = 12;
const TICKET_CONTEXT: &str = "trefoil use of a ticket";
const RELEASE_CONTEXT: &str = "trefoil release of a result";

/// Names a detached query among those of its researcher. It is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub u64);

impl Request {
    /// The beginning of the nonce.
    pub fn ticket(&self) -> Ticket {
        Ticket(self.nonce.0[..TICKET_DIGITS / 2].iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte)))
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:0TICKET_DIGITS$x}", self.0)
    }
}

impl FromStr for Ticket {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == TICKET_DIGITS);
        number.map(Self).ok_or_else(|| format!("a ticket is {TICKET_DIGITS} hexadecimal digits"))
    }
}

/// A call on [`trefoil_wire::Service::Keep`]. Each may be repeated. Who asks is known from the certificate.
#[derive(Serialize, Deserialize, Encode, Decode)]
#[serde(remote = "Self")]
#[cbor(map)]
pub enum RetentionRequest {
    /// Store this record of mine, and give a [`trefoil_records::SignedVote`] for it.
    #[n(0)]
    Vote(#[n(0)] Box<Proposal>),
    /// Store these votes. It fails unless they make a certificate.
    #[n(1)]
    Deliver(#[n(0)] Box<Ballot>),
    /// Gives the [`LeaseTerms`] for the snapshot with this number.
    #[n(2)]
    LeaseTerms(#[n(0)] u64),
    /// Gives the [`RecordId`] of each of my leases on that number, but for those of saved tables.
    #[n(3)]
    OwnLeases(#[n(0)] u64),
    /// Gives every [`crate::retention::Lease`] but those of saved tables, on which no other claim may count.
    #[n(4)]
    Leases,
    /// Gives those too.
    #[n(30)]
    LeasesWithTables,
    /// Run this query on without me.
    #[n(5)]
    Detach(#[n(0)] Ticket),
    /// Gives each of my [`StoredResult`] queries.
    #[n(6)]
    StoredResult,
    /// Gives this one's [`Stage`].
    #[n(7)]
    Look(#[n(0)] Ticket),
    /// Gives its admission and its outcome.
    #[n(8)]
    Fetch(#[n(0)] Box<SignedTicket>),
    /// Gives the party's time, in seconds since 1970.
    #[n(9)]
    Clock,
    /// For a steward: gives every result that is [`Waiting`].
    #[n(10)]
    Waiting,
    /// For a steward: let the result with this [`Question::release_name`] be fetched. See [`sign_release`].
    #[n(11)]
    ReleaseResult(#[n(0)] String, #[n(1)] Signature),
    /// For a steward: gives the name of every withdrawn study.
    #[n(12)]
    Withdrawals,
    /// For another party: gives the [`Standing`] of the detached query with this label.
    #[n(13)]
    Standing(#[n(0)] Digest),
    /// Gives the number of each kept snapshot that cannot be read, and why.
    #[n(14)]
    Unreadable,
    /// For another party: gives the time, and a digest of all records and votes.
    #[n(15)]
    Summary,
    /// For another party: gives the next page of the [`Ballot`]s that would add to what it has.
    #[n(16)]
    Ballots(#[n(0)] Inventory),
    /// Have my result computed again, if this party lacks it. Gives whether the query now runs here.
    #[n(17)]
    Recover(#[n(0)] Ticket),
    /// From another party, which lacks the result with this name: compute it again. Gives the place of any saved table
    /// that must be stored first.
    #[n(18)]
    Recompute(#[n(0)] String),
    /// From another party, which lacks the ticket with this name: gives its record, unless the query has failed.
    #[n(19)]
    Record(#[n(0)] String),
    /// Gives the numbers under which I have leases on that snapshot: its first, and those of its revisions.
    #[n(20)]
    LeasedAs(#[n(0)] u64),
    /// Gives each [`TableLease`] of mine that has not expired.
    #[n(21)]
    TableLeases,
    /// Gives the [`Identity`] of the snapshot with this number, if the log has one.
    #[n(22)]
    Identify(#[n(0)] u64),
    /// For another party: gives the name of each ticket that it could take by [`RetentionRequest::Record`].
    #[n(23)]
    TicketNames,
    /// Gives the [`Prerequisites`] for computing my result again, if that could be done.
    #[n(24)]
    Prerequisites(#[n(0)] Ticket),
    /// For another party: gives a signature on the share that both hold of the result with this name and lineage.
    #[n(25)]
    Receipt(#[n(0)] String, #[n(1)] Digest),
    /// For another party: gives the share that both have held of the result with this name.
    #[n(26)]
    Lend(#[n(0)] String),
    /// Gives a time and the [`crate::tables::TableTerms`] for the table that my attached query has made.
    #[n(40)]
    TableTerms(#[n(0)] Ticket),
    /// Gives the tickets of my stored tables with this name and snapshot.
    #[n(41)]
    Tables(#[n(0)] String, #[n(1)] u64),
    /// Gives the planner's name for each of my tables and extracts that a query on this snapshot can read, as a [`Digest`].
    #[n(42)]
    ReadableTables(#[n(0)] u64),
    /// For another party: gives the lineage of this one's disks, unless it has yet to catch up after a restore.
    #[n(50)]
    Lineage,
    /// For another party: gives whether the query with this label has room for its plan and its result.
    #[n(51)]
    HasRoom(#[n(0)] Digest),
    /// For a steward: gives the [`Digest`] that names each restore which I have yet to answer.
    #[n(80)]
    Restores,
    /// For a steward: I have withdrawn again every study whose withdrawal these restores may have lost.
    #[n(81)]
    AnswerRestores(#[n(0)] Vec<Digest>),
}

trefoil_wire::message!(from_client RetentionRequest);

/// A researcher's request to fetch a result. One party can pass it on to two whose audit logs have lost it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedTicket {
    /// Which.
    pub ticket: Ticket,
    key: PublicKey,
    signature: Signature,
    certificates: [String; PARTIES],
}

impl SignedTicket {
    /// Signs as the holder of `profile`.
    pub fn new(profile: &Profile, ticket: Ticket) -> Self {
        let signature = profile.key.sign(TICKET_CONTEXT, &encode(&(&profile.role, FOR_A_FETCH, ticket)));
        Self { ticket, key: profile.key.public(), signature, certificates: profile.certificates.clone() }
    }

    /// Whether it is signed for this, with a key that an honest party has certified for the researcher, and that is not
    /// revoked.
    pub fn holds(&self, researcher: &str, endpoint: &Endpoint) -> bool {
        let role = Role::Researcher(researcher.to_owned());
        self.key.verifies(TICKET_CONTEXT, &encode(&(&role, FOR_A_FETCH, self.ticket)), &self.signature)
            && endpoint.network().certifies(&self.certificates, &role, self.key)
            && !endpoint.revocations().is_revoked(endpoint.party(), &self.key)
    }

    /// Whether it counts for this query when another party shows it. No handshake has then checked the key, so it must be
    /// the one that asked, or be in force.
    pub fn is_for(&self, question: &Question, endpoint: &Endpoint, now_s: u64) -> bool {
        let role = Role::Researcher(question.researcher.clone());
        self.ticket == question.request.ticket()
            && self.holds(&question.researcher, endpoint)
            && (self.key == question.key || is_in_force(&self.certificates, &role, self.key, endpoint, now_s))
    }
}

/// Whether two parties have certified a key until `time_s` at least, and have not revoked it.
pub fn is_in_force(
    certificates: &[String; PARTIES],
    role: &Role,
    key: PublicKey,
    endpoint: &Endpoint,
    time_s: u64,
) -> bool {
    let standing = std::array::from_fn(|party| {
        if endpoint.revocations().is_revoked(party, &key) {
            String::new()
        } else {
            certificates[party].clone()
        }
    });
    endpoint.network().certifies_at(&standing, role, key, time_s)
}

/// The records that a party has, in one range of ids.
#[derive(Serialize, Deserialize)]
pub struct Inventory {
    /// The last id of the range before.
    pub after: Option<RecordId>,
    /// The last of this one, unless it runs to the end.
    pub last: Option<RecordId>,
    /// The votes that it has for each.
    pub votes: BTreeMap<RecordId, Votes>,
}

/// What a researcher needs from the parties to propose a lease.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct LeaseTerms {
    /// The snapshot, in full.
    #[n(0)]
    pub snapshot: SnapshotName,
    /// By this party's clock, in seconds since 1970.
    #[n(1)]
    pub time_s: u64,
    /// The longest term that this party grants.
    #[n(2)]
    pub most_days: Option<u32>,
}

/// Which snapshot a number stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Identity {
    /// That of its entry in the log.
    #[n(0)]
    pub digest: Digest,
    /// The number of its latest revision, or else its own.
    #[n(1)]
    pub present_number: u64,
    /// Whether the researcher who asks has ever had a lease on this very snapshot.
    #[n(2)]
    pub was_leased: bool,
    /// Whether patients or batches have left it, so that it is never read under this number again.
    #[n(3)]
    pub is_erased: Option<bool>,
}

/// A lease for saved tables, as its researcher is told of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct TableLease {
    /// Its record.
    #[n(0)]
    pub id: RecordId,
    /// The number that it was signed for.
    #[n(1)]
    pub number: u64,
    /// Whether this party has its certificate.
    #[n(2)]
    pub is_granted: bool,
}

/// What a researcher needs to have the saved tables of a detached query stored again.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Prerequisites {
    /// The query's text.
    #[n(0)]
    pub sql: String,
    /// The number of its snapshot.
    #[n(1)]
    pub snapshot: u64,
    /// The place in the text of a table whose shares this party lacks.
    #[n(2)]
    pub missing_table: Option<usize>,
    /// Whether it has its shares of the result, and so needs no table for its own sake.
    #[n(3)]
    pub has_result: bool,
}

/// What a party tells the others of a detached query. The default is that of one which it does not have.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    /// Of the outcomes whose shares it has stored, oldest first.
    pub lineages: Vec<Digest>,
    /// Whether it may yet store more.
    pub is_running: bool,
    /// Whether the ticket has time left, by its clock.
    pub is_current: bool,
}

/// The encoding of what a retention request gives.
pub type RetentionReply = Result<Bytes, Failure>;

/// A detached query, as one party has it.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct StoredResult {
    /// Its name.
    #[n(0)]
    pub ticket: Ticket,
    /// Its text.
    #[n(1)]
    pub sql: String,
    /// When it was detached, in seconds since 1970.
    #[n(2)]
    pub since_s: u64,
    /// When it will be deleted.
    #[n(3)]
    pub until_s: u64,
    /// How far it is.
    #[n(4)]
    pub stage: Stage,
}

/// How far a detached query is at one party.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum Stage {
    /// It runs, or waits its turn.
    #[n(0)]
    Running(#[n(0)] Progress),
    /// The party's shares are on its disk.
    #[n(1)]
    Ready,
    /// There will be no result.
    #[n(2)]
    Failed(#[n(0)] Refusal),
    /// The party's shares are on its disk, and stay there until a steward releases them.
    #[n(3)]
    Waiting,
}

/// A result that waits for a steward.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Waiting {
    /// Who asked what.
    #[n(0)]
    pub question: Question,
    /// When, in seconds since 1970.
    #[n(1)]
    pub since_s: u64,
    /// Its padded size.
    #[n(2)]
    pub output_bits: u64,
}

impl Question {
    /// What a steward releases its result by. It covers the text, so no other can be put in its place after review.
    pub fn release_name(&self) -> String {
        let digest = Digest::of("trefoil release", &(&self.researcher, &self.request, self.snapshot));
        digest.0[..20].iter().map(|byte| format!("{byte:02x}")).collect()
    }
}

/// A steward's signature on a [`Question::release_name`]. With it, one party's word on who released a result is enough.
pub fn sign_release(release_name: &str, profile: &Profile) -> Signature {
    profile.key.sign(RELEASE_CONTEXT, release_name.as_bytes())
}

/// Whether [`sign_release`] has made this signature with this key.
pub fn is_release_signed(release_name: &str, key: PublicKey, signature: &Signature) -> bool {
    key.verifies(RELEASE_CONTEXT, release_name.as_bytes(), signature)
}

/// One researcher's lease on one snapshot. It is public.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Lease {
    /// The snapshot's number, or that of its latest revision.
    #[n(0)]
    pub snapshot: u64,
    /// The snapshot's digest, since a log that operators have cut back uses its numbers again. An earlier release
    /// noted none.
    #[n(1)]
    pub digest: Option<Digest>,
    /// When the snapshot was made, in seconds since 1970.
    #[n(2)]
    pub made_s: u64,
    /// Who asked for it.
    #[n(3)]
    pub researcher: String,
    /// When the lease expires.
    #[n(4)]
    pub until_s: u64,
    /// If not, some party has yet to vote for it, and it only saves the snapshot's files.
    #[n(5)]
    pub is_granted: bool,
    /// Whether saved tables have it, rather than `snapshots keep`.
    #[n(6)]
    pub is_for_tables: Option<bool>,
}
