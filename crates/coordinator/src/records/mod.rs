//! One party's certified records: it votes, stores, and in `compare` takes what it lacks from the other two.
//!
//! The rules are in the crate `records`, and the argument in `crates/records/README.md`.

mod compare;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_node::CoordinatorConfig;
use trefoil_protocol::retention::is_in_force;
use trefoil_records::{
    Author, AuthorKey, Ballot, Body, MAX_RECORDS_EACH, Proposal, Record, RecordId, RecordSet, SignedVote,
    State, Vote,
};
use trefoil_store::catalog::{Catalog, Term};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Merge, Mirrored, StoreError};
use trefoil_wire::{Endpoint, Network, PrivateKey};

pub(crate) use self::compare::Peer;
use crate::audit::DAY_S;
use crate::clock::Clock;
use crate::legacy::Inheritance;

const PREFIX: &str = "certified/";
/// As many as an earlier release kept by default.
pub(crate) const MAX_CLAIMED_SNAPSHOTS: usize = 4;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct StoredBallot(Ballot);

impl Merge for StoredBallot {
    fn merge(&mut self, other: Self) {
        self.0.merge(other.0);
    }
}

fn record_of(stored: &Ballot) -> Result<Record, StoreError> {
    let why = || StoreError::Configuration("a later release has written records here; run that one".into());
    stored.proposal.record().ok_or_else(why)
}

/// A record counts from when it is in memory. So a full disk neither keeps a study alive nor lets a kept snapshot go.
pub struct Records {
    endpoint: Endpoint,
    key: PrivateKey,
    clock: Clock,
    max_lease_days: u32,
    inheritance: Inheritance,
    stored: Mirrored<StoredBallot>,
    known: Mutex<Known>,
    peers: compare::Peers,
}

struct Known {
    set: RecordSet,
    ballots: BTreeMap<RecordId, Ballot>,
    /// The ballots that have changed since they were last written.
    unstored: BTreeSet<RecordId>,
    /// These two follow from the set.
    state: Arc<State>,
    fingerprint: Digest,
}

/// A proposal whose author is asking for it with a key in force.
pub(crate) struct Authorized {
    proposal: Proposal,
    record: Record,
}

impl Authorized {
    pub fn record(&self) -> &Record {
        &self.record
    }
}

impl Records {
    /// Reads the catalog and the store, with what earlier releases have left there.
    pub(crate) async fn open(
        term: Arc<Term>,
        store: &str,
        endpoint: &Endpoint,
        own: &CoordinatorConfig,
        clock: Clock,
    ) -> Result<Arc<Self>, StoreError> {
        let max_claimed = own.retention.snapshots.unwrap_or(MAX_CLAIMED_SNAPSHOTS);
        let (set, (ballots, unstored, state, fingerprint)) =
            (RecordSet::new(endpoint.party(), max_claimed), Default::default());
        let records = Self {
            endpoint: endpoint.clone(),
            key: own.signing_key.clone(),
            inheritance: Inheritance::read(&term, store, clock.now_s()).await?,
            clock,
            max_lease_days: own.retention.snapshot_days,
            stored: Mirrored::open(term, store, PREFIX).await?,
            known: Mutex::new(Known { set, ballots, unstored, state, fingerprint }),
            peers: compare::Peers::default(),
        };
        records.load()?;
        records.store_all().await;
        Ok(Arc::new(records))
    }

    /// The facts by a party's catalog and store, read beside its coordinator.
    pub(crate) async fn stored_state(
        catalog: &dyn Catalog,
        store: &str,
        party: usize,
        network: &Network,
    ) -> Result<State, StoreError> {
        let mut set = RecordSet::new(party, MAX_CLAIMED_SNAPSHOTS);
        for StoredBallot(ballot) in Mirrored::peek(catalog, store, PREFIX).await?.into_values() {
            set.insert(
                ballot.proposal.id(),
                (record_of(&ballot)?, ballot.proposal.key()),
                ballot.votes(network),
            );
        }
        Ok(State::of(&set))
    }

