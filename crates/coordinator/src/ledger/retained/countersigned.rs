//! Holds that no researcher's signature proves: an earlier release asked for none, and keys and roots cease to count.
//! Each party signs its own, and the other two keep that signature. So a party that has lost both catalog and store gets its own word back from either, who can neither add to it nor
//! alter it.

use serde::{Deserialize, Serialize};
use trefoil_protocol::retention::{Lease, SignedLeaseChange};
use trefoil_store::upload::Failure;
use trefoil_store::{Versioned, encode};
use trefoil_wire::{Network, Party, Signature};

use super::{Holdings, Ledger, is_in, name_of};

const CONTEXT: &str = "trefoil countersigned lease";

/// A party's word that it has granted a lease.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct CountersignedLease {
    pub(super) party: Party,
    lease: Lease,
    /// The stamp at which it stood.
    granted: u64,
    signature: Signature,
}

impl CountersignedLease {
    /// Whether it is this researcher's, and signed with the party's present key. Earlier ones may have been stolen.
    pub(super) fn holds(&self, researcher: &str, network: &Network) -> bool {
        let (signer, statement) = (network.parties.get(self.party), encode(&(&self.lease, self.granted)));
        self.lease.researcher == researcher
            && signer.is_some_and(|signer| signer.signing_key.verifies(CONTEXT, &statement, &self.signature))
    }

    /// Gives its signer the lease back, unless some party has seen it end.
    pub(super) fn restore(&self, own: &mut Holdings, others: &[Holdings; 2]) {
        let Self { lease, granted, .. } = self;
        let is_lost = own.find(lease).is_none() && *granted > own.stamp(&lease.researcher);
        if is_lost && Holdings::stands_at(others, lease, *granted) {
            // Not as far as `granted`, since other leases of that stamp may be still to come.
            own.advance(&lease.researcher, 0);
            own.grant(lease.clone(), *granted);
        }
    }

    /// Gives its signer the whole term back, as far as one of the `others` bears it out. The other may have understated
    /// it. A request that has come here, or one of the signed `changes`, may have been for fewer days, and stands.
    pub(super) fn lengthen(&self, own: &mut Holdings, changes: &[SignedLeaseChange], others: &[Holdings; 2]) {
        let is_on_the_same = |it: &&Lease| (it.digest, it.made_s) == (self.lease.digest, self.lease.made_s);
        let Some(lease) = own.find(&self.lease).filter(is_on_the_same).cloned() else { return };
        let is_renewal = |it: &SignedLeaseChange| {
            it.change.snapshot == lease.snapshot && it.change.days.is_some() && it.change.stamp > self.granted
        };
        if lease.until_s < self.lease.until_s
            && !own.was_ever_asked(&lease)
            && !changes.iter().any(is_renewal)
        {
            let claims = others.iter().filter_map(|other| other.find(&lease)).map(|it| it.until_s);
            let (until_s, granted) = (claims.fold(lease.until_s, u64::max), own.granted(&lease));
            own.grant(Lease { until_s: until_s.min(self.lease.until_s), ..lease }, granted);
        }
    }
}

impl Ledger {
    /// This party's signatures on a researcher's unproved leases, and those that it keeps for the others.
    pub(super) fn countersigned(&self, researcher: &str) -> Vec<CountersignedLease> {
        let own = self.holdings();
        let sign = |lease: &Lease| {
            let granted = own.granted(lease);
            let signature = self.parts.signing_key.sign(CONTEXT, &encode(&(lease, granted)));
            CountersignedLease { party: self.party, lease: lease.clone(), granted, signature }
        };
        let kept = self.retained.countersigned.get(researcher).into_iter().flat_map(|kept| kept.value);
        self.unproved_leases(&own, researcher).iter().map(sign).chain(kept).collect()
    }

    /// Whether another party has signed that it has this lease.
    pub(super) fn is_countersigned(&self, lease: &Lease) -> bool {
        let kept = self.retained.countersigned.get(&lease.researcher);
        kept.is_some_and(|kept| kept.value.iter().any(|it| name_of(&it.lease) == name_of(lease)))
    }

