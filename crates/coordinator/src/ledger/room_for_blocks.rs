//! Opening the one bit that says whether the timelines fit their declared blocks. See `docs/blocks.md`.

use std::sync::Arc;

use trefoil_protocol::job::{Class, JobSpec, Sink};
use trefoil_schema::Packing;
use trefoil_store::Digest;
use trefoil_store::upload::Failure;

use super::check::{BitShares, open};
use super::parties::Request;
use super::{Ledger, Pinned, blocking};

impl Ledger {
    /// Whether the snapshot with this number may be packed. Each party opens the bit for itself, since a timeline that
    /// was packed without room would lose rows.
    pub(super) async fn has_room_for_blocks(
        self: &Arc<Self>,
        snapshot: u64,
        round: u64,
    ) -> Result<bool, Failure> {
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
