//! The stored planes that queries have read lately, checked against their commitments and kept in memory.
//!
//! The cache has a small part of the worker's memory to itself. Beyond that it only borrows what attempts have not claimed.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use trefoil_bits::Plane;
use trefoil_mpc::Shared;
use trefoil_protocol::work::Fault;
use trefoil_store::upload::Failure;
use trefoil_store::{Folder, ObjectId, Salt, Shares, StoreError};
use trefoil_wire::{Endpoint, Service, rpc};

use crate::headers::Headers;
use crate::memory::Memory;

/// An S3 server takes about as long for a small read as for a block of this size, and SeaweedFS moves that whole block.
const BLOCK_BYTES: usize = 4 << 20;
/// What a kept plane costs beside its bits.
const ENTRY_BYTES: u64 = 512;
/// Each is held in memory whole.
const CHECKS_AT_ONCE: usize = 2;
const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);
/// Of each kind of [`Keep`], so that no query waits behind a merge. A task may read thousands of objects, and each read that is
/// under way has a thread, whose heap keeps megabytes. S3 needs more, since most of a read's time is latency.
const READS_AT_ONCE_FROM_FOLDER: usize = 12;
const READS_AT_ONCE_FROM_S3: usize = 64;

/// Whether planes that had to be read from the store stay in the cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    Always,
    /// They push no others out.
    IfThereIsRoom,
    Never,
}

pub struct StoredPlanes {
    shares: Shares,
    coordinator: rpc::Client<ObjectId, Result<(), Failure>>,
    cache: Mutex<Cache>,
    headers: Headers,
    checks: Semaphore,
    reads: [Semaphore; 3],
    memory: Arc<Memory>,
}

impl StoredPlanes {
    pub fn open(store: &str, endpoint: &Endpoint, memory: Arc<Memory>) -> Result<Self, StoreError> {
        let reads = if memory.is_store_remote { READS_AT_ONCE_FROM_S3 } else { READS_AT_ONCE_FROM_FOLDER };
        Ok(Self {
            shares: Shares::open(store)?,
            coordinator: rpc::Client::coordinator(endpoint, endpoint.party(), Service::Repair),
            cache: Mutex::default(),
            headers: Headers::default(),
            checks: Semaphore::new(CHECKS_AT_ONCE),
            reads: std::array::from_fn(|_| Semaphore::new(reads)),
            memory,
        })
    }

    /// Drops planes until the memory that attempts have claimed is free.
    pub fn give_way(&self) {
        self.cache.lock().shrink_to(self.memory.for_cache_bytes());
    }

    pub fn shares(&self) -> &Shares {
        &self.shares
    }

    /// Some planes of one chunk, from the objects of this party's two shares.
    pub async fn read(
        &self,
        objects: [ObjectId; 2],
        planes: &[usize],
        keep: Keep,
    ) -> Result<Vec<Shared>, Fault> {
        let [first, second] = objects.map(|object| self.read_share(object, planes, keep));
        let (first, second) = try_join(first, second).await?;
        Ok(first.into_iter().zip(second).map(|pair| Shared::new(pair.into())).collect())
    }

    async fn read_share(&self, object: ObjectId, planes: &[usize], keep: Keep) -> Result<Vec<Plane>, Fault> {
        let kept = |&plane: &usize| Some((plane, self.cache.lock().get((object, plane))?));
        let mut found = BTreeMap::from_iter(planes.iter().filter_map(kept));
        let missing = Vec::from_iter(planes.iter().copied().filter(|plane| !found.contains_key(plane)));
        if !missing.is_empty() {
            let asked = self.with_neighbours(object, missing, keep);
            let read = || async {
                let _turn = self.reads[keep as usize].acquire().await;
                self.shares.read_by(&object, self.headers.get(&self.shares, object).await?, &asked).await
            };
            let read = Vec::from_iter(asked.iter().copied().zip(self.or_repair(object, read).await?));
            if keep != Keep::Never {
                let (mut cache, capacity_bytes) = (self.cache.lock(), self.memory.for_cache_bytes());
                for (plane, bits) in &read {
                    if keep == Keep::Always || cache.bytes + cost(bits) <= capacity_bytes {
                        cache.put((object, *plane), bits.clone());
                    }
                }
                cache.shrink_to(capacity_bytes);
            }
            found.extend(read);
        }
        Ok(planes.iter().map(|plane| found[plane].clone()).collect())
    }

