//! Making the next snapshot: what each party checks, computes and signs for itself.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_ingest::{Merge, Origin, Source};
use trefoil_protocol::job::{Class, Delivery, JobSpec, Outcome, Sink};
use trefoil_schema::{Extent, Packing};
use trefoil_store::upload::Failure;
use trefoil_store::{
    Batch, Change, ChunkSize, Commitment, Dataset, Digest, Folder, Manifest, Position, RecordedSchema,
    SchemaId, Snapshot, shares_of,
};
use trefoil_wire::{Party, Signature};

use super::intake::{PendingChange, Stage};
use super::{Ledger, Pinned, blocking};

/// The proposer's word to make a snapshot. It names the pending changes and the schema, but cannot make any up.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MergeCommand {
    pub(crate) parent: Position,
    pub(crate) pending_changes: Vec<Digest>,
    pub(crate) schema: SchemaId,
    /// Whether to make the timelines from the raw batches, and read none of the old ones. It changes no row.
    pub(crate) anew: bool,
    /// Whether to pack the parent's timelines into blocks if they fit. Such an order changes nothing else.
    pub(crate) packs: bool,
    pub(super) time_s: u64,
    pub(super) nonce: u64,
}

impl MergeCommand {
    fn label(&self) -> Digest {
        Digest::of("trefoil merge", self)
    }

    /// Whether it is for an entry that only takes the number after `parent`.
    pub(super) fn is_empty(&self, parent: &Manifest) -> bool {
        let is_plain = !self.anew && !self.packs && parent.sizes.packing != Packing::Due;
        is_plain && self.pending_changes.is_empty() && self.schema == parent.schema
    }

    pub(super) fn folder(&self) -> Folder {
        // From the label, so that orders have folders of their own. A cheating proposer could search for two
        // that collide in 64 bits, which is why custody goes by folder and not by label.
        Folder::Timelines { snapshot: self.parent.number.saturating_add(1), nonce: nonce_of(&self.label()) }
    }
}

fn nonce_of(label: &Digest) -> u64 {
    u64::from_le_bytes(*label.0.first_chunk().expect("a digest is long enough"))
}

/// For each new timeline and each of its chunks, the commitments to one party's two shares.
pub(crate) type OwnCommitments = Vec<Vec<[Commitment; 2]>>;
/// Likewise, to all three shares.
pub(crate) type AllCommitments = Vec<Vec<[Commitment; 3]>>;

/// A merge that has ended here: a snapshot that lacks only the commitments to the third shares.
pub(super) struct Draft {
    /// The new timelines have no chunks yet.
    snapshot: Snapshot,
    schema: Arc<RecordedSchema>,
    /// The table groups that have a new timeline.
    table_groups: Vec<usize>,
    own: OwnCommitments,
    /// Whether it was made without the timelines, which it lists as they were. They may be lost.
    changes_no_row: bool,
}

impl Draft {
    /// The snapshot with these commitments, if those to this party's shares are what it computed.
    /// Every share has an honest holder, so three signatures vouch for all of them.
    fn complete(&self, party: Party, commitments: AllCommitments) -> Option<Snapshot> {
        let own = |chunks: &Vec<[Commitment; 3]>| -> Vec<_> {
            chunks.iter().map(|chunk| shares_of(party).map(|share| chunk[share])).collect()
        };
        if commitments.iter().map(own).collect::<Vec<_>>() != self.own {
            return None;
        }
        let mut snapshot = self.snapshot.clone();
        for (&table_group, chunks) in self.table_groups.iter().zip(commitments) {
            snapshot.manifest.datasets[table_group].chunks = chunks;
        }
        Some(snapshot)
    }
}

/// What a merge reads: the old timelines and then the batches, each with the schema that it is encoded under.
struct Sources(Vec<(Manifest, Arc<RecordedSchema>)>);

impl Sources {
    fn merge_into(&self, target: &RecordedSchema) -> Merge {
        let sources = self.0.iter();
        let sources: Vec<Source> = sources
            .map(|(manifest, it)| Source { schema: &it.version.schema, sizes: &manifest.sizes })
            .collect();
        trefoil_ingest::merge_graph(&target.version.schema, sources[0], &sources[1..])
    }

