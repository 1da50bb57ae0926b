//! A settled attempt in the party's scratch space, where it outlives its worker and its coordinator.
//!
//! It is two files: the outputs, and then a record that holds their hashes. Neither waits for the disk. One that
//! is missing or damaged is noticed by its reader, and made again. The hashes never leave the party.

use std::ops::Range;

use bytes::Bytes;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use trefoil_bits::Plane;
use trefoil_mpc::Shared;
use trefoil_store::{Scratch, StoreError};

use super::attempt::Run;
use super::inputs::{Fetched, Span, cut, planes_of};
use super::{Fault, Lineage, Settlement};
use crate::jobs::JobId;
use crate::scheduler::{AttemptName, Placement};

const RECORD: &str = ".record";

/// All about a checkpoint but its outputs.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub placement: Placement,
    pub settlement: Settlement,
    /// Of the two shares of each output in turn.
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
    let parts: Vec<_> = outputs.iter().flat_map(Shared::shares).cloned().map(Bytes::from_owner).collect();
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
    let places = places(lens);
    let wanted: Vec<_> =
        planes_of(spans).into_iter().flat_map(|output| [2 * output, 2 * output + 1]).collect();
    let ranges: Vec<_> = wanted.iter().map(|&part| places[part].clone()).collect();
    let (scratch, job) = (run.worker.scratch.clone(), run.attempt.job);
    let (record, parts) = run
        .spawn(async move {
            let record = record(&scratch, job, &file(name, RECORD)).await.map_err(lost)?;
            let parts = scratch.get_ranges(&job.to_string(), &file(name, ""), &ranges).await;
            Ok((record, parts.map_err(|error| lost(error.to_string()))?))
        })
        .await?;

    let check = |(part, bytes): (usize, Bytes)| {
        Plane::from_bytes(lens[part / 2], &bytes).filter(|_| blake3::hash(&bytes) == record.hashes[part])
    };
    let planes = wanted.into_iter().zip(parts).map(check).collect::<Option<Vec<_>>>();
    let planes = planes.ok_or_else(|| lost("the checkpoint is damaged".into()))?;
    let whole: Vec<_> = planes.as_chunks().0.iter().cloned().map(Shared::new).collect();
    let Lineage { id, flights, .. } = record.settlement.lineage;
    Ok(Fetched { id, flights, spans: cut(spans, &whole) })
}

/// Where each share of each output lies in the file.
fn places(lens: &[usize]) -> Vec<Range<u64>> {
    let sizes = lens.iter().flat_map(|len| [len.div_ceil(8) as u64; 2]);
    sizes.scan(0, |end, size| Some(std::mem::replace(end, *end + size)..*end)).collect()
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
