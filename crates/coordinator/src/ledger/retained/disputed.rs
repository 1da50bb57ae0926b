//! Holds on which the other two parties differ, after this one has lost its records. It cannot tell which of them lies.
//! So it deletes nothing that one of them has held, and answers for nothing that it has itself seen released.
//!
//! *Claims.* Each pair of parties remembers the holds that one has claimed and the other lacks, and either gives them back
//! to the other. The third has no say in that. A claim saves files and is never answered for, so it needs no proof: a
//! corrupt party gets no more from it than from a hold of its own.
//!
//! *Releases.* If another party has a hold that this one has seen released, it keeps this one's signature on that. So this
//! one gets its own word back after a loss.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trefoil_protocol::retention::Lease;
use trefoil_store::upload::Failure;
use trefoil_store::{Versioned, encode};
use trefoil_wire::{Network, PARTIES, Party, Role, Signature};

use super::{Holdings, Known, Ledger, MAX_SIGNED, is_in, name_of};
use crate::audit::{DAY_S, now_s};

const CONTEXT: &str = "trefoil countersigned release";

/// A lease that some party has had.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub(super) lease: Lease,
    /// The stamp at which it stood there.
    pub(super) granted: u64,
    /// The stamp of the last request that it was granted to.
    pub(super) keep: u64,
}

/// By the other party of the pair.
pub(crate) type Claims = [Vec<Claim>; PARTIES];

/// A party's word that a lease which stood before `stamp` was released.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct CountersignedRelease {
    party: Party,
    snapshot: u64,
    stamp: u64,
    signature: Signature,
}

impl CountersignedRelease {
    pub(super) fn holds(&self, researcher: &str, network: &Network) -> bool {
        let (signer, statement) =
            (network.parties.get(self.party), encode(&(researcher, self.snapshot, self.stamp)));
        signer.is_some_and(|signer| signer.signing_key.verifies(CONTEXT, &statement, &self.signature))
    }

    /// Gives its signer the note of the release back, if some party has such a lease. That ends none.
    fn restore(&self, researcher: &str, own: &mut Holdings, others: &[Holdings; 2]) {
        let name = (self.snapshot, researcher.to_owned());
        let has_it = |party: &Holdings| party.leases.iter().any(|lease| name_of(lease) == name);
        // On one party's word only if there is room, or it could push out any note with old ones.
        let witnesses = others.iter().filter(|other| has_it(other)).count();
        if has_it(own) || witnesses > usize::from(!own.has_room_for_an_ending(researcher)) {
            own.recall_release(researcher, self.snapshot, self.stamp);
        }
    }
}

impl Ledger {
    /// What this party remembers with each other one.
    pub(crate) fn claims(&self) -> Claims {
        std::array::from_fn(|party| if party == self.party { Vec::new() } else { self.claims_with(party) })
    }

    pub(super) fn claimed_numbers(&self) -> BTreeSet<u64> {
        self.claims().iter().flatten().map(|claim| claim.lease.snapshot).collect()
    }

