//! A record with its signatures, as it is sent and stored.

use serde::{Deserialize, Serialize};
use trefoil_wire::{Network, PARTIES, Party, PrivateKey, Profile, PublicKey, Signature};

use crate::{Record, RecordId, Vote, Votes};

const AUTHOR_CONTEXT: &str = "trefoil author of a record";
const ID_CONTEXT: &str = "trefoil record";
const VOTE_CONTEXT: &str = "trefoil vote for a record";

/// A record's bytes, as its author sent them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proposal {
    bytes: Vec<u8>,
    authorship: Option<Authorship>,
}

/// An author's signature, and what says whose the key is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Authorship {
    /// The author's.
    pub key: PublicKey,
    /// As in the author's profile.
    pub certificates: [String; PARTIES],
    signature: Signature,
}

impl Proposal {
    /// Signs as the holder of `profile`.
    pub fn new(record: &Record, profile: &Profile) -> Self {
        let (bytes, certificates) = (record.to_bytes(), profile.certificates.clone());
        let signature = profile.key.sign(AUTHOR_CONTEXT, &signed_by_author(&bytes, &certificates));
        let key = profile.key.public();
        Self { bytes, authorship: Some(Authorship { key, certificates, signature }) }
    }

    /// For an inherited record. Parties that inherit the same fact give it the same id.
    pub fn unsigned(record: &Record) -> Self {
        Self { bytes: record.to_bytes(), authorship: None }
    }

    /// What the parties vote for.
    pub fn id(&self) -> RecordId {
        RecordId(blake3::derive_key(
            ID_CONTEXT,
            &postcard::to_stdvec(self).expect("plain data always encodes"),
        ))
    }

    /// What it says, unless it is malformed or has a field that this release does not know.
    pub fn record(&self) -> Option<Record> {
        Record::from_bytes(&self.bytes).filter(|record| record.is_inherited() == self.authorship.is_none())
    }

    /// The key that it names as its author's. [`Proposal::verify_authorship`] says whether that has signed.
    pub fn key(&self) -> Option<PublicKey> {
        self.authorship.as_ref().map(|it| it.key)
    }

    /// The key that has signed it, if one has. Its certificates are not checked here.
    pub fn verify_authorship(&self) -> Option<&Authorship> {
        self.authorship.as_ref().filter(|it| {
            it.key.verifies(AUTHOR_CONTEXT, &signed_by_author(&self.bytes, &it.certificates), &it.signature)
        })
    }
}

/// The certificates are part of the id. If they were not signed, anybody could make new records of an old one.
fn signed_by_author(bytes: &[u8], certificates: &[String; PARTIES]) -> Vec<u8> {
    postcard::to_stdvec(&(bytes, certificates)).expect("plain data always encodes")
}

/// A party's signature on a [`RecordId`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedVote {
    party: Party,
    key: PublicKey,
    signature: Signature,
}

impl SignedVote {
    /// Signs as `party`.
    pub fn new(id: RecordId, party: Party, key: &PrivateKey) -> Self {
        Self { party, key: key.public(), signature: key.sign(VOTE_CONTEXT, &id.0) }
    }

    pub(crate) fn weight(&self, network: &Network) -> Vote {
        let keys = &network.signing_keys()[self.party].0;
        if keys.iter().any(|it| it.key == self.key && it.last_snapshot.is_none()) {
            Vote::Present
        } else {
            Vote::Retired
        }
    }
}

/// Some parties' votes for one record.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SignedVotes(pub Vec<SignedVote>);

impl SignedVotes {
    /// Those that are true votes for `id`. At most one signature is checked for each key in the network file.
    pub fn verified(&self, id: RecordId, network: &Network) -> Self {
        let mut votes = Vec::new();
        for (party, keys) in network.signing_keys().into_iter().enumerate() {
            let claimed = |key| self.0.iter().find(|vote| (vote.party, vote.key) == (party, key));
            let claimed = keys.0.iter().filter_map(|listed| claimed(listed.key));
            votes.extend(claimed.filter(|it| it.key.verifies(VOTE_CONTEXT, &id.0, &it.signature)).cloned());
        }
        Self(votes)
    }

    /// Who has voted, if these were [`SignedVotes::verified`] when they came.
    pub fn count(&self, network: &Network) -> Votes {
        let of = |party| self.0.iter().filter(move |it| it.party == party).map(|it| it.weight(network));
        Votes(std::array::from_fn(|party| of(party).max().unwrap_or_default()))
    }

    pub(crate) fn has(&self, party: Party) -> bool {
        self.0.iter().any(|vote| vote.party == party)
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort_by_cached_key(|vote| (vote.party, vote.key, vote.signature.to_string()));
        self.0.dedup_by_key(|vote| (vote.party, vote.key));
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// A proposal and some votes for it. With all three parties' it is a certificate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ballot {
    /// What is voted on.
    pub proposal: Proposal,
    votes: SignedVotes,
}

impl Ballot {
    /// The votes are not checked.
    pub fn new(proposal: Proposal, votes: Vec<SignedVote>) -> Self {
        Self { proposal, votes: SignedVotes(votes) }
    }

    /// Leaves only the true votes.
    pub fn verified(self, network: &Network) -> Self {
        Self { votes: self.votes.verified(self.proposal.id(), network), ..self }
    }

    /// Who has voted, by a ballot that was [`Ballot::verified`] when it came.
    pub fn votes(&self, network: &Network) -> Votes {
        self.votes.count(network)
    }

    /// Leaves only the signatures that `votes` counts.
    pub fn limited_to(mut self, votes: Votes, network: &Network) -> Self {
        self.votes.0.retain(|vote| vote.weight(network) == votes.0[vote.party]);
        self
    }

    /// Adds the votes of another copy.
    pub fn merge(&mut self, other: Self) {
        self.votes.merge(other.votes);
    }
}
