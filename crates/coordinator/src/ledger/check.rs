//! Testing a batch under MPC for all that circuits rely on, and opening the one bit that says so.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_bits::Plane;
use trefoil_mpc::{Shared, reconstruct};
use trefoil_protocol::job::{Class, Delivery, JobSpec, Outcome, Sink};
use trefoil_store::upload::Failure;
use trefoil_store::{Batch, Digest};
use trefoil_wire::PARTIES;

use super::intake::{PendingChange, Stage};
use super::parties::Request;
use super::uploads::Uploads;

/// The proposer's word to check a batch.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct CheckCommand {
    pub(super) pending: Digest,
    pub(super) nonce: u64,
}

impl CheckCommand {
    fn label(&self) -> Digest {
        Digest::of("trefoil batch check", self)
    }
}

/// One party's two shares of the bit. They exist only once the whole check is verified there.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BitShares {
    lineage: Digest,
    bits: [bool; 2],
}

impl BitShares {
    /// One for each plane of a check's output.
    pub(super) fn all_of(outcome: &Outcome) -> Result<Vec<Self>, Failure> {
        let all = || {
            let Delivery::Shares(shares) = outcome.groups.first()?.first()? else { return None };
            let bits =
                shares[0].planes()?.into_iter().zip(shares[1].planes()?).map(|(a, b)| [a.get(0), b.get(0)]);
            Some(Vec::from_iter(bits.map(|bits| Self { lineage: outcome.lineage, bits })))
        };
        all()
            .filter(|all| !all.is_empty())
            .ok_or_else(|| Failure::Unavailable("a batch's check gave no bit".into()))
    }
}

/// Each share comes from both its holders, so a party that lies about one is found out.
pub(super) fn open(shares: &[BitShares; PARTIES]) -> Result<bool, Failure> {
    if shares.iter().any(|other| other.lineage != shares[0].lineage) {
        return Err(Failure::Unavailable("the parties finished different runs of a check".into()));
    }
    let held = shares.map(|party| Shared::new(party.bits.map(|bit| Plane::filled(1, bit))));
    let bit = reconstruct(held.each_ref()).map_err(|tampering| Failure::Tampered(tampering.to_string()))?;
    Ok(bit.get(0))
}

impl Uploads {
    pub(super) async fn poll_check(
        self: &Arc<Self>,
        order: CheckCommand,
        round: u64,
    ) -> Result<Option<BitShares>, Failure> {
        let Some((_, batch)) = self.batch_to_check(&order).await? else { return Ok(None) };
        self.checks.check_room(&order, |other| other.pending == order.pending)?;
        self.checks.poll(order, round, self.clone().check(order, batch)).await
    }

    pub(super) async fn poll_verdict(
        self: &Arc<Self>,
        order: CheckCommand,
        round: u64,
    ) -> Result<Option<()>, Failure> {
        let Some((pending, batch)) = self.batch_to_check(&order).await? else { return Ok(None) };
        self.verdicts.check_room(&order, |other| other.pending == order.pending)?;
        self.verdicts.poll(order, round, self.clone().judge(order, round, pending, batch)).await
    }

    /// After a restart the batch is unknown here, until its hospital asks again.
    async fn batch_to_check(
        &self,
        order: &CheckCommand,
    ) -> Result<Option<(PendingChange, Arc<Batch>)>, Failure> {
        let arrived = self.ledger.intake.await_arrival(&order.pending).await;
        let Some((pending, _)) = arrived.and_then(|()| self.ledger.intake.look_up(&order.pending)) else {
            return Ok(None);
        };
        let batch =
            pending.batch().cloned().ok_or_else(|| Failure::Refused("a withdrawal has no check".into()))?;
        Ok(Some((pending, batch)))
    }

    async fn check(self: Arc<Self>, order: CheckCommand, batch: Arc<Batch>) -> Result<BitShares, Failure> {
        let schema = self.ledger.schema_of_batch(&batch).await?.version.schema.clone();
        let plan = move || {
            let (hospital, sizes) = (batch.name.hospital, &batch.manifest.sizes);
            JobSpec {
                label: order.label(),
                account: order.pending,
                graph: trefoil_ingest::check_graph(
                    &trefoil_ingest::batch_schema(&schema, sizes),
                    hospital,
                    sizes,
                ),
                datasets: batch.manifest.datasets.clone(),
                sink: Sink::Return,
                class: Class::Background,
            }
        };
        Ok(BitShares::all_of(&self.ledger.parts.jobs.run_in_turn(plan).await?)?[0])
    }

    async fn judge(
        self: Arc<Self>,
        order: CheckCommand,
        round: u64,
        pending: PendingChange,
        batch: Arc<Batch>,
    ) -> Result<(), Failure> {
        // A batch can have passed before a restart, under a first schema that has since been replaced.
        self.ledger.schema_of_batch(&batch).await?;
        if self.ledger.intake.look_up(&order.pending).is_some_and(|(_, stage)| stage == Stage::Passed) {
            return Ok(());
        }
        if open(&self.ledger.poll_all(&Request::Check { order, round }).await?)? {
            return Ok(self.ledger.intake.pass(&pending).await?);
        }
        tracing::warn!(batch = %batch.name, "a batch has failed its check");
        let failure =
            Failure::Refused(format!("{} breaks the schema's rules, or is wrongly encoded", batch.name));
        self.ledger.intake.fail(&order.pending, failure.clone());
        self.collector.discard(batch.folder()).await?;
        Err(failure)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn honest(bits: [bool; PARTIES]) -> [BitShares; PARTIES] {
        let lineage = Digest::default();
        std::array::from_fn(|party| BitShares { lineage, bits: [bits[party], bits[(party + 1) % PARTIES]] })
    }

    #[test]
    fn no_party_can_turn_a_verdict() {
        for pattern in 0..8u8 {
            let shares = honest([1, 2, 4].map(|mask| pattern & mask != 0));
            assert_eq!(open(&shares), Ok(pattern.count_ones() % 2 == 1));
            for (cheat, flips) in (0..PARTIES).flat_map(|party| [(party, 1), (party, 2), (party, 3)]) {
                let mut told = shares;
                told[cheat].bits[0] ^= flips & 1 != 0;
                told[cheat].bits[1] ^= flips & 2 != 0;
                assert!(matches!(open(&told), Err(Failure::Tampered(_))));
            }
        }
    }
}
