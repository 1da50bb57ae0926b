//! How the parties go on without a hospital that does not answer. All three make the same empty refresh, each on its own
//! operator's word, and each decides when it signs whether that is still wanted.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join;
use trefoil_store::upload::Failure;
use trefoil_store::{Batch, BatchName, Change, ChunkSize, Dataset, Digest, Manifest, OptOuts, Refresh};

use super::intake::{PendingChange, Stage};
use super::parties::Request;
use super::sequence::Rank;
use super::{Ledger, Repair};

/// The content of the empty refresh that leaves a hospital's rows out.
pub(super) const LEFT_OUT: Digest = Digest(*b"trefoil: the hospital was silent");

impl Ledger {
    /// Whether this party waits for the hospital's answer to a restore or a loss.
    pub(super) fn awaits(&self, hospital: u32) -> Result<bool, Failure> {
        if !self.is_caught_up() {
            return Err(Failure::Unavailable("it has yet to catch up".into()));
        }
        let (record, now) = self.record_of(hospital);
        Ok(record.is_awaited(&now))
    }

    /// Whether any party does, or queries wait for rows that the hospital cannot send. It fails if none says so, and some cannot tell.
    pub(crate) async fn is_awaited_anywhere(self: &Arc<Self>, hospital: u32) -> Result<bool, Failure> {
        if self.awaits(hospital)? || self.awaits_rows_of_departed(hospital).await? {
            return Ok(true);
        }
        let request = Request::Awaits(hospital);
        let [next, other] = self.peers().map(|peer| self.ask::<bool>(peer, &request));
        match join(next, other).await {
            (Ok(true), _) | (_, Ok(true)) => Ok(true),
            (next, other) => next.and(other),
        }
    }

    /// Fails unless each hospital that this `change` leaves out is still to be left out. The proposer then goes on without it.
    pub(super) async fn check_leaving_out(self: &Arc<Self>, change: &Change) -> Result<(), Failure> {
        for batch in change.added.iter().filter(|it| it.content == LEFT_OUT) {
            let hospital = batch.name.hospital;
            let agreed = self.continuity().agree_to_leave_out(self, hospital).await;
            agreed.inspect_err(|_| self.call_off_leaving_out(hospital, None))?;
        }
        Ok(())
    }

    /// Ends the empty refreshes of this hospital that wait, but for the `wanted` one.
    pub(crate) fn call_off_leaving_out(&self, hospital: u32, wanted: Option<Digest>) {
        for it in self.intake.changes_of(hospital).0 {
            if it.pending.batch().is_some_and(|batch| batch.content == LEFT_OUT) && Some(it.digest) != wanted
            {
                self.intake
                    .fail(&it.digest, Failure::Unavailable("it is no longer to be left out so".into()));
            }
        }
    }
}

impl Repair {
    /// Asks for an empty refresh of this hospital, unless it has nothing to take out. Returns the digest of that change.
    /// It ends the lists whose shares are lost, since every merge anew would have to read them.
    pub(crate) async fn leave_out(self: &Arc<Self>, hospital: u32) -> Result<Option<Digest>, Failure> {
        let (ledger, lost) = (&self.ledger, self.batches_lost_anywhere().await);
        let ends = BTreeSet::from_iter(
            ledger
                .log
                .history()
                .standing_lists(hospital)
                .filter(|it| lost.contains(it))
                .map(|it| it.name.clone()),
        );
        if ends.is_empty() && !ledger.situation_of(hospital).has_rows() {
            return Ok(None);
        }
        ledger.check_can_refresh().await?;
        let recorded = ledger.schema_of(&ledger.newest_known().manifest).await?;
        let (schema, after) = (&recorded.version.schema, ledger.log.history().last_change_by(hospital));
        let id = Digest::of("trefoil left out", &(after, &ends));
        let name = BatchName { hospital, name: format!("left-out-{:.16}", id.to_string()) };
        let sizes = trefoil_ingest::batch_sizes(schema, &vec![0; schema.tables.len()]);
        let sizes = sizes.map_err(|error| Failure::Unavailable(error.to_string()))?;
        let datasets =
            schema.table_groups.iter().zip(&sizes.table_groups).map(|(table_group, extent)| Dataset {
                folder: name.folder(&LEFT_OUT),
                size: ChunkSize { planes: table_group.layout.batch_planes, rows: extent.len },
                chunks: Vec::new(),
            });
        let manifest = Manifest::new(recorded.id, sizes.clone(), datasets.collect());
        let refresh =
            Refresh { name: name.name.clone(), after, contents: LEFT_OUT, opt_outs: OptOuts::Unstated, ends };
        let batch = Batch { refresh: Some(refresh), ..Batch::new(name, LEFT_OUT, LEFT_OUT, manifest) };
        let _claimed = ledger.claim(batch.folder()).await?;
        let pending = PendingChange::Add(batch.into());
        ledger
            .intake
            .enter_at(pending.clone(), Stage::Arrived, Rank::default())
            .map(|_| Some(pending.digest()))
    }
}
