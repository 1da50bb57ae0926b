//! Withdrawing or replacing a batch undoes its deletions. No row may so come back if a later row has taken its unique key.
//!
//! A row that has passed the check of keys was the only one with its key, and each later row was checked too. So if it has
//! an equal, that has come back. The withdrawn lists are not read, since they may be lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_ingest::{Stamp, UniqueKeys, keyed_tables, named_columns};
use trefoil_schema::Schema;
use trefoil_store::upload::Failure;
use trefoil_store::{BatchKind, BatchName, Change, Digest, RecordedSchema, SchemaId};

use super::Ledger;
use super::merge::{Commit, STANDING_LISTS_FORMAT};
use super::sources::Reader;

/// The withdrawals of one entry that could bring a key back.
#[derive(Default)]
pub(super) struct Undoing {
    /// For each such hospital, the last batch with deletions that it withdraws.
    pub(super) withdrawn: BTreeMap<u32, BatchName>,
    /// Its batches that stay, with the keys that they have held alone.
    pub(super) guarded: BTreeMap<Stamp, UniqueKeys>,
}

/// Whether `earlier` has this unique key of `schema` too.
fn has_key(earlier: &Schema, schema: &Schema, (table, key): (usize, usize)) -> bool {
    let table = &schema.tables[table];
    earlier.table(&table.name).is_some_and(|old| table.unique_keys[key].is_in(table, old))
}

impl Ledger {
    pub(super) async fn undoing(
        self: &Arc<Self>,
        change: &Change,
        target: &Arc<RecordedSchema>,
    ) -> Result<Undoing, Failure> {
        let (mut undoing, mut at_risk) = (Undoing::default(), BTreeMap::<_, (_, UniqueKeys)>::new());
        for name in change.withdrawn.iter().rev() {
            for key in self.keys_freed_by(name, target).await? {
                at_risk.entry(name.hospital).or_insert((name, UniqueKeys::new())).1.insert(key);
            }
        }
        if at_risk.is_empty() {
            return Ok(undoing);
        }
        let checked = self.keys_checked_since(target).await?;
        let batches =
            Reader::new(self, target).live(change, |it| at_risk.contains_key(&it.name.hospital)).await?;
        for (batch, _) in batches.iter().filter(|(_, stays)| *stays) {
            let (source, stamp) = batch.stamped();
            let (Some(checked), (name, at_risk)) =
                (checked.get(&batch.manifest.schema), &at_risk[&stamp.hospital])
            else {
                continue;
            };
            let mut keys = checked & at_risk;
            keys.retain(|&(table, _)| source.rows_of(&target.version.schema.tables[table].name) > 0);
            if !keys.is_empty() {
                undoing.guarded.insert(stamp, keys);
                undoing.withdrawn.insert(stamp.hospital, BatchName::clone(name));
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

    /// For schemas of the log, the keys of `target` that every entry has checked from then on. Before stored format 3, an entry
    /// may be from a release that checked none.
    async fn keys_checked_since(
        self: &Arc<Self>,
        target: &RecordedSchema,
    ) -> Result<BTreeMap<SchemaId, UniqueKeys>, Failure> {
        let (schema, mut checked) = (&target.version.schema, BTreeMap::new());
        let mut keys = UniqueKeys::new();
        for (number, table) in schema.tables.iter().enumerate() {
            keys.extend((0..table.unique_keys.len()).map(|key| (number, key)));
        }
        let mut ids = Vec::from_iter(self.log.history().after(0).map(|it| it.snapshot.manifest.schema));
        ids.dedup();
        for id in ids.into_iter().rev() {
            let earlier = self.schema_named(id).await?;
            keys.retain(|&key| has_key(&earlier.version.schema, schema, key));
            if keys.is_empty() || earlier.format() < STANDING_LISTS_FORMAT {
                break;
            }
            checked.insert(id, keys.clone());
        }
        Ok(checked)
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