    fn pack(&self) -> Merge {
        let (manifest, schema) = &self.0[0];
        trefoil_ingest::pack_graph(&schema.version.schema, &manifest.sizes)
    }

    /// In the order in which the merge numbers them.
    fn datasets(&self) -> Vec<Dataset> {
        self.0.iter().flat_map(|(manifest, _)| manifest.datasets.iter().cloned()).collect()
    }
}

/// The datasets of the snapshot that a merge makes of `sources`. Those that it writes to `folder` have no chunks yet.
fn timelines_after(merge: &Merge, sources: &[Dataset], folder: Folder) -> Vec<Dataset> {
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
    pub(super) async fn poll_merge(
        self: &Arc<Self>,
        order: MergeCommand,
        round: u64,
    ) -> Result<Option<OwnCommitments>, Failure> {
        let draft = self.merges.poll(order.label(), round, self.clone().merge(order, round)).await?;
        Ok(draft.map(|draft| draft.own.clone()))
    }

    /// Whether a merge that the proposer has lately asked about writes to `folder`, or has written to it.
    pub(super) fn is_merging_into(&self, folder: Folder) -> bool {
        matches!(folder, Folder::Timelines { nonce, .. } if self.merges.any(|label| nonce_of(label) == nonce))
    }

    async fn merge(self: Arc<Self>, order: MergeCommand, round: u64) -> Result<Arc<Draft>, Failure> {
        // A party that is being rebuilt would not sign, however well the merge went.
        while self.await_restored().await.is_err() {}
        let parent = self.pin(order.parent.number).await?;
        let (change, changes_no_row) = self.change_for(&order, &parent)?;
        if changes_no_row {
            let (schema, manifest) = (self.schema_of(&parent.manifest).await?, parent.manifest.clone());
            let snapshot = Snapshot { parent: order.parent, time_s: order.time_s, change, manifest };
            return Ok(Arc::new(Draft {
                snapshot,
                schema,
                table_groups: vec![],
                own: vec![],
                changes_no_row,
            }));
        }
        let schema = self.schema_for(&order, &parent).await?;
        let (sources, target) = (self.sources(&parent, &change, &schema, order.anew).await?, schema.clone());
        let datasets = sources.datasets();
        if !self.restore(&datasets).await? {
            return Err(Failure::Unavailable("some shares that the merge reads are lost".into()));
        }
        drop(self.claim(order.folder()).await?);
        let packs = order.packs && self.has_room_for_blocks(order.parent.number, round).await?;
        let merge =
            blocking(move || if packs { sources.pack() } else { sources.merge_into(&target) }).await?;
        let timelines = timelines_after(&merge, &datasets, order.folder());
        let is_written = |&number: &usize| matches!(merge.origins[number], Origin::Output(_));
        let table_groups: Vec<usize> = (0..timelines.len()).filter(is_written).collect();
        let job = JobSpec {
            label: order.label(),
            account: self.account_for(order.parent),
            graph: merge.graph,
            datasets,
            sink: Sink::Store(order.folder()),
            class: Class::Background,
        };
        let own = if table_groups.is_empty() {
            Vec::new()
        } else {
            let chunks = table_groups.iter().map(|&group| merge.sizes.table_groups[group].chunks).sum();
            self.ration_drafts(&order, chunks).await?;
            commitments_in(self.parts.jobs.run(job).await?)
        };
        let manifest = Manifest::new(schema.id, merge.sizes, timelines);
        let snapshot = Snapshot { parent: order.parent, time_s: order.time_s, change, manifest };
        Ok(Arc::new(Draft { snapshot, schema, table_groups, own, changes_no_row }))
    }

    /// The tries at merges count together until a hospital's change is committed. A proposer can have any number of
    /// other entries made, and must not get new guesses at a proof with each.
    fn account_for(&self, mut parent: Position) -> Digest {
        let history = self.log.history();
        while let Some(snapshot) = history.snapshot(parent.number).filter(|it| it.change == Change::default())
        {
            parent = snapshot.parent;
        }
        parent.digest
    }

    /// The schema that an order names, if this party has arrived at the same from its own log and network file.
    async fn schema_for(
        self: &Arc<Self>,
        order: &MergeCommand,
        parent: &Pinned,
    ) -> Result<Arc<RecordedSchema>, Failure> {
        if order.packs && order.schema == parent.manifest.schema {
            return self.schema_of(&parent.manifest).await;
        }
        let targets = self.targets_after(&parent.manifest).await?;
        let why =
            || format!("a merge was proposed into {}, which this party has not agreed to", order.schema);
        targets.find(order.schema).cloned().ok_or_else(|| Failure::Unavailable(why()))
    }

    /// What an order asks for, if hospitals have asked this party for the same and it is still to do; and
    /// whether that leaves the timelines as they are.
    fn change_for(&self, order: &MergeCommand, parent: &Pinned) -> Result<(Change, bool), Failure> {
        let stale = |why: &str| Err(Failure::Unavailable(format!("a merge was proposed {why}")));
        let (mut change, mut names, mut resent) = (Change::default(), BTreeSet::new(), 0);
        let pending_changes: Vec<_> =
            order.pending_changes.iter().map(|digest| self.intake.look_up(digest)).collect();
        let history = self.log.history();
        if history.head() != order.parent {
            return stale("on another snapshot than the newest");
        }
        for pending in pending_changes {
            let Some((pending, Stage::Passed | Stage::Admitted(_))) = pending else {
                return stale("with a batch or a withdrawal that has not passed here");
            };
            if pending.is_settled_in(&history) || !names.insert(pending.name().clone()) {
                return stale("that would use a batch's name twice");
            }
            match pending {
                PendingChange::Add(batch) => change.added.push(Batch::clone(&batch)),
                PendingChange::Resend { batch, .. } => {
                    change.added.push(Batch::clone(&batch));
                    resent += 1;
                }
                PendingChange::Withdraw(name) => change.withdrawn.push(name),
            }
        }
        let keeps_rows = names.len() == resent && !order.anew && order.schema == parent.manifest.schema;
        let is_due = parent.manifest.sizes.packing == Packing::Due;
        if order.packs && !(keeps_rows && names.is_empty() && is_due) {
            return stale("that would pack timelines that are not due, or change them too");
        }
        if resent > 0 && !keeps_rows {
            return stale("that would replace lost shares and change rows too");
        }
        Ok((change, resent > 0 || order.is_empty(&parent.manifest)))
    }

    /// The rows of one batch cannot be picked out of a timeline, so a withdrawal merges the others anew.
    async fn sources(
        self: &Arc<Self>,
        parent: &Pinned,
        change: &Change,
        target: &Arc<RecordedSchema>,
        anew: bool,
    ) -> Result<Sources, Failure> {
        let mut manifests = vec![parent.manifest.clone()];
        if anew || !change.withdrawn.is_empty() {
            let history = self.log.history();
            let kept = history.live_batches().filter(|batch| !change.withdrawn.contains(&batch.name));
            manifests =
                [Manifest::empty(target)].into_iter().chain(kept.map(|it| it.manifest.clone())).collect();
        }
        // Only the three operators' signatures on a new version give a declaration another chance.
        let is_new_version = target.id.version != parent.manifest.schema.version;
        manifests[0].sizes.packing =
            if is_new_version { Packing::Complete } else { parent.manifest.sizes.packing };
        for batch in &change.added {
            self.schema_of_batch(batch).await?;
            manifests.push(batch.manifest.clone());
        }
        // Years of batches take turns among their versions, and each version is parsed once.
        let mut schemas = BTreeMap::from([((Manifest::FORMAT, target.id), target.clone())]);
        let mut sources = Vec::new();
        for manifest in manifests {
            let schema = match schemas.entry((manifest.format, manifest.schema)) {
                Entry::Occupied(known) => known.get().clone(),
                Entry::Vacant(new) => new.insert(self.schema_of(&manifest).await?).clone(),
            };
            sources.push((manifest, schema));
        }
        Ok(Sources(sources))
    }

    /// The snapshot of a merge that has ended here, once this party holds all of it durably.
    pub(super) async fn vouch_for(
        self: &Arc<Self>,
        order: &MergeCommand,
        commitments: AllCommitments,
    ) -> Result<Snapshot, Failure> {
        let unavailable = |why: &str| Failure::Unavailable(why.into());
        let draft =
            self.merges.result(&order.label()).ok_or_else(|| unavailable("that merge has not ended here"))?;
        let snapshot = draft.complete(self.party, commitments);
        let snapshot =
            snapshot.ok_or_else(|| unavailable("the proposal lists other shares than were merged here"))?;
        if !self.intake.not_passed(order.pending_changes.clone()).is_empty() {
            return Err(unavailable("a hospital has abandoned what that merge was for"));
        }
        let raw = snapshot.change.added.iter().flat_map(|batch| &batch.manifest.datasets);
        let drafted = draft.table_groups.iter().map(|&group| &snapshot.manifest.datasets[group]);
        // Before the look at the shares, so that none of them can be deleted after it.
        let folders = raw.clone().chain(drafted).map(|dataset| dataset.folder).collect();
        let number = snapshot.position().number;
        self.ration_empty_entries(number, draft.changes_no_row && snapshot.change.added.is_empty())?;
        self.record_signature(number, folders).await?;
        self.await_restored().await?;
        self.restore_schemas().await?;
        self.parts.schemas.store(&draft.schema).await?;
        let timelines = if draft.changes_no_row { &[][..] } else { &snapshot.manifest.datasets };
        if !self.restore(&raw.chain(timelines).cloned().collect::<Vec<_>>()).await? {
            return Err(unavailable("some shares of the proposed snapshot are lost"));
        }
        Ok(snapshot)
    }

    pub(super) async fn sign(
        self: &Arc<Self>,
        order: &MergeCommand,
        commitments: AllCommitments,
    ) -> Result<Signature, Failure> {
        Ok(self.log.sign(&self.vouch_for(order, commitments).await?).await?)
    }

    /// Whether a merge has ended here, and some of what it stored is gone. Nothing can fetch that again, since no
    /// signed snapshot lists it.
    pub(super) async fn has_lost_draft(&self, order: &MergeCommand) -> Result<bool, Failure> {
        let Some(draft) = self.merges.result(&order.label()) else { return Ok(false) };
        let present = self.parts.shares.list(order.folder()).await?;
        Ok(draft.own.iter().flatten().flatten().any(|commitment| !present.contains(commitment)))
    }

    /// Frees the disk of a merge that has failed. What may have been signed stays until its number
    /// is taken, since a signature cannot be called back.
    pub(super) async fn abandon(&self, order: &MergeCommand) -> Result<(), Failure> {
        self.parts.jobs.end_merges(|folder| folder == order.folder());
        self.merges.stop(&order.label());
        Ok(self.discard(order.folder()).await?)
    }
}