    /// Keeps one signature of each other party on each unproved lease that this one has too.
    pub(super) async fn remember_countersigned(
        &self,
        researcher: &str,
        offered: Vec<CountersignedLease>,
    ) -> Result<(), Failure> {
        let _turn = self.retained.changing.lock().await;
        let (own, earlier) = (self.holdings(), self.retained.countersigned.get(researcher));
        let kept = earlier.as_ref().map_or(&[][..], |earlier| &earlier.value);
        let sound = kept.iter().filter(|it| it.holds(researcher, self.endpoint().network())).cloned();
        let unproved = self.unproved_leases(&own, researcher);
        let mut all = Vec::from_iter(sound.chain(offered));
        all.retain(|it| {
            let is_it = |own: &Lease| (own.snapshot, own.made_s) == (it.lease.snapshot, it.lease.made_s);
            it.party != self.party && unproved.iter().any(is_it)
        });
        all.sort_by_key(|it| (it.party, name_of(&it.lease)));
        all.dedup_by_key(|it| (it.party, name_of(&it.lease)));
        if all != kept {
            self.retained.countersigned.put(researcher, Versioned::after(earlier.as_ref(), all)).await?;
        }
        Ok(())
    }

    fn unproved_leases(&self, own: &Holdings, researcher: &str) -> Vec<Lease> {
        let changes = self.lease_changes(researcher);
        let is_proved = |lease: &Lease| {
            // The signature has only the number, which says nothing of a snapshot that was dropped.
            let is_in_log = is_in(&self.log.history(), lease);
            is_in_log
                && changes.iter().any(|signed| {
                    (signed.change.snapshot, signed.change.days.is_some()) == (lease.snapshot, true)
                        && self.counts(signed, researcher)
                })
        };
        own.leases
            .iter()
            .filter(|lease| lease.researcher == researcher && !is_proved(lease))
            .cloned()
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use trefoil_client::retention::RetentionClient;
    use trefoil_store::catalog;
    use trefoil_wire::{PARTIES, Revocation, Role};

    use super::super::{OLD_KEY, OldHoldings, attacks};
    use super::*;
    use crate::audit::{DAY_S, now_s};
    use crate::ledger::tests::cluster::Cluster;
    use crate::testing::eventually;

    /// Ada has kept snapshots 1 and 2 under an earlier release.
    async fn upgraded() -> Cluster {
        let (cluster, mut leases) = (Cluster::start(), Vec::new());
        let bob = cluster.keys.profile(Role::Researcher("bob".into())).unwrap();
        for number in [1, 2] {
            cluster.upload(1, &number.to_string(), &[1]).await.unwrap();
            RetentionClient::new(&bob).unwrap().keep(number, 1, "bob").await.unwrap();
            leases.push((number, cluster.newest(0).await.time_s, "ada".into(), now_s() + DAY_S));
        }
        let old: OldHoldings = (leases, [("ada".into(), now_s() * 1_000_000)].into());
        (0..PARTIES).for_each(|party| cluster.kill_party(party));
        for party in 0..PARTIES {
            let catalog = catalog::open(cluster.path(party, "catalog").to_str().unwrap()).await.unwrap();
            assert!(catalog.swap(&[], &[(OLD_KEY, Some(&encode(&old)))]).await.unwrap());
            cluster.start_party(party);
        }
        cluster.await_ready();
        cluster
    }

    fn adas(cluster: &Cluster, party: Party) -> Vec<Lease> {
        cluster.ledger(party).leases().into_iter().filter(|lease| lease.researcher == "ada").collect()
    }

    async fn await_signatures(cluster: &Cluster, witness: Party, leases: usize) {
        eventually(async || cluster.ledger(witness).countersigned("ada").len() == PARTIES * leases).await;
    }

    /// Returns once they have heard both others about ada.
    async fn lose_all_records(cluster: &Cluster, parties: [Party; 2]) {
        parties.into_iter().for_each(|party| cluster.kill_party(party));
        for party in parties {
            for lost in ["catalog", "store/records"] {
                fs::remove_dir_all(cluster.path(party, lost)).unwrap();
            }
            cluster.start_party(party);
        }
        cluster.await_ready();
        for party in parties {
            eventually(async || cluster.ledger(party).retained.fetched.lock().contains_key("ada")).await;
        }
    }

    #[tokio::test]
    async fn an_earlier_release_s_holds_come_back_from_one_party_until_they_are_released() {
        let cluster = upgraded().await;
        let leases = adas(&cluster, 0);
        // The second time, the witness is a party that had them from another.
        for (parties, witness) in [([0, 1], 2), ([1, 2], 0)] {
            await_signatures(&cluster, witness, 2).await;
            lose_all_records(&cluster, parties).await;
            assert_eq!(parties.map(|party| adas(&cluster, party)), [&leases[..]; 2]);
        }
        await_signatures(&cluster, 2, 2).await;
        let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
        RetentionClient::new(&ada).unwrap().release(1).await.unwrap();
        lose_all_records(&cluster, [0, 1]).await;
        assert_eq!([0, 1, 2].map(|party| adas(&cluster, party)), [&leases[1..]; 3]);
    }

    #[tokio::test]
    async fn so_does_a_hold_whose_researcher_s_key_is_revoked() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
        RetentionClient::new(&ada).unwrap().keep(1, 30, "ada").await.unwrap();
        let revocations =
            (0..PARTIES).map(|party| Revocation::new(cluster.keys.authority(party), ada.key.public()));
        let revocations = Vec::from_iter(revocations);
        (0..PARTIES)
            .for_each(|party| cluster.ledger(party).endpoint().revocations().learn(revocations.clone()));
        // As it does every few minutes.
        let (witness, has_all) =
            (cluster.ledger(2), || cluster.ledger(2).countersigned("ada").len() == PARTIES);
        eventually(async || {
            witness.mend_leases().await.is_ok() && witness.level_with_peers().await.is_ok() && has_all()
        })
        .await;
        let mut own = Holdings::default();
        let its_own = witness.countersigned("ada").into_iter().filter(|it| it.party == 0);
        its_own.for_each(|it| it.restore(&mut own, &[witness.holdings(), Holdings::default()]));
        assert_eq!(own.leases, adas(&cluster, 0));
    }

