//! Opening the one bit that says whether the timelines fit their declared blocks. See `docs/blocks.md`.

use std::sync::Arc;

use trefoil_ingest::Merge;
use trefoil_protocol::job::{Class, JobSpec, Sink};
use trefoil_protocol::summary::GraphSummary;
use trefoil_schema::Packing;
use trefoil_store::Digest;
use trefoil_store::upload::Failure;

use super::check::{BitShares, open};
use super::merge::MergeCommand;
use super::parties::Request;
use super::{Ledger, Pinned, blocking};

impl Ledger {
    /// The merge that packs the `parent`, if the order is for that and the rows fit.
    ///
    /// Nothing is lost without blocks, so a party refuses a packing that could fill its store and so stop uploads.
    pub(super) async fn packing(
        self: &Arc<Self>,
        order: &MergeCommand,
        parent: &Pinned,
        round: u64,
    ) -> Result<Option<Merge>, Failure> {
        if !order.packs {
            return Ok(None);
        }
        let (schema, sizes) = (self.schema_of(&parent.manifest).await?, parent.manifest.sizes.clone());
        let (merge, needed_bytes) = blocking(move || {
            let merge = trefoil_ingest::pack_graph(&schema.version.schema, &sizes);
            let needed_bytes = GraphSummary::of(&merge.graph, &Class::Background).peak_store_bytes();
            (merge, needed_bytes)
        })
        .await?;
        let room_bytes = self.parts.jobs.store_room_bytes();
        if needed_bytes > room_bytes {
            return Err(Failure::Refused(format!(
                "packing needs {} MiB in the store while it runs, and there is room for {}",
                needed_bytes.div_ceil(1 << 20),
                room_bytes >> 20
            )));
        }
        Ok(self.has_room_for_blocks(order.parent.number, round).await?.then_some(merge))
    }

    /// Whether the snapshot with this number may be packed. Each party opens the bit for itself, since a timeline that
    /// was packed without room would lose rows.
    async fn has_room_for_blocks(self: &Arc<Self>, snapshot: u64, round: u64) -> Result<bool, Failure> {
        open(&self.poll_all(&Request::Fit { snapshot, round }).await?)
    }

    /// This party's shares of the bit. Any party may ask, but the log alone decides which bits there are.
    pub(super) async fn poll_fit(
        self: &Arc<Self>,
        snapshot: u64,
        round: u64,
    ) -> Result<Option<BitShares>, Failure> {
        let pinned = self.pin(snapshot).await?;
        if pinned.manifest.sizes.packing != Packing::Due {
            return Err(Failure::Refused(format!("snapshot {snapshot} is not due to be packed")));
        }
        // The noise follows from the job's name. So that has nothing that a party could vary, and every try has the same.
        let label = Digest::of("trefoil room for blocks", &pinned.position);
        self.checks.poll(label, round, self.clone().fit(label, pinned)).await
    }

    async fn fit(self: Arc<Self>, label: Digest, pinned: Pinned) -> Result<BitShares, Failure> {
        let (schema, sizes) = (self.schema_of(&pinned.manifest).await?, pinned.manifest.sizes.clone());
        let graph = blocking(move || trefoil_ingest::fit_graph(&schema.version.schema, &sizes)).await?;
        let datasets = pinned.manifest.datasets.clone();
        let job =
            JobSpec { label, account: label, graph, datasets, sink: Sink::Return, class: Class::Background };
        let outcome = self.parts.jobs.run(job).await?;
        BitShares::of(&outcome).ok_or_else(|| Failure::Unavailable("the test for room gave no bit".into()))
    }
}