    /// The planes that are worth reading with the `missing` ones, if the cache has free room for them.
    fn with_neighbours(&self, object: ObjectId, missing: Vec<usize>, keep: Keep) -> Vec<usize> {
        if !self.memory.is_store_remote || keep == Keep::Never || object.size.rows == 0 {
            return missing;
        }
        let around = object.size.planes_around(&missing, BLOCK_BYTES);
        if around.len() <= self.room_for_planes(object) { around } else { missing }
    }

    /// How many planes of `object` would push no others out.
    fn room_for_planes(&self, object: ObjectId) -> usize {
        let free_bytes = self.memory.for_cache_bytes().saturating_sub(self.cache.lock().bytes);
        (free_bytes / (object.size.rows.div_ceil(8) as u64 + ENTRY_BYTES)) as usize
    }

    /// Reads all of an object, and returns its size if it is sound. To `keep` its planes pushes no others out.
    pub async fn check(&self, id: ObjectId, keep: bool) -> Option<usize> {
        let _turn = self.checks.acquire().await;
        let object = self.shares.get(&id).await.ok()?;
        let size = object.bytes().len();
        let count = if keep { self.room_for_planes(id).min(id.size.planes) } else { 0 };
        let planes = tokio::task::spawn_blocking(move || object.planes(count)).await.ok()?;
        let mut cache = self.cache.lock();
        planes.into_iter().enumerate().for_each(|(plane, bits)| cache.put((id, plane), bits));
        cache.shrink_to(self.memory.for_cache_bytes());
        Some(size)
    }

    /// Drops the planes of the timelines that are in none of the `newest` folders.
    pub fn forget_replaced(&self, newest: &[Folder]) {
        self.headers.forget_all_but(newest);
        let is_replaced = |folder| matches!(folder, Folder::Timelines { .. }) && !newest.contains(&folder);
        let Cache { bytes, planes, by_last_use, .. } = &mut *self.cache.lock();
        for (_, (last_use, plane)) in planes.extract_if(|(object, _), _| is_replaced(object.folder)) {
            by_last_use.remove(&last_use);
            *bytes -= cost(&plane);
        }
    }

    /// The secret that the two holders of an object have in common.
    pub async fn salt(&self, object: ObjectId) -> Result<Salt, Fault> {
        let read = || async {
            let _turn = self.reads[Keep::Always as usize].acquire().await;
            self.headers.get(&self.shares, object).await
        };
        Ok(self.or_repair(object, read).await?.salt())
    }

    /// Reads from the store. A damaged object is first fetched again from the share's other holder.
    async fn or_repair<T, F>(&self, object: ObjectId, read: impl Fn() -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, StoreError>>,
    {
        match read().await {
            Err(StoreError::Damaged(_)) => {
                let repaired = self.coordinator.call(&object, REPAIR_TIMEOUT).await;
                repaired.map_err(Fault::broken)?.map_err(Fault::store)?;
                read().await
            }
            read => read,
        }
        .map_err(Fault::store)
    }
}

type Key = (ObjectId, usize);

fn cost(plane: &Plane) -> u64 {
    plane.len().div_ceil(8) as u64 + ENTRY_BYTES
}

/// Drops what was used longest ago. Objects never change, so nothing in it is ever stale.
#[derive(Default)]
struct Cache {
    bytes: u64,
    clock: u64,
    planes: HashMap<Key, (u64, Plane)>,
    by_last_use: BTreeMap<u64, Key>,
}

impl Cache {
    fn get(&mut self, key: Key) -> Option<Plane> {
        let (last_use, plane) = self.planes.get_mut(&key)?;
        self.clock += 1;
        self.by_last_use.remove(&std::mem::replace(last_use, self.clock));
        self.by_last_use.insert(self.clock, key);
        Some(plane.clone())
    }

    fn put(&mut self, key: Key, plane: Plane) {
        if self.get(key).is_some() {
            return;
        }
        self.clock += 1;
        self.bytes += cost(&plane);
        self.planes.insert(key, (self.clock, plane));
        self.by_last_use.insert(self.clock, key);
    }

