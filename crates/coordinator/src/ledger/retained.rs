//! Snapshots that researchers have asked to keep, so that a paper's figures can be made again.
//!
//! Each party grants or refuses a hold for itself, within its own limits, and writes it in its catalog and its
//! store. Both may be old or empty, so the parties also tell each other what they hold: nothing is deleted that any
//! of them holds, up to this party's own limit, and a party answers for a snapshot that both others hold. One of those
//! two is honest. A party that has missed or forgotten a change takes it from the other two, before it answers anybody.
//! From one alone it takes only what the researcher has signed, or what it has itself [`countersigned`]. It ends a hold
//! only on evidence of its ending ([`endings`]). Where the other two differ, it takes neither's side ([`disputed`]).
//!
//! A withdrawal outranks a hold. A snapshot that has a withdrawn batch is no longer read, and is erased.
//!
//! A hold is on one snapshot, and not on its number. If operators drop that snapshot, the hold saves nothing, and keeps
//! any other from being read or kept by that number.

mod countersigned;
mod disputed;
mod endings;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Deserializer, Serialize};
use trefoil_node::Retention;
use trefoil_protocol::retention::{Lease, LeaseChange, SignedLeaseChange};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Dataset, History, Merge, Mirrored, StoreError, Versioned, decode};
use trefoil_wire::{PARTIES, Party, Role};

use self::countersigned::CountersignedLease;
pub(super) use self::disputed::Claims;
use self::disputed::{Claim, CountersignedRelease};
pub(super) use self::endings::Known;
use self::endings::Requests;
use super::parties::Request;
use super::{Ledger, Pinned, RETRY_PAUSE};
use crate::audit::{DAY_S, now_s};

const KEY: &str = "kept/leases";
/// Where earlier releases kept [`OldHoldings`], in the catalog alone.
const OLD_KEY: &str = "kept/holds";
const SIGNED_PREFIX: &str = "kept/signed/";
const RELEASED_PREFIX: &str = "kept/released/";
const COUNTERSIGNED_PREFIX: &str = "kept/countersigned/";
const CLAIMS_KEY: &str = "kept/claims";
const COUNTERSIGNED_RELEASES_PREFIX: &str = "kept/disputed/";
/// How many of a researcher's signed changes are kept in one record: those of their leases, and then their latest releases.
const MAX_SIGNED: usize = 64;
/// For how many researchers the other parties' signed changes are fetched in one round.
const MAX_FETCHED: usize = 64;
/// How many rounds a request waits for those.
const MAX_SETTLING_ROUNDS: usize = 8;
/// How far a researcher's clock may be behind, for one party's word on their hold to be taken.
const CLOCK_SLACK_S: u64 = 60;
/// A hold stays on record for so long after its end, in case it was only the clock that had jumped.
const REMEMBERED_S: u64 = 3650 * DAY_S;
/// The latest stamp that a request may have. Each change must be able to raise the stamp, or it would not be stored.
const MAX_STAMP: u64 = 1 << 62;

/// One party's holds, and how recent they are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Holdings {
    leases: Vec<Lease>,
    /// For each researcher, a number that grows with each of their changes. It outlasts their holds, since only it
    /// tells a hold that was released from one that was forgotten.
    stamps: BTreeMap<String, u64>,
    /// The stamp at which a lease was last known to stand, unless that is its researcher's. A release is judged by
    /// this, so it counts however late it comes.
    #[serde(deserialize_with = "empty_if_absent")]
    granted: BTreeMap<(u64, String), u64>,
    /// By researcher. They change only with that researcher's stamp.
    #[serde(deserialize_with = "empty_if_absent")]
    requests: BTreeMap<String, Requests>,
}

/// Earlier records end before that field.
pub(crate) fn empty_if_absent<'a, D: Deserializer<'a>, T: Default + Deserialize<'a>>(
    bytes: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(bytes).unwrap_or_default())
}

fn name_of(lease: &Lease) -> (u64, String) {
    (lease.snapshot, lease.researcher.clone())
}

/// What one party can prove to another of a researcher's leases.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Proofs {
    changes: Vec<SignedLeaseChange>,
    countersigned: Vec<CountersignedLease>,
    /// Those that have ended a lease, however long ago.
    releases: Vec<SignedLeaseChange>,
    countersigned_releases: Vec<CountersignedRelease>,
}

/// Leases with no digest, and stamps.
type OldHoldings = (Vec<(u64, u64, String, u64)>, BTreeMap<String, u64>);

impl From<OldHoldings> for Holdings {
    fn from((leases, stamps): OldHoldings) -> Self {
        let lease = |(snapshot, made_s, researcher, until_s)| Lease {
            snapshot,
            digest: None,
            made_s,
            researcher,
            until_s,
        };
        let stamps =
            stamps.into_iter().map(|(researcher, stamp)| (researcher, stamp.min(MAX_STAMP))).collect();
        Self { leases: leases.into_iter().map(lease).collect(), stamps, ..Self::default() }
    }
}

/// Whether the log has the very snapshot that a lease is on. Without a digest, that is known by its time.
fn is_in(history: &History, lease: &Lease) -> bool {
    history.position(lease.snapshot).zip(history.snapshot(lease.snapshot)).is_some_and(
        |(position, snapshot)| {
            snapshot.time_s == lease.made_s && lease.digest.is_none_or(|digest| digest == position.digest)
        },
    )
}

impl Holdings {
    fn stamp(&self, researcher: &str) -> u64 {
        self.stamps.get(researcher).copied().unwrap_or(0)
    }

    fn find(&self, like: &Lease) -> Option<&Lease> {
        self.leases
            .iter()
            .find(|lease| (lease.snapshot, &lease.researcher) == (like.snapshot, &like.researcher))
    }

    fn names_in_force(&self) -> BTreeSet<(u64, String)> {
        self.leases.iter().filter(|lease| lease.until_s > now_s()).map(name_of).collect()
    }

    fn granted(&self, lease: &Lease) -> u64 {
        self.granted.get(&name_of(lease)).copied().unwrap_or(self.stamp(&lease.researcher))
    }

    /// Adds a lease that stood at the stamp `granted`, in place of any of its name.
    fn grant(&mut self, lease: Lease, granted: u64) {
        self.leases.retain(|other| name_of(other) != name_of(&lease));
        self.granted.remove(&name_of(&lease));
        if granted != self.stamp(&lease.researcher) {
            self.granted.insert(name_of(&lease), granted);
        }
        self.leases.push(lease);
    }

    /// Raises a researcher's stamp, by one at least. That says nothing new of their leases.
    fn advance(&mut self, researcher: &str, stamp: u64) {
        let before = self.stamp(researcher);
        for lease in self.leases.iter().filter(|lease| lease.researcher == researcher) {
            self.granted.entry(name_of(lease)).or_insert(before);
        }
        self.stamps.insert(researcher.to_owned(), stamp.max(before.saturating_add(1)));
    }

