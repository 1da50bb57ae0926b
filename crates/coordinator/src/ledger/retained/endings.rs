//! What shows that a hold has ended. That a party lacks a hold does not: it may have lost it, or the request may be on
//! its way there. The evidence is the researcher's signed release, or both other parties' note of the ending.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trefoil_protocol::retention::{Lease, SignedLeaseChange};
use trefoil_store::Versioned;
use trefoil_store::upload::Failure;

use super::disputed::Claim;
use super::{Holdings, Ledger, MAX_SIGNED, name_of};

/// A lease that has been asked for more often than this is not undone.
pub(super) const MAX_KEEPS: usize = 16;
/// For each researcher. Earlier releases are proved by their signatures.
const MAX_ENDINGS: usize = 8;

/// What a party has seen of one researcher's requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Requests {
    /// For each lease, by its snapshot: the stamps of the requests that it was granted to, less those undone.
    keeps: BTreeMap<u64, BTreeSet<u64>>,
    /// Each with its snapshot, oldest first.
    endings: Vec<(u64, Ending)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Ending {
    /// A lease that stood before this stamp was released.
    Released(u64),
    /// The request with this stamp was taken back, which says nothing of any other.
    Undone(u64),
}

impl Holdings {
    fn requests_of(&mut self, researcher: &str) -> &mut Requests {
        self.requests.entry(researcher.to_owned()).or_default()
    }

    fn endings_of(&self, researcher: &str, number: u64) -> impl Iterator<Item = Ending> {
        let endings = self.requests.get(researcher).into_iter().flat_map(|requests| &requests.endings);
        endings.filter(move |(snapshot, _)| *snapshot == number).map(|(_, ending)| *ending)
    }

    /// The stamp of the last release that is known to have ended such a lease here.
    pub(super) fn released(&self, researcher: &str, number: u64) -> Option<u64> {
        let stamp = |ending| if let Ending::Released(stamp) = ending { Some(stamp) } else { None };
        self.endings_of(researcher, number).filter_map(stamp).max()
    }

    fn note_ending(&mut self, researcher: &str, number: u64, ending: Ending) {
        let endings = &mut self.requests_of(researcher).endings;
        endings.retain(|known| *known != (number, ending));
        endings.push((number, ending));
        endings.drain(..endings.len().saturating_sub(MAX_ENDINGS));
    }

    /// To be called before a release with this stamp takes a lease away, if there is one.
    pub(super) fn note_release(&mut self, researcher: &str, number: u64, stamp: u64) {
        let lease = self.leases.iter().find(|lease| name_of(lease) == (number, researcher.to_owned()));
        if let Some(granted) = lease.map(|lease| self.granted(lease)) {
            self.note_ending(researcher, number, Ending::Released(stamp.max(granted.saturating_add(1))));
        }
    }

    pub(super) fn has_room_for_an_ending(&self, researcher: &str) -> bool {
        self.requests.get(researcher).is_none_or(|it| it.endings.len() < MAX_ENDINGS)
    }

    /// Notes a release again that this party has forgotten.
    pub(super) fn recall_release(&mut self, researcher: &str, number: u64, stamp: u64) {
        if self.released(researcher, number) < Some(stamp) {
            self.note_ending(researcher, number, Ending::Released(stamp));
            self.advance(researcher, 0);
        }
    }

    /// Whether a lease that stood at the stamp `granted` is known here to have been released.
    pub(super) fn has_seen_release(&self, lease: &Lease, granted: u64) -> bool {
        self.released(&lease.researcher, lease.snapshot) > Some(granted)
    }

    pub(super) fn has_seen_end(&self, Claim { lease, granted, keep }: &Claim) -> bool {
        self.has_seen_release(lease, *granted)
            || self.endings_of(&lease.researcher, lease.snapshot).any(|it| it == Ending::Undone(*keep))
    }

    pub(super) fn claim_to(&self, lease: &Lease) -> Claim {
        let keeps = self.requests.get(&lease.researcher).and_then(|it| it.keeps.get(&lease.snapshot));
        let granted = self.granted(lease);
        Claim {
            lease: lease.clone(),
            granted,
            keep: keeps.and_then(|it| it.last().copied()).unwrap_or(granted),
        }
    }

    /// To be called before the request with this stamp is granted.
    pub(super) fn note_keep(&mut self, researcher: &str, number: u64, stamp: u64) {
        let is_new = !self.names_in_force().contains(&(number, researcher.to_owned()));
        let keeps = &mut self.requests_of(researcher).keeps;
        if is_new {
            keeps.insert(number, BTreeSet::new());
        }
        keeps.entry(number).and_modify(|stamps| _ = stamps.insert(stamp));
    }

    /// Whether this party has itself granted the lease to the request with this stamp.
    pub(super) fn was_asked(&self, lease: &Lease, stamp: u64) -> bool {
        let keeps = self.requests.get(&lease.researcher).and_then(|it| it.keeps.get(&lease.snapshot));
        keeps.is_some_and(|stamps| stamps.contains(&stamp))
    }

    /// Takes back the request with the stamp `keep`, and the lease if it was granted to no other.
    pub(super) fn undo(&mut self, researcher: &str, number: u64, keep: u64, stamp: u64) {
        self.note_ending(researcher, number, Ending::Undone(keep));
        let keeps = &mut self.requests_of(researcher).keeps;
        keeps.entry(number).and_modify(|stamps| _ = stamps.remove(&keep));
        if keeps.get(&number).is_some_and(BTreeSet::is_empty) {
            self.clear(researcher, number, stamp);
        } else {
            self.advance(researcher, stamp);
        }
    }

