//! A lost result that cannot be borrowed is computed again by all three. `crates/coordinator/README.md` argues that this discloses nothing.
//!
//! The party that lacks it takes the query up again, and `run` then asks the other two to do so. Each decides for itself.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_protocol::audit::Question;
use trefoil_protocol::job::JobId;
use trefoil_protocol::query::Refusal;
use trefoil_protocol::retention::{Prerequisites, Standing, Ticket};
use trefoil_protocol::tables::may_read_stored;
use trefoil_sandbox::permit::Permit;
use trefoil_store::Digest;
use trefoil_store::upload::Failure;

use super::run::Peers;
use super::{Record, Slot, name_of};
use crate::audit::now_s;
use crate::ledger::Pinned;
use crate::query::{Queries, Query};

/// A corrupt party can say that it has lost a result as often as it likes.
const MAX_TRIES: u8 = 3;
/// No outcome has it. A ticket with this lineage has its result computed when that is asked for.
pub(super) const NO_LINEAGE: Digest = Digest([0; 32]);

/// Stands for a job that is not known. No plan has it.
pub(super) const NO_JOB: JobId = Digest([0; 32]);

/// What a ticket keeps for the sake of this module.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Recomputation {
    /// If shares have been fetched, here or at a party that the ticket was taken from: the job that they were of.
    pub job: Option<JobId>,
    tries: u8,
    /// During a try: the lineage whose shares could not be read. They may turn up again.
    pub lost: Option<Digest>,
    /// Why the last try has failed.
    failure: Option<String>,
}

impl Recomputation {
    /// What the ticket is left with. A try that fails takes nothing away, unless a proof has failed.
    pub fn end(
        &mut self,
        ending: Result<Digest, Refusal>,
        refusal: Option<&Refusal>,
    ) -> Result<Digest, Refusal> {
        self.failure = refusal.filter(|_| self.tries > 0).map(Refusal::to_string);
        match (ending, self.lost.take()) {
            (Err(refusal), Some(lost)) if !matches!(refusal, Refusal::Failed(Failure::Tampered(_))) => {
                Ok(lost)
            }
            // Only the researcher can have the table stored again, and a fetch does so.
            (Err(Refusal::TableMissing(_)), None) => Ok(NO_LINEAGE),
            (ending, _) => ending,
        }
    }
}

impl Slot {
    /// The job whose answer the researcher may have seen.
    pub(super) fn fetched_job(&self) -> Option<JobId> {
        self.recomputation.job.or(self.is_fetched.then_some(NO_JOB))
    }

    /// One job always gives one answer. Another plan may break ties or mask cells in another way.
    pub(super) fn check_same_answer(&self, job: JobId) -> Result<(), Failure> {
        if self.fetched_job().is_some_and(|fetched| fetched != job) {
            let why = "its result was fetched and then lost, and under the present release and policy the answer could differ; ask it again";
            return Err(Failure::Refused(why.into()));
        }
        Ok(())
    }
}

impl Queries {
    /// For a researcher whose fetch has failed. Returns whether another fetch may fare better.
    pub async fn recover(self: &Arc<Self>, researcher: &str, ticket: Ticket) -> Result<bool, Failure> {
        let (name, peers) = (name_of(researcher, ticket), Peers::new(self.ledger.endpoint()));
        let was_unknown = self.detached.slots.get(&name).is_none();
        self.detached.restore_ticket(&name, &peers).await?;
        let was_lost = self.detached.check_stored(researcher, ticket).await.is_err();
        let has_result = self.repair_result(&name).await?.is_ok();
        let slot = self.detached.slots.get(&name).unwrap_or_default();
        let Some(record) = slot.finished() else {
            return Ok(slot.record.is_some_and(|record| record.ending.is_none()));
        };
        let has_another =
            |it: &Standing| !it.is_running && !it.lineages.is_empty() && it.lineages != slot.lineages;
        if has_result && !peers.ask(record.label).await.iter().flatten().any(has_another) {
            return Ok(was_unknown || was_lost);
        }
        self.recompute(&name).await.map(|_| true)
    }

    /// For the same researcher, before that. It is asked of all three first, so that none spends a try in vain.
    pub async fn prerequisites(
        &self,
        researcher: &str,
        ticket: Ticket,
    ) -> Result<Option<Prerequisites>, Failure> {
        let name = name_of(researcher, ticket);
        self.detached.restore_ticket(&name, &Peers::new(self.ledger.endpoint())).await?;
        let has_result = self.repair_result(&name).await?.is_ok();
        let slot = self.detached.slots.get(&name).unwrap_or_default();
        let Some(record) = slot.live() else { return Ok(None) };
        let missing_table = match self.check_recomputing(&slot, record).await {
            Err(Refusal::TableMissing(place)) => Some(place),
            _ => None,
        };
        let (sql, snapshot) = (record.question.request.sql.clone(), record.question.snapshot.number);
        Ok(Some(Prerequisites { sql, snapshot, missing_table, has_result }))
    }

