//! When a hospital's stored rows are checked against a unique key, and not only its new ones.
//!
//! Withdrawing or replacing a batch undoes its deletions, and no row may so come back if another has its key. The withdrawn
//! lists are not read, since they may be lost. And a schema may gain a key only if no two stored rows share it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_ingest::{Stamp, UniqueKeys, keyed_tables, named_columns};
use trefoil_schema::{Schema, UniqueKey};
use trefoil_store::upload::Failure;
use trefoil_store::{BatchKind, BatchName, Change, Digest, Manifest, RecordedSchema};

use super::Ledger;
use super::merge::Commit;
use super::sources::Reader;

/// The stored rows that one entry could leave with equal keys.
#[derive(Default)]
pub(super) struct Undoing {
    /// For each such hospital, the last batch with deletions that it withdraws. It is `None` if the schema gains a key.
    pub(super) withdrawn: BTreeMap<u32, Option<BatchName>>,
    /// Its batches that stay, with the keys that their rows must hold alone.
    pub(super) guarded: BTreeMap<Stamp, UniqueKeys>,
}

/// The keys of `schema` that two rows which fit an `earlier` one may share.
pub(super) fn keys_gained(schema: &Schema, earlier: &Schema) -> UniqueKeys {
    let mut gained = UniqueKeys::new();
    for (number, table) in schema.tables.iter().enumerate() {
        let is_gained =
            |key: &UniqueKey| earlier.table(&table.name).is_some_and(|old| key.can_repeat_in(table, old));
        gained.extend(
            table
                .unique_keys
                .iter()
                .enumerate()
                .filter(|(_, key)| is_gained(key))
                .map(|(key, _)| (number, key)),
        );
    }
    gained
}

impl Ledger {
    pub(super) async fn undoing(
        self: &Arc<Self>,
        parent: &Manifest,
        change: &Change,
        target: &Arc<RecordedSchema>,
    ) -> Result<Undoing, Failure> {
        let (mut undoing, mut at_risk) = (Undoing::default(), BTreeMap::<_, (_, UniqueKeys)>::new());
        let gained = keys_gained(&target.version.schema, &self.schema_of(parent).await?.version.schema);
        if !gained.is_empty() {
            at_risk.extend(self.log.history().hospitals().map(|hospital| (hospital, (None, gained.clone()))));
        }
        for name in change.withdrawn.iter().rev() {
            for key in self.keys_freed_by(name, target).await? {
                at_risk.entry(name.hospital).or_insert((Some(name), UniqueKeys::new())).1.insert(key);
            }
        }
        if at_risk.is_empty() {
            return Ok(undoing);
        }
        let batches =
            Reader::new(self, target).live(change, |it| at_risk.contains_key(&it.name.hospital)).await?;
        for (batch, _) in batches.iter().filter(|(_, stays)| *stays) {
            let (source, stamp) = batch.stamped();
            let (name, mut keys) = at_risk[&stamp.hospital].clone();
            keys.retain(|&(table, _)| source.rows_of(&target.version.schema.tables[table].name) > 0);
            if !keys.is_empty() {
                undoing.guarded.insert(stamp, keys);
                undoing.withdrawn.insert(stamp.hospital, name.cloned());
            }
        }
        Ok(undoing)
    }

    /// The unique keys of the tables from which this batch deletes. A list of patients goes only once it has no rows to give back,
    /// and a superseded batch gives none back.
    async fn keys_freed_by(
        self: &Arc<Self>,
        name: &BatchName,
        target: &Arc<RecordedSchema>,
    ) -> Result<UniqueKeys, Failure> {
        let (schema, mut keys) = (&target.version.schema, UniqueKeys::new());
        let batch = self.log.history().batch(name).map(|(batch, _)| batch.clone());
        if let Some(batch) =
            batch.filter(|it| it.kind != BatchKind::Patients && self.log.history().is_live(name))
        {
            let batch = Reader::new(self, target).read(batch.manifest, None).await?;
            for (table, _) in named_columns(batch.source(), schema) {
                keys.extend(
                    (0..table.unique_keys.len())
                        .filter_map(|key| Some((schema.table_number(&table.name)?, key))),
                );
            }
        }
        Ok(keys)
    }
}

impl Commit {
    /// For the proposer: those of the `due` changes that wait for a later entry. The check of keys sees all withdrawals of an entry
    /// first, so none may follow a change of its hospital that is judged. But those of lost batches have to go together.
    pub(super) async fn behind_a_verdict(
        self: &Arc<Self>,
        due: Vec<Digest>,
    ) -> Result<BTreeSet<Digest>, Failure> {
        let target = self.ledger.targets_after(&self.ledger.newest_known().manifest).await?.unchanged;
        let (mut judged, mut waiting) = (BTreeSet::new(), BTreeMap::<u32, Vec<Digest>>::new());
        for digest in due {
            let Some((pending, _)) = self.ledger.intake.look_up(&digest) else { continue };
            let (hospital, withdrawn) = (pending.name().hospital, pending.withdrawn());
            if waiting.contains_key(&hospital) || withdrawn.is_some() && judged.contains(&hospital) {
                waiting.entry(hospital).or_default().push(digest);
                continue;
            }
            if let Some(batch) = pending.batch() {
                let added = Reader::new(&self.ledger, &target).read(batch.manifest.clone(), None).await?;
                judged.extend(keyed_tables(&target.version.schema, added.source()).map(|_| hospital));
            }
            // One that undoes deletions would be judged with the lists that follow it.
            if let Some(name) = withdrawn
                && !self.ledger.keys_freed_by(&name, &target).await?.is_empty()
            {
                waiting.entry(hospital).or_default();
            }
        }
        if !waiting.is_empty() {
            self.repair
                .batches_lost_anywhere()
                .await
                .iter()
                .for_each(|it| drop(waiting.remove(&it.hospital)));
        }
        Ok(waiting.into_values().flatten().collect())
    }
}