    fn shrink_to(&mut self, capacity_bytes: u64) {
        while self.bytes > capacity_bytes
            && let Some((_, oldest)) = self.by_last_use.pop_first()
        {
            self.bytes -= self.planes.remove(&oldest).map_or(0, |(_, plane)| cost(&plane));
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_node::dev::DevNetwork;
    use trefoil_store::{ChunkSize, Object, Seed};
    use trefoil_wire::Policy;

    use super::*;

    #[test]
    fn the_plane_unused_for_longest_gives_way() {
        let size = ChunkSize { planes: 3, rows: 8 };
        let object = ObjectId {
            folder: Folder::Timelines { snapshot: 1, nonce: 0 },
            share: 0,
            commitment: Default::default(),
            size,
        };
        let mut cache = Cache::default();
        for plane in [0, 1, 0, 2] {
            cache.put((object, plane), Plane::zeros(8));
        }
        cache.shrink_to(2 * (ENTRY_BYTES + 1));
        assert_eq!([0, 1, 2].map(|plane| cache.get((object, plane)).is_some()), [true, false, true]);
    }

    #[tokio::test]
    async fn a_checked_timeline_takes_the_place_of_the_last_and_is_then_read_from_memory() {
        let (store, keys) = (
            tempfile::tempdir().unwrap(),
            DevNetwork::generate("CREATE TABLE t (a INT)".into(), 1, Policy::Open, 1),
        );
        let endpoint = keys.unwrap().worker(0, 1, 1, store.path()).unwrap().endpoint().unwrap();
        // The cache has room for one timeline, of two objects with three planes each.
        let memory = Memory::new(12_000, true);
        let stored = StoredPlanes::open(store.path().to_str().unwrap(), &endpoint, memory).unwrap();
        let planes = Vec::from_iter((0..3).map(|plane| Seed::derive(&[1; 32]).planes().plane(plane, 2000)));
        let written = Object::from_planes(0, &[2; 32], &planes);
        let objects = [Object::from_seed(1, &[3; 32], &Seed::derive(&[4; 32]), written.size()), written];
        for snapshot in 1..3 {
            let folder = Folder::Timelines { snapshot, nonce: 0 };
            let ids = objects.each_ref().map(|object| object.id_in(folder));
            stored.forget_replaced(&[folder]);
            let mut expected = Vec::new();
            for (object, id) in objects.iter().zip(ids) {
                assert_eq!(stored.check(id, true).await, None);
                stored.shares.put(folder, object).await.unwrap();
                assert_eq!(stored.check(id, true).await, Some(object.bytes().len()));
                expected.push(stored.shares.read(&id, &[0, 1, 2]).await.unwrap());
            }
            stored.shares.retain(folder, &Default::default()).await.unwrap();
            for (id, expected) in ids.into_iter().zip(expected) {
                assert!(stored.read_share(id, &[0, 1, 2], Keep::Never).await.unwrap() == expected);
            }
        }
    }

    #[tokio::test]
    async fn a_read_from_s3_keeps_the_rest_of_its_block_if_there_is_room() {
        let store = tempfile::tempdir().unwrap();
        let keys = DevNetwork::generate("CREATE TABLE t (a INT)".into(), 1, Policy::Open, 1).unwrap();
        let endpoint = keys.worker(0, 1, 1, store.path()).unwrap().endpoint().unwrap();
        // After the header, the planes 3 and 7 lie in two blocks each.
        let planes =
            Vec::from_iter((0..9).map(|it| Seed::derive(&[1; 32]).planes().plane(it, 2 * BLOCK_BYTES)));
        let (object, folder) =
            (Object::from_planes(0, &[2; 32], &planes), Folder::Timelines { snapshot: 1, nonce: 0 });
        for (mib, is_remote, wanted, kept) in
            [(99, true, 5, 4..7), (99, true, 3, 0..7), (6, true, 5, 5..6), (99, false, 5, 5..6)]
        {
            let memory = Memory::new(mib << 20, is_remote);
            let stored = StoredPlanes::open(store.path().to_str().unwrap(), &endpoint, memory).unwrap();
            let id = stored.shares.put(folder, &object).await.unwrap();
            assert!(
                stored.read_share(id, &[wanted], Keep::Always).await.unwrap() == [planes[wanted].clone()]
            );
            let cached = (0..planes.len()).filter_map(|plane| stored.cache.lock().get((id, plane)));
            assert!(Vec::from_iter(cached) == planes[kept]);
        }
    }
}
