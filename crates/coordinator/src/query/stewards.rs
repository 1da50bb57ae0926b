//! What stewards ask of a party: to release a result, or to withdraw a study.
//!
//! A query runs only if all three parties admit it, so one party that remembers a withdrawal is enough. The parties
//! also learn withdrawals from each other, so that none is lost with their catalogs, one after another. Once its steward has
//! left, each party countersigns it, and the other two keep that signature: one of them is then witness enough.

use std::cmp::min_by_key;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_protocol::approval::Basis;
use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{Merge, Mirrored, StoreError, Versioned, encode};
use trefoil_wire::{
    Endpoint, PARTIES, Party, Policy, PublicKey, Service, Signature, Steward, Withdrawal, decode_untrusted,
    rpc,
};

use super::Queries;

const PREFIX: &str = "withdrawn-study/";
const COUNTERSIGNED_PREFIX: &str = "countersigned-study/";
const CONTEXT: &str = "trefoil countersigned withdrawal";
const ASK_PERIOD: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// The most withdrawals that are verified at a time, so that another party cannot keep this one busy.
const MAX_LEARNED: usize = 1000;
const ASK_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Withdrawn(Withdrawal);

/// Two stewards may have withdrawn one study. Either will do.
impl Merge for Withdrawn {
    fn merge(&mut self, other: Self) {
        if encode(&other) < encode(self) {
            *self = other;
        }
    }
}

/// A party's word that it has this withdrawal.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Countersigned {
    party: Party,
    withdrawal: Withdrawal,
    signature: Signature,
}

impl Countersigned {
    fn name(&self) -> String {
        format!("{}/{}", self.party, self.withdrawal.study)
    }

    /// Whether it is signed with the party's present key. Earlier ones may have been stolen.
    fn holds(&self, endpoint: &Endpoint) -> bool {
        let (signer, statement) = (endpoint.network().parties.get(self.party), encode(&self.withdrawal));
        signer.is_some_and(|signer| signer.signing_key.verifies(CONTEXT, &statement, &self.signature))
    }
}

/// The studies whose approvals no longer hold.
pub(crate) struct WithdrawnStudies {
    studies: Mirrored<Withdrawn>,
    /// The other parties' signatures on those.
    countersigned: Mirrored<Versioned<Countersigned>>,
}

impl WithdrawnStudies {
    pub async fn open(term: Arc<Term>, store: &str) -> Result<Self, StoreError> {
        let studies = Mirrored::open(term.clone(), store, PREFIX).await?;
        Ok(Self { studies, countersigned: Mirrored::open(term, store, COUNTERSIGNED_PREFIX).await? })
    }

    pub fn check(&self, study: Option<&String>) -> Result<(), Failure> {
        match study.filter(|study| self.studies.get(study).is_some()) {
            Some(study) => Err(Failure::Refused(format!(
                "a steward has withdrawn the study {study}; `trefoil approvals remove {study}` returns you to self-service"
            ))),
            None => Ok(()),
        }
    }

    pub fn all(&self) -> Vec<Withdrawal> {
        self.studies.all().into_values().map(|withdrawn| withdrawn.0).collect()
    }

    pub async fn mend(&self) -> Result<(), StoreError> {
        self.studies.mend().await?;
        self.countersigned.mend().await
    }

    async fn add(&self, withdrawal: Withdrawal) -> Result<(), StoreError> {
        let study = withdrawal.study.clone();
        self.studies.put(&study, Withdrawn(withdrawal)).await?;
        tracing::info!(study, "a study is withdrawn");
        Ok(())
    }

    /// Takes back what this party has signed itself, and then keeps one signature of each other party on what it has.
    async fn take(&self, mut offered: Vec<Countersigned>, endpoint: &Endpoint) -> Result<(), StoreError> {
        offered.truncate(PARTIES * MAX_LEARNED);
        offered.sort_by_key(|it| it.party != endpoint.party());
        for it in offered {
            let known = self.studies.get(&it.withdrawal.study);
            if it.party == endpoint.party() {
                if known.is_none() && it.holds(endpoint) {
                    self.add(it.withdrawal).await?;
                }
            } else if known.is_some_and(|known| encode(&it.withdrawal).len() <= encode(&known).len()) {
                // A padded one could make this party's answer too long for the third to hear.
                let kept = self.countersigned.get(&it.name());
                if !kept.as_ref().is_some_and(|kept| kept.value.holds(endpoint)) && it.holds(endpoint) {
                    self.countersigned.put(&it.name(), Versioned::after(kept.as_ref(), it)).await?;
                }
            }
        }
        Ok(())
    }
}

/// Who has released a result. A name alone would make a thief's releases good again once the steward has a new key.
pub(super) fn with_key(steward: &str, key: PublicKey) -> String {
    format!("{steward} {}", String::from(key))
}

