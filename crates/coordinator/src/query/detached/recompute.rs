//! A result that a party has lost is computed again by all three. `crates/coordinator/README.md` argues that this discloses nothing.
//!
//! The party that lacks it takes the query up again, and `run` then asks the other two to do so. Each decides for itself.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_protocol::job::JobId;
use trefoil_protocol::query::Refusal;
use trefoil_protocol::retention::{RetentionRequest, Standing, Ticket};
use trefoil_sandbox::permit::Permit;
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, encode};

use super::run::Peers;
use super::{Detached, Record, Slot, name_of};
use crate::audit::now_s;
use crate::ledger::Pinned;
use crate::query::Queries;

/// A corrupt party can say that it has lost a result as often as it likes.
const MAX_TRIES: u8 = 3;

/// What a ticket keeps for the sake of this module.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Recomputation {
    /// An earlier release's note of the job that was admitted. It only keeps its place in the encoding.
    job: Option<JobId>,
    tries: u8,
    /// During a try: the lineage whose shares could not be read. They may turn up again.
    lost: Option<Digest>,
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
            (ending, _) => ending,
        }
    }
}

/// What a party tells another of a query whose result it has stored.
#[derive(Serialize, Deserialize)]
pub struct Finished {
    record: Record,
    lineage: Digest,
}

impl Finished {
    /// The ticket on which two parties agree. One of them is honest, so all three have admitted and run this query.
    fn agreed(one: Self, other: Self) -> Option<Slot> {
        let core = |Self { record, .. }: &Self| {
            encode(&(record.label, &record.question, &record.basis, record.output_bits))
        };
        let record = Record {
            released_by: one
                .record
                .released_by
                .clone()
                .filter(|_| one.record.released_by == other.record.released_by),
            until_s: one.record.until_s.min(other.record.until_s),
            ending: Some(Ok(())),
            ..one.record.clone()
        };
        (core(&one) == core(&other) && record.until_s > now_s())
            .then(|| Slot { lineages: vec![one.lineage], ..Slot::of(record) })
    }
}

impl Detached {
    pub fn finished(&self, name: &str) -> Option<Finished> {
        let Slot { record, lineages, recomputation, .. } = self.slots.get(name)?;
        let lineage = lineages.first().copied().or(recomputation.lost)?;
        Some(Finished { record: Arc::unwrap_or_clone(record?), lineage })
    }

    /// Takes a ticket of which this party has no trace from the other two.
    async fn restore_ticket(&self, name: &str, peers: &Peers) -> Result<(), Failure> {
        if self.slots.get(name).is_some() {
            return Ok(());
        }
        let [Some(one), Some(other)] =
            peers.call::<Option<Finished>>(RetentionRequest::Record(name.into())).await
        else {
            return Err(Failure::Unavailable("another party cannot be asked about the ticket".into()));
        };
        let _turn = self.changing.lock().await;
        match one.zip(other).and_then(|(one, other)| Finished::agreed(one, other)) {
            Some(slot) if self.slots.get(name).is_none() => Ok(self.write(name, slot).await?),
            _ => Ok(()),
        }
    }
}

impl Queries {
    /// For a researcher whose fetch has failed. Returns whether another fetch may fare better.
    pub async fn recover(self: &Arc<Self>, researcher: &str, ticket: Ticket) -> Result<bool, Failure> {
        let (name, peers) = (name_of(researcher, ticket), Peers::new(self.ledger.endpoint()));
        let was_unknown = self.detached.slots.get(&name).is_none();
        self.detached.restore_ticket(&name, &peers).await?;
        let slot = self.detached.slots.get(&name).unwrap_or_default();
        let Some(record) = slot.record.as_ref().filter(|record| matches!(record.ending, Some(Ok(())))) else {
            return Ok(slot.record.is_some_and(|record| record.ending.is_none()));
        };
        let has_another =
            |it: &Standing| !it.is_running && !it.lineages.is_empty() && it.lineages != slot.lineages;
        if self.detached.shares(&name, &slot).await?.is_some()
            && !peers.ask(record.label).await.iter().flatten().any(has_another)
        {
            return Ok(was_unknown);
        }
        self.recompute(&name).await.map(|()| true)
    }

    /// Takes a finished query up again, unless it runs already.
    pub async fn recompute(self: &Arc<Self>, name: &str) -> Result<(), Failure> {
        let detached = &self.detached;
        detached.restore_ticket(name, &Peers::new(self.ledger.endpoint())).await?;
        let before = detached.slots.get(name).unwrap_or_default();
        let record = match &before.record {
            Some(record) if record.ending.is_none() => return Ok(()),
            Some(record) if matches!(record.ending, Some(Ok(()))) => record,
            _ => return Err(Failure::Refused("it has lost it, or given it up".into())),
        };
        let _snapshot = self.check_recomputing(&before, record).await.map_err(|refusal| match refusal {
            Refusal::Failed(passing @ (Failure::Unavailable(_) | Failure::Tampered(_))) => passing,
            why => Failure::Refused(format!(
                "a party's shares of the result are lost, and cannot be computed again: {why}"
            )),
        })?;

        let mut slot = before.clone();
        if detached.shares(name, &slot).await?.is_none() {
            slot.recomputation.lost = slot.lineages.pop();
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
        Ok(())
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
        self.ledger.pin_newest().await?;
        let snapshot = self.ledger.pin_offered(question.snapshot, true).await?;
        match self.ledger.time_to_erasure(question.snapshot.number).await {
            Some(_) => refused("a batch that it read has been withdrawn".into()),
            None => Ok(snapshot),
        }
    }
}

#[cfg(test)]
mod tests;
