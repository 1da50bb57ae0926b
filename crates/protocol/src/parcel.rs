//! A plan on its way from a coordinator to its workers, which may be hundreds.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trefoil_store::Scratch;

use crate::job::{JobId, Plan};

/// A plan is many near copies of a few steps, so the fastest level does well.
const COMPRESSION_LEVEL: i32 = 1;
/// The most that a coordinator sends to all its workers together for one job. More would hold up its other orders.
const MAX_DIRECT_BYTES: usize = 32 << 20;
const FILE: &str = "plan";

/// A compressed [`Plan`], or where to find it.
#[derive(Clone, Serialize, Deserialize)]
pub enum Parcel {
    Direct(Bytes),
    /// In the job's scratch space, with this hash.
    Stored([u8; 32]),
}

/// Makes what [`Parcel::of`] takes from an encoded plan.
pub fn compress(encoded: &[u8]) -> Bytes {
    zstd::bulk::compress(encoded, COMPRESSION_LEVEL).expect("any bytes can be compressed").into()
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
    pub async fn open(&self, scratch: &Scratch, job: JobId) -> Result<Plan, String> {
        let (bytes, hash) = match self {
            Self::Direct(bytes) => (bytes.clone(), None),
            Self::Stored(hash) => {
                (scratch.get(&job.to_string(), FILE).await.map_err(|error| error.to_string())?, Some(*hash))
            }
        };
        let unpack = move || {
            let sound = hash.is_none_or(|hash| blake3::hash(&bytes) == hash).then_some(bytes)?;
            trefoil_store::decode(&zstd::decode_all(&sound[..]).ok()?)
        };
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
        let spec = JobSpec {
            label,
            account: label,
            graph,
            datasets: vec![],
            sink: Sink::Return,
            class: Class::Background,
        };
        let (id, summary) = (spec.id(), GraphSummary::of(&spec.graph, &spec.class).into());
        let compressed = compress(&trefoil_store::encode(&Plan { spec, summary }));
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch::open(folder.path().to_str().unwrap()).unwrap();

        let few = Parcel::of(&compressed, 2, &scratch, id).await;
        let many = Parcel::of(&compressed, MAX_DIRECT_BYTES, &scratch, id).await;
        assert!(matches!((&few, &many), (Parcel::Direct(_), Parcel::Stored(_))));
        for parcel in [&few, &many] {
            assert_eq!(parcel.open(&scratch, id).await.unwrap().spec.id(), id);
        }
        scratch.put(&id.to_string(), FILE, vec![compress(b"another")]).await.unwrap();
        assert!(many.open(&scratch, id).await.is_err());
    }
}