    /// Pins a snapshot that no lease keeps, if the query only stores a table that its researcher's ticket on it reads.
    pub(in crate::query) async fn pin_for_a_ticket_s_table(
        &self,
        query: &Query,
        number: u64,
    ) -> Result<Option<Pinned>, Refusal> {
        let is_its = |question: &Question| {
            (&question.researcher, question.snapshot.number) == (&query.researcher, number)
                && stores_a_table_of(&query.request.sql, &question.request.sql)
        };
        let slots = self.detached.slots.all();
        match slots.values().filter_map(Slot::live).find(|record| is_its(&record.question)) {
            Some(record) if self.ledger.time_to_erasure(number).await.is_none() => {
                self.ledger.pin_offered(record.question.snapshot, true).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Takes a finished query up again, unless it runs already. If a saved table must be stored first, returns its place.
    pub async fn recompute(self: &Arc<Self>, name: &str) -> Result<Option<usize>, Failure> {
        let detached = &self.detached;
        detached.restore_ticket(name, &Peers::new(self.ledger.endpoint())).await?;
        let before = detached.slots.get(name).unwrap_or_default();
        let record = match &before.record {
            Some(record) if record.ending.is_none() => return Ok(None),
            Some(record) if matches!(record.ending, Some(Ok(()))) => record,
            _ => return Err(Failure::Refused("it has lost it, or given it up".into())),
        };
        let _snapshot = match self.check_recomputing(&before, record).await {
            Ok(snapshot) => snapshot,
            Err(Refusal::TableMissing(place)) => return Ok(Some(place)),
            Err(Refusal::Failed(passing @ (Failure::Unavailable(_) | Failure::Tampered(_)))) => {
                return Err(passing);
            }
            Err(why) => {
                return Err(Failure::Refused(format!(
                    "a party's shares of the result are lost, and cannot be computed again: {why}"
                )));
            }
        };

        let mut slot = before.clone();
        match detached.shares(name, &slot).await? {
            // An earlier release did not note it at the fetch.
            Some(file) => slot.recomputation.job = slot.fetched_job().map(|_| file.admission.job),
            None => slot.recomputation.lost = slot.lineages.pop(),
        }
        slot.recomputation.tries += 1;
        let record = Arc::new(Record { ending: None, ..Record::clone(record) });
        let _turn = detached.changing.lock().await;
        // Whoever has asked will look again.
        if detached.slots.get(name).as_ref() == Some(&before) {
            detached.write(name, Slot { record: Some(record.clone()), ..slot }).await?;
            tracing::warn!(query = ?record.label, "a party has lost a result, which is computed again");
            self.run_detached(name.into(), record, None);
        }
        Ok(None)
    }

    /// All that would be checked if the query were asked now, but for the budget. Pins its snapshot.
    async fn check_recomputing(&self, slot: &Slot, record: &Record) -> Result<Pinned, Refusal> {
        let (Record { question, basis, .. }, refused) = (record, |why| Err(Failure::Refused(why).into()));
        if slot.recomputation.tries >= MAX_TRIES {
            let why = slot.recomputation.failure.clone();
            return refused(why.unwrap_or_else(|| format!("that has been done {MAX_TRIES} times")));
        }
        if slot.lineages.is_empty() || slot.until_s <= now_s() {
            return refused("its ticket is too old".into());
        }
        let permit = Permit::of(basis, &self.policy_in_force(), &question.researcher, &question.request.sql)?;
        self.ledger.records().await_caught_up().await?;
        self.check_not_withdrawn(permit.study.as_ref())?;
        self.leases.repair_for_ticket(question.snapshot.number).await?;
        let snapshot = self.ledger.pin_offered(question.snapshot, true).await?;
        if self.ledger.time_to_erasure(question.snapshot.number).await.is_some() {
            return refused("a batch that it read has been withdrawn".into());
        }
        if may_read_stored(&question.request.sql) {
            self.check_tables(&record.query(), &snapshot, permit).await?;
        }
        Ok(snapshot)
    }
}

/// Whether `text` is `sql` after the setting that has one of its tables stored.
fn stores_a_table_of(text: &str, sql: &str) -> bool {
    let parts = text.strip_prefix("SET store_table = ").and_then(|rest| rest.split_once("; "));
    parts.is_some_and(|(place, query)| place.parse::<usize>().is_ok() && query == sql)
}

#[cfg(test)]
mod tests;
