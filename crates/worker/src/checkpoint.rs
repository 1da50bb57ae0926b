//! A settled attempt in the party's scratch space, where it outlives its worker and its coordinator.
//!
//! It is two files: the outputs, and then a record that holds their checksums. Only a cut's wait for the disk. One that
//! is missing or damaged is noticed by its reader, and made again. The checksums never leave the party.
//! They are against accidents alone: whoever can alter the outputs can alter the record too.
//!
//! A share that is a key stream is not among the outputs. The record names it.
//!
//! Both are written under the job's permit. On S3 only the record needs one, since it has the key to the outputs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use bytes::Bytes;
use crc_fast::crc64_nvme;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};
use trefoil_bits::{Plane, Stream};
use trefoil_mpc::Shared;
use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::{AttemptName, Placement};
use trefoil_protocol::work::{AttemptState, Fault, Lineage, Settlement, WorkerEvent};
use trefoil_store::{Key, Scratch, StoreError};

use crate::Worker;
use crate::attempt::{Attempt, Run};
use crate::cuts::Cut;
use crate::inputs::{Fetched, Span};
use crate::stripes::Stripes;

const RECORD: &str = ".record";
/// By one worker. Its tasks may lack thousands of checkpoints at once, and a store buffers megabytes for each read.
const READS_AT_ONCE: usize = 16;
/// Each takes as much memory again as its outputs.
const SAVES_AT_ONCE: usize = 3;

/// A worker's reads and saves of checkpoints, of which only so many are under way.
pub(super) struct Checkpoints {
    scratch: Scratch,
    /// For cuts and results. The cut before is deleted once they are written, so they must outlast a loss of power.
    durable: Scratch,
    reads: Semaphore,
    saves: Semaphore,
    /// Whether all writes take turns and wait for the disk, so that none piles up in the kernel before the party's logs.
    is_paced: AtomicBool,
}

impl Checkpoints {
    pub(super) fn open(store: &str) -> Result<Self, StoreError> {
        let (scratch, durable) = (Scratch::open(store)?, Scratch::open_durable(store)?);
        Ok(Self {
            scratch,
            durable,
            reads: Semaphore::new(READS_AT_ONCE),
            saves: Semaphore::new(SAVES_AT_ONCE),
            is_paced: false.into(),
        })
    }

    pub(super) fn set_pacing(&self, is_paced: bool) {
        self.is_paced.store(is_paced && !self.scratch.is_remote(), Ordering::Relaxed);
    }

    /// Where outputs go that have no room in memory, and the turn that is held while they do.
    async fn turn_to_spill(&self) -> (&Scratch, Option<SemaphorePermit<'_>>) {
        match self.is_paced.load(Ordering::Relaxed) {
            true => (&self.durable, self.saves.acquire().await.ok()),
            false => (&self.scratch, None),
        }
    }

    /// A checkpoint's record, and the parts of its outputs that `choose` names once it has seen that.
    async fn get<T>(
        &self,
        job: JobId,
        name: AttemptName,
        choose: impl FnOnce(&Record) -> (T, Vec<Range<u64>>),
    ) -> Result<(Record, T, Vec<Bytes>), Fault> {
        let (_turn, scratch) = (self.reads.acquire().await, &self.scratch);
        let record = record(scratch, job, name).await?;
        let (chosen, ranges) = choose(&record);
        let Some(last) = ranges.last() else { return Ok((record, chosen, Vec::new())) };
        match scratch.get_ranges(&job.to_string(), &file(name, ""), &ranges).await {
            Ok(parts) => Ok((record, chosen, parts)),
            Err(error) => Err(blame(scratch, job, name, ("", last.end), error).await),
        }
    }
}

/// All about a checkpoint but its outputs.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub placement: Placement,
    pub settlement: Settlement,
    /// Of each of the outputs' [`Stripes`].
    checksums: Vec<u64>,
    /// The key and the number of each share that is a key stream. Output `i` has the shares `2 i` and `2 i + 1`.
    streams: BTreeMap<usize, ([u8; 16], u64)>,
    /// If the outputs are encrypted.
    key: Option<Key>,
}

/// Where the shares of outputs of these lengths lie, without the `streams`.
fn layout<T>(lens: impl Iterator<Item = usize>, streams: &BTreeMap<usize, T>) -> Stripes {
    let mut lens = Vec::from_iter(lens.flat_map(|len| [len; 2]));
    streams.keys().for_each(|&share| lens[share] = 0);
    Stripes::new(&lens)
}

fn file(name: AttemptName, suffix: &str) -> String {
    format!("{}-{}{suffix}", name.task, name.serial)
}

/// The record's file begins with the hash of the rest.
fn checked(bytes: &[u8]) -> Option<Record> {
    let (_, rest) = bytes.split_first_chunk().filter(|(hash, rest)| blake3::hash(rest) == **hash)?;
    trefoil_store::decode(rest)
}

