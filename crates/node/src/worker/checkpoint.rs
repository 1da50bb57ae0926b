//! A settled attempt in the party's scratch space, where it outlives its worker and its coordinator.
//!
//! It is two files: the outputs, and then a record that holds their hashes. Neither waits for the disk. One that
//! is missing or damaged is noticed by its reader, and made again. The hashes never leave the party.

use bytes::Bytes;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use trefoil_mpc::Shared;
use trefoil_store::{Scratch, StoreError};

use super::attempt::Run;
use super::inputs::{Fetched, Span};
use super::stripes::Stripes;
use super::{Fault, Lineage, Settlement};
use crate::jobs::JobId;
use crate::scheduler::{AttemptName, Placement};

const RECORD: &str = ".record";

/// All about a checkpoint but its outputs.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub placement: Placement,
    pub settlement: Settlement,
    /// Of each of the outputs' [`Stripes`].
    hashes: Vec<[u8; 32]>,
}

fn file(name: AttemptName, suffix: &str) -> String {
    format!("{}-{}{suffix}", name.task, name.serial)
}

/// The record's file begins with the hash of the rest.
async fn record(scratch: &Scratch, job: JobId, file: &str) -> Result<Record, String> {
    let bytes = scratch.get(&job.to_string(), file).await.map_err(|error| error.to_string())?;
    let checked = bytes.split_first_chunk().filter(|(hash, rest)| blake3::hash(rest) == **hash);
    checked.and_then(|(_, rest)| trefoil_store::decode(rest)).ok_or_else(|| "the record is damaged".into())
}

pub(super) fn write(run: &Run, settlement: &Settlement, outputs: &[Shared]) -> Result<(), Fault> {
    let parts = Stripes::new(&outputs.iter().map(Shared::len).collect::<Vec<_>>()).write(outputs);
    let (placement, job) = (run.attempt.placement.clone(), run.attempt.job.to_string());
    let (name, scratch) = (placement.name, run.worker.scratch.clone());
    let hashes = parts.iter().map(|part| blake3::hash(part).into()).collect();
    let record = trefoil_store::encode(&Record { placement, settlement: settlement.clone(), hashes });
    let record = vec![Bytes::copy_from_slice(blake3::hash(&record).as_bytes()), record.into()];
    run.wait(run.spawn(async move {
        scratch.put(&job, &file(name, ""), parts).await.map_err(Fault::broken)?;
        scratch.put(&job, &file(name, RECORD), record).await.map_err(Fault::broken)
    }))
}

pub(super) async fn read(run: &Run<'_>, name: AttemptName, spans: &[Span]) -> Result<Fetched, Fault> {
    let lost = move |why: String| Fault::InputLost(name, why);
    let lens = run.plan.spec.graph.stages[run.plan.outline.tasks[name.task].stage].program.output_lens();
    let layout = Stripes::new(lens);
    let (wanted, ranges): (Vec<_>, Vec<_>) = layout.holding(spans).into_iter().unzip();
    let (scratch, job) = (run.worker.scratch.clone(), run.attempt.job);
    let (record, parts) = run
        .spawn(async move {
            let record = record(&scratch, job, &file(name, RECORD)).await.map_err(lost)?;
            let parts = scratch.get_ranges(&job.to_string(), &file(name, ""), &ranges).await;
            Ok((record, parts.map_err(|error| lost(error.to_string()))?))
        })
        .await?;

    let check = |(stripe, bytes): (usize, Bytes)| {
        record.hashes.get(stripe).is_some_and(|hash| blake3::hash(&bytes) == *hash).then_some((stripe, bytes))
    };
    let stripes = wanted.into_iter().zip(parts).map(check).collect::<Option<_>>();
    let stripes = stripes.ok_or_else(|| lost("the checkpoint is damaged".into()))?;
    let Lineage { id, flights, .. } = record.settlement.lineage;
    Ok(Fetched { id, flights, spans: layout.read(&stripes, spans) })
}

pub(super) async fn lineage(scratch: &Scratch, job: JobId, name: AttemptName) -> Result<Lineage, Fault> {
    let record = record(scratch, job, &file(name, RECORD)).await;
    Ok(record.map_err(|why| Fault::InputLost(name, why))?.settlement.lineage)
}

/// The records of a job that can still be read.
pub async fn recover(scratch: &Scratch, job: JobId) -> Vec<Record> {
    let files = scratch.list(&job.to_string()).await.unwrap_or_default();
    let files = futures::stream::iter(files.into_iter().filter(|file| file.ends_with(RECORD)));
    let records = files.map(|file| async move { record(scratch, job, &file).await.ok() }).buffered(32);
    records.collect::<Vec<_>>().await.into_iter().flatten().collect()
}

/// Deletes a checkpoint, if it exists.
pub async fn delete(scratch: &Scratch, job: JobId, name: AttemptName) -> Result<(), StoreError> {
    scratch.delete(&job.to_string(), &file(name, RECORD)).await?;
    scratch.delete(&job.to_string(), &file(name, "")).await
}