    /// Drops a researcher's lease on a snapshot. Their `stamp` is the same at all three parties.
    fn clear(&mut self, researcher: &str, number: u64, stamp: u64) {
        let name = (number, researcher.to_owned());
        self.leases.retain(|lease| name_of(lease) != name);
        let granted = self.granted.remove(&name).unwrap_or(0);
        self.advance(researcher, stamp.max(granted));
    }

    /// Of each researcher's expired leases, keeps the `most` that ended last: no more can have been in force before a jump
    /// of the clock. A lease goes only with a new stamp, or the merging of copies would bring it back.
    fn forget_expired(&mut self, before: &Holdings, most: usize) {
        let has_changed = |researcher| self.stamp(researcher) > before.stamp(researcher);
        let mut expired = Vec::from_iter(
            self.leases.iter().filter(|it| it.until_s <= now_s() && has_changed(&it.researcher)),
        );
        expired.sort_by_key(|lease| (&lease.researcher, Reverse(lease.until_s)));
        let of_each = expired.chunk_by(|one, other| one.researcher == other.researcher);
        let surplus = BTreeSet::from_iter(of_each.flat_map(|it| it.iter().skip(most)).map(|it| name_of(it)));
        self.leases.retain(|lease| !surplus.contains(&name_of(lease)));
    }

    /// Judges each lease by its last change, of one researcher's `changes` in order, if this party has missed that.
    fn drop_released(&mut self, changes: &[SignedLeaseChange]) {
        let last: BTreeMap<_, _> = changes
            .iter()
            .map(|it| ((it.change.snapshot, it.change.researcher.clone()), &it.change))
            .collect();
        for lease in self.leases.clone() {
            match last.get(&name_of(&lease)).filter(|change| change.stamp > self.granted(&lease)) {
                Some(LeaseChange { days: None, stamp, .. }) => {
                    self.note_release(&lease.researcher, lease.snapshot, *stamp);
                    // The changes before it may be still to make, so its stamp is not taken.
                    self.clear(&lease.researcher, lease.snapshot, 0);
                }
                Some(renewal) if renewal.stamp <= self.stamp(&lease.researcher) => {
                    self.grant(lease, renewal.stamp)
                }
                _ => {}
            }
        }
    }

    /// Gives each lease the end that was signed in the request by which it stands. One party may have understated it.
    ///
    /// A lease stands at a later stamp than its request's if that came twice, or after another. The last request is then
    /// taken for it, if this party has missed that, and as far as one of the `others` bears it out.
    fn lengthen(&mut self, changes: &[SignedLeaseChange], others: &[Holdings; 2], limits: &Retention) {
        for lease in self.leases.clone() {
            let granted = self.granted(&lease);
            let is_its = |it: &&LeaseChange| {
                (it.snapshot, &it.researcher) == (lease.snapshot, &lease.researcher) && it.stamp <= granted
            };
            let Some(&LeaseChange { days, stamp, .. }) = changes.iter().map(|it| &it.change).rfind(is_its)
            else {
                continue;
            };
            let since_s = stamp / 1_000_000;
            if let Some(days) = days.filter(|&days| days <= limits.snapshot_days && since_s <= now_s()) {
                let mut until_s = since_s + u64::from(days) * DAY_S;
                if stamp < granted {
                    let claims = others.iter().filter_map(|other| other.find(&lease)).map(|it| it.until_s);
                    until_s =
                        until_s.min(claims.max().filter(|_| !self.was_asked(&lease, stamp)).unwrap_or(0));
                }
                if until_s > lease.until_s.saturating_add(CLOCK_SLACK_S) {
                    self.grant(Lease { until_s, ..lease }, granted);
                }
            }
        }
    }

    /// Where both others have a later change of some researcher's, takes what the two agree on. So neither can add
    /// or end a hold alone, and a change that has come here first is not taken back.
    ///
    /// An earlier release noted no endings. So its lease, until it `is_countersigned`, ends if both others lack it.
    fn follow(&mut self, [one, other]: [&Holdings; 2], is_countersigned: impl Fn(&Lease) -> bool) {
        for researcher in one.stamps.keys() {
            let stamp = one.stamp(researcher).min(other.stamp(researcher));
            if stamp <= self.stamp(researcher) {
                continue;
            }
            self.advance(researcher, stamp);
            for lease in self.leases.clone().iter().filter(|lease| lease.researcher == *researcher) {
                let is_old = lease.digest.is_none() && !is_countersigned(lease);
                if one.find(lease).or(other.find(lease)).is_none()
                    && (self.take_ending(lease, [one, other]) || is_old)
                {
                    self.leases.retain(|own| own != lease);
                }
            }
            for theirs in other.leases.iter().filter(|lease| lease.researcher == *researcher) {
                let is_on_the_same = |it: &&Lease| (it.digest, it.made_s) == (theirs.digest, theirs.made_s);
                let Some(twin) = one.find(theirs).filter(is_on_the_same) else { continue };
                let (mut until_s, mut granted) = (
                    theirs.until_s.min(twin.until_s),
                    other.granted(theirs).min(one.granted(twin)).min(stamp),
                );
                if let Some(own) = self.find(theirs) {
                    // If both have seen a later request for this very lease, it may have been for fewer days.
                    let is_superseded = granted > self.granted(own);
                    let latest_s = if is_superseded { theirs.until_s.max(twin.until_s) } else { u64::MAX };
                    (until_s, granted) =
                        (own.until_s.clamp(until_s, latest_s), granted.max(self.granted(own)));
                }
                self.grant(Lease { until_s, ..theirs.clone() }, granted);
            }
        }
    }

    /// Whether one of the `others` has a lease, and neither has seen it end since `stamp`.
    fn stands_at(others: &[Holdings; 2], lease: &Lease, stamp: u64) -> bool {
        others.iter().any(|other| other.find(lease).is_some_and(|it| it.digest == lease.digest))
            && others
                .iter()
                .all(|other| other.find(lease).is_some() || stamp > other.stamp(&lease.researcher))
    }
}

/// Each researcher's holds are those of the copy that has their latest change.
impl Merge for Holdings {
    fn merge(&mut self, other: Self) {
        let is_later = |one: &Self, other: &Self, lease: &Lease| {
            one.stamp(&lease.researcher) > other.stamp(&lease.researcher)
        };
        let own = self.leases.iter().filter(|lease| !is_later(&other, self, lease));
        let theirs = other.leases.iter().filter(|lease| !is_later(self, &other, lease));
        let own = own.map(|lease| (lease.clone(), self.granted(lease)));
        let mut leases = Vec::from_iter(own.chain(theirs.map(|lease| (lease.clone(), other.granted(lease)))));
        leases.sort_by_key(|(lease, _)| (name_of(lease), Reverse(lease.until_s)));
        for researcher in other.stamps.keys() {
            let theirs = other.requests.get(researcher);
            if (other.stamp(researcher), theirs) > (self.stamp(researcher), self.requests.get(researcher)) {
                self.requests.remove(researcher);
                self.requests.extend(theirs.map(|theirs| (researcher.clone(), theirs.clone())));
            }
        }
        for (researcher, stamp) in other.stamps {
            let stamp = stamp.max(self.stamp(&researcher));
            self.stamps.insert(researcher, stamp);
        }
        (self.leases, self.granted) = Default::default();
        for copies in leases.chunk_by(|one, other| name_of(&one.0) == name_of(&other.0)) {
            self.grant(copies[0].0.clone(), copies.iter().map(|(_, granted)| *granted).fold(0, u64::max));
        }
    }
}