async fn record(scratch: &Scratch, job: JobId, name: AttemptName) -> Result<Record, Fault> {
    match scratch.get(&job.to_string(), &file(name, RECORD)).await {
        Ok(bytes) => {
            checked(&bytes).ok_or_else(|| Fault::CheckpointLost(name, "the record is damaged".into()))
        }
        Err(error) => Err(blame(scratch, job, name, (RECORD, 0), error).await),
    }
}

/// Making a checkpoint again can mean making all before it again, since its own inputs are gone. So a store that is
/// only slow fails the reader, and not the checkpoint.
async fn blame(
    scratch: &Scratch,
    job: JobId,
    name: AttemptName,
    (suffix, least_bytes): (&str, u64),
    error: StoreError,
) -> Fault {
    match scratch.lacks(&job.to_string(), &file(name, suffix), least_bytes).await {
        true => Fault::CheckpointLost(name, error.to_string()),
        false => Fault::store(error),
    }
}

/// Lays a checkpoint out, and returns the future that writes it.
fn lay_out(
    scratch: Scratch,
    attempt: &Attempt,
    settlement: Settlement,
    outputs: &[Shared],
) -> impl Future<Output = Result<(), Fault>> + use<> {
    let shares = Vec::from_iter(outputs.iter().flat_map(Shared::shares));
    let named =
        |(share, plane): (_, &&Plane)| plane.stream().map(|stream| (share, (*stream.key, stream.number)));
    let streams = shares.iter().enumerate().filter_map(named).collect();
    let parts = layout(outputs.iter().map(Shared::len), &streams).write(&shares);
    let placement = Placement { checkpoint: true, cached: false, ..attempt.placement.clone() };
    let (job, name) = (attempt.job.to_string(), placement.name);
    let (is_remote, permit) = (scratch.is_remote(), attempt.permit.clone());
    let key = is_remote.then(|| attempt.key.clone());
    let parts = key.iter().fold(parts, |parts, key| key.apply_to_all(parts));
    let checksums = parts.iter().map(|part| crc64_nvme(part)).collect();
    let record = trefoil_store::encode(&Record { placement, settlement, checksums, streams, key });
    let record = vec![Bytes::copy_from_slice(blake3::hash(&record).as_bytes()), record.into()];
    async move {
        let [outputs_file, record_file] = ["", RECORD].map(|suffix| file(name, suffix));
        match (parts.is_empty(), is_remote) {
            (true, _) => {}
            (false, true) => scratch.put(&job, &outputs_file, parts).await.map_err(Fault::store)?,
            (false, false) => {
                permit.clone().write(|it| scratch.put_shares(&job, &outputs_file, parts.clone(), it)).await?
            }
        }
        permit.write(|it| scratch.put_shares(&job, &record_file, record.clone(), it)).await
    }
}

/// For an attempt that settles only with its checkpoint. Without outputs it is the record of a result, which no cut has.
pub(super) fn write(run: &Run, settlement: &Settlement, outputs: &[Shared]) -> Result<(), Fault> {
    let checkpoints = &run.worker.checkpoints;
    let (scratch, _turn) = match outputs {
        [] => (&checkpoints.durable, None),
        _ => run.wait(async { Ok(checkpoints.turn_to_spill().await) })?,
    };
    run.wait(run.spawn(lay_out(scratch.clone(), run.attempt, settlement.clone(), outputs)))
}

/// Writes the outputs of an attempt that has settled, unless it is dropped first, and tells the coordinator.
pub(super) async fn save(worker: Arc<Worker>, job: JobId, name: AttemptName) {
    let (attempt, began) = (worker.holdings.lock().attempts.get(&(job, name)).cloned(), Instant::now());
    let write = async |attempt: Arc<Attempt>| {
        let AttemptState::Settled(settlement) = attempt.state() else {
            return Err(Fault::broken("it has not settled"));
        };
        let scratch = worker.checkpoints.durable.clone();
        let laid_out =
            tokio::task::spawn_blocking(move || lay_out(scratch, &attempt, settlement, attempt.outputs()));
        laid_out.await.map_err(|error| Fault::Worker(error.to_string()))?.await
    };
    let saved = match &attempt {
        Some(attempt) => attempt.save_by(worker.checkpoints.saves.acquire(), write(attempt.clone())).await,
        None => Err(Fault::broken("it is gone")),
    };
    match &saved {
        Ok(()) => {
            tracing::debug!(?job, task = name.task, took = ?began.elapsed(), "a task's outputs are saved")
        }
        Err(fault) => tracing::info!(?job, task = name.task, %fault, "a task's outputs were not saved"),
    }
    worker.holdings.lock().tell(WorkerEvent::Saved(job, name, saved.is_ok()));
}