impl Queries {
    /// The network file's policy, less the stewards whose keys this party has revoked. Their approvals count no longer.
    pub(super) fn policy_in_force(&self) -> Policy {
        let (mut policy, endpoint) = (self.policy.clone(), self.ledger.endpoint());
        if let Policy::Guarded(rules) = &mut policy {
            rules
                .stewards
                .retain(|steward| !endpoint.revocations().is_revoked(endpoint.party(), &steward.key));
        }
        policy
    }

    /// Must pass before any share leaves. What was allowed when it was asked may have been taken back since.
    pub(super) fn check_still_allowed(
        &self,
        basis: &Basis,
        released_by: Option<&str>,
    ) -> Result<(), Failure> {
        let policy = self.policy_in_force();
        let Some(rules) = policy.rules() else { return Ok(()) };
        let has_steward = match basis {
            Basis::SelfService => true,
            Basis::Approval(approval) => {
                self.withdrawn.check(Some(&approval.terms.study))?;
                rules.has_signer_of(approval)
            }
            Basis::Release => rules.stewards.iter().any(|Steward { name, key }| {
                released_by.is_some_and(|by| by == with_key(name, *key) || by == name)
            }),
        };
        if has_steward {
            Ok(())
        } else {
            Err(Failure::Refused("the steward who allowed it is no longer one of this network's".into()))
        }
    }

    /// A certificate alone makes no steward: all three parties must have listed the key in the network file.
    pub(super) async fn run_steward_request(
        &self,
        steward: &str,
        key: PublicKey,
        request: RetentionRequest,
    ) -> RetentionReply {
        if !self.policy.rules().is_some_and(|rules| rules.has_steward(steward, key)) {
            return Err(Failure::Refused(format!("the network file does not list {steward} as a steward")));
        }
        let encoded = match request {
            RetentionRequest::Waiting => encode(&self.detached.waiting()),
            RetentionRequest::ReleaseResult(name, signature) => {
                encode(&self.release(&name, steward, key, signature).await?)
            }
            RetentionRequest::WithdrawStudy(withdrawal) if self.is_signed(&withdrawal) => {
                encode(&self.withdrawn.add(withdrawal).await?)
            }
            RetentionRequest::Withdrawals => encode(&self.withdrawn.all()),
            _ => return Err(Failure::Refused("a steward cannot ask that".into())),
        };
        Ok(encoded.into())
    }

    /// This party's signatures on the withdrawals that no steward's proves, and those that it keeps for the others.
    pub(super) fn countersigned_withdrawals(&self) -> Vec<Countersigned> {
        let sign = |withdrawal| Countersigned {
            party: self.ledger.endpoint().party(),
            signature: self.ledger.signing_key().sign(CONTEXT, &encode(&withdrawal)),
            withdrawal,
        };
        let kept = self.withdrawn.countersigned.all().into_values().map(|kept| kept.value);
        self.withdrawn.all().into_iter().filter(|it| !self.is_signed(it)).map(sign).chain(kept).collect()
    }

    /// Learns the withdrawals that the other parties know, at once and then now and then, for ever.
    pub async fn keep_learning_withdrawals(&self, endpoint: &Endpoint) -> Infallible {
        if self.policy.rules().is_none() {
            return std::future::pending().await;
        }
        let unproved = Mutex::default();
        let from = async |step: usize| loop {
            let has_answered = self
                .learn_withdrawals(endpoint, (endpoint.party() + step) % PARTIES, &unproved)
                .await
                .is_some();
            tokio::time::sleep(if has_answered { ASK_PERIOD } else { RETRY_PAUSE }).await;
        };
        tokio::select! { never = from(1) => never, never = from(2) => never }
    }

    /// One whose steward has left proves nothing, so it waits among the `unproved` for the other party to show it too.
    async fn learn_withdrawals(
        &self,
        endpoint: &Endpoint,
        party: Party,
        unproved: &Mutex<[BTreeMap<String, Withdrawal>; PARTIES]>,
    ) -> Option<()> {
        let client = rpc::Client::<_, RetentionReply>::coordinator(endpoint, party, Service::Keep);
        let reply = client.call(&RetentionRequest::Withdrawals, ASK_TIMEOUT).await.ok()?.ok()?;
        let (withdrawals, countersigned) =
            decode_untrusted::<(Vec<Withdrawal>, Vec<Countersigned>)>(&reply).ok()?;
        let news = withdrawals.into_iter().filter(|it| self.withdrawn.check(Some(&it.study)).is_ok());
        let (mut learned, rest): (Vec<_>, Vec<_>) = news.take(MAX_LEARNED).partition(|it| self.is_signed(it));
        {
            let mut unproved = unproved.lock();
            unproved[party] = rest.into_iter().map(|it| (it.study.clone(), it)).collect();
            let [one, other] = [1, 2].map(|step| &unproved[(endpoint.party() + step) % PARTIES]);
            let twins = one.iter().filter_map(|(study, it)| Some((it, other.get(study)?)));
            // The shorter is no longer than an honest party's.
            learned.extend(twins.map(|(one, other)| min_by_key(one, other, |it| encode(it).len()).clone()));
        }
        for withdrawal in learned {
            self.withdrawn.add(withdrawal).await.ok()?;
        }
        self.withdrawn.take(countersigned, endpoint).await.ok()
    }