pub(super) struct Retained {
    own: Mirrored<Holdings>,
    /// By researcher: their last change of each lease.
    signed: Mirrored<Versioned<Vec<SignedLeaseChange>>>,
    /// By researcher and snapshot: the last release that has ended that lease.
    released: Mirrored<Versioned<SignedLeaseChange>>,
    /// By researcher: the other parties' signatures on those of their leases that no signed change proves.
    countersigned: Mirrored<Versioned<Vec<CountersignedLease>>>,
    /// By researcher: the other parties' signatures on releases of leases that still stand here.
    countersigned_releases: Mirrored<Versioned<Vec<CountersignedRelease>>>,
    claims: Mirrored<Versioned<Claims>>,
    /// For each researcher whose signed changes have lately been fetched, the other parties' stamps then.
    fetched: Mutex<BTreeMap<String, [u64; 2]>>,
    /// Held from the reading of `own` to the end of its writing.
    changing: tokio::sync::Mutex<()>,
    /// What each of the other parties last said that it holds.
    elsewhere: Mutex<[Holdings; PARTIES]>,
    /// And what it remembers with this one.
    claims_elsewhere: Mutex<Claims>,
}

impl Retained {
    pub(super) async fn open(term: Arc<Term>, store: &str) -> Result<Self, StoreError> {
        let own = Mirrored::open(term.clone(), store, KEY).await?;
        if let Some(old) = term.catalog().get(OLD_KEY).await?.as_deref().and_then(decode::<OldHoldings>) {
            own.put("", old.into()).await?;
            term.write(&[(OLD_KEY, None)]).await?;
        }
        let signed = Mirrored::open(term.clone(), store, SIGNED_PREFIX).await?;
        let released = Mirrored::open(term.clone(), store, RELEASED_PREFIX).await?;
        let countersigned = Mirrored::open(term.clone(), store, COUNTERSIGNED_PREFIX).await?;
        let countersigned_releases =
            Mirrored::open(term.clone(), store, COUNTERSIGNED_RELEASES_PREFIX).await?;
        let claims = Mirrored::open(term, store, CLAIMS_KEY).await?;
        let (fetched, changing, elsewhere, claims_elsewhere) = Default::default();
        Ok(Self {
            own,
            signed,
            released,
            countersigned,
            countersigned_releases,
            claims,
            fetched,
            changing,
            elsewhere,
            claims_elsewhere,
        })
    }

    pub(super) fn on_event(&self, peer: Party, holdings: Holdings, claims: Vec<Claim>) {
        self.claims_elsewhere.lock()[peer] = claims;
        self.elsewhere.lock()[peer] = holdings;
    }
}

impl Ledger {
    /// This party's holds that are in force.
    pub fn leases(&self) -> Vec<Lease> {
        self.holdings().leases
    }

    /// The same, for a client: an old disk's are not shown.
    pub async fn list_leases(&self) -> Result<Vec<Lease>, Failure> {
        self.await_caught_up().await?;
        Ok(self.leases())
    }

    pub(super) fn holdings(&self) -> Holdings {
        self.holdings_at(now_s())
    }

    fn holdings_at(&self, time_s: u64) -> Holdings {
        let (mut own, history) = (self.retained.own.get("").unwrap_or_default(), self.log.history());
        own.leases.retain(|lease| lease.until_s > time_s && history.withdrawn_from(lease.snapshot).is_none());
        own
    }

    /// Writes the holds again where the catalog or the store has lost them.
    pub(crate) async fn mend_leases(&self) -> Result<(), StoreError> {
        self.retained.fetched.lock().clear();
        self.retained.own.mend().await?;
        self.retained.signed.mend().await?;
        self.retained.released.mend().await?;
        self.retained.claims.mend().await?;
        self.retained.countersigned_releases.mend().await?;
        self.retained.countersigned.mend().await
    }

    /// Makes good what this party's catalog has missed or lost, by what the others last said.
    pub(super) async fn repair_leases(self: &Arc<Self>) -> Result<(), Failure> {
        // First, since another party can draw the rest out.
        let remembered = self.remember_claims().await;
        let theirs = self.peers().map(|peer| self.retained.elsewhere.lock()[peer].clone());
        let stamps_of = |researcher: &str| theirs.each_ref().map(|holdings| holdings.stamp(researcher));
        let is_news = |researcher: &&String| {
            Role::Researcher(researcher.to_string()).check_name().is_ok()
                && self.retained.fetched.lock().get(*researcher) != Some(&stamps_of(researcher))
        };
        // At random, so that a party which keeps some from being settled keeps none from their turn.
        let researchers: BTreeSet<_> = theirs
            .iter()
            .flat_map(|holdings| holdings.stamps.keys().filter(is_news).sample(&mut rand::rng(), MAX_FETCHED))
            .collect();
        let (mut witnesses, mut fetched) = (self.peers().to_vec(), Vec::new());
        for researcher in researchers {
            fetched.push((researcher, self.fetch_proofs(researcher, &mut witnesses).await));
        }
        self.change_leases(|own| {
            own.follow(theirs.each_ref(), |lease| self.is_countersigned(lease));
            for (_, Proofs { changes, countersigned, .. }) in &fetched {
                countersigned
                    .iter()
                    .filter(|it| it.party == self.party)
                    .for_each(|it| it.restore(own, &theirs));
                own.drop_released(changes);
                own.lengthen(changes, &theirs, &self.parts.retention);
            }
            Ok(())
        })
        .await?;
        let mut ending = remembered;
        for (researcher, proofs) in fetched {
            match self.take_proofs(researcher, proofs, &theirs).await {
                Ok(may_be_more) if may_be_more || witnesses != self.peers() => {}
                Ok(_) => _ = self.retained.fetched.lock().insert(researcher.clone(), stamps_of(researcher)),
                Err(failure) => ending = Err(failure),
            }
        }
        ending
    }

    /// Returns whether the other parties may have more.
    async fn take_proofs(
        self: &Arc<Self>,
        researcher: &str,
        Proofs { changes, countersigned, releases, countersigned_releases }: Proofs,
        theirs: &[Holdings; 2],
    ) -> Result<bool, Failure> {
        let replaying = async {
            for signed in changes {
                self.replay(&signed.change, theirs).await?;
                self.remember(signed).await?;
            }
            Ok::<_, Failure>(())
        };
        let replayed = replaying.await;
        self.take_countersigned_releases(researcher, countersigned_releases, theirs).await?;
        replayed?;
        self.remember_countersigned(researcher, countersigned).await?;
        self.remember_releases(&releases).await
    }

