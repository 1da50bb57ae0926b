//! The stored planes that queries have read lately, checked against their commitments and kept in memory.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use futures::future::try_join;
use parking_lot::Mutex;
use trefoil_bits::Plane;
use trefoil_mpc::Shared;
use trefoil_protocol::work::Fault;
use trefoil_store::upload::Failure;
use trefoil_store::{ObjectId, Salt, Shares, StoreError};
use trefoil_wire::{Endpoint, Service, rpc};

/// What a kept plane costs beside its bits.
const ENTRY_BYTES: u64 = 512;
const REPAIR_TIMEOUT: Duration = Duration::from_secs(60);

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
}

impl StoredPlanes {
    pub fn open(store: &str, endpoint: &Endpoint, capacity_bytes: u64) -> Result<Self, StoreError> {
        let (shares, cache) =
            (Shares::open(store)?, Mutex::new(Cache { capacity_bytes, ..Cache::default() }));
        Ok(Self {
            shares,
            coordinator: rpc::Client::coordinator(endpoint, endpoint.party(), Service::Repair),
            cache,
        })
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
        let mut found: Vec<_> = {
            let mut cache = self.cache.lock();
            planes.iter().map(|&plane| cache.get((object, plane))).collect()
        };
        let missing: Vec<_> =
            planes.iter().zip(&found).filter(|(_, hit)| hit.is_none()).map(|(&p, _)| p).collect();
        if !missing.is_empty() {
            let read = self.or_repair(object, || self.shares.read(&object, &missing)).await?;
            if keep != Keep::Never {
                let mut cache = self.cache.lock();
                for (&plane, bits) in missing.iter().zip(&read) {
                    if keep == Keep::Always || cache.bytes + cost(bits) <= cache.capacity_bytes {
                        cache.put((object, plane), bits.clone());
                    }
                }
            }
            found
                .iter_mut()
                .filter(|hit| hit.is_none())
                .zip(read)
                .for_each(|(slot, bits)| *slot = Some(bits));
        }
        Ok(found.into_iter().flatten().collect())
    }

    /// The secret that the two holders of an object have in common.
    pub async fn salt(&self, object: ObjectId) -> Result<Salt, Fault> {
        self.or_repair(object, || self.shares.salt(&object)).await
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
    capacity_bytes: u64,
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
        while self.bytes > self.capacity_bytes
            && let Some((_, oldest)) = self.by_last_use.pop_first()
        {
            self.bytes -= self.planes.remove(&oldest).map_or(0, |(_, plane)| cost(&plane));
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_store::{ChunkSize, Folder};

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
        let mut cache = Cache { capacity_bytes: 2 * (ENTRY_BYTES + 1), ..Cache::default() };
        for plane in [0, 1, 0, 2] {
            cache.put((object, plane), Plane::zeros(8));
        }
        assert_eq!([0, 1, 2].map(|plane| cache.get((object, plane)).is_some()), [true, false, true]);
    }
}