    /// Whether this cell of a catalog has a record that is not yet due to be forgotten.
    pub(crate) fn is_lasting(key: &str, bytes: &[u8]) -> bool {
        let record = || trefoil_store::decode::<StoredBallot>(bytes)?.0.proposal.record();
        key.starts_with(PREFIX)
            && record().is_some_and(|it| it.time_s().is_none_or(|time_s| time_s > crate::audit::now_s()))
    }

    fn load(&self) -> Result<(), StoreError> {
        let known = &mut *self.known.lock();
        for StoredBallot(ballot) in self.stored.all().into_values() {
            self.insert(known, record_of(&ballot)?, ballot);
        }
        for (record, is_own) in &self.inheritance.records {
            let proposal = Proposal::unsigned(record);
            let votes = Vec::from_iter(is_own.then(|| self.sign(proposal.id())));
            if let Some(record) = proposal.record() {
                self.insert(known, record, Ballot::new(proposal, votes));
            }
        }
        self.settle(known);
        Ok(())
    }

    /// The facts that stand here. Until [`Records::await_caught_up`] has returned, they may be an old disk's.
    pub(crate) fn state(&self) -> Arc<State> {
        self.known.lock().state.clone()
    }

    /// Checks that `author`, who is at the other end of a connection, may ask for a vote on this.
    pub(crate) fn authorize(&self, author: &Author, proposal: Proposal) -> Result<Authorized, Failure> {
        let unknown =
            || Failure::Refused("the request is too long, malformed, or from a later release".into());
        let record = proposal.record().ok_or_else(unknown)?;
        if record.author != *author || self.author_key(&proposal, &record) != AuthorKey::InForce {
            let why = "the request lacks the signature of a key that two parties have certified";
            return Err(Failure::Refused(why.into()));
        }
        Ok(Authorized { proposal, record })
    }

    /// Votes, if that is within the limits which `check` knows of. The vote is in catalog and store when it is returned.
    pub(crate) async fn vote(
        &self,
        Authorized { proposal, record }: Authorized,
        check: impl FnOnce(&State) -> Result<(), Failure>,
    ) -> Result<SignedVote, Failure> {
        let id = proposal.id();
        let vote = self.sign(id);
        {
            let known = &mut *self.known.lock();
            if !known.set.votes(id).is_some_and(|votes| votes.has(self.endpoint.party())) {
                if !known.set.has_room_for(&record, proposal.key()) {
                    let why =
                        format!("your key has made {MAX_RECORDS_EACH} such requests, which is the most");
                    return Err(Failure::Refused(why));
                }
                check(&known.state)?;
                self.insert(known, record, Ballot::new(proposal, vec![vote.clone()]));
                self.settle(known);
            }
        }
        self.store(id).await?;
        Ok(vote)
    }

    /// Takes the votes that a client has gathered. After `Ok` their certificate is in catalog and store.
    pub(crate) async fn deliver(&self, ballot: Ballot) -> Result<(), Failure> {
        let id = ballot.proposal.id();
        self.take(vec![ballot]);
        self.store(id).await?;
        match self.known.lock().set.votes(id) {
            Some(votes) if votes.is_certificate() => Ok(()),
            _ => Err(Failure::Unavailable("another party's vote is missing or false".into())),
        }
    }

    /// Takes as much as the rules allow of what anybody shows.
    fn take(&self, ballots: Vec<Ballot>) {
        let (network, judges_keys) = (self.endpoint.network(), self.peers.have_told_revocations());
        let ballots = Vec::from_iter(ballots.into_iter().map(|ballot| ballot.verified(network)));
        let known = &mut *self.known.lock();
        let mut has_changed = false;
        for ballot in ballots {
            let (proposal, id, shown) = (&ballot.proposal, ballot.proposal.id(), ballot.votes(network));
            let Some(record) = proposal.record() else { continue };
            if self.claims_too_long(&record) && shown.0[self.endpoint.party()] != Vote::Present {
                continue;
            }
            let author_key = || match self.author_key(proposal, &record) {
                AuthorKey::InForce if !judges_keys => AuthorKey::Lapsed,
                worth => worth,
            };
            let taken = known.set.judge(id, (&record, proposal.key()), shown, author_key);
            if let Some(votes) = taken.filter(|votes| votes.add_to(known.set.votes(id))) {
                self.insert(known, record, ballot.limited_to(votes, network));
                has_changed = true;
            }
        }
        if has_changed {
            self.settle(known);
        }
    }