    /// Returns once this party has acted on all that the others can prove of the holds on a snapshot.
    async fn settle_leases_on(self: &Arc<Self>, number: u64) -> Result<(), Failure> {
        let is_settled = || {
            let theirs = self.peers().map(|peer| self.retained.elsewhere.lock()[peer].clone());
            let mut leases = theirs.iter().flat_map(|it| &it.leases).filter(|it| it.snapshot == number);
            leases.all(|Lease { researcher, .. }| self.retained.fetched.lock().contains_key(researcher))
        };
        for _ in 0..MAX_SETTLING_ROUNDS {
            self.level_with_peers().await?;
            if self.retained_numbers().contains(&number) || is_settled() {
                return Ok(());
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        Err(Failure::Unavailable(format!("it has yet to learn whether snapshot {number} is kept")))
    }

    fn lease_changes(&self, researcher: &str) -> Vec<SignedLeaseChange> {
        self.retained.signed.get(researcher).map(|signed| signed.value).unwrap_or_default()
    }

    pub(super) fn proofs(&self, researcher: &str, known: &Known) -> Proofs {
        Proofs {
            changes: self.lease_changes(researcher),
            countersigned: self.countersigned(researcher),
            releases: self.releases_beyond(researcher, known),
            countersigned_releases: self.countersigned_releases(researcher, known),
        }
    }

    /// Whether a change is this researcher's, and signed with a key that still counts.
    fn counts(&self, signed: &SignedLeaseChange, researcher: &str) -> bool {
        signed.change.researcher == researcher
            && signed.change.stamp <= MAX_STAMP
            && !self.endpoint().revocations().is_revoked(self.party, &signed.key)
            && signed.holds(self.endpoint().network())
            && signed.was_in_force(self.endpoint(), now_s())
    }

    /// What any party can prove of a researcher's leases, the oldest change first. One that fails is taken off the
    /// `witnesses`, so that it cannot keep the other from being heard.
    async fn fetch_proofs(self: &Arc<Self>, researcher: &str, witnesses: &mut Vec<Party>) -> Proofs {
        let (mut proofs, endpoint) = (Proofs::default(), self.endpoint());
        proofs.changes = self.lease_changes(researcher);
        for peer in witnesses.clone() {
            let request = Request::LeaseChanges(researcher.into(), self.known_of(researcher));
            let Ok(Proofs { changes, countersigned, mut releases, countersigned_releases }) =
                self.ask(peer, &request).await
            else {
                witnesses.retain(|&witness| witness != peer);
                continue;
            };
            releases.truncate(MAX_SIGNED);
            for signed in changes.into_iter().take(MAX_SIGNED).chain(releases.clone()) {
                if !proofs.changes.contains(&signed) && self.counts(&signed, researcher) {
                    proofs.changes.push(signed);
                }
            }
            proofs.releases.extend(releases.into_iter().filter(|signed| proofs.changes.contains(signed)));
            let countersigned = countersigned.into_iter().take(PARTIES * MAX_SIGNED);
            proofs.countersigned.extend(countersigned.filter(|it| it.holds(researcher, endpoint.network())));
            let signed = countersigned_releases.into_iter().take(PARTIES * MAX_SIGNED);
            proofs
                .countersigned_releases
                .extend(signed.filter(|it| it.holds(researcher, endpoint.network())));
        }
        proofs.changes.retain(|signed| !endpoint.revocations().is_revoked(self.party, &signed.key));
        proofs.changes.sort_by_key(|signed| signed.change.stamp);
        proofs
    }

    /// Makes a signed change that is later than any which this party has. A lease is granted within the usual limits, and
    /// only if another party has it and neither has seen it end.
    async fn replay(self: &Arc<Self>, change: &LeaseChange, theirs: &[Holdings; 2]) -> Result<(), Failure> {
        let LeaseChange { researcher, snapshot, days, stamp } = change.clone();
        let is_later = |own: &Holdings| stamp > own.stamp(&researcher);
        if !is_later(&self.holdings()) {
            return Ok(());
        }
        let (limits, mut lease, mut is_damaged) = (&self.parts.retention, None, false);
        if let Some(days) = days {
            let until_s = (stamp / 1_000_000).min(now_s()) + u64::from(days) * DAY_S;
            let Some(asked) = self.lease_on(snapshot, &researcher, until_s) else { return Ok(()) };
            let timelines = self.timelines_of([snapshot]);
            // The signature has only a number, which a log that was cut back gives to a later snapshot.
            let is_due = days <= limits.snapshot_days
                && asked.made_s <= stamp / 1_000_000 + CLOCK_SLACK_S
                && self.why_dropped(snapshot).is_none()
                && Holdings::stands_at(theirs, &asked, stamp);
            // It cannot wait for a repair: the researcher's next change would make this one an old one.
            if !is_due || self.has_deleted(&timelines).await? {
                return Ok(());
            }
            is_damaged = !self.missing(&timelines).await?.is_empty();
            lease = Some(asked);
        }
        self.change_leases(|own| {
            let mut changed = own.clone();
            if lease.is_none() {
                changed.note_release(&researcher, snapshot, stamp);
            }
            changed.clear(&researcher, snapshot, stamp);
            if is_later(own)
                && (lease.is_none() || check_room(&changed.leases, &researcher, snapshot, limits).is_ok())
            {
                changed.leases.extend(lease);
                *own = changed;
            }
            Ok(())
        })
        .await?;
        if is_damaged && self.retained_numbers().contains(&snapshot) {
            self.damage_found.notify_one();
        }
        Ok(())
    }

    /// Whether nothing is left of a folder of these timelines, here and at another party. Otherwise it can be repaired.
    async fn has_deleted(self: &Arc<Self>, timelines: &[Dataset]) -> Result<bool, Failure> {
        let missing: HashSet<_> = self.missing(timelines).await?.into_iter().collect();
        let objects = timelines.iter().flat_map(|timeline| timeline.objects_of_party(self.party));
        let left =
            BTreeSet::from_iter(objects.filter(|(_, id)| !missing.contains(id)).map(|(_, id)| id.folder));
        let gone = missing.into_iter().filter(|id| !left.contains(&id.folder));
        // One object of each share tells a folder that was lost here from one that the parties have deleted.
        for id in BTreeMap::from_iter(gone.map(|id| ((id.folder, id.share), id))).into_values() {
            if self.borrow(self.other_holder(&id)?, id).await?.is_none() {
                return Ok(true);
            }
        }
        Ok(timelines.is_empty())
    }

    /// Stores the signature for a change that is in force here.
    async fn remember(&self, signed: SignedLeaseChange) -> Result<(), Failure> {
        let (_turn, researcher) = (self.retained.changing.lock().await, signed.change.researcher.clone());
        self.remember_ending(&signed).await?;
        let (leases, earlier) = (self.leases(), self.retained.signed.get(&researcher));
        let mut all = self.lease_changes(&researcher);
        all.push(signed);
        all.retain(|SignedLeaseChange { change, .. }| {
            let is_its =
                |lease: &Lease| (lease.snapshot, &lease.researcher) == (change.snapshot, &researcher);
            leases.iter().any(is_its) == change.days.is_some()
        });
        all.sort_by_key(|signed| (signed.change.snapshot, Reverse(signed.change.stamp)));
        all.dedup_by_key(|signed| signed.change.snapshot);
        all.sort_by_key(|signed| Reverse((signed.change.days.is_some(), signed.change.stamp)));
        all.truncate(MAX_SIGNED);
        if all != self.lease_changes(&researcher) {
            self.retained.signed.put(&researcher, Versioned::after(earlier.as_ref(), all)).await?;
        }
        Ok(())
    }

    /// Does what a researcher asks.
    pub async fn change_lease(
        self: &Arc<Self>,
        researcher: &str,
        signed: SignedLeaseChange,
    ) -> Result<(), Failure> {
        if signed.change.researcher != researcher || !signed.holds(self.endpoint().network()) {
            let why = "the request lacks the signature of a key that two parties have certified";
            return Err(Failure::Refused(why.into()));
        }
        let LeaseChange { snapshot, days, stamp, .. } = signed.change;
        if stamp > MAX_STAMP {
            return Err(Failure::Refused("the request's time is impossibly late".into()));
        }
        match days {
            Some(days) => self.keep(researcher, snapshot, days, stamp, &self.parts.retention).await?,
            None => self.release(researcher, snapshot, stamp).await?,
        }
        self.remember(signed).await
    }

    fn lease_on(&self, snapshot: u64, researcher: &str, until_s: u64) -> Option<Lease> {
        let history = self.log.history();
        let (digest, made_s) = (Some(history.position(snapshot)?.digest), history.snapshot(snapshot)?.time_s);
        Some(Lease { snapshot, digest, made_s, researcher: researcher.to_owned(), until_s })
    }

    /// Keeps a snapshot for `days` from now, in place of any hold that the researcher has on it.
    pub async fn keep(
        self: &Arc<Self>,
        researcher: &str,
        number: u64,
        days: u32,
        stamp: u64,
        limits: &Retention,
    ) -> Result<(), Failure> {
        if days > limits.snapshot_days {
            let most = limits.snapshot_days;
            return Err(Failure::Refused(format!("a snapshot is kept for at most {most} days at a time")));
        }
        let newest = self.pin_newest().await?;
        // The pin outlasts the write, so there is no moment at which neither protects the snapshot.
        let _pinned = match self.pin_retained(number).await {
            Err(Failure::Refused(_)) if self.can_still_be_kept(number, &newest).await? => {
                self.pin(number).await?
            }
            pinned => pinned?,
        };
        let lease = self.lease_on(number, researcher, now_s() + u64::from(days) * DAY_S);
        let lease = lease.ok_or_else(|| Failure::Refused("nothing has been uploaded yet".into()))?;
        self.change_leases(|own| {
            own.note_keep(researcher, number, stamp);
            own.clear(researcher, number, own.released(researcher, number).map_or(stamp, |it| it.max(stamp)));
            check_room(&own.leases, researcher, number, limits)?;
            own.leases.push(lease);
            Ok(())
        })
        .await
    }

    /// Takes back the request with the stamp `keep`. A lease that another request may have been told of stays.
    pub async fn undo_keep(
        &self,
        researcher: &str,
        number: u64,
        keep: u64,
        stamp: u64,
    ) -> Result<(), Failure> {
        self.await_caught_up().await?;
        self.change_leases(|own| {
            own.undo(researcher, number, keep, stamp.min(MAX_STAMP));
            Ok(())
        })
        .await
    }

    /// A snapshot that only empty entries have followed is as good as the newest. And if two parties have lost a hold,
    /// the third's has saved the snapshot's files, and a researcher can renew it.
    async fn can_still_be_kept(self: &Arc<Self>, number: u64, newest: &Pinned) -> Result<bool, Failure> {
        let timelines = self.timelines_of([number]);
        let is_saved = timelines == newest.manifest.datasets || self.saved_numbers().contains(&number);
        Ok(is_saved
            && self.why_dropped(number).is_none()
            && !self.has_deleted(&timelines).await?
            && self.restore(&timelines).await.unwrap_or(false))
    }

    /// Ends the researcher's lease on a snapshot, if they have one.
    async fn release(&self, researcher: &str, number: u64, stamp: u64) -> Result<(), Failure> {
        // A new stamp on an old catalog's holds would keep them from being repaired.
        self.await_caught_up().await?;
        self.change_leases(|own| {
            own.note_release(researcher, number, stamp);
            own.clear(researcher, number, stamp);
            Ok(())
        })
        .await
    }

    /// Pins the snapshot with this number, if it is kept or is the newest.
    pub async fn pin_retained(self: &Arc<Self>, number: u64) -> Result<Pinned, Failure> {
        let newest = self.pin_newest().await?;
        if newest.position.number < number {
            self.level_with_peers().await?;
        } else if number < newest.position.number
            && (&self.saved_numbers() - &self.retained_numbers()).contains(&number)
        {
            self.settle_leases_on(number).await?;
        }
        if let Some(why) = self.why_dropped(number) {
            return Err(Failure::Refused(why));
        }
        let (head, withdrawn) = {
            let history = self.log.history();
            (history.head().number, history.withdrawn_from(number).cloned())
        };
        let refusal = match withdrawn {
            Some(batch) => format!("snapshot {number} is erased: it had {batch}, which was withdrawn"),
            None if number > head => format!("there is no snapshot {number}; the newest is {head}"),
            None if number < head && self.is_lost_for_good(number).await? => why_lost(number),
            None if number >= newest.position.number || self.retained_numbers().contains(&number) => {
                return self.pin(number).await;
            }
            None if self.is_released_here(number) => why_released(number),
            None if self.saved_numbers().contains(&number) => {
                format!(
                    "snapshot {number} is not kept, but by one party; `trefoil snapshots keep {number}` renews it"
                )
            }
            None => format!("snapshot {number} is not kept; `trefoil snapshots list` shows those that are"),
        };
        Err(Failure::Refused(refusal))
    }

    /// Why this number must not be read, if it was kept for a snapshot that the log no longer has. This party must have
    /// caught up.
    fn why_dropped(&self, number: u64) -> Option<String> {
        let (leases, history) = (self.leases(), self.log.history());
        leases.iter().any(|lease| lease.snapshot == number && !is_in(&history, lease)).then(|| {
            format!(
                "the snapshot {number} that was kept is lost: the log has gone back. No other is read or kept by that \
                 number until its holds are released"
            )
        })
    }

    /// The kept snapshots that cannot be read here, each with the reason.
    pub async fn unreadable_snapshots(self: &Arc<Self>) -> Vec<(u64, String)> {
        let mut unreadable = Vec::new();
        if self.is_caught_up() {
            for number in BTreeSet::from_iter(self.leases().iter().map(|lease| lease.snapshot)) {
                let lost = match self.is_lost_for_good(number).await {
                    Ok(is_lost) => is_lost.then(|| why_lost(number)),
                    Err(failure) => Some(failure.to_string()),
                };
                unreadable.extend(self.why_dropped(number).or(lost).map(|why| (number, why)));
            }
            let released = self.holders().into_keys().filter(|&number| self.is_released_here(number));
            unreadable.extend(released.map(|number| (number, why_released(number))));
            let unheld = &self.claimed_numbers() - &self.holders().into_keys().collect();
            unreadable.extend(unheld.into_iter().map(|number| {
                (
                    number,
                    format!(
                        "a hold on snapshot {number} is lost, but `trefoil snapshots keep {number}` renews it"
                    ),
                )
            }));
        }
        unreadable
    }

    /// The timelines of the snapshots that any party holds, or has held and forgotten. None of them may be deleted.
    pub(super) fn timelines_held_anywhere(&self) -> Vec<Dataset> {
        self.timelines_of(self.saved_numbers())
    }

    fn saved_numbers(&self) -> BTreeSet<u64> {
        self.holders().into_keys().chain(self.claimed_numbers()).collect()
    }

    /// Whether two parties hold this snapshot, but only by leases that this one has seen released.
    fn is_released_here(&self, number: u64) -> bool {
        self.holders().get(&number).is_some_and(|holders| holders.len() > 1)
            && !self.retained_numbers().contains(&number)
    }

    /// The timelines of the snapshots that this party answers for, and so has to keep sound.
    pub(super) fn retained_timelines(&self) -> Vec<Dataset> {
        self.timelines_of(self.retained_numbers())
    }

    /// The numbers of those snapshots.
    pub(super) fn retained_numbers(&self) -> BTreeSet<u64> {
        let counts = |holders: &BTreeSet<Party>| holders.contains(&self.party) || holders.len() > 1;
        let own = self.holdings();
        let holders = self.holders_by(|lease, granted| !own.has_seen_release(lease, granted));
        holders.into_iter().filter(|(_, holders)| counts(holders)).map(|(number, _)| number).collect()
    }

    fn holders(&self) -> BTreeMap<u64, BTreeSet<Party>> {
        self.holders_by(|_, _| true)
    }

    /// For each snapshot, the parties that have a lease on it which `counts`, given the stamp at which it stood there.
    fn holders_by(&self, counts: impl Fn(&Lease, u64) -> bool) -> BTreeMap<u64, BTreeSet<Party>> {
        let mut held = self.retained.elsewhere.lock().clone();
        held[self.party] = self.holdings();
        let (mut holders, history) = (BTreeMap::<_, BTreeSet<_>>::new(), self.log.history());
        for (party, its) in held.into_iter().enumerate() {
            for lease in its.leases.iter().filter(|it| is_in(&history, it) && counts(it, its.granted(it))) {
                holders.entry(lease.snapshot).or_default().insert(party);
            }
        }
        // This party has granted every hold that counts, so it cannot have forgotten more than its limit allows.
        // Beyond that, one other party's word would only fill its disk.
        for peer in self.peers() {
            let mut lone = 0;
            holders.retain(|_, holders| {
                let is_lone = holders.iter().eq([&peer]);
                lone += usize::from(is_lone);
                !is_lone || lone <= self.parts.retention.snapshots
            });
        }
        holders
    }

    fn timelines_of(&self, numbers: impl IntoIterator<Item = u64>) -> Vec<Dataset> {
        let history = self.log.history();
        let whole =
            |&number: &u64| history.snapshot(number).is_some() && history.withdrawn_from(number).is_none();
        let snapshots = numbers.into_iter().filter(whole).filter_map(|number| history.snapshot(number));
        snapshots.flat_map(|snapshot| snapshot.manifest.datasets.clone()).collect()
    }

    async fn change_leases(
        &self,
        change: impl FnOnce(&mut Holdings) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let _turn = self.retained.changing.lock().await;
        let before = self.holdings_at(now_s().saturating_sub(REMEMBERED_S));
        let mut own = before.clone();
        change(&mut own)?;
        own.forget_expired(&before, self.parts.retention.snapshots_each);
        let names = BTreeSet::from_iter(own.leases.iter().map(name_of));
        own.granted.retain(|name, _| names.contains(name));
        own.track_keeps(&before);
        if own != before {
            self.retained.own.put("", own).await?;
        }
        Ok(())
    }
}

fn why_released(number: u64) -> String {
    format!(
        "snapshot {number} is not kept: it was released, and another party has forgotten that; release it again"
    )
}

fn why_lost(number: u64) -> String {
    format!("snapshot {number} is lost: both holders of a share have lost it, and only a backup has it")
}

/// Each retained snapshot costs a whole copy of the timelines. A second hold on the same one costs nothing.
fn check_room(leases: &[Lease], researcher: &str, number: u64, limits: &Retention) -> Result<(), Failure> {
    let in_force = || leases.iter().filter(|lease| lease.until_s > now_s());
    let others: BTreeSet<u64> = in_force().map(|lease| lease.snapshot).filter(|&it| it != number).collect();
    let own = in_force().filter(|lease| lease.researcher == researcher).count();
    if own >= limits.snapshots_each {
        Err(Failure::Refused(format!("you keep {own} snapshots, which is the most; release one first")))
    } else if others.len() >= limits.snapshots {
        let why = format!("{} snapshots are kept, which is the most; use one of those", others.len());
        Err(Failure::Refused(why))
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod attacks;
#[cfg(test)]
mod ending_guards;
#[cfg(test)]
mod guards;

#[cfg(test)]
mod tests {
    use trefoil_client::retention::RetentionClient;

    use super::*;
    use crate::ledger::tests::cluster::Cluster;
    use crate::testing::eventually;

    #[tokio::test]
    async fn one_party_passes_on_only_holds_that_are_signed_current_and_within_the_limits() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let profile = |name: &str| cluster.keys.profile(Role::Researcher(name.into())).unwrap();
        let stamp = cluster.newest(0).await.time_s * 1_000_000;
        let keep =
            |name: &str, days| LeaseChange { researcher: name.into(), snapshot: 1, days: Some(days), stamp };
        let released = keep("released", 1).sign(&profile("released"));
        RetentionClient::new(&profile("released")).unwrap().release(1).await.unwrap();
        let claims = [
            LeaseChange { stamp: stamp - 3_600_000_000, ..keep("earlier", 1) }.sign(&profile("earlier")),
            keep("forged", 1).sign(&profile("eve")),
            released,
            keep("too-long", 9999).sign(&profile("too-long")),
            keep("valid", 1).sign(&profile("valid")),
        ];
        let (cheat, unbounded) =
            (cluster.ledger(2), Retention { snapshot_days: u32::MAX, ..Retention::default() });
        for signed in claims {
            let name = signed.change.researcher.clone();
            let earlier = cheat.retained.signed.get(&name);
            cheat.retained.signed.put(&name, Versioned::after(earlier.as_ref(), vec![signed])).await.unwrap();
            cheat.keep(&name, 1, 9999, u64::MAX, &unbounded).await.unwrap();
        }
        for ledger in [cluster.ledger(0), cluster.ledger(1)] {
            eventually(async || ledger.retained.fetched.lock().contains_key("valid")).await;
            let [lease] = &ledger.leases()[..] else { panic!("{:?}", ledger.leases()) };
            assert!(lease.researcher == "valid" && lease.until_s <= now_s() + DAY_S);
        }
    }

    #[tokio::test]
    async fn one_party_cannot_hide_a_release_from_another_that_has_missed_it() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
        RetentionClient::new(&ada).unwrap().keep(1, 30, "ada").await.unwrap();
        cluster.ledger(2).keep("ada", 1, 30, u64::MAX, &Retention::default()).await.unwrap();
        cluster.kill_node(0, "coordinator");
        let stamp = cluster.ledger(1).holdings().stamp("ada") + 1_000_000;
        let release = LeaseChange { researcher: "ada".into(), snapshot: 1, days: None, stamp };
        cluster.ledger(1).change_lease("ada", release.sign(&ada)).await.unwrap();

        cluster.start_node(0, "coordinator");
        cluster.await_first_coordinators();
        eventually(async || cluster.ledger(0).holdings().stamp("ada") >= stamp).await;
        assert_eq!(cluster.ledger(0).leases(), []);
    }

    /// Party 0 has missed ada's release of snapshot 1, and party 2 still claims the hold. Party 1 has made it, but does not
    /// show the signature yet.
    async fn miss_a_release() -> (Cluster, SignedLeaseChange) {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
        RetentionClient::new(&ada).unwrap().keep(1, 30, "ada").await.unwrap();
        cluster.ledger(2).keep("ada", 1, 30, u64::MAX, &Retention::default()).await.unwrap();
        let stamp = cluster.ledger(1).holdings().stamp("ada") + 1_000_000;
        cluster.ledger(1).release("ada", 1, stamp).await.unwrap();
        eventually(async || cluster.ledger(0).holdings().stamp("ada") >= stamp).await;
        (cluster, LeaseChange { researcher: "ada".into(), snapshot: 1, days: None, stamp }.sign(&ada))
    }

    /// As it does every few minutes.
    async fn ask_again(ledger: &Arc<Ledger>) {
        ledger.mend_leases().await.unwrap();
        eventually(async || ledger.level_with_peers().await.is_ok()).await;
        eventually(async || ledger.retained.fetched.lock().contains_key("ada")).await;
    }

    #[tokio::test]
    async fn nor_if_the_signature_comes_only_after_later_changes_and_a_restart() {
        let (cluster, release) = miss_a_release().await;
        // Without the signature, which it stores before it confirms a release, party 1 would follow the other two.
        cluster.kill_node(1, "coordinator");
        cluster.ledger(0).release("ada", 9, release.change.stamp + 9).await.unwrap();
        cluster.kill_node(0, "coordinator");
        cluster.start_node(1, "coordinator");
        cluster.ledger(1).remember(release).await.unwrap();
        cluster.start_node(0, "coordinator");
        cluster.await_ready();
        eventually(async || cluster.ledger(0).leases().is_empty()).await;
    }

    #[tokio::test]
    async fn an_old_release_from_a_clock_that_was_ahead_ends_no_newer_hold() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
        let stamp = (now_s() + DAY_S) * 1_000_000;
        let release = LeaseChange { researcher: "ada".into(), snapshot: 1, days: None, stamp }.sign(&ada);
        for party in 0..PARTIES {
            cluster.ledger(party).change_lease("ada", release.clone()).await.unwrap();
        }
        let client = RetentionClient::new(&ada).unwrap();
        client.keep(1, 30, "ada").await.unwrap();
        client.release(9).await.unwrap();
        cluster.ledger(2).release("ada", 1, u64::MAX).await.unwrap();
        cluster.ledger(2).remember(release).await.unwrap();
        for ledger in [cluster.ledger(0), cluster.ledger(1)] {
            ask_again(&ledger).await;
            assert_eq!(ledger.leases().len(), 1);
        }
    }

    #[tokio::test]
    async fn a_key_that_has_expired_ends_no_later_hold() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
        RetentionClient::new(&ada).unwrap().keep(1, 30, "ada").await.unwrap();
        let (cheat, stamp) = (cluster.ledger(2), cluster.ledger(0).holdings().stamp("ada") + 1_000_000);
        let release = LeaseChange { researcher: "ada".into(), snapshot: 1, days: None, stamp };
        cheat.release("ada", 1, u64::MAX).await.unwrap();
        cheat.remember(release.sign(&crate::testing::expired(&cluster.keys, "ada"))).await.unwrap();
        for ledger in [cluster.ledger(0), cluster.ledger(1)] {
            ask_again(&ledger).await;
            assert_eq!(ledger.leases().len(), 1);
        }
    }

