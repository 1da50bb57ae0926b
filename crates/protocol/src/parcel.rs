//! A plan on its way from a coordinator to its workers, which may be hundreds.
//!
//! Unpacked, a plan can take gigabytes. So each stage is compressed by itself, and a worker unpacks only those that it runs.
//! The stages lie end to end. Then come the rest of the plan with a list of them, and the place where that begins.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trefoil_gates::Stage;
use trefoil_store::{Scratch, decode, encode};

use crate::job::{JobId, Plan};

/// A plan is many near copies of a few steps, so the fastest level does well.
const COMPRESSION_LEVEL: i32 = 1;
/// The most that a coordinator sends to all its workers together for one job. More would hold up its other orders.
const MAX_DIRECT_BYTES: usize = 32 << 20;
const FILE: &str = "plan";

/// A [`PackedPlan`], or where to find it.
#[derive(Clone, Serialize, Deserialize)]
pub enum Parcel {
    Direct(Bytes),
    /// In the job's scratch space, with this hash.
    Stored([u8; 32]),
}

/// A plan whose stages are still compressed.
pub struct PackedPlan {
    /// Its graph has no stages.
    pub plan: Plan,
    stages: Vec<PackedStage>,
    bytes: Bytes,
}

#[derive(Serialize, Deserialize)]
struct PackedStage {
    place: Range<usize>,
    encoded_bytes: usize,
    unpacked_bytes: u64,
    /// Each with the number of outputs in a row that are so long.
    output_lens: Vec<(usize, usize)>,
}

/// The memory that a stage takes at a worker. Its tape is drafted and then copied, in lists that grow by doubling.
pub fn unpacked_bytes(stage: &Stage) -> u64 {
    3 * stage.memory_bytes()
}

/// Makes what [`Parcel::of`] takes from a plan without its stages, and those. Also returns its size before compression.
pub fn pack(plan: &Plan, stages: Vec<Stage>) -> (Bytes, usize) {
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL).expect("the level exists");
    let (mut bytes, mut all_encoded_bytes) = (Vec::new(), 0);
    let mut append = |encoded: &[u8]| {
        let start = bytes.len();
        bytes.extend(compressor.compress(encoded).expect("any bytes can be compressed"));
        all_encoded_bytes += encoded.len();
        start..bytes.len()
    };
    let pack = |stage: Stage| {
        let (encoded, alike) = (encode(&stage), stage.program.output_lens().chunk_by(usize::eq));
        PackedStage {
            place: append(&encoded),
            encoded_bytes: encoded.len(),
            unpacked_bytes: unpacked_bytes(&stage),
            output_lens: alike.map(|lens| (lens[0], lens.len())).collect(),
        }
    };
    let stages = Vec::from_iter(stages.into_iter().map(pack));
    let rest = append(&encode(&(plan, stages)));
    bytes.extend((rest.start as u64).to_le_bytes());
    (bytes.into_boxed_slice().into(), all_encoded_bytes)
}

impl PackedPlan {
    /// Reads what [`pack`] has made.
    pub fn new(bytes: Bytes) -> Option<Self> {
        let (parts, start) = bytes.split_last_chunk()?;
        let rest = parts.get(usize::try_from(u64::from_le_bytes(*start)).ok()?..)?;
        let (plan, stages) = decode(&zstd::decode_all(rest).ok()?)?;
        Some(Self { plan, stages, bytes })
    }

    /// Roughly, the memory that it takes.
    pub fn memory_bytes(&self) -> u64 {
        self.bytes.len() as u64 + self.plan.memory_bytes()
    }

    /// The stage with this number, unless it is damaged.
    pub fn unpack(&self, stage: usize) -> Option<Stage> {
        let PackedStage { place, encoded_bytes, .. } = &self.stages[stage];
        decode(&zstd::bulk::decompress(self.bytes.get(place.clone())?, *encoded_bytes).ok()?)
    }

    /// What [`unpacked_bytes`] says of the stage with this number.
    pub fn unpacked_bytes(&self, stage: usize) -> u64 {
        self.stages[stage].unpacked_bytes
    }

    /// The length of each of a stage's outputs, in bits.
    pub fn output_lens(&self, stage: usize) -> Vec<usize> {
        self.stages[stage]
            .output_lens
            .iter()
            .flat_map(|&(len, count)| std::iter::repeat_n(len, count))
            .collect()
    }
}

impl Parcel {
    /// Leaves a large plan to the store, which has more links than the coordinator, if the store will take it.
    pub async fn of(compressed: &Bytes, workers: usize, scratch: &Scratch, job: JobId) -> Self {
        let is_large = compressed.len() * workers > MAX_DIRECT_BYTES;
        match is_large && scratch.put(&job.to_string(), FILE, vec![compressed.clone()]).await.is_ok() {
            true => Self::Stored(blake3::hash(compressed).into()),
            false => Self::Direct(compressed.clone()),
        }
    }

    /// The plan, or why it cannot be had now.
    pub async fn open(&self, scratch: &Scratch, job: JobId) -> Result<PackedPlan, String> {
        let (bytes, hash) = match self {
            Self::Direct(bytes) => (bytes.clone(), None),
            Self::Stored(hash) => {
                (scratch.get(&job.to_string(), FILE).await.map_err(|error| error.to_string())?, Some(*hash))
            }
        };
        let unpack =
            move || PackedPlan::new(hash.is_none_or(|hash| blake3::hash(&bytes) == hash).then_some(bytes)?);
        tokio::task::spawn_blocking(unpack).await.ok().flatten().ok_or_else(|| "the plan is damaged".into())
    }
}

#[cfg(test)]
mod tests {
    use trefoil_gates::{Circuit, Shape};

    use super::*;
    use crate::job::{Class, JobSpec, Sink};
    use crate::summary::GraphSummary;

    #[tokio::test]
    async fn a_plan_for_many_workers_goes_through_the_store_and_is_checked() {
        let (mut c, shape) = (Circuit::new(), Shape::single(8));
        let wire = c.stored(0, 0, shape);
        let (label, graph) = (JobId::default(), c.finish(&[(shape, vec![wire])]));
        let mut spec = JobSpec {
            label,
            account: label,
            graph,
            datasets: vec![],
            sink: Sink::Return,
            class: Class::Background,
        };
        let (id, summary) = (spec.id(), GraphSummary::of(&spec.graph, &spec.class).into());
        let stages = std::mem::take(&mut spec.graph.stages);
        let (compressed, _) = pack(&Plan { spec, summary }, stages);
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch::open(folder.path().to_str().unwrap()).unwrap();

        let few = Parcel::of(&compressed, 2, &scratch, id).await;
        let many = Parcel::of(&compressed, MAX_DIRECT_BYTES, &scratch, id).await;
        assert!(matches!((&few, &many), (Parcel::Direct(_), Parcel::Stored(_))));
        for parcel in [&few, &many] {
            let packed = parcel.open(&scratch, id).await.unwrap();
            let (stage, lens, mut spec) =
                (packed.unpack(0).unwrap(), packed.output_lens(0), packed.plan.spec);
            spec.graph.stages.push(stage);
            assert_eq!((spec.id(), lens), (id, vec![8]));
        }
        scratch.put(&id.to_string(), FILE, vec![compressed.slice(1..)]).await.unwrap();
        assert!(many.open(&scratch, id).await.is_err());
    }
}
