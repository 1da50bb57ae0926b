//! What a merge or a rewrite reads, each part with the schema that it is encoded under.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use trefoil_ingest::{Merge, Origin, Remainder, Sent, Source};
use trefoil_schema::{Extent, Schema};
use trefoil_store::upload::Failure;
use trefoil_store::{Batch, ChunkSize, Dataset, Folder, Manifest, RecordedSchema};

use super::Ledger;

/// A raw batch, ready to be read.
pub(super) struct RawBatch {
    pub(super) batch: Batch,
    schema: Arc<Schema>,
}

impl RawBatch {
    pub(super) fn sent(&self) -> Sent<'_> {
        let source = Source { schema: &self.schema, sizes: &self.batch.manifest.sizes };
        Sent { source, hospital: self.batch.name.hospital }
    }
}

pub(super) fn sent(batches: &[RawBatch]) -> Vec<Sent<'_>> {
    batches.iter().map(RawBatch::sent).collect()
}

/// The old timelines and then some batches.
pub(super) struct Sources {
    pub(super) old: Manifest,
    pub(super) old_schema: Arc<RecordedSchema>,
    /// What is taken of the old timelines, unless that is all.
    pub(super) remainder: Option<Remainder>,
    pub(super) batches: Vec<RawBatch>,
}

impl Sources {
    pub(super) fn timelines(&self) -> Source<'_> {
        Source { schema: &self.old_schema.version.schema, sizes: &self.old.sizes }
    }

    /// Whether the batches' lists can be applied to the old timelines.
    pub(super) fn can_apply_lists(&self) -> bool {
        trefoil_ingest::says_whose_rows(self.timelines(), &sent(&self.batches))
    }

    pub(super) fn merge_into(&self, target: &RecordedSchema) -> Merge {
        let (schema, remainder) = (&target.version.schema, self.remainder.as_ref());
        trefoil_ingest::merge_graph_with_remainder(schema, self.timelines(), remainder, &sent(&self.batches))
    }

    /// In the order in which the merge numbers them.
    pub(super) fn datasets(&self) -> Vec<Dataset> {
        let manifests = [&self.old].into_iter().chain(self.batches.iter().map(|raw| &raw.batch.manifest));
        manifests.flat_map(|manifest| manifest.datasets.iter().cloned()).collect()
    }
}

/// The datasets of the snapshot that a merge makes of `sources`. Those that it writes to `folder` have no chunks yet.
pub(super) fn timelines_after(merge: &Merge, sources: &[Dataset], folder: Folder) -> Vec<Dataset> {
    let timeline = |(origin, extent): (&Origin, &Extent)| match *origin {
        Origin::Empty => Dataset::empty(),
        Origin::Unchanged(earlier) => sources[earlier].clone(),
        Origin::Output(number) => {
            let size = ChunkSize { planes: merge.graph.outputs[number].indices.len(), rows: extent.len };
            Dataset { folder, size, chunks: Vec::new() }
        }
    };
    merge.origins.iter().zip(&merge.sizes.table_groups).map(timeline).collect()
}

impl Ledger {
    /// Finds the schemas of batches that are in the log, or have been checked.
    pub(super) async fn raw_batches(self: &Arc<Self>, batches: Vec<Batch>) -> Result<Vec<RawBatch>, Failure> {
        // Years of batches take turns among their versions, and each version is parsed once.
        let (mut schemas, mut raw) = (BTreeMap::new(), Vec::new());
        for batch in batches {
            let recorded = match schemas.entry((batch.manifest.format, batch.manifest.schema)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(self.schema_of(&batch.manifest).await?),
            };
            raw.push(RawBatch { schema: batch.tables(recorded), batch });
        }
        Ok(raw)
    }
}