    #[tokio::test]
    async fn one_party_cannot_understate_a_signed_hold_to_another_that_lacks_it() {
        understate_a_hold(1).await;
    }

    #[tokio::test]
    async fn nor_if_the_request_came_twice() {
        understate_a_hold(2).await;
    }

    async fn understate_a_hold(requests: u64) {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let (ada, since_s) = (cluster.keys.profile(Role::Researcher("ada".into())).unwrap(), now_s());
        let (forgetful, stamp) = (cluster.ledger(0), since_s * 1_000_000);
        cluster.ledger(2).keep("ada", 1, 1, u64::MAX, &Retention::default()).await.unwrap();
        eventually(async || forgetful.retained.elsewhere.lock()[2].stamp("ada") == u64::MAX).await;
        let keep = LeaseChange { researcher: "ada".into(), snapshot: 1, days: Some(30), stamp };
        // It hears of the hold only after the last request.
        let turn = forgetful.retained.changing.lock().await;
        for _ in 0..requests {
            cluster.ledger(1).change_lease("ada", keep.clone().sign(&ada)).await.unwrap();
        }
        drop(turn);
        eventually(async || !forgetful.leases().is_empty()).await;
        eventually(async || {
            ask_again(&forgetful).await;
            forgetful.leases()[0].until_s >= since_s + 30 * DAY_S
        })
        .await;
    }

