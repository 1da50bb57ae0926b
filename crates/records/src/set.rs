//! The records that one party has, and the rules by which it takes more. Signatures are checked before they come here.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use trefoil_wire::{PARTIES, Party, PublicKey};

use crate::{Author, Body, Lease, Record, RecordId, State};

/// A key that has signed so many records can only end what its holder has.
pub const MAX_RECORDS_EACH: usize = 10_000;
/// The most inherited leases that are taken on one party's vote.
const MAX_CLAIMS: usize = 4096;

/// Whether a party has voted for a record, and with which key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Vote {
    /// It has not.
    #[default]
    Missing,
    /// With a key that it has retired, and that anybody may have by now.
    Retired,
    /// With a key that is not retired. It has two while it changes them.
    Present,
}

/// By party.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Votes(pub [Vote; PARTIES]);

impl Votes {
    /// Those of two copies together.
    pub fn with(self, other: Self) -> Self {
        Self(std::array::from_fn(|party| self.0[party].max(other.0[party])))
    }

    /// Whether these are news to a party that has the `known` ones, or lacks the record.
    pub fn add_to(self, known: Option<Self>) -> bool {
        known.is_none_or(|known| known.with(self) != known)
    }

    /// Whether `party` has voted.
    pub fn has(self, party: Party) -> bool {
        self.0[party] != Vote::Missing
    }

    /// Whether all three have.
    pub fn is_certificate(self) -> bool {
        !self.0.contains(&Vote::Missing)
    }

    fn present(self) -> Self {
        Self(self.0.map(|vote| if vote == Vote::Present { vote } else { Vote::Missing }))
    }

    /// Whether `judge` can be sure that an honest party has voted: itself, or one of two.
    pub fn convince(self, judge: Party) -> bool {
        let present = self.present();
        present.has(judge) || (0..PARTIES).all(|party| party == judge || present.has(party))
    }
}

/// What the key that has signed a proposal is worth now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AuthorKey {
    /// Nothing shows that it is the author's.
    Unproved,
    /// It was the author's, and has expired, or is revoked or no longer listed.
    Lapsed,
    /// The author could ask for a vote with it.
    InForce,
}

/// An author, one of their keys, and whether the records will be forgotten. So a key's thief takes no room from the next key.
type Account = (Author, Option<PublicKey>, bool);

/// One party's records, each with the votes that it has seen.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecordSet {
    pub(crate) party: Party,
    pub(crate) records: BTreeMap<RecordId, (Record, Votes)>,
    /// The records that use up each account's room.
    accounts: BTreeMap<Account, BTreeSet<RecordId>>,
    horizon_s: u64,
    max_claimed_snapshots: usize,
}

impl RecordSet {
    /// An empty set at `party`. Another party's inherited leases alone can save so many snapshots here.
    pub fn new(party: Party, max_claimed_snapshots: usize) -> Self {
        Self {
            party,
            records: BTreeMap::new(),
            accounts: BTreeMap::new(),
            horizon_s: 0,
            max_claimed_snapshots,
        }
    }

    /// Adds a record that a `key` has signed, or votes for it: from this party's own disks or vote, or as [`RecordSet::judge`] allows.
    pub fn insert(&mut self, id: RecordId, (record, key): (Record, Option<PublicKey>), votes: Votes) {
        if !record.is_inherited() {
            self.accounts.entry(account_of(&record, key)).or_default().insert(id);
        }
        let (_, known) = self.records.entry(id).or_insert((record, votes));
        *known = known.with(votes);
    }

    /// Drops the records that have an earlier [`Record::time_s`], and takes no more such. Returns their ids.
    pub fn forget_before(&mut self, horizon_s: u64) -> Vec<RecordId> {
        self.horizon_s = horizon_s;
        let old = self.records.extract_if(.., |_, (record, _)| is_before(record, horizon_s));
        let old = BTreeSet::from_iter(old.map(|(id, _)| id));
        if !old.is_empty() {
            self.accounts.values_mut().for_each(|ids| ids.retain(|id| !old.contains(id)));
        }
        Vec::from_iter(old)
    }

    /// The votes for a record, if it is here.
    pub fn votes(&self, id: RecordId) -> Option<Votes> {
        self.records.get(&id).map(|(_, votes)| *votes)
    }

    /// Those of the records whose ids come `after` this one, in order.
    pub fn inventory(&self, after: Option<RecordId>) -> impl Iterator<Item = (RecordId, Votes)> {
        self.records
            .range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
            .map(|(id, (_, votes))| (*id, *votes))
    }

    /// Whether a ballot that anybody shows is taken, and then with which votes.
    pub fn judge(
        &self,
        id: RecordId,
        (record, key): (&Record, Option<PublicKey>),
        shown: Votes,
        author_key: impl FnOnce() -> AuthorKey,
    ) -> Option<Votes> {
        if is_before(record, self.horizon_s) {
            return None;
        }
        let votes = shown.with(self.votes(id).unwrap_or_default());
        let is_convincing = votes.convince(self.party);
        if votes.is_certificate() && is_convincing {
            return Some(votes);
        }
        let votes = votes.present();
        let is_taken = match (record.is_inherited(), record.is_ending()) {
            _ if self.records.contains_key(&id) => true,
            (true, true) => is_convincing,
            (true, false) => is_convincing || self.has_room_for_claim(record, votes),
            (false, false) => votes.has(self.party) && author_key() != AuthorKey::Unproved,
            (false, true) => match author_key() {
                AuthorKey::InForce => is_convincing || self.has_room_for(record, key),
                AuthorKey::Lapsed => is_convincing,
                AuthorKey::Unproved => false,
            },
        };
        is_taken.then_some(votes)
    }

