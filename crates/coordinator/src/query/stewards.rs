//! What stewards ask of a party: to release a result, or to withdraw a study.
//!
//! A query runs only if all three parties admit it, so one party that remembers a withdrawal is enough.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_store::catalog::Term;
use trefoil_store::upload::Failure;
use trefoil_store::{StoreError, encode};
use trefoil_wire::PublicKey;

use super::Queries;

const PREFIX: &str = "withdrawn-study/";

/// The studies whose approvals no longer hold.
pub(crate) struct WithdrawnStudies {
    term: Arc<Term>,
    names: Mutex<BTreeSet<String>>,
}

impl WithdrawnStudies {
    pub async fn open(term: Arc<Term>) -> Result<Self, StoreError> {
        let names =
            term.catalog().list(PREFIX).await?.into_iter().map(|(key, _)| key[PREFIX.len()..].to_owned());
        Ok(Self { names: Mutex::new(names.collect()), term })
    }

    pub fn check(&self, study: Option<&String>) -> Result<(), Failure> {
        match study.filter(|&study| self.names.lock().contains(study)) {
            Some(study) => Err(Failure::Refused(format!(
                "a steward has withdrawn the study {study}; `trefoil approvals remove {study}` returns you to self-service"
            ))),
            None => Ok(()),
        }
    }

    async fn add(&self, study: String, steward: &str) -> Result<(), StoreError> {
        self.term.write(&[(&format!("{PREFIX}{study}"), Some(steward.as_bytes()))]).await?;
        tracing::info!(steward, study, "withdrew a study");
        self.names.lock().insert(study);
        Ok(())
    }
}

impl Queries {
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
            RetentionRequest::WithdrawStudy(study) => encode(&self.withdrawn.add(study, steward).await?),
            _ => return Err(Failure::Refused("only a researcher can ask that".into())),
        };
        Ok(encoded.into())
    }
}