    #[tokio::test]
    async fn and_one_that_keeps_a_dropped_snapshot_s_number_from_being_read() {
        let cluster = Cluster::start();
        let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
        cluster.upload(1, "empty", &[]).await.unwrap();
        cluster.upload(1, "paper", &[10]).await.unwrap();
        RetentionClient::new(&ada).unwrap().keep(2, 30, "ada").await.unwrap();
        cluster.upload(1, "last", &[]).await.unwrap();
        cluster.lose_the_log_from(cluster.log(0).await[1].position()).await;
        eventually(async || cluster.upload(2, "other", &[7]).await.is_ok()).await;
        for (parties, witness) in [([0, 1], 2), ([1, 2], 0)] {
            await_signatures(&cluster, witness, 1).await;
            lose_all_records(&cluster, parties).await;
        }
        let answer = trefoil_client::query::run(&ada, "SELECT SUM(person) FROM visits", Some(2), drop).await;
        assert!(answer.is_err_and(|error| error.to_string().contains("gone back")));
    }

    #[tokio::test]
    async fn nor_is_one_ended_by_a_cheat_and_a_party_that_has_lost_it() {
        let cluster = upgraded().await;
        await_signatures(&cluster, 0, 2).await;
        cluster.ledger(2).release("ada", 1, u64::MAX).await.unwrap();
        attacks::lose_records(&cluster, 1);
        let later = cluster.ledger(0).holdings().stamp("ada") + 1000;
        cluster.ledger(1).release("ada", 9, later).await.unwrap();
        attacks::hear_the_others(&cluster.ledger(0)).await;
        assert_eq!(adas(&cluster, 0).len(), 2);
    }

    #[tokio::test]
    async fn nor_cut_short_by_a_cheat_while_the_others_lose_it_in_turn() {
        let cluster = upgraded().await;
        await_signatures(&cluster, 0, 2).await;
        let (leases, cheat) = (adas(&cluster, 0), cluster.ledger(2));
        let _turn = cheat.retained.changing.lock().await;
        let mut holdings = cheat.holdings();
        holdings.advance("ada", 0);
        holdings.leases.iter_mut().for_each(|lease| lease.until_s = now_s() + 600);
        cheat.retained.own.put("", holdings).await.unwrap();
        cheat
            .retained
            .countersigned
            .put("ada", Versioned::after(cheat.retained.countersigned.get("ada").as_ref(), vec![]))
            .await
            .unwrap();
        for (party, witness) in [(1, 0), (0, 1)] {
            let kept = || cluster.ledger(witness).countersigned("ada");
            eventually(async || kept().iter().filter(|it| it.party == party).count() == 2).await;
            attacks::lose_records(&cluster, party);
            eventually(async || cluster.ledger(party).retained.fetched.lock().contains_key("ada")).await;
        }
        assert_eq!([adas(&cluster, 0), adas(&cluster, 1)], [&leases[..]; 2]);
    }