    /// Nobody can release a lease that a party has made up under a false name, so it must run out. A day is for the clocks.
    fn claims_too_long(&self, record: &Record) -> bool {
        let latest_s = self.latest_time_s().saturating_add((u64::from(self.max_lease_days) + 1) * DAY_S);
        record.is_inherited() && matches!(record.body, Body::Keep { until_s, .. } if until_s > latest_s)
    }

    fn author_key(&self, proposal: &Proposal, Record { author, .. }: &Record) -> AuthorKey {
        let (endpoint, network, role) = (&self.endpoint, self.endpoint.network(), author.role());
        let signer =
            proposal.verify_authorship().filter(|it| network.certifies(&it.certificates, &role, it.key));
        let Some(signer) = signer else { return AuthorKey::Unproved };
        let is_listed = match author {
            Author::Steward(name) => {
                network.policy.rules().is_some_and(|it| it.has_steward(name, signer.key))
            }
            _ => true,
        };
        let counts = is_listed
            && !endpoint.revocations().is_revoked(endpoint.party(), &signer.key)
            && is_in_force(&signer.certificates, &role, signer.key, endpoint, self.clock.now_s());
        if counts { AuthorKey::InForce } else { AuthorKey::Lapsed }
    }

    fn sign(&self, id: RecordId) -> SignedVote {
        SignedVote::new(id, self.endpoint.party(), &self.key)
    }

    /// [`Records::settle`] must follow.
    fn insert(&self, known: &mut Known, record: Record, ballot: Ballot) {
        let id = ballot.proposal.id();
        known.set.insert(id, (record, ballot.proposal.key()), ballot.votes(self.endpoint.network()));
        known.ballots.entry(id).or_insert_with(|| ballot.clone()).merge(ballot);
        known.unstored.insert(id);
    }

    /// Casts the votes that this party owes, and works the state out again.
    fn settle(&self, known: &mut Known) {
        for id in known.set.owed_votes(|lease| self.inheritance.has_seen_end(lease)) {
            let proposal = known.ballots[&id].proposal.clone();
            let record = proposal.record().expect("it was read when it came");
            self.insert(known, record, Ballot::new(proposal, vec![self.sign(id)]));
        }
        known.state = Arc::new(State::of(&known.set));
        known.fingerprint = Digest::of("trefoil set of records", &Vec::from_iter(known.set.inventory(None)));
    }

    async fn store(&self, id: RecordId) -> Result<(), StoreError> {
        let Some(ballot) = self.known.lock().ballots.get(&id).cloned() else { return Ok(()) };
        self.stored.put(&id.to_string(), StoredBallot(ballot.clone())).await?;
        let mut known = self.known.lock();
        if known.ballots.get(&id) == Some(&ballot) {
            known.unstored.remove(&id);
        }
        Ok(())
    }

    /// What cannot be written now is tried again after the next comparison.
    async fn store_all(&self) {
        let unstored = self.known.lock().unstored.clone();
        for id in unstored {
            if let Err(error) = self.store(id).await {
                return tracing::warn!(%error, "cannot store a certified record");
            }
        }
    }

    /// Forgets the discards that are older than this by all three clocks.
    pub(crate) async fn forget_discards(&self, age_s: u64) -> Result<(), StoreError> {
        let forgotten = {
            let known = &mut *self.known.lock();
            let forgotten = known.set.forget_before(self.unanimous_time_s().saturating_sub(age_s));
            for id in &forgotten {
                known.ballots.remove(id);
                known.unstored.remove(id);
            }
            self.settle(known);
            forgotten
        };
        for id in forgotten {
            self.stored.remove(&id.to_string()).await?;
        }
        Ok(())
    }

    /// Writes again what the catalog or the store has lost, and reads what a store that was mounted late has brought.
    pub(crate) async fn mend(&self) -> Result<(), StoreError> {
        let mended = self.stored.mend().await;
        self.load().and(mended)
    }
}