pub(super) async fn read(run: &Run<'_>, name: AttemptName, spans: &[Span]) -> Result<Fetched, Fault> {
    let lens = run.packed.output_lens(run.plan.summary.tasks[name.task].stage);
    let shares = Vec::from_iter(
        spans.iter().flat_map(|span| [0, 1].map(|side| Span { plane: 2 * span.plane + side, ..*span })),
    );
    let mut written = shares.clone();
    let choose = move |record: &Record| {
        let layout = layout(lens.into_iter(), &record.streams);
        written.retain(|span| !record.streams.contains_key(&span.plane));
        let wanted = layout.holding(&written);
        let ranges = wanted.iter().map(|(_, range)| range.clone()).collect();
        ((layout, written, wanted), ranges)
    };
    let (worker, job) = (run.worker.clone(), run.attempt.job);
    let (record, (layout, written, wanted), parts) =
        run.spawn(async move { worker.checkpoints.get(job, name, choose).await }).await?;

    let check = |((stripe, range), bytes): ((usize, Range<u64>), Bytes)| {
        let is_sound = record.checksums.get(stripe) == Some(&crc64_nvme(&bytes));
        is_sound.then(|| (stripe, record.key.iter().fold(bytes, |bytes, key| key.apply(range.start, bytes))))
    };
    let stripes = wanted.into_iter().zip(parts).map(check).collect::<Option<_>>();
    let stripes = stripes.ok_or_else(|| Fault::CheckpointLost(name, "the checkpoint is damaged".into()))?;
    let Lineage { id, flights, .. } = record.settlement.lineage;
    let mut written = layout.read(&stripes, &written).into_iter();
    let mut cut = |span: &Span| match record.streams.get(&span.plane) {
        Some(&(key, number)) => {
            Cut::of_stream(Stream { key: key.into(), number }, span.start..span.start + span.len)
        }
        None => written.next().expect("it was read"),
    };
    Ok(Fetched {
        id,
        flights,
        spans: shares.as_chunks().0.iter().map(|both| both.each_ref().map(&mut cut)).collect(),
    })
}

pub(super) async fn lineage(worker: &Worker, job: JobId, name: AttemptName) -> Result<Lineage, Fault> {
    Ok(worker.checkpoints.get(job, name, |_| ((), Vec::new())).await?.0.settlement.lineage)
}

/// The records of a job that are neither lost nor damaged.
pub async fn recover(scratch: &Scratch, job: JobId) -> Result<Vec<Record>, StoreError> {
    let files = scratch.list(&job.to_string()).await?;
    let files = futures::stream::iter(files.into_iter().filter(|file| file.ends_with(RECORD)));
    let read = files.map(|file| async move { scratch.get_unless_lost(&job.to_string(), &file).await });
    let found: Vec<_> = read.buffered(32).try_collect().await?;
    Ok(found.iter().flatten().filter_map(|bytes| checked(bytes)).collect())
}

/// Whether a job's `file` belongs to a checkpoint, and is of no use without its record.
pub fn needs_record(file: &str) -> bool {
    file.starts_with(|it: char| it.is_ascii_digit()) && !file.ends_with(RECORD)
}

/// Deletes a checkpoint, if it exists.
pub async fn delete(scratch: &Scratch, job: JobId, name: AttemptName) -> Result<(), StoreError> {
    scratch.delete_shares(&job.to_string(), &file(name, RECORD)).await?;
    scratch.delete(&job.to_string(), &file(name, "")).await
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    /// See journal/bugs/B2611.
    #[tokio::test]
    async fn a_store_that_is_out_of_order_does_not_pass_for_one_without_checkpoints() {
        let store = tempfile::tempdir().unwrap();
        let scratch = Scratch::open(store.path().to_str().unwrap()).unwrap();
        assert!(recover(&scratch, JobId::default()).await.unwrap().is_empty());
        std::os::unix::fs::symlink("scratch", store.path().join("scratch")).unwrap();
        assert!(recover(&scratch, JobId::default()).await.is_err());
    }

    /// See journal/bugs/K1870.
    #[tokio::test]
    async fn spills_take_turns_and_wait_for_the_disk_only_while_that_is_behind() {
        let store = tempfile::tempdir().unwrap();
        let writer = Checkpoints::open(store.path().to_str().unwrap()).unwrap();
        for is_behind in [false, true, false] {
            writer.set_pacing(is_behind);
            let turns = Vec::from_iter((0..100).filter_map(|_| writer.turn_to_spill().now_or_never()));
            assert_eq!(turns.len(), if is_behind { SAVES_AT_ONCE } else { 100 });
            assert!(turns.iter().all(|(scratch, _)| std::ptr::eq(*scratch, &writer.durable) == is_behind));
        }
    }

    /// See journal/bugs/K1523.
    #[tokio::test]
    async fn a_read_waits_while_too_many_others_are_under_way() {
        let store = tempfile::tempdir().unwrap();
        let reader = Checkpoints::open(store.path().to_str().unwrap()).unwrap();
        let read =
            || reader.get(JobId::default(), AttemptName { task: 0, serial: 0 }, |_| ((), Vec::new())).boxed();
        let unfinished = std::iter::repeat_with(read)
            .filter_map(|mut it| (&mut it).now_or_never().is_none().then_some(it));
        let (mut under_way, mut next) = (Vec::from_iter(unfinished.take(READS_AT_ONCE)), read());
        assert!(tokio::time::timeout(Duration::from_millis(500), &mut next).await.is_err());
        under_way.pop();
        assert!(matches!(next.await, Err(Fault::CheckpointLost(..))));
    }
}