fn commitments_in(outcome: Outcome) -> OwnCommitments {
    let stored = |delivery| match delivery {
        Delivery::Stored(commitments) => commitments,
        Delivery::Shares(_) => unreachable!("a merge's outputs are stored"),
    };
    outcome.groups.into_iter().map(|chunks| chunks.into_iter().map(stored).collect()).collect()
}

#[cfg(test)]
mod tests {
    use trefoil_schema::{Definition, SchemaVersion};

    use super::*;

    #[test]
    fn a_party_signs_only_for_the_shares_that_it_computed() {
        let chunk = [0, 1, 2].map(|share| Digest([share; 32]));
        let definition =
            Definition { ddl: "CREATE TABLE t (a INT)".into(), hospitals: 1, capacities: Vec::new() };
        let schema = Arc::new(RecordedSchema::new(SchemaVersion::first(definition).unwrap()));
        for party in 0..3 {
            let snapshot = Snapshot { manifest: Manifest::empty(&schema), ..Snapshot::default() };
            let own = vec![vec![shares_of(party).map(|share| chunk[share])]];
            let draft =
                Draft { snapshot, schema: schema.clone(), table_groups: vec![0], own, changes_no_row: false };
            assert_eq!(
                draft.complete(party, vec![vec![chunk]]).unwrap().manifest.datasets[0].chunks,
                [chunk]
            );
            for share in shares_of(party) {
                let mut other = chunk;
                other[share] = Digest([9; 32]);
                assert!(draft.complete(party, vec![vec![other]]).is_none());
            }
            for misshapen in [vec![], vec![vec![]], vec![vec![chunk; 2]], vec![vec![chunk]; 2]] {
                assert!(draft.complete(party, misshapen).is_none());
            }
        }
    }
}
