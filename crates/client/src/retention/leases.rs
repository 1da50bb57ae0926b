//! Leases on snapshots. The researcher's own clock plays no part in them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use futures::future::join;
use trefoil_protocol::retention::{Identity, Lease, LeaseTerms, RetentionRequest};
use trefoil_records::{Body, MAX_NAMED, RecordId};
use trefoil_store::upload::Failure;
use trefoil_wire::{PARTIES, Party};

use super::certify::ALL_THERE;
use super::{RetentionClient, TIMEOUT, all_three, each_party};

pub(super) const DAY_S: u64 = 24 * 3600;
/// How often a snapshot may be replaced just before it is kept.
const MAX_KEEP_TRIES: usize = 20;

impl RetentionClient {
    /// The number of the newest snapshot. It is the middle one of the three parties', so no one party sets it.
    pub async fn newest(&self) -> Result<u64, Failure> {
        Ok(self.newest_of_each().await?[1])
    }

    /// Whether any party has a later snapshot.
    pub async fn is_replaced(&self, number: u64) -> Result<bool, Failure> {
        Ok(self.newest_of_each().await?[PARTIES - 1] > number)
    }

    /// In ascending order.
    async fn newest_of_each(&self) -> Result<[u64; PARTIES], Failure> {
        let ask = async |party| {
            let status = crate::persist::status_of(&self.endpoint, party, TIMEOUT).await;
            status.map(|status| status.snapshot)
        };
        let mut numbers = all_three(each_party(ask).await)?;
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Keeps the snapshot that was the newest a moment ago, or if that has been replaced a later one. Returns its number.
    pub async fn keep_or_later(&self, number: u64, days: u32) -> Result<u64, Failure> {
        self.on_this_or_later(number, |number| async move { self.keep(number, days).await.map(|()| number) })
            .await
    }

    /// Tries to `keep` the snapshot that was the newest a moment ago, or if that has been replaced a later one.
    pub(super) async fn on_this_or_later<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        mut number: u64,
        keep: impl Fn(u64) -> F,
    ) -> Result<T, Failure> {
        for _ in 0..MAX_KEEP_TRIES {
            let refusal = match keep(number).await {
                Err(refusal @ Failure::Refused(_)) => refusal,
                kept => return kept,
            };
            let [_, middle, highest] = self.newest_of_each().await?;
            if highest == number {
                return Err(refusal);
            }
            number = highest.min(middle.saturating_add(1));
        }
        Err(Failure::Unavailable("the parties do not agree on the newest snapshot".into()))
    }

    /// The middle one of each is what two parties say, or lies between them. But the strictest limit binds.
    pub(super) async fn lease_terms(&self, number: u64) -> Result<LeaseTerms, Failure> {
        let terms = self.all::<LeaseTerms>(&RetentionRequest::LeaseTerms(number)).await?;
        Ok(LeaseTerms {
            snapshot: middle(terms.map(|it| it.snapshot)),
            time_s: middle(terms.map(|it| it.time_s)),
            most_days: terms.iter().filter_map(|it| it.most_days).min(),
        })
    }

    /// Whether the parties still have a snapshot, so that it could be kept.
    pub async fn is_retained(&self, number: u64) -> Result<bool, Failure> {
        match self.lease_terms(number).await {
            Err(Failure::Refused(_)) => Ok(false),
            terms => terms.map(|_| true),
        }
    }

    /// Which snapshot has this number, if any has.
    pub async fn identify(&self, number: u64) -> Result<Option<Identity>, Failure> {
        self.all(&RetentionRequest::Identify(number)).await.map(middle)
    }

    /// The numbers under which this researcher has leases on that snapshot or its revisions, expired or not.
    pub async fn leased_as(&self, number: u64) -> Result<BTreeSet<u64>, Failure> {
        Ok(seconded(&self.all(&RetentionRequest::LeasedAs(number)).await?))
    }

    /// Has all three parties keep a snapshot for `days` from now, in place of what this researcher has asked for it before.
    /// The leases of saved tables stay as they are.
    pub async fn keep(&self, number: u64, days: u32) -> Result<(), Failure> {
        let (terms, numbers) = join(self.lease_terms(number), self.leased_as(number)).await;
        let (terms, numbers) = (terms?, numbers?);
        self.renew(terms, days).await?;
        // Only earlier numbers, so that two renewals at once cannot end each other.
        for &earlier in numbers.range(..number) {
            self.release_under(earlier, &ALL_THERE).await?;
        }
        Ok(())
    }

