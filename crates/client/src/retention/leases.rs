//! Leases on snapshots. The researcher's own clock plays no part in them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use futures::future::join;
use trefoil_protocol::retention::{Lease, LeaseTerms, RetentionRequest};
use trefoil_protocol::status::Status;
use trefoil_records::{Body, MAX_NAMED, RecordId};
use trefoil_store::upload::Failure;
use trefoil_wire::{PARTIES, Party};

use super::certify::ALL_THERE;
use super::{RetentionClient, TIMEOUT, all_three, each_party};

const DAY_S: u64 = 24 * 3600;
/// How often a snapshot may be replaced just before it is kept.
const MAX_KEEP_TRIES: usize = 20;

impl RetentionClient {
    /// The number of the newest snapshot. It is the middle one of the three parties', so no one party sets it.
    pub async fn newest(&self) -> Result<u64, Failure> {
        Ok(self.newest_of_each().await?[1])
    }

    /// In ascending order.
    async fn newest_of_each(&self) -> Result<[u64; PARTIES], Failure> {
        let ask = async |party| {
            let status = Status::ask(&self.endpoint, party, TIMEOUT).await;
            status.map(|status| status.snapshot).map_err(|error| Failure::from(error).at(party))
        };
        let mut numbers = all_three(each_party(ask).await)?;
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Keeps the snapshot that was the newest a moment ago, or if that has been replaced a later one. Returns its number.
    pub async fn keep_or_later(&self, mut number: u64, days: u32) -> Result<u64, Failure> {
        for _ in 0..MAX_KEEP_TRIES {
            let refusal = match self.keep(number, days).await {
                Err(refusal @ Failure::Refused(_)) => refusal,
                kept => return kept.map(|()| number),
            };
            let [_, middle, highest] = self.newest_of_each().await?;
            if highest == number {
                return Err(refusal);
            }
            number = highest.min(middle.saturating_add(1));
        }
        Err(Failure::Unavailable("the parties do not agree on the newest snapshot".into()))
    }

    /// Has all three parties keep a snapshot for `days` from now, in place of any lease that this researcher has on it.
    pub async fn keep(&self, number: u64, days: u32) -> Result<(), Failure> {
        let asks = (RetentionRequest::LeaseTerms(number), RetentionRequest::OwnLeases(number));
        let (terms, own) = join(self.all::<LeaseTerms>(&asks.0), self.all(&asks.1)).await;
        let (mut terms, replaces) = (terms?, union(&own?));
        // The middle one is what two parties say, or lies between them.
        terms.sort_by_key(|terms| terms.time_s);
        let until_s = terms[1].time_s.saturating_add(u64::from(days) * DAY_S);
        terms.sort_by_key(|terms| terms.snapshot);
        let is_renewal = !replaces.is_empty();
        let proposal = self.propose(Body::Keep { snapshot: terms[1].snapshot, until_s, replaces })?;
        let kept = self.certify(&proposal, ALL_THERE).await;
        // A party that has voted should not spend its room on it. But a renewal may be certified after all, and is then
        // the only lease.
        if kept.is_err() && !is_renewal {
            let undo = self.propose(Body::EndLeases { snapshot: number, leases: vec![proposal.id()] })?;
            _ = self.certify(&undo, ALL_THERE).await;
        }
        kept
    }

    /// Ends this researcher's lease on a snapshot. It takes effect at each party that hears of it, even if this fails.
    pub async fn release(&self, number: u64) -> Result<(), Failure> {
        loop {
            let own = self.each::<Vec<RecordId>, _>(&RetentionRequest::OwnLeases(number), &ALL_THERE).await;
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
        let mut lists = self.all::<Vec<Lease>>(&RetentionRequest::Leases).await?;
        let name = |lease: &Lease| (lease.snapshot, lease.researcher.clone());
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

/// All that any party has named. A false id ends nothing, since a record reaches only its author's leases on its number.
fn union<'a>(lists: impl IntoIterator<Item = &'a Vec<RecordId>>) -> Vec<RecordId> {
    let ids = lists.into_iter().flat_map(|ids| ids.iter().copied().take(MAX_NAMED / PARTIES));
    BTreeSet::from_iter(ids).into_iter().collect()
}