    /// The leases that this party lacks, and that `peer` has, or that one of the two remembers of the other.
    fn claims_with(&self, peer: Party) -> Vec<Claim> {
        let (own, theirs) = (self.holdings(), self.retained.elsewhere.lock()[peer].clone());
        let stored = self.retained.claims.get("").map(|it| it.value[peer].clone()).unwrap_or_default();
        let told = self.retained.claims_elsewhere.lock()[peer].clone();
        let present = BTreeSet::from_iter(theirs.leases.iter().map(name_of));
        let mut claims = Vec::from_iter(stored.into_iter().chain(told));
        claims.retain(|it| !present.contains(&name_of(&it.lease)) && !theirs.has_seen_end(it));
        claims.extend(theirs.leases.iter().map(|lease| theirs.claim_to(lease)));

        let limits = &self.parts.retention;
        // With a day for the two clocks.
        let term = now_s() + 1..now_s() + (u64::from(limits.snapshot_days) + 1) * DAY_S;
        claims.retain(|claim @ Claim { lease, granted, .. }| {
            let is_readable = || {
                let history = self.log.history();
                is_in(&history, lease) && history.withdrawn_from(lease.snapshot).is_none()
            };
            term.contains(&lease.until_s)
                && Role::Researcher(lease.researcher.clone()).check_name().is_ok()
                && own.find(lease).is_none()
                && is_readable()
                && !own.has_seen_end(claim)
                && self.last_signed_release(lease) <= *granted
        });
        claims.sort_by_key(|it| (name_of(&it.lease), Reverse((it.granted, it.keep, it.lease.until_s))));
        claims.dedup_by_key(|it| name_of(&it.lease));
        claims.sort_by_key(|it| (it.lease.snapshot, Reverse(it.lease.until_s)));
        let by_snapshot = claims.chunk_by(|one, other| one.lease.snapshot == other.lease.snapshot);
        by_snapshot.take(limits.snapshots).flat_map(|it| it.iter().take(MAX_SIGNED)).cloned().collect()
    }

    pub(super) async fn remember_claims(&self) -> Result<(), Failure> {
        let _turn = self.retained.changing.lock().await;
        let (claims, earlier) = (self.claims(), self.retained.claims.get(""));
        if claims != earlier.as_ref().map(|it| it.value.clone()).unwrap_or_default() {
            self.retained.claims.put("", Versioned::after(earlier.as_ref(), claims)).await?;
        }
        Ok(())
    }

    /// This party's signatures on its releases of what the asker holds, and those that it keeps for the others.
    pub(super) fn countersigned_releases(
        &self,
        researcher: &str,
        known: &Known,
    ) -> Vec<CountersignedRelease> {
        let own = self.holdings();
        let sign = |&snapshot: &u64| {
            let stamp = own.released(researcher, snapshot)?;
            let is_later =
                |it: &Lease| name_of(it) == (snapshot, researcher.to_owned()) && own.granted(it) >= stamp;
            if own.leases.iter().any(is_later) {
                return None;
            }
            let signature = self.parts.signing_key.sign(CONTEXT, &encode(&(researcher, snapshot, stamp)));
            Some(CountersignedRelease { party: self.party, snapshot, stamp, signature })
        };
        let kept = self.retained.countersigned_releases.get(researcher).into_iter().flat_map(|it| it.value);
        known.held.iter().filter_map(sign).chain(kept).collect()
    }

    /// Takes back this party's own, and keeps each other party's latest for each lease that still stands here.
    pub(super) async fn take_countersigned_releases(
        &self,
        researcher: &str,
        offered: Vec<CountersignedRelease>,
        theirs: &[Holdings; 2],
    ) -> Result<(), Failure> {
        for it in offered.iter().filter(|it| it.party == self.party) {
            self.change_leases(|own| {
                it.restore(researcher, own, theirs);
                Ok(())
            })
            .await?;
        }
        let _turn = self.retained.changing.lock().await;
        let (own, earlier) = (self.holdings(), self.retained.countersigned_releases.get(researcher));
        let kept = earlier.as_ref().map_or(&[][..], |earlier| &earlier.value);
        let mut all = Vec::from_iter(offered.into_iter().chain(kept.iter().cloned()));
        all.retain(|it| {
            let is_its = |lease: &&Lease| name_of(lease) == (it.snapshot, researcher.to_owned());
            it.party != self.party
                && own.leases.iter().find(is_its).is_some_and(|lease| it.stamp > own.granted(lease))
        });
        all.sort_by_key(|it| (it.party, it.snapshot, Reverse(it.stamp)));
        all.dedup_by_key(|it| (it.party, it.snapshot));
        if all != kept {
            let all = Versioned::after(earlier.as_ref(), all);
            self.retained.countersigned_releases.put(researcher, all).await?;
        }
        Ok(())
    }
}
