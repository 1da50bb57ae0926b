//! Having SeaweedFS erase what was deleted. Its S3 server only tells the *filer*, which later has the *volume servers*
//! mark the object. The bytes stay until the *master* has that volume compacted.

use std::collections::BTreeMap;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use reqwest::{Client, StatusCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use trefoil_wire::stretched;

use super::S3Bucket;
use super::erasing::failed;
use crate::StoreError;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// The master answers when it has compacted all volumes.
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(6 * 3600);
/// So long the filer may take over a deletion, or the master may go without compacting a volume that needs it.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(250);
/// The share of garbage from which a volume is compacted. One byte of the largest volume is more.
const THRESHOLD: &str = "0.00000000000001";

/// The addresses of the SeaweedFS behind a store, as in `http://HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeaweedFs {
    /// It names the volume servers, and has them compact.
    pub master: String,
    /// The one that the store's S3 server uses.
    pub filer: String,
}

#[derive(Deserialize)]
struct FilerEntry {
    chunks: Option<Vec<FilerChunk>>,
}

#[derive(Deserialize)]
struct FilerChunk {
    file_id: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct MasterStatus {
    topology: Topology,
}

/// The whole cluster, a data centre, a rack or a volume server.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Topology {
    #[serde(alias = "DataCenters", alias = "Racks", alias = "DataNodes")]
    parts: Option<Vec<Topology>>,
    url: Option<String>,
    ec_shards: Option<u64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct VolumeServerStatus {
    volumes: Option<Vec<Volume>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Volume {
    id: u64,
    collection: String,
    delete_count: u64,
    /// Each compaction adds one.
    compact_revision: u32,
}

/// Each copy of a volume, by its server's address and its number.
type Volumes = BTreeMap<(String, u64), Volume>;

impl SeaweedFs {
    /// Returns once the volumes have no byte of what was deleted from `bucket` before this call.
    pub(crate) async fn erase_deleted(&self, bucket: &S3Bucket) -> Result<(), StoreError> {
        let client = super::direct_client().timeout(stretched(REQUEST_TIMEOUT)).build().map_err(failed)?;
        let collection = self.await_deletions(&client, bucket).await?;
        let mut left = self.volumes(&client).await?;
        left.retain(|_, volume| volume.collection == collection && volume.delete_count > 0);
        let mut progress = Instant::now();
        while !left.is_empty() {
            // It answers at once if another compaction is under way.
            let compaction =
                client.get(url(&self.master, &format!("vol/vacuum?garbageThreshold={THRESHOLD}")));
            let reply = compaction.timeout(COMPACTION_TIMEOUT).send().await.map_err(failed)?;
            reply.error_for_status().map_err(failed)?;
            let (now, before) = (self.volumes(&client).await?, left.len());
            left.retain(|copy, was| !now.get(copy).is_some_and(|is| is.has_erased_since(was)));
            if left.len() < before {
                progress = Instant::now();
            }
            pause(
                progress,
                "is SeaweedFS, and does not compact a volume. That may be read-only, or lack room",
            )
            .await?;
        }
        Ok(())
    }

    /// Deletes a marker, and waits until its volume servers have heard of that. The filer passes deletions on in their
    /// order. This also shows that the addresses are those of this bucket. Returns the collection of its volumes.
    async fn await_deletions(&self, client: &Client, bucket: &S3Bucket) -> Result<String, StoreError> {
        let path = Path::from(format!("probe/marker-{:032x}", rand::random::<u128>()));
        bucket.objects.put(&path, "marker".into()).await?;
        let found = self.find(client, &format!("buckets/{}/{path}", bucket.name())).await;
        bucket.objects.delete(&path).await?;
        let ((collection, copies), began) = (found?, Instant::now());
        for copy in copies {
            while client.get(&copy).send().await.map_err(failed)?.status() != StatusCode::NOT_FOUND {
                pause(began, "is SeaweedFS, whose filer does not pass deletions on").await?;
            }
        }
        Ok(collection)
    }

    /// The collection that has the small file with this `path`, and the address of each copy.
    async fn find(&self, client: &Client, path: &str) -> Result<(String, Vec<String>), StoreError> {
        let entry: FilerEntry = read(client, &url(&self.filer, &format!("{path}?metadata=true"))).await?;
        let in_filer = "is SeaweedFS, which keeps small objects in its filer. Turn `saveToFilerLimit` off";
        let FilerChunk { file_id } =
            entry.chunks.into_iter().flatten().next().ok_or(StoreError::Inconsistent(in_filer))?;
        let (mut collection, mut copies) = (None, Vec::new());
        for ((server, id), volume) in self.volumes(client).await? {
            if file_id.starts_with(&format!("{id},")) {
                let copy = url(&server, &file_id);
                // The name has a random part, so no other cluster has it.
                client.get(&copy).send().await.and_then(|it| it.error_for_status()).map_err(failed)?;
                collection = Some(volume.collection);
                copies.push(copy);
            }
        }
        let elsewhere = "is SeaweedFS, but not that of the master in the coordinator's settings";
        Ok((collection.ok_or(StoreError::Inconsistent(elsewhere))?, copies))
    }

    /// From the volume servers themselves, since the master's figures are some seconds old.
    async fn volumes(&self, client: &Client) -> Result<Volumes, StoreError> {
        let status: MasterStatus = read(client, &url(&self.master, "dir/status")).await?;
        let scheme = if self.master.starts_with("https:") { "https" } else { "http" };
        let (mut parts, mut volumes) = (vec![status.topology], Volumes::new());
        while let Some(Topology { parts: inner, url: host, ec_shards }) = parts.pop() {
            parts.extend(inner.into_iter().flatten());
            if ec_shards > Some(0) {
                return Err(StoreError::Inconsistent(
                    "is SeaweedFS with erasure coding, which it does not compact",
                ));
            }
            if let Some(server) = host.map(|host| format!("{scheme}://{host}")) {
                let status: VolumeServerStatus = read(client, &url(&server, "status")).await?;
                volumes.extend(status.volumes.into_iter().flatten().map(|it| ((server.clone(), it.id), it)));
            }
        }
        Ok(volumes)
    }
}

impl Volume {
    /// The first compaction to end may have begun earlier, and keeps the bytes of what is deleted meanwhile.
    fn has_erased_since(&self, was: &Self) -> bool {
        // SeaweedFS counts them in 16 bits.
        self.delete_count == 0 || self.compact_revision.wrapping_sub(was.compact_revision) as u16 >= 2
    }
}

fn url(server: &str, path: &str) -> String {
    format!("{}/{path}", server.trim_end_matches('/'))
}

async fn read<T: DeserializeOwned>(client: &Client, url: &str) -> Result<T, StoreError> {
    let reply = client.get(url).send().await.and_then(|it| it.error_for_status()).map_err(failed)?;
    reply.json().await.map_err(failed)
}

/// Waits a moment, or fails if nothing has happened `since` too long ago.
async fn pause(since: Instant, why: &'static str) -> Result<(), StoreError> {
    if since.elapsed() > stretched(PATIENCE) {
        return Err(StoreError::Inconsistent(why));
    }
    sleep(POLL).await;
    Ok(())
}