    #[tokio::test]
    async fn a_keep_that_fails_does_not_end_the_hold_that_another_was_granted_meanwhile() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
        let (client, ledgers) =
            (RetentionClient::new(&ada).unwrap(), [0, 1, 2].map(|party| cluster.ledger(party)));
        let granted =
            LeaseChange { researcher: "ada".into(), snapshot: 1, days: Some(30), stamp: now_s() * 1_000_000 };
        let (granted, obstacle) = (granted.sign(&ada), cluster.path(2, "store/records/kept-leases"));
        // Party 2 is slow, and then fails to write.
        let turn = ledgers[2].retained.changing.lock().await;
        std::fs::create_dir_all(cluster.path(2, "store/records")).unwrap();
        std::fs::write(&obstacle, "no folder").unwrap();
        let meanwhile = async {
            for ledger in &ledgers[..2] {
                eventually(async || !ledger.leases().is_empty()).await;
                ledger.change_lease("ada", granted.clone()).await.unwrap();
            }
            drop(turn);
        };
        tokio::join!(client.keep(1, 30, "ada"), meanwhile).0.unwrap_err();
        std::fs::remove_file(obstacle).unwrap();
        ledgers[2].change_lease("ada", granted).await.unwrap();
        assert_eq!(ledgers.map(|ledger| ledger.leases().len()), [1; 3]);
    }

    fn holdings(stamp: u64, snapshots: &[u64]) -> Holdings {
        let lease =
            |&snapshot| Lease { snapshot, digest: None, made_s: 0, researcher: "ada".into(), until_s: 9 };
        let (leases, stamps) = (snapshots.iter().map(lease).collect(), [("ada".into(), stamp)].into());
        Holdings { leases, stamps, ..Holdings::default() }
    }

    fn followed(mut own: Holdings, one: Holdings, other: Holdings) -> Holdings {
        own.follow([&one, &other], |_| false);
        Holdings { granted: BTreeMap::new(), ..own }
    }

    #[test]
    fn an_empty_or_old_catalog_takes_what_both_others_have() {
        for own in [Holdings::default(), holdings(3, &[1, 2])] {
            assert_eq!(followed(own, holdings(5, &[2, 4]), holdings(5, &[2, 4])), holdings(5, &[2, 4]));
        }
    }

    #[test]
    fn a_change_that_comes_here_first_stands_as_do_holds_that_both_others_have_lost() {
        assert_eq!(followed(holdings(6, &[]), holdings(5, &[2]), holdings(5, &[2])), holdings(6, &[]));
        assert_eq!(followed(holdings(6, &[2]), Holdings::default(), holdings(5, &[])), holdings(6, &[2]));
    }

    #[test]
    fn of_a_party_s_two_copies_the_later_holds() {
        for [mut one, other] in
            [[holdings(3, &[1, 2]), holdings(5, &[2])], [holdings(5, &[2]), holdings(3, &[1])]]
        {
            one.merge(other);
            assert_eq!(one, holdings(5, &[2]));
        }
    }

    #[test]
    fn one_party_can_neither_add_nor_end_a_hold() {
        let lie = || holdings(u64::MAX, &[7]);
        assert_eq!(followed(holdings(3, &[2]), lie(), holdings(5, &[2])), holdings(5, &[2]));
        assert_eq!(followed(holdings(3, &[2]), holdings(5, &[2]), lie()), holdings(5, &[2]));
    }

    #[test]
    fn nor_can_it_shorten_one_further_than_the_other_has_seen_it_shortened() {
        let at = |stamp, granted, until_s| {
            let mut it = holdings(stamp, &[2]);
            it.grant(Lease { until_s, ..it.leases[0].clone() }, granted);
            it
        };
        for (honest, wanted_s) in [(at(5, 5, 20), 20), (at(5, 3, 20), 300), (at(5, 5, 400), 300)] {
            for [one, other] in [[honest.clone(), at(9, 9, 1)], [at(9, 9, 1), honest]] {
                assert_eq!(followed(at(3, 3, 300), one, other).leases[0].until_s, wanted_s);
            }
        }
    }

    #[test]
    fn an_earlier_stamp_lengthens_only_a_hold_whose_request_was_missed_and_that_another_party_has_so_long() {
        let network = Cluster::stopped(crate::ledger::tests::cluster::SCHEMA, trefoil_wire::Policy::Open);
        let ada = network.keys.profile(Role::Researcher("ada".into())).unwrap();
        let keep =
            |days, stamp| LeaseChange { researcher: "ada".into(), snapshot: 2, days, stamp }.sign(&ada);
        let until = |until_s| {
            let mut it = holdings(6, &[2]);
            it.leases[0].until_s = until_s;
            it
        };
        let mut shortened_from_a_slow_clock = until(9);
        shortened_from_a_slow_clock.note_keep("ada", 2, 5);
        for (mut own, changes, claim_s, wanted_s) in [
            (until(9), vec![keep(Some(30), 5)], 30 * DAY_S, 30 * DAY_S),
            (until(9), vec![keep(Some(30), 5)], u64::MAX, 30 * DAY_S),
            (until(9), vec![keep(Some(30), 5)], 9, 9),
            (until(9), vec![keep(Some(30), 4), keep(Some(1), 5)], u64::MAX, DAY_S),
            (until(9), vec![keep(Some(30), 4), keep(None, 5)], u64::MAX, 9),
            (shortened_from_a_slow_clock, vec![keep(Some(30), 5)], u64::MAX, 9),
        ] {
            own.lengthen(&changes, &[until(9), until(claim_s)], &Retention::default());
            assert_eq!(own.leases[0].until_s, wanted_s);
        }
    }

    #[test]
    fn nor_can_it_move_a_hold_to_another_snapshot_of_that_number() {
        let mut lie = holdings(5, &[2]);
        lie.leases[0].digest = Some(Default::default());
        assert_eq!(followed(holdings(3, &[2]), holdings(5, &[2]), lie), holdings(5, &[2]));
    }

    #[test]
    fn a_missed_release_ends_the_hold_however_late_its_signature_comes() {
        let network = Cluster::stopped(crate::ledger::tests::cluster::SCHEMA, trefoil_wire::Policy::Open);
        let ada = network.keys.profile(Role::Researcher("ada".into())).unwrap();
        let release = LeaseChange { researcher: "ada".into(), snapshot: 2, days: None, stamp: 5 }.sign(&ada);
        let mut own = holdings(3, &[2]);
        own.follow([&holdings(5, &[]), &holdings(u64::MAX, &[2])], |_| false);
        // Nor does the hold become a newer one by passing to a party that has lost everything.
        let mut third = Holdings::default();
        third.follow([&own, &holdings(u64::MAX, &[2])], |_| false);
        for mut holdings in [own, third] {
            let mut stored = holdings.clone();
            holdings.drop_released(std::slice::from_ref(&release));
            stored.merge(holdings);
            assert!(stored.leases.is_empty(), "it passes for an old release");
        }
    }

    #[test]
    fn holdings_that_were_stored_without_the_stamps_of_their_leases_are_read() {
        let own = holdings(5, &[2]);
        assert_eq!(
            decode(&trefoil_store::encode(&(&own.leases, &own.stamps, &own.granted))),
            Some(own.clone())
        );
        assert_eq!(decode(&trefoil_store::encode(&(&own.leases, &own.stamps))), Some(own));
    }
}
