//! No answer joins or counts patients who are named under two token keys, or has rows that an opt-out list misses for lack of
//! their key. `journal/token-keys.md` has the argument.
//!
//! An uploader sends rows only under the key whose check value the batch's schema has, so the log tells each batch's key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trefoil_schema::{Column, Schema, Table};
use trefoil_store::upload::Failure;
use trefoil_store::{History, Position, SchemaId};

use super::{Ledger, Pinned};

/// The verdicts on so many snapshots are kept, since each takes a pass over all batches and their schemas.
const MAX_VERDICTS: usize = 256;

/// For the snapshots that were last asked for.
#[derive(Default)]
pub(super) struct Verdicts(parking_lot::Mutex<BTreeMap<Position, Arc<Verdict>>>);

/// How one snapshot's rows name patients. A batch from before the first check value has no key that is known.
#[derive(Default)]
struct Verdict {
    /// For each check value, the hospitals with such rows.
    keys: BTreeMap<u64, BTreeSet<u32>>,
    /// By table and column, the hospitals with rows that were sent while that column named no patient. No key has hashed it.
    unhashed: BTreeMap<(String, String), BTreeSet<u32>>,
}

impl Verdict {
    /// The hospitals whose rows keep the snapshot from having only the key of this `schema`, if it has two.
    fn behind(&self, schema: &Schema) -> BTreeSet<u32> {
        let is_other = |key: u64| self.keys.len() > 1 && schema.token_check.is_some_and(|own| own.0 != key);
        self.keys.iter().filter(|(key, _)| is_other(**key)).flat_map(|(_, it)| it).copied().collect()
    }

    /// The hospitals with rows in this `table` that their lists in force cannot reach.
    fn unreached(&self, table: &Table, history: &History) -> BTreeSet<u32> {
        let column = table.patient_column().map(|at| (table.name.clone(), table.columns[at].name.clone()));
        let hospitals = column.and_then(|it| self.unhashed.get(&it)).into_iter().flatten().copied();
        hospitals.filter(|&it| history.standing_lists(it).next().is_some()).collect()
    }
}

fn listed<'a>(hospitals: impl IntoIterator<Item = &'a u32>) -> String {
    Vec::from_iter(BTreeSet::from_iter(hospitals).iter().map(ToString::to_string)).join(", ")
}

impl Ledger {
    /// Fails if a snapshot has rows that name patients under two keys.
    pub(crate) async fn check_one_token_key(self: &Arc<Self>, snapshot: &Pinned) -> Result<(), Failure> {
        let schema = self.schema_of(&snapshot.manifest).await?.version.schema.clone();
        if schema.token_check.is_none() {
            return Ok(());
        }
        let behind = self.verdict_on(snapshot).await?.behind(&schema);
        if behind.is_empty() {
            return Ok(());
        }
        Err(Failure::Refused(format!(
            "snapshot {} has rows under two token keys, so one patient could count as two. These hospitals have yet to \
             send their rows again under the new key: {}. Until then, only a retained snapshot with one key can be read{}",
            snapshot.position.number,
            listed(&behind),
            self.remedy_for_departed(&behind)
        )))
    }

    /// The tables of a snapshot with rows that an opt-out list in force cannot reach, each with what a query is told.
    /// Lists go by the `newest` schema, in a retained snapshot too.
    pub(crate) async fn tables_that_lists_miss(
        self: &Arc<Self>,
        snapshot: &Pinned,
        newest: &Schema,
    ) -> Result<BTreeMap<String, String>, Failure> {
        if newest.token_check.is_none() {
            return Ok(BTreeMap::new());
        }
        let (verdict, history) = (self.verdict_on(snapshot).await?, self.log.history());
        let why = |table: &Table| {
            let (hospitals, table) = (verdict.unreached(table, &history), &table.name);
            let why = format!(
                "in snapshot {}, {table} may have patients who have opted out, since some rows were sent before it had \
                 its patient column. These hospitals have yet to send those rows again: {}. Only snapshots from then on can be read{}",
                snapshot.position.number,
                listed(&hospitals),
                self.remedy_for_departed(&hospitals)
            );
            (!hospitals.is_empty()).then(|| (table.clone(), why))
        };
        Ok(newest.tables.iter().filter_map(why).collect())
    }

    fn has_left(&self, hospital: u32) -> bool {
        !self.endpoint().network().hospitals.contains(&hospital)
    }

    fn remedy_for_departed(&self, hospitals: &BTreeSet<u32>) -> String {
        match &*listed(hospitals.iter().filter(|&&it| self.has_left(it))).replace(' ', "") {
            "" => String::new(),
            left => format!(
                ". To go on without all rows of those that have left, each operator runs `trefoil reopen --accept-loss \
                 --without-hospitals {left}`"
            ),
        }
    }

    /// Whether queries on the newest snapshot wait for this hospital to send rows again, although it has left the network.
    pub(super) async fn awaits_rows_of_departed(self: &Arc<Self>, hospital: u32) -> Result<bool, Failure> {
        if !self.has_left(hospital) {
            return Ok(false);
        }
        let newest = self.pin_newest().await?;
        let (schema, verdict) =
            (self.schema_of(&newest.manifest).await?.version.schema.clone(), self.verdict_on(&newest).await?);
        let is_unreached = |table| verdict.unreached(table, &self.log.history()).contains(&hospital);
        Ok(schema.token_check.is_some()
            && (verdict.behind(&schema).contains(&hospital) || schema.tables.iter().any(is_unreached)))
    }

    async fn verdict_on(self: &Arc<Self>, snapshot: &Pinned) -> Result<Arc<Verdict>, Failure> {
        if let Some(known) = self.token_keys.0.lock().get(&snapshot.position) {
            return Ok(known.clone());
        }
        let verdict = Arc::new(self.judge_names_in(snapshot).await?);
        let mut verdicts = self.token_keys.0.lock();
        if verdicts.len() >= MAX_VERDICTS {
            verdicts.clear();
        }
        verdicts.insert(snapshot.position, verdict.clone());
        Ok(verdict)
    }

    async fn judge_names_in(self: &Arc<Self>, snapshot: &Pinned) -> Result<Verdict, Failure> {
        let mut verdict = Verdict::default();
        for (id, filled) in self.filled_tables(snapshot.position.number) {
            let schema = self.schema_named(id).await?.version.schema.clone();
            for (hospital, number) in filled {
                let Some(table) = schema.tables.get(number) else { continue };
                if let Some(check) = schema.token_check
                    && table.columns.iter().any(Column::names_patients)
                {
                    verdict.keys.entry(check.0).or_default().insert(hospital);
                }
                for column in table.columns.iter().filter(|it| !it.names_patients()) {
                    verdict
                        .unhashed
                        .entry((table.name.clone(), column.name.clone()))
                        .or_default()
                        .insert(hospital);
                }
            }
        }
        Ok(verdict)
    }

    /// For each schema of a snapshot's batches, which hospital has sent rows for which table.
    fn filled_tables(&self, number: u64) -> BTreeMap<SchemaId, BTreeSet<(u32, usize)>> {
        let (history, mut filled) = (self.log.history(), BTreeMap::<_, BTreeSet<_>>::new());
        let origin = history.origin_of(number);
        let batches =
            history.batches().filter(|(_, fate)| fate.withdrawn.is_none_or(|it| it.number > origin));
        for (batch, _) in batches.filter(|(it, _)| history.was_in(&it.name, origin)) {
            let own =
                batch.manifest.sizes.filled_tables().into_iter().map(|table| (batch.name.hospital, table));
            filled.entry(batch.manifest.schema).or_default().extend(own);
        }
        filled
    }
}