    /// Forgets the requests for leases that have ended. One that has come from the other parties has none here yet.
    pub(super) fn track_keeps(&mut self, before: &Holdings) {
        let names = self.names_in_force();
        for (researcher, Requests { keeps, .. }) in &mut self.requests {
            keeps
                .retain(|&number, it| names.contains(&(number, researcher.clone())) && it.len() <= MAX_KEEPS);
        }
        for (number, researcher) in names.difference(&before.names_in_force()) {
            self.requests_of(researcher).keeps.entry(*number).or_default();
        }
    }

    /// Whether both `others` have seen this very lease end. If it was released, this party notes that too.
    pub(super) fn take_ending(&mut self, lease: &Lease, others: [&Holdings; 2]) -> bool {
        let (number, researcher) = name_of(lease);
        let released = others.map(|other| other.released(&researcher, number)).into_iter().min().flatten();
        if let Some(stamp) = released.filter(|&stamp| stamp > self.granted(lease)) {
            self.note_release(&researcher, number, stamp);
            return true;
        }
        let is_undone = |&keep: &u64| {
            others
                .iter()
                .all(|other| other.endings_of(&researcher, number).any(|it| it == Ending::Undone(keep)))
        };
        let keeps = self.requests.get(&researcher).and_then(|requests| requests.keeps.get(&number));
        // One that has come from the other parties stands at the stamp of its request.
        keeps.is_some_and(|it| {
            if it.is_empty() { is_undone(&self.granted(lease)) } else { it.iter().all(is_undone) }
        })
    }
}

/// What a party has of one researcher's, so that it is sent the releases that it lacks.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Known {
    /// The snapshots of their leases. Releases of these come first.
    pub(super) held: BTreeSet<u64>,
    /// By snapshot, the stamp of the release that it keeps.
    releases: BTreeMap<u64, u64>,
}

/// The last release that ended a researcher's lease on a snapshot has a record of its own, for good: a backup of any age
/// may bring the lease back.
impl Ledger {
    fn releases_of(&self, researcher: &str) -> impl Iterator<Item = SignedLeaseChange> {
        let records = self.retained.released.starting_with(&format!("{researcher}/")).into_iter();
        records.map(|record| record.value).filter(move |signed| signed.change.researcher == researcher)
    }

    /// The stamp of the last release of such a lease whose signature is here, or 0.
    pub(super) fn last_signed_release(&self, Lease { researcher, snapshot, .. }: &Lease) -> u64 {
        let for_good = self.retained.released.get(&format!("{researcher}/{snapshot}")).map(|it| it.value);
        let changes = self.lease_changes(researcher).into_iter().chain(for_good);
        let releases = changes.filter(|it| (it.change.snapshot, it.change.days) == (*snapshot, None));
        releases.map(|it| it.change.stamp).fold(0, u64::max)
    }

    pub(super) fn known_of(&self, researcher: &str) -> Known {
        let leases = self.leases().into_iter().filter(|lease| lease.researcher == researcher);
        let releases =
            self.releases_of(researcher).map(|signed| (signed.change.snapshot, signed.change.stamp));
        Known { held: leases.map(|lease| lease.snapshot).collect(), releases: releases.collect() }
    }

    /// Some of the releases that another party lacks, of leases that have not been granted again.
    pub(super) fn releases_beyond(&self, researcher: &str, known: &Known) -> Vec<SignedLeaseChange> {
        let held = self.known_of(researcher).held;
        let mut releases = Vec::from_iter(self.releases_of(researcher).filter(|signed| {
            let snapshot = &signed.change.snapshot;
            !held.contains(snapshot) && known.releases.get(snapshot) < Some(&signed.change.stamp)
        }));
        releases.sort_by_key(|signed| !known.held.contains(&signed.change.snapshot));
        releases.into_iter().filter(|signed| self.counts(signed, researcher)).take(MAX_SIGNED).collect()
    }

    /// Stores a release, if it has lately ended a lease here. The turn at changing leases must be held.
    pub(super) async fn remember_ending(&self, signed: &SignedLeaseChange) -> Result<(), Failure> {
        let change = &signed.change;
        if change.days.is_none() && self.holdings().released(&change.researcher, change.snapshot).is_some() {
            self.store_release(signed).await?;
        }
        Ok(())
    }

    /// Stores those that another party has shown, and returns whether any was new. Whether they have ended a lease is
    /// that party's word, so the length of the log bounds them.
    pub(super) async fn remember_releases(&self, releases: &[SignedLeaseChange]) -> Result<bool, Failure> {
        let (_turn, mut has_learned) = (self.retained.changing.lock().await, false);
        for signed in releases {
            if signed.change.days.is_none() && signed.change.snapshot < self.next_number() {
                has_learned |= self.store_release(signed).await?;
            }
        }
        Ok(has_learned)
    }

    async fn store_release(&self, signed: &SignedLeaseChange) -> Result<bool, Failure> {
        let name = format!("{}/{}", signed.change.researcher, signed.change.snapshot);
        let earlier = self.retained.released.get(&name);
        let is_new = earlier.as_ref().is_none_or(|earlier| earlier.value.change.stamp < signed.change.stamp);
        if is_new {
            self.retained.released.put(&name, Versioned::after(earlier.as_ref(), signed.clone())).await?;
        }
        Ok(is_new)
    }
}
