//! What a researcher can ask a party to keep: snapshots, and the results of detached queries. And what a steward
//! can decide about those.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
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
#[derive(Serialize, Deserialize)]
pub enum RetentionRequest {
    /// Store this record of mine, and give a [`trefoil_records::SignedVote`] for it.
    Vote(Box<Proposal>),
    /// Store these votes. It fails unless they make a certificate.
    Deliver(Box<Ballot>),
    /// Gives the [`LeaseTerms`] for the snapshot with this number.
    LeaseTerms(u64),
    /// Gives the [`RecordId`] of each of my leases on that number.
    OwnLeases(u64),
    /// Gives every [`crate::retention::Lease`].
    Leases,
    /// Run this query on without me.
    Detach(Ticket),
    /// Gives each of my [`StoredResult`] queries.
    StoredResult,
    /// Gives this one's [`Stage`].
    Look(Ticket),
    /// Gives its admission and its outcome.
    Fetch(Box<SignedTicket>),
    /// Gives the party's time, in seconds since 1970.
    Clock,
    /// For a steward: gives every result that is [`Waiting`].
    Waiting,
    /// For a steward: let the result with this [`Question::release_name`] be fetched. See [`sign_release`].
    ReleaseResult(String, Signature),
    /// For a steward: gives the name of every withdrawn study.
    Withdrawals,
    /// For another party: gives the [`Standing`] of the detached query with this label.
    Standing(Digest),
    /// Gives the number of each kept snapshot that cannot be read, and why.
    Unreadable,
    /// For another party: gives the time, and a digest of all records and votes.
    Summary,
    /// For another party: gives the next page of the [`Ballot`]s that would add to what it has.
    Ballots(Inventory),
    /// Have my result computed again, if this party lacks it. Gives whether the query now runs here.
    Recover(Ticket),
    /// From another party, which lacks the result with this name: compute it again.
    Recompute(String),
    /// From another party, which lacks the ticket with this name: gives its record, if there is a result.
    Record(String),
    /// Gives a time and the [`crate::tables::TableTerms`] for the table that my attached query has made.
    TableTerms(Ticket),
    /// Gives the tickets of my stored tables with this name and snapshot.
    Tables(String, u64),
}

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
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaseTerms {
    /// The snapshot, in full.
    pub snapshot: SnapshotName,
    /// By this party's clock, in seconds since 1970.
    pub time_s: u64,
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
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredResult {
    /// Its name.
    pub ticket: Ticket,
    /// Its text.
    pub sql: String,
    /// When it was detached, in seconds since 1970.
    pub since_s: u64,
    /// When it will be deleted.
    pub until_s: u64,
    /// How far it is.
    pub stage: Stage,
}

/// How far a detached query is at one party.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Stage {
    /// It runs, or waits its turn.
    Running(Progress),
    /// The party's shares are on its disk.
    Ready,
    /// There will be no result.
    Failed(Refusal),
    /// The party's shares are on its disk, and stay there until a steward releases them.
    Waiting,
}

/// A result that waits for a steward.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waiting {
    /// Who asked what.
    pub question: Question,
    /// When, in seconds since 1970.
    pub since_s: u64,
    /// Its padded size.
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The snapshot's number.
    pub snapshot: u64,
    /// The snapshot's digest, since a log that operators have cut back uses its numbers again. An earlier release
    /// noted none.
    pub digest: Option<Digest>,
    /// When the snapshot was made, in seconds since 1970.
    pub made_s: u64,
    /// Who asked for it.
    pub researcher: String,
    /// When the lease expires.
    pub until_s: u64,
    /// If not, some party has yet to vote for it, and it only saves the snapshot's files.
    pub is_granted: bool,
}