    async fn renew(&self, LeaseTerms { snapshot, time_s, .. }: LeaseTerms, days: u32) -> Result<(), Failure> {
        let (number, until_s) = (snapshot.number, time_s.saturating_add(u64::from(days) * DAY_S));
        let replaces = union(&self.all(&RetentionRequest::OwnLeases(number)).await?);
        let is_renewal = !replaces.is_empty();
        let proposal = self.propose(Body::Keep { snapshot, until_s, replaces })?;
        let kept = self.certify(&proposal, ALL_THERE).await;
        // A party that has voted should not spend its room on it. But a renewal may be certified after all, and is then
        // the only lease.
        if kept.is_err() && !is_renewal {
            let undo = self.propose(Body::EndLeases { snapshot: number, leases: vec![proposal.id()] })?;
            _ = self.certify(&undo, ALL_THERE).await;
        }
        kept
    }

    /// Ends what [`RetentionClient::keep`] has asked for a snapshot, under any of its numbers. It takes effect at each party
    /// that hears of it, even if this fails.
    pub async fn release(&self, number: u64) -> Result<(), Failure> {
        let lists = self.each::<Vec<u64>, _>(&RetentionRequest::LeasedAs(number), &ALL_THERE).await;
        let mut numbers = seconded(lists.iter().flatten());
        numbers.insert(number);
        let mut released = Ok(());
        for number in numbers {
            released = released.and(self.release_under(number, &lists).await);
        }
        released
    }

    async fn release_under<T>(
        &self,
        number: u64,
        before: &[Result<T, Failure>; PARTIES],
    ) -> Result<(), Failure> {
        loop {
            let own = self.each::<Vec<RecordId>, _>(&RetentionRequest::OwnLeases(number), before).await;
            let leases = union(own.iter().flatten());
            if leases.is_empty() {
                return all_three(own).map(drop);
            }
            // By two parties' lists, so that one cannot keep this going.
            let has_more = own.iter().flatten().filter(|ids| ids.len() > MAX_NAMED / PARTIES).count() > 1;
            self.certify(&self.propose(Body::EndLeases { snapshot: number, leases })?, own).await?;
            if !has_more {
                return Ok(());
            }
        }
    }

    /// The leases that at least two parties have granted.
    pub async fn leases(&self) -> Result<Vec<Lease>, Failure> {
        Ok(self.all_leases().await?.into_iter().filter(|lease| lease.is_granted).collect())
    }

    /// With those that lack votes, or that only one party shows. They take room until they are released.
    pub async fn all_leases(&self) -> Result<Vec<Lease>, Failure> {
        let mut lists = self.all::<Vec<Lease>>(&RetentionRequest::LeasesWithTables).await?;
        let name = |lease: &Lease| (lease.snapshot, lease.researcher.clone(), lease.is_for_tables);
        let rank = |lease: &Lease| (name(lease), Reverse((lease.is_granted, lease.until_s)));
        for list in &mut lists {
            list.sort_by_key(rank);
            list.dedup_by_key(|lease| name(lease));
        }
        let mut leases = lists.concat();
        leases.sort_by_key(rank);
        let seconded = |copies: &[Lease]| {
            copies.get(1).cloned().unwrap_or(Lease { is_granted: false, ..copies[0].clone() })
        };
        Ok(leases.chunk_by(|one, other| name(one) == name(other)).map(seconded).collect())
    }

    /// The kept snapshots that some party says it cannot read, each with the first such party and its reason.
    pub async fn unreadable(&self) -> Result<BTreeMap<u64, Failure>, Failure> {
        let lists = self.all::<Vec<(u64, String)>>(&RetentionRequest::Unreadable).await?;
        let of_party = |(party, list): (Party, Vec<_>)| {
            list.into_iter().map(move |(number, why)| (number, Failure::Refused(why).at(party)))
        };
        Ok(lists.into_iter().enumerate().rev().flat_map(of_party).collect())
    }
}

fn middle<T: Ord>(mut values: [T; PARTIES]) -> T {
    values.sort();
    let [_, middle, _] = values;
    middle
}

/// What at least two parties have named.
pub(super) fn seconded<'a, T: Ord + Copy + 'a>(lists: impl IntoIterator<Item = &'a Vec<T>>) -> BTreeSet<T> {
    let mut seen = BTreeSet::new();
    lists.into_iter().flat_map(BTreeSet::from_iter).filter(|&it| !seen.insert(it)).copied().collect()
}

/// All that any party has named. A false id ends nothing, since a record reaches only its author's leases on its number,
/// and none of saved tables.
fn union<'a>(lists: impl IntoIterator<Item = &'a Vec<RecordId>>) -> Vec<RecordId> {
    let ids = lists.into_iter().flat_map(|ids| ids.iter().copied().take(MAX_NAMED / PARTIES));
    BTreeSet::from_iter(ids.filter(|&id| id != RecordId::FOR_TABLES)).into_iter().collect()
}