    #[tokio::test]
    async fn that_party_can_neither_add_nor_alter_one() {
        let cluster = upgraded().await;
        await_signatures(&cluster, 2, 2).await;
        let cheat = cluster.ledger(2);
        // It must not come to its senses.
        let _turn = cheat.retained.changing.lock().await;
        let (mut holdings, earlier) = (cheat.holdings(), cheat.retained.countersigned.get("ada"));
        holdings.advance("ada", 0);
        holdings.leases.iter_mut().for_each(|lease| lease.until_s += DAY_S);
        cheat.retained.own.put("", holdings).await.unwrap();
        let mut forged = cheat.countersigned("ada");
        for it in &mut forged {
            match it.party {
                2 => it.party = 0,
                _ => it.lease.until_s += DAY_S,
            }
        }
        cheat.retained.countersigned.put("ada", Versioned::after(earlier.as_ref(), forged)).await.unwrap();
        lose_all_records(&cluster, [0, 1]).await;
        assert_eq!([adas(&cluster, 0), adas(&cluster, 1)], [[], []]);
    }

    #[tokio::test]
    async fn a_party_s_own_word_gives_back_only_a_hold_that_it_has_lost_and_another_still_has() {
        let cluster = upgraded().await;
        let (signed, witness) =
            (cluster.ledger(0).countersigned("ada").remove(0), cluster.ledger(2).holdings());
        assert!(signed.holds("ada", &cluster.network) && !signed.holds("bob", &cluster.network));
        let restored = |mut own: Holdings, other: Holdings| {
            signed.restore(&mut own, &[witness.clone(), other]);
            own.leases
        };
        let released =
            Holdings { stamps: [("ada".into(), signed.granted + 1)].into(), ..Holdings::default() };
        let renewed = vec![Lease { until_s: u64::MAX, ..signed.lease.clone() }];
        assert_eq!(restored(Holdings::default(), Holdings::default()), std::slice::from_ref(&signed.lease));
        assert_eq!(restored(released.clone(), Holdings::default()), []);
        assert_eq!(restored(Holdings::default(), released), []);
        assert_eq!(
            restored(Holdings { leases: renewed.clone(), ..Holdings::default() }, witness.clone()),
            renewed
        );
    }

    #[tokio::test]
    async fn a_party_takes_only_so_many_signatures_and_keeps_one_sound_one_of_each_other_for_each_hold() {
        let cluster = upgraded().await;
        await_signatures(&cluster, 1, 2).await;
        await_signatures(&cluster, 2, 2).await;
        let (ledger, cheat) = (cluster.ledger(1), cluster.ledger(2));
        cluster.kill_node(1, "coordinator");
        let kept = || ledger.retained.countersigned.get("ada").unwrap();
        let (sound, mut offered) = (kept().value, cheat.countersigned("ada"));
        let lease = Lease { snapshot: 9, ..offered[0].lease.clone() };
        offered.push(CountersignedLease { lease, ..offered[0].clone() });
        let spoiled = sound.iter().map(|it| CountersignedLease { granted: 0, ..it.clone() }).collect();
        ledger.retained.countersigned.put("ada", Versioned::after(Some(&kept()), spoiled)).await.unwrap();
        ledger.remember_countersigned("ada", [&offered[..]; 2].concat()).await.unwrap();
        assert!(kept().value == sound);

        let records = cluster.path(1, "store/records/kept-countersigned");
        fs::remove_dir_all(&records).unwrap();
        ledger.mend_leases().await.unwrap();
        assert!(records.exists());

        let (_turn, most) = (cheat.retained.changing.lock().await, PARTIES * super::super::MAX_SIGNED);
        let many =
            Versioned::after(cheat.retained.countersigned.get("ada").as_ref(), vec![sound[0].clone(); most]);
        cheat.retained.countersigned.put("ada", many).await.unwrap();
        let taken = async || ledger.fetch_proofs("ada", &mut vec![2]).await.countersigned.len();
        eventually(async || match taken().await {
            0 => false,
            count => (assert_eq!(count, most), true).1,
        })
        .await;
    }

    #[tokio::test]
    async fn only_a_sound_signature_for_keeping_that_very_snapshot_spares_a_hold_the_parties_own() {
        let cluster = Cluster::start();
        cluster.upload(1, "first", &[1]).await.unwrap();
        let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
        RetentionClient::new(&ada).unwrap().keep(1, 30, "ada").await.unwrap();
        let ledger = cluster.ledger(1);
        cluster.kill_node(1, "coordinator");
        assert!(ledger.countersigned("ada").is_empty());
        let mut altered = ledger.lease_changes("ada").remove(0);
        altered.change.stamp += 1;
        let [mut other, mut release] = [(); 2].map(|()| altered.change.clone());
        (other.snapshot, release.days) = (2, None);
        for signed in [altered, other.sign(&ada), release.sign(&ada)] {
            let changes = Versioned::after(ledger.retained.signed.get("ada").as_ref(), vec![signed]);
            ledger.retained.signed.put("ada", changes).await.unwrap();
            assert_eq!(ledger.countersigned("ada").len(), 1);
        }
    }
}
