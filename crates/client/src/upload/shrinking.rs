//! The last guard of a refresh. It replaces everything, so an export that was read short for any reason is a loss.
//!
//! Sizes are compared only on the hospital's machine. The log has the padded ones, which a cap or the bound on patients can
//! raise far above the rows. So the machine notes the plain sizes of such batches.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use trefoil_ingest::padded;
use trefoil_schema::Schema;
use trefoil_wire::Profile;

use super::sharing::{Input, SharedBatch};
use super::{Failure, Hospital, Receipt};
use crate::notes::Notes;

const FILE: &str = "rows.json";

/// By the MAC of a batch's rows, each table's size without the padding of caps and bounds.
type PlainSizes = BTreeMap<String, Vec<usize>>;

/// Without this note the guard goes by the log's sizes, and may ask for `--rows` needlessly.
pub(super) fn note_rows(saved: Option<&Notes>, shared: &SharedBatch) {
    let plain = Vec::from_iter(shared.tallies.iter().map(|tally| padded(tally.rows)));
    let is_raised = plain.iter().zip(&shared.batch.manifest.sizes.table_rows).any(|(plain, all)| plain < all);
    if let Some(notes) = saved.filter(|_| is_raised) {
        _ = notes.change(FILE, |all: &mut PlainSizes| all.insert(shared.batch.content.to_string(), plain));
    }
}

/// A batch on which two parties' logs agree.
pub(super) struct Logged {
    pub(super) receipt: Receipt,
    pub(super) schema: Arc<Schema>,
    /// The number of the snapshot that has superseded or withdrawn it.
    pub(super) end: Option<u64>,
}

impl Hospital {
    /// Oldest first.
    pub(super) async fn agreed_batches(&self, profile: &Profile) -> Result<Vec<Logged>, Failure> {
        let superseded = super::superseded(profile).await?;
        let by_name =
            |log: Vec<Receipt>| BTreeMap::from_iter(log.into_iter().map(|it| (it.name.clone(), it)));
        let logs = Vec::from_iter(self.logs().await?.into_iter().map(by_name));
        let pairs = (0..logs.len()).map(|party| (&logs[party], &logs[(party + 1) % logs.len()]));
        let agreed =
            pairs.flat_map(|(one, next)| one.iter().filter(|&(name, it)| next.get(name) == Some(it)));
        let (mut schemas, mut batches) = (BTreeMap::new(), Vec::new());
        for receipt in BTreeMap::from_iter(agreed).into_values() {
            let schema = match schemas.entry(receipt.schema) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(self.schemas.record(receipt.schema).await?.version.schema),
            };
            let end = superseded.get(&receipt.name.name).map(|it| it.snapshot);
            let end = end.or(receipt.fate.withdrawn.map(|it| it.number));
            batches.push(Logged { receipt: receipt.clone(), schema: schema.clone(), end });
        }
        batches.sort_by_key(|batch| batch.receipt.fate.added);
        Ok(batches)
    }

    /// Fails if a table of a refresh has under half of what it had in the hospital's largest live batch,
    /// unless its rows are stated; or if it has other rows than are stated.
    pub(super) async fn check_not_shrunk(
        &self,
        saved: Option<&Notes>,
        input: &Input,
        shared: &SharedBatch,
    ) -> Result<(), Failure> {
        let stated = &input.export.dialect.stated_rows;
        let is_named =
            |name: &String| input.schema.tables.iter().any(|it| it.name.eq_ignore_ascii_case(name));
        if let Some((name, _)) = stated.iter().find(|(name, _)| !is_named(name)) {
            return Err(Failure::Refused(format!("--rows names {name}, and there is no such table")));
        }
        let batches = self.agreed_batches(&input.profile).await?;
        let noted: PlainSizes = saved.and_then(|notes| notes.read(FILE).ok()).unwrap_or_default();
        let mut faults = Vec::new();
        for (number, table) in input.schema.tables.iter().enumerate() {
            let (name, rows) = (&table.name, shared.tallies[number].rows as u64);
            // A first load may have come table by table, after a trial, or as a replacement.
            let sizes = batches.iter().filter(|batch| batch.end.is_none()).filter_map(
                |Logged { receipt, schema, .. }| {
                    let sizes = noted.get(&receipt.content.to_string()).unwrap_or(&receipt.table_rows);
                    let size = *sizes.get(schema.table_number(name)?)?;
                    (size > 0).then_some((&receipt.name.name, size))
                },
            );
            let largest = sizes.rev().max_by_key(|&(_, size)| size);
            match (stated.iter().find(|(it, _)| it.eq_ignore_ascii_case(name)), largest) {
                (Some((_, stated)), _) if *stated != rows => {
                    faults.push(format!("{name} has {rows} rows, and --rows says {stated}"));
                }
                (None, Some((batch, before))) if 2 * padded(rows as usize) < before => {
                    faults.push(format!(
                        "{name} has {rows} rows, and had up to {before} in {batch:?}; if that is right, give {}",
                        shlex::try_join(["--rows", &format!("{name}={rows}")]).unwrap_or_default(),
                    ));
                }
                _ => {}
            }
        }
        if faults.is_empty() {
            return Ok(());
        }
        Err(Failure::Refused(format!(
            "the export may be cut short, so nothing was sent: {}",
            faults.join(". ")
        )))
    }
}
