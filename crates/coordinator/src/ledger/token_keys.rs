//! No answer joins or counts patients who are named under two token keys. `journal/token-keys.md` has the argument.
//!
//! An uploader sends rows only under the key whose check value the batch's schema has, so the log tells each batch's key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_store::upload::Failure;
use trefoil_store::{Position, SchemaId};

use super::{Ledger, Pinned};

/// The verdicts on so many snapshots are kept, since each takes a pass over all batches and their schemas.
const MAX_VERDICTS: usize = 256;

/// For the snapshots that were last asked for, why each must not be read, if it must not.
#[derive(Default)]
pub(super) struct Verdicts(parking_lot::Mutex<BTreeMap<Position, Option<String>>>);

impl Ledger {
    /// Fails if a snapshot has rows that name patients under two keys.
    pub(crate) async fn check_one_token_key(self: &Arc<Self>, snapshot: &Pinned) -> Result<(), Failure> {
        let known = self.token_keys.0.lock().get(&snapshot.position).cloned();
        let verdict = match known {
            Some(verdict) => verdict,
            None => self.mix_of_keys_in(snapshot).await?,
        };
        let mut verdicts = self.token_keys.0.lock();
        if verdicts.len() >= MAX_VERDICTS {
            verdicts.clear();
        }
        verdicts.insert(snapshot.position, verdict.clone());
        verdict.map_or(Ok(()), |why| Err(Failure::Refused(why)))
    }

    /// A batch from before the first check value has no key that is known.
    async fn mix_of_keys_in(self: &Arc<Self>, snapshot: &Pinned) -> Result<Option<String>, Failure> {
        let Some(newest) = self.schema_of(&snapshot.manifest).await?.version.schema.token_check else {
            return Ok(None);
        };
        // For each check value, the hospitals with such rows.
        let mut hospitals = BTreeMap::<u64, BTreeSet<u32>>::new();
        for (id, filled) in self.filled_tables(snapshot.position.number) {
            let schema = self.schema_named(id).await?.version.schema.clone();
            let Some(check) = schema.token_check else { continue };
            let names_patients = |table: usize| {
                schema
                    .tables
                    .get(table)
                    .is_some_and(|it| it.columns.iter().any(|column| column.names_patients()))
            };
            for (hospital, _) in filled.into_iter().filter(|&(_, table)| names_patients(table)) {
                hospitals.entry(check.0).or_default().insert(hospital);
            }
        }
        if hospitals.len() < 2 {
            return Ok(None);
        }
        hospitals.remove(&newest.0);
        let behind =
            Vec::from_iter(BTreeSet::from_iter(hospitals.into_values().flatten()).iter().map(u32::to_string));
        Ok(Some(format!(
            "snapshot {} has rows under two token keys, so one patient could count as two. These hospitals have yet to \
             send their rows again under the new key: {}. Until then, only a retained snapshot with one key can be read",
            snapshot.position.number,
            behind.join(", ")
        )))
    }

    /// For each schema of a snapshot's batches, which hospital has sent rows for which table.
    fn filled_tables(&self, number: u64) -> BTreeMap<SchemaId, BTreeSet<(u32, usize)>> {
        let (history, mut filled) = (self.log.history(), BTreeMap::<_, BTreeSet<_>>::new());
        let origin = history.origin_of(number);
        let batches =
            history.batches().filter(|(_, fate)| fate.withdrawn.is_none_or(|it| it.number > origin));
        for (batch, _) in batches.filter(|(it, _)| history.was_in(&it.name, origin)) {
            let tables = batch.manifest.sizes.table_rows.iter().enumerate().filter(|&(_, &rows)| rows > 0);
            let own = tables.map(|(table, _)| (batch.name.hospital, table));
            filled.entry(batch.manifest.schema).or_default().extend(own);
        }
        filled
    }
}