    fn is_signed(&self, withdrawal: &Withdrawal) -> bool {
        self.policy.rules().is_some_and(|rules| withdrawal.is_signed_under(rules))
    }
}

#[cfg(test)]
mod tests {
    use trefoil_store::catalog;

    use trefoil_store::decode;

    use super::*;
    use crate::ledger::tests::cluster::{Cluster, SCHEMA};
    use crate::testing::eventually;

    #[tokio::test]
    async fn a_party_keeps_one_sound_signature_of_each_other_and_takes_only_so_many_at_a_time() {
        let (cluster, store) = (Cluster::stopped(SCHEMA, Policy::Open), tempfile::tempdir().unwrap());
        let config = |party| cluster.keys.coordinator(party, 0, &cluster.path(party, "")).unwrap();
        let open = async |catalog| {
            let catalog = catalog::open(cluster.path(0, catalog).to_str().unwrap()).await.unwrap();
            let term = Arc::new(Term::win(catalog, "a", Duration::from_secs(1)).await);
            WithdrawnStudies::open(term, store.path().to_str().unwrap()).await.unwrap()
        };
        let [withdrawal, twin] =
            [(); 2].map(|()| Withdrawal::new("study".into(), &trefoil_wire::PrivateKey::generate()));
        let sign = |party, signer, withdrawal: &Withdrawal| {
            let trefoil_node::Duty::Coordinator(own) = config(signer).duty else { unreachable!() };
            let signature = own.signing_key.sign(CONTEXT, &encode(withdrawal));
            Countersigned { party, withdrawal: withdrawal.clone(), signature }
        };
        let (studies, endpoint) = (open("first").await, config(0).endpoint().unwrap());
        let (own, sound, forged) =
            (sign(0, 0, &withdrawal), sign(1, 1, &withdrawal), sign(1, 2, &withdrawal));
        let kept = |studies: &WithdrawnStudies| {
            Vec::from_iter(studies.countersigned.all().into_values().map(|it| it.value))
        };

        let flood = [vec![forged.clone(); PARTIES * MAX_LEARNED], vec![own.clone()]].concat();
        studies.take(flood, &endpoint).await.unwrap();
        assert!(studies.all().is_empty());
        let offered = vec![sound.clone(), own, sign(1, 1, &twin), sign(2, 1, &withdrawal)];
        studies.take(offered, &endpoint).await.unwrap();
        assert!(kept(&studies) == [sound.clone()]);

        // As if party 1 had replaced its key.
        let stale = Versioned::after(studies.countersigned.get(&forged.name()).as_ref(), forged.clone());
        studies.countersigned.put(&forged.name(), stale).await.unwrap();
        studies.take(vec![sound.clone()], &endpoint).await.unwrap();
        std::fs::remove_dir_all(store.path().join("records")).unwrap();
        studies.mend().await.unwrap();
        assert!(kept(&open("second").await) == [sound]);
    }

    #[tokio::test]
    async fn a_withdrawal_that_no_steward_has_signed_takes_two_parties_and_the_shorter_of_their_copies() {
        let cluster = Cluster::stopped(SCHEMA, Policy::guarded(2));
        let honest = Withdrawal::new("real".into(), &trefoil_wire::PrivateKey::generate());
        let forged = |study: &str| decode::<Withdrawal>(&encode(&(study, 0_u8, vec![0_u8; 9999]))).unwrap();
        for (party, withdrawals) in [(0, vec![honest.clone()]), (2, vec![forged("made up"), forged("real")])]
        {
            let (folder, store) = (tempfile::tempdir().unwrap(), cluster.path(party, "store"));
            let catalog = catalog::open(folder.path().to_str().unwrap()).await.unwrap();
            let term = Arc::new(Term::win(catalog, "a", Duration::from_secs(1)).await);
            let studies = WithdrawnStudies::open(term, store.to_str().unwrap()).await.unwrap();
            for withdrawal in withdrawals {
                studies.add(withdrawal).await.unwrap();
            }
        }
        let cluster = cluster.started();
        let steward = Endpoint::client(&cluster.keys.steward().unwrap()).unwrap();
        let client = rpc::Client::<_, RetentionReply>::coordinator(&steward, 1, Service::Keep);
        let learned = async || {
            let reply = client.call(&RetentionRequest::Withdrawals, Duration::from_secs(60)).await;
            decode::<Vec<Withdrawal>>(&reply.unwrap().unwrap()).unwrap()
        };
        eventually(async || !learned().await.is_empty()).await;
        assert!(learned().await == [honest]);
    }
}