    /// Whether its author may add this record with this `key`.
    pub fn has_room_for(&self, record: &Record, key: Option<PublicKey>) -> bool {
        self.accounts.get(&account_of(record, key)).is_none_or(|ids| ids.len() < MAX_RECORDS_EACH)
            || State::of(self).is_reduced_by(record)
    }

    /// An inherited lease with one other party's vote saves files here, since the third may be denying it.
    fn has_room_for_claim(&self, claim: &Record, votes: Votes) -> bool {
        let Some(witness) = (0..PARTIES).find(|&party| votes.has(party)) else { return false };
        let number = |record: &Record| match record.body {
            Body::Keep { snapshot, .. } if record.is_inherited() => Some(snapshot.number),
            _ => None,
        };
        let numbers = |party| {
            self.records.values().filter(move |(_, votes)| votes.has(party)).filter_map(|(it, _)| number(it))
        };
        let claimed = BTreeSet::from_iter(numbers(witness).chain(number(claim)));
        let own = BTreeSet::from_iter(numbers(self.party));
        numbers(witness).count() < MAX_CLAIMS
            && claimed.difference(&own).count() <= self.max_claimed_snapshots
    }

    /// The records for which this party votes unasked: endings, what it voted for with an earlier key, and inherited
    /// leases that it has for as long itself, or that both others have unless it `has_seen_end` under the earlier release.
    pub fn owed_votes(&self, has_seen_end: impl Fn(&Lease) -> bool) -> Vec<RecordId> {
        let mut inherited = State::of(self).leases;
        inherited.retain(|lease| self.records[&lease.id].0.is_inherited());
        let mut longest = BTreeMap::new();
        for lease in &inherited {
            for party in (0..PARTIES).filter(|&party| self.records[&lease.id].1.has(party)) {
                let until_s = longest.entry((party, lease.snapshot, lease.researcher.clone())).or_default();
                *until_s = lease.until_s.max(*until_s);
            }
        }
        let is_backed_by = |lease: &Lease, party| {
            longest.get(&(party, lease.snapshot, lease.researcher.clone())) >= Some(&lease.until_s)
        };
        let is_backed = |lease: &&Lease| {
            let mut others = (0..PARTIES).filter(|&party| party != self.party);
            is_backed_by(lease, self.party)
                || !has_seen_end(lease) && others.all(|it| is_backed_by(lease, it))
        };
        let backed = BTreeSet::from_iter(inherited.iter().filter(is_backed).map(|lease| lease.id));
        let owed = self.records.iter().filter(|(id, (record, votes))| match votes.0[self.party] {
            Vote::Present => false,
            Vote::Retired => true,
            Vote::Missing => record.is_ending() || backed.contains(id),
        });
        owed.map(|(id, _)| *id).collect()
    }
}

fn account_of(record: &Record, key: Option<PublicKey>) -> Account {
    (record.author.clone(), key, record.time_s().is_some())
}

fn is_before(record: &Record, horizon_s: u64) -> bool {
    record.time_s().is_some_and(|time_s| time_s < horizon_s)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SnapshotName;

    fn id(number: usize) -> RecordId {
        RecordId(*blake3::hash(&number.to_le_bytes()).as_bytes())
    }

    fn by(name: &str, body: Body) -> Record {
        Record { author: Author::Researcher(name.into()), nonce: Some([0; 16]), body }
    }

    fn full_of(record: &Record) -> RecordSet {
        let mut set = RecordSet::new(0, 0);
        (0..MAX_RECORDS_EACH).for_each(|number| {
            set.insert(id(number), (record.clone(), None), Votes([Vote::Present; PARTIES]))
        });
        set
    }

    fn takes(set: &RecordSet, record: &Record) -> bool {
        set.judge(id(usize::MAX), (record, None), Votes::default(), || AuthorKey::InForce).is_some()
    }

    #[test]
    fn an_author_with_too_many_records_can_only_end_what_stands() {
        let snapshot = SnapshotName { number: 1, digest: None, made_s: 0 };
        let keep = by("ada", Body::Keep { snapshot, until_s: 1, replaces: vec![] });
        let (set, end) = (full_of(&keep), |lease| Body::EndLeases { snapshot: 1, leases: vec![id(lease)] });
        assert!(!set.has_room_for(&keep, None) && !takes(&set, &by("ada", end(MAX_RECORDS_EACH))));
        for record in
            [by("ada", end(0)), by("bob", end(0)), by("ada", Body::Discard { ticket: 1, time_s: 0 })]
        {
            assert!(takes(&set, &record));
        }
    }

    #[test]
    fn a_thief_takes_no_room_from_the_next_key() {
        let [stolen, next] = [(); 2].map(|()| Some(trefoil_wire::PrivateKey::generate().public()));
        for body in [Body::EndLeases { snapshot: 1, leases: vec![] }, Body::Discard { ticket: 1, time_s: 0 }]
        {
            let (mut set, record) = (RecordSet::new(0, 0), by("ada", body));
            (0..MAX_RECORDS_EACH)
                .for_each(|at| set.insert(id(at), (record.clone(), stolen), Votes::default()));
            assert_eq!([stolen, next].map(|key| set.has_room_for(&record, key)), [false, true]);
        }
    }

    #[test]
    fn a_discard_that_is_forgotten_frees_its_room_and_is_not_taken_again() {
        let discard = |time_s| by("ada", Body::Discard { ticket: 1, time_s });
        let mut set = full_of(&discard(5));
        assert!(set.forget_before(5).is_empty() && !takes(&set, &discard(6)));
        assert_eq!(set.forget_before(6).len(), MAX_RECORDS_EACH);
        assert!(takes(&set, &discard(6)) && !takes(&set, &discard(5)));
    }
}
