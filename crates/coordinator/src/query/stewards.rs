//! What stewards allow, and what they take back.

use trefoil_protocol::approval::Basis;
use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_records::Author;
use trefoil_sandbox::permit::FOR_RELEASE;
use trefoil_store::upload::Failure;
use trefoil_wire::message::encode;
use trefoil_wire::{Policy, PublicKey, Steward, Terms};

use super::Queries;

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

    pub(super) fn check_not_withdrawn(&self, study: Option<&String>) -> Result<(), Failure> {
        let study = study.filter(|&study| study != FOR_RELEASE);
        match study.filter(|&study| self.ledger.records().state().withdrawn_studies.contains(study)) {
            Some(study) => Err(Failure::Refused(format!(
                "a steward has withdrawn the study {study}; `trefoil approvals remove {study}` returns you to self-service"
            ))),
            None => Ok(()),
        }
    }

    /// Fails while the steward of an approval has yet to answer a restore.
    pub(super) fn check_not_suspended(&self, basis: &Basis) -> Result<(), Failure> {
        let Basis::Approval(approval) = basis else { return Ok(()) };
        let Terms { study, steward, .. } = &approval.terms;
        if self.ledger.continuity().asked_of(steward).is_empty() {
            return Ok(());
        }
        self.check_not_withdrawn(Some(study))?;
        Err(Failure::Unavailable(format!(
            "the study {study} is suspended since a restore, until its steward {steward} has run `trefoil steward confirm`; \
             `trefoil approvals remove {study}` returns you to self-service"
        )))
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
                self.check_not_withdrawn(Some(&approval.terms.study))?;
                self.check_not_suspended(basis)?;
                rules.has_signer_of(approval)
            }
            Basis::Release => rules
                .stewards
                .iter()
                .any(|Steward { name, key }| released_by.is_some_and(|by| by == with_key(name, *key))),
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
            RetentionRequest::Vote(proposal) => {
                encode(&self.vote(Author::Steward(steward.into()), *proposal).await?)
            }
            RetentionRequest::Deliver(ballot) => encode(&self.ledger.records().deliver(*ballot).await?),
            RetentionRequest::Withdrawals => encode(&self.ledger.records().state().withdrawn_studies),
            RetentionRequest::Restores => encode(&self.ledger.continuity().asked_of(steward)),
            RetentionRequest::AnswerRestores(restores) => encode(
                &self.ledger.continuity().note_answer_of(steward, restores.into_iter().collect()).await?,
            ),
            _ => return Err(Failure::Refused("a steward cannot ask that".into())),
        };
        Ok(encoded.into())
    }
}
