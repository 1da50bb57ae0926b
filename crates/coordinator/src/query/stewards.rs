//! What stewards ask of a party: to release a result, or to withdraw a study.
//!
//! A query runs only if all three parties admit it, so one party that remembers a withdrawal is enough. The parties
//! also learn withdrawals from each other, so that none is lost with their catalogs, one after another.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{StoreError, decode, encode};
use trefoil_wire::{Endpoint, PARTIES, Party, Policy, PublicKey, Service, Withdrawal, rpc};

use super::Queries;

const PREFIX: &str = "withdrawn-study/";
const ASK_PERIOD: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// The most withdrawals that are verified at a time, so that another party cannot keep this one busy.
const MAX_LEARNED: usize = 1000;
const ASK_TIMEOUT: Duration = Duration::from_secs(8);

/// The studies whose approvals no longer hold.
pub(crate) struct WithdrawnStudies {
    term: Arc<Term>,
    by_study: Mutex<BTreeMap<String, Withdrawal>>,
}

impl WithdrawnStudies {
    pub async fn open(term: Arc<Term>) -> Result<Self, StoreError> {
        let stored = term
            .catalog()
            .list(PREFIX)
            .await?
            .into_iter()
            .filter_map(|(_, bytes)| decode::<Withdrawal>(&bytes));
        Ok(Self { by_study: Mutex::new(stored.map(|it| (it.study.clone(), it)).collect()), term })
    }

    pub fn check(&self, study: Option<&String>) -> Result<(), Failure> {
        match study.filter(|&study| self.by_study.lock().contains_key(study)) {
            Some(study) => Err(Failure::Refused(format!(
                "a steward has withdrawn the study {study}; `trefoil approvals remove {study}` returns you to self-service"
            ))),
            None => Ok(()),
        }
    }

    pub fn all(&self) -> Vec<Withdrawal> {
        self.by_study.lock().values().cloned().collect()
    }

    async fn add(&self, withdrawal: Withdrawal) -> Result<(), StoreError> {
        let study = withdrawal.study.clone();
        if !self.by_study.lock().contains_key(&study) {
            self.term.write(&[(&format!("{PREFIX}{study}"), Some(&encode(&withdrawal)))]).await?;
            tracing::info!(study, "a study is withdrawn");
            self.by_study.lock().insert(study, withdrawal);
        }
        Ok(())
    }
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
            RetentionRequest::Waiting => encode(&self.detached.waiting().await),
            RetentionRequest::ReleaseResult(name) => encode(&self.detached.release(&name, steward).await?),
            RetentionRequest::WithdrawStudy(withdrawal) if self.is_signed(&withdrawal) => {
                encode(&self.withdrawn.add(withdrawal).await?)
            }
            RetentionRequest::Withdrawals => encode(&self.withdrawn.all()),
            _ => return Err(Failure::Refused("a steward cannot ask that".into())),
        };
        Ok(encoded.into())
    }

    /// Learns the withdrawals that the other parties know, at once and then now and then, for ever.
    pub async fn keep_learning_withdrawals(&self, endpoint: &Endpoint) -> Infallible {
        if self.policy.rules().is_none() {
            return std::future::pending().await;
        }
        let from = async |step: usize| loop {
            let has_answered =
                self.learn_withdrawals(endpoint, (endpoint.party() + step) % PARTIES).await.is_some();
            tokio::time::sleep(if has_answered { ASK_PERIOD } else { RETRY_PAUSE }).await;
        };
        tokio::select! { never = from(1) => never, never = from(2) => never }
    }

    async fn learn_withdrawals(&self, endpoint: &Endpoint, party: Party) -> Option<()> {
        let client = rpc::Client::<_, RetentionReply>::coordinator(endpoint, party, Service::Keep);
        let reply = client.call(&RetentionRequest::Withdrawals, ASK_TIMEOUT).await.ok()?.ok()?;
        let news = decode::<Vec<Withdrawal>>(&reply)?
            .into_iter()
            .filter(|it| self.withdrawn.check(Some(&it.study)).is_ok());
        for withdrawal in news.take(MAX_LEARNED).filter(|it| self.is_signed(it)) {
            self.withdrawn.add(withdrawal).await.ok()?;
        }
        Some(())
    }

    fn is_signed(&self, withdrawal: &Withdrawal) -> bool {
        self.policy.rules().is_some_and(|rules| withdrawal.is_signed_under(rules))
    }
}
