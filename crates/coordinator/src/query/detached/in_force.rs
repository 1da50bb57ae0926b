//! A stored result leaves only under the policy that is in force when it is fetched.

use trefoil_plan::Disclosure;
use trefoil_protocol::query::Refusal;
use trefoil_sandbox::permit::Permit;
use trefoil_store::upload::Failure;

use super::Record;
use crate::query::Queries;
use crate::query::turns::MAX_WAIT;

/// The checks that a result was computed with. It is stored with the shares.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) enum Checked {
    /// Earlier releases did not say.
    #[default]
    Unknown,
    Open,
    By(Disclosure),
}

impl Queries {
    /// A coordinator has one policy for as long as it runs, and has planned each result that it stores.
    pub(super) fn checks_of(&self, record: &Record) -> Checked {
        self.policy
            .rules()
            .map_or(Checked::Open, |rules| Checked::By(Permit::disclosure(&record.basis, rules)))
    }

    /// Refuses a result whose cells were `checked` less strictly than they would be now, or whose query is no longer allowed.
    pub(super) async fn check_policy_in_force(
        &self,
        record: &Record,
        checked: Checked,
    ) -> Result<(), Failure> {
        let Checked::By(now) = self.checks_of(record) else { return Ok(()) };
        let refused = |why: String| {
            Failure::Refused(format!("the policy has become stricter since the query was asked: {why}"))
        };
        match checked {
            Checked::By(then) if then.min_cell >= now.min_cell && then.shows_zeros <= now.shows_zeros => {}
            Checked::Unknown => {}
            _ => return Err(refused("ask it again".into())),
        }

        let (question, newest) = (&record.question, self.ledger.pin_newest().await?);
        let permit =
            Permit::of_admitted(&record.basis, &self.policy, &question.researcher, &question.request.sql)?;
        // A result can outlast its snapshot's entry, and then there are no declarations to compare.
        let Some(snapshot) = self.ledger.pin_again(question.snapshot) else { return Ok(()) };
        let own = self.ledger.schema_of(&snapshot.manifest).await?.version.schema.clone();
        let mut later = vec![self.ledger.schema_of(&newest.manifest).await?];
        later.extend(self.ledger.pending_schema(&newest.manifest).await?);
        if matches!(checked, Checked::By(_))
            && later.iter().all(|it| own.restricted_by(&it.version.schema) == *own)
        {
            return Ok(());
        }
        match self.compile(&record.query(), &snapshot, permit, MAX_WAIT).await {
            // The declarations are checked before any table is looked for.
            Ok(_) | Err(Refusal::TableMissing(_)) => Ok(()),
            Err(Refusal::Failed(failure)) => Err(failure),
            Err(refusal) => Err(refused(refusal.to_string())),
        }
    }
}
